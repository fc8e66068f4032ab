import asyncio
import json
import socket
from contextlib import AsyncExitStack, asynccontextmanager, closing, suppress
from functools import partial
from itertools import permutations
from unittest.mock import AsyncMock, Mock, patch

import pytest
import uvloop

from lanternfall.cluster.store.witness import WitnessedTable
from lanternfall.cluster.tenants.table import TENANTS_TABLE
from lanternfall.runtime import store, store_connection
from lanternfall.runtime.node import CONTROL_TABLE, MEMBERS_TABLE
from lanternfall.runtime.store import NO_MESSAGE, StoreConnection
from tests.known_issues import failing
from tests.runtime.test_rpc import until


@pytest.mark.parametrize("answer", [b"PONG", b"-ERR 'Authorization Violation'"], ids=["let in", "refused"])
async def test_a_connection_ends_at_whichever_turn_it_is_cancelled(answer):
    async def greet(reader, writer):
        callers.append(writer)
        writer.write(b'INFO {"max_payload": 1000}\r\n')
        if await reader.readline():
            writer.write(answer + b"\r\n")

    callers = []
    async with await asyncio.start_server(greet, "127.0.0.1", 0) as server:
        address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
        for turns in range(60):
            keeping = asyncio.create_task(StoreConnection([address], b"", 1).keep())
            for _ in range(turns):
                await asyncio.sleep(0)
            keeping.cancel()
            await asyncio.wait([keeping], timeout=20)
            assert keeping.done(), turns
        for writer in callers:
            writer.close()


@pytest.mark.parametrize("run", [asyncio.run, uvloop.run], ids=["asyncio", "uvloop"])
def test_dialling_a_store_that_is_down_ends_at_whichever_turn_it_is_cancelled(run, monkeypatch):
    async def cancel_at_each_turn():
        for turns in range(20):
            keeping = asyncio.create_task(StoreConnection([f"127.0.0.1:{port}"], b"", 1).keep())
            for _ in range(turns):
                await asyncio.sleep(0)
            keeping.cancel()
            await asyncio.wait([keeping], timeout=20)
            assert keeping.done(), turns

    monkeypatch.setattr(store_connection, "TIMEOUT_S", 60)  # Otherwise that would cancel it again.
    with socket.socket() as deaf:
        deaf.bind(("127.0.0.1", 0))
        port = deaf.getsockname()[1]
        run(cancel_at_each_turn())


@pytest.mark.parametrize("refusals", [1, 2])
async def test_a_server_that_reloads_its_settings_is_not_said_to_refuse_the_secret(refusals, caplog):
    """NATS then checks every caller, and refuses one that has not yet sent its password."""

    async def greet(reader, writer):
        callers.append(writer)
        writer.write(b'INFO {"max_payload": 1000}\r\n')
        await reader.readline()
        writer.write(b"PONG\r\n" if len(callers) > refusals else b"-ERR 'Authorization Violation'\r\n")

    callers = []
    async with await asyncio.start_server(greet, "127.0.0.1", 0) as server:
        connection = StoreConnection([f"127.0.0.1:{server.sockets[0].getsockname()[1]}"], b"", 1)
        async with connection.kept():
            await until(lambda: connection.is_up)
        for writer in callers:
            writer.close()
    assert ("refused this node's secret" in caplog.text) == (refusals > 1)


def test_a_connection_that_is_lost_with_something_unsent_is_closed_quietly(caplog):
    """As when a node wakes from a long pause. Only uvloop refuses a write to a closed socket."""

    async def greet(reader, writer):
        callers.append(writer)
        writer.write(b'INFO {"max_payload": 1000}\r\n')
        await reader.readline()
        writer.write(b"PONG\r\n")

    async def lose_one():
        async with await asyncio.start_server(greet, "127.0.0.1", 0) as server:
            connection = StoreConnection([f"127.0.0.1:{server.sockets[0].getsockname()[1]}"], b"", 1)
            async with connection.kept():
                await until(lambda: connection.is_up)
                client = connection.client
                await client.subscribe("subject")
                await until(lambda: not client.pending_data_size)
                client._pending, client._pending_data_size = [b"PING\r\n"], 6
                client._transport._io_writer.transport.abort()
                await until(lambda: connection.count > 1)
                assert client.is_closed and not client._subs
            for writer in callers:
                writer.close()

    callers = []
    uvloop.run(lose_one())
    assert "RuntimeError" not in caplog.text


class FakeServer:
    """Answers pings whether or not it has a leader, as a server that is cut off from its peers does."""

    def __init__(self, has_leader: bool) -> None:
        self.has_leader, self.probes = has_leader, 0
        self.on_probe = lambda: None
        self.cut_off_from = b""  # One table whose leader it cannot reach.
        self.owed = []  # Each sends the answer to a write.

    async def serve(self, reader, writer):
        writer.write(b'INFO {"max_payload": 1000}\r\n')
        with closing(writer), suppress(OSError, asyncio.CancelledError):
            while words := (await reader.readline()).split():
                if words[0] == b"PING":
                    writer.write(b"PONG\r\n")
                elif words[:2] == [b"PUB", b"write"]:
                    self.owed.append(partial(writer.write, b"MSG %s 1 2\r\n{}\r\n" % words[2]))
                elif words[0] == b"PUB":
                    self.probes += 1
                    self.on_probe()
                    is_led = self.has_leader and words[1].rpartition(b".")[2] != self.cut_off_from
                    body = b'{"error": {"err_code": %d}}' % (NO_MESSAGE if is_led else 10008)
                    writer.write(b"MSG %s 1 %d\r\n%s\r\n" % (words[2], len(body), body))


@asynccontextmanager
async def probing(servers, monkeypatch):
    monkeypatch.setattr(store_connection, "_RETRY_S", 0.01)
    monkeypatch.setattr(store_connection, "_RETRY_NEAREST_S", 0.02)
    async with AsyncExitStack() as stack:
        listeners = [
            await stack.enter_async_context(await asyncio.start_server(each.serve, "127.0.0.1", 0))
            for each in servers
        ]
        ports = [listener.sockets[0].getsockname()[1] for listener in listeners]
        connection = StoreConnection([f"127.0.0.1:{port}" for port in ports], b"", 3, probe_s=0.01)
        async with connection.kept():
            yield connection, ports


async def test_a_server_that_reaches_no_leader_is_left_but_only_for_one_that_does(monkeypatch):
    nearest, _, last = servers = [FakeServer(has_leader=False) for _ in range(3)]
    async with probing(servers, monkeypatch) as (connection, ports):
        await until(lambda: last.probes > 2)
        assert connection.count == 1
        last.has_leader = True
        await until(lambda: last.probes > 20 and connection.count > 1)
        assert connection.client.connected_url.port == ports[2]
        nearest.has_leader = True
        await until(lambda: connection.client.connected_url.port == ports[0])


@pytest.mark.parametrize("tables", list(permutations([CONTROL_TABLE, MEMBERS_TABLE, TENANTS_TABLE], 2)))
async def test_a_cut_link_between_two_servers_sends_clients_to_the_third(tables, monkeypatch):
    """Each of the two leads a table, so the other's replica of that table is stale."""
    *ends, third = servers = [FakeServer(has_leader=True) for _ in range(3)]
    for end, table in zip(ends, tables, strict=True):
        end.cut_off_from = table.encode()
    async with probing(servers, monkeypatch) as (connection, ports):
        await until(lambda: third.probes > 30)
        assert connection.client.connected_url.port == ports[2] and connection.count <= 3


async def test_an_election_that_ends_between_two_probes_moves_nobody(monkeypatch):
    nearest, far = FakeServer(has_leader=False), FakeServer(has_leader=True)
    far.on_probe = lambda: setattr(nearest, "has_leader", True)
    async with probing([nearest, far], monkeypatch) as (connection, _):
        await until(lambda: nearest.probes > 5)
        assert (far.probes, connection.count) == (1, 1)


@pytest.mark.parametrize("stops_first", [False, True])
async def test_a_request_that_is_in_flight_at_a_move_gets_its_answer(stops_first, monkeypatch):
    nearest, far = FakeServer(has_leader=False), FakeServer(has_leader=True)
    async with probing([nearest, far], monkeypatch) as (connection, _):
        await until(lambda: connection.count == 2)
        old, asking = connection.client, asyncio.create_task(connection.ask("write", b"{}"))
        await until(lambda: far.owed)
        nearest.has_leader = True
        await until(lambda: connection.count == 3)
        far.owed[0]()
        assert await asking == {}
        if not stops_first:
            await until(lambda: old.is_closed)
    assert old.is_closed


async def test_readers_share_one_commit_but_not_one_that_failed_or_was_on_another_connection():
    async def ask(*_):
        await asyncio.sleep(0)
        return replies.pop(0)

    connection, replies = StoreConnection([], b"", 3), [{"error": {}}, {}, {}]
    connection.ask = ask
    for expected in (store_connection.StoreAway, type(None), type(None)):
        readers = [asyncio.create_task(connection.confirm_leader("log")) for _ in range(5)]
        await asyncio.sleep(0)
        readers.pop(0).cancel()
        assert set(map(type, await asyncio.gather(*readers, return_exceptions=True))) == {expected}
    assert len(replies) == 1
    connection.count += 1
    await connection.confirm_leader("log")
    assert not replies


async def test_a_recent_write_to_a_stream_spares_its_readers_the_empty_commit(monkeypatch):
    async def request(subject, *_, **__):
        subjects.append(subject.removeprefix("$JS.API.STREAM."))
        return Mock(data=b'{"stream": "log", "seq": 7}' if subject == "log.page" else b"{}")

    connection, subjects = StoreConnection([], b"", 3), []
    connection._client = Mock(request=request)
    await connection.ask("log.page", b"")
    for stream in ("log", "other"):
        await connection.confirm_leader(stream)
    assert subjects == ["log.page", "PURGE.other"]
    monkeypatch.setattr(store_connection, "_LEADS_FOR_S", 0)
    await connection.confirm_leader("log")
    assert subjects[2:] == ["PURGE.log"]


@pytest.mark.parametrize("kind", [WitnessedTable, failing(store.Table)])
async def test_a_leader_that_was_deposed_just_after_a_write_denies_nothing(kind):
    """Its successor has confirmed the key. It can commit nothing more, but still answers."""

    async def request(subject, *_, **__):
        if "PURGE" in subject:
            raise TimeoutError
        answers = {"GET": {"error": {"err_code": NO_MESSAGE}}, "INFO": {"state": {}}}
        answer = next((answers[word] for word in subject.split(".") if word in answers), None)
        return Mock(data=json.dumps(answer or {"stream": "table", "seq": 7}).encode())

    connection = StoreConnection([], b"", 3)
    connection._client = Mock(request=request)
    with patch.object(store_connection, "time", Mock(monotonic=lambda: 0.0)), suppress(store.StoreAway):
        await (table := kind(connection, "table")).put("other", b"")
        assert (await table.get("key")).revision


async def test_a_table_lists_more_keys_than_one_answer_holds():
    async def ask(_, body):
        first = json.loads(body)["offset"]
        return {"total": len(subjects), "state": {"subjects": dict.fromkeys(subjects[first : first + 10], 1)}}

    subjects = [f"table.{n:02}" for n in range(25)]
    table = store.Table(Mock(ask=ask, confirm_leader=AsyncMock()), "table")
    assert await table.keys() == [f"{n:02}" for n in range(25)]


def stream_info(*lags, since="monday", heard_s=0.1):
    replicas = [{"current": not lag, "lag": lag, "active": heard_s * 10**9} for lag in lags]
    cluster = {"leader": "a", "leader_since": since, "replicas": replicas}
    return {"config": {"num_replicas": 3}, "cluster": cluster}


@pytest.mark.parametrize(
    ("before", "now", "is_proved"),
    [
        (stream_info(0, 9), stream_info(0, 0), True),
        (stream_info(0, 9), stream_info(1, 8), True),
        (stream_info(0, 9), stream_info(0, 9), False),
        (stream_info(8, 9), stream_info(0, 10), False),
        (stream_info(0, 9), stream_info(0, 8, since="tuesday"), False),  # Its log may be shorter.
        (stream_info(0, 9, heard_s=5), stream_info(0, 9), False),
        (stream_info(0, 9), stream_info(0), False),
    ],
)
def test_a_new_stream_is_on_every_node_once_the_greatest_lag_is_none_or_has_fallen(before, now, is_proved):
    assert store._is_on_every_node(before, now) == is_proved
