"""The question that a planner is asked, and the plan that answers it."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from itertools import islice
from random import Random

from lanternfall.protocol.placement import Alternative
from lanternfall.protocol.request import Request
from lanternfall.protocol.serving import (
    Hop,
    Urgency,
)
from lanternfall.scheduler.state.pods import ClusterState, PodState, RegionState

_POOL_DRAWS = 12  # If none of so many servers in a decode pool has room, it should grow.
NEAR_DEADLINE_S = 60.0  # With less time left than this, a failure or two could use it all.


@dataclass(slots=True)
class RoutingRequest:
    request: Request
    context_tokens: int  # The prompt, and after a failover the reply so far.
    hashes: bytes  # Of the blocks that could come from a cache.
    budget_s: float  # Until the next token is due at this scheduler.
    urgency: Urgency
    avoid: set[str]  # Pods that have declined or failed it.
    expected_output_tokens: float  # From recent replies; never from the request's simulated length.
    now_s: float = 0.0
    # Only of the regions that it may not freely use.
    room_tokens: dict[RegionState, float] = field(default_factory=dict)
    can_wait: bool = False  # If there is no plan now, it will be asked for again while it still has slack.
    may_pay_egress: bool = True  # For moving KV cache between regions, if no other plan will do.
    is_late: bool = False  # It is new, urgent work that can no longer meet its TTFT SLO.
    has_stalled: bool = (
        False  # Its last attempt's KV cache never came, so it avoids those pods as sources too.
    )
    busy_pod: str = ""  # It is to be avoided only for its queue, which a recovery's export would not wait in.
    # Pods are asked if they could be on time at best, whatever their queues. It has no time to wait for better.
    is_hopeful: bool = False
    waiting_recoveries: int = 0  # For a recovery: how many others have found no room.
    evacuated: Sequence[RegionState] = ()  # For a migration: the regions all of whose pods will soon be gone.
    # The regions whose decode pools have no server that could ever finish it. Any other there may take it.
    unfit_pools: Sequence[RegionState] = ()

    def can_reach(self, region: RegionState, cached_tokens: int) -> bool:
        """Whether that region's link has room for the part of the context that is not cached there."""
        room_tokens = self.room_tokens.get(region)
        return room_tokens is None or self.context_tokens - cached_tokens <= room_tokens


@dataclass(slots=True)
class Plan:
    route: tuple[Hop, ...]  # From the decode pod on.
    first_block: int  # How many blocks it counts on being cached. If fewer are, the pods decline.
    kv_owner: str
    predicted_s: float
    cost_usd: float
    reason: str
    alternatives: tuple[Alternative, ...] = ()
    alternates: tuple[str, ...] = ()  # As in `Offer`.
    prefill_s: float = 0.0  # The lane time that it takes.
    replica_holder: str = ""  # Set by `ReplicaHolders`, after planning.


class Planner:
    """Ranks plans from a stale cluster state. Being wrong costs a declined offer, and nothing worse."""

    def __init__(self, cluster_state: ClusterState, rng: Random) -> None:
        self.cluster_state, self.rng = cluster_state, rng

    def plan(self, routing: RoutingRequest) -> Plan | None:
        """The best plan that may be on time, or `None`. Its load is added to the cluster state."""
        raise NotImplementedError

    def freshen(self, urgency: Urgency) -> None:
        """Called before each plan. Brings the regions that it may look at up to date."""
        for region in self.cluster_state.regions.values():
            region.freshen()

    def servers_to_vacate(self) -> list[PodState]:
        """Names the local servers whose streams should migrate. It is asked each second."""
        return []

    def draw_from_pool(self, region: RegionState) -> list[PodState]:
        """A few servers of its decode pool, so that a plan costs no more in a large region."""
        return self.rng.sample(region.decode_pool, min(len(region.decode_pool), _POOL_DRAWS))

    def plan_migration(self, routing: RoutingRequest, leaving: PodState, attempt: int) -> Plan | None:
        return self.plan_handover(routing, leaving, attempt) or self.plan(routing)

    def plan_handover(self, routing: RoutingRequest, leaving: PodState, attempt: int) -> Plan | None:
        """Hands a running stream, cache and all, to another pod of its region."""
        region = leaving.region
        pool = [pod for pod in region.decoders if pod.kv_kind == leaving.kv_kind]
        if leaving.is_server:  # The decode pool, or else the next in line, so that streams stay packed.

            def has_room(pod: PodState) -> bool:
                return pod is not leaving and pod.usable and pod.has_room(routing.context_tokens)

            drawn = [pod for pod in self.draw_from_pool(region) if pod.kv_kind == leaving.kv_kind]
            pool = list(filter(has_room, drawn)) or list(islice(filter(has_room, pool), 1))
        targets = self.rng.sample(pool, min(len(pool), 4))
        targets = [pod for pod in targets if pod is not leaving and pod.usable and pod.load.transfers]
        targets = [pod for pod in targets if pod.name not in routing.avoid]
        targets = [pod for pod in targets if not pod.is_cut_from(leaving, routing.now_s)]
        if (
            not (targets and leaving.load.transfers)
            or region in routing.evacuated
            or routing.request.image_chat
        ):
            return None
        target = min(targets, key=lambda pod: pod.decode_usd_per_s * pod.load.slowdown)
        target.add_stream(routing.context_tokens)
        route = Hop(target.name, False), Hop(leaving.name, False, takes_over=attempt)
        reason = f"{leaving.name} handed the stream over"
        return Plan(route, len(routing.hashes) // 8, target.name, region.rtt_s + 0.1, 0.0, reason)
