"""A core that takes a frozen request, and answers with batches of events. See journal/a-leaner-reply-path.md.

The core gets a copy of each request, which the API server never sees. What it would have called back, or written
into the request, waits in a queue until it has returned, so neither side runs inside the other. Two of the
callbacks are questions, and are still asked at once.
"""

from collections import deque
from collections.abc import Callable
from dataclasses import FrozenInstanceError, dataclass, fields
from functools import partial
from operator import attrgetter
from typing import Any, cast

from lanternfall.protocol.interfaces import ApiServerInterface
from lanternfall.protocol.node import ClusterConfig, NodeIO
from lanternfall.protocol.reply import Delta
from lanternfall.protocol.request import Request
from lanternfall.runtime.cores import Cores
from lanternfall.scheduler.scheduler import Scheduler
from lanternfall.scheduler.streams.sequencer import FrameBatcher

_FIELDS = tuple(field.name for field in fields(Request))
_values_of = attrgetter(*_FIELDS)
# What the core learns of a request.
_LEARNED = frozenset({"identity", "window_tokens", "worked_s", "estimated_tokens", "reply", "resume"})
_LEARNED |= {"made_tokens", "runs_on_until_s", "inherited_tokens", "started_late"}
_ENDINGS = frozenset({"refused", "ended", "failed"})
_OF_NO_REQUEST = frozenset({"deliver", "set_degraded", "set_patience"})


@dataclass(slots=True)
class _Ticket:
    original: Request
    events: "EventQueue"
    is_open: bool = True  # After a cancellation, the API server must hear no more.


class FrozenRequest(Request):
    """What the core learns of it leaves as an event, and nothing else may change."""

    __slots__ = ()

    def __setattr__(self, name: str, value: Any) -> None:
        if name not in _LEARNED:
            raise FrozenInstanceError(name)
        object.__setattr__(self, name, value)
        self.client.events.add("learned", self, name, value)


class EventQueue:
    """It stands where the API server did."""

    def __init__(self, io: NodeIO, api_server: ApiServerInterface) -> None:
        self.api_server = api_server
        self.frozen: dict[Request, Request] = {}  # By the original.
        self._io = io
        self._events: deque[tuple[str, tuple[Any, ...], dict[str, Any]]] = deque()
        self._depth = 0  # Of calls into the core, and of the hand-over.

    def __getattr__(self, name: str) -> Callable[..., None]:
        if not hasattr(ApiServerInterface, name):
            raise AttributeError(name)
        event = vars(self)[name] = partial(self.add, name)
        return event

    def add(self, name: str, *args: Any, **options: Any) -> None:
        if not (self._events or self._depth):  # From one of the core's timers.
            self._io.call_at(self._io.now_s(), self._hand_over)
        self._events.append((name, args, options))

    def around(self, call: Callable[..., None], *args: Any) -> None:
        self._depth += 1
        try:
            call(*args)
        finally:
            self._depth -= 1
        if self._events and not self._depth:
            self._hand_over()

    def has_sent_tokens(self, request: Request) -> bool:
        return self.api_server.has_sent_tokens(request.client.original)

    def is_other_text(self, request: Request, deltas: list[Delta]) -> bool:
        return self.api_server.is_other_text(request.client.original, deltas)

    def _hand_over(self) -> None:
        self._depth += 1
        try:
            while self._events:
                name, args, options = self._events.popleft()
                if name in _OF_NO_REQUEST:
                    getattr(self.api_server, name)(*args)
                elif name == "learned":
                    setattr(args[0].client.original, *args[1:])
                elif (ticket := args[0].client).is_open:
                    if name in _ENDINGS:
                        del self.frozen[ticket.original]
                    getattr(self.api_server, name)(ticket.original, *args[1:], **options)
        finally:
            self._depth -= 1


class BatchingScheduler(Scheduler):
    def __init__(self, io: NodeIO, config: ClusterConfig) -> None:
        super().__init__(io, config)
        self._queue = EventQueue(io, cast(ApiServerInterface, None))
        self.sequencer.api_server = cast(ApiServerInterface, self._queue)
        batcher: FrameBatcher = self.frame_batcher
        batcher._release = partial(self._queue.around, batcher._release)

    @property
    def api_server(self) -> ApiServerInterface:
        return self._queue.api_server

    @api_server.setter
    def api_server(self, api_server: ApiServerInterface) -> None:
        self._queue.api_server = api_server

    def on_message(self, sender: str, message: Any) -> None:
        if handler := self.handlers.get(type(message)):
            self._queue.around(handler, sender, message)

    def submit(self, request: Request) -> None:
        copy = self._queue.frozen[request] = Request.__new__(Request)
        for name, value in zip(_FIELDS, _values_of(request), strict=True):
            setattr(copy, name, value)
        copy.client = _Ticket(request, self._queue)
        copy.__class__ = FrozenRequest
        self._queue.around(super().submit, copy)

    def cancel(self, request: Request) -> None:
        if copy := self._queue.frozen.pop(request, None):
            copy.client.is_open = False
            object.__setattr__(copy, "may_resume", request.may_resume)  # The cancellation says this.
            self._queue.around(super().cancel, copy)

    def reply_so_far(self, request: Request) -> bytes:
        return super().reply_so_far(self._queue.frozen.get(request, request))


EVENT_BATCHES = Cores(scheduler=BatchingScheduler)
