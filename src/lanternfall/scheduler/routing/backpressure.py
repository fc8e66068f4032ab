"""Backpressure on offers to one remote region: how much of a prompt may be sent there now.

A link's share says what we may send, and not what it can carry. When it carries less, prompts queue there, and
the tokens behind them stall. That feeds itself: stalled streams fail over and send their prompts again, and the
remote pods, which get no work, report that they are idle and so draw more.

So each scheduler times the answers to its own offers. When they are late it leaves a pause before each prompt,
in proportion to the lateness and to the prompt's size. The longer the queue, the less everyone adds to it, so it
settles short however many schedulers share the link. Small offers fit soonest, and those are mostly the ones
whose prefix is cached over there. What does not fit is served elsewhere, waits, or is refused.

A sudden flood makes the pause far too long. But while a scheduler's offers wait in the link's queue, they are
answered at the rate of its share of the link. So once that queue has gone, the pause is cut to what keeps to that
rate.
"""

from dataclasses import dataclass
from itertools import islice
from math import inf

from lanternfall.protocol.serving import Urgency

_USUAL_LATENESS_S = 0.1  # Busy processes alone make answers this late.
_GAIN = 4.0  # Seconds of pause for each second of lateness beyond the usual.
_PAUSE_TOKENS = 8000  # The pause is for an offer of this size, and in proportion for others.
_OVERHEAD_TOKENS = 500  # Stands for an offer's hashes, and for the frames that it brings back.
_RECOVERY_SHARE = 0.25  # Recoveries and migrations wait only this share of the pause.
_HALF_LIFE_S = 1.5
# The longest pause after an answer on time. More would idle the link for seconds after bad congestion.
_MAX_ONCE_CLEAR_S = 0.5
_MIN_PAUSE_S = 0.01
_MAX_PAUSE_S = 4.0  # After this any offer may go, since only an answer can show that the link is clear again.
_MAX_UNANSWERED = 1000
_MIN_DRAIN_S = 0.5  # Over a shorter time, a burst of offers is answered at the rate of the whole link.


@dataclass(slots=True)
class _Pending:
    due_s: float  # When its answer is due.
    tokens: int


class RegionBackpressure:
    def __init__(self) -> None:
        self._pending: dict[int, _Pending] = {}  # In the order of the offers.
        self._last_late_s = 0.0
        self._pause_s, self._answered_s = 0.0, -inf
        self._offered_s = self._recovered_s = -inf
        self._drain_s, self._drain_tokens = 0.0, 0  # For queued offers, since the last timely answer.

    def pause_s(self, now_s: float) -> float:
        """0 unless two offers in a row were late. One alone may have lost a packet, or met a frozen pod."""
        second = next(islice(self._pending.values(), 1, None), None)
        return _bounded(max(self._remembered_s(now_s), _pause_for(now_s - second.due_s) if second else 0.0))

    def room_tokens(self, urgency: Urgency, now_s: float) -> float:
        """The most that an offer may carry now. New work waits behind recoveries, and never the reverse."""
        if not self._pause_s and len(self._pending) < 2:
            return inf
        pause_s, quiet_s = self.pause_s(now_s), now_s - self._offered_s
        if urgency <= Urgency.MIGRATE:
            pause_s, quiet_s = pause_s * _RECOVERY_SHARE, now_s - self._recovered_s
        if not pause_s or quiet_s >= _MAX_PAUSE_S:
            return inf
        return quiet_s / pause_s * _PAUSE_TOKENS - _OVERHEAD_TOKENS

    def note_offer(
        self, attempt: int, urgency: Urgency, answer_in_s: float, now_s: float, tokens: int = 0
    ) -> None:
        if len(self._pending) >= _MAX_UNANSWERED:
            del self._pending[next(iter(self._pending))]
        due_s = now_s + answer_in_s
        # Earlier offers may have been given longer, to connect. That must not hide a queue that holds this one.
        for earlier in reversed(self._pending.values()):
            if earlier.due_s <= due_s:
                break
            earlier.due_s = due_s
        self._pending[attempt] = _Pending(due_s, tokens)
        self._offered_s = now_s
        if urgency <= Urgency.MIGRATE:
            self._recovered_s = now_s

    def note_answer(self, attempt: int, now_s: float) -> None:
        """Times an answer, even one too late to be of use. Offers that it overtook were lost, and not queued."""
        if attempt not in self._pending:
            return
        while (first := next(iter(self._pending))) != attempt:
            del self._pending[first]
        offer = self._pending.pop(attempt)
        late_s = now_s - offer.due_s
        if offer.due_s < self._answered_s and min(late_s, self._last_late_s) > _USUAL_LATENESS_S:
            self._drain_s += now_s - self._answered_s
            self._drain_tokens += offer.tokens + _OVERHEAD_TOKENS
        pause_s = max(self._remembered_s(now_s), _pause_for(min(late_s, self._last_late_s)))
        if late_s < _USUAL_LATENESS_S:
            pause_s = min(pause_s, _MAX_ONCE_CLEAR_S)
            if self._drain_s > _MIN_DRAIN_S:
                pause_s = min(pause_s, self._drain_s * _PAUSE_TOKENS / self._drain_tokens)
            self._drain_s, self._drain_tokens = 0.0, 0
        self._pause_s = _bounded(pause_s)
        self._last_late_s, self._answered_s = late_s, now_s

    def _remembered_s(self, now_s: float) -> float:
        return self._pause_s and self._pause_s * 0.5 ** ((now_s - self._answered_s) / _HALF_LIFE_S)


def _pause_for(late_s: float) -> float:
    return _GAIN * (late_s - _USUAL_LATENESS_S)


def _bounded(pause_s: float) -> float:
    return min(pause_s, _MAX_PAUSE_S) if pause_s > _MIN_PAUSE_S else 0.0
