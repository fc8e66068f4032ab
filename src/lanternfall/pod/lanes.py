"""The simulated engine's time: which lanes decode, which prefill, and how long each iteration takes.

Every lane that decodes pays the fixed cost `d` each step, whatever it carries. So streams are packed onto as
few lanes as keep them on time whenever there is prefill to do, and the other lanes run prefill-only
iterations at full speed. Memory is pooled over a pod's lanes, so a stream changes lane for nothing. Only
when decode needs every lane does a prefill ride along in the decode steps, and slow them.

Decode lanes step together, at the pace of the fullest. `steps` counts their steps as a real number, so that
nothing needs a timer for each step.
"""

import math
from dataclasses import dataclass

from lanternfall.model.cost import STEP_TARGET_S, Profile
from lanternfall.model.node import Port
from lanternfall.pod.prefill_queue import Prefill, PrefillQueue

_MIN_RIDE_S = 0.002  # A riding prefill gets at least this much of each step, so that it ends.
_RIDE_STEPS = 4
_SMALL_BATCH_S = 0.15
_MOST_LEAD_S, _MOST_LAG_S = 0.01, 0.5  # A stream that joins later has no share in the lead.
_MOST_SQUEEZE = 1.15
_PACE_WEIGHT = 0.3
_PACE_MEMORY_S = 5.0


@dataclass(slots=True, eq=False)
class Iteration:
    tasks: list[Prefill]
    modelled_s: float
    started_s: float
    ends_s: float


class Lanes:
    def __init__(self, port: Port, profile: Profile, queue: PrefillQueue) -> None:
        self.port, self.profile, self.queue = port, profile, queue
        self.running: list[Iteration] = []
        self.streams = 0
        self.context_tokens = 0
        self.promised_s = 0.0  # The decode load of streams that were granted and have not started.
        self.step_s = profile.step_s(0, 0)
        self.pace = 1.0  # Measured time over modelled time. Quotes use this, never `_slowdown`.
        self.prefill_lane_s = self.decode_lane_s = 0.0  # Totals.
        self._slowdown = 1.0
        self._room_s = profile.decode_room_s()
        self._load_s = 0.0
        self._ride_s = 0.0  # What a riding prefill adds to each step.
        self._lead_s = 0.0  # How far recent steps are ahead of the target pace.
        self._steps, self._steps_at_s = 0.0, port.now_s()
        self._paced_at_s = port.now_s()

    # Decode.

    def steps(self) -> float:
        now_s = self.port.now_s()
        elapsed_s, self._steps_at_s = now_s - self._steps_at_s, now_s
        self._steps += elapsed_s / self.step_s
        lead_s = self._lead_s + elapsed_s * (STEP_TARGET_S / self.step_s - 1)
        self._lead_s = min(max(lead_s, -_MOST_LAG_S), _MOST_LEAD_S)
        self.decode_lane_s += elapsed_s * min(self._load_s / self._room_s, self.profile.lanes)
        return self._steps

    def step_ending_after(self, earliest_s: float) -> tuple[int, float]:
        """The first step that ends no earlier than that, and when it ends."""
        steps, now_s = self.steps(), self._steps_at_s
        step = math.ceil(steps + (earliest_s - now_s) / self.step_s)
        return step, now_s + (step - steps) * self.step_s

    def add_decode(self, streams: int, context_tokens: int) -> None:
        """Either may be negative."""
        self.steps()
        self.streams += streams
        self.context_tokens += context_tokens
        self._load_s = self.profile.decode_load_s(self.streams, self.context_tokens)
        self._dispatch()

    def decode_fill(self, extra_s: float = 0.0) -> float:
        """The share of all lanes that decode needs, counting what has been promised."""
        return (self._load_s + self.promised_s + extra_s) / self._room_s / self.profile.lanes

    @property
    def too_slow(self) -> bool:
        """Whether even an empty lane would now fall behind."""
        return self.pace > 1.5 and self.pace * self.profile.decode_d_ms / 1000 > STEP_TARGET_S

    def nominal_fill(self, extra_s: float) -> float:
        """`decode_fill`, were this pod running at its proper speed."""
        return self.decode_fill(extra_s) * self._room_s / self.profile.decode_room_s()

    def refit(self, profile: Profile) -> None:
        self.profile, self._room_s = profile, profile.decode_room_s(self.pace)

    def time_steps(self) -> None:
        """Called now and then, to compare the steps just taken with the model."""
        if self.streams:
            self._observe(self.step_s / self._modelled_step_s())
        elif not self.running and self.port.now_s() - self._paced_at_s > _PACE_MEMORY_S:
            self._observe(1.0)  # With no work there is no evidence, and with a bad name no work would come.

    # Prefill.

    def prefill_lanes(self, extra_decode_s: float = 0.0) -> int:
        lanes = self.profile.lanes
        return max(lanes - math.ceil(self.decode_fill(extra_decode_s) * lanes - 1e-6), 0)

    def quote(self, task: Prefill) -> tuple[float, bool]:
        """When it would finish, and whether everything else would still be on time."""
        lanes = self.prefill_lanes()
        return self.queue.play(task, self.free_at_s(lanes), *self._terms(lanes), self._batch_s(lanes))

    def alone_s(self, task: Prefill) -> float:
        """How long it would take with no wait."""
        fixed_s, stretch = self._terms(self.prefill_lanes())
        return fixed_s + stretch * task.work_s

    def free_at_s(self, lanes: int) -> list[float]:
        """When each prefill lane is next free. If decode needs some back, it takes the earliest."""
        ends_s, lanes = [iteration.ends_s for iteration in self.running], max(lanes, 1)
        if len(ends_s) > lanes:
            return sorted(ends_s)[-lanes:]
        return ends_s + [self.port.now_s()] * (lanes - len(ends_s))

    def enqueue(self, task: Prefill) -> None:
        self._queue_up(task)
        self._dispatch()

    def hasten(self, task: Prefill, due_s: float) -> None:
        if due_s < task.due_s and task in self.queue.tasks:
            self.queue.remove(task)
            task.due_s = due_s
            self._queue_up(task)

    def cancel(self, task: Prefill) -> None:
        """A chunk that has started runs to its end, unused."""
        task.cancelled = True
        if task in self.queue.tasks:
            self.queue.remove(task)

    def set_slowdown(self, factor: float) -> None:
        self.steps()
        now_s = self.port.now_s()
        for iteration in [each for each in self.running if each.ends_s > now_s]:  # The rest ended in a pause.
            iteration.ends_s = now_s + (iteration.ends_s - now_s) * factor / self._slowdown
            self.port.call_at(iteration.ends_s, self._finish, iteration, iteration.ends_s)
        self._slowdown = factor
        self._dispatch()

    def _queue_up(self, task: Prefill) -> None:
        self.queue.add(task, (self.profile.prefill_a_ms / 1000 + task.work_s) * self.pace)

    def _dispatch(self) -> None:
        """Starts what can start, and sets the step for the lanes that are left."""
        if self.queue.tasks:
            self.steps()
            lanes = self.profile.lanes - self._decode_lanes()
            while len(self.running) < lanes and not self._ride_s and self._start_prefill(lanes):
                pass
            if lanes <= 0 and not self.running:
                self._start_ride()
        self.step_s = self._modelled_step_s() * self._slowdown

    def _decode_lanes(self) -> int:
        """Decode needs a fraction of a lane, so it takes one fewer when it is ahead and one more when behind."""
        needed = self._load_s / self._room_s
        may_lend = self._lead_s > 0 and needed <= math.floor(needed) * _MOST_SQUEEZE
        return math.floor(needed) if may_lend else math.ceil(needed)

    def _start_prefill(self, lanes: int) -> bool:
        """One iteration pays `a` once, so prefills share one when they would otherwise have to wait."""
        fixed_s = self.profile.prefill_a_ms / 1000
        chunk_s = self._chunk_s(lanes)
        batch_s = self._batch_s(lanes) if len(self.running) + 1 == lanes else 0.0
        tasks: list[Prefill] = []
        work_s, room_s, now_s = 0.0, 0.0, self._steps_at_s
        for task in self.queue.tasks:
            if task.running or (tasks and work_s + task.work_s > room_s):
                continue
            slack_s = (task.due_s - now_s) / self.pace - fixed_s
            if tasks and work_s + task.work_s > slack_s:
                continue
            room_s = min(room_s if tasks else batch_s, slack_s)
            tasks.append(task)
            work_s += task.work_s
            if work_s >= room_s:
                break
        if not tasks:
            return False
        work_s = sum(self._cut_chunk(task, task.work_s / math.ceil(task.work_s / chunk_s)) for task in tasks)
        self._run(tasks, fixed_s + work_s)
        return True

    def _start_ride(self) -> None:
        task, room_s = self.queue.tasks[0], self._ride_room_s(0.0)
        work_s = self._cut_chunk(task, _RIDE_STEPS * room_s)
        steps = math.ceil(work_s / room_s)
        self._ride_s = work_s / steps
        self._run([task], steps * self._modelled_step_s())

    def _cut_chunk(self, task: Prefill, most_s: float) -> float:
        """Takes about that much work off the task, and returns how much exactly."""
        self.queue.remove(task)
        task.running = True
        tokens = task.end_tokens - task.done_tokens
        if task.work_s > most_s * 1.001:
            tokens = max(int(tokens * most_s / task.work_s), 1)
        work_s = self.profile.work_s(tokens, task.done_tokens)
        task.done_tokens += tokens
        task.work_s = self.profile.work_s(task.end_tokens - task.done_tokens, task.done_tokens)
        if task.done_tokens < task.end_tokens:
            self._queue_up(task)
        return work_s

    def _run(self, tasks: list[Prefill], modelled_s: float) -> None:
        now_s = self._steps_at_s
        iteration = Iteration(tasks, modelled_s, now_s, now_s + modelled_s * self._slowdown)
        self.running.append(iteration)
        self.port.call_at(iteration.ends_s, self._finish, iteration, iteration.ends_s)
        for task in tasks:
            if task.on_chunk:
                task.on_chunk(task.done_tokens, iteration.ends_s - now_s)

    def _finish(self, iteration: Iteration, ends_s: float) -> None:
        if iteration.ends_s != ends_s or iteration not in self.running:
            return
        self.steps()
        self.running.remove(iteration)
        took_s = ends_s - iteration.started_s
        self.prefill_lane_s += took_s * (self._ride_s / self._modelled_step_s() if self._ride_s else 1.0)
        self._observe(took_s / iteration.modelled_s)
        self._ride_s = 0.0
        for task in iteration.tasks:
            task.running = False
        done = [task for task in iteration.tasks if task.done_tokens == task.end_tokens]
        self._dispatch()
        for task in done:
            if not task.cancelled:
                task.on_done()

    def _observe(self, pace: float) -> None:
        self._paced_at_s = self._steps_at_s
        if abs(pace - self.pace) > 1e-3:
            self.pace += _PACE_WEIGHT * (pace - self.pace)
            self._room_s = self.profile.decode_room_s(self.pace)

    def _modelled_step_s(self) -> float:
        lanes = max(self.profile.lanes - (0 if self._ride_s else len(self.running)), 1)
        fullest_s = self._load_s * -(-self.streams // lanes) / self.streams if self.streams else 0.0
        return self.profile.decode_d_ms / 1000 + fullest_s + self._ride_s

    def _ride_room_s(self, extra_s: float) -> float:
        return max(self._room_s - (self._load_s + extra_s) / self.profile.lanes, _MIN_RIDE_S)

    def _terms(self, lanes: int) -> tuple[float, float]:
        """A prefill takes the first, plus the second times its work."""
        if lanes:
            fixed_s = self.profile.prefill_a_ms / 1000
            return fixed_s * self.pace, (1 + fixed_s / self._chunk_s(lanes)) * self.pace
        ride_s = self._ride_room_s(self.promised_s)
        return self.step_s, (self._modelled_step_s() - self._ride_s + ride_s) / ride_s * self.pace

    def _batch_s(self, lanes: int) -> float:
        """The most work that prefills may share. Sharing delays the first, so it grows only with the queue."""
        if not lanes:
            return 0.0
        return min(max(2 * self.queue.work_s / lanes, _SMALL_BATCH_S), self._chunk_s(lanes))

    @staticmethod
    def _chunk_s(lanes: int) -> float:
        """Long chunks pay `a` less often, but with few lanes they keep urgent work waiting."""
        return min(max(0.1 * lanes, 0.2), 1.5)
