"""Finds the references in a request's schemas and grammars that an engine might follow to a file or a URL."""

import re
from collections.abc import Iterator
from typing import Any, NamedTuple
from urllib.parse import unquote

_ELSEWHERE = re.compile(r"[^#]*[:/\\]")
_IMPORT = re.compile(r"%import\s*(?!\s|common\b)")  # In a Lark grammar.
_REFERENCES = ("$ref", "$dynamicRef", "$recursiveRef")
_ROOTS = {("function", "parameters"), ("json_schema", "schema"), ("json",)}  # The keys that lead to a schema.
_DATA = frozenset({"const", "default", "enum", "examples"})
_OF_NAMES = ("$defs", "definitions", "dependencies", "dependentSchemas", "patternProperties", "properties")


class _Place(NamedTuple):
    key: str = ""  # The nearest.
    path: tuple[str, ...] = ()  # The first few keys, or those up to its schema's root.
    own_id: str = ""
    holds_names: bool = False  # Its keys are no keywords.
    is_data: bool = False


def refers_elsewhere(field: Any) -> bool:
    texts = list(_texts(field))
    references = [(place, text) for place, text in texts if place.key in _REFERENCES]
    # A pointer into an example would make a schema of it.
    is_data_read = any(not _DATA.isdisjoint(unquote(text).split("/")) for _, text in references)
    return any(place.key == "grammar" and _IMPORT.search(text) for place, text in texts) or any(
        _ELSEWHERE.match(text) and text.partition("#")[0] != place.own_id
        for place, text in references
        if is_data_read or not place.is_data
    )


def holds_a_slash(field: Any) -> bool:
    return any("/" in each or "\\" in each for place, text in _texts(field) for each in (place.key, text))


def _texts(field: Any) -> Iterator[tuple[_Place, str]]:
    """Each string at any depth."""
    left = [(_Place(), field)]
    while left:
        place, value = left.pop()
        if isinstance(value, dict):
            left += [
                (_below(place, key, each), each)
                for key, each in value.items()
                if isinstance(each, dict | list | str)
            ]
        elif isinstance(value, list):
            left += [(place, each) for each in value]
        elif isinstance(value, str):
            yield place, value


def _below(place: _Place, key: str, value: Any) -> _Place:
    if place.path not in _ROOTS:
        path = (*place.path, key)[:3]
        return _Place(key, path, _id_of(value) if path in _ROOTS else "")
    is_keyword = not place.holds_names
    is_data = place.is_data or (is_keyword and key in _DATA)
    return _Place(key, place.path, place.own_id, is_keyword and key in _OF_NAMES, is_data)


def _id_of(schema: Any) -> str:
    """Early drafts know no `$id`, or ignore one that stands beside a `$ref`."""
    if (
        not isinstance(schema, dict)
        or "$ref" in schema
        or re.search("draft-0[0-5]", str(schema.get("$schema")))
    ):
        return ""
    return str(schema.get("$id", "")).removesuffix("#")
