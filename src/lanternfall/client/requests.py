"""What the client must know of a request that the SDK hands it."""

import json
import math
from contextlib import suppress

import httpx2

from lanternfall.client.endpoints import DEFAULT_DEADLINE_S

REPLY_PATHS = ("/completions", "/messages", "/responses")


def options_of(request: httpx2.Request) -> dict[str, object]:
    with suppress(ValueError):
        if request.url.path.endswith(REPLY_PATHS) and isinstance(body := json.loads(request.content), dict):
            return body
    return {}


def seconds_in(milliseconds: str | None) -> float | None:
    with suppress(ValueError):
        if milliseconds and 1 <= float(milliseconds) < math.inf:
            return float(milliseconds) / 1000
    return None


def allowed_s_of(request: httpx2.Request) -> float:
    """There is no limit on other routes, or if the header is invalid, which is for the scheduler to refuse."""
    if not request.url.path.endswith(REPLY_PATHS):
        return math.inf
    header = request.headers.get("x-deadline-ms")
    return DEFAULT_DEADLINE_S if header is None else seconds_in(header) or math.inf


def has_several_prompts(options: dict[str, object]) -> bool:
    prompt = options.get("prompt")
    return isinstance(prompt, list) and len(prompt) > 1 and isinstance(prompt[0], str | list)
