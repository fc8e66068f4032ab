"""Keeps what a request's resumes write to the request log within bounds, without refusing them.

No rate limit applies to resumes, and each connection writes two records or more. A bad path can break one stream
hundreds of times, and that stream is still owed its ending. So once a request, or its tenant's reserve, has had its
fill, its further connections to this scheduler are *merged*: they are recorded as one, which begins with the first
and ends with a completion or at the deadline. Until then the log shows a connection that is open, so no failure
can become final on too little.

On real engines a resume must know what those before it were sent (see `records`). So the few endings that say most
about that are kept as they are, each as a connection of its own.
"""

import asyncio
import time
from dataclasses import dataclass, field
from operator import attrgetter

from msgspec.structs import replace

from lanternfall.api.request_log.records import ENDINGS, Record
from lanternfall.api.request_log.writer import Writer
from lanternfall.api.resume.ids import RequestId

MAX_RECORDED_BYTES = 64 * 1024  # For one request: some 200 connections.
_APART_FRACTION, _MERGED_FRACTION = 3 / 8, 1 / 2  # Of a tenant's reserve, that may be in use.
_MAX_MERGED_S = 3600.0
_KEPT_APART = 2**40  # Added to a kept ending's `connection`, which might be that of the merged one.
# What an ending can be first in: it is on the latest reply, was sent the most, or was its client's latest try.
_RANKS = (
    attrgetter("reply_turn", "sent", "connection_number"),
    attrgetter("sent", "reply_turn", "connection_number"),
    attrgetter("connection_number", "reply_turn", "sent"),
)


@dataclass(slots=True)
class _Merged:
    connection: int = 0  # That of the first, once it has been recorded.
    open: int = 0
    plans: list[Record] = field(default_factory=list)  # The latest, and its correction.
    ending: Record | None = None
    kept: list[Record] = field(default_factory=list)  # The first in each of `_RANKS`, until it is written.
    completed: set[tuple[int, int] | None] = field(default_factory=set)  # Each reply's `sent`.
    is_due: bool = False
    is_over: bool = False
    has_moved: bool = False  # And that is on record.

    def unwritten(self, *, with_ending: bool) -> list[Record]:
        if not (with_ending and self.ending) or self.is_over:
            return self.kept
        others = [each for each in self.kept if replace(each, connection=self.connection) != self.ending]
        return [*others, *self.plans, self.ending]


class ResumeLog:
    """What streams write their records to."""

    def __init__(self, writer: Writer) -> None:
        self._writer = writer
        self._merged: dict[str, _Merged] = {}
        self._members: dict[int, _Merged] = {}  # By `Record.connection`, while that is open.

    def admit(self, tenant: str, signed_id: RequestId, deadline_s: float) -> bool:
        """False if the reserve has no room even for a merged connection, or the deadline has passed."""
        now_s, pages = time.monotonic(), self._writer.pages
        if signed_id.id in self._merged:
            return True
        is_short = len(self._writer.recall(signed_id.id)) <= MAX_RECORDED_BYTES
        if is_short and pages.admit_resume(tenant, signed_id.page, _APART_FRACTION, now_s):
            return True
        if now_s > deadline_s or not pages.admit_resume(tenant, signed_id.page, _MERGED_FRACTION, now_s):
            return False
        self._merged[signed_id.id] = _Merged()
        asyncio.get_running_loop().call_later(
            min(deadline_s - now_s, _MAX_MERGED_S), self._expire, signed_id.id
        )
        return True

    def write(self, record: Record) -> None:
        if record.event == "resumed" and (merged := self._merged.get(record.id)):
            self._members[record.connection] = merged
            merged.open += 1
            if not merged.connection:
                merged.connection = record.connection
                self._writer.write(record)
        elif not (merged := self._members.get(record.connection)):
            self._writer.write(record)
        elif record.event in ENDINGS:
            del self._members[record.connection]
            self._note_ending(merged, record)
        else:
            kept = merged.plans[:1] if record.event == "measured" else []
            merged.plans = [*kept, replace(record, connection=merged.connection)]

    def show_move(self, move: Record) -> None:
        """For one that a later resume must find. After one move of a connection that is open, it trusts no pod."""
        if (merged := self._members.get(move.connection)) and not merged.has_moved:
            merged.has_moved = True
            self._writer.write(replace(move, connection=merged.connection))

    def unwritten(self, request_id: str, *, takes_over: bool) -> list[Record]:
        """For a reader: how the merged connections have ended so far. One that takes over has ended the others."""
        merged = self._merged.get(request_id)
        return merged.unwritten(with_ending=takes_over or not merged.open) if merged else []

    def flush(self) -> None:
        for request_id in list(self._merged):
            self._expire(request_id)

    def _note_ending(self, merged: _Merged, ending: Record) -> None:
        """As in `summarize`, an error that was sent outranks a disconnect, and the usage is the furthest."""
        merged.open -= 1
        apart = replace(ending, connection=ending.connection + _KEPT_APART)
        is_new_reply = ending.event == "completed" and ending.sent not in merged.completed
        if is_new_reply:
            merged.completed.add(ending.sent)
            if merged.is_over:  # Only after a fault, since a resume is held to a completion that it knows of.
                self._writer.write(apart)
        elif ending.sent:
            merged.kept = list(dict.fromkeys(max([*merged.kept, apart], key=rank) for rank in _RANKS))
        if ending.event != "completed" and (earlier := merged.ending):
            furthest = max(earlier.completion_tokens, ending.completion_tokens)
            ending = earlier if earlier.event == "failed" else ending
            ending = ending if ending.sent else replace(ending, completion_tokens=furthest)
        merged.ending = replace(ending, connection=merged.connection)
        if is_new_reply or (merged.is_due and not merged.open):
            self._finish(merged)

    def _expire(self, request_id: str) -> None:
        if merged := self._merged.pop(request_id, None):
            merged.is_due = True
            if not merged.open:
                self._finish(merged)

    def _finish(self, merged: _Merged) -> None:
        for record in merged.unwritten(with_ending=True):
            self._writer.write(record)
        merged.is_over, merged.kept = True, []
