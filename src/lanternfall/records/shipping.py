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
from lanternfall.records.tasks import map_concurrently

ENTRY_BYTES = 128 * 1024
_ENTRIES_AT_ONCE = 64  # A busy recorder's shipment then takes one round trip.


def _is_receipt_of(later: bytes, earlier: bytes) -> bool:
    """The completion then says nothing more, and the log can do without a fifth of a request's facts."""
    if len(later) == len(earlier):
        with suppress(msgspec.DecodeError):  # A later release's facts are shipped as they are.
            receipt, first = decode_outline(later), decode_outline(earlier)
            is_next = (first.leg, first.step + 1) == (receipt.leg, receipt.step)
            return is_next and is_receipt(receipt) and first.ending == "completed" and first.is_unsent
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

    async def mark(self, mark: Mark) -> None:
        body = encode_mark(mark)
        await map_concurrently(lambda page: self._log.append(Kind.MARKS, page, body), range(PARTITIONS))

    def _entries(self, facts: Iterable[PackedFact]) -> Iterator[tuple[int, bytes]]:
        """A partition's entries come together, so that the store syncs them together."""
        pages: defaultdict[int, list[bytes]] = defaultdict(list)
        places: dict[tuple[int, str], int] = {}  # Of each request's last fact, in its page's list.
        for fact in facts:
            packed, place = pages[fact.page], places.get(key := (fact.page, fact.request_id))
            if place is not None and _is_receipt_of(fact.packed, packed[place]):
                packed[place] = fact.packed
            else:
                places[key] = len(packed)
                packed.append(fact.packed)
        for page, packed in sorted(pages.items(), key=lambda each: partition_of(each[0])):
            first = size_bytes = 0
            for count, each in enumerate(packed, 1):
                size_bytes += len(each)
                if size_bytes >= self.entry_bytes or count == len(packed):
                    yield page, body_of(packed[first:count])
                    first, size_bytes = count, 0
