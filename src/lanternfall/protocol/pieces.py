"""Carries what is too large for one message on a link between regions.

A sender's quota on a link guarantees room for one prompt of `DEFAULT_CONTEXT_TOKENS` at an instant. A longer one
is sent in pieces, which the quota spreads over time. If any piece is lost, so is the offer. Images go in
pieces within a region too, so that other messages to their pod pass between them. They are never copied whole,
since 31 MB would stop a node for 20 ms each time.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from io import BytesIO
from math import ceil, inf
from typing import Annotated, cast

from msgspec import Meta, msgpack
from msgspec.structs import replace

from lanternfall.config.cost_model import DEFAULT_CONTEXT_TOKENS
from lanternfall.config.quotas import LinkQuotas
from lanternfall.protocol.message import Id, Message
from lanternfall.protocol.node import Node
from lanternfall.protocol.residency import Residency
from lanternfall.protocol.serving import Offer, Render
from lanternfall.protocol.tokens import TOKEN_BYTES

_PIECE_BYTES = 2**18
_MAX_PIECES, _MAX_IMAGE_BYTES = 64, 2**26
_MAX_UNFINISHED_BYTES = 2**30
_ABANDONED_S = 20.0  # Since an offer's last piece. No scheduler waits longer for a rendering.
_QUEUED_S, _FULL_S = 0.5, 1.0  # The most of the link's queue that later pieces fill, and that first ones do.
_QUOTA_SHARE = 0.8
# For a sender that `gives_way`: its rate where there is no link, and the queue that it builds anywhere.
_LOCAL_BYTES_PER_S, _SHORT_QUEUED_S = 250e6, 0.004


class OfferPiece(Message, tag="OfferPiece"):
    attempt: Id
    index: Annotated[int, Meta(ge=0, lt=_MAX_PIECES)]
    count: Annotated[int, Meta(ge=1, le=_MAX_PIECES)]
    content: bytes
    residency: Residency | None = None
    # A message's `image_chat` goes in further pieces, which have an offset in place of an `index`.
    image_bytes: Annotated[int, Meta(ge=0, le=_MAX_IMAGE_BYTES)] = 0
    image_offset: Annotated[int, Meta(ge=0, le=_MAX_IMAGE_BYTES)] | None = None


def for_a_link(offer: Offer) -> list[Message]:
    """Returns the messages that carry the offer to another region."""
    reply = offer.reply
    more_tokens = (len(reply.so_far) + len(reply.image_chat)) // TOKEN_BYTES if reply else 0
    if offer.context_tokens + more_tokens <= DEFAULT_CONTEXT_TOKENS:
        return [offer]
    return pieces_of(offer, offer.attempt)


def pieces_of(message: Offer | Render, name: int) -> list[Message]:
    """The pieces are views, which are copied only as each is sent."""
    holder = message if isinstance(message, Render) else message.reply
    images = memoryview(holder.image_chat if holder else b"")
    content = memoryview(msgpack.encode(_with_images(message, b"")))
    size_bytes = max(_PIECE_BYTES, -(-len(content) // _MAX_PIECES))
    starts = range(0, len(content), size_bytes)

    def piece(index: int, part: memoryview, offset: int | None = None) -> Message:
        return OfferPiece(name, index, len(starts), cast(bytes, part), message.residency, len(images), offset)

    pieces = [piece(index, content[at : at + size_bytes]) for index, at in enumerate(starts)]
    return pieces + [
        piece(0, images[at : at + _PIECE_BYTES], at) for at in range(0, len(images), _PIECE_BYTES)
    ]


def _with_images(message: Offer | Render, image_chat: bytes) -> Offer | Render:
    if isinstance(message, Render):
        return replace(message, image_chat=image_chat)
    return replace(message, reply=message.reply and replace(message.reply, image_chat=image_chat))


@dataclass(slots=True)
class _Unfinished:
    size_bytes: int  # About what it will take once it is whole.
    pieces: dict[int, bytes]
    images: BytesIO
    heard_s: float = 0.0


class OfferAssembler:
    """When it is full it drops a newcomer's pieces, and nothing that is under way."""

    def __init__(self, now_s: Callable[[], float]) -> None:
        self._now_s = now_s
        self._unfinished: dict[tuple[str, int], _Unfinished] = {}  # The one that was heard last is the last.
        self._held_bytes = 0

    def add(self, sender: str, piece: OfferPiece) -> Offer | Render | None:
        """Returns the offer once all of its pieces have come, in any order."""
        self.drop_abandoned()
        key, size_bytes = (sender, piece.attempt), piece.count * _PIECE_BYTES + piece.image_bytes
        if not (offer := self._unfinished.pop(key, None)):
            if self._held_bytes + size_bytes > _MAX_UNFINISHED_BYTES:
                return None
            self._held_bytes += size_bytes
            # The zeros take no time or memory until they are written over.
            offer = _Unfinished(size_bytes, {}, BytesIO(bytes(piece.image_bytes)))
        pieces, images, offer.heard_s = offer.pieces, offer.images, self._now_s()
        if piece.image_offset is None:
            pieces[piece.index] = piece.content
        else:
            images.seek(piece.image_offset)
            images.write(piece.content)
            pieces[_MAX_PIECES + piece.image_offset] = b""
        if len(pieces) < piece.count + ceil(piece.image_bytes / _PIECE_BYTES):
            self._unfinished[key] = offer
            return None
        self._held_bytes -= offer.size_bytes
        try:
            rest = msgpack.decode(b"".join([pieces[index] for index in sorted(pieces)]), type=Offer | Render)
        except ValueError:
            return None
        return _with_images(rest, images.getvalue())

    def drop_abandoned(self) -> float | None:
        """Returns when the next may be abandoned, if any is left."""
        while self._unfinished:
            key, offer = next(iter(self._unfinished.items()))
            if (until_s := offer.heard_s + _ABANDONED_S) > self._now_s():
                return until_s
            self._held_bytes -= self._unfinished.pop(key).size_bytes
        return None


@dataclass(slots=True)
class _Unsent:
    to: str
    pieces: Iterator[Message]
    next_piece: Message | None = None


class PieceSender:
    """Sends an attempt's offer or replay in pieces, no faster than a link on the way will take them.

    A link's pacer queues two seconds of a node's quota and drops the rest, and either can be many times that.
    So pieces are made only as they can go, which also leaves room on the link for the node's other streams.
    """

    def __init__(self, node: Node, *, gives_way: bool = False) -> None:
        """With `gives_way`, the node's other messages wait for about one piece."""
        self._node, self._io = node, node.io
        self._local_bytes_per_s = _LOCAL_BYTES_PER_S * gives_way
        self._queued_s = _SHORT_QUEUED_S if gives_way else _QUEUED_S
        # By region: when the link will have carried what it was given, and what waits for it, by attempt.
        self._sent_by_s: dict[str, float] = {}
        self._waiting: dict[str, dict[int, _Unsent]] = {}

    def send(self, to: str, region: str, attempt: int, pieces: Iterator[Message]) -> None:
        """The first piece goes at once unless the link would drop it, so a short reply waits for no long one."""
        if self.is_sending(attempt):
            return
        unsent = _Unsent(to, pieces)
        is_full = self._sent_by_s.get(region, -inf) > self._io.now_s() + _FULL_S
        if not is_full and self._send_some(region, unsent):
            return
        if region not in self._waiting:
            self._io.call_at(self.has_room_at_s(region), self._serve, region)
        self._waiting.setdefault(region, {})[attempt] = unsent

    def is_sending(self, attempt: int) -> bool:
        return any(attempt in waiting for waiting in self._waiting.values())

    def has_room_at_s(self, region: str) -> float:
        now_s = self._io.now_s()
        return max(self._sent_by_s.get(region, now_s) - self._queued_s, now_s)

    def cancel(self, attempt: int) -> None:
        for waiting in self._waiting.values():
            waiting.pop(attempt, None)

    def _serve(self, region: str) -> None:
        """Gives the next attempt its turn. One such timer runs for each region in `_waiting`."""
        if not (waiting := self._waiting[region]):
            del self._waiting[region]
            return
        unsent = waiting.pop(attempt := next(iter(waiting)))
        try:
            if not self._send_some(region, unsent):
                waiting[attempt] = unsent
        finally:
            self._io.call_at(self.has_room_at_s(region), self._serve, region)

    def _send_some(self, region: str, unsent: _Unsent) -> bool:
        """Sends one piece, and more while the link has room. Returns whether that was all of them."""
        now_s, bytes_per_s = self._io.now_s(), self._bytes_per_s(region)
        piece = unsent.next_piece or next(unsent.pieces, None)
        while piece is not None:
            self._io.send(unsent.to, piece)
            sent_by_s = now_s
            if bytes_per_s:
                sent_by_s = max(self._sent_by_s.get(region, now_s), now_s)
                sent_by_s = self._sent_by_s[region] = sent_by_s + len(msgpack.encode(piece)) / bytes_per_s
            piece = unsent.next_piece = next(unsent.pieces, None)
            if sent_by_s > now_s + self._queued_s:
                break
        return piece is None

    def _bytes_per_s(self, region: str) -> float:
        """Zero for no limit. A core does not know whether it sends as a guest."""
        fleet = self._node.config.fleet
        if not (link := fleet.link_between.get((self._io.me.region, region))):
            return self._local_bytes_per_s
        quotas = [LinkQuotas(fleet, link).sender_quota(role) for role in (self._io.me.role, "guest")]
        rates = [quota.bytes_per_s - 2 * quota.burst_bytes for quota in quotas if quota.bytes_per_s]
        return _QUOTA_SHARE * min(rates, default=0.0)
