"""Sends a job's cache to the pod that asked for it: whole, or each layer as it is made."""

from collections.abc import Callable

from lanternfall.model.blocks import BLOCK_TOKENS, LAYER_GROUPS
from lanternfall.model.messages.serving import Blocks, Piece
from lanternfall.model.node import Node
from lanternfall.pod import pieces
from lanternfall.pod.far_sender import FarSender
from lanternfall.pod.job import Job
from lanternfall.pod.lanes import Lanes
from lanternfall.pod.shares import ROW_BYTES

_FAR_PIECE_BLOCKS = 4  # Small, so that a revoked transfer has delivered most of what it sent.


class Outbound:
    def __init__(self, pod: Node, lanes: Lanes, is_live: Callable[[Job], bool]) -> None:
        self.far = FarSender(pod)
        self._port, self._lanes, self._is_live = pod.port, lanes, is_live
        self._fabric_free_s = 0.0

    def size_bytes(self, blocks: float) -> int:
        return int(blocks * BLOCK_TOKENS * self._lanes.profile.kv_bytes_per_token)

    def send_whole(self, job: Job, end_block: int) -> float:
        """Every layer of the blocks not yet sent, up to that one. Returns when the fabric is done with them."""
        stride = _FAR_PIECE_BLOCKS if job.far else max(end_block, 1)
        for first in range(job.sent_blocks, end_block, stride):
            self._send(job, first, min(first + stride, end_block), pieces.ALL_LAYERS)
        job.sent_blocks = max(job.sent_blocks, end_block)
        return self._fabric_free_s

    def send_layers(self, job: Job, done_tokens: int, duration_s: float) -> None:
        """A chunk up to that token has started. Its layers come out evenly over its duration."""
        is_last = done_tokens == job.offer.context_tokens
        first, end = job.sent_blocks, job.answer.supplies_blocks if is_last else done_tokens // BLOCK_TOKENS
        if end > first:
            job.sent_blocks = end
            for group in range(LAYER_GROUPS):
                # A shade early, so that the last layer has left when the job ends.
                at_s = self._port.now_s() + duration_s * (group + 1) / LAYER_GROUPS - 0.002
                self._port.call_at(at_s, self._send, job, first, end, group)

    def _send(self, job: Job, first: int, end: int, layer_group: int) -> None:
        if self._is_live(job):
            rows = job.rows[first * ROW_BYTES : end * ROW_BYTES]
            self.send_piece(job, pieces.cut(rows, job.offer.hashes, first, layer_group))

    def send_piece(self, job: Job, piece: Piece) -> None:
        size_bytes = self.size_bytes(pieces.share_of_blocks(piece))
        if job.far:
            self.far.add(job.far, piece, size_bytes)
            return
        now_s = self._port.now_s()
        took_s = size_bytes / self._lanes.profile.fabric_bytes_per_s
        self._fabric_free_s = max(self._fabric_free_s, now_s) + took_s
        self._port.send(job.asker, Blocks(job.offer.attempt, piece, self._fabric_free_s - now_s))
