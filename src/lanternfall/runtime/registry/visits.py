"""Sends a pod to the store, for a short while, when no scheduler can tell it who the members are."""

import asyncio
from collections.abc import Callable
from contextlib import AbstractAsyncContextManager, suppress
from random import Random

from lanternfall.config.fleet import Fleet
from lanternfall.protocol.cells import cell_of
from lanternfall.protocol.node import Member, scheduler_names
from lanternfall.runtime.members import Membership
from lanternfall.runtime.process import rest, rest_in_step
from lanternfall.runtime.registry.registration import Registration
from lanternfall.runtime.store import StoreAway

# From all of a fleet's pods together. A pod that still has a registrar is serving, and is in less of a hurry.
VISITS_PER_S = 800
_UNHURRIED_VISITS_PER_S = 40
_STAYING_PODS = 64  # In each round of visits.
_OTHER_CELLS_ASKED = 2
_CHECK_S = 0.25
_REGISTER_S = 1.0
_STAY_S = 3.0
_AWAIT_STORE_S = 20.0  # Long enough to try every store node, even if most are frozen.


class StoreVisits:
    """A visit reads the addresses of a few schedulers that the fleet file names, and is then over.

    Each pod first waits for a random time that grows with the fleet. So a cold start, or the loss of every
    scheduler, costs the store the same each second at any size. A few visitors stay, and read the whole table. If
    they still find no scheduler, they list themselves in it until one takes over.

    Of the pods that find no record of those schedulers, twice as many in each round read the table once. The
    schedulers may only be late, and every pod would otherwise register with the first few that are listed.
    """

    def __init__(
        self,
        me: Member,
        fleet: Fleet,
        registration: Registration,
        membership: Membership,
        connected: Callable[[], AbstractAsyncContextManager[None]],
        rng: Random,
    ) -> None:
        self._rng = rng
        self._registration = registration
        self._membership = membership
        self._connected = connected
        self._fleet_pods = sum(region.pods for region in fleet.regions)
        self._reading_pods = _STAYING_PODS
        names = scheduler_names(fleet, me.region)
        self._in_cell = [name for name in names if cell_of(fleet, me.region, name) == me.cell]
        self._in_other_cells = [name for name in names if name not in self._in_cell]

    async def run(self) -> None:
        while True:
            await self._until_due()
            async with self._connected():
                if (place := self._rng.random() * self._fleet_pods) < _STAYING_PODS:
                    await self._stay()
                elif await self._finds_no_record():
                    self._reading_pods = min(2 * self._reading_pods, self._fleet_pods)
                    if place < self._reading_pods:
                        await self._membership.read_once()
            await rest(_REGISTER_S)

    async def _until_due(self) -> None:
        place = self._rng.random() * self._fleet_pods
        while True:
            if self._registration.in_touch:
                place, self._reading_pods = self._rng.random() * self._fleet_pods, _STAYING_PODS
                await rest_in_step(_REGISTER_S)
                continue
            per_s = _UNHURRIED_VISITS_PER_S if self._registration.registrar else VISITS_PER_S
            await rest(min(place / per_s, _CHECK_S))
            place -= per_s * _CHECK_S
            if place <= 0 and not self._registration.in_touch:
                return

    async def _finds_no_record(self) -> bool:
        """Looks the schedulers up. If the store has heard of none of them, they may run under other names."""
        others = self._rng.sample(self._in_other_cells, min(len(self._in_other_cells), _OTHER_CELLS_ASKED))
        with suppress(TimeoutError):
            async with asyncio.timeout(_AWAIT_STORE_S):
                while not self._registration.in_touch:
                    with suppress(StoreAway):
                        return not await self._membership.look_up([*self._in_cell, *others])
                    await rest(_CHECK_S)
        return False

    async def _stay(self) -> None:
        membership = self._membership
        membership.may_join = False
        async with asyncio.TaskGroup() as group:
            tasks = [
                group.create_task(job) for job in (membership.follow_until_replaced(), membership.beat())
            ]
            stayed_s = 0.0
            answered_s = 0.0
            while not self._registration.in_touch:
                await rest(_CHECK_S)
                stayed_s += _CHECK_S
                answered_s += _CHECK_S * membership.has_read
                if answered_s >= _STAY_S and not self._registration.registrar:
                    membership.may_join |= membership.has_room_for_pods
                if not membership.may_join and (answered_s >= _STAY_S or stayed_s > _AWAIT_STORE_S):
                    break
            for task in tasks:
                task.cancel()
        await membership.withdraw()
