"""What may befall a fleet once its requests are settled: a trimmed log, a restore, or lost disks."""

import asyncio
from copy import deepcopy
from enum import Enum
from random import Random

from lanternfall.protocol.node import StoreEntry
from lanternfall.records.log import PARTITIONS, Entry, Kind, partition_of
from lanternfall.records.verdicts import decode_verdicts
from lanternfall.runtime.archive import LEAP
from lanternfall_lab.fuzz.api.world import World

_DOWN_S = 5.0, 12.0  # `store restore` takes over 2 s, and the store must then start.
_HEALS_S = 15.0  # The manual says to wait this long after a restore.


class Upheaval(Enum):
    TRIM = "trims the log"
    RESTORE = "restores the whole store"
    RESTORE_BACKUP = "restores an earlier backup"
    LOSE_DISKS = "loses every recorder's disk"


class Backup:
    """The store and every node's disk, as they were at one moment."""

    def __init__(self, world: World) -> None:
        self.store = deepcopy(world.store)
        self.files = {name: dict(disk.files) for name, disk in world.disks.items()}


async def back_up(world: World, after_s: float) -> Backup:
    await asyncio.sleep(after_s)
    return Backup(world)


async def befall(world: World, upheaval: Upheaval, backup: Backup, rng: Random, log: list[str]) -> set[str]:
    """Returns the requests whose verdicts the store has kept.

    Every node is down meanwhile. One that returns on an earlier disk ships its old facts again.
    """
    names = world.named("scheduler", "link", "controller", "decode")
    log.append(f"{world.clock.now_s:7.3f} s  kills every node, and {upheaval.value}")
    for name in names:
        world.kill(name)
    if upheaval is Upheaval.TRIM:
        _trim(world)
    elif upheaval is not Upheaval.LOSE_DISKS:
        world.store = backup.store if upheaval is Upheaval.RESTORE_BACKUP else world.store
        _restore(world)
    for name in names:
        if upheaval is Upheaval.LOSE_DISKS or rng.random() < 0.3:
            files = world.disks[name].files = rng.choice((backup.files.get(name, {}), {}))
            log.append(f"{world.clock.now_s:7.3f} s  {name} has an {'earlier' if files else 'empty'} disk")
    pages = (entries for (kind, _), entries in world.store.pages.items() if kind is Kind.VERDICTS)
    kept = {verdict.id for entries in pages for entry in entries for verdict in decode_verdicts(entry.body)}
    await asyncio.sleep(rng.uniform(*_DOWN_S))
    await asyncio.gather(*map(world.restart, names))
    await asyncio.sleep(_HEALS_S)
    return kept


def _trim(world: World) -> None:
    """Drops all that the settlers have released, and dates what is left, as a full archive does."""
    store = world.store
    store.whole_since_ms = round(1000 * world.host(world.schedulers[0]).wall_s())
    for partition, entries in enumerate(store.partitions):
        if (last := store.released[partition] - 1) > 0:
            entries[:] = [Entry(last, Kind.GAP, partition, b""), *(e for e in entries if e.sequence > last)]
            store.dropped_through[partition] = last
    for (_, page), entries in store.pages.items():
        entries[:] = [each for each in entries if each.sequence > store.dropped_through[partition_of(page)]]


def _restore(world: World) -> None:
    """As `store restore` does, it marks a leap in the log's numbers as lost, and gives each key a new revision."""
    store = world.store
    store.lost = ((max(map(store.end, range(PARTITIONS))) + 1, LEAP),)
    for partition, entries in enumerate(store.partitions):
        entries.append(gap := Entry(LEAP, Kind.GAP, partition, b""))
        store.pages.setdefault((Kind.MARKS, partition), []).append(gap)
    store.table |= {key: StoreEntry(each.value, LEAP + each.revision) for key, each in store.table.items()}
