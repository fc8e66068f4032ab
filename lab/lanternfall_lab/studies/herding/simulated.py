"""Watches `herding` in virtual time."""

from lanternfall.link.gate import Gate
from lanternfall_lab.options import Options
from lanternfall_lab.score import COMPLETED, Result
from lanternfall_lab.sim.api_server import VirtualClient
from lanternfall_lab.sim.run import READY_S, Simulation
from lanternfall_lab.studies.herding.findings import SAMPLE_S, HerdingFindings, Story, judge
from lanternfall_lab.workloads.herding import SENDER


def watch_simulated(options: Options) -> tuple[Result, HerdingFindings]:
    simulation = Simulation(options)
    clock = simulation.cluster.clock
    estimates: list[tuple[float, float]] = []
    stories: list[Story] = []

    def sample() -> None:
        clock.call_at(clock.now_s + SAMPLE_S, sample)
        for host in simulation.cluster.hosts.values():
            if isinstance(host.node, Gate) and host.me.region == SENDER:
                estimates.extend((clock.now_s - READY_S, s.capacity_bytes_per_s) for s in host.node.states())

    def on_judged(client: VirtualClient) -> None:
        verdict = client.verdict()
        story = Story(client.call.arrival.at_s, completed=verdict in COMPLETED, good=verdict == "good")
        for at_s, plan in client.plans:
            story.note_plan(at_s - READY_S, plan.source_pod, plan.prefill_pod, plan.moved_tokens)
        if client.progress.tokens:
            story.first_token_s = client.progress.first_s - READY_S
        stories.append(story)

    simulation.clients.on_judged = on_judged
    sample()
    result = simulation.run()
    return result, judge(simulation.scenario, estimates, stories)
