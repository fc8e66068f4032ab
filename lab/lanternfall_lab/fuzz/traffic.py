"""Requests at the edges: of a block, of a reply, of a deadline, and of a client's timeout."""

from dataclasses import dataclass, field, replace
from random import Random

import numpy as np

from lanternfall.config.fleet import Fleet
from lanternfall.config.models import ModelSpec
from lanternfall.protocol import reference
from lanternfall.protocol.reference import STAND_IN_ALPHABET, Tokens
from lanternfall.protocol.tokens import BLOCK_TOKENS
from lanternfall_lab.fuzz.fleets import min_tokens_of_memory

GENEROUS_DEADLINE_S = 300.0  # Far beyond the fault schedule, and all the work that a seed can draw.
DEFERRABLE_S = 1000.0

_NO_TOKENS: Tokens = np.zeros(0, np.uint32)
_LONG_REPLY_TOKENS = 560  # Spills over a page of the token log.


@dataclass(eq=False)
class Ask:
    at_s: float
    region: str
    tenant: str
    prompt: Tokens
    max_tokens: int
    ignore_eos: bool = True
    sim_output_tokens: int = 0
    flex: bool = False
    # This, `cancels_after_s` and `reconnects_after_s` count from `at_s`.
    deadline_s: float = GENEROUS_DEADLINE_S
    cancels_after_s: float | None = None
    reconnects_after_s: tuple[float, ...] = ()  # Its connection breaks, with the last few tokens still in it.
    unread_s: float = (
        0.0  # It has lain at its scheduler for this long already, which `deadline_s` leaves out.
    )
    scheduler: str = ""  # If set, the only one that it is sent to until it is accepted.
    model: ModelSpec | None = None  # By default, the fleet's first.
    geos: tuple[str, ...] | None = None  # Its tenant's.
    inference_geo: str = ""
    reply: list[int] = field(init=False)
    finish_reason: str = field(init=False)

    def __post_init__(self) -> None:
        self.reply, self.finish_reason = reference.reply(
            self.prompt,
            STAND_IN_ALPHABET,
            self.max_tokens,
            ignore_eos=self.ignore_eos,
            sim_output_tokens=self.sim_output_tokens or None,
            salt=self.salt,
        )

    @property
    def salt(self) -> int:
        return self.model.salt if self.model else 0


def words(rng: Random, count: int) -> Tokens:
    return np.frombuffer(rng.randbytes(2 * count), np.uint16).astype(np.uint32)


def draw_traffic(rng: Random, fleet: Fleet, seconds: float) -> list[Ask]:
    """Every context fits the smallest pod, so that an accepted request can always be finished."""
    max_context_tokens = min(int(0.7 * min_tokens_of_memory(fleet)), 12_000)
    replies = [1, 2, 11, 12, 40, 127, 130, 200] + [_LONG_REPLY_TOKENS] * (rng.random() < 0.15)
    documents = [words(rng, _length(rng, max_context_tokens)) for _ in range(3)]
    asks: list[Ask] = []
    for at_s in sorted(rng.uniform(0, seconds) for _ in range(rng.choice((8, 20, 40, 120)))):
        opening = rng.choice([_NO_TOKENS, words(rng, _length(rng, max_context_tokens)), *documents])
        if asks and rng.random() < 0.3:
            turn = rng.choice(asks)
            opening = np.concatenate([turn.prompt, np.array(turn.reply, np.uint32)])
        for _ in range(rng.choice((1, 1, 1, 1, 1, 2, 6))):  # Those of one burst share a prefix.
            max_tokens = rng.choice(replies)
            prompt = np.concatenate([opening, words(rng, rng.choice((0, 1, 5, BLOCK_TOKENS, 700)))])
            prompt = prompt[: max_context_tokens - max_tokens] if len(prompt) else words(rng, 1)
            asks.append(_ask(rng, fleet, at_s, prompt, max_tokens))
    return asks


def draw_wide_traffic(rng: Random, fleet: Fleet, seconds: float) -> list[Ask]:
    """The same, with deadlines that span a recovery, work that is deferred, and a few very long replies."""
    asks, deferred_share = draw_traffic(rng, fleet, seconds), rng.choice((0, 0.3, 1))
    for ask in asks:
        if ask.flex and rng.random() < deferred_share:
            # Most are well into their deferral, since it takes many CPU-seconds to sit through a whole one.
            ask.unread_s = rng.choice((0, 0.5, 0.7, 0.74, 0.74)) * DEFERRABLE_S
            ask.deadline_s = DEFERRABLE_S - ask.unread_s
        elif rng.random() < 0.25:
            ask.deadline_s = rng.choice((2, 15, 30, 40, 60))
    for at in rng.sample(range(len(asks)), rng.choice((0, 0, 0, 1, 3))):
        room_tokens = int(0.7 * min_tokens_of_memory(fleet)) - len(asks[at].prompt)
        tokens, deadline_s = min(rng.choice((1000, 2500)), room_tokens), rng.choice((60, 850))
        asks[at] = replace(
            asks[at], max_tokens=tokens, sim_output_tokens=tokens, deadline_s=deadline_s, unread_s=0.0
        )
    return asks


def _length(rng: Random, max_context_tokens: int) -> int:
    blocks = rng.randint(1, rng.choice((3, max_context_tokens // BLOCK_TOKENS)))
    return blocks * BLOCK_TOKENS + rng.choice((-1, 0, 1, 60))


def _ask(rng: Random, fleet: Fleet, at_s: float, prompt: Tokens, max_tokens: int) -> Ask:
    return Ask(
        at_s=at_s,
        region=rng.choice(fleet.regions).name,
        tenant=rng.choice(fleet.tenants).name,
        prompt=prompt,
        max_tokens=max_tokens,
        ignore_eos=rng.random() < 0.4,
        sim_output_tokens=rng.choice((0, 0, 0, 1, max_tokens, rng.randint(1, 2 * max_tokens))),
        flex=rng.random() < 0.25,
        deadline_s=rng.choice((0.001, 0.2, 1, 3, 5.1, 8)) if rng.random() < 0.15 else GENEROUS_DEADLINE_S,
        cancels_after_s=rng.expovariate(1.5) if rng.random() < 0.1 else None,
        reconnects_after_s=tuple(rng.expovariate(1.0) for _ in range(rng.choice((0, 0, 0, 0, 0, 1, 2)))),
    )
