"""The immutable facts that a connection records about its request, and their stored encoding.

A *leg* is one connection of a request: the first, or a resume. Only the scheduler that serves a leg writes its
facts. Each fact describes the whole leg so far, so the one with the highest `step` stands alone, and facts may be
stored twice, late or out of order.

These structs are stored as arrays. Add a field only at the end and with a default. Any other change needs a new
version in `Fact`'s tag, and a reader for the old one.
"""

from collections.abc import Iterable
from enum import IntEnum
from typing import Literal

import msgspec
from msgspec import Struct

from lanternfall.protocol.placement import Placement, ReportedTransport, Transport

Ending = Literal["completed", "failed", "cancelled"]

# A resume is *latest* only if its event is younger than this. Settling a completion waits as long for rivals.
LATEST_WITHIN_MS = 30_000
# No event id is honoured for longer, whatever its request's deadline.
RESUMABLE_FOR_MS = 24 * 3600 * 1000
# The reason in a withdrawal that a scheduler's next run recorded. Its client was told nothing.
SCHEDULER_LOST = "scheduler_lost"


class Resumes(IntEnum):
    """What a resume of the request could be sent."""

    NEVER = 0  # Its client did not ask for event ids.
    SAME_REPLY = 1  # Its engines repeat themselves.
    ANY_REPLY = 2  # Another attempt may make another reply.


class RequestRef(Struct, frozen=True, array_like=True, gc=False):
    """What a request's id says, which is enough to find its facts. Times are on the fleet clock."""

    id: str
    page: int  # Of the log.
    arrived_ms: int
    deadline_ms: int


class LosingPlan(Struct, frozen=True, array_like=True, gc=False):
    prefill_pod: str
    decode_pod: str
    transport: Transport
    predicted_s: float
    cost_usd: float


class Plan(Struct, frozen=True, array_like=True, gc=False):
    """The stored form of a `Placement`. One that came from an event id has only five fields and `number`."""

    at_ms: int
    prefill_pod: str
    decode_pod: str
    transport: ReportedTransport
    reason: str
    source_pod: str | None = None
    cached_tokens: int | None = None
    reused_tokens: int | None = None
    moved_tokens: int | None = None
    recomputed_tokens: int | None = None
    predicted_s: float | None = None
    cost_usd: float | None = None
    offers: int | None = None
    alternatives: tuple[LosingPlan, ...] = ()
    expected_tokens: int | None = None
    estimated: bool = False
    host_tokens: int | None = None
    awaits_prefix: bool = False
    number: int = 0  # It tells a request's plans apart, even those with the same pods. The first is 0.
    continues: bool = False

    @classmethod
    def of(cls, placement: Placement, at_ms: int, number: int = 0) -> "Plan":
        losers = [
            LosingPlan(each.prefill_pod, each.decode_pod, each.transport, each.predicted_s, each.cost_usd)
            for each in placement.alternatives
        ]
        return cls(
            at_ms,
            placement.prefill_pod,
            placement.decode_pod,
            placement.transport,
            placement.reason,
            placement.source_pod,
            placement.cached_tokens,
            placement.reused_tokens,
            placement.moved_tokens,
            placement.recomputed_tokens,
            placement.predicted_s,
            placement.cost_usd,
            placement.offers,
            tuple(losers),
            placement.expected_tokens,
            placement.estimated,
            placement.host_tokens,
            placement.awaits_prefix,
            number,
            placement.continues,
        )


class Fact(Struct, frozen=True, array_like=True, gc=False, kw_only=True, tag=1):
    """One leg, as it was at `at_ms`. It is an *open* at step 0, an *end* if it has an ending, and else a *move*."""

    request: RequestRef
    tenant: str
    model: str
    resumes: Resumes
    call: bytes = b""  # A digest of the tenant, the call key and the body. Empty without a call key.
    prompt_tokens: int = 0

    scheduler: str
    leg: int = 0  # 0 for the first leg. A resume draws 63 random bits, since two may have one rank.
    rank: int = 0  # 0 for the first leg. A resume's is above that of the event that it resumed from.
    is_latest: bool = False  # Its client had no later event than the one that it resumed from.
    opened_ms: int = 0
    start_position: int = 0  # How many tokens its client had when it opened.

    step: int = 0  # Rises with each fact of the leg.
    at_ms: int
    attempt: int | None = None  # Whose tokens it sends. `None` until a checked resume has chosen.
    branch: int | None = None  # The attempt that began this version of the reply. The first branch is 0.
    position: int = 0  # How many tokens its client may have, counted from the start of the reply.
    digest: int = 0  # Of those tokens.
    cached_tokens: int | None = None
    first_token_ms: int = 0  # 0 if it has sent none.
    plans: tuple[Plan, ...] = ()  # Oldest first.
    ending: Ending | None = None
    reason: str = ""  # The finish reason, or the error's code.
    keeper: str = ""  # Of a completion: the second scheduler that was given the reply, if any.
    client_request_id: str = ""
    # The reply is whole, but its ending has not been written. A completion is first saved like this. The next
    # fact is its *receipt*, which clears the flag, or its *withdrawal*, which keeps it and has another ending.
    is_unsent: bool = False
    is_refused: bool = False  # It ended while its open was being saved, so its request was never accepted.
    # In a copy that a settler made, so that the original could be dropped: it had no verdict up to this entry.
    carried_through: int = 0
    incarnation: int = 0  # Of its scheduler.
    # The trios that may not save its request's resumes (see `retirements`). `None` in facts of earlier releases.
    retired: tuple[int, ...] | None = None
    is_claim: bool = False  # In a settler's copy of a completion with no receipt: it claims its call.
    is_hurried: bool = False  # It missed a deadline that allowed less time than its reply might need.
    had_no_ending: bool = False  # It failed, and its client had said that it had no later event, however old.

    @property
    def begun_ms(self) -> int:
        """No record of its request is older. A deferred request has none until it is accepted."""
        return self.request.arrived_ms if self.leg else max(self.request.arrived_ms, self.opened_ms)

    @property
    def is_last_word(self) -> bool:
        """Whether it told its client that the request failed. A resume's timeout leaves that open."""
        return self.ending == "failed" and self.reason != "deadline_exceeded"


pack = msgspec.msgpack.Encoder().encode
decode_facts = msgspec.msgpack.Decoder(list[Fact]).decode


def body_of(packed: Iterable[bytes]) -> bytes:
    """Joins packed facts or verdicts into the body of one entry of the log, which is a MessagePack array."""
    return pack([msgspec.Raw(each) for each in packed])
