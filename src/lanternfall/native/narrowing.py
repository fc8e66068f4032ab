"""Token ids in no more bits than the largest needs: 17 for most vocabularies, rather than 32."""

import numpy as np

from lanternfall.native import compiled


@compiled
def narrow(tokens: bytes) -> tuple[int, bytes]:
    """The width in bits, and the ids end to end, least significant bit first."""
    ids = np.frombuffer(tokens, np.uint32, len(tokens) // 4)
    width = int(ids.max(initial=0)).bit_length()
    bits = np.unpackbits(ids.view(np.uint8), bitorder="little").reshape(-1, 32)
    return width, np.packbits(bits[:, :width], bitorder="little").tobytes()


def widen(narrowed: bytes, width: int, count: int) -> bytes:
    """A lost pod makes a scheduler do this for many prompts at once, so it goes by words and not by bits."""
    padded = narrowed + bytes(8)
    words = np.ndarray(len(narrowed) + 1, np.uint64, padded, strides=(1,))  # One begins at every byte.
    starts = np.arange(count, dtype=np.uint64) * np.uint64(width)
    ids = words[starts >> np.uint64(3)] >> (starts & np.uint64(7)) & np.uint64(2**width - 1)
    return bytes(ids.astype(np.uint32))
