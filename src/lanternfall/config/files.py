"""Reads the files that an operator writes: fleets, and the settings of providers."""

from pathlib import Path
from typing import TypeVar

import msgspec

from lanternfall.config.errors import InputError

T = TypeVar("T")


def read_settings_file(path: Path, kind: type[T], source: str) -> T:
    """Decodes a `.json` file as JSON, and any other as TOML. An error's message begins with `source`."""
    decode = msgspec.json.decode if path.suffix.lower() == ".json" else msgspec.toml.decode
    try:
        return decode(path.read_text(encoding="utf-8-sig"), type=kind)
    except OSError as error:
        raise InputError(f"{source}: {error.strerror}") from None
    except UnicodeDecodeError as error:
        raise InputError(f"{source}: byte {error.start} is not UTF-8, so save the file as UTF-8") from None
    except msgspec.DecodeError as error:
        raise InputError(f"{source}: {error}") from None
