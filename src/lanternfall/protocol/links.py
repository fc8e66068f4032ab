"""The messages by which KV cache crosses a link, which it does only with credits from that link's gate.

pod ─ LinkAsk ─▶ gate ─ LinkGrant or LinkRefusal ─▶ pod
pod ─ CreditAsk ─▶ gate ─ SendCredit ─▶ pod ═ RemoteBlocks ═▶ remote pod ─ Ack ─▶ gate   (until `LinkDone`)
gate ═ Probe ═▶ remote gate ─ ProbeAck ─▶ gate                                           (while no KV cache flows)
"""

from msgspec import Struct

from lanternfall.protocol.message import Amount, Bulk, Id, Message, Quantity, Seconds

# A send credit may be spent only this long after it was *asked* for, by the sender's own clock. So a sender that
# was paused cannot wake and spend old send credits, and no two clocks need agree.
CREDIT_VALID_S = 0.2
MAX_BACKLOG_S = 15.0  # However distant its deadline, no transfer is promised a later arrival than this.
URGENT_S = 2.0
MAX_PARCEL_BYTES = 2**20  # Real ones. A transfer is spread over its connections in pieces of this size.


class LinkAsk(Message, tag="LinkAsk"):
    transfer: Id  # Unique for its sender.
    to_region: str
    size_bytes: Amount
    ready_in_s: Seconds  # When the first byte will exist.
    within_s: Seconds  # The last byte is useless if it arrives later.


class LinkGrant(Message, tag="LinkGrant"):
    transfer: Id
    arrives_in_s: Seconds


class LinkRefusal(Message, tag="LinkRefusal"):
    """Refuses an ask, revokes a grant, or answers a `CreditAsk` for a transfer that the gate does not know."""

    transfer: Id


class CreditAsk(Message, tag="CreditAsk"):
    """Sent again, with the next number, if no send credit comes within `CREDIT_VALID_S`."""

    transfer: Id
    number: Id
    ready_bytes: Amount  # What could be sent now.
    sent_bytes: Amount  # So far. Less than the gate has granted, if a send credit expired.


class SendCredit(Message, tag="SendCredit"):
    transfer: Id
    number: Id
    size_bytes: Amount


class Ack(Message, tag="Ack"):
    """From the pod that received a send credit's bytes, to the gate that granted it."""

    sender: str
    transfer: Id
    number: Id
    size_bytes: Amount
    at_s: float  # On the receiver's clock: only differences between one receiver's acks mean anything.


class LinkDone(Message, tag="LinkDone"):
    """From the gate: all has arrived. From the sender: it needs the link no more."""

    transfer: Id


class Probe(Bulk, tag="Probe"):
    """Filler, sent to any gate of the remote region to see how long the link takes to carry it."""

    number: Id


class ProbeAck(Message, tag="ProbeAck"):
    number: Id


class LinkState(Struct, frozen=True, array_like=True, gc=False):
    to_region: str
    capacity_bytes_per_s: Quantity  # As measured, and never above the reserved share. 0 if cut off.
    leased_bytes_per_s: Quantity  # The rate at which the gate would pace KV cache now.
    backlog_s: Quantity  # How long a transfer granted now would wait for its first send credit.
    used_bytes_per_s: Quantity
    urgent_backlog_s: Quantity = 0.0  # The same wait, for a transfer that is due within `URGENT_S`.


class LinkReport(Message, tag="LinkReport"):
    """From the gate that owns a region's outbound links, to its schedulers and pods, a few times a second."""

    links: list[LinkState]
    pass_on: bool = False  # The scheduler is to tell its pods which gate owns the links.
    gate: str = ""  # Only in a report that is passed on.


class Reading(Struct, frozen=True):
    """An emulated link, as only its emulator knows it. All bytes are charged bytes."""

    source: str
    target: str
    gbps: float
    cut: bool
    carried_bytes: int
    egress_usd: float
    queued_bytes: int
    peak_bytes_per_s: int
    violations: int
    blurred_bytes: int  # Checked only against a stretch longer than a second, since the emulator had stalled.
