"""Finds the references in a request's schemas and grammars that an engine might follow to a file or a URL.

A reference is resolved as JSON Schema says: against the nearest `$id` around it. It stays inside if it then names
the schema itself, one that is bundled in it, or a meta-schema, which libraries have built in. An id counts only
where a library would look for one, whereas a reference counts wherever it is not plainly data.
"""

import re
from collections.abc import Iterator
from typing import Any, NamedTuple
from urllib.parse import unquote, urljoin

_ELSEWHERE = re.compile(r"[:/\\]")
_META_SCHEMA = re.compile(
    r"http://json-schema\.org/draft-0[467]/schema|https://json-schema\.org/draft/20(19-09|20-12)/schema"
)
_IMPORT = re.compile(r"%import\s*(?!\s|common\b)")  # In a Lark grammar.
_REFERENCES = ("$ref", "$dynamicRef", "$recursiveRef")
_ROOTS = {("function", "parameters"), ("json_schema", "schema"), ("json",)}  # The keys that lead to a schema.
_ROOTS_IN_TAGS = ("json_schema", "schema")  # A structural tag has its schemas at any depth.
_MAX_URI_CHARACTERS = 2048  # Each nested id may add to its base.
_DATA = frozenset({"const", "default", "enum", "examples", "example"})
_OF_NAMES = ("$defs", "definitions", "dependencies", "dependentSchemas", "patternProperties", "properties")
_OF_SCHEMAS = frozenset(
    {
        *_OF_NAMES,
        *("allOf", "anyOf", "oneOf", "not", "if", "then", "else", "contentSchema"),
        *("items", "prefixItems", "additionalItems", "unevaluatedItems", "contains"),
        *("additionalProperties", "unevaluatedProperties", "propertyNames"),
    }
)


class _Document(NamedTuple):
    """One schema, with those that are bundled in it."""

    id_key: str
    draft: str  # Its `$schema`.
    ids: set[str]


class _Place(NamedTuple):
    key: str = ""  # The nearest.
    path: tuple[str, ...] = ()  # The first few keys.
    document: _Document | None = None
    base: str = ""
    is_schema: bool = False  # Only keywords that hold schemas lead here.
    holds_names: bool = False  # Its keys are no keywords.
    is_data: bool = False


def refers_elsewhere(field: Any) -> bool:
    try:
        texts = list(_texts(field))
        references = [(place, text) for place, text in texts if place.key in _REFERENCES]
        # A pointer into an example would make a schema of it.
        is_data_read = any(not _DATA.isdisjoint(unquote(text).split("/")) for _, text in references)
        return any(place.key == "grammar" and _IMPORT.search(text) for place, text in texts) or any(
            _leads_out(place, text) for place, text in references if is_data_read or not place.is_data
        )
    except ValueError:  # An id or a reference is no URI.
        return True


def holds_a_slash(field: Any) -> bool:
    texts = _texts(field, finds_schemas=False)
    return any("/" in each or "\\" in each for place, text in texts for each in (place.key, text))


def _leads_out(place: _Place, reference: str) -> bool:
    if not (target := reference.partition("#")[0]):
        return False
    target = _resolved(place.base, target)
    is_bundled = place.document is not None and target in place.document.ids
    return bool(_ELSEWHERE.search(target)) and not (is_bundled or _META_SCHEMA.fullmatch(target))


def _resolved(base: str, reference: str) -> str:
    if len(uri := urljoin(base, reference)) > _MAX_URI_CHARACTERS:
        raise ValueError("a URI is too long")
    return uri


def _texts(field: Any, *, finds_schemas: bool = True) -> Iterator[tuple[_Place, str]]:
    """Each string at any depth."""
    left = [(_Place(), field)]
    while left:
        place, value = left.pop()
        if isinstance(value, dict):
            place = _within(place, value) if finds_schemas else place
            left += [
                (_below(place, key), each)
                for key, each in value.items()
                if isinstance(each, dict | list | str)
            ]
        elif isinstance(value, list):
            left += [(place, each) for each in value]
        elif isinstance(value, str):
            yield place, value


def _within(place: _Place, value: dict[str, Any]) -> _Place:
    """Begins a document at a schema's root, and notes a schema's id, which is the base of all that is in it."""
    document = place.document
    if document is None:
        is_in_tag = place.path[:1] in (("structural_tag",), ("structures",), ("format",))
        if not (place.path in _ROOTS or (is_in_tag and place.key in _ROOTS_IN_TAGS)):
            return place
        draft = str(value.get("$schema", ""))
        document = _Document("id" if re.search("draft-0[0-5]", draft) else "$id", draft, set())
        place = place._replace(document=document, is_schema=True)
    own_id = value.get(document.id_key)
    if not (place.is_schema and isinstance(own_id, str)) or place.holds_names:
        return place
    base = _resolved(place.base, own_id.partition("#")[0])
    # Early drafts ignore an id beside a `$ref`, though some libraries take it for the base even so. With no
    # `$schema` they assume a late draft, but an id is not trusted to vouch for the very reference beside it.
    is_trusted = "/draft/20" in document.draft or (
        not document.draft and str(value.get("$ref")).startswith("#")
    )
    if "$ref" in value and not is_trusted:
        return place._replace(base=base, is_schema=False)
    document.ids.add(base)
    return place._replace(base=base)


def _below(place: _Place, key: str) -> _Place:
    if place.document is None:
        return _Place(key, (*place.path, key)[:3])
    is_keyword = not place.holds_names
    return _Place(
        key,
        place.path,
        place.document,
        place.base,
        is_schema=place.is_schema and (key in _OF_SCHEMAS or not is_keyword),
        holds_names=is_keyword and key in _OF_NAMES,
        is_data=place.is_data or (is_keyword and key in _DATA),
    )
