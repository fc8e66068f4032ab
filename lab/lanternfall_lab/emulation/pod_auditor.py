"""The emulation's part in a pod's process: it audits the pod's memory, and injects hardware faults."""

import logging
from time import monotonic

from msgspec import Struct

from lanternfall.cluster.admin import AdminServer
from lanternfall.cluster.local.layout import Setup
from lanternfall.cluster.local.supervisor import SupervisorPipe
from lanternfall.pod.agent import Pod
from lanternfall.runtime.process import rest_in_step
from lanternfall.runtime.rpc import SocketIO
from lanternfall_lab.emulation.accounts import read_counters
from lanternfall_lab.emulation.events import Evict, Slow
from lanternfall_lab.emulation.memory_audit import is_over_its_memory

log = logging.getLogger(__name__)

_AUDIT_S = 0.25
_IDLE_AUDIT_S = 1.0


class Holding(Struct):
    """What a pod would lose if it vanished now."""

    streams: int
    partial_transfers: int  # Requests whose KV cache has partly arrived.


class PodAuditor:
    def __init__(self, setup: Setup, pod: Pod, admin: AdminServer, line: SupervisorPipe) -> None:
        self._pod, self._line = pod, line
        self._counters_file = setup.directory("tallies") / pod.io.me.name
        self._counters, self._role, self._due_s = read_counters(self._counters_file), pod.io.me.role, 0.0
        self._slowdowns: list[float] = []
        admin.offer("slow", self._slow, Slow)
        admin.offer("evict", self._evict, Evict)
        admin.offer("holding", self._holding)
        admin.offer("usage", pod.usage)

    async def run(self) -> None:
        """Memory changes only in the core's turns. So an audit just before one sees what a timer would have."""
        period_s = _AUDIT_S
        if isinstance(self._pod.io, SocketIO):  # Otherwise it has a door, which calls the core at any time.
            self._pod.io.before_turn, period_s = self._audit_if_due, _IDLE_AUDIT_S
        while True:
            await rest_in_step(period_s)
            self._audit_if_due()

    def _audit_if_due(self) -> None:
        if (now_s := monotonic()) < self._due_s:
            return
        self._due_s = (now_s // _AUDIT_S + 1) * _AUDIT_S
        if is_over_its_memory(self._pod.hardware):
            log.error("over the memory limit")
            self._counters.violations += 1
            self._counters.write(self._counters_file)
        if self._pod.role != self._role:
            self._role = self._pod.role
            self._line.report("role", self._role)

    def _holding(self) -> Holding:
        receivers = [each.kv_receiver for each in self._pod.hardware.contexts if not each.rows]
        partial = sum(receiver.arrived_blocks > 0 for receiver in receivers if receiver)
        return Holding(len(self._pod.streams.by_attempt), partial)

    def _evict(self, event: Evict) -> int:
        """Returns the number of blocks that it dropped."""
        cache = self._pod.hardware.memory.cache
        before = cache.blocks + cache.host_blocks
        self._pod.hardware.evict(event.fraction)
        return before - cache.blocks - cache.host_blocks

    def _slow(self, event: Slow) -> None:
        """Of slowdowns that overlap, the worst applies."""

        def recover() -> None:
            self._slowdowns.remove(event.factor)
            self._pod.hardware.set_slowdown(max(self._slowdowns, default=1.0))

        self._slowdowns.append(event.factor)
        self._pod.hardware.set_slowdown(max(self._slowdowns))
        self._pod.io.call_at(monotonic() + event.for_s, recover)
