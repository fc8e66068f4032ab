"""A request that does not arrive in time is blamed on its client only if the scheduler read all that came."""

import asyncio
import socket
from unittest.mock import Mock

import pytest

from lanternfall.api.http.sockets import limit_buffers
from tests.api.rig import eventually

HALF_A_REQUEST = b"POST /v1/completions HTTP/1.1\r\nAuthorization: Bearer ada\r\nContent-Length: 100\r\n\r\n{"


@pytest.mark.parametrize(("cause", "status"), [("client", 408), ("no CPU time", 429), ("frozen", 429)])
async def test_only_a_slow_client_gets_408(site, cause, status):
    with socket.create_connection(("127.0.0.1", int(site.url.rpartition(":")[2]))) as client:
        client.sendall(HALF_A_REQUEST)
        await eventually(lambda: site.api_server.quotas.buffered_bytes.used == 1)
        (connection,) = site.api_server.listener.connections
        if cause == "no CPU time":
            connection.quota.cpu.waiting[Mock()] = None  # Others of its tenant are ahead of it.
        if cause != "client":
            client.sendall(b" ")
        if cause == "no CPU time":
            await eventually(lambda: site.api_server.quotas.buffered_bytes.used == 2)
        site.api_server.listener.sweep(float("inf"))
        assert (await asyncio.to_thread(client.recv, 12)) == b"HTTP/1.1 %d" % status


def test_buffers_are_limited_on_a_python_that_does_not_name_the_option(monkeypatch):
    if (option := getattr(socket, "TCP_NOTSENT_LOWAT", None)) is None:
        pytest.skip("this Python cannot say which option is the right one")
    monkeypatch.delattr(socket, "TCP_NOTSENT_LOWAT")
    with socket.socket() as sock:
        limit_buffers(Mock(is_closing=lambda: False, get_extra_info=lambda _: sock))
        assert sock.getsockopt(socket.IPPROTO_TCP, option) == 128 * 1024


EARLY = {
    "no key": (b"/v1/chat/completions", b"", 401),
    "a wrong key": (b"/v1/messages", b"X-Api-Key: wrong\r\n", 401),
    "no such path": (b"/v2", b"", 404),
    "a route that needs no key": (b"/tokenize", b"", 413),
    "a key": (b"/v1/completions", b"Authorization: Bearer ada\r\n", 413),
}


@pytest.mark.parametrize(("path", "key", "status"), EARLY.values(), ids=EARLY)
async def test_a_large_upload_that_must_be_refused_is_answered_at_its_headers(site, path, key, status):
    """It may still be sent whole, as by a client that reads nothing until then."""
    with socket.create_connection(("127.0.0.1", int(site.url.rpartition(":")[2])), timeout=20) as client:
        client.sendall(b"POST %b HTTP/1.1\r\n%bContent-Length: 31000000\r\n\r\n" % (path, key))
        assert (await asyncio.to_thread(client.recv, 12)) == b"HTTP/1.1 %d" % status
        await asyncio.to_thread(client.sendall, bytes(31_000_000))
        assert b"Connection: close" in client.recv(4096)


async def test_a_chunked_upload_with_no_key_is_answered_once_it_is_large(site):
    with socket.create_connection(("127.0.0.1", int(site.url.rpartition(":")[2])), timeout=20) as client:
        head = b"POST /v1/completions HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1000000\r\n"
        await asyncio.to_thread(client.sendall, head + bytes(70_000))
        assert (await asyncio.to_thread(client.recv, 12)) == b"HTTP/1.1 401"
