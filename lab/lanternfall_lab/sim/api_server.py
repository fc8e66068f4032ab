"""Stands where the HTTP server would on a simulated scheduler, with the clients' connections to it."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import cast

import numpy as np

from lanternfall.api.turns import Line, until_last_call_s
from lanternfall.client.endpoints import Endpoint, last_try_s
from lanternfall.client.turns import Turn
from lanternfall.protocol.interfaces import ApiServerInterface, SchedulerInterface
from lanternfall.protocol.placement import Placement
from lanternfall.protocol.reply import Ending, EngineFailure, Refusal
from lanternfall.protocol.request import Request
from lanternfall.protocol.tokens import SLOT, Rows
from lanternfall_lab.native.clock import Clock
from lanternfall_lab.score import ScoreCounters, Verdict, judge_timing
from lanternfall_lab.sim.host import Host
from lanternfall_lab.sim.stream_table import NO_STREAM, StreamProgress, StreamTable
from lanternfall_lab.warm_turns import Prefix
from lanternfall_lab.workloads.compose import Call, Recipe

# Measured live: a resume of a usual prompt takes about 2 ms, since all of it is read and tokenised again.
_RESUME_S, _RESUME_S_PER_TOKEN = 0.0011, 0.15e-6


@dataclass(slots=True, eq=False)
class VirtualClient:
    id: str
    call: Call
    recipe: Recipe
    hashes: bytes
    sent_s: float
    first_due_s: float
    progress: StreamProgress
    prefixes: Sequence[Prefix] = ()  # Those that could make it a warm turn.
    accepted: bool = False
    decode_pod: str = ""
    plans: tuple[tuple[float, Placement], ...] = ()  # Each with its time.
    delay_s: float = 0.0  # From its present scheduler.
    slot: int = 0  # Its slot at that scheduler.
    stream: int = NO_STREAM  # Its row in the `StreamTable`, once that scheduler has accepted it.
    ending: Ending | Refusal | None = None  # Stays None if it heard none.
    ended_s: float = 0.0
    endpoint: Endpoint | None = None  # Its present scheduler.
    turn: Turn | None = None  # Held while it resumes.
    asked_s: float = 0.0  # When it sent its request there.
    timeouts: int = 0  # How often it has waited in vain for a status line.
    backoff_s: float = 0.0  # Its own, when it did.
    asked_patience_s: float = 0.0  # That scheduler's `X-Patience-Ms`.
    was_resumed: bool = False
    move_to: str = ""  # The hint that goes with its refusal, or that it is acting on.
    redirects: int = 0
    unavailable: int = 0  # How many schedulers have said that they have no pod.
    no_scheduler_ran: bool = False  # Whether its deadline fell while every scheduler was stopped.

    @property
    def deadline_s(self) -> float:
        return self.sent_s + self.call.arrival.deadline_s

    @property
    def last_try_s(self) -> float:
        return last_try_s(self.deadline_s, self.call.arrival.deadline_s, accepted=self.accepted)

    def end_turn(self, clock: Clock) -> None:
        """Once the answer of its present scheduler has reached it."""
        turn, self.turn, at_s = self.turn, None, clock.now_s + self.delay_s
        if turn:
            clock.call_at(at_s, turn.turns.leave, turn, at_s)

    def verdict(self) -> Verdict:
        call, seen = self.call, self.progress
        if seen.wrong:
            return "wrong"
        if not self.accepted:
            return "refused" if self.ending else "error"
        if not isinstance(self.ending, Ending) or self.ended_s > self.deadline_s:
            return "error" if self.no_scheduler_ran else "lost"
        if self.ending not in (Ending.STOP, Ending.LENGTH):
            return "error"
        if seen.tokens != len(call.reply) or self.ending.value != call.finish_reason:
            return "wrong"
        return judge_timing(
            flex=call.arrival.flex,
            first_late_s=seen.first_s - self.first_due_s,
            worst_late_s=seen.worst_late_s,
            longest_gap_s=seen.longest_gap_s,
        )


class VirtualApiServer(ApiServerInterface):
    def __init__(
        self,
        host: Host,
        scheduler: SchedulerInterface,
        clock: Clock,
        streams: StreamTable,
        counters: ScoreCounters,
        on_end: Callable[[VirtualClient], None],
        on_hint: Callable[["VirtualApiServer", Request, str], None],
        on_broken: Callable[[VirtualClient], None],
    ) -> None:
        self.host = host
        self.heard_s = clock.now_s  # When the scheduler was last able to send keep-alives.
        self.requests: dict[Request, None] = {}  # A set that keeps its order, so that runs repeat.
        self._scheduler, self._clock, self._streams = scheduler, clock, streams
        self._counters, self._on_end = counters, on_end
        self.is_degraded, self._on_hint, self._on_broken = False, on_hint, on_broken
        self._stream_in_slot = np.full(64, NO_STREAM, np.intp)
        self.is_draining, self._patience_s = False, 0.0
        self._line: Line[Request] = Line()
        self._reading: Request | None = None

    @property
    def is_listening(self) -> bool:
        """Whether a new connection would be taken. A paused scheduler's kernel still takes one."""
        return self.host.alive and bool(self.host.node.members) and not self.is_draining

    def submit(self, request: Request) -> None:
        """Resumes come in crowds, so each takes its CPU time in turn, and new requests wait behind them."""
        if request not in self.requests:
            return
        self._line.join(request, request.deadline_s if request.resume else None)
        if request.resume:
            now_s = self.host.now_s()
            self.host.call_at(now_s + until_last_call_s(request.deadline_s - now_s), self._last_call, request)
        self._read_next()

    def _read_next(self) -> None:
        while self._line and not self._reading:
            if (request := self._line.take_next()).resume:
                self._reading = request
                cost_s = _RESUME_S + _RESUME_S_PER_TOKEN * request.client.call.prompt_tokens
                self._clock.call_at(self._clock.now_s + cost_s, self.host.run, self._on_read, (request,))
            else:
                self._scheduler.submit(request)

    def _on_read(self, request: Request) -> None:
        self._reading = None
        if request in self.requests:
            request.client.end_turn(self._clock)
            self._scheduler.submit(request)
        self._read_next()

    def _last_call(self, request: Request) -> None:
        if request in self._line or (request is self._reading and request in self.requests):
            self.ended(request, Ending.DEADLINE)

    def abandon(self, request: Request) -> VirtualClient:
        # Even a paused scheduler hears of it first, so it never writes to a slot whose client has gone.
        # It tells the pods only when it wakes, as a real one would, so they go on decoding for the resume.
        if self.host.alive:
            self.host.run_now_and_send_later(self._scheduler.cancel, request)
        return self._hang_up(request)

    def refused(self, request: Request, why: Refusal) -> None:
        if why is Refusal.SHED:
            self._counters.count_shed(request.client.call.arrival.at_s)
        self._end(request, why)

    def failed(self, request: Request, failure: EngineFailure) -> None:
        """No pod has memory for it. That is scored as a refusal, or as an error once it has been accepted."""
        self._end(request, Ending.DEADLINE if request.client.accepted else Refusal.BUSY)

    def hint(self, request: Request, move_to: str) -> None:
        client: VirtualClient = request.client
        if client.accepted:
            self._clock.call_at(self._clock.now_s + client.delay_s, self._on_hint, self, request, move_to)
        else:
            client.move_to = move_to

    def let_go(self, request: Request, why: str = "") -> None:
        self._scheduler.cancel(request)
        client = self._hang_up(request)
        self._clock.call_at(self._clock.now_s + client.delay_s, self._on_broken, client)

    def set_degraded(self, is_degraded: bool) -> None:
        self.is_degraded = is_degraded

    def set_patience(self, patience_s: float) -> None:
        self._patience_s = patience_s

    def accepted(self, request: Request, slot: int) -> None:
        client: VirtualClient = request.client
        measured = client.call.arrival.at_s >= self._counters.measure_from_s
        client.accepted, client.slot, client.move_to = True, slot, ""
        client.asked_patience_s = self._patience_s
        request.tokens = client.recipe  # Only a failover will read it again.
        client.stream = self._streams.open(client.call.reply, client.progress, client.delay_s, measured)
        if slot >= len(self._stream_in_slot):
            self._stream_in_slot = np.append(self._stream_in_slot, np.full(slot, NO_STREAM))
        self._stream_in_slot[slot] = client.stream

    def placed(self, request: Request, placement: Placement, attempt_number: int | None = None) -> None:
        client: VirtualClient = request.client
        client.decode_pod = placement.decode_pod
        client.plans += ((self._clock.now_s, placement),)
        if not client.accepted:
            call = client.call
            self._counters.count_plan(
                call.arrival.at_s,
                placement.transport,
                placement.is_disaggregated,
                call.prompt_tokens,
                placement.cached_tokens,
            )
            if call.arrival.at_s >= self._counters.measure_from_s:
                self._counters.gone_hits += placement.cached_tokens < placement.expected_tokens

    def deliver(self, rows: Rows) -> None:
        self.deliver_at(rows, self._clock.now_s)

    def deliver_at(self, rows: Rows, at_s: float) -> None:
        self._streams.deliver(self._stream_in_slot.take(rows[:, SLOT]), rows, at_s)

    def ended(self, request: Request, ending: Ending) -> None:
        if ending not in (Ending.STOP, Ending.LENGTH):
            self._counters.count_error(request.deadline_s - self.host.now_s())
        self._end(request, ending)

    def _end(self, request: Request, ending: Ending | Refusal) -> None:
        client = self._hang_up(request)
        client.ending, client.ended_s = ending, self._clock.now_s + client.delay_s
        self._on_end(client)

    def _hang_up(self, request: Request) -> VirtualClient:
        del self.requests[request]
        self._line.pop(request, None)
        client = cast(VirtualClient, request.client)
        client.end_turn(self._clock)
        if client.stream != NO_STREAM:
            self._stream_in_slot[client.slot] = NO_STREAM
        return client
