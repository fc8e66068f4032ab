"""Engines that never make the same sampled reply twice. Whatever one would finish alone, it finishes behind us."""

import asyncio
from random import Random
from typing import Any

import pytest

from lanternfall.pod import frames, jobs
from lanternfall.protocol.serving import Declined, Listening, PassthroughDeltas, Replay, TokenFrame, Working
from lanternfall_lab.emulation.fake_vllm import FakeVllm
from tests.api.rig import Heard, Site, completion, eventually
from tests.engine.vllm.test_passthrough import AGENT
from tests.engine.vllm.test_real_engine_paths import SAMPLED, LoopIO, Rig
from tests.engine.vllm.test_real_engine_paths import rig as rig

STREAMED = completion(60, **SAMPLED)
UNSTREAMED = STREAMED | {"stream": False}
PASSTHROUGH = {"logprobs": 1}


@pytest.fixture(autouse=True)
def impatient_schedulers(monkeypatch):
    monkeypatch.setattr("lanternfall.scheduler.streams.lifecycle._TIMEOUT_S", 0.5)


async def begin(rig: Rig, body: dict[str, Any]) -> tuple[Site, asyncio.Task[Heard], FakeVllm]:
    """Returns once the reply is under way, with the engine that is making it."""
    site = await rig.start()
    rig.set_all(repeats_itself=False, token_s=0.01)
    running = asyncio.create_task((site.run if body["stream"] else site.open)(body, x_deadline_ms="20000"))
    await eventually(lambda: site.core.sequencer.first_token_s)
    return site, running, next(engine for engine in rig.engines if engine.calls)


def outcome(heard: Heard) -> list[int] | str:
    """Its tokens, or its error's code."""
    if heard.events:
        return heard.tokens if heard.ending == "length" else heard.ending
    answer = heard.response.json()
    return answer["error"]["code"] if "error" in answer else answer["choices"][0]["token_ids"]


def lose(monkeypatch, is_lost: Any) -> None:
    send = LoopIO.send
    monkeypatch.setattr(LoopIO, "send", lambda io, to, sent: is_lost(io, sent) or send(io, to, sent))


@pytest.mark.parametrize("engines", [1, 2])
@pytest.mark.parametrize(
    "body", [STREAMED, UNSTREAMED, STREAMED | PASSTHROUGH], ids=["streamed", "not", "relayed"]
)
async def test_a_paused_engine_finishes_its_own_reply(rig, body, engines):
    del rig.engines[engines:]
    site, running, engine = await begin(rig, body)
    engine.is_paused = True
    await eventually(lambda: site.core.counters.failovers >= engines)  # With two, a successor has differed.
    engine.is_paused = False
    assert [outcome(await running)] == engine.replies


async def test_so_does_one_whose_token_ids_are_hidden(rig):
    rig.set_all(parses_reasoning=True)
    site = await rig.start()
    rig.set_all(repeats_itself=False, token_s=0.2)
    heard = await site.open(AGENT | {"include_reasoning": False, "max_tokens": 500})
    await heard.until(lambda heard: "weather" in str(heard.events))
    engine = next(engine for engine in rig.engines if engine.replies)
    rig.set_all(token_s=0.0)
    engine.is_paused, reading = True, asyncio.create_task(heard.until())
    await eventually(lambda: reading.done() or site.core.counters.failovers >= 2)
    engine.is_paused = False
    assert (await reading).ending == "tool_calls"


async def test_a_paused_engine_finishes_its_whole_reply_and_the_successor_is_cancelled(rig):
    _, running, engine = await begin(rig, UNSTREAMED | PASSTHROUGH)
    (other,) = set(rig.engines) - {engine}
    engine.is_paused, other.token_s = True, 1.0
    await eventually(lambda: len(other.calls) == 2)
    engine.is_paused = False
    assert len(outcome(await running)) == 60
    await eventually(lambda: not any(pod.jobs_now for pod in rig.pods))
    assert len(engine.calls) == 2


async def test_a_successor_that_matches_takes_over_from_an_engine_that_never_wakes(rig):
    site = await rig.start()
    rig.set_all(token_s=0.01)
    heard = await (await site.open(STREAMED)).until(lambda heard: heard.tokens)
    engine = next(engine for engine in rig.engines if engine.calls)
    engine.is_paused = True
    assert [outcome(await heard.until())] == engine.replies
    await eventually(lambda: not any(pod.jobs_now for pod in rig.pods))


@pytest.mark.parametrize("fault", ["breaks", "never wakes"])
@pytest.mark.parametrize("more", [{}, {"stop": "never said"}], ids=["plain", "with a stop string"])
async def test_a_reply_of_which_nothing_was_sent_starts_afresh(rig, fault, more):
    _, running, engine = await begin(rig, UNSTREAMED | more)
    engine.breaks_after, engine.is_paused = 40, fault == "never wakes"
    tokens = outcome(await running)
    assert tokens in [reply for each in rig.engines for reply in each.replies] and tokens != engine.replies[0]


@pytest.mark.parametrize("sign", ["its engine fails", "word of that is lost", "its connection is refused"])
async def test_a_stream_stops_waiting_for_a_first_attempt_that_is_gone(rig, monkeypatch, sign):
    site, running, engine = await begin(rig, STREAMED)
    name = rig.pods[rig.engines.index(engine)].io.me.name
    if sign == "its connection is refused":
        del rig.nodes[name]
    else:
        engine.is_paused = True
    await eventually(lambda: site.core.counters.failovers >= 2)
    if sign == "word of that is lost":
        lose(monkeypatch, lambda io, message: io.me.name == name and isinstance(message, Declined))
    if sign == "its connection is refused":
        site.core.on_peer_down(name)
    else:
        await engine.runner.cleanup()
    assert outcome(await running) == "resume_mismatch"


@pytest.mark.parametrize("body", [STREAMED, STREAMED | PASSTHROUGH], ids=["plain", "relayed"])
async def test_last_tokens_that_are_lost_on_the_way_are_fetched_from_their_pod(rig, monkeypatch, body):
    _, running, engine = await begin(rig, body)
    pod = rig.pods[rig.engines.index(engine)]
    engine.token_s = 0.0
    lose(monkeypatch, lambda _, message: isinstance(message, TokenFrame | PassthroughDeltas) and pod.jobs_now)
    assert [outcome(await running)] == engine.replies


async def test_a_prompt_keeps_its_place_in_an_engines_long_queue(rig, monkeypatch):
    monkeypatch.setattr(jobs, "EXPIRY_GRACE_S", 0.0)
    del rig.engines[1]
    site = await rig.start()
    rig.set_all(prefill_s=3.0)
    assert ([outcome(await site.run(STREAMED))], len(rig.calls)) == (rig.engines[0].replies, 1)


async def test_sampled_replies_that_outgrow_all_of_a_gpu_are_left_for_the_engine_to_preempt(rig):
    del rig.engines[1]
    rig.url_query = "?device=gpu"
    rig.set_all(capacity_blocks=12, repeats_itself=False, token_s=0.001)
    site = await rig.start()
    bodies = [completion(700, prompt=[first] * 100, **SAMPLED) for first in range(3)]
    replies = await asyncio.gather(*map(site.run, bodies))
    assert sorted(map(outcome, replies), key=str) == sorted(rig.engines[0].replies, key=str)


async def test_a_sampled_reply_outlasts_the_silence_of_its_scheduler(rig, monkeypatch):
    monkeypatch.setattr(frames, "_ASK_EVERY_S", 0.0)
    monkeypatch.setattr(frames, "_SILENT_S", 0.0)
    lose(monkeypatch, lambda _, message: isinstance(message, Listening))
    _, running, engine = await begin(rig, STREAMED | {"max_tokens": 150})
    assert [outcome(await running)] == engine.replies


@pytest.mark.parametrize("seed", range(2))
async def test_every_kind_of_reply_is_one_engines_own_while_both_pause_and_messages_are_lost(
    rig, monkeypatch, seed
):
    site, rng, send = await rig.start(), Random(seed), LoopIO.send
    held: dict[str, list[Any]] = {}

    def send_badly(io: LoopIO, to: str, message: Any) -> None:
        if io.me.name in held:
            held[io.me.name].append((io, to, message))
        elif (
            not isinstance(message, PassthroughDeltas | TokenFrame | Working | Replay) or rng.random() > 0.03
        ):
            send(io, to, message)

    monkeypatch.setattr(LoopIO, "send", send_badly)
    rig.set_all(repeats_itself=False, token_s=0.02)
    kinds = [STREAMED, UNSTREAMED, STREAMED | PASSTHROUGH, UNSTREAMED | PASSTHROUGH]
    bodies = [body | {"max_tokens": rng.randrange(20, 150)} for body in kinds * 8]
    running = [asyncio.create_task((site.run if body["stream"] else site.open)(body)) for body in bodies]
    await eventually(
        lambda: (
            site.core.counters.offered == len(bodies)
            and all(s.accepted for s in site.core.sequencer.by_request.values())
        )
    )
    for _ in range(4):
        await asyncio.sleep(rng.uniform(0, 0.4))
        engine, pod = rng.choice(rig.engines), rng.choice(rig.pods).io.me.name
        engine.is_paused, held[pod] = True, []
        await asyncio.sleep(rng.uniform(0.3, 1.5))
        for each in held.pop(pod):
            send(*each)
        # While one's engine and the other's pod both stand still, no reply can be made a second time.
        await eventually(lambda: sum(len(each.replies) for each in rig.engines) > len(bodies))
        engine.is_paused = False
    replies = list(map(outcome, await asyncio.gather(*running)))
    made = rig.engines[0].replies + rig.engines[1].replies
    assert [reply for reply in replies if reply not in made] == []
    assert len(made) > len(bodies)
    await eventually(lambda: not any(pod.jobs_now for pod in rig.pods))
