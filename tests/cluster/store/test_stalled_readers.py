"""A server cannot stop while one of its writes is stuck, so the pacer lets go of a reader that has stalled."""

import asyncio
import socket

from lanternfall.cluster.store import pacer


async def test_a_relay_ends_when_its_reader_takes_nothing(monkeypatch):
    monkeypatch.setattr(pacer, "_STALLED_S", 0.1)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        inner, outer = [await asyncio.open_connection(*listener.getsockname()) for _ in range(2)]
        _, server = await asyncio.open_connection(sock=listener.accept()[0])
        server.write(bytes(2**25))
        try:
            await asyncio.wait_for(pacer._join(inner, outer, [pacer.Pace(1e12)]), 20)
        finally:
            server.transport.abort()
    assert inner[1].is_closing() and outer[1].is_closing()
