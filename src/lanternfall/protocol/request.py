"""What the API server and the scheduler core say to each other, inside one process."""

from dataclasses import dataclass
from enum import Enum
from typing import Any, Literal, Protocol

from msgspec import Struct
from msgspec.structs import replace

from lanternfall.native.events import digest_of
from lanternfall.native.narrowing import narrow, widen
from lanternfall.protocol.request_blocks import TOKEN_BYTES
from lanternfall.protocol.request_generation import Delta, EngineFailure, Sampling
from lanternfall.protocol.request_token_rows import Rows

Transport = Literal["reuse", "recompute", "ship", "stream"]
# Whether a real engine reused or recomputed a prompt is unknown until it says how much it had cached.
ReportedTransport = Transport | Literal["unknown"]

# A stream that has been quiet for this long gets a keep-alive. Tokens come every 0.2 s, so one that is flowing
# needs none. The heartbeat that is promised adds a sweep's delay, and some slack for a busy event loop.
QUIET_S, HEARTBEAT_S = 0.25, 0.4
# A short deadline has a short margin, so its client must notice sooner. That costs a write between frames.
FAST_QUIET_S, FAST_HEARTBEAT_S = 0.1, 0.2
_SHORT_DEADLINE_S = 7.0
ANY_OTHER = "*"  # A hint that names no region: any other scheduler would do better.


@dataclass(slots=True, frozen=True)
class Resume:
    """Where an earlier connection left off."""

    position: int  # How many tokens the client has.
    digest: int  # Of those tokens. A continuation that differs is an error.
    digest_key: int
    decode_pod: str  # Who probably still has them.
    spent_s: float = 0.0  # Of the time that the request was allowed.
    tokens: bytes = b""  # Those that the client has, packed, if it sent them back and they match.

    def matches(self, tokens: bytes) -> bool:
        """Whether these are exactly the tokens that were delivered."""
        return (
            len(tokens) == self.position * TOKEN_BYTES and digest_of(tokens, self.digest_key) == self.digest
        )


def deadline_margin_s(allowed_s: float) -> float:
    """How long before its deadline a request is ended with an error.

    The scheduler may freeze just before then. From a deadline of 2 s up, the margin covers a missed heartbeat
    and two round trips across the world: one to find a running scheduler, and one to hear the ending from it.
    """
    if allowed_s < 1.0:  # There is no time to move, so the margin is only for the error's way back.
        return 0.15 * allowed_s
    return min(0.5 * allowed_s, 0.75 + 0.045 * allowed_s, 1.25)


class Prompt(Protocol):
    """Packed tokens in some smaller form. `len` is that of its `bytes`."""

    def __len__(self) -> int: ...

    def __bytes__(self) -> bytes: ...


class PackedPrompt:
    """A `Prompt` that only a failover will read again, in about half the memory."""

    __slots__ = ("_narrowed", "_size_bytes", "_width")

    def __init__(self, tokens: bytes) -> None:
        self._size_bytes = len(tokens)
        self._width, self._narrowed = narrow(tokens)

    def __len__(self) -> int:
        return self._size_bytes

    def __bytes__(self) -> bytes:
        return widen(self._narrowed, self._width, self._size_bytes // TOKEN_BYTES)


@dataclass(slots=True, eq=False)
class Request:
    id: str
    tenant: str
    tokens: bytes | Prompt  # At least one, packed.
    root: bytes  # From `PrefixHasher.root`.
    hashes: bytes  # From `PrefixHasher.chain`.
    max_tokens: int  # At least 1, and with the prompt at most `MAX_CONTEXT_TOKENS`.
    arrived_s: float  # On the scheduler's clock, as is the deadline.
    deadline_s: float
    ignore_eos: bool = False
    sim_output_tokens: int = 0  # Passed to the simulated engine, and read by nothing else. 0 is none.
    flex: bool = False
    resume: Resume | None = None
    client: Any = None  # The API server's own.
    sampling: Sampling | None = None  # Only where the engines are real.
    follows_hints: bool = False  # Its client would rather be sent to another region at once than wait here.
    adapter: str = ""  # The LoRA adapter that it names, if any. Its `root` then depends on that.

    @property
    def is_passthrough(self) -> bool:
        return self.sampling is not None and self.sampling.passthrough is not None

    @property
    def allowed_s(self) -> float:
        """Rounded, so that every resume falls on the same side of a threshold as the first try did."""
        return round(self.deadline_s - self.arrived_s + (self.resume.spent_s if self.resume else 0.0), 6)

    @property
    def give_up_s(self) -> float:
        """When the request is ended with an error. It is the same instant for every resume."""
        return self.deadline_s - deadline_margin_s(self.allowed_s)

    @property
    def heartbeat_s(self) -> float:
        """The longest that a running scheduler promises to stay silent on this stream."""
        return FAST_HEARTBEAT_S if self.allowed_s < _SHORT_DEADLINE_S else HEARTBEAT_S


class Alternative(Struct, frozen=True, gc=False):
    """A plan that lost."""

    prefill_pod: str
    decode_pod: str
    transport: Transport
    predicted_s: float
    cost_usd: float


class Placement(Struct, frozen=True, gc=False):
    """The plan that the pods granted, with what they really had."""

    source_pod: str | None  # Where a prefix was fetched from, if anywhere.
    prefill_pod: str
    decode_pod: str
    transport: ReportedTransport
    cached_tokens: int  # Prompt tokens that nobody computed for this attempt.
    reused_tokens: int  # This and the next two add up to the context: already at the decode pod,
    moved_tokens: int  # moved there,
    recomputed_tokens: int  # or computed there.
    predicted_s: float  # Time to the first token.
    cost_usd: float  # The planner's objective: lane time at congestion prices, egress and delay.
    reason: str
    offers: int  # How many offers this request has taken so far.
    alternatives: tuple[Alternative, ...] = ()
    expected_tokens: int = 0  # What the plan believed `cached_tokens` would be, at least.
    estimated: bool = False  # A real engine has not said what it had, so the counts of tokens are estimates.
    # The part of `cached_tokens` that was loaded from host memory. A real engine does not say.
    host_tokens: int | None = None
    awaits_prefix: bool = (
        False  # `cached_tokens` counts on another request's prefill, which may be cancelled.
    )

    @property
    def is_hit_known(self) -> bool:
        return not (self.estimated or self.awaits_prefix)

    def with_cache_hit(self, cached_tokens: int) -> "Placement":
        """This plan, once the engine has said what it really had."""
        host_tokens = self.host_tokens and min(self.host_tokens, cached_tokens)
        plan = replace(self, cached_tokens=cached_tokens, host_tokens=host_tokens, awaits_prefix=False)
        if self.is_disaggregated:  # What moves to the decode pod does not depend on the prefill pod's hit.
            return plan
        recomputed_tokens = self.reused_tokens + self.moved_tokens + self.recomputed_tokens - cached_tokens
        moved_tokens = min(self.moved_tokens, cached_tokens)  # Of a prefix that another pod supplied.
        reused_tokens = cached_tokens - moved_tokens
        other: Transport = "recompute" if recomputed_tokens > moved_tokens else "ship"
        return replace(
            plan,
            transport="reuse" if reused_tokens >= max(moved_tokens, recomputed_tokens) else other,
            reused_tokens=reused_tokens,
            moved_tokens=moved_tokens,
            recomputed_tokens=recomputed_tokens,
            estimated=self.estimated and moved_tokens > 0,
        )

    @property
    def is_disaggregated(self) -> bool:
        return self.prefill_pod != self.decode_pod


class Refusal(Enum):
    BUSY = "busy"  # 429
    SHED = "shed"  # 429, to make room for cheaper requests.
    NO_PODS = "no_pods"  # 503


class Ending(Enum):
    STOP = "stop"
    LENGTH = "length"
    DEADLINE = "deadline_exceeded"
    MISMATCH = "resume_mismatch"


class ApiServerInterface(Protocol):
    """Gets, for each request, `refused`, or else `accepted`, tokens and `ended`; after `cancel`, nothing.

    Any of these may be called before `submit` returns. A resume is accepted at once, and never refused.
    """

    def refused(self, request: Request, why: Refusal) -> None: ...

    def accepted(self, request: Request, slot: int) -> None:
        """`slot` is a small number that names the stream in `deliver`. It is reused after the stream ends."""

    def placed(self, request: Request, placement: Placement) -> None:
        """Just before a new request's `accepted`, and again after each failover or move."""

    def deliver(self, rows: Rows) -> None:
        """The next tokens of many streams: in order, never repeated, and at most one row for each.

        The API server may keep the table.
        """

    def ended(self, request: Request, ending: Ending) -> None: ...

    def hint(self, request: Request, move_to: str) -> None:
        """Its client would be served better in that region, or by `ANY_OTHER`. Before `accepted`, it is
        only passed on if the request is refused.
        """
        return

    def set_degraded(self, is_degraded: bool) -> None:
        """Whether this scheduler is much slower than its neighbours, so that new requests should avoid it."""
        return

    def started(self, request: Request) -> None:
        """The engine has made the first token of a reply that it will give whole."""
        return

    def measured(self, request: Request, cached_tokens: int) -> None:
        """How much of the context was really cached, if its placement did not know or was wrong."""
        return  # An API server that needs none of this and those below inherits them.

    def pass_through(self, request: Request, deltas: list[Delta], *, from_start: bool) -> None:
        """The next deltas of a passthrough reply, or the first of another attempt.

        `deliver` brings their tokens.
        """
        return

    def has_sent_tokens(self, request: Request) -> bool:
        """Whether its client has any of the reply. One that is not streamed has none until the end."""
        return True

    def start_afresh(self, request: Request) -> None:
        """Only if its client has none. The tokens so far are forgotten, and `deliver` begins again."""
        return

    def failed(self, request: Request, failure: EngineFailure) -> None:
        """In place of `refused` or `ended`, when real engines will not or cannot finish the request."""
        return


class SchedulerInterface(Protocol):
    """The scheduler core, as an API server sees it.

    Both calls are safe from inside a `ApiServerInterface` callback.
    """

    def submit(self, request: Request) -> None: ...

    def cancel(self, request: Request) -> None:
        """Frees all that the request holds. Harmless if it has ended."""
