"""The stretches of time from which requests may be missing from the usage totals. Like rows, they go by arrival.

Such a request may have no record at all, so nothing can count it. But the marks show when a trio did not vouch for
what it took, or the store lost entries. Settlers forget old marks, so each partition's holes are kept beside the
totals. A hole goes only if marks show that a recorder has come back and filled it.

A gap may also have had the end of a request that arrived earlier. So its hole reaches back to the oldest pending
request, and a verdict that had to do without the gap's facts leaves a lasting hole. See `deferred` too.

A completion that has long waited for a lost scheduler is in a hole too, until its verdict is counted.
"""

from collections.abc import Iterable, Iterator

import msgspec

from lanternfall.records.deferred import reaching_back
from lanternfall.records.facts import Resumes, decode_facts, pack
from lanternfall.records.log import PARTITIONS, Table
from lanternfall.records.marks import FOREVER_MS, OPERATOR, Coverage, Gap
from lanternfall.records.retirements import DOUBTED_FOR_MS
from lanternfall.records.tasks import map_concurrently
from lanternfall.records.verdicts import Verdict

_YOUNGEST_MS = 60_000  # A later gap is most likely a restart's, or only the lag of the marks.
_REVISED_FOR_MS = 7 * 24 * 3600_000  # Settlers keep marks for longer than this.
RESTORED_HOLES = "holes.restored"  # Of the totals that a restore could not make up. Settlers leave it alone.
_LASTING_HOLES = "holes.lasting"
decode_holes = msgspec.msgpack.Decoder(list[Gap]).decode


def holes_in(coverage: Coverage, oldest_pending_ms: int = FOREVER_MS) -> list[Gap]:
    """One from 0 is no hole. It ends where the marks that are still known begin."""
    gaps = [gap for gap in coverage.gaps() if gap[0] < coverage.newest_ms - _YOUNGEST_MS]
    gaps += (gap for _, gap in while_retired(coverage))
    return sorted({(min(after_ms, oldest_pending_ms - 1), through_ms) for after_ms, through_ms in gaps})


def while_retired(coverage: Coverage) -> Iterator[tuple[str, Gap]]:
    """A retired trio may only be cut off, and save more, until it is known to have stopped.

    Nobody could say so of one that release 0.4.0 retired, so that is taken to have stopped after a week.
    """
    for trio, retired_ms, back_ms in coverage.retirements():
        marks = [each for each in coverage.marks_of(trio) if each.recorder == OPERATOR]
        stops_ms = [each.started_ms for each in marks if each.shipped_ms and each.started_ms >= retired_ms]
        is_old = any(each.started_ms == retired_ms and not each.is_open_ended for each in marks)
        if is_old and (gone_ms := retired_ms + DOUBTED_FOR_MS) < coverage.newest_ms:
            stops_ms.append(gone_ms)
        end_ms = min([back_ms, *stops_ms])
        if end_ms > retired_ms:
            yield trio, (retired_ms, end_ms)


def holes_of(verdicts: Iterable[Verdict], coverage: Coverage) -> list[Gap]:
    """Returns the arrivals of the requests that may have gone on in a gap which began after them."""
    holes: list[Gap] = []
    if doubted := [each for each in verdicts if each.is_in_doubt and each.status != "completed"]:
        gaps = [
            *(gap for gap in coverage.gaps() if gap[1] < FOREVER_MS),
            *(gap for _, gap in while_retired(coverage)),
        ]
        for verdict in doubted:
            legs, arrived_ms = decode_facts(verdict.legs), verdict.arrived_ms
            if any(leg.resumes is not Resumes.NEVER or not leg.ending for leg in legs):
                starts_ms = (after_ms for after_ms, _ in gaps if arrived_ms <= after_ms)
                if (start_ms := min(starts_ms, default=FOREVER_MS)) < legs[0].request.deadline_ms:
                    holes.append((arrived_ms - 1, start_ms))
    return holes


async def keep_holes(table: Table, holes: list[Gap]) -> list[Gap]:
    """Adds holes that nothing can fill. If there are any, it returns all such."""
    while holes:
        entry = await table.get(_LASTING_HOLES)
        stored = decode_holes(entry.value) if entry.revision else []
        joined = _joined([*stored, *holes])
        if joined == stored or await table.put(_LASTING_HOLES, pack(joined), revision=entry.revision):
            return joined
    return []


async def save_holes(table: Table, partition: int, holes: list[Gap], now_ms: int) -> None:
    """Replaces the recent holes of which the known marks can speak, and keeps the others for good."""
    stored, since_ms = await _read(table, f"holes.{partition}"), now_ms - _REVISED_FOR_MS
    unknown_ms = max((through_ms for after_ms, through_ms in holes if not after_ms), default=0)
    revised = {gap for gap in stored if gap[1] < since_ms}
    revised |= {
        (after, min(end, unknown_ms)) for after, end in stored if after < unknown_ms and end >= since_ms
    }
    revised |= {gap for gap in holes if gap[0] and gap[1] >= since_ms}
    if revised != set(stored):
        await table.put(f"holes.{partition}", pack(sorted(revised)))


async def read_holes(table: Table) -> list[Gap]:
    """Returns those of all partitions."""
    keys = [RESTORED_HOLES, _LASTING_HOLES, *(f"holes.{partition}" for partition in range(PARTITIONS))]
    lists = await map_concurrently(lambda key: _read(table, key), keys)
    return _joined(await reaching_back(table, [gap for gaps in lists for gap in gaps]))


def _joined(gaps: Iterable[Gap]) -> list[Gap]:
    """Returns them in order, joined where they overlap."""
    joined: list[Gap] = []
    for after_ms, through_ms in sorted(gaps):
        if joined and after_ms <= joined[-1][1]:
            joined[-1] = joined[-1][0], max(joined[-1][1], through_ms)
        else:
            joined.append((after_ms, through_ms))
    return joined


async def _read(table: Table, key: str) -> list[Gap]:
    entry = await table.get(key)
    return decode_holes(entry.value) if entry.revision else []
