import asyncio
import json
import subprocess
import sys
import tarfile
import time

import pytest
from msgspec.structs import replace

from lanternfall_lab.emulation.events import DrainNodes, Evict, Kill, Partition, Pause, Preempt, SetLink
from lanternfall_lab.studies.drill.effects import EventProver
from lanternfall_lab.workloads.drill import Cue, Roll
from tests.cluster.bare import hold_ports
from tests.cluster.live import small_fleet

pytestmark = pytest.mark.live


@pytest.mark.timeout(900)  # It first adds 10,000 tenants, which took 250 s on a starved core.
def test_a_drill_scores_each_phase_and_finds_the_usage_exact(tmp_path):
    options = "--regions 1 --servers 6 --models 2 --load 0.3 --warmup 5 --seconds 5 --processes 1 --json out"
    command = [sys.executable, "-m", "lanternfall_lab.studies.drill", "overload:5", *options.split()]
    drill = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert drill.returncode == 0, drill.stdout + drill.stderr
    result = json.loads((tmp_path / "out").read_text())
    assert [phase["name"] for phase in result["phases"]] == ["warm-up", "scored", "overload"]
    assert all(phase["offered_per_s"] and "scheduler" in phase["roles"] for phase in result["phases"])
    assert result["usage"]["requests"]["exported"] >= result["usage"]["requests"]["received"] > 0
    assert not any(column["accounts_that_differ"] for column in result["usage"].values())
    assert all(phase["ttft_p99_ms"] and phase["gap_p99_ms"] and phase["cores"] for phase in result["phases"])
    assert any(behind_s is not None for _, behind_s in result["usage_lag"])
    table = subprocess.check_output(
        [*command[:2], f"{command[2]}.time_table", "out"], cwd=tmp_path, text=True
    )
    assert "the first 90%, 1 machines" in table and "ending the last replies" in table
    [scored] = result["phases"][1]["machines"]
    assert all(scored["spending"]["kinds"][kind]["computing"] > 0 for kind in ("scheduler", "pod"))


@pytest.mark.timeout(600)
def test_a_planted_event_without_effect_fails_its_phase_and_the_drill(tmp_path):
    (tmp_path / "secret").write_text("a secret that both machines hold")
    kills = [
        {"at_s": 11, "event": "kill", "role": "controller"},
        {"at_s": 16, "event": "kill", "role": "link"},
    ]
    (tmp_path / "events").write_text(json.dumps(kills))  # One region has no gates.
    options = (
        "calm:5 calm:5 --regions 1 --racks 2 --stores 1 --models 1 --workload peak --load 0.1 --warmup 5 "
    )
    options += (
        "--seconds 5 --processes 1 --events events --json out --burn-s 0.1 --max-withheld 1 --schedulers 2 "
    )
    options += "--await-usage-s 0 --secret-file secret --machines 127.0.0.1,localhost"
    command = [sys.executable, "-m", "lanternfall_lab.studies.drill", *options.split()]
    command.append(f"--base-port={hold_ports(range(60)) + 1}")
    with subprocess.Popen([*command, "--machine=1", "--logs=1.tar.xz"], cwd=tmp_path) as second:
        first = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert (first.returncode, second.returncode) == (1, 1)
    assert "an event of the phase calm had no effect" in first.stdout, first.stdout + first.stderr
    result = json.loads((tmp_path / "out").read_text())
    assert [phase["has_failed"] for phase in result["phases"]] == [False, False, False, True]
    assert [each["role"] for each in result["events_without_effect"]] == ["link"]
    assert [each["machine"] for each in result["phases"][1]["machines"]] == [0, 1]
    with tarfile.open(tmp_path / "1.tar.xz") as logs:
        assert {"scheduler.log", "pod.log", "supervisor.log"} <= set(logs.getnames())


def prove(cluster, *acts, load_s=60):
    async def prove_all():
        async with EventProver.open(cluster.path, time.time(), load_s) as prover:
            return await prover.prove_all(acts)

    return asyncio.run(prove_all())


def test_an_event_is_proved_only_by_what_it_did(start_cluster):
    cluster = start_cluster(replace(small_fleet(2), stores=1), policy="lanternfall+on-cue")
    cut, link, lag = prove(
        cluster,
        Partition(regions=("eu-west",), for_s=10),
        SetLink(source="us-east", target="eu-west", gbps=2),
        Cue(0, "lag", 1),
    )
    assert cut.is_proved and link.is_proved
    assert (lag.is_proved, lag.seen) == (False, "no updates were applied late")
    [empty] = prove(cluster, Evict(fraction=1))
    assert (empty.is_proved, empty.seen) == (False, "2 of 2 pods dropped 0 blocks")

    [roll] = prove(cluster, Roll(0, 2), load_s=120)
    assert roll.is_proved and roll.nodes.keys() >= {"us-east-pod-0", "eu-west-pod-0", "us-east-scheduler-0"}

    before = {node.name: node.pid for node in cluster.nodes()}
    killed, preempted = prove(cluster, Kill(role="controller"), Preempt(region="eu-west"))
    assert killed.is_proved and killed.nodes["controller-0"][1] not in (None, before["controller-0"])
    assert preempted.is_proved and preempted.nodes == {"eu-west-pod-0": (before["eu-west-pod-0"], None)}

    cluster.apply(
        Pause(role="link", region="us-east", for_s=60)
    )  # It is picked and signalled, and does not end.
    [frozen] = prove(cluster, DrainNodes(role="link", region="us-east"), load_s=2)
    assert not frozen.is_proved and "only 0 of 1 nodes came back" in frozen.seen
    gate = {"role": "link", "region": "us-east"}
    drained, killed = prove(cluster, DrainNodes(**gate), Kill(at_s=2, for_s=2, **gate))
    assert killed.is_proved and not drained.is_proved


def test_a_server_that_is_silent_is_not_taken_to_be_idle(start_cluster):
    fleet = small_fleet(regions=1)
    profiles = {"default": replace(fleet.default_profile, engine="server", lanes=1)}
    cluster = start_cluster(replace(fleet, profiles=profiles, stores=1))
    cluster.apply(Pause(role="prefill", for_s=60))
    [effect] = prove(cluster, Preempt(role="prefill"))
    assert (effect.is_proved, effect.seen) == (False, "1 of 1 pods did not say what they were doing")
