"""Changes tenants and SLOs on a running cluster: `publish` writes them to the store, and every node follows it.

A revoked key must stay revoked, so settings carry a serial number and no node ever goes back to older ones, even
through a restart while the store is away.
"""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import aclosing, suppress
from dataclasses import dataclass, field
from random import random

import msgspec

from lanternfall.api.tokenizer import load_tokenizer
from lanternfall.cluster.admin import AdminClient, Unreachable
from lanternfall.cluster.layout import Layout, Setup
from lanternfall.cluster.manifest import (
    BOOTSTRAP_KEY,
    BootstrapConfig,
    StoreAccess,
    decode_bootstrap,
    retry_in_store,
)
from lanternfall.config.fleet import Fleet, InputError
from lanternfall.config.loader import (
    LIVE_KEYS,
    Settings,
    SettingsStatus,
    changed_keys,
    incompatibilities,
    problems,
    startup_digest,
)
from lanternfall.protocol.node import Member, Node, starting_nodes
from lanternfall.runtime.membership import MemberRecord, read_members
from lanternfall.runtime.node import MEMBERS_TABLE
from lanternfall.runtime.process import read_if_present, rest, write_if_room
from lanternfall.runtime.store import StoreAway, Table

log = logging.getLogger(__name__)

SETTINGS_KEY = "settings"
_POLL_S = 1.5


_AWAIT_ELECTION_S, _AWAIT_NODES_S = 60.0, 15.0

# Applies new settings. It may raise `InputError`, but only before it has changed anything.
Reconfigure = Callable[[Fleet], Awaitable[None]]


class SettingsFollower:
    """Keeps one node's tenants and objectives as they were last published.

    The node asks any store replica whether there is anything newer, which costs the store almost nothing. It checks
    what it finds against its own fleet, and keeps the old settings if they do not fit. A copy goes to its disk,
    so a key that was revoked stays revoked through a restart while the store is away.
    """

    def __init__(self, setup: Setup, core: Node, table: Table, reconfigure_api: Reconfigure | None) -> None:
        self._setup, self._core, self._table, self._reconfigure_api = setup, core, table, reconfigure_api
        self._copy = setup.directory("settings") / core.io.me.name
        self._status = SettingsStatus(setup.settings_serial)
        self._seen_revision = 0

    def status(self) -> SettingsStatus:
        return self._status

    async def load_copy(self) -> None:
        if saved := read_if_present(self._copy):
            await self._take(saved)

    async def catch_up(self) -> None:
        with suppress(StoreAway):
            if entry := await self._table.get_newer(SETTINGS_KEY, self._seen_revision):
                self._seen_revision = entry.revision
                if await self._take(entry.value):
                    await asyncio.to_thread(write_if_room, self._copy, entry.value, durably=True)

    async def follow(self) -> None:
        while True:
            await self.catch_up()
            await rest(_POLL_S * (0.5 + random()))

    async def _take(self, content: bytes) -> bool:
        """Applies the settings if they are newer and valid, and returns whether it did."""
        serial = 0
        try:
            settings = msgspec.msgpack.decode(content, type=Settings)
            serial = settings.serial
            if settings.basis != self._setup.layout.settings_basis or serial <= self._status.serial:
                return False
            fleet = settings.over(self._setup.layout.fleet)
            if problem := next(problems(fleet), None):
                raise InputError(problem)
            fleet = self._setup.with_api_key(fleet)
            if self._reconfigure_api:
                await self._reconfigure_api(fleet)
        except (msgspec.DecodeError, InputError) as error:
            log.error("refused the published settings, and kept the old ones: %s", error)
            self._status = SettingsStatus(self._status.serial, serial, str(error))
            return False
        self._core.reconfigure(fleet)
        log.info("new settings are in force", extra={"serial": serial})
        self._status = SettingsStatus(serial)
        return True


@dataclass
class Publication:
    """What `publish` changed, and what the running nodes made of it."""

    serial: int
    changed_keys: list[str]  # Against what was published before.
    members: list[Member]  # Those that were running.
    needs_restart: list[str]
    refusals: dict[str, str] = field(default_factory=dict)  # By node.
    unconfirmed: list[str] = field(default_factory=list)
    out_of_touch: list[str] = field(default_factory=list)  # Schedulers that may be serving without the store.


def publish(fleet: Fleet, access: StoreAccess, *, force: bool = False, check: bool = False) -> Publication:
    """Writes a fleet to the store, if the running cluster can take it, and waits for the nodes to confirm it.

    There are two writes. The bootstrap config has the whole fleet, for nodes that start later. The live settings
    are small, and every running node follows them. Both carry one serial number, and a node keeps the highest
    that it has seen. So a publication that is cut short, or races another, leaves no node on older settings than
    it had.

    With `check`, it only validates. With `force`, it assumes that the listed nodes have stopped.
    """
    alphabet = load_tokenizer(fleet.tokenizer).alphabet.tobytes()

    async def write(table: Table) -> Publication | None:
        stored_bootstrap, stored_settings = await table.get(BOOTSTRAP_KEY), await table.get(SETTINGS_KEY)
        records = await read_members(Table(table.connection, MEMBERS_TABLE)) or []
        members = [record.member for record in records if record.state == "joined"]
        before = _published(stored_bootstrap.value, force)
        layout = before.layout if before and before.layout.nodes else Layout(fleet, (), (), (), {})
        old_fleet, old_serial = (before.layout.fleet, before.serial) if before else (fleet, 0)
        with suppress(msgspec.DecodeError):
            old = msgspec.msgpack.decode(stored_settings.value, type=Settings)
            old_serial = max(old_serial, old.serial)
            old_fleet = old.over(old_fleet) if old.basis == layout.settings_basis else old_fleet
        if layout.nodes or not force:
            _require_same_first_tenant(old_fleet, fleet)
        if layout.nodes:
            _require_only_live_changes(old_fleet, fleet)
        elif not force:
            _require_compatible(old_fleet, fleet, members)
        # The clock keeps it rising even if the store has lost every disk.
        serial = max(old_serial + 1, time.time_ns() // 1_000_000)
        outdated = [member.name for member in members if member.fleet_digest != startup_digest(fleet)]
        publication = Publication(serial, changed_keys(old_fleet, fleet), members, sorted(outdated))
        publication.out_of_touch = _schedulers_out_of_touch(old_fleet, records)
        if check:
            return publication
        bootstrap = msgspec.msgpack.encode(BootstrapConfig(layout, alphabet, serial))
        if not layout.nodes and not await table.put(
            BOOTSTRAP_KEY, bootstrap, revision=stored_bootstrap.revision
        ):
            return None
        settings = Settings(serial, layout.settings_basis, fleet.tenants, fleet.objectives)
        is_written = await table.put(
            SETTINGS_KEY, msgspec.msgpack.encode(settings), revision=stored_settings.revision
        )
        return publication if is_written else None

    async def run() -> Publication:
        publication = await retry_in_store(access.connection(fleet.stores), write, _AWAIT_ELECTION_S)
        if publication is None:
            raise access.complaint(f"no store of {fleet.stores} nodes there takes writes with this secret")
        if not check:
            await _await_nodes(publication, access)
        return publication

    return asyncio.run(run())


def _schedulers_out_of_touch(fleet: Fleet, records: Sequence[MemberRecord]) -> list[str]:
    """A scheduler that is cut off still accepts the old keys. One in the fleet file may even start that way."""
    if all(record.state == "left" for record in records):
        return []  # The cluster has not started, or has stopped.
    named = {name for name, role, _ in starting_nodes(fleet) if role == "scheduler"}
    states = {record.member.name: record.state for record in records if record.member.role == "scheduler"}
    expired = {name for name, state in states.items() if state == "expired"}
    return sorted(name for name in named | expired if states.get(name) != "joined")


def _published(content: bytes, force: bool) -> BootstrapConfig | None:
    try:
        return decode_bootstrap(content) if content else None
    except InputError as error:
        if force:
            return None
        raise InputError(f"{error}; --force replaces it") from None


def _require_same_first_tenant(old: Fleet, new: Fleet) -> None:
    """Otherwise whoever holds the cluster's own API key would become another tenant, and could read its records."""
    if (name := old.tenants[0].name) != new.tenants[0].name:
        raise InputError(
            f"`tenants` must begin with {name}, since the cluster's own API key is the first tenant's"
        )


def _require_only_live_changes(old: Fleet, new: Fleet) -> None:
    if others := [f"`{key}`" for key in changed_keys(old, new) if key not in LIVE_KEYS]:
        raise InputError(
            f"under `lanternfall up` only tenants and objectives can change, and this changes {', '.join(others)}"
        )


def _require_compatible(old: Fleet, new: Fleet, members: Sequence[Member]) -> None:
    if members and (what := next(incompatibilities(old, new), None)):
        raise InputError(f"{what} cannot change while nodes run, such as {members[0].name}; stop them first")
    for member in members:
        if member.region not in new.region_named:
            raise InputError(f"`regions` leaves out {member.region}, where {member.name} runs; stop it first")


async def _await_nodes(publication: Publication, access: StoreAccess) -> None:
    give_up_s = time.monotonic() + _AWAIT_NODES_S

    async def confirm(member: Member) -> None:
        while member.url and time.monotonic() < give_up_s:
            with suppress(Unreachable, msgspec.DecodeError):
                status = await client.call(member.url, "settings", None, SettingsStatus)
                if status.serial >= publication.serial:
                    return
                if status.refused_serial >= publication.serial:
                    publication.refusals[member.name] = status.refusal
                    return
            await asyncio.sleep(0.3)
        publication.unconfirmed.append(member.name)

    async with aclosing(AdminClient(access)) as client:
        await asyncio.gather(*map(confirm, publication.members))
