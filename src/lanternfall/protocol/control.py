"""What pods report to schedulers, and what schedulers tell each other.

No request's correctness depends on any of these. A status report is a hint that is stale by the time it is read,
and an offer checks it. Pods report to their own cell's schedulers, and a scheduler hears of another cell or region
from one scheduler there.
"""

from typing import Annotated

from msgspec import Meta, Struct

from lanternfall.config.models import DEFAULT_MODEL
from lanternfall.protocol.identity import ServedModel
from lanternfall.protocol.links import LinkState
from lanternfall.protocol.message import Amount, Id, Message, Quantity

MAX_SLACK_S = 100.0
STATUS_INTERVAL_S = 0.2
# A pod reports at least this often. The extra time lets it share a write with its frames.
MAX_STATUS_GAP_S = 0.21
RESTING_STATUS_GAP_S = 1.0  # Or this often, while it rests. Its `Usage` goes in the same write.
# Streams are *bound by memory* when they take this many times more of a server's memory than of its time.
MEMORY_BINDS_FROM = 1.2


class Load(Struct, frozen=True, array_like=True, gc=False):
    pod: str
    incarnation: Id
    decodes: bool
    open: bool  # False while it drains or changes role; it still supplies what it has cached.
    prefill_lanes: Amount  # The lanes that decode leaves over.
    busy_lanes: Amount  # How many of those are running an iteration.
    next_lane_s: Quantity  # The time until one of them is free.
    queued_s: Quantity  # Prefill work that has not started, in lane seconds.
    decode_fill: Quantity  # The share of its lanes that its streams need, counting those still in prefill.
    memory_fill: Quantity  # The share of GPU memory that cannot be evicted.
    slowdown: Annotated[float, Meta(ge=1e-6, le=1e18)]  # Measured time over modelled time.
    waiting: Amount  # Requests in the prefill queue.
    queued_tokens: Amount  # The tokens that those requests have still to compute.
    streams: Amount
    context_tokens: Amount  # Summed over its streams.
    transfers: bool = True  # Whether its engine can send and receive KV cache.
    turned_away: Quantity = 0.0  # Prefill that it has lately declined, as a share of all its lanes' time.
    crosses_links: bool = True  # Whether it can transfer KV cache to and from another region.
    deferrable_s: Quantity = 0.0  # The part of `queued_s` that need not start within `URGENT_S`.
    window_tokens: Amount = 0  # A real engine's context window, once it has told us.
    fault: str = ""  # Why its engine cannot serve, if it cannot.
    # With one lane: how long a new prefill could run ahead of all that waits.
    slack_s: Quantity = MAX_SLACK_S
    host_fill: Quantity = 0.0  # The share of its host memory that holds KV cache.
    by_layer: bool = True  # Both this and `exports_at_once` are as in the engine's `Capabilities`.
    exports_at_once: bool = True
    fabric_fill: Quantity = 0.0  # The share of its fabric that receiving KV cache has lately taken.
    replicates: bool = False  # Whether it can send and hold replicas of running contexts.
    ejected: bool = False  # Set by a scheduler of its region, with `open` and `fault`, and never by the pod.
    lent_s: Quantity = 0.0  # What its streams' slack adds to the spare time of each decode step.
    # Set by a scheduler of its region: how long its stalls last, while it stands still for more time than it runs.
    stall_s: Quantity = 0.0
    model: ServedModel | None = None  # A real engine's, once it has shown it.
    # Set by a scheduler of its region: it has only just woken from a long stall, and may be about to stall again.
    is_waking: bool = False
    # One of its replies needs quicker steps than it would keep beside other tenants' work.
    is_hurried: bool = False
    streams_memory: Quantity = 0.0  # The share of a server's usable memory that running streams hold.
    is_recovering: bool = False  # Recoveries share its decode steps, and may make them much longer.
    model_name: str = DEFAULT_MODEL  # The fleet's model that it runs. Empty if it runs none of them.
    is_starved: bool = False  # Its agent has no CPU time to spare, and declines new requests.
    is_resting: bool = False  # It has no work, and reports less often.
    gone_in_s: Amount = 0  # The whole seconds that are left of its preemption notice, if it has one.
    late_percent: Amount = 0  # Of its agent's recent timers.

    @property
    def status_gap_s(self) -> float:
        """How soon its next status is due."""
        return RESTING_STATUS_GAP_S if self.is_resting else MAX_STATUS_GAP_S


class KeyChanges(Struct, frozen=True, array_like=True, gc=False):
    """Block hashes that one pod has added and removed, for one region's schedulers. Removals apply last."""

    pod: str
    subscribers: str
    added: bytes
    removed: bytes
    on_host: bool = False  # Whether they are in host memory, and not GPU memory.


class Status(Message, tag="Status"):
    number: Id  # Rises by one, so that a gap shows that key changes were lost.
    load: Load
    changes: list[KeyChanges]


class Resync(Message, tag="Resync"):
    """Asks a pod for every key that it has announced."""


class AllKeys(Message, tag="AllKeys"):
    incarnation: Id
    keys: bytes
    host_keys: bytes = b""


class Follow(Message, tag="Follow"):
    """Asks another cell for digests, another region for summaries, or a pod for statuses, for a few seconds."""

    if_over: tuple[int, int] | None = None  # Only if they would show more decoders than that, or else pods.
    missed_s: Quantity = 0.0  # Since the last message that it has from there was sent.
    incarnation: Id = 0
    reads_tables: bool = True  # Release 0.4.0 sends a table only if this is set.
    wants_whole: bool = False  # It cannot build on the last `PodTable`.
    # The regions whose key changes it wants in digests: its own, and those that it sends summaries to. Or all.
    keys_for: tuple[str, ...] | None = None
    asked_s: float | None = None  # By its own clock.


class PodTable(Struct, frozen=True, array_like=True, gc=False):
    """Some pods' loads, as changes to those in the sender's last message. See `scheduler.cells.tables`."""

    names: list[str] | None  # None if they are the same.
    loads: list[Load]  # Of the pods that are new, or have changed in more than their rows show.
    rows: bytes  # One for each pod. See `pod_rows`.


class Holder(Struct, frozen=True, array_like=True, gc=False):
    pod: str
    incarnation: Id
    model_name: str


class Unshown(Struct, frozen=True, array_like=True):
    """What a summary says of the pods that it leaves out, in a region of several cells."""

    extent: tuple[Amount, Amount]  # The whole region's decoders, and its pods.
    rests: dict[
        str, tuple[Amount, Quantity]
    ]  # By model: how many open pods it leaves out, and their occupancy.
    holders: list[Holder]  # The pods that its key changes name, and that it has no load for.
    lost: list[str]  # In the last few seconds.


class Summary(Message, tag="Summary"):
    number: Id
    loads: list[Load]  # Empty. It only keeps the later fields in their places.
    changes: list[KeyChanges]
    links: list[LinkState]  # That region's outbound links.
    unshown: Unshown | None = None
    # Every pod that reports to the sender, and a few more of models that its cell lacks.
    table: PodTable | None = None
    decoders: Amount = 0  # In that.
    # By the follower's clock: its last `asked_s`, plus the time since that came. It was sent no earlier.
    sent_s: float | None = None


class PassedOnSummary(Message, tag="PassedOnSummary"):
    """From a cell's watcher to its other schedulers, so that a summary crosses its link once for them all."""

    sender: str
    summary: Summary
    age_s: Quantity = 0.0  # In place of its `sent_s`, which is by the watcher's clock.


class Ping(Message, tag="Ping"):
    """From one scheduler to another, to learn whether it can be reached, and whether it can serve."""


class Pong(Message, tag="Pong"):
    """The answer to a `Ping`."""

    models: tuple[str, ...] = (DEFAULT_MODEL,)  # Those that it has pods for.


class AskHealth(Message, tag="AskHealth"):
    """From a scheduler whose timers run late, or that has no room, to its neighbours."""


class TellHealth(Message, tag="TellHealth"):
    stalled_share: Quantity  # The share of the last few seconds by which its timers were late.
    has_room: bool = False  # Whether it has pods, keeps time, and has not lately refused for want of room.
