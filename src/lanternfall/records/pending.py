"""What a settler holds in memory of one page, and of each of its requests that has no verdict yet."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

from msgspec import Struct

from lanternfall.records.checkpoint import HeldUp
from lanternfall.records.contests import CallClaim
from lanternfall.records.facts import Fact, RequestRef, decode_facts, pack
from lanternfall.records.horizons import Lull
from lanternfall.records.marks import FOREVER_MS
from lanternfall.records.outcome import is_receipt
from lanternfall.records.verdicts import Verdict, decode_verdicts

ENDED = 1 << 64  # Added to a fact's step, this orders the facts of a leg as `legs_of` does.
CALL_BYTES = 4  # So much of a call's digest is kept for a page outside memory.
_LIST = b"\xdd"  # In MessagePack, this and a length begin an array.


def call_end(call: bytes) -> bytes:
    return call[-CALL_BYTES:].rjust(CALL_BYTES, b"\0")


class Pending(Struct, gc=False):
    # Packed end to end. A settler mostly waits for memory, so each request has as few objects as it can.
    facts: bytes = b""
    count: int = 0  # Of those.
    call: bytes = b""  # Any of its legs may have it.
    completed_tokens: int | None = None  # Its prompt and reply, once a receipt is in the log.
    completed_ms: int = 0
    ended_ms: int = FOREVER_MS  # When it first completed, unless that was withdrawn.
    has_completion: bool = False  # Even one with no receipt.
    has_first_leg: bool = False
    may_be_counted: bool = False  # Entries that may have had its verdict were counted, and then lost.
    # While all its facts are of the first leg, `facts` has only the last, and this is its step, plus `ENDED`.
    order: int | None = None
    is_plain: bool = False  # `facts` is then its verdict, made while its receipt was at hand.
    arrived_ms: int = 0
    covered_ms: int = 0  # As in `OpenPage`.
    latest_ms: int = 0
    is_decided: bool = False
    is_claiming: bool = False  # Its settler has made a claim for it, which has yet to be read back.
    retired: tuple[int, ...] | None = None  # As in its receipt, if it is plain.

    def decoded_facts(self) -> list[Fact]:
        body = _LIST + self.count.to_bytes(4) + self.facts
        return decode_facts(decode_verdicts(body)[0].legs if self.is_plain else body)

    def keep(self, facts: Sequence[Fact]) -> None:
        self.facts, self.count, self.is_plain = b"".join(map(pack, facts)), len(facts), False

    @property
    def has_claimed(self) -> bool:
        return bool(self.call) and self.completed_tokens is not None

    @property
    def may_yet_claim(self) -> bool:
        return not (self.is_decided or self.has_claimed) and self.ended_ms < FOREVER_MS

    def note(self, fact: Fact, *, needs_receipt: bool = True) -> CallClaim | None:
        """Returns the request's claim on its call, if this fact is the last that it took."""
        if self.call and self.completed_tokens is not None:
            return None
        self.call = self.call or fact.call
        if fact.ending == "completed":
            self.has_completion = True
            if self.completed_tokens is None and (is_receipt(fact) or not needs_receipt):
                self.completed_tokens, self.completed_ms = fact.prompt_tokens + fact.position, fact.at_ms
            elif self.completed_tokens is None and fact.is_claim:
                self.completed_tokens = fact.prompt_tokens + fact.position
        if self.call and self.completed_tokens is not None:
            return CallClaim(
                fact.request.id, fact.tenant, self.call, self.completed_tokens, self.completed_ms
            )
        return None


@dataclass(slots=True)
class Page:
    number: int
    first_sequence: int
    whole_since_ms: int
    used_ms: int
    begun_ms: int = 0
    carried_ms: int = 0
    listed_from_ms: int = 0  # A request that arrived earlier may be settled, though `settled` lacks it.
    last_arrival_ms: int = 0
    undecidable_before: int = 0  # Until that entry, any of its requests may have a verdict further on.
    doubted_until_ms: int = (
        0  # A request that began by then may have been counted from entries that are lost.
    )
    accepted_ms: int = (
        0  # The latest beginning of a first leg or a verdict, of those applied since it was loaded.
    )
    # The arrival and the beginning of each request that the entry being applied may be news of.
    heard_ms: list[tuple[int, int]] = field(default_factory=list)
    lulls: tuple[Lull, ...] = ()  # Those in which its late requests began, while it is open.
    copied_through: int = (
        0  # It may have been carried then, so an earlier lull may not outlast the next load.
    )
    is_kept_whole: bool = False  # It has been open since it was begun, so the log has dropped none of it.
    named: tuple[
        int, ...
    ] = ()  # The trios that its last plain request that waits for marks need not wait for.
    is_loading: bool = False
    size: int = 0
    settled: set[str] = field(default_factory=set)
    traced: set[bytes] = field(default_factory=set)  # Others that are settled, whose verdicts may be gone.
    traced_since_ms: int = FOREVER_MS  # A request that began then or later is among those, if it was settled.
    admitted_ms: int = (
        FOREVER_MS  # The first beginning of those that the entry being applied has made pending.
    )
    unfinished: set[str] = field(default_factory=set)  # Those in `settled` that were not found completed.
    doubted: set[str] = field(default_factory=set)  # Those in `settled` that are in doubt.
    pending: dict[str, Pending] = field(default_factory=dict)
    decided: dict[str, Pending] = field(default_factory=dict)  # Their verdicts have yet to be read back.
    may_claim: dict[str, Pending] = field(default_factory=dict)  # Tries that were seen to lack a receipt.
    # The pending requests by the second of their `covered_ms`, and perhaps by seconds that no longer hold.
    agenda: defaultdict[int, dict[str, Pending]] = field(default_factory=lambda: defaultdict(dict))
    unlisted_ms: int = FOREVER_MS  # It leaves out open first legs until the first of their deadlines.

    def take_from_agenda(self, covered_ms: int | None) -> dict[str, Pending]:
        """Returns those that may be due by then, or else all. The caller puts back each that stays pending."""
        if covered_ms is None or covered_ms >= self.unlisted_ms:
            self.agenda.clear()
            self.unlisted_ms = FOREVER_MS
            return self.pending
        taken: dict[str, Pending] = {}
        for second in sorted(filter((covered_ms // 1000).__ge__, self.agenda)):
            taken |= self.agenda.pop(second)
        return taken

    def renew_agenda(self) -> None:
        for name, each in self.take_from_agenda(None).items():
            self.agenda[each.covered_ms // 1000][name] = each

    def first_times(self) -> tuple[int, int, HeldUp | None]:
        """Returns those of `OpenPage`, for the requests that have no verdict yet."""
        requests = [*self.pending.values(), *self.decided.values()]
        ended_ms, held_up = FOREVER_MS, list[Pending]()
        for each in requests:
            if each.ended_ms < FOREVER_MS and (each.order is None or not each.completed_ms):
                held_up.append(each)
            elif each.ended_ms < ended_ms:
                ended_ms = each.ended_ms
        arrivals_ms = sorted(each.arrived_ms for each in held_up)
        span = (
            HeldUp(min(each.ended_ms for each in held_up), arrivals_ms[0], arrivals_ms[-1])
            if held_up
            else None
        )
        return min(each.arrived_ms for each in requests), ended_ms, span

    def waiting_calls(self) -> bytes | None:
        """Returns the ends of the calls that its tries have not claimed. Running ones would be too many to name."""
        ends = []
        for each in reversed(self.pending.values()):  # The latest are the likeliest to be running.
            if each.call and each.completed_tokens is None:
                if each.order is not None and each.order < ENDED:
                    return None
                ends.append(call_end(each.call))
        return None if self.decided else b"".join(ends)

    def knows(self, requests: Iterable[RequestRef | Verdict]) -> bool:
        """Whether it can tell which of them are settled."""
        earlier = [each.id for each in requests if each.arrived_ms < self.listed_from_ms]
        return all(each in self.pending or each in self.decided or each in self.settled for each in earlier)
