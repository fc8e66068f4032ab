"""The old request ids. The records name no tenant, but each id is signed together with its tenant's name."""

import struct
from base64 import urlsafe_b64decode
from collections.abc import Iterable
from hashlib import blake2s
from typing import NamedTuple

_FIELDS = struct.Struct("<QIQI")  # Page, nonce, arrival, time allowed.
_ARRIVAL_BITS = 48  # The other 16 bits of that field are the high bits of the time allowed.
_NO_DEADLINE_MS = 30 * 365 * 24 * 3600 * 1000


class RequestId(NamedTuple):
    id: str
    page: int
    arrived_ms: int
    deadline_ms: int

    @classmethod
    def read(cls, request_id: str) -> "RequestId":
        page, _, word, low = _FIELDS.unpack_from(_signed(request_id))
        high, arrived_ms = divmod(word, 2**_ARRIVAL_BITS)
        return cls(request_id, page, arrived_ms, arrived_ms + (high << 32 | low))

    @property
    def has_deadline(self) -> bool:
        return self.deadline_ms - self.arrived_ms < _NO_DEADLINE_MS


class Owners:
    """Finds a request's tenant, by trying its signature with each name."""

    def __init__(self, secret: bytes, tenants: Iterable[str]) -> None:
        self._key = blake2s(b"request and event ids\0" + secret).digest()
        self._tenants = list(tenants)  # The one that was found last comes first, so busy ones are found soon.

    def of(self, request_id: str) -> str | None:
        signed = _signed(request_id)
        fields, mac = signed[: _FIELDS.size], signed[_FIELDS.size :]
        for place, tenant in enumerate(self._tenants):
            if blake2s(fields + tenant.encode(), key=self._key, person=b"ticket").digest().startswith(mac):
                self._tenants.insert(0, self._tenants.pop(place))
                return tenant
        return None


def _signed(request_id: str) -> bytes:
    return urlsafe_b64decode(request_id.removeprefix("req-"))
