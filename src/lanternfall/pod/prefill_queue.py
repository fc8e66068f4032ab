"""Prefills that have not finished, in order of slack.

A long prompt has seconds of slack and a short one has a few tenths, so this order lets a pod run nearly full
without making short ones late. With many lanes it is the order of latest starts, since a prompt can use only one
lane. With one lane it is the order of deadlines, which is optimal there. A new request is admitted by simulating
the queue over the lanes.
"""

from bisect import bisect_right
from collections.abc import Callable
from dataclasses import dataclass
from heapq import heapify, heappop, heappushpop
from operator import attrgetter

from lanternfall.engine.interface import Sequence

_rank = attrgetter("rank_s")


@dataclass(slots=True, eq=False)
class Prefill:
    sequence: Sequence
    done_tokens: int  # Tokens that are cached, or are in a chunk that has started.
    end_tokens: int
    work_s: float  # What is left after `done_tokens`, by the cost model.
    due_s: float
    on_done: Callable[[], None]  # Also called after a failure, which the sequence then shows.
    on_chunk: Callable[[], None] | None = None  # After each chunk but the last.
    on_layer: Callable[[int, int], None] | None = None  # This and the next are as in `PrefillChunk`.
    crosses_link: bool = False
    urgent: bool = False  # It goes ahead of every task that is not urgent.
    needed_s: float | None = None  # A recovery that ends after this may miss its deadline.
    exports: bool = False  # It is only a one-token request, too small to be held back for the sake of decode.
    has_images: bool = (
        False  # The cost model leaves those out, so its time says nothing of the engine's speed.
    )
    early_s: float = 0.0  # A warm turn is wanted this long before it is due.
    rank_s: float = 0.0
    ready: bool = False  # Until its prefix is here, it only holds its place.
    running: bool = False
    cancelled: bool = False


class PrefillQueue:
    def __init__(self) -> None:
        self.tasks: list[Prefill] = []

    def work_s(self, lanes: int, after_s: float = float("-inf")) -> float:
        """The work that a new request could wait behind. With `after_s`, only what need not start until then.

        With more than one lane, that leaves out the later chunks of running prefills.
        """
        later = self.tasks[bisect_right(self.tasks, after_s, key=_rank) :]
        return sum([task.work_s for task in later if lanes <= 1 or not task.running])

    def order_of(self, task: Prefill, lead_s: float) -> float:
        """`lead_s` is how long before its due time the task must start, or 0 to order by due times.

        Recoveries are all late already, so the shortest goes first, and one long one does not hold up fifty.
        Before them go those that could miss their deadlines, in the order in which they are needed. An export
        goes before all, since it takes no time, and without it another pod would compute the same prefix.
        """
        if not task.urgent:
            return task.due_s - lead_s
        if task.exports:
            return -1e11
        return task.work_s - 1e6 if task.needed_s is None else task.needed_s - 1e10

    def add(self, task: Prefill, lead_s: float) -> None:
        task.rank_s = self.order_of(task, lead_s)
        self.tasks.insert(bisect_right(self.tasks, task.rank_s, key=_rank), task)

    def remove(self, task: Prefill) -> None:
        self.tasks.remove(task)

    def slack_s(self, free_at_s: float, fixed_s: float, stretch: float) -> float:
        """How much longer one lane could be kept from the queue with everything still on time."""
        end_s, slack_s = free_at_s + fixed_s, float("inf")
        for task in self.tasks:
            end_s += stretch * task.work_s
            slack_s = min(slack_s, task.due_s - end_s)
        return slack_s

    def can_follow(self, shares: dict[Prefill, float], ends_s: float, fixed_s: float, stretch: float) -> bool:
        """Whether one lane would finish every task on time, after a batch of those shares that ends then."""
        end_s = ends_s + fixed_s
        for task in self.tasks:
            left_s = task.work_s - shares.get(task, 0.0)
            end_s += stretch * left_s
            if (end_s if left_s else ends_s) > task.due_s:
                return False
        return True

    def play(
        self,
        task: Prefill,
        lead_s: float,
        free_at_s: list[float],
        fixed_s: float,
        stretch: float,
        batch_s: float,
    ) -> tuple[float, bool]:
        """When `task` would finish, and whether those behind it would still be on time.

        An iteration takes `fixed_s + stretch * work` on the lane that is free first. As on the real lanes, a
        task that would have to wait joins the iteration before it, if that stays short and on time.
        """
        heapify(free_at_s)
        place = bisect_right(self.tasks, self.order_of(task, lead_s), key=_rank)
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
