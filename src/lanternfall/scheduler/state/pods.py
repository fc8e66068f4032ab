"""What one scheduler believes about the fleet: each pod's load, the prefix index, and each region's decode pool.

All of it comes from pods' reports, so it is always a little stale. That is safe, because a pod checks every offer
against its own state. A wrong belief costs a declined offer, and never overbooks a pod.

A lane's price is its dollars, times the controller's factor, times a congestion term. Most of that term comes
from the region's smoothed occupancy, which is what a lane second is worth there; the rest from the pod's own
queue, which spreads work inside the region.
"""

from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from enum import Enum, auto
from functools import partial
from itertools import pairwise
from operator import attrgetter
from statistics import median_low

from msgspec.structs import replace

from lanternfall.config.cost_model import MAX_CONTEXT_TOKENS, Profile
from lanternfall.config.fleet import Fleet, Region
from lanternfall.config.objectives import Objectives, pays_to_split
from lanternfall.config.pools import KvKind
from lanternfall.protocol.control import Load
from lanternfall.protocol.links import LinkState
from lanternfall.protocol.pod_rows import unpack_row
from lanternfall.protocol.serving import DeclineReason, Urgency
from lanternfall.protocol.sizing import Prices
from lanternfall.protocol.tokens import BLOCK_TOKENS
from lanternfall.scheduler.routing.backpressure import RegionBackpressure
from lanternfall.scheduler.state.decode_pool import FULL_MEMORY, CurrentRole, Split
from lanternfall.scheduler.state.models import ServedModels
from lanternfall.scheduler.state.prefix_index import PodNumbers, PrefixIndex
from lanternfall.scheduler.state.timing import RACK, SERVER, RackTiming

_ROLES = {role.value: role for role in CurrentRole}
_FREE_OCCUPANCY = 0.55  # Below this nobody waits, so there is nothing to price.
_FREE_REGION_OCCUPANCY = 0.7  # Higher, or noise alone would send requests to another region.
_POD_SLOPE = 0.7  # With a steeper slope, a pod's brief queue would outweigh the prefix that it holds.
_SMOOTHING = 0.12
_DIALLING_ROUND_TRIPS = 6  # One connection for the offer, and then another for its answer.
_MAX_FABRIC_FILL = 0.8
_CRAWLING_STEP_S, _CRAWLING_TPOTS = 1.0, 10
# Of a context. The rest is likely to be a prefix that the pod holds for other streams.
_OWN_MEMORY_SHARE = 0.75
_MIN_PREFILL_SERVERS = 4  # With fewer, long prompts need the standby and the decode pool too.
_USUAL_DECODE_SHARE = 0.5  # Of all work.
_KEYS_PER_BLOCK = 0.6  # Index keys for each of a region's blocks, including those heard from other regions.


class Knowledge(Enum):
    """How a scheduler knows of a pod."""

    REPORTS = auto()  # It reports here.
    DIGEST = auto()  # It reports to another cell of this region.
    SUMMARY = auto()  # Another region's summary shows it.
    HEARSAY = auto()  # It is in another region, whose summary leaves its load out.


@dataclass(slots=True, eq=False)
class RegionState:
    spec: Region
    rtt_s: float  # From this scheduler.
    is_local: bool = False
    pods: list["PodState"] = field(default_factory=list)  # The working set's that are answering and open.
    size: int = 0  # How many are, in all of its cells.
    cells: int = 1
    working_set: list["PodState"] = field(default_factory=list)  # Even those that are closed or down.
    decoders: list["PodState"] = field(default_factory=list)
    light_pods: list["PodState"] = field(default_factory=list)  # The least occupied third.
    light_decoders: list["PodState"] = field(default_factory=list)
    hurried: list["PodState"] = field(default_factory=list)  # As in `Load`, unless most decoders are.
    decode_pool: list["PodState"] = field(default_factory=list)
    next_decoders: list["PodState"] = field(default_factory=list)  # Racks, and then the servers on standby.
    split: Split = field(default_factory=Split)  # That of its commonest kind of KV cache.
    splits: dict[KvKind, Split] = field(default_factory=dict)  # Each kind's, if it lists pools.
    has_prefill_pool: bool = False  # Whether enough servers only prefill for long prompts to be left to them.
    servers_fill: float = 0.0  # How much of its decoders the servers' streams hold, by time or by memory.
    occupancy: float = 0.0
    near_occupancy: float = 0.0  # That of its working set alone, and not smoothed.
    idle: float = 1.0  # The share of its lanes with nothing to do.
    prefill_idle: float = 1.0  # The share of its servers with no stream that have nothing to do.
    congestion: float = 1.0
    price_factor: float = 1.0  # From the controller.
    usd_per_lane_s: float = 0.0  # A typical pod's price here, all factors included.
    links: dict[str, LinkState] = field(default_factory=dict)  # Outbound.
    links_heard_s: float = float("-inf")
    backpressure: RegionBackpressure = field(default_factory=RegionBackpressure)
    stall_s: float = 0.0  # How long its pods stand still at a time, while most of them keep doing so.
    # The lists and prices above are redrawn only when they are needed. See `FleetState.rank`.
    redraw: Callable[[], None] | None = None
    unranked_ticks: int = 0
    has_news: bool = False  # A pod has come, opened or closed since they were drawn.

    def freshen(self) -> None:
        if redraw := self.redraw:
            self.redraw = None
            redraw()

    @property
    def is_starved(self) -> bool:
        """Whether its pods are short of something that they share, such as CPU. One alone judges for itself."""
        return self.stall_s > 0 and len(self.pods) > 1


@dataclass(slots=True, eq=False)
class PodState:
    name: str
    # Its even number in the prefix index. The next stands for its host memory. A new incarnation gets a new one.
    number: int
    region: RegionState
    load: Load
    heard_s: float
    objectives: Objectives
    status_number: int = 0
    resynced_s: float = float("-inf")
    up: bool = True
    knowledge: Knowledge = Knowledge.REPORTS
    unread: tuple[Load, bytes, int] | None = None  # A newer load, as `unpack_row` takes it.
    is_far: bool = (
        False  # It is in this region, but outside the cells in which this scheduler's streams decode.
    )
    has_answered: bool = False  # Once it has answered an offer of ours, there are connections both ways.
    answered_s: float = float("-inf")  # When it last answered this scheduler itself.
    probed_s: float = float("-inf")
    offered_s: float = float("-inf")
    excused_s: float = float("-inf")  # When it was last told to report through the cell's watcher.
    asked_s: float = float("-inf")  # And when it was last told not to.
    is_deaf: bool = False  # It reports, but what this scheduler sends does not reach it.
    load_for_others: Load | None = None  # While it is deaf, since other schedulers may reach it all the same.
    # By name: the pods that it is not paired with until then, and for how long that was, since an offer was lost.
    cuts: dict[str, tuple[float, float]] = field(default_factory=dict)
    partner: "PodState | None" = None  # Where its requests decode by preference, so that they share prefixes.
    adapters: Collection[str] = ()  # Those that it had when it was last open, even before a restart.
    profile: Profile = field(init=False)
    decode_room_s: float = field(init=False)  # Of one lane, with no slowdown.
    kv_kind: KvKind = field(init=False)
    size: float = 1.0  # As `Fleet.size_of` gives it.
    base_usd_per_lane_s: float = 0.0
    is_server: bool = (
        False  # It has one lane and can hand KV cache on, so its region gives it one job at a time.
    )
    timing: RackTiming = RACK
    current_role: CurrentRole = CurrentRole.BOTH

    # These start from the last report, and rise with what this scheduler has sent there since.
    occupancy: float = 0.0
    wait_s: float = 0.0
    slack_s: float = 0.0
    decode_fill: float = 0.0

    @property
    def usable(self) -> bool:
        return self.up and self.load.open

    @property
    def is_too_slow(self) -> bool:
        """Whether even a stream alone would fall behind there, as the pod itself judges it."""
        slowdown = self.load.slowdown
        return slowdown > 1.5 and slowdown * self.profile.step_s(0, 0) > self.objectives.step_target_s

    @property
    def is_crawling(self) -> bool:
        step_s = self.load.slowdown * self.profile.step_s(0, 0)
        return self.is_too_slow and step_s > max(_CRAWLING_STEP_S, _CRAWLING_TPOTS * self.objectives.tpot_s)

    def is_cut_from(self, other: "PodState", now_s: float) -> bool:
        return other.name in self.cuts and now_s < self.cuts[other.name][0]

    def has_room(self, context_tokens: int) -> bool:
        """Whether a stream of that length fits. A long one needs more than most servers in a pool have left."""
        load = self.load
        memory_fill = (
            load.memory_fill
            + context_tokens * self.profile.kv_bytes_per_token / self.profile.memory_bytes * _OWN_MEMORY_SHARE
        )
        decode_fill = self.decode_fill + self.share_for(context_tokens)
        return decode_fill <= 1 and memory_fill < FULL_MEMORY and load.fabric_fill < _MAX_FABRIC_FILL

    @property
    def pressure(self) -> float:
        """What it adds to its region's mean occupancy."""
        timing = self.timing
        return min(self.occupancy, timing.max_occupancy) + timing.turned_away_pressure * self.load.turned_away

    @property
    def prefill_usd_per_s(self) -> float:
        own = _POD_SLOPE * max(self.occupancy - _FREE_OCCUPANCY, -0.1 * (_FREE_OCCUPANCY - self.occupancy))
        return self.base_usd_per_lane_s * (self.region.congestion + own)

    @property
    def decode_usd_per_s(self) -> float:
        fill = max(self.decode_fill, self.load.memory_fill)
        crowding = self.timing.crowding_slope * max(fill - 0.85, 0.0)
        return self.base_usd_per_lane_s * (self.region.congestion + fill + crowding)

    @property
    def urgent_wait_s(self) -> float:
        """The wait of a prefill that is due within `URGENT_S`. It overtakes all that can wait longer."""
        return self.wait_s - self.load.deferrable_s * self.load.slowdown / max(self.load.prefill_lanes, 1)

    @property
    def prefill_stretch(self) -> float:
        """How many times longer than on an idle lane a prefill takes there."""
        if self.load.prefill_lanes:
            return self.load.slowdown
        room_s = self.objectives.decode_room_s(self.profile)
        spare_s = max((1 - self.decode_fill) * room_s, 0.002)
        return self.objectives.step_target_s / (spare_s + self.load.lent_s)

    def note_decline(self, decline_reason: DeclineReason) -> None:
        """It declined, so until its next report it is fuller than it said."""
        if decline_reason is DeclineReason.PREFILL:
            self.slack_s = 0.0
            self.occupancy, self.wait_s = max(self.occupancy, 1.0) + 0.1, self.wait_s + 0.05
        elif decline_reason in (DeclineReason.DECODE, DeclineReason.MEMORY):
            self.decode_fill = max(self.decode_fill, self.timing.declined_fill)

    def add_stream(self, context_tokens: int) -> None:
        self.decode_fill += self.share_for(context_tokens)

    def share_for(self, context_tokens: int) -> float:
        """How much of the pod it takes to decode a stream of that length."""
        return self.profile.decode_load_s(1, context_tokens) / self.decode_room_s / self.profile.lanes


@dataclass(frozen=True, slots=True)
class RestOfRegion:
    """A model's open pods that are outside a region's working set."""

    size: int
    occupancy: float
    drawn: Sequence[PodState] = ()  # A few that have room, with their roles set.


class ClusterState:
    """The pods of one model. `fleet` is as `Fleet.for_model` gives it."""

    def __init__(
        self,
        fleet: Fleet,
        local: str,
        prefix_index: PrefixIndex | None = None,
        numbers: PodNumbers | None = None,
    ) -> None:
        """Models can share a prefix index and its numbers, since no two have a block hash in common."""
        self.fleet = fleet
        self.regions = {
            spec.name: RegionState(
                spec, fleet.rtt_s(local, spec.name), spec.name == local, cells=fleet.cells_in(spec.name)
            )
            for spec in fleet.regions
        }
        self.local = self.regions[local]
        self.pods: dict[str, PodState] = {}
        self.by_number: dict[int, PodState] = {}
        self.waking: set[str] = set()  # As in `Load`.
        self.starved: dict[str, float] = {}  # When each last said that it had no CPU time to spare.
        self.delay_factor = self.unit_factor = 1.0
        self.occupancy = 0.0  # Of the whole fleet, as far as it can be reached.
        self.prefix_index = prefix_index or prefix_index_for(fleet)
        self.models = ServedModels()
        self._numbers = numbers or PodNumbers()
        self._pods_by_window: Counter[int] = Counter()  # So that no request has to look at every pod.
        self._adapters: dict[
            str, tuple[list[PodState], set[str]]
        ] = {}  # Likewise. It lasts until a pod changes.

    def report(self, region: RegionState, load: Load, now_s: float) -> PodState:
        pod, load = self.pods.get(load.pod), self.models.judge(load)
        if pod is None or pod.load.incarnation != load.incarnation:
            pod = self._add(region, load, now_s)
        elif pod.load.decodes != load.decodes or pod.load.transfers != load.transfers:
            self._set_profile(pod, load)
        if pod.load.window_tokens != load.window_tokens:
            self._pods_by_window[load.window_tokens] += 1
            self._pods_by_window[pod.load.window_tokens] -= 1
        if pod.load.model != load.model or pod.load.open != load.open or not pod.up:
            region.has_news = True
            self._adapters.clear()
        if load.model and (load.open or not pod.adapters):
            pod.adapters = load.model.adapters
        pod.load_for_others = load if pod.is_deaf else None
        if pod.is_deaf:
            load = replace(load, open=False, fault=load.fault or "it reports, but cannot be reached")
        if load.is_waking:
            self.waking.add(pod.name)
        elif pod.load.is_waking:
            self.waking.discard(pod.name)
        pod.load, pod.heard_s, pod.up = load, now_s, True
        pod.unread = None
        occupancy, wait_s, decode_fill, slack_s = pod.occupancy, pod.wait_s, pod.decode_fill, pod.slack_s
        pod.decode_fill, pod.slack_s = load.decode_fill, load.slack_s
        pod.timing.read_load(pod)
        if pod.offered_s > now_s:  # The report was on its way, so it leaves that work out.
            pod.occupancy, pod.wait_s = max(pod.occupancy, occupancy), max(pod.wait_s, wait_s)
            pod.decode_fill, pod.slack_s = max(pod.decode_fill, decode_fill), min(pod.slack_s, slack_s)
        if load.is_starved:
            self.starved[pod.name] = now_s
        elif self.starved:
            self.starved.pop(pod.name, None)
        return pod

    def forget_starved(self, before_s: float) -> None:
        """A pod of another cell is heard from again only once it is planned with."""
        self.starved = {name: at_s for name, at_s in self.starved.items() if at_s > before_s}

    def refresh(self, pods: Iterable[PodState]) -> None:
        """Reads the loads that the last digest or summary had for those pods."""
        for pod in pods:
            if pod.unread and pod.up:
                load, age_s, role = unpack_row(*pod.unread)
                self.report(pod.region, load, pod.heard_s - age_s)
                if pod.is_server and pod.is_far:
                    pod.current_role = _ROLES.get(role, pod.current_role)

    def reconfigure(self, fleet: Fleet) -> None:
        self.fleet = fleet
        for pod in self.pods.values():
            pod.objectives = fleet.objectives
            self._set_profile(pod, pod.load)

    def window_tokens(self) -> int:
        """The smallest context window that a pod has reported, so that any stream can fail over to any pod."""
        # A copy, because long prompts are checked on another thread.
        windows = list(self._pods_by_window.items())
        return min([MAX_CONTEXT_TOKENS, *[tokens for tokens, pods in windows if tokens and pods]])

    def room_tokens(self, urgency: Urgency, now_s: float) -> dict[RegionState, float]:
        """The most that an offer may carry to each region that is under backpressure."""
        rooms = {region: region.backpressure.room_tokens(urgency, now_s) for region in self.regions.values()}
        window_tokens = self.fleet.default_model.window_tokens
        return {region: tokens for region, tokens in rooms.items() if tokens < window_tokens}

    def decoders_with(self, adapter: str) -> list[PodState]:
        """Even those that are out of service, since a pause cannot be told from a death."""
        return self._pods_by(adapter)[0]

    def lacking(self, adapter: str) -> set[str]:
        """The pods whose engines do not have it. None if no decode pod's has, so that their error is heard."""
        decoders, lacking = self._pods_by(adapter)
        return lacking if decoders else set()

    def _pods_by(self, adapter: str) -> tuple[list[PodState], set[str]]:
        if adapter not in self._adapters:
            self._adapters[adapter] = (
                [pod for pod in self.pods.values() if adapter in pod.adapters and pod.load.decodes],
                {pod.name for pod in self.pods.values() if pod.load.model and adapter not in pod.adapters},
            )
        return self._adapters[adapter]

    def starved_regions(self) -> list[RegionState]:
        return [region for region in self.regions.values() if region.is_starved]

    def answer_s(self, route: list[PodState]) -> float:
        """How long an offer's answer should take, if no link is congested."""
        regions = [self.local.spec.name, *[pod.region.spec.name for pod in route]]
        dialling_s = 0.0 if route[0].has_answered else _DIALLING_ROUND_TRIPS * route[0].region.rtt_s
        return dialling_s + sum([self.fleet.rtt_s(*hop) for hop in pairwise(regions)])

    def drop(self, pod: PodState) -> None:
        """Forgets a pod. Its number is free again once its keys have been swept from the prefix index."""
        pod.up = False
        self._adapters.clear()
        self.waking.discard(pod.name)
        self._pods_by_window[pod.load.window_tokens] -= 1
        del self.pods[pod.name], self.by_number[pod.number], self.by_number[pod.number + 1]
        self.prefix_index.retire(pod.number, partial(self._numbers.give_back, pod.number))

    def rank(self, region: RegionState, pods: list[PodState], rest: RestOfRegion | None = None) -> None:
        """Redraws a region's short lists and prices. `pods` are its working set."""
        weight = 1 - (1 - _SMOOTHING) ** max(region.unranked_ticks, 1)
        region.working_set, region.unranked_ticks, region.has_news = pods, 0, False
        region.pods = usable = [pod for pod in pods if pod.up and pod.load.open]
        region.size = len(usable) + (rest.size if rest and usable else 0)
        region.decoders = decoders = [pod for pod in usable if pod.load.decodes]
        hurried = [pod for pod in decoders if pod.load.is_hurried]
        region.hurried = hurried if 2 * len(hurried) <= len(decoders) else []
        held = sum(
            [min(max(pod.load.decode_fill, pod.load.memory_fill), 1.0) for pod in decoders if pod.is_server]
        )
        region.servers_fill = held / max(len(decoders), 1)
        region.stall_s = usual_stall_s(pods)
        prefillers = self._assign_roles(region, weight)
        region.light_pods = _lightest(prefillers, "occupancy")
        if not usable:
            self._weigh_regions()
            return
        occupancy = sum([pod.pressure for pod in prefillers]) / len(prefillers)
        if decoders:  # A region whose decode lanes or memory are full is full, however idle its prefill pods.
            fill = sum([min(pod.decode_fill, 1.0) for pod in decoders]) / len(decoders)
            occupancy = max(occupancy, 3 * max(fill, region.split.memory_fill) - 1.8)
        region.near_occupancy = occupancy
        if rest:
            occupancy += (rest.occupancy - occupancy) * rest.size / region.size
            _add_far_pods(region, [pod for pod in rest.drawn if pod.usable and pod.is_far])
        region.occupancy += weight * (occupancy - region.occupancy)
        idle = sum([1 - pod.occupancy for pod in usable if pod.occupancy < 1]) / len(usable)
        region.idle += weight * (idle - region.idle)
        excess = max(region.occupancy - _FREE_REGION_OCCUPANCY, 0.0)
        region.congestion = 1 + usable[0].timing.region_slope * excess
        usd = self._usd_per_lane_s(region, None) if region.spec.pools else usable[0].base_usd_per_lane_s
        region.usd_per_lane_s = usd * region.congestion
        for index, pod in enumerate([pod for pod in usable if not pod.load.decodes]):
            like = [d for d in decoders if d.kv_kind == pod.kv_kind] if region.spec.pools else decoders
            pod.partner = like[index % len(like)] if like else None
        self._weigh_regions()

    def _assign_roles(self, region: RegionState, weight: float) -> list[PodState]:
        """Gives each server its role, and lists the decoders. Returns the pods that should prefill."""
        servers = [pod for pod in region.decoders if pod.is_server]
        # One that is too slow looks the fullest, and would keep a place in the pool though it takes no stream.
        able = [pod for pod in servers if not pod.is_too_slow] or servers
        heard_s = max([pod.heard_s for pod in able], default=0.0)
        prefill_only = [pod for pod in region.pods if pod.is_server and not pod.load.decodes]
        role_of: dict[str, CurrentRole] = {}
        speeds = {pod.name: 1 / pod.profile.prefill_b_ms for pod in able} if region.spec.pools else {}
        for group, count in _by_kv_kind(region, able, prefill_only):
            loads = [pod.load for pod in group]
            role_of |= region.split.roles(loads, count, region.prefill_idle, heard_s, speeds)
        if len(able) < len(servers):
            role_of |= {pod.name: CurrentRole.PREFILL for pod in servers if pod.name not in role_of}
        servers = [self.pods[name] for name in role_of]
        for pod, current_role in zip(servers, role_of.values(), strict=True):
            pod.current_role = current_role
        region.decoders = [pod for pod in region.decoders if not pod.is_server] + servers
        both = [pod for pod in region.decoders if pod.current_role is CurrentRole.BOTH]
        # The whole pool, since a server that has just joined would have its fabric swamped by all new streams.
        region.decode_pool = pool = [pod for pod in servers if pod.current_role is CurrentRole.DECODE]
        region.light_decoders = _lightest(both, "decode_usd_per_s") + pool
        region.next_decoders = both + [pod for pod in servers if pod.current_role is CurrentRole.STANDBY]
        prefillers = [pod for pod in region.pods if pod.current_role is not CurrentRole.DECODE]
        if region.spec.pools and (kinds := {pod.kv_kind for pod in region.decoders}):
            # A pod with no decoder of its kind stays idle, and so would always be among the lightest.
            prefillers = [pod for pod in prefillers if pod.kv_kind in kinds]
        is_idle = [not pod.wait_s for pod in prefillers if pod.is_server and not pod.load.streams]
        region.prefill_idle += weight * (sum(is_idle) / max(len(is_idle), 1) - region.prefill_idle)
        too_few = 1 if region.split.is_bound_by_memory else _MIN_PREFILL_SERVERS
        region.has_prefill_pool = len(prefillers) > too_few
        if region.spec.pools:  # A kind with no server to spare for prefill must do its own.
            kinds = {pod.kv_kind for pod in prefillers}
            prefillers += [pod for pod in pool if pod.kv_kind not in kinds]
        return prefillers or region.pods

    def _weigh_regions(self) -> None:
        regions = self.regions.values()
        pods = max(sum([region.size for region in regions]), 1)
        self.occupancy = sum([region.occupancy * region.size for region in regions]) / pods

    def set_prices(self, prices: Prices) -> None:
        """Takes the controller's prices, within bounds, so that a mistake cannot stop a region from being used."""
        self.delay_factor = min(max(prices.delay_factor, 0.1), 100.0)
        self.unit_factor = _bounded(prices.unit_factor)
        factors = {region: _bounded(prices.factors.get(name, 1.0)) for name, region in self.regions.items()}
        if all(region.price_factor == factor for region, factor in factors.items()):
            return
        for region, factor in factors.items():
            region.price_factor = factor
        for pod in self.pods.values():
            self._set_price(pod)

    def _add(self, region: RegionState, load: Load, now_s: float) -> PodState:
        if old := self.pods.get(load.pod):
            self.drop(old)
        number = self._numbers.take(has_few_keys=region.cells > 1 and not region.is_local)
        pod = PodState(load.pod, number, region, load, now_s, self.fleet.objectives)
        pod.adapters = old.adapters if old else ()
        self.pods[load.pod] = self.by_number[number] = self.by_number[number + 1] = pod
        self._pods_by_window[load.window_tokens] += 1
        self._set_profile(pod, load)
        return pod

    def _set_profile(self, pod: PodState, load: Load) -> None:
        self._adapters.clear()
        pod.region.has_news = True
        spec = pod.region.spec
        role = "decode" if load.decodes else "prefill"
        pod.profile = profile = self.fleet.profile_of(spec.name, role, pod=pod.name)
        pod.kv_kind = self.fleet.kv_kind_of(spec.name, pod.name)
        pool = spec.pool_named_in(pod.name)
        pod.size = self.fleet.size_of(spec.name, pool, _USUAL_DECODE_SHARE) if pool else 1.0
        pod.decode_room_s = pod.objectives.decode_room_s(profile)
        pod.is_server = (
            profile.lanes == 1
            and load.transfers
            and pays_to_split(profile, pod.objectives, spec.planned_pods)
        )
        pod.timing, pod.current_role = (
            (SERVER, CurrentRole.PREFILL) if pod.is_server else (RACK, CurrentRole.BOTH)
        )
        self._set_price(pod)

    def _set_price(self, pod: PodState) -> None:
        pod.base_usd_per_lane_s = self._usd_per_lane_s(pod.region, pod)

    def _usd_per_lane_s(self, region: RegionState, pod: PodState | None) -> float:
        """Rent is paid whatever a pod is sent, so the same work costs the same in each of a region's pools."""
        spec = region.spec
        unit = pod.profile if pod and not spec.pools else self.fleet.profile_of(spec.name, "decode")
        usd_per_s = unit.spot_usd_per_hour * spec.spot_price_factor * region.price_factor / 3600
        return usd_per_s * pod.size / pod.profile.lanes if pod else usd_per_s / unit.lanes


def prefix_index_for(fleet: Fleet) -> PrefixIndex:
    profile = fleet.default_profile
    pod_blocks = (
        (profile.memory_bytes + profile.host_memory_bytes) / profile.kv_bytes_per_token / BLOCK_TOKENS
    )
    pods = max(region.pods for region in fleet.regions)
    return PrefixIndex(int(pods * min(pod_blocks, 400_000) * _KEYS_PER_BLOCK))


def _by_kv_kind(
    region: RegionState, decoders: list[PodState], prefill_only: list[PodState]
) -> Iterator[tuple[list[PodState], int]]:
    """Servers hand streams on only to their own kind, so each kind has a decode pool of its own.

    This gives each kind's decoders and size, ending with the largest, and makes its `split` the region's.
    """
    if not region.spec.pools:
        yield decoders, len(decoders) + len(prefill_only)
        return
    for kind, count in reversed(Counter([pod.kv_kind for pod in decoders + prefill_only]).most_common()):
        region.split = region.splits.setdefault(kind, Split())
        yield [pod for pod in decoders if pod.kv_kind == kind], count


def _add_far_pods(region: RegionState, far: list[PodState]) -> None:
    """They compete for prefills. For streams they are last in line, and so take one only if no nearer pod can."""
    prefillers = [pod for pod in far if pod.current_role in (CurrentRole.PREFILL, CurrentRole.BOTH)]
    count = max(len(region.light_pods) + len(prefillers) // 2, len(prefillers))
    region.light_pods = sorted(region.light_pods + prefillers, key=attrgetter("occupancy"))[:count]
    decoders = [pod for pod in far if pod.load.decodes]
    region.decoders += decoders
    region.next_decoders += [pod for pod in decoders if pod.current_role is not CurrentRole.PREFILL]


def usual_stall_s(pods: list[PodState]) -> float:
    stalls_s = [pod.load.stall_s for pod in pods if pod.up]
    return median_low(stalls_s) if any(stalls_s) else 0.0


def _bounded(factor: float) -> float:
    return min(max(factor, 0.05), 20.0)


def _lightest(pods: list[PodState], measure: str) -> list[PodState]:
    return sorted(pods, key=attrgetter(measure))[: max(len(pods) // 3, 2)]
