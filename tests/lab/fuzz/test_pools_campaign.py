"""The campaign with pools, and faults that it must catch."""

from collections import Counter
from random import Random

import pytest

from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import Fleet, Region
from lanternfall.config.pools import Pool
from lanternfall.controller.observation import Observer
from lanternfall.runtime.cores import Cores
from lanternfall_lab.fuzz.api.run import run_api_seed
from lanternfall_lab.fuzz.pools import FIRST_POOLS_SEED, PoolsWitness
from lanternfall_lab.fuzz.run import run_seed
from lanternfall_lab.fuzz.stage import Stage
from lanternfall_lab.fuzz.traffic import Ask, words

SEEDS = range(FIRST_POOLS_SEED, FIRST_POOLS_SEED + 60)


@pytest.mark.parametrize("seed", SEEDS[:8])
def test_every_promise_holds_with_pools(seed):
    assert run_seed(seed).breaches == []


@pytest.mark.parametrize("seed", [706_000_861, 706_001_280, 706_002_350, 707_006_095])
def test_idle_prefill_pods_with_no_decoder_of_their_kind_do_not_hide_the_pods_that_can_serve(seed):
    assert run_seed(seed).breaches == []


def test_a_pod_that_seems_to_have_changed_its_model_already_is_not_told_to_leave():
    assert run_seed(706_002_336).breaches == []


@pytest.mark.parametrize("seed", SEEDS[5:8])
def test_every_promise_holds_with_pools_of_real_engines(seed):
    assert run_api_seed(seed).breaches == []


def is_caught(check):
    return any(breach.startswith(check) for seed in SEEDS for breach in run_seed(seed).breaches)


def test_kv_cache_between_unlike_pods_is_caught(monkeypatch):
    monkeypatch.setattr(Fleet, "kv_kind_of", lambda *_: (0, 0, ""))
    assert is_caught("mixed")


def test_a_retired_reserved_pod_is_caught(monkeypatch):
    monkeypatch.setattr(Observer, "bound", lambda self, region, wanted: dict.fromkeys(wanted, 0))
    assert is_caught("retired")


def test_the_slowest_servers_decode_first():
    profiles = {"default": Profile(engine="server", lanes=1)}
    profiles["slow"] = Profile(engine="server", lanes=1, prefill_b_ms=0.2)
    pools = Pool(name="a", market="reserved", pods=4), Pool(name="b", market="spot", profile="slow")
    region = Region(name="us", cloud="any", prefill_pods=0, decode_pods=8, pools=pools)
    stage = Stage(Fleet(name="unlike", regions=(region,), profiles=profiles, stores=1), Cores())
    stage.run_for(2)
    for number in range(10):
        stage.clients.send(Ask(0, "us", "default", words(Random(number), 2000), 40))
        stage.run_for(0.2)
    assert {host.me.name.split("-")[2] for host, pod in stage.world.pods() if pod.usage().decode_lane_s} == {
        "b"
    }


@pytest.mark.parametrize("others", [1, 4])
def test_servers_that_cannot_share_kv_cache_share_the_load(others):
    profiles = {
        "default": Profile(engine="server", lanes=1),
        "fp8": Profile(engine="server", lanes=1, layers=63),
    }
    pools = Pool(name="a", market="reserved", pods=4), Pool(name="b", market="spot", profile="fp8")
    region = Region(name="us", cloud="any", prefill_pods=0, decode_pods=4 + others, pools=pools)
    stage = Stage(Fleet(name="unlike", regions=(region,), profiles=profiles, stores=1), Cores())
    witness, rng = PoolsWitness(stage.world, Counter()), Random(0)
    stage.witnesses.append(witness.judge)
    stage.run_for(2)
    for _ in range(200):
        stage.clients.send(Ask(0, "us", "default", words(rng, 2000), 20))
        stage.run_for(0.25 / (4 + others))
    stage.run_for(5)
    usage = {host.me.name: pod.usage() for host, pod in stage.world.pods()}
    for work in ("prefill_lane_s", "decode_lane_s"):
        own, total = (sum(getattr(u, work) for n, u in usage.items() if part in n) for part in ("-b-", "-"))
        assert own / total == pytest.approx(others / (4 + others), rel=0.5)
    assert witness.breaches == stage.clients.breaches == []
