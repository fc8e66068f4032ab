"""Builds the sizer's observation of the fleet, from nodes' reports and the provider's listing.

These inputs can be late, missing or absurd, and an autoscaler that believed them could empty the fleet or make it
run away. So each is checked here, and the sizer's answer is bounded here, in the same way for every sizer.
"""

from collections import Counter, deque
from collections.abc import Collection, Iterable
from dataclasses import dataclass
from enum import Enum
from typing import Literal

from msgspec.structs import replace

from lanternfall.config.fleet import Fleet, Region
from lanternfall.controller.policy import Intents, Observation, RegionObservation, Size, Traffic
from lanternfall.protocol.node import Member
from lanternfall.protocol.sizing import (
    FRESH_S,
    Demand,
    FlexLoad,
    Instance,
    LaunchOrder,
    Listing,
    PodRole,
    Quote,
    Usage,
)

_FORGET_S = 600.0
_MAX_OFFERED_PER_S = 50_000  # At one scheduler: far beyond what a process can parse.
_MAX_WAITING_S = 600.0  # Of work for each lane: no request waits longer.
_LUMP_S = 30.0  # A lane may report an iteration's time all at once.
_MAX_FLEX_SHARE = 1.5  # Of the load that pods report. Schedulers only estimate it, but more is not believed.
_FLEX_LASTS_S = 1.5
_HEARD_FRACTION = 0.75
_EJECTED_S = 10.0  # A bad pod is readmitted now and then, and it takes seconds to eject it again.


class Silence(Enum):
    """What it means that a pod does not report to us."""

    MAY_SERVE = "may serve"  # A scheduler hears it, or nothing shows that the fault is not ours or a link's.
    LIKELY_GONE = "likely gone"  # But a scheduler that we cannot hear either may be using it.
    GONE = "gone"


@dataclass(slots=True)
class _ReportedTotals:
    offered: float = 0.0
    refused: float = 0.0
    late: float = 0.0
    forwarded: float = 0.0
    prompt_tokens: float = 0.0
    cached_tokens: float = 0.0
    prefill_pod_s: float = 0.0
    decode_pod_s: float = 0.0
    flex_pod_s: float = 0.0  # The part of those two that was deferred flex work.


class Telemetry:
    """Turns the totals that pods and schedulers report into each region's rates, and says when to reject them.

    One report a second comes from each node, whatever the request rate. Every replica listens, so that a new
    leader starts with a full window. A report that cannot be true is dropped, which makes its sender look silent.
    So silence is the only failure to handle, and a region with too much of it has its rates rejected.
    """

    def __init__(self, fleet: Fleet) -> None:
        self._fleet = fleet
        self._usage: dict[str, tuple[float, Usage]] = {}
        self._demand: dict[str, tuple[float, Demand]] = {}
        self._flex: dict[str, tuple[float, FlexLoad]] = {}
        self._ejections: dict[str, dict[str, float]] = {}  # By pod: when each scheduler last reported one.
        self._schedulers_heard_s: dict[str, dict[str, float]] = {region: {} for region in fleet.region_named}
        self._open = self._blank()
        # Each tick's length and totals.
        self._window: deque[tuple[float, dict[str, _ReportedTotals]]] = deque()
        self._ticked_s = float("-inf")
        self._listening_from_s = float("inf")

    def on_usage(self, now_s: float, pod: Member, usage: Usage) -> None:
        lanes = self._fleet.profile_of(pod.region, usage.role).lanes
        busy_s = usage.prefill_lane_s + usage.decode_lane_s
        if (
            busy_s > 2 * lanes * (usage.uptime_s + _LUMP_S)
            or usage.queued_s > lanes * _MAX_WAITING_S
            or usage.held_fraction > 1.01
        ):
            return
        if (last := self._usage.get(pod.name)) and last[1].incarnation == usage.incarnation:
            gap_s = usage.uptime_s - last[1].uptime_s
            if gap_s <= 0 and now_s - last[0] < FRESH_S:  # Repeated, or overtaken by a later one.
                return
            prefill_s = usage.prefill_lane_s - last[1].prefill_lane_s
            decode_s = usage.decode_lane_s - last[1].decode_lane_s
            if gap_s < FRESH_S and min(prefill_s, decode_s) >= 0 and prefill_s + decode_s < lanes * _LUMP_S:
                self._open[pod.region].prefill_pod_s += prefill_s / lanes
                self._open[pod.region].decode_pod_s += decode_s / lanes
        self._usage[pod.name] = now_s, usage

    def on_demand(self, now_s: float, scheduler: Member, demand: Demand) -> None:
        last = self._demand.get(scheduler.name)
        if last and last[1].incarnation == demand.incarnation:
            gap_s = demand.uptime_s - last[1].uptime_s
            if gap_s <= 0 and now_s - last[0] < FRESH_S:
                return
            offered = demand.offered - last[1].offered
            refused, late = demand.refused - last[1].refused, demand.late - last[1].late
            possible = min(offered, refused, late) >= 0 and max(demand.refused, demand.late) <= demand.offered
            if gap_s < FRESH_S and possible and max(offered, refused, late) <= _MAX_OFFERED_PER_S * gap_s:
                totals = self._open[scheduler.region]
                totals.offered += offered
                totals.refused += refused
                totals.late += late
                totals.forwarded += max(demand.forwarded - last[1].forwarded, 0)
                prompt_tokens = max(demand.prompt_tokens - last[1].prompt_tokens, 0)
                totals.prompt_tokens += prompt_tokens
                totals.cached_tokens += min(
                    max(demand.cached_tokens - last[1].cached_tokens, 0), prompt_tokens
                )
                self._schedulers_heard_s[scheduler.region][scheduler.name] = now_s
                for name in demand.ejected:
                    self._ejections.setdefault(name, {})[scheduler.name] = now_s
        self._demand[scheduler.name] = now_s, demand

    def on_flex_load(self, now_s: float, scheduler: Member, load: FlexLoad) -> None:
        self._flex[scheduler.name] = now_s, load

    def tick(self, now_s: float) -> None:
        length_s, self._ticked_s = now_s - self._ticked_s, now_s
        if length_s > FRESH_S:  # We have just started or woken, and what piled up meanwhile is not a rate.
            self._window.clear()
            self._listening_from_s = now_s + 1.5
        elif now_s - length_s >= self._listening_from_s:
            self._add_flex_load(now_s, length_s)
            self._window.append((length_s, self._open))
            while self._span_s() - self._window[0][0] >= self._fleet.sizing.slot_s - 0.01:
                self._window.popleft()
        self._open = self._blank()
        for reports in (self._usage, self._demand):
            for name in [name for name, (at_s, _) in reports.items() if now_s - at_s > _FORGET_S]:
                del reports[name]
        self._ejections = {
            name: times for name, times in self._ejections.items() if now_s - max(times.values()) < _EJECTED_S
        }

    def _add_flex_load(self, now_s: float, length_s: float) -> None:
        """A report that is lost counts as none, which can only make the fleet larger."""
        self._flex = {name: last for name, last in self._flex.items() if now_s - last[0] < _FLEX_LASTS_S}
        for _, load in self._flex.values():
            for region, totals in self._open.items():
                totals.flex_pod_s += length_s * load.pods.get(region, 0.0)

    def usage_of(self, now_s: float, name: str) -> Usage | None:
        """The pod's last report, unless it has gone silent."""
        last = self._usage.get(name)
        return last[1] if last and now_s - last[0] < FRESH_S else None

    def hears_schedulers(self, now_s: float, region: str) -> bool:
        return any(now_s - at_s < FRESH_S for at_s in self._schedulers_heard_s[region].values())

    def meaning_of_silence(self, now_s: float, region: str, pod: str, hears_neighbours: bool) -> Silence:
        """Its schedulers have the last word. One that has not had the question is as good as unheard.

        For those that do not watch pods, we go by whether we hear its neighbours.
        """
        regions = [region] if self._fleet.region_named[region].schedulers else self._fleet.region_named
        heard = [
            self._demand[name][1].hears
            for each in regions
            for name, at_s in self._schedulers_heard_s[each].items()
            if now_s - at_s < FRESH_S
        ]
        answers = [None if hears is None else hears[pod] for hears in heard if hears is None or pod in hears]
        if not answers or any(answers) or (None in answers and not hears_neighbours):
            return Silence.MAY_SERVE
        schedulers = sum(self._fleet.region_named[each].schedulers for each in regions)
        return Silence.GONE if len(answers) >= schedulers else Silence.LIKELY_GONE

    def is_ejected(self, now_s: float, region: str, pod: str) -> bool:
        """Whether at least half of its region's schedulers have ejected it. One alone may itself be at fault."""
        votes = sum(now_s - at_s < _EJECTED_S for at_s in self._ejections.get(pod, {}).values())
        if not votes:
            return False
        return 2 * votes >= sum(now_s - at_s < FRESH_S for at_s in self._schedulers_heard_s[region].values())

    @property
    def ready(self) -> bool:
        """Whether we have listened long enough to know a rate."""
        return self._span_s() >= self._fleet.sizing.slot_s / 2

    def reason_to_reject(self, now_s: float, region: str, serving: Collection[str]) -> str | None:
        """Why the region's reported traffic must be rejected, or `None` if it can be believed."""
        if self._fleet.region_named[region].schedulers and not self.hears_schedulers(now_s, region):
            return "no believable report from its schedulers"
        heard = sum(self.usage_of(now_s, name) is not None for name in serving)
        if heard < _HEARD_FRACTION * len(serving):
            return f"believable reports from only {heard} of {len(serving)} pods"
        return None

    def traffic(self, now_s: float, region: str, pods: Collection[str]) -> Traffic:
        span_s = self._span_s()
        ticks = [totals[region] for _, totals in self._window]
        reports = [usage for name in pods if (usage := self.usage_of(now_s, name))]
        decode_pods = sum(t.decode_pod_s for t in ticks) / span_s
        prefill_pods = sum(t.prefill_pod_s for t in ticks) / span_s
        # Memory fills before lanes do when contexts are long, and then it is the load.
        held_by_decode = sum(usage.held_fraction for usage in reports if usage.role == "decode")
        if self._fleet.profile_of(region, "decode").lanes == 1:
            decode_pods = max(decode_pods, held_by_decode)  # A server that is full of streams cannot prefill.
        waiting_pod_s = sum(u.queued_s / self._fleet.profile_of(region, u.role).lanes for u in reports)
        for name, heard_s in self._schedulers_heard_s[region].items():
            if now_s - heard_s < FRESH_S:
                waiting_pod_s += self._demand[name][1].waiting_s / self._fleet.default_profile.lanes
        load_pods, flex_pods = (
            max(prefill_pods + decode_pods, held_by_decode),
            sum(t.flex_pod_s for t in ticks) / span_s,
        )
        counted = max(1 - flex_pods / load_pods, 0.0) if flex_pods < _MAX_FLEX_SHARE * load_pods else 1.0
        return Traffic(
            offered_per_s=sum(t.offered for t in ticks) / span_s,
            refused_per_s=sum(t.refused for t in ticks) / span_s,
            late_per_s=sum(t.late for t in ticks) / span_s,
            load_pods=counted * load_pods,
            decode_load_pods=counted * max(decode_pods, held_by_decode),
            waiting_pod_s=waiting_pod_s,
            forwarded_per_s=sum(t.forwarded for t in ticks) / span_s,
            prompt_tokens_per_s=sum(t.prompt_tokens for t in ticks) / span_s,
            cached_tokens_per_s=sum(t.cached_tokens for t in ticks) / span_s,
        )

    def _span_s(self) -> float:
        return sum(length_s for length_s, _ in self._window)

    def _blank(self) -> dict[str, _ReportedTotals]:
        return {region: _ReportedTotals() for region in self._fleet.region_named}


# An order that a listing still does not show is dropped. If it lands later, it is listed.
_ORDER_TIMEOUT_S = 15.0
_START_S = 30.0  # From the cloud's "running" to the pod's first report.
_DEAD_S = 180.0  # A pod that is ejected for this long, or silent in a region that we can hear, is replaced.
# A pod that is only likely to be gone stops counting towards its region's minimum after the first of these. If
# that brings it no neighbours, which could take its streams, it is ended after the second.
_DOUBTED_S, _GIVEN_UP_S = 30.0, 900.0
_MAX_UNHEARD = 500  # Schedulers are asked about this many of a region's pods at once.

Phase = Literal["booting", "serving", "leaving"]


@dataclass(frozen=True)
class Rented:
    order: LaunchOrder
    phase: Phase
    role: PodRole  # The one that it has, or is changing to.
    usage: Usage | None = None  # None if it is silent.
    booted: bool = False
    is_unhealthy: bool = False  # It should be serving, but is ejected or silent, or its engine has failed.
    silence: Silence | None = None  # None if it reports.
    is_doubted: bool = False

    @property
    def is_turning(self) -> bool:
        """For a pod that was told to change role: whether it has yet to say that it serves in the new one."""
        usage = self.usage
        return self.phase != "leaving" and (not usage or usage.draining or usage.role != self.role)


def size_of(pods: Iterable[Rented]) -> Size:
    spot = [pod.order.spot for pod in pods]
    return Size(sum(spot), len(spot) - sum(spot))


class Inventory:
    """Every pod that is rented or ordered: the provider's listing, our intents and the pods' own reports, merged.

    It lives for one term. Its timers start again under a new leader, which only makes that leader wait longer.
    """

    def __init__(self, telemetry: Telemetry) -> None:
        self.pods: dict[str, Rented] = {}
        self.preempted: Counter[str] = Counter()  # By region. The reader clears it.
        self._telemetry = telemetry
        self._ordered_s: dict[str, float] = {}
        self._unwell_s: dict[str, float] = {}  # Since when a pod has been silent, ejected or draining.
        self._running_s: dict[str, float] = {}
        self._roles: dict[str, PodRole] = {}  # Of every pod that has ever reported.
        self._silences: dict[str, Silence] = {}
        self._well_heard: set[str] = set()  # The regions in which at least half of the running pods report.

    def unheard(self, region: str) -> tuple[str, ...]:
        names = [name for name, pod in self.pods.items() if pod.silence and pod.order.region == region]
        return tuple(names[:_MAX_UNHEARD])

    def staying(self, region: str) -> list[Rented]:
        return [pod for pod in self.pods.values() if pod.order.region == region and pod.phase != "leaving"]

    def open_but_leaving(self, region: str) -> int:
        leaving = [p for p in self.pods.values() if p.order.region == region and p.phase == "leaving"]
        return sum(pod.usage is not None and not pod.usage.draining for pod in leaving)

    def update(self, now_s: float, listing: Listing, intents: Intents) -> tuple[Intents, bool]:
        """Returns the intents still to be carried out, and whether a pod that we counted on was lost."""
        listed = {instance.order.name: instance for instance in listing.instances}
        self._ordered_s = {o.name: self._ordered_s.get(o.name, now_s) for o in intents.launch}
        launch = tuple(
            order
            for order in intents.launch
            if order.name not in listed
            and order.name not in listing.endings
            and now_s - self._ordered_s[order.name] < _ORDER_TIMEOUT_S
        )
        self._note_health(now_s, listed)
        doubted = {
            name
            for name, since_s in self._unwell_s.items()
            if self._silences.get(name) is Silence.LIKELY_GONE
            and listed[name].order.region not in self._well_heard
            and _DOUBTED_S < now_s - since_s < _GIVEN_UP_S
        }
        dead = [n for n, since_s in self._unwell_s.items() if now_s - since_s > _DEAD_S and n not in doubted]
        retire = tuple(name for name in dict.fromkeys([*intents.retire, *dead]) if name in listed)

        pods = {order.name: Rented(order, "booting", order.role) for order in launch}
        for name, instance in listed.items():
            role = intents.turn.get(name) or self._roles.get(name, instance.order.role)
            phase = "leaving" if name in retire else self._phase(now_s, instance)
            usage = self._telemetry.usage_of(now_s, name)
            is_unhealthy = phase == "serving" and name in self._unwell_s and name not in intents.turn
            health = is_unhealthy, self._silences.get(name), name in doubted
            pods[name] = Rented(instance.order, phase, role, usage, instance.state != "booting", *health)
        turn = {name: pods[name].role for name in listed if name in intents.turn and pods[name].is_turning}

        lost = self._lost(pods, intents)
        for order in lost:
            if order.name in listed or listing.endings.get(order.name) == "preempted":
                self.preempted[order.region] += 1
        self.pods = pods
        return replace(intents, launch=launch, retire=retire, turn=turn), bool(lost)

    def _phase(self, now_s: float, instance: Instance) -> Phase:
        name = instance.order.name
        if instance.state == "noticed":
            return "leaving"
        if instance.state == "booting":
            return "booting"
        is_starting = name not in self._roles and now_s - self._running_s[name] < _START_S
        return "booting" if is_starting else "serving"

    def _lost(self, pods: dict[str, Rented], intents: Intents) -> list[LaunchOrder]:
        """The pods that we counted on until now, and that are gone or going without our having retired them."""
        return [
            pod.order
            for name, pod in self.pods.items()
            if pod.phase != "leaving"
            and name not in intents.retire
            and (name not in pods or pods[name].phase == "leaving")
        ]

    def _note_health(self, now_s: float, listed: dict[str, Instance]) -> None:
        running = [name for name, instance in listed.items() if instance.state == "running"]
        reports = {name: usage for name in running if (usage := self._telemetry.usage_of(now_s, name))}
        self._roles = {name: role for name, role in self._roles.items() if name in listed}
        self._roles |= {name: usage.role for name, usage in reports.items()}
        self._running_s = {name: self._running_s.get(name, now_s) for name in running}

        pods, heard = (Counter(listed[name].order.region for name in names) for names in (running, reports))
        self._well_heard = {
            region
            for region, count in pods.items()
            if count - heard[region] <= min(heard[region], _MAX_UNHEARD)
        }
        self._silences = {
            name: self._telemetry.meaning_of_silence(
                now_s, each.order.region, name, each.order.region in self._well_heard
            )
            for name, each in listed.items()
            if not self._telemetry.usage_of(now_s, name)
        }

        def unwell(name: str) -> bool:
            if name in reports:
                region = listed[name].order.region
                return reports[name].draining or self._telemetry.is_ejected(now_s, region, name)
            return self._silences[name] is not Silence.MAY_SERVE

        self._unwell_s = {name: self._unwell_s.get(name, now_s) for name in running if unwell(name)}


_PRICE_RANGE = 50.0  # A quote further than this factor from the fleet file's price is taken for an error.
_SOLD_OUT_SLOTS = 4  # Clouds do not publish their stock, so after a refusal we wait this long and try again.
_MIN_STEP_PODS = 2


class Observer:
    """Builds the sizer's observation from inputs that may be missing or absurd, and bounds its plan.

    A rejected input is replaced by the last believable value, and is listed in `doubts`. While any region's
    telemetry is rejected, no region shrinks. No plan ever takes a region below its minimum, above its quota, or to
    more than double its size in one step. So bad inputs can neither empty the fleet nor make it run away.

    It lives for one term.
    """

    def __init__(
        self, fleet: Fleet, telemetry: Telemetry, inventory: Inventory, last: dict[str, RegionObservation]
    ) -> None:
        self._fleet, self._telemetry, self._inventory = fleet, telemetry, inventory
        self._last = last
        self._sold_out_until_s: dict[str, float] = {}
        self.doubts: list[str] = []
        self.blind = False  # Some region's telemetry is rejected.

    def note_refusals(self, now_s: float, listing: Listing) -> None:
        """Call before the inventory drops the orders that this listing refuses."""
        for name, pod in self._inventory.pods.items():
            if listing.endings.get(name) == "stock-out":
                self._sold_out_until_s[pod.order.region] = now_s + _SOLD_OUT_SLOTS * self._fleet.sizing.slot_s

    def observation(self, now_s: float, elapsed_s: float, listing: Listing) -> Observation:
        self.doubts, self.blind = [], False
        regions = {}
        for region in self._fleet.regions:
            pods = self._inventory.staying(region.name)
            quote = self._quote(region, listing.quotes.get(region.name))
            is_seen = region.name not in listing.unseen
            regions[region.name] = RegionObservation(
                traffic=self._traffic(now_s, region, [p.order.name for p in pods if p.phase == "serving"]),
                rented=size_of(pods) if is_seen else self._as_last_seen(region),
                booting=size_of(pod for pod in pods if is_seen and pod.phase == "booting"),
                preempted_pods=self._inventory.preempted.pop(region.name, 0),
                spot_usd_per_hour=quote.spot_usd_per_hour,
                on_demand_usd_per_hour=quote.on_demand_usd_per_hour,
                spot_in_stock=now_s >= self._sold_out_until_s.get(region.name, now_s),
                noticed_pods=self._inventory.open_but_leaving(region.name),
                room_pods=self._room(region, len(pods)) if is_seen else 0,
                unhealthy_pods=sum(pod.is_unhealthy for pod in pods),
            )
        self._last = regions
        return Observation(elapsed_s, regions)

    def bound(self, region: Region, wanted: Size) -> Size:
        seen = self._last[region.name]
        rented = seen.rented
        spot, on_demand = max(wanted.spot, 0), max(wanted.on_demand, 0)
        if self.blind:
            spot, on_demand = max(spot, rented.spot), max(on_demand, rented.on_demand)
        if not seen.spot_in_stock:
            spot = min(spot, rented.spot)
        short = max(region.min_pods - spot - on_demand, 0)
        if seen.spot_in_stock:
            spot += short
        else:
            on_demand += short
        spot = min(spot, rented.spot + seen.room_pods)
        room = seen.room_pods - max(spot - rented.spot, 0)
        return Size(spot, min(on_demand, rented.on_demand + room))

    def _as_last_seen(self, region: Region) -> Size:
        """Taking its pods for gone would have them rented again, there or elsewhere."""
        self.doubts.append(f"{region.name}: the provider cannot say what is rented")
        self.blind = True
        last = self._last.get(region.name)
        return last.rented if last else Size(region.pods)

    def _room(self, region: Region, staying: int) -> int:
        listed = sum(pod.order.region == region.name for pod in self._inventory.pods.values())
        step = max(staying, _MIN_STEP_PODS, region.pods - staying)
        return max(min(step, region.quota_pods - listed), 0)

    def _traffic(self, now_s: float, region: Region, serving: list[str]) -> Traffic:
        reason = self._telemetry.reason_to_reject(now_s, region.name, serving)
        if reason is None:
            return self._telemetry.traffic(now_s, region.name, serving)
        self.doubts.append(f"{region.name}: {reason}")
        self.blind = True
        last = self._last.get(region.name)
        # Old refusals are not counted again, or the queues would grow on no evidence.
        return replace(last.traffic, refused_per_s=0, late_per_s=0, waiting_pod_s=0) if last else Traffic()

    def _quote(self, region: Region, quote: Quote | None) -> Quote:
        profile = self._fleet.profile_of(region.name, "decode")
        usual = Quote(profile.spot_usd_per_hour * region.spot_price_factor, profile.on_demand_usd_per_hour)
        if (
            quote is not None
            and _is_near(quote.spot_usd_per_hour, usual.spot_usd_per_hour)
            and _is_near(quote.on_demand_usd_per_hour, usual.on_demand_usd_per_hour)
        ):
            return quote
        self.doubts.append(f"{region.name}: {'absurd' if quote else 'no'} prices")
        last = self._last.get(region.name)
        return Quote(last.spot_usd_per_hour, last.on_demand_usd_per_hour) if last else usual


def _is_near(quoted_usd: float, usual_usd: float) -> bool:
    return 1 / _PRICE_RANGE <= quoted_usd / usual_usd <= _PRICE_RANGE
