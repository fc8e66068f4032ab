"""A keep-alive HTTP connection that reads server-sent events into an `Attempt`, and does no more.

A reply comes in some sixty writes, so this is the load generator's inner loop. It has no task, future or
stream object. While a reply streams, each read is only noted with its time. All are parsed together at the
end, when the code and the data stay in the processor's cache. Most events differ only in their id and tokens,
so one is decoded in full and those like it are skimmed.
"""

import asyncio
import contextlib
import re
from collections.abc import Callable
from dataclasses import dataclass, field
from time import monotonic
from typing import cast

import msgspec
from httptools import HttpParserError, HttpResponseParser
from msgspec import Struct

from lanternfall.client.endpoints import ClientTimeouts, with_patience_s
from lanternfall.client.silence import crowded_out_s
from lanternfall_lab.loadgen.history import Attempt
from lanternfall_lab.native.skimming import BETWEEN_TEXT_AND_IDS, skim


class _Delta(Struct, gc=False):
    content: str | None = None


class _ChunkChoice(Struct, gc=False):
    delta: _Delta
    token_ids: list[int] | None = None
    finish_reason: str | None = None


class _Details(Struct):
    cached_tokens: int | None = None  # None if the server does not know.


class _ChunkUsage(Struct):
    prompt_tokens_details: _Details = msgspec.field(default_factory=_Details)


class _Error(Struct):
    code: str | int | None = None


class _Chunk(Struct, gc=False):
    choices: tuple[_ChunkChoice, ...] = ()
    usage: _ChunkUsage | None = None
    error: _Error | None = None


_DEFAULT_TIMEOUTS = ClientTimeouts()
_HINT_MARK = b"\n: move-to "
_HINT = re.compile(_HINT_MARK + rb"([!-~]+)\n")
_LAST_CHUNK = b"0\r\n\r\n"
_decode_chunk = msgspec.json.Decoder(_Chunk).decode
_EVENT_ENDS_CHUNK = b"\n\n\r\n"
_USUAL = re.compile(
    rb'\n(data:.*"delta":\{"content":")[a-z ]+%b[\d,]+(.*\n\n)' % re.escape(BETWEEN_TEXT_AND_IDS)
)
_PROBE = b"x%b0" % BETWEEN_TEXT_AND_IDS, _Chunk((_ChunkChoice(_Delta("x"), [0]),))


def _shape_in(data: bytes) -> tuple[bytes, bytes] | None:
    """What is around an event's text and ids, if the decoder finds nothing else in it."""
    if match := _USUAL.search(data):
        with contextlib.suppress(ValueError, msgspec.DecodeError):
            if _decode_chunk(match[1][5:] + _PROBE[0] + match[2]) == _PROBE[1]:
                return match[1], match[2]
    return None


@dataclass(slots=True, eq=False)
class ReplyTranscript:
    """What has come for one request, over all its attempts."""

    attempts: list[Attempt] = field(default_factory=list)
    texts: list[str] = field(default_factory=list)
    last_event_id: bytes | None = None
    transport: str | None = None
    is_disaggregated: bool | None = None  # None if the server did not say.
    cached_tokens: int | None = None
    garbled: bool = False  # Whether anything came that was not HTTP, or not a chunk.


class SseConnection(asyncio.Protocol):
    def __init__(self) -> None:
        self.open = False
        self.heard_s = 0.0  # Or when it was last asked, if that is later.
        # Its client leaves after `wait_s` of silence, which `timeouts` sets anew at the 200, or at the deadline.
        self.wait_s = self.deadline_s = 0.0
        self.backoff_s = self._patience_s = 0.0
        self.timeouts = _DEFAULT_TIMEOUTS
        self.on_hint: Callable[[SseConnection, str], None] | None = None
        self.on_status: Callable[[], None] | None = None  # Called once, also if no status line comes.
        self._heartbeat_s: float | None = None
        self._asked_s: float | None = None
        self._parser = HttpResponseParser(self)
        self._transcript = ReplyTranscript()
        self._attempt = Attempt("", 0.0)
        self._then: Callable[[], None] | None = None
        self._reads: list[tuple[float, bytes]] = []
        self._read_s = 0.0  # When the bytes that are being parsed came.
        self._unread = b""
        self._streaming = False
        self._shape: tuple[bytes, bytes] | None = None

    def ask(self, head: bytes, body: bytes, transcript: ReplyTranscript, then: Callable[[], None]) -> None:
        """Fills in the transcript's last attempt, and calls `then` once, however that ends."""
        self._transcript, self._attempt, self._then = transcript, transcript.attempts[-1], then
        self._unread, self._streaming, self.heard_s = b"", False, monotonic()
        self._shape = self._heartbeat_s = self._asked_s = None
        self._transport.writelines((head, body))

    @property
    def received_s(self) -> float:
        return self.heard_s if self._streaming else float("-inf")

    def is_silent_by(self, at_s: float) -> bool:
        return self.heard_s + self.wait_s < at_s or self.deadline_s < at_s

    def is_given_up_by(self, at_s: float, scheduler_heard_s: float) -> bool:
        """For one that is silent. As in the shipped client, a stream times the silence of its whole scheduler."""
        if not self._streaming or self.deadline_s < at_s:
            return True
        left_s = self.deadline_s - self.heard_s
        limit_s = with_patience_s(self.wait_s, self._patience_s, left_s)
        return min(scheduler_heard_s + limit_s, self.heard_s + crowded_out_s(limit_s, left_s)) < at_s

    def abort(self) -> None:
        self.open = False
        self._transport.abort()
        self._parse()
        self._finish()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport, self.open = cast(asyncio.Transport, transport), True

    def connection_lost(self, exc: Exception | None) -> None:
        self.open = False
        self._parse()
        self._finish()
        del self._parser  # It refers back to us, and the cycle collector is off.

    def data_received(self, data: bytes) -> None:
        self.heard_s = now_s = monotonic()
        self._reads.append((now_s, data))
        if not self._streaming or data.endswith(_LAST_CHUNK) or len(data) < len(_LAST_CHUNK):
            self._parse()
        if _HINT_MARK in data and self.on_hint and self._then and (hint := _HINT.search(data)):
            self.on_hint(self, hint[1].decode())

    def _parse(self) -> None:
        reads, self._reads = self._reads, []
        index = offset = 0
        try:
            while index < len(reads):
                self._read_s, data = reads[index]
                self._parser.feed_data(data[offset:])
                index, offset = index + 1, 0
                if self._streaming and not self._unread and data.endswith(_EVENT_ENDS_CHUNK):
                    index, offset = self._skim(reads, index)
        except HttpParserError:  # Which also wraps whatever a callback below raises.
            self._transcript.garbled = True
            self.abort()

    def _skim(self, reads: list[tuple[float, bytes]], index: int) -> tuple[int, int]:
        """The HTTP parser is between chunks, and so does not miss whole ones. Returns where it must go on."""
        if self._shape is None and index < len(reads):
            self._shape = _shape_in(reads[index][1])
        if self._shape is None or self._then is None:
            return index, 0
        index, offset, tokens, deliveries, text, event_id = skim(reads, index, *self._shape)
        if tokens:
            self._attempt.tokens += tokens
            self._attempt.deliveries += deliveries
            self._transcript.texts.append(text)
            self._transcript.last_event_id = event_id
        return index, offset

    def on_header(self, name: bytes, value: bytes) -> None:
        match name.lower():
            case b"x-request-id":
                self._attempt.request_id = value.decode()
            case b"x-heartbeat-ms":
                self._heartbeat_s = int(value) / 1000
            case b"x-patience-ms":
                self._asked_s = int(value) / 1000
            case b"x-resume-from" if not self._transcript.last_event_id:
                self._transcript.last_event_id = value
            case b"x-move-to":
                self._attempt.move_to = value.decode()
            case b"retry-after":
                self._attempt.retry_after = value.decode()
            case b"x-lanternfall-transport":
                self._transcript.transport = self._transcript.transport or value.decode()
            case b"x-lanternfall-disaggregated" if self._transcript.is_disaggregated is None:
                self._transcript.is_disaggregated = value == b"true"

    def on_headers_complete(self) -> None:
        if (status := self._parser.get_status_code()) >= 200:  # Anything less is a heartbeat.
            self._attempt.status, self._streaming = status, status == 200
            self.wait_s = self.timeouts.between_bytes_s(self._heartbeat_s)
            self._patience_s = self.timeouts.patience_s(self._asked_s, self.backoff_s)
            self._report_status()

    def _report_status(self) -> None:
        on_status, self.on_status = self.on_status, None
        if on_status:
            on_status()

    def on_body(self, body: bytes) -> None:
        if not self._streaming:
            self._unread += body
            return
        *events, self._unread = (self._unread + body).split(b"\n\n")
        for event in events:
            event_id = None
            for line in event.split(b"\n"):
                if line[:5] == b"data:":
                    self._on_data(line[5:])
                elif line[:3] == b"id:":
                    event_id = line[3:]
            if event_id:
                self._transcript.last_event_id = event_id

    def on_message_complete(self) -> None:
        if self._attempt.status is None:
            return
        self._attempt.closed_cleanly = True
        if not self._streaming:
            self._attempt.error = str(self._attempt.status)
            with contextlib.suppress(msgspec.DecodeError):
                self._on_data(self._unread)
        if not self._parser.should_keep_alive():
            self.open = False
            self._transport.close()
        self._finish()

    def _on_data(self, data: bytes) -> None:
        attempt = self._attempt
        if len(data) < 8 and data.strip() == b"[DONE]":
            attempt.done, attempt.ended_s = True, self._read_s
            return
        chunk = _decode_chunk(data)
        for choice in chunk.choices:
            if tokens := choice.token_ids:
                attempt.tokens += tokens
                attempt.deliveries.append((self._read_s, len(tokens)))
            if choice.delta.content:
                self._transcript.texts.append(choice.delta.content)
            if choice.finish_reason:
                attempt.finish_reason = choice.finish_reason
        if chunk.usage:
            self._transcript.cached_tokens = chunk.usage.prompt_tokens_details.cached_tokens
        if chunk.error:
            attempt.error, attempt.ended_s = str(chunk.error.code), self._read_s

    def _finish(self) -> None:
        self._report_status()
        then, self._then = self._then, None
        # Late bytes must change nothing.
        self._transcript, self._attempt = ReplyTranscript(), Attempt("", 0.0)
        if then:
            then()
