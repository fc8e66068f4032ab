"""Chooses the neighbour that holds a replica of a stream's KV cache, and remembers it until it is needed.

Replicas are not announced. That would double what every scheduler must follow, and draw other requests to copies
that are about to go. Only the stream's own scheduler knows of one, and enters it in its prefix index when the
stream loses its pod. From then on the planner treats the backup as it does any pod that holds a prefix in host
memory.
"""

from random import Random

from lanternfall.model.blocks import BLOCK_TOKENS, HASH_BYTES, TOKEN_BYTES, reusable_blocks
from lanternfall.scheduler.plan import Plan
from lanternfall.scheduler.stream import Stream
from lanternfall.scheduler.view import FleetView

_DRAWS = 4


class Backups:
    def __init__(self, view: FleetView, rng: Random) -> None:
        self._view, self._rng = view, rng
        self.min_tokens = view.fleet.objectives.replicate_from_tokens

    def protect(self, plan: Plan, context_tokens: int) -> None:
        """Backups are drawn at random, so that a lost pod's streams start again all over its region."""
        decode = self._view.pods[plan.route[0].pod]
        if not decode.load.replicates or context_tokens < max(self.min_tokens, BLOCK_TOKENS + 1):
            return
        pods = decode.region.decoders
        for pod in self._rng.sample(pods, min(len(pods), _DRAWS)):
            if pod is not decode and pod.usable and pod.load.replicates:
                plan.backup = pod.name
                return

    def recall(self, stream: Stream) -> None:
        """If the replica is not there after all, the backup says so, and the key is forgotten like any other."""
        if pod := self._view.pods.get(stream.backup):
            blocks = reusable_blocks(len(stream.request.tokens) // TOKEN_BYTES)
            key = stream.request.hashes[: blocks * HASH_BYTES][-HASH_BYTES:]
            self._view.directory.note(pod.number + 1, key, b"")
            self._view.directory.apply()
        stream.backup = ""
