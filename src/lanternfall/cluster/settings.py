"""Changes tenants and SLOs on a running cluster: `publish` writes them to the store, and every node follows it.

A revoked key must stay revoked, so settings carry a serial number and no node ever goes back to older ones, even
through a restart while the store is away. Whoever has newer ones passes them on: the store, a peer, or the disk.
Where a node cannot tell which settings are the newest, it errs towards refusing a key.
"""

import asyncio
import dataclasses
import glob
import hmac
import logging
import secrets
import time
import zlib
from collections.abc import Awaitable, Callable, Sequence
from contextlib import aclosing, suppress
from dataclasses import dataclass, field
from pathlib import Path
from random import random, sample

import msgspec
from msgspec.structs import replace

from lanternfall.api.prompt.tokenizer import load_tokenizer, text_digest
from lanternfall.api.request_log.archive import count_shards
from lanternfall.cluster.admin import AdminClient, Unreachable
from lanternfall.cluster.local.layout import Layout, Setup, with_cluster_key
from lanternfall.cluster.manifest import (
    BOOTSTRAP_KEY,
    BootstrapConfig,
    StoreAccess,
    decode_bootstrap,
    read_copy,
    retry_in_store,
    with_checksum,
)
from lanternfall.config.errors import InputError
from lanternfall.config.fleet import STORE_COUNTS, Fleet
from lanternfall.config.loader import problems
from lanternfall.config.settings import (
    LIVE_KEYS,
    Settings,
    SettingsStatus,
    changed_keys,
    incompatibilities,
    models_agree,
    startup_digest,
)
from lanternfall.protocol.node import Member, Node, StoreEntry, starting_nodes
from lanternfall.protocol.settings import AskSettings, TellSettings
from lanternfall.runtime.members import MemberRecord, read_members
from lanternfall.runtime.node import MEMBERS_TABLE
from lanternfall.runtime.process import rest, sync_directory, write_atomically
from lanternfall.runtime.store import StoreAway, Table

log = logging.getLogger(__name__)

SETTINGS_KEY = "settings"
_MODEL_FILES = "the content of `tokenizer` or `chat_template`"
_MODEL = f"the model, `stores`, and {_MODEL_FILES}"  # A digest does not say which of them differs.
_POLL_S, _REREAD_S, _RETRY_SAVING_S = 1.5, 60.0, 0.25
_ASKED, _MAX_TOLD = 2, 8
_PIECE_BYTES = 30_000  # Any node may send this much over any link.
_ANSWER_S = 0.5
_MAX_HISTORY = 1000
_AWAIT_ELECTION_S, _AWAIT_NODES_S, _AWAIT_BUSY_S = 60.0, 15.0, 600.0

# Applies new settings. It may raise `InputError`, but only before it has done more than revoke keys.
Reconfigure = Callable[[Fleet], Awaitable[None]]


class SerialMark:
    """The highest serial that a node has had, in the name of an empty file, which a full disk can still rename."""

    def __init__(self, copy: Path, setup: Setup) -> None:
        self._cluster = hmac.new(
            setup.secret, b"mark of up" if setup.layout.nodes else b"mark", "sha256"
        ).hexdigest()[:8]
        self._stem = copy.with_name(f".{copy.name}.had-{self._cluster}-")
        marks = copy.parent.glob(f"{glob.escape(self._stem.name)}[0-9]*")
        self.serial = max((int(mark.name.rpartition("-")[2]) for mark in marks), default=0)

    @property
    def path(self) -> Path:
        return Path(f"{self._stem}{self.serial}")

    def copies_ahead(self) -> list[Path]:
        """Those of other nodes in the same folder that have had newer settings, the newest first."""
        marks = self._stem.parent.glob(f".*.had-{self._cluster}-[0-9]*")
        had = [(int(mark.name.rpartition("-")[2]), mark.name[1:].rpartition(".had-")[0]) for mark in marks]
        return [self._stem.with_name(name) for serial, name in sorted(had)[::-1] if serial > self.serial]

    def raise_to(self, serial: int) -> None:
        """Even 0 gets its file, since a full disk may make none later."""
        if serial > self.serial or not (self.serial or self.path.exists()):
            raised = Path(f"{self._stem}{serial}")
            if self.path.exists():
                self.path.rename(raised)
            else:
                raised.touch(0o600)
            self.serial = serial
            sync_directory(raised.parent)


def highest_serial_in(folder: Path) -> int:
    """Of every node's `SerialMark` there."""
    return max(
        (int(mark.name.rpartition("-")[2]) for mark in folder.glob(".*.had-????????-[0-9]*")), default=0
    )


class SettingsFollower:
    """Keeps one node's tenants and objectives as they were last published.

    The node asks any store replica whether there is anything newer, which costs the store almost nothing. A
    scheduler, and any node that the store does not answer, also asks a few peers. It checks what it finds against
    its own fleet, and keeps the old settings if they do not fit. A copy goes to its disk, and back to a store
    that has lost it.
    """

    def __init__(
        self,
        setup: Setup,
        core: Node,
        table: Table,
        reconfigure_api: Reconfigure | None,
        heard_lately: Callable[[], list[str]],
        on_other_model: Callable[[], None],
    ) -> None:
        self._setup, self._core, self._table, self._reconfigure_api = setup, core, table, reconfigure_api
        self._heard_lately, self._on_other_model = heard_lately, on_other_model
        self._copy = setup.directory("settings") / core.io.me.name
        self._mark = SerialMark(self._copy, setup)
        fleet, serial = setup.layout.fleet, 0 if setup.layout.nodes else setup.settings_serial
        self._status = SettingsStatus(serial)
        # The newest that it has taken up, and the last that it found in the store or that follows those.
        self._newest = Settings(serial, "", fleet.tenants, fleet.objectives, setup.config.model_digest)
        self._stored: Settings | None = None
        self._content = msgspec.msgpack.encode(self._newest)
        self._checksum = zlib.crc32(self._content)
        self._pieces: dict[int, bytearray] = {}  # What peers have begun to tell it, by checksum.
        self._saved = b""
        self._seen_revision = self._bootstrap_revision = self._read_on = 0
        self._reread_at_s = self._asked_at_s = 0.0
        self._taking, self._has_changed = asyncio.Lock(), asyncio.Event()
        self._told = asyncio.Queue[bytes](_MAX_TOLD)
        core.handlers |= {AskSettings: self._on_ask, TellSettings: self._on_tell}

    def status(self) -> SettingsStatus:
        return replace(
            self._status,
            is_saved=self._saved == self._content,
            is_busy=self._taking.locked(),
            publication_id=self._newest.history[-1] if self._newest.history else 0,
        )

    async def load_copy(self) -> None:
        if saved := read_copy(self._copy, self._setup.secret):
            await self._take(saved)
            self._saved = saved
        if self._setup.layout.nodes:  # Another fleet may have given this machine's nodes other names.
            copies = (read_copy(copy, self._setup.secret) for copy in self._mark.copies_ahead())
            if newest := next(filter(None, copies), None):
                await self._take(newest)

    async def until_current(self) -> None:
        """Returns at once, unless the node has had newer settings than its disk could keep."""
        if self._newest.serial < self._mark.serial:
            log.warning(
                "serves nobody until the store or another node gives it the settings that its disk lacks. If "
                "they are lost, publish again, or accept older keys: delete %s and restart",
                self._mark.path,
            )
        while self._newest.serial < self._mark.serial:
            self.ask_peers()
            await self.catch_up()
            await self.hear_peers_out()
            await rest(_POLL_S * random())

    async def catch_up(self) -> bool:
        """Returns whether the store answered."""
        connection = self._table.connection.count
        if connection != self._read_on or time.monotonic() > self._reread_at_s:
            # A store that is restored from a backup has lower revisions.
            self._read_on, self._seen_revision, self._bootstrap_revision = connection, 0, 0
            self._reread_at_s = time.monotonic() + _REREAD_S * (1 + random())
        try:
            await self._read_settings()
            if self._setup.layout.nodes and self._setup.outside_stores:
                await self._read_fleet_file()
        except StoreAway:
            return False
        return True

    async def _read_settings(self) -> None:
        entry = await self._table.get_newer(SETTINGS_KEY, self._seen_revision)
        if entry is None and self._seen_revision:
            return
        entry = entry or StoreEntry(b"", 0)
        serial = await self._take(entry.value, is_stored=True) if entry.value else 0
        if serial is not None and serial < self._newest.serial and self._core.io.me.role == "scheduler":
            # Otherwise a node that starts on an empty disk would be given the revoked keys.
            await self._table.put(SETTINGS_KEY, self._content, revision=entry.revision)
        self._seen_revision = entry.revision

    async def _read_fleet_file(self) -> None:
        """A node that was added to `up` outlives it, so `up` may come back with a later file than the node's."""
        entry = await self._table.get_newer(BOOTSTRAP_KEY, self._bootstrap_revision)
        if entry is None:
            return
        self._bootstrap_revision = entry.revision
        try:
            bootstrap = decode_bootstrap(entry.value)
        except InputError:
            return
        async with self._taking:
            if not bootstrap.layout.nodes or bootstrap.serial <= self._setup.settings_serial:
                return  # The serial never falls, so that is its own, or from a backup or a stale replica.
            try:
                self._setup = _with_fleet_file(self._setup, bootstrap)
                await self._apply(self._newest)
            except InputError:
                self._on_other_model()
        copy = self._setup.state / f"{self._core.io.me.name}.invitation"  # What `fetch` falls back on.
        content = with_checksum(entry.value, self._setup.secret)
        try:
            await asyncio.to_thread(write_atomically, copy, content, durably=True)
        except OSError as error:
            log.warning("could not save the fleet: %s", error.strerror)

    def ask_peers(self) -> None:
        """A few that it hears, and a few of its region that it might."""
        core, me = self._core, self._core.io.me
        groups = [self._heard_lately(), core.names_of("scheduler", me.region)]
        if me.role == "scheduler" and not groups[0]:
            groups = [core.names_of("scheduler"), core.names_of("decode", me.region)]
        asked = {name for names in groups for name in sample(names, min(len(names), _ASKED))} - {me.name}
        core.io.broadcast(sorted(asked), self._question())
        if asked:
            self._asked_at_s = time.monotonic()

    async def hear_peers_out(self) -> None:
        """Takes up what peers have answered, once they have had time to."""
        await rest(max(self._asked_at_s + _ANSWER_S - time.monotonic(), 0))
        while not self._told.empty():
            await self._take(self._told.get_nowait())

    async def follow(self) -> None:
        """Neither a silent store nor a slow disk holds up the other ways."""
        is_store_answering = True

        async def follow_store() -> None:
            nonlocal is_store_answering
            while True:
                is_store_answering = await self.catch_up()
                await rest(_POLL_S * (0.5 + random()))

        async def follow_peers() -> None:
            while True:
                if self._core.io.me.role == "scheduler" or not is_store_answering:
                    self.ask_peers()
                await self.hear_peers_out()
                await rest(_POLL_S * (0.2 + random()))

        async with asyncio.TaskGroup() as group:
            for job in follow_store(), follow_peers(), self._keep_saved():
                group.create_task(job)

    async def _keep_saved(self) -> None:
        has_failed = False
        while True:
            self._has_changed.clear()
            if self._content == self._saved:
                await self._has_changed.wait()
                continue
            try:
                await asyncio.to_thread(self._save, self._content, self._newest.serial)
                has_failed = False
            except OSError as error:
                if not has_failed:
                    log.warning("could not save the settings, and will keep trying: %s", error.strerror)
                has_failed = True
                await rest(_RETRY_SAVING_S)

    def _save(self, content: bytes, serial: int) -> None:
        try:
            self._mark.raise_to(serial)
        finally:
            write_atomically(self._copy, with_checksum(content, self._setup.secret), durably=True)
        self._saved = content

    def _question(self, checksum: int = 0, offset: int = 0) -> AskSettings:
        return AskSettings(max(self._newest.serial, self._status.refused_serial), checksum, offset)

    def _on_ask(self, sender: str, ask: AskSettings) -> None:
        if ask.serial < self._newest.serial:
            offset = ask.offset if ask.checksum == self._checksum else 0
            piece = self._content[offset : offset + _PIECE_BYTES]
            self._core.io.send(sender, TellSettings(piece, self._checksum, offset, len(self._content)))
        elif ask.serial > (question := self._question()).serial:  # Its store replica may be a stale one.
            self._core.io.send(sender, question)

    def _on_tell(self, sender: str, tell: TellSettings) -> None:
        """A first piece that it has already makes it ask for the next, in case that was lost."""
        if len(self._pieces) > _MAX_TOLD:
            self._pieces.clear()
        content = self._pieces.setdefault(tell.checksum, bytearray())
        if tell.offset == len(content):
            content += tell.piece
        elif tell.offset:  # Another peer was quicker.
            return
        if len(content) < tell.size_bytes:
            self._core.io.send(sender, self._question(tell.checksum, len(content)))
        else:
            with suppress(asyncio.QueueFull):
                self._told.put_nowait(bytes(self._pieces.pop(tell.checksum)))

    async def _take(self, content: bytes, *, is_stored: bool = False) -> int | None:
        """Applies the settings if they are newer and valid. Returns their serial, if they can be read."""
        serial = None
        try:
            settings = msgspec.msgpack.decode(content, type=Settings)
            serial = settings.serial
            if not is_stored and self._stored and _is_rival(self._stored, settings):
                await self.catch_up()  # The peer may only have been quicker to read it there.
            async with self._taking:
                if bool(settings.basis) != bool(self._setup.layout.nodes):
                    return serial  # Only one of the two is of a cluster that `up` runs.
                if is_stored:
                    self._stored = settings
                newest = max(self._newest, settings, key=lambda each: (each.serial, bool(each.history)))
                if self._stored and _is_rival(self._stored, newest):
                    log.error("two publications are in no known order; only keys of both work until the next")
                    newest = _with_common_keys(newest, self._stored)
                if is_stored:  # A copy may lack a later revocation, which this would outrank.
                    newest = _unless_replaced(newest, self._setup)
                if newest is not self._newest:
                    await self._apply(newest)
                    self._newest = newest
                    self._content = content if newest is settings else msgspec.msgpack.encode(newest)
                    self._checksum = zlib.crc32(self._content)
                    self._has_changed.set()
                self._stored = self._stored and newest
        except (msgspec.DecodeError, InputError) as error:
            log.error("refused the published settings, and kept the old ones: %s", error)
            self._status = SettingsStatus(self._status.serial, serial or 0, str(error))
        return serial

    async def _apply(self, settings: Settings) -> None:
        setup, layout = self._setup, self._setup.layout
        if not (layout.nodes or models_agree(settings.model_digest, setup.config.model_digest)):
            self._on_other_model()
            raise InputError("they are for another model, tokenizer or chat template")
        is_whole = _is_in_force(settings, layout, setup.settings_serial)
        if is_whole and (problem := next(problems(settings.over(layout.fleet)), None)):
            raise InputError(problem)
        fleet = _served_fleet(settings, layout, setup.settings_serial, setup.secret)
        if self._reconfigure_api:
            await self._reconfigure_api(fleet)
        self._core.reconfigure(fleet)
        if is_whole:
            log.info("new settings are in force", extra={"serial": settings.serial})
            self._status = SettingsStatus(settings.serial)


def _with_fleet_file(setup: Setup, bootstrap: BootstrapConfig) -> Setup:
    """Raises `InputError` if it changes more than `publish` could."""
    old, new = setup.layout.fleet, bootstrap.layout.fleet
    _require_same_first_tenant(old, new)
    is_same_model = models_agree(bootstrap.model_digest, setup.config.model_digest)
    _require_only_live_changes(changed_keys(old, new) if is_same_model else [_MODEL_FILES])
    layout = replace(setup.layout, fleet=new)
    return dataclasses.replace(setup, layout=layout, settings_serial=bootstrap.serial)


def _is_rival(stored: Settings, newest: Settings) -> bool:
    """Whether the store's may be the later all the same: it had forgotten the other, and a clock was wrong."""
    is_known = bool(stored.history and newest.history)
    return is_known and stored.serial <= newest.serial and stored.history[-1] not in newest.history


def _with_common_keys(newest: Settings, rival: Settings) -> Settings:
    """Outranks both, and is the same at every node that works it out."""
    keys = {(tenant.name, key) for tenant in rival.tenants for key in tenant.key_sha256}
    first, *others = (
        replace(tenant, key_sha256=tuple(key for key in tenant.key_sha256 if (tenant.name, key) in keys))
        for tenant in newest.tenants
    )
    if rival.tenants[0].has_cluster_key is False or rival.tenants[0].name != first.name:
        first = replace(first, has_cluster_key=False)
    history = (*newest.history, *rival.history)
    return replace(
        newest,
        serial=newest.serial + 1,
        tenants=(first, *others),
        revoked_sha256=newest.revoked_sha256 | rival.revoked_sha256,
        history=_followed_by(zlib.crc32(msgspec.msgpack.encode(history)), history, newest.history[-1]),
    )


def _unless_replaced(settings: Settings, setup: Setup) -> Settings:
    """Other machines cannot see that this one's fleet file has replaced them. So that is passed on as settings."""
    layout, serial = setup.layout, setup.settings_serial
    if len(layout.hosts) < 2 or settings.basis != layout.settings_basis or settings.serial > serial:
        return settings
    keys = _keys_of(_served_fleet(settings, layout, serial, setup.secret))
    revoked = _keys_of(with_cluster_key(layout.fleet, setup.secret)) - keys
    return replace(
        settings,
        serial=serial + 1,
        tenants=_revoking(layout.fleet, revoked, setup.secret).tenants,
        objectives=layout.fleet.objectives,
        revoked_sha256=settings.revoked_sha256 | revoked,
        history=_followed_by(zlib.crc32(b"%d" % serial), settings.history),
    )


def _followed_by(own_id: int, history: Sequence[int], *latest: int) -> tuple[int, ...]:
    """Each id counts once, in its last place."""
    backwards = list(dict.fromkeys(reversed((*history, *latest, own_id))))
    return tuple(reversed(backwards[:_MAX_HISTORY]))


def _is_in_force(settings: Settings, layout: Layout, fleet_serial: int) -> bool:
    """Otherwise `up` has since been given another fleet, or its file has been written again."""
    return settings.basis == layout.settings_basis and settings.serial > fleet_serial


def _served_fleet(settings: Settings, layout: Layout, fleet_serial: int, secret: bytes) -> Fleet:
    """With the cluster's own key. A later fleet file takes the place of the settings, but revives no key."""
    published, fleet = (
        with_cluster_key(each, secret) for each in (settings.over(layout.fleet), layout.fleet)
    )
    if _is_in_force(settings, layout, fleet_serial):
        return published
    revoked = settings.revoked_sha256
    if settings.basis == layout.settings_basis:
        revoked |= _keys_of(fleet) - _keys_of(published)  # 0.2.0 did not list them.
    return _without_keys(fleet, revoked)


def _revoking(fleet: Fleet, revoked: frozenset[str], secret: bytes) -> Fleet:
    """As a fleet file would say it, which does not list the cluster's own key."""
    first, *others = _without_keys(fleet, revoked).tenants
    if revoked & (_keys_of(with_cluster_key(fleet, secret)) - _keys_of(fleet)):
        first = replace(first, has_cluster_key=False)
    return replace(fleet, tenants=(first, *others))


def _without_keys(fleet: Fleet, revoked: frozenset[str]) -> Fleet:
    tenants = (
        replace(tenant, key_sha256=tuple(key for key in tenant.key_sha256 if key not in revoked))
        for tenant in fleet.tenants
    )
    return replace(fleet, tenants=tuple(tenants))


def _keys_of(fleet: Fleet) -> frozenset[str]:
    return frozenset(key for tenant in fleet.tenants for key in tenant.key_sha256)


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

    @property
    def in_force_on(self) -> int:
        return len(self.members) - sum(
            map(len, (self.refusals, self.unconfirmed, self.behind, self.overtaken))
        )


class MayBePublishedError(Exception):
    """A write was sent, so unlike an `InputError` this does not say that nothing has changed."""


def publish(
    fleet: Fleet, access: StoreAccess, *, force: bool = False, check: bool = False, is_under_up: bool = False
) -> Publication:
    """Writes a fleet to the store, if the running cluster can take it, and waits for the nodes to confirm it.

    There are two writes. The bootstrap config has the whole fleet, for nodes that start later. The live settings
    are small, and every running node follows them. Both carry one serial number, and a node keeps the highest
    that it has seen. So a publication that is cut short, or races another, leaves no node on older settings than
    it had.

    With `check`, it only validates. With `force`, it assumes that the listed nodes have stopped.
    """
    alphabet = load_tokenizer(fleet.tokenizer).alphabet.tobytes()
    wanted = BootstrapConfig(Layout(fleet, (), (), (), {}), alphabet, 0, text_digest(fleet))

    has_written = False
    awaited = list[str]()  # The schedulers that should put their settings back.

    async def put(table: Table, key: str, value: bytes, revision: int) -> bool:
        nonlocal has_written
        had_written, has_written = has_written, True  # One that is not answered may still land.
        is_written = bool(await table.put(key, value, revision=revision))
        has_written = had_written or is_written
        return is_written

    async def write(table: Table) -> Publication | None:
        stored_bootstrap, stored_settings = await table.get(BOOTSTRAP_KEY), await table.get(SETTINGS_KEY)
        records = await _read_all_members(Table(table.connection, MEMBERS_TABLE))
        members = [record.member for record in records if record.state == "joined"]
        before = _published(stored_bootstrap.value, force) or wanted
        if is_under_up and not before.layout.nodes:
            return None  # The store has lost it, and `up` will soon put it back.
        is_lost = not (stored_bootstrap.value or stored_settings.value or force)
        awaited[:] = [member.name for member in members if is_lost and member.role == "scheduler"]
        if awaited:
            await table.create()  # They then put their settings back, which say which tenant is first.
            return None
        layout = before.layout if before.layout.nodes else wanted.layout
        old_fleet, old_serial, revoked = before.layout.fleet, before.serial, frozenset[str]()
        history: tuple[int, ...] = ()
        with suppress(msgspec.DecodeError):
            old = msgspec.msgpack.decode(stored_settings.value, type=Settings)
            old_serial, revoked, history = max(old_serial, old.serial), old.revoked_sha256, old.history
            is_in_force = _is_in_force(old, layout, before.serial)
            old_fleet = old.over(old_fleet) if is_in_force else _revoking(old_fleet, revoked, access.secret)
        changes = changed_keys(old_fleet, fleet)
        # The store's may be missing, restored, or of 0.2.0, which says less. The nodes know what they serve.
        digests = [before.model_digest, *(member.model_digest for member in members if not layout.nodes)]
        is_same_model = all(models_agree(each, wanted.model_digest) for each in digests)
        if not (is_same_model or any(incompatibilities(old_fleet, fleet))):
            changes.append(_MODEL_FILES)
        if layout.nodes or not force:
            _require_same_first_tenant(old_fleet, fleet)
        if layout.nodes:
            _require_only_live_changes(changes)
        else:
            shards = _stores_in(stored_bootstrap.value) or await count_shards(table.connection)
            await _require_store_of(fleet.stores, table, shards)
            if not force:
                _require_compatible(old_fleet, wanted, members, is_same_model)
        outdated = [member.name for member in members if member.fleet_digest != startup_digest(fleet)]
        publication = Publication(0, changes, members, sorted(outdated))
        publication.out_of_touch = _schedulers_out_of_touch(old_fleet, records)
        if check:
            return publication
        # The store may have gone back, and a clock may be behind. So the nodes are asked too.
        statuses = await _statuses_of(members, access)
        newest = max([old_serial, *(max(each.serial, each.refused_serial) for each in statuses)])
        history = _followed_by(secrets.randbits(32), history, *(each.publication_id for each in statuses))
        now_ms = await table.connection.ask_time_ms()  # Under `up`, the clock that dates the fleet file.
        if not layout.nodes:
            now_ms = max(now_ms, time.time_ns() // 1_000_000)
        serial = publication.serial = max(newest + 1, now_ms)
        bootstrap = msgspec.msgpack.encode(replace(wanted, serial=serial))
        if not layout.nodes and not await put(table, BOOTSTRAP_KEY, bootstrap, stored_bootstrap.revision):
            return None
        settings = Settings(
            serial,
            layout.settings_basis,
            fleet.tenants,
            fleet.objectives,
            wanted.model_digest,
            history=history,
        )
        if layout.nodes:
            # The file's too, since 0.2.0 did not list those that it removed.
            fleets = (layout.fleet, old_fleet, fleet)
            file_keys, old_keys, keys = (_keys_of(with_cluster_key(each, access.secret)) for each in fleets)
            settings = replace(settings, revoked_sha256=(revoked | file_keys | old_keys) - keys)
        is_written = await put(
            table, SETTINGS_KEY, msgspec.msgpack.encode(settings), stored_settings.revision
        )
        return publication if is_written else None

    async def run() -> Publication:
        publication = await retry_in_store(access.connection(fleet.stores), write, _AWAIT_ELECTION_S)
        if publication is None and awaited:
            raise InputError(f"the store has lost its settings; if {awaited[0]} has stopped, add --force")
        if publication is None:
            raise access.complaint(f"no store of {fleet.stores} nodes there takes writes with this secret")
        if not check:
            await _await_nodes(publication, access)
        return publication

    try:
        return asyncio.run(run())
    except InputError as error:
        if has_written:
            raise MayBePublishedError(
                f"it may be published in part or whole, so publish again: {error}"
            ) from None
        raise


async def _read_all_members(table: Table) -> list[MemberRecord]:
    """Any replica gives the records, and one that is behind must not pass for a cluster that has stopped."""
    names, records = await table.keys(), await read_members(table) or []
    if len(records) < len(names):
        raise StoreAway
    return records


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


def _stores_in(bootstrap: bytes) -> int:
    """Even if the rest of it is no longer a valid fleet. 0 if it does not say."""
    with suppress(msgspec.DecodeError, LookupError, TypeError, ValueError):
        return int(msgspec.msgpack.decode(bootstrap)["layout"]["fleet"]["stores"])
    return 0


def _require_same_first_tenant(old: Fleet, new: Fleet) -> None:
    """Otherwise whoever holds the cluster's own API key would become another tenant, and could read its records."""
    if (name := old.tenants[0].name) != new.tenants[0].name:
        raise InputError(
            f"`tenants` must begin with {name}, since the cluster's own API key is the first tenant's"
        )


def _require_only_live_changes(changes: Sequence[str]) -> None:
    if others := [key if key == _MODEL_FILES else f"`{key}`" for key in changes if key not in LIVE_KEYS]:
        raise InputError(
            f"under `lanternfall up` only tenants and objectives can change, and this changes {', '.join(others)}"
        )


async def _require_store_of(count: int, table: Table, published_count: int = 0) -> None:
    """It is also the number of the request log's shards. So a fleet that 0.2.0 let have too few keeps them."""
    size = await table.connection.ask_size()
    if published_count in STORE_COUNTS and published_count <= (size or 3):
        if count != published_count:
            raise InputError(
                f"`stores` is {count}, but must stay {published_count}, or the request log would be lost"
            )
    elif count != size and (size or count == 1):
        raise InputError(f"`stores` is {count}, but the number of nodes in that store is {size or 'higher'}")


def _require_compatible(
    old: Fleet, wanted: BootstrapConfig, members: Sequence[Member], is_same_model: bool
) -> None:
    """Nodes may have the new fleet already, if the store was restored to one from before it."""
    new, digests = wanted.layout.fleet, (startup_digest(wanted.layout.fleet), wanted.model_digest)
    others = [member for member in members if (member.fleet_digest, member.model_digest) != digests]
    if others and (what := next(incompatibilities(old, new), None if is_same_model else _MODEL)):
        raise InputError(f"{what} cannot change while nodes run, such as {others[0].name}; stop them first")
    for member in members:
        if member.region not in new.region_named:
            raise InputError(f"`regions` leaves out {member.region}, where {member.name} runs; stop it first")


async def _status_of(member: Member, client: AdminClient) -> SettingsStatus | None:
    status: SettingsStatus | None = None
    with suppress(Unreachable, msgspec.DecodeError):
        status = await client.call(member.url, "settings", None, SettingsStatus)
    return status


async def _statuses_of(members: Sequence[Member], access: StoreAccess) -> list[SettingsStatus]:
    async with aclosing(AdminClient(access)) as client:
        statuses = await asyncio.gather(*(_status_of(member, client) for member in members))
    return [status for status in statuses if status]


async def _await_nodes(publication: Publication, access: StoreAccess) -> None:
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
        status, until_s = await _status_of(member, client), give_up_s
        while member.url and not is_settled(status) and time.monotonic() < give_up_s + _AWAIT_BUSY_S:
            if status and status.is_busy:
                until_s = time.monotonic() + _AWAIT_NODES_S
            elif time.monotonic() >= until_s:
                break
            await asyncio.sleep(0.3)
            status = await _status_of(member, client)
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
