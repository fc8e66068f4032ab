"""Chooses the neighbour that holds a replica of a stream's KV cache, and remembers it until it is needed.

Replicas are not announced. That would double what every scheduler must follow, and draw other requests to copies
that are about to go. Only the stream's own scheduler knows of one, and enters it in its prefix index when the
stream loses its pod. From then on the planner treats the backup as it does any pod that holds a prefix in host
memory.
"""

from collections.abc import Iterable

from lanternfall.protocol.messages import ChangeBackup
from lanternfall.protocol.node import Port
from lanternfall.protocol.request_blocks import BLOCK_TOKENS, HASH_BYTES, TOKEN_BYTES, reusable_blocks
from lanternfall.scheduler.cluster_state import FleetView, PodView
from lanternfall.scheduler.stream import Stream
from lanternfall.scheduler.stream_plan import Plan

_DRAWS = 4


class Backups:
    def __init__(self, view: FleetView, port: Port) -> None:
        self._view, self._port, self._rng = view, port, port.rng
        self.min_tokens = view.fleet.objectives.replicate_from_tokens

    def protect(self, plan: Plan, context_tokens: int) -> None:
        if context_tokens >= max(self.min_tokens, BLOCK_TOKENS + 1):
            plan.backup = self._draw(self._view.pods[plan.route[0].pod])

    def replace(self, streams: Iterable[Stream], lost: str) -> None:
        """Finds those streams that relied on a lost pod another backup."""
        for stream in streams:
            if stream.backup == lost and stream.live and (decode := self._view.pods.get(stream.pods[0])):
                stream.backup = self._draw(decode)
                self._port.send(decode.name, ChangeBackup(stream.live, stream.backup))

    def _draw(self, decode: PodView) -> str:
        """At random, so that a lost pod's streams start again all over its region."""
        pods = decode.region.decoders if decode.load.replicates else []
        for pod in self._rng.sample(pods, min(len(pods), _DRAWS)):
            if pod is not decode and pod.usable and pod.load.replicates:
                return pod.name
        return ""

    def recall(self, stream: Stream) -> None:
        """If the replica is not there after all, the backup says so, and the key is forgotten like any other."""
        if pod := self._view.pods.get(stream.backup):
            blocks = reusable_blocks(len(stream.request.tokens) // TOKEN_BYTES)
            key = stream.request.hashes[: blocks * HASH_BYTES][-HASH_BYTES:]
            self._view.directory.note(pod.number + 1, key, b"")
            self._view.directory.apply()
        stream.backup = ""
