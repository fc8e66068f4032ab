"""The headers that any route takes: a caller's own request id, a body's encoding, and a browser's origin."""

import re
import zlib
from collections.abc import Collection
from urllib.parse import quote_from_bytes, unquote_to_bytes

from lanternfall.api.errors import ApiError, invalid
from lanternfall.api.http.connection import HttpConnection
from lanternfall.api.http.request import HttpRequest
from lanternfall.api.options.sizes import body_too_large, max_body_bytes
from lanternfall.protocol.request import DEFERRABLE_DEADLINE_S

_MAX_ID_BYTES = 512  # As at OpenAI.
_CLIENT_ID = re.compile(rb"[ -~]{1,%d}" % _MAX_ID_BYTES)
_HEADER_NAMES = re.compile(rb"[-\w, ]*")
_GZIP = 16 + zlib.MAX_WBITS
_SECONDS = re.compile(rb"\d{1,9}(\.\d{1,9})?")
# Small enough for messages to pods to carry. A deadline this far off is reported as none.
MAX_DEADLINE_MS = 31 * 365 * 24 * 3600 * 1000
_ORIGIN = re.compile(rb"\Ahttps?://[^/]*", re.IGNORECASE)
_PUBLIC = (b"/v1/", b"/tokenize", b"/health", b"/live")


def plain_path(path: bytes) -> bytes:
    """Without an origin, escapes or a last slash. A path that proxies must block has only one spelling."""
    plain = unquote_to_bytes(_ORIGIN.sub(b"", path)).rstrip(b"/")
    return quote_from_bytes(plain).encode() if plain != path and plain.startswith(_PUBLIC) else path


def client_request_id(http: HttpRequest) -> bytes:
    """vLLM's callers and proxies send theirs as `X-Request-Id`, which in a response is always ours."""
    name = http.headers.get(b"x-client-request-id") or http.headers.get(b"x-request-id")
    return name.strip() if name and _CLIENT_ID.fullmatch(name) else b""


def tries_before(http: HttpRequest) -> int:
    count = http.headers.get(b"x-sent-before", b"0").strip()
    return int(count) if count.isdigit() and len(count) < 10 else 1


def deadline_ms_of(http: HttpRequest) -> int | None:
    """What a proxy has left of the time that the client allowed."""
    asked_ms, spent_s = _asked_ms(http), _SECONDS.fullmatch(http.headers.get(b"x-spent-seconds", b""))
    return max(asked_ms - round(1000 * float(spent_s[0])), 1) if asked_ms and spent_s else asked_ms


def may_defer(http: HttpRequest) -> bool:
    return http.headers.get(b"x-may-defer") == b"1" or (_asked_ms(http) or 0) >= 1000 * DEFERRABLE_DEADLINE_S


def _asked_ms(http: HttpRequest) -> int | None:
    if (header := http.headers.get(b"x-deadline-ms")) is None:
        return None
    try:
        allowed_ms = float(header)
    except ValueError:
        allowed_ms = 0
    if not 1 <= allowed_ms < float("inf"):
        raise invalid("X-Deadline-Ms", "must be a number of milliseconds, at least 1")
    return int(min(allowed_ms, MAX_DEADLINE_MS))


def problem_with_headers(http: HttpRequest) -> ApiError | None:
    if b"x-client-request-id" in http.headers and not client_request_id(http):
        return invalid("X-Client-Request-Id", f"must be 1 to {_MAX_ID_BYTES} printable ASCII characters")
    if _encoding(http) not in (b"", b"identity", b"gzip", b"utf-8"):
        return ApiError(
            415, "unsupported_encoding", "`Content-Encoding` must be gzip, or none.", "Content-Encoding"
        )
    return None


def headers_to_return(http: HttpRequest, cors_origins: Collection[str]) -> bytes:
    headers = b"X-Client-Request-Id: %b\r\n" % name if (name := client_request_id(http)) else b""
    if not cors_origins:
        return headers
    origin = b"*" if "*" in cors_origins else http.headers.get(b"origin", b"")
    if origin.decode("latin-1") in cors_origins:
        headers += b"Access-Control-Allow-Origin: %b\r\nAccess-Control-Expose-Headers: *\r\n" % origin
    return headers + b"Vary: Origin\r\n"


def is_preflight(http: HttpRequest) -> bool:
    return http.method == b"OPTIONS" and b"access-control-request-method" in http.headers


def answer_preflight(method: bytes, connection: HttpConnection, http: HttpRequest) -> None:
    """A browser goes on only if `headers_to_return` has allowed its origin too."""
    asked = http.headers.get(b"access-control-request-headers", b"")
    allowed = method, asked if _HEADER_NAMES.fullmatch(asked) else b""
    headers = b"Access-Control-Allow-Methods: %b\r\nAccess-Control-Allow-Headers: %b\r\n" % allowed
    connection.respond(
        200, b"", headers=headers + b"Access-Control-Max-Age: 600\r\n", content_type=b"text/plain"
    )


def inflate_body(http: HttpRequest) -> None:
    """The limit for text applies to what it becomes, even if it has images, since this holds the event loop."""
    if _encoding(http) != b"gzip" or not http.body:
        return
    inflater, most_bytes = zlib.decompressobj(_GZIP), max_body_bytes(http.window_tokens)
    try:
        body = inflater.decompress(http.body, most_bytes + 1)
    except zlib.error:
        body = b""
    if len(body) > most_bytes:
        raise body_too_large(most_bytes)
    if not inflater.eof or inflater.unused_data:
        raise invalid("Content-Encoding", "is gzip, but the body is not one whole gzip member")
    http.body = bytearray(body)


def _encoding(http: HttpRequest) -> bytes:
    return http.headers.get(b"content-encoding", b"").strip().lower()
