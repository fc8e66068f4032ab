"""Gathers what a settler needs of pages that it does not hold.

A successor soon needs every page that is still being written, and there is one or two for each scheduler. Page by
page, those take seven round trips each and cross a link. So it reads the last minutes of the log again instead.
"""

from collections import defaultdict
from collections.abc import AsyncIterator, Iterable
from functools import partial

import msgspec
from msgspec import Raw, Struct
from msgspec.structs import replace

from lanternfall.records.checkpoint import Checkpoint
from lanternfall.records.facts import body_of, pack
from lanternfall.records.following import LogFollower
from lanternfall.records.log import Entry, Kind, Log
from lanternfall.records.verdicts import NO_LEGS, Verdict, decode_verdicts
from lanternfall.records.window import Window
from lanternfall.runtime.process import rest

_RECENT_MS = 150_000  # A page takes requests for a minute, and nearly all replies end within another.
_FEW_PAGES = 64  # So many are loaded at once.
_MAX_REQUESTS = 200_000  # With facts, of all pages. Each takes up to 3 KB.
_RETRY_S = 0.1


class _Named(Struct, array_like=True, gc=False):
    id: str


class _FactOf(Struct, array_like=True, gc=False, tag=1):
    request: _Named


_decode_requests = msgspec.msgpack.Decoder(list[_FactOf]).decode
_decode_packed = msgspec.msgpack.Decoder(list[Raw]).decode


class Remains:
    """A page's entries without the facts of requests that were settled as completed, which are nearly all of it."""

    def __init__(self, number: int, entries: Iterable[Entry] = ()) -> None:
        self._number, self._first_sequence = number, 0
        self._is_completed: dict[str, bool] = {}  # By the first verdict.
        self._verdicts: list[Entry] = []
        self.facts: defaultdict[str, list[tuple[int, bytes]]] = defaultdict(
            list
        )  # With their entries' numbers.
        for entry in entries:
            self.take(entry)

    def take(self, entry: Entry) -> None:
        """Entries of each kind must come in order."""
        self._first_sequence = min(self._first_sequence or entry.sequence, entry.sequence)
        is_completed, facts = self._is_completed, self.facts
        if entry.kind is Kind.FACTS:
            for fact, packed in zip(_decode_requests(entry.body), _decode_packed(entry.body), strict=True):
                if not is_completed.get(name := fact.request.id):
                    facts[name].append((entry.sequence, bytes(packed)))
            return
        verdicts = decode_verdicts(entry.body)
        for place, verdict in enumerate(verdicts):
            if is_completed.setdefault(verdict.id, verdict.status == "completed"):
                facts.pop(verdict.id, None)
                verdicts[place] = replace(verdict, legs=NO_LEGS)
        self._verdicts.append(entry._replace(body=pack(verdicts)))

    def entries(self) -> list[Entry]:
        """The first is there even if it is empty, since the log must keep the page from there on."""
        by_entry = defaultdict[int, list[bytes]](
            list, {self._first_sequence: []} if self._first_sequence else {}
        )
        for sequence, packed in (each for facts in self.facts.values() for each in facts):
            by_entry[sequence].append(packed)
        facts = (
            Entry(sequence, Kind.FACTS, self._number, body_of(some)) for sequence, some in by_entry.items()
        )
        return sorted([*facts, *self._verdicts])


async def reread(records: Log, partition: int, start: Checkpoint, window: Window) -> dict[int, Remains]:
    """Returns the recent pages that were begun unread, each from its first entry, if there are many."""
    since_ms = start.horizons[-1].begun_ms - _RECENT_MS if start.horizons else 0
    after = max((each.through for each in start.horizons if each.begun_ms < since_ms), default=0)
    firsts = {
        number: page.first_sequence
        for number, page in start.open_pages.items()
        if page.first_sequence > after and page.begun_ms and not (page.carried_ms or page.exact_ms)
    }
    if len(firsts) <= _FEW_PAGES:
        return {}
    pages = {number: Remains(number) for number in sorted(firsts, key=firsts.__getitem__)}
    follower, after = LogFollower(partition), min(firsts.values()) - 1
    while after < start.through:
        entries = (await window.call(partial(follower.read, records, after))).entries
        for entry in (each for each in entries if each.sequence <= start.through or each.kind is Kind.GAP):
            if entry.kind is Kind.GAP:
                return {}
            is_of_a_page = entry.kind in (Kind.FACTS, Kind.VERDICTS) and entry.page in pages
            if is_of_a_page and entry.sequence >= firsts[entry.page]:
                pages[entry.page].take(entry)
                await rest(0)
        while sum(len(each.facts) for each in pages.values()) > _MAX_REQUESTS:
            del pages[next(iter(pages))]
        after = entries[-1].sequence if entries else after
        await rest(0 if entries else _RETRY_S)
    return pages


async def verdicts_between(
    records: Log, partition: int, after: int, through: int, window: Window
) -> AsyncIterator[Verdict]:
    """Yields the first in that range of each request, as far as the log still has them."""
    follower, seen = LogFollower(partition), set[str]()
    while after < through and (
        entries := (await window.call(partial(follower.read, records, after))).entries
    ):
        for entry in (each for each in entries if each.kind is Kind.VERDICTS and each.sequence <= through):
            for verdict in decode_verdicts(entry.body):
                if verdict.id not in seen:
                    seen.add(verdict.id)
                    yield verdict
            await rest(0)
        after = entries[-1].sequence
