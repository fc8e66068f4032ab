"""Finds a cluster's nodes through its store, where no `up` is writing a `cluster.json`.

Both the fleet and the members are read from any replica, so an operator can still look while the store has no
majority. A node that the fleet file names and the store does not list is given as not running.
"""

import asyncio
import time
from collections.abc import Sequence
from dataclasses import dataclass

from lanternfall.cluster.manifest_invitation import BOOTSTRAP_KEY, decode_bootstrap
from lanternfall.cluster.manifest_roster import ClusterManifest, NodeEntry
from lanternfall.config.fleet import Fleet
from lanternfall.config.fleet_errors import InputError
from lanternfall.config.loader_settings import startup_digest
from lanternfall.protocol.node import POD_ROLES, starting_nodes
from lanternfall.runtime.membership import MemberRecord, read_members
from lanternfall.runtime.node import CONTROL_TABLE, MEMBERS_TABLE
from lanternfall.runtime.process_rest import rest
from lanternfall.runtime.store import StoreAway, StoreConnection, Table
from lanternfall.runtime.tls import Tls
from lanternfall.runtime.tls_keys import key_for

_AWAIT_STORE_S = 5.0


@dataclass(frozen=True)
class StoreAccess:
    stores: Sequence[str]
    secret: bytes
    tls: Tls | None

    @property
    def operator_key(self) -> str:
        return key_for("operator", self.secret)

    def connection(self, replicas: int = 1) -> StoreConnection:
        return StoreConnection(self.stores, self.secret, replicas, self.tls)

    def complaint(self, what: str) -> InputError:
        return InputError(f"--store {','.join(self.stores)}: {what}")


class Discovery:
    def __init__(self, access: StoreAccess, connection: StoreConnection) -> None:
        self._access = access
        self._control, self._members = Table(connection, CONTROL_TABLE), Table(connection, MEMBERS_TABLE)
        self._fleet: Fleet | None = None
        self._fleet_revision = 0
        self._records: list[MemberRecord] = []

    async def first_manifest(self) -> ClusterManifest:
        give_up_s = time.monotonic() + _AWAIT_STORE_S * len(self._access.stores)
        while not (await self._refresh() and self._fleet):
            if time.monotonic() > give_up_s:
                raise self._access.complaint(
                    "no store there answers to this secret and has a published fleet"
                )
            await rest(0.05)
        return self._manifest(self._fleet)

    async def manifest(self) -> ClusterManifest:
        """While the store is away, the nodes that it last listed. Whether they answer is for the caller to see."""
        await self._refresh()
        assert self._fleet
        return self._manifest(self._fleet)

    async def _refresh(self) -> bool:
        try:
            if entry := await self._control.get_newer(BOOTSTRAP_KEY, self._fleet_revision):
                layout = decode_bootstrap(entry.value).layout
                if layout.nodes:
                    raise self._access.complaint("that store belongs to `lanternfall up`; use its --state")
                self._fleet, self._fleet_revision = layout.fleet, entry.revision
            self._records = await read_members(self._members) or self._records
        except StoreAway:
            return False
        return True

    def _manifest(self, fleet: Fleet) -> ClusterManifest:
        access, current = self._access, startup_digest(fleet)
        nodes = {
            name: NodeEntry(name, role, region, 0, "", running=False)
            for name, role, region in starting_nodes(fleet)
            if role not in POD_ROLES or not fleet.controllers  # A controller names its own pods.
        }
        for record in self._records:
            member, is_running = record.member, record.state == "joined"
            if member.region in fleet.region_named and (is_running or member.name in nodes):
                nodes[member.name] = NodeEntry(
                    member.name,
                    member.role,
                    member.region,
                    0,
                    member.url,
                    running=is_running,
                    incarnation=member.incarnation,
                    needs_restart=is_running and member.fleet_digest != current,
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


async def store_greets(url: str, within_s: float) -> bool:
    """A NATS server speaks first, so one that is frozen or waiting to join is told from one that runs."""
    host, _, port = url.removeprefix("nats://").rpartition(":")
    try:
        async with asyncio.timeout(within_s):
            reader, writer = await asyncio.open_connection(host, port)
            try:
                return await reader.readexactly(4) == b"INFO"
            finally:
                writer.close()
    except (OSError, asyncio.IncompleteReadError):
        return False
