"""Turns outlines of requests into prompts, each with the reply that it must get.

Text is cut from one long run of random words, so a passage costs a slice. The reference state is a sum, so
it is kept for each shared context and each conversation, and only new tokens are mixed in. Earlier replies
are not kept at all: writing them again with the batch is cheaper than the memory for millions of them.
"""

from collections.abc import Generator, Iterable, Iterator
from dataclasses import dataclass
from functools import lru_cache
from itertools import islice

import numpy as np

from lanternfall.config.cost_model import DEFAULT_CONTEXT_TOKENS
from lanternfall.config.fleet import Fleet
from lanternfall.native.mixing import sum_of_terms
from lanternfall.protocol.reference import MASK, STAND_IN_ALPHABET, Tokens, continuation
from lanternfall.protocol.tokens import TOKEN_BYTES
from lanternfall_lab.workloads.replies import write_replies
from lanternfall_lab.workloads.scenario import (
    KEY_BITS,
    Arrival,
    Past,
    PastReply,
    Text,
    Thread,
    allowed_tokens,
    length_of,
)

_OFFSET_BITS = KEY_BITS // 2
_HEAD_TOKENS = 6
_BATCH = 8192
_ARRIVALS_BETWEEN_PAUSES = 32
CONTEXTS_KEPT = 2**16


@dataclass(frozen=True)
class Dialect:
    """The words to write with, and the packed tokens that the chat template puts around messages."""

    alphabet: Tokens
    words: Tokens
    before_system: bytes
    after_system: bytes  # Up to the user's first message.
    without_system: bytes  # The same, in a prompt with no system message.
    after_user: bytes  # Up to the reply.
    after_reply: bytes  # Up to the user's next message.


def _packed(*tokens: int) -> bytes:
    return np.array(tokens, np.uint32).tobytes()


STAND_IN = Dialect(
    STAND_IN_ALPHABET, STAND_IN_ALPHABET, _packed(0), _packed(2), _packed(0, 2), _packed(3), _packed(1, 2)
)


@dataclass(slots=True, eq=False)
class Call:
    """A request, ready to send."""

    arrival: Arrival
    message: Text
    past: Past
    history: list[tuple[Text, Tokens]]  # The same, with the replies written out.
    prompt_tokens: int
    reply: Tokens

    @property
    def max_tokens(self) -> int:
        return min(allowed_tokens(len(self.reply)), DEFAULT_CONTEXT_TOKENS - self.prompt_tokens)

    @property
    def finish_reason(self) -> str:
        return "stop" if len(self.reply) < self.max_tokens else "length"


def cut(corpus: memoryview, text: Text) -> list[memoryview]:
    """Half of a passage's key picks its first words and half the rest, so there are 2**44 passages."""
    pieces = []
    for key, tokens in text:
        head, body = (key >> _OFFSET_BITS), key & 2**_OFFSET_BITS - 1
        if tokens > _HEAD_TOKENS:
            pieces += [corpus[head : head + _HEAD_TOKENS], corpus[body : body + tokens - _HEAD_TOKENS]]
        else:
            pieces.append(corpus[head : head + tokens])
    return pieces


class Composer:
    def __init__(self, dialect: Dialect, fleet: Fleet | None = None, *, exact: bool = False) -> None:
        """`fleet` gives each model its salt. With `exact`, messages are shortened to make room for the template."""
        models = {"": fleet.default_model, **fleet.model_named} if fleet else {}
        self._salts = {name: model.salt for name, model in models.items()}
        self.dialect = dialect
        self._template_tokens = (
            len(dialect.without_system + dialect.after_user) // TOKEN_BYTES if exact else 0
        )
        draws = np.random.default_rng(0).integers(
            len(dialect.words), size=2**_OFFSET_BITS + DEFAULT_CONTEXT_TOKENS
        )
        self.corpus: Tokens = dialect.words[draws]
        self._corpus = self.corpus.data
        self._opening_state = lru_cache(CONTEXTS_KEPT)(self._sum_opening)

    def calls(self, arrivals: Iterable[Arrival]) -> Iterator[Call | None]:
        """In order. Yields `None` about every millisecond of work, so that an event loop can get on."""
        batch: list[Arrival] = []
        threads: set[Thread] = set()
        for arrival in arrivals:
            if len(batch) == _BATCH or arrival.thread in threads:  # A turn needs the reply before it.
                yield from self._compose(batch)
                batch, threads = [], set()
            batch.append(arrival)
            if arrival.thread:
                threads.add(arrival.thread)
            if len(batch) % _ARRIVALS_BETWEEN_PAUSES == 0:
                yield None
        if batch:
            yield from self._compose(batch)

    def salt_of(self, arrival: Arrival) -> int:
        return self._salts.get(arrival.model, 0)

    def prompt(self, call: Call) -> bytes:
        return b"".join(self.pieces(call))

    def pieces(self, call: Call) -> list[bytes | memoryview]:
        """Returns the passages, earlier replies and template frames that make up the prompt."""
        return self._opening(call.arrival.context) + self._turns(call.history, call.message)

    def prompt_again(self, call: Call) -> bytes:
        """Slower, but it needs no `history`."""
        history = []
        for message, (state, position, length) in call.past:
            written = islice(continuation(state, position, self.dialect.alphabet), length)
            history.append((message, np.array([token for token, _ in written], np.uint32)))
        return b"".join(self._opening(call.arrival.context) + self._turns(history, call.message))

    def opening(self, context: Text) -> bytes:
        """What every prompt with that context starts with."""
        return b"".join(self._opening(context))

    def _compose(self, batch: list[Arrival]) -> Iterator[Call | None]:
        histories = yield from self._write_histories(batch)
        messages, starts = [], []
        for n, (arrival, history) in enumerate(zip(batch, histories, strict=True)):
            messages.append(self._fit(arrival.message))
            starts.append(self._reply_start(arrival, history, messages[-1]))
            if n % _ARRIVALS_BETWEEN_PAUSES == 0:
                yield None
        replies, states = yield from write_replies(starts, self.dialect.alphabet)
        for n, arrival in enumerate(batch):
            past: Past = ()
            if thread := arrival.thread:
                past = thread.history
                state, position, reply_tokens = starts[n]
                thread.history = (
                    *past,
                    (messages[n], (state, position, reply_tokens - arrival.dropped_tokens)),
                )
                thread.state = None if arrival.dropped_tokens else states[n]
            yield Call(arrival, messages[n], past, histories[n], starts[n][1], replies[n])

    def _write_histories(
        self, batch: list[Arrival]
    ) -> Generator[None, None, list[list[tuple[Text, Tokens]]]]:
        pasts = [arrival.thread.history if arrival.thread else () for arrival in batch]
        starts = [start for past in pasts for _, start in past]
        replies = iter((yield from write_replies(starts, self.dialect.alphabet))[0] if starts else ())
        return [[(message, next(replies)) for message, _ in past] for past in pasts]

    def _reply_start(self, arrival: Arrival, history: list[tuple[Text, Tokens]], message: Text) -> PastReply:
        thread = arrival.thread
        if thread and thread.state is not None:
            _, (_, position, reply_tokens) = thread.history[-1]
            state, position = thread.state, position + reply_tokens
            pieces = [self.dialect.after_reply, *self._turns([], message)]
        else:
            state, position = self._opening_state(arrival.context)
            state += self.salt_of(arrival)
            pieces = self._turns(history, message)
        new = b"".join(pieces)
        state = state + sum_of_terms(new, position) & MASK
        return state, position + len(new) // TOKEN_BYTES, arrival.reply_tokens

    def _sum_opening(self, context: Text) -> tuple[int, int]:
        tokens = self.opening(context)
        return sum_of_terms(tokens, 0), len(tokens) // TOKEN_BYTES

    def _opening(self, context: Text) -> list[bytes | memoryview]:
        if not context:
            return [self.dialect.without_system]
        return [self.dialect.before_system, *cut(self._corpus, context), self.dialect.after_system]

    def _turns(self, history: list[tuple[Text, Tokens]], message: Text) -> list[bytes | memoryview]:
        pieces: list[bytes | memoryview] = []
        for earlier, reply in history:
            pieces += [
                *cut(self._corpus, earlier),
                self.dialect.after_user,
                reply.data,
                self.dialect.after_reply,
            ]
        return [*pieces, *cut(self._corpus, message), self.dialect.after_user]

    def _fit(self, message: Text) -> Text:
        if not self._template_tokens:
            return message
        room = max(length_of(message) - self._template_tokens, 1)
        passages = []
        for key, tokens in message:
            if room > 0:
                passages.append((key, min(tokens, room)))
            room -= tokens
        return tuple(passages)


@dataclass(slots=True, eq=False)
class Recipe:
    """A `Prompt` that takes no memory: it is written again each time that it is read."""

    composer: Composer
    call: Call

    def __len__(self) -> int:
        return self.call.prompt_tokens * TOKEN_BYTES

    def __bytes__(self) -> bytes:
        return self.composer.prompt_again(self.call)
