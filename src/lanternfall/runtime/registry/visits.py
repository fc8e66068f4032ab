"""Sends a pod to the store, for a short while, when no scheduler can tell it who the members are."""

import asyncio
from collections.abc import Callable
from contextlib import AbstractAsyncContextManager
from random import random

from lanternfall.runtime.members import Membership
from lanternfall.runtime.process import rest
from lanternfall.runtime.registry.registration import Registration

# From all of a fleet's pods together. A pod that still has a registrar is serving, and is in less of a hurry.
VISITS_PER_S = 400
_UNHURRIED_VISITS_PER_S = 20
_CHECK_S = 0.25
_VISIT_S = 3.0
_MAX_VISIT_S = 20.0  # Long enough to try every store node, even if most are frozen.


class StoreVisits:
    """A visit reads the schedulers' addresses. Each pod first waits for a random time that grows with the fleet.

    So a cold start, or the loss of every scheduler, costs the store the same each second at any size. A pod that
    finds no scheduler may list itself in the store. It then stays, until a scheduler takes over.
    """

    def __init__(
        self,
        registration: Registration,
        membership: Membership,
        connected: Callable[[], AbstractAsyncContextManager[None]],
        fleet_pods: int,
    ) -> None:
        self._registration = registration
        self._membership = membership
        self._connected = connected
        self._fleet_pods = fleet_pods

    async def run(self) -> None:
        while True:
            await self._until_due()
            async with self._connected():
                await self._visit()

    async def _until_due(self) -> None:
        place = random() * self._fleet_pods
        while True:
            if self._registration.in_touch:
                place = random() * self._fleet_pods
                await rest(4 * _CHECK_S)
                continue
            per_s = _UNHURRIED_VISITS_PER_S if self._registration.registrar else VISITS_PER_S
            await rest(min(place / per_s, _CHECK_S))
            place -= per_s * _CHECK_S
            if place <= 0 and not self._registration.in_touch:
                return

    async def _visit(self) -> None:
        membership = self._membership
        membership.may_join = False
        async with asyncio.TaskGroup() as group:
            tasks = [
                group.create_task(membership.follow_until_replaced()),
                group.create_task(membership.beat()),
            ]
            visit_s = 0.0
            answered_s = 0.0
            while not self._registration.in_touch:
                await rest(_CHECK_S)
                visit_s += _CHECK_S
                answered_s += _CHECK_S * membership.has_read
                if answered_s >= _VISIT_S and not self._registration.registrar:
                    membership.may_join |= membership.has_room_for_pods
                if not membership.may_join and (answered_s >= _VISIT_S or visit_s > _MAX_VISIT_S):
                    break
            for task in tasks:
                task.cancel()
        await membership.withdraw()
