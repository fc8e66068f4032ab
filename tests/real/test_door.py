"""The plugin's door, on an engine that has a key and does not report its cache hits."""

import asyncio
import time
from collections.abc import Iterator
from typing import Any

import httpx2
import pytest

from lanternfall.engine.remote.client import ASK_HEADER, PROCESS_HEADER
from lanternfall.engine.vllm.client import VllmClient
from lanternfall.engine.vllm.plugin import DELIVERED, HIT_FIRST, PLAIN_THROUGH_DOOR
from tests.engine.vllm.agents import events_in
from tests.engine.vllm.rig import ask, await_engines, counted, wrapping
from tests.real.servers import CPU_ENGINE, prompt_of, vllm_servers

pytestmark = pytest.mark.timeout(900)

KEY = {"Authorization": "Bearer none"}  # The one that `vllm_servers` waits with.
PLAIN = {"prompt": prompt_of(0, 300), "max_tokens": 60, "ignore_eos": True, "return_token_ids": True}
PLAIN |= {"stream": True}


@pytest.fixture(scope="module")
def url(tools, model, tmp_path_factory) -> Iterator[str]:
    log = tmp_path_factory.mktemp("door") / "log"
    with vllm_servers(tools, model, log, ["--api-key=none"], with_plugin=(0,)) as pids:
        yield next(iter(pids))


def post(url: str, body: dict[str, Any], fields: Any, headers: dict[str, str] = KEY) -> httpx2.Response:
    path = "/v1/chat/completions" if "messages" in body else "/v1/completions"
    return httpx2.post(url + path, json=body | {"vllm_xargs": fields}, headers=headers, timeout=60)


def tokens_in(response: httpx2.Response) -> list[int]:
    choices = [choice for event in events_in(response.text) for choice in event["choices"]]
    assert choices[-1]["finish_reason"]
    return [token for choice in choices for token in choice.get("token_ids") or ()]


def test_a_pod_finds_the_door(url):
    async def opens() -> bool:
        await (client := VllmClient(url)).check()
        try:
            return (await client.knock()).lanternfall_hit is not None
        finally:
            await client.aclose()

    assert asyncio.run(opens())


@pytest.mark.parametrize(
    "more",
    [
        {"temperature": 0},
        {"seed": 1, "frequency_penalty": 1},
        {"seed": 1, "ignore_eos": False, "min_tokens": 12, "logit_bias": {"1": 100}},
    ],
)
def test_a_reply_has_the_same_tokens_and_can_be_continued(url, more):
    tokens = tokens_in(post(url, PLAIN | more, {}))
    assert tokens_in(post(url, PLAIN | more, PLAIN_THROUGH_DOOR)) == tokens
    assert tokens_in(post(url, PLAIN | more, PLAIN_THROUGH_DOOR | {DELIVERED: tokens[:7]})) == tokens


@pytest.mark.parametrize("fields", [{HIT_FIRST: 1}, PLAIN_THROUGH_DOOR])
def test_the_first_event_has_the_hit(url, fields):
    chat = {"messages": [{"role": "user", "content": "plum " * 150}], "max_tokens": 3, "stream": True}
    for body in PLAIN, chat:
        body = body | {"cache_salt": f"salt{len(fields)}"}
        hits = [events_in(post(url, body, fields).text)[0][HIT_FIRST] for _ in range(2)]
        assert hits[0] == 0 and hits[1] in (128, 256)


def test_it_needs_the_key_and_changes_nothing_for_a_caller_that_does_not_ask(url):
    assert post(url, PLAIN, PLAIN_THROUGH_DOOR, {ASK_HEADER: "1"}).status_code == 401
    asked, unasked = post(url, PLAIN, {}, KEY | {ASK_HEADER: "1"}), post(url, PLAIN, {})
    page = httpx2.get(f"{url}/metrics/", headers={ASK_HEADER: "1"})
    assert asked.headers[PROCESS_HEADER] == page.headers[PROCESS_HEADER]
    assert PROCESS_HEADER not in unasked.headers and HIT_FIRST not in unasked.text


@pytest.mark.parametrize("more", [{"prompt": [10**7]}, {"top_p": 0}, {"max_tokens": 10**6}])
def test_a_bad_request_gets_the_same_error(url, more):
    said = [events_in(post(url, PLAIN | more, fields).text)[-1] for fields in ({}, PLAIN_THROUGH_DOOR)]
    assert said[0] == said[1] and "error" in said[0]


def test_a_caller_that_hangs_up_between_ticks_ends_its_reply(url):
    body = PLAIN | {"max_tokens": 7000, "vllm_xargs": PLAIN_THROUGH_DOOR}
    with httpx2.stream("POST", f"{url}/v1/completions", json=body, headers=KEY) as response:
        assert len(list(zip(range(10), response.iter_lines(), strict=False))) == 10
    time.sleep(2)
    made = counted([url], "vllm:generation_tokens_total")
    time.sleep(1)
    assert counted([url], "vllm:generation_tokens_total") == made


def test_a_pod_uses_it_on_an_engine_with_several_api_servers(tools, model, tmp_path, start_cluster):
    """Only the door can tell this pod of a hit."""
    with vllm_servers(tools, model, tmp_path / "log", ["--api-server-count=2"], with_plugin=(0,)) as pids:
        cluster = start_cluster(wrapping(list(pids), CPU_ENGINE))
        await_engines(cluster)
        url, prompt = cluster.nodes("scheduler")[0].url, prompt_of(1, 200)
        replies = [ask(url, cluster.api_key, prompt, 40) for _ in range(8)]
        assert [each.cached_tokens for each in replies] == [0] + [128] * 7
        assert all(each.tokens == ask(next(iter(pids)), "none", prompt, 40).tokens for each in replies)


@pytest.mark.parametrize(
    "body", [{"prompt": prompt_of(9, 300)}, {"messages": [{"role": "user", "content": "a " * 300}]}]
)
def test_only_a_caller_that_asks_is_told_the_hit_of_an_unstreamed_reply(url, body):
    asked = [post(url, body | {"max_tokens": 1}, {}, KEY | more) for more in ({}, {ASK_HEADER: "1"}, {})]
    details = [each.json()["usage"]["prompt_tokens_details"] for each in asked]
    assert [each and each["cached_tokens"] for each in details] == [None, 256, None]
