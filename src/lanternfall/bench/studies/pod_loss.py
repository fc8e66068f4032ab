"""Takes the busiest decode pod away a few times, and reports the pauses of the streams that were on it.

    python -m lanternfall.bench.studies.pod_loss --fleet lanternfall-tiered --scale 0.025 --load 1.0

Each loss is in another region. A stream's pause is its longest gap between deliveries, and its context is its
prompt. Streams that had no token yet are counted apart, since they have no gap.
"""

import logging
from collections import Counter

import numpy as np
import typer

from lanternfall.bench.options import Options
from lanternfall.bench.simulated.door import Client
from lanternfall.bench.simulated.run import READY_S, Simulation
from lanternfall.model.blocks import TOKEN_BYTES
from lanternfall.pod.core import Pod

_LONG_TOKENS = 32_000
_FIRST_LOSS_S, _BETWEEN_LOSSES_S = 5.0, 15.0


class PodLosses:
    def __init__(self, options: Options, losses: int, notice_s: float) -> None:
        self.simulation = Simulation(options)
        self.victims: list[Client] = []
        self._decoding: set[str] = set()
        self._notice_s = notice_s
        self.simulation.clients.on_judged = self._on_judged
        regions = self.simulation.scenario.fleet.regions
        for loss in range(losses):
            at_s = READY_S + options.measure_from_s + _FIRST_LOSS_S + loss * _BETWEEN_LOSSES_S
            self.simulation.cluster.clock.call_at(at_s, self._lose, regions[loss % len(regions)].name)

    def _lose(self, region: str) -> None:
        pods: list[Pod] = [pod for host, pod in self.simulation.world.pods() if host.me.region == region]
        pod = max(pods, key=lambda pod: len(pod.streams.by_attempt))
        for stream in pod.streams.by_attempt.values():
            if len(pod.engine.reply_of(stream.sequence)) >= TOKEN_BYTES:
                self._decoding.add(stream.reply.request_id)
        self.simulation.world.cloud.preempt([pod.port.me.name], self._notice_s)

    def _on_judged(self, client: Client) -> None:
        if client.id in self._decoding:
            self.victims.append(client)

    def report(self) -> str:
        result = self.simulation.run()
        verdicts = Counter(client.verdict() for client in self.victims)
        pauses_s = np.array([client.progress.longest_gap_s for client in self.victims] or [0.0])
        is_short = np.array([client.call.prompt_tokens <= _LONG_TOKENS for client in self.victims] or [True])
        short_s = pauses_s[is_short]
        p50_s, p99_s = np.percentile(pauses_s, [50, 99])
        return (
            f"{len(self.victims)} streams, {verdicts['good']} good; pause p50 {p50_s:.2f} s, p99 {p99_s:.2f} s; "
            f"up to 32k tokens: longest {short_s.max():.2f} s, {(short_s > 2).sum()} over 2 s; "
            f"all requests: {result.good / result.offered:.2%} good, {result.not_good}, "
            f"hits {result.prefix_hit_ratio:.1%}, idle {result.lane_time['idle']:.1%}, "
            f"{'promises kept' if result.kept_promises else 'A PROMISE WAS BROKEN'}"
        )


def main(
    fleet: str = "lanternfall-tiered",
    scale: float = 0.025,
    load: float = 1.0,
    policy: str = "lanternfall",
    seed: int = 1,
    warmup_s: float = 120.0,
    losses: int = 3,
    notice_s: float = 0.0,
    seconds: float = 0.0,
) -> None:
    logging.disable(logging.WARNING)
    seconds = seconds or _FIRST_LOSS_S + losses * _BETWEEN_LOSSES_S + notice_s
    options = Options(
        fleet=fleet, scale=scale, load=load, policy=policy, seed=seed, warmup_s=warmup_s, seconds=seconds
    )
    print(f"{fleet} {scale} load {load} {policy} seed {seed}:", PodLosses(options, losses, notice_s).report())


if __name__ == "__main__":
    typer.run(main)
