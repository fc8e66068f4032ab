"""Whatever is pinned, reserved, committed and evicted, the ledger equals a recount and stays within memory."""

from hypothesis import settings
from hypothesis import strategies as st
from hypothesis.stateful import RuleBasedStateMachine, invariant, precondition, rule

from lanternfall.config.cost_model import Profile
from lanternfall.config.loader import load_fleet
from lanternfall.engine.kv_events import KvEventPublisher
from lanternfall.engine.simulated import kv_chunks
from lanternfall.engine.simulated.kv_cache_manager import KvCacheManager
from lanternfall.engine.simulated.prefix_cache import LearnedEviction, Lru
from lanternfall.protocol.tokens import PrefixHasher
from tests.scheduler.rig import memory_of

CAPACITY_BLOCKS = 12
PROFILE = Profile(memory_bytes=memory_of(CAPACITY_BLOCKS))
FLEET = load_fleet("laptop")
HASHER = PrefixHasher(b"")


def empty_memory(profile=PROFILE):
    return KvCacheManager(profile, LearnedEviction(profile), KvEventPublisher("pod", "us-east", FLEET))


def pin(memory, hashes, blocks, now_s):
    return memory.pin(memory.find(hashes, blocks, now_s, is_hit=True)[0], now_s)


def context(blocks):
    """The hashes and cache of a prompt with one block for each letter."""
    tokens = b"".join(letter.encode() * 512 for letter in blocks)
    return HASHER.chain(HASHER.root(""), tokens), kv_chunks.compute(tokens, 0, b"")


class Ledger(RuleBasedStateMachine):
    profile = PROFILE

    def __init__(self):
        super().__init__()
        self.memory, self.allocations, self.now_s = empty_memory(self.profile), [], 0.0

    @rule(blocks=st.text("ab", min_size=1, max_size=6), ahead=st.integers(0, 2), loads=st.booleans())
    def admit(self, blocks, ahead, loads):
        self.now_s += 1
        hashes, rows = context(blocks)
        allocation = pin(self.memory, hashes, len(blocks), self.now_s)
        if self.memory.reserve_to(allocation, len(blocks) + ahead, self.now_s, load=hashes if loads else b""):
            self.allocations.append((allocation, hashes, rows))
        else:
            self.memory.release(allocation, self.now_s)

    @precondition(lambda self: self.allocations)
    @rule(which=st.integers(0), act=st.sampled_from(["commit", "keep", "catch up", "disown", "release"]))
    def go_on(self, which, act):
        memory, (allocation, hashes, rows) = self.memory, self.allocations[which % len(self.allocations)]
        if act in ("commit", "keep"):
            memory.commit(allocation, hashes, rows)
        if act == "keep":
            memory.keep(allocation, 1, self.now_s)
        elif act == "catch up":
            memory.catch_up(allocation, hashes, len(hashes) // 8)
        elif act == "disown":
            memory.cache.disown(allocation.last_node)
        elif act == "release":
            memory.release(self.allocations.pop(which % len(self.allocations))[0], self.now_s)

    @rule(blocks=st.integers(1, CAPACITY_BLOCKS))
    def evict(self, blocks):
        self.memory.cache.evict(blocks, self.now_s)

    @invariant()
    def the_books_balance(self):
        memory, cache = self.memory, self.memory.cache
        pinned = {node for allocation, _, _ in self.allocations for node in allocation.last_node.path()}
        assert pinned <= set(cache.nodes.values())
        assert cache.pinned_blocks == sum(node.end - node.start for node in pinned)
        assert cache.blocks * kv_chunks.ROW_BYTES == sum(len(node.rows) for node in cache.nodes.values())
        assert memory.reserved_blocks == sum(
            allocation.reserved_blocks for allocation, _, _ in self.allocations
        )
        assert cache.blocks + memory.reserved_blocks <= CAPACITY_BLOCKS

    @invariant()
    def host_memory_holds_only_the_ends_of_branches(self):
        cache = self.memory.cache
        on_host = [node for node in cache.nodes.values() if node.on_host]
        assert cache.host_blocks * kv_chunks.ROW_BYTES == sum(len(node.host_rows) for node in on_host)
        assert cache.host_blocks * self.memory.block_bytes <= self.profile.host_memory_bytes
        assert all(node.children == node.host_children and not node.pins for node in on_host)

    @invariant()
    def each_hold_sees_its_own_prefix(self):
        for allocation, _, rows in self.allocations:
            assert (
                self.memory.cache.rows_to(allocation.last_node)
                == rows[: allocation.last_node.end * kv_chunks.ROW_BYTES]
            )

    def teardown(self):
        for allocation, _, _ in self.allocations:
            self.memory.release(allocation, self.now_s)
        self.memory.cache.evict(CAPACITY_BLOCKS, self.now_s)
        self.memory.cache.evict_from_host(CAPACITY_BLOCKS, self.now_s)
        assert (self.memory.cache.nodes, self.memory.held_fraction) == ({}, 0)


class TieredLedger(Ledger):
    profile = Profile(
        memory_bytes=memory_of(CAPACITY_BLOCKS), host_memory_bytes=memory_of(CAPACITY_BLOCKS // 2)
    )


TestLedger, TestTieredLedger = Ledger.TestCase, TieredLedger.TestCase
TestLedger.settings = TestTieredLedger.settings = settings(
    max_examples=100, deadline=None, derandomize=True, database=None
)


def test_a_shared_prefix_is_counted_once():
    memory = empty_memory()
    for blocks in ("aaab", "aaac"):
        hashes, rows = context(blocks)
        allocation = pin(memory, hashes, 4, 0.0)
        assert memory.reserve_to(allocation, 4, 0.0)
        memory.commit(allocation, hashes, rows)
    assert memory.held_fraction == 5 / CAPACITY_BLOCKS


def test_hashes_that_are_no_chain_leave_the_tree_whole():
    memory, (hashes, rows) = empty_memory(), context("abcd")
    allocation = pin(memory, hashes, 4, 0.0)
    memory.reserve_to(allocation, 4, 0.0)
    memory.commit(allocation, hashes, rows)
    pin(memory, hashes[:8] + bytes(8) + hashes[16:], 4, 0.0)
    assert all(node.hashes for node in memory.cache.nodes.values())


def test_a_server_demotes_only_the_blocks_that_some_request_allowed_it_to():
    profile = Profile(memory_bytes=memory_of(CAPACITY_BLOCKS), host_memory_bytes=memory_of(CAPACITY_BLOCKS))
    memory = KvCacheManager(profile, Lru(profile), KvEventPublisher("pod", "us-east", FLEET))
    for blocks, offloads in (("ab", True), ("abcd", False), ("xyz", False)):
        hashes, rows = context(blocks)
        allocation = pin(memory, hashes, len(blocks), 0.0)
        allocation.offloads = offloads
        assert memory.reserve_to(allocation, len(blocks), 0.0)
        memory.commit(allocation, hashes, rows)
        memory.release(allocation, 0.0)
    assert memory.cache.evict(CAPACITY_BLOCKS, 1.0) == 2
    assert memory.find(context("abcd")[0], 4, 1.0, is_hit=True)[1] == 2
