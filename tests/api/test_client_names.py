"""The shipped client when its URLs have names, and the name server is slow or out of reach."""

import asyncio
import socket
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, nullcontext, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace
from unittest.mock import AsyncMock

import httpx2
import pytest

from lanternfall.client import AsyncResumingTransport, ResumingTransport, connect, connect_async, names

CALL = {"model": "any", "messages": []}


class Answers(BaseHTTPRequestHandler):
    """It keeps no connection alive, so each request needs an address."""

    def do_GET(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.send_response(200)
        self.send_header("Content-Type", "application/json")
        self.end_headers()
        self.wfile.write(b'{"id": "%b"}' % self.headers["Host"].encode())

    def do_POST(self):
        self.do_GET()


@pytest.fixture
def port():
    with ThreadingHTTPServer(("127.0.0.1", 0), Answers) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield server.server_port
        server.shutdown()


@pytest.fixture
def dns(monkeypatch):
    """Knows every name in `.test`."""
    dns, real = SimpleNamespace(takes_s=0.0, addresses=["127.0.0.1"]), socket.getaddrinfo
    is_over = threading.Event()

    def look_up(host, *args, **kwargs):
        if not (host if isinstance(host, str) else host.decode()).endswith(".test"):
            return real(host, *args, **kwargs)
        is_over.wait(dns.takes_s)
        if not dns.addresses:
            raise socket.gaierror(socket.EAI_NONAME, "no such name")
        return [found for address in dns.addresses for found in real(address, *args, **kwargs)]

    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    yield dns
    is_over.set()


def post(port, deadline_ms, inner=None):
    url = f"http://a.test:{port}"
    with httpx2.Client(transport=ResumingTransport([url], inner=inner)) as http:
        headers = {"X-Deadline-Ms": str(deadline_ms)}
        return http.post(f"{url}/v1/completions", json={"stream": True}, headers=headers)


def test_the_blocking_client_does_not_wait_for_a_name_past_its_deadline(dns, port):
    dns.takes_s, began_s = 6, time.monotonic()
    assert post(port, deadline_ms=500).status_code == 504
    assert time.monotonic() - began_s < 3


def test_the_addresses_of_a_name_share_what_is_left_of_the_deadline(dns):
    dns.addresses *= 15
    with ExitStack() as stack:  # A listener whose queue is full answers no more.
        full = stack.enter_context(socket.create_server(("127.0.0.1", 0), backlog=0))
        stack.enter_context(socket.create_connection(full.getsockname()))
        began_s = time.monotonic()
        assert post(full.getsockname()[1], deadline_ms=500).status_code == 504
    assert time.monotonic() - began_s < 3


@pytest.mark.parametrize("has_threads", [True, False])
def test_the_blocking_client_goes_on_to_a_names_next_address(dns, port, monkeypatch, has_threads):
    def refuse(**_):
        raise RuntimeError("can't start new thread")

    if not has_threads:
        monkeypatch.setattr(names, "threading", SimpleNamespace(Thread=refuse, Event=threading.Event))
    dns.addresses = ["127.0.0.2", "127.0.0.1"]
    with connect([f"http://a.test:{port}"], "key", max_retries=0) as client:
        reply = client.chat.completions.create(**CALL, extra_headers={"X-Deadline-Ms": "20000"})
    assert reply.id == f"a.test:{port}"


def test_a_green_socket_has_its_look_up_timed_by_its_own_library_and_on_no_real_thread(
    dns, port, monkeypatch
):
    limits_s = []
    gevent = SimpleNamespace(Timeout=lambda seconds, _: nullcontext(limits_s.append(seconds)))
    monkeypatch.setattr(socket.socket, "__module__", "gevent._socket3")
    monkeypatch.setitem(sys.modules, "gevent", gevent)
    monkeypatch.setattr(
        names, "threading", SimpleNamespace(Event=threading.Event, get_ident=threading.get_ident)
    )
    assert post(port, deadline_ms=20_000).status_code == 200
    assert limits_s and max(limits_s) < 20


def test_a_green_look_up_that_was_cut_off_is_not_waited_for_again(monkeypatch):
    def interrupted(*_):
        raise KeyboardInterrupt  # Like gevent's `Timeout`, it is no `Exception`.

    monkeypatch.setattr(socket, "getaddrinfo", interrupted)
    library, began_s = SimpleNamespace(Timeout=lambda *_: suppress(KeyboardInterrupt)), time.monotonic()
    monkeypatch.setattr(names, "_half_green_library", lambda: library)
    with pytest.raises(httpx2.ConnectTimeout):
        names._look_up("a.test", 80, 30)
    assert time.monotonic() - began_s < 30


@pytest.mark.usefixtures("steady_clock")
def test_the_deadline_covers_a_look_up_by_any_transport(dns, port):
    with httpx2.HTTPTransport() as own:
        dns.takes_s, began_s = 9, time.monotonic()
        post(port, deadline_ms=500, inner=httpx2.MockTransport(own.handle_request))
    assert time.monotonic() - began_s < 1.5


def test_a_name_that_does_not_exist_is_an_error_of_connecting(dns, port):
    dns.addresses = []
    with pytest.raises(httpx2.ConnectError, match="no such name"):
        post(port, deadline_ms=20_000)


def ask_async(port, **options):
    async def ask():
        urls = [f"http://a.test:{port}", f"http://b.test:{port}"]
        async with connect_async(urls, "key", **options) as client:
            return (await client.chat.completions.create(**CALL)).id

    return asyncio.run(ask())


def test_the_asyncio_client_finds_a_scheduler_though_a_look_up_outlasts_a_probe(dns, port):
    dns.takes_s = 1.3
    assert ask_async(port) in (f"a.test:{port}", f"b.test:{port}")


def test_a_new_call_with_no_retries_outlasts_a_slow_look_up(dns, port):
    dns.takes_s = 4.5  # A client that was paused probes three times.
    ask_async(port, max_retries=0)


@pytest.mark.parametrize(
    ("is_slow", "outcomes", "hosts"),
    [
        pytest.param(True, ["failed", "complete", "complete"], ["a.test", "::1", "::1"], id="it is kept"),
        pytest.param(
            True, ["failed"] * 4, ["a.test", "::1", "127.0.0.1", "a.test"], id="each until it fails"
        ),
        pytest.param(True, ["failed", "frozen", "complete"], ["a.test", "::1", "127.0.0.1"], id="or freezes"),
        pytest.param(
            True,
            ["failed", "frozen", "frozen", "complete"],
            ["a.test", "::1", "127.0.0.1", "::1"],
            id="after a pause of all",
        ),
        pytest.param(True, ["complete"] * 2, ["a.test"] * 2, id="not if the name has worked meanwhile"),
        pytest.param(False, ["failed"] * 2, ["a.test"] * 2, id="not if it was quick"),
    ],
)
def test_when_an_address_stands_in_for_its_name(dns, monkeypatch, is_slow, outcomes, hosts):
    monkeypatch.setattr(names, "_SLOW_LOOK_UP_S", -1 if is_slow else 60)
    dns.addresses, slow_names = ["::1", "127.0.0.1"], names.SlowNames()

    async def probe(outcome):
        request = httpx2.Request("GET", "http://a.test", extensions={"trace": lambda *_: asyncio.sleep(0)})
        trace = slow_names.spared(request).extensions["trace"]
        await trace("connection.connect_tcp.started", info := {"host": "a.test", "port": 80})
        await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()})
        step = (
            "http11.receive_response_headers.failed"
            if outcome == "frozen"
            else f"connection.connect_tcp.{outcome}"
        )
        await trace(step, {"exception": OSError()})
        return info["host"]

    async def probes():
        return [await probe(outcome) for outcome in outcomes]

    assert asyncio.run(probes()) == hosts


def test_a_scheduler_whose_round_trip_is_over_a_second_is_found():
    def far_away(request):
        if request.extensions["timeout"]["read"] < 1.3:
            raise httpx2.ReadTimeout("it is on its way")
        return httpx2.Response(200, json={})

    transport = ResumingTransport(["http://a", "http://b"], inner=httpx2.MockTransport(far_away))
    with httpx2.Client(transport=transport) as http:
        http.post("http://a/v1/completions", json={})


def test_an_unanswered_name_has_one_look_up_at_a_time_and_none_on_the_event_loop(port, monkeypatch):
    async def ask():
        monkeypatch.setattr(asyncio.get_running_loop(), "getaddrinfo", on_loop)
        asyncio.get_running_loop().set_default_executor(busy := ThreadPoolExecutor(1))
        busy.submit(is_over.wait, 60)
        url, options = (
            f"http://a.test:{port}",
            {"json": {"stream": True}, "headers": {"X-Deadline-Ms": "4000"}},
        )
        async with httpx2.AsyncClient(transport=AsyncResumingTransport([url])) as http:
            calls = [http.post(f"{url}/v1/completions", **options) for _ in range(5)]
            await asyncio.gather(*calls, return_exceptions=True)
        seen = asked.copy()
        is_over.set()
        return seen

    def look_up(host, *_, **__):
        asked.append(host)
        is_over.wait(60)
        raise socket.gaierror(socket.EAI_AGAIN, "no answer")

    on_loop, asked, is_over = AsyncMock(side_effect=socket.gaierror), [], threading.Event()
    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    assert (asyncio.run(ask()), on_loop.call_count) == (["a.test"], 0)  # uvloop runs only two at a time.
