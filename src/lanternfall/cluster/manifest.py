"""How clients, operators and new nodes find a cluster.

Under `up`, the manifest is the file `cluster.json`. Elsewhere it is built from what the store and the schedulers
list. A node that starts alone needs only the store's address and the secret, and reads the rest from its
bootstrap config.
"""

import asyncio
import hmac
import logging
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypeVar

import msgspec
from msgspec import Struct

from lanternfall.cluster.handover import port_owner
from lanternfall.cluster.local.layout import Layout
from lanternfall.cluster.pod_lists import with_pods
from lanternfall.config.catalog import Catalog
from lanternfall.config.errors import InputError
from lanternfall.config.fleet import Fleet
from lanternfall.config.overrides import Overrides
from lanternfall.config.settings import model_digest, models_agree, startup_digest
from lanternfall.protocol.node import POD_ROLES, Role, Store, StoreEntry, starting_nodes
from lanternfall.runtime.members import MemberRecord, read_members
from lanternfall.runtime.node import CONTROL_TABLE, MEMBERS_TABLE
from lanternfall.runtime.process import read_if_present, rest, write_atomically, write_if_room
from lanternfall.runtime.relays import Relays, closed_port_error
from lanternfall.runtime.store import PROBE_S, StoreAway, StoreConnection, Table
from lanternfall.runtime.tls import Tls, key_for

log = logging.getLogger(__name__)

MANIFEST_FILE = "cluster.json"
TARGETS_FILE = "targets.json"  # For Prometheus's `file_sd_configs`.


T = TypeVar("T")

BOOTSTRAP_KEY = "invitation"
_AWAIT_BOOTSTRAP_S, _AWAIT_NEWER_S = 20.0, 10.0
_CHECK_S, _POLL_S, _RETRY_S = 30.0, 1.0, 0.25


_AWAIT_STORE_S = 5.0
_CHECKSUM_MARK = b"\xc1"  # No msgpack begins so, and the copies that 0.2.0 saved have no checksum.


class NodeEntry(Struct, frozen=True):
    """One process."""

    name: str
    role: Role
    region: str
    pid: int  # On its own machine.
    url: str
    machine: int = 0
    # False while a fault holds it down, or its machine is silent; `pid` is then its last.
    running: bool = True
    # The last three are known only for a node that was found through the store. Its `pid` is then 0.
    incarnation: int = 0
    needs_restart: bool = False  # It started before a change that nodes read only as they start.
    has_other_model: bool = False  # Than the published one, so no node of that one speaks to it.

    def as_target(self) -> dict[str, object]:
        """A pod's role is left to its own metrics, so that a change does not start new series."""
        scheme, _, address = self.url.partition("://")
        role = "pod" if self.role in POD_ROLES else self.role
        labels = {"__scheme__": scheme, "instance": self.name, "role": role, "region": self.region}
        return {"targets": [address], "labels": labels}

    @property
    def is_link_emulator(self) -> bool:
        return self.role == "world" and self.name.startswith("wire-")


class ClusterManifest(Struct, frozen=True):
    """`cluster.json`: who is running, where, and the keys to reach them."""

    api_key: str
    dashboard: str
    nodes: list[NodeEntry]
    operator_key: str
    world: str  # The URL of the emulation, which takes fault events. Empty if nothing is emulated.
    supervisors: list[str]  # A URL for each machine.
    stores: list[str]  # Addresses, for `lanternfall node`.
    ca_file: str | None
    fleet: Fleet
    overrides: Overrides = Overrides()

    @property
    def is_emulated(self) -> bool:
        return bool(self.world)

    @property
    def is_supervised(self) -> bool:
        """Whether `up` runs it."""
        return bool(self.supervisors)

    @property
    def tls(self) -> Tls | None:
        return Tls(Path(self.ca_file).parent) if self.ca_file else None

    def write(self, state: Path) -> None:
        write_atomically(state / TARGETS_FILE, msgspec.json.encode([node.as_target() for node in self.nodes]))
        write_atomically(state / MANIFEST_FILE, msgspec.json.format(msgspec.json.encode(self)) + b"\n")


def read_manifest(path: Path) -> ClusterManifest:
    return msgspec.json.decode(path.read_bytes(), type=ClusterManifest)


def read_users_manifest(path: Path) -> ClusterManifest:
    """From a path that the user gave, so whatever is wrong with it is an `InputError`."""
    try:
        return read_manifest(path)
    except FileNotFoundError:
        raise InputError(
            f"no cluster is running: there is no {path}. Start one with `lanternfall up`"
        ) from None
    except (OSError, msgspec.DecodeError) as error:
        raise InputError(f"cluster {path}: {getattr(error, 'strerror', error)}") from None


class BootstrapConfig(Struct):
    """What the store tells a node that starts alone: all that it needs, besides the secret.

    Under `up` the emulated cloud's node writes it, with the addresses of the link emulators. With a store that
    someone else runs, `publish` does, and the layout is bare: nodes dial each other directly.
    """

    layout: Layout
    alphabet: bytes
    # No node serves on older live settings. Except under `up`, its fleet has those very ones.
    serial: int = 0
    text_digest: str = ""
    catalog: Catalog | None = None  # Under `up`: the one that is in force.

    @property
    def model_digest(self) -> str:
        return model_digest(self.layout.fleet, self.alphabet, self.text_digest)


async def keep_published(
    table: Table, bootstrap: BootstrapConfig, catalog: Callable[[], Catalog | None]
) -> None:
    """Keeps it in the store, with the latest catalog. The store may lose every disk, and this with them."""
    written, check_at_s = 0, 0.0
    while True:
        if catalog() not in (None, bootstrap.catalog):
            bootstrap.catalog, written, check_at_s = catalog(), 0, 0.0
        try:
            if time.monotonic() >= check_at_s:
                if not written or (await table.get(BOOTSTRAP_KEY)).revision != written:
                    written = await table.put(BOOTSTRAP_KEY, msgspec.msgpack.encode(bootstrap))
                check_at_s = time.monotonic() + _CHECK_S
            await rest(_POLL_S)
        except StoreAway:
            await rest(_RETRY_S)


def with_checksum(content: bytes, secret: bytes) -> bytes:
    """For a node's copy of what was published. A damaged one, or another cluster's, could outrank the rest."""
    return _CHECKSUM_MARK + hmac.digest(secret, b"copy " + content, "sha256")[:8] + content


def read_copy(path: Path, secret: bytes) -> bytes | None:
    """`None` if it is missing, unreadable, damaged or of another cluster."""
    try:
        saved = read_if_present(path)
    except OSError as error:
        log.warning("could not read %s: %s", path.name, error.strerror)
        return None
    if not (saved and saved.startswith(_CHECKSUM_MARK)):
        return saved
    if with_checksum(content := saved[len(with_checksum(b"", secret)) :], secret) == saved:
        return content
    log.warning("the saved copy %s is damaged or of another cluster, and ignored", path.name)
    return None


def fetch(
    access: "StoreAccess",
    copy: Path,
    *,
    is_pod: bool = False,
    ask_schedulers: Callable[[Table], Awaitable[bytes]] | None = None,
) -> BootstrapConfig:
    """Reads it from the store, allowing time for an election, or else from the copy that was last saved.

    The copy also wins if it is newer, since the store may have been restored from a backup. Thousands of pods
    may start at once, so a pod reads in a way that needs no commit. With no copy and no majority, it may
    `ask_schedulers`.
    """

    obstacle = "no store there answers to this secret"

    async def read(table: Table) -> bytes:
        nonlocal obstacle
        if table.connection.is_up:
            obstacle = "the store answers, but has no majority, and this node has no copy of its fleet"
        with suppress(StoreAway):  # The usual read then finds out why.
            if not is_pod:
                await table.connection.confirm_leader(table.name)
            if content := (await table.get_from_nearest(BOOTSTRAP_KEY)).value:
                return content
        try:
            content = (await table.get(BOOTSTRAP_KEY)).value
        except StoreAway:
            if saved or not ask_schedulers or time.monotonic() < elected_by_s:
                raise
            return await ask_schedulers(table)
        obstacle = "no fleet is published in it"
        return content

    saved = read_copy(copy, access.secret)
    elected_by_s = time.monotonic() + _AWAIT_STORE_S
    within_s = _AWAIT_NEWER_S if saved else _AWAIT_BOOTSTRAP_S
    content = asyncio.run(retry_in_store(access.connection(), read, within_s)) or saved
    if not content:
        raise access.complaint(obstacle)
    bootstrap = decode_bootstrap(content)
    with suppress(InputError):
        kept = decode_bootstrap(saved or b"")
        if kept.serial > bootstrap.serial and not (kept.layout.nodes or bootstrap.layout.nodes):
            return kept
    write_if_room(copy, with_checksum(content, access.secret), durably=True)
    return bootstrap


async def retry_in_store(
    connection: StoreConnection, act: Callable[[Table], Awaitable[T | None]], within_s: float
) -> T | None:
    """Repeats `act` on the control table until it gives something true, or the time is up."""
    try:
        async with connection.kept(), connection.timeout(within_s):
            while True:
                with suppress(StoreAway):
                    if answer := await act(Table(connection, CONTROL_TABLE)):
                        return answer
                await rest(0.1)
    except TimeoutError:
        return None


async def published_regions(store: Store) -> set[str] | None:
    """None if the store does not say."""
    read = asyncio.Future[StoreEntry | None]()
    store.read(BOOTSTRAP_KEY, read.set_result)
    with suppress(InputError):
        if entry := await asyncio.shield(read):
            return set(decode_bootstrap(entry.value).layout.fleet.region_named)
    return None


def decode_bootstrap(content: bytes) -> BootstrapConfig:
    try:
        return msgspec.msgpack.decode(content, type=BootstrapConfig)
    except msgspec.DecodeError as error:
        raise InputError(f"the published fleet is from another release: {error}") from None


@dataclass(frozen=True)
class StoreAccess:
    stores: Sequence[str]
    secret: bytes
    tls: Tls | None
    _relays: Relays = field(default_factory=Relays, init=False, compare=False)

    @property
    def operator_key(self) -> str:
        return key_for("operator", self.secret)

    def connection(self, replicas: int = 1) -> StoreConnection:
        return StoreConnection(self.stores, self.secret, replicas, self.tls, PROBE_S, relays=self._relays)

    def complaint(self, what: str) -> InputError:
        """A closed port is named in place of `what`, since it is why no store has answered."""
        what = closed_port_error(min(self._relays.closed)) if self._relays.closed else what
        return InputError(f"--store {','.join(self.stores)}: {what}")


class Discovery:
    """Finds a cluster's nodes through its store, where no `up` is writing a `cluster.json`.

    Both the fleet and the members are read from any replica, so an operator can still look while the store has no
    majority. A node that the fleet file names and the store does not list is given as not running,
    and so is any scheduler that the store no longer hears.
    """

    def __init__(self, access: StoreAccess, connection: StoreConnection) -> None:
        self._access = access
        self._control, self._members = Table(connection, CONTROL_TABLE), Table(connection, MEMBERS_TABLE)
        self._fleet: Fleet | None = None
        self._model_digest = ""
        self._fleet_revision = self._read_on = 0
        self.records: list[MemberRecord] = []

    async def first_manifest(self, advice: str = "") -> ClusterManifest:
        give_up_s = time.monotonic() + _AWAIT_STORE_S * len(self._access.stores)
        while not (await self._refresh() and self._fleet):
            if time.monotonic() > give_up_s:
                raise self._access.complaint(
                    f"no store there answers to this secret and has a published fleet{advice}"
                )
            await rest(0.05)
        return self._manifest(self._fleet)

    async def manifest(self) -> ClusterManifest:
        """While the store is away, the nodes that it last listed. Whether they answer is for the caller to see."""
        await self._refresh()
        assert self._fleet
        return self._manifest(self._fleet)

    async def _refresh(self) -> bool:
        if self._read_on != (count := self._control.connection.count):
            self._read_on, self._fleet_revision = count, 0  # A store that is restored has lower revisions.
        try:
            if entry := await self._control.get_newer(BOOTSTRAP_KEY, self._fleet_revision):
                bootstrap = decode_bootstrap(entry.value)
                if bootstrap.layout.nodes:
                    raise self._access.complaint("that store belongs to `lanternfall up`; use its --state")
                self._fleet, self._fleet_revision = bootstrap.layout.fleet, entry.revision
                self._model_digest = bootstrap.model_digest
            if records := await read_members(self._members):
                self.records = await with_pods(records, self._access)
        except StoreAway:
            return False
        return True

    def _manifest(self, fleet: Fleet) -> ClusterManifest:
        access, current = self._access, startup_digest(fleet)
        nodes = {
            name: NodeEntry(name, role, region, 0, "", running=False)
            for name, role, region in starting_nodes(fleet)
            if role not in POD_ROLES or not (fleet.controllers or fleet.discovers_engines)  # They name pods.
        }
        for record in self.records:
            member, is_running = record.member, record.state == "joined"
            may_serve = (
                record.state == "expired"
                and member.role == "scheduler"
                and port_owner(member.name) == member.name
            )
            if member.region in fleet.region_named and (is_running or may_serve or member.name in nodes):
                nodes[member.name] = NodeEntry(
                    member.name,
                    member.role,
                    member.region,
                    0,
                    member.url,
                    running=is_running,
                    incarnation=member.incarnation,
                    needs_restart=is_running and member.fleet_digest != current,
                    has_other_model=not models_agree(member.model_digest, self._model_digest),
                )
        stores = [NodeEntry(f"store {each}", "store", "", 0, f"nats://{each}") for each in access.stores]
        return ClusterManifest(
            api_key=key_for("api", access.secret),
            dashboard="",
            nodes=[*nodes.values(), *stores],
            operator_key=access.operator_key,
            world="",
            supervisors=[],
            stores=list(access.stores),
            ca_file=str(access.tls.ca_file) if access.tls else None,
            fleet=fleet,
        )
