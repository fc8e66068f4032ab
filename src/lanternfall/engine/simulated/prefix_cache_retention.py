"""Which radix node to evict next.

On a rack, a copy is either *kept* or *spare*. A conversation passes through several pods, but only one keeps it;
the others' copies go first when room is needed. That is what makes a region's memory one cache.
"""

from bisect import bisect
from collections.abc import Iterable

import numpy as np

from lanternfall.config.cost_model import Profile
from lanternfall.engine.simulated.prefix_cache_extent import RadixNode
from lanternfall.engine.simulated.prefix_cache_odds import Odds
from lanternfall.protocol.request_blocks import BLOCK_TOKENS

_DUPLICATE_RANK = -1e12
_FORK_STEPS = (1, 2, 3, 6)  # Between families: from one person's conversation to everyone's system prompt.
_SIZE_STEPS_BLOCKS = (9, 49)
_SIZES = len(_SIZE_STEPS_BLOCKS) + 1
_MAX_TURNS = 3
_KINDS_IN_FAMILY = (_MAX_TURNS + 1) * _SIZES
_BLOCKS_IN_A_COUNT = 64  # Rests count by their size. Otherwise short replies drown out long documents.


class Lru:
    """Least recently used, as in a stock engine."""

    def __init__(self, profile: Profile) -> None:
        self.profile = profile

    def on_hit(self, last_node: RadixNode, now_s: float) -> None:
        """A request found its prefix here, up to the end of `last_node`. Called before it is pinned."""

    def on_kept(self, node: RadixNode) -> None:
        """It is new, or was spare until now."""

    def on_evicted(self, node: RadixNode, now_s: float) -> None:
        pass

    def review(self, nodes: Iterable[RadixNode], now_s: float) -> bool:
        """Called now and then with the whole cache. True if it must be ranked again."""
        return False

    def rank(self, node: RadixNode, now_s: float) -> float:
        """The lowest goes first."""
        return node.used_s

    def is_worth_offloading(self, node: RadixNode) -> bool:
        return node.offloads


class EvictionPolicy(Lru):
    """Duplicates first, and then the least recently used."""

    def rank(self, node: RadixNode, now_s: float) -> float:
        return node.used_s if node.kept else _DUPLICATE_RANK + node.used_s

    def is_worth_offloading(self, node: RadixNode) -> bool:
        return node.kept


class LearnedEviction(EvictionPolicy):
    """Evicts what is likely to save the least lane time for each second that it holds its memory.

    Radix nodes are sorted into kinds by how many conversations have branched from them, how many turns theirs has
    had, and their size. The pod learns each kind's odds from its own hits, so no workload has to be named.
    Tokens deep in a prompt cost more to recompute, and count for more.
    """

    def __init__(self, profile: Profile) -> None:
        super().__init__(profile)
        self._odds = Odds(len(_FORK_STEPS) + 1, _KINDS_IN_FAMILY)
        self._depth_weight = profile.prefill_c_ms / profile.prefill_b_ms * BLOCK_TOKENS / 2

    def on_hit(self, last_node: RadixNode, now_s: float) -> None:
        last_node.forks += bool(last_node.children or last_node.uses)
        for node in last_node.path():
            if node.kept and not node.pins:
                self._end_rest(node, now_s, is_hit=True)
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
            self._end_rest(node, now_s, is_hit=False)

    def review(self, nodes: Iterable[RadixNode], now_s: float) -> bool:
        resting = [each for each in nodes if each.kept and not each.pins]
        self._odds.refit(
            [each.kind for each in resting],
            now_s - np.array([each.used_s for each in resting]),
            np.array([each.end - each.start for each in resting]) / _BLOCKS_IN_A_COUNT,
        )
        return True

    def rank(self, node: RadixNode, now_s: float) -> float:
        if not node.kept:
            return super().rank(node, now_s)
        cost = 1 + self._depth_weight * (node.start + node.end)
        return cost * self._odds.hits_per_s(node.kind, now_s - node.used_s)

    def _end_rest(self, node: RadixNode, now_s: float, *, is_hit: bool) -> None:
        weight = (node.end - node.start) / _BLOCKS_IN_A_COUNT
        self._odds.note_rest(node.kind, now_s - node.used_s, weight, is_hit=is_hit)


def _kind_of(node: RadixNode) -> int:
    turns = min(node.turn + node.uses, _MAX_TURNS)
    size = bisect(_SIZE_STEPS_BLOCKS, node.end - node.start)
    return bisect(_FORK_STEPS, node.forks) * _KINDS_IN_FAMILY + turns * _SIZES + size
