"""vLLM's Rust frontend, which ignores a chat's token ids and leaves out a cache hit of 0.

The CPU build lacks it. Take `vllm/vllm-rs` from vLLM's own wheel, and name it in `VLLM_RUST_FRONTEND_PATH`.
"""

import os

import httpx2
import pytest

from tests.engine.vllm.agents import HISTORY, QUESTION, TOOLS, added_up, events_in
from tests.engine.vllm.rig import await_engines, wrapping
from tests.real.servers import CPU_ENGINE, vllm_servers

pytestmark = [
    pytest.mark.timeout(900),
    pytest.mark.skipif("VLLM_RUST_FRONTEND_PATH" not in os.environ, reason="It needs vllm-rs."),
]

LONG = [{"role": "user", "content": "plum " * 3000}]
CHATS = [
    {"messages": QUESTION},
    {"messages": HISTORY, "tools": TOOLS, "logprobs": True},
    {"messages": [*QUESTION, {"role": "assistant", "content": "It"}]}
    | {"continue_final_message": True, "add_generation_prompt": False},
    {"messages": LONG},
]


def chat(url, key, body):
    body = {"model": "tiny", "max_tokens": 8, "temperature": 0, "return_token_ids": True} | body
    headers = {"Authorization": f"Bearer {key}"}
    response = httpx2.post(f"{url}/v1/chat/completions", json=body, headers=headers, timeout=120)
    assert response.status_code == 200, response.text
    return events_in(response.text)


def test_chats_get_the_engines_own_replies_and_cache_hits(tools, model, tmp_path, start_cluster):
    flags = ["--api-server-count=1", "--enable-prompt-tokens-details"]
    flags += ["--enable-auto-tool-choice", "--tool-call-parser=hermes"]
    settings = {"VLLM_USE_RUST_FRONTEND": "1", "VLLM_ENABLE_V1_MULTIPROCESSING": "1"}
    with vllm_servers(tools, model, tmp_path / "log", flags, **settings) as (engine,):
        cluster = start_cluster(wrapping([f"{engine}?device=cpu"], CPU_ENGINE))
        await_engines(cluster)
        url, key = cluster.nodes("scheduler")[0].url, cluster.api_key
        sampled = {"messages": LONG, "model": None, "temperature": 1, "seed": 3}
        hits = [
            chat(url, key, sampled)[0]["usage"]["prompt_tokens_details"]["cached_tokens"] for _ in range(2)
        ]
        assert hits == [0, 2944]
        for body in [each | {"stream": stream} for each in CHATS for stream in (False, True)]:
            own, ours = (
                added_up(chat(engine, "none", body))[0],
                added_up(chat(url, key, body | {"model": None}))[0],
            )
            assert (ours["token_ids"], ours.get("content")) == (own["token_ids"], own.get("content"))
