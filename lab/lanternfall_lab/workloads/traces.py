"""Recorded traffic and events: Mooncake's JSONL, Azure's CSV, and our own events files."""

import math
import re
from collections import Counter
from collections.abc import Collection, Iterator
from contextlib import contextmanager
from datetime import UTC, datetime
from pathlib import Path
from random import Random
from typing import Annotated, Any, Literal, get_args

import msgspec
from msgspec import Meta, Struct

from lanternfall.config.cost_model import DEFAULT_CONTEXT_TOKENS, Count, Positive
from lanternfall.config.errors import InputError
from lanternfall.config.fleet import Fleet
from lanternfall.protocol.reference import MASK, mix
from lanternfall_lab.emulation.events import Event, OnNodes, Partition, SetBootFailures, SetLink, SetPrice
from lanternfall_lab.workloads.reading import FieldNames, csv_records, is_json, json_records, read_text
from lanternfall_lab.workloads.scenario import (
    KEY_BITS,
    Arrival,
    Conversation,
    Scenario,
    Shard,
    Text,
    default_deadline_s,
    with_equal_tenants,
)

_BLOCK_TOKENS = 512  # For each of a line's `hash_ids`, unless the trace shows another size.
_OPENING_TOKENS = 1024  # Many conversations share a system prompt. Few share this much.
_LONGEST_LEAD_MS = 3_600_000  # A trace that starts later holds clock times, or was cut from a longer one.
_UNNAMED_TENANT = "default"
_AZURE_HEADER = "TIMESTAMP,ContextTokens,GeneratedTokens"
_AZURE_ALIASES = {"ContextTokens": "input_length", "GeneratedTokens": "output_length"}


class _Line(Struct):
    timestamp: Annotated[float, Meta(ge=0, le=1e15)]
    input_length: Count
    output_length: Annotated[int, Meta(ge=0)]
    hash_ids: list[int] = []
    region: str | None = None
    tenant: str | int | None = None
    model: str | None = None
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
    names = FieldNames(_Line.__struct_fields__, _AZURE_ALIASES)
    lines = _read_trace(path, names)
    block_tokens, remarks = _block_size(lines)
    opening_ids = max(_OPENING_TOKENS // block_tokens, 1)
    first_ms = min((line.timestamp for _, line in lines), default=0)
    origin_ms = first_ms if first_ms > _LONGEST_LEAD_MS else 0
    for number, (place, line) in enumerate(lines):
        with _naming(place):
            _check_in_fleet("region", line.region, regions, fleet)
            _check_in_fleet("model", line.model, fleet.model_named, fleet)
        opening = tuple(line.hash_ids[:opening_ids]) or (number, None)
        session = opening if line.session_id is None else line.session_id
        home = homes.setdefault(session, line.region or (rng.choice(regions) if spread else regions[0]))
        reply_tokens = min(max(line.output_length, 1), DEFAULT_CONTEXT_TOKENS - _BLOCK_TOKENS)
        prompt_tokens = min(line.input_length, DEFAULT_CONTEXT_TOKENS - reply_tokens)
        label = _UNNAMED_TENANT if line.tenant is None else str(line.tenant)
        arrival = Arrival(
            at_s=((line.timestamp - origin_ms) / 1000 + rng.random() * smear_s) / speedup,
            region=line.region or home,
            tenant=tenants.setdefault(label, f"tenant-{len(tenants)}"),
            tenant_label=label,
            context=(),
            message=_blocks(line.hash_ids, block_tokens, prompt_tokens, rng),
            reply_tokens=reply_tokens,
            flex=line.service_tier == "flex",
            deadline_s=line.deadline_ms / 1000 if line.deadline_ms else default_deadline_s(reply_tokens),
            model=line.model or "",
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
    if ignored := ", ".join(f"`{name}`" for name in names.unknown if name):
        remarks.append(f"these fields mean nothing here, and are ignored: {ignored}")
    return Scenario(
        with_equal_tenants(fleet, tenants.values()),
        duration_s,
        share,
        tenants=list(tenants.values()),
        truncated=truncated,
        exact=True,
        notices=[f"{path}: {remark}" for remark in remarks],
    )


def read_events(path: Path, fleet: Fleet) -> list[Event]:
    fields = (field.encode_name for kind in get_args(Event) for field in msgspec.structs.fields(kind))
    names = FieldNames(["event", *fields])
    events = []
    for place, pairs in json_records(path, read_text(path)):
        with _naming(place):
            event: Event = msgspec.convert(names.record(pairs), Event, strict=False)
            _check_event(event, fleet)
        events.append(event)
    return events


def _check_event(event: Event, fleet: Fleet) -> None:
    if isinstance(event, OnNodes) and event.count and event.fraction:
        raise ValueError("give `count` or `fraction`, not both")
    if isinstance(event, SetPrice):
        regions = [region for region in fleet.regions if event.region in (None, region.name)] or fleet.regions
        _check_in_fleet("pool", event.pool, {name for region in regions for name in region.pool_named}, fleet)
    if isinstance(event, SetLink):
        if (event.source, event.target) not in fleet.link_between:
            raise ValueError(f"no link `from` {event.source} `to` {event.target}")
    elif not isinstance(event, SetBootFailures):
        for region in event.regions if isinstance(event, Partition) else [event.region]:
            _check_in_fleet("region", region, fleet.region_named, fleet)


def _check_in_fleet(field: str, name: str | None, known: Collection[str], fleet: Fleet) -> None:
    if name is not None and name not in known:
        raise ValueError(f"`{field}` {name!r} is not in fleet {fleet.name}, which has {', '.join(known)}")


def _block_size(lines: list[tuple[str, _Line]]) -> tuple[int, list[str]]:
    """Returns the tokens that each id stands for, and what to tell the user of that.

    A size fits a line that has an id for each whole block, and perhaps one for the rest.
    """
    hashed = [(place, line.input_length, line.hash_ids) for place, line in lines if line.hash_ids]
    least = max((tokens // (len(ids) + 1) + 1 for _, tokens, ids in hashed), default=1)
    most = min(((tokens - 1) // (len(ids) - 1) for _, tokens, ids in hashed if len(ids) > 1), default=2**62)
    fitting = range(least, most + 1)
    if _BLOCK_TOKENS in fitting:
        return _BLOCK_TOKENS, []
    likely = [2**bits for bits in range(most.bit_length()) if 2**bits in fitting] or fitting
    if len(likely) == 1:
        return likely[0], [f"each of its `hash_ids` is read as {likely[0]:,} tokens, to fit `input_length`"]
    # Ids beyond a prompt's end are dropped. That is harmless only if it shares no prefix, whatever their size.
    openings = Counter(ids[0] for _, _, ids in hashed)
    for place, tokens, ids in hashed:
        if len(ids) > math.ceil(tokens / _BLOCK_TOKENS) and openings[ids[0]] > 1:
            raise InputError(
                f"{place}: {len(ids):,} `hash_ids` are too many for {tokens:,} tokens in blocks of "
                f"{_BLOCK_TOKENS}, and {'several other sizes fit' if fitting else 'no other size fits'} "
                "every line. Give one id for each block, with one size throughout"
            )
    short = sum(len(ids) < tokens // _BLOCK_TOKENS for _, tokens, ids in hashed)
    remark = f"`hash_ids` of {_BLOCK_TOKENS} tokens each cover only the start of {short:,} of its prompts"
    return _BLOCK_TOKENS, [remark] if short else []


def _blocks(hash_ids: list[int], block_tokens: int, tokens: int, rng: Random) -> Text:
    """Whatever the ids do not cover is unlike any other prompt."""
    passages = []
    for n, start in enumerate(range(0, tokens, block_tokens)):
        key = mix(hash_ids[n] + 1 & MASK) >> 64 - KEY_BITS if n < len(hash_ids) else rng.getrandbits(KEY_BITS)
        passages.append((key, min(block_tokens, tokens - start)))
    return tuple(passages)


def _read_trace(path: Path, names: FieldNames) -> list[tuple[str, _Line]]:
    """Returns each request, with its place in the file. A field that is empty counts as left out."""
    text = read_text(path)
    is_csv = not is_json(text)
    lines = []
    for place, pairs in csv_records(path, text, names, _AZURE_HEADER) if is_csv else json_records(path, text):
        with _naming(place):
            record = {name: value for name, value in names.record(pairs).items() if value not in (None, "")}
            if is_csv:
                _read_cells(record)
            lines.append((place, msgspec.convert(record, _Line, strict=False)))
    if is_csv:
        first_s = min((line.timestamp for _, line in lines), default=0)
        for _, line in lines:
            line.timestamp = (line.timestamp - first_s) * 1000
    return lines


def _read_cells(row: dict[str, Any]) -> None:
    """Turns a CSV row's date into Unix seconds, and refuses a date or a number that has two readings."""
    for column, name in zip(_AZURE_HEADER.split(","), ("timestamp", *_AZURE_ALIASES.values()), strict=True):
        if name not in row:
            raise ValueError(f"the CSV column {column} is missing or empty")
    for name in ("input_length", "output_length", "deadline_ms"):
        if name in row and not re.fullmatch(r"[0-9]+(\.0{1,2})?|[0-9.]+[eE]\+?[0-9]+", row[name]):
            raise ValueError(f"`{name}` is {row[name]!r}: write a whole number, with no separators or unit")
    stamp = row["timestamp"]
    if not re.match(r"[0-9]{4}-[0-9]{2}-[0-9]{2}[T ][0-9]", stamp):
        raise ValueError(f"TIMESTAMP is {stamp!r}: write a date and time such as 2024-05-10 09:00:00.25")
    at = datetime.fromisoformat(stamp)
    row["timestamp"] = at.replace(tzinfo=at.tzinfo or UTC).timestamp()


@contextmanager
def _naming(place: str) -> Iterator[None]:
    try:
        yield
    except (msgspec.ValidationError, ValueError) as error:
        raise InputError(f"{place}: {error}") from None
