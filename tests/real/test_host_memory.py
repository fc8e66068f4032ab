"""A prompt that real vLLM has offloaded to host memory, and evicted from its cache, is still expected to hit."""

import json
import time
from tempfile import TemporaryDirectory

import pytest
from msgspec.structs import replace

from tests.engine.vllm.rig import ask, await_engines, counted, plan_of, wrapping
from tests.real.servers import CPU_ENGINE, prompt_of, vllm_servers
from tests.real.test_vllm_deployments import events_flag

pytestmark = pytest.mark.timeout(900)

HOST_TIER = {
    "cpu_bytes_to_use": 100 * 2**18,
    "spec_name": "HostTier",
    "spec_module_path": "tests.real.host_tier",
}
OFFLOADS = {
    "kv_connector": "OffloadingConnector",
    "kv_role": "kv_both",
    "kv_connector_extra_config": HOST_TIER,
}


def test_a_prefix_is_expected_for_as_long_as_host_memory_has_it(tools, model, tmp_path, start_cluster):
    def expected_and_real_hit(seed):
        time.sleep(1)  # For the pod's report.
        reply = ask(cluster.nodes("scheduler")[0].url, cluster.api_key, prompt_of(seed, 4000), 4)
        return plan_of(cluster, reply)["plan"]["expected_tokens"], reply.cached_tokens

    with TemporaryDirectory() as folder:
        events, replay = f"ipc://{folder}/events", f"ipc://{folder}/replay"
        flags = [events_flag(events, replay), f"--kv-transfer-config={json.dumps(OFFLOADS)}"]
        flags += ["--enable-prompt-tokens-details", "--num-gpu-blocks-override=42", "--max-model-len=4224"]
        with vllm_servers(tools, model, tmp_path / "log", flags) as (engine,):
            fleet = wrapping([f"{engine}?kv_events={events}&kv_replay={replay}"], CPU_ENGINE)
            cluster = start_cluster(replace(fleet, tokenizer=str(model / "tokenizer.json")))
            await_engines(cluster)
            assert [expected_and_real_hit(seed) for seed in (0, 1, 2, 0)] == [(0, 0)] * 3 + [(3968, 3968)]
            assert counted([engine], "vllm:external_prefix_cache_hits_total") == 3968
            assert [expected_and_real_hit(seed) for seed in (3, 4, 5, 6, 0)] == [(0, 0)] * 5
