"""Promise 3 when a deadline falls while the scheduler is frozen."""

from dataclasses import replace

import pytest

from lanternfall.client.endpoints import ClientTimeouts
from lanternfall.config.loader import load_fleet
from lanternfall.protocol.request import Request
from lanternfall_lab.emulation.events import Kill, Pause
from lanternfall_lab.options import Options, prepare
from lanternfall_lab.schedulers import may_all_be_down
from lanternfall_lab.sim.run import Simulation
from lanternfall_lab.workloads.scenario import Shard

LIGHT = Options(workload="light", warmup_s=0, seconds=9, load=3)


def paused(deadline_s, count):
    scenario = prepare(LIGHT)

    def arrivals(shard):
        return (replace(arrival, deadline_s=deadline_s) for arrival in scenario.arrivals(shard))

    events = [Pause(at_s=6, role="scheduler", count=count, for_s=7)]
    return Simulation(LIGHT, scenario=replace(scenario, arrivals=arrivals, events=events))


@pytest.mark.parametrize("count", [2, 5, 6], ids=["some", "all but one", "all"])
@pytest.mark.parametrize("deadline_s", [2, 5])
def test_no_request_is_lost_when_schedulers_freeze_for_longer_than_its_deadline(deadline_s, count):
    result = paused(deadline_s, count).run()
    assert result.resumes and result.errors and result.kept_promises


def test_a_timeout_of_the_client_is_lost_while_any_scheduler_runs():
    simulation = paused(5, 5)
    simulation.clients.timeouts = ClientTimeouts(silence_s=1.5)
    assert simulation.run().lost


@pytest.mark.parametrize("deadline_s", [2, 3, 5, 6.999, 7, 10, 600])
def test_the_margin_covers_a_missed_heartbeat_and_two_of_the_longest_round_trips(deadline_s):
    fleet, request = load_fleet("lanternfall"), Request("", "", b"", b"", b"", 1, 0.0, deadline_s)
    rtt_s = max(fleet.rtt_s(*link) for link in fleet.link_between)
    assert ClientTimeouts().between_bytes_s(request.heartbeat_s) + 2 * rtt_s < deadline_s - request.give_up_s


def test_a_live_run_excuses_a_timeout_only_if_its_events_can_stop_every_scheduler():
    fleet = load_fleet("laptop")
    most = [Pause(at_s=5, role="scheduler", count=5, for_s=7), Pause(at_s=5, role="decode", count=6, for_s=7)]
    every = [*most, Kill(at_s=6, role="scheduler")]
    assert not may_all_be_down(most, fleet, 8)
    assert [may_all_be_down(every, fleet, at_s) for at_s in (5.5, 8, 13)] == [False, True, False]


@pytest.mark.parametrize("resume_s", [0.02, 5.0], ids=["slow", "never read in time"])
def test_a_short_deadline_hears_its_ending_in_a_crowd_of_resumes(monkeypatch, resume_s):
    """Each resume is made costly, so that a few hundred are a crowd."""
    monkeypatch.setattr("lanternfall_lab.sim.api_server._RESUME_S", resume_s)
    scenario = prepare(options := Options(workload="light", warmup_s=0, seconds=8, load=3))
    first = next(iter(scenario.arrivals(Shard())))
    long = replace(first, region="us-east", thread=None, reply_tokens=700, deadline_s=60)
    arrivals = [replace(long, at_s=number / 200) for number in range(800)]
    arrivals += [replace(long, at_s=4 + number / 50, reply_tokens=60, deadline_s=4) for number in range(100)]
    events = [Kill(at_s=6, role="scheduler", region="us-east", count=1, for_s=10)]
    result = Simulation(options, scenario=replace(scenario, arrivals=lambda _: arrivals, events=events)).run()
    assert result.resumes > 300 and result.kept_promises
