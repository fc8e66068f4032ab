"""Replies whose text comes from the engine's own parsers: tool calls, reasoning and logprobs.

Only the engine can write these exactly as it would for a direct client, so its deltas are passed through. They
must still survive a failover, so a `Transcript` records how much of each field the client has, and the next
attempt is passed on only from there.
"""

from array import array
from base64 import urlsafe_b64decode, urlsafe_b64encode
from collections import defaultdict, deque
from collections.abc import Callable
from io import StringIO
from typing import Any, TypeVar
from zlib import crc32

import msgspec
from msgspec.structs import replace

from lanternfall.api.dialects.base import RAW
from lanternfall.api.reply.deltas import BlockOrder, Choice
from lanternfall.api.resume.kept import MAX_SHORT_BYTES
from lanternfall.api.tenants.quotas import Quota
from lanternfall.protocol.reply import Delta, Finish, ParsedDelta, ReplyEvent, StopReason, WholeReply
from lanternfall.protocol.tokens import GOES_ON, TOKEN_BYTES

_DELTA_OVERHEAD_BYTES = 200  # Of the Python objects around a delta's bytes.
_ARRAY_OF = b"\xdd"  # In MessagePack, before its length.
_NEXT_ATTEMPT = Delta(b"", b"")  # Among the deltas that wait, it parts one attempt's from the next's.

_decode_deltas = msgspec.msgpack.Decoder(list[Delta]).decode

Run = TypeVar("Run", str, list[Any])
_Progress = dict[str, tuple[int, int]]  # By field: its length, and the checksum of that much.
_Mark = tuple[_Progress, str, StopReason, int | None]


class Diverged(Exception):
    """This attempt does not begin with what the client has."""


class Transcript:
    """What a client has been told of a passthrough reply, so that another attempt can carry on from exactly there.

    An engine splits the same reply into different deltas each time, depending on its load, and gives tool calls
    new ids. So deltas are never compared. Each field that a client concatenates (content, reasoning, tool names,
    arguments, logprobs) is tracked separately, by a length and a checksum. Every attempt is read from its start,
    and each field is passed on only beyond what the client has, once that much has matched. The lengths and
    checksums go in every event id, so any scheduler can do this for a resume.
    """

    def __init__(self, mark: str = "", *, keeps_text: bool = False) -> None:
        self._keeps_text = keeps_text
        packed = urlsafe_b64decode(mark + "==")
        known = msgspec.msgpack.decode(packed, type=_Mark) if mark else ({}, "", None, None)
        # The reasons are those of the last choice to have ended.
        self._delivered, self.finish_reason, self.stop_reason, self.reasoning_tokens = known
        self.start_again()

    @property
    def mark(self) -> str:
        known = self._delivered, self.finish_reason, self.stop_reason, self.reasoning_tokens
        packed = msgspec.msgpack.encode(known)
        return urlsafe_b64encode(packed).decode().rstrip("=")

    def start_again(self) -> None:
        """The next delta will be the first of an attempt."""
        self._read: _Progress = {}
        self._texts: defaultdict[str, StringIO] = defaultdict(StringIO)
        self._calls: set[tuple[int, int]] = set()

    def said(self, field: str) -> str:
        return self._texts[field].getvalue()

    def delivered_length(self, field: str) -> int:
        return self._delivered.get(field, (0, 0))[0]

    def differs_from(self, deltas: list[Delta], position: int) -> bool:
        """Whether an attempt that begins so has other text than a client that has `position` tokens."""
        try:
            for delta in deltas:
                self.unsent(msgspec.json.decode(delta.choice))
            if sum([len(delta.tokens) for delta in deltas]) >= position * TOKEN_BYTES:
                self.check_complete()
        except Diverged:
            return True
        return False

    def check_complete(self) -> None:
        if self._read != self._delivered:
            raise Diverged

    def unsent(self, choice: Choice) -> Choice:
        """The fields of a delta that the client does not have yet. They count as delivered from now on."""
        new: Choice = {}
        if (text := choice.get("text")) and (text := self._beyond("text", text)):
            new["text"] = text
        if delta := self._unsent_delta(choice["index"], choice.get("delta") or {}):
            new["delta"] = delta
        if logprobs := choice.get("logprobs"):
            lists = {name: run for name, run in logprobs.items() if run}
            if count := len(self._beyond("logprobs", next(iter(lists.values()), []))):
                new["logprobs"] = {name: run[-count:] for name, run in lists.items()}
                if any(None in run for run in new["logprobs"].values()):
                    raise Diverged  # The attempt was restored from beyond here, so it never had these.
        if choice.get("finish_reason") and self._beyond("endings", [None]):
            self.finish_reason, self.stop_reason = choice["finish_reason"], choice.get("stop_reason")
            new |= {"finish_reason": choice["finish_reason"], "stop_reason": choice.get("stop_reason")}
        return new

    def _unsent_delta(self, index: int, delta: dict[str, Any]) -> dict[str, Any]:
        new: dict[str, Any] = {}
        for name, value in delta.items():
            if not value or (name == "role" and not index):  # The stream's opening event gave the first role.
                continue
            if name == "tool_calls":
                unsent = [part for call in value if (part := self._unsent_call(index, call))]
            else:
                unsent = self._beyond(name, value)
            if unsent:
                new[name] = unsent
        return new

    def _unsent_call(self, index: int, call: dict[str, Any]) -> dict[str, Any] | None:
        new: dict[str, Any] = {}
        if call.get("id") and (index, call["index"]) not in self._calls:
            self._calls.add((index, call["index"]))
            if self._beyond("calls", [None]):
                new |= {"id": call["id"], "type": call.get("type") or "function"}
        parts = (call.get("function") or {}).items()
        function = {name: text for name, part in parts if (text := self._beyond(name, part or ""))}
        return {"index": call["index"], **new, "function": function} if new or function else None

    def _beyond(self, field: str, run: Run) -> Run:
        """The part of `run` that the client does not have.

        Lists are only counted: logprobs may differ in their last digits, and their tokens are checked anyway.
        """
        if not run:
            return run
        length, crc = self._read.get(field, (0, 0))
        delivered_length, delivered_crc = self._delivered.get(field, (0, 0))
        repeated = max(delivered_length - length, 0)
        if isinstance(run, str):
            if 0 < repeated <= len(run) and crc32(run[:repeated].encode(), crc) != delivered_crc:
                raise Diverged
            crc = crc32(run.encode(), crc)
            if self._keeps_text:
                self._texts[field].write(run)
        self._read[field] = length + len(run), crc
        if repeated < len(run):
            self._delivered[field] = self._read[field]
        return run[repeated:]


class _EarlierLogprobs:
    """Those of the attempts so far. One that was restored has none for the tokens that it was given."""

    def __init__(self, deltas: list[Delta]) -> None:
        self._lists = defaultdict[str, list[Any]](list)
        for delta in (each for each in deltas if b'"logprobs"' in each.choice):
            for name, run in (msgspec.json.decode(delta.choice).get("logprobs") or {}).items():
                self._lists[name] += run or ()

    def filled_in(self, delta: Delta) -> Delta:
        """Takes each delta of the next attempt, in order."""
        if not any(self._lists.values()):
            return delta
        choice = msgspec.json.decode(delta.choice)
        for name, run in (choice.get("logprobs") or {}).items():
            earlier = self._lists[name]
            for at, each in enumerate(earlier[: len(run or ())]):
                run[at] = each if run[at] is None else run[at]
            del earlier[: len(run or ())]
        return replace(delta, choice=msgspec.json.encode(choice))


class DeltaSource:
    """The source of a passthrough reply: its tool calls, reasoning and logprobs, as the engine's parsers gave them.

    Its tokens still come the usual way, and are counted and checked as any reply's are. A delta waits until its
    tokens have been released, and is then given out without whatever the client already has. A reply that is not
    streamed is the engine's own unstreamed answer, and comes all at once.

    A delta with logprobs takes kilobytes, so those that wait are charged to their tenant. Those of a short
    resumable reply are also packed for `CompletedReplies`, while the room for prompts is less than half full.
    """

    may_be_bypassed = False
    has_matched_stop = False  # The engine matches the stop strings.

    def __init__(
        self,
        quota: Quota,
        choices: int,
        transcript: Transcript,
        *,
        is_resumable: bool,
        in_blocks: bool,
        end: int,
        spell: Callable[["array[int]"], str] | None = None,
    ) -> None:
        """With `spell`, it keeps the reply's tokens, and can say their text."""
        self._spell, self._tokens = spell, array("I")
        self.end = end
        self._quota = quota
        self._choices = choices
        self._is_resumable = is_resumable
        self._transcript = transcript
        self._block_order = BlockOrder() if in_blocks else None
        self._backlog = array("I")
        self._waiting: deque[tuple[int, Delta]] = deque()  # Each with the position at which it ends.
        self._decoded: deque[tuple[int, Choice]] = deque()  # The same, for those that are next to go.
        self._received_tokens = 0
        self._waiting_bytes = 0
        self._are_tokens_forgotten = False  # Others may be released in place of those of the waiting deltas.
        self._packed = bytearray()
        self._packed_count = 0
        self._has_packed_all = False
        self._earlier: _EarlierLogprobs | None = None

    @property
    def mark(self) -> str:
        return self._transcript.mark

    @property
    def reasoning_tokens(self) -> int | None:
        return self._transcript.reasoning_tokens

    @property
    def end_to_keep(self) -> int:
        return self.end

    def take(self, tokens: list[int], end: int) -> None:
        self._backlog.extend(tokens)
        self.end = end

    def take_deltas(self, deltas: list[Delta], *, from_start: bool, position: int = 0) -> None:
        if from_start:
            self._end_attempt(position)
            self._received_tokens = 0
            del self._tokens[:]
            packed = self.packed_deltas() if self._packed else None
            self._earlier = _EarlierLogprobs(_decode_deltas(packed)) if packed else None
            self._forget_packed(starts_again=self._is_resumable)
        if self._spell:
            self._tokens.frombytes(b"".join([delta.tokens for delta in deltas]))
        if self._has_packed_all:
            self._pack(list(map(self._earlier.filled_in, deltas)) if self._earlier else deltas)
        for delta in deltas:
            self._received_tokens += len(delta.tokens) // TOKEN_BYTES
            self._waiting.append((self._received_tokens, delta))
        self._charge(sum(map(_size_bytes, deltas)))

    def start_afresh(self) -> None:
        del self._backlog[:]
        self._are_tokens_forgotten = True
        self.end = GOES_ON

    def next_event(self, position: int) -> ReplyEvent | None:
        while self._decoded or self._decode_next(position):
            if self.end and len(self._decoded) + len(self._waiting) == 1:
                break
            if event := self._unsent(position):
                return event
        return None

    def ending(self, position: int) -> tuple[ReplyEvent | None, Finish] | None:
        transcript, last = self._transcript, None
        if self._waiting:
            return None
        if self._decoded:
            last = self._unsent(position)
            transcript.check_complete()
        # A resume from the last event has had its `finish_reason`, but no stream may end without one.
        return last, Finish(transcript.finish_reason, transcript.stop_reason, self._choices - 1, bool(last))

    def whole(self) -> WholeReply:
        deltas = [delta for _, delta in self._waiting]
        self._note_details(deltas[-1])
        choices = msgspec.json.Decoder(Choice).decode_lines(b"".join([delta.choice for delta in deltas]))
        return WholeReply(self._backlog, choices, Finish(choices[-1]["finish_reason"]))

    def recall(self, reply: bytes) -> None:
        return

    def said(self, field: str) -> str:
        return self._spell(self._tokens) if self._spell and field == RAW else self._transcript.said(field)

    def may_wait(self, reserve_unread: Callable[[int], bool]) -> bool:
        return not self._waiting or self._quota.buffered_bytes.has_room()

    def packed_deltas(self) -> bytes | None:
        return _ARRAY_OF + self._packed_count.to_bytes(4) + self._packed if self._has_packed_all else None

    def load_deltas(self, packed: bytes, tokens: bytes) -> bool:
        try:
            deltas = _decode_deltas(packed)
        except msgspec.DecodeError:
            return False
        if is_whole := b"".join([delta.tokens for delta in deltas]) == tokens:
            self.take_deltas(deltas, from_start=True)
        return is_whole

    def close(self) -> None:
        self._drop_waiting()
        self._forget_packed(starts_again=False)

    def _end_attempt(self, position: int) -> None:
        """A slow client still gets the logprobs of released tokens, since the next attempt may lack them."""
        while self._waiting and self._waiting[-1][0] > position + len(self._backlog):
            self._charge(-_size_bytes(self._waiting.pop()[1]))
        owed = [b'"logprobs"' in delta.choice for ends_at, delta in self._waiting if ends_at > position]
        owed += ["logprobs" in choice for _, choice in self._decoded]
        if any(owed) and not self._are_tokens_forgotten:
            self._waiting.append((0, _NEXT_ATTEMPT))
            self._charge(_size_bytes(_NEXT_ATTEMPT))
        else:
            self._drop_waiting()
            self._start_again()
        self._are_tokens_forgotten = False

    def _start_again(self) -> None:
        self._transcript.start_again()
        self._block_order = self._block_order and BlockOrder(self._transcript.delivered_length("name"))

    def _decode_next(self, position: int) -> bool:
        """Decodes the next delta, if its tokens have been released."""
        while self._waiting and self._waiting[0][1] is _NEXT_ATTEMPT:
            self._charge(-_size_bytes(self._waiting.popleft()[1]))
            self._start_again()
        if not (self._waiting and self._waiting[0][0] <= position + len(self._backlog)):
            return False
        ends_at, delta = self._waiting.popleft()
        self._charge(-_size_bytes(delta))
        self._note_details(delta)
        choice: Choice = msgspec.json.decode(delta.choice)
        if self._block_order:
            *parts, choice = self._block_order.parts_of(choice)
            self._decoded += [(0, part) for part in parts]
        self._decoded.append((ends_at, choice))
        return True

    def _unsent(self, position: int) -> ParsedDelta | None:
        """Takes the next delta, and returns the part of it that the client lacks."""
        ends_at, choice = self._decoded.popleft()
        new = self._transcript.unsent(choice)
        tokens = self._backlog[: max(ends_at - position, 0)]
        if not (new or tokens):
            return None
        del self._backlog[: len(tokens)]
        index = choice["index"]
        finish = Finish(new["finish_reason"], new["stop_reason"], index) if "finish_reason" in new else None
        return ParsedDelta(
            tokens, index, new.get("text", ""), new.get("delta", {}), new.get("logprobs"), finish
        )

    def _note_details(self, delta: Delta) -> None:
        if delta.reasoning_tokens is not None:
            self._transcript.reasoning_tokens = delta.reasoning_tokens

    def _pack(self, deltas: list[Delta]) -> None:
        more, room = b"".join(map(msgspec.msgpack.encode, deltas)), self._quota.prompt_bytes
        if len(self._packed) + len(more) < MAX_SHORT_BYTES - 8 and room.has_room(room.pool.capacity // 2):
            self._packed += more
            self._packed_count += len(deltas)
            room.add(len(more))
        else:
            self._forget_packed(starts_again=False)

    def _forget_packed(self, starts_again: bool) -> None:
        self._quota.prompt_bytes.add(-len(self._packed))
        self._packed = bytearray()
        self._packed_count = 0
        self._has_packed_all = starts_again

    def _charge(self, size_bytes: int) -> None:
        self._waiting_bytes += size_bytes
        self._quota.buffered_bytes.add(size_bytes)

    def _drop_waiting(self) -> None:
        self._waiting.clear()
        self._decoded.clear()
        self._charge(-self._waiting_bytes)


def _size_bytes(delta: Delta) -> int:
    return len(delta.choice) + len(delta.tokens) + _DELTA_OVERHEAD_BYTES
