"""Engines whose iterations differ from the cost model at random, for any policy: `--policy NAME+noise`.

Each prefill iteration is drawn afresh. A decode step's time is drawn again whenever the batch changes, which is at
least at every delivery, so a few steps share one draw. That is a little harsher than a draw for each step.
"""

import dataclasses
from collections.abc import Callable

from lanternfall.engine.simulated.executor import Lanes
from lanternfall.pod.agent import Pod
from lanternfall.protocol.node import ClusterConfig, Node, NodeIO
from lanternfall.runtime.cores import Cores

NOISE = "noise"
_DEVIATION = 0.1


class _NoisyLanes(Lanes):
    def run(self, work_s: float, wait_s: float, on_done: Callable[[], None], *, mixed: bool) -> float:
        fixed_s = 0.0 if mixed else self.profile.prefill_a_ms / 1000
        return super().run((fixed_s + work_s) * self._draw() - fixed_s, wait_s, on_done, mixed=mixed)

    def _retime(self) -> None:
        super()._retime()
        self.step_s *= self._draw()

    def _draw(self) -> float:
        return max(self.io.rng.gauss(1.0, _DEVIATION), 0.5)


def with_noise(cores: Cores) -> Cores:
    def build(io: NodeIO, config: ClusterConfig) -> Node:
        pod = cores.pod(io, config)
        assert isinstance(pod, Pod)
        pod.hardware.lanes = _NoisyLanes(io, pod.profile)
        return pod

    return dataclasses.replace(cores, pod=build)
