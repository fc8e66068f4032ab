"""Reads a request's cache hit off the counters of an engine that does not report hits.

The counters are the whole engine's, and rise with a request's first token. So they show its hit only if no other
prompt that could have had one was counted meanwhile. Otherwise the hit stays unknown.
"""

from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress
from typing import TYPE_CHECKING

from lanternfall.engine.remote.errors import EngineError
from lanternfall.engine.vllm.metrics import CACHED_TOKENS, PROMPT_TOKENS

if TYPE_CHECKING:
    from lanternfall.engine.vllm.client import VllmClient


class CountedHits:
    def __init__(self, client: "VllmClient") -> None:
        self.is_on = False
        self._client = client
        self._prefilling = set[object]()

    @asynccontextmanager
    async def around(self, prompt_tokens: int) -> AsyncIterator[Callable[[], Awaitable[int | None]]]:
        """Goes around one call. Await what it yields once, after the first token, for the hit."""
        call, block_tokens = object(), self._client.block_tokens

        async def hit() -> int | None:
            self._prefilling.discard(call)
            if self.is_on and 0 < prompt_tokens <= block_tokens:
                return 0
            if not (before and (after := await self._counts())):
                return None
            other_tokens, hit_tokens = after[0] - before[0] - prompt_tokens, after[1] - before[1]
            is_own = other_tokens <= block_tokens or not hit_tokens
            return hit_tokens if other_tokens >= 0 and is_own and 0 <= hit_tokens < prompt_tokens else None

        may_hit, before = self.is_on and prompt_tokens > block_tokens, None
        try:
            if may_hit:
                self._prefilling.add(call)
                if len(self._prefilling) == 1:  # So a busy engine is not scraped for each request, in vain.
                    before = await self._counts()
            yield hit
        finally:
            self._prefilling.discard(call)

    async def _counts(self) -> tuple[int, int] | None:
        with suppress(EngineError):
            metrics = await self._client.some_metrics(PROMPT_TOKENS, CACHED_TOKENS)
            prompt, cached = metrics.total(PROMPT_TOKENS), metrics.total(CACHED_TOKENS)
            if prompt is not None and cached is not None:
                return int(prompt), int(cached)
        return None
