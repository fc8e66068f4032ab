"""Images for the stand-in for vLLM, which treats them as `tests/real/test_images.py` shows that vLLM does."""

from base64 import b64decode, b64encode
from io import BytesIO
from random import Random
from typing import Any
from zlib import crc32

from PIL import Image

PLACEHOLDER, PLACEHOLDERS = "<image>", 300  # Every image becomes the same run of words.
PLACEHOLDER_TOKEN = 1000 + crc32(PLACEHOLDER.encode()) % 5000


def picture(seed: object, side: int = 8, kind: str = "PNG", **options: Any) -> bytes:
    """A square of noise. As a PNG it has three bytes for each pixel."""
    file = BytesIO()
    Image.frombytes("RGB", (side, side), Random(repr(seed)).randbytes(3 * side**2)).save(
        file, kind, **options
    )
    return file.getvalue()


def data_url(file: bytes, media_type: str = "image/png") -> str:
    return f"data:{media_type};base64,{b64encode(file).decode()}"


def text_of(content: Any) -> str:
    if not (isinstance(content, list) and any(map(_is_image, content))):
        return str(content)
    return " ".join(
        [f"{PLACEHOLDER} " * PLACEHOLDERS if _is_image(part) else part["text"] or "" for part in content]
    )


def _is_image(part: Any) -> bool:
    return isinstance(part, dict) and "image_url" in part


def images_in(body: dict[str, Any]) -> list[tuple[str, int]]:
    """Each one's name in the engine's caches, and a checksum of its file. Raises `ValueError` for a bad one."""
    images = []
    for message in body.get("messages", ()):
        for part in filter(_is_image, content if isinstance(content := message.get("content"), list) else ()):
            scheme, _, data = part["image_url"]["url"].partition(";base64,")
            assert scheme.startswith("data:"), "vLLM would have fetched that URL"
            file = b64decode(data, validate=True)
            try:
                Image.open(BytesIO(file)).load()
            except OSError as error:
                raise ValueError(f"Failed to load image: {error}") from None
            images.append((part.get("uuid") or str(crc32(file)), crc32(file)))
    return images


def starts_in(prompt: list[int]) -> list[int]:
    return [at for at, token in enumerate(prompt) if token == PLACEHOLDER_TOKEN][::PLACEHOLDERS]


def features_of(prompt: list[int], images: list[tuple[str, int]]) -> dict[str, Any]:
    runs = [{"offset": start, "length": PLACEHOLDERS} for start in starts_in(prompt)]
    return {"mm_hashes": {"image": [name for name, _ in images]}, "mm_placeholders": {"image": runs}}


def as_cached(prompt: list[int], images: list[tuple[str, int]]) -> list[int]:
    """The prompt as the engine's prefix cache sees it."""
    if not images:
        return prompt
    names = dict(zip(starts_in(prompt), images, strict=False))
    return [-crc32(names[at][0].encode()) if at in names else token for at, token in enumerate(prompt)]
