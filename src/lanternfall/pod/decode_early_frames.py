"""Finds the streams that cannot wait for their pod's next frames.

Tokens wait at a pod for up to a delivery interval, since every delivery costs a scheduler CPU and a link a packet.
Most streams are well ahead of their SLO and lose nothing by that. But one whose prefill ended at the last moment is
ahead by just that interval, and a few slow steps would make a token late that the engine had made in good time. So
such a stream, and no other, is also sent its tokens between frames, as late as still keeps them on time.

That is extra work when a pod is behind, so it is bounded. A stream that has missed its SLO gets no more early
frames, and early deliveries are limited to a share of the regular ones.

All streams step together, so their order by slack never changes, and only the head of that order is looked at.
"""

from bisect import bisect_left, insort
from math import inf
from operator import attrgetter

from lanternfall.pod.state_node import PodNode
from lanternfall.pod.state_stream import DecodeStream
from lanternfall.protocol.request_blocks import TOKEN_BYTES

_SEND_AHEAD_S = 0.015  # For a late timer here, and for the scheduler's gathering of frames.
_MAX_EARLY_SHARE = 0.25  # Of the deliveries in the last regular frames.
_ROUNDING_S = 1e-6

_rank = attrgetter("rank_s")


class EarlyFrames:
    def __init__(self, pod: PodNode) -> None:
        self._pod = pod
        self._streams: list[DecodeStream] = []  # Those that are still on time, with the least slack first.
        self._polled_steps = 0.0  # The engine's count at the last regular frames.
        self._deliveries_left = 0.0

    def add(self, stream: DecodeStream) -> None:
        """Call once it has had its first token from this pod."""
        stream.rank_s = self._send_by_s(stream) - self._pod.engine.steps() * self._pod.objectives.tpot_s
        if stream.rank_s < inf:
            insort(self._streams, stream, key=_rank)

    def remove(self, stream: DecodeStream) -> None:
        index = bisect_left(self._streams, stream.rank_s, key=_rank)
        while index < len(self._streams) and self._streams[index].rank_s == stream.rank_s:
            if self._streams[index] is stream:
                del self._streams[index]
            index += 1

    def on_regular_frames(self, streams: int) -> None:
        self._polled_steps, self._deliveries_left = self._pod.engine.steps(), streams * _MAX_EARLY_SHARE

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
        """How long all could stand still, and those that are on time stay so."""
        now_s = self._pod.io.now_s()
        return next(
            (slack_s for each in self._streams if (slack_s := self._send_by_s(each) - now_s) >= 0), inf
        )

    def _cannot_wait(self, regular_s: float) -> dict[DecodeStream, float]:
        tpot_s, now_s = self._pod.objectives.tpot_s, self._pod.io.now_s()
        # A rank counts fractions of a step, so it can be one step out.
        end = bisect_left(self._streams, regular_s - (self._polled_steps - 1) * tpot_s, key=_rank)
        found: dict[DecodeStream, float] = {}
        for stream in self._streams[:end]:
            if len(found) + 1 > self._deliveries_left:
                break
            send_by_s = self._send_by_s(stream)
            if send_by_s + _SEND_AHEAD_S < now_s:
                self.remove(stream)
            elif stream.polled_early_s < send_by_s < regular_s:  # An empty poll is not repeated.
                found[stream] = send_by_s
        return found

    def _send_by_s(self, stream: DecodeStream) -> float:
        """When its next token must leave."""
        position = len(self._pod.engine.reply_of(stream.sequence)) // TOKEN_BYTES
        return stream.slo_s + position * self._pod.objectives.tpot_s - _SEND_AHEAD_S
