"""The last stage of a reply: it gives each event its signed id, and writes it to the client's connection."""

import time
from array import array
from math import inf
from typing import Protocol

from lanternfall.api.dialects.base import Encoder, Frame
from lanternfall.api.errors import ApiError
from lanternfall.api.http.connection import HttpConnection
from lanternfall.api.intake import ParsedRequest
from lanternfall.api.resume.ids import IdSigner, Stem
from lanternfall.native.events import HOLE, NUMBER, SseEncoder, digest_of
from lanternfall.protocol.request import FAST_HEARTBEAT_S, FAST_QUIET_S, QUIET_S
from lanternfall.protocol.tokens import GOES_ON, TOKEN_BYTES

# No blank line follows: after any `id:`, openai-python would take that for an event and fail to parse it.
KEEP_ALIVE = b": keep-alive\n"
# vLLM's benchmark strips the line ends from each read, and so would read all that follows a comment as part of
# it. So where there are no ids, the next event is written together with this, which ends the comment.
END_OF_COMMENT = b":\n\n"
PING_S = 5.0  # Some clients drop comments, and time the gaps between events.


class EventResponse(Protocol):
    def begin_events(self, request_id: str, headers: bytes, data: bytes) -> None: ...
    def end_events(self, data: bytes) -> None: ...


def _with_tokens(pattern: bytes) -> bytes:
    """Ends an event with a comment that has its token ids, unless its data has them. A number must come last."""
    has_room = pattern.count(HOLE) == 1 and pattern.endswith(b"}\n\n") and NUMBER not in pattern
    return b"%b:t %b\n\n" % (pattern[:-1], HOLE) if has_room else pattern


class EventWriter:
    """Writes one reply's events. Its `sse_encoder` holds the position and digest of all that has been sent."""

    def __init__(
        self,
        connection: HttpConnection,
        parsed: ParsedRequest,
        id_signer: IdSigner,
        shared: EventResponse | None = None,
    ) -> None:
        """`shared` begins and ends the response, if that carries other replies too."""
        self._response = shared or connection
        self._connection = connection
        self._parsed = parsed
        self._names_tokens = parsed.names_tokens
        self._id_signer = id_signer
        self._digest_key = id_signer.digest_key(parsed.request.id)
        self._stem: Stem | None = None
        self._around_marks = "", ""
        self._marks = ""  # A passthrough's change with every event.
        self._id_line = b""
        self._preamble = b""  # What must be written together with the next event.
        self._written: tuple[int, int, int, bytes] | None = None  # As of `hold_back`.
        self._encoder: Encoder | None = None  # While it may be asked for a ping.
        self._source_mark, self._end = "", GOES_ON  # As of the last event.
        self._quiet = -1, 0.0  # At which position, and since when.
        token = parsed.resume_token
        position, digest = (token.position, token.digest) if token else (0, 0)
        self.sse_encoder = sent = SseEncoder(position, digest, self._digest_key, parsed.request.deadline_s)
        sent.key, sent.texts, sent.check_s = b"", parsed.model.escaped_texts, inf
        sent.quiet_s = FAST_QUIET_S if parsed.request.heartbeat_s == FAST_HEARTBEAT_S else QUIET_S

    def sign(self, stem: Stem, source_mark: str, dialect_mark: str) -> bool:
        """Gives the following events ids with that stem and those marks, and returns whether any is new."""
        marks = f"{source_mark}~{dialect_mark}"
        if stem != self._stem:
            self._stem, self._around_marks = stem, stem.around_marks(self._parsed.request.id)
        elif marks == self._marks:
            return False
        self._marks, self._source_mark = marks, source_mark
        spelled = marks.join(self._around_marks).encode("ascii", "replace")
        self._id_line = b"id: %b%b\n" % (spelled, HOLE)
        self.sse_encoder.key = self._id_signer.event_key(self._parsed.fingerprint, spelled)
        self.sse_encoder.transport = None
        return True

    def allow_native(self, pattern: bytes | None) -> None:
        """Lets `write_rows` write events of that pattern by itself, if nothing here needs to see them."""
        connection = self._connection
        if pattern and connection.chunked and not (connection.congested or self._preamble):
            self.sse_encoder.pattern = self._id_line + (
                _with_tokens(pattern) if self._names_tokens else pattern
            )
            self.sse_encoder.transport = connection.transport
        else:
            self.sse_encoder.transport = None

    def event(self, frame: Frame, tokens: "array[int]", end: int) -> bytes:
        """Returns the event's bytes. From now on its tokens count as sent."""
        self.sse_encoder.transport, self._end = None, end
        pattern = _with_tokens(frame.pattern) if self._names_tokens and tokens else frame.pattern
        self.sse_encoder.pattern = self._id_line + pattern
        before, self._preamble = self._preamble + (frame.before and self._numbered(frame.before)), b""
        return before + self.sse_encoder.event(tokens, frame.filling, end, time.monotonic())

    def hold_back(self) -> None:
        """What counts as sent from now on is written only with the ending."""
        sent = self.sse_encoder
        self._written = sent.position, sent.digest, sent.number, self._preamble

    @property
    def written(self) -> tuple[int, int]:
        """The position and the digest of all that is not held back."""
        return self._written[:2] if self._written else (self.sse_encoder.position, self.sse_encoder.digest)

    def forget_unwritten(self) -> None:
        if self._written:
            sent = self.sse_encoder
            sent.position, sent.digest, sent.number, self._preamble = self._written

    def count_whole(self, tokens: "array[int]") -> None:
        """Counts the tokens of a reply that is not streamed as sent."""
        self.hold_back()
        self.sse_encoder.position = len(tokens)
        if self._parsed.is_resumable:
            self.sse_encoder.digest = digest_of(tokens.tobytes(), self._digest_key)

    def has_sent_start_of(self, reply: bytes) -> bool:
        sent_bytes = self.sse_encoder.position * TOKEN_BYTES
        if len(reply) < sent_bytes or len(reply) % TOKEN_BYTES:
            return False
        return digest_of(reply[:sent_bytes], self._digest_key) == self.sse_encoder.digest

    def begin(self, headers: bytes, opening: bytes, encoder: Encoder, *, is_first: bool) -> None:
        """Writes the `200`."""
        parsed = self._parsed
        self._encoder = encoder if parsed.streamed else None
        headers += b"X-Heartbeat-Ms: %d\r\n" % round(parsed.request.heartbeat_s * 1000)
        if parsed.is_resumable:  # A client that has its `200` can then resume, whatever else is lost.
            first_id = opening[len(b"id: ") : opening.index(b"\n")] + b"-" * is_first
            headers += b"X-Resume-From: %b\r\n" % first_id
        else:  # Benchmarks time TTFT to the first event, so the opening waits for the first token, as in vLLM.
            self._preamble, opening = opening, b""
            self.sse_encoder.written_s = time.monotonic()
        self._response.begin_events(parsed.request.id, headers, opening)

    def send_keep_alive(self, now_s: float) -> None:
        ping, self.sse_encoder.written_s = self._ping_if_due(now_s), now_s
        if ping:
            self._connection.send(ping)
            return
        self._connection.send(KEEP_ALIVE)
        if not (self._parsed.is_resumable or self._preamble.startswith(END_OF_COMMENT)):
            self._preamble = END_OF_COMMENT + self._preamble
            self.sse_encoder.transport = None

    def _ping_if_due(self, now_s: float) -> bytes:
        """Its id stands for the same place in the reply as the last one did."""
        position, encoder = self.sse_encoder.position, self._encoder
        if position != self._quiet[0]:
            self._quiet = position, self.sse_encoder.written_s
        # The next keep-alive would be too late.
        is_due = now_s + self._parsed.request.heartbeat_s > self._quiet[1] + PING_S
        if not (is_due and encoder and (frame := encoder.ping())):
            return b""
        self._quiet = position, now_s
        if self._stem:
            self.sign(self._stem, self._source_mark, encoder.mark)
        return self.event(frame, array("I"), self._end)

    def end(self, last_events: bytes) -> None:
        self._response.end_events(self._preamble + self._numbered(last_events))

    def end_with_error(self, error: ApiError) -> None:
        parsed = self._parsed
        told = error.for_a_resume() if parsed.resume_token else error
        if parsed.streamed:
            names = parsed.request.id, parsed.reply_options.created_s, parsed.model.name
            self.end(parsed.dialect.errors.event(told, self.sse_encoder.number, *names))
        else:
            self.end(b"status: %d\ndata: %b\n\n" % (told.status, parsed.dialect.errors.body(told)))

    def _numbered(self, events: bytes) -> bytes:
        if NUMBER not in events:
            return events
        first, *rest = events.split(NUMBER)
        numbered = [b"%d%b" % each for each in enumerate(rest, self.sse_encoder.number)]
        self.sse_encoder.number += len(rest)
        return b"".join([first, *numbered])
