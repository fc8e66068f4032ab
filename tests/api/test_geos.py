"""A tenant's `geos` and a request's `inference_geo`, at the API, and through the shipped client and the front."""

import asyncio
import time
from itertools import permutations

import httpx2
import pytest
from msgspec.structs import replace

from lanternfall.api.errors import ApiError
from lanternfall.api.options.engines import body_to_render
from lanternfall.api.options.fields import read_options
from lanternfall.client.transports import AsyncResumingTransport
from lanternfall.config.fleet import Link
from lanternfall.config.models import Model
from lanternfall.protocol.residency import Residency
from lanternfall_lab.fuzz.api.world import World, engine_url, fleet_of_engines
from tests.api.rig import FAR, TENANTS, Site, completion, eventually, expected, set_clients_clock, tenant
from tests.api.test_front import BODIES, PATIENT, start_front

__all__ = ["start_front"]

BOUND = (*TENANTS, tenant("eve", geos=("eu",), cache_domain="ada"))
ROUTES = [*BODIES, "messages/count_tokens", "responses/input_tokens"]


async def start(rig, *regions, **options):
    sites = [await rig.start(f"s{n}", region=region, **options) for n, region in enumerate(regions)]
    for site in sites:
        await site.publish(tenants=BOUND)
    return sites


def body_of(route):
    return BODIES.get(route) or BODIES[route.partition("/")[0]]


@pytest.mark.parametrize("route", ROUTES)
async def test_a_scheduler_outside_a_tenants_geos_refuses_without_reading_the_body(rig, route):
    outside, inside = await start(rig, "us-east", FAR)
    refused = await rig.http.post(f"{outside.url}/v1/{route}", content=b"{", headers={"x-api-key": "eve"})
    assert (refused.status_code, refused.headers["x-geos"]) == (421, "eu")
    assert "eu-west" in refused.json()["error"]["message"]
    served = (await inside.open(body_of(route), "eve", f"/v1/{route}")).response
    assert (served.status_code, served.headers["x-geos"]) == (200, "eu")


async def test_a_bound_tenant_can_look_its_request_up_anywhere(rig):
    outside, inside = await start(rig, "us-east", FAR)
    heard = await inside.run(completion(), "eve")
    assert inside.core.last.residency == Residency((FAR,), (FAR,))
    assert (await rig.final(outside, heard.id, "eve"))["status"] == "completed"


@pytest.mark.parametrize("route", ROUTES)
async def test_a_request_may_narrow_itself_only_to_a_geo_that_its_tenant_has(rig, route):
    (site,) = await start(rig, FAR)
    for key, geo, status in [
        *[("ada", geo, 200) for geo in ("global", "us", "eu")],
        *[("ada", geo, 400) for geo in ("asia", "", ["eu"], "EU")],
        ("eve", "us", 400),
        ("eve", "global", 200),
    ]:
        answer = (await site.open(body_of(route) | {"inference_geo": geo}, key, f"/v1/{route}")).response
        assert answer.status_code == status, (key, geo)
        assert status == 200 or answer.json()["error"]["param"] == "inference_geo"
        if status == 200 and route in BODIES:
            regions = {"us": ("us-east", "us-west"), "eu": (FAR,)}.get("eu" if key == "eve" else geo)
            assert (site.core.last.residency and site.core.last.residency.regions) == regions


def test_no_engine_is_sent_the_geo():
    options = read_options({"prompt": "Hi", "inference_geo": "eu"}, 100, samples=True)
    assert (body_to_render(options), options.needs_relay) == (b'{"prompt":"Hi"}', False)


async def test_only_requests_that_are_bound_alike_share_blocks(rig):
    (site,) = await start(rig, FAR)
    roots = []
    for key, geo in [("twin-1", "global"), ("twin-1", "us"), ("twin-1", "eu"), ("eve", "global")]:
        await site.run(completion(inference_geo=geo), key)
        roots.append(site.core.last.root)
    assert len(set(roots)) == 3
    assert roots[2] == roots[3]


async def test_a_resume_cannot_drop_its_geo(rig):
    (site,) = await start(rig, FAR)
    event_id = (await site.run(completion(inference_geo="eu"))).marks[1][0]
    assert (await site.open(completion(), last_event_id=event_id)).response.status_code == 400
    assert (await site.run(completion(inference_geo="eu"), last_event_id=event_id)).ending == "length"


async def test_a_models_regions_bind_its_requests(rig):
    (site,) = await start(rig, FAR)
    await site.publish(models=(Model(name="lanternfall", regions=("us-west",)), Model(name="other")))
    await site.run(completion())
    assert site.core.last.residency == Residency(("us-west",))
    assert (await site.open(completion(), "eve")).response.json()["error"]["code"] == "model_not_in_geo"


@pytest.mark.parametrize(("region", "status"), [("us-east", 421), (FAR, 503)])
async def test_new_geos_bind_a_request_that_waits_at_admission(rig, region, status):
    (site,) = await start(rig, region)
    waiting = []
    site.core.submit = waiting.append
    answer = asyncio.create_task(site.open(completion()))
    await eventually(lambda: waiting)
    await site.publish(tenants=(replace(BOUND[0], geos=("eu",)), *BOUND[1:]))
    response = (await answer).response
    assert (response.status_code, response.headers["x-geos"]) == (status, "eu")


@pytest.mark.parametrize(
    ("key", "region", "is_named"),
    [("ada", "us-east", False), ("ada", FAR, True), ("eve", "us-east", False), ("eve", FAR, True)],
)
async def test_a_request_that_is_refused_unread_is_sent_to_no_region_that_it_may_forbid(
    rig, key, region, is_named
):
    (site,) = await start(rig, FAR)
    site.core.region_with_room = lambda: region
    site.api_server.listener.gate.admits = lambda _: False
    response = (await site.open(completion(inference_geo="eu"), key)).response
    assert (response.status_code, response.headers.get("x-move-to")) == (429, region if is_named else None)


async def test_a_bound_reply_is_kept_only_inside(rig):
    near, neighbour, inside = await start(rig, "us-east", "us-east", FAR)
    narrowed, bound = await near.run(completion(inference_geo="eu")), await inside.run(completion(), "eve")
    unbound = await inside.run(completion())
    await eventually(lambda: inside.api_server.kept.recall(narrowed.id))
    await inside.api_server.kept.hand_over()
    await eventually(lambda: near.api_server.kept.recall(unbound.id))
    assert not await near.api_server.kept.fetch(bound.id, [inside.core.me.name], lambda _: True)
    assert not any(site.api_server.kept.recall(bound.id) for site in (near, neighbour))
    assert not neighbour.api_server.kept.recall(narrowed.id)


@pytest.fixture(params=["client", "front"])
async def through(request, start_front):
    clients = []

    async def connect(*sites):
        if request.param == "front":
            return await start_front(*(site.url for site in sites))
        clients.append(
            httpx2.AsyncClient(transport=AsyncResumingTransport([site.url for site in sites], PATIENT))
        )
        return Site(None, None, sites[0].url, clients[-1])

    yield connect
    for client in clients:
        await client.aclose()


def count_bodies(site):
    """The calls with a body that reach a scheduler, by key."""
    keys, listener = [], site.api_server.listener
    route = listener.route

    def note(http):
        if http.headers.get(b"content-length", b"0") != b"0":
            keys.append(http.headers[b"authorization"].split()[1].decode())
        return route(http)

    listener.route = note
    return keys


async def test_a_caller_goes_inside_and_stays_there_while_other_keys_stay_near(rig, through):
    sites = await start(rig, "us-east", "us-east", FAR)
    calls, caller = list(map(count_bodies, sites)), await through(*sites)
    for key in ("eve", "ada", "eve", "ada"):
        assert (await caller.run(completion(), key, x_resumable="0")).tokens == expected([1, 2, 3], 20)
    assert calls == [["eve", "ada", "ada"], [], ["eve", "eve"]]


async def test_a_caller_that_began_inside_resumes_inside(rig, through):
    sites = await start(rig, FAR, "us-east", FAR, stepping=True)
    calls, caller = list(map(count_bodies, sites)), await through(*sites)
    heard = await caller.open(completion(), "eve", x_resumable="0")
    sites[0].core.emit(5)
    await heard.until(lambda heard: heard.tokens)
    sites[2].core.stepping = False
    rig.kill(sites[0])
    assert (await heard.until()).tokens == expected([1, 2, 3], 20)
    assert calls == [["eve"], [], ["eve"]]


@pytest.mark.parametrize("count", [1, 2])
async def test_a_caller_with_no_scheduler_inside_hears_why_and_sends_no_more_content(rig, through, count):
    sites = await start(rig, *["us-east"] * count)
    calls, caller = list(map(count_bodies, sites)), await through(*sites)
    for _ in range(3):
        assert (await caller.open(completion(), "eve", x_resumable="0")).response.status_code == 421
    assert sum(map(len, calls)) == 1
    for site in sites:
        await site.publish(tenants=(*TENANTS, tenant("eve")))
    assert (await caller.run(completion(), "eve", x_resumable="0")).tokens == expected([1, 2, 3], 20)


async def test_a_call_that_waits_while_its_tenant_is_bound_goes_on_inside(rig, through):
    sites, waiting = await start(rig, "us-east", FAR), []
    sites[0].core.submit = waiting.append
    answer = asyncio.create_task((await through(*sites)).run(completion(), x_resumable="0"))
    await eventually(lambda: waiting)
    for site in reversed(sites):
        await site.publish(tenants=(replace(BOUND[0], geos=("eu",)), *BOUND[1:]))
    assert (await answer).tokens == expected([1, 2, 3], 20)


async def test_a_bound_keys_requests_are_spread_over_a_region(rig):
    sites = await start(rig, FAR, FAR, FAR)
    calls, transport = (
        list(map(count_bodies, sites)),
        AsyncResumingTransport({FAR: [s.url for s in sites]}, PATIENT),
    )
    async with httpx2.AsyncClient(transport=transport) as http, asyncio.timeout(30):
        while not all(calls):
            await Site(None, None, sites[0].url, http).run(completion(), "eve", x_resumable="0")


async def test_no_hint_takes_a_request_out_of_its_inference_geo(rig, through):
    sites = await start(rig, FAR, "us-east", FAR)
    calls, caller = list(map(count_bodies, sites)), await through(*sites)
    sites[0].core.submit = lambda request: request.client.refuse(ApiError(429, "overloaded", "", move_to="*"))
    assert (await caller.run(completion(inference_geo="eu"), x_resumable="0")).ending == "length"
    assert calls == [["ada"], [], ["ada"]]


async def test_an_alias_sends_a_bound_request_to_a_model_that_runs_inside(rig):
    (site,) = await start(rig, FAR)
    models = Model(name="lanternfall"), Model(name="canary", regions=("us-west",))
    aliases = {"chat": {"lanternfall": 1.0, "canary": 1.0}, "next": {"lanternfall": 0.0, "canary": 1.0}}
    await site.publish(models=models, aliases=aliases)
    for key, geo, served in [("ada", "global", 2), ("ada", "eu", 1), ("eve", "global", 1)]:
        names = set()
        for first in range(1, 13):
            heard = await site.run(completion(model="chat", prompt=[first], inference_geo=geo), key)
            assert heard.ending == "length"
            names.add(site.core.last.model)
        assert names == {model.name for model in models[:served]}
    refused = (await site.open(completion(model="next"), "eve")).response
    assert refused.json()["error"]["code"] == "model_not_in_geo"


@pytest.mark.parametrize("key", ["", "revoked"])
def test_a_text_that_comes_with_no_valid_key_is_rendered_inside_its_schedulers_geo(key):
    async def story(world):
        async def status(scheduler, key):
            call = world.call(f"{scheduler}-scheduler-0", "POST /tokenize", {}, {"prompt": "Hi"}, key)
            await call.json()
            return call.status

        await asyncio.sleep(3)
        assert await status("eu", key) == 200
        world.engines[0].is_dead = True
        await asyncio.sleep(10)
        assert [await status("eu", key), await status("eu", "ada"), await status("us", key)] == [
            503,
            200,
            200,
        ]

    fleet = fleet_of_engines()
    regions = [
        replace(fleet.regions[0], name=geo, geo=geo, decode_pods=1, engines=(engine_url(number),))
        for number, geo in enumerate(["eu", "us"])
    ]
    links = [Link(source=a, target=b, reserved_gbps=10, rtt_ms=50) for a, b in permutations(["eu", "us"])]
    World(0, replace(fleet, regions=tuple(regions), links=tuple(links))).run(story)


@pytest.mark.virtual_time
@pytest.mark.parametrize(("key", "status"), [("ada", 200), ("eve", 503)])
async def test_a_look_up_does_not_wait_for_a_frozen_geo_and_its_key_stays_inside(
    rig, monkeypatch, key, status
):
    class Freezing(httpx2.AsyncBaseTransport):
        async def handle_async_request(self, request):
            is_inside = str(request.url).startswith(sites[0].url)
            if is_inside and is_frozen:
                await asyncio.sleep(1.5)  # As long as a silence is borne while others answer.
                raise httpx2.ReadTimeout("frozen")
            keys_outside.append(not is_inside and "authorization" in request.headers)
            return await rig.http._transport.handle_async_request(request)

    set_clients_clock(monkeypatch, time.monotonic)
    sites, is_frozen, keys_outside = await start(rig, FAR, "us-east"), False, []
    transport = AsyncResumingTransport([site.url for site in sites], inner=Freezing())
    async with httpx2.AsyncClient(transport=transport, timeout=10) as http:
        caller = Site(None, None, sites[0].url, http)
        heard = await caller.run(completion(), key, x_resumable="0")
        is_frozen = True
        assert (await caller.look_up(heard.id, key)).status_code == status
    assert any(keys_outside) == (key == "ada")
