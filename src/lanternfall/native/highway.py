"""HighwayHash, with which NATS checks each record in its files. All arithmetic is modulo 2**64."""

import struct
from operator import itemgetter

from lanternfall.native import compiled

_MASK, _HALF = 2**64 - 1, 2**32 - 1
_FIRST_FACTORS = 0xDBE6D5D5FE4CCE2F, 0xA4093822299F31D0, 0x13198A2E03707344, 0x243F6A8885A308D3
_SECOND_FACTORS = 0x3BD39E10CB0EF593, 0xC0ACF169B5F18A8C, 0xBE5466CF34E90C6C, 0x452821E638D01377
_PACKET = struct.Struct("<4Q")
_ZIPPER = 3, 12, 2, 5, 14, 1, 15, 0, 11, 4, 10, 13, 9, 6, 8, 7  # How the bytes of two words are shuffled.
_shuffle = itemgetter(*_ZIPPER, *(16 + place for place in _ZIPPER))


@compiled
def highway_hash(key: bytes, content: bytes) -> int:
    """The key has 32 bytes."""
    words, first, second = _PACKET.unpack(key), list(_FIRST_FACTORS), list(_SECOND_FACTORS)
    left = [factor ^ word for factor, word in zip(first, words, strict=True)]
    right = [factor ^ _swap_halves(word) for factor, word in zip(second, words, strict=True)]

    def absorb(packet: tuple[int, ...]) -> None:
        for n, word in enumerate(packet):
            right[n] = right[n] + first[n] + word & _MASK
            first[n] ^= (right[n] & _HALF) * (left[n] >> 32)
            left[n] = left[n] + second[n] & _MASK
            second[n] ^= (left[n] & _HALF) * (right[n] >> 32)
        for target, source in (left, right), (right, left):
            for n, word in enumerate(_PACKET.unpack(bytes(_shuffle(_PACKET.pack(*source))))):
                target[n] = target[n] + word & _MASK

    count = len(content) % _PACKET.size
    for packet in _PACKET.iter_unpack(content[: len(content) - count]):
        absorb(packet)
    if count:
        left[:] = [word + (count << 32) + count & _MASK for word in left]
        right[:] = [_rotate(word >> 32, count) << 32 | _rotate(word & _HALF, count) for word in right]
        absorb(_PACKET.unpack(_padded(content[-count:])))
    for _ in range(4):
        absorb(tuple(map(_swap_halves, left[2:] + left[:2])))
    return int(left[0] + right[0] + first[0] + second[0]) & _MASK


def _swap_halves(word: int) -> int:
    return (word >> 32 | word << 32) & _MASK


def _rotate(half: int, bits: int) -> int:
    return (half << bits | half >> 32 - bits) & _HALF


def _padded(tail: bytes) -> bytes:
    whole, odd = tail[: len(tail) & ~3], tail[len(tail) & ~3 :]
    if len(tail) >= 16:
        return whole.ljust(28, b"\0") + tail[-4:]
    picked = bytes([odd[0], odd[len(odd) // 2], odd[-1]]) if odd else b""
    return (whole.ljust(16, b"\0") + picked).ljust(32, b"\0")
