"""A request and its reply, as the API server and the scheduler core pass them to each other inside one process.

The API server submits a `Request` through the `SchedulerInterface`, with its prompt's token ids and block hashes.
The core answers through the `ApiServerInterface`. Only requests for real engines carry `Sampling`, because a
simulated engine gives all its probability to one token and fails no request.

Output tokens travel as a table with one row for each stream. Peak traffic is 7.5 million tokens a second, so
nothing on their path may cost a Python object for each. Rows have a fixed width, so that the frames of many pods
join into one table, which is checked in a few calls.
"""

import struct
from dataclasses import dataclass
from enum import Enum
from hashlib import sha256
from typing import Any, Literal, Protocol

import numpy as np
from msgspec import Struct
from msgspec.structs import replace
from numpy.typing import NDArray

from lanternfall.config.cost_model import Profile
from lanternfall.native.buckets import HASH_BYTES as HASH_BYTES
from lanternfall.native.events import digest_of
from lanternfall.native.mixing import BLOCK_TOKENS as BLOCK_TOKENS
from lanternfall.native.mixing import LAYER_GROUPS as LAYER_GROUPS
from lanternfall.native.narrowing import narrow, widen

# Blocks and their hashes.

TOKEN_BYTES = 4  # Tokens travel as little-endian uint32.
BLOCK_BYTES = BLOCK_TOKENS * TOKEN_BYTES  # Of a block's token ids, not of its KV cache.


def blocks_for(tokens: int) -> int:
    """How many blocks of memory hold that many tokens."""
    return -(-tokens // BLOCK_TOKENS)


def memory_blocks(profile: Profile) -> int:
    """How many blocks a pod's GPU memory holds."""
    return profile.memory_bytes // (profile.kv_bytes_per_token * BLOCK_TOKENS)


def reusable_blocks(context_tokens: int) -> int:
    """The most that a context can take from a prefix cache. As in vLLM, its last token is always computed."""
    return (context_tokens - 1) // BLOCK_TOKENS


class PrefixHasher:
    """Computes the block hashes that identify prefixes.

    A prompt is cut into blocks, and each block's hash covers everything before it, so one comparison tells
    whether two prompts agree up to there. The hash is SHA-256 under the cluster's secret: a client that cannot
    compute it cannot search for a collision. Hashes are packed end to end in `bytes`, and only whole blocks
    have one.
    """

    def __init__(self, secret: bytes) -> None:
        self._key = sha256(b"prefix hashes\0" + secret).digest()

    def root(self, cache_domain: str, cache_salt: str = "", adapter: str = "") -> bytes:
        """Stands before a prompt's first block. Prompts with different roots share nothing."""
        scope = f"{len(cache_domain)}:{cache_domain}{cache_salt}".encode(errors="surrogatepass")
        if adapter:  # No other scope starts with a letter.
            scope = f"adapter{len(adapter)}:{adapter}".encode() + scope
        return sha256(self._key + b"root" + scope).digest()[:HASH_BYTES]

    def chain(self, previous: bytes, tokens: bytes) -> bytes:
        """The hashes of the whole blocks in `tokens`, which follow the root or block named `previous`."""
        key, hashes = self._key, []
        for end in range(BLOCK_BYTES, len(tokens) + 1, BLOCK_BYTES):
            previous = sha256(key + previous + tokens[end - BLOCK_BYTES : end]).digest()[:HASH_BYTES]
            hashes.append(previous)
        return b"".join(hashes)

    def extend(self, root: bytes, hashes: bytes, tokens: bytes) -> bytes:
        """The hashes of all of `tokens`, given `hashes` for some prefix of them (or none)."""
        hashed_bytes = len(hashes) // HASH_BYTES * BLOCK_BYTES
        return hashes + self.chain(hashes[-HASH_BYTES:] or root, tokens[hashed_bytes:])


def shared_blocks(one: bytes, other: bytes) -> int:
    """How many leading hashes agree. A hash covers all before it, so bisection finds the first that differs."""
    low, high = 0, min(len(one), len(other)) // HASH_BYTES
    while low < high:
        middle = (low + high) // 2
        at = middle * HASH_BYTES
        if one[at : at + HASH_BYTES] == other[at : at + HASH_BYTES]:
            low = middle + 1
        else:
            high = middle
    return low


def grown(array: NDArray[np.generic], length: int) -> NDArray:  # type: ignore[type-arg]
    """A copy with zeros added at the end."""
    longer = np.zeros((length, *array.shape[1:]), array.dtype)
    longer[: len(array)] = array
    return longer


# Token rows.

Rows = NDArray[np.uint32]

SLOT = 0  # With SERIAL, the attempt: `serial << 32 | slot`.
SERIAL = 1
POSITION = 2  # Of the row's first token, within the reply.
COUNT = 3  # How many of the token columns are filled.
END = 4  # Whether the reply ends after them, and why.
TOKENS = 5  # The first token column.
ROW_TOKENS = 11
ROW_WORDS = TOKENS + ROW_TOKENS
ROW_BYTES = 4 * ROW_WORDS

GOES_ON, STOPPED, AT_LENGTH = 0, 1, 2  # The values of END.
FINISH_REASON_OF = {STOPPED: "stop", AT_LENGTH: "length"}

_HEAD = struct.Struct("<QIII")


def unpack_rows(packed: bytes) -> Rows:
    return np.frombuffer(packed, np.uint32).reshape(-1, ROW_WORDS)


def pack_row(attempt: int, position: int, tokens: bytes, end: int) -> bytes:
    head = _HEAD.pack(attempt, position, len(tokens) // 4, end)
    return (head + tokens).ljust(ROW_BYTES, b"\0")


def starts_a_reply(packed: bytes) -> bool:
    return len(packed) == ROW_BYTES and _HEAD.unpack_from(packed)[1] == 0


def attempt_of(packed: bytes, row: int) -> int:
    return int(_HEAD.unpack_from(packed, row * ROW_BYTES)[0])


# What only real engines need.


class RenderedPrompt(Struct, frozen=True, array_like=True, gc=False):
    """What an engine makes of a request's text."""

    tokens: bytes
    max_tokens: int | None = None  # Where it would end the reply, if that is before its context window does.
    parses_reasoning: bool = False


class Passthrough(Struct, frozen=True, array_like=True, gc=False):
    """Asks for a reply as the engine writes it, through its own grammars and parsers, and not only its tokens."""

    chat: bool
    fields: bytes  # A JSON object: the part of the client's request that only the engine reads.
    choices: int  # OpenAI's `n`. They are made one after another, so that their tokens have one order.
    max_tokens: int  # Of each choice.
    # The client did not ask for a stream, so the engine is not asked for one: its streaming parsers read some
    # texts differently, and may even name another tool.
    is_whole: bool = False


class Delta(Struct, frozen=True, array_like=True, gc=False):
    """One event of a passthrough reply. An unstreamed reply's deltas join into a line of JSON for each choice."""

    tokens: bytes
    choice: bytes  # The JSON of its one choice.
    reasoning_tokens: int | None = None  # With the last: those of the whole reply, if the engine counts them.


_NEARLY_GREEDY = 0.01


class Sampling(Struct, frozen=True, array_like=True, gc=False):
    """How each token is chosen. `None` leaves a setting to the engine, whose default may be the model's own."""

    seed: int  # Fixed at admission, so that every attempt draws the same random numbers.
    temperature: float | None = None
    top_p: float | None = None
    top_k: int | None = None
    min_p: float | None = None
    repetition_penalty: float | None = None
    presence_penalty: float | None = None
    frequency_penalty: float | None = None
    min_tokens: int = 0
    passthrough: Passthrough | None = None

    @property
    def choices(self) -> int:
        return self.passthrough.choices if self.passthrough else 1

    @property
    def is_whole(self) -> bool:
        return self.passthrough is not None and self.passthrough.is_whole

    def is_plain(self, defaults: "SamplingDefaults | None") -> bool:
        """Whether each token is known to be drawn at random from its context alone, wherever the prompt ended."""
        settings: list[Any] = [
            getattr(defaults, name, None) if getattr(self, name) is None else getattr(self, name)
            for name in ("temperature", "top_p", "top_k", "min_p", "presence_penalty", "frequency_penalty")
        ]
        temperature, top_p, top_k, min_p, presence, frequency = settings
        if self.passthrough or None in settings or presence or frequency:
            return False
        return top_k != 1 and bool(min(temperature, top_p, 1 - min_p) > _NEARLY_GREEDY)


class SamplingDefaults(Struct, frozen=True, gc=False):
    """What an engine uses where a request says nothing. These are vLLM's own, and a model may bring others."""

    temperature: float = 1.0
    top_p: float = 1.0
    top_k: int = 0
    min_p: float = 0.0
    repetition_penalty: float = 1.0
    presence_penalty: float = 0.0
    frequency_penalty: float = 0.0


# Of a logprob, on average. Float32 stays far below the least. Unrelated weights differ by over 1.
LEAST_NOISE, MOST_NOISE, _NOISES_ALLOWED = 1e-4, 0.075, 4


class EngineModel(Struct, frozen=True, array_like=True, gc=False):
    """What is known of the model that a real engine serves."""

    source: str  # The folder or name that the engine was started with.
    logprobs: tuple[float, ...]  # Of fixed tokens after fixed prompts, if the engine gives them.
    defaults: SamplingDefaults | None  # If the engine shows them.
    age_s: float = 0.0  # How long the fleet is known to have served it.
    noise: float = MOST_NOISE  # How far the engine's own rounding moves a logprob.
    adapters: "dict[str, EngineModel]" = {}  # By name. An offer has only the one that it needs.
    samples_plainly: bool = False  # It does not show its `defaults`, but was seen to have plain ones.
    long_logprobs: tuple[float, ...] = ()  # After long prompts, if those fit its window.
    long_noise: float = 0.0  # The same as `noise`, for those.
    sliding_window: str = ""  # As its metrics show it, if they do.

    @property
    def repeats_itself(self) -> bool:
        return self.noise <= LEAST_NOISE

    def difference_from(self, wanted: "EngineModel") -> str:
        """Empty if they seem to be the same model, whatever their adapters."""
        if self.source != wanted.source:
            return f"it was started with {self.source}, and not {wanted.source}"
        if _differ(self.logprobs, wanted.logprobs, max(min(self.noise, wanted.noise), LEAST_NOISE)):
            return f"its copy of {self.source} has other weights, or another precision"
        if self.sliding_window and wanted.sliding_window and self.sliding_window != wanted.sliding_window:
            return f"its sliding window is {self.sliding_window}, and not {wanted.sliding_window}"
        if _differ(self.long_logprobs, wanted.long_logprobs, max(self.long_noise, wanted.long_noise)):
            return "it answers long prompts differently, as with other RoPE scaling"
        if self.defaults and wanted.defaults and self.defaults != wanted.defaults:
            return "it has other defaults for sampling"
        return ""


def _differ(logprobs: tuple[float, ...], wanted: tuple[float, ...], noise: float) -> bool:
    """Another model moves nearly all logprobs. Rounding moves some as far, by sending a token to another expert."""
    gaps = sorted([abs(one - other) for one, other in zip(logprobs, wanted, strict=False)])
    return bool(gaps) and gaps[len(gaps) // 4] > _NOISES_ALLOWED * noise


class EngineFailure(Struct, frozen=True, array_like=True, gc=False):
    """Why an engine did not finish a request, in the terms that its client will be given."""

    status: int
    code: str
    message: str
    param: str | None = None

    @property
    def is_permanent(self) -> bool:
        """Whether another attempt would fail in the same way."""
        return self.status < 500


DIVERGED = EngineFailure(
    409,
    "resume_mismatch",
    "The engine was lost, and the reply that another made differs from what was delivered.",
)
ENGINE_DIED = EngineFailure(
    502, "engine_error", "Engines died while they had this request, so it was not given to another."
)

# The request, and the two interfaces that it crosses.

Transport = Literal["reuse", "recompute", "ship", "stream"]
# Whether a real engine reused or recomputed a prompt is unknown until it says how much it had cached.
ReportedTransport = Transport | Literal["unknown"]

# A stream that has been quiet for this long gets a keep-alive. Tokens come every 0.2 s, so one that is flowing
# needs none. The heartbeat that is promised adds a sweep's delay, and some slack for a busy event loop.
QUIET_S, HEARTBEAT_S = 0.25, 0.4
# A short deadline has a short margin, so its client must notice sooner. That costs a write between frames.
FAST_QUIET_S, FAST_HEARTBEAT_S = 0.1, 0.2
_SHORT_DEADLINE_S = 7.0
_DEFERRABLE_DEADLINE_S = 900.0  # Well above the default, so that only a client who asks is kept waiting.
ANY_OTHER = "*"  # A redirect hint that names no region: any other scheduler would do better.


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
    client: Any = None  # For the API server's own use.
    sampling: Sampling | None = None  # Only where the engines are real.
    follows_hints: bool = False  # Its client would rather be sent to another region at once than wait here.
    adapter: str = ""  # The LoRA adapter that it names, if any. Its `root` then depends on that.
    margin_s: float | None = None  # In place of the usual, if its client cannot go on to another scheduler.
    may_resume: bool = False  # If it is cancelled, its client may still come back for the rest.
    names_a_sample: bool = (
        True  # Whether its client chose the seed. If not, any fair sample is a right reply.
    )
    may_defer: bool = False  # Its call had a long enough deadline for that, before earlier tries used some.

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
        return self.flex and (self.may_defer or self.allowed_s >= _DEFERRABLE_DEADLINE_S)

    @property
    def allowed_s(self) -> float:
        """Rounded, so that every resume falls on the same side of a threshold as the first try did."""
        return round(self.deadline_s - self.arrived_s + (self.resume.spent_s if self.resume else 0.0), 6)

    @property
    def give_up_s(self) -> float:
        """When the request is ended with an error. It is the same instant for every resume."""
        return self.deadline_s - (
            deadline_margin_s(self.allowed_s) if self.margin_s is None else self.margin_s
        )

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
    # The next three add up to the context.
    reused_tokens: int  # Already at the decode pod.
    moved_tokens: int  # Transferred to the decode pod.
    recomputed_tokens: int  # Computed at the decode pod.
    predicted_s: float  # The predicted TTFT.
    cost_usd: float  # The planner's objective: lane time at congestion prices, egress and delay.
    reason: str
    offers: int  # How many offers this request has taken so far.
    alternatives: tuple[Alternative, ...] = ()
    expected_tokens: int = 0  # What the plan believed `cached_tokens` would be, at least.
    estimated: bool = False  # A real engine has not said what it had, so the counts of tokens are estimates.
    # The part of `cached_tokens` that was loaded from host memory. A real engine does not say.
    host_tokens: int | None = None
    # Whether `cached_tokens` counts on another request's prefill, which may be cancelled.
    awaits_prefix: bool = False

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

    def without_hand_off(self) -> "Placement":
        """This plan, once its decode pod has had to do the prefill too."""
        if not self.is_disaggregated:
            return self
        context_tokens = self.reused_tokens + self.moved_tokens + self.recomputed_tokens
        plan = replace(
            self, source_pod=None, prefill_pod=self.decode_pod, transport="unknown", estimated=True
        )
        return replace(plan, moved_tokens=0, recomputed_tokens=context_tokens - self.reused_tokens)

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


CUT_OFF, TAKEN_OVER = "scheduler_cut_off", "superseded"


class ApiServerInterface(Protocol):
    """The API server, as the scheduler core sees it.

    For each request it gets `refused`, or else `accepted`, tokens and `ended`. After `cancel` it gets nothing.
    The methods that only `return` are optional.

    Any of these may be called before `submit` returns. A resume is accepted at once, and never refused.
    """

    def refused(self, request: Request, why: Refusal) -> None: ...

    def accepted(self, request: Request, slot: int) -> None:
        """`slot` is a small number that names the stream in `deliver`. It is reused after the stream ends."""

    def placed(self, request: Request, placement: Placement) -> None:
        """Just before a new request's `accepted`, and again after each failover or migration."""

    def deliver(self, rows: Rows) -> None:
        """The next tokens of many streams: in order, never repeated, and at most one row for each.

        The API server may keep the table.
        """

    def ended(self, request: Request, ending: Ending) -> None: ...

    def hint(self, request: Request, move_to: str) -> None:
        """Suggests that the client go to that region, or to `ANY_OTHER` scheduler.

        Before `accepted`, the hint is passed on only if the request is refused.
        """
        return

    def let_go(self, request: Request, why: str = CUT_OFF) -> None:
        """Its client is better off elsewhere, or is there already. A resumable stream should be cancelled."""
        return

    def set_degraded(self, is_degraded: bool) -> None:
        """Whether this scheduler is much slower than its neighbours, so that new requests should avoid it."""
        return

    def started(self, request: Request) -> None:
        """The engine has made the first token of a reply that is not streamed."""
        return

    def measured(self, request: Request, cached_tokens: int) -> None:
        """How much of the context was really cached, if its placement did not know or was wrong."""
        return

    def recomputed(self, request: Request) -> None:
        """The decode pod of its placement went without the hand-off."""
        return

    def pass_through(self, request: Request, deltas: list[Delta], *, from_start: bool) -> None:
        """The next deltas of a passthrough reply, or the first of another attempt.

        `deliver` brings their tokens.
        """
        return

    def has_sent_tokens(self, request: Request) -> bool:
        """Whether its client has any of the reply. One that is not streamed has none until the end."""
        return True

    def start_afresh(self, request: Request) -> None:
        """Forgets the tokens so far, of which the client has none. `deliver` then begins again."""
        return

    def failed(self, request: Request, failure: EngineFailure) -> None:
        """In place of `refused` or `ended`, when real engines will not or cannot finish the request."""
        return


class SchedulerInterface(Protocol):
    """The scheduler core, as an API server sees it.

    All its calls are safe from inside an `ApiServerInterface` callback.
    """

    def submit(self, request: Request) -> None: ...

    def engines_repeat_themselves(self) -> bool:
        """Whether the fleet's real engines are known to make the same reply every time."""

    def reply_so_far(self, request: Request) -> bytes:
        """Its packed tokens from the very first, or none once it has ended."""

    def cancel(self, request: Request) -> None:
        """Frees all that the request holds. Harmless if it has ended."""
