"""The edge values that Anthropic's SDK allows, and what it reads beside a message."""

import anthropic
import pytest
from anthropic.types import Message, ModelInfo
from openai.types import Model

from lanternfall.api.dialects.messages import MESSAGES
from lanternfall.api.options.fields import read_options
from tests.api.test_front import start_front as start_front

ASK = {"model": "lanternfall", "max_tokens": 5, "messages": [{"role": "user", "content": "Hi"}]}


def sdk(site):
    return anthropic.AsyncAnthropic(base_url=site.url, api_key="ada", max_retries=0, http_client=site.http)


@pytest.mark.parametrize("has_front", [False, True])
async def test_a_limit_of_no_tokens_fills_the_cache_and_bills_only_the_prompt(
    rig, site, start_front, has_front
):
    client = sdk(await start_front(site.url) if has_front else site)
    message = Message.model_validate((await client.messages.create(**ASK | {"max_tokens": 0})).to_dict())
    assert (message.content, message.stop_reason, message.usage.output_tokens) == ([], "max_tokens", 0)
    outcome = await rig.final(site, message.id)
    assert (outcome["status"], outcome["usage"]["completion_tokens"]) == ("completed", 0)
    assert outcome["usage"]["prompt_tokens"] > 0 and not outcome.get("waived")
    with pytest.raises(anthropic.BadRequestError, match="max_tokens"):
        await client.messages.create(**ASK | {"max_tokens": 0}, stream=True)


@pytest.mark.parametrize(
    "fields",
    [
        {"thinking": {"type": "between_tools"}},
        {"diagnostics": {"previous_message_id": None}},
        {"top_p": 0, "top_k": 0, "temperature": 1},
        {"system": [], "tools": [], "stop_sequences": [], "output_config": {}, "metadata": {}},
        {"messages": ASK["messages"] * 5000},
        {"service_tier": "fast"},
        {"max_tokens": "0"},
    ],
    ids=lambda fields: next(iter(fields)),
)
async def test_an_edge_value_is_served(site, fields):
    assert (await site.open(ASK | fields, path="/v1/messages")).response.status_code == 200


def test_a_top_p_of_zero_reaches_an_engine_as_one_that_it_takes():
    assert 0 < read_options(MESSAGES.translate(ASK | {"top_p": 0}).fields, 100, samples=True).top_p < 1e-6


@pytest.mark.parametrize("has_front", [False, True])
async def test_every_answer_has_its_id_where_the_sdk_looks(site, start_front, has_front):
    client = sdk(await start_front(site.url) if has_front else site)
    message = await client.messages.create(**ASK)
    async with client.messages.stream(**ASK) as stream:
        assert (message._request_id, stream.request_id) == (message.id, (await stream.get_final_message()).id)
    with pytest.raises(anthropic.NotFoundError) as raised:
        await client.models.retrieve("other")
    assert raised.value.request_id == raised.value.response.headers["x-request-id"]


async def test_a_model_fits_the_types_of_both_sdks(site):
    (listed,) = [model async for model in sdk(site).models.list()]
    for model in (listed, await sdk(site).models.retrieve("lanternfall")):
        assert ModelInfo.model_validate(model.to_dict()).max_input_tokens == 128_000
        assert Model.model_validate(model.to_dict()).id == "lanternfall"


def text(words):
    return {"type": "text", "text": words}


NOTE = {"type": "document", "source": {"type": "text", "media_type": "text/plain", "data": "Ann is 3."}}
PAGES = {"type": "document", "source": {"type": "content", "content": [text("One"), text("Two")]}}
FOUND = {"type": "search_result", "source": "wiki/ann", "title": "Ann", "content": [text("She is 3.")]}


def asking(block, is_result):
    block = {"type": "tool_result", "tool_use_id": "a", "content": [block]} if is_result else block
    return ASK | {"messages": [{"role": "user", "content": [block]}]}


@pytest.mark.parametrize("is_result", [False, True])
@pytest.mark.parametrize(
    ("block", "shown"),
    [
        (NOTE | {"citations": {"enabled": False}}, "<document>\nAnn is 3.\n</document>"),
        (
            PAGES | {"title": "T", "context": "C"},
            "<document>\n<title>T</title>\n<context>C</context>\nOne\nTwo\n</document>",
        ),
        (
            FOUND,
            "<search_result>\n<source>wiki/ann</source>\n<title>Ann</title>\nShe is 3.\n</search_result>",
        ),
    ],
    ids=["plain text", "content", "search result"],
)
async def test_a_document_or_a_search_result_is_read_as_text(site, block, shown, is_result):
    given, plain = (asking(each, is_result) for each in (block, text(shown)))
    assert MESSAGES.translate(given).fields == MESSAGES.translate(plain).fields
    assert (await sdk(site).messages.create(**given)).content[0].text


@pytest.mark.parametrize("is_result", [False, True])
@pytest.mark.parametrize(
    ("block", "field"),
    [
        (NOTE | {"citations": {"enabled": True}}, "citations"),
        (FOUND | {"citations": {"enabled": True}}, "citations"),
        (
            NOTE | {"source": {"type": "base64", "media_type": "application/pdf", "data": "AA=="}},
            "source.type",
        ),
        (NOTE | {"source": {"type": "file", "file_id": "a"}}, "source.type"),
        (NOTE | {"source": {"type": "text"}}, "source.data"),
    ],
)
async def test_what_a_document_asks_beyond_its_text_is_refused(site, block, field, is_result):
    with pytest.raises(anthropic.BadRequestError) as raised:
        await sdk(site).messages.create(**asking(block, is_result))
    assert raised.value.body["error"]["param"] == f"messages[0]{'.content[0]' * (1 + is_result)}.{field}"
