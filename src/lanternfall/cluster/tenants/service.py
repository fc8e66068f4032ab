"""The operations on tenants that every scheduler offers to the operator."""

import asyncio
import time
from bisect import bisect_right
from collections import Counter
from collections.abc import Callable, Collection
from contextlib import suppress
from typing import Annotated, Any

from msgspec import Meta, Struct
from msgspec.structs import replace

from lanternfall.cluster.tenants.edits import Edit, edited
from lanternfall.cluster.tenants.follower import TenantFollower
from lanternfall.config.directory import TenantDirectory
from lanternfall.config.errors import InputError
from lanternfall.config.tenant_records import TenantRecord
from lanternfall.config.tenants import Tenant
from lanternfall.protocol.node import Node
from lanternfall.runtime.store import StoreAway

PAGE_TENANTS = 250
Edits = Annotated[list[Edit], Meta(max_length=PAGE_TENANTS)]


class Edited(Struct, frozen=True):
    records: list[TenantRecord] = []  # Of the edits that were made.
    refusal: str = ""  # What is wrong with one of the others.
    is_stored: bool = True  # If not, the store has no majority, and only revocations and removals were made.


class ListQuery(Struct, frozen=True, forbid_unknown_fields=True):
    names: Annotated[list[str], Meta(max_length=PAGE_TENANTS)] = []
    after: str = ""  # Without `names`, the page that follows this name.


class Listed(Struct, frozen=True):
    tenant: Tenant  # As it is in force, with only the keys that work.
    is_in_file: bool
    set_by_command: list[str]


class TenantService:
    def __init__(self, core: Node, directory: TenantDirectory, follower: TenantFollower) -> None:
        self._core = core
        self._directory = directory
        self._follower = follower
        self._sorted_names: list[str] = []  # Kept from one page to the next, until a tenant changes.
        directory.watchers.append(self._forget_order)

    def offer_on(self, offer: Callable[[str, Callable[..., object], Any], None]) -> None:
        offer("tenants/edit", lambda edits: asyncio.ensure_future(self.edit(edits)), Edits)
        offer("tenants/take", lambda records: asyncio.ensure_future(self.take(records)), list[TenantRecord])
        offer("tenants/list", self.page, ListQuery)
        offer("tenants/overridden", self.overridden, None)

    async def edit(self, edits: list[Edit]) -> Edited:
        """Makes none of the edits if one is wrong. Each is then checked again, against what the store has."""
        with suppress(StoreAway):
            await self._follower.stored.catch_up()
        try:
            _require_distinct(edits)
            for edit in edits:
                self._edited(edit)
        except InputError as error:
            return Edited(refusal=str(error))
        outcomes = await asyncio.gather(*map(self._make, edits))
        return Edited(
            [record for outcome in outcomes for record in outcome.records],
            max([outcome.refusal for outcome in outcomes], default=""),
            all(outcome.is_stored for outcome in outcomes),
        )

    async def take(self, records: list[TenantRecord]) -> bool:
        """Puts records in force that another scheduler made, and returns whether they are on this one's disk."""
        self._directory.merge(records)
        self._follower.peers.tell_those_at_this_port([record.name for record in records])
        return await self._follower.save()

    def page(self, query: ListQuery) -> list[Listed]:
        in_force = self._directory.in_force
        names = query.names
        if not names:
            self._sorted_names = self._sorted_names or sorted(in_force)
            first = bisect_right(self._sorted_names, query.after)
            names = self._sorted_names[first : first + PAGE_TENANTS]
        return [self._listed(in_force[name]) for name in names if name in in_force]

    def overridden(self) -> list[str]:
        """Returns the tenants of which the fleet file says something that a command has overruled."""
        directory = self._directory

        def is_overridden(listed: Tenant) -> bool:
            tenant = directory.in_force.get(listed.name)
            has_its_keys = all(map(directory.owner_of, listed.key_sha256))
            return not (tenant and has_its_keys and replace(tenant, key_sha256=listed.key_sha256) == listed)

        names = directory.listed.keys() & directory.encoded.keys()
        return sorted(name for name in names if is_overridden(directory.listed[name]))

    async def _make(self, edit: Edit) -> Edited:
        is_stored = True
        try:
            try:
                await self._follower.stored.update(edit.name, lambda _: self._edited(edit))
            except StoreAway:
                is_stored = False
                if not edit.action.only_takes_away:
                    return Edited(is_stored=False)
                self._directory.merge([self._edited(edit)])
        except InputError as error:
            return Edited(refusal=str(error))
        return Edited([self._directory.record_of(edit.name)], is_stored=is_stored)

    def _edited(self, edit: Edit) -> TenantRecord:
        return edited(edit, self._directory, self._core.config.fleet, time.time_ns() // 1_000_000)

    def _listed(self, tenant: Tenant) -> Listed:
        directory = self._directory
        return Listed(
            replace(tenant, key_sha256=tuple(filter(directory.owner_of, tenant.key_sha256))),
            tenant.name in directory.listed,
            sorted(directory.record_of(tenant.name).settings),
        )

    def _forget_order(self, names: Collection[str]) -> None:
        self._sorted_names = []


def _require_distinct(edits: list[Edit]) -> None:
    counts = Counter(each for edit in edits for each in (edit.name, *edit.key_sha256))
    if repeated := [each for each, count in counts.items() if count > 1]:
        raise InputError(f"{repeated[0]} is given twice")
