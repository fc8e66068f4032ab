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


@pytest.mark.parametrize(("at_s", "slack_s"), [(0.01, 60.0), (60.0, -59.99)])
async def test_a_timer_with_slack_shares_the_first_turn_that_comes_in_time(at_s, slack_s):
    done, rang = [], asyncio.Event()
    timers, now_s = Timers(pytest.fail), time.monotonic()
    timers.call_near(now_s + at_s, slack_s, lambda: done.append(time.monotonic()))
    timers.run_the_near()
    timers.call_at(now_s + 0.03, rang.set)
    await rang.wait()
    assert len(done) == 1 and done[0] >= now_s + 0.01


async def test_a_timer_with_slack_wakes_the_loop_only_if_no_turn_has_run_it():
    wake_ups, done = [], asyncio.Event()
    timers, now_s = Timers(pytest.fail, lambda: wake_ups.append(1)), time.monotonic()
    timers.call_near(now_s, 0.01, timers.call_near, now_s + 0.03, 0.01, done.set)
    timers.run_the_near()
    await done.wait()
    assert wake_ups == [1] and time.monotonic() >= now_s + 0.03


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
