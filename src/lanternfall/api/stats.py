"""What a scheduler tells an operator: totals and beliefs that it keeps anyway, read only when asked for."""

import time
from typing import TYPE_CHECKING, Literal

from msgspec import Struct

from lanternfall.api.metrics import Metrics
from lanternfall.api.request_log.records import Status, summarize, unpack
from lanternfall.api.request_log.writer import Writer
from lanternfall.api.tenants_keys import Account, Keyring, TenantTotals
from lanternfall.protocol.control_messages_links import LinkState
from lanternfall.protocol.request import ReportedTransport
from lanternfall.scheduler.cluster_state import PodView

if TYPE_CHECKING:
    from lanternfall.scheduler.scheduler import Scheduler

_LISTED_REQUESTS = 6
_FIRST_WRITE_S = 10.0  # A new scheduler may take this long to find out whether the store takes writes.


class GlanceAsk(Struct, frozen=True):
    regions: list[str]  # Whose pods and links to describe.


class PodGlance(Struct, frozen=True, array_like=True, gc=False):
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


class RegionGlance(Struct, frozen=True):
    pods: list[PodGlance]
    links: list[LinkState]  # Outbound.


class RequestGlance(Struct, frozen=True, gc=False):
    id: str
    at_s: float
    scheduler: str
    status: Status | Literal["unknown"]  # Of its connections to this scheduler.
    prompt_tokens: int
    cached_tokens: int | None
    transport: ReportedTransport | None
    moved: bool  # To another pod or scheduler, after it was accepted.


class TenantGlance(Struct, frozen=True, gc=False):
    totals: TenantTotals
    streams: int
    weight: float
    max_requests_per_s: float | None  # At each scheduler, as is the next.
    max_streams: int | None


class Glance(Struct, frozen=True):
    """All counts run from the scheduler's start."""

    incarnation: int
    uptime_s: float
    streams: int
    counts: dict[str, float]
    transports: dict[str, float]
    first_tokens: dict[str, float]  # How many came within each number of seconds.
    regions: dict[str, RegionGlance]
    requests: list[RequestGlance]
    store_writable: bool | None = None
    unspooled_records: int = 0  # Which its own disk has refused.
    token_times: dict[
        str, float
    ] = {}  # How many replies' mean time per token was within each number of seconds.
    tenants: dict[str, TenantGlance] = {}  # Those in force.
    tpot_objective_ms: float | None = None


def glance(
    scheduler: "Scheduler", metrics: Metrics, ledger: Writer, keyring: Keyring, ask: GlanceAsk
) -> Glance:
    tally, view = scheduler.tally, scheduler.view
    is_starting = scheduler.port.now_s() < scheduler.started_s + _FIRST_WRITE_S
    counts: dict[str, float] = {
        "offered": tally.offered,
        "refused": tally.refused,
        "forwarded": tally.forwarded,
        "failovers": tally.failovers,
        "prompt_tokens": metrics.cache_queries,  # Of the requests whose cache hit is known.
        "cached_tokens": metrics.cache_hits,
        "host_queries": metrics.host_queries,
        "host_tokens": metrics.host_hits,
        "late": scheduler.outlet.late,
        "output_tokens": scheduler.outlet.output_tokens,
    }
    counts["completed"], counts["unfinished"] = metrics.endings()
    regions = {
        name: RegionGlance(
            [_pod(pod) for pod in view.pods.values() if pod.region is region], list(region.links.values())
        )
        for name, region in view.regions.items()
        if name in ask.regions
    }
    started_ms = 1000 * (time.time() - (scheduler.port.now_s() - scheduler.started_s))
    return Glance(
        scheduler.port.me.incarnation,
        scheduler.port.now_s() - scheduler.started_s,
        scheduler.open_streams,
        counts,
        {**metrics.transports},
        metrics.first_token_s.buckets(),
        regions,
        [_request(packed, started_ms) for packed in ledger.newest(_LISTED_REQUESTS)],
        metrics.store_writable() or (None if is_starting else False),
        metrics.unspooled_records(),
        metrics.token_s.buckets(),
        {tenant.name: _tenant(keyring.accounts[tenant.name]) for tenant in view.fleet.tenants},
        view.fleet.objectives.tpot_ms,
    )


def _tenant(account: Account) -> TenantGlance:
    tenant = account.tenant
    limits = tenant.weight, tenant.max_requests_per_s, tenant.max_streams
    return TenantGlance(account.totals, account.open_streams, *limits)


def _pod(pod: PodView) -> PodGlance:
    load = pod.load
    busy_fraction = load.decode_fill + load.busy_lanes / pod.profile.lanes
    return PodGlance(
        pod.name,
        load.decodes,
        pod.up,
        load.open,
        busy_fraction,
        load.memory_fill,
        load.streams,
        load.fault,
        load.host_fill if pod.profile.host_memory_bytes else None,
        load.waiting,
        bool(load.busy_lanes or load.waiting),
        load.pace,
    )


def _request(packed: bytes, started_ms: float) -> RequestGlance:
    records = unpack(packed)
    first, last = records[0], summarize(records) or records[0]
    was_cut_short = last.status == "running" and last.at_ms < started_ms  # By a crash.
    return RequestGlance(
        first.id,
        first.at_ms / 1000,
        first.scheduler,
        "unknown" if was_cut_short else last.status,
        last.prompt_tokens,
        last.cached_tokens,
        next((record.placement.transport for record in records if record.placement), None),
        any(record.event in ("moved", "resumed") for record in records),
    )
