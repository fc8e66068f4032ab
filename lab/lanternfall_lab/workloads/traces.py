"""Recorded traffic and events: Mooncake's JSONL, Azure's CSV, and our own events files."""

import csv
import gzip
import zlib
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path
from random import Random
from typing import Annotated, Literal

import msgspec
from msgspec import Meta, Struct

from lanternfall.config.cost_model import MAX_CONTEXT_TOKENS, Count, Positive
from lanternfall.config.errors import InputError
from lanternfall.config.fleet import Fleet
from lanternfall.protocol.reference import MASK, mix
from lanternfall_lab.emulation.events import Event, Partition, SetBootFailures, SetLink
from lanternfall_lab.workloads.scenario import (
    DEFAULT_DEADLINE_S,
    KEY_BITS,
    Arrival,
    Conversation,
    Scenario,
    Shard,
    Text,
)

_BLOCK_TOKENS = 512
_LONGEST_LEAD_MS = 3_600_000  # A trace that starts later holds clock times, or was cut from a longer one.
_UNNAMED_TENANT = "default"
_AZURE_COLUMNS = ["TIMESTAMP", "ContextTokens", "GeneratedTokens"]


class _Line(Struct):
    timestamp: Annotated[float, Meta(ge=0, le=1e15)]
    input_length: Count
    output_length: Annotated[int, Meta(ge=0)]
    hash_ids: list[int] = []
    region: str | None = None
    tenant: str | int | None = None
    session_id: str | int | None = None
    service_tier: Literal["auto", "default", "flex", "priority", "scale"] | None = None
    deadline_ms: Positive | None = None


def replay(
    path: Path, fleet: Fleet, seed: int, *, speedup: float, smear_s: float, spread: bool, until_s: float
) -> Scenario:
    """`smear_s` delays each line by up to that much trace time. Lines that name no region go to the fleet's
    first, or with `spread` to a random one, where the rest of their session follows them."""
    rng = Random(seed)
    regions = list(fleet.region_named)
    homes: dict[object, str] = {}
    tenants: dict[object, str] = {}
    conversations: dict[object, Conversation] = {}
    arrivals, truncated = [], 0
    lines = list(_read_trace(path))
    first_ms = min((line.timestamp for _, line in lines), default=0)
    origin_ms = first_ms if first_ms > _LONGEST_LEAD_MS else 0
    for number, line in lines:
        if line.region is not None and line.region not in regions:
            raise InputError(f"{path}, line {number}: `region` {line.region} is not in fleet {fleet.name}")
        # Many conversations share a first block, the system prompt. Few share two.
        session = (
            line.session_id if line.session_id is not None else tuple(line.hash_ids[:2]) or (number, None)
        )
        home = homes.setdefault(session, line.region or (rng.choice(regions) if spread else regions[0]))
        reply_tokens = min(max(line.output_length, 1), MAX_CONTEXT_TOKENS - _BLOCK_TOKENS)
        prompt_tokens = min(line.input_length, MAX_CONTEXT_TOKENS - reply_tokens)
        label = _UNNAMED_TENANT if line.tenant in (None, "") else str(line.tenant)
        arrival = Arrival(
            at_s=((line.timestamp - origin_ms) / 1000 + rng.random() * smear_s) / speedup,
            region=line.region or home,
            tenant=tenants.setdefault(label, f"tenant-{len(tenants)}"),
            tenant_label=label,
            context=(),
            message=_blocks(line.hash_ids, prompt_tokens, rng),
            reply_tokens=reply_tokens,
            flex=line.service_tier == "flex",
            deadline_s=line.deadline_ms / 1000 if line.deadline_ms else DEFAULT_DEADLINE_S,
        )
        if line.session_id is not None:
            arrival.conversation = conversations.setdefault(line.session_id, arrival.conversation)
        if arrival.at_s < until_s:
            arrivals.append(arrival)
            truncated += prompt_tokens < line.input_length or reply_tokens < line.output_length
    if not arrivals:
        raise InputError(f"{path}: the trace has no requests to replay")
    arrivals.sort(key=lambda arrival: arrival.at_s)

    def share(shard: Shard) -> Iterator[Arrival]:
        """Conversations are dealt out in turn, each whole."""
        numbers: dict[Conversation, int] = {}
        for arrival in arrivals:
            if numbers.setdefault(arrival.conversation, len(numbers)) % shard.of == shard.number:
                yield arrival

    duration_s = max(arrivals[-1].at_s, 1.0)
    return Scenario(fleet, duration_s, share, tenants=list(tenants.values()), truncated=truncated, exact=True)


def read_events(path: Path, fleet: Fleet) -> list[Event]:
    decoder: msgspec.json.Decoder[Event] = msgspec.json.Decoder(Event)
    events = []
    for number, text in _lines(path):
        try:
            event = decoder.decode(text)
        except msgspec.DecodeError as error:
            raise InputError(f"{path}, line {number}: {error}") from None
        if isinstance(event, SetLink):
            if (event.source, event.target) not in fleet.link_between:
                raise InputError(f"{path}, line {number}: no link `from` {event.source} `to` {event.target}")
        elif not isinstance(event, SetBootFailures):
            for region in event.regions if isinstance(event, Partition) else [event.region]:
                if region is not None and region not in fleet.region_named:
                    raise InputError(f"{path}, line {number}: `region` {region} is not in fleet {fleet.name}")
        events.append(event)
    return events


def _blocks(hash_ids: list[int], tokens: int, rng: Random) -> Text:
    """Whatever the ids do not cover is unlike any other prompt."""
    passages = []
    for n, start in enumerate(range(0, tokens, _BLOCK_TOKENS)):
        key = mix(hash_ids[n] + 1 & MASK) >> 64 - KEY_BITS if n < len(hash_ids) else rng.getrandbits(KEY_BITS)
        passages.append((key, min(_BLOCK_TOKENS, tokens - start)))
    return tuple(passages)


def _read_trace(path: Path) -> Iterator[tuple[int, _Line]]:
    decoder = msgspec.json.Decoder(_Line)
    azure, first = False, None
    for number, text in _lines(path):
        try:
            if number == 1 and text.split(",") == _AZURE_COLUMNS:
                azure = True
            elif azure:
                stamp, prompt, reply = next(csv.reader([text]))
                at = datetime.fromisoformat(stamp).timestamp()
                first = first or at
                fields = {"timestamp": (at - first) * 1000, "input_length": prompt, "output_length": reply}
                yield number, msgspec.convert(fields, _Line, strict=False)
            else:
                yield number, decoder.decode(text)
        except (msgspec.DecodeError, ValueError) as error:
            raise InputError(f"{path}, line {number}: {error}") from None


def _lines(path: Path) -> Iterator[tuple[int, str]]:
    try:
        data = path.read_bytes()
        if data.startswith(b"\x1f\x8b"):
            data = gzip.decompress(data)
    except (OSError, EOFError, zlib.error) as error:
        raise InputError(f"{path}: {getattr(error, 'strerror', None) or error}") from None
    for number, line in enumerate(data.splitlines(), 1):
        if text := line.decode("utf-8-sig", errors="replace").strip():
            yield number, text
