"""What a drill's clients note of every request: when it was sent and how it fared, and what it should cost."""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import pairwise
from time import monotonic
from typing import NamedTuple

from msgspec import Struct

from lanternfall.config.fleet import Fleet
from lanternfall.records.usage import Row
from lanternfall_lab.loadgen.clients import Client
from lanternfall_lab.loadgen.tenants import PREFIX
from lanternfall_lab.score import COMPLETED, Failure, ScoreCounters, Verdict, add_counts, record
from lanternfall_lab.workloads.drill import STEP_S, Phase
from lanternfall_lab.workloads.scenario import Arrival
from lanternfall_lab.workloads.target_traffic import FLOODER

_COLUMNS = ("requests", "prompt_tokens", "cached_tokens", "completion_tokens")
# A request that was accepted and did not complete, or was never answered, may be billed for part of its reply.
_RECEIVED, _UNFINISHED = "received", "unfinished"
_NAMED_ACCOUNTS = 20
_FAILURES_KEPT = 10


class Entry(NamedTuple):
    """The requests of one step of time that were alike."""

    at_s: int
    region: str
    is_flood: bool
    verdict: str  # With the code of a refusal or an error.
    model: str
    requests: int


def note_fate(counters: ScoreCounters, arrival: Arrival, fate: str, model: str) -> None:
    step_s = int(arrival.at_s // STEP_S * STEP_S)
    add_counts(
        counters.timeline, [(f"{step_s}/{arrival.region}/{arrival.tenant == FLOODER:d}/{fate}/{model}", 1)]
    )


def note_timing(
    counters: ScoreCounters,
    client: Client,
    deliveries: Sequence[tuple[float, int]],
    phases: Sequence[Phase],
    fleet: Fleet,
) -> None:
    """Counts its first token and its gaps for the phase in which it was sent, by that phase's first second.

    As in a phase's good share, the flooder and the dark region are left out.
    """
    arrival = client.call.arrival
    phase = next((phase for phase in phases if phase.covers(arrival.at_s)), None)
    if phase and deliveries and arrival.tenant != FLOODER and arrival.region != phase.dark_region(fleet):
        record(counters.ttft_ms_by_phase.setdefault(int(phase.from_s), {}), deliveries[0][0] - client.due_s)
        gap_ms = counters.gap_ms_by_phase.setdefault(int(phase.from_s), {})
        for (earlier_s, _), (later_s, _) in pairwise(deliveries):
            if later_s > earlier_s:
                record(gap_ms, later_s - earlier_s)


def note(counters: ScoreCounters, client: Client, verdict: Verdict, model: str) -> None:
    call, arrival = client.call, client.call.arrival
    attempts = client.transcript.attempts
    code = (attempts and attempts[-1].error) or "no answer"
    note_fate(counters, arrival, f"{verdict} ({code})" if verdict in ("refused", "error") else verdict, model)
    tokens, has_failed = (
        len(call.reply),
        len(attempts) == 1 and attempts[0].status == 200 and attempts[0].error,
    )
    # A try that it gave up unanswered may have completed first. That one is then billed, with its own hit.
    has_twin = any(attempt.status is None and attempt.resumed_after is None for attempt in attempts)
    if verdict in COMPLETED:
        kind, cached_tokens = _RECEIVED, 0 if has_twin else client.transcript.cached_tokens or 0
    elif has_failed:  # It read all that was written, and is billed for just that.
        tokens = len(attempts[0].tokens)
        kind, cached_tokens = _RECEIVED if tokens else _UNFINISHED, 0
    elif any(attempt.status in (200, None) for attempt in attempts):
        kind, cached_tokens = _UNFINISHED, call.prompt_tokens
    else:
        return
    keys = (f"{kind}/{column}/{PREFIX}{arrival.tenant}/{model}" for column in _COLUMNS)
    amounts = 1, call.prompt_tokens, cached_tokens, tokens
    add_counts(counters.receipts, zip(keys, amounts, strict=True))
    # A resume or a failure may not learn a hit that is billed.
    was_resumed = any(attempt.resumed_after is not None for attempt in attempts)
    is_hit_unknown = has_twin or (was_resumed and client.transcript.cached_tokens is None)
    if has_failed or (kind == _RECEIVED and is_hit_unknown):
        key = f"{_UNFINISHED}/cached_tokens/{PREFIX}{arrival.tenant}/{model}"
        add_counts(counters.receipts, [(key, call.prompt_tokens)])


def note_failure(counters: ScoreCounters, client: Client, verdict: Verdict, model: str) -> None:
    if verdict not in ("wrong", "lost", "error") or counters.verdicts[verdict] > _FAILURES_KEPT:
        return
    now_s, arrival, attempts = monotonic(), client.call.arrival, client.transcript.attempts
    heard_s = [at_s for attempt in attempts for at_s, _ in attempt.deliveries]
    last, event_id = attempts[-1] if attempts else None, client.transcript.last_event_id
    failure = Failure(
        verdict=verdict,
        at_s=round(arrival.at_s, 1),
        region=arrival.region,
        model=model,
        age_s=round(now_s - client.due_s, 1),
        left_s=round(client.deadline_s - now_s, 1),
        tries=len(attempts),
        tokens=sum(len(attempt.tokens) for attempt in attempts),
        request_id=next((attempt.request_id for attempt in attempts[::-1] if attempt.request_id), None),
        last_event_id=event_id.decode(errors="replace").strip() if event_id else None,
        silent_s=round(now_s - heard_s[-1], 1) if heard_s else None,
        url=last.url if last else None,
        status=last.status if last else None,
        error=last.error if last else None,
    )
    counters.failures.append(failure)


def entries(timeline: Mapping[str, int]) -> Iterator[Entry]:
    for key, requests in timeline.items():
        at_s, region, is_flood, verdict, model = key.split("/", 4)
        yield Entry(int(at_s), region, is_flood == "1", verdict, model, requests)


class Column(Struct):
    """One column of the usage export, against what clients got. An account is a tenant's use of one model."""

    received: int = 0
    unfinished: int = 0
    exported: int = 0
    accounts: int = 0
    accounts_that_differ: int = 0  # By more than their unfinished requests explain.
    differences: dict[str, tuple[int, int, int]] = {}  # Of the first few: received, unfinished and exported.


def compare_usage(receipts: Mapping[str, int], rows: Iterable[Row]) -> dict[str, Column]:
    exported = Counter[str]()
    for row in rows:
        exported.update({f"{column}/{row.tenant}/{row.model}": getattr(row, column) for column in _COLUMNS})
    columns = {name: Column() for name in _COLUMNS}
    for key in exported.keys() | {key.partition("/")[2] for key in receipts}:
        received, unfinished = (receipts.get(f"{kind}/{key}", 0) for kind in (_RECEIVED, _UNFINISHED))
        column = columns[key.partition("/")[0]]
        column.received += received
        column.unfinished += unfinished
        column.exported += exported[key]
        column.accounts += 1
        if not received <= exported[key] <= received + unfinished:
            column.accounts_that_differ += 1
            if column.accounts_that_differ <= _NAMED_ACCOUNTS:
                column.differences[key.partition("/")[2]] = received, unfinished, exported[key]
    return columns
