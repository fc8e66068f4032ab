"""Schedulers whose wall clocks disagree."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from lanternfall.api.resume import ids
from lanternfall.protocol.node import Member, Node
from lanternfall.protocol.peers import TellTime
from tests.api.rig import completion, eventually


@pytest.mark.parametrize("skew_s", [120, -120])
async def test_a_resume_at_a_scheduler_with_a_wrong_clock_keeps_its_deadline(rig, monkeypatch, skew_s):
    first, _ = await rig.start("a"), await rig.start("b")
    event_id = (await first.run(completion(), x_deadline_ms="30000")).marks[1][0]
    await asyncio.sleep(0.5)  # Which the event id cannot know about.
    monkeypatch.setattr(ids, "_own_epoch_s", lambda: time.time() + skew_s - time.monotonic())
    skewed = await rig.start("c")
    await eventually(lambda: skewed.api_server._clock.has_heard_most)
    assert (await skewed.run(completion(), last_event_id=event_id)).ending == "length"
    assert skewed.core.last.deadline_s == pytest.approx(first.core.last.deadline_s, abs=0.3)


async def test_answers_that_lay_unread_do_not_move_the_clock(site):
    for name in "bc":
        site.core.on_message(name, TellTime(time.monotonic() - 25, time.time() - 25))
    assert site.api_server._clock.now_s() == pytest.approx(time.time(), abs=1)


class Clocks:
    """Schedulers in virtual time, each with a wall clock of its own. Messages take no time."""

    def __init__(self, monkeypatch, *wrong_by_s):
        self.true_s, self.wrong_by_s, self._running = 1e9, list(wrong_by_s), 0
        self.lost_s = [0] * len(wrong_by_s)  # Of uptime, while a machine was stopped.
        own = SimpleNamespace(
            time=lambda: self.true_s + self.wrong_by_s[self._running],
            monotonic=lambda: self.true_s - 1e8 - self.lost_s[self._running],
            clock_gettime=lambda _: own.monotonic(),
        )
        monkeypatch.setattr(ids, "time", own)
        self._members = {str(n): Member(str(n), "scheduler", "us-east", 1) for n in range(len(wrong_by_s))}
        self._nodes, self._clocks = {}, {}
        for number in range(len(wrong_by_s)):
            self.start(number)
        self.run(20)

    def start(self, number, in_fleet=None):
        def send(to, message):
            self._as(int(to), self._nodes[int(to)].on_message, str(number), message)

        io = SimpleNamespace(me=self._members[str(number)], send=send)
        io.broadcast = lambda names, message: [send(name, message) for name in names]
        fleet = SimpleNamespace(regions=[SimpleNamespace(schedulers=in_fleet or len(self._members))])
        node = self._nodes[number] = Node(io, SimpleNamespace(fleet=fleet))
        self._clocks[number] = self._as(number, ids.FleetClock, node)
        self._as(number, self._clocks[number].ask)  # A node does so before it has read the membership.
        node.on_members(self._members)

    def run(self, seconds):
        for _ in range(seconds // 5):
            for number, clock in self._clocks.items():
                self._as(number, clock.ask)
            self.true_s += 5

    def errors_s(self):
        return [self._as(number, clock.now_s) - self.true_s for number, clock in self._clocks.items()]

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
def test_the_fleets_time_does_not_jump_with_a_wall_clock(monkeypatch, before_s, after_s):
    clocks = Clocks(monkeypatch, *before_s)
    agreed_s, clocks.wrong_by_s = clocks.errors_s()[0], after_s
    clocks.run(60)
    if len(before_s) > 1:
        clocks.start(1)
        clocks.run(10)
    assert clocks.errors_s() == pytest.approx([agreed_s] * len(before_s), abs=0.1)


def test_a_scheduler_that_is_added_to_a_fleet_of_one_does_not_bring_its_own_time(monkeypatch):
    clocks = Clocks(monkeypatch, 0, 0)
    clocks.wrong_by_s[1] = 300_000
    clocks.start(1, in_fleet=1)
    clocks.run(20)
    assert clocks.errors_s() == pytest.approx([0, 0], abs=0.1)


def test_a_machine_that_was_stopped_takes_the_others_time(monkeypatch):
    clocks = Clocks(monkeypatch, 0, 0)
    clocks.lost_s[0], clocks.wrong_by_s[0] = 60, -60
    clocks.run(10)
    assert clocks.errors_s() == pytest.approx([0, 0], abs=0.1)


def test_the_fleets_time_comes_round_to_most_wall_clocks(monkeypatch):
    clocks = Clocks(monkeypatch, -2, -2, 0)
    clocks.wrong_by_s = [0, 0, 500]
    clocks.run(7200)
    assert clocks.errors_s() == pytest.approx([0, 0, 0], abs=0.1)
