"""`up --engine` makes a fleet file from running engines. `tests/real` runs the whole command on vLLM."""

import time
import tomllib
from contextlib import nullcontext
from pathlib import Path
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from lanternfall.calibration import probe
from lanternfall.calibration.fit import Points, describe
from lanternfall.config.errors import InputError
from lanternfall.config.loader import load_fleet
from lanternfall.protocol.node import engine_urls
from lanternfall_lab.emulation.fake_vllm import FakeVllm
from lanternfall_lab.fuzz.api.world import engine_url, run_in_virtual_time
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


async def fleet_for(urls, folder, report=print):
    (path := folder / "fleet.toml").write_text(await probe.fleet_file_for(urls, None, report))
    return load_fleet(str(path))


@pytest.mark.parametrize("second_model", ["base", "org/base.2"])
async def test_an_engines_other_names_become_aliases(engines, tmp_path, second_model):
    first, second = engines.values()
    first.other_names = ["org/chat-1.5"]
    vars(second).update(
        served_name=second_model, other_names=["org/chat-1.5", "base"], has_adapter=second_model == "base"
    )
    shares = {"base": 2} if second_model == "base" else {"base": 1, second_model: 1}
    assert (await fleet_for(list(engines), tmp_path)).aliases == {"org/chat-1.5": shares}


async def test_every_setting_of_a_url_is_kept_and_its_model_dir_has_the_tokenizer(engines, tmp_path):
    (url, engine), _ = engines.items()
    engine.model_source, folder = "/on/another/machine", tmp_path / "models--maker--model/snapshots/abc"
    url += (
        f"?backend=vllm&rank=0&device=cpu&step_tokens=1024&model_dir={folder}&weights=fixed&trust=1&shared=a"
    )
    url += '&kv_events=5557&kv_replay=5657&flag=--hf-overrides&flag={"a":%20"\\é"}'
    fleet = await fleet_for([url], tmp_path)
    assert (list(engine_urls(fleet).values()), fleet.tokenizer) == ([url], str(folder / "tokenizer.json"))


async def test_an_embedding_model_is_refused_for_what_it_is(engines, tmp_path):
    (url, engine), _ = engines.items()
    engine.generates, engine.capacity_blocks = False, 0
    with pytest.raises(InputError, match="embedding model"):
        await fleet_for([url], tmp_path)


async def test_an_engine_that_hides_its_cache_hits_gets_a_warning(engines, tmp_path):
    (url, engine), _ = engines.items()
    engine.reports_hits, said = False, []
    await fleet_for(list(engines), tmp_path, said.append)
    assert [line.split()[-1] for line in said if "--enable-prompt-tokens-details" in line] == [url]


async def test_each_data_parallel_rank_gets_a_pod(engines):
    first, second = engines
    engines[first].ranks = engines[second].ranks = 2
    written = await probe.fleet_file_for([f"{first}?device=gpu", f"{second}?rank=1"], None, print)
    (region,) = tomllib.loads(written)["regions"]
    assert region["engines"] == [
        f"{first}?device=gpu&rank=0",
        f"{first}?device=gpu&rank=1",
        f"{second}?rank=1",
    ]
    assert region["decode_pods"] == 3
    with pytest.raises(InputError, match="twice"):
        await probe.fleet_file_for([first, f"{first}?rank=1"], None, print)


async def test_one_server_is_recognised_under_two_addresses(engines):
    first, second = engines
    engines[first].times_calls = engines[second].times_calls = True
    assert await probe.fleet_file_for([first, second], None, print)
    with pytest.raises(InputError, match="twice"):
        await probe.fleet_file_for([first, first.replace("127.0.0.1", "localhost")], None, print)


def timed_in_virtual_time(step_s: float, prompt_token_s: float) -> tuple[str, float]:
    """Returns the fleet file, and how long the timing took."""

    async def story(world):
        said_s, engine = {}, FakeVllm()
        engine.token_s, engine.prompt_token_s = step_s, prompt_token_s
        world.engines.append(engine)
        await engine.start()
        written = await probe.fleet_file_for(
            [engine_url(len(world.engines) - 1)],
            Path(TOKENIZER.path),
            lambda line: said_s.setdefault(line.split()[0], time.monotonic()),
        )
        return written, time.monotonic() - said_s["Timing"]

    with patch.object(probe, "_check_tokenizer"):
        return run_in_virtual_time(0, story)


@pytest.mark.parametrize(
    ("step_s", "prompt_token_s"), [(0.02, 0.0001), (0.1, 0.005), (0.5, 0.05), (2.0, 0.3)]
)
def test_an_engine_of_any_speed_is_timed_within_a_minute(step_s, prompt_token_s, tmp_path):
    written, took_s = timed_in_virtual_time(step_s, prompt_token_s)
    (path := tmp_path / "fleet.toml").write_text(written)
    profile = load_fleet(str(path)).default_profile
    assert took_s < 60
    assert profile.step_s(1, 100) == pytest.approx(step_s, rel=0.05)
    assert profile.work_s(2000, 0) == pytest.approx(2000 * prompt_token_s, rel=0.05)


def test_one_that_is_too_slow_to_be_timed_is_refused_with_a_way_out():
    with pytest.raises(InputError, match=r"too few tokens in 45 s.*calibrate"):
        timed_in_virtual_time(30.0, 0.0)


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


@pytest.mark.parametrize("second_model", ["base", "other"])
async def test_a_model_that_takes_images_is_declared_to(engines, tmp_path, second_model):
    first, second = engines.values()
    first.image_tiles = 1
    vars(second).update(served_name=second_model, has_adapter=second_model == "base")
    models = (await fleet_for(list(engines), tmp_path)).served_models
    assert [each.inputs for each in models] == [("text", "image"), ("text",)][: len({"base", second_model})]
