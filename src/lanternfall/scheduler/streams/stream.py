"""What a scheduler keeps for each request: the routing question, the plan that answers it, and the stream.

These are plain data, which the planner, the dispatcher and the token sequencer share. A `Stream` lasts from a
request's arrival to its ending, and may see several plans: one for each offer, failover or migration.
"""

from collections import Counter
from dataclasses import dataclass, field
from enum import Enum, auto
from itertools import islice
from math import inf
from random import Random

from lanternfall.protocol.placement import Alternative, Placement
from lanternfall.protocol.reply import EngineFailure
from lanternfall.protocol.request import Request
from lanternfall.protocol.serving import DeclineReason, Hop, Urgency
from lanternfall.scheduler.state.pods import ClusterState, PodState, RegionState

_FIRST_GUESS_TOKENS, _REPLY_WEIGHT = 300.0, 0.01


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
    suspicions: int = 0  # Pods, and not streams, as with ejections.
    ejections: int = 0
    declines: Counter[DeclineReason] = field(default_factory=Counter)
    mean_reply_tokens: float = _FIRST_GUESS_TOKENS
    # By tenant, of the replies that could end by themselves.
    usual_reply_tokens: dict[str, float] = field(default_factory=dict)

    def note_accepted(self, prompt_tokens: int, placement: Placement, is_forwarded: bool) -> None:
        self.prompt_tokens += prompt_tokens
        self.cached_tokens += placement.cached_tokens
        self.forwarded += is_forwarded

    def note_reply(self, request: Request, tokens: int) -> None:
        self.mean_reply_tokens += _REPLY_WEIGHT * (tokens - self.mean_reply_tokens)
        if not request.ignore_eos:
            usual = self.usual_tokens_of(request.tenant)
            self.usual_reply_tokens[request.tenant] = usual + _REPLY_WEIGHT * (tokens - usual)

    def usual_tokens_of(self, tenant: str) -> float:
        """Pods reserve memory for this many, so no other tenant's replies may move it."""
        return self.usual_reply_tokens.get(tenant, _FIRST_GUESS_TOKENS)

    def expected_output_tokens(self, request: Request) -> float:
        return min(self.mean_reply_tokens, request.max_tokens)


_POOL_DRAWS = 12  # If none of so many servers in a decode pool has room, it should grow.
LONG_CONTEXT_TOKENS = 6000  # Half a second to compute again.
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
    busy_pod: str = ""  # It is to be avoided only for its queue, which a recovery's export would not wait in.
    # Pods are asked if they could be on time at best, whatever their queues. It has no time to wait for better.
    is_hopeful: bool = False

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
        targets = [pod for pod in targets if not pod.is_cut_from(leaving, routing.now_s)]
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
    placement: Placement | None = None  # The second attempt's. It is reported only if that wins.
    cached_tokens: int | None = None  # The second attempt's too.


@dataclass(slots=True, frozen=True)
class Rival:
    """The pod that would recover a stream soonest, of those that have lately declined it for their queues."""

    pod: str
    ready_s: float
    until_s: float  # It is forgotten then, unless that pod has said so again.


class StreamState(Enum):
    QUEUED = auto()  # Not yet accepted, and waiting for a plan or for room.
    OFFERED = auto()  # Not yet accepted. An offer is on its way to the pods.
    RUNNING = auto()  # One attempt is prefilling or decoding.
    MIGRATING = auto()  # It is still running, and another pod has been asked to take it over.
    HEDGED = auto()  # Its pod has gone quiet, and a second attempt races the first.
    RECOVERING = auto()  # Accepted, but it has no attempt. It is offered again until its deadline.
    ENDED = auto()


# Every change of state, with its cause. A new request starts as `QUEUED`, and a resume as `RECOVERING`. Any state
# can also end, by a last token, a refusal, the deadline or a hang-up. A test holds the code to this table.
TRANSITIONS = {
    StreamState.QUEUED: {StreamState.OFFERED: "the planner found a plan"},
    StreamState.OFFERED: {
        StreamState.QUEUED: "the pods declined or did not answer, and there is no other plan",
        StreamState.RUNNING: "the pods granted the offer, and the client gets its 200",
    },
    StreamState.RUNNING: {
        StreamState.MIGRATING: "its pod is draining or overfull, or is slow to recover it",
        StreamState.HEDGED: "its pod is silent, or its next token is overdue",
        StreamState.RECOVERING: "its pod is gone, or gave it up",
    },
    StreamState.MIGRATING: {
        StreamState.RUNNING: "the other pod took it over, or declined",
        StreamState.HEDGED: "its pod is silent, its next token is overdue, or another would recover it sooner",
        StreamState.RECOVERING: "its pod is gone, or gave it up",
    },
    StreamState.HEDGED: {
        StreamState.RUNNING: "either attempt delivered the next token, or the first is gone",
        StreamState.MIGRATING: "the second attempt won while its own pod was handing it on",
        StreamState.RECOVERING: "the first attempt is gone, and the second is not yet granted",
    },
    StreamState.RECOVERING: {StreamState.RUNNING: "a pod granted it, or a resume claims the running attempt"},
}


@dataclass(slots=True, eq=False)
class Stream:
    """One request, from its arrival at a scheduler to its ending."""

    request: Request
    limit_s: float  # When its first token must be with the client, to meet the TTFT SLO.
    wait_until_s: float = 0.0  # Until then it may wait to be admitted late.
    slot: int = 0
    accepted: bool = False
    has_ended: bool = False
    has_first_token: bool = False
    silent_until: int = (
        0  # A resume's client may have this many tokens, so none is sent until they are checked.
    )

    # Its attempts.
    live: int = 0  # The attempt that is making its tokens, or 0.
    pods: tuple[str, ...] = ()  # The route of the live attempt.
    context_made: int = 0  # How many tokens of the reply the live attempt was given as its context.
    replaced: int = 0  # The attempt that handed over to the live one. Its last frame may still be on the way.
    pending: PendingOffer | None = None
    hedge: Hedge | None = None
    replica_holder: str = ""  # The pod that should have a replica of its KV cache.
    # The last attempt that was sure of its cache hit, and that hit.
    granted_hit: tuple[int, int] | None = None
    rewound_s: float = -inf
    # The attempt whose deltas the API server has, and how many it has.
    passthrough_at: tuple[int, int] = (0, 0)

    # What has been tried for it.
    offers: int = 0
    waits: int = 0  # Since it last had a grant.
    patient_until_s: float = -inf  # Until then it waits for room near its KV cache.
    patient_offers: int = 0  # Offers made while it waited so, which do not count against its limit.
    adapter_away_s: float | None = None  # Since then it has waited for a pod with its adapter to serve.
    failovers: int = 0
    engine_failure: EngineFailure | None = None  # The latest.
    engine_failures: int = 0  # How many there have been while the reply stood at `failed_at_position`.
    failed_at_position: int = 0
    continues_at: int | None = None  # While the reply stands there, a real engine may go on from it.
    engine_died_at_position: int | None = None  # Where the reply stood when an engine last died under it.
    is_deferred: bool = False  # It is flex work that waits for idle pods, or that started on them.
    throttled: bool = False  # Its tenant is over its share.
    was_granted: bool = False  # A pod has taken it on, or kept it, for this connection.
    was_replayed: bool = False  # The pod that was asked has sent all of a running attempt, or never began.
    took_over: bool = False  # And its attempt was still running, so no client can have had more.
    has_claimed_again: bool = False  # It is a resume that has once taken its stream back from another.
    may_come_back: bool = False  # Its client was sent to look for a better pod, and none is known.
    was_hung_up: bool = False  # It is a resume that a working pod had let go of, as a client can arrange.
    yields_until_s: float = -inf  # Until then, it asks for no more than a new request would.
    missed_slo: bool = False
    excused_s: float = 0.0  # The time that it has spent on offers that were lost.
    avoid: set[str] = field(default_factory=set)
    rival: Rival | None = None

    @property
    def state(self) -> StreamState:
        """It is derived from the attempts, so that the two can never disagree."""
        if self.has_ended:
            return StreamState.ENDED
        if not self.accepted:
            return StreamState.OFFERED if self.pending else StreamState.QUEUED
        if self.hedge:
            return StreamState.HEDGED
        if not self.live:
            return StreamState.RECOVERING
        return StreamState.MIGRATING if self.pending else StreamState.RUNNING

    @property
    def route(self) -> tuple[str, ...]:
        """The pods of its live attempt, or else of its offer."""
        return self.pods or tuple([hop.pod for hop in (self.pending.plan.route if self.pending else ())])

    def has_attempt(self, attempt: int) -> bool:
        return attempt == self.live or any(
            each and each.attempt == attempt for each in (self.pending, self.hedge)
        )

    @property
    def waiting(self) -> bool:
        """Whether the next thing that it expects is a pod's answer, and not a token."""
        return self.pending is not None or not self.live
