"""Tells schedulers which prefixes this pod keeps.

A fleet turns over hundreds of thousands of blocks a second, far more than a scheduler can follow, so only a
few *keys* of each extent are announced: its first block, its last, and every eighth by position. The deepest
key that a prompt shares with a pod then understates the hit by little, and never overstates it.

Another region hears only of what its own clients used.
"""

from collections import defaultdict

from lanternfall.model.blocks import HASH_BYTES
from lanternfall.model.messages.status import KeyChanges
from lanternfall.pod.extent import Extent

KEY_SPACING_BLOCKS = 8
# A directory has room for only a few holders of one key, so those that use it say so again.
_REPEAT_AFTER_S = 5.0


class Announcer:
    def __init__(self, pod: str, home: str, regions: list[str]) -> None:
        self._pod, self._regions = pod, regions
        self._bit = {region: 1 << index for index, region in enumerate(regions)}
        self.home_bit = self._bit[home]
        # By audience, as a set of bits, so that a change is recorded once however many will hear of it.
        self._added: defaultdict[int, list[bytes]] = defaultdict(list)
        self._removed: defaultdict[int, list[bytes]] = defaultdict(list)

    def keys_in(self, hashes: bytes, start: int) -> bytes:
        """The keys of a run of blocks whose first is at position `start`."""
        spaced = memoryview(hashes).cast("Q")[(-start - 1) % KEY_SPACING_BLOCKS :: KEY_SPACING_BLOCKS]
        return hashes[:HASH_BYTES] + spaced.tobytes() + hashes[-HASH_BYTES:]

    def audience_for(self, client_region: str) -> int:
        return self.home_bit | self._bit.get(client_region, 0)

    def announce(self, extent: Extent, audience: int, now_s: float) -> None:
        if now_s - extent.announced_s > _REPEAT_AFTER_S and extent.children > 1:
            extent.announced_s = now_s
        else:
            audience &= ~extent.audience
        if audience:
            extent.audience |= audience
            self._added[audience].append(self.keys_in(extent.hashes, extent.start))

    def foretell(self, keys: bytes, audience: int) -> None:
        """For blocks still being computed, so that requests which share them come and wait for them."""
        self._added[audience].append(keys)

    def retract(self, keys: bytes, audience: int) -> None:
        self._removed[audience].append(keys)

    def on_split(self, upper: Extent, lower: Extent) -> None:
        if upper.audience:
            self._added[upper.audience].append(upper.hashes[-HASH_BYTES:] + lower.hashes[:HASH_BYTES])

    def withdraw(self, extent: Extent) -> None:
        if extent.audience:
            self._removed[extent.audience].append(self.keys_in(extent.hashes, extent.start))
            extent.audience = 0

    def take_changes(self) -> list[KeyChanges]:
        changes = []
        for region, bit in self._bit.items():
            added, removed = _heard_by(bit, self._added), _heard_by(bit, self._removed)
            if added or removed:
                changes.append(KeyChanges(self._pod, region, added, removed))
        self._added.clear()
        self._removed.clear()
        return changes


def _heard_by(bit: int, keys: dict[int, list[bytes]]) -> bytes:
    return b"".join([b"".join(runs) for audience, runs in keys.items() if audience & bit])
