"""The prefix cache: a tree of radix nodes, each a run of blocks that have always been used together.

Working by radix node makes a request cost a few steps rather than one for each block. A hash names its whole
prefix, so one dictionary from first hashes serves for every branch of the tree.

The tree spans both memories, and no block is in both: writing through to host memory would spend most of it on
copies. What GPU memory evicts is offloaded to host memory, and what that evicts is dropped. Both evict from the
ends of branches, so along any branch the blocks in GPU memory come first. Pinning a radix node loads it back.
"""

from heapq import heapify, heappop, heappush

from lanternfall.engine.kv_events import KvEventPublisher
from lanternfall.engine.simulated.kv_chunks_shares import ROW_BYTES
from lanternfall.engine.simulated.prefix_cache_extent import RadixNode
from lanternfall.engine.simulated.prefix_cache_retention import Lru
from lanternfall.protocol.request_blocks import HASH_BYTES, shared_blocks

# Reviews keep pace with turnover: one each time that this share of what can be evicted has gone.
_REVIEW_AFTER = 0.07
_PINNED_WEIGHT = 0.9  # Under 1, or a cache that is nearly all pinned would be reviewed at every eviction.

_Heap = list[tuple[float, int, RadixNode]]  # Entries go stale rather than move.


class PrefixCache:
    def __init__(self, eviction: Lru, kv_publisher: KvEventPublisher) -> None:
        self.root = RadixNode(b"", b"", 0, None)
        self.nodes: dict[bytes, RadixNode] = {}  # By first hash.
        self.blocks = self.pinned_blocks = 0  # In GPU memory.
        self.host_blocks = self.host_capacity_blocks = 0
        self._eviction, self._kv_publisher = eviction, kv_publisher
        self._gpu_leaves: _Heap = []
        self._host_leaves: _Heap = []
        self._pushes = 0
        self._review_in_blocks = 0.0

    def match(
        self, hashes: bytes, limit_blocks: int, last_node: RadixNode | None = None, *, host: bool
    ) -> RadixNode:
        """The radix node at whose end the cached part of this prefix ends. `host` looks in host memory too."""
        last_node = last_node or self.root
        while last_node.end < limit_blocks:
            at = last_node.end * HASH_BYTES
            node = self.nodes.get(hashes[at : at + HASH_BYTES])
            if node is None or node.parent is not last_node or (node.on_host and not host):
                break
            if node.end > limit_blocks or not hashes.startswith(node.hashes, at):
                shared = shared_blocks(node.hashes, hashes[at : limit_blocks * HASH_BYTES])
                # Hashes that are no chain can mislead the bisection, and must not leave an empty radix node.
                return self._split(node, shared) if 0 < shared < node.end - node.start else last_node
            last_node = node
        return last_node

    def rows_to(self, last_node: RadixNode) -> bytes:
        return b"".join([node.rows for node in reversed(last_node.path())])

    def pin(self, last_node: RadixNode, below: RadixNode | None = None) -> None:
        """Protects `last_node` and what is above it, stopping at `below`, which the caller has pinned already.

        The caller has reserved GPU memory for any of them that are in host memory.
        """
        while last_node.parent is not None and last_node is not below:
            if not last_node.pins:
                self.pinned_blocks += last_node.end - last_node.start
                if last_node.on_host:
                    self._change_tier(last_node)
            last_node.pins += 1
            last_node = last_node.parent

    def advance(self, last_node: RadixNode, hashes: bytes, limit_blocks: int, *, host: bool) -> RadixNode:
        """Moves the pin on `last_node` as far down this prefix as is cached."""
        new_last_node = self.match(hashes, limit_blocks, last_node, host=host)
        self.pin(new_last_node, below=last_node)
        return new_last_node

    def extend(self, last_node: RadixNode, hashes: bytes, rows: bytes, rows_from: int = 0) -> RadixNode:
        """Adds the blocks that follow a pinned `last_node`, and moves the pin to their end.

        The caller has made room. Blocks that are here already, in either memory, are not stored twice.
        """
        end = min(len(hashes) // HASH_BYTES, rows_from + len(rows) // ROW_BYTES)
        last_node = self.advance(last_node, hashes, end, host=True)
        own_hashes = hashes[last_node.end * HASH_BYTES : end * HASH_BYTES]
        if not own_hashes or own_hashes[:HASH_BYTES] in self.nodes:
            return last_node
        own_rows = rows[(last_node.end - rows_from) * ROW_BYTES : (end - rows_from) * ROW_BYTES]
        added = self.nodes[own_hashes[:HASH_BYTES]] = RadixNode(
            own_hashes, own_rows, last_node.end, last_node
        )
        last_node.children += 1
        self.blocks += end - last_node.end
        self.pin(added, below=last_node)
        return added

    def extend_on_host(self, last_node: RadixNode, hashes: bytes, rows: bytes) -> RadixNode:
        """Adds the blocks that follow `last_node` straight to host memory."""
        own_hashes = hashes[last_node.end * HASH_BYTES :][: len(rows) // ROW_BYTES * HASH_BYTES]
        if own_hashes[:HASH_BYTES] in self.nodes:
            return last_node
        added = self.nodes[own_hashes[:HASH_BYTES]] = RadixNode(own_hashes, b"", last_node.end, last_node)
        added.host_rows, added.on_host = rows, True
        last_node.children += 1
        last_node.host_children += 1
        self.host_blocks += added.end - added.start
        return added

    def release_replica(self, last_node: RadixNode, now_s: float) -> None:
        """Drops the blocks that were in host memory only for its sake."""
        last_node.replicas -= 1
        while (
            last_node.parent is not None
            and last_node.on_host
            and not last_node.kept
            and _is_evictable(last_node)
        ):
            self._drop(last_node, now_s)
            last_node.push = 0
            last_node = last_node.parent
        self._offer_for_eviction(last_node, now_s)

    def unpin(self, last_node: RadixNode, now_s: float, *, offloads: bool) -> None:
        node = last_node
        while node.parent is not None:
            node.pins -= 1
            node.offloads |= offloads
            if not node.pins:
                self.pinned_blocks -= node.end - node.start
                node.used_s = now_s
            node = node.parent
        self._offer_for_eviction(last_node, now_s)

    def disown(self, last_node: RadixNode) -> None:
        """Another pod keeps this conversation from now on. What others share with it stays kept."""
        own_children = 0
        while last_node.parent is not None and last_node.children == own_children and last_node.pins <= 1:
            last_node.kept = False
            self._kv_publisher.withdraw(last_node)
            last_node, own_children = last_node.parent, 1

    def evict(self, blocks: int, now_s: float, *, offload: bool = True) -> int:
        """Frees at least that many in GPU memory, if that many are unpinned. Returns how many were offloaded."""
        if blocks <= 0:
            return 0
        self._review_in_blocks -= blocks
        if self._review_in_blocks < 0:
            self._review(now_s)
        offloaded_blocks, offload = 0, offload and self.host_capacity_blocks > 0
        while blocks > 0 and self._gpu_leaves:
            _, push, node = heappop(self._gpu_leaves)
            if node.push != push or node.on_host or not _is_evictable(node):
                continue
            assert node.parent is not None
            blocks -= node.end - node.start
            if node.children or node.replicas or (offload and self._eviction.is_worth_offloading(node)):
                offloaded_blocks += node.end - node.start
                self._change_tier(node)
                self._offer_for_eviction(node, now_s)
            else:
                self._drop(node, now_s)
            self._offer_for_eviction(node.parent, now_s)
        self.evict_from_host(self.host_blocks - self.host_capacity_blocks, now_s)
        return offloaded_blocks

    def evict_from_host(self, blocks: int, now_s: float) -> None:
        while blocks > 0 and self._host_leaves:
            _, push, node = heappop(self._host_leaves)
            if node.push == push and node.on_host and _is_evictable(node):
                assert node.parent is not None
                blocks -= node.end - node.start
                self._drop(node, now_s)
                if node.parent.on_host:
                    self._offer_for_eviction(node.parent, now_s)

    def _change_tier(self, node: RadixNode) -> None:
        assert node.parent is not None
        subscribers, to_host = node.subscribers, -1 if node.on_host else 1
        self._kv_publisher.withdraw(node)
        node.rows, node.host_rows, node.on_host = node.host_rows, node.rows, not node.on_host
        node.parent.host_children += to_host
        self.host_blocks += to_host * (node.end - node.start)
        self.blocks -= to_host * (node.end - node.start)
        if subscribers:
            self._kv_publisher.announce(node, subscribers, node.announced_s)

    def _drop(self, node: RadixNode, now_s: float) -> None:
        assert node.parent is not None
        del self.nodes[node.hashes[:HASH_BYTES]]
        node.parent.children -= 1
        if node.on_host:
            node.parent.host_children -= 1
            self.host_blocks -= node.end - node.start
        else:
            self.blocks -= node.end - node.start
        self._eviction.on_evicted(node, now_s)
        self._kv_publisher.withdraw(node)

    def _review(self, now_s: float) -> None:
        """Ranks the leaves again, since what a radix node is worth changes as it rests."""
        evictable_blocks = self.blocks + self.host_blocks - _PINNED_WEIGHT * self.pinned_blocks
        self._review_in_blocks = _REVIEW_AFTER * evictable_blocks
        if self._eviction.review(self.nodes.values(), now_s):
            self._gpu_leaves, self._host_leaves, rank = [], [], self._eviction.rank
            for leaf in filter(_is_evictable, self.nodes.values()):
                leaf.push = self._pushes = self._pushes + 1
                heap = self._host_leaves if leaf.on_host else self._gpu_leaves
                heap.append((rank(leaf, now_s), leaf.push, leaf))
            heapify(self._gpu_leaves)
            heapify(self._host_leaves)

    def _offer_for_eviction(self, node: RadixNode, now_s: float) -> None:
        if node.parent is None or not _is_evictable(node):
            return
        heap = self._host_leaves if node.on_host else self._gpu_leaves
        node.push = self._pushes = self._pushes + 1
        heappush(heap, (self._eviction.rank(node, now_s), node.push, node))
        if len(heap) > 2 * len(self.nodes) + 100:
            heap[:] = [entry for entry in heap if entry[2].push == entry[1]]
            heapify(heap)

    def _split(self, lower: RadixNode, blocks: int) -> RadixNode:
        """The old object stays as the lower half, since pins and the heaps refer to where it ends."""
        upper = lower.cut_off_start(blocks)
        self.nodes[upper.hashes[:HASH_BYTES]] = upper
        self.nodes[lower.hashes[:HASH_BYTES]] = lower
        self._kv_publisher.on_split(upper, lower)
        return upper


def _is_evictable(node: RadixNode) -> bool:
    """Whether it is unpinned, and nothing in its own memory follows it."""
    if node.on_host:
        return not (node.children or node.replicas)
    return not node.pins and node.children == node.host_children
