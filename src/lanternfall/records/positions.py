"""Gets streams' latest positions into the log if their scheduler dies, at no cost to the log while it lives.

To record each stream's position every two seconds would double a request's facts. So a scheduler only *notes*
them to a recorder on another node, which keeps the last few seconds of notes in memory. It takes them as facts
once that scheduler's run falls silent. A note is a true fact, so to take one needlessly does no harm.
"""

from collections import deque
from collections.abc import Callable

from lanternfall.protocol.node import NodeIO
from lanternfall.protocol.records import NoteFacts, PackedFact
from lanternfall.records.reach import Reach
from lanternfall.records.tasks import in_batches

NOTE_EVERY_S = 1.5  # For each stream. With the next and a sweep, that makes under two seconds.
_SEND_EVERY_S = 0.25
_KEEP_S = NOTE_EVERY_S + 1.0
_SILENT_S = 1.0  # Less than marks trail by, so no mark vouches for a time before the notes of it are taken.
_MESSAGE_BYTES = 96 * 1024


class NoteSender:
    def __init__(self, io: NodeIO, reach: Reach) -> None:
        self._io = io
        self._reach = reach
        self._facts: list[PackedFact] = []
        self._until_s: float | None = None  # It goes on sending, if only to show that it lives.

    @property
    def has_holder(self) -> bool:
        return bool(self._reach.note_holder)

    def note(self, fact: PackedFact) -> None:
        self._facts.append(fact)
        if self._until_s is None:
            self._io.call_at(self._io.now_s() + _SEND_EVERY_S, self._send)
        self._until_s = self._io.now_s() + _KEEP_S + 2 * _SEND_EVERY_S

    def _send(self) -> None:
        facts, self._facts = self._facts, []
        if holder := self._reach.note_holder:
            for some in list(in_batches(facts, lambda fact: len(fact.packed), _MESSAGE_BYTES)) or [[]]:
                self._io.send(holder, NoteFacts(self._io.me.incarnation, some))
        if self._until_s and self._io.now_s() < self._until_s:
            self._io.call_at(self._io.now_s() + _SEND_EVERY_S, self._send)
        else:
            self._until_s = None


class NoteHolder:
    def __init__(self, io: NodeIO, take: Callable[[str, list[PackedFact]], None]) -> None:
        """`take` is given a silent scheduler's name and its last notes."""
        self._io = io
        self._take = take
        self._by_run: dict[tuple[str, int], deque[tuple[float, list[PackedFact]]]] = {}  # With their times.

    def on_notes(self, sender: str, message: NoteFacts) -> None:
        now_s, run = self._io.now_s(), (sender, message.incarnation)
        if not (notes := self._by_run.get(run)):
            notes = self._by_run[run] = deque()
            self._io.call_at(now_s + _SILENT_S, self._take_if_silent, run)
        notes.append((now_s, message.facts))
        while notes[0][0] < now_s - _KEEP_S:
            notes.popleft()

    def _take_if_silent(self, run: tuple[str, int]) -> None:
        if self._io.now_s() < (silent_s := self._by_run[run][-1][0] + _SILENT_S):
            self._io.call_at(silent_s, self._take_if_silent, run)
        elif facts := [fact for _, some in self._by_run.pop(run) for fact in some]:
            self._take(run[0], facts)
