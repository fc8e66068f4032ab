"""Who is calling, and how much of one scheduler each caller may use.

No caller may be able to starve another. So the `Keyring` names a request's tenant from its headers, and all that
the request makes the scheduler hold or do is charged to that tenant's `Quota`.
"""

import asyncio
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from hashlib import sha256
from math import inf

from msgspec import Struct

from lanternfall.api.errors import ApiError
from lanternfall.api.tenants.cpu import CpuBudget, CpuPeers
from lanternfall.config.fleet import Fleet
from lanternfall.config.tenants import Tenant

MIB = 1024 * 1024
# Each may hold 400 KiB. One tenant's part has room for 11,000 streams, and for all the work that can be deferred.
MAX_CONNECTIONS, MAX_UNAUTHENTICATED_CONNECTIONS = 22_000, 4096
MAX_BUFFERED_BYTES, MAX_UNAUTHENTICATED_BYTES = 128 * MIB, 16 * MIB
MAX_PROMPT_BYTES, MAX_UNREAD_BYTES, MAX_HEADS_BYTES = 2048 * MIB, 256 * MIB, 64 * MIB
MAX_LOOKUPS = 2048
# An engine renders on one thread, so this bounds how far one caller's backlog can delay another's prompts.
MAX_RENDERS = 16
# Shares of the event loop's time. What is left over is for the scheduler's own work, and for other tenants.
TENANTS_CPU_SHARE, UNAUTHENTICATED_CPU_SHARE, PROBES_CPU_SHARE, OPERATOR_CPU_SHARE = 0.5, 0.05, 0.05, 0.25


@dataclass(slots=True)
class Pool:
    capacity: int
    max_held_per_free: float = inf  # At 3, one holder can reach three quarters of the pool.
    used: int = 0


@dataclass(slots=True)
class PoolUsage:
    """One caller's part of a pool."""

    pool: Pool
    held: int = 0

    def has_room(self, amount: int = 1) -> bool:
        free = self.pool.capacity - self.pool.used
        return amount <= free and self.held < self.pool.max_held_per_free * free

    def add(self, amount: int) -> None:
        self.held += amount
        self.pool.used += amount


@dataclass(slots=True, eq=False)
class Quota:
    cpu: CpuBudget
    buffered_bytes: PoolUsage  # Bodies not yet dealt with, and a passthrough's deltas not yet written.
    # None for unauthenticated callers, whose oldest connection makes way for a new one.
    connections: PoolUsage | None
    prompt_bytes: PoolUsage  # Of open streams.
    lookups: PoolUsage
    unread_bytes: PoolUsage  # Answers that are complete, and wait for a slow reader.
    head_bytes: PoolUsage  # Of requests that are unfinished, or wait for their turn.
    renders: asyncio.Semaphore = field(default_factory=lambda: asyncio.Semaphore(MAX_RENDERS), init=False)


class Quotas:
    """What each caller may use of one scheduler: connections, memory, look-ups and CPU time.

    Everything that a client can make a scheduler hold or do is charged to a `Quota`, which is chosen from the
    request's headers before any of its body is kept. Each tenant has one, and so has the operator. All who send no
    key share one small quota, of which health checks and scrapes have a part of their own.

    Tenants draw on common pools, so that one can use what the others leave idle. None can empty a pool: it may take
    more only while it holds less than a multiple of what is still free (the dynamic threshold of shared-memory
    switches). CPU time works alike. A tenant is slowed only once it has used more than its share, and only those
    who are being slowed have to divide that share between them.

    Reading requests and writing tokens have a share each. Together they are most of a scheduler's normal work,
    so one share for both would slow every tenant while the event loop still had a third of its time to spare.
    """

    def __init__(self, tenants: Sequence[Tenant], descriptors: int = 2 * MAX_CONNECTIONS) -> None:
        """`descriptors` is how many connections the process can afford in all."""
        self.max_unauthenticated_connections = min(MAX_UNAUTHENTICATED_CONNECTIONS, descriptors // 8)
        operator_connections = self.max_unauthenticated_connections // 8
        descriptors -= self.max_unauthenticated_connections + operator_connections
        self.connections = Pool(min(MAX_CONNECTIONS, descriptors))
        self.buffered_bytes = Pool(MAX_BUFFERED_BYTES)
        self.prompt_bytes, self._lookups = Pool(MAX_PROMPT_BYTES), Pool(MAX_LOOKUPS)
        self.unread_bytes, self.head_bytes = Pool(MAX_UNREAD_BYTES), Pool(MAX_HEADS_BYTES)
        self._peers = CpuPeers()
        self.of_tenant: dict[str, Quota] = {}
        self.set_tenants(tenants)
        self.unauthenticated = _unshared_quota(UNAUTHENTICATED_CPU_SHARE, MAX_UNAUTHENTICATED_BYTES)
        self.probes = _unshared_quota(PROBES_CPU_SHARE, MAX_UNREAD_BYTES)  # So that no scrape is refused.
        self.operator = _unshared_quota(
            OPERATOR_CPU_SHARE, MAX_UNAUTHENTICATED_BYTES, operator_connections, MAX_LOOKUPS // 2
        )

    def set_tenants(self, tenants: Sequence[Tenant]) -> None:
        """A tenant keeps its quota, and so stays charged for what it holds."""
        # A well-behaved tenant may need most of the connections and prompts, but only ever a few of the rest.
        most, half, cpu_share = (3.0, 1.0, TENANTS_CPU_SHARE) if len(tenants) > 1 else (inf, inf, 1.0)
        self.connections.max_held_per_free = self.prompt_bytes.max_held_per_free = most
        self.buffered_bytes.max_held_per_free = self._lookups.max_held_per_free = half
        self.unread_bytes.max_held_per_free = self.head_bytes.max_held_per_free = half
        pools = [self.buffered_bytes, self.connections, self.prompt_bytes, self._lookups]
        pools += [self.unread_bytes, self.head_bytes]
        for tenant in tenants:
            if quota := self.of_tenant.get(tenant.name):
                quota.cpu.set_share(cpu_share, tenant.weight)
            else:
                cpu = CpuBudget(cpu_share, tenant.weight, self._peers)
                self.of_tenant[tenant.name] = Quota(cpu, *map(PoolUsage, pools))


def _unshared_quota(
    cpu_share: float, buffered_bytes: int, connections: int | None = None, lookups: int = 0
) -> Quota:
    held = None if connections is None else PoolUsage(Pool(connections))
    return Quota(
        CpuBudget(cpu_share),
        PoolUsage(Pool(buffered_bytes)),
        held,
        PoolUsage(Pool(0)),
        PoolUsage(Pool(lookups)),
        PoolUsage(Pool(buffered_bytes)),
        PoolUsage(Pool(buffered_bytes)),
    )


BAD_KEY = ApiError(401, "invalid_api_key", "Send a valid key as `Authorization: Bearer KEY`.")


class TenantTotals(Struct, gc=False):
    """Since this scheduler started. A resume is no new request, but its tokens and its ending count."""

    offered: int = 0  # Malformed requests are included.
    rate_limited: int = 0  # Refused by the tenant's own limits.
    refused: int = 0  # Refused at admission, or abandoned by the client while it waited there.
    completed: int = 0
    prompt_tokens: int = 0
    output_tokens: int = 0  # Counted when a connection ends.
    first_tokens: int = 0
    ttft_s: float = 0.0  # Summed over `first_tokens`.


class Account:
    """One tenant at one scheduler."""

    def __init__(self, tenant: Tenant, quota: Quota) -> None:
        self.tenant, self.quota = tenant, quota
        self.name, self.cache_domain = tenant.name, _cache_domain(tenant)
        self.totals = TenantTotals()
        self.open_streams = 0  # Resumes that wait under `max_streams` are included.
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
    """Finds the account that an API key belongs to.

    Only hashes of keys are kept. Keys are long and random, so a fast hash is enough, and the time that a look-up
    takes can tell an attacker about a hash at most.
    """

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


def _cache_domain(tenant: Tenant) -> str:
    """The two kinds are kept apart, so that naming a domain after a tenant does not join that tenant's cache."""
    return f"domain {tenant.cache_domain}" if tenant.cache_domain else f"tenant {tenant.name}"
