"""Asks the running nodes what they have made of a publication."""

import asyncio
import time
from collections.abc import Sequence
from contextlib import aclosing, suppress
from dataclasses import dataclass, field

import msgspec

from lanternfall.cluster.admin import AdminClient, Unreachable
from lanternfall.cluster.manifest import StoreAccess
from lanternfall.cluster.pod_lists import with_pods
from lanternfall.cluster.tenants.client import TenantClient
from lanternfall.config.errors import NotDone
from lanternfall.config.settings import Settings, SettingsStatus
from lanternfall.protocol.node import POD_ROLES, Member
from lanternfall.runtime.members import MemberRecord
from lanternfall.runtime.store import Table

_AWAIT_NODES_S, _AWAIT_BUSY_S = 15.0, 600.0
_CONFIRMED_KEY = "confirmed"  # The serial of a publication that every node which checks keys has confirmed.


@dataclass
class Publication:
    """What `publish` changed, and what the running nodes made of it."""

    serial: int
    changed_keys: list[str]  # Against what was published before.
    members: list[Member]  # Those that were running.
    needs_restart: list[str]
    refusals: dict[str, str] = field(default_factory=dict)  # By node.
    unconfirmed: list[str] = field(default_factory=list)  # They do not answer.
    behind: list[str] = field(default_factory=list)  # They answer, and have the older settings still.
    overtaken: list[str] = field(default_factory=list)  # They have settings with a higher serial.
    unsaved: list[str] = field(default_factory=list)  # They have these in force, but not on their disks.
    out_of_touch: list[str] = field(default_factory=list)  # Schedulers that may be serving without the store.
    overridden: list[str] = field(default_factory=list)  # Tenants for which a command overrules the file.
    unlimited: list[str] = field(default_factory=list)  # Tenants with a limit on a model that it drops.
    new_ids: list[str] = field(default_factory=list)  # Of tenants that take an earlier one's name.
    is_stored: bool = True  # If not, the store had no majority, and the schedulers were given it directly.
    has_pod_doors: bool = False
    removes_keys: frozenset[str] = frozenset()  # With those of earlier publications that were not confirmed.

    @property
    def silent_key_checkers(self) -> list[str]:
        return sorted(self._key_checkers.intersection(self.unconfirmed).union(self.out_of_touch))

    @property
    def is_in_force_at_every_key_checker(self) -> bool:
        others = [*self.refusals, *self.behind, *self.overtaken]
        return not self.silent_key_checkers and self._key_checkers.isdisjoint(others)

    @property
    def _key_checkers(self) -> set[str]:
        roles = ("scheduler", *(POD_ROLES if self.has_pod_doors else ()))
        return {member.name for member in self.members if member.role in roles}

    @property
    def in_force_on(self) -> int:
        return len(self.members) - sum(
            map(len, (self.refusals, self.unconfirmed, self.behind, self.overtaken))
        )


async def unconfirmed_removals(last: Settings, table: Table) -> frozenset[str]:
    """Returns the keys that earlier publications removed, and that some node may still take."""
    entry = await table.get_newer(_CONFIRMED_KEY, 0) if last.removed_sha256 else None
    return frozenset() if entry and entry.value == b"%d" % last.serial else last.removed_sha256


async def note_confirmed(publication: Publication, table: Table) -> Publication:
    await table.put(_CONFIRMED_KEY, b"%d" % publication.serial)
    return publication


async def status_of(member: Member, client: AdminClient) -> SettingsStatus | None:
    status: SettingsStatus | None = None
    with suppress(Unreachable, msgspec.DecodeError):
        status = await client.call(member.url, "settings", None, SettingsStatus)
    return status


async def statuses_of(members: Sequence[Member], access: StoreAccess) -> dict[Member, SettingsStatus]:
    """The status of each member that answers."""
    async with aclosing(AdminClient(access)) as client:
        statuses = await asyncio.gather(*(status_of(member, client) for member in members))
    return {member: status for member, status in zip(members, statuses, strict=True) if status}


async def await_nodes(publication: Publication, access: StoreAccess) -> None:
    give_up_s, serial = time.monotonic() + _AWAIT_NODES_S, publication.serial

    def is_settled(status: SettingsStatus | None) -> bool:
        if status is None:
            return False
        return (
            status.serial > serial
            or status.refused_serial == serial
            or (status.serial == serial and status.is_saved)
        )

    async def confirm(member: Member) -> None:
        status, until_s = await status_of(member, client), give_up_s
        while member.url and not is_settled(status) and time.monotonic() < give_up_s + _AWAIT_BUSY_S:
            if status and status.is_busy:
                until_s = time.monotonic() + _AWAIT_NODES_S
            elif time.monotonic() >= until_s:
                break
            await asyncio.sleep(0.3)
            status = await status_of(member, client)
        if status is None:
            publication.unconfirmed.append(member.name)
        elif status.serial > serial:
            publication.overtaken.append(member.name)
        elif status.serial == serial:
            publication.unsaved += [] if status.is_saved else [member.name]
        elif status.refused_serial == serial:
            publication.refusals[member.name] = status.refusal
        else:
            publication.behind.append(member.name)

    async with aclosing(AdminClient(access)) as client:
        await asyncio.gather(*map(confirm, publication.members))
        schedulers = [each for each in publication.members if each.role == "scheduler"]
        if publication.has_pod_doors:  # One that registers after this catches up before it takes a key.
            listed = await with_pods(
                [MemberRecord(each, "joined") for each in schedulers], access, asks_all=True
            )
            others = [record.member for record in listed if record.member not in publication.members]
            publication.members += others
            await asyncio.gather(*map(confirm, others))
        urls = {each.name: each.url for each in schedulers if each.name not in publication.unconfirmed}
        with suppress(NotDone):
            publication.overridden = await TenantClient(client, urls).overridden()
