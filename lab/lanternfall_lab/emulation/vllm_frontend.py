"""Makes a simulated pod look like a vLLM server, so that other people's routers can drive it.

It takes what a scheduler's door takes, and answers as vLLM does: no event ids, so no resume and no failover.
Each event carries one of the pod's deliveries, so a router relays as many events as our schedulers write.

Prefill and decode part as with vLLM's NIXL connector. An unstreamed reply of one token carries
`kv_transfer_params`, and the pod that is sent those with the same prompt fetches its cache from this one.
"""

import asyncio
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import aclosing, suppress
from dataclasses import replace
from functools import partial
from typing import Any, TypeVar

import msgspec
from aiohttp import HttpVersion11, web
from msgspec import Struct

from lanternfall.api import errors
from lanternfall.api.errors import ApiError, invalid
from lanternfall.api.http import MAX_HEAD_BYTES, REQUEST_S, TOO_SLOW, HttpRequest, reset_on_close
from lanternfall.api.ids import IdSigner
from lanternfall.api.preprocessor import ParsedRequest, Preprocessor
from lanternfall.api.stream_shapes import DONE, to_json, usage
from lanternfall.api.tenants import Quota, Quotas
from lanternfall.api.tenants_keys import UNAUTHENTICATED, Keyring
from lanternfall.api.tokenizer import load_tokenizer
from lanternfall.config.cost_model import MAX_CONTEXT_TOKENS
from lanternfall.config.fleet import Fleet
from lanternfall.protocol.request_blocks import TOKEN_BYTES
from lanternfall.protocol.request_token_rows import FINISH_REASON_OF
from lanternfall_lab.emulation.vllm_frontend_local_desk import LocalProgress, LocalScheduler, Unserved

T = TypeVar("T")

_MAX_REQUESTS = 10_000
_ROUTERS_FIELDS = ("kv_transfer_params", "request_id")  # With these a router pairs a prefill with its decode.
_GAVE_UP = ApiError(503, "pod_unavailable", "This pod is full, is closed, or had to stop the request.")

Handler = Callable[[web.Request], Awaitable[web.StreamResponse]]


class Handoff(Struct):
    """`kv_transfer_params`. Routers pass it from the prefill's reply to the decode's request unread."""

    do_remote_prefill: bool | None = None
    do_remote_decode: bool | None = None
    remote_engine_id: str | None = None
    remote_cached_tokens: int | None = None  # Our addition, so that `usage` shows the prefill's real hit.


class _WithHandoff(Struct):
    kv_transfer_params: Handoff | None = None


class VllmFrontend:
    def __init__(self, scheduler: LocalScheduler) -> None:
        """Takes a second or two, to load the tokenizer."""
        config = scheduler.pod.config
        self._scheduler, self._model = scheduler, config.fleet.model
        self._tokenizer, self._quotas = load_tokenizer(config.fleet.tokenizer), Quotas(config.fleet.tenants)
        self._keyring = Keyring(config.fleet, self._quotas)
        self._preprocessor = Preprocessor(config, self._tokenizer, IdSigner(config.secret))
        self._open = 0

    async def reconfigure(self, fleet: Fleet) -> None:
        await self._preprocessor.add_cache_domains(fleet)
        self._keyring.set_tenants(fleet.tenants)
        await self._preprocessor.drop_other_cache_domains(fleet)

    def routes(self) -> list[web.RouteDef]:
        return [
            web.post("/v1/chat/completions", _with_errors(partial(self._complete, chat=True))),
            web.post("/v1/completions", _with_errors(partial(self._complete, chat=False))),
            web.post("/tokenize", _with_errors(self._tokenize)),
            web.get("/v1/models", self._list_models),
        ]

    async def _list_models(self, _: web.Request) -> web.Response:
        # Routers choose their dialect by the owner.
        model = {
            "id": self._model,
            "object": "model",
            "owned_by": "vllm",
            "max_model_len": MAX_CONTEXT_TOKENS,
        }
        return _json(to_json({"object": "list", "data": [model]}))

    async def _tokenize(self, http: web.Request) -> web.Response:
        account = self._keyring.find(_authorization(http))
        quota = account.quota if account else self._quotas.unauthenticated
        preview = partial(
            self._preprocessor.preview, cache_domain=account.cache_domain if account else UNAUTHENTICATED
        )
        return _json(await _work_on_body(http, quota, preview))

    async def _complete(self, http: web.Request, chat: bool) -> web.StreamResponse:
        account = self._keyring.account_for(_authorization(http))

        def read(asked: HttpRequest) -> tuple[ParsedRequest, Handoff]:
            return self._preprocessor.parse(asked, account, chat, _ROUTERS_FIELDS), _read_handoff(asked.body)

        parsed, handoff = await _work_on_body(http, account.quota, read)
        self._keyring.account_for(_authorization(http))  # It may have been revoked while the body came.
        if parsed.stops:
            raise invalid("stop", "is not supported at a pod's own door", "unsupported_parameter")
        if self._open >= _MAX_REQUESTS:
            return _refusal(errors.BUSY)
        source = handoff.remote_engine_id if handoff.do_remote_prefill else None
        answer = self._stream if parsed.streamed else self._answer_whole
        self._open += 1
        try:
            async with aclosing(self._scheduler.serve(parsed.request, source)) as reply:
                return await answer(http, parsed, handoff, reply)
        except Unserved:
            return _refusal(_GAVE_UP)
        finally:
            self._open -= 1

    async def _answer_whole(
        self, _: web.Request, parsed: ParsedRequest, handoff: Handoff, reply: AsyncIterator[LocalProgress]
    ) -> web.Response:
        steps = [progress async for progress in reply]
        whole = steps[-1]._replace(tokens=[token for step in steps for token in step.tokens])
        used = _usage(parsed, handoff, whole, len(whole.tokens))
        offered = Handoff(True, False, self._scheduler.pod.io.me.name, whole.cached_tokens)
        prefills_only = parsed.request.max_tokens == 1
        more: dict[str, Any] = {"usage": used, "kv_transfer_params": offered if prefills_only else None}
        if parsed.chat and parsed.with_token_ids:
            more["prompt_token_ids"] = memoryview(bytes(parsed.request.tokens)).cast("I").tolist()
        return _json(to_json(self._body(parsed, [self._choice(parsed, whole)]) | more))

    async def _stream(
        self, http: web.Request, parsed: ParsedRequest, handoff: Handoff, reply: AsyncIterator[LocalProgress]
    ) -> web.StreamResponse:
        progress, made = await anext(reply), 0
        response = web.StreamResponse(headers={"Content-Type": "text/event-stream"})
        unframed = http.transport if http.version < HttpVersion11 else None
        with suppress(ConnectionError):
            if unframed:
                reset_on_close(unframed)
            await response.prepare(http)
            try:
                async for progress in reply:
                    if progress.tokens:
                        choice = self._choice(parsed, progress, is_first=not made)
                        made += len(progress.tokens)
                        await response.write(_event(self._body(parsed, [choice])))
                used = {"usage": _usage(parsed, handoff, progress, made)}
                last = _event(self._body(parsed, []) | used) if parsed.with_usage else b""
            except Unserved:
                last = b"data: %b\n\n" % _GAVE_UP.body
            await response.write_eof(last + DONE)
            if unframed:
                reset_on_close(unframed, False)
        return response

    def _body(self, parsed: ParsedRequest, choices: list[dict[str, Any]]) -> dict[str, Any]:
        chat_kind = "chat.completion.chunk" if parsed.streamed else "chat.completion"
        return {
            "id": parsed.parsed_id.id,
            "object": chat_kind if parsed.chat else "text_completion",
            "created": parsed.parsed_id.arrived_ms // 1000,
            "model": self._model,
            "choices": choices,
        }

    def _choice(
        self, parsed: ParsedRequest, progress: LocalProgress, is_first: bool = True
    ) -> dict[str, Any]:
        text = self._tokenizer.decode(progress.tokens)
        choice: dict[str, Any] = {"index": 0, "finish_reason": FINISH_REASON_OF.get(progress.end)}
        if parsed.chat:
            role = {"role": "assistant"} if is_first else {}
            choice["delta" if parsed.streamed else "message"] = role | {"content": text}
        else:
            choice["text"] = text
        if parsed.with_token_ids:
            choice["token_ids"] = progress.tokens
        return choice


async def _work_on_body(http: web.Request, quota: Quota, work: Callable[[HttpRequest], T]) -> T:
    """The pod's lanes run on this loop too, so a caller that is out of memory or CPU time is refused."""
    size_bytes = MAX_HEAD_BYTES + min(http.content_length or http.client_max_size, http.client_max_size)
    if not quota.buffered_bytes.has_room(size_bytes):
        raise replace(errors.OVER_QUOTA)
    quota.buffered_bytes.add(size_bytes)
    try:
        async with asyncio.timeout(REQUEST_S):
            body = bytearray(await http.read())
    except TimeoutError:
        raise replace(TOO_SLOW) from None
    finally:
        quota.buffered_bytes.add(-size_bytes)
    started_s = time.monotonic()
    if not quota.cpu.is_free(started_s):
        raise replace(errors.OVER_QUOTA)
    try:
        return work(HttpRequest(started_s, body=body))
    finally:
        quota.cpu.charge(started_s)


def _read_handoff(body: bytearray) -> Handoff:
    try:
        return msgspec.json.decode(body, type=_WithHandoff).kv_transfer_params or Handoff()
    except msgspec.ValidationError as error:
        raise invalid("kv_transfer_params", f"is not valid: {error}") from None


def _usage(parsed: ParsedRequest, handoff: Handoff, last: LocalProgress, made: int) -> dict[str, Any]:
    hit_tokens = last.cached_tokens if handoff.remote_cached_tokens is None else handoff.remote_cached_tokens
    return usage(len(parsed.request.tokens) // TOKEN_BYTES, min(hit_tokens, last.cached_tokens), made)


def _with_errors(handle: Handler) -> Handler:
    async def handle_or_refuse(http: web.Request) -> web.StreamResponse:
        try:
            return await handle(http)
        except ApiError as error:
            return _refusal(error)

    return handle_or_refuse


def _event(body: dict[str, Any]) -> bytes:
    return b"data: %b\n\n" % to_json(body)


def _refusal(error: ApiError) -> web.Response:
    return _json(error.body, error.status)


def _authorization(http: web.Request) -> bytes:
    return http.headers.get("Authorization", "").encode(errors="replace")


def _json(body: bytes, status: int = 200) -> web.Response:
    return web.Response(body=body, status=status, content_type="application/json")
