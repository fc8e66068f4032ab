"""The format of a file on the shelf: a run of records in any order, each with one layer of one block.

Only whole blocks are saved, since the rest of a partly filled one may hold another tenant's KV cache.

A record's *stamp* is a hash of the cache's layout, the tenant's domain and every token up to the block's end. The
engine that loads it checks that. Its checksum is for the pod that receives it, which checks it as it arrives.
"""

import os
import struct
import zlib
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property
from hashlib import sha256
from itertools import pairwise
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from lanternfall_vllm.shelf.orders import Order

_STAMP_BYTES, _TOKEN_BYTES = 16, 4
_TWO_NUMBERS = struct.Struct("<II")

Pages = NDArray[np.uint8]  # A row for each block.


@dataclass(frozen=True)
class Layout:
    digest: str  # Of all that decides what a page's bytes mean.
    layers: int
    block_tokens: int
    page_bytes: int

    @cached_property
    def record(self) -> np.dtype[Any]:
        numbers = [(name, "<u4") for name in ("size_bytes", "checksum", "block", "layer")]
        return np.dtype([*numbers, ("stamp", "u1", _STAMP_BYTES), ("page", "u1", self.page_bytes)])


class BlockRun:
    """Some consecutive blocks of an order's prompt, and their file."""

    def __init__(self, layout: Layout, folder: Path, order: Order, blocks: range) -> None:
        self._layout, self._path, self._order, self._blocks = layout, folder / order.file_name, order, blocks

    @cached_property
    def _stamps(self) -> NDArray[np.uint8]:
        size, stamps = self._layout.block_tokens * _TOKEN_BYTES, []
        digest = sha256(sha256(self._layout.digest.encode() + self._order.owner).digest())
        for block in range(self._blocks.stop):
            digest.update(self._order.tokens[block * size : (block + 1) * size])
            stamps.append(digest.digest()[:_STAMP_BYTES])
        return np.frombuffer(b"".join(stamps[self._blocks.start :]), np.uint8).reshape(-1, _STAMP_BYTES)

    def append(self, layer: int, pages: Pages) -> None:
        """Never makes the file, so nothing is left behind once its pod has given it up."""
        parts: list[bytes | memoryview] = []
        for block, stamp, page in zip(self._blocks, self._stamps, pages, strict=True):
            label = _TWO_NUMBERS.pack(block, layer) + stamp.tobytes()
            checksum = zlib.crc32(page.data, zlib.crc32(label))
            parts += [_TWO_NUMBERS.pack(self._layout.record.itemsize, checksum) + label, page.data]
        with open(os.open(self._path, os.O_WRONLY | os.O_APPEND), "wb") as file:
            file.writelines(parts)

    def read(self, layer: int) -> Iterator[tuple[slice, Pages]]:
        """Yields runs of pages where they lie, each with its place among the blocks.

        Raises `ValueError` first, unless each block is there once, with the right stamp.
        """
        records, blocks, layers = self._mapped
        found = np.flatnonzero(
            (layers == layer) & (blocks >= self._blocks.start) & (blocks < self._blocks.stop)
        )
        found = found[np.argsort(blocks[found])]
        if not np.array_equal(records["stamp"][found], self._stamps):
            raise ValueError("blocks are missing, or are of another prompt, tenant or layout")
        for first, end in pairwise([0, *(np.flatnonzero(np.diff(found) != 1) + 1), len(found)]):
            yield slice(first, end), records["page"][found[first] : found[end - 1] + 1]

    @cached_property
    def _mapped(self) -> tuple[NDArray[Any], NDArray[np.uint32], NDArray[np.uint32]]:
        records = np.asarray(np.memmap(self._path, self._layout.record, "c"))
        return records, records["block"].copy(), records["layer"].copy()
