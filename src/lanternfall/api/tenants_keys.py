"""Who is asking, and whether they are within their limits.

Only hashes of keys are kept. Keys are long and random, so a fast hash is enough, and the time that a look-up
takes can tell an attacker about a hash at most.
"""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import replace
from hashlib import sha256

from msgspec import Struct

from lanternfall.api.errors import ApiError
from lanternfall.api.tenants import Quota, Quotas
from lanternfall.config.fleet import Fleet, Tenant

UNAUTHENTICATED = "strangers"  # The cache domain of all who call `/tokenize` without a key.
BAD_KEY = ApiError(401, "invalid_api_key", "Send a valid key as `Authorization: Bearer KEY`.")


class TenantTotals(Struct, gc=False):
    """Since this scheduler started. A resume is no new request, but its tokens and its ending count."""

    offered: int = 0  # With those that were malformed.
    rate_limited: int = 0  # Refused by the tenant's own limits.
    refused: int = 0  # By the planner, or given up by the client before that had answered.
    completed: int = 0
    prompt_tokens: int = 0
    output_tokens: int = 0  # Counted when a connection ends.
    first_tokens: int = 0
    ttft_s: float = 0.0  # Summed over those.


class Account:
    """One tenant at one scheduler."""

    def __init__(self, tenant: Tenant, quota: Quota) -> None:
        self.tenant, self.quota = tenant, quota
        self.name, self.cache_domain = tenant.name, _cache_domain(tenant)
        self.totals = TenantTotals()
        self.open_streams = 0  # With the resumes that wait for a place among them.
        self._paid_until_s = float("-inf")

    def set_tenant(self, tenant: Tenant) -> None:
        if tenant.max_requests_per_s != self.tenant.max_requests_per_s:
            self._paid_until_s = float("-inf")
        self.tenant, self.cache_domain = tenant, _cache_domain(tenant)

    @property
    def is_at_stream_limit(self) -> bool:
        return self.tenant.max_streams is not None and self.open_streams >= self.tenant.max_streams

    def check_streams(self) -> None:
        if self.is_at_stream_limit:
            self.totals.rate_limited += 1
            problem = f"This key may have {self.tenant.max_streams} open requests here."
            raise ApiError(429, "rate_limit_exceeded", problem)

    def admit(self, now_s: float) -> None:
        """Allows a burst of one second's requests."""
        self.totals.offered += 1
        self.check_streams()
        if rate := self.tenant.max_requests_per_s:
            paid_until_s = max(self._paid_until_s, now_s)
            if paid_until_s - now_s > max(0.0, 1 - 1 / rate) + 1e-6:
                self.totals.rate_limited += 1
                raise ApiError(
                    429, "rate_limit_exceeded", f"This key may send {rate:g} requests a second here."
                )
            self._paid_until_s = paid_until_s + 1 / rate


class Keyring:
    def __init__(self, fleet: Fleet, quotas: Quotas) -> None:
        # By name. A tenant that is removed stays here, with no key: its streams run on, and can be looked up.
        self.accounts: dict[str, Account] = {}
        self._quotas = quotas
        self.set_tenants(fleet.tenants)

    def set_tenants(self, tenants: Sequence[Tenant]) -> None:
        self._quotas.set_tenants(tenants)
        for tenant in tenants:
            account = Account(tenant, self._quotas.of_tenant[tenant.name])
            self.accounts.setdefault(tenant.name, account).set_tenant(tenant)
        self._by_key = {key: self.accounts[tenant.name] for tenant in tenants for key in tenant.key_sha256}

    def account_for(self, authorization: bytes) -> Account:
        if account := self.find(authorization):
            return account
        raise replace(BAD_KEY)

    def find(self, authorization: bytes) -> Account | None:
        scheme, _, key = authorization.partition(b" ")
        account = self._by_key.get(sha256(key.strip()).hexdigest())
        return account if scheme.lower() == b"bearer" else None


def cache_domains(fleet: Fleet) -> list[str]:
    """The one whose tenants weigh most comes first, since it will probably send most.

    The unauthenticated callers' is last.
    """
    weights = defaultdict[str, float](float)
    for tenant in fleet.tenants:
        weights[_cache_domain(tenant)] += tenant.weight
    return [*sorted(weights, key=lambda domain: -weights[domain]), UNAUTHENTICATED]


def _cache_domain(tenant: Tenant) -> str:
    """The two kinds are kept apart, so that naming a domain after a tenant does not join that tenant's cache."""
    return f"domain {tenant.cache_domain}" if tenant.cache_domain else f"tenant {tenant.name}"
