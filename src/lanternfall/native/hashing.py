"""The chain of SHA-256 hashes that names a prompt's blocks. See `model.blocks`."""

from hashlib import sha256

from lanternfall.native import compiled

BLOCK_TOKENS = 128
HASH_BYTES = 8
_BLOCK_BYTES = 4 * BLOCK_TOKENS


@compiled
def chain(key: bytes, previous: bytes, tokens: bytes) -> bytes:
    """The hashes of the whole blocks in `tokens`, which follow the hash `previous`."""
    hashes = []
    for end in range(_BLOCK_BYTES, len(tokens) + 1, _BLOCK_BYTES):
        previous = sha256(key + previous + tokens[end - _BLOCK_BYTES : end]).digest()[:HASH_BYTES]
        hashes.append(previous)
    return b"".join(hashes)
