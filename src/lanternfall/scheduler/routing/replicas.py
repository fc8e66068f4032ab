"""Gives each long context a neighbour that holds a replica of its KV cache."""

from collections.abc import Iterable

from lanternfall.protocol.node import NodeIO
from lanternfall.protocol.serving import (
    ChangeReplicaHolder,
)
from lanternfall.protocol.tokens import (
    BLOCK_TOKENS,
    HASH_BYTES,
    TOKEN_BYTES,
    reusable_blocks,
)
from lanternfall.scheduler.routing.plan import Plan
from lanternfall.scheduler.state.pods import ClusterState, PodState
from lanternfall.scheduler.streams.stream import Stream

_HOLDER_DRAWS = 4


class ReplicaHolders:
    """Chooses the neighbour that holds a replica of a stream's KV cache, and remembers it until it is needed.

    Replicas are not announced. That would double what every scheduler must follow, and draw other requests to
    copies that are about to go. Only the stream's own scheduler knows of one, and enters it in its prefix index
    when the stream loses its pod. From then on the planner treats the replica holder as it does any pod that
    holds a prefix in host memory.
    """

    def __init__(self, cluster_state: ClusterState, io: NodeIO) -> None:
        self._cluster_state, self._io, self._rng = cluster_state, io, io.rng
        self.min_tokens = cluster_state.fleet.objectives.replicate_from_tokens

    def protect(self, plan: Plan, context_tokens: int) -> None:
        if context_tokens >= max(self.min_tokens, BLOCK_TOKENS + 1):
            plan.replica_holder = self._draw(self._cluster_state.pods[plan.route[0].pod])

    def replace(self, streams: Iterable[Stream], lost: str) -> None:
        """Gives a new replica holder to each stream whose holder was the lost pod."""
        for stream in streams:
            if (
                stream.replica_holder == lost
                and stream.live
                and (decode := self._cluster_state.pods.get(stream.pods[0]))
            ):
                stream.replica_holder = self._draw(decode)
                self._io.send(decode.name, ChangeReplicaHolder(stream.live, stream.replica_holder))

    def _draw(self, decode: PodState) -> str:
        """Picks a holder at random, so that a lost pod's streams start again all over its region."""
        pods = decode.region.decoders if decode.load.replicates else []
        for pod in self._rng.sample(pods, min(len(pods), _HOLDER_DRAWS)):
            if pod is not decode and pod.usable and pod.load.replicates and pod.kv_kind == decode.kv_kind:
                return pod.name
        return ""

    def recall(self, stream: Stream) -> None:
        """Enters the stream's replica in the prefix index, now that the stream needs it.

        If the replica is not there after all, its holder says so, and the key is forgotten like any other.
        """
        if pod := self._cluster_state.pods.get(stream.replica_holder):
            blocks = reusable_blocks(len(stream.request.tokens) // TOKEN_BYTES)
            key = stream.request.hashes[: blocks * HASH_BYTES][-HASH_BYTES:]
            self._cluster_state.prefix_index.note(pod.number + 1, key, b"")
            self._cluster_state.prefix_index.apply()
        stream.replica_holder = ""
