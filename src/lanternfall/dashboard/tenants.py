"""The page's table of tenants: what each has used today, from the usage totals, beside its present rates."""

import asyncio
import math
import time
from collections import Counter
from collections.abc import AsyncIterator, Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass, field

from msgspec import Struct

from lanternfall.config.errors import NotDone
from lanternfall.dashboard.corrections import corrected_rows
from lanternfall.dashboard.rates import TenantFigures
from lanternfall.records.usage import Export, Query

PAGE_ROWS = 50
_HOUR_S, _DAY_S = 3600, 86_400
_FRESH_S = 10.0
_EARLIER_FRESH_S = 600.0  # Only a request that outlives its hour by this long changes the earlier hours.
_MAX_READING_SHARE = 0.05  # Of the time, since a scheduler that serves streams does the reading.

UsagePages = Callable[[Query], AsyncIterator[Export]]


@dataclass
class UsageSums:
    """By tenant, over the hours that a query selects."""

    query: Query
    read_at_s: float
    requests: Counter[str] = field(default_factory=Counter)
    tokens: Counter[str] = field(default_factory=Counter)


class UsageToday:
    """Reads every tenant's totals since midnight UTC. It keeps two numbers a tenant, and no page of the export."""

    def __init__(self) -> None:
        self.sums: UsageSums | None = None
        self._earlier: UsageSums | None = None  # The hours that seldom change, and so are seldom read.

    async def keep_fresh(self, pages: UsagePages, is_wanted: Callable[[], bool]) -> None:
        while True:
            while not is_wanted():
                await asyncio.sleep(0.2)
            with suppress(NotDone):  # The page says how old its totals are.
                await self._read_earlier(pages, now_s := time.time())
                started_s = time.monotonic()
                await self.read(pages, now_s)
                await asyncio.sleep((time.monotonic() - started_s) / _MAX_READING_SHARE)
            await asyncio.sleep(_FRESH_S)

    async def read(self, pages: UsagePages, now_s: float) -> None:
        earlier = await self._read_earlier(pages, now_s)
        latest = await _sum(pages, Query(None, earlier.query.to_s), now_s)
        today = Query(None, earlier.query.from_s)
        self.sums = UsageSums(
            today, now_s, earlier.requests + latest.requests, earlier.tokens + latest.tokens
        )

    async def _read_earlier(self, pages: UsagePages, now_s: float) -> UsageSums:
        midnight_s = now_s // _DAY_S * _DAY_S
        query = Query(None, midnight_s, max((now_s - _EARLIER_FRESH_S) // _HOUR_S * _HOUR_S, midnight_s))
        earlier = self._earlier
        if not earlier or earlier.query != query or now_s > earlier.read_at_s + _EARLIER_FRESH_S:
            earlier = self._earlier = await _sum(pages, query, now_s)
        return earlier

    def at(self, now_s: float) -> UsageSums | None:
        """Returns nothing if what was last read is of another day."""
        return self.sums if self.sums and now_s < self.sums.query.from_s + _DAY_S else None


async def _sum(pages: UsagePages, query: Query, now_s: float) -> UsageSums:
    sums = UsageSums(query, now_s)
    if query.from_s < query.to_s:
        async for page in pages(query):
            for row in corrected_rows(page):
                sums.requests[row.tenant] += row.requests
                sums.tokens[row.tenant] += row.prompt_tokens + row.completion_tokens
    return sums


class TenantRow(Struct, frozen=True):
    name: str
    requests_today: int | None  # This and the next are not known until the totals have been read.
    tokens_today: int | None
    now: TenantFigures | None  # Only if it is among some scheduler's busiest.


class TenantPage(Struct, frozen=True):
    rows: list[TenantRow]
    page: int  # From 0.
    pages: int
    first: int  # The first row's rank, from 1.
    matching: int
    read_at_s: float | None


def tenant_page(
    busiest: Iterable[TenantFigures], today: UsageSums | None, containing: str, by_rate: bool, page: int
) -> TenantPage:
    """The largest today come first, or with `by_rate` the busiest now. A page past the last is the last."""
    now = {tenant.name: tenant for tenant in busiest}
    sums = today or UsageSums(Query(), 0)

    def rank(name: str) -> tuple[float | str, ...]:
        size = -sums.requests[name], -sums.tokens[name]
        rate = (-now[name].offered_per_s, -now[name].streams) if name in now else (0, 0)
        return (*rate, *size, name) if by_rate else (*size, *rate, name)

    wanted = containing.casefold()
    names = sorted(
        (name for name in now.keys() | sums.requests.keys() if wanted in name.casefold()), key=rank
    )
    pages = math.ceil(len(names) / PAGE_ROWS)
    page = max(min(page, pages - 1), 0)
    rows = [
        TenantRow(
            name,
            today.requests[name] if today else None,
            today.tokens[name] if today else None,
            now.get(name),
        )
        for name in names[page * PAGE_ROWS : (page + 1) * PAGE_ROWS]
    ]
    return TenantPage(rows, page, pages, page * PAGE_ROWS + 1, len(names), today.read_at_s if today else None)
