"""How long one silent connection is waited for.

Silence alone does not show that a scheduler has stopped, since a full link leaves single connections idle for
seconds. So it is the scheduler's silence that is timed, on all its connections and probes. A call that has no
heartbeats, and so no limit of its own, leaves once another scheduler has answered a probe that its own has not.
"""

import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from time import monotonic

from lanternfall.client.endpoints import Endpoint, Endpoints, HealthProbe

SLOW_UPLOAD_S = 0.3  # One that still makes progress after this long is held up by the link.
MAX_CROWDED_OUT_S = 10.0
# Its scheduler may have been told that the connection is dead, and then keeps the reply going for only 10 s.
_MAX_STREAM_CROWDED_OUT_S = 5.0
_MIN_UNASKED_S, _MAX_UNASKED_S = 0.4, 2.0  # The silence after which a scheduler is probed.
_MIN_LOOK_GAP_S = 0.1
_MAX_PAUSE_S = 60.0


@dataclass
class Pulse:
    """When one scheduler was last heard, on any stream and through whatever proxy."""

    heard_s: float = -math.inf


def crowded_out_s(limit_s: float, left_s: float, more_s: float = _MAX_STREAM_CROWDED_OUT_S) -> float:
    """The longest silence of a connection whose scheduler runs. The connection may be dead, so time is kept."""
    return max(limit_s, min(limit_s + more_s, left_s / 2))


def after_silences_s(limit_s: float, silences: int, left_s: float) -> float:
    """If a reply falls silent again and again, its path has such gaps, and no resume would ever get past them."""
    return min(limit_s * 4.0 ** min(max(silences - 1, 0), 3), crowded_out_s(limit_s, left_s))


def is_worth_repeating(worked_s: float, silent_s: float, left_s: float) -> bool:
    """Another scheduler would start the call again, so the further it has come, the longer a pause it bears."""
    return left_s > worked_s and silent_s > min(worked_s, _MAX_PAUSE_S, (left_s - worked_s) / 2)


@dataclass
class Unanswered:
    """A try that has had no status line."""

    endpoint: Endpoint
    endpoints: Endpoints
    probe: Callable[[Endpoint], HealthProbe]
    sent_s: float
    is_link_suspect: Callable[[], bool]
    is_resume: bool = False

    def waits(self, limit_s: float, left_s: float) -> Iterator[float]:
        """The waits that make up one read."""
        began_s = monotonic()
        yield min(limit_s, _MIN_UNASKED_S)
        while (wait_s := self.wait_s(limit_s, began_s, left_s, monotonic())) > 0:
            yield wait_s

    def wait_s(self, limit_s: float, began_s: float, left_s: float, now_s: float) -> float:
        """The wait until the next look at a silence, which had `left_s` when it began. At 0 the try is left."""
        if self.is_resume:
            most_s = began_s + crowded_out_s(limit_s, left_s, limit_s)
        else:  # No time is kept for another try, which would be as slow on the same link.
            most_s = began_s + max(limit_s, min(limit_s + MAX_CROWDED_OUT_S, left_s))
        heard_s = max(began_s, self.endpoint.alive_s)
        # Behind a balancer, even one that cannot be seen, it may be another scheduler that was heard.
        until_s = min((heard_s if self.is_link_suspect() else began_s) + limit_s, most_s)
        unasked_s = max(min((now_s - began_s) / 4, limit_s / 4, _MAX_UNASKED_S), _MIN_UNASKED_S)
        if now_s >= until_s or now_s < heard_s + unasked_s:
            return min(heard_s + unasked_s, until_s) - now_s
        silent_s, worked_s = now_s - heard_s, 0.0 if self.is_resume else heard_s - self.sent_s
        is_outdone = self.endpoints.is_outdone(self.endpoint, heard_s, self.probe)
        if is_outdone and is_worth_repeating(worked_s, silent_s, began_s + left_s - now_s):
            return 0.0
        return min(max(silent_s / 4, _MIN_LOOK_GAP_S), _MAX_UNASKED_S, until_s - now_s)
