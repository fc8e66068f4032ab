"""What a pod believes that its engine has cached. A wrong belief costs only a recompute."""

from collections import OrderedDict

from lanternfall.engine.kv_events import KvEventPublisher
from lanternfall.protocol.tokens import BLOCK_BYTES, HASH_BYTES

_MAX_BLOCKS = 500_000  # About 350 MB.


class CacheIndex:
    """What a real engine has cached, in our own blocks, and which regions have been told of each.

    A block is *tracked* if the engine's KV events have shown it, and then it stays until they show it removed. Any
    other is a guess, here because the engine was sent it. Guesses go least recently used first, as they would in
    the engine, once there is more than fits its memory. With no events all are guesses, and a wrong one costs
    only a recompute.

    The tokens are kept too, because offers leave out a prefix that a pod has announced and an engine wants the
    whole prompt.
    """

    def __init__(self, kv_publisher: KvEventPublisher, capacity_blocks: int) -> None:
        self._kv_publisher, self.capacity_blocks = kv_publisher, capacity_blocks
        self._blocks: dict[bytes, tuple[bytes, int]] = {}  # By hash: the tokens, and their subscribers.
        self._guesses: OrderedDict[bytes, None] = OrderedDict()  # Least recently used first.

    def __len__(self) -> int:
        return len(self._blocks)

    def prefix(self, hashes: bytes) -> bytes:
        """The tokens of as many leading blocks as are here."""
        found = []
        for key in _each(hashes):
            if (block := self._blocks.get(key)) is None:
                break
            found.append(block[0])
        return b"".join(found)

    def add(self, hashes: bytes, tokens: bytes, subscribers: int, *, is_tracked: bool = False) -> None:
        # Last block first, so that a prefix outlives what follows it, as in the engine.
        for index, key in reversed(list(enumerate(_each(hashes)))):
            if is_tracked:
                self._guesses.pop(key, None)
            elif key in self._guesses or key not in self._blocks:
                self._guesses[key] = None
                self._guesses.move_to_end(key)
            at = index * BLOCK_BYTES
            block, told = self._blocks.get(key) or (tokens[at : at + BLOCK_BYTES], 0)
            self._blocks[key] = block, told | subscribers
            if subscribers & ~told:
                self._kv_publisher.set_key(key, subscribers & ~told, is_here=True)
        # A request can end just before its events come, so the latest guesses stay even if the cache is full.
        awaited_blocks = (len(self._blocks) - len(self._guesses)) // 8
        max_blocks = min(self.capacity_blocks, _MAX_BLOCKS)
        while len(self._guesses) > awaited_blocks and len(self._blocks) > max_blocks:
            self.remove(next(iter(self._guesses)))

    def remove(self, hashes: bytes) -> None:
        for key in _each(hashes):
            self._guesses.pop(key, None)
            if block := self._blocks.pop(key, None):
                self._kv_publisher.set_key(key, block[1], is_here=False)

    def clear(self) -> None:
        self.remove(self.keys())

    def keys(self) -> bytes:
        return b"".join(self._blocks)


def _each(hashes: bytes) -> list[bytes]:
    return [hashes[start : start + HASH_BYTES] for start in range(0, len(hashes), HASH_BYTES)]
