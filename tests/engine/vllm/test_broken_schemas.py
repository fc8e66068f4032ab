"""A reply that breaks its schema never completes, whichever keywords its engine passed over."""

import json

import pytest

from lanternfall.engine.remote.errors import EngineError
from lanternfall.engine.remote.validation import Validation
from lanternfall.protocol.reply import Delta
from lanternfall.protocol.sampling import Passthrough
from lanternfall_lab.emulation.fake_vllm import ending_after
from tests.api.rig import completion
from tests.engine.vllm.test_real_engine_paths import rig as rig
from tests.engine.vllm.test_unenforced_schemas import formatted, tool

NOT_TEN = {"not": {"const": 10}}


@pytest.mark.parametrize("stream", [True, False])
async def test_only_the_reply_that_breaks_its_schema_ends_with_an_error(rig, stream):
    async def ending_of(body, says, path):
        rig.set_all(defaults={"says": says})
        heard = await site.open(body | {"stream": stream}, path=path)
        if stream:
            await heard.until()
        answers = (
            [each for each in heard.events if isinstance(each, dict)] if stream else [heard.response.json()]
        )
        endings = [each["finish_reason"] for answer in answers for each in answer.get("choices", ())]
        return [*filter(None, endings), *[each["error"]["code"] for each in answers if "error" in each]]

    site = await rig.start()
    text = completion(20, prompt=ending_after(9), ignore_eos=False, **formatted(NOT_TEN))
    call = {"messages": [{"role": "user", "content": "Go"}], "max_tokens": 9}
    call |= {"tools": [tool(NOT_TEN, "weather", strict=True)]}
    for body, path, ending in (text, "/v1/completions", "stop"), (call, "/v1/chat/completions", "tool_calls"):
        assert await ending_of(body, "11", path) == [ending]
        assert await ending_of(body, "10", path) == ["schema_broken"]


@pytest.fixture(scope="module")
def validation():
    yield (validation := Validation())
    validation.close()


def said(text, **more):
    return {"index": 0, "delta": {"content": text}, "finish_reason": "stop"} | more


def called(name, text):
    return said(None, delta={"tool_calls": [{"index": 0, "function": {"name": name, "arguments": text}}]})


def tree(keyword):
    """A recursive union, whose tag comes after its children."""
    kinds = [{"properties": {"child": {"$ref": "#"}, "kind": {"const": kind}}} for kind in range(10)]
    return formatted({"$schema": "http://json-schema.org/draft-07/schema#", keyword: kinds})


def nested(kind):
    return said('{"child": ' * 100 + f'{{"kind": {kind}}}' + ', "kind": 9}' * 100)


TEN, REGEX = formatted(NOT_TEN), {"structured_outputs": {"regex": "a+"}}
TOOLS = {"tools": [tool(NOT_TEN, "a", strict=True), tool(NOT_TEN, "b")]}
CASES = {
    "a place is named": (formatted({"items": NOT_TEN}), [said("[1, 10.0]")], "breaks `not` at $[1]"),
    "a schema in a string": ({"structured_outputs": {"json": json.dumps(NOT_TEN)}}, [said("10")], "`not`"),
    "a keyword of old drafts": (
        formatted({"dependencies": {"a": ["b"]}}),
        [said('{"a": 1}')],
        "`dependencies`",
    ),
    "a class of letters": (formatted({"pattern": r"^\p{Lu}$"}), [said('"é"')], "`pattern`"),
    "a letter that is no word's in ASCII": (formatted({"pattern": r"^\W$"}), [said('"é"')], None),
    "decimal steps": (formatted({"multipleOf": 0.01}), [said("0.07")], None),
    **{f"a deep tree of {keyword}": (tree(keyword), [nested(9)], None) for keyword in ("anyOf", "oneOf")},
    "a bad leaf of it": (tree("anyOf"), [nested(10)], "`anyOf`"),
    "two branches that fit": (formatted({"oneOf": [{}, NOT_TEN]}), [said("1")], "`oneOf`"),
    "no JSON": (TEN, [said("Ten.")], "is not JSON"),
    "only reasoning": (TEN, [said(None)], "is not JSON"),
    "the text of an EOS": (TEN, [said("\n11</s>")], None),
    "a second choice": (TEN, [said("11"), said("10", index=1)], "`not`"),
    "cut by its limit": (TEN, [said("[", finish_reason="length")], None),
    "cut by a stop": (TEN, [said("[", stop_reason="1")], None),
    "cut by a stop token": (TEN | {"stop_token_ids": [7]}, [said("[", stop_reason=7)], None),
    "ended by the model's second EOS": (TEN, [said("10", stop_reason=7)], "`not`"),
    "a call in place of an answer": (TEN | TOOLS, [called("a", "11")], None),
    "a tool that is not strict": (TOOLS, [called("b", "10")], None),
    "silence under a regex": (REGEX, [said("")], "`pattern`"),
    "a regex that was kept to": (REGEX, [said("aa")], None),
    "a schema that is not valid": (formatted({"type": "whole"}), [said("1")], None),
    "a pattern that never ends": (
        formatted({"patternProperties": {"^(a+)+$": {}}}),
        [said(json.dumps({"a" * 99 + "b": 1}))],
        "takes too long",
    ),
    "a schema that is its own part": (formatted({"$ref": "#"}), [said("1")], "takes too long"),
}


@pytest.mark.parametrize(("fields", "choices", "fault"), CASES.values(), ids=CASES)
async def test_a_reply_is_judged_by_what_it_was_promised(validation, fields, choices, fault):
    passthrough = Passthrough(True, json.dumps(fields).encode(), 1, 1)
    try:
        await validation.check("", passthrough, [Delta(b"", json.dumps(each).encode()) for each in choices])
    except EngineError as error:
        assert fault and fault in error.failure.message
    else:
        assert not fault


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="Nothing finds the JSON inside a tag.")
async def test_a_reply_that_breaks_the_schema_of_a_structural_tag_does_not_complete(validation):
    structure = {"begin": "<a>", "schema": {"oneOf": [{}, {"type": "integer"}]}, "end": "</a>"}
    tag = {"type": "structural_tag", "structures": [structure], "triggers": ["<a>"]}
    passthrough = Passthrough(True, json.dumps({"response_format": tag}).encode(), 1, 1)
    with pytest.raises(EngineError):
        await validation.check("", passthrough, [Delta(b"", json.dumps(said("<a>1</a>")).encode())])
