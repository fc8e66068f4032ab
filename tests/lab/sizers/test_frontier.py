import msgspec
import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from lanternfall.cli.main import app
from lanternfall.config.errors import InputError
from lanternfall.config.fleet import Sizing
from lanternfall.config.loader import load_fleet
from lanternfall.runtime.cores import parse_sizer
from lanternfall_lab.emulation.events import Reclaim, SetPrice
from lanternfall_lab.options import Options, setting_of
from lanternfall_lab.sizers.hindsight import hindsight_usd
from lanternfall_lab.studies.sizing.trial import fluid_trial, simulated_trial
from lanternfall_lab.workloads.demand import DEMAND_SHAPES, day, rates_of

LAPTOP = load_fleet("laptop")  # Three to six pods in each of three regions, at $6 a minute, booting in two.

HINDSIGHT = {
    "the minimums are paid for": ([], [0] * 4, 4 * 9 * 6),
    "a later need is paid for from its order": ([], [9, 9, 9, 9.5], 4 * 9 * 6 + 3 * 6),
    "extra pods go where they are cheap": ([SetPrice(region="us-west", factor=0.5)], [12] * 4, 4 * (36 + 18)),
    "a reclaim is foreseen, and its replacements boot beforehand": (
        [Reclaim(at_s=150, region="us-west", fraction=1)],
        [9] * 4,
        4 * 9 * 6 + 2 * 3 * 6,
    ),
}


@pytest.mark.parametrize(("events", "needed_pods", "usd"), HINDSIGHT.values(), ids=HINDSIGHT)
def test_hindsight(events, needed_pods, usd):
    assert hindsight_usd(LAPTOP, events, 0, 60, needed_pods) == pytest.approx(usd, rel=0.01)


def test_each_region_of_day_is_busiest_in_its_own_afternoon():
    options = Options(fleet="lanternfall", workload="day", seconds=2400, warmup_s=0)
    rates = rates_of(day, setting_of(options, load_fleet("lanternfall")))
    busiest = {r: max(range(24), key=lambda hour: rates(r, 100 * hour)) for r in ("eu-west", "asia-east")}
    assert busiest == {"eu-west": 15, "asia-east": 7}
    assert rates("eu-west", 1500) == pytest.approx(25_000 / 6)


@pytest.mark.parametrize("name", DEMAND_SHAPES)
def test_every_demand_shape_moves_and_stays_within_what_the_quotas_can_serve(name):
    options = Options(fleet="lanternfall", workload=name, seconds=3600, warmup_s=300)
    fleet = load_fleet("lanternfall")
    rates = rates_of(DEMAND_SHAPES[name], setting_of(options, fleet))
    totals = [sum(rates(region, at_s) for region in fleet.region_named) for at_s in range(0, 3900, 10)]
    assert 1.15 * min(totals) < max(totals) < 25_000


@pytest.mark.parametrize(
    "variant", ["best", "dpp,v", "dpp,v=high", "fixed,v=1", "threshold,speed=2", "threshold,target=0"]
)
def test_a_bad_sizer_is_the_users_error(variant):
    with pytest.raises(InputError):
        parse_sizer(variant)


def test_dpp_shrinks_a_simulated_fleet_of_real_pods_and_every_request_stays_good(tmp_path):
    regions = tuple(replace(region, min_prefill_pods=0, min_decode_pods=1) for region in LAPTOP.regions)
    fleet = replace(LAPTOP, regions=regions, boot_s=10, sizing=Sizing(slot_s=5))
    (path := tmp_path / "fleet.json").write_bytes(msgspec.json.encode(fleet))
    trial = simulated_trial(
        "dpp", Options(fleet=str(path), workload="day", load=0.05, seconds=60, warmup_s=5)
    )
    assert trial.result.kept_promises and trial.good_share == 1
    assert trial.samples[-1].pods == [1, 1, 1]


def test_the_chart_is_drawn_and_runs_are_not_repeated(tmp_path):
    command = [
        "frontier",
        "fixed",
        "dpp,v=2",
        "--fluid",
        "--seconds=300",
        "--warmup=30",
        "--seeds=2",
        f"--out={tmp_path}",
    ]
    first = CliRunner().invoke(app, command, catch_exceptions=False)
    written_ns = (tmp_path / "fixed.1.json").stat().st_mtime_ns
    assert CliRunner().invoke(app, command).output == first.output
    assert (tmp_path / "fixed.1.json").stat().st_mtime_ns == written_ns
    assert "hindsight" in first.output and (tmp_path / "frontier.png").stat().st_size


@pytest.mark.parametrize("seconds", [20, 50])
def test_a_day_that_the_samples_would_not_cover_is_refused(seconds, tmp_path):
    command = ["frontier", "fixed", "--fluid", f"--seconds={seconds}", f"--out={tmp_path}"]
    with pytest.raises(InputError, match="multiple of 30"):
        CliRunner().invoke(app, command, catch_exceptions=False)


def test_foresight_is_ready_for_a_ramp_with_no_reserve_that_dpp_misses():
    options = Options(fleet="lanternfall", scale=0.1, workload="launch", seconds=600, warmup_s=300)
    options = replace(options, preemptions_per_pod_hour=0)
    knowing, blind = (fluid_trial(v, options) for v in ("foresight", "dpp,surge_share=0"))
    assert knowing.worst_minute_share > 0.98 and blind.worst_minute_share < 0.95
