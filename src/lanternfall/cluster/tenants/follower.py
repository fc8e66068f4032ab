"""Keeps one node's directory of tenants in step with the store, the schedulers and its own disk."""

import asyncio
import logging
import sqlite3
from collections.abc import Callable, Collection
from contextlib import suppress
from typing import Any

from lanternfall.cluster.local.layout import Setup
from lanternfall.cluster.store.witness import WitnessedTable
from lanternfall.cluster.tenants.copy import SUFFIX, DiskCopy
from lanternfall.cluster.tenants.peers import PeerExchange
from lanternfall.cluster.tenants.table import TENANTS_TABLE, StoredTenants
from lanternfall.config.directory import TenantDirectory
from lanternfall.config.tenant_records import TenantRecord, decode_record
from lanternfall.protocol.node import Node
from lanternfall.runtime.process import rest
from lanternfall.runtime.store import StoreAway, StoreConnection, Table

log = logging.getLogger(__name__)

_ROUNDS_BEFORE_SERVING_ALONE = 2  # In the first, the connection to the store may not be made yet.
_ROUNDS_BEFORE_WARNING = 10


class TenantFollower:
    def __init__(
        self, core: Node, directory: TenantDirectory, table: Table, copy: DiskCopy, poll_s: float = 1.0
    ) -> None:
        """Reads the disk, which takes a second or two for 100,000 tenants."""
        self._directory = directory
        self._copy = copy
        self._poll_s = poll_s
        self._rng = core.io.rng
        self._is_current = False
        saved = copy.read()
        self._has_copy = saved is not None
        # Its predecessor may have had another name, and the store may have lost everything.
        if saved is None:
            saved = list({record for other in copy.neighbours() for record in other.read() or ()})
        directory.merge(map(decode_record, saved))
        self.stored = StoredTenants(table, directory)
        self.peers = PeerExchange(core, directory, lambda: self._is_current)
        self._unsaved: set[str] = set()
        self._saving = asyncio.Lock()
        directory.watchers.append(self._note_changed)

    async def until_current(self) -> None:
        """Returns once the scheduler may serve: it has asked for news, and has one whole source of records."""
        has_read_store = False
        rounds = 0
        while True:
            answers = rest(self._poll_s / 2 if self.peers.ask() or rounds else 0)
            is_answered, _ = await asyncio.gather(self.catch_up(), answers)
            has_read_store |= is_answered
            is_alone = rounds >= _ROUNDS_BEFORE_SERVING_ALONE
            has_source = has_read_store or self.peers.has_heard_all or (self._has_copy and is_alone)
            if has_source and not self.peers.is_learning:
                break
            rounds += 1
            if rounds == _ROUNDS_BEFORE_WARNING:
                log.warning("serves nobody until the store or another scheduler gives it the tenants' keys")
        self._is_current = True
        await self.save()

    async def follow(self) -> None:
        """Neither a silent store nor a slow disk holds up the other sources."""

        async def follow_store() -> None:
            while True:
                with suppress(StoreAway):
                    while await self.catch_up() and self.stored.unstored:
                        await self.stored.give_back()
                await rest(self._poll_s * self._rng.uniform(0.5, 1))

        async def follow_peers() -> None:
            while True:
                await rest(self._poll_s * self._rng.uniform(0.5, 1))
                self.peers.ask()

        async def keep_saved() -> None:
            was_saved = True
            while True:
                is_saved = await self.save()
                if was_saved and not is_saved:
                    log.warning("could not save the tenants, and will keep trying")
                was_saved = is_saved
                await rest(self._poll_s / 4 if is_saved else 2 * self._poll_s)

        async with asyncio.TaskGroup() as group:
            for job in follow_store(), follow_peers(), keep_saved():
                group.create_task(job)

    def offer_on(self, offer: Callable[[str, Callable[..., object], Any], None]) -> None:
        offer("tenants/take", lambda records: asyncio.ensure_future(self.take(records)), list[TenantRecord])

    async def take(self, records: list[TenantRecord]) -> bool | None:
        """Puts records in force that a scheduler made, and returns whether they are on this node's disk.

        Returns `None` if another process at its port may lack them.
        """
        self._directory.merge(records)
        names = [record.name for record in records]
        is_told, is_saved = await asyncio.gather(self.peers.tell_those_at_this_port(names), self.save())
        return is_saved if is_told else None

    async def save(self) -> bool:
        """Returns whether the disk has all that was in force at the call.

        A copy that misses a change is deleted, so that no restart can take it for the whole truth.
        """
        async with self._saving:
            if self._has_copy and not self._unsaved:
                return True
            encoded = self._directory.encoded
            records = {name: encoded[name] for name in self._unsaved} if self._has_copy else dict(encoded)
            self._unsaved = set()
            self._has_copy = await asyncio.to_thread(self._write, records, is_whole=not self._has_copy)
            return self._has_copy

    def _write(self, records: dict[str, bytes], *, is_whole: bool) -> bool:
        try:
            if is_whole:
                self._copy.discard()
            self._copy.write(records)
        except (OSError, sqlite3.Error):
            with suppress(OSError):
                self._copy.discard()
            return False
        return True

    async def catch_up(self) -> bool:
        """Returns whether the store answered."""
        try:
            await self.stored.catch_up()
        except StoreAway:
            return False
        return True

    def _note_changed(self, names: Collection[str]) -> None:
        self._unsaved.update(name for name in names if name in self._directory.encoded)


def follower_for(
    setup: Setup, core: Node, directory: TenantDirectory, connection: StoreConnection
) -> TenantFollower:
    copy = DiskCopy(setup.directory("tenants") / f"{core.io.me.name}{SUFFIX}", setup.secret)
    return TenantFollower(core, directory, WitnessedTable(connection, TENANTS_TABLE), copy)
