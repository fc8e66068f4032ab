"""Keeps replies for a while after they stop, and sends them again to schedulers that ask."""

from collections import OrderedDict
from collections.abc import Iterator
from typing import NamedTuple

from msgspec import msgpack
from msgspec.structs import replace

from lanternfall.config.abilities import Recovery
from lanternfall.pod.frames import FRAME_BYTES
from lanternfall.protocol.attempts import KEPT_FOR_S, AttemptName
from lanternfall.protocol.message import Message
from lanternfall.protocol.reply import Delta
from lanternfall.protocol.residency import Residency
from lanternfall.protocol.serving import (
    Attach,
    Replay,
    Reply,
    passthrough_messages,
)
from lanternfall.protocol.tokens import GOES_ON, TOKEN_BYTES

_REPLAY_TOKENS = FRAME_BYTES // TOKEN_BYTES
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
    residency: Residency | None = None


class _Kept(NamedTuple):
    since_s: float
    until_s: float
    size_bytes: int
    reply: StoppedReply


class ReplayBuffer:
    """Keeps a reply's tokens for a while after it stops, so that a client can resume through another scheduler."""

    def __init__(self, incarnation: int) -> None:
        self._incarnation = incarnation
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
            for_s = max(KEPT_FOR_S, min(reply.deadline_in_s, _LONGEST_S))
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
            has_room = self._size_bytes <= _MAX_BYTES
            if now_s <= kept.until_s and (has_room or now_s <= kept.since_s + KEPT_FOR_S):
                break
            self._forget(name)
        while self._not_begun and next(iter(self._not_begun.values())) < now_s:
            self._not_begun.popitem(last=False)

    def replay(self, attach: Attach, region: str = "") -> Iterator[Message]:
        """It has no tokens if the attempt was never here, has been forgotten, or may not go to that region."""
        kept = self.replies.get(attach.name)
        if kept and kept.reply.residency and not kept.reply.residency.allows(region, is_caller=True):
            kept = None
        if kept and attach.may_start_afresh and kept.reply.end == GOES_ON:
            kept = None
        tokens, end, deltas, hit_tokens, _ = kept.reply if kept else StoppedReply()
        if deltas:
            yield from passthrough_messages(attach.attempt, deltas, end)
        if not tokens and attach.name in self._not_begun:
            yield Replay(
                attach.attempt, 0, b"", end, running=False, has_not_begun=True, incarnation=self._incarnation
            )
        else:
            for piece in replay_of(attach, tokens, end, hit_tokens, running=False):
                yield replace(piece, incarnation=self._incarnation)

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
