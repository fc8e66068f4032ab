"""A key that acts for other tenants, and a tenant's `models`."""

import asyncio

import pytest
from msgspec.structs import replace

from lanternfall.config.models import Model
from tests.api.rig import FAR, TENANTS, completion, eventually, tenant
from tests.api.test_front import BODIES

EVERYONE = (
    *TENANTS,
    tenant("eve", geos=("eu",)),
    tenant("few", models=("other", "latest")),
    tenant("gateway", may_act_for=True),
    tenant("bobs-gateway", may_act_for=("bob", "gateway")),
    tenant("eu-gateway", may_act_for=True, geos=("eu",)),
    tenant("small-gateway", may_act_for=True, models=("other", "latest")),
)
MODELS = {
    "models": (Model(name="lanternfall"), Model(name="other")),
    "aliases": {"latest": {"lanternfall": 1.0}},
}


@pytest.fixture
async def inside(rig):
    site = await rig.start("inside", region=FAR)
    await site.publish(tenants=EVERYONE, **MODELS)
    return site


async def test_a_call_for_a_tenant_is_that_tenants_in_its_cache_limits_and_records(rig, inside):
    await inside.run(completion(), "bob")
    own_root = inside.core.last.root
    heard = await inside.run(completion(), "gateway", x_tenant="bob")
    assert (inside.core.last.tenant, inside.core.last.root) == ("bob", own_root)
    assert (await rig.final(inside, heard.id, "bob"))["status"] == "completed"
    assert (await inside.look_up(heard.id, "gateway")).status_code == 404
    resumed = await inside.run(completion(), "gateway", x_tenant="bob", last_event_id=heard.marks[1][0])
    assert resumed.ending == "length"
    statuses = [
        (await inside.open(completion(), "gateway", x_tenant="slow")).response.status_code for _ in "12"
    ]
    assert statuses == [200, 429]


@pytest.mark.parametrize("path", ["/v1/completions", "/tokenize"])
async def test_who_may_act_for_whom(inside, path):
    for key, name, status in [
        ("ada", "ada", 200),
        ("ada", "bob", 403),
        ("gateway", "nobody", 403),
        ("gateway", "", 403),
        ("bobs-gateway", "bob", 200),
        ("bobs-gateway", "ada", 403),
        ("eu-gateway", "eve", 200),
        ("eu-gateway", "ada", 403),
        ("small-gateway", "few", 200),
        ("small-gateway", "ada", 403),
        ("wrong", "ada", 401),
    ]:
        answer = (await inside.open({"prompt": "Hi", "model": "other"}, key, path, x_tenant=name)).response
        assert answer.status_code == status, (key, name)


async def test_a_tenant_that_is_named_twice_is_refused(rig, inside):
    headers = [("x-api-key", "gateway"), ("x-tenant", "eve"), ("X-Tenant", "ada")]
    answer = await rig.http.post(f"{inside.url}/v1/completions", json=completion(), headers=headers)
    assert (answer.status_code, inside.core.last) == (403, None)


async def test_a_gateway_is_no_way_round_a_tenants_geos(rig, inside):
    outside = await rig.start("outside")
    await outside.publish(tenants=EVERYONE, **MODELS)
    assert (await outside.open(completion(), "gateway", x_tenant="eve")).response.status_code == 421
    assert (
        await inside.open(completion(inference_geo="us"), "gateway", x_tenant="eve")
    ).response.status_code == 400
    await inside.run(completion(), "gateway", x_tenant="eve")
    assert inside.core.last.residency.regions == (FAR,)


async def test_a_waiting_request_is_refused_once_its_gateway_may_no_longer_act(inside):
    waiting = []
    inside.core.submit = waiting.append
    answer = asyncio.create_task(inside.open(completion(), "gateway", x_tenant="bob"))
    await eventually(lambda: waiting)
    await inside.publish(tenants=tuple(replace(each, may_act_for=None) for each in EVERYONE))
    assert (await answer).response.status_code == 401


@pytest.mark.parametrize("route", BODIES)
@pytest.mark.parametrize(("key", "headers"), [("few", {}), ("gateway", {"x_tenant": "few"})])
async def test_a_tenant_calls_only_its_own_models(inside, route, key, headers):
    for name, status in [("other", 200), ("latest", 200), ("lanternfall", 404), (None, 404)]:
        answer = (await inside.open(BODIES[route] | {"model": name}, key, f"/v1/{route}", **headers)).response
        assert answer.status_code == status, name
        assert status == 200 or answer.json()["error"]["message"] == "`model` must be other or latest."


async def test_a_tenant_is_shown_only_its_own_models(rig, inside):
    async def get(path):
        return await rig.http.get(f"{inside.url}/v1/models{path}", headers={"x-api-key": "few"})

    assert [card["id"] for card in (await get("")).json()["data"]] == ["other", "latest"]
    assert [(await get(path)).status_code for path in ("/other", "/lanternfall")] == [200, 404]


async def test_an_event_id_does_not_choose_the_model_of_a_count(inside):
    event_id = (await inside.run(completion(model="latest"), "few")).marks[1][0]
    body = BODIES["messages"] | {"model": "lanternfall"}
    answer = await inside.open(body, "few", "/v1/messages/count_tokens", last_event_id=event_id)
    assert answer.response.status_code == 404


async def test_no_caller_is_told_a_name_outside_its_models(rig, inside):
    cards = await rig.http.get(f"{inside.url}/v1/models", headers={"x-api-key": "few"})
    assert [card.get("alias_for") for card in cards.json()["data"]] == [None, {}]
    unknown = await rig.http.post(f"{inside.url}/tokenize", json={"model": "any", "prompt": "a"})
    assert unknown.status_code == 404 and "other" not in unknown.text


async def test_a_refused_name_is_told_no_binding_that_could_pass_for_its_own(rig, inside):
    answer = await rig.http.get(
        f"{inside.url}/v1/models", headers={"x-api-key": "eu-gateway", "x-tenant": "bob"}
    )
    assert answer.status_code == 403
    assert not {"x-geos", "x-geos-revision"} & answer.headers.keys()


async def test_health_states_the_binding_of_the_tenant_that_is_named(rig, inside):
    for key, name, geos in [("gateway", "eve", "eu"), ("eu-gateway", "bob", None)]:
        answer = await rig.http.get(f"{inside.url}/health", headers={"x-api-key": key, "x-tenant": name})
        assert (answer.status_code, answer.headers.get("x-geos")) == (200, geos)
        assert ("x-geos-revision" in answer.headers) == bool(geos)


@pytest.mark.parametrize(
    "change",
    [
        {"tenants": (tenant("ada", models=("other",)), *EVERYONE[1:])},
        {"models": (Model(name="lanternfall", regions=(FAR,)), Model(name="other"))},
        {"tenants": (tenant("ada", cache_domain="new"), *EVERYONE[1:])},
    ],
    ids=["models", "regions", "cache_domain"],
)
async def test_narrower_settings_bind_a_request_that_waits_at_admission(inside, change):
    waiting = []
    inside.core.submit = waiting.append
    answer = asyncio.create_task(inside.open(completion()))
    await eventually(lambda: waiting)
    await inside.publish(**change)
    assert (await answer).response.json()["error"]["code"] == "geos_changed"
