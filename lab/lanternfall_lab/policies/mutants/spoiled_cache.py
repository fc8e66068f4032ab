"""Pods that spoil the cache which they send: with the check that catches it, and without, to show wrong tokens."""

from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from lanternfall.engine.interface import ALL_LAYERS
from lanternfall.engine.simulated.kv_chunks import Inbound, blocks_in
from lanternfall.native.mixing import Words
from lanternfall.pod.agent import Pod
from lanternfall.pod.jobs import Jobs
from lanternfall.pod.kv_transfer_outbound import Outbound
from lanternfall.pod.state import Job
from lanternfall.protocol.messages import Piece
from lanternfall.protocol.node import Charter, Port
from lanternfall.runtime.cores import Cores


def _blank_a_layer(table: Words, layer_group: int) -> None:
    if layer_group in (ALL_LAYERS, 0):
        table[:, 1] = 0


def _misplace_blocks(table: Words, layer_group: int) -> None:
    table[:2] = table[:2][::-1].copy()


class _Unverified(Inbound):
    def passes(self, piece: Piece) -> bool:
        return True


def _faulty_pods(spoil: Callable[[Words, int], None], inbound: type[Inbound]) -> Cores:
    class FaultyOutbound(Outbound):
        """Spoils every other transfer after sealing it, so that a second attempt can succeed."""

        _transfers, _attempt = 0, 0

        def send_piece(self, job: Job, piece: Piece, size_bytes: int) -> None:
            self._transfers += job.offer.attempt != self._attempt
            self._attempt = job.offer.attempt
            if self._transfers % 2:
                table = np.frombuffer(piece.data, np.uint64).copy()
                spoil(table.reshape(blocks_in(piece.layer_group, piece.data), -1), piece.layer_group)
                piece = replace(piece, data=table.tobytes())
            super().send_piece(job, piece, size_bytes)

    class FaultyJobs(Jobs):
        outbound_kind = FaultyOutbound

    class FaultyPod(Pod):
        jobs_kind = FaultyJobs

        def __init__(self, port: Port, charter: Charter) -> None:
            super().__init__(port, charter)
            self.hardware.inbound_kind = inbound

    return Cores(pod=FaultyPod)


SPOILED_CACHE_POLICIES = {
    "dropped-layer": _faulty_pods(_blank_a_layer, Inbound),
    "dropped-layer-unverified": _faulty_pods(_blank_a_layer, _Unverified),
    "wrong-block": _faulty_pods(_misplace_blocks, Inbound),
    "wrong-block-unverified": _faulty_pods(_misplace_blocks, _Unverified),
}
