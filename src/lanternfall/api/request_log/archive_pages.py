"""Chooses each request's page of the request log, and with it the part of the store's room that its records take.

A full store drops its oldest records, so in one common room a busy tenant would erase a quiet one's. Where there
are several tenants, more room is therefore reserved, and divided by weight and among the schedulers. A tenant's
requests go there only at the rate at which its part lasts for the whole retention time, so no tenant can fill the
reserve. Its other requests go to the common room. No request is refused for this.

A resume must write to its request's page, so part of each share is kept for resumes: enough for seven resumes here
of every stream that the tenant can have begun in one burst at all the schedulers. Beyond that, a resume gets 503.
"""

import os
from dataclasses import dataclass

from lanternfall.api.request_log.archive import RESERVED_PAGES, RETENTION_S, Archive, reserved_bytes
from lanternfall.config.fleet import Fleet

PAGE_REQUESTS, PAGE_S = 4096, 20.0  # Larger pages make fuller messages, and slower look-ups.
_REQUEST_BYTES, _RESUME_BYTES = (
    1000,
    400,
)  # In the store, with room to spare: records there are seldom batched.


@dataclass(slots=True)
class _Series:
    """Numbers are random, so a restart needs no memory of them."""

    numbers: range
    page: int = 0
    room: int = 0
    until_s: float = 0.0

    def next(self, now_s: float) -> int:
        if self.room <= 0 or now_s > self.until_s:
            first, stop = self.numbers.start, self.numbers.stop
            self.page = first + int.from_bytes(os.urandom(8)) % (stop - first)
            self.room, self.until_s = PAGE_REQUESTS, now_s + PAGE_S
        self.room -= 1
        return self.page


@dataclass(slots=True)
class _TenantShare:
    """One tenant's part of the reserve at this scheduler. What it has used drains away as its records expire."""

    size_bytes: float = 0.0
    used_bytes: float = 0.0
    drained_s: float = 0.0

    def take(self, size_bytes: int, up_to_fraction: float, now_s: float) -> bool:
        if now_s > self.drained_s:
            drained_bytes = (now_s - self.drained_s) / RETENTION_S * self.size_bytes / 2
            self.used_bytes, self.drained_s = max(self.used_bytes - drained_bytes, 0.0), now_s
        if self.used_bytes >= up_to_fraction * self.size_bytes:
            return False
        self.used_bytes += size_bytes
        return True


class Pages:
    def __init__(self, fleet: Fleet, archive: Archive | None = None) -> None:
        self._archive = archive
        self._common, self._reserved = _Series(range(RESERVED_PAGES.stop, 2**64)), _Series(RESERVED_PAGES)
        self._shares: dict[str, _TenantShare] = {}
        self.reconfigure(fleet)

    @property
    def needs_reserve(self) -> bool:
        return len(self._shares) > 1

    def reconfigure(self, fleet: Fleet) -> None:
        schedulers = max(sum(region.schedulers for region in fleet.regions), 1)
        bytes_per_weight = reserved_bytes(fleet) / schedulers / sum(each.weight for each in fleet.tenants)
        self._burst_fraction = 1 / (8 * schedulers)
        self._shares = {each.name: self._shares.get(each.name, _TenantShare()) for each in fleet.tenants}
        for tenant in fleet.tenants:
            self._shares[tenant.name].size_bytes = tenant.weight * bytes_per_weight

    def next(self, tenant: str, now_s: float) -> int:
        share = self._shares.get(tenant) if self._archive and self._archive.has_reserve else None
        is_reserved = share and share.take(_REQUEST_BYTES, self._burst_fraction, now_s)
        return (self._reserved if is_reserved else self._common).next(now_s)

    def admit_resume(self, tenant: str, page: int, now_s: float) -> bool:
        share = self._shares.get(tenant) if page in RESERVED_PAGES and self.needs_reserve else None
        return not share or share.take(_RESUME_BYTES, 1 / 2, now_s)
