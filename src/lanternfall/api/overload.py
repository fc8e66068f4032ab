"""Queues new requests for the event loop, and refuses them at their headers when that queue is full.

Pods decline what they have no room for, but nothing else protects a scheduler's CPU. Each turn of the loop does all
its other work: tokens, resumes, probes and reports. New requests get what is left of `TURN_S`, and the rest wait
here. So turns stay short at any load, and accepted streams never give way to new ones.

A request that is served alone finds cold caches, and takes several times as long as the one after it. So a busy
scheduler *gathers* a few, and their offers, grants and records then come together too.

A burst may fill the queue. Once it is full, or has not been empty for a second, the scheduler is *overloaded*, and
keeps only as many waiting as it can serve on time. See journal/refusing-at-the-headers.md.
"""

import asyncio
import time
from bisect import insort
from collections.abc import Callable
from math import exp, inf, log

from msgspec import Struct, structs

from lanternfall.api.errors import SATURATED, STILL_SATURATED, ApiError
from lanternfall.api.tenants.cpu import CpuBudget

TURN_S = 0.02  # A first token waits for about six turns, and a flood makes each about twice as long.
LONG_WORK_S = 0.04  # The queue cannot share out work that takes longer.
MAX_QUEUED = 1024
# It gathers for this long, or for as long as that many requests take to come. See journal/a-leaner-reply-path.md.
GATHER_S, _GATHERED = 0.03, 4
_BURST_S = 1.0
_MIN_STANDING = 32  # A shorter queue is no sign of overload, however long the process was paused with it.
# In an overload the queue holds what is served in the first of these, and no flood's for longer than the second.
_QUEUE_S, _STALE_S = 0.12, 0.25
_USUAL_ROOM = 12  # It holds this many however few were served lately, unless each takes long.
_LEAST_USE_S = 0.01  # Added to every tenant's, so that tenants who hardly use anything rank alike.
_CLEARLY_LIGHTER = log(1.5)
_SLACK = 1.5  # A request whose body has been read is turned out only once the queue is this much too long.
_CALM_S = 0.5  # An overload is over once nothing has been refused for this long.
# SDKs are told not to retry once an overload has lasted this long, while this many are refused for each one served.
_LASTING_S, _MANY_REFUSED = 2.0, 0.25
# Callers who ask again at once could fill every turn with refusals, so each lengthens the turn by twice its cost.
_TURN_S_PER_REFUSAL, _MAX_SERVING_S = 100e-6, 0.1


class _Waiter(Struct, order=True):
    heaviness: float  # Its tenant's, when it came.
    number: int
    queued_s: float
    cpu: CpuBudget
    proceed: Callable[[bool], None]

    def leave(self, is_admitted: bool) -> None:
        self.cpu.at_gate -= 1
        self.proceed(is_admitted)


class CpuGate:
    """The queue. It is ordered by each tenant's recent CPU time for its weight, and the heaviest is refused first.

    No step depends on the number of tenants.
    """

    def __init__(self, turn_s: float = TURN_S) -> None:
        self.gathers = False
        self._turn_s = turn_s
        self._queue: list[_Waiter] = []
        self._numbers = 0
        # Places that are kept for bodies still being read. Otherwise short prompts would take them all.
        self._promised = 0
        self._heaviest_promised: tuple[float, CpuBudget | None] = -inf, None
        self._empty_s = -inf  # When the queue was last empty.
        self._overloaded_since_s = self._overloaded_until_s = -inf
        self._serves_until_s: float | None = None  # In this turn. None if no next turn is planned.
        self._served_s = -inf
        self._served = 0.0  # In about the last second.
        self._refused = 0.0  # The same, as of the last refusal.
        self._refused_in_turn = 0
        # What serving one takes. A tenant is that much heavier for each that it has queued.
        self._usual_s = 0.001

    @property
    def queued(self) -> int:
        return len(self._queue)

    @property
    def refusal(self) -> ApiError:
        """A retry would meet a lasting overload again. It would triple the refusals, and be late if served."""
        lasted_s = self._overloaded_until_s - _CALM_S - self._overloaded_since_s
        is_lasting = lasted_s > _LASTING_S and self._refused > _MANY_REFUSED * self._served
        return STILL_SATURATED if is_lasting else SATURATED

    def admits(self, cpu: CpuBudget) -> bool:
        """Whether a new request's body is worth reading. `cpu` is its tenant's."""
        now_s, queue = time.monotonic(), self._queue
        if not (now_s < self._overloaded_until_s or self._is_overrun(cpu, now_s)):
            return True
        room = self._room
        has_place = len(queue) + self._promised < room or self._is_lighter(cpu, now_s)
        if has_place and len(cpu.waiting) < room:
            if (heaviness := self._heaviness(cpu, now_s)) > self._heaviest_promised[0] or not self._promised:
                self._heaviest_promised = heaviness, cpu
            self._promised += 1
            self._note_turn(now_s)
            return True
        self._note_refusal(now_s)
        return False

    def submit(self, cpu: CpuBudget, arrived_s: float, proceed: Callable[[bool], None]) -> bool:
        """Calls `proceed` once, with whether the request is to be served. Returns whether that may be later."""
        now_s, queue = time.monotonic(), self._queue
        is_overloaded = now_s < self._overloaded_until_s
        if self.gathers and self._serves_until_s is None and not is_overloaded:
            self._gather(now_s)
        self._note_turn(now_s)
        self._promised = max(self._promised - 1, 0)
        if is_overloaded and len(cpu.waiting) > self._room:  # It has waited long for its tenant's share.
            proceed(False)
        elif queue or now_s > (self._serves_until_s or 0.0):
            self._empty_s = self._empty_s if queue else now_s
            self._numbers += 1
            # It ranks as of its arrival, so that it loses no place while its body is read.
            heaviness = self._heaviness(cpu, now_s) - min(now_s - arrived_s, _STALE_S)
            insort(queue, _Waiter(heaviness, self._numbers, now_s, cpu, proceed))
            cpu.at_gate += 1
            if len(queue) > (_SLACK * self._room if is_overloaded else MAX_QUEUED):
                self._note_refusal(now_s)
                queue.pop().leave(False)
            return True
        else:
            self._serve(proceed)
        return False

    @property
    def _room(self) -> int:
        return round(_QUEUE_S * max(self._served, 1 / max(self._usual_s, _QUEUE_S / _USUAL_ROOM)))

    def _heaviness(self, cpu: CpuBudget, now_s: float) -> float:
        return cpu.heaviness(now_s, _LEAST_USE_S + cpu.at_gate * self._usual_s)

    def _is_lighter(self, cpu: CpuBudget, now_s: float) -> bool:
        """Whether a request of that tenant would go ahead of another's that is queued, or has a place kept."""
        own = self._heaviness(cpu, now_s)
        if self._queue and (last := self._queue[-1]).cpu is not cpu and own < last.heaviness:
            return True
        heaviest, other = self._heaviest_promised
        return self._promised > 0 and other is not cpu and own < heaviest

    def _is_overrun(self, cpu: CpuBudget, now_s: float) -> bool:
        """Whether this queue, or the one for the tenant's own share, holds more than a burst."""
        return _is_standing(len(self._queue), now_s - self._empty_s) or _is_standing(
            len(cpu.waiting), now_s - cpu.waiting_since_s
        )

    def _note_refusal(self, now_s: float) -> None:
        if now_s > self._overloaded_until_s:
            self._overloaded_since_s = now_s
        self._refused = self._refused * exp(self._overloaded_until_s - _CALM_S - now_s) + 1
        self._overloaded_until_s = now_s + _CALM_S
        self._refused_in_turn += 1

    def _serve(self, proceed: Callable[[bool], None]) -> None:
        started_s = time.monotonic()
        proceed(True)
        now_s = time.monotonic()
        self._usual_s += (min(now_s - started_s, LONG_WORK_S) - self._usual_s) / 4
        self._served = self._served * exp(self._served_s - now_s) + 1
        self._served_s = now_s

    def _gather(self, now_s: float) -> None:
        """Puts the next turn off, if the last has only just been."""
        if (wait_s := self._served_s + min(GATHER_S, _GATHERED / (1 + self._served)) - now_s) > 0.001:
            self._serves_until_s = 0.0
            asyncio.get_running_loop().call_later(wait_s, self._take_turn, True)

    def _note_turn(self, now_s: float) -> None:
        if self._serves_until_s is None:
            self._begin_turn(now_s + self._turn_s)

    def _begin_turn(self, until_s: float) -> None:
        self._serves_until_s = until_s
        self._refused_in_turn = 0
        asyncio.get_running_loop().call_soon(self._take_turn)

    def _take_turn(self, has_gathered: bool = False) -> None:
        """Serves at least one request, so that even a starved scheduler serves its lightest tenants."""
        now_s, queue = time.monotonic(), self._queue
        self._serves_until_s = None
        if not queue:
            self._promised = 0  # The loop has time to spare, so no place is kept for a slow upload.
            return
        other_work_s = 0.0 if has_gathered else now_s - self._served_s
        left_s = self._turn_s + self._refused_in_turn * _TURN_S_PER_REFUSAL - other_work_s
        self._begin_turn(until_s := now_s + min(left_s, _MAX_SERVING_S))
        self._serve(queue.pop(0).leave)
        if queue and now_s < self._overloaded_until_s:
            self._refuse_stale(now_s)
        while queue and self._served_s < until_s:
            self._serve(queue.pop(0).leave)

    def _refuse_stale(self, now_s: float) -> None:
        """One long turn makes the whole queue stale. That is no reason to refuse a tenant that did not fill it."""
        heavy = self._heaviness(self._queue[-1].cpu, now_s) - _CLEARLY_LIGHTER
        stale, kept = list[_Waiter](), list[_Waiter]()
        for waiter in self._queue:
            if waiter.queued_s >= now_s - _STALE_S:
                kept.append(waiter)
            elif self._heaviness(waiter.cpu, now_s) < heavy:
                kept.append(structs.replace(waiter, queued_s=now_s))
            else:
                stale.append(waiter)
        self._queue[:] = kept
        for waiter in stale:
            waiter.leave(False)


def _is_standing(length: int, for_s: float) -> bool:
    return length >= (_MIN_STANDING if for_s > _BURST_S else MAX_QUEUED)
