"""Timings of one lane, and the CSV files that hold them."""

import csv
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from lanternfall.config.fleet_errors import InputError

Many = Annotated[float, Meta(ge=1, le=1e12)]
Milliseconds = Annotated[float, Meta(ge=1e-6, le=1e12)]


class PrefillPoint(Struct, frozen=True, kw_only=True):
    batch: Many = 1
    new_tokens: Many  # This and the next are for each request.
    cached_tokens: Annotated[float, Meta(ge=0, le=1e12)] = 0
    latency_ms: Milliseconds


class DecodePoint(Struct, frozen=True, kw_only=True):
    batch: Many
    context_tokens: Many  # Summed over the batch.
    step_ms: Milliseconds


@dataclass
class Points:
    prefill: list[PrefillPoint] = field(default_factory=list)
    decode: list[DecodePoint] = field(default_factory=list)

    def save(self, directory: Path) -> None:
        try:
            directory.mkdir(parents=True, exist_ok=True)
            for name, kind, points in (
                ("prefill", PrefillPoint, self.prefill),
                ("decode", DecodePoint, self.decode),
            ):
                with (directory / f"{name}_points.csv").open("w", newline="") as file:
                    csv.writer(file).writerows(
                        [kind.__struct_fields__, *map(msgspec.structs.astuple, points)]
                    )
        except OSError as error:
            raise InputError(f"--save {directory}: {error.strerror}") from None


def read_points(paths: Sequence[Path], config: str | None) -> Points:
    """A file's columns say which phase it times. A directory stands for its `*_points.csv`."""
    by_config: dict[str, Points] = {}
    for path in paths:
        for file in sorted(path.glob("*_points.csv")) if path.is_dir() else [path]:
            _read(file, by_config)
    if not by_config:
        raise InputError(f"no timings are in {', '.join(map(str, paths))}")
    if config is None and len(by_config) == 1:
        return by_config.popitem()[1]
    if config not in by_config:
        raise InputError(f"--config must be one of {', '.join(sorted(by_config)) or 'none: leave it out'}")
    return by_config[config]


def _read(path: Path, by_config: dict[str, Points]) -> None:
    try:
        with path.open(newline="", encoding="utf-8-sig") as file:
            rows = csv.DictReader(file, skipinitialspace=True, restkey="surplus")
            if not {"latency_ms", "step_ms"} & set(rows.fieldnames or ()):
                raise InputError(f"{path} needs a column `latency_ms` (prefill) or `step_ms` (decode)")
            for row in rows:
                points = by_config.setdefault(row.get("config") or "", Points())
                if "latency_ms" in row:
                    points.prefill.append(msgspec.convert(row, PrefillPoint, strict=False))
                else:
                    points.decode.append(msgspec.convert(row, DecodePoint, strict=False))
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from None
    except (msgspec.ValidationError, csv.Error, UnicodeDecodeError) as error:
        raise InputError(f"{path}, line {rows.line_num}: {error}") from None
