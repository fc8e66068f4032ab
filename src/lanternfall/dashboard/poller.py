"""Asks a cluster's processes what they know. No pod is asked: its region's schedulers already hear it."""

import asyncio
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AsyncExitStack, aclosing, asynccontextmanager
from pathlib import Path
from typing import Any

import aiohttp
import msgspec

from lanternfall.api.stats import StatsQuery, StatsSnapshot
from lanternfall.cluster.admin import AdminClient, Unreachable
from lanternfall.cluster.manifest import Discovery, StoreAccess, store_greets
from lanternfall.cluster.manifest_roster import ClusterManifest, NodeEntry, read_users_manifest
from lanternfall.config.fleet_errors import InputError
from lanternfall.config.loader_settings import SettingsStatus, startup_digest
from lanternfall.controller.policy_state import Snapshot
from lanternfall.dashboard.snapshot import Answers, ClusterSnapshot, SnapshotBuilder
from lanternfall.protocol.control_messages_cloud import CLOUD_NODE, Listing, Reading

_CONNECT_S, _READ_S = 1.5, 6.0
_STORE_WRITE = aiohttp.ClientTimeout(total=2.0)  # As long as any node waits for one.


Where = Path | StoreAccess  # A cluster is found through its `cluster.json`, or through its store.


class NoAnswer(Exception):
    """Its text is for the operator."""


class Poller:
    def __init__(
        self, where: Where, manifest: ClusterManifest, read_manifest: Callable[[], Awaitable[ClusterManifest]]
    ) -> None:
        self.where, self.manifest, self._read_manifest = where, manifest, read_manifest
        self.admin, self._snapshot_builder = AdminClient(self.manifest), SnapshotBuilder(self.manifest.fleet)
        tls = self.manifest.tls
        self.session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=tls.dialling if tls else True, limit=0),
            headers={"Authorization": f"Bearer {self.manifest.operator_key}"},
            timeout=aiohttp.ClientTimeout(sock_connect=_CONNECT_S, sock_read=_READ_S),
        )
        self._silent: set[str] = set()

    async def aclose(self) -> None:
        await asyncio.gather(self.admin.aclose(), self.session.close())

    def schedulers(self, region: str | None = None) -> list[NodeEntry]:
        """The likeliest to answer first, and of those the nearest."""
        fleet = self.manifest.fleet

        def rank(node: NodeEntry) -> tuple[bool, float]:
            is_doubtful = not node.running or node.name in self._silent
            return is_doubtful, fleet.rtt_s(region or node.region, node.region)

        return sorted(
            (node for node in self.manifest.nodes if node.role == "scheduler" and node.url), key=rank
        )

    async def refresh_manifest(self) -> None:
        before, self.manifest = self.manifest, await self._read_manifest()
        if startup_digest(self.manifest.fleet) != startup_digest(before.fleet):
            self._snapshot_builder = SnapshotBuilder(self.manifest.fleet)

    async def snapshot(self) -> ClusterSnapshot:
        await self.refresh_manifest()
        answers = Answers(time.time(), self.manifest.nodes, is_emulated=self.manifest.is_emulated)
        describes = defaultdict[str, list[str]](list)
        for region in self.manifest.fleet.region_named:
            for scheduler in self.schedulers(region)[:1]:
                describes[scheduler.name].append(region)

        async def ask(node: NodeEntry) -> None:
            try:
                await self._ask(node, describes[node.name], answers)
            except (Unreachable, msgspec.DecodeError):
                answers.silent.add(node.name)

        await asyncio.gather(*(ask(node) for node in answers.nodes if node.running))
        self._silent = answers.silent
        return self._snapshot_builder.paint(answers)

    async def look_up(self, request_id: str) -> dict[str, Any]:
        """Any tenant's. Any scheduler can say."""
        unknown = InputError("no accepted request has that id")
        if not (request_id.isascii() and request_id.replace("-", "").replace("_", "").isalnum()):
            raise unknown
        for scheduler in self.schedulers()[:3]:
            try:
                async with self.session.get(f"{scheduler.url}/v1/requests/{request_id}") as response:
                    if response.status == 404:
                        raise unknown
                    if response.status == 200:
                        return dict(await response.json())
            except (aiohttp.ClientError, OSError):
                continue
        raise NoAnswer("no scheduler can say just now")

    async def tell_world(self, name: str, body: bytes) -> None:
        if not self.manifest.is_emulated:
            raise InputError("this cluster's links and cloud are real, so nothing can be broken from here")
        try:
            async with self.session.post(f"{self.manifest.world}/admin/{name}", data=body) as response:
                if response.status != 200:
                    raise InputError((await response.json())["error"])
        except (aiohttp.ClientError, OSError):
            raise NoAnswer("the emulated world does not answer") from None

    async def _is_unwritable(self, store: NodeEntry) -> bool:
        try:
            async with self.session.get(f"{store.url}/health", timeout=_STORE_WRITE) as response:
                return not response.ok
        except TimeoutError:
            return True
        except (aiohttp.ClientError, OSError):
            raise Unreachable(may_have_acted=False) from None

    async def _ask(self, node: NodeEntry, regions: list[str], answers: Answers) -> None:
        call, url = self.admin.call, node.url
        if node.role == "scheduler":
            answers.snapshots[node.name] = await call(url, "glance", StatsQuery(regions), StatsSnapshot)
            answers.settings[node.name] = await call(url, "settings", None, SettingsStatus)
        elif node.role == "controller":
            snapshot = await call(url, "snapshot", None, Snapshot | None)
            answers.controller = snapshot or answers.controller
            if snapshot and not answers.is_emulated:
                answers.listing = await call(url, "listing", None, Listing | None)
        elif node.role == "link":
            await call(url, "settings")  # Nothing else would show that a standby has gone.
        elif node.role == "store" and not self.manifest.is_supervised:
            if not await store_greets(url, _CONNECT_S):
                raise Unreachable(may_have_acted=False)
        elif node.role == "store":
            if await self._is_unwritable(node):
                answers.unwritable_stores.add(node.name)
        elif node.is_wire:
            readings = await call(url, "readings", None, list[Reading])
            answers.readings += readings
        elif node.name == CLOUD_NODE and answers.is_emulated:
            answers.pods_usd = sum((await call(url, "bill", None, dict[str, float])).values())
            answers.at_s = time.time()  # The bill's rate needs the bill's own time.
            answers.listing = await call(url, "listing", None, Listing)


@asynccontextmanager
async def open_watch(where: Where) -> AsyncIterator[Poller]:
    async with AsyncExitStack() as stack:
        if isinstance(where, StoreAccess):
            connection = where.connection()
            await stack.enter_async_context(connection.kept())
            discovery = Discovery(where, connection)
            poller = Poller(where, await discovery.first_manifest(), discovery.manifest)
        else:
            path = where

            async def read_manifest() -> ClusterManifest:
                return read_users_manifest(path)

            poller = Poller(where, await read_manifest(), read_manifest)
        yield await stack.enter_async_context(aclosing(poller))
