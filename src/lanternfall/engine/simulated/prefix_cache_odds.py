"""How likely resting cache is to be used again, by its kind and by how long it has rested.

This is survival analysis. A *rest* ends in a hit or an eviction, or is still going on, and all three say how
long it went without a hit. Kinds come in *families*. A family has one curve of hits a second against age, and
each of its kinds a factor on that curve, so that a rare kind needs few rests to be judged.

Keeping something pays by the best *average* rate that it can reach from its present age on. A conversation is
rarely continued in its first seconds, but must be kept through them to be there at a minute.
"""

from bisect import bisect

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]

_AGES_S = [0.0, 2.0, 4.0, *(8 * 2 ** (n / 2) for n in range(18))]  # Where each band of ages starts.
_BANDS = len(_AGES_S)
_WIDTHS_S = np.diff([*_AGES_S, _AGES_S[-1] * 2**0.5])
_LATER = np.triu(np.ones((_BANDS, _BANDS)))  # Row n picks the bands from n on.

# Before there is evidence, rates fall with age, which is to evict the least recently used.
_FIRST_HITS_PER_S = 0.004  # And twice that for each later family.
# From one band to the next. A steeper guess confirms itself: what it evicts is never seen to hit.
_FALL = 0.9
_CURVE_PRIOR_HITS, _KIND_PRIOR_HITS = 4.0, 50.0
_HALVE_AFTER_RESTS = 100_000  # So that the counts follow the traffic.


class Odds:
    def __init__(self, families: int, kinds_in_each: int) -> None:
        self._shape = families, kinds_in_each, _BANDS
        self._hits = [0.0] * (families * kinds_in_each * _BANDS)
        self._ended = self._hits.copy()
        self._best_per_s = [[0.0] * _BANDS] * (families * kinds_in_each)  # By kind and band.

    def note_rest(self, kind: int, rested_s: float, weight: float, *, is_hit: bool) -> None:
        cell = kind * _BANDS + bisect(_AGES_S, rested_s, 1) - 1
        self._ended[cell] += weight
        self._hits[cell] += weight * is_hit

    def hits_per_s(self, kind: int, rested_s: float) -> float:
        """What keeping it can yield from now on, as of the last `refit`."""
        band = bisect(_AGES_S, rested_s, 1, _BANDS - 1) - 1
        rates, start_s = self._best_per_s[kind], _AGES_S[band]
        part = (rested_s - start_s) / (_AGES_S[band + 1] - start_s)
        return rates[band] + (rates[band + 1] - rates[band]) * (part if part < 1 else 1.0)

    def refit(self, kinds: list[int], rested_s: Floats, weights: Floats) -> None:
        """Takes the rests that are still going on."""
        hits, ended = np.reshape(self._hits, self._shape), np.reshape(self._ended, self._shape)
        if ended.sum() > _HALVE_AFTER_RESTS:
            self._hits, self._ended = (hits / 2).ravel().tolist(), (ended / 2).ravel().tolist()
        cells = np.array(kinds, int) * _BANDS + np.searchsorted(_AGES_S[1:], rested_s, "right")
        rests = ended + np.bincount(cells, weights, ended.size).reshape(self._shape)
        spent_s = (rests @ _LATER.T - rests / 2) * _WIDTHS_S  # In each band, by all that reached it.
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
