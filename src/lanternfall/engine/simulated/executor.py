"""A simulated engine's time: how long each iteration takes, given what its lanes are asked to do.

Streams are spread over the lanes that are not prefilling. Those lanes step together, at the pace of the fullest,
and `steps` counts their steps as a real number, so that nothing needs a timer for each step. A prefill runs alone
on a lane, or is mixed into a decode step and lengthens it. While every lane prefills alone, decode stands still.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass

from lanternfall.config.cost_model import Profile
from lanternfall.protocol.node import NodeIO


@dataclass(slots=True, eq=False)
class Iteration:
    on_done: Callable[[], None]
    ends_s: float


class Lanes:
    def __init__(self, io: NodeIO, profile: Profile) -> None:
        self.io, self.profile = io, profile
        self.streams = 0
        self.context_tokens = 0
        self.slowdown = 1.0
        self.step_s = profile.step_s(0, 0)
        self._alone: list[Iteration] = []
        self._mixed: Iteration | None = None
        self._mixed_s = 0.0  # What the mixed prefill adds to each step that it spans.
        self._steps = 0.0
        self._steps_at_s = self._stalled_until_s = io.now_s()

    def steps(self) -> float:
        now_s, since_s = self.io.now_s(), max(self._steps_at_s, self._stalled_until_s)
        if now_s > since_s:
            self._steps += (now_s - since_s) / self.step_s
        self._steps_at_s = now_s
        return self._steps

    def step_ending_after(self, earliest_s: float) -> int:
        """The first step that begins after now, and ends no earlier than that."""
        steps, now_s = self.steps(), max(self._steps_at_s, self._stalled_until_s)
        return math.ceil(steps + max((earliest_s - now_s) / self.step_s, 1.0) - 1e-9)

    def end_of(self, step: int) -> float:
        """When that step will end, if nothing changes."""
        return (step - self.steps()) * self.step_s + max(self._steps_at_s, self._stalled_until_s)

    def add_decode(self, streams: int, context_tokens: int) -> None:
        """Either may be negative."""
        self.steps()
        self.streams += streams
        self.context_tokens += context_tokens
        self._retime()

    def run(self, work_s: float, wait_s: float, on_done: Callable[[], None], *, mixed: bool) -> float:
        """Starts an iteration, in which the lane also waits `wait_s` for KV cache. Returns when it will end."""
        steps, now_s = self.steps(), self._steps_at_s
        if mixed:
            assert self._mixed is None
            spanned_steps = 1 + -steps % 1  # The step under way is finished first.
            self._mixed_s = (work_s + wait_s) / spanned_steps
            modelled_s = spanned_steps * self._modelled_step_s()
        else:
            assert len(self._alone) < self.profile.lanes
            modelled_s = self.profile.prefill_a_ms / 1000 + work_s + wait_s
        iteration = Iteration(on_done, now_s + modelled_s * self.slowdown)
        if mixed:
            self._mixed = iteration
        else:
            self._alone.append(iteration)
        self.io.call_at(iteration.ends_s, self._finish, iteration, iteration.ends_s)
        self._retime()
        return iteration.ends_s

    def set_slowdown(self, factor: float) -> None:
        self.steps()
        now_s = self.io.now_s()
        for iteration in [*self._alone, self._mixed]:
            if iteration and iteration.ends_s > now_s:  # The others ended during a pause.
                iteration.ends_s = now_s + (iteration.ends_s - now_s) * factor / self.slowdown
                self.io.call_at(iteration.ends_s, self._finish, iteration, iteration.ends_s)
        self.slowdown = factor
        self._retime()

    def _finish(self, iteration: Iteration, ends_s: float) -> None:
        if iteration.ends_s != ends_s:
            return
        self.steps()
        iteration.ends_s = math.nan  # So that no second timer can finish it again.
        if iteration is self._mixed:
            self._mixed, self._mixed_s = None, 0.0
        else:
            self._alone.remove(iteration)
        self._retime()
        iteration.on_done()

    def _retime(self) -> None:
        self.step_s = self._modelled_step_s() * self.slowdown
        is_stalled = len(self._alone) >= self.profile.lanes
        self._stalled_until_s = min([each.ends_s for each in self._alone]) if is_stalled else 0.0

    def _modelled_step_s(self) -> float:
        profile, streams = self.profile, self.streams
        fullest_s = 0.0
        if streams:
            lanes = max(profile.lanes - len(self._alone), 1)
            fullest_s = profile.decode_load_s(streams, self.context_tokens) * -(-streams // lanes) / streams
        return profile.decode_d_ms / 1000 + fullest_s + self._mixed_s
