"""Everything that was sent, heard and done in one run. Times are `time.monotonic()` on the auditing machine."""

from dataclasses import dataclass, field
from typing import Any

from tools.audit.oracle import Reply

Json = dict[str, Any]
RESUMABLE_ERRORS = ("scheduler_draining",)


@dataclass(frozen=True, slots=True)
class Bookmark:
    """An event id, and how much the client had when it came."""

    id: str
    tokens: int
    characters: int


@dataclass(frozen=True, slots=True)
class Chunk:
    at_s: float
    id: str | None
    tokens: list[int]
    text: str


@dataclass(slots=True)
class Attempt:
    """One HTTP request. `closed` is `cleanly`, `broken`, `silent` or, if the client chose to go, `left`."""

    scheduler: str
    sent_s: float
    after: Bookmark | None = None
    status: int | None = None
    answered_s: float = 0
    request_id: str | None = None
    retry_after: str | None = None
    chunks: list[Chunk] = field(default_factory=list)
    silences: list[tuple[float, float]] = field(default_factory=list)  # Those of over a second.
    finish_reason: str | None = None
    usage: Json | None = None
    done: bool = False
    error: Json | None = None
    closed: str = "broken"
    closed_s: float = 0
    connecting_s: float = 0  # Before `sent_s`.

    @property
    def completed(self) -> bool:
        return self.done and self.finish_reason is not None

    @property
    def ended(self) -> bool:
        failed = self.error is not None and self.error.get("code") not in RESUMABLE_ERRORS
        return self.completed or (self.status == 200 and failed)


@dataclass(slots=True)
class Lookup:
    """One `GET /v1/requests/{id}`."""

    at_s: float
    scheduler: str
    status: int | None
    body: Json

    @property
    def final(self) -> bool:
        return bool(self.body.get("final"))

    @property
    def unknown(self) -> bool:
        return self.body.get("status") == "unknown"


@dataclass(slots=True)
class Exchange:
    """One request's whole story. `manner` is how its client behaves; see `traffic`."""

    manner: str
    path: str
    body: Json
    prompt_tokens: int
    expected: Reply
    allowed_s: float
    attempts: list[Attempt] = field(default_factory=list)
    lookups: list[Lookup] = field(default_factory=list)
    asks_for_ids: bool = True  # With `X-Resumable`.
    shared_tokens: int | None = None  # The most of its prompt that any other request can have computed.

    @property
    def accepted(self) -> bool:
        return self.attempts[0].status == 200

    @property
    def deadline_s(self) -> float:
        return self.attempts[0].sent_s + self.allowed_s

    @property
    def ending(self) -> Attempt | None:
        return next((attempt for attempt in self.attempts if attempt.ended), None)


@dataclass(slots=True)
class Fault:
    what: str
    from_s: float
    until_s: float
    victims: list[str]


@dataclass(slots=True)
class Reading:
    """One process's memory. `born` tells its lives apart."""

    at_s: float
    name: str
    role: str
    born: int
    resident_mb: float
    region: str = ""


@dataclass(slots=True)
class Record:
    from_s: float
    until_s: float
    exchanges: list[Exchange] = field(default_factory=list)
    probed: list[Exchange] = field(
        default_factory=list
    )  # The probes' own, which count only towards the bill.
    billed: dict[str, int] | None = None  # What the run added to its tenant's usage totals.
    faults: list[Fault] = field(default_factory=list)
    pulses: dict[str, list[float]] = field(default_factory=dict)  # When each scheduler answered /live.
    # At each pulse, the time for which that scheduler and the auditor have so far been kept from running.
    starved: dict[str, list[tuple[float, float]]] = field(default_factory=dict)
    memory: list[Reading] = field(default_factory=list)
    has_emulated_links: bool = False  # Only those have meters.
    excesses: list[str] = field(default_factory=list)  # Meters that read over a limit.
    meters_read: dict[str, int] = field(default_factory=dict)
    probes: dict[str, str | None] = field(default_factory=dict)  # Each probe's complaint, if any.
