"""Hashes a prompt's blocks in a chain. A call to `hashlib` costs twice as much as hashing one block does."""

from hashlib import sha256

from lanternfall.native import compiled


@compiled
def chain_hashes(key: bytes, previous: bytes, tokens: bytes, block_bytes: int, hash_bytes: int, /) -> bytes:
    """Returns the start of SHA-256(key, previous hash, block) for each whole block, end to end."""
    hashes = []
    for end in range(block_bytes, len(tokens) + 1, block_bytes):
        previous = sha256(key + previous + tokens[end - block_bytes : end]).digest()[:hash_bytes]
        hashes.append(previous)
    return b"".join(hashes)
