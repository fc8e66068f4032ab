"""Exchanges figures with the controller: it is told this scheduler's demand, and answers with prices.

The controller has no connection to any pod, so pods' usage and its orders to drain pass through here too.
"""

from collections import Counter, defaultdict
from dataclasses import dataclass
from math import inf

from lanternfall.protocol.needs import PROMISE_S, WANTED_S, Need, has_dealer, least_blocks, loading_s
from lanternfall.protocol.sizing import (
    FRESH_S,
    AskRoster,
    BoundDemand,
    Demand,
    DrainPods,
    ModelDemand,
    Prices,
    Usage,
)
from lanternfall.protocol.tokens import TOKEN_BYTES, blocks_for, memory_blocks
from lanternfall.scheduler.admission.waiting import MAX_OFFERS
from lanternfall.scheduler.pool import Pool, Shared
from lanternfall.scheduler.streams.stream import Stream
from lanternfall.scheduler.usage_digest import UsageDigest


@dataclass(slots=True)
class _Asked:
    """One need's figures. See `BoundDemand`."""

    offered: int = 0
    stalled_pods: float = 0.0
    open_pods: float = 0.0
    due_s: float = 0.0


class DemandReporter:
    def __init__(self, shared: Shared) -> None:
        self._node = shared.node
        self._io = shared.node.io
        self._counters = shared.counters
        self._sequencer = shared.sequencer
        self._fleet_state = shared.fleet_state
        self._pools = shared.pools
        self._digest = UsageDigest(shared.node.config.fleet)
        self.needed_s: dict[Need, float] = {}  # When each was last reported. `drain` and `roll` ask for them.
        self._missed_notices_s: dict[str, float] = {}  # By pod: when it last said that it cannot read them.
        self._least_blocks = least_blocks(shared.node.config.fleet)
        self._prices_term = 0
        self._asked_about: tuple[str, ...] = ()  # Pods that the controller does not hear from.
        if has_dealer(shared.node.config.fleet):  # As for each model, the promise is assumed at first.
            for region in self._fleet_state.regions.values():
                region.expects_pod_until_s = self._io.now_s() + PROMISE_S

    def on_prices(self, _: str, prices: Prices) -> None:
        if prices.term >= self._prices_term:
            for region in () if self._prices_term else self._fleet_state.regions.values():
                region.expects_pod_until_s = -inf
            self._prices_term = prices.term
            self._asked_about = prices.unheard
            self._fleet_state.set_prices(prices)
            for name in self._fleet_state.regions.keys() & prices.changing_in:
                self._fleet_state.regions[name].expects_pod_until_s = self._io.now_s() + PROMISE_S
            for model, pool in self._pools.items():
                if 0 < prices.least_blocks < self._least_blocks and (blocks := pool.allow_for_smaller_pods()):
                    self._need_at_least(model, blocks)
                if model not in self._node.config.fleet.model_named:
                    pool.unserved.promised_until_s = self._io.now_s()
                elif prices.deals:
                    pool.unserved.promised_until_s = self._io.now_s() + PROMISE_S

    def _need_at_least(self, model: str, blocks: int) -> None:
        """Earlier requests' lengths were not noted, since every pod could hold them."""
        places = {need.regions for need in self.needed_s if need.model == model}
        for regions in sorted(places | {()}) if self._pools[model].offered else ():
            self.needed_s[Need(model, regions, blocks)] = self._io.now_s()

    def on_usage(self, sender: str, usage: Usage) -> None:
        if pod := self._fleet_state.pods.get(sender):
            self._digest.on_usage(self._io.now_s(), sender, pod.region.spec.name, usage)
            if usage.misses_notices:
                self._missed_notices_s[sender] = self._io.now_s()

    def pods_that_miss_notices(self) -> list[str]:
        return list(self._missed_notices_s)

    def on_ask_roster(self, controller: str, ask: AskRoster) -> None:
        if roster := self._digest.rosters.get((ask.region, ask.cell)):
            self._io.send(controller, roster)

    def on_drain_pods(self, _: str, drains: DrainPods) -> None:
        for pod, drain in drains.orders.items():
            if drain.term >= self._prices_term or drain.term == 0:  # A cloud's notice is true whoever leads.
                self._io.send(pod, drain)

    def report(self, uptime_s: float) -> None:
        counters, now_s = self._counters, self._io.now_s()
        self._missed_notices_s = {
            n: at_s for n, at_s in self._missed_notices_s.items() if now_s - at_s < FRESH_S
        }
        deferred = [pool.flex.counters for pool in self._pools.values()]
        sequencer = self._sequencer
        ejected = self._fleet_state.ejected_pods()
        open_requests = Counter([stream.pool for stream in sequencer.by_request.values()])
        needs = self._count_needs()
        rows = self._rows_of(needs)
        only_bound = {need.model for need in self.needed_s if Need(need.model) not in needs}
        demand = Demand(
            incarnation=self._io.me.incarnation,
            uptime_s=uptime_s,
            offered=counters.offered - sum([each.offered for each in deferred]),
            refused=counters.refused - sum([each.refused for each in deferred]),
            late=sequencer.late,
            forwarded=counters.forwarded - sum([each.forwarded for each in deferred]),
            prompt_tokens=counters.prompt_tokens - sum([each.prompt_tokens for each in deferred]),
            cached_tokens=counters.cached_tokens - sum([each.cached_tokens for each in deferred]),
            output_tokens=sequencer.output_tokens,
            first_token_s=sequencer.first_token_s,
            waiting_s=sum([pool.waiting_room.late_prefill_s() for pool in self._pools.values()]),
            hears={name: self._sees_serving(name) for name in self._asked_about},
            term=max(self._prices_term, self._digest.term),
            models={
                name: _demand_for(pool, open_requests[pool], name in only_bound)
                for name, pool in self._pools.items()
                if pool.offered or open_requests[pool] or pool.unserved
            },
            cells=self._digest.summarise(now_s),
            ejected=tuple([pod.name for pod in ejected if pod.region.is_local]),
            bound=rows,
        )
        self._io.broadcast(self._node.names_of("controller"), demand)

    def _count_needs(self) -> dict[Need, _Asked]:
        """Counts new requests, open ones, and those that have no pod to render their prompts."""
        needs = defaultdict[Need, _Asked](_Asked)
        for model, pool in self._pools.items():
            for need, count in pool.bound_offers.items():
                needs[need].offered = count
            pool.bound_offers.clear()
            for residency in pool.unserved.take_unserved():
                asked = needs[Need(model, residency.regions if residency else ())]
                asked.offered = asked.offered or 1
            for residency, deadline_s in pool.unserved.deadlines_s():
                asked = needs[Need(model, residency.regions if residency else ())]
                if (
                    loading_s(self._node.config.fleet)
                    < (due_s := deadline_s - self._io.now_s())
                    < (asked.due_s or inf)
                ):
                    asked.due_s = due_s
        for request, stream in self._sequencer.by_request.items():
            pool, is_stalled = stream.pool, not stream.live and _is_stalled(stream)
            if not (is_stalled or request.residency or pool.has_sizes):
                pool.is_asked_anywhere = True
                continue
            made_tokens = self._sequencer.position(stream) if stream.accepted else 0
            asked = needs[need := pool.need_of(stream, made_tokens)]
            if is_stalled:
                asked.stalled_pods += _share_of_a_pod(stream, need, made_tokens)
            elif pool.has_sizes and stream.accepted:
                prefill_pods = 0.0 if made_tokens else 1 / pool.profile.lanes
                asked.open_pods += max(_share_of_a_pod(stream, need, made_tokens), prefill_pods)
        return needs

    def _rows_of(self, needs: dict[Need, _Asked]) -> tuple[BoundDemand, ...]:
        now_s, rows = self._io.now_s(), []
        needed_s = self.needed_s | {need: now_s for need in needs if need.regions or need.memory_blocks}
        self.needed_s = {need: at_s for need, at_s in needed_s.items() if now_s - at_s < WANTED_S}
        for need, at_s in (self.needed_s | dict.fromkeys(needs, now_s)).items():
            asked = needs.get(need) or _Asked()
            counts = asked.offered * bool(need.regions), need.memory_blocks, asked.stalled_pods
            rows.append(
                BoundDemand(need.model, need.regions, *counts, now_s - at_s, asked.open_pods, asked.due_s)
            )
        return tuple(rows)

    def _sees_serving(self, name: str) -> bool:
        pod = self._fleet_state.pods.get(name)
        return bool(pod and self._io.now_s() - pod.heard_s < FRESH_S and (pod.load.open or pod.load.streams))


def _is_stalled(stream: Stream) -> bool:
    """Whether it has asked for room again and again. One that gives way to other tenants is not short of pods."""
    is_waiting = stream.accepted and not stream.hedge and stream.waits >= MAX_OFFERS
    return is_waiting and stream.running.gave_way_s == inf


def _share_of_a_pod(stream: Stream, need: Need, made_tokens: int) -> float:
    """Of its memory or of its time, whichever is more."""
    profile, request = stream.pool.profile, stream.request
    tokens = len(request.tokens) // TOKEN_BYTES + max(request.known_tokens, made_tokens)
    room_s = stream.pool.cluster_state.fleet.objectives.decode_room_s(profile) * profile.lanes
    blocks = need.memory_blocks or stream.pool.least_memory_blocks or memory_blocks(profile)
    return min(max(blocks_for(tokens) / max(blocks, 1), profile.decode_load_s(1, tokens) / room_s), 1.0)


def _demand_for(pool: Pool, open_requests: int, has_only_bound_rows: bool = False) -> ModelDemand:
    """Floods are left out. They fill whatever their model is given, so it would gain the other models' pods."""
    deferred = pool.flex.counters
    pool.reported_demand = max(pool.offered - deferred.offered - pool.offered_floods, pool.reported_demand)
    is_all_bound = has_only_bound_rows and not pool.is_asked_anywhere
    pool.is_asked_anywhere = False
    return ModelDemand(
        pool.reported_demand,
        min(max(pool.refused - deferred.refused - pool.refused_floods, 0), pool.reported_demand),
        min(pool.late, pool.reported_demand),
        len(pool.unserved),
        pool.fair_share.flood_share,
        open_requests,
        is_all_bound,
    )
