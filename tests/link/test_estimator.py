"""The estimator and its probes alone, on an idle link that does what the test says."""

from heapq import heappop, heappush
from itertools import count
from random import Random

import pytest

from lanternfall.link.estimator import CapacityEstimator, Probing

SHARE_BYTES_PER_S, STATED_RTT_S, TICK_S = 1.25e9, 0.06, 0.1


class IdleLink:
    def __init__(self, seed=0):
        self.capacity = CapacityEstimator(SHARE_BYTES_PER_S, STATED_RTT_S)
        self.bytes_per_s, self.rtt_s, self.jitter_s, self.loss = SHARE_BYTES_PER_S / 2, STATED_RTT_S, 0.0, 0.0
        self.now_s = self._free_at_s = 0.0
        self._probing, self._rng, self._numbers, self._acks = (
            Probing(self.capacity),
            Random(seed),
            count(),
            [],
        )

    def run(self, seconds):
        for _ in range(round(seconds / TICK_S)):
            tick_at_s = self.now_s + TICK_S
            while self._acks and self._acks[0][0] <= tick_at_s:
                at_s, number = heappop(self._acks)
                self.now_s = max(self.now_s, at_s)
                if self.capacity.delivered(number, self.now_s):
                    self._probe()
            self.now_s = tick_at_s
            self._probe()
            assert 0 <= self.estimate() <= SHARE_BYTES_PER_S
            assert 0 <= self.capacity.flying_bytes <= SHARE_BYTES_PER_S * TICK_S

    def estimate(self):
        return self.capacity.bytes_per_s(self.now_s)

    def drop_queue(self):
        self._free_at_s = self.now_s
        self._acks.clear()

    def _probe(self):
        self.capacity.review_stragglers(self.now_s)
        for kind, size_bytes in self._probing.next_probes(self.now_s):
            self.capacity.sent(number := next(self._numbers), size_bytes, self.now_s, kind)
            self._free_at_s = max(self._free_at_s, self.now_s) + size_bytes / self.bytes_per_s
            if self._rng.random() >= self.loss:
                heappush(
                    self._acks, (self._free_at_s + self.rtt_s + self._rng.random() * self.jitter_s, number)
                )


def test_a_large_parcel_that_is_lost_as_the_estimate_collapses_does_not_keep_a_mended_link_closed():
    link = IdleLink()
    link.run(20)
    link.drop_queue()
    for key, size_bytes in (("late", 100), ("lost", link.capacity.credit_bytes)):
        link.capacity.sent(key, size_bytes, link.now_s)
    link.now_s += 2
    link.capacity.delivered("late", link.now_s)
    link.run(30)
    assert link.estimate() == pytest.approx(link.bytes_per_s, rel=0.1)


@pytest.mark.parametrize("seed", range(60))
def test_after_any_weather_the_estimate_comes_back_to_the_truth(seed):
    link, rng = IdleLink(seed), Random(seed)
    for _ in range(12):
        link.bytes_per_s = SHARE_BYTES_PER_S * 10 ** rng.uniform(-5, 1)
        link.rtt_s, link.jitter_s = rng.choice((0.001, 0.06, 0.3, 2)), rng.choice((0, 0, 0.01, 1))
        link.loss = rng.choice((0, 0, 0.3, 1))
        link.run(rng.choice((0.3, 3, 20)))
        link.now_s += rng.choice((0, 0, 0, 1, 10))  # The gate is frozen.
    link.bytes_per_s, link.rtt_s, link.jitter_s, link.loss = SHARE_BYTES_PER_S / 2, STATED_RTT_S, 0, 0
    link.drop_queue()
    link.run(60)
    assert link.estimate() == pytest.approx(link.bytes_per_s, rel=0.1)
    assert link.capacity.has_room(link.now_s)


@pytest.mark.parametrize("rtt_s", [0.001, 0.1, 0.25, 0.4, 0.55])
def test_a_round_trip_that_is_not_the_fleet_files_is_learned_and_not_taken_for_a_slow_link(rtt_s):
    link = IdleLink()
    link.rtt_s = rtt_s
    link.run(90)
    assert link.estimate() == pytest.approx(link.bytes_per_s, rel=0.1)
