"""Summaries that come late, or that disagree a little, must not make a cell ask for many more of them."""

from math import inf
from random import Random

import msgspec
import pytest

from lanternfall.protocol.control import PodTable, Summary
from lanternfall.scheduler.cells.subscription import Subscription
from lanternfall_lab.emulation.events import Pause
from lanternfall_lab.fuzz.slow_links import breaches_on_a_slow_link
from tests.scheduler.rig import Rig
from tests.scheduler.test_several_cells import SERVER, scheduler

CELLS, SCHEDULERS = 2, 12
USUAL_PER_S = CELLS * 2.5


class SlowLink(Rig):
    """Summaries from r1 wait their turn on a link that carries `bytes_per_s` of them."""

    bytes_per_s = inf
    free_s = 0.0
    summaries = sent_bytes = 0

    def __init__(self):
        super().__init__(decode=48, schedulers=SCHEDULERS, cell_pods=24, regions=2, rtt_ms=100, **SERVER)
        self.run_for(6)
        self.summaries = self.sent_bytes = 0

    def send(self, sender, to, message):
        if type(message) is not Summary or sender.me.region != "r1":
            return super().send(sender, to, message)
        size_bytes, clock = len(msgspec.msgpack.encode(message)), self.cluster.clock
        self.summaries += 1
        self.sent_bytes += size_bytes
        self.free_s = max(self.free_s, clock.now_s) + size_bytes / self.bytes_per_s
        return clock.call_at(self.free_s, super().send, sender, to, message)

    def blind(self):
        return [n for n in range(SCHEDULERS) if not scheduler(self, n).fleet_state.regions["r1"].pods]


@pytest.mark.parametrize(("stall_s", "most"), [(0.5, 1.05), (1.3, 1.5), (6, 1.2)])
def test_a_link_that_stalls_once_is_not_flooded(stall_s, most):
    rig = SlowLink()
    rig.run_for(2)
    rig.bytes_per_s = 3 * rig.sent_bytes / 2
    rig.free_s, rig.summaries = rig.cluster.clock.now_s + stall_s, 0
    rig.run_for(20)
    assert rig.summaries <= most * USUAL_PER_S * 20
    assert rig.blind() == []


def test_a_cell_shares_one_publisher_while_pods_come_and_go():
    rig = SlowLink()
    for number in range(10):
        rig.faults.strike(f"r1-pod-{number}", Pause(for_s=2))
        rig.run_for(1)
    assert rig.summaries <= 2 * USUAL_PER_S * 10


def test_followers_ask_for_themselves_when_only_their_watcher_is_cut_off():
    rig = SlowLink()
    rig.tamper = lambda sender, to, message: None if (sender[:2], to) == ("r1", "r0-scheduler-0") else message
    rig.run_for(5.5)
    assert rig.blind() == [0]


@pytest.mark.parametrize("seed", [0, 5, 8])
def test_a_link_that_stays_too_slow_holds_only_a_short_queue(seed):
    assert breaches_on_a_slow_link(Random(seed)) == []


def test_the_campaign_notices_a_follower_that_never_holds_back(monkeypatch):
    monkeypatch.setattr(Subscription, "holds_back", lambda _: False)
    monkeypatch.setattr(Subscription, "_late_s", lambda _: 0.0)
    assert "s of summaries" in breaches_on_a_slow_link(Random(7))[0]


def test_a_summary_never_replaces_one_that_was_sent_later():
    rig, table, run = Rig(), PodTable([], [], b""), 7 << 32
    follower = Subscription(scheduler(rig, 0).io, 0.1)
    follower.followed = "a"
    assert follower.accepts("a", run + 100, (6, 6), table, age_s=0.1)
    assert not follower.accepts("a", run + 10, (6, 6), table, age_s=0.1)
    assert not follower.accepts("b", run, (9, 9), table, age_s=1.0)
    assert follower.accepts("b", run, (9, 9), table, age_s=0.2)
    assert not follower.accepts("a", run + 99, (12, 12), table, age_s=1.0)
    assert follower.accepts("b", 1 << 32, (9, 9), table, age_s=0.1)  # It has restarted.


def test_a_follower_learns_from_its_watcher_how_late_a_summary_is():
    rig = SlowLink()
    rig.free_s = rig.cluster.clock.now_s + 1.5
    ages_s = []
    rig.witnesses.append(lambda sender, to, message: ages_s.append(getattr(message, "age_s", 0)))
    rig.run_for(2)
    assert 1.1 < max(ages_s) < 1.7
