"""The link falls from 10 Gb/s to 400 Mb/s under thirty schedulers."""

import pytest

from lanternfall_lab.options import Options
from lanternfall_lab.studies.herding.simulated import watch_simulated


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
