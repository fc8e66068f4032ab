"""A chat with an image, for finding out what an engine does with one."""

from base64 import b64encode
from functools import cache
from io import BytesIO
from random import Random
from typing import Any

from PIL import Image

_SIZE, _PATCHES = (400, 300), (8, 6)


@cache
def image_chat() -> dict[str, Any]:
    """Stored identities depend on its pixels."""
    patches = Image.frombytes("RGB", _PATCHES, Random(0).randbytes(3 * _PATCHES[0] * _PATCHES[1]))
    patches.resize(_SIZE, Image.Resampling.NEAREST).save(file := BytesIO(), "PNG")
    image = {"url": "data:image/png;base64," + b64encode(file.getvalue()).decode()}
    content = [{"type": "text", "text": "Examination: "}, {"type": "image_url", "image_url": image}]
    return {"messages": [{"role": "user", "content": content}]}
