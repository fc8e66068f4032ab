"""Clients are moved off a frozen, stuttering or cut-off scheduler, in virtual time."""

from dataclasses import replace

import msgspec
import pytest

from lanternfall.client.endpoints import ClientTimeouts
from lanternfall_lab.emulation.events import Kill, Partition, Pause, Preempt
from lanternfall_lab.options import Options, prepare
from lanternfall_lab.sim.run import READY_S, Simulation

LIGHT = Options(workload="light", warmup_s=0, seconds=12, load=2)
VICTIM = "us-east-scheduler-0"


def simulation(*events, options=LIGHT, only_region=None, follows_hints=True):
    """Returns it with the list that its clients are put in as they are judged."""
    scenario, judged = prepare(options), []

    def arrivals(shard):
        return (replace(each, region=only_region or each.region) for each in scenario.arrivals(shard))

    made = Simulation(options, scenario=replace(scenario, arrivals=arrivals, events=events))
    made.clients.timeouts, made.clients.on_judged = ClientTimeouts(follows_hints=follows_hints), judged.append
    return made, judged


def stutter(made, names, from_s, until_s, every_s=0.25):
    """Each stall is too short to miss a heartbeat."""
    for name in names:
        host, clock = made.cluster.hosts[name], made.cluster.clock
        for cycle in range(int((until_s - from_s) / every_s)):
            clock.call_at(READY_S + from_s + every_s * cycle, host.pause)
            clock.call_at(READY_S + from_s + every_s * cycle + 0.2, host.wake)


def streams_at(made, name, times_s):
    counts, node = [], made.cluster.hosts[name].node
    for at_s in times_s:
        made.cluster.clock.call_at(READY_S + at_s, lambda: counts.append(node.open_streams))
    return counts


@pytest.mark.parametrize("kind", [Kill, Pause])
def test_the_streams_of_a_lost_scheduler_pause_for_under_a_second(kind):
    result = simulation(kind(at_s=5, role="scheduler", region="us-east", for_s=5))[0].run()
    assert result.resumes > 10 and result.resume_pause_p99_ms < 1000 and result.completed == result.offered


def test_a_stuttering_scheduler_is_emptied_within_two_seconds_and_later_let_back_in():
    made, _ = simulation(options=Options(workload="light", warmup_s=0, seconds=16, load=2))
    stutter(made, [VICTIM], 4, 8)
    counts = streams_at(made, VICTIM, [3.9, 6, 8, 15.9])
    assert made.run().kept_promises
    assert counts[0] > 10 and counts[1:3] == [0, 0] and counts[3] > 5


@pytest.mark.parametrize(("until_s", "are_moved"), [(7, False), (12, True)])
def test_moderate_stalls_move_streams_only_if_they_last(until_s, are_moved):
    made, _ = simulation()
    stutter(made, [VICTIM], 4, until_s, every_s=0.45)
    degraded, health = [], made.cluster.hosts[VICTIM].node.health
    made.cluster.clock.call_at(READY_S + 7, lambda: degraded.append(health.is_degraded))
    assert (made.run().resumes > 0) == are_moved and degraded == [True]


def test_schedulers_that_are_slow_in_turn_stop_passing_streams_to_each_other(monkeypatch):
    def resumes(*, has_budget):
        made, _ = simulation(options=Options(workload="light", warmup_s=0, seconds=60, load=1))
        for turn in range(4):
            name = f"us-east-scheduler-{turn % 2}"
            stutter(made, [name], 6 + 14 * turn, 9 + 14 * turn)
            budget = made.cluster.hosts[name].node.health.move_budget
            budget.min_burst, budget.per_s = (
                (5, 0) if has_budget else (10**6, 0)
            )  # As if it had many streams.
        result = made.run()
        assert result.kept_promises and result.completed == result.offered
        return result.resumes

    as_shipped = resumes(has_budget=True)
    # As if the turns were longer, so that only the budget holds the streams back.
    monkeypatch.setattr("lanternfall.scheduler.streams.redirects._AVOIDED_FOR_S", 0)
    assert 0 < as_shipped <= resumes(has_budget=True) < 0.7 * resumes(has_budget=False)


def test_nobody_is_moved_if_every_scheduler_of_the_region_is_as_slow():
    made, _ = simulation()
    stutter(made, [VICTIM, "us-east-scheduler-1"], 4, 8)
    counts = streams_at(made, VICTIM, [6, 8])
    made.run()
    assert min(counts) > 5 and not made.cluster.hosts[VICTIM].node.health.is_degraded


def test_schedulers_that_all_stall_in_turn_do_not_pass_their_streams_around():
    made, _ = simulation(options=Options(workload="light", warmup_s=0, seconds=40, load=2))
    hosts = [host for name, host in made.cluster.hosts.items() if "scheduler" in name]
    for turn in range(120):
        host, at_s = hosts[turn % len(hosts)], READY_S + 4 + turn / 4
        made.cluster.clock.call_at(at_s, host.pause)
        made.cluster.clock.call_at(at_s + 0.7, host.wake)
    result = made.run()
    assert result.completed == result.offered and result.resumes < 0.25 * result.offered


def test_a_scheduler_that_was_lately_slow_itself_is_no_reason_to_leave_another():
    made, _ = simulation(options=Options(workload="light", warmup_s=0, seconds=22, load=2))
    stutter(made, ["us-east-scheduler-1"], 4, 6)
    stutter(made, [VICTIM], 16, 21)
    counts = streams_at(made, VICTIM, [20])
    made.run()
    assert counts[0] > 5


def test_a_scheduler_that_is_busy_recovering_a_lost_pods_streams_keeps_them():
    made, _ = simulation()
    counters = made.cluster.hosts[VICTIM].node.counters
    made.cluster.clock.call_at(READY_S + 4, lambda: setattr(counters, "failovers", counters.failovers + 1000))
    stutter(made, [VICTIM], 4, 6)
    assert made.run().resumes == 0


def test_a_partition_costs_a_tenth_as_much_with_hints():
    """All the traffic is in one region, which needs the pods of the others."""
    options = Options(workload="peak", warmup_s=0, seconds=10, load=0.4)
    cut = Partition(at_s=5, regions=("us-east",), for_s=20)
    hinted, plain = (
        simulation(cut, options=options, only_region="us-east", follows_hints=follows)[0].run()
        for follows in (True, False)
    )
    # Both kinds of harm must be there to remove. A quick recompute turns a stall into falling behind.
    # Early frames also save some streams from that, so the harm is counted without them.
    unaided = msgspec.structs.replace(options, policy="no-early-frames")
    harm = simulation(cut, options=unaided, only_region="us-east", follows_hints=False)[0].run().not_good
    assert harm["refused"] > 100 and harm["stalled"] + harm["fell_behind"] > 100
    assert plain.not_good["refused"] > 100 and plain.not_good["stalled"]
    assert hinted.resumes > 100 and "stalled" not in hinted.not_good
    assert hinted.offered - hinted.good < (plain.offered - plain.good) / 10


@pytest.mark.parametrize("how", ["killed", "frozen"])
def test_every_stream_outlives_its_whole_region(how):
    events = [Pause(at_s=5, region="us-east", fraction=1, for_s=999)]
    if how == "killed":
        gone = Kill(at_s=5, role="scheduler", region="us-east", fraction=1, for_s=999)
        events = [gone, Preempt(at_s=5, region="us-east", fraction=1)]
    made, judged = simulation(*events)
    result = made.run()
    assert result.resumes and result.completed == result.offered
    # No reply is decoded again from its start: beyond the prefill of its prompt, a stream pauses only briefly.
    profile, resumed = made.scenario.fleet.default_profile, [each for each in judged if each.was_resumed]
    assert (
        max(each.progress.longest_gap_s - profile.work_s(each.call.prompt_tokens, 0) for each in resumed)
        < 2.5
    )
    assert {client.verdict() for client in judged if client.call.arrival.at_s > 8} == {"good"}
