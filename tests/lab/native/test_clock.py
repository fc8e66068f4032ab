import gc
import weakref

import pytest
from hypothesis import given
from hypothesis import strategies as st

from lanternfall_lab.native.clock import Clock
from tests.native.fallbacks import fallback_of

SlowClock = fallback_of(Clock)


def play(clock, timers):
    """Each timer sets another, which may be for the past."""
    ran = []

    def run(name, *later_s):
        ran.append((name, clock.now_s))
        for after_s in later_s:
            clock.call_at(clock.now_s + after_s, run, -name)

    for name, (at_s, after_s) in enumerate(timers):
        clock.call_at(at_s, run, name, after_s)
    for end_s in (2, 1, 4.5, 30):
        clock.run_until(end_s)
        ran.append(clock.now_s)
    return ran


@given(st.lists(st.tuples(st.integers(-1, 6) | st.floats(0, 9), st.integers(-1, 3)), max_size=150))
def test_timers_run_in_the_same_order(timers):
    assert play(Clock(), timers) == play(SlowClock(), timers)


def test_a_callbacks_error_comes_out_and_the_rest_still_wait():
    clock, ran = Clock(), []
    clock.call_at(1, int, "x")
    clock.call_at(2, ran.append, "later")
    with pytest.raises(ValueError, match="invalid literal"):
        clock.run_until(3)
    clock.run_until(3)
    assert ran == ["later"]


def test_a_clock_that_its_own_timers_refer_to_is_collected():
    clock, held = Clock(), set()
    clock.call_at(1, print, clock, held)
    watched = weakref.ref(held)
    del clock, held
    gc.collect()
    assert watched() is None
