"""Checks a chat's images, and writes each as the one kind of URL that an engine may be sent.

Only a file's header and a PNG's checksums are read. The engine decodes the pixels, and refuses a file that is
damaged in other ways. The media type that a client names is ignored, since it is often wrong.
"""

import warnings
from collections.abc import Iterator, Mapping
from hashlib import sha256
from io import BytesIO
from itertools import count

import pybase64
from msgspec import json
from PIL import Image, UnidentifiedImageError

from lanternfall.api.errors import invalid, unsupported
from lanternfall.api.options.body import Fields
from lanternfall.api.options.conversation import ImagePart
from lanternfall.api.options.engines import checked_part
from lanternfall.api.options.fields import RequestOptions
from lanternfall.protocol.images import GAP, image_id

MAX_IMAGES = 100
MAX_PIXELS, MAX_TOTAL_PIXELS = 8192 * 8192, 400_000_000  # An engine holds four bytes for each.
_FORMATS = ("PNG", "JPEG", "WEBP", "GIF")
_MAX_PREFIX_CHARACTERS = 256
_MAX_READS = 40_000  # Of all of a request's files. A PNG takes three for each chunk, often of only 4 KiB.
_ImageData = Mapping[str, bytes | memoryview]  # As in `HttpRequest`.

warnings.filterwarnings("ignore", module="PIL")  # Or a client's odd files would fill the log.
Image.MAX_IMAGE_PIXELS = MAX_PIXELS // 2  # Pillow refuses twice this. It fills a GIF's canvas on opening it.


def checked_image_chat(options: RequestOptions, root: bytes, set_aside: _ImageData) -> bytes:
    """Returns the chat's `Request.image_chat`. Even a small file may be slow to open, so call this on a thread."""
    sizes, reads, urls = list[int](), count(), list[list[bytes]]()

    def engine_part(part: ImagePart) -> Fields:
        if len(sizes) == MAX_IMAGES:
            raise invalid(part.place, f"is one image too many: a request may have {MAX_IMAGES}")
        file = _file_in(part, set_aside)
        sizes.append(_pixels_in(_CountedFile(file, reads), part.place))
        if sum(sizes) > MAX_TOTAL_PIXELS:
            rule = f"an image may have {MAX_PIXELS:,}, and a request {MAX_TOTAL_PIXELS:,}"
            raise invalid(part.place, f"has too many pixels: {rule}", "image_too_large")
        urls.append([b'"data:image/*;base64,', pybase64.b64encode(file), b'"'])
        return {"type": "image_url", "image_url": {"url": GAP}, "uuid": image_id(sha256(file).digest(), root)}

    if options.truncate_prompt_tokens is not None or options.add_special_tokens:
        name = "add_special_tokens" if options.add_special_tokens else "truncate_prompt_tokens"
        raise unsupported(name, "the chat has images")
    chat = json.encode(checked_part(options.given["messages"], options.messages, engine_part))
    first, *rest = chat.split(bytes(GAP))  # Unlike encoding, a join lets other threads run.
    return b"".join([first, *[part for url, after in zip(urls, rest, strict=True) for part in (*url, after)]])


def _file_in(part: ImagePart, set_aside: _ImageData) -> bytes:
    prefix = part.url[: part.url.find(",", 0, _MAX_PREFIX_CHARACTERS) + 1].lower()
    if not (prefix.startswith("data:") and prefix.endswith(";base64,")):
        raise unsupported(part.place, "nothing is fetched, so send the image itself, in base64")
    data = part.url[len(prefix) :]
    try:
        return pybase64.b64decode(set_aside.get(data, data), ignorechars=b" \t\r\n")
    except ValueError as error:
        raise invalid(part.place, f"is not valid base64: {error}", "invalid_image") from None


class _CountedFile(BytesIO):
    """Pillow walks a header in Python, and a file may have millions of empty parts before its pixels."""

    def __init__(self, file: bytes, reads: Iterator[int]) -> None:
        super().__init__(file)
        self._reads = reads

    def read(self, size: int | None = -1) -> bytes:
        if next(self._reads) > _MAX_READS:
            raise ValueError("it has too many parts")
        return super().read(size)


def _pixels_in(file: BytesIO, place: str) -> int:
    try:
        with Image.open(file, formats=_FORMATS) as image:
            image.verify()  # vLLM answers a broken chunk with a 500, as if the fault were its own.
            return image.width * image.height
    except Image.DecompressionBombError:
        return MAX_TOTAL_PIXELS + 1
    except UnidentifiedImageError:
        raise invalid(place, "is not a whole PNG, JPEG, WebP or GIF file", "invalid_image") from None
    except (OSError, ValueError, SyntaxError, IndexError) as error:
        raise invalid(place, f"is a damaged image: {error}", "invalid_image") from None
