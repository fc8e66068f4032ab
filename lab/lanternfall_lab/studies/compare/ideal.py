"""What an ideal cache would have had for each request: one for all regions, with no limit and no duplicates.

Like a real run it starts empty, and it works in whole blocks. It holds a prompt from the moment that it
arrives.
"""

from collections.abc import Iterator
from typing import NamedTuple

from lanternfall.protocol.tokens import BLOCK_TOKENS, reusable_blocks
from lanternfall_lab.workloads.scenario import Arrival, Scenario, Shard, Thread, length_of


class Reuse(NamedTuple):
    """A run of a prompt's tokens that the cache has kept since it was last used."""

    start: int
    tokens: int
    since_s: float


class IdealRequest(NamedTuple):
    arrival: Arrival
    prompt_tokens: int
    hit_tokens: int
    reuses: list[Reuse]


def ideal_requests(scenario: Scenario) -> Iterator[IdealRequest]:
    passages: dict[int, tuple[float, int]] = {}  # By the hash of all before and their key: when, how long.
    threads: dict[Thread, tuple[float, int]] = {}  # When each last spoke, and its tokens after the context.
    for arrival in scenario.arrivals(Shard()):
        thread, now_s = arrival.thread, arrival.at_s
        history = sum(length_of(text) + reply[2] for text, reply in thread.history) if thread else 0
        spoke_s, history = threads.get(thread, (None, history)) if thread else (None, 0)
        found, prefix, position = [], 0, 0
        for key, tokens in arrival.context + (() if history else arrival.message):
            name = hash((prefix, key))
            used_s, longest = passages.get(name, (0.0, 0))
            if longest:
                found.append(Reuse(position, min(tokens, longest), used_s))
            passages[name] = now_s, max(tokens, longest)
            prefix, position = hash((name, tokens)), position + tokens
        if spoke_s is not None:
            found.append(Reuse(position, history, spoke_s))
        own_tokens = history + length_of(arrival.message)
        if thread:
            threads[thread] = now_s, own_tokens + arrival.reply_tokens - arrival.dropped_tokens
        prompt_tokens = length_of(arrival.context) + own_tokens
        hit_blocks = min(sum(each.tokens for each in found) // BLOCK_TOKENS, reusable_blocks(prompt_tokens))
        hit = hit_blocks * BLOCK_TOKENS
        reuses = [Reuse(at, min(tokens, hit - at), since_s) for at, tokens, since_s in found if at < hit]
        yield IdealRequest(arrival, prompt_tokens, hit, reuses)
