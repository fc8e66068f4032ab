"""The few calls that a pod makes to a vLLM server. Every way in which one can fail is an `EngineError`."""

import os
from collections.abc import AsyncGenerator, AsyncIterator
from contextlib import asynccontextmanager
from typing import Any

import aiohttp
import msgspec
from msgspec import Raw, Struct

from lanternfall.model.cost import MAX_CONTEXT_TOKENS
from lanternfall.model.token_rows import AT_LENGTH, GOES_ON, STOPPED

KEY_VARIABLE = "VLLM_API_KEY"

_CHECK_S = 5.0
_KEEP_ALIVE_S = 3.0  # vLLM closes idle connections at 5 s, and a request that met the close would fail.
_ENDS = {None: GOES_ON, "stop": STOPPED, "length": AT_LENGTH}
_ASK_FOR_HANDOFF = {
    "do_remote_decode": True,
    "do_remote_prefill": False,
    **dict.fromkeys(("remote_engine_id", "remote_block_ids", "remote_host", "remote_port")),
}


class EngineError(Exception):
    """It refused, or failed, one request."""


class EngineAway(EngineError):
    """It could not be reached, or hung up."""


class _Model(Struct):
    id: str
    max_model_len: int = MAX_CONTEXT_TOKENS


class _Models(Struct):
    data: list[_Model]


class _Choice(Struct):
    token_ids: list[int] | None = None
    finish_reason: str | None = None


class _Answer(Struct):
    choices: list[_Choice] = []
    kv_transfer_params: Raw = Raw(b"null")
    error: Any = None


class Engine:
    def __init__(self, url: str) -> None:
        self.url = url.rstrip("/")
        self.window_tokens = MAX_CONTEXT_TOKENS
        self._model = ""
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, keepalive_timeout=_KEEP_ALIVE_S),
            headers={"Authorization": f"Bearer {os.environ.get(KEY_VARIABLE, 'none')}"},
            timeout=aiohttp.ClientTimeout(total=None),  # Schedulers watch each stream, and cancel.
            read_bufsize=2**20,  # The first event repeats the prompt's ids, on one line.
        )

    async def close(self) -> None:
        await self._session.close()

    async def check(self) -> None:
        """That it is healthy. Also learns what it serves."""
        timeout = aiohttp.ClientTimeout(total=_CHECK_S)
        async with self._call("GET", "/health", timeout=timeout) as response:
            await response.read()
        async with self._call("GET", "/v1/models", timeout=timeout) as response:
            models = msgspec.json.decode(await response.read(), type=_Models).data
        if not models:
            raise EngineError("it serves no model")
        self._model, self.window_tokens = models[0].id, models[0].max_model_len

    async def prefill(self, prompt: bytes, salt: bytes) -> bytes:
        """Returns the `kv_transfer_params` with which another engine can fetch the prompt's cache."""
        options = {"max_tokens": 1, "kv_transfer_params": _ASK_FOR_HANDOFF}
        async with self._complete(prompt, salt, options) as response:
            return bytes(msgspec.json.decode(await response.read(), type=_Answer).kv_transfer_params)

    async def generate(
        self, prompt: bytes, salt: bytes, options: dict[str, Any]
    ) -> AsyncGenerator[tuple[list[int], int], None]:
        """Yields runs of tokens, each with whether and why the reply ends after it."""
        end = GOES_ON
        async with self._complete(
            prompt, salt, options | {"stream": True, "return_token_ids": True}
        ) as events:
            async for line in events.content:
                if end != GOES_ON or not line.startswith(b"data: {"):
                    continue
                answer = msgspec.json.decode(line.removeprefix(b"data:"), type=_Answer)
                if answer.error or any(choice.finish_reason not in _ENDS for choice in answer.choices):
                    raise EngineError(line[:300].decode(errors="replace"))
                for choice in answer.choices:
                    end = _ENDS[choice.finish_reason]
                    yield choice.token_ids or [], end
        if end == GOES_ON:
            raise EngineError("a stream ended with no finish_reason")

    def _complete(self, prompt: bytes, salt: bytes, options: dict[str, Any]) -> Any:
        """Greedy, so that any engine would continue a reply alike. The salt keeps tenants' caches apart."""
        ids = memoryview(prompt).cast("I").tolist()
        body = {"model": self._model, "prompt": ids, "temperature": 0, "cache_salt": salt.hex()} | options
        headers = {"Content-Type": "application/json"}
        return self._call("POST", "/v1/completions", data=msgspec.json.encode(body), headers=headers)

    @asynccontextmanager
    async def _call(self, method: str, path: str, **options: Any) -> AsyncIterator[aiohttp.ClientResponse]:
        try:
            async with self._session.request(method, self.url + path, **options) as response:
                if response.status != 200:
                    complaint = (await response.content.read(300)).decode(errors="replace")
                    raise EngineError(f"{path} answered {response.status}: {complaint}")
                yield response
        except (aiohttp.ClientError, OSError) as error:
            raise EngineAway(str(error) or type(error).__name__) from None
        except ValueError as error:
            raise EngineError(f"{path} answered nonsense: {error}") from None
