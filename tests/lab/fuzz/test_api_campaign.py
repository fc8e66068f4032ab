"""A few seeds of the campaign through the API pass, and each of its checks notices a bug that is planted for it."""

from collections import Counter

import pytest
from typer.testing import CliRunner

from lanternfall.api.reply.outcome import Outcome
from lanternfall.api.reply.stream import ResponseStream
from lanternfall.cli.main import app
from lanternfall.engine.remote import shelf_files
from lanternfall.engine.remote.health import EngineHealth
from lanternfall.protocol.reply import Usage
from lanternfall.records import lookups, saving, settler
from lanternfall.records.answers import answer_of
from lanternfall.records.courier import Courier
from lanternfall.records.service import Records
from lanternfall.records.settler import Settler
from lanternfall.records.spool import Contents
from lanternfall.records.verdicts import Due
from lanternfall.records.waivers import Waivers
from lanternfall.records.withdrawals import Withdrawals
from lanternfall.records.writer import Writer
from lanternfall.scheduler.streams import recovery
from lanternfall.scheduler.streams.continuing import Way
from lanternfall_lab.fuzz.api.last_tokens import SEEDS_OF_LAST_TOKENS
from lanternfall_lab.fuzz.api.run import (
    CALM_EVERY,
    ENGINES,
    FIRST_ENDINGS_SEED,
    FIRST_MIXED_SEED,
    SEEDS_OF_BACKLOGS,
    SEEDS_OF_HANDOVERS,
    SEEDS_OF_HITS,
    SEEDS_OF_IMAGES,
    SEEDS_OF_MOVES,
    SEEDS_OF_ODD_ENGINES,
    SEEDS_OF_OUTAGES,
    SEEDS_OF_OVERLOAD,
    SEEDS_OF_PLUGINS,
    SEEDS_OF_RECORDING_GATES,
    SEEDS_OF_SHELVES,
    SEEDS_OF_SWAPS,
    run_api_seed,
)
from lanternfall_lab.fuzz.run import SEEDS_OF_CELLS

RARE = ("final cancelled", "final unknown in doubt", "waived", *ENGINES)
SIMULATED = range(0, 400, len(ENGINES))
AT_ENDINGS = range(FIRST_ENDINGS_SEED, FIRST_ENDINGS_SEED + 100)
CALM = range(0, 400, len(ENGINES) * CALM_EVERY)


def test_a_short_campaign_keeps_every_promise_and_reaches_the_rare_paths():
    reports = [run_api_seed(seed) for seed in range(8)]
    assert {report.seed: report.breaches for report in reports if report.breaches} == {}
    seen = sum((report.seen for report in reports), Counter())
    assert [path for path in RARE if not seen[path]] == []


@pytest.mark.parametrize("seed", SEEDS_OF_CELLS[:4])
def test_records_stay_true_in_regions_of_several_cells(seed):
    assert run_api_seed(seed).breaches == []


def test_every_promise_is_kept_with_backlogs_on_disk_and_a_lone_recorder():
    assert [breach for seed in SEEDS_OF_BACKLOGS[:3] for breach in run_api_seed(seed).breaches] == []


def test_a_hit_that_a_client_is_told_is_the_one_billed(monkeypatch):
    assert [breach for seed in SEEDS_OF_HITS[:3] for breach in run_api_seed(seed).breaches] == []
    monkeypatch.setattr(Outcome, "usage", lambda outcome, *counts: Usage(outcome.prompt_tokens, 0, *counts))
    assert any("a hit of 0" in breach for breach in run_api_seed(SEEDS_OF_HITS[0]).breaches)


def test_no_resume_hangs_in_a_fleet_whose_log_has_never_worked(monkeypatch):
    assert [breach for seed in SEEDS_OF_OUTAGES[:4] for breach in run_api_seed(seed).breaches] == []
    monkeypatch.setattr(Records, "takes_requests", property(lambda records: records.is_store_writable))
    breaches = (breach for seed in SEEDS_OF_OUTAGES[:8:2] for breach in run_api_seed(seed).breaches)
    assert any("before the log worked" in breach for breach in breaches)


@pytest.mark.parametrize("seed", SEEDS_OF_LAST_TOKENS[:4])
def test_a_reply_ends_where_it_should_if_its_client_leaves_at_its_last_tokens(seed):
    assert run_api_seed(seed).breaches == []


def test_a_request_in_a_lasting_gap_is_final_soon_after_its_deadline():
    assert run_api_seed(300_079_015).breaches == []


def test_a_greedy_reply_starts_afresh_if_its_client_left_just_before_the_first_token():
    assert run_api_seed(712_002_379).breaches == []


def test_gates_that_only_record_keep_every_promise():
    assert [breach for seed in SEEDS_OF_RECORDING_GATES[:2] for breach in run_api_seed(seed).breaches] == []


def test_every_promise_is_kept_when_schedulers_are_flooded_too():
    reports = [run_api_seed(seed) for seed in SEEDS_OF_OVERLOAD[:4]]
    assert {report.seed: report.breaches for report in reports if report.breaches} == {}
    assert all(any("overloads" in fault for fault in report.faults) for report in reports)


def test_every_promise_is_kept_while_streams_move_off_draining_pods():
    reports = [run_api_seed(seed) for seed in SEEDS_OF_MOVES[:6]]
    assert {report.seed: report.breaches for report in reports if report.breaches} == {}
    assert sum(report.seen["moves"] for report in reports)


def test_every_promise_is_kept_on_engines_with_mamba_layers_or_another_frontend():
    reports = [run_api_seed(seed) for seed in SEEDS_OF_ODD_ENGINES[:6]]
    assert {report.seed: report.breaches for report in reports if report.breaches} == {}


def test_every_promise_is_kept_to_chats_with_images():
    reports = [run_api_seed(seed) for seed in SEEDS_OF_IMAGES[:8]]
    assert {report.seed: report.breaches for report in reports if report.breaches} == {}
    assert sum(report.seen["replies about images"] for report in reports) > 40


def test_every_promise_is_kept_while_replies_are_continued_by_the_plugin():
    reports = [run_api_seed(seed) for seed in SEEDS_OF_PLUGINS[:9]]
    assert {report.seed: report.breaches for report in reports if report.breaches} == {}
    assert sum(report.seen["continued"] for report in reports)


def test_no_token_is_taken_from_an_engine_that_is_swapped_for_another_model():
    reports = [run_api_seed(seed) for seed in SEEDS_OF_SWAPS[:9]]
    assert {report.seed: report.breaches for report in reports if report.breaches} == {}


def test_every_promise_is_kept_while_kv_cache_crosses_between_shelves():
    reports = [run_api_seed(seed) for seed in SEEDS_OF_SHELVES[:8]]
    assert {report.seed: report.breaches for report in reports if report.breaches} == {}
    assert sum(report.seen["tokens from shelves"] for report in reports)


def test_every_bill_is_true_for_other_kinds_of_calls_and_while_trios_change():
    reports = [run_api_seed(FIRST_MIXED_SEED + number) for number in range(6)]
    assert {report.seed: report.breaches for report in reports if report.breaches} == {}
    seen = sum((report.seen for report in reports), Counter())
    kinds = "several prompts", "hidden reasoning", "deferred", "changes of trios", "deadline_exceeded"
    assert [kind for kind in kinds if not seen[kind]] == []


def test_a_client_that_goes_back_after_its_latest_event_is_sent_its_completed_reply_again():
    assert run_api_seed(141_200_114).breaches == []


def test_a_seed_repeats_exactly():
    assert run_api_seed(2) == run_api_seed(2)


def forget_hang_ups(self, fact, record=Writer.record):
    if not fact.ending:
        record(self, fact)


def count_twice(self, page, body, file=Settler._file_verdicts, **options):
    return 2 * file(self, page, body, **options)


def call_all_final(request, verdict, is_final):
    return answer_of(request, verdict, is_final=True)


async def never_save(self, fact, not_after_ms):
    return False


def spoil_resumes(self, tokens, end, take=ResponseStream.take):
    take(self, [token + bool(self.parsed.resume_token) for token in tokens], end)


async def trust(*_):
    pass


async def read_nothing(*_):
    return Contents([], [], is_whole=True)


class AnyChecksum(int):
    def __ne__(self, _):
        return False


PLANTED = {
    "a resume is sent other tokens": ("wrong", CALM, ResponseStream, "take", spoil_resumes),
    "a greedy reply moves as if sampled": (
        "wrong",
        SEEDS_OF_MOVES[2:200:4],
        recovery,
        "way_to_continue",
        lambda stream, *_, **__: Way.AS_PROMPT if stream.is_moving else None,
    ),
    "a seeded reply is restored unasked": (
        "wrong",
        SEEDS_OF_PLUGINS[2:200:4],
        recovery,
        "way_to_continue",
        lambda *_, **__: Way.RESTORED,
    ),
    "an answer's process is not checked": (
        "wrong",
        SEEDS_OF_SWAPS[8:40],
        EngineHealth,
        "confirm_model",
        trust,
    ),
    "a shelf's checksums are ignored": (
        "wrong",
        SEEDS_OF_SHELVES[:40],
        shelf_files,
        "crc32",
        lambda _: AnyChecksum(),
    ),
    "an ending is never sent": ("lost", CALM, ResponseStream, "_write_ending", lambda _: None),
    "no resume is served": ("failed", SIMULATED, Writer, "save", never_save),
    "every answer is called final": ("changed", SIMULATED, lookups, "answer_of", call_all_final),
    "a request is settled at its first fact": ("untrue", SIMULATED, settler, "due_of", lambda _: Due(0, 0)),
    "hang-ups are not recorded": ("doubt", CALM, Writer, "record", forget_hang_ups),
    "marks are ignored": ("unsettled", CALM, Settler, "_covers", lambda *_: False),
    "a verdict is counted twice": ("usage", SIMULATED, Settler, "_file_verdicts", count_twice),
    "nothing is withdrawn after a crash": ("billed", AT_ENDINGS, Withdrawals, "take_over", lambda _: None),
    "an ending is written with no note": ("untrue", AT_ENDINGS, Withdrawals, "strike_out", lambda *_: None),
    "a file of the backlog is dropped": ("billed", SEEDS_OF_BACKLOGS[4:60:4], Courier, "_read", read_nothing),
    "usage lists no hole": ("usage", SEEDS_OF_BACKLOGS[58:80], saving, "holes_in", lambda *_: []),
    "a repeated call is billed again": ("billed", SIMULATED, Waivers, "claim", lambda *_: None),
}


@pytest.mark.parametrize(("check", "seeds", "owner", "name", "bug"), PLANTED.values(), ids=PLANTED)
def test_a_planted_bug_is_caught(monkeypatch, check, seeds, owner, name, bug):
    monkeypatch.setattr(owner, name, bug)
    assert any(breach.startswith(check) for seed in seeds for breach in run_api_seed(seed).breaches)


@pytest.mark.live
def test_one_seed_lists_its_faults():
    result = CliRunner().invoke(app, ["campaign", "--api", "--seeds=1", "--seed=0"])
    assert result.exit_code == 0
    assert result.output.startswith("simulated; schedulers") and "1 of 1 seeds passed" in result.output


def test_every_promise_holds_while_an_interim_relieves_a_scheduler():
    reports = [run_api_seed(seed) for seed in SEEDS_OF_HANDOVERS[:4]]
    assert not [breach for report in reports for breach in report.breaches]
    assert sum(report.seen["handovers"] for report in reports)
