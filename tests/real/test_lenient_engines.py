"""Messages on an engine whose parser closes unfinished calls, and whose template the scheduler lacks."""

import re
import subprocess

import httpx2
import pytest

from lanternfall.engine.vllm.launch import PARSERS_OF_EVERY_CHAT
from lanternfall_lab.fuzz.api.dialects import MESSAGES, RESPONSES
from tests.engine.vllm.agents import QUESTION
from tests.real.servers import vllm_servers
from tests.real.test_dialects import cluster as cluster
from tests.real.test_dialects import request
from tests.real.test_vllm_relay import tool_model as tool_model

pytestmark = pytest.mark.timeout(900)

TEMPLATE = (
    "Effort: {{ 'low' if reasoning_effort == 'low' else 'as much as there is' }}. {{ messages[0].content }}"
)
CALL = (
    "<tool_call>\n<function=delete>\n<parameter=path>\n/data\n</parameter>\n"
    "<parameter=only>\n*.tmp\n</parameter>\n</function>\n</tool_call>"
)


@pytest.fixture(scope="module")
def engines(tools, tool_model, tmp_path_factory):
    flags = ["--enable-auto-tool-choice", "--tool-call-parser=qwen3_coder", f"--chat-template={TEMPLATE}"]
    flags += ["--enable-prompt-tokens-details"]
    with vllm_servers(tools, tool_model, tmp_path_factory.mktemp("vllm") / "log", flags) as pids:
        yield pids


def message(to, **fields):
    return httpx2.request(**request(to, MESSAGES, {"messages": QUESTION, **fields})).raise_for_status().json()


def test_disabled_thinking_has_the_prompt_that_the_engine_would_give_it(cluster, engines):
    direct, ours = (message(to, max_tokens=1, thinking={"type": "disabled"}) for to in (*engines, cluster))
    assert ours["usage"]["input_tokens"] == direct["usage"]["input_tokens"]


def test_a_call_that_a_stop_string_cut_short_is_not_to_be_run(cluster):
    schema = {"type": "object", "properties": {name: {"type": "string"} for name in ("path", "only")}}
    forced = {"structured_outputs": {"choice": [CALL]}, "tools": [{"name": "delete", "input_schema": schema}]}
    reply = message(cluster, max_tokens=200, stop_sequences=["<parameter=only>"], **forced)
    assert reply["stop_reason"] == "stop_sequence"


def test_the_tool_parsers_that_read_every_chat_are_known(tools):
    script = (
        "from vllm.tool_parsers import ToolParserManager as M;"
        "print(*[name for name in M.list_registered() if M.get_tool_parser(name).engine_based_streaming])"
    )
    said = subprocess.check_output([tools / "vllm/bin/python", "-c", script], text=True)
    assert set(said.splitlines()[-1].split()) == set(PARSERS_OF_EVERY_CHAT)


def test_a_chat_with_no_tools_goes_through_a_parser_that_reads_every_chat(cluster, engines):
    def chats_of_engines():
        pages = [httpx2.get(f"{url}/metrics").text for url in engines]
        return re.findall(r'http_requests_total{handler="/v1/chat/completions".*', "".join(pages))

    for _ in range(20):  # Each pod probes the chat route at its first rendering.
        message(cluster, max_tokens=1)
    before = chats_of_engines()
    message(cluster, max_tokens=1)
    assert chats_of_engines() != before


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize(("stop", "reason"), [("Done", "tool_use"), (".tmp", "stop_sequence")])
def test_a_call_is_run_after_a_stop_string_only_if_the_model_closed_it(cluster, stream, stop, reason):
    """The whole one omits an optional parameter, and the cut one has begun all that its tool has."""
    names = ("path", "only", "force")[: 3 if stop == "Done" else 2]
    schema = {"type": "object", "properties": {name: {"type": "string"} for name in names}}
    body = {"messages": QUESTION, "max_tokens": 200, "stop_sequences": [stop], "stream": stream}
    body |= {
        "structured_outputs": {"choice": [CALL + "Done."]},
        "tools": [{"name": "delete", "input_schema": schema}],
    }
    assert f'"stop_reason":"{reason}"' in httpx2.request(**request(cluster, MESSAGES, body)).text


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize("value", ["</function>", "</function></tool_call>", "<function=delete></function>"])
def test_a_call_that_is_cut_in_a_value_with_markers_is_not_to_be_run(cluster, stream, value):
    schema = {"type": "object", "properties": {name: {"type": "string"} for name in ("path", "only")}}
    body = {"messages": QUESTION, "max_tokens": 200, "stop_sequences": [".tmp"], "stream": stream}
    body |= {
        "structured_outputs": {"choice": [CALL.replace("*", f"{value} all")]},
        "tools": [{"name": "delete", "input_schema": schema}],
    }
    assert '"stop_reason":"stop_sequence"' in httpx2.request(**request(cluster, MESSAGES, body)).text


def test_cache_writes_are_the_engines_own(cluster, engines):
    def details(to, text):
        asked = request(to, RESPONSES, {"input": text * 1500, "max_output_tokens": 2})
        counts = httpx2.request(**asked).raise_for_status().json()["usage"]["input_tokens_details"]
        return counts["cached_tokens"], counts["cache_write_tokens"]

    assert details(cluster, "plum ") == details(next(iter(engines)), "plum ") == (0, 1408)
