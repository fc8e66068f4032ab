"""With real engines, an engine makes every prompt that comes as text.

vLLM reshapes a conversation before its template sees it, by rules that depend on its version, its flags and even
the words of a message. No copy of those rules stays right, so a scheduler asks any pod, which asks its engine.
The answer is then routed, chunked and handed off as token ids, like any other prompt.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import TYPE_CHECKING, TypeVar

from lanternfall.api import errors
from lanternfall.api.errors import ApiError
from lanternfall.api.http import HttpConnection, HttpRequest
from lanternfall.api.preprocessor import ParsedRequest, Preprocessor
from lanternfall.api.task_pool import TaskPool
from lanternfall.api.tenants_keys import UNAUTHENTICATED, Account
from lanternfall.protocol.messages_engines import Render, Rendered
from lanternfall.protocol.request_generation import RenderedPrompt

if TYPE_CHECKING:
    from lanternfall.scheduler.scheduler import Scheduler

T = TypeVar("T")

_FIRST_TIMEOUT_S = 0.5  # Then another pod is asked as well, and the wait doubles.
_MAX_TIMEOUT_S = 4.0
_MAX_WAIT_S = 20.0
_MIN_RESUME_WAIT_S = 0.1  # One that comes late may still be owed the end of a reply that completed.
_AWAIT_PODS_S, _POLL_S = 1.0, 0.05
_MAX_FAILURES = 4


class EngineRendering:
    def __init__(self, scheduler: "Scheduler", preprocessor: Preprocessor, task_pool: TaskPool) -> None:
        self._scheduler, self._preprocessor, self._task_pool = scheduler, preprocessor, task_pool
        self._answers: dict[int, asyncio.Queue[Rendered]] = {}
        scheduler.handlers[Rendered] = self._on_rendered

    async def parse(
        self, connection: HttpConnection, http: HttpRequest, account: Account, chat: bool
    ) -> ParsedRequest:
        work = self._worker(connection, http)
        parsed = partial(self._preprocessor.parse, http, account, chat)
        if not await work(partial(self._preprocessor.has_text, http, chat)):
            return await work(parsed)
        if resumed := self._preprocessor.resumed_id(http, account):
            # An event id is signed over its prompt, so it proves our own rendering right. That needs no engine
            # to be alive, and keeps the date that a template printed before midnight.
            with suppress(ApiError):
                return await work(parsed)
        left_s = self._preprocessor.time_left_s(http, account)
        wait_s = max(left_s, _MIN_RESUME_WAIT_S) if resumed else min(left_s, _MAX_WAIT_S)
        resumed_id = resumed.id if resumed else ""
        rendered = await self._render(connection, http, wait_s, is_for_chat_route=chat, resumed_id=resumed_id)
        return await work(partial(parsed, rendered=rendered))

    async def preview(self, connection: HttpConnection, http: HttpRequest, account: Account | None) -> bytes:
        work, rendered = self._worker(connection, http), None
        if await work(partial(self._preprocessor.has_text, http, None)):
            render = partial(self._render, connection, http, _MAX_WAIT_S)
            # A caller with no key may keep only a small share of one engine's renderer busy.
            rendered = await (
                render() if account else self._task_pool.in_turn(connection, render, time.monotonic)
            )
        cache_domain = account.cache_domain if account else UNAUTHENTICATED
        return await work(partial(self._preprocessor.preview, http, cache_domain, rendered))

    def _worker(
        self, connection: HttpConnection, http: HttpRequest
    ) -> Callable[[Callable[[], T]], Awaitable[T]]:
        return partial(self._task_pool.work, connection, len(http.body))

    async def _render(
        self,
        connection: HttpConnection,
        http: HttpRequest,
        wait_s: float,
        *,
        is_for_chat_route: bool = False,
        resumed_id: str = "",
    ) -> RenderedPrompt:
        ask = Render(self._scheduler.io.rng.getrandbits(63), bytes(http.body), is_for_chat_route)
        self._answers[ask.id] = asyncio.Queue()
        try:
            async with asyncio.timeout(wait_s), connection.quota.renders:
                return await self._ask_pods(connection, ask, is_resume=bool(resumed_id))
        except TimeoutError:
            error = errors.DEADLINE.for_a_resume() if resumed_id else errors.BUSY
            raise replace(error, ends_stream_of=resumed_id) from None
        finally:
            del self._answers[ask.id]

    async def _ask_pods(self, connection: HttpConnection, ask: Render, is_resume: bool) -> RenderedPrompt:
        asked: list[str] = []
        timeout_s, failures, had_pod_s = _FIRST_TIMEOUT_S, 0, time.monotonic()
        while not connection.closing:
            if (pod := self._choose_pod(asked)) is None:
                if not is_resume and time.monotonic() - had_pod_s > _AWAIT_PODS_S:
                    raise replace(errors.NO_PODS)
                await asyncio.sleep(_POLL_S)
                continue
            asked.append(pod)
            self._scheduler.io.send(pod, ask)
            try:
                answer = await asyncio.wait_for(self._answers[ask.id].get(), timeout_s)
            except TimeoutError:
                timeout_s = min(2 * timeout_s, _MAX_TIMEOUT_S)
            else:
                if answer.prompt:
                    return answer.prompt
                failures += 1
                if (failure := answer.failure) and (failure.is_permanent or failures >= _MAX_FAILURES):
                    raise ApiError(failure.status, failure.code, failure.message, failure.param)
                await asyncio.sleep(_POLL_S * failures)
            had_pod_s = time.monotonic()
        raise replace(errors.HUNG_UP)

    def _choose_pod(self, asked: list[str]) -> str | None:
        """One of the nearest, among those that have been asked least. A draining pod will do."""
        rng = self._scheduler.io.rng
        ranked = [
            (asked.count(pod.name), pod.region.rtt_s, rng.random(), pod.name)
            for pod in self._scheduler.cluster_state.pods.values()
            if pod.up and not pod.load.fault
        ]
        return min(ranked)[-1] if ranked else None

    def _on_rendered(self, _: str, answer: Rendered) -> None:
        if answers := self._answers.get(answer.id):
            answers.put_nowait(answer)
