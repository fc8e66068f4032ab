"""A reply on real engines has the ending, the usage and the sample that it is said to have."""

import asyncio
import json
from uuid import uuid4

import pytest

from lanternfall.config.models import Model
from lanternfall.engine.remote.errors import EngineError
from lanternfall.engine.vllm import launch
from lanternfall.engine.vllm.hidden_reasoning import ReasoningFilter
from lanternfall.engine.vllm.wire import check_counted, checked_answer
from lanternfall.protocol.sampling import Passthrough
from lanternfall_lab.emulation.fake_vllm import EOS, GPU_CONFIG, ending_after, reply_to
from lanternfall_lab.fuzz.api.world import World, fleet_of_engines
from tests.api.rig import completion, eventually, tenant
from tests.engine.vllm.agents import TOOLS, added_up
from tests.engine.vllm.test_passthrough import AGENT
from tests.engine.vllm.test_real_engine_paths import cached_tokens
from tests.engine.vllm.test_real_engine_paths import rig as rig

WITH_USAGE = {"stream_options": {"include_usage": True}}


async def stream_that_meets_a_smaller_window(rig, body):
    """It is accepted by the first engine, which dies once the second has come into service."""
    large, small = rig.engines
    vars(small).update(window_tokens=50, is_dead=True)
    site = await rig.start()
    large.token_s = 0.2
    heard = await (await site.open(body)).until(lambda heard: heard.tokens)
    small.is_dead, large.is_dead = False, True
    await large.runner.cleanup()
    return heard


@pytest.mark.parametrize("is_resumed", [False, True])
async def test_a_smaller_window_does_not_pass_for_the_end_of_a_reply(rig, is_resumed):
    body = completion(100, temperature=0, ignore_eos=False)
    heard = await stream_that_meets_a_smaller_window(rig, body)
    if is_resumed:
        await heard.response.aclose()
        await eventually(lambda: rig.sites[1].core.pool.cluster_state.window_tokens() == 50)
        heard = await rig.sites[1].open(body, last_event_id=heard.marks[-1][0], x_is_latest="1")
    reading = asyncio.create_task(heard.until())
    await eventually(lambda: reading.done() or (rig.engines[1].replies and not rig.pods[1].jobs_now))
    vars(rig.engines[1]).update(window_tokens=4096, started_s=2e9)
    assert ((await reading).ending, heard.tokens[-50:]) == ("length", reply_to(body)[-50:])


async def test_a_reply_that_ends_within_the_smaller_window_is_finished_there(rig):
    body = completion(100, prompt=ending_after(30), temperature=0, ignore_eos=False)
    heard = await (await stream_that_meets_a_smaller_window(rig, body)).until()
    assert (heard.ending, heard.tokens) == ("stop", reply_to(body))


@pytest.mark.parametrize(("is_cut", "ending"), [(True, "length"), (False, "tool_calls")])
async def test_an_unstreamed_tool_call_that_the_limit_cut_says_so(rig, is_cut, ending):
    rig.set_all(cuts_calls=is_cut)
    site = await rig.start()
    whole = await site.open(AGENT | {"stream": False})
    assert whole.response.json()["choices"][0]["finish_reason"] == ending
    assert (await site.look_up(whole.id)).json()["finish_reason"] == ending


@pytest.mark.parametrize("shows_reasoning", [True, False])
async def test_an_unstreamed_tool_call_that_its_engine_aborted_is_made_again(rig, shows_reasoning):
    rig.set_all(parses_reasoning=True)
    site, body = await rig.start(), AGENT | {"stream": False, "include_reasoning": shows_reasoning}
    vars(rig.engines[0]).update(breaks_after=10, breaks_with="abort", dies_as_it_breaks=True)
    while not rig.engines[0].is_draining:
        for whole in await asyncio.gather(*[site.open(body | {"cache_salt": uuid4().hex}) for _ in range(4)]):
            assert whole.response.json()["usage"]["completion_tokens"] == body["max_tokens"]


async def test_a_whole_tool_call_with_hidden_reasoning_waits_for_no_slot(rig):
    del rig.engines[1]
    rig.set_all(
        cache_config=GPU_CONFIG,
        parses_reasoning=True,
        reply_to=lambda body, _: reply_to(body)[: 30 if "messages" in body else None],
    )
    site, (engine,) = await rig.start(), rig.engines
    rig.set_all(token_s=0.03)
    await (await site.open(completion(3000))).until(lambda heard: heard.tokens)
    asking = asyncio.create_task(
        site.open(AGENT | {"stream": False, "include_reasoning": False}, x_deadline_ms="20000")
    )
    await eventually(lambda: len(engine.replies) > 1)
    engine.slots = asyncio.Semaphore(0)
    assert '"finish_reason":"tool_calls"' in (await asking).response.text


HIDDEN = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="With no token ids, it may have been aborted."
)


@pytest.mark.parametrize(
    ("more", "has_plugin", "flags"),
    [
        ({"include_reasoning": True}, False, ""),
        ({}, True, ""),
        ({"tool_choice": "required"}, False, ""),
        ({}, False, "?flag=all&flag=--tool-call-parser=hermes"),
        pytest.param({}, False, "", marks=HIDDEN),
        pytest.param({"tools": TOOLS}, False, "?flag=all&flag=--tool-call-parser=hermes", marks=HIDDEN),
    ],
)
async def test_one_that_a_draining_engine_finished_is_delivered(rig, more, has_plugin, flags):
    del rig.engines[1]
    rig.url_query = flags
    rig.set_all(cache_config=GPU_CONFIG, has_plugin=has_plugin)
    rig.set_all(parses_reasoning=True, token_s=0.02, reply_to=lambda body, _: [*reply_to(body)[:30], EOS])
    site = await rig.start()
    rig.set_all(prefill_s=0.5)
    asking = asyncio.create_task(
        site.open(
            AGENT | {"stream": False, "include_reasoning": False, "tools": TOOLS[:1]} | more,
            x_deadline_ms="20000",
        )
    )
    await eventually(lambda: any("messages" in call for call in rig.calls))
    rig.set_all(is_draining=True)
    assert '"finish_reason":"tool_calls"' in (await asking).response.text


@pytest.mark.parametrize(
    ("flag", "more", "is_free"),
    [
        ("--tool-call-parser=hermes", {}, True),
        ("--tool-call-parser=hermes", {"parallel_tool_calls": False}, False),
        ("--tool-call-parser=hermes", {"tool_choice": "required"}, False),
        ("--tool-call-parser=glm47", {}, False),
        ("--tool-strict-level=function", {}, False),
    ],
)
def test_a_stock_engine_is_asked_for_hidden_reasoning_only_if_that_moves_no_grammar(flag, more, is_free):
    fields = json.dumps({"tools": TOOLS[:1], "include_reasoning": False} | more).encode()
    frees_tools = launch.frees_optional_tools(launch.flags_listed([flag], ""))
    reasoning = ReasoningFilter(Passthrough(True, fields, 1, 1), frees_tools=frees_tools)
    assert reasoning.hides_steps != is_free


@pytest.mark.parametrize("grammar", [{}, {"tool_choice": "required"}, {"tool_choice": "auto"}])
@pytest.mark.parametrize("stream", [True, False])
async def test_hidden_reasoning_is_counted_and_stays_hidden_through_a_failover(rig, stream, grammar):
    rig.set_all(parses_reasoning=True)
    site, body = (
        await rig.start(),
        AGENT
        | {"tools": TOOLS[:1], "tool_choice": "none"}
        | grammar
        | {"include_reasoning": False, "temperature": 0},
    )
    shown = added_up((await site.run(body | {"include_reasoning": True})).events)[0]
    rig.set_all(breaks_after=30)
    if stream:
        events = (await site.run(body | WITH_USAGE)).events[:-1]
    else:
        events = [(await site.open(body | {"stream": False})).response.json()]
    del shown["reasoning"], shown["token_ids"]
    assert (added_up(events)[0], events[-1]["usage"]["completion_tokens"]) == (shown, 60)
    # With a grammar the option changes the reply, so the engine must be given it.
    assert any(call.get("include_reasoning") is False for call in rig.calls) == bool(grammar)


async def test_a_reply_with_hidden_reasoning_is_streamed(rig):
    rig.set_all(parses_reasoning=True, token_s=0.02)
    site = await rig.start()
    heard = await site.open(AGENT | {"include_reasoning": False, "max_tokens": 1000, "tools": TOOLS[:1]})
    await heard.until(lambda heard: "call 0 arguments" in added_up(heard.events).get(0, ()))
    assert any(engine.running_blocks for engine in rig.engines)


def test_a_stream_whose_engine_is_silent_while_it_reasons_is_not_taken_for_stalled():
    async def story(world):
        for engine in world.engines:
            engine.token_s = 20  # To its pod, each event then looks like the end of long reasoning.
        body = AGENT | {"include_reasoning": False, "tool_choice": "required", "max_tokens": 2}
        call = world.call(world.schedulers[0], "POST /v1/chat/completions", {}, body)
        lines = []
        while (line := await call.lines.get()) is not None:
            lines.append(line)
        assert b"[DONE]" in b"".join(lines)
        assert sum(len(engine.replies) for engine in world.engines) == 1

    world = World(1, fleet_of_engines())
    for engine in world.engines:
        engine.parses_reasoning, engine.reply_to = True, reply_to
    world.run(story)


def test_an_answer_with_no_token_ids_does_not_pass_for_empty():
    with pytest.raises(EngineError):
        check_counted(checked_answer(b'{"usage": {"completion_tokens": 3}}'), 0)


async def test_the_tries_of_one_call_are_one_sample(rig):
    await rig.start()
    tries = [await site.run(completion(), x_call_key=key) for key in "ab" for site in rig.sites]
    assert tries[0].tokens == tries[1].tokens != tries[2].tokens == tries[3].tokens


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="One seed can give several replies there.")
async def test_so_are_they_on_engines_that_do_not_repeat_themselves(rig):
    rig.set_all(repeats_itself=False)
    await rig.start()
    first, second = [await site.run(completion(), x_call_key="a") for site in rig.sites]
    assert first.tokens == second.tokens


async def test_a_resume_that_lacks_its_call_key_has_the_same_sample(rig):
    site, body = await rig.start(), completion(200)
    whole = await site.run(body, x_call_key="a")
    rig.set_all(token_s=0.2)
    heard = await (await site.open(body, x_call_key="a")).until(lambda heard: heard.tokens)
    await heard.response.aclose()
    again = await rig.sites[1].open(body, last_event_id=heard.marks[-1][0], x_is_latest="1")
    await again.until(lambda again: again.tokens)
    rig.set_all(token_s=0.0, breaks_after=150)
    assert (await again.until()).tokens[-60:] == whole.tokens[-60:]


async def test_an_unstreamed_passthrough_that_is_abandoned_counts_against_the_token_limit(rig):
    site = await rig.start(tenants=(tenant("ada", max_tokens_per_min=10),))
    rig.set_all(token_s=0.05)
    waiting = asyncio.create_task(site.open(completion(3000, stream=False, presence_penalty=0.1)))
    await eventually(
        lambda: any(each.request.estimated_tokens > 50 for each in site.core.sequencer.by_request.values())
    )
    waiting.cancel()
    await eventually(lambda: not site.api_server.streams.open)
    assert (await site.open(completion(1))).response.status_code == 429


@pytest.mark.parametrize("tokens", [1, 5])
async def test_a_reply_that_a_stop_string_ends_has_its_cache_hit(rig, tokens):
    del rig.engines[1]
    site, body = await rig.start(), completion(1000, prompt=[6] * 300, temperature=0) | WITH_USAGE
    text = added_up((await site.run(body | {"max_tokens": tokens})).events)[0]["text"]
    rig.set_all(token_s=0.02)
    heard = await site.run(body | {"stop": text})
    assert (added_up(heard.events)[0]["finish_reason"], cached_tokens(heard)) == ("stop", 256)


async def test_so_has_one_whose_client_hangs_up_at_its_first_token(rig):
    del rig.engines[1]
    site, body = await rig.start(), completion(1000, prompt=[6] * 300, temperature=0)
    await site.run(body | {"max_tokens": 1})
    rig.set_all(token_s=0.02)
    heard = await (await site.open(body, x_resumable="0")).until(lambda heard: heard.tokens)
    await heard.response.aclose()
    while (record := (await site.look_up(heard.id)).json()).get("status") != "cancelled":
        await asyncio.sleep(0.1)
    assert record["usage"]["prompt_tokens_details"]["cached_tokens"] == 256


async def test_each_choice_has_the_whole_window_and_its_own_time(rig):
    rig.set_all(event_tokens=100)
    site = await rig.start(models=(Model(name="lanternfall", max_context_tokens=2000),))
    heard = await site.run(completion(1900, n=4, seed=1))
    assert [len(each["token_ids"]) for each in added_up(heard.events).values()] == [1900] * 4
    assert float(heard.response.headers["x-deadline-ms"]) > 700_000
