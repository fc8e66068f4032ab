"""Stock engines with vLLM's default flags, whose completions say nothing of a cache hit."""

import json
from array import array
from concurrent.futures import ThreadPoolExecutor
from contextlib import aclosing

import pytest
from msgspec.structs import replace

from lanternfall.config.objectives import Objectives
from lanternfall.engine.vllm.client import VllmClient
from tests.engine.vllm.rig import ask, await_engines, counted, wrapping
from tests.real.servers import CONNECTOR, CPU_ENGINE, prompt_of, vllm_servers
from tests.real.test_vllm_cache import FETCHED, through
from tests.real.test_vllm_relay import post

pytestmark = pytest.mark.timeout(900)

CLIENTS, BLOCK_TOKENS = 8, 128
RANKS = ["--data-parallel-size=2", "--data-parallel-address=127.0.0.1", "--api-server-count=2"]


@pytest.mark.parametrize("flags", [["--reasoning-parser=deepseek_r1"], RANKS], ids=["one rank", "two ranks"])
def test_prompts_that_are_prefilled_together_are_each_credited_with_their_own_hit(
    tools, model, tmp_path, start_cluster, flags
):
    def reply_to(client: int):
        prompt = prompt_of(client, 5 * BLOCK_TOKENS + 9)
        through(cluster, prompt[: client % 4 * BLOCK_TOKENS + 1], temperature=0)
        reply = through(cluster, prompt, 8, temperature=0)
        return prompt, reply

    with vllm_servers(tools, model, tmp_path / "log", flags) as (url,):
        roomy = Objectives(tpot_ms=2000, ttft_base_ms=60_000)  # A second try would hit on the first.
        await_engines(cluster := start_cluster(replace(wrapping([url], CPU_ENGINE), objectives=roomy)))
        with ThreadPoolExecutor(CLIENTS) as threads:
            replies = list(threads.map(reply_to, range(3 * CLIENTS)))
        assert all(reply.tokens == ask(url, "", prompt, 8, temperature=0).tokens for prompt, reply in replies)
    hits = [reply.cached_tokens for _, reply in replies]
    assert hits == [client % 4 * BLOCK_TOKENS for client in range(3 * CLIENTS)]


async def test_such_a_prefill_can_be_handed_off(tools, model, tmp_path):
    prompt = array("I", prompt_of(0, 3 * BLOCK_TOKENS + 1)).tobytes()
    with vllm_servers(tools, model, tmp_path / "log", [CONNECTOR], [CONNECTOR]) as urls:
        async with aclosing(VllmClient(next(iter(urls)))) as client:
            await client.check()
            await client.learn_hits(stats := await client.stats())
            client.block_tokens = stats.block_tokens
            await client.prefill(prompt[: 4 * (BLOCK_TOKENS + 1)], b"salt")
            result = await client.prefill(prompt, b"salt", export=True)
        assert (client._has_hit_route, result.cached_tokens) == (True, BLOCK_TOKENS)
        body = {"prompt": array("I", prompt).tolist(), "max_tokens": 8, "temperature": 0}
        handoff = {"kv_transfer_params": json.loads(result.transfer_params)}
        own, fetched = [
            post(url, body | more).json()["choices"][0]["text"]
            for url, more in zip(urls, ({}, handoff), strict=True)
        ]
        assert own == fetched and counted(list(urls)[1:], FETCHED) >= 3 * BLOCK_TOKENS
