"""A request as the API server hands it to the scheduler core, and the timing that its deadline implies."""

from collections.abc import Sequence
from dataclasses import InitVar, dataclass, field
from math import inf
from typing import Any

from msgspec import Struct

from lanternfall.native.events import digest_of
from lanternfall.protocol.residency import Residency
from lanternfall.protocol.sampling import Sampling
from lanternfall.protocol.tokens import (
    TOKEN_BYTES,
    Prompt,
)


class TemplateHabits(Struct, frozen=True, array_like=True, gc=False):
    """What a dialect must know of a model's chat template, to make a chat of a request."""

    takes_later_system_messages: bool = True
    least_effort: str = "none"  # The `reasoning_effort` with which the model reasons least.


EFFORTS = ("none", "low", "medium", "high", "xhigh", "max")


def least_effort_of(prompts: Sequence[object]) -> str:
    """Takes a template's prompt for each of `EFFORTS`, or None where it refuses one.

    It cannot turn reasoning off if it refuses the effort `none`, or takes that for some other effort.
    """
    return EFFORTS[prompts[0] in (None, *prompts[1:])]


class RenderedPrompt(Struct, frozen=True, array_like=True, gc=False):
    """What an engine makes of a request's text."""

    tokens: bytes
    max_tokens: int | None = None  # Where it would end the reply, if that is before its context window does.
    parses_reasoning: bool = False


# A stream that has been quiet for this long gets a keep-alive. Tokens come every 0.2 s, so one that is flowing
# needs none. The heartbeat that is promised adds a sweep's delay, and some slack for a busy event loop.
QUIET_S, HEARTBEAT_S = 0.25, 0.4
# A short deadline has a short margin, so its client must notice sooner. That costs a write between frames.
FAST_QUIET_S, FAST_HEARTBEAT_S = 0.1, 0.2
_SHORT_DEADLINE_S = 7.0
DEFERRABLE_DEADLINE_S = 900.0
DEFAULT_DEADLINE_S = 600.0
_DEFAULT_MS_PER_TOKEN = 100


def default_deadline_ms(max_tokens: int) -> int:
    """Returns the time allowed for a reply of at most that many tokens, if its client names none."""
    return max(int(1000 * DEFAULT_DEADLINE_S), _DEFAULT_MS_PER_TOKEN * max_tokens)


@dataclass(slots=True, frozen=True)
class Resume:
    """Where an earlier connection left off."""

    position: int  # How many tokens the client has.
    digest: int  # Of those tokens. A continuation that differs is an error.
    digest_key: int
    decode_pod: str  # The pod that probably still has them.
    spent_s: float = 0.0  # How much of its allowed time the request has used.
    tokens: bytes = b""  # Those that the client has, packed, if it sent them back and they match.
    # The position and digest of the most that any connection was sent, if that is more. Only real engines need it.
    sent: tuple[int, int] | None = None
    # Those of every connection. A partition can leave two with different tokens, and then no reply will do.
    each_sent: frozenset[tuple[int, int]] = frozenset()
    # Whether no client can have more than `furthest`: this one says so, or every connection is accounted for.
    is_sure: bool = False
    has_ended: bool = False  # A connection is on record as completed or failed, so nothing new may be added.
    is_checked: bool = False  # The records show that no other attempt followed the one at `decode_pod`.
    attempt_number: int | None = None  # Of the attempt to claim. `None` if all make the same reply.

    @property
    def furthest(self) -> tuple[int, int]:
        return self.sent or (self.position, self.digest)

    def is_met_by(self, reply: bytes) -> bool:
        """Whether it begins with all that this client has, and all that was sent on any connection."""
        return all(
            len(reply) >= position * TOKEN_BYTES
            and digest_of(reply[: position * TOKEN_BYTES], self.digest_key) == digest
            for position, digest in {(self.position, self.digest), self.furthest, *self.each_sent}
        )

    def matches(self, tokens: bytes) -> bool:
        """Whether these are exactly the tokens that were delivered."""
        return (
            len(tokens) == self.position * TOKEN_BYTES and digest_of(tokens, self.digest_key) == self.digest
        )


def deadline_margin_s(allowed_s: float, *, can_resume: bool = True) -> float:
    """How long before its deadline a request is ended with an error.

    The scheduler may freeze just before then. From a deadline of 2 s up, the margin covers a missed heartbeat
    and two round trips across the world: one to find a running scheduler, and one to hear the ending from it.
    """
    if (
        allowed_s < 1.0 or not can_resume
    ):  # This only covers the request's way here, and the error's way back.
        return min(0.15 * allowed_s, 0.5)
    return min(0.5 * allowed_s, 0.75 + 0.045 * allowed_s, 1.25)


@dataclass(slots=True, eq=False)
class PromptGroup:
    """The prompts of one call. They compete for the same pods, and to refuse one is to refuse them all."""

    prompts: int
    tokens: int
    has_begun: bool = False  # A pod has taken one of them.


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
    sim_output_tokens: int = 0  # For the simulated engine. No plan may rest on it. 0 is none.
    flex: bool = False
    resume: Resume | None = None
    client: Any = None  # For the API server's own use.
    reply: bytes = b""  # Its tokens, once it has completed and left the core.
    sampling: Sampling | None = None  # Only where the engines are real.
    follows_hints: bool = False  # Its client would rather be sent to another region at once than wait here.
    adapter: str = ""  # The LoRA adapter that it names, if any. Its `root` then depends on that.
    margin_s: InitVar[float | None] = None  # In place of the usual, if its client cannot go elsewhere.
    may_resume: bool = False  # If it is cancelled, its client may still come back for the rest.
    names_a_sample: bool = (
        True  # Whether its client chose the seed. If not, any fair sample is a right reply.
    )
    continues_on_loss: bool = False  # Its caller chose that, even if it is greedy or has a seed.
    may_defer: bool = False  # Its call had a long enough deadline for that, before earlier tries used some.
    model: str = ""  # A key of `Fleet.model_named`.
    # Of the weights that make its reply, once it has been offered: see `ServedModel.id_with`. A resume brings it.
    identity: int = 0
    window_tokens: int = 0  # The real engines' window that it was accepted under. A resume brings it too.
    call_seed: int = 0  # The default seed that it shares with the other tries of its call, if it has a key.
    has_stops: bool = False  # Its scheduler may end it at a stop string.
    estimated_tokens: int = 0  # What its engine has made so far of a reply that it gives only at the end.
    made_tokens: int = 0  # How long its reply is known to have grown, once its client has left.
    runs_on_until_s: float = -inf  # Until then, the attempt that its client left is taken to be running.
    inherited_tokens: int = 0  # Of a resume: those that had been made for earlier connections.
    has_default_deadline: bool = False  # It then also ends after `DEFAULT_DEADLINE_S` without a token.
    worked_s: float = (
        -inf
    )  # When its engine last showed that it is making tokens, which it sends only at the end.
    started_late: bool = False  # Its first token missed the TTFT SLO.
    group: PromptGroup | None = None
    residency: Residency | None = None  # If it is bound. Its `root` then depends on that.
    image_chat: bytes = b""  # The JSON of its messages, if they have images. See `protocol.images`.
    allowed_s: float = field(init=False)  # From its first try's arrival to its deadline.
    give_up_s: float = field(init=False)  # When it is ended with an error. That is alike for every resume.
    heartbeat_s: float = field(init=False)  # The longest that a running scheduler promises to stay silent.

    def __post_init__(self, margin_s: float | None) -> None:
        exact_s = self.deadline_s - self.arrived_s + (self.resume.spent_s if self.resume else 0.0)
        # Rounded, so that every resume falls on the same side of a threshold as the first try did.
        self.allowed_s = allowed_s = (exact_s * 1e6 + 0.5) // 1 / 1e6 if exact_s < inf else inf
        self.give_up_s = self.deadline_s - (deadline_margin_s(allowed_s) if margin_s is None else margin_s)
        self.heartbeat_s = FAST_HEARTBEAT_S if allowed_s < _SHORT_DEADLINE_S else HEARTBEAT_S

    @property
    def is_passthrough(self) -> bool:
        return self.sampling is not None and self.sampling.passthrough is not None

    @property
    def known_tokens(self) -> int:
        """The least that its reply will have. `max_tokens` alone says nothing: most replies end long before."""
        if self.ignore_eos:
            return self.max_tokens
        return min(self.sampling.min_tokens * self.sampling.choices, self.max_tokens) if self.sampling else 0

    @property
    def is_deferrable(self) -> bool:
        """Whether it is flex work whose client has said that it can wait for minutes."""
        return self.flex and (
            self.may_defer or (not self.has_default_deadline and self.allowed_s >= DEFERRABLE_DEADLINE_S)
        )
