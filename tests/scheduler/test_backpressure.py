"""Links that carry far less than their share, so that prompts and tokens queue."""

from dataclasses import replace
from itertools import permutations
from math import inf

import pytest

from lanternfall.protocol.serving import Urgency
from lanternfall.scheduler.routing.backpressure import RegionBackpressure
from lanternfall_lab.emulation.events import Kill, Partition, Preempt, SetLink
from lanternfall_lab.options import Options, prepare
from lanternfall_lab.sim.run import Simulation
from tests.scheduler.rig import Rig, pod_of, stall_s, text


def after_a_dip(policy, shed=0):
    """Links that are just wide enough narrow for 5 s. This is the score from 10 s after they widen again."""
    options = Options(shed=shed, workload="light", load=22, warmup_s=20, seconds=5, policy=policy)
    scenario = prepare(options)
    events = [
        SetLink(at_s=at_s, source=link.source, target=link.target, gbps=gbps)
        for at_s, gbps in ((-10, 0.012), (5, 0.002), (10, 0.012))
        for link in scenario.fleet.links
    ]
    result = Simulation(options, scenario=replace(scenario, events=events)).run()
    assert result.kept_promises
    return result


@pytest.mark.parametrize("shed", [0, None], ids=["with no shedding", "by default"])
def test_the_load_is_held_again_within_ten_seconds_of_congestion(shed):
    assert after_a_dip("lanternfall", shed).held


def test_without_backing_off_the_congestion_outlasts_its_cause():
    result = after_a_dip("no-back-off")
    assert result.good < 0.9 * result.offered


def served_remotely(gbps, gates=True):
    rig = Rig(regions=2, decode=3)
    rig.faults.apply(Preempt(region="r0", fraction=1.0))
    if not gates:
        rig.faults.apply(Kill(role="link", fraction=1.0, for_s=100))
    rig.run_for(2)
    set_links(rig, gbps)
    return rig


def set_links(rig, gbps):
    for source, target in permutations(("r0", "r1")):
        rig.faults.apply(SetLink(source=source, target=target, gbps=gbps))


def ask_steadily(rig, seconds):
    """Prompts of 6.4 Mb/s in all."""
    clients = []
    for _ in range(50 * seconds):
        clients.append(rig.ask(4000, 2))
        rig.run_for(0.02)
    return clients


def flood_and_lose_a_pod(gates):
    """One accepted stream, and the share of a 2 Mb/s link that the prompts around it put to use."""
    rig = served_remotely(0.002, gates)
    accepted = rig.ask(text(4000), 400)
    flood = ask_steadily(rig, 4)
    rig.cluster.kill(pod_of(accepted))
    flood += ask_steadily(rig, 4)
    rig.finish()
    served = sum(client.outcome == "length" for client in flood)
    return accepted, served / 125  # The link can carry 125 of the 400.


@pytest.mark.parametrize("gates", [False, True])
def test_a_link_is_well_used_and_what_it_cannot_carry_is_refused(gates):
    _, used = flood_and_lose_a_pod(gates)
    assert 0.6 < used < 1.2


def test_probes_soon_stop_crowding_a_link_that_has_collapsed():
    rig = served_remotely(0.002)
    rig.run_for(10)
    flood = ask_steadily(rig, 8)
    rig.finish()
    assert sum(client.outcome == "length" for client in flood) > 125 / 3  # A sixth, behind a full probe.


@pytest.mark.parametrize("gates", [False, True])
def test_a_recovery_goes_first_on_a_congested_link(gates):
    accepted, _ = flood_and_lose_a_pod(gates)
    assert (accepted.outcome, len(accepted.placements)) == ("length", 2)
    assert stall_s(accepted) < 2


@pytest.mark.parametrize("trouble", ["narrow", "cut"])
def test_a_road_is_used_in_full_within_ten_seconds_of_clearing(trouble):
    rig = served_remotely(0.0005 if trouble == "narrow" else 1)
    if trouble == "cut":
        rig.faults.apply(Partition(regions=("r0",), for_s=5))
    ask_steadily(rig, 5)
    set_links(rig, 1)
    ask_steadily(rig, 10)
    later = ask_steadily(rig, 2)
    rig.finish()
    assert {client.outcome for client in later} == {"length"}


def backpressure_after(*answers_late_s):
    """An offer a second, each answered that late, or never. With it, a time just before the next."""
    backpressure = RegionBackpressure()
    for number, late_s in enumerate(answers_late_s):
        backpressure.note_offer(number, Urgency.NEW, 0.0, number)
        if late_s is not None:
            backpressure.note_answer(number, number + late_s)
    return backpressure, len(answers_late_s) - 0.1


NO_JAM = {
    "answers that are a little late": (0.09, 0.09, 0.09),
    "one lost packet": (0, 0.8),
    "one frozen pod": (0, None),
    "lost offers that a later one passed": (None, None, None, 0),
}


@pytest.mark.parametrize("answers_late_s", NO_JAM.values(), ids=NO_JAM)
def test_this_is_no_jam(answers_late_s):
    backpressure, now_s = backpressure_after(*answers_late_s)
    assert backpressure.room_tokens(Urgency.NEW, now_s) == inf


def test_silence_narrows_a_road_but_never_closes_it_for_good():
    backpressure, now_s = backpressure_after(None, None, None)
    assert backpressure.room_tokens(Urgency.NEW, now_s) < 2000
    assert backpressure.room_tokens(Urgency.NEW, now_s + 4) == inf


def test_once_a_flood_has_drained_a_road_is_used_at_the_pace_at_which_it_drained():
    backpressure = RegionBackpressure()
    for number in range(20):
        backpressure.note_offer(number, Urgency.NEW, 0.0, 0.0, tokens=4000)
    for number in range(20):
        backpressure.note_answer(number, 0.2 + number * 0.05)
    backpressure.note_offer(20, Urgency.NEW, 0.0, 2.0, tokens=4000)
    backpressure.note_answer(20, 2.01)
    assert backpressure.room_tokens(Urgency.NEW, 2.04) < 4000 < backpressure.room_tokens(Urgency.NEW, 2.06)


def test_a_short_burst_says_nothing_of_the_pace_that_a_road_can_keep():
    backpressure = RegionBackpressure()
    for number in range(3):
        backpressure.note_offer(number, Urgency.NEW, 0.0, 0.0, tokens=4000)
    for number in range(3):
        backpressure.note_answer(number, 1.0 + number * 0.01)
    backpressure.note_offer(3, Urgency.NEW, 0.0, 2.0, tokens=4000)
    backpressure.note_answer(3, 2.01)
    assert backpressure.room_tokens(Urgency.NEW, 2.2) < 4000


def test_the_time_allowed_for_connecting_does_not_hide_congestion():
    backpressure = RegionBackpressure()
    for number, answer_in_s in enumerate((1.0, 1.0, 0.04)):
        backpressure.note_offer(number, Urgency.NEW, answer_in_s, 0.0)
    assert backpressure.pause_s(0.3) > 0
