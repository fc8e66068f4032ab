"""The control plane's messages: link credits, pods' status reports, the controller's prices, and cloud orders.

No request's correctness depends on any of these. A status report is a hint that is stale by the time it is read,
and an offer checks it. Pods report to their own region's schedulers, and a scheduler hears of another region from
one scheduler there. Serving carries on without the controller.

KV cache crosses a link only with credits from that link's gate:

pod ─ LinkAsk ─▶ gate ─ LinkGrant or LinkRefusal ─▶ pod
pod ─ CreditAsk ─▶ gate ─ SendCredit ─▶ pod ═ RemoteBlocks ═▶ remote pod ─ Ack ─▶ gate   (until `LinkDone`)
gate ═ Probe ═▶ remote gate ─ ProbeAck ─▶ gate                                           (while no KV cache flows)
"""

from typing import Annotated, Literal

from msgspec import Meta, Struct, field

from lanternfall.protocol.messages import Amount, Bulk, Id, Message, Quantity, Seconds
from lanternfall.protocol.request import EngineModel

# Links.

# A send credit may be spent only this long after it was *asked* for, by the sender's own clock. So a sender that
# was paused cannot wake and spend old send credits, and no two clocks need agree.
CREDIT_VALID_S = 0.2
MAX_BACKLOG_S = 15.0  # However distant its deadline, no transfer is promised a later arrival than this.
URGENT_S = 2.0


class LinkAsk(Message):
    transfer: Id  # Unique for its sender.
    to_region: str
    size_bytes: Amount
    ready_in_s: Seconds  # When the first byte will exist.
    within_s: Seconds  # The last byte is useless if it arrives later.


class LinkGrant(Message):
    transfer: Id
    arrives_in_s: Seconds


class LinkRefusal(Message):
    """Refuses an ask, revokes a grant, or answers a `CreditAsk` for a transfer that the gate does not know."""

    transfer: Id


class CreditAsk(Message, tag="SliceAsk"):
    """Sent again, with the next number, if no send credit comes within `CREDIT_VALID_S`."""

    transfer: Id
    number: Id
    ready_bytes: Amount  # What could be sent now.
    sent_bytes: Amount  # So far. Less than the gate has granted, if a send credit expired.


class SendCredit(Message, tag="Slice"):
    transfer: Id
    number: Id
    size_bytes: Amount


class Ack(Message, tag="Receipt"):
    """From the pod that received a send credit's bytes, to the gate that granted it."""

    sender: str
    transfer: Id
    number: Id
    size_bytes: Amount
    at_s: float  # On the receiver's clock: only differences between one receiver's acks mean anything.


class LinkDone(Message):
    """From the gate: all has arrived. From the sender: it needs the link no more."""

    transfer: Id


class Probe(Bulk):
    """Filler, sent to any gate of the remote region to see how long the link takes to carry it."""

    number: Id


class ProbeAck(Message, tag="ProbeReceipt"):
    number: Id


class LinkState(Struct, frozen=True, array_like=True, gc=False):
    to_region: str
    capacity_bytes_per_s: Quantity  # As measured, and never above the reserved share. 0 if cut off.
    leased_bytes_per_s: Quantity  # The rate at which the gate would pace KV cache now.
    backlog_s: Quantity  # How long a transfer granted now would wait for its first send credit.
    used_bytes_per_s: Quantity
    urgent_backlog_s: Quantity = 0.0  # The same wait, for a transfer that is due within `URGENT_S`.


class LinkReport(Message):
    """From the gate that owns a region's outbound links, to its schedulers and pods, a few times a second."""

    links: list[LinkState]


# Status reports, and what schedulers tell each other.

MAX_SLACK_S = 100.0
STATUS_INTERVAL_S = 0.2
# A pod reports at least this often. The extra time lets it share a write with its frames.
MAX_STATUS_GAP_S = 0.21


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
    model: EngineModel | None = None  # A real engine's, once it has shown it.
    # Set by a scheduler of its region: it has only just woken from a long stall, and may be about to stall again.
    is_waking: bool = False
    # One of its replies needs quicker steps than it would keep beside other tenants' work.
    is_hurried: bool = False
    is_recovering: bool = False  # Recoveries share its decode steps, and may make them much longer.


class KeyChanges(Struct, frozen=True, array_like=True, gc=False):
    """Block hashes that one pod has added and removed, for one region's schedulers. Removals apply last."""

    pod: str
    subscribers: str
    added: bytes
    removed: bytes
    on_host: bool = False  # Whether they are in host memory, and not GPU memory.


class Status(Message):
    number: Id  # Rises by one, so that a gap shows that key changes were lost.
    load: Load
    changes: list[KeyChanges]


class Resync(Message):
    """Asks a pod for every key that it has announced."""


class AllKeys(Message):
    incarnation: Id
    keys: bytes
    host_keys: bytes = b""


class Follow(Message):
    """Asks a scheduler of another region for summaries, for the next few seconds."""

    if_over: tuple[int, int] | None = None  # Only if they would show more decoders than that, or else pods.


class Summary(Message):
    number: Id
    loads: list[Load]  # Every pod of that region that is reporting.
    changes: list[KeyChanges]
    links: list[LinkState]  # That region's outbound links.


class TenantUsage(Message):
    """From each scheduler to every other, each second, in a fleet of several tenants."""

    prefill_s: dict[str, Quantity]  # Lane time granted since the last report, to each tenant that has asked.
    decode_lanes: dict[str, Quantity]  # What its running streams need, by the cost model.
    short_prefill_s: dict[str, Quantity]  # The part of `prefill_s` that went to short prefills.
    # The part that went to resumes, which counts as short too.
    resumed_prefill_s: dict[str, Quantity] = field(default_factory=dict)
    held_back: tuple[str, ...] = ()  # The tenants of resumes that have had to give way to other work.


class Ping(Message):
    """From one scheduler to another, to learn whether it can be reached, and whether it can serve."""


class Pong(Message):
    """The answer to a `Ping`."""

    has_pods: bool = True


class AskHealth(Message):
    """From a scheduler whose timers run late, to its neighbours."""


class TellHealth(Message):
    stalled_share: Quantity  # The share of the last few seconds by which its timers were late.


# The controller.

FRESH_S = 4.0  # A node whose last report is older counts as silent.
NOTICE_DRAIN_S = 30.0  # A pod takes new streams until this much of a preemption notice is left.
NOTICE_MIGRATIONS_S = 12.0  # With this much left, it migrates the streams that are still running.
_NOTICE_PREFILL_S = 6.0  # Enough to finish the prefills that it has taken, and to hand them on.


def prefills_for_s(notice_s: float) -> float:
    """How long a pod goes on prefilling for its neighbours after a notice. Prefills leave nothing to migrate.

    Only a long notice is worth working through, since only that can cover its replacement's boot.
    """
    return notice_s - _NOTICE_PREFILL_S if notice_s > NOTICE_DRAIN_S else 0.0


class Usage(Message):
    """From each pod to every controller, each second. Totals run from the pod's start, so loss is harmless."""

    incarnation: Id
    role: Literal["prefill", "decode"]
    draining: bool
    uptime_s: Quantity
    prefill_lane_s: Quantity  # Total lane time spent on prefill.
    decode_lane_s: Quantity  # Total lane time that decode needed, were its lanes packed full.
    queued_s: Quantity  # Prefill work waiting now, in lane seconds.
    jobs: Amount  # Streams, prefills and transfers now. A draining pod with none can be ended.
    held_fraction: Quantity  # Of memory, pinned or reserved now.
    cached_fraction: Quantity  # Of memory, evictable now.
    term: Id = 0  # It ignores a leader with a lower one.


class Demand(Message):
    """From each scheduler to every controller, each second. Totals run from the scheduler's start."""

    incarnation: Id
    uptime_s: Quantity
    offered: Amount
    refused: Amount
    late: Amount  # Accepted, but missed the TTFT SLO.
    forwarded: Amount  # Placed in another region.
    prompt_tokens: Amount  # The token counts and `first_token_s` cover only accepted requests.
    cached_tokens: Amount
    output_tokens: Amount
    first_token_s: Quantity  # The sum of their TTFTs.
    ejected: tuple[str, ...] = ()  # The pods of its own region that it gives no work now.
    waiting_s: Quantity = 0.0  # The cold prefill, in lane seconds, of the requests waiting for admission.
    # For each pod in the last `Prices.unheard`: whether it is seen to serve. None if the sender watches no pods.
    hears: dict[str, bool] | None = None
    term: Id = 0  # As in `Usage`.


class FlexLoad(Message):
    """From a scheduler to every controller, each second in which it has deferred flex work running.

    Pods report that load with the rest, and no pod should be rented for it. `Demand` leaves its requests out.
    """

    pods: dict[str, Quantity]  # By the region in which it runs: how many pods it keeps busy.


class Prices(Message):
    """From the leading controller to every scheduler."""

    term: Id  # Of the leadership. Receivers ignore an older one.
    factors: dict[str, Quantity]  # By region: dollars and queue price of a lane, as a multiple of base spot.
    # From the latency debt: how many times its usual cost a second of delay has.
    delay_factor: Quantity = 1.0
    # What a lane second now costs, as a multiple of base spot. Delay, memory and forwarding are priced in those.
    unit_factor: Quantity = 1.0
    # Pods that should report to this scheduler, and are silent to the controller.
    unheard: tuple[str, ...] = ()


class Drain(Message):
    """Take no new work, and migrate or finish what is running. Repeats are harmless.

    A preemption notice is a `Drain` from the cloud, with term 0, which every pod obeys.
    """

    term: Id
    within_s: Seconds
    then_role: Literal["prefill", "decode"] | None = None  # Serve again in this role, once drained.


# The cloud.

CLOUD_NODE = "world"  # The node that answers for the emulated cloud.

PodRole = Literal["prefill", "decode"]
Ending = Literal["ended", "preempted", "stock-out", "quota", "boot-failure"]


class LaunchOrder(Struct, frozen=True, array_like=True, gc=False):
    """A pod to rent. Its name is the launch's id: a name is launched once, however often it is ordered.

    Orders get no reply. Their outcome shows in the next `Listing`, which is the only truth about what is rented.
    Every message to the cloud carries the leader's term, and the cloud ignores orders from a term older than any
    it has seen.
    """

    name: str
    region: str
    role: PodRole
    spot: bool


class Instance(Struct, frozen=True, array_like=True, gc=False):
    order: LaunchOrder
    state: Literal["booting", "running", "noticed"]  # "noticed": the cloud will soon take it back.
    age_s: Quantity


class Quote(Struct, frozen=True, array_like=True, gc=False):
    """For one pod of the region's decode profile. Unchecked: a price feed may say anything."""

    spot_usd_per_hour: float
    on_demand_usd_per_hour: float


class AskListing(Message):
    term: Id
    number: Id


class Launch(Message):
    term: Id
    order: LaunchOrder


class Terminate(Message):
    term: Id
    name: str


class Listing(Message):
    number: Id  # That of the `AskListing` which this answers.
    term: Id  # The highest that the cloud has seen.
    instances: list[Instance]
    endings: dict[str, Ending]  # By name: pods that lately ended, and orders that were lately refused.
    quotes: dict[str, Quote]  # By region.
    account: Id = 0  # A new account's pods are unrelated to earlier ones, whatever their names.
    troubles: tuple[str, ...] = ()  # Problems to show to an operator.
    unseen: tuple[str, ...] = ()  # Regions for which `instances` may be missing or out of date.


class AskSettings(Message):
    """To a few peers, in case the asker is cut off from the store, or the store has gone back."""

    serial: Id  # Of the newest tenants and objectives that it has seen.
    checksum: Id = 0  # Of those that it has a part of,
    offset: Id = 0  # and how much.


class TellSettings(Message):
    """A piece of newer ones, as they were published. The whole might be more than a link lets through at once."""

    piece: bytes
    checksum: Id
    offset: Id
    size_bytes: Id


class Reading(Struct, frozen=True):
    """An emulated link, as only its emulator knows it. All bytes are charged bytes."""

    source: str
    target: str
    gbps: float
    cut: bool
    carried_bytes: int
    egress_usd: float
    queued_bytes: int
    peak_bytes_per_s: int
    violations: int
    blurred_bytes: int  # Checked only against a stretch longer than a second, since the emulator had stalled.


def all_kinds(base: type[Message] = Message) -> list[type[Message]]:
    """Every concrete kind, for building a decoder."""
    return [kind for child in base.__subclasses__() for kind in all_kinds(child) or [child]]
