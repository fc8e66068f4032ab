"""Keeps vLLM's CPU build from splitting the prefill of a seeded request, which would kill it.

After each chunk of a prefill but the last, vLLM winds the request's random number generator back. PyTorch's CPU
generator cannot do that, and in vLLM 0.32 the exception ends the engine. Every sampled request has a seed here,
so one long prompt would kill each engine that it failed over to.

vLLM splits a prefill only when a step's budget of tokens runs out. So prompts take turns to enter the engine, in
order, and those that have entered and have no token yet must fit one step together. A prompt that is too long for
that enters alone. If it is sampled, it is first prefilled greedily, which leaves only its last block to compute.
"""

import asyncio
import re
from collections.abc import Callable

STEP_TOKENS = 1792  # vLLM's default budget on CPU is 2,048, and each running stream takes one of those.
# vLLM does not name its device. Its CPU build is given its memory in bytes, and picks this block size unasked.
# Any of these alone is common enough on a GPU.
_SIGNS_OF_CPU = ('block_size="128"', 'user_specified_block_size="False"', r'kv_cache_memory_bytes="\d')


def looks_like_cpu(metrics: str) -> bool:
    """For an engine whose operator has not named its device."""
    return all(re.search(rf"^vllm:cache_config_info.*[{{,]{sign}", metrics, re.M) for sign in _SIGNS_OF_CPU)


class PrefillGuard:
    def __init__(self) -> None:
        self._free_tokens = STEP_TOKENS
        self._queue = asyncio.Lock()  # It is fair, so short prompts cannot starve a long one.
        self._freed = asyncio.Event()

    async def enter(self, prompt_tokens: int) -> Callable[[], None]:
        """Waits for the prompt's turn. Returns what to call when its prefill is over; more calls do nothing."""
        held_tokens = min(prompt_tokens, STEP_TOKENS)
        async with self._queue:
            while self._free_tokens < held_tokens:
                self._freed.clear()
                await self._freed.wait()
            self._free_tokens -= held_tokens

        def leave() -> None:
            nonlocal held_tokens
            self._free_tokens, held_tokens = self._free_tokens + held_tokens, 0
            self._freed.set()

        return leave
