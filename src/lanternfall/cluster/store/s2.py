"""Reads a block in S2, the extension of Snappy in which NATS compresses a large entry of a Raft log."""

from io import BytesIO

_LITERAL, _NEAR_COPY, _COPY = range(3)
_MAX_BYTES = 16 * 2**20
_LONG_REPEATS = {5: 4, 6: 2**8, 7: 2**16}  # By length code: what is added to the bytes that follow.


def decompress(block: memoryview) -> bytes:
    """Raises `ValueError` if it is damaged."""
    source, output, size_bytes, offset = BytesIO(block), bytearray(), 0, 0

    def number(length: int) -> int:
        if len(digits := source.read(length)) < length:
            raise ValueError("it is cut short")
        return int.from_bytes(digits, "little")

    for shift in range(0, 35, 7):
        size_bytes |= ((digit := number(1)) & 0x7F) << shift
        if digit < 0x80:
            break
    while len(output) < min(size_bytes, _MAX_BYTES):
        code, kind = divmod(number(1), 4)
        if kind == _LITERAL:
            output += source.read(1 + (code if code < 60 else number(code - 59)))
            continue
        if kind != _NEAR_COPY:
            offset, length = number(2 if kind == _COPY else 4), code + 1
        elif near := code // 8 * 256 + number(1):
            offset, length = near, code % 8 + 4
        else:  # From the same offset again.
            length = 4 + (number(code - 4) + _LONG_REPEATS[code] if code in _LONG_REPEATS else code)
        if not 0 < offset <= len(output):
            raise ValueError("it copies from before its start")
        start = len(output) - offset
        output += (output[start : start + length] * (length // offset + 1))[:length]
    if len(output) != size_bytes:
        raise ValueError("it has the wrong size")
    return bytes(output)
