"""The simulated KV cache's contents, and the chunks in which it is sent between pods.

A block's KV cache is one row of words: the reference state before the block, and then one word for each group of
layers. Those per-layer words add up to the block's own part of the state. Decoding starts from rows and never sees
the prompt, so a missing layer or a misplaced block gives wrong tokens, as it would on real hardware.
"""

import struct
from zlib import crc32

import numpy as np

from lanternfall.engine.interface import ALL_LAYERS
from lanternfall.engine.simulated.executor import Copy
from lanternfall.native.mixing import MASK, Words
from lanternfall.native.mixing import compute as compute
from lanternfall.native.mixing import state_from as state_from
from lanternfall.protocol.serving import KvChunk
from lanternfall.protocol.tokens import BLOCK_TOKENS, HASH_BYTES, LAYER_GROUPS

ROW_WORDS = 1 + LAYER_GROUPS
ROW_BYTES = 8 * ROW_WORDS

_ROW = struct.Struct(f"<{ROW_WORDS}Q")
_EMPTY = bytes(ROW_BYTES)


def as_table(rows: bytes) -> Words:
    return np.frombuffer(rows, np.uint64).reshape(-1, ROW_WORDS)


def root_row(salt: int) -> bytes:
    """The row that stands before a context's first block. Another model's blocks do not follow from it."""
    return _ROW.pack(0, salt, *[0] * (LAYER_GROUPS - 1))


def continued(rows: bytes, position: int, later_rows: bytes) -> bytes:
    """`rows`, which end at `position`, followed by what `compute` made from there."""
    return rows[: position // BLOCK_TOKENS * ROW_BYTES] + later_rows


def state_before(rows: bytes) -> int:
    """What the first row says of the state at its start."""
    return int.from_bytes(rows[:8], "little")


def state_after(rows: bytes) -> int:
    """What the last row says of the state at its end."""
    return int(sum(_ROW.unpack(rows[-ROW_BYTES:] or _EMPTY))) & MASK


# A chunk of one layer group has two words a block: the state before it, and that group's KV.
_LAYER_BYTES = 16


def cut(
    rows: bytes, hashes: bytes, first_block: int, layer_group: int = ALL_LAYERS, streamed_s: float = 0.0
) -> KvChunk:
    """Makes a chunk to send. `rows` are those of the blocks from `first_block` on."""
    data = rows if layer_group == ALL_LAYERS else as_table(rows)[:, [0, 1 + layer_group]].tobytes()
    checksum = _checksum(hashes, first_block, layer_group, data)
    return KvChunk(first_block, layer_group, data, checksum, streamed_s=streamed_s)


def blocks_in(layer_group: int, data: bytes) -> int:
    return len(data) // (ROW_BYTES if layer_group == ALL_LAYERS else _LAYER_BYTES)


def share_of_blocks(kv_chunk: KvChunk) -> float:
    """How many blocks' worth of memory it stands for."""
    return blocks_in(kv_chunk.layer_group, kv_chunk.data) / (
        1 if kv_chunk.layer_group == ALL_LAYERS else LAYER_GROUPS
    )


def is_sound(kv_chunk: KvChunk, hashes: bytes) -> bool:
    return (
        ALL_LAYERS <= kv_chunk.layer_group < LAYER_GROUPS
        and len(kv_chunk.data) % (ROW_BYTES if kv_chunk.layer_group == ALL_LAYERS else _LAYER_BYTES) == 0
        and kv_chunk.checksum == _checksum(hashes, kv_chunk.first_block, kv_chunk.layer_group, kv_chunk.data)
    )


def _checksum(hashes: bytes, first_block: int, layer_group: int, data: bytes) -> int:
    named = hashes[: (first_block + blocks_in(layer_group, data)) * HASH_BYTES]
    return crc32(data, crc32(named, first_block * 8 + layer_group + 1))


class KvReceiver:
    """Reassembles the blocks from `first_block` on, from KV chunks that arrive in any order and perhaps twice.

    A block is usable only when every layer of it has arrived and passed its checksum. That covers the blocks'
    hashes as well as the data, and the receiver uses its own hashes, so a chunk of another prefix fails too.
    """

    def __init__(self, hashes: bytes, first_block: int, max_blocks: int) -> None:
        self.first_block = first_block
        self._transfers: list[Copy] = []
        self._earliest_s = 0.0
        self._hashes, self._max_blocks = hashes, max_blocks
        self._kv_chunks: dict[tuple[int, int], KvChunk] = {}
        # A bit for each block, since the chunks of an offer that was repeated may overlap.
        self._arrived = [0] * LAYER_GROUPS
        self.is_by_layer = False

    @property
    def arrived_blocks(self) -> float:
        return sum([blocks.bit_count() for blocks in self._arrived]) / LAYER_GROUPS

    @property
    def lands_s(self) -> float:
        """When the last KV chunk so far will be in memory, unless other transfers join."""
        return max([self._earliest_s, *[transfer.ends_s for transfer in self._transfers]])

    def take(self, kv_chunk: KvChunk, earliest_s: float, transfer: Copy | None = None) -> bool:
        """False if the KV chunk fails its checksum."""
        end_block = kv_chunk.first_block + blocks_in(kv_chunk.layer_group, kv_chunk.data)
        if not (
            self.first_block <= kv_chunk.first_block < end_block <= self._max_blocks and self.passes(kv_chunk)
        ):
            return False
        if (kv_chunk.first_block, kv_chunk.layer_group) not in self._kv_chunks:
            self._kv_chunks[kv_chunk.first_block, kv_chunk.layer_group] = kv_chunk
            for group in range(LAYER_GROUPS):
                if kv_chunk.layer_group in (group, ALL_LAYERS):
                    self._arrived[group] |= (1 << end_block) - (1 << kv_chunk.first_block)
            self._earliest_s = max(self._earliest_s, earliest_s)
            self._transfers += [transfer] if transfer else []
            self.is_by_layer |= kv_chunk.layer_group != ALL_LAYERS or kv_chunk.streamed_s > 0
        return True

    def passes(self, kv_chunk: KvChunk) -> bool:
        return is_sound(kv_chunk, self._hashes)

    def rows_if_complete(self, end_block: int) -> bytes | None:
        if self.first_block + self.arrived_blocks < end_block:
            return None
        rows = self.whole_rows()
        return rows if self.first_block + len(rows) // ROW_BYTES == end_block else None

    def whole_rows(self) -> bytes:
        """The leading blocks that have every layer."""
        in_order, next_block = [], self.first_block
        while kv_chunk := self._kv_chunks.get((next_block, ALL_LAYERS)):
            in_order.append(kv_chunk.data)
            next_block += len(kv_chunk.data) // ROW_BYTES
        if len(in_order) == len(self._kv_chunks):
            return b"".join(in_order)
        table = np.zeros((self._max_blocks + 1, ROW_WORDS), np.uint64)
        landed = np.zeros(table.shape, np.bool_)
        for kv_chunk in self._kv_chunks.values():
            blocks = slice(
                kv_chunk.first_block, kv_chunk.first_block + blocks_in(kv_chunk.layer_group, kv_chunk.data)
            )
            columns = (
                list(range(ROW_WORDS))
                if kv_chunk.layer_group == ALL_LAYERS
                else [0, 1 + kv_chunk.layer_group]
            )
            table[blocks, columns] = np.frombuffer(kv_chunk.data, np.uint64).reshape(-1, len(columns))
            landed[blocks, columns] = True
        whole_blocks = int(landed[self.first_block :].all(axis=1).argmin())
        return table[self.first_block : self.first_block + whole_blocks].tobytes()
