import msgspec
import pytest

from lanternfall.config.loader import load_fleet
from lanternfall_lab.report import show_result
from lanternfall_lab.score import Books, ScoreCounters, judge_timing, score
from lanternfall_lab.warm_turns import TurnLogger
from lanternfall_lab.workloads.scenario import Arrival, Conversation

WARMUP_S = 10


def counters_of(*groups):
    """A thousand good requests, and each group of (count, verdict, changes)."""
    counters = ScoreCounters(WARMUP_S)
    for count, verdict, changes in [(1000, "good", {}), *groups]:
        for _ in range(count):
            counters.count(
                verdict, **{"at_s": 11, "region": "a", "prompt_tokens": 100, "ttft_s": 0.1} | changes
            )
    return counters


def scored(counters, **books):
    return score(counters, Books(**books), "simulated", 120, 0)


CASES = {
    "one in a hundred may be refused": ([(10, "refused", {})], True),
    "but no more": ([(11, "refused", {})], False),
    "one in twenty may be late in a region": (
        [(19, "good", {"region": "b"}), (1, "stalled", {"region": "b"})],
        True,
    ),
    "a bad region": ([(1, "error", {"region": "b"})], False),
    "a bad minute": ([(1, "error", {"at_s": 70})], False),
    "minutes count from the end of the warm-up": ([(1, "error", {"at_s": 69})], True),
    "a bad band": ([(1, "fell_behind", {"prompt_tokens": 40_000})], False),
    "refusals in the warm-up do not count": ([(500, "refused", {"at_s": 9})], True),
    "a wrong token in the warm-up does": ([(1, "wrong", {"at_s": 9})], False),
    "and so does a lost request": ([(1, "lost", {"at_s": 9})], False),
}


@pytest.mark.parametrize(("groups", "held"), CASES.values(), ids=CASES)
def test_held(groups, held):
    assert scored(counters_of(*groups)).held == held


@pytest.mark.parametrize(("gaps", "held"), [({250: 99, 900: 1}, True), ({250: 98, 251: 2}, False)])
def test_the_p99_gap_may_reach_250_ms(gaps, held):
    counters = counters_of()
    counters.gap_ms = gaps
    assert scored(counters).held == held


def test_a_limit_violation_voids_the_run():
    result = scored(counters_of(), limit_violations=1)
    assert not result.held and not result.kept_promises


def test_a_cache_hit_that_is_longer_than_its_prompt_voids_the_run():
    counters = counters_of()
    counters.count_plan(1, "reuse", False, 100, 100)
    assert scored(counters).kept_promises
    counters.count_plan(1, "reuse", False, 100, 101)
    assert not scored(counters).held and not scored(counters).kept_promises


@pytest.mark.parametrize(("left_s", "is_kept"), [(1.25, True), (10, False)])
def test_an_accepted_stream_may_end_in_an_error_only_as_its_time_runs_out(left_s, is_kept):
    counters = counters_of()
    counters.count_error(left_s)
    assert scored(counters).kept_promises == is_kept


def test_tallies_add_up():
    whole = counters_of((5, "late_first_token", {"ttft_s": 3}))
    whole.add(counters_of((20, "late_first_token", {"ttft_s": 2}), (1, "lost", {"at_s": 0})))
    result = scored(whole, usd=4)
    assert (result.offered, result.good, result.completed, result.lost) == (2025, 2000, 2025, 1)
    assert (result.ttft_p50_ms, result.ttft_p99_ms, result.usd_per_million_good) == (100, 2000, 2000)


def test_flex_is_good_however_slow():
    slow = {"first_late_s": 60, "worst_late_s": 60, "longest_gap_s": 9}
    assert (judge_timing(flex=True, **slow), judge_timing(flex=False, **slow)) == ("good", "late_first_token")


def test_a_conversation_is_served_only_if_every_turn_after_the_warm_up_completed():
    counters = ScoreCounters(WARMUP_S)
    for turns in [
        [(9, "refused"), (11, "good"), (12, "late_first_token")],
        [(11, "good"), (12, "refused"), (13, "error"), (14, "good")],
        [(9, "refused")],
    ]:
        conversation = Conversation()
        for at_s, verdict in turns:
            counters.count_turn(verdict, Arrival(at_s, "a", "any", (), (), 1, conversation=conversation))
    assert scored(counters).conversations_served_share == 0.5


def test_flex_work_does_not_hide_the_misses_of_urgent_work_or_its_own_backlog():
    counters = ScoreCounters(10)
    for verdict in ["good"] * 98 + ["refused"] * 2:
        counters.count(verdict, 11, "a", 100, 0.1)
    for ttft_s in [1.0] * 150 + [90.0] * 50:
        counters.count("good", 11, "a", 100, ttft_s, flex=True)
    result = score(counters, Books(), "simulated", 60, 0)
    assert result.held and result.flex.urgent_not_held_because == ["98.00% good overall"]
    assert (result.flex.good, result.flex.started, result.flex.ttft_p99_ms) == (200, 150, 90_000)


def test_what_was_never_measured_is_not_given_as_zero(capsys):
    counters = ScoreCounters(WARMUP_S)
    counters.count("refused", at_s=11, region="a", prompt_tokens=100, ttft_s=None)
    result = scored(counters)
    assert {result.ttft_p50_ms, result.ttft_p99_ms, result.gap_p99_ms, result.prefix_hit_ratio} == {None}
    show_result(result, {})
    assert "p50 - ms" in capsys.readouterr().out


def sent_by(*groups):
    """Ten thousand good requests of one tenant, and each group of (count, verdict, tenant, model, prompt)."""
    whole = ScoreCounters(WARMUP_S)
    for count, verdict, tenant, model, prompt_tokens in [(10_000, "good", "big", "m", 99), *groups]:
        counters = ScoreCounters(WARMUP_S)
        for at_s in [9] * 5 + [11] * count:
            counters.count(verdict, at_s, "a", 100, 0.1)
            counters.count_sender(verdict, Arrival(at_s, "a", tenant, (), (), 1), model, prompt_tokens)
        whole.add(counters)
    return whole


FOR_ALL = {
    "one in twenty may fail for a model": ([(19, "good", "big", "n", 9), (1, "error", "big", "n", 9)], ""),
    "a bad model": ([(18, "good", "big", "n", 9), (1, "error", "big", "n", 9)], "94.74% good for model n"),
    "a band of tenants is judged as a whole": (
        [
            (9, "good", "a", "m", 9),
            (9, "good", "b", "m", 9),
            (1, "good", "c", "m", 9),
            (1, "error", "d", "m", 9),
        ],
        "",
    ),
    "the next band hides nothing": (
        [(10, "good", "a", "m", 9), (90, "good", "b", "m", 9), (1, "refused", "c", "m", 9)],
        "0.00% good for tenants with 1-9 requests",
    ),
    "one huge request": ([(1, "refused", "big", "m", 19_999)], "98.04% of tokens in good requests"),
}


@pytest.mark.parametrize(("groups", "failing"), FOR_ALL.values(), ids=FOR_ALL)
def test_held_for_all(groups, failing):
    result = scored(sent_by(*groups))
    assert (result.held, result.held_for_all) == (True, not failing)
    assert "".join(result.not_held_for_all_because) == failing


def test_a_load_that_is_not_held_is_not_held_for_all():
    assert not scored(sent_by(), limit_violations=1).held_for_all


@pytest.mark.parametrize(("slow", "is_held"), [(5, True), (6, False)])
def test_one_warm_turn_in_twenty_may_be_slow(slow, is_held):
    counters = sent_by()
    logger = TurnLogger(counters.turn_log, WARMUP_S)
    for at_s, ttft_s in [(0, 0.5)] + [(20, 3.0)] * slow + [(20, 0.5)] * (100 - slow):
        logger.note(load_fleet("laptop").default_profile, [(512, 7)], 600, at_s, ttft_s, 5.0)
    result = scored(counters)
    assert (result.held_for_all, result.warm_prompt_share) == (is_held, (100 - slow) / 100)
    assert (result.warm_ttft_p50_ms, result.warm_ttft_p99_ms) == (500, 3000)


def test_models_and_tenants_are_counted_after_the_warm_up():
    result = msgspec.to_builtins(scored(sent_by((2, "refused", "small", "m", 9))))
    assert result["by_model"] == {"m": {"offered": 10_002, "good": 10_000}}
    assert result["by_tenant"]["small"] == {"offered": 2, "good": 0}
    assert result["warm_prompt_share"] is result["warm_ttft_p99_ms"] is None
