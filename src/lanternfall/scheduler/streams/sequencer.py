"""Releases each stream's tokens to its client exactly once and in order. No other code releases any.

Once its client has a token, a stream's next position only ever rises, and a token is released only if it
stands exactly there. So a token that comes twice, late, or from an attempt that was given up can never repeat,
skip or change what a client has.

Rows that simply continue their stream, which is nearly all of them, are checked together by `accept_in_order`;
the rest go through `take`, one at a time.
"""

from collections import deque
from collections.abc import Callable

import numpy as np

from lanternfall.native.sieve import accept_in_order
from lanternfall.protocol.interfaces import ApiServerInterface
from lanternfall.protocol.node import NodeIO
from lanternfall.protocol.reply import Ending
from lanternfall.protocol.request import Request
from lanternfall.protocol.tokens import (
    GOES_ON,
    ROW_BYTES,
    ROW_TOKENS,
    STOPPED,
    TOKEN_BYTES,
    Rows,
    grown,
    pack_row,
    starts_a_reply,
    unpack_rows,
)
from lanternfall.scheduler.streams.stream import Stream


class TokenSequencer:
    api_server: ApiServerInterface

    def __init__(self, on_ended: Callable[[Stream, Ending], None]) -> None:
        self.streams: list[Stream | None] = []  # By slot.
        self._replies: list[bytearray] = []  # Each reply so far, whose length is its stream's position.
        self.by_request: dict[Request, Stream] = {}
        # Totals since the scheduler started.
        self.late = 0
        self.first_token_s = 0.0
        self.output_tokens = 0
        self._on_ended = on_ended
        self._free: deque[int] = deque()
        self._serial = np.zeros(0, np.uint32)  # The attempt whose rows may take the fast path, or 0 for none.
        self._last_row = np.zeros(0, np.int64)
        self._timeout_s = np.zeros(0)
        self._expect_by_s = np.zeros(0)
        self._give_up_s = np.zeros(0)
        self._grow()

    def add(self, stream: Stream, give_up_s: float) -> None:
        if not self._free:
            self._grow()
        slot = stream.slot = self._free.popleft()
        self.streams[slot] = stream
        self._give_up_s[slot] = give_up_s
        self.by_request[stream.request] = stream
        if sampling := stream.request.sampling:
            stream.needs_deltas = sampling.may_have_logprobs and not sampling.is_whole

    def remove(self, stream: Stream) -> None:
        slot = stream.slot
        self.output_tokens += self.position(stream)
        self.streams[slot], stream.has_ended = None, True
        self._serial[slot], self._expect_by_s[slot], self._give_up_s[slot] = 0, np.inf, np.inf
        self._replies[slot].clear()
        self._free.append(slot)
        del self.by_request[stream.request]

    def holds(self, stream: Stream) -> bool:
        return self.streams[stream.slot] is stream

    def find(self, attempt: int) -> Stream | None:
        """The stream in that attempt's slot, which may be a later one. No attempt has the serial 0."""
        slot = attempt & 0xFFFFFFFF
        return self.streams[slot] if attempt >> 32 and slot < len(self.streams) else None

    def position(self, stream: Stream) -> int:
        return len(self._replies[stream.slot]) // TOKEN_BYTES

    def reply(self, stream: Stream) -> bytes:
        return bytes(self._replies[stream.slot])

    def agrees(self, stream: Stream, position: int, tokens: bytes) -> bool:
        """Whether those of the tokens that the stream already has are the same."""
        known = self._replies[stream.slot][position * TOKEN_BYTES :][: len(tokens)]
        return tokens.startswith(known)

    def restore(self, stream: Stream) -> None:
        """Takes the tokens that a resuming client sent back, so that they are prefilled and not decoded again.

        The last is left out. It is made again and checked, and if it ends the reply then the engine says so.
        """
        resume, reply = stream.request.resume, self._replies[stream.slot]
        if stream.rules.attempts_may_differ:  # It is all made again, and checked by the client's digest.
            return
        if resume and stream.silent_until and len(resume.tokens) - TOKEN_BYTES > len(reply):
            reply[:] = resume.tokens[:-TOKEN_BYTES]

    def start_afresh(self, stream: Stream) -> None:
        """Forgets a reply of which its client has been sent nothing."""
        self._replies[stream.slot].clear()
        self.api_server.start_afresh(stream.request)

    def listen_to(self, stream: Stream, attempt: int, timeout_s: float) -> None:
        """From now on, each row of that attempt puts the stream's timeout off by that long."""
        self._serial[stream.slot] = 0 if stream.silent_until or stream.needs_deltas else attempt >> 32
        self._timeout_s[stream.slot] = timeout_s

    def timeout_of(self, stream: Stream) -> float:
        return float(self._timeout_s[stream.slot])

    def shorten_timeout(self, stream: Stream, timeout_s: float, now_s: float) -> None:
        """It still gets all of the new one from now, and any time that it was given for a queue."""
        slot, at_s = stream.slot, now_s + timeout_s
        if stream.live:
            excess_s = max(self._timeout_s[slot] - timeout_s, 0.0)
            self._timeout_s[slot] -= excess_s
            at_s = max(at_s, self._expect_by_s[slot] - excess_s)
        self._expect_by_s[slot] = min(self._expect_by_s[slot], at_s)

    def expect_by(self, stream: Stream, at_s: float) -> None:
        self._expect_by_s[stream.slot] = at_s

    def renew(self, stream: Stream, now_s: float, *, has_started: bool) -> None:
        """Its attempt has shown that it is working, so it gets as long again as after a token."""
        slot = stream.slot
        if has_started:
            stream.request.worked_s = now_s
        if has_started and not stream.has_first_token and not stream.request.resume:
            self._note_first_token(stream, now_s)
            self.api_server.started(stream.request)
        self._expect_by_s[slot] = max(self._expect_by_s[slot], now_s + self._timeout_s[slot])

    def extend_all(self, by_s: float) -> None:
        self._expect_by_s += by_s

    def overdue(self, now_s: float) -> list[Stream]:
        return self._streams_where(self._expect_by_s < now_s)

    def out_of_time(self, now_s: float) -> list[Stream]:
        return self._streams_where(self._give_up_s < now_s)

    def release(self, rows: Rows, now_s: float) -> list[int]:
        """Releases the rows that simply continue their streams, and returns the indexes of the others."""
        others, edges = accept_in_order(
            rows, self._serial, self._replies, self._last_row, self._timeout_s, self._expect_by_s, now_s
        )
        if len(others) == len(rows):
            return others
        if others:
            rows = np.delete(rows, others, axis=0)
        ended = []
        for slot, position, end in edges:
            if position == 0:
                self._note_first_token(self.streams[slot], now_s)
            if end:
                ended.append((self.streams[slot], end))
        self.api_server.deliver(rows)
        for stream, end in ended:
            if stream and self.holds(stream):
                self._on_ended(stream, _ending(end))
        return others

    def take(self, stream: Stream, position: int, tokens: bytes, end: int, now_s: float) -> bool:
        """Takes any run of a stream's tokens, by the slow path. False if some before it are missing."""
        slot, known = stream.slot, self.position(stream)
        if position > known:
            return False
        if position + len(tokens) // TOKEN_BYTES < known:
            return True
        if tokens := tokens[(known - position) * TOKEN_BYTES :]:
            self._replies[slot] += tokens
            self._expect_by_s[slot] = max(
                self._expect_by_s[slot] if stream.awaits_answer else 0, now_s + self._timeout_s[slot]
            )
        if stream.silent_until:
            if self.position(stream) < stream.silent_until and end == GOES_ON:
                return True
            resume, reply = stream.request.resume, self.reply(stream)
            if resume is None or not resume.is_met_by(reply):
                self._on_ended(stream, Ending.MISMATCH)
                return True
            known = resume.position
            stream.silent_until, tokens = 0, reply[known * TOKEN_BYTES :]
            self._serial[slot] = 0 if stream.needs_deltas else stream.live >> 32
        elif known == 0 and tokens:
            self._note_first_token(stream, now_s)
        for start in range(0, len(tokens), ROW_TOKENS * TOKEN_BYTES):
            run = tokens[start : start + ROW_TOKENS * TOKEN_BYTES]
            row_end = end if start + len(run) == len(tokens) else GOES_ON
            if self.holds(stream):
                self.api_server.deliver(
                    unpack_rows(pack_row(slot, known + start // TOKEN_BYTES, run, row_end))
                )
        if end != GOES_ON and self.holds(stream):
            self._on_ended(stream, _ending(end))
        return True

    def _note_first_token(self, stream: Stream | None, now_s: float) -> None:
        if stream and not (stream.request.resume or stream.has_first_token):
            stream.has_first_token = True
            self.first_token_s += now_s - stream.request.arrived_s
            is_late = stream.request.started_late = now_s > stream.limit_s and not stream.request.flex
            self.late += is_late
            stream.pool.late += is_late and stream.request.tenant not in stream.pool.fair_share.flooders

    def _streams_where(self, mask: np.ndarray) -> list[Stream]:
        return [stream for slot in mask.nonzero()[0].tolist() if (stream := self.streams[slot])]

    def _grow(self) -> None:
        old = len(self.streams)
        new = max(old + old // 2, 64)
        self.streams += [None] * (new - old)
        self._free += range(old, new)
        self._replies += [bytearray() for _ in range(old, new)]
        for name in ("_serial", "_last_row", "_timeout_s", "_expect_by_s", "_give_up_s"):
            setattr(self, name, grown(getattr(self, name), new))
        self._expect_by_s[old:] = self._give_up_s[old:] = np.inf


def _ending(end: int) -> Ending:
    return Ending.STOP if end == STOPPED else Ending.LENGTH


Table = dict[str, bytes]  # Rows by sender, so that no stream is likely to have two.

_GATHER_S = 0.006
# A frame that has waited this long goes before all else, so no flood of requests can hold tokens back. With a
# shorter limit, writing a few large frames would itself exceed it, and end in one stall.
_MAX_WAIT_S = 0.15
# Even so, a scheduler that is short of CPU must go on reading its sockets. A turn then releases for as long as all
# other work has taken since the last, within these bounds.
_MIN_TURN_S, _MAX_TURN_S = 0.15, 0.5


class FrameBatcher:
    """Frames of tokens that wait to be released, for a moment at most.

    Releasing a table of rows has a fixed cost, so frames that come soon after one are gathered into the next. A
    large frame is split over several turns of the event loop, so that a new request or a first token never waits
    for a thousand writes.
    """

    def __init__(self, io: NodeIO, release: Callable[[Table], None]) -> None:
        # The live HTTP server lowers this, so that one large frame cannot stall the event loop.
        self.table_rows = 512
        self._io, self._release = io, release
        self._gather_s = _GATHER_S
        self._tables: deque[tuple[float, Table]] = deque()  # Each with the time that it was begun.
        self._room_bytes = 0  # How much more the last table can take.
        self._turn_s, self._released_s = float("inf"), float("-inf")
        self._cut_short_s: float | None = None  # When the last turn ran out of time, if it did.

    def set_ticking(self, is_ticking: bool) -> None:
        """An event loop that runs in ticks has already gathered frames, so they wait only until all are read."""
        self._gather_s = 0.0 if is_ticking else _GATHER_S

    def add(self, sender: str, rows: bytes) -> None:
        if starts_a_reply(rows):
            self._release({sender: rows})
            return
        tables, now_s = self._tables, self._io.now_s()
        while rows:
            if not (tables and self._room_bytes) or sender in tables[-1][1]:
                tables.append((now_s, {}))
                self._room_bytes = self.table_rows * ROW_BYTES
            part = tables[-1][1][sender] = rows[: self._room_bytes]
            rows, self._room_bytes = rows[len(part) :], self._room_bytes - len(part)
        if self._gather_s and now_s >= self._released_s + self._gather_s and self._cut_short_s is None:
            self._take_turn()
        else:
            self._plan_turn()

    def flush(self, sender: str) -> None:
        """Releases that pod's frames now, for a message of its that must not overtake them."""
        for _, table in list(self._tables):
            if rows := table.get(sender):
                table[sender] = b""
                self._release({sender: rows})

    @property
    def behind_s(self) -> float:
        """How long the oldest frame has waited for CPU time, or 0 while there is enough."""
        return 0.0 if self._cut_short_s is None else self._io.now_s() - self._tables[0][0]

    def _plan_turn(self) -> None:
        at_s = self._released_s + (0.0 if len(self._tables) > 1 else self._gather_s)
        if self._tables and at_s < self._turn_s:
            self._turn_s = at_s
            self._io.call_at(max(at_s, self._io.now_s()), self._on_timer, at_s)

    def _on_timer(self, at_s: float) -> None:
        if at_s == self._turn_s:
            self._take_turn()

    def _take_turn(self) -> None:
        tables, due = self._tables, deque[tuple[float, Table]]()
        self._turn_s, self._released_s = float("inf"), self._io.now_s()
        others_s = 0.0 if self._cut_short_s is None else self._released_s - self._cut_short_s
        until_s, self._cut_short_s = self._released_s + min(max(others_s, _MIN_TURN_S), _MAX_TURN_S), None
        while tables and (not due or tables[0][0] < self._released_s - _MAX_WAIT_S):
            due.append(tables.popleft())
        self._plan_turn()  # First, so that an exception cannot strand the rest.
        while due:
            self._release(due.popleft()[1])
            if due and self._io.now_s() > until_s:
                tables.extendleft(reversed(due))
                self._cut_short_s = self._io.now_s()
                self._plan_turn()
                return
