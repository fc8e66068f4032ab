"""Three schedulers in virtual time that follow a table of tenants, and an operator who calls them over HTTP."""

import asyncio
from contextlib import suppress
from itertools import count
from types import SimpleNamespace

import msgspec
from msgspec.structs import replace

from lanternfall.cluster.admin import Unreachable
from lanternfall.cluster.tenants.client import TenantClient
from lanternfall.cluster.tenants.copy import DiskCopy
from lanternfall.cluster.tenants.edits import Action, Edit
from lanternfall.cluster.tenants.follower import TenantFollower
from lanternfall.cluster.tenants.service import TenantService
from lanternfall.config.fleet import Fleet, Region
from lanternfall.config.tenants import identified, key_digest
from lanternfall.protocol.node import StoreEntry
from lanternfall.runtime.store import StoreAway
from lanternfall.runtime.tls import key_for
from lanternfall_lab.fuzz.api.world import STORE, TENANTS, World

OPERATOR_KEY = key_for("operator", b"secret")
REGION = Region(name="here", cloud="any", prefill_pods=0, decode_pods=1, schedulers=3)
FLEET = Fleet(name="tenants", regions=(REGION,), stores=1, controllers=0, tenants=TENANTS)


def edit(action, name, *keys, **settings):
    return Edit(Action(action), name, frozenset(key_digest(key.encode()) for key in keys), settings)


class Stored:
    def __init__(self):
        self.entries = {}
        self.connection = SimpleNamespace(count=1)
        self.revisions = count(1)
        self.reads = 0  # Of entries, by those who follow the table.

    def restore(self, entries, *, renumbered=True):
        """`store restore` numbers the entries anew. A disk that is copied back does not."""
        if renumbered:
            entries = {name: StoreEntry(entry.value, next(self.revisions)) for name, entry in entries.items()}
        else:
            self.revisions = count(max([0, *(entry.revision for entry in entries.values())]) + 1)
        self.entries = dict(entries)
        self.connection.count += 1


class _Table:
    def __init__(self, world, name):
        self._world, self._name, self._stored = world, name, world.stored
        self.connection = world.stored.connection

    async def _travel(self):
        await asyncio.sleep(self._world.rng.uniform(0.001, 0.02))
        if self._world.is_store_away or not self._world.can_reach(self._name, STORE):
            await asyncio.sleep(0.5)
            raise StoreAway

    async def get(self, key):
        await self._travel()
        return self._stored.entries.get(key, StoreEntry(b"", 0))

    async def get_newer(self, key, revision):
        return entry if (entry := await self.get(key)).revision > revision else None

    async def is_empty(self):
        await self._travel()
        return not self._stored.entries

    async def read_after(self, revision):
        await self._travel()
        newer = [entry for entry in self._stored.entries.values() if entry.revision > revision]
        entries = sorted(newer, key=lambda entry: entry.revision)[:100]
        self._stored.reads += len(entries)
        return entries

    async def put(self, key, value, *, revision):
        if (await self.get(key)).revision != revision:
            return 0
        entry = self._stored.entries[key] = StoreEntry(value, next(self._stored.revisions))
        await self._travel()
        return entry.revision


class _Publications:
    """Follows the world's last publication, as far as the store can be reached."""

    def __init__(self, world, core, table):
        self._world, self._core, self._table = world, core, table
        self._take(world.saved_publications.get(core.io.me.name, (FLEET.tenants, ())))

    def _take(self, publication):
        tenants, self.former_tenants = self._world.saved_publications[self._core.io.me.name] = publication
        self._core.tenants.set_fleet(replace(FLEET, tenants=tenants))

    async def catch_up(self):
        with suppress(StoreAway):
            await self._table.get("settings")
            self._take(self._world.publication)

    async def follow(self):
        while True:
            await self.catch_up()
            await asyncio.sleep(1.5)


class TenantWorld(World):
    def __init__(self, folder, seed=0):
        super().__init__(seed, FLEET)
        self.folder, self.stored, self.is_store_away = folder, Stored(), False
        self.hidden = set()  # The schedulers that the operator cannot reach.
        self.publication, self.saved_publications = (FLEET.tenants, ()), {}
        self.before_call = lambda url, name: None

    def publish_tenants(self, *tenants):
        self.publication = identified(tenants, *self.publication)

    def copy_of(self, name):
        (self.folder / name).mkdir(exist_ok=True)
        return DiskCopy(self.folder / name / "copy.sqlite", b"secret")

    async def _serve(self, host, server):
        core = host.node
        table = _Table(self, host.me.name)
        follower = TenantFollower(core, core.tenants, table, self.copy_of(host.me.name))
        publications = _Publications(self, core, table)
        TenantService(core, core.tenants, follower, publications).offer_on(server.offer)
        await follower.until_current()
        await super()._serve(host, server)
        await asyncio.gather(follower.follow(), publications.follow())

    def operator(self):
        async def call(url, name, body=None, reply_type=object, takes_s=0.0):
            self.before_call(url, name)
            if url in self.hidden:
                raise Unreachable(may_have_acted=False)
            exchange = self.call(url, f"POST /admin/{name}", {}, msgspec.to_builtins(body), OPERATOR_KEY)
            with suppress(TimeoutError):
                line = await asyncio.wait_for(exchange.lines.get(), 2 + takes_s)
                if line is not None and exchange.status == 200:
                    return msgspec.json.decode(line, type=reply_type)
            raise Unreachable(may_have_acted=True)

        return TenantClient(SimpleNamespace(call=call), {name: name for name in self.schedulers})

    async def make(self, *edits):
        client = self.operator()
        assert len([name async for name in client.edit(edits)]) == len(edits)
        return client.confirmation

    async def takes(self, scheduler, key):
        """`None` if it does not serve."""
        exchange = self.call(scheduler, "GET /v1/models", {}, key=key)
        await exchange.json()
        return {200: True, 401: False, 0: None}[exchange.status]

    async def takers(self, key):
        return [await self.takes(name, key) for name in self.schedulers]
