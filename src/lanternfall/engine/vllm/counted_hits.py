"""Reads a request's cache hit off the counters of an engine that does not report hits.

The counters are a whole rank's, and rise with a request's first token. So they show its hit only if no other prompt
that could have had one was counted meanwhile. A prompt that is measured is therefore prefilled alone. If another
client of the engine sends one meanwhile, the hit stays unknown.
"""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress
from typing import TYPE_CHECKING

from lanternfall.engine.remote.errors import EngineError
from lanternfall.engine.vllm.metrics import CACHED_TOKENS, PROMPT_TOKENS

if TYPE_CHECKING:
    from lanternfall.engine.vllm.client import VllmClient

_PATIENCE_S = 10.0  # A call that takes longer to its first token may be lost, and holds up nobody else.


class CountedHits:
    def __init__(self, client: "VllmClient") -> None:
        self.is_on = False
        self._client = client
        self._queue = asyncio.Lock()
        self._prefilling: dict[asyncio.Future[None], bool] = {}  # Each with whether it is measured.

    @asynccontextmanager
    async def around(
        self, prompt_tokens: int, *, measures: bool = True
    ) -> AsyncIterator[Callable[[], Awaitable[int | None]]]:
        """Goes around each call with a prompt. Await what it yields after the first token, for the hit."""
        block_tokens, before = self._client.block_tokens, None
        call = asyncio.get_running_loop().create_future()

        def leave() -> None:
            if self._prefilling.pop(call, None) is not None:
                call.set_result(None)

        async def hit() -> int | None:
            after = before and await self._counts()
            leave()
            if not (before and after):
                return 0 if self.is_on and measures and prompt_tokens <= block_tokens else None
            other_tokens, hit_tokens = after[0] - before[0] - prompt_tokens, after[1] - before[1]
            is_own = other_tokens <= block_tokens or not hit_tokens
            return hit_tokens if other_tokens >= 0 and is_own and 0 <= hit_tokens < prompt_tokens else None

        try:
            if self.is_on and prompt_tokens > block_tokens:
                async with self._queue:
                    if ahead := [each for each, is_alone in self._prefilling.items() if measures or is_alone]:
                        for overdue in (await asyncio.wait(ahead, timeout=_PATIENCE_S))[1]:
                            self._prefilling.pop(overdue, None)
                    self._prefilling[call] = measures
                before = await self._counts() if measures else None
            yield hit
        finally:
            leave()

    async def _counts(self) -> tuple[int, int] | None:
        with suppress(EngineError):
            metrics = await self._client.some_metrics(PROMPT_TOKENS, CACHED_TOKENS)
            prompt, cached = metrics.total(PROMPT_TOKENS), metrics.total(CACHED_TOKENS)
            if prompt is not None and cached is not None:
                return int(prompt), int(cached)
        return None
