"""Between the leading controller and the cloud that rents it pods.

Orders get no reply. Their outcome shows in the next `Listing`, which is the only truth about what is rented.
Every message carries the leader's term, and the cloud ignores orders from a term older than any it has seen.
"""

from typing import Literal

from msgspec import Struct

from lanternfall.protocol.messages_base import Id, Message, Quantity

CLOUD_NODE = "world"  # The node that answers for the emulated cloud.

PodRole = Literal["prefill", "decode"]
Ending = Literal["ended", "preempted", "stock-out", "quota", "boot-failure"]


class LaunchOrder(Struct, frozen=True, array_like=True, gc=False):
    """A pod to rent. Its name is the launch's id: a name is launched once, however often it is ordered."""

    name: str
    region: str
    role: PodRole
    spot: bool


class Instance(Struct, frozen=True, array_like=True, gc=False):
    order: LaunchOrder
    state: Literal["booting", "running", "noticed"]  # "noticed": the cloud will soon take it back.
    age_s: Quantity


class Quote(Struct, frozen=True, array_like=True, gc=False):
    """For one pod of the region's decode profile. Unchecked: a price feed may say anything."""

    spot_usd_per_hour: float
    on_demand_usd_per_hour: float


class AskListing(Message):
    term: Id
    number: Id


class Launch(Message):
    term: Id
    order: LaunchOrder


class Terminate(Message):
    term: Id
    name: str


class Listing(Message):
    number: Id  # Of the ask.
    term: Id  # The highest that the cloud has seen.
    instances: list[Instance]
    endings: dict[str, Ending]  # By name: pods that lately ended, and orders that were lately refused.
    quotes: dict[str, Quote]  # By region.
    account: Id = 0  # A new one has nothing to do with what was rented before, whatever the names.
    troubles: tuple[str, ...] = ()  # Phrases for an operator.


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
