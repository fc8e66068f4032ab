"""Whom a full fleet refuses."""

from random import Random

from lanternfall.model.cost import Profile
from lanternfall.scheduler.triage import Triage

PROFILE = Profile()


def turned_away(occupancy, no_room_share=0.0, idle=0.0):
    """Of 20,000 requests, a fifth are long, and each has a random part of its prompt cached."""
    rng, triage, refused = Random(0), Triage(), []
    for n in range(20_000):
        tokens = 30_000 if n % 5 == 0 else 1000
        cold_tokens = tokens * rng.random() ** 4
        if rng.random() < no_room_share:
            triage.note_no_room()
        if triage.turns_away(tokens, PROFILE.prefill_s(cold_tokens, tokens - cold_tokens), occupancy, idle):
            refused.append((tokens, cold_tokens))
    return refused


def test_nobody_is_turned_away_while_there_is_room():
    assert turned_away(occupancy=1.0) == []


def test_queues_at_some_pods_turn_nobody_away_while_other_lanes_stand_idle():
    assert turned_away(occupancy=2.0, idle=0.06) == []


def test_idle_lanes_that_requests_cannot_use_do_not_count_as_room():
    assert turned_away(occupancy=2.0, idle=0.06, no_room_share=0.005)


def test_a_full_fleet_turns_away_only_the_coldest_long_prompts_and_never_starves_them():
    refused = turned_away(occupancy=2.0)
    assert 0.015 * 4000 < len(refused) <= 0.04 * 4000
    assert all(tokens == 30_000 and cold_tokens > 20_000 for tokens, cold_tokens in refused)


def test_when_requests_find_no_room_anyway_more_of_the_coldest_are_turned_away():
    refused = turned_away(occupancy=2.0, no_room_share=0.1)
    assert 0.35 * 4000 < len(refused) < 0.6 * 4000
    assert all(tokens == 30_000 for tokens, _ in refused)
