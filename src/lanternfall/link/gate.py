"""The link gate: admission control for KV cache transfers out of one region.

Many schedulers plan from the same stale estimate of a link, and would all pile onto it. So every transfer must
ask the link's one owner, which knows its backlog and its present capacity, and refuses what would arrive late.
"""

import math
from collections.abc import Callable, Hashable, Mapping, Sequence

from lanternfall.config.fleet import Fleet, Link
from lanternfall.link.backlog import Backlog, Transfer
from lanternfall.link.estimator import CapacityEstimator, Probing
from lanternfall.link.pacer import SPAN_S, CreditPacer
from lanternfall.link.throughput import ThroughputEstimator
from lanternfall.protocol.cells import schedulers_by_cell
from lanternfall.protocol.lease import Lease
from lanternfall.protocol.links import (
    URGENT_S,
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
    SendCredit,
)
from lanternfall.protocol.node import POD_ROLES, ClusterConfig, Member, Node, NodeIO, recording_gates

_USE_MEMORY_S = 1.0


class OutboundLink:
    """One link, for as long as one gate owns it: admits transfers, grants send credits and keeps measuring."""

    capacity_kind = CapacityEstimator

    def __init__(self, io: NodeIO, fleet: Fleet, link: Link, owned: Callable[[], bool]) -> None:
        self.backlog = Backlog()
        kind = ThroughputEstimator if fleet.kv_crosses_regions else self.capacity_kind
        self.capacity = kind(link.reserved_bytes_per_s, fleet.rtt_s(link.source, link.target))
        self._io, self._link, self._owned = io, link, owned
        self._credit_pacer = CreditPacer(fleet, link, io.now_s())
        self._probing = Probing(self.capacity)
        profiles = [model.profile for model in fleet.model_named.values()]
        if not any(profile.is_cheap_to_send(link.egress_usd_per_gb) for profile in profiles):
            self._probing.wanted_at_s = io.now_s()
        self._remote_gate = 0
        self._wake_due = False
        self.granted_bytes = 0  # Of KV cache, in send credits.
        self._used_bytes_per_s, self._used_at_s = 0.0, io.now_s()

    def admit(self, transfer: Transfer) -> float | None:
        """In how long its last byte will arrive, or `None` if it is refused."""
        self._probing.wanted_at_s = max(self._probing.wanted_at_s, self._io.now_s())
        return self.backlog.admit(transfer, *self._conditions())

    def wait_s(self, transfer: Transfer) -> float | None:
        now_s, bytes_per_s, lead_s = self._conditions()
        return self.backlog.wait_s(transfer, now_s, bytes_per_s, lead_s) if bytes_per_s else None

    def has_arrived(self, transfer: Transfer) -> bool:
        last = transfer.sender, transfer.id, transfer.last_credit
        return transfer.sent_bytes == transfer.size_bytes and not self.capacity.is_flying(last)

    def hopeless(self) -> list[Transfer]:
        return self.backlog.hopeless(*self._conditions())

    def on_credit_ask(self, transfer: Transfer, ask: CreditAsk) -> None:
        if ask.number <= transfer.ask_number:
            return
        if ask.sent_bytes < transfer.sent_bytes:  # The last send credit expired, so no ack will come for it.
            self.capacity.forget((transfer.sender, transfer.id, transfer.ask_number))
        transfer.ask_number, transfer.heard_at_s = ask.number, self._io.now_s()
        transfer.sent_bytes = min(ask.sent_bytes, transfer.size_bytes)
        transfer.asked_bytes = min(ask.ready_bytes, transfer.size_bytes - transfer.sent_bytes)
        if transfer.asked_bytes:
            transfer.ready_at_s = min(transfer.ready_at_s, transfer.heard_at_s)
        self.serve()

    def serve(self) -> None:
        """Grants what the pacer allows. Credits do not wait for acks until a round trip's worth is in flight."""
        now_s = self._io.now_s()
        while (transfer := self.backlog.next_to_serve(now_s)) and self.capacity.has_room(now_s):
            if now_s < self._credit_pacer.free_at_s:
                if not self._wake_due:
                    self._wake_due = True
                    self._io.call_at(self._credit_pacer.free_at_s + 1e-6, self._wake)
                return
            if not self._owned():
                return
            size_bytes = min(transfer.asked_bytes, self.capacity.credit_bytes)
            transfer.asked_bytes, transfer.last_credit = 0, transfer.ask_number
            transfer.sent_bytes += size_bytes
            self._credit_pacer.take(size_bytes, self.capacity.measured_bytes_per_s, now_s)
            self.capacity.sent((transfer.sender, transfer.id, transfer.ask_number), size_bytes, now_s)
            self.granted_bytes += size_bytes
            self._count_use(size_bytes, now_s)
            self._io.send(transfer.sender, SendCredit(transfer.id, transfer.ask_number, size_bytes))

    def probe(self, remote_gates: Sequence[str]) -> None:
        now_s = self._io.now_s()
        self.capacity.review_stragglers(now_s)
        if not remote_gates or now_s < self._credit_pacer.free_at_s or not self._owned():
            return
        if probes := self._probing.next_probes(now_s):
            # The remote gate may be at fault, so try the next.
            self._remote_gate += self.capacity.overdue(now_s)
            self._credit_pacer.take(sum(size for _, size in probes), self.capacity.sizing_bytes_per_s, now_s)
        for kind, size_bytes in probes:
            # Random, so that no ack for an earlier owner's probe matches.
            number = self._io.rng.getrandbits(48)
            self.capacity.sent(number, size_bytes, now_s, kind)
            self._io.send(remote_gates[self._remote_gate % len(remote_gates)], Probe(size_bytes, number))

    def state(self) -> LinkState | None:
        """`None` until the first probe has either come back or been given up on."""
        now_s, leased_bytes_per_s, lead_s = self._conditions()
        capacity_bytes_per_s = self.capacity.bytes_per_s(now_s)
        if not capacity_bytes_per_s:
            return LinkState(self._link.target, 0.0, 0.0, 0.0, 0.0)
        if not leased_bytes_per_s:
            return None
        self._count_use(0, now_s)
        queued_s = lead_s - self._link.delay_s
        return LinkState(
            self._link.target,
            capacity_bytes_per_s,
            leased_bytes_per_s,
            queued_s + self.backlog.unsent_bytes() / leased_bytes_per_s,
            self._used_bytes_per_s,
            queued_s + self.backlog.unsent_bytes(now_s + URGENT_S) / leased_bytes_per_s,
        )

    def _conditions(self) -> tuple[float, float, float]:
        """The time, the rate for KV cache, and how long a byte that is granted now will take to arrive."""
        now_s = self._io.now_s()
        capacity_bytes_per_s = self.capacity.bytes_per_s(now_s)
        if not capacity_bytes_per_s or self.capacity.measured_at_s == -math.inf:
            return now_s, 0.0, 0.0
        lead_s = self._link.delay_s + self.capacity.queued_s(capacity_bytes_per_s)
        return now_s, self._credit_pacer.bytes_per_s(capacity_bytes_per_s), lead_s

    def _wake(self) -> None:
        self._wake_due = False
        self.serve()

    def _count_use(self, size_bytes: int, now_s: float) -> None:
        self._used_bytes_per_s *= math.exp((self._used_at_s - now_s) / _USE_MEMORY_S)
        self._used_bytes_per_s += size_bytes / _USE_MEMORY_S
        self._used_at_s = now_s


TERM_S = 12.0  # Renewed every 2 s, so it outlasts the 5 to 8 s that the store takes to elect a leader.
_TICK_S = 0.1
_REPORT_S = 0.5
_REPORTED_CHANGE = 1.5  # A capacity that has changed by this factor is reported at once.


class Gate(Node):
    """The one owner of the leased part of a region's outbound links.

    Thirty schedulers may believe the same stale figure; their pods all ask here, and here the figure is fresh.
    Ownership is a lease, and the other gates of the region stand by. A gate keeps nothing on disk: a new owner
    waits until the old one's send credits have left every one-second window, starts with no transfers, and
    measures again. A sender learns that its transfer is gone when its next request for credit is refused.
    """

    link_kind = OutboundLink

    def __init__(self, io: NodeIO, config: ClusterConfig) -> None:
        super().__init__(io, config)
        self.lease = Lease(
            io, f"gate.{io.me.region}", TERM_S, handover_s=SPAN_S, is_founding=config.is_founding
        )
        self.links: dict[str, OutboundLink] = {}  # By remote region. Empty on a standby.
        self._transfers: dict[tuple[str, int], tuple[OutboundLink, Transfer]] = {}
        self._listeners: list[str] = []
        # In a region of several cells, each cell's schedulers take turns to pass reports on to its pods.
        self._relays: list[list[str]] = []
        self._reports = 0
        self._is_agreed = True  # All the region's nodes divide its links alike, so the leased part is free.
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
        if self.io.me.name not in recording_gates(self.config.fleet, self.io.me.region):
            self.lease.start()
            self.every(_TICK_S, self._tick)

    def on_members(self, members: Mapping[str, Member]) -> None:
        super().on_members(members)
        here = self.io.me.region
        has_cells = self.config.fleet.cells_in(here) > 1
        self._relays = list(schedulers_by_cell(members.values(), here).values()) if has_cells else []
        roles = ("scheduler",) if self._relays else ("scheduler", *POD_ROLES)
        self._listeners = sorted(m.name for m in members.values() if m.region == here and m.role in roles)
        counts = self.io.me.sender_counts
        self._is_agreed = all(m.sender_counts == counts for m in members.values() if m.region == here)
        self._remote_gates = {
            region: self.names_of("link", region) for region in self.config.fleet.region_named
        }

    def on_peer_down(self, name: str) -> None:
        for key in [key for key in self._transfers if key[0] == name]:
            self._drop(*key)

    def states(self) -> list[LinkState]:
        return [state for link in self.links.values() if (state := link.state())]

    def _may_grant(self) -> bool:
        return self._is_agreed and self.lease.held

    def _tick(self) -> None:
        if not self._may_grant():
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
                self.links[link.target] = self.link_kind(self.io, fleet, link, self._may_grant)

    def _report(self) -> None:
        states, now_s = self.states(), self.io.now_s()
        capacities = {state.to_region: state.capacity_bytes_per_s for state in states}
        has_changed = any(
            not capacity / _REPORTED_CHANGE <= self._reported.get(region, -1.0) <= capacity * _REPORTED_CHANGE
            for region, capacity in capacities.items()
        )
        if has_changed or now_s >= self._reported_at_s + _REPORT_S - _TICK_S / 2:
            self._reported, self._reported_at_s = capacities, now_s
            self._reports += 1
            relays = [names[self._reports % len(names)] for names in self._relays]
            senders = [sender for sender, _ in self._transfers] if relays else []
            told = [name for name in dict.fromkeys([*self._listeners, *senders]) if name not in relays]
            self.io.broadcast(told, LinkReport(states))
            self.io.broadcast(relays, LinkReport(states, pass_on=True))

    def _on_link_ask(self, sender: str, ask: LinkAsk) -> None:
        link, now_s = self.links.get(ask.to_region), self.io.now_s()
        wait_s = None
        if known := self._transfers.get((sender, ask.transfer)):
            wait_s = known[0].wait_s(known[1])
        elif link and self._may_grant():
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
        """Tries the ack on every link, since it may outlive its transfer, and its receiver may not be a member."""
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
            if isinstance(capacity := known[0].capacity, ThroughputEstimator):
                capacity.abandon(sender, transfer)
