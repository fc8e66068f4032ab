"""Counts a real engine's decode steps, which it does not show, from the tokens that its streams get.

The agent judges an engine's speed by this count. A stream also stands still while its KV cache is fetched, and
from its last token until the agent polls. Neither says that the engine is slow, so whenever no stream is between
its first token and its last, the count rises as the cost model says.
"""


class StepCounter:
    def __init__(self, now_s: float, step_s: float) -> None:
        self.step_s = step_s  # Modelled, for the batch as it is now.
        self._steps, self._streams, self._at_s = 0.0, 0, now_s

    def steps(self, now_s: float) -> float:
        if not self._streams:
            self._steps += (now_s - self._at_s) / self.step_s
        self._at_s = now_s
        return self._steps

    def add_streams(self, streams: int, now_s: float) -> None:
        self.steps(now_s)
        self._streams += streams

    def note_tokens(self, tokens: int) -> None:
        self._steps += tokens / self._streams
