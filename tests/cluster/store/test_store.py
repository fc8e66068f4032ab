"""Leases and membership on real NATS servers, across emulated links."""

import asyncio
import os
import signal
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from types import SimpleNamespace

import pytest

from lanternfall.cluster.manifest import read_manifest
from lanternfall.protocol.lease import Lease
from lanternfall.protocol.node import Member
from lanternfall.runtime.core_store import NatsStore
from lanternfall.runtime.process import rest
from lanternfall.runtime.store import StoreAway, StoreConnection, Table
from lanternfall.runtime.timers import Timers
from lanternfall_lab.emulation.events import Kill, Partition, Wipe
from lanternfall_lab.emulation.live_cluster import Cluster
from tests.cluster.live import eventually, health, named, serves_exactly, small_fleet

pytestmark = pytest.mark.live


@asynccontextmanager
async def table_at(cluster: Cluster, store: int, secret: bytes | None = None) -> AsyncIterator[Table]:
    address = read_manifest(cluster.path).stores[store]
    connection = StoreConnection([address], secret or (cluster.state / "secret").read_bytes(), 3)
    async with connection.kept():
        yield Table(connection, "control")


async def patiently(call, *args, within_s: float = 60, **options):
    async with asyncio.timeout(within_s):
        while True:
            with suppress(StoreAway):
                return await call(*args, **options)
            await rest(0.1)


async def leader_of(connection: StoreConnection, stream: str) -> str:
    """During an election the answer names none, or is an error."""

    async def ask() -> str:
        info = await connection.ask(f"$JS.API.STREAM.INFO.{stream}", b"")
        if not (leader := info.get("cluster", {}).get("leader")):
            raise StoreAway
        return leader

    return await patiently(ask)


async def test_the_store_is_shut_to_another_secret(cluster):
    async with table_at(cluster, 0, b"a guess") as stranger, table_at(cluster, 0) as member:
        await patiently(member.put, "door", b"open")
        with pytest.raises(TimeoutError):
            await patiently(stranger.get, "door", within_s=1)


async def test_a_lease_has_one_holder_and_passes_on_with_a_higher_term(cluster):
    async with table_at(cluster, 0) as near, table_at(cluster, 1) as far:
        timers, leases = [Timers(pytest.fail), Timers(pytest.fail)], []
        for n, table in enumerate((near, far)):
            me, store = Member(f"rival-{n}", "link", "us-east", 1), NatsStore(table)
            port = SimpleNamespace(me=me, store=store, now_s=time.monotonic, call_at=timers[n].call_at)
            leases.append(Lease(port, "a lease/with.odd *characters", term_s=2.0))
            leases[n].start()

        async def holder_among(*rivals: int) -> int:
            async with asyncio.timeout(30):
                while not any(leases[n].held for n in rivals):
                    await asyncio.sleep(0.005)
            (holder,) = (n for n, lease in enumerate(leases) if lease.held)
            return holder

        first = await holder_among(0, 1)
        timers[first].close()
        assert leases[await holder_among(1 - first)].term > leases[first].term
        timers[1 - first].close()


async def test_a_wiped_node_and_a_lagging_one_cannot_outvote_a_confirmed_write(start_cluster):
    cluster = start_cluster(small_fleet(regions=1))
    keeper, wiped, lagging = cluster.nodes("store")
    async with table_at(cluster, 0) as at_keeper, table_at(cluster, 2) as at_lagging:
        await patiently(at_keeper.put, "promise", b"old")
        os.kill(lagging.pid, signal.SIGSTOP)  # And killed before it can read what it missed.
        await patiently(at_keeper.put, "promise", b"new")
        os.kill(keeper.pid, signal.SIGSTOP)
        strike(cluster, "wipe", wiped.name)
        strike(cluster, "kill", lagging.name)
        with pytest.raises(TimeoutError):  # Longer than an election takes.
            await patiently(at_lagging.put, "usurper", b"", within_s=12)
        os.kill(keeper.pid, signal.SIGCONT)
        await patiently(at_lagging.put, "afterwards", b"")
        assert (await patiently(at_lagging.get, "promise")).value == b"new"


def strike(cluster: Cluster, act: str, name: str) -> None:
    """Events pick their own victims, so this goes to the supervisor."""
    cluster._call(
        read_manifest(cluster.path).supervisors[0], "fault", {"act": act, "names": [name], "for_s": 0}
    )


def test_a_cut_off_region_is_dropped_by_the_rest_but_forgets_nobody_and_returns(start_cluster):
    cluster = start_cluster(small_fleet())
    everyone = eventually(lambda: health(cluster, "us-west-pod-0")["members"] == 11 and 11)
    cluster.apply(Partition(regions=("us-west",), for_s=35))
    healed_at_s = time.monotonic() + 35
    eventually(lambda: health(cluster, "us-east-pod-0")["members"] == everyone - 3, within_s=35)
    while time.monotonic() < healed_at_s or health(cluster, "us-east-pod-0")["members"] < everyone:
        assert health(cluster, "us-west-pod-0")["members"] == everyone
        assert health(cluster, "us-east-pod-0")["members"] >= everyone - 3
        assert time.monotonic() < healed_at_s + 45
        time.sleep(0.2)
    assert serves_exactly(cluster, named(cluster, "us-west-scheduler-0").url)


def test_nodes_restart_and_serve_with_no_store_and_nobody_expires_when_it_returns_empty(start_cluster):
    cluster = start_cluster(small_fleet(regions=1))
    disks, scheduler = cluster.state / "disks", cluster.nodes("scheduler")[0]
    eventually(lambda: b"pod-0" in (disks / scheduler.name / "members.json").read_bytes())
    eventually(lambda: b"scheduler-0" in (disks / "us-east-pod-0" / "members.json").read_bytes())
    everyone = eventually(lambda: health(cluster, "controller-0")["members"] == 4 and 4)
    cluster.apply(Wipe(role="store", count=3, for_s=12))
    cluster.apply(Kill(role="decode"))
    cluster.apply(Kill(role="scheduler"))
    eventually(lambda: named(cluster, scheduler.name).pid != scheduler.pid)
    eventually(lambda: serves_exactly(cluster, scheduler.url))
    assert not any(store.running for store in cluster.nodes("store"))

    eventually(lambda: health(cluster, "controller-0")["store"])
    returned_at_s = time.monotonic()
    while time.monotonic() < returned_at_s + 17:
        assert health(cluster, "controller-0")["members"] == everyone
        time.sleep(0.2)
