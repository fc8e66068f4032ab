"""The front before real engines, whose replies have tool calls, reasoning, logprobs and several choices."""

import json

import pytest

from lanternfall_lab.fuzz.api.dialects import MESSAGES, RESPONSES
from tests.api.dialects import CHAT, CONVERSATIONS, limit
from tests.api.test_front import Cutter, outline
from tests.api.test_front import start_front as start_front
from tests.engine.vllm.agents import added_up
from tests.engine.vllm.test_real_engine_paths import rig as rig

COMPLETIONS = "/v1/completions"
USAGE = {"stream_options": {"include_usage": True}}
CASES = {
    "calls": (CHAT, CONVERSATIONS[CHAT] | USAGE),
    "two chats": (CHAT, CONVERSATIONS[CHAT] | USAGE | {"n": 2, "logprobs": True}),
    "two texts": (COMPLETIONS, {"prompt": [1, 2, 3], "n": 2, "logprobs": 1}),
    "an echo": (COMPLETIONS, {"prompt": [1, 2, 3], "echo": True, "return_token_ids": True} | USAGE),
    "messages": (MESSAGES, CONVERSATIONS[MESSAGES]),
    "responses": (RESPONSES, CONVERSATIONS[RESPONSES]),
}


def content_of(stream):
    events = [json.loads(line[6:]) for line in stream.split(b"\n") if line.startswith(b"data: {")]
    deltas = [event["delta"] for event in events if "delta" in event]
    texts = [
        each if isinstance(each, str) else each.get("thinking") or each.get("partial_json", "")
        for each in deltas
    ]
    usages = [usage for event in events if (usage := event.get("response", event).get("usage"))]
    made = [usage.get("completion_tokens") or usage["output_tokens"] for usage in usages]
    return outline(stream), added_up(events), "".join(texts), made


@pytest.mark.parametrize(("path", "fields"), CASES.values(), ids=CASES)
async def test_a_passthrough_is_the_same_wherever_its_connection_breaks(rig, start_front, path, fields):
    async def ask(url):
        body = fields | limit(path, 28) | {"stream": True, "seed": 1}
        response = await site.http.post(url + path, json=body, headers={"Authorization": "Bearer ada"})
        return response.raise_for_status().content

    site, cutter = await rig.start(), Cutter()
    rig.http = site.http
    front, direct = await start_front(await cutter.start(site.url)), content_of(await ask(site.url))
    assert content_of(await ask(front.url)) == direct
    size_bytes = Cutter.left_bytes - cutter.left_bytes
    for cutter.left_bytes in [
        *range(0, size_bytes, size_bytes // 10),
        *range(size_bytes - 1500, size_bytes, 150),
    ]:
        assert content_of(await ask(front.url)) == direct
    cutter.server.close()
