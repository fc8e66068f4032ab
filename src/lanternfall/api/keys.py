"""Who is asking, and whether they are within their limits.

Only hashes of keys are kept. Keys are long and random, so a fast hash is enough, and the time that a look-up
takes can tell an attacker about a hash at most.
"""

from dataclasses import replace
from hashlib import sha256

from lanternfall.api.errors import ApiError
from lanternfall.api.quotas import Quota, Quotas
from lanternfall.model.fleet import Fleet, Tenant

STRANGERS = "strangers"  # The cache domain of all who call `/tokenize` without a key.
BAD_KEY = ApiError(401, "invalid_api_key", "Send a valid key as `Authorization: Bearer KEY`.")


class Account:
    """One tenant at one scheduler."""

    def __init__(self, tenant: Tenant, quota: Quota) -> None:
        self.tenant, self.quota = tenant, quota
        self.name, self.cache_domain = tenant.name, _cache_domain(tenant)
        self.open_streams = 0  # With the resumes that wait for a place among them.
        self._paid_until_s = float("-inf")

    @property
    def is_at_stream_limit(self) -> bool:
        return self.tenant.max_streams is not None and self.open_streams >= self.tenant.max_streams

    def check_streams(self) -> None:
        if self.is_at_stream_limit:
            problem = f"This key may have {self.tenant.max_streams} open requests here."
            raise ApiError(429, "rate_limit_exceeded", problem)

    def admit(self, now_s: float) -> None:
        """Allows a burst of one second's requests."""
        self.check_streams()
        if rate := self.tenant.max_requests_per_s:
            paid_until_s = max(self._paid_until_s, now_s)
            if paid_until_s - now_s > max(0.0, 1 - 1 / rate) + 1e-6:
                raise ApiError(
                    429, "rate_limit_exceeded", f"This key may send {rate:g} requests a second here."
                )
            self._paid_until_s = paid_until_s + 1 / rate


class Keyring:
    def __init__(self, fleet: Fleet, quotas: Quotas) -> None:
        accounts = [Account(tenant, quotas.of_tenant[tenant.name]) for tenant in fleet.tenants]
        self._accounts = {digest: account for account in accounts for digest in account.tenant.key_sha256}

    def account_for(self, authorization: bytes) -> Account:
        if account := self.find(authorization):
            return account
        raise replace(BAD_KEY)

    def find(self, authorization: bytes) -> Account | None:
        scheme, _, key = authorization.partition(b" ")
        account = self._accounts.get(sha256(key.strip()).hexdigest())
        return account if scheme.lower() == b"bearer" else None


def cache_domains(fleet: Fleet) -> list[str]:
    """In the order of the fleet's tenants, and the strangers' last."""
    return [*dict.fromkeys(map(_cache_domain, fleet.tenants)), STRANGERS]


def _cache_domain(tenant: Tenant) -> str:
    """The two kinds are kept apart, so that naming a domain after a tenant does not join that tenant's cache."""
    return f"domain {tenant.cache_domain}" if tenant.cache_domain else f"tenant {tenant.name}"
