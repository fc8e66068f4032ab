"""A trio is retired though its region was only cut off, and clients go on resuming there. It is in virtual time."""

import asyncio
from unittest.mock import patch

import pytest

from lanternfall.records.roster import retire
from lanternfall.records.shipping import Shipper
from tests.api.test_across_regions import client_of, final, look_up, read, world_of

EAST, WEST = "east-scheduler-0", "west-scheduler-0"


async def retire_the_west(world):
    world.far_side = {name for name in world.nodes if name.startswith("west")}
    await asyncio.sleep(65)
    records = world.records[EAST]

    async def command():
        await retire(Shipper(records.log), await records.marks.coverages(), WEST)

    task = world.host(EAST).loop.create_task(command())
    while not task.done():
        await asyncio.sleep(0.01)
    task.result()


async def left_in_the_east(world):
    client = client_of(world, allowed_s=15)
    call = world.call(
        EAST, "POST /v1/completions", client.headers(None, is_latest=False, tries=0), client.body
    )
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(client.read(call, 0), 0.5)
    call.hang_up()
    return client


@pytest.mark.parametrize(("where", "status"), [(WEST, "cancelled"), ("east-scheduler-1", "completed")])
def test_it_serves_no_resume_of_a_request_whose_scheduler_knew_that(where, status):
    async def story(world):
        await retire_the_west(world)
        await asyncio.sleep(5)
        client = await left_in_the_east(world)
        await read(client, where, client.events[-1])
        answer = await final(client, EAST)
        assert (client.ending == "completed") == (status == "completed")
        assert (answer["status"], "usage_in_doubt" in answer) == (status, False)
        assert "~" not in answer["reason"]

    world_of(east=2, west=2).run(story)


def test_another_request_is_served_there_and_is_unknown():
    async def story(world):
        # The request comes before its scheduler has next read the marks, which it does at random times.
        with patch("lanternfall.records.service.retired_tags", return_value=()):
            await retire_the_west(world)
            client = await left_in_the_east(world)
        await read(client, WEST, client.events[-1])
        early, last = await look_up(client, EAST), await final(client, EAST)
        assert (client.ending, early["final"]) == ("completed", False)
        assert early["status"] == last["status"] == "unknown"

    world_of(east=2, west=2).run(story)


def test_it_serves_resumes_again_once_it_is_back():
    async def story(world):
        await retire_the_west(world)
        await asyncio.sleep(5)
        earlier = await left_in_the_east(world)
        world.far_side = set()
        await read(earlier, WEST, earlier.events[-1])
        assert earlier.ending == (await final(earlier, EAST))["status"] == "completed"
        await asyncio.sleep(10)
        assert not world.records[EAST].retired

    world_of(east=2, west=2).run(story)
