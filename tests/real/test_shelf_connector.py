"""The shelf inside real vLLM: what it loads, what it refuses, and NIXL beside it."""

import json
import os
import shutil
import subprocess
from itertools import count
from pathlib import Path

import httpx2
import pytest
from msgspec.structs import replace

from lanternfall.engine.remote.shelf_files import FIELD
from lanternfall_lab.studies.peers.processes import program
from lanternfall_lab.studies.peers.two_regions import shelf_settings
from tests.cluster.live import eventually
from tests.engine.vllm.rig import ask, await_engines, counted, plan_of, wrapping
from tests.real.servers import CONNECTOR, CPU_ENGINE, prompt_of, vllm_servers
from tests.real.test_shelf import FLAGS
from tests.real.test_vllm_deployments import SHAPES

pytestmark = pytest.mark.timeout(900)

PROMPT = prompt_of(0, 3000)


def complete(url, order, prompt=PROMPT, salt="ada-1"):
    body = {"prompt": prompt, "cache_salt": salt, "max_tokens": 8, "temperature": 0, "logprobs": 0}
    return httpx2.post(
        f"{url}/v1/completions", json=body | {"kv_transfer_params": {FIELD: order}}, timeout=120
    )


def logprobs_of(answer):
    return answer.raise_for_status().json()["choices"][0]["logprobs"]["token_logprobs"]


@pytest.fixture(scope="module")
def engines(tools, model, tmp_path_factory):
    """In half precision, with NIXL too, and with each worker in a process of its own."""
    folder, flags = tmp_path_factory.mktemp("shelves"), [*FLAGS, CONNECTOR, "--dtype=bfloat16"]
    settings = shelf_settings(folder / "shelf") | {"VLLM_ENABLE_V1_MULTIPROCESSING": "1"}
    with vllm_servers(tools, model, folder / "log", flags, flags, with_plugin=(0, 1), **settings) as pids:
        yield list(pids)


@pytest.fixture
def saved(engines):
    """Orders to load the prompt, which the first engine has saved under a domain of its own."""
    spec = complete(engines[0], {}, [0]).json()["kv_transfer_params"][FIELD]
    path, domain = Path(spec["folder"], f"{os.urandom(16).hex()}.kv"), os.urandom(4).hex()
    path.touch()
    complete(engines[0], {"save": path.name, "domain": domain}, salt=f"{domain}-1").raise_for_status()
    eventually(lambda: path.stat().st_size == len(PROMPT) // 128 * spec["layers"] * spec["record_bytes"])
    yield {"load": path.name, "domain": domain}
    path.unlink()


def test_loaded_blocks_give_the_logprobs_of_the_engine_that_made_them_to_the_last_bit(engines, saved):
    cached = complete(engines[0], None, salt=f"{saved['domain']}-1")
    loaded = complete(engines[1], saved, salt=f"{saved['domain']}-2")
    assert logprobs_of(loaded) == logprobs_of(cached)
    assert loaded.json()["usage"]["prompt_tokens_details"]["cached_tokens"] == len(PROMPT) // 128 * 128


def test_a_load_for_another_prompt_or_domain_fails_and_leaves_nothing_cached(engines, saved):
    other_prompt = [*PROMPT[:2000], 7, *PROMPT[2001:]]
    for order, prompt in ((saved, other_prompt), (saved | {"domain": "bob"}, PROMPT)):
        assert complete(engines[1], order, prompt, f"{order['domain']}-2").status_code == 500
        answer = complete(engines[1], None, prompt, f"{order['domain']}-2").json()
        assert answer["usage"]["prompt_tokens_details"]["cached_tokens"] == 0


def test_nixl_still_hands_off_within_a_region(engines, model, start_cluster):
    fleet = wrapping(engines, CPU_ENGINE, prefill_pods=1)
    cluster = start_cluster(replace(fleet, tokenizer=str(model / "tokenizer.json"), kv_crosses_regions=True))
    await_engines(cluster)
    before = counted(engines, "vllm:nixl_bytes_transferred_sum")

    seeds = count(1)

    def is_handed_off():
        reply = ask(cluster.nodes("scheduler")[0].url, cluster.api_key, prompt_of(next(seeds), 6000), 8)
        return plan_of(cluster, reply)["transport"] == "ship"

    eventually(is_handed_off, within_s=60)
    assert counted(engines, "vllm:nixl_bytes_transferred_sum") > before


def test_an_engine_with_a_layout_that_is_not_known_serves_without_a_shelf(tools, model, tmp_path):
    hybrid, log = shutil.copytree(model, tmp_path / "model"), tmp_path / "log"
    script = Path(__file__).with_name("hybrid_model.py")
    subprocess.run([program(tools, "vllm"), script, hybrid, json.dumps(SHAPES["sliding window"])], check=True)
    with vllm_servers(tools, hybrid, log, [], with_plugin=(0,), **shelf_settings(tmp_path / "shelf")) as pids:
        assert not complete(*pids, {}, [5, 6]).raise_for_status().json()["kv_transfer_params"]
    assert "this engine has no shelf: not all of its layers" in log.read_text()
