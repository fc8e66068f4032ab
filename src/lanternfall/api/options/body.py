"""Reads a request's JSON at a bounded cost, and checks its parts with errors that name the place."""

import json
import re
from collections.abc import Callable, Mapping
from math import isinf
from typing import Any, NamedTuple, TypeVar

import msgspec

from lanternfall.api.errors import ApiError, invalid, unsupported
from lanternfall.api.options import geographies
from lanternfall.api.options.sizes import check_structure

T = TypeVar("T")
Fields = dict[str, Any]  # A JSON object.

# msgspec takes 10 µs over a number such as 1e308, here and in a pod, so one of those counts as many.
MAX_FRACTIONS, _EXTREME_FRACTIONS = 65_536, 64
_NEVER_READ = ("user", "metadata", "client_metadata", "safety_identifier", "session_id", "prompt_cache_key")
NO_CACHE_LIFETIME = "a prefix stays cached until its room is needed, however long that is"
_DEFAULT_TTL = "5m"  # It asks for no more than a `cache_control` with none.
_HOLDING_BLOCKS = ("system", "tools", "messages", "input", "content", "source", "output")


class Refused(NamedTuple):
    """A field that cannot be honoured."""

    why: str
    neutral: tuple[Any, ...] = ()  # The values that ask for nothing, and so are accepted.


def read_fields(body: bytes | bytearray, window_tokens: int = 0) -> Fields:
    """Returns the fields of a body that are not null."""
    try:
        if (encoding := json.detect_encoding(body)) != "utf-8":  # Its structure is counted in UTF-8.
            body = body.decode(encoding, "surrogatepass").encode(errors="surrogatepass")
        try:
            fields = read_json(body, window_tokens)
        except ValueError:
            fields = _read_as_vllm_does(body)
    except (ValueError, RecursionError) as error:
        raise ApiError(400, "invalid_json", f"The body is not valid JSON: {error}.") from None
    if not isinstance(fields, dict):
        raise ApiError(400, "invalid_json", "The body must be a JSON object.")
    if b'"ttl"' in body:  # Few bodies have that, so few are walked.
        _refuse_cache_lifetimes(fields)
    geographies.refuse_nested(fields, body, _NEVER_READ)
    return without_nulls(fields) if None in fields.values() else fields


def _refuse_cache_lifetimes(fields: Fields) -> None:
    """In any dialect, the body or any of its blocks may have a `cache_control`. A tool's input is only data."""
    left: list[tuple[str, Any]] = [("", fields)]
    while left:
        place, value = left.pop()
        if isinstance(value, list):
            left += [(f"{place}[{index}]", each) for index, each in enumerate(value) if type(each) is dict]
        elif isinstance(value, dict):
            control = value.get("cache_control")
            if isinstance(control, dict) and control.get("ttl") not in (None, _DEFAULT_TTL):
                raise unsupported(f"{place}.cache_control.ttl"[1:][:200], NO_CACHE_LIFETIME)
            names = [name for name in _HOLDING_BLOCKS if name in value and not (place and name == "input")]
            left += [(f"{place}.{name}", value[name]) for name in names]


def _read_as_vllm_does(body: bytes | bytearray) -> Any:
    """Python's slower parser also takes `NaN` and halves of surrogate pairs.

    Those cannot be passed on as JSON, so a field that has one is refused unless nothing reads it.
    """
    fields = json.loads(body.decode(errors="surrogatepass"), parse_float=_fraction_reader())
    if isinstance(fields, dict):
        for name, value in list(fields.items()):
            try:
                json.dumps([name, value], ensure_ascii=False, allow_nan=False).encode()
            except ValueError:
                if name not in _NEVER_READ:
                    problem = "holds `NaN`, an infinity or half of a surrogate pair"
                    raise invalid(ascii(name)[1:-1][:100], problem, "invalid_json") from None
                del fields[name]
    return fields


def without_nulls(fields: Fields) -> Fields:
    return {name: value for name, value in fields.items() if value is not None}


def read_json(text: bytes | bytearray, window_tokens: int = 0) -> Any:
    """Refuses what would stop the event loop for long. Raises `ValueError` or `RecursionError` for bad JSON."""
    check_structure([text], window_tokens)
    return msgspec.json.Decoder(float_hook=_fraction_reader()).decode(text)


def _fraction_reader() -> Callable[[str], float]:
    fractions = 0

    def read_fraction(digits: str) -> float:
        nonlocal fractions
        if isinf(number := float(digits)):
            raise ValueError("a number is out of range")
        fractions += 1 if not number or 1e-30 < abs(number) < 1e30 else _EXTREME_FRACTIONS
        if fractions > MAX_FRACTIONS:
            raise ApiError(400, "invalid_json", "The body has too many numbers that are not whole.")
        return number

    return read_fraction


def convert(value: Any, kind: type[T], field: str = "") -> T:
    """Checks `value`, which stood at `field` in the body. An error names the exact place."""
    try:
        return msgspec.convert(value, kind, strict=False)
    except msgspec.ValidationError as error:
        problem, _, path = str(error).rpartition(" - at `$")
        param = (field + path.rstrip("`")).lstrip(".") if problem else field
        if param.endswith("].type") and re.search("image|audio|video|file|document", problem):
            raise unsupported(param, "no audio, video or files are served, and no image here") from None
        if missing := re.fullmatch(r"Object missing required field `(\w+)`", problem or path):
            raise invalid(f"{param}.{missing[1]}".lstrip("."), "is required", "missing_parameter") from None
        raise invalid(param, f"is not valid: {(problem or path)[:200]}") from None


def check_refused(fields: Fields, refused: Mapping[str, Refused], place: str = "") -> None:
    for name in sorted(fields.keys() & refused.keys()):
        if not is_neutral(fields[name], refused[name].neutral):
            raise unsupported(place + name, refused[name].why)


def is_neutral(value: Any, neutral: tuple[Any, ...]) -> bool:
    """Compares as in JSON, where 0 is not false."""
    return value is None or any(
        value == each and isinstance(value, bool) == isinstance(each, bool) for each in neutral
    )
