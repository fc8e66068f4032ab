"""The prefix cache: a tree of extents, each a run of blocks that have always been used together.

Working by extent makes a request cost a few steps rather than one for each block. A hash names its whole
prefix, so one dictionary from first hashes serves for every branch of the tree.

A copy is either *kept* or *spare*. A conversation passes through several pods, but only one keeps it; the
others' copies go first when room is needed. That is what makes a region's memory one cache.
"""

from heapq import heapify, heappop, heappush
from typing import Protocol

from lanternfall.model.blocks import HASH_BYTES
from lanternfall.pod.extent import Extent
from lanternfall.pod.retention import Retention
from lanternfall.pod.shares import ROW_BYTES

_SPARE_RANK = -1e12
# Reviews keep pace with turnover: one each time that this share of what can be evicted has gone.
_REVIEW_AFTER = 0.07
_PINNED_WEIGHT = 0.9  # Under 1, or a cache that is nearly all pinned would be reviewed at every eviction.


class Watcher(Protocol):
    def on_split(self, upper: Extent, lower: Extent) -> None: ...

    def withdraw(self, extent: Extent) -> None: ...


class PrefixCache:
    def __init__(self, retention: Retention, watcher: Watcher) -> None:
        self.root = Extent(b"", b"", 0, None)
        self.extents: dict[bytes, Extent] = {}  # By first hash.
        self.blocks = 0
        self.pinned_blocks = 0
        self._retention, self._watcher = retention, watcher
        self._leaves: list[tuple[float, int, Extent]] = []  # A heap. Entries go stale rather than move.
        self._pushes = 0
        self._review_in_blocks = 0.0

    def match(self, hashes: bytes, limit_blocks: int, tip: Extent | None = None) -> Extent:
        """The extent at whose end the cached part of this prefix ends."""
        tip = tip or self.root
        while tip.end < limit_blocks:
            at = tip.end * HASH_BYTES
            extent = self.extents.get(hashes[at : at + HASH_BYTES])
            if extent is None or extent.parent is not tip:
                break
            if extent.end > limit_blocks or not hashes.startswith(extent.hashes, at):
                shared = shared_blocks(extent.hashes, hashes[at : limit_blocks * HASH_BYTES])
                # Hashes that are no chain can mislead the bisection, and must not leave an empty extent.
                return self._split(extent, shared) if 0 < shared < extent.end - extent.start else tip
            tip = extent
        return tip

    def rows_to(self, tip: Extent) -> bytes:
        return b"".join([extent.rows for extent in reversed(tip.path())])

    def pin(self, tip: Extent, below: Extent | None = None) -> None:
        """Protects `tip` and what is above it, stopping at `below`, which the caller has pinned already."""
        while tip.parent is not None and tip is not below:
            if not tip.pins:
                self.pinned_blocks += tip.end - tip.start
            tip.pins += 1
            tip = tip.parent

    def advance(self, tip: Extent, hashes: bytes, limit_blocks: int) -> Extent:
        """Moves the pin on `tip` as far down this prefix as is cached."""
        new_tip = self.match(hashes, limit_blocks, tip)
        self.pin(new_tip, below=tip)
        return new_tip

    def extend(self, tip: Extent, hashes: bytes, rows: bytes, rows_from: int = 0) -> Extent:
        """Adds the blocks that follow a pinned `tip`, and moves the pin to their end.

        The caller has made room. Blocks that arrived meanwhile by another way are not stored twice.
        """
        end = min(len(hashes) // HASH_BYTES, rows_from + len(rows) // ROW_BYTES)
        tip = self.advance(tip, hashes, end)
        own_hashes = hashes[tip.end * HASH_BYTES : end * HASH_BYTES]
        if not own_hashes or own_hashes[:HASH_BYTES] in self.extents:
            return tip
        own_rows = rows[(tip.end - rows_from) * ROW_BYTES : (end - rows_from) * ROW_BYTES]
        added = self.extents[own_hashes[:HASH_BYTES]] = Extent(own_hashes, own_rows, tip.end, tip)
        tip.children += 1
        self.blocks += end - tip.end
        self.pin(added, below=tip)
        return added

    def unpin(self, tip: Extent, now_s: float) -> None:
        extent = tip
        while extent.parent is not None:
            extent.pins -= 1
            if not extent.pins:
                self.pinned_blocks -= extent.end - extent.start
                extent.used_s = now_s
            extent = extent.parent
        self._offer_for_eviction(tip, now_s)

    def demote(self, tip: Extent) -> None:
        """Another pod keeps this conversation from now on. What others share with it stays kept."""
        own_children = 0
        while tip.parent is not None and tip.children == own_children and tip.pins <= 1:
            tip.kept = False
            self._watcher.withdraw(tip)
            tip, own_children = tip.parent, 1

    def evict(self, blocks: int, now_s: float) -> None:
        """Frees at least that many, if that many are unpinned."""
        if blocks > 0:
            self._review_in_blocks -= blocks
            if self._review_in_blocks < 0:
                self._review(now_s)
        while blocks > 0 and self._leaves:
            _, push, extent = heappop(self._leaves)
            if extent.push != push or extent.pins or extent.children:
                continue
            assert extent.parent is not None
            del self.extents[extent.hashes[:HASH_BYTES]]
            self.blocks -= extent.end - extent.start
            blocks -= extent.end - extent.start
            if extent.kept:
                self._retention.on_evicted(extent, now_s)
            self._watcher.withdraw(extent)
            extent.parent.children -= 1
            self._offer_for_eviction(extent.parent, now_s)

    def _review(self, now_s: float) -> None:
        """Ranks the leaves again, since what an extent is worth changes as it rests."""
        self._review_in_blocks = _REVIEW_AFTER * (self.blocks - _PINNED_WEIGHT * self.pinned_blocks)
        if self._retention.review(self.extents.values(), now_s):
            leaves = [each for each in self.extents.values() if not (each.pins or each.children)]
            for leaf in leaves:
                leaf.push = self._pushes = self._pushes + 1
            self._leaves = [(self._rank(leaf, now_s), leaf.push, leaf) for leaf in leaves]
            heapify(self._leaves)

    def _offer_for_eviction(self, extent: Extent, now_s: float) -> None:
        if extent.pins or extent.children or extent.parent is None:
            return
        extent.push = self._pushes = self._pushes + 1
        heappush(self._leaves, (self._rank(extent, now_s), extent.push, extent))
        if len(self._leaves) > 2 * len(self.extents) + 100:
            self._leaves = [entry for entry in self._leaves if entry[2].push == entry[1]]
            heapify(self._leaves)

    def _rank(self, extent: Extent, now_s: float) -> float:
        return self._retention.rank(extent, now_s) if extent.kept else _SPARE_RANK + extent.used_s

    def _split(self, lower: Extent, blocks: int) -> Extent:
        """The old object stays as the lower half, since pins and the heap refer to where it ends."""
        upper = lower.cut_off_start(blocks)
        self.extents[upper.hashes[:HASH_BYTES]] = upper
        self.extents[lower.hashes[:HASH_BYTES]] = lower
        self._watcher.on_split(upper, lower)
        return upper


def shared_blocks(one: bytes, other: bytes) -> int:
    """How many leading hashes agree. A hash covers all before it, so bisection finds the first that differs."""
    low, high = 0, min(len(one), len(other)) // HASH_BYTES
    while low < high:
        middle = (low + high) // 2
        at = middle * HASH_BYTES
        if one[at : at + HASH_BYTES] == other[at : at + HASH_BYTES]:
            low = middle + 1
        else:
            high = middle
    return low
