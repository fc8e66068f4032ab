"""A transport for the `openai` SDK that carries a stream on when its scheduler dies, freezes or drains.

    client = lanternfall.client.connect(["http://10.0.0.1:8000", "http://10.0.0.2:8000"], api_key)

The SDK is handed only whole events, and only up to one with an id, so it cannot tell where one connection
ended and the next began. `Journey` decides everything; the two transports only wait in their own ways.

Any exception from the layers below counts as a broken connection. They promise `TransportError`, but a peer that
dies at the wrong moment gets others through: under uvloop, an `AttributeError` if it is just after connecting.
"""

import asyncio
import json
import random
import time
from collections.abc import AsyncIterator, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

import httpx2
from openai import AsyncOpenAI, OpenAI

__all__ = ["AsyncResumingTransport", "Patience", "ResumingTransport", "connect", "connect_async"]

_LIMITS = httpx2.Limits(max_connections=None, max_keepalive_connections=100)


@dataclass(frozen=True)
class Patience:
    silence_s: float = 1.5  # A live scheduler says something every second.
    admission_s: float = 15.0  # For the 200 of a new stream.
    outage_s: float = 60.0  # For any scheduler to take a broken stream back.


class Schedulers:
    """Every request starts at the scheduler that last worked."""

    def __init__(self, urls: Sequence[str]) -> None:
        if isinstance(urls, str) or not urls:
            raise ValueError("give a list of one or more scheduler URLs, nearest first")
        self.urls = [httpx2.URL(url) for url in urls]
        self.preferred = 0


class Journey:
    """One request, across however many connections it takes."""

    def __init__(self, request: httpx2.Request, schedulers: Schedulers, patience: Patience) -> None:
        self.over = False
        self.streamed = _asks_for_stream(request)
        self._request, self._schedulers, self._patience = request, schedulers, patience
        self._at = schedulers.preferred
        self._failures, self._failing_since_s = 0, 0.0
        self._begun = False
        self._event_id = self._partial = self._unconfirmed = b""
        self._timeout: dict[str, float | None] = {}

    def next_request(self) -> httpx2.Request:
        first, url, patience = self._request, self._schedulers.urls[self._at], self._patience
        self._partial = self._unconfirmed = b""
        headers = first.headers.copy()
        del headers["host"]
        self._timeout = {**first.extensions.get("timeout", {}), "connect": patience.silence_s}
        if self.streamed:
            wait_s = patience.silence_s if self._event_id else patience.admission_s
            self._timeout |= {"read": wait_s, "write": wait_s}
        if self._event_id:
            headers["Last-Event-ID"] = self._event_id.decode()
        return httpx2.Request(
            first.method,
            first.url.copy_with(scheme=url.scheme, netloc=url.netloc),
            headers=headers,
            content=first.content,
            extensions={**first.extensions, "timeout": self._timeout},
        )

    def takes(self, response: httpx2.Response) -> bool:
        """Whether this is the answer, or another scheduler should be asked."""
        if self._begun and (response.status_code in (408, 429) or response.status_code >= 500):
            return False
        if response.status_code == 503 and self._failures + 1 < len(self._schedulers.urls):
            return False
        self._schedulers.preferred = self._at
        if self.streamed and response.status_code == 200:
            self._begun = True
            self._timeout["read"] = self._patience.silence_s  # Looked up again when the body is first read.
        return True

    def move_on(self, error: Exception | None = None) -> float:
        """Chooses the next scheduler, and says how long to wait first. Raises if it is time to give up."""
        count, now_s = len(self._schedulers.urls), time.monotonic()
        if not self._failures:
            self._failing_since_s = now_s
        self._failures += 1
        self._at = self._schedulers.preferred = (self._at + 1) % count
        # A request that has not begun gets one round: the SDK has its own retries.
        if (
            now_s - self._failing_since_s > self._patience.outage_s
            if self._begun
            else self._failures >= count
        ):
            if isinstance(error, httpx2.TransportError):
                raise error
            raise httpx2.ReadError("no scheduler would take the request") from error
        return 0.0 if self._failures % count else random.uniform(0.1, 0.5)

    def sift(self, data: bytes) -> bytes:
        """What can be passed on, of all that has arrived. An ending is passed on whole or not at all."""
        *events, self._partial = (self._partial + data).split(b"\n\n")
        confirmed = b""
        for event in events:
            fields = dict(line.partition(b": ")[::2] for line in event.split(b"\n"))
            said = fields.get(b"data", b"")
            failed = said.startswith(b'{"error"')
            if failed and json.loads(said)["error"].get("code") == "scheduler_draining":
                break  # The response ends here, and so looks like any other that was cut short.
            self._unconfirmed += event + b"\n\n"
            self.over = self.over or failed or said == b"[DONE]"
            if self.over or b"id" in fields:
                confirmed, self._unconfirmed = confirmed + self._unconfirmed, b""
                self._event_id, self._failures = fields.get(b"id", self._event_id), 0
        return confirmed


class ResumingTransport(httpx2.BaseTransport):
    """For `OpenAI(http_client=httpx2.Client(transport=...))`. `inner` is where TLS settings go."""

    def __init__(
        self, urls: Sequence[str], patience: Patience | None = None, inner: httpx2.BaseTransport | None = None
    ) -> None:
        self._schedulers, self._patience = Schedulers(urls), patience or Patience()
        self._inner = inner or httpx2.HTTPTransport(limits=_LIMITS)

    def handle_request(self, request: httpx2.Request) -> httpx2.Response:
        request.read()
        journey = Journey(request, self._schedulers, self._patience)
        response = self.reach(journey)
        if not journey.streamed or response.status_code != 200:
            return response
        return httpx2.Response(200, headers=response.headers, stream=_Events(self, journey, response))

    def reach(self, journey: Journey) -> httpx2.Response:
        while True:
            try:
                response = self._inner.handle_request(journey.next_request())
            except Exception as error:
                time.sleep(journey.move_on(error))
                continue
            if journey.takes(response):
                return response
            _close(response)
            time.sleep(journey.move_on())

    def close(self) -> None:
        self._inner.close()


class AsyncResumingTransport(httpx2.AsyncBaseTransport):
    """For `AsyncOpenAI(http_client=httpx2.AsyncClient(transport=...))`."""

    def __init__(
        self,
        urls: Sequence[str],
        patience: Patience | None = None,
        inner: httpx2.AsyncBaseTransport | None = None,
    ) -> None:
        self._schedulers, self._patience = Schedulers(urls), patience or Patience()
        self._inner = inner or httpx2.AsyncHTTPTransport(limits=_LIMITS)

    async def handle_async_request(self, request: httpx2.Request) -> httpx2.Response:
        await request.aread()
        journey = Journey(request, self._schedulers, self._patience)
        response = await self.reach(journey)
        if not journey.streamed or response.status_code != 200:
            return response
        return httpx2.Response(200, headers=response.headers, stream=_AsyncEvents(self, journey, response))

    async def reach(self, journey: Journey) -> httpx2.Response:
        while True:
            try:
                response = await self._inner.handle_async_request(journey.next_request())
            except Exception as error:
                await asyncio.sleep(journey.move_on(error))
                continue
            if journey.takes(response):
                return response
            await _aclose(response)
            await asyncio.sleep(journey.move_on())

    async def aclose(self) -> None:
        await self._inner.aclose()


def connect(urls: Sequence[str], api_key: str, patience: Patience | None = None, **options: Any) -> OpenAI:
    """An ordinary SDK client that resumes by itself. `options` go to `OpenAI`."""
    http = httpx2.Client(transport=ResumingTransport(urls, patience))
    return OpenAI(base_url=httpx2.URL(urls[0]).join("/v1"), api_key=api_key, http_client=http, **options)


def connect_async(
    urls: Sequence[str], api_key: str, patience: Patience | None = None, **options: Any
) -> AsyncOpenAI:
    http = httpx2.AsyncClient(transport=AsyncResumingTransport(urls, patience))
    return AsyncOpenAI(base_url=httpx2.URL(urls[0]).join("/v1"), api_key=api_key, http_client=http, **options)


@dataclass
class _Events(httpx2.SyncByteStream):
    transport: ResumingTransport
    journey: Journey
    response: httpx2.Response

    def __iter__(self) -> Iterator[bytes]:
        while self.response.status_code == 200:
            yield from filter(None, map(self.journey.sift, _until_broken(self.response)))
            self.close()
            if self.journey.over:
                return
            time.sleep(self.journey.move_on())
            self.response = self.transport.reach(self.journey)
        yield _refusal_event(b"".join(_until_broken(self.response)))

    def close(self) -> None:
        _close(self.response)


@dataclass
class _AsyncEvents(httpx2.AsyncByteStream):
    transport: AsyncResumingTransport
    journey: Journey
    response: httpx2.Response

    async def __aiter__(self) -> AsyncIterator[bytes]:
        while self.response.status_code == 200:
            async for data in _auntil_broken(self.response):
                if events := self.journey.sift(data):
                    yield events
            await self.aclose()
            if self.journey.over:
                return
            await asyncio.sleep(self.journey.move_on())
            self.response = await self.transport.reach(self.journey)
        yield _refusal_event(b"".join([data async for data in _auntil_broken(self.response)]))

    async def aclose(self) -> None:
        await _aclose(self.response)


def _until_broken(response: httpx2.Response) -> Iterator[bytes]:
    with suppress(Exception):
        yield from response.iter_raw()


async def _auntil_broken(response: httpx2.Response) -> AsyncIterator[bytes]:
    with suppress(Exception):
        async for data in response.aiter_raw():
            yield data


def _close(response: httpx2.Response) -> None:
    with suppress(Exception):
        response.close()


async def _aclose(response: httpx2.Response) -> None:
    with suppress(Exception):
        await response.aclose()


def _asks_for_stream(request: httpx2.Request) -> bool:
    if not request.url.path.endswith("/completions"):
        return False
    try:
        return json.loads(request.content).get("stream") is True
    except (ValueError, AttributeError):
        return False


def _refusal_event(body: bytes) -> bytes:
    """Whatever refused a resume, perhaps a proxy, the SDK must raise rather than see a short reply."""
    error = {"message": f"The stream could not be resumed: {body.decode(errors='replace')[:500]}"}
    return b"data: %b\n\n" % json.dumps({"error": error | {"code": "resume_refused"}}).encode()
