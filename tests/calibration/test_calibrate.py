import json
import math
import tomllib
from itertools import cycle, product
from pathlib import Path
from random import Random

import msgspec
import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from lanternfall.calibration.fit import DecodePoint, Points, PrefillPoint, as_toml, fit_phases, read_points
from lanternfall.calibration.timing import ProbedEngine, _time_everything
from lanternfall.cli.main import app
from lanternfall.config.cost_model import Profile
from lanternfall.config.errors import InputError
from lanternfall.config.loader import BUILT_IN, load_fleet
from tests.cluster.live import patient_fleet

PUBLISHED = Path(__file__).parents[3] / "shared/data/calibration"
TRUTH = Profile(prefill_a_ms=9, prefill_b_ms=0.2, prefill_c_ms=4e-6, decode_d_ms=12, decode_f_ms=5e-5)


def timings(noise: float = 0.0) -> Points:
    rng, points = Random(1), Points()
    for batch, new, cached in product((1, 4), (128, 1000, 8000), (0, 2000, 30_000)):
        ms = (TRUTH.prefill_a_ms + 1000 * batch * TRUTH.work_s(new, cached)) * rng.uniform(
            1 - noise, 1 + noise
        )
        points.prefill.append(PrefillPoint(batch=batch, new_tokens=new, cached_tokens=cached, latency_ms=ms))
    for batch, context in product((1, 16, 128), (500, 4000, 16_000)):
        ms = 1000 * TRUTH.step_s(batch, batch * context) * rng.uniform(1 - noise, 1 + noise)
        points.decode.append(DecodePoint(batch=batch, context_tokens=batch * context, step_ms=ms))
    return points


def calibrate(*words: object, **env: str) -> str:
    return CliRunner().invoke(app, ["calibrate", *map(str, words)], env=env, catch_exceptions=False).stdout


def test_what_it_prints_completes_a_fleet_file_with_the_true_profile(tmp_path):
    timings().save(tmp_path)
    (tmp_path / "fleet.toml").write_text(BUILT_IN["laptop"].read_text() + calibrate(tmp_path))
    assert load_fleet(str(tmp_path / "fleet.toml")).default_profile == TRUTH


def test_the_error_is_of_points_that_the_fit_never_saw():
    points = timings(noise=0.1)
    fit = fit_phases(points)["decode"]
    fitted = Profile(**fit.coefficients)
    seen_pct = [
        100 * abs(1000 * fitted.step_s(p.batch, p.context_tokens) / p.step_ms - 1) for p in points.decode
    ]
    assert sum(seen_pct) / len(seen_pct) < fit.held_out_mean_pct < 15
    repeated = fit_phases(Points(decode=3 * points.decode))["decode"]
    assert repeated.held_out_mean_pct == fit.held_out_mean_pct


def test_an_engine_that_defies_the_model_gets_a_valid_profile_and_a_caution():
    backwards = [replace(point, latency_ms=1e6 / point.latency_ms) for point in timings().prefill]
    printed = as_toml("odd", fit_phases(Points(prefill=backwards)))
    assert msgspec.convert(tomllib.loads(printed)["profiles"]["odd"], Profile).prefill_b_ms > 0
    assert "fits prefill poorly" in printed and "No decode timings" in printed


BAD = {
    "a word for a number": ("batch,context_tokens,step_ms\n1,5,9\n2,many,9\n", "line 3.*context_tokens"),
    "not a number": ("batch,context_tokens,step_ms\n1,5,nan\n", "step_ms"),
    "a missing column": ("latency_ms\n9\n", "new_tokens"),
    "another table": ("a,b\n1,2\n", "needs a column"),
    "two kinds of hardware": ("config,new_tokens,latency_ms\nx,1,1\ny,1,1\n", "--config must be one of x, y"),
    "one size only": ("batch,context_tokens,step_ms\n" + "1,5,9\n" * 9, "sizes that vary"),
}


@pytest.mark.parametrize(("content", "complaint"), BAD.values(), ids=BAD)
def test_bad_timings_are_refused_by_name(tmp_path, content, complaint):
    (tmp_path / "bad.csv").write_text(content)
    with pytest.raises(InputError, match=complaint):
        fit_phases(read_points([tmp_path / "bad.csv"], None))


@pytest.mark.parametrize("delimiter", ",;\t")
def test_a_spreadsheets_file_keeps_its_optional_columns(tmp_path, delimiter):
    text = "new_tokens,Cached Tokens,BATCH ,latency_ms\r\n  \r\n128,1024,2,18.5\r\n,,,\r\n"
    (tmp_path / "saved.csv").write_text(text.replace(",", delimiter))
    (point,) = read_points([tmp_path / "saved.csv"], None).prefill
    assert (point.new_tokens, point.cached_tokens, point.batch, point.latency_ms) == (128, 1024, 2, 18.5)


@pytest.mark.skipif(not PUBLISHED.exists(), reason="the timings behind the default profile are not here")
def test_the_default_profile_follows_from_its_timings():
    answer = json.loads(calibrate(PUBLISHED, "--config=llama405b-gb200-fp4-tp4", "--json"))
    assert Profile(**answer["profile"]) == Profile()


async def test_with_no_time_limit_each_prefill_is_the_median_of_three():
    latencies_ms = cycle((90.0, 10.0, 20.0))

    class Noisy(ProbedEngine):
        async def _first_token(self, prompt):
            return next(latencies_ms), 0

        async def time_decode(self, *_):
            return None

    points = await _time_everything(Noisy(None, "", "", None), 1024, 2, print, math.inf)
    assert {point.latency_ms for point in points.prefill} == {20.0}


@pytest.mark.live
def test_a_running_engine_is_measured_cold_cached_and_in_batches(start_cluster, tmp_path):
    cluster = start_cluster(patient_fleet())  # It has one pod, and so one cache, as an engine does.
    engine = cluster.nodes("scheduler")[0].url
    options = f"--engine={engine}", "--max-context=1024", "--max-batch=2", f"--save={tmp_path}", "--json"
    with pytest.raises(InputError, match="401"):
        calibrate(*options, OPENAI_API_KEY="wrong")
    measured = calibrate(*options, OPENAI_API_KEY=cluster.api_key)
    assert measured == calibrate(tmp_path, "--json")
    points = read_points([tmp_path], None)
    assert [point.cached_tokens for point in points.prefill if point.cached_tokens] == [256, 256, 768, 768]
    assert {point.batch for point in points.decode} == {1, 2}
    # A lane cannot beat its model. Only late deliveries bunching up could make it seem to, and not by half.
    assert min(point.step_ms for point in points.decode) > Profile().decode_d_ms / 2
