"""The HTTP calls that a pod makes to a stock vLLM server.

Every prompt goes as token ids, so that the engine runs exactly the prompt that was routed, chunked and handed off.
That holds for a passthrough chat too, whose grammar and parsers are the engine's: vLLM's chat route takes a
tokenised prompt in `kv_transfer_params`. An engine that does not, as with the Rust frontend, is sent the chat's
own messages, as is any engine for a chat with images. Either way, the prompt that it reports is checked.
"""

import asyncio
import logging
import re
import time
from collections.abc import AsyncGenerator, AsyncIterator, Callable
from contextlib import AbstractAsyncContextManager, aclosing, asynccontextmanager, nullcontext, suppress
from typing import Any, TypeVar
from urllib.parse import urlencode

import aiohttp
import msgspec
from msgspec import Raw, Struct
from msgspec.structs import replace

from lanternfall.config.engines import device_in, rank_in, shared_name_in, step_tokens_in
from lanternfall.engine.remote.client import (
    MAX_REPLY_BYTES,
    PROBE_SALT,
    EngineClient,
    Generation,
    Output,
    PrefillResult,
    Stats,
    Wave,
    json_request,
)
from lanternfall.engine.remote.errors import EngineAborted, EngineAway, EngineError, EngineFailed
from lanternfall.engine.remote.leases import Handoff
from lanternfall.engine.vllm import hit_route, plugin, sample_image, schemas
from lanternfall.engine.vllm.counted_hits import CountedHits
from lanternfall.engine.vllm.cpu import NO_LONG_SEEDED_PROMPTS, PrefillGuard, check_spare_slot, looks_like_cpu
from lanternfall.engine.vllm.hidden_reasoning import ReasoningFilter, ends_in_a_stand_in
from lanternfall.engine.vllm.metrics import (
    CACHED_TOKENS,
    HTTP_SECONDS,
    MARK_METHOD,
    SLOT_METRICS,
    STARTED,
    WAVE_METHODS,
    Metrics,
)
from lanternfall.engine.vllm.wire import (
    CHAT_COMPLETIONS,
    COMPLETIONS,
    ENDS,
    STREAMED,
    Answer,
    Detokenized,
    Tokenized,
    answers_in,
    check_counted,
    check_prompt,
    checked_answer,
    deltas_of,
    may_have_grammar,
    new_probe_salt,
    options_for,
    passthrough_body,
    whole_choice_of,
    whole_deltas,
)
from lanternfall.protocol.reply import EngineFailure, StopReason
from lanternfall.protocol.sampling import Passthrough, Sampling
from lanternfall.protocol.serving import Reply
from lanternfall.protocol.tokens import BLOCK_TOKENS, GOES_ON, TOKEN_BYTES

log = logging.getLogger(__name__)

T = TypeVar("T")
_Call = tuple[aiohttp.ClientResponse, Callable[[], None]]  # What `_guarded_call` yields.

TOO_LARGE = EngineFailure(
    400, "reply_too_large", "The reply's JSON is over 24 MiB. Ask for fewer logprobs or tokens."
)
RANK_HEADER = "X-data-parallel-rank"
_OFFLOAD_LIMIT = "max_offload_tokens"  # vLLM's OffloadingConnector reads it, and NIXL ignores it.
_MARK_S = 1.0
_MAKES_NO_TEXT = (
    f"it has no {COMPLETIONS}, as with an embedding model. Only models that generate text can be served"
)
_ONE_GREEDY_TOKEN = {"max_tokens": 1, "temperature": 0}
_A_WHOLE_TURN = {
    "messages": [{"role": "user", "content": "Hello."}, {"role": "assistant", "content": "Examined."}],
    "add_generation_prompt": False,
}
_ASK_FOR_HANDOFF = {
    "do_remote_decode": True,
    "do_remote_prefill": False,
    **dict.fromkeys(("remote_engine_id", "remote_block_ids", "remote_host", "remote_port")),
}


class _Model(Struct):
    id: str
    root: str | None = None
    parent: str | None = None  # A LoRA adapter names its base model here, and has no window of its own.
    max_model_len: int | None = None


class _Models(Struct):
    data: list[_Model]


class _Said(Struct):
    text: str = ""
    token_ids: list[int] | None = None
    finish_reason: str | None = None


class _Forced(Struct):
    choices: list[_Said]


class VllmClient(EngineClient):
    """The calls that a pod makes to a vLLM server.

    Prompts go as token ids to `/v1/completions`, once some engine has made them: see `renderer`. A passthrough chat
    goes as token ids too: see `passthrough_body`. The cache salt keeps tenants' prefixes apart inside the engine.
    """

    key_variable = "VLLM_API_KEY"

    def __init__(self, url: str, *args: Any, **options: Any) -> None:
        super().__init__(url, *args, **options)
        # Each data-parallel rank has its own cache. Unless told, vLLM spreads a prompt's chunks over them.
        self._named_rank = rank_in(url)
        self.rank = self._named_rank or 0
        self._session.headers[RANK_HEADER] = str(self.rank)
        self._max_reply_tokens = 0  # It is looked up when first needed.
        self._last_tokens: set[tuple[int, bool]] = set()  # Those for which `_ends_a_reply` has held.
        self._has_looked_for_an_eos = self._has_forced_a_call = False
        self._shows_misses = False  # As it does with `--enable-prompt-tokens-details`.
        self._omits_misses = False  # The Rust frontend leaves out a hit of 0.
        self._has_hit_route = False  # It hides hits, but for `hit_route`.
        self._counted_hits = CountedHits(self)
        self._named_device = device_in(url)
        self._is_shared = bool(shared_name_in(url))
        self._step_tokens = step_tokens_in(url)
        self._guard: PrefillGuard | None = None  # Only a CPU engine has one.
        self._takes_requests = asyncio.Event()
        self._takes_requests.set()

    async def check(self) -> None:
        await self.get("/health")
        try:
            models = msgspec.json.decode(await self.get("/v1/models"), type=_Models).data
        except ValueError as error:
            raise EngineError(f"/v1/models answered nonsense: {error}") from None
        base = next((model for model in models if model.parent is None), None)
        if base is None or not base.max_model_len:
            raise EngineError("it lists no base model with a `max_model_len`")
        self.model, self.window_tokens = base.id, base.max_model_len
        self.model_source = base.root or base.id
        self.other_names = tuple([each.id for each in models if each.parent is None and each is not base])
        self.adapters = {model.id: model.root or "" for model in models if model.parent is not None}

    async def metrics(self) -> Metrics:
        """Scrapes the whole page. An engine that serves none has no samples."""
        with suppress(EngineError):
            return Metrics(await self.get("/metrics"), self.rank)
        return Metrics(b"")

    async def stats(self) -> Stats:
        return (await self.metrics()).stats()

    async def some_metrics(self, *names: str) -> Metrics:
        """Scrapes at least those. The last slash leads to a handler that takes a tenth of the time.

        With several API servers that handler has only one server's HTTP metrics, and no start time, so the whole
        page is read.
        """
        for path in ("/metrics/?" + urlencode([("name[]", name) for name in (*names, STARTED)]), "/metrics"):
            try:
                page, process = await self.get_with_process(path)
                if path == "/metrics" or STARTED.encode() in page or b"vllm:" in page:
                    return Metrics(page, self.rank, process)
            except EngineAway:
                raise
            except EngineError:
                continue
        return Metrics(b"")

    async def leave_mark(self) -> None:
        """Makes the call whose duration becomes `Metrics.mark`."""
        await self._call_no_route(MARK_METHOD)

    async def wave(self, kind: Wave) -> None:
        await self._call_no_route(WAVE_METHODS[kind])

    async def waves(self, kind: Wave) -> float:
        return (await self.some_metrics(HTTP_SECONDS)).seconds_on(WAVE_METHODS[kind])

    async def _call_no_route(self, method: str) -> None:
        """It gets `404`, and the server's metrics show how long that took."""
        with suppress(EngineError):
            async with self._call(method, "/lanternfall", timeout=aiohttp.ClientTimeout(total=_MARK_S)):
                pass

    def learn_device(self, metrics: Metrics) -> None:
        """Finds out whether the engine runs on a CPU. Needed once for each start of the engine."""
        self._max_reply_tokens, self._has_forced_a_call = 0, False
        if metrics.ranks > 1 and self._named_rank is None:
            self._named_rank = 0
            log.warning(
                "%s has %d data-parallel ranks, and this pod drives the first. Give each a pod, with `?rank=N`",
                self.url,
                metrics.ranks,
            )
        if self._named_device:
            is_cpu = self._named_device == "cpu"
        else:  # A scrape that failed shows nothing new.
            is_cpu = looks_like_cpu(metrics.cache_config) if metrics.cache_config else self.is_cpu
            if is_cpu and not self.is_cpu:
                log.warning(
                    "%s looks like a CPU engine. If it is not, add `?device=gpu` to its URL", self.url
                )
        self._guard = (self._guard or PrefillGuard(self._step_tokens)) if is_cpu else None
        if self._guard:
            self._guard.learn_blocks(metrics)

    @property
    def is_cpu(self) -> bool:
        return self._guard is not None

    @property
    def survives_preemption(self) -> bool:
        """A CPU engine may die if it preempts: see `PrefillGuard`."""
        return not self.is_cpu

    @property
    def keeps_seeds(self) -> bool:
        """`PrefillGuard` needs the prefix cache for a long prompt, and knows nothing of another agent's."""
        return (self.caches_prefixes and not self._is_shared) or not self.is_cpu

    @property
    def takes_seeds(self) -> bool:
        return self.is_alone or not self.is_cpu

    async def probe(self, *, ask_for_handoff: bool) -> bool:
        options = {"kv_transfer_params": _ASK_FOR_HANDOFF} if ask_for_handoff else {}
        try:
            return bool((await self._one_token(bytes(TOKEN_BYTES), PROBE_SALT, options)).transfer_params)
        except EngineError as error:
            if error.status == 404 and not await self.has_route(COMPLETIONS):
                raise EngineError(_MAKES_NO_TEXT, status=404) from None
            raise

    async def learn_hits(self, stats: Stats) -> None:
        """Call after `probe`. Unless that showed its miss, a prompt is sent twice to see whether a hit is shown."""
        prompt = [0] * min(2 * max(stats.block_tokens, BLOCK_TOKENS) + 1, self.window_tokens - 1)
        body = {"prompt": prompt, "cache_salt": new_probe_salt()} | _ONE_GREEDY_TOKEN
        self.hides_hits = self._omits_misses = False
        if stats.caches_prefixes and not self._shows_misses:
            _, hit = [(await self.post(COMPLETIONS, body, Answer)).cached_tokens for _ in range(2)]
            self.hides_hits, self._omits_misses = hit is None, bool(hit)
            if hit and stats.block_tokens == 1:  # Of a prompt that is all cached, it computes the last block.
                shorter = await self.post(COMPLETIONS, body | {"prompt": prompt[:hit]}, Answer)
                self.seen_block_tokens = hit - (shorter.cached_tokens or 0)
        has_counters = self.hides_hits and (await self.some_metrics(CACHED_TOKENS)).total(CACHED_TOKENS)
        self._counted_hits.is_on = bool(has_counters)  # They have just counted a hit.
        has_one_rank = bool(has_counters) and stats.ranks == 1
        self._has_hit_route = has_one_rank and await self._hit_route_works(body)

    async def _hit_route_works(self, cached: dict[str, Any]) -> bool:
        """It must find that request's prompt in the cache, and must not under another salt."""
        hits = []
        for salt in cached["cache_salt"], new_probe_salt():
            try:
                answer = await self.post(
                    hit_route.RESPONSES, hit_route.body_for(cached | {"cache_salt": salt}), Raw
                )
                hits.append(hit_route.result_of(bytes(answer), len(cached["prompt"])).cached_tokens)
            except (EngineAway, EngineAborted):
                raise
            except (EngineError, ValueError):
                return False
        return bool(hits[0]) and not hits[1]

    def _hit_of(self, answer: Answer) -> int | None:
        is_miss = self._omits_misses and answer.usage and answer.cached_tokens is None
        return 0 if is_miss else answer.cached_tokens

    async def post(
        self,
        path: str,
        body: dict[str, Any],
        kind: type[T],
        *,
        prefill_tokens: int = 0,
        waits: bool = True,
        image_chat: bytes = b"",
    ) -> T:
        """A call whose answer is not streamed, to the base model unless it names another.

        Unless it `waits` for room, it raises `EngineFull` if the engine has none.
        """
        queues = waits and path in (COMPLETIONS, CHAT_COMPLETIONS, hit_route.RESPONSES)
        data = msgspec.json.encode({"model": self.model} | body)
        turn = self._turn(prefill_tokens) if prefill_tokens else nullcontext()
        async with (
            turn,
            self._call("POST", path, queues=queues, **json_request(data, image_chat)) as response,
        ):
            self.answered_posts += path == COMPLETIONS
            return msgspec.json.decode(await response.read(), type=kind)

    async def detokenize(self, tokens: list[int]) -> str:
        return (await self.post("/detokenize", {"tokens": tokens}, Detokenized)).prompt

    async def shows_text_of(self, token: int) -> bool | None:
        body = {"prompt": [0], "logit_bias": {token: 100}, "ignore_eos": True, "return_token_ids": True}
        with suppress(EngineError):  # The model may have no such token.
            said = (await self.post(COMPLETIONS, body | _ONE_GREEDY_TOKEN, _Forced)).choices[0]
            if said.token_ids == [token] and said.finish_reason == "length":
                return bool(said.text)
        return None

    async def takes_images(self) -> bool:
        try:
            return bool((await self.post("/tokenize", sample_image.image_chat(), Tokenized)).tokens)
        except EngineAway:
            raise
        except EngineError:
            return False

    async def token_limit(self, path: str, body: dict[str, Any]) -> int | None:
        """The engine's cap on that request's reply. No route shows it, but the error for `min_tokens` names it."""
        try:
            await self.post(path, body | {"min_tokens": self.window_tokens}, Answer)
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
        async with self._turn(1 if fetch else len(prompt) // TOKEN_BYTES):
            options = await self._model_for(adapter, offloads) | (
                {"kv_transfer_params": _ASK_FOR_HANDOFF} if export else {}
            )
            return await self._one_token(prompt, salt, options, fetch)

    async def save(
        self, prompt: bytes, salt: bytes, order: bytes, adapter: str, offloads: bool
    ) -> PrefillResult:
        async with self._turn(len(prompt) // TOKEN_BYTES):
            options = await self._model_for(adapter, offloads) | {"kv_transfer_params": Raw(order)}
            return await self._one_token(prompt, salt, options)

    def can_restore(self, reply: Reply) -> bool:
        return not ends_in_a_stand_in(reply.sampling.passthrough if reply.sampling else None, reply.so_far)

    def may_have_grammar(self, passthrough: Passthrough) -> bool:
        """A chat that goes as messages cannot be compiled apart from a prompt, so that is done only to check it."""
        needs_prompt = passthrough.chat and self.chat_route.needs_messages
        return may_have_grammar(passthrough) and (not needs_prompt or any(schemas.schemas_of(passthrough)))

    async def compile_grammar(self, passthrough: Passthrough) -> None:
        demands = await self.before_grammar(passthrough)
        at_once = schemas.AT_ONCE if demands.forbids_silence else {}
        try:
            ending, _ = await self._try_grammar(passthrough, at_once)
        except EngineFailed:  # The grammar is at fault if another then compiles, and this one fails again.
            if not demands.own_grammar:
                raise
            await self._has_guidance(passthrough)
            try:
                ending, _ = await self._try_grammar(passthrough, at_once)
            except EngineFailed:
                if await self.has_died():
                    raise
                raise demands.uncompiled() from None
        was_silent = bool(at_once) and ending == "stop"
        if demands.gap or was_silent:
            demands.check(has_guidance=await self._has_guidance(passthrough), was_silent=was_silent)

    async def before_grammar(self, passthrough: Passthrough) -> schemas.Schemas:
        """Keeps that request's grammar from giving the engine a backend that would harm others: see `schemas`."""
        demands = schemas.schemas_of(passthrough)
        may_choose = demands.gap or demands.own_grammar
        if may_choose and self.chat_route.parses_tools and not self._has_forced_a_call:
            try:
                await self._try_grammar(replace(passthrough, chat=True, fields=schemas.A_FORCED_CALL), {})
            except (
                EngineError
            ) as error:  # If it rejects that, or fails on it, it has another backend already.
                if not (error.failure.is_permanent or type(error) in (EngineError, EngineFailed)):
                    raise
            self._has_forced_a_call = True
        if demands.would_take_outlines:
            await self._has_guidance(passthrough)
        return demands

    async def _has_guidance(self, passthrough: Passthrough) -> bool:
        stub = replace(passthrough, fields=msgspec.json.encode(schemas.GREETING))
        return (await self._try_grammar(stub, schemas.AT_ONCE | schemas.PROBE))[1] == schemas.ONLY_ANSWER

    async def _try_grammar(self, passthrough: Passthrough, more: dict[str, Any]) -> tuple[str, StopReason]:
        """Returns how a greedy reply ends. A prompt of one token needs no turn."""
        needs_prompt = passthrough.chat and self.chat_route.needs_messages
        options = _ONE_GREEDY_TOKEN | STREAMED | more | (schemas.GREETING if needs_prompt else {})
        turn = self._turn(len(passthrough.fields)) if needs_prompt else nullcontext()
        async with turn, self._complete(bytes(TOKEN_BYTES), PROBE_SALT, options, passthrough) as (events, _):
            choices = [choice async for answer, _ in answers_in(events) for choice in answer.choices]
        return next(
            ((each.finish_reason, each.stop_reason) for each in choices if each.finish_reason), ("", None)
        )

    async def knock(self) -> Answer:
        """Returns the first event of a stream that asks for all that the door can tell."""
        fields = plugin.PLAIN_THROUGH_DOOR | {plugin.IS_FLOAT32: 1}
        options = _ONE_GREEDY_TOKEN | STREAMED | {"vllm_xargs": fields}
        async with self._complete(bytes(TOKEN_BYTES), PROBE_SALT, options) as (events, _):
            return next(iter([answer async for answer, _ in answers_in(events)]), Answer())

    def generate(self, generation: Generation) -> AsyncGenerator[Output, None]:
        prompt_tokens = len(generation.context) // TOKEN_BYTES
        if not self.takes_seeds:
            if generation.needs_seed:
                raise EngineError("a seed could kill it while it has another agent")
            generation = generation._replace(sends_seed=False)
        elif not self.caches_prefixes and self._would_split(prompt_tokens, generation.sampling):
            if generation.needs_seed:
                raise EngineError("a long prompt with a seed would kill it", NO_LONG_SEEDED_PROMPTS)
            generation = generation._replace(sends_seed=False)
        if not generation.sampling.passthrough:  # It has one choice, and no deltas to count.
            return self._generate_choice(generation, 0)
        return (self._generate_whole if generation.sampling.is_whole else self._generate_streamed)(generation)

    async def _generate_whole(self, generation: Generation) -> AsyncGenerator[Output, None]:
        """vLLM says nothing until an unstreamed reply ends, so a one-token request shows when the prefill has."""
        prompt, sampling = generation.prompt, generation.sampling
        model, warmed = await self._model_for(generation.adapter, generation.offloads), None
        answers, lines = list[Answer](), b""
        if sampling.passthrough and sampling.passthrough.chat and may_have_grammar(sampling.passthrough):
            await self._look_for_an_eos()
        for index in range(sampling.choices):
            choice = _choice_of(generation, index)
            handoff = choice.handoff
            cold_tokens = BLOCK_TOKENS if handoff else len(prompt) // TOKEN_BYTES
            async with self._turn(cold_tokens) as end_turn:
                if self.caches_prefixes and (not index or self._would_split(cold_tokens, sampling)):
                    result = await self._warm(choice, prompt, model)
                    warmed = warmed or result
                if not index:
                    yield Output([], ends_prefill=True)
                answer, data = await self._answer_whole(choice, model, end_turn)
            answers.append(answer)
            answer.choices[0].finish_reason = await self._true_ending(choice, answer)
            if (
                len(lines := lines + whole_choice_of(data, index, answer.choices[0].finish_reason))
                > MAX_REPLY_BYTES
            ):
                raise EngineError("a relayed reply is too large", TOO_LARGE)
        tokens = [token for answer in answers for token in answer.choices[0].token_ids or ()]
        counts = [answer.reasoning_tokens for answer in answers if answer.reasoning_tokens is not None]
        *pieces, last = whole_deltas(lines, tokens, sum(counts) if counts else None)
        for piece in pieces:
            yield Output([], delta=piece)
        end = ENDS[answers[-1].choices[0].finish_reason]
        yield Output(tokens, end, warmed.cached_tokens if warmed else self._hit_of(answers[0]), last)

    def _reasoning_of(self, generation: Generation, *, has_plugin: bool) -> ReasoningFilter:
        passthrough, frees_tools = generation.sampling.passthrough, self.chat_route.frees_optional_tools
        return ReasoningFilter(
            passthrough, generation.repeated, has_plugin=has_plugin, frees_tools=frees_tools
        )

    async def _true_ending(self, generation: Generation, answer: Answer) -> str | None:
        """Unstreamed, vLLM says `tool_calls` whenever it has parsed a call, even at the limit or after an abort."""
        (choice,) = answer.choices
        if choice.finish_reason != "tool_calls" or choice.stop_reason is not None or not choice.token_ids:
            return choice.finish_reason
        is_short = len(choice.token_ids) < min(generation.max_tokens, await self.max_reply_tokens())
        if is_short and not any(choice.token_ids):  # They are hidden: see `ReasoningFilter`.
            passthrough = generation.sampling.passthrough
            # After a call that was required, vLLM tells the truth.
            if not (passthrough and msgspec.json.decode(passthrough.fields).get("tool_choice") == "required"):
                await self.see_a_later_token()
            return choice.finish_reason
        if await self._ends_a_reply(choice.token_ids[-1], generation.ignore_eos):
            return choice.finish_reason
        if is_short:
            raise EngineAborted("a reply stopped in the middle of its tool calls")
        return "length"

    async def _look_for_an_eos(self) -> None:
        """Tries the tokens with which the template ends a turn, in case the engine is draining by a reply's end."""
        if not self._has_looked_for_an_eos:
            self._has_looked_for_an_eos = True
            with suppress(EngineError):
                for token in (await self.post("/tokenize", _A_WHOLE_TURN, Tokenized)).tokens[-3:]:
                    await self._ends_a_reply(token, ignore_eos=False)

    async def _ends_a_reply(self, token: int, ignore_eos: bool) -> bool:
        """Only the engine knows which tokens are an EOS. One that is draining can no longer be asked."""
        if (token, ignore_eos) not in self._last_tokens:
            body = {"prompt": [0], "allowed_token_ids": [token], "ignore_eos": ignore_eos}
            forced = checked_answer(bytes(await self.post(COMPLETIONS, body | _ONE_GREEDY_TOKEN, Raw)))
            if [each.finish_reason for each in forced.choices] != ["stop"]:
                return False
            self._last_tokens.add((token, ignore_eos))
        return True

    async def _answer_whole(
        self, generation: Generation, model: dict[str, Any], end_turn: Callable[[], None]
    ) -> tuple[Answer, bytes]:
        prompt, passthrough = generation.prompt, generation.sampling.passthrough

        async def ask() -> bytes:
            reasoning = self._reasoning_of(generation, has_plugin=self.trial.continues)
            options = options_for(generation) | model | reasoning.options
            options |= {"vllm_xargs": {plugin.GRAMMAR_FIRST: 1}} if reasoning.needs_plugin else {}
            async with self._ask(generation._replace(handoff=None), options) as (body, check_cache):
                if reasoning.needs_plugin and not self.trial.continues:
                    raise EngineError("it was restarted without its plugin")
                data = reasoning.apply(bytes(await body.read()))
                check_cache()
                return data

        async def see_prefilled() -> None:
            # The engine takes requests in order, so by a later probe's token the prompt has had its step. The first
            # probe may overtake it on the way.
            for _ in range(2 if self._guard or self._counted_hits.is_on else 0):
                if not asked.done():
                    await self.probe(ask_for_handoff=False)

        async with self._counted_hits.around(len(prompt) // TOKEN_BYTES, measures=False) as on_prefilled:
            asked, probing = asyncio.create_task(ask()), asyncio.create_task(see_prefilled())
            try:
                # In a full engine a probe can wait for a slot until long after the reply has ended.
                await asyncio.wait([asked, probing], return_when=asyncio.FIRST_COMPLETED)
                if probing.done() and self._guard:
                    probing.result()
                end_turn()
                await on_prefilled()
                answer = checked_answer(data := await asked)
            finally:
                asked.cancel()
                if not (probing.cancel() or probing.cancelled()):
                    probing.exception()  # An engine that is draining fails the probe, and still ends the reply.
        if len(answer.choices) != 1 or not answer.choices[0].finish_reason:
            raise EngineError("a reply has no finish_reason")
        check_counted(answer, len(answer.choices[0].token_ids or ()))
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
        prompt, passthrough = generation.prompt, generation.sampling.passthrough
        model = await self._model_for(generation.adapter, generation.offloads)
        is_prompt_checked = not (passthrough and passthrough.chat)
        # With a hand-off the engine computes only the prompt's last token.
        context = generation.context
        cold_tokens = 1 if generation.handoff else len(context) // TOKEN_BYTES
        replayed_tokens = (len(context) - len(prompt)) // TOKEN_BYTES
        async with self._turn(cold_tokens) as end_turn:
            warmed, may_hit = None, self.caches_prefixes and cold_tokens > self.block_tokens
            has_door = self.trial.has_door
            wants_hit_first = generation.wants_hit_first and not (has_door and not replayed_tokens)
            asks_hit_first = (wants_hit_first and (self._shows_misses or self._omits_misses)) or (
                self._has_hit_route and not (has_door or replayed_tokens or index or generation.image_chat)
            )
            if (self.caches_prefixes and self._would_split(cold_tokens, generation.sampling)) or (
                asks_hit_first and may_hit
            ):
                sent_tokens = cold_tokens - (cold_tokens - 1) % self.block_tokens  # The rest is not cached.
                unfetched = generation._replace(handoff=None)
                warmed = await self._warm(unfetched, context[: sent_tokens * TOKEN_BYTES], model)
            elif generation.wants_hit_first and not (generation.handoff or may_hit):
                warmed = PrefillResult(None, 0)  # None of it can be cached.
            ending, last = None, Answer()
            # A chat's opening comes before its fetch can fail, and must not rule out asking again without one.
            held, is_fetching = list[Output](), generation.handoff is not None
            has_plugin, made_tokens = self.trial.continues or generation.restores, 0
            reasoning = self._reasoning_of(generation, has_plugin=has_plugin)
            options = options_for(generation) | model | reasoning.options
            if has_plugin:
                options |= plugin.fields_for(
                    generation, grammar_first=reasoning.needs_plugin, has_door=has_door
                )
            # After a hand-off, the hit that counts is that of the engine which prefilled.
            is_prefilling, measures = True, not (warmed or replayed_tokens or index or generation.handoff)
            async with (
                self._counted_hits.around(len(context) // TOKEN_BYTES, measures=measures) as counted_hit,
                self._ask(generation, options) as (events, check_cache),
            ):
                if reasoning.needs_plugin and not self.trial.continues:
                    raise EngineError("it was restarted without its plugin")
                yield Output(
                    [],
                    cached_tokens=warmed.cached_tokens if warmed else None,
                    hides_steps=reasoning.hides_steps,
                )
                async for last, data in answers_in(events, reasoning.apply):
                    if not is_prompt_checked:
                        check_prompt(last.prompt_token_ids, prompt)
                        is_prompt_checked = True
                    if last.lanternfall_hit is not None and not (warmed or replayed_tokens):
                        warmed = PrefillResult(None, last.lanternfall_hit)
                    if is_prefilling and any(
                        each.token_ids or reasoning.hides_steps for each in last.choices
                    ):
                        is_prefilling = False
                        if (hit := await counted_hit()) is not None and not warmed:
                            warmed = PrefillResult(None, hit)
                    for choice in last.choices if ending is None else ():
                        tokens, delta = choice.token_ids or [], None
                        if (old_tokens := replayed_tokens - made_tokens) > 0 and passthrough:
                            data = plugin.without_logprobs(data, old_tokens)
                        made_tokens += len(tokens)
                        is_replayed = len(tokens) <= old_tokens > 0 and not choice.finish_reason
                        if not is_replayed:
                            self.last_token_s = time.monotonic()
                            # A chat's opening follows its prefill, and may be all that shows that.
                            if tokens or choice.finish_reason or reasoning.hides_steps:
                                check_cache()
                                end_turn()
                                is_fetching = False
                        hit = warmed.cached_tokens if warmed else None
                        if passthrough:
                            *pieces, (tokens, delta) = deltas_of(data, index)
                            held += [
                                Output(ids, GOES_ON, hit, piece, is_replayed=is_replayed)
                                for ids, piece in pieces
                            ]
                        output = Output(
                            tokens, ENDS[choice.finish_reason], hit, delta, is_replayed=is_replayed
                        )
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
        check_counted(last, made_tokens)
        # A hit on what the one-token request had just computed saved nothing, so report that request's hit.
        # For a restored reply, the engine says 0 whatever it had.
        cached_tokens = warmed.cached_tokens if warmed else None if replayed_tokens else self._hit_of(last)
        delta = ending.delta and replace(ending.delta, reasoning_tokens=last.reasoning_tokens)
        yield ending._replace(cached_tokens=cached_tokens, delta=delta)

    async def why_mutable(self, *, with_adapters: bool) -> str:
        remedy = "Start it without {}, or add `?weights=fixed` to its URL if nothing ever does that"
        if await self.has_route("/collective_rpc"):
            return "its weights can be replaced while it runs. " + remedy.format("VLLM_SERVER_DEV_MODE")
        if with_adapters and await self.has_route("/v1/load_lora_adapter"):
            variable = "VLLM_ALLOW_RUNTIME_LORA_UPDATING"
            return "its adapters can be replaced while it runs. " + remedy.format(variable)
        return ""

    async def check_adapters_are_safe(self) -> None:
        if self._guard:
            await self.check()  # First, so that an adapter which is unloaded meanwhile is not missed by both.
            listed_adapters = len(self.adapters)
            check_spare_slot(await self.some_metrics(*SLOT_METRICS), listed_adapters)

    async def _model_for(self, adapter: str, offloads: bool) -> dict[str, Any]:
        """The options that all the requests for one sequence share."""
        if adapter:
            await self.check_adapters_are_safe()
        return ({"model": adapter} if adapter else {}) | ({} if offloads else {_OFFLOAD_LIMIT: 0})

    def _would_split(self, cold_tokens: int, sampling: Sampling) -> bool:
        """Whether the prompt must first be prefilled greedily. See `PrefillGuard`."""
        return (
            self._guard is not None and cold_tokens > self._guard.unsplit_tokens and sampling.temperature != 0
        )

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
        if not (self._guard and self._takes_requests.is_set()):
            yield
            return
        self._takes_requests.clear()
        try:
            for _ in range(2):
                body = {"prompt": [0], "cache_salt": PROBE_SALT.hex()} | _ONE_GREEDY_TOKEN
                await self.post(COMPLETIONS, body, Answer)
            yield
        finally:
            self._takes_requests.set()

    async def _warm(self, generation: Generation, tokens: bytes, model: dict[str, Any]) -> PrefillResult:
        """Prefills those of its tokens greedily. A chat with images can be prefilled only whole."""
        if not generation.image_chat:
            return await self._one_token(tokens, generation.salt, model, generation.handoff)
        async with (
            self._counted_hits.around(len(generation.prompt) // TOKEN_BYTES) as counted_hit,
            self._ask(generation, _ONE_GREEDY_TOKEN | STREAMED | model) as (events, check_cache),
        ):
            *_, last = [Answer()] + [answer async for answer, _ in answers_in(events)]
            check_cache()
            hit = await counted_hit() if (said := self._hit_of(last)) is None else said
        self.last_token_s = time.monotonic()
        return PrefillResult(None, hit)

    def _ask(self, generation: Generation, options: dict[str, Any]) -> AbstractAsyncContextManager[_Call]:
        prompt, salt, passthrough = generation.prompt, generation.salt, generation.sampling.passthrough
        return self._complete(prompt, salt, options, passthrough, generation.handoff, generation.image_chat)

    async def _one_token(
        self, prompt: bytes, salt: bytes, options: dict[str, Any], handoff: Handoff | None = None
    ) -> PrefillResult:
        options, prompt_tokens = _ONE_GREEDY_TOKEN | options, len(prompt) // TOKEN_BYTES
        # If that route fails, it may have left the prompt in the cache, so the hit stays unknown.
        has_route = self._has_hit_route and prompt_tokens > self.block_tokens and not handoff
        if has_route and (result := await self._by_hit_route(prompt, salt, options)):
            return result
        async with (
            self._counted_hits.around(prompt_tokens, measures=not has_route) as counted_hit,
            self._complete(prompt, salt, options, None, handoff) as (response, check_cache),
        ):
            answer = checked_answer(await response.read())
            check_cache()
            hit = await counted_hit() if (said := self._hit_of(answer)) is None else said
        if not answer.choices:
            raise EngineError(f"{COMPLETIONS} answered with no choice")
        self.last_token_s = time.monotonic()
        if salt == PROBE_SALT:
            self._shows_misses = answer.cached_tokens is not None
        return PrefillResult.of(answer.kv_transfer_params, hit)

    async def _by_hit_route(
        self, prompt: bytes, salt: bytes, options: dict[str, Any]
    ) -> PrefillResult | None:
        """That route runs the engine's parsers, which may fail on a token that begins no reply."""
        try:
            async with (
                self._counted_hits.around(len(prompt) // TOKEN_BYTES, measures=False),
                self._complete(prompt, salt, options, by_hit_route=True) as (response, check_cache),
            ):
                result = hit_route.result_of(await response.read(), len(prompt) // TOKEN_BYTES)
                check_cache()
        except EngineError as error:
            if error.failure.is_permanent or (isinstance(error, EngineFailed) and not await self.has_died()):
                return None
            raise
        self.last_token_s = time.monotonic()
        return result

    @asynccontextmanager
    async def _complete(
        self,
        prompt: bytes,
        salt: bytes,
        options: dict[str, Any],
        passthrough: Passthrough | None = None,
        handoff: Handoff | None = None,
        image_chat: bytes = b"",
        *,
        by_hit_route: bool = False,
    ) -> AsyncIterator[_Call]:
        """Asks for a completion of that prompt, and yields what `_guarded_call` does."""

        def body_with(cache_salt: str) -> bytes:
            ids = memoryview(prompt).cast("I").tolist()
            body = {"model": self.model, "prompt": ids, "cache_salt": cache_salt} | options
            if handoff:
                body["kv_transfer_params"] = Raw(handoff.transfer_params)
            if _OFFLOAD_LIMIT in body:  # It goes in `kv_transfer_params`, beside any hand-off.
                params = msgspec.json.decode(msgspec.json.encode(body.get("kv_transfer_params", {})))
                limit = {_OFFLOAD_LIMIT: body.pop(_OFFLOAD_LIMIT)}
                body["kv_transfer_params"] = Raw(msgspec.json.encode(params | limit))
            if passthrough:
                body = passthrough_body(
                    passthrough, body, image_chat, needs_messages=self.chat_route.needs_messages
                )
            return msgspec.json.encode(hit_route.body_for(body) if by_hit_route else body)

        await self._takes_requests.wait()
        path = CHAT_COMPLETIONS if passthrough and passthrough.chat else COMPLETIONS
        path = hit_route.RESPONSES if by_hit_route else path
        async with self._guarded_call(
            path, body_with, salt, options.get("model", ""), handoff, image_chat
        ) as answer:
            yield answer


def _choice_of(generation: Generation, index: int) -> Generation:
    """As in vLLM, each further choice has the next seed."""
    reseeded = replace(generation.sampling, seed=generation.sampling.seed + index)
    return generation._replace(sampling=reseeded, handoff=None) if index else generation
