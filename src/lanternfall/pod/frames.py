"""Sends token frames to the schedulers that own a pod's streams, and finds the streams that need theirs early."""

from bisect import bisect_left, insort
from math import inf
from operator import attrgetter

from lanternfall.native.decoding import Frames
from lanternfall.pod.state import DecodeStream, PodNode
from lanternfall.protocol.node import Node
from lanternfall.protocol.serving import (
    Listening,
    TokenFrame,
)
from lanternfall.protocol.tokens import ROW_BYTES, TOKEN_BYTES

_ASK_EVERY_S = 3.0
_STALL_WEIGHT = 0.25
_SILENT_S = 5.0  # Long enough for a client to resume elsewhere and claim its stream while it still runs.
FRAME_BYTES = 1000 * ROW_BYTES  # Small enough for a pod's fixed quota on any link.


class OwningSchedulers:
    """The schedulers that a pod's streams belong to: one frame for each, and a check that each still listens."""

    def __init__(self, pod: Node) -> None:
        self._io = pod.io
        self._names = [""]  # Numbers start at 1.
        self._numbers: dict[str, int] = {}
        self._heard_s: dict[str, float] = {}
        self._asked_s: dict[str, float] = {}  # When the oldest unanswered question went out.
        self._checked_s = pod.io.now_s()
        self.jittery_until_s = -inf  # Until then, one of them is taken to be jittery.
        self.stalls_s: dict[str, float] = {}  # How long each last said that its stalls are.
        self.stall_s = 0.0  # The recent mean of those, so that one cannot hurry every stream.

    def number_of(self, scheduler: str) -> int:
        if scheduler not in self._numbers:
            self._numbers[scheduler] = len(self._names)
            self._names.append(scheduler)
            self._heard_s[scheduler] = self._io.now_s()
        return self._numbers[scheduler]

    def send_frames(self, frames: Frames) -> None:
        for owner, packed in frames:
            self.send_rows(self._names[owner], packed)

    def send_rows(self, scheduler: str, packed: bytes) -> None:
        """Sends token rows in as many frames as they need. Now and then a frame asks the scheduler to answer."""
        now_s = self._io.now_s()
        wants_answer = now_s - self._heard_s.setdefault(scheduler, now_s) > _ASK_EVERY_S
        if wants_answer:
            self._asked_s.setdefault(scheduler, now_s)
        for start in range(0, len(packed), FRAME_BYTES):
            self._io.send(scheduler, TokenFrame(packed[start : start + FRAME_BYTES], wants_answer))

    def ask_the_unheard(self, schedulers: set[str]) -> None:
        """The question usually goes with tokens, but a stream may hold memory for long without making any."""
        now_s = self._io.now_s()
        for name in sorted(schedulers):
            if now_s - self._heard_s[name] > _ASK_EVERY_S + 1.0:
                self._asked_s.setdefault(name, now_s)
                self._io.send(name, TokenFrame(b"", wants_answer=True))

    def take_silent(self) -> set[str]:
        """Schedulers that have stopped listening. Called each second."""
        now_s = self._io.now_s()
        # If this pod stood still, their answers are probably waiting to be read.
        stood_still_s, self._checked_s = max(now_s - self._checked_s - 1.0, 0.0), now_s
        self._asked_s = {name: asked_s + stood_still_s for name, asked_s in self._asked_s.items()}
        silent = {name for name, asked_s in self._asked_s.items() if now_s - asked_s > _SILENT_S}
        for name in silent:
            del self._asked_s[name]
        return silent

    def on_listening(self, scheduler: str, listening: Listening) -> None:
        if listening.is_jittery:
            self.jittery_until_s = self._io.now_s() + 2 * _ASK_EVERY_S
        self.stall_s += _STALL_WEIGHT * (listening.stall_s - self.stall_s)
        self.stalls_s[scheduler] = listening.stall_s
        self._heard_s[scheduler] = self._io.now_s()
        self._asked_s.pop(scheduler, None)


_SEND_AHEAD_S = 0.015  # For a late timer here, and for the scheduler's gathering of frames.
_JITTER_S = 0.075  # What busy machines and a real network now and then add to a token's way to its client.
_MIN_SPACING_S = 0.075  # Between frames that are sent for the sake of that margin.
_MAX_EARLY_SHARE = 0.25  # Early deliveries are limited to this share of those in the last regular frames.
_MIN_EARLY_DELIVERIES = 48  # A server that has just begun to decode has few streams, and all are new.
_ROUNDING_S = 1e-6

_rank = attrgetter("rank_s")


class EarlyFrames:
    """Finds the streams that cannot wait for their pod's next frames.

    Tokens wait at a pod for up to a delivery interval, since every delivery costs a scheduler CPU and a link a
    packet. Most streams are well ahead of their SLO and lose nothing by that. But one whose prefill ended at the
    last moment is ahead by just that interval, and a few slow steps would make a token late that the engine had
    made in good time. So such a stream, and no other, is also sent its tokens between frames, as late as still
    keeps them on time through the usual delays on the way, and a usual stall of this pod and of its scheduler.

    That is extra work when a pod is behind, so it is bounded. A stream that has missed its SLO gets no more early
    frames, and early deliveries are limited to a share of the regular ones.

    All streams step together, so their order by slack never changes, and only the head of that order is looked at.
    """

    def __init__(self, pod: PodNode) -> None:
        self._pod = pod
        self._streams: list[DecodeStream] = []  # Those that are still on time, with the least slack first.
        self._polled_steps = 0.0  # The engine's count at the last regular frames.
        self._polled_s = -inf
        self._deliveries_left = self._kept_deliveries = 0.0  # Those are for streams at their last moment.

    def add(self, stream: DecodeStream, stall_s: float) -> None:
        """Call once it has had its first token from this pod. `stall_s` is that of its scheduler."""
        stream.polled_early_s = self._pod.io.now_s()
        stream.ahead_s = _JITTER_S + stall_s + self._pod.jitter.stall_s
        stream.rank_s = (
            self._send_by_s(stream) - stream.ahead_s - self._pod.engine.steps() * self._pod.objectives.tpot_s
        )
        if stream.rank_s < inf:
            insort(self._streams, stream, key=_rank)

    def remove(self, stream: DecodeStream) -> None:
        index = bisect_left(self._streams, stream.rank_s, key=_rank)
        while index < len(self._streams) and self._streams[index].rank_s == stream.rank_s:
            if self._streams[index] is stream:
                del self._streams[index]
            index += 1

    def on_regular_frames(self, streams: int) -> None:
        self._polled_steps, self._polled_s = self._pod.engine.steps(), self._pod.io.now_s()
        self._deliveries_left = max(streams * _MAX_EARLY_SHARE, _MIN_EARLY_DELIVERIES)
        self._kept_deliveries = self._deliveries_left / 2

    def next_s(self, regular_s: float) -> float:
        """When to send early frames, given the time of the next regular ones. Infinite if none are needed."""
        return min(self._cannot_wait(regular_s).values(), default=inf)

    def take(self, regular_s: float) -> list[DecodeStream]:
        """The streams to send tokens to now. They all go together, so that they share frames."""
        streams = list(self._cannot_wait(regular_s))
        self._deliveries_left -= len(streams)
        for stream in streams:
            stream.polled_early_s = self._pod.io.now_s() + _ROUNDING_S
        return streams

    def slack_s(self) -> float:
        """How long decode could pause without making a token late for any stream that is now on time."""
        now_s = self._pod.io.now_s()
        slacks_s = (self._send_by_s(each) - now_s for each in self._streams)
        return next((slack_s for slack_s in slacks_s if slack_s >= 0), inf)

    def can_pause(self, stream: DecodeStream, for_s: float) -> bool:
        """Whether that would leave it on time, or it is late already."""
        return not 0 <= self._send_by_s(stream) - self._pod.io.now_s() < for_s

    def _cannot_wait(self, regular_s: float) -> dict[DecodeStream, float]:
        now_s = self._pod.io.now_s()
        found: dict[DecodeStream, float] = {}
        # A rank counts fractions of a step, so it can be one step out.
        rank_s = regular_s - (self._polled_steps - 1) * self._pod.objectives.tpot_s
        for stream in self._streams[: bisect_left(self._streams, rank_s, key=_rank)]:
            if len(found) + 1 > self._deliveries_left:
                break
            if (send_by_s := self._send_by_s(stream)) + _SEND_AHEAD_S < now_s:
                self.remove(stream)
                continue
            at_s = send_by_s
            if len(found) + self._kept_deliveries < self._deliveries_left:
                soonest_s = max(stream.polled_early_s, self._polled_s) + _MIN_SPACING_S
                at_s = min(max(send_by_s - stream.ahead_s, soonest_s), send_by_s)
            if stream.polled_early_s < at_s < regular_s:  # An empty poll is not repeated.
                found[stream] = at_s
        return found

    def _send_by_s(self, stream: DecodeStream) -> float:
        """When its next token must leave."""
        position = len(self._pod.engine.reply_of(stream.sequence)) // TOKEN_BYTES
        return stream.slo_s + position * self._pod.objectives.tpot_s - _SEND_AHEAD_S
