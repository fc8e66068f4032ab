"""One request's state in a real engine: its KV cache's hand-off, its tokens, and how it continues after a failover.

A stock engine knows only separate HTTP requests. What joins a prefill, a hand-off and a decode into one sequence
is kept here, by the pod.
"""

import asyncio
import time
from array import array
from collections.abc import Callable
from dataclasses import dataclass, field
from math import inf
from statistics import median

from msgspec.structs import replace

from lanternfall.engine.interface import Sequence
from lanternfall.engine.remote.client import Generation, Output, Stats
from lanternfall.engine.remote.errors import EngineError
from lanternfall.engine.remote.joining import joined
from lanternfall.engine.remote.leases import Export, Handoff
from lanternfall.engine.remote.memory import Reservation
from lanternfall.engine.remote.shelf_files import IncomingFile, OutgoingFile
from lanternfall.native.events import digest_of
from lanternfall.protocol.reply import DIVERGED, Delta, EngineFailure
from lanternfall.protocol.sampling import Sampling
from lanternfall.protocol.serving import (
    CacheHit,
    DeclineReason,
    Offer,
    PassthroughDeltas,
    Recomputed,
    Reply,
    Urgency,
    Working,
    passthrough_messages,
)
from lanternfall.protocol.tokens import (
    BLOCK_BYTES,
    GOES_ON,
    ROW_TOKENS,
    TOKEN_BYTES,
    pack_row,
)

_RUN_BYTES = ROW_TOKENS * TOKEN_BYTES
_CRAWLING_S, _CRAWLING_SLOWDOWN = 1.0, 3
_TIMING_LASTS_S = (
    300.0  # The engine may have been slow just then, and a refused request never times it again.
)
_RUN_STEPS, _NEWSWORTHY = 32, 0.9  # Every scheduler hears of each new quickest step.

News = CacheHit | Recomputed | Working | PassthroughDeltas


@dataclass(slots=True, eq=False, kw_only=True)
class RemoteSequence(Sequence):
    """One sequence's state in a real engine."""

    offer: Offer
    prefix: bytes  # The tokens before the offer's, as far as they are known.
    subscribers: int
    opened_s: float = field(default_factory=lambda: time.monotonic())  # Virtual time replaces that function.
    offloads: bool = True
    reservation: Reservation = field(default_factory=Reservation)
    # Summed over its requests, by the engines' own figures. It is `None` once one of them has given none.
    computed_tokens: int | None = 0
    inbound: Export | None = None  # Until the engine has been told to fetch it.
    outbound: Export | None = None
    incoming: IncomingFile | None = None  # These two are for KV cache that crosses a link.
    outgoing: OutgoingFile | None = None
    task: asyncio.Task[None] | None = None  # Its request in the engine. It has one at a time.

    on_accepted: Callable[[], None] | None = None
    owner: int = 0
    prompt: bytes = b""  # The prompt of the request that makes its reply, once that is submitted.
    sent: bytes = b""  # The reply from its first token, whoever made that, as far as it has left this pod.
    unsent: bytes = b""
    end: int = GOES_ON
    has_given_up: bool = False
    hides_steps: bool = False  # As in `Output`.
    is_between_choices: bool = False  # The next one may be in the engine's queue.
    is_compiling: bool = False  # The engine is taking long over its grammar, or over a replay.
    is_catching_up: bool = False  # It has begun to make a reply again, and is short of what was delivered.
    went_without_hand_off: bool = False  # Another engine prefilled for it, but this one did so again.
    knows_hit: bool = False  # `computed_tokens` has counted the request for its reply.
    began_at_steps: float = 0.0  # The engine's count of steps at its first output.
    outputs: int = 0  # How many times the engine has given it tokens.
    output_s: float = 0.0  # When it last did.
    polled_outputs: int = 0  # How many of those outputs the agent has polled.
    scraped_outputs: int = 0  # How many it had when the engine's metrics were last read.
    on_output: Callable[[], None] | None = None  # Called once: at the next output, or when the request ends.
    deltas: list[Delta] = field(default_factory=list)  # Of a passthrough reply, from its start.
    sent_deltas: int = 0

    @property
    def tokens(self) -> bytes:
        """The whole context. A pod that only supplies a prefix knows no more than that."""
        if not self.offer.tokens:
            return self.prefix
        return self.prefix[: self.offer.first_block * BLOCK_BYTES] + self.offer.tokens

    @property
    def is_whole(self) -> bool:
        """Whether its reply is unstreamed, so that the engine gives it all at once."""
        reply = self.offer.reply
        return bool(reply and reply.sampling and reply.sampling.is_whole)

    @property
    def shows_steps(self) -> bool:
        """Whether its engine gives each token as it is made, so that silence means trouble."""
        return not (self.is_whole or self.hides_steps)

    @property
    def is_owed_tokens(self) -> bool:
        """Whether it has begun, so that each step of its engine should give it one."""
        return self.shows_steps and self.outputs > 0 and not self.is_between_choices

    @property
    def takes_over(self) -> bool:
        """Whether it is either end of a running reply's move."""
        return bool(self.offer.route[-1].takes_over)

    @property
    def would_hold_up_a_move(self) -> bool:
        """Whether it was to be restored, and could only be made again while its old attempt is held."""
        reply = self.offer.reply
        is_made_again = reply and reply.restore_seed is not None and not reply.continues
        return bool(is_made_again) and self.offer.urgency is Urgency.MIGRATE

    @property
    def length(self) -> int:
        """In tokens, with those that it has made here."""
        reply = self.offer.reply
        made_bytes = len(self.sent) + len(self.unsent) - len(reply.so_far) if reply else 0
        return self.offer.context_tokens + max(made_bytes, 0) // TOKEN_BYTES

    @property
    def with_reply(self) -> bytes:
        """The prompt, and as much of the reply as has left this pod."""
        reply = self.offer.reply
        return self.tokens + self.sent[len(reply.given) if reply else 0 :]

    @property
    def computed(self) -> bytes:
        """The tokens whose KV cache it has left in the engine. A reply's last token has none."""
        reply = self.offer.reply
        if reply is None or not self.outputs or sampling_of(reply).choices > 1:
            return self.tokens[: self.cached_blocks * BLOCK_BYTES]
        return self.tokens + self.sent[len(reply.given) : -TOKEN_BYTES]

    def has_flowed(self) -> bool:
        """Whether it is a stream that has had tokens since this was last asked, and is due more."""
        before, self.scraped_outputs = self.scraped_outputs, self.outputs
        return self.is_owed_tokens and self.outputs > before and bool(self.task and not self.task.done())

    def handoff_of(self, export: Export) -> Handoff:
        """The pod that made it had its offer from this one, so no clocks need agree."""
        return Handoff(export.transfer_params, self.opened_s + export.waited_s, export.lease_s)

    def note_request(self, prompt_tokens: int, cached_tokens: int | None) -> None:
        """Counts what one request computed. Hits cannot be added up, since a chunk hits on the chunks before it."""
        if self.computed_tokens is not None:
            self.computed_tokens = (
                None if cached_tokens is None else self.computed_tokens + prompt_tokens - cached_tokens
            )
        # A hit ends at the first miss. What a reply found when it moved here says nothing of its prompt.
        if (self.knows_hit or self.computed_tokens) and self.offer.urgency is not Urgency.MIGRATE:
            self.measured_hit_tokens = self.hit_tokens(prompt_tokens)

    def hit_tokens(self, of_tokens: int) -> int | None:
        return None if self.computed_tokens is None else max(of_tokens - self.computed_tokens, 0)

    def take_rows(self, end: int) -> bytes:
        """Its unsent tokens as token rows. An ending that comes after its last token gets a row of its own."""
        tokens, position = self.unsent, len(self.sent) // TOKEN_BYTES
        self.sent, self.unsent = self.sent + tokens, b""
        return b"".join(
            pack_row(
                self.attempt,
                position + start // TOKEN_BYTES,
                tokens[start : start + _RUN_BYTES],
                end if start + _RUN_BYTES >= len(tokens) else GOES_ON,
            )
            for start in range(0, len(tokens), _RUN_BYTES) or [0] * (end != GOES_ON)
        )

    def take_news(self, steps: float, *, is_engine_well: bool) -> list[News]:
        """Returns what its scheduler must hear ahead of its tokens. Call before `take_rows`."""
        news: list[News] = []
        has_ended = self.end != GOES_ON
        if self.went_without_hand_off and (not self.polled_outputs or has_ended):
            news.append(Recomputed(self.attempt))
        if self.measured_hit_tokens is not None and (not self.polled_outputs or has_ended):
            news.append(CacheHit(self.attempt, self.measured_hit_tokens))
        if not (has_ended or self.has_given_up):
            news += self._signs_of_work(steps, is_engine_well=is_engine_well)
        self.polled_outputs = self.outputs
        return [*news, *self._take_passthrough()]

    def _signs_of_work(self, steps: float, *, is_engine_well: bool) -> list[Working]:
        if self.is_compiling:
            return [Working(self.attempt, has_started=False)] if is_engine_well else []
        if not self.shows_steps:  # All that can be known is that the engine has its request, and is well.
            working = Working(self.attempt, estimated_tokens=max(int(steps - self.began_at_steps), 0))
            return [working] if is_engine_well and self.outputs else []
        return [Working(self.attempt)] if self.outputs > self.polled_outputs and not self.unsent else []

    def _take_passthrough(self) -> list[PassthroughDeltas]:
        """A reply that is being made again has no deltas until it has caught up."""
        if not self.deltas or not (self.unsent or self.end != GOES_ON):
            return []
        first = self.sent_deltas
        if not self.is_whole:
            self.deltas[first:] = joined(self.deltas[first:])
        self.sent_deltas = len(self.deltas)
        position = len(self.sent) // TOKEN_BYTES if first else 0
        return list(passthrough_messages(self.attempt, self.deltas[first:], self.end, first, position))

    def give_up(self, decline_reason: DeclineReason, error: EngineFailure | None) -> None:
        """A `failure` would end its job at once, so there is none if it has tokens that must be sent first."""
        self.has_given_up, self.error = True, error
        self.failure = None if self.outputs else decline_reason

    def accept(self) -> None:
        on_accepted, self.on_accepted = self.on_accepted, None
        if on_accepted:
            on_accepted()

    def wake(self) -> None:
        on_output, self.on_output = self.on_output, None
        if on_output:
            on_output()

    def close_files(self) -> None:
        for file in filter(None, (self.incoming, self.outgoing)):
            file.close()

    def abort(self) -> None:
        """Disconnects, which is what makes an engine abort a request."""
        if self.task:
            self.task.cancel()
        self.task = self.on_accepted = None


# An offer with no sampling settings means greedy decoding.
_GREEDY = Sampling(seed=0, temperature=0.0)
_TOO_LONG = EngineFailure(
    400, "context_length_exceeded", "The prompt and all the choices together are too long.", "n"
)
SMALLER_WINDOW = EngineFailure(
    502, "engine_error", "The engines that are left have too small a context window for this reply."
)


def sampling_of(reply: Reply) -> Sampling:
    return reply.sampling or _GREEDY


def needs_seed(reply: Reply) -> bool:
    return reply.names_a_sample and sampling_of(reply).temperature != 0


def window_failure(context_tokens: int, window_tokens: int) -> EngineFailure | None:
    """Schedulers check this too, but one that has only just started may not have heard of the window yet."""
    if context_tokens < window_tokens:
        return None
    rule = f"Prompt and reply together may have {window_tokens} tokens, and the prompt has {context_tokens}."
    return EngineFailure(400, "context_length_exceeded", rule, "prompt")


class Continuation:
    """How an engine carries on with a reply of which a client already has some.

    What was delivered cannot simply become the end of the prompt, even for a greedy reply. An engine seeds its
    random numbers once for each request; grammars, parsers and penalties, which the model may have by default,
    count only the reply; and a prefill rounds differently from the decode steps that it replaces. So the reply is
    made again from its start, and each token is checked against what was delivered. Nothing new is released until
    all have matched, so the client gets the reply that one undisturbed engine would have made, or an error.

    The scheduler may give tokens as context after all: see `Mobility`. They then end the prompt, unless the reply
    is restored. The engine gives those out again at once, so they are checked in the same way.
    """

    def __init__(self, reply: Reply, context: bytes, salt: bytes, window_tokens: int) -> None:
        given, sampling = reply.given, sampling_of(reply)
        if reply.is_restored:
            given, context = b"", context.removesuffix(given)
        self._unverified, given_tokens = reply.so_far[len(given) :], len(given) // TOKEN_BYTES
        context_tokens, passthrough = len(context) // TOKEN_BYTES, sampling.passthrough
        due_tokens = min(
            reply.max_tokens - given_tokens,
            passthrough.max_tokens if passthrough else reply.max_tokens,
            (reply.window_tokens or window_tokens) - context_tokens,
        )
        max_tokens = min(due_tokens, window_tokens - context_tokens)
        # A choice of this length has met this engine's window, which is smaller than the reply's own.
        self._cut_tokens, self._choice_tokens = max_tokens if max_tokens < due_tokens else None, 0
        self._left_tokens, self._resumed, self._so_far, self._held = (
            max_tokens,
            reply.resumed,
            reply.so_far,
            b"",
        )
        self._overrun = EngineError("it made more tokens than it was asked for")
        if sampling.choices > 1:
            self._left_tokens = reply.max_tokens
            self._overrun = EngineError("its choices are too long", _TOO_LONG)
        sampling = replace(sampling, min_tokens=max(sampling.min_tokens - given_tokens, 0))
        self.generation = Generation(
            context,
            salt,
            max_tokens,
            reply.ignore_eos,
            sampling,
            repeated=self._unverified,
            restores=reply.is_restored,
            image_chat=reply.image_chat,
        )

    @property
    def is_catching_up(self) -> bool:
        return bool(self._unverified or self._resumed)

    def new_tokens(self, output: Output) -> bytes:
        """The output's tokens that the client does not have yet, packed."""
        self._left_tokens -= len(output.tokens)
        if self._left_tokens < 0:
            raise self._overrun
        self._choice_tokens += len(output.tokens)
        if self._cut_tokens and self._choice_tokens >= self._cut_tokens:
            raise EngineError("its context window is too small for a reply", SMALLER_WINDOW)
        self._choice_tokens *= not output.ends_choice
        tokens = array("I", output.tokens).tobytes()
        repeated, tokens = tokens[: len(self._unverified)], tokens[len(self._unverified) :]
        has_matched = self._unverified.startswith(repeated)
        self._unverified = self._unverified[len(repeated) :]
        if not has_matched or (self._unverified and output.end != GOES_ON):
            raise EngineError("a reply that was made again differs from what was delivered", DIVERGED)
        return self._once_resumed(tokens, output.end)

    def _once_resumed(self, tokens: bytes, end: int) -> bytes:
        """A scheduler knows only a digest of what a resuming client has, so tokens are held until that is met."""
        if self._resumed is None:
            return tokens
        position, digest, key = self._resumed
        self._held += tokens
        if len(self._so_far) + len(self._held) < position * TOKEN_BYTES and end == GOES_ON:
            return b""
        if digest_of((self._so_far + self._held)[: position * TOKEN_BYTES], key) != digest:
            raise EngineError("a reply that was made again differs from what its client has", DIVERGED)
        self._resumed = None
        return self._held


class StepCounter:
    """Counts a real engine's decode steps, which it does not show, from the tokens that its streams get.

    The agent judges an engine's speed by this count. A stream also stands still while its KV cache is fetched, and
    from its last token until the agent polls. Neither says that the engine is slow, so whenever no stream is
    between its first token and its last, the count rises as the cost model says.
    """

    def __init__(self, now_s: float, step_s: float) -> None:
        self.step_s = step_s  # Modelled, for the batch as it is now.
        self._steps, self._streams, self._at_s = 0.0, 0, now_s
        self._risen_s = now_s  # About when the count last rose.
        self._scraped = -inf, Stats()
        self._scraped_step_s = 0.0
        self.quickest_step_s = (
            0.0  # Over a run of one stream's tokens, while it had no other. 0 until it has had one.
        )
        self._gaps_s: list[float] = []  # Of the present run. A pause or a prefill does not move their median.
        self._token_s = self._timed_s = now_s

    def steps(self, now_s: float) -> float:
        if not self._streams:
            self._steps += (now_s - self._at_s) / self.step_s
            self._risen_s = now_s
        self._at_s = now_s
        return self._steps

    @property
    def is_crawling(self) -> bool:
        """Whether an unstreamed reply's steps are so slow that a stream would be raced."""
        return self._scraped_step_s > max(_CRAWLING_S, _CRAWLING_SLOWDOWN * self.step_s)

    def add_streams(self, streams: int, now_s: float) -> None:
        self.steps(now_s)
        self._streams += streams
        self._gaps_s, self._token_s = [], now_s

    def note_tokens(self, tokens: int, now_s: float) -> None:
        self._steps += tokens / self._streams
        self._risen_s = self._at_s
        if self._streams == 1 and tokens and not self._scraped_step_s:
            self._gaps_s += [(now_s - self._token_s) / tokens] * min(tokens, _RUN_STEPS // 4)
        self._token_s = now_s
        if len(self._gaps_s) >= _RUN_STEPS:
            step_s, self._gaps_s, self._timed_s = max(median(self._gaps_s), 1e-6), [], now_s
            if not self.quickest_step_s or step_s < _NEWSWORTHY * self.quickest_step_s:
                self.quickest_step_s = step_s

    def note_stats(self, stats: Stats, now_s: float, *, has_unstreamed: bool) -> None:
        """An unstreamed reply shows no step, so only the engine's own counts give its pace."""
        if now_s > self._timed_s + _TIMING_LASTS_S:
            self.quickest_step_s = 0.0
        (then_s, then), self._scraped = self._scraped, (now_s, stats if has_unstreamed else Stats())
        running, self._scraped_step_s = min(then.running or 0, stats.running or 0), 0.0
        if has_unstreamed and then.made_tokens is not None and stats.made_tokens is not None:
            self._scraped_step_s = (
                (now_s - then_s) * running / max(stats.made_tokens - then.made_tokens, running, 1)
            )

    def excuse_silence(self, now_s: float) -> None:
        """The wait for a connection that was lost would make the engine look hundreds of times too slow."""
        if self._streams:
            self._steps += (now_s - self._risen_s) / self.step_s
            self._risen_s = now_s
