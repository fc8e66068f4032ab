import pytest

from lanternfall_lab.emulation.link import EmulatedLink, Meter
from lanternfall_lab.native.clock import Clock
from tests.link.rig import GB, two_regions

DELAY_S = 0.04


class Wire:
    def __init__(self, gbps):
        fleet, self.clock, self.arrivals_s = two_regions(gbps), Clock(), {}
        self.link = EmulatedLink(
            fleet,
            fleet.links[0],
            lambda: self.clock.now_s,
            self.clock.call_at,
            lambda at_s, name: self.arrivals_s.update({name: at_s - DELAY_S}),
        )

    def send(self, name, size_bytes, bulk=True):
        self.link.enter(self.clock.now_s, int(size_bytes), bulk, (name,))


def test_a_change_of_rate_applies_to_what_is_queued():
    wire = Wire(8)
    wire.send("cache", 2 * GB)
    wire.clock.run_until(1)
    wire.link.set_capacity(0.8)
    wire.clock.run_until(20)
    assert wire.arrivals_s["cache"] == pytest.approx(11, abs=0.1)
    assert wire.link.carried_bytes == 2 * GB


@pytest.mark.parametrize("stop", [lambda link: link.set_capacity(0), lambda link: link.set_cut(True)])
def test_a_stopped_link_keeps_its_queue_and_earns_no_credit(stop):
    wire = Wire(8)
    stop(wire.link)
    wire.send("cache", GB)
    wire.send("token", 100, bulk=False)
    wire.clock.run_until(5)
    assert not wire.arrivals_s
    wire.link.set_capacity(8)
    wire.link.set_cut(False)
    wire.clock.run_until(9)
    assert wire.arrivals_s == pytest.approx({"token": 5, "cache": 6}, abs=0.01)


def test_a_token_does_not_wait_behind_cache():
    wire = Wire(0.4)
    wire.send("cache", 3 * GB)
    wire.clock.run_until(1)
    wire.send("token", 100, bulk=False)
    wire.clock.run_until(2)
    assert wire.arrivals_s["token"] < 1.0001


def test_a_flood_of_prompts_and_cache_get_half_the_link_each():
    wire = Wire(0.4)
    wire.send("cache", 25_000_000)
    for number in range(1000):
        wire.send(number, 25_000, bulk=False)
    wire.clock.run_until(2)
    assert (wire.arrivals_s["cache"], wire.arrivals_s[999]) == pytest.approx((1, 1), abs=0.02)


def test_the_queue_is_bounded():
    wire = Wire(0.4)
    wire.send("cache", 33 * GB)
    assert wire.link.is_full(bulk=True) and not wire.link.is_full(bulk=False)


METER_CASES = {
    "the share exactly, second after second": ([(50, n / 2, n / 2) for n in range(10)], 0),
    "a burst across a whole second's boundary": ([(60, 0.9, 0.9), (60, 1.1, 1.1)], 1),
    "lawful bytes read at once after a stall": ([(50, 0, 0), (280, 0.1, 3.0), (90, 3.0, 3.1)], 0),
    "lawful bytes around a short stall": ([(90, 0.1, 0.95), (90, 1.2, 1.2)], 0),
    "a burst during a short stall": ([(150, 0.1, 0.9)], 1),
    "a flood during a long stall": ([(200, 0.1, 3.0), (200, 0.1, 3.0)], 1),
}


@pytest.mark.parametrize(("entries", "violations"), METER_CASES.values(), ids=METER_CASES)
def test_meter(entries, violations):
    meter = Meter(100)
    for entry in entries:
        meter.add(*entry)
    assert meter.violations == violations
