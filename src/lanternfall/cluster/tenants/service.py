"""The operations on tenants that every scheduler offers to the operator."""

import asyncio
import time
from bisect import bisect_right
from collections import Counter
from collections.abc import Callable, Collection, Sequence
from contextlib import suppress
from typing import Annotated, Any, Protocol

import msgspec
from msgspec import Meta, Struct
from msgspec.structs import replace

from lanternfall.cluster.tenants.edits import Edit, edited
from lanternfall.cluster.tenants.follower import TenantFollower
from lanternfall.config.directory import TenantDirectory
from lanternfall.config.errors import InputError
from lanternfall.config.files import refuse_mistakes
from lanternfall.config.tenant_records import RESTRICTIONS, TenantRecord
from lanternfall.config.tenants import Tenant
from lanternfall.protocol.node import Node
from lanternfall.runtime.members import require_no_older_release
from lanternfall.runtime.store import StoreAway

PAGE_TENANTS = 250
Edits = Annotated[list[Edit], Meta(max_length=PAGE_TENANTS)]


class Edited(Struct, frozen=True):
    records: list[TenantRecord] = []  # Of the edits that were made. One whose `if_revision` failed has none.
    refusal: str = ""  # What is wrong with one of the others.
    is_stored: bool = True  # If not, the store has no majority, and only revocations and removals were made.


class ListQuery(Struct, frozen=True, forbid_unknown_fields=True):
    names: Annotated[list[str], Meta(max_length=PAGE_TENANTS)] = []
    after: str = ""  # Without `names`, the page that follows this name.


class Listed(Struct, frozen=True):
    tenant: Tenant  # As it is in force, with only the keys that work.
    is_in_file: bool
    set_by_command: list[str]
    revision: str = ""  # For an edit's `if_revision`.
    bad_settings: dict[str, str] = {}  # Stored ones that are not in force, each with what is wrong.


class Publications(Protocol):
    """The scheduler's follower of the published settings."""

    @property
    def former_tenants(self) -> Sequence[Tenant]: ...

    async def catch_up(self) -> bool: ...


class _Overtaken(Exception):
    """The tenant is not at the edit's `if_revision`."""


class TenantService:
    def __init__(
        self, core: Node, directory: TenantDirectory, follower: TenantFollower, publications: Publications
    ) -> None:
        self._publications = publications
        self._core = core
        self._directory = directory
        self._follower = follower
        self._sorted_names: list[str] = []  # Kept from one page to the next, until a tenant changes.
        directory.watchers.append(self._forget_order)

    def offer_on(self, offer: Callable[[str, Callable[..., object], Any], None]) -> None:
        offer("tenants/edit", lambda edits: asyncio.ensure_future(self.edit(edits)), Edits)
        self._follower.offer_on(offer)
        offer("tenants/list", self.page, ListQuery)
        offer("tenants/overridden", self.overridden, None)

    async def edit(self, edits: list[Edit]) -> Edited:
        """Makes none of the edits if one is wrong. Each is then checked again, against what the store has."""
        try:
            _require_well_formed(edits)
        except InputError as error:
            return Edited(refusal=str(error))
        await asyncio.gather(self._follower.catch_up(), self._publications.catch_up())
        for edit in edits:
            if self._refusal_of(edit):  # The replica that it follows may be behind.
                is_stored = await self._has_read_latest(edit.name)
                if refusal := self._refusal_of(edit):
                    return Edited(refusal=refusal, is_stored=is_stored)
        outcomes = await asyncio.gather(*map(self._make, edits))
        return Edited(
            [record for outcome in outcomes for record in outcome.records],
            max([outcome.refusal for outcome in outcomes], default=""),
            all(outcome.is_stored for outcome in outcomes),
        )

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

    def _refusal_of(self, edit: Edit) -> str:
        try:
            with suppress(_Overtaken):
                self._edited(edit)
        except InputError as error:
            return str(error)
        return ""

    async def _has_read_latest(self, name: str) -> bool:
        try:
            await self._follower.stored.read(name)
        except StoreAway:
            return False
        return True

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
            return Edited(refusal=str(error), is_stored=is_stored)
        except _Overtaken:
            return Edited(is_stored=is_stored)
        return Edited([self._directory.record_of(edit.name)], is_stored=is_stored)

    def _edited(self, edit: Edit) -> TenantRecord:
        if edit.if_revision not in ("", self._directory.revision_of(edit.name)):
            raise _Overtaken
        if not edit.settings.keys().isdisjoint(RESTRICTIONS):
            require_no_older_release(self._core.members.values())
        now_ms = time.time_ns() // 1_000_000
        return edited(
            edit, self._directory, self._core.config.fleet, now_ms, self._publications.former_tenants
        )

    def _listed(self, tenant: Tenant) -> Listed:
        directory = self._directory
        record = directory.record_of(tenant.name)
        return Listed(
            replace(tenant, key_sha256=tuple(filter(directory.owner_of, tenant.key_sha256))),
            tenant.name in directory.listed,
            sorted(record.settings_of(tenant)),
            directory.revision_of(tenant.name),
            record.bad_settings(),
        )

    def _forget_order(self, names: Collection[str]) -> None:
        self._sorted_names = []


def _require_well_formed(edits: list[Edit]) -> None:
    """A name or a key that was stored in a bad form can still be taken away."""
    try:
        refuse_mistakes(
            [msgspec.to_builtins(each) for each in edits if not each.action.only_takes_away], list[Edit]
        )
    except msgspec.ValidationError as error:
        raise InputError(str(error)) from None
    counts = Counter(each for edit in edits for each in (edit.name, *edit.key_sha256))
    if repeated := [each for each, count in counts.items() if count > 1]:
        raise InputError(f"{repeated[0]} is given twice")
