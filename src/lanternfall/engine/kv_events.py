"""Publishes KV events, which tell schedulers what prefixes this pod has cached.

A fleet turns over hundreds of thousands of blocks a second, far more than a scheduler can follow, so only a
few *keys* of each radix node are announced: its first block, its last, and every eighth by position. The deepest
key that a prompt shares with a pod then understates the hit by little, and never overstates it.

Another region hears all of those keys for the prefixes that its own clients used. Of the rest it hears one block
in 32, which is enough to find a long document that would cost seconds to compute again.

A key is announced with its tier, so moving a radix node to host memory withdraws it and announces it again.
"""

from collections import defaultdict
from typing import Protocol

from lanternfall.config.fleet import Fleet
from lanternfall.protocol.control import KeyChanges
from lanternfall.protocol.tokens import HASH_BYTES

KEY_SPACING_BLOCKS = 8
_REMOTE_SPACING_BLOCKS = 32
_REMOTE_SPACING_PODS = 1000  # A larger fleet spaces them wider, so that no scheduler hears more.
# A prefix index has room for only a few pods under one key, so a pod that still uses a key repeats it.
_REPEAT_AFTER_S = 5.0
_ON_HOST = 1 << 32  # Added to a set of subscribers' bits. A fleet has at most 32 regions.


class PublishedNode(Protocol):
    """A run of cached blocks. Only the `KvEventPublisher` writes `subscribers` and `announced_s`."""

    hashes: bytes
    start: int
    end: int
    children: int
    on_host: bool
    subscribers: int
    announced_s: float


class KvEventPublisher:
    def __init__(self, pod: str, local: str, fleet: Fleet) -> None:
        self._pod = pod
        self._bit = {region: 1 << index for index, region in enumerate(fleet.region_named)}
        self._everyone = sum(self._bit.values())
        pods = sum(region.pods for region in fleet.regions)
        self._remote_spacing = _REMOTE_SPACING_BLOCKS * (1 + pods // _REMOTE_SPACING_PODS)
        self.local_bit = self._bit[local]
        # By set of subscribers, so that a change is recorded once however many regions will hear of it.
        self._added: defaultdict[int, list[bytes]] = defaultdict(list)
        self._removed: defaultdict[int, list[bytes]] = defaultdict(list)
        self._net: dict[bytes, tuple[int, int]] = {}  # By key: who is to add it, and who to remove it.

    def keys_in(self, hashes: bytes, start: int) -> bytes:
        """The keys of a run of blocks whose first is at position `start`."""
        return hashes[:HASH_BYTES] + _every(KEY_SPACING_BLOCKS, hashes, start) + hashes[-HASH_BYTES:]

    def subscribers_for(self, client_region: str) -> int:
        return self.local_bit | self._bit.get(client_region, 0)

    def announce(self, node: PublishedNode, subscribers: int, now_s: float) -> None:
        if not node.subscribers:
            self._tell_other_regions(self._added, node, subscribers)
        if now_s - node.announced_s > _REPEAT_AFTER_S and node.children > 1:
            node.announced_s = now_s
        else:
            subscribers &= ~node.subscribers
        if subscribers:
            node.subscribers |= subscribers
            self._added[subscribers | _tier_of(node)].append(self.keys_in(node.hashes, node.start))

    def publish_pending(self, keys: bytes, subscribers: int) -> None:
        """Publishes blocks still being computed, so that requests which share them come here and wait for them."""
        self._added[subscribers].append(keys)

    def retract(self, keys: bytes, subscribers: int) -> None:
        self._removed[subscribers].append(keys)

    def set_key(self, key: bytes, subscribers: int, *, is_here: bool) -> None:
        """Schedulers apply a report's removals last. So only a key's latest change is sent."""
        added, removed = self._net.get(key, (0, 0))
        self._net[key] = (
            (added | subscribers, removed & ~subscribers)
            if is_here
            else (added & ~subscribers, removed | subscribers)
        )

    def on_split(self, upper: PublishedNode, lower: PublishedNode) -> None:
        if upper.subscribers:
            keys = upper.hashes[-HASH_BYTES:] + lower.hashes[:HASH_BYTES]
            self._added[upper.subscribers | _tier_of(upper)].append(keys)

    def withdraw(self, node: PublishedNode) -> None:
        if node.subscribers:
            self._removed[node.subscribers | _tier_of(node)].append(self.keys_in(node.hashes, node.start))
            self._tell_other_regions(self._removed, node, node.subscribers)
            node.subscribers = 0

    def _tell_other_regions(
        self, changes: dict[int, list[bytes]], node: PublishedNode, subscribers: int
    ) -> None:
        if node.start // self._remote_spacing != node.end // self._remote_spacing:
            keys = _every(self._remote_spacing, node.hashes, node.start)
            changes[self._everyone & ~subscribers | _tier_of(node)].append(keys)

    def take_changes(self) -> list[KeyChanges]:
        if not (self._net or self._added or self._removed):
            return []
        for key, (to_add, to_remove) in self._net.items():
            self._added[to_add].append(key)
            self._removed[to_remove].append(key)
        self._net.clear()
        changes: dict[tuple[str, bool], tuple[list[bytes], list[bytes]]] = {}
        for side, pending in enumerate((self._added, self._removed)):
            for subscribers, runs in pending.items():
                keys, on_host = b"".join(runs), subscribers >= _ON_HOST
                for region, bit in self._bit.items():
                    if subscribers & bit:
                        changes.setdefault((region, on_host), ([], []))[side].append(keys)
            pending.clear()
        return [
            KeyChanges(self._pod, region, b"".join(added), b"".join(removed), on_host)
            for (region, on_host), (added, removed) in changes.items()
        ]


def _every(spacing: int, hashes: bytes, start: int) -> bytes:
    return memoryview(hashes).cast("Q")[(-start - 1) % spacing :: spacing].tobytes()


def _tier_of(node: PublishedNode) -> int:
    return _ON_HOST if node.on_host else 0
