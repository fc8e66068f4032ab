"""A leader is cut off with writes that it cannot confirm, and comes back with a bad disk."""

import asyncio
import shutil
import signal
import socket
import time
from datetime import UTC, datetime
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from lanternfall.cluster.store import disk, salvage
from lanternfall.cluster.store.monitor import hang_up
from lanternfall.runtime.store import Table
from lanternfall_lab.emulation.events import Partition
from tests.cluster.live import eventually, small_fleet
from tests.cluster.store.test_empty_logs import leader_of_log
from tests.cluster.store.test_last_copies import MARKS, Store
from tests.cluster.store.test_rejoin import greeting, stored_at
from tests.cluster.store.test_replicas import TABLE, write
from tests.cluster.store.test_store import leader_of, patiently
from tests.cluster.store.test_unconfirmed_tails import write_blindly

EXPECTED = "Nats-Expected-Last-Subject-Sequence"
# The revision that the write expected, where the store has the key at 5, and whether it is given back.
SWAPS = {
    "another write has won": (4, False),
    "another write has made the key": (0, False),
    "the store lacks only this write": (5, True),
    "the store lacks the one before it too": (7, True),
}


@pytest.mark.parametrize(("revision", "is_owed"), SWAPS.values(), ids=SWAPS)
async def test_a_swap_that_only_a_log_has_is_given_back_unless_it_has_lost(
    tmp_path, monkeypatch, revision, is_owed
):
    stored = {"seq": 5, "time": datetime.fromtimestamp(time.time() - 1, UTC).isoformat()}
    headers = f"NATS/1.0\r\n{EXPECTED}: {revision}\r\n\r\n".encode()
    swap = disk.Record(9, time.time_ns(), b"log.key", headers, memoryview(b"mine"))
    write(tmp_path, [], TABLE)
    disk.set_aside(tmp_path, "damaged")
    write(tmp_path, [], TABLE)
    monkeypatch.setattr(disk, "groups_in", lambda *_: {tmp_path: "log"})
    monkeypatch.setattr(disk, "logged_writes", lambda *_, **__: [swap])
    ask = AsyncMock(return_value={"message": stored})
    await salvage.give_back(SimpleNamespace(ask=ask), tmp_path, {})
    assert any(call.args[0] == "log.key" for call in ask.call_args_list) == is_owed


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
    deposed = await leader_of_log(store)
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
async def test_a_half_learned_disk_gives_back_what_restored_peers_have_written_over(
    start_cluster, tmp_path, unconfirmed, restarts, within_s
):
    store = Store(start_cluster(small_fleet(regions=1)))
    await store.append(range(1))
    store.until_all_hold(range(1))
    learner = await leader_of_log(store)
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
    eventually(lambda: all(MARKS[3] in stored_at(store.disks[node], "log") for node in teachers), within_s)
    store.until_all_hold(range(4))
    assert not await store.denied(range(4))


@pytest.mark.live
@pytest.mark.parametrize("is_heard", [True, False], ids=["it is heard", "they are vouched for"])
async def test_it_gives_them_back_though_the_restored_peers_have_gone_on_without_it(
    start_cluster, tmp_path, is_heard
):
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
    if is_heard:
        store.restart(0)
    else:
        eventually(lambda: greeting(store.cluster, 1) == greeting(store.cluster, 2) == b"old")
        for node in (1, 2):
            (store.disks[node] / "vouched").touch()
    eventually(lambda: greeting(store.cluster, 1) == greeting(store.cluster, 2) == b"INFO", within_s=120)
    await store.freeze(0)
    await store.append([4] * 20, node=1)
    (group,) = disk.groups_of(store.disks[1], {"log"})
    assert disk.terms_heard_of(store.disks[1])[group] > terms[group]
    store.restart(0)
    store.until_all_hold(range(5))
    assert not await store.denied(range(5))
