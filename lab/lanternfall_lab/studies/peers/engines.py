"""Real vLLM servers on CPU, running the tiny model."""

import json
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path

from lanternfall.config.errors import InputError
from lanternfall_lab.studies.peers.processes import HOST, await_reply, free_port, program, running

MODEL_NAME, WINDOW_TOKENS = "tiny", 8192
PLUGIN = Path(".tools/vllm-plugin")
CONNECTOR = "--kv-transfer-config=" + json.dumps(
    {"kv_connector": "NixlConnector", "kv_role": "kv_both", "kv_buffer_device": "cpu"}
)
SETTINGS = {
    "VLLM_CPU_KVCACHE_SPACE": "1",
    "VLLM_CPU_OMP_THREADS_BIND": "nobind",
    "VLLM_ENABLE_V1_MULTIPROCESSING": "0",  # Or its scheduler spins on a second core, waiting for the worker.
    "OMP_NUM_THREADS": "1",
    "VLLM_HOST_IP": HOST,
    "GLOO_SOCKET_IFNAME": "lo",
    "UCX_NET_DEVICES": "lo",
    "VLLM_NO_USAGE_STATS": "1",
}
# On a CPU, NixlConnector moves its engine to the machine's last core, so all engines would share that one.
_STAY_ON_OWN_CORES = "import os\nos.sched_setaffinity = lambda *_: None\n"
_USUAL_NAME = "Name: vllm\nVersion: 0.32.0+cpu\n"  # `vllm serve` looks that up, but this build is `vllm-cpu`.


def vllm_command(tools: Path, model: Path) -> list[str]:
    command = [program(tools, "vllm"), "-m", "vllm.entrypoints.openai.api_server", f"--model={model}"]
    command += [f"--served-model-name={MODEL_NAME}", "--enforce-eager", f"--max-model-len={WINDOW_TOKENS}"]
    command += [f"--host={HOST}", "--dtype=float32"]
    return command


@contextmanager
def vllm_servers(
    tools: Path,
    model: Path,
    log: Path,
    *flags_of_each: list[str],
    cores: Sequence[int | str] = (),
    with_plugin: Sequence[object] = (),
    **settings: str,
) -> Iterator[dict[str, int]]:
    """Yields each one's URL and process id. With `cores`, each is kept to its own, named as `taskset` takes them.

    Those whose numbers are in `with_plugin` have `lanternfall-vllm`, and the rest are stock.
    """
    if with_plugin and not PLUGIN.exists():
        raise InputError(f"{PLUGIN} is missing; `make {PLUGIN}` installs it")
    command, site = vllm_command(tools, model), log.parent / "site"
    site.mkdir(exist_ok=True)
    (site / "sitecustomize.py").write_text(_STAY_ON_OWN_CORES)
    (site / "vllm.dist-info").mkdir(exist_ok=True)
    (site / "vllm.dist-info/METADATA").write_text(_USUAL_NAME)
    pids = {}
    with ExitStack() as stack:
        for number, flags in enumerate(flags_of_each):
            port, pinning = free_port(), ["taskset", "-c", str(cores[number])] if cores else []
            env = SETTINGS | {"VLLM_NIXL_SIDE_CHANNEL_PORT": str(free_port()), "PYTHONPATH": str(site)}
            env["PYTHONPATH"] += f":{PLUGIN.absolute()}" * (number in with_plugin)
            has_several_servers = any(flag.startswith("--api-server-count") for flag in flags)
            launcher = (
                [program(tools, "vllm", "vllm"), "serve", str(model)] if has_several_servers else command[:4]
            )
            pids[f"http://{HOST}:{port}"] = stack.enter_context(
                running([*pinning, *launcher, *command[4:], *flags, f"--port={port}"], log, env | settings)
            )
        for url, flags in zip(pids, flags_of_each, strict=True):
            names = [flag for flag in (*command, *flags) if flag.startswith("--served-model-name=")]
            await_reply(url, "none", names[-1].partition("=")[2], log)
        yield pids
