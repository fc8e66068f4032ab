"""The HTTP calls that a pod makes to a stock vLLM server.

Every prompt goes as token ids, so that the engine runs exactly the prompt that was routed, chunked and handed off.
That holds for a passthrough chat too, whose grammar and parsers are the engine's: vLLM's chat route takes a
tokenised prompt in `kv_transfer_params`. An engine too old for that would answer the placeholder messages
instead, so the prompt that it reports is checked.
"""

import asyncio
import logging
import os
import re
import socket
import time
from array import array
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Iterator
from contextlib import aclosing, asynccontextmanager, contextmanager, nullcontext, suppress
from math import inf
from typing import Any, NamedTuple, TypeVar
from urllib.parse import urlencode

import aiohttp
import msgspec
from msgspec import Raw, Struct
from msgspec.structs import replace

from lanternfall.config.engines import device_in, step_tokens_in
from lanternfall.engine.vllm.errors import (
    SLOT_METRICS,
    EngineAway,
    EngineError,
    EngineUnreached,
    NoSpareSlot,
    PrefillGuard,
    check_spare_slot,
    error_from,
    looks_like_cpu,
)
from lanternfall.engine.vllm.leases import Handoff, Leases
from lanternfall.protocol.reply import Delta, EngineFailure
from lanternfall.protocol.sampling import Passthrough, Sampling
from lanternfall.protocol.tokens import AT_LENGTH, BLOCK_TOKENS, GOES_ON, STOPPED, TOKEN_BYTES

log = logging.getLogger(__name__)

T = TypeVar("T")

CHAT_COMPLETIONS = "/v1/chat/completions"
# A whole reply's deltas may have to be sent at once, and must fit the queue to a scheduler.
MAX_REPLY_BYTES = 24 * 2**20

TOO_LARGE = EngineFailure(
    400, "reply_too_large", "The reply's JSON is over 24 MiB. Ask for fewer logprobs or tokens."
)
_WHOLE_KEYS = ("message", "text", "logprobs", "finish_reason", "stop_reason", "token_ids")
_PIECE_BYTES = 2**15  # A message carries a few hundred deltas, and must fit one frame.
_PASSTHROUGH_KEYS = ("delta", "text", "logprobs", "finish_reason", "stop_reason")

KEY_VARIABLE = "VLLM_API_KEY"

COMPLETIONS = "/v1/completions"
PROBE_SALT = b"probe"
_GRAMMAR_FIELDS = {"response_format", "structured_outputs", "tools"}
_DEATH_CHECK_S = 0.5
_ABORT_S = 1.0  # By then an engine that is running has noticed that a request's connection is closed.
# A machine that vanishes closes no connection. Once it is back it resets these probes, and after two minutes
# without it they give up.
_TCP_PROBES = {"TCP_KEEPIDLE": 2, "TCP_KEEPINTVL": 2, "TCP_KEEPCNT": 60}
_CHECK_S = 5.0
_MAX_ERROR_BYTES = 16_384
_ENDS = {None: GOES_ON, "stop": STOPPED, "length": AT_LENGTH, "tool_calls": STOPPED, "repetition": STOPPED}
_OFFLOAD_LIMIT = "max_offload_tokens"  # vLLM's OffloadingConnector reads it, and NIXL ignores it.
_ONE_GREEDY_TOKEN = {"max_tokens": 1, "temperature": 0}
_WHOLE = {"stream": False, "return_token_ids": True}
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
    handoff: Handoff | None = None  # From another engine's `prefill` of the same prompt.
    adapter: str = ""
    offloads: bool = True  # Whether the engine may copy its KV cache to host memory.


class Output(NamedTuple):
    """One event of a reply. A request's first has no tokens, and means that the engine has accepted it."""

    tokens: list[int]
    end: int = GOES_ON
    cached_tokens: int | None = None  # With the ending, if the engine has `--enable-prompt-tokens-details`.
    delta: Delta | None = None  # Only a passthrough reply has one.
    ends_choice: bool = False  # Another choice follows, from the same prompt.
    ends_prefill: bool = False  # An unstreamed reply has no first token to show that its prefill is over.
    came_s: float = inf  # It had reached the pod by then, on the monotonic clock.


class PrefillResult(NamedTuple):
    transfer_params: bytes | None  # An engine with no KV connector gives none.
    cached_tokens: int | None


class _Model(Struct):
    id: str
    root: str | None = None
    parent: str | None = None  # A LoRA adapter names its base model here, and has no window of its own.
    max_model_len: int | None = None


class _Models(Struct):
    data: list[_Model]


class _Choice(Struct):
    token_ids: list[int] | None = None
    finish_reason: str | None = None


class _PromptDetails(Struct):
    cached_tokens: int | None = None


class _CompletionDetails(Struct):
    reasoning_tokens: int | None = None


class _Usage(Struct):
    completion_tokens_details: _CompletionDetails | None = None
    prompt_tokens_details: _PromptDetails | None = None


class _Answer(Struct):
    choices: list[_Choice] = []
    usage: _Usage | None = None
    kv_transfer_params: Raw = Raw(b"null")
    prompt_token_ids: list[int] | None = None
    error: Any = None

    @property
    def reasoning_tokens(self) -> int | None:
        details = self.usage.completion_tokens_details if self.usage else None
        return details.reasoning_tokens if details else None

    @property
    def cached_tokens(self) -> int | None:
        details = self.usage.prompt_tokens_details if self.usage else None
        return details.cached_tokens if details else None


class VllmClient:
    """The few calls that a pod makes to a vLLM server. Every way in which one can fail is an `EngineError`.

    Prompts go as token ids to `/v1/completions`, once some engine has made them: see `renderer`. A passthrough chat
    goes as token ids too: see `passthrough_body`. The cache salt keeps tenants' prefixes apart inside the engine.
    """

    def __init__(self, url: str, key: str | None = None, adapter_names: tuple[str, ...] = ()) -> None:
        self.url = url.partition("?")[0].rstrip("/")
        self.window_tokens = 0  # 0 until the engine has reported it.
        self.last_token_s = float("-inf")  # On the monotonic clock.
        self.answered_posts = 0  # Of the model itself. They show that an examination is getting on.
        self.caches_prefixes = True
        self.model = self.model_source = ""  # The name that it serves, and what it was started with.
        self.adapters: dict[str, str] = {}  # Where each was loaded from, by its name.
        self._adapter_names = adapter_names  # The fleet's. No request names another, or hits its cache.
        # Awaited, with the adapter's name, before the answer to a call that is not a probe is used.
        self.on_answer: Callable[[str], Awaitable[None]] | None = None
        self._max_reply_tokens = 0  # It is looked up when first needed.
        self.has_spare_slot = False  # When it was last asked.
        self._adapter_calls, self._adapter_ran_s = 0, float("-inf")
        self._clean_s = float("-inf")  # No adapter that ran before this has spoiled this era's cache.
        self._spoiled_s = float("-inf")  # What was open then may have been spoiled.
        self.open_calls: set[object] = set()  # For completions.
        self.leases = Leases()
        self._aborting: set[asyncio.Task[None]] = set()
        self._named_device, self._step_tokens = device_in(url), step_tokens_in(url)
        self._guard: PrefillGuard | None = None  # Only a CPU engine has one.
        self._takes_requests = asyncio.Event()
        self._takes_requests.set()
        self._session = aiohttp.ClientSession(
            # Behind a proxy, a connection that was kept may lead to another engine than a new one does.
            connector=aiohttp.TCPConnector(limit=0, force_close=True, socket_factory=_probing_socket),
            headers={"Authorization": f"Bearer {key or os.environ.get(KEY_VARIABLE, 'none')}"},
            timeout=aiohttp.ClientTimeout(total=None),  # Schedulers watch each stream, and cancel.
            read_bufsize=MAX_REPLY_BYTES // 2,  # A line may have twice this, and may hold most of a reply.
        )

    async def aclose(self) -> None:
        for task in self._aborting:
            task.cancel()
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
        self.model, self.window_tokens = base.id, base.max_model_len
        self.model_source = base.root or base.id
        adapters = {model.id: model.root or "" for model in models if model.parent is not None}
        ours = [name for name in self._adapter_names if name in adapters and name in self.adapters]
        if any(self.adapters[name] != adapters[name] for name in ours):
            self.leases.start_era()  # An examination would miss one that has been put back by then.
        self.adapters = adapters

    async def has_died(self) -> bool:
        """Whether it has exited, or says that it is dead. One that only does not answer may be paused."""
        try:
            async with asyncio.timeout(_DEATH_CHECK_S):
                await self._get("/health")
        except (EngineError, TimeoutError) as error:
            return isinstance(error, EngineError)
        return False

    async def answers_at_once(self) -> bool:
        with suppress(EngineError, TimeoutError):
            async with asyncio.timeout(_DEATH_CHECK_S):
                await self._get("/health")
                return True
        return False

    async def metrics(self) -> str:
        """The `/metrics` page, or nothing if the engine serves none."""
        with suppress(EngineError):
            return (await self._get("/metrics")).decode(errors="replace")
        return ""

    async def some_metrics(self, *names: str) -> str:
        """At least those, if it has them. The last slash leads to a handler that takes a tenth of the time."""
        try:
            page = await self._get("/metrics/?" + urlencode([("name[]", name) for name in names]))
        except EngineAway:
            raise
        except EngineError:
            return await self.metrics()
        return page.decode(errors="replace")

    def learn_device(self, metrics: str) -> None:
        """Finds out whether the engine runs on a CPU. Needed once for each start of the engine."""
        self._max_reply_tokens = 0
        if self._named_device:
            is_cpu = self._named_device == "cpu"
        else:  # A scrape that failed shows nothing new.
            is_cpu = looks_like_cpu(metrics) if metrics else self.is_cpu
            if is_cpu and not self.is_cpu:
                log.warning(
                    "%s looks like a CPU engine. If it is not, add `?device=gpu` to its URL", self.url
                )
        self._guard = (self._guard or PrefillGuard(self._step_tokens)) if is_cpu else None

    @property
    def is_cpu(self) -> bool:
        return self._guard is not None

    async def probe(self, *, ask_for_handoff: bool) -> bool:
        """Asks for one token, since `/health` passes even while the engine hangs. True if it offered a hand-off."""
        options = {"kv_transfer_params": _ASK_FOR_HANDOFF} if ask_for_handoff else {}
        return bool((await self._one_token(bytes(TOKEN_BYTES), PROBE_SALT, options)).transfer_params)

    async def post(self, path: str, body: dict[str, Any], kind: type[T], *, prefill_tokens: int = 0) -> T:
        """A call whose answer is not streamed, to the base model unless it names another."""
        data = msgspec.json.encode({"model": self.model} | body)
        headers = {"Content-Type": "application/json"}
        turn = self._turn(prefill_tokens) if prefill_tokens else nullcontext()
        with self._counting_adapter(body):
            async with turn, self._call("POST", path, data=data, headers=headers) as response:
                self.answered_posts += path == COMPLETIONS
                return msgspec.json.decode(await response.read(), type=kind)

    async def token_limit(self, path: str, body: dict[str, Any]) -> int | None:
        """The engine's cap on that request's reply. No route shows it, but the error for `min_tokens` names it."""
        try:
            await self.post(path, body | {"min_tokens": self.window_tokens}, _Answer)
        except EngineError as error:
            if not error.failure.is_permanent:
                raise
            if found := re.search(r"max_tokens=(\d+)", error.failure.message):
                return int(found[1])
        log.warning(
            "%s did not say where it ends a reply, so it is taken to have no limit of its own", self.url
        )
        return None

    async def max_reply_tokens(self) -> int:
        """The engine's cap on `max_tokens`, which an operator may have set for every request."""
        if not self._max_reply_tokens:
            longest = {"prompt": [0], "max_tokens": self.window_tokens - 1}
            self._max_reply_tokens = await self.token_limit(COMPLETIONS, longest) or self.window_tokens
        return self._max_reply_tokens

    async def prefill(
        self,
        prompt: bytes,
        salt: bytes,
        *,
        export: bool = False,
        fetch: Handoff | None = None,
        adapter: str = "",
        offloads: bool = True,
    ) -> PrefillResult:
        """Leaves the prompt's KV cache in the engine. `fetch` is what another's `export` of it gave."""
        async with self._turn(1 if fetch else len(prompt) // TOKEN_BYTES):
            options = await self._model_for(adapter, offloads) | (
                {"kv_transfer_params": _ASK_FOR_HANDOFF} if export else {}
            )
            return await self._one_token(prompt, salt, options, fetch)

    async def compile_grammar(self, passthrough: Passthrough) -> None:
        """Has the engine compile and cache a request's grammar. A greedy one-token request needs no turn."""
        options = _ONE_GREEDY_TOKEN | _STREAMED
        async with self._complete(bytes(TOKEN_BYTES), PROBE_SALT, options, passthrough) as (events, _):
            async for _event in _answers(events):
                pass

    def generate(self, generation: Generation) -> AsyncGenerator[Output, None]:
        """Generates each choice in turn. The first choice's cache hit is reported as the request's."""
        return (self._generate_whole if generation.sampling.is_whole else self._generate_streamed)(generation)

    async def _generate_whole(self, generation: Generation) -> AsyncGenerator[Output, None]:
        """vLLM says nothing until an unstreamed reply ends, so a one-token request shows when the prefill has."""
        prompt, salt, sampling = generation.prompt, generation.salt, generation.sampling
        model, warmed = await self._model_for(generation.adapter, generation.offloads), None
        answers, lines = list[_Answer](), b""
        for index in range(sampling.choices):
            choice = _choice_of(generation, index)
            handoff = choice.handoff
            cold_tokens = BLOCK_TOKENS if handoff else len(prompt) // TOKEN_BYTES
            async with self._turn(cold_tokens) as end_turn:
                if self.caches_prefixes and (not index or self._would_split(cold_tokens, sampling)):
                    result = await self._one_token(prompt, salt, model, handoff)
                    warmed = warmed or result
                if not index:
                    yield Output([], ends_prefill=True)
                answer, data = await self._answer_whole(choice, model, end_turn)
            answers.append(answer)
            if len(lines := lines + whole_choice_of(data, index)) > MAX_REPLY_BYTES:
                raise EngineError("a relayed reply is too large", TOO_LARGE)
        tokens = [token for answer in answers for token in answer.choices[0].token_ids or ()]
        counts = [answer.reasoning_tokens for answer in answers if answer.reasoning_tokens is not None]
        *pieces, last = whole_deltas(lines, tokens, sum(counts) if counts else None)
        for piece in pieces:
            yield Output([], delta=piece)
        end = _ENDS[answers[-1].choices[0].finish_reason]
        yield Output(tokens, end, (warmed or answers[0]).cached_tokens, last)

    async def _answer_whole(
        self, generation: Generation, model: dict[str, Any], end_turn: Callable[[], None]
    ) -> tuple[_Answer, bytes]:
        prompt, passthrough = generation.prompt, generation.sampling.passthrough

        async def ask() -> bytes:
            options = _options_for(generation) | model
            async with self._complete(prompt, generation.salt, options, passthrough) as (body, vouch):
                data = bytes(await body.read())
                vouch()
                return data

        async def see_prefilled() -> None:
            # The engine takes requests in order, so by a later probe's token the prompt has had its step. The first
            # probe may overtake it on the way.
            for _ in range(2 if self._guard else 0):
                if not asked.done():
                    await self.probe(ask_for_handoff=False)

        asked, probing = asyncio.create_task(ask()), asyncio.create_task(see_prefilled())
        try:
            # In a full engine a probe can wait for a slot until long after the reply has ended.
            await asyncio.wait([asked, probing], return_when=asyncio.FIRST_COMPLETED)
            if probing.done():
                probing.result()
            end_turn()
            answer = _checked(data := await asked)
        finally:
            asked.cancel()
            probing.cancel()
        if len(answer.choices) != 1 or not answer.choices[0].finish_reason:
            raise EngineError("a reply has no finish_reason")
        if passthrough and passthrough.chat:
            check_prompt(answer.prompt_token_ids, prompt)
        self.last_token_s = time.monotonic()
        return answer, data

    async def _generate_streamed(self, generation: Generation) -> AsyncGenerator[Output, None]:
        sampling, endings, size_bytes = generation.sampling, list[Output](), 0
        for index in range(sampling.choices):
            async with aclosing(self._generate_choice(_choice_of(generation, index), index)) as outputs:
                async for output in outputs:
                    size_bytes += len(output.delta.choice) if output.delta else 0
                    if size_bytes > MAX_REPLY_BYTES:
                        raise EngineError("a relayed reply is too large", TOO_LARGE)
                    if output.end == GOES_ON:
                        yield output
                    else:
                        endings.append(output)
            if index + 1 < sampling.choices:
                yield endings[-1]._replace(end=GOES_ON, ends_choice=True)
        delta = endings[-1].delta
        if delta and delta.reasoning_tokens is not None:
            counts = [each.delta.reasoning_tokens or 0 for each in endings if each.delta]
            delta = replace(delta, reasoning_tokens=sum(counts))
        yield endings[-1]._replace(cached_tokens=endings[0].cached_tokens, delta=delta)

    async def _generate_choice(self, generation: Generation, index: int) -> AsyncGenerator[Output, None]:
        prompt, salt, passthrough = generation.prompt, generation.salt, generation.sampling.passthrough
        model = await self._model_for(generation.adapter, generation.offloads)
        is_prompt_checked = not (passthrough and passthrough.chat)
        # With a hand-off the engine computes only the prompt's last token.
        cold_tokens = 1 if generation.handoff else len(prompt) // TOKEN_BYTES
        async with self._turn(cold_tokens) as end_turn:
            warmed = None
            if self._would_split(cold_tokens, generation.sampling):
                warmed = await self._one_token(prompt, salt, model)
            ending, last = None, _Answer()
            # A chat's opening comes before its fetch can fail, and must not rule out asking again without one.
            held, is_fetching = list[Output](), generation.handoff is not None
            options = _options_for(generation) | model
            async with self._complete(prompt, salt, options, passthrough, generation.handoff) as (
                events,
                vouch,
            ):
                yield Output([])
                async for last, data, came_s in _answers(events):
                    if not is_prompt_checked:
                        check_prompt(last.prompt_token_ids, prompt)
                        is_prompt_checked = True
                    for choice in last.choices if ending is None else ():
                        if choice.token_ids or choice.finish_reason:
                            vouch()
                            end_turn()
                        self.last_token_s = time.monotonic()
                        tokens, delta = choice.token_ids or [], None
                        if passthrough:
                            *pieces, (tokens, delta) = deltas_of(data, index)
                            held += [Output(ids, delta=piece, came_s=came_s) for ids, piece in pieces]
                        output = Output(tokens, _ENDS[choice.finish_reason], delta=delta, came_s=came_s)
                        is_fetching &= not (choice.token_ids or choice.finish_reason)
                        while held and not is_fetching:
                            yield held.pop(0)
                        if is_fetching:
                            held.append(output)
                        elif output.end == GOES_ON:
                            yield output
                        else:
                            ending = output  # It waits for the usage, which comes straight after it.
        if ending is None:
            raise EngineError("a stream ended with no finish_reason")
        # A hit on what the one-token request had just computed saved nothing, so report that request's hit.
        cached_tokens = warmed.cached_tokens if warmed else last.cached_tokens
        delta = ending.delta and replace(ending.delta, reasoning_tokens=last.reasoning_tokens)
        yield ending._replace(cached_tokens=cached_tokens, delta=delta)

    async def has_route(self, path: str) -> bool:
        """For one that takes no `GET`."""
        try:
            await self._get(path)
        except EngineAway:
            raise
        except EngineError as error:
            return error.status != 404
        return True

    async def check_adapters_are_safe(self) -> None:
        if not self._guard:
            return
        asked_s = time.monotonic()
        await self.check()  # First, so that one which is unloaded meanwhile is not missed by both.
        listed_adapters = len(self.adapters)
        try:
            check_spare_slot(await self.some_metrics(*SLOT_METRICS), listed_adapters)
        except NoSpareSlot:
            now_s, may_be_spoiled = time.monotonic(), self.may_be_touched_by_adapter(self._clean_s)
            if self.has_spare_slot or may_be_spoiled:
                self.leases.start_era()
            if may_be_spoiled:  # So may all that is running, which could have hit that cache.
                self._spoiled_s = now_s
            self.has_spare_slot, self._clean_s = False, now_s
            raise
        if asked_s > self._clean_s:  # Or a later check has overtaken this one.
            self.has_spare_slot, self._clean_s = True, asked_s

    def may_be_touched_by_adapter(self, opened_s: float) -> bool:
        """Whether a request may have shared a step with one, or hit the cache of another that had.

        Slots are never given back, so a check that finds one spare clears all the calls that had ended by then.
        """
        return self._adapter_calls > 0 or self._adapter_ran_s > self._clean_s or self._spoiled_s > opened_s

    @contextmanager
    def _counting_adapter(self, options: dict[str, Any]) -> Iterator[None]:
        self._adapter_calls += "model" in options
        try:
            yield
        finally:
            if "model" in options:  # If it was given up, the engine may not know that yet.
                self._adapter_calls -= 1
                self._adapter_ran_s = time.monotonic() + _ABORT_S

    async def _model_for(self, adapter: str, offloads: bool) -> dict[str, Any]:
        """The options that all the requests for one sequence share."""
        if adapter:
            await self.check_adapters_are_safe()
        return ({"model": adapter} if adapter else {}) | ({} if offloads else {_OFFLOAD_LIMIT: 0})

    def _would_split(self, cold_tokens: int, sampling: Sampling) -> bool:
        """Whether the prompt must first be prefilled greedily. See `PrefillGuard`."""
        return self._guard is not None and cold_tokens > self._guard.room_tokens and sampling.temperature != 0

    @asynccontextmanager
    async def _turn(self, prompt_tokens: int) -> AsyncIterator[Callable[[], None]]:
        end_turn = await self._guard.enter(prompt_tokens) if self._guard else lambda: None
        try:
            yield end_turn
        finally:
            end_turn()

    @asynccontextmanager
    async def kept_clear(self) -> AsyncIterator[None]:
        """Lets `post` send long prompts without a turn, since those who hold the turns may be waiting for them.

        The engine takes requests in order, so such a prompt can split only a later one, and none is sent meanwhile.
        Those that are on their way have had their step after two probes.
        """
        if self._guard:
            self._takes_requests.clear()
        try:
            for _ in range(2 if self._guard else 0):
                body = {"prompt": [0], "cache_salt": PROBE_SALT.hex()} | _ONE_GREEDY_TOKEN
                await self.post(COMPLETIONS, body, _Answer)
            yield
        finally:
            self._takes_requests.set()

    async def _one_token(
        self, prompt: bytes, salt: bytes, options: dict[str, Any], handoff: Handoff | None = None
    ) -> PrefillResult:
        async with self._complete(prompt, salt, _ONE_GREEDY_TOKEN | options, None, handoff) as (
            response,
            vouch,
        ):
            answer = msgspec.json.decode(await response.read(), type=_Answer)
            vouch()
        if not answer.choices:
            raise EngineError(f"{COMPLETIONS} answered with no choice")
        self.last_token_s, params = time.monotonic(), bytes(answer.kv_transfer_params)
        return PrefillResult(None if params in (b"null", b"{}") else params, answer.cached_tokens)

    async def _get(self, path: str) -> bytes:
        timeout = aiohttp.ClientTimeout(
            total=_CHECK_S, ceil_threshold=inf
        )  # Or it is rounded up by a second.
        async with self._call("GET", path, timeout=timeout) as response:
            return await response.read()

    @asynccontextmanager
    async def _complete(
        self,
        prompt: bytes,
        salt: bytes,
        options: dict[str, Any],
        passthrough: Passthrough | None = None,
        handoff: Handoff | None = None,
    ) -> AsyncIterator[tuple[aiohttp.ClientResponse, Callable[[], None]]]:
        """Gives the response, and what must be called before any of its tokens is used: see `leases`."""
        await self._takes_requests.wait()
        ids, era = memoryview(prompt).cast("I").tolist(), self.leases.era()
        body = {"model": self.model, "prompt": ids, "cache_salt": (salt + era).hex()} | options
        if handoff:
            body["kv_transfer_params"] = Raw(handoff.transfer_params)
        if _OFFLOAD_LIMIT in body:  # It goes in `kv_transfer_params`, beside any hand-off.
            params = msgspec.json.decode(msgspec.json.encode(body.get("kv_transfer_params", {})))
            limit = {_OFFLOAD_LIMIT: body.pop(_OFFLOAD_LIMIT)}
            body["kv_transfer_params"] = Raw(msgspec.json.encode(params | limit))
        headers = {"Content-Type": "application/json"}
        path = CHAT_COMPLETIONS if passthrough and passthrough.chat else COMPLETIONS
        data = msgspec.json.encode(passthrough_body(passthrough, body) if passthrough else body)
        fetch, is_vouched = object(), False

        def vouch() -> None:
            nonlocal is_vouched
            if not is_vouched:
                self.leases.finish(fetch, era)
                is_vouched = True

        if handoff:
            self.leases.begin(fetch, handoff)
        self.open_calls.add(fetch)
        try:
            with self._counting_adapter(options):
                async with self._call("POST", path, data=data, headers=headers) as response:
                    if self.on_answer and salt != PROBE_SALT:
                        await self.on_answer(options.get("model", ""))
                    yield response, vouch
        finally:
            self.open_calls.discard(fetch)
            if self.leases.is_unfinished(fetch) and not self._session.closed:
                self._aborting.add(task := asyncio.create_task(self._see_aborted(fetch, era)))
                task.add_done_callback(self._aborting.discard)

    async def _see_aborted(self, fetch: object, era: bytes) -> None:
        """A fetch that was given up can do no harm once the engine has answered a later request."""
        await asyncio.sleep(_ABORT_S)
        with suppress(EngineError):
            await self.probe(ask_for_handoff=False)
            self.leases.finish(fetch, era)

    @asynccontextmanager
    async def _call(self, method: str, path: str, **options: Any) -> AsyncIterator[aiohttp.ClientResponse]:
        try:
            async with self._session.request(method, self.url + path, **options) as response:
                if response.status != 200:
                    raise error_from(path, response.status, await response.content.read(_MAX_ERROR_BYTES))
                yield response
        except (aiohttp.ClientError, OSError) as error:
            kind = EngineUnreached if isinstance(error, aiohttp.ClientConnectorError) else EngineAway
            raise kind(str(error) or type(error).__name__) from None
        except ValueError as error:
            raise EngineError(f"{path} answered nonsense: {error}") from None


def _probing_socket(address: aiohttp.AddrInfoType) -> socket.socket:
    opened = socket.socket(*address[:3])
    opened.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for name, value in _TCP_PROBES.items():
        if hasattr(socket, name):
            opened.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)
    return opened


def _choice_of(generation: Generation, index: int) -> Generation:
    """As in vLLM, each further choice has the next seed."""
    reseeded = replace(generation.sampling, seed=generation.sampling.seed + index)
    return generation._replace(sampling=reseeded, handoff=None) if index else generation


def _options_for(generation: Generation) -> dict[str, Any]:
    """The fields of `Sampling` have vLLM's names. Those that the client left out are left out here too."""
    options = {
        name: value
        for name, value in msgspec.structs.asdict(generation.sampling).items()
        if value is not None and name != "passthrough"
    }
    options |= {"max_tokens": generation.max_tokens, "ignore_eos": generation.ignore_eos}
    return options | (_WHOLE if generation.sampling.is_whole else _STREAMED)


async def _answers(events: aiohttp.ClientResponse) -> AsyncIterator[tuple[_Answer, bytes, float]]:
    """Gives each event with a time by which it had come. That is the same for all that had waited together."""
    read_bytes = come_bytes = 0
    came_s = inf
    async for line in events.content:
        if (read_bytes := read_bytes + len(line)) > come_bytes:
            come_bytes, came_s = events.content.total_bytes, time.monotonic()
        if line.startswith(b"data: {"):
            data = line.removeprefix(b"data:")
            yield _checked(data), data, came_s


def _checked(data: bytes) -> _Answer:
    """Decodes an answer. vLLM's `abort` and `error` are failures, after which another attempt must finish."""
    answer = msgspec.json.decode(data, type=_Answer)
    if answer.error:
        raise error_from(COMPLETIONS, None, data)
    if odd := [choice.finish_reason for choice in answer.choices if choice.finish_reason not in _ENDS]:
        raise EngineError(f"a reply ended with the finish_reason {odd[0]!r}")
    return answer


# Passthrough replies.


def may_have_grammar(passthrough: Passthrough) -> bool:
    return not _GRAMMAR_FIELDS.isdisjoint(msgspec.json.decode(passthrough.fields, type=dict[str, Raw]))


def passthrough_body(passthrough: Passthrough, ours: dict[str, Any]) -> dict[str, Any]:
    """`ours` is a request to the completions route. None of the client's fields can replace one of its own."""
    body = msgspec.json.decode(passthrough.fields, type=dict[str, Any]) | ours
    if passthrough.chat:
        params = body.get("kv_transfer_params")
        handoff = msgspec.json.decode(params) if params else {}
        body["kv_transfer_params"] = handoff | {"prompt_token_ids": body.pop("prompt")}
    return body


def check_prompt(reported: list[int] | None, prompt: bytes) -> None:
    if reported != memoryview(prompt).cast("I").tolist():
        raise EngineError("its chat route ignored `kv_transfer_params.prompt_token_ids`, so it is too old")


def whole_choice_of(answer: bytes, index: int) -> bytes:
    """The one choice of an unstreamed reply, as a line of JSON."""
    (choice,) = msgspec.json.decode(answer)["choices"]
    return (
        msgspec.json.encode({"index": index} | {key: choice[key] for key in _WHOLE_KEYS if key in choice})
        + b"\n"
    )


def whole_deltas(lines: bytes, tokens: list[int], reasoning_tokens: int | None) -> list[Delta]:
    """Cuts an unstreamed reply into deltas. Only the last has tokens, so none is released before all the text."""
    *pieces, last = [lines[start : start + _PIECE_BYTES] for start in range(0, len(lines), _PIECE_BYTES)]
    return [
        *(Delta(b"", piece) for piece in pieces),
        Delta(array("I", tokens).tobytes(), last, reasoning_tokens),
    ]


def deltas_of(event: bytes, index: int) -> list[tuple[list[int], Delta]]:
    """vLLM puts all that has waited into one event, which no link might carry. So its logprobs are cut up.

    Each piece has the tokens of its logprobs. The last has all the text.
    """
    (choice,) = msgspec.json.decode(event)["choices"]
    said = {key: choice[key] for key in _PASSTHROUGH_KEYS if choice.get(key) is not None}
    tokens = choice.get("token_ids") or []
    pieces = [(tokens, said)]
    lists = {name: run for name, run in said.get("logprobs", {}).items() if run}
    if len(event) > _PIECE_BYTES and {len(run) for run in lists.values()} == {len(tokens)}:
        count = max(len(tokens) * _PIECE_BYTES // len(event), 1)
        cuts = [slice(start, start + count) for start in range(0, len(tokens), count)]
        pieces = [
            (tokens[cut], {"logprobs": {name: run[cut] for name, run in lists.items()}}) for cut in cuts
        ]
        pieces[-1] = pieces[-1][0], said | pieces[-1][1]
    return [
        (ids, Delta(array("I", ids).tobytes(), msgspec.json.encode(piece | {"index": index})))
        for ids, piece in pieces
    ]
