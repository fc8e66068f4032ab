"""Keeps replies for a while after they stop, and sends them again to schedulers that ask."""

from collections import OrderedDict
from collections.abc import Iterator

from msgspec import msgpack

from lanternfall.config.models import Recovery
from lanternfall.config.quotas import LinkQuotas
from lanternfall.pod.frames import FRAME_BYTES
from lanternfall.pod.state import PodNode
from lanternfall.protocol.message import Message
from lanternfall.protocol.reply import Delta
from lanternfall.protocol.serving import (
    Attach,
    PassthroughDeltas,
    Replay,
    Reply,
    passthrough_messages,
)
from lanternfall.protocol.tokens import GOES_ON, TOKEN_BYTES

_REPLAY_TOKENS = FRAME_BYTES // TOKEN_BYTES
_QUEUED_S = 0.5  # The most of the link's queue that they fill.
_QUOTA_SHARE = 0.8
REPLAY_BUFFER_S = 30.0


class ReplayBuffer:
    """Keeps a reply's tokens for a while after it stops, so that a client can resume through another scheduler."""

    def __init__(self) -> None:
        # By request id, oldest first: when the reply expires, its tokens, and how it ended.
        self.replies: OrderedDict[str, tuple[float, bytes, int]] = OrderedDict()
        self._deltas: dict[str, list[Delta]] = {}  # Only passthrough replies have these.
        self.hit_tokens: dict[str, int] = {}  # As in `DecodeStream`.
        self._not_begun: OrderedDict[str, float] = OrderedDict()  # Likewise, when each expires.

    def note_waiting(self, reply: Reply | None, now_s: float) -> None:
        """If attempts can differ, a resume must tell a reply that has no token yet from one that is forgotten."""
        if reply and reply.recovery is Recovery.REGENERATE:
            self._not_begun.pop(reply.request_id, None)
            if not (reply.so_far or reply.resumed):
                self._not_begun[reply.request_id] = now_s + REPLAY_BUFFER_S

    def keep(
        self, request_id: str, tokens: bytes, end: int, now_s: float, deltas: list[Delta] | None = None
    ) -> None:
        if deltas is not None:
            self._deltas[request_id] = deltas
        if tokens:
            self._not_begun.pop(request_id, None)
        self.replies.pop(request_id, None)
        self.replies[request_id] = now_s + REPLAY_BUFFER_S, tokens, end

    def has_unfinished(self, request_id: str) -> bool:
        return request_id in self.replies and self.replies[request_id][2] == GOES_ON

    def forget(self, request_id: str) -> None:
        del self.replies[request_id]
        self._deltas.pop(request_id, None)
        self.hit_tokens.pop(request_id, None)

    def expire(self, now_s: float) -> None:
        while self.replies and next(iter(self.replies.values()))[0] < now_s:
            self.forget(next(iter(self.replies)))
        while self._not_begun and next(iter(self._not_begun.values())) < now_s:
            self._not_begun.popitem(last=False)

    def pass_through_again(self, attach: Attach) -> list[PassthroughDeltas]:
        deltas = self._deltas.get(attach.request_id)
        return (
            list(passthrough_messages(attach.attempt, deltas, self.replies[attach.request_id][2]))
            if deltas
            else []
        )

    def replay(self, attach: Attach) -> Iterator[Replay]:
        """It has no tokens if the request was never here, or has been forgotten."""
        _, tokens, end = self.replies.get(attach.request_id, (0.0, b"", GOES_ON))
        if not tokens and attach.request_id in self._not_begun:
            return iter([Replay(attach.attempt, 0, b"", end, running=False, has_not_begun=True)])
        return replay_of(attach, tokens, end, self.hit_tokens.get(attach.request_id), running=False)


def replay_of(
    attach: Attach,
    tokens: bytes,
    end: int,
    hit_tokens: int | None,
    *,
    running: bool,
    replica_holder: str = "",
) -> Iterator[Replay]:
    """The part of a reply that `attach` asks for, in pieces. Only the last says how the reply stands."""
    count = len(tokens) // TOKEN_BYTES
    position = min(attach.position, count)
    while count - position > _REPLAY_TOKENS:
        piece = tokens[position * TOKEN_BYTES : (position + _REPLAY_TOKENS) * TOKEN_BYTES]
        yield Replay(
            attach.attempt, position, piece, GOES_ON, True, replica_holder, hit_tokens, is_last=False
        )
        position += _REPLAY_TOKENS
    yield Replay(
        attach.attempt, position, tokens[position * TOKEN_BYTES :], end, running, replica_holder, hit_tokens
    )


class ReplaySender:
    """Sends a reply again to a scheduler in another region, no faster than the link will take it.

    A link's pacer queues two seconds of a pod's quota and drops the rest, and a long reply can be many times that.
    So its pieces are made only as they can go, which also leaves room on the link for the pod's other streams.
    """

    def __init__(self, pod: PodNode) -> None:
        self.unfinished: dict[int, Iterator[Message]] = {}  # By attempt.
        self._pod, self._io = pod, pod.io
        # By region: when the link will have carried what it was given.
        self._sent_by_s: dict[str, float] = {}

    def send(self, scheduler: str, attempt: int, pieces: Iterator[Message]) -> None:
        """The first piece goes at once, so a short reply never waits for a long one."""
        if attempt not in self.unfinished:
            self.unfinished[attempt] = pieces
            self._go_on(scheduler, attempt, pieces, next(pieces))

    def cancel(self, attempt: int) -> None:
        self.unfinished.pop(attempt, None)

    def _go_on(self, scheduler: str, attempt: int, pieces: Iterator[Message], piece: Message | None) -> None:
        if self.unfinished.get(attempt) is not pieces:
            return
        del self.unfinished[attempt]  # First, so that an exception does not leave it there for good.
        region, now_s = self._pod.region_of(scheduler), self._io.now_s()
        bytes_per_s = self._bytes_per_s(region)
        while piece is not None:
            self._io.send(scheduler, piece)
            sent_by_s = now_s
            if bytes_per_s:
                sent_by_s = max(self._sent_by_s.get(region, now_s), now_s)
                sent_by_s = self._sent_by_s[region] = sent_by_s + len(msgpack.encode(piece)) / bytes_per_s
            piece = next(pieces, None)
            if piece is not None and sent_by_s > now_s + _QUEUED_S:
                self.unfinished[attempt] = pieces
                self._io.call_at(sent_by_s - _QUEUED_S, self._go_on, scheduler, attempt, pieces, piece)
                return

    def _bytes_per_s(self, region: str) -> float:
        """Zero if there is no link on the way. A pod does not know whether it sends as a guest."""
        fleet = self._pod.config.fleet
        if not (link := fleet.link_between.get((self._io.me.region, region))):
            return 0.0
        quotas = [LinkQuotas(fleet, link).sender_quota(role) for role in (self._pod.role, "guest")]
        rates = [quota.bytes_per_s - 2 * quota.burst_bytes for quota in quotas if quota.bytes_per_s]
        return _QUOTA_SHARE * min(rates, default=0.0)
