"""Accounts for GPU memory. Every block in use is either in the prefix cache, counted once, or reserved by one job.

Overbooking is impossible because `reserve_to` is the only way to more memory, and it checks and takes in one
step. KV cache that is arriving, being loaded or being computed, and the output ahead of a stream, are reserved
first. Making room may offload blocks to host memory, and the room cannot be filled until they are written.
"""

from dataclasses import dataclass

from lanternfall.config.cost_model import DEFAULT_CONTEXT_TOKENS, Profile
from lanternfall.engine.kv_events import KvEventPublisher
from lanternfall.engine.simulated.executor import CopyChannel
from lanternfall.engine.simulated.prefix_cache import Lru, PrefixCache, RadixNode
from lanternfall.protocol.tokens import BLOCK_TOKENS, HASH_BYTES, LAYER_GROUPS


@dataclass(slots=True)
class Allocation:
    """One job's memory: a pinned prefix of the prefix cache, and private blocks after it."""

    last_node: RadixNode
    reserved_blocks: int = 0
    first_layer_s: float = 0.0  # When the host link will have loaded the first layer of the prefix.
    settled_s: float = 0.0  # When the host link will be done with all of this memory.
    offloads: bool = True  # Whether what it holds may later be demoted to host memory.

    @property
    def end_block(self) -> int:
        return self.last_node.end + self.reserved_blocks


class KvCacheManager:
    def __init__(self, profile: Profile, eviction: Lru, kv_publisher: KvEventPublisher) -> None:
        self.block_bytes = profile.kv_bytes_per_token * BLOCK_TOKENS
        self.reserved_blocks = 0
        self.cache = PrefixCache(eviction, kv_publisher)
        self._eviction, self._kv_publisher = eviction, kv_publisher
        self._loading_until_s = 0.0
        self.refit(profile, 0.0)

    @property
    def held_fraction(self) -> float:
        return (self.cache.pinned_blocks + self.reserved_blocks) / max(self.capacity_blocks, 1)

    def find(self, hashes: bytes, limit_blocks: int, now_s: float, *, is_hit: bool) -> tuple[RadixNode, int]:
        """Where the prefix ends in GPU memory, and for a hit, how many more blocks are in host memory."""
        gpu_last_node = last_node = self.cache.match(hashes, limit_blocks, host=is_hit)
        if is_hit:
            self._eviction.on_hit(last_node, now_s)
        while gpu_last_node.on_host and gpu_last_node.parent:
            gpu_last_node = gpu_last_node.parent
        return gpu_last_node, last_node.end - gpu_last_node.end

    def pin(self, last_node: RadixNode, now_s: float) -> Allocation:
        """Pins a prefix that is in GPU memory. It takes no new memory, so it cannot fail."""
        self.cache.pin(last_node)
        allocation = Allocation(last_node)
        if now_s < self._loading_until_s:
            allocation.first_layer_s = allocation.settled_s = max(
                [each.loaded_s for each in last_node.path()], default=0.0
            )
        return allocation

    def reserve_to(
        self,
        allocation: Allocation,
        end_block: int,
        now_s: float,
        max_fraction: float = 1.0,
        load: bytes = b"",
    ) -> bool:
        """Grows an allocation to that length, unless more than `max_fraction` of memory would then be held.

        `load` has the hashes of a prefix within that length, whose end is to come from host memory.
        """
        cache, blocks = self.cache, end_block - allocation.end_block
        if blocks <= 0:
            return True
        if cache.pinned_blocks + self.reserved_blocks + blocks > self.capacity_blocks * max_fraction:
            return False
        self.reserved_blocks += blocks
        allocation.reserved_blocks += blocks
        if load:  # Before making room, which could push those very blocks out of host memory.
            self._load(allocation, load, now_s)
        if offloaded_blocks := cache.evict(cache.blocks + self.reserved_blocks - self.capacity_blocks, now_s):
            written_s = self.host_write.carry(offloaded_blocks * self.block_bytes, now_s)
            allocation.settled_s = max(allocation.settled_s, written_s)
        assert cache.blocks + self.reserved_blocks <= self.capacity_blocks
        return True

    def commit(self, allocation: Allocation, hashes: bytes, rows: bytes, rows_from: int = 0) -> None:
        """Moves reserved blocks into the shared prefix cache. The allocation keeps its length."""
        last_node = self.cache.extend(allocation.last_node, hashes, rows, rows_from)
        assert last_node.end <= allocation.end_block, "blocks were made without being reserved"
        self._advance(allocation, last_node)

    def catch_up(self, allocation: Allocation, hashes: bytes, limit_blocks: int) -> None:
        """Takes in blocks that other jobs have cached since the allocation was made."""
        self._advance(allocation, self.cache.advance(allocation.last_node, hashes, limit_blocks, host=False))

    def keep(self, allocation: Allocation, subscribers: int, now_s: float) -> None:
        """Makes this pod the KV owner of the allocation's prefix, and publishes it."""
        for node in reversed(allocation.last_node.path()):
            if not node.kept:
                node.kept = True
                self._eviction.on_kept(node)
            self._kv_publisher.announce(node, subscribers, now_s)

    def release(self, allocation: Allocation, now_s: float) -> None:
        self.reserved_blocks -= allocation.reserved_blocks
        self.cache.unpin(allocation.last_node, now_s, offloads=allocation.offloads)
        allocation.last_node, allocation.reserved_blocks = self.cache.root, 0

    def refit(self, profile: Profile, now_s: float) -> None:
        """Resizes the memories, while they hold nothing but the prefix cache."""
        cache = self.cache
        self.capacity_blocks = profile.memory_bytes // self.block_bytes
        read_s = profile.kv_bytes_per_token / profile.host_read_bytes_per_s
        can_pay = read_s < profile.work_s(1, DEFAULT_CONTEXT_TOKENS)  # Or computing is always quicker.
        cache.host_capacity_blocks = can_pay * profile.host_memory_bytes // self.block_bytes
        self._host_read = CopyChannel(profile.host_read_bytes_per_s)
        self.host_write = CopyChannel(profile.host_write_bytes_per_s)
        self._host_load_s = profile.host_load_ms / 1000
        cache.evict(cache.blocks - self.capacity_blocks, now_s)
        cache.evict_from_host(cache.host_blocks - cache.host_capacity_blocks, now_s)

    def _load(self, allocation: Allocation, hashes: bytes, now_s: float) -> None:
        first = allocation.last_node
        self._advance(allocation, self.cache.advance(first, hashes, len(hashes) // HASH_BYTES, host=True))
        size_bytes = (allocation.last_node.end - first.end) * self.block_bytes
        loaded_s = self._loading_until_s = self._host_read.carry(size_bytes, now_s) + self._host_load_s
        later_layers_s = size_bytes / self._host_read.bytes_per_s * (1 - 1 / LAYER_GROUPS)
        allocation.first_layer_s = max(allocation.first_layer_s, loaded_s - later_layers_s)
        allocation.settled_s = max(allocation.settled_s, loaded_s)
        node = allocation.last_node
        while node is not first and node.parent:
            node.loaded_s, node = loaded_s, node.parent

    def _advance(self, allocation: Allocation, last_node: RadixNode) -> None:
        freed_blocks = min(last_node.end - allocation.last_node.end, allocation.reserved_blocks)
        self.reserved_blocks -= freed_blocks
        allocation.last_node = last_node
        allocation.reserved_blocks -= freed_blocks
