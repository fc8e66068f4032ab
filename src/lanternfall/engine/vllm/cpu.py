"""Workarounds for two faults of vLLM's CPU build."""

import asyncio
from collections.abc import Callable

from lanternfall.engine.remote.errors import EngineError
from lanternfall.engine.vllm.metrics import Metrics
from lanternfall.protocol.reply import EngineFailure
from lanternfall.protocol.tokens import BLOCK_TOKENS

_STREAMS_TOKENS = 256  # Each running stream takes one token of a step's budget.
NO_LONG_SEEDED_PROMPTS = EngineFailure(
    400,
    "unsupported_parameter",
    "CPU engines with no prefix cache cannot take a seed with so long a prompt.",
    "seed",
)


def looks_like_cpu(cache_config: dict[str, str]) -> bool:
    """Guesses the device, which vLLM does not name, from the labels of `vllm:cache_config_info`.

    The CPU build is given its memory in bytes, and picks this block size unasked. Each alone is common on a GPU.
    """
    has_cpu_blocks = cache_config.get("block_size") == "128"
    is_unasked = cache_config.get("user_specified_block_size") == "False"
    return has_cpu_blocks and is_unasked and cache_config.get("kv_cache_memory_bytes", "").isdecimal()


class PrefillGuard:
    """Keeps vLLM's CPU build from splitting the prefill of a seeded request, which would kill it.

    After each chunk of a prefill but the last, vLLM winds the request's random number generator back. PyTorch's CPU
    generator cannot do that, and in vLLM 0.32 the exception ends the engine. Every sampled request has a seed here,
    so one long prompt would kill each engine that it failed over to.

    vLLM splits a prefill when a step's budget of tokens runs out. So prompts take turns to enter the
    engine, in order, and those that have entered and have no token yet must fit one step together. A prompt that
    is too long for that enters alone. If it is sampled, it is first prefilled greedily, which leaves only its
    last block to compute. With no prefix cache, it must go without its seed.

    With Mamba layers, vLLM also ends a step at the prompt's last block boundary, to cache the state there. So on
    such a model, every sampled prompt of more than one block is first prefilled greedily.
    """

    def __init__(self, step_tokens: int) -> None:
        self.room_tokens = self._free_tokens = step_tokens - _STREAMS_TOKENS
        self.unsplit_tokens = self.room_tokens  # The longest cold prompt that is sure to take one step.
        self._queue = asyncio.Lock()  # It is fair, so short prompts cannot starve a long one.
        self._freed = asyncio.Event()

    def learn_blocks(self, metrics: Metrics) -> None:
        """An engine that does not show its cache's settings, as with the Rust frontend, may have Mamba layers."""
        self.unsplit_tokens = self.room_tokens
        if not metrics.cache_config:
            self.unsplit_tokens = min(self.room_tokens, BLOCK_TOKENS)
        elif metrics.cache_config.get("mamba_cache_mode") == "align":
            self.unsplit_tokens = min(self.room_tokens, metrics.stats().block_tokens)

    async def enter(self, prompt_tokens: int) -> Callable[[], None]:
        """Waits for the prompt's turn. Returns what to call when its prefill is over; more calls do nothing."""
        held_tokens = min(prompt_tokens, self.room_tokens)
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


_NO_SPARE_SLOT = EngineFailure(
    502,
    "engine_error",
    "The engines cannot use adapters safely. On a CPU, vLLM needs `--max-loras` above the number it has loaded.",
    "model",
)


def check_spare_slot(metrics: Metrics, listed_adapters: int) -> None:
    """Keeps vLLM's CPU build from applying one request's LoRA adapter to the base model's requests beside it.

    In a batch with any adapter, vLLM 0.32 gives the base model's rows the slot -1, and its CPU kernels take that
    for the last slot. Those replies then come out wrong with no error, and so does the KV cache that they leave.
    Slots fill from the first, so the last stays empty, and does no harm, if there are more slots than adapters.
    One that is unloaded is no longer listed, but keeps its slot.
    """
    if not (slots := metrics.adapter_slots):  # As before its first step.
        raise EngineError("its metrics do not show its `--max-loras`", _NO_SPARE_SLOT)
    if slots <= (adapters := listed_adapters + metrics.unloaded_adapters):
        problem = f"it has had {adapters} adapters in {slots} slots: restart it, or raise `--max-loras`"
        raise EngineError(problem, _NO_SPARE_SLOT)
