"""The few calls that a pod makes to a vLLM server. Every way in which one can fail is an `EngineError`.

Prompts go as token ids to `/v1/completions`, so the scheduler's tokenizer and chat template are the only ones
in use. The cache salt keeps tenants' prefixes apart inside the engine.
"""

import os
import time
from collections.abc import AsyncGenerator, AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress
from typing import Any, NamedTuple

import aiohttp
import msgspec
from msgspec import Raw, Struct

from lanternfall.engine.vllm.errors import EngineAway, EngineError, error_from
from lanternfall.engine.vllm.prefill_guard import STEP_TOKENS, PrefillGuard, needs_guard
from lanternfall.model.blocks import TOKEN_BYTES
from lanternfall.model.generation import Sampling
from lanternfall.model.token_rows import AT_LENGTH, GOES_ON, STOPPED

KEY_VARIABLE = "VLLM_API_KEY"

_COMPLETIONS = "/v1/completions"
_CHECK_S = 5.0
_KEEP_ALIVE_S = 3.0  # vLLM closes idle connections at 5 s, and a request that met the close would fail.
_MAX_ERROR_BYTES = 16_384
_ENDS = {None: GOES_ON, "stop": STOPPED, "length": AT_LENGTH}
_ONE_GREEDY_TOKEN = {"max_tokens": 1, "temperature": 0}
_STREAMED = {"stream": True, "return_token_ids": True, "stream_options": {"include_usage": True}}
_ASK_FOR_HANDOFF = {
    "do_remote_decode": True,
    "do_remote_prefill": False,
    **dict.fromkeys(("remote_engine_id", "remote_block_ids", "remote_host", "remote_port")),
}


class Generation(NamedTuple):
    """One request to the engine."""

    prompt: bytes
    salt: bytes
    max_tokens: int
    ignore_eos: bool
    sampling: Sampling
    transfer_params: bytes | None = None  # From another engine's `prefill` of the same prompt.


class Output(NamedTuple):
    """The first of a request has no tokens, and means that the engine has accepted it."""

    tokens: list[int]
    end: int = GOES_ON
    cached_tokens: int | None = None  # With the ending, if the engine has `--enable-prompt-tokens-details`.


class Prefill(NamedTuple):
    transfer_params: bytes | None  # An engine with no KV connector gives none.
    cached_tokens: int | None


class _Model(Struct):
    id: str
    parent: str | None = None  # A LoRA adapter names its base model here, and has no window of its own.
    max_model_len: int | None = None


class _Models(Struct):
    data: list[_Model]


class _Choice(Struct):
    token_ids: list[int] | None = None
    finish_reason: str | None = None


class _PromptDetails(Struct):
    cached_tokens: int | None = None


class _Usage(Struct):
    prompt_tokens_details: _PromptDetails | None = None


class _Answer(Struct):
    choices: list[_Choice] = []
    usage: _Usage | None = None
    kv_transfer_params: Raw = Raw(b"null")
    error: Any = None

    @property
    def cached_tokens(self) -> int | None:
        details = self.usage.prompt_tokens_details if self.usage else None
        return details.cached_tokens if details else None


class VllmClient:
    def __init__(self, url: str, key: str | None = None) -> None:
        self.url = url.partition("?")[0].rstrip("/")
        self.window_tokens = 0  # Until it has said.
        self.last_token_s = float("-inf")  # On the monotonic clock.
        self._model = ""
        self._guard: PrefillGuard | None = None
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, keepalive_timeout=_KEEP_ALIVE_S),
            headers={"Authorization": f"Bearer {key or os.environ.get(KEY_VARIABLE, 'none')}"},
            timeout=aiohttp.ClientTimeout(total=None),  # Schedulers watch each stream, and cancel.
            read_bufsize=2**20,  # The first event repeats the prompt's ids, on one line.
        )

    async def aclose(self) -> None:
        await self._session.close()

    async def check(self) -> None:
        """Checks that its HTTP server is well, and learns what it serves."""
        await self._get("/health")
        try:
            models = msgspec.json.decode(await self._get("/v1/models"), type=_Models).data
        except ValueError as error:
            raise EngineError(f"/v1/models answered nonsense: {error}") from None
        base = next((model for model in models if model.parent is None), None)
        if base is None or not base.max_model_len:
            raise EngineError("it lists no base model with a `max_model_len`")
        self._model, self.window_tokens = base.id, base.max_model_len

    async def metrics(self) -> str:
        """Empty if it serves none."""
        with suppress(EngineError):
            return (await self._get("/metrics")).decode(errors="replace")
        return ""

    def learn_device(self, metrics: str) -> None:
        """Needed once for each start of the engine."""
        if not metrics or needs_guard(metrics):
            self._guard = self._guard or PrefillGuard()
        else:
            self._guard = None

    async def probe(self, *, ask_for_handoff: bool) -> bool:
        """Has it make one token, since `/health` passes even while it is hung. True if it offered a hand-off."""
        options = {"kv_transfer_params": _ASK_FOR_HANDOFF} if ask_for_handoff else {}
        return bool((await self._one_token(bytes(TOKEN_BYTES), b"probe", options)).transfer_params)

    async def prefill(
        self, prompt: bytes, salt: bytes, *, export: bool = False, fetch: bytes = b""
    ) -> Prefill:
        """Leaves the prompt's KV cache in the engine. `fetch` is what another's `export` of it gave."""
        params = Raw(fetch) if fetch else _ASK_FOR_HANDOFF if export else None
        async with self._turn(1 if fetch else len(prompt) // TOKEN_BYTES):
            return await self._one_token(prompt, salt, {"kv_transfer_params": params} if params else {})

    async def generate(self, generation: Generation) -> AsyncGenerator[Output, None]:
        prompt, salt = generation.prompt, generation.salt
        # With a hand-off the engine computes only the prompt's last token.
        cold_tokens = 1 if generation.transfer_params else len(prompt) // TOKEN_BYTES
        async with self._turn(cold_tokens) as end_turn:
            warmed = None
            if self._guard and cold_tokens > STEP_TOKENS and generation.sampling.temperature != 0:
                warmed = await self._one_token(prompt, salt, {})
            ending, cached_tokens = None, None
            async with self._complete(prompt, salt, _options_for(generation)) as events:
                yield Output([])
                async for answer in _answers(events):
                    cached_tokens = answer.cached_tokens
                    for choice in answer.choices if ending is None else ():
                        end_turn()
                        self.last_token_s = time.monotonic()
                        output = Output(choice.token_ids or [], _ENDS[choice.finish_reason])
                        if output.end == GOES_ON:
                            yield output
                        else:
                            ending = output  # It waits for the usage, which comes straight after it.
        if ending is None:
            raise EngineError("a stream ended with no finish_reason")
        # The hit on what the first call had only just computed saved nothing.
        yield ending._replace(cached_tokens=warmed.cached_tokens if warmed else cached_tokens)

    @asynccontextmanager
    async def _turn(self, prompt_tokens: int) -> AsyncIterator[Callable[[], None]]:
        end_turn = await self._guard.enter(prompt_tokens) if self._guard else lambda: None
        try:
            yield end_turn
        finally:
            end_turn()

    async def _one_token(self, prompt: bytes, salt: bytes, options: dict[str, Any]) -> Prefill:
        async with self._complete(prompt, salt, _ONE_GREEDY_TOKEN | options) as response:
            answer = msgspec.json.decode(await response.read(), type=_Answer)
        if not answer.choices:
            raise EngineError(f"{_COMPLETIONS} answered with no choice")
        self.last_token_s, params = time.monotonic(), bytes(answer.kv_transfer_params)
        return Prefill(None if params in (b"null", b"{}") else params, answer.cached_tokens)

    async def _get(self, path: str) -> bytes:
        async with self._call("GET", path, timeout=aiohttp.ClientTimeout(total=_CHECK_S)) as response:
            return await response.read()

    def _complete(self, prompt: bytes, salt: bytes, options: dict[str, Any]) -> Any:
        ids = memoryview(prompt).cast("I").tolist()
        body = {"model": self._model, "prompt": ids, "cache_salt": salt.hex()} | options
        headers = {"Content-Type": "application/json"}
        return self._call("POST", _COMPLETIONS, data=msgspec.json.encode(body), headers=headers)

    @asynccontextmanager
    async def _call(self, method: str, path: str, **options: Any) -> AsyncIterator[aiohttp.ClientResponse]:
        try:
            async with self._session.request(method, self.url + path, **options) as response:
                if response.status != 200:
                    raise error_from(path, response.status, await response.content.read(_MAX_ERROR_BYTES))
                yield response
        except (aiohttp.ClientError, OSError) as error:
            raise EngineAway(str(error) or type(error).__name__) from None
        except ValueError as error:
            raise EngineError(f"{path} answered nonsense: {error}") from None


def _options_for(generation: Generation) -> dict[str, Any]:
    """The fields of `Sampling` have vLLM's names. Those that the client left out are left out here too."""
    options = {
        name: value
        for name, value in msgspec.structs.asdict(generation.sampling).items()
        if value is not None
    }
    options |= {"max_tokens": generation.max_tokens, "ignore_eos": generation.ignore_eos}
    if generation.transfer_params:
        options["kv_transfer_params"] = Raw(generation.transfer_params)
    return options | _STREAMED


async def _answers(events: aiohttp.ClientResponse) -> AsyncIterator[_Answer]:
    async for line in events.content:
        if line.startswith(b"data: {"):
            data = line.removeprefix(b"data:")
            answer = msgspec.json.decode(data, type=_Answer)
            if answer.error:
                raise error_from(_COMPLETIONS, None, data)
            if odd := [
                choice.finish_reason for choice in answer.choices if choice.finish_reason not in _ENDS
            ]:
                raise EngineError(f"a stream ended with the finish_reason {odd[0]!r}")
            yield answer
