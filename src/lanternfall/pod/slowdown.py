"""Measures how many times slower an engine runs than the cost model says, from what any engine shows.

A throttled GPU does not say so. The agent can see only its own clock, when a prefill returns, and how many tokens
its streams have made. So it adds up the time that passed and the time that the same work should have taken, and
divides. A small excess is passed over, since an engine also waits for loads and runs requests of its own.

A late agent must not be taken for a slow engine. A prefill is therefore late only by as much as it outlasts a timer
that was set for its modelled end. Whether the agent itself keeps time is for the schedulers to judge.
"""

from collections.abc import Callable
from dataclasses import dataclass

from lanternfall.model.node import Port

_WINDOW_S = 0.15  # Several decode steps, so that an engine which counts whole steps is measured well enough.
_DECODE_NOISE, _PREFILL_NOISE = 1.05, 1.2
_EARLY_S = 1e-4  # So that the timer is ahead of an engine that is exactly on time.


@dataclass(slots=True)
class Window:
    noise: float
    elapsed_s: float = 0.0
    modelled_s: float = 0.0


@dataclass(slots=True)
class Stopwatch:
    """Times one prefill that has a lane to itself."""

    started_s: float
    modelled_s: float
    rang_s: float | None = None  # When the timer for its modelled end really fired.


class SlowdownMeter:
    def __init__(self, port: Port, on_measured: Callable[[float], None]) -> None:
        self._port, self._on_measured = port, on_measured
        self._decode, self._prefill = Window(_DECODE_NOISE), Window(_PREFILL_NOISE)

    def note_decode(self, elapsed_s: float, modelled_s: float, *, is_whole: bool) -> None:
        """`is_whole` is false while a mixed prefill runs, since its work is counted only when it ends."""
        self._add(self._decode, elapsed_s, modelled_s, is_whole=is_whole)

    def start_prefill(self, modelled_s: float) -> Stopwatch:
        stopwatch = Stopwatch(self._port.now_s(), modelled_s)
        self._port.call_at(stopwatch.started_s + modelled_s - _EARLY_S, self._ring, stopwatch)
        return stopwatch

    def stop_prefill(self, stopwatch: Stopwatch, loading_s: float) -> float:
        """Returns how long the engine took. `loading_s` is how much of that may have been spent on loads."""
        now_s, modelled_s = self._port.now_s(), stopwatch.modelled_s
        if stopwatch.rang_s is None:
            took_s = min(now_s - stopwatch.started_s, modelled_s)
        else:
            took_s = modelled_s + max(now_s - stopwatch.rang_s - _EARLY_S - loading_s, 0.0)
        self._add(self._prefill, took_s, modelled_s, is_whole=True)
        return took_s

    def _ring(self, stopwatch: Stopwatch) -> None:
        stopwatch.rang_s = self._port.now_s()

    def _add(self, window: Window, elapsed_s: float, modelled_s: float, *, is_whole: bool) -> None:
        window.elapsed_s += elapsed_s
        window.modelled_s += modelled_s
        if is_whole and window.elapsed_s >= _WINDOW_S and window.modelled_s > 0:
            slowdown = window.elapsed_s / window.modelled_s
            window.elapsed_s = window.modelled_s = 0.0
            self._on_measured(1.0 if 1 / window.noise < slowdown < window.noise else slowdown)
