"""Replies whose text comes from the engine's own parsers: tool calls, reasoning and logprobs.

Only the engine can write these exactly as it would for a direct client, so its deltas are passed through. They
must still survive a failover, so a `Transcript` records how much of each field the client has, and the next
attempt is passed on only from there.
"""

import time
from base64 import urlsafe_b64decode, urlsafe_b64encode
from collections import deque
from functools import partial
from typing import Any, TypeVar
from zlib import crc32

import msgspec

from lanternfall.api.errors import HUNG_UP, MISMATCH, UNREAD
from lanternfall.api.http.connection import HttpConnection
from lanternfall.api.intake import ParsedRequest
from lanternfall.api.reply.writer import (
    DONE,
    ResponseStream,
    StopReason,
    StreamOwner,
    id_line,
    to_json,
    usage,
)
from lanternfall.api.request_log.records import Event
from lanternfall.api.resume.kept import MAX_SHORT_BYTES
from lanternfall.native.events import HOLE
from lanternfall.protocol.peers import KeepReply
from lanternfall.protocol.reply import Delta
from lanternfall.protocol.tokens import GOES_ON, TOKEN_BYTES

_DELTA_OVERHEAD_BYTES = 200  # Of the Python objects around a delta's bytes.
_ARRAY_OF = b"\xdd"  # In MessagePack, before its length.

Choice = dict[str, Any]  # One of `choices`, in OpenAI's JSON.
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

    def __init__(self, mark: str = "") -> None:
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
        self._calls: set[tuple[int, int]] = set()

    def check_complete(self) -> None:
        if self._read != self._delivered:
            raise Diverged

    def unsent(self, choice: Choice) -> Choice:
        """The fields of a delta that the client does not have yet. They count as delivered from now on."""
        new: Choice = {}
        if text := self._beyond("text", choice.get("text") or ""):
            new["text"] = text
        if delta := self._unsent_delta(choice["index"], choice.get("delta") or {}):
            new["delta"] = delta
        lists = {name: run for name, run in (choice.get("logprobs") or {}).items() if run}
        if count := len(self._beyond("logprobs", next(iter(lists.values()), []))):
            new["logprobs"] = {name: run[-count:] for name, run in lists.items()}
        if choice.get("finish_reason") and self._beyond("endings", [None]):
            self.finish_reason, self.stop_reason = choice["finish_reason"], choice.get("stop_reason")
            new |= {"finish_reason": choice["finish_reason"], "stop_reason": choice.get("stop_reason")}
        return new

    def _unsent_delta(self, index: int, delta: dict[str, Any]) -> dict[str, Any]:
        new: dict[str, Any] = {}
        for name, value in delta.items():
            if name == "tool_calls":
                new[name] = list(filter(None, [self._unsent_call(index, call) for call in value or ()]))
            elif value and (name != "role" or index):  # The stream's opening event gave the first role.
                new[name] = self._beyond(name, value)
        return {name: value for name, value in new.items() if value}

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
        self._read[field] = length + len(run), crc
        if repeated < len(run):
            self._delivered[field] = self._read[field]
        return run[repeated:]


class PassthroughStream(ResponseStream):
    """A reply whose text is the engine's own: its tool calls, reasoning and logprobs, as its parsers gave them.

    Its tokens still come the usual way, and are counted and checked as any reply's are. A delta waits until its
    tokens have been released, and is then written without whatever the client already has. A reply that is not
    streamed is the engine's own unstreamed answer, and comes all at once.

    A delta with logprobs takes kilobytes, so those that wait are charged to their tenant. Once it has no room
    for more, its streams that are not being read end with an error. Those of a short reply are also
    kept for `CompletedReplies`, while the room for prompts is less than half full.
    """

    def __init__(self, owner: StreamOwner, connection: HttpConnection, parsed: ParsedRequest) -> None:
        super().__init__(owner, connection, parsed)
        self._transcript = Transcript(parsed.resume_token.transcript if parsed.resume_token else "")
        self._waiting: deque[tuple[int, Delta]] = deque()  # Each with the position at which it ends.
        self._received_tokens = self._waiting_bytes = 0
        self._packed, self._packed_count, self._packed_charge_bytes = bytearray(), 0, 0
        self._has_packed_all = False

    def take_deltas(self, deltas: list[Delta], *, from_start: bool) -> None:
        if from_start:
            self._transcript.start_again()
            self._drop_waiting()
            self._received_tokens = 0
            self._forget_packed(starts_again=self.parsed.is_resumable)
        if self._has_packed_all:
            self._pack(deltas)
        for delta in deltas:
            self._received_tokens += len(delta.tokens) // TOKEN_BYTES
            self._waiting.append((self._received_tokens, delta))
        self._charge(sum(map(_size_bytes, deltas)))

    def _pack(self, deltas: list[Delta]) -> None:
        more, room = b"".join(map(msgspec.msgpack.encode, deltas)), self.parsed.account.quota.prompt_bytes
        if len(self._packed) + len(more) < MAX_SHORT_BYTES - 8 and room.has_room(room.pool.capacity // 2):
            self._packed += more
            self._packed_count += len(deltas)
            self._charge_packed(len(more))
        else:
            self._forget_packed(starts_again=False)

    def _forget_packed(self, starts_again: bool) -> None:
        self._packed, self._packed_count, self._has_packed_all = bytearray(), 0, starts_again
        self._charge_packed(-self._packed_charge_bytes)

    def _charge_packed(self, size_bytes: int) -> None:
        self._packed_charge_bytes += size_bytes
        self.parsed.account.quota.prompt_bytes.add(size_bytes)

    def _packed_deltas(self) -> bytes | None:
        return _ARRAY_OF + self._packed_count.to_bytes(4) + self._packed if self._has_packed_all else None

    def _load_deltas(self, reply: KeepReply) -> bool:
        try:
            deltas = msgspec.msgpack.decode(reply.deltas, type=list[Delta])
        except msgspec.DecodeError:
            return False
        if is_whole := b"".join([delta.tokens for delta in deltas]) == reply.tokens:
            self.take_deltas(deltas, from_start=True)
        return is_whole

    def _charge(self, size_bytes: int) -> None:
        self._waiting_bytes += size_bytes
        self.parsed.account.quota.buffered_bytes.add(size_bytes)

    def _drop_waiting(self) -> None:
        self._waiting.clear()
        self._charge(-self._waiting_bytes)

    def _close(self, event: Event, reason: str) -> None:
        self._drop_waiting()
        self._charge_packed(-self._packed_charge_bytes)
        super()._close(event, reason)

    def _transcript_mark(self) -> str:
        return self._transcript.mark

    def _write_backlog(self) -> None:
        if self.end and self.connection.has_hung_up():
            self.fail(HUNG_UP, "cancelled")
        elif self.parsed.streamed:
            try:
                self._write_events()
            except Diverged:
                self.fail(MISMATCH)
        elif self.end and not self.connection.is_unheard:
            self._answer_whole()

    def _write_events(self) -> None:
        waiting, connection, last = self._waiting, self.connection, b""
        released_tokens = self.sse_encoder.position + len(self._backlog)
        while waiting and waiting[0][0] <= released_tokens and not connection.congested:
            position, delta = waiting.popleft()
            self._charge(-_size_bytes(delta))
            if self.end and not waiting:
                last = self._passthrough_event(position, delta, self.end)
            elif event := self._passthrough_event(position, delta, GOES_ON):
                connection.send(event)
        if self.closed:  # A write that fills the buffer calls this again, which may have ended the stream.
            return
        if waiting and connection.congested and not self.parsed.account.quota.buffered_bytes.has_room():
            self.fail(UNREAD, "cancelled")
        elif self.end and not waiting:
            last = last or self._ending_again()
            if self.parsed.with_usage:
                last += self._formatter.usage_event(self._usage(self.sse_encoder.position))
            ending = partial(self._end_events, last + DONE)
            self._complete(self._transcript.finish_reason, ending)

    def _passthrough_event(self, position: int, delta: Delta, end: int) -> bytes:
        self._note_details(delta)
        choice: Choice = msgspec.json.decode(delta.choice)
        new = self._transcript.unsent(choice)
        if end:
            self._transcript.check_complete()
        tokens = self._backlog[: max(position - self.sse_encoder.position, 0)]
        if not (new or tokens):
            return b""
        del self._backlog[: len(tokens)]
        new = self._choice(choice["index"], new)
        self._set_role(new.get("delta"))
        if self.parsed.with_token_ids:
            new["token_ids"] = tokens.tolist()
        stem = self._sign()
        self.sse_encoder.pattern = b"%bdata: %b\n\n" % (id_line(stem), HOLE)
        event = self.sse_encoder.event(tokens, self._formatter.of([new]), end, time.monotonic())
        return self._with_preamble(self._with_running_usage(event))

    def _ending_again(self) -> bytes:
        """A resume from the last event has had its `finish_reason`, but no stream may end without one."""
        sampling = self.parsed.request.sampling
        assert sampling is not None
        choice = self._choice(sampling.choices - 1, {"finish_reason": self._transcript.finish_reason})
        if self._transcript.stop_reason is not None:
            choice["stop_reason"] = self._transcript.stop_reason
        return self._with_preamble(b"data: %b\n\n" % self._formatter.of([choice]))

    def _choice(self, index: int, new: Choice) -> Choice:
        blank: Choice = {"delta": {}} if self.parsed.chat else {"text": ""}
        return {"index": index, **blank, "logprobs": None, "finish_reason": None} | new

    def _answer_whole(self) -> None:
        deltas = [delta for _, delta in self._waiting]
        self._note_details(deltas[-1])
        choices = msgspec.json.Decoder(Choice).decode_lines(b"".join([delta.choice for delta in deltas]))
        for choice in () if self.parsed.with_token_ids else choices:
            del choice["token_ids"]
        for choice in choices:
            self._set_role(choice.get("message"))
        position = self.sse_encoder.position + len(self._backlog)
        body = b'%b,"usage":%b}' % (self._formatter.of(choices)[:-1], to_json(self._usage(position)))
        if self._reserve_unread(len(body)):
            self.sse_encoder.position = position
            self._send_whole(body, choices[-1]["finish_reason"])

    def _set_role(self, said: dict[str, Any] | None) -> None:
        """The engine was sent placeholders for the messages, so it cannot know the last one's."""
        if self.parsed.role and said and "role" in said:
            said["role"] = self.parsed.role

    def _note_details(self, delta: Delta) -> None:
        if delta.reasoning_tokens is not None:
            self._transcript.reasoning_tokens = delta.reasoning_tokens

    def _usage(self, completion_tokens: int) -> dict[str, Any]:
        used = usage(self.prompt_tokens, self.cached_tokens, completion_tokens)
        count = self._transcript.reasoning_tokens
        return used | ({} if count is None else {"completion_tokens_details": {"reasoning_tokens": count}})


def _size_bytes(delta: Delta) -> int:
    return len(delta.choice) + len(delta.tokens) + _DELTA_OVERHEAD_BYTES
