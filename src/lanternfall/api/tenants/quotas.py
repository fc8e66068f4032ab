"""How much of one scheduler each caller may use.

No caller may be able to starve another. So the `Keyring` names a request's tenant from its headers, and all that
the request makes the scheduler hold or do is charged to that tenant's `Quota`.
"""

import asyncio
from dataclasses import dataclass, field
from math import inf
from typing import TYPE_CHECKING
from weakref import WeakValueDictionary

from lanternfall.api.tenants.cpu import CpuBudget, CpuPeers
from lanternfall.config.tenants import Tenant

if TYPE_CHECKING:
    from lanternfall.api.http.connection import HttpConnection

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


@dataclass(slots=True, weakref_slot=True, eq=False)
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
    # Its connections that have finished a response, oldest first. Any may be busy again.
    served: dict["HttpConnection", None] = field(default_factory=dict, init=False)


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

    def __init__(self, descriptors: int = 2 * MAX_CONNECTIONS) -> None:
        """`descriptors` is how many connections the process can afford in all."""
        self.max_unauthenticated_connections = min(MAX_UNAUTHENTICATED_CONNECTIONS, descriptors // 8)
        operator_connections = self.max_unauthenticated_connections // 8
        descriptors -= self.max_unauthenticated_connections + operator_connections
        self.connections = Pool(min(MAX_CONNECTIONS, descriptors))
        self.buffered_bytes = Pool(MAX_BUFFERED_BYTES)
        self.prompt_bytes, self._lookups = Pool(MAX_PROMPT_BYTES), Pool(MAX_LOOKUPS)
        self.unread_bytes, self.head_bytes = Pool(MAX_UNREAD_BYTES), Pool(MAX_HEADS_BYTES)
        self._peers = CpuPeers()
        self._of_tenant = WeakValueDictionary[str, Quota]()
        self.set_shared(False)
        self.unauthenticated = _unshared_quota(UNAUTHENTICATED_CPU_SHARE, MAX_UNAUTHENTICATED_BYTES)
        self.probes = _unshared_quota(PROBES_CPU_SHARE, MAX_UNREAD_BYTES)  # So that no scrape is refused.
        self.operator = _unshared_quota(
            OPERATOR_CPU_SHARE, MAX_UNAUTHENTICATED_BYTES, operator_connections, MAX_LOOKUPS // 2
        )
        self.operator.unread_bytes = PoolUsage(Pool(MAX_UNREAD_BYTES))  # An hour's usage is one answer.

    def set_shared(self, is_shared: bool) -> None:
        """Says whether the fleet has several tenants. A lone one may use everything."""
        # A well-behaved tenant may need most of the connections and prompts, but only ever a few of the rest.
        most, half, self._cpu_share = (3.0, 1.0, TENANTS_CPU_SHARE) if is_shared else (inf, inf, 1.0)
        self.connections.max_held_per_free = self.prompt_bytes.max_held_per_free = most
        self.buffered_bytes.max_held_per_free = self._lookups.max_held_per_free = half
        self.unread_bytes.max_held_per_free = self.head_bytes.max_held_per_free = half

    def of(self, tenant: Tenant) -> Quota:
        """Returns the tenant's quota, at its present share. It lasts for as long as anything is charged to it."""
        if quota := self._of_tenant.get(tenant.id):
            quota.cpu.set_share(self._cpu_share, tenant.weight)
            return quota
        pools = [self.buffered_bytes, self.connections, self.prompt_bytes, self._lookups]
        pools += [self.unread_bytes, self.head_bytes]
        cpu = CpuBudget(self._cpu_share, tenant.weight, self._peers)
        quota = self._of_tenant[tenant.id] = Quota(cpu, *map(PoolUsage, pools))
        return quota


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
