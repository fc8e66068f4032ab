"""What the record says befell the cluster. Only a cause that is on record excuses anything.

A scheduler that stops answering may have stalled by itself, which is a bug. So its silence counts as trouble only
if a fault struck it, or if the kernel says that the machine kept it, or the auditor, from a core for that long.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Iterator
from itertools import pairwise

from tools.audit.record import Fault, Record

PULSE_GAP_S = 0.6
POD_START_S = 10  # From the end of a fault until a scheduler is sure to have the pod again.
STORE_RETURN_S = 25  # Likewise, until it is sure to reach the store.
_HARMLESS = ("slow", "evict")  # Their victims keep running.
_CUTS = ("partition", "world")  # Any may hide one region's pods from another.


def faults_during(record: Record, from_s: float, until_s: float, *words: str) -> list[Fault]:
    """Those that overlap that time, and have one of those words in their names if any is given."""
    return [
        fault
        for fault in record.faults
        if fault.from_s <= until_s
        and fault.until_s >= from_s
        and (not words or any(word in fault.what for word in words))
    ]


def strikes(record: Record, name: str, from_s: float, until_s: float) -> list[Fault]:
    return [fault for fault in faults_during(record, from_s, until_s) if name in fault.victims]


def gaps(record: Record, scheduler: str, from_s: float, until_s: float) -> Iterator[tuple[float, float]]:
    """Each whole stretch without an answer to /live, of which more than a usual gap falls in that time."""
    pulses = record.pulses.get(scheduler, [])
    first, last = bisect_left(pulses, from_s), bisect_right(pulses, until_s)
    edges = [
        pulses[first - 1] if first else from_s,
        *pulses[first:last],
        *(pulses[last : last + 1] or [until_s]),
    ]
    for earlier, later in pairwise(edges):
        if min(later, until_s) - max(earlier, from_s) >= PULSE_GAP_S:
            yield earlier, later


def starved_s(record: Record, scheduler: str, from_s: float, until_s: float) -> float:
    """For how long it, or the auditor, was ready to run and did not."""
    totals = record.starved.get(scheduler)
    if not totals:
        return 0.0
    before = max(bisect_right(totals, from_s, key=lambda total: total[0]) - 1, 0)
    after = min(bisect_left(totals, until_s, key=lambda total: total[0]), len(totals) - 1)
    return totals[after][1] - totals[before][1]


def has_cause(record: Record, scheduler: str, from_s: float, until_s: float) -> bool:
    """For a gap between two of its pulses."""
    own_s = until_s - from_s - starved_s(record, scheduler, from_s, until_s)
    return own_s < PULSE_GAP_S or bool(strikes(record, scheduler, from_s, until_s))


def hindered(record: Record, scheduler: str, from_s: float, until_s: float) -> bool:
    """Whether it was kept from running at some point in that time, through no fault of its own."""
    if any(fault.from_s >= from_s - 0.1 for fault in strikes(record, scheduler, from_s - 0.1, until_s)):
        return True  # A restart can fall between two pulses.
    return any(has_cause(record, scheduler, *gap) for gap in gaps(record, scheduler, from_s, until_s))


def has_a_pod(record: Record, scheduler: str, at_s: float) -> bool:
    """Whether some decode pod ran all around that time, with nothing done to it or to the way there."""
    stores = {reading.name for reading in record.memory if reading.role == "store"}
    for outage in faults_during(record, at_s - STORE_RETURN_S, at_s, "store"):
        is_wiped = any("wipe" in fault.what for fault in strikes(record, scheduler, outage.from_s, at_s))
        if is_wiped and 2 * len(outage.victims) >= len(stores):
            return False  # With an empty disk, it learns of the pods only from the store.
    from_s = at_s - POD_START_S
    lately = [f for f in faults_during(record, from_s, at_s) if not any(w in f.what for w in _HARMLESS)]
    struck = {victim for fault in lately for victim in fault.victims}
    is_cut = bool(faults_during(record, from_s, at_s, *_CUTS)) or scheduler in struck
    home = next((reading.region for reading in record.memory if reading.name == scheduler), None)
    # It hears of another region's pods from that region's schedulers.
    unheard = {r.region for r in record.memory if r.role == "scheduler" and r.name in struck}
    pods = [
        r
        for r in record.memory
        if r.role == "decode" and (r.region == home or not (is_cut or r.region in unheard))
    ]
    before = {(r.name, r.born) for r in pods if r.at_s <= from_s and r.name not in struck}
    return any((r.name, r.born) in before for r in pods if r.at_s >= at_s)
