"""Chooses a request's prefix source, prefill pod, decode pod and transport together, as the best whole plan.

Choosing them one after another would miss plans in which a slightly worse pod saves a transfer of KV cache.
Candidates are few whatever the fleet's size: the prefix's holders, two lightly loaded pods in the local region,
and two in one cheaper region. Only when none of those will do does it look at every region, and at transferring KV
cache between them; it does that sooner where links are so cheap that a transfer beats recomputing. A long context
that a server holds is not computed again for want of room while the request can still wait.

The winner becomes a `Plan`, which records why it won and what lost. Two planners use this search:
`JointPlanner` ranks plans by price, and `RecoveryPlanner` by how soon a stream would run again.
"""

from bisect import bisect
from dataclasses import replace
from itertools import accumulate, chain, islice
from operator import attrgetter
from random import Random

from msgspec import structs

from lanternfall.protocol.placement import Alternative
from lanternfall.protocol.serving import LONG_CONTEXT_TOKENS, Hop, Stay, Urgency
from lanternfall.protocol.tokens import BLOCK_TOKENS, HASH_BYTES
from lanternfall.scheduler.routing.homes import is_home, stay_on
from lanternfall.scheduler.routing.plan import Plan, Planner, RoutingRequest
from lanternfall.scheduler.routing.scoring import Option, OverlapScores, PrefillOption, Pricing, Weights
from lanternfall.scheduler.state.decode_pool import CurrentRole
from lanternfall.scheduler.state.pods import ClusterState, Knowledge, PodState, RegionState

_LOSERS_KEPT, _HOLDERS_TRIED = 2, 4
_USUAL_DECODE_LANE_S = 0.1
_SLOW = 2.0
# A large pool grows by several servers at once, or the one new server's fabric would be swamped.
_POOL_SERVERS_PER_NEW_SERVER = 40


class PlanSearch(Planner):
    pricing_kind = Pricing
    weights = Weights()

    def __init__(self, cluster_state: ClusterState, rng: Random) -> None:
        super().__init__(cluster_state, rng)
        self.pricing = self.pricing_kind(cluster_state, self.weights)

    def plan(self, routing: RoutingRequest) -> Plan | None:
        overlap = OverlapScores(self.cluster_state, routing.hashes)
        if (spared := self._spared(routing, overlap)) and (
            plan := self._plan(replace(routing, avoid=routing.avoid | spared), overlap)
        ):
            return plan
        return self._plan(routing, overlap)

    def freshen(self, urgency: Urgency) -> None:
        """New work seldom looks abroad, so `_light_pods_in` does it for that."""
        if urgency >= Urgency.NEW and self.cluster_state.local.pods:
            self.cluster_state.local.freshen()
        else:
            super().freshen(urgency)

    def _light_pods_in(self, region: RegionState) -> list[PodState]:
        region.freshen()
        return region.light_pods

    def _spared(self, routing: RoutingRequest, overlap: OverlapScores) -> set[str]:
        """The pods to use only if there is no plan without them."""
        raise NotImplementedError

    def _rank(self, routing: RoutingRequest, overlap: OverlapScores, options: list[Option]) -> str:
        """Sorts the options best first, and says why the first won."""
        raise NotImplementedError

    def _decodes(self, routing: RoutingRequest, pod: PodState) -> bool:
        """Whether that pod may be offered the stream."""
        return pod.load.decodes and pod.usable and pod.name not in routing.avoid

    def _decoders_for(
        self, routing: RoutingRequest, prefill: PrefillOption, others: list[PodState | None]
    ) -> list[PodState | None]:
        """The pods that might decode after that prefill. `others` are those that the search has drawn."""
        return [prefill.pod if prefill.pod.load.decodes else prefill.pod.partner, *others]

    def _next_decoders(self, region: RegionState) -> list[PodState]:
        """The pods to try, in order, when those that were drawn have no room."""
        return region.decoders

    def _plan(self, routing: RoutingRequest, overlap: OverlapScores) -> Plan | None:
        if routing.request.image_chat:
            return self._plan_in_place(routing, overlap)
        cluster_state = self.cluster_state
        pods = [*overlap.best_from(cluster_state.local), *self._some(cluster_state.local.light_pods)]
        if pods and pods[0].knowledge is Knowledge.HEARSAY:  # Its neighbours can fetch the prefix from it.
            pods += self._some(self._light_pods_in(pods[0].region))
        if not cluster_state.local.pods:  # It must travel, and may have time for only one offer.
            for region in cluster_state.regions.values():
                pods += [*overlap.by_region.get(region, ())[:1], *self._some(region.light_pods)]
        elif remote := self._cheaper_region(routing, overlap):
            pods += [*overlap.by_region.get(remote, ())[:1], *self._some(self._light_pods_in(remote))]
        options = self._options(routing, overlap, pods, across=self.pricing.links_are_cheap)
        if routing.can_wait and (holder := _holder_to_wait_for(overlap, options)):
            near = self._light_pods_in(holder.region)
            options += self._options(routing, overlap, [*self._some(near), *self._some(near)], across=False)
            if _holder_to_wait_for(overlap, options):
                return None
        if not options:
            pods += self._pods_everywhere(routing)
            across = routing.may_pay_egress or self.pricing.links_are_cheap
            options = self._options(routing, overlap, pods, across=across)
        if not options and (rest := self._last_resorts(routing, pods)):
            options = self._options(routing, overlap, rest, across=False)
        return self._choose(routing, overlap, options)

    def _plan_in_place(self, routing: RoutingRequest, overlap: OverlapScores) -> Plan | None:
        """KV cache moves by token ids, which cannot name an image. So one pod both prefills and decodes."""

        def may_decode(pod: PodState) -> bool:
            """A decode pool takes no long prefill, so a server outside it may have to keep the stream."""
            is_outside = pod.current_role is CurrentRole.PREFILL
            return PlanSearch._decodes(self, routing, pod) if is_outside else self._decodes(routing, pod)

        pods: list[PodState | None] = [*islice(filter(may_decode, overlap.blocks), _HOLDERS_TRIED)]
        for region in self.cluster_state.regions.values():
            pods += [
                self._decoder(routing, region),
                *self._some(region.decoders),
                *self._some(region.light_pods),
            ]
        options = [
            option
            for pod in filter(may_decode, filter(None, dict.fromkeys(pods)))
            if (prefill := self.pricing.prefill(routing, overlap, pod, None))
            if (option := self.pricing.join(routing, overlap, prefill, pod))
        ]
        return self._choose(routing, overlap, options)

    def _last_resorts(self, routing: RoutingRequest, tried: list[PodState]) -> list[PodState]:
        """The pods to look at when even the lightest of every region will not do."""
        return []

    def _pods_everywhere(self, routing: RoutingRequest) -> list[PodState]:
        """Two from every region, for when none of the likely pods will do."""
        known, pods = self.cluster_state.pods, []
        tried_in = {known[name].region for name in routing.avoid if name in known}
        for region in self.cluster_state.regions.values():
            untried = self._light_pods_in(region)
            if region in tried_in:  # Only then, since the list grows with the fleet.
                untried = [pod for pod in untried if pod.name not in routing.avoid]
            if untried and all(_is_hindered(pod, routing.now_s) for pod in untried):  # So they look idle.
                untried = [pod for pod in region.pods if not _is_hindered(pod, routing.now_s)]
            pods += (drawn := self._some(untried or region.pods))
            if (
                self.cluster_state.fleet.has_pools
            ):  # No cache passes between kinds, so each needs its own prefill.
                kinds = {pod.kv_kind for pod in drawn}
                pods += self._some([pod for pod in region.light_decoders if pod.kv_kind not in kinds])
        return pods

    def plan_on(self, routing: RoutingRequest, pods: list[PodState]) -> Plan | None:
        """The best plan that prefills on one of those pods."""
        overlap = OverlapScores(self.cluster_state, routing.hashes)
        return self._choose(routing, overlap, self._options(routing, overlap, pods, across=False))

    def _choose(self, routing: RoutingRequest, overlap: OverlapScores, options: list[Option]) -> Plan | None:
        if not options:
            return None
        reason = self._rank(routing, overlap, options)
        best = options[0]
        best.prefill.pod.timing.add_prefill(best.prefill.pod, best.prefill.work_s)
        best.decode.add_stream(routing.context_tokens)
        stay = self._stay(routing, overlap, best)
        decode_keeps = stay is Stay.PASSING and self._decode_keeps(routing, best)
        plan = plan_from(options, routing.context_tokens, reason, decode_keeps=decode_keeps)
        if stay is not Stay.PASSING:
            plan.route = structs.replace(plan.route[0], stay=stay), *plan.route[1:]
        return plan

    def _stay(self, routing: RoutingRequest, overlap: OverlapScores, option: Option) -> Stay:
        return stay_on(routing, overlap, option.decode)

    def _decode_keeps(self, routing: RoutingRequest, option: Option) -> bool:
        """Whether the conversation should be kept in its decode server's host memory, which is otherwise empty.

        The decode pool takes its share of the conversations that are not yet on their prefill server, so that all
        the region's host memory turns over at about the same rate.
        """
        decode, prefill, profile = option.decode, option.prefill, option.decode.profile
        if not (decode.is_server and profile.host_memory_bytes) or decode is prefill.pod:
            return False
        if 2 * prefill.own_blocks * BLOCK_TOKENS > routing.context_tokens:
            return False
        pool_share = len(decode.region.decode_pool) / max(len(decode.region.pods), 1)
        return self.rng.random() < pool_share * min(profile.host_memory_bytes / profile.memory_bytes, 1.0)

    def _some(self, pods: list[PodState]) -> list[PodState]:
        """Two at random, so that schedulers with the same cluster state do not all pick the same pod."""
        if len(pods) <= 2:
            return pods
        random = self.rng.random
        return [pods[int(random() * len(pods))], pods[int(random() * len(pods))]]

    def _cheaper_region(self, routing: RoutingRequest, overlap: OverlapScores) -> RegionState | None:
        """A remote region where the saving would repay the round trip. So large, cold requests leave first."""
        local, delay_usd_per_s = self.cluster_state.local, self.pricing.delay_usd_per_s
        cached_blocks = overlap.deepest_blocks(local)
        cold_tokens = routing.context_tokens - cached_blocks * BLOCK_TOKENS
        lane_s = self.cluster_state.fleet.default_profile.work_s(cold_tokens, 0) + _USUAL_DECODE_LANE_S
        regions, gains, cross_region_penalty_usd = [], [], self.pricing.cross_region_penalty_usd(routing)
        for region in self.cluster_state.regions.values():
            gain = (local.usd_per_lane_s - region.usd_per_lane_s) * lane_s - region.rtt_s * delay_usd_per_s
            gain -= cross_region_penalty_usd
            is_worth_it = gain > 0 and region.pods and region.rtt_s < routing.budget_s
            if is_worth_it and routing.can_reach(region, overlap.deepest_blocks(region) * BLOCK_TOKENS):
                regions.append(region)
                gains.append(gain * region.size)
        if not regions:
            return None
        # Drawn by the first cold block, so that requests for one new document tend to meet.
        cold = routing.hashes[cached_blocks * HASH_BYTES :][:HASH_BYTES]
        draw = int.from_bytes(cold, "little") / 2**64 if cold else self.rng.random()
        totals = list(accumulate(gains))
        return regions[min(bisect(totals, draw * totals[-1]), len(regions) - 1)]

    def _options(
        self, routing: RoutingRequest, overlap: OverlapScores, pods: list[PodState], *, across: bool
    ) -> list[Option]:
        """Every way to prefill on one of those pods. With `across`, KV cache may cross between regions."""
        prefills = self._prefills(routing, overlap, pods, across=across)
        regions = (
            [pod.region for pod in pods] + [self.cluster_state.local]
            if across
            else [p.pod.region for p in prefills]
        )
        # The server that decoded the last turn may still have it, and then little has to move.
        in_pool = (pod for pod in overlap.blocks if pod.current_role is CurrentRole.DECODE)
        last = next((pod for pod in in_pool if not pod.is_far or is_home(routing, overlap, pod)), None)
        decoder_in = {region: self._decoder(routing, region) for region in dict.fromkeys(regions)}
        remote = [*decoder_in.values(), *list(overlap.blocks)[:2]] if across else []
        options = []
        for prefill in prefills:
            region = prefill.pod.region
            if (drawn := decoder_in[region]) and drawn.kv_kind != prefill.pod.kv_kind:
                drawn = self._decoder_like(routing, prefill.pod)
            others = [drawn, last if last and last.region is region else None, *remote]
            for decode in dict.fromkeys(self._decoders_for(routing, prefill, others)):
                if (
                    decode
                    and self._decodes(routing, decode)
                    and (option := self.pricing.join(routing, overlap, prefill, decode))
                ):
                    options.append(option)
        return options

    def _prefills(
        self, routing: RoutingRequest, overlap: OverlapScores, pods: list[PodState], *, across: bool
    ) -> list[PrefillOption]:
        ways, price = [], self.pricing.prefill
        remote = next(iter(overlap.blocks), None) if across else None  # The deepest holder anywhere.
        for pod in dict.fromkeys(pods):
            if pod.usable and pod.name not in routing.avoid:
                near = overlap.by_region.get(pod.region)
                if near and near[0].kv_kind != pod.kv_kind:
                    near = [each for each in near if each.kv_kind == pod.kv_kind]
                ways.append(fetched := price(routing, overlap, pod, near[0]) if near else None)
                # A server that would stand idle until the prefix came may do better to compute it.
                if not fetched or (pod.timing.idles_during_fetch and fetched.fetch.seconds > pod.wait_s):
                    ways.append(price(routing, overlap, pod, None))
                if remote and remote.region is not pod.region:
                    ways.append(price(routing, overlap, pod, remote))
        return [way for way in ways if way]

    def _decoder_like(self, routing: RoutingRequest, prefill: PodState) -> PodState | None:
        """A decode pod that can take its KV cache, in a region that has several kinds."""
        region, tokens = prefill.region, routing.context_tokens

        def able(pods: list[PodState]) -> list[PodState]:
            like = [pod for pod in pods if pod.kv_kind == prefill.kv_kind and pod.has_room(tokens)]
            return [pod for pod in like if self._decodes(routing, pod)]

        pods = self._some(able(region.light_decoders)) or able(self._next_decoders(region))[:1]
        return min(pods, key=attrgetter("decode_usd_per_s"), default=None)

    def _decoder(self, routing: RoutingRequest, region: RegionState) -> PodState | None:
        """A decode pod: the cheaper of two, or else another with room, or else one of the first on standby.

        A large pool always has some servers that only just seem to have room, and have none by now. A long context
        would use up its offers on those, so after each decline the next server must have room for one more of it.
        """
        region.freshen()
        known, declines = self.cluster_state.pods, 0
        for name in routing.avoid:
            declines += name in known and known[name].current_role is CurrentRole.DECODE

        def fits(pod: PodState) -> bool:
            return pod.has_room(routing.context_tokens * (1 + declines)) and self._decodes(routing, pod)

        if pods := list(filter(fits, self._some(region.light_decoders))):
            return min(pods, key=attrgetter("decode_usd_per_s"))
        drawn = self.draw_from_pool(region)
        if pod := next(filter(fits, drawn), None):
            return pod
        line = self._next_decoders(region)
        if first := list(
            islice(filter(fits, line), 1 + len(region.decode_pool) // _POOL_SERVERS_PER_NEW_SERVER)
        ):
            return self.rng.choice(first) if len(first) > 1 else first[0]
        return next((pod for pod in chain(drawn, line) if self._decodes(routing, pod)), None)


def _is_hindered(pod: PodState, now_s: float) -> bool:
    """Whether it may be in no plan, however idle it is."""
    return pod.load.slowdown > _SLOW or any(now_s < until_s for until_s, _ in pod.cuts.values())


def _holder_to_wait_for(overlap: OverlapScores, options: list[Option]) -> PodState | None:
    """The server with the most of the context, if every option would compute a long run of that again."""
    cached_blocks = max([option.prefill.cached_blocks for option in options], default=0)
    if (overlap.max_blocks - cached_blocks) * BLOCK_TOKENS < LONG_CONTEXT_TOKENS:
        return None
    holder = next(iter(overlap.blocks))
    return holder if holder.is_server else None


def plan_from(options: list[Option], context_tokens: int, reason: str, *, decode_keeps: bool = False) -> Plan:
    """`options` are cheapest first. With `decode_keeps`, the decode pod is to be the KV owner."""
    best = options[0]
    pod, decode = best.prefill.pod, best.decode
    return Plan(
        route=_route(best, decode_keeps=decode_keeps),
        first_block=best.prefill.cached_blocks,
        kv_owner=(pod if pod.region is decode.region and not decode_keeps else decode).name,
        predicted_s=best.predicted_s,
        cost_usd=best.cost_usd,
        reason=reason,
        alternatives=tuple([_loser(lost, context_tokens) for lost in options[1 : 1 + _LOSERS_KEPT]]),
        prefill_s=best.prefill.work_s,
    )


def _route(option: Option, *, decode_keeps: bool) -> tuple[Hop, ...]:
    prefill, pod, handoff = option.prefill, option.prefill.pod, option.handoff
    route = [Hop(pod.name, True, prefill.own_blocks, handoff.layered, handoff.seconds, decode_keeps)]
    if option.decode is not pod:
        route.insert(0, Hop(option.decode.name, False, option.decode_blocks))
    if source := prefill.source:
        gives_up = source.region is pod.region
        transfer_s = prefill.fetch.seconds - prefill.fetch.wait_s
        route.append(Hop(source.name, False, prefill.cached_blocks, False, transfer_s, gives_up))
    return tuple(route)


def _loser(lost: Option, context_tokens: int) -> Alternative:
    transport = lost.transport(context_tokens)
    return Alternative(lost.prefill.pod.name, lost.decode.name, transport, lost.predicted_s, lost.cost_usd)
