"""What a resume cannot do on engines that never make one reply twice. `journal/limits-of-resuming.md` says why."""

import asyncio

import pytest

from lanternfall.api.resume.kept import CompletedReplies
from lanternfall_lab.fuzz.api.world import STORE, run_in_virtual_time
from tests.api.test_resumes_after_restarts import long_client
from tests.engine.vllm.test_rival_replies import TOKEN_S, forget_replies, read_from, slow_client

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/limits-of-resuming.md")


def seeded_client(world):
    client = slow_client(world)
    client.body |= {"seed": 7}
    return client


def test_a_seeded_reply_goes_on_however_long_its_client_was_away():
    async def story(world):
        client, (one, *_) = long_client(world), world.schedulers
        client.body |= {"seed": 7, "max_tokens": 400, "ignore_eos": True}
        await read_from(client, one, None, 40 * TOKEN_S)
        await asyncio.sleep(65)
        await read_from(client, one, -1, 45)
        return client.ending

    assert run_in_virtual_time(0, story) == "completed"


def test_the_end_of_a_billed_reply_can_be_fetched_once_its_copies_are_gone(monkeypatch):
    async def story(world):
        client, (one, *_) = seeded_client(world), world.schedulers
        await read_from(client, one, None, 30)
        forget_replies(world)
        client.ending = ""
        await read_from(client, one, 5, 30)
        return client.ending

    monkeypatch.setattr(CompletedReplies, "keep", lambda *_: "")
    assert run_in_virtual_time(0, story) == "completed"


def test_the_end_of_a_billed_reply_can_be_fetched_across_a_partition():
    async def story(world):
        client, (one, other, _) = seeded_client(world), world.schedulers
        reading = asyncio.create_task(read_from(client, one, None, 30))
        await asyncio.sleep(10 * TOKEN_S)
        (stream,) = world.servers[one].streams.open.values()
        world.far_side = {one, client.name, STORE, stream.outcome.outline.decode_pod}
        await reading
        world.far_side.remove(client.name)
        client.ending = ""
        await read_from(client, other, 5, 120)
        return client.ending

    assert run_in_virtual_time(0, story) == "completed"


def test_a_checked_resume_goes_on_without_the_store_and_the_scheduler_that_it_left():
    async def story(world):
        client, (one, other, _) = slow_client(world), world.schedulers
        await read_from(client, one, None, 10 * TOKEN_S)
        world.far_side = {STORE, one}
        await read_from(client, other, -1, 120, is_latest=False)
        return client.ending

    assert run_in_virtual_time(0, story) == "completed"


def test_a_lone_scheduler_whose_clock_is_a_little_fast_ends_no_resume_early():
    async def story(world):
        client, name = slow_client(world), world.schedulers[0]
        await read_from(client, name, None, 4 * TOKEN_S)
        for each in world.schedulers:
            world.kill(each)
        await world.restart(name)
        world.set_wall_clock(name, 115)
        await read_from(client, name, -1, 40)
        return client.ending

    assert run_in_virtual_time(0, story) == "completed"
