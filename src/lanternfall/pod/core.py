"""A pod: `Jobs` bring contexts into memory, `Streams` decode them, and this puts the two together."""

from lanternfall.model.blocks import blocks_for
from lanternfall.model.messages.cloud import PodRole
from lanternfall.model.messages.control import NOTICE_DRAIN_S, NOTICE_MOVES_S, Drain, Prices, Usage
from lanternfall.model.node import Charter, Port
from lanternfall.native.weighing import total_length
from lanternfall.pod.admission import Admission
from lanternfall.pod.extent import Extent
from lanternfall.pod.jobs import Jobs
from lanternfall.pod.prefill_queue import PrefillQueue
from lanternfall.pod.rack import Rack
from lanternfall.pod.reporter import STATUS_INTERVAL_S, USAGE_INTERVAL_S, Reporter
from lanternfall.pod.retention import LearnedRetention, Retention
from lanternfall.pod.shares import ROW_BYTES
from lanternfall.pod.streams import Streams


class Pod(Rack):
    # The parts that are policy rather than engine. A subclass may name others.
    retention_kind: type[Retention] = LearnedRetention
    queue_kind: type[PrefillQueue] = PrefillQueue
    admission_kind: type[Admission] = Admission
    jobs_kind: type[Jobs] = Jobs

    def __init__(self, port: Port, charter: Charter) -> None:
        super().__init__(port, charter, self.retention_kind(charter.fleet.default_profile), self.queue_kind())
        self.reporter = Reporter(self)
        self.streams = Streams(self, self.reporter.on_frames_sent)
        self.jobs = self.jobs_kind(self, self.streams, self.admission_kind(self.memory, self.lanes))
        self._term = 0  # Of the newest controller heard from.
        self._leaving = False
        self._next_role: PodRole | None = None
        self._refitting = False
        self.handlers |= {Drain: self._on_drain, Prices: self._on_prices}

    @property
    def jobs_now(self) -> int:
        return len(self.jobs.by_attempt) + len(self.streams.by_attempt)

    def usage(self) -> Usage:
        return self.reporter.usage(self.jobs_now)

    def start(self) -> None:
        self.reporter.send_status()
        self.every(STATUS_INTERVAL_S, self.reporter.on_interval)
        self.every(USAGE_INTERVAL_S, self._each_second)

    def on_peer_down(self, name: str) -> None:
        self.jobs.on_peer_down(name)

    def set_slowdown(self, factor: float) -> None:
        """The engine runs that many times slower. The rest of the pod finds out only by timing it."""
        self.lanes.set_slowdown(factor)

    def evict(self, fraction: float) -> None:
        cache = self.memory.cache
        cache.evict(round(fraction * (cache.blocks - cache.pinned_blocks)), self.port.now_s())

    def count_resident_bytes(self) -> int:
        """Counts the data that is really here, without the ledger that is meant to bound it."""
        blocks = total_length(self.memory.cache.extents, Extent, "rows") / ROW_BYTES
        for job in self.jobs.by_attempt.values():
            arriving_blocks = job.inbound.arrived_blocks if job.inbound else 0
            blocks += max(
                len(job.rows) / ROW_BYTES - job.hold.tip.end, arriving_blocks if not job.rows else 0, 0
            )
        for stream in self.streams.by_attempt.values():
            blocks += blocks_for(self.streams.context_of(stream)) - stream.hold.tip.end
        return int(blocks * self.memory.block_bytes)

    def _each_second(self) -> None:
        self.jobs.expire()
        self.streams.expire()
        self.lanes.time_steps()
        if self._next_role and not self._refitting and not self.jobs_now:
            self._refitting = True
            self.port.call_at(self.port.now_s() + self.charter.fleet.role_change_s, self._change_role)
        self.reporter.send_usage(self.usage())

    def _on_prices(self, _: str, prices: Prices) -> None:
        self._term = max(self._term, prices.term)

    def _on_drain(self, _: str, drain: Drain) -> None:
        if 0 < drain.term < self._term or (drain.then_role == self.role and self.open):
            return
        if self._leaving and drain.then_role:
            return
        self._term = max(self._term, drain.term)
        self._next_role, self._leaving = drain.then_role, drain.then_role is None
        self.empty_by_s = self.port.now_s() + drain.within_s
        # A long notice covers the replacement's boot, so most of it is worth working through.
        works_for_s = max(drain.within_s - NOTICE_DRAIN_S, 0.0) if drain.term == 0 else 0.0
        self.port.call_at(self.port.now_s() + works_for_s, self._close)
        # Most streams end within a notice. Moving them sooner would only load pods that are already short.
        keeps_for_s = max(drain.within_s - NOTICE_MOVES_S, 0.0) if drain.term == 0 else 0.0
        self.moves_from_s = min(self.moves_from_s, self.port.now_s() + keeps_for_s)

    def _close(self) -> None:
        self.open = False
        self.reporter.send_status()

    def _change_role(self) -> None:
        self._refitting = False
        if self._next_role:
            self.role, self._next_role, self.open = self._next_role, None, True
            self.moves_from_s = float("inf")
            self.lanes.refit(self.profile)
            self.memory.refit(self.profile, self.port.now_s())
