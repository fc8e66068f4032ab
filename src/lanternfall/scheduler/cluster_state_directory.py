"""Which pods hold a prompt's prefix: a fixed table of announced keys that is allowed to forget.

Each key goes in a bucket of four words, each a fingerprint and a pod's number. Looking up a whole prompt is
one call to `native.buckets`, and so are a tick's additions from all pods. A full bucket overwrites, and a lost
removal lingers; either costs one recompute or one more offer, because the pod has the last word.
"""

import numpy as np

from lanternfall.native import buckets

# A table is usually under a third full. Past this many buckets (64 MB) it is left to run half full instead,
# which loses a few keys in a hundred and cost no hits (journal/simulator-speed.md).
_MAX_ROOMY_BUCKETS = 2**22


class PrefixIndex:
    def __init__(self, expected_keys: int) -> None:
        rows = 1 << max(expected_keys // 2, 1024).bit_length()
        if rows > _MAX_ROOMY_BUCKETS:
            rows //= 2
        self._table = np.zeros((rows, buckets.WAYS), np.uint32)
        self._added: buckets.Changes = []
        self._removed: buckets.Changes = []

    def note(self, pod: int, added: bytes, removed: bytes) -> None:
        """Takes effect at the next `apply`."""
        if added:
            self._added.append((pod, added))
        if removed:
            self._removed.append((pod, removed))

    def apply(self) -> None:
        if self._added:
            buckets.put(self._table, self._added)
            self._added = []
        if self._removed:
            buckets.remove(self._table, self._removed)
            self._removed = []

    def forget(self, pod: int, keys: bytes) -> None:
        """At once: the pod has just said that it does not have these."""
        buckets.remove(self._table, [(pod, keys)])

    def holders(self, hashes: bytes) -> dict[int, int]:
        """For each pod that is known to hold some of this prefix, at least how many blocks."""
        return buckets.holders(self._table, hashes)
