"""Lets a scheduler crash without casting doubt on every request of the fleet.

A process cannot trust its disk, so after a crash it cannot say which resumes its predecessor served. It need not,
if each of them left a trace elsewhere. So a watermark may *promise* that for some seconds after its time, no resume
is sent a token until the record that it has begun is at a peer or in the store. That peer's own watermark then
covers the record. A reader finds a connection with no ending, and only that one request is `unknown`.

The promise lapses unless a later watermark renews it, so a scheduler that reaches nobody holds resumes only until
then. It is worth something only to a successor that starts before it has lapsed.
"""

import asyncio
import time
from collections.abc import Callable

from lanternfall.api.request_log.copies import CopySender


class ResumeTraces:
    """Its times are monotonic."""

    def __init__(self, near: CopySender, far: CopySender, stored_through_s: Callable[[], float]) -> None:
        self._near, self._senders, self._stored_through_s = near, (near, far), stored_through_s
        self._promised_until_s = self._untraced_s = 0.0
        # Oldest first, each with when its record was written.
        self._held: dict[Callable[[], None], tuple[float, asyncio.TimerHandle]] = {}

    def try_to_promise(self, from_s: float, until_s: float) -> bool:
        """Only with peers enough that no one fault, a partition included, can make a resume wait for the lapse."""
        is_possible = self._untraced_s < from_s and bool(self._near.neighbour) and self._near.has_choice
        if is_possible:
            self._promised_until_s = max(self._promised_until_s, until_s)
        return is_possible

    def note_no_promise(self) -> None:
        """The store has confirmed a watermark that makes none."""
        self._promised_until_s = 0.0
        self.review()

    def hold(
        self, written_s: float, serve: Callable[[], None], give_up: Callable[[], None], give_up_s: float
    ) -> None:
        """Calls `serve` once all that was written until then has left its trace, or needs none."""
        timer = asyncio.get_running_loop().call_later(give_up_s - time.monotonic(), give_up)
        self._held[serve] = written_s, timer
        if time.monotonic() < self._promised_until_s:
            for sender in self._senders:
                sender.mark_as_trace(written_s)
        self.review()

    def review(self) -> None:
        while self._held:
            serve, (written_s, timer) = next(iter(self._held.items()))
            if time.monotonic() >= self._promised_until_s:
                self._untraced_s = time.monotonic()
            elif not self._is_traced(written_s):
                return
            del self._held[serve]
            timer.cancel()
            serve()

    def _is_traced(self, written_s: float) -> bool:
        stored_s = self._stored_through_s()
        return written_s < stored_s or any(
            sender.copied.through_s >= written_s and sender.unvouched_s < stored_s for sender in self._senders
        )
