"""A clock that stands still while the machine does not run this process.

A test with servers and clients in one process, on real sockets, cannot run in virtual time. If the machine takes
the CPU away for half a second, all its timeouts expire at once, though nothing that it tests was slow.

A *witness* thread wakes every few milliseconds. Between two of its wakings, the clock moves on by at most the CPU
time that the process has used, and a little slack. So work, sleeps and blocking calls all take their true time, and
a bound on elapsed time is as strict as on an idle machine. Files' times and the kernel's timers are left alone.
"""

import asyncio
import gc
import os
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import Context
from time import monotonic as true_s
from time import process_time, sleep
from typing import Any

import pytest
import uvloop

_WAKES_EVERY_S = 0.004
_SLACK_S = 0.012
_UVLOOP_TICK_S = 0.001
_usual_call_later = uvloop.Loop.call_later


class _Clock:
    def __init__(self) -> None:
        self.is_watched = True
        self._pid = os.getpid()
        self._last_waking = (now_s := true_s()), process_time(), now_s

    def now_s(self) -> float:
        return self._read()[2] if self.is_watched and os.getpid() == self._pid else true_s()

    def watch(self) -> None:
        while self.is_watched:
            self._last_waking = self._read()
            sleep(_WAKES_EVERY_S)

    def _read(self) -> tuple[float, float, float]:
        """Returns the true time, the CPU time and this clock's time."""
        woke_s, cpu_then_s, shown_s = self._last_waking
        now_s, cpu_s = true_s(), process_time()
        return now_s, cpu_s, shown_s + min(now_s - woke_s, cpu_s - cpu_then_s + _SLACK_S)


class _UvloopTimer:
    """uvloop reads the true clock in C, so a timer that fires too soon is set again."""

    def __init__(
        self,
        loop: uvloop.Loop,
        delay_s: float,
        callback: Callable[..., object],
        *args: Any,
        context: Context | None = None,
    ) -> None:
        self._loop, self._when_s = loop, loop.time() + delay_s
        self._set(delay_s, callback, args, context)

    def _set(self, delay_s: float, callback: Callable[..., object], args: Any, context: Any) -> None:
        self._handle: asyncio.Handle = _usual_call_later(
            self._loop, delay_s, self._fire, callback, args, context, context=context
        )

    def _fire(self, callback: Callable[..., object], args: Any, context: Any) -> None:
        if (left_s := self._when_s - self._loop.time()) > _UVLOOP_TICK_S:
            self._set(left_s, callback, args, context)
        else:
            callback(*args)

    def cancel(self) -> None:
        self._handle.cancel()

    def cancelled(self) -> bool:
        return self._handle.cancelled()

    def when(self) -> float:
        return self._when_s


@contextmanager
def without_stalls() -> Iterator[None]:
    """Replaces `time.monotonic` and `time.time`, for event loops and for this project's code."""
    clock, thresholds = _Clock(), gc.get_threshold()
    witness = threading.Thread(target=clock.watch, name="witness", daemon=True)
    ours = [
        module for name, module in sys.modules.copy().items() if name.startswith(("lanternfall", "tests"))
    ]
    with pytest.MonkeyPatch.context() as patch:
        for module in time, *ours:
            if "monotonic" in vars(module):
                patch.setattr(module, "monotonic", clock.now_s)
        epoch_s = time.time() - true_s()
        patch.setattr(time, "time", lambda: epoch_s + clock.now_s())
        patch.setattr(uvloop.Loop, "time", lambda _: clock.now_s())
        patch.setattr(uvloop.Loop, "call_later", lambda *args, **options: _UvloopTimer(*args, **options))
        gc.set_threshold(
            *thresholds[:2], 2**30
        )  # A full collection of earlier tests' garbage is a stall too.
        witness.start()
        try:
            yield
        finally:
            clock.is_watched = False
            witness.join()
            gc.set_threshold(*thresholds)
