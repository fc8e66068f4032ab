"""Tells a node that is often kept off its core from one that had a single hiccup.

Each such wait adds to some client's gap between tokens. So while a pod or one of its schedulers is jittery, the pod
sends its frames more often. A calm fleet pays nothing for that. See journal/trouble-at-peak.md.
"""

from dataclasses import dataclass

_LATE_S = 0.025  # A busy event loop alone seldom makes a timer this late.
_WEIGHT = 0.03
_JITTERY_SHARE = 0.07  # It takes three late timers, close together, to get there.


@dataclass(slots=True)
class Jitter:
    late_share: float = 0.0  # Of recent timers.

    def note(self, late_s: float) -> None:
        self.late_share += _WEIGHT * ((late_s > _LATE_S) - self.late_share)

    def forget(self) -> None:
        """Call whenever the node turns work away for want of CPU, since more frames would make that worse."""
        self.late_share = 0.0

    @property
    def is_high(self) -> bool:
        return self.late_share > _JITTERY_SHARE
