"""What the tests on real vLLM servers share."""

from random import Random

from lanternfall.config.cost_model import Profile
from lanternfall_lab.studies.peers.engines import CONNECTOR as CONNECTOR
from lanternfall_lab.studies.peers.engines import WINDOW_TOKENS as WINDOW_TOKENS
from lanternfall_lab.studies.peers.engines import vllm_servers as vllm_servers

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


def prompt_of(seed: int, length: int) -> list[int]:
    return Random(seed).choices(range(1000, 100_000), k=length)
