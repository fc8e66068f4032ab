"""Prefills that have not finished, in order of the latest moment at which each can start.

A long prompt has seconds of slack and a short one has a few tenths, so this order lets a pod run nearly full
without making short ones late. A newcomer is admitted by playing the queue forward over the lanes.
"""

from bisect import bisect_right
from collections.abc import Callable
from dataclasses import dataclass
from heapq import heapify, heappop, heappushpop
from operator import attrgetter

_start_by = attrgetter("start_by_s")


@dataclass(slots=True, eq=False)
class Prefill:
    done_tokens: int  # Cached, or in a chunk that has started.
    end_tokens: int
    work_s: float  # What is left after `done_tokens`, by the cost model.
    due_s: float
    on_done: Callable[[], None]
    # A chunk up to that token starts, to last that long.
    on_chunk: Callable[[int, float], None] | None = None
    urgent: bool = False  # Ahead of everything that is not.
    start_by_s: float = 0.0
    running: bool = False
    cancelled: bool = False


class PrefillQueue:
    def __init__(self) -> None:
        self.tasks: list[Prefill] = []

    @property
    def work_s(self) -> float:
        """Leaves out the later chunks of a running prefill: they wait for themselves, not for a lane."""
        return sum([task.work_s for task in self.tasks if not task.running])

    def work_after_s(self, at_s: float) -> float:
        """The part of `work_s` that need not start until then, and so waits for any task that must."""
        later = self.tasks[bisect_right(self.tasks, at_s, key=_start_by) :]
        return sum([task.work_s for task in later if not task.running])

    def order_of(self, task: Prefill, duration_s: float) -> float:
        return task.due_s - duration_s - (1e6 if task.urgent else 0.0)

    def add(self, task: Prefill, duration_s: float) -> None:
        task.start_by_s = self.order_of(task, duration_s)
        self.tasks.insert(bisect_right(self.tasks, task.start_by_s, key=_start_by), task)

    def remove(self, task: Prefill) -> None:
        self.tasks.remove(task)

    def play(
        self, task: Prefill, free_at_s: list[float], fixed_s: float, stretch: float, batch_s: float
    ) -> tuple[float, bool]:
        """When `task` would finish, and whether those behind it would still be on time.

        An iteration takes `fixed_s + stretch * work` on the lane that is free first. As on the real lanes, a
        task that would have to wait joins the iteration before it, if that stays short and on time.
        """
        heapify(free_at_s)
        place = bisect_right(self.tasks, self.order_of(task, fixed_s + stretch * task.work_s), key=_start_by)
        finish_s = end_s = latest_s = 0.0
        start_s = heappop(free_at_s)
        for index, each in enumerate([*self.tasks[:place], task, *self.tasks[place:]]):
            took_s = stretch * each.work_s
            must_wait = not free_at_s or free_at_s[0] > start_s
            if index and must_wait and end_s + took_s <= latest_s and end_s + took_s <= each.due_s:
                end_s, latest_s = end_s + took_s, min(latest_s, each.due_s)
            else:
                start_s = heappushpop(free_at_s, end_s) if index else start_s
                end_s, latest_s = start_s + fixed_s + took_s, min(start_s + fixed_s + batch_s, each.due_s)
            if index == place:
                finish_s = end_s
            elif index > place and end_s > each.due_s:
                return finish_s, False
        return finish_s, True
