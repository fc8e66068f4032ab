"""How calls to vLLM fail, and workarounds for two faults of its CPU build.

What matters about a failure is whose fault it is, since that decides whether to try again. Only an error in the
request itself is permanent, and only its text is shown to the client. A refused key or an unknown model is the
pod's fault, and another pod may do better. The details of those are for the operator.
"""

import asyncio
import re
from collections.abc import Callable

import msgspec
from msgspec import Struct

from lanternfall.protocol.reply import EngineFailure

_REQUEST_AT_FAULT = (400, 413, 422)
_FROM_A_PROXY = (502, 503, 504)  # Unless the body is in vLLM's own form.
_MAX_MESSAGE_CHARACTERS = 500
_FAILED = EngineFailure(502, "engine_error", "The engines failed this request. The pods' logs say why.")
OTHER_ADAPTER = EngineFailure(
    502,
    "engine_error",
    "The engines have another adapter under that name than the fleet began with.",
    "model",
)
# It is permanent, or plain sampling would be continued from those tokens.
LOADED_MIDWAY = EngineFailure(
    409, "engine_error", "Other weights were loaded during this reply, so its last tokens may be theirs."
)


class EngineError(Exception):
    """The engine failed one call. The exception's text is for the log, and `failure` is for the client."""

    def __init__(self, detail: str, failure: EngineFailure = _FAILED, status: int | None = None) -> None:
        super().__init__(detail)
        self.failure, self.status = failure, status


class EngineAway(EngineError):
    """The engine could not be reached, or hung up."""


class EngineUnreached(EngineAway):
    """There was no connection, so the engine never had the request."""


class EngineFailed(EngineError):
    """It answered 500, as it does when it cannot fetch a hand-off."""


class NoSpareSlot(EngineError):
    """Its adapters have taken every slot: see `check_spare_slot`."""


class _Complaint(Struct):
    message: str = ""
    param: str | None = None
    code: int | str | None = None


class _Body(Struct):
    error: _Complaint


def error_from(path: str, status: int | None, body: bytes) -> EngineError:
    """An error inside a stream has no `status` of its own, and vLLM puts one in its `code`."""
    try:
        complaint = msgspec.json.decode(body, type=_Body).error
    except ValueError:
        if status in _FROM_A_PROXY:  # The next request may reach another engine.
            return EngineAway(f"{path} answered {status}: {body[:_MAX_MESSAGE_CHARACTERS]!r}", status=status)
        complaint = _Complaint(body.decode(errors="replace"))
    code, message = status or complaint.code, complaint.message[:_MAX_MESSAGE_CHARACTERS]
    detail = f"{path} answered {code}: {message}"
    if code not in _REQUEST_AT_FAULT:
        return (EngineFailed if code == 500 else EngineError)(detail, status=status)
    return EngineError(detail, EngineFailure(400, "engine_rejected", message, complaint.param))


# Workarounds for the CPU build.

_STREAMS_TOKENS = 256  # Each running stream takes one token of a step's budget.
# vLLM does not name its device. Its CPU build is given its memory in bytes, and picks this block size unasked.
# Any of these alone is common enough on a GPU.
_SIGNS_OF_CPU = ('block_size="128"', 'user_specified_block_size="False"', r'kv_cache_memory_bytes="\d')


def looks_like_cpu(metrics: str) -> bool:
    """For an engine whose operator has not named its device."""
    return all(re.search(rf"^vllm:cache_config_info.*[{{,]{sign}", metrics, re.M) for sign in _SIGNS_OF_CPU)


class PrefillGuard:
    """Keeps vLLM's CPU build from splitting the prefill of a seeded request, which would kill it.

    After each chunk of a prefill but the last, vLLM winds the request's random number generator back. PyTorch's CPU
    generator cannot do that, and in vLLM 0.32 the exception ends the engine. Every sampled request has a seed here,
    so one long prompt would kill each engine that it failed over to.

    vLLM splits a prefill only when a step's budget of tokens runs out. So prompts take turns to enter the
    engine, in order, and those that have entered and have no token yet must fit one step together. A prompt that
    is too long for that enters alone. If it is sampled, it is first prefilled greedily, which leaves only its
    last block to compute.
    """

    def __init__(self, step_tokens: int) -> None:
        self.room_tokens = self._free_tokens = step_tokens - _STREAMS_TOKENS
        self._queue = asyncio.Lock()  # It is fair, so short prompts cannot starve a long one.
        self._freed = asyncio.Event()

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


SLOT_METRICS = "vllm:lora_requests_info", "http_requests_total"
_SLOTS = re.compile(r'^vllm:lora_requests_info.*[{,]max_lora="(\d+)"', re.M)
_UNLOADS = re.compile(
    r'^http_requests_total\{.*handler="[^"]*(?:/unload_lora_adapter|/adapters/[^"/]*)".*status="2.* (\S+)$',
    re.M,
)


def check_spare_slot(metrics: str, listed_adapters: int) -> None:
    """Keeps vLLM's CPU build from applying one request's LoRA adapter to the base model's requests beside it.

    In a batch with any adapter, vLLM 0.32 gives the base model's rows the slot -1, and its CPU kernels take that
    for the last slot. Those replies then come out wrong with no error, and so does the KV cache that they leave.
    Slots fill from the first, so the last stays empty, and does no harm, if there are more slots than adapters.
    One that is unloaded is no longer listed, but keeps its slot.
    """
    if not (slots := _SLOTS.search(metrics)):  # As before its first step.
        raise EngineError("its metrics do not show its `--max-loras`", _NO_SPARE_SLOT)
    adapters = listed_adapters + sum([int(float(count)) for count in _UNLOADS.findall(metrics)])
    if int(slots[1]) <= adapters:
        problem = f"it has had {adapters} adapters in {slots[1]} slots: restart it, or raise `--max-loras`"
        raise NoSpareSlot(problem, _NO_SPARE_SLOT)
