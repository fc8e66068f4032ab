"""Places new requests and migrations by the cheapest plan that the search finds.

It also keeps a region of servers in order: streams stay packed in the decode pool, and a long context keeps a copy
outside it. A stream that has lost its pod need respect neither, and goes to the `RecoveryPlanner`.
"""

from itertools import accumulate
from operator import attrgetter
from random import Random

from lanternfall.protocol.serving import BEST_EFFORT_FILL, LONG_CONTEXT_TOKENS, Urgency
from lanternfall.protocol.tokens import BLOCK_TOKENS
from lanternfall.scheduler.routing.homes import prefill_holder
from lanternfall.scheduler.routing.plan import Plan, RoutingRequest
from lanternfall.scheduler.routing.reasons import price_reason
from lanternfall.scheduler.routing.recovery_planner import RecoveryPlanner
from lanternfall.scheduler.routing.scoring import Option, OverlapScores, PrefillOption, prefills_in_place
from lanternfall.scheduler.routing.search import PlanSearch
from lanternfall.scheduler.state.decode_pool import BUSY_IDLE, CurrentRole
from lanternfall.scheduler.state.pods import ClusterState, PodState, RegionState

_ALTERNATE_CACHED_SHARE = 0.2
_SHORT_PROMPT_TOKENS = (
    4000  # All of one is cheap to send and to compute, and it has time for only one journey.
)
_ALTERNATES, _LAST_RESORTS = 3, 12  # In each region.
_ROOMY_FILL = 0.8  # A server with less of its memory held has room for any stream.
_PACKED_FILL = 0.95
_USUAL_STRAYS_SHARE = 0.2  # Of the decode pool. More are left only by a surge, or by a crowd of recoveries.


def _fill_of(pod: PodState) -> float:
    return max(pod.decode_fill, pod.load.memory_fill)


class JointPlanner(PlanSearch):
    recovery_planner_kind = RecoveryPlanner

    def __init__(self, cluster_state: ClusterState, rng: Random) -> None:
        super().__init__(cluster_state, rng)
        self.recovery_planner = self.recovery_planner_kind(cluster_state, rng)

    def plan(self, routing: RoutingRequest) -> Plan | None:
        if routing.urgency is Urgency.RECOVERY:
            return self.recovery_planner.plan(routing)
        return super().plan(routing)

    def _spared(self, routing: RoutingRequest, overlap: OverlapScores) -> set[str]:
        """Pods whose tight deadlines new work would break. They are left alone if that costs it no cache hit."""
        hurried = [pod for region in self.cluster_state.regions.values() for pod in region.hurried]
        if not hurried or routing.urgency < Urgency.NEW:
            return set()
        elsewhere = next((blocks for pod, blocks in overlap.blocks.items() if pod not in hurried), 0)
        return {pod.name for pod in hurried if overlap.blocks.get(pod, 0) <= elsewhere}

    def _last_resorts(self, routing: RoutingRequest, tried: list[PodState]) -> list[PodState]:
        """A short queue is not all that counts on a server.

        One with a long queue may have the slack to let this request go first, and one that decodes may have time
        to spare in each step.
        """
        pods: list[PodState] = []
        for region in self.cluster_state.regions.values() if routing.urgency is Urgency.NEW else ():
            if region.decode_pool and region.rtt_s < routing.budget_s:
                pods += self._up_to(_LAST_RESORTS, region.pods)
        is_short = routing.context_tokens <= 2 * _SHORT_PROMPT_TOKENS  # Or it would shut out those that are.
        return [pod for pod in pods if pod not in tried and (is_short or not pod.current_role.decodes)]

    def _up_to(self, count: int, pods: list[PodState]) -> list[PodState]:
        return pods if len(pods) <= count else self.rng.sample(pods, count)

    def servers_to_vacate(self) -> list[PodState]:
        """A stream halves a prefill server's speed, and a long reply would stay there for minutes."""
        local = self.cluster_state.local
        others = (pod for pod in reversed(local.decoders) if not (pod.current_role.decodes or pod.is_far))
        strays = [pod for pod in others if pod.load.streams]
        if strays and local.redraw:  # They may have joined the decode pool since.
            local.freshen()
            return self.servers_to_vacate()
        if not strays or any(pod.load.is_hurried for pod in local.decode_pool):  # It could break a promise.
            return []
        if local.split.is_bound_by_memory:
            return strays[:1] if any(pod.load.memory_fill <= _ROOMY_FILL for pod in local.decode_pool) else []
        room = sum([max(_PACKED_FILL - _fill_of(pod), 0.0) for pod in local.decode_pool])
        if len(strays) <= _USUAL_STRAYS_SHARE * len(local.decode_pool):
            del strays[1:]
        # The rest of a stray's memory holds prompts that wait there, and those stay.
        fills = accumulate([max(pod.decode_fill, pod.load.streams_memory) for pod in strays])
        return [pod for pod, fill in zip(strays, fills, strict=True) if fill < room]

    def _rank(self, routing: RoutingRequest, overlap: OverlapScores, options: list[Option]) -> str:
        options.sort(key=attrgetter("cost_usd"))
        return price_reason(options, routing, self.pricing)

    def _decodes(self, routing: RoutingRequest, pod: PodState) -> bool:
        if not (pod.load.decodes and pod.usable) or pod.name in routing.avoid:
            return False
        if routing.unfit_pools and pod.region in routing.unfit_pools:
            return pod.has_room(routing.context_tokens) or not pod.load.streams
        if routing.urgency is Urgency.BEST_EFFORT:  # It is left to the pod's own, lower limits.
            can_grow = pod.is_server and pod.region.next_decoders and pod.region.prefill_idle > BUSY_IDLE
            if routing.request.flex or not (routing.avoid and can_grow):
                return pod.current_role.decodes
            # It has been declined. A pool grows only when fuller than those limits, so it would never find room.
            has_room = pod.decode_fill + pod.share_for(routing.context_tokens) <= BEST_EFFORT_FILL
            return pod.current_role is CurrentRole.STANDBY or (has_room and pod.current_role.decodes)
        # A flood's offers, declined or not, make every pod look full until its next report.
        has_room = routing.is_hopeful or pod.has_room(routing.context_tokens)
        return pod.current_role is not CurrentRole.PREFILL and has_room

    def _decoders_for(
        self, routing: RoutingRequest, prefill: PrefillOption, others: list[PodState | None]
    ) -> list[PodState | None]:
        pod = prefill.pod
        decoders = [pod if pod.load.decodes else pod.partner, *others]
        if not pod.is_server or (routing.unfit_pools and pod.region in routing.unfit_pools):
            return decoders
        if prefills_in_place(routing, pod, prefill.own_blocks):
            return [pod]
        # A server has no replicas, so the prefill pod's copy is all that would outlive the decode pod.
        if routing.context_tokens > LONG_CONTEXT_TOKENS and pod.region.has_prefill_pool:
            return [decode for decode in decoders if decode is not pod]
        # A far server would send this scheduler frames for the one stream.
        return others if pod.load.decodes and (pod.is_far or not pod.current_role.decodes) else decoders

    def _decoder(self, routing: RoutingRequest, region: RegionState) -> PodState | None:
        if routing.unfit_pools and region in routing.unfit_pools:
            return next((pod for pod in region.decoders if self._decodes(routing, pod)), None)
        return super()._decoder(routing, region)

    def _next_decoders(self, region: RegionState) -> list[PodState]:
        return region.next_decoders

    def _choose(self, routing: RoutingRequest, overlap: OverlapScores, options: list[Option]) -> Plan | None:
        plan = super()._choose(routing, overlap, options)
        if plan and (prefill := options[0].prefill).pod.is_server:
            if prefills_in_place(routing, prefill.pod, prefill.own_blocks):
                plan.kv_owner = self._kv_owner_for(routing, overlap, prefill.pod).name
            if alternates := self._alternates(routing, options[0]):
                plan.alternates, plan.first_block = alternates, 0
        return plan

    def _kv_owner_for(self, routing: RoutingRequest, overlap: OverlapScores, decode: PodState) -> PodState:
        """Picks a prefill server to keep a turn that is prefilled in place, in case the next finds no room."""
        holder = prefill_holder(routing, overlap, decode)
        owner = holder or self.rng.choice(decode.region.light_pods or [decode])
        return owner if owner.kv_kind == decode.kv_kind else decode

    def _alternates(self, routing: RoutingRequest, option: Option) -> tuple[str, ...]:
        """Other servers of a remote region that would do nearly as well, if the prompt is short or cold."""
        pod, region = option.prefill.pod, option.decode.region
        is_handed_on = pod is not option.decode and pod.region is region
        if not is_handed_on or region is self.cluster_state.local or routing.urgency is not Urgency.NEW:
            return ()
        cached_share = option.prefill.cached_blocks * BLOCK_TOKENS / routing.context_tokens
        is_short = routing.context_tokens <= _SHORT_PROMPT_TOKENS
        if not ((is_short or cached_share <= _ALTERNATE_CACHED_SHARE) and routing.can_reach(region, 0)):
            return ()
        others = region.light_pods if len(region.light_pods) > _ALTERNATES else region.pods
        able = [
            other
            for other in self._up_to(_LAST_RESORTS, others)
            if other.usable and other not in (pod, option.decode) and other.name not in routing.avoid
            if other.kv_kind == pod.kv_kind
            if other.current_role is CurrentRole.PREFILL or (is_short and not other.load.streams)
        ]
        return tuple([other.name for other in sorted(able, key=attrgetter("occupancy"))[:_ALTERNATES]])
