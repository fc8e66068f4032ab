"""Keeps vLLM's CPU build from applying one request's LoRA adapter to the base model's requests beside it.

In a batch with any adapter, vLLM 0.32 gives the base model's rows the slot -1, and its CPU kernels take that for
the last slot. Those replies then come out wrong with no error, and so does the KV cache that they leave. Slots
fill from the first, so the last stays empty, and does no harm, if there are more slots than adapters.
"""

import re

from lanternfall.engine.vllm.errors import EngineError
from lanternfall.protocol.request_generation import EngineFailure

_NO_SPARE_SLOT = EngineFailure(
    502,
    "engine_error",
    "The engines cannot use adapters safely. On a CPU, vLLM needs `--max-loras` above its number of adapters.",
    "model",
)


def adapter_slots(metrics: str) -> int:
    """0 if it does not say, as it does not before its first step."""
    found = re.search(r'^vllm:lora_requests_info.*[{,]max_lora="(\d+)"', metrics, re.M)
    return int(found[1]) if found else 0


def check_spare_slot(slots: int, adapters: int) -> None:
    if slots <= adapters:
        raise EngineError(f"it has {adapters} adapters in {slots} slots: raise `--max-loras`", _NO_SPARE_SLOT)
