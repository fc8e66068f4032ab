"""Decides what an engine prefills next, and how many of its lanes that may take from decode.

An engine serves requests in its own order and cannot pause one. So the agent holds prefills back in its own queue,
and submits only what it wants run now: one batch for each free lane, with long prompts cut into chunks. A request
with little slack then waits for one chunk, and not for a whole prompt. Each iteration has a fixed cost, so batches
are made as long as the slack of what is in them allows. `lane_budget` says how much time there is.
"""

import math
from functools import partial

from lanternfall.engine.interface import PrefillChunk
from lanternfall.pod.lane_budget import KEPT_SLACK_S, MIXED_STEPS, SMALL_BATCH_S, LaneBudget, PrefillBatch
from lanternfall.pod.prefill_queue import Prefill
from lanternfall.protocol.serving import MEMORY_LIMIT, Urgency
from lanternfall.protocol.tokens import BLOCK_TOKENS

_MIN_CHUNK_REQUESTS = 3  # A chunk has at least as much work as the fixed cost of this many requests.
_LENT_SLACK_SHARE, _SHORT_TASK_S = 0.3, 0.2
_MIN_BATCH_S = 0.05
_WARM_BATCH_S = 0.3
_OVERTAKING_MARGIN_S = 0.1
_WORK_WEIGHT = 5.0  # Shortest first gives the least mean wait, and a finite weight starves nobody.
_OVERRUN = 1.3  # A batch may be this much longer than usual to finish a prompt, and save it an iteration.
_HEAD_START_S = 0.15  # Three decode steps.
_MAX_SQUEEZE = 1.15
_STREAMS_TURN_S, _LOOK_AGAIN_S, _MOMENT_S = 0.12, 0.025, 0.001
_BORROWED_SHARE = 0.5  # Of the decode lanes. Steps then take up to half as long again, for a moment.


def _wanted_s(task: Prefill) -> float:
    return (
        -math.inf if task.exports and task.early_s else task.due_s - task.early_s + _WORK_WEIGHT * task.work_s
    )


_TIMED_SHARE = 0.8  # Of a batch's modelled time, which must be work and not the fixed cost.


class PrefillScheduler(LaneBudget):
    def on_decode_changed(self) -> None:
        """Streams have started, grown or stopped."""
        self.settle()
        self._streams, context_tokens = self.engine.decode_batch()
        self._load_s = self.profile.decode_load_s(self._streams, context_tokens)
        self.streams_memory = self._memory_share_of(context_tokens)
        self._dispatch()

    def let_streams_gain(self, seconds: float) -> None:
        """Keeps prefill out of the next steps, which then run ahead of the SLO, if all that is queued can wait."""
        now_s = self.io.now_s()
        self._mix_from_s = max(self._mix_from_s, now_s + min(seconds, self.slack_s()))

    def _memory_share_of(self, context_tokens: int) -> float:
        """What the engine holds includes streams that await their prefills, and prompts for other pods."""
        profile = self.profile
        if profile.lanes > 1 or not context_tokens:
            return 0.0
        unshared = context_tokens * profile.kv_bytes_per_token / profile.memory_bytes
        held = self.engine.occupancy().held * self._load_s / (self._load_s + self.promised_s or 1.0)
        return min(min(unshared, held) / MEMORY_LIMIT[Urgency.NEW], 1.0)

    # The queue.

    def enqueue(self, task: Prefill) -> None:
        """Gives the task a place in the queue. It runs only after `release`."""
        self.queue.add(task, self._lead_of(task))

    def release(self, task: Prefill, cached_tokens: int) -> None:
        """Lets the task run, now that its prefix is here up to that token."""
        if cached_tokens != task.done_tokens:
            self.queue.remove(task)
            self._advance(task, cached_tokens)
            self.enqueue(task)
        task.ready = True
        self._dispatch()

    def hasten(self, task: Prefill, due_s: float) -> None:
        if due_s < task.due_s and task in self.queue.tasks:
            self.queue.remove(task)
            task.due_s = due_s
            self.enqueue(task)

    def promote(self, task: Prefill, needed_s: float | None) -> None:
        """A recovery waits for the task, which must therefore wait for nothing that the recovery would not."""
        if task in self.queue.tasks:
            self.queue.remove(task)
            task.urgent = True
            task.needed_s = min(
                [at_s for at_s in (task.needed_s, needed_s) if at_s is not None], default=None
            )
            self.enqueue(task)

    def cancel(self, task: Prefill) -> None:
        """A chunk that has started runs to its end, unused."""
        task.cancelled = True
        if task in self.queue.tasks:
            self.queue.remove(task)

    def _advance(self, task: Prefill, done_tokens: int) -> None:
        task.done_tokens = done_tokens
        task.work_s = self.profile.work_s(task.end_tokens - done_tokens, done_tokens)

    # Batches.

    def _dispatch(self) -> None:
        if not self.queue.tasks or (self.running and self.running[0].mixed):
            return
        self.settle()
        lanes = self.profile.lanes - self._decode_lanes()
        while len(self.running) < lanes and (shares := self._next_batch(lanes)):
            self._submit(shares, mixed=False)
        may_borrow = int((self.profile.lanes - lanes) * _BORROWED_SHARE)
        while len(self.running) < lanes + may_borrow and (shares := self._next_recoveries()):
            self._submit(shares, mixed=False)
        if lanes <= 0 and not self.running:
            # A few running streams can wait one long step for the sake of many that are stalled.
            shares = self._next_recoveries() if self._load_s < _BORROWED_SHARE * self._room_s else {}
            if not (shares and self._may_slow_streams()):
                shares = self._next_mixed_batch()
            if shares:
                self._submit(shares, mixed=True)

    def _decode_lanes(self) -> int:
        """Decode needs a fraction of a lane, so it takes one fewer when it is ahead and one more when behind."""
        needed = self._load_s / self._room_s
        may_lend = self._lead_s > 0 and needed <= math.floor(needed) * _MAX_SQUEEZE
        return max(math.floor(needed) if may_lend else math.ceil(needed), self._streams > 0)

    def _next_batch(self, lanes: int) -> dict[Prefill, float]:
        """The tasks for a free lane, each with about how much of its work to do."""
        if self.profile.lanes == 1:
            return self._fill_the_only_lane(self._chunk_s(lanes))
        fixed_s, chunk_s = self.profile.prefill_a_ms / 1000, self._chunk_s(lanes)
        # Only the last free lane batches, since until then no task has to wait.
        batch_s = self._batch_s(lanes) if len(self.running) + 1 == lanes else 0.0
        shares: dict[Prefill, float] = {}
        work_s, room_s, now_s = 0.0, 0.0, self._steps_at_s
        for task in self.queue.tasks:
            if task.running or not task.ready:
                continue
            slack_s = (task.due_s - now_s) / self.slowdown - fixed_s
            if shares and work_s + task.work_s > min(room_s, slack_s):
                continue
            room_s = min(room_s if shares else batch_s, slack_s)
            shares[task] = task.work_s / max(math.ceil(task.work_s / chunk_s), 1)
            work_s += task.work_s
            if work_s >= room_s:
                break
        return shares

    def _next_recoveries(self) -> dict[Prefill, float]:
        """Short recoveries, for a lane borrowed from decode. Stalled streams should not wait out long chunks."""
        shares: dict[Prefill, float] = {}
        left_s = SMALL_BATCH_S
        for task in self.queue.tasks:
            if not task.urgent or task.work_s > left_s:
                break
            if task.ready and not task.running:
                shares[task] = task.work_s
                left_s -= task.work_s
        return shares

    def _fill_the_only_lane(self, usual_s: float) -> dict[Prefill, float]:
        """Takes tasks in order, and a chunk of the first that does not fit. None may end after it is due."""
        fixed_s = self.profile.prefill_a_ms / 1000
        if shares := self._warm_turns_first(usual_s):
            return shares
        shares = self._short_ones_first(usual_s)
        work_s, passed_s = sum(shares.values()), 0.0
        max_s = min([usual_s * _OVERRUN, *map(self._safe_work_s, shares)])
        # Work that could wait for the next batch leaves those in this one a head start on their later tokens.
        ample_s = min(map(self._safe_work_s, shares), default=math.inf) - _HEAD_START_S
        for task in self.queue.tasks:
            if task in shares:
                continue
            slack_s = self._safe_work_s(task)
            can_wait = slack_s > work_s + task.work_s + _HEAD_START_S
            if not task.ready:  # It must have time for an iteration of its own after this one.
                passed_s += task.work_s
                max_s = min(max_s, max(slack_s - fixed_s - passed_s, _MIN_BATCH_S))
            elif work_s + task.work_s <= min(max_s, ample_s if can_wait else max_s):
                shares[task] = task.work_s
                work_s += task.work_s
                max_s, ample_s = min(max_s, slack_s), min(ample_s, slack_s - _HEAD_START_S)
            else:
                left_s = min(max_s, usual_s, ample_s) - work_s
                if not shares or left_s > fixed_s / 2:
                    shares[task] = left_s
                break
        return shares

    def _warm_turns_first(self, usual_s: float) -> dict[Prefill, float]:
        """A batch for the task that is wanted soonest, if that is a warm turn and those due before it can wait.

        A warm turn's SLO allows for computing its whole context, so by due times it would go last. Its batch takes
        on only a little other work, since every task in a batch waits for all of it.
        """
        ready = sorted([task for task in self.queue.tasks if task.ready], key=_wanted_s)
        if not (ready and ready[0].early_s):
            return {}
        fixed_s, stretch = self._terms(1)
        shares: dict[Prefill, float] = {}
        work_s = 0.0
        for task in ready:
            share_s = task.work_s if task.work_s <= usual_s * _OVERRUN else usual_s
            if shares and work_s + share_s > max(_WARM_BATCH_S, work_s + fixed_s):
                continue
            ends_s = self._steps_at_s + fixed_s + stretch * (work_s + share_s)
            trial = shares | {task: share_s}
            if self.queue.can_follow(trial, ends_s + _OVERTAKING_MARGIN_S, fixed_s, stretch):
                shares = trial
                work_s += share_s
            elif not shares:
                break
        return shares

    def _short_ones_first(self, max_s: float) -> dict[Prefill, float]:
        """A short prefill holds as much memory as a long one while it waits, so it may use some of their slack."""
        shares: dict[Prefill, float] = {}
        if len(self.queue.tasks) > 1:
            left_s = min(_LENT_SLACK_SHARE * self.queue.slack_s(self._steps_at_s, *self._terms(1)), max_s)
            for task in self.queue.tasks:
                if task.ready and task.work_s < min(_SHORT_TASK_S, left_s):
                    shares[task], left_s = task.work_s, left_s - task.work_s
        return shares

    def _next_mixed_batch(self) -> dict[Prefill, float]:
        now_s, ready = self._steps_at_s, [task for task in self.queue.tasks if task.ready]
        shares = {task: task.work_s for task in ready if task.exports}
        if turn_s := self._turn_s():
            return self._next_turn(turn_s) or shares
        if now_s < self._mix_from_s - 1e-6:
            if len(shares) < len(ready) and self._wakes_s != self._mix_from_s:
                self._wakes_s = self._mix_from_s
                self.io.call_at(self._wakes_s, self._dispatch)
            return shares
        left_s = max(MIXED_STEPS * self._mixed_spare_s(), _MIN_CHUNK_REQUESTS * self.profile.request_s)
        if self._may_lend():
            left_s = max(left_s, min(self.streams_slack_s() - KEPT_SLACK_S, SMALL_BATCH_S) / self.slowdown)
        for task in ready:
            if left_s > 0 and task not in shares:
                shares[task] = left_s
                left_s -= task.work_s
        return shares

    def _next_turn(self, turn_s: float) -> dict[Prefill, float]:
        """A long batch, once the streams can sit it out, or have had their turn."""
        now_s, shares = self._steps_at_s, self._fill_the_only_lane(turn_s)
        waited_s = now_s - self._batch_ended_s
        # A stream that the last batch began shows its slack only a moment later.
        has_slack = waited_s > _MOMENT_S and self.streams_slack_s() > sum(shares.values()) * self.slowdown
        if has_slack or waited_s > _STREAMS_TURN_S or not shares:
            return shares
        if self._wakes_s <= now_s + _MOMENT_S:
            self._wakes_s = now_s + (_LOOK_AGAIN_S if waited_s > _MOMENT_S else 2 * _MOMENT_S)
            self.io.call_at(self._wakes_s, self._dispatch)
        return {}

    def _submit(self, shares: dict[Prefill, float], *, mixed: bool) -> None:
        chunks, work_s, now_s, spare_s = [], 0.0, self._steps_at_s, self._mixed_spare_s()
        has_images = False
        for task, share_s in shares.items():
            end_tokens, left_s = self._end_of_chunk(task, share_s), task.work_s
            is_last, task.running = end_tokens == task.end_tokens, True
            self.queue.remove(task)
            self._advance(task, end_tokens)
            if not is_last:
                self.enqueue(task)
            work_s += left_s - task.work_s
            has_images |= is_last and task.has_images
            chunks.append(PrefillChunk(task.sequence, end_tokens, is_last, task.on_layer, task.crosses_link))
        if mixed:
            work_s += self.profile.request_s * len(chunks)
            self._mix_from_s = max(self._mix_from_s, now_s) + work_s / spare_s * self.step_target_s
            batch = PrefillBatch(
                list(shares), work_s, now_s + self.step_target_s + work_s * self.slowdown, mixed, now_s
            )
        else:
            lane_s = self.profile.prefill_a_ms / 1000 + work_s
            batch = PrefillBatch(list(shares), lane_s, now_s + lane_s * self.slowdown, mixed, now_s)
            # A real engine may get two calls for one prompt, which would make a short prefill look slow.
            if not (self.engine.capabilities.queues_prefills and work_s < _TIMED_SHARE * lane_s):
                batch.stopwatch = self._meter.start_prefill(lane_s)
        if self.profile.host_memory_bytes:
            host_tokens = sum([task.sequence.host_blocks for task in shares]) * BLOCK_TOKENS
            loading_s = self.profile.host_load_s(host_tokens) if host_tokens else 0.0
            batch.host_wait_s = max(loading_s, self._meter.host_backlog_s())
        batch.started_steps = self._steps
        self.running.append(batch)
        if has_images:
            self._image_batches.add(batch)
        if self._image_batches:  # An engine's other work waits for its vision encoder.
            for each in self.running:
                each.stopwatch = None
        self.engine.prefill(chunks, partial(self._on_done, batch), mixed=mixed)

    @staticmethod
    def _end_of_chunk(task: Prefill, share_s: float) -> int:
        """A chunk ends with a block, since only whole blocks are cached for the next."""
        if task.work_s <= share_s * 1.001:
            return task.end_tokens
        blocks = (task.end_tokens - task.done_tokens) * share_s / task.work_s / BLOCK_TOKENS
        return min((task.done_tokens // BLOCK_TOKENS + max(round(blocks), 1)) * BLOCK_TOKENS, task.end_tokens)

    def _on_done(self, batch: PrefillBatch) -> None:
        # The batch keeps its lane meanwhile, so that streams which start here have their claim on it first.
        try:
            self._finish(batch)
        finally:
            for task in batch.tasks:
                task.running = False
            self.running.remove(batch)
            self._dispatch()

    def _finish(self, batch: PrefillBatch) -> None:
        self.settle()
        self._batch_ended_s = self._steps_at_s
        if batch.stopwatch:
            self.prefill_lane_s += self._meter.stop_prefill(batch.stopwatch, batch.host_wait_s)
        else:
            self.prefill_lane_s += batch.lane_s * self.slowdown
            if batch.mixed and self._streams and not self._image_batches:
                self._meter.note_mixed_prefill(batch.lane_s, batch.host_wait_s)
        if self._image_batches:
            self._image_batches.discard(batch)
        self.batches_alone += not batch.mixed
        for task in batch.tasks:
            if task.cancelled:
                continue
            if task.sequence.failure is not None or task.done_tokens == task.end_tokens:
                self.cancel(task)
                task.on_done()
            elif task.on_chunk:
                task.on_chunk()
