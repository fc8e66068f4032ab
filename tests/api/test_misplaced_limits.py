"""A limit on where content goes, or on how long it is kept, is refused wherever it cannot be honoured."""

import json

import pytest

from lanternfall.api.errors import ApiError
from lanternfall.api.options.body import read_fields
from tests.api.rig import FLEET

pytestmark = pytest.mark.virtual_time

CHAT, MESSAGES, RESPONSES = "/v1/chat/completions", "/v1/messages", "/v1/responses"
HI = [{"role": "user", "content": "Hi"}]
BODIES = {
    "/v1/completions": {"prompt": "Hi", "max_tokens": 1},
    CHAT: {"messages": HI, "max_tokens": 1},
    MESSAGES: {"messages": HI, "max_tokens": 1},
    RESPONSES: {"input": HI, "max_output_tokens": 1},
}


async def refused_field(site, path, fields):
    response = (await site.open({"model": FLEET.model} | BODIES[path] | fields, path=path)).response
    await response.aread()
    assert (response.status_code, site.core.last is None) in ((200, False), (400, True))
    return response.json()["error"]["param"] if response.is_error else None


GEOGRAPHIES = {
    "model_kwargs": lambda geo: {"inference_geo": geo},
    "ExtraBody": lambda geo: {"InferenceGeo": geo},
    "options": lambda geo: [{"provider": {"data-residency": geo}}],
    "kwargs": lambda geo: json.dumps({"allowed_model_region": geo}),
    "extra_body.inference_geo": lambda geo: geo,
    "passed_on": lambda geo: {"inference_geo": geo},
}


@pytest.mark.parametrize("path", BODIES)
async def test_a_geography_under_any_unknown_key_is_refused_unless_it_asks_for_nothing(site, path):
    for key, holding in GEOGRAPHIES.items():
        assert await refused_field(site, path, {key: holding("asia")}) == key
    for key, holding in GEOGRAPHIES.items():
        for value in map(holding, (None, False, "", [], {}, "global")):
            assert await refused_field(site, path, {key: value}) is None
    assert await refused_field(site, path, {"note": "inference_geo: asia"}) is None


def saying(*blocks, role="user"):
    return [{"role": role, "content": list(blocks)}]


def nested_places(geo):
    key, text = {"inference_geo": geo}, {"type": "text", "text": '{"inference_geo": "asia"}'}
    return [
        *[(path, "metadata", key) for path in BODIES],
        (MESSAGES, "metadata", {"user_id": json.dumps({"dataResidency": geo})}),
        (CHAT, "stream_options", key),
        *[(path, "messages", [HI[0] | key]) for path in (CHAT, MESSAGES)],
        (CHAT, "messages", [HI[0] | {"additional_kwargs": {"Inference-Geo": geo}}]),
        (CHAT, "messages", [HI[0] | {"x-inference-geo": geo.upper()}]),
        (MESSAGES, "messages", saying(text | key)),
        (RESPONSES, "input", [HI[0] | key]),
    ]


async def test_so_is_one_in_a_label_or_a_message(site):
    for path, name, value in nested_places("asia"):
        assert await refused_field(site, path, {name: value}) == name
    for path, name, value in nested_places("global"):
        assert await refused_field(site, path, {name: value}) is None


def test_one_that_only_repeats_the_bodys_own_is_not():
    for _, name, value in nested_places("asia"):
        assert read_fields(json.dumps({"inference_geo": "asia", name: value}).encode())
        with pytest.raises(ApiError):
            read_fields(json.dumps({"inference_geo": "eu", name: value}).encode())


def test_nor_is_a_callers_own_key_or_an_sdks_parsed_copy_of_a_reply():
    copies = {key: {"data_residency": "asia"} for key in ("parsed", "parsed_arguments", "parsed_output")}
    body = {"metadata": {"requires_data_residency": "no"}, "messages": [HI[0] | copies]}
    assert read_fields(json.dumps(body).encode()) == body


def places_for(control):
    text = {"type": "text", "text": '"ttl"'} | control
    result = {"type": "tool_result", "tool_use_id": "a", "content": [text]}
    return [
        *[(path, control, "") for path in BODIES],
        *[(path, {"messages": saying(text)}, "messages[0].content[0].") for path in (CHAT, MESSAGES)],
        (MESSAGES, {"system": [text]}, "system[0]."),
        (MESSAGES, {"tools": [{"name": "a", "input_schema": {}} | control]}, "tools[0]."),
        (MESSAGES, {"messages": saying(result)}, "messages[0].content[0].content[0]."),
        (RESPONSES, {"input": saying(text | {"type": "input_text"})}, "input[0].content[0]."),
    ]


async def test_a_ttl_that_no_cache_keeps_to_is_refused_and_a_plain_mark_is_not(site):
    for path, fields, place in places_for({"cache_control": {"type": "ephemeral", "ttl": "1h"}}):
        assert await refused_field(site, path, fields) == f"{place}cache_control.ttl"
    defaults = ({"cache_control": {"type": "ephemeral", "ttl": ttl}} for ttl in (None, "5m"))
    for path, fields, _ in (place for control in defaults for place in places_for(control)):
        assert await refused_field(site, path, fields) is None


async def test_a_tools_input_is_only_data(site):
    data = {"cache_control": {"ttl": 60}, "inference_geo": "asia"}
    call = {"type": "tool_use", "id": "a", "name": "configure", "input": data}
    tools = [{"name": "configure", "input_schema": {"properties": {"inference_geo": {"type": "string"}}}}]
    fields = {"messages": HI + saying(call, role="assistant"), "tools": tools}
    assert await refused_field(site, MESSAGES, fields) is None
