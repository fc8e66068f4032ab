"""All the open streams of one API server: where the scheduler core's tokens become writes to clients.

This is the API server as the core sees it. It runs once for every delivery to every stream, and it limits how
many each tenant has open.
"""

import logging
import time
from collections import deque
from dataclasses import replace
from random import random

from lanternfall.api import errors
from lanternfall.api.http.connection import HttpConnection
from lanternfall.api.intake import ParsedRequest
from lanternfall.api.observe.tracing import Tracer
from lanternfall.api.reply.batch import MakeStream
from lanternfall.api.reply.claims import EndingClaims
from lanternfall.api.reply.counting import ReplyCounter
from lanternfall.api.reply.limits import StreamLimits
from lanternfall.api.reply.outcome import Outcome
from lanternfall.api.reply.services import ReplyServices
from lanternfall.api.reply.stream import ResponseStream
from lanternfall.api.reply.sweep import SweptStreams
from lanternfall.api.reply.transcript import Transcript
from lanternfall.api.resume.resolver import Pace, Resolver
from lanternfall.api.running import RunningLegs
from lanternfall.api.tenants.port_usage import PortUsage
from lanternfall.api.tenants.token_claims import TokenClaims
from lanternfall.api.tenants.token_limits import TokenLimits
from lanternfall.api.window import OVERFLOW, overflow
from lanternfall.native.events import SseEncoder, write_rows
from lanternfall.protocol.interfaces import ANY_OTHER, SchedulerInterface
from lanternfall.protocol.placement import Placement
from lanternfall.protocol.reply import CUT_OFF, TAKEN_OVER, Delta, Ending, EngineFailure, Refusal
from lanternfall.protocol.request import Request
from lanternfall.protocol.tokens import AT_LENGTH, SLOT, STOPPED, PackedPrompt, Rows
from lanternfall.records.facts import Fact, Resumes

log = logging.getLogger(__name__)


ROWS_AT_ONCE = 128  # Two milliseconds of writes. A first token may wait that long at each of its hops.
# Resumes are never refused, so this is what stops one request from becoming many.
MAX_CONNECTIONS_PER_REQUEST = 4
_LONG_OVERDUE_MS = 5000
_RECENT_REQUESTS = 6
_REFUSAL_ERRORS = {Refusal.BUSY: errors.BUSY, Refusal.SHED: errors.SHED, Refusal.NO_PODS: errors.NO_PODS}


class OutputProcessor(SweptStreams):
    """Every open stream of one scheduler.

    `deliver` is the hottest loop in the system, so it is one native call for a whole table of tokens, and only
    unusual rows come back to their `ResponseStream`.
    """

    def __init__(
        self,
        scheduler: SchedulerInterface,
        services: ReplyServices,
        tracer: Tracer,
        token_limits: TokenLimits,
        port_usage: PortUsage,
    ) -> None:
        super().__init__(services.records)
        self.health_headers = b""  # For every 200, while this scheduler is degraded.
        self.patience_header = b""
        self.recent: deque[Outcome] = deque(maxlen=_RECENT_REQUESTS)  # The last to be accepted.
        self.limits = StreamLimits(scheduler, token_limits, TokenClaims(services.node), port_usage)
        self.running = RunningLegs(services.node, self._running_here, self._open_here)
        self.counter = ReplyCounter(EndingClaims(services.node, self._running_here))
        self._scheduler = scheduler
        self._services = services
        self._metrics = services.metrics
        self._tracer = tracer
        self._slots: dict[int, ResponseStream] = {}
        self._sse_encoders: dict[int, SseEncoder] = {}  # By slot.
        self._streams_by_request: dict[str, list[ResponseStream]] = {}
        self._resolvers: dict[ResponseStream, Resolver] = {}
        self._pace = Pace()
        self._metrics.count_open_streams = self._count_open_streams

    def begin(
        self, connection: HttpConnection, parsed: ParsedRequest, make: MakeStream = ResponseStream
    ) -> None:
        request = parsed.request
        if not parsed.resume_token and request.give_up_s <= time.monotonic():
            raise replace(errors.BUSY)  # Its time went by before it could be read.
        clock = self._records.clock
        if not clock.is_settled and clock.now_ms() > parsed.signed_id.deadline_ms + _LONG_OVERDUE_MS:
            raise replace(errors.UNCONFIRMED_CLOCK)  # If the clock is right, no ending is owed any more.
        if parsed.resume_token and self._records.writer.is_full:
            raise errors.no_room_to_resume(request.id, request.give_up_s - time.monotonic())
        if request.id in self._streams_by_request and (others := self._open_streams_of(request.id)):
            self._make_way(connection, parsed, others)
        self.limits.open(connection, parsed)
        stream = request.client = make(self, self._services, connection, parsed)
        connection.responder = stream.responder
        self.open[stream.sse_encoder] = stream
        self._sockets[stream.sse_encoder] = connection.socket
        if parsed.account.has_token_limits:
            self.limits.count_tokens_of(stream)
        self._streams_by_request.setdefault(request.id, []).append(stream)
        if parsed.resume_token:
            self._resume(stream)
        else:
            self.limits.submit(stream)

    def _make_way(
        self, connection: HttpConnection, resume: ParsedRequest, others: list[ResponseStream]
    ) -> None:
        """A resume must not wait for its own earlier connection, which may be dead without our knowing.

        But it may be a try that its client gave up, and that has arrived after the one which the client now reads.
        """
        if connection.has_hung_up():
            raise replace(errors.HUNG_UP)
        others.sort(key=lambda each: each.parsed.tries_known)
        if len(others) >= MAX_CONNECTIONS_PER_REQUEST:
            others.pop(0).fail(errors.SUPERSEDED, "cancelled")
        if not self.limits.has_free_place(resume.account):
            for other in others:
                if other.parsed.tries_known <= resume.tries_known and not self.limits.is_waiting(other):
                    other.fail(errors.SUPERSEDED, "cancelled")
                    break

    def _resume(self, stream: ResponseStream) -> None:
        self._metrics.resumes += 1
        resolver = Resolver(
            stream, self._services, self._pace, self.running, self.limits.submit, self._take_back
        )
        self._resolvers[stream] = resolver
        resolver.begin(self._repeats(stream.parsed.request))
        leg = stream.outcome.leg
        if leg.resumes is Resumes.ANY_REPLY:  # Their ends tell the resume how much they were sent.
            for other in self._open_streams_of(leg.request.id):
                if other is not stream and other.outcome.leg.rank <= leg.rank:
                    other.break_off(TAKEN_OVER)

    def stop(self, request_id: str) -> None:
        """Its client has left for good, though a proxy may not yet have closed its connection."""
        for stream in self._open_streams_of(request_id):
            stream.break_off(errors.HUNG_UP.code)
        self._scheduler.stop_left_attempts(request_id)

    def _open_streams_of(self, request_id: str) -> list[ResponseStream]:
        return [each for each in self._streams_by_request.get(request_id, ()) if not each.closed]

    def _repeats(self, request: Request) -> bool:
        return not request.sampling or self._scheduler.engines_repeat_themselves(request.model)

    def _take_back(self, stream: ResponseStream) -> bytes:
        reply = self.reply_so_far(stream)
        self.withdraw(stream)
        return reply

    def _running_here(self, request_id: str) -> list[Fact]:
        """Returns the present state of the request's connections here."""
        streams = self._streams_by_request.get(request_id, ())
        return [each.outcome.so_far() for each in streams if each.accepted and not each.connection.is_unheard]

    def _open_here(self, request_id: str) -> list[Fact]:
        return [
            each.outcome.so_far() for each in self._open_streams_of(request_id) if each.outcome.is_recorded
        ]

    # What streams call.

    def reply_so_far(self, stream: ResponseStream) -> bytes:
        return self._scheduler.reply_so_far(stream.parsed.request)

    def withdraw(self, stream: ResponseStream) -> None:
        """Takes back a request that the core may still be serving."""
        self._free_slot(stream)
        self.limits.withdraw(stream)

    def note_accepted(self, stream: ResponseStream) -> None:
        self.recent.append(stream.outcome)
        if not stream.parsed.resume_token:
            self.counter.count_acceptance(stream)
        if stream.outcome.first_token_s:
            self.counter.count_first_token(stream)

    def note_closed(self, stream: ResponseStream) -> None:
        self._free_slot(stream)
        del self.open[stream.sse_encoder], self._sockets[stream.sse_encoder]
        self.ending[stream] = None
        self._resolvers.pop(stream, None)
        self.limits.close(stream)
        stream.parsed.request.client = None
        self._note_for_roll_calls(stream)

    def note_ended(self, stream: ResponseStream) -> None:
        request_id, outcome = stream.parsed.request.id, stream.outcome
        del self.ending[stream]
        self._streams_by_request[request_id].remove(stream)
        if not self._streams_by_request[request_id]:
            del self._streams_by_request[request_id]
        assert outcome.ending
        if outcome.last_fact.is_unsent and outcome.ending != "completed":  # Its completion was withdrawn.
            self._note_for_roll_calls(stream)
        self._tracer.note(stream, outcome.ending, outcome.reason)
        self.counter.count_ending(stream, outcome.ending, outcome.reason)

    def _note_for_roll_calls(self, stream: ResponseStream) -> None:
        if stream.parsed.request.sampling and stream.parsed.is_resumable and stream.outcome.is_recorded:
            self.running.note_closed(stream.outcome.last_fact)

    # Draining.

    def end_all_for_drain(self) -> int:
        """Ends every stream with an error that asks its client to resume elsewhere. Returns how many cannot."""
        lost = sum(stream.accepted and not stream.parsed.is_resumable for stream in self.open.values())
        while self.open:
            next(iter(self.open.values())).fail(errors.DRAINING, "cancelled")
        return lost

    def stop_holding_for_drain(self) -> None:
        for stream in list(self.ending):
            stream.stop_holding(errors.DRAINING, "cancelled")

    # What the core calls.

    def refused(self, request: Request, why: Refusal) -> None:
        if stream := request.client:
            stream.refuse(replace(_REFUSAL_ERRORS[why], move_to=stream.move_to))

    def hint(self, request: Request, move_to: str) -> None:
        request.client.suggest_moving(move_to)

    def let_go(self, request: Request, why: str = CUT_OFF) -> None:
        """Any client that can resume takes a broken connection for its cue, whereas an error would end its call."""
        stream: ResponseStream = request.client
        if stream.parsed.is_resumable:
            stream.break_off(why)

    def set_degraded(self, is_degraded: bool) -> None:
        log.warning(
            "this scheduler is %s than its neighbours", "slower" if is_degraded else "no longer slower"
        )
        self.health_headers = b"X-Move-To: %b\r\n" % ANY_OTHER.encode() if is_degraded else b""

    def set_patience(self, patience_s: float) -> None:
        self.patience_header = b"X-Patience-Ms: %d\r\n" % (1000 * patience_s) if patience_s else b""

    def accepted(self, request: Request, slot: int) -> None:
        stream: ResponseStream = request.client
        stream.slot = slot
        self._slots[slot] = stream
        self._sse_encoders[slot] = stream.sse_encoder
        if not request.resume:  # A resume has had its `200`.
            resumes = Resumes.SAME_REPLY if self._repeats(request) else Resumes.ANY_REPLY
            stream.grant(resumes if stream.parsed.is_resumable else Resumes.NEVER)
        request.tokens = PackedPrompt(bytes(request.tokens))

    def placed(self, request: Request, placement: Placement, attempt_number: int | None = None) -> None:
        if stream := request.client:
            stream.place(placement, attempt_number)
            if resolver := self._resolvers.get(stream):
                resolver.on_placed()

    def deliver(self, rows: Rows) -> None:
        now_s = time.monotonic()
        self._note_awake(now_s)
        try:
            unwritten = write_rows(self._sse_encoders, rows, now_s)
        except Exception:  # Which of the rows were written is not known.
            for affected in filter(None, map(self._slots.get, rows[:, SLOT].tolist())):
                affected.fail_for_a_bug()
            return
        self._metrics.deliveries += len(rows)
        started_s = time.monotonic()
        # Rows cost alike, so charging them all to the tenant of one, taken at random, is right on average.
        if len(rows) > len(unwritten) and (
            stream := self._slots.get(rows.item(int(random() * len(rows)), SLOT))
        ):
            started_s = stream.cpu.charge_delivery(now_s)
        for slot, tokens, end in unwritten:
            if stream := self._slots.get(slot):
                if not stream.outcome.first_token_s:
                    self._first_token(stream, now_s)
                try:
                    stream.take(tokens, end)
                except Exception:  # The other streams must still get their rows.
                    stream.fail_for_a_bug()
                started_s = stream.cpu.charge_delivery(started_s)

    def ended(self, request: Request, ending: Ending) -> None:
        if not (stream := request.client):
            return  # Its last row has already finished it.
        self._free_slot(stream)
        if ending is Ending.STOP or ending is Ending.LENGTH:
            stream.take([], STOPPED if ending is Ending.STOP else AT_LENGTH)
        elif ending is Ending.DEADLINE:
            stream.fail(errors.DEADLINE)
        else:
            self._fail(stream, errors.MISMATCH)

    def started(self, request: Request) -> None:
        if (stream := request.client) and not stream.outcome.first_token_s:
            self._first_token(stream, time.monotonic())

    def measured(self, request: Request, cached_tokens: int | None) -> None:
        """An unknown hit changes nothing, since a resume's usage never takes the hit of its own placement."""
        if (stream := request.client) and cached_tokens is not None:
            stream.outcome.note_cache_hit(cached_tokens)
            if resolver := self._resolvers.get(stream):
                resolver.on_measured()
            stream.renew_id()
            if stream.outcome.first_token_s and stream.accepted:
                self.counter.count_cache_hit(stream)

    def recomputed(self, request: Request) -> None:
        if stream := request.client:
            stream.outcome.note_recomputed()
            stream.renew_id()

    def pass_through(self, request: Request, deltas: list[Delta], *, from_start: bool) -> None:
        if stream := request.client:
            stream.source.take_deltas(deltas, from_start=from_start, position=stream.sse_encoder.position)

    def is_other_text(self, request: Request, deltas: list[Delta]) -> bool:
        stream = request.client
        if not (stream and stream.parsed.streamed):
            return False
        return Transcript(stream.source.mark).differs_from(deltas, stream.sse_encoder.position)

    def has_sent_tokens(self, request: Request) -> bool:
        was_answered = request.resume is not None and request.resume.sent is not None
        return request.client is None or request.client.parsed.streamed or was_answered

    def attempt_stopped(self, request: Request, incarnation: int = 0) -> None:
        if resolver := self._resolvers.get(request.client):
            resolver.on_attempt_stopped(incarnation)

    def start_afresh(self, request: Request) -> None:
        request.client.source.start_afresh()

    def failed(self, request: Request, failure: EngineFailure) -> None:
        if stream := request.client:
            param = (
                "messages" if failure.param == "prompt" and stream.parsed.dialect.is_chat else failure.param
            )
            error = errors.ApiError(failure.status, failure.code, failure.message, param)
            self._fail(stream, overflow(error.message, param) if error.code == OVERFLOW else error)

    def _fail(self, stream: ResponseStream, error: errors.ApiError) -> None:
        if resolver := self._resolvers.get(stream):
            resolver.on_failure(error)
        else:
            stream.fail(error)

    def _first_token(self, stream: ResponseStream, now_s: float) -> None:
        stream.outcome.note_first_token(now_s)
        if resolver := self._resolvers.get(stream):
            resolver.on_first_token()
        if not stream.parsed.streamed:
            stream.renew_id()  # Only now may ids carry the plan's cache hit.
        if stream.accepted:
            self.counter.count_first_token(stream)

    def _count_open_streams(self) -> None:
        for model in self._metrics.of_model.values():
            model.running = model.waiting = 0
        for stream in self.open.values():
            stream.metrics.running += stream.accepted
            stream.metrics.waiting += not stream.accepted
        for stream in self._slots.values():
            self._count_tokens(stream)

    def _count_tokens(self, stream: ResponseStream) -> None:
        if not stream.parsed.resume_token:  # A resume's tokens are counted when it ends.
            stream.metrics.generation_tokens += stream.sse_encoder.uncounted_tokens
        stream.sse_encoder.uncounted_tokens = 0

    def _free_slot(self, stream: ResponseStream) -> None:
        if stream.slot is not None and self._slots.get(stream.slot) is stream:
            self._count_tokens(stream)
            del self._slots[stream.slot], self._sse_encoders[stream.slot]
        stream.slot = None
