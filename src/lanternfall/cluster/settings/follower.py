"""Keeps a node on the newest published tenants, objectives and models."""

import asyncio
import logging
import time
import zlib
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from random import random, sample

import msgspec
from msgspec.structs import replace

from lanternfall.cluster.local.layout import Setup, with_cluster_key
from lanternfall.cluster.manifest import read_copy, with_checksum
from lanternfall.cluster.settings.copies import SerialMark
from lanternfall.cluster.settings.order import (
    SETTINGS_KEY,
    is_rival,
    is_unknown_to,
    moves_cluster_key,
    newer_of,
    with_common_keys,
    without_cluster_key,
)
from lanternfall.config.catalog import Catalog, redefined_models
from lanternfall.config.errors import InputError
from lanternfall.config.fleet import Fleet
from lanternfall.config.loader import problems
from lanternfall.config.settings import OF_ANOTHER_MODEL, Settings, SettingsStatus, models_agree
from lanternfall.config.tenants import Tenant
from lanternfall.protocol.node import POD_ROLES, Node, StoreEntry
from lanternfall.protocol.settings import AskSettings, TellSettings
from lanternfall.runtime.process import rest, rest_in_step, write_atomically
from lanternfall.runtime.store import StoreAway, Table
from lanternfall.scheduler.scheduler import Scheduler

log = logging.getLogger(__name__)

_POLL_S, _REREAD_S, _RETRY_SAVING_S = 1.5, 60.0, 0.25
_ASKED, _MAX_TOLD = 2, 8
_PIECE_BYTES = 30_000  # Any node may send this much over any link.
_ANSWER_S = 0.5

# Applies new settings. It may raise `InputError`, but only before it has done more than revoke keys.
Reconfigure = Callable[[Fleet], Awaitable[None]]


class SettingsFollower:
    """Keeps one node's tenants, objectives and models as they were last published.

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
        registrar: Callable[[], str] = str,
        is_served: Callable[[str], bool] = lambda model_digest: False,
        may_have_rival: Callable[[list[str]], bool] = lambda models: False,
    ) -> None:
        self._is_served, self._may_have_rival = is_served, may_have_rival
        # Whether a model is in use that was published with no knowledge of this node's.
        self._is_overtaken: Callable[[], bool] = bool
        self._registrar = registrar
        self._setup, self._core, self._table, self._reconfigure_api = setup, core, table, reconfigure_api
        self._heard_lately, self._on_other_model = heard_lately, on_other_model
        self._copy = setup.directory("settings") / core.io.me.name
        self._mark = SerialMark(self._copy, setup)
        fleet = setup.layout.fleet
        # Under `up` the fleet is the file, whose keys may have been revoked, so any publication goes before it.
        serial = 0 if setup.layout.nodes else setup.settings_serial
        self._status = SettingsStatus(serial)
        if isinstance(core, Scheduler):
            core.tenants.serial = serial
        self._newest = Settings(serial, "", fleet.tenants, fleet.objectives, setup.config.model_digest)
        self._stored: Settings | None = None  # The last that it found in the store, or a successor of those.
        self._followed: Settings | None = None  # The last publication that it took up, before a restart too.
        self._set_content(msgspec.msgpack.encode(self._newest))
        self._checks_keys = core.io.me.role not in POD_ROLES or reconfigure_api is not None
        self._pieces: dict[int, bytearray] = {}  # What peers have begun to tell it, by checksum.
        self._saved = b""
        self._seen_revision = self._read_on = 0
        self._reread_at_s = self._asked_at_s = 0.0
        self._taking, self._has_changed = asyncio.Lock(), asyncio.Event()
        self._told = asyncio.Queue[bytes](_MAX_TOLD)
        core.handlers |= {AskSettings: self._on_ask, TellSettings: self._on_tell}

    def _set_content(self, content: bytes) -> None:
        """Notes the newest settings as they are encoded, and what peers that ask for them will be told."""
        self._content = for_pods = content
        if len(content) > _PIECE_BYTES:
            brief = replace(
                self._newest,
                tenants=(),
                revoked_sha256=frozenset(),
                history=(),
                former_tenants=(),
                removed_sha256=frozenset(),
            )
            for_pods = msgspec.msgpack.encode(brief)
        # Each with its checksum, by whether the asker checks keys.
        self._answers = {True: (content, zlib.crc32(content)), False: (for_pods, zlib.crc32(for_pods))}

    def status(self) -> SettingsStatus:
        return replace(
            self._status,
            is_saved=self._saved == self._content,
            is_busy=self._taking.locked(),
            publication_id=self._newest.history[-1] if self._newest.history else 0,
        )

    @property
    def catalog(self) -> Catalog | None:
        return self._newest.catalog

    @property
    def former_tenants(self) -> tuple[Tenant, ...]:
        return self._newest.former_tenants

    def content(self) -> bytes:
        """The settings in force, as they were published."""
        return self._content

    def hear(self, content: bytes) -> None:
        """Queues settings that a peer or `publish` has sent. They are dropped if too many are waiting."""
        with suppress(asyncio.QueueFull):
            self._told.put_nowait(content)

    async def load_copy(self) -> None:
        if saved := read_copy(self._copy, self._setup.secret):
            await self._take(saved)
            self._saved = saved
        if self._setup.published:
            await self._take(self._setup.published)

    async def until_current(self) -> None:
        """Returns at once, unless the node knows of newer settings than it has."""
        least_serial = max(self._mark.serial, self._setup.settings_serial)
        if self._newest.serial < self._mark.serial:
            log.warning(
                "serves nobody until the store or another node gives it the settings that its disk lacks. If "
                "they are lost, publish again, or accept older keys: delete %s and restart",
                self._mark.path,
            )
        while self._newest.serial < least_serial:
            self.ask_peers()
            await self.catch_up()
            await self.hear_peers_out()
            await rest(_POLL_S * random())

    async def catch_up(self) -> bool:
        """Returns whether the store answered."""
        connection = self._table.connection.count
        if connection != self._read_on or time.monotonic() > self._reread_at_s:
            # A store that is restored from a backup has lower revisions.
            self._read_on, self._seen_revision = connection, 0
            self._reread_at_s = time.monotonic() + _REREAD_S * (1 + random())
        try:
            await self._read_settings()
        except StoreAway:
            return False
        return True

    async def _read_settings(self) -> None:
        entry = await self._table.get_newer(SETTINGS_KEY, self._seen_revision)
        if entry is None and self._seen_revision:
            return
        entry = entry or StoreEntry(b"", 0)
        serial = await self._take(entry.value, is_stored=True) if entry.value else 0
        if self._core.io.me.role == "scheduler" and self._knows_better(serial, entry.value):
            # Otherwise a node that starts on an empty disk would be given the revoked keys.
            await self._table.put(SETTINGS_KEY, self._content, revision=entry.revision)
        self._seen_revision = entry.revision

    def _knows_better(self, serial: int | None, stored: bytes) -> bool:
        """A copy that has outlived a restore shows that no later publication was lost."""
        if stored and serial == self._newest.serial and self._newest.history and not self._newest.is_restored:
            return msgspec.msgpack.decode(stored, type=Settings).is_restored
        return serial is not None and serial < self._newest.serial

    def ask_peers(self) -> None:
        """A pod asks its registrar.

        Any other node asks a few that it hears, and a few of its region that it might.
        """
        core, me = self._core, self._core.io.me
        registrar = self._registrar()
        groups = [[registrar]] if registrar else [self._heard_lately(), core.names_of("scheduler", me.region)]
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

        async def pause(least: float) -> None:
            """A pod that checks no keys is in no hurry, and shares the wake-up of its other housekeeping."""
            await (rest(_POLL_S * (least + random())) if self._checks_keys else rest_in_step(_POLL_S * 4 / 3))

        async def follow_store() -> None:
            nonlocal is_store_answering
            while True:
                is_store_answering = await self.catch_up()
                if self._is_overtaken():
                    self._on_other_model()
                await pause(0.5)

        async def follow_peers() -> None:
            while True:
                if self._core.io.me.role == "scheduler" or not is_store_answering:
                    self.ask_peers()
                await self.hear_peers_out()
                await pause(0.2)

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
        return AskSettings(
            max(self._newest.serial, self._status.refused_serial), checksum, offset, self._checks_keys
        )

    def _on_ask(self, sender: str, ask: AskSettings) -> None:
        if ask.serial < self._newest.serial:
            content, checksum = self._answers[ask.checks_keys]
            offset = ask.offset if ask.checksum == checksum else 0
            if self._newest.tenants or not ask.checks_keys:
                piece = content[offset : offset + _PIECE_BYTES]
                self._core.io.send(sender, TellSettings(piece, checksum, offset, len(content)))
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
            self.hear(bytes(self._pieces.pop(tell.checksum)))

    async def _take(self, content: bytes, *, is_stored: bool = False) -> int | None:
        """Applies the settings if they are newer and valid. Returns their serial, if they can be read."""
        serial = None
        try:
            settings = msgspec.msgpack.decode(content, type=Settings)
            if self._checks_keys and not settings.tenants:
                return None  # A pod of this name left them on the disk.
            serial = settings.serial
            if not is_stored and self._stored and is_rival(self._stored, settings):
                await self.catch_up()  # The peer may only have been quicker to read it there.
            async with self._taking:
                if bool(settings.basis) != bool(self._setup.layout.nodes):
                    return serial  # Only one of the two is of a cluster that `up` runs.
                if is_stored:
                    self._stored = settings
                newest = self._in_force_after(settings)
                if newest is not self._newest:
                    await self._apply(newest)
                    self._newest = newest
                    self._set_content(content if newest is settings else msgspec.msgpack.encode(newest))
                    self._has_changed.set()
                    if not is_stored:  # The store may lack these, so the next poll reads what it has.
                        self._seen_revision = 0
                self._stored = self._stored and newest
                self._followed = newest if newest.history else newer_of(self._followed or settings, settings)
        except (msgspec.DecodeError, InputError) as error:
            log.error("refused the published settings, and kept the old ones: %s", error)
            self._status = SettingsStatus(self._status.serial, serial or 0, str(error))
        return serial

    def _in_force_after(self, heard: Settings) -> Settings:
        """Which settings should be in force, now that the node has heard of these."""
        newest = self._newest if heard.serial < self._setup.settings_serial else newer_of(self._newest, heard)
        if self._stored and is_rival(self._stored, newest):
            log.error("two publications are in no known order; only keys of both work until the next")
            return with_common_keys(newest, self._stored)
        if self._followed and moves_cluster_key(self._followed, newest):
            log.error(
                "a publication knew nothing of the first tenant; the cluster's key fails until the next"
            )
            return without_cluster_key(newest, self._followed)
        return newest

    async def _apply(self, settings: Settings) -> None:
        setup = self._setup
        redefined = redefined_models(self._core.config.fleet, settings.over(setup.layout.fleet))
        is_apart = not models_agree(settings.model_digest, setup.config.model_digest)
        if redefined or is_apart:
            # Nothing could check it against this node, and its own nodes will never speak to this one.
            # A pod that has heard no publication since it started does not know which one it follows.
            cannot_tell = settings.history and not (self._newest.history or setup.layout.nodes)
            if not (cannot_tell or is_unknown_to(settings, self._newest)):
                self._on_other_model()
            elif is_apart:
                self._is_overtaken = partial(self._is_served, settings.model_digest)
            else:
                self._is_overtaken = partial(self._may_have_rival, redefined)
            raise InputError(OF_ANOTHER_MODEL)
        if problem := next(problems(settings.over(setup.layout.fleet)), None):
            raise InputError(problem)
        fleet = with_cluster_key(settings.over(setup.layout.fleet), setup.secret)
        if isinstance(self._core, Scheduler):  # Its tenants change before anything else can run.
            self._core.tenants.serial = settings.serial
        if self._reconfigure_api:
            await self._reconfigure_api(fleet)
        self._core.reconfigure(fleet)
        self._is_overtaken = bool
        log.info("new settings are in force", extra={"serial": settings.serial})
        self._status = SettingsStatus(settings.serial)
