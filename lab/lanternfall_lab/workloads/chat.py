"""Conversations: people open them at random, read each reply, think, and sometimes write again.

The load is open: a next turn follows the moment at which the reply would have ended at the promised rate,
whatever the system really did.

It is also steady from the first second. In the steady state follow-ups arrive at a known rate, and one that
arrives at time t had its last turn before the start exactly when its gap is longer than t. So we draw
follow-ups at that rate, keep those with such a gap, and give them a past. The rest come from real turns.
"""

from bisect import bisect
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from heapq import heappop, heappush
from itertools import accumulate
from math import ceil

from lanternfall.config.cost_model import DEFAULT_CONTEXT_TOKENS
from lanternfall_lab.limits import TPOT_LIMIT_S
from lanternfall_lab.workloads.scenario import (
    KEY_BITS,
    MAX_TOKENS,
    TENANT_SHARES,
    Arrival,
    Setting,
    Shard,
    Text,
    Thread,
    default_deadline_s,
    length_of,
)
from lanternfall_lab.workloads.shapes import TABLE_BITS, Catalogue, LogNormal, Zipf

Rates = Callable[[str, float], float]  # Requests a second from a region at a time, follow-ups included.

_LONGEST_PROMPT_TOKENS = DEFAULT_CONTEXT_TOKENS - MAX_TOKENS - 1000  # With room for the chat template.
_BURST_S = 10.0
_BURST_ODDS = 1 / 8


@dataclass(frozen=True, kw_only=True)
class Mix:
    """One kind of traffic."""

    name: str
    systems: Zipf
    documents: Zipf
    document_share: float  # Of conversations.
    message_tokens: LogNormal
    reply_tokens: LogNormal
    think_s: LogNormal
    follow_up_odds: float  # After each turn. It is also the share of requests that are follow-ups.
    first_message_tokens: LogNormal | None = None  # If a conversation opens with a long text of its own.
    burst_factor: float = 1.5  # On a region's new conversations, for ten seconds in about every eighty.
    flex: bool = False
    deadline_s: float | None = None  # By default, what the API allows.
    kept_tokens: int = DEFAULT_CONTEXT_TOKENS  # The most of a reply that later turns include.


def conversations(mix: Mix, rates: Rates, setting: Setting, shard: Shard) -> Iterator[Arrival]:
    return _Talkers(mix, rates, setting, shard).arrivals()


def reply_time_s(reply_tokens: float) -> float:
    """Returns how long a reply is taken to last, whatever the system really does."""
    return 1.0 + reply_tokens * TPOT_LIMIT_S


class _Talkers:
    def __init__(self, mix: Mix, rates: Rates, setting: Setting, shard: Shard) -> None:
        self._mix, self._rates, self._setting, self._shard = mix, rates, setting, shard
        self._rng = setting.rng(mix.name, *shard)
        salt = setting.rng(mix.name, "catalogue").getrandbits(60)
        self._catalogue = Catalogue(mix.systems, mix.documents, mix.document_share, setting.size, salt)
        self._message_tokens = mix.message_tokens.whole_table()
        self._first_message_tokens = (mix.first_message_tokens or mix.message_tokens).whole_table()
        self._reply_tokens = mix.reply_tokens.whole_table()
        self._think_s: list[float] = mix.think_s.table().tolist()
        self._tenants = list(TENANT_SHARES)
        self._tenants_cdf = list(accumulate(TENANT_SHARES.values()))[:-1]
        # By the second of their next turn: when, a tie-break, the turn itself, and its prompt's length.
        self._waiting: dict[int, list[tuple[float, int, Arrival, int]]] = {}
        self._turns = 0

    def arrivals(self) -> Iterator[Arrival]:
        bursts = {name: self._bursts(name) for name in self._setting.fleet.region_named}
        for second in range(ceil(self._setting.duration_s)):
            due = self._waiting.setdefault(second, [])
            for region, factors in bursts.items():
                self._join(region, second, next(factors))
            while due:
                _, _, arrival, prompt_tokens = heappop(due)
                self._maybe_follow_up(arrival, prompt_tokens)
                yield arrival
            del self._waiting[second]

    def _bursts(self, region: str) -> Iterator[float]:
        """The factor for each second. All shards agree on it, and its mean is 1."""
        rng, factor = self._setting.rng(self._mix.name, "bursts", region), self._mix.burst_factor
        seconds = rng.randrange(int(_BURST_S)) + 1
        while True:
            level = factor if rng.random() < _BURST_ODDS else 1.0
            yield from [level / (1 + _BURST_ODDS * (factor - 1))] * seconds
            seconds = int(_BURST_S)

    def _join(self, region: str, second: int, burst: float) -> None:
        """Adds the conversations that first appear in this second."""
        odds, bits = self._mix.follow_up_odds, self._rng.getrandbits
        for at_s in self._poisson(self._rates(region, second) * (1 - odds) * burst, second):
            self._open(at_s, region, past_turns=0)
        if second < self._think_s[-1] + self._reply_tokens[-1] * TPOT_LIMIT_S:
            for at_s in self._poisson(self._rates(region, 0) * odds, second):
                if self._gap_s(self._reply_tokens[bits(TABLE_BITS)]) > at_s:
                    past_turns = 1
                    while self._rng.random() < odds:
                        past_turns += 1
                    self._open(at_s, region, past_turns)

    def _poisson(self, rate_per_s: float, second: int) -> Iterator[float]:
        at_s = float(second)
        while (
            rate_per_s > 0
            and (at_s := at_s + self._rng.expovariate(rate_per_s / self._shard.of)) < second + 1
        ):
            yield at_s

    def _open(self, at_s: float, region: str, past_turns: int) -> None:
        rng, mix = self._rng, self._mix
        context, message = self._catalogue.draw(rng), self._message(is_first=not past_turns)
        prompt_tokens = length_of(context) + message[0][1]
        history = []
        for turn in range(past_turns):
            earlier = self._message(is_first=not turn)
            reply_tokens = min(self._reply_tokens[rng.getrandbits(TABLE_BITS)], mix.kept_tokens)
            if prompt_tokens + earlier[0][1] + reply_tokens <= _LONGEST_PROMPT_TOKENS:
                prompt_tokens += earlier[0][1] + reply_tokens
                # No pod saw a turn from before the run, so any words will do for its reply.
                history.append((earlier, (rng.getrandbits(64), 0, reply_tokens)))
        tenant = self._tenants[bisect(self._tenants_cdf, rng.random())]
        reply_tokens = self._reply_tokens[rng.getrandbits(TABLE_BITS)]
        thread = Thread(tuple(history)) if history else None
        arrival = Arrival(at_s, region, tenant, context, message, reply_tokens, thread, mix.flex)
        self._schedule(arrival, prompt_tokens)

    def _maybe_follow_up(self, last: Arrival, prompt_tokens: int) -> None:
        if self._rng.random() >= self._mix.follow_up_odds:
            return
        at_s, message = last.at_s + self._gap_s(last.reply_tokens), self._message()
        prompt_tokens += last.reply_tokens - last.dropped_tokens + message[0][1]
        reply_tokens = self._reply_tokens[self._rng.getrandbits(TABLE_BITS)]
        if prompt_tokens <= _LONGEST_PROMPT_TOKENS:
            thread = last.thread = last.thread or Thread()
            arrival = Arrival(
                at_s,
                last.region,
                last.tenant,
                last.context,
                message,
                reply_tokens,
                thread,
                last.flex,
                conversation=last.conversation,
            )
            self._schedule(arrival, prompt_tokens)

    def _schedule(self, arrival: Arrival, prompt_tokens: int) -> None:
        if arrival.at_s < self._setting.duration_s:
            room = MAX_TOKENS + max(_LONGEST_PROMPT_TOKENS - prompt_tokens, 0)
            arrival.reply_tokens = min(arrival.reply_tokens, room)
            arrival.dropped_tokens = max(arrival.reply_tokens - self._mix.kept_tokens, 0)
            arrival.deadline_s = self._mix.deadline_s or default_deadline_s(arrival.reply_tokens)
            self._turns += 1
            due = self._waiting.setdefault(int(arrival.at_s), [])
            heappush(due, (arrival.at_s, self._turns, arrival, prompt_tokens))

    def _message(self, *, is_first: bool = False) -> Text:
        bits, tokens = self._rng.getrandbits, self._first_message_tokens if is_first else self._message_tokens
        return ((bits(KEY_BITS), tokens[bits(TABLE_BITS)]),)

    def _gap_s(self, reply_tokens: int) -> float:
        return reply_time_s(reply_tokens) + self._think_s[self._rng.getrandbits(TABLE_BITS)]
