"""Lets a scheduler crash without casting doubt on every request of the fleet.

A process cannot trust its disk, so after a crash it cannot say which resumes its predecessor served. It need not,
if each of them left a *trace* elsewhere: the record that it began, in the store or at a peer whose own watermark
covers it. A reader then finds a connection with no ending, and only that one request is `unknown`.

No resume waits for its trace. Instead the `CrashNote`, which cannot be rolled back, says at every moment whether
all have left one. A process that dies while they have not, or whose note is lost with its supervisor, leaves a gap.
The note also has the store's last receipts, so the next process can tell if the store has lost a trace since.
"""

import random
from collections.abc import Callable, Sequence

import msgspec

from lanternfall.api.request_log.archive import Confirmed
from lanternfall.api.request_log.copies import CopySender
from lanternfall.runtime.process import CrashNote


class Receipts(msgspec.Struct, frozen=True, array_like=True):
    """The last that the store confirmed to a process."""

    reported_ms: int = 0  # Of its watermark.
    last_confirmed: dict[int, Confirmed] = {}


class ResumeTraces:
    """Its times are monotonic."""

    def __init__(
        self, note: CrashNote, senders: Sequence[CopySender], stored_through_s: Callable[[], float]
    ) -> None:
        self._note, self._senders, self._stored_through_s = note, senders, stored_through_s
        self.predecessor = note.traced_process  # 0 unless all of its resumes left a trace.
        self.inherited = msgspec.json.decode(note.receipts, type=Receipts) if self.predecessor else Receipts()
        self.process = 1 + random.getrandbits(62)
        self._resumed_s, self._owes_gap = 0.0, False
        self._write(Receipts())
        note.traced_process = self.process

    def note_receipts(self, receipts: Receipts) -> None:
        self._write(receipts)
        self.review()

    def _write(self, receipts: Receipts) -> None:
        self._note.traced_process = 0  # It may be killed between any two bytes.
        self._note.receipts = msgspec.json.encode(receipts)

    def note_resume(self, written_s: float) -> None:
        """Before it is sent anything."""
        self._note.traced_process, self._resumed_s = 0, written_s
        for sender in self._senders:
            sender.mark_as_trace(written_s)

    def owe_gap(self, is_owed: bool) -> None:
        """One that is not yet in the watermark, and so must be left by the next process if this one dies."""
        self._owes_gap = is_owed
        self.review()

    def review(self) -> None:
        stored_s = self._stored_through_s()
        is_traced = self._resumed_s < stored_s or any(
            sender.copied.through_s >= self._resumed_s and sender.unvouched_s < stored_s
            for sender in self._senders
        )
        self._note.traced_process = self.process if is_traced and not self._owes_gap else 0
