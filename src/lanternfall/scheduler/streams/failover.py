"""Moves streams off a pod that has been lost, suspected or ejected."""

from lanternfall.protocol.serving import (
    DrainStreams,
)
from lanternfall.protocol.tokens import (
    BLOCK_TOKENS,
    TOKEN_BYTES,
)
from lanternfall.scheduler.dispatcher import Dispatcher
from lanternfall.scheduler.pool import Shared
from lanternfall.scheduler.routing.scoring import OverlapScores
from lanternfall.scheduler.state.decode_pool import FULL_MEMORY
from lanternfall.scheduler.state.pods import PodState
from lanternfall.scheduler.streams.budgets import hedge_budget
from lanternfall.scheduler.streams.hedging import Hedging
from lanternfall.scheduler.streams.sequencer import TokenSequencer
from lanternfall.scheduler.streams.stream import Stream

_CHEAP_RESTART_S = 0.3
_CONFIRM_SILENCE_S = 0.7  # A suspected pod that has said nothing for this much longer is taken to be lost.
# By then a false alarm has passed, and the recoveries have had the fabric.
_NEW_REPLICA_HOLDERS_AFTER_S = 1.5


def needs(sequencer: TokenSequencer, stream: Stream, pod: str) -> bool:
    """Whether the stream's next token depends on that pod."""
    if not stream.live:
        return stream.pending is not None and any(hop.pod == pod for hop in stream.pending.plan.route)
    is_decoding = sequencer.position(stream) > stream.context_made
    return pod in (stream.pods[:1] if is_decoding else stream.pods)


class PodLosses:
    def __init__(self, shared: Shared, dispatcher: Dispatcher, hedging: Hedging) -> None:
        self._io = shared.node.io
        self._sequencer = shared.sequencer
        self._fleet_state = shared.fleet_state
        self._pools = shared.pools
        self._dispatcher = dispatcher
        self._hedging = hedging
        self.hedge_budget = hedge_budget()

    def on_lost(self, name: str, is_certain: bool) -> None:
        """Fails the pod's streams over, or only hedges them while it may be alive."""
        self._io.call_at(self._io.now_s() + _NEW_REPLICA_HOLDERS_AFTER_S, self._replace_replica_holders, name)
        streams = self._streams_that_need(name)
        if not is_certain:
            is_hedged = self.hedge_budget.try_spend(len(streams))
            self._hedging.start(streams if is_hedged else [each for each in streams if not each.live], name)
            at_s = self._io.now_s() + _CONFIRM_SILENCE_S
            self._io.call_at(at_s, self._confirm_silence, name, len(streams) if is_hedged else None)
            return
        self._hedging.on_pod_gone(name)
        for stream in streams:
            if self._sequencer.holds(stream):
                self._dispatcher.fail_over(stream, name)

    def _confirm_silence(self, name: str, hedged: int | None) -> None:
        """`hedged` is how many streams were hedged at the first suspicion, or None if that was over budget."""
        pod = self._fleet_state.pods.get(name)
        if pod and pod.up:
            if hedged:
                self.hedge_budget.note_wasted()
        elif hedged is None:
            self._hedging.start([each for each in self._streams_that_need(name) if not each.hedge], name)
        else:
            self.hedge_budget.refund(hedged)

    def _streams_that_need(self, pod: str) -> list[Stream]:
        nearby = [s for s in self._sequencer.by_request.values() if pod in s.pods or s.pending]
        return [stream for stream in nearby if needs(self._sequencer, stream, pod)]

    def on_ejected(self, pod: PodState) -> None:
        """Drains the pod. A server's fabric is slow to carry all its streams, so some restart from a copy."""
        self._io.send(pod.name, DrainStreams())
        if not pod.is_server:
            return
        # A slow stream is better than one that waits for memory elsewhere.
        room = sum(
            [
                max(FULL_MEMORY - other.load.memory_fill, 0.0)
                for other in pod.region.decoders
                if other is not pod
            ]
        )
        room_tokens = room * pod.profile.memory_bytes / pod.profile.kv_bytes_per_token
        for stream in list(self._sequencer.by_request.values()):
            if (
                stream.pods[:1] != (pod.name,)
                or stream.awaits_answer
                or not self._is_cheap_to_restart(stream, pod)
            ):
                continue
            reply_tokens = max(self._sequencer.position(stream), stream.request.known_tokens)
            if (tokens := len(stream.request.tokens) // TOKEN_BYTES + reply_tokens) <= room_tokens:
                room_tokens -= tokens
                self._dispatcher.fail_over(stream, pod.name)

    def _is_cheap_to_restart(self, stream: Stream, pod: PodState) -> bool:
        request = stream.request
        cached_tokens = (
            OverlapScores(stream.pool.cluster_state, request.hashes).deepest_blocks(pod.region) * BLOCK_TOKENS
        )
        new_tokens = len(request.tokens) // TOKEN_BYTES + self._sequencer.position(stream) - cached_tokens
        is_quick = pod.profile.work_s(new_tokens, cached_tokens) < _CHEAP_RESTART_S
        return is_quick and not stream.rules.attempts_may_differ

    def _replace_replica_holders(self, name: str) -> None:
        pod = self._fleet_state.pods.get(name)
        if pod and pod.load.replicates and not pod.up and (pool := self._pools.get(pod.load.model_name)):
            streams = [stream for stream in self._sequencer.by_request.values() if stream.pool is pool]
            pool.replica_holders.replace(streams, name)
