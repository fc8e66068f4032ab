"""A sampled stream outlasts its scheduler's orderly stop, and a resume counts wherever it was served."""

import asyncio
import random

import pytest
from msgspec.structs import replace

from lanternfall.api.reply.outcome import Outcome
from lanternfall.api.resume.ids import pod_run_of
from lanternfall_lab.fuzz.api.clients import Habit
from lanternfall_lab.fuzz.api.world import STORE, run_in_virtual_time
from tests.engine.vllm.test_rival_replies import TOKEN_S, read_from, slow_client

TOKENS = 60


def long_client(world):
    """No attempt at its reply ends early, and no two are alike."""
    for engine in world.engines:
        engine.reply_to = lambda body, *_: random.choices(range(1000, 6000), k=body["max_tokens"])
    client = slow_client(world, Habit.CARELESS)
    client.body |= {"max_tokens": TOKENS}
    return client


@pytest.mark.parametrize(("drain_s", "must_resume"), [(4 * TOKEN_S, True), (300, False)])
def test_a_sampled_stream_keeps_its_attempt_when_its_scheduler_is_told_to_stop(drain_s, must_resume):
    async def story(world):
        client, (one, other, _) = long_client(world), world.schedulers
        reading = asyncio.create_task(read_from(client, one, None, 100))
        await asyncio.sleep(6 * TOKEN_S)
        runs, stopping = len(client.runs), asyncio.create_task(world.drain(one, drain_s))
        await reading
        assert bool(client.ending) != must_resume
        if must_resume:
            await read_from(client, other, -1, 100, is_latest=False)
        await stopping
        return client.ending, client.wrongs, len(client.runs) - runs

    assert run_in_virtual_time(0, story) == ("completed", [], 0)


def test_a_resume_counts_though_its_scheduler_is_new_to_the_others_and_then_dies():
    async def story(world):
        (old, *_), (region,), new = world.schedulers, world.fleet.regions, "here-scheduler-3"
        world.replan(replace(world.fleet, regions=(replace(region, schedulers=4),)))
        world.emulation.boot(new, "scheduler", region.name)
        await asyncio.sleep(10)
        await world.drain(new, 1)
        await asyncio.sleep(10)
        reaches = world.can_reach
        world.can_reach = lambda *names: set(names) != {new, STORE} and reaches(*names)
        await world.restart(new)
        client = long_client(world)
        client.allowed_s = 30
        await read_from(client, old, None, 6 * TOKEN_S)
        await read_from(client, new, -1, 100)
        world.kill(new)
        answers = []
        for _ in range(8):  # Until well past its deadline.
            answers.append(await world.call(old, f"GET /v1/requests/{client.id}", {}).json())
            await asyncio.sleep(5)
        assert {client.ending, *(answer["status"] for answer in answers)} == {"completed"}
        assert (answers[-1]["final"], answers[-1]["usage"]["completion_tokens"]) == (True, len(client.tokens))

    run_in_virtual_time(0, story)


def test_a_latest_resume_goes_on_at_a_restarted_pod_that_its_scheduler_takes_for_the_old_one(monkeypatch):
    async def story(world):
        client, (one, other, _) = long_client(world), world.schedulers
        await read_from(client, one, None, 8 * TOKEN_S)
        del client.events[-2:], client.tokens[client.events[-1][1] :]  # Those were lost on the way.
        pod = client.runs[-1].pod
        old = world.host(pod).me.incarnation
        world.kill(pod)
        await world.restart(pod)
        await asyncio.sleep(8)
        monkeypatch.setattr(Outcome, "pod_run", lambda *_: pod_run_of(old))
        await read_from(client, other, -1, 100)
        return client.ending, client.wrongs

    assert run_in_virtual_time(0, story) == ("completed", [])


@pytest.mark.parametrize("resumes_at", [0, 1])
def test_the_scheduler_that_a_client_left_has_its_tokens_if_its_pod_is_gone(resumes_at):
    async def story(world):
        client = long_client(world)
        client.sends_text = False
        await read_from(client, world.schedulers[0], None, 8 * TOKEN_S)
        del client.events[-2:], client.tokens[client.events[-1][1] :]
        world.kill(client.runs[-1].pod)
        await read_from(client, world.schedulers[resumes_at], -1, 100)
        return client.ending, client.wrongs, len(client.tokens)

    assert run_in_virtual_time(0, story) == ("completed", [], TOKENS)
