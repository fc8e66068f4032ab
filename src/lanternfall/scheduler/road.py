"""The way to one far region, and how much of a prompt may be sent along it now.

A link's share says what we may send, and not what it can carry. When it carries less, prompts queue there, and
the tokens behind them stall. That feeds itself: stalled streams fail over and send their prompts again, and the
far pods, which get no work, report that they are idle and so draw more.

So each scheduler times the answers to its own offers. When they are late it leaves a pause before each prompt,
in proportion to the lateness and to the prompt's size. The longer the queue, the less everyone adds to it, so it
settles short however many schedulers share the link. Small offers fit soonest, and those are mostly the ones
whose prefix is cached over there. What does not fit is served elsewhere, waits, or is refused.
"""

from itertools import islice
from math import inf

from lanternfall.model.messages.serving import Urgency

_USUAL_LATENESS_S = 0.1  # Busy processes cause this much.
_GAIN = 4.0  # Seconds of pause for each second of lateness beyond that,
_PAUSE_TOKENS = 8000  # before an offer of this size.
_OVERHEAD_TOKENS = 500  # Stands for an offer's hashes, and for the frames that it brings back.
_RECOVERY_SHARE = 0.25  # Of the pause.
_HALF_LIFE_S = 1.5
_MOST_ONCE_CLEAR_S = 0.5  # After an answer on time, or the link would stand idle for seconds after a bad jam.
_LEAST_PAUSE_S = 0.01
_MOST_PAUSE_S = 4.0  # Then anything may go, since only an answer can show that the way is clear again.
_MOST_UNANSWERED = 1000


class Road:
    def __init__(self) -> None:
        self._due_s: dict[int, float] = {}  # When each missing answer was due, in the order of the offers.
        self._last_late_s = 0.0
        self._pause_s, self._answered_s = 0.0, -inf
        self._offered_s = self._recovered_s = -inf

    def pause_s(self, now_s: float) -> float:
        """0 unless two offers in a row were late. One alone may have lost a packet, or met a frozen pod."""
        second_due_s = next(islice(self._due_s.values(), 1, None), inf)
        return _bounded(max(self._remembered_s(now_s), _pause_for(now_s - second_due_s)))

    def room_tokens(self, urgency: Urgency, now_s: float) -> float:
        """The most that an offer may carry now. New work waits behind recoveries, and never the reverse."""
        pause_s, quiet_s = self.pause_s(now_s), now_s - self._offered_s
        if urgency <= Urgency.MOVE:
            pause_s, quiet_s = pause_s * _RECOVERY_SHARE, now_s - self._recovered_s
        if not pause_s or quiet_s >= _MOST_PAUSE_S:
            return inf
        return quiet_s / pause_s * _PAUSE_TOKENS - _OVERHEAD_TOKENS

    def note_offer(self, attempt: int, urgency: Urgency, answer_in_s: float, now_s: float) -> None:
        if len(self._due_s) >= _MOST_UNANSWERED:
            del self._due_s[next(iter(self._due_s))]
        self._due_s[attempt] = now_s + answer_in_s
        self._offered_s = now_s
        if urgency <= Urgency.MOVE:
            self._recovered_s = now_s

    def note_answer(self, attempt: int, now_s: float) -> None:
        """Even one too late to be of use. Earlier offers that it has passed are not held up by the link."""
        if attempt not in self._due_s:
            return
        while (first := next(iter(self._due_s))) != attempt:
            del self._due_s[first]
        late_s = now_s - self._due_s.pop(attempt)
        pause_s = max(self._remembered_s(now_s), _pause_for(min(late_s, self._last_late_s)))
        self._pause_s = _bounded(min(pause_s, _MOST_ONCE_CLEAR_S) if late_s < _USUAL_LATENESS_S else pause_s)
        self._last_late_s, self._answered_s = late_s, now_s

    def _remembered_s(self, now_s: float) -> float:
        return self._pause_s and self._pause_s * 0.5 ** ((now_s - self._answered_s) / _HALF_LIFE_S)


def _pause_for(late_s: float) -> float:
    return _GAIN * (late_s - _USUAL_LATENESS_S)


def _bounded(pause_s: float) -> float:
    return min(pause_s, _MOST_PAUSE_S) if pause_s > _LEAST_PAUSE_S else 0.0
