"""Long prompts fit only the pods of one pool, and there are more of them than one such pod can serve."""

from collections import Counter
from random import Random

import pytest
from msgspec.structs import replace

from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import Fleet, Region, Sizing
from lanternfall.config.models import Model
from lanternfall.config.pools import Pool
from lanternfall.runtime.cores import Cores, controller_for
from lanternfall_lab.fuzz.stage import Stage
from lanternfall_lab.fuzz.traffic import Ask, words

SERVER = Profile(engine="server", lanes=1)


def with_memory(tokens):
    return replace(SERVER, memory_bytes=tokens * SERVER.kv_bytes_per_token)


@pytest.mark.parametrize("cheap_tokens", [20_000, 4000])
def test_more_pods_are_rented_for_long_prompts_that_are_refused(cheap_tokens):
    pools = (
        Pool(name="cheap", market="spot", profile="cheap", pods=1, usd_per_hour=40),
        Pool(name="large", market="spot", usd_per_hour=150),
    )
    region = Region(name="us", cloud="aws", prefill_pods=0, decode_pods=1, max_pods=12, pools=pools)
    profiles = {"default": with_memory(20_000), "cheap": with_memory(cheap_tokens)}
    fleet = Fleet(
        name="kinds",
        regions=(region,),
        profiles=profiles,
        controllers=1,
        boot_s=2,
        sizing=Sizing(slot_s=4, preemptions_per_pod_hour=0),
    )
    stage, rng, clients = Stage(fleet, Cores(controller=controller_for("dpp")), 0), Random(0), []
    stage.run_for(3)
    for _ in range(50):
        clients.append(stage.clients.send(Ask(0, "us", "default", words(rng, 12_000), 200, deadline_s=30)))
        stage.run_for(2)
    outcomes = Counter(each.outcome for each in clients[-25:])
    assert outcomes["length"] >= 20, outcomes


def test_two_models_take_turns_on_the_only_large_pod():
    pools = (
        Pool(name="cheap", market="spot", profile="cheap", pods=2, max_pods=2),
        Pool(name="large", market="spot", pods=1, max_pods=1),
    )
    region = Region(
        name="us", cloud="aws", prefill_pods=0, decode_pods=3, max_pods=3, schedulers=1, pools=pools
    )
    fleet = Fleet(
        name="kinds",
        regions=(region,),
        profiles={"default": with_memory(20_000), "cheap": with_memory(4000)},
        models=(Model(name="a"), Model(name="b")),
        controllers=1,
    )
    stage, rng, clients = Stage(fleet, Cores(controller=controller_for("dpp")), 0), Random(0), []
    for model in [*fleet.model_named.values()] * 30:
        stage.run_for(10)
        clients.append(
            stage.clients.send(Ask(0, "us", "default", words(rng, 5000), 2, deadline_s=8, model=model))
        )
    assert {each.ask.model.name for each in clients if each.outcome == "length"} == {"a", "b"}
