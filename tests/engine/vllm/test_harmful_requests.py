"""One request neither kills the fleet's engines nor holds up other requests on them."""

import asyncio
import json

import pytest

from lanternfall.engine.remote import health
from lanternfall_lab.emulation.fake_vllm import FakeVllm, reply_to
from lanternfall_lab.fuzz.api.world import run_in_virtual_time
from tests.api.rig import TENANTS, completion, eventually
from tests.engine.vllm.test_real_engine_paths import SAMPLED, SERVER
from tests.engine.vllm.test_real_engine_paths import rig as rig
from tests.engine.vllm.test_slow_engines import outcome


@pytest.mark.parametrize(
    ("query", "step_tokens", "prompt_tokens"), [("", 2048, 127), ("?step_tokens=512", 512, 100)]
)
async def test_further_choices_take_turns_to_enter_a_cpu_engine(rig, query, step_tokens, prompt_tokens):
    del rig.engines[1]
    rig.url_query = query
    site, count = await rig.start(), step_tokens // prompt_tokens + 8
    rig.set_all(prefill_s=0.03, step_tokens=step_tokens)
    bodies = [completion(1, prompt=[5 + first] * prompt_tokens, n=6, stream=False) for first in range(count)]
    answers = await asyncio.gather(*[site.open(body, x_deadline_ms="30000") for body in bodies])
    assert not rig.engines[0].is_dead
    assert {answer.response.status_code for answer in answers} == {200}


async def test_a_request_that_engines_die_under_goes_no_further_than_the_second(rig):
    rig.engines += [FakeVllm(), FakeVllm()]
    site = await rig.start()
    rig.set_all(dies_of=[6, 6, 6])
    answer = await site.open(completion(prompt=[6, 6, 6], stream=False), x_deadline_ms="10000")
    assert (sum(engine.is_dead for engine in rig.engines), outcome(answer)) == (2, "engine_error")


async def test_a_stream_that_makes_progress_survives_one_engine_after_another(rig):
    rig.engines.append(FakeVllm())
    site, body = await rig.start(), completion(100, **SAMPLED)
    rig.set_all(token_s=0.01)
    heard = await site.open(body)
    for count in (10, 50):
        await heard.until(lambda heard, count=count: len(heard.tokens) >= count)
        engine = next(engine for engine in rig.engines if engine.running_blocks)
        engine.is_dead = True
        await engine.runner.cleanup()
    assert outcome(await heard.until()) == reply_to(body)


async def test_so_does_one_whose_second_engine_is_restarted_while_it_makes_the_reply_again(rig):
    rig.engines.append(FakeVllm())
    site, body = await rig.start(), completion(200, **SAMPLED)
    rig.set_all(token_s=0.01)
    heard = await (await site.open(body)).until(lambda heard: len(heard.tokens) >= 150)
    for _ in range(2):
        await eventually(lambda: any(engine.running_blocks and not engine.is_dead for engine in rig.engines))
        await asyncio.sleep(0.1)
        engine = next(engine for engine in rig.engines if engine.running_blocks and not engine.is_dead)
        engine.is_dead = True
        await engine.runner.cleanup()
    assert outcome(await heard.until()) == reply_to(body)


async def test_one_that_kills_engines_late_in_its_reply_goes_no_further_than_the_second(rig):
    rig.engines += [FakeVllm(), FakeVllm()]
    site = await rig.start()
    rig.set_all(token_s=0.02, breaks_after=20, breaks_with="error", dies_as_it_breaks=True)
    heard = await site.run(completion(40, **SAMPLED))
    assert (sum(engine.is_dead for engine in rig.engines), outcome(heard)) == (2, "engine_error")


@pytest.mark.parametrize("stream", [True, False])
async def test_a_grammar_that_is_slow_to_compile_holds_up_nobody_and_is_compiled_once(rig, stream):
    site, compiled = await rig.start(profile=SERVER), asyncio.Event()
    rig.set_all(compiled=compiled)
    slow = completion(3, response_format={"type": "json_object"}, stream=stream, **SAMPLED)
    running = asyncio.create_task((site.run if stream else site.open)(slow))
    await eventually(lambda: any(engine.compiling for engine in rig.engines))
    await asyncio.sleep(1.8)  # Long enough to be found overdue.
    long = completion(2, prompt=[7] * 2000, temperature=0)  # It needs a whole step to itself.
    assert outcome(await site.run(long, x_deadline_ms="8000")) == reply_to(long)
    assert sum(engine.compiling for engine in rig.engines) == 1
    assert [stream.has_first_token for stream in site.core.sequencer.by_request.values()] == [False]
    compiled.set()
    assert outcome(await running) == reply_to(slow)


async def test_one_death_is_not_counted_twice_by_trying_the_same_engine_again(rig, monkeypatch):
    del rig.engines[1]
    site, (engine,), body = await rig.start(), rig.engines, completion(prompt=[6, 6, 6], temperature=0)
    monkeypatch.setattr(health, "CHECK_INTERVAL_S", 1.0)
    # The engine is away for two checks. If a busy machine made that 3 s, the request would rightly be refused.
    monkeypatch.setattr("lanternfall.scheduler.state.availability._AWAIT_NEWS_S", 60)
    await asyncio.sleep(0.1)
    engine.dies_of = [6, 6, 6]
    running = asyncio.create_task(site.open(body | {"stream": False}))
    await eventually(lambda: "not serving" in rig.pods[0].engine.fault)
    engine.dies_of, engine.is_dead = None, False
    assert outcome(await running) == reply_to(body)


@pytest.mark.parametrize("after_s", [0.1, 0.35, 0.6, 0.85])  # Wherever it falls between two checks.
def test_its_engine_is_back_in_service_within_the_usual_wait_for_news(tmp_path, monkeypatch, after_s):
    """The same story with the scheduler's own limit, in virtual time, where no machine is busy."""
    body = completion(prompt=[6, 6, 6], temperature=0)

    async def story(world):
        engine, *others = world.engines
        for other in others:
            other.is_dead = True
        engine.reply_to = reply_to
        await asyncio.sleep(5 + after_s)
        engine.dies_of = [6, 6, 6]
        call = world.call(world.schedulers[0], "POST /v1/completions", {}, body | {"stream": False})
        await eventually(lambda: "not serving" in world.nodes[world.pods[0]].engine.fault)
        engine.dies_of, engine.is_dead = None, False
        return json.loads(await call.lines.get())

    monkeypatch.setattr(health, "CHECK_INTERVAL_S", 1.0)
    answer = run_in_virtual_time(0, story)
    assert "error" not in answer
    assert answer["choices"][0]["token_ids"] == reply_to(body)


@pytest.mark.parametrize(("seed", "ending"), [(None, "length"), (7, "unsupported_parameter")])
async def test_a_long_prompt_kills_no_cpu_engine_that_lacks_a_prefix_cache(rig, seed, ending):
    rig.set_all(caches_prefixes=False, block_tokens=4096)
    site = await rig.start()
    answer = (await site.open(completion(5, prompt=[5] * 3000, seed=seed, stream=False))).response.json()
    assert (answer["error"]["code"] if seed else answer["choices"][0]["finish_reason"]) == ending
    assert not any(
        engine.is_dead or pod.engine.model().repeats_itself
        for engine, pod in zip(rig.engines, rig.pods, strict=True)
    )


@pytest.mark.parametrize(("second", "survives"), [(0, True), (1, False)])
async def test_the_ranks_of_one_server_count_as_one_death(rig, second, survives):
    site = await rig.start()
    rig.set_all(token_s=0.2)
    await site.open(completion(1000))
    (stream,), pods = (
        site.core.sequencer.by_request.values(),
        list(site.core.pool.cluster_state.pods.values()),
    )
    await eventually(lambda: all(pod.load.model for pod in pods))
    pods[1].load = pods[second].load
    for pod in pods:
        site.core.dispatcher.note_engine_died(stream, pod.name)
    assert site.core.sequencer.holds(stream) == survives


async def test_a_tenant_has_one_grammar_compiled_at_a_time_though_it_hangs_up(rig):
    def asking_for(name, key):
        return asyncio.create_task(site.run(completion(3, response_format={"type": name}), key))

    del rig.engines[1]
    site, (engine,), (pod,) = await rig.start(tenants=TENANTS[:2]), rig.engines, rig.pods
    engine.compiled = asyncio.Event()
    first = asking_for("first", "ada")
    await eventually(lambda: engine.compiling)
    first.cancel()
    await eventually(lambda: not pod.jobs_now)
    others = [asking_for("second", "ada"), asking_for("third", "bob")]
    await eventually(
        lambda: sum(each.is_compiling for each in pod.engine._sequences) == 2 <= engine.compiling
    )
    assert engine.compiling == 2
    engine.compiled.set()
    assert [each.ending for each in await asyncio.gather(*others)] == ["length"] * 2


@pytest.mark.parametrize("status", [400, 500])
async def test_what_an_engine_says_of_a_request_is_not_logged(rig, caplog, status):
    site = await rig.start()
    rig.set_all(fails_with=status)
    answer = (await site.open(completion(stream=False))).response
    assert ("a secret" in answer.text, f"answered {status}" in caplog.text) == (status == 400, True)
    assert "a secret" not in caplog.text
