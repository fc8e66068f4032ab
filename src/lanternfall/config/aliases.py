"""Which of an alias's models a conversation gets. Every scheduler decides alike, and keeps nothing for it.

Rendezvous hashing moves the fewest conversations if one weight changes. No rule that sees only the new weights can
do so if several change, so `publish` then records a `Split`.
"""

import math
from bisect import bisect
from collections.abc import Mapping
from hashlib import blake2s, sha256

from msgspec import Struct

from lanternfall.config.cost_model import NotNegative

Weights = Mapping[str, float]
_NOTHING = 1e-12  # As a share.


class Split(Struct, frozen=True):
    """Each conversation has a fixed point between 0 and 1, and each model has some stretches of that line."""

    first_weights: dict[str, NotNegative]  # A point lies in the stretch of the model that these gave it.
    ends: tuple[NotNegative, ...]
    names: tuple[str, ...]


def model_for(conversation: bytes, weights: Weights, split: Split | None = None) -> str:
    key = sha256(conversation).digest()
    if not split:
        return _rendezvous(weights, key)
    shares, first = _shares(split.first_weights), _rendezvous(split.first_weights, key)
    start = sum(share for name, share in shares.items() if name < first)
    return split.names[bisect(split.ends, start + shares[first] * _uniform("", key), hi=len(split.ends) - 1)]


def split_after(old: Weights, new: Weights, split: Split | None) -> Split | None:
    """Models give up only what their shares have lost. Returns None if plain hashing does that too."""
    before, after = _shares(old), _shares(new)
    if before == after:
        return split
    if len(before) == 1 or len(after) == 1 or (not split and _differ_in_one_weight(before, after)):
        return None
    gains = {name: after.get(name, 0) - before.get(name, 0) for name in sorted({*before, *after})}
    if split:
        stretches = [
            (b - a, name) for a, b, name in zip((0, *split.ends), split.ends, split.names, strict=False)
        ]
    else:
        stretches = [(share, name) for name, share in before.items()]
    ends, names, end = list[float](), list[str](), 0.0
    for length, owner in stretches:
        while length > _NOTHING:
            taker = max(gains, key=gains.__getitem__)
            if (part := min(length, -gains[owner], gains[taker])) > _NOTHING:
                gains[owner], gains[taker] = gains[owner] + part, gains[taker] - part
            else:
                part, taker = length, owner
            length, end = length - part, end + part
            if names[-1:] == [taker]:
                ends[-1] = end
            else:
                ends, names = [*ends, end], [*names, taker]
    return Split(split.first_weights if split else dict(old), tuple(ends), tuple(names))


def _differ_in_one_weight(before: Weights, after: Weights) -> bool:
    ratios = sorted(
        after.get(name, 0) / before[name] if name in before else math.inf for name in {*before, *after}
    )
    return math.isclose(ratios[0], ratios[-2]) or math.isclose(ratios[1], ratios[-1])


def _shares(weights: Weights) -> dict[str, float]:
    return {name: weight / sum(weights.values()) for name, weight in sorted(weights.items()) if weight}


def _rendezvous(weights: Weights, key: bytes) -> str:
    names = [name for name, weight in weights.items() if weight]
    return min(names, key=lambda name: -math.log(_uniform(name, key)) / weights[name])


def _uniform(name: str, key: bytes) -> float:
    return (int.from_bytes(blake2s(name.encode(), key=key, digest_size=6).digest()) + 0.5) / 2**48
