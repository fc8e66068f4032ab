"""Chat templates: from a conversation to a prompt's token ids, for simulated engines.

Prefix caching needs every scheduler to make exactly the same prompt from the same conversation. The built-in
template has a fast path, and a model's own template is applied just as Hugging Face applies it. Real engines
render their own prompts: see `EngineRendering`.
"""

import json
import re
from dataclasses import dataclass, field
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any, ClassVar, NoReturn, Protocol

import msgspec
from jinja2 import Template, TemplateError, nodes
from jinja2.ext import Extension, loopcontrols
from jinja2.parser import Parser
from jinja2.sandbox import ImmutableSandboxedEnvironment

from lanternfall.api.errors import invalid
from lanternfall.api.options.body import convert
from lanternfall.api.options.conversation import (
    ChatMessage,
    TextPart,
    Tool,
    ToolCall,
    arguments_of,
    text_parts,
)
from lanternfall.api.options.fields import RequestOptions
from lanternfall.api.prompt.encoder import Encoder
from lanternfall.api.prompt.long_words import check_long_words
from lanternfall.api.prompt.tokenizer import ModelFiles, load_tokenizer, read_template
from lanternfall.config.errors import InputError
from lanternfall.config.fleet import Fleet
from lanternfall.protocol.request import EFFORTS, TemplateHabits, least_effort_of

DEFAULT_TEMPLATE = Path(__file__).with_name("chat_template.jinja")
_CLOCK_CALL = re.compile(r"""strftime_now\s*\((?:\s*(['"])([^'"\\]*)\1\s*\))?""")
_ZONES_H = (*range(-12, 15), -9.5, -3.5, -2.5, 3.5, 4.5, 5.5, 5.75, 6.5, 8.75, 9.5, 10.5, 12.75, 13.75)
_ENGINE_LAGS_S = (*range(11), -1, -2, *range(11, 31))  # A pod gives a rendering up after 30 s.
_EPOCH = datetime(1970, 1, 1)
_NO_TEMPLATE = "{{ raise_exception('the model has none, and the fleet file names none') }}"

# These are arguments of Hugging Face's `apply_chat_template`, or come from other fields of the request.
_RESERVED = {
    "messages",
    "conversation",
    "tools",
    "documents",
    "chat_template",
    "tokenize",
    "tokenizer_kwargs",
}
_RESERVED |= {"continue_final_message", "padding", "truncation", "max_length"}
_RESERVED |= {"return_tensors", "return_dict", "return_assistant_tokens_mask"}


@dataclass(slots=True, frozen=True)
class TemplateInputs:
    """All that a template is given besides the messages. Tools take the shapes that vLLM gives them."""

    tools: list[dict[str, Any]] | None = None
    variables: dict[str, Any] = field(default_factory=dict)
    continues_last: bool = False  # The prompt ends inside the last message, and the reply continues it.


NO_INPUTS = TemplateInputs()


def template_inputs(options: RequestOptions) -> TemplateInputs:
    if not options.chat_field:
        return NO_INPUTS
    if options.continue_final_message and options.add_generation_prompt:
        raise invalid("continue_final_message", "needs `add_generation_prompt` to be false")
    variables = dict(options.chat_template_kwargs)
    if reserved := variables.keys() & _RESERVED:
        raise invalid(f"chat_template_kwargs.{min(reserved)}", "is not supported", "unsupported_parameter")
    if options.documents:
        variables["documents"] = options.documents
    if effort := options.reasoning_effort:
        variables = _with_effort(variables, effort)
    tools = [_tool_as_dict(tool) for tool in convert(options.tools, list[Tool], "tools")]
    return TemplateInputs(tools or None, variables, options.continue_final_message)


def _with_effort(variables: dict[str, Any], effort: str) -> dict[str, Any]:
    return {"enable_thinking": effort != "none"} | variables | {"reasoning_effort": effort}


def call_as_dict(call: ToolCall) -> dict[str, Any]:
    function = {"arguments": arguments_of(call), "name": call.function.name}
    return {"id": call.id, "function": function, "type": call.type}


def _tool_as_dict(tool: Tool) -> dict[str, Any]:
    """Templates print this as JSON, so the order of its keys and which of them are null are part of the prompt."""
    function = msgspec.structs.asdict(tool.function)
    if function["defer_loading"] is None:
        function["defer_loading"] = tool.defer_loading
    function = {
        name: value
        for name, value in function.items()
        if value is not None or name in ("description", "parameters")
    }
    deferred = {} if tool.defer_loading is None else {"defer_loading": tool.defer_loading}
    return {"type": tool.type, "function": function} | deferred


Moment = float | datetime  # Unix seconds, to be read in this machine's zone, or another zone's clock.


class ChatEncoder(Protocol):
    habits: TemplateHabits  # A real engine corrects them, since its template may not be this one.

    def clocks_elsewhere(self, now_s: float) -> list[datetime]:
        """What clocks read in the time zones where it would print something else. Ours may skip those readings."""

    def encode_chat(
        self,
        messages: list[ChatMessage],
        add_generation_prompt: bool,
        add_special_tokens: bool,
        now: Moment,
        inputs: TemplateInputs = NO_INPUTS,
        scope: bytes = b"",
        most_tokens: int = 0,
    ) -> bytes: ...


def template_for(fleet: Fleet, encoder: Encoder) -> ChatEncoder:
    """The fleet file's template, or else the one in the tokenizer's folder, or else the built-in one."""
    files = ModelFiles(load_tokenizer(fleet.tokenizer).path)
    source = read_template(Path(fleet.chat_template)) if fleet.chat_template else files.template_source
    is_known = source is not None
    engine_renders = fleet.default_model.abilities.renders_chats
    if source is None:
        if not engine_renders:
            return ChatTemplate(encoder)
        source = _NO_TEMPLATE if fleet.tokenizer else read_template(DEFAULT_TEMPLATE)
    files.check_special_tokens(source)
    try:
        template = ModelTemplate(encoder, source, files.special_tokens, engine_renders)
    except TemplateError as error:
        raise InputError(f"chat template {fleet.chat_template or 'of the tokenizer'}: {error}") from None
    if not is_known:
        template.habits = msgspec.structs.replace(template.habits, least_effort="none")
    return template


Message = dict[str, Any]

_PROBE, _END_MARK = "lanternfall-probe", "lanternfall-end-of-message"
_PROBED_ROLES = {
    "system": ("system", "user"),
    "developer": ("developer", "user"),
    "user": ("user",),
    "assistant": ("user", "assistant", "user"),
    "tool": ("user", "assistant", "tool"),
}


class ModelTemplate:
    """Turns a conversation into exactly the prompt that Hugging Face's `apply_chat_template` gives.

    A model's own template may trim, inspect or reject a message, and a token may span the edge of one. So it is
    rendered on the real text, and the result is tokenised whole. As in Hugging Face and vLLM, a message that spells
    out a control token therefore gets that token.

    Templates are written for one of two kinds of content, a string or a list of parts, and given the other they
    drop the text or print a Python list. Each is probed once for which kinds it can take for each role, and a
    message is converted only if it is of a kind that the template cannot take.
    """

    def __init__(
        self, encoder: Encoder, source: str, special_tokens: dict[str, str], engine_renders: bool = False
    ) -> None:
        """Raises `TemplateError` if the source does not compile."""
        self._engine_renders = engine_renders
        formats = [pattern or "%c" for _, pattern in _CLOCK_CALL.findall(source)]
        self._clock_format = " ".join(formats) or "%c" * ("strftime_now" in source)
        self._encoder, self._template, self._special_tokens = encoder, _compile(source), special_tokens
        self._knows_developer = "'developer'" in source or '"developer"' in source
        self._takes_text = {role: self._shows(role, _PROBE) for role in _PROBED_ROLES}
        self._takes_parts = {role: self._shows(role, text_parts([_PROBE])) for role in _PROBED_ROLES}
        self.habits = TemplateHabits(
            self._shows_each(["system", "user", "system", "user"]),
            least_effort_of([self._prompt_at(effort) for effort in EFFORTS]),
        )

    def clocks_elsewhere(self, now_s: float) -> list[datetime]:
        if not self._clock_format:
            return []
        here, utc = datetime.fromtimestamp(now_s), _EPOCH + timedelta(seconds=now_s)
        clocks = [utc + timedelta(hours=hours) for hours in _ZONES_H]
        # It reads its own clock, a little later. Its zone is most likely one of two.
        if self._engine_renders:
            likeliest = [each + timedelta(seconds=lag_s) for lag_s in _ENGINE_LAGS_S for each in (here, utc)]
            clocks = [*likeliest, *clocks, *(each + timedelta(seconds=1) for each in clocks)]
        by_print = {clock.strftime(self._clock_format): clock for clock in clocks}
        by_print.pop(here.strftime(self._clock_format), None)
        return list(by_print.values())

    def encode_chat(
        self,
        messages: list[ChatMessage],
        add_generation_prompt: bool,
        add_special_tokens: bool,
        now: Moment,
        inputs: TemplateInputs = NO_INPUTS,
        scope: bytes = b"",
        most_tokens: int = 0,
    ) -> bytes:
        """Packed ids. `now` is the time that the template is told. Raises `TemplateError` for a bad chat."""
        if not self._knows_developer and any(message.role == "developer" for message in messages):
            messages = _with_one_system_message(messages)
        if inputs.continues_last:
            messages = [*messages[:-1], _with_end_marked(messages[-1])]
        text = self._render(
            [self._as_dict(message) for message in messages], add_generation_prompt, now, inputs
        )
        text = _up_to_marked_end(text) if inputs.continues_last else text
        check_long_words(self._encoder, [text], most_tokens)
        return self._encoder.encode(text, add_special_tokens=add_special_tokens, scope=scope)

    def _prompt_at(self, effort: str) -> str | None:
        inputs = TemplateInputs(variables=_with_effort({}, effort))
        try:
            return self._render([self._as_dict(ChatMessage("user", _PROBE))], True, 0.0, inputs)
        except TemplateError:
            return None

    def _as_dict(self, message: ChatMessage) -> Message:
        role, content = message.role, message.content
        probed = role if role in _PROBED_ROLES else "user"
        if isinstance(content, list) and self._takes_parts[probed]:
            shown: Any = text_parts(message.texts)
        elif self._takes_parts[probed] and not self._takes_text[probed]:
            shown = text_parts([message.text])
        else:
            shown = message.text
        # Clients and templates each use both names for an earlier turn's reasoning.
        reasoning = message.reasoning or message.reasoning_content
        more: Message = {"tool_calls": [call_as_dict(call) for call in message.tool_calls or ()] or None}
        more |= {"name": message.name, "tool_call_id": message.tool_call_id}
        more |= {"reasoning": reasoning, "reasoning_content": reasoning}
        return {"role": role, "content": shown} | {
            key: value for key, value in more.items() if value is not None
        }

    def _render(
        self,
        messages: list[Message],
        add_generation_prompt: bool,
        now: Moment,
        inputs: TemplateInputs = NO_INPUTS,
    ) -> str:
        try:
            return self._template.render(
                {"documents": None, **self._special_tokens, **inputs.variables},
                messages=messages,
                tools=inputs.tools,
                add_generation_prompt=add_generation_prompt,
                strftime_now=(datetime.fromtimestamp(now) if isinstance(now, float | int) else now).strftime,
            )
        except TemplateError:
            raise
        except Exception as error:  # A template is a program, so unexpected input can raise anything.
            raise TemplateError(f"{type(error).__name__}: {error}") from None

    def _shows_each(self, roles: list[str]) -> bool:
        messages = [ChatMessage(role, f"{_PROBE}-{number}") for number, role in enumerate(roles)]
        try:
            text = self._render([self._as_dict(each) for each in messages], False, now=0.0)
        except TemplateError:
            return False
        return all(each.text in text for each in messages)

    def _shows(self, role: str, content: Any) -> bool:
        """Whether that content reaches the prompt as plain text."""
        messages = [{"role": each, "content": content} for each in _PROBED_ROLES[role]]
        for filler in ("", text_parts([""])):  # The other messages must be of a kind that it takes, too.
            others = [each if each["role"] == role else each | {"content": filler} for each in messages]
            try:
                text = self._render(others, add_generation_prompt=True, now=0.0)
            except TemplateError:
                continue
            return _PROBE in text and f"'{_PROBE}'" not in text and f'"text": "{_PROBE}"' not in text
        return False


def _with_end_marked(message: ChatMessage) -> ChatMessage:
    """The mark ends with a space, which shows whether the template trims messages."""
    content = message.content
    if isinstance(content, list) and content:
        last = TextPart(f"{message.texts[-1]}{_END_MARK} ")
        return msgspec.structs.replace(message, content=[*content[:-1], last])
    return msgspec.structs.replace(message, content=f"{message.text}{_END_MARK} ")


def _up_to_marked_end(text: str) -> str:
    before, mark, after = text.rpartition(_END_MARK)
    if not mark:
        raise TemplateError("it leaves out the last message, so `continue_final_message` cannot be honoured")
    return before if after.startswith(" ") else before.rstrip()


def _with_one_system_message(messages: list[ChatMessage]) -> list[ChatMessage]:
    """As vLLM does for a template with no developer role, since many allow a system message only at the start."""
    instructions = [message.text for message in messages if message.role in ("system", "developer")]
    others = [message for message in messages if message.role not in ("system", "developer")]
    return [ChatMessage("system", "\n\n".join(filter(None, instructions))), *others]


class _GenerationTag(Extension):
    """`{% generation %}` marks the assistant's text for training, and changes nothing in a prompt."""

    tags: ClassVar[set[str]] = {"generation"}  # type: ignore[misc]

    def parse(self, parser: Parser) -> nodes.Node:
        next(parser.stream)
        return nodes.Scope(parser.parse_statements(("name:endgeneration",), drop_needle=True))


def _compile(source: str) -> Template:
    jinja = ImmutableSandboxedEnvironment(
        trim_blocks=True, lstrip_blocks=True, extensions=[_GenerationTag, loopcontrols]
    )
    jinja.filters["tojson"] = _to_json
    return jinja.from_string(source, {"raise_exception": _raise_exception})


def _to_json(value: Any, ensure_ascii: bool = False, **options: Any) -> str:
    """Jinja's own `tojson` escapes HTML and sorts keys."""
    return json.dumps(value, ensure_ascii=ensure_ascii, **options)


def _raise_exception(message: str) -> NoReturn:
    raise TemplateError(message)


class ChatTemplate:
    """The built-in template, applied by a fast path.

    It never looks at a message's text, and puts control tokens around it that depend only on its role. So those are
    tokenised once, and each message apart from them and from the others. No text can then pose as a control token.
    Tool definitions are a first system message, and calls follow their message's text, both as JSON.
    """

    habits = TemplateHabits()

    def __init__(self, encoder: Encoder) -> None:
        self._encoder = encoder
        render = Template(read_template(DEFAULT_TEMPLATE), trim_blocks=True, lstrip_blocks=True).render
        start = render()
        self._start = encoder.encode(start)
        self._generation_prompt = encoder.encode(render(add_generation_prompt=True).removeprefix(start))
        self._around: dict[str, list[bytes]] = {}
        for role in ("system", "user", "assistant", "tool"):
            text = render(messages=[{"role": role, "content": "\0"}]).removeprefix(start)
            self._around[role] = [encoder.encode(side) for side in text.split("\0")]

    def clocks_elsewhere(self, now_s: float) -> list[datetime]:
        return []

    def encode_chat(
        self,
        messages: list[ChatMessage],
        add_generation_prompt: bool,
        add_special_tokens: bool,
        now: Moment,
        inputs: TemplateInputs = NO_INPUTS,
        scope: bytes = b"",
        most_tokens: int = 0,
    ) -> bytes:
        if add_special_tokens and self._encoder.encode("", add_special_tokens=True):
            raise TemplateError(
                "the built-in one adds its own special tokens, so `add_special_tokens` must be false"
            )
        if inputs.continues_last:
            raise TemplateError("the built-in one cannot `continue_final_message`")
        roles = tuple(["system" if message.role == "developer" else message.role for message in messages])
        if unknown := set(roles) - self._around.keys():
            raise invalid(f"messages[{roles.index(min(unknown))}].role", "is not one of this model's roles")
        contents = [_with_calls(message) if message.tool_calls else message.text for message in messages]
        if inputs.tools:
            roles, contents = ("system", *roles), [msgspec.json.encode(inputs.tools).decode(), *contents]
        check_long_words(self._encoder, contents, most_tokens)
        return self.encode(roles, contents, add_generation_prompt, scope)

    def encode(
        self,
        roles: tuple[str, ...],
        contents: list[str],
        add_generation_prompt: bool = True,
        scope: bytes = b"",
    ) -> bytes:
        """Packed ids."""
        parts = [self._start]
        for role, said in zip(roles, self._encoder.encode_untrusted(contents, scope), strict=True):
            before, after = self._around.get(role) or self._around["user"]
            parts += before, said, after
        return b"".join([*parts, self._generation_prompt] if add_generation_prompt else parts)


def _with_calls(message: ChatMessage) -> str:
    return message.text + msgspec.json.encode([call.function for call in message.tool_calls or ()]).decode()
