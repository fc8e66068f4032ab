"""Reasoning and tool calls as the blocks of Messages and Responses. `tests/real` compares them with vLLM's."""

import json
from array import array
from collections import defaultdict
from itertools import islice

import msgspec
import pytest
from anthropic.types import RawMessageStreamEvent
from hypothesis import given
from hypothesis import strategies as st
from openai.types.responses import ResponseStreamEvent
from pydantic import TypeAdapter

from lanternfall.api.dialects import messages, responses
from lanternfall.api.dialects.base import RAW, ReplyOptions
from lanternfall.api.dialects.messages import MessagesEncoder
from lanternfall.api.dialects.responses import ResponsesEncoder
from lanternfall.api.errors import ApiError
from lanternfall.api.prompt.template import template_for
from lanternfall.api.reply.deltas import BlockOrder
from lanternfall.api.reply.transcript import DeltaSource, Transcript
from lanternfall.api.tenants.quotas import Quotas
from lanternfall.config.tenants import Tenant
from lanternfall.engine.remote import joining
from lanternfall.protocol.reply import Delta, Finish, ParsedDelta, Usage, WholeReply
from lanternfall.protocol.tokens import GOES_ON
from lanternfall_lab.emulation import fake_vllm
from lanternfall_lab.emulation.fake_vllm import prompt_for, reply_to
from lanternfall_lab.fuzz.api.dialects import MESSAGES, RESPONSES, text_of
from lanternfall_lab.fuzz.api.world import fleet_of_engines
from tests.api.dialects import CONVERSATIONS, greeting, limit, read
from tests.api.rig import TOKENIZER
from tests.engine.vllm.agents import added_up
from tests.engine.vllm.test_real_engine_paths import rig as rig

both = pytest.mark.parametrize("path", [MESSAGES, RESPONSES])


def blocks_made(rig):
    """The fake engine's five tokens of reasoning, and its calls of twenty."""
    words = [f"t{token}é" for token in reply_to(next(call for call in rig.calls if "messages" in call))]
    return ["".join(run) for run in (words[:5], words[5:25], words[25:]) if run]


@both
@pytest.mark.parametrize("event_tokens", [1, 7])
async def test_reasoning_and_calls_are_resumed_from_any_event_with_the_same_ids(rig, path, event_tokens):
    site = await rig.start()
    rig.set_all(event_tokens=event_tokens)
    body = CONVERSATIONS[path] | limit(path, 30) | {"stream": True}
    whole, earlier = read(heard := await site.run(body, path=path))
    # The last event is left out: this engine does not count reasoning tokens, so it reports null.
    sdk_type = RawMessageStreamEvent if path == MESSAGES else ResponseStreamEvent
    TypeAdapter(list[sdk_type]).validate_python(
        [each for each in heard.events[:-1] if each["type"] != "ping"]
    )
    kinds = ["thinking", "tool_use"] if path == MESSAGES else ["reasoning", "function_call"]
    assert ([each["type"] for each in whole.blocks], whole.texts) == ([*kinds, kinds[1]], blocks_made(rig))
    for event_id, reader in earlier.items():
        again, _ = read(await rig.sites[1].run(body, path=path, last_event_id=event_id), reader)
        assert (again.texts, again.usage) == (whole.texts, whole.usage)


@both
async def test_a_call_keeps_its_id_when_another_engine_makes_it_again(rig, path):
    site = await rig.start()
    rig.set_all(token_s=0.01, breaks_after=15)
    heard = await site.open(
        CONVERSATIONS[path] | limit(path, 30) | {"stream": True}, path=path, x_resumable="0"
    )
    await heard.until(lambda heard: heard.events)
    rig.set_all(event_tokens=7)
    assert read(await heard.until())[0].texts == blocks_made(rig)
    assert len(rig.calls) > 1


async def test_a_call_in_a_namespace_or_of_a_custom_tool_is_named_as_it_was_declared(rig):
    site = await rig.start()
    tools = [{"type": "namespace", "name": "sky", "tools": [{"type": "function", "name": "look"}]}]
    body = greeting(RESPONSES, 10, tools=[*tools, {"type": "custom", "name": "weather"}], temperature=0)
    streamed, _ = read(await site.run(body | {"stream": True}, path=RESPONSES))
    assert (streamed.blocks[1]["type"], streamed.texts) == ("custom_tool_call", blocks_made(rig))
    rig.set_all(whole_tool="sky__look")
    named = {"tool_choice": {"type": "function", "name": "look"}}
    output = (await site.open(body | named, path=RESPONSES)).response.json()["output"]
    assert (output[1]["namespace"], output[1]["name"], list(map(text_of, output))) == (
        "sky",
        "look",
        blocks_made(rig),
    )
    assert rig.calls and any(
        call.get("tool_choice", {}).get("function") == {"name": "sky__look"} for call in rig.calls
    )


async def test_a_message_never_hands_over_a_call_whose_input_it_could_not_read(rig):
    site = await rig.start()
    heard = await site.open(CONVERSATIONS[MESSAGES] | limit(MESSAGES, 10), path=MESSAGES)
    assert (heard.response.status_code, heard.response.json()["error"]["type"]) == (502, "api_error")
    assert (await site.look_up(heard.id)).json()["status"] == "failed"


def call(index, **function):
    return {"tool_calls": [{"index": index, "id": None, "function": {"arguments": ""} | function}]}


def test_text_that_interrupts_a_call_follows_it():
    order, deltas = (
        BlockOrder(),
        [call(0, name="a"), {"content": "\n"}, call(0, arguments="{}"), call(1, name="b")],
    )
    parts = [part["delta"] for delta in deltas for part in order.parts_of({"index": 0, "delta": delta})]
    assert list(filter(None, parts)) == [deltas[0], deltas[2], deltas[1], deltas[3]]
    with pytest.raises(ApiError):
        order.parts_of({"index": 0, "delta": call(0, arguments="late")})


def events_of_attempt(transcript, deltas):
    """Yields what an attempt with those deltas adds to a reply."""
    quota = Quotas(100).of(Tenant(name="any"))
    source = DeltaSource(quota, 1, transcript, is_resumable=False, in_blocks=True, end=GOES_ON)
    choices = [*({"delta": each} for each in deltas), {"finish_reason": "tool_calls"}]
    source.take_deltas(
        [Delta(b"", msgspec.json.encode(each | {"index": 0})) for each in choices], from_start=True
    )
    while event := source.next_event(0):
        yield event


@pytest.mark.parametrize("delivered", range(8))
def test_a_call_stays_whole_if_the_next_attempt_sends_it_in_one_delta_with_the_text_that_follows(delivered):
    fine = [{"content": "A"}, call(0, name="a"), call(0, arguments='{"x"'), call(0, arguments=":1}")]
    fine += [{"content": "B"}, call(1, name="b"), call(1, arguments="{}"), {"content": "C"}]
    calls = (
        call(0, name="a", arguments='{"x":1}')["tool_calls"] + call(1, name="b", arguments="{}")["tool_calls"]
    )
    transcript = Transcript()
    events = [*islice(events_of_attempt(transcript, fine), delivered)]
    events += events_of_attempt(transcript, [{"content": "ABC", "tool_calls": calls}])
    texts, open_block = defaultdict(str), "text"
    for message in filter(None, (event.message for event in events)):
        function = message["tool_calls"][0]["function"] if "tool_calls" in message else {"name": "text"}
        open_block = function.get("name", open_block)
        texts[open_block] += message.get("content") or function.get("arguments", "")
    assert texts == {"text": "ABC", "a": '{"x":1}', "b": "{}"}


@pytest.mark.parametrize(
    ("text", "differs"), [("Oslo", False), ("Oslo!", False), ("Rome", True), ("Ro", True)]
)
def test_an_attempt_that_has_made_as_many_tokens_must_have_said_as_much(text, differs):
    def delta_of(content):
        return {"index": 0, "delta": {"content": content}}

    (transcript := Transcript()).unsent(delta_of("Oslo"))
    again = [Delta(bytes(4), msgspec.json.encode(delta_of(text)))]
    assert Transcript(transcript.mark).differs_from(again, position=1) == differs


def test_a_scheduler_that_lacks_the_template_assumes_that_reasoning_can_be_turned_off():
    fleet = msgspec.structs.replace(fleet_of_engines(), tokenizer=str(TOKENIZER.path))
    assert template_for(fleet, TOKENIZER.encoder).habits.least_effort == "none"


PIECE = st.text('a"\\\n{}:,é', max_size=5)
DELTA = st.fixed_dictionaries({}, optional={"content": PIECE, "reasoning": PIECE}) | st.builds(
    call, st.integers(0, 1), arguments=PIECE
)
CHOICE = st.fixed_dictionaries(
    {"delta": DELTA, "index": st.integers(0, 1)}, optional={"finish_reason": st.just("stop")}
)


def joined(choices):
    deltas = joining.joined([Delta(bytes(4), msgspec.json.encode(each)) for each in choices])
    assert sum(len(each.tokens) for each in deltas) == 4 * len(choices)
    return [json.loads(each.choice) for each in deltas]


@given(st.lists(CHOICE, max_size=12))
def test_joined_deltas_add_up_to_the_same_reply(choices):
    assert added_up([{"choices": joined(choices)}]) == added_up([{"choices": choices}])


def test_a_run_of_one_text_becomes_one_delta():
    deltas = [{"content": '"a'}, {"content": "\\"}, call(0, arguments="{"), call(0, arguments="}")]
    found = [each["delta"] for each in joined([{"delta": each, "index": 0} for each in deltas])]
    assert found == [{"content": '"a\\'}, call(0, arguments="{}")]


def messages_encoder(arguments="", mark=""):
    options = ReplyOptions("req-1", 0, "model", True, True, False, False, "", True, mark, True, b"", "")
    return MessagesEncoder(options, lambda field: arguments + "Done" * (field == RAW))


def parsed(message, finish=None):
    return ParsedDelta(array("I", [7]), 0, "", message, None, finish)


@pytest.mark.parametrize(
    ("arguments", "reason"),
    [
        ('{"city":"Oslo"}', "tool_use"),
        ('{"city":', "stop_sequence"),
        ("", "stop_sequence"),
        ("{}", "stop_sequence"),
    ],
)
def test_a_stop_sequence_hides_only_a_call_that_it_cut_short(arguments, reason):
    message, finish, usage = (
        call(0, name="weather", arguments=arguments),
        Finish("tool_calls", "Done"),
        Usage(1, 0, 2),
    )
    choice = {"message": message, "finish_reason": finish.reason, "stop_reason": finish.stop_reason}
    whole = messages_encoder(arguments).whole(WholeReply(array("I"), [choice], finish), usage)
    encoder = messages_encoder(arguments)
    for event in parsed(message), parsed({}, finish):
        encoder.event(event, usage)
    resumed = messages_encoder(mark=encoder.mark)
    for said in whole, encoder.ending(finish, usage), resumed.ending(finish, usage):
        assert f'"stop_reason":"{reason}"'.encode() in said


def test_the_id_of_a_token_that_precedes_every_block_is_not_sent_in_a_ping():
    pattern = messages_encoder().event(parsed({}), Usage(1, 0, 1)).pattern
    assert pattern.startswith(b"event: message_delta") and b"token_ids" in pattern


@pytest.mark.parametrize(
    ("path", "fields"),
    [
        (MESSAGES, {"tools": [], "tool_choice": {"type": "auto"}}),
        (RESPONSES, {"tools": [], "tool_choice": "auto"}),
        (RESPONSES, {"client_metadata": {"folder": "a/b"}}),
    ],
)
def test_a_field_that_asks_for_nothing_is_not_sent_to_an_engine(path, fields):
    dialect = messages.MESSAGES if path == MESSAGES else responses.RESPONSES
    assert not dialect.translate(greeting(path) | fields).fields.keys() & fields.keys()


async def test_a_response_has_events_while_a_custom_tools_input_is_made_and_no_count_that_is_null(rig):
    site = await rig.start()
    body = greeting(RESPONSES, 20, tools=[{"type": "custom", "name": "weather"}], stream=True)
    events = (await site.run(body, path=RESPONSES, x_resumable="0")).events
    assert sum(each["type"] == "response.custom_tool_call_input.delta" for each in events) > 1
    assert "null" not in json.dumps(events[-1]["response"]["usage"])


def test_text_that_follows_a_whole_call_is_sent_at_once():
    order = BlockOrder()
    order.parts_of({"index": 0, "delta": call(0, name="a", arguments="{}")})
    assert order.parts_of({"index": 0, "delta": {"content": "Next"}})[-1]["delta"] == {"content": "Next"}
    assert order.parts_of({"index": 0, "delta": call(0)})[-1]["delta"] == {}
    with pytest.raises(ApiError):
        order.parts_of({"index": 0, "delta": call(0, arguments="late")})


def test_a_brace_inside_a_calls_arguments_does_not_end_it():
    order = BlockOrder()
    order.parts_of({"index": 0, "delta": call(0, name="a", arguments='{"x":{}')})
    assert order.parts_of({"index": 0, "delta": {"content": "\n"}})[-1]["delta"] == {}


def ignores_effort(body):
    return [message["content"] for message in body["messages"]]


def refuses_none(body):
    return None if body.get("reasoning_effort") == "none" else shows_effort(body)


def shows_effort(body):
    return [str(body.get("reasoning_effort")), *ignores_effort(body)]


@pytest.mark.parametrize("has_render_route", [True, False])
@pytest.mark.parametrize(
    ("template", "least"), [(ignores_effort, "low"), (refuses_none, "low"), (shows_effort, "none")]
)
async def test_disabled_thinking_gets_the_least_effort_of_the_engines_own_template(
    rig, has_render_route, template, least
):
    site = await rig.start()
    rig.set_all(template=template, has_render_route=has_render_route, parses_reasoning=True)
    body = greeting(MESSAGES, 3, thinking={"type": "disabled"})
    prompt = rig.engines[0].prompt_for(body | {"reasoning_effort": least})
    counted = await rig.sites[1].open(body, path=f"{MESSAGES}/count_tokens")
    assert counted.response.json() == {"input_tokens": len(prompt)}
    assert (await site.open(body, path=MESSAGES)).response.status_code == 200
    assert (rig.calls[-1]["prompt"], rig.calls[-1]["reasoning_effort"]) == (prompt, least)


def skips_later_system(body):
    return [each["content"] for at, each in enumerate(body["messages"]) if not at or each["role"] != "system"]


def refuses_later_system(body):
    return ignores_effort(body) if ignores_effort(body) == skips_later_system(body) else None


@pytest.mark.parametrize(
    ("template", "order"),
    [(ignores_effort, "A B C"), (skips_later_system, "B A C"), (refuses_later_system, "B A C")],
)
async def test_a_later_system_message_is_placed_as_the_engines_own_template_needs(rig, template, order):
    site = await rig.start()
    rig.set_all(template=template)
    turns = [
        {"role": role, "content": text} for role, text in zip(("user", "system", "user"), "ABC", strict=True)
    ]
    body = greeting(MESSAGES, 3, stream=True) | {"messages": turns}
    whole, earlier = read(await site.run(body, path=MESSAGES))
    assert rig.calls[-1]["prompt"] == prompt_for({"prompt": order})
    for event_id, reader in earlier.items():
        again, _ = read(await rig.sites[1].run(body, path=MESSAGES, last_event_id=event_id), reader)
        assert again.texts == whole.texts


XML_CALL = "<tool_call>\n<function=weather>\n"
XML_CITY, JSON_CITY = XML_CALL + "<parameter=city>", '<tool_call>{"name": "weather", "arguments": {"city": "'
CLOSED_OR_CUT = {
    "it omits an optional parameter": (XML_CALL + "</function>\n</tool_call>\nDone", "Done", "{}", True),
    "its closing marker is the stop": ("<tool_call>{}\n</tool_call>", "\n</tool_call>", "{}", True),
    "it is cut before a parameter": (XML_CALL + "<parameter=city>", "<parameter=city>", "{}", False),
    "it is cut in its last value": (XML_CALL + "<parameter=city>Os Done", "Done", '{"city":"Os"}', False),
    "only an earlier one is closed": (
        f"{XML_CALL}</function></tool_call>{XML_CALL}Done",
        "Done",
        "{}",
        False,
    ),
    "a value quotes a whole call": (
        f"{XML_CALL}<parameter=city>{XML_CALL}</function>Done",
        "Done",
        "{}",
        False,
    ),
    **{
        f"it is cut in a value that {name}": (f"{start}{value} Done", "Done", '{"city":"Os"}', False)
        for name, start, value in [
            ("has its closing marker", XML_CITY, "</function></tool_call>"),
            ("has a call", XML_CITY, f"{XML_CITY}Os</parameter></function>"),
            ("is JSON, with its closing marker", JSON_CITY, '\\"</tool_call>'),
            ("has another model's call", JSON_CITY, "<function=f></function>"),
            ("is an argument", "<tool_call>weather<arg_key>city</arg_key><arg_value>", "</tool_call>"),
        ]
    },
    "a closed value has a marker": (f"{XML_CITY}<function=</parameter></function>Done", "Done", "{}", True),
    "a closed string has a marker": (JSON_CITY + '<function="}}</tool_call>Done', "Done", "{}", True),
    "prose quotes a marker": (f'Use "<tool_call>": {XML_CALL}</function>Done', "Done", "{}", True),
    "its markers are unknown": ("[CALL]weather{} Done", "Done", "{}", False),
    "it is cut in its last value, and its markers are unknown": (
        "[CALL]weather city=Os Done",
        "Done",
        '{"city":"Os"}',
        False,
    ),
    "its tokens are hidden": ("!!!!", "Done", '{"city":"Os"}', False),
    "its JSON is cut, with no marker": ('{"parameters": {"city": "Os Done', "Done", '{"city":"Os"}', False),
    "its JSON is closed, with no marker": (
        '{"parameters": {"city": "Os"}} Done',
        "Done",
        '{"city":"Os"}',
        True,
    ),
    **{
        f"in plain JSON, it {name}": (f"{text} Done", "Done", arguments, is_run)
        for name, text, arguments, is_run in [
            ("has no arguments", '[{"name": "weather", "arguments": {}}]', "{}", True),
            ("has an escape", '{"arguments": {"city": "\\u00f8{"}}', '{"city":"\u00f8{"}', True),
            ("spells a number otherwise", '{"arguments": {"city": 1.50}}', '{"city":1.5}', True),
            ("has its name last", '{"arguments": {"city": 1}, "name": "weather"}', '{"city":1}', True),
            ("is in a fence", '```json\n[{"arguments": {"city": 1}}]\n```', '{"city":1}', True),
            ("has words after its fence", '```\n{"arguments": {"city": 1}}\n``` There.', '{"city":1}', True),
            ("has a number last", '{"arguments": {"city": 1}, "id": 1}', '{"city":1}', True),
            ("has its arguments in a string", r'{"arguments": "{\"city\": 1}"}', '{"city":1}', True),
            ("has no arguments in a string", r'{"arguments": "\n {}"}', "{}", True),
            (
                "has braces in that string",
                r'{"arguments": "{\"city\": {\"a\": \"{\"}}"}',
                '{"city":{"a":"{"}}',
                True,
            ),
            ("is cut in that string", r'{"arguments": "{\"city\": 1', '{"city":1}', False),
            ("is cut after an object in that string", r'{"arguments": "{\"city\": {}', "{}", False),
            ("is cut after a value that looks like them", '{"arguments": {"city": "{}"}', "{}", False),
            ("is cut in a number", '{"arguments": {"city": 1}, "id": 1', '{"city":1}', False),
            ("is cut in its name", '{"arguments": {"city": 1}, "name": "weather', '{"city":1}', False),
            ("is cut after an empty value", '{"arguments": {"city": {}', "{}", False),
            (
                "is cut before its arguments",
                '[{"name": "now", "arguments": {}}, {"name": "weather"',
                "{}",
                False,
            ),
            ("is cut after an object", '{"arguments": {"city": {"a": 1}', '{"city":{"a":1}}', False),
        ]
    },
    **{
        f"{opening} {story}": (opening + text + " Done", "Done", '{"city":"Oslo"}', is_run)
        for opening, call_text, closing in [
            ("<function_calls>", 'weather(city="Oslo{}")', "</function_calls>"),
            ("<|python_start|>", '[weather(city="Oslo{}")]', "<|python_end|>"),
            (
                "<\uff5ctool_call_begin\uff5c>",
                '<steptml:parameter name="city">Oslo{}</steptml:parameter>',
                "<\uff5ctool_call_end\uff5c>",
            ),
        ]
        for story, text, is_run in [
            ("is closed", call_text.format("") + closing, True),
            ("is cut after a value that has its marker", call_text.format(closing), False),
        ]
    },
    "its stop spans tokens": (XML_CALL + "</function>\U0001fae0", "\U0001fae0", "{}", True),
}


@both
@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize(("text", "stop", "arguments", "is_run"), CLOSED_OR_CUT.values(), ids=CLOSED_OR_CUT)
async def test_after_a_stop_sequence_a_call_is_run_if_the_model_closed_it(
    rig, monkeypatch, path, stream, text, stop, arguments, is_run
):
    def parsed_by_engine(body, tokens, start, end, *_):
        message = call(0, name="weather", arguments=arguments)
        ending = {"finish_reason": "tool_calls", "stop_reason": stop}
        return {"index": 0, "token_ids": tokens, "delta": message} | ending

    del rig.engines[1]
    site = await rig.start()
    monkeypatch.setattr(fake_vllm, "choice_for", parsed_by_engine)
    tokens = [*array("I", TOKENIZER.encoder.encode(text)), fake_vllm.SPARE_TOKENS]
    rig.set_all(reply_to=lambda *_: tokens, event_tokens=len(tokens))
    schema = {"type": "object", "properties": {"city": {}}}
    tool = {"input_schema": schema} if path == MESSAGES else {"type": "function", "parameters": schema}
    body = greeting(path, 99, stream=stream) | {"tools": [{"name": "weather"} | tool]}
    body |= {"stop_sequences" if path == MESSAGES else "stop": [stop]}
    said = await (await site.open(body, path=path)).response.aread()
    verdicts = (b'"stop_reason":"stop_sequence"', b'"stop_reason":"tool_use"')
    assert verdicts[is_run] in said if path == MESSAGES else (b'"incomplete"' not in said) == is_run
    assert b'"weather"' in said and b"engine_error" not in said


@pytest.mark.parametrize("is_resumable", [False, True])
def test_a_hidden_token_has_an_event_that_does_not_repeat_the_request(is_resumable):
    echo = b'{"instructions":"Be brief"}'
    options = ReplyOptions(
        "req-1", 0, "model", True, False, False, False, "", True, "", is_resumable, echo, ""
    )
    pattern = ResponsesEncoder(options, str).event(parsed({}), Usage(1, 0, 1)).pattern
    assert pattern.startswith(b"event: response.in_progress") and b"Be brief" not in pattern
