"""Real vLLM servers on CPU, running the tiny model."""

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from random import Random

from lanternfall.bench.peers.processes import HOST, await_reply, free_port, program, running
from lanternfall.model.cost import Profile

WINDOW_TOKENS = 8192
# Roughly the tiny model on one core, with 1 GiB for its cache.
CPU_ENGINE = Profile(
    lanes=1,
    layers=2,
    kv_bytes_per_token=2048,
    memory_bytes=2**30,
    prefill_a_ms=30,
    prefill_b_ms=0.1,
    prefill_c_ms=2e-5,
    decode_d_ms=10,
    decode_e_ms=1,
)
SETTINGS = {
    "VLLM_CPU_KVCACHE_SPACE": "1",
    "VLLM_CPU_OMP_THREADS_BIND": "nobind",
    "OMP_NUM_THREADS": "1",
    "VLLM_HOST_IP": HOST,
    "GLOO_SOCKET_IFNAME": "lo",
    "UCX_NET_DEVICES": "lo",
    "VLLM_NO_USAGE_STATS": "1",
}


@contextmanager
def vllm_servers(tools: Path, model: Path, log: Path, *flags_of_each: list[str]) -> Iterator[dict[str, int]]:
    """Yields each one's URL and process id."""
    command = [program(tools, "vllm"), "-m", "vllm.entrypoints.openai.api_server", f"--model={model}"]
    command += ["--served-model-name=tiny", "--enforce-eager", f"--max-model-len={WINDOW_TOKENS}"]
    command += [f"--host={HOST}", "--dtype=float32"]
    pids = {}
    with ExitStack() as stack:
        for flags in flags_of_each:
            port, env = free_port(), SETTINGS | {"VLLM_NIXL_SIDE_CHANNEL_PORT": str(free_port())}
            pids[f"http://{HOST}:{port}"] = stack.enter_context(
                running([*command, *flags, f"--port={port}"], log, env)
            )
        for url in pids:
            await_reply(url, "none", "tiny", log)
        yield pids


def prompt_of(seed: int, length: int) -> list[int]:
    return Random(seed).choices(range(1000, 100_000), k=length)
