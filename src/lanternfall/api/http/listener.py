"""The state that all connections of one API server share."""

import secrets
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

from lanternfall.api.http.orphans import Orphans
from lanternfall.api.http.request import HttpRequest, Routed
from lanternfall.api.http.sockets import drop
from lanternfall.api.overload import CpuGate
from lanternfall.api.tenants.quotas import Quota, Quotas

if TYPE_CHECKING:
    from lanternfall.api.http.connection import HttpConnection


@dataclass
class Listener:
    """What the connections of one server share."""

    route: Callable[[HttpRequest], Routed]
    count_response: Callable[[int], None]
    quotas: Quotas
    connections: set["HttpConnection"] = field(default_factory=set)
    # The one that has been silent longest comes first.
    unauthenticated: dict["HttpConnection", None] = field(default_factory=dict)
    gate: CpuGate = field(default_factory=CpuGate)
    orphans: Orphans = field(default_factory=Orphans)
    draining: bool = False
    instance: bytes = field(default_factory=lambda: secrets.token_hex(6).encode())
    # Called when a request must wait for CPU time.
    on_queued: Callable[["HttpConnection", HttpRequest], None] = lambda *_: None

    def sweep(self, now_s: float) -> None:
        for connection in [c for c in self.connections if c.expires_s < now_s and not c.busy]:
            connection.expire()

    def close_one_idle(self, quota: Quota) -> bool:
        served = quota.served
        while served:
            del served[connection := next(iter(served))]
            if connection.is_idle:
                connection.transport.close()
                return True
        return False

    def add_unauthenticated(self, connection: "HttpConnection") -> None:
        """At the limit the oldest is dropped, since a new connection may be about to send a key."""
        if len(self.unauthenticated) >= self.quotas.max_unauthenticated_connections:
            oldest = next(iter(self.unauthenticated))
            del self.unauthenticated[oldest]
            drop(oldest.transport)
        self.unauthenticated[connection] = None
