"""The prefix cache: a tree of extents, each a run of blocks that have always been used together.

Working by extent makes a request cost a few steps rather than one for each block. A hash names its whole
prefix, so one dictionary from first hashes serves for every branch of the tree.

The tree spans both memories, and no block is in both: writing through to host memory would spend most of it on
copies. What GPU memory evicts is offloaded to host memory, and what that evicts is dropped. Both evict from the
ends of branches, so along any branch the blocks in GPU memory come first. Pinning an extent loads it back.
"""

from heapq import heapify, heappop, heappush

from lanternfall.engine.kv_events import Announcer
from lanternfall.engine.simulated.kv_chunks_shares import ROW_BYTES
from lanternfall.engine.simulated.prefix_cache_extent import Extent
from lanternfall.engine.simulated.prefix_cache_retention import Lru
from lanternfall.protocol.request_blocks import HASH_BYTES, shared_blocks

# Reviews keep pace with turnover: one each time that this share of what can be evicted has gone.
_REVIEW_AFTER = 0.07
_PINNED_WEIGHT = 0.9  # Under 1, or a cache that is nearly all pinned would be reviewed at every eviction.

_Heap = list[tuple[float, int, Extent]]  # Entries go stale rather than move.


class PrefixCache:
    def __init__(self, retention: Lru, announcer: Announcer) -> None:
        self.root = Extent(b"", b"", 0, None)
        self.extents: dict[bytes, Extent] = {}  # By first hash.
        self.blocks = self.pinned_blocks = 0  # In GPU memory.
        self.host_blocks = self.host_capacity_blocks = 0
        self._retention, self._announcer = retention, announcer
        self._gpu_leaves: _Heap = []
        self._host_leaves: _Heap = []
        self._pushes = 0
        self._review_in_blocks = 0.0

    def match(self, hashes: bytes, limit_blocks: int, tip: Extent | None = None, *, host: bool) -> Extent:
        """The extent at whose end the cached part of this prefix ends. `host` looks in host memory too."""
        tip = tip or self.root
        while tip.end < limit_blocks:
            at = tip.end * HASH_BYTES
            extent = self.extents.get(hashes[at : at + HASH_BYTES])
            if extent is None or extent.parent is not tip or (extent.on_host and not host):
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
        """Protects `tip` and what is above it, stopping at `below`, which the caller has pinned already.

        The caller has reserved GPU memory for any of them that are in host memory.
        """
        while tip.parent is not None and tip is not below:
            if not tip.pins:
                self.pinned_blocks += tip.end - tip.start
                if tip.on_host:
                    self._change_tier(tip)
            tip.pins += 1
            tip = tip.parent

    def advance(self, tip: Extent, hashes: bytes, limit_blocks: int, *, host: bool) -> Extent:
        """Moves the pin on `tip` as far down this prefix as is cached."""
        new_tip = self.match(hashes, limit_blocks, tip, host=host)
        self.pin(new_tip, below=tip)
        return new_tip

    def extend(self, tip: Extent, hashes: bytes, rows: bytes, rows_from: int = 0) -> Extent:
        """Adds the blocks that follow a pinned `tip`, and moves the pin to their end.

        The caller has made room. Blocks that are here already, in either memory, are not stored twice.
        """
        end = min(len(hashes) // HASH_BYTES, rows_from + len(rows) // ROW_BYTES)
        tip = self.advance(tip, hashes, end, host=True)
        own_hashes = hashes[tip.end * HASH_BYTES : end * HASH_BYTES]
        if not own_hashes or own_hashes[:HASH_BYTES] in self.extents:
            return tip
        own_rows = rows[(tip.end - rows_from) * ROW_BYTES : (end - rows_from) * ROW_BYTES]
        added = self.extents[own_hashes[:HASH_BYTES]] = Extent(own_hashes, own_rows, tip.end, tip)
        tip.children += 1
        self.blocks += end - tip.end
        self.pin(added, below=tip)
        return added

    def extend_on_host(self, tip: Extent, hashes: bytes, rows: bytes) -> Extent:
        """Adds the blocks that follow `tip` straight to host memory."""
        own_hashes = hashes[tip.end * HASH_BYTES :][: len(rows) // ROW_BYTES * HASH_BYTES]
        if own_hashes[:HASH_BYTES] in self.extents:
            return tip
        added = self.extents[own_hashes[:HASH_BYTES]] = Extent(own_hashes, b"", tip.end, tip)
        added.host_rows, added.on_host = rows, True
        tip.children += 1
        tip.host_children += 1
        self.host_blocks += added.end - added.start
        return added

    def release_replica(self, tip: Extent, now_s: float) -> None:
        """Drops the blocks that were in host memory only for its sake."""
        tip.replicas -= 1
        while tip.parent is not None and tip.on_host and not tip.kept and _is_evictable(tip):
            self._drop(tip, now_s)
            tip.push = 0
            tip = tip.parent
        self._offer_for_eviction(tip, now_s)

    def unpin(self, tip: Extent, now_s: float, *, offloads: bool) -> None:
        extent = tip
        while extent.parent is not None:
            extent.pins -= 1
            extent.offloads |= offloads
            if not extent.pins:
                self.pinned_blocks -= extent.end - extent.start
                extent.used_s = now_s
            extent = extent.parent
        self._offer_for_eviction(tip, now_s)

    def disown(self, tip: Extent) -> None:
        """Another pod keeps this conversation from now on. What others share with it stays kept."""
        own_children = 0
        while tip.parent is not None and tip.children == own_children and tip.pins <= 1:
            tip.kept = False
            self._announcer.withdraw(tip)
            tip, own_children = tip.parent, 1

    def evict(self, blocks: int, now_s: float, *, offload: bool = True) -> int:
        """Frees at least that many in GPU memory, if that many are unpinned. Returns how many were offloaded."""
        if blocks <= 0:
            return 0
        self._review_in_blocks -= blocks
        if self._review_in_blocks < 0:
            self._review(now_s)
        offloaded_blocks, offload = 0, offload and self.host_capacity_blocks > 0
        while blocks > 0 and self._gpu_leaves:
            _, push, extent = heappop(self._gpu_leaves)
            if extent.push != push or extent.on_host or not _is_evictable(extent):
                continue
            assert extent.parent is not None
            blocks -= extent.end - extent.start
            if (
                extent.children
                or extent.replicas
                or (offload and self._retention.is_worth_offloading(extent))
            ):
                offloaded_blocks += extent.end - extent.start
                self._change_tier(extent)
                self._offer_for_eviction(extent, now_s)
            else:
                self._drop(extent, now_s)
            self._offer_for_eviction(extent.parent, now_s)
        self.evict_from_host(self.host_blocks - self.host_capacity_blocks, now_s)
        return offloaded_blocks

    def evict_from_host(self, blocks: int, now_s: float) -> None:
        while blocks > 0 and self._host_leaves:
            _, push, extent = heappop(self._host_leaves)
            if extent.push == push and extent.on_host and _is_evictable(extent):
                assert extent.parent is not None
                blocks -= extent.end - extent.start
                self._drop(extent, now_s)
                if extent.parent.on_host:
                    self._offer_for_eviction(extent.parent, now_s)

    def _change_tier(self, extent: Extent) -> None:
        assert extent.parent is not None
        audience, to_host = extent.audience, -1 if extent.on_host else 1
        self._announcer.withdraw(extent)
        extent.rows, extent.host_rows, extent.on_host = extent.host_rows, extent.rows, not extent.on_host
        extent.parent.host_children += to_host
        self.host_blocks += to_host * (extent.end - extent.start)
        self.blocks -= to_host * (extent.end - extent.start)
        if audience:
            self._announcer.announce(extent, audience, extent.announced_s)

    def _drop(self, extent: Extent, now_s: float) -> None:
        assert extent.parent is not None
        del self.extents[extent.hashes[:HASH_BYTES]]
        extent.parent.children -= 1
        if extent.on_host:
            extent.parent.host_children -= 1
            self.host_blocks -= extent.end - extent.start
        else:
            self.blocks -= extent.end - extent.start
        self._retention.on_evicted(extent, now_s)
        self._announcer.withdraw(extent)

    def _review(self, now_s: float) -> None:
        """Ranks the leaves again, since what an extent is worth changes as it rests."""
        evictable_blocks = self.blocks + self.host_blocks - _PINNED_WEIGHT * self.pinned_blocks
        self._review_in_blocks = _REVIEW_AFTER * evictable_blocks
        if self._retention.review(self.extents.values(), now_s):
            self._gpu_leaves, self._host_leaves, rank = [], [], self._retention.rank
            for leaf in filter(_is_evictable, self.extents.values()):
                leaf.push = self._pushes = self._pushes + 1
                heap = self._host_leaves if leaf.on_host else self._gpu_leaves
                heap.append((rank(leaf, now_s), leaf.push, leaf))
            heapify(self._gpu_leaves)
            heapify(self._host_leaves)

    def _offer_for_eviction(self, extent: Extent, now_s: float) -> None:
        if extent.parent is None or not _is_evictable(extent):
            return
        heap = self._host_leaves if extent.on_host else self._gpu_leaves
        extent.push = self._pushes = self._pushes + 1
        heappush(heap, (self._retention.rank(extent, now_s), extent.push, extent))
        if len(heap) > 2 * len(self.extents) + 100:
            heap[:] = [entry for entry in heap if entry[2].push == entry[1]]
            heapify(heap)

    def _split(self, lower: Extent, blocks: int) -> Extent:
        """The old object stays as the lower half, since pins and the heaps refer to where it ends."""
        upper = lower.cut_off_start(blocks)
        self.extents[upper.hashes[:HASH_BYTES]] = upper
        self.extents[lower.hashes[:HASH_BYTES]] = lower
        self._announcer.on_split(upper, lower)
        return upper


def _is_evictable(extent: Extent) -> bool:
    """Whether it is unpinned, and nothing in its own memory follows it."""
    if extent.on_host:
        return not (extent.children or extent.replicas)
    return not extent.pins and extent.children == extent.host_children
