"""More long sessions than a rack can serve. Each first turn is long and cold, and the rest are cached."""

from dataclasses import replace
from functools import cache

import pytest

from lanternfall.config.fleet import Fleet, Region
from lanternfall.config.objectives import Objectives
from lanternfall_lab.options import Options, prepare
from lanternfall_lab.sim.run import Simulation
from tests.scheduler.rig import Rig


@cache
def sessions(load, shed=None, is_queue_bounded=True, rival=None):
    """All from one tenant, except for those of `rival`, who sends a tenth."""
    options = Options(workload="sessions", load=load, warmup_s=90, seconds=30, seed=1, shed=shed)
    region = Region(name="r", cloud="any", prefill_pods=0, decode_pods=1, schedulers=1)
    scenario = prepare(options, Fleet(name="one rack", regions=(region,), controllers=0))
    arrivals = scenario.arrivals
    scenario = replace(
        scenario,
        arrivals=lambda shard: (
            a if a.tenant == rival else replace(a, tenant="consumer") for a in arrivals(shard)
        ),
    )
    with pytest.MonkeyPatch.context() as patch:
        if not is_queue_bounded:
            patch.setattr(Objectives, "max_queue_s", lambda *_: float("inf"))
        result = Simulation(options, scenario=scenario).run()
    assert result.kept_promises
    return result


def test_twice_the_load_gives_more_good_requests_and_starves_no_band():
    before, after = sessions(1), sessions(2)
    assert after.shed and after.good > before.good
    assert min(after.good_by_band.values()) > 0.5 * after.good / after.offered


def test_with_no_shedding_it_is_the_bound_on_the_queue_that_prevents_collapse():
    bounded, unbounded = sessions(2, shed=0), sessions(2, shed=0, is_queue_bounded=False)
    assert bounded.shed == 0
    assert bounded.good > sessions(1).good
    assert bounded.good > 2 * unbounded.good


def test_a_dominant_tenant_keeps_its_conversations_under_way():
    assert sessions(1, rival="developers").good > 0.8 * sessions(1).good


def test_an_overloaded_fleet_refuses_without_offering_prompts_to_pod_after_pod():
    rig = Rig(decode=2, regions=3, lanes=1)
    (scheduler, *_), plans = rig.schedulers(), []
    plan = scheduler.pool.planner.plan
    scheduler.pool.planner.plan = lambda routing: plans.append(routing) or plan(routing)
    scheduler.pool.shedder.sheds = lambda request: False
    clients = []
    for _ in range(300):  # Four times what the pods can prefill.
        clients.append(rig.ask(8000, 2))
        rig.run_for(0.03)
    rig.finish()
    assert 40 < sum(client.accepted for client in clients) < 150
    assert len(plans) < 3 * len(clients)
