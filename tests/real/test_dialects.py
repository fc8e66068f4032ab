"""Messages, Responses and looser requests, straight to vLLM and through us. The last kills an engine."""

import json
from collections.abc import Iterator
from typing import Any

import httpx2
import pytest
from msgspec.structs import replace

from lanternfall_lab.emulation.live_cluster import Cluster
from lanternfall_lab.fuzz.api.dialects import MESSAGES, RESPONSES, Reader, text_of
from lanternfall_lab.studies.peers.processes import kill
from tests.api.dialects import CHAT, CONVERSATIONS, greeting, limit
from tests.api.test_window import ROUTES, asking, check_is_known, numbers_in
from tests.cluster.live import eventually
from tests.engine.vllm.agents import QUESTION, added_up, events_in
from tests.engine.vllm.rig import await_engines, counted, wrapping
from tests.real.servers import CPU_ENGINE, vllm_servers
from tests.real.test_vllm_relay import A_CALL, END_OF_THOUGHT
from tests.real.test_vllm_relay import tool_model as tool_model

pytestmark = pytest.mark.timeout(900)

TEXT = "/v1/completions"
CITY = {"type": "object", "properties": {"city": {"enum": ["Oslo", "東京"]}}, "required": ["city"]}
CITY["additionalProperties"] = False
NO_THOUGHT = {"chat_template_kwargs": {"enable_thinking": False}}
CASES: dict[str, list[dict[str, Any]]] = {
    MESSAGES: [
        {},
        NO_THOUGHT | {"stop_sequences": ["e"]},
        {"thinking": {"type": "disabled"}},
        {"output_config": {"effort": "low"}},
        {"messages": [*QUESTION, {"role": "system", "content": "Be brief."}, *QUESTION]},
        CONVERSATIONS[MESSAGES],
        NO_THOUGHT | {"output_config": {"format": {"type": "json_schema", "schema": CITY}}},
        NO_THOUGHT
        | {"tools": [{"name": "go", "input_schema": CITY}], "tool_choice": {"type": "tool", "name": "go"}},
    ],
    RESPONSES: [
        {"input": "Hello", "instructions": "Be brief."},
        {"input": [{"role": "developer", "content": [{"type": "input_text", "text": "Hi"}]}, *QUESTION]},
        {"temperature": 1, "seed": 5, "logit_bias": {str(END_OF_THOUGHT): 11}},
        {"reasoning": {"effort": "none"}},
        CONVERSATIONS[RESPONSES],
        NO_THOUGHT | {"text": {"format": {"type": "json_schema", "name": "city", "schema": CITY}}},
        NO_THOUGHT
        | {
            "tools": [{"type": "function", "name": "go", "parameters": CITY}],
            "tool_choice": {"type": "function", "name": "go"},
        },
    ],
}
LOOSE = [
    (TEXT, {"prompt": ["Rivers run", "Owls hunt"]}),
    (TEXT, {"prompt": [[5000, 6000], [7000]], "n": 2, "temperature": 1, "seed": 3}),
    (TEXT, {"prompt": "Rivers run", "echo": True}),
    (TEXT, {"prompt": [5000, 6000], "echo": True, "logit_bias": {"7000": 1}}),
    (TEXT, {"prompt": "Rivers run down to the sea", "truncate_prompt_tokens": 3, "max_tokens": 8.0}),
    (TEXT, {"prompt": "Rivers run down to the sea", "truncate_prompt_tokens": 3, "truncation_side": "right"}),
    (CHAT, {"messages": QUESTION, "truncate_prompt_tokens": 5}),
    (
        CHAT,
        {
            "messages": QUESTION,
            "include_reasoning": False,
            "logit_bias": {str(END_OF_THOUGHT): 11},
            "temperature": 1,
            "seed": 5,
        },
    ),
    (CHAT, {"messages": QUESTION, "store": True, "verbosity": "low", "request_id": "mine"}),
    (
        CHAT,
        {
            "messages": [
                {"role": "reminder", "content": ["It is", "late."]},
                *QUESTION,
            ]
        },
    ),
    (
        CHAT,
        {
            "messages": [
                {"role": "assistant", "content": [{"type": "thinking", "thinking": "Hm."}]},
                *QUESTION,
            ]
        },
    ),
    (
        CHAT,
        {"messages": [{"role": "assistant", "content": [{"type": "refusal", "refusal": "No."}]}, *QUESTION]},
    ),
    (CHAT, {"messages": [*QUESTION, {"role": "assistant", "content": "It is"}], "echo": True} | NO_THOUGHT),
]


@pytest.fixture(scope="module")
def engines(tools, tool_model, tmp_path_factory) -> Iterator[dict[str, int]]:
    flags = ["--enable-prompt-tokens-details", "--enable-auto-tool-choice", "--tool-call-parser=hermes"]
    flags += ["--reasoning-parser=qwen3", "--enable-scale-out"]
    flags.append('--structured-outputs-config={"backend": "xgrammar", "disable_any_whitespace": true}')
    with vllm_servers(tools, tool_model, tmp_path_factory.mktemp("vllm") / "log", flags, flags) as pids:
        yield pids


@pytest.fixture
def cluster(engines, tool_model, start_cluster) -> Cluster:
    fleet = replace(
        wrapping(list(engines), CPU_ENGINE), tokenizer=str(tool_model / "tokenizer.json"), model="tiny"
    )
    await_engines(cluster := start_cluster(fleet))
    eventually(lambda: httpx2.request(**request(cluster, TEXT, {"prompt": [5]})).is_success)
    return cluster


def request(
    to: Cluster | str, path: str, body: dict[str, Any], scheduler: int = 0, **headers: str
) -> dict[str, Any]:
    url, key = (to, "none") if isinstance(to, str) else (to.nodes("scheduler")[scheduler].url, to.api_key)
    asked = {"json": {"model": "tiny", "temperature": 0} | body, "headers": {"x-api-key": key} | headers}
    return {"method": "POST", "url": url + path, "timeout": 120, "trust_env": False, **asked}


def summary(response: httpx2.Response) -> object:
    """Returns each block's type, name and text, why the reply ended, and its counts of tokens."""
    assert response.is_success, response.text
    if response.text.startswith("{"):
        last = response.json()
        blocks = last.get("output") or last["content"]
        texts = [each.get("text") or each.get("thinking") or text_of(each) for each in blocks]
    else:
        events = [json.loads(line[6:]) for line in response.text.split("\n") if line.startswith("data: {")]
        reader = Reader()
        for event in events:
            reader.read(event)
        last = events[-1].get("response") or events[-2] | events[-2]["delta"]
        blocks, texts = reader.blocks, reader.texts
    usage = last["usage"]
    return (
        [(block["type"], block.get("name"), text) for block, text in zip(blocks, texts, strict=True)],
        [last.get(name) for name in ("status", "stop_reason", "stop_sequence")],
        (
            sum(count or 0 for name, count in usage.items() if name.endswith("input_tokens")),
            usage["output_tokens"],
        ),
    )


def test_each_dialect_gets_vllms_own_answer(engines, cluster):
    differing, kinds, both = [], set(), (next(iter(engines)), cluster)
    for path, fields in [(route, case) for route, cases in CASES.items() for case in cases]:
        for streams in (False, True):
            body = greeting(path, 60, stream=streams) | fields
            theirs, ours = (summary(httpx2.request(**request(to, path, body))) for to in both)
            differing += [(path, body, theirs, ours)] * (theirs != ours)
            kinds |= {kind for kind, _, _ in ours[0]}
    assert not differing, "\n".join(map(str, differing))
    assert kinds == {"text", "thinking", "tool_use", "message", "reasoning", "function_call"}
    counts = [
        httpx2.request(**request(to, f"{MESSAGES}/count_tokens", CONVERSATIONS[MESSAGES])) for to in both
    ]
    assert counts[0].json()["input_tokens"] == counts[1].json()["input_tokens"]


def test_each_overflow_is_refused_in_the_words_that_clients_know(cluster):
    for route in ROUTES:
        for text in ("word " * 20_000, "word " * 30_000 + "a" * 40_000):
            check_is_known(
                error := httpx2.request(**request(cluster, f"/v1/{route}", asking(route, text))).json()[
                    "error"
                ]
            )
            assert numbers_in(error)[0] > numbers_in(error)[1]
        error = httpx2.request(**request(cluster, f"/v1/{route}", asking(route, "Hi", 100_000))).json()[
            "error"
        ]
        assert numbers_in(error)[1] == 100_000


def test_edge_values_of_messages_and_bundled_schemas_are_served(cluster):
    def answer(**fields):
        return summary(httpx2.request(**request(cluster, MESSAGES, greeting(MESSAGES, 30) | fields)))

    assert answer(max_tokens=0) == ([], [None, "max_tokens", None], (answer()[2][0], 0))
    assert answer(top_p=0, temperature=1) == answer()
    assert answer(thinking={"type": "between_tools"}) == answer(thinking={"type": "disabled"})
    city = CITY | {"$id": "https://shop.example/city"}
    schema = {"properties": {"to": {"$ref": city["$id"]}}, "$defs": {"city": city}}
    assert answer(tools=[{"name": "go", "input_schema": schema}])[0]


def test_what_vllm_takes_is_taken_and_answered_alike(engines, cluster):
    differing = []
    for path, fields in LOOSE:
        for streams in (False, True):
            body = {"max_tokens": 24, "stream": streams} | fields
            answers = [httpx2.request(**request(to, path, body)) for to in (next(iter(engines)), cluster)]
            theirs, ours = (added_up(events_in(each.text)) or each.text for each in answers)
            differing += [(body, theirs, ours)] * (theirs != ours or not answers[0].is_success)
    assert not differing, "\n".join(map(str, differing))


def test_a_tool_call_outlives_its_engine_and_then_its_connection(engines, cluster):
    forced = NO_THOUGHT | {"structured_outputs": {"regex": A_CALL % 1500}, "stream": True}
    bodies = {path: CONVERSATIONS[path] | limit(path, 1600) | forced for path in CASES}
    wanted = {
        path: summary(httpx2.request(**request(cluster, path, body)))[0] for path, body in bodies.items()
    }

    def follow(path: str, reader: Reader, scheduler: int, **headers: str) -> Iterator[str]:
        with httpx2.stream(**request(cluster, path, bodies[path], scheduler, **headers)) as response:
            event_id = ""
            for line in response.iter_lines():
                if line.startswith("data: "):
                    reader.read(json.loads(line[6:]))
                    yield from [event_id] * bool(event_id and reader.texts and reader.texts[-1])
                event_id = line[4:] if line.startswith("id: ") else event_id * bool(line)

    readers = {path: Reader() for path in CASES}
    streams = {path: follow(path, readers[path], 0, **{"X-Resumable": "1"}) for path in CASES}
    ids = {path: next(stream) for path, stream in streams.items()}
    kill(
        engines[
            eventually(
                lambda: next((url for url in engines if counted([url], "vllm:num_requests_running")), None)
            )
        ]
    )
    for path, stream in streams.items():
        while len(readers[path].texts[-1]) < 1200:
            ids[path] = next(stream)
        stream.close()
        list(follow(path, readers[path], 1, **{"Last-Event-ID": ids[path]}))
        assert readers[path].has_ended and readers[path].texts == [text for _, _, text in wanted[path]]
    stories = [
        httpx2.request(**request(cluster, f"/v1/requests/{each.id}", {}) | {"method": "GET"})
        for each in readers.values()
    ]
    assert any("failover" in json.dumps(each.json()) or each.json()["earlier_plans"] for each in stories)
