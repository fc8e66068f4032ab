"""Every chat template that `trl` ships, against `transformers`; and every field of vLLM's requests."""

import json
import subprocess
import time
from collections import Counter
from pathlib import Path

import msgspec
import pytest
from jinja2 import TemplateError
from msgspec.structs import replace

from lanternfall.api.dialects.messages import OWN_FIELDS as MESSAGES_FIELDS
from lanternfall.api.dialects.responses import OWN_FIELDS as RESPONSES_FIELDS
from lanternfall.api.options.conversation import ChatMessage
from lanternfall.api.options.fields import KNOWN_FIELDS
from lanternfall.api.prompt.template import template_for
from lanternfall.api.prompt.tokenizer import load_tokenizer
from lanternfall.config.loader import load_fleet
from lanternfall_lab.studies.peers.processes import program

pytestmark = pytest.mark.timeout(600)

USER, ANSWER = {"role": "user", "content": "Why?"}, {"role": "assistant", "content": "Because."}
# Each has "Why?" in a user's message, by which a prompt that has lost its text is told.
CONVERSATIONS = [
    [USER],
    [{"role": "system", "content": " Be brief.\n"}, {"role": "user", "content": "\n  Why?  \n\n"}],
    [{"role": "system", "content": "/no_think"}, USER, ANSWER, USER],
    [USER, {"role": "assistant", "content": "<think>\nHmm.\n</think>\n\nBecause."}, USER],
    [USER, {"role": "assistant", "content": " So. ", "reasoning": "Hmm.", "reasoning_content": "Hmm."}],
    [{"role": "user", "name": "ada", "content": "Why? naïve 東京 🌍 <b>&\"' {{ 1 }} <｜end▁of▁sentence｜>"}],  # noqa: RUF001
    [USER, ANSWER, {"role": "tool", "tool_call_id": "abcdefghi", "content": '{"a": "<é>"}'}],
    [USER, USER],
    [USER, {"role": "assistant", "content": ""}, {"role": "system", "content": "Late."}, USER],
]


def in_parts(conversation: list[dict]) -> list[dict]:
    return [each | {"content": [{"type": "text", "text": each["content"]}]} for each in conversation]


def test_every_stock_template_gives_hugging_faces_prompt(tools, model, tmp_path):
    (asked := tmp_path / "asked.json").write_text(json.dumps([*CONVERSATIONS, *map(in_parts, CONVERSATIONS)]))
    script = Path(__file__).with_name("hugging_face_prompts.py")
    answers = json.loads(subprocess.check_output([program(tools, "vllm"), script, model, asked]))
    fleet = replace(load_fleet("laptop"), tokenizer=str(model / "tokenizer.json"))
    tokenizer, counts, wrong = load_tokenizer(fleet.tokenizer), Counter[str](), []

    def is_sound(prompt: list[int] | None) -> bool:
        return bool(prompt) and "Why?" in (text := tokenizer.decode(prompt)) and "'type': 'text'" not in text

    for path, prompts in answers.items():
        template = template_for(replace(fleet, chat_template=path), tokenizer.encoder)
        of_text, of_parts = prompts[: len(CONVERSATIONS)], prompts[len(CONVERSATIONS) :]
        wants_parts = not is_sound(of_text[0]) and is_sound(of_parts[0])
        counts["templates that take only parts"] += wants_parts
        for number, conversation in enumerate(CONVERSATIONS):
            wanted = (of_parts if wants_parts else of_text)[number]
            for form, allowed in (
                (conversation, [wanted]),
                (in_parts(conversation), [wanted, of_parts[number]]),
            ):
                messages = msgspec.convert(form, list[ChatMessage])
                try:
                    packed = template.encode_chat(
                        messages, form[-1]["role"] != "assistant", False, time.time()
                    )
                    ours = memoryview(packed).cast("I").tolist()
                except TemplateError:
                    ours = None
                counts["rejected by both" if ours is None else "prompts"] += 1
                if ours not in allowed or (is_sound(wanted) and not is_sound(ours)):
                    wrong.append((Path(path).stem, number, form is conversation))
    print(f"\n{len(answers)} templates: {dict(counts)}")
    assert len(answers) >= 14 and counts["prompts"] > 10 * len(answers)
    assert not wrong


@pytest.mark.parametrize(
    ("module", "schema", "own_fields"),
    [
        ("openai.chat_completion", "ChatCompletionRequest", set()),
        ("openai.completion", "CompletionRequest", set()),
        ("openai.responses", "ResponsesRequest", RESPONSES_FIELDS),
        ("anthropic", "AnthropicMessagesRequest", MESSAGES_FIELDS),
    ],
)
def test_every_field_of_vllms_requests_is_honoured_or_refused(tools, module, schema, own_fields):
    script = f"from vllm.entrypoints.{module}.protocol import {schema}; print(*{schema}.model_fields)"
    fields = (
        subprocess.check_output([program(tools, "vllm"), "-c", script], text=True).splitlines()[-1].split()
    )
    assert len(fields) > 20
    assert not set(fields) - KNOWN_FIELDS - own_fields
