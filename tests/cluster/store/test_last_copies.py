"""The store keeps what any disk has, and comes back by itself, after faults that once lost writes or stopped it."""

import asyncio
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import urllib.error
import zlib
from collections.abc import AsyncIterator, Iterator, Sequence
from contextlib import asynccontextmanager, contextmanager, suppress
from itertools import chain, permutations, product
from pathlib import Path

import psutil
import pytest
from msgspec.structs import replace

from lanternfall.cluster.manifest import read_manifest
from lanternfall.cluster.store.disk import blocks_in, groups_of
from lanternfall.runtime.archive import LogReader
from lanternfall.runtime.store import StoreAway, StoreConnection, Table, open_stream
from lanternfall_lab.emulation.events import Partition, SetLink
from lanternfall_lab.emulation.live_cluster import Cluster
from tests.cluster.live import eventually, health, named, small_fleet
from tests.cluster.store.test_rejoin import greeting, kill, stored_at
from tests.cluster.store.test_store import leader_of, patiently, strike, table_at
from tools.audit.store.__main__ import audit, has_failed

pytestmark = pytest.mark.live

MARKS = [f"<record {n}>".encode() for n in range(8)]


class Store:
    """A cluster's store nodes, and a stream like the request log's."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.names = cluster, [store.name for store in cluster.nodes("store")]
        self.disks = [cluster.state / "disks" / name for name in self.names]

    @asynccontextmanager
    async def at(self, node: int) -> AsyncIterator[StoreConnection]:
        async with table_at(self.cluster, node) as table:
            yield table.connection

    async def append(self, numbers: Sequence[int], size_bytes: int = 0, node: int = 0) -> None:
        config = {"name": "log", "subjects": ["log.*"], "allow_direct": True, "first_seq": 1}
        async with self.at(node) as connection:
            for n in numbers:
                body = zlib.compress(MARKS[n] + os.urandom(size_bytes), 0)  # So that the mark can be seen.
                while "error" in await patiently(connection.ask, f"log.{n}", body):
                    await patiently(open_stream, connection, config)

    async def leader_of_log(self) -> int:
        async with self.at(0) as connection:
            await patiently(connection.confirm_leader, "log")
            return self.names.index(await leader_of(connection, "log"))

    def log_of(self, node: int) -> str:
        return (self.cluster.state / "logs" / f"{self.names[node]}.log").read_text()

    def until_it_asks_for_a_restore(self, node: int, why: str) -> None:
        eventually(
            lambda: f"to run `lanternfall store restore`, since {why}" in self.log_of(node), within_s=60
        )

    def restore(self, *sources: Path) -> None:
        """Founds a new store on those sources, or else on the nodes' own disks."""
        with self.stopped(signal.SIGKILL, *range(len(self.disks))):
            lost = self.cluster.state / "lost"
            for disk in self.disks:
                shutil.copytree(disk, lost / disk.name)
            for node in range(len(self.disks)):
                self.erase(node)
            options = [f"--from={each}" for each in sources or [lost]]
            command = [sys.executable, "-m", "lanternfall", "store", "restore", f"--state={self.disks[0]}"]
            subprocess.run([*command, *options], check=True, timeout=60)

    async def archived(self) -> set[int]:
        """The records that a reader of the log finds, in the store or in its archive."""
        async with self.at(0) as connection:
            batch = await patiently(LogReader(connection, "log").read_all)
        return {n for n, mark in enumerate(MARKS) if any(mark in each.body for each in batch.messages)}

    def until_kept_aside(self, node: int) -> None:
        """Returns once that node has warned that it keeps messages which the store lacks."""
        log = self.cluster.state / "logs" / f"{self.names[node]}.nats.log"
        eventually(lambda: re.search(r"is kept, since .* of log", log.read_text()), within_s=90)

    async def denied(self, numbers: Sequence[int], node: int = 0) -> list[int]:
        """By the first answer that the store gives about each."""

        async def is_denied(n: int) -> bool:
            query = json.dumps({"last_by_subj": f"log.{n}"}).encode()
            reply = await connection.ask("$JS.API.STREAM.MSG.GET.log", query)
            if "error" in reply and reply["error"].get("code") != 404:
                raise StoreAway
            return "error" in reply

        async with self.at(node) as connection:
            return [n for n in numbers if await patiently(is_denied, n, within_s=120)]

    def until_all_hold(self, numbers: Sequence[int]) -> None:
        def holds(node: int) -> bool:
            content = stored_at(self.disks[node], "log")
            return all(MARKS[n] in content for n in numbers) and greeting(self.cluster, node) == b"INFO"

        eventually(lambda: all(map(holds, range(len(self.disks)))), within_s=120)

    def signal(self, number: int, *nodes: int) -> None:
        for node in nodes:
            os.kill(named(self.cluster, self.names[node]).pid, number)

    async def freeze(self, *nodes: int) -> None:
        self.signal(signal.SIGSTOP, *nodes)
        await asyncio.sleep(0.2)

    def restart(self, *nodes: int) -> None:
        before = [named(self.cluster, self.names[node]) for node in nodes]
        kill(self.cluster, *before)
        eventually(lambda: all(named(self.cluster, each.name).pid != each.pid for each in before))

    @contextmanager
    def stopped(self, how: int, *nodes: int) -> Iterator[None]:
        """After SIGTERM, each has compacted its Raft logs. The supervisor is frozen meanwhile."""
        servers = [psutil.Process(named(self.cluster, self.names[node]).pid) for node in nodes]
        self.cluster.process.send_signal(signal.SIGSTOP)
        try:
            eventually(lambda: psutil.Process(self.cluster.process.pid).status() == psutil.STATUS_STOPPED)
            for server in servers:
                server.send_signal(how)
            eventually(lambda: all(server.status() == psutil.STATUS_ZOMBIE for server in servers))
            yield
        finally:
            self.cluster.process.send_signal(signal.SIGCONT)

    def files(self, node: int) -> list[Path]:
        return blocks_in(self.disks[node] / "jetstream/$G/streams/log")

    def erase(self, node: int) -> None:
        for path in self.disks[node].iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()


def settings_of(disk: Path) -> dict:
    return json.loads((disk / "nats.conf").read_bytes())


def allows_direct_reads(disk: Path) -> bool:
    return "DIRECT" not in json.dumps(settings_of(disk)["authorization"])


@pytest.fixture
def store(start_cluster) -> Store:
    return Store(start_cluster(small_fleet(regions=1)))


async def test_a_vanished_file_of_the_oldest_records_is_copied_again_though_all_restart(store):
    await store.append(range(6), size_bytes=2_000_000)
    store.until_all_hold(range(6))
    with store.stopped(signal.SIGTERM, 0, 1, 2):
        store.files(2)[0].unlink()  # Of equal logs, that node's goes first.
    assert not await store.denied(range(6))
    store.until_all_hold(range(6))


async def test_two_disks_that_are_rolled_back_together_catch_up_from_the_third(store, tmp_path):
    await store.append(range(1))
    store.until_all_hold(range(1))
    await store.freeze(0, 1)
    for node in (0, 1):
        shutil.copytree(store.disks[node], tmp_path / f"backup-{node}")
    store.signal(signal.SIGCONT, 0, 1)
    await store.append(range(1, 6))
    store.until_all_hold(range(6))
    with store.stopped(signal.SIGKILL, 0, 1, 2):
        for node in (0, 1):
            store.erase(node)
            shutil.copytree(tmp_path / f"backup-{node}", store.disks[node], dirs_exist_ok=True)
    assert not await store.denied(range(6))
    store.until_all_hold(range(6))


@pytest.mark.parametrize("third_lags", [False, True], ids=["which runs", "which lags, and restarts too"])
async def test_two_damaged_disks_are_copied_again_from_the_third(store, third_lags):
    await store.append(range(6), size_bytes=2_000_000)
    store.until_all_hold(range(6))
    await store.freeze(*[2] * third_lags)
    async with store.at(0) as connection:
        await patiently(Table(connection, "control").put, "promise", b"<kept>")
    with store.stopped(signal.SIGTERM, 0, 1):
        store.files(0)[0].unlink()
        store.files(1)[0].unlink()
        store.signal(signal.SIGKILL, *[2] * third_lags)
    store.until_all_hold(range(6))
    assert not await store.denied(range(6))
    async with store.at(2) as connection:
        assert (await patiently(Table(connection, "control").get, "promise")).value == b"<kept>"


async def test_a_byte_that_flips_under_a_running_leader_is_copied_again(store):
    await store.append(range(3))
    store.until_all_hold(range(3))
    async with store.at(0) as connection:
        name = await leader_of(connection, "log")
    leader = store.names.index(name)
    await asyncio.sleep(2)
    with store.files(leader)[-1].open("r+b") as file:
        os.pwrite(file.fileno(), b"!", file.read().index(MARKS[1]))
    store.until_all_hold(range(3))
    assert not await store.denied(range(3))


async def leave_a_half_made_copy(store, tmp_path, teacher_is_erased):
    """Returns the records that the copy has. Its teacher is erased or rolled back, and the third disk is empty."""
    await store.append(range(1))
    store.until_all_hold(range(1))
    await store.freeze(2)
    shutil.copytree(store.disks[2], tmp_path / "backup")
    store.signal(signal.SIGCONT, 2)
    await store.append(range(1, 6), size_bytes=2_000_000)
    async with store.at(0) as connection:
        await patiently(Table(connection, "vault").put, "promise", b"<kept>")
    store.until_all_hold(range(6))
    eventually(lambda: b"<kept>" in stored_at(store.disks[0], "vault"))

    with store.stopped(signal.SIGTERM, 0):
        pass
    await store.append(range(6, 7), node=1)
    store.until_all_hold(range(7))
    await store.append(range(7, 8))
    store.until_all_hold(range(8))

    # A learner has a snapshot, and entries after it, but not yet all of the messages before it.
    with store.stopped(signal.SIGKILL, 0, 1, 2):
        store.files(0)[-1].unlink()
        (store.disks[0] / "sealed").write_bytes(b"learning")
        store.erase(1)
        store.erase(2)
        if not teacher_is_erased:
            shutil.copytree(tmp_path / "backup", store.disks[2], dirs_exist_ok=True)
        copied = [n for n, mark in enumerate(MARKS) if mark in stored_at(store.disks[0], "log")]
    assert len(copied) > 1
    copied.append(7)  # Only its Raft log has that one.
    return copied


async def test_nobody_is_answered_until_what_only_a_half_learned_disk_has_is_restored(store, tmp_path):
    copied = await leave_a_half_made_copy(store, tmp_path, teacher_is_erased=True)
    for node in (0, 1):
        store.until_it_asks_for_a_restore(node, "store-0 may have the last copy")
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(store.denied(copied, node=2), 10)  # Longer than an election takes.
    store.restore()
    assert await store.archived() >= set(copied)
    async with store.at(2) as connection:
        assert (await patiently(Table(connection, "vault").get, "promise")).value == b"<kept>"


async def test_a_node_that_was_away_has_caught_up_when_it_opens_its_port(store):
    await store.append(range(1))
    store.until_all_hold(range(1))
    await store.freeze(2)
    await store.append(range(1, 8), size_bytes=2_000_000)
    store.restart(2)
    while True:
        with suppress(OSError):
            if greeting(store.cluster, 2) == b"INFO":
                break
        await asyncio.sleep(0.005)
    await store.freeze(2)
    assert all(mark in stored_at(store.disks[2], "log") for mark in MARKS)


async def test_a_node_that_must_vote_before_it_has_caught_up_answers_no_read_from_its_replica(store):
    async with store.at(1) as connection:
        table = Table(connection, "vault")
        await patiently(table.put, "key", b"<old>")
        eventually(lambda: b"<old>" in stored_at(store.disks[1], "vault"))
    await store.freeze(2)
    store.restart(1)
    eventually(lambda: greeting(store.cluster, 1) == b"old")

    def why() -> str:
        try:
            return str(health(store.cluster, store.names[1]))
        except urllib.error.HTTPError as refusal:
            return json.load(refusal)["reason"]

    absent = read_manifest(store.cluster.path).stores[2]
    eventually(lambda: f"has no answer from {absent}" in why())
    helpers = psutil.Process(named(store.cluster, store.names[0]).pid).children()
    (pacer,) = (each for each in helpers if "pacer.py" in " ".join(each.cmdline()))
    pacer.suspend()  # So that its node answers, but commits nothing.
    with store.stopped(signal.SIGKILL, 2):
        store.erase(2)
    eventually(lambda: greeting(store.cluster, 1) == b"INFO")
    assert "DIRECT" in json.dumps(settings_of(store.disks[1])["cluster"])
    assert not allows_direct_reads(store.disks[1])
    pacer.resume()
    eventually(lambda: allows_direct_reads(store.disks[1]))
    async with store.at(1) as connection:
        assert (await patiently(Table(connection, "vault").get_newer, "key", 0)).value == b"<old>"


async def test_five_nodes_each_have_everything_and_any_two_may_restart(start_cluster):
    store = Store(start_cluster(replace(small_fleet(regions=1), stores=5)))
    for disk in store.disks:
        eventually(lambda disk=disk: len(list(disk.glob("jetstream/$G/streams/records-*"))) == 4)
    store.restart(1, 3)
    eventually(lambda: all(health(store.cluster, name) is not None for name in store.names), within_s=90)


def start_store(disk: Path, secret: Path, nodes: int) -> subprocess.CompletedProcess[str]:
    addresses = ",".join(f"127.0.0.1:{port}" for port in range(1, nodes + 1))
    options = ["--name", "other", "--store", addresses, "--state", disk, "--secret-file", secret]
    command = [Path(sys.executable).with_name("lanternfall"), "store", *options]
    return subprocess.run(command, capture_output=True, text=True, timeout=30)


def test_a_second_process_leaves_a_running_nodes_disk_alone(cluster):
    disk = Store(cluster).disks[0]
    before = (disk / "nats.conf").read_bytes()
    second = start_store(disk, cluster.state / "secret", 3)
    assert (second.returncode, "already running" in second.stderr) == (2, True)
    assert (disk / "nats.conf").read_bytes() == before


def test_a_disk_is_not_opened_for_a_store_of_another_size(cluster):
    refused = start_store(Store(cluster).disks[0], cluster.state / "secret", 1)
    assert (refused.returncode, "a store of 3" in refused.stderr) == (2, True)


async def test_a_leader_that_is_cut_off_denies_no_write_that_its_successor_has_confirmed(start_cluster):
    cluster = start_cluster(small_fleet())
    store = Store(cluster)
    async with store.at(0) as connection:
        await patiently(Table(connection, "control").put, "key", b"old")
        name = await leader_of(connection, "control")
    leader = store.names.index(name)
    async with table_at(cluster, leader) as cut_off, table_at(cluster, leader - 1) as other:
        await patiently(cut_off.get, "key")
        cluster.apply(Partition(regions=(cluster.nodes("store")[leader].region,), for_s=60))
        await patiently(other.put, "key", b"new")
        with pytest.raises(StoreAway):
            await cut_off.get("key")


async def test_nor_does_one_that_loses_its_followers_in_turn(start_cluster):
    """The first one's call for votes makes the second stand at once. Each table's timers give one more try."""
    cluster = start_cluster(small_fleet())
    leader, follower, first_lost = cluster.nodes("store")

    def cut_from_leader(store):
        for source, target in permutations((leader.region, store.region)):
            cluster.apply(SetLink(source=source, target=target, gbps=0))

    async def read_after_a_write(name):
        writes = []
        while not any(write.done() and not write.exception() for write in writes):
            writes.append(asyncio.create_task(Table(other.connection, name).put("key", b"new")))
            await asyncio.sleep(0.1)
        read = Table(cut_off.connection, name).get("key")
        return (await asyncio.gather(read, *writes, return_exceptions=True))[0]

    async with table_at(cluster, 0) as cut_off, table_at(cluster, 1) as other:
        tables = [Table(cut_off.connection, f"table-{n}") for n in range(45)]
        await asyncio.gather(*[patiently(table.put, "key", b"old") for table in tables])
        led = [table for table in tables if await leader_of(cut_off.connection, table.name) == leader.name]
        cut_from_leader(first_lost)
        await asyncio.sleep(4)
        await asyncio.gather(
            *[asyncio.wait_for(table.put("key", b"old"), 0.25) for table in led], return_exceptions=True
        )
        cut_from_leader(follower)
        reads = await asyncio.gather(*[read_after_a_write(table.name) for table in led])
    assert reads and all(isinstance(read, StoreAway) or read.value == b"new" for read in reads)


async def test_a_deposed_leader_with_many_unconfirmed_writes_makes_way_for_a_node_that_waits(start_cluster):
    """NATS takes two seconds to undo each, and until then the two that run cannot commit."""

    async def write_blindly(connection: StoreConnection, count: int) -> None:
        for _ in range(count):
            await patiently(lambda: connection.client.publish("log.0", b""))
            await asyncio.sleep(0.02)

    cluster = start_cluster(small_fleet())
    store = Store(cluster)
    await store.append(range(1))
    store.until_all_hold(range(1))
    async with store.at(0) as connection:
        name = await leader_of(connection, "log")
    deposed = store.names.index(name)
    async with store.at(deposed) as cut_off, store.at(deposed - 1) as other:
        await patiently(cut_off.ask, "log.0", b"")
        cluster.apply(Partition(regions=(cluster.nodes("store")[deposed].region,), for_s=8))
        await write_blindly(cut_off, 80)
        await store.freeze(deposed)
        while "error" in await patiently(other.ask, "log.0", b""):
            await asyncio.sleep(0.1)
        await write_blindly(other, 200)
    await store.append(range(1, 2), node=deposed - 1)
    store.restart(deposed - 2)
    store.signal(signal.SIGCONT, deposed)
    async with asyncio.timeout(75):
        await store.append(range(2, 3), node=deposed - 1)
    assert not await store.denied(range(3), node=deposed - 1)


@pytest.mark.parametrize("nodes", [2, 7])
def test_a_count_of_nodes_that_cannot_work_is_refused_by_name(tmp_path, nodes):
    (secret := tmp_path / "secret").write_text("0123456789abcdef" * 4)
    refused = start_store(tmp_path / "disk", secret, nodes)
    assert (refused.returncode, f"names {nodes} nodes" in refused.stderr) == (2, True)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a node cannot prove that its disk was not rolled back, so it waits",
)
async def test_a_node_with_a_whole_disk_restarts_while_another_is_dead(store):
    await store.freeze(2)
    async with store.at(0) as connection:
        table, is_confirmed = Table(connection, "control"), False
        await patiently(table.put, "before", b"")
        strike(store.cluster, "kill", store.names[1])
        await asyncio.sleep(1)
        with suppress(TimeoutError):
            is_confirmed = await patiently(table.put, "afterwards", b"", within_s=15)
        assert is_confirmed


async def test_a_table_gets_a_copy_on_every_node_though_the_fleet_counts_one_store(store):
    async with store.at(0) as connection:
        connection.replicas = 1
        await patiently(Table(connection, "new").put, "key", b"value")
        info = await patiently(connection.ask, "$JS.API.STREAM.INFO.new", b"")
    assert info["config"]["num_replicas"] == 3


async def make_with_one_copy(store: Store) -> list[psutil.Process]:
    """As 0.2.0 did. It had no keepers, so they are frozen, and returned."""
    store.until_all_hold([])  # A node that has yet to open has no keeper to freeze.
    children = (psutil.Process(named(store.cluster, name).pid).children() for name in store.names)
    programs = {"watchdog.py", "monitor.py", "pacer.py"}  # The other children are forks of the node.
    keepers = [each for each in chain(*children) if not programs & {Path(a).name for a in each.cmdline()}]
    for keeper in keepers:
        keeper.suspend()
    config = json.dumps(
        {"name": "log", "subjects": ["log.*"], "num_replicas": 1, "allow_direct": True}
    ).encode()
    async with store.at(0) as connection, asyncio.timeout(60):
        while "error" in await patiently(connection.ask, "$JS.API.STREAM.CREATE.log", config):
            await asyncio.sleep(0.1)
    return keepers


async def test_the_only_holder_of_a_stream_may_restart_while_the_others_copy_it(store):
    keepers = await make_with_one_copy(store)
    await store.append([0] * 20 + [1], size_bytes=2_000_000)
    (holder,) = (node for node in range(3) if store.files(node))
    for keeper in keepers:
        keeper.resume()
    async with asyncio.timeout(60):
        while not store.files(holder - 1):
            await asyncio.sleep(0.003)
    store.signal(signal.SIGKILL, holder)
    store.until_all_hold(range(2))


@pytest.mark.parametrize("restarted", [(0,), (0, 1, 2)], ids=["its holder", "every node"])
async def test_a_stream_that_was_made_with_one_copy_outlasts_a_restart_and_gets_three(
    store, tmp_path, restarted
):
    keepers = await make_with_one_copy(store)
    await store.append(range(3))
    (holder,) = (node for node in range(3) if store.files(node))
    await store.freeze(holder)
    shutil.copytree(store.disks[holder], tmp_path / "backup")
    store.restart(*((holder + n) % 3 for n in restarted))
    for keeper in keepers:
        with suppress(psutil.NoSuchProcess):
            keeper.resume()
    store.until_all_hold(range(3))
    await store.append(range(3, 4))
    store.until_all_hold(range(4))

    with store.stopped(signal.SIGKILL, holder):
        store.erase(holder)
        shutil.copytree(tmp_path / "backup", store.disks[holder], dirs_exist_ok=True)
    store.until_all_hold(range(4))
    assert not await store.denied(range(4), node=holder)
    assert "this disk is damaged" in (store.cluster.state / "logs" / f"{store.names[holder]}.log").read_text()


def test_nodes_that_restart_together_lose_no_time_to_a_broken_route(store):
    def has_broken() -> bool:
        logs = (store.cluster.state / "logs").glob("store-*.nats.log")
        return any(b"Protocol Violation" in log.read_bytes() for log in logs)

    store.restart(0, 1, 2)
    store.until_all_hold([])
    eventually(lambda: all(map(allows_direct_reads, store.disks)), 120)
    with suppress(AssertionError):
        eventually(has_broken, within_s=10)
    assert not has_broken()


async def test_a_node_that_leads_a_table_but_is_deaf_to_the_list_of_streams_does_not_stop_the_store(
    store, tmp_path
):
    """After ten seconds such a server refuses every read, and so the checks of gaps for which all are waiting."""

    async def put(value: bytes) -> None:
        async with store.at(0) as connection:
            await patiently(Table(connection, "vault").put, "key", value)
        eventually(lambda: all(value in stored_at(disk, "vault") for disk in store.disks))

    await put(b"<old>")
    (group,) = groups_of(store.disks[0], {"vault"})
    parts = list(product((1, 2), (f"jetstream/$SYS/_js_/{group}", "jetstream/$G/streams/vault")))
    await store.freeze(1, 2)
    for node, part in parts:
        shutil.copytree(store.disks[node] / part, tmp_path / str(node) / part)
    store.signal(signal.SIGCONT, 1, 2)
    await put(b"<new>")
    with store.stopped(signal.SIGKILL, 0, 1, 2):
        for node, part in parts:
            shutil.rmtree(store.disks[node] / part)
            shutil.copytree(tmp_path / str(node) / part, store.disks[node] / part)
    logs = [store.cluster.state / "logs" / f"{name}.log" for name in store.names]
    eventually(lambda: all("joining these" in logs[node].read_text() for node in (0, 2)))
    other = psutil.Process(named(store.cluster, store.names[2]).pid)
    for process in (frozen := [other, *other.children()]):
        with suppress(psutil.NoSuchProcess):
            process.suspend()
    await asyncio.sleep(11)
    for process in frozen:
        with suppress(psutil.NoSuchProcess):
            process.resume()
    store.until_all_hold([])
    async with store.at(1) as connection:
        assert (await patiently(Table(connection, "vault").get, "key")).value == b"<new>"


@pytest.mark.parametrize("plan", ["one-disk", "rotting-file"])
def test_a_round_of_the_audit_finds_nothing(plan, tmp_path):
    counts = audit(1, 3, tmp_path, plan, 2)
    assert counts["confirmed"] and counts["reads"] and not has_failed(counts), counts


async def test_no_new_store_is_founded_beside_data_that_was_set_aside(store):
    await store.append(range(3))
    store.until_all_hold(range(3))
    with store.stopped(signal.SIGKILL, 0, 1, 2):
        store.erase(0)
        store.erase(1)
        (store.disks[2] / "jetstream").rename(store.disks[2] / "damaged-1")
    for node in range(3):
        store.until_it_asks_for_a_restore(node, "store-2 may have the last copy")
    assert not any((disk / "jetstream").exists() for disk in store.disks)
    store.restore(store.cluster.state / "lost/store-2/damaged-1")
    assert await store.archived() == {0, 1, 2}
