"""One pod's part in one attempt, from the offer until its KV cache is decoding or has been sent on."""

from dataclasses import dataclass, field
from enum import Enum, auto

from lanternfall.engine.interface import Sequence
from lanternfall.pod.prefill_queue import Prefill
from lanternfall.pod.state_far_transfer import RemoteTransfer
from lanternfall.protocol.messages import Granted, Offer


class Phase(Enum):
    """A job goes through these in order, skipping those that it does not need. It may close in any."""

    ASKING = auto()  # The offer has gone upstream, to the next pod on the route, which has not answered.
    RECEIVING = auto()  # Upstream has granted it, and KV cache is on its way.
    WAITING = auto()  # For its prefix: to land, to load from host memory, or for another job to compute it.
    PREFILLING = auto()  # In the queue, or in the engine.
    SENDING = auto()
    CLOSED = auto()  # Or else it has become a stream.


@dataclass(slots=True, eq=False)
class Job:
    offer: Offer
    downstream: str  # Who made the offer: the scheduler, or the pod before this one on the route.
    sequence: Sequence
    offered_s: float
    answer: Granted  # Filled in as it becomes known, and sent once.
    expires_s: float
    subscribers: int  # Who should hear of what it leaves in the cache.
    sent_blocks: int  # How far downstream's copy reaches, counting what is on its way.
    phase: Phase = Phase.WAITING

    decode_load_s: float = 0.0  # Promised to it,
    decodes_from_s: float = 0.0  # from about then.
    task: Prefill | None = None
    remote: RemoteTransfer | None = None

    upstream: str | None = None  # Set while it is `ASKING` or `RECEIVING`.
    upstream_attempt: int = 0  # What upstream calls it.
    upstream_blocks: int = 0  # How far upstream's KV cache will reach.

    leader: "Job | None" = None  # Is computing a prefix that this job waits for.
    followers: list["Job"] = field(default_factory=list)
    leads_from: bytes = b""  # The next hash that it is bringing into the cache.
    pending_blocks: bytes = b""
    corrected_hit_tokens: int | None = None  # Set if the grant did not have the true figure.

    @property
    def due_s(self) -> float:
        return self.offered_s + self.offer.due_in_s

    @property
    def ready_s(self) -> float:
        return self.offered_s + self.answer.ready_in_s

    @property
    def only_supplies(self) -> bool:
        """Whether this pod is the plan's source, and neither prefills nor decodes."""
        return not (self.offer.reply or self.offer.route[0].computes)
