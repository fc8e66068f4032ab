"""Sends a job's KV cache downstream: whole, or each layer as it is made."""

from lanternfall.engine.interface import ALL_LAYERS
from lanternfall.pod.kv_transfer import RemoteKvSender
from lanternfall.pod.state import Job, Phase
from lanternfall.pod.state_node import PodNode
from lanternfall.protocol.messages import Blocks, KvChunk
from lanternfall.protocol.request_blocks import BLOCK_TOKENS, LAYER_GROUPS

_REMOTE_KV_CHUNK_BLOCKS = 4  # Small, so that a revoked transfer has delivered most of what it sent.


class KvSender:
    def __init__(self, pod: PodNode) -> None:
        self.remote = RemoteKvSender(pod)
        self._io, self._engine = pod.io, pod.engine
        self._fabric_free_s = 0.0

    def send_whole(self, job: Job, end_block: int) -> float:
        """Every layer of the blocks not yet sent, up to that one. Returns when the fabric is done with them."""
        stride = _REMOTE_KV_CHUNK_BLOCKS if job.remote else max(end_block, 1)
        for first in range(job.sent_blocks, end_block, stride):
            self.send_kv_chunk(
                job, *self._engine.export(job.sequence, first, min(first + stride, end_block), ALL_LAYERS)
            )
        job.sent_blocks = max(job.sent_blocks, end_block)
        return self._fabric_free_s

    def send_layer(self, job: Job, end_tokens: int, layer_group: int) -> None:
        """The engine has made one layer group of the chunk that ends at that token."""
        is_last = end_tokens == job.offer.context_tokens
        end_block = job.answer.supplies_blocks if is_last else end_tokens // BLOCK_TOKENS
        if job.phase is Phase.PREFILLING and end_block > job.sent_blocks:
            self.send_kv_chunk(
                job, *self._engine.export(job.sequence, job.sent_blocks, end_block, layer_group)
            )
            if layer_group == LAYER_GROUPS - 1:
                job.sent_blocks = end_block

    def send_kv_chunk(self, job: Job, kv_chunk: KvChunk, size_bytes: int) -> None:
        if job.remote:
            self.remote.add(job.remote, kv_chunk, size_bytes)
        else:
            self._fabric_free_s = self._engine.send_on_fabric(job.sequence, size_bytes)
            lands_in_s = self._fabric_free_s - self._io.now_s()
            self._io.send(job.downstream, Blocks(job.offer.attempt, kv_chunk, lands_in_s))
