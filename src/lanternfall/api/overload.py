"""Decides from a new request's headers whether this scheduler has the CPU time to serve it.

Pods decline what they have no room for, but nothing else protects a scheduler's event loop. New requests queue for
it in the kernel, and for their tenant's share of it in a `CpuBudget`. A burst may fill both queues. Once that has
lasted, the scheduler is *overloaded*, and takes only requests that have hardly waited. Whatever else the loop has
to do makes new requests wait, so open streams and resumes get all the time that they need, and new requests get the
rest. See journal/refusing-at-the-headers.md.
"""

import time
from math import inf

from lanternfall.api.reply.delivery import SWEEP_S
from lanternfall.api.tenants.cpu import CpuBudget

LATE_SWEEP_S = 2 * SWEEP_S  # Since the one before.
# With less CPU time than this between two sweeps, the loop was only paused, and refusing would not help.
_MIN_BUSY_CPU_S = 0.005
# A burst of requests, or catching up after a pause, is over sooner than the first of these.
_LATE_SWEEPS_TO_SATURATE, _LATE_SWEEPS_TO_RELAPSE, _RELAPSE_S = 8, 2, 5.0

MAX_WAIT_S = 0.03  # A first token waits for the loop about four times.
MAX_QUEUED = 512  # For one tenant's share.
_CALM_S = 0.5  # An overload is over once nothing has been refused for this long.
_LIGHT_BELOW, _NONE_LIGHT_BELOW = 0.75, 1e-3  # As shares of the heaviest tenant's use.
# The bar for a light tenant falls with each late request that it lets in, and rises with each request that is on
# time and with each sweep. It settles where late requests are five in six of those that are let in.
_BAR_FALL, _BAR_RISE = 0.98, 1.1


class LoopSaturation:
    """Whether the event loop has more work than CPU time, as told by its sweeps coming late, one after another."""

    def __init__(self, now_s: float, cpu_s: float) -> None:
        self._swept_s = now_s
        self._cpu_s = cpu_s
        self._late_sweeps = 0.0
        self._saturated_s = -inf

    def may_be_saturated(self, now_s: float) -> bool:
        """Saves reading the CPU clock, which is a system call, while sweeps are on time."""
        return self._late_sweeps > 0 or now_s - self._swept_s > LATE_SWEEP_S

    def is_saturated(self, cpu_s: float) -> bool:
        """A flood of requests is read in one long turn, so the sweeps that it is holding up count too."""
        is_recent = self._swept_s - self._saturated_s < _RELAPSE_S
        limit = _LATE_SWEEPS_TO_RELAPSE if is_recent else _LATE_SWEEPS_TO_SATURATE
        return self._late_sweeps + (cpu_s - self._cpu_s) / LATE_SWEEP_S >= limit

    def sweep(self, now_s: float, cpu_s: float) -> None:
        used_s = cpu_s - self._cpu_s
        is_late = now_s - self._swept_s > LATE_SWEEP_S and used_s > _MIN_BUSY_CPU_S
        self._late_sweeps = self._late_sweeps + max(used_s / LATE_SWEEP_S, 1) if is_late else 0
        self._swept_s, self._cpu_s = now_s, cpu_s
        if self.is_saturated(cpu_s):
            self._saturated_s = now_s


class CpuGate:
    """Admits new requests to the event loop, at a cost that does not depend on the number of tenants.

    In an overload, a tenant that has lately used less CPU time for its weight than the heaviest is *light*, and
    is admitted however long it has waited. Thousands of light tenants can be an overload by themselves, so the bar
    for being light falls until other requests are on time again.
    """

    def __init__(self, saturation: LoopSaturation) -> None:
        self.saturation = saturation
        self._overloaded_until_s = -inf
        self._refused = 0  # In this overload.
        self._light_below = _LIGHT_BELOW

    def sweep(self, now_s: float, cpu_s: float) -> None:
        self.saturation.sweep(now_s, cpu_s)
        self._raise_bar()
        if now_s > self._overloaded_until_s:
            self._refused = 0

    def admits(self, cpu: CpuBudget, arrived_s: float, now_s: float) -> bool:
        """Judges a new request whose headers have just been read. `cpu` is its tenant's."""
        saturation = self.saturation
        is_saturated = saturation.may_be_saturated(now_s) and saturation.is_saturated(time.thread_time())
        if not (is_saturated or now_s < self._overloaded_until_s or len(cpu.waiting) >= MAX_QUEUED):
            return True
        if cpu.is_free(now_s):
            if not is_saturated and now_s - arrived_s < MAX_WAIT_S:
                self._raise_bar()
                return True
            if max(cpu.use_against_heaviest(), _NONE_LIGHT_BELOW) < self._light_below:
                self._light_below *= _BAR_FALL
                return True
        self._overloaded_until_s = now_s + _CALM_S
        self._refused += 1
        return False

    def is_stale(self, arrived_s: float, now_s: float) -> bool:
        """Whether a request was queued as part of a burst that has proved to be an overload, and is now late."""
        return self._refused > MAX_QUEUED and now_s - arrived_s > _CALM_S

    def _raise_bar(self) -> None:
        self._light_below = min(self._light_below * _BAR_RISE, _LIGHT_BELOW)
