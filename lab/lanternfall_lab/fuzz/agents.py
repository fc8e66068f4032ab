"""Long conversations on servers that they fill, so that faults meet homes, prefills in place and vacating."""

from random import Random

import numpy as np
from msgspec.structs import replace

from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import Fleet
from lanternfall.protocol.tokens import BLOCK_TOKENS
from lanternfall_lab.fuzz.fleets import draw_wide_fleet
from lanternfall_lab.fuzz.traffic import Ask, words

SEEDS_OF_AGENTS = range(9_000_000, 10_000_000)


def draw_agents_fleet(rng: Random) -> Fleet:
    fleet = draw_wide_fleet(rng)
    block_bytes = BLOCK_TOKENS * Profile().kv_bytes_per_token
    profile = Profile(
        engine="server",
        lanes=1,
        memory_bytes=rng.choice((300, 500)) * block_bytes,
        host_memory_bytes=rng.choice((100, 600)) * block_bytes,
        fabric_bytes_per_s=1e11,
        host_read_bytes_per_s=2e11,
        host_write_bytes_per_s=1.6e11,
        prefill_b_ms=0.02,
    )
    first = replace(fleet.regions[0], prefill_pods=0, decode_pods=rng.choice((14, 18)), max_pods=20)
    return replace(
        fleet,
        profiles=dict.fromkeys(fleet.profiles, profile),
        regions=(first, *fleet.regions[1:]),
        controllers=0,
    )


def draw_agents_traffic(rng: Random, fleet: Fleet, seconds: float) -> list[Ask]:
    system = words(rng, rng.choice((200, 3000)))
    asks = []
    for _ in range(rng.choice((12, 20, 40))):
        prompt = np.concatenate([system, words(rng, rng.randint(6000, 9000))])
        tenant = rng.choice(fleet.tenants).name
        at_s = rng.uniform(0, 4)
        while at_s < seconds:
            reply_tokens = rng.randint(20, 250)
            asks.append(Ask(at_s, fleet.regions[0].name, tenant, prompt, reply_tokens))
            at_s += reply_tokens * 0.03 + rng.expovariate(2)
            prompt = np.concatenate([prompt, words(rng, rng.randint(1, 800))])
    return asks
