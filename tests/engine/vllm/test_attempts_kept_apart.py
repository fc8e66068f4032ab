"""A reply that completes is one attempt's own from its first token, however many attempts were made."""

import asyncio
from array import array
from typing import Any

import pytest
from msgspec.structs import replace

from lanternfall.engine.vllm.client import VllmClient
from lanternfall.protocol.serving import Attach, Replay, TokenFrame
from lanternfall.protocol.tokens import AT_LENGTH, attempt_of
from lanternfall_lab.emulation.fake_vllm import reply_to
from tests.api.rig import completion, eventually
from tests.engine.vllm.test_real_engine_paths import RACK, SAMPLED
from tests.engine.vllm.test_real_engine_paths import rig as rig
from tests.engine.vllm.test_slow_engines import lose, outcome

GREEDY = completion(60, temperature=0)


def lose_one_frame(monkeypatch, attempt: int) -> None:
    to_lose = [attempt]

    def is_lost(_: Any, sent: Any) -> bool:
        return isinstance(sent, TokenFrame) and attempt_of(sent.rows, 0) in to_lose and bool(to_lose.pop())

    lose(monkeypatch, is_lost)


@pytest.mark.parametrize("habit", [{"presence_penalty": 1.5}, {"rounds_prefills": True}], ids=str)
async def test_a_greedy_reply_survives_engines_that_treat_a_reply_and_a_prompt_differently(rig, habit):
    rig.set_all(defaults=habit, breaks_after=8)
    site = await rig.start()
    assert outcome(await site.run(GREEDY)) == reply_to(GREEDY | habit)


async def test_a_greedy_reply_that_no_engine_repeats_ends_with_an_error(rig):
    site = await rig.start()
    rig.set_all(token_s=0.01, breaks_after=30)
    heard = await (await site.open(GREEDY)).until(lambda heard: heard.tokens)
    rig.set_all(defaults={"rounds_prefills": True})
    await heard.until()
    assert (heard.tokens, heard.ending) == (reply_to(GREEDY)[: len(heard.tokens)], "resume_mismatch")


async def test_lost_tokens_are_not_replaced_by_those_that_a_pod_kept_of_another_attempt(rig, monkeypatch):
    site, body = await rig.start(), completion(60, **SAMPLED)
    rig.set_all(token_s=0.02)
    heard = await (await site.open(body)).until(lambda heard: heard.tokens)
    pod, other = rig.pods[bool(rig.engines[1].calls)], array("I", reply_to(body, quirk=1)).tobytes()

    def answer_for_another(scheduler: str, attach: Attach) -> None:
        pod.io.send(
            scheduler, Replay(attach.attempt, attach.position, other[4 * attach.position :], AT_LENGTH, False)
        )

    pod.handlers[Attach] = answer_for_another
    (stream,) = site.core.sequencer.by_request.values()
    lose_one_frame(monkeypatch, stream.live)
    assert outcome(await heard.until()) == reply_to(body)


async def test_a_pod_with_two_attempts_of_a_request_replays_the_one_that_is_asked_for(rig, monkeypatch):
    del rig.engines[1]
    site, body = await rig.start(), completion(200, **SAMPLED)
    rig.set_all(token_s=0.02, repeats_itself=False)
    heard = await site.open(body)
    (pod,), first_id = rig.pods, (await heard.until(lambda heard: heard.tokens)).marks[0][0]
    ((stream,), other) = site.core.sequencer.by_request.values(), rig.sites[1].core
    # As if the claim were lost.
    monkeypatch.setattr(other.resumes, "claim", lambda resume, *_, **__: other.dispatcher.place(resume))
    resumed = asyncio.create_task(rig.sites[1].run(body, last_event_id=first_id))
    await eventually(lambda: len(pod.streams.by_attempt) == 2)
    lose_one_frame(monkeypatch, stream.live)
    assert [outcome(await heard.until()), outcome(await resumed)] == rig.engines[0].replies


@pytest.mark.parametrize(("declared_blocks", "engine_blocks"), [(16, 4096), (4096, 16)])
async def test_no_reply_is_stopped_for_want_of_memory(rig, declared_blocks, engine_blocks):
    del rig.engines[1]
    rig.set_all(capacity_blocks=engine_blocks, token_s=0.001, repeats_itself=False)
    memory_bytes = declared_blocks * 128 * RACK.kv_bytes_per_token
    site = await rig.start(profile=replace(RACK, memory_bytes=memory_bytes))
    bodies = [completion(700, prompt=[first] * 100, ignore_eos=False, **SAMPLED) for first in range(3)]
    replies = await asyncio.gather(*map(site.run, bodies))
    assert sorted(map(outcome, replies), key=str) == sorted(rig.engines[0].replies, key=str)
    assert 7 < rig.engines[0].peak_blocks <= 16  # Together they would come to 21.


async def test_an_engine_keeps_to_the_declared_memory_while_its_pod_reads_and_stops_nothing(rig, monkeypatch):
    """As when the pod is frozen: all that was asked of the engine runs to its end, unwatched."""
    del rig.engines[1]
    generate = VllmClient.generate

    async def generate_unwatched(client, generation):
        yield await anext(outputs := generate(client, generation))
        for output in [each async for each in outputs]:
            yield output

    rig.set_all(capacity_blocks=4096, token_s=0.0005)
    site = await rig.start(profile=replace(RACK, memory_bytes=16 * 128 * RACK.kv_bytes_per_token))
    monkeypatch.setattr(VllmClient, "generate", generate_unwatched)
    bodies = [completion(700, prompt=[first] * 100, ignore_eos=False, **SAMPLED) for first in range(3)]
    await asyncio.gather(*map(site.run, bodies))
    assert 7 <= rig.engines[0].peak_blocks <= 16  # Together they would come to 21.
