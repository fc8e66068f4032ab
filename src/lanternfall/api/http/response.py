"""Frames a response that is written piece by piece, for clients of HTTP/1.1 and of HTTP/1.0."""

import asyncio
from abc import ABC, abstractmethod
from http import HTTPStatus
from typing import Protocol

from lanternfall.api.http.request import HttpRequest
from lanternfall.api.http.sockets import reset_on_close

# A comment, torn inside a character. A proxy that can only close passes a break on as a clean end. OpenAI's Python
# SDK takes it for one, unless it cannot decode the last line. Other clients get none: some decode each read alone.
_TEAR, _MEND = b":\xc2", b"\xb7\n"

STATUS_LINES = {s.value: b"HTTP/1.1 %d %b\r\n" % (s.value, s.phrase.encode()) for s in HTTPStatus}
_JSON_AT_ONCE = b"Content-Type: application/json\r\nX-Accel-Buffering: no\r\n"


def _mend_for(request: HttpRequest) -> bytes:
    """What completes a torn comment, or nothing if this HTTP/1.0 request's stream is not to be torn.

    A blank line keeps the comment apart from the next event, for a gateway that skips whatever begins as one.
    After an event id, though, the SDK would take that for an empty event.
    """
    headers = request.headers
    if b"OpenAI/Python" not in headers.get(b"user-agent", b""):
        return b""
    if b"x-resumable" in headers or b"x-resumable-whole" in headers:
        return b""
    return _MEND if b"last-event-id" in headers else _MEND + b"\n"


class Responder(Protocol):
    """Whoever owes the current response, if it is not given at once."""

    def on_flow(self) -> None:
        """`HttpConnection.congested` has changed. Called from inside a write when it becomes true."""

    def on_disconnect(self) -> None: ...


class ResponseWriter(ABC):
    """The half of a connection that writes streams of events, and replies that keep a proxy waiting."""

    transport: asyncio.Transport

    def __init__(self, instance: bytes) -> None:
        """`instance` tells a client which of its streams share a server, even behind a proxy."""
        self._instance = instance
        self.chunked = True
        self._is_torn = False
        self._is_padded = False
        self._mend = b""

    @abstractmethod
    def _head(self, status: int, request_id: str, headers: bytes) -> bytes: ...

    @abstractmethod
    def _write(self, data: bytes) -> None: ...

    @abstractmethod
    def _finish(self) -> None: ...

    def _frame_for(self, request: HttpRequest) -> None:
        self.chunked = request.chunked
        self._mend = b"" if request.chunked else _mend_for(request)

    def pad(self, request_id: str, headers: bytes) -> None:
        """Keeps a proxy that speaks HTTP/1.0 waiting for a JSON reply, with a `200` and then spaces."""
        head = b"" if self._is_padded else self._head(200, request_id, headers + _JSON_AT_ONCE)
        if head:
            reset_on_close(self.transport)
        self._is_padded = True
        self._write(head + b" ")

    def _end_padded(self, status: int, body: bytes) -> None:
        """It is too late for another status, so an error is a broken reply, which is not JSON either."""
        if status == 200:
            self.end_events(body)
        else:
            self._write(b"HTTP %d %b" % (status, body))
            self.transport.abort()

    def begin_events(self, request_id: str, headers: bytes, data: bytes) -> None:
        headers += b"Content-Type: text/event-stream\r\nCache-Control: no-cache\r\nX-Accel-Buffering: no\r\n"
        headers += b"X-Lanternfall-Instance: %b\r\n" % self._instance
        head = self._head(200, request_id, headers + b"Transfer-Encoding: chunked\r\n" * self.chunked)
        if not self.chunked:
            reset_on_close(self.transport)
        if data or self._mend:
            self.send(data, head)
        else:
            self._write(head)

    def send(self, data: bytes, head: bytes = b"") -> None:
        if self._mend:
            data, self._is_torn = self._mend * self._is_torn + data + _TEAR, True
        self._write(b"%b%x\r\n%b\r\n" % (head, len(data), data) if self.chunked else head + data)

    def end_events(self, data: bytes) -> None:
        self._write(
            b"%x\r\n%b\r\n0\r\n\r\n" % (len(data), data)
            if self.chunked
            else self._mend * self._is_torn + data
        )
        if not (self.chunked or self.transport.get_write_buffer_size()):
            reset_on_close(self.transport, False)  # The kernel has the ending, which a reset would discard.
        self._finish()
