"""Digests and summaries carry only what has changed, and cross a link once for a cell."""

from collections import Counter
from math import inf, nan

import pytest
from msgspec.structs import astuple, replace

from lanternfall.protocol.cells import CellDigest
from lanternfall.protocol.control import KeyChanges, Load, PassedOnSummary, Summary
from lanternfall.protocol.pod_rows import ROW_BYTES, pack_row, unpack_row
from lanternfall.scheduler.cells.subscription import Subscription
from lanternfall.scheduler.cells.tables import TableWriter
from lanternfall.scheduler.state.pods import ClusterState
from lanternfall_lab.emulation.events import Kill, Pause
from tests.scheduler.rig import Rig
from tests.scheduler.test_several_cells import SERVER, messages, scheduler, seen_by

IDLE = Load("pod", 1, True, True, 1, 0, 0.0, 0.0, 0.0, 0.0, 1.0, 0, 0, 0, 0)
BUSY = Load("pod", 1, True, True, 0, 1, 0.031, 2.7, 0.93, 0.61, 1.2, 3, 90_000, 120, 3_000_000, lent_s=0.004)
PODS = 24


def regions(**more):
    """Two regions of two cells, each with three schedulers."""
    rig = Rig(decode=PODS // 2, schedulers=6, cell_pods=6, regions=2, **SERVER, **more)
    rig.run_for(5)
    return rig


def seen(rig, region="r0"):
    return {
        len(seen_by(node)) for node in rig.schedulers() if node.io.me.region == region and node.io.running
    }


def test_a_row_brings_a_load_up_to_date_to_three_digits():
    load, age_s, role = unpack_row(IDLE, bytes(ROW_BYTES) + pack_row(BUSY, 0.125, 2), 1)
    figures = [[each for each in astuple(one) if type(each) in (int, float)] for one in (load, BUSY)]
    assert (figures[0], age_s, role) == (pytest.approx(figures[1], rel=1e-3), 0.125, 2)


@pytest.mark.parametrize("queued_s", [1e9, -1.0, inf, nan])
def test_a_row_that_does_not_fit_or_cannot_be_true_changes_nothing(queued_s):
    assert unpack_row(IDLE, pack_row(replace(BUSY, queued_s=queued_s), 0.0, 2), 0)[0] is IDLE


def test_a_quiet_fleet_sends_only_rows_and_one_summary_for_each_cell_crosses_a_link():
    sent = messages(regions(), 4)
    tables = [each.table for _, _, each in sent if type(each) in (CellDigest, Summary)]
    assert {(each.names, len(each.loads), len(each.rows)) for each in tables} == {(None, 0, 6 * ROW_BYTES)}
    summaries = Counter(to for _, to, each in sent if type(each) is Summary)
    assert summaries == {f"r{region}-scheduler-{cell}": 10 for region in (0, 1) for cell in (0, 1)}


@pytest.mark.parametrize("kind", [CellDigest, Summary, PassedOnSummary])
def test_a_follower_that_misses_a_change_soon_has_it(kind):
    rig = regions()
    rig.tamper = lambda sender, to, message: None if type(message) is kind else message
    for name in ("r0-pod-1", "r1-pod-0", "r1-pod-1"):
        rig.pod(name).open = False
    rig.run_for(0.65)
    rig.tamper = lambda sender, to, message: message
    rig.run_for(1.2)
    closed = {
        name for name, pod in scheduler(rig, 4).fleet_state.pods.items() if pod.up and not pod.load.open
    }
    assert "r0-pod-1" in closed and closed & {"r1-pod-0", "r1-pod-1"}


@pytest.mark.parametrize("fault", [Kill, Pause])
def test_no_follower_loses_sight_of_another_region_with_its_watcher(fault):
    rig = regions()
    rig.faults.strike("r0-scheduler-0", fault(for_s=inf))
    for _ in range(100):
        rig.run_for(0.1)
        assert all(scheduler(rig, number).fleet_state.regions["r1"].pods for number in range(1, 6))
    hearers = {to for _, to, each in messages(rig, 1) if type(each) is Summary and to.startswith("r0")}
    assert hearers == {"r0-scheduler-1", "r0-scheduler-2"}


def test_a_models_pods_are_ranked_at_each_tick_only_while_it_has_requests(monkeypatch):
    rig, ranks, rank = Rig(decode=6, cell_pods=6, **SERVER), [], ClusterState.rank
    monkeypatch.setattr(ClusterState, "rank", lambda *args: ranks.append(rank(*args)))
    rig.run_for(8)
    assert len(ranks) == 10
    for _ in range(80):
        rig.ask(100, 2)
        rig.run_for(0.1)
    assert 39 <= len(ranks) - 10 <= 41


def test_a_restarted_publishers_changes_are_not_applied_to_its_last_runs_table():
    rig = regions()
    follower, io = Subscription(scheduler(rig, 0).io, 0.0), scheduler(rig, 1).io
    follower.followed, pods = io.me.name, scheduler(rig, 1).state_sync.own_pods()
    first = TableWriter(io)
    table = first.write(pods, tells_ages=False)
    assert follower.accepts(io.me.name, first.number, (6, 6), table)
    io.me = replace(io.me, incarnation=io.me.incarnation + 1)
    second = TableWriter(io)
    for _ in range(2):
        table = second.write(pods[::-1], tells_ages=False)
        follower.accepts(io.me.name, second.number, (6, 6), table)
    assert [load.pod for load in follower.table.loads] == second.whole.names


def test_digests_take_keys_for_another_region_only_to_the_schedulers_that_pass_them_on():
    rig = regions()
    publishers = {sender for sender, _, each in messages(rig, 1) if type(each) is Summary}
    for node in rig.schedulers():
        node.state_sync._digests.note_keys(
            [KeyChanges("r0-pod-0", to, b"8 bytes.", b"") for to in ("r0", "r1")]
        )
    told = {
        to: {change.subscribers for change in each.changes}
        for _, to, each in messages(rig, 1)
        if type(each) is CellDigest and each.changes and to.startswith("r0")
    }
    assert told == {name: {"r0", "r1"} if name in publishers else {"r0"} for name in told}
    assert len(told) == 6 and len(told.keys() & publishers) == 2


def test_a_lost_pod_hurries_only_the_summaries_that_show_it():
    rig = Rig(decode=48, schedulers=4, cell_pods=24, regions=2, **SERVER)
    rig.run_for(5)
    rig.faults.strike("r0-pod-0", Kill())
    sent = Counter(sender for sender, _, each in messages(rig, 4) if type(each) is Summary)
    assert sorted(count for name, count in sent.items() if name.startswith("r0")) == [10, 11]


def test_a_region_of_ten_cells_sends_digests_half_as_often():
    rig = Rig(decode=20, schedulers=20, cell_pods=2, **SERVER)
    rig.run_for(3)
    assert sum(type(each) is CellDigest for _, _, each in messages(rig, 4)) == 20 * 9 * 10
