"""What the client must know of a request that the SDK hands it."""

import gzip
import json
import math
import zlib
from contextlib import suppress

import httpx2
import msgspec

from lanternfall.client.endpoints import DEFAULT_DEADLINE_S

REPLY_PATHS = ("/completions", "/messages", "/responses")
DEFERRABLE_DEADLINE_S = 900.0
MAX_BODY_BYTES = 16 * 1024 * 1024  # No scheduler takes more, whatever its models' windows.


def makes_reply(request: httpx2.Request) -> bool:
    return request.url.path.rstrip("/").endswith(REPLY_PATHS)


def is_streamed(options: dict[str, object]) -> bool:
    with suppress(msgspec.ValidationError):
        return msgspec.convert(options.get("stream", False), bool, strict=False)
    return False


def may_be_deferred(request: httpx2.Request, options: dict[str, object]) -> bool:
    may_wait = request.headers.get("x-may-defer") == "1" or allowed_s_of(request) >= DEFERRABLE_DEADLINE_S
    return may_wait and options.get("service_tier") == "flex"


def options_of(request: httpx2.Request) -> dict[str, object]:
    if not makes_reply(request):
        return {}
    with suppress(ValueError, OSError, EOFError, zlib.error):  # A scheduler will say what is wrong with it.
        is_gzipped = request.headers.get("content-encoding", "").lower() == "gzip"
        if isinstance(
            body := json.loads(gzip.decompress(request.content) if is_gzipped else request.content), dict
        ):
            return body
    return {}


def seconds_in(milliseconds: str | None) -> float | None:
    with suppress(ValueError):
        if milliseconds and 1 <= float(milliseconds) < math.inf:
            return float(milliseconds) / 1000
    return None


def allowed_s_of(request: httpx2.Request) -> float:
    """There is no limit on other routes, or if the header is invalid, which is for the scheduler to refuse."""
    if not makes_reply(request):
        return math.inf
    header = request.headers.get("x-deadline-ms")
    return DEFAULT_DEADLINE_S if header is None else seconds_in(header) or math.inf


def is_several_prompts(prompt: object) -> bool:
    """A call with such a `prompt` cannot be resumed. It can be repeated, under its call key."""
    return isinstance(prompt, list) and len(prompt) > 1 and isinstance(prompt[0], str | list)
