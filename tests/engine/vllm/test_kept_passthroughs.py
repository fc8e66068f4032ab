"""The end of a completed passthrough can be fetched from a scheduler's memory, when no pod has time to answer."""

import asyncio

import pytest

from lanternfall.api.reply.transcript import Transcript
from lanternfall.protocol.serving import Attach
from tests.api.rig import completion
from tests.api.test_resume import set_clock
from tests.engine.vllm.agents import added_up
from tests.engine.vllm.test_passthrough import AGENT
from tests.engine.vllm.test_real_engine_paths import rig as rig


async def completed_and_nearly_late(rig, monkeypatch, body, **headers):
    """From then on no pod answers."""
    monkeypatch.setattr("lanternfall.protocol.request.deadline_margin_s", lambda _: 20.0)
    monkeypatch.setattr(
        "lanternfall.api.resume.resolver._WORLD_TRIP_S", 3.0
    )  # So that a busy machine has time.
    first, requests = await rig.start(), []
    submit = first.core.submit
    monkeypatch.setattr(first.core, "submit", lambda request: requests.append(request) or submit(request))
    rig.set_all(token_s=0.002, event_tokens=3)
    whole = await first.run(body, x_deadline_ms="60000", **headers)
    set_clock(rig.sites[1], monkeypatch, requests[0], 0.2)
    monkeypatch.setattr(rig.sites[1].core, "submit", lambda _: None)
    return whole


def held_bytes(rig):
    quotas = [site.api_server.quotas for site in rig.sites]
    return sum(each.prompt_bytes.used + each.buffered_bytes.used for each in quotas)


@pytest.mark.parametrize(
    "more", [{}, {"n": 2, "seed": 3}, {"logprobs": True}], ids=["one", "two", "logprobs"]
)
async def test_a_late_resume_gets_exactly_the_rest(rig, monkeypatch, more):
    whole = await completed_and_nearly_late(rig, monkeypatch, AGENT | more)
    for index, (event_id, _) in enumerate(whole.marks[:-1]):
        late = await rig.sites[1].run(AGENT | more, last_event_id=event_id)
        assert late.events[-1] == "[DONE]"
        assert added_up(whole.events[: index + 1] + late.events) == added_up(whole.events)
    assert not held_bytes(rig)


async def test_so_does_one_that_is_not_streamed(rig, monkeypatch):
    body, headers = AGENT | {"stream": False}, {"x_resumable_whole": "1"}
    whole = await completed_and_nearly_late(rig, monkeypatch, body, **headers)
    late = await rig.sites[1].run(body, last_event_id=whole.marks[0][0], **headers)
    # It reports the cache hit that its event knew of, and the first knew of none.
    whole.events[-2]["usage"]["prompt_tokens_details"]["cached_tokens"] = None
    assert late.events[-2:] == whole.events[-2:]


async def test_one_with_too_many_deltas_is_not_kept_in_part(rig, monkeypatch):
    monkeypatch.setattr("lanternfall.api.reply.transcript.MAX_SHORT_BYTES", 500)
    whole = await completed_and_nearly_late(rig, monkeypatch, AGENT)
    late = await rig.sites[1].run(AGENT, last_event_id=whole.marks[1][0])
    assert (late.tokens, late.ending, held_bytes(rig)) == ([], "resume_timed_out", 0)


@pytest.mark.parametrize("body", [completion(30), AGENT], ids=["plain", "passthrough"])
async def test_a_completed_reply_is_fetched_again_though_no_engine_would_repeat_it(rig, body):
    rig.set_all(repeats_itself=False)
    whole = await (await rig.start()).run(body)
    for pod in rig.pods:
        pod.handlers[Attach] = lambda *_: None
    event_id, position = whole.marks[1]
    again = await asyncio.wait_for(rig.sites[1].run(body, last_event_id=event_id), 20)
    assert (again.tokens, again.ending, len(rig.calls)) == (whole.tokens[position:], whole.ending, 1)


@pytest.mark.parametrize("stop_reason", ["e", 7])
async def test_a_resume_from_the_last_event_is_told_again_what_stopped_the_reply(
    rig, monkeypatch, stop_reason
):
    def stopped(transcript, choice):
        return unsent(transcript, choice | {"stop_reason": stop_reason})

    unsent, site, body = Transcript.unsent, await rig.start(), completion(5, logprobs=1)
    monkeypatch.setattr(Transcript, "unsent", stopped)
    again = await site.run(body, last_event_id=(await site.run(body)).marks[-1][0])
    assert again.events[-2]["choices"][0]["stop_reason"] == stop_reason
