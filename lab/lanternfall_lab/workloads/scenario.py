"""What a workload is: requests in outline, with no tokens yet, and the fleet and events that they meet.

An outline is a few integers, so a run can keep millions of conversations waiting for their next turn.
`lanternfall_lab.workloads.compose` turns outlines into tokens just before they are sent.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from lanternfall.config.fleet import Fleet
from lanternfall.config.tenants import Tenant
from lanternfall.protocol.request import default_deadline_ms
from lanternfall_lab.emulation.events import Event
from lanternfall_lab.emulation.market import MEDIAN_PREEMPTIONS_PER_POD_HOUR

DEFAULT_DEADLINE_S = 600.0
MAX_TOKENS = 4096  # What clients allow, far above most replies, so that it tells the planner nothing.
KEY_BITS = 44
TENANT_SHARES = {"consumer": 0.5, "teams": 0.25, "enterprise": 0.15, "developers": 0.1}

# A key and a length in tokens. Passages with one key start alike, and others differ in their first words.
Passage = tuple[int, int]
Text = tuple[Passage, ...]
# The reference state and position that a reply started from, and its length: enough to write it again.
PastReply = tuple[int, int, int]
Past = tuple[tuple[Text, PastReply], ...]


@dataclass(slots=True, eq=False)
class Thread:
    """A conversation so far. The composer adds each turn, with its reference reply."""

    history: Past = ()
    state: int | None = None  # The reference state after the last reply, if that is known.
    hashes: bytes = b""  # Of the last prompt's blocks.


@dataclass(slots=True, eq=False)
class Conversation:
    """What the turns of one conversation share, so that the score counts it once."""

    is_counted: bool = False
    has_missed_a_turn: bool = False
    sender: tuple[str, int] | None = None  # Its tenant and model, where `senders` deals them out.


@dataclass(slots=True, eq=False)
class Arrival:
    at_s: float  # From the start of the warm-up.
    region: str
    tenant: str
    context: Text  # The system message: what other conversations may share.
    message: Text  # The user's newest message.
    reply_tokens: int
    thread: Thread | None = None  # Not needed for a conversation of one turn.
    flex: bool = False
    deadline_s: float = DEFAULT_DEADLINE_S  # Counted from `at_s`.
    watched: bool = False  # The result reports these apart.
    conversation: Conversation = field(default_factory=Conversation)
    model: str = ""  # By default, the fleet's own.
    tenant_label: str = ""  # What the result calls its tenant, if a trace's name for it is not the fleet's.
    dropped_tokens: int = 0  # Of its reply, which later turns leave out, as they do reasoning.


class Shard(NamedTuple):
    """One of several load generators. Each draws only its own conversations, from the same catalogues."""

    number: int = 0
    of: int = 1


@dataclass(frozen=True)
class Setting:
    """What a built-in workload is made to fit."""

    fleet: Fleet
    size: float  # Of the fleet, where the 480-pod fleet is 1. Rates and catalogues grow with it.
    load: float
    warmup_s: float
    seconds: float  # After the warm-up.
    seed: int
    reusable: float
    preemptions_per_pod_hour: float = MEDIAN_PREEMPTIONS_PER_POD_HOUR  # Where there is a spot market.
    unscored_s: float = 0.0  # For which traffic goes on after `seconds`.

    @property
    def duration_s(self) -> float:
        return self.warmup_s + self.seconds + self.unscored_s

    def rng(self, *purpose: object) -> Random:
        """An independent stream for each purpose, so that drawing more for one does not move another."""
        return Random(repr((self.seed, *purpose)))


@dataclass(frozen=True)
class Scenario:
    fleet: Fleet  # The setting's, unless the scenario brings its own.
    duration_s: float  # Of arrivals, warm-up included.
    arrivals: Callable[[Shard], Iterator[Arrival]]  # In order of time.
    events: Sequence[Event] = ()
    tenants: Sequence[str] = tuple(TENANT_SHARES)  # They share one cache domain.
    truncated: int = 0  # Prompts cut to fit the context window.
    exact: bool = False  # Whether the lengths of its messages include the chat template, as a trace's do.
    staging: str = ""  # Names what it adds to the policy, if it must place some requests itself.
    notices: Sequence[str] = ()  # For whoever starts the run.
    scored_until_s: float | None = None  # Set for a drill, whose later phases are reported apart.

    def staged(self, policy: str) -> str:
        return f"{policy}+{self.staging}" if self.staging else policy


def allowed_tokens(reply_tokens: int) -> int:
    """Returns the `max_tokens` that a client asks for, if the context window has room."""
    return max(MAX_TOKENS, 2 * reply_tokens)


def default_deadline_s(reply_tokens: int) -> float:
    """Returns the time that a request with no deadline of its own is allowed, which grows with its `max_tokens`."""
    return default_deadline_ms(allowed_tokens(reply_tokens)) / 1000


def with_equal_tenants(fleet: Fleet, names: Iterable[str]) -> Fleet:
    """Returns the fleet with those tenants at their defaults, whatever it said of any by the same names."""
    tenants = {tenant.name: tenant for tenant in fleet.tenants} | {name: Tenant(name=name) for name in names}
    return replace(fleet, tenants=tuple(tenants.values()))


def length_of(text: Text) -> int:
    return sum(tokens for _, tokens in text)
