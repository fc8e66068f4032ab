"""Has the engine turn a request's text into its prompt, so that the prompt is the engine's own.

`/v1/chat/completions/render` runs the very code of the chat route, but a server has it only with
`--enable-scale-out`. Any server has `/tokenize`, which reads fewer of a chat's fields and knows nothing of models
whose prompts are made in code. So that is believed only for the kinds of chat on which it has been seen to agree
with the chat route, and the others are refused.

An engine's tokenizer is quicker on words that it has seen, which would let one tenant time another's prompts. But
its cache only ever takes the first 10,000. So that is filled with nonsense before the engine is sent any text.
"""

import asyncio
import logging
import random
from array import array
from contextlib import suppress
from dataclasses import dataclass, field
from http import HTTPStatus
from string import ascii_lowercase
from typing import Any

import msgspec
from msgspec import Struct

from lanternfall.config.cost_model import MAX_TOKENIZED_TOKENS
from lanternfall.engine.remote.errors import NEEDS_RENDER, EngineAway, EngineError
from lanternfall.engine.vllm.client import VllmClient
from lanternfall.engine.vllm.wire import CHAT_COMPLETIONS, Tokenized
from lanternfall.protocol.images import GAP, mark
from lanternfall.protocol.reply import EngineFailure
from lanternfall.protocol.request import EFFORTS, RenderedPrompt, TemplateHabits, least_effort_of
from lanternfall.protocol.sampling import Passthrough
from lanternfall.protocol.serving import Render
from lanternfall.protocol.tokens import TOKEN_BYTES

log = logging.getLogger(__name__)

Body = dict[str, Any]

_RENDER = f"{CHAT_COMPLETIONS}/render"
_TOKENIZED_FIELDS = ("add_special_tokens", "add_generation_prompt", "continue_final_message", "tools")
_UNTOKENIZED_FIELDS = ("tool_choice", "response_format", "reasoning_effort", "documents")
_GREETING = [{"role": "user", "content": "Hello."}]
# vLLM has two copies of its tokenizer, which mostly take turns. Each has a cache of its own.
_NONSENSE_TEXTS, _NONSENSE_WORDS, _NONSENSE_LETTERS = 24, 2000, 5
_OVER_THE_WINDOW = "maximum context length"
_TOO_LONG = EngineFailure(400, "context_length_exceeded", "The prompt is far too long.")
_IGNORES_IMAGES = EngineFailure(400, "engine_rejected", "The engine left the images out of the prompt.")


class _Limit(Struct):
    max_tokens: int | None = None


class _RenderAnswer(Struct):
    token_ids: list[int]
    sampling_params: _Limit
    reasoning_parser_kwargs: Any = None
    features: Body | None = None


class _Count(Struct):
    input_tokens: int


class _ChatAnswer(Struct):
    usage: Body
    prompt_token_ids: list[int] | None = None


@dataclass(slots=True)
class _Known:
    """What has been learned of one start of the engine."""

    has_render_route: bool = True
    nonsense_texts: int = 0
    agreeing_kinds: set[tuple[object, ...]] = field(default_factory=set)
    default_max_tokens: int | None = None
    parses_reasoning: bool = False
    habits: TemplateHabits | None = None


class Renderer:
    def __init__(self, client: VllmClient) -> None:
        self._client = client
        self._probing, self._filling = asyncio.Lock(), asyncio.Lock()
        self.forget()

    def forget(self) -> None:
        """Forgets what was learned about the engine, which may restart with other flags."""
        self._known = _Known()

    async def render(self, ask: Render) -> RenderedPrompt:
        """Starts again if the engine may have restarted between what was learned and its answer."""
        while True:
            try:
                prompt = await self._render(ask, known := self._known)
            except EngineError as error:
                if _OVER_THE_WINDOW in error.failure.message:
                    error.failure = msgspec.structs.replace(error.failure, code=_TOO_LONG.code)
                raise
            await self._client.on_answer("")
            if known is self._known:
                return prompt

    async def habits(self) -> TemplateHabits:
        """Probes the engine's template, once for each start."""
        known = self._known
        if not known.habits:
            one, other = [await self._prompt_of(messages=_with_later_system(text)) for text in ("One", "Two")]
            prompts = [await self._prompt_of(messages=_GREETING, reasoning_effort=each) for each in EFFORTS]
            is_in_place = await self._own_count(_with_later_system("One")) in (
                None,
                len(one or b"") // TOKEN_BYTES,
            )
            known.habits = TemplateHabits(one != other and is_in_place, least_effort_of(prompts))
        return known.habits

    async def _own_count(self, messages: list[Body]) -> int | None:
        """Its own route for Messages joins system messages for some templates that would take them apart."""
        try:
            return (
                await self._client.post("/v1/messages/count_tokens", {"messages": messages}, _Count)
            ).input_tokens
        except EngineAway:
            raise
        except EngineError:
            return None

    async def _prompt_of(self, **chat: object) -> bytes | None:
        try:
            return (await self.render(Render(0, msgspec.json.encode(chat), is_for_chat_route=True))).tokens
        except EngineError as error:
            if not error.failure.is_permanent:
                raise
            return None

    async def _render(self, ask: Render, known: _Known) -> RenderedPrompt:
        body = {name: value for name, value in msgspec.json.decode(ask.body).items() if value is not None}
        body.pop("model", None)  # Adapters share the base model's tokenizer and template.
        body.pop("cache_salt", None)  # The engine has rules for it, but will be sent one of ours.
        await self._fill_word_caches(known)
        if ask.image_chat:  # Unless told, the render route returns the images' tensors too.
            body |= {"messages": GAP, "return_mm_kwargs": False}
        elif not ask.is_for_chat_route:
            return RenderedPrompt(_packed(await self._tokenize(body)))
        if known.has_render_route:
            try:
                return await self._by_render_route(body, ask)
            except EngineError as error:
                if ask.only_counts and _OVER_THE_WINDOW in error.failure.message:
                    with suppress(EngineError):  # Only this route checks the window.
                        return await self._by_tokenize_route(body, known, ask.image_chat)
                if error.status not in (HTTPStatus.FORBIDDEN, HTTPStatus.NOT_FOUND):  # It is off, or too old.
                    raise
                known.has_render_route = False
        if ask.image_chat:
            raise EngineError("only its render route says where a chat's images are", NEEDS_RENDER)
        return await self._by_tokenize_route(body, known)

    async def _by_tokenize_route(self, body: Body, known: _Known, image_chat: bytes = b"") -> RenderedPrompt:
        await self._check_that_tokenize_agrees(body, known)
        has_limit = "max_tokens" in body or "max_completion_tokens" in body
        max_tokens = None if has_limit else known.default_max_tokens
        tokens = await self._tokenize(body, image_chat)
        return RenderedPrompt(_packed(tokens), max_tokens, known.parses_reasoning)

    async def _fill_word_caches(self, known: _Known) -> None:
        async with self._filling:
            while known.nonsense_texts < _NONSENSE_TEXTS:
                try:
                    await self._tokenize({"prompt": _nonsense()})
                    known.nonsense_texts += 1
                except EngineError as error:
                    if not (error.failure.is_permanent or error.status in (403, 404, 405)):
                        raise
                    log.warning("timing may show which words the engine has been sent: %s", error)
                    known.nonsense_texts = _NONSENSE_TEXTS

    async def _by_render_route(self, body: Body, ask: Render) -> RenderedPrompt:
        answer = await self._client.post(_RENDER, body, _RenderAnswer, image_chat=ask.image_chat)
        if ask.image_chat and not ask.only_counts:
            shown, tokens = answer.features or {}, answer.token_ids
            if not (images := shown.get("mm_hashes", {}).get("image")):
                raise EngineError("it left a chat's images out of its prompt", _IGNORES_IMAGES)
            for image, run in zip(images, shown["mm_placeholders"]["image"], strict=True):
                mark(tokens, image, run["offset"], range(len(tokens)))
        max_tokens = self._unless_window(answer.sampling_params.max_tokens, len(answer.token_ids))
        return RenderedPrompt(
            _packed(answer.token_ids), max_tokens, answer.reasoning_parser_kwargs is not None
        )

    async def _tokenize(self, body: Body, image_chat: bytes = b"") -> list[int]:
        asked = {name: body[name] for name in _TOKENIZED_FIELDS if name in body}
        if "messages" in body:
            asked["messages"] = GAP if image_chat else list(map(_with_reasoning_renamed, body["messages"]))
            asked["chat_template_kwargs"] = _template_variables(body)
        else:
            prompt = body["prompt"]
            asked["prompt"] = prompt if isinstance(prompt, str) else prompt[0]
        return (await self._client.post("/tokenize", asked, Tokenized, image_chat=image_chat)).tokens

    async def _check_that_tokenize_agrees(self, body: Body, known: _Known) -> None:
        """Asks both routes about a greeting with this chat's other fields, once for each kind of chat."""
        kind = (bool(body.get("tools")), *[_kind_of(body.get(name)) for name in _UNTOKENIZED_FIELDS])
        if kind in known.agreeing_kinds:
            return
        async with self._probing:
            if kind in known.agreeing_kinds:
                return
            fields = ("tools", "chat_template_kwargs", *_UNTOKENIZED_FIELDS)
            probe = {name: body[name] for name in fields if name in body} | {"messages": _GREETING}
            tokens = await self._tokenize(probe)
            await self._client.before_grammar(Passthrough(True, msgspec.json.encode(probe), 1, 1))
            probe |= {"temperature": 0, "return_token_ids": True, "cache_salt": "probe"}
            answer = await self._client.post(
                CHAT_COMPLETIONS, probe | {"max_tokens": 1}, _ChatAnswer, prefill_tokens=len(tokens)
            )
            if answer.prompt_token_ids != tokens:
                raise EngineError("its /tokenize and its chat route give different prompts", NEEDS_RENDER)
            if not known.agreeing_kinds:
                known.parses_reasoning = answer.usage.get("completion_tokens_details") is not None
                bare = {"messages": _GREETING}  # Long tools would leave less room than the limit.
                limit = await self._client.token_limit(CHAT_COMPLETIONS, bare)
                known.default_max_tokens = limit and self._unless_window(
                    limit, len(await self._tokenize(bare))
                )
            known.agreeing_kinds.add(kind)

    def _unless_window(self, max_tokens: int | None, prompt_tokens: int) -> int | None:
        """Drops a limit that is only the context window. Windows may differ, and a resume needs the same limit."""
        return max_tokens if max_tokens and prompt_tokens + max_tokens < self._client.window_tokens else None


def _with_later_system(text: str) -> list[Body]:
    return [
        {"role": "system", "content": "Be brief."},
        *_GREETING,
        {"role": "system", "content": text},
        *_GREETING,
    ]


def _nonsense() -> str:
    words = ["".join(random.choices(ascii_lowercase, k=_NONSENSE_LETTERS)) for _ in range(_NONSENSE_WORDS)]
    return " ".join(["Nonsense:", *words])


def _packed(tokens: list[int]) -> bytes:
    if len(tokens) > MAX_TOKENIZED_TOKENS:
        raise EngineError("a prompt is far too long", _TOO_LONG)
    return array("I", tokens).tobytes()


def _template_variables(body: Body) -> Body:
    """The chat route gives these fields to the template. `/tokenize` takes them only as variables."""
    variables = dict(body.get("chat_template_kwargs", {}))
    if "reasoning_effort" in body:
        variables.setdefault("enable_thinking", body["reasoning_effort"] != "none")
    return variables | {name: body[name] for name in ("documents", "reasoning_effort") if name in body}


def _with_reasoning_renamed(message: Body) -> Body:
    """Copies `reasoning_content` to `reasoning`, since only the chat route knows the older name."""
    if message.get("reasoning") is None and message.get("reasoning_content") is not None:
        return message | {"reasoning": message["reasoning_content"]}
    return message


def _kind_of(value: Any) -> object:
    if isinstance(value, dict):
        return str(value.get("type"))
    return value if isinstance(value, str) else bool(value)
