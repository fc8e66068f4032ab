"""Serving does not need the control plane, or the other regions."""

import pytest

from lanternfall_lab.emulation.events import Kill, Partition, Preempt
from lanternfall_lab.options import Options, prepare
from lanternfall_lab.sim.run import Simulation

STORE_AND_CONTROLLERS = [Kill(at_s=2, role=role, fraction=1.0, for_s=60) for role in ("store", "controller")]


def run(events, seconds):
    options = Options(workload="light", warmup_s=0, seconds=seconds)
    scenario = prepare(options)
    return Simulation(options, scenario=type(scenario)(**vars(scenario) | {"events": events})).run()


def test_the_load_is_held_with_the_store_and_the_controllers_down_for_a_minute():
    result = run(STORE_AND_CONTROLLERS, 70)
    assert result.held
    assert result.refused == result.errors == 0


def test_a_pod_that_vanishes_meanwhile_is_noticed_without_the_store():
    result = run([*STORE_AND_CONTROLLERS, Preempt(at_s=8, role="decode", pick="busiest")], 15)
    assert result.kept_promises
    assert result.completed == result.offered


@pytest.mark.parametrize("one_way", [False, True])
def test_both_sides_serve_while_a_region_is_cut_off(one_way):
    result = run([Partition(at_s=3, regions=("us-east",), for_s=30, one_way=one_way)], 30)
    assert result.kept_promises
    assert result.errors == 0
    assert min(result.good_by_region.values()) >= 0.95
