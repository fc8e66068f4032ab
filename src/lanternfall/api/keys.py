"""Who is asking, and whether they are within their limits.

Only hashes of keys are kept. Keys are long and random, so a fast hash is enough, and the time that a look-up
takes can tell an attacker about a hash at most.
"""

from hashlib import sha256

from lanternfall.api.errors import ApiError
from lanternfall.model.fleet import Fleet, Tenant

STRANGERS = "strangers"  # The cache domain of all who call `/tokenize` without a key.


class Account:
    """One tenant at one scheduler."""

    def __init__(self, tenant: Tenant) -> None:
        self.tenant = tenant
        self.name = tenant.name
        # Kept apart, so that naming a domain after a tenant does not join that tenant's cache.
        self.cache_domain = (
            f"domain {tenant.cache_domain}" if tenant.cache_domain else f"tenant {tenant.name}"
        )
        self.open_streams = 0
        self._paid_until_s = float("-inf")

    def admit(self, now_s: float) -> None:
        """Allows a burst of one second's requests."""
        max_streams, rate = self.tenant.max_streams, self.tenant.max_requests_per_s
        if max_streams and self.open_streams >= max_streams:
            raise ApiError(429, "rate_limit_exceeded", f"This key may have {max_streams} open requests here.")
        if rate:
            paid_until_s = max(self._paid_until_s, now_s)
            if paid_until_s - now_s > max(0.0, 1 - 1 / rate) + 1e-6:
                raise ApiError(
                    429, "rate_limit_exceeded", f"This key may send {rate:g} requests a second here."
                )
            self._paid_until_s = paid_until_s + 1 / rate


class Keyring:
    def __init__(self, fleet: Fleet) -> None:
        accounts = map(Account, fleet.tenants)
        self._accounts = {digest: account for account in accounts for digest in account.tenant.key_sha256}

    def account_for(self, authorization: bytes) -> Account:
        if account := self._find(authorization):
            return account
        raise ApiError(401, "invalid_api_key", "Send a valid key as `Authorization: Bearer KEY`.")

    def cache_domain_of(self, authorization: bytes) -> str:
        """For a route that needs no key."""
        account = self._find(authorization)
        return account.cache_domain if account else STRANGERS

    def _find(self, authorization: bytes) -> Account | None:
        scheme, _, key = authorization.partition(b" ")
        account = self._accounts.get(sha256(key.strip()).hexdigest())
        return account if scheme.lower() == b"bearer" else None


def cache_domains(fleet: Fleet) -> list[str]:
    """In the order of the fleet's tenants, and the strangers' last."""
    return [*dict.fromkeys(Account(tenant).cache_domain for tenant in fleet.tenants), STRANGERS]
