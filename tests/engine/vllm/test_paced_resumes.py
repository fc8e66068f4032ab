"""Each resume is recorded, and no rate limit applies to it. So a tenant must not be able to make a long history."""

import asyncio
import time

from lanternfall.records.facts import decode_facts
from lanternfall.records.log import Kind
from lanternfall_lab.fuzz.api.clients import Habit
from lanternfall_lab.fuzz.api.world import run_in_virtual_time
from tests.engine.vllm.test_rival_replies import TOKEN_S, read_from, slow_client

UNPACED, PACE_S = 200, 0.5


def test_a_request_that_is_resumed_again_and_again_is_paced_and_still_completes():
    async def story(world):
        client, (one, other, _) = slow_client(world, Habit.OURS), world.schedulers
        await read_from(client, one, None, 1.5 * TOKEN_S)
        began_s = time.monotonic()
        for tries in range(3 * UNPACED):
            headers = client.headers(client.events[0], is_latest=False, tries=tries)
            call = world.call(one, "POST /v1/completions", headers, client.body)
            await asyncio.sleep(0.02)
            call.close()
        allowed = UNPACED + (time.monotonic() - began_s) / PACE_S + 2
        await asyncio.sleep(2)
        entries = [
            entry for entries in world.store.partitions for entry in entries if entry.kind is Kind.FACTS
        ]
        assert UNPACED <= len({fact.leg for entry in entries for fact in decode_facts(entry.body)}) <= allowed
        await read_from(client, other, -1, 30, tries=3 * UNPACED)
        assert client.ending == "completed" and not client.wrongs

    run_in_virtual_time(0, story)
