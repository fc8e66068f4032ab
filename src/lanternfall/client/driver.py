"""Takes calls to schedulers. The loop of searching, trying and moving on is written once, as a coroutine.

Under asyncio it runs as any other. The blocking client's steps block and never suspend, so `run_blocking` takes
the same coroutine to its end in one go.
"""

import asyncio
import threading
from abc import ABC, abstractmethod
from collections.abc import Awaitable, Callable, Coroutine
from concurrent import futures
from functools import cached_property
from time import monotonic, sleep
from typing import Any, Generic, TypeVar

import httpx2

from lanternfall.client.call import Call
from lanternfall.client.endpoints import Endpoint, PauseDetector, ProbeT, finish_search
from lanternfall.client.probes import GEO_PATH, note_failed_probe, note_geo, note_probe, probe_request
from lanternfall.client.state import ClientState
from lanternfall.client.turns import Turn, Turns, end_turn, take_turn, take_turn_blocking
from lanternfall.client.wire import unwatched

T = TypeVar("T")
_RETRIES_AT_ONCE, _RETRY_TURN_S, _NO_WAIT_S = 16, 0.05, 3.0
_PROBES_WHILE_PAUSED = 3  # One that failed would send all who wait for it round again.


def run_blocking(steps: Coroutine[Any, Any, T]) -> T:
    try:
        steps.send(None)
    except StopIteration as end:
        result: T = end.value
        return result
    raise RuntimeError("a blocking step was suspended")


class Driver(ABC, Generic[ProbeT]):
    def __init__(self, client: ClientState) -> None:
        self.client, self.pauses = client, PauseDetector()
        self._probes: dict[Endpoint, ProbeT] = {}  # Calls that fail together share them.

    async def reach(self, call: Call, send: Callable[[Endpoint], Awaitable[T | None]]) -> T | None:
        """`send` makes one try, and returns None if another is needed. So does this, if there can be no other."""
        while call.may_try():
            if call.hint:
                call.follow_hint(await self.search(call))
            elif not (endpoint := call.endpoint):
                call.endpoint = await self.search(call)
                if not call.endpoint:
                    await self.move_on(call)
            elif not (await self._waits_for_turn(call, endpoint) and call.may_call(endpoint)):
                call.give_turn_back()
                call.endpoint = None
            else:
                failure = None
                try:
                    if answer := await send(endpoint):
                        return answer
                except Exception as error:
                    failure = error
                finally:
                    call.give_turn_back()
                if not (call.hint and call.hint.is_refusal):
                    await self.move_on(call, failure)
        return None

    async def _waits_for_turn(self, call: Call, endpoint: Endpoint) -> bool:
        """False if time ran out, or that scheduler failed another call meanwhile."""
        queued_s = monotonic()
        if call.begun:
            call.turn = await self._take_turn(endpoint.turns, call.due_s, call.turn_wait_s)
        return call.may_send(call.turn is not None) and endpoint.failed_s <= queued_s

    async def move_on(self, call: Call, error: Exception | None = None) -> None:
        await self._sleep(call.move_on(error, was_paused=self.pauses.was_paused(monotonic())))

    def probe_the_ejected(self) -> None:
        """And once a key is bound, those whose geo is unknown, so that its requests are spread."""
        for endpoint in self.client.endpoints.due_for_probe(
            monotonic(), needs_geos=bool(self.client.bindings)
        ):
            self.probe(endpoint)

    def probe(self, endpoint: Endpoint) -> ProbeT:
        if endpoint not in self._probes or self._probes[endpoint].done():
            self._probes[endpoint] = self._start(self._ask_health(endpoint))
        return self._probes[endpoint]

    async def _ask_health(self, endpoint: Endpoint, tries: int = _PROBES_WHILE_PAUSED) -> bool:
        sent_s = monotonic()
        try:
            note_geo(endpoint, health := await self._fetch(endpoint, probe_request(endpoint)))
            if self.client.bindings and not endpoint.geo and health.status_code < 500:
                note_geo(endpoint, await self._fetch(endpoint, probe_request(endpoint, GEO_PATH)))
            return note_probe(endpoint, health, sent_s)
        except Exception as error:
            if (was_paused := self.pauses.was_paused(monotonic())) and tries > 1:
                return await self._ask_health(endpoint, tries - 1)
            return note_failed_probe(endpoint, error, was_paused=was_paused)

    @abstractmethod
    async def search(self, call: Call) -> Endpoint | None: ...

    @abstractmethod
    async def _sleep(self, seconds: float) -> None: ...

    @abstractmethod
    async def _take_turn(self, turns: Turns, due_s: float, wait_s: float) -> Turn | None: ...

    @abstractmethod
    def _start(self, probing: Coroutine[Any, Any, bool]) -> ProbeT: ...

    @abstractmethod
    async def _fetch(self, endpoint: Endpoint, probe: httpx2.Request) -> httpx2.Response:
        """Returns once the whole answer has been read."""


class BlockingDriver(Driver[futures.Future[bool]]):
    async def search(self, call: Call) -> Endpoint | None:
        search = call.search(self.probe)
        while (wait_s := search.advance(monotonic())) is not None:
            futures.wait(search.pending, wait_s, futures.FIRST_COMPLETED)
        return search.found

    async def _sleep(self, seconds: float) -> None:
        sleep(seconds)

    async def _take_turn(self, turns: Turns, due_s: float, wait_s: float) -> Turn | None:
        return take_turn_blocking(turns, due_s, wait_s)

    def _start(self, probing: Coroutine[Any, Any, bool]) -> futures.Future[bool]:
        """Not on an executor, which takes no more work once the program's main thread has returned."""
        answer = futures.Future[bool]()
        threading.Thread(
            target=lambda: answer.set_result(run_blocking(probing)), name="lanternfall-probe", daemon=True
        ).start()
        return answer


class AsyncioDriver(Driver[asyncio.Task[bool]]):
    @cached_property
    def _retries(self) -> Turns:
        return Turns(_RETRIES_AT_ONCE)

    async def search(self, call: Call) -> Endpoint | None:
        found = await finish_search(call.search(self.probe))
        if found and not call.begun and self.pauses.was_paused(monotonic()):
            await self._wait_for_time_to_retry(call)
        return found

    async def _wait_for_time_to_retry(self, call: Call) -> None:
        """A loop that is far behind would time its tries out before it read their answers, and so stay behind."""
        if turn := await take_turn(self._retries, call.due_s, max(call.wait_s - _NO_WAIT_S, 0.0)):
            asyncio.get_running_loop().call_later(_RETRY_TURN_S, end_turn, turn)

    async def _sleep(self, seconds: float) -> None:
        await asyncio.sleep(seconds)

    async def _take_turn(self, turns: Turns, due_s: float, wait_s: float) -> Turn | None:
        return await take_turn(turns, due_s, wait_s)

    def _start(self, probing: Coroutine[Any, Any, bool]) -> asyncio.Task[bool]:
        """In a context of its own, or it would be taken for the try that is waiting for it."""
        return asyncio.create_task(probing, context=unwatched())
