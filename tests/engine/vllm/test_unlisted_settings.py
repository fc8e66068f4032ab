"""Everything about an engine is part of its identity, unless it is known to be harmless."""

import re
import time
from pathlib import Path
from random import Random

import msgspec
import pytest

from lanternfall.engine.remote import model_files
from lanternfall.engine.remote.backend import Launch
from lanternfall.engine.remote.evidence import Evidence, ExactProbe
from lanternfall.engine.remote.identity_records import IdentityRecord
from lanternfall.engine.vllm import deciding, harmless, launch
from lanternfall.engine.vllm.client import VllmClient
from tests.api.rig import eventually
from tests.engine.vllm.test_identity import later as later
from tests.engine.vllm.test_identity import write_model
from tests.engine.vllm.test_real_engine_paths import rig as rig
from tests.engine.vllm.test_whole_identity import launch_of, refusals_in

IMAGES = {"inputs": ("text", "image")}
DECIDING_FLAGS = sorted(launch.KNOWN_FLAGS - {"--config", *[f"--{each}" for each in harmless.FLAGS]})


def spelled(flag: str) -> list[str]:
    if flag in deciding.SWITCHES:
        return [flag.replace("--", "--no-") if deciding.SWITCHES[flag] else flag]
    return [flag, "a secret"]


@pytest.mark.parametrize("seed", range(20))
def test_any_harmless_settings_leave_an_identity_alone_and_any_other_changes_it(seed):
    rng = Random(seed)

    def among_harmless(*groups: list[str], **variables: str) -> dict[str, str] | None:
        noise = [[f"--{each}", str(rng.random())] for each in rng.sample(sorted(harmless.FLAGS - {"h"}), 20)]
        words = [word for group in sorted([*noise, *groups], key=lambda _: rng.random()) for word in group]
        names = [
            *rng.sample(sorted(harmless.VARIABLES), 20),
            "VLLM_A_SERVICE_HOST",
            "VLLM_PORT_80_TCP",
            "HOME",
        ]
        return launch.flags_among(words, environment={name: str(rng.random()) for name in names} | variables)

    plain = launch.flags_among([])
    assert among_harmless() == plain
    for flag in (*DECIDING_FLAGS[seed::20], "--of-the-future"):
        assert among_harmless(spelled(flag)) == among_harmless(spelled(flag)) != plain, flag
    for name in (*list(deciding.VARIABLES)[seed::20], "VLLM_OF_THE_FUTURE"):
        one, same, other = [among_harmless(**{name: value}) for value in ("a secret", "a secret", "another")]
        assert plain != one == same != other and "secret" not in repr(one), name


def test_a_default_is_the_same_whether_or_not_it_is_spelled_out():
    words = ["VLLM_ENFORCE_STRICT_TOOL_CALLING=1", "vllm", "serve", "--no-trust-remote-code", "model"]
    words += ["--max-logprobs", "20", "-O3", "--swa-bounded-replay", "--no-use-fp64-gumbel", "-tp", "2"]
    assert launch.flags_among(words) == launch.flags_among([])


def test_a_server_on_this_machine_shows_its_variables():
    seen = launch_of("vllm", VLLM_USE_V2_MODEL_RUNNER="1", VLLM_API_KEY="a key")
    assert seen.flags == launch.flags_among(["VLLM_USE_V2_MODEL_RUNNER=1"]) != launch.flags_among([])


def test_the_chart_takes_the_same_settings_for_harmless():
    text = (Path(__file__).parents[3] / "deploy/helm/templates/_harmless_settings.tpl").read_text()
    flags, variables, pattern = re.findall(r'define "\w+" }}(.*?){{- end', text, re.DOTALL)
    assert set(flags.split()) == harmless.FLAGS and pattern == harmless.ADDRESS_OR_SECRET.pattern
    assert {f"VLLM_{name}" for name in variables.split()} == harmless.VARIABLES


FILES = {"preprocessor_config.json": 1, "merges.txt": 1, "additional_chat_templates/tools.jinja": 1}
FILES |= {"README.md": 0, ".gitattributes": 0, "vllm.log": 0, "pytorch_model.bin": 0}
FILES |= {"eval.json": 0, "eval_config.json": 0, "notes.txt": 0, "run.py": 0, "scores.csv": 0}


@pytest.mark.parametrize(("name", "refusals"), FILES.items(), ids=FILES)
async def test_a_file_counts_only_if_an_engine_reads_it(rig, tmp_path, name, refusals):
    for number, engine in enumerate(rig.engines):
        source = write_model(tmp_path / str(number))
        Path(source, name).parent.mkdir(exist_ok=True)
        Path(source, name).write_text(str(number))
        vars(engine).update(model_source=source, started_s=time.time())
    await rig.start()
    assert [Path(name).name in each for each in await refusals_in(rig)] == [True] * refusals


@pytest.mark.parametrize("has_code", [False, True])
async def test_a_module_is_a_change_only_to_a_model_with_code_of_its_own(tmp_path, has_code):
    folder = Path(write_model(tmp_path / "model"))
    (folder / "tokenizer_config.json").write_text('{"auto_map": {}}' if has_code else "{}")
    before = await model_files.ModelFiles().digests(folder)
    (folder / "layers.py").write_text("")
    assert (await model_files.ModelFiles().digests(folder) != before) == has_code


@pytest.mark.parametrize(
    ("other", "why"), [({"pixel_mean": 0.1}, ["trust=1"]), ({"image_tiles": 5}, ["an image"]), ({}, [])]
)
async def test_engines_whose_settings_are_hidden_must_see_an_image_alike(rig, other, why):
    rig.set_all(image_tiles=1)
    vars(rig.engines[1]).update(other)
    await rig.start(**IMAGES)
    assert all(words in fault for words, fault in zip(why, await refusals_in(rig), strict=True))


async def test_an_examination_fixes_no_backend_but_the_one_that_a_tool_parser_needs(rig, monkeypatch):
    async def post(client, path, body, *args, **options):
        posted.append(body)
        return await true_post(client, path, body, *args, **options)

    posted, true_post = [], VllmClient.post
    monkeypatch.setattr(VllmClient, "post", post)
    rig.set_all(image_tiles=1, parses_tools=False)
    await rig.start(**IMAGES)
    assert await refusals_in(rig) == [] and any("top_logprobs" in body for body in posted)
    assert not re.search("'(strict|response_format|structured_outputs)'|'tool_choice': {", repr(posted))
    assert [engine.backend for engine in rig.engines] == ["", ""]


def test_replies_to_prompts_that_hold_different_dates_are_not_compared():
    today, tomorrow, other = [
        Evidence(source="m", exact_probes={"image": ExactProbe(*digests)}) for digests in ("ab", "cd", "ad")
    ]
    assert not tomorrow.difference_from(today) and other.difference_from(today)


async def test_a_stored_identity_and_a_pods_proof_are_completed_from_running_engines(
    rig, later, tmp_path, monkeypatch
):
    def stored() -> IdentityRecord:
        (entry,) = [each for key, each in rig.store.entries.items() if key.startswith("identity.")]
        return msgspec.json.decode(entry.value, type=IdentityRecord)

    def seeing(*words: str, lacks: tuple[str, ...] = ()) -> None:
        flags = {name: value for name, value in launch.flags_among(list(words)).items() if name not in lacks}
        monkeypatch.setattr(launch, "of_server_at", lambda *_: Launch(flags=flags))

    async def fewer_digests(files, folder):
        digests, changed_s = await all_digests(files, folder)
        return digests._replace(others=digests.others[:-1]), changed_s

    own = ("VLLM_BATCH_INVARIANT=1", "--language-model-only")
    all_digests, new_traits = model_files.ModelFiles.digests, (launch.OTHER_FLAGS, launch.VARIABLES)
    rig.set_all(**(engine := {"model_source": write_model(tmp_path / "model"), "started_s": time.time()}))
    seeing(*own, lacks=new_traits)
    with monkeypatch.context() as earlier_release:
        earlier_release.setattr(model_files.ModelFiles, "digests", fewer_digests)
        await rig.start()
        assert await refusals_in(rig) == []
    before = stored()
    seeing(*own)
    assert await refusals_in(await later(engine)) == []
    await eventually(lambda: len(stored().evidence.traits) == len(before.evidence.traits) + 3)
    assert stored().id == before.id
    assert not before.evidence.difference_from(stored().evidence)  # So a pod that is rolled back serves too.
    for words, why in ((own[:1], "--language-model-only"), (own[1:], "VLLM_BATCH_INVARIANT")):
        seeing(*words)
        assert [why in each for each in await refusals_in(await later(engine))] == [True]


@pytest.mark.parametrize(
    ("flags", "repeats"),
    [("--dtype=float32", True), ("--dtype=bfloat16", False), ("--dtype=float32&flag=-q=fp8", False)],
)
async def test_a_stock_engine_is_not_taken_to_repeat_itself_if_its_flags_make_it_coarse(rig, flags, repeats):
    rig.url_query = f"?flag={flags}"
    await rig.start()
    assert [pod.engine.model().repeats_itself for pod in rig.pods] == [repeats] * 2


@pytest.mark.parametrize(("first_word", "refusals"), [("", 0), ("all", 1)])
async def test_only_a_url_that_says_so_is_taken_to_list_all_settings(
    rig, later, monkeypatch, first_word, refusals
):
    rig.url_query = f"?flag={first_word}&flag=--tool-call-parser=hermes"
    await rig.start()
    assert await refusals_in(rig) == []
    flags = launch.flags_among(
        ["VLLM_BATCH_INVARIANT=1", "--tool-call-parser=hermes", "--enable-auto-tool-choice"]
    )
    monkeypatch.setattr(launch, "of_server_at", lambda *_: Launch(flags=flags))
    assert len(await refusals_in(await later({}))) == refusals


def test_an_engine_that_lists_only_some_settings_may_round_differently_but_not_see_differently():
    def engine(logprob: float, reply: str) -> Evidence:
        probes = {"image": ExactProbe("prompt", reply)}
        return Evidence(source="m", is_proven=True, exact_logprobs=(logprob,), exact_probes=probes)

    assert not engine(-2, "other").difference_from(engine(-1, "one"))
    assert engine(-1, "other").difference_from(engine(-1, "one"))


async def test_a_flag_for_adapters_counts_only_against_adapters(rig, later, monkeypatch):
    rig.url_query = "?flag=all"
    await rig.start(adapters=("adapter",))
    await eventually(lambda: all(pod.engine.model().adapters for pod in rig.pods))
    flags = launch.flags_among(["--lora-dtype=bfloat16"])
    monkeypatch.setattr(launch, "of_server_at", lambda *_: Launch(flags=flags))
    other = await later({}, adapters=("adapter",))
    assert await refusals_in(other) == [] and not other.pods[0].engine.model().adapters
