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
_ENDS = [name.rpartition("_")[2].encode() + quote for name in _NAMES for quote in (b'"', b"\\")]
_ANY_NAME = f"(?:{'|'.join(_NAMES)})".replace("_", "[-_. ]?")
_WITH_VALUE = _ANY_NAME + r'\\*"\s*:(?!\s*(?:null|false|\[\]|\{\}))\s*(?:\\*"([^"\\]*))?'
# Where a caller chooses the keys, one that only ends with a name, as `requires_data_residency` does, is its own.
_KEY = re.compile(rf"(?:^|\.)(?:x-)?{_ANY_NAME}\Z", re.IGNORECASE)
_IN_LABEL, _IN_FIELD = re.compile(f'[".](?:x-)?{_WITH_VALUE}'.encode()), re.compile(_WITH_VALUE.encode())
_DATA = frozenset(
    {"input", "arguments", "input_examples", "documents", "parsed", "parsed_arguments", "parsed_output"}
    | {"parameters", "input_schema", "output_schema", "schema", "json", "structural_tag"}
)


def refuse_in_fields(
    fields: dict[str, Any], names: Collection[str], honoured: str = "", pattern: re.Pattern[bytes] = _IN_FIELD
) -> None:
    """Searches fields that nothing reads, and so also the JSON in their strings."""
    harmless = b"", ANY_GEO.encode(), honoured.encode()
    for name in sorted(names):
        found = pattern.finditer(msgspec.json.encode({name: fields[name]}).lower())
        if any(each[1] not in harmless for each in found):
            raise unsupported(name[:100], MISPLACED)


def refuse_nested(fields: dict[str, Any], body: bytes | bytearray, labels: Collection[str]) -> None:
    """Searches the keys of every object. Few bodies have such a word, so few are walked."""
    if not any(map(body.lower().__contains__, _ENDS)):
        return
    honoured = str(fields.get("inference_geo") or "").lower()
    refuse_in_fields(fields, fields.keys() & labels, honoured, _IN_LABEL)
    for name in fields.keys() - {"documents"}:
        left = [fields[name]]
        while left:
            if isinstance(value := left.pop(), list):
                left += value
            elif isinstance(value, dict):
                for key, each in value.items():
                    if each and _KEY.search(key) and str(each).lower() not in (ANY_GEO, honoured):
                        raise unsupported(name[:100], MISPLACED)
                    left += [each] * (key not in _DATA)
