"""With this folder on `PYTHONPATH`, all that a settlers' process sends to the store is `SETTLER_DELAY_S` late."""

import os
import sys


def _delay_writes(delay_s: float) -> None:
    import asyncio
    from collections import deque

    from nats.aio.transport import TcpTransport

    write, waiting = TcpTransport.write, deque[tuple[TcpTransport, bytes]]()

    def write_later(transport: TcpTransport, payload: bytes) -> None:
        waiting.append((transport, payload))
        asyncio.get_running_loop().call_later(delay_s, write_first)

    def write_first() -> None:
        transport, payload = waiting.popleft()
        if transport._io_writer and not transport._io_writer.is_closing():
            write(transport, payload)  # type: ignore[no-untyped-call]

    TcpTransport.write = write_later  # type: ignore[method-assign]
    TcpTransport.writelines = lambda self, payload: write_later(self, b"".join(payload))  # type: ignore[method-assign]


if "lanternfall.records.apart" in sys.orig_argv:
    _delay_writes(float(os.environ["SETTLER_DELAY_S"]))
