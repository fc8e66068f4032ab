"""Answers `/healthz` in place of NATS's monitor, which listens on loopback alone, and `/metrics`.

NATS's monitor asks for no key, tells a great deal, and holds over a megabyte for each caller, however many there
are. Here a few may stay, with a few kilobytes each, and the oldest makes way. NATS is asked one question at a
time. A node with peers is healthy only if its archiver also says that the archive is whole, since a peer's disk
may then be replaced.

Like `watchdog`, this runs as a script, in an interpreter of its own that imports nothing else of ours.
"""

import asyncio
import socket
import sys
import time
from contextlib import closing, suppress
from pathlib import Path

MAX_CALLERS = 64
SET_ASIDE_LABELS = "damaged", "half-learned"  # How the names of such folders begin.
SET_ASIDE_METRIC = "lanternfall_store_set_aside_copies"
SET_ASIDE_HELP = (
    "Copies of the store's data that this node has set aside, and not yet found to be kept elsewhere."
)
# Empty files that the archiver keeps on the disk. It touches the second whenever its bucket has everything.
WHOLE_MARK, UPLOADED_MARK = "archive.whole", "archive.uploaded"
UPLOAD_AGE_METRIC = "lanternfall_store_upload_age_seconds"
UPLOAD_AGE_HELP = (
    "Time since the place of --archive last had every file of this node's archive, or 0 with none."
)
_LACKS_ARCHIVE = (
    b'HTTP/1.0 503 Service Unavailable\r\n\r\n{"status":"unavailable","error":"the archive is not whole"}'
)
_HEAD_BYTES, _STAY_S, _REUSE_S = 4096, 5.0, 0.1
_NOT_FOUND, _UNAVAILABLE = (
    b"HTTP/1.0 %b\r\nContent-Length: 0\r\n\r\n" % status
    for status in (b"404 Not Found", b"503 Service Unavailable")
)


def hang_up(writer: asyncio.StreamWriter) -> None:
    """In Python 3.11, `abort` raises once a `close` has sent the last of what it had to wait for."""
    if not writer.is_closing() or writer.transport.get_write_buffer_size():
        writer.transport.abort()


def upload_age_s(disk: Path) -> int:
    with suppress(FileNotFoundError):
        return round(time.time() - (disk / UPLOADED_MARK).stat().st_mtime)
    return 0


class Monitor:
    def __init__(self, nats_port: int, disk: Path, has_peers: bool = True) -> None:
        self._has_peers = has_peers
        self._disk = disk
        self._nats_port = nats_port
        self._callers: list[asyncio.StreamWriter] = []  # Oldest first.
        self._asking: asyncio.Task[bytes] | None = None

    async def serve(self, listener: socket.socket) -> None:
        server = await asyncio.start_server(
            self._greet, sock=listener, limit=_HEAD_BYTES, backlog=socket.SOMAXCONN
        )
        await server.serve_forever()

    async def _greet(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        if len(self._callers) >= MAX_CALLERS:
            hang_up(self._callers.pop(0))
        self._callers.append(writer)
        with suppress(OSError, EOFError, asyncio.LimitOverrunError):
            async with asyncio.timeout(_STAY_S):
                head = await reader.readuntil(b"\r\n\r\n")
                if head.startswith((b"GET /healthz ", b"GET /healthz?")):
                    writer.write(await self._health(writer))
                else:
                    writer.write(self._metrics() if head.startswith(b"GET /metrics ") else _NOT_FOUND)
                writer.close()
                await writer.wait_closed()
        hang_up(writer)
        self._callers = [each for each in self._callers if each is not writer]

    def _metrics(self) -> bytes:
        count = sum(len(list(self._disk.glob(f"{label}-*"))) for label in SET_ASIDE_LABELS)
        gauges = [
            (SET_ASIDE_METRIC, SET_ASIDE_HELP, count),
            (UPLOAD_AGE_METRIC, UPLOAD_AGE_HELP, upload_age_s(self._disk)),
        ]
        body = "".join(f"# HELP {name} {what}\n# TYPE {name} gauge\n{name} {n}\n" for name, what, n in gauges)
        return f"HTTP/1.0 200 OK\r\nContent-Type: text/plain; version=0.0.4\r\n\r\n{body}".encode()

    async def _health(self, caller: asyncio.StreamWriter) -> bytes:
        """A caller that has made way waits no more, or a server that is slow would let them pile up."""
        if self._asking is None or self._asking.done():
            self._asking = asyncio.create_task(self._ask_nats())
        asking = self._asking
        while not (asking.done() or caller.is_closing()):
            await asyncio.wait([asking], timeout=_REUSE_S)
        return asking.result() if asking.done() else b""

    async def _ask_nats(self) -> bytes:
        await asyncio.sleep(_REUSE_S)  # All who call meanwhile share the answer.
        if self._has_peers and not (self._disk / WHOLE_MARK).exists():
            return _LACKS_ARCHIVE
        with suppress(OSError):
            async with asyncio.timeout(_STAY_S):
                reader, writer = await asyncio.open_connection("127.0.0.1", self._nats_port)
                with closing(writer):
                    writer.write(b"GET /healthz HTTP/1.0\r\n\r\n")
                    return await reader.read()
        return _UNAVAILABLE


if __name__ == "__main__":
    monitor = Monitor(int(sys.argv[1]), Path(sys.argv[2]), has_peers=int(sys.argv[3]) > 0)
    asyncio.run(monitor.serve(socket.socket(fileno=sys.stdin.fileno())))
