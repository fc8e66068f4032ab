"""A fleet serves one model. An engine with another gets no work, whichever nodes restart, and says why."""

import asyncio
from contextlib import closing, suppress
from functools import partial
from random import Random
from unittest import mock
from urllib.parse import urlsplit

import pytest

from lanternfall.cluster.pods import pod_health
from lanternfall.config.objectives import Objectives
from lanternfall.engine.remote import health
from lanternfall.engine.remote.client import Generation
from lanternfall.engine.remote.errors import EngineAway
from lanternfall.engine.vllm import fingerprint
from lanternfall.engine.vllm.client import VllmClient
from lanternfall.protocol.sampling import Sampling
from lanternfall_lab.emulation.fake_vllm import reply_to
from tests.api.rig import completion, eventually
from tests.engine.vllm.test_real_engine_paths import rig as rig
from tests.engine.vllm.test_slow_engines import outcome

GREEDY = completion(20, temperature=0)
LONG_CONTEXTS = {
    "RoPE scaling": {"rounding": lambda prompt: 0.3 * (len(prompt) > 1000)},
    "sliding window": {"sliding_window": 2048},
}
OTHERS = {
    "started with": {"model_source": "maker/other", "weights": 1},
    "other weights": {"weights": 1},
    "other defaults": {"defaults": {"presence_penalty": 1}},
    "vocabulary": {"spell": str, "weights": 1},
}


@pytest.mark.parametrize(("why", "other"), OTHERS.items(), ids=OTHERS)
async def test_an_engine_that_comes_back_with_another_model_serves_nothing(rig, why, other):
    del rig.engines[1]
    site, (engine,), (pod,) = await rig.start(), rig.engines, rig.pods
    own = {name: getattr(engine, name) for name in other}
    assert outcome(await site.run(GREEDY)) == reply_to(GREEDY)
    rig.set_all(is_dead=True, **other)
    await eventually(lambda: pod.engine.fault)
    engine.is_dead = False
    await eventually(lambda: why in pod.engine.fault or not pod.engine.fault)
    assert why in pod.engine.fault
    waiting = asyncio.create_task(site.run(GREEDY))
    await asyncio.sleep(0.2)
    assert len(engine.calls) == 1
    rig.set_all(**own)
    assert outcome(await waiting) == reply_to(GREEDY)


async def test_a_pod_that_starts_on_another_model_gets_no_work_from_any_scheduler(rig):
    vars(rig.engines[1]).update(model_source="maker/other", weights=1, first_scoring_s=0.3)
    await rig.start()
    assert [pod_health(pod)["open"] for pod in rig.pods] == [True, False]
    for site in rig.sites:
        seen = site.core.pool.cluster_state.pods
        await eventually(lambda seen=seen: seen["us-east-pod-0"].usable and not seen["us-east-pod-1"].usable)
        await eventually(lambda seen=seen: "started with maker/other" in seen["us-east-pod-1"].load.fault)
        replies = await asyncio.gather(*[site.run(GREEDY) for _ in range(6)])
        assert list(map(outcome, replies)) == [reply_to(GREEDY)] * 6


async def test_a_request_that_reaches_an_engines_successor_before_the_pod_does_is_not_answered_by_it(rig):
    del rig.engines[1]
    site, (engine,), (pod,) = await rig.start(), rig.engines, rig.pods
    engine.prefill_s, engine.weights = 0.5, 1
    waiting = asyncio.create_task(site.run(GREEDY))
    await eventually(lambda: engine.calls)
    engine.prefill_s, engine.is_dead = 0.0, True
    await eventually(lambda: pod.engine.fault)
    engine.is_dead = False
    await eventually(lambda: engine.replies and not pod.jobs_now)
    engine.weights = 0
    assert outcome(await waiting) == reply_to(GREEDY)


async def test_an_engine_that_is_replaced_between_two_health_checks_is_noticed(rig, monkeypatch):
    monkeypatch.setattr(health, "SCRAPE_INTERVAL_S", 0.0)
    del rig.engines[1]
    site, (pod,) = await rig.start(), rig.pods
    assert outcome(await site.run(GREEDY)) == reply_to(GREEDY)
    rig.set_all(weights=1, started_s=2e9)
    await eventually(lambda: "other weights" in pod.engine.fault)


async def test_a_request_that_a_proxy_failed_is_not_answered_by_the_engines_successor(rig, monkeypatch):
    monkeypatch.setattr(health, "CHECK_INTERVAL_S", 0.5)
    del rig.engines[1]
    site, (engine,), (pod,) = await rig.start(), rig.engines, rig.pods
    assert outcome(await site.run(GREEDY)) == reply_to(GREEDY)
    rig.set_all(weights=1, bad_gateways=1)
    waiting = asyncio.create_task(site.run(GREEDY))
    await eventually(lambda: "other weights" in pod.engine.fault)
    engine.weights = 0
    assert outcome(await waiting) != reply_to(GREEDY | {"weights": 1})


async def test_the_first_answer_of_an_engine_that_a_proxy_swapped_in_is_not_used(rig, monkeypatch):
    monkeypatch.setattr(health, "CHECK_INTERVAL_S", 0.5)
    del rig.engines[1]
    site, (engine,), (pod,) = await rig.start(), rig.engines, rig.pods
    assert outcome(await site.run(GREEDY)) == reply_to(GREEDY)
    rig.set_all(weights=1, started_s=2e9)
    waiting = asyncio.create_task(site.run(GREEDY))
    await eventually(lambda: waiting.done() or "other weights" in pod.engine.fault)
    engine.weights = 0
    assert outcome(await waiting) != reply_to(GREEDY | {"weights": 1})


@pytest.mark.parametrize(("why", "other"), OTHERS.items(), ids=OTHERS)
async def test_nor_is_it_if_neither_engine_shows_when_it_started(rig, why, other):
    del rig.engines[1]
    rig.set_all(started_s=0)
    site, (engine,), (pod,) = await rig.start(), rig.engines, rig.pods
    own = {name: getattr(engine, name) for name in other}
    assert outcome(await site.run(GREEDY)) == reply_to(GREEDY)
    rig.set_all(**other)
    waiting = asyncio.create_task(site.run(GREEDY))
    await eventually(lambda: waiting.done() or why in pod.engine.fault)
    rig.set_all(**own)
    assert outcome(await waiting) in (reply_to(GREEDY), "engine_error")


async def test_no_prompt_is_taken_from_an_engine_that_a_proxy_swapped_in(rig, monkeypatch):
    monkeypatch.setattr(health, "CHECK_INTERVAL_S", 0.5)
    del rig.engines[1]
    site = await rig.start()
    await site.run(GREEDY)
    rig.set_all(weights=1, started_s=2e9)
    assert (await site.http.post(f"{site.url}/tokenize", json={"prompt": "Hello"})).status_code != 200


async def test_an_engine_is_not_vouched_for_over_a_connection_to_its_predecessor(rig):
    """A balancer that works by connection leaves the old ones where they were."""
    old, new = rig.engines[0], rig.engines.pop()
    new.weights, new.started_s = 1, 2e9
    ports = [urlsplit(await each.start()).port for each in (old, new)]

    async def copy(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with closing(writer), suppress(ConnectionError):
            while data := await reader.read(2**16):
                writer.write(data)

    async def relay(from_pod: asyncio.StreamReader, to_pod: asyncio.StreamWriter) -> None:
        from_engine, to_engine = await asyncio.open_connection("127.0.0.1", ports[0])
        await asyncio.gather(copy(from_pod, to_engine), copy(from_engine, to_pod))

    with closing(await asyncio.start_server(relay, "127.0.0.1", 0)) as server:
        old.start = partial(asyncio.sleep, 0, f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}")
        site, (pod,) = await rig.start(), rig.pods
        rig.engines.append(new)
        rig.set_all(token_s=0.02)
        await asyncio.gather(*[site.run(GREEDY) for _ in range(3)])
        ports.reverse()
        waiting = asyncio.gather(*[site.run(GREEDY) for _ in range(3)])
        await eventually(lambda: waiting.done() or "other weights" in pod.engine.fault)
        assert "other weights" in pod.engine.fault
        ports.reverse()
        assert all(outcome(each) in (reply_to(GREEDY), "engine_error") for each in await waiting)


async def test_what_was_learned_of_an_engine_is_forgotten_when_a_proxy_swaps_another_in(rig):
    del rig.engines[1]
    site, (pod,) = await rig.start(), rig.pods
    await site.run(completion(2, prompt=list(range(300))))
    assert pod.engine.occupancy().cached
    rig.set_all(started_s=2e9)
    await eventually(lambda: not pod.engine.occupancy().cached)


ADAPTED = GREEDY | {"model": "adapter"}
OTHER_ADAPTERS = {"at another path": {"adapter_source": "maker/other"}, "at the same path": {}}
MUTABLE = {
    "VLLM_SERVER_DEV_MODE": {"has_development_routes": True},
    "VLLM_ALLOW_RUNTIME_LORA_UPDATING": {"reloads_adapters": True},
}


def shown_by(pod, name=""):
    return pod.engine._identity._shown[name]


@pytest.mark.parametrize("other", OTHER_ADAPTERS.values(), ids=OTHER_ADAPTERS)
async def test_an_engine_that_comes_back_with_another_adapter_serves_only_its_base_model(rig, other):
    del rig.engines[1]
    site = await rig.start(adapters=("adapter",))
    assert outcome(await site.run(ADAPTED)) == reply_to(ADAPTED)
    salt = rig.calls[0]["cache_salt"]
    rig.set_all(adapter_weights=1, started_s=2e9, **other)
    response = (await site.open(ADAPTED | {"stream": False})).response
    assert "another adapter" in (await response.aread()).decode()
    assert outcome(await site.run(GREEDY)) == reply_to(GREEDY)
    rig.set_all(adapter_weights=0, adapter_source="maker/adapter", started_s=3e9)
    await eventually(lambda: rig.pods[0].engine.model().adapters)
    assert outcome(await site.run(ADAPTED)) == reply_to(ADAPTED)
    assert rig.calls[-1]["cache_salt"] != salt  # The other one may have left KV cache under that.


@pytest.mark.parametrize(("variable", "route"), MUTABLE.items(), ids=MUTABLE)
async def test_an_engine_that_can_replace_its_weights_while_it_runs_is_refused_by_name(rig, variable, route):
    vars(rig.engines[1]).update(route)
    site = await rig.start(adapters=("adapter",))
    assert f"without {variable}" in rig.pods[1].why_unavailable()
    replies = await asyncio.gather(*[site.run(body) for body in [GREEDY, ADAPTED] * 4])
    assert list(map(outcome, replies)) == [reply_to(GREEDY), reply_to(ADAPTED)] * 4
    assert not rig.engines[1].calls


@pytest.mark.parametrize(("variable", "route"), MUTABLE.items(), ids=MUTABLE)
async def test_so_is_one_that_is_restarted_that_way(rig, variable, route):
    del rig.engines[1]
    site = await rig.start(adapters=("adapter",))
    rig.set_all(started_s=2e9, **route)
    heard = asyncio.create_task(site.run(ADAPTED))
    await eventually(lambda: variable in rig.pods[0].engine.fault)
    assert not heard.done() or not heard.result().tokens
    heard.cancel()


async def test_routes_that_load_adapters_do_not_matter_to_a_fleet_that_has_none(rig):
    rig.set_all(reloads_adapters=True)
    assert outcome(await (await rig.start()).run(GREEDY)) == reply_to(GREEDY)


async def test_an_operator_may_promise_that_nobody_calls_those_routes(rig):
    rig.set_all(reloads_adapters=True, has_development_routes=True)
    rig.url_query = "?weights=fixed"
    assert outcome(await (await rig.start(adapters=("adapter",))).run(ADAPTED)) == reply_to(ADAPTED)


async def test_an_examination_would_show_a_setting_that_acts_only_on_long_contexts(rig):
    def rounding(prompt):
        lengths.append(len(prompt))
        return 0.0

    lengths = []
    rig.set_all(rounding=rounding)
    await rig.start()
    assert max(lengths) >= 1000


@pytest.mark.parametrize("had_it", [False, True])
async def test_an_engine_that_lacks_an_adapter_is_not_asked_for_it_while_another_has_it(rig, had_it):
    rig.engines[1].has_adapter = had_it
    site = await rig.start(adapters=("adapter",))
    rig.engines[1].has_adapter = False

    def models():
        return [pod.load.model for _, pod in sorted(site.core.pool.cluster_state.pods.items())]

    await eventually(lambda: [model and len(model.adapters) for model in models()] == [1, 0])
    bodies = [ADAPTED | {"prompt": [first] * 50} for first in range(1, 17)]
    assert list(map(outcome, await asyncio.gather(*map(site.run, bodies)))) == list(map(reply_to, bodies))
    assert not rig.engines[1].calls
    rig.engines[0].has_adapter = False
    assert (await site.open(ADAPTED | {"stream": False})).response.status_code == 502


@pytest.mark.parametrize("repeats_itself", [True, False], ids=["float32", "bfloat16"])
@pytest.mark.parametrize(("why", "other"), LONG_CONTEXTS.items(), ids=LONG_CONTEXTS)
async def test_an_engine_that_differs_only_on_long_contexts_serves_nothing(rig, why, other, repeats_itself):
    del rig.engines[1]
    rig.set_all(repeats_itself=repeats_itself)
    site, (engine,), (pod,) = await rig.start(), rig.engines, rig.pods
    own = {name: getattr(engine, name) for name in other}
    await site.run(GREEDY)
    rig.set_all(started_s=2e9, **other)
    await eventually(lambda: why in pod.engine.fault)
    rig.set_all(started_s=3e9, **own)
    assert outcome(await site.run(GREEDY)) == reply_to(GREEDY)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Long prompts cost too much to follow each answer."
)
async def test_other_rope_scaling_is_noticed_after_a_swap_that_leaves_no_trace(rig):
    del rig.engines[1]
    rig.set_all(started_s=0)
    site, (pod,) = await rig.start(), rig.pods
    await site.run(GREEDY)
    rig.set_all(**LONG_CONTEXTS["RoPE scaling"])
    await site.run(GREEDY, x_deadline_ms="3000")
    assert "fleet's model" in pod.engine.fault  # On a busy machine, a slow health check is a fault too.


async def test_engines_are_not_told_apart_because_rounding_builds_up_over_every_long_prompt(rig):
    for number, engine in enumerate(rig.engines):
        engine.repeats_itself = False
        engine.rounding = lambda ids, number=number: Random(f"{number}{ids}").gauss() * (len(ids) > 1000)
    await rig.start()
    one, other = map(shown_by, rig.pods)
    assert one.long_logprobs and not other.difference_from(one)


async def test_an_engine_that_is_slow_over_long_prompts_serves_and_is_given_them_once(rig, monkeypatch):
    def rounding(prompt):
        engine.scored_token_s *= len(prompt) < 1000
        lengths.append(len(prompt))
        return 0.0

    monkeypatch.setattr(health, "HUNG_S", 0.3)
    del rig.engines[1]
    (engine,), lengths = rig.engines, []
    rig.set_all(scored_token_s=0.001, rounding=rounding)
    site = await rig.start()
    await eventually(lambda: not rig.pods[0].engine.fault)
    assert max(lengths) > 1000
    lengths.clear()
    rig.set_all(bad_gateways=1)
    assert outcome(await site.run(GREEDY)) == reply_to(GREEDY)
    assert max(lengths) < 1000


async def test_a_request_that_is_already_late_is_tried_again_after_its_only_engine_has_failed_it(rig):
    del rig.engines[1]
    site = await rig.start(objectives=Objectives(ttft_base_ms=1))
    rig.set_all(bad_gateways=1)
    assert outcome(await site.run(GREEDY)) == reply_to(GREEDY)


async def test_so_is_one_whose_pod_has_closed_since_its_region_was_last_ranked(rig):
    del rig.engines[1]
    site = await rig.start(objectives=Objectives(ttft_base_ms=1))
    site.core.pool.cluster_state.rank = lambda *_: None
    rig.set_all(bad_gateways=1, first_scoring_s=0.6)
    assert outcome(await site.run(GREEDY)) == reply_to(GREEDY)


async def test_a_request_for_an_adapter_whose_only_engine_is_dead_fails_and_is_not_told_of_an_overload(rig):
    rig.engines[1].has_adapter = False
    site = await rig.start(adapters=("adapter",))
    rig.engines[0].is_dead = True
    await eventually(lambda: not all(pod.load.open for pod in site.core.pool.cluster_state.pods.values()))
    assert (await site.open(ADAPTED | {"stream": False}, x_deadline_ms="12000")).response.status_code == 502


async def test_a_request_for_an_adapter_outlasts_a_short_pause_of_its_only_engine(rig):
    rig.engines[1].has_adapter = False
    site = await rig.start(adapters=("adapter",))
    rig.engines[0].is_paused = True
    await eventually(lambda: not all(pod.load.open for pod in site.core.pool.cluster_state.pods.values()))
    asyncio.get_running_loop().call_later(2, setattr, rig.engines[0], "is_paused", False)
    assert (await site.open(ADAPTED | {"stream": False}, x_deadline_ms="25000")).response.status_code == 200


async def test_and_one_of_its_only_pod_though_no_request_may_wait_for_room(rig):
    rig.engines[1].has_adapter = False
    site = await rig.start(adapters=("adapter",), objectives=Objectives(admission_wait_ms=0))
    name, seen = rig.pods[0].io.me.name, site.core.pool.cluster_state.pods
    await eventually(lambda: name in seen and seen[name].usable and seen[name].load.model.adapters)
    rig.pods[0].io.send = lambda *_: None
    await eventually(lambda: not seen[name].up)
    waiting = asyncio.create_task(site.run(ADAPTED))
    assert outcome(await site.run(GREEDY)) == reply_to(GREEDY)
    await asyncio.sleep(1)
    del rig.pods[0].io.send
    assert (outcome(await waiting), len(rig.engines[1].calls)) == (reply_to(ADAPTED), 1)


async def test_an_accepted_stream_waits_for_its_adapters_only_engine_to_restart(rig, monkeypatch):
    monkeypatch.setattr("lanternfall.scheduler.dispatcher._ENGINE_BACKOFF_S", 0.001)
    monkeypatch.setattr("lanternfall.scheduler.admission.waiting._AWAIT_ADAPTER_S", 0.0)
    rig.engines[1].has_adapter = False
    site, body = await rig.start(adapters=("adapter",)), ADAPTED | {"max_tokens": 50}
    state = site.core.pool.cluster_state
    await eventually(lambda: state.lacking("adapter"))
    # A new request has no time here to wait for the pod to be ranked.
    await eventually(lambda: all(pod in pod.region.decoders for pod in state.decoders_with("adapter")))
    vars(rig.engines[0]).update(token_s=0.01, breaks_after=20, dies_as_it_breaks=True)
    heard = await site.open(body)
    assert heard.response.status_code == 200, await heard.response.aread()
    await eventually(lambda: rig.engines[0].is_dead)
    await asyncio.sleep(1.5)
    rig.engines[0].is_dead = False
    assert (outcome(await heard.until()), rig.engines[1].calls) == (reply_to(body), [])


async def test_a_passing_error_does_not_leave_an_adapter_unexamined(rig, monkeypatch):
    async def fail_once(client):
        monkeypatch.undo()
        raise EngineAway("the connection was reset")

    del rig.engines[1]
    with monkeypatch.context() as monkeypatch:
        monkeypatch.setattr(VllmClient, "check_adapters_are_safe", fail_once)
        site = await rig.start(adapters=("adapter",))
        await eventually(lambda: (model := rig.pods[0].engine.model()) and model.adapters)
    assert outcome(await site.run(ADAPTED)) == reply_to(ADAPTED)


async def test_loading_an_adapter_brings_no_long_prompts(rig):
    def rounding(prompt):
        lengths.append(len(prompt))
        return 0.0

    del rig.engines[1]
    rig.set_all(has_adapter=False)
    site, lengths = await rig.start(adapters=("adapter",)), []
    rig.set_all(rounding=rounding, has_adapter=True)
    await eventually(lambda: lengths)
    assert outcome(await site.run(GREEDY)) == reply_to(GREEDY)
    assert max(lengths) < 1000


async def test_the_long_prompts_of_an_examination_split_no_seeded_prefill(rig):
    del rig.engines[1]
    await rig.start()
    (engine,), (pod,) = rig.engines, rig.pods
    rig.set_all(started_s=2e9, scored_token_s=0.0001)
    await eventually(lambda: engine._prefilling_tokens > 1000)
    generation = Generation(bytes(4 * 1500), b"salt", 2, True, Sampling(seed=1, temperature=1.0))
    outputs = [output async for output in pod.engine._client.generate(generation)]
    assert outputs[-1].end and not engine.is_dead


async def test_engines_with_different_adapters_under_one_name_give_one_reply(rig):
    rig.engines[1].adapter_weights = 1
    await rig.start(adapters=("adapter",))
    rig.set_all(token_s=0.005)
    replies = await asyncio.gather(*[site.run(ADAPTED) for site in rig.sites for _ in range(6)])
    assert len({tuple(each.tokens) for each in replies}) == 1 and replies[0].ending == "length"


@pytest.mark.parametrize("repeats_itself", [True, False], ids=["float32", "bfloat16"])
async def test_only_an_engine_in_half_precision_has_its_rounding_allowed_for(rig, repeats_itself):
    rig.engines[0].repeats_itself, rig.url_query = repeats_itself, "?trust=1"
    rig.engines[1].repeats_itself, rig.engines[1].weights = False, 2**-5
    await rig.start()
    await eventually(lambda: all(pod.engine._identity._shown for pod in rig.pods))
    one, other = map(shown_by, rig.pods)
    assert bool(other.difference_from(one)) == one.repeats_itself == repeats_itself


@pytest.mark.parametrize("unlucky", range(3))
async def test_engines_are_not_told_apart_because_rounding_sends_some_prompts_to_other_experts(rig, unlucky):
    rig.set_all(repeats_itself=False)
    rig.url_query = "?trust=1"  # As on other hardware.
    rig.engines[1].rounding = lambda prompt: 0.8 if sum(prompt[:2]) % 3 == unlucky else 0.02
    await rig.start(adapters=("adapter",))
    await eventually(lambda: all(pod.engine.model().adapters for pod in rig.pods))
    assert not any(pod.engine.fault for pod in rig.pods)


async def test_an_examination_spoils_no_top_logprobs_of_the_replies_beside_it(rig):
    rig.set_all(has_render_route=False)
    site = await rig.start(adapters=("adapter",))
    assert outcome(await site.run(ADAPTED)) == reply_to(ADAPTED)
    assert not any(engine.spoils_top_logprobs for engine in rig.engines)


async def test_nor_can_a_tenant_spoil_them(rig):
    response = (await (await rig.start()).open(GREEDY | {"logprobs": 0, "logprob_token_ids": [5]})).response
    assert (response.status_code, b"logprob_token_ids" in await response.aread()) == (400, True)


async def test_a_change_of_weights_that_is_as_small_as_the_engines_rounding_is_noticed_from_afar(rig):
    rig.set_all(repeats_itself=False)
    rig.engines[1].weights = 0.01
    await rig.start()
    await eventually(lambda: sorted("trust=1" in pod.engine.fault for pod in rig.pods) == [False, True])


@pytest.mark.parametrize("repeats_itself", [True, False], ids=["float32", "bfloat16"])
async def test_a_light_fine_tune_at_the_same_path_serves_nothing(rig, repeats_itself):
    del rig.engines[1]
    rig.set_all(repeats_itself=repeats_itself)
    site, (engine,), (pod,) = await rig.start(), rig.engines, rig.pods
    assert outcome(await site.run(GREEDY)) == reply_to(GREEDY)
    rig.set_all(is_dead=True, weights=0.1)
    await eventually(lambda: pod.engine.fault)
    engine.is_dead = False
    await eventually(lambda: "other weights" in pod.engine.fault or not pod.engine.fault)
    assert pod.engine.fault


async def test_an_adapter_that_the_fleet_does_not_serve_costs_no_examination_and_no_cache(rig, monkeypatch):
    del rig.engines[1]
    rig.set_all(adapter_slots=4)
    site, (engine,) = await rig.start(adapters=("adapter",)), rig.engines
    await site.run(GREEDY)
    monkeypatch.setattr(fingerprint, "identify", examine := mock.AsyncMock(wraps=fingerprint.identify))
    engine.other_adapters = ["theirs"]
    await eventually(lambda: "theirs" in rig.pods[0].engine._client.adapters)
    assert outcome(await site.run(GREEDY)) == reply_to(GREEDY)
    assert (examine.called, len({call["cache_salt"] for call in engine.calls})) == (False, 1)
