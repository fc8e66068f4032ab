"""The blocking and the asyncio transport. `SdkCall` decides everything, and these only wait in their own ways.

Any exception from the layers below counts as a broken connection. They promise `TransportError`, but a peer that
dies at the wrong moment gets others through: under uvloop, an `AttributeError` if it is just after connecting.
"""

import asyncio
import atexit
import math
import random
import socket
import threading
from abc import abstractmethod
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Mapping, Sequence
from concurrent import futures
from contextlib import aclosing, closing, contextmanager, suppress
from dataclasses import dataclass, replace
from functools import partial
from time import monotonic, sleep
from typing import TYPE_CHECKING, Any
from weakref import WeakSet, WeakValueDictionary

import httpx2

from lanternfall.client.driver import AsyncioDriver, BlockingDriver, Driver, run_blocking
from lanternfall.client.endpoints import (
    ANY_OTHER,
    HINT_LASTS_S,
    MAX_MOVES_IN_FLIGHT,
    PAUSE_TICK_S,
    ClientTimeouts,
    Endpoint,
    Endpoints,
    Hint,
)
from lanternfall.client.events import error_event
from lanternfall.client.names import SlowNames, connect_by_the_deadline, looking_up_first
from lanternfall.client.probes import probe_request
from lanternfall.client.requests import STOP_PATH
from lanternfall.client.sdk_call import PIECE_BYTES, SdkCall, last_tries
from lanternfall.client.state import ClientState
from lanternfall.client.wire import Wire, tapped, tapped_async, unwatched, watching

if TYPE_CHECKING:
    from openai import AsyncOpenAI, OpenAI

Urls = Sequence[str] | Mapping[str, Sequence[str]]
_Read = Callable[[], Awaitable[bytes]]  # Gives a response's next bytes, or none at its end.

_LIMITS = httpx2.Limits(max_connections=None, max_keepalive_connections=100)
_REQUESTS_PER_POOL = 16
_SECOND_LOOK_S = 0.02
_RETRY_SLACK_S, _FAREWELLS_S = 0.5, 2.0
_TICKING_S = 30.0  # After the last request or probe was sent.


class _Transport(Driver[Any]):
    def __init__(self, urls: Urls, timeouts: ClientTimeouts | None) -> None:
        super().__init__(ClientState(Endpoints.of(urls, random.Random()), timeouts or ClientTimeouts()))
        self.moves = threading.Semaphore(MAX_MOVES_IN_FLIGHT)
        # The latest try of each call that has had no farewell, by the identity of its `tries`.
        self._calls = WeakValueDictionary[int, SdkCall]()

    async def _handle(self, request: httpx2.Request) -> httpx2.Response:
        self.probe_the_ejected()
        earlier, call = last_tries(), SdkCall(request, self.client)
        self._calls[id(call.tries)] = call
        if (given_up := self._calls.get(id(earlier))) and given_up.has_failed:  # The SDK did not retry it.
            await self.say_farewell(given_up)
        try:
            return await self._answer_whole_or_stream(call)
        except httpx2.TransportError as error:
            return call.after_failure(error)

    async def _answer_whole_or_stream(self, call: SdkCall) -> httpx2.Response:
        with self.noting_failure(call):
            response = await self.answer(call)
            if not call.begun:
                return response
            events = _Events(self, call, response)
            if call.ask.is_streamed:
                return call.stream_of(events)
            try:
                return call.whole_of(await _read_all(events.next))
            finally:
                await events.aclose()

    @contextmanager
    def noting_failure(self, call: SdkCall) -> Iterator[None]:
        """The SDK may try again, which resumes the reply. So its farewell waits until that would have begun."""
        try:
            yield
        except httpx2.TransportError:
            if call.begun and not call.has_failed:
                call.has_failed = True
                self._call_later(
                    call.tries.backoff_s + _RETRY_SLACK_S, lambda: self._start(self.say_farewell(call))
                )
            raise

    def _say_all_farewells(self) -> list[Any]:
        calls = [call for each in self._calls.valuerefs() if (call := each()) and call.farewells()]
        return [self._start(self.say_farewell(call)) for call in calls]

    @abstractmethod
    def _call_later(self, seconds: float, callback: Callable[[], Any]) -> None: ...

    async def answer(self, call: SdkCall) -> httpx2.Response:
        return await self.reach(call, partial(self._try, call)) or call.no_answer()

    async def _try(self, call: SdkCall, endpoint: Endpoint) -> httpx2.Response | None:
        request, wire = call.next_request(endpoint), call.wire_to(endpoint, self.probe)
        if len(request.content) > PIECE_BYTES:
            request.stream = _Upload(call, request.content, wire)
        with watching(wire):
            response = await self._send(call, request)
        if call.takes(response):
            return response
        await self.close_response(response)
        return None

    async def say_farewell(self, call: SdkCall) -> bool:
        """It waits for the answer, since the next call may need this one's place under `max_streams`."""
        farewells = call.farewells() if self._calls.get(id(call.tries)) is call else []
        requests = []
        for endpoint, headers in farewells:
            self._calls.pop(id(call.tries), None)
            request = probe_request(endpoint, STOP_PATH)
            request.method = "DELETE"
            request.headers.update({name: value for name, value in headers.items() if name != b"host"})
            request.headers["connection"] = "close"  # Its client may have been closed already.
            requests.append((endpoint, request))
        if requests:
            await self._send_to_the_end(requests)
        return bool(requests)

    async def _send_to_the_end(self, requests: list[tuple[Endpoint, httpx2.Request]]) -> None:
        with suppress(Exception):
            for endpoint, request in requests:
                await self._fetch(endpoint, request)

    @abstractmethod
    async def _send(self, call: SdkCall, request: httpx2.Request) -> httpx2.Response:
        """An answer that is not streamed is read as part of its try, so that a break in it leads to another."""

    @abstractmethod
    def reader(self, call: SdkCall, response: httpx2.Response) -> _Read: ...

    @abstractmethod
    async def close_response(self, response: httpx2.Response) -> None: ...


class ResumingTransport(_Transport, BlockingDriver, httpx2.BaseTransport):
    """For `OpenAI(http_client=httpx2.Client(transport=...))`. `inner` is where TLS settings go."""

    def __init__(
        self, urls: Urls, timeouts: ClientTimeouts | None = None, inner: httpx2.BaseTransport | None = None
    ) -> None:
        super().__init__(urls, timeouts)
        self._inner = inner or httpx2.HTTPTransport(limits=_LIMITS)
        self._connects_in_time = connect_by_the_deadline(self._inner)

    def handle_request(self, request: httpx2.Request) -> httpx2.Response:
        request.read()
        return run_blocking(self._handle(request))

    def close(self) -> None:
        self.client.is_closed = True
        futures.wait(self._say_all_farewells(), _FAREWELLS_S)
        self._inner.close()

    def say_owed_farewells(self) -> None:
        """For a program that is exiting, when no thread can start."""
        until_s = monotonic() + _FAREWELLS_S
        for call in list(self._calls.values()):
            if call.has_failed and monotonic() < until_s:
                run_blocking(self.say_farewell(call))

    def _call_later(self, seconds: float, callback: Callable[[], Any]) -> None:
        _owing.add(self)
        timer = threading.Timer(seconds, callback)
        timer.daemon = True
        timer.start()

    async def _send(self, call: SdkCall, request: httpx2.Request) -> httpx2.Response:
        tapped(request)
        response = self._inner.handle_request(
            request if self._connects_in_time else looking_up_first(request)
        )
        if _is_whole_answer(response) and isinstance(body := response.stream, httpx2.SyncByteStream):
            with closing(body):
                response.stream = httpx2.ByteStream(b"".join(body))
        return response

    async def _fetch(self, endpoint: Endpoint, probe: httpx2.Request) -> httpx2.Response:
        (response := self._inner.handle_request(tapped(probe))).read()
        return response

    def reader(self, call: SdkCall, response: httpx2.Response) -> _Read:
        """A blocking read cannot be shortened once the body has begun, so a timer cuts the last one off."""

        def cut_off() -> None:
            with suppress(Exception):
                response.extensions["network_stream"].get_extra_info("socket").shutdown(socket.SHUT_RDWR)

        async def read() -> bytes:
            if (left_s := call.wait_s) > call.silence_s or call.sieve.is_over:
                with watching(Wire(lambda: math.inf, waits=call.waits_for_events)):
                    return next(chunks, b"")
            (timer := threading.Timer(left_s, cut_off)).start()
            try:
                return next(chunks, b"")
            finally:
                timer.cancel()

        chunks = response.iter_bytes()
        return read

    async def close_response(self, response: httpx2.Response) -> None:
        with suppress(Exception):
            response.close()


_owing = WeakSet[ResumingTransport]()


@atexit.register
def _say_owed_farewells() -> None:
    for transport in list(_owing):
        transport.say_owed_farewells()


class AsyncResumingTransport(_Transport, AsyncioDriver, httpx2.AsyncBaseTransport):
    """For `AsyncOpenAI(http_client=httpx2.AsyncClient(transport=...))`. For TLS settings, give `AsyncPools`."""

    def __init__(
        self,
        urls: Urls,
        timeouts: ClientTimeouts | None = None,
        inner: httpx2.AsyncBaseTransport | None = None,
    ) -> None:
        super().__init__(urls, timeouts)
        self._inner, self._names = inner or AsyncPools(), SlowNames()
        self._ticking_until_s = 0.0
        self._farewells: set[asyncio.Task[None]] = set()
        self._waiting: set[asyncio.Task[None]] = set()

    async def handle_async_request(self, request: httpx2.Request) -> httpx2.Response:
        await request.aread()
        return await self._handle(request)

    async def aclose(self) -> None:
        self.client.is_closed = True
        await asyncio.gather(*self._say_all_farewells(), *self._farewells)
        self._ticking_until_s = 0.0
        for task in (*self._probes.values(), *self._waiting):
            task.cancel()
        self._names.close()
        await self._inner.aclose()

    async def _send(self, call: SdkCall, request: httpx2.Request) -> httpx2.Response:
        is_timed = len(request.content) > PIECE_BYTES and call.left_s < math.inf
        async with asyncio.timeout(call.left_s if is_timed else None):
            response = await self._exchange(request)
            if _is_whole_answer(response) and isinstance(body := response.stream, httpx2.AsyncByteStream):
                async with aclosing(body):
                    response.stream = httpx2.ByteStream(b"".join([data async for data in body]))
        return response

    async def _fetch(self, endpoint: Endpoint, probe: httpx2.Request) -> httpx2.Response:
        await (response := await self._exchange(probe)).aread()
        return response

    async def _send_to_the_end(self, requests: list[tuple[Endpoint, httpx2.Request]]) -> None:
        """A caller that is being cancelled does not wait. The task outlasts the cancellation that ends a loop."""

        async def fetch() -> None:
            until_s = asyncio.get_running_loop().time() + _FAREWELLS_S
            for _ in range(2):
                with suppress(asyncio.CancelledError, TimeoutError):
                    async with asyncio.timeout_at(until_s):
                        await _Transport._send_to_the_end(self, requests)
                    return

        self._farewells.add(task := asyncio.create_task(fetch(), context=unwatched()))
        task.add_done_callback(self._farewells.discard)
        if not ((caller := asyncio.current_task()) and caller.cancelling()):
            await asyncio.shield(task)

    def _call_later(self, seconds: float, callback: Callable[[], Any]) -> None:
        """Or as soon as its client is closed or its loop ends."""

        async def wait() -> None:
            with suppress(asyncio.CancelledError):
                await asyncio.sleep(seconds)
            await callback()

        self._waiting.add(task := asyncio.create_task(wait(), context=unwatched()))
        task.add_done_callback(self._waiting.discard)

    async def _exchange(self, request: httpx2.Request) -> httpx2.Response:
        """An event loop that wakes late runs its timeouts before it has read what came meanwhile."""
        is_ticking, self._ticking_until_s = self.pauses.due_s < math.inf, monotonic() + _TICKING_S
        if not is_ticking:
            self._tick()
        return await self._inner.handle_async_request(self._names.spared(tapped_async(request)))

    def _tick(self) -> None:
        self.pauses.tick(monotonic())
        if monotonic() < self._ticking_until_s:
            asyncio.get_running_loop().call_later(PAUSE_TICK_S, self._tick)
        else:
            self.pauses.due_s = math.inf

    def reader(self, call: SdkCall, response: httpx2.Response) -> _Read:
        """Silence is judged in two steps. If this process was paused, what came meanwhile is read between them."""

        next_look: asyncio.TimerHandle

        def look_later(waits: Iterator[float], timeout: asyncio.Timeout) -> None:
            nonlocal next_look
            if (wait_s := next(waits, None)) is None:
                timeout.reschedule(loop.time() + _SECOND_LOOK_S)
            else:
                next_look = loop.call_later(wait_s, look_later, waits, timeout)

        async def read() -> bytes:
            wait_s = call.silence_s if call.sieve.is_over else min(call.silence_s, call.wait_s)
            async with asyncio.timeout(None) as timeout:
                look_later(call.waits_for_events(wait_s - _SECOND_LOOK_S), timeout)
                try:
                    return await anext(chunks, b"")
                finally:
                    next_look.cancel()

        loop, chunks = asyncio.get_running_loop(), response.aiter_bytes()
        call.limits_s.pop("read", None)  # The library need not time reads as well.
        return read

    async def close_response(self, response: httpx2.Response) -> None:
        with suppress(Exception):
            await response.aclose()


class AsyncPools(httpx2.AsyncBaseTransport):
    """As many small connection pools as are needed. `options` go to each `httpx2.AsyncHTTPTransport`.

    One pool walks all of its connections whenever a request begins or ends, which for thousands of streams that
    break together takes minutes.
    """

    def __init__(self, **options: Any) -> None:
        limits = httpx2.Limits(max_connections=None, max_keepalive_connections=_REQUESTS_PER_POOL)
        self._options: dict[str, Any] = {"verify": httpx2.create_ssl_context(), "limits": limits} | options
        self._pools: list[httpx2.AsyncHTTPTransport] = []
        self._vacancies: list[
            httpx2.AsyncHTTPTransport
        ] = []  # Each pool, once for each request it has room for.

    async def handle_async_request(self, request: httpx2.Request) -> httpx2.Response:
        if not self._vacancies:
            self._pools.append(httpx2.AsyncHTTPTransport(**self._options))
            self._vacancies += [self._pools[-1]] * _REQUESTS_PER_POOL
        pool = self._vacancies.pop()
        try:
            response = await pool.handle_async_request(request)
        except BaseException:
            self._vacancies.append(pool)
            raise
        assert isinstance(response.stream, httpx2.AsyncByteStream)
        response.stream = _PooledBody(response.stream, lambda: self._vacancies.append(pool))
        return response

    async def aclose(self) -> None:
        for pool in self._pools:
            await pool.aclose()


@dataclass
class _PooledBody(httpx2.AsyncByteStream):
    body: httpx2.AsyncByteStream
    on_closed: Callable[[], None]

    def __aiter__(self) -> AsyncIterator[bytes]:
        return aiter(self.body)

    async def aclose(self) -> None:
        self.on_closed()
        await self.body.aclose()


def connect(urls: Urls, api_key: str, timeouts: ClientTimeouts | None = None, **options: Any) -> "OpenAI":
    """An ordinary SDK client that resumes by itself. `options` go to `OpenAI`."""
    from openai import OpenAI  # It is slow to import, and the load generators need only `endpoints`.

    http = httpx2.Client(transport=ResumingTransport(urls, timeouts))
    return OpenAI(base_url=_base_url(urls), api_key=api_key, http_client=http, **options)


def connect_async(
    urls: Urls, api_key: str, timeouts: ClientTimeouts | None = None, **options: Any
) -> "AsyncOpenAI":
    from openai import AsyncOpenAI

    http = httpx2.AsyncClient(transport=AsyncResumingTransport(urls, timeouts))
    return AsyncOpenAI(base_url=_base_url(urls), api_key=api_key, http_client=http, **options)


@dataclass
class _Upload(httpx2.SyncByteStream, httpx2.AsyncByteStream):
    call: SdkCall
    body: bytes
    wire: Wire

    def __iter__(self) -> Iterator[bytes]:
        for step in self.call.in_pieces(self.body, self.wire):
            if isinstance(step, bytes):
                yield step
            else:
                sleep(step)

    async def __aiter__(self) -> AsyncIterator[bytes]:
        for step in self.call.in_pieces(self.body, self.wire):
            if isinstance(step, bytes):
                yield step
            else:
                await asyncio.sleep(step)


class _Events(httpx2.SyncByteStream, httpx2.AsyncByteStream):
    """The events of a call that has had its `200`, over however many connections."""

    def __init__(self, transport: _Transport, call: SdkCall, response: httpx2.Response) -> None:
        self._transport, self._call, self._response = transport, call, response
        self._read = transport.reader(call, response)
        self._has_ended = False

    def __iter__(self) -> Iterator[bytes]:
        while events := run_blocking(self.next()):
            yield events

    async def __aiter__(self) -> AsyncIterator[bytes]:
        while events := await self.next():
            yield events

    def close(self) -> None:
        run_blocking(self.aclose())

    async def aclose(self) -> None:
        """The application may close the stream from another thread. Its reader then raises."""
        is_left = not (self._call.is_closed or self._has_ended or self._call.has_failed)
        self._call.is_closed = True
        try:
            await self._transport.close_response(self._response)
        finally:
            if is_left:
                await self._transport.say_farewell(self._call)

    async def next(self) -> bytes:
        with self._transport.noting_failure(self._call):
            return await self._next()

    async def _next(self) -> bytes:
        transport, call = self._transport, self._call
        while not self._has_ended:
            if (status := self._response.status_code) != 200:
                self._has_ended = True
                return error_event(status, await _read_all(self._until_broken))
            if call.hint and await self._follows(call.hint):
                continue
            if not (data := await self._until_broken()):
                await transport.close_response(self._response)
                self._has_ended = call.sieve.is_over
                if not self._has_ended:
                    await transport.move_on(call)
                    await self._resume()
            elif events := call.sift(data):
                return events
        return b""

    async def _until_broken(self) -> bytes:
        try:
            return await self._read() if self._call.reads_on else b""
        except Exception as error:
            self._call.fell_silent = isinstance(error, TimeoutError | httpx2.TimeoutException)
            return b""

    async def _resume(self) -> None:
        self._response = await self._transport.answer(self._call)
        self._read = self._transport.reader(self._call, self._response)

    async def _follows(self, hint: Hint) -> bool:
        """A stream that still flows leaves a slow scheduler in its turn. Meanwhile it reads on."""
        transport, call, now_s = self._transport, self._call, monotonic()
        if needs_turn := hint.move_to == ANY_OTHER:
            if now_s - hint.given_s > HINT_LASTS_S or not transport.client.endpoints.is_worth_leaving(
                hint.giver
            ):
                call.hint = None
            if not (call.hint and transport.moves.acquire(blocking=False)):
                return False
        try:
            call.hint = replace(hint, given_s=now_s)
            if has_moved := call.follow_hint(await transport.search(call)):
                await transport.close_response(self._response)
                await self._resume()
            return has_moved
        finally:
            if needs_turn:
                transport.moves.release()


async def _read_all(read: _Read) -> bytes:
    parts = []
    while part := await read():
        parts.append(part)
    return b"".join(parts)


def _is_whole_answer(response: httpx2.Response) -> bool:
    return response.status_code in (200, 400, 503) and "json" in response.headers.get("content-type", "")


def _base_url(urls: Urls) -> httpx2.URL:
    return httpx2.URL(Endpoints.of(urls, random.Random()).all[0].url).join("/v1")
