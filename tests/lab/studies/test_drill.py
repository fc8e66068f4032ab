import socket
import tarfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from queue import SimpleQueue
from random import Random
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from lanternfall.config.errors import InputError
from lanternfall.protocol.node import starting_nodes
from lanternfall.records.usage import Row
from lanternfall_lab.emulation.events import SetLink, candidates
from lanternfall_lab.emulation.live_cluster import ClusterError
from lanternfall_lab.loadgen.connection import ReplyTranscript
from lanternfall_lab.loadgen.history import Attempt
from lanternfall_lab.loadgen.ledger import Entry, compare_usage, entries, note, note_timing
from lanternfall_lab.loadgen.run import LiveRun
from lanternfall_lab.loadgen.target import Target
from lanternfall_lab.loadgen.tenants import PREFIX
from lanternfall_lab.options import Options, prepare
from lanternfall_lab.score import ScoreCounters
from lanternfall_lab.studies.drill.burn import Burn, CpuTime
from lanternfall_lab.studies.drill.effects import timetable
from lanternfall_lab.studies.drill.logs import pack_logs
from lanternfall_lab.studies.drill.meeting import Greeting, Meeting, Unfit, meet
from lanternfall_lab.studies.drill.packets import kind_of
from lanternfall_lab.studies.drill.report import score_phase
from lanternfall_lab.studies.drill.standings import News, Standings
from lanternfall_lab.studies.drill.usage import UsageWatch
from lanternfall_lab.studies.node_census import fleet_of
from lanternfall_lab.workloads.drill import EVENTS_OF, Phase
from lanternfall_lab.workloads.scenario import Shard
from tests.cluster.bare import hold_ports


def test_each_phase_brings_its_own_traffic():
    options = Options(warmup_s=60, seconds=120, phases=(("overload", 60), ("flood-cold-prompts", 30)))
    arrivals = list(prepare(options, fleet_of(216, 1)).arrivals(Shard()))
    usual_per_s = sum(60 <= each.at_s < 180 for each in arrivals) / 120
    assert 1.8 < sum(180 <= each.at_s < 240 for each in arrivals) / 60 / usual_per_s < 2.6
    assert 240 <= min(each.at_s for each in arrivals if each.tenant == "flooder") < 242
    assert max(each.at_s + 0.05 * each.reply_tokens for each in arrivals) <= 280
    assert max(each.at_s + each.deadline_s for each in arrivals) == pytest.approx(340)


@pytest.mark.parametrize("phase", [("earthquake", 10), ("calm", 7), ("calm", 0), ("stale-directory", 5)])
def test_a_bad_phase_is_refused(phase):
    with pytest.raises(InputError, match=phase[0]):
        prepare(Options(phases=(phase,)))


def test_a_cells_loss_falls_on_all_of_its_schedulers_and_no_other_node():
    fleet = fleet_of(8640, 2)
    [event] = EVENTS_OF["cell-loss"](Phase("cell-loss", 0, 60), fleet)
    names = candidates(event, starting_nodes(fleet), fleet, Random(0))
    assert sorted(names) == [f"us-east-scheduler-{n}" for n in (0, 10, 20, 30)]


def test_a_roll_spreads_a_regions_pods_and_each_cells_schedulers_over_its_time():
    nodes = [
        SimpleNamespace(name=name, role=role, region=region, machine=number % 30)
        for number, (name, role, region) in enumerate(starting_nodes(fleet_of(8640, 1)))
    ]
    due = [(share, node) for share, batch in timetable(nodes) for node in batch]
    assert sorted(node.name for _, node in due) == sorted(
        n.name for n in nodes if n.role in ("scheduler", "decode")
    )
    tenths = Counter(int(10 * share) for share, node in due if node.role == "decode")
    assert sorted(tenths) == list(range(10)) and max(tenths.values()) < 170
    cell = {f"us-east-scheduler-{n}" for n in (0, 10, 20, 30)}
    assert [share for share, node in due if node.name in cell] == [0, 0.25, 0.5, 0.75]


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


@pytest.mark.parametrize(("first_status", "differing"), [(None, 0), (503, 1)])
def test_a_call_may_be_billed_with_the_hit_of_a_try_that_got_no_answer(first_status, differing):
    attempts = [Attempt("", 0, None, status) for status in (first_status, 200)]
    client = SimpleNamespace(
        call=SimpleNamespace(
            arrival=SimpleNamespace(at_s=0, region="r", tenant="a"), prompt_tokens=100, reply=[1]
        ),
        transcript=ReplyTranscript(attempts, cached_tokens=64),
    )
    note(counters := ScoreCounters(0), client, "good", "m")
    row = Row("1", f"{PREFIX}a", "m", 1, 0, 0, 0, 0, 0, 0)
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


def test_the_first_machine_hears_the_others_though_some_left_or_are_silent():
    near, (gone, silent, well) = zip(*(socket.socketpair() for _ in range(3)), strict=True)
    first, second, heard = Meeting(True, list(near)), Meeting(False, [well]), SimpleQueue()
    with near[0], near[1], near[2], silent, well:
        gone.close()
        first.listen(heard.put)
        for news in b"early", b"last":
            second.gather(news)
            assert heard.get(timeout=30) == news
        assert first.announce(b"failed") == second.announce()


def test_a_machine_that_is_lost_has_its_reported_requests_replaced_and_its_failures_kept():
    def progress(verdict, count):
        return ScoreCounters(0, timeline={f"0/us-east/0/{verdict}/m": count}, failures=[verdict])

    standings = Standings(fleet_of(216, 1), [Phase("calm", 0, 5)], UsageWatch(None, 0))
    for machine in 0, 1, 1:
        standings.hear(News(machine, progress("good", 10), []))
    assert standings.scores(is_final=False)[0].good_per_s == 6
    standings.substitute(1, progress("machine lost", 30))
    assert standings.scores(is_final=True)[0].good_share == 0.25
    assert standings.failures == {0: ["good"], 1: ["good", "good"]}


def test_an_unfit_machine_is_named_and_the_rest_wait_for_its_replacement(capsys):
    hosts, port = ["127.0.0.1"] * 3, hold_ports(range(1))

    def attend(machine, withheld):
        with meet(hosts, Greeting(machine, Burn(withheld, 50), withheld < 0.15), port, b"secret") as meeting:
            return [burn.withheld for burn in meeting.burns]

    with ThreadPoolExecutor() as threads:
        other = threads.submit(attend, 1, 0.01)
        with pytest.raises(Unfit):
            attend(0, 0.5)
        first = threads.submit(attend, 0, 0.0)
        with pytest.raises(Unfit):
            attend(2, 0.4)
        assert not (first.done() or other.done())
        attend(2, 0.02)
        assert (first.result(), other.result()) == ([0.0, 0.01, 0.02], [])
    assert "Replace machine 2: 40% withheld" in capsys.readouterr().err


def test_time_that_the_host_withheld_is_neither_busy_nor_idle():
    load = CpuTime(total_s=140, idle_s=60, withheld_s=15).since(CpuTime(100, 50, 5))
    assert (load.busy, load.withheld) == (0.5, 0.25)


def test_each_request_of_a_machine_that_gave_no_result_counts_as_an_error():
    options, fleet = Options(warmup_s=5, seconds=10, phases=(("calm", 5),)), fleet_of(36, 1)
    scenario = prepare(options, fleet)
    run = LiveRun(options, Target(None, fleet, scenario, {}), Shard(1, 2), processes=2)
    sent = [each.at_s for number in (1, 3) for each in scenario.arrivals(Shard(number, 4))]
    counters = run.count_as_failed()
    assert sum(entry.requests for entry in entries(counters.timeline)) == len(sent) > 0
    assert sum(counters.cells.values()) == sum(5 <= at_s < 15 for at_s in sent)
    assert list(counters.verdicts) == ["error"]


def test_timing_is_counted_for_the_phase_in_which_a_bystander_was_sent():
    phases, counters = [Phase("calm", 0, 10), Phase("flood-tiny-calls", 10, 10)], ScoreCounters(0)
    senders = [(9, "eu-west", "a"), (10, "us-east", "a"), (10, "eu-west", "a"), (10, "us-east", "flooder")]
    for at_s, region, tenant in senders:
        arrival = SimpleNamespace(at_s=at_s, region=region, tenant=tenant)
        client = SimpleNamespace(call=SimpleNamespace(arrival=arrival), due_s=at_s)
        note_timing(counters, client, [(11, 1), (11, 1), (11.25, 4)], phases, fleet_of(216, 2))
    assert counters.ttft_ms_by_phase == {0: {2000: 1}, 10: {1000: 1}}
    assert counters.gap_ms_by_phase == {0: {250: 1}, 10: {250: 1}}


def test_a_link_that_falls_for_herding_does_not_wander_meanwhile():
    options = Options(workload="peak", warmup_s=10, seconds=20, phases=(("herding", 60), ("calm", 30)))
    events = [
        each for each in prepare(options, fleet_of(12, 2, "lanternfall")).events if isinstance(each, SetLink)
    ]
    changes = [(each.at_s, each.gbps) for each in events if each.source == "us-east"]
    assert [each for each in changes if 30 <= each[0] < 90] == [(30, 10), (40, 0.4), (70, 10)]
    assert changes[-1][0] > 90


@pytest.mark.parametrize(("phase", "why"), [("herding", "two regions"), ("preemption-mid-transfer", "racks")])
def test_a_phase_that_the_fleet_cannot_stage_is_refused(phase, why):
    with pytest.raises(InputError, match=why):
        prepare(Options(phases=((phase, 30),)), fleet_of(36, 1))


def test_packed_logs_fit_their_limit_and_keep_the_rare_lines_of_each_role(tmp_path):
    (tmp_path / "logs").mkdir()
    rng = Random(0)
    lines = [f'{{"message":"peer {n} is slow","id":"{rng.getrandbits(128):x}"}}' for n in range(20_000)]
    lines.insert(12_345, '{"message":"over the memory limit"}')
    (tmp_path / "logs/us-east-pod-1.log").write_text("\n".join(lines))
    (tmp_path / "logs/store-0.stderr").write_bytes(b"panic: \xff")
    pack_logs(tmp_path, archive := tmp_path / "logs.tar.xz", most_kb=10)
    assert 2000 < archive.stat().st_size <= 10_000
    with tarfile.open(archive) as tar:
        pods, store = (tar.extractfile(name).read() for name in ("pod.log", "store.log"))
    for text in (b"over the memory limit", b"of 20000 kept: peer # is slow", b"peer 0 is", b"peer 19999 is"):
        assert text in pods
    assert b"store-0.stderr panic" in store


def test_a_packet_is_sorted_by_what_starts_it():
    message = b"\x17\0\0\0" + msgspec.msgpack.encode(["SaveFacts", 7])
    contents = [b"", message, b"POST /v1/chat", b"4f\r\nid: 1\n", b"RMSG $G a", b"the middle of one"]
    assert list(map(kind_of, contents)) == ["acknowledgement", "SaveFacts", "HTTP", "events", "NATS", None]
