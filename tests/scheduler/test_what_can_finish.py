"""A request is accepted only if it can finish, in memory and in time, and leaves the others able to."""

from functools import partial

import pytest
from msgspec.structs import replace

from lanternfall.config.fleet import Fleet
from lanternfall.config.objectives import Objectives
from lanternfall.scheduler.admission.fair_share import QuotaStatus
from lanternfall_lab.emulation.events import Slow
from tests.known_issues import known_issue
from tests.scheduler.rig import Rig, memory_of, pod_of, text

SERVER = {"engine": "server", "lanes": 1}
UNKNOWN_LENGTH = {"ignore_eos": False}


def with_one_tenant(rig):
    (scheduler,) = rig.schedulers()
    scheduler.reconfigure(replace(scheduler.config.fleet, tenants=scheduler.config.fleet.tenants[:1]))
    return rig


def burst(rig, count, *ask, gap_s=0.05, **more):
    clients = []
    for _ in range(count):
        clients.append(rig.ask(*ask, **more))
        rig.run_for(gap_s)
    rig.finish()
    return [client.outcome for client in clients if client.accepted]


@pytest.mark.parametrize("engine", [SERVER, {}], ids=["server", "rack"])
def test_replies_of_known_length_are_accepted_only_as_far_as_memory_will_hold_them(engine):
    rig = with_one_tenant(Rig(decode=1, memory_bytes=memory_of(256), **engine))
    assert burst(rig, 60, 50, 1500, deadline_s=60) == ["length"] * 18


def test_a_large_limit_alone_reserves_nothing():
    rig = Rig(decode=1, memory_bytes=memory_of(256), **SERVER)
    assert burst(rig, 60, 50, 30_000, sim_output_tokens=200, **UNKNOWN_LENGTH) == ["stop"] * 60


def test_memory_is_reserved_for_as_long_a_reply_as_recent_ones():
    rig = with_one_tenant(Rig(decode=1, memory_bytes=memory_of(256), **SERVER))
    rig.schedulers()[0].counters.usual_reply_tokens["large"] = 1500
    assert burst(rig, 60, 50, 4000, sim_output_tokens=1500, deadline_s=60, **UNKNOWN_LENGTH) == ["stop"] * 18


@pytest.mark.parametrize("lanes", [1, 4])
def test_replies_that_would_make_each_other_miss_their_deadlines_are_not_all_accepted(lanes):
    rig = Rig(decode=1, lanes=lanes, decode_d_ms=5, decode_e_ms=2)  # Alone, 500 tokens take 3.5 s.
    outcomes = burst(rig, 16 * lanes, 50, 500, deadline_s=8.5, gap_s=0.01)
    assert len(outcomes) >= 3 * lanes and set(outcomes) == {"length"}


@pytest.mark.parametrize(
    ("others", "has_one_tenant"),
    [((50, 500), False), ((50, 500), True), ((4000, 2), True)],
    ids=["streams", "streams, one tenant", "prefills, one tenant"],
)
def test_later_work_does_not_make_an_accepted_reply_miss_its_deadline(others, has_one_tenant):
    rig = Rig(decode=1, decode_d_ms=5, decode_e_ms=2, **SERVER)
    if has_one_tenant:
        with_one_tenant(rig)
    hurried = rig.ask(50, 500, deadline_s=8.5)
    rig.run_for(0.3)
    assert burst(rig, 30, *others, gap_s=0.2)
    assert hurried.outcome == "length"
    rig.run_for(5)
    assert rig.held() == {} and len(burst(rig, 16, 50, 100)) == 16


@pytest.mark.parametrize("tokens", range(20, 200, 12))
def test_an_idle_fleet_accepts_a_reply_however_it_compares_with_its_deadline(tokens):
    assert burst(Rig(decode=1, **SERVER), 1, 500, tokens, deadline_s=3)


def test_a_request_that_can_have_no_token_before_it_is_given_up_is_refused():
    rig = Rig(decode=1, prefill=1)
    assert burst(rig, 1, 6000, 1, deadline_s=2) == ["length"]
    assert burst(rig, 1, 16_000, 1, deadline_s=2) == []


@pytest.mark.parametrize("engine", [SERVER, {}], ids=["server", "rack"])
@pytest.mark.parametrize(
    ("prompt", "max_tokens", "more", "was_accepted", "field"),
    [
        (9000, 1, {}, False, "prompt"),
        (7400, 1000, {}, False, "max_tokens"),
        (7400, 1000, {"sim_output_tokens": 999, **UNKNOWN_LENGTH}, True, "max_tokens"),
    ],
    ids=["the prompt", "a reply of known length", "a reply that turns out so"],
)
def test_what_no_pod_has_memory_for_gets_an_error_that_names_the_field(
    engine, prompt, max_tokens, more, was_accepted, field
):
    rig = Rig(memory_bytes=memory_of(64), **engine)
    client = rig.ask(prompt, max_tokens, deadline_s=60, **more)
    rig.run_for(30)
    assert (client.outcome, client.accepted) == ("context_length_exceeded", was_accepted)
    assert [breach.endswith(f"got 400 for `{field}`") for breach in rig.clients.breaches] == [True]


@pytest.mark.parametrize("engine", [SERVER, {}], ids=["server", "rack"])
def test_what_only_just_fits_is_served(engine):
    rig = Rig(memory_bytes=memory_of(64), **engine)
    assert burst(rig, 1, 7400, 280) == ["length"]
    assert burst(rig, 1, 7670, 5000, sim_output_tokens=100, **UNKNOWN_LENGTH) == ["stop"]


@pytest.mark.parametrize("engine", [SERVER, {}], ids=["server", "rack"])
def test_a_tight_deadline_cannot_keep_a_pod_from_other_tenants(engine):
    rig = Rig(decode=1, **engine)
    hurried = rig.ask(50, 1000, deadline_s=26)
    rig.run_for(0.5)
    assert hurried.accepted
    assert len(burst(rig, 80, 50, 300, tenant="small")) == 80


FROM_OTHERS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="A promise takes at most half of a pod from other tenants"
)


@pytest.mark.parametrize("tenant", ["large", pytest.param("small", marks=FROM_OTHERS)])
def test_among_several_tenants_later_prefills_do_not_make_a_very_tight_deadline_be_missed(tenant):
    rig = Rig(decode=1, decode_d_ms=5, decode_e_ms=2, **SERVER)
    hurried = rig.ask(50, 500, deadline_s=8.5)
    rig.run_for(0.3)
    burst(rig, 40, 4000, 2, gap_s=0.2, tenant=tenant)
    assert hurried.outcome == "length"


SLOWED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Admission plans with the speed that the engine has had"
)


@pytest.mark.parametrize("factor", [1.1, pytest.param(1.8, marks=SLOWED)])
def test_a_tight_deadline_is_kept_if_its_engine_then_slows(factor):
    rig = Rig(decode=1, **SERVER)
    hurried = rig.ask(50, 500, deadline_s=15)
    rig.run_for(0.5)
    rig.faults.strike(pod_of(hurried), Slow(factor=factor, for_s=60))
    rig.finish()
    assert hurried.outcome == "length"


@pytest.mark.parametrize("pods", [2, 4])
def test_another_tenants_streams_are_not_packed_beside_a_tight_deadline_while_other_pods_have_room(pods):
    rig = Rig(decode=pods, **SERVER)
    hurried = rig.ask(50, 500, deadline_s=15)
    rig.run_for(0.5)
    assert burst(rig, 200, 50, 300, gap_s=0.06, tenant="small") == ["length"] * 200
    assert hurried.outcome == "length"


def test_but_they_go_there_once_the_others_are_full():
    rig = Rig(decode=2, decode_d_ms=5, decode_e_ms=2, **SERVER)
    hurried = rig.ask(50, 2000, deadline_s=20)
    rig.run_for(0.5)
    assert hurried.accepted and len(burst(rig, 26, 50, 300, gap_s=0.1, tenant="small")) == 26


def test_nor_does_a_tight_deadline_cost_another_tenant_its_cache_hit():
    rig = Rig(decode=2, **SERVER)
    first = rig.ask(text(1500), 1, tenant="small")
    rig.finish()
    (other,) = (pod for host, pod in rig.world.pods() if host.me.name != first.placements[0].prefill_pod)
    other.open = False
    rig.run_for(0.5)
    rig.ask(50, 500, deadline_s=15)
    rig.run_for(0.5)
    other.open = True
    other.hardware.evict(1.0)
    rig.run_for(0.5)
    again = rig.ask(text(1500), 1, tenant="small")
    rig.finish()
    assert again.cached_tokens == 1408


def test_flex_work_that_has_time_for_a_token_is_accepted_by_an_idle_fleet():
    assert burst(Rig(decode=1), 1, 20_000, 50, deadline_s=5, flex=True) == ["length"]


def test_memory_that_is_reserved_for_long_replies_counts_against_their_tenants_share():
    rig = Rig(decode=1, memory_bytes=memory_of(2000))
    for _ in range(3):
        rig.ask(50, 400, tenant="small")
    for _ in range(7):
        rig.ask(50, 30_000, deadline_s=500)
    rig.run_for(3)
    fair_share = rig.schedulers()[0].pool.fair_share
    assert fair_share.quota_status("large") is QuotaStatus.DOMINANT


@pytest.mark.parametrize(("prompt", "max_tokens"), [(9000, 20), (7000, 1200)])
def test_what_only_another_regions_pods_can_hold_is_served_there(monkeypatch, prompt, max_tokens):
    def with_small_pods_at_home(**keys):
        (home, away), profiles = keys["regions"], keys["profiles"]
        profiles["small"] = replace(profiles["default"], memory_bytes=memory_of(64))
        home = replace(home, decode_profile="small", prefill_profile="small")
        return Fleet(**keys | {"regions": (home, away)})

    monkeypatch.setattr("tests.scheduler.rig.Fleet", with_small_pods_at_home)
    rig = Rig(decode=8, prefill=4, regions=2, memory_bytes=memory_of(2000))
    assert burst(rig, 3, prompt, max_tokens, gap_s=3) == ["length"] * 3


@pytest.mark.parametrize(
    ("tokens", "more", "outcome"),
    [
        (5000, {}, "deadline_too_short"),
        (450, {}, "deadline_too_short"),
        (400, {}, "deadline_exceeded"),
        (5000, {"ignore_eos": False, "sim_output_tokens": 100}, "stop"),
    ],
)
def test_a_reply_that_is_known_to_need_over_twice_its_deadline_is_not_accepted(tokens, more, outcome):
    rig = Rig(decode=1)
    client = rig.ask(100, tokens, deadline_s=5, **more)
    rig.finish()
    assert (client.outcome, bool(client.tokens)) == (outcome, outcome != "deadline_too_short")


def test_a_simulated_reply_is_judged_by_where_it_will_stop():
    rig = Rig(decode=1)
    client = rig.ask(100, 5000, deadline_s=30, sim_output_tokens=10)
    rig.finish()
    assert client.outcome == "stop"


@known_issue
def test_a_reply_that_is_known_to_need_less_than_twice_its_deadline_is_accepted_only_if_it_can_finish():
    rig = Rig(decode=1)
    client = rig.ask(100, 400, deadline_s=5)
    rig.finish()
    assert client.outcome == "length" or not client.accepted


@pytest.mark.parametrize("engine", [SERVER, {}], ids=["server", "rack"])
def test_a_loose_objective_does_not_make_an_idle_fleet_refuse_a_short_deadline(monkeypatch, engine):
    loose = Objectives(tpot_ms=2000, ttft_base_ms=60_000)
    monkeypatch.setattr("tests.scheduler.rig.Fleet", partial(Fleet, objectives=loose))
    rig = Rig(decode=1, **engine)
    client = rig.ask(10, 2, deadline_s=3)
    rig.finish()
    assert client.outcome == "length"
