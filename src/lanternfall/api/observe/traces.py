"""What is known of one connection of a request once it has ended, and the trace that it belongs to."""

import re
from dataclasses import dataclass
from hashlib import blake2s
from typing import NamedTuple
from zlib import crc32

from lanternfall.protocol.placement import Placement
from lanternfall.records.facts import Ending


@dataclass(slots=True)
class RequestTrace:
    """What happened to one request on one connection. It holds no prompt, reply or key."""

    request_id: str
    tenant: str
    traceparent: bytes
    operation: str
    connection_number: int  # How many times it had been resumed.
    event: Ending
    reason: str
    prompt_tokens: int
    cached_tokens: int | None
    completion_tokens: int
    arrived_s: float  # Times are monotonic, and 0 for what never happened.
    accepted_s: float
    first_token_s: float
    ended_s: float
    plans: list[tuple[float, Placement]]  # The first, and one for each failover or migration.
    model: str
    client_request_id: str = ""

    @property
    def status(self) -> str:
        return "refused" if self.event == "failed" and not self.accepted_s else self.event


# W3C Trace Context. A later version may add fields, and ids of all zeros mean nothing.
_TRACEPARENT = re.compile(
    rb"(?!ff)(?P<version>[0-9a-f]{2})-(?!0{32})(?P<trace>[0-9a-f]{32})-(?!0{16})(?P<parent>[0-9a-f]{16})"
    rb"-(?P<flags>[0-9a-f]{2})(?P<more>-.*)?"
)


class TraceContext(NamedTuple):
    """The trace that a request belongs to.

    A caller's `traceparent` decides that, and whether it is sampled. Otherwise both follow from the request's id,
    so every scheduler that a stream is resumed at comes to the same answer without being told.
    """

    trace_id: bytes
    parent_id: bytes  # Empty if the trace starts here.


def is_sampled(request_id: str, traceparent: bytes, ratio: float) -> bool:
    if traceparent and (header := _read(traceparent)):
        return bool(int(header["flags"], 16) & 1)
    return crc32(request_id.encode()) < ratio * 2**32


def context_of(request_id: str, traceparent: bytes) -> TraceContext:
    if header := _read(traceparent):
        return TraceContext(bytes.fromhex(header["trace"].decode()), bytes.fromhex(header["parent"].decode()))
    return TraceContext(blake2s(request_id.encode(), digest_size=16).digest(), b"")


def _read(traceparent: bytes) -> re.Match[bytes] | None:
    header = _TRACEPARENT.fullmatch(traceparent.strip())
    return None if header and header["version"] == b"00" and header["more"] else header
