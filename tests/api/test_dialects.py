"""Messages and Responses through their makers' SDKs, on a core that gives reference tokens."""

import asyncio
import json
from typing import get_args

import anthropic
import httpx2
import openai
import pytest
from anthropic.types import Message, RawMessageStreamEvent, beta
from anthropic.types.beta.message_create_params import MessageCreateParamsStreaming
from msgspec.structs import replace
from openai.types import responses as sdk_types
from openai.types.responses import Response, ResponseStreamEvent
from openai.types.responses.response_create_params import ResponseCreateParamsStreaming
from pydantic import TypeAdapter

from lanternfall.api.dialects import documents, messages, responses
from lanternfall.api.dialects.blocks import BlockEncoder
from lanternfall.api.options.fields import KNOWN_FIELDS
from lanternfall.client import AsyncResumingTransport
from lanternfall.protocol.reply import Ending, Refusal
from lanternfall_lab.fuzz.api.dialects import MESSAGES, RESPONSES
from tests.api.dialects import CHAT, CONVERSATIONS, greeting, limit, read
from tests.api.rig import FLEET, TOKENIZER, eventually
from tests.api.test_one_call import PATIENT, Proxy

both = pytest.mark.parametrize("path", [MESSAGES, RESPONSES])
MODEL = {"model": "lanternfall"}


def sdk(path, url, http, key="ada"):
    if path == MESSAGES:
        return anthropic.AsyncAnthropic(base_url=url, api_key=key, max_retries=0, http_client=http).messages
    return openai.AsyncOpenAI(base_url=f"{url}/v1", api_key=key, max_retries=0, http_client=http).responses


async def streamed(api, body):
    async with api.stream(**MODEL, **body) as stream:
        return await (stream.get_final_message() if "messages" in body else stream.get_final_response())


def text_of(reply):
    return reply.content[0].text if isinstance(reply, Message) else reply.output_text


async def chat_text(site, body):
    return (await site.open(body)).response.json()["choices"][0]["message"]["content"]


@both
async def test_a_conversation_has_the_same_prompt_reply_and_bill_as_in_a_chat(site, path):
    wanted = await chat_text(site, CONVERSATIONS[CHAT] | limit(CHAT, 20))
    prompt, api = bytes(site.core.last.tokens), sdk(path, site.url, site.http)
    body = CONVERSATIONS[path] | limit(path, 20)
    for reply in (await api.create(**MODEL, **body), await streamed(api, body)):
        assert (text_of(reply), bytes(site.core.last.tokens)) == (wanted, prompt)
        billed = (await site.look_up(reply.id)).json()["usage"]
        read_tokens = reply.usage.input_tokens + getattr(reply.usage, "cache_read_input_tokens", 0)
        assert (read_tokens, reply.usage.output_tokens) == (len(prompt) // 4, 20)
        assert (billed["prompt_tokens"], billed["completion_tokens"]) == (len(prompt) // 4, 20)
    count = api.count_tokens if path == MESSAGES else api.input_tokens.count
    assert (await count(**MODEL, **CONVERSATIONS[path])).input_tokens == len(prompt) // 4


@both
async def test_every_event_and_body_fits_the_sdks_own_types(site, path):
    whole, event = (Message, RawMessageStreamEvent) if path == MESSAGES else (Response, ResponseStreamEvent)
    body = CONVERSATIONS[path] | limit(path, 30)
    whole.model_validate((await site.open(body, path=path)).response.json())
    heard = await site.run(body | {"stream": True}, path=path, x_resumable="0")
    TypeAdapter(list[event]).validate_python(heard.events)
    assert read(heard)[1] == {}
    if path == RESPONSES:
        assert [each["sequence_number"] for each in heard.events] == list(range(len(heard.events)))


@both
async def test_only_the_first_and_last_tokens_pass_through_the_dialect(site, path, monkeypatch):
    calls, event = [], BlockEncoder.event
    monkeypatch.setattr(BlockEncoder, "event", lambda *args: calls.append(1) or event(*args))
    heard = await site.run(greeting(path, 140, stream=True, ignore_eos=True), path=path, x_resumable="0")
    assert (len(calls), len(read(heard)[0].texts[0].split())) == (2, 140)


async def test_each_way_of_ending_has_its_dialects_name(site):
    stop = (await chat_text(site, greeting(CHAT))).split()[5]
    for more, reason, status in (
        ({}, "max_tokens", "incomplete"),
        ({"sim_output_tokens": 3}, "end_turn", "completed"),
        ({"stop": [stop]}, "stop_sequence", "completed"),
    ):
        body = {"stop_sequences": [stop]} if "stop" in more else more
        message = (await site.open(greeting(MESSAGES, **body), path=MESSAGES)).response.json()
        assert (message["stop_reason"], message["stop_sequence"]) == (
            reason,
            stop if "stop" in more else None,
        )
        response = (await site.open(greeting(RESPONSES, store=True, **more), path=RESPONSES)).response.json()
        assert (response["status"], response["store"]) == (status, False)


@both
@pytest.mark.parametrize("ending", ["length", "natural", "stop string", "stop string at the start"])
async def test_a_stream_is_resumed_from_each_of_its_events_at_another_scheduler(rig, path, ending):
    first, other = await rig.start("a"), await rig.start("b")
    words = (await chat_text(first, greeting(CHAT, 30))).split()
    more = {
        "length": {},
        "natural": {"sim_output_tokens": 17},
        "stop string": {"stop": f"{words[15][1:]} {words[16][:2]}"},
        "stop string at the start": {"stop": " "},
    }[ending]
    wanted, body = await chat_text(first, greeting(CHAT, 30, **more)), greeting(path, 30, stream=True, **more)
    whole, earlier = read(heard := await first.run(body, path=path))
    assert whole.texts == [wanted] and len(earlier) > 1
    for event_id, reader in (earlier | {heard.response.headers["x-resume-from"]: None}).items():
        again, _ = read(await other.run(body, path=path, last_event_id=event_id), reader)
        assert (again.id, again.texts, again.usage) == (whole.id, [wanted], whole.usage)
    crossed = await other.open(greeting(CHAT, 30, stream=True, **more), last_event_id=event_id)
    assert crossed.response.json()["error"]["code"] == "invalid_event_id"


@both
@pytest.mark.parametrize("cut", [b"id: ", b'"delta"', b'"usage":{"input_tokens'])
@pytest.mark.parametrize("streams", [True, False])
async def test_the_shipped_transport_resumes_for_either_sdk(site, path, cut, streams):
    proxy = await Proxy(site).start()
    proxy.cut_first_answer(cut if streams or cut != b'"delta"' else b"status: ")
    async with httpx2.AsyncClient(transport=AsyncResumingTransport([proxy.url], PATIENT)) as http:
        api = sdk(path, proxy.url, http)
        reply = await (streamed(api, greeting(path)) if streams else api.create(**MODEL, **greeting(path)))
    proxy.server.close()
    assert (text_of(reply), proxy.posts) == (await chat_text(site, greeting(CHAT)), 2)
    assert proxy.request_ids == {reply.id.encode()}


@both
@pytest.mark.parametrize(("status", "code"), [(400, "resume_refused"), (503, "deadline_exceeded")])
async def test_either_sdk_raises_when_the_shipped_transport_gives_up(site, path, status, code):
    async def refuse(head, far, near):
        near.write(b"HTTP/1.1 %d No\r\nContent-Length: 0\r\nConnection: close\r\n\r\n" % status)

    proxy = await Proxy(site).start()
    proxy.pass_on = refuse
    proxy.cut_first_answer(b'"delta"')
    body = greeting(path, extra_headers={"X-Deadline-Ms": "4000" if status == 503 else "60000"})
    async with httpx2.AsyncClient(transport=AsyncResumingTransport([proxy.url], PATIENT)) as http:
        with pytest.raises((anthropic.APIError, openai.APIError)) as raised:
            await streamed(sdk(path, proxy.url, http), body)
    proxy.server.close()
    assert code in str(raised.value.body)


@both
async def test_the_sdk_raises_each_error_as_its_own_kind(rig, path):
    site, maker = await rig.start(stepping=True), anthropic if path == MESSAGES else openai
    api = sdk(path, site.url, site.http)
    with pytest.raises(maker.AuthenticationError):
        await sdk(path, site.url, site.http, key="nobody").create(**MODEL, **greeting(path))
    with pytest.raises(maker.NotFoundError):
        await api.create(model="other", **greeting(path))
    reading = asyncio.create_task(streamed(api, greeting(path)))
    await eventually(lambda: site.core.jobs)
    site.core.emit(3)
    site.core.end(site.core.last, Ending.DEADLINE)
    with pytest.raises(maker.APIError, match="X-Deadline-Ms"):
        await reading
    site.core.refusal = Refusal.BUSY
    with pytest.raises(maker.RateLimitError) as refused:
        await api.create(**MODEL, **greeting(path))
    assert refused.value.response.headers["retry-after"]


async def test_errors_that_come_before_the_body_is_read_are_in_anthropics_shape_too(site):
    for method, key, content, kind in (
        ("POST", "nobody", b"{}", "authentication_error"),
        ("GET", "ada", b"", "invalid_request_error"),
        ("POST", "ada", b"{", "invalid_request_error"),
        ("POST", "ada", bytes(2**22 + 1), "request_too_large"),
    ):
        response = await site.http.request(
            method, site.url + MESSAGES, content=content, headers={"x-api-key": key}
        )
        assert (response.json()["type"], response.json()["error"]["type"]) == ("error", kind)


def with_result(**fields):
    use = {"type": "tool_use", "id": "a", "name": "pay", "input": {}}
    result = {"type": "tool_result", "tool_use_id": "a", "content": "", **fields}
    turns = ("user", "Pay Bo"), ("assistant", [use]), ("user", [result])
    return {"messages": [{"role": role, "content": content} for role, content in turns]}


TOOL = {"name": "pay", "input_schema": {"type": "object"}}
FUNCTION = {"type": "function", "name": "pay"}
NAMESPACE = {"type": "namespace", "name": "bank", "description": "", "tools": [FUNCTION]}
IMAGE = {"type": "image", "source": {"type": "base64", "data": ""}}
BAD = [
    (MESSAGES, {"messages": None}, "messages"),
    (MESSAGES, {"messages": [{"role": "user", "content": [IMAGE]}]}, "messages[0].content[0].type"),
    (
        MESSAGES,
        {"messages": [{"role": "user", "content": [{"type": "text"}]}]},
        "messages[0].content[0].text",
    ),
    (MESSAGES, {"stop_sequences": ["a"] * 17}, "stop_sequences"),
    (MESSAGES, {"tools": [{"type": "web_search_20250305", "name": "web_search"}]}, "tools[0].type"),
    (MESSAGES, {"tool_choice": {"type": "tool"}}, "tool_choice.name"),
    (MESSAGES, {"output_config": {"format": {"schema": {}}}}, "output_config.format"),
    (MESSAGES, {"container": "any"}, "container"),
    (MESSAGES, {"n": 2}, "n"),
    (RESPONSES, {"input": None}, "input"),
    (RESPONSES, {"input": []}, "input"),
    (RESPONSES, {"input": [{"id": "msg_1"}]}, "input[0].id"),
    (
        RESPONSES,
        {"input": [{"role": "user", "content": [{"type": "input_image"}]}]},
        "input[0].content[0].type",
    ),
    (RESPONSES, {"previous_response_id": "resp_1"}, "previous_response_id"),
    (RESPONSES, {"max_completion_tokens": 9}, "max_completion_tokens"),
    (RESPONSES, {"input": "a " * 128_000, "truncation": "auto"}, "input"),
    (MESSAGES, {"output_config": {"task_budget": {}}}, "output_config.task_budget"),
    (RESPONSES, {"background": True}, "background"),
    (RESPONSES, {"max_output_tokens": 0}, "max_output_tokens"),
    (RESPONSES, {"max_output_tokens": 10**6}, "max_output_tokens"),
    (RESPONSES, {"tools": [{"type": "web_search"}]}, "tools[0].type"),
    (RESPONSES, {"tool_choice": {"type": "function", "name": "none"}}, "tool_choice.name"),
    (RESPONSES, {"text": {"format": {"type": "json_object"}}}, "text.format"),
    (RESPONSES, {"include": ["message.output_text.logprobs"]}, "include"),
    (
        RESPONSES,
        {"input": [{"role": "user", "content": [{"type": "input_text", "content": "Hi"}]}]},
        "input[0].content[0].text",
    ),
    (RESPONSES, {"input": [{"role": "assistant", "content": "", "tool_calls": [{}]}]}, "input[0].tool_calls"),
    (RESPONSES, {"reasoning": {"experimental": {"a": 1}}}, "reasoning.experimental"),
    (RESPONSES, {"tools": [FUNCTION | {"allowed_callers": ["programmatic"]}]}, "tools[0].allowed_callers"),
    (RESPONSES, {"tools": [FUNCTION | {"async": True}]}, "tools[0].async"),
    (RESPONSES, {"tools": [NAMESPACE, FUNCTION | {"name": "bank__pay"}]}, "tools[1].name"),
    (
        RESPONSES,
        {"tools": [NAMESPACE | {"tools": [FUNCTION, {"type": "function"}]}]},
        "tools[0].tools[1].name",
    ),
    (MESSAGES, {"tools": [TOOL | {"allowed_callers": ["code_execution"]}]}, "tools[0].allowed_callers"),
    (MESSAGES, with_result(status="running"), "messages[2].content[0].status"),
    (
        MESSAGES,
        {"messages": [{"role": "system", "content": "Hi", "clear_at": "next_user_message"}]},
        "messages[0].clear_at",
    ),
]


async def test_bad_input_is_refused_by_the_name_that_its_dialect_gives_it(site):
    for path, fields, name in BAD:
        response = (await site.open(greeting(path) | fields, path=path)).response
        error = response.json()["error"]
        assert (response.status_code, error["param"]) == (400, name), json.dumps(fields)
        assert f"`{name}`" in error["message"]
    assert site.core.last is None


def test_every_field_of_each_sdk_is_known_here():
    for theirs, dialect in (
        (MessageCreateParamsStreaming, messages),
        (ResponseCreateParamsStreaming, responses),
    ):
        assert not theirs.__annotations__.keys() - dialect.OWN_FIELDS - KNOWN_FIELDS


async def test_an_input_that_fits_is_never_cut_and_a_field_that_is_given_twice_is_refused(site):
    body = greeting(RESPONSES, 127_999, truncation="auto", sim_output_tokens=1)
    assert (await site.open(body, path=RESPONSES)).response.json()["error"]["param"] == "max_output_tokens"
    twice = await site.open(greeting(RESPONSES) | {"messages": []}, path=RESPONSES)
    assert "`messages`" in twice.response.json()["error"]["message"]


@pytest.mark.parametrize(
    ("path", "plain", "changed"),
    [
        (MESSAGES, with_result(is_error=False), with_result(is_error=True)),
        (MESSAGES, with_result(status="completed"), with_result(status="failed")),
        (MESSAGES, {"tools": [TOOL]}, {"tools": [TOOL | {"input_examples": [{"to": "Bo"}]}]}),
        (RESPONSES, {"tools": [FUNCTION]}, {"tools": [FUNCTION | {"output_schema": {"type": "number"}}]}),
        (RESPONSES, {"tools": [NAMESPACE]}, {"tools": [NAMESPACE | {"description": "Real money."}]}),
    ],
)
async def test_what_a_request_says_of_a_tool_reaches_the_model(site, path, plain, changed):
    prompts = []
    for fields in (plain, changed):
        assert (await site.open(greeting(path) | fields, path=path)).response.status_code == 200
        prompts.append(bytes(site.core.last.tokens))
    assert len(prompts[1]) > len(prompts[0])


# They describe an earlier reply, or are hints about caching and streaming.
NESTED_LABELS = {
    *("type", "id", "status", "caller", "phase", "annotations", "logprobs", "citations", "signature"),
    *("cache_control", "prompt_cache_breakpoint", "eager_input_streaming"),
}


@pytest.mark.parametrize(
    ("theirs", "ours"),
    [
        (beta.BetaMessageParam, messages._Message),
        (beta.BetaTextBlockParam, documents.TextBlock),
        (beta.BetaRequestDocumentBlockParam, documents.DocumentBlock),
        (beta.BetaSearchResultBlockParam, documents.SearchResultBlock),
        (beta.BetaThinkingBlockParam, messages._Thinking),
        (beta.BetaToolUseBlockParam, messages._ToolUse),
        (beta.BetaToolResultBlockParam, messages._ToolResult),
        (beta.BetaToolParam, messages._Tool),
        (beta.BetaToolChoiceToolParam, messages._ToolChoice),
        (beta.BetaOutputConfigParam, messages._OutputConfig),
        (sdk_types.EasyInputMessageParam, responses._Message),
        (sdk_types.ResponseInputTextParam, responses._InputText),
        (sdk_types.ResponseOutputTextParam, responses._OutputText),
        (sdk_types.ResponseReasoningItemParam, responses._Reasoning),
        (sdk_types.FunctionToolParam, responses._Tool),
        (sdk_types.CustomToolParam, responses._Tool),
        (sdk_types.NamespaceToolParam, responses._ToolOrNamespace),
        (sdk_types.ResponseFormatTextJSONSchemaConfigParam, responses._Format),
    ],
)
def test_every_field_that_an_sdk_has_inside_a_message_or_a_tool_is_known_here(theirs, ours):
    named = {name for each in get_args(theirs) or [theirs] for name in each.__annotations__}
    assert not named - set(ours.__struct_encode_fields__) - NESTED_LABELS


async def test_anthropics_sdk_yields_the_token_ids_of_a_stop_sequence(site):
    api = sdk(MESSAGES, site.url, site.http)
    ask = MODEL | greeting(MESSAGES, 30, extra_body={"return_token_ids": True, "ignore_eos": True})
    words = text_of(await api.create(**ask)).split()
    ask["stop_sequences"] = [" " + " ".join(words[5:9])]
    events = [event async for event in await api.create(**ask, stream=True)]
    token_ids = [token for event in events for token in getattr(event, "token_ids", ())]
    assert token_ids == (await api.create(**ask)).token_ids and len(token_ids) == 9


async def test_a_response_that_fails_says_so_in_its_own_event_and_then_in_an_error(rig):
    site = await rig.start(stepping=True)
    heard = await site.open(greeting(RESPONSES, stream=True), path=RESPONSES)
    site.core.emit(3)
    site.core.end(site.core.last, Ending.DEADLINE)
    *_, failed, error = (await heard.until()).events
    response = failed["response"]
    assert (failed["type"], response["id"], response["status"]) == ("response.failed", heard.id, "failed")
    assert response["error"]["type"] == error["code"] == "deadline_exceeded"
    assert sdk_types.ResponseFailedEvent.model_validate(failed).response.model == "lanternfall"
    numbers = [event["sequence_number"] for event in heard.events]
    assert numbers == sorted(set(numbers))


EFFORT = "{{ reasoning_effort if reasoning_effort in %s else %s }}{{ messages[0].content }}"


@pytest.mark.parametrize(
    ("source", "least"),
    [
        (EFFORT % (["low", "high"], "'max'"), "low"),
        (EFFORT % (["low", "high"], "raise_exception('no') if reasoning_effort else ''"), "low"),
        (EFFORT % (["none", "low"], "'max'"), "none"),
        ("{{ 'none' if enable_thinking is false else 'max' }}{{ messages[0].content }}", "none"),
    ],
)
async def test_disabled_thinking_gets_the_least_effort_that_the_template_has(
    rig, monkeypatch, tmp_path, source, least
):
    (template := tmp_path / "chat.jinja").write_text(source)
    monkeypatch.setattr("tests.api.rig.FLEET", replace(FLEET, chat_template=str(template)))
    site = await rig.start()
    await site.open(greeting(MESSAGES, thinking={"type": "disabled"}), path=MESSAGES)
    assert TOKENIZER.decode(memoryview(bytes(site.core.last.tokens)).cast("I").tolist()).startswith(least)


async def test_the_refusal_of_a_servers_tool_names_it(site):
    refused = await site.open(greeting(RESPONSES, tools=[{"type": "web_search"}]), path=RESPONSES)
    assert "`web_search`" in refused.response.json()["error"]["message"]


async def test_a_later_system_message_reaches_a_model_whose_template_skips_it(rig, monkeypatch, tmp_path):
    source = "{% for m in messages %}{{ m.content if loop.first or m.role != 'system' }}{% endfor %}"
    (template := tmp_path / "chat.jinja").write_text(source)
    monkeypatch.setattr("tests.api.rig.FLEET", replace(FLEET, chat_template=str(template)))
    site, body = await rig.start(), greeting(MESSAGES)
    await site.open(
        body | {"messages": [*body["messages"], {"role": "system", "content": "In French."}]}, path=MESSAGES
    )
    assert "In French." in TOKENIZER.decode(memoryview(bytes(site.core.last.tokens)).cast("I").tolist())
