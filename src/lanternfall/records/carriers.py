"""Moves a call's one bill to the try that should have had it, if that try is heard of only after another's verdict.

The bill belongs to the first try to complete, or else to the one that was written most tokens. A verdict cannot
wait for a try that has not begun, or for a region that is cut off. So a settler remembers the *carrier* of each
bill that another try may yet outdo, and corrects both tries once one does (see `corrections`).
"""

from collections import deque
from typing import Self

import msgspec
from msgspec import Struct

from lanternfall.records.corrections import NO_BILL, Amounts, Rebill
from lanternfall.records.facts import body_of, pack
from lanternfall.records.marks import FOREVER_MS
from lanternfall.records.verdicts import Verdict

IN_A_CHUNK = 256


class Carrier(Struct, frozen=True, array_like=True, gc=False):
    """The best try of a call so far. It is stored, so add fields at the end, with defaults."""

    key: bytes  # Of its call.
    request_id: str
    arrived_ms: int
    model: str
    prompt_tokens: int
    cached_tokens: int | None
    completion_tokens: int
    completed_ms: int  # `FOREVER_MS` if it is unfinished.
    is_billed: bool  # If not, the verdict that bills its call has yet to be read.
    is_in_doubt: bool = False
    is_free: bool = False  # It was withdrawn, and none of it was sent.
    turns: int = 0  # How many times it has been corrected.
    steps: int = 0  # Of the last `Truth` about it.

    @classmethod
    def of(cls, key: bytes, verdict: Verdict, completed_ms: int) -> Self:
        named = key, verdict.id, verdict.arrived_ms, verdict.model
        tokens = verdict.prompt_tokens, verdict.cached_tokens, verdict.completion_tokens
        return cls(*named, *tokens, completed_ms, not verdict.is_waived, verdict.is_in_doubt)

    @property
    def tokens(self) -> int:
        return self.prompt_tokens + self.completion_tokens

    def outdoes(self, other: "Carrier") -> bool:
        if self.completed_ms == other.completed_ms == FOREVER_MS:
            return self._length > other._length
        return self._place < other._place

    @property
    def _length(self) -> tuple[bool, int, bool]:
        return not self.is_free, self.completion_tokens, self.is_billed

    @property
    def may_be_withdrawn(self) -> bool:
        return self.is_in_doubt and self.completed_ms < FOREVER_MS

    @property
    def _place(self) -> tuple[bool, bool, int]:
        """A waived completion that is in doubt may never have been sent, so it takes no other completion's bill."""
        return self.completed_ms == FOREVER_MS, self.is_in_doubt and not self.is_billed, self.completed_ms

    @property
    def amounts(self) -> Amounts:
        if self.is_free or not self.is_billed:
            return NO_BILL
        is_unknown = int(self.cached_tokens is None)
        tokens = self.prompt_tokens, self.cached_tokens or 0, self.completion_tokens
        return 1, *tokens, int(self.is_in_doubt), is_unknown, is_unknown * self.prompt_tokens

    def rebill(self, tenant: str, to: "Carrier", listed_ms: int) -> Rebill:
        named = self.request_id, self.turns, self.arrived_ms, tenant, self.model
        return Rebill(*named, self.amounts, to.amounts, listed_ms)


class Head(Struct, frozen=True, tag=1):
    """A copy of what a checkpoint says of the carriers, which release 0.4.0 drops. Its tag is its version."""

    through: int = 0
    chunks: tuple[int, int] = (0, 0)
    tail: bytes = b""


_decode = msgspec.msgpack.Decoder(Carrier).decode
_decode_chunk = msgspec.msgpack.Decoder(list[Carrier]).decode


class Carriers:
    """The latest of them, in chunks like those of `Calls`."""

    def __init__(self, first_chunk: int, max_chunks: int) -> None:
        self.first_chunk = first_chunk
        self.chunks: deque[bytes] = deque()
        self._max_chunks = max_chunks
        self._tail: list[bytes] = []
        self._packed: dict[bytes, bytes] = {}  # By key.

    @property
    def end_chunk(self) -> int:
        return self.first_chunk + len(self.chunks)

    @property
    def tail(self) -> bytes:
        return body_of(self._tail)

    def get(self, key: bytes) -> Carrier | None:
        return _decode(packed) if (packed := self._packed.get(key)) else None

    def put(self, carrier: Carrier) -> None:
        self._packed[carrier.key] = packed = pack(carrier)
        self._tail.append(packed)
        if len(self._tail) == IN_A_CHUNK:
            self.chunks.append(self.tail)
            self._tail.clear()
        if len(self.chunks) > self._max_chunks:
            self.first_chunk += 1
            for forgotten in _carriers_in(self.chunks.popleft()):
                if self.get(forgotten.key) == forgotten:
                    del self._packed[forgotten.key]

    def add_all(self, stored: bytes) -> None:
        """Takes a stored chunk, or the tail that follows the last."""
        for carrier in _carriers_in(stored):
            self.put(carrier)


def _carriers_in(stored: bytes) -> list[Carrier]:
    return _decode_chunk(stored) if stored else []
