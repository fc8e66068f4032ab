"""A connection that breaks just before a call makes the store seem away, and crashes nothing."""

import asyncio
from unittest.mock import Mock

import pytest

from lanternfall.runtime.archive import LiveLog
from lanternfall.runtime.nats_client import NatsClient
from lanternfall.runtime.store import StoreAway, StoreConnection


async def test_a_write_to_a_transport_that_uvloop_has_closed_is_a_lost_connection():
    refuse = Mock(side_effect=RuntimeError("the handler is closed"))
    connection = StoreConnection([], b"secret", 1)
    connection._client = client = NatsClient()
    client._status, client._flush_queue = NatsClient.CONNECTED, asyncio.Queue()
    client._transport = Mock(write=refuse, writelines=refuse)
    with pytest.raises(StoreAway):
        await LiveLog(connection, "log").read(0)
    with pytest.raises(StoreAway):
        await connection.ask("subject", b"")
    with pytest.raises(OSError):
        await client.flush()
    assert refuse.call_count == 3
