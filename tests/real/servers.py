"""What the tests on real vLLM servers share."""

import subprocess
import sys
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from random import Random

from lanternfall.config.cost_model import Profile
from lanternfall_lab.emulation.live_cluster import Cluster
from lanternfall_lab.studies.peers.engines import CONNECTOR as CONNECTOR
from lanternfall_lab.studies.peers.engines import WINDOW_TOKENS as WINDOW_TOKENS
from lanternfall_lab.studies.peers.engines import vllm_servers as vllm_servers

LANTERNFALL = [sys.executable, "-m", "lanternfall"]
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


@contextmanager
def up_with(engines: Sequence[str], state: Path, *options: str) -> Iterator[Cluster]:
    """Runs `up --engine`."""
    command = [*LANTERNFALL, "up", "--until-stdin-closes", f"--state={state}", *options]
    command += [f"--engine={url}" for url in engines]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as up:
        assert any(line.startswith("Serving") for line in up.stdout)
        yield Cluster(state / "cluster.json")
        up.communicate()


def prompt_of(seed: int, length: int) -> list[int]:
    return Random(seed).choices(range(1000, 100_000), k=length)
