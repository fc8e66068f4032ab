"""Judges a recorded history against each promise.

It shares no code with the load generator's own judging: it works each reply out again, a token at a time,
from the definition of the reference.
"""

from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path

import numpy as np

from lanternfall.config.errors import InputError
from lanternfall.protocol.reference import MASK, Tokens, continuation
from lanternfall_lab.loadgen.history import GIVING_UP, Alphabet, Exchange, Limits, read_history

PROMISES = {
    1: "every completed stream equals the reference",
    2: "no delivered token is retracted or changed",
    3: "every accepted request ends, by its deadline, in completion or an explicit error",
    4: "shortage refuses new requests, and never harms accepted ones",
    5: "no pod's memory and no link's share is exceeded",
}

Breach = tuple[int, str]  # The promise, and how it was broken.
# An error is sent up to 1.25 s early, and a resume is not begun 0.2 s before that. Clocks may differ by 0.25 s.
_MAX_MARGIN_S = 1.25 + 0.2 + 0.25


@dataclass
class Findings:
    requests: int = 0
    resumed: int = 0
    limits_recorded: bool = False
    breaches: dict[int, list[str]] = field(default_factory=lambda: {promise: [] for promise in PROMISES})


def check(path: Path) -> Findings:
    findings = Findings()
    alphabet: Tokens | None = None
    for number, record in read_history(path):
        found: list[Breach] = []
        if isinstance(record, Alphabet):
            alphabet = np.array(record.ids, np.uint32)
        elif isinstance(record, Limits):
            findings.limits_recorded = True
            found = [(5, f"{record.violations} readings over a limit")] if record.violations else []
        elif alphabet is None or not len(alphabet):
            raise InputError(f"{path}, line {number}: a request comes before the alphabet")
        else:
            findings.requests += 1
            findings.resumed += any(attempt.resumed_after is not None for attempt in record.attempts)
            found = [*_tokens(record, alphabet), *_ending(record), *_admission(record)]
        for promise, how in found:
            findings.breaches[promise].append(f"line {number}: {how}")
    if not findings.requests:
        raise InputError(f"{path}: the history has no requests")
    return findings


def _tokens(exchange: Exchange, alphabet: Tokens) -> Iterator[Breach]:
    expected, finish_reason = _reference(exchange, alphabet)
    delivered: list[int] = []
    for attempt in exchange.attempts:
        start = attempt.resumed_after or 0
        repeated = zip(delivered[start:], attempt.tokens, strict=False)
        if any(before != again for before, again in repeated):
            yield 2, f"{attempt.url} sent other tokens than had been delivered after position {start}"
        delivered[start : start + len(attempt.tokens)] = attempt.tokens
        if attempt.completed:
            reply = delivered[: start + len(attempt.tokens)]
            if reply != expected:
                yield 1, f"the reply differs from the reference at token {_agreeing(reply, expected)}"
            elif attempt.finish_reason != finish_reason:
                yield 1, f"it finished with {attempt.finish_reason}, not {finish_reason}"
    completed = any(attempt.completed for attempt in exchange.attempts)
    if not completed and delivered != expected[: len(delivered)]:
        yield (
            2,
            f"token {_agreeing(delivered, expected)} is wrong, so only a retraction could complete the reply",
        )
    if not exchange.text_agrees:
        yield 1, "the text is not that of the token ids"


def _ending(exchange: Exchange) -> Iterator[Breach]:
    accepted = [attempt for attempt in exchange.attempts if attempt.status == 200]
    if not accepted:
        return
    if any(attempt.closed_cleanly and not (attempt.completed or attempt.error) for attempt in accepted):
        yield 3, "a stream closed cleanly with neither an ending nor an error"
    last = exchange.attempts[-1]
    if last.ended_s is None or not (last.completed or (last.error and last.status == 200)):
        if not exchange.no_scheduler_ran:
            yield 3, "it was accepted and never ended"
    elif last.ended_s > exchange.deadline_s and not exchange.no_scheduler_ran:
        yield 3, f"it ended {last.ended_s - exchange.deadline_s:.3f} s after its deadline"
    for before, after in pairwise(accepted):
        if after.resumed_after is not None and after.request_id != before.request_id:
            yield 3, f"request {before.request_id} was resumed as {after.request_id}"


def _admission(exchange: Exchange) -> Iterator[Breach]:
    for attempt in exchange.attempts:
        if attempt.status == 429 and attempt.resumed_after is not None:
            yield 4, "a resume was refused for lack of capacity"
        left_s = exchange.deadline_s - (attempt.ended_s or exchange.deadline_s)
        if attempt.status == 200 and attempt.error in GIVING_UP and left_s > _MAX_MARGIN_S:
            yield 4, f"it was accepted, and ended with {attempt.error} {left_s:.1f} s before its deadline"
        if attempt.status in (429, 503) and attempt.retry_after is None:
            yield 4, f"a {attempt.status} had no Retry-After"
        if attempt.status is not None and attempt.status >= 500 and attempt.status != 503:
            yield 4, f"the answer was a {attempt.status}, which is neither acceptance nor refusal"


def _reference(exchange: Exchange, alphabet: Tokens) -> tuple[list[int], str]:
    tokens: list[int] = []
    stops_naturally = not (exchange.ignore_eos or exchange.sim_output_tokens)
    for token, stop in continuation(exchange.prompt_state & MASK, exchange.prompt_tokens, alphabet):
        tokens.append(token)
        if len(tokens) in (exchange.max_tokens, exchange.sim_output_tokens) or (stop and stops_naturally):
            break
    return tokens, "length" if len(tokens) == exchange.max_tokens else "stop"


def _agreeing(one: list[int], other: list[int]) -> int:
    pairs = enumerate(zip(one, other, strict=False))
    return next((n for n, (a, b) in pairs if a != b), min(len(one), len(other)))
