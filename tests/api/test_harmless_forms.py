"""Requests that vLLM serves though they are unusual, and what common clients look for in an answer."""

import json
from contextlib import closing, nullcontext

import httpx2
import pytest

from lanternfall.api.errors import ApiError
from lanternfall.api.options.fields import read_options
from lanternfall.client import AsyncResumingTransport
from tests.api.rig import Heard, completion, expected
from tests.api.test_front import BODIES, PATIENT, Cutter, outline
from tests.api.test_front import start_front as start_front
from tests.api.test_quotas import finish

BODY = {"prompt": "Hi", "max_tokens": 3}
KEY = {"Authorization": "Bearer ada"}


@pytest.mark.parametrize(
    "content",
    [
        json.dumps(BODY).encode("utf-8-sig"),
        json.dumps(BODY | {"prompt": ["a", "b"]}).encode("utf-16"),
        json.dumps(BODY | {"metadata": {"a": float("nan")}, "user": "Ann \ud83d"}).encode(),
    ],
)
async def test_a_body_that_vllm_reads_is_read(site, content):
    assert (
        await site.http.post(f"{site.url}/v1/completions", content=content, headers=KEY)
    ).status_code == 200


@pytest.mark.parametrize(("name", "value"), [("prompt", "\ud83d"), ("temperature", float("nan"))])
async def test_what_json_cannot_hold_is_refused_by_name_where_it_would_matter(site, name, value):
    content = json.dumps(BODY | {name: value})
    response = await site.http.post(f"{site.url}/v1/completions", content=content, headers=KEY)
    assert (response.status_code, response.json()["error"]["param"]) == (400, name)


@pytest.mark.parametrize(
    ("target", "status"),
    [
        ("/v1/models/", 200),
        ("http://a/v1%2Fmodels", 200),
        ("/health/", 200),
        ("/metrics/", 404),
        ("/%6detrics", 404),
    ],
)
async def test_a_path_has_other_spellings_unless_proxies_must_block_it(site, target, status):
    response = await site.http.get(site.url, headers=KEY, extensions={"target": target.encode()})
    assert response.status_code == status


@pytest.mark.parametrize("caller", ["client", "front"])
async def test_a_stream_that_is_asked_for_in_such_forms_is_resumed(site, start_front, caller):
    cutter = Cutter()
    url, cutter.left_bytes = await cutter.start(site.url), 2500
    transport = AsyncResumingTransport([url], PATIENT) if caller == "client" else None
    url = url if transport else (await start_front(url)).url
    content = json.dumps(completion(60, stream="true")).encode("utf-8-sig")
    with closing(cutter.server):
        async with httpx2.AsyncClient(transport=transport, timeout=30, trust_env=False) as http:
            response = await http.post(f"{url}/v1/completions/", content=content, headers=KEY)
    assert (await Heard(response).until()).tokens == expected([1, 2, 3], 60)


async def test_a_path_may_end_in_a_slash(site):
    response = await site.http.post(
        f"{site.url}/v1/completions/", json=BODY, headers=KEY, follow_redirects=True
    )
    assert response.status_code == 200


@pytest.mark.parametrize("has_front", [False, True])
@pytest.mark.parametrize("route", ["messages", "responses"])
async def test_a_waiting_stream_has_events_that_change_nothing(
    rig, start_front, monkeypatch, route, has_front
):
    async def hear_more(count):
        wanted = len(heard.events) + count
        await heard.until(lambda heard: len(heard.events) >= wanted or heard.raw.count(b"keep-alive") > 40)
        assert len(heard.events) >= wanted

    monkeypatch.setattr("lanternfall.api.reply.writer.PING_S", 0.0, raising=False)
    site, other = await rig.start("a", stepping=True), await rig.start("b")
    server = await start_front(site.url, other.url) if has_front else site
    ask = {"json": BODIES[route] | {"stream": True}, "headers": KEY}
    request = rig.http.build_request("POST", f"{server.url}/v1/{route}", **ask)
    heard = Heard(await rig.http.send(request, stream=True))
    await hear_more(2)
    site.core.emit(7)
    await hear_more(6)
    rig.kill(site) if has_front else finish(site)
    undisturbed = await rig.http.post(f"{other.url}/v1/{route}", **ask)
    assert outline((await heard.until()).raw) == outline(undisturbed.content)


@pytest.mark.parametrize("route", ["completions", "chat/completions", "messages", "responses"])
async def test_a_prompt_that_is_too_long_is_refused_in_the_words_that_clients_look_for(site, route):
    text = "a " * 128_000
    bodies = {"completions": {"prompt": text}, "responses": {"input": text}}
    body = bodies.get(route, {"messages": [{"role": "user", "content": text}]})
    response = await site.http.post(f"{site.url}/v1/{route}", json=body, headers=KEY)
    assert "prompt is too long" in response.json()["error"]["message"]


@pytest.mark.parametrize(
    "fields",
    [
        {"max_tokens": "3", "temperature": "0", "n": "1"},
        {"stream": 0, "model": "", "modalities": []},
        {"prompt": [9.0, 5.0], "max_tokens": 0, "max_completion_tokens": 3},
    ],
)
async def test_a_loosely_typed_value_is_read(site, fields):
    assert (
        await site.http.post(f"{site.url}/v1/completions", json=BODY | fields, headers=KEY)
    ).status_code == 200


@pytest.mark.parametrize("value", ["nan", "inf"])
def test_a_string_cannot_give_an_engine_a_number_that_json_lacks(value):
    with pytest.raises(ApiError):
        read_options(BODY | {"presence_penalty": value}, 1000, samples=True)


OUTSIDE = {"$ref": "urn:other#/a"}
LATEST_DRAFT, SHOP = "https://json-schema.org/draft/2020-12/schema", "https://shop.example"


@pytest.mark.parametrize(
    ("schema", "is_taken"),
    [
        ({"$id": "urn:other", "properties": {"a": OUTSIDE}}, True),
        ({"properties": {"a": {"examples": [OUTSIDE], "default": OUTSIDE}}}, True),
        ({"$id": "urn:order", "properties": {"a": OUTSIDE}}, False),
        ({"properties": {"default": OUTSIDE}}, False),
        ({"properties": {"a": {"$ref": "#/%65xamples/0"}}, "examples": [OUTSIDE]}, False),
        ({"x": {"schema": {"$id": "urn:other", "items": OUTSIDE}}}, False),
        ({"$id": "urn:other", **OUTSIDE}, False),
        ({"$schema": LATEST_DRAFT, "$id": "urn:other", "a": {}, **OUTSIDE}, True),
        ({"$defs": {"b": {"$id": "urn:other"}}, "items": OUTSIDE}, True),
        ({"$id": "urn:other", "$ref": "#/$defs/b", "$defs": {"b": {"items": OUTSIDE}}}, True),
        ({"anyOf": [{"$id": "urn:other#"}, OUTSIDE]}, True),
        ({"$id": f"{SHOP}/order", "$defs": {"b": {"$id": "parts/b"}}, "items": {"$ref": "/parts/b"}}, True),
        ({"$id": f"{SHOP}/a/order", "items": {"$ref": "../a/order#/items"}}, True),
        ({"$defs": {"b": {"$id": "Node"}}, "items": {"$ref": "Node"}}, True),
        ({"$schema": "http://json-schema.org/draft-04/schema#", "id": "urn:other", "items": OUTSIDE}, True),
        ({"properties": {"schema": {"$ref": "http://json-schema.org/draft-07/schema#"}}}, True),
        ({"properties": {"schema": {"$ref": LATEST_DRAFT}}}, True),
        ({"items": {"$ref": f"{LATEST_DRAFT}/../../other"}}, False),
        ({"id": "urn:other", "items": OUTSIDE}, False),
        ({"$id": f"{SHOP}/order", "items": {"$ref": "secret"}}, False),
        ({"default": {"$id": "urn:other"}, "items": OUTSIDE}, False),
        ({"x": {"$id": "urn:other"}, "items": OUTSIDE}, False),
        ({"properties": {"$id": "urn:other"}, "items": OUTSIDE}, False),
        ({"$id": "http://[", "items": {"$ref": "a"}}, False),
    ],
)
def test_a_schema_may_refer_only_to_itself(schema, is_taken):
    tag = {"type": "structural_tag", "format": {"content": {"type": "json_schema", "json_schema": schema}}}
    for fields in (
        {"response_format": {"type": "json_schema", "json_schema": {"name": "order", "schema": schema}}},
        {"response_format": tag},
        {"response_format": {"type": "structural_tag", "structures": [{"schema": schema}]}},
        {"structured_outputs": {"json": json.dumps(schema)}},
        {"structured_outputs": {"structural_tag": json.dumps(tag)}},
        {"tools": [{"type": "function", "function": {"name": "order", "parameters": schema}}]},
    ):
        with nullcontext() if is_taken else pytest.raises(ApiError):
            assert read_options(BODY | fields, 1000, samples=True).needs_relay


def test_one_tools_id_is_not_anothers():
    tools = [{"function": {"name": "f", "parameters": each}} for each in ({"$id": "urn:other"}, OUTSIDE)]
    with pytest.raises(ApiError):
        read_options(BODY | {"tools": tools}, 1000, samples=True)


@pytest.mark.parametrize("retention", ["24h", "in_memory"])
def test_a_limit_on_cache_retention_is_not_dropped(retention):
    with pytest.raises(ApiError) as raised:
        read_options({"prompt_cache_retention": retention}, 100)
    assert raised.value.param == "prompt_cache_retention"
