"""Connections between simulated hosts, and an HTTP exchange over one."""

import asyncio
import json
import re
from collections.abc import Callable, Mapping
from types import SimpleNamespace
from typing import Any

import httptools

from lanternfall.api.http.connection import HttpConnection
from lanternfall_lab.fuzz.api.loop import LoopHost

_ESTABLISHED, _CLOSE_WAIT = b"\1\0\0\0", b"\x08\0\0\0"


class Pipe(asyncio.Transport):
    """One end of a connection. It has no delay, and its buffer fills only while it is stalled."""

    other: "Pipe"

    def __init__(self, host: LoopHost, protocol: Any) -> None:
        super().__init__()
        self._host = host
        self._protocol = protocol
        self._is_closing = False
        self._unread_s = 0.0
        self.written: list[bytes] = []
        self._unsent: list[bytes] | None = None  # While it is stalled.

    @staticmethod
    def join(near_host: LoopHost, client: Any, far_host: LoopHost, accept: Callable[[], Any]) -> "Pipe":
        """Returns the client's end. As the kernel does, a paused host accepts and reads later."""
        near = Pipe(near_host, client)
        far = Pipe(far_host, None)
        near.other = far
        far.other = near
        client.connection_made(near)
        far_host.loop.call_soon(far._accept, accept)
        return near

    def _accept(self, accept: Callable[[], Any]) -> None:
        self._protocol = accept()
        self._protocol.connection_made(self)

    def write(self, data: Any) -> None:
        if not self._is_closing:
            self.written.append(data := bytes(data))
            if self._unsent is None:
                self._send(data)
                return
            self._unsent.append(data)
            if len(self._unsent) == 1:
                self._protocol.pause_writing()

    def _send(self, data: bytes) -> None:
        self.other._host.loop.call_soon(self.other._receive, data, self._host.clock.now_s)

    def stall(self) -> None:
        """The peer has stopped reading, and one more write fills the buffer."""
        self._unsent = []

    def flow(self) -> None:
        """Ends a stall. What a closed end had not sent is lost."""
        unsent, self._unsent = self._unsent, None
        if unsent and not self._is_closing:
            self._send(b"".join(unsent))
            self._host.loop.call_soon(self._protocol.resume_writing)

    def _receive(self, data: bytes, sent_s: float) -> None:
        if not self._is_closing:
            if isinstance(
                self._protocol, HttpConnection
            ):  # The kernel says how long a paused host left it unread.
                self._unread_s = self._host.clock.now_s - sent_s
                self._protocol.before_read()
            self._host.spend(self._host.read_s)
            self._protocol.data_received(data)

    def close(self, unread_s: float = 0.0) -> None:
        """For `unread_s`, only the kernel at the other end knows."""
        if not self._is_closing:
            self._is_closing = True
            self._host.loop.call_soon(self._lose)
            if unread_s:
                self.other._host.loop.call_later(unread_s, self.other.close)
            else:
                self.other._host.loop.call_soon(self.other.close)

    abort = close

    def _lose(self) -> None:
        protocol, self._protocol = self._protocol, None
        protocol.connection_lost(None)

    def is_closing(self) -> bool:
        return self._is_closing

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        if name != "socket" or not isinstance(self._protocol, HttpConnection):
            return default
        return SimpleNamespace(
            setsockopt=lambda *_: None, getsockopt=self._tcp_state, unread_s=lambda: self._unread_s
        )

    def _tcp_state(self, *_: object) -> bytes:
        return _CLOSE_WAIT if self.other.is_closing() else _ESTABLISHED

    def get_write_buffer_size(self) -> int:
        return sum(map(len, self._unsent or ()))

    def can_write_eof(self) -> bool:
        return False

    def set_write_buffer_limits(self, high: int | None = None, low: int | None = None) -> None: ...
    def pause_reading(self) -> None: ...
    def resume_reading(self) -> None: ...


class Exchange(asyncio.Protocol):
    """One HTTP request, and the lines of its response's body, which end with `None`."""

    def __init__(
        self,
        connect: Callable[[asyncio.Protocol], Pipe | None],
        target: str,
        headers: Mapping[str, Any],
        body: Any = None,
    ) -> None:
        self.lines = asyncio.Queue[bytes | None]()
        self.sent_headers = headers
        self.scheduler = ""
        self.status = 0
        self.has_hung_up = False
        self.was_cut = False  # Its server died with it open.
        self.request_id = ""
        self.headers: dict[str, str] = {}
        self._rest = b""
        self._parser = httptools.HttpResponseParser(self)  # type: ignore[arg-type, unused-ignore]
        self._pipe = connect(self)
        data = json.dumps(body).encode() if body else b""
        head = "".join(
            f"{name}: {value}\r\n" for name, value in {**headers, "Content-Length": len(data)}.items()
        )
        if self._pipe:
            self._pipe.write(f"{target} HTTP/1.1\r\n{head}\r\n".encode() + data)
        else:
            self.lines.put_nowait(None)

    @property
    def written(self) -> bytes:
        """All that the server wrote while it took the connection to be open, whether or not that was read."""
        return b"".join(self._pipe.other.written) if self._pipe else b""

    @property
    def written_id(self) -> str:
        """The request's id, if a `200` was written."""
        found = re.match(rb"HTTP/1.1 200.*?x-request-id: (\S+)", self.written, re.DOTALL | re.IGNORECASE)
        return found[1].decode() if found else ""

    async def json(self) -> Any:
        """Returns the whole body, decoded, or `None` if the connection was lost first."""
        line = await self.lines.get()
        return line and json.loads(line)

    def data_received(self, data: bytes) -> None:
        self._parser.feed_data(data)

    def on_header(self, name: bytes, value: bytes) -> None:
        self.headers[name.lower().decode()] = value.decode()
        if name.lower() == b"x-request-id":
            self.request_id = value.decode()

    def on_headers_complete(self) -> None:
        self.status = self._parser.get_status_code()

    def on_body(self, part: bytes) -> None:
        *lines, self._rest = (self._rest + part).split(b"\n")
        for line in lines:
            self.lines.put_nowait(line)

    def on_message_complete(self) -> None:
        self.lines.put_nowait(self._rest)
        self.close()

    def connection_lost(self, _: Exception | None) -> None:
        self.lines.put_nowait(None)

    def note_death_of_server(self) -> None:
        self.was_cut = bool(self._pipe and not self._pipe.other.is_closing())

    def stop_reading(self) -> None:
        if self._pipe:
            self._pipe.other.stall()

    def read_on(self) -> None:
        if self._pipe:
            self._pipe.other.flow()

    def hang_up(self, unread_s: float = 0.0) -> None:
        if self._pipe:
            self.has_hung_up |= not self._pipe.is_closing()
            self._pipe.close(unread_s)

    def close(self) -> None:
        if self._pipe:
            self._pipe.close()
