"""Cuts a byte stream into frames: four bytes of length, then that many of msgpack.

A length with its top bit set announces padding instead, which is skipped as it arrives and never held.
"""

import struct
from collections.abc import Iterator

MAX_FRAME_BYTES = 16 * 2**20

_HEADER = struct.Struct("<I")
_HEADER_BYTES = _HEADER.size
_PADDING_BIT = 1 << 31


class ProtocolError(Exception):
    """The peer broke the rules, so its connection is dropped."""


def frame(body: bytes) -> bytes:
    return _HEADER.pack(len(body)) + body


def padded(framed: bytes, size_bytes: int) -> bytes:
    """Padding goes first, so that the message arrives only when all that it stands for has."""
    padding_bytes = size_bytes - len(framed) - _HEADER_BYTES
    if padding_bytes < 0:
        return framed
    return b"".join((_HEADER.pack(_PADDING_BIT | padding_bytes), bytes(padding_bytes), framed))


class FrameReader:
    def __init__(self, max_frame_bytes: int = MAX_FRAME_BYTES) -> None:
        self.max_frame_bytes = max_frame_bytes  # May be changed between any two frames.
        self._partial = bytearray()
        self._needed_bytes = 0  # How long `_partial` must grow before it is worth another look.
        self._skip_bytes = 0

    def feed(self, data: bytes) -> Iterator[memoryview]:
        """Each body that is now whole. Unless a frame spans reads, nothing is copied."""
        if self._partial:
            self._partial += data
            if len(self._partial) < self._needed_bytes:
                return
            data = bytes(self._partial)
            self._partial.clear()
        view, end, at = memoryview(data), len(data), self._skip_bytes
        unpack = _HEADER.unpack_from
        self._needed_bytes = _HEADER_BYTES
        while end - at >= _HEADER_BYTES:
            (size,) = unpack(data, at)
            start = at + _HEADER_BYTES
            if size > self.max_frame_bytes:
                if size < _PADDING_BIT:
                    raise ProtocolError(f"a frame of {size} bytes is over the limit")
                at = start + size - _PADDING_BIT
            elif start + size <= end:
                at = start + size
                yield view[start:at]
            else:
                self._needed_bytes = _HEADER_BYTES + size
                break
        self._skip_bytes = max(at - end, 0)
        if at < end:
            self._partial += view[at:]
