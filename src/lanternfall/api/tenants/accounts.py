"""Who is calling. Only a tenant that has called lately has an account, so an idle one costs no memory here."""

import time
from collections import OrderedDict
from collections.abc import Collection
from dataclasses import replace
from heapq import nlargest
from itertools import islice
from math import exp, inf
from weakref import WeakValueDictionary

from msgspec import Struct

from lanternfall.api.errors import ApiError
from lanternfall.api.tenants.port_usage import PortUsage
from lanternfall.api.tenants.quotas import Quota, Quotas
from lanternfall.config.directory import TenantDirectory
from lanternfall.config.tenants import Tenant, key_digest
from lanternfall.protocol.tenants import TokenLimit

IDLE_S = 120.0
_RECENT_S = 30.0
_CANDIDATES_FOR_BUSIEST = 500
BAD_KEY = ApiError(401, "invalid_api_key", "Send a valid key as `Authorization: Bearer KEY`.")
NOT_ITS_TENANT = ApiError(
    403,
    "tenant_not_allowed",
    "`X-Tenant` must be sent once, and name a tenant that this key's `may_act_for`, `geos` and `models` cover.",
    "X-Tenant",
)


class TenantTotals(Struct, gc=False):
    """Since its account here was opened. A resume is no new request, but its tokens and its ending count."""

    offered: int = 0  # Malformed requests are included.
    rate_limited: int = 0  # Refused by the tenant's own limits.
    refused: int = 0  # Refused at admission, or abandoned by the client while it waited there.
    completed: int = 0
    prompt_tokens: int = 0
    output_tokens: int = 0  # Counted when a connection ends.
    first_tokens: int = 0
    ttft_s: float = 0.0  # Summed over `first_tokens`.


class Account:
    """One tenant at one scheduler. Its name is the tenant's id."""

    def __init__(self, tenant: Tenant, quota: Quota, directory: TenantDirectory, port: PortUsage) -> None:
        self.tenant, self.quota = tenant, quota
        self._port = port
        self._directory = directory
        self.name, self.cache_domain = tenant.id, _cache_domain(tenant)
        self.has_token_limits = _has_token_limits(tenant)
        self.totals = TenantTotals()
        self.open_streams = 0  # Resumes that wait under `max_streams` are included.
        self._waiting_streams = 0
        self.opened_s = self._called_s = time.monotonic()
        self._recent_calls = 0.0
        self._paid_until_s = self.changed_domain_s = float("-inf")

    def note_call(self, now_s: float) -> None:
        self._recent_calls = self.recent_calls(now_s) + 1
        self._called_s = now_s

    def recent_calls(self, now_s: float) -> float:
        """Returns a count of its calls, in which each fades with age."""
        return self._recent_calls * exp(min(self._called_s - now_s, 0.0) / _RECENT_S)

    def has_called_since(self, since_s: float) -> bool:
        return self._called_s > since_s

    def is_in_use(self, now_s: float) -> bool:
        """Whether a limit would be lifted if this account were forgotten."""
        return self.open_streams > 0 or self._paid_until_s > now_s

    def set_tenant(self, tenant: Tenant) -> None:
        if tenant.max_requests_per_s != self.tenant.max_requests_per_s:
            self._paid_until_s = float("-inf")
        if tenant.cache_domain != self.tenant.cache_domain:
            self.changed_domain_s = time.monotonic()
        self.tenant, self.cache_domain = tenant, _cache_domain(tenant)
        self.has_token_limits = _has_token_limits(tenant)
        self._publish()

    def count_streams(self, change: int, waiting: int) -> None:
        """Other processes hear only of those that do not wait, or two resumes could wait for each other."""
        self.open_streams += change
        self._waiting_streams = waiting
        self._publish()

    def note_request(self, request_id: str, arrived_s: float, tries: int, *, is_running: bool) -> None:
        """Its row has its connection's arrival in place of the time that a tenant has paid until.

        A second row has that connection's `tries_known`, in place of a count of streams.
        """
        if self.tenant.max_streams:  # No tenant's name has a space.
            self._port.publish(f" {request_id}", is_running, arrived_s if is_running else 0.0)
            self._port.publish(f" {request_id} tries", max(tries, 0) * is_running, 0.0)

    def has_newer_connection_elsewhere(self, request_id: str, arrived_s: float) -> bool:
        return self._port.paid_elsewhere_until_s(f" {request_id}") > arrived_s

    def has_earlier_try_elsewhere(self, request_id: str, tries: int) -> bool:
        elsewhere = self._port.streams_elsewhere
        return elsewhere(f" {request_id}") > 0 and elsewhere(f" {request_id} tries") <= tries

    @property
    def streams_elsewhere(self) -> int:
        return self._port.streams_elsewhere(self.name)

    def _publish(self) -> None:
        if self.tenant.max_streams or self.tenant.max_requests_per_s:
            self._port.publish(self.name, self.open_streams - self._waiting_streams, self._paid_until_s)

    def token_limits(self, model: str) -> list[TokenLimit]:
        """A limit on a name that has become an alias covers the models that the alias stands for."""
        tenant = self.tenant
        limits = [(self.name, "", tenant.max_tokens_per_min)] if tenant.max_tokens_per_min else []
        for name, tokens in (tenant.model_tokens_per_min or {}).items():
            if tokens and (name == model or model in self._directory.models_of_alias.get(name, ())):
                limits.append((self.name, name, tokens))
        return limits

    @property
    def stream_limit(self) -> float:
        """What the other processes at this port leave of `max_streams`."""
        limit = self.tenant.max_streams
        return inf if limit is None else limit - self.streams_elsewhere

    def check_streams(self, more: int = 1) -> None:
        if self.tenant.max_streams is not None and self.open_streams + more > self.stream_limit:
            self.totals.rate_limited += 1
            problem = f"This key may have {self.tenant.max_streams} open requests here."
            raise ApiError(429, "rate_limit_exceeded", problem)

    def admit(self, now_s: float) -> None:
        """Allows a burst of one second's requests."""
        self.totals.offered += 1
        self.check_streams()
        if rate := self.tenant.max_requests_per_s:
            paid_until_s = max(self._paid_until_s, self._port.paid_elsewhere_until_s(self.name), now_s)
            if paid_until_s - now_s > max(0.0, 1 - 1 / rate) + 1e-6:
                self.totals.rate_limited += 1
                raise ApiError(
                    429, "rate_limit_exceeded", f"This key may send {rate:g} requests a second here."
                )
            self._paid_until_s = paid_until_s + 1 / rate
            self._publish()

    def count_more_requests(self, count: int) -> None:
        """Counts the further prompts of a call that was admitted. They are a debt, which later calls wait out."""
        self.totals.offered += count
        if rate := self.tenant.max_requests_per_s:
            self._paid_until_s += count / rate
            self._publish()


class Keyring:
    """Finds the account that an API key belongs to.

    Only hashes of keys are kept, so the time that a look-up takes can tell an attacker about a hash at most.
    """

    def __init__(self, directory: TenantDirectory, quotas: Quotas) -> None:
        self._directory = directory
        self._quotas = quotas
        self.port_usage = PortUsage()
        self._recent = OrderedDict[str, Account]()  # The one that has been idle longest is first.
        # A request may outlast its account's place above, and its tenant must not get a second account meanwhile.
        self._alive = WeakValueDictionary[str, Account]()
        self.changes = 0  # A key that was found needs another look only once this has risen.
        self._is_shared = directory.has_several
        quotas.set_shared(self._is_shared)
        directory.watchers.append(self._update)

    def __len__(self) -> int:
        """Returns how many accounts are in memory."""
        return len(self._alive)

    def account_named(self, name: str) -> Account:
        """Returns the account of the tenant that now has that name, and opens one if need be."""
        tenant = self._directory.in_force[name]
        if account := self._recent.get(tenant.id):
            self._recent.move_to_end(account.name)
            return account
        account = self._alive.get(tenant.id) or Account(
            tenant, self._quotas.of(tenant), self._directory, self.port_usage
        )
        self._recent[account.name] = self._alive[account.name] = account
        return account

    def account_for(self, authorization: bytes) -> Account:
        if account := self.find(authorization):
            return account
        raise replace(BAD_KEY)

    def find(self, authorization: bytes) -> Account | None:
        scheme, _, key = authorization.partition(b" ")
        tenant = self._directory.owner_of(key_digest(key.strip()))
        if tenant is None or scheme.lower() != b"bearer":
            return None
        account = self.account_named(tenant.name)
        account.note_call(time.monotonic())
        return account

    def find_caller(self, authorization: bytes, x_tenant: bytes | None) -> Account | None:
        """Returns the account of the tenant that `X-Tenant` names, if the key may act for it, or else nothing."""
        account = self.find(authorization)
        if not account or x_tenant is None:
            return account
        named = self._directory.in_force.get(x_tenant.strip().decode("latin-1"))
        if not (named and (named.id == account.name or account.tenant.acts_for(named))):
            return None
        account = self.account_named(named.name)
        account.note_call(time.monotonic())
        return account

    def busiest(self, count: int) -> list[Account]:
        """Returns the accounts of the busiest tenants in force, or of all if there are no more than that."""
        in_force, now_s = self._directory.in_force, time.monotonic()
        if len(in_force) <= count:
            return list(map(self.account_named, in_force))
        latest = islice(reversed(self._recent.values()), _CANDIDATES_FOR_BUSIEST)
        accounts = [account for account in latest if self._directory.with_id(account.name)]
        return nlargest(
            count, accounts, key=lambda account: account.recent_calls(now_s) + account.open_streams
        )

    def close_idle(self, now_s: float) -> None:
        """Called each second. It looks only at the accounts whose time has come."""
        while self._recent and not next(iter(self._recent.values())).has_called_since(now_s - IDLE_S):
            name, account = self._recent.popitem(last=False)
            if account.is_in_use(now_s):
                account.note_call(now_s)
                self._recent[name] = account

    def _update(self, names: Collection[str]) -> None:
        self.changes += 1
        if self._is_shared != self._directory.has_several:
            self._is_shared = self._directory.has_several
            self._quotas.set_shared(self._is_shared)
            names = [account.tenant.name for account in self._alive.values()]
        for name in names:
            if (tenant := self._directory.in_force.get(name)) and (account := self._alive.get(tenant.id)):
                account.set_tenant(tenant)
                self._quotas.of(tenant)


def _has_token_limits(tenant: Tenant) -> bool:
    return bool(tenant.max_tokens_per_min or tenant.model_tokens_per_min)


def _cache_domain(tenant: Tenant) -> str:
    """The two kinds are kept apart, so that naming a domain after a tenant does not join that tenant's cache."""
    return f"domain {tenant.cache_domain}" if tenant.cache_domain else f"tenant {tenant.id}"
