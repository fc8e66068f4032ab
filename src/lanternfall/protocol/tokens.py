"""Tokens as they travel: packed, in hashed blocks, and in the rows of a table.

Output tokens travel as a table with one row for each stream. Peak traffic is 7.5 million tokens a second, so
nothing on their path may cost a Python object for each. Rows have a fixed width, so that the frames of many pods
join into one table, which is checked in a few calls.
"""

import struct
from hashlib import sha256
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from lanternfall.config.cost_model import Profile
from lanternfall.native.buckets import HASH_BYTES as HASH_BYTES
from lanternfall.native.chaining import chain_hashes
from lanternfall.native.mixing import BLOCK_TOKENS as BLOCK_TOKENS
from lanternfall.native.mixing import LAYER_GROUPS as LAYER_GROUPS
from lanternfall.native.narrowing import narrow, widen
from lanternfall.protocol.residency import Residency

TOKEN_BYTES = 4  # Tokens travel as little-endian uint32.
BLOCK_BYTES = BLOCK_TOKENS * TOKEN_BYTES  # Of a block's token ids, not of its KV cache.


def blocks_for(tokens: int) -> int:
    """How many blocks of memory hold that many tokens."""
    return -(-tokens // BLOCK_TOKENS)


def memory_blocks(profile: Profile) -> int:
    """How many blocks a pod's GPU memory holds."""
    return profile.memory_bytes // (profile.kv_bytes_per_token * BLOCK_TOKENS)


def reusable_blocks(context_tokens: int) -> int:
    """The most that a context can take from a prefix cache. As in vLLM, its last token is always computed."""
    return (context_tokens - 1) // BLOCK_TOKENS


class PrefixHasher:
    """Computes the block hashes that identify prefixes.

    A prompt is cut into blocks, and each block's hash covers everything before it, so one comparison tells
    whether two prompts agree up to there. The hash is SHA-256 under the cluster's secret: a client that cannot
    compute it cannot search for a collision. Hashes are packed end to end in `bytes`, and only whole blocks
    have one.
    """

    def __init__(self, secret: bytes) -> None:
        self._key = sha256(b"prefix hashes\0" + secret).digest()

    def root(
        self,
        cache_domain: str,
        cache_salt: str = "",
        adapter: str = "",
        model_salt: int = 0,
        residency: Residency | None = None,
    ) -> bytes:
        """Stands before a prompt's first block. Prompts with different roots share nothing."""
        scope = f"{len(cache_domain)}:{cache_domain}{cache_salt}".encode(errors="surrogatepass")
        if adapter:  # The scope so far starts with a digit.
            scope = f"adapter{len(adapter)}:{adapter}".encode() + scope
        if model_salt:
            scope = b"model%d:%b" % (model_salt, scope)
        if residency:
            scope = b"regions %b:%b" % (",".join(residency.regions).encode(), scope)
        return sha256(self._key + b"root" + scope).digest()[:HASH_BYTES]

    def chain(self, previous: bytes, tokens: bytes) -> bytes:
        """The hashes of the whole blocks in `tokens`, which follow the root or block named `previous`."""
        return chain_hashes(self._key, previous, tokens, BLOCK_BYTES, HASH_BYTES)

    def extend(self, root: bytes, hashes: bytes, tokens: bytes) -> bytes:
        """The hashes of all of `tokens`, given `hashes` for some prefix of them (or none)."""
        hashed_bytes = len(hashes) // HASH_BYTES * BLOCK_BYTES
        return hashes + self.chain(hashes[-HASH_BYTES:] or root, tokens[hashed_bytes:])


def shared_blocks(one: bytes, other: bytes) -> int:
    """How many leading hashes agree. A hash covers all before it, so bisection finds the first that differs."""
    low, high = 0, min(len(one), len(other)) // HASH_BYTES
    while low < high:
        middle = (low + high) // 2
        at = middle * HASH_BYTES
        if one[at : at + HASH_BYTES] == other[at : at + HASH_BYTES]:
            low = middle + 1
        else:
            high = middle
    return low


def grown(array: NDArray[np.generic], length: int) -> NDArray:  # type: ignore[type-arg]
    """A copy with zeros added at the end."""
    longer = np.zeros((length, *array.shape[1:]), array.dtype)
    longer[: len(array)] = array
    return longer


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
_ROW: np.dtype[Any] = np.dtype((np.uint32, ROW_WORDS))


def unpack_rows(packed: bytes) -> Rows:
    return np.frombuffer(packed, _ROW)


def pack_row(attempt: int, position: int, tokens: bytes, end: int) -> bytes:
    head = _HEAD.pack(attempt, position, len(tokens) // 4, end)
    return (head + tokens).ljust(ROW_BYTES, b"\0")


def starts_a_reply(packed: bytes) -> bool:
    return len(packed) == ROW_BYTES and _HEAD.unpack_from(packed)[1] == 0


def attempt_of(packed: bytes, row: int) -> int:
    return int(_HEAD.unpack_from(packed, row * ROW_BYTES)[0])


class Prompt(Protocol):
    """Packed tokens in some smaller form. `len` is that of its `bytes`."""

    def __len__(self) -> int: ...

    def __bytes__(self) -> bytes: ...


class PackedPrompt:
    """A `Prompt` that only a failover will read again, in about half the memory."""

    __slots__ = ("_narrowed", "_size_bytes", "_width")

    def __init__(self, tokens: bytes) -> None:
        self._size_bytes = len(tokens)
        self._width, self._narrowed = narrow(tokens)

    def __len__(self) -> int:
        return self._size_bytes

    def __bytes__(self) -> bytes:
        return widen(self._narrowed, self._width, self._size_bytes // TOKEN_BYTES)
