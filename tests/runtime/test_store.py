import asyncio

import pytest

from lanternfall.runtime.store import StoreConnection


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
