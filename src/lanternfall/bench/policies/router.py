"""What surrounds a published rule, so that it is judged at its best in a fleet of many regions.

Every rule gets an exact index, load figures that count what replicas have sent since the last report, a
filter on busy pods, and overflow to other regions that keeps a conversation where its cache is. Few of the
real systems have all of these. A plan counts on no hit, since a stock engine just computes whatever it lacks.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from random import Random

from msgspec.structs import replace

from lanternfall.bench.policies.exact_index import ExactIndex
from lanternfall.bench.policies.rules import Candidate, Rule
from lanternfall.model.blocks import BLOCK_TOKENS
from lanternfall.model.fleet import Fleet
from lanternfall.model.messages.serving import Leg, Urgency
from lanternfall.model.messages.status import Load
from lanternfall.scheduler.plan import Need, Plan, Planner
from lanternfall.scheduler.view import FleetView, PodView, RegionView

_MOST_FILL = 0.97
_SMOOTHING = 0.2
_DECODE_TOKENS = 1000  # A reply's lane time, as prefill tokens.
_TOKENS_PER_RTT_S = 2000  # What a saving abroad must be, for each second of round trip.


@dataclass(slots=True)
class _Sent:
    """To one pod, since its last report."""

    load: Load
    prefills: int = 0
    prefill_tokens: int = 0
    decode_tokens: int = 0


@dataclass(slots=True)
class _Pools:
    pods: list[PodView]  # The view's list, which is a new one after each round of reports.
    prefill: list[PodView]
    pressure: float


class Router(Planner):
    def __init__(self, view: FleetView, rng: Random, rule: Rule) -> None:
        super().__init__(view, rng)
        view.directory = ExactIndex(view.by_number)
        self._rule = rule
        self._replicas = max(view.home.spec.schedulers, 1)  # Each is taken to send what this one does.
        self._sent: dict[int, _Sent] = {}
        self._pools: dict[RegionView, _Pools] = {}
        self._mean_prefill_tokens = 2000.0
        self._turn = rng.randrange(1000)

    def plan(self, need: Need) -> Plan | None:
        limit_s = self.view.fleet.ttft_s(need.request.tenant, need.context_tokens)
        if need.urgency is Urgency.THRIFTY and need.budget_s > limit_s and not need.request.flex:
            # It is being given longer since it cannot be good. Refusing it keeps the rest on time.
            return None
        hits: dict[PodView, int] = {}
        deepest: dict[RegionView, PodView] = {}
        for number, blocks in self.view.directory.holders(need.hashes).items():  # Deepest first.
            if (pod := self.view.by_number.get(number)) and pod.up:
                hits.setdefault(pod, blocks * BLOCK_TOKENS)
                deepest.setdefault(pod.region, pod)
        self._turn += 1
        for region in self._regions(need, {region: hits[pod] for region, pod in deepest.items()}):
            if plan := self._plan_in(region, need, hits, deepest.get(region)):
                return plan
        return None

    def _regions(self, need: Need, hits: dict[RegionView, int]) -> Iterator[RegionView]:
        """The best of home, the prefix's region and one with room; then the rest, nearest first."""
        rule, home = self._rule, self.view.home
        pressures = {region: self._pools_of(region).pressure for region in self.view.regions.values()}

        def cost(region: RegionView) -> float:
            dearness = 1 + rule.overflow_slope * max(pressures[region] - rule.overflow_from, 0.0)
            work = need.context_tokens - hits.get(region, 0) + _DECODE_TOKENS
            return work * dearness + region.rtt_s * _TOKENS_PER_RTT_S

        first = {home, max(hits, key=hits.__getitem__, default=home)}
        room = [max(pressures[home] - pressure, 0.0) for pressure in pressures.values()]
        if pressures[home] > rule.overflow_from and any(room):
            first.add(self.rng.choices(list(pressures), room)[0])
        yield from sorted([region for region in pressures if region in first], key=cost)
        yield from sorted([region for region in pressures if region not in first], key=cost)

    def _pools_of(self, region: RegionView) -> _Pools:
        old = self._pools.get(region)
        if old and old.pods is region.pods:
            return old
        prefill = [pod for pod in region.pods if not pod.load.decodes] or region.decoders
        pressure = 2.0
        if region.decoders:
            fills = [max(pod.decode_fill, pod.load.memory_fill) for pod in region.decoders]
            pressure = max(sum([self._busy(pod) for pod in prefill]) / len(prefill), sum(fills) / len(fills))
            if old:
                pressure = old.pressure + _SMOOTHING * (pressure - old.pressure)
        pools = self._pools[region] = _Pools(region.pods, prefill, pressure)
        return pools

    def _busy(self, pod: PodView) -> float:
        return min(pod.occupancy, 2.0)

    def _plan_in(
        self, region: RegionView, need: Need, hits: dict[PodView, int], holder: PodView | None
    ) -> Plan | None:
        rule, tokens, pool = self._rule, need.context_tokens, self._pools_of(region).prefill
        best_hit = hits[holder] if holder else 0

        def cached_at(pod: PodView) -> int:
            own = hits.get(pod, 0)
            return best_hit if rule.fetches(own, best_hit) else own

        def takes_s(pod: PodView) -> float:
            cached = cached_at(pod)
            after_s = pod.objectives.first_step_s + region.rtt_s
            return pod.wait_s + pod.profile.prefill_s(tokens - cached, cached) + after_s

        def can_prefill(pod: PodView) -> bool:
            most_wait_s = rule.most_wait_s + rule.patience * pod.profile.work_s(cached_at(pod), 0)
            is_soon = pod.wait_s <= most_wait_s and takes_s(pod) <= need.budget_s
            return (is_soon or need.urgency <= Urgency.MOVE) and self._has_room(need, pod)

        decode: PodView | None = None
        if pool is not region.decoders:
            decoders = [pod for pod in region.decoders if self._has_room(need, pod)]
            if not decoders:
                return None
            decode = rule.choose_decode(self._candidates(decoders, hits), tokens).pod
        if decode and tokens - hits.get(decode, 0) < rule.local_tokens and can_prefill(decode):
            pod = decode
        elif pods := [pod for pod in pool if can_prefill(pod)]:
            pod = rule.choose(self._candidates(pods, hits), tokens).pod
        else:
            return None
        decode, cached, predicted_s = decode or pod, cached_at(pod), takes_s(pod)
        route = [Leg(decode.name, False)] if decode is not pod else []
        route.append(Leg(pod.name, True, hits.get(pod, 0) // BLOCK_TOKENS))
        if holder and cached > hits.get(pod, 0):
            route.append(Leg(holder.name, False, cached // BLOCK_TOKENS))
        self._count(pod, decode, tokens, cached)
        reason, prefill_s = f"the {type(rule).__name__} rule", pod.profile.prefill_s(tokens - cached, cached)
        return Plan(tuple(route), 0, decode.name, predicted_s, 0.0, reason, prefill_s=prefill_s)

    def _has_room(self, need: Need, pod: PodView) -> bool:
        is_full = pod.decode_fill >= _MOST_FILL and need.urgency is not Urgency.RECOVERY
        return pod.usable and not is_full and pod.name not in need.avoid and need.can_reach(pod.region, 0)

    def _candidates(self, pods: list[PodView], hits: dict[PodView, int]) -> list[Candidate]:
        """In an order that turns, so that ties are shared out."""
        first, candidates = self._turn % len(pods), []
        for pod in pods[first:] + pods[:first]:
            load, sent, replicas = pod.load, self._sent_to(pod), self._replicas
            running_tokens = load.busy_lanes * self._mean_prefill_tokens
            prefills = load.waiting + load.busy_lanes + sent.prefills * replicas
            candidates.append(
                Candidate(
                    pod,
                    hits.get(pod, 0),
                    prefills + pod.decode_fill * pod.profile.lanes,
                    load.queued_tokens + running_tokens + sent.prefill_tokens * replicas,
                    load.context_tokens + sent.decode_tokens * replicas,
                )
            )
        return candidates

    def _sent_to(self, pod: PodView) -> _Sent:
        sent = self._sent.get(pod.number)
        if sent is None or sent.load is not pod.load:
            sent = self._sent[pod.number] = _Sent(pod.load)
        return sent

    def _count(self, pod: PodView, decode: PodView, tokens: int, cached_tokens: int) -> None:
        new_tokens, sent = tokens - cached_tokens, self._sent_to(pod)
        sent.prefills += 1
        sent.prefill_tokens += new_tokens
        self._sent_to(decode).decode_tokens += tokens
        self._mean_prefill_tokens += 0.01 * (new_tokens - self._mean_prefill_tokens)
        pod.add_prefill(pod.profile.work_s(new_tokens, cached_tokens))
        decode.add_stream(tokens)


def split(prefill_share: float, fleet: Fleet) -> Fleet:
    """The same pods, with about that share prefilling. Rounding carries over from region to region."""
    regions, owed = [], 0.0
    for region in fleet.regions:
        if region.decode_pods and region.prefill_profile == region.decode_profile:
            owed += prefill_share * region.pods
            pods = min(round(owed), region.pods - 1)
            owed -= pods
            region = replace(
                region,
                prefill_pods=pods,
                decode_pods=region.pods - pods,
                min_prefill_pods=min(region.min_prefill_pods, pods),
                min_decode_pods=min(region.min_decode_pods, region.pods - pods),
            )
        regions.append(region)
    return replace(fleet, regions=tuple(regions))
