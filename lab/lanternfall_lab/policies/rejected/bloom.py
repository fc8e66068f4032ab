"""A rival prefix index: each pod sends a Bloom filter of all its blocks, and no events.

A scheduler keeps the filters bit-sliced, one column for each pod, so that one gather tests a prompt against
the whole fleet. A filter travels as `KeyChanges.removed`, since it says that everything outside it is gone.
"""

from collections.abc import Container

import numpy as np
from numpy.typing import NDArray

from lanternfall.engine.kv_events import KvEventPublisher
from lanternfall.engine.simulated.prefix_cache import PrefixCache
from lanternfall.pod.agent import Pod
from lanternfall.protocol.control import KeyChanges
from lanternfall.protocol.node import ClusterConfig, NodeIO
from lanternfall.scheduler.state.prefix_index import PrefixIndex

_MAX_BITS = 2**20  # 15 for each block of a full pod. A smaller filter is repeated to fill its column.
_BITS_PER_KEY = 12
_PROBES = np.arange(4, dtype=np.uint32)
_STATUSES_PER_FILTER = 10  # Two seconds.


def _places(hashes: bytes, bits: int) -> NDArray[np.uint32]:
    halves = np.frombuffer(hashes, np.uint32)
    return halves[::2, None] + _PROBES * (halves[1::2, None] | 1) & np.uint32(bits - 1)


def filter_of(hashes: bytes) -> bytes:
    bits = np.zeros(min(1 << (len(hashes) // 8 * _BITS_PER_KEY + 64).bit_length(), _MAX_BITS), np.bool_)
    bits[_places(hashes, len(bits))] = True
    return np.packbits(bits).tobytes()


class _FilterPublisher(KvEventPublisher):
    cache: PrefixCache
    statuses = 0

    def take_changes(self) -> list[KeyChanges]:
        self._added.clear()
        self._removed.clear()
        self.statuses += 1
        if self.statuses % _STATUSES_PER_FILTER:
            return []
        nodes = self.cache.nodes.values()
        return [
            KeyChanges(
                self._pod, region, b"", filter_of(b"".join([e.hashes for e in nodes if e.subscribers & bit]))
            )
            for region, bit in self._bit.items()
        ]


class FilterPod(Pod):
    kv_publisher_kind = _FilterPublisher

    def __init__(self, io: NodeIO, config: ClusterConfig) -> None:
        super().__init__(io, config)
        assert isinstance(self.kv_publisher, _FilterPublisher)
        self.kv_publisher.cache = self.hardware.memory.cache
        self.kv_publisher.statuses = io.rng.randrange(_STATUSES_PER_FILTER)  # So that pods take turns.


class BloomIndex(PrefixIndex):
    def __init__(self, living: Container[int]) -> None:
        super().__init__(0)
        self._living = living
        self._chunks = np.zeros((_MAX_BITS, 0), np.uint8)
        self._pods: list[int] = []  # The pod of each column.
        self._filters: list[NDArray[np.uint8]] = []  # Each column's filter, so that only changes are written.

    def note(self, pod: int, added: bytes, removed: bytes) -> None:
        if not removed or _MAX_BITS // 8 % len(removed):
            return
        column = self._column_of(pod)
        new = np.tile(np.frombuffer(removed, np.uint8), _MAX_BITS // 8 // len(removed))
        changes, self._filters[column] = new ^ self._filters[column], new
        changed = np.flatnonzero(changes != 0)
        bits = np.flatnonzero(np.unpackbits(changes[changed]).view(np.bool_))
        self._chunks[changed[bits >> 3] * 8 + (bits & 7), column // 8] ^= np.uint8(128 >> column % 8)

    def forget(self, pod: int, keys: bytes) -> None:
        """Clears one bit of the first key, until the pod's next filter."""
        if pod in self._pods:
            column, place = self._pods.index(pod), int(_places(keys[:8], _MAX_BITS)[0, 0])
            self._chunks[place, column // 8] &= np.uint8(255 - (128 >> column % 8))
            self._filters[column][place // 8] &= np.uint8(255 - (128 >> place % 8))

    def holders(self, hashes: bytes) -> dict[int, int]:
        """A false positive can only lengthen an unbroken run, so it seldom matters."""
        has_block = np.bitwise_and.reduce(self._chunks.take(_places(hashes, _MAX_BITS), axis=0), axis=1)
        blocks = np.unpackbits(np.bitwise_and.accumulate(has_block), axis=1).sum(axis=0)
        return {self._pods[column]: int(blocks[column]) for column in np.flatnonzero(blocks).tolist()}

    def _column_of(self, pod: int) -> int:
        if pod not in self._pods:
            free = next((n for n, other in enumerate(self._pods) if other not in self._living), None)
            if free is not None:
                self._pods[free] = pod
                return free
            if len(self._pods) % 8 == 0:
                self._chunks = np.pad(self._chunks, ((0, 0), (0, 1)))
            self._pods.append(pod)
            self._filters.append(np.zeros(_MAX_BITS // 8, np.uint8))
        return self._pods.index(pod)
