"""Signed request ids and event ids, with which any scheduler can resume a stream that it has never seen.

A request id proves that this tenant's request was accepted, and carries its deadline and its page of the request
log. An event id is a resume token: it says how much of the reply the client has, and outlines the plan, which
only a dead or frozen scheduler might otherwise know. Its key is derived from the tenant and from everything that
decides the reply, so it is worthless with any other request. Neither needs the store. What changes from one event
to the next is written and signed by `native.events.SseEncoder`.

A deadline in an id is read by other schedulers, so it is written in the time of the `FleetClock`, which they share.
"""

import asyncio
import logging
import os
import re
import struct
import time
from base64 import urlsafe_b64decode, urlsafe_b64encode
from dataclasses import dataclass
from hashlib import blake2s
from hmac import compare_digest
from math import copysign
from statistics import median_high, median_low

from lanternfall.api.errors import ApiError, invalid
from lanternfall.api.request_log.records import Outline
from lanternfall.native.events import unseal
from lanternfall.protocol.node import Node
from lanternfall.protocol.peers import AskTime, TellTime

log = logging.getLogger(__name__)

_REQUEST_ID_FIELDS = struct.Struct("<QIQI")  # Page, nonce, arrival, time allowed.
_ARRIVAL_BITS = 48  # The other 16 bits of that field are the high bits of the time allowed.
_MAX_LEFT_MS = 2**32 - 1  # An event id carries this when 49 days or more are left.
_NO_DEADLINE_MS = 30 * 365 * 24 * 3600 * 1000
_REQUEST_ID_MAC_BYTES = 12
_REQUEST_ID_PATTERN = "req-[A-Za-z0-9_-]{48}"
_EVENT_ID = re.compile(
    rf"(?P<stem>(?P<request>{_REQUEST_ID_PATTERN})\.(?P<number>[0-9]{{1,9}})"
    r"(?:-(?P<turn>[0-9]{1,15}))?\.(?P<cached>[0-9]{0,9})"
    r"(?:~(?P<transcript>[A-Za-z0-9_-]+))?\."
    r"(?P<plan>(?:[^/]*/){3}.*)\.)"
    r"(?P<mark>(?:[0-9a-f]{1,8}\.){2}[012])\.(?P<sealed>[0-9a-f]{36})(?P<unopened>-)?",
    re.ASCII,
)


@dataclass(slots=True, frozen=True)
class RequestId:
    """What a request id says. Times are on the fleet's clock."""

    id: str
    page: int
    arrived_ms: int
    deadline_ms: int

    @property
    def has_call_key(self) -> bool:
        """Whether the request came with one. That is the last bit of the nonce."""
        return bool(_REQUEST_ID_FIELDS.unpack_from(urlsafe_b64decode(self.id.removeprefix("req-")))[1] & 1)

    @property
    def has_deadline(self) -> bool:
        return self.deadline_ms - self.arrived_ms < _NO_DEADLINE_MS


@dataclass(slots=True, frozen=True)
class ResumeToken:
    """What an event id says."""

    signed_id: RequestId
    connection_number: int  # 0 on the first connection, and higher with each resume.
    cached_tokens: int | None
    plan: Outline
    position: int
    digest: int  # Of the tokens before `position`.
    left_ms: int  # Until the deadline, when the event was sent. It bounds what a slow clock can add.
    end: int  # Whether and why the reply has ended: `GOES_ON`, `STOPPED` or `AT_LENGTH`.
    # What the position leaves unsaid: why the reply stopped, or for a passthrough, `Transcript.mark`.
    transcript: str = ""
    is_unopened: bool = False  # The id is from the headers, and the client lacks even the opening event.
    reply_turn: int = 0  # On a real engine, which of a request's replies this is: see `records`.

    def allowed_ms(self, now_ms: int) -> int:
        """How long a resume may run."""
        by_clock_ms = self.signed_id.deadline_ms - now_ms
        return by_clock_ms if self.left_ms == _MAX_LEFT_MS else min(by_clock_ms, self.left_ms)


def event_stem(
    request_id: str,
    connection_number: int,
    cached_tokens: int | None,
    plan: Outline,
    transcript: str = "",
    reply_turn: int = 0,
) -> bytes:
    """The part of an event id that changes only when the plan does, unless the reply is a passthrough."""
    reason = plan.reason.replace(" ", "_")  # Clients treat an id as one word.
    outline = f"{plan.prefill_pod}/{plan.decode_pod}/{plan.transport}/{reason}"
    cached = "" if cached_tokens is None else cached_tokens
    number = f"{connection_number}-{reply_turn}" if reply_turn else connection_number
    return f"{request_id}.{number}.{cached}{transcript and '~'}{transcript}.{outline}.".encode(
        "ascii", "replace"
    )


def read_unverified(request_id: str) -> RequestId | None:
    """What an id claims. Its signature cannot be checked without its tenant's name."""
    if not re.fullmatch(_REQUEST_ID_PATTERN, request_id):
        return None
    page, _, word, low = _REQUEST_ID_FIELDS.unpack_from(urlsafe_b64decode(request_id.removeprefix("req-")))
    high, arrived_ms = divmod(word, 2**_ARRIVAL_BITS)
    return RequestId(request_id, page, arrived_ms, arrived_ms + (high << 32 | low))


def allowed_s(request_id: str) -> float:
    """From a request's arrival to its deadline, as its id claims. 0 if that is no id."""
    claimed = read_unverified(request_id)
    return (claimed.deadline_ms - claimed.arrived_ms) / 1000 if claimed else 0.0


class IdSigner:
    """Issues and verifies ids, with a key that every scheduler derives from the cluster's secret."""

    def __init__(self, secret: bytes, model_digest: str = "") -> None:
        self._model = model_digest.encode()  # A reply that one model began is not resumed on another.
        self._key = blake2s(b"request and event ids\0" + secret).digest()

    def issue(
        self, tenant: str, page: int, arrived_ms: int, allowed_ms: int, has_call_key: bool = False
    ) -> RequestId:
        high, low = divmod(allowed_ms, 2**32)
        nonce = int.from_bytes(os.urandom(4)) & ~1 | has_call_key
        fields = _REQUEST_ID_FIELDS.pack(page, nonce, high << _ARRIVAL_BITS | arrived_ms, low)
        name = urlsafe_b64encode(fields + self._request_id_mac(tenant, fields)).decode()
        return RequestId(f"req-{name}", page, arrived_ms, arrived_ms + allowed_ms)

    def read_request_id(self, tenant: str, request_id: str) -> RequestId | None:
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
                prefill_pod, decode_pod, transport, reason = parts["plan"].split("/", 3)
                plan = Outline(prefill_pod, decode_pod, transport, reason.replace("_", " "))
                cached_tokens = int(parts["cached"]) if parts["cached"] else None
                return ResumeToken(
                    signed_id,
                    int(parts["number"]),
                    cached_tokens,
                    plan,
                    position,
                    digest,
                    left_ms,
                    end,
                    parts["transcript"] or "",
                    bool(parts["unopened"]),
                    int(parts["turn"] or 0),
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


ASK_EVERY_S = 5.0
_LONGEST_TRIP_S = 1.0  # An answer that took longer is too imprecise to use.
_STEP_S = 0.01  # A larger jump means that our own wall clock has been set.
_REMEMBERED = (
    256  # Departed schedulers' wall clocks still count, so that losing some does not move the median.
)
_SETTLE_S = 10.0  # How long a new fleet waits for the last of its clocks.
_SLEW = 0.001  # Seconds a second: twice the most that NTP corrects a clock's rate by.
_FAR_OFF_S = 5.0
_UPTIME = getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC)  # It runs on while the machine is suspended.


class FleetClock:
    """The time that deadlines are written in. It starts at the median of the schedulers' wall clocks, and runs on.

    A deadline travels in a request's id, and is read by whichever scheduler resumes the stream or writes its
    final record. So they must agree, and the time must not jump: forwards would fail streams with time to spare,
    and backwards would reopen requests that are final. No vote of wall clocks can ensure that, since of two
    nobody knows which is wrong. So once the time is settled, schedulers take it from each other, a newcomer too,
    and the wall clocks only draw it very slowly towards where most of them are.
    """

    def __init__(self, node: Node) -> None:
        self._node = node
        # An epoch is what another clock read when our uptime was 0.
        self._wall_epochs_s: dict[str, float] = {}
        # How far each other's settled time is ahead of ours, and when that was heard.
        self._leads_s: dict[str, tuple[float, float]] = {}
        self._slew = 0.0
        self._started_s = self._chosen_s = _uptime_s()
        self._epoch_s = self._own_epoch_s = _own_epoch_s()
        self._is_settled = self._is_far_off = False
        node.handlers |= {AskTime: self._on_ask, TellTime: self._on_tell}

    def now_s(self) -> float:
        if not self._is_settled and abs(_own_epoch_s() - self._own_epoch_s) > _STEP_S:
            self._choose()
        uptime_s = _uptime_s()
        return self._epoch_s + uptime_s + self._slew * (uptime_s - self._chosen_s)

    @property
    def has_heard_most(self) -> bool:
        others = len(self._others())
        if not others:  # This node may just not have read the membership yet, and any fleet can gain one.
            has_read = len(self._node.members) > 1 or _uptime_s() > self._started_s + _SETTLE_S
            return has_read and self._in_fleet() <= 1
        return 2 * len(self._wall_epochs_s) > others

    def ask(self) -> None:
        self._choose()
        self._node.io.broadcast(self._others(), AskTime(_uptime_s()))

    async def keep_asking(self) -> None:
        while True:
            self.ask()
            await asyncio.sleep(ASK_EVERY_S)

    def _others(self) -> list[str]:
        return [name for name in self._node.names_of("scheduler") if name != self._node.io.me.name]

    def _in_fleet(self) -> int:
        return sum(region.schedulers for region in self._node.config.fleet.regions)

    def _on_ask(self, sender: str, ask: AskTime) -> None:
        self._node.io.send(sender, TellTime(ask.asked_s, time.time(), self.now_s() * self._is_settled))

    def _on_tell(self, sender: str, tell: TellTime) -> None:
        trip_s = _uptime_s() - tell.asked_s
        if not 0 <= trip_s <= _LONGEST_TRIP_S:
            return

        def lead_s(read_s: float, ours_s: float) -> float:
            """A clock that is within the measurement's error of ours is taken to agree with it."""
            ahead_s = read_s + trip_s / 2 - ours_s
            return ahead_s if abs(ahead_s) > trip_s / 2 else 0.0

        own_s = _own_epoch_s()
        self._wall_epochs_s.pop(sender, None)
        self._wall_epochs_s[sender] = own_s + lead_s(tell.wall_s, own_s + _uptime_s())
        if len(self._wall_epochs_s) > _REMEMBERED:
            del self._wall_epochs_s[next(iter(self._wall_epochs_s))]
        if tell.fleet_s:
            ours_s = self.now_s()
            self._leads_s[sender] = lead_s(tell.fleet_s, ours_s), _uptime_s()
        self._choose()

    def _choose(self) -> None:
        now_s, self._own_epoch_s = _uptime_s(), _own_epoch_s()
        self._epoch_s, self._chosen_s = self._epoch_s + self._slew * (now_s - self._chosen_s), now_s
        walls_s = [self._own_epoch_s, *self._wall_epochs_s.values()]
        fresh = {name: each for name, each in self._leads_s.items() if now_s < each[1] + 3 * ASK_EVERY_S}
        leads_s = [lead_s for lead_s, _ in fresh.values()] + [0.0] * self._is_settled
        # The higher of two, since a machine that was stopped has lost time, and none gains it.
        step_s = median_high(leads_s) if leads_s else median_low(walls_s) - self._epoch_s
        self._epoch_s += step_s
        self._leads_s = {name: (lead_s - step_s, heard_s) for name, (lead_s, heard_s) in fresh.items()}
        off_s = min(max(self._epoch_s, median_low(walls_s)), median_high(walls_s)) - self._epoch_s
        self._slew = copysign(_SLEW, off_s) if abs(off_s) > _STEP_S else 0.0
        if abs(off_s) > _FAR_OFF_S and not self._is_far_off:
            log.warning("most wall clocks are %+.0f s from the fleet's time, which keeps its pace", off_s)
        self._is_far_off = abs(off_s) > _FAR_OFF_S
        if leads_s or len(walls_s) >= self._in_fleet() or now_s > self._started_s + _SETTLE_S:
            self._is_settled |= self.has_heard_most


def _uptime_s() -> float:
    return time.clock_gettime(_UPTIME)


def _own_epoch_s() -> float:
    return time.time() - _uptime_s()
