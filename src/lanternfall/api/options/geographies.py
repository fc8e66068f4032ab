"""Refuses a geography anywhere but in `inference_geo`, since to drop one would send content outside it.

Its name is known in any case and with any separator. What a model reads or writes is only data.
"""

import re
from collections.abc import Collection
from typing import Any

import msgspec

from lanternfall.api.errors import unsupported
from lanternfall.config.fleet import ANY_GEO

OTHER_NAMES = "data_residency", "allowed_model_region"  # In OpenAI's SDKs, and in LiteLLM.
MISPLACED = "a geography must be `inference_geo`, at the top of the body"
_NAMES = "inference_geo", *OTHER_NAMES
_NAME = re.compile("|".join(_NAMES).replace("_", "[-_. ]?"), re.IGNORECASE)
_ENDS = [name.rpartition("_")[2].encode() + quote for name in _NAMES for quote in (b'"', b"\\")]
_IN_JSON = re.compile(
    rb'(?:%b)\\*"\s*:(?!\s*(?:null|false|\[\]|\{\}))\s*(?:\\*"([^"\\]*))?' % _NAME.pattern.encode()
)
_DATA = frozenset(
    {"input", "arguments", "input_examples", "documents"}
    | {"parameters", "input_schema", "output_schema", "schema", "json", "structural_tag"}
)


def refuse_in_fields(fields: dict[str, Any], names: Collection[str], honoured: Any = None) -> None:
    """Searches fields that nothing reads, and so also the JSON in their strings."""
    harmless = b"", ANY_GEO.encode(), str(honoured or "").lower().encode()
    for name in sorted(names):
        found = _IN_JSON.finditer(msgspec.json.encode({name: fields[name]}).lower())
        if any(each[1] not in harmless for each in found):
            raise unsupported(name[:100], MISPLACED)


def refuse_nested(fields: dict[str, Any], body: bytes | bytearray, labels: Collection[str]) -> None:
    """Searches the keys of every object. Few bodies have such a word, so few are walked."""
    if not any(map(body.lower().__contains__, _ENDS)):
        return
    honoured = fields.get("inference_geo")
    refuse_in_fields(fields, fields.keys() & labels, honoured)
    for name in fields.keys() - {"documents"}:
        left = [fields[name]]
        while left:
            if isinstance(value := left.pop(), list):
                left += value
            elif isinstance(value, dict):
                for key, each in value.items():
                    if each and each not in (ANY_GEO, honoured) and _NAME.fullmatch(key):
                        raise unsupported(name[:100], MISPLACED)
                    left += [each] * (key not in _DATA)
