"""An asyncio event loop for each simulated host, on the simulator's clock.

A host's tasks and timers then share its fate. A pause holds them all, and a kill ends them without running a
single `finally`, as SIGKILL does.
"""

import asyncio
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from contextvars import Context, copy_context
from random import Random
from typing import Any

from lanternfall.protocol.node import Member
from lanternfall_lab.native.clock import Clock
from lanternfall_lab.sim.host import Carry, Host

EPOCH_S = 1_800_000_000 - 30  # Half a minute before an hour ends, so that most runs span two hours.
_READ_S = 1e-9


class LoopHost(Host):
    def __init__(self, me: Member, clock: Clock, carry: Carry, rng: Random) -> None:
        super().__init__(me, clock, carry, rng)
        self.clock = clock
        self.loop = HostLoop(self)
        self.wall_error_s = 0.0
        # The CPU time that it takes to parse a request's body, and to read from a connection.
        self.request_s = 0.0
        self.read_s = 0.0
        self.cpu_s = 0.0  # All that it has spent.
        self._busy_until_s = 0.0

    def spend(self, cpu_s: float) -> None:
        """Its clocks move on at once, and its event loop does nothing more until the world has caught up."""
        self._busy_until_s = self._true_s + cpu_s
        self.cpu_s += cpu_s

    @property
    def _true_s(self) -> float:
        return max(self.clock.now_s, self._busy_until_s)

    def now_s(self) -> float:
        self.skew_s += _READ_S  # As with a real clock, no two readings are the same.
        return self._true_s + self.skew_s

    def wall_s(self) -> float:
        return EPOCH_S + self._true_s + self.wall_error_s

    def run(self, callback: Callable[..., None], args: tuple[Any, ...] = ()) -> None:
        if self._busy_until_s > self.clock.now_s:
            self.clock.call_at(self._busy_until_s, self.run, callback, args)
        elif self.running:
            self.enter(callback, *args)
        else:
            super().run(callback, args)

    def wake(self) -> None:
        """A story may call this. Its task steps aside, since Python 3.14 lets a thread be in only one at a time."""
        if not (current_host() and (story := asyncio.current_task())):
            super().wake()
            return
        asyncio._leave_task(story.get_loop(), story)
        try:
            super().wake()
        finally:
            asyncio._enter_task(story.get_loop(), story)

    def enter(self, callback: Callable[..., Any], *args: Any) -> Any:
        """Calls it at once, with this host's loop and clocks as the current ones."""
        outer = asyncio._get_running_loop()
        asyncio._set_running_loop(self.loop)
        try:
            return callback(*args)
        finally:
            asyncio._set_running_loop(outer)


class HostLoop(asyncio.BaseEventLoop):
    """An exception in one of its callbacks comes out of `Clock.run_until`."""

    def __init__(self, host: LoopHost) -> None:
        super().__init__()
        self.host = host
        # Otherwise the garbage collector would run the `finally` blocks of a killed host's tasks.
        self._tasks: dict[asyncio.Task[Any], None] = {}
        self._soon: list[_Timer] = []
        self._unwinding: deque[_Timer] | None = None

    def time(self) -> float:
        return self.host.now_s()

    def call_soon(self, callback: Any, *args: Any, context: Context | None = None) -> Any:  # type: ignore[override]
        timer = _Timer(0.0, context, callback, args)
        if self._unwinding is not None:
            self._unwinding.append(timer)
            return timer
        if not self._soon:
            self.host.call_at(0.0, self._turn)
        self._soon.append(timer)
        return timer

    call_soon_threadsafe = call_soon  # type: ignore[assignment]

    def _turn(self) -> None:
        timers = self._soon
        self._soon = []
        for timer in timers:
            timer.fire()

    def call_at(self, when: float, callback: Any, *args: Any, context: Context | None = None) -> Any:  # type: ignore[override]
        timer = _Timer(when, context, callback, args)
        self.host.call_at(when, timer.fire)
        return timer

    def call_later(self, delay: float, callback: Any, *args: Any, context: Context | None = None) -> Any:  # type: ignore[override]
        return self.call_at(self.time() + delay, callback, *args, context=context)

    def create_task(self, coro: Any, **options: Any) -> asyncio.Task[Any]:
        task = super().create_task(coro, **options)
        self._tasks[task] = None
        task.add_done_callback(self._tasks.pop)
        return task

    def run_in_executor(self, executor: Any, func: Callable[..., Any], *args: Any) -> Any:  # type: ignore[override]
        async def later() -> Any:
            return func(*args)

        return self.create_task(later())

    def abandon_tasks(self) -> None:
        """Cancels the tasks that are left once the run is over, and lets them unwind with the clock stopped."""
        self.set_exception_handler(lambda *_: None)
        self._unwinding = deque(self._soon)
        for _ in range(10):  # A task may start another, or wait again, as it unwinds.
            for task in list(self._tasks):
                task.cancel()
            while self._unwinding:
                with suppress(Exception, asyncio.CancelledError):
                    self.host.enter(self._unwinding.popleft().fire)

    def __del__(self) -> None:
        """It has nothing to close."""


class _Timer:
    __slots__ = ("_args", "_callback", "_context", "_when")

    def __init__(self, when: float, context: Context | None, callback: Callable[..., Any], args: Any) -> None:
        self._when = when
        self._context = copy_context() if context is None else context
        self._callback: Callable[..., Any] | None = callback
        self._args = args

    def fire(self) -> None:
        if self._callback:
            self._context.run(self._callback, *self._args)

    def cancel(self) -> None:
        self._callback = None
        self._args = ()

    def cancelled(self) -> bool:
        return self._callback is None

    def when(self) -> float:
        return self._when


def current_host() -> LoopHost | None:
    loop = asyncio._get_running_loop()
    return loop.host if isinstance(loop, HostLoop) else None
