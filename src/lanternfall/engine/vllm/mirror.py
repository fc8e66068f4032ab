"""What an engine probably has cached: the blocks that it was last sent, as many as fit its memory.

The tokens are kept too, because offers leave out a prefix that a pod has announced and an engine wants the
whole prompt. If the engine has in fact evicted a block it computes it again, so being wrong only costs time.
"""

from collections import OrderedDict

from lanternfall.engine.announcer import Announcer
from lanternfall.model.blocks import BLOCK_BYTES, HASH_BYTES

_MAX_BLOCKS = 500_000  # About 350 MB.


class Mirror:
    def __init__(self, announcer: Announcer, capacity_blocks: int) -> None:
        self._announcer, self._capacity_blocks = announcer, min(capacity_blocks, _MAX_BLOCKS)
        # By hash, least recently used first: the tokens, and the audience that has been told.
        self._blocks: OrderedDict[bytes, tuple[bytes, int]] = OrderedDict()

    def __len__(self) -> int:
        return len(self._blocks)

    def prefix(self, hashes: bytes) -> bytes:
        """The tokens of as many leading blocks as are here."""
        found = []
        for start in range(0, len(hashes), HASH_BYTES):
            if (block := self._blocks.get(hashes[start : start + HASH_BYTES])) is None:
                break
            found.append(block[0])
        return b"".join(found)

    def add(self, hashes: bytes, tokens: bytes, audience: int) -> None:
        # Last block first, so that a prefix outlives what follows it, as in vLLM.
        for index in reversed(range(len(hashes) // HASH_BYTES)):
            key = hashes[index * HASH_BYTES : (index + 1) * HASH_BYTES]
            _, told = self._blocks.pop(key, (b"", 0))
            self._blocks[key] = tokens[index * BLOCK_BYTES : (index + 1) * BLOCK_BYTES], told | audience
            if audience & ~told:
                self._announcer.foretell(key, audience & ~told)
        self._shrink_to(self._capacity_blocks)

    def clear(self) -> None:
        self._shrink_to(0)

    def keys(self) -> bytes:
        return b"".join(self._blocks)

    def _shrink_to(self, blocks: int) -> None:
        while len(self._blocks) > blocks:
            key, (_, told) = self._blocks.popitem(last=False)
            self._announcer.retract(key, told)
