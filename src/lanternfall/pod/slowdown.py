"""Measures how many times slower an engine runs than the cost model says, from what any engine shows.

A throttled GPU does not say so. The agent can see only its own clock, when a prefill returns, and how many tokens
its streams have made. So it adds up the time that passed and the time that the same work should have taken, and
divides. A small excess is ignored, since an engine also runs requests of its own.

A pod that believes every measurement overfills after a quick one, and migrates streams away after a slow one.
So measurements are averaged for as long as they differ by no more than this engine's usual noise, and the average
starts afresh as soon as they have shifted. On a steady engine that takes one measurement. An iteration may also
wait for the host link, which no engine reports, so a delay that the link's recent traffic explains is left out.

A late agent must not be taken for a slow engine. A prefill is therefore late only by as much as it outlasts a timer
that was set for its modelled end. Whether the agent itself keeps time is for the schedulers to judge.
"""

from collections.abc import Callable
from dataclasses import dataclass, field

from lanternfall.protocol.node import NodeIO

_WINDOW_S = 0.15  # Several decode steps, so that an engine which counts whole steps is measured well enough.
_DECODE_TOLERANCE, _PREFILL_TOLERANCE = 1.05, 1.2
# These are CUSUM's usual settings for a shift of two deviations. Noise alone then looks like a shift only once in
# several thousand measurements.
_ALLOWED_DEVIATIONS, _SHIFT_DEVIATIONS = 1.0, 4.0
_MAX_AVERAGED = 100
_QUICK_AFTER = (
    20  # Measurements. A new pod does not know its noise yet, and takes each lucky one for a shift.
)
_DEVIATION_WEIGHT, _MAX_COUNTED_STEP = 0.02, 0.4
_MEAN_STEP_IN_DEVIATIONS = 1.128  # Between two draws from a normal distribution.
_EARLY_S = 1e-4  # So that the timer is ahead of an engine that is exactly on time.
_SLACK_S = 0.001  # So that it shares that engine's wake-up.


@dataclass(slots=True)
class Level:
    """The mean of the measurements since their last shift, which is found by Page's CUSUM test."""

    mean: float = 1.0
    deviation: float = 0.0  # Of one measurement, as a share of the mean.
    believed: float = 1.0  # The mean, except that a speed-up counts only once it has lasted.
    _count: int = 1
    _last: float = 1.0
    _above: float = 0.0
    _below: float = 0.0

    def add(self, value: float) -> None:
        error, allowed = value / self.mean - 1, _ALLOWED_DEVIATIONS * self.deviation
        self._above, self._below = (
            max(self._above + error - allowed, 0.0),
            max(self._below - error - allowed, 0.0),
        )
        if max(self._above, self._below) > _SHIFT_DEVIATIONS * self.deviation:
            self._count, self._above, self._below = 0, 0.0, 0.0
        self._count = min(self._count + 1, _MAX_AVERAGED)
        self.mean += (value - self.mean) / self._count
        has_lasted = self._count >= _QUICK_AFTER
        self.believed = self.mean if has_lasted else max(self.mean, min(self.believed, 1.0))
        # From one measurement to the next, so that a shift counts as noise only once.
        step = min(abs(value / self._last - 1), _MAX_COUNTED_STEP) / _MEAN_STEP_IN_DEVIATIONS
        self.deviation += _DEVIATION_WEIGHT * (step - self.deviation)
        self._last = value


@dataclass(slots=True)
class SlowdownWindow:
    tolerance: float
    elapsed_s: float = 0.0
    modelled_s: float = 0.0
    host_wait_s: float = 0.0  # How much of `elapsed_s` may have been spent waiting for the host link.
    level: Level = field(default_factory=Level)


@dataclass(slots=True)
class Stopwatch:
    """Times one prefill that has a lane to itself."""

    started_s: float
    modelled_s: float
    rang_s: float | None = None  # When the timer for its modelled end really fired.


class SlowdownMeter:
    def __init__(self, io: NodeIO, on_measured: Callable[[float], None]) -> None:
        self._io, self._on_measured = io, on_measured
        self._decode, self._prefill = SlowdownWindow(_DECODE_TOLERANCE), SlowdownWindow(_PREFILL_TOLERANCE)
        self._host_link_free_s = 0.0  # The latest that the host link could still be busy.

    @property
    def decode_deviation(self) -> float:
        return self._decode.level.deviation

    @property
    def prefill_deviation(self) -> float:
        return self._prefill.level.deviation

    def note_decode(self, elapsed_s: float, modelled_s: float, *, is_whole: bool) -> None:
        """`is_whole` is false while a mixed prefill runs, since its work is counted only when it ends."""
        self._add(self._decode, elapsed_s, modelled_s, is_whole=is_whole)

    def note_mixed_prefill(self, modelled_s: float, host_wait_s: float) -> None:
        self._decode.host_wait_s += host_wait_s
        self._add(self._decode, 0.0, modelled_s, is_whole=True)

    def note_host_traffic(self, seconds: float) -> None:
        self._host_link_free_s = max(self._host_link_free_s, self._io.now_s()) + seconds

    def host_backlog_s(self) -> float:
        return max(self._host_link_free_s - self._io.now_s(), 0.0)

    def start_prefill(self, modelled_s: float) -> Stopwatch:
        stopwatch = Stopwatch(self._io.now_s(), modelled_s)
        self._io.call_near(stopwatch.started_s + modelled_s - _EARLY_S, _SLACK_S, self._ring, stopwatch)
        return stopwatch

    def stop_prefill(self, stopwatch: Stopwatch, host_wait_s: float) -> float:
        """Returns how long the engine took, less the `host_wait_s` that it may have waited for the host link."""
        now_s, modelled_s = self._io.now_s(), stopwatch.modelled_s
        if stopwatch.rang_s is None:
            took_s = min(now_s - stopwatch.started_s, modelled_s)
        else:
            took_s = modelled_s + max(now_s - stopwatch.rang_s - _EARLY_S - host_wait_s, 0.0)
        self._add(self._prefill, took_s, modelled_s, is_whole=True)
        return took_s

    def _ring(self, stopwatch: Stopwatch) -> None:
        stopwatch.rang_s = self._io.now_s()

    def _add(self, window: SlowdownWindow, elapsed_s: float, modelled_s: float, *, is_whole: bool) -> None:
        window.elapsed_s += elapsed_s
        window.modelled_s += modelled_s
        if is_whole and window.elapsed_s >= _WINDOW_S and window.modelled_s > 0:
            delay_s = max(window.elapsed_s - window.level.mean * window.modelled_s, 0.0)
            window.level.add((window.elapsed_s - min(delay_s, window.host_wait_s)) / window.modelled_s)
            slowdown = window.level.believed
            window.elapsed_s = window.modelled_s = window.host_wait_s = 0.0
            self._on_measured(1.0 if 1 / window.tolerance < slowdown < window.tolerance else slowdown)
