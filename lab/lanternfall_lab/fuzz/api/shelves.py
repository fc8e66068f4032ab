"""What a seed with shelves adds: KV cache that crosses a link, on which bits are flipped and capacity collapses."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

from msgspec.structs import replace

from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import DEFAULT_PROFILE, Fleet
from lanternfall.protocol.message import Message
from lanternfall.protocol.serving import RemoteBlocks
from lanternfall_lab.emulation.fake_shelf import LAYERS, FakeShelf
from lanternfall_lab.fuzz.api.world import World

SEEDS_OF_SHELVES = range(370_000_000, 371_000_000)
MORE_PROMPT_TOKENS = 300
_BLOCK_TOKENS, _PAGE_BYTES = 16, 2048


def with_reason_to_cross(fleet: Fleet) -> Fleet:
    """Of two regions, the second has a cheap prefill pod. All decode pods prefill slowly, and its own is dear."""
    near, far = fleet.regions
    usual: Profile = replace(fleet.default_profile, kv_bytes_per_token=LAYERS * _PAGE_BYTES // _BLOCK_TOKENS)
    usual = replace(usual, prefill_b_ms=0.5, memory_bytes=usual.kv_bytes_per_token * 2**19)
    slow = replace(usual, prefill_b_ms=4)
    dear = replace(slow, spot_usd_per_hour=20 * slow.spot_usd_per_hour)
    far = replace(far, prefill_pods=1, decode_pods=far.pods - 1, decode_profile="dear", spot_price_factor=0.5)
    return replace(
        fleet,
        regions=(replace(near, decode_profile="slow"), far),
        profiles={DEFAULT_PROFILE: usual, "slow": slow, "dear": dear},
        kv_crosses_regions=True,
    )


@contextmanager
def shelves_in(world: World) -> Iterator[list[FakeShelf]]:
    with TemporaryDirectory() as folder:
        shelves = [FakeShelf(Path(folder, each.pod), _BLOCK_TOKENS, _PAGE_BYTES) for each in world.engines]
        for engine, shelf in zip(world.engines, shelves, strict=True):
            shelf.folder.mkdir()
            engine.shelf, engine.has_plugin, engine.version = shelf, True, "0.32.0"
            engine.prompt_token_s = 0.0005
        yield shelves


def with_a_flipped_bit(message: Message, rng: Random) -> Message:
    if not (isinstance(message, RemoteBlocks) and message.data):
        return message
    data = bytearray(message.data)
    data[rng.randrange(len(data))] ^= 1 << rng.randrange(8)
    return replace(message, data=bytes(data))


async def trouble_the_link(world: World, rng: Random, for_s: float) -> None:
    near, far = (region.name for region in world.fleet.regions)
    share = rng.choice((0.0, 0.05, 0.3))
    world.tamper = lambda message: with_a_flipped_bit(message, rng) if rng.random() < share else message
    for gbps in (rng.choice((1.0, 0.04, 0.004)), 1.0):
        await asyncio.sleep(rng.uniform(0, for_s / 2))
        world.cluster.network.set_capacity(far, near, gbps)


def judge(shelves: list[FakeShelf]) -> Iterator[str]:
    for shelf in shelves:
        if shelf.wrong_loads:
            yield f"wrong: {shelf.folder.name}'s engine loaded spoiled KV cache"
        if files := list(shelf.folder.glob("*")):
            yield f"leaked: {len(files)} files on {shelf.folder.name}'s shelf"
