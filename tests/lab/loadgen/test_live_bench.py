import json
import subprocess
import sys
import time

import pytest

pytestmark = pytest.mark.live


def start(command, cwd):
    return subprocess.Popen([sys.executable, "-m", "lanternfall", *command.split()], cwd=cwd)


def write_lines(path, lines):
    path.write_text("\n".join(map(json.dumps, lines)))


def trace(requests):
    line = {"input_length": 1500, "output_length": 100, "region": "us-east"}
    return [
        line | {"timestamp": 100 * n, "hash_ids": [1, 2, 3 + n], "tenant": n % 2} for n in range(requests)
    ]


def test_a_trace_with_faults_leaves_a_history_that_passes_the_check(tmp_path):
    write_lines(tmp_path / "trace", trace(40))
    kills = [
        {"at_s": 2, "event": "kill", "role": role, "region": "us-east"} for role in ("scheduler", "decode")
    ]
    write_lines(tmp_path / "events", kills)
    assert start("bench --trace trace --events events --history history --json out", tmp_path).wait() == 0
    result = json.loads((tmp_path / "out").read_text())
    assert result["offered"] == 40 == result["completed"] + result["refused"] and result["resumes"]
    assert (
        result["scheduler_cpu_ms_per_request"] > 0 and result["prefix_hit_ratio"] > 0.3 and result["usd"] > 0
    )
    assert start("check history", tmp_path).wait() == 0
    assert [(name, tally["offered"]) for name, tally in result["by_tenant"].items()] == [("0", 20), ("1", 20)]


def test_drained_schedulers_restart_one_after_another_and_lose_nothing(tmp_path, monkeypatch):
    monkeypatch.setenv("LANTERNFALL_DRAIN_SECONDS", "15")
    write_lines(tmp_path / "trace", [line | {"output_length": 10} for line in trace(300)])
    drain = {"at_s": 1, "event": "drain", "role": "scheduler", "region": "us-east", "count": 2}
    write_lines(tmp_path / "events", [drain])
    assert start("bench --trace trace --events events --state state --json out", tmp_path).wait() == 0
    result = json.loads((tmp_path / "out").read_text())
    assert result["completed"] == 300 and result["warm_turns"] and not result["events_without_effect"]
    lives = []
    for log in (tmp_path / "state" / "logs").glob("*scheduler*.log"):
        lines = [json.loads(line) for line in log.read_text().splitlines()]
        marks = [line["time"] for line in lines if line["message"] in ("starting", "stopped")]
        lives += [marks[1:3]] * (len(marks) > 2)
    (_, first_back), (second_stopped, _) = sorted(lives)
    assert first_back < second_stopped


def test_a_live_run_counts_what_was_shed_and_what_was_disaggregated(tmp_path):
    """The overload lasts 12 s. For the first six, the floor under each prompt length may rightly spare them all."""
    (tmp_path / "fleet.toml").write_text(
        'name = "small"\nstores = 1\ncontrollers = 0\nprofiles.default.lanes = 1\n'
        'regions = [{ name = "us-east", cloud = "aws", prefill_pods = 1, decode_pods = 1, schedulers = 1 }]'
    )
    cold = [
        {"input_length": 500 if n % 3 else 4000, "output_length": 2, "timestamp": 25 * n} for n in range(480)
    ]
    write_lines(
        tmp_path / "trace", [line | {"hash_ids": [*range(8 * n, 8 * n + 8)]} for n, line in enumerate(cold)]
    )
    command = (
        "bench --fleet fleet.toml --trace trace --policy dynamo,prefill_share=0.5 --shed 0.25 --json out"
    )
    assert start(command, tmp_path).wait() == 0
    result = json.loads((tmp_path / "out").read_text())
    assert 0 < result["shed"] <= 120 < result["refused"]
    assert result["disaggregated_share"] == 1


def test_shards_merge_into_one_result(cluster, tmp_path, capfd):
    write_lines(tmp_path / "trace", trace(11))
    for lead_s in (20, 60, 120):  # On busy cores getting ready has taken a minute. A late shard says so.
        shared = f"bench --trace trace --cluster {cluster.path} --start-at {time.time() + lead_s}"
        shards = [start(f"{shared} --shard {n}/2 --json part-{n}", tmp_path) for n in range(2)]
        statuses = [shard.wait() for shard in shards]
        late = capfd.readouterr().err.count("--start-at passed")
        if not late or sorted(statuses) != [0] * (2 - late) + [2] * late:  # Only lateness earns another try.
            break
    assert statuses == [0, 0]
    assert start("merge part-0", tmp_path).wait() == 2
    assert start("merge part-1 part-0 --json whole", tmp_path).wait() == 0
    assert json.loads((tmp_path / "whole").read_text())["offered"] == 11
