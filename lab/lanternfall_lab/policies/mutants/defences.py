"""Cores with one defence missing: to measure what it buys, and to show that the checker for it can fail."""

from lanternfall.pod.agent import Pod
from lanternfall.pod.jobs import Jobs
from lanternfall.protocol.messages import Move
from lanternfall.protocol.node import Charter, Port
from lanternfall.protocol.request import Ending
from lanternfall.runtime.cores import Cores
from lanternfall.scheduler.dispatcher import Placer
from lanternfall.scheduler.scheduler import Scheduler
from lanternfall.scheduler.sequencer import Outlet
from lanternfall.scheduler.stream import Stream


class _GivingUp(Placer):
    """A stream ends in an error when its pod does, as with any router that only proxies."""

    def fail_over(self, stream: Stream, blame: str | None) -> None:
        if not stream.accepted:
            super().fail_over(stream, blame)
            return
        self.abandon(stream)
        self._outlet.remove(stream)
        self._outlet.door.ended(stream.request, Ending.DEADLINE)

    def _on_move(self, sender: str, move: Move) -> None:
        pass


class _NoFailover(Scheduler):
    placer_kind = _GivingUp


class _NoDeadlines(Scheduler):
    def _run_out(self, stream: Stream) -> None:
        pass


class _Trusting(Outlet):
    """Takes a late or early run of tokens for the next one."""

    def take(self, stream: Stream, position: int, tokens: bytes, end: int, now_s: float) -> bool:
        return super().take(stream, self.position(stream), tokens, end, now_s)


class _NoPositions(Scheduler):
    outlet_kind = _Trusting


class _Patient(Jobs):
    def expire(self) -> None:
        pass


class _NoExpiry(Pod):
    jobs_kind = _Patient


def _overbooked_pod(port: Port, charter: Charter) -> Pod:
    pod = Pod(port, charter)
    pod.hardware.memory.capacity_blocks += pod.hardware.memory.capacity_blocks // 4
    return pod


def _overbooked_host_pod(port: Port, charter: Charter) -> Pod:
    pod = Pod(port, charter)
    pod.hardware.memory.cache.host_capacity_blocks += pod.hardware.memory.cache.host_capacity_blocks // 4
    return pod


BREAKAGES = {
    "no-failover": Cores(scheduler=_NoFailover),
    "no-deadlines": Cores(scheduler=_NoDeadlines),
    "no-positions": Cores(scheduler=_NoPositions),
    "no-expiry": Cores(pod=_NoExpiry),
    "overbooked-memory": Cores(pod=_overbooked_pod),
    "overbooked-host-memory": Cores(pod=_overbooked_host_pod),
}
