"""A try of a call is final as soon as promised, and the first to complete is still the one that is billed."""

import asyncio
import time
from random import Random

import pytest
from msgspec.structs import replace

from lanternfall_lab.fuzz.api.world import TENANTS, World
from tests.records.recorders import FIRST, LAPTOP

FLEET = replace(LAPTOP, tenants=TENANTS, controllers=0)
PROMISED_S = 3.0


async def complete(world, scheduler, key):
    body = {"prompt": [int(world.alphabet[0])], "max_tokens": 1}
    return (await world.call(scheduler, "POST /v1/completions", {"X-Call-Key": key}, body).json())["id"]


async def look_up(world, scheduler, request_id):
    """A look-up waits for a verdict that is due."""
    return await world.call(scheduler, f"GET /v1/requests/{request_id}", {}).json()


@pytest.mark.parametrize("paused", [0, 2], ids=["no fault", "two recorders of a trio are paused"])
def test_a_completed_try_is_final_within_three_seconds(paused):
    async def story(world):
        rng, schedulers = Random(0), sorted(world.schedulers)[paused:]
        world.faults.pause(sorted(world.schedulers)[:paused], 20)
        await asyncio.sleep(2)

        async def seconds_until_final(number):
            await asyncio.sleep(number / 20)
            request_id = await complete(world, scheduler := rng.choice(schedulers), number)
            ended_s = time.monotonic()
            assert (await look_up(world, scheduler, request_id))["final"]
            return time.monotonic() - ended_s

        return await asyncio.gather(*map(seconds_until_final, range(120)))

    assert max(World(0, FLEET).run(story)) < PROMISED_S


def test_the_first_of_two_tries_in_a_row_is_billed_wherever_they_ran():
    async def story(world):
        async def waivers(number):
            await asyncio.sleep(number / 20)
            schedulers = Random(number).sample(world.schedulers, 2)
            tries = [await complete(world, each, number) for each in schedulers]
            return ["waived" in await look_up(world, schedulers[0], each) for each in tries]

        return await asyncio.gather(*map(waivers, range(60)))

    assert World(0, FLEET).run(story) == [[False, True]] * 60


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="That region may have had an earlier try.")
def test_a_try_is_final_as_soon_just_after_another_region_was_cut_off():
    async def story(world):
        world.far_side = {name for name in world.everyone if name.startswith(FLEET.regions[-1].name)}
        return await look_up(world, FIRST, await complete(world, FIRST, 0))

    assert World(0, FLEET).run(story)["final"]


def test_it_is_final_once_that_region_has_been_silent_for_15_s():
    async def story(world):
        world.far_side = {name for name in world.everyone if name.startswith(FLEET.regions[-1].name)}
        cut_s, request_id = time.monotonic(), await complete(world, FIRST, 0)
        await asyncio.sleep(15)
        return (await look_up(world, FIRST, request_id))["final"], time.monotonic() - cut_s

    is_final, took_s = World(0, FLEET).run(story)
    assert is_final and took_s < 15 + PROMISED_S
