"""Finds out how long an engine keeps an export, since its operator may have shortened that and no route shows it.

It asks for an export that nobody will fetch, and watches the engine's count of exports that have expired. If that
has not risen by a step that began some time later, the lease is longer than that time. So the figure only ever errs
on the short side: another export's expiry, or a failure, ends one trial early, and the next may see more.
"""

import asyncio
import time
from contextlib import suppress

from lanternfall.engine.remote import leases
from lanternfall.engine.remote.backend import Backend
from lanternfall.engine.remote.errors import EngineError

SHORTEST_S = 4.0  # A shorter lease is of no use. A pod waits this long before it serves.
_GROWTH, _TRUSTED_SHARE = 1.3, 0.9
_MAX_PAUSE_S = 120.0


class LeaseMeter:
    """For one start of one engine."""

    def __init__(self, backend: Backend) -> None:
        self.seen_s = 0.0
        self._backend = backend
        self._client = backend.client
        self._has_tried = False
        self._task: asyncio.Task[None] | None = None

    @property
    def is_starting(self) -> bool:
        return not (self.seen_s or self._has_tried)

    def start(self) -> None:
        self._task = self._task or asyncio.create_task(self._keep_trying())

    def stop(self) -> None:
        if self._task:
            self._task.cancel()

    async def _keep_trying(self) -> None:
        pause_s = SHORTEST_S / 4
        while self.seen_s < leases.LEASE_S:
            with suppress(EngineError, TimeoutError):
                async with asyncio.timeout(2 * leases.LEASE_S):
                    await self._time_an_export()
            self._has_tried = True
            # The pauses outgrow the lease, so in the end no trial is cut short by an earlier one's export.
            await asyncio.sleep(pause_s := min(2 * pause_s, _MAX_PAUSE_S))

    async def _time_an_export(self) -> None:
        before = await self._backend.expired_exports()
        if before is None or not (await self._client.probe(ask_for_handoff=True)):
            return
        leased_by_s, wanted_s = time.monotonic(), SHORTEST_S
        while self.seen_s < leases.LEASE_S:
            await asyncio.sleep(leased_by_s + wanted_s / _TRUSTED_SHARE - time.monotonic())
            await self._client.probe(ask_for_handoff=False)  # An engine looks for expiries only as it steps.
            if await self._backend.expired_exports() != before:
                return
            self.seen_s, wanted_s = max(self.seen_s, wanted_s), min(_GROWTH * wanted_s, leases.LEASE_S)
