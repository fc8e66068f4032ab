"""Sends a reply again to a scheduler in another region, no faster than the link will take it.

A link's pacer queues two seconds of a pod's quota and drops the rest, and a long reply can be many times that. So
its pieces are made only as they can go, which also leaves room on the link for the pod's other streams.
"""

from collections.abc import Iterator

from msgspec import msgpack

from lanternfall.config.quotas import LinkQuotas
from lanternfall.pod.state import PodNode
from lanternfall.protocol.message import Message

_QUEUED_S = 0.5  # The most of the link's queue that they fill.
_QUOTA_SHARE = 0.8


class ReplaySender:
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
