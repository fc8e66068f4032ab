"""Each way to overflow the window is refused in the words by which common clients know that error."""

import re

import pytest

from lanternfall.protocol.reply import EngineFailure
from tests.api.rig import eventually

ROUTES = ["completions", "chat/completions", "messages", "responses"]
WINDOW_TOKENS = 128_000


def asking(route, text, limit=5, **more):
    if route == "responses":
        return {"input": text, "max_output_tokens": limit} | more
    said = {"prompt": text} if route == "completions" else {"messages": [{"role": "user", "content": text}]}
    return said | {"max_tokens": limit} | more


def check_is_known(error):
    assert error["code"] == "context_length_exceeded"  # LangChain's OpenAI client, and Codex.
    assert "prompt is too long" in error["message"]  # LiteLLM, LangChain's Anthropic client and Claude Code.
    assert "exceeds the context window" in error["message"]  # LangChain, in a stream.


def numbers_in(error):
    """As Claude Code reads them: a prompt and its maximum, or a prompt, a limit and the window."""
    found = re.search(r"exceed context limit: (\d+) \+ (\d+) > (\d+)", error["message"]) or re.search(
        r"prompt is too long\D*(\d+) tokens > (\d+)", error["message"]
    )
    return [int(number) for number in found.groups()]


async def refusal(site, route, body):
    response = (await site.open(body, path=f"/v1/{route}")).response
    assert response.status_code == 400
    return response.json()["error"]


@pytest.mark.parametrize("route", ROUTES)
async def test_a_prompt_alone_or_with_its_limit(site, route):
    check_is_known(error := await refusal(site, route, asking(route, "a " * WINDOW_TOKENS)))
    prompt_tokens, most_tokens = numbers_in(error)
    assert prompt_tokens >= WINDOW_TOKENS == most_tokens + 1
    check_is_known(error := await refusal(site, route, asking(route, "a " * 200, WINDOW_TOKENS - 100)))
    assert numbers_in(error)[1:] == [WINDOW_TOKENS - 100, WINDOW_TOKENS]
    assert f"input length and `{error['param']}` exceed" in error["message"]


@pytest.mark.parametrize("route", ROUTES)
async def test_a_limit_that_no_prompt_would_fit_beside_does_not_blame_the_prompt(site, route):
    error = await refusal(site, route, asking(route, "a", WINDOW_TOKENS + 1))
    assert numbers_in(error)[1:] == [WINDOW_TOKENS + 1, WINDOW_TOKENS] and "too long" not in error["message"]


@pytest.mark.parametrize("route", ROUTES)
async def test_a_reply_that_outgrows_every_pod(rig, route):
    site = await rig.start(stepping=True)
    heard = await site.open(asking(route, "a", stream=True), path=f"/v1/{route}")
    await eventually(lambda: site.core.jobs)
    failure = EngineFailure(400, "context_length_exceeded", "A pod has too little memory.", "max_tokens")
    site.api_server.streams.failed(site.core.last, failure)
    events = (await heard.until()).events
    check_is_known(events[-1]["error"])
    if route == "responses":
        check_is_known(events[-2]["response"]["error"])
