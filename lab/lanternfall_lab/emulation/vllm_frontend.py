"""Makes a simulated pod answer as a vLLM server, so that other people's routers can drive the same pods as ours."""

import asyncio
import time
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Iterable
from contextlib import aclosing, suppress
from dataclasses import replace
from functools import partial
from typing import Any, NamedTuple, TypeVar

import msgspec
from aiohttp import HttpVersion11, web
from msgspec import Struct

from lanternfall.api import errors
from lanternfall.api.dialects.base import to_json
from lanternfall.api.dialects.chat import CHAT
from lanternfall.api.dialects.completions import COMPLETIONS, DONE, usage_json
from lanternfall.api.errors import ApiError, invalid
from lanternfall.api.http.connection import MAX_HEAD_BYTES, REQUEST_S, TOO_SLOW
from lanternfall.api.http.request import HttpRequest
from lanternfall.api.http.sockets import reset_on_close
from lanternfall.api.intake import ParsedRequest, Preprocessor
from lanternfall.api.models import ModelDirectory
from lanternfall.api.prompt.tokenizer import load_tokenizer
from lanternfall.api.resume.ids import IdSigner
from lanternfall.api.tenants.accounts import Keyring
from lanternfall.api.tenants.quotas import Quota, Quotas
from lanternfall.config.cost_model import DEFAULT_CONTEXT_TOKENS
from lanternfall.config.directory import TenantDirectory
from lanternfall.config.fleet import Fleet
from lanternfall.engine.simulated import kv_chunks
from lanternfall.protocol import reference
from lanternfall.protocol.message import Message
from lanternfall.protocol.node import ClusterConfig, Node, NodeIO, Store
from lanternfall.protocol.reply import Usage
from lanternfall.protocol.request import Request
from lanternfall.protocol.serving import (
    Blocks,
    CacheHit,
    Cancel,
    Declined,
    DeclineReason,
    Granted,
    Hop,
    Listening,
    Offer,
    Reply,
    TokenFrame,
    Urgency,
)
from lanternfall.protocol.tokens import (
    AT_LENGTH,
    FINISH_REASON_OF,
    GOES_ON,
    TOKEN_BYTES,
    TOKENS,
    blocks_for,
    reusable_blocks,
    unpack_rows,
)

_SLOT = 2**31 - 1  # No real scheduler has so many streams, so attempts cannot clash with theirs.
_MAX_QUEUED_S = 20.0
_OFFER_AGAIN_S = 0.05
_TIMEOUT_S = 5.0
_SILENT_S = 60.0


class Unserved(Exception):
    """The pod had no room for too long, is closed, or gave the request up."""


class LocalProgress(NamedTuple):
    cached_tokens: int
    tokens: list[int]
    end: int = GOES_ON


class LocalScheduler:
    """The smallest possible scheduler: it lives in a pod's process, and offers every request to that pod.

    It uses the pod's own name, and takes the messages that the pod addresses to itself. So the pod's core cannot
    tell these requests from a real scheduler's. Like a stock server it queues rather than refuses, within bounds.
    """

    def __init__(
        self, io: NodeIO, config: ClusterConfig, build_pod: Callable[[NodeIO, ClusterConfig], Node]
    ) -> None:
        self.pod = build_pod(_TappedIO(io, self._on_message), config)
        self._io, self._name = io, io.me.name
        # An inbox holds at most one reply, which `max_tokens` bounds.
        self._inboxes: dict[int, asyncio.Queue[Message | list[int]]] = {}
        self._serial = io.rng.randrange(1, 2**31)

    async def serve(self, request: Request, source: str | None) -> AsyncGenerator[LocalProgress, None]:
        """Yields no tokens on each grant, then the reply. `source` is a pod to fetch the prompt's cache from.

        A reply of one token needs no decoding, so a prefill pod can give that too.
        """
        give_up_s, is_first = self._io.now_s() + _MAX_QUEUED_S, True
        while self._io.now_s() < give_up_s:
            try:
                async with aclosing(self._attempt(self._offer(request, source, is_first))) as attempt:
                    async for progress in attempt:
                        give_up_s = 0.0 if progress.tokens else give_up_s
                        yield progress
                return
            except _Refused as refused:
                pod, decline_reason = refused.declined.pod, refused.declined.decline_reason
                if pod == self._name and decline_reason is DeclineReason.CLOSED:
                    break
                if pod == source and decline_reason in (DeclineReason.CLOSED, DeclineReason.BROKEN):
                    source = None  # As vLLM can, it recomputes what it could not fetch.
            await asyncio.sleep(0 if is_first else _OFFER_AGAIN_S)
            is_first = False
        raise Unserved

    def _offer(self, request: Request, source: str | None, is_first: bool) -> Offer:
        """The first offer asks to be on time, and later ones only for a place in the queue."""
        length, now_s = len(request.tokens) // TOKEN_BYTES, self._io.now_s()
        limit_s = request.arrived_s + self.pod.config.fleet.ttft_s(request.tenant, length)
        due_s = limit_s - self.pod.config.fleet.objectives.delivery_interval_s
        route = [Hop(self._name, True)]
        if source and request.max_tokens > 1 and source != self._name and source in self.pod.members:
            # Pods keep only whole blocks, so the source makes the last again. Lanes here are the scarcer.
            route = [Hop(self._name, False), Hop(source, True, reusable_blocks(length))]
        ending = request.max_tokens, request.ignore_eos, request.sim_output_tokens
        reply = Reply(request.id, b"", *ending, request.deadline_s - now_s, self._name)
        self._serial = self._serial % (2**31 - 1) + 1
        return Offer(
            attempt=self._serial << 32 | _SLOT,
            scheduler=self._name,
            route=tuple(route),
            root=request.root,
            hashes=request.hashes,
            context_tokens=length,
            first_block=0,
            tokens=bytes(request.tokens),
            urgency=Urgency.NEW,
            due_in_s=due_s - now_s + (0 if is_first else _MAX_QUEUED_S),
            timeout_s=_TIMEOUT_S,
            reply=reply if request.max_tokens > 1 else None,
            have_blocks=blocks_for(length) - 1,  # The last block says that a prefill is done, and its token.
            model=request.model,
        )

    async def _attempt(self, offer: Offer) -> AsyncGenerator[LocalProgress, None]:
        inbox = self._inboxes[offer.attempt] = asyncio.Queue()
        cached_tokens, end = 0, GOES_ON
        try:
            self.pod.on_message(self._name, offer)
            while end == GOES_ON:
                try:
                    async with asyncio.timeout(_SILENT_S):
                        news = await inbox.get()
                except TimeoutError:
                    raise Unserved from None
                if isinstance(news, list):
                    *tokens, end = news
                elif isinstance(news, Granted | CacheHit):
                    cached_tokens, tokens = news.cached_tokens, []
                elif isinstance(news, Blocks):
                    if news.kv_chunk.cached_tokens is not None:
                        cached_tokens = news.kv_chunk.cached_tokens
                    tokens, end = [self._token_after(news.kv_chunk.data, offer.context_tokens)], AT_LENGTH
                else:
                    assert isinstance(news, Declined)
                    raise _Refused(news)
                yield LocalProgress(cached_tokens, tokens, end)
        finally:
            del self._inboxes[offer.attempt]
            if end == GOES_ON:
                self.pod.on_message(self._name, Cancel(offer.attempt))

    def _token_after(self, last_row: bytes, length: int) -> int:
        return next(
            reference.continuation(kv_chunks.state_after(last_row), length, self.pod.config.alphabet)
        )[0]

    def _on_message(self, message: Message) -> None:
        if isinstance(message, TokenFrame):
            if message.wants_answer:
                self._io.call_at(0, self.pod.on_message, self._name, Listening())
            for row in unpack_rows(message.rows).tolist():
                slot, serial, _, count, end = row[:TOKENS]
                attempt = serial << 32 | slot
                if message.cached_tokens is not None:
                    self._post(attempt, CacheHit(attempt, message.cached_tokens))
                self._post(attempt, [*row[TOKENS : TOKENS + count], end])
        elif isinstance(message, Granted | Declined | Blocks):
            self._post(message.attempt, message)

    def _post(self, attempt: int, news: Message | list[int]) -> None:
        if inbox := self._inboxes.get(attempt):
            inbox.put_nowait(news)


class _Refused(Exception):
    def __init__(self, declined: Declined) -> None:
        self.declined = declined


class _TappedIO:
    """Hands what a node sends to its own name to `take`, and leaves the rest alone."""

    def __init__(self, io: NodeIO, take: Callable[[Message], None]) -> None:
        self.me, self.rng, self._io, self._take = io.me, io.rng, io, take

    @property
    def store(self) -> Store:
        return self._io.store

    def now_s(self) -> float:
        return self._io.now_s()

    def send(self, to: str, message: Message) -> None:
        if to == self.me.name:
            self._take(message)
        else:
            self._io.send(to, message)

    def broadcast(self, to: Iterable[str], message: Message) -> None:
        self._io.broadcast(to, message)

    def ready_for_bulk(self, to: str) -> bool:
        return self._io.ready_for_bulk(to)

    def call_at(self, at_s: float, callback: Callable[..., None], *args: Any) -> None:
        self._io.call_at(at_s, callback, *args)

    def call_near(self, at_s: float, slack_s: float, callback: Callable[..., None], *args: Any) -> None:
        self._io.call_near(at_s, slack_s, callback, *args)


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
        self._tokenizer, self._quotas = load_tokenizer(config.fleet.tokenizer), Quotas()
        self.tenants = TenantDirectory(config.fleet)
        self.keyring = Keyring(self.tenants, self._quotas)
        self._preprocessor = Preprocessor(config, ModelDirectory(config.fleet), IdSigner(config.secret))
        self._open = 0
        self._started_s = time.time()

    async def reconfigure(self, fleet: Fleet) -> None:
        self.tenants.set_fleet(fleet)

    def routes(self) -> list[web.RouteDef]:
        return [
            web.post("/v1/chat/completions", _with_errors(partial(self._complete, chat=True))),
            web.post("/v1/completions", _with_errors(partial(self._complete, chat=False))),
            web.post("/tokenize", _with_errors(self._tokenize)),
            web.get("/v1/models", self._list_models),
            web.get("/metrics/", self._show_metrics),
        ]

    async def _show_metrics(self, _: web.Request) -> web.Response:
        """No lease expires: a simulated pod is asked for its blocks, and never read behind its back."""
        started = f"process_start_time_seconds {self._started_s}\n"
        return web.Response(text=started + "vllm:nixl_num_kv_expired_reqs_total 0.0\n")

    async def _list_models(self, _: web.Request) -> web.Response:
        # Routers choose their dialect by the owner.
        model = {
            "id": self._model,
            "object": "model",
            "owned_by": "vllm",
            "max_model_len": DEFAULT_CONTEXT_TOKENS,
        }
        return _json(to_json({"object": "list", "data": [model]}))

    async def _tokenize(self, http: web.Request) -> web.Response:
        account = self.keyring.find(_authorization(http))
        quota = account.quota if account else self._quotas.unauthenticated
        return _json(await _work_on_body(http, quota, self._preprocessor.preview))

    async def _complete(self, http: web.Request, chat: bool) -> web.StreamResponse:
        account = self.keyring.account_for(_authorization(http))

        def read(asked: HttpRequest) -> tuple[ParsedRequest, Handoff]:
            return self._preprocessor.parse(
                asked, account, CHAT if chat else COMPLETIONS, _ROUTERS_FIELDS
            ), _read_handoff(asked.body)

        parsed, handoff = await _work_on_body(http, account.quota, read)
        self.keyring.account_for(_authorization(http))  # It may have been revoked while the body came.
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
        if parsed.dialect.is_chat and parsed.reply_options.with_token_ids:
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
                last = _event(self._body(parsed, []) | used) if parsed.reply_options.with_usage else b""
            except Unserved:
                last = b"data: %b\n\n" % _GAVE_UP.body
            await response.write_eof(last + DONE)
            if unframed:
                reset_on_close(unframed, False)
        return response

    def _body(self, parsed: ParsedRequest, choices: list[dict[str, Any]]) -> dict[str, Any]:
        chat_kind = "chat.completion.chunk" if parsed.streamed else "chat.completion"
        return {
            "id": parsed.signed_id.id,
            "object": chat_kind if parsed.dialect.is_chat else "text_completion",
            "created": parsed.signed_id.arrived_ms // 1000,
            "model": self._model,
            "choices": choices,
        }

    def _choice(
        self, parsed: ParsedRequest, progress: LocalProgress, is_first: bool = True
    ) -> dict[str, Any]:
        text = self._tokenizer.decode(progress.tokens)
        choice: dict[str, Any] = {"index": 0, "finish_reason": FINISH_REASON_OF.get(progress.end)}
        if parsed.dialect.is_chat:
            role = {"role": "assistant"} if is_first else {}
            choice["delta" if parsed.streamed else "message"] = role | {"content": text}
        else:
            choice["text"] = text
        if parsed.reply_options.with_token_ids:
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
    return usage_json(
        Usage(len(parsed.request.tokens) // TOKEN_BYTES, min(hit_tokens, last.cached_tokens), made)
    )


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
