import asyncio
import os
import time
import weakref
from random import Random

import pytest
import uvloop

from lanternfall.native import FALLBACK_OF
from lanternfall.native.timers import Timers


@pytest.fixture(
    params=dict.fromkeys([Timers, FALLBACK_OF.get(Timers, Timers)]), ids=lambda kind: kind.__module__
)
def new_timers(request):
    def new(on_error=pytest.fail, before=int, after=int):
        return request.param(asyncio.get_running_loop(), time.monotonic, on_error, before, after)

    return new


async def test_timers_ring_in_the_order_of_their_times_and_then_of_their_setting_and_never_early(new_timers):
    timers, rung, done, rng, now_s = new_timers(), [], asyncio.Event(), Random(1), time.monotonic()
    planned = [(now_s + rng.randrange(-5, 40) / 777, number) for number in range(500)]
    for at_s, number in planned:
        timers.call_at(at_s, lambda *timer: rung.append((timer, time.monotonic())), at_s, number)
    timers.call_at(float("inf"), pytest.fail)
    timers.call_at(now_s + 0.06, done.set)
    await done.wait()
    assert [timer for timer, _ in rung] == sorted(planned)
    assert all(rung_s >= at_s for (at_s, _), rung_s in rung)


async def test_a_burst_of_timers_keeps_its_order_and_lets_the_event_loop_run(new_timers):
    timers, done, now_s = new_timers(), [], time.monotonic()
    for number in range(10):
        timers.call_at(now_s, lambda n: (time.sleep(0.011), done.append(n)), number)
    seen = set()
    while len(done) < 10:
        await asyncio.sleep(0)
        seen.add(len(done))
    assert done == list(range(10)) and len(seen) >= 5


@pytest.mark.parametrize("wait_s", [-1, 0.005])
def test_a_timer_that_another_sets_has_one_turn_of_its_own(new_timers, wait_s):
    async def run():
        events, done = [], asyncio.Event()
        timers = new_timers(before=lambda: events.append("("), after=lambda: events.append(")"))

        def step(left):
            events.append("x")
            time.sleep(0.002)
            timers.call_at(time.monotonic() + wait_s, step, left - 1) if left else done.set()

        step(20)
        await done.wait()
        return "".join(events)

    assert uvloop.run(run()) == "x" + "(x)" * 20


async def test_a_timer_that_raises_is_reported_and_does_not_stop_the_next(new_timers):
    errors, done = [], asyncio.Event()
    timers = new_timers(errors.append)
    timers.call_at(0.0, lambda: int("not a number"))
    timers.call_at(0.0, done.set)
    await done.wait()
    assert [(type(error), bool(error.__traceback__)) for error in errors] == [(ValueError, True)]


async def test_closed_timers_ring_no_more_and_hold_nothing(new_timers):
    descriptors, rung = len(os.listdir("/dev/fd")), []
    timers, held = new_timers(), asyncio.Event()
    timers.call_at(0.0, timers.close)
    timers.call_at(0.0, rung.append, held)
    watched = weakref.ref(held)
    del held
    await asyncio.sleep(0.01)
    timers.call_at(0.0, rung.append, 1)
    await asyncio.sleep(0.01)
    assert not rung and watched() is None and len(os.listdir("/dev/fd")) <= descriptors
