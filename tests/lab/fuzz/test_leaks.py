"""No node keeps anything for each request that it has served. The live audit needs ten minutes to show that."""

import asyncio
import gc
from collections import Counter, deque
from functools import partial, reduce
from itertools import pairwise
from operator import and_
from random import Random
from types import MethodType

import pytest

from lanternfall.records.writer import Writer
from lanternfall_lab.fuzz.api.clients import Client, Habit
from lanternfall_lab.fuzz.api.world import run_in_virtual_time

CLIENTS, ROUNDS = 45, 8
HOLDERS = (dict, list, tuple, set, frozenset, deque, MethodType, partial)


@pytest.fixture(autouse=True)
def small_bounds(monkeypatch):
    """Tables that are bounded by a count, and not by time, must be full before the last rounds."""
    monkeypatch.setattr("lanternfall.api.reply.claims._MAX_REMEMBERED", 20)
    monkeypatch.setattr("lanternfall.api.resume.resolver._MAX_COUNTED_REQUESTS", 20)
    monkeypatch.setattr("lanternfall.engine.vllm.kv_events._RECENT_PROMPTS", 20)


def held_by(*roots):
    """Counts the references that the product's objects hold, by the class of the nearest such object."""
    counts, seen, waiting = Counter(), set(), [(root, "") for root in roots]
    while waiting:
        each, owner = waiting.pop()
        module = type(each).__module__
        is_ours = module.startswith("lanternfall.")
        if (is_ours or isinstance(each, HOLDERS)) and id(each) not in seen:
            seen.add(id(each))
            owner, referents = type(each).__name__ if is_ours else owner, gc.get_referents(each)
            counts[owner] += len(referents)
            waiting += [(referent, owner) for referent in referents]
    return counts


def leaking():
    """Returns the classes that grow in each of the last three rounds, by a reference for every five clients."""

    async def serve(world, first):
        clients = []
        for number in range(first, first + CLIENTS):
            habit = list(Habit)[number % len(Habit)]
            body = {"prompt": [int(world.alphabet[number])], "max_tokens": 8, "return_token_ids": True}
            body["stream"] = habit is not Habit.WHOLE
            clients.append(Client(world, Random(number), habit, body, allowed_s=15))
        await asyncio.gather(*(client.run(client.rng.uniform(0, 3)) for client in clients))
        await asyncio.gather(*(client.look_up() for client in clients))
        await asyncio.sleep(20)
        for _ in range(3):
            world.skip_time(900)
            await asyncio.sleep(5)
        assert sum(client.ending == "completed" for client in clients) > CLIENTS / 2
        return held_by(*world.nodes.values(), *world.servers.values(), *world.records.values())

    async def story(world):
        world.set_token_s(0.2)
        held = [await serve(world, turn * CLIENTS) for turn in range(ROUNDS)]
        steady = reduce(and_, (after - before for before, after in pairwise(held[-4:])))
        return {owner for owner, references in steady.items() if references >= CLIENTS / 5}

    return run_in_virtual_time(0, story)


def test_no_class_keeps_growing_with_the_requests_served():
    assert leaking() == set()


def test_a_planted_leak_of_each_requests_id_is_caught(monkeypatch):
    def record_and_keep(self, fact, record=Writer.record):
        vars(self).setdefault("ids", set()).add(fact.request.id)
        record(self, fact)

    monkeypatch.setattr(Writer, "record", record_and_keep)
    assert leaking() == {"Writer"}
