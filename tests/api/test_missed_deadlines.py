"""A deadline that passes before any token is free if we missed it. One that was too short takes credit."""

import asyncio

import pytest
from msgspec.structs import replace

from lanternfall.protocol.serving import Granted
from lanternfall.records import waivers
from lanternfall_lab.fuzz.api.world import TENANTS, World
from tests.records.recorders import FIRST, LAPTOP

PROMPT_TOKENS = 4000
CASES = {
    "a reply that is too long for it": (3000, False, None, PROMPT_TOKENS),
    "a short reply whose pods are lost": (20, False, 0.001, 0),
    "a long stream whose pods are lost": (3000, True, 0.001, 0),
    "a long reply whose pods are lost": (3000, False, 0.001, 0),
    "one whose pods are lost later": (3000, False, 4, 0),
}


@pytest.mark.parametrize(("max_tokens", "is_streamed", "loses_pods_s", "billed"), CASES.values(), ids=CASES)
def test_a_tenant_with_no_credit_pays_only_for_a_deadline_that_was_too_short(
    monkeypatch, max_tokens, is_streamed, loses_pods_s, billed
):
    monkeypatch.setattr(waivers, "_FIRST_SHARE", 0)
    monkeypatch.setattr(waivers, "OVERDRAFT_TOKENS", 0)

    async def story(world):
        def lose_pods_once_granted(message):
            if loses_pods_s and isinstance(message, Granted):
                asyncio.get_running_loop().call_later(
                    loses_pods_s, setattr, world, "far_side", set(world.pods)
                )
            return message

        world.tamper = lose_pods_once_granted
        reply = {"max_tokens": max_tokens, "sim_output_tokens": max_tokens, "stream": is_streamed}
        body = {"prompt": [int(world.alphabet[0])] * PROMPT_TOKENS} | reply
        world.call(FIRST, "POST /v1/completions", {"X-Deadline-Ms": 8000}, body)
        await asyncio.sleep(30)
        (row,) = (await world.call(FIRST, "GET /v1/usage", {}).json())["data"]
        return row["prompt_tokens"], row["completion_tokens"], row["waived_requests"]

    assert World(0, replace(LAPTOP, tenants=TENANTS, controllers=0)).run(story) == (billed, 0, not billed)
