"""The blocking and the asyncio transport. `Journey` decides everything, and these only wait in their own ways.

Any exception from the layers below counts as a broken connection. They promise `TransportError`, but a peer that
dies at the wrong moment gets others through: under uvloop, an `AttributeError` if it is just after connecting.
"""

import asyncio
import math
import random
import socket
import threading
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Iterator, Mapping, Sequence
from concurrent import futures
from contextlib import aclosing, closing, contextmanager, suppress
from dataclasses import dataclass
from time import monotonic, sleep
from typing import TYPE_CHECKING, Any

import httpx2

from lanternfall.client.call import PIECE_BYTES, Journey
from lanternfall.client.endpoints import (
    MAX_MOVES_IN_FLIGHT,
    MAX_RESUMES_IN_FLIGHT,
    PAUSE_TICK_S,
    ClientTimeouts,
    Endpoint,
    Endpoints,
    PauseDetector,
    finish_search,
    take_turn_within,
)
from lanternfall.client.events import error_event
from lanternfall.client.names import SlowNames, connect_by_the_deadline, looking_up_first
from lanternfall.client.probes import note_failed_probe, note_probe, probe_request
from lanternfall.client.state import ClientState
from lanternfall.client.wire import Wire, tapped, tapped_async, unwatched, watching

if TYPE_CHECKING:
    from openai import AsyncOpenAI, OpenAI

Urls = Sequence[str] | Mapping[str, Sequence[str]]

_LIMITS = httpx2.Limits(max_connections=None, max_keepalive_connections=100)
_REQUESTS_PER_POOL = 16
_SECOND_LOOK_S = 0.02
_PROBES_WHILE_PAUSED = 3  # One that failed would send all who wait for it round again.
_TICKING_S = 30.0  # After the last request or probe was sent.


class ResumingTransport(httpx2.BaseTransport):
    """For `OpenAI(http_client=httpx2.Client(transport=...))`. `inner` is where TLS settings go."""

    def __init__(
        self, urls: Urls, timeouts: ClientTimeouts | None = None, inner: httpx2.BaseTransport | None = None
    ) -> None:
        self._endpoints, self._timeouts = Endpoints.of(urls, random.Random()), timeouts or ClientTimeouts()
        self._inner = inner or httpx2.HTTPTransport(limits=_LIMITS)
        self._connects_in_time = connect_by_the_deadline(self._inner)
        self._probes: dict[Endpoint, futures.Future[bool]] = {}  # Requests that fail together share them.
        self.moves, self._state = threading.Semaphore(MAX_MOVES_IN_FLIGHT), ClientState()
        self._turns = {each: threading.Semaphore(MAX_RESUMES_IN_FLIGHT) for each in self._endpoints.all}

    def handle_request(self, request: httpx2.Request) -> httpx2.Response:
        request.read()
        for endpoint in self._endpoints.due_for_probe(monotonic()):
            self._probe(endpoint)
        journey = Journey(request, self._endpoints, self._timeouts, self._state)
        with journey.forbidding_a_late_retry():
            response = self.reach(journey)
            if not journey.begun:
                return response
            events = _Events(self, journey, response)
            if journey.streamed:
                return journey.stream_of(events)
            with closing(events):
                return journey.whole_of(b"".join(events))

    def reach(self, journey: Journey) -> httpx2.Response:
        while journey.may_try():
            if journey.endpoint is None:
                journey.endpoint = self.search(journey)
                if journey.endpoint is None:
                    sleep(journey.move_on())
                continue
            try:
                response = self._send(journey, journey.endpoint)
            except Exception as error:
                sleep(journey.move_on(error))
                continue
            if response is None:
                journey.endpoint = None
                continue
            if journey.takes(response):
                return response
            _close(response)
            if journey.hint:
                journey.follow_hint(self.search(journey))
            else:
                sleep(journey.move_on())
        return journey.no_answer()

    def _send(self, journey: Journey, endpoint: Endpoint) -> httpx2.Response | None:
        """None if that scheduler failed another request while this one waited for its turn."""
        turns, queued_s = self._turns[endpoint], monotonic()
        has_turn = journey.begun and turns.acquire(timeout=journey.turn_wait_s)
        try:
            if not journey.may_send(has_turn) or endpoint.failed_s > queued_s:
                return None
            request, wire = tapped(journey.next_request(endpoint)), journey.wire_to(endpoint, self._probe)
            if not self._connects_in_time:
                request = looking_up_first(request)
            if len(request.content) > PIECE_BYTES:
                request.stream = _Upload(journey, request.content, wire)
            with watching(wire):
                return _with_body(self._inner.handle_request(request))
        finally:
            if has_turn:
                turns.release()

    def close(self) -> None:
        self._state.is_closed = True
        self._inner.close()

    def search(self, journey: Journey) -> Endpoint | None:
        search = journey.search(self._probe)
        while (wait_s := search.advance(monotonic())) is not None:
            futures.wait(search.pending, wait_s, futures.FIRST_COMPLETED)
        return search.found

    def _probe(self, endpoint: Endpoint) -> futures.Future[bool]:
        def ask() -> bool:
            sent_s = monotonic()
            try:
                response = self._inner.handle_request(tapped(probe_request(endpoint)))
                response.read()
            except Exception as error:
                return note_failed_probe(endpoint, error)
            return note_probe(endpoint, response, sent_s)

        if endpoint not in self._probes or self._probes[endpoint].done():
            # Not an executor, which takes no more work once the program's main thread has returned.
            answer = futures.Future[bool]()
            threading.Thread(
                target=lambda: answer.set_result(ask()), name="lanternfall-probe", daemon=True
            ).start()
            self._probes[endpoint] = answer
        return self._probes[endpoint]


class AsyncResumingTransport(httpx2.AsyncBaseTransport):
    """For `AsyncOpenAI(http_client=httpx2.AsyncClient(transport=...))`. For TLS settings, give `AsyncPools`."""

    def __init__(
        self,
        urls: Urls,
        timeouts: ClientTimeouts | None = None,
        inner: httpx2.AsyncBaseTransport | None = None,
    ) -> None:
        self._endpoints, self._timeouts = Endpoints.of(urls, random.Random()), timeouts or ClientTimeouts()
        self.pauses, self.moves = PauseDetector(), threading.Semaphore(MAX_MOVES_IN_FLIGHT)
        self._inner, self._names = inner or AsyncPools(), SlowNames()
        self._probes: dict[Endpoint, asyncio.Task[bool]] = {}
        self._turns = {each: asyncio.Semaphore(MAX_RESUMES_IN_FLIGHT) for each in self._endpoints.all}
        self._ticking_until_s = 0.0
        self._state = ClientState()

    async def handle_async_request(self, request: httpx2.Request) -> httpx2.Response:
        await request.aread()
        for endpoint in self._endpoints.due_for_probe(monotonic()):
            self._probe(endpoint)
        journey = Journey(request, self._endpoints, self._timeouts, self._state)
        with journey.forbidding_a_late_retry():
            response = await self.reach(journey)
            if not journey.begun:
                return response
            events = _AsyncEvents(self, journey, response)
            if journey.streamed:
                return journey.stream_of(events)
            async with aclosing(events):
                return journey.whole_of(b"".join([data async for data in events]))

    async def reach(self, journey: Journey) -> httpx2.Response:
        while journey.may_try():
            if journey.endpoint is None:
                journey.endpoint = await self.search(journey)
                if journey.endpoint is None:
                    await asyncio.sleep(journey.move_on())
                continue
            try:
                response = await self._send(journey, journey.endpoint)
            except Exception as error:
                await asyncio.sleep(journey.move_on(error, was_paused=self.pauses.was_paused(monotonic())))
                continue
            if response is None:
                journey.endpoint = None
                continue
            if journey.takes(response):
                if journey.begun:
                    journey.leave_reads_untimed()
                return response
            await _aclose(response)
            if journey.hint:
                journey.follow_hint(await self.search(journey))
            else:
                await asyncio.sleep(journey.move_on())
        return journey.no_answer()

    async def _send(self, journey: Journey, endpoint: Endpoint) -> httpx2.Response | None:
        """None if that scheduler failed another request while this one waited for its turn."""
        turns, queued_s = self._turns[endpoint], monotonic()
        has_turn = journey.begun and await take_turn_within(turns, journey.turn_wait_s)
        try:
            if not journey.may_send(has_turn) or endpoint.failed_s > queued_s:
                return None
            self._watch_for_pauses()
            request = self._names.spared(tapped_async(journey.next_request(endpoint)))
            with watching(wire := journey.wire_to(endpoint, self._probe)):
                if len(request.content) <= PIECE_BYTES:
                    return await _with_body_async(await self._inner.handle_async_request(request))
                request.stream = _Upload(journey, request.content, wire)
                async with asyncio.timeout(journey.left_s if journey.left_s < math.inf else None):
                    return await _with_body_async(await self._inner.handle_async_request(request))
        finally:
            if has_turn:
                turns.release()

    def _watch_for_pauses(self) -> None:
        """An event loop that wakes late runs its timeouts before it has read what came meanwhile."""
        is_ticking, self._ticking_until_s = self.pauses.due_s < math.inf, monotonic() + _TICKING_S
        if not is_ticking:
            self._tick()

    def _tick(self) -> None:
        self.pauses.tick(monotonic())
        if monotonic() < self._ticking_until_s:
            asyncio.get_running_loop().call_later(PAUSE_TICK_S, self._tick)
        else:
            self.pauses.due_s = math.inf

    async def aclose(self) -> None:
        self._state.is_closed = True
        self._ticking_until_s = 0.0
        for probe in self._probes.values():
            probe.cancel()
        self._names.close()
        await self._inner.aclose()

    async def search(self, journey: Journey) -> Endpoint | None:
        return await finish_search(journey.search(self._probe))

    def _probe(self, endpoint: Endpoint) -> asyncio.Task[bool]:
        async def ask() -> bool:
            for tries in range(_PROBES_WHILE_PAUSED):
                self._watch_for_pauses()
                sent_s = monotonic()
                try:
                    request = self._names.spared(tapped_async(probe_request(endpoint)))
                    response = await self._inner.handle_async_request(request)
                    await response.aread()
                    return note_probe(endpoint, response, sent_s)
                except Exception as error:
                    if not self.pauses.was_paused(monotonic()) or tries == _PROBES_WHILE_PAUSED - 1:
                        return note_failed_probe(
                            endpoint, error, was_paused=self.pauses.was_paused(monotonic())
                        )
            return False

        if endpoint not in self._probes or self._probes[endpoint].done():
            # In a context of its own, or it would be taken for the try that is waiting for it.
            self._probes[endpoint] = asyncio.create_task(ask(), context=unwatched())
        return self._probes[endpoint]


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
    from openai import OpenAI  # It is slow to import, and the load generators need only `failover`.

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
    journey: Journey
    body: bytes
    wire: Wire

    def __iter__(self) -> Iterator[bytes]:
        for step in self.journey.in_pieces(self.body, self.wire):
            if isinstance(step, bytes):
                yield step
            else:
                sleep(step)

    async def __aiter__(self) -> AsyncIterator[bytes]:
        for step in self.journey.in_pieces(self.body, self.wire):
            if isinstance(step, bytes):
                yield step
            else:
                await asyncio.sleep(step)


@dataclass
class _Events(httpx2.SyncByteStream):
    transport: ResumingTransport
    journey: Journey
    response: httpx2.Response

    def __iter__(self) -> Iterator[bytes]:
        while self.response.status_code == 200:
            journey, has_moved = self.journey, False
            for data in self._until_broken():
                if events := journey.sift(data):
                    yield events
                if journey.may_follow_hint(self.transport.moves) and (
                    has_moved := journey.follow_hint(self.transport.search(journey))
                ):
                    break
            _close(self.response)
            if journey.over:
                return
            if not has_moved:
                sleep(journey.move_on())
            self.response = self.transport.reach(self.journey)
            journey.end_move()
        yield error_event(self.response, b"".join(self._until_broken()))

    def close(self) -> None:
        self.journey.close()
        _close(self.response)

    def _until_broken(self) -> Iterator[bytes]:
        """A blocking read cannot be shortened once the body has begun, so a timer cuts the last one off."""
        journey, chunks = self.journey, self.response.iter_bytes()
        with _until_it_breaks(journey):
            while journey.reads_on:
                left_s = journey.wait_s
                if left_s > journey.silence_s or journey.over:
                    with watching(Wire(lambda: math.inf, waits=journey.waits_for_events)):
                        data = next(chunks)
                    yield data
                    continue
                timer = threading.Timer(left_s, self._cut_off)
                timer.start()
                try:
                    data = next(chunks)
                finally:
                    timer.cancel()
                yield data

    def _cut_off(self) -> None:
        with suppress(Exception):
            self.response.extensions["network_stream"].get_extra_info("socket").shutdown(socket.SHUT_RDWR)


@dataclass
class _AsyncEvents(httpx2.AsyncByteStream):
    transport: AsyncResumingTransport
    journey: Journey
    response: httpx2.Response

    async def __aiter__(self) -> AsyncIterator[bytes]:
        while self.response.status_code == 200:
            journey, has_moved = self.journey, False
            async with aclosing(self._until_broken()) as chunks:
                async for data in chunks:
                    if events := journey.sift(data):
                        yield events
                    if journey.may_follow_hint(self.transport.moves) and (
                        has_moved := journey.follow_hint(await self.transport.search(journey))
                    ):
                        break
            await _aclose(self.response)
            if journey.over:
                return
            if not has_moved:
                await asyncio.sleep(journey.move_on(was_paused=self.transport.pauses.was_paused(monotonic())))
            self.response = await self.transport.reach(self.journey)
            journey.end_move()
        yield error_event(self.response, b"".join([data async for data in self._until_broken()]))

    async def aclose(self) -> None:
        self.journey.close()
        await _aclose(self.response)

    async def _until_broken(self) -> AsyncGenerator[bytes, None]:
        """Silence is judged in two steps. If this process was paused, what came meanwhile is read between them."""
        journey, chunks = self.journey, self.response.aiter_bytes()
        with _until_it_breaks(journey):
            while journey.reads_on:
                wait_s = journey.silence_s if journey.over else min(journey.silence_s, journey.wait_s)
                async with asyncio.timeout(None) as timeout:
                    self._look_later(journey.waits_for_events(wait_s - _SECOND_LOOK_S), timeout)
                    try:
                        data = await anext(chunks)
                    finally:
                        self._next_look.cancel()
                yield data

    def _look_later(self, waits: Iterator[float], timeout: asyncio.Timeout) -> None:
        loop = asyncio.get_running_loop()
        if (wait_s := next(waits, None)) is None:
            timeout.reschedule(loop.time() + _SECOND_LOOK_S)
        else:
            self._next_look = loop.call_later(wait_s, self._look_later, waits, timeout)


@contextmanager
def _until_it_breaks(journey: Journey) -> Iterator[None]:
    try:
        yield
    except Exception as error:
        journey.fell_silent = isinstance(error, TimeoutError | httpx2.TimeoutException)


def _is_whole_answer(response: httpx2.Response) -> bool:
    return response.status_code in (200, 503) and "json" in response.headers.get("content-type", "")


def _with_body(response: httpx2.Response) -> httpx2.Response:
    """An answer that is not streamed is read as part of its try, so that a break in it leads to another."""
    if _is_whole_answer(response) and isinstance(body := response.stream, httpx2.SyncByteStream):
        with closing(body):
            response.stream = httpx2.ByteStream(b"".join(body))
    return response


async def _with_body_async(response: httpx2.Response) -> httpx2.Response:
    if _is_whole_answer(response) and isinstance(body := response.stream, httpx2.AsyncByteStream):
        async with aclosing(body):
            response.stream = httpx2.ByteStream(b"".join([data async for data in body]))
    return response


def _close(response: httpx2.Response) -> None:
    with suppress(Exception):
        response.close()


async def _aclose(response: httpx2.Response) -> None:
    with suppress(Exception):
        await response.aclose()


def _base_url(urls: Urls) -> httpx2.URL:
    return httpx2.URL(Endpoints.of(urls, random.Random()).all[0].url).join("/v1")
