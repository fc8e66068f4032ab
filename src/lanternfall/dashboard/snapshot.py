"""One moment of a cluster, built from whichever of its processes answered. No I/O happens here.

What nobody answered for is `None` or absent, never an old value: an operator must be able to tell.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from typing import Literal

from msgspec import Struct

from lanternfall.api.observe.stats import PodStats, RegionStats, RequestStats, StatsSnapshot
from lanternfall.cluster.manifest import NodeEntry
from lanternfall.config.engines import HIDDEN_HITS
from lanternfall.config.fleet import BYTES_PER_S_PER_GBPS, Fleet, Link, Region
from lanternfall.config.settings import SettingsStatus
from lanternfall.controller.policy import Snapshot
from lanternfall.dashboard.rates import (
    Figures,
    ModelFigures,
    RateWindow,
    Slope,
    TenantFigures,
    figures,
    model_figures,
    tenant_figures,
)
from lanternfall.dashboard.recent import RecentRequests
from lanternfall.protocol.links import Reading
from lanternfall.protocol.node import POD_ROLES
from lanternfall.protocol.sizing import Instance, Listing, Quote
from lanternfall.records.live import RecordsStatus
from lanternfall.records.settling import SettlerStatus

_JOIN_S = 10.0  # From the end of a pod's boot until schedulers have heard from it.
_STALLED_S = 60.0  # A settler saves a checkpoint at least twice as often.

_SLOW = 1.5  # Times what its profile says, as for the alert `PodSlow`.

# A pod is unknown while no scheduler that could say answers.
_NO_CHATS = "The engine rejects a plain chat, as with no chat template"
PodState = Literal["serving", "slow", "booting", "leaving", "failing", "silent", "unknown"]
# A pod that may do both jobs decodes if it holds streams at this moment, whatever its role.
Activity = Literal["decode", "prefill", "idle"]
# Only an emulator knows that a link is cut. A gate's probes also go unanswered when either end is starved of CPU.
LinkHealth = Literal["carrying", "cut", "unanswered", "unknown"]


@dataclass
class Answers:
    """What the cluster's processes said in one round of polling."""

    at_s: float
    nodes: list[NodeEntry]
    snapshots: dict[str, StatsSnapshot] = field(default_factory=dict)  # By scheduler.
    listing: Listing | None = None
    pods_usd: float | None = None  # Since the start.
    readings: list[Reading] = field(default_factory=list)
    controller: Snapshot | None = None
    silent: set[str] = field(default_factory=set)  # Asked, and did not answer.
    unwritable_stores: set[str] = field(default_factory=set)
    waiting_stores: dict[str, str] = field(default_factory=dict)  # For what.
    settings: dict[str, SettingsStatus] = field(default_factory=dict)  # By scheduler.
    records: dict[str, RecordsStatus] = field(default_factory=dict)  # By node.
    # By gate, source and target.
    granted_bytes: dict[tuple[str, str, str], int] = field(default_factory=dict)
    is_emulated: bool = True


class PodSnapshot(Struct, frozen=True):
    name: str
    role: str
    state: PodState
    on_demand: bool
    busy_fraction: float = 0.0
    memory_fraction: float = 0.0
    streams: int = 0
    fault: str = ""  # Why a pod that is failing or booting cannot serve.
    activity: Activity | None = None  # Not known unless a scheduler hears from it.
    waiting: int = 0  # Requests in its prefill queue.
    host_fraction: float | None = None  # How full its host memory is, if it has any.
    slowdown: float | None = None  # Its engine's measured time over its profile's.
    model: str | None = None
    is_unproven: bool = False
    abilities: tuple[str, ...] | None = None  # Those of its real engine, beyond a stock one's.
    warnings: tuple[str, ...] = ()  # About its real engine, which serves all the same.


class PoolSnapshot(Struct, frozen=True):
    name: str
    market: str
    profile: str
    pods: int  # With those that are booting or leaving.
    quota_pods: int
    usd_per_pod_hour: float | None
    usd_per_hour: float | None  # A reserved pool is paid for whole.


class RegionSnapshot(Struct, frozen=True):
    name: str
    cloud: str
    figures: Figures  # Of the requests that arrived here.
    pods: list[PodSnapshot]
    schedulers: int  # Answering.
    spot_usd_per_hour: float | None
    on_demand_usd_per_hour: float | None
    pools: list[PoolSnapshot] = []  # If it lists any.
    geo: str = ""


class LinkSnapshot(Struct, frozen=True):
    source: str
    target: str
    reserved_gbps: float
    usual_gbps: float  # The emulated capacity at the start.
    estimated_gbps: float | None  # The link gate's own measurement.
    used_gbps: float | None  # Prompts, tokens, probes and KV cache, as the emulator counts them.
    cache_gbps: float | None
    backlog_s: float | None
    true_gbps: float | None  # 0 when cut.
    health: LinkHealth
    carried_bytes: float | None  # This and the next count from the first poll.
    cache_bytes: float | None

    @property
    def name(self) -> str:
        return f"{self.source} → {self.target}"


class ClusterSnapshot(Struct, frozen=True):
    fleet: str
    at_s: float
    figures: Figures
    tpot_objective_ms: float | None
    spent_usd: float | None  # Pods and egress, since the start.
    usd_per_hour: float | None
    usd_per_million_good: float | None
    regions: list[RegionSnapshot]
    links: list[LinkSnapshot]
    controller: Snapshot | None
    down: list[str]
    storage_troubles: list[str]  # Each is a phrase for an operator.
    requests: list[RequestStats]  # Newest first.
    tenants: list[TenantFigures]
    settings_troubles: list[str]  # Each is a phrase for an operator.
    provider_troubles: list[str]  # Each is a phrase for an operator.
    needs_restart: list[str]  # Nodes that started before the last change to more than the live settings.
    is_emulated: bool  # Whether links and cloud are `up`'s, which can be broken from the page.
    has_real_engines: bool
    nodes: dict[str, str]  # Each one's URL.
    settlers: dict[str, list[SettlerStatus]] = {}  # By the node that runs them.
    models: list[ModelFigures] = []
    waiting_stores: list[str] = []  # `storage_troubles` says what each waits for.
    account: int | None = None  # The cloud's, to which `spent_usd` belongs. Each run of `up` has its own.


class SnapshotBuilder:
    def __init__(self, fleet: Fleet) -> None:
        self._fleet = fleet
        self.requests = RecentRequests()
        self._windows: dict[str, RateWindow] = {}
        # Kept, so that the total does not fall while a link emulator is silent.
        self._egress_usd: dict[tuple[str, str], float] = {}
        self._booting_s: dict[str, float] = {}  # When each pod that has yet to answer was last seen to boot.
        self._spending = Slope()
        self._carrying = {(link.source, link.target): Slope() for link in fleet.links}
        self._granting: defaultdict[tuple[str, str], Slope] = defaultdict(Slope)
        # The gate, its total, and all gates'.
        self._last_granted: dict[tuple[str, str], tuple[str, int, int]] = {}

    def build(self, answers: Answers) -> ClusterSnapshot:
        for name, stats in answers.snapshots.items():
            self._windows.setdefault(name, RateWindow()).add(stats)
        seen = _stats_by_region(answers)
        self._note_boots(answers, seen)
        links = self._links(answers, seen)
        windows = [self._windows[name] for name in answers.snapshots]
        overall = figures(windows)
        regions = [self._region(region, seen.get(region.name), answers) for region in self._fleet.regions]
        spent_usd, usd_per_s = self._spend(answers)
        # A real cloud shows no bill, so the pools' rents are added up.
        if spent_usd is None and all(region.pools for region in regions):
            rents = [pool.usd_per_hour for region in regions for pool in region.pools]
            usd_per_s = None if None in rents else sum(filter(None, rents)) / 3600
        good_per_s = overall.good_per_s
        self.requests.note(request for stats in answers.snapshots.values() for request in stats.requests)
        return ClusterSnapshot(
            fleet=self._fleet.name,
            at_s=answers.at_s,
            figures=overall,
            tpot_objective_ms=next((stats.tpot_objective_ms for stats in answers.snapshots.values()), None),
            spent_usd=spent_usd,
            account=answers.listing.account if answers.listing else None,
            usd_per_hour=usd_per_s and 3600 * usd_per_s,
            usd_per_million_good=1e6 * usd_per_s / good_per_s if usd_per_s and good_per_s else None,
            regions=regions,
            links=links,
            controller=answers.controller,
            down=sorted(answers.silent | {node.name for node in answers.nodes if not node.running}),
            storage_troubles=_storage_troubles(answers) + _records_troubles(answers.records),
            settlers={name: each.settlers for name, each in answers.records.items() if each.settlers},
            requests=self.requests.newest(),
            waiting_stores=sorted(answers.waiting_stores),
            tenants=tenant_figures(windows),
            models=model_figures(windows, (pod for region in seen.values() for pod in region.pods)),
            settings_troubles=_settings_troubles(answers.settings) + _model_troubles(answers.nodes),
            provider_troubles=_provider_troubles(answers),
            needs_restart=sorted(node.name for node in answers.nodes if node.needs_restart),
            is_emulated=answers.is_emulated,
            has_real_engines=self._fleet.has_real_engines,
            nodes={node.name: node.url for node in answers.nodes if node.running},
        )

    def _note_boots(self, answers: Answers, seen: dict[str, RegionStats]) -> None:
        instances = answers.listing.instances if answers.listing else []
        self._booting_s |= {each.order.name: answers.at_s for each in instances if each.state == "booting"}
        heard = {pod.name for region in seen.values() for pod in region.pods if pod.answering}
        self._booting_s = {
            name: at_s
            for name, at_s in self._booting_s.items()
            if name not in heard and answers.at_s < at_s + _JOIN_S
        }

    def _links(self, answers: Answers, seen: dict[str, RegionStats]) -> list[LinkSnapshot]:
        readings = {(reading.source, reading.target): reading for reading in answers.readings}
        for ends, reading in readings.items():
            self._egress_usd[ends] = reading.egress_usd
            self._carrying[ends].add(answers.at_s, reading.carried_bytes)
        granted = {}
        for (gate, source, target), total in answers.granted_bytes.items():
            # Each gate counts from when it took the link over, and only the owner reports.
            last_gate, last_total, all_gates = self._last_granted.get((source, target), (gate, total, 0))
            all_gates += total - last_total if gate == last_gate and total >= last_total else 0
            self._last_granted[source, target] = gate, total, all_gates
            granted[source, target] = self._granting[source, target]
            granted[source, target].add(answers.at_s, all_gates)
        return [
            _link(link, seen.get(link.source), readings.get(ends), self._carrying[ends], granted.get(ends))
            for ends, link in self._fleet.link_between.items()
        ]

    def _spend(self, answers: Answers) -> tuple[float | None, float | None]:
        if answers.pods_usd is None:
            return None, None
        usd = answers.pods_usd + sum(self._egress_usd.values())
        self._spending.add(answers.at_s, usd)
        return usd, self._spending.per_s()

    def _region(self, region: Region, region_stats: RegionStats | None, answers: Answers) -> RegionSnapshot:
        listing, here = answers.listing, [node for node in answers.nodes if node.region == region.name]
        schedulers = [node.name for node in here if node.name in answers.snapshots]
        heard = {pod.name: pod for pod in region_stats.pods} if region_stats else {}
        instances = listing.instances if listing else []
        rented = {each.order.name: each for each in instances if each.order.region == region.name}
        # Schedulers remember a pod for a while after it has gone, and know of some that were started by hand.
        names = {*rented, *(node.name for node in here if node.role in POD_ROLES)}
        names |= {pod.name for pod in heard.values() if pod.answering}
        unheard: PodState = "silent" if region_stats else "unknown"
        pods = [
            _pod(
                region,
                name,
                rented.get(name),
                heard.get(name),
                "booting" if name in self._booting_s else unheard,
            )
            for name in sorted(names, key=_in_number_order)
        ]
        quote = listing.quotes.get(region.name) if listing else None
        return RegionSnapshot(
            region.name,
            region.cloud,
            figures(self._windows[name] for name in schedulers),
            pods,
            len(schedulers),
            (quote and quote.spot_usd_per_hour) or None,
            (quote and quote.on_demand_usd_per_hour) or None,
            [*_pools(region, names, rented, quote)] if region.pools else [],
            region.geo or "",
        )


def _pools(
    region: Region, pods: set[str], rented: dict[str, Instance], quote: Quote | None
) -> Iterator[PoolSnapshot]:
    counts = Counter([region.pool_of(name, spot=each.order.spot) for name, each in rented.items()])
    counts.update(filter(None, map(region.pool_named_in, pods - rented.keys())))  # Others are in no pool.
    for name, pool in region.pool_named.items():
        price = quote.by_pool.get(name) if quote else None
        usd = price and price * pool.billed_pods(counts[pool])
        yield PoolSnapshot(name, pool.market, pool.profile, counts[pool], region.quota_of(pool), price, usd)


def _provider_troubles(answers: Answers) -> list[str]:
    unserved = sum([Counter(each.unserved) for each in answers.snapshots.values()], Counter[str]())
    waits = [f"Requests that wait for a pod of {model}: {count}" for model, count in sorted(unserved.items())]
    troubles = [*(answers.listing.troubles if answers.listing else ()), *waits]
    if pods := sorted({pod for each in answers.snapshots.values() for pod in each.missing_notices}):
        others = f" and {len(pods) - 1} more" * (len(pods) > 1)
        troubles.append(f"The cloud's notices cannot be read at {pods[0]}{others}")
    return troubles


def _storage_troubles(answers: Answers) -> list[str]:
    snapshots, troubles = answers.snapshots, []
    if refused := [name for name, stats in snapshots.items() if stats.store_writable is False]:
        regions = sorted({node.region for node in answers.nodes if node.name in refused})
        where = "" if len(refused) == len(snapshots) else f" from {', '.join(regions)}"
        troubles.append(f"The store takes no writes{where}")
    elif answers.unwritable_stores:  # The other nodes may still have a majority.
        troubles.append(f"No writes through {', '.join(sorted(answers.unwritable_stores))}")
    troubles += [f"{name} {why}" for name, why in sorted(answers.waiting_stores.items())]
    if stuck := sorted(name for name, stats in snapshots.items() if stats.overdue_facts):
        troubles.append(f"Outcomes cannot be saved at {', '.join(stuck)}")
    return troubles


def _records_troubles(records: dict[str, RecordsStatus]) -> list[str]:
    settlers = [(name, settler) for name, each in records.items() for settler in each.settlers]
    found = {
        "A recorder's disk refuses writes at": {
            name for name, each in records.items() if each.is_disk_failing
        },
        "Usage totals are falling behind at": {
            name for name, each in settlers if each.checkpoint_age_s > _STALLED_S
        },
        "Some outcomes cannot become final without two recorders of": {
            trio for _, each in settlers for trio in each.lagging_trios
        },
    }
    return [f"{trouble} {', '.join(sorted(names))}" for trouble, names in found.items() if names]


def _settings_troubles(settings: dict[str, SettingsStatus]) -> list[str]:
    newest = max((status.serial for status in settings.values()), default=0)
    behind = sorted(
        name for name, status in settings.items() if status.serial < newest and not status.refusal
    )
    troubles = [
        f"{name} kept its old settings: {each.refusal}" for name, each in settings.items() if each.refusal
    ]
    return sorted(troubles) + [f"Older tenants and objectives at {', '.join(behind)}"] * bool(behind)


def _model_troubles(nodes: Iterable[NodeEntry]) -> list[str]:
    names = ", ".join(sorted(node.name for node in nodes if node.has_other_model))
    return [f"No work for {names}, started with another model, tokenizer or chat template"] if names else []


def _stats_by_region(answers: Answers) -> dict[str, RegionStats]:
    return {
        name: region_stats
        for stats in answers.snapshots.values()
        for name, region_stats in stats.regions.items()
    }


def _pod(
    region: Region, name: str, rented: Instance | None, heard: PodStats | None, unheard: PodState
) -> PodSnapshot:
    on_demand = bool(rented and region.pool_of(name, spot=rented.order.spot).market == "on-demand")
    role = ("decode" if heard.decodes else "prefill") if heard else rented.order.role if rented else "decode"
    is_booting = rented is not None and rented.state == "booting"
    if not (heard and heard.answering):
        return PodSnapshot(name, role, "booting" if is_booting else unheard, on_demand)
    if heard.fault and is_booting:  # A pod may join before its engine is up.
        return PodSnapshot(name, role, "booting", on_demand, fault=heard.fault)
    if heard.fault:
        return PodSnapshot(name, role, "failing", on_demand, streams=heard.streams, fault=heard.fault)
    state: PodState = "leaving" if not heard.open or (rented and rented.state == "noticed") else "serving"
    if state == "serving" and heard.slowdown > _SLOW:
        state = "slow"
    loads = round(heard.busy_fraction, 3), round(heard.memory_fraction, 3)
    return PodSnapshot(
        name,
        role,
        state,
        on_demand,
        *loads,
        heard.streams,
        activity="decode" if heard.streams else "prefill" if heard.is_prefilling else "idle",
        waiting=heard.waiting,
        host_fraction=heard.host_fraction and round(heard.host_fraction, 3),
        slowdown=round(heard.slowdown, 2),
        model=heard.model,
        is_unproven=heard.is_unproven,
        abilities=heard.abilities,
        warnings=(HIDDEN_HITS,) * heard.hides_hits + (_NO_CHATS,) * heard.rejects_chats,
    )


def _link(
    link: Link,
    region_stats: RegionStats | None,
    reading: Reading | None,
    carried: Slope,
    granted: Slope | None,
) -> LinkSnapshot:
    state = (
        next((state for state in region_stats.links if state.to_region == link.target), None)
        if region_stats
        else None
    )
    carried_bytes_per_s = carried.per_s() if reading else None
    cache_bytes_per_s = granted.per_s() if granted else None
    if cache_bytes_per_s is None and state:  # The gate's own rate forgets a transfer within seconds.
        cache_bytes_per_s = state.used_bytes_per_s
    true_gbps = (0.0 if reading.cut else reading.gbps) if reading else None
    health: LinkHealth = (
        "unknown" if not state else "carrying" if state.capacity_bytes_per_s else "unanswered"
    )
    return LinkSnapshot(
        link.source,
        link.target,
        link.reserved_gbps,
        link.emulated_gbps or link.reserved_gbps,
        state.capacity_bytes_per_s / BYTES_PER_S_PER_GBPS if state else None,
        carried_bytes_per_s and carried_bytes_per_s / BYTES_PER_S_PER_GBPS,
        cache_bytes_per_s and cache_bytes_per_s / BYTES_PER_S_PER_GBPS,
        state.backlog_s if state else None,
        true_gbps,
        "cut" if true_gbps == 0 else health,
        carried.risen if reading else None,
        granted.risen if granted else None,
    )


def _in_number_order(name: str) -> str:
    return re.sub(r"\d+", lambda number: number[0].zfill(9), name)
