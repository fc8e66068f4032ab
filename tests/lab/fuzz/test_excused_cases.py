"""Cases that the campaign through the API excuses, or still fails on. If one comes to pass, its excuse must go."""

import asyncio
from contextlib import suppress

import pytest

from lanternfall.protocol.serving import PassthroughDeltas, Replay, TokenFrame
from lanternfall_lab.fuzz.api.world import STORE, run_in_virtual_time
from tests.api.test_resumes_after_restarts import long_client
from tests.engine.vllm.test_rival_replies import TOKEN_S, forget_replies, last_answer, read_from


@pytest.mark.parametrize(("counts", "ending"), [(True, "completed"), (False, "resume_mismatch")])
def test_only_a_client_that_counts_its_tries_may_go_back_behind_its_latest_event(counts, ending):
    """The API forbids that, since such a resume cannot be told from an earlier try that has arrived late."""

    async def story(world):
        client, (one, *others) = long_client(world), world.schedulers
        await read_from(client, one, None, 6 * TOKEN_S)
        for tries, other in enumerate(others, 1):
            await read_from(client, other, -1, 8 * TOKEN_S, tries * counts)
        await read_from(client, one, 1, 120, 3 * counts, is_latest=False)
        return client.ending, client.wrongs

    assert run_in_virtual_time(0, story) == (ending, [])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The marks have a gap: `excuses.is_in_a_gap`.")
def test_a_checked_resume_completes_after_two_recorders_lost_their_disks():
    async def story(world):
        client, (one, *others) = long_client(world), world.schedulers
        await read_from(client, one, None, 6 * TOKEN_S)
        for name in others:
            world.kill(name)
            world.wipe(name)
        await asyncio.gather(*map(world.restart, others))
        await read_from(client, one, -1, 120, is_latest=False)
        return client.ending

    assert run_in_virtual_time(0, story) == "completed"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="After 28 s it becomes a checked resume.")
def test_so_does_a_latest_resume_that_could_not_be_saved_for_long():
    """The campaign has no excuse for this, and fails on it with seed 263000079."""

    async def story(world):
        client, (one, *others) = long_client(world), world.schedulers
        await read_from(client, one, None, 6 * TOKEN_S)
        for name in others:
            world.kill(name)
            world.wipe(name)
        world.far_side = {STORE}
        reading = asyncio.create_task(read_from(client, one, -1, 120))
        await asyncio.sleep(32)
        world.far_side = set()
        await asyncio.gather(*map(world.restart, others))
        await reading
        return client.ending

    assert run_in_virtual_time(0, story) == "completed"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Its error disputes the completion.")
def test_a_latest_resume_of_a_completed_reply_whose_copies_are_gone_leaves_no_doubt():
    """The campaign has no excuse for this, and fails on it with seed 12000050."""

    async def story(world):
        client, (one, other, _) = long_client(world), world.schedulers
        client.body |= {"max_tokens": 12}
        headers = client.headers(None, is_latest=True, tries=0)
        call = world.call(one, "POST /v1/completions", headers, client.body)
        with suppress(TimeoutError):
            await asyncio.wait_for(client.read(call, 0), 6 * TOKEN_S)
        await asyncio.sleep(5)
        for name in world.schedulers:
            world.kill(name)
            await world.restart(name)
        await asyncio.sleep(23)
        forget_replies(world)
        await read_from(client, other, -1, 60)
        await last_answer(client)
        return client.answers[-1].get("usage_in_doubt")

    assert not run_in_virtual_time(0, story)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It is sent a stopped attempt's token.")
def test_a_client_that_left_while_its_first_token_was_on_its_way_can_resume_with_logprobs():
    """The campaign has no excuse for this, and fails on it with seed 280600211."""

    async def story(world):
        def carry_slowly(sender, to, message):
            delay_s = 0.1 * isinstance(message, TokenFrame | PassthroughDeltas | Replay)
            world.clock.call_at(world.clock.now_s + delay_s, carry, sender, to, message)

        client, (one, other, _) = long_client(world), world.schedulers
        client.body |= {"logprobs": 1}
        carry, world._carry = world._carry, carry_slowly
        await read_from(client, one, None, TOKEN_S + 0.05)
        if [position for _, position, *_ in client.events] != [0]:
            pytest.fail("It must leave with an event id and no token.")
        await read_from(client, other, -1, 120)
        return client.ending

    assert run_in_virtual_time(0, story) == "completed"
