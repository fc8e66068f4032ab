"""A resume that times out before its body is read ends as its stream would have, in every dialect."""

import json

import pytest
from openai.types.responses import ResponseErrorEvent, ResponseFailedEvent

from lanternfall.client.events import EventSieve, fields_of
from lanternfall.front.events import PlainEvents
from tests.api.test_front import BODIES
from tests.api.test_front import start_front as start_front
from tests.api.test_quotas import head
from tests.api.test_quotas import send as send


async def timed_out(rig, send, route, is_streamed=True, is_opened=True):
    """Returns what the first connection heard, the id that was resumed from, and the events of that resume."""
    site, path = await rig.start(stepping=True), f"/v1/{route}"
    whole = {} if is_streamed else {"x_resumable_whole": "1"}
    heard = await site.open(BODIES[route] | {"stream": is_streamed}, path=path, **whole)
    site.core.emit(3)
    await heard.until(lambda heard: len(heard.marks) > is_streamed)
    event_id = heard.marks[-1][0] if is_opened else heard.response.headers["x-resume-from"]
    rig.clock.ahead_s += int(heard.response.headers["x-deadline-ms"]) / 1000
    more = f"Last-Event-ID: {event_id}\r\n" + "X-Resumable-Whole: 1\r\n" * (not is_streamed)
    reader, _ = await send(site, head(path, "ada", 100, more))
    return heard, event_id.encode(), (await reader.readuntil(b"\r\n0\r\n\r\n")).split(b"\r\n")[-4]


def sifted(event_id, events, sieve=None):
    sieve = sieve or EventSieve()
    sieve.event_id = event_id
    sieve.begin_connection(event_id)
    passed_on = b"".join(sieve.sift(events[place : place + 1]) for place in range(len(events)))
    assert sieve.is_over and not sieve.is_spoiled
    return [fields_of(event) for event in passed_on.split(b"\n\n")[:-1]]


@pytest.mark.parametrize("route", BODIES)
@pytest.mark.parametrize("is_streamed", [True, False])
async def test_the_client_passes_on_the_timeout_and_blames_no_proxy(rig, send, route, is_streamed):
    _, event_id, events = await timed_out(rig, send, route, is_streamed)
    last = sifted(event_id, events)[-1]
    assert json.loads(last[b"data"])["error"]["code"] == "resume_timed_out"
    assert is_streamed or last[b"status"] == b"504"


async def test_a_response_fails_under_its_own_names_and_with_its_next_number(rig, send):
    heard, event_id, events = await timed_out(rig, send, "responses")
    failed, error = (json.loads(each[b"data"]) for each in sifted(event_id, events, PlainEvents()))
    response, created = ResponseFailedEvent.model_validate(failed).response, heard.events[0]["response"]
    assert (response.id, response.created_at, response.model) == (
        heard.id,
        created["created_at"],
        "lanternfall",
    )
    numbers = heard.events[-1]["sequence_number"], failed["sequence_number"], error["sequence_number"]
    assert numbers[0] < numbers[1] < numbers[2] and ResponseErrorEvent.model_validate(error)


async def test_a_response_that_was_never_created_only_has_its_error(rig, send):
    _, event_id, events = await timed_out(rig, send, "responses", is_opened=False)
    assert [each[b"event"] for each in sifted(event_id, events)] == [b"error"]


async def test_the_front_ends_a_spoiled_resume_in_the_replys_own_dialect(rig, start_front, monkeypatch):
    site, other = await rig.start(stepping=True), await rig.start("b")
    route = other.api_server.listener.route

    def drop_the_id(http):
        http.headers.pop(b"last-event-id", None), http.headers.pop(b"x-is-resume", None)
        return route(http)

    monkeypatch.setattr(other.api_server.listener, "route", drop_the_id)
    front = await start_front(site.url, other.url)
    heard = await front.open(BODIES["responses"] | {"stream": True}, path="/v1/responses", x_resumable="0")
    site.core.emit(3)
    await heard.until(lambda heard: heard.events and "delta" in heard.events[-1])
    rig.kill(site)
    created, *_, failed, error = (await heard.until()).events
    response = ResponseFailedEvent.model_validate(failed).response
    assert (response.created_at, response.model) == (created["response"]["created_at"], "lanternfall")
    assert ResponseErrorEvent.model_validate(error).code == "resume_refused"
