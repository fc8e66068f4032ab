"""Divides an engine's time between decode and prefill, and estimates when a prefill would end.

A lane that decodes pays a fixed cost at every step too. So prefill takes every lane that the streams can spare,
and runs there alone at full speed. Only when the streams need every lane, as any stream does on a server, are small
chunks mixed into decode steps, at a rate that keeps the streams within their TPOT.

Where a pool has too few servers to disaggregate, all prefill is mixed, and that rate would miss the TTFT SLO
while the streams were seconds ahead of theirs. There the streams lend their slack to prefill, so chunks are longer
and follow each other at once. So do streams that are bound by memory, since their steps run ahead of the SLO.

On a real engine each chunk is a request, which may cost as much as a short chunk's work. If so, prefill and a light
decode load *take turns*: chunks are long, and each waits until the streams are far enough ahead to sit it out.

A long reply with a near deadline may need quicker steps than the TPOT SLO gives. It is then promised them, and
for as long as it is here, all of the above works to that shorter target. Where there are other tenants, such a
promise takes at most half of the pod from them, and holds in full only against its own tenant's work.
"""

import math
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any

from lanternfall.config.objectives import Objectives, pays_to_split
from lanternfall.engine.interface import Engine, Sequence
from lanternfall.pod.prefill_queue import Prefill, PrefillQueue
from lanternfall.pod.slowdown import SlowdownMeter, Stopwatch
from lanternfall.protocol.control import MEMORY_BINDS_FROM
from lanternfall.protocol.node import NodeIO

_MIN_SPARE_S = 0.002  # A mixed prefill gets at least this much of each step, so that it ends.
MIXED_STEPS = 2  # A chunk waits for the step under way, and so has the spare time of two.
SMALL_BATCH_S = 0.15
_SLOWED_STEP_S = 0.1  # Recoveries may slow streams for as long as those could end in time at this pace.
# The streams' slack is lent to prefill over about this long, except for a margin that they keep.
_LEND_OVER_S, KEPT_SLACK_S = 0.5, 0.1
_MAX_LENT_SHARE = 0.6  # Of a server's time. Each chunk also waits for one step, and shares the next.
_ALONE_AFTER_OFFERS, _REMEMBERED_OFFERS, _SERVERS_PER_DECODE_POD = 8, 32, 5
_LONG_TASK_S, _KEPT_SLACK_SHARE = 0.4, 0.5  # The share is of its work.
# Where they take turns: a chunk's work, in requests' fixed costs and at most; and prefill's share of the time.
_TURN_REQUESTS, _MAX_TURN_S, _TURN_SHARE = 15, 0.35, 0.8
_MAX_FILL_FOR_TURNS = 0.5  # Streams that need more of each step regain their slack too slowly.
# With many servers, an urgent request can always find one whose chunk is about to end.
_ONE_LANE_BATCH_S, _CHUNK_S_PER_SERVER = 0.7, 0.03
MANY_SERVERS = int(_ONE_LANE_BATCH_S / _CHUNK_S_PER_SERVER) + 1  # More in a region make no chunk longer.
_CHUNK_SHARE_OF_TTFT = 0.1  # Where the SLO is loose, short chunks would only slow a long prompt.
# A running chunk cannot be aborted, and the streams of a lost pod stall at their replica holder until it ends.
_MAX_CHUNK_S, _MAX_REPLICATING_CHUNK_S = 1.5, 0.7
# The lead is kept small, since a stream that joins later did not gain it.
_MAX_LEAD_S, _MAX_LAG_S = 0.01, 0.5
# On stalling hosts a stream gains a stall's length of slack in this long. Steps shorten by this share at most.
_GAIN_OVER_S, _MAX_GAIN = 1.0, 0.15
_FIRST_LIFE_S, _LIFE_WEIGHT = 60.0, 0.02  # For the moving average of how long a stream runs.
_MAX_OFFSET = 0.9  # Streams that are expected to end first may offset this share of the promised load.
# Margins for an engine whose speed varies. Decode steps average their errors out, and a batch does not.
_BATCH_DEVIATIONS, _STEP_DEVIATIONS = 1.0, 0.2
# A batch is not stretched right up to a due time, since the transfer after it may be slow.
_BATCH_MARGIN_S = 0.02
_SLOWDOWN_WEIGHT = 0.3
_SLOWDOWN_MEMORY_S, _MAX_REMEMBERED_SLOWDOWN = 5.0, 4.0
_USUAL_OVERRUN_S = 0.5  # A batch that is later than this has stalled.
_FULL_ENGINE_TPOTS = 3  # The step of one that only has no free slot: too slow for more work, but no crawl.


@dataclass(slots=True, eq=False)
class PrefillBatch:
    """The chunks of one iteration."""

    tasks: list[Prefill]
    lane_s: float  # By the cost model. For a mixed batch, only what it adds to its step.
    ends_s: float  # When it is expected to end.
    mixed: bool
    started_s: float
    started_steps: float = 0.0  # The engine's count then.
    host_wait_s: float = 0.0  # The longest that it could wait for the host link.
    stopwatch: Stopwatch | None = None  # A mixed batch has none.

    def overdue_s(self, now_s: float) -> float:
        return max(now_s - self.ends_s - self.host_wait_s - _USUAL_OVERRUN_S, 0.0)


class LaneBudget:
    """The state and the estimates of a `PrefillScheduler`. Nothing here gives the engine work."""

    def __init__(self, io: NodeIO, engine: Engine[Any], objectives: Objectives, queue: PrefillQueue) -> None:
        self.io, self.engine, self.profile, self.queue = io, engine, engine.profile, queue
        self.running: list[PrefillBatch] = []
        self.promised_s = 0.0  # The decode load of streams that were granted and have not started.
        self.stream_life_s = _FIRST_LIFE_S  # How long recent replies took to decode.
        self._promised_starts = 0.0  # The sum of their start times, each weighted by its load.
        self.slowdown = 1.0  # Measured time over modelled time.
        self.prefill_lane_s = self.decode_lane_s = 0.0  # Totals since the pod started.
        self.batches_alone = 0
        self._image_batches: set[PrefillBatch] = set()  # While any runs, no slowdown is measured.
        self.servers_in_region = self.planned_servers = 1
        self._unsplit_offers = 0  # How many in a row have asked it both to prefill and to decode.
        self._decode_pods: deque[str] = deque(maxlen=_REMEMBERED_OFFERS)  # Those that it last prefilled for.
        self._servers_of_model = MANY_SERVERS  # In its region, as far as those show.
        self.streams_slack_s: Callable[[], float] = lambda: 0.0
        # Whether one of them would miss its deadline, if it had to go on with steps that long.
        self.streams_would_miss: Callable[[float], bool] = lambda step_s: False
        self.lent_s = 0.0  # What the streams' slack adds to each step's spare time.
        self.stall_s = 0.0  # How long its agent and a scheduler together may hold up a token.
        self.objectives, self.step_target_s = objectives, objectives.step_target_s
        self._room_s = self._room_for_slo_s = objectives.decode_room_s(self.profile)
        self._promised_steps_s: dict[
            Sequence, tuple[float, str]
        ] = {}  # Each with its tenant, if there are others.
        self._streams, self._load_s = 0, 0.0
        self.streams_memory = 0.0  # As in `Load`.
        self._lead_s = 0.0  # How far recent steps are ahead of the target step time.
        self._steps, self._steps_at_s = engine.steps(), io.now_s()
        self._meter = SlowdownMeter(io, self._observe)
        self._measured_at_s = self._looked_s = self._mix_from_s = self._wakes_s = io.now_s()
        self._batch_ended_s = -math.inf

    # Decode.

    def settle(self) -> None:
        """Brings the lead and the totals up to now."""
        now_s, steps = self.io.now_s(), self.engine.steps()
        elapsed_s = now_s - self._steps_at_s
        lead_s = self._lead_s + (steps - self._steps) * self.step_target_s - elapsed_s
        self._lead_s = min(max(lead_s, -_MAX_LAG_S), _MAX_LEAD_S) if self._streams else 0.0
        # A server whose memory is full can take no more streams, however quick its steps are.
        lanes = max(self._load_s / self._room_s, 0.0 if self.running else self.streams_memory)
        self.decode_lane_s += elapsed_s * min(lanes, self.profile.lanes)
        is_mixing = bool(self.running) and self.running[0].mixed  # No other batch runs beside a mixed one.
        if (
            self._streams
            and not self._image_batches
            and (step_s := self._modelled_step_s(len(self.running) - is_mixing))
        ):
            self._meter.note_decode(elapsed_s, (steps - self._steps) * step_s, is_whole=not is_mixing)
        self._steps, self._steps_at_s = steps, now_s
        lends = (self._streams or self.promised_s) and self._may_lend()
        self.lent_s = self._lendable_s() if lends else 0.0

    def _may_lend(self) -> bool:
        is_bound_by_memory = self.streams_memory > MEMORY_BINDS_FROM * self._load_s / self._room_s
        return (is_bound_by_memory or self._mixes_every_prefill()) and not self._promised_steps_s

    def _mixes_every_prefill(self) -> bool:
        return self.profile.lanes == 1 and not (
            self.engine.capabilities.transfers
            and pays_to_split(self.profile, self.objectives, self.planned_servers)
            and self._unsplit_offers < _ALONE_AFTER_OFFERS
        )

    def note_offer(self, sender: str, *, prefills: bool, decodes: bool) -> None:
        """Its model may have few of the region's servers, or only this one. Nothing but its offers tells it so."""
        self._unsplit_offers = self._unsplit_offers + 1 if prefills and decodes else 0
        if prefills and not decodes:
            self._decode_pods.append(sender)
            if 2 * len(self._decode_pods) >= _REMEMBERED_OFFERS:
                self._servers_of_model = _SERVERS_PER_DECODE_POD * len(set(self._decode_pods))

    def kept_slack_s(self, task: Prefill) -> float:
        """The slack that a long prompt may not spend in a server's queue, so that short ones can overtake it."""
        is_split_server = self.profile.lanes == 1 and not self._mixes_every_prefill()
        is_long = task.work_s > _LONG_TASK_S and not task.early_s
        is_busy = self.queue.tasks or self._streams
        return _KEPT_SLACK_SHARE * task.work_s if is_split_server and is_long and is_busy else 0.0

    def _turn_s(self) -> float:
        """The work in a chunk, if prefill and decode take turns. Otherwise 0."""
        turn_s = min(_TURN_REQUESTS * self.profile.request_s, _MAX_TURN_S)
        if turn_s <= SMALL_BATCH_S or self._promised_steps_s or not self._mixes_every_prefill():
            return 0.0
        return turn_s if self.nominal_fill(0.0) < _MAX_FILL_FOR_TURNS else 0.0

    def _lendable_s(self) -> float:
        if self._turn_s():
            return max(self.step_target_s * _TURN_SHARE - self._own_spare_s(), 0.0)
        step_s, slack_s = self.step_target_s, self.streams_slack_s() - KEPT_SLACK_S
        return max(min(step_s * slack_s / _LEND_OVER_S, step_s * _MAX_LENT_SHARE - self._own_spare_s()), 0.0)

    def _modelled_step_s(self, prefilling_lanes: int) -> float:
        """The step time on the fullest of the lanes that are not prefilling, or 0 if there are none."""
        lanes = self.profile.lanes - prefilling_lanes
        if lanes <= 0:
            return 0.0
        return self.profile.step_s(0, 0) + self._load_s * math.ceil(self._streams / lanes) / self._streams

    def decode_fill(self, extra_s: float = 0.0) -> float:
        """The share of all lanes that decode needs, counting what has been promised."""
        return (self._expected_load_s() + extra_s) / self._room_s / self.profile.lanes

    def _expected_load_s(self) -> float:
        """Promised streams start only after their prefills, and by then some of today's will have ended."""
        if not self.promised_s:
            return self._load_s
        wait_s = self._promised_starts / self.promised_s - self.io.now_s()
        ending_s = self._load_s * wait_s / self.stream_life_s
        return self._load_s + self.promised_s - min(max(ending_s, 0.0), _MAX_OFFSET * self.promised_s)

    def promise(self, load_s: float, starts_s: float) -> None:
        """Sets decode time aside for a stream that should start then. A negative load takes it back."""
        self.promised_s += load_s
        self._promised_starts += load_s * starts_s
        if self.promised_s < 1e-9:  # Rounding must not leave a trace.
            self.promised_s = self._promised_starts = 0.0

    def allow_for_stalls(self, stall_s: float) -> None:
        """Makes steps quicker than the SLO needs, so that each stream soon gains the slack to sit out a stall."""
        if stall_s != self.stall_s:
            self.settle()
            self.stall_s = stall_s
            self._retarget()

    def promise_step(self, sequence: Sequence, step_s: float, tenant: str) -> None:
        """Keeps steps that quick until `release_step`, if the SLO would not."""
        if step_s < self.objectives.step_target_s:
            self.settle()
            self._promised_steps_s[sequence], self.lent_s = (step_s, tenant), 0.0
            self._retarget()

    @property
    def quickest_promise_s(self) -> float:
        return min([step_s for step_s, _ in self._promised_steps_s.values()], default=math.inf)

    def release_step(self, sequence: Sequence) -> None:
        if self._promised_steps_s.pop(sequence, None):
            self.settle()
            self._retarget()

    @contextmanager
    def trying_step(self, step_s: float, tenant: str) -> Iterator[None]:
        """Meanwhile, estimates are as if that step had been promised."""
        self.promise_step(trial := Sequence(0, 0), step_s, tenant)
        try:
            yield
        finally:
            self.release_step(trial)

    def keeps_promised_steps(self, extra_decode_s: float, tenant: str) -> bool:
        """A promised step is that of the fullest lane, since a reply has no other to make up for it."""
        if not self._promised_steps_s:
            return True
        load_s = max((self._load_s + self.promised_s + extra_decode_s) / self.profile.lanes, extra_decode_s)
        own_s = [step_s for step_s, owner in self._promised_steps_s.values() if owner == tenant]
        return self.slowdown * (self.profile.step_s(0, 0) + load_s) <= min([self.step_target_s, *own_s])

    def would_break_own_promise(self, task: Prefill, tenant: str) -> bool:
        """Steps are slower than promised only for other tenants' sake, and not for prefills of the same one's."""
        own_s = [step_s for step_s, owner in self._promised_steps_s.values() if owner == tenant]
        is_tighter = min(own_s, default=math.inf) < self.step_target_s
        return is_tighter and task.work_s > self.step_target_s and not self.prefill_lanes()

    @property
    def is_hurried(self) -> bool:
        """Whether it would take other tenants' work that breaks a promise. Schedulers then look elsewhere first."""
        return any(step_s < self.step_target_s for step_s, _ in self._promised_steps_s.values())

    @property
    def is_recovering(self) -> bool:
        """Whether it may be slowing its streams on purpose, for the sake of recoveries."""
        mixed = [task for batch in self.running if batch.mixed for task in batch.tasks]
        has_recovery = any(task.urgent and not task.exports for task in (*mixed, *self.queue.tasks[:1]))
        return has_recovery and not (self.prefill_lanes() or self.too_slow)

    @property
    def is_empty(self) -> bool:
        return not (self._streams or self.promised_s or self.queue.tasks)

    def _retarget(self) -> None:
        objectives, slowdown = (
            self.objectives,
            self.slowdown * (1 + _STEP_DEVIATIONS * self._meter.decode_deviation),
        )
        half_s = (objectives.step_target_s + slowdown * self.profile.step_s(0, 0)) / 2
        steps_s = [max(step_s, half_s * bool(tenant)) for step_s, tenant in self._promised_steps_s.values()]
        gain = min(self.stall_s / _GAIN_OVER_S, _MAX_GAIN)
        self.step_target_s = min([objectives.step_target_s * (1 - gain), *steps_s])
        self._room_for_slo_s = objectives.decode_room_s(self.profile, slowdown)
        hurry = objectives.step_target_s / self.step_target_s
        self._room_s = objectives.decode_room_s(self.profile, slowdown * hurry)

    def note_stream_life(self, life_s: float) -> None:
        self.stream_life_s += _LIFE_WEIGHT * (life_s - self.stream_life_s)

    def stays_on_time(self, extra_decode_s: float) -> bool:
        """Whether the queued prefills could do without the time that another stream would take."""
        lanes, tasks = self.prefill_lanes(extra_decode_s), self.queue.tasks
        if lanes or not tasks or self._turn_s():
            return True
        if self.profile.lanes > 1:
            return not self.prefill_lanes()
        stretch = self.step_target_s / max(self._spare_s() - extra_decode_s, _MIN_SPARE_S)
        return all(task.exports for task in tasks) or (
            self.queue.slack_s(min(self.free_at_s(0)), self.step_target_s, stretch) >= 0
        )

    def fill_for_slo(self) -> float:
        """What `decode_fill` would be if no quicker step had been promised."""
        return self._expected_load_s() / self._room_for_slo_s / self.profile.lanes

    def nominal_fill(self, extra_s: float) -> float:
        """What `decode_fill` would be if this pod had no slowdown."""
        return self.decode_fill(extra_s) * self._room_s / self.objectives.decode_room_s(self.profile)

    @property
    def too_slow(self) -> bool:
        """Whether even an empty lane would now fall behind."""
        return (
            self.slowdown > 1.5
            and self.slowdown * self.profile.decode_d_ms / 1000 > self.objectives.step_target_s
        )

    def set_objectives(self, objectives: Objectives) -> None:
        self.settle()
        self.objectives = objectives
        self.refit()

    def refit(self) -> None:
        """After the engine has changed its profile."""
        self.profile = self.engine.profile
        self._retarget()

    def measure_slowdown(self) -> None:
        """Brings the slowdown up to date, and lets it decay while the pod is idle."""
        self.settle()
        # A stalled batch may never return to be timed. It is judged as of the last look, since after a pause of
        # the agent's own its end may be waiting to be read.
        looked_s, self._looked_s = self._looked_s, self.io.now_s()
        for batch in self.running:
            if not self._image_batches and batch.overdue_s(looked_s):
                modelled_s = batch.lane_s + batch.mixed * MIXED_STEPS * self.step_target_s
                slowdown = min((looked_s - batch.started_s) / modelled_s, self._worst_slowdown_beside(batch))
                self._observe(max(slowdown, self.slowdown))
        is_idle = not (self._streams or self.running)
        # A pod that looks slow gets no work, and could never show that it has recovered.
        if is_idle and self.io.now_s() - self._measured_at_s > _SLOWDOWN_MEMORY_S:
            self.slowdown = min(self.slowdown, _MAX_REMEMBERED_SLOWDOWN)
            self._observe(1.0)

    def _worst_slowdown_beside(self, batch: PrefillBatch) -> float:
        """An engine may keep a batch waiting while its slots are full. Its streams show that it still runs."""
        steps = self._steps - batch.started_steps
        if not (self.engine.capabilities.queues_prefills and self._streams and steps > 0):
            return math.inf
        step_s = max(
            (self._steps_at_s - batch.started_s) / steps, _FULL_ENGINE_TPOTS * self.objectives.tpot_s
        )
        return step_s / self.profile.step_s(0, 0)

    def note_memory_taken(self, tokens: int) -> None:
        """Taking memory may offload as much KV cache to host memory, and iterations can wait behind that."""
        profile = self.profile
        if profile.host_memory_bytes:
            self._meter.note_host_traffic(
                tokens * profile.kv_bytes_per_token / profile.host_write_bytes_per_s
            )

    def _observe(self, slowdown: float) -> None:
        self._measured_at_s = self.io.now_s()
        if abs(slowdown - self.slowdown) > 1e-3:
            self.slowdown += _SLOWDOWN_WEIGHT * (slowdown - self.slowdown)
        self._retarget()

    def _safe_work_s(self, task: Prefill) -> float:
        """The most work that an iteration which starts now may have, if the task is to end with it on time."""
        slowdown = self.slowdown * (1 + _BATCH_DEVIATIONS * self._meter.prefill_deviation)
        return (task.due_s - self._steps_at_s - _BATCH_MARGIN_S) / slowdown - self.profile.prefill_a_ms / 1000

    # Estimates.

    def prefill_lanes(self, extra_decode_s: float = 0.0) -> int:
        lanes = self.profile.lanes
        return max(lanes - math.ceil(self.decode_fill(extra_decode_s) * lanes - 1e-6), 0)

    def queued_s(self, after_s: float = float("-inf")) -> float:
        return self.queue.work_s(self.profile.lanes, after_s)

    def quote(self, task: Prefill) -> tuple[float, bool]:
        """When the task would finish, and whether everything else would still be on time."""
        lanes = self.prefill_lanes()
        terms = *self._terms(lanes), self._batch_s(lanes)
        return self.queue.play(task, self._lead_of(task), self.free_at_s(lanes), *terms)

    def alone_s(self, task: Prefill) -> float:
        """How long the task would take with no wait."""
        fixed_s, stretch = self._terms(self.prefill_lanes())
        return fixed_s + stretch * task.work_s

    def spare_time_for_s(self, work_s: float) -> float:
        """How long decode steps would take to fit that much prefill into their spare time."""
        spare_s = self._spare_s()
        if self.queue.tasks or not self._streams or self.prefill_lanes() or spare_s <= _MIN_SPARE_S:
            return math.inf
        return self.free_at_s(0)[0] - self.io.now_s() + self.step_target_s * (1 + work_s / spare_s)

    def slack_s(self) -> float:
        """On a pod with one lane, how long a new request could run ahead of everything that is queued."""
        lanes = self.prefill_lanes()
        return self.queue.slack_s(min(self.free_at_s(lanes)), *self._terms(lanes))

    def free_at_s(self, lanes: int) -> list[float]:
        """When each prefill lane is next free. If decode needs some back, it takes the earliest."""
        now_s = self.io.now_s()
        # The longer a batch has been stalled, the longer it is likely to stay so.
        ends_s = [
            each.ends_s if each.ends_s > now_s else now_s + each.overdue_s(now_s) for each in self.running
        ]
        if not lanes:
            return [max(now_s, self._mix_from_s, *ends_s)]
        if len(ends_s) > lanes:
            return sorted(ends_s)[-lanes:]
        return ends_s + [now_s] * (lanes - len(ends_s))

    def _terms(self, lanes: int) -> tuple[float, float]:
        """`(fixed_s, stretch)`, such that a prefill takes `fixed_s + stretch * work_s`."""
        if lanes:
            fixed_s = self.profile.prefill_a_ms / 1000
            return fixed_s * self.slowdown, (1 + fixed_s / self._chunk_s(lanes)) * self.slowdown
        return self.step_target_s, self.step_target_s / self._spare_s()

    def _spare_s(self) -> float:
        """How much prefill each decode step has room for."""
        return self._own_spare_s() + self.lent_s

    def _mixed_spare_s(self) -> float:
        """A recovery whose deadline is near shares the time with the streams, however little they have to spare."""
        head = self.queue.tasks[0] if self.queue.tasks else None
        is_pressed = head is not None and head.urgent and head.needed_s is not None
        return max(self._spare_s(), self.step_target_s * (is_pressed and self._may_slow_streams()))

    def _may_slow_streams(self) -> bool:
        """On a server, recoveries can follow each other for so long that running streams would run out of time."""
        return self.profile.lanes > 1 or not self.streams_would_miss(_SLOWED_STEP_S)

    def _own_spare_s(self) -> float:
        return max(self._room_s - self._expected_load_s() / self.profile.lanes, _MIN_SPARE_S)

    def _chunk_s(self, lanes: int) -> float:
        """Long chunks pay the fixed cost less often, but with few lanes they keep urgent work waiting."""
        if turn_s := self._turn_s():
            return turn_s
        if self.profile.lanes == 1:  # A stream that is on its way must wait for the chunk too.
            servers = min(self.servers_in_region, self._servers_of_model)
            shared_s = min(_CHUNK_S_PER_SERVER * servers, _ONE_LANE_BATCH_S)
            allowed_s = min(_CHUNK_SHARE_OF_TTFT * self.objectives.ttft_base_ms / 1000, _MAX_CHUNK_S)
            return SMALL_BATCH_S if self.promised_s else max(shared_s, allowed_s, SMALL_BATCH_S)
        return min(
            max(0.1 * lanes, 0.2), _MAX_REPLICATING_CHUNK_S if self.engine.replicates else _MAX_CHUNK_S
        )

    def _batch_s(self, lanes: int) -> float:
        """The most work in one batch. Batching delays the first task, so the limit grows only with the queue."""
        if not lanes:
            return 0.0
        if self.profile.lanes == 1:
            return self._chunk_s(lanes)
        return min(max(2 * self.queued_s() / lanes, SMALL_BATCH_S), self._chunk_s(lanes))

    def _lead_of(self, task: Prefill) -> float:
        return (
            0.0
            if self.profile.lanes == 1
            else (self.profile.prefill_a_ms / 1000 + task.work_s) * self.slowdown
        )
