"""The memory ledger. Every block of GPU memory is either in the cache, counted once, or reserved by one job.

Overbooking is impossible because `reserve_to` is the only way to more memory, and it checks and takes in one
step. KV cache that is arriving, being loaded or being computed, and the output ahead of a stream, are reserved
first. Making room may offload blocks to host memory, and the room cannot be filled until they are written.
"""

from dataclasses import dataclass

from lanternfall.config.cost_model import Profile
from lanternfall.engine.kv_events import Announcer
from lanternfall.engine.simulated.executor_channel import Channel
from lanternfall.engine.simulated.prefix_cache import PrefixCache
from lanternfall.engine.simulated.prefix_cache_extent import Extent
from lanternfall.engine.simulated.prefix_cache_retention import Lru
from lanternfall.protocol.request_blocks import BLOCK_TOKENS, HASH_BYTES, LAYER_GROUPS


@dataclass(slots=True)
class Hold:
    """One job's memory: a pinned prefix of the cache, and private blocks after it."""

    tip: Extent
    reserved_blocks: int = 0
    first_layer_s: float = 0.0  # When the host link has loaded the first layer of the prefix,
    settled_s: float = 0.0  # and when it is done with all of this memory.
    offloads: bool = True  # Whether what it holds may later be demoted to host memory.

    @property
    def end_block(self) -> int:
        return self.tip.end + self.reserved_blocks


class Memory:
    def __init__(self, profile: Profile, retention: Lru, announcer: Announcer) -> None:
        self.block_bytes = profile.kv_bytes_per_token * BLOCK_TOKENS
        self.reserved_blocks = 0
        self.cache = PrefixCache(retention, announcer)
        self._retention, self._announcer = retention, announcer
        self._loading_until_s = 0.0
        self.refit(profile, 0.0)

    @property
    def held_fraction(self) -> float:
        return (self.cache.pinned_blocks + self.reserved_blocks) / max(self.capacity_blocks, 1)

    def find(self, hashes: bytes, limit_blocks: int, now_s: float, *, is_hit: bool) -> tuple[Extent, int]:
        """Where the prefix ends in GPU memory, and for a hit, how many more blocks are in host memory."""
        gpu_tip = tip = self.cache.match(hashes, limit_blocks, host=is_hit)
        if is_hit:
            self._retention.on_hit(tip, now_s)
        while gpu_tip.on_host and gpu_tip.parent:
            gpu_tip = gpu_tip.parent
        return gpu_tip, tip.end - gpu_tip.end

    def pin(self, tip: Extent, now_s: float) -> Hold:
        """Holds a prefix that is in GPU memory. It takes no new memory, so it cannot fail."""
        self.cache.pin(tip)
        hold = Hold(tip)
        if now_s < self._loading_until_s:
            hold.first_layer_s = hold.settled_s = max([each.loaded_s for each in tip.path()], default=0.0)
        return hold

    def reserve_to(
        self, hold: Hold, end_block: int, now_s: float, max_fraction: float = 1.0, load: bytes = b""
    ) -> bool:
        """Grows a hold to that length, unless more than `max_fraction` of memory would then be held.

        `load` has the hashes of a prefix within that length, whose end is to come from host memory.
        """
        cache, blocks = self.cache, end_block - hold.end_block
        if blocks <= 0:
            return True
        if cache.pinned_blocks + self.reserved_blocks + blocks > self.capacity_blocks * max_fraction:
            return False
        self.reserved_blocks += blocks
        hold.reserved_blocks += blocks
        if load:  # Before making room, which could push those very blocks out of host memory.
            self._load(hold, load, now_s)
        if offloaded_blocks := cache.evict(cache.blocks + self.reserved_blocks - self.capacity_blocks, now_s):
            written_s = self.host_write.carry(offloaded_blocks * self.block_bytes, now_s)
            hold.settled_s = max(hold.settled_s, written_s)
        assert cache.blocks + self.reserved_blocks <= self.capacity_blocks
        return True

    def commit(self, hold: Hold, hashes: bytes, rows: bytes, rows_from: int = 0) -> None:
        """Turns reserved blocks into shared cache. The hold stays as long as it was."""
        tip = self.cache.extend(hold.tip, hashes, rows, rows_from)
        assert tip.end <= hold.end_block, "blocks were made without being reserved"
        self._advance(hold, tip)

    def catch_up(self, hold: Hold, hashes: bytes, limit_blocks: int) -> None:
        """Takes in blocks that other jobs have cached since the hold was made."""
        self._advance(hold, self.cache.advance(hold.tip, hashes, limit_blocks, host=False))

    def keep(self, hold: Hold, audience: int, now_s: float) -> None:
        """Makes this pod the place to find the hold's prefix."""
        for extent in reversed(hold.tip.path()):
            if not extent.kept:
                extent.kept = True
                self._retention.on_kept(extent)
            self._announcer.announce(extent, audience, now_s)

    def release(self, hold: Hold, now_s: float) -> None:
        self.reserved_blocks -= hold.reserved_blocks
        self.cache.unpin(hold.tip, now_s, offloads=hold.offloads)
        hold.tip, hold.reserved_blocks = self.cache.root, 0

    def refit(self, profile: Profile, now_s: float) -> None:
        """For a pod that holds nothing but cache."""
        cache = self.cache
        self.capacity_blocks = profile.memory_bytes // self.block_bytes
        cache.host_capacity_blocks = profile.host_memory_bytes // self.block_bytes
        self._host_read = Channel(profile.host_read_bytes_per_s)
        self.host_write = Channel(profile.host_write_bytes_per_s)
        self._host_load_s = profile.host_load_ms / 1000
        cache.evict(cache.blocks - self.capacity_blocks, now_s)
        cache.evict_from_host(cache.host_blocks - cache.host_capacity_blocks, now_s)

    def _load(self, hold: Hold, hashes: bytes, now_s: float) -> None:
        first = hold.tip
        self._advance(hold, self.cache.advance(first, hashes, len(hashes) // HASH_BYTES, host=True))
        size_bytes = (hold.tip.end - first.end) * self.block_bytes
        loaded_s = self._loading_until_s = self._host_read.carry(size_bytes, now_s) + self._host_load_s
        later_layers_s = size_bytes / self._host_read.bytes_per_s * (1 - 1 / LAYER_GROUPS)
        hold.first_layer_s = max(hold.first_layer_s, loaded_s - later_layers_s)
        hold.settled_s = max(hold.settled_s, loaded_s)
        extent = hold.tip
        while extent is not first and extent.parent:
            extent.loaded_s, extent = loaded_s, extent.parent

    def _advance(self, hold: Hold, tip: Extent) -> None:
        freed_blocks = min(tip.end - hold.tip.end, hold.reserved_blocks)
        self.reserved_blocks -= freed_blocks
        hold.tip, hold.reserved_blocks = tip, hold.reserved_blocks - freed_blocks
