"""A connection that breaks just before a call makes the store seem away, and crashes nothing."""

import asyncio
import gc
from contextlib import suppress
from unittest.mock import Mock

import pytest
from nats.errors import NoRespondersError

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


async def test_a_call_that_fails_just_as_it_is_cancelled_logs_no_exception(caplog):
    async def request():
        with suppress(asyncio.CancelledError):  # As `wait_for` does once its reply has come.
            await asyncio.Future()
        raise NoRespondersError

    (client := NatsClient()).greeting = b"to a pacer"
    with suppress(TimeoutError):
        async with asyncio.timeout(0):
            await client.await_answer(request(), 60)
    await asyncio.sleep(0)
    await asyncio.sleep(0)
    gc.collect()
    assert "NoRespondersError" not in caplog.text
