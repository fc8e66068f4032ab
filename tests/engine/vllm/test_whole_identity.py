"""An identity covers all that can change a reply, and what is not known is not taken for equal."""

import asyncio
import json
import subprocess
import sys
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from lanternfall.config.pools import Pool
from lanternfall.engine.remote import loaded_files
from lanternfall.engine.remote.backend import Launch
from lanternfall.engine.remote.evidence import Evidence
from lanternfall.engine.vllm import launch
from lanternfall.protocol.added_tokens import added_tokens_checksum
from lanternfall_lab.emulation.fake_vllm import reply_to
from lanternfall_lab.fuzz.api.world import engine_url
from tests.api.rig import TOKENIZER, completion, eventually
from tests.engine.vllm.agents import QUESTION, added_up
from tests.engine.vllm.rig import wrapping
from tests.engine.vllm.test_deployments import ask, world_of
from tests.engine.vllm.test_identity import CHANGES, GREEDY, digest_of, write_model
from tests.engine.vllm.test_identity import later as later
from tests.engine.vllm.test_real_engine_paths import SERVER
from tests.engine.vllm.test_real_engine_paths import rig as rig
from tests.engine.vllm.test_slow_engines import outcome

OTHERS = [
    ("chat template", {"preamble": "You are a pirate."}),
    ("reasoning parser", {"parses_reasoning": True}),
    ("tool parser", {"parses_tools": False}),
    ("limit on a reply", {"max_tokens_cap": 50}),
    ("limit on a reply", {"default_max_tokens": 50}),
]


async def refusals_in(rig) -> list[str]:
    await eventually(lambda: all("refused" in pod.engine.fault or not pod.engine.fault for pod in rig.pods))
    return [pod.engine.fault for pod in rig.pods if pod.engine.fault]


@pytest.mark.parametrize(("why", "other"), OTHERS)
async def test_of_two_engines_that_treat_text_differently_only_one_serves(rig, why, other):
    vars(rig.engines[1]).update(other)
    await rig.start()
    assert [why in each for each in await refusals_in(rig)] == [True]


async def test_so_does_only_one_of_two_whose_frontends_differ(rig):
    rig.set_all(version="0.32.0")
    rig.engines[1].has_rust_frontend = True
    await rig.start()
    assert ["its frontend is" in each for each in await refusals_in(rig)] == [True]


async def test_a_restart_is_noticed_though_the_engines_metrics_outlast_it(rig):
    del rig.engines[1]
    rig.set_all(started_s=0, times_calls=True)
    await rig.start()
    rig.set_all(is_dead=True)
    await eventually(lambda: "not serving" in rig.pods[0].engine.fault)
    rig.set_all(is_dead=False, preamble="You are a pirate.")
    assert ["chat template" in each for each in await refusals_in(rig)] == [True]


@pytest.mark.parametrize("weights", [0, 1], ids=["the same weights", "other weights"])
def test_so_is_one_that_its_pod_slept_through(weights):
    async def story(world):
        (pod,) = world.pods
        world.host(pod).pause()
        await asyncio.sleep(20)
        world.engines[0].weights = weights
        await asyncio.sleep(20)
        world.host(pod).wake()
        if weights:
            with pytest.raises(AssertionError, match="no_pods"):
                await ask(world, [1, 2], 5)
        await asyncio.sleep(10)
        return world.nodes[pod].engine.fault

    fault = world_of(engine_url(0), started_s=0, times_calls=True).run(story)
    assert "other weights" in fault if weights else not fault


@pytest.mark.parametrize(("parser", "is_relayed"), [("qwen3_coder", True), ("hermes", False)])
async def test_a_chat_with_no_tools_goes_through_a_tool_parser_that_reads_every_chat(rig, parser, is_relayed):
    rig.url_query = f"?flag=--tool-call-parser={parser}"
    site = await rig.start()
    body = {"messages": QUESTION, "stream": True, "max_tokens": 7, "temperature": 0}
    assert (await site.run(body, path="/v1/chat/completions")).ending in ("length", "tool_calls")
    await site.run(GREEDY | {"max_tokens": 8})
    chat, text = ([c for e in rig.engines for c in e.calls if c.get("max_tokens") == n] for n in (7, 8))
    assert ["messages" in call for call in chat + text] == [is_relayed, False]


async def test_engines_do_not_differ_by_the_date_in_their_template_or_by_their_windows(rig):
    vars(rig.engines[0]).update(preamble="It is Saturday, 31 Dec 2033, 11:59 PM.", max_tokens_cap=3000)
    vars(rig.engines[1]).update(
        preamble="It is Sunday,  1 Jan 2034, 12:00 AM.", max_tokens_cap=3000, window_tokens=2048
    )
    await rig.start()
    assert await refusals_in(rig) == []


@pytest.mark.parametrize("name", ["params.json", "hf_quant_config.json", "chat_template.jinja"])
async def test_each_file_that_an_engine_reads_counts(rig, tmp_path, name):
    for number, engine in enumerate(rig.engines):
        source = write_model(tmp_path / f"copy-{number}", {name: str(number)})
        vars(engine).update(model_source=source, started_s=time.time())
    await rig.start(config_sha256=digest_of(source, "config.json"))
    assert ["digest" in each for each in await refusals_in(rig)] == [True]


def test_a_token_that_only_the_tokenizers_configuration_adds_counts_too(tmp_path):
    token = {"content": "<answer>", "special": False}
    plain, listed, both = [
        added_tokens_checksum(Path(write_model(tmp_path / str(number), files), "tokenizer.json"))
        for number, files in enumerate(
            {
                "tokenizer.json": json.dumps({"added_tokens": own}),
                "tokenizer_config.json": json.dumps({"added_tokens_decoder": more}),
            }
            for own, more in [([], {}), ([], {9: token}), ([token | {"id": 9}], {9: token})]
        )
    ]
    assert plain != listed == both


@pytest.mark.parametrize("is_fine_tuned", [True, False])
async def test_an_engine_with_other_added_tokens_than_the_fleets_makes_its_own_text(
    rig, tmp_path, is_fine_tuned
):
    added = json.loads(TOKENIZER.path.read_bytes())["added_tokens"]
    added[-1]["content"] += "!" * is_fine_tuned
    source = write_model(tmp_path / "model", {"tokenizer.json": json.dumps({"added_tokens": added})})
    rig.set_all(model_source=source, started_s=time.time())
    heard = await (await rig.start()).run(GREEDY)
    engines_text = "".join(f"t{token}é" for token in reply_to(GREEDY))
    assert (added_up(heard.events)[0]["text"] == engines_text) == is_fine_tuned
    rig.sites[1].api_server._models._served = lambda _: None  # As at a scheduler that has just started.
    assert (await rig.sites[1].run(GREEDY, last_event_id=heard.marks[0][0])).ending == "length"


async def test_a_declared_digest_can_cover_mistrals_settings(rig, tmp_path):
    wrong, right = [write_model(tmp_path / text, {"params.json": text}) for text in "12"]
    vars(rig.engines[0]).update(model_source=wrong, started_s=time.time())
    vars(rig.engines[1]).update(model_source=right, started_s=time.time(), first_scoring_s=0.3)
    await rig.start(config_sha256=digest_of(right, "config.json params.json"))
    assert await refusals_in(rig) == [rig.pods[0].engine.fault]


def test_a_record_learns_what_its_first_engine_did_not_show():
    old = Evidence(source="m")
    one, other = [replace(old, traits={"--hf-overrides": value}) for value in "12"]
    assert not other.difference_from(old)
    assert "--hf-overrides" in other.difference_from(old.completed_by(one))


@pytest.mark.parametrize("flag", ["--hf-overrides.sliding_window%3D9000", "--tool-call-parser%3Dother"])
async def test_an_engine_with_another_flag_that_no_answer_shows_is_refused(rig, later, monkeypatch, flag):
    rig.url_query = f"?flag={flag}"
    await rig.start()
    monkeypatch.setattr(launch, "of_server_at", lambda *_: Launch(flags=launch.flags_among(["vllm"])))
    assert [flag[:12] in each for each in await refusals_in(await later({}))] == [True]


@pytest.mark.parametrize("kv_group", ["", "fp8"])
async def test_only_a_pool_with_a_kv_group_may_have_another_precision_of_kv_cache(rig, monkeypatch, kv_group):
    def in_pools(urls, *settings):
        fleet = wrapping(urls, *settings)
        usual = Pool(name="usual", market="reserved", engines=(f"{urls[0]}?flag=",))
        fp8 = Pool(name="fp8", market="reserved", engines=(f"{urls[1]}?flag=--kv-cache-dtype%3Dfp8",))
        pools = usual, replace(fp8, kv_group=kv_group)
        return replace(fleet, regions=(replace(fleet.regions[0], engines=(), pools=pools),))

    monkeypatch.setattr("tests.engine.vllm.test_real_engine_paths.wrapping", in_pools)
    await rig.start()
    assert ["--kv-cache-dtype" in each for each in await refusals_in(rig)] == ([] if kv_group else [True])


def test_flags_are_compared_by_their_meaning():
    one = [
        "vllm",
        "serve",
        "m",
        "--port",
        "1",
        "-q",
        "fp8",
        "--hf_over.rope.factor",
        "8",
        "--kv-cache-dtype",
        "auto",
    ]
    other = [
        "--quantization=fp8",
        "--hf-overrides",
        '{"rope": {"factor": 8}}',
        "--enforce-eager",
    ]
    assert launch.flags_among(one) == launch.flags_among(other) != launch.flags_among(other[:1])
    assert launch.flags_among([*one, "--config", "more.yaml"]) is None


def test_a_default_that_is_spelled_out_matches_its_stored_identity():
    assert launch.flags_among(["--logprobs-mode=raw_logprobs"])["--logprobs-mode"] == "'raw_logprobs'"


def test_a_precision_is_the_same_whether_a_flag_or_the_model_sets_it(tmp_path):
    (tmp_path / "config.json").write_text('{"torch_dtype": "bfloat16"}')
    unset, same, other = [
        launch.flags_among([flag], launch.dtype_in(tmp_path))
        for flag in ("", "--dtype=bfloat16", "--dtype=half")
    ]
    assert unset == same != other


def launch_of(*words: str, **env: str) -> Launch:
    """Runs a process that has those arguments, and only listens."""
    code = "import socket; s = socket.create_server(('127.0.0.1', 0)); print(s.getsockname()[1]); input()"
    command = [sys.executable, "-uc", code, *words]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=env) as server:
        seen = launch.of_server_at(f"http://localhost:{int(server.stdout.readline())}")
        server.kill()
    return seen


def test_a_template_that_a_flag_names_is_known_by_its_content(tmp_path, monkeypatch):
    monkeypatch.setattr(
        launch, "START_MARGIN_S", float("inf")
    )  # The machine's time of boot may have drifted.
    for name, text in zip("abc", "112", strict=True):
        (tmp_path / name).write_text(text)
    one, same, other, unknown = [
        launch_of("vllm", f"--chat-template={tmp_path / name}").flags for name in "abcd"
    ]
    assert one == same != other and all(one.values()) and not all(unknown.values())
    assert unknown["--chat-template"] != launch.flags_among([])["--chat-template"]


@pytest.mark.parametrize("program", ["vllm", "proxy"])
def test_a_server_on_this_machine_is_found_by_its_port(program):
    seen = launch_of(program, "--revision=2")
    assert (bool(seen.began_s), seen.flags) == (
        (True, launch.flags_among(["--revision=2"])) if program == "vllm" else (False, None)
    )


@pytest.mark.parametrize(("began_in_s", "serves"), [(None, False), (-60, False), (1, True)])
async def test_a_declared_digest_needs_the_files_to_be_older_than_the_engine(
    rig, tmp_path, monkeypatch, began_in_s, serves
):
    """With several API servers, an engine does not show when it started."""
    source = write_model(tmp_path / "model")
    seen = Launch(began_in_s and time.time() + began_in_s)
    monkeypatch.setattr(launch, "of_server_at", lambda *_: seen)
    rig.set_all(model_source=source, started_s=0, times_calls=True)
    await rig.start(serves=serves, weights_sha256=digest_of(source, "*.safetensors"))
    assert (len(await refusals_in(rig)), bool(rig.store.entries)) == (0 if serves else 2, serves)


@pytest.mark.parametrize("change", ["mode", "content"])
async def test_a_pod_that_restarts_knows_what_its_engine_loaded(rig, later, tmp_path, monkeypatch, change):
    monkeypatch.setattr(loaded_files, "START_MARGIN_S", 0.0)
    source = write_model(tmp_path / "model")
    rig.set_all(**(engine := {"model_source": source, "started_s": time.time()}))
    declared = {"weights_sha256": digest_of(source, "*.safetensors")}
    await rig.start(**declared)
    assert await refusals_in(rig) == []
    await asyncio.sleep(0.05)  # A file's times are coarse.
    Path(source, "model-1.safetensors").chmod(0o666)
    if change == "content":
        write_model(Path(source), CHANGES["other weights"])
        newer = await later(engine, weights_sha256=digest_of(source, "*.safetensors"))
        assert ["weights_sha256" in each for each in await refusals_in(newer)] == [True]
    assert await refusals_in(await later(engine, **declared)) == []


async def test_an_adapter_whose_files_are_overwritten_is_no_longer_served(rig, tmp_path):
    del rig.engines[1]
    rig.set_all(adapter_source=write_model(tmp_path / "adapter"), started_s=time.time())
    site, (pod,) = await rig.start(adapters=("adapter",)), rig.pods
    await eventually(lambda: pod.engine.model().adapters)
    write_model(tmp_path / "adapter", CHANGES["other weights"])
    await eventually(lambda: not pod.engine.model().adapters)
    assert outcome(await site.run(GREEDY)) == reply_to(GREEDY)


@pytest.mark.parametrize(
    ("rounding", "knows_files", "fetches"), [(0.0, False, True), (0.001, False, False), (0.001, True, True)]
)
async def test_kv_cache_passes_only_between_engines_that_are_shown_to_be_alike(
    rig, tmp_path, rounding, knows_files, fetches
):
    rig.set_all(has_connector=True, repeats_itself=False)
    rig.engines[1].rounding, rig.url_query = lambda _: rounding, "?trust=1"
    if knows_files:
        rig.url_query = "?flag="
        rig.set_all(model_source=write_model(tmp_path / "model"), started_s=time.time())
    site = await rig.start(prefill_pods=1, profile=SERVER)
    await eventually(lambda: [pod.usable for pod in site.core.pool.cluster_state.pods.values()] == [True] * 2)
    prefiller, decoder = rig.engines
    for first in range(1, 5000):  # A pod that a busy machine has stalled is passed over for a while.
        body = completion(5, prompt=[first] * 1500, temperature=0)
        assert outcome(await site.run(body)) == reply_to(body)
        if any("kv_transfer_params" in call for call in prefiller.calls):
            break
    assert prefiller.calls
    assert any("prompt_tokens" in call.get("kv_transfer_params", {}) for call in decoder.calls) == fetches
    assert [pod.engine.model().is_proven for pod in rig.pods] == [knows_files] * 2


async def test_other_added_tokens_are_noticed_though_the_engines_files_are_not_known(rig):
    rig.engines[1].spell = lambda tokens: " word" * len(tokens) + "<tool>" * (128_100 in tokens)
    await rig.start()
    assert ["trust=1" in each for each in await refusals_in(rig)] == [True]


@pytest.mark.parametrize("scales_out", [True, False])
async def test_another_tool_parser_is_noticed_though_the_engines_flags_are_not_known(rig, scales_out):
    rig.set_all(has_render_route=scales_out)
    rig.engines[1].whole_tool = "other"
    await rig.start()
    assert ["trust=1" in each for each in await refusals_in(rig)] == [True]
