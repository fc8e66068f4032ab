"""Does choosing among pools pay? One fleet with a reserved pool and two kinds of spot server, against its rivals.

    python -m lanternfall_lab.studies.sizing.pools FOLDER --seed 7311 --seeds 3 [--fluid]

Three regions of `servers`, one in each cloud, serve `day` on the moving spot market. Each has four reserved
servers, which are already paid for in every variant, so the dollars are the rent and the egress beyond them. The
small server is assumed: it does half of the work for half of the list price, so neither kind is better until prices
move. Each kind's price wanders by itself, and a reclaim strikes both alike.
"""

from pathlib import Path
from statistics import fmean
from typing import Annotated

import msgspec
import typer
from msgspec.structs import replace

from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import Fleet
from lanternfall.config.loader import checked, load_fleet
from lanternfall.config.pools import Pool
from lanternfall.runtime.process import write_atomically
from lanternfall_lab.options import Options
from lanternfall_lab.studies.sizing.frontier import run_trials

REGIONS = "us-east", "asia-east", "eu-north"
_SCALE = 0.0035
_RESERVED_PODS = 4
_RENTED_SERVERS = 10  # In each region at the start, counted in large ones.
_QUOTA_PODS = 90
_SIZES = {"large": 1.0, "small": 0.5}
VARIANTS = {"both": ("large", "small"), "large": ("large",), "small": ("small",)}


def halved(server: Profile) -> Profile:
    """A decode step's fixed cost stays, so that half as many streams keep the same pace."""
    slower = ("prefill_b_ms", "prefill_c_ms", "decode_e_ms", "decode_f_ms")
    return replace(
        server,
        **{key: 2 * getattr(server, key) for key in slower},
        memory_bytes=server.memory_bytes // 2,
        spot_usd_per_hour=server.spot_usd_per_hour / 2,
    )


def fleet_with(kinds: tuple[str, ...]) -> Fleet:
    fleet = load_fleet("servers", _SCALE)
    pools = [Pool(name="owned", market="reserved", pods=_RESERVED_PODS)]
    for kind in kinds:
        pods = round(_RENTED_SERVERS / len(kinds) / _SIZES[kind])
        pools.append(
            Pool(name=kind, market="spot", profile="small" if kind == "small" else "default", pods=pods)
        )
    sizes = {
        "decode_pods": sum(pool.pods for pool in pools),
        "min_decode_pods": _RESERVED_PODS,
        "max_pods": _QUOTA_PODS,
    }
    return checked(
        replace(
            fleet,
            regions=tuple(replace(fleet.region_named[name], pools=tuple(pools), **sizes) for name in REGIONS),
            links=tuple(link for link in fleet.links if {link.source, link.target} <= set(REGIONS)),
            profiles=fleet.profiles | {"small": halved(fleet.default_profile)},
            stores=3,
        ),
        "the study's fleet",
    )


def main(
    folder: Path,
    seed: int = 1,
    seeds: int = 3,
    seconds: int = 1200,
    fluid: bool = False,
    jobs: int = 4,
    run: Annotated[
        list[str] | None, typer.Option(help="KINDS:SIZER, such as both:threshold,target=0.7.")
    ] = None,
) -> None:
    first = None
    for each in run or ["both:dpp", "large:dpp", "small:dpp", "both:threshold"]:
        kinds, _, sizer = each.partition(":")
        (folder / kinds).mkdir(parents=True, exist_ok=True)
        path = folder / f"{kinds}.json"
        write_atomically(path, msgspec.json.encode(fleet_with(VARIANTS[kinds])))
        options = Options(fleet=str(path), workload="day", seconds=seconds, warmup_s=240, seed=seed)
        [point] = run_trials([sizer], options, seeds, folder / kinds, fluid, jobs)
        first = first or point
        pairs = zip(first.trials, point.trials, strict=True)
        ratios = [one.usd_per_million_good / other.usd_per_million_good for one, other in pairs]
        worst = min(trial.worst_minute_share for trial in point.trials)
        print(
            f"{each:30} ${point.usd_per_million_good:,.0f} a million good, {point.good_share:.2%} good,",
            f"{point.days_held} of {seeds} held, worst minute {worst:.1%};",
            f"the first costs {fmean(ratios):.3f} of it ({min(ratios):.3f} to {max(ratios):.3f})",
            flush=True,
        )


if __name__ == "__main__":
    typer.run(main)
