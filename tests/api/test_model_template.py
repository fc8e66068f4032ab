"""A model's own template, in small. `tests/real` holds the stock ones against `transformers` itself."""

import json
import time
from array import array
from datetime import datetime
from threading import current_thread, main_thread

import msgspec
import pytest
from msgspec.structs import replace

from lanternfall.api.dialects.base import Frame
from lanternfall.api.dialects.chat import CHAT
from lanternfall.api.dialects.completions import COMPLETIONS
from lanternfall.api.errors import ApiError
from lanternfall.api.http.request import HttpRequest
from lanternfall.api.intake import Preprocessor
from lanternfall.api.models import ModelDirectory
from lanternfall.api.options.conversation import ChatMessage
from lanternfall.api.prompt.template import DEFAULT_TEMPLATE, ChatTemplate, ModelTemplate, template_for
from lanternfall.api.reply.writer import EventWriter
from lanternfall.api.resume.ids import Dating, IdSigner, Outline, Stem
from lanternfall.api.tenants.accounts import Keyring
from lanternfall.api.tenants.quotas import Quotas
from lanternfall.config.directory import TenantDirectory
from lanternfall.config.errors import InputError
from lanternfall.protocol.node import ClusterConfig
from lanternfall.protocol.request import RenderedPrompt
from tests.api.rig import FLEET, TENANTS, TOKENIZER, completion

EACH = "{%% for m in messages %%}%s{%% endfor %%}"
PARTS = [{"type": "text", "text": "one"}, {"type": "text", "text": "two"}]
CASES = {
    "BOS comes from the model's files": ("{{ bos_token }}" + EACH % "{{ m.content }}", "a", "<s>a"),
    "it trims": (EACH % "{{ m.content | trim }}", " a\n", "a"),
    "it inspects": (EACH % "{{ m.content.split('</think>')[-1] }}", "a</think>b", "b"),
    "a token spans the edge of a message": (EACH % "in{{ m.content }}", "side", "inside"),
    "generation tags print their body": (
        EACH % "{% generation %}{{ m.content }}{% endgeneration %}",
        "a",
        "a",
    ),
    "tojson escapes nothing": (EACH % "{{ m | tojson }}", "<é>", '{"role": "user", "content": "<é>"}'),
    "no tools are none, not undefined": ("{{ tools is none }}", "", "True"),
    "parts are joined for a template of strings": (EACH % "{{ m.content }}", PARTS, "one\ntwo"),
    "parts stay for one of parts": (
        EACH % "{% for p in m.content %}[{{ p.text }}]{% endfor %}",
        PARTS,
        "[one][two]",
    ),
    "and a string becomes a part": (
        EACH % "{% for p in m.content %}[{{ p.text }}]{% endfor %}",
        "ab",
        "[ab]",
    ),
}


def encode(template, *messages: dict) -> bytes:
    return template.encode_chat(msgspec.convert(messages, list[ChatMessage]), True, False, 0.0)


@pytest.mark.parametrize(("source", "content", "prompt"), CASES.values(), ids=CASES)
def test_a_template_sees_the_real_text(source, content, prompt):
    template = ModelTemplate(TOKENIZER.encoder, source, {"bos_token": "<s>"})
    assert encode(template, {"role": "user", "content": content}) == TOKENIZER.encoder.encode(prompt)


def test_the_quick_way_gives_the_same_prompt_as_the_general_one():
    said = {"system": " Be brief.\n", "user": "\nWhy ", "assistant": None, "tool": PARTS}
    messages = [{"role": role, "content": content} for role, content in said.items()]
    general = ModelTemplate(TOKENIZER.encoder, DEFAULT_TEMPLATE.read_text(encoding="utf-8"), {})
    assert isinstance(quick := template_for(FLEET, TOKENIZER.encoder), ChatTemplate)
    assert encode(quick, *messages) == encode(general, *messages)


@pytest.fixture
def fleet(tmp_path):
    """Its model has five words, and a tokenizer that adds BOS."""
    flags = dict.fromkeys(("single_word", "lstrip", "rstrip", "normalized"), False)
    bos, text = {"SpecialToken": {"id": "<s>", "type_id": 0}}, {"Sequence": {"id": "A", "type_id": 0}}
    spec = {
        "version": "1.0",
        "added_tokens": [{"id": 4, "content": "<s>", "special": True, **flags}],
        "pre_tokenizer": {"type": "WhitespaceSplit"},
        "post_processor": {
            "type": "TemplateProcessing",
            "single": [bos, text],
            "pair": [bos, text, {"Sequence": {"id": "B", "type_id": 0}}],
            "special_tokens": {"<s>": {"id": "<s>", "ids": [4], "tokens": ["<s>"]}},
        },
        "model": {"type": "WordLevel", "vocab": {"?": 0, "hi": 1, "2026": 2, "2027": 3}, "unk_token": "?"},
    }
    (tmp_path / "tokenizer.json").write_text(json.dumps(spec))
    (tmp_path / "chat_template.jinja").write_text(
        "{{ bos_token }}{{ strftime_now('%Y') }} {{ messages[0].content }}"
        "{% if messages[1] %}{{ raise_exception('One at a time') }}{% endif %}"
        "{% if messages[0].name %}{{ messages[0].name + 1 }}{% endif %}"
    )
    (tmp_path / "tokenizer_config.json").write_text(
        '{"bos_token": {"content": "<s>"}, "add_bos_token": true}'
    )
    return replace(FLEET, tokenizer=str(tmp_path / "tokenizer.json"), tenants=TENANTS[:1])


class FurtherEast(datetime):
    fromtimestamp = staticmethod(lambda at_s: datetime.fromtimestamp(at_s + 3600))


def opening_id(id_signer, parsed):
    writer = EventWriter(None, parsed, id_signer)
    writer.sign(Stem(0, 0, 0, None, Dating.WAITING, 0, Outline("", "", "", ""), parsed.model.tag), "", "")
    return writer.event(Frame(b"", b""), array("I"), 0).split()[1]


def test_a_models_folder_decides_its_prompts_and_a_resume_keeps_the_first_date(fleet, monkeypatch):
    id_signer, now_s = IdSigner(b"secret"), time.mktime((2026, 12, 31, 23, 59, 50, 0, 0, -1))
    preprocessor = Preprocessor(
        ClusterConfig(fleet, b"secret", TOKENIZER.alphabet),
        ModelDirectory(fleet),
        id_signer,
        lambda: now_s,
    )
    account, hi = (
        Keyring(TenantDirectory(fleet), Quotas()).account_for(b"Bearer ada"),
        {"role": "user", "content": "hi"},
    )

    def parse(headers={}, **body):  # noqa: B006
        http = HttpRequest(time.monotonic(), headers=headers, body=bytearray(json.dumps(body).encode()))
        return preprocessor.parse(http, account, CHAT if "messages" in body else COMPLETIONS)

    def prompt(**body) -> list[int]:
        return memoryview(parse(**body).request.tokens).cast("I").tolist()

    assert (prompt(prompt="hi"), prompt(prompt="hi", add_special_tokens=False)) == ([4, 1], [1])
    assert prompt(messages=[hi]) == [4, 2, 1]
    for messages, words in (([hi, hi], "One at a time"), ([hi | {"name": "ada"}], "TypeError")):
        with pytest.raises(ApiError) as refusal:
            parse(messages=messages)
        assert (refusal.value.status, words in refusal.value.message) == (400, True)

    event_id = opening_id(id_signer, parse(messages=[hi], stream=True))
    now_s += 20
    assert prompt(messages=[hi]) == [4, 3, 1]
    assert prompt(headers={b"last-event-id": event_id}, messages=[hi], stream=True) == [4, 2, 1]

    monkeypatch.setattr("lanternfall.api.prompt.template.datetime", FurtherEast)
    assert prompt(headers={b"last-event-id": event_id}, messages=[hi], stream=True) == [4, 2, 1]


def test_a_prompt_with_the_time_of_day_is_the_same_for_a_resume_in_another_zone(fleet, tmp_path, monkeypatch):
    (tmp_path / "chat_template.jinja").write_text("{{ 'hi ' * (strftime_now('%H') | int + 1) }}")
    id_signer, config = IdSigner(b"secret"), ClusterConfig(fleet, b"secret", TOKENIZER.alphabet)
    preprocessor = Preprocessor(config, ModelDirectory(config.fleet), id_signer)
    account = Keyring(TenantDirectory(fleet), Quotas()).account_for(b"Bearer ada")
    body = bytearray(b'{"messages": [{"role": "user", "content": "hi"}], "stream": true}')
    first = preprocessor.parse(HttpRequest(time.monotonic(), body=body), account, dialect=CHAT)
    headers = {b"last-event-id": opening_id(id_signer, first)}
    monkeypatch.setattr("lanternfall.api.prompt.template.datetime", FurtherEast)
    resume = preprocessor.parse(
        HttpRequest(time.monotonic(), headers=headers, body=body), account, dialect=CHAT
    )
    assert resume.request.tokens == first.request.tokens


@pytest.mark.parametrize("hours", [1, 2], ids=["in the hour that it skips", "in the next"])
def test_it_is_the_same_in_a_zone_whose_clocks_are_about_to_change(hours, fleet, tmp_path, monkeypatch):
    def parse(zone, headers):
        with monkeypatch.context() as patch:
            patch.setenv("TZ", zone)
            time.tzset()
            return preprocessor.parse(
                HttpRequest(time.monotonic(), headers=headers, body=body), account, CHAT
            )

    (tmp_path / "chat_template.jinja").write_text("{{ 'hi ' * (strftime_now('%H') | int + 1) }}")
    id_signer, config = IdSigner(b"secret"), ClusterConfig(fleet, b"secret", TOKENIZER.alphabet)
    preprocessor = Preprocessor(config, ModelDirectory(config.fleet), id_signer)
    preprocessor._wall_s = lambda: 1_804_983_900 + hours * 3600  # From 00:25 UTC on that day.
    account = Keyring(TenantDirectory(fleet), Quotas()).account_for(b"Bearer ada")
    body = bytearray(b'{"messages": [{"role": "user", "content": "hi"}], "stream": true}')
    try:
        first = parse("EAST-1", {})
        resume = parse("EST5EDT,M3.2.0,M11.1.0", {b"last-event-id": opening_id(id_signer, first)})
    finally:
        time.tzset()
    assert resume.request.tokens == first.request.tokens


def test_a_resume_tries_only_the_zones_in_which_the_template_prints_something_else():
    def count(printed):
        return len(ModelTemplate(TOKENIZER.encoder, printed, {}).clocks_elsewhere(1e9))

    assert count("hi") == 0
    assert 1 <= count("{{ strftime_now('%d %b') }} {{ strftime_now(\"%Y\") }}") <= 2
    assert count("{{ strftime_now('%H:%M') }}") >= 35 <= count("{{ strftime_now(format) }}")


async def test_a_resume_that_may_be_rendered_for_every_zone_is_kept_off_the_event_loop(rig, monkeypatch):
    def watched(*arguments, **more):
        threads.append(current_thread())
        return parse(*arguments, **more)

    site, body = await rig.start(), completion(user="x" * 50_000)
    event_id, _ = (await site.run(body)).marks[0]
    threads, parse = [], site.api_server._preprocessor.parse
    monkeypatch.setattr(site.api_server._preprocessor, "parse", watched)
    monkeypatch.setattr(ChatTemplate, "clocks_elsewhere", lambda self, now_s: [now_s] * 39)
    await site.run(body)
    await site.run(body, last_event_id=event_id)
    assert [thread is main_thread() for thread in threads] == [True, False]


FAR_OFF = pytest.param(
    45,
    marks=pytest.mark.xfail(
        strict=True, raises=ApiError, reason="an engine does not say what time it printed"
    ),
)


@pytest.mark.parametrize("lag_s", [1, 9, 30, FAR_OFF])
def test_a_prompt_that_an_engine_made_by_its_own_clock_is_the_same_for_a_resume(fleet, tmp_path, lag_s):
    fleet = replace(fleet, regions=(replace(fleet.regions[0], engines=("http://engine",)),))
    (tmp_path / "chat_template.jinja").write_text("{{ 'hi ' * (strftime_now('%S') | int + 1) }}")
    id_signer, config = IdSigner(b"secret"), ClusterConfig(fleet, b"secret", TOKENIZER.alphabet)
    preprocessor = Preprocessor(config, ModelDirectory(config.fleet), id_signer, lambda: 60_000_000.5)
    account = Keyring(TenantDirectory(fleet), Quotas()).account_for(b"Bearer ada")
    body = bytearray(b'{"messages": [{"role": "user", "content": "hi"}], "stream": true}')
    later = RenderedPrompt(array("I", [1] * (1 + lag_s)).tobytes())
    first = preprocessor.parse(HttpRequest(time.monotonic(), body=body), account, CHAT, rendered=later)
    headers = {b"last-event-id": opening_id(id_signer, first)}
    resume = preprocessor.parse(
        HttpRequest(time.monotonic(), headers=headers, body=body), account, dialect=CHAT
    )
    assert resume.request.tokens == first.request.tokens


@pytest.mark.parametrize(
    ("limit", "parses_reasoning", "asks_engine"), [(None, True, False), (7, False, True), (7, True, True)]
)
def test_what_else_an_engine_said_of_a_prompt_does_not_stop_a_resume_after_midnight(
    fleet, tmp_path, limit, parses_reasoning, asks_engine
):
    fleet = replace(fleet, regions=(replace(fleet.regions[0], engines=("http://engine",)),))
    (tmp_path / "chat_template.jinja").write_text("{{ strftime_now('%Y') }}")
    id_signer, config = IdSigner(b"secret"), ClusterConfig(fleet, b"secret", TOKENIZER.alphabet)
    now_s = datetime(2026, 12, 31, 23, 59, 30).timestamp()
    preprocessor = Preprocessor(config, ModelDirectory(config.fleet), id_signer, lambda: now_s)
    account = Keyring(TenantDirectory(fleet), Quotas()).account_for(b"Bearer ada")
    body = bytearray(b'{"messages": [{"role": "user", "content": "hi"}], "stream": true}')
    old, new = [RenderedPrompt(array("I", [year]).tobytes(), limit, parses_reasoning) for year in (2, 3)]
    first = preprocessor.parse(HttpRequest(time.monotonic(), body=body), account, CHAT, rendered=old)
    now_s += 60
    http = HttpRequest(time.monotonic(), headers={b"last-event-id": opening_id(id_signer, first)}, body=body)
    resume = preprocessor.parse(http, account, CHAT, rendered=new if asks_engine else None).request
    assert (resume.tokens, resume.sampling) == (old.tokens, first.request.sampling)


def test_a_template_that_needs_bos_is_not_run_without_it(fleet, tmp_path):
    (tmp_path / "tokenizer_config.json").unlink()
    with pytest.raises(InputError, match=r"tokenizer_config\.json"):
        template_for(fleet, TOKENIZER.encoder)
