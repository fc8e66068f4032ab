"""Joins the deltas of one frame, so that its scheduler signs and writes one event, as it does for plain text."""

import re

from lanternfall.protocol.reply import Delta

# A choice with no string value but some more text. Working on the bytes saves decoding each delta again.
_NO_STRINGS = rb'(?:[^"]++|""|"(?!logprobs)\w++":)*'
_ONLY_TEXT = re.compile(
    rb'(%b"(?:text|content|reasoning|arguments)":")((?:[^"\\]++|\\.)*+)("%b)' % (_NO_STRINGS, _NO_STRINGS)
)
_MAX_JOINED_BYTES = 1024  # So that any link can carry one.


def joined(deltas: list[Delta]) -> list[Delta]:
    """Makes one delta of each run that only adds to one field, as a busy engine would have."""
    result: list[Delta] = []
    around: tuple[bytes, bytes] | None = None  # Of the text of the last in `result`.
    for delta in deltas:
        is_plain = delta.reasoning_tokens is None and _size_bytes(delta) < _MAX_JOINED_BYTES
        parts = _ONLY_TEXT.fullmatch(delta.choice) if is_plain else None
        if parts and (parts[1], parts[3]) == around and _size_bytes(result[-1]) < _MAX_JOINED_BYTES:
            last = result[-1]
            result[-1] = Delta(
                last.tokens + delta.tokens, last.choice.removesuffix(parts[3]) + parts[2] + parts[3]
            )
        else:
            result.append(delta)
            around = (parts[1], parts[3]) if parts else None
    return result


def _size_bytes(delta: Delta) -> int:
    return len(delta.tokens) + len(delta.choice)
