"""How large a body may be, and how much structure its JSON may have. Both follow the fleet's largest window.

Decoding holds the GIL even on a thread, so its cost is a pause in every stream. Text is cheap to decode, and values
are not: 4 MB of empty arrays took 0.3 s. So what stands outside strings is counted first, a slice at a time.
"""

from dataclasses import dataclass

import numpy as np

from lanternfall.api.errors import ApiError

MIN_BODY_LIMIT_BYTES = 4 * 2**20
IMAGES_BYTES = 32 * 2**20  # The limit on a body where any model takes images.
_BYTES_PER_TOKEN = 16  # Four times what prose has, for escapes and for the JSON around it.
# An agent's history has a bracket or a colon for about every ten tokens.
_MIN_BRACKETS, _TOKENS_PER_BRACKET = 150_000, 4
_MAX_VALUES = 1_100_000  # Enough for the largest window in token ids.
# The time to read an integer is quadratic in its length.
_LONG_NUMBER, _MAX_LONG_DIGITS = b"0" * 20, 1_600_000
_ALL_DIGITS_ALIKE = bytes.maketrans(b"123456789", b"0" * 9)
_SLICE_BYTES = 2**17


def max_body_bytes(window_tokens: int) -> int:
    return max(MIN_BODY_LIMIT_BYTES, _BYTES_PER_TOKEN * window_tokens)


def body_too_large(limit_bytes: int) -> ApiError:
    """Its last words make clients shorten the conversation."""
    problem = (
        f"The body is over {limit_bytes} bytes, as sent or inflated. If it is text, the prompt is too long."
    )
    return ApiError(413, "body_too_large", problem)


def check_structure(texts: list[bytes | bytearray], window_tokens: int = 0) -> None:
    """Refuses JSON documents, in UTF-8, that together would take long to decode."""
    most_brackets = max(_MIN_BRACKETS, window_tokens // _TOKENS_PER_BRACKET)
    size_bytes = sum(map(len, texts))
    if size_bytes <= most_brackets:
        return
    if size_bytes <= _MAX_VALUES:  # Most bodies are within the limits even if their strings are counted too.
        joined = np.frombuffer(b"".join(texts), np.uint8)
        opening, curly, colons = (np.count_nonzero(joined == each) for each in b"[{:")
        if max(opening + curly, colons) <= most_brackets:
            return
    counts = _Structure(most_brackets)
    for text in texts:
        counts.add(text)


@dataclass
class _Structure:
    most_brackets: int
    brackets: int = 0
    colons: int = 0
    commas: int = 0
    quotes: int = 0
    long_digits: int = 0

    def add(self, text: bytes | bytearray) -> None:
        """A parser agrees on where strings are, up to the first byte that it would refuse."""
        is_inside, escape = False, b""
        for start in range(0, len(text), _SLICE_BYTES):
            piece = escape + text[start : start + _SLICE_BYTES]
            if is_inside and b'"' not in piece and not piece.endswith(b"\\"):  # As in an image.
                escape = b""
                continue
            piece = piece.replace(b"\\\\", b"").replace(b'\\"', b"")
            escape = b"\\" * piece.endswith(b"\\")
            runs = piece.split(b'"')
            self._count(b" ".join(runs[is_inside::2]), len(runs) - 1)
            is_inside ^= len(runs) % 2 == 0

    def _count(self, outside: bytes, quotes: int) -> None:
        self.brackets += outside.count(b"[") + outside.count(b"{")
        self.colons += outside.count(b":")
        self.commas += outside.count(b",")
        self.quotes += quotes
        self.long_digits += len(_LONG_NUMBER) * outside.translate(_ALL_DIGITS_ALIKE).count(_LONG_NUMBER)
        for count, most, what in (
            (max(self.brackets, self.colons), self.most_brackets, "opening brackets, or colons"),
            (max(self.commas, self.quotes), _MAX_VALUES, "commas, or quotes"),
            (self.long_digits, _MAX_LONG_DIGITS, "digits in very long numbers"),
        ):
            if count > most:
                raise ApiError(400, "invalid_json", f"Outside its text, the body has over {most} {what}.")
