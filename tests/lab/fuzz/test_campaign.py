from collections import Counter

import pytest
from typer.testing import CliRunner

from lanternfall.cli.main import app
from lanternfall.pod import decode, replay
from lanternfall.pod.jobs import Jobs
from lanternfall.protocol.tokens import BLOCK_TOKENS
from lanternfall.scheduler.admission.flex import FlexQueue
from lanternfall_lab.fuzz import run
from lanternfall_lab.fuzz.models import (
    FIRST_MODELS_SEED,
    SEEDS_OF_BOUND_MODELS,
    SEEDS_OF_RARE_MODELS,
    has_several_models,
)
from lanternfall_lab.fuzz.run import (
    FIRST_WIDE_SEED,
    SEEDS_OF_CELLS,
    SEEDS_OF_SLACK,
    SEEDS_OF_WATCHERS,
    run_seed,
)
from tests.scheduler.rig import Rig, memory_of

RARE_PATHS = (
    "resumes",
    "failovers",
    "Migrate",
    "RemoteBlocks",
    "Keep",
    "stream",
    "busy",
    "deadline_exceeded",
    "stop",
)
RARER_PATHS = ("hits corrected", "deferred", "deferred to the end")


def seeds(count):
    return range(FIRST_WIDE_SEED, FIRST_WIDE_SEED + count)


def failures(reports):
    return {report.seed: report.breaches for report in reports if report.breaches}


def test_a_short_campaign_keeps_every_promise_and_reaches_the_rare_paths():
    reports = [run_seed(seed) for seed in (*range(60), *seeds(25))]
    assert failures(reports) == {}
    for paths, among in (RARE_PATHS, reports[:60]), (RARER_PATHS, reports):
        seen = sum((report.seen for report in among), Counter())
        assert [path for path in paths if not seen[path]] == []


def test_regions_of_several_cells_keep_every_promise_and_survive_forgeries():
    reports = [run_seed(seed) for seed in SEEDS_OF_CELLS[:15]]
    assert failures(reports + [run_seed(seed, hostile=True) for seed in SEEDS_OF_CELLS[15:18]]) == {}
    assert all(report.seen["CellDigest"] for report in reports)


def test_cells_whose_watchers_are_lost_frozen_or_cut_off_keep_every_promise_and_survive_forgeries():
    reports = [run_seed(seed) for seed in SEEDS_OF_WATCHERS[:10]]
    assert failures(reports + [run_seed(seed, hostile=True) for seed in SEEDS_OF_WATCHERS[10:12]]) == {}
    assert all(report.seen["RelayedReports"] and report.seen["ReportVia"] for report in reports)


def test_every_promise_is_kept_when_timers_use_their_slack():
    assert failures([run_seed(seed) for seed in SEEDS_OF_SLACK[:8]]) == {}


def test_pods_whose_models_the_controller_changes_during_faults_keep_every_promise():
    reports = [
        run_seed(FIRST_MODELS_SEED + n) for n in range(8, 36) if has_several_models(FIRST_MODELS_SEED + n)
    ]
    assert failures(reports) == {}
    assert sum(report.seen["ChangeModel"] for report in reports)


def test_requests_for_models_that_take_turns_are_answered_or_refused():
    reports = [run_seed(seed) for seed in SEEDS_OF_RARE_MODELS[:2]]
    assert failures(reports) == {}
    assert sum(report.seen["ChangeModel"] for report in reports)


def test_bound_models_take_turns_during_faults_and_stay_inside_their_geography():
    reports = [run_seed(seed) for seed in SEEDS_OF_BOUND_MODELS[1:4:2]]
    assert failures(reports) == {}
    assert all(report.seen["ChangeModel"] and report.seen["served in a named geo"] for report in reports)


@pytest.mark.parametrize("seed", [SEEDS_OF_BOUND_MODELS[n] for n in (1, 3)])
def test_most_bound_requests_are_served_while_their_models_take_turns(seed):
    report = run_seed(seed)
    assert report.seen["served in a named geo"] > report.seen["bound requests"] / 2


@pytest.mark.parametrize("seed", [180024, 901453, 902139, 904044, 904691])
def test_a_seed_that_once_held_memory_for_a_minute_passes(seed):
    assert run_seed(seed).breaches == []


def test_a_pod_takes_a_role_with_less_memory_only_once_what_it_is_sending_fits():
    assert run_seed(7015680).breaches == []


def test_the_streams_of_a_cut_off_region_with_a_slow_pod_end_in_time():
    assert run_seed(9002465).breaches == []


@pytest.mark.parametrize("seed", [731_000_086, 731_000_122])
def test_no_reserved_pod_is_retired_to_make_way_for_a_need(seed):
    assert run_seed(seed).breaches == []


def test_no_prefill_is_kept_after_every_request_has_ended():
    assert run_seed(12000886).breaches == []


def test_a_request_with_minutes_to_spare_is_served_after_the_faults():
    assert run_seed(12001768).breaches == []


def test_deferred_work_starts_though_the_cheapest_pod_has_lost_its_gate():
    assert run_seed(13003465).breaches == []


def test_forged_messages_crash_no_core():
    reports = [run_seed(seed, hostile=True) for seed in (*range(12), *seeds(4))]
    assert failures(reports) == {}
    assert sum(report.seen["forgeries"] for report in reports[:12]) > 20_000


@pytest.mark.parametrize("seed", [3, FIRST_WIDE_SEED])
def test_a_seed_repeats_exactly(seed):
    assert run_seed(seed) == run_seed(seed) != run_seed(seed + 1)


PLANTED = {
    "no-positions": "wrong",
    "dropped-layer-unverified": "wrong",
    "no-deadlines": "lost",
    "no-failover": "failed",
    "no-expiry": "leaked",
    "overbooked-memory": "over",
}


@pytest.mark.parametrize(("policy", "check"), PLANTED.items())
@pytest.mark.parametrize("among", [range(100), seeds(100)], ids=["narrow", "wide"])
def test_a_planted_bug_is_caught(policy, check, among):
    assert any(breach.startswith(check) for seed in among for breach in run_seed(seed, policy).breaches)


@pytest.mark.parametrize("for_s", [90, float("inf")])
def test_replies_that_are_kept_too_long_are_caught(monkeypatch, for_s):
    monkeypatch.setattr(replay, "REPLAY_BUFFER_S", for_s)
    assert "keeps replies" in run_seed(0).breaches[0]


def test_a_reply_whose_expiry_is_renewed_once_is_caught(monkeypatch):
    def expire_at_the_second_time(self, now_s):
        for name, kept in list(self.replies.items()):
            if kept.until_s < now_s and (self, name) not in renewed:
                renewed.add((self, name))
                self.replies[name] = kept._replace(until_s=now_s + replay.REPLAY_BUFFER_S)
        rightly(self, now_s)

    renewed, rightly = set(), replay.ReplayBuffer.expire
    monkeypatch.setattr(replay.ReplayBuffer, "expire", expire_at_the_second_time)
    assert "keeps replies" in run_seed(0).breaches[0]


def test_a_cache_hit_that_is_never_corrected_is_caught(monkeypatch):
    monkeypatch.setattr(Jobs, "_check_hit", lambda self, job: None)
    assert any(breach.startswith("untrue") for seed in seeds(100) for breach in run_seed(seed).breaches)


def test_deferred_work_that_never_starts_is_caught(monkeypatch):
    monkeypatch.setattr(FlexQueue, "_take_turns", lambda self, count, now_s: [])
    assert any(breach.startswith("stuck") for seed in seeds(5) for breach in run_seed(seed).breaches)


def test_a_hang_is_caught(monkeypatch):
    def spin(self):
        while True:
            pass

    monkeypatch.setattr(decode.DecodeStreams, "expire", spin)
    monkeypatch.setattr(run, "HUNG_CPU_S", 0.3)
    assert "hung" in run_seed(0).breaches[0]


@pytest.mark.live
def test_a_failure_prints_the_command_that_replays_it():
    first = CliRunner().invoke(app, ["campaign", "--seeds=8", "--policy=no-failover", "--processes=2"])
    line = next(line for line in first.output.splitlines() if line.startswith("FAILED"))
    again = CliRunner().invoke(app, line.split()[2:])
    assert first.exit_code == again.exit_code == 1
    assert again.output.split(line)[1].splitlines()[1] == first.output.split(line)[1].splitlines()[1]


def test_a_resume_that_goes_back_to_the_first_attempt_is_not_told_the_hit_of_an_abandoned_one():
    assert not run_seed(15_011_394).breaches


def test_a_region_that_starts_empty_is_rented_decode_pods_on_which_a_stalled_recovery_goes_on():
    assert run_seed(715_303_614).breaches == []


@pytest.mark.parametrize("blocks", [200, 100])
@pytest.mark.parametrize("is_recovery", [False, True])
def test_a_stalled_attempt_is_made_again_on_the_only_decode_pod(blocks, is_recovery):
    """A pod keeps a recovery with a near deadline until it is needed, and a first attempt only for seconds."""
    rig = Rig(decode=1, prefill=2, memory_bytes=memory_of(blocks))
    client = rig.ask(72 * BLOCK_TOKENS, deadline_s=60)
    while not client.accepted:
        rig.run_for(0.001)
    if is_recovery:
        (scheduler,) = rig.schedulers()
        scheduler.dispatcher.fail_over(*scheduler.sequencer.by_request.values(), None)
        while len(client.placements) < 2:
            rig.run_for(0.001)
    stalled = client.placements[-1].prefill_pod
    rig.tamper = lambda sender, to, message: None if sender == stalled and "-pod-" in to else message
    rig.run_for(25)
    assert client.outcome == "length"


def test_deferred_work_starts_on_an_idle_pod_beside_a_slow_one_of_another_kind():
    assert run_seed(715_303_307).breaches == []
