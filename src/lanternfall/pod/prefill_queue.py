"""Prefills that have not finished, in order of the latest moment at which each can start.

A long prompt has seconds of slack and a short one has a few tenths, so this order lets a pod run nearly full
without making short ones late. A newcomer is admitted by playing the queue forward over the lanes.
"""

from bisect import bisect_right
from collections.abc import Callable
from dataclasses import dataclass
from heapq import heapify, heapreplace
from operator import attrgetter

_start_by = attrgetter("start_by_s")


@dataclass(slots=True, eq=False)
class Prefill:
    done_tokens: int  # Cached, or in a chunk that has started.
    end_tokens: int
    work_s: float  # What is left after `done_tokens`, by the cost model.
    due_s: float
    on_done: Callable[[], None]
    on_chunk: Callable[[int, float], None] | None = (
        None  # A chunk up to that token starts, to last that long.
    )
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

    def order_of(self, task: Prefill, duration_s: float) -> float:
        return task.due_s - duration_s - (1e6 if task.urgent else 0.0)

    def add(self, task: Prefill, duration_s: float) -> None:
        task.start_by_s = self.order_of(task, duration_s)
        self.tasks.insert(bisect_right(self.tasks, task.start_by_s, key=_start_by), task)

    def remove(self, task: Prefill) -> None:
        self.tasks.remove(task)

    def play(
        self, task: Prefill, free_at_s: list[float], fixed_s: float, stretch: float
    ) -> tuple[float, bool]:
        """When `task` would finish, and whether those behind it would still be on time.

        Each task takes `fixed_s + stretch * work` on the lane that is free first. Batching is left out, and
        is the margin.
        """
        heapify(free_at_s)
        duration_s = fixed_s + stretch * task.work_s
        place = bisect_right(self.tasks, self.order_of(task, duration_s), key=_start_by)
        for ahead in self.tasks[:place]:
            heapreplace(free_at_s, free_at_s[0] + fixed_s + stretch * ahead.work_s)
        finish_s = free_at_s[0] + duration_s
        heapreplace(free_at_s, finish_s)
        for behind in self.tasks[place:]:
            end_s = free_at_s[0] + fixed_s + stretch * behind.work_s
            if end_s > behind.due_s:
                return finish_s, False
            heapreplace(free_at_s, end_s)
        return finish_s, True
