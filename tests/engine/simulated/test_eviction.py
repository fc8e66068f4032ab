"""A pod learns what is worth keeping from its own hits."""

from random import Random
from unittest.mock import Mock

import pytest

from lanternfall.config.cost_model import Profile
from lanternfall.config.loader import load_fleet
from lanternfall.engine.kv_events import KvEventPublisher
from lanternfall.engine.simulated.kv_cache_manager import KvCacheManager
from lanternfall.engine.simulated.kv_chunks import ROW_BYTES
from lanternfall.engine.simulated.prefix_cache import EvictionPolicy, LearnedEviction, Lru, PrefixCache
from lanternfall.protocol.tokens import HASH_BYTES
from tests.scheduler.rig import memory_of


def hit_share(kind, capacity_blocks, visits):
    """Of the blocks asked for in the second half. A visit is its time, its text's number and its length."""
    profile = Profile(memory_bytes=memory_of(capacity_blocks))
    memory = KvCacheManager(profile, kind(profile), KvEventPublisher("pod", "us-east", load_fleet("laptop")))
    hit = asked = 0
    for n, (now_s, text, blocks) in enumerate(sorted(visits)):
        hashes = Random(text).randbytes(8 * blocks)
        allocation = memory.pin(memory.find(hashes, blocks, now_s, is_hit=True)[0], now_s)
        if n > len(visits) / 2:
            hit, asked = hit + allocation.last_node.end, asked + blocks
        assert memory.reserve_to(allocation, blocks, now_s)
        memory.commit(allocation, hashes, bytes(blocks * ROW_BYTES))
        memory.keep(allocation, 1, now_s)
        memory.release(allocation, now_s)
    return hit / asked


@pytest.mark.parametrize(("wanted_blocks", "unwanted_blocks"), [(60, 30), (30, 60)])
def test_the_kind_that_comes_back_is_kept_whichever_it_is(wanted_blocks, unwanted_blocks):
    rng, visits = Random(0), []
    for second in range(1500):
        visits += [(second + after_s, second, wanted_blocks) for after_s in (0, rng.uniform(5, 60))]
        visits += [(second + n / 3, 10_000 + 3 * second + n, unwanted_blocks) for n in range(3)]
    capacity_blocks = 70 * wanted_blocks  # For all that comes back, if little else is kept.
    best = wanted_blocks / (2 * wanted_blocks + 3 * unwanted_blocks)
    assert hit_share(EvictionPolicy, capacity_blocks, visits) < 0.4 * best
    assert hit_share(LearnedEviction, capacity_blocks, visits) > 0.85 * best


def test_what_is_never_wanted_twice_gives_way_to_what_has_not_been_wanted_yet():
    rng, visits = Random(0), []
    for second in range(3000):
        visits += [(second + after_s, second, 60) for after_s in (0, rng.uniform(30, 60))]
    assert hit_share(EvictionPolicy, 60 * 60, visits) < 0.1
    assert hit_share(LearnedEviction, 60 * 60, visits) > 0.4


@pytest.mark.parametrize("second_block", [b"a", b"b"])
def test_hashes_that_form_no_chain_cannot_spoil_the_tree(second_block):
    cache = PrefixCache(Lru(Profile()), Mock())
    first = b"a" * HASH_BYTES + second_block * HASH_BYTES
    for hashes in (first, b"b" * HASH_BYTES):
        rows = bytes(len(hashes) // HASH_BYTES * ROW_BYTES)
        cache.unpin(cache.extend(cache.root, hashes, rows), 0.0, offloads=False)
    cache.match(first, 1, host=False)
    cache.evict(100, 1.0)
    assert (cache.blocks, cache.nodes) == (0, {})
