"""Detects pods that are silent, stutter or are slow, by comparing each with its neighbours."""

from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass, field
from statistics import median_low

from msgspec.structs import replace

from lanternfall.config.objectives import Objectives
from lanternfall.protocol.cells import EXCUSED_S, ReportVia
from lanternfall.protocol.control import MAX_STATUS_GAP_S, Load
from lanternfall.protocol.node import NodeIO
from lanternfall.protocol.serving import QUESTION
from lanternfall.protocol.tokens import (
    ROW_BYTES,
    attempt_of,
)
from lanternfall.scheduler.counters import SchedulerCounters
from lanternfall.scheduler.state.fleet_state import FleetState
from lanternfall.scheduler.state.pods import PodState
from lanternfall.scheduler.streams.sequencer import TokenSequencer
from lanternfall.scheduler.streams.stream import Stream

_TICK_S = 0.1
_JITTER_S = 0.03  # A timer or a status that is later than this has been held up.
_MIN_GRACE_S = 0.1  # How far overdue a status may be on a quiet machine.
_ASK_AHEAD_S = (
    0.04  # A pod that reports through a watcher is asked directly this long before it is suspected.
)
_ASK_AGAIN_S, _EXCUSED_AT_MOST_S = 1.0, EXCUSED_S + 5.0
_DIAL_ROUND_TRIPS = 6  # For a question and its answer, if a connection must be made each way.
_USUAL_LATENESS_LASTS_S = 20.0
_MAX_SUSPECT_SHARE, _MAX_EJECTED_SHARE = 1 / 3, 1 / 5  # Of the region's pods, but always at least one.

_STUTTER_WINDOW_S, _MAX_LATE_IN_WINDOW_S = 1.5, 0.45
_USUAL_STALLS = 3  # A window may hold this many of those as well.
_TIMELY_STATUSES = 25  # After so many in a row, a pod's past stalls no longer excuse its neighbours'.
_OFTEN_LATE_PERCENT, _SELDOM_LATE_PERCENT = 20, 4  # Of a pod's timers. The first takes eight, close together.
_MAX_COUNTED_LATE_S = 0.4  # So that one stall alone is never a stutter.

_MIN_STALL_S, _MAX_STALL_S = 0.3, 10.0
_LONG_STALL_S, _WAKING_SHARE = 2.0, 0.25  # After such a stall a pod must run this long, for new requests.
STALLS_ALLOWED = 2  # In a starved region a pod may be silent for this many times the usual stall.

_SLOW_OVER_OBJECTIVE = 1.4  # A pod that is merely overfull stays well under this.
_RECOVERING_STEP_S = (
    0.15  # What a pod may add to each step on purpose, for recoveries or from its streams' slack.
)
_MAX_BEHIND_S = 0.3  # Beyond the usual wait for a frame.
_SPEED_KNOWN_FOR_S = 30.0
_SAMPLED_STREAMS = 3  # More than one, since a single stream may be waiting for memory.

# An ejection moves all of a pod's streams. Many at once would overload the rest, which would be ejected in turn.
_MAX_NEW_EJECTIONS, _NEW_EJECTIONS_WINDOW_S = 2, 10.0
_MIN_EJECTION_S, _MAX_EJECTION_S, _FORGIVEN_AFTER_S = 5.0, 80.0, 120.0


@dataclass(slots=True, eq=False)
class HealthRecord:
    """What one pod has been seen to do."""

    heard_s: float
    stood_still_s: float  # This scheduler's total when it last heard from the pod.
    late: list[tuple[float, float]] = field(default_factory=list)  # When each late status came, and how late.
    late_percent: int = 0  # As it last reported.
    # The attempts that are being timed, each with its position at the last status, once there has been one.
    sampled: dict[int, int | None] = field(default_factory=dict)
    sampled_s: float = float("-inf")
    has_frame: bool = False  # Since its last status.
    frame_s: float = float("-inf")
    behind_s: float = 0.0
    gap_s: float = MAX_STATUS_GAP_S  # Its next status is due this long after its last.
    fault: str = ""  # Why it is ejected, while it is.
    ejected_until_s: float = float("-inf")
    ejection_s: float = 0.0
    woke_s: float = float("-inf")  # When its last stall ended.
    last_stall_s: float = 0.0  # How long that was.
    stall_s: float = 0.0  # How long its stalls are, while it stands still for more time than it runs.

    def note_lateness(self, late_s: float, now_s: float) -> None:
        ran_s = now_s - max(late_s, 0.0) - self.woke_s
        if late_s > _MIN_STALL_S:
            late_s = min(late_s, _MAX_STALL_S)
            is_habit = ran_s < max(min(late_s, self.last_stall_s), self.stall_s)
            self.stall_s = max(late_s, self.stall_s * 0.8) if is_habit else 0.0
            self.woke_s, self.last_stall_s = now_s, late_s
        elif ran_s > self.stall_s + MAX_STATUS_GAP_S:
            self.stall_s = 0.0

    def is_waking(self, now_s: float) -> bool:
        return self.last_stall_s > _LONG_STALL_S and now_s < self.woke_s + _WAKING_SHARE * self.last_stall_s

    def keeps_time(self, now_s: float) -> bool:
        return not self.late or now_s - self.late[-1][0] > _TIMELY_STATUSES * self.gap_s

    def late_s(self, now_s: float) -> float:
        recent = [late_s for at_s, late_s in self.late if now_s - at_s < _STUTTER_WINDOW_S]
        return sum([min(late_s, _MAX_COUNTED_LATE_S) for late_s in recent])


class PodHealth:
    """Judges the pods of this scheduler's region by what they deliver, whatever they say of themselves.

    A pod promises a status at a fixed interval, and tokens at the TPOT SLO. It fails in three ways:

    - It is *silent* when a status is overdue. Its streams are then hedged, which is cheap if the alarm is false.
      A resting pod has no streams, and reports seldom. It is silent when it is offered work and does not answer.
    - It *stutters* when its statuses keep coming late, as they do from a process that is stopped or starved of CPU.
    - It is *slow* when the fastest of a few of its streams gets tokens far less often than it should. One that
      says it is recovering streams is allowed longer steps, but only by as much as that can explain.

    A pod that stutters or is slow is ejected: it gets no work, and is asked to hand its streams over. Every
    verdict is relative, because when all pods look bad the cause is load or this scheduler, and moving streams
    only adds work. So time in which this scheduler stood still is left out, the silence that is allowed grows
    with the lateness that is usual, and only a few pods can be suspected early or ejected at once. An ejected
    pod returns after a while if it is keeping time, and stays out twice as long the next time. It also returns
    for as long as the region cannot spare it.

    When most pods keep standing still, the region is *starved*. Their stalls are then waited out, and new
    requests are kept away, so that what time they get goes to the streams that they have. That takes two
    stalls to tell, so after one long stall a pod gets no new requests until it has kept running for a moment.
    """

    def __init__(
        self,
        io: NodeIO,
        fleet_state: FleetState,
        sequencer: TokenSequencer,
        counters: SchedulerCounters,
        on_silent: Callable[[PodState], None],
    ) -> None:
        self._io, self._fleet_state, self._sequencer, self._counters = (
            io,
            fleet_state,
            sequencer,
            counters,
        )
        self._on_silent = on_silent
        self.relayed_s = float("-inf")  # When the cell's watcher last passed statuses on to this scheduler.
        self._records: dict[str, HealthRecord] = {}
        self._awaited: OrderedDict[str, HealthRecord] = OrderedDict()  # The longest unheard first.
        self._resting: dict[str, HealthRecord] = {}  # Those are not awaited.
        self._unproven: dict[
            str, float
        ] = {}  # Pods whose relayed statuses were believed for a frame of then.
        self._questioned: set[str] = set()  # The resting pods that owe an answer.
        self._worst_late: dict[str, tuple[float, float]] = {}  # By node: how late it has been, and when.
        self._suspected_s: list[float] = []
        self._ejected_s: list[float] = []
        self._tick_due_s, self._stood_still_s = io.now_s(), 0.0
        self.set_objectives(fleet_state.fleet.objectives)

    def set_objectives(self, objectives: Objectives) -> None:
        self._slow_tpot_s = _SLOW_OVER_OBJECTIVE * objectives.tpot_s
        self._max_behind_s = _MAX_BEHIND_S + objectives.delivery_interval_s + objectives.tpot_s

    def start(self) -> None:
        self._tick_due_s = self._io.now_s()
        self._tick()

    def on_status(self, load: Load, now_s: float) -> Load:
        """Returns the load as this scheduler, and those that it informs, should take it.

        `now_s` is when it reached this scheduler, or the watcher that passed it on.
        """
        name = load.pod
        stood_still_s = self._stood_still_s + max(now_s - self._tick_due_s, 0.0)
        if (record := self._records.get(name)) is None:
            record = self._records[name] = HealthRecord(now_s, stood_still_s)
        late_s = now_s - record.heard_s - record.gap_s - (stood_still_s - record.stood_still_s)
        record.heard_s, record.stood_still_s, record.gap_s = now_s, stood_still_s, load.status_gap_s
        record.has_frame = False
        self._awaited.pop(name, None)
        self._resting.pop(name, None)
        (self._resting if load.is_resting else self._awaited)[name] = record
        record.note_lateness(late_s, now_s)
        if late_s > _JITTER_S:
            self._note_late(name, record, late_s, now_s)
        record.late_percent = load.late_percent
        if load.late_percent >= _OFTEN_LATE_PERCENT and not (record.fault or load.is_starved):
            self._eject_if_alone(name, record, now_s)
        if record.sampled:
            self._judge_speed(load, record, late_s + MAX_STATUS_GAP_S, now_s)
        if record.fault and now_s > record.ejected_until_s and not self._is_late(record, now_s):
            record.fault = ""
        if record.fault and self._can_spare(name):
            load = replace(load, open=False, ejected=True, fault=record.fault)
        if record.is_waking(now_s):
            load = replace(load, is_waking=True)
        return replace(load, stall_s=record.stall_s) if record.stall_s else load

    def on_frame(self, sender: str, rows: bytes) -> None:
        """Samples a few of the pod's streams to time, in place of any that have ended."""
        record, count = self._records.get(sender), len(rows) // ROW_BYTES
        if not (record and count):
            return
        record.has_frame, record.frame_s = True, self._io.now_s()
        if len(record.sampled) < min(count, _SAMPLED_STREAMS):
            for row in (0, count // 2, count - 1):
                record.sampled.setdefault(attempt_of(rows, row), None)

    def forget(self, name: str) -> None:
        """Its next incarnation starts with a clean record."""
        self._records.pop(name, None)
        self._awaited.pop(name, None)
        self._resting.pop(name, None)

    def _reporting(self) -> list[HealthRecord]:
        return [*self._awaited.values(), *self._resting.values()]

    # Silence.

    def believes(self, pod: PodState, *, has_doubts: bool) -> bool:
        """Whether a status that a watcher has passed on will do. It cannot show that the pod reaches here."""
        if (record := self._records.get(pod.name)) is None or not pod.up:
            return False
        if record.has_frame:
            self._unproven[pod.name] = record.frame_s
            return True
        return not (has_doubts or pod.is_deaf or (record.sampled and any(map(self._running, record.sampled))))

    def _running(self, attempt: int) -> Stream | None:
        stream = self._sequencer.find(attempt)
        return stream if stream and stream.live == attempt and not stream.pending else None

    def ask_directly(self, pod: PodState) -> None:
        pod.asked_s = self._io.now_s()
        self._io.send(pod.name, ReportVia(heard=pod.status_number))

    def ask_if_excused(self, pod: PodState, now_s: float) -> bool:
        """For a pod whose status is overdue or lost, which may be the watcher's doing. Says whether it asked."""
        is_asked = pod.asked_s > max(pod.heard_s, now_s - _ASK_AGAIN_S)
        if asks := now_s < pod.excused_s + _EXCUSED_AT_MOST_S and not is_asked:
            self.ask_directly(pod)
        return asks

    def question(self, pod: PodState) -> None:
        """Asks a resting pod of any cell whether it is there, since a request is about to depend on it."""
        if pod.name not in self._questioned:
            self._questioned.add(pod.name)
            self._io.send(pod.name, QUESTION)
            now_s = self._io.now_s()
            due_s = now_s + max(self._grace_s(now_s), _MIN_GRACE_S) + _DIAL_ROUND_TRIPS * pod.region.rtt_s
            self._io.call_at(due_s, self._check_answer, pod, now_s, due_s)

    def _check_answer(self, pod: PodState, asked_s: float, due_s: float) -> None:
        now_s = self._io.now_s()
        is_silent = pod.answered_s < asked_s and self._fleet_state.pods.get(pod.name) is pod
        if is_silent and now_s > due_s + _JITTER_S:  # The answer is probably waiting to be read.
            self._io.call_at(now_s + _JITTER_S, self._check_answer, pod, asked_s, now_s + _JITTER_S)
            return
        self._questioned.discard(pod.name)
        if is_silent:
            self._suspect(pod, now_s)

    def _suspect(self, pod: PodState, now_s: float) -> None:
        self._suspected_s = [at_s for at_s in self._suspected_s if now_s - at_s < 1.0]
        if pod.up and len(self._suspected_s) < self._at_most(_MAX_SUSPECT_SHARE):
            self._suspected_s.append(now_s)
            self._counters.suspicions += 1
            self._on_silent(pod)

    def _tick(self) -> None:
        now_s = self._io.now_s()
        late_s = max(now_s - self._tick_due_s, 0.0)
        self._stood_still_s += late_s
        wait_s = _JITTER_S
        try:
            if late_s > _JITTER_S:  # Statuses are probably waiting to be read.
                self._note_worst(self._io.me.name, late_s, now_s)
            else:
                wait_s = self._suspect_the_silent(now_s)
                if self._unproven:
                    wait_s = min(wait_s, self._suspect_the_unproven(now_s))
        finally:
            self._tick_due_s = now_s + min(max(wait_s, 0.005), _TICK_S)
            self._io.call_at(self._tick_due_s, self._tick)

    def _suspect_the_silent(self, now_s: float) -> float:
        """Returns how soon the next pod could be overdue. Those over the limit are left to `StateSync`."""
        ahead_s = _ASK_AHEAD_S if now_s < self.relayed_s + _EXCUSED_AT_MOST_S else 0.0
        wait_s, grace_s, silent = _TICK_S, 0.0, []
        for name, record in self._awaited.items():
            if not grace_s and now_s >= record.heard_s + MAX_STATUS_GAP_S + _MIN_GRACE_S - ahead_s:
                grace_s = max(self._grace_s(now_s), _MIN_GRACE_S)
            due_s = record.heard_s + MAX_STATUS_GAP_S + (grace_s or _MIN_GRACE_S)
            if now_s < due_s - ahead_s:
                wait_s = min(wait_s, due_s - ahead_s - now_s)
                break
            if pod := self._fleet_state.pods.get(name):
                self.ask_if_excused(pod, now_s)
                if record.heard_s < pod.asked_s < due_s + grace_s:
                    # If the watcher is silent too, only the question says anything about the pod.
                    due_s = max(due_s, pod.asked_s + (ahead_s if self.relayed_s > pod.asked_s else grace_s))
            if now_s < due_s:
                wait_s = min(wait_s, due_s - now_s, _ASK_AHEAD_S)
            else:
                silent.append((name, pod))
        for name, pod in silent:
            self._awaited.pop(name, None)
            if pod:
                self._suspect(pod, now_s)
        return wait_s

    def _suspect_the_unproven(self, now_s: float) -> float:
        """The path may have been cut just after that frame, so the silence is timed from there."""
        wait_s, grace_s = _TICK_S, max(self._grace_s(now_s), _MIN_GRACE_S)
        unproven, self._unproven = self._unproven, {}
        for name, frame_s in unproven.items():
            pod, record = self._fleet_state.pods.get(name), self._records.get(name)
            if not (pod and record and record.frame_s == frame_s and any(map(self._running, record.sampled))):
                continue
            if pod.heard_s > pod.asked_s >= frame_s:
                continue
            due_s = frame_s + MAX_STATUS_GAP_S + grace_s - _ASK_AHEAD_S
            if pod.asked_s < frame_s and due_s <= now_s:
                self.ask_directly(pod)
            if pod.asked_s >= frame_s:
                due_s = max(due_s, pod.asked_s) + _ASK_AHEAD_S
            if now_s < due_s:
                self._unproven[name], wait_s = frame_s, min(wait_s, due_s - now_s)
            else:
                self._suspect(pod, now_s)
        return wait_s

    def _grace_s(self, now_s: float) -> float:
        """Half as much again as the second worst node's lateness, so that one bad pod cannot raise it."""
        self._worst_late = {
            name: worst
            for name, worst in self._worst_late.items()
            if now_s - worst[1] < _USUAL_LATENESS_LASTS_S
        }
        lates_s = sorted([late_s for late_s, _ in self._worst_late.values()])
        usual_s = 1.5 * lates_s[-2] if len(lates_s) > 1 else 0.0
        return usual_s + STALLS_ALLOWED * self._fleet_state.local.stall_s

    def _note_worst(self, name: str, late_s: float, now_s: float) -> None:
        worst_s, at_s = self._worst_late.get(name, (0.0, now_s))
        is_noise = late_s < _MAX_COUNTED_LATE_S  # A longer stall is a failure, and nothing to get used to.
        if is_noise and (late_s > worst_s or now_s - at_s > _USUAL_LATENESS_LASTS_S / 2):
            self._worst_late[name] = late_s, now_s

    # Ejection.

    def _note_late(self, name: str, record: HealthRecord, late_s: float, now_s: float) -> None:
        self._note_worst(name, late_s, now_s)
        record.late = [each for each in record.late if now_s - each[0] < _STUTTER_WINDOW_S]
        record.late.append((now_s, late_s))
        if record.fault:
            return
        if record.late_s(now_s) > _MAX_LATE_IN_WINDOW_S:
            late_pods = sum([self._is_late(each, now_s) for each in self._reporting()])
            is_outlier = record.late_s(now_s) > _MAX_LATE_IN_WINDOW_S + _USUAL_STALLS * self._usual_stall_s(
                now_s
            )
            if is_outlier and 2 * late_pods <= len(self._reporting()):
                self._eject(name, record, "its reports keep coming late", now_s)
        elif record.stall_s:  # Its stalls are too long for two to fall in the window.
            steady_pods = sum([each.woke_s < now_s - _MAX_STALL_S for each in self._reporting()])
            if 2 * steady_pods >= len(self._records):
                self._eject(name, record, "it stands still for longer than it runs", now_s)

    def _eject_if_alone(self, name: str, record: HealthRecord, now_s: float) -> None:
        """Short stalls make few statuses late, but many of its own timers. Resting pods have few timers."""
        steady = sum([each.late_percent < _SELDOM_LATE_PERCENT for each in self._awaited.values()])
        if steady >= max(0.75 * (len(self._awaited) - 1), 2):
            self._eject(name, record, "it keeps standing still for a moment", now_s)

    def _usual_stall_s(self, now_s: float) -> float:
        """The median pod's worst recent lateness. Where all hosts stall, some pod is always having bad luck."""
        worst = [
            (0.0, now_s) if record.keeps_time(now_s) else self._worst_late.get(name, (0.0, now_s))
            for name, record in self._records.items()
        ]
        return median_low([late_s * (now_s - at_s < _USUAL_LATENESS_LASTS_S) for late_s, at_s in worst])

    @staticmethod
    def _is_late(record: HealthRecord, now_s: float) -> bool:
        return record.late_s(now_s) > _MAX_LATE_IN_WINDOW_S / 3

    def _judge_speed(self, load: Load, record: HealthRecord, elapsed_s: float, now_s: float) -> None:
        """Keeps a running sum of how far the sampled streams have fallen behind a generous TPOT."""
        made: list[int] = []
        sampled, record.sampled = record.sampled, {}
        for attempt, before in sampled.items():
            if stream := self._running(attempt):
                position = record.sampled[attempt] = self._sequencer.position(stream)
                if before is not None:
                    made.append(position - before)
        if not made:
            return
        if now_s - record.sampled_s > 1.0:
            record.behind_s = 0.0
        is_lending = load.lent_s > 0 and load.busy_lanes > 0
        slow_tpot_s = self._slow_tpot_s + _RECOVERING_STEP_S * (load.is_recovering or is_lending)
        behind_s = record.behind_s + min(elapsed_s, MAX_STATUS_GAP_S) - max(made) * slow_tpot_s
        record.behind_s, record.sampled_s = min(max(behind_s, 0.0), 2 * self._max_behind_s), now_s
        if record.behind_s > self._max_behind_s and not record.fault:
            peers_keep_up = [
                peer.behind_s < self._max_behind_s / 2
                for peer in self._reporting()
                if peer is not record and now_s - peer.sampled_s < _SPEED_KNOWN_FOR_S
            ]
            if peers_keep_up and 2 * sum(peers_keep_up) >= len(peers_keep_up):
                self._eject(load.pod, record, "its streams are far slower than its neighbours'", now_s)

    def _eject(self, name: str, record: HealthRecord, why: str, now_s: float) -> None:
        ejected = sum([bool(each.fault) and now_s - each.heard_s < 2.0 for each in self._records.values()])
        self._ejected_s = [at_s for at_s in self._ejected_s if now_s - at_s < _NEW_EJECTIONS_WINDOW_S]
        is_over_budget = len(self._ejected_s) >= _MAX_NEW_EJECTIONS
        if not self._can_spare(name) or is_over_budget or ejected >= self._at_most(_MAX_EJECTED_SHARE):
            return
        self._ejected_s.append(now_s)
        is_repeat = now_s - record.ejected_until_s < _FORGIVEN_AFTER_S
        record.ejection_s = min(2 * record.ejection_s, _MAX_EJECTION_S) if is_repeat else _MIN_EJECTION_S
        record.fault, record.ejected_until_s = f"ejected, since {why}", now_s + record.ejection_s
        record.behind_s = 0.0
        self._counters.ejections += 1

    def _can_spare(self, name: str) -> bool:
        """Asked again at each of an ejected pod's statuses, since its neighbours may have been lost meanwhile."""
        local, pods = self._fleet_state.local, self._fleet_state.pods
        others = [pod for other in self._records if other != name and (pod := pods.get(other)) and pod.up]
        of_pod = self._fleet_state.of_pod
        has_decoder = any(
            pod.usable and pod.load.decodes and of_pod[pod.name] is of_pod.get(name) for pod in others
        )
        out = sum([pod.load.ejected for pod in others])
        return has_decoder and not local.stall_s and out < max(int(_MAX_EJECTED_SHARE * (len(others) + 1)), 1)

    def _at_most(self, share: float) -> int:
        return max(int(share * len(self._fleet_state.local.pods)), 1)
