"""The front's connections to schedulers.

A reply is dozens of small reads, so they go from the socket to a callback, with no task in between.
"""

import asyncio
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import suppress
from random import Random
from ssl import SSLContext
from time import monotonic
from typing import Any, Protocol, cast
from urllib.parse import urlsplit

import httptools
import httpx2

from lanternfall.client.call import STOCK_TIMEOUTS_S
from lanternfall.client.driver import AsyncioDriver
from lanternfall.client.endpoints import ClientTimeouts, Endpoint, Endpoints
from lanternfall.client.probes import note_answer
from lanternfall.client.silence import SLOW_UPLOAD_S, Pulse
from lanternfall.client.state import ClientState
from lanternfall.client.wire import Sending, sending_of
from lanternfall.front.names import Name

_FIRST_FLIGHT_BYTES = 14_000  # TCP sends this much at once.
_FULL_FOR_S = 2.0  # After a slow upload has advanced. Uploads are looked at every second, or more often.
_TELL_S = 2.0
_IDLE_S = 4.0  # A draining scheduler waits longer than this for an idle connection's next request.


class Receiver(Protocol):
    def on_head(self, status: int, headers: dict[bytes, bytes]) -> None: ...

    def on_body(self, data: bytes) -> None: ...


class Upstream(asyncio.Protocol):
    """One connection to a scheduler. It carries one request at a time."""

    transport: asyncio.Transport

    def __init__(self, endpoint: Endpoint) -> None:
        self.endpoint = endpoint
        self.heard_s = self._sent_s = monotonic()
        self.pulse = Pulse()  # Its scheduler's, once that has named itself.
        self.is_reusable = False
        # It may take a read that is one whole chunk, in place of the parser, and returns whether it did.
        self.shortcut: Callable[[bytes], bool] | None = None
        self._is_between_chunks = False
        self._last_look: Sending | None = None  # At the upload, until it is answered.
        self._parser = httptools.HttpResponseParser(self)
        self._receiver: Receiver | None = None
        self._headers: dict[bytes, bytes] = {}
        self._ended: asyncio.Future[bool] = asyncio.Future()

    def exchange(self, request: list[bytes], receiver: Receiver | None) -> asyncio.Future[bool]:
        """The result says whether the whole response came."""
        self.heard_s = self._sent_s = monotonic()
        self._last_look = self._sending()
        self.is_reusable = False
        self._receiver = receiver
        self._ended = asyncio.Future()
        if self.transport.is_closing():
            self._end(is_whole=False)
        else:
            self.transport.writelines(request)
        return self._ended

    def silent_s(self, now_s: float) -> float:
        """An upload that advances is not silence."""
        if (before := self._last_look) and (sending := self._sending()):
            self._last_look = sending
            has_advanced = sending.acked_bytes > before.acked_bytes
            is_sent_at_once = before.is_all_acked and sending.is_all_acked
            if has_advanced and not (
                is_sent_at_once and sending.acked_bytes - before.acked_bytes < _FIRST_FLIGHT_BYTES
            ):
                self.heard_s = now_s
                if now_s - self._sent_s > SLOW_UPLOAD_S and not (is_sent_at_once or sending.is_peer_full):
                    self.endpoint.acked_s = now_s
        return now_s - self.heard_s

    def _sending(self) -> Sending | None:
        return None if self.transport.is_closing() else sending_of(self.transport.get_extra_info("socket"))

    def abandon(self) -> None:
        self._end(is_whole=False)
        self.transport.abort()

    def _end(self, *, is_whole: bool) -> None:
        self._receiver = self.shortcut = None
        if not self._ended.done():
            self._ended.set_result(is_whole)

    # What the event loop calls.

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        self.heard_s = self.endpoint.heard_s = self.pulse.heard_s = monotonic()
        if self._is_between_chunks and self.shortcut and self.shortcut(data):
            return
        try:
            self._is_between_chunks = False
            self._parser.feed_data(data)
            self._is_between_chunks &= data.endswith(b"\n\r\n")
        except httptools.HttpParserCallbackError:
            raise
        except (httptools.HttpParserError, httptools.HttpParserUpgrade):
            self.abandon()

    def connection_lost(self, exc: Exception | None) -> None:
        self._end(is_whole=False)
        del self._parser  # It points back here.

    # What the parser calls.

    def on_header(self, name: bytes, value: bytes) -> None:
        self._headers[name.lower()] = value

    def on_headers_complete(self) -> None:
        headers, self._headers, self._last_look = self._headers, {}, None
        if self._receiver and (status := self._parser.get_status_code()) >= 200:
            self._receiver.on_head(status, headers)

    def on_body(self, data: bytes) -> None:
        if self._receiver:
            self._receiver.on_body(data)

    def on_chunk_complete(self) -> None:
        self._is_between_chunks = True

    def on_message_complete(self) -> None:
        if self._parser.get_status_code() >= 200:
            self.is_reusable = self._parser.should_keep_alive()
            self._end(is_whole=True)


class Schedulers(AsyncioDriver):
    def __init__(self, tiers: Sequence[Sequence[str]], ssl: SSLContext, timeouts: ClientTimeouts) -> None:
        known = [[Endpoint(url, "", sends_early_heartbeats=True) for url in tier] for tier in tiers]
        self.endpoints = Endpoints(known, Random())
        super().__init__(ClientState(self.endpoints, timeouts))
        self.in_use = Counter[Endpoint]()  # Connections.
        self._ssl = ssl
        self._connect_took_s: dict[Endpoint, float] = {}
        self._names = {each: Name(urlsplit(each.url).hostname or "") for each in self.endpoints.all}
        self._idle: dict[Endpoint, list[Upstream]] = {
            each: [] for each in self.endpoints.all
        }  # Oldest first.
        self._telling: set[asyncio.Task[None]] = set()
        self._prober = httpx2.AsyncHTTPTransport(verify=ssl)

    def connect_limit_s(self, endpoint: Endpoint, left_s: float) -> float:
        """A slow path is given twice what its last connection took, if that leaves as long for another."""
        slow_s = min(2 * self._connect_took_s.get(endpoint, 0.0), STOCK_TIMEOUTS_S["connect"], left_s / 2)
        return max(2 * self.client.timeouts.admission_s, slow_s)

    async def connect(self, endpoint: Endpoint, within_s: float) -> Upstream:
        """Raises `OSError`."""
        idle = self._idle[endpoint]
        while idle:
            if not (upstream := idle.pop()).transport.is_closing():
                return upstream
        async with asyncio.timeout(within_s):
            addresses, began_s = await self._names[endpoint].addresses(), monotonic()
            upstream = await self._connect_to_any(endpoint, addresses)
        self._connect_took_s[endpoint] = took_s = monotonic() - began_s
        note_answer(endpoint, took_s)
        return upstream

    async def _connect_to_any(self, endpoint: Endpoint, addresses: list[str]) -> Upstream:
        for address in addresses[:-1]:
            with suppress(OSError):
                return await self._connect_to(endpoint, address)
        return await self._connect_to(endpoint, addresses[-1])

    async def _connect_to(self, endpoint: Endpoint, address: str) -> Upstream:
        url = urlsplit(endpoint.url)
        ssl, name, port = (self._ssl, url.hostname, 443) if url.scheme == "https" else (None, None, 80)
        _, upstream = await asyncio.get_running_loop().create_connection(
            lambda: Upstream(endpoint), address, url.port or port, ssl=ssl, server_hostname=name
        )
        return upstream

    def tell(self, endpoint: Endpoint, request: bytes) -> None:
        """Sends a request once, whose answer nobody needs."""

        async def send() -> None:
            with suppress(OSError):
                upstream = await self.connect(endpoint, _TELL_S)
                try:
                    await asyncio.wait([upstream.exchange([request], None)], timeout=_TELL_S)
                finally:
                    self.release(upstream)

        self._telling.add(task := asyncio.create_task(send()))
        task.add_done_callback(self._telling.discard)

    def release(self, upstream: Upstream) -> None:
        if upstream.is_reusable and not upstream.transport.is_closing():
            upstream.transport.resume_reading()
            self._idle[upstream.endpoint].append(upstream)
        else:
            upstream.abandon()

    def is_any_quiet(self, now_s: float) -> bool:
        return any(count and not endpoint.is_flowing(now_s) for endpoint, count in self.in_use.items())

    def is_link_full(self, now_s: float) -> bool:
        return any(now_s - each.acked_s < _FULL_FOR_S for each in self.endpoints.all)

    def sweep(self, now_s: float) -> None:
        self.probe_the_ejected()
        for idle in self._idle.values():
            while idle and now_s - idle[0].heard_s > _IDLE_S:
                idle.pop(0).transport.close()

    async def aclose(self) -> None:
        await asyncio.gather(*self._probes.values(), *self._telling)
        await self._prober.aclose()
        for idle in self._idle.values():
            while idle:
                idle.pop().transport.close()

    async def _fetch(self, endpoint: Endpoint, probe: httpx2.Request) -> httpx2.Response:
        async def use_address(event: str, info: dict[str, Any]) -> None:
            if event.endswith("connect_tcp.started"):
                info["host"] = addresses[0]

        try:
            addresses = await asyncio.wait_for(self._names[endpoint].addresses(), endpoint.probe_timeout_s)
        except TimeoutError:
            raise httpx2.ConnectTimeout("its name is still being looked up") from None
        probe.extensions["trace"] = use_address
        while addresses[1:]:
            with suppress(httpx2.ConnectError):
                return await self._read(probe)
            addresses = addresses[1:]
        return await self._read(probe)

    async def _read(self, probe: httpx2.Request) -> httpx2.Response:
        await (response := await self._prober.handle_async_request(probe)).aread()
        return response
