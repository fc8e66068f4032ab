"""Real vLLM servers whose models differ by less than bfloat16 rounds, and one that can load weights."""

import hashlib
import json
import shutil
import time
import urllib.request
from collections.abc import Iterator
from urllib.error import HTTPError

import pytest
from msgspec.structs import replace

from lanternfall.engine.vllm.metrics import READY, STARTED, Metrics
from tests.cluster.live import eventually
from tests.engine.vllm.rig import ask, counted, wrapping
from tests.real.servers import CPU_ENGINE, prompt_of, vllm_servers

pytestmark = pytest.mark.timeout(1200)


@pytest.fixture(scope="module")
def engines(tools, model, tmp_path_factory) -> Iterator[list[str]]:
    """The model itself, a copy with one weight's last bit flipped, and a copy with other RoPE scaling."""
    folder = tmp_path_factory.mktemp("identity")
    tuned, scaled = [shutil.copytree(model, folder / name) for name in ("tuned", "scaled")]
    weights = bytearray((model / "model.safetensors").read_bytes())
    weights[-4] ^= 1
    (tuned / "model.safetensors").write_bytes(weights)
    scaling = {"rope_scaling": {"rope_type": "linear", "factor": 1.0001}}
    (scaled / "config.json").write_text(json.dumps(json.loads((model / "config.json").read_text()) | scaling))
    flags = [["--dtype=bfloat16", f"--model={each}"] for each in (model, tuned, scaled)]
    with vllm_servers(tools, model, folder / "log", *flags) as pids:
        yield list(pids)


def verdicts(cluster) -> list[str]:
    """Waits until each pod has accepted or refused its engine. Returns their faults."""

    def verdict(pod) -> list[str] | None:
        try:
            urllib.request.urlopen(f"{pod.url}/health").close()
        except HTTPError as error:
            fault = json.load(error)["fault"]
            return [fault] if error.code == 503 and "refused" in fault else None
        return [""]

    return [eventually(lambda pod=pod: verdict(pod), 300)[0] for pod in cluster.nodes("decode")]


def sha256_of(path) -> str:
    listing = f"{hashlib.sha256(path.read_bytes()).hexdigest()}  {path.name}\n"
    return hashlib.sha256(listing.encode()).hexdigest()


def test_with_nothing_declared_only_one_of_them_serves(engines, start_cluster):
    faults = verdicts(start_cluster(wrapping(engines, CPU_ENGINE)))
    assert sorted("digest" in fault for fault in faults) == [False, True, True], faults


def test_declared_digests_say_which(engines, model, start_cluster):
    fleet = replace(
        wrapping(engines, CPU_ENGINE),
        config_sha256=sha256_of(model / "config.json"),
        weights_sha256=sha256_of(model / "model.safetensors"),
    )
    cluster = start_cluster(fleet)
    own, tuned, scaled = verdicts(cluster)
    assert (own, "weights_sha256" in tuned, "config_sha256" in scaled) == ("", True, True)
    before = counted(engines[1:], "vllm:prompt_tokens_total")
    for seed in range(4):
        url = cluster.nodes("scheduler")[0].url
        assert (
            len(
                eventually(
                    lambda url=url, seed=seed: ask(url, cluster.api_key, prompt_of(seed, 3000), 3)
                ).tokens
            )
            == 3
        )
    assert counted(engines[1:], "vllm:prompt_tokens_total") - before < 3000


def test_an_engine_shows_when_it_began_and_when_it_had_loaded_its_model(engines):
    metrics = Metrics(urllib.request.urlopen(f"{engines[0]}/metrics").read())
    assert time.time() - 1200 < metrics.total(STARTED) < metrics.total(READY) - 2 < time.time()


def test_an_engine_with_development_routes_serves_only_on_a_promise(tools, model, tmp_path, start_cluster):
    with vllm_servers(tools, model, tmp_path / "log", [], VLLM_SERVER_DEV_MODE="1") as (url,):
        refused, promised = verdicts(start_cluster(wrapping([url, f"{url}?weights=fixed"], CPU_ENGINE)))
    assert ("VLLM_SERVER_DEV_MODE" in refused, promised) == (True, "")
