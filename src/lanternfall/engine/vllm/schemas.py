"""Refuses a JSON schema that an engine would take and not enforce.

By default vLLM's frontend accepts a schema if any grammar backend can enforce it. But its core has one backend,
which is that of its first grammar. Xgrammar passes over the keywords that it lacks, and guidance ends the reply at
once. No route names the backend, so a probe finds it out. That probe would itself be a first grammar, so it
follows the request's own, unless that would give the engine outlines, which passes over even `minimum`.

Guidance cannot compile what most tool parsers make of a forced call. So on an engine with a tool parser, such a
call goes before any client's grammar, and takes the backend that it needs.
"""

from collections.abc import Iterator
from typing import Any, NamedTuple

import msgspec

from lanternfall.engine.remote.errors import EngineError
from lanternfall.engine.remote.validation import Promised, member, parsed
from lanternfall.protocol.reply import EngineFailure
from lanternfall.protocol.sampling import Passthrough

# With these, a chat's grammar applies from its first token, and nothing else can end it there.
AT_ONCE: dict[str, Any] = {"include_reasoning": False, "stop": [], "stop_token_ids": []}
GREETING = {"messages": [{"role": "user", "content": "Hello."}]}
# Under xgrammar the probe may say any JSON. Under outlines it says each branch in turn, and runs out of tokens.
ONLY_ANSWER = "73519"
PROBE = {
    "structured_outputs": {"json": {"allOf": [*[{"type": "string"}] * 8, {"const": ONLY_ANSWER}]}},
    "stop": [ONLY_ANSWER],  # A parser may hide the text, but not the `stop_reason`.
    "max_tokens": len(ONLY_ANSWER) + 3,
}
_CLOCK = {"type": "function", "function": {"name": "clock", "parameters": {"type": "object"}}}
A_FORCED_CALL = msgspec.json.encode(GREETING | {"tools": [_CLOCK], "tool_choice": "required"})
_IGNORED = "not", "if", "dependentRequired", "dependentSchemas", "dependencies"
_DATA = frozenset({"const", "default", "enum", "examples", "example"})
_OF_NAMES = frozenset({"$defs", "definitions", "dependentSchemas", "patternProperties", "properties"})


class Gap(NamedTuple):
    """What xgrammar would pass over."""

    field: str
    keywords: str


class Schemas(NamedTuple):
    """What a request's schemas demand of its reply. A tool that is not strict is promised nothing."""

    gap: Gap | None
    forbids_silence: str  # The field by which an empty reply would be wrong, if there is one.
    would_take_outlines: bool
    own_grammar: str  # The field that has one, beside any that a parser makes of its tools.

    def uncompiled(self) -> EngineError:
        return _refusal(self.own_grammar, "cannot compile this grammar")

    def check(self, *, has_guidance: bool, was_silent: bool) -> None:
        if has_guidance and was_silent:
            raise _refusal(self.forbids_silence, "is guidance, which cannot enforce this schema")
        if self.gap and not has_guidance:
            raise _refusal(self.gap.field, f"is not guidance, so it cannot enforce {self.gap.keywords}")


def _refusal(field: str, problem: str) -> EngineError:
    message = f"The engine's grammar backend {problem}."
    return EngineError("it cannot enforce a schema", EngineFailure(400, "engine_rejected", message, field))


def schemas_of(passthrough: Passthrough) -> Schemas:
    """The fields may have any shape, since it is the engine that checks them."""
    fields = msgspec.json.decode(passthrough.fields)
    form, outputs, choice = map(fields.get, ("response_format", "structured_outputs", "tool_choice"))
    schema, tag = (parsed(member(outputs, name)) for name in ("json", "structural_tag"))
    strict_tools = list(Promised.of(passthrough).strict_tools.values())
    held = {"response_format": form, "structured_outputs": [schema, tag], "tools": strict_tools}
    gaps = [Gap(name, _lacked_in(each)) for name, value in held.items() for each in _objects_in(value)]
    # No reply is validated against a tag, since nothing says which part of it a schema governs.
    tags = {"response_format": member(form, "type") == "structural_tag" and form, "structured_outputs": tag}
    for name, value in tags.items():
        gaps += [Gap(name, f"`{key}`") for each in _objects_in(value) for key in _IGNORED if key in each]
    binding = {
        "tools": member(choice, "function", "name") or choice == "required",
        "response_format": member(form, "type") == "json_schema",
        "structured_outputs": schema is not None,
    }
    plain = list(_objects_in([member(form, "json_schema"), schema]))
    return Schemas(
        next((gap for gap in gaps if gap.keywords), None),
        next(filter(binding.get, binding), ""),
        any("patternProperties" in each for each in plain) and any(map(_lacked_in, plain)),
        "structured_outputs" if outputs else "response_format" * bool(form),
    )


def _objects_in(value: Any) -> Iterator[dict[str, Any]]:
    """Leaves out the values that a schema only quotes."""
    left = [("", value)]
    while left:
        key, each = left.pop()
        if isinstance(each, list):
            left += [("", item) for item in each]
        elif isinstance(each, dict) and key in _OF_NAMES:
            left += [("", item) for item in each.values()]
        elif isinstance(each, dict):
            yield each
            left += [(name, item) for name, item in each.items() if name not in _DATA]


def _lacked_in(schema: dict[str, Any]) -> str:
    """Its first keywords that xgrammar lacks, if it has any. `tests/real` compares these with vLLM's list."""
    kinds = kind if isinstance(kind := schema.get("type"), list) else [kind]
    if isinstance(branches := schema.get("allOf"), list) and len(branches) > 1:
        return "`allOf` with several branches"
    if (step := schema.get("multipleOf")) and not (
        step == 1 and "integer" in kinds and "number" not in kinds
    ):
        return "`multipleOf`"
    if "array" in kinds and (schema.get("uniqueItems") or "contains" in schema):
        return "`uniqueItems` or `contains`"
    has_form = isinstance(schema.get("pattern", schema.get("format")), str)
    if has_form and (schema.get("minLength") or "maxLength" in schema):
        return "`minLength` or `maxLength` beside `pattern` or `format`"
    if "object" in kinds:
        patterns = schema.get("patternProperties")
        rules = ("properties" in schema) + (len(patterns) if isinstance(patterns, dict) else 0)
        if rules > 1:
            return "`patternProperties` beside `properties`, or with several patterns"
        if "propertyNames" in schema and (rules or schema.get("unevaluatedProperties", True) is not True):
            return "`propertyNames` beside other rules for properties"
    return ""
