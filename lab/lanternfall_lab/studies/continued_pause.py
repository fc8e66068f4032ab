"""Kills the agent under a lone stream on real vLLM, and compares its pause with one prefill of its context.

Run it as `python -m lanternfall_lab.studies.continued_pause`, on three cores or more. It needs
`make .peers/vllm .tools/vllm-plugin`.
"""

import json
import os
import signal
import time
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory
from typing import Annotated, Any

import typer
from msgspec.structs import replace

from lanternfall.api.prompt.tokenizer import load_tokenizer
from lanternfall_lab.emulation.live_cluster import Cluster
from lanternfall_lab.studies.engine_moves import call, fleet_on, is_healthy
from lanternfall_lab.studies.peers.engines import vllm_servers
from lanternfall_lab.studies.peers.tiny_model import write_model

FLAGS = ["--dtype=bfloat16", "--enable-auto-tool-choice", "--tool-call-parser=hermes", "--enable-scale-out"]
_AN_ENDLESS_CALL = r'<tool_call>\n\{"name": "note", "arguments": \{"text": "[a-z ]+'
KINDS: dict[str, dict[str, Any]] = {
    "plain": {},
    "penalty": {"frequency_penalty": 0.5},
    "tool call": {
        "tools": [{"type": "function", "function": {"name": "note"}}],
        "structured_outputs": {"regex": _AN_ENDLESS_CALL},
    },
}
_AFTER_TOKENS = 100  # More than can have been on their way when the agent died.


def pause_of(cluster: Cluster, body: dict[str, Any], cut_tokens: int) -> tuple[float, str]:
    """Returns the longest gap after the kill, and how the reply ended."""
    url, key = cluster.nodes("scheduler")[0].url, cluster.api_key
    while not all(is_healthy(pod.url, key) for pod in cluster.nodes("decode")):
        time.sleep(0.1)
    time.sleep(2)  # Until the scheduler has heard so too.
    tokens, pause_s, last_s, ending = 0, 0.0, 0.0, ""
    body = body | {"stream": True, "return_token_ids": True, "max_tokens": cut_tokens + _AFTER_TOKENS}
    with call(f"{url}/v1/chat/completions", key, body | {"min_tokens": body["max_tokens"]}) as lines:
        for event in (json.loads(line[6:]) for line in lines if line.startswith(b"data: {")):
            choice: dict[str, Any] = next(iter(event.get("choices", ())), {})
            tokens += len(choice.get("token_ids") or ())
            ending = event.get("error", {}).get("code") or choice.get("finish_reason") or ending
            if last_s:
                pause_s, last_s = max(pause_s, time.monotonic() - last_s), time.monotonic()
            elif tokens >= cut_tokens:
                last_s = time.monotonic()
                name = json.load(call(f"{url}/v1/requests/{event['id']}", key))["decode_pod"]
                os.kill(next(pod.pid for pod in cluster.nodes("decode") if pod.name == name), signal.SIGKILL)
    return pause_s, ending


def prefill_s(engine: str, tokens: int, rng: Random) -> float:
    began_s, prompt = time.monotonic(), rng.choices(range(1000, 9000), k=tokens)
    call(f"{engine}/v1/completions", "none", {"prompt": prompt, "max_tokens": 1, "temperature": 0}).read()
    return time.monotonic() - began_s


def study(
    sizes: Annotated[str, typer.Option(help="Tokens of prompt, and of reply.")] = "100+200,4000+200,100+2000",
    kinds: str = ",".join(KINDS),
    plugin: bool = True,
    tools: Path = Path(".peers"),
) -> None:
    rng, cores, tokenizer = Random(0), sorted(os.sched_getaffinity(0)), load_tokenizer()
    with TemporaryDirectory() as folder:
        model, log = write_model(Path(folder) / "model"), Path(folder) / "log"
        with_plugin = range(2 * plugin)
        with vllm_servers(tools, model, log, FLAGS, FLAGS, cores=cores[:2], with_plugin=with_plugin) as pids:
            os.sched_setaffinity(0, cores[2:])
            fleet = fleet_on(list(pids), model, step_ms=20)
            fleet = replace(fleet, regions=(replace(fleet.regions[0], engines_hand_off=False),))
            with Cluster.start(fleet) as cluster:
                for size in sizes.split(","):
                    prompt_tokens, cut_tokens = map(int, size.split("+"))
                    alone_s = prefill_s(next(iter(pids)), prompt_tokens + cut_tokens, rng)
                    for kind in kinds.split(","):
                        words = [
                            tokenizer.texts[each] for each in rng.choices(tokenizer.alphabet, k=prompt_tokens)
                        ]
                        body = {"messages": [{"role": "user", "content": "".join(words)}]} | KINDS[kind]
                        pause_s, ending = pause_of(cluster, body, cut_tokens)
                        print(
                            f"{size} {kind}: pause {pause_s:.2f} s, prefill {alone_s:.2f} s, {ending}",
                            flush=True,
                        )


if __name__ == "__main__":
    typer.run(study)
