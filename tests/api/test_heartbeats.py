"""Heartbeats, and what the shipped client does with its time."""

import asyncio
import json
import socket
import time
from contextlib import ExitStack
from random import Random

import httpx2
import openai
import pytest

from lanternfall.client import ClientTimeouts, connect, connect_async
from lanternfall.client.endpoints import Endpoints
from lanternfall.client.sdk_call import SdkCall
from lanternfall.client.state import ClientState
from lanternfall.client.transports import AsyncResumingTransport, ResumingTransport
from lanternfall.protocol.reply import Refusal
from lanternfall.protocol.request import deadline_margin_s
from tests.api.rig import completion, eventually, set_clients_clock

pytestmark = pytest.mark.filterwarnings("ignore:deprecated")  # The SDK's `completions`.


@pytest.fixture
def frozen():
    """Makes URLs where the kernel accepts connections, and nobody reads them."""
    with ExitStack() as sockets:

        def listen():
            server = sockets.enter_context(socket.create_server(("127.0.0.1", 0)))
            return f"http://127.0.0.1:{server.getsockname()[1]}"

        yield listen


def ask(deadline_ms):
    return {
        "model": "lanternfall",
        "prompt": [1, 2, 3],
        "max_tokens": 20,
        "stream": True,
        "extra_headers": {"X-Deadline-Ms": str(deadline_ms)},
    }


async def read_async(urls, deadline_ms, timeouts=None):
    async with connect_async(urls, "ada", timeouts) as client:
        return [chunk async for chunk in await client.completions.create(**ask(deadline_ms))]


async def read_sync(urls, deadline_ms, timeouts=None):
    def read():
        with connect(urls, "ada", timeouts) as client:
            return list(client.completions.create(**ask(deadline_ms)))

    return await asyncio.to_thread(read)


def raw_request(headers=b""):
    body = json.dumps(completion()).encode()
    head = b"POST /v1/completions HTTP/1.1\r\nAuthorization: Bearer ada\r\nContent-Length: %d\r\n" % len(body)
    return head + headers + b"\r\n" + body


@pytest.mark.parametrize(("deadline_ms", "heartbeat_ms"), [("2000", "200"), ("60000", "400")])
async def test_the_heartbeat_that_is_promised_is_kept(rig, deadline_ms, heartbeat_ms):
    site = await rig.start(stepping=True)
    heard = await site.open(completion(), x_deadline_ms=deadline_ms)
    sse_encoder = site.core.last.client.sse_encoder
    due_s = sse_encoder.written_s + int(heartbeat_ms) / 1000 - 0.09  # A sweep may be that much later.
    site.api_server.streams.sweep(due_s)
    assert (heard.response.headers["x-heartbeat-ms"], sse_encoder.written_s) == (heartbeat_ms, due_s)


async def test_only_a_client_that_asks_gets_heartbeats_before_the_status_line(site):
    site.core.submit = lambda request: None
    address = ("127.0.0.1", httpx2.URL(site.url).port)
    (plain, first), (asking, second) = [await asyncio.open_connection(*address) for _ in range(2)]
    first.write(raw_request())
    second.write(raw_request(b"Connection: keep-alive, heartbeat\r\n"))
    for _ in range(2):
        assert await asking.readuntil(b"\r\n\r\n") == b"HTTP/1.1 102 Processing\r\n\r\n"
    site.api_server.streams.end_all_for_drain()
    assert (await plain.readline()).startswith(b"HTTP/1.1 503")
    first.close()
    second.close()


async def test_a_scheduler_that_wakes_does_not_serve_clients_that_left_meanwhile(site):
    with socket.create_connection(("127.0.0.1", httpx2.URL(site.url).port)) as gone:
        gone.sendall(raw_request())
    time.sleep(0.3)  # This freezes the scheduler, which shares the event loop.
    await site.run(completion(7))
    await eventually(lambda: len(site.api_server.listener.connections) == 1)
    assert site.api_server._metrics.of_all_models().prompt_tokens == 3


@pytest.mark.parametrize("read", [read_sync, read_async])
async def test_one_wait_takes_the_client_past_any_number_of_frozen_schedulers(site, frozen, read):
    """Tried in turn, they would use up its deadline. The one that serves it is told only what is left."""
    assert await read([*[frozen() for _ in range(12)], site.url], 6000)
    assert site.core.last.allowed_s <= 6 - ClientTimeouts().admission_s


@pytest.mark.parametrize("read", [read_sync, read_async])
@pytest.mark.parametrize("stage", ["before the 200", "in the stream"])
async def test_the_client_raises_by_itself_at_its_deadline(rig, frozen, read, stage):
    site = await rig.start(stepping=True)
    site.api_server.streams.sweep = lambda now_s: None
    urls = [site.url] if stage == "in the stream" else [frozen(), frozen()]
    with pytest.raises(openai.APIError) as raised:
        async with asyncio.timeout(20):
            await read(urls, 400, ClientTimeouts(silence_s=30, admission_s=30))
    assert raised.value.code == "deadline_exceeded"


@pytest.mark.parametrize("read", [read_async, read_sync])
async def test_behind_a_proxy_the_client_outwaits_a_queue_at_admission(site, read, monkeypatch):
    for module in ("call", "probes"):  # As a proxy passes it on.
        monkeypatch.setattr(f"lanternfall.client.{module}.ASK_FOR_HEARTBEATS", "keep-alive")
    submit, loop = site.core.submit, asyncio.get_running_loop()
    site.core.submit = lambda request: loop.call_later(0.7, lambda: request.client and submit(request))
    chunks = await read([site.url], 60_000, ClientTimeouts(admission_s=0.05, outage_s=0.2, silence_s=30))
    assert chunks[-1].choices[0].finish_reason


def test_minutes_of_heartbeats_between_two_pauses_do_not_count_as_silence(monkeypatch):
    now_s = time.monotonic()
    set_clients_clock(monkeypatch, lambda: now_s)
    endpoints = Endpoints.of(["http://a", "http://b"], Random(0))
    request = httpx2.Request("POST", "http://a/v1/completions", json={"stream": True})
    request.extensions["timeout"] = {"connect": 5, "read": 600}
    sdk_call = SdkCall(request, ClientState(endpoints, ClientTimeouts()))

    def time_out_after(seconds, kind=httpx2.ReadTimeout):
        nonlocal now_s
        sdk_call.endpoint = endpoint = endpoints.all[0]
        endpoint.sends_early_heartbeats = True
        limit_s = sdk_call.next_request(endpoint).extensions["timeout"]["read"]
        now_s += seconds + limit_s
        sdk_call.move_on(kind("silence"))

    for _ in range(5):
        time_out_after(60)
    sdk_call.endpoint = endpoints.all[0]
    sdk_call.move_on(httpx2.ConnectTimeout("the first silence in a row"))
    with pytest.raises(httpx2.ConnectTimeout):
        for _ in range(6):
            time_out_after(0, httpx2.ConnectTimeout)


def test_tries_that_a_slow_upload_makes_long_still_get_twice_as_long_each_time(monkeypatch):
    now_s, limits_s = time.monotonic(), []
    set_clients_clock(monkeypatch, lambda: now_s)
    endpoints = Endpoints.of(["http://a", "http://b"], Random(0))
    request = httpx2.Request("POST", "http://a/v1/completions", json={"stream": True})
    sdk_call = SdkCall(request, ClientState(endpoints, ClientTimeouts()))
    for _ in range(4):
        sdk_call.endpoint = endpoint = endpoints.all[0]
        endpoint.sends_early_heartbeats = True
        limits_s.append(sdk_call.next_request(endpoint).extensions["timeout"]["read"])
        now_s += 6 + limits_s[-1]
        sdk_call.move_on(httpx2.ReadTimeout("the kernel is still sending"))
    assert limits_s == [limits_s[0] * 2**timeouts for timeouts in range(4)]


@pytest.mark.parametrize("upload_s", [9.9, 100])
def test_a_slow_upload_ends_by_the_deadline(monkeypatch, upload_s):
    monkeypatch.setattr("lanternfall.client.sdk_call.MAX_BODY_BYTES", 2**27)
    now_s = time.monotonic()
    set_clients_clock(monkeypatch, lambda: now_s)

    class Uplink(httpx2.BaseTransport):
        def handle_request(self, request):
            nonlocal now_s
            for piece in request.stream:
                now_s += upload_s * len(piece) / int(request.headers["content-length"])
            now_s += request.extensions["timeout"]["read"]
            raise httpx2.ReadTimeout("silence")

    body, headers = {"stream": True, "prompt": "a" * 2**26}, {"X-Deadline-Ms": "10000"}
    request = httpx2.Request("POST", "http://a/v1/completions", json=body, headers=headers)
    began_s = now_s = time.monotonic()
    assert ResumingTransport(["http://a"], inner=Uplink()).handle_request(request).status_code == 504
    assert now_s - began_s < 10.2


def test_the_time_that_a_long_body_takes_to_parse_comes_out_of_its_deadline(monkeypatch):
    def parse_slowly(*_):
        time.sleep(0.6)
        return {"stream": True}

    monkeypatch.setattr("lanternfall.client.sdk_call.options_of", parse_slowly)
    request = httpx2.Request("POST", "http://a/v1/completions", json={}, headers={"X-Deadline-Ms": "500"})
    scheduler = httpx2.MockTransport(lambda _: httpx2.Response(400))
    assert ResumingTransport(["http://a"], inner=scheduler).handle_request(request).status_code == 504


@pytest.mark.parametrize("timeout_s", [5, 30, 600])
def test_a_slow_upload_does_not_use_up_the_sdks_timeout_and_is_made_twice_at_most(monkeypatch, timeout_s):
    now_s, tries = time.monotonic(), 0
    set_clients_clock(monkeypatch, lambda: now_s)

    class Uplink(httpx2.BaseTransport):
        def handle_request(self, request):
            nonlocal now_s, tries
            tries += 1
            for piece in request.stream:
                now_s += 7 * len(piece) / int(request.headers["content-length"])
            if request.extensions["timeout"]["read"] < 3:
                now_s += request.extensions["timeout"]["read"]
                raise httpx2.ReadTimeout("the kernel is still sending")
            return httpx2.Response(200)

    body, limits = {"stream": True, "prompt": "a" * 2**20}, {"timeout": httpx2.Timeout(timeout_s).as_dict()}
    request = httpx2.Request("POST", "http://a/v1/completions", json=body, extensions=limits)
    assert ResumingTransport(["http://a"], inner=Uplink()).handle_request(request).status_code == 200
    assert tries <= 2


async def test_the_asyncio_client_does_not_cut_off_an_upload_that_makes_progress(monkeypatch):
    monkeypatch.setattr("lanternfall.client.sdk_call.MAX_BODY_BYTES", 2**27)
    now_s, tries = time.monotonic(), 0
    set_clients_clock(monkeypatch, lambda: now_s)

    class Uplink(httpx2.AsyncBaseTransport):
        async def handle_async_request(self, request):
            nonlocal now_s, tries
            tries += request.method == "POST"
            limit_s = request.extensions["timeout"]["write"]
            async for piece in request.stream:
                now_s += min(write_s := len(piece) / 100_000, limit_s)
                if write_s > limit_s:
                    raise httpx2.WriteTimeout("the limit is on the whole of each write")
            return httpx2.Response(200)

    body, limits = {"stream": True, "prompt": "a" * 2**22}, {"timeout": httpx2.Timeout(5).as_dict()}
    request = httpx2.Request("POST", "http://a/v1/completions", json=body, extensions=limits)
    response = await AsyncResumingTransport(["http://a"], inner=Uplink()).handle_async_request(request)
    assert (response.status_code, tries) == (200, 1)


async def test_its_upload_ends_by_the_deadline_though_a_piece_is_still_on_its_way():
    class Stalled(httpx2.AsyncBaseTransport):
        async def handle_async_request(self, request):
            await asyncio.Event().wait()

    body, headers = {"stream": True, "prompt": "a" * 2**20}, {"X-Deadline-Ms": "300"}
    request = httpx2.Request("POST", "http://a/v1/completions", json=body, headers=headers)
    async with asyncio.timeout(20):
        response = await AsyncResumingTransport(["http://a"], inner=Stalled()).handle_async_request(request)
    assert response.status_code == 504


def test_a_long_prompt_does_not_lengthen_the_sdks_timeout_at_a_frozen_scheduler(monkeypatch):
    began_s = now_s = time.monotonic()
    set_clients_clock(monkeypatch, lambda: now_s)

    class Frozen(httpx2.BaseTransport):
        def handle_request(self, request):
            nonlocal now_s
            if request.method == "GET":
                return httpx2.Response(200)
            list(request.stream)
            now_s += request.extensions["timeout"]["read"]
            raise httpx2.ReadTimeout("silence")

    body, limits = {"stream": True, "prompt": "a" * 2**20}, {"timeout": httpx2.Timeout(3).as_dict()}
    request = httpx2.Request("POST", "http://a/v1/completions", json=body, extensions=limits)
    with pytest.raises(httpx2.ReadTimeout):
        ResumingTransport(["http://a"], inner=Frozen()).handle_request(request)
    assert now_s - began_s < 3.1


async def test_the_retries_of_the_sdk_do_not_restart_the_deadline(site, monkeypatch):
    monkeypatch.setattr("lanternfall.api.errors._RETRY_AFTER_MS", (100, 100))
    site.core.refusal = Refusal.BUSY
    with pytest.raises(openai.RateLimitError):
        await read_async([site.url], 60_000)
    assert site.core.last.allowed_s <= 59.81


def test_an_ejected_scheduler_is_let_back_in_only_by_a_probe_and_later_each_time():
    endpoints = Endpoints.of(["near", "far"], Random(0))
    near, far = endpoints.all
    near.eject(0)
    assert (endpoints.choose(), endpoints.due_for_probe(0.5), endpoints.due_for_probe(1)) == (far, [], [near])
    assert endpoints.choose() is far
    near.note_probe(1, answered=True)
    assert endpoints.choose() is near
    near.eject(2)
    assert (endpoints.due_for_probe(5), endpoints.due_for_probe(6)) == ([], [near])


async def test_a_reply_that_is_not_streamed_outwaits_a_slow_pod_but_not_a_frozen_scheduler(rig):
    first, second = await rig.start("a", stepping=True), await rig.start("b")
    async with connect_async(
        [first.url, second.url], "ada", ClientTimeouts(stagger_s=100), max_retries=0
    ) as client:
        asking = asyncio.create_task(client.completions.create(**ask(60_000) | {"stream": False}))
        await eventually(lambda: first.core.jobs)
        await asyncio.sleep(2)
        assert not second.core.last
        first.api_server._heartbeats.sweep = first.api_server.streams.sweep = lambda now_s: None
        assert (await asking).choices[0].text and second.core.last


def test_streams_that_break_just_before_their_deadlines_are_each_given_time_to_raise_in():
    """One process can raise only so many errors a second, and the last must not be late either."""
    client = ClientState(Endpoints.of(["http://near", "http://far"], Random(0)), ClientTimeouts())
    request = httpx2.Request(
        "POST", "http://near/v1/completions", json=completion(), headers={"X-Deadline-Ms": "2900"}
    )
    request.read()
    spare_s = []
    for _ in range(200):
        sdk_call = SdkCall(request, client)
        sdk_call.takes(httpx2.Response(200, headers={"X-Resume-From": "id"}))
        left_s = sdk_call.left_s
        assert left_s < 2.86
        sdk_call.move_on()
        spare_s.append(left_s - sdk_call.left_s)
    assert all(each >= 0.002 * count for count, each in enumerate(spare_s))
    assert not sdk_call.may_send(has_turn=False) and not sdk_call.may_try()


@pytest.mark.parametrize("allowed_s", [2, 2.3, 2.9, 10, 600])
def test_none_of_them_gives_up_before_a_scheduler_would(monkeypatch, allowed_s):
    now_s = 0.0
    set_clients_clock(monkeypatch, lambda: now_s)
    shared = ClientState(Endpoints.of(["http://near", "http://far"], Random(0)), ClientTimeouts())
    headers = {"X-Deadline-Ms": str(1000 * allowed_s)}
    request = httpx2.Request("POST", "http://near/v1/completions", json=completion(), headers=headers)
    calls = [SdkCall(request, shared) for _ in range(1000)]
    now_s = allowed_s - deadline_margin_s(allowed_s) - 0.001
    for sdk_call in calls:
        sdk_call.takes(httpx2.Response(200, headers={"X-Resume-From": "id"}))
        sdk_call.move_on()
        assert sdk_call.may_try() and sdk_call.turn_wait_s > 0
