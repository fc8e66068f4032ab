"""What a scheduler keeps for each request, from its arrival to its ending.

A `Stream` is `Waiting` until its client gets the `200`, and `Running` from then on. It may see several attempts:
one for each offer, failover or migration. These are plain data, and only `lifecycle` changes a stream's phase or
attempts.
"""

from dataclasses import dataclass, field
from enum import Enum, auto
from math import inf
from typing import TYPE_CHECKING

from lanternfall.protocol.placement import Placement
from lanternfall.protocol.reply import (
    EngineFailure,
)
from lanternfall.protocol.request import Request
from lanternfall.protocol.serving import (
    Urgency,
)
from lanternfall.scheduler.routing.plan import Plan

if TYPE_CHECKING:
    from lanternfall.scheduler.pool import Pool
    from lanternfall.scheduler.streams.recovery import RecoveryRules


@dataclass(slots=True, eq=False)
class PendingOffer:
    """An offer that has not been answered."""

    attempt: int
    plan: Plan
    urgency: Urgency
    context_tokens: int
    due_s: float
    attempt_number: int | None = None
    continues: bool = False  # As in `Placement`.


@dataclass(slots=True, eq=False)
class Hedge:
    """An attempt whose pod is quiet or draining, and which runs beside the next. Most fields were the stream's."""

    attempt: int
    pods: tuple[str, ...]
    context_made: int
    replica_holder: str
    attempt_number: int | None
    since_s: float
    placement: Placement | None = None  # The second attempt's. It is reported only if that wins.
    cached_tokens: int | None = None  # The second attempt's too.
    is_held: bool = False  # The stream is moving, so this attempt's tokens count only if the move fails.
    held_runs: list[tuple[int, bytes]] = field(default_factory=list)  # Those tokens, with their positions.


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


class Wait(Enum):
    """What a new request that has no plan is waiting for."""

    IDLE_PODS = auto()  # It is deferred flex work.
    ADAPTER = auto()  # A pod with its adapter, to return to service.
    ENGINE = auto()  # The engine that failed it, which may be the only one.
    NEWS = auto()  # Pods that have not been heard from, or have only just woken.
    HOLDER = auto()  # Room near the server that has its KV cache.
    ROOM = auto()  # Any room, while it can still be on time.


@dataclass(slots=True, eq=False)
class Waiting:
    """The state of a request that has not been accepted. It is thrown away at the `200`."""

    until_s: float  # Until then it may wait to be admitted late.
    patient_until_s: float = -inf  # Until then it waits for room near its KV cache.
    patient_offers: int = 0  # Offers made while it waited so, which do not count against its limit.
    adapter_away_s: float | None = None  # Since then it has waited for a pod with its adapter to serve.
    excused_s: float = 0.0  # The time that it has spent on offers that were lost.


@dataclass(slots=True, eq=False)
class Running:
    """The state of a request that has been accepted."""

    was_granted: bool = False  # A pod has taken it on, or kept it, for this connection.
    granted_hit: tuple[int, int] | None = (
        None  # The last attempt that was sure of its cache hit, and that hit.
    )
    rewound_s: float = -inf  # When its pod was last asked to send lost tokens again.
    passthrough_at: tuple[int, int] = (0, 0)  # The attempt whose deltas the API server has, and how many.
    has_diverged: bool = False  # An attempt that was to repeat the reply has failed to.
    rival: Rival | None = None
    yields_until_s: float = -inf  # Until then, it asks for no more than a new request would.
    may_come_back: bool = False  # Its client was sent to look for a better pod, and none is known.

    # For a resume.
    was_replayed: bool = False  # The claimed pod has sent all of the request's last attempt, or never began.
    has_old_pods_tokens: bool = False  # The claimed pod has sent all that it has, even if that is nothing.
    took_over: bool = False  # No client can have had more tokens than the claimed attempt has made.
    has_claimed_again: bool = False  # It has once taken its attempt back from another resume.
    gave_way_s: float = inf  # When a resume first had to ask with less urgency than a recovery.
    stranded_s: float = inf  # Since when it has had no pod in the regions that it is bound to.
    was_hung_up: bool = False  # A working pod had let go of its attempt, as a client can arrange.


@dataclass(slots=True, eq=False)
class Stream:
    request: Request
    pool: "Pool"
    limit_s: float  # When its first token must be with the client, to meet the TTFT SLO.
    phase: Waiting | Running
    slot: int = 0
    has_ended: bool = False
    has_first_token: bool = False
    # A resume's client may have this many tokens, so none is sent until they are checked.
    silent_until: int = 0
    # A token counts only once its delta has come, since an attempt that is restored from it lacks its logprobs.
    needs_deltas: bool = False

    # How it was admitted. Flex work keeps this standing if it must ask again before its first token.
    is_deferred: bool = False  # It is flex work that waits for idle pods, or that started on them.
    throttled: bool = False  # Its tenant is over its share.
    missed_slo: bool = False

    # Its attempts. One is first `pending`, then `live`, and perhaps then a `hedge` or `replaced`.
    pending: PendingOffer | None = None
    live: int = 0  # The attempt that is making its tokens, or 0.
    attempt_number: int | None = None  # Of the live attempt, where attempts may differ.
    pods: tuple[str, ...] = ()  # The route of the live attempt.
    context_made: int = 0  # How many tokens of the reply the live attempt was given as its context.
    hedge: Hedge | None = None
    replaced: int = 0  # The attempt that handed over to the live one. Its last frame may still be on the way.
    replica_holder: str = ""  # The pod that should have a replica of its KV cache.

    # What has been tried for it.
    offers: int = 0
    waits: int = 0  # Since it last had a grant.
    failovers: int = 0
    avoid: set[str] = field(default_factory=set)
    has_stalled: bool = False  # The last that was granted timed out while it waited for another pod.
    engine_failure: EngineFailure | None = None  # The latest.
    engine_failures: int = 0  # How many there have been while the reply stood at `failed_at_position`.
    failed_at_position: int = 0
    engine_died_at_position: int | None = None  # Where the reply stood when an engine last died under it.
    dead_server: int = 0  # That engine's `ServedModel.server`.

    @property
    def accepted(self) -> bool:
        return type(self.phase) is Running

    @property
    def waiting(self) -> Waiting:
        assert type(self.phase) is Waiting
        return self.phase

    @property
    def running(self) -> Running:
        assert type(self.phase) is Running
        return self.phase

    @property
    def rules(self) -> "RecoveryRules":
        return self.pool.rules

    @property
    def state(self) -> StreamState:
        """It is derived from the attempts, so that the two can never disagree."""
        if self.has_ended:
            return StreamState.ENDED
        if not self.accepted:
            return StreamState.OFFERED if self.pending else StreamState.QUEUED
        if self.hedge:
            return StreamState.MIGRATING if self.is_moving else StreamState.HEDGED
        if not self.live:
            return StreamState.RECOVERING
        return StreamState.MIGRATING if self.pending else StreamState.RUNNING

    @property
    def is_moving(self) -> bool:
        """As `moves` describes."""
        return self.hedge is not None and self.hedge.is_held

    @property
    def route(self) -> tuple[str, ...]:
        """The pods of its live attempt, or else of its offer."""
        return self.pods or tuple([hop.pod for hop in (self.pending.plan.route if self.pending else ())])

    def has_attempt(self, attempt: int) -> bool:
        return attempt == self.live or any(
            each and each.attempt == attempt for each in (self.pending, self.hedge)
        )

    @property
    def awaits_answer(self) -> bool:
        """Whether the next thing that it expects is a pod's answer, and not a token."""
        return self.pending is not None or not self.live
