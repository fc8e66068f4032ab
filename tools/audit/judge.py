"""Holds a record against every promise, and says so in a report that ends with the verdict."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise
from statistics import median

from tools.audit import outcomes, streams
from tools.audit.bills import totals_add_up
from tools.audit.causes import POD_START_S, PULSE_GAP_S, faults_during, has_cause, hindered, strikes
from tools.audit.faults import BLACKOUT
from tools.audit.record import Exchange, Reading, Record
from tools.audit.streams import EXCUSED
from tools.audit.watch import LIMITS

SETTLED_S = 300  # Of a process's life. Until then its caches are filling.
MAX_GROWTH_MB_PER_MINUTE = 1
MAX_STALL_S = 1 + PULSE_GAP_S / 2  # A second, and the wait between two pulses.


def within_limits(record: Record) -> Iterator[str]:
    """5. No pod reports more memory than it has, and no link's meter a second over its share."""
    yield from dict.fromkeys(record.excesses)
    for meter in LIMITS.keys() - record.meters_read.keys():
        has_none = meter == "lanternfall_wire_violations" and not record.has_emulated_links
        yield EXCUSED * has_none + f"no node showed {meter}"


def schedulers_keep_running(record: Record) -> Iterator[str]:
    """No scheduler stalls for a second, or starts again, by itself."""
    for name, pulses in record.pulses.items():
        ended_s = max(each[-1] for each in record.pulses.values() if each) if pulses else 0
        for from_s, until_s in pairwise([*pulses, ended_s]):
            if until_s - from_s > MAX_STALL_S and not has_cause(record, name, from_s, until_s):
                yield f"{name} did not answer for {until_s - from_s:.2f} s from {from_s - record.from_s:.1f} s"
        for one, other in pairwise(reading for reading in record.memory if reading.name == name):
            if one.born != other.born and not strikes(record, name, one.at_s, other.at_s):
                yield f"{name} started again before {other.at_s - record.from_s:.1f} s"


def serves_without_a_store(record: Record) -> Iterator[str]:
    """With every store and controller down, only some other fault turns a request away, and most complete."""
    for fault in (fault for fault in record.faults if fault.what == BLACKOUT):
        sent = [e for e in record.exchanges if fault.from_s < e.attempts[0].sent_s < fault.until_s]
        served = sum(any(made.completed for made in exchange.attempts) for exchange in sent)
        if served * 2 <= len(sent):
            yield f"only {served} of {len(sent)} completed"
        for exchange in sent:
            made = exchange.attempts[0]
            if made.status in (200, 504) or (made.status == 429 and exchange.allowed_s < streams.FAILOVER_S):
                continue  # The other checks have the first kind, and the second may be refused for want of time.
            during = made.sent_s - POD_START_S, made.closed_s + PULSE_GAP_S
            is_short = made.status and faults_during(record, *during, "prefill", "decode", "partition")
            if not (is_short or hindered(record, made.scheduler, *during)):
                yield f"{made.scheduler} gave {made.status}: {made.error} [{label(record, exchange)}]"


def memory_is_flat(record: Record) -> Iterator[str]:
    """No process that has lived ten minutes still grows by a megabyte a minute."""
    settled = [life for life in lives(record) if life[-1].at_s - life[0].at_s > 2 * SETTLED_S]
    if not settled:
        yield EXCUSED + "none lived that long, so this was not checked"
    for life in settled:
        if growth(life) > MAX_GROWTH_MB_PER_MINUTE:
            yield f"{life[0].name} grows by {growth(life):.1f} MB a minute, to {life[-1].resident_mb:.0f} MB"


def lives(record: Record) -> list[list[Reading]]:
    found = defaultdict(list)
    for reading in record.memory:
        found[reading.name, reading.born].append(reading)
    return list(found.values())


def growth(life: list[Reading]) -> float:
    """In MB a minute, from the third quarter of a life to the fourth."""
    third, fourth = life[len(life) // 2 : len(life) * 3 // 4 + 1], life[len(life) * 3 // 4 :]
    grown_mb = median(r.resident_mb for r in fourth) - median(r.resident_mb for r in third)
    return grown_mb * 60 / max(1, median(r.at_s for r in fourth) - median(r.at_s for r in third))


def findings(record: Record) -> dict[str, list[str]]:
    """Each promise, in its check's own words, with its breaches."""
    found = {}
    for check in (*streams.CHECKS, *outcomes.CHECKS):
        found[str(check.__doc__)] = [
            f"{line} [{label(record, exchange)}]"
            for exchange in record.exchanges
            for line in check(record, exchange)
        ]
    for overall in (
        within_limits,
        schedulers_keep_running,
        serves_without_a_store,
        memory_is_flat,
        totals_add_up,
    ):
        found[str(overall.__doc__)] = list(overall(record))
    return found | {probe: [complaint] if complaint else [] for probe, complaint in record.probes.items()}


def label(record: Record, exchange: Exchange) -> str:
    first = exchange.attempts[0]
    return f"{exchange.manner}, sent at {first.sent_s - record.from_s:.1f} s, {first.request_id}"


def fate(exchange: Exchange) -> str:
    if not exchange.accepted:
        return str(exchange.attempts[0].status or "unanswered")
    if ending := exchange.ending:
        return ending.error["code"] if ending.error else "completed"
    return "no ending"


def print_findings(found: dict[str, list[str]]) -> int:
    """Gives the number of promises that were broken."""
    broken = 0
    for promise, lines in found.items():
        excused = [line for line in lines if line.startswith(EXCUSED)]
        breaches = [line for line in lines if not line.startswith(EXCUSED)]
        broken += bool(breaches)
        print("BROKEN" if breaches else "kept  ", promise)
        for kind in filter(None, (breaches, excused)):
            print(*(f"         {line}" for line in kind[:4]), f"         ({len(kind)} in all)", sep="\n")
    return broken


def report(record: Record) -> bool:
    attempts = [made for exchange in record.exchanges for made in exchange.attempts]
    resumes = sum(bool(made.after) and made.status == 200 for made in attempts)
    print(f"\n{len(record.exchanges)} requests, {resumes} resumes and {len(record.faults)} faults", end=" ")
    print(f"in {record.until_s - record.from_s:.0f} s. Meters read: {record.meters_read}")
    for manner in sorted({exchange.manner for exchange in record.exchanges}):
        print(
            f"  {manner:11}",
            dict(Counter(fate(e) for e in record.exchanges if e.manner == manner).most_common()),
        )
    for asks_for_ids, sort in ((True, "resumable"), (False, "other")):
        asked = [e for e in record.exchanges if e.lookups and e.asks_for_ids == asks_for_ids]
        unfinished = [exchange for exchange in asked if fate(exchange) != "completed"]
        unknown = sum(exchange.lookups[-1].unknown for exchange in unfinished)
        print(f"Of {len(unfinished)} {sort} requests that did not complete, {unknown} stayed unknown.")
    print("Memory of each role's longest-lived process:")
    for role, life in sorted({life[0].role: life for life in sorted(lives(record), key=len)}.items()):
        sizes = " -> ".join(f"{life[(len(life) - 1) * quarter // 4].resident_mb:.0f}" for quarter in range(5))
        print(
            f"  {role:11} {sizes} MB over {life[-1].at_s - life[0].at_s:.0f} s, then {growth(life):+.2f} a minute"
        )
    broken = print_findings(findings(record))
    if not any(fate(exchange) == "completed" for exchange in record.exchanges):
        print("VERDICT: FAIL. Nothing completed, so nothing was shown.")
        return False
    print(
        f"VERDICT: FAIL. Promises broken: {broken}." if broken else "VERDICT: PASS. Every promise was kept."
    )
    return not broken
