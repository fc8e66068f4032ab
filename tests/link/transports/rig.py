"""A fleet in which cache has reason to cross a link: `herding`'s, with one of everything."""

import json
from random import Random

import msgspec
from msgspec.structs import replace

from lanternfall.config.fleet import Fleet
from lanternfall_lab.workloads.herding import RECEIVER, herding_fleet

GBPS = 6


def split_fleet() -> Fleet:
    fleet = herding_fleet(schedulers=2)
    sender, receiver = fleet.regions
    return replace(
        fleet,
        regions=(
            replace(sender, prefill_pods=1, min_prefill_pods=1, gates=1),
            replace(receiver, decode_pods=1, min_decode_pods=1, gates=1),
        ),
        profiles={name: replace(p, kv_bytes_per_token=70_272) for name, p in fleet.profiles.items()},
        links=tuple(replace(link, emulated_gbps=GBPS) for link in fleet.links),
        stores=1,
        controllers=0,
    )


def prompt_of(tokens, seed):
    return Random(seed).choices(range(1000, 5000), k=tokens)


def three_cold_prompts(directory) -> dict[str, str]:
    """The fleet and a trace, as files, for `Options`."""
    fleet, trace = directory / "fleet.json", directory / "trace.jsonl"
    fleet.write_bytes(msgspec.json.encode(split_fleet()))
    shape = {"input_length": 2048, "output_length": 8, "region": RECEIVER, "service_tier": "flex"}
    lines = (
        shape | {"timestamp": 2000 + 800 * n, "hash_ids": [4 * n + k for k in range(4)]} for n in range(3)
    )
    trace.write_text("".join(json.dumps(line) + "\n" for line in lines))
    return {"fleet": str(fleet), "trace": str(trace)}
