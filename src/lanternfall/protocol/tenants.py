"""The messages that schedulers send each other about tenants."""

from msgspec import Struct, field

from lanternfall.protocol.message import Message, Quantity, Seconds

EVERYONE = ""  # In place of a tenant's name.
TokenLimit = tuple[str, str, int]  # A tenant, a model or else "" for all models, and tokens a minute.


class AskTenants(Message, tag="AskTenants"):
    """To a few schedulers, in case the asker is cut off from the store, or the store has gone back."""

    checksums: bytes  # Of each bucket of the asker's records.


class TellTenants(Message, tag="TellTenants"):
    """Records of the buckets that differ."""

    records: list[bytes]
    has_more: bool  # In another message, or for the next question.
    is_all: bool  # The sender has caught up since it started, and the asker now has all that it has.
    receipt: int = 0  # If not 0, the sender waits for a `TookTenants` with this number.


class TookTenants(Message, tag="TookTenants"):
    """The records are in force at the sender."""

    receipt: int


class Work(Struct, array_like=True, gc=False):
    """What pods have granted to one tenant, by the cost model. All are in lanes that are kept busy."""

    prefill: Quantity = 0.0  # Over the last second.
    short_prefill: Quantity = 0.0  # The part of that which went to short prefills and to resumes.
    resumed_prefill: Quantity = 0.0
    decode: Quantity = 0.0  # What its running streams need.
    asked: Quantity = 0.0  # All the work of the last second's new requests, refused ones included.


class Usage(Struct, array_like=True, gc=False):
    """What tenants use of one model's pods."""

    work: dict[str, Work] = {}  # Only the heaviest tenants are named. `EVERYONE` is the sum over all of them.
    rivals: dict[str, Quantity] = {}  # Two tenants that have asked lately, with the highest weights of any.
    held_back: list[str] = []  # The tenants of resumes that wait for their share of all the pods.
    # The tenant of each resume that waits only for room, with one of the pods among which it looks first.
    waiting_near: list[tuple[str, str]] = []
    lanes: Quantity = 0.0  # Those of all the regions whose work this is.


class SchedulerUsage(Message, tag="SchedulerUsage"):
    """From each scheduler to its region's aggregator, each second."""

    by_model: dict[str, Usage]
    spent_s: dict[TokenLimit, Seconds]  # Since its last report, in seconds of each limit's rate.
    number: int = 0  # One more than that of its last report, if that went to the same aggregator.
    used_s: dict[TokenLimit, Seconds] | None = (
        None  # Its own levels, while the aggregator may lack some spending.
    )


class RegionUsage(Message, tag="RegionUsage"):
    """The sum of those, from an aggregator to each other region. Any scheduler there passes it to its own."""

    region: str
    aggregator: str
    by_model: dict[str, Usage]
    spent_s: dict[TokenLimit, Seconds]
    used_s: dict[TokenLimit, Seconds] = field(
        default_factory=dict
    )  # The buckets' levels, if they were asked for.
    has_levels: bool = False  # They were, though there may be none.
    wants_levels: bool = False  # Its aggregator is new, and has not had this region's.


class FleetUsage(Message, tag="FleetUsage"):
    """From an aggregator to each scheduler of its region, each second."""

    by_model: dict[str, Usage]  # Of all the other schedulers, in every region.
    used_s: dict[TokenLimit, Seconds]  # How long each limit needs until it is whole again.
    # The number of the report up to which those include all the receiver's spending, or else 0.
    counted: int | None = None
