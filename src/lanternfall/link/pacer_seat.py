"""A dynamic node's right to send over its region's links.

A link's fixed part is divided among the nodes that the fleet file names, and `guests` more. Anyone may start a
node by hand, so those last parts are leases: however many dynamic nodes there are, no more than that many send.
"""

from functools import partial

from lanternfall.config.fleet import Fleet
from lanternfall.link.pacer_slice_pace import SPAN_S
from lanternfall.protocol.node import NodeIO
from lanternfall.protocol.node_lease import Lease

TERM_S = 12.0  # As a gate's: it outlasts an election in the store.
_STAGGER_S = 1.0  # So that a dynamic node has usually won one quota lease before it would try the next.


class QuotaLease:
    def __init__(self, io: NodeIO, fleet: Fleet) -> None:
        self._io, region = io, fleet.region_named[io.me.region]
        self._leases = [
            Lease(io, f"seat.{region.name}.{n}", TERM_S, SPAN_S, wanted=partial(self._wants, n))
            for n in range(region.guests)
        ]

    def start(self) -> None:
        for n, lease in enumerate(self._leases):
            self._io.call_at(self._io.now_s() + n * _STAGGER_S, lease.start)

    def is_held(self) -> bool:
        return any(lease.held for lease in self._leases)

    def _wants(self, quota_lease: int) -> bool:
        """A dynamic node that has won two lets the later one lapse."""
        return next((n for n, lease in enumerate(self._leases) if lease.held), quota_lease) == quota_lease
