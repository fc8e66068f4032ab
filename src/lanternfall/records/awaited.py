"""Names the requests that a checkpoint is still waiting for, so that a restore does not take them for settled.

A total is a sum, so if the log loses entries that were counted, any request without a verdict may have had one
there. One that the checkpoint names had none. Only so many are named, and the oldest pages go first.
"""

from collections.abc import Iterable, Mapping

from lanternfall.records.pending import Page
from lanternfall.records.traces import TRACE_BYTES, trace_of

MAX_BYTES = 256 * 1024


class Awaited:
    def __init__(self, stored: Mapping[int, bytes]) -> None:
        self._traces = dict(stored)  # By page, end to end. Those of a page in memory may be out of date.

    def note(self, page: Page) -> None:
        """Call as a page leaves memory."""
        names = (name for name, each in page.pending.items() if not each.may_be_counted)
        self._traces[page.number] = b"".join(map(trace_of, names))

    def state(self, open_pages: Iterable[int], held: Mapping[int, Page]) -> dict[int, bytes]:
        """Takes the open pages, oldest first, and forgets those for which there is no room."""
        kept, room_bytes = dict[int, bytes](), MAX_BYTES
        for number in open_pages:
            if number in held:
                self.note(held[number])
            traces = self._traces.get(number, b"")
            if (room_bytes := room_bytes - len(traces)) < 0:
                break
            if traces:
                kept[number] = traces
        self._traces = kept.copy()
        return kept

    def forget(self) -> None:
        """Call if verdicts may have been counted since, and lost."""
        self._traces.clear()

    def lift_doubts(self, page: Page) -> None:
        """Call once a page has been loaded."""
        traces = self._traces.get(page.number, b"")
        named = {traces[at : at + TRACE_BYTES] for at in range(0, len(traces), TRACE_BYTES)}
        for name, each in page.pending.items():
            each.may_be_counted = each.may_be_counted and trace_of(name) not in named
