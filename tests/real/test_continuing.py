"""Streams with tools, schemas, reasoning and penalties lose their engine or their pod, and go on elsewhere."""

import json
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from itertools import count, pairwise
from statistics import median
from typing import Any

import httpx2
import pytest
from msgspec.structs import replace

from lanternfall.config.objectives import Objectives
from lanternfall_lab.emulation.live_cluster import Cluster
from lanternfall_lab.studies.peers.processes import kill
from tests.cluster.live import eventually, fetch
from tests.engine.vllm.agents import added_up, events_in
from tests.engine.vllm.rig import await_engines, wrapping
from tests.real.cut_replies import FLAGS, KINDS, chat, check_valid, lengthened, with_qwens_template
from tests.real.servers import CONNECTOR, CPU_ENGINE, LANTERNFALL, vllm_servers
from tests.real.test_vllm_relay import assert_same, post, request

pytestmark = pytest.mark.timeout(1800)

CUT_STREAMS, AT_ONCE = 100, 36
CONTINUE = {"on_engine_loss": "continue"}
CHOICES = [{}, {"seed": 7} | CONTINUE, {}, {"temperature": 0} | CONTINUE, {}]


@dataclass
class Stream:
    kind: str
    body: dict[str, Any]
    times: int = 1  # As in `lengthened`.
    events: list[Any] = field(default_factory=list)
    times_s: list[float] = field(default_factory=list)
    has_ended: bool = False

    def follow(self, cluster: Cluster) -> None:
        try:
            with httpx2.stream(**request(cluster, self.body) | {"json": self.body}) as response:
                for line in response.raise_for_status().iter_lines():
                    if line.startswith("data: {"):
                        self.events.append(json.loads(line[6:]))
                        self.times_s.append(time.monotonic())
        finally:
            self.has_ended = True

    @property
    def longest_gap_s(self) -> float:
        return max(later - earlier for earlier, later in pairwise(self.times_s[1:]))

    def look_up(self, cluster: Cluster) -> dict[str, Any]:
        url = f"{cluster.nodes('scheduler')[0].url}/v1/requests/{self.events[0]['id']}"
        return json.loads(fetch(cluster, url))


@pytest.fixture
def start(tools, model, tmp_path, start_cluster):
    @contextmanager
    def start(engines: int, *flags: str, with_plugin: range) -> Iterator[tuple[Cluster, dict[str, int]]]:
        folder = with_qwens_template(tools, model, tmp_path / "model")
        flags_of_each = [[*FLAGS, *flags]] * engines
        with vllm_servers(tools, folder, tmp_path / "log", *flags_of_each, with_plugin=with_plugin) as pids:
            fleet = wrapping(list(pids), CPU_ENGINE, hands_off=CONNECTOR in flags)
            roomy = Objectives(tpot_ms=2000, ttft_base_ms=60_000)  # So that one engine takes a whole round.
            cluster = start_cluster(
                replace(fleet, tokenizer=str(folder / "tokenizer.json"), objectives=roomy)
            )
            await_engines(cluster)
            for kind in KINDS:  # A cold grammar can take longer than vLLM allows, on a busy core.
                for url in pids:
                    post(url, chat(kind, 0, max_tokens=1))
            yield cluster, pids

    return start


def cut(cluster: Cluster, streams: list[Stream], number: int, fault: Callable[[], None]) -> list[Stream]:
    """Starts the streams on that pod, and causes the fault once all have some tokens. Returns those that moved."""
    others = [pod.pid for pod in cluster.nodes("decode") if not pod.name.endswith(str(number))]
    with ThreadPoolExecutor(len(streams)) as threads:
        for pid in others:
            os.kill(pid, signal.SIGSTOP)
        try:
            time.sleep(2)  # Until schedulers have noticed.
            reads = [threads.submit(stream.follow, cluster) for stream in streams]
            eventually(lambda: all(stream.events or stream.has_ended for stream in streams), 120)
        finally:
            for pid in others:
                os.kill(pid, signal.SIGCONT)
        eventually(lambda: all(len(stream.events) > 3 or stream.has_ended for stream in streams), 120)
        fault()
        for read in reads:
            read.result()
    assert [stream.events[-1] for stream in streams if "error" in stream.events[-1]] == []
    for stream in streams:
        check_valid(stream.kind, added_up(stream.events)[0], stream.times)
    return [stream for stream in streams if stream.look_up(cluster).get("continued")]


def terminate(cluster: Cluster, number: int) -> None:
    (pod,) = [pod for pod in cluster.nodes("decode") if pod.name.endswith(str(number))]
    os.kill(pod.pid, signal.SIGTERM)
    eventually(lambda: pod.pid not in [each.pid for each in cluster.nodes("decode")], 120)


def report(fault: str, streams: list[Stream]) -> None:
    gaps_s = [stream.longest_gap_s for stream in streams]
    print(
        f"\n{fault}: {len(streams)} continued, longest gaps {median(gaps_s):.1f} s (median) to {max(gaps_s):.1f} s"
    )


def test_in_bfloat16_a_hundred_streams_outlive_sigterm_and_a_hundred_more_their_engine(start):
    numbers, kinds = count(), list(KINDS)

    def some_streams() -> list[Stream]:
        drawn = [(kinds[n % len(kinds)], n) for _, n in zip(range(AT_ONCE), numbers, strict=False)]
        return [Stream(kind, chat(kind, n, **CHOICES[n % len(CHOICES)])) for kind, n in drawn]

    with start(5, "--dtype=bfloat16", with_plugin=range(5)) as (cluster, pids):
        moved, lost = list[Stream](), list[Stream]()
        for _ in range(8):
            if len(moved) < CUT_STREAMS:
                moved += cut(cluster, some_streams(), 0, lambda: terminate(cluster, 0))
                await_engines(cluster)
        report("SIGTERM", moved)
        for number, pid in enumerate(list(pids.values())[:-1]):
            if len(lost) < CUT_STREAMS:
                lost += cut(cluster, some_streams(), number, lambda pid=pid: kill(pid))
        report("kill -9", lost)
    for streams in moved, lost:
        assert len(streams) >= CUT_STREAMS and {stream.kind for stream in streams} == set(KINDS)


def test_in_float32_greedy_and_seeded_replies_are_the_undisturbed_ones_in_a_mixed_fleet(start):
    def some_streams(number: int) -> list[Stream]:
        choices = {"seed": 7}, {"temperature": 0}
        # Each kind must outlast the others' admission, and the examination of the pods that were frozen.
        bodies = [(kind, chat(kind, number, **choice)) for kind in KINDS for choice in choices]
        return [Stream(kind, body | lengthened(kind, 4), 4) for kind, body in bodies]

    with start(3, CONNECTOR, with_plugin=range(2)) as (cluster, pids):
        status = subprocess.check_output([*LANTERNFALL, "status", f"--state={cluster.state}"], text=True)
        assert "Engines with the plugin (continues, door): " in status and "Stock engines: " in status
        faults = (lambda: terminate(cluster, 0)), (lambda: kill(next(iter(pids.values()))))
        for number, fault in enumerate(faults):
            await_engines(cluster)
            continued = cut(cluster, streams := some_streams(number), 0, fault)
            report(("SIGTERM", "kill -9")[number], continued)
            assert {stream.kind for stream in continued} == set(KINDS)
            assert {stream.look_up(cluster)["decode_pod"][-1] for stream in continued} == {"1"}
            with ThreadPoolExecutor(len(streams)) as threads:
                bodies = [{"seed": None} | stream.body for stream in streams]
                wanted = threads.map(lambda body: events_in(post(list(pids)[2], body).text), bodies)
                assert_same([added_up(stream.events) for stream in streams], list(map(added_up, wanted)))
