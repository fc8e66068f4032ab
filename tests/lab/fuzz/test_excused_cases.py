"""Two cases that the campaign through the API excuses. If either comes to pass, its excuse must go."""

import asyncio

import pytest

from lanternfall_lab.fuzz.api.world import run_in_virtual_time
from tests.api.test_resumes_after_restarts import long_client
from tests.engine.vllm.test_rival_replies import TOKEN_S, read_from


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
