"""The shipped client when its own link is slow, or a proxy cannot reach a scheduler."""

import asyncio
import socket
import sys
import threading
import time
from contextlib import ExitStack, closing, suppress
from random import Random
from types import SimpleNamespace

import httpx2
import pytest

from lanternfall.client import AsyncResumingTransport, ClientTimeouts, ResumingTransport
from lanternfall.client.endpoints import Endpoints
from lanternfall.client.sdk_call import SdkCall
from lanternfall.client.silence import Pulse
from lanternfall.client.state import ClientState
from lanternfall.client.wire import Sending, Wire
from tests.api.rig import set_clients_clock
from tests.api.test_no_worse_than_stock import Path
from tests.api.test_one_call import ASK, REPLY, call_async, call_sync, text_of
from tests.known_issues import failing

EMPTY = b"HTTP/1.1 %d Said\r\nContent-Length: 0\r\n\r\n"
PROMPT = "a" * 200_000
both_clients = pytest.mark.parametrize("is_async", [False, True])


def kernel_counts_acks():
    with socket.create_server(("127.0.0.1", 0)) as far, socket.create_connection(far.getsockname()) as near:
        return sys.platform == "linux" and any(
            near.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 232)[228:]
        )


needs_acks = pytest.mark.skipif(not kernel_counts_acks(), reason="this kernel does not say what has arrived")


def post(url, prompt=PROMPT, *, stream=True, deadline_ms=20_000, timeout_s=600, **extensions):
    return httpx2.Request(
        "POST",
        f"{url}/v1/completions",
        json={"stream": stream, "prompt": prompt},
        headers={"X-Deadline-Ms": str(deadline_ms)},
        extensions={"timeout": httpx2.Timeout(timeout_s).as_dict(), **extensions},
    )


def last_status(is_async, urls, *requests, inner=None):
    async def ask():
        async with AsyncResumingTransport(urls, inner=inner) as transport:
            for request in requests:
                await (response := await transport.handle_async_request(request)).aread()
        return response.status_code

    if is_async:
        return asyncio.run(ask())
    with ResumingTransport(urls, inner=inner) as transport:
        for request in requests:
            (response := transport.handle_request(request)).read()
    return response.status_code


@pytest.fixture
def serve():
    """Starts a server that takes little at a time. `answer` is given each POST once its head has been read."""

    def talk(connection, answer, health):
        with suppress(OSError), connection.makefile("rb", buffering=0) as reader:
            while head := b"".join(iter(lambda: reader.readline().strip(b"\r\n"), b"")):
                if head.startswith(b"POST"):
                    length = head.lower().partition(b"content-length: ")[2]
                    answer(connection, int(length[: len(length) - len(length.lstrip(b"0123456789"))]))
                else:
                    connection.sendall(health)

    def accept(listener, answer, health):
        with suppress(OSError):
            while True:
                connection = stack.enter_context(listener.accept()[0])
                threading.Thread(target=talk, args=(connection, answer, health), daemon=True).start()

    def start(answer, health=EMPTY % 200):
        listener = stack.enter_context(socket.socket())
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        listener.bind(("127.0.0.1", 0))
        listener.listen()
        stack.callback(listener.shutdown, socket.SHUT_RDWR)
        threading.Thread(target=accept, args=(listener, answer, health), daemon=True).start()
        return f"http://127.0.0.1:{listener.getsockname()[1]}"

    with ExitStack() as stack:
        yield start


def reading(uploads, bytes_per_s):
    def answer(connection, length):
        uploads.append(length)
        while length and (data := connection.recv(min(length, 4096))):
            length -= len(data)
            time.sleep(len(data) / bytes_per_s)
        connection.sendall(EMPTY % 400)

    return answer


@needs_acks
@both_clients
@pytest.mark.parametrize("opener", ["itself", "another request"])
def test_an_upload_that_is_still_arriving_is_made_once_and_outlasts_the_sdks_timeout(serve, is_async, opener):
    url = serve(reading(uploads := [], 130_000))
    earlier = [] if opener == "itself" else [httpx2.Request("GET", f"{url}/v1/models")]
    assert last_status(is_async, [url], *earlier, post(url, timeout_s=1)) == 400
    assert len(uploads) == 1


DIRECT = b"HTTP/1.1 200 OK\r\nX-Early-Heartbeats: 1\r\nContent-Length: 0\r\n\r\n"


@pytest.mark.parametrize("health", [DIRECT, EMPTY % 200], ids=["direct", "proxy"])
def test_it_is_made_once_where_the_kernel_does_not_say_what_has_arrived(serve, monkeypatch, health):
    monkeypatch.setattr(Wire, "sending", lambda self: None)
    url = serve(reading(uploads := [], 40_000), health)
    with ResumingTransport([url], ClientTimeouts(admission_s=3.5)) as transport:
        assert transport.handle_request(post(url, deadline_ms=60_000)).status_code == 400
    assert len(uploads) == 1


def test_so_it_is_though_it_takes_over_half_of_its_deadline(serve, monkeypatch):
    monkeypatch.setattr(Wire, "sending", lambda self: None)
    url = serve(reading(uploads := [], 36_000), DIRECT)
    assert last_status(False, [url], post(url, stream=False, deadline_ms=10_000)) == 400
    assert len(uploads) == 1


def test_so_it_is_with_the_default_timeouts_and_no_time_for_a_second(monkeypatch):
    def answer_probe(endpoint):
        endpoint.probed_s, endpoint.sends_early_heartbeats = now_s, True

    now_s, endpoints = 0.0, Endpoints.of(["http://a"], Random(0))
    set_clients_clock(monkeypatch, lambda: now_s)
    sdk_call = SdkCall(post("http://a", deadline_ms=2500), ClientState(endpoints, ClientTimeouts()))
    limit_s = sdk_call.next_request(*endpoints.all).extensions["timeout"]["read"]
    for wait_s in sdk_call.wire_to(*endpoints.all, answer_probe).timeouts(limit_s):
        now_s += max(wait_s, 1e-6)
    assert 2.4 < now_s < 2.5


@pytest.mark.parametrize(
    ("last_took_s", "deadline_ms", "waits_s"),
    [(None, 60_000, 6.4), (None, 4000, 2), (4, 60_000, 8), (0.01, 60_000, 0.6)],
)
def test_behind_a_proxy_an_upload_is_given_twice_as_long_as_the_last_one_took(
    monkeypatch, last_took_s, deadline_ms, waits_s
):
    def answer_probe(endpoint):
        endpoint.probed_s, endpoint.sends_early_heartbeats = now_s, False

    now_s, endpoints = 0.0, Endpoints.of(["http://a"], Random(0))
    set_clients_clock(monkeypatch, lambda: now_s)
    shared = ClientState(endpoints, ClientTimeouts())
    if last_took_s:
        earlier, now_s = SdkCall(post("http://a"), shared), last_took_s
        earlier.takes(httpx2.Response(200))
    sdk_call, began_s = SdkCall(post("http://a", deadline_ms=deadline_ms), shared), now_s
    limit_s = sdk_call.next_request(*endpoints.all).extensions["timeout"]["read"]
    for wait_s in sdk_call.wire_to(*endpoints.all, answer_probe).timeouts(limit_s):
        now_s += max(wait_s, 1e-6)
    assert now_s - began_s == pytest.approx(waits_s, abs=0.45)


@pytest.mark.parametrize(
    ("size_bytes", "is_direct", "takes_s"),
    [(9000, True, 5), failing(7000, True, 5), (200_000, False, 5), failing(200_000, False, 9)],
)
def test_an_upload_that_cannot_be_seen_to_advance_is_waited_for(monkeypatch, size_bytes, is_direct, takes_s):
    def answer_probe(endpoint):
        endpoint.probed_s, endpoint.sends_early_heartbeats = now_s, is_direct

    now_s, endpoints = 0.0, Endpoints.of(["http://a"], Random(0))
    set_clients_clock(monkeypatch, lambda: now_s)
    request = post("http://a", "a" * size_bytes, deadline_ms=60_000)
    sdk_call = SdkCall(request, ClientState(endpoints, ClientTimeouts()))
    limit_s = sdk_call.next_request(*endpoints.all).extensions["timeout"]["read"]
    for wait_s in sdk_call.wire_to(*endpoints.all, answer_probe).timeouts(limit_s):
        now_s += max(wait_s, 1e-6)
    assert now_s > takes_s


@pytest.mark.usefixtures("steady_clock")
def test_such_an_upload_is_made_once_and_answered_on_a_real_socket(serve, monkeypatch):
    monkeypatch.setattr(Wire, "sending", lambda self: None)
    url = serve(reading(uploads := [], 130_000), DIRECT)
    assert last_status(False, [url], post(url, deadline_ms=2500)) == 400
    assert len(uploads) == 1


@both_clients
@pytest.mark.parametrize("prompt_bytes", [200_000, 8_000_000])
def test_a_scheduler_that_takes_no_more_of_an_upload_is_left(serve, is_async, prompt_bytes, monkeypatch):
    monkeypatch.setattr("lanternfall.client.sdk_call.MAX_BODY_BYTES", 2**27)

    def swallow(connection, length):
        connection.makefile("rb").read(length)
        connection.sendall(EMPTY % 400)

    thawed = threading.Event()
    urls, began_s = [serve(lambda *_: thawed.wait(30)), serve(swallow)], time.monotonic()
    assert last_status(is_async, urls, post(urls[0], "a" * prompt_bytes)) == 400
    assert time.monotonic() - began_s < 8
    thawed.set()


@both_clients
def test_a_refusal_is_heard_though_the_rest_of_the_upload_is_never_taken(serve, is_async):
    def refuse(connection, length):
        connection.sendall(EMPTY % 413)
        done.wait(30)

    url, done, began_s = serve(refuse), threading.Event(), time.monotonic()
    assert last_status(is_async, [url], post(url, "a" * 20_000, stream=False)) == 413
    assert time.monotonic() - began_s < 8
    done.set()


@both_clients
@pytest.mark.usefixtures("steady_clock")
def test_the_time_taken_to_connect_comes_out_of_the_wait_for_a_whole_reply(serve, is_async):
    def connect_slowly(event, info):
        if event.endswith("connect_tcp.complete"):
            time.sleep(1.2)

    async def connect_slowly_async(event, info):
        connect_slowly(event, info)

    thawed = threading.Event()
    url, trace = serve(lambda *_: thawed.wait(30)), connect_slowly_async if is_async else connect_slowly
    began_s = time.monotonic()
    assert last_status(is_async, [url], post(url, "a", stream=False, deadline_ms=1900, trace=trace)) == 504
    assert time.monotonic() - began_s < 2.8  # The two waits came to 3.05 s.
    thawed.set()


class Link:
    """Two calls of one client in virtual time, of which the second may be uploading."""

    def __init__(self, monkeypatch):
        self.now_s = self.began_s = 1000.0
        set_clients_clock(monkeypatch, lambda: self.now_s)
        client = ClientState(Endpoints.of(["http://a", "http://b"], Random(0)), ClientTimeouts())
        self.endpoint = client.endpoints.all[0]
        self.endpoint.sends_early_heartbeats = True
        self.sdk_call, other = (SdkCall(post("http://a", deadline_ms=600_000), client) for _ in "ab")
        self.others_upload = self.upload(other, lambda: int(self.now_s * 1000), is_peer_full=False)

    def upload(self, sdk_call, acked_bytes, *, is_peer_full):
        class Kernel:
            def sending(self):
                return Sending(acked_bytes(), False, False, is_peer_full, False)

        sdk_call.next_request(self.endpoint)
        return sdk_call.in_pieces(b"a", Kernel())

    def upload_for(self, seconds):
        until_s = self.now_s + seconds
        while self.now_s < until_s:
            self.now_s += next(self.others_upload)


@pytest.mark.parametrize(("is_peer_full", "least_s", "most_s"), [(False, 10, 11), (True, 0.6, 0.8)])
def test_an_upload_waits_while_others_crowd_it_out_but_not_at_a_frozen_scheduler(
    monkeypatch, is_peer_full, least_s, most_s
):
    link = Link(monkeypatch)
    with pytest.raises(httpx2.WriteTimeout):
        for gap_s in link.upload(link.sdk_call, lambda: 1, is_peer_full=is_peer_full):
            link.upload_for(gap_s)
    assert least_s <= link.now_s - link.began_s < most_s


@pytest.mark.parametrize(("is_accepted", "limit_s"), [(True, 60), (False, 1)])
def test_probes_that_a_full_link_loses_do_not_count_towards_giving_up(monkeypatch, is_accepted, limit_s):
    link = Link(monkeypatch)
    if is_accepted:
        link.sdk_call.takes(httpx2.Response(200, headers={"X-Resume-From": "id"}))
    link.sdk_call.endpoint = None
    for _ in range(100):
        link.upload_for(1)
        link.sdk_call.move_on()
    with pytest.raises(httpx2.ReadError):
        for _ in range(limit_s + 1):
            link.now_s += 1
            link.sdk_call.move_on()


def test_an_upload_works_where_eventlet_has_removed_poll(serve, monkeypatch):
    monkeypatch.setattr("lanternfall.client.wire.select", SimpleNamespace())
    url = serve(reading(uploads := [], 10**9))
    assert last_status(False, [url], post(url, "a" * 10_000)) == 400
    assert len(uploads) == 1


@pytest.mark.parametrize(("acks", "waits"), [([1], 1), ([1, 2], 2)])
def test_unread_tls_tickets_do_not_give_each_piece_of_a_stalled_upload_a_new_wait(monkeypatch, acks, waits):
    link, body, sent = Link(monkeypatch), b"a" * 900_000, b""
    kernel = SimpleNamespace(
        sending=lambda: Sending(acks[len(sent) * len(acks) // (len(body) + 1)], False, False, False, True)
    )
    link.sdk_call.next_request(link.endpoint)
    for step in link.sdk_call.in_pieces(body, kernel):
        if isinstance(step, bytes):
            sent += step
        else:
            link.now_s += max(step, 1e-6)
    assert sent == body
    assert link.now_s - link.began_s == pytest.approx(0.6 * waits, abs=0.1)


@needs_acks
def test_an_upload_takes_few_writes_if_its_socket_has_room(monkeypatch):
    """Under asyncio each write costs a turn of the loop, however long other tasks make that."""
    link, body, pieces = Link(monkeypatch), Random(0).randbytes(900_000), []
    link.sdk_call.next_request(link.endpoint)
    with socket.create_server(("127.0.0.1", 0)) as far, socket.create_connection(far.getsockname()) as near:
        near.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 100_000)
        near.setblocking(False)
        pieces += link.sdk_call.in_pieces(body, Wire(lambda: 600, near))
        assert near.send(pieces[0]) == len(pieces[0])
    assert b"".join(pieces) == body
    assert len(pieces) <= 10


@pytest.fixture
def no_pauses(monkeypatch):
    monkeypatch.setattr("lanternfall.client.call.random.uniform", lambda *_: 0.0)


@both_clients
@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize("status", [502, 504])
@pytest.mark.parametrize(("failures", "tries"), [(5, 6), (100, 13)])
def test_the_only_proxy_is_asked_again_for_the_same_call(
    no_pauses, is_async, stream, status, failures, tries
):
    def proxy(request):
        sent.append(request.headers)
        return httpx2.Response(status if len(sent) <= failures else 400)

    sent, request = [], post("http://a", "a", stream=stream)
    answer = last_status(is_async, ["http://a"], request, inner=httpx2.MockTransport(proxy))
    assert (answer, len(sent)) == (400 if failures < tries else status, tries)
    assert len({headers["X-Call-Key"] for headers in sent}) == 1
    assert [int(headers.get("X-Sent-Before", 0)) for headers in sent] == list(range(tries))


@pytest.mark.parametrize("why", ["the scheduler's own", "after a long wait", "with no call key"])
def test_some_504s_are_still_the_answer(monkeypatch, why):
    now_s, tries = time.monotonic(), 0
    set_clients_clock(monkeypatch, lambda: now_s)

    def proxy(request):
        nonlocal now_s, tries
        now_s, tries = now_s + 60 * (why == "after a long wait"), tries + 1
        return httpx2.Response(504, json={}, headers={"X-Request-Id": "id"} if "own" in why else {})

    request = post("http://a", "a", deadline_ms=600_000)
    if why == "with no call key":
        request = httpx2.Request("POST", "http://a/v1/other")
    assert (last_status(False, ["http://a"], request, inner=httpx2.MockTransport(proxy)), tries) == (504, 1)


@pytest.mark.parametrize(
    ("others_scheduler", "deadline_ms", "borne_s"),
    [("its own", 600_000, 5.5), ("its own", 3000, 1.5), ("another", 600_000, 0.5), ("", 600_000, 0.5)],
)
def test_a_stream_bears_silence_while_its_own_schedulers_others_flow_even_behind_a_proxy(
    monkeypatch, others_scheduler, deadline_ms, borne_s
):
    now_s = 0.0
    set_clients_clock(monkeypatch, lambda: now_s)
    shared = ClientState(Endpoints.of(["http://a"], Random(0)), ClientTimeouts())
    silent, flowing = (SdkCall(post("http://a", "", deadline_ms=deadline_ms), shared) for _ in "ab")
    for sdk_call, scheduler in (silent, others_scheduler and "its own"), (flowing, others_scheduler):
        headers = {"X-Heartbeat-Ms": "400", "X-Resume-From": "a", "X-Lanternfall-Instance": scheduler}
        sdk_call.takes(httpx2.Response(200, headers=headers))
    for wait_s in silent.waits_for_events(silent.silence_s):
        now_s += wait_s
        flowing.sift(b": keep-alive\n")
    assert now_s == pytest.approx(borne_s, abs=0.03)


@pytest.mark.parametrize(("is_link_full", "borne_s"), [(True, 10.6), (False, 0.6)])
def test_so_does_a_new_call_on_a_full_link_but_not_behind_an_unseen_balancer(
    monkeypatch, is_link_full, borne_s
):
    now_s, endpoints = 0.0, Endpoints.of(["http://a"], Random(0))
    client = ClientState(endpoints, ClientTimeouts())
    set_clients_clock(monkeypatch, lambda: now_s)
    (endpoint,) = endpoints.all
    endpoint.sends_early_heartbeats = True
    sdk_call = SdkCall(post("http://a", "", deadline_ms=600_000), client)
    for wait_s in sdk_call.wire_to(endpoint, lambda _: None).timeouts(0.6):
        endpoint.heard_s = now_s = now_s + max(wait_s, 1e-6)
        if is_link_full:
            client.note_slow_progress()
    assert now_s == pytest.approx(borne_s, abs=0.01)


@pytest.mark.filterwarnings("ignore:deprecated")  # The SDK's `completions`.
@both_clients
async def test_such_a_stream_keeps_its_connection(site, monkeypatch, is_async):
    monkeypatch.setattr(Pulse, "heard_s", property(lambda _: time.monotonic() + 5, lambda *_: None))
    with closing(await Path(site).start()) as path:
        path.on_midway = lambda: asyncio.sleep(1)
        call = call_async if is_async else call_sync
        chunks = await call(
            [path.url], ASK | {"stream": True}, ClientTimeouts(silence_s=0.1, admission_s=100)
        )
    assert (text_of(chunks), path.posts) == (REPLY, 1)
