"""What a fleet does after a surge or a cold start, and while some of its nodes stutter."""

from itertools import pairwise
from random import Random

import pytest

from lanternfall.pod.slowdown import Level
from lanternfall.protocol.jitter import Jitter
from lanternfall_lab.emulation.events import Kill
from tests.scheduler.rig import Rig
from tests.scheduler.test_servers import SERVER


def test_after_a_cold_start_streams_are_soon_packed():
    rig = Rig(decode=12, **SERVER)
    for _ in range(150):
        rig.ask(2000, 1500, ignore_eos=True)
        rig.run_for(0.05)
    rig.faults.apply(Kill(fraction=1.0, for_s=1))
    for _ in range(140):
        rig.ask(2000, 2)
        rig.run_for(0.1)
    streams = [len(pod.streams.by_attempt) for _, pod in rig.world.pods()]
    assert sum(streams) >= 140 and sum(count > 0 for count in streams) <= 3


def test_a_new_pod_believes_no_lucky_measurement_but_does_a_lasting_speed_up():
    rng, level, believed = Random(1), Level(), []
    for _ in range(40):
        level.add(rng.gauss(1, 0.1))
        believed.append(level.believed)
    for _ in range(40):
        level.add(0.5)
    assert min(believed) > 0.95 and level.believed < 0.55


@pytest.mark.parametrize("node", ["r0-pod-0", "r0-scheduler-0"])
def test_frames_come_sooner_only_while_a_node_stutters(node):
    rig, rng = Rig(decode=1), Random(0)
    client, *_ = [rig.ask(100, 4000, ignore_eos=True) for _ in range(20)]

    def mean_gap_s(*, stutters):
        for _ in range(200):
            rig.faults.pause([node] * stutters, rng.uniform(0.03, 0.07))
            rig.run_for(rng.uniform(0.08, 0.14))
        return sum(later - earlier for earlier, later in pairwise(client.deliveries_s[-31:])) / 30

    gaps_s = [mean_gap_s(stutters=stutters) for stutters in (False, True, False)]
    assert gaps_s == pytest.approx([0.2, 0.16, 0.2], abs=0.01)


def test_a_hiccup_is_no_jitter_and_neither_is_an_overload():
    hiccup, overload = Jitter(), Jitter()
    hiccup.note(5.0)
    for _ in range(100):
        overload.forget()
        overload.note(0.08)
    assert not (hiccup.is_high or overload.is_high)
