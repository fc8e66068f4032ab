"""The pod's side of the *shelf*: a folder in shared memory, through which an engine's KV cache crosses a link.

Each transfer has a file at either end. The sending engine appends records to one as it computes each layer, and
the pod sends those bytes as the gate allows. The last record is the pod's own `Export`, and follows only if every
request that made the others has passed its checks. The receiving pod verifies each record as it arrives, and names
its file to its engine only once all have come. So no engine waits for a link, and a fault leaves nothing cached.

A record starts with its size and a CRC-32 of the rest. What follows is the plugin's business.
"""

import asyncio
import fcntl
import os
import re
import struct
import threading
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from math import inf
from pathlib import Path
from typing import Annotated

import msgspec
from isal.isal_zlib import crc32
from msgspec import Meta, Struct
from msgspec.structs import replace

from lanternfall.engine.interface import ByteSource
from lanternfall.engine.remote.errors import EngineFailed
from lanternfall.engine.remote.leases import Export

FIELD = "lanternfall_shelf"  # Of `kv_transfer_params`.
_HEADER = struct.Struct("<II")
_EXPORT_MARK = b"\xff\xff\xff\xff"  # In place of a block's number.
_EXPORT_BYTES = 512  # For its record, beyond the tokens in it.
_SIZED_NAME = re.compile(r"0000([0-9a-f]{12})[0-9a-f]{16}\.kv")
_POLL_S = 0.004
_STALL_S = 4.0  # An engine that has answered may still be writing.

Positive = Annotated[int, Meta(gt=0)]


class ShelfSpec(Struct, frozen=True):
    """As the engine describes it."""

    folder: str
    capacity_bytes: Positive
    layout: str  # Engines can exchange blocks only if this is the same.
    block_tokens: Positive
    layers: Positive
    record_bytes: Positive  # For one layer of one block.


class ShelfFile:
    """One end of a transfer. It is locked while it is open, which tells it from one that a dead pod left.

    Its name begins with the size that it will grow to, so that all the pods which share its folder can count it.
    """

    def __init__(self, spec: ShelfSpec, domain: bytes, tokens: range, omitted_bytes: int) -> None:
        """It is for the whole blocks that end among those tokens. `omitted_bytes` is as in `Export`."""
        blocks = max(tokens.stop // spec.block_tokens - tokens.start // spec.block_tokens, 0)
        self._pages_bytes = blocks * spec.layers * spec.record_bytes
        self._export_bytes = _EXPORT_BYTES + omitted_bytes
        self.size_bytes = self._pages_bytes + self._export_bytes
        self._spec, self._domain = spec, domain.hex()
        self._path = Path(spec.folder, f"{self.size_bytes:016x}{os.urandom(8).hex()}.kv")
        self._file = open(self._path, "x+b", 0, opener=lambda path, flags: os.open(path, flags, 0o600))  # noqa: SIM115
        fcntl.flock(self._file, fcntl.LOCK_EX)
        self.is_closed = False

    def close(self) -> None:
        if not self.is_closed:
            self.is_closed = True
            self._path.unlink(missing_ok=True)
            threading.Thread(target=self._file.close).start()  # To free a gigabyte takes 0.15 s.

    def _order(self, action: str, **more: int) -> bytes:
        return msgspec.json.encode({FIELD: {action: self._path.name, "domain": self._domain, **more}})


class OutgoingFile(ShelfFile, ByteSource):
    def __init__(self, spec: ShelfSpec, domain: bytes, tokens: range, omitted_bytes: int) -> None:
        super().__init__(spec, domain, tokens, omitted_bytes)
        self._next_token = tokens.start
        # The receiver computes a partly filled last block, so the sender need not. One token makes a hit whole.
        self.needed_tokens = tokens.stop - tokens.stop % spec.block_tokens + 1
        self._export = b""

    @asynccontextmanager
    async def saving(self, end_token: int, *, is_layered: bool) -> AsyncIterator[bytes]:
        """Yields `kv_transfer_params` for a request on that many tokens. Layers may leave as they are made."""

        async def follow() -> None:
            while is_layered and not self.is_closed:
                self.on_ready(self._written_bytes())
                await asyncio.sleep(_POLL_S)

        following = asyncio.create_task(follow())
        try:
            yield self._order("save", first_token=self._next_token)
            self._next_token = max(self._next_token, end_token)
        finally:
            following.cancel()

    def _written_bytes(self) -> int:
        return min(os.fstat(self._file.fileno()).st_size, self._pages_bytes)

    async def finish(self, export: Export) -> None:
        """Call once the last request has been answered."""
        written_bytes, grew_s = -1, 0.0
        while (size_bytes := self._written_bytes()) < self._pages_bytes:
            if size_bytes > written_bytes:
                written_bytes, grew_s = size_bytes, time.monotonic()
                self.on_ready(size_bytes)
            elif time.monotonic() > grew_s + _STALL_S:
                raise EngineFailed("it did not put a prompt's KV cache on its shelf")
            await asyncio.sleep(_POLL_S)
        encoded = msgspec.msgpack.encode(export)
        body = (_EXPORT_MARK + len(encoded).to_bytes(4) + encoded).ljust(self._export_bytes - _HEADER.size)
        self._export = _HEADER.pack(self._export_bytes, crc32(body)) + body
        self.on_ready(self.size_bytes)

    def read(self, start: int, end: int) -> bytes:
        pages = os.pread(self._file.fileno(), max(min(end, self._pages_bytes) - start, 0), start)
        return pages + self._export[max(start - self._pages_bytes, 0) : max(end - self._pages_bytes, 0)]


class IncomingFile(ShelfFile):
    def __init__(self, spec: ShelfSpec, domain: bytes, tokens: range, omitted_bytes: int) -> None:
        super().__init__(spec, domain, tokens, omitted_bytes)
        self._early: dict[int, bytes] = {}  # By where they start. Several connections can reorder them.
        self._unchecked, self._next_byte = bytearray(), 0

    def add(self, start: int, data: bytes) -> Export | None:
        """Returns the export once all has come. Raises `ValueError` if any of it is spoiled."""
        if start + len(data) > self.size_bytes:
            raise ValueError("it is larger than its prompt's")
        if start >= self._next_byte:
            self._early[start] = data
        while data := self._early.pop(self._next_byte, b""):
            self._unchecked += data
            self._next_byte += len(data)
        checked_bytes, export = self._check(memoryview(self._unchecked))
        self._unchecked = self._unchecked[checked_bytes:]
        return export

    def _check(self, data: memoryview) -> tuple[int, Export | None]:
        """Writes the whole records at the start of that, and returns how far they reach."""
        at, export = 0, None
        while not export and at + _HEADER.size <= len(data):
            size_bytes, checksum = _HEADER.unpack_from(data, at)
            if size_bytes not in (self._spec.record_bytes, self._export_bytes):
                raise ValueError("a record has the wrong size")
            if at + size_bytes > len(data):
                break
            if crc32(body := data[at + _HEADER.size : at + size_bytes]) != checksum:
                raise ValueError("a record fails its checksum")
            if body[:4] == _EXPORT_MARK:
                export = msgspec.msgpack.decode(body[8 : 8 + int.from_bytes(body[4:8])], type=Export)
            else:
                at += size_bytes
        if self._file.write(data[:at]) != at:
            raise ValueError("the shelf's file system is full")
        if not export:
            return at, None
        # This pod keeps the file for as long as it likes. With no whole block, there is nothing to fetch.
        lease_s = inf if export.end_tokens >= self._spec.block_tokens else 0.0
        return len(data), replace(export, transfer_params=self._order("load"), lease_s=lease_s)


def is_overbooked(spec: ShelfSpec) -> bool:
    """Counts every pod's files in the folder. Each makes its file first, so two cannot both take the last room."""

    def booked_bytes() -> int:
        return sum([int(name[1], 16) for name in map(_SIZED_NAME.fullmatch, os.listdir(spec.folder)) if name])

    if booked_bytes() <= spec.capacity_bytes:
        return False
    sweep(spec)
    return booked_bytes() > spec.capacity_bytes


def sweep(spec: ShelfSpec) -> None:
    """Removes the files of pods that have died."""
    for path in Path(spec.folder).glob("?" * 32 + ".kv"):
        with suppress(OSError), path.open("rb") as file:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            path.unlink()
