"""Requests that vLLM serves though they are unusual, and what common clients look for in an answer."""

import json

import pytest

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
