"""One pod's part in one attempt, from the offer until its cache is decoding or has been sent on."""

from dataclasses import dataclass, field

from lanternfall.model.messages.serving import Granted, Offer
from lanternfall.pod.far_sender import FarTransfer
from lanternfall.pod.memory import Hold
from lanternfall.pod.pieces import Inbound
from lanternfall.pod.prefill_queue import Prefill


@dataclass(slots=True, eq=False)
class Job:
    offer: Offer
    asker: str  # The scheduler, or the pod before this one on the route.
    hold: Hold
    offered_s: float
    answer: Granted  # Filled in as it becomes known, and sent once.
    expires_s: float
    audience: int  # Who should hear of what it leaves in the cache.
    rows: bytes = b""  # The whole context's cache, once it is here or being computed.

    decode_load_s: float = 0.0  # Promised to it.
    task: Prefill | None = None

    supplier: str | None = None  # The next pod on the route, until all of its cache has arrived.
    supplier_attempt: int = 0  # What the supplier calls it.
    supplied_blocks: int | None = None  # How far that will reach, once the supplier has said.
    inbound: Inbound | None = None

    leader: "Job | None" = None  # Is computing a prefix that this job waits for.
    followers: list["Job"] = field(default_factory=list)
    leads_from: bytes = b""  # The first hash that it is bringing into the cache.
    foretold: bytes = b""

    sent_blocks: int = 0  # How far the asker's copy reaches, counting what is on its way.
    far: FarTransfer | None = None

    @property
    def due_s(self) -> float:
        return self.offered_s + self.offer.due_in_s

    @property
    def ready_s(self) -> float:
        return self.offered_s + self.answer.ready_in_s
