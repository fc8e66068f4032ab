import asyncio
import time
from types import SimpleNamespace

import pytest
import uvloop

from lanternfall.runtime import process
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


@pytest.mark.parametrize("wait_s", [0.9, 1.0, 1.1, 3.0, 4.4])
def test_long_waits_end_together_and_never_much_later_than_was_asked(monkeypatch, wait_s):
    ends_s = []
    for now_s in (100 + n / 37 for n in range(37)):
        monkeypatch.setattr(process, "time", SimpleNamespace(monotonic=lambda now_s=now_s: now_s))
        assert 0 < process.in_step(wait_s) <= 1.15 * wait_s and process.in_step(0.5) == 0.5
        ends_s.append(now_s + process.in_step(wait_s))
    assert [end_s - ends_s[0] for end_s in ends_s] == pytest.approx(
        [round(s - ends_s[0]) for s in ends_s], abs=1e-6
    )
