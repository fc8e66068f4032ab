"""Appends facts and marks to the log."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress

import msgspec

from lanternfall.protocol.records import PackedFact
from lanternfall.records.facts import body_of
from lanternfall.records.log import PARTITIONS, Kind, Log, partition_of
from lanternfall.records.marks import Mark, encode_mark
from lanternfall.records.outcome import is_receipt
from lanternfall.records.plain import decode_outline
from lanternfall.records.tasks import in_batches, map_concurrently

ENTRY_BYTES = 128 * 1024
_ENTRIES_AT_ONCE = 64  # A busy recorder's shipment then takes one round trip.


def _supersedes(later: bytes, earlier: bytes) -> bool:
    """Whether the earlier fact says nothing more. The log then does without it, and a backlog shrinks most."""
    with suppress(msgspec.DecodeError):  # A later release's facts are shipped as they are.
        last, first = decode_outline(later), decode_outline(earlier)
        if first.leg == last.leg and first.step < last.step:
            if first.ending:
                return first.ending == "completed" and first.is_unsent and is_receipt(last)
            return not (
                first.leg or (last.is_unsent and last.ending != "completed")
            )  # Resumes ignore withdrawals.
    return False


class Shipper:
    """Each call raises `StoreAway` unless the log has confirmed all of it."""

    def __init__(self, log: Log, entry_bytes: float = ENTRY_BYTES) -> None:
        self._log = log
        self.entry_bytes = entry_bytes

    async def ship(self, facts: Iterable[PackedFact]) -> int:
        """Returns the last sequence number that they took."""
        numbers = await map_concurrently(
            lambda entry: self._log.append(Kind.FACTS, *entry), self._entries(facts), _ENTRIES_AT_ONCE
        )
        return max(numbers, default=0)

    async def mark(self, mark: Mark) -> int:
        """Returns its sequence number in the first partition."""
        body = encode_mark(mark)
        numbers = await map_concurrently(
            lambda page: self._log.append(Kind.MARKS, page, body), range(PARTITIONS)
        )
        return numbers[0]

    async def has_kept(self, mark: Mark, sequence: int) -> bool:
        """Whether the first partition still has that mark there. It has not if the store has gone back."""
        history = await self._log.read_page(Kind.MARKS, 0, sequence - 1, sequence)
        return [each.body for each in history.entries] == [encode_mark(mark)]

    def _entries(self, facts: Iterable[PackedFact]) -> Iterator[tuple[int, bytes]]:
        """A partition's entries come together, so that the store syncs them together."""
        pages: defaultdict[int, list[bytes]] = defaultdict(list)
        places: dict[tuple[int, str], int] = {}  # Of each request's last fact, in its page's list.
        for fact in facts:
            packed, place = pages[fact.page], places.get(key := (fact.page, fact.request_id))
            if place is not None and _supersedes(fact.packed, packed[place]):
                packed[place] = fact.packed
            else:
                places[key] = len(packed)
                packed.append(fact.packed)
        for page, packed in sorted(pages.items(), key=lambda each: partition_of(each[0])):
            yield from ((page, body_of(some)) for some in in_batches(packed, len, self.entry_bytes))
