"""Carries an offer that is too large for one message on a link between regions.

A sender's quota on a link guarantees room for one prompt of `DEFAULT_CONTEXT_TOKENS` at an instant. A longer one
is sent in pieces, which the quota spreads over time. If any piece is lost, so is the offer.
"""

from typing import Annotated

import msgspec
from msgspec import Meta

from lanternfall.config.cost_model import DEFAULT_CONTEXT_TOKENS
from lanternfall.protocol.message import Id, Message
from lanternfall.protocol.serving import Offer
from lanternfall.protocol.tokens import TOKEN_BYTES

_PIECE_BYTES = 2**18
_MAX_PIECES = 64
_MAX_UNFINISHED = 16  # Offers. Beyond that, the oldest is dropped.


class OfferPiece(Message, tag="OfferPiece"):
    attempt: Id
    index: Annotated[int, Meta(ge=0, lt=_MAX_PIECES)]
    count: Annotated[int, Meta(ge=1, le=_MAX_PIECES)]
    content: bytes


def for_a_link(offer: Offer) -> list[Message]:
    """Returns the messages that carry the offer to another region."""
    so_far_tokens = len(offer.reply.so_far) // TOKEN_BYTES if offer.reply else 0  # It carries those twice.
    if offer.context_tokens + so_far_tokens <= DEFAULT_CONTEXT_TOKENS:
        return [offer]
    content = msgspec.msgpack.encode(offer)
    starts = range(0, len(content), _PIECE_BYTES)
    return [
        OfferPiece(offer.attempt, index, len(starts), content[start : start + _PIECE_BYTES])
        for index, start in enumerate(starts)
    ]


class OfferAssembler:
    def __init__(self) -> None:
        self._unfinished: dict[tuple[str, int], dict[int, bytes]] = {}

    def add(self, sender: str, piece: OfferPiece) -> Offer | None:
        """Returns the offer once all of its pieces have come, in any order."""
        key = sender, piece.attempt
        pieces = self._unfinished.setdefault(key, {})
        pieces[piece.index] = piece.content
        if len(pieces) < piece.count:
            if len(self._unfinished) > _MAX_UNFINISHED:
                del self._unfinished[next(iter(self._unfinished))]
            return None
        del self._unfinished[key]
        try:
            return msgspec.msgpack.decode(b"".join([pieces[index] for index in sorted(pieces)]), type=Offer)
        except ValueError:
            return None
