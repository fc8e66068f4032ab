"""Many clients at once: what made a busy scheduler lose its clients, and what their leaving then cost."""

import asyncio
import socket
import time
from concurrent.futures import Future
from contextlib import ExitStack
from random import Random

import httpx2
import pytest
import uvloop

from lanternfall.api.tenants.cpu import CpuBudget
from lanternfall.api.tenants.quotas import TENANTS_CPU_SHARE
from lanternfall.client import AsyncPools, AsyncResumingTransport, ClientTimeouts
from lanternfall.client.endpoints import Endpoints, Search
from lanternfall.client.sdk_call import SdkCall
from lanternfall.client.state import ClientState
from lanternfall.client.turns import MAX_RESUMES_IN_FLIGHT
from lanternfall.runtime.tls import listen
from tests.api.rig import completion, eventually
from tests.api.test_heartbeats import raw_request

PATIENT = ClientTimeouts(silence_s=60, admission_s=60)


async def read_all(http, url):
    async with http.stream("POST", f"{url}/v1/completions", json=completion()) as response:
        return await response.aread()


def client_of(transport):
    return httpx2.AsyncClient(transport=transport, headers={"Authorization": "Bearer ada"}, timeout=60)


def test_a_tenant_is_not_slowed_while_the_event_loop_has_time_to_spare(monkeypatch):
    now_s = [0.0]
    monkeypatch.setattr(
        "lanternfall.api.tenants.cpu.time", type("Clock", (), {"monotonic": lambda: now_s[0]})
    )
    budget = CpuBudget(TENANTS_CPU_SHARE)
    for _ in range(1000):  # Of each 10 ms, it reads requests for 2.5 and writes tokens for 4.5.
        assert budget.is_free(now_s[0])
        now_s[0] += 0.0025
        budget.charge(now_s[0] - 0.0025)
        now_s[0] += 0.0045
        budget.charge_delivery(now_s[0] - 0.0045)
        now_s[0] += 0.003


async def test_a_request_that_waits_for_cpu_time_halfway_through_its_body_gets_heartbeats(site):
    site.api_server._keyring.account_named("ada").quota.cpu._credit_s = -1e9
    reader, writer = await asyncio.open_connection("127.0.0.1", httpx2.URL(site.url).port)
    writer.write(raw_request(b"Connection: keep-alive, heartbeat\r\n")[:-5])
    async with asyncio.timeout(20):
        assert await reader.readline() == b"HTTP/1.1 102 Processing\r\n"
    writer.close()


async def turns_to_accept(count, max_unauthenticated, turn_s):
    accepted = []

    class Counted(asyncio.Protocol):
        def connection_made(self, transport):
            accepted.append(transport)

    server, port = await listen(Counted, "127.0.0.1", 0, None, max_unauthenticated)
    with ExitStack() as sockets:
        for _ in range(count):
            sockets.enter_context(socket.create_connection(("127.0.0.1", port)))
        turns = 0
        while len(accepted) < count:
            time.sleep(turn_s)
            await asyncio.sleep(0)
            turns += 1
    server.close()
    for transport in accepted:
        transport.abort()
    return turns


def test_a_queue_of_new_connections_takes_few_turns_of_the_event_loop():
    assert uvloop.run(turns_to_accept(200, 1, turn_s=0)) < 20


def test_the_longer_the_turns_the_more_connections_each_accepts():
    assert uvloop.run(turns_to_accept(400, 4096, turn_s=0.2)) < 8


async def test_streams_that_lose_their_scheduler_together_resume_a_few_at_a_time(rig):
    lost, other = await rig.start("a", stepping=True), await rig.start("b")
    in_flight, peaks = set(), []

    class Watched(AsyncPools):
        async def handle_async_request(self, request):
            if "last-event-id" in request.headers:
                in_flight.add(request)
                peaks.append(len(in_flight))
            try:
                return await super().handle_async_request(request)
            finally:
                in_flight.discard(request)

    pools, streams = Watched(), 4 * MAX_RESUMES_IN_FLIGHT
    async with client_of(AsyncResumingTransport([lost.url, other.url], PATIENT, pools)) as http:
        reads = asyncio.gather(*[read_all(http, lost.url) for _ in range(streams)])
        await eventually(lambda: len(lost.core.jobs) == streams)
        # A pool's cost for each request grows with its connections.
        assert max(len(pool._pool.connections) for pool in pools._pools) <= 16
        await asyncio.sleep(0.2)
        rig.kill(lost)
        assert all(body.endswith(b"data: [DONE]\n\n") for body in await reads)
    assert peaks and max(peaks) <= MAX_RESUMES_IN_FLIGHT


@pytest.mark.parametrize("stage", ["before the 200", "in the stream"])
async def test_a_client_that_was_itself_paused_blames_no_scheduler(rig, stage):
    site, other = await rig.start("a", stepping=True), await rig.start("b")
    transport = AsyncResumingTransport([site.url, other.url], ClientTimeouts(silence_s=2, admission_s=2))
    submit, held = site.core.submit, []
    if stage == "before the 200":
        site.core.submit = held.append

    async def read_with_a_pause():
        async with client_of(transport) as http:
            reading = asyncio.create_task(read_all(http, site.url))
            await eventually(lambda: held or site.core.jobs)
            await asyncio.sleep(0.1)
            time.sleep(2.5)
            return await reading

    reading = asyncio.create_task(asyncio.to_thread(uvloop.run, read_with_a_pause()))
    await eventually(lambda: held or site.core.jobs)
    await asyncio.sleep(3)
    site.core.submit, site.core.stepping = submit, False
    for request in [request for request in held if request.client]:
        submit(request)
    site.core.emit(10)
    site.core.emit(10)
    assert (await reading).endswith(b"data: [DONE]\n\n")
    assert not (site.api_server._metrics.resumes or other.api_server._metrics.resumes)
    assert transport.client.endpoints.all[0].failed_s == float("-inf")


@pytest.mark.parametrize(
    ("silent", "gap_s", "backoff_s"),
    [("a", 5, 0), ("aaaa", 5, 0), ("abcd", 0.1, 0), ("abcd", 5, 2), ("abcd", 31, 0)],
)
def test_a_client_bears_more_silence_only_while_one_scheduler_after_another_falls_silent(
    silent, gap_s, backoff_s
):
    endpoints = Endpoints.of(list("abcd"), Random(0))
    for number, name in enumerate(silent):
        endpoint = endpoints.all["abcd".index(name)]
        endpoint.ejected = False
        endpoints.note_timeout(endpoint, now_s := number * gap_s)
    assert (endpoints.backoff_s(now_s), endpoints.backoff_s(now_s + 31)) == (backoff_s, 0)


@pytest.mark.parametrize(("deadline_ms", "borne_s"), [(600_000, 1.2), (4550, 1.0), (2500, 0.5)])
async def test_a_stream_has_the_patience_that_its_scheduler_asks_for_unless_its_deadline_is_near(
    site, deadline_ms, borne_s
):
    site.api_server.streams.set_patience(0.7)
    headers = (await site.open(completion())).response.headers
    request = httpx2.Request(
        "POST", "http://a/v1/completions", json=completion(), headers={"X-Deadline-Ms": str(deadline_ms)}
    )
    call = SdkCall(request, ClientState(Endpoints.of(["http://a"], Random(0)), ClientTimeouts()))
    call.takes(httpx2.Response(200, headers=headers))
    began_s = call.tries.began_s
    assert call.leaves_s(call.silence_s, began_s) - began_s == pytest.approx(borne_s)


@pytest.mark.parametrize(("turn_s", "left_s", "probes"), [(0.06, 600, 511), (1.5, 600, 9), (0.5, 6, 540)])
def test_a_client_that_is_short_of_cpu_probes_one_scheduler_at_a_time_until_it_must_hurry(
    turn_s, left_s, probes
):
    endpoints = Endpoints.of({"r": [f"http://{n}" for n in range(540)]}, Random(0))
    search = Search(endpoints, ClientTimeouts(), lambda _: Future(), left_s)
    for turn in range(9):
        search.advance(turn * turn_s)
    assert len(search.pending) == probes


@pytest.mark.parametrize("turn_s", [0.06, 0.2, 1.5])
def test_such_a_client_passes_a_silent_region_in_as_few_turns_as_any_and_leaves_no_scheduler_out(turn_s):
    urls = {region: [f"http://{region}{n}" for n in range(90)] for region in "abcdef"}
    search = Search(Endpoints.of(urls, Random(0)), ClientTimeouts(), lambda _: Future(), 6000)
    for turn in range(540):
        search.advance(turn * turn_s)
        assert turn < 6 or any(each.region == "b" for each in search.pending.values())
    assert len({*search.pending.values()}) == len(search.pending) == 540


def test_one_timeout_does_not_eject_a_scheduler_whose_other_streams_are_flowing():
    (endpoint,) = Endpoints.of(["only"], Random(0)).all
    endpoint.heard_s = 9.95
    Endpoints([[endpoint]], Random(0)).note_timeout(endpoint, 10)
    assert not endpoint.ejected
    Endpoints([[endpoint]], Random(0)).note_timeout(endpoint, 10.5)
    assert endpoint.ejected


def test_the_last_scheduler_of_a_region_is_not_given_all_of_its_requests():
    endpoints = Endpoints.of({"near": ["a", "b", "c", "d"], "far": ["e"]}, Random(0))
    for endpoint in endpoints.all[:3]:
        endpoint.eject(0)
    chosen = [endpoints.choose().url for _ in range(1000)]
    assert 300 < chosen.count("d") < 400 and set(chosen) == {"d", "e"}


def test_when_most_of_a_region_is_slow_its_requests_and_streams_stay():
    endpoints = Endpoints.of({"near": ["a", "b", "c"], "far": ["d"]}, Random(0))
    a, b, c, _ = endpoints.all
    assert endpoints.is_worth_leaving(a)
    a.note_probe(0, answered=True, hint="*")
    assert not endpoints.is_worth_leaving(b)
    b.note_probe(0, answered=True, hint="*")
    assert {endpoints.choose() for _ in range(100)} == {a, b, c}
    b.note_probe(1, answered=True, hint="*", can_serve=False)
    assert b not in {endpoints.choose() for _ in range(100)}


def test_when_most_of_a_region_has_failed_its_past_failures_are_not_held_against_it():
    endpoints = Endpoints.of({"near": ["a", "b", "c"]}, Random(0))
    a, b, _ = endpoints.all
    for endpoint in (a, b):
        endpoint.readmitted_s, endpoint.ejections = 0, 5
    a.eject(1)
    assert endpoints.due_for_probe(3) == []
    b.eject(3)
    assert endpoints.due_for_probe(4) == [a, b]
