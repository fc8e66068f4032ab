"""nats-py's client, with a greeting, and mended where a connection that has just broken surprises it."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from nats.aio.client import Client


class NatsClient(Client):
    greeting = b""

    async def _process_connect_init(self) -> None:
        """nats-py has no way to speak before the server does, and a relay admits only a caller that does."""
        with _closed_as_os_error():
            if self.greeting and self._transport:
                self._transport.write(self.greeting)
            await super()._process_connect_init()

    async def _flush_pending(self, force_flush: bool = False) -> Any:
        with _closed_as_os_error():
            return await super()._flush_pending(force_flush)

    async def _send_ping(self, future: asyncio.Future[Any] | None = None) -> None:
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


@contextmanager
def _closed_as_os_error() -> Iterator[None]:
    """uvloop raises `RuntimeError` for a write to a closed transport, which callers would take for a bug."""
    try:
        yield
    except RuntimeError as error:
        raise ConnectionResetError(str(error)) from None
