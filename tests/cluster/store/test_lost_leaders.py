"""A leader is cut off with writes that it cannot confirm, and comes back with a bad disk."""

import asyncio
import shutil
import signal
import socket

import pytest

from lanternfall.cluster.store import disk
from lanternfall.cluster.store.monitor import hang_up
from lanternfall.runtime.store import Table
from lanternfall_lab.emulation.events import Partition
from tests.cluster.live import eventually, small_fleet
from tests.cluster.store.test_last_copies import MARKS, Store
from tests.cluster.store.test_rejoin import greeting
from tests.cluster.store.test_store import leader_of, patiently
from tests.cluster.store.test_unconfirmed_tails import write_blindly

EXPECTED = "Nats-Expected-Last-Subject-Sequence"


@pytest.mark.live
async def test_its_swap_does_not_replace_the_one_that_its_successor_confirmed(start_cluster):
    store = Store(cluster := start_cluster(small_fleet()))
    async with store.at(0) as connection:
        revision = await patiently(Table(connection, "vault").put, "key", b"first")
        name = await leader_of(connection, "vault")
    deposed = store.names.index(name)
    async with store.at(deposed) as cut_off, store.at(deposed - 1) as other:
        table = Table(other, "vault")
        await patiently(Table(cut_off, "vault").put, "filler", b"")
        cluster.apply(Partition(regions=(cluster.nodes("store")[deposed].region,), for_s=12))
        await asyncio.sleep(0.5)
        for _ in range(200):
            await cut_off.client.publish("vault.filler", b"")
        await patiently(lambda: table.put("key", b"confirmed", revision=revision))
        await cut_off.client.publish("vault.key", b"unconfirmed", headers={EXPECTED: str(revision)})
        await asyncio.sleep(0.5)
        with store.stopped(signal.SIGKILL, deposed):
            disk.damage_note(root := store.disks[deposed]).touch()
        eventually(lambda: not disk.damage_note(root).exists() and disk.is_sealed(root), within_s=120)
        assert (await patiently(table.get, "key")).value == b"confirmed"


@pytest.mark.live
async def test_it_drops_them_at_once_though_its_disk_has_lost_the_list_of_streams(start_cluster):
    store = Store(cluster := start_cluster(small_fleet()))
    await store.append(range(1))
    store.until_all_hold(range(1))
    deposed = await store.leader_of_log()
    async with store.at(deposed) as cut_off, store.at(deposed - 1) as other:
        await patiently(cut_off.ask, "log.0", b"")
        cluster.apply(Partition(regions=(cluster.nodes("store")[deposed].region,), for_s=10))
        await write_blindly(cut_off, 150)
        with store.stopped(signal.SIGKILL, deposed):
            shutil.rmtree(store.disks[deposed] / "jetstream/$SYS/_js_" / disk.META_GROUP)
            while "error" in await patiently(other.ask, "log.0", b""):
                await asyncio.sleep(0.1)
            await write_blindly(other, 200)
    await store.append(range(1, 2), node=deposed - 1)
    log = cluster.state / "logs" / f"{store.names[deposed]}.log"
    eventually(lambda: "dropping writes that were never confirmed" in log.read_text(), within_s=60)
    store.until_all_hold(range(2))


def check_that_it_keeps(store: Store, node: int, numbers: range) -> None:
    """The node warns that it has set those records aside, and a restore would find them."""
    store.until_kept_aside(node)
    kept = b"".join(
        path.read_bytes() for path in store.disks[node].glob("half-learned-*/$G/streams/log/*/*.blk")
    )
    assert all(MARKS[n] in kept for n in numbers)


def test_hanging_up_after_a_long_answer_raises_nothing():
    async def answer_at_length() -> None:
        (_, writer), (reader, caller) = [
            await asyncio.open_connection(sock=end) for end in socket.socketpair()
        ]
        writer.write(bytes(2**22))
        writer.close()
        await reader.read()
        await writer.wait_closed()
        hang_up(writer)
        caller.close()

    with asyncio.Runner(loop_factory=asyncio.SelectorEventLoop) as runner:
        runner.run(answer_at_length())


@pytest.mark.live
@pytest.mark.parametrize(
    ("unconfirmed", "restarts", "within_s"),
    [
        pytest.param(0, 0, 120, id="a short tail"),
        pytest.param(30, 0, 120, id="a long tail"),
        pytest.param(0, 2, 35, id="terms that are used again"),
    ],
)
async def test_a_half_learned_disk_keeps_what_peers_that_were_rolled_back_have_written_over(
    start_cluster, tmp_path, unconfirmed, restarts, within_s
):
    store = Store(start_cluster(small_fleet(regions=1)))
    await store.append(range(1))
    store.until_all_hold(range(1))
    learner = await store.leader_of_log()
    teachers = sorted({0, 1, 2} - {learner})
    for node in teachers:
        await store.freeze(node)
        shutil.copytree(store.disks[node], tmp_path / f"backup-{node}")
        store.signal(signal.SIGCONT, node)
    for _ in range(restarts):  # Each begins a new term in every group.
        store.restart(0, 1, 2)
        store.until_all_hold(range(1))
    await store.append(range(1, 4))
    store.until_all_hold(range(4))
    async with store.at(learner) as connection:
        await patiently(connection.ask, "log.0", b"")
        await store.freeze(*teachers)
        await write_blindly(connection, unconfirmed)
    with store.stopped(signal.SIGKILL, 0, 1, 2):
        (store.disks[learner] / "sealed").write_bytes(b"learning")
        for node in teachers:
            store.erase(node)
            shutil.copytree(tmp_path / f"backup-{node}", store.disks[node], dirs_exist_ok=True)
    eventually(lambda: disk.leftovers(store.disks[learner]), within_s)
    store.until_all_hold(range(1))
    assert not await store.denied(range(1))
    check_that_it_keeps(store, learner, range(4))


@pytest.mark.live
async def test_it_keeps_them_though_those_peers_have_gone_on_without_it(start_cluster, tmp_path):
    """Their logs are then longer than its own, and would have had the same terms."""
    store = Store(start_cluster(small_fleet(regions=1)))
    await store.append(range(1))
    store.until_all_hold(range(1))
    await store.freeze(1, 2)
    for node in (1, 2):
        shutil.copytree(store.disks[node], tmp_path / f"backup-{node}")
    store.signal(signal.SIGCONT, 1, 2)
    store.restart(0, 1, 2)
    await store.append(range(1, 4))
    store.until_all_hold(range(4))
    terms = {group: each.term for group, each in disk.read_positions(store.disks[0], {}).items()}
    await store.freeze(0)
    with store.stopped(signal.SIGKILL, 1, 2):
        (store.disks[0] / "sealed").write_bytes(b"learning")
        for node in (1, 2):
            store.erase(node)
            shutil.copytree(tmp_path / f"backup-{node}", store.disks[node], dirs_exist_ok=True)
    store.restart(0)
    eventually(lambda: greeting(store.cluster, 1) == greeting(store.cluster, 2) == b"INFO", within_s=120)
    await store.freeze(0)
    await store.append([4] * 20, node=1)
    (group,) = disk.groups_of(store.disks[1], {"log"})
    assert disk.terms_heard_of(store.disks[1])[group] > terms[group]
    store.restart(0)
    store.until_all_hold([0, 4])
    assert not await store.denied([0, 4])
    check_that_it_keeps(store, 0, range(4))
