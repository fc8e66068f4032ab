"""Summaries that come late, or that disagree a little, must not make a cell ask for many more of them."""

from math import inf

import msgspec
import pytest

from lanternfall.protocol.control import Summary
from lanternfall_lab.emulation.events import Pause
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


@pytest.mark.parametrize(("stall_s", "most"), [(0.5, 1.05), (1.3, 1.5), (6, 4)])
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
    assert rig.summaries <= 3 * USUAL_PER_S * 10


def test_followers_ask_for_themselves_when_only_their_watcher_is_cut_off():
    rig = SlowLink()
    rig.tamper = lambda sender, to, message: None if (sender[:2], to) == ("r1", "r0-scheduler-0") else message
    rig.run_for(5.5)
    assert rig.blind() == [0]
