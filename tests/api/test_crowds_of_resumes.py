"""When a scheduler dies with many streams, their resumes take turns by deadline, and a long line is spread.

Nothing here depends on timing: a resume is answered only when its test says so.
"""

import asyncio
import time
from collections import Counter
from contextlib import AsyncExitStack, asynccontextmanager, contextmanager
from math import inf
from random import Random
from types import SimpleNamespace

import httpx2
import pytest

from lanternfall.client import AsyncResumingTransport, ClientTimeouts
from lanternfall.client.endpoints import Endpoints, Search, finish_search
from lanternfall.client.turns import MAX_RESUMES_IN_FLIGHT, Turns, end_turn, take_turn, take_turn_blocking
from tests.api.rig import completion, eventually, set_clients_clock
from tests.api.test_quotas import exhaust
from tests.known_issues import known_issue

pytestmark = pytest.mark.virtual_time

PATIENT = ClientTimeouts(silence_s=600, admission_s=600)
EVENTS = {"Content-Type": "text/event-stream", "X-Resume-From": "id"}
ONE_REGION = {"here": ["http://lost"], "beside it": ["http://near"]}


@contextmanager
def client_in_virtual_time():
    """Its modules have bound the real clock, by which a slow machine would cut its searches short."""
    now_s = asyncio.get_running_loop().time
    with pytest.MonkeyPatch.context() as patch:
        set_clients_clock(patch, now_s)
        yield


class Schedulers(httpx2.AsyncBaseTransport):
    """`lost` accepts every new request. The others hold each resume until `answers` is released."""

    def __init__(self):
        self.streams, self.resumes, self.calls = {}, [], []
        self.answers = asyncio.Semaphore(0)
        self.is_lost = False

    async def handle_async_request(self, request):
        if request.url.host == "lost" and self.is_lost:
            raise httpx2.ConnectError("refused")
        if request.method == "GET":
            return httpx2.Response(200, headers={"X-Lanternfall-Geo": request.url.host})
        name = request.headers["x-name"]
        if "last-event-id" in request.headers:
            self.resumes.append((name, request.url.host))
            await self.answers.acquire()
        self.streams[name] = broken = asyncio.Event()

        async def events():
            await broken.wait()
            raise httpx2.ReadError("reset")
            yield

        return httpx2.Response(200, headers=EVENTS, content=events())

    def lose(self, names):
        self.is_lost = True
        for name in names:
            self.streams[name].set()


@asynccontextmanager
async def streaming(urls, deadlines_s, **fields):
    """Opens a stream at `lost` for each name."""
    async with AsyncExitStack() as stack:
        stack.enter_context(client_in_virtual_time())
        transport = AsyncResumingTransport(urls, PATIENT, schedulers := Schedulers())
        http = await stack.enter_async_context(httpx2.AsyncClient(transport=transport, timeout=None))
        calls = [
            asyncio.create_task(
                http.post(
                    "http://lost/v1/completions",
                    json=completion() | fields,
                    headers={"X-Name": name, "X-Deadline-Ms": f"{deadline_s}000"},
                )
            )
            for name, deadline_s in deadlines_s.items()
        ]
        await eventually(lambda: len(schedulers.streams) == len(calls))
        try:
            yield schedulers
        finally:
            for call in calls:
                call.cancel()
            await asyncio.gather(*calls, return_exceptions=True)


def crowd(count, deadline_s=3000):
    return {f"long {number}": deadline_s for number in range(count)}


async def until_all_wait():
    await asyncio.sleep(5)


async def test_a_client_gives_turns_by_deadline():
    first, rest = crowd(MAX_RESUMES_IN_FLIGHT), {f"{each}": each for each in range(2000, 3000, 20)}
    async with streaming(ONE_REGION, first | rest) as schedulers:
        for names in first, Random(0).sample(list(rest), len(rest)):
            schedulers.lose(names)
            await until_all_wait()
        assert len(schedulers.resumes) == len(first)
        for _ in rest:
            schedulers.answers.release()
        await until_all_wait()
        assert [name for name, _ in schedulers.resumes[len(first) :]] == list(rest)


async def test_a_short_deadline_does_not_wait_for_the_answers_to_long_ones():
    """The scheduler answers those last, after the resumes of all its other clients."""
    long, short = crowd(200), {f"short {number}": 60 for number in range(100)}
    async with streaming(ONE_REGION, long | short) as schedulers:
        for names in long, short:
            schedulers.lose(names)
            await until_all_wait()
        sent = Counter(name.split()[0] for name, _ in schedulers.resumes)
        assert sent == {"long": MAX_RESUMES_IN_FLIGHT, "short": MAX_RESUMES_IN_FLIGHT}


async def places_of_resumes(count, **fields):
    urls = ONE_REGION | {"abroad": ["http://far", "http://farther"]}
    async with streaming(urls, streams := crowd(count), **fields) as schedulers:
        schedulers.lose(streams)
        await until_all_wait()
        for _ in streams:
            schedulers.answers.release()
        await until_all_wait()
        assert len(schedulers.resumes) == count
        return Counter(host for _, host in schedulers.resumes)


async def test_a_crowd_is_spread_over_the_schedulers_that_run():
    assert await places_of_resumes(900) == {"near": 300, "far": 300, "farther": 300}


async def test_a_short_line_stays_at_the_nearest():
    assert await places_of_resumes(150) == {"near": 150}


async def test_no_line_takes_a_request_out_of_its_inference_geo():
    assert await places_of_resumes(400, inference_geo="near") == {"near": 400}


async def test_a_scheduler_reads_the_resumes_that_wait_by_deadline(rig, monkeypatch):
    first, other = await rig.start(stepping=True), await rig.start("b")
    event_ids = {}
    for deadline_s in 600, 200, 400, 100:
        stream = await first.open(completion(), x_deadline_ms=f"{deadline_s}000")
        event_ids[deadline_s] = (await stream.until(lambda heard: heard.marks)).marks[-1][0]
    preprocessor, order = other.api_server._preprocessor, []
    parse, quota = preprocessor.parse, other.api_server._keyring.account_named("ada").quota

    def note(http, *rest):
        order.append(http.headers[b"last-event-id"].decode())
        return parse(http, *rest)

    monkeypatch.setattr(preprocessor, "parse", note)
    exhaust(quota)
    resumes = []
    for event_id in event_ids.values():
        resumes.append(asyncio.create_task(other.run(completion(), last_event_id=event_id)))
        await eventually(lambda: len(quota.cpu.waiting) == len(resumes))
    quota.cpu._credit_s = quota.cpu._delivery_credit_s = 0.05
    assert {heard.ending for heard in await asyncio.gather(*resumes)} == {"length"}
    assert order == [event_ids[deadline_s] for deadline_s in sorted(event_ids)]


@pytest.mark.parametrize("how", ["timed out", "cancelled", "blocking"])
async def test_a_resume_that_stops_waiting_holds_no_place(how):
    turns, now_s = Turns(), time.monotonic()
    held = [await take_turn(turns, now_s + 600, 0) for _ in range(MAX_RESUMES_IN_FLIGHT)]
    if how == "blocking":
        assert take_turn_blocking(turns, now_s + 600, 0) is None
    elif how == "timed out":
        assert await take_turn(turns, now_s + 600, 1) is None
    else:
        waiting = asyncio.create_task(take_turn(turns, now_s + 600, 500))
        await until_all_wait()
        end_turn(held.pop())  # It is given its turn, and is cancelled before it can use it.
        waiting.cancel()
        await asyncio.wait([waiting])
    assert all(held) and turns.rivals(now_s + 600, now_s) == len(held)
    end_turn(held.pop())
    assert take_turn_blocking(turns, now_s + 600, 0)


async def test_only_some_of_a_crowd_search_at_once_but_a_near_deadline_never_waits():
    endpoints, searching = Endpoints.of(["http://one", "http://other"], Random(0)), set()
    answer = asyncio.get_running_loop().create_future()

    def search(name, left_s):
        def probe(_):
            searching.add(name)
            return answer

        return asyncio.create_task(
            finish_search(Search(endpoints, PATIENT, probe, time.monotonic() + left_s))
        )

    searches = [search(number, 600) for number in range(1000)] + [search("near", 60)]
    await eventually(lambda: "near" in searching)
    assert len(searching) == 256 + 1
    answer.set_result(True)
    assert all(await asyncio.gather(*searches))


def clock_s():
    return asyncio.get_running_loop().time()


def search_with(endpoints, left_s, probed):
    def probe(endpoint):
        probed.append(endpoint.url)
        (answer := asyncio.get_running_loop().create_future()).set_result(True)
        return answer

    return finish_search(Search(endpoints, PATIENT, probe, clock_s() + left_s, spreads=True))


async def test_a_search_that_has_waited_for_its_turn_takes_an_answer_that_came_meanwhile():
    endpoints, probed = Endpoints.of(["http://one", "http://other"], Random(0)), []
    with client_in_virtual_time():
        held = [await take_turn(endpoints.searches, clock_s() + 600, 0) for _ in range(256)]
        searching = asyncio.create_task(search_with(endpoints, 600, probed))
        await asyncio.sleep(1)
        endpoints.all[1].note_probe(clock_s(), answered=True)
        await asyncio.sleep(1)
        end_turn(held.pop())
        assert ((await searching).url, probed) == ("http://other", [])


async def test_a_client_that_is_far_behind_retries_a_few_calls_at_a_time():
    def call():
        found = Search(endpoints, PATIENT, None, inf)
        return SimpleNamespace(search=lambda _: found, begun=False, due_s=clock_s() + 600, wait_s=600)

    with client_in_virtual_time():
        transport = AsyncResumingTransport(["http://one"], PATIENT, httpx2.MockTransport(pytest.fail))
        endpoints, transport.pauses.due_s = transport.client.endpoints, clock_s() - 5
        searches = [asyncio.create_task(transport.search(call())) for _ in range(100)]
        await asyncio.sleep(0.02)
        assert sum(each.done() for each in searches) == 16
        assert all(await asyncio.gather(*searches))


@known_issue
async def test_a_resume_with_little_time_passes_over_a_scheduler_that_is_slow_to_answer_others():
    endpoints = Endpoints.of(["http://saturated", "http://far"], Random(0))
    with client_in_virtual_time():
        await take_turn(endpoints.all[0].turns, clock_s() + 5, 0)
        await asyncio.sleep(3)
        assert (await search_with(endpoints, 2.5, [])).url == "http://far"
