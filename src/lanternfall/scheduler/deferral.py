"""Lets `flex` requests with a distant deadline wait for idle pods, so that the fleet's reserve earns its rent.

Such a request is accepted at once, and then asks only for best-effort room, which pods give where it delays nobody.
The controller is told neither of it nor of its load, so no pod is rented for it. If it has found no room after five
minutes, it becomes ordinary demand.
"""

from collections import deque

from lanternfall.model.node import Port
from lanternfall.scheduler.outlet import Outlet
from lanternfall.scheduler.placer import Placer
from lanternfall.scheduler.stream import Stream
from lanternfall.scheduler.tally import Tally

RELEASE_INTERVAL_S = 0.05
_MAX_DEFERRED_S = 300.0
_MIN_DEADLINE_S = 3 * _MAX_DEFERRED_S  # This leaves time to boot pods for it.
_MAX_WAITING = 20_000  # Beyond this, a request is placed or refused as usual.
_MAX_ASKING = 16  # Each asks several times a second, so the rest wait their turn.


class Deferral:
    def __init__(self, port: Port, outlet: Outlet, placer: Placer, tally: Tally) -> None:
        self._port, self._outlet, self._placer, self._tally = port, outlet, placer, tally
        self._waiting: deque[Stream] = deque()
        self._asking: list[Stream] = []

    def takes(self, stream: Stream) -> bool:
        request = stream.request
        can_wait = request.flex and request.deadline_s - request.arrived_s >= _MIN_DEADLINE_S
        if not can_wait or len(self._waiting) >= _MAX_WAITING or not self._placer.has_pods():
            return False
        stream.accepted = stream.held_back = True
        self._outlet.door.accepted(request, stream.slot)
        self._waiting.append(stream)
        return True

    def release(self) -> None:
        self._asking = [s for s in self._asking if self._outlet.holds(s) and not s.was_granted]
        fresh = [
            self._waiting.popleft() for _ in range(min(len(self._waiting), _MAX_ASKING - len(self._asking)))
        ]
        self._asking += fresh
        for stream in self._asking:
            if stream.held_back and self._port.now_s() - stream.request.arrived_s > _MAX_DEFERRED_S:
                stream.held_back = False
                self._tally.offered += 1
        for stream in fresh:
            self._placer.place(stream)
