"""What the kernel keeps for a connection counts against a container's memory, so a caller must not make it grow."""

import asyncio
import socket
from contextlib import ExitStack

import pytest

from lanternfall.api.http import orphans
from lanternfall.cluster import admin
from tests.api.rig import eventually
from tests.api.test_quotas import head, status
from tests.api.test_quotas import send as send
from tests.api.test_strangers import port as port
from tests.api.test_strangers import tls as tls


async def test_a_fast_upload_leaves_its_connections_buffers_small(site, send):
    client = await send(site, head(key="ada", length=4_000_000) + b" " * 4_000_000)
    assert await status(client) == 400
    (connection,) = site.api_server.listener.connections
    option = connection.transport.get_extra_info("socket").getsockopt
    assert max(option(socket.SOL_SOCKET, each) for each in (socket.SO_RCVBUF, socket.SO_SNDBUF)) <= 128 * 1024


async def test_a_connection_that_is_dropped_leaves_no_unread_answer_in_the_kernel(site, send):
    listener = site.api_server.listener
    listener.quotas.max_unauthenticated_connections = 1
    reader, _ = await send(site, b"")
    await eventually(lambda: listener.connections)
    (connection,) = listener.connections
    connection.transport.write(bytes(20_000_000))
    await send(site, b"")
    await eventually(lambda: connection.closing)
    with pytest.raises(ConnectionResetError):
        await reader.read()


@pytest.mark.parametrize("tls", ["plain"], indirect=True)
@pytest.mark.parametrize("is_scheduler", [True, False], ids=["a scheduler", "another node"])
async def test_only_the_latest_callers_who_close_their_half_and_do_not_read_are_left_their_answers(
    site, port, is_scheduler, monkeypatch
):
    async def ask_and_close():
        client = clients.enter_context(socket.socket())
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1)
        client.connect(("127.0.0.1", int(site.url.rpartition(":")[2]) if is_scheduler else port))
        client.setblocking(False)
        client.sendall(b"GET /metrics HTTP/1.1\r\nHost: x\r\n\r\n")
        assert await loop.sock_recv(client, 1) == b"H"
        client.shutdown(socket.SHUT_WR)
        return client

    monkeypatch.setattr(orphans, "MAX_ORPHANS", 1)
    monkeypatch.setattr(admin, "generate_latest", lambda *_: b"#\n" * 5000)
    loop, answer = asyncio.get_running_loop(), b""
    with ExitStack() as clients:
        first, last = await ask_and_close(), await ask_and_close()
        await eventually(lambda: first.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR))
        while piece := await loop.sock_recv(last, 2**16):
            answer += piece
    assert answer.endswith(b"\n") and len(answer) > 10_000
