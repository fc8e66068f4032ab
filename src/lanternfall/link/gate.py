"""The one owner of the leased part of a region's outbound links.

Thirty schedulers may believe the same stale figure; their pods all ask here, and here the figure is fresh.
Ownership is a lease, and the other gates of the region stand by. A gate keeps nothing on disk: a new owner
waits until the old one's send credits have left every one-second window, starts with no transfers, and measures
again. Senders learn that theirs is gone from the refusal of their next ask.
"""

from collections.abc import Hashable, Mapping

from lanternfall.link.backlog import Transfer
from lanternfall.link.gate_outbound import OutboundLink
from lanternfall.link.pacer_slice_pace import SPAN_S
from lanternfall.protocol.control_messages_links import (
    Ack,
    CreditAsk,
    LinkAsk,
    LinkDone,
    LinkGrant,
    LinkRefusal,
    LinkReport,
    LinkState,
    Probe,
    ProbeAck,
)
from lanternfall.protocol.node import POD_ROLES, ClusterConfig, Member, Node, NodeIO
from lanternfall.protocol.node_lease import Lease

TERM_S = 12.0  # Renewed every 2 s, so it outlasts the 5 to 8 s that the store takes to elect a leader.
_TICK_S = 0.1
_REPORT_S = 0.5
_NEWS = 1.5  # A capacity that has moved by this factor is reported without waiting.


class Gate(Node):
    link_kind = OutboundLink

    def __init__(self, io: NodeIO, config: ClusterConfig) -> None:
        super().__init__(io, config)
        self.lease = Lease(io, f"gate.{io.me.region}", TERM_S, handover_s=SPAN_S)
        self.links: dict[str, OutboundLink] = {}  # By remote region. Empty on a standby.
        self._transfers: dict[tuple[str, int], tuple[OutboundLink, Transfer]] = {}
        self._listeners: list[str] = []
        self._remote_gates: dict[str, list[str]] = {}
        self._reported: dict[str, float] = {}
        self._reported_at_s = float("-inf")
        self.handlers |= {
            LinkAsk: self._on_link_ask,
            CreditAsk: self._on_credit_ask,
            LinkDone: lambda sender, done: self._drop(sender, done.transfer),
            Ack: self._on_ack,
            Probe: lambda sender, probe: io.send(sender, ProbeAck(probe.number)),
            ProbeAck: lambda sender, ack: self._on_delivery(ack.number),
        }

    def start(self) -> None:
        self.lease.start()
        self.every(_TICK_S, self._tick)

    def on_members(self, members: Mapping[str, Member]) -> None:
        super().on_members(members)
        here = self.io.me.region
        roles = ("scheduler", *POD_ROLES)
        self._listeners = sorted(m.name for m in members.values() if m.region == here and m.role in roles)
        self._remote_gates = {
            region: self.names_of("link", region) for region in self.config.fleet.region_named
        }

    def on_peer_down(self, name: str) -> None:
        for key in [key for key in self._transfers if key[0] == name]:
            self._drop(*key)

    def states(self) -> list[LinkState]:
        return [state for link in self.links.values() if (state := link.state())]

    def _tick(self) -> None:
        if not self.lease.held:
            for key in list(self._transfers):
                self._revoke(*key)
            self.links.clear()
            return
        if not self.links:
            self._take_over()
        for region, link in self.links.items():
            for transfer in link.hopeless():
                self._revoke(transfer.sender, transfer.id)
            link.probe(self._remote_gates[region])
            link.serve()
        self._report()

    def _take_over(self) -> None:
        fleet = self.config.fleet
        for link in fleet.links:
            if link.source == self.io.me.region:
                self.links[link.target] = self.link_kind(self.io, fleet, link, lambda: self.lease.held)

    def _report(self) -> None:
        states, now_s = self.states(), self.io.now_s()
        capacities = {state.to_region: state.capacity_bytes_per_s for state in states}
        news = any(
            not capacity / _NEWS <= self._reported.get(region, -1.0) <= capacity * _NEWS
            for region, capacity in capacities.items()
        )
        if news or now_s >= self._reported_at_s + _REPORT_S - _TICK_S / 2:
            self._reported, self._reported_at_s = capacities, now_s
            self.io.broadcast(self._listeners, LinkReport(states))

    def _on_link_ask(self, sender: str, ask: LinkAsk) -> None:
        link, now_s = self.links.get(ask.to_region), self.io.now_s()
        wait_s = None
        if known := self._transfers.get((sender, ask.transfer)):
            wait_s = known[0].wait_s(known[1])
        elif link and self.lease.held:
            ready_at_s, due_at_s = now_s + ask.ready_in_s, now_s + ask.within_s
            transfer = Transfer(sender, ask.transfer, ask.size_bytes, ready_at_s, due_at_s, heard_at_s=now_s)
            wait_s = link.admit(transfer)
            if wait_s is not None:
                self._transfers[sender, ask.transfer] = link, transfer
        if wait_s is None:
            self._revoke(sender, ask.transfer)
        else:
            self.io.send(sender, LinkGrant(ask.transfer, wait_s))

    def _on_credit_ask(self, sender: str, ask: CreditAsk) -> None:
        if (known := self._transfers.get((sender, ask.transfer))) is None:
            self.io.send(sender, LinkRefusal(ask.transfer))
            return
        link, transfer = known
        link.on_credit_ask(transfer, ask)
        if link.has_arrived(transfer):
            self._drop(sender, ask.transfer)
            self.io.send(sender, LinkDone(ask.transfer))

    def _on_ack(self, receiver: str, ack: Ack) -> None:
        self._on_delivery((ack.sender, ack.transfer, ack.number))

    def _on_delivery(self, parcel: Hashable) -> None:
        """Parcels outlive their transfers, and membership may not list the receiver, so every link looks."""
        for region, link in self.links.items():
            if link.capacity.delivered(parcel, self.io.now_s()):
                link.serve()
                link.probe(self._remote_gates[region])
                return

    def _revoke(self, sender: str, transfer: int) -> None:
        self._drop(sender, transfer)
        self.io.send(sender, LinkRefusal(transfer))

    def _drop(self, sender: str, transfer: int) -> None:
        if known := self._transfers.pop((sender, transfer), None):
            known[0].backlog.remove(known[1])
