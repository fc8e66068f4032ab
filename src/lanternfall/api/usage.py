"""Answers `GET /v1/usage`. A tenant gets its own totals, and the operator everyone's."""

import asyncio
from collections.abc import Sequence
from urllib.parse import parse_qsl

import msgspec

from lanternfall.api.errors import ApiError, invalid
from lanternfall.config.errors import InputError
from lanternfall.config.tenants import name_in
from lanternfall.records.log import Table
from lanternfall.records.usage import ROWS_IN_A_TURN, Query, export_usage, read_time_s
from lanternfall.runtime.store import StoreAway


def read_query(query_string: bytes, caller: str | None) -> Query:
    """`caller` is the id of the tenant whose key was shown, or `None` for the operator."""
    given: dict[str, str] = {}
    for name, value in parse_qsl(query_string.decode(errors="replace"), keep_blank_values=True):
        if name not in ("from", "to", "tenant"):
            raise invalid(name[:64], "is not one of `from`, `to` and `tenant`", "unknown_parameter")
        if name in given:
            raise invalid(name, "is given twice")
        given[name] = value
    query = Query(caller or given.get("tenant"))
    if caller and given.get("tenant", caller) not in (caller, name_in(caller)):
        raise ApiError(
            403, "permission_denied", "Only the operator's key shows another tenant's usage.", "tenant"
        )
    from_s, to_s = _time_s(given, "from", query.from_s), _time_s(given, "to", query.to_s)
    if to_s < from_s:
        raise invalid("to", "is before `from`")
    return Query(query.tenant, from_s, to_s)


async def usage_body(table: Table, query: Query) -> bytes:
    try:
        export = await export_usage(table, query)
    except StoreAway:
        raise ApiError(
            503, "ledger_unavailable", "The store, which has the totals, is unavailable."
        ) from None
    lists = {"data": await _in_turns(export.data), "corrections": await _in_turns(export.corrections)}
    return msgspec.json.encode(msgspec.structs.asdict(export) | lists)


async def _in_turns(items: Sequence[msgspec.Struct]) -> msgspec.Raw:
    parts = []
    for first in range(0, len(items), ROWS_IN_A_TURN):
        parts.append(msgspec.json.encode(items[first : first + ROWS_IN_A_TURN])[1:-1])
        await asyncio.sleep(0)
    return msgspec.Raw(b"[%b]" % b",".join(parts))


def _time_s(given: dict[str, str], name: str, default_s: float) -> float:
    try:
        return read_time_s(given[name], f"`{name}`") if name in given else default_s
    except InputError as error:
        raise ApiError(400, "invalid_value", f"{error}.", name) from None
