"""What surrounds a published rule, so that it is judged at its best in a fleet of many regions.

Every rule gets an exact index, load figures that count what replicas have sent since the last report, a
filter on busy pods, and overflow to other regions that keeps a conversation where its cache is. Few of the
real systems have all of these. A plan counts on no hit, since a stock engine just computes whatever it lacks.
"""

import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from random import Random

from msgspec.structs import replace

from lanternfall.config.fleet import Fleet
from lanternfall.pod.admission import DECODE_LIMIT
from lanternfall.protocol.control import Load
from lanternfall.protocol.serving import LONG_CONTEXT_TOKENS, Hop, Stay, Urgency
from lanternfall.protocol.tokens import BLOCK_TOKENS
from lanternfall.scheduler.routing.homes import HOME_SHARE
from lanternfall.scheduler.routing.plan import Plan, Planner, RoutingRequest
from lanternfall.scheduler.routing.scoring import OverlapScores
from lanternfall.scheduler.state.pods import ClusterState, PodState, RegionState
from lanternfall_lab.policies.baselines.exact_index import ExactIndex
from lanternfall_lab.policies.baselines.rules import Candidate, Rule

_EASY_DECODE_FILL = 0.75
_QUEUE_SCALE_S, _DECLINED_WEIGHT = 0.5, 10.0
_SMOOTHING = 0.2
_DECODE_TOKENS = 1000  # A reply's lane time, as prefill tokens.
_TOKENS_PER_RTT_S = 2000  # What a saving in another region must be, for each second of round trip.


@dataclass(slots=True)
class _Sent:
    """To one pod, since its last report."""

    load: Load
    free_at_s: float  # With one lane: when its reported queue, and all that was sent since, will be done.
    deferred_s: float  # The part of that work which has a low priority.
    prefills: int = 0
    prefill_tokens: int = 0
    decode_tokens: int = 0


@dataclass(slots=True)
class _Pools:
    pods: list[PodState]  # The cluster state's list, which is replaced after each round of reports.
    prefill: list[PodState]
    pressure: float


class Router(Planner):
    def __init__(
        self, cluster_state: ClusterState, rng: Random, rule: Rule, now_s: Callable[[], float]
    ) -> None:
        super().__init__(cluster_state, rng)
        cluster_state.prefix_index = ExactIndex(cluster_state.by_number)
        self._rule, self._now_s = rule, now_s
        self._tokens_per_s = 1000 / cluster_state.fleet.default_profile.prefill_b_ms
        # Each is taken to send what this one does.
        self._replicas = max(cluster_state.local.spec.schedulers, 1)
        self._sent: dict[int, _Sent] = {}
        self._pools: dict[RegionState, _Pools] = {}
        self._mean_prefill_tokens = 2000.0
        self._turn = rng.randrange(1000)

    def plan(self, routing: RoutingRequest) -> Plan | None:
        limit_s = self.cluster_state.fleet.ttft_s(routing.request.tenant, routing.context_tokens)
        if routing.urgency is Urgency.BEST_EFFORT and routing.budget_s > limit_s and not routing.request.flex:
            # It is being given longer since it cannot be good. Refusing it keeps the rest on time.
            return None
        held = OverlapScores(self.cluster_state, routing.hashes)
        hits = {region: held.deepest_blocks(region) * BLOCK_TOKENS for region in held.by_region}
        self._turn += 1
        min_hit = max(hits.values(), default=0) - LONG_CONTEXT_TOKENS
        for region in self._regions(routing, hits):
            if routing.can_wait and self._rule.stays and hits.get(region, 0) < min_hit:
                continue
            if plan := self._plan_in(region, routing, held):
                return plan
        return None

    def _regions(self, routing: RoutingRequest, hits: dict[RegionState, int]) -> Iterator[RegionState]:
        """First the best of the local region, the prefix's and one with room. Then the rest, nearest first."""
        rule, local = self._rule, self.cluster_state.local
        pressures = {
            region: self._pools_of(region).pressure for region in self.cluster_state.regions.values()
        }

        def cost(region: RegionState) -> float:
            dearness = 1 + rule.overflow_slope * max(pressures[region] - rule.overflow_from, 0.0)
            work = routing.context_tokens - hits.get(region, 0) + _DECODE_TOKENS
            return work * dearness + region.rtt_s * _TOKENS_PER_RTT_S

        first = {local, max(hits, key=hits.__getitem__, default=local)}
        room = [max(pressures[local] - pressure, 0.0) for pressure in pressures.values()]
        if pressures[local] > rule.overflow_from and any(room):
            first.add(self.rng.choices(list(pressures), room)[0])
        yield from sorted([region for region in pressures if region in first], key=cost)
        yield from sorted([region for region in pressures if region not in first], key=cost)

    def _pools_of(self, region: RegionState) -> _Pools:
        old = self._pools.get(region)
        if old and old.pods is region.pods:
            return old
        prefill = [pod for pod in region.pods if not pod.load.decodes] or region.decoders
        pressure = 2.0
        if region.decoders:
            fills = [max(pod.decode_fill, pod.load.memory_fill) for pod in region.decoders]
            pressure = max(sum([_occupancy(pod) for pod in prefill]) / len(prefill), sum(fills) / len(fills))
            pressure += self._rule.decode_slope * max(sum(fills) / len(fills) - _EASY_DECODE_FILL, 0.0)
            if old:
                pressure = old.pressure + _SMOOTHING * (pressure - old.pressure)
        pools = self._pools[region] = _Pools(region.pods, prefill, pressure)
        return pools

    def _plan_in(self, region: RegionState, routing: RoutingRequest, held: OverlapScores) -> Plan | None:
        rule, tokens, pool = self._rule, routing.context_tokens, self._pools_of(region).prefill
        if not routing.can_reach(region, 0):
            return None
        holders = held.by_region.get(region, ())
        holder = next((pod for pod in holders if routing.can_wait or pod.name not in routing.avoid), None)
        best_hit = held.blocks[holder] * BLOCK_TOKENS if holder else 0
        after_s = self.cluster_state.fleet.objectives.first_step_s + region.rtt_s
        after_s += 0.0 if region is self.cluster_state.local else rule.abroad_wait_s

        def cached_at(pod: PodState) -> int:
            own = held.blocks.get(pod, 0) * BLOCK_TOKENS
            return best_hit if rule.fetches(own, best_hit) else own

        def takes_s(each: Candidate) -> float:
            cached = cached_at(each.pod)
            return each.wait_s + each.pod.profile.prefill_s(tokens - cached, cached) + after_s

        def is_soon(each: Candidate) -> bool:
            over_s = 0.0 if self._is_deferred(routing) else each.wait_s - rule.most_wait_s
            if over_s > 0 and over_s > rule.patience * each.pod.profile.work_s(cached_at(each.pod), 0):
                return False
            return takes_s(each) <= routing.budget_s

        def can_prefill(candidates: list[Candidate]) -> list[Candidate]:
            return candidates if routing.urgency <= Urgency.MIGRATE else list(filter(is_soon, candidates))

        decode, prefills = None, []
        stay = Stay.PASSING
        if pool is not region.decoders:
            if not (decoders := self._candidates(region.decoders, routing, held)):
                return None
            decode, stay = self._decoder(routing, held, decoders)
            if tokens - held.blocks.get(decode.pod, 0) * BLOCK_TOKENS < rule.local_tokens:
                prefills = can_prefill([decode])
        if not (prefills := prefills or can_prefill(self._candidates(pool, routing, held))):
            return None
        if routing.can_wait and rule.stays:
            prefills = [each for each in prefills if best_hit - cached_at(each.pod) < LONG_CONTEXT_TOKENS]
            if not prefills:
                return None
        prefill = rule.choose(prefills, tokens)
        pod, decode_pod, cached = prefill.pod, (decode or prefill).pod, cached_at(prefill.pod)
        own_blocks, is_split = held.blocks.get(pod, 0), decode_pod is not pod
        route = [Hop(decode_pod.name, False, stay=stay)] if is_split else []
        decode_keeps = is_split and 2 * own_blocks * BLOCK_TOKENS <= tokens and self._draws(rule.decode_keeps)
        decode_keeps &= stay is Stay.PASSING
        route.append(Hop(pod.name, True, own_blocks, is_split and bool(rule.by_layer), gives_up=decode_keeps))
        if holder and cached > own_blocks * BLOCK_TOKENS:
            route.append(Hop(holder.name, False, cached // BLOCK_TOKENS))
        self._count(routing, pod, decode_pod, cached)
        kv_owner = pod if rule.returns_reply and not decode_keeps else decode_pod
        reason = f"the {type(rule).__name__} rule"
        prefill_s = pod.profile.prefill_s(tokens - cached, cached)
        return Plan(tuple(route), 0, kv_owner.name, takes_s(prefill), 0.0, reason, prefill_s=prefill_s)

    def _decoder(
        self, routing: RoutingRequest, held: OverlapScores, decoders: list[Candidate]
    ) -> tuple[Candidate, Stay]:
        tokens = routing.context_tokens
        if not self._rule.homes or tokens <= LONG_CONTEXT_TOKENS:
            return self._rule.choose_decode(decoders, tokens), Stay.PASSING
        holders = held.by_region.get(decoders[0].pod.region, ())
        homes = [
            p for p in holders if p.load.decodes and held.blocks[p] * BLOCK_TOKENS >= HOME_SHARE * tokens
        ]
        if home := next((each for each in decoders if each.pod in homes and each.pod.has_room(tokens)), None):
            return home, Stay.HOME
        return self._rule.choose_decode(decoders, tokens), Stay.AWAY if homes else Stay.HOME

    def _draws(self, odds: float) -> bool:
        return odds > 0 and self.rng.random() < odds

    def _candidates(
        self, pods: list[PodState], routing: RoutingRequest, held: OverlapScores
    ) -> list[Candidate]:
        """Those with room, in an order that turns, so that ties are shared out."""
        max_fill = float("inf") if routing.urgency is Urgency.RECOVERY else DECODE_LIMIT[Urgency.NEW]
        pods = [
            pod for pod in pods if pod.decode_fill < max_fill and pod.name not in routing.avoid and pod.usable
        ]
        first, candidates = self._turn % max(len(pods), 1), []
        now_s, replicas, rule = self._now_s(), self._replicas, self._rule
        new_tokens = (
            routing.context_tokens - (held.deepest_blocks(pods[0].region) if pods else 0) * BLOCK_TOKENS
        )
        is_deferred = self._is_deferred(routing)
        turns = math.ceil(new_tokens / self._tokens_per_s / rule.chunk_s)
        for pod in pods[first:] + pods[:first]:
            load, sent, hit_blocks = pod.load, self._sent_to(pod), 0.0
            if blocks := held.blocks.get(pod):
                gpu_blocks = held.gpu_blocks.get(pod, 0)
                hit_blocks = gpu_blocks + rule.host_weight * (blocks - gpu_blocks)
            if pod.profile.lanes == 1:
                # A report is as old as a prefill is long, and a real router hears of each one's end at once.
                wait_s = sent.free_at_s - now_s if sent.free_at_s > now_s else 0.0
                wait_s += sent.deferred_s if is_deferred else 0.0
                prefills = load.waiting + load.busy_lanes + sent.prefills if wait_s else 0
                prefill_tokens = wait_s * self._tokens_per_s
                if rule.takes_turns:  # It waits for the chunk under way, and then for one of each other's.
                    wait_s = min(wait_s, rule.chunk_s * (0.5 + turns * (load.waiting + sent.prefills)))
            else:
                wait_s, running_tokens = pod.wait_s, load.busy_lanes * self._mean_prefill_tokens
                prefills = load.waiting + load.busy_lanes + sent.prefills * replicas
                prefill_tokens = load.queued_tokens + running_tokens + sent.prefill_tokens * replicas
            requests = prefills + pod.decode_fill * pod.profile.lanes
            decode_tokens = load.context_tokens + sent.decode_tokens * replicas
            candidates.append(
                Candidate(pod, hit_blocks * BLOCK_TOKENS, requests, prefill_tokens, decode_tokens, wait_s)
            )
        return candidates

    def _sent_to(self, pod: PodState) -> _Sent:
        sent = self._sent.get(pod.number)
        if sent is None or sent.load is not pod.load:
            load = pod.load
            free_at_s = pod.heard_s + load.next_lane_s + (load.queued_s - load.deferrable_s) * load.slowdown
            sent = self._sent[pod.number] = _Sent(load, free_at_s, load.deferrable_s * load.slowdown)
        return sent

    def _is_deferred(self, routing: RoutingRequest) -> bool:
        return routing.request.flex and bool(self._rule.flex_last)

    def _count(self, routing: RoutingRequest, pod: PodState, decode: PodState, cached_tokens: int) -> None:
        tokens = routing.context_tokens
        new_tokens, sent = tokens - cached_tokens, self._sent_to(pod)
        sent.prefills += 1
        sent.prefill_tokens += new_tokens
        prefill_s = pod.profile.prefill_s(new_tokens, cached_tokens)
        if self._is_deferred(routing):
            sent.deferred_s += prefill_s
        else:
            sent.free_at_s = max(sent.free_at_s, self._now_s()) + prefill_s
        self._sent_to(decode).decode_tokens += tokens
        self._mean_prefill_tokens += 0.01 * (new_tokens - self._mean_prefill_tokens)
        pod.timing.add_prefill(pod, pod.profile.work_s(new_tokens, cached_tokens))
        decode.add_stream(tokens)


def _occupancy(pod: PodState) -> float:
    """Computed here, so that tuning our own planner's occupancy cannot put a baseline out of tune."""
    load = pod.load
    queue_s = load.queued_s * load.slowdown / max(load.prefill_lanes, 1)
    busy = min(load.decode_fill, 1.5) + load.busy_lanes / pod.profile.lanes
    return min(busy + queue_s / _QUEUE_SCALE_S + _DECLINED_WEIGHT * load.turned_away, 2.0)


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
