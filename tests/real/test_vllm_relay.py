"""Tools, grammars, reasoning, logprobs and adapters, straight to vLLM and through us. The last kills an engine.

The model's weights are random, so it is made to call tools by grammars, and to stop thinking by a bias.
"""

import json
import os
import shutil
import signal
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

import httpx2
import pytest
from msgspec.structs import replace

from lanternfall.api.prompt.tokenizer import load_tokenizer
from lanternfall.engine.remote.joining import joined
from lanternfall.engine.vllm.wire import deltas_of
from lanternfall_lab.emulation.live_cluster import Cluster
from lanternfall_lab.studies.peers.processes import kill
from lanternfall_lab.studies.peers.tiny_model import write_lora_adapter
from tests.cluster.live import eventually
from tests.engine.vllm.agents import HISTORY, QUESTION, SCHEMA, TOOLS, added_up, events_in
from tests.engine.vllm.rig import Reply, await_engines, plan_of, wrapping
from tests.real.servers import CONNECTOR, CPU_ENGINE, prompt_of, vllm_servers

pytestmark = pytest.mark.timeout(900)

END_OF_THOUGHT = memoryview(load_tokenizer().encoder.encode("</think>")).cast("I")[0]
JSON = {"response_format": {"type": "json_schema", "json_schema": {"name": "report", "schema": SCHEMA}}}
A_CALL = r'<tool_call>\n\{"name": "weather", "arguments": \{"note": "[a-z ]{%d}"\}\}\n</tool_call>'
# vLLM's parser for streams and its parser for whole replies disagree on these.
MISREAD = ['<tool_call>\n{"arguments": {"name": "time"}, "name": "weather"}\n</tool_call>', "Less than is <"]
CONTINUED = {"continue_final_message": True, "add_generation_prompt": False}
EITHER = [
    {"presence_penalty": 1.5, "frequency_penalty": -1.5, "repetition_penalty": 0.5},
    {"temperature": 0, "frequency_penalty": -2},
    {"logit_bias": {"5000": 9, "6000": 9}},
    {"allowed_token_ids": [5000, 6000, 7000], "stop_token_ids": [7000], "min_tokens": 3},
    {"allowed_token_ids": [5000, 6000], "bad_words": [load_tokenizer().texts[5000]]},
    {"stop": ["e"], "include_stop_str_in_output": True},
    {"stop": ["e"], "min_tokens": 9},
    {"logit_bias": {"0": 11}, "skip_special_tokens": False},
    {"n": 3},
    {"n": 2, "stop": ["t"]},
    {"structured_outputs": {"choice": ["yes", "no"]}},
    {"structured_outputs": {"regex": "[0-9]{4}-[a-f]{9}"}},
    JSON | {"max_tokens": 150},
    {"allowed_token_ids": [5000], "repetition_detection": {"max_pattern_size": 2, "min_count": 4}},
    {"an_option_of_a_later_version": 1},
    {"model": "adapter"},
    {"model": "adapter", "temperature": 0, "n": 1, "logit_bias": {"5000": 1}},
]
COMPLETIONS = [{"logprobs": 0}, {"logprobs": 3, "n": 2}, {"logprobs": 1, "return_tokens_as_token_ids": True}]
CHATS = [
    *({"tools": TOOLS[:1], "structured_outputs": {"choice": [text]}, "max_tokens": 200} for text in MISREAD),
    {"logprobs": True, "top_logprobs": 3},
    {"chat_template_kwargs": {"enable_thinking": False}},
    {"logprobs": True, "allowed_token_ids": [5000, 6000]},
    {"messages": [*QUESTION, {"role": "assistant", "content": "It is "}], **CONTINUED},
    {"reasoning_effort": "none"},
    {"messages": HISTORY},
    {"tools": TOOLS, "messages": HISTORY},
    {"tools": TOOLS, "tool_choice": "none"},
    {"tools": TOOLS, "tool_choice": {"type": "function", "function": {"name": "time"}}, "max_tokens": 300},
    {"tools": TOOLS[:1], "structured_outputs": {"regex": A_CALL % 20}, "max_tokens": 200},
    {
        "tools": TOOLS[:1],
        "structured_outputs": {"regex": A_CALL % 20 + r"\n" + A_CALL % 9},
        "max_tokens": 300,
    },
    {
        "tools": TOOLS,
        "tool_choice": "required",
        "parallel_tool_calls": False,
        "max_tokens": 600,
        "logit_bias": {"1": 50},
    },
]


@pytest.fixture(scope="module")
def tool_model(tools, model, tmp_path_factory) -> Path:
    """The tiny model with Qwen3's template, from the `trl` that `make test-real` installs."""
    folder = shutil.copytree(model, tmp_path_factory.mktemp("tools") / "model")
    shutil.copyfile(next((tools / "vllm").rglob("qwen3.jinja")), folder / "chat_template.jinja")
    return folder


@pytest.fixture(scope="module")
def engines(tools, tool_model, tmp_path_factory) -> Iterator[dict[str, int]]:
    """Two that are alike, and one with a reasoning parser and only one slot for its adapter."""
    folder = tmp_path_factory.mktemp("vllm")
    flags = ["--enable-prompt-tokens-details", "--enable-auto-tool-choice", "--tool-call-parser=hermes"]
    flags += [
        "--enable-lora",
        "--lora-dtype=bfloat16",
        f"--lora-modules=adapter={write_lora_adapter(folder / 'lora')}",
    ]
    alike, reasoning = [*flags, CONNECTOR, "--max-loras=2"], [*flags, "--reasoning-parser=deepseek_r1"]
    with vllm_servers(tools, tool_model, folder / "log", alike, alike, reasoning) as pids:
        yield pids


@pytest.fixture
def wrap(engines, tool_model, start_cluster):
    def start(*numbers: int, prefill_pods: int = 0, **settings: Any) -> Cluster:
        fleet = wrapping([list(engines)[number] for number in numbers], CPU_ENGINE, prefill_pods)
        settings |= {"tokenizer": str(tool_model / "tokenizer.json"), "adapters": ("adapter",)}
        cluster = start_cluster(replace(fleet, **settings))
        await_engines(cluster)
        eventually(lambda: post(cluster, {"prompt": [5]}).is_success)
        return cluster

    return start


def request(to: Cluster | str, body: dict[str, Any], scheduler: int = 0) -> dict[str, Any]:
    url, key = (to, "none") if isinstance(to, str) else (to.nodes("scheduler")[scheduler].url, to.api_key)
    return {
        "method": "POST",
        "url": url + ("/v1/chat/completions" if "messages" in body else "/v1/completions"),
        "json": {"max_tokens": 24, "seed": 1, "return_token_ids": True} | body,
        "headers": {"Authorization": f"Bearer {key}"},
        "timeout": 120,
        "trust_env": False,
        "verify": False,  # Loading certificates for each request of a burst would starve the scheduler.
    }


def post(to: Cluster | str, body: dict[str, Any]) -> httpx2.Response:
    return httpx2.request(**request(to, body))


def eventually_answered(cluster: Cluster, body: dict[str, Any]) -> dict[str, Any]:
    """A new request may be refused while the engines are busy."""
    while (response := post(cluster, body)).status_code == 429:
        time.sleep(0.2)
    return response.raise_for_status().json()


def essence(to: Cluster | str, body: dict[str, Any]) -> dict[Any, Any]:
    response = post(to, body | ({"stream_options": {"include_usage": True}} if body["stream"] else {}))
    events = events_in(response.text)
    assert "error" not in events[-1], (body, events[-1])
    counts = ("prompt_tokens", "completion_tokens", "completion_tokens_details")
    return added_up(events) | {"usage": {name: events[-1]["usage"].get(name) for name in counts}}


def assert_same(ours: Any, theirs: Any, why: Any = "") -> None:
    """Logprobs differ in their last digits with what was cached."""
    nearly = json.loads(json.dumps(theirs), parse_float=lambda text: pytest.approx(float(text), abs=1e-3))
    assert json.loads(json.dumps(ours)) == nearly, why


def compare(cluster: Cluster, engine: str, body: dict[str, Any]) -> dict[str, Any]:
    streamed, whole = (essence(cluster, body | {"stream": stream}) for stream in (True, False))
    assert_same(streamed, essence(engine, body | {"stream": True}), body)
    assert_same(whole, essence(engine, body | {"stream": False}), body)
    return streamed[0]


@pytest.mark.parametrize(
    ("asked", "own"),
    [({"messages": QUESTION}, CHATS), ({"prompt": "Once upon a time"}, COMPLETIONS)],
    ids=["chat", "completion"],
)
def test_replies_equal_the_engines_own_streamed_and_not(engines, wrap, asked, own):
    cluster = wrap(0)
    replies = [compare(cluster, next(iter(engines)), asked | settings) for settings in (*EITHER, *own)]
    assert len({str(reply) for reply in replies}) >= len(replies) - 4  # So the options did something.
    if "messages" in asked:
        assert all(json.loads(reply["call 0 arguments"])["note"] for reply in replies[-4:])


def test_reasoning_is_parted_from_content_as_the_engine_parts_it(engines, wrap):
    cluster, brief = wrap(2, engines_parse_reasoning=True), {"logit_bias": {str(END_OF_THOUGHT): 8}}
    asked = {"messages": QUESTION}
    assert "content" not in compare(cluster, list(engines)[2], asked)
    reply = compare(cluster, list(engines)[2], asked | brief | JSON | {"max_tokens": 500})
    assert reply["reasoning"] and json.loads(reply["content"])["city"]


def test_joined_deltas_add_up_to_the_engines_own(engines, wrap):
    """How many a pod joins depends on its engine's speed. So a whole reply is also joined, as if in one frame."""
    cluster, engine = wrap(2, engines_parse_reasoning=True), list(engines)[2]
    asked, brief = {"messages": QUESTION, "max_tokens": 300}, {"logit_bias": {str(END_OF_THOUGHT): 8}}
    calls = {"tools": TOOLS[:1], "structured_outputs": {"regex": A_CALL % 200 + r"\n" + A_CALL % 200}}
    for body, field in ((asked, "reasoning"), (asked | brief | calls, "call 1 arguments")):
        assert compare(cluster, engine, body)[field]
        own = events_in(post(engine, body | {"stream": True}).text)
        deltas = joined([delta for event in own for _, delta in deltas_of(json.dumps(event).encode(), 0)])
        choices = [
            json.loads(d.choice) | {"token_ids": memoryview(d.tokens).cast("I").tolist()} for d in deltas
        ]
        print(f"\n{field}: {len(own)} events became {len(deltas)}")
        assert added_up([{"choices": [choice]} for choice in choices]) == added_up(own)
        assert len(deltas) < len(own) - 20


def test_what_the_engine_rejects_is_passed_on_and_leaves_it_alive(engines, wrap):
    cluster = wrap(0)
    for settings in (
        {"logit_bias": {"9999999": 1}},
        {"allowed_token_ids": [9999999]},
        {"stop_token_ids": [9999999], "min_tokens": 3},
        {"logprobs": True, "top_logprobs": 5000},
        {"presence_penalty": 9},
        {"tool_choice": "required"},
        {"structured_outputs": {"regex": "("}},
    ):
        response = post(cluster, {"messages": QUESTION} | settings)
        assert (response.status_code, response.json()["error"]["code"]) == (400, "engine_rejected"), settings
    assert post(cluster, {"prompt": [5]}).is_success


def test_an_adapter_has_a_cache_of_its_own_and_both_survive_a_hand_off(engines, wrap):
    cluster, body = wrap(0), {"prompt": prompt_of(700, 1000), "temperature": 0}
    answers = [post(cluster, body | more).json() for more in ({}, {"model": "adapter"}) * 2]
    assert [each["usage"]["prompt_tokens_details"]["cached_tokens"] for each in answers] == [0, 0, 896, 896]
    assert answers[0]["choices"] == answers[2]["choices"] != answers[1]["choices"] == answers[3]["choices"]

    cluster, words = wrap(0, 1, prefill_pods=1), load_tokenizer().texts
    asked = {"model": "adapter", "temperature": 0, "max_tokens": 150} | JSON
    texts = ["".join(words[token] for token in prompt_of(seed, 3000)) for seed in range(710, 718)]
    bodies = [asked | {"messages": [{"role": "user", "content": text}]} for text in texts]
    with ThreadPoolExecutor(4) as threads:
        answers = list(threads.map(partial(eventually_answered, cluster), bodies))
    assert "ship" in {plan_of(cluster, Reply(each["id"]))["transport"] for each in answers}
    for body, answer in zip(bodies, answers, strict=True):
        assert added_up([answer]) == added_up([post(next(iter(engines)), body).json()])


def test_no_adapter_is_used_where_vllm_would_apply_it_to_other_requests(engines, wrap):
    def is_spoiled(engine: str) -> bool:
        plain = {"prompt": [5, 6, 7], "temperature": 0}
        alone = post(engine, plain).json()["choices"]
        beside = request(
            engine, plain | {"model": "adapter", "stream": True, "max_tokens": 2000, "ignore_eos": True}
        )
        with httpx2.stream(**beside) as response:
            lines = response.iter_lines()  # Dropping this would hang up.
            next(lines)
            return post(engine, plain).json()["choices"] != alone

    assert [is_spoiled(list(engines)[number]) for number in (0, 2)] == [False, True]
    response = post(wrap(2), {"prompt": [5], "model": "adapter"})
    assert (response.status_code, "--max-loras" in response.text) == (502, True)


def test_tool_calls_and_grammars_survive_the_loss_of_their_engine_and_scheduler(engines, wrap):
    cluster = wrap(0, 1)
    kinds = [
        {"tools": TOOLS[:1], "structured_outputs": {"regex": A_CALL % 2500}},
        {"structured_outputs": {"regex": r'\{"note": "[a-z ]{2500}"\}'}, "model": "adapter"},
        {"n": 2, "logprobs": True, "max_tokens": 250, "ignore_eos": True},
        {"temperature": 0, "frequency_penalty": 1, "max_tokens": 500, "ignore_eos": True},
    ]
    bodies = [
        {"messages": [{"role": "user", "content": f"Go {n}"}], "max_tokens": 3000, "stream": True} | kind
        for n, kind in enumerate(kinds * 2)
    ]
    wanted = [added_up(events_in(post(next(iter(engines)), body).text)) for body in bodies]
    streams: list[list[Any]] = [[] for _ in bodies]

    def follow(events: list[Any], body: dict[str, Any]) -> None:
        event_id = last_id = ""
        for scheduler in (0, 1):
            asked = request(cluster, body, scheduler)
            asked["headers"] |= {"Last-Event-ID": last_id} if last_id else {"X-Resumable": "1"}
            with suppress(httpx2.TransportError), httpx2.stream(**asked) as response:
                for line in response.iter_lines():
                    if line.startswith("id:"):
                        event_id = line[4:]
                    elif line.startswith("data: {"):
                        events.append(json.loads(line[6:]))
                        last_id = event_id
                return

    with ThreadPoolExecutor(len(bodies)) as threads:
        following = threads.map(follow, streams, bodies)
        eventually(lambda: all(len(events) >= 60 for events in streams))
        pods = [plan_of(cluster, Reply(events[0]["id"]))["decode_pod"] for events in streams]
        kill(list(engines.values())[int(pods[0][-1])])
        lost_at = len(streams[0])
        eventually(lambda: len(streams[0]) > lost_at + 30)
        os.kill(cluster.nodes("scheduler")[0].pid, signal.SIGKILL)
        cut_at = [len(events) for events in streams]
        list(following)
    resumed = sum(len(events) > cut + 5 for events, cut in zip(streams, cut_at, strict=True))
    print(f"\n{pods.count(pods[0])} of {len(bodies)} lost their engine, and {resumed} then their scheduler")
    assert [events[-1] for events in streams if "error" in events[-1]] == []
    assert_same([added_up(events) for events in streams], wanted)
    assert (
        len(streams[0]) > cut_at[0] + 5 and len(json.loads(wanted[0][0]["call 0 arguments"])["note"]) == 2500
    )
