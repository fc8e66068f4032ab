"""A scheduler's stats snapshot, for `status` and the dashboard: its counters and its view of the cluster.

The scheduler keeps all of these anyway, and they are read only when an operator asks.
"""

from collections.abc import Sequence
from typing import TYPE_CHECKING, Literal

from msgspec import Struct

from lanternfall.api.errors import HUNG_UP, SUPERSEDED
from lanternfall.api.observe.metrics import Metrics, ModelMetrics
from lanternfall.api.reply.outcome import Outcome
from lanternfall.api.tenants.accounts import Account, Keyring, TenantTotals
from lanternfall.protocol.links import LinkState
from lanternfall.protocol.needs import Need
from lanternfall.protocol.placement import ReportedTransport
from lanternfall.records.facts import Ending
from lanternfall.scheduler.pool import Pool
from lanternfall.scheduler.state.pods import PodState

if TYPE_CHECKING:
    from lanternfall.scheduler.scheduler import Scheduler

_LISTED_TENANTS = 50
_FIRST_WRITE_S = 10.0  # A new scheduler may take this long to find out whether the store takes writes.


class StatsQuery(Struct, frozen=True):
    regions: list[str]  # The regions whose pods and links are wanted.
    probed: list[str] = []  # Pods that the scheduler is to try to reach.
    with_needs: bool = False


class PodStats(Struct, frozen=True, array_like=True, gc=False):
    name: str
    decodes: bool
    answering: bool
    open: bool
    busy_fraction: float  # Of its lanes. Above 1 when work is queued.
    memory_fraction: float
    streams: int
    fault: str = ""  # Why its engine cannot serve.
    host_fraction: float | None = None  # Of its host memory, if it has any.
    waiting: int = 0  # Requests in its prefill queue.
    is_prefilling: bool = False
    slowdown: float = 1.0  # Its engine's measured time over its profile's.
    model: str = ""
    is_unproven: bool = False  # Its real engine is known only by its answers.
    abilities: tuple[str, ...] | None = None  # Those of its real engine, beyond a stock one's.
    hides_hits: bool = False  # As in `ServedModel`, like the next.
    rejects_chats: bool = False


class RegionStats(Struct, frozen=True):
    pods: list[PodStats]
    links: list[LinkState]  # Outbound.


class RequestStats(Struct, frozen=True, gc=False):
    id: str
    at_s: float
    scheduler: str
    # Of its connection to this scheduler. The dashboard clears it once a running one is no longer listed.
    status: Ending | Literal["running"] | None
    prompt_tokens: int
    cached_tokens: int | None
    transport: ReportedTransport | None
    moved: bool  # Whether it changed pod or scheduler after it was accepted.
    tenant: str = ""


class TenantStats(Struct, frozen=True, gc=False):
    totals: TenantTotals
    streams: int
    weight: float
    max_requests_per_s: float | None  # At each scheduler.
    max_streams: int | None  # At each scheduler.
    opened_s: float = 0.0  # The scheduler's uptime when these totals began.
    max_tokens_per_min: int | None = None  # This and the next are over the whole fleet.
    model_tokens_per_min: dict[str, int] = {}
    geos: tuple[str, ...] = ()


class StatsSnapshot(Struct, frozen=True):
    """All counts run from the scheduler's start."""

    incarnation: int
    uptime_s: float
    streams: int
    counts: dict[str, float]
    transports: dict[str, float]
    first_tokens: dict[str, float]  # The TTFT histogram: cumulative counts, by their bound in seconds.
    regions: dict[str, RegionStats]
    requests: list[RequestStats]
    store_writable: bool | None = None
    overdue_facts: int = 0  # Those that neither recorders nor the store have taken.
    token_times: dict[str, float] = {}  # The histogram of each reply's mean TPOT.
    tenants: dict[str, TenantStats] = {}  # Only the busiest, and none that has been removed.
    tpot_objective_ms: float | None = None
    unreached: list[str] = []  # The probed pods that have yet to answer.
    models: dict[str, dict[str, float]] = {}  # Each one's part of some of `counts`.
    needs: list[Need] = []  # Those of recent requests that not every pod of their model could serve.
    # Bound tenants' `geos` and `models`. Release 0.4.0 does not say.
    bindings: set[tuple[tuple[str, ...], tuple[str, ...] | None]] | None = None
    unserved: dict[str, int] = {}  # By model: the requests that wait for it to get a pod.
    missing_notices: list[str] = []  # The pods that cannot read their cloud's notices.


def stats(
    scheduler: "Scheduler", metrics: Metrics, recent: Sequence[Outcome], keyring: Keyring, ask: StatsQuery
) -> StatsSnapshot:
    counters, fleet_state = scheduler.counters, scheduler.fleet_state
    is_starting = scheduler.io.now_s() < scheduler.started_s + _FIRST_WRITE_S
    totals = metrics.of_all_models()
    tenants = scheduler.tenants.in_force.values() if ask.with_needs else ()
    counts: dict[str, float] = {
        "offered": counters.offered + metrics.misdirected,
        "refused": counters.refused + metrics.misdirected,
        "forwarded": counters.forwarded,
        "failovers": counters.failovers,
        "prompt_tokens": totals.cache_queries,  # Of the requests whose cache hit is known.
        "cached_tokens": totals.cache_hits,
        "host_queries": totals.host_queries,
        "host_tokens": totals.host_hits,
        "late": totals.completed_late,  # Counted as they complete, so that both fall in one window.
        "output_tokens": scheduler.sequencer.output_tokens,
        "completed": totals.completed.total(),
        "unfinished": _failed(totals),
    }
    regions = {
        name: RegionStats(
            [_pod(pod, fleet_state.fleet.default_model.name) for pod in fleet_state.pods_in(name)],
            list(region.links.values()),
        )
        for name, region in fleet_state.regions.items()
        if name in ask.regions
    }
    return StatsSnapshot(
        scheduler.io.me.incarnation,
        scheduler.io.now_s() - scheduler.started_s,
        scheduler.open_streams,
        counts,
        {**totals.transports},
        totals.first_token_s.buckets(),
        regions,
        [_request(outcome) for outcome in reversed(recent)],
        metrics.store_writable() or (None if is_starting else False),
        metrics.unlogged_records(),
        totals.token_s.buckets(),
        {each.name: _tenant(each, scheduler.started_s) for each in keyring.busiest(_LISTED_TENANTS)},
        fleet_state.fleet.objectives.tpot_ms,
        scheduler.reachability.probe(ask.probed),
        {
            name: _model_counts(pool, metrics.of_model[name])
            for name, pool in scheduler.pools.items()
            if name in metrics.of_model
        },
        list(scheduler.demand.needed_s) if ask.with_needs else [],
        {(each.geos, each.models) for each in tenants if each.geos},
        {name: len(pool.unserved) for name, pool in scheduler.pools.items() if pool.unserved},
        scheduler.demand.pods_that_miss_notices(),
    )


def _model_counts(pool: Pool, metrics: ModelMetrics) -> dict[str, float]:
    return {
        "offered": pool.offered,
        "refused": pool.refused,
        "late": metrics.completed_late,
        "completed": metrics.completed.total(),
        "unfinished": _failed(metrics),
        "prompt_tokens": metrics.cache_queries,
        "cached_tokens": metrics.cache_hits,
    }


def _failed(metrics: ModelMetrics) -> int:
    """Leaves out the requests that their clients ended, or took to another connection."""
    unfinished = metrics.unfinished
    return unfinished.total() - unfinished[HUNG_UP.code] - unfinished[SUPERSEDED.code]


def _tenant(account: Account, started_s: float) -> TenantStats:
    tenant = account.tenant
    return TenantStats(
        account.totals,
        account.open_streams,
        tenant.weight,
        tenant.max_requests_per_s,
        tenant.max_streams,
        account.opened_s - started_s,
        tenant.max_tokens_per_min,
        {model: limit for model, limit in (tenant.model_tokens_per_min or {}).items() if limit},
        tenant.geos or (),
    )


def _pod(pod: PodState, default_model: str) -> PodStats:
    load = pod.load
    busy_fraction = load.decode_fill + load.busy_lanes / pod.profile.lanes
    return PodStats(
        pod.name,
        load.decodes,
        pod.up,
        load.open,
        busy_fraction,
        load.memory_fill,
        load.streams,
        load.fault or (load.model.fault if load.model else ""),
        load.host_fill if pod.profile.host_memory_bytes else None,
        load.waiting,
        bool(load.busy_lanes or load.waiting),
        load.slowdown,
        load.model_name or default_model,
        bool(load.model and not load.model.is_proven),
        load.model.ability_names if load.model else None,
        bool(load.model and load.model.hides_hits),
        bool(load.model and load.model.rejects_chats),
    )


def _request(outcome: Outcome) -> RequestStats:
    leg = outcome.leg
    return RequestStats(
        leg.request.id,
        leg.request.arrived_ms / 1000,
        leg.scheduler,
        outcome.ending or "running",
        outcome.prompt_tokens,
        outcome.cached_tokens,
        outcome.plans[0][1].transport if outcome.plans else None,
        bool(leg.leg) or len(outcome.plans) > 1,
        leg.tenant,
    )
