"""A tenant's tokens a minute at one scheduler, and the accounts of idle tenants."""

import time

import pytest
from msgspec.structs import replace

from lanternfall.api.tenants.accounts import IDLE_S
from lanternfall.protocol.reply import Refusal
from tests.api.rig import FLEET, completion, eventually, tenant

pytestmark = pytest.mark.virtual_time


class Time:
    now_s = 0.0


async def limited(rig, stepping=False, **limits):
    """Returns a site whose buckets refill only as the test moves their time on."""
    site, clock = await rig.start(stepping=stepping), Time()
    site.core.token_buckets._now_s = lambda: clock.now_s
    site.core.reconfigure(replace(FLEET, tenants=(tenant("ada", **limits), tenant("bob"))))
    return site, clock


def asking(prompt_tokens, max_tokens=10, **fields):
    return completion(max_tokens, prompt=[1] * prompt_tokens, **fields)


def limit_headers(heard):
    return [
        heard.response.headers.get(f"x-ratelimit-{each}-tokens") for each in ("limit", "remaining", "reset")
    ]


@pytest.mark.parametrize("stream", [True, False])
async def test_prompts_and_replies_count_and_a_refusal_says_when_to_come_back(rig, stream):
    site, clock = await limited(rig, max_tokens_per_min=120)
    assert limit_headers(await site.run(asking(50, 40, stream=stream))) == ["120", "70", "25s"]
    refused = await site.run(asking(50))
    assert (refused.response.status_code, limit_headers(refused)) == (429, ["120", "30", "45s"])
    assert refused.response.json()["error"]["code"] == "rate_limit_exceeded"
    wait_ms = int(refused.response.headers["retry-after-ms"])
    assert 10_000 < wait_ms <= 11_100
    clock.now_s = 9.9
    assert (await site.run(asking(50))).response.status_code == 429
    clock.now_s = wait_ms / 1000
    assert (await site.run(asking(50))).response.status_code == 200
    assert limit_headers(await site.run(asking(500), "bob")) == [None] * 3


async def test_a_prompt_that_could_never_fit_is_told_not_to_try_again(rig):
    site, _ = await limited(rig, max_tokens_per_min=1000, model_tokens_per_min={FLEET.model: 100})
    refused = (await site.run(asking(101))).response
    assert (refused.status_code, refused.headers["x-should-retry"]) == (429, "false")
    assert f"100 tokens a minute of {FLEET.model}" in refused.text
    assert limit_headers(await site.run(asking(100))) == ["100", "0", "1m0s"]


async def test_a_limit_on_a_model_holds_once_its_name_is_an_alias(rig):
    site, _ = await limited(rig, model_tokens_per_min={"retired": 100})
    site.core.reconfigure(
        replace(FLEET, tenants=(site.core.tenants.in_force["ada"],), aliases={"retired": {FLEET.model: 1}})
    )
    assert [(await site.run(asking(80))).response.status_code for _ in range(2)] == [200, 429]


async def test_a_request_that_no_pod_takes_costs_nothing(rig):
    site, _ = await limited(rig, max_tokens_per_min=100)
    site.core.refusal = Refusal.BUSY
    refused = await site.run(asking(90))
    assert (refused.response.json()["error"]["code"], limit_headers(refused)[1]) == ("overloaded", "100")
    site.core.refusal = None
    assert limit_headers(await site.run(asking(90)))[1] == "10"


async def test_a_reply_is_never_cut_and_its_resume_is_neither_refused_nor_charged_again(rig):
    site, _ = await limited(rig, stepping=True, max_tokens_per_min=60)
    first = await site.open(asking(60, 20))
    site.core.emit(5)
    event_id = (await first.until(lambda heard: len(heard.tokens) == 5)).marks[-1][0]
    await first.response.aclose()
    await eventually(lambda: not site.core.jobs)
    site.core.stepping = False
    assert len((await site.run(asking(60, 20), Last_Event_ID=event_id)).tokens) == 15
    assert limit_headers(await site.run(asking(1))) == ["60", "0", "1m20s"]


async def test_only_tenants_that_have_called_lately_have_accounts(rig):
    site = await rig.start()
    keyring = site.api_server._keyring
    site.core.reconfigure(replace(FLEET, tenants=tuple(tenant(f"team-{number}") for number in range(1000))))
    for number in range(1, 20):
        await site.run(completion(), f"team-{number}")
    site.core.stepping = True
    running = await site.open(completion(), "team-0")
    assert len(keyring) == 20
    keyring.close_idle(time.monotonic() + IDLE_S)
    await eventually(lambda: len(keyring) == 1)
    assert [account.name for account in keyring.busiest(5)] == ["team-0"]
    await running.response.aclose()
