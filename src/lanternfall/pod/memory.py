"""The memory ledger. Every block in a pod is either in the cache, counted once, or reserved by one job.

Overbooking is impossible because `_take` is the only way to more memory, and it checks and takes in one
step. Cache that is arriving or being computed, and the output ahead of a stream, are reserved first.
"""

from dataclasses import dataclass

from lanternfall.model.blocks import BLOCK_TOKENS
from lanternfall.model.cost import Profile
from lanternfall.pod.announcer import Announcer
from lanternfall.pod.cache import PrefixCache
from lanternfall.pod.extent import Extent
from lanternfall.pod.retention import Retention


@dataclass(slots=True)
class Hold:
    """One job's memory: a pinned prefix of the cache, and private blocks after it."""

    tip: Extent
    reserved_blocks: int = 0

    @property
    def end_block(self) -> int:
        return self.tip.end + self.reserved_blocks


class Memory:
    def __init__(self, profile: Profile, retention: Retention, announcer: Announcer) -> None:
        self.block_bytes = profile.kv_bytes_per_token * BLOCK_TOKENS
        self.capacity_blocks = profile.memory_bytes // self.block_bytes
        self.reserved_blocks = 0
        self.cache = PrefixCache(retention, announcer)
        self._retention, self._announcer = retention, announcer

    @property
    def held_fraction(self) -> float:
        return (self.cache.pinned_blocks + self.reserved_blocks) / max(self.capacity_blocks, 1)

    def pin(self, hashes: bytes, limit_blocks: int, now_s: float, *, is_hit: bool = True) -> Hold:
        """Holds as much of the prefix as is really here. It takes no new memory, so it cannot fail."""
        tip = self.cache.match(hashes, limit_blocks)
        if is_hit:
            self._retention.on_hit(tip, now_s)
        self.cache.pin(tip)
        return Hold(tip)

    def reserve_to(self, hold: Hold, end_block: int, now_s: float, max_fraction: float = 1.0) -> bool:
        """Grows a hold to that length, unless more than `max_fraction` of memory would then be held."""
        blocks = end_block - hold.end_block
        if blocks <= 0:
            return True
        if not self._take(blocks, max_fraction, now_s):
            return False
        hold.reserved_blocks += blocks
        return True

    def commit(self, hold: Hold, hashes: bytes, rows: bytes, rows_from: int = 0) -> None:
        """Turns reserved blocks into shared cache. The hold stays as long as it was."""
        tip = self.cache.extend(hold.tip, hashes, rows, rows_from)
        assert tip.end <= hold.end_block, "blocks were made without being reserved"
        self._advance(hold, tip)

    def catch_up(self, hold: Hold, hashes: bytes, limit_blocks: int) -> None:
        """Takes in blocks that other jobs have cached since the hold was made."""
        self._advance(hold, self.cache.advance(hold.tip, hashes, limit_blocks))

    def keep(self, hold: Hold, audience: int, now_s: float) -> None:
        """Makes this pod the place to find the hold's prefix."""
        for extent in reversed(hold.tip.path()):
            if not extent.kept:
                extent.kept = True
                self._retention.on_kept(extent)
            self._announcer.announce(extent, audience, now_s)

    def release(self, hold: Hold, now_s: float) -> None:
        self.reserved_blocks -= hold.reserved_blocks
        self.cache.unpin(hold.tip, now_s)
        hold.tip, hold.reserved_blocks = self.cache.root, 0

    def refit(self, profile: Profile, now_s: float) -> None:
        """For a pod that holds nothing but cache."""
        self.capacity_blocks = profile.memory_bytes // self.block_bytes
        self.cache.evict(self.cache.blocks - self.capacity_blocks, now_s)

    def _advance(self, hold: Hold, tip: Extent) -> None:
        freed_blocks = min(tip.end - hold.tip.end, hold.reserved_blocks)
        self.reserved_blocks -= freed_blocks
        hold.tip, hold.reserved_blocks = tip, hold.reserved_blocks - freed_blocks

    def _take(self, blocks: int, max_fraction: float, now_s: float) -> bool:
        cache = self.cache
        if cache.pinned_blocks + self.reserved_blocks + blocks > self.capacity_blocks * max_fraction:
            return False
        self.reserved_blocks += blocks
        cache.evict(cache.blocks + self.reserved_blocks - self.capacity_blocks, now_s)
        assert cache.blocks + self.reserved_blocks <= self.capacity_blocks
        return True
