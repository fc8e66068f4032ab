"""The stock SDK against clusters of real processes."""

import asyncio
import os
import signal
import time
from collections import Counter
from random import Random

import httpx2
import openai
import pytest
from msgspec.structs import replace

from lanternfall.client import connect_async
from lanternfall.config.loader import load_fleet
from lanternfall_lab.emulation.events import Kill
from tests.api.fuzz import Victim, pester
from tests.api.rig import TOKENIZER, Site, completion, expected, tenant

pytestmark = [pytest.mark.live, pytest.mark.filterwarnings("ignore:deprecated")]  # The SDK's `completions`.

ASK = {"model": "lanternfall", "extra_body": {"ignore_eos": True}}
STORY = TOKENIZER.decode(expected([5], 1000))


@pytest.fixture
async def http():
    async with httpx2.AsyncClient(timeout=60, trust_env=False) as client:
        yield client


def at(node, http):
    return Site(None, None, node.url, http)


async def test_two_turns_get_the_reference_reply_and_the_second_hits_the_first(cluster, http):
    url = cluster.nodes("scheduler")[0].url
    client = openai.AsyncOpenAI(base_url=f"{url}/v1", api_key=cluster.api_key, http_client=http)

    async def reference(messages, max_tokens):
        prompt = (await http.post(f"{url}/tokenize", json={"messages": messages})).json()["tokens"]
        return prompt, TOKENIZER.decode(expected(prompt, max_tokens))

    messages = [{"role": "user", "content": STORY}]
    prompt, wanted = await reference(messages, 40)
    first = await client.chat.completions.create(messages=messages, max_tokens=40, **ASK)
    assert first.choices[0].message.content == wanted
    assert (await client.completions.create(prompt=prompt, max_tokens=40, **ASK)).choices[0].text == wanted
    chunks = await client.completions.create(prompt=prompt, max_tokens=40, stream=True, **ASK)
    assert "".join([chunk.choices[0].text async for chunk in chunks]) == wanted

    messages += [{"role": "assistant", "content": wanted}, {"role": "user", "content": "Go on."}]
    streamed = {"stream": True, "stream_options": {"include_usage": True}, "max_completion_tokens": 40}
    *chunks, last = [
        c async for c in await client.chat.completions.create(messages=messages, **streamed, **ASK)
    ]
    assert "".join(c.choices[0].delta.content or "" for c in chunks) == (await reference(messages, 40))[1]
    assert last.usage.prompt_tokens_details.cached_tokens >= 896
    for node in cluster.nodes("scheduler"):
        answer = (await at(node, http).look_up(last.id, cluster.api_key)).json()
        assert (answer["status"], answer["usage"]) == ("completed", last.usage.to_dict())
        assert answer["decode_pod"] and answer["reason"]


async def test_mutated_requests_do_not_upset_the_real_core(cluster, http):
    site = at(cluster.nodes("scheduler")[1], http)
    first = await site.run(completion(9), cluster.api_key)
    headers = {"Authorization": f"Bearer {cluster.api_key}", "X-Deadline-Ms": "1500"}
    victim, statuses = Victim(site.url, headers, first.id, first.marks[1][0]), Counter()
    await asyncio.gather(*(pester(victim, Random(n), 25, statuses) for n in range(40)))
    assert statuses[200] > 100
    assert (await site.run(completion(9), cluster.api_key)).tokens == expected([1, 2, 3], 9)


async def test_streams_outlast_their_schedulers_and_the_store_and_stay_private(start_cluster, http):
    laptop = load_fleet("laptop")
    region = replace(laptop.regions[0], schedulers=4)
    cluster = start_cluster(
        replace(laptop, regions=(region,), links=(), tenants=(tenant("ada"), tenant("bob")))
    )
    killed, frozen, *_, last = nodes = cluster.nodes("scheduler")
    client, texts, ids = connect_async([node.url for node in nodes], "ada"), [""] * 20, {}

    async def read(number):
        async for chunk in await client.completions.create(
            prompt=[number], max_tokens=250, stream=True, **ASK
        ):
            texts[number] += chunk.choices[0].text
            assert ids.setdefault(number, chunk.id) == chunk.id

    async def all_have(tokens):
        while min(text.count(" ") for text in texts) < tokens:
            assert not reading.done(), reading.result()
            await asyncio.sleep(0.01)

    async def outcome(request_id):
        """Once the store is back, recorders hand it their facts, and a read of it can fail as any other can."""
        while (reply := await at(last, http).look_up(request_id, "ada")).status_code == 503:
            assert reply.json()["error"]["code"] == "ledger_unavailable"
            if known := reply.json().get("last_known"):
                return known["status"], False, known["usage"]["completion_tokens"]
            assert store_may_return_s < time.monotonic() < store_may_return_s + 60
            await asyncio.sleep(0.2)
        answer = reply.raise_for_status().json()
        return answer["status"], answer["final"], answer["usage"]["completion_tokens"]

    async def outcomes():
        return {await outcome(request_id) for request_id in ids.values()}

    store_may_return_s = time.monotonic() + 12
    await asyncio.to_thread(cluster.apply, Kill(role="store", fraction=1.0, for_s=12))
    reading = asyncio.gather(*map(read, range(len(texts))))
    await all_have(5)
    os.kill(killed.pid, signal.SIGKILL)
    await all_have(30)
    os.kill(frozen.pid, signal.SIGSTOP)
    try:
        await reading
    finally:
        os.kill(frozen.pid, signal.SIGCONT)
    assert texts == [TOKENIZER.decode(expected([number], 250)) for number in range(len(texts))]
    async with asyncio.timeout(90):
        while (seen := await outcomes()) != {("completed", True, 250)}:
            assert {(status, tokens) for status, _, tokens in seen} == {("completed", 250)}
            await asyncio.sleep(1)
    await client.close()

    site, body = at(last, http), completion(prompt=STORY, stream_options={"include_usage": True})
    heard = [await site.run(body, key) for key in ("ada", "ada", "bob")]
    hits = [each.events[-2]["usage"]["prompt_tokens_details"]["cached_tokens"] > 0 for each in heard]
    assert hits == [False, True, False]
    assert (await site.look_up(heard[0].id, "bob")).status_code == 404
    assert (await site.open(body, "bob", last_event_id=heard[0].marks[1][0])).response.status_code == 400
