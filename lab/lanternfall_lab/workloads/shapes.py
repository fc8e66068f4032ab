"""Heavy-tailed sizes and Zipf catalogues whose means are exact, whatever the seed or the scale.

With heavy tails, the size that one popular prompt happens to draw would move a whole run's mean. So sizes
are laid out at even quantiles, and then stretched until their weighted mean is the one asked for.
"""

from bisect import bisect
from dataclasses import dataclass
from random import Random
from statistics import NormalDist

import numpy as np
from numpy.typing import NDArray

from lanternfall.protocol.reference import mix
from lanternfall_lab.workloads.scenario import KEY_BITS, Text

Floats = NDArray[np.float64]

TABLE_BITS = 12
_TABLE = 2**TABLE_BITS
_NORMAL = np.array([NormalDist().inv_cdf((n + 0.5) / _TABLE) for n in range(_TABLE)])


@dataclass(frozen=True)
class LogNormal:
    mean: float  # After clipping.
    sigma: float
    least: float
    most: float

    def table(self, weights: Floats | None = None) -> Floats:
        """The value at each of the even quantiles. `weights` says how often each is drawn."""
        shape = np.exp(self.sigma * _NORMAL)
        low, high = 0.0, 100 * self.most
        for _ in range(50):
            median = (low + high) / 2
            values: Floats = np.clip(median * shape, self.least, self.most)
            low, high = (median, high) if np.average(values, weights=weights) < self.mean else (low, median)
        return values

    def whole_table(self) -> list[int]:
        return [round(value) for value in self.table()]


@dataclass(frozen=True)
class Zipf:
    items: int  # At size 1.
    exponent: float
    tokens: LogNormal

    def popularity(self, size: float) -> Floats:
        weights: Floats = np.arange(1.0, max(round(self.items * size), 1) + 1) ** -self.exponent
        return weights / float(weights.sum())

    def lengths(self, popularity: Floats) -> list[int]:
        """Unrelated to rank, and with the right mean over reads."""
        quantiles = (_evenly(len(popularity), 5**0.5 / 2 - 0.5) * _TABLE).astype(np.intp)
        table = self.tokens.table(np.bincount(quantiles, popularity, _TABLE).astype(np.float64))
        rounded = [round(value) for value in table]
        return [rounded[quantile] for quantile in quantiles.tolist()]


JUST_ONE = 0  # A catalogue always has one item, and this one never grows.
NO_DOCUMENTS = Zipf(JUST_ONE, 1.0, LogNormal(1, 0, 1, 1))


class Catalogue:
    """System prompts, and documents that each follow the system prompt of the product that offers them.

    Popularity is the same in every region, so a document is read from all of them.
    """

    def __init__(self, systems: Zipf, documents: Zipf, document_share: float, size: float, salt: int) -> None:
        self._document_share, self._salt = document_share, salt
        system_odds, document_odds = systems.popularity(size), documents.popularity(size)
        self._systems_cdf = np.cumsum(system_odds)[:-1].tolist()
        self._documents_cdf = np.cumsum(document_odds)[:-1].tolist()
        owners = np.searchsorted(self._systems_cdf, _evenly(len(document_odds), 2**0.5 - 1))
        self._owners = owners.tolist()
        through_documents = np.bincount(owners, document_odds, len(system_odds))
        reads = (1 - document_share) * system_odds + document_share * through_documents
        self._alone: list[Text] = [
            ((self._key(2 * n), tokens),) for n, tokens in enumerate(systems.lengths(reads))
        ]
        self._document_tokens = documents.lengths(document_odds)

    def draw(self, rng: Random) -> Text:
        if rng.random() >= self._document_share:
            return self._alone[bisect(self._systems_cdf, rng.random())]
        n = bisect(self._documents_cdf, rng.random())
        return (*self._alone[self._owners[n]], (self._key(2 * n + 1), self._document_tokens[n]))

    def _key(self, number: int) -> int:
        return mix(self._salt + number) >> 64 - KEY_BITS


def _evenly(count: int, irrational: float) -> Floats:
    """Points in [0, 1) of which every leading run is evenly spread."""
    return (0.5 + np.arange(count) * irrational) % 1
