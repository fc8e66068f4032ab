"""What the kernel keeps for a connection counts against a container's memory, so a caller must not make it grow."""

import socket

import pytest

from tests.api.rig import eventually
from tests.api.test_quotas import head, status
from tests.api.test_quotas import send as send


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
