"""Pods that spoil the cache which they send: with the check that catches it, and without, to show wrong tokens."""

from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from lanternfall.engine.interface import ALL_LAYERS
from lanternfall.engine.simulated.kv_chunks import KvReceiver, blocks_in
from lanternfall.native.mixing import Words
from lanternfall.pod.agent import Pod
from lanternfall.pod.jobs import Jobs
from lanternfall.pod.kv_transfer import KvSender
from lanternfall.pod.state import Job
from lanternfall.protocol.node import ClusterConfig, NodeIO
from lanternfall.protocol.serving import KvChunk
from lanternfall.runtime.cores import Cores


def _blank_a_layer(table: Words, layer_group: int) -> None:
    if layer_group in (ALL_LAYERS, 0):
        table[:, 1] = 0


def _misplace_blocks(table: Words, layer_group: int) -> None:
    table[:2] = table[:2][::-1].copy()


class _Unverified(KvReceiver):
    def passes(self, kv_chunk: KvChunk) -> bool:
        return True


def _faulty_pods(spoil: Callable[[Words, int], None], kv_receiver: type[KvReceiver]) -> Cores:
    class FaultyOutbound(KvSender):
        """Spoils every other transfer after sealing it, so that a second attempt can succeed."""

        _transfers, _attempt = 0, 0

        def send_kv_chunk(self, job: Job, kv_chunk: KvChunk, size_bytes: int) -> None:
            self._transfers += job.offer.attempt != self._attempt
            self._attempt = job.offer.attempt
            if self._transfers % 2:
                table = np.frombuffer(kv_chunk.data, np.uint64).copy()
                spoil(table.reshape(blocks_in(kv_chunk.layer_group, kv_chunk.data), -1), kv_chunk.layer_group)
                kv_chunk = replace(kv_chunk, data=table.tobytes())
            super().send_kv_chunk(job, kv_chunk, size_bytes)

    class FaultyJobs(Jobs):
        kv_sender_kind = FaultyOutbound

    class FaultyPod(Pod):
        jobs_kind = FaultyJobs

        def __init__(self, io: NodeIO, config: ClusterConfig) -> None:
            super().__init__(io, config)
            self.hardware.kv_receiver_kind = kv_receiver

    return Cores(pod=FaultyPod)


SPOILED_CACHE_POLICIES = {
    "dropped-layer": _faulty_pods(_blank_a_layer, KvReceiver),
    "dropped-layer-unverified": _faulty_pods(_blank_a_layer, _Unverified),
    "wrong-block": _faulty_pods(_misplace_blocks, KvReceiver),
    "wrong-block-unverified": _faulty_pods(_misplace_blocks, _Unverified),
}
