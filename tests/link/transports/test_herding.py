"""The link falls from 10 Gb/s to 400 Mb/s under thirty schedulers."""

import numpy as np
import pytest

from lanternfall.runtime.cores import Cores
from lanternfall_lab.emulation.events import SetLink
from lanternfall_lab.fuzz.stage import Stage
from lanternfall_lab.fuzz.traffic import Ask
from lanternfall_lab.options import Options
from lanternfall_lab.studies.herding.simulated import watch_simulated
from lanternfall_lab.workloads.herding import RECEIVER, SENDER, SLOW_GBPS, herding_fleet
from tests.scheduler.rig import text


def test_a_gate_that_believes_its_old_estimate_makes_requests_wait_for_over_forty_seconds():
    result, findings = watch_simulated(Options(workload="herding", policy="blind-gate"))
    assert result.kept_promises
    assert findings.longest_wait_s >= 40
    assert findings.granted_on_old_estimate and findings.later_neither_good_nor_refused


@pytest.mark.parametrize("seed", range(2))
def test_our_gate_follows_revokes_and_recovers_in_time(seed):
    result, findings = watch_simulated(Options(workload="herding", seed=seed))
    assert result.kept_promises
    assert findings.failings() == []
    assert findings.caught_in_flight >= 3 and findings.longest_wait_s < 15


@pytest.mark.parametrize("seed", [5, 11])
def test_at_twice_the_load_interactive_requests_pass_the_recomputation_of_those_caught(seed):
    """On these seeds both decode pods have seconds of `flex` prefill queued just after the fall."""
    result, findings = watch_simulated(Options(workload="herding", load=2, seed=seed))
    assert result.kept_promises
    assert findings.failings() == []


@pytest.mark.parametrize("seed", range(2))
def test_requests_that_share_the_prefix_of_one_that_is_being_recomputed_are_on_time_or_refused(seed):
    stage = Stage(fleet := herding_fleet(4), Cores(), seed)
    tenant, prefix = fleet.tenants[0].name, text(6000)

    def ask(number):
        prompt = np.concatenate([prefix, text(40, number)])
        return stage.clients.send(Ask(0.0, RECEIVER, tenant, prompt, 60, deadline_s=40))

    stage.run_for(12)
    caught, later = ask(1), []
    stage.run_for(1.1)
    stage.faults.apply(SetLink(at_s=0, source=SENDER, target=RECEIVER, gbps=SLOW_GBPS))
    stage.run_for(1)
    for number in range(2, 16):
        later.append(ask(number))
        stage.run_for(0.5)
    stage.run_for(10)
    assert (caught.outcome, len(caught.placements), later[-1].outcome) == ("length", 2, "length")
    waits_s = [client.deliveries_s[0] - client.sent_s for client in later if client.accepted]
    assert max(waits_s) <= fleet.ttft_s(tenant, 6040)


def test_at_three_times_the_load_later_requests_are_on_time_or_refused():
    _, findings = watch_simulated(Options(workload="herding", load=3, seed=2))
    assert not findings.later_neither_good_nor_refused


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="An idle pod takes it as late work")
def test_a_cold_prompt_that_comes_after_the_fall_is_on_time_or_refused():
    stage = Stage(fleet := herding_fleet(4), Cores(), 0)
    tenant = fleet.tenants[0].name
    stage.run_for(12)
    stage.faults.apply(SetLink(at_s=0, source=SENDER, target=RECEIVER, gbps=SLOW_GBPS))
    stage.run_for(12)
    client = stage.clients.send(Ask(0.0, RECEIVER, tenant, text(6040), 60, deadline_s=600))
    stage.run_for(15)
    assert client.outcome == "busy" or client.deliveries_s[0] - client.sent_s <= fleet.ttft_s(tenant, 6040)
