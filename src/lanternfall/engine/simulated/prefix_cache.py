"""The simulated engine's prefix cache: a radix tree over GPU and host memory, and its eviction policies.

A block's hash names its whole prefix, so finding a prompt's longest cached prefix takes a few look-ups. Only the
ends of branches are evicted, so every block that is cached can be reached.
"""

from bisect import bisect
from collections.abc import Iterable
from heapq import heapify, heappop, heappush

import numpy as np
from numpy.typing import NDArray

from lanternfall.config.cost_model import Profile
from lanternfall.engine.kv_events import KvEventPublisher
from lanternfall.engine.simulated.kv_chunks import ROW_BYTES
from lanternfall.protocol.tokens import BLOCK_TOKENS, HASH_BYTES, shared_blocks


class RadixNode:
    """One node of the radix tree: a run of blocks that have always been used together."""

    __slots__ = (
        "announced_s",
        "children",
        "end",
        "forks",
        "hashes",
        "host_children",
        "host_rows",
        "kept",
        "kind",
        "loaded_s",
        "offloads",
        "on_host",
        "parent",
        "pins",
        "push",
        "replicas",
        "rows",
        "start",
        "subscribers",
        "turn",
        "used_s",
        "uses",
    )

    def __init__(self, hashes: bytes, rows: bytes, start: int, parent: "RadixNode | None") -> None:
        self.hashes, self.parent = hashes, parent
        # The KV cache is in one of these two, so what is in host memory cannot be computed on by mistake.
        self.rows, self.host_rows, self.on_host = rows, b"", False
        self.loaded_s = 0.0  # When its last load from host memory ends.
        self.start, self.end = start, start + len(hashes) // HASH_BYTES  # In blocks.
        self.children = 0
        self.host_children = 0  # Those of them that are in host memory.
        self.pins = 0  # Jobs that use it or anything below it.
        # Other pods' streams whose replicas end with it. It may be offloaded, but not dropped.
        self.replicas = 0
        self.kept = False  # Whether this pod is its KV owner. Otherwise it is a duplicate.
        self.offloads = False  # Whether any request that used it allowed it to be demoted to host memory.
        self.used_s = 0.0
        self.uses = 0  # Requests that found it here.
        self.forks = 0  # Those of them that began a branch of their own at its end.
        self.turn = 0  # How many turns of its conversation came before it, as far as can be told.
        self.kind = 0  # Its class under `LearnedEviction`, from the three counts above.
        self.push = 0  # Which of its entries in the eviction heaps is current.
        self.subscribers = 0  # A bit for each region whose schedulers have been told of it.
        self.announced_s = 0.0

    def path(self) -> list["RadixNode"]:
        """From here up, leaving out the root."""
        path, node = [], self
        while node.parent is not None:
            path.append(node)
            node = node.parent
        return path

    def cut_off_start(self, blocks: int) -> "RadixNode":
        """Makes the first blocks a new parent."""
        hash_bytes, row_bytes = blocks * HASH_BYTES, blocks * ROW_BYTES
        upper = RadixNode(self.hashes[:hash_bytes], self.rows[:row_bytes], self.start, self.parent)
        upper.children, upper.pins, upper.kept, upper.loaded_s = 1, self.pins, self.kept, self.loaded_s
        upper.uses, upper.forks, upper.turn, upper.kind = self.uses, self.forks, self.turn, self.kind
        upper.used_s, upper.subscribers, upper.announced_s = self.used_s, self.subscribers, self.announced_s
        upper.offloads = self.offloads
        if self.on_host:
            upper.on_host, upper.host_children = True, 1
            upper.host_rows, self.host_rows = self.host_rows[:row_bytes], self.host_rows[row_bytes:]
        self.hashes, self.rows = self.hashes[hash_bytes:], self.rows[row_bytes:]
        self.start, self.parent = upper.end, upper
        return upper


Floats = NDArray[np.float64]

_AGES_S = [0.0, 2.0, 4.0, *(8 * 2 ** (n / 2) for n in range(18))]  # Where each band of ages starts.
_BANDS = len(_AGES_S)
_WIDTHS_S = np.diff([*_AGES_S, _AGES_S[-1] * 2**0.5])
_LATER = np.triu(np.ones((_BANDS, _BANDS)))  # Row n picks the bands from n on.

# Before there is evidence, rates fall with age, which is to evict the least recently used.
_FIRST_HITS_PER_S = 0.004  # And twice that for each later family.
# The guess falls by this factor from each band to the next. A steeper one would confirm itself, since what it
# evicts is never seen to hit.
_FALL = 0.9
_CURVE_PRIOR_HITS, _KIND_PRIOR_HITS = 4.0, 50.0
_HALVE_AFTER_PERIODS = 100_000  # So that the counts follow the traffic.


class HitRates:
    """How likely an idle radix node is to be hit again, by its kind and by how long it has been idle.

    This is survival analysis. An idle period ends in a hit or an eviction, or is still going on, and all three say
    how long the node went without a hit. Kinds come in *families*. A family has one curve of hits a second against
    age, and each of its kinds a factor on that curve, so that a rare kind needs little evidence.

    Keeping a node pays by the best *average* rate that it can reach from its present age on. A conversation is
    rarely continued in its first seconds, but must be kept through them to be there at a minute.
    """

    def __init__(self, families: int, kinds_in_each: int) -> None:
        self._shape = families, kinds_in_each, _BANDS
        self._hits = [0.0] * (families * kinds_in_each * _BANDS)
        self._ended = self._hits.copy()
        self._best_per_s = [[0.0] * _BANDS] * (families * kinds_in_each)  # By kind and band.

    def note_idle_period(self, kind: int, idle_s: float, weight: float, *, is_hit: bool) -> None:
        cell = kind * _BANDS + bisect(_AGES_S, idle_s, 1) - 1
        self._ended[cell] += weight
        self._hits[cell] += weight * is_hit

    def hits_per_s(self, kind: int, idle_s: float) -> float:
        """What keeping it can yield from now on, as of the last `refit`."""
        band = bisect(_AGES_S, idle_s, 1, _BANDS - 1) - 1
        rates, start_s = self._best_per_s[kind], _AGES_S[band]
        part = (idle_s - start_s) / (_AGES_S[band + 1] - start_s)
        return rates[band] + (rates[band + 1] - rates[band]) * (part if part < 1 else 1.0)

    def refit(self, kinds: list[int], idle_s: Floats, weights: Floats) -> None:
        """Fits the curves again. The arguments describe the nodes that are idle now."""
        hits, ended = np.reshape(self._hits, self._shape), np.reshape(self._ended, self._shape)
        if ended.sum() > _HALVE_AFTER_PERIODS:
            self._hits, self._ended = (hits / 2).ravel().tolist(), (ended / 2).ravel().tolist()
        cells = np.array(kinds, int) * _BANDS + np.searchsorted(_AGES_S[1:], idle_s, "right")
        periods = ended + np.bincount(cells, weights, ended.size).reshape(self._shape)
        spent_s = (periods @ _LATER.T - periods / 2) * _WIDTHS_S  # In each band, by all that reached it.
        curves = _curves(hits.sum(axis=1), spent_s.sum(axis=1))[:, None]
        factors = (hits.sum(axis=2) + _KIND_PRIOR_HITS) / ((curves * spent_s).sum(axis=2) + _KIND_PRIOR_HITS)
        self._best_per_s = _best_averages((curves * factors[..., None]).reshape(-1, _BANDS)).tolist()


def _curves(hits: Floats, spent_s: Floats) -> Floats:
    """Hits a second, by family and band. Where little was seen, a band takes after the one before it."""
    curves, guess = np.zeros(hits.shape), _FIRST_HITS_PER_S * 2.0 ** np.arange(len(hits))
    for band in range(_BANDS):
        curves[:, band] = (hits[:, band] + _CURVE_PRIOR_HITS) / (spent_s[:, band] + _CURVE_PRIOR_HITS / guess)
        guess = curves[:, band] * _FALL
    return curves


def _best_averages(hits_per_s: Floats) -> Floats:
    """For each kind and band: the most hits for each second kept, over every later age at which to give up."""
    hazard = (hits_per_s * _WIDTHS_S)[:, None] * _LATER
    hit = np.exp(hazard - hazard.cumsum(axis=2)) * -np.expm1(-hazard)
    kept_s = (hit / hits_per_s[:, None]).cumsum(axis=2)
    best: Floats = (hit.cumsum(axis=2) / np.maximum(kept_s, 1e-12)).max(axis=2)
    return best


_DUPLICATE_RANK = -1e12
_FORK_STEPS = (1, 2, 3, 6)  # Between families: from one person's conversation to everyone's system prompt.
_SIZE_STEPS_BLOCKS = (9, 49)
_SIZES = len(_SIZE_STEPS_BLOCKS) + 1
_MAX_TURNS = 3
_KINDS_IN_FAMILY = (_MAX_TURNS + 1) * _SIZES
_BLOCKS_IN_A_COUNT = 64  # Idle periods are weighted by size, or short replies would drown out long documents.


class Lru:
    """Least recently used, as in a stock engine."""

    def __init__(self, profile: Profile) -> None:
        self.profile = profile

    def on_hit(self, last_node: RadixNode, now_s: float) -> None:
        """A request found its prefix here, up to the end of `last_node`. Called before it is pinned."""

    def on_kept(self, node: RadixNode) -> None:
        """This pod has become the node's KV owner: the node is new, or was a duplicate until now."""

    def on_evicted(self, node: RadixNode, now_s: float) -> None:
        pass

    def review(self, nodes: Iterable[RadixNode], now_s: float) -> bool:
        """Called now and then with the whole cache. True if it must be ranked again."""
        return False

    def rank(self, node: RadixNode, now_s: float) -> float:
        """The node with the lowest rank is evicted first."""
        return node.used_s

    def is_worth_offloading(self, node: RadixNode) -> bool:
        return node.offloads


class EvictionPolicy(Lru):
    """Evicts duplicates first, and then the least recently used.

    A conversation passes through several pods, but only one is its KV owner. The others' copies are duplicates,
    and go first when room is needed. That is what makes a region's memory one cache.
    """

    def rank(self, node: RadixNode, now_s: float) -> float:
        return node.used_s if node.kept else _DUPLICATE_RANK + node.used_s

    def is_worth_offloading(self, node: RadixNode) -> bool:
        return node.kept


class LearnedEviction(EvictionPolicy):
    """Evicts what is likely to save the least lane time for each second that it holds its memory.

    Radix nodes are sorted into kinds by how many conversations have branched from them, how many turns their own
    has had, and their size. The pod learns each kind's odds from its own hits, so no workload has to be named.
    Tokens deep in a prompt cost more to recompute, and count for more.
    """

    def __init__(self, profile: Profile) -> None:
        super().__init__(profile)
        self._hit_rates = HitRates(len(_FORK_STEPS) + 1, _KINDS_IN_FAMILY)
        self._depth_weight = profile.prefill_c_ms / profile.prefill_b_ms * BLOCK_TOKENS / 2

    def on_hit(self, last_node: RadixNode, now_s: float) -> None:
        last_node.forks += bool(last_node.children or last_node.uses)
        for node in last_node.path():
            if node.kept and not node.pins:
                self._end_idle_period(node, now_s, is_hit=True)
            node.uses += 1
            node.kind = _kind_of(node)

    def on_kept(self, node: RadixNode) -> None:
        parent = node.parent
        assert parent is not None
        if not parent.forks and parent.parent is not None:
            node.turn = min(parent.turn + parent.uses, _MAX_TURNS)
        node.kind = _kind_of(node)

    def on_evicted(self, node: RadixNode, now_s: float) -> None:
        if node.kept:
            self._end_idle_period(node, now_s, is_hit=False)

    def review(self, nodes: Iterable[RadixNode], now_s: float) -> bool:
        idle = [each for each in nodes if each.kept and not each.pins]
        self._hit_rates.refit(
            [each.kind for each in idle],
            now_s - np.array([each.used_s for each in idle]),
            np.array([each.end - each.start for each in idle]) / _BLOCKS_IN_A_COUNT,
        )
        return True

    def rank(self, node: RadixNode, now_s: float) -> float:
        if not node.kept:
            return super().rank(node, now_s)
        cost = 1 + self._depth_weight * (node.start + node.end)
        return cost * self._hit_rates.hits_per_s(node.kind, now_s - node.used_s)

    def _end_idle_period(self, node: RadixNode, now_s: float, *, is_hit: bool) -> None:
        weight = (node.end - node.start) / _BLOCKS_IN_A_COUNT
        self._hit_rates.note_idle_period(node.kind, now_s - node.used_s, weight, is_hit=is_hit)


def _kind_of(node: RadixNode) -> int:
    turns = min(node.turn + node.uses, _MAX_TURNS)
    size = bisect(_SIZE_STEPS_BLOCKS, node.end - node.start)
    return bisect(_FORK_STEPS, node.forks) * _KINDS_IN_FAMILY + turns * _SIZES + size


# Nodes are ranked again each time that this share of what can be evicted has been.
_REVIEW_AFTER = 0.07
_PINNED_WEIGHT = 0.9  # Under 1, or a cache that is nearly all pinned would be reviewed at every eviction.

_Heap = list[tuple[float, int, RadixNode]]  # Entries go stale rather than move.


class PrefixCache:
    """The prefix cache: a tree of radix nodes, each a run of blocks that have always been used together.

    Working by radix node makes a request cost a few steps rather than one for each block. A hash names its whole
    prefix, so one dictionary from first hashes serves for every branch of the tree.

    The tree spans both memories, and no block is in both: writing through to host memory would spend most of it on
    copies. What GPU memory evicts is offloaded to host memory, and what that evicts is dropped. Both evict from the
    ends of branches, so along any branch the blocks in GPU memory come first. Pinning a radix node loads it back.
    """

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
                # Hashes that do not form a chain must leave no empty radix node, nor two with one first hash.
                next_hash = node.hashes[shared * HASH_BYTES :][:HASH_BYTES]
                can_split = shared and next_hash and next_hash not in self.nodes
                return self._split(node, shared) if can_split else last_node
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
        """Unpins a replica, and drops the blocks that were in host memory only for its sake."""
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
        """Makes a conversation a duplicate, since another pod now owns it. Shared prefixes stay owned."""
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
        """Ranks the leaves again, since what a node is worth changes as it stays idle."""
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
