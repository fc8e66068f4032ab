import json
import os
import subprocess
import sys
from dataclasses import replace

import pytest

from lanternfall.bench.options import Options, prepare
from lanternfall.bench.simulated.run import READY_S, Simulation, simulate
from lanternfall.bench.workloads.scenario import Shard
from lanternfall.model.token_rows import TOKENS
from lanternfall.world.events import Kill, Pause

LIGHT = Options(workload="light", warmup_s=2, seconds=10)


def with_events(*events):
    return Simulation(LIGHT, scenario=replace(prepare(LIGHT), events=events))


def test_a_light_load_is_held_at_the_price_of_its_pods():
    result = simulate(LIGHT)
    assert result.held and result.offered > 100 and sum(result.transports.values()) == result.offered
    assert result.usd == pytest.approx(9 * 360 * 10 / 3600, rel=0.05)
    assert result.prefix_hit_ratio > 0 and 0 < result.lane_time["prefill"] < 1


@pytest.mark.parametrize(
    "event",
    [
        Kill(at_s=6, role="scheduler", region="us-east"),
        Kill(at_s=6, role="scheduler", region="us-east", fraction=1, for_s=20),
        Kill(at_s=6, role="scheduler", fraction=1, for_s=2),
        Pause(at_s=6, role="scheduler", region="us-east", for_s=5),
    ],
    ids=["one dies", "all of a region's die", "all die", "one freezes"],
)
def test_clients_resume_when_schedulers_fail(event):
    result = with_events(event).run()
    assert result.resumes and result.kept_promises and result.completed == result.offered


def tampered(tamper):
    sim = with_events()
    sim.cluster.clock.call_at(READY_S + 5, tamper, sim.cluster.hosts)
    return sim.run()


def test_one_flipped_bit_voids_the_run():
    def tamper(hosts):
        door = hosts["us-east-scheduler-0"].node.door

        def deliver(rows):
            del door.deliver
            rows = rows.copy()
            rows[0, TOKENS] ^= 1
            door.deliver(rows)

        door.deliver = deliver

    result = tampered(tamper)
    assert result.wrong == 1 and not result.held


def test_an_ending_that_never_comes_is_lost():
    def tamper(hosts):
        door = hosts["us-east-scheduler-0"].node.door
        door.ended = lambda *_: delattr(door, "ended")

    scenario = prepare(LIGHT)
    hurried = [replace(arrival, deadline_s=20, thread=None) for arrival in scenario.arrivals(Shard())]
    sim = Simulation(LIGHT, scenario=replace(scenario, arrivals=lambda _: iter(hurried)))
    sim.cluster.clock.call_at(READY_S + 5, tamper, sim.cluster.hosts)
    assert sim.run().lost == 1


def test_a_pod_that_holds_too_much_is_caught():
    def tamper(hosts):
        pod = hosts["us-east-pod-1"].node
        pod.count_resident_bytes = lambda: pod.profile.memory_bytes + 1

    assert tampered(tamper).limit_violations > 0


@pytest.mark.live
def test_a_seed_repeats_a_run_whatever_the_hash_seed(tmp_path):
    events = [{"event": "kill", "role": role, "at_s": 4} for role in ("decode", "scheduler", "link")]
    (tmp_path / "events").write_text("\n".join(map(json.dumps, events)))

    def run(seed, hash_seed):
        command = (
            f"sim --workload light --load 5 --seconds 8 --warmup 0 --events events --json out --seed {seed}"
        )
        environment = os.environ | {"PYTHONHASHSEED": hash_seed}
        subprocess.run(
            [sys.executable, "-m", "lanternfall", *command.split()], cwd=tmp_path, env=environment, check=True
        )
        return json.loads((tmp_path / "out").read_text()) | {"options": None}

    assert run(1, "1") == run(1, "2") != run(2, "1")
