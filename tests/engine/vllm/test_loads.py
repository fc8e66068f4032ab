"""Some engines can load weights under a running stream. It is sent no token of theirs, however it then ends."""

import asyncio
from random import Random
from unittest import mock

import pytest

from lanternfall.engine.vllm import health
from lanternfall.engine.vllm.errors import EngineAway
from lanternfall_lab.emulation.fake_vllm import LOADED_TOKEN, reply_to
from tests.api.rig import TOKENIZER, completion, eventually
from tests.engine.vllm.test_real_engine_paths import rig as rig
from tests.engine.vllm.test_slow_engines import outcome

ADAPTED = {"model": "adapter"}
LOADS = {
    "weights": ({}, {"weights": 1, "weight_loads": 1}),
    "an adapter": (ADAPTED, {"adapter_weights": 1, "adapter_source": "maker/other"}),
    "an adapter at the same path": (ADAPTED, {"adapter_weights": 1}),
}


async def start_stream(rig, **fields):
    """Each engine has only the route that the stream's own weights are loaded by."""
    rig.set_all(**{"reloads_adapters": True} if "model" in fields else {"weight_loads": 0})
    site = await rig.start(adapters=("adapter",))
    rig.set_all(token_s=0.01, loads_reach_streams=True)
    heard = await (await site.open(completion(1000, **fields))).until(lambda heard: heard.tokens)
    return heard, next(engine for engine in rig.engines if engine.calls)


async def after_a_token_of_the_load(engine) -> None:
    await eventually(lambda: LOADED_TOKEN in engine.replies[0])


@pytest.mark.parametrize(("fields", "load"), LOADS.values(), ids=LOADS)
async def test_no_stop_string_in_their_tokens_completes_a_reply(rig, fields, load):
    """A scheduler finds that, so the pod's check of the reply's ending never comes."""
    del rig.engines[1]
    heard, engine = await start_stream(rig, stop=[TOKENIZER.texts[LOADED_TOKEN] * 2], **fields)
    vars(engine).update(load)
    await after_a_token_of_the_load(engine)
    engine.token_s = 0.0
    assert ((await heard.until()).ending, LOADED_TOKEN in heard.tokens) == ("engine_error", False)


@pytest.mark.parametrize(("fields", "load"), LOADS.values(), ids=LOADS)
async def test_plain_sampling_does_not_go_on_from_them_if_the_engine_dies_before_it_is_examined(
    rig, fields, load
):
    rig.set_all(repeats_itself=False)
    heard, engine = await start_stream(rig, **fields)
    vars(engine).update(load, first_scoring_s=60, dies_as_it_breaks=True)
    await after_a_token_of_the_load(engine)
    engine.breaks_after = engine.replies[0].index(LOADED_TOKEN) + 200
    rig.set_all(token_s=0.0)
    assert LOADED_TOKEN not in (await heard.until()).tokens


async def test_weights_that_are_loaded_and_then_put_back_leave_no_tokens_and_no_cache(rig):
    del rig.engines[1]
    heard, engine = await start_stream(rig, temperature=0)
    engine.weights = 1
    real_weights_now = engine.weights_now

    def put_back_after_one_step(body):
        weights, engine.weights, engine.weight_loads, engine.token_s = real_weights_now(body), 0, 2, 0.0
        return weights

    engine.weights_now = put_back_after_one_step
    assert outcome(await heard.until()) == reply_to(completion(1000, temperature=0))
    assert engine.calls[-1]["cache_salt"] != engine.calls[0]["cache_salt"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Nothing shows such a pair of loads.")
async def test_nor_does_an_adapter_that_is_loaded_from_the_same_path_and_put_back_at_once(rig):
    del rig.engines[1]
    heard, engine = await start_stream(rig, temperature=0, **ADAPTED)

    def other_for_one_step(body):
        if not body.get("stream"):
            return 0
        del engine.weights_now
        engine.token_s = 0.0
        return 1

    engine.weights_now = other_for_one_step
    assert LOADED_TOKEN not in (await heard.until()).tokens


@pytest.mark.parametrize("at_ending", [False, True], ids=["midway", "at its ending"])
@pytest.mark.parametrize("prompts", [4, 10, 20, 36])
async def test_nor_does_one_that_is_seen_and_put_back_before_its_examination_ends(rig, prompts, at_ending):
    """The other adapter makes a token, and stays for that many of the pod's prompts."""
    del rig.engines[1]
    rig.set_all(reloads_adapters=True, loads_reach_streams=True)
    site, (engine,), seen, steps = await rig.start(adapters=("adapter",)), rig.engines, [], []
    body = completion(2 if at_ending else 50, temperature=0, **ADAPTED)

    def other_for_the_second_token(call):
        steps.extend([call] if call.get("stream") else [])
        if len(steps) < 3:  # The first is for the call itself.
            return 0
        del engine.weights_now
        engine.rounding, engine.token_s = lambda prompt: seen.append(prompt) or len(seen) <= prompts, 0.0
        return 1

    engine.weights_now, engine.token_s = other_for_the_second_token, 0.3
    assert outcome(await site.run(body)) == reply_to(body)
    assert LOADED_TOKEN in engine.replies[0]
    assert engine.calls[-1]["cache_salt"] != engine.calls[0]["cache_salt"]


@pytest.mark.parametrize("glances_differ", [False, True], ids=["at random", "in every glance"])
async def test_rounding_in_half_precision_does_not_pass_for_such_a_load(rig, monkeypatch, glances_differ):
    async def glance(*args):
        return tuple([each - 0.1 * glances_differ for each in await real_glance(*args)])

    del rig.engines[1]
    rig.set_all(repeats_itself=False)
    heard, engine = await start_stream(rig, seed=1, **ADAPTED)
    real_glance, rng = health.glance_at, Random(0)
    monkeypatch.setattr(health, "glance_at", glance)
    engine.rounding = lambda _: 0.8 if not glances_differ and rng.random() < 0.15 else 0.02
    engine.token_s = 0.001
    assert [outcome(await heard.until())] == engine.replies


async def test_how_a_stream_ends_does_not_depend_on_how_long_its_adapter_is_examined_for(rig, monkeypatch):
    async def examine_slowly(*args):
        await asyncio.sleep(1.0)  # Its scheduler takes a silent stream for stalled after that.
        return await examine(*args)

    rig.set_all(repeats_itself=False)
    heard, engine = await start_stream(rig, **ADAPTED)
    examine, engine.adapter_weights = health.identify_adapter, 1
    monkeypatch.setattr(health, "identify_adapter", examine_slowly)
    rig.set_all(token_s=0.0)
    await heard.until()
    assert (heard.ending, LOADED_TOKEN in heard.tokens, len(rig.calls)) == ("engine_error", False, 1)


@pytest.mark.parametrize("trouble", ["is slow", "fails"])
async def test_an_adapters_stream_is_only_held_up_if_a_look_at_it(rig, monkeypatch, trouble):
    async def look_once_troubled(*args):
        monkeypatch.setattr(health, "glance_at", look)
        rig.set_all(token_s=0.0)
        if trouble == "fails":
            raise EngineAway("its connection was reset")
        await asyncio.sleep(1.5)  # Its scheduler takes the stream for stalled after 1 s.
        return await look(*args)

    look = health.glance_at
    rig.set_all(repeats_itself=False)
    heard, engine = await start_stream(rig, seed=1, **ADAPTED)
    monkeypatch.setattr(health, "glance_at", look_once_troubled)
    assert outcome(await heard.until()) == engine.replies[0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Nothing else would show a load.")
async def test_an_adapters_stream_goes_on_while_a_glance_gets_no_answer(rig):
    """As when the engine has no slot for it, or its connection is lost."""
    del rig.engines[1]
    heard, engine = await start_stream(rig, temperature=0, **ADAPTED)
    engine.first_scoring_s = 60
    await eventually(lambda: not engine.first_scoring_s)
    engine.token_s = 0.0
    ending = asyncio.create_task(heard.until())
    has_ended = bool((await asyncio.wait([ending], timeout=2))[0])
    ending.cancel()
    assert has_ended


async def test_a_stream_is_only_held_up_while_its_pod_cannot_look_for_loads(rig):
    del rig.engines[1]
    rig.set_all(repeats_itself=False)
    heard, engine = await start_stream(rig, seed=1)
    engine.hangs_up = True
    await eventually(lambda: rig.pods[0].engine.fault)
    await asyncio.sleep(0.2)
    engine.hangs_up, engine.token_s = False, 0.0
    assert [outcome(await heard.until())] == engine.replies


CANNOT_TELL = pytest.mark.xfail(strict=True, raises=AssertionError, reason="It is counted as a load is.")


@pytest.mark.parametrize(
    "change",
    [
        pytest.param({"adapter_source": "maker/other"}, id="an adapter that the fleet does not serve"),
        pytest.param({"weight_loads": 1}, id="a call that only reads", marks=CANNOT_TELL),
    ],
)
async def test_an_unstreamed_reply_and_the_cache_outlast_what_cannot_have_touched_them(rig, change):
    del rig.engines[1]
    rig.set_all(reloads_adapters=True, weight_loads=0)
    site, (engine,) = await rig.start(), rig.engines
    body = completion(100, temperature=0, logprobs=1, stream=False)
    engine.token_s = 0.05
    running = asyncio.create_task(site.open(body))
    await eventually(lambda: any(len(reply) == 100 for reply in engine.replies))
    vars(engine).update(change)
    await asyncio.sleep(2 * health.CHECK_INTERVAL_S)
    engine.token_s = 0.0
    assert (await running).response.status_code == 200
    assert (await site.open(body)).response.status_code == 200
    calls = [call for call in engine.calls if call["max_tokens"] == 100]
    assert (len(calls), len({call["cache_salt"] for call in calls})) == (2, 1)


async def test_no_answer_waits_for_an_examination_because_somebody_elses_adapter_was_loaded(rig, monkeypatch):
    del rig.engines[1]
    rig.set_all(reloads_adapters=True, adapter_slots=4)
    site, (engine,) = await rig.start(adapters=("adapter",)), rig.engines
    await site.run(completion(**ADAPTED))
    monkeypatch.setattr(health, "identify", examine := mock.AsyncMock(wraps=health.identify))
    engine.other_adapters = ["theirs"]
    await eventually(lambda: "theirs" in rig.pods[0].engine._client.adapters)
    assert outcome(await site.run(completion(temperature=0))) == reply_to(completion(temperature=0))
    assert not examine.called
