"""The bound on cases worked out by hand, the search on a known answer, and one whole comparison."""

import json
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
from typer.testing import CliRunner

from lanternfall.cli.main import app
from lanternfall.config.cost_model import Profile
from lanternfall_lab.options import Options
from lanternfall_lab.studies.compare import contest
from lanternfall_lab.studies.compare.bound import bound_at
from lanternfall_lab.studies.compare.probe import probe
from lanternfall_lab.studies.compare.search import search

NO_PODS = '{"event": "kill", "role": "decode", "fraction": 1, "for_s": 1000}'


def write_trace(path, prompts, gap_ms):
    """Each prompt is a list of ids, one for each 512 tokens."""
    lines = [
        {"timestamp": n * gap_ms, "input_length": 512 * len(ids), "output_length": 1, "hash_ids": ids}
        for n, ids in enumerate(prompts)
    ]
    path.write_text("\n".join(map(json.dumps, lines)))
    return str(path)


def test_with_nothing_to_reuse_the_bound_is_the_lanes_over_the_work_less_one_percent(tmp_path):
    trace = write_trace(tmp_path / "cold.jsonl", [[2 * n, 2 * n + 1] for n in range(1000)], 10)
    bound = bound_at(Options(trace=trace))
    assert bound.pooled == bound.infinite
    assert bound.pooled.requests_per_s == pytest.approx(9 * 18 / Profile().work_s(1024, 0) / 0.99, rel=0.002)


def test_a_pooled_cache_keeps_only_what_fits(tmp_path):
    fleet = tmp_path / "small.toml"
    fleet.write_text(
        'name = "small"\nregions = [{name = "a", cloud = "aws", prefill_pods = 0, decode_pods = 1}]\n'
        f"profiles = {{default = {{memory_bytes = {5 * 512 * Profile().kv_bytes_per_token}}}}}"
    )
    trace = write_trace(tmp_path / "loop.jsonl", [[n % 10, 10 + n] for n in range(1000)], 10)
    bound = bound_at(Options(fleet=str(fleet), trace=trace))
    assert bound.infinite.hit_ratio == pytest.approx(0.5, abs=0.01)
    assert bound.pooled.hit_ratio == pytest.approx(0.25, abs=0.01)  # Five of the ten prefixes.
    assert bound.pooled.load < 0.7 * bound.infinite.load


def pretend(goodput):
    def run(load):
        result = SimpleNamespace(lane_time={"idle": 1 - 0.9 * load / goodput}) if load <= goodput else None
        return SimpleNamespace(
            load=load, held=bool(result), result=result, missed_share=max(1 - goodput / load, 0)
        )

    return lambda loads: [run(load) for load in loads]


@pytest.mark.parametrize("goodput", [0.1, 0.62, 0.99, 1.07, 8])
def test_the_search_ends_within_a_rung_of_goodput(goodput):
    runs = search(pretend(goodput), 1.0)
    assert goodput / 1.021 < max(run.load for run in runs if run.held) <= goodput
    assert len(runs) <= 10


@pytest.mark.parametrize("goodput", [0.62, 0.99, 1.07, 2])
def test_a_search_of_several_rungs_at_once_finds_the_same_load_in_few_rounds(goodput):
    rounds = []

    def run(loads):
        rounds.append(loads)
        return pretend(goodput)(loads)

    assert goodput / 1.021 < max(each.load for each in search(run, 1.0, width=5) if each.held) <= goodput
    assert len(rounds) <= 4
    assert max(map(len, rounds)) == 5


def test_the_search_gives_up_on_a_policy_that_holds_nothing():
    assert not any(run.held for run in search(pretend(1e-9), 1.0))


def test_a_hopeless_run_is_stopped():
    run = probe(Options(load=3, warmup_s=0, seconds=30))
    assert run.result is None
    assert run.missed_share > 0.01


def test_a_run_that_serves_nothing_has_missed_all_and_no_more(tmp_path):
    """The warm-up outlasts the seconds in which requests are held for a pod, and so are not yet judged."""
    trace = write_trace(tmp_path / "trace.jsonl", [[n] for n in range(1, 38)], 120)
    (events := tmp_path / "events.jsonl").write_text(NO_PODS)
    assert probe(Options(trace=trace, events=str(events), warmup_s=4)).missed_share == 1


def test_events_reach_every_run_are_named_in_the_report_and_may_be_edited(tmp_path, monkeypatch):
    monkeypatch.setattr(contest, "ProcessPoolExecutor", lambda *_, **__: ThreadPoolExecutor(1))  # Quicker.
    monkeypatch.setattr(contest, "search", lambda run, *_: run([1.0]))
    trace, events = (
        write_trace(tmp_path / "trace.jsonl", [[n] for n in range(1, 20)], 50),
        tmp_path / "e.jsonl",
    )
    command = ["compare", "lanternfall", "smg", "--trace", trace, "--seed", "1", "--out", str(tmp_path)]

    def goodputs_with(event):
        events.write_text(event)
        assert (
            CliRunner().invoke(app, [*command, "--events", str(events)], catch_exceptions=False).exit_code
            == 0
        )
        (table,) = json.loads((tmp_path / "report.json").read_text())["tables"]
        assert "e.jsonl" in table["setting"]
        return [row["goodput"] for row in table["rows"]]

    assert min(goodputs_with('{"event": "price", "region": "us-east", "factor": 2}')) > 0
    assert goodputs_with(NO_PODS) == [0, 0]


def test_a_trace_runs_on_the_fleet_that_is_named_at_its_scale(tmp_path, monkeypatch):
    cases = []
    monkeypatch.setattr(contest.Contest, "run", lambda _, given, *__: cases.extend(given) or [])
    trace = write_trace(tmp_path / "trace.jsonl", [[1], [2]], 50)
    for more in "", "--fleet servers --scale 0.025 --shed 0.01":
        CliRunner().invoke(app, ["compare", "--trace", trace, "--out", str(tmp_path), *more.split()])
    assert [(case.fleet, case.scale, case.shed) for case in cases] == [
        ("laptop", 1, 0),
        ("servers", 0.025, 0.01),
    ]


@pytest.mark.live
def test_a_comparison_writes_its_report_and_reruns_only_what_it_is_told_to(tmp_path):
    trace = write_trace(
        tmp_path / "trace.jsonl", [[n % 7, *range(n * 99, n * 99 + 40)] for n in range(1, 400)], 50
    )
    command = ["compare", "lanternfall", "smg", "--trace", trace, "--seed", "1", "--out", str(tmp_path)]

    def made_at(policy):
        return {path.stat().st_mtime_ns for path in (tmp_path / "runs" / policy).glob("*.json")}

    assert CliRunner().invoke(app, command, catch_exceptions=False).exit_code == 0
    (table,) = json.loads((tmp_path / "report.json").read_text())["tables"]
    assert table["best_baseline"] == "smg"
    assert all(row["goodput"] > 0 and row["extra_ttft_p99_ms"] for row in table["rows"])
    page = (tmp_path / "report.html").read_text()
    assert "<svg" in page
    assert "src=" not in page

    ours, theirs = made_at("lanternfall"), made_at("smg")
    CliRunner().invoke(app, [*command, "--again", "smg"], catch_exceptions=False)
    assert made_at("lanternfall") == ours
    assert not made_at("smg") & theirs
