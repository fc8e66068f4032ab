import json
import os
import subprocess
import sys
from dataclasses import replace

import msgspec
import pytest

from lanternfall.protocol.tokens import TOKENS
from lanternfall_lab.emulation.events import Kill, Partition, Pause, Preempt, SetLink
from lanternfall_lab.loadgen import demo
from lanternfall_lab.options import Options, prepare
from lanternfall_lab.sim.run import READY_S, Simulation, simulate
from lanternfall_lab.workloads.scenario import Shard

LIGHT = Options(workload="light", warmup_s=2, seconds=10)


def with_events(*events):
    return Simulation(LIGHT, scenario=replace(prepare(LIGHT), events=events))


def test_a_light_load_is_held_at_the_price_of_its_pods():
    result = simulate(LIGHT)
    assert result.held and result.offered > 100 and sum(result.transports.values()) == result.offered
    assert result.usd == pytest.approx(9 * 360 * 10 / 3600, rel=0.05)
    assert result.prefix_hit_ratio > 0 and 0 < result.lane_time["prefill"] < 1


def test_the_demos_load_is_disaggregated_and_uses_every_transport():
    result = simulate(demo.OPTIONS)
    assert result.held and result.disaggregated_share > 0.25
    assert all(result.transports[name] >= 10 for name in ("reuse", "recompute", "ship", "stream"))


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
        api_server = hosts["us-east-scheduler-0"].node.api_server

        def deliver(rows):
            del api_server.deliver
            rows = rows.copy()
            rows[0, TOKENS] ^= 1
            api_server.deliver(rows)

        api_server.deliver = deliver

    result = tampered(tamper)
    assert result.wrong == 1 and not result.held


def test_an_ending_that_never_comes_is_lost():
    def tamper(hosts):
        api_server = hosts["us-east-scheduler-0"].node.api_server
        api_server.ended = lambda *_: delattr(api_server, "ended")

    scenario = prepare(LIGHT)
    hurried = [replace(arrival, deadline_s=20, thread=None) for arrival in scenario.arrivals(Shard())]
    sim = Simulation(LIGHT, scenario=replace(scenario, arrivals=lambda _: iter(hurried)))
    sim.cluster.clock.call_at(READY_S + 5, tamper, sim.cluster.hosts)
    assert sim.run().lost == 1


def test_a_pod_that_holds_too_much_is_caught():
    def tamper(hosts):
        pod = hosts["us-east-pod-1"].node
        pod.hardware.profile = msgspec.structs.replace(pod.profile, memory_bytes=1)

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


def test_events_that_do_nothing_are_reported():
    events = (
        Pause(at_s=1, role="scheduler", for_s=0.1),
        Preempt(at_s=2, role="prefill", region="us-east"),
        Preempt(at_s=3, role="prefill", region="us-east"),
        Partition(at_s=4, regions=("us-east", "eu-west", "us-west"), for_s=1),
        Kill(at_s=900),
    )
    idle = with_events(*events).run().events_without_effect
    assert [(event["event"], event["at_s"]) for event in idle] == [
        ("preempt", 3),
        ("partition", 4),
        ("kill", 900),
    ]


def test_outages_are_those_of_the_full_size_run_with_the_count_scaled():
    for scale, count in ((1, 8), (0.1, 1)):
        options = Options(fleet="lanternfall", scale=scale, workload="outages", warmup_s=60, seconds=300)
        assert [event for event in prepare(options).events if not isinstance(event, SetLink)] == [
            Preempt(at_s=130, region="us-east", role="decode", count=count, notice_s=0, pick="busiest"),
            Pause(at_s=190, role="scheduler", fraction=0.1, for_s=8),
            Partition(at_s=250, regions=("eu-west",), for_s=20),
        ]
