"""How long deferred work waits, and that its client stays. `test_flex.py` has the same on real processes."""

import asyncio
import time

import pytest
from msgspec.structs import replace

from lanternfall.client import connect_async
from lanternfall_lab.fuzz.api.world import TENANTS, World
from tests.api.test_flex import FLEET, ask, prompt_of


def test_it_waits_for_lanes_that_have_been_busy_for_four_seconds_and_its_record_is_true():
    async def accepted(world, prompt, deadline_s):
        body = {"prompt": prompt, "max_tokens": 5, "stream": True, "service_tier": "flex", "ignore_eos": True}
        call = world.call(
            world.schedulers[0], "POST /v1/completions", {"X-Deadline-Ms": 1000 * deadline_s}, body
        )
        while not call.status:
            await asyncio.sleep(0.01)
        assert call.status == 200
        return call

    async def story(world):
        prompt = prompt_of(1100, seed=0)
        await accepted(world, prompt, 600)
        await asyncio.sleep(2)
        began_s = time.monotonic()
        await asyncio.gather(*[accepted(world, prompt_of(10_000, seed), 600) for seed in (1, 2, 3)])
        await asyncio.sleep(4)
        waiting = await accepted(world, prompt, 3600)
        assert 9 < time.monotonic() - began_s < 20  # Each lane had ten seconds of work.
        await asyncio.sleep(2)
        for name in world.schedulers:
            record = await world.call(name, f"GET /v1/requests/{waiting.request_id}", {}).json()
            assert (record["status"], record["transport"]) == ("completed", "reuse")
            assert record["usage"]["prompt_tokens_details"]["cached_tokens"] == 1024

    World(0, replace(FLEET, tenants=TENANTS)).run(story)


@pytest.mark.filterwarnings("ignore:deprecated")  # The SDK's `completions`.
@pytest.mark.usefixtures("steady_clock")
async def test_the_shipped_client_with_its_default_timeouts_stays_through_such_a_wait(rig):
    sites, offered, loop = [await rig.start(name) for name in "ab"], [], asyncio.get_running_loop()
    for site in sites:

        def defer(request, submit=site.core.submit):
            offered.append(request)
            loop.call_later(5, lambda: request.client and submit(request))

        site.core.submit = defer
    async with connect_async([site.url for site in sites], "ada", max_retries=0) as client:
        await ask(client, prompt_of(1100, seed=0), 3600)
    assert len(offered) == 1
