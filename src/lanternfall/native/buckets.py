"""The prefix index's table: buckets of four words, each a key's fingerprint and a pod's number.

A key's first half picks its bucket and its second half gives its fingerprint. See `scheduler.state.prefix_index`.
"""

import numpy as np
from numpy.typing import NDArray

from lanternfall.native import compiled

HASH_BYTES = 8
POD_BITS = 15
WAYS = 4
_POD_MASK = np.uint32(2**POD_BITS - 1)
_FINGERPRINT_MASK = ~_POD_MASK

Table = NDArray[np.uint32]  # One row for each bucket. Their number is a power of two.
Changes = list[tuple[int, bytes]]  # A pod's number, from 1, and some keys.


@compiled
def holders(table: Table, hashes: bytes) -> dict[int, int]:
    """For each pod that has some of these keys, the place of its last, counting from 1."""
    halves = np.frombuffer(hashes, np.uint32)
    found = table.take(halves[::2] & np.uint32(len(table) - 1), axis=0)
    found ^= (halves[1::2] & _FINGERPRINT_MASK)[:, None]  # Leaves just the pod's number where it matches.
    found = found.ravel()
    places = (found <= _POD_MASK).nonzero()[0]
    return dict(zip(found[places].tolist(), [place // WAYS + 1 for place in places.tolist()], strict=True))


@compiled
def put(table: Table, changes: Changes) -> None:
    buckets, words = _split(table, changes)
    for _ in range(2):  # Two keys may pick the same free way at once, so the loser gets a second go.
        found = table.take(buckets, axis=0)
        # Its own place if it is there, or else a free one, or else one picked by its pod and key.
        merit = (found == words[:, None]) * np.uint8(4) + (found == 0) * np.uint8(2)
        merit[np.arange(len(words)), (words ^ words >> POD_BITS) % WAYS] += 1
        ways = merit.argmax(axis=1)
        table[buckets, ways] = words
        lost = table[buckets, ways] != words
        if not lost.any():
            break
        buckets, words = buckets[lost], words[lost]


@compiled
def remove(table: Table, changes: Changes) -> None:
    buckets, words = _split(table, changes)
    rows, ways = (table.take(buckets, axis=0) == words[:, None]).nonzero()
    table[buckets[rows], ways] = 0


def _split(table: Table, changes: Changes) -> tuple[NDArray[np.uint32], NDArray[np.uint32]]:
    counts = [len(keys) // HASH_BYTES for _, keys in changes]
    packed = b"".join([keys[: count * HASH_BYTES] for (_, keys), count in zip(changes, counts, strict=True)])
    halves = np.frombuffer(packed, np.uint32)
    pods = np.array([pod for pod, _ in changes], np.uint32).repeat(counts)
    return halves[::2] & np.uint32(len(table) - 1), halves[1::2] & _FINGERPRINT_MASK | pods
