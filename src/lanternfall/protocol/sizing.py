"""The controller's messages: what pods and schedulers report to it, its prices, and its orders to the cloud."""

from typing import Literal

from msgspec import Struct, field

from lanternfall.config.fleet import Region
from lanternfall.config.pools import Market
from lanternfall.protocol.message import Amount, Id, Message, Quantity, Seconds

FRESH_S = 4.0  # A node whose last report is older counts as silent.
NOTICE_DRAIN_S = 30.0  # A pod takes new streams until this much of a preemption notice is left.
NOTICE_MIGRATIONS_S = 12.0  # With this much left, it migrates the streams that are still running.
_NOTICE_PREFILL_S = 6.0  # Enough to finish the prefills that it has taken, and to hand them on.

PodRole = Literal["prefill", "decode"]


def prefills_for_s(notice_s: float) -> float:
    """How long a pod goes on prefilling for its neighbours after a notice. Prefills leave nothing to migrate.

    Only a long notice is worth working through, since only that can cover its replacement's boot.
    """
    return notice_s - _NOTICE_PREFILL_S if notice_s > NOTICE_DRAIN_S else 0.0


class Usage(Message, tag="Usage"):
    """From each pod to its schedulers, each second. Totals run from the pod's start, so loss is harmless."""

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
    model: str = ""
    cell: Amount = 0  # Within its region.
    has_notice: bool = False  # Its cloud is taking it back, which the provider may not know.
    misses_notices: bool = False  # It was told to read its cloud's notices, and cannot.


class ModelUsage(Struct, frozen=True, array_like=True, gc=False):
    """The sum of `Usage` over one cell's pods of one model. Totals run from the scheduler's start."""

    prefill_pod_s: Quantity = 0.0
    decode_pod_s: Quantity = 0.0
    queued_pod_s: Quantity = 0.0
    held_pods: Quantity = 0.0  # The memory that its decode pods cannot evict.
    emptiest: tuple[str, ...] = ()  # A few pods, starting with the one that would be missed least.


class CellUsage(Struct, frozen=True, array_like=True, gc=False):
    """One scheduler's digest of the pods of one cell. Its size does not depend on how many they are."""

    region: str
    cell: Amount
    pods: Amount
    roster: Id  # The checksum of its `Roster`.
    models: dict[str, ModelUsage]
    noticed: tuple[str, ...] = ()  # The pods that say they are under notice.


class Standing(Struct, frozen=True, array_like=True, gc=False, order=True):
    """The part of a pod's `Usage` that seldom changes."""

    role: PodRole
    model: str
    draining: bool
    is_drained: bool  # It is draining, and has no jobs left.


class AskRoster(Message, tag="AskRoster"):
    """From a controller that has met a checksum which it does not know."""

    region: str
    cell: Amount


class Roster(Message, tag="Roster"):
    """The pods of one cell that report to the sender."""

    region: str
    cell: Amount
    checksum: Id
    groups: list[tuple[Standing, list[str]]]


class BoundDemand(Struct, frozen=True, array_like=True, gc=False):
    """A model's requests that only some pods can serve, or that find none. It is repeated for `WANTED_S`."""

    model: str
    regions: tuple[str, ...]  # With `model` and `memory_blocks`, this is a `Need`.
    offered: Amount  # Since the last report. Only those that are bound to regions are counted.
    memory_blocks: Amount = 0
    stalled_pods: Quantity = 0.0  # The pods that its accepted streams would fill, of those that find no room.
    age_s: Quantity = (
        0.0  # Since any was new, open or waiting. A controller that restarts learns it from this.
    )
    open_pods: Quantity = (
        0.0  # What its other streams would fill, with no prefix shared, if pods differ in memory.
    )
    due_s: Quantity = (
        0.0  # Until the first deadline that a new pod could still meet, of those that wait for one.
    )


class ModelDemand(Struct, frozen=True, array_like=True, gc=False):
    """One model's part of `Demand`."""

    offered: Amount = 0
    refused: Amount = 0
    late: Amount = 0
    unserved: Amount = 0  # The requests that are waiting now for the model to get a pod.
    # Of the work on the model's pods now, the prefill of tenants that flood. The counts leave their requests out.
    flood_share: Quantity = 0.0
    open_requests: Amount = 0  # They need a pod, however long ago they came.
    is_all_bound: bool = False  # `Demand.bound` has a narrower need for each that is new, open or waiting.


class Demand(Message, tag="Demand"):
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
    term: Id = 0  # The highest that it, or any of its pods, obeys.
    models: dict[str, ModelDemand] = field(default_factory=dict)
    cells: tuple[CellUsage, ...] = ()
    bound: tuple[BoundDemand, ...] = ()


class FlexLoad(Message, tag="FlexLoad"):
    """From a scheduler to every controller, each second in which it has deferred flex work running.

    Pods report that load with the rest, and no pod should be rented for it. `Demand` leaves its requests out.
    """

    pods: dict[str, Quantity]  # By the region in which it runs: how many pods it keeps busy.
    model: str = ""


class Prices(Message, tag="Prices"):
    """From the leading controller to every scheduler."""

    term: Id  # Of the leadership. Receivers ignore an older one.
    factors: dict[str, Quantity]  # By region: dollars and queue price of a lane, as a multiple of base spot.
    # From the latency debt: how many times its usual cost a second of delay has.
    delay_factor: Quantity = 1.0
    # What a lane second now costs, as a multiple of base spot. Delay, memory and forwarding are priced in those.
    unit_factor: Quantity = 1.0
    # Pods that should report to this scheduler, and are silent to the controller.
    unheard: tuple[str, ...] = ()
    deals: bool = False  # Whether a model that is asked for, and has no pod, will be given one.
    changing_in: tuple[
        str, ...
    ] = ()  # The regions in which it can be given one, though no pod there is heard.
    least_blocks: Amount = (
        0  # Of the smallest pool that the controller knows. It may have restarted for that one.
    )


class Drain(Message, tag="Drain"):
    """Take no new work, and migrate or finish what is running. Repeats are harmless.

    A preemption notice is a `Drain` from the cloud, with term 0, which every pod obeys.
    """

    term: Id
    within_s: Seconds
    then_role: Literal["prefill", "decode"] | None = None  # Serve again in this role, once drained.
    then_model: str = (
        ""  # It will be restarted with this model. A pod that already runs it ignores the order.
    )


class DrainPods(Message, tag="DrainPods"):
    """From the leading controller to a scheduler, which passes each order on. Controllers never dial pods."""

    orders: dict[str, Drain]


CLOUD_NODE = "world"  # The node that answers for the emulated cloud.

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
    model: str = ""  # Empty for the fleet's default model.


class Instance(Struct, frozen=True, array_like=True, gc=False):
    order: LaunchOrder
    state: Literal["booting", "running", "noticed"]  # "noticed": the cloud will soon take it back.


class Quote(Struct, frozen=True, array_like=True, gc=False):
    """One region's dollars for a pod and hour. Unchecked: a price feed may say anything."""

    spot_usd_per_hour: float  # Both are the market's lowest, or 0 if no pool is rented in it.
    on_demand_usd_per_hour: float
    pools: dict[str, float] = {}  # If the region lists any.

    @classmethod
    def of(cls, region: Region, prices: dict[str, float]) -> "Quote":
        def lowest(market: Market) -> float:
            return min(
                [prices[n] for n, pool in region.pool_named.items() if pool.market == market], default=0.0
            )

        return cls(lowest("spot"), lowest("on-demand"), prices if region.pools else {})

    @property
    def by_pool(self) -> dict[str, float]:
        return self.pools or {"spot": self.spot_usd_per_hour, "on-demand": self.on_demand_usd_per_hour}


class AskListing(Message, tag="AskListing"):
    term: Id
    number: Id
    epoch: Id = 0  # These two are from the last `ListingPage` that the sender has read.
    revision: Id = 0


class Launch(Message, tag="Launch"):
    term: Id
    order: LaunchOrder


class Terminate(Message, tag="Terminate"):
    term: Id
    name: str


class ChangeModel(Message, tag="ChangeModel"):
    """Restarts a drained pod with another model, if it still has the old one. It is listed as booting meanwhile."""

    term: Id
    name: str
    old: str
    new: str


class Listing(Struct, frozen=True):
    number: Id  # Rises with each listing that is asked for.
    term: Id  # The highest that the cloud has seen.
    instances: list[Instance]
    endings: dict[str, Ending]  # By name: pods that lately ended, and orders that were lately refused.
    quotes: dict[str, Quote]  # By region.
    account: Id = 0  # A new account's pods are unrelated to earlier ones, whatever their names.
    troubles: tuple[str, ...] = ()  # Problems to show to an operator.
    unseen: tuple[str, ...] = ()  # Regions for which `instances` may be missing or out of date.
    notices: dict[str, float] = {}  # By pod: the seconds that it has left, if the cloud has not told it so.
    stopping: tuple[LaunchOrder, ...] = ()  # Machines that are no longer listed, but still hold their quota.


class ListingPage(Message, tag="ListingPage"):
    """The emulated cloud's answer to `AskListing`: a bounded part of what has changed since the revision given."""

    changes: Listing  # Only the instances and endings that changed.
    epoch: Id  # Revisions of different epochs are unrelated, so the reader of a new one starts from nothing.
    revision: Id  # The last that this page covers.
    is_last: bool
