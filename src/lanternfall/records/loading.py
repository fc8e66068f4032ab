"""Fetches the pages that a settler lacks, many at once and ahead of need, while it gets on with other work."""

import asyncio
from collections import deque
from collections.abc import Callable, Collection
from functools import partial

from lanternfall.records.log import Entry, History, Kind, Log, partition_of
from lanternfall.records.rereading import Remains
from lanternfall.records.saving import Saver
from lanternfall.records.settler import Settler
from lanternfall.records.tasks import map_concurrently
from lanternfall.records.window import Window

# For entries, and as many for verdicts. A page is two reads, and an archiver takes 256 calls at once.
MAX_FETCHES = 128


class Loader:
    """A fetch holds until its page's next entry is applied."""

    def __init__(
        self,
        records: Log,
        settler: Settler,
        saver: Saver,
        on_fetched: Callable[[], None],
        *,
        is_patient: bool,
    ) -> None:
        self._log, self._settler, self._saver, self._on_fetched = records, settler, saver, on_fetched
        self._window = Window(64, 192, is_patient=is_patient)
        self._fetches: dict[int, asyncio.Task[History]] = {}
        self._unhurried: set[int] = set()  # No entry waits for these.
        self._looked_through = 0

    @property
    def under_way(self) -> list[asyncio.Task[History]]:
        return [each for each in self._fetches.values() if not each.done()]

    def load_for_entry(self, page: int) -> bool:
        """Returns False while the page is on its way."""
        if page not in self._fetches:
            self._looked_through = 0  # It has left memory since, and so may others have.
            self._fetch(page)
        return self._load_if_fetched(page)

    def load_unhurried(self, page: int) -> bool:
        """Returns whether the page is in memory."""
        if not self._settler.lacks(page):
            return True
        if page not in self._fetches and len(self._unhurried) < MAX_FETCHES:
            self._unhurried.add(page)
            self._fetch(page)
        return page in self._fetches and self._load_if_fetched(page)

    def look_ahead(self, entries: deque[Entry]) -> None:
        """Fetches for the entries that come next."""
        if not entries or entries[-1].sequence <= self._looked_through:
            return
        seen = set(self._fetches)
        for entry in entries:
            if len(self._fetches) - len(self._unhurried) >= MAX_FETCHES or entry.kind is Kind.GAP:
                return
            if entry.sequence > self._looked_through:
                self._looked_through = entry.sequence
                if entry.kind in (Kind.FACTS, Kind.VERDICTS) and entry.page not in seen:
                    seen.add(entry.page)
                    if self._settler.will_load(entry):
                        self._fetch(entry.page)

    def discard(self, page: int) -> None:
        if fetch := self._fetches.pop(page, None):
            self._unhurried.discard(page)
            fetch.cancel()

    def discard_unhurried(self, but: Collection[int]) -> None:
        for page in self._unhurried.difference(but):
            self.discard(page)

    def discard_all(self) -> None:
        for page in list(self._fetches):
            self.discard(page)

    def _fetch(self, page: int) -> None:
        fetch = self._fetches[page] = asyncio.create_task(self._read(page, self._settler.through))
        fetch.add_done_callback(self._note_done)

    def _note_done(self, fetch: asyncio.Task[History]) -> None:
        if not fetch.cancelled():
            fetch.exception()  # It is raised only if the page is still needed.
            self._on_fetched()

    def _load_if_fetched(self, page: int) -> bool:
        if is_fetched := (fetch := self._fetches[page]).done():
            self.discard(page)
            self._settler.load(page, fetch.result())
        return is_fetched

    async def _read(self, page: int, through: int) -> History:
        settler, call = self._settler, self._window.call

        async def read(kind: Kind) -> History:
            return await call(partial(self._log.read_page, kind, page, through=through))

        facts, verdicts = await map_concurrently(read, (Kind.FACTS, Kind.VERDICTS))
        dropped_through = max(facts.dropped_through, verdicts.dropped_through)
        entries = Remains(page, verdicts.entries + facts.entries).entries()
        history = History(
            entries, max(facts.whole_since_ms, verdicts.whole_since_ms), verdicts.lost, dropped_through
        )
        del facts, verdicts
        if (
            dropped_through and settler.retention.has_traces
        ):  # They are read last and to the end, since they move on.
            traces = await call(partial(self._log.read_page, Kind.TRACES, page))
            entries += traces.entries
            dropped_through = max(dropped_through, traces.dropped_through)
        await self._saver.account_for_drop(settler, dropped_through)
        for last in settler.undated_gaps(history):
            settler.date_gap(last, (await call(partial(self._log.read, partition_of(page), last))).entries)
        return history
