"""An engine in bfloat16, whose sampled replies depend on its batch, is paused under some requests."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import httpx2
import psutil
import pytest

from tests.engine.vllm.agents import added_up, events_in
from tests.engine.vllm.rig import await_engines, counted, wrapping
from tests.real.servers import CPU_ENGINE, prompt_of, vllm_servers

pytestmark = pytest.mark.timeout(900)

TOKENS, MADE = 400, "vllm:generation_tokens_total"
KINDS = [{"stream": stream} | more for stream in (True, False) for more in ({}, {"logprobs": 0})]


def test_a_pause_ends_no_sampled_request_and_none_is_made_twice(tools, model, tmp_path, start_cluster):
    with vllm_servers(tools, model, tmp_path / "log", ["--dtype=bfloat16"]) as pids:
        ((engine, pid),) = pids.items()
        cluster = start_cluster(wrapping([engine], CPU_ENGINE))
        await_engines(cluster)
        before = counted([engine], MADE)  # For the pod's examination.

        def tokens_of(seed: int) -> list[int]:
            body = {"prompt": prompt_of(seed, 100), "max_tokens": TOKENS, "seed": seed, "ignore_eos": True}
            response = httpx2.post(
                f"{cluster.nodes('scheduler')[0].url}/v1/completions",
                json=body | KINDS[seed] | {"return_token_ids": True},
                headers={"Authorization": f"Bearer {cluster.api_key}"},
                timeout=120,
                trust_env=False,
            )
            events = events_in(response.text)
            assert "error" not in events[-1], json.dumps(events[-1])
            return added_up(events)[0]["token_ids"]

        with ThreadPoolExecutor(len(KINDS)) as threads:
            running = [threads.submit(tokens_of, seed) for seed in range(len(KINDS))]
            while counted([engine], MADE) - before < TOKENS and not running[0].done():
                time.sleep(0.02)
            processes = [psutil.Process(pid), *psutil.Process(pid).children(recursive=True)]
            for process in processes:
                process.suspend()
            time.sleep(2.5)
            were_running = [not each.done() for each in running]
            for process in processes:
                process.resume()
            assert ([len(each.result()) for each in running], all(were_running)) == (
                [TOKENS] * len(KINDS),
                True,
            )
        # The rest are the one-token requests of probes and prefills.
        assert counted([engine], MADE) - before < len(KINDS) * TOKENS + 27
