"""What each way of getting the engine's parsed reply costs in CPU, on one real vLLM.

    python -m lanternfall_lab.studies.relay_race [.peers]

The engine's figure is that of its first process, which renders and parses.
"""

import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import httpx2
import psutil
from msgspec.structs import replace

from lanternfall.config.cost_model import Profile
from lanternfall_lab.emulation.live_cluster import Cluster
from lanternfall_lab.studies.peers.engines import vllm_servers
from lanternfall_lab.studies.peers.processes import await_reply
from lanternfall_lab.studies.peers.stands import one_region
from lanternfall_lab.studies.peers.tiny_model import write_model

_REPLIES, _REPLY_TOKENS, _ROUNDS = 3, 300, 2
_TOKENS_PER_DERENDER = 5
_FLAGS = ["--enable-auto-tool-choice", "--tool-call-parser=hermes", "--enable-scale-out"]
_CPU_ENGINE = Profile(lanes=1, layers=2, kv_bytes_per_token=2048, memory_bytes=2**30, prefill_b_ms=0.1)
_CHAT = {
    "messages": [{"role": "user", "content": "Is it wet in Oslo? " * 500}],
    "max_tokens": _REPLY_TOKENS,
    "ignore_eos": True,
    "temperature": 0,
}
_WITH_TOOLS = _CHAT | {"tools": [{"type": "function", "function": {"name": "weather"}}]}


def _chat(http: httpx2.Client, url: str, body: dict[str, Any]) -> None:
    answer = http.post(f"{url}/v1/chat/completions", json=body | {"stream": True}).raise_for_status()
    assert '"length"' in answer.text, answer.text[-500:]


def _derender(http: httpx2.Client, engine: str, prompt: list[int], tokens: list[int]) -> None:
    """Only the parsing. A scheduler would do this on top of all that it does for tokens alone."""
    body = {"stream": True, "prompt_token_ids": prompt, "chat_request": _WITH_TOOLS, "stream_state": None}
    for start in range(0, len(tokens), _TOKENS_PER_DERENDER):
        chunk = {"choices": [{"index": 0, "token_ids": tokens[start : start + _TOKENS_PER_DERENDER]}]}
        answer = http.post(f"{engine}/v1/chat/completions/derender", json=body | {"generate_chunk": chunk})
        body["stream_state"] = answer.raise_for_status().json()["stream_state"]


def _cpu_ms_per_reply(way: Callable[[], object], pids: dict[str, int]) -> str:
    def used_s() -> list[float]:
        return [sum(psutil.Process(pid).cpu_times()[:2]) for pid in pids.values()]

    way()
    before_s = used_s()
    for _ in range(_REPLIES):
        way()
    spent_ms = [(after - before) * 1000 / _REPLIES for before, after in zip(before_s, used_s(), strict=True)]
    return ", ".join(f"{name} {ms:.0f} ms" for name, ms in zip(pids, spent_ms, strict=True))


def main(tools: Path, scratch: Path) -> None:
    with vllm_servers(tools, write_model(scratch / "model"), scratch / "log", _FLAGS) as engines:
        ((engine, engine_pid),) = engines.items()
        fleet = one_region(0, 1, _CPU_ENGINE)
        fleet = replace(fleet, regions=(replace(fleet.regions[0], engines=(engine,)),))
        with Cluster.start(fleet, scratch / "state") as cluster:
            (scheduler,), (pod,) = cluster.nodes("scheduler"), cluster.nodes("decode")
            await_reply(scheduler.url, cluster.api_key, fleet.model, scratch / "log")
            key = {"Authorization": f"Bearer {cluster.api_key}"}
            http = httpx2.Client(headers=key, timeout=120, trust_env=False)
            own = http.post(f"{engine}/v1/chat/completions", json=_CHAT | {"return_token_ids": True}).json()
            prompt, tokens = own["prompt_token_ids"], own["choices"][0]["token_ids"]
            print(f"CPU for a prompt of {len(prompt)} tokens and a streamed reply of {len(tokens)}:")
            ways: dict[str, Callable[[], object]] = {
                "idle for 3 s": partial(time.sleep, 3),
                "straight to the engine": partial(_chat, http, engine, _WITH_TOOLS),
                "tokens alone, not parsed": partial(_chat, http, scheduler.url, _CHAT),
                "relayed": partial(_chat, http, scheduler.url, _WITH_TOOLS),
                "derender, on top of tokens alone": partial(_derender, http, engine, prompt, tokens),
            }
            pids = {"scheduler": scheduler.pid, "pod": pod.pid, "engine": engine_pid}
            for name, way in list(ways.items()) * _ROUNDS:
                started_s = time.monotonic()
                figures = _cpu_ms_per_reply(way, pids)
                print(
                    f"{name}: {figures}, in {(time.monotonic() - started_s) / (_REPLIES + 1):.1f} s",
                    flush=True,
                )


if __name__ == "__main__":
    with TemporaryDirectory() as folder:
        main(Path(sys.argv[1] if sys.argv[1:] else ".peers"), Path(folder))
