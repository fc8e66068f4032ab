"""A request with no seed names no particular sample, so plain sampling outlives engines that do not repeat it."""

import asyncio
from array import array
from typing import Any

import pytest

from lanternfall.api import errors
from lanternfall.api.intake import Preprocessor
from lanternfall.client.endpoints import packed_header
from lanternfall.client.events import EventSieve
from lanternfall_lab.emulation.fake_vllm import FakeVllm, reply_to
from tests.api.rig import Heard, completion, eventually
from tests.engine.vllm.test_real_engine_paths import Rig
from tests.engine.vllm.test_real_engine_paths import rig as rig
from tests.engine.vllm.test_resumes import crowd_out_kept_replies, lose_scheduler, resume_without_its_pod

BODY = completion(40)
ALL_STATED = {
    "temperature": 1,
    "top_p": 1,
    "top_k": 0,
    "min_p": 0,
    "presence_penalty": 0,
    "frequency_penalty": 0,
}


async def lose_its_engine(rig: Rig, body: dict[str, Any], **habits: Any) -> Heard:
    """After eight tokens, of which the last few may be lost with it."""
    del rig.engines[1]
    rig.set_all(**{"repeats_itself": False, "breaks_after": 8, "token_s": 0.005} | habits)
    return await (await rig.start()).run(body)


@pytest.mark.parametrize(
    ("more", "habits"),
    [({}, {}), ({"min_tokens": 20}, {}), (ALL_STATED, {"has_render_route": False})],
    ids=str,
)
async def test_each_token_follows_from_exactly_those_before_it(rig, more, habits):
    heard = await lose_its_engine(rig, BODY | more, **habits)
    (first, *_, last), replies = rig.calls, rig.engines[0].replies
    given = len(last["prompt"]) - len(first["prompt"])
    assert (heard.tokens, len(heard.tokens), heard.ending) == (replies[0][:given] + replies[-1], 40, "length")
    assert last["prompt"] == first["prompt"] + heard.tokens[:given] and given
    assert last["seed"] != first["seed"] and last["min_tokens"] == max(first["min_tokens"] - given, 0)


async def test_the_engines_cap_counts_from_the_start_of_a_reply_that_is_continued(rig):
    heard = await lose_its_engine(rig, BODY, max_tokens_cap=20)
    assert (len(heard.tokens), heard.ending) == (20, "length")


async def test_an_engine_that_repeats_itself_gives_the_same_sample(rig):
    heard = await lose_its_engine(rig, BODY, repeats_itself=True)
    assert heard.tokens == reply_to(rig.calls[0])


NOT_PLAIN = {
    "a seed": ({"seed": 7}, {}),
    "a passthrough": ({"logprobs": 1}, {}),
    "top_k of 1": ({"top_k": 1}, {}),
    "a tiny temperature": ({"temperature": 1e-6}, {}),
    "the model's penalty": ({}, {"defaults": {"frequency_penalty": 0.5}}),
    "the model's top_k of 1": ({}, {"defaults": {"top_k": 1}}),
    "a slight reward that the engine does not show": (
        {},
        {"defaults": {"frequency_penalty": -0.005}, "has_render_route": False},
    ),
    "hidden penalties that cancel out at first": (
        {},
        {"defaults": {"frequency_penalty": -1, "presence_penalty": 1}, "has_render_route": False},
    ),
    "a top_k of 1 that the engine does not show": ({}, {"defaults": {"top_k": 1}, "has_render_route": False}),
    "a penalty that the engine does not show": (
        {},
        {"defaults": {"presence_penalty": 1}, "has_render_route": False},
    ),
}


@pytest.mark.parametrize(("more", "habits"), NOT_PLAIN.values(), ids=NOT_PLAIN)
async def test_anything_but_plain_sampling_is_never_continued(rig, more, habits):
    heard = await lose_its_engine(rig, BODY | more, **habits)
    assert (heard.tokens, heard.ending) == (rig.engines[0].replies[0][: len(heard.tokens)], "resume_mismatch")


@pytest.mark.parametrize("mark", [0, -1], ids=["from its first event", "from its last"])
async def test_a_resume_that_took_its_attempt_over_is_continued_beyond_all_that_was_sent(rig, mark):
    del rig.engines[1]
    site, body = await rig.start(), completion(200)
    rig.set_all(repeats_itself=False, token_s=0.02)
    heard = await (await site.open(body)).until(lambda heard: heard.tokens)
    await heard.response.aclose()
    event_id, count = heard.marks[mark]
    again = await rig.sites[1].open(body, last_event_id=event_id)
    await again.until(lambda again: len(again.tokens) > len(heard.tokens))
    rig.set_all(breaks_after=150, token_s=0.0)
    tokens, replies = heard.tokens[:count] + (await again.until()).tokens, rig.engines[0].replies
    given = len(rig.calls[-1]["prompt"]) - len(body["prompt"])
    assert (tokens, again.ending) == (replies[0][:given] + replies[-1], "length") and given > len(
        heard.tokens
    )


async def test_a_resume_that_finds_no_attempt_is_not_continued_if_its_client_may_have_had_later_tokens(rig):
    del rig.engines[1]
    site = await rig.start()
    rig.set_all(repeats_itself=False, token_s=0.02, breaks_after=30)
    heard = await (await site.open(BODY)).until(lambda heard: heard.tokens)
    lose_scheduler(rig, site)
    await eventually(lambda: not rig.pods[0].jobs_now)
    assert (await rig.sites[1].run(BODY, last_event_id=heard.marks[-1][0])).ending == "resume_mismatch"


async def test_plain_sampling_outlives_its_connection_and_its_engine_together(rig):
    del rig.engines[1]
    rig.set_all(repeats_itself=False)
    site = await rig.start()
    rig.set_all(token_s=0.02, breaks_after=30)
    heard = await (await site.open(BODY)).until(lambda heard: heard.tokens)
    await heard.response.aclose()
    await eventually(lambda: not rig.pods[0].jobs_now)
    assert (await rig.sites[1].run(BODY, last_event_id=heard.marks[-1][0])).ending == "length"


NO_TEXT = pytest.param(
    False,
    marks=pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="A digest cannot give the tokens back."
    ),
)


@pytest.mark.parametrize("sends_text", [True, NO_TEXT])
async def test_plain_sampling_outlives_its_scheduler_and_its_pod_together(rig, monkeypatch, sends_text):
    rig.set_all(repeats_itself=False, token_s=0.02)
    site = await rig.start()
    heard = await (await site.open(BODY)).until(lambda heard: len(heard.tokens) > 5)
    if sends_text:  # The fake engine's tokens are not those that their text would be given.
        monkeypatch.setattr(Preprocessor, "_delivered", lambda *_: array("I", heard.tokens).tobytes())
    number = int(bool(rig.engines[1].calls))
    lose_scheduler(rig, site)
    again = await resume_without_its_pod(rig, number, heard.marks[-1][0], BODY, x_is_latest="1")
    other = rig.engines[1 - number]
    assert (again.tokens, again.ending, len(heard.tokens + again.tokens)) == (other.replies[-1], "length", 40)
    assert other.calls[-1]["prompt"] == BODY["prompt"] + heard.tokens


@pytest.mark.parametrize("has_token_ids", [False, True])
async def test_so_it_does_with_its_token_ids_though_its_text_tokenises_otherwise(rig, has_token_ids):
    rig.set_all(repeats_itself=False, token_s=0.02)
    site, sieve, body = await rig.start(), EventSieve(), BODY | {"return_token_ids": has_token_ids}
    heard = await (await site.open(body, x_name_tokens="1")).until(lambda heard: len(heard.marks) > 3)
    number = int(bool(rig.engines[1].calls))
    lose_scheduler(rig, site)
    sieve.sift((await heard.until(lambda heard: heard.raw.endswith(b"\n\n"))).raw)
    tokens = sieve.delivered_tokens()
    headers = {"x_is_latest": "1", "x_delivered_tokens": packed_header(tokens)}
    again = await resume_without_its_pod(rig, number, sieve.event_id.decode(), body, **headers)
    assert again.ending == "length"
    assert rig.engines[1 - number].calls[-1]["prompt"] == BODY["prompt"] + array("I", tokens).tolist()


async def test_plain_sampling_outlives_its_pod_and_events_that_were_lost_on_the_way(rig, monkeypatch):
    rig.set_all(repeats_itself=False, token_s=0.02)
    site, body = await rig.start(), completion(200)
    heard = await (await site.open(body)).until(lambda heard: len(heard.marks) > 5)
    (event_id, count), number = heard.marks[2], int(bool(rig.engines[1].calls))
    monkeypatch.setattr(Preprocessor, "_delivered", lambda *_: array("I", heard.tokens[:count]).tobytes())
    assert (await resume_without_its_pod(rig, number, event_id, body, x_is_latest="1")).ending == "length"


async def test_plain_sampling_that_has_completed_is_not_continued_in_another_way(rig, monkeypatch):
    rig.set_all(repeats_itself=False, token_s=0.02)
    heard = await (await rig.start()).run(BODY)
    (event_id, count), number = heard.marks[2], int(bool(rig.engines[1].calls))
    monkeypatch.setattr(Preprocessor, "_delivered", lambda *_: array("I", heard.tokens[:count]).tobytes())
    crowd_out_kept_replies(rig.sites[1])
    again = await resume_without_its_pod(rig, number, event_id, BODY)
    assert (again.tokens, again.ending) == ([], "resume_mismatch")


async def test_nor_is_one_that_has_failed(rig):
    del rig.engines[1]
    rig.set_all(repeats_itself=False, token_s=0.02)
    site = await rig.start()
    heard = await (await site.open(BODY)).until(lambda heard: len(heard.tokens) > 5)
    (stream,) = site.api_server.streams.open.values()
    stream.parsed.request.may_resume = False  # So that its attempt is not left running.
    stream.fail(errors.MISMATCH)
    await heard.until()
    await eventually(lambda: not rig.pods[0].jobs_now)
    assert (await rig.sites[1].run(BODY, last_event_id=heard.marks[-1][0])).ending == "resume_mismatch"


async def test_a_default_request_outlives_an_engine_that_does_not_show_its_defaults(rig):
    assert (await lose_its_engine(rig, BODY, has_render_route=False)).ending == "length"


async def test_plain_sampling_leaves_an_engine_that_stays_frozen_and_takes_nothing_more_from_it(
    rig, monkeypatch
):
    monkeypatch.setattr("lanternfall.scheduler.streams.lifecycle._TIMEOUT_S", 0.3)
    site = await rig.start()
    rig.set_all(repeats_itself=False, token_s=0.02)
    heard = await (await site.open(BODY, x_deadline_ms="15000")).until(lambda heard: heard.tokens)
    first, other = sorted(rig.engines, key=lambda engine: not engine.calls)
    first.is_paused = True
    await eventually(lambda: any(len(call["prompt"]) > 3 for call in other.calls))
    first.is_paused, given = False, len(other.calls[-1]["prompt"]) - 3
    await heard.until()
    assert (heard.tokens, heard.ending) == (first.replies[0][:given] + other.replies[-1], "length")


async def test_plain_sampling_is_continued_again_if_its_continuation_never_begins(rig, monkeypatch):
    monkeypatch.setattr("lanternfall.scheduler.streams.lifecycle._TIMEOUT_S", 0.3)
    site, stream, frozen = await rig.start(), FakeVllm._stream, []

    async def freeze_the_first_continuation(
        engine: FakeVllm, http: Any, body: Any, usage: Any, hit: int
    ) -> Any:
        if len(body["prompt"]) > 3 and not frozen:
            frozen.append(body)
            await asyncio.Future()
        return await stream(engine, http, body, usage, hit)

    monkeypatch.setattr(FakeVllm, "_stream", freeze_the_first_continuation)
    rig.set_all(repeats_itself=False, breaks_after=8, token_s=0.005)
    heard = await site.run(BODY)
    assert (len(heard.tokens), heard.ending, len(frozen)) == (40, "length", 1)
