"""A link of real TCP connections is judged by its transfers."""

import pytest

from lanternfall.link.estimator import Probing
from lanternfall.link.throughput import ThroughputEstimator

SHARE_BYTES_PER_S, RTT_S, TICK_S = 125e6, 0.1, 0.005


def send_for(seconds, true_bytes_per_s, cold_s=0.0):
    """The link carries nothing for its first `cold_s`. Returns the estimate, and the most that was in flight."""
    link, acks_s, free_s, peak_bytes = ThroughputEstimator(SHARE_BYTES_PER_S, RTT_S), {}, cold_s, 0
    link.review_stragglers(0.0)
    for tick in range(int(seconds / TICK_S)):
        now_s = tick * TICK_S
        if link.has_room(now_s):
            free_s = max(free_s, now_s) + link.credit_bytes / true_bytes_per_s
            link.sent(("pod", 1, tick), link.credit_bytes, now_s)
            acks_s["pod", 1, tick] = free_s + RTT_S
        for key in [key for key, at_s in acks_s.items() if at_s <= now_s][::-1]:  # They overtake each other.
            link.delivered(key, acks_s.pop(key))
        link.review_stragglers(now_s)
        peak_bytes = max(peak_bytes, link.flying_bytes)
    return link, peak_bytes


def test_slow_start_is_not_taken_for_a_slow_link():
    link, peak_bytes = send_for(3, SHARE_BYTES_PER_S, cold_s=13 * RTT_S)
    assert link.measured_bytes_per_s == SHARE_BYTES_PER_S
    assert peak_bytes < 0.2 * SHARE_BYTES_PER_S  # All of it may enter the link at once.


@pytest.mark.parametrize("fall", [4, 25])
def test_a_slow_link_is_measured_and_later_trusted_again(fall):
    link, _ = send_for(8, SHARE_BYTES_PER_S / fall)
    assert 0.7 < link.measured_bytes_per_s * fall / SHARE_BYTES_PER_S < 2.2
    link.abandon("pod", 1)
    for now_s in range(8, 45):
        link.review_stragglers(now_s)
    assert link.measured_bytes_per_s == SHARE_BYTES_PER_S


@pytest.mark.parametrize("fall", [250, 300])
def test_a_link_that_takes_seconds_for_a_parcel_is_not_judged_by_the_moment_when_one_arrives(fall):
    estimates = [send_for(n / 4, SHARE_BYTES_PER_S / fall)[0].measured_bytes_per_s for n in range(14, 32)]
    assert 0.5 < max(estimates) * fall / SHARE_BYTES_PER_S < 2  # The first parcel is timed from mid-ramp.


def test_probes_have_no_padding_and_show_a_cut():
    link = ThroughputEstimator(SHARE_BYTES_PER_S, RTT_S)
    link.sent(0, 1, 0.0)
    link.delivered(0, RTT_S)
    ((kind, size_bytes),) = Probing(link).next_probes(RTT_S)
    link.sent(1, size_bytes, RTT_S, kind)
    assert (size_bytes, link.bytes_per_s(1.0), link.bytes_per_s(4.0)) == (1, SHARE_BYTES_PER_S, 0)
