"""Cores with one defence missing: to measure what it buys, and to show that the checker for it can fail."""

from msgspec.structs import replace

from lanternfall.pod.agent import Pod
from lanternfall.pod.jobs import Jobs
from lanternfall.protocol.node import ClusterConfig, NodeIO
from lanternfall.protocol.reply import Ending
from lanternfall.protocol.request import Request
from lanternfall.protocol.serving import Migrate, Offer
from lanternfall.protocol.tokens import PrefixHasher
from lanternfall.runtime.cores import Cores
from lanternfall.scheduler.dispatcher import Dispatcher
from lanternfall.scheduler.scheduler import Scheduler
from lanternfall.scheduler.streams.sequencer import TokenSequencer
from lanternfall.scheduler.streams.stream import Stream
from lanternfall.scheduler.streams.watch import Watch


class _GivingUp(Dispatcher):
    """A stream ends in an error when its pod does, as with any router that only proxies."""

    def fail_over(self, stream: Stream, blame: str | None) -> None:
        if not stream.accepted:
            super().fail_over(stream, blame)
            return
        self._lifecycle.close(stream)
        self._sequencer.api_server.ended(stream.request, Ending.DEADLINE)

    def on_migrate(self, sender: str, migrate: Migrate) -> None:
        pass


class _NoFailover(Scheduler):
    dispatcher_kind = _GivingUp


class _Timeless(Watch):
    def _run_out(self, stream: Stream, at_s: float) -> None:
        pass


class _NoDeadlines(Scheduler):
    watch_kind = _Timeless


class _Trusting(TokenSequencer):
    """Takes a late or early run of tokens for the next one."""

    def take(self, stream: Stream, position: int, tokens: bytes, end: int, now_s: float) -> bool:
        return super().take(stream, self.position(stream), tokens, end, now_s)


class _NoPositions(Scheduler):
    sequencer_kind = _Trusting


class _Patient(Jobs):
    def expire(self) -> None:
        pass


class _NoExpiry(Pod):
    jobs_kind = _Patient


class _Undiscerning(Jobs):
    """Takes an offer for any model."""

    def on_offer(self, downstream: str, offer: Offer) -> None:
        super().on_offer(downstream, replace(offer, model=self._pod.model.name))


class _AnyModel(Pod):
    jobs_kind = _Undiscerning


class _Wandering(Dispatcher):
    """Forgets a stream's residency when it fails over."""

    def fail_over(self, stream: Stream, blame: str | None) -> None:
        if stream.accepted:
            stream.request.residency = None
        super().fail_over(stream, blame)


class _FailoverAbroad(Scheduler):
    dispatcher_kind = _Wandering


class _SharedBlocks(Scheduler):
    """Gives bound and unbound requests the same block hashes, so that one can fetch what the other left."""

    def submit(self, request: Request) -> None:
        hasher = PrefixHasher(self.config.secret)
        request.root = hasher.root(request.model)
        request.hashes = hasher.chain(request.root, bytes(request.tokens))
        super().submit(request)


def _overbooked_pod(io: NodeIO, config: ClusterConfig) -> Pod:
    pod = Pod(io, config)
    pod.hardware.memory.capacity_blocks += pod.hardware.memory.capacity_blocks // 4
    return pod


def _overbooked_host_pod(io: NodeIO, config: ClusterConfig) -> Pod:
    pod = Pod(io, config)
    pod.hardware.memory.cache.host_capacity_blocks += pod.hardware.memory.cache.host_capacity_blocks // 4
    return pod


MUTANTS = {
    "no-failover": Cores(scheduler=_NoFailover),
    "no-deadlines": Cores(scheduler=_NoDeadlines),
    "no-positions": Cores(scheduler=_NoPositions),
    "failover-abroad": Cores(scheduler=_FailoverAbroad),
    "shared-blocks": Cores(scheduler=_SharedBlocks),
    "any-model": Cores(pod=_AnyModel),
    "no-expiry": Cores(pod=_NoExpiry),
    "overbooked-memory": Cores(pod=_overbooked_pod),
    "overbooked-host-memory": Cores(pod=_overbooked_host_pod),
}
