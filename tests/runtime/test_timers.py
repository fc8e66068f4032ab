import asyncio
import time

import pytest
import uvloop

from lanternfall.runtime.timers import Timers


async def test_a_burst_of_timers_keeps_its_order_and_lets_the_event_loop_run():
    timers, done, now_s = Timers(lambda: None), [], time.monotonic()
    for number in range(10):
        timers.call_at(now_s, lambda n: (time.sleep(0.011), done.append(n)), number)
    seen = set()
    while len(done) < 10:
        await asyncio.sleep(0)
        seen.add(len(done))
    assert done == list(range(10)) and len(seen) >= 5


def test_a_timer_wakes_the_loop_once_even_if_it_is_set_late_in_a_turn():
    async def count_wake_ups():
        wake_ups, done = [], asyncio.Event()
        timers = Timers(pytest.fail, lambda: wake_ups.append(1))

        def step(left):
            time.sleep(0.002)
            timers.call_at(time.monotonic() + 0.005, step, left - 1) if left else done.set()

        step(20)
        await done.wait()
        return len(wake_ups)

    assert uvloop.run(count_wake_ups()) == 20


async def test_a_timer_that_raises_does_not_stop_the_next():
    errors, done = [], asyncio.Event()
    timers = Timers(lambda: errors.append(1))
    timers.call_at(0.0, int, "not a number")
    timers.call_at(0.0, done.set)
    await done.wait()
    assert errors == [1]
