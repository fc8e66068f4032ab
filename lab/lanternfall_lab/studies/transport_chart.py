"""Asks the real planner which transport it would use, over a grid of conditions, and draws the answers.

The client's region has an idle prefill pod and nowhere to decode, so the request must end up on the remote
region's decode pod. The question is only how its cache gets there.
"""

from dataclasses import dataclass
from pathlib import Path
from random import Random
from typing import get_args

import numpy as np
from matplotlib.colors import ListedColormap, to_rgba
from matplotlib.figure import Figure
from matplotlib.patches import Patch
from msgspec.structs import replace

from lanternfall.config.errors import InputError
from lanternfall.config.fleet import BYTES_PER_S_PER_GBPS, DEFAULT_PROFILE, Fleet, Link, Region
from lanternfall.config.loader import load_fleet
from lanternfall.link.pacer import CreditPacer
from lanternfall.protocol.control import Load
from lanternfall.protocol.links import LinkState
from lanternfall.protocol.placement import Transport
from lanternfall.protocol.request import Request
from lanternfall.protocol.serving import Granted, Urgency
from lanternfall.protocol.tokens import BLOCK_TOKENS, HASH_BYTES, TOKEN_BYTES, reusable_blocks
from lanternfall.scheduler.routing.grants import placement_of
from lanternfall.scheduler.routing.plan import RoutingRequest
from lanternfall.scheduler.routing.planner import JointPlanner
from lanternfall.scheduler.state.pods import ClusterState
from lanternfall.scheduler.streams.stream import PendingOffer

PROMPT_TOKENS = 6000
_GBPS = np.geomspace(0.4, 100, 25)
_CACHED_SHARES = np.linspace(0, 1, 21)
_FAR_LOADS = {"idle": (0.0, 0.0), "prefill queue of 0.5 s": (0.5, 0.5), "prefill queue of 5 s": (0.5, 5.0)}
_COLOURS = {"reuse": "#2f9e44", "recompute": "#f08c00", "ship": "#1971c2", "stream": "#9c36b5"}
_NOT_ON_TIME = "#e9ecef"


@dataclass(frozen=True)
class Conditions:
    gbps: float
    cached_share: float
    cached_at: str  # `near` or `far`.
    far_decode_fill: float
    far_queue_s: float


def two_regions(like: str) -> Fleet:
    """With that built-in fleet's model, its first link's round trip and its lowest egress price."""
    model = load_fleet(like)
    usd_per_gb = min(link.egress_usd_per_gb for link in model.links)
    link = replace(model.links[0], reserved_gbps=2 * _GBPS[-1], egress_usd_per_gb=usd_per_gb)
    links: tuple[Link, ...] = (
        replace(link, source="near", target="far"),
        replace(link, source="far", target="near"),
    )
    regions = (
        Region(name="near", cloud="any", prefill_pods=1, decode_pods=0),
        Region(name="far", cloud="any", prefill_pods=0, decode_pods=1),
    )
    return Fleet(name=like, regions=regions, links=links, profiles={DEFAULT_PROFILE: model.default_profile})


def chosen_transport(fleet: Fleet, conditions: Conditions) -> Transport | None:
    """`None` if no plan would be on time."""
    hashes = Random(0).randbytes(reusable_blocks(PROMPT_TOKENS) * HASH_BYTES)
    request = Request("chart", "default", bytes(PROMPT_TOKENS * TOKEN_BYTES), b"", hashes, 300, 0.0, 600.0)
    limit_s = fleet.objectives.ttft_s(fleet.default_profile, PROMPT_TOKENS)
    routing = RoutingRequest(request, PROMPT_TOKENS, hashes, limit_s, Urgency.NEW, set(), 300)
    plan = JointPlanner(_cluster_state(fleet, conditions, hashes), Random(0)).plan(routing)
    if plan is None:
        return None
    cached_tokens, reused_tokens = (
        n * BLOCK_TOKENS for n in (plan.first_block, plan.route[0].expected_blocks)
    )
    fetched = not plan.route[-1].computes
    granted = Granted(0, 0.0, 0, cached_tokens, reused_tokens, fetched)
    transport = placement_of(PendingOffer(0, plan, Urgency.NEW, PROMPT_TOKENS, limit_s), granted, 1).transport
    return None if transport == "unknown" else transport


def _cluster_state(fleet: Fleet, conditions: Conditions, hashes: bytes) -> ClusterState:
    cluster_state, lanes = ClusterState(fleet, "near"), fleet.default_profile.lanes
    for name, region in cluster_state.regions.items():
        fill, queue_s = (conditions.far_decode_fill, conditions.far_queue_s) if name == "far" else (0.0, 0.0)
        prefill_lanes = int(lanes * (1 - fill))
        load = Load(
            pod=name,
            incarnation=1,
            decodes=name == "far",
            open=True,
            prefill_lanes=prefill_lanes,
            busy_lanes=prefill_lanes if queue_s else 0,
            next_lane_s=0.0,
            queued_s=queue_s * prefill_lanes,
            decode_fill=fill,
            memory_fill=0.0,
            slowdown=1.0,
            waiting=0,
            queued_tokens=0,
            streams=0,
            context_tokens=0,
        )
        pod = cluster_state.report(region, load, 0.0)
        for _ in range(20):  # Prices are smoothed, so let them settle.
            cluster_state.rank(region, [pod])
        if name == conditions.cached_at:
            blocks = round(conditions.cached_share * len(hashes) / HASH_BYTES)
            cluster_state.prefix_index.note(pod.number, hashes[: blocks * HASH_BYTES], b"")
    cluster_state.prefix_index.apply()
    capacity = conditions.gbps * BYTES_PER_S_PER_GBPS
    leased = CreditPacer(fleet, fleet.links[0], 0.0).bytes_per_s(capacity)
    cluster_state.local.links = {"far": LinkState("far", capacity, leased, 0.0, 0.0)}
    return cluster_state


def draw(path: Path) -> None:
    kinds = [*get_args(Transport), None]
    colours = ListedColormap([to_rgba(_COLOURS.get(kind or "", _NOT_ON_TIME)) for kind in kinds])
    rows = [(two_regions(like), where) for like in ("lanternfall", "small-kv") for where in ("near", "far")]
    figure = Figure(figsize=(11, 11), layout="constrained")
    grid = figure.subplots(len(rows), len(_FAR_LOADS), sharex=True, sharey=True)
    for (fleet, where), panels in zip(rows, grid, strict=True):
        for (title, load), axes in zip(_FAR_LOADS.items(), panels, strict=True):
            cells = [
                [
                    kinds.index(chosen_transport(fleet, Conditions(gbps, share, where, *load)))
                    for gbps in _GBPS
                ]
                for share in _CACHED_SHARES
            ]
            axes.pcolormesh(_GBPS, 100 * _CACHED_SHARES, cells, cmap=colours, vmin=0, vmax=len(kinds) - 1)
            axes.set(xscale="log", xlim=(_GBPS[0], _GBPS[-1]), ylim=(0, 100))
            axes.set_xticks([0.4, 1, 4, 10, 20, 100], ["0.4", "1", "4", "10", "20", "100"])
            axes.set_title(f"far side: {title}", fontsize=10)
        size_kb, usd = fleet.default_profile.kv_bytes_per_token / 1000, fleet.links[0].egress_usd_per_gb
        price = f"${usd:g} a GB" if usd else "flat rate"
        panels[0].set_ylabel(f"{size_kb:.0f} KB a token, {price}\n% cached on the {where} side")
    for axes in grid[-1]:
        axes.set_xlabel("link, Gb/s")
    legend = [Patch(color=colours(n), label=kind or "no plan is on time") for n, kind in enumerate(kinds)]
    figure.legend(handles=legend, loc="outside lower center", ncols=len(kinds), frameon=False)
    figure.suptitle(
        f"How the planner gets a {PROMPT_TOKENS:,}-token prompt to a decode pod in another region"
    )
    try:
        figure.savefig(path, dpi=80)
    except (OSError, ValueError) as error:
        raise InputError(f"cannot write {path}: {error}") from None
