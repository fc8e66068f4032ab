import asyncio
from contextlib import AsyncExitStack, closing, suppress

import pytest

from lanternfall.runtime import store
from lanternfall.runtime.store import NO_MESSAGE, StoreConnection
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


class FakeServer:
    """Answers pings whether or not it has a leader, as a server that is cut off from its peers does."""

    def __init__(self, has_leader: bool) -> None:
        self.has_leader, self.probes = has_leader, 0

    async def serve(self, reader, writer):
        writer.write(b'INFO {"max_payload": 1000}\r\n')
        with closing(writer), suppress(OSError, asyncio.CancelledError):
            while words := (await reader.readline()).split():
                if words[0] == b"PING":
                    writer.write(b"PONG\r\n")
                elif words[0] == b"PUB":
                    self.probes += 1
                    body = b'{"error": {"err_code": %d}}' % (NO_MESSAGE if self.has_leader else 10008)
                    writer.write(b"MSG %s 1 %d\r\n%s\r\n" % (words[2], len(body), body))


async def test_a_server_that_reaches_no_leader_is_left_but_only_for_one_that_does(monkeypatch):
    monkeypatch.setattr(store, "_RETRY_S", 0.01)
    monkeypatch.setattr(store, "_RETRY_NEAREST_S", 0.02)
    nearest, _, last = servers = [FakeServer(has_leader=False) for _ in range(3)]
    async with AsyncExitStack() as stack:
        listeners = [
            await stack.enter_async_context(await asyncio.start_server(each.serve, "127.0.0.1", 0))
            for each in servers
        ]
        ports = [listener.sockets[0].getsockname()[1] for listener in listeners]
        connection = StoreConnection([f"127.0.0.1:{port}" for port in ports], b"", 3, probe_s=0.01)
        await stack.enter_async_context(connection.kept())
        await until(lambda: last.probes > 2)
        assert connection.count == 1
        last.has_leader = True
        await until(lambda: last.probes > 20 and connection.count > 1)
        assert connection.client.connected_url.port == ports[2]
        nearest.has_leader = True
        await until(lambda: connection.client.connected_url.port == ports[0])
