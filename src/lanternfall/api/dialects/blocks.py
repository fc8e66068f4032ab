"""What Messages and Responses share: a reply is a list of blocks, each of which is begun, added to and ended.

A block is a run of reasoning, a run of text, or one tool call. Only an event that adds to a block has an id. Those
that begin or end one are written together with the next that has an id, and a resume from before it repeats them.
"""

from abc import ABC, abstractmethod
from array import array
from base64 import urlsafe_b64decode, urlsafe_b64encode
from collections.abc import Collection
from enum import StrEnum
from typing import Any, ClassVar

import msgspec
from msgspec import Struct

from lanternfall.api.dialects.base import RAW, Frame, ReplyOptions, Said, to_json
from lanternfall.api.dialects.call_markers import ends_with_arguments, is_last_call_closed
from lanternfall.api.errors import ApiError
from lanternfall.api.options.body import Fields, Refused, without_nulls
from lanternfall.native.events import HOLE
from lanternfall.protocol.reply import Finish, ReplyEvent, Text, Usage, WholeReply

# Any other field of a chat may be added to a request, as `seed` and `ignore_eos` often are.
CHAT_ONLY = {
    "n": Refused("a reply on this route has one choice", (1,)),
    **dict.fromkeys(
        ("logprobs", "top_logprobs"), Refused("use /v1/chat/completions for logprobs", (False, 0))
    ),
    "echo": Refused("a reply on this route does not repeat its prompt", (False,)),
    "max_completion_tokens": Refused("this route has its own name for that limit"),
}


def with_other_fields(translated: Fields, given: Fields, own_fields: Collection[str]) -> Fields:
    """Adds the fields of a request that its dialect leaves as they are."""
    translated = without_nulls(translated)
    if "tools" not in translated and translated.get("tool_choice") in ("auto", "none"):
        del translated["tool_choice"]  # It asks for nothing, but an engine's chat route refuses it.
    others = {name: value for name, value in given.items() if name not in own_fields}
    if twice := others.keys() & translated.keys():
        problem = (
            f"`{min(twice)}` belongs to /v1/chat/completions, and this route's own field for it is given too."
        )
        raise ApiError(400, "unsupported_parameter", problem)
    return others | translated


class Kind(StrEnum):
    """Each has the name of the field of a chat's delta that holds its text."""

    REASONING = "reasoning"
    TEXT = "content"
    CALL = "arguments"


class Block(Struct, array_like=True, gc=False):
    index: int
    kind: Kind
    call_id: str = ""
    name: str = ""
    # Its place in all the reply's text of its kind. A reply that no engine parses is one block, with no `end`.
    start: int = 0
    end: int | None = None


def read_mark(mark: str) -> tuple[int, bool, list[Block]]:
    """Reads a `BlockEncoder.mark`. Raises `ValueError` if it is none."""
    return msgspec.msgpack.decode(urlsafe_b64decode(mark + "=="), type=tuple[int, bool, list[Block]])


class BlockEncoder(ABC):
    """Decides when blocks begin and end. A dialect only spells them."""

    _RECALLS_BLOCKS: ClassVar[bool] = False  # Otherwise only the open block is kept.

    def __init__(self, options: ReplyOptions, said: Said) -> None:
        self.text_pattern: bytes | None = None
        self.tokenless_events = 0
        self._options = options
        self._said = said
        self._blocks: list[Block] = []  # The last is open.
        self._has_calls = False  # That its client should run.
        self._token_ids = b',"token_ids":[%b]' % HOLE if options.with_token_ids else b""
        if options.mark:
            self.tokenless_events, self._has_calls, self._blocks = read_mark(options.mark)

    @property
    def mark(self) -> str:
        packed = msgspec.msgpack.encode((self.tokenless_events, self._has_calls, self._blocks))
        return urlsafe_b64encode(packed).decode().rstrip("=")

    def opening(self, usage: Usage, *, is_first: bool) -> Frame | None:
        if not (is_first and self._options.streamed):
            return None
        self.tokenless_events += 1
        return Frame(self._first_event(usage), b"")

    def event(self, event: ReplyEvent, usage: Usage) -> Frame:
        before, text = list[bytes](), ""
        if not isinstance(event, Text):
            before, text = self._take_delta(event.message)
            if event.finish and self._may_have_cut_a_call(event.finish):
                last = self._blocks[-1]
                said = self._said(last.kind)
                self._has_calls = self._is_whole(
                    last, said[len(said) - (last.end or 0) + last.start :], event.finish
                )
        elif event.tokens:
            before, text = [] if self._blocks else self._begin(Block(0, Kind.TEXT)), event.text
        self.tokenless_events += len(before) + (not event.tokens)
        if self._blocks and not self.text_pattern:
            self.text_pattern = self._delta_pattern(self._blocks[-1])
        if text and self.text_pattern:
            return Frame(self.text_pattern, to_json(text)[1:-1], b"".join(before))
        # Clients drop comments, so tokens whose text is hidden or held back must show that the stream is alive.
        is_wanted = event.tokens or self._options.is_resumable or self._options.with_token_ids
        return Frame(self._empty_pattern(event, usage) if is_wanted else b":\n\n", b"", b"".join(before))

    def ping(self) -> Frame:
        self.tokenless_events += 1
        return Frame(self._empty_pattern(Text(array("I"), ""), Usage(0, 0, 0)), b"")

    def ending(self, finish: Finish, usage: Usage) -> bytes:
        if self._blocks:
            return b"".join(self._last_events(self._blocks[-1], finish, usage))
        events = self._begin(Block(0, Kind.TEXT, end=0)) + self._last_events(self._blocks[-1], finish, usage)
        self._blocks.clear()  # Pings may be written first, and must not add to that block.
        return b"".join(events)

    def whole(self, reply: WholeReply, usage: Usage) -> bytes:
        finish = reply.finish
        if isinstance(reply.content, Text):
            blocks = [(Block(0, Kind.TEXT), reply.content.text)]
        else:
            (choice,) = reply.content
            finish = Finish(choice["finish_reason"], choice.get("stop_reason"))
            blocks = self._blocks_of(choice["message"])
            if self._may_have_cut_a_call(finish):
                self._has_calls = self._is_whole(*blocks[-1], finish)
        body = self._whole_body(blocks, finish, usage)
        if self._options.with_token_ids:
            return b'%b,"token_ids":%b}' % (body[:-1], to_json(reply.tokens.tolist()))
        return body

    def _may_have_cut_a_call(self, finish: Finish) -> bool:
        return self._has_calls and isinstance(finish.stop_reason, str)

    def _is_whole(self, last: Block, text: str, finish: Finish) -> bool:
        """Some parsers close the JSON of a cut call, so only what the model wrote can show that it is whole."""
        raw, stop = self._said(RAW), str(finish.stop_reason)
        # Even if text follows: a parser may have ended the call at a marker in its value.
        if (is_closed := is_last_call_closed(raw, stop)) is False:
            return False
        try:
            if last.kind is not Kind.CALL:
                return bool(msgspec.json.Decoder(msgspec.Raw).decode_lines(self._said(Kind.CALL)))
            msgspec.json.decode(text, type=dict[str, msgspec.Raw])
        except (msgspec.DecodeError, RecursionError):
            return False
        return is_closed or ends_with_arguments(raw, stop, text)

    def _take_delta(self, message: dict[str, Any]) -> tuple[list[bytes], str]:
        """Returns the events that must come before a delta's text, and that text. It adds to one block at most."""
        before: list[bytes] = []
        if calls := message.get("tool_calls"):
            function = calls[0]["function"]
            text = function.get("arguments", "")
            if name := function.get("name"):
                before = self._begin(self._next_block(Kind.CALL, calls[0].get("id"), name))
        elif message:
            ((kind, text),) = message.items()
            if not (self._blocks and self._blocks[-1].kind == kind):
                before = self._begin(self._next_block(Kind(kind)))
        else:
            return [], ""
        block = self._blocks[-1]
        block.end = (block.end or 0) + len(text)
        return before, text

    def _next_block(self, kind: Kind, call_id: str | None = None, name: str = "") -> Block:
        index = self._blocks[-1].index + 1 if self._blocks else 0
        start = next((each.end or 0 for each in reversed(self._blocks) if each.kind is kind), 0)
        if kind is Kind.CALL:
            self._has_calls = True
            call_id = call_id or self._id_for("call", index)
        return Block(index, kind, call_id or "", name, start, start)

    def _begin(self, block: Block) -> list[bytes]:
        events = self._end_events(self._blocks[-1]) if self._blocks else []
        if not self._RECALLS_BLOCKS:
            self._blocks.clear()
        self._blocks.append(block)
        self.text_pattern = None
        return events + self._start_events(block)

    def _blocks_of(self, message: Fields) -> list[tuple[Block, str]]:
        found = [(kind, None, "", message[kind]) for kind in (Kind.REASONING, Kind.TEXT) if message.get(kind)]
        for call in message.get("tool_calls") or ():
            found.append((Kind.CALL, call.get("id"), call["function"]["name"], call["function"]["arguments"]))
        found = found or [(Kind.TEXT, None, "", "")]
        for kind, call_id, name, _ in found:
            self._blocks.append(self._next_block(kind, call_id, name))
        return [(block, each[-1]) for block, each in zip(self._blocks, found, strict=True)]

    def _id_for(self, prefix: str, index: int) -> str:
        """Any scheduler gives a block the same id."""
        return f"{prefix}_{self._options.request_id.removeprefix('req-')}_{index}"

    @abstractmethod
    def _first_event(self, usage: Usage) -> bytes: ...

    @abstractmethod
    def _start_events(self, block: Block) -> list[bytes]: ...

    @abstractmethod
    def _delta_pattern(self, block: Block) -> bytes | None:
        """Returns the `Frame.pattern` that adds to that block, or None if its text is sent only at its end."""

    @abstractmethod
    def _empty_pattern(self, event: ReplyEvent, usage: Usage) -> bytes:
        """Returns the pattern of an event that says nothing, and only carries an id or token ids."""

    @abstractmethod
    def _end_events(self, block: Block) -> list[bytes]: ...

    @abstractmethod
    def _last_events(self, block: Block, finish: Finish, usage: Usage) -> list[bytes]:
        """Returns the events that end the last block, and then the reply."""

    @abstractmethod
    def _whole_body(self, blocks: list[tuple[Block, str]], finish: Finish, usage: Usage) -> bytes: ...
