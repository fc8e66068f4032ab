"""A schema is enforced or refused, whichever backend an engine's first grammar gave it."""

import json

import msgspec
import pytest

from lanternfall.engine.vllm.schemas import schemas_of
from lanternfall.protocol.sampling import Passthrough
from tests.api.rig import completion
from tests.engine.vllm.test_real_engine_paths import rig as rig

PLAIN = {"type": "string"}
FOR_GUIDANCE = {"allOf": [PLAIN, {"enum": ["yes", "no"]}]}
FOR_OUTLINES = FOR_GUIDANCE | {"patternProperties": {"a": PLAIN}}
FOR_XGRAMMAR = {"oneOf": [PLAIN, {"enum": ["yes", "no"]}]}


def formatted(schema):
    return {"response_format": {"type": "json_schema", "json_schema": {"name": "a", "schema": schema}}}


def tool(schema, name="a", **more):
    return {"type": "function", "function": {"name": name, "parameters": schema, **more}}


@pytest.mark.parametrize("takes_chat_tokens", [True, False])
@pytest.mark.parametrize(
    ("schemas", "complaint"),
    [
        ([PLAIN, FOR_XGRAMMAR, FOR_GUIDANCE], "so it cannot enforce `allOf`"),
        ([FOR_GUIDANCE, PLAIN, FOR_GUIDANCE, FOR_XGRAMMAR], "guidance, which cannot enforce"),
        ([FOR_OUTLINES, FOR_XGRAMMAR], "guidance, which cannot enforce"),
    ],
)
async def test_only_a_schema_that_the_engines_backend_lacks_is_refused(
    rig, schemas, complaint, takes_chat_tokens
):
    del rig.engines[1]
    rig.set_all(takes_chat_tokens=takes_chat_tokens, parses_tools=False)
    site, heard = await rig.start(), []
    for schema in schemas:
        body = {"messages": [{"role": "user", "content": "Go"}], "max_tokens": 3} | formatted(schema)
        heard.append(await site.open(body, path="/v1/chat/completions"))
    *served, refused = [each.response.json() for each in heard]
    assert all(each["choices"] for each in served)
    assert (refused["error"]["code"], refused["error"]["param"]) == ("engine_rejected", "response_format")
    assert complaint in refused["error"]["message"]
    assert sum(call["max_tokens"] == 3 for call in rig.calls) == len(served)


async def test_no_clients_schema_gives_an_engine_with_a_tool_parser_a_backend_that_its_calls_fail_on(rig):
    del rig.engines[1]
    body = {"messages": [{"role": "user", "content": "Go"}], "max_tokens": 3} | formatted(FOR_GUIDANCE)
    answer = (await (await rig.start()).open(body, path="/v1/chat/completions")).response.json()
    assert (answer["error"]["code"], rig.engines[0].backend) == ("engine_rejected", "xgrammar")


async def test_a_regex_that_the_engines_backend_cannot_compile_is_refused(rig):
    rig.set_all(backend="xgrammar")
    heard = await (await rig.start()).open(completion(structured_outputs={"regex": "(?i)yes"}, stream=False))
    error = heard.response.json()["error"]
    assert (heard.response.status_code, error["param"]) == (400, "structured_outputs")
    assert "cannot compile" in error["message"]


NAMED = {"tool_choice": {"type": "function", "function": {"name": "b"}}}
CASES = {
    "in a string": ({"structured_outputs": {"json": json.dumps(FOR_GUIDANCE)}}, "structured_outputs"),
    "in a tag": (
        {"structured_outputs": {"structural_tag": json.dumps({"format": FOR_GUIDANCE})}},
        "structured_outputs",
    ),
    "in a tag, whose reply nobody validates": (
        {"response_format": {"type": "structural_tag", "format": {"json_schema": {"not": PLAIN}}}},
        "response_format",
    ),
    "in a strict tool": (
        {"tools": [tool(PLAIN), tool({"$defs": {"a": FOR_GUIDANCE}}, strict=True)]},
        "tools",
    ),
    "in a tool that is not strict": ({"tools": [tool(FOR_GUIDANCE)]}, None),
    "in a tool that is off": ({"tools": [tool(FOR_GUIDANCE, strict=True)], "tool_choice": "none"}, None),
    "in another tool than the named one": ({"tools": [tool(FOR_GUIDANCE, strict=True)]} | NAMED, None),
    "as names of properties": (
        formatted(
            {"properties": dict.fromkeys(("allOf", "multipleOf", "pattern", "maxLength", "type"), PLAIN)}
        ),
        None,
    ),
    "that ask for nothing": (formatted({"type": "array", "uniqueItems": False, "allOf": [PLAIN]}), None),
    "in an example": (formatted({"examples": [FOR_GUIDANCE], "type": "integer", "multipleOf": 1}), None),
    "in a property that is named like one": (
        formatted({"properties": {"examples": FOR_GUIDANCE}}),
        "response_format",
    ),
    "in no known shape": (
        {"tools": [1, {"function": []}], "tool_choice": [], "response_format": "json"},
        None,
    ),
}


@pytest.mark.parametrize(("fields", "field"), CASES.values(), ids=CASES)
def test_keywords_count_wherever_a_reply_is_promised_to_keep_to_them(fields, field):
    gap = schemas_of(Passthrough(True, msgspec.json.encode(fields), 1, 1)).gap
    assert (gap and gap.field) == field
