"""A node that is catching up talks to its own server, as NATS's system user too, with the same certificates."""

import asyncio
import signal
from dataclasses import replace

import pytest

from lanternfall.cluster.local.up import tls_from
from lanternfall.cluster.manifest import read_manifest
from lanternfall.cluster.store.disk import META_GROUP
from lanternfall.cluster.store.queries import others_have_any
from lanternfall.cluster.store.server import restricted_server
from lanternfall.runtime.store import StoreConnection, Table
from lanternfall.runtime.tls import Tls
from tests.cluster.live import eventually, small_fleet
from tests.cluster.store.test_last_copies import Store
from tests.cluster.store.test_rejoin import stored_at
from tests.cluster.store.test_restricted_servers import sites_in, two_running
from tests.cluster.store.test_store import patiently

pytestmark = pytest.mark.live


async def test_a_store_keeps_its_writes_through_a_restart_of_all_and_a_wipe(start_cluster):
    cluster = start_cluster(small_fleet(regions=1), tls=True)
    store, secret = Store(cluster), (cluster.state / "secret").read_bytes()
    connection = StoreConnection(read_manifest(cluster.path).stores, secret, 3, Tls(cluster.state / "tls"))
    async with connection.kept():
        table = Table(connection, "vault")
        for erased in ((), (1,)):
            value = b"<before %d wipes>" % len(erased)
            await patiently(table.put, "key", value)
            with store.stopped(signal.SIGKILL, 0, 1, 2):
                for node in erased:
                    store.erase(node)
            assert (await patiently(table.get, "key", within_s=120)).value == value
            store.until_all_hold([])
            eventually(lambda value=value: all(value in stored_at(disk, "vault") for disk in store.disks))


async def test_a_deaf_server_hears_of_its_gaps_as_the_system_user(tmp_path):
    tls = tls_from(tmp_path / "tls", [])
    sites = [replace(site, tls=tls) for site in sites_in(tmp_path)]
    async with two_running(sites) as table:
        gone, kept = [await patiently(table.put, "key", b"") for _ in range(2)]
        async with (
            restricted_server(sites[2], can_be_dialled=True, deaf_to={META_GROUP}) as server,
            (connection := server.system_connection()).kept(),
            asyncio.timeout(60),
        ):
            assert await others_have_any(connection, "vault", range(gone, kept + 1))
            assert not await others_have_any(connection, "vault", range(gone, kept))
