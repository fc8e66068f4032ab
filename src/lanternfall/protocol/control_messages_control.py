"""Between the controller and what it sizes. Serving carries on without any of these."""

from typing import Literal

from lanternfall.protocol.messages_base import Amount, Id, Message, Quantity, Seconds

NOTICE_DRAIN_S = 30.0  # A pod takes new streams until this much of a preemption notice is left.
NOTICE_MIGRATIONS_S = 12.0  # With this much left, it has the streams that are still running moved elsewhere.
_NOTICE_PREFILL_S = 6.0  # Enough to finish the prefills that it has taken, and to hand them on.


def prefills_for_s(notice_s: float) -> float:
    """How long a pod goes on prefilling for its neighbours after a notice. That leaves nothing to move.

    Only a long notice is worth working through, since only that can cover its replacement's boot.
    """
    return notice_s - _NOTICE_PREFILL_S if notice_s > NOTICE_DRAIN_S else 0.0


class Usage(Message):
    """From each pod to every controller, each second. Totals run from the pod's start, so loss is harmless."""

    incarnation: Id
    role: Literal["prefill", "decode"]
    draining: bool
    uptime_s: Quantity
    prefill_lane_s: Quantity  # Total lane time spent on prefill.
    decode_lane_s: Quantity  # Total lane time that decode needed, were its lanes packed full.
    queued_s: Quantity  # Prefill work waiting now, in lane seconds.
    jobs: Amount  # Streams, prefills and transfers now. A draining pod with none can be ended.
    held_fraction: Quantity  # Of memory, pinned or reserved now.
    cached_fraction: Quantity  # Of memory, evictable now.


class Demand(Message):
    """From each scheduler to every controller, each second. Totals run from the scheduler's start."""

    incarnation: Id
    uptime_s: Quantity
    offered: Amount
    refused: Amount
    late: Amount  # Accepted, but the first token missed its limit.
    forwarded: Amount  # Placed in another region.
    prompt_tokens: Amount  # Of accepted requests, as are the next three.
    cached_tokens: Amount
    output_tokens: Amount
    first_token_s: Quantity  # Summed.
    ejected: tuple[str, ...] = ()  # The pods of its own region that it gives no work now.
    waiting_s: Quantity = (
        0.0  # The cold prefill, in lane seconds, of the requests that wait at admission now.
    )


class Prices(Message):
    """From the leading controller to every scheduler."""

    term: Id  # Of the leadership. Receivers ignore an older one.
    factors: dict[str, Quantity]  # By region: dollars and queue price of a lane, as a multiple of base spot.
    delay_factor: Quantity = 1.0  # The latency debt: how much dearer than usual a second of delay is.
    # What a lane second now costs, as a multiple of base spot. Delay, memory and forwarding are priced in those.
    unit_factor: Quantity = 1.0


class Drain(Message):
    """Take no new work, and move or finish what is running. Repeats are harmless.

    A preemption notice is a `Drain` from the cloud, with term 0, which every pod obeys.
    """

    term: Id
    within_s: Seconds
    then_role: Literal["prefill", "decode"] | None = None  # Serve again in this role, once drained.
