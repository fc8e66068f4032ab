"""For real engines a body is parsed in a task, whose cost the gate does not see."""

import asyncio
import time

from lanternfall_lab.fuzz.api.floods import REQUEST_S, short_of_cpu
from lanternfall_lab.fuzz.api.world import run_in_virtual_time


def test_one_tenants_burst_does_not_stop_the_event_loop():
    async def story(world):
        scheduler = world.schedulers[0]
        with short_of_cpu(world.host(scheduler)):
            burst = [world.call(scheduler, "POST /v1/completions", {}, {"prompt": []}) for _ in range(100)]
            await asyncio.sleep(5 * REQUEST_S)
            asked_s = time.monotonic()
            await world.call(scheduler, "GET /v1/models", {}, key="bob").json()
            waited_s = time.monotonic() - asked_s
            await asyncio.gather(*(call.json() for call in burst))
        assert {call.status for call in burst} == {400}
        return waited_s

    assert run_in_virtual_time(0, story) < 10 * REQUEST_S
