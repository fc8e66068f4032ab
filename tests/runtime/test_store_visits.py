"""Pods that start before the store lists any scheduler."""

import asyncio
import random
from contextlib import nullcontext
from types import SimpleNamespace

from lanternfall.runtime.registry import visits
from lanternfall.runtime.registry.visits import StoreVisits
from lanternfall_lab.studies.node_census import fleet_of

PODS = 8640
FLEET = fleet_of(PODS, 6, "servers-tiered")


class Stayed(Exception):
    pass


class Visitor(StoreVisits):
    """Goes through its rounds with no wait, and stops at the first in which it stays."""

    rounds = 0

    async def _until_due(self):
        self.rounds += 1

    async def _stay(self):
        raise Stayed


async def test_few_pods_stay_at_first_and_all_do_in_the_end(monkeypatch):
    async def finds_nothing(*_):
        return False

    monkeypatch.setattr(visits, "rest", finds_nothing)
    monkeypatch.setattr(visits, "random", random.Random(1).random)
    me, store = SimpleNamespace(region="us-east", cell=0), SimpleNamespace(look_up=finds_nothing)
    pods = [Visitor(me, FLEET, SimpleNamespace(in_touch=False), store, nullcontext) for _ in range(500)]
    endings = await asyncio.gather(*(pod.run() for pod in pods), return_exceptions=True)
    assert all(isinstance(ending, Stayed) for ending in endings)
    assert sum(pod.rounds <= 2 for pod in pods) < 0.05 * len(pods)
    assert max(pod.rounds for pod in pods) <= 9
