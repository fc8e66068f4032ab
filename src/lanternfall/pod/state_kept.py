"""The conversations that a pod has lately been made the KV owner of. Its engine may have evicted any of them."""

from collections import deque

from lanternfall.config.cost_model import Profile
from lanternfall.protocol.request_blocks import BLOCK_TOKENS, HASH_BYTES

_MAX_CONTEXTS = 20_000


class KeptContexts:
    def __init__(self, profile: Profile) -> None:
        memory_bytes = profile.memory_bytes + profile.host_memory_bytes
        self.capacity_blocks = memory_bytes // (profile.kv_bytes_per_token * BLOCK_TOKENS)
        self._hashes: deque[bytes] = deque()
        self._blocks = 0

    @property
    def is_empty(self) -> bool:
        return not self._hashes

    def note(self, hashes: bytes) -> None:
        """Contexts share blocks, so twice the pod's capacity is remembered."""
        if hashes:
            self._hashes.append(hashes)
            self._blocks += len(hashes) // HASH_BYTES
        while self._blocks > 2 * self.capacity_blocks or len(self._hashes) > _MAX_CONTEXTS:
            self._blocks -= len(self._hashes.popleft()) // HASH_BYTES

    def take_newest(self) -> bytes:
        hashes = self._hashes.pop() if self._hashes else b""
        self._blocks -= len(hashes) // HASH_BYTES
        return hashes
