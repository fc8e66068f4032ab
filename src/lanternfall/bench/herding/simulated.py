"""Watches `herding` in virtual time."""

from lanternfall.bench.herding.findings import SAMPLE_S, Findings, Story, judge
from lanternfall.bench.options import Options
from lanternfall.bench.score import COMPLETED, Result, Verdict
from lanternfall.bench.simulation import READY_S, Simulation
from lanternfall.bench.workloads.herding import SENDER
from lanternfall.link.gate import Gate
from lanternfall.model.request import Placement


def watch_simulated(options: Options) -> tuple[Result, Findings]:
    simulation = Simulation(options)
    clock = simulation.cluster.clock
    estimates: list[tuple[float, float]] = []
    stories: dict[str, Story] = {}

    def sample() -> None:
        clock.call_at(clock.now_s + SAMPLE_S, sample)
        for host in simulation.cluster.hosts.values():
            if isinstance(host.node, Gate) and host.me.region == SENDER:
                estimates.extend((clock.now_s - READY_S, s.capacity_bytes_per_s) for s in host.node.states())

    def on_placed(request_id: str, plan: Placement) -> None:
        story = stories.setdefault(request_id, Story(0.0))
        story.note_plan(clock.now_s - READY_S, plan.source_pod, plan.prefill_pod, plan.moved_tokens)

    def on_judged(request_id: str, arrived_s: float, verdict: Verdict, ttft_s: float | None) -> None:
        story = stories.setdefault(request_id, Story(0.0))
        story.arrived_s, story.completed, story.good = arrived_s, verdict in COMPLETED, verdict == "good"
        if ttft_s is not None:
            story.first_token_s = arrived_s + ttft_s

    simulation.clients.on_placed, simulation.clients.on_judged = on_placed, on_judged
    sample()
    result = simulation.run()
    return result, judge(simulation.scenario, estimates, list(stories.values()))
