"""Every option that the installed SDK can send is honoured, or refused by name."""

import json

import pytest
from openai.types.chat import (
    ChatCompletionAssistantMessageParam,
    ChatCompletionContentPartTextParam,
    ChatCompletionStreamOptionsParam,
    ChatCompletionToolMessageParam,
)
from openai.types.chat.completion_create_params import CompletionCreateParamsStreaming as Chat
from openai.types.completion_create_params import CompletionCreateParamsStreaming as Completion

from lanternfall.api.dialects.messages import MESSAGES
from lanternfall.api.dialects.responses import RESPONSES
from lanternfall.api.errors import ApiError
from lanternfall.api.options.conversation import ChatMessage, TextPart
from lanternfall.api.options.fields import KNOWN_FIELDS, StreamOptions, read_options
from tests.api.rig import TOKENIZER
from tests.api.test_front import BODIES


def test_every_field_of_the_sdk_is_known_here():
    for theirs, ours in (
        (Chat, KNOWN_FIELDS),
        (Completion, KNOWN_FIELDS),
        (ChatCompletionAssistantMessageParam, ChatMessage.__struct_fields__),
        (ChatCompletionToolMessageParam, ChatMessage.__struct_fields__),
        (ChatCompletionContentPartTextParam, ("type", *TextPart.__struct_fields__)),
        (ChatCompletionStreamOptionsParam, StreamOptions.__struct_fields__),
    ):
        assert not theirs.__annotations__.keys() - set(ours)


async def test_moderation_and_control_of_the_prompt_cache_are_refused_by_name(site):
    part = {"type": "text", "text": "Hello"}
    chat = {"messages": [{"role": "user", "content": [part]}], "max_tokens": 1}
    marked = [{"role": "user", "content": [part | {"prompt_cache_breakpoint": {"mode": "explicit"}}]}]
    for fields, param in (
        ({"moderation": {"model": "any"}}, "moderation"),
        ({"prompt_cache_options": {"mode": "explicit"}}, "prompt_cache_options"),
        ({"messages": marked}, "messages[0].content[0].prompt_cache_breakpoint"),
    ):
        assert (await site.open(chat | fields)).response.json()["error"]["param"] == param
    assert (
        await site.open(chat | {"prompt_cache_options": {"mode": "implicit"}})
    ).response.status_code == 200


ASK = {"role": "user", "content": "Name a fruit."}


async def answer(site, **fields):
    return (await site.open({"messages": [ASK], "max_tokens": 5} | fields)).response.json()


async def test_fields_that_change_no_reply_are_taken(site):
    harmless = {"store": True, "verbosity": "low", "max_tokens": 5.0}
    harmless |= {"prediction": {"type": "content", "content": "Fig."}, "include_reasoning": False}
    reply = await answer(site, service_tier="priority", **harmless)
    assert (reply["choices"], reply["service_tier"]) == ((await answer(site))["choices"], "default")


async def test_every_kind_of_text_part_is_text_and_the_built_in_template_has_only_its_own_roles(site):
    parts = [{"type": "thinking", "thinking": "a"}, {"type": "refusal", "refusal": "b"}, "c"]
    parts.append({"type": "output_text", "text": "d"})
    one, other = [
        await answer(site, messages=[{"role": "assistant", "content": each}, ASK])
        for each in (parts, "a\nb\nc\nd")
    ]
    assert one["choices"] == other["choices"]
    assert (await answer(site, messages=[ASK, ASK | {"role": "wizard"}]))["error"][
        "param"
    ] == "messages[1].role"


async def test_a_prompt_is_truncated_from_either_side(site):
    for fields, kept in (
        ({"truncate_prompt_tokens": 2}, [3, 4]),
        ({"truncate_prompt_tokens": 9}, [1, 2, 3, 4]),
        ({"truncate_prompt_tokens": 2, "truncation_side": "right"}, [1, 2]),
        ({"truncate_prompt_tokens": -1, "max_tokens": 127_997}, [1, 2, 3, 4]),
    ):
        await site.open({"prompt": [1, 2, 3, 4], "sim_output_tokens": 1} | fields)
        assert memoryview(bytes(site.core.last.tokens)).cast("I").tolist() == kept


async def test_an_echoed_prompt_comes_once_however_the_stream_is_resumed(site):
    body = {"prompt": 'Say "a"', "max_tokens": 9, "stream": True}
    plain, echoed = await site.run(body), await site.run(body | {"echo": True})
    assert echoed.text == 'Say "a"' + plain.text
    assert (await site.run(body | {"echo": True}, last_event_id=echoed.marks[0][0])).text == plain.text


SPANNING = "a \U0001fae0 and \u9c7b"  # Its rare characters each take several tokens.


async def test_a_prompt_of_ids_is_echoed_with_whole_characters(site):
    prompt = memoryview(TOKENIZER.encoder.encode(SPANNING)).cast("I").tolist()
    body = {"prompt": prompt, "max_tokens": 1, "stream": True}
    assert (await site.run(body | {"echo": True})).text == SPANNING + (await site.run(body)).text


async def test_token_strs_are_the_vocabularys_names(site):
    spec = json.loads(TOKENIZER.path.read_bytes())
    names = {token: name for name, token in spec["model"]["vocab"].items()}
    names |= {each["id"]: each["content"] for each in spec["added_tokens"]}
    body = {"messages": [{"role": "user", "content": SPANNING}], "return_token_strs": True}
    answer = (await site.open(body, path="/tokenize")).response.json()
    assert answer["token_strs"] == [names[token] for token in answer["tokens"]]


def chat_with_image(**fields):
    part = {"type": "image_url", "image_url": {"url": "data:;base64,AA=="} | fields}
    return {"messages": [{"role": "user", "content": [part]}]}


def message_with_image(**fields):
    block = {"type": "image", "source": {"type": "base64", "data": "AA=="}} | fields
    return MESSAGES.translate({"messages": [{"role": "user", "content": [block]}]})[0]


def response_with_image(**fields):
    part = {"type": "input_image", "image_url": "data:;base64,AA=="} | fields
    return RESPONSES.translate({"input": [{"role": "user", "content": [part]}]})[0]


@pytest.mark.parametrize(
    ("body_with", "name", "asking", "neutral"),
    [
        (chat_with_image, "detail", "low", "auto"),
        (response_with_image, "detail", "low", "auto"),
        (response_with_image, "detail", "original", "high"),
        (
            message_with_image,
            "transformations",
            {"oversized_image": "error"},
            {"oversized_image": "downsize"},
        ),
    ],
)
def test_an_option_of_an_image_is_refused_unless_it_asks_for_nothing(body_with, name, asking, neutral):
    with pytest.raises(ApiError) as raised:
        read_options(body_with(**{name: asking}), 100)
    assert raised.value.status == 400 and "content[0]." in raised.value.param and name in raised.value.param
    assert read_options(body_with(**{name: neutral}), 100) == read_options(body_with(), 100)


async def test_a_truncated_prompt_of_ids_is_echoed_whole(site):
    body = {"prompt": [1001, 1002, 1003, 1004], "max_tokens": 1, "stream": True}
    cut = body | {"truncate_prompt_tokens": 2}
    whole = (await site.run(body | {"echo": True})).text.removesuffix((await site.run(body)).text)
    assert (await site.run(cut | {"echo": True})).text == whole + (await site.run(cut)).text


@pytest.mark.parametrize("route", [*BODIES, "messages/count_tokens", "responses/input_tokens"])
@pytest.mark.parametrize(
    ("name", "narrow", "wide"),
    [
        ("inference_geo", "asia", "global"),
        ("data_residency", "eu", "global"),
        ("allowed_model_region", "eu", "global"),
        ("storage_routing", {"routing_key": "eu"}, {}),
        ("inferenceGeo", "eu", "global"),
        ("Data-Residency", "eu", "global"),
        ("extra_body", {"inference_geo": "eu"}, {}),
    ],
)
async def test_a_limit_on_where_content_goes_is_refused_alike_on_every_route(site, route, name, narrow, wide):
    body, path = BODIES.get(route) or BODIES[route.partition("/")[0]], f"/v1/{route}"
    refused = (await site.open(body | {name: narrow}, path=path)).response
    assert (refused.status_code, site.core.last) == (400, None)
    assert refused.json()["error"]["param"] == name
    assert (await site.open(body | {name: wide}, path=path)).response.status_code == 200
    assert not read_options({"prompt": "Hi", name: wide}, 100, samples=True).needs_relay
