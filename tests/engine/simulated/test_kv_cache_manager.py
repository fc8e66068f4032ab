"""Whatever is pinned, reserved, committed and evicted, the ledger equals a recount and stays within memory."""

from hypothesis import settings
from hypothesis import strategies as st
from hypothesis.stateful import RuleBasedStateMachine, invariant, precondition, rule

from lanternfall.config.cost_model import Profile
from lanternfall.config.loader import load_fleet
from lanternfall.engine.kv_events import Announcer
from lanternfall.engine.simulated import kv_chunks_shares as shares
from lanternfall.engine.simulated.kv_cache_manager import Memory
from lanternfall.engine.simulated.prefix_cache_retention import LearnedRetention, Lru
from lanternfall.protocol.request_blocks import PrefixHasher
from tests.scheduler.rig import memory_of

CAPACITY_BLOCKS = 12
PROFILE = Profile(memory_bytes=memory_of(CAPACITY_BLOCKS))
FLEET = load_fleet("laptop")
HASHER = PrefixHasher(b"")


def empty_memory(profile=PROFILE):
    return Memory(profile, LearnedRetention(profile), Announcer("pod", "us-east", FLEET))


def pin(memory, hashes, blocks, now_s):
    return memory.pin(memory.find(hashes, blocks, now_s, is_hit=True)[0], now_s)


def context(blocks):
    """The hashes and cache of a prompt with one block for each letter."""
    tokens = b"".join(letter.encode() * 512 for letter in blocks)
    return HASHER.chain(HASHER.root(""), tokens), shares.compute(tokens, 0, b"")


class Ledger(RuleBasedStateMachine):
    profile = PROFILE

    def __init__(self):
        super().__init__()
        self.memory, self.holds, self.now_s = empty_memory(self.profile), [], 0.0

    @rule(blocks=st.text("ab", min_size=1, max_size=6), ahead=st.integers(0, 2), loads=st.booleans())
    def admit(self, blocks, ahead, loads):
        self.now_s += 1
        hashes, rows = context(blocks)
        hold = pin(self.memory, hashes, len(blocks), self.now_s)
        if self.memory.reserve_to(hold, len(blocks) + ahead, self.now_s, load=hashes if loads else b""):
            self.holds.append((hold, hashes, rows))
        else:
            self.memory.release(hold, self.now_s)

    @precondition(lambda self: self.holds)
    @rule(which=st.integers(0), act=st.sampled_from(["commit", "keep", "catch up", "disown", "release"]))
    def go_on(self, which, act):
        memory, (hold, hashes, rows) = self.memory, self.holds[which % len(self.holds)]
        if act in ("commit", "keep"):
            memory.commit(hold, hashes, rows)
        if act == "keep":
            memory.keep(hold, 1, self.now_s)
        elif act == "catch up":
            memory.catch_up(hold, hashes, len(hashes) // 8)
        elif act == "disown":
            memory.cache.disown(hold.tip)
        elif act == "release":
            memory.release(self.holds.pop(which % len(self.holds))[0], self.now_s)

    @rule(blocks=st.integers(1, CAPACITY_BLOCKS))
    def evict(self, blocks):
        self.memory.cache.evict(blocks, self.now_s)

    @invariant()
    def the_books_balance(self):
        memory, cache = self.memory, self.memory.cache
        pinned = {extent for hold, _, _ in self.holds for extent in hold.tip.path()}
        assert pinned <= set(cache.extents.values())
        assert cache.pinned_blocks == sum(extent.end - extent.start for extent in pinned)
        assert cache.blocks * shares.ROW_BYTES == sum(len(extent.rows) for extent in cache.extents.values())
        assert memory.reserved_blocks == sum(hold.reserved_blocks for hold, _, _ in self.holds)
        assert cache.blocks + memory.reserved_blocks <= CAPACITY_BLOCKS

    @invariant()
    def host_memory_holds_only_the_ends_of_branches(self):
        cache = self.memory.cache
        on_host = [extent for extent in cache.extents.values() if extent.on_host]
        assert cache.host_blocks * shares.ROW_BYTES == sum(len(extent.host_rows) for extent in on_host)
        assert cache.host_blocks * self.memory.block_bytes <= self.profile.host_memory_bytes
        assert all(extent.children == extent.host_children and not extent.pins for extent in on_host)

    @invariant()
    def each_hold_sees_its_own_prefix(self):
        for hold, _, rows in self.holds:
            assert self.memory.cache.rows_to(hold.tip) == rows[: hold.tip.end * shares.ROW_BYTES]

    def teardown(self):
        for hold, _, _ in self.holds:
            self.memory.release(hold, self.now_s)
        self.memory.cache.evict(CAPACITY_BLOCKS, self.now_s)
        self.memory.cache.evict_from_host(CAPACITY_BLOCKS, self.now_s)
        assert (self.memory.cache.extents, self.memory.held_fraction) == ({}, 0)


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
        hold = pin(memory, hashes, 4, 0.0)
        assert memory.reserve_to(hold, 4, 0.0)
        memory.commit(hold, hashes, rows)
    assert memory.held_fraction == 5 / CAPACITY_BLOCKS


def test_hashes_that_are_no_chain_leave_the_tree_whole():
    memory, (hashes, rows) = empty_memory(), context("abcd")
    hold = pin(memory, hashes, 4, 0.0)
    memory.reserve_to(hold, 4, 0.0)
    memory.commit(hold, hashes, rows)
    pin(memory, hashes[:8] + bytes(8) + hashes[16:], 4, 0.0)
    assert all(extent.hashes for extent in memory.cache.extents.values())


def test_a_server_demotes_only_the_blocks_that_some_request_allowed_it_to():
    profile = Profile(memory_bytes=memory_of(CAPACITY_BLOCKS), host_memory_bytes=memory_of(CAPACITY_BLOCKS))
    memory = Memory(profile, Lru(profile), Announcer("pod", "us-east", FLEET))
    for blocks, offloads in (("ab", True), ("abcd", False), ("xyz", False)):
        hashes, rows = context(blocks)
        hold = pin(memory, hashes, len(blocks), 0.0)
        hold.offloads = offloads
        assert memory.reserve_to(hold, len(blocks), 0.0)
        memory.commit(hold, hashes, rows)
        memory.release(hold, 0.0)
    assert memory.cache.evict(CAPACITY_BLOCKS, 1.0) == 2
    assert memory.find(context("abcd")[0], 4, 1.0, is_hit=True)[1] == 2
