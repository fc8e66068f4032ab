"""A loaded scheduler's event loop sleeps until each tick, and only then."""

import asyncio
from types import SimpleNamespace

import pytest

from lanternfall.runtime import ticks


@pytest.fixture
def machine(monkeypatch):
    """Its clock moves only when the loop sleeps, or when a test says that work took time."""

    def sleep(seconds):
        machine.sleeps.append(seconds)
        machine.now_s += seconds

    machine = SimpleNamespace(now_s=0.0, sleeps=[], is_loaded=True, changes=[], busy=[])
    monkeypatch.setattr(ticks, "time", SimpleNamespace(monotonic=lambda: machine.now_s, sleep=sleep))
    return machine


async def take_turns(machine, turns, work_s=0.0):
    for _ in range(turns):
        machine.now_s += work_s
        await asyncio.sleep(0)


def start(machine):
    ticks.Ticks(lambda: machine.is_loaded, machine.changes.append, machine.busy.append).wait_for_load()


async def test_it_sleeps_for_what_work_leaves_of_each_tick_until_the_load_ends(machine):
    start(machine)
    await take_turns(machine, 40, work_s=ticks.TICK_S / 8)
    assert machine.sleeps == pytest.approx([ticks.TICK_S / 2] * 10)
    machine.is_loaded = False
    await take_turns(machine, 40)
    assert (len(machine.sleeps), machine.changes) == (10, [True, False])


async def test_a_loop_that_is_behind_never_sleeps(machine):
    start(machine)
    await take_turns(machine, 40, work_s=ticks.TICK_S / 3)
    machine.is_loaded = False
    assert machine.sleeps == []


async def test_ticks_begin_only_with_the_load(machine):
    machine.is_loaded = False
    start(machine)
    await take_turns(machine, 40)
    assert machine.changes == machine.sleeps == []
    machine.is_loaded = True
    while not machine.sleeps:
        await asyncio.sleep(0.01)
    machine.is_loaded = False
    assert machine.changes == [True]


async def test_it_is_busy_only_while_ticks_leave_little_time_to_sleep(machine):
    start(machine)
    await take_turns(machine, 1000, work_s=ticks.TICK_S / 8)
    assert not any(machine.busy)
    await take_turns(machine, 1000, work_s=ticks.TICK_S / 5)
    assert machine.busy[-1]
    machine.is_loaded = False
    await take_turns(machine, 10)
    assert not machine.busy[-1]
