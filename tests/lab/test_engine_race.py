"""What the race on real engines found, held in the simulator with the profile of its CPU engines."""

from msgspec.structs import replace

from lanternfall.config.cost_model import Profile
from lanternfall.config.objectives import Objectives, pays_to_split
from lanternfall.pod.prefill import PrefillScheduler
from lanternfall_lab.score import Result
from lanternfall_lab.studies.engine_race import replies
from lanternfall_lab.studies.engine_race.traffic import Stairs, arrivals, contexts_in_use_tokens, predict
from lanternfall_lab.studies.peers.stands import one_region

PROFILE = Profile(
    engine="server",
    lanes=1,
    kv_bytes_per_token=2048,
    memory_bytes=2**30,
    fabric_bytes_per_s=3.9e8,
    prefill_a_ms=21.1,
    prefill_b_ms=0.0055,
    prefill_c_ms=8.8e-6,
    decode_d_ms=9.0,
    decode_e_ms=0.39,
    decode_f_ms=0.00017,
    request_ms=15.0,
)
FLEET = replace(one_region(0, 4, PROFILE), objectives=Objectives(delivery_interval_ms=50))
STAIRS = Stairs("agents", [6.0, 10.5, 10.5], 50.0, 1)


def missed(steps: list[Result]) -> int:
    return sum(step.offered - step.good for step in steps)


def test_the_cost_of_requests_lowers_the_prediction():
    free = replace(FLEET, profiles={"default": replace(PROFILE, request_ms=0.0)})
    stairs = STAIRS._replace(rates_per_s=[7.0, 15.0, 15.0])
    assert missed(predict(stairs, FLEET)) > 2 * missed(predict(stairs, free)) + 10


def test_it_shows_in_the_first_tokens_at_a_load_that_is_still_held():
    free = replace(FLEET, profiles={"default": replace(PROFILE, request_ms=0.0)})
    stairs = STAIRS._replace(rates_per_s=[7.0, 12.0, 12.0])
    costly, cheap = predict(stairs, FLEET), predict(stairs, free)
    assert missed(costly) > missed(cheap)
    for slow, quick in zip(costly, cheap, strict=True):
        assert slow.ttft_p50_ms > quick.ttft_p50_ms + 2 * PROFILE.request_ms


def test_streams_that_are_ahead_lend_their_time_to_prefill_and_stay_on_time(monkeypatch):
    """A burst near the end tips a rare replay into a dozen misses, so the bounds are on the mean of several."""
    replays = range(5)

    def replayed():
        return [step for replay in replays for step in predict(STAIRS, FLEET, replay=replay)]

    lending = replayed()
    monkeypatch.setattr(PrefillScheduler, "_mixes_every_prefill", lambda _: False)
    assert missed(replayed()) > 2 * missed(lending) + 10 * len(replays)
    assert missed(lending) <= 0.01 * sum(step.offered for step in lending)


def test_four_engines_that_are_listed_by_name_are_not_parted_as_if_they_could_become_eight():
    region = FLEET.regions[0]
    listed = replace(region, engines=tuple(f"http://engine-{number}" for number in range(4)))
    assert pays_to_split(PROFILE, FLEET.objectives, region.planned_pods)
    assert not pays_to_split(PROFILE, FLEET.objectives, listed.planned_pods)


def test_no_turn_has_the_reply_that_a_simulated_engine_gave_to_the_last():
    turns = [each for each in arrivals(STAIRS, FLEET) if each.thread]
    assert len({id(each.thread) for each in turns}) == len(turns) > 100


def test_the_contexts_in_use_overflow_a_small_cache_and_grow_with_the_rate():
    low, high = contexts_in_use_tokens(Stairs("agents", [2.5, 2.5, 10.0], 45.0, 1), FLEET)
    assert 2 * 57_344 < low < high


def test_a_reply_that_differs_is_named_with_its_position_and_how_far_it_is_from_the_best(monkeypatch):
    asked = []
    monkeypatch.setattr(replies, "_next_logprobs", lambda *args: asked.append(args) or {7: -1.0, 8: -1.5})
    same = replies.Reply(b"first", [1, 2])
    ours = {0: same, 1: replies.Reply(b"second", [5, 8, 3]), 2: same}
    theirs = {0: same, 1: replies.Reply(b"second", [5, 7, 4])}
    assert list(replies.differences([("ours", ours), ("theirs", theirs)], "url")) == [
        "request 1 differs at token 1 of 3",
        "  ours: token 8, whose logprob is 5.0e-01 below the best; reply [5, 8, 3]",
        "  theirs: token 7, whose logprob is 0.0e+00 below the best; reply [5, 7, 4]",
        "1 of 2 requests had replies that differ",
    ]
    assert asked == [("url", b"second", [5])]


def test_when_contexts_overflow_a_cache_we_find_as_many_hits_as_a_router_that_never_moves_them():
    small = replace(PROFILE, memory_bytes=57_344 * PROFILE.kv_bytes_per_token)
    fleet = replace(FLEET, profiles={"default": small})
    stairs = STAIRS._replace(rates_per_s=[4.0, 4.0], step_s=100.0)
    (ours,) = predict(stairs, fleet)
    (theirs,) = predict(stairs, fleet, "smg,prefill_share=0+noise")
    assert ours.prefix_hit_ratio > theirs.prefix_hit_ratio - 0.03
