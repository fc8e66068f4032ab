"""Plays a large fleet's cold start, and then the restart of each store node, against a real store.

    python -m lanternfall_lab.studies.node_census.store_load [SERVERS [PROCESSES]]

Each played node uses the store through the product's own code, on connections of its own. It has no core and no
peers, so a pod counts as registered once it knows a running scheduler of its cell. Thousands share a process,
where real ones have a machine each, so the times are upper bounds.
"""

import asyncio
import logging
import sys
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from random import Random
from types import SimpleNamespace
from typing import cast

import psutil
import uvloop
from msgspec.structs import replace

from lanternfall.cluster.manifest import BOOTSTRAP_KEY, StoreAccess, read_manifest, retry_in_store
from lanternfall.config.fleet import Fleet
from lanternfall.protocol.cells import cell_of
from lanternfall.protocol.node import POD_ROLES, Member, scheduler_names, starting_nodes
from lanternfall.runtime.member_list import MemberList
from lanternfall.runtime.members import Membership, read_named
from lanternfall.runtime.node import MEMBERS_TABLE
from lanternfall.runtime.process import allow_many_files
from lanternfall.runtime.registry.registration import Registration
from lanternfall.runtime.registry.visits import StoreVisits
from lanternfall.runtime.store import Table
from lanternfall_lab.emulation.live_cluster import Cluster
from lanternfall_lab.studies.node_census import fleet_of

_STORES = 3
_STARTING_AT_ONCE = 50  # In each process. More would time out waiting for its CPU, and not for the store.
_IDLE_S = 20.0


def _played_fleet(servers: int) -> Fleet:
    """Its regions have other names, so that the real cluster's nodes pass its members over."""
    fleet = fleet_of(servers, 6)
    return replace(
        fleet,
        controllers=0,
        regions=tuple(replace(each, name=f"played-{each.name}") for each in fleet.regions),
    )


def _members(fleet: Fleet) -> list[Member]:
    return [
        Member(
            name,
            role,
            region,
            time.time_ns() // 1000,
            model_digest=96 * "0",
            cell=cell_of(fleet, region, name),
        )
        for name, role, region in starting_nodes(fleet)
    ]


class _Played:
    def __init__(self, me: Member, access: StoreAccess, on_poll: Callable[[], None] = lambda: None) -> None:
        self.connection = access.connection(_STORES)
        self.member_list = MemberList(me, (), lambda member: 0.0)
        self.membership = Membership(me, Table(self.connection, MEMBERS_TABLE), self.member_list, on_poll)

    async def follow(self) -> None:
        await asyncio.gather(self.connection.keep(), self.membership.follow(), self.membership.beat())


async def _start_pod(me: Member, fleet: Fleet, access: StoreAccess, turn: asyncio.Semaphore) -> None:
    async def read_incarnation(control: Table) -> bool:
        await read_named(
            Table(control.connection, MEMBERS_TABLE), [me.name, *scheduler_names(fleet, me.region)[:2]]
        )
        return True

    def on_poll() -> None:
        if any(each.role == "scheduler" for each in pod.member_list.members.values()):
            registered.set()

    async with turn:
        await asyncio.gather(
            retry_in_store(access.connection(), lambda control: control.get_from_nearest(BOOTSTRAP_KEY), 600),
            retry_in_store(access.connection(), read_incarnation, 600),
        )
    registered = asyncio.Event()
    pod = _Played(me, access, on_poll)
    seeking = cast(Registration, SimpleNamespace(in_touch=False, registrar=""))
    visiting = asyncio.create_task(
        StoreVisits(me, fleet, seeking, pod.membership, pod.connection.kept, Random()).run()
    )
    await registered.wait()
    visiting.cancel()
    await asyncio.wait([visiting])


def _start_pods(servers: int, access: StoreAccess, share: slice) -> float:
    """Returns the CPU time that playing them took."""

    async def start() -> None:
        turn = asyncio.Semaphore(_STARTING_AT_ONCE)
        pods = [member for member in _members(fleet) if member.role in POD_ROLES]
        await asyncio.gather(*(_start_pod(pod, fleet, access, turn) for pod in pods[share]))

    fleet = _played_fleet(servers)
    uvloop.run(start())
    return time.process_time()


async def _play(cluster: Cluster, servers: int, processes: int) -> None:
    def store_cpu_s() -> float:
        return sum(sum(psutil.Process(node.pid).cpu_times()[:2]) for node in cluster.nodes("store"))

    async def until_all_listed() -> None:
        while not all(
            each.membership.in_touch and names <= each.member_list.members.keys() for each in nodes
        ):
            await asyncio.sleep(0.2)

    access = StoreAccess(read_manifest(cluster.path).stores, (cluster.state / "secret").read_bytes(), None)
    spread = [
        StoreAccess([*access.stores[n:], *access.stores[:n]], access.secret, None) for n in range(_STORES)
    ]
    members = [member for member in _members(_played_fleet(servers)) if member.role not in POD_ROLES]
    names = {member.name for member in members}
    nodes = [_Played(member, spread[n % _STORES]) for n, member in enumerate(members)]
    started_s = time.monotonic()
    cpu_s = store_cpu_s()
    following = [asyncio.create_task(node.follow()) for node in nodes]
    with ProcessPoolExecutor(processes, get_context("spawn")) as pool:
        shares = [
            pool.submit(_start_pods, servers, spread[n % _STORES], slice(n, None, processes))
            for n in range(processes)
        ]
        await until_all_listed()
        print(f"{len(nodes)} other nodes listed each other after {time.monotonic() - started_s:.1f} s")
        playing_s = sum(await asyncio.gather(*map(asyncio.wrap_future, shares)))
    print(f"{servers} pods had found a scheduler after {time.monotonic() - started_s:.1f} s")
    print(f"That took the store {store_cpu_s() - cpu_s:.1f} CPU s, and the played pods {playing_s:.1f}")
    cpu_s = store_cpu_s()
    await asyncio.sleep(_IDLE_S)
    print(f"The store then took {(store_cpu_s() - cpu_s) / _IDLE_S:.2f} cores")
    for store in cluster.nodes("store"):
        changes = sum(node.member_list.changes for node in nodes)
        started_s = lost_s = time.monotonic()
        psutil.Process(store.pid).kill()
        while time.monotonic() < lost_s + 2 * _IDLE_S:
            await asyncio.sleep(0.05)
            if not all(node.connection.is_up and node.membership.in_touch for node in nodes):
                lost_s = time.monotonic()
        changes = sum(node.member_list.changes for node in nodes) - changes
        print(
            f"{store.name} killed: all in touch after {lost_s - started_s:.1f} s; {changes} changes of list"
        )
    for task in following:
        task.cancel()


def _main(servers: str = "8640", processes: str = "3") -> None:
    allow_many_files()
    logging.disable(logging.WARNING)
    host = fleet_of(1, 1)
    region = replace(host.regions[0], decode_pods=1, min_decode_pods=0)
    with Cluster.start(replace(host, regions=(region,), stores=_STORES)) as cluster:
        uvloop.run(_play(cluster, int(servers), int(processes)))


if __name__ == "__main__":
    _main(*sys.argv[1:])
