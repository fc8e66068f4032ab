"""The process in which a pod validates replies against their schemas.

A tenant writes the schema, and a pattern or a reference can make it cost any time. Only a signal stops a pattern,
so this work has a process of its own, which ends when its pod closes the pipe.
"""

import json
import pickle
import resource
import signal
import sys
from collections.abc import Iterator
from contextlib import suppress
from decimal import Decimal
from typing import Any

import regex
from jsonschema import Draft7Validator, Draft202012Validator, ValidationError, validators
from referencing import Registry

# Of CPU time. The dearest ordinary replies are long arrays of small values, at 17 µs a character.
_LEAST_S, _S_PER_SCHEMA_BYTE, _S_PER_CHARACTER = 0.25, 2e-6, 100e-6
_MAX_BYTES = 2**30


class _OutOfTime(BaseException):
    pass


def _number(digits: str) -> Decimal | int:
    """In floats, 0.07 would be no multiple of 0.01."""
    number = Decimal(digits)
    return int(number) if number.adjusted() < 400 and number == number.to_integral_value() else number


def _pattern(_: Any, pattern: str, value: Any, __: Any) -> Iterator[ValidationError]:
    r"""Python's own patterns lack classes such as `\p{L}`. Backends differ on whether `\w` is only ASCII."""
    if isinstance(value, str) and not any(regex.search(pattern, value, each) for each in (0, regex.ASCII)):
        yield ValidationError("")


def _branching(fits: dict[tuple[int, int], bool]) -> dict[str, Any]:
    """The library's own keywords find every error of every branch, which is exponential in a recursive union."""

    def fitting(validator: Any, branches: list[Any], value: Any) -> Iterator[bool]:
        for branch in branches:
            if (key := (id(branch), id(value))) not in fits:
                fits[key] = next(validator.descend(value, branch), None) is None
            yield fits[key]

    return {
        "anyOf": lambda *args: [] if any(fitting(*args[:3])) else [ValidationError("")],
        "oneOf": lambda *args: [] if sum(fitting(*args[:3])) == 1 else [ValidationError("")],
    }


_DECODER = json.JSONDecoder(parse_float=_number)
_KEYWORDS = {"pattern": _pattern, "dependencies": Draft7Validator.VALIDATORS["dependencies"]}


def _fault_in(text: str, schema_json: bytes) -> str:
    try:
        value, _ = _DECODER.raw_decode(text.lstrip())  # A request may ask for the text of its EOS too.
    except json.JSONDecodeError:
        return "is not JSON"
    schema = _DECODER.decode(schema_json.decode())
    draft = validators.extend(
        validators.validator_for(schema, Draft202012Validator), _KEYWORDS | _branching({})
    )
    if isinstance(schema, dict):
        schema.pop("$schema", None)  # Or a reference to the root would bring the library's keywords back.
    error = next(
        draft(schema, registry=Registry()).iter_errors(value), None
    )  # That registry fetches nothing.
    return f"breaks `{error.validator or 'false'}` at {error.json_path[:200]}" if error else ""


def _on_timer(*_: object) -> None:
    raise _OutOfTime


def _judge(texts: list[str], schema_json: bytes) -> str:
    allowed_s = _LEAST_S + len(schema_json) * _S_PER_SCHEMA_BYTE + sum(map(len, texts)) * _S_PER_CHARACTER
    try:
        try:
            signal.setitimer(signal.ITIMER_PROF, allowed_s)
            return next(filter(None, (_fault_in(text, schema_json) for text in texts)), "")
        finally:
            signal.setitimer(signal.ITIMER_PROF, 0)
    except (_OutOfTime, RecursionError, MemoryError):
        return "takes too long to validate"
    except Exception:  # An engine takes some schemas that are not valid, and no reply can break one.
        return ""


if __name__ == "__main__":
    signal.signal(signal.SIGPROF, _on_timer)
    resource.setrlimit(resource.RLIMIT_DATA, (_MAX_BYTES, _MAX_BYTES))
    sys.setrecursionlimit(4000)  # Each level of a reply takes about ten frames.
    with suppress(EOFError, BrokenPipeError):
        while True:
            sys.stdout.buffer.write(pickle.dumps(_judge(*pickle.load(sys.stdin.buffer))))
            sys.stdout.buffer.flush()
