"""Keeps replies for a while after they stop, and sends them again to schedulers that ask."""

from collections import OrderedDict
from collections.abc import Iterator
from typing import NamedTuple

from msgspec import msgpack

from lanternfall.config.models import Recovery
from lanternfall.config.quotas import LinkQuotas
from lanternfall.pod.frames import FRAME_BYTES
from lanternfall.pod.state import PodNode
from lanternfall.protocol.attempts import AttemptName
from lanternfall.protocol.message import Message
from lanternfall.protocol.reply import Delta
from lanternfall.protocol.serving import (
    Attach,
    Replay,
    Reply,
    passthrough_messages,
)
from lanternfall.protocol.tokens import GOES_ON, TOKEN_BYTES

_REPLAY_TOKENS = FRAME_BYTES // TOKEN_BYTES
_QUEUED_S = 0.5  # The most of the link's queue that they fill.
_QUOTA_SHARE = 0.8
REPLAY_BUFFER_S = 30.0
# A reply that may never be made again stays until its deadline, within these two bounds.
_LONGEST_S = 600.0
_MAX_BYTES = 32 * 2**20
_OVERHEAD_BYTES = 400  # Of the Python objects around a reply's tokens.


class StoppedReply(NamedTuple):
    tokens: bytes = b""
    end: int = GOES_ON
    deltas: list[Delta] | None = None  # Only a passthrough reply has these.
    hit_tokens: int | None = None  # As in `DecodeStream`.


class _Kept(NamedTuple):
    since_s: float
    until_s: float
    size_bytes: int
    reply: StoppedReply


class ReplayBuffer:
    """Keeps a reply's tokens for a while after it stops, so that a client can resume through another scheduler."""

    def __init__(self) -> None:
        self.replies: OrderedDict[AttemptName, _Kept] = OrderedDict()  # Oldest first.
        self._size_bytes = 0
        self._not_begun: OrderedDict[AttemptName, float] = OrderedDict()  # Likewise, when each expires.

    def note_waiting(self, reply: Reply | None, now_s: float) -> None:
        """If attempts can differ, a resume must tell a reply that has no token yet from one that is forgotten."""
        if reply and reply.recovery is Recovery.REGENERATE:
            for name in reply.names:
                self._not_begun.pop(name, None)
                if not (reply.so_far or reply.resumed):
                    self._not_begun[name] = now_s + REPLAY_BUFFER_S

    def keep(self, reply: Reply, stopped: StoppedReply, now_s: float) -> None:
        for_s, size_bytes = REPLAY_BUFFER_S, 0
        if reply.recovery is Recovery.REGENERATE:
            for_s = max(for_s, min(reply.deadline_in_s, _LONGEST_S))
            size_bytes = len(msgpack.encode(stopped)) + _OVERHEAD_BYTES
        for name in reply.names:
            if stopped.tokens:
                self._not_begun.pop(name, None)
            self._forget(name)
            self.replies[name] = _Kept(now_s, now_s + for_s, size_bytes, stopped)
            self._size_bytes += size_bytes

    def expire(self, now_s: float) -> None:
        while self.replies:
            name, kept = next(iter(self.replies.items()))
            if now_s <= (kept.until_s if self._size_bytes <= _MAX_BYTES else kept.since_s + REPLAY_BUFFER_S):
                break
            self._forget(name)
        while self._not_begun and next(iter(self._not_begun.values())) < now_s:
            self._not_begun.popitem(last=False)

    def replay(self, attach: Attach) -> Iterator[Message]:
        """It has no tokens if the attempt was never here, or has been forgotten."""
        kept = self.replies.get(attach.name)
        tokens, end, deltas, hit_tokens = kept.reply if kept else StoppedReply()
        if deltas:
            yield from passthrough_messages(attach.attempt, deltas, end)
        if not tokens and attach.name in self._not_begun:
            yield Replay(attach.attempt, 0, b"", end, running=False, has_not_begun=True)
        else:
            yield from replay_of(attach, tokens, end, hit_tokens, running=False)

    def _forget(self, name: AttemptName) -> None:
        if kept := self.replies.pop(name, None):
            self._size_bytes -= kept.size_bytes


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
