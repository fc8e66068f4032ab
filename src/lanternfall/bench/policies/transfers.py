"""Worse ways to move cache: to measure what a defence buys, and to show that a checker can fail."""

import dataclasses
from collections.abc import Callable
from functools import partial

import numpy as np
from msgspec.structs import replace

from lanternfall.link.capacity import Capacity
from lanternfall.link.gate import Gate
from lanternfall.link.outbound import OutboundLink
from lanternfall.model.messages.serving import Piece
from lanternfall.native.mixing import Words
from lanternfall.pod.core import Pod
from lanternfall.pod.job import Job
from lanternfall.pod.jobs import Jobs
from lanternfall.pod.outbound import Outbound
from lanternfall.pod.pieces import ALL_LAYERS, Inbound, blocks_in
from lanternfall.runtime.cores import Cores
from lanternfall.scheduler.core import Scheduler
from lanternfall.scheduler.holdings import Holdings
from lanternfall.scheduler.options import Option, PrefillOption
from lanternfall.scheduler.plan import Need
from lanternfall.scheduler.planner import JointPlanner
from lanternfall.scheduler.pricing import Pricing
from lanternfall.scheduler.view import PodView


class _ShipOnlyPricing(Pricing):
    """Sees no prefill for a transfer to overlap with, so it never streams."""

    def join(self, need: Need, held: Holdings, prefill: PrefillOption, decode: PodView) -> Option | None:
        option = super().join(need, held, dataclasses.replace(prefill, work_s=0.0), decode)
        return option and dataclasses.replace(option, prefill=prefill)


class _ShipOnlyPlanner(JointPlanner):
    pricing_kind = _ShipOnlyPricing


class _BelievedCapacity(Capacity):
    """Goes on believing the best that it has ever measured, as a figure in a shared table would be."""

    _best_bytes_per_s = 0.0

    def bytes_per_s(self, now_s: float) -> float:
        self._best_bytes_per_s = max(self._best_bytes_per_s, self.measured_bytes_per_s)
        self.measured_bytes_per_s = self._best_bytes_per_s
        return self._best_bytes_per_s

    def has_room(self, now_s: float) -> bool:
        return True

    def queued_s(self, bytes_per_s: float) -> float:
        return 0.0


class _BlindLink(OutboundLink):
    capacity_kind = _BelievedCapacity


class _BlindGate(Gate):
    link_kind = _BlindLink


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

        def send_piece(self, job: Job, piece: Piece) -> None:
            self._transfers += job.offer.attempt != self._attempt
            self._attempt = job.offer.attempt
            if self._transfers % 2:
                table = np.frombuffer(piece.data, np.uint64).copy()
                spoil(table.reshape(blocks_in(piece.layer_group, piece.data), -1), piece.layer_group)
                piece = replace(piece, data=table.tobytes())
            super().send_piece(job, piece)

    class FaultyJobs(Jobs):
        inbound_kind, outbound_kind = inbound, FaultyOutbound

    class FaultyPod(Pod):
        jobs_kind = FaultyJobs

    return Cores(pod=FaultyPod)


TRANSFER_POLICIES = {
    "ship-only": Cores(scheduler=partial(Scheduler, planner=_ShipOnlyPlanner)),
    "blind-gate": Cores(gate=_BlindGate),
    "dropped-layer": _faulty_pods(_blank_a_layer, Inbound),
    "dropped-layer-unverified": _faulty_pods(_blank_a_layer, _Unverified),
    "wrong-block": _faulty_pods(_misplace_blocks, Inbound),
    "wrong-block-unverified": _faulty_pods(_misplace_blocks, _Unverified),
}
