"""Names for prefixes.

A prompt is cut into blocks, and each block's hash covers everything before it, so one comparison tells
whether two prompts agree up to there. The hash is SHA-256 under the cluster's secret: a client that cannot
compute it cannot search for a collision. Hashes are packed end to end in `bytes`, and only whole blocks
have one.
"""

from hashlib import sha256

from lanternfall.native.buckets import HASH_BYTES as HASH_BYTES
from lanternfall.native.mixing import BLOCK_TOKENS as BLOCK_TOKENS
from lanternfall.native.mixing import LAYER_GROUPS as LAYER_GROUPS

TOKEN_BYTES = 4  # Tokens travel as little-endian uint32.
BLOCK_BYTES = BLOCK_TOKENS * TOKEN_BYTES  # Of a block's token ids, not of its cache.


def blocks_for(tokens: int) -> int:
    """How many blocks of memory hold that many tokens."""
    return -(-tokens // BLOCK_TOKENS)


def reusable_blocks(context_tokens: int) -> int:
    """The most that a context can take from a cache. As in real engines, its last token is always computed."""
    return (context_tokens - 1) // BLOCK_TOKENS


class PrefixHasher:
    def __init__(self, secret: bytes) -> None:
        self._key = sha256(b"prefix hashes\0" + secret).digest()

    def root(self, cache_domain: str, cache_salt: str = "", adapter: str = "") -> bytes:
        """Stands before a prompt's first block. Prompts with different roots share nothing."""
        scope = f"{len(cache_domain)}:{cache_domain}{cache_salt}".encode(errors="surrogatepass")
        if adapter:  # No other scope starts with a letter.
            scope = f"adapter{len(adapter)}:{adapter}".encode() + scope
        return sha256(self._key + b"root" + scope).digest()[:HASH_BYTES]

    def chain(self, previous: bytes, tokens: bytes) -> bytes:
        """The hashes of the whole blocks in `tokens`, which follow the root or block named `previous`."""
        key, hashes = self._key, []
        for end in range(BLOCK_BYTES, len(tokens) + 1, BLOCK_BYTES):
            previous = sha256(key + previous + tokens[end - BLOCK_BYTES : end]).digest()[:HASH_BYTES]
            hashes.append(previous)
        return b"".join(hashes)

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
