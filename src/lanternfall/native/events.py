"""Encodes, signs and writes server-sent events, of which a request has about seventy.

Bytes go out only through `SseEncoder.transport`. So nothing here knows of sockets,
and closing, TLS and back-pressure are the event loop's business as ever.

An event id covers the tokens delivered so far with a digest: a polynomial in a secret key, as in Poly1305. It can
be continued from any event, and does not depend on how the tokens were grouped. Other tokens of the same count have
the same digest with a chance below 2^-44, but only while the key stays secret, and one digest would give it away.
So the id carries the digest encrypted, with a pad that is derived from its MAC (the SIV construction, RFC 5297).
"""

from array import array
from asyncio import WriteTransport
from hashlib import blake2s
from hmac import compare_digest
from typing import Any

import numpy as np
from numpy.typing import NDArray

from lanternfall.native import compiled

HOLE = b"\0"  # JSON never holds one.
NUMBER = b"\1"  # After a pattern's last hole, it stands for the event's number.
KEY_BYTES = 32
_MAX_LEFT_MS = 2**32 - 1
_MAC_BYTES, _DIGEST_BYTES = 10, 8
_PRIME = 2**61 - 1


@compiled
def digest_of(tokens: bytes, key: int, digest: int = 0, /) -> int:
    """The digest of packed tokens, continuing from that of the tokens before them."""
    for token in memoryview(tokens).cast("I"):
        digest = (digest + token) * key % _PRIME
    return digest % _PRIME


def seal(key: bytes, mark: bytes, digest: int) -> bytes:
    """The MAC of a mark and a digest, and then that digest encrypted. A prefix is a sound key for BLAKE2."""
    mac = blake2s(key + mark + digest.to_bytes(_DIGEST_BYTES, "little")).digest()[:_MAC_BYTES]
    return mac + (digest ^ _pad(key, mac)).to_bytes(_DIGEST_BYTES, "little")


def unseal(key: bytes, mark: bytes, sealed: bytes) -> int | None:
    """The digest, or `None` unless `seal` made this from that key and mark."""
    digest = int.from_bytes(sealed[_MAC_BYTES:], "little") ^ _pad(key, sealed[:_MAC_BYTES])
    return digest if compare_digest(seal(key, mark, digest), sealed) else None


def _pad(key: bytes, mac: bytes) -> int:
    return int.from_bytes(blake2s(key + mac).digest()[:_DIGEST_BYTES], "little")


@compiled
class SseEncoder:
    """All that one stream's next event depends on."""

    def __init__(self, position: int, digest: int, digest_key: int, deadline_s: float) -> None:
        self.position, self.digest, self.deadline_s = position, digest, deadline_s
        self._digest_key = digest_key
        self.written_s = 0.0
        # Its stream needs a look once it has been silent for that long, and by that time in any case.
        self.quiet_s = 0.0
        self.check_s = 0.0
        self.number = 0  # Of the next event whose pattern has a `NUMBER`.
        self.key = b""  # Of `KEY_BYTES`, or empty if events have no id and so no hole for one.
        self.pattern = b""  # An event with holes: for the end of its id, its text and, if wanted, its ids.
        self.transport: WriteTransport | None = None  # Only while `write_rows` may use it.
        self.texts: list[bytes | None] = []  # By token, as JSON spells it.
        self.uncounted_tokens = 0  # `write_rows` adds those of every row, written or not.

    def event(self, tokens: "array[int]", text: bytes, end: int, now_s: float) -> bytes:
        """The event for these tokens. The stream's position and digest advance past them."""
        self.position, self.written_s = self.position + len(tokens), now_s
        self.digest = digest_of(tokens.tobytes(), self._digest_key, self.digest)
        left_ms = int(min(max(self.deadline_s - now_s, 0.0) * 1000, _MAX_LEFT_MS))
        mark = b"%x.%x.%d" % (self.position, left_ms, end)
        signed = [b"%b.%b" % (mark, seal(self.key, mark, self.digest).hex().encode())] if self.key else []
        fillings = *signed, text, b",".join([b"%d" % token for token in tokens])
        parts = self.pattern.split(HOLE, len(fillings))
        if NUMBER in parts[-1]:
            parts[-1] = parts[-1].replace(NUMBER, b"%d" % self.number, 1)
            self.number += 1
        first, *rest = parts
        return first + b"".join([filling + part for filling, part in zip(fillings, rest, strict=False)])


@compiled
def write_rows(
    sse_encoders: dict[int, SseEncoder], rows: NDArray[np.uint32], now_s: float
) -> list[tuple[int, list[int], int]]:
    """Writes each token row as one HTTP chunk, with the SSE encoder in its slot.

    Returns the slot, tokens and end of each that is left unwritten: last rows, rows with no open transport, and
    rows with a token that has no text of its own. A closing transport would drop tokens that are then billed.
    """
    left = []
    for slot, _, _, count, end, *columns in rows.tolist():
        if (sse_encoder := sse_encoders.get(slot)) is None:
            continue
        tokens, texts = columns[:count], sse_encoder.texts
        sse_encoder.uncounted_tokens += len(tokens)
        spelled = [text for token in tokens if token < len(texts) and (text := texts[token]) is not None]
        transport = sse_encoder.transport
        if end or transport is None or transport.is_closing() or len(spelled) < len(tokens):
            left.append((slot, tokens, end))
            continue
        event = sse_encoder.event(array("I", tokens), b"".join(spelled), end, now_s)
        transport.write(b"%x\r\n%b\r\n" % (len(event), event))
    return left


@compiled
def due_for_check(sse_encoders: dict[SseEncoder, Any], now_s: float) -> list[SseEncoder]:
    return [each for each in sse_encoders if now_s > min(each.written_s + each.quiet_s, each.check_s)]
