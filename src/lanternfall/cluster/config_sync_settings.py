"""Keeps one node's tenants and objectives as they were last published.

The node asks any store replica whether there is anything newer, which costs the store almost nothing. It checks
what it finds against its own fleet, and keeps the old settings if they do not fit. A copy goes to its disk, so a
key that was revoked stays revoked through a restart while the store is away.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from contextlib import suppress
from random import random

import msgspec

from lanternfall.cluster.layout_setup import Setup
from lanternfall.config.fleet import Fleet
from lanternfall.config.fleet_errors import InputError
from lanternfall.config.loader import problems
from lanternfall.config.loader_settings import Settings, SettingsStatus
from lanternfall.protocol.node import Node
from lanternfall.runtime.process_files import read_if_present, write_if_room
from lanternfall.runtime.process_rest import rest
from lanternfall.runtime.store import StoreAway, Table

log = logging.getLogger(__name__)

SETTINGS_KEY = "settings"
_POLL_S = 1.5

# It may raise `InputError`, but only before it has changed anything.
Reconfigure = Callable[[Fleet], Awaitable[None]]


class SettingsFollower:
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
        """Whether these are in force now, and were not before."""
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
