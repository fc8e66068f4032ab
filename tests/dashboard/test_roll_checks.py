"""`roll` restarts no store node while another is away, and no node while another `roll` runs."""

import asyncio
from contextlib import nullcontext
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

import pytest

from lanternfall.cluster.admin import Unreachable
from lanternfall.cluster.local import reload
from lanternfall.cluster.manifest import NodeEntry
from lanternfall.cluster.store.peers import DiskStatus, PeerStatus
from lanternfall.config.errors import InputError, NotDone
from lanternfall.dashboard import roll

STORES = [f"store-{number}" for number in range(3)]


@pytest.fixture
def stores(monkeypatch):
    async def restart(poller, node, force):
        stores.restarted.append(node.name)
        await asyncio.sleep(0)

    async def takes_writes(poller, node):
        return node.name != stores.hung

    async def call(url, name, claimant, reply_type=None):
        return getattr(stores.lease, name.removeprefix("roll/"))(claimant)

    async def run(force=True):
        return [step async for step in roll.roll(poller, force)]

    nodes = [NodeEntry(name, "store", "here", 0, "") for name in STORES]
    poller = AsyncMock(
        manifest=SimpleNamespace(nodes=nodes, supervisors=["url"]), admin=SimpleNamespace(call=call)
    )
    stores = SimpleNamespace(roll=run, restarted=[], hung="", lease=reload.RollLease())
    stand_ins = {"_restart": restart, "_takes_writes": takes_writes, "_reload": AsyncMock(), "_STORES_S": 0}
    for name, stand_in in (stand_ins | {"_PEERS_S": 0}).items():
        monkeypatch.setattr(roll, name, stand_in)
    return stores


@pytest.mark.parametrize(
    ("force", "error", "restarted"), [(False, InputError, []), (True, NotDone, ["store-2"])]
)
async def test_no_other_store_node_is_restarted_beside_a_hung_one(stores, force, error, restarted):
    stores.hung = "store-2"
    with pytest.raises(error, match="store-2"):
        await stores.roll(force)
    assert stores.restarted == restarted


async def test_a_roll_waits_for_a_store_node_that_is_only_late(stores, monkeypatch):
    answers = iter([False])
    monkeypatch.setattr(roll, "_PEERS_S", 3600)
    monkeypatch.setattr(roll, "_takes_writes", AsyncMock(side_effect=lambda *_: next(answers, True)))
    await stores.roll()
    assert stores.restarted == STORES


async def test_two_rolls_at_once_take_turns(stores):
    await asyncio.gather(stores.roll(), stores.roll())
    assert stores.restarted == STORES * 2


@pytest.mark.parametrize("is_killed", [False, True])
async def test_a_roll_is_refused_unless_the_one_before_it_has_stopped(stores, monkeypatch, is_killed):
    monkeypatch.setattr(reload, "ROLL_LEASE_S", -1 if is_killed else 3600)
    monkeypatch.setattr(roll, "ROLL_LEASE_S", 0.1)
    stores.lease.claim("another")
    with nullcontext() if is_killed else pytest.raises(NotDone, match="under way"):
        await stores.roll()
    assert stores.restarted == STORES * is_killed


@pytest.mark.parametrize(
    ("answer", "is_well"),
    [(False, True), (True, False), (Unreachable(True), False), (Unreachable(False), False)],
)
async def test_a_store_node_that_takes_writes_must_also_have_caught_up(answer, is_well, monkeypatch):
    monkeypatch.setattr(roll, "ask_status", AsyncMock())
    poller = MagicMock(admin=AsyncMock(call=AsyncMock(side_effect=[answer])))
    assert await roll._takes_writes(poller, NodeEntry("store-0", "store", "here", 0, "")) == is_well


@pytest.mark.parametrize(
    ("reads_s", "waits_s", "is_back"), [(0, 20, True), (900, 100, True), (900, 200, False)]
)
async def test_a_store_node_may_take_long_only_to_read_its_disk(monkeypatch, reads_s, waits_s, is_back):
    now_s = 0.0

    async def sleep(for_s):
        nonlocal now_s
        now_s += for_s

    async def ask_status(*_):
        return PeerStatus(DiskStatus.OLD, waits_for=roll.OWN_DISK if now_s < reads_s else "a majority")

    async def has_returned():
        return now_s > reads_s + waits_s

    monkeypatch.setattr(roll, "time", SimpleNamespace(monotonic=lambda: now_s))
    monkeypatch.setattr(roll, "asyncio", SimpleNamespace(sleep=sleep))
    monkeypatch.setattr(roll, "ask_status", ask_status)
    with (
        nullcontext() if is_back else pytest.raises(NotDone, match="not come back, and waits for a majority")
    ):
        await roll._until_store_is_back(has_returned, "store-0", "")
