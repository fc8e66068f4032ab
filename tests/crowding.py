"""How many tests run at once: half as many as there are cores, and more only while cores are idle.

A count of workers cannot say that. One cluster takes two cores as it starts and a third of one as it waits, other
programs may be running, and a virtual machine's host may withhold much of the CPU. So a worker begins a test
only if it holds one of a few *slots*, or has just seen that the machine has room. Workers ask one at a time, so
clusters that need room start one after another.
"""

import fcntl
import os
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from time import monotonic, sleep

import psutil

_ROOM = 0.2  # The share of the cores' time that must be spare.
# A cluster idles through its store's election before most of its nodes start. So before a live test, the watch
# lasts this long divided by the cores, and few clusters are let in before the load of the first has shown.
_START_S = 24.0
_WATCH_S, _ROOM_LASTS_S = 0.2, 10.0  # For other tests. Most are shorter than a watch.
_POLL_S = 0.01


def usable_cores() -> int:
    """Neither `taskset` nor a container's quota shows in the machine's count."""
    cores = len(_our_cores())
    for files in (["cpu.max"], ["cpu/cpu.cfs_quota_us", "cpu/cpu.cfs_period_us"]):
        with suppress(OSError, ValueError):
            words = " ".join(Path("/sys/fs/cgroup", name).read_text() for name in files).split()
            quota_us, period_us = map(int, words)
            if quota_us > 0:
                cores = min(cores, max(quota_us // period_us, 1))
    return cores


def spare_s() -> float:
    """A running total for the mean core: its idle time, less the time that the host withheld from it."""
    times, cores = psutil.cpu_times(percpu=True), _our_cores()
    ours = [each for core, each in enumerate(times) if core in cores] or times
    return sum(each.idle - getattr(each, "steal", 0) for each in ours) / len(ours)


class Turns:
    """One worker's way to its turn. The workers of a run share the lock files in a folder."""

    def __init__(self, folder: Path, cores: int) -> None:
        self._folder, self._slots = folder, max(cores // 2, 1)
        self._live_watch_s, self._has_room_until_s = max(_START_S / cores, _WATCH_S), 0.0

    @contextmanager
    def taken(self, *, is_live: bool, runs_alone: bool = False) -> Iterator[None]:
        with ExitStack() as held:
            with self._locked("queue", fcntl.LOCK_EX):  # Or others would keep overtaking one that waits.
                held.enter_context(self._locked("cores", fcntl.LOCK_EX if runs_alone else fcntl.LOCK_SH))
                if is_live or monotonic() > self._has_room_until_s:
                    self._await_slot_or_room(held, self._live_watch_s if is_live else _WATCH_S)
            yield

    def _await_slot_or_room(self, held: ExitStack, watch_s: float) -> None:
        since_s, spare_then_s = monotonic(), spare_s()
        while not self._take_slot(held):
            sleep(_POLL_S)
            if (watched_s := monotonic() - since_s) > watch_s:
                if spare_s() - spare_then_s >= _ROOM * watched_s:
                    self._has_room_until_s = monotonic() + _ROOM_LASTS_S
                    return
                since_s, spare_then_s = monotonic(), spare_s()

    def _take_slot(self, held: ExitStack) -> bool:
        for slot in range(self._slots):
            with suppress(BlockingIOError):
                held.enter_context(self._locked(f"slot-{slot}", fcntl.LOCK_EX | fcntl.LOCK_NB))
                return True
        return False

    @contextmanager
    def _locked(self, name: str, how: int) -> Iterator[None]:
        with (self._folder / f"{name}.lock").open("a") as file:
            fcntl.flock(file, how)
            try:
                yield
            finally:
                fcntl.flock(file, fcntl.LOCK_UN)  # Closing is not enough if the test has left a fork behind.


def _our_cores() -> set[int]:
    return os.sched_getaffinity(0) if hasattr(os, "sched_getaffinity") else set(range(os.cpu_count() or 1))
