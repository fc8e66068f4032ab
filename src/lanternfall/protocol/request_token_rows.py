"""Tokens on their way to clients, as a table with one row for each stream.

Peak traffic is 7.5 million tokens a second, so nothing on their path may cost a Python object for each.
Rows have a fixed width: the frames of many pods join into one table, which numpy checks in a few calls.
"""

import struct

import numpy as np
from numpy.typing import NDArray

Rows = NDArray[np.uint32]

SLOT = 0  # With SERIAL, the attempt: `serial << 32 | slot`.
SERIAL = 1
POSITION = 2  # Of the row's first token, within the reply.
COUNT = 3  # How many of the token columns are filled.
END = 4  # Whether the reply ends after them, and why.
TOKENS = 5  # The first token column.
ROW_TOKENS = 11
ROW_WORDS = TOKENS + ROW_TOKENS
ROW_BYTES = 4 * ROW_WORDS

GOES_ON, STOPPED, AT_LENGTH = 0, 1, 2  # The values of END.
FINISH_REASON_OF = {STOPPED: "stop", AT_LENGTH: "length"}

_HEAD = struct.Struct("<QIII")


def unpack_rows(packed: bytes) -> Rows:
    return np.frombuffer(packed, np.uint32).reshape(-1, ROW_WORDS)


def pack_row(attempt: int, position: int, tokens: bytes, end: int) -> bytes:
    head = _HEAD.pack(attempt, position, len(tokens) // 4, end)
    return (head + tokens).ljust(ROW_BYTES, b"\0")


def starts_a_reply(packed: bytes) -> bool:
    return len(packed) == ROW_BYTES and _HEAD.unpack_from(packed)[1] == 0


def attempt_of(packed: bytes, row: int) -> int:
    return int(_HEAD.unpack_from(packed, row * ROW_BYTES)[0])
