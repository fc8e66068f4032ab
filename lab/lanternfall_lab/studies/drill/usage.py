"""Follows how far the usage totals are behind during a drill, and then compares them with what clients got."""

import asyncio
import time
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from lanternfall.config.errors import NotDone
from lanternfall.dashboard.poller import Poller, open_poller
from lanternfall.records.usage import Query, read_time_s
from lanternfall_lab.loadgen.ledger import Column, compare_usage

_ASK_EVERY_S = 5.0
_AWAIT_ANSWER_S = 20.0  # In a large fleet, asking one scheduler after another could take minutes.
_AWAIT_EXPORT_S = 60.0
_NO_ROWS = Query(to_s=1)


class UsageLag(NamedTuple):
    at_s: float  # From the start of the load.
    behind_s: float | None  # None if no scheduler could say.


class UsageWatch:
    def __init__(self, manifest: Path, start_unix_s: float) -> None:
        self.lags: list[UsageLag] = []
        self._manifest, self._start_unix_s = manifest, start_unix_s

    async def has_begun(self, within_s: float) -> bool:
        """Waits for the first totals, which show that recorders, the store and every settler work."""
        give_up_s = time.monotonic() + within_s
        async with open_poller(self._manifest) as poller:
            while not await self._counted_through_s(poller):
                if time.monotonic() > give_up_s:
                    return False
                await asyncio.sleep(1.0)
        return True

    async def follow(self, until_unix_s: float) -> None:
        async with open_poller(self._manifest) as poller:
            await asyncio.sleep(self._start_unix_s - time.time())
            while time.time() < until_unix_s:
                await asyncio.gather(self._counted_through_s(poller), asyncio.sleep(_ASK_EVERY_S))

    async def compare(
        self, receipts: Mapping[str, int], ended_unix_s: float, within_s: float
    ) -> dict[str, Column]:
        """Returns nothing if no export in that time covered the whole load. Any other proves nothing."""
        give_up_s, usage = time.monotonic() + within_s, dict[str, Column]()
        async with open_poller(self._manifest) as poller:
            while True:
                if await self._counted_through_s(poller) >= ended_unix_s:
                    with suppress(NotDone, TimeoutError):
                        export = await asyncio.wait_for(poller.usage(Query()), _AWAIT_EXPORT_S)
                        usage = compare_usage(receipts, export.data)
                if is_exact(usage) or time.monotonic() > give_up_s:
                    return usage
                await asyncio.sleep(_ASK_EVERY_S)

    async def _counted_through_s(self, poller: Poller) -> float:
        """Notes the lag, as of when it asked. Returns 0 if it is not known."""
        asked_s, counted_s = time.time(), 0.0
        with suppress(NotDone, TimeoutError):
            if counted := (await asyncio.wait_for(poller.usage(_NO_ROWS), _AWAIT_ANSWER_S)).counted_through:
                counted_s = read_time_s(counted, "counted_through")
        behind_s = round(max(asked_s - counted_s, 0.0), 1) if counted_s else None
        self.lags.append(UsageLag(round(asked_s - self._start_unix_s, 1), behind_s))
        return counted_s


def is_exact(usage: Mapping[str, Column]) -> bool:
    return bool(usage) and not any(column.accounts_that_differ for column in usage.values())
