"""A stream with several prompts is resumed as one call, and each of its requests keeps its id and its bill."""

import asyncio
import json
import time

import httpx2
import pytest

from lanternfall.client import AsyncResumingTransport
from lanternfall.client.events import EventSieve
from tests.api.rig import Site, completion, eventually, expected, set_clients_clock, tenant
from tests.api.test_front import PATIENT

pytestmark = pytest.mark.virtual_time
PROMPTS = [[1, 2, 3], [4, 5], [1, 2, 3]]
BODY = completion(prompt=PROMPTS, stream_options={"include_usage": True})
ASK = {"x_resumable": "0", "x_resumable_prompts": "1"}


def replies_in(stream):
    """By choice: its tokens, its endings and its ids. And the call's count of tokens."""
    events = [json.loads(line[6:]) for line in stream.split(b"\n") if line.startswith(b"data: {")]
    choices = [[c for e in events for c in e["choices"] if c["index"] == n] for n in range(len(PROMPTS))]
    replies = [
        (
            [token for part in parts for token in part["token_ids"]],
            [part["finish_reason"] for part in parts if part["finish_reason"]],
            len({part["request_id"] for part in parts}),
        )
        for parts in choices
    ]
    return replies, [event["usage"]["completion_tokens"] for event in events if event.get("usage")]


WHOLE = [(expected(prompt, 20), ["length"], 1) for prompt in PROMPTS], [60]


async def resume(site, sieve, **changes):
    body = BODY | {"last_event_ids": [each.decode() for each in sieve.batch.event_ids]} | changes
    sieve.begin_connection(sieve.event_id)
    return await site.run(body, last_event_id=sieve.event_id.decode(), **ASK)


async def test_it_is_the_same_wherever_it_breaks(rig):
    first, second = await rig.start("a"), await rig.start("b")
    stream, resumed = (await first.run(BODY, **ASK)).raw, 0
    for end in range(0, len(stream) - 20, 97):
        sieve = EventSieve(len(PROMPTS))
        if passed_on := sieve.sift(stream[:end]):
            rest = await resume(second, sieve)
            assert replies_in(passed_on + sieve.sift(rest.raw)) == WHOLE
            resumed += sieve.is_over
    assert resumed > 20


@pytest.fixture
async def caller(rig, monkeypatch):
    set_clients_clock(monkeypatch, time.monotonic)
    sites = [await rig.start(name, stepping=name != "c") for name in "abc"]
    transport = AsyncResumingTransport([site.url for site in sites], PATIENT, rig.http._transport)
    async with httpx2.AsyncClient(transport=transport, timeout=30) as http:
        yield Site(None, None, sites[0].url, http)


async def test_it_outlasts_a_kill_and_a_drain_and_each_prompt_is_billed_once(rig, caller):
    killed, drained, last = rig.sites
    for site in rig.sites:  # No limit refuses a resume.
        await site.publish(tenants=(tenant("ada", max_tokens_per_min=8, max_streams=3),))
    last.core.token_buckets.spend(("ada", "", 8), 100)
    heard = await caller.open(BODY, x_resumable="0")
    requests = list(killed.core.jobs)
    killed.core.emit(5)
    for _ in range(3):
        killed.core.emit(5, requests[1:2])
    await heard.until(lambda heard: b"length" in heard.raw)
    rig.kill(killed)
    reading = asyncio.create_task(heard.until())
    await eventually(lambda: len(drained.core.jobs) == 2)
    drained.core.emit(5)
    await drained.api_server.drain(0)
    assert replies_in((await reading).raw) == WHOLE
    for request in requests:
        answer = await rig.final(last, request.id)
        assert (answer["status"], answer["usage"]["completion_tokens"]) == ("completed", 20)
        assert not answer.get("waived")


async def test_a_caller_that_leaves_stops_each_unfinished_prompt(rig, caller):
    site, stopped = rig.sites[0], []
    site.core.stop_left_attempts = stopped.append
    heard = await caller.open(BODY, x_resumable="0")
    requests = list(site.core.jobs)
    for _ in range(4):
        site.core.emit(5, requests[:1])
    await heard.until(lambda heard: b"length" in heard.raw)
    await heard.response.aclose()
    assert stopped == [each.id for each in requests[1:]]


@pytest.mark.parametrize(
    "spoil",
    [lambda ids: ids[:2], lambda ids: ids[::-1][1:] + ids[:1], lambda ids: [ids[0], ids[1], ids[0]], str],
    ids=["too few", "one of another prompt", "one twice", "no list"],
)
async def test_a_resume_needs_each_prompts_own_id(site, spoil):
    sieve = EventSieve(len(PROMPTS))
    sieve.sift((await site.run(BODY, **ASK)).raw[:3000])
    event_ids = spoil([each.decode() for each in sieve.batch.event_ids])
    assert (await resume(site, sieve, last_event_ids=event_ids)).response.status_code == 400


async def test_a_new_reply_is_not_spliced_on(site):
    sieve = EventSieve(len(PROMPTS))
    sieve.sift((await site.run(BODY, **ASK)).raw[:3000])
    for headers in ASK, {"x_resumable": "0"}:
        sieve.begin_connection(sieve.event_id)
        assert sieve.sift((await site.run(BODY, **headers)).raw).startswith(b"event: error")
