"""Reads the records of a trace or an events file, as people and their tools save them.

A file is UTF-8, plain or gzipped. A field's name counts only by its letters and digits, so `Input Length` and
`inputLength` are both `input_length`. Whatever cannot be read in just one way is refused, with its line and cause.
"""

import csv
import gzip
import io
import json
import re
import zlib
from collections.abc import Iterable, Iterator, Mapping
from difflib import get_close_matches
from pathlib import Path
from typing import Any

from lanternfall.config.errors import InputError

Pairs = Iterable[tuple[str, Any]]  # A record's names and values, as they were written.
Placed = tuple[str, Pairs]  # With its file and line, for messages.

_BLANK = re.compile(r"[\s\ufeff]*")  # Files that were joined have a byte order mark at each seam.
_DELIMITERS = ",;\t|"
_NEAR_MISS = 0.8  # How alike two names must be for one to pass as a slip for the other.


class FieldNames:
    """Gives a record's fields their proper names."""

    def __init__(self, names: Iterable[str], aliases: Mapping[str, str] | None = None) -> None:
        self._by_letters = {_letters(name): name for name in names}
        self._by_letters |= {_letters(alias): name for alias, name in (aliases or {}).items()}
        self._proper: dict[str, str] = {}
        self.unknown: dict[str, str | None] = {}  # Each with the field that it looks like, if any.

    def proper(self, written: str) -> str:
        """Returns the field that a name stands for, or the name itself if it is unknown."""
        if written not in self._proper:
            letters = _letters(written)
            self._proper[written] = self._by_letters.get(letters, written)
            if letters not in self._by_letters:
                alike = get_close_matches(letters, self._by_letters, 1, _NEAR_MISS)
                self.unknown[written] = self._by_letters[alike[0]] if alike else None
        return self._proper[written]

    def knows(self, written: str) -> bool:
        return _letters(written) in self._by_letters

    def record(self, pairs: Pairs) -> dict[str, Any]:
        """Raises `ValueError` for a field that is given twice, or that is missing beside a name much like it."""
        record = {}
        for written, value in pairs:
            name = self.proper(written)
            if name in record and name not in self.unknown:
                raise ValueError(f"`{name}` is given twice")
            record[name] = value
        for name in record:
            if (meant := self.unknown.get(name)) and meant not in record:
                raise ValueError(f"`{name}` is not a field. Rename it `{meant}`, or remove it")
        return record


def read_text(path: Path) -> str:
    try:
        data = path.read_bytes()
        if data.startswith(b"\x1f\x8b"):
            data = gzip.decompress(data)
        return io.TextIOWrapper(io.BytesIO(data), "utf-8-sig").read()
    except (OSError, EOFError, zlib.error) as error:
        raise InputError(f"{path}: {getattr(error, 'strerror', None) or error}") from None
    except UnicodeDecodeError as error:
        raise InputError(f"{path} is not UTF-8 text (at byte {error.start}). Save it as UTF-8") from None


def is_json(text: str) -> bool:
    start = _after_blanks(text, 0)
    return text[start : start + 1] in ("{", "[", "")


def json_records(path: Path, text: str) -> Iterator[Placed]:
    """Yields objects that follow each other, one a line or indented, or that are the items of a list."""
    decoder = json.JSONDecoder(object_pairs_hook=tuple)
    number, counted, end = 1, 0, 0
    while (start := _after_blanks(text, end)) < len(text):
        number += text.count("\n", counted, start)
        counted = start
        place = f"{path}, line {number}"
        try:
            value, end = decoder.raw_decode(text, start)
        except json.JSONDecodeError as error:
            cause = f"{error.msg.removesuffix(' at')} at line {error.lineno}, column {error.colno}"
            raise InputError(f"{place}: malformed JSON: {cause}") from None
        except (ValueError, RecursionError) as error:
            raise InputError(f"{place}: malformed JSON: {error}") from None
        for n, item in enumerate(value, 1) if isinstance(value, list) else [(0, value)]:
            where = f"{place}, item {n}" if n else place
            if not isinstance(item, tuple):
                raise InputError(f"{where}: expected a JSON object")
            yield where, item


def csv_records(path: Path, text: str, names: FieldNames, example: str) -> Iterator[Placed]:
    """Yields the rows under the header, which is the first row that is not empty. `example` is a good header."""
    by_delimiter = {each: _rows(path, text, each) for each in _DELIMITERS}
    headers = {each: next(rows, (1, [])) for each, rows in by_delimiter.items()}
    delimiter = max(headers, key=lambda each: sum(map(names.knows, headers[each][1])))
    number, header = headers[delimiter]
    if sum(map(names.knows, header)) < 2:
        raise InputError(f"{path}, line {number}: expected a JSON object, or a CSV header such as {example}")
    for number, cells in by_delimiter[delimiter]:
        if len(cells) < len(header) or any(cells[len(header) :]):
            raise InputError(
                f"{path}, line {number}: {len(cells)} columns, but the CSV header has {len(header)}"
            )
        if cells != header:  # Files that were joined repeat it.
            yield f"{path}, line {number}", zip(header, cells, strict=False)


def _rows(path: Path, text: str, delimiter: str) -> Iterator[tuple[int, list[str]]]:
    lines = (line[0].lstrip("\ufeff") for line in re.finditer(r".*\n|.+", text))
    reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=True)
    try:
        for row in reader:
            if any(cells := [cell.strip() for cell in row]):
                yield reader.line_num, cells
    except csv.Error as error:
        raise InputError(f"{path}, line {reader.line_num}: malformed CSV: {error}") from None


def _after_blanks(text: str, start: int) -> int:
    blanks = _BLANK.match(text, start)
    assert blanks
    return blanks.end()


def _letters(name: str) -> str:
    return "".join(filter(str.isalnum, name)).casefold()
