"""Tells schedulers which prefixes this pod keeps.

A fleet turns over hundreds of thousands of blocks a second, far more than a scheduler can follow, so only a
few *keys* of each extent are announced: its first block, its last, and every eighth by position. The deepest
key that a prompt shares with a pod then understates the hit by little, and never overstates it.

Another region hears all that of what its own clients used. Of the rest it hears one block in 32, which
is enough to find a long document that would cost seconds to compute again.

A key is announced with its tier, so moving an extent to host memory withdraws it and announces it again.
"""

from collections import defaultdict
from typing import Protocol

from lanternfall.config.fleet import Fleet
from lanternfall.protocol.control_messages import KeyChanges
from lanternfall.protocol.request_blocks import HASH_BYTES

KEY_SPACING_BLOCKS = 8
_FAR_SPACING_BLOCKS = 32
_FAR_SPACING_PODS = 1000  # A larger fleet spaces them wider, so that no scheduler hears more.
# A directory has room for only a few holders of one key, so those that use it say so again.
_REPEAT_AFTER_S = 5.0
_ON_HOST = 1 << 32  # Added to an audience's bits. A fleet has at most 32 regions.


class Extent(Protocol):
    """A run of cached blocks. `audience` and `announced_s` are the announcer's to write."""

    hashes: bytes
    start: int
    end: int
    children: int
    on_host: bool
    audience: int
    announced_s: float


class Announcer:
    def __init__(self, pod: str, home: str, fleet: Fleet) -> None:
        self._pod = pod
        self._bit = {region: 1 << index for index, region in enumerate(fleet.region_named)}
        self._everyone = sum(self._bit.values())
        pods = sum(region.pods for region in fleet.regions)
        self._far_spacing = _FAR_SPACING_BLOCKS * (1 + pods // _FAR_SPACING_PODS)
        self.home_bit = self._bit[home]
        # By audience, as a set of bits, so that a change is recorded once however many will hear of it.
        self._added: defaultdict[int, list[bytes]] = defaultdict(list)
        self._removed: defaultdict[int, list[bytes]] = defaultdict(list)
        self._net: dict[bytes, tuple[int, int]] = {}  # By key: who is to add it, and who to remove it.

    def keys_in(self, hashes: bytes, start: int) -> bytes:
        """The keys of a run of blocks whose first is at position `start`."""
        return hashes[:HASH_BYTES] + _every(KEY_SPACING_BLOCKS, hashes, start) + hashes[-HASH_BYTES:]

    def audience_for(self, client_region: str) -> int:
        return self.home_bit | self._bit.get(client_region, 0)

    def announce(self, extent: Extent, audience: int, now_s: float) -> None:
        if not extent.audience:
            self._tell_the_rest(self._added, extent, audience)
        if now_s - extent.announced_s > _REPEAT_AFTER_S and extent.children > 1:
            extent.announced_s = now_s
        else:
            audience &= ~extent.audience
        if audience:
            extent.audience |= audience
            self._added[audience | _tier_of(extent)].append(self.keys_in(extent.hashes, extent.start))

    def foretell(self, keys: bytes, audience: int) -> None:
        """For blocks still being computed, so that requests which share them come and wait for them."""
        self._added[audience].append(keys)

    def retract(self, keys: bytes, audience: int) -> None:
        self._removed[audience].append(keys)

    def set_key(self, key: bytes, audience: int, *, is_here: bool) -> None:
        """Schedulers apply a report's removals last. So only a key's latest change is sent."""
        added, removed = self._net.get(key, (0, 0))
        self._net[key] = (
            (added | audience, removed & ~audience) if is_here else (added & ~audience, removed | audience)
        )

    def on_split(self, upper: Extent, lower: Extent) -> None:
        if upper.audience:
            keys = upper.hashes[-HASH_BYTES:] + lower.hashes[:HASH_BYTES]
            self._added[upper.audience | _tier_of(upper)].append(keys)

    def withdraw(self, extent: Extent) -> None:
        if extent.audience:
            self._removed[extent.audience | _tier_of(extent)].append(
                self.keys_in(extent.hashes, extent.start)
            )
            self._tell_the_rest(self._removed, extent, extent.audience)
            extent.audience = 0

    def _tell_the_rest(self, changes: dict[int, list[bytes]], extent: Extent, audience: int) -> None:
        if extent.start // self._far_spacing != extent.end // self._far_spacing:
            keys = _every(self._far_spacing, extent.hashes, extent.start)
            changes[self._everyone & ~audience | _tier_of(extent)].append(keys)

    def take_changes(self) -> list[KeyChanges]:
        for key, (to_add, to_remove) in self._net.items():
            self._added[to_add].append(key)
            self._removed[to_remove].append(key)
        self._net.clear()
        changes: dict[tuple[str, bool], tuple[list[bytes], list[bytes]]] = {}
        for side, pending in enumerate((self._added, self._removed)):
            for audience, runs in pending.items():
                keys, on_host = b"".join(runs), audience >= _ON_HOST
                for region, bit in self._bit.items():
                    if audience & bit:
                        changes.setdefault((region, on_host), ([], []))[side].append(keys)
            pending.clear()
        return [
            KeyChanges(self._pod, region, b"".join(added), b"".join(removed), on_host)
            for (region, on_host), (added, removed) in changes.items()
        ]


def _every(spacing: int, hashes: bytes, start: int) -> bytes:
    return memoryview(hashes).cast("Q")[(-start - 1) % spacing :: spacing].tobytes()


def _tier_of(extent: Extent) -> int:
    return _ON_HOST if extent.on_host else 0
