"""Callers' own ids, compressed bodies, and calls from browsers."""

import gzip
import json

import pytest
from msgspec.structs import replace

from tests.api import rig as rigs
from tests.api.rig import completion, expected

pytestmark = pytest.mark.virtual_time

KEY = {"Authorization": "Bearer ada"}
PAGE = "https://app.example"


@pytest.mark.parametrize("header", ["x_client_request_id", "x_request_id"])
async def test_a_callers_id_is_returned_with_any_answer_and_is_recorded(rig, site, header):
    named = {header: 'mine "1"'}
    heard = await site.run(completion(), x_resumable="0", **named)
    for answer in (heard, await site.open(completion(), "nobody", **named)):
        assert answer.response.headers["x-client-request-id"] == 'mine "1"' != answer.id
    assert (await rig.final(site, heard.id))["client_request_id"] == 'mine "1"'
    assert "x-client-request-id" not in (await site.run(completion())).response.headers


async def test_an_id_that_cannot_be_kept_is_refused(site):
    refused = await site.open(completion(), x_client_request_id="a" * 513)
    assert refused.response.json()["error"]["param"] == "X-Client-Request-Id"


async def test_a_gzipped_body_is_read_within_the_limit_on_size(site):
    async def post(content, encoding="gzip"):
        headers = KEY | {"Content-Encoding": encoding}
        return await site.http.post(f"{site.url}/v1/completions", content=content, headers=headers)

    body = json.dumps(completion(stream=False)).encode()
    packed = gzip.compress(body)
    assert (await post(packed)).json()["choices"][0]["token_ids"] == expected([1, 2, 3], 20)
    assert (await post(gzip.compress(body + b" " * 2**26))).status_code == 413
    for bad in (await post(body), await post(packed[:-1]), await post(packed * 2), await post(packed, "br")):
        assert bad.json()["error"]["param"] == "Content-Encoding"
    assert not site.api_server.quotas.buffered_bytes.used


@pytest.mark.parametrize(
    ("origins", "allowed"), [((), None), ((PAGE,), PAGE), (("*",), "*"), (("https://b",), None)]
)
async def test_only_a_listed_origin_may_call_from_a_browser(rig, monkeypatch, origins, allowed):
    monkeypatch.setattr(rigs, "FLEET", replace(rigs.FLEET, cors_origins=origins))
    site = await rig.start()
    asks = {
        "Origin": PAGE,
        "Access-Control-Request-Method": "POST",
        "Access-Control-Request-Headers": "x-api-key",
    }
    preflight = await site.http.options(f"{site.url}/v1/messages", headers=asks)
    answers = [(await site.run(completion(), key, origin=PAGE)).response for key in ("ada", "nobody")]
    assert [each.headers.get("access-control-allow-origin") for each in (preflight, *answers)] == [
        allowed
    ] * 3
    if allowed:
        assert (preflight.status_code, preflight.headers["access-control-allow-headers"]) == (
            200,
            "x-api-key",
        )
    for_operator = await site.http.options(f"{site.url}/admin/glance", headers=asks)
    assert "access-control-allow-origin" not in for_operator.headers
