"""The stretches of time from which requests may be missing from the usage totals.

Such a request may have no record at all, so nothing can count it. But the marks show when a trio did not vouch for
what it took, or the store lost entries. Settlers forget old marks, so each partition's holes are kept beside the
totals. A hole goes if a recorder comes back and fills it.
"""

import msgspec

from lanternfall.records.facts import pack
from lanternfall.records.log import PARTITIONS, Table
from lanternfall.records.marks import FOREVER_MS, Coverage, Gap
from lanternfall.records.tasks import map_concurrently

_YOUNGEST_MS = 60_000  # A later gap is most likely a restart's, or only the lag of the marks.
_REVISED_FOR_MS = 7 * 24 * 3600_000  # Settlers keep marks for longer than this.
RESTORED_HOLES = "holes.restored"  # Of the totals that a restore could not make up. Settlers leave it alone.
decode_holes = msgspec.msgpack.Decoder(list[Gap]).decode


def holes_in(coverage: Coverage) -> list[Gap]:
    """A gap from the start of time is only where the marks that are still known begin."""
    gaps = [*coverage.gaps(), *_lost_while_retired(coverage)]
    return sorted({gap for gap in gaps if 0 < gap[0] < coverage.newest_ms - _YOUNGEST_MS})


def _lost_while_retired(coverage: Coverage) -> list[Gap]:
    """A retired trio that comes back may only have been cut off, and a restore lacks what it still held."""
    return [
        (retired_ms, after_ms)
        for _, retired_ms, back_ms in coverage.retirements()
        for after_ms, _ in coverage.state().voids
        if retired_ms < after_ms <= back_ms < FOREVER_MS
    ]


async def save_holes(table: Table, partition: int, holes: list[Gap], now_ms: int) -> None:
    """Replaces the recent holes, and keeps the older ones for good."""
    stored, since_ms = await _read(table, f"holes.{partition}"), now_ms - _REVISED_FOR_MS
    revised = [gap for gap in stored if gap[1] < since_ms] + [gap for gap in holes if gap[1] >= since_ms]
    if revised != stored:
        await table.put(f"holes.{partition}", pack(revised))


async def read_holes(table: Table) -> list[Gap]:
    """Returns those of all partitions, in order, joined where they overlap."""
    keys = [RESTORED_HOLES, *(f"holes.{partition}" for partition in range(PARTITIONS))]
    lists = await map_concurrently(lambda key: _read(table, key), keys)
    joined: list[Gap] = []
    for after_ms, through_ms in sorted(gap for gaps in lists for gap in gaps):
        if joined and after_ms <= joined[-1][1]:
            joined[-1] = joined[-1][0], max(joined[-1][1], through_ms)
        else:
            joined.append((after_ms, through_ms))
    return joined


async def _read(table: Table, key: str) -> list[Gap]:
    entry = await table.get(key)
    return decode_holes(entry.value) if entry.revision else []
