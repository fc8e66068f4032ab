"""What a caller with no key can make a node's own ports hold or do, with and without TLS."""

import asyncio
import socket
import ssl
import time
import weakref
from contextlib import suppress
from types import SimpleNamespace

import pytest

from lanternfall.cluster import admin
from lanternfall.cluster.admin import AdminServer
from lanternfall.cluster.local.up import tls_from
from lanternfall.cluster.store import rejoin, waiting_port
from lanternfall.cluster.store.replicas import Replica
from lanternfall.cluster.store.server import StoreSite
from lanternfall.runtime import tls as listening
from lanternfall.runtime.inlet import HandshakeQueue
from tests.runtime.test_rpc import PORTS, member, start

LIVE = b"GET /live HTTP/1.1\r\nHost: x\r\n"
SOONER_THAN_ANY_TIMEOUT_S = 4


@pytest.fixture(params=["plain", "tls"])
def tls(request, tmp_path):
    return tls_from(tmp_path / "tls", []) if request.param == "tls" else None


@pytest.fixture
async def call():
    writers = []

    async def call(port, data=b"", tls=None):
        reader, writer = await asyncio.open_connection("127.0.0.1", port, ssl=tls and tls.dialling)
        writers.append(writer)
        writer.write(data)
        return reader, writer

    yield call
    for writer in writers:
        writer.transport.abort()


@pytest.fixture
async def port(tls):
    setup = SimpleNamespace(operator_key="key", secret=b"secret", tls=tls, bind_host="127.0.0.1")
    server = AdminServer(setup)
    server.offer("count", len, str)
    async with server.open(port := PORTS.take()):
        yield port


async def until_dropped(connection):
    async with asyncio.timeout(SOONER_THAN_ANY_TIMEOUT_S):
        with suppress(OSError):
            await connection[0].read()


def order(key, body):
    head = b"POST /admin/count HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %b\r\n" % key
    return head + b"Content-Length: %d\r\n\r\n%b" % (len(body), body)


LONG_HEADERS = b"".join(b"X-%d: %b\r\n" % (n, b"x" * 8000) for n in range(10))
HOARDS = {
    "headers": LIVE + LONG_HEADERS,
    "trailers": LIVE + b"Transfer-Encoding: chunked\r\n\r\n0\r\n" + LONG_HEADERS,
    "pipelined requests": (LIVE + b"\r\n") * 500,
}


@pytest.mark.parametrize("sent", HOARDS.values(), ids=HOARDS)
async def test_a_node_keeps_little_of_what_a_stranger_sends(port, call, tls, sent):
    await until_dropped(await call(port, sent, tls))


async def test_long_bodies_and_long_lived_connections_are_still_answered(port, call, tls):
    body = b'"%b"' % (b"x" * 200_000)
    for key, answer in ((b"key", b"\r\n\r\n200000"), (b"wrong", b"operator's key")):
        await (await call(port, order(key, body), tls))[0].readuntil(answer)
    reader, writer = await call(port, b"", tls)
    for _ in range(20):
        writer.write(LIVE + b"Cookie: %b\r\n\r\n" % (b"x" * 6000))
        assert b" 200 " in await reader.readuntil(b"\r\n\r\n")


async def test_strangers_keep_to_their_share_of_the_cpu_and_delay_no_probe_or_operator(
    port, call, tls, monkeypatch
):
    monkeypatch.setattr(admin, "_REQUEST_S", 10.0, raising=False)
    reader, writer = await call(port, b"", tls)
    answered, until_s = 0, time.monotonic() + 0.5
    with suppress(TimeoutError):
        while time.monotonic() < until_s:
            writer.write(LIVE + b"\r\n")
            await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), 0.5)
            answered += 1
    assert answered <= 1
    await (await call(port, LIVE + b"\r\n", tls))[0].readuntil(b"200 OK")
    reader, writer = await call(port, b"", tls)
    for _ in range(3):
        writer.write(order(b"key", b'"abc"'))
        await reader.readuntil(b"\r\n\r\n3")


async def test_a_first_request_that_comes_in_pieces_does_not_wait_behind_strangers(
    port, call, tls, monkeypatch
):
    monkeypatch.setattr(admin, "_REQUEST_S", 10.0)
    await (await call(port, LIVE + b"\r\n", tls))[0].readuntil(b"200 OK")
    async with asyncio.timeout(SOONER_THAN_ANY_TIMEOUT_S):
        # With TLS, its key is in a record that takes several reads.
        await (await call(port, order(b"key", b'"%b"' % (b"x" * 20_000)), tls))[0].readuntil(b"\r\n20000")
        reader, writer = await call(port, LIVE, tls)
        await asyncio.sleep(0.05)
        writer.write(b"\r\n")
        await reader.readuntil(b"200 OK")


async def test_a_length_of_thousands_of_digits_is_not_logged_as_a_bug(port, call, tls, caplog):
    sent = LIVE + b"Connection: close\r\nContent-Length: %b\r\n\r\n" % (b"0" * 5000)
    await until_dropped(await call(port, sent, tls))
    assert not caplog.records


async def test_padding_is_refused_from_a_caller_that_has_not_shown_the_secret(call, tls):
    node = await start(member("bob"), tls=tls)
    await until_dropped(await call(int(node.io.me.address.split(":")[1]), b"\0\0\0\x80" * 100, tls))
    node.io.close()


def record(body):
    return b"\x16\x03\x01" + len(body).to_bytes(2, "big") + body


async def test_unfinished_handshakes_at_the_port_for_nodes_are_few_and_short(call, tmp_path, monkeypatch):
    monkeypatch.setattr(listening, "MAX_HANDSHAKES", 3, raising=False)
    node = await start(member("bob"), tls=tls_from(tmp_path / "tls", []))
    port, long_hello = int(node.io.me.address.split(":")[1]), record(b"\x01\x02\x00\x00\x03\x03" + bytes(100))
    await until_dropped(await call(port, long_hello + record(bytes(16_000)) * 5))
    for oldest in [await call(port, long_hello) for _ in range(6)][:3]:
        await until_dropped(oldest)
    node.io.close()


async def test_a_handshake_that_makes_way_frees_its_memory_at_once(call, tmp_path, monkeypatch):
    def watched(*args, wrap_bio=ssl.SSLContext.wrap_bio, **options):
        states.append(weakref.ref(state := wrap_bio(*args, **options)))
        return state

    states, steps = [], []  # The queue keeps its steps, as a long one does.
    monkeypatch.setattr(ssl.SSLContext, "wrap_bio", watched)
    monkeypatch.setattr(HandshakeQueue, "add", lambda _, step: steps.append(step) or step())
    context = tls_from(tmp_path / "tls", []).for_http
    acceptor, port = await listening.listen(asyncio.Protocol, "127.0.0.1", 0, context, 3)
    for before in range(10):
        await call(port, record(b"\x01\x01\xff\xff\x03\x03"))
        while len(states) == before:
            await asyncio.sleep(0.001)
    held = sum(state() is not None for state in states)
    acceptor.close()
    assert held <= 3


async def test_a_stranger_may_not_spend_a_nodes_time_on_tiny_records(call, tmp_path):
    tls = tls_from(tmp_path / "tls", [])
    acceptor, port = await listening.listen(asyncio.Protocol, "127.0.0.1", 0, tls.for_http, 10)
    connection = await call(port, b"", tls)
    for _ in range(5000):
        connection[1].write(b"x")
    await until_dropped(connection)
    acceptor.close()


async def test_a_crowd_of_handshakes_does_not_stop_the_event_loop(tmp_path):
    tls, greeted = tls_from(tmp_path / "tls", []), []
    tls.for_http.sni_callback = lambda *_: greeted.append(time.sleep(0.02))
    acceptor, port = await listening.listen(asyncio.Protocol, "127.0.0.1", 0, tls.for_http, 100)
    with suppress(ssl.SSLWantReadError):
        tls.dialling.wrap_bio(ssl.MemoryBIO(), hello := ssl.MemoryBIO(), server_hostname="a").do_handshake()
    crowd, said = [socket.create_connection(("127.0.0.1", port)) for _ in range(20)], hello.read()
    for caller in crowd:
        caller.sendall(said)
    while (before := len(greeted)) < len(crowd):
        await asyncio.sleep(0)
        assert len(greeted) - before <= 6
    for each in (acceptor, *crowd):
        each.close()


async def test_callers_make_way_at_a_store_node_that_waits_to_be_let_in(call, tmp_path, monkeypatch):
    monkeypatch.setattr(waiting_port, "MAX_CALLERS", 3)
    monkeypatch.setattr(waiting_port, "TIMEOUT_S", 60)
    node = rejoin.Admission(StoreSite("store-0", 0, (), (), "127.0.0.1", 1, 1, tmp_path, b"secret"))
    async with await asyncio.start_server(node.port.greet, "127.0.0.1", port := PORTS.take()):
        callers = [await call(port) for _ in range(5)]
        for oldest in callers[:2]:
            await until_dropped(oldest)
        for _, writer in callers:
            writer.close()


@pytest.mark.parametrize("turns", range(4))
def test_a_store_node_that_is_let_in_as_somebody_calls_logs_no_exception(tmp_path, caplog, turns):
    """Admission ends its event loop, which cancels the answer, perhaps before that has begun."""
    node = rejoin.Admission(StoreSite("store-0", 0, (), (), "127.0.0.1", 1, 1, tmp_path, b"secret"))

    async def wait_to_be_let_in():
        async with await asyncio.start_server(node.port.greet, "127.0.0.1", port := PORTS.take()):
            caller.connect(("127.0.0.1", port))
            await asyncio.sleep(1e-9)  # After a timer, this runs behind the task that accepts the call.
            for _ in range(turns):
                await asyncio.sleep(0)

    with socket.socket() as caller:
        asyncio.run(wait_to_be_let_in())
    assert not [record for record in caplog.records if record.exc_info]


async def test_a_store_node_describes_its_replicas_only_to_its_own_cluster(tmp_path):
    def node_with(secret):
        return rejoin.Admission(StoreSite("store-0", 0, (), (), "127.0.0.1", 1, 1, tmp_path, secret))

    node = node_with(b"secret")
    node.comparison.replicas = {"requests": Replica()}
    async with await asyncio.start_server(node.port.greet, "127.0.0.1", port := PORTS.take()):
        for secret, told in ((b"secret", node.comparison.replicas), (b"guess", None)):
            assert await node_with(secret)._survey.replicas_of(f"127.0.0.1:{port}", node.me, {}) == told


async def test_a_connection_that_is_accepted_as_its_port_closes_is_served_or_ended():
    """Were it closed behind its protocol's back, its stream would stay for ever, and break every sweep."""
    made, lost = asyncio.Event(), asyncio.Event()

    class Last(asyncio.Protocol):
        def connection_made(self, transport):
            acceptor.close()
            made.set()

        def connection_lost(self, exc):
            lost.set()

    acceptor, port = await listening.listen(Last, "127.0.0.1", 0, None, 10)
    async with asyncio.timeout(SOONER_THAN_ANY_TIMEOUT_S):
        with socket.create_connection(("127.0.0.1", port)):
            await made.wait()
        await lost.wait()
