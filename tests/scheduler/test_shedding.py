"""Whom a full fleet sheds, and how many."""

from random import Random

import pytest

from lanternfall.model.cost import Profile
from lanternfall.model.fleet import Fleet, Tenant
from lanternfall.model.objectives import Objectives, TenantObjectives
from lanternfall.scheduler.shedding import LoadShedder

PROFILE = Profile()
REQUESTS, LONG_REQUESTS = 20_000, 4000
TENANTS = Tenant(name="usual"), Tenant(name="exempt", objectives=TenantObjectives(shed=0))


def shed(occupancy, no_room_share=0.0, idle=0.0, limit=0.01, tenant="usual"):
    """A fifth of the requests are long, and each has a random part of its prompt cached."""
    fleet = Fleet(name="any", regions=(), tenants=TENANTS, objectives=Objectives(shed=limit))
    rng, shedder, refused = Random(0), LoadShedder(fleet), []
    for n in range(REQUESTS):
        tokens = 30_000 if n % 5 == 0 else 1000
        cold_tokens = tokens * rng.random() ** 4
        if rng.random() < no_room_share:
            shedder.note_no_room()
        prefill_s = PROFILE.prefill_s(cold_tokens, tokens - cold_tokens)
        if shedder.sheds(tenant, tokens, prefill_s, occupancy, idle):
            refused.append((tokens, cold_tokens))
        assert len(refused) <= limit * (n + 1)
    return refused


def test_nothing_is_shed_while_there_is_room():
    assert shed(occupancy=1.0) == []


def test_queues_at_some_pods_shed_nothing_while_other_lanes_stand_idle():
    assert shed(occupancy=2.0, idle=0.06) == []


def test_idle_lanes_that_requests_cannot_use_do_not_count_as_room():
    assert shed(occupancy=0.8, idle=0.3, no_room_share=0.005)


def test_a_full_fleet_sheds_only_the_coldest_long_prompts_and_never_starves_them():
    refused = shed(occupancy=2.0)
    assert 0.015 * LONG_REQUESTS < len(refused) <= 0.04 * LONG_REQUESTS
    assert all(tokens == 30_000 and cold_tokens > 20_000 for tokens, cold_tokens in refused)


@pytest.mark.parametrize("limit", [0, 0.001, 0.01, 0.05])
def test_no_overload_takes_it_past_its_limit(limit):
    assert 0.6 * limit * REQUESTS <= len(shed(2.0, no_room_share=0.5, limit=limit)) <= limit * REQUESTS


def test_a_generous_limit_is_used_only_as_far_as_requests_find_no_room():
    calm, overloaded = shed(occupancy=2.0, limit=0.3), shed(occupancy=2.0, no_room_share=0.1, limit=0.3)
    assert len(calm) < 0.6 * len(overloaded)
    assert 0.35 * LONG_REQUESTS < len(overloaded) < 0.6 * LONG_REQUESTS
    assert all(tokens == 30_000 for tokens, _ in overloaded)


def test_a_tenant_can_be_exempt():
    assert shed(occupancy=2.0, no_room_share=0.1, tenant="exempt") == []
