"""Reads the files that an operator writes: fleets, and the settings of providers."""

from pathlib import Path
from typing import Any, TypeVar

import msgspec
from msgspec import inspect

from lanternfall.config.errors import InputError

T = TypeVar("T")


def read_settings_file(path: Path, kind: type[T], source: str) -> T:
    """Decodes a `.json` file as JSON, and any other as TOML. An error's message begins with `source`."""
    decode = msgspec.json.decode if path.suffix.lower() == ".json" else msgspec.toml.decode
    try:
        text = path.read_text(encoding="utf-8-sig")
        refuse_unknown_keys(decode(text), kind)
        return decode(text, type=kind)
    except OSError as error:
        raise InputError(f"{source}: {error.strerror}") from None
    except UnicodeDecodeError as error:
        raise InputError(f"{source}: byte {error.start} is not UTF-8, so save the file as UTF-8") from None
    except msgspec.DecodeError as error:
        raise InputError(f"{source}: {error}") from None


def refuse_unknown_keys(written: Any, kind: Any) -> None:
    """Raises `ValidationError`. The types themselves skip such keys, which a later release may have published."""
    _check_keys(written, inspect.type_info(kind), "$")


def _check_keys(written: Any, kind: inspect.Type, path: str) -> None:
    match kind:
        case inspect.Metadata():
            _check_keys(written, kind.type, path)
        case inspect.UnionType():
            for each in kind.types:
                _check_keys(written, each, path)
        case inspect.CollectionType() if isinstance(written, list):
            for index, item in enumerate(written):
                _check_keys(item, kind.item_type, f"{path}[{index}]")
        case inspect.DictType() if isinstance(written, dict):
            for value in written.values():
                _check_keys(value, kind.value_type, f"{path}[...]")
        case inspect.StructType() if isinstance(written, dict):
            fields = {field.encode_name: field.type for field in kind.fields}
            for key, value in written.items():
                if key not in fields:
                    place = f" - at `{path}`" * (path != "$")
                    raise msgspec.ValidationError(f"Object contains unknown field `{key}`{place}")
                _check_keys(value, fields[key], f"{path}.{key}")
