"""Reads a partition in order, and several ranges at once while it is far behind.

A settler's store node may be far away, and its link is then idle for a round trip between two reads. Entries are
numbered without gaps, so a reader knows where later reads will begin before the first has been answered.
"""

from lanternfall.records.log import Kind, Log, Stretch
from lanternfall.records.tasks import map_concurrently

_RANGES_AT_ONCE = 4
_FILL, _GROWTH = 0.7, 1.1  # A range is at first this part of a full read, and grows until one is full again.


class LogFollower:
    def __init__(self, partition: int) -> None:
        self._partition = partition
        self._range = 0  # In entries. It is 0 near the end of the log.

    async def read(self, log: Log, after: int) -> Stretch:
        size, self._range = self._range, 0
        if size and (stretch := await self._read_ranges(log, after, size)):
            return stretch
        stretch = await log.read(self._partition, after)
        self._range = int(_FILL * len(stretch.entries)) if stretch.is_full else 0
        return stretch

    async def _read_ranges(self, log: Log, after: int, size: int) -> Stretch | None:
        """Returns nothing at a gap, which a range may cut short."""
        full_counts: list[int] = []

        async def read_range(start: int) -> Stretch:
            stretch = await log.read(self._partition, start, start + size)
            if stretch.is_full:
                full_counts.append(len(stretch.entries))
                if (last := stretch.entries[-1].sequence) < start + size:
                    rest = await log.read(self._partition, last, start + size)
                    return rest._replace(entries=stretch.entries + rest.entries)
            return stretch

        entries = []
        for stretch in await map_concurrently(read_range, range(after, after + _RANGES_AT_ONCE * size, size)):
            entries += stretch.entries
            if len(stretch.entries) < size:
                break
        else:
            self._range = int(_FILL * min(full_counts) if full_counts else _GROWTH * size)
        if not entries or any(each.kind is Kind.GAP for each in entries):
            self._range = 0
            return None
        return Stretch(entries, has_more=True)
