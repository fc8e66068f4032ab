"""One request, from its arrival at a scheduler to its ending."""

from dataclasses import dataclass, field

from lanternfall.protocol.messages import Urgency
from lanternfall.protocol.request import Placement, Request
from lanternfall.protocol.request_generation import EngineFailure
from lanternfall.scheduler.stream_plan import Plan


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
