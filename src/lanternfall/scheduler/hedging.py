"""Races a second attempt against a pod that has gone quiet, so that a false alarm costs no client anything.

A pod is suspected after a third of a second, and may only have been kept off its core. So its streams are offered
elsewhere, but it is not told to stop them. Whichever attempt delivers the next token keeps the stream, and the
other is cancelled. If the pod wakes first, the only loss is the work that the second attempt had done. The client's
record names the second attempt's pods only if they win.
"""

from lanternfall.model.blocks import TOKEN_BYTES
from lanternfall.model.messages.serving import Cancel
from lanternfall.model.node import Port
from lanternfall.scheduler.outlet import Outlet
from lanternfall.scheduler.placer import Placer
from lanternfall.scheduler.stream import Hedge, Stream
from lanternfall.scheduler.tally import Tally

_REVIEW_S = 0.7


class Hedging:
    def __init__(self, port: Port, outlet: Outlet, placer: Placer, tally: Tally) -> None:
        self._port, self._outlet, self._placer, self._tally = port, outlet, placer, tally

    def start(self, streams: list[Stream], suspect: str) -> None:
        """The streams all need that pod."""
        for stream in streams:
            if not self._outlet.holds(stream):
                continue
            if stream.live and not stream.hedge:
                stream.hedge = Hedge(stream.live, stream.pods, stream.context_made, stream.backup)
                stream.live = 0  # So that the failover does not cancel it.
            self._placer.fail_over(stream, suspect)
        if streams:
            self._port.call_at(self._port.now_s() + _REVIEW_S, self._review, streams, suspect)

    def on_tokens(self, stream: Stream, hedge: Hedge, attempt: int, position: int, tokens: bytes) -> None:
        """Called before they are released. Tokens that the client has already decide nothing."""
        if position + len(tokens) // TOKEN_BYTES <= self._outlet.position(stream):
            return
        if attempt == stream.live:
            self._give_up_first(stream, hedge)
        elif attempt == hedge.attempt:
            self._placer.abandon(stream)
            stream.live, stream.pods, stream.context_made = hedge.attempt, hedge.pods, hedge.context_made
            stream.backup, stream.hedge, stream.waits = hedge.backup, None, 0
            stream.failovers -= 1
            stream.avoid.clear()
            self._tally.false_alarms += 1
            self._outlet.listen_to(stream, stream.live, self._placer.patience_s(stream))
            self._outlet.expect_by(stream, self._port.now_s() + self._placer.patience_s(stream))

    def _review(self, streams: list[Stream], suspect: str) -> None:
        """A healthy decode pod should not hold memory for long for a prefill that may never come."""
        for stream in streams:
            if (hedge := stream.hedge) and (hedge.pods[0] != suspect or not self._outlet.holds(stream)):
                self._give_up_first(stream, hedge)

    def _give_up_first(self, stream: Stream, hedge: Hedge) -> None:
        stream.hedge = None
        self._port.send(hedge.pods[0], Cancel(hedge.attempt))
        if hedge.placement and self._outlet.holds(stream):
            self._outlet.listen_to(stream, stream.live, self._placer.patience_s(stream))
            self._outlet.door.placed(stream.request, hedge.placement)
            if hedge.cached_tokens is not None:
                self._outlet.door.measured(stream.request, hedge.cached_tokens)
