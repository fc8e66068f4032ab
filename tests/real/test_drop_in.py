"""What docs/vllm.md tells a newcomer to do, on vLLM servers with and without the render route."""

import json
import shutil
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import httpx2
import pytest

from lanternfall_lab.emulation.live_cluster import Cluster
from tests.engine.vllm.agents import CALL, HISTORY, QUESTION, TOOLS, added_up, events_in
from tests.real.servers import LANTERNFALL, prompt_of, up_with, vllm_servers
from tests.real.test_vllm_relay import post

pytestmark = pytest.mark.timeout(900)

MAX_NEW_TOKENS = 12


def said(role: str, *texts: str) -> dict[str, Any]:
    return {"role": role, "content": [{"type": "text", "text": text} for text in texts]}


NAN_CALL = CALL | {"function": {"name": "weather", "arguments": '{"rain": NaN}'}}
REQUESTS = [
    {"messages": QUESTION, "max_tokens": None},
    {"messages": QUESTION, "stop": ["e", "a"]},
    {"messages": [said("system", "Be brief.", "Be kind."), said("user", "a", "", "b")]},
    {"messages": [said("system", "x-anthropic-billing-header: 1\nBe brief."), *QUESTION]},
    {"messages": [said("developer", "Be brief."), *QUESTION], "reasoning_effort": "low"},
    {"messages": [*QUESTION, {"role": "assistant", "tool_calls": [NAN_CALL]}, HISTORY[2]], "tools": TOOLS},
    {"messages": [*QUESTION, HISTORY[1] | {"reasoning_content": "Hmm."}, HISTORY[2]], "tools": TOOLS},
    {"prompt": "naïve 東京 🌍"},
]


@pytest.fixture(scope="module", params=[[], ["--enable-scale-out"]], ids=["stock", "render route"])
def site(request, tools, model, tmp_path_factory) -> Iterator[tuple[str, Cluster, Path]]:
    """Gemma's template is one under which vLLM reshapes much, and we are not told of it."""
    folder = tmp_path_factory.mktemp("drop-in")
    model = shutil.copytree(model, folder / "model")
    (model / "generation_config.json").write_text(
        json.dumps({"eos_token_id": 1, "max_new_tokens": MAX_NEW_TOKENS})
    )
    flags = [f"--chat-template={next((tools / 'vllm').rglob('gemma4.jinja'))}", *request.param]
    flags += [
        "--enable-auto-tool-choice",
        "--tool-call-parser=hermes",
        "--exclude-tools-when-tool-choice-none",
    ]
    with (
        vllm_servers(tools, model, folder / "log", flags, flags) as engines,
        up_with(list(engines), folder / "state") as cluster,
    ):
        yield next(iter(engines)), cluster, folder / "state"


def test_a_first_reply_needs_no_fleet_file(site):
    command = [
        *LANTERNFALL,
        "chat",
        "Hello",
        "--json",
        "--ignore-eos",
        "--max-tokens=9",
        f"--state={site[2]}",
    ]
    assert json.loads(subprocess.check_output(command))["tokens"] == 9


@pytest.mark.parametrize("stream", [False, True])
def test_replies_are_the_engines_own(site, stream):
    engine, cluster, _ = site
    streaming = {"stream": True, "stream_options": {"include_usage": True}} if stream else {}
    for body in REQUESTS:
        direct, through = (
            events_in(post(to, body | {"temperature": 0} | streaming).text) for to in (engine, cluster)
        )
        assert added_up(through) == added_up(direct) != {}, body
        assert through[-1]["usage"]["prompt_tokens"] == direct[-1]["usage"]["prompt_tokens"], body


def test_a_prompt_that_only_the_render_route_can_show_is_right_or_refused(site):
    engine, cluster, _ = site
    body = {"messages": QUESTION, "tools": TOOLS, "tool_choice": "none", "temperature": 0}
    through = post(cluster, body).json()
    if httpx2.post(f"{engine}/v1/chat/completions/render", json=body, trust_env=False).is_success:
        assert added_up([through]) == added_up([post(engine, body).json()])
    else:
        assert "--enable-scale-out" in through["error"]["message"]


def test_a_burst_is_served_whole(site):
    def refusal(seed: int) -> str | None:
        response = post(site[1], {"prompt": prompt_of(seed, 2000), "max_tokens": 16, "temperature": 0})
        return None if response.status_code == 200 else response.text

    with ThreadPoolExecutor(128) as pool:
        assert set(pool.map(refusal, range(128))) == {None}
