"""Talks to a running cluster for an operator: polls its processes, and drains a node.

Any process may be down, which is when an operator most needs to look. So every call has a time limit, and a
missing answer is reported as missing.
"""

import asyncio
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AsyncExitStack, aclosing, asynccontextmanager, suppress
from datetime import UTC, datetime
from itertools import zip_longest
from pathlib import Path
from typing import Any

import aiohttp
import msgspec

from lanternfall.api.observe.stats import RequestStats, StatsQuery, StatsSnapshot
from lanternfall.cluster.admin import AdminClient, Unreachable
from lanternfall.cluster.manifest import (
    ClusterManifest,
    Discovery,
    NodeEntry,
    StoreAccess,
    read_users_manifest,
)
from lanternfall.cluster.store.peers import ask_status
from lanternfall.config.errors import InputError, NotDone
from lanternfall.config.settings import SettingsStatus, startup_digest
from lanternfall.controller.policy import Snapshot
from lanternfall.dashboard.snapshot import Answers, ClusterSnapshot, SnapshotBuilder
from lanternfall.protocol.links import Reading
from lanternfall.protocol.sizing import CLOUD_NODE, Listing
from lanternfall.records.live import RecordsStatus
from lanternfall.records.stand_ins import SETTLING_ROLES
from lanternfall.records.usage import Export, Query, read_time_s

_CONNECT_S, _READ_S = 1.5, 6.0
_EXPORT = aiohttp.ClientTimeout(sock_connect=_CONNECT_S, sock_read=30)
_ELECTION_S, _RETRY_S = 15.0, 0.5  # An export waits out an election in the store.
_STORE_WRITE = aiohttp.ClientTimeout(total=2.0)  # As long as any node waits for one.


Where = Path | StoreAccess  # A cluster is found through its `cluster.json`, or through its store.


async def tries(within_s: float, every_s: float) -> AsyncIterator[None]:
    """Yields at once, and again after each pause, until a try has ended later than `within_s` from now."""
    give_up_s = time.monotonic() + within_s
    yield
    while time.monotonic() <= give_up_s:
        await asyncio.sleep(every_s)
        yield


class Poller:
    """Asks a cluster's processes what they know. No pod is asked: its region's schedulers already hear it."""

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

    def _some_of_each_region(self) -> list[NodeEntry]:
        """Returns up to three schedulers of each, with the regions in turn, since any may be cut off."""
        by_region = defaultdict[str, list[NodeEntry]](list)
        for node in self.schedulers():
            by_region[node.region].append(node)
        turns = list(zip_longest(*by_region.values()))[:3]
        return [node for turn in turns for node in turn if node]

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
        stand_ins = {}  # Otherwise one silent scheduler would hide its region's pods.
        for region in [region for name in answers.silent for region in describes[name]]:
            if (node := self.schedulers(region)[0]).name in answers.snapshots:
                stand_ins[node.name] = node
                describes[node.name].append(region)
        await asyncio.gather(*map(ask, stand_ins.values()))
        return self._snapshot_builder.build(answers)

    def recent_requests(self, containing: str) -> list[RequestStats]:
        return self._snapshot_builder.requests.newest(containing)

    async def pick_request(self, request_id: str) -> dict[str, Any]:
        """Looks it up, and brings its row among the recent requests up to date."""
        record = await self.look_up(request_id)
        self._snapshot_builder.requests.note_record(record)
        return record

    async def look_up(self, request_id: str) -> dict[str, Any]:
        """The record of any tenant's request, from whichever scheduler answers first."""
        unknown = InputError("no accepted request has that id")
        if not (request_id.isascii() and request_id.replace("-", "").replace("_", "").isalnum()):
            raise unknown
        for scheduler in self._some_of_each_region():
            try:
                async with self.session.get(f"{scheduler.url}/v1/requests/{request_id}") as response:
                    if response.status == 404:
                        if b'"request_expired"' in await response.read():
                            raise InputError("records as old as that request's are no longer kept")
                        raise unknown
                    if response.status == 200:
                        return dict(await response.json())
            except (aiohttp.ClientError, OSError):
                continue
        raise NotDone("no scheduler can look it up just now")

    async def usage(self, query: Query) -> Export:
        """Returns every page of the export as one. The first was counted least far."""
        first, *others = [page async for page in self.usage_pages(query)]
        rows = [row for page in (first, *others) for row in page.data]
        corrections = [each for page in (first, *others) for each in page.corrections]
        return Export(
            data=rows, counted_through=first.counted_through, holes=first.holes, corrections=corrections
        )

    async def usage_pages(self, query: Query) -> AsyncIterator[Export]:
        yield (page := await self._usage_page(query))
        while page.next_from:
            query = query._replace(from_s=read_time_s(page.next_from, "next_from"))
            yield (page := await self._usage_page(query))

    async def _usage_page(self, query: Query) -> Export:
        parameters = {"from": _iso_time(query.from_s), "to": _iso_time(query.to_s)}
        parameters |= {} if query.tenant is None else {"tenant": query.tenant}
        async for _ in tries(_ELECTION_S, _RETRY_S):
            is_store_away = False
            for scheduler in self._some_of_each_region():
                with suppress(aiohttp.ClientError, OSError):
                    async with self.session.get(
                        f"{scheduler.url}/v1/usage", params=parameters, timeout=_EXPORT
                    ) as response:
                        if response.status == 200:
                            return msgspec.json.decode(await response.read(), type=Export)
                        is_store_away |= response.status == 503
            if not is_store_away:
                break
        raise NotDone("no scheduler can read the usage totals just now")

    async def tell_emulation(self, name: str, body: bytes) -> None:
        if not self.manifest.is_emulated:
            raise InputError("this cluster's links and cloud are real, so nothing can be broken from here")
        try:
            async with self.session.post(f"{self.manifest.world}/admin/{name}", data=body) as response:
                if response.status != 200:
                    raise InputError((await response.json())["error"])
        except (aiohttp.ClientError, OSError):
            raise NotDone("the emulation does not answer") from None

    async def _is_unwritable(self, store: NodeEntry, answers: Answers) -> bool:
        try:
            async with self.session.get(f"{store.url}/health", timeout=_STORE_WRITE) as response:
                if not response.ok and (health := await response.json()).get("status") == "waiting":
                    answers.waiting_stores[store.name] = health["reason"]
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
            granted = await call(url, "granted", None, dict[str, int])
            answers.granted_bytes |= {(node.name, node.region, to): sent for to, sent in granted.items()}
        elif node.role == "store" and not self.manifest.is_supervised:
            status = await ask_status(url.removeprefix("nats://"), _CONNECT_S)
            if status and not status.server_name:
                answers.waiting_stores[node.name] = status.explanation
            if not (status and status.server_name):
                raise Unreachable(may_have_acted=False)
        elif node.role == "store":
            if await self._is_unwritable(node, answers):
                answers.unwritable_stores.add(node.name)
        elif node.is_link_emulator:
            readings = await call(url, "readings", None, list[Reading])
            answers.readings += readings
        elif node.name == CLOUD_NODE and answers.is_emulated:
            answers.pods_usd = sum((await call(url, "bill", None, dict[str, float])).values())
            answers.at_s = time.time()  # The bill's rate needs the bill's own time.
            answers.listing = await call(url, "listing", None, Listing)
        if node.role in SETTLING_ROLES:
            with suppress(Unreachable):  # A node that is drained for its upgrade may lack this operation.
                answers.records[node.name] = await call(url, "records", None, RecordsStatus)


def _iso_time(at_s: float) -> str:
    return datetime.fromtimestamp(at_s, UTC).isoformat()


async def _first_manifest(discovery: Discovery, access: StoreAccess) -> ClusterManifest:
    """A store node that waits gives no fleet, whatever the secret, but says what it waits for."""
    try:
        return await discovery.first_manifest()
    except InputError as error:
        statuses = await asyncio.gather(*(ask_status(address, _CONNECT_S) for address in access.stores))
        if waits := [
            f"{address} {status.explanation}"
            for address, status in zip(access.stores, statuses, strict=True)
            if status and not status.server_name
        ]:
            raise NotDone("; ".join([str(error), *waits])) from None
        raise


@asynccontextmanager
async def open_poller(where: Where) -> AsyncIterator[Poller]:
    async with AsyncExitStack() as stack:
        if isinstance(where, StoreAccess):
            connection = where.connection()
            await stack.enter_async_context(connection.kept())
            discovery = Discovery(where, connection)
            poller = Poller(where, await _first_manifest(discovery, where), discovery.manifest)
        else:
            path = where

            async def read_manifest() -> ClusterManifest:
                return read_users_manifest(path)

            poller = Poller(where, await read_manifest(), read_manifest)
        yield await stack.enter_async_context(aclosing(poller))
