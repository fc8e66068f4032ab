"""Tells a flood from heavy use, by the work that each tenant asks of one model's pods.

Work is lane time: a request's prefill, and its part of every decode step for as long as its tenant's streams
last. Refused requests count too. The lanes are divided by weight, and what one tenant does not ask for goes to
the others (max-min fairness). A tenant *floods* while it asks for far more than that gives it, and is the cause
of the shortage: it asks several times as much as any other, or far more than all of them together. When
everybody asks too much, nobody floods. Throttling and shedding do better then, since they pick requests by their
cost.
"""

import math
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from itertools import accumulate
from statistics import fmean
from typing import NamedTuple

from lanternfall.protocol.tenants import EVERYONE, Work

_TIMES_ITS_SHARE = (
    1.4  # The cost model is not exact, and a fleet that is merely full keeps its largest tenant.
)
_TIMES_THE_NEXT, _OF_THE_REST = 3.0, 0.8  # It must ask for both of these,
_TIMES_THE_REST = 1.5  # or else for this.
# Less than this fits in what `FairShareLimiter` always keeps from a dominant tenant, who may then have the rest.
_REST_MATTERS = 0.12  # Of the lanes, and half a lane more.
_SMALLEST_FLOOD = 0.2  # Of the lanes or else of a larger flood, and one lane more.
_STILL_FLOODING = (
    1.4  # What a flood asks counts this many times in those tests, so that it does not come and go.
)
# A flood's streams may fill the lanes up to this share, with all other work. They grow after they are admitted.
_FILLED_BY_STREAMS = 0.82
_KEPT_FREE = 0.8  # Times the square root of the lanes, since that is how the others' bursts grow with a pool.
_REMEMBERED_S = 10
_LONG_STREAM_S = 300
# In a small pool, a few long prompts pass those tests by chance. So they must be passed for some seconds in a row,
# unless all tenants together ask for this many times the lanes.
_LASTING_S, _PLAIN_OVERLOAD = 4, 1.6
_HOLDS = (
    0.9  # A flood lasts while its streams fill this much of what is spare, and it asks for more than all.
)
_ASKED_KEPT, _SPARE_KEPT = 0.7, 0.97  # From one second to the next.
_MAX_ASKED = 2.0  # Times the lanes, in one second, so that one long prompt in a small pool is no flood.
_NEGLIGIBLE = 0.001

_TIMED_TENANTS = 16
_LIFE_KEPT = 0.97
_USUAL_LIFE_S, _USUAL_LIFE_WEIGHT = 15.0, 2.0  # A first guess, which counts as that many streams.
# None has ended just after a surge either, however short the replies are. So a life is at most this many times the
# streams' mean age. That doubt fades once they are older than the shortest replies.
_MAX_LIFE_BY_AGE, _SHORTEST_LIFE_S = 8.0, 1.5


@dataclass(slots=True)
class _Turnover:
    running: int
    started: int = 0  # In this second.
    stream_s: float = 0.0  # These two fade.
    ended: float = 0.0
    max_life_s: float = _USUAL_LIFE_S


class StreamLives:
    """Estimates how long the streams last of the tenants that have most of them here.

    That is the time that they have run for each one that has ended. An average over ended replies would learn of a
    flood of long ones only minutes later, when it had filled the fleet.
    """

    def __init__(self) -> None:
        self._running: Counter[str] = Counter()
        self._ages_s: defaultdict[str, float] = defaultdict(float)  # Summed over those.
        self._turnovers: dict[str, _Turnover] = {}

    def life_s(self, tenant: str) -> float:
        if not (seen := self._turnovers.get(tenant)):
            return _USUAL_LIFE_S
        stream_s = seen.stream_s + _USUAL_LIFE_WEIGHT * _USUAL_LIFE_S
        return min(stream_s / (max(seen.ended, 0.0) + _USUAL_LIFE_WEIGHT), seen.max_life_s)

    def note_started(self, tenant: str) -> None:
        if seen := self._turnovers.get(tenant):
            seen.started += 1

    def note_running(self, tenant: str, count: int, age_s: float) -> None:
        self._running[tenant] += count
        self._ages_s[tenant] += count * age_s

    def review(self) -> None:
        """Called each second, after the running streams have been noted."""
        before = self._turnovers
        self._turnovers = {}
        for tenant, running in self._running.most_common(_TIMED_TENANTS):
            last = before.get(tenant) or _Turnover(running)
            ended = _LIFE_KEPT * last.ended + last.running + last.started - running
            stream_s = _LIFE_KEPT * last.stream_s + running
            age_s = self._ages_s[tenant] / running
            times = _MAX_LIFE_BY_AGE * max(age_s / _SHORTEST_LIFE_S, 1.0) ** 2
            max_life_s = max(times * age_s, _USUAL_LIFE_S)
            self._turnovers[tenant] = _Turnover(running, 0, stream_s, ended, max_life_s)
        self._ages_s.clear()
        self._running.clear()


class Spare(NamedTuple):
    """The share of all lanes that the other tenants leave to a flood's long prefills, or to its long streams."""

    prefill: float
    decode: float


class Floods:
    def __init__(self, weight_of: Callable[[str], float]) -> None:
        self._weight_of = weight_of
        self._asked_lanes: dict[str, float] = {}  # By each heavy tenant, averaged over a few seconds.
        self._unnamed_lanes = 0.0  # By all the others.
        self._rest_granted_lanes = 0.0  # To all but the tenant that asks most.
        self._granted_lanes = self._flood_lanes = 0.0  # To all tenants, and to floods' prefill.
        self._seconds_left: dict[str, int] = {}  # Until each flood is taken to be over.
        self._suspect_s = 0  # For how long some tenant has looked like a flood.
        self._past_lanes: deque[float] = deque(maxlen=_LONG_STREAM_S)
        self.spare: dict[str, Spare] = {}  # For each tenant that floods.
        self.others_fit = True  # Whether the lanes are enough for all who do not flood.

    def review(self, work_of: Mapping[str, Work], lanes: float) -> None:
        """Called each second, with the whole fleet's work in it for the heaviest tenants and for `EVERYONE`."""
        named = {tenant: work.asked for tenant, work in work_of.items() if tenant != EVERYONE}
        total = work_of.get(EVERYONE, Work())
        unnamed = max(total.asked - sum(named.values()), 0.0)
        self._unnamed_lanes = _averaged(self._unnamed_lanes, unnamed)
        averages = {
            tenant: _averaged(
                self._asked_lanes.get(tenant, 0.0), min(named.get(tenant, 0.0), _MAX_ASKED * lanes)
            )
            for tenant in self._asked_lanes | named
        }
        self._asked_lanes = {
            t: asked for t, asked in averages.items() if lanes and asked > _NEGLIGIBLE * lanes
        }
        first = work_of.get(max(self._asked_lanes, key=self._asked_for_its_weight, default=EVERYONE), Work())
        rest = total.prefill + total.decode - first.prefill - first.decode
        self._rest_granted_lanes = _averaged(self._rest_granted_lanes, rest)
        self._seconds_left = {
            tenant: left - 1 for tenant, left in self._seconds_left.items() if left and lanes
        }
        # While many long streams end together they look short, but no more room is spare than before.
        holders = [t for t in self.spare if self._holds_the_spare(t, work_of.get(t, Work()).decode, lanes)]
        self._seconds_left |= dict.fromkeys([*self._beyond_chance(lanes), *holders], _REMEMBERED_S)
        others = [asked for tenant, asked in self._asked_lanes.items() if tenant not in self._seconds_left]
        self.others_fit = self._unnamed_lanes + sum(others) < lanes
        self._past_lanes.append(lanes)
        self.spare = self._spare_for_floods(lanes) if self._seconds_left else {}
        flood_lanes = sum([work.prefill for t, work in work_of.items() if t in self.spare])
        self._flood_lanes = _averaged(self._flood_lanes, flood_lanes)
        self._granted_lanes = _averaged(self._granted_lanes, max(total.prefill + total.decode, flood_lanes))

    @property
    def share(self) -> float:
        """Floods' prefill, as a part of all granted work. Their streams cannot give way, so those are not in it."""
        return self._flood_lanes / max(self._granted_lanes, _NEGLIGIBLE)

    def _spare_for_floods(self, lanes: float) -> dict[str, Spare]:
        insatiable = self._asked_lanes | dict.fromkeys(self._seconds_left, math.inf)
        usable_lanes = lanes - _KEPT_FREE * math.sqrt(lanes)
        prefill = self._lanes_for_each_weight(insatiable, usable_lanes)
        # A flood draws pods to its model until it is noticed. Long streams on those would keep them there.
        stream_lanes = _FILLED_BY_STREAMS * min(lanes, fmean(self._past_lanes))
        decode = self._lanes_for_each_weight(insatiable, min(usable_lanes, stream_lanes))
        return {t: self._spare_for(t, prefill / lanes, decode / lanes) for t in self._seconds_left}

    def _holds_the_spare(self, tenant: str, decode_lanes: float, lanes: float) -> bool:
        spare_lanes = max(self.spare[tenant].decode, _SMALLEST_FLOOD) * lanes
        return decode_lanes > _HOLDS * spare_lanes and self._asked_lanes.get(tenant, 0.0) > spare_lanes

    def _spare_for(self, tenant: str, prefill: float, decode: float) -> Spare:
        """Long streams get a slow average from 0, since they would keep whatever one quiet second gave them."""
        weight = self._weight_of(tenant)
        before = self.spare[tenant].decode if tenant in self.spare else 0.0
        return Spare(weight * prefill, _SPARE_KEPT * before + (1 - _SPARE_KEPT) * weight * decode)

    def _beyond_chance(self, lanes: float) -> list[str]:
        suspects = self._flooding(lanes)
        self._suspect_s = self._suspect_s + 1 if suspects else 0
        is_plain = self._unnamed_lanes + sum(self._asked_lanes.values()) > _PLAIN_OVERLOAD * lanes
        is_sure = is_plain or self._suspect_s >= _LASTING_S
        return [tenant for tenant in suspects if is_sure or tenant in self._seconds_left]

    def _flooding(self, lanes: float) -> list[str]:
        """Returns the longest run of the heaviest tenants that stands apart from the rest."""
        least_rest_lanes = _REST_MATTERS * lanes + 0.5
        if self._rest_granted_lanes < least_rest_lanes:
            return []
        if _STILL_FLOODING * max(self._asked_lanes.values(), default=0.0) <= _SMALLEST_FLOOD * lanes + 1:
            return []  # None is large, as is usual.
        fair_lanes = self._lanes_for_each_weight(self._asked_lanes, lanes)
        in_order = sorted(self._asked_lanes, key=self._asked_for_its_weight, reverse=True)
        all_lanes = rest_lanes = self._unnamed_lanes + sum(self._asked_lanes.values())
        count = 0
        for number, tenant in enumerate(in_order, start=1):
            rest_lanes -= self._asked_lanes[tenant]
            factor = _STILL_FLOODING if tenant in self._seconds_left else 1.0
            asked = factor * self._asked_for_its_weight(tenant)
            least_lanes = _SMALLEST_FLOOD * max(lanes, self._asked_lanes[in_order[0]]) + 1
            is_large = factor * self._asked_lanes[tenant] > least_lanes
            # This test has no such margin, or in a fleet that is merely full one burst would last for minutes.
            is_over_share = self._asked_for_its_weight(tenant) > _TIMES_ITS_SHARE * fair_lanes
            if not (is_large and is_over_share and rest_lanes > least_rest_lanes):
                break
            times_the_rest = (all_lanes - rest_lanes) / rest_lanes
            next_asked = sum(map(self._asked_for_its_weight, in_order[number : number + 1]))
            stands_out = asked > _TIMES_THE_NEXT * next_asked and factor * times_the_rest > _OF_THE_REST
            if stands_out or (number == 1 and times_the_rest > _TIMES_THE_REST):
                count = number
        return in_order[:count]

    def _asked_for_its_weight(self, tenant: str) -> float:
        return self._asked_lanes[tenant] / self._weight_of(tenant)

    def _lanes_for_each_weight(self, asked_lanes: Mapping[str, float], lanes: float) -> float:
        """Returns the most that a tenant of weight 1 gets of those lanes, or infinity if everything fits."""
        left = lanes - self._unnamed_lanes
        asks = [(asked, self._weight_of(tenant)) for tenant, asked in asked_lanes.items()]
        asks.sort(key=lambda ask: -ask[0] / ask[1])
        for unserved_weight in reversed(list(accumulate([weight for _, weight in asks]))):
            asked, weight = asks.pop()  # The lightest of those that are left.
            level = max(left, 0.0) / unserved_weight
            if asked > level * weight:
                return level
            left -= asked
        return math.inf


def _averaged(before: float, latest: float) -> float:
    return _ASKED_KEPT * before + (1 - _ASKED_KEPT) * latest
