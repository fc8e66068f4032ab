"""Takes the base64 of large images out of a body before its JSON is decoded.

Decoding 31 MB holds the GIL for 30 ms even on a thread, and so does each later copy of that string. So every long
string that looks like an image is replaced by a name. One that proves to be something else is put back.
"""

import re
from collections.abc import Callable, Iterator
from hashlib import sha256

from msgspec import json

from lanternfall.api.errors import ApiError
from lanternfall.api.http.request import HttpRequest
from lanternfall.api.options.conversation import ImagePart

_LONG_BYTES, _SLICE_BYTES = 2**13, 2**17
_URL_PREFIX = re.compile(rb'"data:[^",]{0,256};base64,', re.IGNORECASE)
_DATA_KEY = re.compile(rb'"data"\s*:\s*\Z')  # As in Messages.


def set_image_data_aside(http: HttpRequest, images_in: Callable[[bytearray], list[ImagePart]]) -> None:
    """Moves it from `http.body` to `http.image_data`. A name has its data's hash, so a call's key covers that."""
    body, view = http.body, memoryview(http.body)
    spans = {f"{n}.{sha256(view[span]).hexdigest()}": span for n, span in enumerate(_long_data_in(body))}
    if not spans:
        return
    names = {part.url.partition(",")[2] for part in images_in(_with_names(view, spans))}
    spans = {name: span for name, span in spans.items() if name in names}
    http.body = _with_names(view, spans)
    for name, span in spans.items():
        has_escapes = body.find(b"\\", span.start, span.stop) >= 0
        http.image_data[name] = b"".join(_unescaped(view[span])) if has_escapes else view[span]


def without_image_data(body: bytearray) -> bytearray:
    """For a reader of only its short fields."""
    spans = {str(number): span for number, span in enumerate(_long_data_in(body))}
    return _with_names(memoryview(body), spans) if spans else body


def _long_data_in(body: bytearray) -> Iterator[slice]:
    end = 0
    while (end := body.find(b'"', (inside := end + _LONG_BYTES))) >= 0:
        quote = body.rfind(b'"', 0, inside)
        if quote < 0 or end - quote < _LONG_BYTES or body[end - 1] == ord("\\"):
            continue
        if prefix := _URL_PREFIX.match(body, quote):
            yield slice(prefix.end(), end)
        elif _DATA_KEY.search(body, max(quote - 64, 0), quote):
            yield slice(quote + 1, end)


def _with_names(body: memoryview, spans: dict[str, slice]) -> bytearray:
    parts, start = list[bytes | memoryview](), 0
    for name, span in spans.items():
        parts += body[start : span.start], name.encode()
        start = span.stop
    return bytearray().join([*parts, body[start:]])


def _unescaped(text: memoryview) -> Iterator[bytes]:
    """Some encoders escape each `/`, `+` or `=`, and some break base64 into lines."""
    while text:
        piece = bytes(text[:_SLICE_BYTES])
        if len(piece) < len(text) and (last_escape := piece.rfind(b"\\", -5)) > 0:
            piece = piece[:last_escape]
        try:
            yield json.decode(b'"%b"' % piece).encode()
        except ValueError:
            raise ApiError(400, "invalid_json", "An image's data is not a valid JSON string.") from None
        text = text[len(piece) :]
