"""What a pod's agent may ask of its engine.

The agent decides and the engine carries out. Admission, the order of prefills, how they are chunked and batched,
where KV cache goes, draining and reports are the agent's, so a gain on one engine is a gain on all. The engine
holds KV cache, takes time, and makes tokens. It declares its `Capabilities`, and is asked for nothing more.

One request's stay in an engine is a `Sequence`:

    open ─▶ reserve ─▶ receive ─▶ prefill ─┬▶ export ─────────────────────────┬▶ close
                       (either may be left │                                  │
                       out, or repeated)   └▶ decode ─▶ poll ─▶ stop_decoding ┘

`close` may come at any point. No method blocks, and no callback is made before the call that gave it returns.
"""

from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Generic, NamedTuple, TypeVar

from lanternfall.config.cost_model import Profile
from lanternfall.native.decoding import Frames
from lanternfall.protocol.identity import ServedModel
from lanternfall.protocol.reply import Delta, EngineFailure
from lanternfall.protocol.serving import (
    CacheHit,
    DeclineReason,
    Keep,
    KvChunk,
    Offer,
    PassthroughDeltas,
    Recomputed,
    Render,
    Working,
)

ALL_LAYERS = -1  # In place of a layer group's number.


@dataclass(frozen=True, kw_only=True)
class Capabilities:
    transfers: bool  # It can export KV cache to another engine of its region, and receive it.
    by_layer: bool  # It can export each layer of a prefill as soon as that layer is computed.
    # It can export whatever it holds at once. Otherwise only a finished request's KV cache can leave, so a
    # cached prefix or a running context must first have a one-token request run on it.
    exports_at_once: bool
    crosses_links: bool = True  # It can do so with another region, by layer too, through the agent.
    knows_hits: bool = True  # Otherwise a cache hit is only an estimate until its reply ends.
    queues_prefills: bool = False  # A prefill may wait inside it for a free slot, for any length of time.
    stores_blocks: bool = True  # It can be given KV cache outside any request, with `store`.
    changes_role: bool = True  # Otherwise its role is set where it is started.


@dataclass(slots=True, eq=False)
class Sequence:
    """The agent reads these fields, and only the engine writes them."""

    attempt: int
    cached_blocks: int  # How much of the context is here. A stock engine may evict it before it is used.
    host_blocks: int = 0  # Those of them that were found in host memory.
    ready_s: float = 0.0  # A prefill cannot start sooner, since KV cache is still being loaded or received.
    prefilled_tokens: int = 0  # How many the engine has really had to compute.
    measured_hit_tokens: int | None = None  # Its prompt's cache hit, once a real engine has shown that.
    failure: DeclineReason | None = None  # Why its last chunk could not be computed.
    error: EngineFailure | None = None  # What to tell the client, if a real engine rejected or failed it.


S = TypeVar("S", bound=Sequence)


@dataclass(slots=True)
class PrefillChunk(Generic[S]):
    """A prefill of the context up to `end_tokens`. To a stock engine, it is a one-token request."""

    sequence: S
    end_tokens: int  # A whole number of blocks, unless it is the whole context.
    is_last: bool  # The sequence will be exported or decoded next, so its KV cache must stay.
    on_layer: Callable[[int, int], None] | None = None  # Takes `end_tokens`, and the layer group just made.
    crosses_link: bool = False  # If not, `on_layer` may be called only at the end, with `ALL_LAYERS`.


class Progress(NamedTuple, Generic[S]):
    frames: Frames  # New tokens, as token rows, by owner.
    starved: list[S]  # These are stalled for lack of memory.
    ended: list[tuple[S, int]]  # Each with the ending of its last row, or `GOES_ON` if it was given up.
    # Messages for the sequences' schedulers, to be sent ahead of the frames.
    news: Iterable[tuple[S, CacheHit | Recomputed | Working | PassthroughDeltas]] = ()


class Occupancy(NamedTuple):
    """Shares of the declared memories."""

    held: float  # GPU memory that cannot be evicted.
    cached: float  # GPU memory that holds evictable blocks.
    host: float
    # The part of `held` that is only promised to waiting work. With it, `held` may pass 1.
    planned: float = 0.0


class Replication(ABC, Generic[S]):
    """An extra that no stock engine has: exporting a context while it decodes, and holding one in host memory."""

    @abstractmethod
    def export(self, sequence: S, first_block: int | None) -> tuple[Keep, float]:
        """Exports whole blocks from `first_block` on, or only hashes if it is `None`. Says when they will have
        left.
        """

    @abstractmethod
    def hold(self, key: int, blocks: Keep) -> int | None:
        """Keeps as much of that context as is here or given. Returns how many blocks, or `None` if it is full."""

    @abstractmethod
    def release(self, key: int) -> None: ...


class ByteSource(ABC):
    """Real KV cache that is to cross a link. It can be cut anywhere, so that each piece fits a send credit."""

    size_bytes: int
    on_ready: Callable[[int], None]  # The agent sets this. It is told how many of the bytes exist so far.

    @abstractmethod
    def read(self, start: int, end: int) -> bytes: ...


class Shelf(ABC, Generic[S]):
    """Host memory through which a real engine's KV cache crosses links, in place of `export` and `receive`."""

    @abstractmethod
    def open_outgoing(self, sequence: S, first_block: int, end_block: int) -> ByteSource | None:
        """Has the sequence's prefill put those blocks there. `None` if there is no room."""

    @abstractmethod
    def open_incoming(self, sequence: S) -> bool:
        """Makes room for the blocks that the sequence lacks, if it can."""

    @abstractmethod
    def receive(self, sequence: S, start: int, data: bytes) -> bool:
        """Takes a piece of a `ByteSource`, in any order. False if it is spoiled."""


class Engine(ABC, Generic[S]):
    profile: Profile
    capabilities: Capabilities
    replication: Replication[S] | None = None
    shelf: Shelf[S] | None = None
    # If it turns text into prompts itself, this takes a scheduler's name and question, and sends the answer.
    on_render: Callable[[str, Render], None] | None = None
    fault = ""  # Why it cannot serve now, if it cannot.
    window_tokens = 0  # A real engine's context window, once it has reported one.

    def is_starting(self) -> bool:
        """Whether it is still being examined for the first time, with no sign of a fault."""
        return False

    def model(self) -> ServedModel | None:
        """What a real engine serves, once it has shown that."""
        return None

    def restored(self, offer: Offer) -> Offer:
        """Puts the delivered tokens into the context, if it can restore that reply: see `protocol.restoring`."""
        return offer

    # Memory.

    @abstractmethod
    def open(self, offer: Offer, *, prefix_is_used: bool) -> S:
        """Looks up the context's cached prefix.

        Without `prefix_is_used`, the whole context will come from another pod, so host memory is not searched.
        """

    def skip_offload(self, sequence: S) -> None:
        """Asks, before `reserve`, that the sequence's KV cache be dropped on eviction, not demoted to host memory.

        Blocks that another sequence has used without this advice are still demoted. An engine need not act on it.
        """

    def allow_offload(self, sequence: S) -> None:
        """Undoes `skip_offload` for a reply that has ended, by a one-token request. An engine may ignore it."""

    @abstractmethod
    def reserve(self, sequence: S, end_block: int, max_fraction: float, *, receives: bool) -> bool:
        """Makes room for that many blocks, and starts loading any that are in host memory.

        False if more than `max_fraction` of memory would then be held.
        """

    @abstractmethod
    def catch_up(self, sequence: S) -> None:
        """Looks the prefix up again, for blocks that another sequence has computed since."""

    @property
    def replicates(self) -> bool:
        """Whether it can send replicas of running contexts, and has host memory to hold its neighbours'."""
        return self.replication is not None and self.profile.host_memory_bytes > 0

    def refresh(self, sequence: S) -> None:
        """Keeps a waiting sequence's prefix from being the least recently used, on an engine that cannot pin it."""

    @abstractmethod
    def publish(self, sequence: S, subscribers: int) -> None:
        """Makes this pod the place where those regions' schedulers find the context."""

    def publish_end(self, sequence: S, subscribers: int) -> None:
        """Publishes only the context's last blocks, so that a quick next turn can decode here again."""

    @abstractmethod
    def disown(self, sequence: S) -> None:
        """Says that another pod is the context's KV owner from now on. An engine need not act on it."""

    @abstractmethod
    def close(self, sequence: S, subscribers: int) -> None:
        """Aborts whatever is left. KV cache that had arrived whole is published to `subscribers`."""

    # Transfers.

    @abstractmethod
    def export(self, sequence: S, first_block: int, end_block: int, layer_group: int) -> tuple[KvChunk, int]:
        """Gives what another engine needs to receive those blocks, and the bytes that it stands for."""

    @abstractmethod
    def send_on_fabric(self, sequence: S, size_bytes: int) -> float:
        """When an export to a pod of this region will have left."""

    @abstractmethod
    def receive(self, sequence: S, kv_chunk: KvChunk, fabric_s: float | None) -> bool:
        """False if the chunk fails its checksum. `fabric_s` is the sender's fabric time, or `None` over a link."""

    @abstractmethod
    def has_received(self, sequence: S, end_block: int) -> bool:
        """Whether every layer is here up to that block. If so, the sequence goes on from there."""

    @abstractmethod
    def store(self, reply: Keep, subscribers: int) -> int:
        """Adds a reply's KV cache to its prompt's, if that is still here. Returns how many blocks it lacks."""

    # Prefill.

    def when_accepted(self, sequence: S, grant: Callable[[], None]) -> None:
        """A grant becomes the client's `200`, so an engine that may reject a request can hold it back a little.

        Unlike other callbacks, this one may be made at once. It is made before the prefill ends, or never.
        """
        grant()

    @abstractmethod
    def prefill(self, chunks: list[PrefillChunk[S]], on_done: Callable[[], None], *, mixed: bool) -> None:
        """Runs the chunks as one iteration: alone on a free lane, or `mixed` into a decode step."""

    # Decode.

    @abstractmethod
    def decode(
        self,
        sequence: S,
        owner: int,
        ahead: bytes,
        ahead_kv: bytes,
        on_first_token: Callable[[S, bytes, int], None],
    ) -> DeclineReason | None:
        """Starts the reply, after any tokens that another pod made `ahead` of the context.

        The first token's row and ending go to the callback at once. The rest wait for `poll`. The row is empty
        if a real engine has failed, or has begun by making delivered tokens again.
        """

    @abstractmethod
    def poll(self, only: list[S] | None = None) -> Progress[S]:
        """What every reply has made since it was last polled, or `only` those that have had a first token."""

    @abstractmethod
    def reply_of(self, sequence: S) -> bytes:
        """Its tokens so far, those of earlier attempts included."""

    def deltas_of(self, sequence: S) -> list[Delta] | None:
        """For a passthrough reply, those that `poll` has given, from its start."""
        return None

    @abstractmethod
    def reassign(self, sequence: S, attempt: int, owner: int) -> None:
        """Sends the sequence's later tokens to another scheduler."""

    @abstractmethod
    def hand_over(self, running: S, successor: S) -> tuple[bytes, bytes] | None:
        """Lets `successor` export a running reply. Gives the tokens beyond its context, and their KV cache.

        The reply stops, unless its model's attempts may differ. It then runs on until it is cancelled.
        """

    @abstractmethod
    def stop_decoding(self, sequence: S, *, finished: bool, export: bool) -> Keep | None:
        """With `export`, gives the reply's KV cache for the KV owner of its prompt, if the engine can."""

    # Load.

    @abstractmethod
    def decode_batch(self) -> tuple[int, int]:
        """How many streams are decoding, and their contexts' tokens in all."""

    @abstractmethod
    def steps(self) -> float:
        """How many tokens a stream would have by now, had it been decoding from the start."""

    @abstractmethod
    def occupancy(self) -> Occupancy: ...

    def receiving_s(self) -> float:
        """How much of its fabric's time has gone to receiving KV cache, in all. 0 if that is not known."""
        return 0.0

    @abstractmethod
    def published_keys(self) -> tuple[bytes, bytes]:
        """Every key that schedulers have been told of: in GPU memory, and in host memory."""

    @abstractmethod
    def refit(self, profile: Profile) -> None:
        """Switches to another role's profile. The engine holds nothing but its prefix cache at the time."""
