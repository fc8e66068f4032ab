"""Starts a large fleet's pods before the store lists their schedulers, and checks what they ask of it meanwhile.

A sample of the pods runs the real `StoreVisits`, in virtual time. The store and the registrars are stood in for.
"""

import asyncio
from collections.abc import Iterable
from contextlib import nullcontext
from random import Random
from typing import Any

from lanternfall.config.loader import load_fleet
from lanternfall.protocol.node import Member
from lanternfall.runtime.registry.visits import StoreVisits
from lanternfall.runtime.store import StoreAway
from lanternfall_lab.fuzz.api.loop import LoopHost
from lanternfall_lab.native.clock import Clock

_SAMPLED_PODS = 300
_MAX_STAYING_PODS = 600  # At once. Each polls the store, and sends it heartbeats.
_FOUND_WITHIN_S = 30.0
_FOUND_UNDER_OTHER_NAMES_WITHIN_S = 240.0


class _Pod:
    """A pod's `Registration` and its `Membership`."""

    registrar = ""
    in_touch = has_read = may_join = has_room_for_pods = is_staying = False

    def __init__(self, clock: Clock, opens_s: float, lists_s: float, has_other_names: bool) -> None:
        self._clock, self._opens_s, self._lists_s = clock, opens_s, lists_s
        self._has_other_names = has_other_names

    async def look_up(self, names: Iterable[str]) -> bool:
        if self._clock.now_s < self._opens_s:
            raise StoreAway
        self.in_touch = self._clock.now_s > self._lists_s and not self._has_other_names
        return self.in_touch

    async def read_once(self) -> None:
        self.has_read, self.in_touch = self._clock.now_s > self._opens_s, self._clock.now_s > self._lists_s

    async def follow_until_replaced(self) -> None:
        while True:
            await self.read_once()
            await asyncio.sleep(1)

    async def beat(self) -> None:
        self.is_staying = True

    async def withdraw(self) -> None:
        self.is_staying = self.has_read = False


def breaches_at_start(rng: Random) -> list[str]:
    size, has_other_names = rng.choice([2592, 8640]), rng.random() < 0.3
    opens_s = rng.choice([0, rng.uniform(0, 60)])
    lists_s = opens_s + rng.uniform(0, 150)
    me, fleet = Member("pod", "decode", "us-east", 1), load_fleet("servers-tiered", size / 8640)
    host = LoopHost(me, clock := Clock(), lambda *_: None, rng)
    pods: list[Any] = [_Pod(clock, opens_s, lists_s, has_other_names) for _ in range(_SAMPLED_PODS)]
    for pod in pods:
        host.enter(host.loop.create_task, StoreVisits(me, fleet, pod, pod, nullcontext, rng).run())
    until_s = lists_s + (_FOUND_UNDER_OTHER_NAMES_WITHIN_S if has_other_names else _FOUND_WITHIN_S)
    staying = [0.0]  # In each second, of the whole fleet.
    while not all(pod.in_touch for pod in pods) and clock.now_s < until_s:
        clock.run_until(clock.now_s + 1)
        staying.append(sum(pod.is_staying for pod in pods) * size / len(pods))
    host.loop.abandon_tasks()
    story = f"of {size} pods, whose schedulers were listed after {lists_s:.0f} s"
    if max(staying) > _MAX_STAYING_PODS:
        return [f"start: {max(staying):.0f} {story}, stayed at the store at once"]
    return [] if clock.now_s < until_s else [f"start: some {story}, found none"]
