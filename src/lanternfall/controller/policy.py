"""The interface of a sizing policy, and the state that the leader stores for it.

A sizer only names a pod count for each pool. Checking its inputs, bounding its answer, choosing roles and
carrying it all out safely are the controller's work, and the same for every sizer.

Load is counted in *pods*: 1.0 keeps every lane of one pod busy. Where a region's pools differ in speed, that is
its mean pod.
"""

import math
from typing import NamedTuple, Protocol, TypeVar

import msgspec
from msgspec import Struct, field
from msgspec.structs import replace

from lanternfall.config.fleet import Fleet, Region
from lanternfall.config.pools import Market, Pool
from lanternfall.protocol.sizing import LaunchOrder, PodRole, Prices

Memory = TypeVar("Memory", bound=Struct)

NO_PRICES = Prices(0, {})
_FULL = 0.9


class Traffic(Struct, frozen=True):
    """One region over the last slot. Requests count where they arrived, load where it ran.

    Flex work that is deferred to idle pods is left out, so that no sizer rents pods for it.
    """

    offered_per_s: float = 0.0
    refused_per_s: float = 0.0
    late_per_s: float = 0.0
    load_pods: float = 0.0
    decode_load_pods: float = 0.0  # The part that only decode pods can carry.
    waiting_pod_s: float = 0.0  # Prefill work in queues now, at pods or at admission.
    forwarded_per_s: float = 0.0  # Placed in another region.
    prompt_tokens_per_s: float = 0.0  # Both token rates count only accepted requests.
    cached_tokens_per_s: float = 0.0

    @property
    def missed_per_s(self) -> float:
        return self.refused_per_s + self.late_per_s

    def in_pods_of(self, size: float) -> "Traffic":
        return replace(
            self,
            load_pods=self.load_pods / size,
            decode_load_pods=self.decode_load_pods / size,
            waiting_pod_s=self.waiting_pod_s / size,
        )


class Size(Struct, frozen=True):
    spot: int
    on_demand: int = 0
    reserved: int = 0

    @property
    def pods(self) -> int:
        return self.spot + self.on_demand + self.reserved


class Supply(Struct, frozen=True):
    """One of a region's pools. The counts are as in `RegionObservation`."""

    market: Market
    usd_per_hour: float
    rented: int = 0
    booting: int = 0
    unhealthy: int = 0
    room: int = 0  # The most that may be ordered now. It is below 0 once its quota has been lowered.
    in_stock: bool = True
    size: float = 1.0  # What one of its pods can do, in the region's mean pods.
    billed: int = 0  # With those that are leaving, and all of a reserved pool.

    @property
    def usd_for_work(self) -> float:
        return self.usd_per_hour / self.size


class RegionObservation(Struct, frozen=True):
    traffic: Traffic
    rented: Size  # Ordered, booting or serving; not those on their way out.
    booting: Size  # The part of `rented` that does not serve yet.
    preempted_pods: int  # Since the last observation.
    spot_usd_per_hour: float  # These three sum up `supplies` for an operator.
    on_demand_usd_per_hour: float
    spot_in_stock: bool
    noticed_pods: int = 0  # Not in `rented`, since the cloud is taking them back, but still taking work.
    # The most that may be ordered now. Pods on their way out still count against the quota.
    room_pods: int = 0
    unhealthy_pods: int = 0  # In `rented`, but ejected, silent or failed, and so not capacity.
    supplies: dict[str, Supply] = {}  # By pool.
    pod_size: float = 1.0  # Its mean pod, in pods of its decode profile.

    @property
    def lowest_usd_per_hour(self) -> float:
        """For a mean pod's work. It is infinite if the region rents nothing."""
        prices = [each.usd_for_work for each in self.supplies.values() if each.market != "reserved"]
        return min(prices, default=math.inf)

    @property
    def usd_per_hour(self) -> float:
        return sum([each.billed * each.usd_per_hour for each in self.supplies.values()])

    @property
    def choices(self) -> list[str]:
        """The rented pools that are in stock: spot first, and then by dollars for the work done."""
        pools = self.supplies
        names = [name for name, each in pools.items() if each.market != "reserved" and each.in_stock]
        return sorted(names, key=lambda name: (pools[name].market != "spot", pools[name].usd_for_work))

    @property
    def serving_pods(self) -> int:
        return self.rented.pods - self.booting.pods - self.unhealthy_pods + self.noticed_pods


class PoolObservation(Struct, frozen=True):
    """One model's pods in one region."""

    pods: int  # Ordered, booting or serving.
    serving_pods: int
    demand_pods: float  # Their load, and their part of what the model's refused requests would have added.


class BoundWork(Struct, frozen=True):
    """The work that may run only in some regions, or in a part of them."""

    inside: list[float]  # 1 for each of those regions, and else 0.
    share: float  # Of all work.


class PoolsNeeded(NamedTuple):
    """A constraint on every plan: between them, those pools must have that many sound pods."""

    pools: frozenset[tuple[str, str]]  # By region and name.
    pods: int


class Source(NamedTuple):
    """A pool, as a place to rent one more pod."""

    region: Region
    pool: Pool
    usd_for_work: float
    room: int
    in_stock: bool
    failed_s: float  # When an order last failed, unless a pod has booted since. Otherwise minus infinity.
    awaits_stop: bool  # It will have room once a machine has been stopped.

    @property
    def key(self) -> tuple[str, str]:
        return self.region.name, self.pool.name

    @property
    def is_sound(self) -> bool:
        return self.failed_s == -math.inf


class Observation(Struct, frozen=True):
    elapsed_s: float  # Since the last observation: a slot, or less if pods were lost meanwhile.
    regions: dict[str, RegionObservation]
    # By model, and then by region.
    pools: dict[str, dict[str, PoolObservation]] = field(default_factory=dict)
    fewest_decode_pods: int = 0  # For every model that is wanted to have enough of its own.
    bound: tuple[BoundWork, ...] = ()
    needed: tuple[PoolsNeeded, ...] = ()

    @property
    def offered_per_s(self) -> float:
        return sum(region.traffic.offered_per_s for region in self.regions.values())

    @property
    def decode_share(self) -> float:
        """Decode's share of all load."""
        load_pods = sum(region.traffic.load_pods for region in self.regions.values())
        return sum(r.traffic.decode_load_pods for r in self.regions.values()) / max(load_pods, 1e-9)

    @property
    def has_a_full_model(self) -> bool:
        """Whether one of several models has filled its own pods, so that it misses however idle the fleet is."""
        return len(self.pools) > 1 and any(
            sum(pool.demand_pods - _FULL * pool.serving_pods for pool in pools.values()) > 0
            for pools in self.pools.values()
        )

    @property
    def miss_share(self) -> float:
        missed_per_s = sum(region.traffic.missed_per_s for region in self.regions.values())
        return missed_per_s / self.offered_per_s if self.offered_per_s else 0.0


class SizingPlan(Struct, frozen=True):
    sizes: dict[str, dict[str, int]]  # By region and pool.
    prices: Prices = field(default_factory=lambda: NO_PRICES)  # The controller fills in the term.
    gauges: dict[str, float] = field(default_factory=dict)  # The sizer's own figures, for the operator.
    # By model and region, from a sizer that rents for each model by itself. No pod then changes model.
    pools: dict[str, dict[str, int]] | None = None
    is_fixed: bool = False  # No pod is rented beyond `sizes`, even for a need that lacks one.


class Sizer(Protocol):
    def decide(self, observation: Observation, memory: bytes) -> tuple[SizingPlan, bytes]:
        """A pure function. `memory` is what it last returned, under any leader, or empty."""


def lane_factor(fleet: Fleet, region: str, usd_per_pod_hour: float) -> float:
    """The factor that makes the planner see that price there, in place of the fleet file's."""
    listed_usd_per_hour = fleet.profile_of(region, "decode").spot_usd_per_hour
    return usd_per_pod_hour / (listed_usd_per_hour * fleet.region_named[region].spot_price_factor)


def recall(memory: bytes, kind: type[Memory]) -> Memory:
    """Decodes a sizer's stored memory. It is blank if there is none, or if another sizer or version left it."""
    try:
        return msgspec.json.decode(memory, type=kind)
    except msgspec.DecodeError:
        return kind()


class Fixed:
    """The sizer that does not size: each pool keeps the pods that it started with."""

    def __init__(self, fleet: Fleet) -> None:
        # Pods that are paid for anyway are equally cheap everywhere, so the plan steers no traffic.
        sizes = {each.name: {n: pool.pods for n, pool in each.pool_named.items()} for each in fleet.regions}
        self._plan = SizingPlan(sizes, is_fixed=True)

    def decide(self, observation: Observation, memory: bytes) -> tuple[SizingPlan, bytes]:
        return self._plan, b""


STATE_KEY = "controller.state"
LEASE_KEY = "controller.lease"
KEPT_DECISIONS = 40


class Decision(Struct, frozen=True):
    slot: int
    actions: list[str]
    doubts: list[str]  # Inputs that were rejected.


class Snapshot(Struct, frozen=True):
    """For the operator. Its size depends only on the number of regions and pools."""

    leader: str = ""
    regions: dict[str, RegionObservation] = field(default_factory=dict)
    gauges: dict[str, float] = field(default_factory=dict)
    decisions: tuple[Decision, ...] = ()  # Those that changed something, oldest first.


class Intents(Struct, frozen=True):
    launch: tuple[LaunchOrder, ...] = ()
    retire: tuple[str, ...] = ()  # Drain, then end.
    turn: dict[str, PodRole] = field(default_factory=dict)  # Drain, then serve in this role.
    next_serial: int = 0  # For pod names, which are never used twice.
    change: dict[str, str] = field(default_factory=dict)  # Drain, then restart with this model.


class State(Struct, frozen=True):
    """What the leader keeps in the store: what it means to do, and what it lately decided.

    An intent is written before it is acted on, and every action is harmless to repeat. So a new leader simply
    carries out whatever it finds here. What is *rented* is not kept at all: the provider's listing says that.
    """

    term: int = 0
    slot: int = 0
    intents: Intents = field(default_factory=Intents)
    sizer_memory: bytes = b""
    prices: Prices = field(default_factory=lambda: NO_PRICES)
    snapshot: Snapshot = field(default_factory=Snapshot)
    account: int = 0  # The provider's account, to which all of this refers.
