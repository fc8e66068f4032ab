"""What a caller holds by not finishing a request, or by not reading an answer, with and without TLS."""

import asyncio
import json
import socket
import sys
import time
import tracemalloc
from contextlib import suppress

import httpx2
import pytest

from lanternfall.api.errors import BUG
from lanternfall.api.http import connection as http
from lanternfall.api.http.request import Routed
from lanternfall.cluster.local.up import tls_from
from tests.api.rig import completion, eventually, expected
from tests.api.test_quotas import head, is_served, status

LONG_ANSWER = json.dumps({"prompt": "a1" * 50_000, "return_token_strs": True}).encode()  # It has 700 KB.
TINY_HEADERS = b"GET /x HTTP/1.1\r\n%b\r\n" % b"".join(b"%02x:%02x\r\n" % (n, n) for n in range(120))
ENDLESS = b"GET /x HTTP/1.1\r\nX: "


@pytest.fixture(params=["plain", "tls"])
def tls(request, tmp_path):
    return tls_from(tmp_path / "tls", []) if request.param == "tls" else None


@pytest.fixture
async def site(rig, tls):
    if tls:
        await rig.http.aclose()
        rig.http = httpx2.AsyncClient(timeout=30, trust_env=False, verify=tls.dialling)
    return await rig.start(ssl=tls and tls.for_http)


@pytest.fixture
async def send(site, tls):
    """Its connections read nothing, and have the small windows of a real network."""
    writers = []

    async def send(data):
        sock = socket.socket()
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        sock.connect(("127.0.0.1", int(site.url.rpartition(":")[2])))
        secure = {"ssl": tls.dialling, "server_hostname": "127.0.0.1"} if tls else {}
        reader, writer = await asyncio.open_connection(sock=sock, limit=2**24, **secure)
        writers.append(writer)
        if tls:
            writer.transport.set_read_buffer_limits(1)
        writer.transport.pause_reading()
        writer.write(data)
        return reader, writer

    yield send
    for writer in writers:
        writer.transport.abort()


def post(body, key="bob", path="/v1/completions", more=""):
    body = body if isinstance(body, bytes) else json.dumps(body).encode()
    return head(path, key, len(body), more) + body


def read_on(connection):
    if hasattr(transport := connection[1].transport, "set_read_buffer_limits"):
        transport.set_read_buffer_limits(2**24)
    transport.resume_reading()
    return connection


def responses(site):
    return sum(connection.responses for connection in site.api_server.listener.connections)


@pytest.mark.parametrize(
    "sent",
    [b"GET /x HTTP/1.1\r\n\r\n" + ENDLESS + b"a" * 100_000, TINY_HEADERS * 15 + ENDLESS + b"a" * 30_000],
    ids=["after a request", "after many tiny headers"],
)
async def test_a_header_that_never_ends_is_not_kept(site, send, sent):
    connections = [await send(b"\r\n") for _ in range(20)]
    await eventually(lambda: len(site.api_server.listener.connections) == 20)
    tracemalloc.start()
    try:
        for _, writer in connections:
            writer.write(sent)
        await eventually(lambda: all(each.ignores_input for each in site.api_server.listener.connections))
        ours = tracemalloc.take_snapshot().filter_traces([tracemalloc.Filter(True, http.__file__)])
    finally:
        tracemalloc.stop()
    assert sum(trace.size for trace in ours.traces) < 20 * 70_000


async def test_a_tenants_unfinished_headers_are_charged_to_it(site, send):
    pool, connections = site.api_server.quotas.head_bytes, site.api_server.listener.connections
    pool.capacity = 200_000
    for _, writer in [await send(head("/v1/models", "bob")) for _ in range(20)]:
        writer.write(ENDLESS + b"a" * 30_000)
    await eventually(lambda: len(connections) <= 4)
    assert 0 < pool.used < 150_000 and await is_served(site)
    for connection in list(connections):
        connection.transport.abort()
    await eventually(lambda: pool.used == 0)


@pytest.mark.parametrize(
    ("sent", "refusal"),
    [
        (post(LONG_ANSWER, path="/tokenize"), 429),
        (post(completion(40_000, stream=False)), 503),
    ],
    ids=["tokenize", "a reply"],
)
async def test_answers_that_one_tenant_does_not_read_keep_to_its_share(site, send, sent, refusal):
    quotas, connections = site.api_server.quotas, []
    quotas.buffered_bytes.capacity = quotas.unread_bytes.capacity = 3_000_000
    for count in range(1, 9):
        connections.append(await send(sent))
        await eventually(lambda count=count: responses(site) == count)
    assert 1_000_000 < quotas.unread_bytes.used < 2_500_000
    assert await is_served(site)
    assert [await status(read_on(each)) for each in (connections[0], connections[-1])] == [200, refusal]
    for connection in connections[1:-1]:
        read_on(connection)
    await eventually(lambda: quotas.unread_bytes.used == 0)


async def test_a_finished_stream_that_is_not_read_is_charged_to_its_tenant(site, send):
    pool, streams = site.api_server.quotas.unread_bytes, site.api_server.streams
    pool.capacity = 200_000
    kept = await send(post(completion(40_000)))
    await eventually(lambda: pool.used)
    ended = await send(post(completion(40_000)))
    await eventually(lambda: responses(site) == 2 and len(streams.open) == 1)
    assert b"reply_not_read" in await read_on(ended)[0].readuntil(b"\r\n0\r\n\r\n")
    await read_on(kept)[0].readuntil(b"[DONE]")
    assert pool.used == 0


@pytest.mark.parametrize("ending", ["close", "keep-alive"])
@pytest.mark.parametrize("tokens", [6000, 40_000], ids=["in the kernel", "in our buffer"])
async def test_a_slow_reader_has_until_its_deadline_and_no_longer(site, send, ending, tokens):
    listener, body = site.api_server.listener, completion(tokens, stream=False)
    patient = await send(post(body, more=f"Connection: {ending}\r\n"))
    await eventually(lambda: responses(site) == 1)
    (connection,) = listener.connections
    for _ in range(3):
        listener.sweep(time.monotonic() + 300)
    assert not connection.transport.is_closing()
    answer = await read_on(patient)[0].readuntil(b"}}}")
    choice = json.loads(answer.partition(b"\r\n\r\n")[2])["choices"][0]
    assert choice["token_ids"] == expected([1, 2, 3], tokens)

    late = await send(post(body, more=f"Connection: {ending}\r\n"))
    await eventually(lambda: any(each.responses for each in listener.connections - {connection}))
    for each in listener.connections:
        each.owed_until_s = time.monotonic()
    for _ in range(2):
        listener.sweep(time.monotonic() + 300)
    await eventually(lambda: not listener.connections)
    with suppress(OSError):
        await read_on(late)[0].read()


@pytest.mark.skipif(sys.platform != "linux", reason="asks the kernel what it holds")
async def test_the_kernel_is_not_left_holding_an_unread_answer_for_free(site, send):
    await send(head("/v1/models", "bob"))
    await eventually(lambda: responses(site) == 1)
    (connection,) = site.api_server.listener.connections
    # As the kernel does by itself for a caller that has been reading quickly.
    connection.transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 2**21)
    connection.queue.serving = Routed(connection.quota, BUG)
    connection.respond(200, bytes(380_000))
    await asyncio.sleep(0.05)
    assert site.api_server.quotas.unread_bytes.used == 380_000


async def test_an_answer_stays_charged_while_its_ending_is_held(site, send, monkeypatch):
    held, pool = [], site.api_server.quotas.unread_bytes
    monkeypatch.setattr(site.records.writer, "end", lambda fact, send, **_: held.append(send))
    caller = await send(post(completion(40_000, stream=False), more="X-Resumable-Whole: 1\r\n"))
    await eventually(lambda: held)
    (connection,) = site.api_server.listener.connections
    connection.resume_writing()  # What it was sent before has gone.
    held[0]()
    assert pool.used > 300_000
    await read_on(caller)[0].readuntil(b"[DONE]")
    await eventually(lambda: pool.used == 0)


async def test_a_caller_that_is_still_sending_hears_its_refusal(site, send):
    reader, writer = await send(post(bytes(12_000_000)))
    await asyncio.wait_for(writer.drain(), 20)
    assert await status(read_on((reader, writer))) == 413
