"""A server cannot stop while one of its writes is stuck, so the pacer lets go of a reader that has stalled."""

import asyncio
import socket

from lanternfall.cluster.store import pacer
from tests.runtime.test_rpc import on_uvloop


@on_uvloop
async def test_a_relay_ends_when_its_reader_takes_nothing(monkeypatch):
    monkeypatch.setattr(pacer, "_STALLED_S", 0.1)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        inner, outer = (pacer.RelayEnd(pacer.Coalescer(), paces) for paces in ([pacer.Pace(1e12)], []))
        for end in (inner, outer):
            await asyncio.get_running_loop().create_connection(lambda end=end: end, *listener.getsockname())
        _, server = await asyncio.open_connection(sock=listener.accept()[0])
        server.write(bytes(2**25))
        try:
            await asyncio.wait_for(pacer._join(inner, outer), 20)
        finally:
            server.transport.abort()
    assert inner.transport.is_closing() and outer.transport.is_closing()
