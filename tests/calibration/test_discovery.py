"""`up --engine` makes a fleet file from running engines. `tests/real` runs the whole command on vLLM."""

from contextlib import nullcontext

import pytest
from msgspec.structs import replace

from lanternfall.calibration import probe
from lanternfall.calibration.fit import DecodePoint, Points, PrefillPoint, describe, fit_phases
from lanternfall.config.errors import InputError
from lanternfall.config.loader import load_fleet
from lanternfall_lab.emulation.fake_vllm import FakeVllm
from tests.api.rig import TOKENIZER
from tests.calibration.test_calibrate import timings


@pytest.fixture
async def engines(tmp_path, monkeypatch):
    """Their model is in Hugging Face's cache, and their decode steps take over 120 ms."""

    async def measure(*_: object, **__: object) -> Points:
        points = timings()
        points.decode[:] = [replace(point, step_ms=10 * point.step_ms) for point in points.decode]
        return points

    monkeypatch.setattr(probe, "measure", measure)
    monkeypatch.setenv("HF_HUB_CACHE", str(tmp_path))
    for folder in ("refs", "snapshots/abc"):
        (tmp_path / "models--maker--model" / folder).mkdir(parents=True)
    (tmp_path / "models--maker--model/refs/main").write_text("abc")
    (tmp_path / "models--maker--model/snapshots/abc/tokenizer.json").symlink_to(TOKENIZER.path)
    both = [FakeVllm(), FakeVllm()]
    for engine in both:
        engine.spell = TOKENIZER.decode
        engine.say = TOKENIZER.detokenizer.text
    yield {await engine.start(): engine for engine in both}
    for engine in both:
        await engine.runner.cleanup()


async def test_the_file_names_what_the_engines_serve_and_has_objectives_that_they_can_meet(engines, tmp_path):
    first, second = engines
    path = tmp_path / "fleet.toml"
    path.write_text(await probe.fleet_file_for([f"{first}/v1/", f"{second}?device=gpu"], None, print))
    fleet = load_fleet(str(path))
    assert (fleet.model, fleet.adapters) == ("base", ("adapter",))
    assert fleet.regions[0].engines == (first, f"{second}?device=gpu")
    assert fleet.tokenizer == str(tmp_path / "models--maker--model/snapshots/abc/tokenizer.json")
    assert fleet.objectives.tpot_s > fleet.default_profile.step_s(16, 16_000) > 0.12


async def test_a_slow_engine_is_timed_on_as_few_and_as_short_prompts_as_a_fit_needs():
    class Slow:
        async def time_prefill(self, new_tokens, prefix_tokens=0):
            return PrefillPoint(
                new_tokens=new_tokens, cached_tokens=prefix_tokens, latency_ms=30 + 5 * new_tokens
            )

        async def time_decode(self, batch, prompt_tokens, _):
            return DecodePoint(batch=batch, context_tokens=batch * prompt_tokens, step_ms=100 + batch)

    points = await probe._time_everything(Slow(), 4096, 16, print, within_s=0.0)
    assert (len(points.prefill), len(points.decode), points.prefill[-1].new_tokens) == (5, 5, 512)
    assert fit_phases(points)["prefill"].coefficients["prefill_b_ms"] == 5


async def test_an_engine_that_can_load_weights_is_refused_before_it_is_timed(engines):
    url, engine = next(iter(engines.items()))
    engine.has_development_routes = True
    with pytest.raises(InputError, match="VLLM_SERVER_DEV_MODE"):
        await probe.fleet_file_for([url], None, pytest.fail)


@pytest.mark.parametrize(
    ("change", "complaint"),
    [
        ({"model_source": "/elsewhere"}, "not on this machine.*--tokenizer"),
        (
            {"spell": lambda tokens: TOKENIZER.decode([token + 1 for token in tokens])},
            "not the tokenizer of URL",
        ),
        ({"say": TOKENIZER.decode}, "not the tokenizer of URL"),
        ({"say": lambda _: ""}, "not the tokenizer of URL"),
        ({"is_dead": True}, "--engine URL: /health answered 503"),
    ],
)
async def test_an_engine_that_would_not_work_is_refused_by_name(engines, change, complaint):
    second = list(engines)[1]
    vars(engines[second]).update(change)
    with pytest.raises(InputError, match=complaint.replace("URL", second)):
        await probe.fleet_file_for(list(engines), None, print)


@pytest.mark.parametrize("change", ["another text", "other spaces", "one more", "none but a tidied space"])
async def test_a_copy_whose_added_tokens_are_not_the_engines_is_refused(engines, change):
    texts, last = dict(enumerate(TOKENIZER.texts)), TOKENIZER.vocabulary_size - 1
    texts |= {
        "another text": {last: "<think>"},
        "other spaces": {TOKENIZER.texts.index("  "): "   "},
        "one more": {last + 1: "<think>"},
    }.get(change, {})
    for engine in engines.values():
        engine.spell = lambda tokens: "".join(texts.get(token, "") for token in tokens).replace(" .", ".")
    with nullcontext() if "none" in change else pytest.raises(InputError, match="not the tokenizer of"):
        await probe.fleet_file_for(list(engines), None, print)


async def test_a_request_costs_as_long_as_it_holds_up_a_running_stream(engines):
    (busy_url, busy), (spare_url, spare) = engines.items()
    for engine in (busy, spare):
        engine.token_s, engine.prefill_s = 0.005, 0.04
    busy.requests_stop_streams = True
    costs_ms = [
        next(
            each.value
            for each in await describe(url, None, None, 1024, None, None)
            if each.key == "request_ms"
        )
        for url in (busy_url, spare_url)
    ]
    assert costs_ms[0] > costs_ms[1] + 15
