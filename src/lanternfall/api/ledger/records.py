"""What is written down about a request, and what it adds up to.

Records may be stored twice, late, or out of order, and a resumed request has them from several schedulers.
Only two are final: `completed`, and the `verdict` that a reader writes for a request that can no longer
complete. Whichever the store took first is the outcome.
"""

import struct
from collections.abc import Iterator
from typing import Any, Literal
from zlib import crc32

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from lanternfall.model.request import Placement

Event = Literal["accepted", "resumed", "moved", "progress", "completed", "failed", "cancelled", "verdict"]
Status = Literal["running", "completed", "failed", "cancelled"]


class Outline(Struct, frozen=True, array_like=True, gc=False):
    """As much of a plan as every outcome must show."""

    prefill_pod: str
    decode_pod: str
    transport: str
    reason: str


class Record(Struct, frozen=True, array_like=True, gc=False):
    id: str
    page: int
    event: Event  # `progress` describes an open stream to a reader, and is never stored.
    at_ms: int
    scheduler: str = ""
    leg: int = 0
    prompt_tokens: int = 0
    cached_tokens: int | None = None
    completion_tokens: int = 0  # From the start of the reply, so a resume counts nothing twice.
    first_token_ms: int = 0
    reason: str = ""
    placement: Placement | None = None
    verdict: Status | None = None
    inherited: Outline | None = None  # Of a resume: the plan that its event id told of.

    @property
    def status(self) -> Status:
        match self.event:
            case "completed" | "failed" | "cancelled" as ending:
                return ending
        return self.verdict or "running"


def final(stored: list[Record]) -> Record | None:
    return next((record for record in stored if record.event in ("completed", "verdict")), None)


def latest(records: list[Record]) -> Record | None:
    """The best account so far. No clock is compared with another's unless two legs have the same number."""
    if completed := next((record for record in records if record.event == "completed"), None):
        return completed
    return max(records, key=lambda r: (r.leg, r.at_ms, r.status != "running"), default=None)


def verdict_on(last: Record) -> Record:
    if last.status == "running":
        return replace(last, event="verdict", verdict="failed", reason="scheduler_lost", placement=None)
    return replace(last, event="verdict", verdict=last.status)


# Records lie end to end, on disk and on the wire, each behind its length, checksum and page.
_HEADER = struct.Struct("<IIQ")
_encode, _decode = msgspec.msgpack.Encoder().encode, msgspec.msgpack.Decoder(Record).decode


def pack(record: Record) -> bytes:
    body = _encode(record)
    return _HEADER.pack(len(body), crc32(body), record.page) + body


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


def unpack(packed: bytes) -> list[Record]:
    return [_decode(record[_HEADER.size :]) for _, record in split(packed)]


def find(packed: bytes | bytearray, request_id: str) -> list[Record]:
    """Decodes only this request's records: a page has thousands, and a look-up runs on the serving loop."""
    name, records, end = _encode(request_id), [], 0
    while (at := packed.find(name, end)) >= 0:
        start = at - 1  # The id is the first field, and msgpack opens up to 15 fields with one byte.
        end = start + _HEADER.unpack_from(packed, start - _HEADER.size)[0]
        records.append(_decode(packed[start:end]))
    return records


_SHOWN_OF_A_PLAN = ("source_pod", "prefill_pod", "decode_pod", "moved_tokens")


def timeline(records: list[Record], outcome: Record) -> list[dict[str, Any]]:
    def step(event: str, at_ms: int, record: Record) -> dict[str, Any]:
        plan = record.placement
        pod = {name: getattr(plan, name) for name in _SHOWN_OF_A_PLAN} if plan else {}
        why = {"reason": record.reason} if record.reason and event != "first_token" else {}
        return {"event": event, "at": at_ms / 1000, "scheduler": record.scheduler, **pod, **why}

    in_order = sorted(dict.fromkeys(records), key=lambda record: (record.leg, record.at_ms))
    shown = [r for r in in_order if r.event not in ("progress", "verdict")]
    steps = [step(record.event, record.at_ms, record) for record in shown]
    if first := next((record for record in in_order if record.first_token_ms), None):
        before = sum(
            (r.leg, r.at_ms) <= (first.leg, first.first_token_ms) and not r.first_token_ms for r in shown
        )
        steps.insert(before, step("first_token", first.first_token_ms, replace(first, placement=None)))
    if outcome.reason == "scheduler_lost":
        steps.append(step("failed", outcome.at_ms, outcome))
    return steps
