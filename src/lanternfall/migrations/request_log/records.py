"""The old records of one request, their encoding, and the outcome that they add up to.

Records may be stored twice, late, or out of order, and a resumed request has them from several schedulers.
Two endings are decisive by themselves: a completion, and any ending of a request that cannot be resumed. Any other
outcome needs a final record (the event `verdict`), which a reader writes once it is sure that it has every record.

So does a *tentative* completion, which is that of a resumable reply on a real engine. It may have been written to a
proxy whose client had left, and a resume that did not know of it may have made the reply again at another length.

One rule tells such rival replies apart. Connections take *turns*, and each that sends tokens makes the reply its
own, unless it is only repeating a completion. Event ids and endings name that turn. All that came before it is
then either part of this reply, or another reply, which the client has left.
"""

import struct
from collections.abc import Iterator
from contextlib import suppress
from itertools import groupby
from math import inf
from operator import attrgetter
from typing import Any, Literal
from zlib import crc32

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from lanternfall.migrations.request_log.placement import Placement

# `measured` corrects the plan of the `moved` before it, once the pod has said what it had cached.
Event = Literal[
    "accepted", "resumed", "moved", "measured", "progress", "completed", "failed", "cancelled", "verdict"
]
Status = Literal["running", "completed", "failed", "cancelled"]
ENDINGS = ("completed", "failed", "cancelled")
FIRST_CONNECTION = 2**31  # 0.2.0 counted from 1.
_NUMBER, _ORDER = attrgetter("connection_number"), attrgetter("connection_number", "at_ms")
_PODS = attrgetter("prefill_pod", "decode_pod")


class Outline(Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    """As much of a plan as every outcome must show."""

    prefill_pod: str
    decode_pod: str
    transport: str
    reason: str
    # In a resumable stream's ending on a real engine: the position and digest of the most that has been sent.
    sent: tuple[int, int] | None = None
    is_in_doubt: bool = False  # In a final record that could wait no longer to hear of other connections.
    # Of a resume there. Its turn is when it began, in ms of the request's life, but after all that it knew of.
    turn: int = 0
    reply_turn: int = 0  # That of the connection whose reply this one was on.
    is_latest: bool = False  # Its client said that it had no later event than the one that it resumed from.
    known_turn: int = 0  # The latest `reply_turn` that it knew of when it began.


class Record(Struct, frozen=True, array_like=True, gc=False):
    id: str
    page: int
    event: Event  # `progress` describes an open stream to a reader, and is never stored.
    at_ms: int
    scheduler: str = ""
    connection_number: int = 0
    prompt_tokens: int = 0
    cached_tokens: int | None = None
    completion_tokens: int = 0  # From the start of the reply, so a resume counts nothing twice.
    first_token_ms: int = 0
    reason: str = ""
    placement: Placement | None = None
    verdict: Status | None = None  # The final status. It is also set on an ending that no resume can follow.
    # The plan that a resume's event id carried, or that an ending came under.
    inherited: Outline | None = None
    # Unique in its scheduler, whereas two resumes from one event have the same `connection_number`.
    connection: int = 0

    @property
    def status(self) -> Status:
        match self.event:
            case "completed" | "failed" | "cancelled" as ending:
                return ending
        return self.verdict or "running"

    @property
    def sent(self) -> tuple[int, int] | None:
        return self.inherited.sent if self.inherited else None

    @property
    def is_old(self) -> bool:
        """Whether 0.2.0 wrote it. Such records are read by its rules, since an answer from them may be final."""
        return 0 < self.connection < FIRST_CONNECTION

    @property
    def turn(self) -> int:
        return self.inherited.turn if self.inherited else 0

    @property
    def reply_turn(self) -> int:
        return self.inherited.reply_turn if self.inherited else 0

    @property
    def is_latest(self) -> bool:
        return bool(self.inherited and self.inherited.is_latest)

    @property
    def is_tentative(self) -> bool:
        return self.event == "completed" and self.sent is not None


def decisive(records: list[Record]) -> Record | None:
    """Of tentative completions it is the latest connection's, since a client resumes only what it did not get."""
    outcomes = [record for record in without_left(records) if record.event == "completed" or record.verdict]
    return next((record for record in outcomes if not record.is_tentative), None) or max(
        outcomes, key=lambda record: (record.connection_number, record.completion_tokens), default=None
    )


def _rivals(completion: Record, records: list[Record]) -> list[Record]:
    """The records of the connections that its client may have had instead."""
    return [
        record
        for record in records
        if record.connection_number >= completion.connection_number
        or (record.turn > completion.turn and not record.is_latest)  # It may be from an earlier event.
    ]


def _is_apart_from(reply_turn: int, ending: Record, known_turns: dict[int, int]) -> bool:
    """Whether that connection came before the reply of that turn, or was a late try that knew nothing of it.

    It may have known a later reply, of a try that knew nothing of it either. `known_turns` leads back from each to
    the one before. The way is shortened as it is walked, so later calls must not be for later replies.
    """
    if not ending.inherited or reply_turn in (ending.turn, ending.reply_turn):
        return False
    if not ending.is_latest:
        return ending.turn < reply_turn
    turn, passed = ending.inherited.known_turn, []
    while turn > reply_turn and turn in known_turns:
        passed.append(turn)
        turn = known_turns[turn]
    known_turns.update(dict.fromkeys(passed, turn))
    return turn < reply_turn


def without_left(records: list[Record], reply_turn: int = 0) -> list[Record]:
    """Leaves out the connections that are apart from the client's reply, as its event id or its resumes show.

    A resume shows it only if it said that the client had nothing more, and has a higher number. Turns alone would
    not do, since a try that the client gave up may have been slow to arrive.
    """
    endings = [record for record in records if record.sent and record.event in ENDINGS]
    if not endings or any(record.verdict for record in records):
        return records
    judged: list[tuple[int, Record]] = []  # Each with the latest reply that its client is known to have had.
    for _, tries in groupby(sorted(endings, key=_NUMBER, reverse=True), _NUMBER):
        since = reply_turn
        for ending in tries:
            judged.append((since, ending))
            if ending.is_latest:
                reply_turn = max(reply_turn, ending.reply_turn)
    owners = [r.inherited for r in endings if r.inherited and r.is_latest and r.reply_turn == r.turn]
    known_turns = {each.turn: each.known_turn for each in owners if each.known_turn < each.turn}
    left = {
        (r.scheduler, r.connection) for since, r in reversed(judged) if _is_apart_from(since, r, known_turns)
    }
    return [record for record in records if (record.scheduler, record.connection) not in left]


def is_disputed(completion: Record, records: list[Record]) -> bool:
    """Whether a rival was sent another reply, or an error, and nothing shows which of the two the client had."""

    def contradicts(rival: Record) -> bool:
        if rival.event == "completed":
            return rival.completion_tokens != completion.completion_tokens
        return rival.reply_turn > completion.turn or rival.completion_tokens > completion.completion_tokens

    return completion.is_tentative and any(map(contradicts, _rivals(completion, without_left(records))))


def with_open_rivals(completion: Record, records: list[Record]) -> set[str]:
    """The schedulers that have a rival whose ending is not among these records."""
    ended = {(record.scheduler, record.connection) for record in records if record.event in ENDINGS}
    return {r.scheduler for r in _rivals(completion, records) if (r.scheduler, r.connection) not in ended}


def final_prefix(stored: list[Record]) -> list[Record]:
    """The records that a final answer is made from, or none if there are not yet enough. Later ones never count.

    A resume's completion may be stored before the acceptance, or the move, which has its plan. It then waits for
    that, or for a reader that has looked for it.
    """
    if not any(r.verdict or (r.event == "completed" and not r.is_tentative) for r in stored):
        return []
    is_decided = is_accepted = False
    awaited: Outline | None = None
    plans: set[Record] = set()
    latest: Record | None = None  # Of those. A stream can move back to pods that it had before.
    for count, record in enumerate(stored, 1):
        if not is_decided and decisive([record]) and not record.is_tentative:
            is_decided, awaited = (
                True,
                record.inherited if record.connection_number and not record.is_old else None,
            )
        is_accepted |= record.event == "accepted"
        if record.placement and record not in plans:
            plans.add(record)
            latest = max(record, latest or record, key=_ORDER)
        plan = latest.placement if latest else None
        has_plan = not awaited or (plan is not None and _PODS(plan) == _PODS(awaited))
        if record.event == "verdict" or (is_decided and is_accepted and has_plan):
            return stored[:count]
    return []


def all_have_ended(records: list[Record]) -> bool:
    """Whether the first connection, and every other that these records mention, has its ending among them."""
    endings = [record for record in records if record.event in ENDINGS]
    ended = {(record.scheduler, record.connection) for record in endings}
    has_first = any(record.connection_number == 0 for record in endings)
    return has_first and all((record.scheduler, record.connection) in ended for record in records)


def summarize(records: list[Record]) -> Record | None:
    """What the records add up to, if none is missing.

    An open connection outranks an ending, and an error that was sent outranks a disconnect. The usage is that of
    the connection that got furthest, which after a resume from an earlier event need not be the last.
    """
    if not records:
        return None
    if outcome := decisive(records):
        return outcome
    ended = {(r.scheduler, r.connection) for r in records if r.event in ENDINGS}

    def rank(record: Record) -> tuple[bool, bool, bool, int, int]:
        is_open = (record.scheduler, record.connection) not in ended
        return (
            is_open,
            record.event == "failed",
            record.event in ENDINGS,
            record.connection_number,
            record.at_ms,
        )

    records = without_left(records) or records
    furthest = max(max(r.completion_tokens, r.sent[0] if r.sent else 0) for r in records)
    return replace(max(records, key=rank), completion_tokens=furthest)


def final_record_for(outcome: Record) -> Record:
    return replace(outcome, event="verdict", verdict=outcome.status, placement=None)


# Records lie end to end, on disk and on the wire, each behind its length, checksum and page.
_HEADER = struct.Struct("<IIQ")
_MAX_RECORD_BYTES = 64 * 1024  # Far above any real one. It bounds the work of searching damaged data.
_decode = msgspec.msgpack.Decoder(Record).decode


def split(packed: bytes) -> Iterator[tuple[int, bytes]]:
    """Each whole record, still packed, with its page. Stops where a crash tore the data."""
    at = 0
    while at + _HEADER.size < len(packed):
        size, checksum, page = _HEADER.unpack_from(packed, at)
        record = packed[at : at + _HEADER.size + size]
        if not size or crc32(record[_HEADER.size :]) != checksum:
            return
        yield page, record
        at += len(record)


def salvage(damaged: bytes) -> bytes:
    """The intact records of a file, those after any damage included.

    The checksum leaves out the page in the header, so that is taken from the record itself.
    """
    at, intact = 0, []
    while at + _HEADER.size < len(damaged):
        size, checksum, _ = _HEADER.unpack_from(damaged, at)
        body = damaged[at + _HEADER.size : at + _HEADER.size + size] if size <= _MAX_RECORD_BYTES else b""
        if 0 < size == len(body) and crc32(body) == checksum:
            with suppress(msgspec.DecodeError):
                intact.append(_HEADER.pack(size, checksum, _decode(body).page) + body)
                at += _HEADER.size + size
                continue
        at += 1
    return b"".join(intact)


def unpack(packed: bytes) -> list[Record]:
    return [_decode(record[_HEADER.size :]) for _, record in split(packed)]


_SHOWN_OF_A_PLAN = ("source_pod", "prefill_pod", "decode_pod", "moved_tokens")
_CLOCK_ERROR_MS = 250


def _with_first_token(records: list[Record]) -> Record | None:
    """Only the first connection's is surely the request's, and not if its client had by then resumed elsewhere."""
    if all(record.is_old for record in records):
        return next((record for record in records if record.first_token_ms), None)
    left_ms = min((record.at_ms for record in records if record.connection_number), default=inf)
    firsts = (record for record in records if not record.connection_number)
    return next((record for record in firsts if 0 < record.first_token_ms < left_ms + _CLOCK_ERROR_MS), None)


def ordered(records: list[Record]) -> list[Record]:
    """By connection. A resume from an earlier event has a lower number than those that its client gave up first.

    So the connections that completed go last, if one had a plan of its own, and all of those began before them.
    """
    in_order = sorted(dict.fromkeys(records), key=_ORDER)
    completed = {(r.scheduler, r.connection) for r in in_order if r.event == "completed"}
    own = [r for r in in_order if (r.scheduler, r.connection) in completed]
    if not any(r.placement for r in own) or any(r.is_old for r in in_order):
        return in_order
    higher = [r for r in reversed(in_order) if r.connection_number > own[-1].connection_number]
    began_ms = {(r.scheduler, r.connection): r.at_ms for r in higher}.values()
    if not (own[0].connection_number and higher) or max(began_ms) >= min(r.at_ms for r in own):
        return in_order
    return sorted(in_order, key=lambda record: (record.scheduler, record.connection) in completed)


def timeline(records: list[Record]) -> list[dict[str, Any]]:
    def step(event: str, at_ms: int, record: Record) -> dict[str, Any]:
        plan = record.placement
        pod = {name: getattr(plan, name) for name in _SHOWN_OF_A_PLAN} if plan else {}
        why = {"reason": record.reason} if record.reason and event != "first_token" else {}
        return {"event": event, "at": at_ms / 1000, "scheduler": record.scheduler, **pod, **why}

    in_order = ordered(records)
    shown = [r for r in in_order if r.event not in ("measured", "progress", "verdict")]
    steps = [step(record.event, record.at_ms, record) for record in shown]
    if first := _with_first_token(in_order):
        before = sum(
            (r.connection_number, r.at_ms) <= (first.connection_number, first.first_token_ms)
            and not r.first_token_ms
            for r in shown
        )
        steps.insert(before, step("first_token", first.first_token_ms, replace(first, placement=None)))
    return steps
