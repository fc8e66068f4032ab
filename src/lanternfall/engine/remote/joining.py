"""Joins the deltas of one frame, so that its scheduler signs and writes one event, as it does for plain text."""

import re

from lanternfall.protocol.reply import Delta

# A choice with no string value but some more text. Working on the bytes saves decoding each delta again.
_NO_STRINGS = rb'(?:[^"]++|""|"(?!logprobs)\w++":)*'
_TEXT = re.compile(rb'(?:[^"\\]++|\\.)*+')
_ONLY_TEXT = re.compile(
    rb'(%b"(?:text|content|reasoning|arguments)":")%b("%b)' % (_NO_STRINGS, _TEXT.pattern, _NO_STRINGS)
)
_MAX_JOINED_BYTES = 1024  # So that any link can carry one.


def joined(deltas: list[Delta]) -> list[Delta]:
    """Makes one delta of each run that only adds to one field, as a busy engine would have."""
    result: list[Delta] = []
    before = after = b""  # Around the text of the last in `result`, if it has only text.
    for delta in deltas:
        choice = delta.choice
        is_plain = delta.reasoning_tokens is None and _size_bytes(delta) < _MAX_JOINED_BYTES
        text = is_plain and before and choice.startswith(before) and _TEXT.match(choice, len(before))
        if text and choice[text.end() :] == after and _size_bytes(last := result[-1]) < _MAX_JOINED_BYTES:
            result[-1] = Delta(last.tokens + delta.tokens, last.choice.removesuffix(after) + text[0] + after)
        else:
            result.append(delta)
            parts = is_plain and _ONLY_TEXT.fullmatch(choice)
            before, after = parts.groups() if parts else (b"", b"")
    return result


def _size_bytes(delta: Delta) -> int:
    return len(delta.tokens) + len(delta.choice)
