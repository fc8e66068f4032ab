"""A schema is enforced or refused, whichever backend an engine's first grammar gave it."""

import json
import subprocess

import httpx2
import jsonschema
import msgspec
import pytest
from msgspec.structs import replace

from lanternfall.engine.vllm.schemas import schemas_of
from lanternfall.protocol.sampling import Passthrough
from lanternfall_lab.studies.peers.processes import program
from tests.engine.vllm.rig import await_engines, wrapping
from tests.engine.vllm.test_unenforced_schemas import FOR_GUIDANCE, formatted, tool
from tests.real.cut_replies import FLAGS, with_qwens_template
from tests.real.servers import CPU_ENGINE, vllm_servers
from tests.real.test_vllm_relay import request

pytestmark = pytest.mark.timeout(900)

PLAIN = {"enum": ["yes", "no"]}
SHORT_WORD = {"type": "string", "pattern": "^[a-z]+$", "maxLength": 5}
NOT_FOR_GUIDANCE = {"oneOf": [{"enum": ["a", "b"]}, {"enum": ["c"]}], "not": {"const": "d"}}
OBJECT, TEXT = {"type": "object"}, {"type": "string"}
FROM_FIVE = {"type": "integer", "minimum": 5, "maximum": 7}  # Outlines would say any integer.
# Its reply is no object, in which a random model would write spaces until its limit.
FOR_OUTLINES = PLAIN | {
    "$defs": {"a": OBJECT | {"properties": {"b": PLAIN}, "patternProperties": {"^a$": PLAIN}}}
}
ONE = {"const": 1}
IGNORED_BY_XGRAMMAR = [
    *(ONE | more for more in ({"not": ONE}, {"if": ONE, "then": False}, {"minimum": 2}, TEXT)),
    {"oneOf": [ONE, ONE]},
    {"$defs": {"a": ONE}, "$ref": "#/$defs/a", "minimum": 2},
]
SCHEMAS = [
    *(PLAIN, SHORT_WORD, FOR_GUIDANCE, NOT_FOR_GUIDANCE, {"allOf": [TEXT]}, TEXT | {"maxLength": 5}),
    *(TEXT | {"format": "date"} | more for more in ({}, {"minLength": 12})),
    {"type": ["number", "null"], "multipleOf": 0.5},
    *({"type": "array"} | more for more in ({"minItems": 1}, {"uniqueItems": True}, {"contains": TEXT})),
    *(OBJECT | {"patternProperties": dict.fromkeys(keys, TEXT)} for keys in ("a", "ab")),
    OBJECT | {"patternProperties": {"a": TEXT}, "properties": {"b": TEXT}},
    *(
        OBJECT | {"propertyNames": TEXT} | more
        for more in (
            {},
            {"properties": {}},
            {"patternProperties": {"a": TEXT}},
            {"unevaluatedProperties": False},
        )
    ),
    OBJECT | {"propertyNames": SHORT_WORD},
    OBJECT | {"properties": {"a": {"anyOf": [PLAIN, SHORT_WORD]}}},
]
JUDGE_THEM = """
import json, sys
from vllm.v1.structured_output.backend_xgrammar import has_xgrammar_unsupported_json_features
print(json.dumps(list(map(has_xgrammar_unsupported_json_features, json.load(sys.stdin)))))
"""


def test_a_pod_and_vllm_agree_on_what_xgrammar_lacks(tools):
    printed = subprocess.check_output(
        [program(tools, "vllm"), "-c", JUDGE_THEM], input=json.dumps(SCHEMAS).encode()
    )
    ours = [schemas_of(Passthrough(True, msgspec.json.encode(formatted(each)), 1, 1)).gap for each in SCHEMAS]
    assert list(map(bool, ours)) == json.loads(printed.splitlines()[-1])


@pytest.mark.parametrize(
    ("parsers", "served", "refused"),
    [
        ([], [PLAIN, NOT_FOR_GUIDANCE], [FOR_GUIDANCE, SHORT_WORD]),
        (FLAGS[:4], [], [FOR_GUIDANCE, SHORT_WORD]),
        (["--reasoning-parser=qwen3"], [FOR_GUIDANCE, SHORT_WORD, PLAIN], [NOT_FOR_GUIDANCE]),
        ([], [FOR_OUTLINES, FROM_FIVE, FOR_GUIDANCE, SHORT_WORD, PLAIN], [NOT_FOR_GUIDANCE]),
    ],
    ids=["xgrammar", "xgrammar for tools", "guidance", "guidance for outlines"],
)
def test_each_reply_keeps_to_its_schema_or_is_refused(
    tools, model, tmp_path, start_cluster, parsers, served, refused
):
    def answer_to(fields):
        body = {"messages": [{"role": "user", "content": "Go"}], "max_tokens": 60, "seed": 1} | fields
        body |= {"chat_template_kwargs": {"enable_thinking": False}, "logit_bias": {"1": 100}}  # That is EOS.
        return httpx2.request(**request(cluster, body) | {"json": body}).json()

    folder = with_qwens_template(tools, model, tmp_path / "model")
    with vllm_servers(tools, folder, tmp_path / "log", parsers) as urls:
        fleet = replace(wrapping(list(urls), CPU_ENGINE), tokenizer=str(folder / "tokenizer.json"))
        await_engines(cluster := start_cluster(fleet))
        for schema in served:
            answer = answer_to(formatted(schema))
            assert "error" not in answer, answer
            (choice,) = answer["choices"]
            jsonschema.validate(json.loads(choice["message"]["content"]), schema)
        if parsers != ["--reasoning-parser=qwen3"] and FOR_OUTLINES not in served:  # It has xgrammar.
            for schema in IGNORED_BY_XGRAMMAR:
                assert answer_to(formatted(schema))["error"]["code"] == "schema_broken", schema
            answer = answer_to({"structured_outputs": {"regex": "(?i)yes"}})
            assert "cannot compile" in answer["error"]["message"]
        for schema in refused:
            assert "cannot enforce" in answer_to(formatted(schema))["error"]["message"]
        if parsers == FLAGS[:4]:
            forced = {
                "tools": [tool(OBJECT | {"properties": {"a": PLAIN}}, strict=True)],
                "tool_choice": "required",
            }
            assert "error" not in answer_to(forced)
            strict = tool(OBJECT | {"properties": {"word": SHORT_WORD}}, strict=True)
            assert answer_to({"tools": [strict], "tool_choice": "required"})["error"]["param"] == "tools"
