"""Tells a node that is often kept off its core from one that had a single hiccup.

Each such wait adds to some client's gap between tokens. So while a pod or one of its schedulers is jittery, the pod
sends its frames more often. Each wait also uses up a stream's slack, so first tokens are planned sooner and decode
steps quicker, by as much as the stalls are long. A calm fleet pays nothing for any of that. See
journal/holding-load-on-stalling-hosts.md.
"""

from dataclasses import dataclass

_LATE_S = 0.025  # A busy event loop alone seldom makes a timer this late.
_WEIGHT = 0.03
_JITTERY_SHARE = 0.07  # It takes three late timers, close together, to get there.
# An estimate that rises by one step and falls by a small share of one settles where that share of timers is later.
_STEP_S, _LATER_SHARE = 0.025, 0.015
_MAX_STALL_S = 0.15  # Allowing for more would refuse more short prompts than it saves.


@dataclass(slots=True)
class Jitter:
    late_share: float = 0.0  # Of recent timers.
    stall_s: float = 0.0  # How long a stall to allow for. One late timer, however late, leaves it at 0.
    _rare_late_s: float = 0.0  # About the 98th percentile of their lateness.

    def note(self, late_s: float) -> None:
        self.late_share += _WEIGHT * ((late_s > _LATE_S) - self.late_share)
        step_s = _STEP_S * ((late_s > max(self._rare_late_s, _LATE_S)) - _LATER_SHARE)
        self._rare_late_s = min(max(self._rare_late_s + step_s, 0.0), _MAX_STALL_S)
        self.stall_s = self._rare_late_s if self._rare_late_s > _LATE_S else 0.0

    def forget(self) -> None:
        """For a pod that rests, and a scheduler that is short of CPU, which more frames would make worse."""
        self.late_share = self.stall_s = self._rare_late_s = 0.0

    @property
    def is_high(self) -> bool:
        return self.late_share > _JITTERY_SHARE
