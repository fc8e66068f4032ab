"""The records' calls wait longer for a store that answers late, but not for one that is silent."""

import asyncio
from types import SimpleNamespace

import pytest

from lanternfall.runtime import store_connection
from lanternfall.runtime.nats_client import NatsClient
from lanternfall.runtime.store import RelayedConnection, StoreAway, StoreConnection

TIMEOUT_S = 0.2


class Server(NatsClient):
    is_connected, delay_s = True, 0.0

    async def request(self, *_, **__):
        await asyncio.sleep(self.delay_s)
        return SimpleNamespace(data=b"{}")


@pytest.fixture
def connection(monkeypatch):
    monkeypatch.setattr(store_connection, "TIMEOUT_S", TIMEOUT_S)
    main = StoreConnection([], b"", 3)
    main._client = Server()
    return RelayedConnection(main, b"", None)


async def test_an_answer_that_came_too_late_makes_the_next_call_wait_for_its_own(connection):
    connection.client.delay_s = 5 * TIMEOUT_S
    with pytest.raises(StoreAway):
        await connection.ask("append", b"")
    await asyncio.sleep(5 * TIMEOUT_S)
    assert await connection.ask("append", b"") == {}


async def test_calls_that_get_no_answer_make_no_call_wait_longer(connection):
    for connection.client.delay_s in (3600, 3600, 3600, 5 * TIMEOUT_S):
        with pytest.raises(StoreAway):
            await connection.ask("append", b"")


async def test_a_call_that_fails_after_its_caller_gave_up_logs_nothing(connection, caplog):
    async def request(*_, **__):
        await asyncio.sleep(2 * TIMEOUT_S)
        raise TimeoutError

    connection.client.request = request
    with pytest.raises(StoreAway):
        await connection.ask("append", b"")
    await asyncio.sleep(3 * TIMEOUT_S)
    assert not caplog.records
