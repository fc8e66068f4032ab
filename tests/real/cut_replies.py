"""Chats whose engine has state that their tokens alone do not show, for a model whose weights are random."""

import json
import re
import shutil
from pathlib import Path
from typing import Any

from lanternfall.api.prompt.tokenizer import load_tokenizer
from tests.engine.vllm.agents import TOOLS

FLAGS = [
    "--enable-prompt-tokens-details",
    "--enable-auto-tool-choice",
    "--tool-call-parser=hermes",
    "--reasoning-parser=qwen3",
    '--structured-outputs-config={"backend": "xgrammar", "disable_any_whitespace": true}',
]
LETTERS, BUDGET = 300, 30
NOTE = f"[a-z ]{{{LETTERS}}}"
A_CALL = r'<tool_call>\n\{"name": "weather", "arguments": \{"note": "' + NOTE + r'"\}\}\n</tool_call>'
CITIES, STOPS = ["Oslo", "東京", "Lima"], 30
SCHEMA = {"type": "array", "items": {"enum": CITIES}, "minItems": STOPS, "maxItems": STOPS}
JSON = {"response_format": {"type": "json_schema", "json_schema": {"name": "report", "schema": SCHEMA}}}
THINKS = {"chat_template_kwargs": {"enable_thinking": True}}
LONG = {"max_tokens": 100, "ignore_eos": True}
KINDS = {
    "tools": {"tools": TOOLS[:1], "structured_outputs": {"regex": A_CALL + r"\n" + A_CALL}},
    "schema": JSON,
    "reasoning": JSON | THINKS | {"thinking_token_budget": BUDGET},
    "hidden reasoning": JSON | {"include_reasoning": False},
    "penalties": LONG | {"presence_penalty": 1, "frequency_penalty": -1.5, "repetition_penalty": 1.3},
    "logprobs": LONG | {"logprobs": True, "top_logprobs": 2},
}
END_OF_THOUGHT = memoryview(load_tokenizer().encoder.encode("</think>")).cast("I")[0]


def with_qwens_template(tools: Path, model: Path, folder: Path) -> Path:
    shutil.copytree(model, folder)
    template = next((tools / "vllm").rglob("qwen3.jinja")).read_text()
    opening = "{%- if enable_thinking %}<think>{% endif %}"  # A trained model would say that itself.
    (folder / "chat_template.jinja").write_text(template + opening)
    return folder


def chat(kind: str, number: int, **more: Any) -> dict[str, Any]:
    body = {"messages": [{"role": "user", "content": f"Go {number}"}], "max_tokens": 900, "stream": True}
    body |= {"chat_template_kwargs": {"enable_thinking": False}, "return_token_ids": True}
    return body | KINDS[kind] | more


def lengthened(kind: str, times: int) -> dict[str, Any]:
    """The fields that make such a reply so many times as long. That of `tools` is the longest already."""
    if "response_format" in KINDS[kind]:
        schema = SCHEMA | dict.fromkeys(("minItems", "maxItems"), times * STOPS)
        form = {"type": "json_schema", "json_schema": {"name": "report", "schema": schema}}
        return {"response_format": form, "max_tokens": 900 * times}
    return {"max_tokens": times * LONG["max_tokens"]} if "ignore_eos" in KINDS[kind] else {}


def check_valid(kind: str, reply: dict[str, Any], times: int = 1) -> None:
    """`reply` is a choice, added up. A grammar or a budget that was out of step would break one of these."""
    if kind in ("penalties", "logprobs"):
        assert (len(reply["token_ids"]), reply["finish_reason"]) == (times * LONG["max_tokens"], "length")
        logprobs = [each["logprob"] for each in reply.get("logprobs.content", ())]
        assert len(logprobs) == times * LONG["max_tokens"] * (kind == "logprobs") and all(
            each < 0 for each in logprobs
        )
        return
    if kind == "tools":
        assert [(reply[f"call {n} name"], reply[f"call {n} ids"]) for n in (0, 1)] == [("weather", 1)] * 2
        assert all(re.fullmatch(NOTE, json.loads(reply[f"call {n} arguments"])["note"]) for n in (0, 1))
    else:
        assert [city in CITIES for city in json.loads(reply["content"])] == [True] * times * STOPS
    assert reply["finish_reason"] == ("tool_calls" if kind == "tools" else "stop")
    if kind == "reasoning":
        assert reply["reasoning"] and reply["token_ids"].index(END_OF_THOUGHT) <= BUDGET
    if kind == "hidden reasoning":
        assert reply.keys().isdisjoint({"reasoning", "token_ids"})
