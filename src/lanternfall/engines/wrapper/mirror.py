"""What an engine probably has cached: the blocks that it was last sent, as many as fit its memory.

The tokens are kept too, because offers leave out a prefix that a pod has announced and an engine wants the
whole prompt. If the engine has in fact evicted a block it computes it again, so being wrong only costs time.
"""

from collections import OrderedDict

from lanternfall.model.blocks import BLOCK_BYTES, HASH_BYTES
from lanternfall.model.messages.status import KeyChanges

_MOST_BLOCKS = 500_000  # About 350 MB.


class Mirror:
    def __init__(self, pod: str, home: str, capacity_blocks: int) -> None:
        self._pod, self._home, self._capacity_blocks = pod, home, min(capacity_blocks, _MOST_BLOCKS)
        # By hash, least recently used first: the tokens, and the regions that have been told.
        self._blocks: OrderedDict[bytes, tuple[bytes, frozenset[str]]] = OrderedDict()
        self._changes: dict[str, dict[bytes, bool]] = {}  # By region and hash: whether it is now here.

    def prefix(self, hashes: bytes) -> bytes:
        """The tokens of as many leading blocks as are here."""
        found = []
        for start in range(0, len(hashes), HASH_BYTES):
            if (block := self._blocks.get(hashes[start : start + HASH_BYTES])) is None:
                break
            found.append(block[0])
        return b"".join(found)

    def add(self, hashes: bytes, tokens: bytes, client_region: str) -> None:
        audience = frozenset((self._home, client_region))
        # Last block first, so that a prefix outlives what follows it, as in vLLM.
        for index in reversed(range(len(hashes) // HASH_BYTES)):
            key = hashes[index * HASH_BYTES : (index + 1) * HASH_BYTES]
            _, told = self._blocks.pop(key, (b"", frozenset[str]()))
            block = tokens[index * BLOCK_BYTES : (index + 1) * BLOCK_BYTES]
            self._blocks[key] = block, audience if told <= audience else told | audience
            self._note(key, audience - told, is_here=True)
        self._shrink_to(self._capacity_blocks)

    def clear(self) -> None:
        self._shrink_to(0)

    def keys(self) -> bytes:
        return b"".join(self._blocks)

    def take_changes(self) -> list[KeyChanges]:
        changes, self._changes = self._changes, {}
        return [
            KeyChanges(
                self._pod,
                region,
                added=b"".join([key for key, is_here in keys.items() if is_here]),
                removed=b"".join([key for key, is_here in keys.items() if not is_here]),
            )
            for region, keys in changes.items()
        ]

    def _shrink_to(self, blocks: int) -> None:
        while len(self._blocks) > blocks:
            key, (_, told) = self._blocks.popitem(last=False)
            self._note(key, told, is_here=False)

    def _note(self, key: bytes, regions: frozenset[str], is_here: bool) -> None:
        for region in regions:
            self._changes.setdefault(region, {})[key] = is_here
