"""Reads the files that an operator writes: fleets, and the settings of providers."""

import json
import re
from collections import Counter
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from msgspec import inspect

from lanternfall.config.errors import InputError

T = TypeVar("T")


def read_settings_file(path: Path, kind: type[T], source: str) -> T:
    """Decodes a `.json` file as JSON, and any other as TOML. An error's message begins with `source`."""
    is_json = path.suffix.lower() == ".json"
    decode = msgspec.json.decode if is_json else msgspec.toml.decode
    try:
        text = path.read_text(encoding="utf-8-sig")
        refuse_mistakes(decode(text), kind)
        if is_json:
            json.loads(text, object_pairs_hook=_refuse_repeated_keys)
        return decode(text, type=kind)
    except OSError as error:
        raise InputError(f"{source}: {error.strerror}") from None
    except UnicodeDecodeError as error:
        raise InputError(f"{source}: byte {error.start} is not UTF-8, so save the file as UTF-8") from None
    except msgspec.DecodeError as error:
        raise InputError(f"{source}: {error}") from None


def _refuse_repeated_keys(pairs: list[tuple[str, Any]]) -> None:
    for key, times in Counter(key for key, _ in pairs).items():
        if times > 1:
            raise msgspec.ValidationError(f"one object has the key `{key}` twice")


def refuse_mistakes(written: Any, kind: Any) -> None:
    """Raises `ValidationError` for an unknown key, a null character, or a line break after a name.

    The types themselves let both pass, since another release may have stored them.
    """
    _check(written, inspect.type_info(kind), "$")


def _check(written: Any, kind: inspect.Type, path: str) -> None:
    match kind:
        case inspect.Metadata():
            _check(written, kind.type, path)
        case inspect.UnionType():
            for each in kind.types:
                _check(written, each, path)
        case inspect.StrType(pattern=pattern) if isinstance(written, str):
            if "\0" in written:
                raise msgspec.ValidationError(f"{written!r} has a null character - at `{path}`")
            if pattern and re.match(pattern, written) and written.endswith("\n"):
                raise msgspec.ValidationError(f"{written!r} ends with a line break - at `{path}`")
        case inspect.IntType() | inspect.FloatType() if isinstance(written, dict) and written:
            raise msgspec.ValidationError(
                f"Expected a number at `{path}`, got `{path}.{next(iter(written))}`; "
                "a name with a point needs quotes"
            )
        case inspect.CollectionType() if isinstance(written, list):
            for index, item in enumerate(written):
                _check(item, kind.item_type, f"{path}[{index}]")
        case inspect.DictType() if isinstance(written, dict):
            for key, value in written.items():
                _check(value, kind.value_type, f"{path}.{key}")
        case inspect.StructType() if isinstance(written, dict):
            fields = {field.encode_name: field.type for field in kind.fields}
            for key, value in written.items():
                if key not in fields:
                    place = f" - at `{path}`" * (path != "$")
                    raise msgspec.ValidationError(f"Object contains unknown field `{key}`{place}")
                _check(value, fields[key], f"{path}.{key}")
