"""A resume that is refused for what its own client did must not take earlier connections off the bill."""

import asyncio
from random import Random

from lanternfall_lab.fuzz.api.world import run_in_virtual_time
from tests.engine.vllm.test_rival_replies import last_answer, read_from, slow_client


def test_a_latest_resume_that_a_failed_try_has_overtaken_undoes_no_bill():
    async def story(world):
        client, (one, other, third), rng = slow_client(world), world.schedulers, Random(0)
        client.body["max_tokens"] = 2000
        for engine in world.engines:
            engine.token_s = 0.1
            engine.reply_to = lambda body, _=0: [rng.randrange(1000, 6000) for _ in range(body["max_tokens"])]
        await read_from(client, one, None, 1)
        await asyncio.sleep(12)  # Its pod stops the attempt.
        await read_from(client, other, 0, 0.1, is_latest=False)
        await read_from(client, third, 0, 14, is_latest=False, tries=9)
        await read_from(client, one, 0, 2, is_latest=True, tries=4)
        _, is_final, billed = await last_answer(client)
        assert is_final and billed >= len(client.tokens) > 100

    run_in_virtual_time(0, story)
