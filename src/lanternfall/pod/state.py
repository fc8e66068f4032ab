"""The state that the parts of a pod's agent share.

A request is a `Job` from its offer until its KV cache is decoding here or has been sent on. If it decodes here, it
then becomes a `DecodeStream`. `PodNode` holds the engine and the prefill scheduler that both kinds use.
"""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from enum import Enum, auto
from typing import Any

from msgspec.structs import replace

from lanternfall.config.abilities import Recovery
from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import Fleet
from lanternfall.engine.interface import ByteSource, Engine, Sequence
from lanternfall.engine.kv_events import KvEventPublisher
from lanternfall.pod.prefill import PrefillScheduler
from lanternfall.pod.prefill_queue import Prefill, PrefillQueue
from lanternfall.pod.starvation import Starvation
from lanternfall.pod.tenants import TenantShares
from lanternfall.protocol.jitter import Jitter
from lanternfall.protocol.node import ClusterConfig, Node, NodeIO, starting_model
from lanternfall.protocol.reply import Delta
from lanternfall.protocol.residency import Residency
from lanternfall.protocol.serving import Granted, KvChunk, Offer, Reply, Stay
from lanternfall.protocol.sizing import PodRole
from lanternfall.protocol.tokens import BLOCK_TOKENS, HASH_BYTES


@dataclass(slots=True, eq=False)
class RemoteTransfer:
    """One transfer of KV cache to another region."""

    attempt: int
    receiver: str
    size_bytes: int
    on_granted: Callable[[float], None]  # Called with the time until all of it has arrived.
    on_arrived: Callable[[], None]
    on_refused: Callable[[], None]  # Also called if the gate revokes its grant.
    residency: Residency | None = None
    source: ByteSource | None = None  # A real engine has this, and no chunks.
    gate: str = ""
    granted: bool = False
    # The chunks that wait to be sent, each with the transfer's byte count at its end.
    kv_chunks: deque[tuple[int, KvChunk]] = field(default_factory=deque)
    ready_bytes: int = 0
    sent_bytes: int = 0
    number: int = 0
    asked_s: float | None = None  # Set while a send credit is awaited.


class Phase(Enum):
    """A job goes through these in order, skipping those that it does not need. It may close in any."""

    ASKING = auto()  # The offer has gone upstream, to the next pod on the route, which has not answered.
    RECEIVING = auto()  # Upstream has granted it, and KV cache is on its way.
    WAITING = auto()  # Its prefix is still arriving, loading from host memory or being computed.
    PREFILLING = auto()  # In the queue, or in the engine.
    SENDING = auto()
    CLOSED = auto()  # It has ended, or has become a stream.


@dataclass(slots=True, eq=False)
class Job:
    """One pod's part in one attempt, from the offer until its KV cache is decoding or has been sent on."""

    offer: Offer
    downstream: str  # Who made the offer: the scheduler, or the pod before this one on the route.
    sequence: Sequence
    offered_s: float
    answer: Granted  # The grant, which is filled in as it becomes known and is sent once.
    expires_s: float
    subscribers: int  # A bit for each region that should hear of the blocks that it leaves cached.
    sent_blocks: int  # How far downstream's copy reaches, counting what is on its way.
    phase: Phase = Phase.WAITING

    decode_load_s: float = 0.0  # The decode load that is set aside for it.
    decodes_from_s: float = 0.0  # About when it will start to decode.
    task: Prefill | None = None
    remote: RemoteTransfer | None = None

    upstream: str | None = None  # Set while it is `ASKING` or `RECEIVING`.
    upstream_attempt: int = 0  # The attempt id by which upstream knows it.
    upstream_blocks: int = 0  # How far upstream's KV cache will reach.

    leader: "Job | None" = None  # The job that is computing a prefix for which this one waits.
    followers: list["Job"] = field(default_factory=list)
    leads_from: bytes = b""  # The hash of the next block that it is bringing into the prefix cache.
    pending_blocks: bytes = b""
    measured_hit_tokens: int | None = None  # Its true cache hit, once its prefill has shown that.

    def bring_forward(self, by_s: float) -> None:
        """Makes it due sooner, here and upstream. Call before its prefill is queued."""
        self.offer = replace(self.offer, due_in_s=self.offer.due_in_s - by_s)
        if self.task:
            self.task.due_s -= by_s

    @property
    def due_s(self) -> float:
        return self.offered_s + self.offer.due_in_s

    @property
    def needed_s(self) -> float | None:
        return None if self.offer.needed_in_s is None else self.offered_s + self.offer.needed_in_s

    @property
    def ready_s(self) -> float:
        return self.offered_s + self.answer.ready_in_s

    @property
    def prompt_hit_tokens(self) -> int | None:
        """The request's cache hit, if this attempt is the one that prefills its prompt, and the figure is known."""
        offer, answer = self.offer, self.answer
        is_first = offer.reply and not offer.reply.so_far and not offer.route[-1].takes_over
        if not is_first or answer.estimated:
            return None
        return answer.cached_tokens if self.measured_hit_tokens is None else self.measured_hit_tokens

    @property
    def tenant(self) -> str:
        return self.offer.reply.tenant if self.offer.reply else ""

    @property
    def only_supplies(self) -> bool:
        """Whether this pod is the plan's source, and neither prefills nor decodes."""
        return not (self.offer.reply or self.offer.route[0].computes)


@dataclass(slots=True, eq=False)
class DecodeStream:
    """One reply that a pod is decoding."""

    sequence: Sequence
    scheduler: str
    reply: Reply
    subscribers: int
    context_tokens: int  # As offered.
    deadline_s: float
    slo_s: float  # Token `i` meets the SLO if it leaves by this time, plus `i` times the TPOT SLO.
    # The request's cache hit, for a client that resumes from an event id which has an earlier figure.
    hit_tokens: int | None = None
    measured_hit_tokens: int | None = None  # As in `Job`.
    residency: Residency | None = None
    stay: Stay = Stay.PASSING
    ahead_s: float = 0.0  # Its tokens leave this much sooner than that, for stalls on their way.
    rank_s: float = 0.0  # Its place among `EarlyFrames`.
    polled_early_s: float = float("-inf")
    asked_to_migrate_s: float = float("-inf")
    whole_blocks: int | None = None  # Of its context, when a draining pod last looked.
    resumed_s: float = float("-inf")  # About when the resume that last claimed it reached its scheduler.
    replica_holder: str = ""
    replica: int = 0  # The id by which its replica holder knows it.
    stopped_at: tuple[bytes, list[Delta], int] | None = None  # Its tokens, its deltas and how it ended.

    @property
    def attempt(self) -> int:
        return self.sequence.attempt

    @property
    def can_migrate(self) -> bool:
        """Whether any pod is sure to go on with it. Otherwise it leaves only as `moves` describes."""
        return self.reply.recovery is Recovery.CONTINUE


_MAX_CONTEXTS = 20_000


class KeptContexts:
    """The conversations that a pod has lately been made the KV owner of.

    Its engine may have evicted any of them.
    """

    def __init__(self, profile: Profile) -> None:
        memory_bytes = profile.memory_bytes + profile.host_memory_bytes
        self.capacity_blocks = memory_bytes // (profile.kv_bytes_per_token * BLOCK_TOKENS)
        self._hashes: deque[bytes] = deque()
        self._blocks = 0

    @property
    def is_empty(self) -> bool:
        return not self._hashes

    def note(self, hashes: bytes) -> None:
        """Contexts share blocks, so twice the pod's capacity is remembered."""
        if hashes:
            self._hashes.append(hashes)
            self._blocks += len(hashes) // HASH_BYTES
        while self._blocks > 2 * self.capacity_blocks or len(self._hashes) > _MAX_CONTEXTS:
            self._blocks -= len(self._hashes.popleft()) // HASH_BYTES

    def take_newest(self) -> bytes:
        hashes = self._hashes.pop() if self._hashes else b""
        self._blocks -= len(hashes) // HASH_BYTES
        return hashes


BuildEngine = Callable[[NodeIO, ClusterConfig, Profile, KvEventPublisher], Engine[Any]]


class PodNode(Node):
    """What all parts of a pod's agent share: its identity, its engine and its prefill scheduler."""

    # These parts are policy, so a subclass may name others.
    kv_publisher_kind: type[KvEventPublisher] = KvEventPublisher
    queue_kind: type[PrefillQueue] = PrefillQueue
    prefill_scheduler_kind: type[PrefillScheduler] = PrefillScheduler

    def __init__(self, io: NodeIO, config: ClusterConfig, build_engine: BuildEngine) -> None:
        super().__init__(io, config)
        self.objectives = config.fleet.objectives
        self.role: PodRole = "prefill" if io.me.role == "prefill" else "decode"
        self.model = config.fleet.spec_of(config.pod_model) or starting_model(config.fleet, io.me.name)
        self.open = True  # Whether it takes new work.
        self.winding_down = False  # It is about to go, so it takes no new streams even while it is open.
        self.empty_by_s = 0.0  # When its streams must have gone, once it is not open.
        self.has_notice = False  # Its cloud is taking it back, so it will not return as after a restart.
        self.misses_notices = False  # It was told to read its cloud's notices, and cannot.
        self.gone_s = float("inf")  # When it will be stopped, with whatever streams it still has.
        self.migrations_from_s = float("inf")  # From then on, a draining pod hands its streams to others.
        self.turned_away_s = 0.0  # Prefill work declined since the last report.
        self.starvation = Starvation(io, self.objectives)
        self.jitter = Jitter()
        self.tenants = TenantShares()
        self.kept = KeptContexts(self.profile)
        self.kv_publisher = self.kv_publisher_kind(io.me.name, io.me.region, config.fleet)
        self.engine = build_engine(io, config.for_model(self.model), self.profile, self.kv_publisher)
        self.prefills = self.prefill_scheduler_kind(io, self.engine, self.objectives, self.queue_kind())

    @property
    def profile(self) -> Profile:
        return self.config.fleet.profile_of(self.io.me.region, self.role, self.model, self.io.me.name)

    @property
    def is_starved(self) -> bool:
        starvation = self.starvation
        return starvation.is_short_of_cpu and starvation.is_starved(
            self.engine.decode_batch()[0] + len(self.prefills.queue.tasks)
        )

    @property
    def decodes(self) -> bool:
        return self.role == "decode" and not (self.open and self.winding_down)

    def reconfigure(self, fleet: Fleet) -> None:
        super().reconfigure(fleet)
        self.objectives = fleet.objectives
        self.starvation.set_objectives(self.objectives)
        self.prefills.set_objectives(fleet.objectives)

    def delay_to_s(self, name: str) -> float:
        here = self.io.me.region
        return self.config.fleet.delay_s(here, self.region_of(name) or here)
