"""Schedulers whose wall clocks disagree."""

from types import SimpleNamespace

import pytest

from lanternfall.protocol.node import Member, Node
from lanternfall.protocol.records import TellClock
from lanternfall.records.clock import FleetClock
from tests.records.recorders import FIRST, GATE, SECOND, one_region, running


@pytest.mark.parametrize("skew_s", [120, -120])
@pytest.mark.parametrize("schedulers", [1, 2])
def test_a_scheduler_that_starts_with_a_wrong_clock_takes_the_fleets_time(skew_s, schedulers):
    with running(one_region(schedulers, 2)) as rig:
        rig.kill(FIRST)
        rig.wall_errors_s[FIRST] = skew_s
        rig.start(FIRST)
        rig.wait(0.1)
        assert rig.now_ms(FIRST) / 1000 == pytest.approx(rig.hosts["controller-0"].wall_s(), abs=0.01)


def test_answers_that_lay_unread_do_not_move_the_clock():
    with running() as rig:
        host = rig.hosts[FIRST]
        for name in SECOND, GATE, *rig.schedulers:
            host.node.on_message(
                name, TellClock(host.now_s() - 25, host.wall_s() - 25, host.wall_s() - 25, 0)
            )
        assert rig.now_ms(FIRST) / 1000 == pytest.approx(host.wall_s(), abs=0.01)


class Clocks:
    """Schedulers in virtual time, each with a wall clock of its own. Messages take no time."""

    def __init__(self, *wrong_by_s):
        self.true_s, self.wrong_by_s, self._running = 1e9, list(wrong_by_s), 0
        self.lost_s = [0] * len(wrong_by_s)  # Of uptime, while a machine was stopped.
        self._members = {str(n): Member(str(n), "scheduler", "us-east", 1) for n in range(len(wrong_by_s))}
        self._nodes, self._clocks = {}, {}
        for number in range(len(wrong_by_s)):
            self.start(number)
        self.run(20)

    def start(self, number, in_fleet=None):
        def send(to, message):
            if to in self._members:
                self._as(int(to), self._nodes[int(to)].on_message, str(number), message)

        io = SimpleNamespace(me=self._members[str(number)], send=send)
        io.broadcast = lambda names, message: [send(name, message) for name in names]
        node = self._nodes[number] = Node(
            io, SimpleNamespace(fleet=one_region(in_fleet or len(self._members), 0))
        )
        self._clocks[number] = self._as(number, FleetClock, node, self._wall_s, self._uptime_s)
        self._as(number, self._clocks[number].ask)  # A node does so before it has read the membership.
        node.on_members(self._members)

    def run(self, seconds):
        for _ in range(seconds // 5):
            for number, clock in self._clocks.items():
                self._as(number, clock.ask)
            self.true_s += 5

    def errors_s(self):
        return [self._as(number, clock.now_s) - self.true_s for number, clock in self._clocks.items()]

    def _wall_s(self):
        return self.true_s + self.wrong_by_s[self._running]

    def _uptime_s(self):
        return self.true_s - 1e8 - self.lost_s[self._running]

    def _as(self, number, act, *args):
        before, self._running = self._running, number
        result, self._running = act(*args), before
        return result


STEPS = {
    "one of two is set back": ((0, 0), (0, -60)),
    "one of two is set days ahead": ((0, 0), (300_000, 0)),
    "one of two starts slow, and is put right": ((0, -120), (0, 0)),
    "half of four are set back": ((0, 0, 0, 0), (-60, -60, 0, 0)),
    "the only one is set ahead": ((0,), (3600,)),
}


@pytest.mark.parametrize(("before_s", "after_s"), STEPS.values(), ids=STEPS)
def test_the_fleets_time_does_not_jump_with_a_wall_clock(before_s, after_s):
    clocks = Clocks(*before_s)
    agreed_s, clocks.wrong_by_s = clocks.errors_s()[0], after_s
    clocks.run(60)
    if len(before_s) > 1:
        clocks.start(1)
        clocks.run(10)
    assert clocks.errors_s() == pytest.approx([agreed_s] * len(before_s), abs=0.1)


def test_a_scheduler_that_is_added_to_a_fleet_of_one_does_not_bring_its_own_time():
    clocks = Clocks(0, 0)
    clocks.wrong_by_s[1] = 300_000
    clocks.start(1, in_fleet=1)
    clocks.run(20)
    assert clocks.errors_s() == pytest.approx([0, 0], abs=0.1)


def test_a_machine_that_was_stopped_takes_the_others_time():
    clocks = Clocks(0, 0)
    clocks.lost_s[0], clocks.wrong_by_s[0] = 60, -60
    clocks.run(10)
    assert clocks.errors_s() == pytest.approx([0, 0], abs=0.1)


def test_the_fleets_time_comes_round_to_most_wall_clocks():
    clocks = Clocks(-2, -2, 0)
    clocks.wrong_by_s = [0, 0, 500]
    clocks.run(7200)
    assert clocks.errors_s() == pytest.approx([0, 0, 0], abs=0.1)


@pytest.mark.parametrize("wrong", [1, 30, 50])
def test_a_hundred_schedulers_come_to_one_time_and_each_asks_only_a_few(wrong):
    clocks, asked = Clocks(*[90] * wrong, *[0] * (100 - wrong)), set()
    agreed_s = clocks.errors_s()[0]
    clocks._nodes[7].io.broadcast = lambda names, _: asked.update(names)
    clocks.lost_s[0] = 60
    clocks.run(30)
    assert clocks.errors_s() == pytest.approx([agreed_s] * 100, abs=0.1)
    assert 12 <= len(asked) <= 15
