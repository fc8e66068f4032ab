"""Signed request ids and event ids, with which any scheduler can resume a stream that it has never seen.

A request id proves that this tenant's request was accepted, and carries its deadline and its page of the request
log. An event id is a resume token: it says how much of the reply the client has, and outlines the plan, which
only a dead or frozen scheduler might otherwise know. Its key is derived from the tenant and from everything that
decides the reply, so it is worthless with any other request. Neither needs the store. What changes from one event
to the next is written and signed by `native.events.SseEncoder`.

A deadline in an id is read by other schedulers, so it is written in the time of the `FleetClock`, which they share.
"""

import os
import re
import struct
from base64 import urlsafe_b64decode, urlsafe_b64encode
from dataclasses import dataclass
from enum import StrEnum
from hashlib import blake2s
from hmac import compare_digest
from typing import NamedTuple
from zlib import crc32

from msgspec import Struct

from lanternfall.api.errors import ApiError, invalid
from lanternfall.native.events import unseal
from lanternfall.records.facts import RESUMABLE_FOR_MS, RequestRef

_REQUEST_ID_FIELDS = struct.Struct("<QIQI")  # Page, nonce, arrival, time allowed.
_ARRIVAL_BITS = 48  # The other 16 bits of that field are the high bits of the time allowed.
_MAX_LEFT_MS = 2**32 - 1  # An event id carries this when 49 days or more are left.
_EXPIRY_SLACK_MS = 60_000  # For clocks that disagree.
_REQUEST_ID_MAC_BYTES = 12
_REQUEST_ID_PATTERN = "req-[A-Za-z0-9_-]{48}"
_REQUEST_ID = re.compile(_REQUEST_ID_PATTERN)
_EVENT_ID_VERSION = 2
_EVENT_ID = re.compile(
    rf"(?P<stem>(?P<request>{_REQUEST_ID_PATTERN})\.{_EVENT_ID_VERSION}\.(?P<rank>[0-9]{{1,9}})"
    r"\.(?P<cached>[0-9]{0,9})\.(?P<identity>[0-9a-f]{1,16})-(?P<model>[0-9a-f]{1,12})"
    r"\.(?P<attempt>(?:[0-9a-f]{1,8}-){2}[0-9a-f]{1,8})?\.(?P<dating>[wsc])(?P<token_ms>[0-9a-f]{1,12})"
    r"\.(?P<source>[A-Za-z0-9_-]*)~(?P<dialect>[A-Za-z0-9_-]*)"
    r"\.(?P<plan_number>[0-9a-f]{1,4})/(?P<plan>(?:[^/]*/){3}.*?)"
    r"(?:~r(?P<retired>(?:[0-9a-f]{4})+))?"
    r"(?:~w(?P<window>[0-9]{1,9})s(?P<seed>[0-9a-f]{1,14}))?(?:~(?P<cut>[0-9]{1,9}))?\.)"
    r"(?P<mark>(?:[0-9a-f]{1,8}\.){2}[012])\.(?P<sealed>[0-9a-f]{36})(?P<unopened>-)?",
    re.ASCII,
)


class Outline(NamedTuple):
    """As much of a plan as every outcome must show."""

    prefill_pod: str
    decode_pod: str
    transport: str
    reason: str
    number: int = 0  # See `Plan`.


class Attempt(NamedTuple):
    """One making of a reply, on engines that may not repeat themselves."""

    number: int  # See `lanternfall.protocol.attempts`.
    branch: int  # The number of the attempt that began this version of the reply, or 0 for the first.
    pod_run: int  # Changes when its decode pod restarts. 0 if it is not known.


def pod_run_of(incarnation: int) -> int:
    return incarnation % 0xFFFF + 1 if incarnation else 0


class Dating(StrEnum):
    """How an event id's age is told. Only tokens renew it, or a client could keep an old id young for ever."""

    WAITING = "w"  # Its connection has sent no token, so it is as old as the id that was resumed from.
    STREAMING = "s"  # It is as old as its event.
    COMPLETED = "c"  # Its connection knew that the reply had completed, so it never counts as recent.


class Stem(Struct, frozen=True, gc=False):
    """The part of an event id that stays the same from one event to the next."""

    rank: int
    cached_tokens: int | None
    identity: int  # `Request.identity`.
    attempt: Attempt | None  # None where every attempt makes the same reply.
    dating: Dating
    token_ms: int  # From the request's arrival to the last token before this connection.
    plan: Outline
    model_tag: int  # `ApiModel.tag`.
    # The length of a prompt that was cut to fit the engines' window, since another scheduler may know another.
    cut_to_tokens: int = 0
    window_tokens: int = 0  # As in `Request`, like the next.
    call_seed: int = 0
    retired: tuple[int, ...] = ()  # As in `Fact`.

    def around_marks(self, request_id: str) -> tuple[str, str]:
        """Spells what comes before its marks, and what comes after them."""
        cached = "" if self.cached_tokens is None else self.cached_tokens
        attempt = "{:x}-{:x}-{:x}".format(*self.attempt) if self.attempt else ""
        prefill_pod, decode_pod, transport, reason, number = self.plan
        # Clients treat an id as one word.
        plan = f"{number:x}/{prefill_pod}/{decode_pod}/{transport}/{reason}".replace(" ", "_")
        if self.retired:
            plan += "~r" + "".join([f"{tag:04x}" for tag in self.retired])
        if self.window_tokens or self.call_seed:
            plan += f"~w{self.window_tokens}s{self.call_seed:x}"
        if self.cut_to_tokens:
            plan += f"~{self.cut_to_tokens}"
        before = (
            f"{request_id}.{_EVENT_ID_VERSION}.{self.rank}.{cached}.{self.identity:x}-{self.model_tag:x}"
            f".{attempt}.{self.dating!s}{self.token_ms:x}."
        )
        return before, f".{plan}."


@dataclass(slots=True, frozen=True)
class ResumeToken:
    """What an event id says."""

    signed_id: RequestRef
    stem: Stem
    source_mark: str  # What the position leaves unsaid: why the reply stopped, or a passthrough's transcript.
    dialect_mark: str
    position: int
    digest: int  # Of the tokens before `position`.
    left_ms: int  # Until the deadline, when the event was sent. It bounds what a slow clock can add.
    end: int  # Whether and why the reply has ended: `GOES_ON`, `STOPPED` or `AT_LENGTH`.
    is_unopened: bool  # The id is from the headers, and the client lacks even the opening event.

    @property
    def token_at_ms(self) -> int:
        """When its last token was sent. With a deadline too far off to count down to, this is an earlier time."""
        if self.stem.dating is Dating.STREAMING and self.left_ms < _MAX_LEFT_MS:
            return max(self.signed_id.deadline_ms - self.left_ms, self.signed_id.arrived_ms)
        return self.signed_id.arrived_ms + self.stem.token_ms

    @property
    def expires_ms(self) -> int:
        """A request with a distant deadline is settled a day after its last ending, and no resume may follow."""
        return self.token_at_ms + RESUMABLE_FOR_MS - _EXPIRY_SLACK_MS

    def allowed_ms(self, now_ms: int) -> int:
        """How long a resume may run."""
        by_clock_ms = self.signed_id.deadline_ms - now_ms
        return by_clock_ms if self.left_ms == _MAX_LEFT_MS else min(by_clock_ms, self.left_ms)


def _read_stem(parts: re.Match[str]) -> Stem:
    prefill_pod, decode_pod, transport, reason = parts["plan"].split("/", 3)
    return Stem(
        rank=int(parts["rank"]),
        cached_tokens=int(parts["cached"]) if parts["cached"] else None,
        identity=int(parts["identity"], 16),
        attempt=Attempt(*(int(each, 16) for each in parts["attempt"].split("-")))
        if parts["attempt"]
        else None,
        dating=Dating(parts["dating"]),
        token_ms=int(parts["token_ms"], 16),
        plan=Outline(
            prefill_pod, decode_pod, transport, reason.replace("_", " "), int(parts["plan_number"], 16)
        ),
        model_tag=int(parts["model"], 16),
        cut_to_tokens=int(parts["cut"] or 0),
        window_tokens=int(parts["window"] or 0),
        call_seed=int(parts["seed"] or "0", 16),
        retired=tuple([int(tag, 16) for tag in re.findall("....", parts["retired"] or "")]),
    )


def claimed_in(event_id: bytes) -> tuple[str, Stem | None]:
    """The request and the stem that an event id claims. Only its body could prove the stem."""
    parts = _EVENT_ID.fullmatch(event_id.decode(errors="replace").strip())
    return (parts["request"], _read_stem(parts)) if parts else ("", None)


def cut_to_tokens_in(event_id: bytes) -> int:
    """What an event id claims, or 0. Its signature can be checked only against the prompt as it was cut."""
    _, stem = claimed_in(event_id)
    return stem.cut_to_tokens if stem else 0


def place_in(event_id: bytes) -> tuple[int, str]:
    """The position and the dialect's mark that an event id claims. Only its body could prove them."""
    parts = _EVENT_ID.fullmatch(event_id.decode(errors="replace").strip())
    return (int(parts["mark"].partition(".")[0], 16), parts["dialect"]) if parts else (0, "")


def model_tag_in(event_id: bytes) -> int | None:
    """Which model an event id claims to be of. Its signature can be checked only with that model's tokenizer."""
    parts = _EVENT_ID.fullmatch(event_id.decode(errors="replace").strip())
    tag = int(parts["model"], 16) if parts else 0
    return tag if tag == _with_checksum(tag >> 16) else None


def model_tag_of(name: str) -> int:
    return _with_checksum(crc32(name.encode()))


def _with_checksum(number: int) -> int:
    """So that a damaged tag is not taken for that of a model which this scheduler has yet to hear of."""
    return number << 16 | crc32(number.to_bytes(4)) & 0xFFFF


def read_unverified(request_id: str) -> RequestRef | None:
    """What an id claims. Its signature cannot be checked without its tenant's name."""
    if not _REQUEST_ID.fullmatch(request_id):
        return None
    page, _, word, low = _REQUEST_ID_FIELDS.unpack_from(urlsafe_b64decode(request_id.removeprefix("req-")))
    high, arrived_ms = divmod(word, 2**_ARRIVAL_BITS)
    return RequestRef(request_id, page, arrived_ms, arrived_ms + (high << 32 | low))


def allowed_s(request_id: str) -> float:
    """From a request's arrival to its deadline, as its id claims. 0 if that is no id."""
    claimed = read_unverified(request_id)
    return (claimed.deadline_ms - claimed.arrived_ms) / 1000 if claimed else 0.0


class IdSigner:
    """Issues and verifies ids, with a key that every scheduler derives from the cluster's secret."""

    def __init__(self, secret: bytes, model_digest: str = "") -> None:
        self._model = model_digest.encode()  # A reply that one model began is not resumed on another.
        self._key = blake2s(b"request and event ids\0" + secret).digest()

    def issue(self, tenant: str, page: int, arrived_ms: int, allowed_ms: int) -> RequestRef:
        high, low = divmod(allowed_ms, 2**32)
        nonce = int.from_bytes(os.urandom(4))
        fields = _REQUEST_ID_FIELDS.pack(page, nonce, high << _ARRIVAL_BITS | arrived_ms, low)
        name = urlsafe_b64encode(fields + self._request_id_mac(tenant, fields)).decode()
        return RequestRef(f"req-{name}", page, arrived_ms, arrived_ms + allowed_ms)

    def read_request_id(self, tenant: str, request_id: str) -> RequestRef | None:
        """`None` alike for an id that was never issued and for another tenant's."""
        if not (signed_id := read_unverified(request_id)):
            return None
        signed = urlsafe_b64decode(request_id.removeprefix("req-"))
        fields, mac = signed[: _REQUEST_ID_FIELDS.size], signed[_REQUEST_ID_FIELDS.size :]
        return signed_id if compare_digest(mac, self._request_id_mac(tenant, fields)) else None

    def digest_key(self, request_id: str) -> int:
        """The key of the running digest of that request's reply. No client ever learns it."""
        return int.from_bytes(blake2s(request_id.encode(), key=self._key, person=b"reply").digest()[:8])

    def event_key(self, fingerprint: bytes, stem: bytes) -> bytes:
        return blake2s(self._model + fingerprint + stem, key=self._key, person=b"event").digest()

    def read_resume_token(self, tenant: str, fingerprint: bytes, event_id: bytes) -> ResumeToken:
        parts = _EVENT_ID.fullmatch(event_id.decode(errors="replace").strip())
        if parts and (signed_id := self.read_request_id(tenant, parts["request"])):
            key = self.event_key(fingerprint, parts["stem"].encode())
            if (digest := unseal(key, parts["mark"].encode(), bytes.fromhex(parts["sealed"]))) is not None:
                position, left_ms, end = (int(number, 16) for number in parts["mark"].split("."))
                is_unopened = bool(parts["unopened"])
                return ResumeToken(
                    signed_id,
                    _read_stem(parts),
                    parts["source"],
                    parts["dialect"],
                    position,
                    digest,
                    left_ms,
                    end,
                    is_unopened,
                )
        raise _foreign_event_id()

    def check_owner(self, tenant: str, event_id: bytes) -> None:
        """As much of `read_resume_token`'s check as needs no body: the id names one of this tenant's requests."""
        if not self.read_request_id(tenant, event_id.decode(errors="replace").strip().partition(".")[0]):
            raise _foreign_event_id()

    def _request_id_mac(self, tenant: str, fields: bytes) -> bytes:
        return blake2s(fields + tenant.encode(), key=self._key, person=b"ticket").digest()[
            :_REQUEST_ID_MAC_BYTES
        ]


def _foreign_event_id() -> ApiError:
    return invalid("Last-Event-ID", "is not from a stream of this request and key", "invalid_event_id")
