"""Gives the fleet to a pod with an empty disk while the store has no majority.

A lone replica may be stale, and lacks whatever was published since the majority was lost. So the pod starts only
once a scheduler has said what it runs on, and takes the newest of all that it is told.
"""

import asyncio
from contextlib import aclosing, suppress
from random import random

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from lanternfall.cluster.admin import AdminClient, Unreachable
from lanternfall.cluster.local.layout import Setup
from lanternfall.cluster.manifest import BOOTSTRAP_KEY, BootstrapConfig, StoreAccess, decode_bootstrap
from lanternfall.runtime.members import read_members
from lanternfall.runtime.node import MEMBERS_TABLE
from lanternfall.runtime.store import Table

_ASKED = 8


class FleetInUse(Struct):
    """A scheduler's answer."""

    bootstrap: bytes  # What it started on. Empty under `up`, whose fleet file no publication changes.
    settings: bytes
    settings_serial: int


def bootstrap_of(setup: Setup) -> bytes:
    """Returns the bootstrap config from which a node that started alone made that setup."""
    if setup.layout.nodes:
        return b""
    layout = replace(setup.layout, hosts=setup.layout.hosts[:-1])
    config = BootstrapConfig(layout, setup.alphabet.tobytes(), setup.settings_serial, setup.text_digest)
    return msgspec.msgpack.encode(config)


class FleetFromSchedulers:
    def __init__(self, access: StoreAccess, region: str) -> None:
        self._access, self._region = access, region
        self.settings = b""  # The newest that any scheduler had in force.

    async def read(self, control: Table) -> bytes:
        """Returns the newest bootstrap config, or nothing if no scheduler answers."""
        stored = await control.get_newer(BOOTSTRAP_KEY, 0)
        records = await read_members(Table(control.connection, MEMBERS_TABLE)) or []
        listed = [each for each in records if each.member.role == "scheduler" and each.state != "left"]
        listed.sort(key=lambda each: (each.member.region != self._region, each.state != "joined", random()))
        answers: list[FleetInUse] = []

        async def ask(url: str) -> None:
            with suppress(Unreachable, msgspec.DecodeError):
                answers.append(await client.call(url, "fleet", None, FleetInUse))

        async with aclosing(AdminClient(self._access)) as client:
            await asyncio.gather(*(ask(each.member.url) for each in listed[:_ASKED]))
        if not answers:
            return b""
        self.settings = max(answers, key=lambda each: each.settings_serial).settings
        known = filter(None, [stored.value if stored else b"", *(each.bootstrap for each in answers)])
        return max(known, key=lambda content: decode_bootstrap(content).serial, default=b"")
