"""What must be known of a request in order to carry it from one scheduler to another."""

import gzip
import json
import math
import zlib
from collections.abc import Mapping
from contextlib import suppress
from typing import NamedTuple

import msgspec

from lanternfall.client.endpoints import DEFAULT_DEADLINE_S

Headers = Mapping[bytes, bytes]  # By their names in lower case.
REPLY_PATHS = ("/completions", "/messages", "/responses")
STOP_PATH = b"/v1/stream"
DEFERRABLE_DEADLINE_S = 900.0
_LONGEST_S = 1e9  # A scheduler takes this for no deadline, and a thread or a socket can still wait as long.
MAX_BODY_BYTES = 32 * 1024 * 1024  # No scheduler takes more, whatever its models.


class Ask(NamedTuple):
    """With the defaults, it is for a route that makes no reply, such as a count of tokens."""

    headers: Headers
    body: bytes
    allowed_s: float = math.inf
    makes_reply: bool = False
    is_streamed: bool = False
    prompts: int = 1  # With several, only a stream can be resumed. Any other call can be repeated.
    may_be_deferred: bool = False
    resumes_by_itself: bool = False  # The front's caller does, so its request is passed on as it is.
    geo: str = ""  # Its `inference_geo`.

    @classmethod
    def for_reply(cls, headers: Headers, body: bytes, options: Mapping[str, object]) -> "Ask":
        """An invalid deadline sets no limit, since it is for the scheduler to refuse."""
        deadline_ms, prompt, stream = (
            headers.get(b"x-deadline-ms"),
            options.get("prompt"),
            options.get("stream", False),
        )
        allowed_s = DEFAULT_DEADLINE_S if deadline_ms is None else seconds_in(deadline_ms) or math.inf
        if _LONGEST_S < allowed_s < math.inf:
            allowed_s = _LONGEST_S
        try:
            is_streamed = stream == 1 or msgspec.convert(stream, bool, strict=False)  # Also 1.0.
        except msgspec.ValidationError:
            is_streamed = False
        prompts = (
            len(prompt) if isinstance(prompt, list) and prompt and isinstance(prompt[0], str | list) else 1
        )
        may_wait = headers.get(b"x-may-defer") == b"1" or allowed_s >= DEFERRABLE_DEADLINE_S
        may_be_deferred = may_wait and options.get("service_tier") == "flex"
        if prompts > 1 and not is_streamed and deadline_ms is None:
            allowed_s = math.inf  # Its `200`, which states its deadline, comes only with its end.
        geo = given if isinstance(given := options.get("inference_geo"), str) and given != "global" else ""
        return cls(headers, body, allowed_s, True, is_streamed, prompts, may_be_deferred, geo=geo)

    @property
    def is_batch(self) -> bool:
        return self.prompts > 1

    @property
    def is_whole(self) -> bool:
        """Whether it is answered with one JSON reply, which is asked for in events so that it can be resumed."""
        return self.makes_reply and not (self.is_streamed or self.is_batch or self.resumes_by_itself)


def asks_to_resume(headers: Headers) -> bool:
    """Whether the caller resumes by itself."""
    names = b"x-resumable", b"x-resumable-whole", b"last-event-id"
    return any(headers.get(name, b"0").strip() != b"0" for name in names)


def options_of(headers: Headers, body: bytes) -> dict[str, object]:
    with suppress(ValueError, OSError, EOFError, zlib.error):  # A scheduler will say what is wrong with it.
        is_gzipped = headers.get(b"content-encoding", b"").lower() == b"gzip"
        if isinstance(options := json.loads(gzip.decompress(body) if is_gzipped else body), dict):
            return options
    return {}


def seconds_in(milliseconds: bytes | None) -> float | None:
    try:
        return number / 1000 if milliseconds and 1 <= (number := float(milliseconds)) < math.inf else None
    except ValueError:
        return None
