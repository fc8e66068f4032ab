import socket
from concurrent.futures import ThreadPoolExecutor
from random import Random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from lanternfall.config.errors import InputError
from lanternfall.protocol.node import starting_nodes
from lanternfall.records.usage import Row
from lanternfall_lab.emulation.events import candidates
from lanternfall_lab.emulation.live_cluster import ClusterError
from lanternfall_lab.loadgen.connection import ReplyTranscript
from lanternfall_lab.loadgen.history import Attempt
from lanternfall_lab.loadgen.ledger import Entry, compare_usage, note
from lanternfall_lab.loadgen.tenants import PREFIX
from lanternfall_lab.options import Options, prepare
from lanternfall_lab.score import ScoreCounters
from lanternfall_lab.studies.drill.meeting import Meeting
from lanternfall_lab.studies.drill.report import score_phase
from lanternfall_lab.studies.node_census import fleet_of
from lanternfall_lab.workloads.drill import EVENTS_OF, Phase
from lanternfall_lab.workloads.scenario import Shard


def test_each_phase_brings_its_own_traffic():
    options = Options(warmup_s=60, seconds=120, phases=(("overload", 60), ("flood-cold-prompts", 30)))
    arrivals = list(prepare(options, fleet_of(216, 1)).arrivals(Shard()))
    usual_per_s = sum(60 <= each.at_s < 180 for each in arrivals) / 120
    assert 1.8 < sum(180 <= each.at_s < 240 for each in arrivals) / 60 / usual_per_s < 2.6
    assert 240 <= min(each.at_s for each in arrivals if each.tenant == "flooder") < 242
    assert max(each.at_s + 0.05 * each.reply_tokens for each in arrivals) <= 280


@pytest.mark.parametrize("phase", [("earthquake", 10), ("calm", 7), ("calm", 0)])
def test_a_bad_phase_is_refused(phase):
    with pytest.raises(InputError, match=phase[0]):
        prepare(Options(phases=(phase,)))


def test_a_cells_loss_falls_on_all_of_its_schedulers_and_no_other_node():
    fleet = fleet_of(8640, 2)
    [event] = EVENTS_OF["cell-loss"](Phase("cell-loss", 0, 60), fleet)
    names = candidates(event, starting_nodes(fleet), fleet, Random(0))
    assert sorted(names) == [f"us-east-scheduler-{n}" for n in (0, 10, 20, 30)]


def test_a_later_phase_is_not_scored_but_can_break_a_promise():
    counters = ScoreCounters(10, measure_until_s=20)
    counters.count("good", 19, "us-east", 100, 0.1)
    counters.count("wrong", 20, "us-east", 100, 0.1)
    assert list(counters.cells) == ["good/us-east/0/under 2k"]
    assert counters.verdicts["wrong"] == 1


def test_a_floods_score_leaves_out_the_flooder_and_the_dark_region():
    entries = [
        Entry(95, "us-east", False, "refused", "m", 1000),
        Entry(105, "us-east", False, "refused", "m", 10),
        Entry(110, "us-east", False, "good", "m", 90),
        Entry(110, "us-east", True, "refused", "m", 100),
        Entry(110, "eu-west", False, "refused", "m", 100),
    ]
    score = score_phase(Phase("flood-tiny-calls", 100, 15), fleet_of(216, 2), entries)
    assert (score.good_share, score.troubled_s, score.offered_per_s) == (0.9, 10, 20)


@pytest.mark.parametrize(("billed", "differing"), [(9, 1), (10, 0), (12, 0), (13, 1)])
def test_a_bill_must_have_what_was_received_and_at_most_what_was_unfinished(billed, differing):
    receipts = {"received/requests/a/m": 10, "unfinished/requests/a/m": 2}
    rows = [Row(hour, "a", "m", count, 0, 0, 0, 0, 0, 0) for hour, count in (("1", 4), ("2", billed - 4))]
    assert compare_usage(receipts, rows)["requests"].accounts_that_differ == differing


@pytest.mark.parametrize(("resumed_after", "differing"), [([None], 1), ([None, None], 1), ([None, 0], 0)])
def test_only_a_resume_may_be_billed_for_a_hit_that_it_was_not_told(resumed_after, differing):
    arrival = SimpleNamespace(at_s=0, region="us-east", tenant="a")
    client = SimpleNamespace(
        call=SimpleNamespace(arrival=arrival, prompt_tokens=100, reply=[1]),
        transcript=ReplyTranscript([Attempt("", 0, after, 200) for after in resumed_after]),
    )
    note(counters := ScoreCounters(0), client, "good", "m")
    row = replace(Row("1", f"{PREFIX}a", "m", 1, 0, 0, 0, 0, 0, 0), cached_tokens=64)
    assert compare_usage(counters.receipts, [row])["cached_tokens"].accounts_that_differ == differing


@pytest.mark.parametrize(("billed", "differing"), [(1, 1), (2, 0), (3, 1)])
def test_a_stream_that_was_read_to_its_error_is_billed_for_just_what_it_had(billed, differing):
    arrival = SimpleNamespace(at_s=0, region="us-east", tenant="a")
    client = SimpleNamespace(
        call=SimpleNamespace(arrival=arrival, prompt_tokens=100, reply=[1, 2, 3, 4]),
        transcript=ReplyTranscript([Attempt("", 0, None, 200, tokens=[1, 2], error="deadline_exceeded")]),
    )
    note(counters := ScoreCounters(0), client, "error", "m")
    row = replace(Row("1", f"{PREFIX}a", "m", 1, 0, 0, 0, 0, 0, 0), completion_tokens=billed)
    assert compare_usage(counters.receipts, [row])["completion_tokens"].accounts_that_differ == differing


def test_a_bill_that_goes_to_the_wrong_tenant_differs_for_both():
    usage = compare_usage({"received/requests/a/m": 1}, [Row("1", "b", "m", 1, 0, 0, 0, 0, 0, 0)])
    assert usage["requests"].accounts_that_differ == 2


def test_machines_bring_their_results_together_and_notice_one_that_leaves():
    near, far = socket.socketpair()
    first, second = Meeting(True, [near]), Meeting(False, [far])
    with near, far, ThreadPoolExecutor(1) as thread:
        thread.submit(second.gather, bytes(5_000_000))
        assert first.gather(b"own") == [b"own", bytes(5_000_000)]
        assert first.announce(b"go") == second.announce(b"ignored") == b"go"
        far.close()
        with pytest.raises(ClusterError, match="left"):
            first.gather()


def test_the_last_gathering_goes_on_without_machines_that_left_or_are_silent():
    near, (gone, silent, well) = zip(*(socket.socketpair() for _ in range(3)), strict=True)
    first = Meeting(True, list(near))
    with near[0], near[1], near[2], silent, well:
        gone.close()
        Meeting(False, [well]).gather_from_survivors(b"well", 0.1)
        assert first.gather_from_survivors(b"own", 0.1) == [b"own", b"well"]
        assert first.announce(b"failed") == Meeting(False, [well]).announce()
