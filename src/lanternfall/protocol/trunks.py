"""The messages by which a scheduler and a pod of another region reach each other over a trunk.

scheduler ─ ToRelay ─▶ near relay ═ TrunkBatch ═▶ far relay ─ FromRelay ─▶ pod
scheduler ◀ FromRelay ─ near relay ◀═ TrunkBatch ═ far relay ◀─ ToRelay ─ pod
"""

from msgspec import Struct

from lanternfall.protocol.message import Id, Message, Quantity


class Envelope(Struct, frozen=True, array_like=True, gc=False):
    sender: str
    to: str
    body: bytes  # An encoded message.
    incarnation: Id = 0  # The sender's. With `number`, it shows up a message that was sent again.
    number: Id = 0  # 0 for a message that is about the trunk itself, and is never sent again.


class ToRelay(Message, tag="ToRelay"):
    via: str  # The relay at the link's other end.
    envelope: Envelope
    is_paid: bool  # It has just passed its sender's own quota on that link.
    is_urgent: bool = False


class TrunkBatch(Message, tag="TrunkBatch"):
    """Its envelopes have each passed a quota, so a runtime does not pace it."""

    envelopes: list[Envelope]


class FromRelay(Message, tag="FromRelay"):
    via: str  # The relay at the link's other end. Empty if the envelopes' sender has sent this itself.
    envelopes: list[Envelope]


# The rest travel in envelopes.


class TrunkProbe(Message, tag="TrunkProbe"):
    """From a scheduler to a path's far relay or, to try the direct path, to a pod."""

    asked_s: float  # On the scheduler's clock.


class TrunkEcho(Message, tag="TrunkEcho"):
    asked_s: float


class Reroute(Message, tag="Reroute"):
    """Tells a pod to answer by the path that this came by, and to send again what the old one may have lost."""

    missed_s: Quantity


class Unreached(Message, tag="Unreached"):
    """Tells a scheduler that its path does not lead to that relay or pod. It says nothing of that node's health."""

    name: str
