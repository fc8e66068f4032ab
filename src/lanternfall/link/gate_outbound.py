"""One link, for as long as one gate owns it: admits transfers, deals out send credits and keeps measuring."""

import math
from collections.abc import Callable, Sequence

from lanternfall.config.fleet import Fleet, Link
from lanternfall.link.backlog import Backlog, Transfer
from lanternfall.link.estimator import CapacityEstimator
from lanternfall.link.estimator_probing import Probing
from lanternfall.link.pacer_slice_pace import CreditPacer
from lanternfall.protocol.control_messages_links import URGENT_S, CreditAsk, LinkState, Probe, SendCredit
from lanternfall.protocol.node import NodeIO

_USE_MEMORY_S = 1.0


class OutboundLink:
    capacity_kind = CapacityEstimator

    def __init__(self, io: NodeIO, fleet: Fleet, link: Link, owned: Callable[[], bool]) -> None:
        self.backlog = Backlog()
        self.capacity = self.capacity_kind(link.reserved_bytes_per_s, fleet.rtt_s(link.source, link.target))
        self._io, self._link, self._owned = io, link, owned
        self._credit_pacer = CreditPacer(fleet, link, io.now_s())
        self._probing = Probing(self.capacity)
        self._remote_gate = 0
        self._wake_due = False
        self._used_bytes_per_s, self._used_at_s = 0.0, io.now_s()

    def admit(self, transfer: Transfer) -> float | None:
        """In how long its last byte will arrive, or `None` if it is refused."""
        return self.backlog.admit(transfer, *self._outlook())

    def wait_s(self, transfer: Transfer) -> float | None:
        now_s, bytes_per_s, lead_s = self._outlook()
        return self.backlog.wait_s(transfer, now_s, bytes_per_s, lead_s) if bytes_per_s else None

    def has_arrived(self, transfer: Transfer) -> bool:
        last = transfer.sender, transfer.id, transfer.last_credit
        return transfer.sent_bytes == transfer.size_bytes and not self.capacity.is_flying(last)

    def hopeless(self) -> list[Transfer]:
        return self.backlog.hopeless(*self._outlook())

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
        """Grants what the pace allows. Send credits do not wait for acks until a round trip's worth is out."""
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
            self._count_use(size_bytes, now_s)
            self._io.send(transfer.sender, SendCredit(transfer.id, transfer.ask_number, size_bytes))

    def probe(self, remote_gates: Sequence[str]) -> None:
        now_s = self._io.now_s()
        self.capacity.review_stragglers(now_s)
        if not remote_gates or now_s < self._credit_pacer.free_at_s or not self._owned():
            return
        if probes := self._probing.next_probes(now_s):
            self._remote_gate += self.capacity.overdue(now_s)  # It may be that gate, not the link.
            self._credit_pacer.take(sum(size for _, size in probes), self.capacity.sizing_bytes_per_s, now_s)
        for kind, size_bytes in probes:
            number = self._io.rng.getrandbits(48)  # So that no ack for an earlier owner's probe fits.
            self.capacity.sent(number, size_bytes, now_s, kind)
            self._io.send(remote_gates[self._remote_gate % len(remote_gates)], Probe(size_bytes, number))

    def state(self) -> LinkState | None:
        """`None` until the first probe has either come back or been given up on."""
        now_s, leased_bytes_per_s, lead_s = self._outlook()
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

    def _outlook(self) -> tuple[float, float, float]:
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
