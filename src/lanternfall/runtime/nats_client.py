"""nats-py's client, with a greeting, and mended where a connection that has just broken surprises it."""

import asyncio
import math
import socket
import sys
import time
from collections.abc import Coroutine, Iterator
from contextlib import contextmanager
from typing import Any

from nats.aio.client import Client
from nats.aio.msg import Msg
from nats.errors import TimeoutError as NatsTimeoutError

_SILENCE_S, _POLL_S, _LONGEST_S = 2.0, 0.1, 3600.0
_SO_MAX_PACING_RATE = 47


class NatsClient(Client):
    greeting = b""  # Only for a pacer.
    _heard_at_s = -math.inf  # Through a pacer: when any byte last came.
    _calls_bytes_per_s, _sent_by_s = math.inf, -math.inf
    _late_answers = 0

    @property
    def server_name(self) -> str:
        return str(self._server_info.get("server_name", ""))

    @property
    def server_id(self) -> str:
        return str(self._server_info.get("server_id", ""))

    @property
    def is_held_by_pace(self) -> bool:
        """Whether a large call is still leaving, or an answer is late while bytes keep coming."""
        return time.monotonic() < self._sent_by_s or self._late_answers > 0

    def pace_calls(self, bytes_per_s: int) -> None:
        """Only Linux can. 0 is no limit."""
        if bytes_per_s and sys.platform == "linux":
            self._calls_bytes_per_s = rate = min(bytes_per_s, 2**31 - 1)
            sock = self._transport._io_writer.get_extra_info("socket")  # type: ignore[union-attr]
            sock.setsockopt(socket.SOL_SOCKET, _SO_MAX_PACING_RATE, rate)

    async def request(
        self,
        subject: str,
        payload: bytes = b"",
        timeout: float = 0.5,
        old_style: bool = False,
        headers: dict[str, Any] | None = None,
    ) -> Msg:
        if not self.greeting:
            return await super().request(subject, payload, timeout, old_style, headers)
        self._sent_by_s = max(self._sent_by_s, time.monotonic()) + len(payload) / self._calls_bytes_per_s
        return await self.await_answer(super().request(subject, payload, _LONGEST_S, False, headers), timeout)

    async def await_answer(self, waiting: Coroutine[Any, Any, Msg], within_s: float) -> Msg:
        """The time is the server's. What it has sent by then is waited for, so long as a pacer keeps sending."""
        if not self.greeting:
            return await asyncio.wait_for(waiting, within_s)
        within_s += max(self._sent_by_s - time.monotonic(), 0)
        answer = asyncio.create_task(waiting)
        # If its reply has just come, it ignores a cancellation, and may fail with nobody waiting for it.
        answer.add_done_callback(lambda task: task.cancelled() or task.exception())
        try:
            if not (await asyncio.wait([answer], timeout=within_s))[0] and self._is_hearing():
                await self._await_what_was_sent(answer)
            if not answer.done():
                raise NatsTimeoutError
            return answer.result()
        finally:
            answer.cancel()

    async def _await_what_was_sent(self, answer: asyncio.Task[Msg]) -> None:
        self._late_answers += 1
        try:
            await self._send_ping(pong := asyncio.Future[Any]())
            while not (answer.done() or pong.done()) and self._is_hearing():
                await asyncio.wait([answer, pong], timeout=_POLL_S, return_when=asyncio.FIRST_COMPLETED)
        finally:
            self._late_answers -= 1
        await asyncio.wait([answer], timeout=_POLL_S)  # It passes through a queue, which a pong does not.

    def _is_hearing(self) -> bool:
        return self.is_connected and time.monotonic() < self._heard_at_s + _SILENCE_S

    def _note_arrivals(self) -> None:
        """Any byte is a sign of life, since a pong may wait long behind a large answer."""
        parse = self._ps.parse

        async def note_and_parse(data: bytes = b"") -> None:
            self._heard_at_s, self._pings_outstanding = time.monotonic(), 0
            await parse(data)

        self._ps.parse = note_and_parse  # type: ignore[method-assign]

    async def _process_connect_init(self) -> None:
        """nats-py has no way to speak before the server does, and a relay admits only a caller that does."""
        with _closed_as_os_error():
            if self.greeting and self._transport:
                self._transport.write(self.greeting)
                self._note_arrivals()
            await super()._process_connect_init()

    async def _flush_pending(self, force_flush: bool = False) -> Any:
        with _closed_as_os_error():
            return await super()._flush_pending(force_flush)

    async def _send_ping(self, future: asyncio.Future[Any] | None = None) -> None:
        if time.monotonic() + _SILENCE_S < self._sent_by_s:  # It will wait behind a large call.
            self._pings_outstanding = 0
        with _closed_as_os_error():
            await super()._send_ping(future)

    async def _close(self, status: int, do_cbs: bool = True) -> None:
        """nats-py first sends what is pending. If the server has hung up, that fails, and nothing is closed."""
        try:
            await super()._close(status, do_cbs)
        except (RuntimeError, OSError):
            self._status, self._pending, self._pending_data_size = Client.DISCONNECTED, [], 0
            await super()._close(status, do_cbs)
        finally:  # If it is cancelled part-way, it would leave the socket open.
            if self._transport is not None:
                self._transport.close()  # type: ignore[no-untyped-call]
            for subscription in self._subs.values():
                subscription._stop_processing()
            for answer in [each for each in self._resp_map.values() if not each.done()]:
                answer.set_exception(ConnectionResetError())
                answer.exception()  # Nobody waits for it if its call could not be sent.


@contextmanager
def _closed_as_os_error() -> Iterator[None]:
    """uvloop raises `RuntimeError` for a write to a closed transport, which callers would take for a bug."""
    try:
        yield
    except RuntimeError as error:
        raise ConnectionResetError(str(error)) from None
