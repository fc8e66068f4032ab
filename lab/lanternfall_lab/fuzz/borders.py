"""Judges every message against the geographies that its content is bound to.

It reads no label that a node has put on a message. It learns whose each attempt, block and rendering is from the
messages that begin them, and takes each request's geos from its client. It sees a message before the runtime's own
last check would, so a path that relies on that check is a breach too. What a trunk carries is judged again at each
relay.
"""

from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from typing import NamedTuple

from lanternfall.config.fleet import Fleet
from lanternfall.protocol.message import Message
from lanternfall.protocol.peers import KeepReply, TellReply, TellUnfinished
from lanternfall.protocol.pieces import OfferAssembler, OfferPiece
from lanternfall.protocol.serving import (
    Attach,
    Blocks,
    Declined,
    Granted,
    Keep,
    Offer,
    PassthroughDeltas,
    RemoteBlocks,
    Render,
    Rendered,
    Replay,
    Replicate,
    TokenFrame,
)
from lanternfall.protocol.tokens import HASH_BYTES, ROW_BYTES, attempt_of
from lanternfall.protocol.trunks import FromRelay, ToRelay, TrunkBatch
from lanternfall.protocol.versions import message_decoder
from lanternfall_lab.sim.host import Host

_SOURCE_BIT = 1 << 31
_decode = message_decoder().decode


class Binding(NamedTuple):
    """What a client has been promised for one request."""

    name: str
    geos: tuple[str, ...] | None = None  # Its tenant's.
    inference_geo: str = ""


class Borders:
    def __init__(self, fleet: Fleet, hosts: Mapping[str, Host], now_s: Callable[[], float]) -> None:
        self.breaches: list[str] = []
        self.seen: Counter[str] = Counter()
        self.by_request: dict[str, Binding] = {}
        self.callers: set[tuple[str, str]] = (
            set()
        )  # Each request's name, with each scheduler that its client chose.
        self.owner_of: Callable[[Offer | Render], Binding | None] = self._by_id
        self._geo_of = {region.name: region.geo for region in fleet.regions}
        self._pieces = OfferAssembler(now_s)
        self._hosts, self._now_s = hosts, now_s
        self._by_attempt: dict[int, Binding] = {}  # Renderings too.
        self._by_block: dict[bytes, Binding] = {}
        self._blocks_of: dict[int, list[Binding]] = {}  # By attempt: whose cached blocks it may move.

    def judge(self, sender: Host, to: str, message: Message) -> None:
        if isinstance(message, ToRelay | TrunkBatch | FromRelay):
            for envelope in [message.envelope] if isinstance(message, ToRelay) else message.envelopes:
                with suppress(ValueError):  # A forgery.
                    self._check(sender, to, _decode(envelope.body), "bound messages on trunks")
            return
        if isinstance(message, OfferPiece) and (whole := self._pieces.add(f"{sender.me.name} {to}", message)):
            message = whole
        self._learn(message)
        self._check(sender, to, message, "bound messages on links")

    def _check(self, sender: Host, to: str, message: Message, counted_as: str) -> None:
        if not (receiver := self._hosts.get(to)):
            return
        geo = self._geo_of.get(receiver.me.region)
        for binding in dict.fromkeys(self._content_of(message)):
            if binding and (binding.geos or binding.inference_geo):
                self.seen[counted_as] += sender.me.region != receiver.me.region
                is_narrowed = (
                    binding.inference_geo not in ("", geo) and (binding.name, to) not in self.callers
                )
                if is_narrowed or (binding.geos and geo not in binding.geos):
                    what = f"{sender.me.name} sent {to}, in {geo}, a {type(message).__name__} of {binding}"
                    self.breaches.append(f"escaped: at {self._now_s():.3f} s, {what}")

    def _by_id(self, message: Offer | Render) -> Binding | None:
        return (
            self.by_request.get(message.reply.request_id)
            if isinstance(message, Offer) and message.reply
            else None
        )

    def _learn(self, message: Message) -> None:
        if isinstance(message, Attach) and (binding := self.by_request.get(message.request_id)):
            self._by_attempt[message.attempt] = binding
        elif isinstance(message, Render) and (binding := self.owner_of(message)):
            self._by_attempt[message.id] = binding
        elif isinstance(message, Offer) and message.reply:
            self._blocks_of[message.attempt] = self._owners_of(message.hashes)
            if binding := self.owner_of(message):
                self._by_attempt[message.attempt] = self.by_request[message.reply.request_id] = binding
                if binding.geos or binding.inference_geo:
                    # KV cache goes to no caller, whichever request it is moved for.
                    self._by_block |= dict.fromkeys(
                        _blocks(message.hashes), binding._replace(name="a cached block")
                    )

    def _owners_of(self, hashes: bytes) -> list[Binding]:
        return list(dict.fromkeys(self._by_block[key] for key in _blocks(hashes) if key in self._by_block))

    def _content_of(self, message: Message) -> Iterator[Binding | None]:
        """Yields whose content a message has, or lets its receiver use."""
        by_attempt = self._by_attempt.get
        match message:
            case Offer() | OfferPiece() | Blocks() | RemoteBlocks():
                yield by_attempt(message.attempt & ~_SOURCE_BIT)
                yield from self._blocks_of.get(message.attempt & ~_SOURCE_BIT, ())
            case Granted() if message.ahead or message.ahead_cache:
                yield by_attempt(message.attempt & ~_SOURCE_BIT)
            case Declined() if message.failure:  # An engine's error may quote the prompt.
                yield by_attempt(message.attempt & ~_SOURCE_BIT)
            case Replay() if message.tokens:
                yield by_attempt(message.attempt)
            case PassthroughDeltas():
                yield by_attempt(message.attempt)
            case TokenFrame():
                for start in range(0, len(message.rows) - ROW_BYTES + 1, ROW_BYTES):
                    yield by_attempt(attempt_of(message.rows[start : start + ROW_BYTES], 0))
            case Keep():
                yield from self._owners_of(message.hashes)
            case Replicate():
                yield from self._owners_of(message.blocks.hashes)
            case Render() | Rendered():
                yield by_attempt(message.id)
            case KeepReply():
                yield self.by_request.get(message.request_id)
            case TellReply() if message.reply:
                yield self.by_request.get(message.reply.request_id)
            case TellUnfinished():
                yield from map(self.by_request.get, message.replies)


def _blocks(hashes: bytes) -> list[bytes]:
    return [hashes[at : at + HASH_BYTES] for at in range(0, len(hashes), HASH_BYTES)]
