"""What is promised of the ledger, held against what each client saw for itself."""

from collections.abc import Iterator
from math import ceil

from tools.audit.record import Exchange, Record
from tools.audit.streams import EXCUSED, awake
from tools.audit.traffic import LEDGER_DUE_S

VERDICT_S = 20  # After the deadline.
SHIPPED_S = 2  # Records should reach a healthy store in half a second.
LONGEST_OUTAGE_S = 120
RECOVERY_S = 10  # For a store to elect its leader once the fault has ended.


def store_troubled(record: Record, from_s: float, until_s: float) -> bool:
    """Faults from outside are not known, so then it may always have been."""
    return not record.faults_known or any(
        fault.from_s <= until_s and fault.until_s + RECOVERY_S >= from_s
        for fault in record.faults
        if any(word in fault.what for word in ("store", "partition", "world"))
    )


def records_at_risk(record: Record, exchange: Exchange) -> bool:
    """Whether a scheduler that served it may have lost its disk before the store had the records."""
    served = [made for made in exchange.attempts if made.status == 200]
    if not record.faults_known:
        verdict_s = exchange.deadline_s + VERDICT_S
        return not all(awake(record, made.scheduler, made.sent_s, verdict_s) for made in served)
    return any(
        never_calm(record, made.closed_s, wipe.from_s)
        for made in served
        for wipe in record.faults
        if wipe.what == "wipe scheduler" and made.scheduler in wipe.victims
        if made.sent_s - SHIPPED_S < wipe.from_s < made.closed_s + LONGEST_OUTAGE_S
    )


def never_calm(record: Record, from_s: float, until_s: float) -> bool:
    """Whether no stretch between those times was long and calm enough for records to reach the store."""
    starts_s = (from_s + second for second in range(ceil(until_s - from_s - SHIPPED_S)))
    return all(store_troubled(record, start_s, start_s + SHIPPED_S) for start_s in starts_s)


def is_known(record: Record, exchange: Exchange) -> Iterator[str]:
    """Any scheduler knows any accepted request, and has its final outcome within 30 s of its deadline."""
    for lookup in exchange.lookups:
        asked = f"{lookup.scheduler}, asked {lookup.at_s - exchange.deadline_s:+.0f} s from the deadline,"
        overdue = lookup.at_s >= exchange.deadline_s + LEDGER_DUE_S and lookup.status and not lookup.final
        if lookup.status not in (None, 200, 503):
            yield f"{asked} said {lookup.status}"
        elif overdue and not store_troubled(record, lookup.at_s - LEDGER_DUE_S, lookup.at_s + 5):
            yield f"{asked} had no final outcome: {lookup.status}, {lookup.body.get('status')}"
    if exchange.lookups and not any(lookup.final for lookup in exchange.lookups):
        yield "it never got a final outcome"


def is_settled(record: Record, exchange: Exchange) -> Iterator[str]:
    """A final outcome never changes."""
    first = None
    for lookup in (lookup for lookup in exchange.lookups if lookup.status == 200):
        now = lookup.final, lookup.body["status"], lookup.body["usage"]
        if first and now[1:] != first[1:]:
            yield f"it was {first}, and then {now} at {lookup.scheduler}"
        first = first or (now if lookup.final else None)


def is_true(record: Record, exchange: Exchange) -> Iterator[str]:
    """The outcome is what the client saw, with its usage counted once, and a plan."""
    outcome = next((lookup.body for lookup in exchange.lookups if lookup.final), None)
    if outcome is None:
        return
    status, ending, first = outcome["status"], exchange.ending, exchange.attempts[0]
    # If it left early, the scheduler may yet have got to the end.
    possible = {"completed", "failed", "cancelled"}
    if ending and ending.completed:
        possible = {"completed"}
    elif ending:
        possible = {"failed"} if ending is first else {"failed", "completed"}
    elif exchange.manner == "quitting" and awake(record, first.scheduler, first.sent_s, first.closed_s + 2):
        possible = {"cancelled"}
    if status not in possible:
        lost = status != "completed" and records_at_risk(record, exchange)
        yield EXCUSED * lost + f"it is {status} ({outcome['error']}), not {possible}"
    counts = outcome["usage"]["prompt_tokens"], outcome["usage"]["completion_tokens"]
    if status == "completed" and counts != (exchange.prompt_tokens, len(exchange.expected.tokens)):
        yield f"its usage is {counts}, for {exchange.prompt_tokens} + {len(exchange.expected.tokens)} tokens"
    planned = outcome["transport"] in ("reuse", "recompute", "ship", "stream")
    if status == "completed" and not (
        planned and all(outcome[f] for f in ("prefill_pod", "decode_pod", "reason"))
    ):
        yield "it has no plan"


CHECKS = (is_known, is_settled, is_true)
