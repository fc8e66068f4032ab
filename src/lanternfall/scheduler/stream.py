"""What a scheduler keeps for each request: the routing question, the plan that answers it, and the stream.

These are plain data, which the planner, the dispatcher and the token sequencer share. A `Stream` lasts from a
request's arrival to its ending, and may see several plans: one for each offer, failover or migration.
"""

from collections import Counter
from dataclasses import dataclass, field
from itertools import islice
from random import Random

from lanternfall.protocol.messages import DeclineReason, Hop, Urgency
from lanternfall.protocol.request import Alternative, EngineFailure, Placement, Request
from lanternfall.scheduler.cluster_state import ClusterState, PodState, RegionState


@dataclass(slots=True)
class SchedulerCounters:
    """A scheduler's running totals, for the controller, for metrics, and for guessing how long a reply will be."""

    offered: int = 0
    refused: int = 0
    shed: int = 0  # Among those refused.
    forwarded: int = 0
    prompt_tokens: int = 0
    cached_tokens: int = 0
    offers: int = 0
    failovers: int = 0
    false_alarms: int = 0  # Among those: the first pod answered in time, and kept the stream.
    suspicions: int = 0  # This and the next count pods.
    ejections: int = 0
    declines: Counter[DeclineReason] = field(default_factory=Counter)
    mean_reply_tokens: float = 300.0

    def note_accepted(self, prompt_tokens: int, placement: Placement, is_forwarded: bool) -> None:
        self.prompt_tokens += prompt_tokens
        self.cached_tokens += placement.cached_tokens
        self.forwarded += is_forwarded

    def note_reply(self, tokens: int) -> None:
        self.mean_reply_tokens += 0.01 * (tokens - self.mean_reply_tokens)

    def expected_output_tokens(self, request: Request) -> float:
        return min(self.mean_reply_tokens, request.max_tokens)


_POOL_DRAWS = 12  # If none of so many servers in a decode pool has room, it should grow.
LONG_CONTEXT_TOKENS = 6000  # Half a second to compute again.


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
    room_tokens: dict[RegionState, float] = field(default_factory=dict)  # Only where a road is congested.
    can_wait: bool = False  # If there is no plan now, it will be asked for again while it still has slack.

    def can_reach(self, region: RegionState, cached_tokens: int) -> bool:
        """Whether the road there has room for the rest of the context."""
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
    """Ranks plans from a stale view. Being wrong costs a declined offer, and nothing worse."""

    def __init__(self, cluster_state: ClusterState, rng: Random) -> None:
        self.cluster_state, self.rng = cluster_state, rng

    def plan(self, routing: RoutingRequest) -> Plan | None:
        """The best plan that may meet the need, counted into the view; or `None`."""
        raise NotImplementedError

    def draw_from_pool(self, region: RegionState) -> list[PodState]:
        """A few servers of its decode pool, so that a plan costs no more in a large region."""
        return self.rng.sample(region.decode_pool, min(len(region.decode_pool), _POOL_DRAWS))

    def plan_migration(self, routing: RoutingRequest, leaving: PodState, attempt: int) -> Plan | None:
        """Hands a running stream, cache and all, to another pod of its region."""
        region = leaving.region
        pool = region.decoders
        if leaving.is_server:  # The decode pool, or else the next in line, so that streams stay packed.

            def has_room(pod: PodState) -> bool:
                return pod is not leaving and pod.usable and pod.has_room(routing.context_tokens)

            drawn = self.draw_from_pool(region)
            pool = list(filter(has_room, drawn)) or list(islice(filter(has_room, pool), 1))
        targets = self.rng.sample(pool, min(len(pool), 4))
        targets = [pod for pod in targets if pod is not leaving and pod.usable and pod.load.transfers]
        if not (targets and leaving.load.transfers):
            return self.plan(routing)
        target = min(targets, key=lambda pod: pod.decode_usd_per_s * pod.load.slowdown)
        target.add_stream(routing.context_tokens)
        route = Hop(target.name, False), Hop(leaving.name, False, takes_over=attempt)
        reason = f"{leaving.name} handed the stream over"
        return Plan(route, len(routing.hashes) // 8, target.name, region.rtt_s + 0.1, 0.0, reason)


@dataclass(slots=True, eq=False)
class PendingOffer:
    """An offer that has not been answered."""

    attempt: int
    plan: Plan
    urgency: Urgency
    context_tokens: int
    due_s: float


@dataclass(slots=True, eq=False)
class Hedge:
    """An attempt whose pod has gone quiet, and which races the stream's next one. Its fields were the stream's."""

    attempt: int
    pods: tuple[str, ...]
    context_made: int
    replica_holder: str
    placement: Placement | None = None  # This and the next are the rival's, and are reported only if it wins.
    cached_tokens: int | None = None


@dataclass(slots=True, eq=False)
class Stream:
    """One request, from its arrival at a scheduler to its ending."""

    request: Request
    limit_s: float  # When a good first token must be with the client.
    wait_until_s: float = 0.0  # How long it may wait to be admitted late.
    slot: int = 0
    accepted: bool = False
    has_first_token: bool = False
    silent_until: int = 0  # A resume: the client has this many tokens, which are checked and not sent.

    live: int = 0  # The attempt that is making its tokens, or 0,
    pods: tuple[str, ...] = ()  # and that attempt's route.
    context_made: int = 0  # How much of the reply that attempt was given rather than made.
    replaced: int = 0  # The attempt that handed over to it. Its last frame may still be on the way.
    pending: PendingOffer | None = None  # Only while the stream is being moved are there both.
    hedge: Hedge | None = None
    replica_holder: str = ""  # The pod that should have a replica of its KV cache.
    rewound_s: float = float("-inf")
    # The attempt whose deltas the API server has, and how many it has.
    passthrough_at: tuple[int, int] = (0, 0)

    offers: int = 0
    waits: int = 0  # Since it last had a grant.
    patient_until_s: float = float(
        "-inf"
    )  # Until then it waits for room, and does not settle for a worse plan.
    patient_offers: int = 0  # Those made meanwhile, which do not count against its limit.
    failovers: int = 0
    engine_failure: EngineFailure | None = None  # The latest.
    engine_failures: int = 0  # How many there have been while the reply stood at `failed_at_position`.
    failed_at_position: int = 0
    throttled: bool = False  # Its tenant is over its share.
    was_granted: bool = False  # A pod has taken it on, or kept it, for this connection.
    yields_until_s: float = float("-inf")  # A resume asks for no more than a new request would, until then.
    missed_slo: bool = False
    avoid: set[str] = field(default_factory=set)

    @property
    def waiting(self) -> bool:
        return self.pending is not None or not self.live
