"""Requests that vLLM serves though they are unusual, and what common clients look for in an answer."""

import json

import pytest

from lanternfall.api.errors import ApiError
from lanternfall.api.options.fields import read_options

BODY = {"prompt": "Hi", "max_tokens": 3}
KEY = {"Authorization": "Bearer ada"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only strict JSON in UTF-8 is read")
@pytest.mark.parametrize(
    "content",
    [json.dumps(BODY).encode("utf-8-sig"), json.dumps(BODY | {"metadata": {"a": float("nan")}}).encode()],
)
async def test_a_body_that_vllm_reads_is_read(site, content):
    assert (
        await site.http.post(f"{site.url}/v1/completions", content=content, headers=KEY)
    ).status_code == 200


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A path is looked up as it came")
async def test_a_path_may_end_in_a_slash(site):
    response = await site.http.post(
        f"{site.url}/v1/completions/", json=BODY, headers=KEY, follow_redirects=True
    )
    assert response.status_code == 200


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A waiting stream has only comments")
async def test_a_waiting_message_has_events(rig):
    site = await rig.start(stepping=True)
    body = {"messages": [{"role": "user", "content": "Hi"}], "max_tokens": 3, "stream": True}
    heard = await site.open(body, path="/v1/messages", x_resumable="0")
    assert (await heard.until(lambda heard: heard.events or heard.raw.count(b"keep-alive") > 15)).events


@pytest.mark.parametrize("route", ["completions", "chat/completions", "messages", "responses"])
async def test_a_prompt_that_is_too_long_is_refused_in_the_words_that_clients_look_for(site, route):
    text = "a " * 128_000
    bodies = {"completions": {"prompt": text}, "responses": {"input": text}}
    body = bodies.get(route, {"messages": [{"role": "user", "content": text}]})
    response = await site.http.post(f"{site.url}/v1/{route}", json=body, headers=KEY)
    assert "prompt is too long" in response.json()["error"]["message"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Types are checked strictly")
@pytest.mark.parametrize("fields", [{"max_tokens": "3"}, {"stream": 0}, {"model": ""}])
async def test_a_loosely_typed_value_is_read(site, fields):
    assert (
        await site.http.post(f"{site.url}/v1/completions", json=BODY | fields, headers=KEY)
    ).status_code == 200


@pytest.mark.xfail(strict=True, raises=ApiError, reason="Any reference with a colon or a slash is refused")
def test_a_schema_may_refer_to_itself_by_its_id():
    schema = {"$id": "urn:order", "$defs": {"a": {}}, "properties": {"a": {"$ref": "urn:order#/$defs/a"}}}
    form = {"type": "json_schema", "json_schema": {"name": "order", "schema": schema}}
    assert read_options(BODY | {"response_format": form}, 1000, has_real_engines=True).needs_relay
