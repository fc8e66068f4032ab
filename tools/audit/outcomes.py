"""What is promised of the request log, held against what each client saw for itself."""

from collections.abc import Iterator
from math import ceil, inf

from tools.audit.record import Exchange, Fault, Record
from tools.audit.streams import awake
from tools.audit.traffic import REQUEST_LOG_DUE_S

CLOSED_S = 5  # After the deadline, when no resume can add to a reply.
REPORTED_S = 6  # For a scheduler's records, and its word that there are no more, to reach a healthy store.
RECOVERY_S = 10  # For a store to elect its leader once the fault has ended.


def store_troubled(record: Record, from_s: float, until_s: float) -> bool:
    """Faults from outside are not known, so then it may always have been."""
    return not record.faults_known or any(
        fault.from_s <= until_s and fault.until_s + RECOVERY_S >= from_s
        for fault in record.faults
        if any(word in fault.what for word in ("store", "partition", "world"))
    )


def may_stay_unknown(record: Record, exchange: Exchange) -> bool:
    """Whether a scheduler stopped at such a time that nobody can vouch for what it did with this request."""
    from_s, closed_s = exchange.attempts[0].sent_s, exchange.deadline_s + CLOSED_S
    if not record.faults_known:
        until_s = closed_s + REQUEST_LOG_DUE_S
        return not all(awake(record, scheduler, from_s, until_s) for scheduler in record.pulses)
    stops = [f for f in record.faults if "scheduler" in f.what and "SIGSTOP" not in f.what]
    if not exchange.asks_for_ids:  # No other scheduler can have served it.
        stops = [f for f in stops if exchange.attempts[0].scheduler in f.victims]
    if ending := next((made for made in exchange.attempts if made.completed), None):
        # A completion needs no other witness, and is on its scheduler's disk before the client hears of it.
        stops = [f for f in stops if f.what == "wipe scheduler" and ending.scheduler in f.victims]
        from_s = closed_s = ending.closed_s
    # A process that served the request had started by then, however late its first pulse came.
    needs_every_scheduler = exchange.asks_for_ids and not ending
    return any(
        (back_s(record, stop) if needs_every_scheduler else stop.until_s) >= from_s
        and never_calm(record, closed_s, stop.from_s)
        for stop in stops
    )


def back_s(record: Record, stop: Fault) -> float:
    """A scheduler that is started again takes seconds more to run, and vouches for nothing before then."""
    firsts_s = [
        next((at_s for at_s in record.pulses.get(name, ()) if at_s > stop.until_s), stop.until_s)
        for name in stop.victims
    ]
    return max([stop.until_s, *firsts_s])


def never_calm(record: Record, from_s: float, until_s: float) -> bool:
    """Whether no stretch between those times was long and calm enough for records to reach the store."""
    starts_s = (from_s + second for second in range(ceil(until_s - from_s - REPORTED_S)))
    return all(troubled(record, start_s, start_s + REPORTED_S) for start_s in starts_s)


def troubled(record: Record, from_s: float, until_s: float) -> bool:
    return store_troubled(record, from_s, until_s) or any(
        fault.from_s <= until_s and fault.until_s + REPORTED_S >= from_s
        for fault in record.faults
        if "scheduler" in fault.what
    )


def is_known(record: Record, exchange: Exchange) -> Iterator[str]:
    """Any scheduler has any accepted request's final outcome within 30 s of its deadline, or cause not to know."""
    completed, may_stay = any(m.completed for m in exchange.attempts), may_stay_unknown(record, exchange)
    for lookup in exchange.lookups:
        asked = f"{lookup.scheduler}, asked {lookup.at_s - exchange.deadline_s:+.0f} s from the deadline,"
        overdue = (
            lookup.at_s >= exchange.deadline_s + REQUEST_LOG_DUE_S and lookup.status and not lookup.final
        )
        lately = lookup.at_s - REQUEST_LOG_DUE_S, lookup.at_s + 5
        # Any outcome but a completion waits for every scheduler.
        waits = store_troubled(record, *lately) or (not completed and troubled(record, *lately))
        if lookup.status not in (None, 200, 503):
            yield f"{asked} said {lookup.status}"
        elif overdue and not waits and not (may_stay and lookup.unknown):
            yield f"{asked} had no final outcome: {lookup.status}, {lookup.body.get('status')}"
    if exchange.lookups and not any(each.final or (may_stay and each.unknown) for each in exchange.lookups):
        yield "it never got a final outcome"


def is_settled(record: Record, exchange: Exchange) -> Iterator[str]:
    """A final outcome never changes."""
    first = None
    for lookup in (lookup for lookup in exchange.lookups if lookup.status == 200):
        # While the store is away, the same status and usage may be given without being called final.
        fields = lookup.body if lookup.final else ("status", "usage")
        if first and any(lookup.body[field] != first.get(field) for field in fields):
            yield f"it was {first}, and then {lookup.body} at {lookup.scheduler}"
        first = first or (lookup.body if lookup.final else None)


def never_denies(record: Record, exchange: Exchange) -> Iterator[str]:
    """No answer, final or not, says that a reply which its client saw complete failed or was cancelled."""
    completed_s = min((made.closed_s for made in exchange.attempts if made.completed), default=inf)
    for lookup in exchange.lookups:
        if lookup.at_s >= completed_s and lookup.body.get("status") in ("failed", "cancelled"):
            yield f"{lookup.scheduler} said {lookup.body['status']}"


def is_true(record: Record, exchange: Exchange) -> Iterator[str]:
    """The outcome is what the client saw, with all that was delivered counted once, and a plan."""
    outcome = next((lookup.body for lookup in exchange.lookups if lookup.final), None)
    if outcome is None:
        return
    status, ending, first = outcome["status"], exchange.ending, exchange.attempts[0]
    # If it left early, the scheduler may yet have got to the end.
    possible = {"completed", "failed", "cancelled"}
    if ending and ending.completed:
        possible = {"completed"}
    elif ending:
        # The reply's end may be on its way when a connection breaks, but not if its scheduler has gone silent.
        earlier = exchange.attempts[: exchange.attempts.index(ending)]
        may_have_missed = any(made.status == 200 and made.closed != "silent" for made in earlier)
        # Even then, the error that the client heard must have left the request's outcome open.
        error = ending.error or {}
        left_open = error.get("request_status") == "unknown" and error.get("code") != "deadline_exceeded"
        possible = {"failed", "completed"} if may_have_missed and left_open else {"failed"}
    elif exchange.manner == "quitting" and awake(record, first.scheduler, first.sent_s, first.closed_s + 2):
        possible = {"cancelled"}
    if status not in possible:
        yield f"it is {status} ({outcome['error']}), not {possible}"
    counts = outcome["usage"]["prompt_tokens"], outcome["usage"]["completion_tokens"]
    received = max(
        (made.after.tokens if made.after else 0) + sum(len(chunk.tokens) for chunk in made.chunks)
        for made in exchange.attempts
    )
    if counts[1] < received:
        yield f"its usage is {counts[1]} tokens, and its client has {received}"
    if status == "completed" and counts != (exchange.prompt_tokens, len(exchange.expected.tokens)):
        yield f"its usage is {counts}, for {exchange.prompt_tokens} + {len(exchange.expected.tokens)} tokens"
    planned = outcome["transport"] in ("reuse", "recompute", "ship", "stream")
    if status == "completed" and not (
        planned and all(outcome[f] for f in ("prefill_pod", "decode_pod", "reason"))
    ):
        yield "it has no plan"


CHECKS = (is_known, is_settled, never_denies, is_true)
