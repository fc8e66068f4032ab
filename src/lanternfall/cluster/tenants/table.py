"""The store's table of tenants, as one scheduler follows it and writes to it."""

import asyncio
import logging
from collections.abc import Callable, Collection, Sequence
from itertools import islice

import msgspec

from lanternfall.config.directory import TenantDirectory
from lanternfall.config.tenant_records import TenantRecord, decode_record
from lanternfall.protocol.node import StoreEntry
from lanternfall.runtime.store import StoreAway, Table

log = logging.getLogger(__name__)

TENANTS_TABLE = "tenants"
_WRITES_AT_ONCE = 64


class StoredTenants:
    """Reads what follows the last sequence that it saw, and gives back whatever the store turns out to lack."""

    def __init__(self, table: Table, directory: TenantDirectory) -> None:
        self._table = table
        self._directory = directory
        self.unstored = set(directory.encoded)  # The tenants whose records have not been seen in the store.
        self._last_name = ""
        self._last = StoreEntry(b"", 0)
        self._read_on = 0  # The connection's number. The store cannot go back while one connection lasts.
        self._reading = asyncio.Lock()
        directory.watchers.append(self._note_changed)

    async def catch_up(self) -> None:
        """Raises `StoreAway`. The next call goes on from where this one stopped."""
        async with self._reading:
            await self._read()

    async def _read(self) -> None:
        connection = self._table.connection.count
        if connection != self._read_on and not await self._has_last_entry():
            self._last = StoreEntry(b"", 0)
            self.unstored = set(self._directory.encoded)
        self._read_on = connection
        try:
            while entries := await self._table.read_after(self._last.revision):
                if self._table.connection.count != connection:
                    raise StoreAway
                self._last_name = self._take(entries)
                self._last = entries[-1]
        except StoreAway:
            # A store of an earlier release gets this table only once all of its nodes run.
            if self._last.revision or not await self._table.is_empty():
                raise

    async def give_back(self) -> None:
        """Writes some of the records that the store lacks."""
        names = list(islice(self.unstored, _WRITES_AT_ONCE))
        writes = [self.update(name, self._directory.record_of) for name in names]
        for outcome in await asyncio.gather(*writes, return_exceptions=True):
            if outcome:
                raise outcome

    async def read(self, name: str) -> StoreEntry:
        """Takes up the latest that a majority of the store has of one tenant. Raises `StoreAway`."""
        entry = await self._table.get(name)
        self._take([entry] if entry.value else [])
        return entry

    async def update(self, name: str, change: Callable[[str], TenantRecord]) -> None:
        """Stores the record that `change` makes of the directory's, once that includes what the store has."""
        while True:
            entry = await self.read(name)
            record = change(name)
            content = record.encode()
            if content == entry.value or await self._table.put(name, content, revision=entry.revision):
                self._take([StoreEntry(content, 0)])
                return

    async def _has_last_entry(self) -> bool:
        """Returns whether this is the table that was read before. One that is restored is numbered anew."""
        last = self._last
        return not last.revision or await self._table.get_newer(self._last_name, last.revision - 1) == last

    def _take(self, entries: Sequence[StoreEntry]) -> str:
        """Merges stored records into the directory, and returns the name in the last that can be read."""
        records = []
        for entry in entries:
            try:
                records.append(decode_record(entry.value))
            except (msgspec.DecodeError, UnicodeDecodeError) as error:
                log.error("passed over a tenant's record that cannot be read: %s", error)
        self._directory.merge(records)
        for record in records:
            if self._directory.encoded[record.name] == record.encode():
                self.unstored.discard(record.name)
            else:
                self.unstored.add(record.name)
        return records[-1].name if records else "none"

    def _note_changed(self, names: Collection[str]) -> None:
        self.unstored.update(name for name in names if name in self._directory.encoded)
