"""Which pods hold a prompt's prefix: a fixed table of announced keys that is allowed to forget.

Each key goes in a bucket of four words, each a fingerprint and a pod's number. Looking up a whole prompt is
one numpy gather, and a tick's changes from all pods are a few scatters. A full bucket overwrites, and a lost
removal lingers; either costs one recompute or one more offer, because the pod has the last word.
"""

import numpy as np
from numpy.typing import NDArray

from lanternfall.model.blocks import HASH_BYTES

POD_BITS = 13
_POD_MASK = np.uint32(2**POD_BITS - 1)
_FINGERPRINT_MASK = ~_POD_MASK
_WAYS = 4

Changes = list[tuple[int, bytes]]  # A pod's number, from 1, and some keys.


class Directory:
    def __init__(self, expected_keys: int) -> None:
        buckets = 1 << max(expected_keys // 2, 1024).bit_length()
        self._table = np.zeros((buckets, _WAYS), np.uint32)
        self._bucket_mask = np.uint32(buckets - 1)
        self._added: Changes = []
        self._removed: Changes = []

    def note(self, pod: int, added: bytes, removed: bytes) -> None:
        """Takes effect at the next `apply`."""
        if added:
            self._added.append((pod, added))
        if removed:
            self._removed.append((pod, removed))

    def apply(self) -> None:
        if self._added:
            buckets, words = self._split(self._added)
            self._added = []
            # Two keys may pick the same free way at once, so the loser gets a second go.
            lost = self._put(buckets, words)
            if lost.any():
                self._put(buckets[lost], words[lost])
        if self._removed:
            self._remove(self._removed)
            self._removed = []

    def forget(self, pod: int, keys: bytes) -> None:
        """At once: the pod has just said that it does not have these."""
        self._remove([(pod, keys)])

    def holders(self, hashes: bytes) -> dict[int, int]:
        """For each pod that is known to hold some of this prefix, at least how many blocks."""
        halves = np.frombuffer(hashes, np.uint32)
        found = self._table.take(halves[::2] & self._bucket_mask, axis=0)
        found ^= (halves[1::2] & _FINGERPRINT_MASK)[:, None]  # Leaves just the pod's number where it matches.
        found = found.ravel()
        places = (found <= _POD_MASK).nonzero()[0]
        return dict(
            zip(found[places].tolist(), [place // _WAYS + 1 for place in places.tolist()], strict=True)
        )

    def _put(self, buckets: NDArray[np.uint32], words: NDArray[np.uint32]) -> NDArray[np.bool_]:
        found = self._table.take(buckets, axis=0)
        # Its own place if it is there, or else a free one, or else one picked by its pod and key.
        merit = (found == words[:, None]) * np.uint8(4) + (found == 0) * np.uint8(2)
        merit[np.arange(len(words)), (words ^ words >> POD_BITS) % _WAYS] += 1
        ways = merit.argmax(axis=1)
        self._table[buckets, ways] = words
        lost: NDArray[np.bool_] = self._table[buckets, ways] != words
        return lost

    def _remove(self, changes: Changes) -> None:
        buckets, words = self._split(changes)
        rows, ways = (self._table.take(buckets, axis=0) == words[:, None]).nonzero()
        self._table[buckets[rows], ways] = 0

    def _split(self, changes: Changes) -> tuple[NDArray[np.uint32], NDArray[np.uint32]]:
        counts = [len(keys) // HASH_BYTES for _, keys in changes]
        packed = b"".join(
            [keys[: count * HASH_BYTES] for (_, keys), count in zip(changes, counts, strict=True)]
        )
        halves = np.frombuffer(packed, np.uint32)
        pods = np.array([pod for pod, _ in changes], np.uint32).repeat(counts)
        return halves[::2] & self._bucket_mask, halves[1::2] & _FINGERPRINT_MASK | pods
