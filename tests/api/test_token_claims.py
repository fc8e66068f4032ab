"""A tenant's tokens a minute at several schedulers, before their reports have reached each other."""

import asyncio
import time

import pytest
from msgspec.structs import replace

from lanternfall.api.peers import arbiters_of
from lanternfall.protocol.peers import ClaimTokens
from lanternfall.protocol.reply import Refusal
from tests.api.rig import FLEET, RigNode, tenant
from tests.api.test_token_limits import asking

pytestmark = pytest.mark.virtual_time
LIMIT, NAMES = 20_000, "abcd"
RANKED = arbiters_of(repr(("ada", "", LIMIT)), NAMES, len(NAMES))


@pytest.fixture
async def sites(rig):
    """Their scripted cores send each other no reports. The arbiter is last, after its second."""
    started = [await rig.start(name) for name in reversed(RANKED)]
    for site in started:
        site.core.reconfigure(replace(FLEET, tenants=(tenant("ada", max_tokens_per_min=LIMIT),)))
    return started


@pytest.fixture
def claims(monkeypatch):
    """Those that are sent. Each is lost while `claims.are_lost`."""

    class Claims(list):
        are_lost = False

    def send(node, to, message):
        if isinstance(message, ClaimTokens):
            sent.append(message)
        if not (isinstance(message, ClaimTokens) and sent.are_lost):
            really_send(node, to, message)

    sent, really_send = Claims(), RigNode.send
    monkeypatch.setattr(RigNode, "send", send)
    return sent


async def burst(sites, tokens, **fields):
    """Asks each site for a whole bucket, and returns the answers."""
    calls = [site.run(asking(tokens, 1, **fields)) for _ in range(LIMIT // tokens) for site in sites]
    return [heard.response for heard in await asyncio.gather(*calls)]


@pytest.mark.parametrize("stream", [True, False])
@pytest.mark.parametrize("tokens", [250, 1000, 15_000])
async def test_a_burst_at_several_schedulers_takes_only_one_bucket(sites, tokens, stream):
    answers = await burst(sites, tokens, stream=stream)
    served = tokens * sum(each.is_success for each in answers)
    assert LIMIT - tokens <= served <= 1.25 * LIMIT
    refusals = [each for each in answers if not each.is_success]
    assert {(each.status_code, each.json()["error"]["code"]) for each in refusals} == {
        (429, "rate_limit_exceeded")
    }
    assert not any(site.core.jobs for site in sites)


async def test_so_does_one_that_comes_just_as_the_arbiter_is_lost(rig, sites):
    rig.kill(sites.pop())
    assert LIMIT - 1000 <= 1000 * sum(each.is_success for each in await burst(sites, 1000)) <= 1.25 * LIMIT


@pytest.mark.parametrize("at", [0, -1])
async def test_a_burst_at_one_scheduler_has_the_whole_bucket(sites, at):
    assert all(each.is_success for each in await burst([sites[at]], 999))


async def test_prompts_that_no_pod_took_do_not_count_against_their_own_scheduler(sites):
    sites[0].core.stepping = True
    waiting = await sites[0].open(asking(15_000))
    sites[0].core.token_buckets.spend(("ada", "", LIMIT), -15_000)
    sites[0].core.refusal = Refusal.BUSY
    assert (await sites[0].run(asking(15_000))).response.json()["error"]["code"] == "overloaded"
    sites[0].core.refusal = None
    assert waiting.response.is_success and (await sites[0].open(asking(15_000))).response.is_success


@pytest.mark.parametrize("prompts", [1, 10])
async def test_a_refusal_says_when_the_call_will_fit(sites, prompts):
    await sites[0].run(asking(15_000))
    body = asking(0) | {"prompt": [[1] * (15_000 // prompts)] * prompts}
    refused = await sites[1].run(body, x_resumable="0")
    assert not sites[1].core.jobs and not sites[1].core.token_buckets.used_s(("ada", "", LIMIT))
    assert 29_000 < int(refused.response.headers["retry-after-ms"]) < 34_000


async def test_steady_traffic_at_the_limit_claims_nothing(sites, claims):
    for _ in range(5):
        for site in sites:
            assert (await site.run(asking(LIMIT // 60 // 4, 1))).response.is_success
        await asyncio.sleep(1)
    assert not claims


async def test_silent_arbiters_delay_one_request_and_refuse_none(sites, claims):
    async def took_s():
        began_s = time.monotonic()
        assert (await sites[0].run(asking(1000, 1))).response.is_success
        return time.monotonic() - began_s

    claims.are_lost = True
    assert [await took_s() >= 0.5 for _ in range(3)] == [True, False, False]
    claims.are_lost = False
    await took_s()
    await sites[1].run(asking(15_000))
    assert (await sites[0].run(asking(15_000))).response.status_code == 429
