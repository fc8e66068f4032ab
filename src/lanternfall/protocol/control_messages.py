"""How schedulers learn about pods. All of it is a hint: stale by the time it is read, and checked by offers.

Pods report to their own region's schedulers. A scheduler hears of another region from one scheduler there.
"""

from typing import Annotated

from msgspec import Meta, Struct

from lanternfall.protocol.control_messages_links import LinkState
from lanternfall.protocol.messages_base import Amount, Id, Message, Quantity

MAX_SLACK_S = 100.0
STATUS_INTERVAL_S = 0.2
MAX_STATUS_GAP_S = 0.21  # A pod promises this. The rest is time to share a write with its frames.


class Load(Struct, frozen=True, array_like=True, gc=False):
    pod: str
    incarnation: Id
    decodes: bool
    open: bool  # False while it drains or changes role; it still supplies what it has cached.
    prefill_lanes: Amount  # Those that decode leaves over.
    busy_lanes: Amount  # Of those, the ones running an iteration.
    next_lane_s: Quantity  # Until one is free.
    queued_s: Quantity  # Prefill work that has not started, in lane seconds.
    decode_fill: Quantity  # The share of its lanes that its streams need, counting those still in prefill.
    memory_fill: Quantity  # The share that cannot be evicted.
    slowdown: Annotated[float, Meta(ge=1e-6, le=1e18)]  # Measured time over modelled time.
    waiting: Amount  # Requests in the prefill queue,
    queued_tokens: Amount  # and their tokens still to compute.
    streams: Amount
    context_tokens: Amount  # Summed over its streams.
    transfers: bool = True  # Whether its engine can send and receive cache.
    turned_away: Quantity = 0.0  # Prefill that it has lately declined, as a share of all its lanes' time.
    crosses_links: bool = True  # Whether it can do so with another region.
    deferrable_s: Quantity = 0.0  # The part of `queued_s` that need not start within `URGENT_S`.
    window_tokens: Amount = 0  # A real engine's context window, once it has told us.
    fault: str = ""  # Why its engine cannot serve, if it cannot.
    # With one lane: how long a new prefill could run ahead of all that waits.
    slack_s: Quantity = MAX_SLACK_S
    host_fill: Quantity = 0.0  # The share of its host memory that holds KV cache.
    by_layer: bool = True  # This and the next are its engine's `Capabilities`.
    exports_at_once: bool = True
    fabric_fill: Quantity = 0.0  # The share of its fabric that receiving KV cache has lately taken.
    replicates: bool = False  # Whether it can send and hold replicas of running contexts.
    ejected: bool = False  # Set by a scheduler of its region, with `open` and `fault`, and never by the pod.
    lent_s: Quantity = 0.0  # What its streams' lead adds to the spare time of each decode step.


class KeyChanges(Struct, frozen=True, array_like=True, gc=False):
    """Block hashes that one region's schedulers should start, then stop, finding at one pod."""

    pod: str
    subscribers: str
    added: bytes
    removed: bytes
    on_host: bool = False  # Which of its memories they are about.


class Status(Message):
    number: Id  # Rises by one, so that a gap shows that key changes were lost.
    load: Load
    changes: list[KeyChanges]


class Resync(Message):
    """Asks a pod for every key that it has announced."""


class AllKeys(Message):
    incarnation: Id
    keys: bytes
    host_keys: bytes = b""


class Follow(Message):
    """Asks a scheduler of another region for summaries, for the next few seconds."""


class Summary(Message):
    number: Id
    loads: list[Load]  # Every pod there that is answering.
    changes: list[KeyChanges]
    links: list[LinkState]  # Outbound from there.


class TenantUsage(Message):
    """From each scheduler to every other, each second, in a fleet of several tenants."""

    prefill_s: dict[str, Quantity]  # Lane time granted since the last report, to each tenant that has asked.
    decode_lanes: dict[str, Quantity]  # What its running streams need, by the cost model.
    short_prefill_s: dict[str, Quantity]  # The part of `prefill_s` that went to short prefills.


class Ping(Message):
    """From one scheduler to another in a remote region, to learn whether that region can be reached."""


class Pong(Message):
    """The answer to a `Ping`."""


class AskHealth(Message):
    """From a scheduler whose timers run late, to its neighbours."""


class TellHealth(Message):
    stalled_share: Quantity  # Of the last few seconds, the part by which its timers were late.
