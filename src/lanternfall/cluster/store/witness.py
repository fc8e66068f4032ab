"""Lets a lone store node's disk show that it has lost a write to tenants' keys.

A table that has lost a file looks like one that was written less, and a revoked key would work again. Among
several nodes, Raft's log shows the loss. A lone node has none, and its archive is up to a minute behind. So before
such a write is confirmed, its revision is noted in the usage table, which has files of its own.
"""

from pathlib import Path

from lanternfall.cluster.store import disk
from lanternfall.cluster.tenants.table import TENANTS_TABLE
from lanternfall.protocol.node import StoreEntry
from lanternfall.records.jetstream import USAGE_TABLE, UsageTable
from lanternfall.runtime.node import CONTROL_TABLE
from lanternfall.runtime.store import Table

_PREFIX, _TABLES = "witnessed.", (CONTROL_TABLE, TENANTS_TABLE)


class WitnessedTable(Table):
    async def get(self, key: str) -> StoreEntry:
        """An edit that changes nothing is confirmed on this read alone, so it trusts no earlier commit."""
        await self.connection.confirm_leader(self.name, afresh=True)
        return await super().get(key)

    async def put(self, key: str, value: bytes, *, revision: int | None = None, keep_s: int = 0) -> int:
        written = await super().put(key, value, revision=revision, keep_s=keep_s)
        if written and await self.connection.ask_copies() == 1:
            notes, note = UsageTable(self.connection), _PREFIX + self._subject(key)
            while int((noted := await notes.get(note)).value or 0) < written:
                if await notes.put(note, b"%d" % written, revision=noted.revision):
                    break
        return written


def lost_writes(folders: dict[str, Path], table: str) -> list[int]:
    """Takes a disk's streams by name. Returns each noted revision whose key is older in that table, or gone."""
    prefix, noted = f"{USAGE_TABLE}.{_PREFIX}".encode(), {}
    wanted = prefix + f"{table}.".encode()
    for path in disk.blocks_in(folders[USAGE_TABLE]) if table in _TABLES and USAGE_TABLE in folders else ():
        if wanted in (content := path.read_bytes()):  # Few of an old store's many files have a note.
            for _, note in disk.intact_in(path, memoryview(content), past_damage=True):
                if note.subject.startswith(wanted):
                    noted[note.subject.removeprefix(prefix)] = int(bytes(note.body))
    for record in disk.records_of(folders[table], past_damage=True) if noted and table in folders else ():
        if noted.get(record.subject, 0) <= record.seq:
            noted.pop(record.subject, None)
    return sorted(noted.values())
