"""More bound models than their geography has pods, with no faults and no spare pods to hide a missed turn."""

from random import Random

import pytest

from lanternfall.config.fleet import Fleet, Region
from lanternfall.config.models import Model
from lanternfall.runtime.cores import Cores, controller_for
from lanternfall_lab.fuzz.models import (
    SEEDS_OF_BOUND_MODELS,
    draw_bound_models_fleet,
    draw_bound_models_traffic,
)
from lanternfall_lab.fuzz.stage import Stage
from lanternfall_lab.fuzz.traffic import Ask, words
from lanternfall_lab.policies import cores_for


@pytest.mark.parametrize("seed", [SEEDS_OF_BOUND_MODELS[n] for n in (1, 3, 4, 6)])
def test_most_bound_requests_are_served_while_their_models_take_turns(seed):
    fleet = draw_bound_models_fleet(Random(f"fleet {seed}"))
    stage, clients = Stage(fleet, cores_for("lanternfall"), seed), []
    stage.run_for(3)
    for ask in draw_bound_models_traffic(Random(f"traffic {seed}"), fleet, 240.0):
        stage.clock.call_at(3 + ask.at_s, lambda ask=ask: clients.append(stage.clients.send(ask)))
    stage.run_for(240)
    while stage.clients.open:
        stage.run_for(1)
    bound = [each for each in clients if each.ask.inference_geo]
    assert sum(each.outcome == each.ask.finish_reason for each in bound) > len(bound) / 2


@pytest.mark.parametrize("deadlines_s", [(200, 400), (400, 200)], ids=str)
def test_the_earliest_deadline_has_the_first_turn(deadlines_s):
    """Loading takes 120 s, so both can be served in that order, and in no other."""
    region = Region(name="eu", cloud="aws", geo="eu", prefill_pods=0, decode_pods=1, max_pods=1, schedulers=1)
    fleet = Fleet(name="turns", regions=(region,), models=tuple(Model(name=n) for n in "abc"), controllers=1)
    stage, rng = Stage(fleet, Cores(controller=controller_for("fixed")), 0), Random(0)
    stage.run_for(20)
    asks = [
        Ask(
            0,
            "eu",
            "default",
            words(rng, 50),
            2,
            deadline_s=s,
            model=fleet.model_named[name],
            inference_geo="eu",
        )
        for name, s in zip("bc", deadlines_s, strict=True)
    ]
    clients = [stage.clients.send(ask) for ask in asks]
    while stage.clients.open:
        stage.run_for(1)
    assert [each.outcome for each in clients] == ["length", "length"]
