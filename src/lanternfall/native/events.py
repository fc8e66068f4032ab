"""Spells, signs and writes the events of streams, some seventy for each request.

Bytes go out only through `Pen.write`, which is a transport's own method. So nothing here knows of sockets,
and closing, TLS and back-pressure are the event loop's business as ever.
"""

from array import array
from collections.abc import Callable
from hashlib import blake2s
from zlib import crc32

import numpy as np
from numpy.typing import NDArray

from lanternfall.native import compiled

HOLE = b"\0"  # JSON never holds one.
KEY_BYTES = 32
_MOST_LEFT_MS = 2**32 - 1


@compiled
class Pen:
    """All that one stream's next event depends on."""

    def __init__(self, position: int, crc: int, deadline_s: float) -> None:
        self.position, self.crc, self.deadline_s = position, crc, deadline_s
        self.written_s = 0.0
        self.key = b""  # Of `KEY_BYTES`.
        self.pattern = b""  # An event with holes: for the end of its id, its text and, if wanted, its ids.
        self.write: Callable[[bytes], None] | None = None  # Only while `write_rows` may use it.

    def event(self, tokens: "array[int]", text: bytes, end: int, now_s: float) -> bytes:
        """Moves on past the tokens. BLAKE2 cannot be extended, so key and mark can share its one block."""
        self.position, self.crc, self.written_s = self.position + len(tokens), crc32(tokens, self.crc), now_s
        left_ms = int(min(max(self.deadline_s - now_s, 0.0) * 1000, _MOST_LEFT_MS))
        mark = b"%x.%x.%x.%d" % (self.position, self.crc, left_ms, end)
        signed = b"%b.%.20b" % (mark, blake2s(self.key + mark).hexdigest().encode())
        first, *rest = self.pattern.split(HOLE, 3)
        fillings = signed, text, b",".join([b"%d" % token for token in tokens])
        return first + b"".join([filling + part for filling, part in zip(fillings, rest, strict=False)])


@compiled
def write_rows(
    pens: dict[int, Pen], rows: NDArray[np.uint32], texts: list[bytes | None], now_s: float
) -> tuple[int, list[int]]:
    """Writes each row of `token_rows` as one HTTP chunk, with the pen in its slot.

    Returns how many tokens the rows hold, and the indexes of those left unwritten: last rows, rows whose pen
    may not write, and rows with a token that has no text of its own.
    """
    total, left = 0, []
    for index, (slot, _, _, count, end, *columns) in enumerate(rows.tolist()):
        tokens, pen = array("I", columns[:count]), pens.get(slot)
        total += len(tokens)
        spelled = [text for token in tokens if token < len(texts) and (text := texts[token]) is not None]
        if end or pen is None or pen.write is None or len(spelled) < len(tokens):
            left.append(index)
            continue
        event = pen.event(tokens, b"".join(spelled), end, now_s)
        pen.write(b"%x\r\n%b\r\n" % (len(event), event))
    return total, left
