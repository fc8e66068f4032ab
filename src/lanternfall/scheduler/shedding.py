"""Load shedding: refuses a request that has a plan on time, to make room for several cheaper ones.

Left alone, a full fleet refuses whoever has least slack, which is short requests, and refusing those frees
almost nothing. One cold 30,000-token prompt takes the lane time of ten ordinary requests. So an operator may
allow the costliest requests to be refused instead, up to a share of all requests (`objectives.shed`).

That share is a limit and not a target. Shedding starts only when the fleet is saturated, and grows with the
share of requests that find no room. Each request that is shed is paid for from two token buckets: one for all
requests, and one for prompts of like length, so that long prompts are not starved.

It is asked after planning, so it treats every policy alike.
"""

from collections import defaultdict, deque
from dataclasses import dataclass, field

from lanternfall.model.fleet import Fleet
from lanternfall.model.objectives import Objectives

# Saturated means any two of three signs: queues, no idle lanes, and a recent request that found no room. Several
# that found none are enough alone, since lanes may stand idle where a policy cannot use them.
_SATURATED_OCCUPANCY, _SATURATED_IDLE = 1.3, 0.025
_ONE_NO_ROOM, _SEVERAL_NO_ROOM = 0.001, 0.003  # As shares of recent requests.
_SHED_FOR_EACH_NO_ROOM = 8.0
# A request that costs this many times the mean is worth shedding before anything has found no room.
_COSTLY = 5.0
_MAX_SAVED_REQUESTS = 4.0  # In a bucket that has not been spent.
_WINDOW_REQUESTS = 400


@dataclass(slots=True)
class _Bucket:
    """Allows a share of the requests that it has been told of to be shed, and never more."""

    saved_requests: float = 0.0
    recent_prefills_s: deque[float] = field(default_factory=lambda: deque(maxlen=_WINDOW_REQUESTS))

    def earn(self, share: float, prefill_s: float) -> None:
        self.saved_requests = min(self.saved_requests + share, _MAX_SAVED_REQUESTS)
        self.recent_prefills_s.append(prefill_s)

    def share_costlier_than(self, prefill_s: float) -> float:
        return sum([other_s > prefill_s for other_s in self.recent_prefills_s]) / len(self.recent_prefills_s)


class LoadShedder:
    def __init__(self, fleet: Fleet) -> None:
        self._fleet = fleet
        # Tenants with the same limit share its buckets, so that the costliest of all their requests go first.
        self._buckets: defaultdict[float, _Bucket] = defaultdict(_Bucket)
        self._length_buckets: defaultdict[tuple[float, int], _Bucket] = defaultdict(_Bucket)
        self._mean_prefill_s, self._asked = 0.0, 0
        self._no_room_share = 0.0  # Of recent requests.

    def note_no_room(self) -> None:
        """A new request was refused because no pod would take it."""
        self._no_room_share += 1 / _WINDOW_REQUESTS

    def sheds(self, tenant: str, prompt_tokens: int, prefill_s: float, occupancy: float, idle: float) -> bool:
        """Asked at most once for each request, about the prefill time of its best plan."""
        self._no_room_share *= 1 - 1 / _WINDOW_REQUESTS
        self._asked += 1
        self._mean_prefill_s += (prefill_s - self._mean_prefill_s) / min(self._asked, _WINDOW_REQUESTS)
        objectives = self._fleet.objectives_of(tenant)
        if not objectives.shed:
            return False
        overall = self._buckets[objectives.shed]
        # Prompts are of like length if they lie between the same two powers of two.
        alike = self._length_buckets[objectives.shed, prompt_tokens.bit_length()]
        overall.earn(objectives.shed, prefill_s)
        alike.earn(objectives.shed_of_one_length, prefill_s)
        if (
            min(overall.saved_requests, alike.saved_requests) < 1
            or not self._is_saturated(occupancy, idle)
            or not self._is_worth_shedding(prefill_s, objectives, alike)
        ):
            return False
        overall.saved_requests -= 1
        alike.saved_requests -= 1
        return True

    def _is_saturated(self, occupancy: float, idle: float) -> bool:
        no_room_signs = (self._no_room_share > _ONE_NO_ROOM) + (self._no_room_share > _SEVERAL_NO_ROOM)
        return no_room_signs + (occupancy > _SATURATED_OCCUPANCY) + (idle < _SATURATED_IDLE) >= 2

    def _is_worth_shedding(self, prefill_s: float, objectives: Objectives, alike: _Bucket) -> bool:
        """It must be among the costliest of its length, and cost more than the mean of all."""
        if prefill_s <= self._mean_prefill_s:
            return False
        share = objectives.shed_of_one_length
        if prefill_s <= _COSTLY * self._mean_prefill_s:
            share = min(share, _SHED_FOR_EACH_NO_ROOM * self._no_room_share * objectives.shed_length_factor)
        return alike.share_costlier_than(prefill_s) < share
