"""Which kept extent to evict next."""

from lanternfall.model.blocks import BLOCK_TOKENS
from lanternfall.model.cost import Profile
from lanternfall.native.extremes import max, min
from lanternfall.pod.extent import Extent

_MOST_USES = 6
_SIZE_STEPS_BLOCKS = (8, 48)
_KINDS = (_MOST_USES + 1) * 4 * 3
_LEAST, _MOST = 0.7, 6.0  # An extent's lifetime, as a multiple of the average.
_POWER = 0.7  # Lifetime grows more slowly than worth. In proportion, it overrated old hits.
_PRIOR = 20.0  # A kind counts as average until it has been seen about this often.
_HALVE_AFTER = 20_000  # Counts, so that they follow the traffic.


class Retention:
    """Least recently used."""

    def __init__(self, profile: Profile) -> None:
        self.profile = profile

    def on_hit(self, tip: Extent, now_s: float) -> None:
        """A request found its prefix here, up to the end of `tip`. Called before it is pinned."""

    def on_kept(self, extent: Extent) -> None:
        """It is new, or was spare until now."""

    def on_evicted(self, extent: Extent, now_s: float) -> None:
        pass

    def rank(self, extent: Extent) -> float:
        """The lowest goes first."""
        return extent.used_s


class LearnedRetention(Retention):
    """Keeps an extent for longer the more lane time it is likely to save.

    Extents are sorted into kinds by how often they have been used, which turn of a conversation made them,
    and their size. The pod counts how often each kind is used again soon, and scales each extent's lifetime by
    that, and by what its tokens cost to recompute. No workload has to be named.
    """

    def __init__(self, profile: Profile) -> None:
        super().__init__(profile)
        self._lifetime_s = 60.0  # Of an average extent, as measured at eviction.
        self._rested = [0.0] * _KINDS  # Extents that were put to rest,
        self._woken = [0.0] * _KINDS  # and those used again soon after.
        self._all_rested, self._all_woken = 1.0, 0.0  # The same for new extents of any kind.
        self._depth_weight = profile.prefill_c_ms / profile.prefill_b_ms * BLOCK_TOKENS / 2

    def on_hit(self, tip: Extent, now_s: float) -> None:
        extent = tip
        while extent.parent is not None and extent.uses < 4 * _MOST_USES:
            if extent.kept:
                rested_s = 0.0 if extent.pins else now_s - extent.used_s
                self._count(extent, is_soon=rested_s < _LEAST * self._lifetime_s)
            extent.uses += 1
            extent = extent.parent

    def on_kept(self, extent: Extent) -> None:
        parent = extent.parent
        assert parent is not None
        if parent.uses <= 1 and parent.parent is not None:
            extent.turn = min(parent.turn + parent.uses, 3)

    def on_evicted(self, extent: Extent, now_s: float) -> None:
        self._count(extent, is_soon=False)
        self._lifetime_s += 0.005 * ((now_s - extent.used_s) / self._worth(extent) - self._lifetime_s)

    def rank(self, extent: Extent) -> float:
        return extent.used_s + self._lifetime_s * (self._worth(extent) - 1)

    def _worth(self, extent: Extent) -> float:
        kind, average = _kind_of(extent), self._all_woken / self._all_rested + 1e-3
        odds = (self._woken[kind] + _PRIOR * average) / (self._rested[kind] + _PRIOR)
        cost = (1 + self._depth_weight * (extent.start + extent.end)) / 1.2
        return float(min(max((odds / average * cost) ** _POWER, _LEAST), _MOST))

    def _count(self, extent: Extent, *, is_soon: bool) -> None:
        kind = _kind_of(extent)
        self._rested[kind] += 1
        self._woken[kind] += is_soon
        if not extent.uses:
            self._all_rested += 1
            self._all_woken += is_soon
        if self._all_rested > _HALVE_AFTER:
            self._rested, self._woken = [n / 2 for n in self._rested], [n / 2 for n in self._woken]
            self._all_rested, self._all_woken = self._all_rested / 2, self._all_woken / 2


def _kind_of(extent: Extent) -> int:
    blocks = extent.end - extent.start
    size = (blocks > _SIZE_STEPS_BLOCKS[0]) + (blocks > _SIZE_STEPS_BLOCKS[1])
    return (min(extent.uses, _MOST_USES) * 4 + extent.turn) * 3 + size
