"""With no `X-Deadline-Ms`, a long reply that keeps pace completes, and one that stops is not waited for."""

import time
from random import Random

import httpx2
import pytest

from lanternfall.client.endpoints import ClientTimeouts, Endpoints
from lanternfall.client.sdk_call import SdkCall
from lanternfall.client.state import ClientState
from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import DEFAULT_PROFILE, Fleet, Region
from lanternfall.config.objectives import Objectives
from lanternfall_lab.fuzz.api.world import TENANTS, World
from tests.api.rig import completion

pytestmark = pytest.mark.virtual_time

LONG = completion(16_000)


@pytest.mark.parametrize(
    ("body", "headers", "stated"),
    [
        (completion(20), {}, "600000"),
        (completion(20, stream=False), {}, "600000"),
        (completion(7000), {}, "700000"),
        (completion(7000), {"x_deadline_ms": "50000"}, "50000"),
    ],
)
async def test_the_200_states_the_deadline(site, body, headers, stated):
    heard = await site.open(body, **headers)
    assert heard.response.headers["x-deadline-ms"] == stated
    await heard.response.aclose()


def test_a_reply_of_over_ten_minutes_completes():
    async def story(world):
        body = {"prompt": [1, 2, 3], "max_tokens": 7500, "ignore_eos": True}
        sent_s = time.monotonic()
        answer = await world.call(world.schedulers[0], "POST /v1/completions", {}, body).json()
        assert answer["usage"]["completion_tokens"] == 7500
        assert time.monotonic() - sent_s > 600

    fleet = Fleet(
        name="slow",
        regions=(Region(name="here", cloud="any", prefill_pods=0, decode_pods=1, schedulers=1),),
        profiles={DEFAULT_PROFILE: Profile(decode_d_ms=82)},
        objectives=Objectives(tpot_ms=100),
        stores=1,
        controllers=0,
        tenants=TENANTS,
    )
    World(0, fleet).run(story)


@pytest.mark.parametrize(("headers", "is_ended"), [({}, True), ({"x_deadline_ms": "1600000"}, False)])
async def test_only_a_stream_with_the_default_deadline_ends_after_ten_minutes_without_a_token(
    rig, headers, is_ended
):
    site = await rig.start(stepping=True)
    heard, streams, start_s = await site.open(LONG, **headers), site.api_server.streams, time.monotonic()
    for at_s in (1, 500):
        site.core.emit(1)
        streams.sweep(start_s + at_s)
    streams.sweep(start_s + 1090)
    assert streams.open
    streams.sweep(start_s + 1100)
    assert bool(streams.open) is not is_ended
    if is_ended:
        assert (await heard.until()).ending == "deadline_exceeded"


@pytest.mark.parametrize(("headers", "is_ended"), [({}, True), ({"x_deadline_ms": "2000000"}, False)])
async def test_a_resume_does_not_start_the_ten_minutes_again(rig, headers, is_ended):
    site = await rig.start(stepping=True)
    heard = await site.open(LONG, **headers)
    site.core.emit(1)
    await heard.until(lambda heard: heard.tokens)
    await heard.response.aclose()
    rig.clock.ahead_s += 400
    resumed = await site.open(LONG, last_event_id=heard.marks[-1][0])
    assert resumed.response.headers["x-deadline-ms"] == heard.response.headers["x-deadline-ms"]
    site.api_server.streams.sweep(time.monotonic() + 300)
    assert any(each.parsed.resume_token for each in site.api_server.streams.open.values()) is not is_ended


async def test_a_long_default_deadline_does_not_make_flex_work_wait(rig):
    site = await rig.start(stepping=True)
    await site.open(LONG | {"service_tier": "flex"})
    assert not site.core.last.is_deferrable


@pytest.mark.parametrize(("headers", "left_s"), [({}, 1600), ({"X-Deadline-Ms": "300000"}, 300)])
def test_the_shipped_client_leaves_the_default_to_the_scheduler(headers, left_s):
    endpoints = Endpoints.of(["http://a"], Random(0))
    request = httpx2.Request("POST", "http://a/v1/completions", json=LONG, headers=headers)
    sdk_call = SdkCall(request, ClientState(endpoints, ClientTimeouts()))
    assert ("x-deadline-ms" in sdk_call.next_request(endpoints.all[0]).headers) == bool(headers)
    assert sdk_call.takes(httpx2.Response(200, headers={"X-Deadline-Ms": "1600000"}))
    assert sdk_call.left_s == pytest.approx(left_s, abs=60)
