"""A scheduler that has just lost its trio, and is then stopped, must still save its last ends in the store."""

import asyncio
from random import Random

from msgspec.structs import replace

from lanternfall_lab.fuzz.api.clients import Client, Habit
from lanternfall_lab.fuzz.api.world import STORE, World, fleet_of_engines


def test_replies_that_end_as_the_trio_is_lost_are_billed_after_an_orderly_stop():
    async def story(world):
        stopped = world.schedulers[3]  # It hosts no recorder.
        world.set_token_s(0.0)
        world.far_side = {stopped, STORE, *world.pods}
        clients = []
        for number in range(4):
            body = {"prompt": [int(world.alphabet[number])], "max_tokens": 2, "return_token_ids": True}
            clients.append(client := Client(world, Random(number), Habit.WHOLE, body))
            world.far_side.add(client.name)
        async with asyncio.TaskGroup() as group:
            for client in clients:
                group.create_task(client.try_once(may_break=False))
                await asyncio.sleep(0.06)
        assert [client.ending for client in clients] == ["completed"] * 4
        await world.drain(stopped, 0)
        world.far_side = set()
        await world.restart(stopped)
        await asyncio.sleep(20)
        for client in clients:
            await client.look_up()
        assert [client.answers[-1]["status"] for client in clients] == ["completed"] * 4

    fleet = fleet_of_engines()
    World(0, replace(fleet, regions=(replace(fleet.regions[0], schedulers=4),))).run(story)
