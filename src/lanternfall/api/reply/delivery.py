"""All the open streams of one API server: where the scheduler core's tokens become writes to clients.

This is the API server as the core sees it. It runs once for every delivery to every stream, so it keeps no task
or timer for a stream, and it limits how many each tenant has open.
"""

import asyncio
import logging
import secrets
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from dataclasses import replace
from math import inf
from random import random

from lanternfall.api import errors
from lanternfall.api.http.connection import HttpConnection
from lanternfall.api.intake import ParsedRequest
from lanternfall.api.observe.metrics import Metrics
from lanternfall.api.observe.tracing import Tracer
from lanternfall.api.prompt.tokenizer import Tokenizer
from lanternfall.api.reply.transcript import PassthroughStream
from lanternfall.api.reply.writer import LATE_MARGIN_S, ResponseStream, escape_vocabulary
from lanternfall.api.request_log.records import (
    FIRST_CONNECTION,
    SOLE,
    Event,
    Known,
    Record,
    may_have_parted,
    was_given_up,
)
from lanternfall.api.request_log.resumes import ResumeLog
from lanternfall.api.request_log.writer import Writer
from lanternfall.api.resume.ids import IdSigner, RequestId
from lanternfall.api.tenants.quotas import Account, CpuBudget
from lanternfall.native.events import SseEncoder, write_rows
from lanternfall.protocol.interfaces import ANY_OTHER, SchedulerInterface
from lanternfall.protocol.placement import Placement
from lanternfall.protocol.reply import CUT_OFF, TAKEN_OVER, Delta, Ending, EngineFailure, Refusal
from lanternfall.protocol.request import FAST_HEARTBEAT_S, FAST_QUIET_S, QUIET_S, Request
from lanternfall.protocol.tokens import AT_LENGTH, COUNT, SLOT, STOPPED, PackedPrompt, Rows

log = logging.getLogger(__name__)


ROWS_AT_ONCE = 128  # Two milliseconds of writes. A first token may wait that long at each of its hops.
SWEEP_S = 0.05
_SCAN_S = 1.3 * SWEEP_S
_CHECK_PATHS_S, _PATHS_AT_ONCE = 0.5, 50
# Resumes are never refused, so this is what stops one request from becoming many.
MAX_CONNECTIONS_PER_REQUEST = 4
# HTTP/1.0 comes from an nginx at its defaults, which takes a scheduler for dead after 60 s without a status line.
MAX_PROXIED_WAIT_S = 45.0
_CLOCKS_AGREE_S = 0.2  # Two schedulers can compare their clocks only to within half a round trip.
_WORLD_TRIP_S = 0.3  # There and back.
_LAST_WAIT_SHARE = 0.2  # Of the time that is left, for a resume that comes too late for any margin.
_TAKE_OVER_SHARE = 0.25  # Likewise, for a real engine's resume to hear of its other connections.
_MAX_INQUIRIES = 4096
_ASK_AGAIN_S = 0.5
_LEFT_BY_CLIENT = (errors.HUNG_UP.code, errors.SUPERSEDED.code)
_REFUSAL_ERRORS = {Refusal.BUSY: errors.BUSY, Refusal.SHED: errors.SHED, Refusal.NO_PODS: errors.NO_PODS}


def _keeps_proxy_waiting(stream: ResponseStream, now_s: float) -> bool:
    connection, parsed = stream.connection, stream.parsed
    is_silent = stream.accepted and not (parsed.has_events or connection.chunked or connection.congested)
    return is_silent and now_s - parsed.request.arrived_s > MAX_PROXIED_WAIT_S


class StreamLimits:
    """Limits each tenant to its `max_streams`, and to its part of the memory that open streams' prompts take.

    A new request beyond either is refused. A resume is owed an ending, so beyond `max_streams` it gets its `200`
    and keep-alives, and waits for one of its tenant's streams to end. The scheduler core hears nothing of it
    until then, so hanging up and resuming buys no more work than the limit allows. A deferred flex request
    could hold its place for hours, and was promised nothing, so it is refused to make way for a resume.
    """

    def __init__(self, scheduler: SchedulerInterface) -> None:
        self._scheduler = scheduler
        # Resumes in order of arrival, each with the timer that ends it before its deadline.
        self._waiting: defaultdict[Account, dict[ResponseStream, asyncio.TimerHandle]] = defaultdict(dict)
        # New requests that may be deferred, oldest first.
        self._deferrable: defaultdict[Account, dict[ResponseStream, None]] = defaultdict(dict)

    def open(self, parsed: ParsedRequest) -> None:
        """Counts a stream until `close`, or raises its refusal."""
        account, size_bytes = parsed.account, parsed.held_bytes
        if not parsed.resume_token:
            account.check_streams()  # Again, since others may have opened while it was being tokenised.
        if not account.quota.prompt_bytes.has_room(size_bytes):
            if parsed.resume_token:
                raise errors.no_room_to_resume(parsed.request.id, parsed.request.give_up_s - time.monotonic())
            raise replace(errors.OVER_QUOTA)
        account.quota.prompt_bytes.add(size_bytes)
        account.open_streams += 1

    def submit(self, stream: ResponseStream) -> None:
        account, request = stream.parsed.account, stream.parsed.request
        limit = account.tenant.max_streams
        if request.is_deferrable and not request.resume:
            self._deferrable[account][stream] = None
        is_within_limit = not limit or account.open_streams - len(self._waiting[account]) <= limit
        if is_within_limit or self._refuse_newest_deferred(account):
            self._scheduler.submit(request)
            return
        left_s = request.give_up_s - time.monotonic()
        timer = asyncio.get_running_loop().call_later(left_s, stream.fail, errors.DEADLINE)
        self._waiting[account][stream] = timer
        if not stream.accepted:
            stream.accept()

    def close(self, stream: ResponseStream) -> None:
        account = stream.parsed.account
        account.quota.prompt_bytes.add(-stream.parsed.held_bytes)
        account.open_streams -= 1
        self._deferrable[account].pop(stream, None)
        if waiting := self._waiting.get(account):
            if timer := waiting.pop(stream, None):
                timer.cancel()
            # Not at once: the caller may be in the middle of a delivery.
            asyncio.get_running_loop().call_soon(self._start_next, account)

    def review(self) -> None:
        """Starts the waiting resumes that changed limits now allow."""
        for account in list(self._waiting):
            self._start_next(account)

    def _refuse_newest_deferred(self, account: Account) -> bool:
        newest = next((each for each in reversed(self._deferrable[account]) if not each.accepted), None)
        if newest:
            problem = "This key is at its limit of open requests here, and one that was under way came first."
            newest.fail(errors.ApiError(429, "rate_limit_exceeded", problem))
        return newest is not None

    def _start_next(self, account: Account) -> None:
        waiting = self._waiting[account]
        while waiting and account.open_streams - len(waiting) < (account.tenant.max_streams or inf):
            stream = next(iter(waiting))
            waiting.pop(stream).cancel()
            self._scheduler.submit(stream.parsed.request)


class OutputProcessor:
    """Every open stream of one scheduler.

    `deliver` is the hottest loop in the system, so it is one native call for a whole table of tokens, and only
    unusual rows come back to their `ResponseStream`. Keep-alives and deadlines are a sweep over all streams, so
    that none needs a timer.
    """

    # The request log's `Reader` has these. It is built later, since it needs these streams.
    find_completion: Callable[[RequestId, Record | None, CpuBudget], Awaitable[Record | None]]
    find_first_prefill: Callable[
        [RequestId, Callable[[Record | None], None], CpuBudget], Awaitable[Record | None]
    ]
    take_over: Callable[[RequestId, float, bool, int, bool, CpuBudget], Awaitable[tuple[list[Record], Known]]]
    hearing_s: Callable[[], float]
    charge_for_resume: Callable[[CpuBudget, int], None]

    def __init__(
        self,
        scheduler: SchedulerInterface,
        name: str,
        model: str,
        tokenizer: Tokenizer,
        id_signer: IdSigner,
        request_log: Writer,
        metrics: Metrics,
        tracer: Tracer,
    ) -> None:
        self.name, self.model = name, model
        self.tokenizer, self.id_signer, self.request_log = tokenizer, id_signer, request_log
        self.records = ResumeLog(request_log)
        # Apart from the last process's, even if both were forked from one.
        self._first_id = self._next_id = FIRST_CONNECTION + secrets.randbits(31)
        self.health_headers = b""  # For every 200, while this scheduler is degraded.
        self._texts = escape_vocabulary(tokenizer.detokenizer)
        # Keyed by SSE encoder, since for most streams a sweep reads nothing else.
        self.open: dict[SseEncoder, ResponseStream] = {}
        self._nearly_quiet: list[SseEncoder] = []
        self._unchecked: list[SseEncoder] = []
        self._scan_at_s = self._check_at_s = 0.0
        self._fast_heartbeats: set[SseEncoder] = set()  # The streams that were promised the fast heartbeat.
        self._scheduler, self._metrics, self._tracer = scheduler, metrics, tracer
        self.limits = StreamLimits(scheduler)
        self._slots: dict[int, ResponseStream] = {}
        self._sse_encoders: dict[int, SseEncoder] = {}  # By slot, for the native writer.
        self._streams_by_request: dict[str, list[ResponseStream]] = {}
        self._streams_by_call: dict[bytes, list[ResponseStream]] = {}
        request_log.calls.end_waiting_tries = self._end_waiting_tries
        self._resumed_slots: set[int] = set()  # Their tokens are counted when they end.
        self._inquiries: set[asyncio.Task[object]] = set()
        self._last_tries: dict[ResponseStream, asyncio.TimerHandle] = {}  # One for each resume.
        self._being_counted: set[str] = (
            set()
        )  # By id. Two endings here in one millisecond have no other order.
        metrics.running = lambda: sum(stream.accepted for stream in self.open.values())
        metrics.waiting = lambda: sum(not stream.accepted for stream in self.open.values())

    def begin(self, connection: HttpConnection, parsed: ParsedRequest) -> None:
        request = parsed.request
        cannot_inquire = request.sampling and len(self._inquiries) >= _MAX_INQUIRIES
        if parsed.resume_token and (
            cannot_inquire or not self.records.admit(request.tenant, parsed.signed_id, request.deadline_s)
        ):
            raise errors.no_room_to_resume(request.id, request.give_up_s - time.monotonic())
        if not parsed.resume_token and request.give_up_s <= time.monotonic():
            raise replace(errors.BUSY)  # Its time went by before it could be read.
        if not parsed.resume_token and self._was_sent_again(parsed):
            raise replace(errors.BUSY)
        earlier = self._streams_by_request.get(request.id)
        # A resume must not wait for its own earlier connection, which may be dead without our knowing.
        if earlier and (len(earlier) >= MAX_CONNECTIONS_PER_REQUEST or parsed.account.is_at_stream_limit):
            earlier[0].fail(errors.SUPERSEDED, "cancelled")
        self.limits.open(parsed)
        kind = PassthroughStream if request.is_passthrough else ResponseStream
        stream = request.client = connection.responder = kind(self, connection, parsed)
        self.open[stream.sse_encoder] = stream
        if request.heartbeat_s == FAST_HEARTBEAT_S:
            self._fast_heartbeats.add(stream.sse_encoder)
        self._streams_by_request.setdefault(request.id, []).append(stream)
        if parsed.call_key:
            self._streams_by_call.setdefault(parsed.call_key, []).append(stream)
        if parsed.resume_token:
            self._metrics.resumes += 1
            stream.accept()
            if stream.end or request.give_up_s <= time.monotonic() + _CLOCKS_AGREE_S:
                if not stream.end:
                    self._charge_if_resumed(parsed)  # Such ids cost their holder nothing to keep.
                    if not self._inquire(self._replay_if_completed(stream)):
                        stream.fail(errors.DEADLINE)
                return
            # The answers have as long to come as an error would have to arrive.
            left_s = request.give_up_s - time.monotonic()
            wait_s = left_s - (request.deadline_s - request.give_up_s)
            self._last_tries[stream] = asyncio.get_running_loop().call_later(
                wait_s, self._make_last_try, stream
            )
            if request.sampling:
                self._inquire(self._submit_as_only_connection(stream))
            has_asked = request.sampling and left_s * _TAKE_OVER_SHARE >= _WORLD_TRIP_S
            if not (parsed.resume_token.position or has_asked):
                self.ask_for_billed_hit(stream)
            if request.sampling:
                return
            if not parsed.resume_token.position:
                self._look_for_hit_later(stream, _ASK_AGAIN_S)
        self.limits.submit(stream)

    def new_connection_id(self) -> int:
        self._next_id += 1
        return self._next_id - 1

    def wrote(self, record: Record) -> bool:
        """Whether this process did, and not one before it with the same name."""
        return record.scheduler == self.name and self._first_id <= record.connection < self._next_id

    def _was_sent_again(self, parsed: ParsedRequest) -> bool:
        since = parsed.tries_before, parsed.request.arrived_s
        return self.request_log.calls.was_sent_again(parsed.call_key, since)

    def _end_waiting_tries(self, call_key: bytes) -> None:
        """Their client has sent the call again. If it is still there after all, it may try once more."""
        for stream in list(self._streams_by_call.get(call_key, ())):
            if stream.closed or not self._was_sent_again(stream.parsed):
                continue
            if not stream.accepted:
                stream.fail(errors.BUSY)
            elif stream.parsed.is_resumable:  # Our answer may come too late to make the next try its resume.
                stream.break_off(TAKEN_OVER)

    def _inquire(self, inquiry: Coroutine[None, None, object]) -> asyncio.Task[object] | None:
        if len(self._inquiries) >= _MAX_INQUIRIES:
            inquiry.close()
            return None
        task = asyncio.create_task(inquiry)
        self._inquiries.add(task)
        task.add_done_callback(self._inquiries.discard)
        return task

    def _completion_of(self, parsed: ParsedRequest, before: Record | None = None) -> Awaitable[Record | None]:
        return self.find_completion(parsed.signed_id, before, parsed.account.quota.cpu)

    def _ask_for_final_hit(
        self, stream: ResponseStream, find: Callable[[], Awaitable[Record | None]]
    ) -> None:
        """For a resume with no token, whose first event id need not show the hit that the reply was billed with."""

        def stop_waiting() -> None:
            stream.awaits_hit.discard(find)
            if stream.closed or not stream.end:
                return
            if time.monotonic() > stream.parsed.request.deadline_s:  # This process was frozen.
                stream.fail(errors.DEADLINE)
            else:
                stream.on_flow()

        async def ask() -> None:
            left_s = stream.parsed.request.give_up_s - time.monotonic()
            timer = asyncio.get_running_loop().call_later(min(_WORLD_TRIP_S, left_s), stop_waiting)
            stream.note_hit_of(await find())
            timer.cancel()
            stop_waiting()

        if self._inquire(ask()):
            stream.awaits_hit.add(find)

    def ask_for_billed_hit(self, stream: ResponseStream) -> None:
        self._ask_for_final_hit(stream, lambda: self._completion_of(stream.parsed))

    def _look_for_hit_later(self, stream: ResponseStream, wait_s: float) -> None:
        """A fault may hide a completion when a resume begins, and be over long before that ends."""

        async def look() -> None:
            stream.note_hit_of(await self._completion_of(stream.parsed))

        def begin() -> None:
            if not (stream.closed or stream.end or stream.is_hit_billed):
                stream.is_hit_stale = True
                if 2 * len(self._inquiries) < _MAX_INQUIRIES:
                    self._inquire(look())
                self._look_for_hit_later(stream, 2 * wait_s)

        asyncio.get_running_loop().call_later(wait_s, begin)

    async def _submit_as_only_connection(self, stream: ResponseStream) -> None:
        """A real engine may make another reply each time, and an event id covers only the tokens up to its event.

        So the request's other connections are ended, and this one must agree with the most that any was sent.
        """
        if stream.closed:
            return
        request = stream.parsed.request
        assert request.resume is not None
        self.end_connections(request.id, but=stream)
        needs_moves = not (request.resume.is_sure or self.engines_repeat_themselves())
        # One that may go on without an answer must first have waited for so long that only a fault explains that.
        left_s, least_s = request.give_up_s - time.monotonic(), self.hearing_s()
        within_s = min(max(left_s * _TAKE_OVER_SHARE, least_s), left_s)
        try:
            async with asyncio.timeout(left_s if needs_moves else None):  # It may wait twice.
                records, known = await self.take_over(
                    stream.parsed.signed_id,
                    within_s,
                    needs_moves,
                    stream.reply_turn,
                    stream.is_latest,
                    stream.parsed.account.quota.cpu,
                )
        except TimeoutError:
            records, known = [], Known.SOME
        if stream.closed or stream.end:
            return
        if was_given_up(records, stream.connection_number):  # Its tokens would be on record, or else be free.
            stream.fail(errors.MISMATCH)
            return
        if needs_moves and known is Known.SOME:  # Its pod might be one that the stream has left.
            if may_have_parted(records, stream.reply_turn) and (
                last_try := self._last_tries.pop(stream, None)
            ):
                last_try.cancel()  # So might a kept reply.
            self._take_over_later(stream)
            return
        if within_s < least_s and known is not Known.ALL:
            self._take_over_later(stream)
            return
        stream.note_sent(records, is_all=known is Known.ALL)
        if completion := next((record for record in records if record.event == "completed"), None):
            stream.completed_tokens = completion.completion_tokens
            await self._finish_if_kept(stream)  # Its pod may have forgotten it, and could not make it again.
        if not (stream.closed or stream.end):
            self.limits.submit(stream)

    def _take_over_later(self, stream: ResponseStream) -> None:
        left_s = stream.parsed.request.give_up_s - time.monotonic()

        def try_again() -> None:
            if stream.closed or stream.end:
                return
            if left_s <= _ASK_AGAIN_S or stream.parsed.request.give_up_s <= time.monotonic():
                stream.fail(errors.DEADLINE)
            elif 2 * len(self._inquiries) < _MAX_INQUIRIES:  # The rest is for resumes that need not wait.
                self._inquire(self._submit_as_only_connection(stream))
            else:
                self._take_over_later(stream)

        asyncio.get_running_loop().call_later(min(_ASK_AGAIN_S, left_s), try_again)

    def end_connections(self, request_id: str, but: ResponseStream | None = None) -> None:
        for stream in list(self._streams_by_request.get(request_id, ())):
            if stream is not but:
                stream.break_off(TAKEN_OVER)

    async def _replay_if_completed(self, stream: ResponseStream) -> None:
        """For a resume so late that an earlier connection may have been told that the request timed out.

        Nothing may be added to a reply that has ended, even if its pod went on to finish it. But one that is on
        record as completed is owed its end until the deadline. Its client has no time for yet another scheduler,
        so a narrower margin will do. A pod is asked only if there is time before that.
        """
        request = stream.parsed.request
        left_s = request.deadline_s - time.monotonic()
        finishing = self._inquire(self._finish_if_kept(stream))
        with suppress(TimeoutError):
            async with asyncio.timeout(
                min(_WORLD_TRIP_S, max(left_s - LATE_MARGIN_S, left_s * _LAST_WAIT_SHARE))
            ):
                completion = await self._extend_if_completed(stream.parsed)
                if (
                    completion
                    and request.give_up_s > time.monotonic()
                    and not stream.end
                    and not stream.closed
                ):
                    stream.note_sent([completion], is_all=True)
                    self.limits.submit(stream)
                    return
                if finishing:
                    await asyncio.wait([finishing])
        if not (stream.closed or stream.end):
            stream.fail(errors.DEADLINE)

    def _make_last_try(self, stream: ResponseStream) -> None:
        """For a resume that will soon be given up, perhaps still waiting for a place or a pod."""
        self._inquire(self._finish_if_kept(stream))
        self._inquire(self._extend_if_completed(stream.parsed))

    async def _finish_if_kept(self, stream: ResponseStream) -> None:
        if reply := await self.request_log.replies.find(stream.parsed.request.id, stream.can_finish_from):
            started_s = time.monotonic()
            stream.finish_from(reply)
            stream.parsed.account.quota.cpu.charge_delivery(started_s)

    async def _extend_if_completed(self, parsed: ParsedRequest) -> Record | None:
        if completion := await self._completion_of(parsed):
            request = parsed.request
            request.margin_s = min(LATE_MARGIN_S, request.deadline_s - request.give_up_s)
        return completion

    def engines_repeat_themselves(self) -> bool:
        return self._scheduler.engines_repeat_themselves()

    def reply_so_far(self, stream: ResponseStream) -> bytes:
        return self._scheduler.reply_so_far(stream.parsed.request)

    def withdraw(self, stream: ResponseStream) -> None:
        """Takes back a request that the core may still be serving."""
        self._free_slot(stream)
        self._scheduler.cancel(stream.parsed.request)

    def forget(self, stream: ResponseStream, event: Event, reason: str) -> None:
        request, metrics = stream.parsed.request, self._metrics
        self._free_slot(stream)
        del self.open[stream.sse_encoder]
        self._fast_heartbeats.discard(stream.sse_encoder)
        if last_try := self._last_tries.pop(stream, None):
            last_try.cancel()
        self._streams_by_request[request.id].remove(stream)
        if not self._streams_by_request[request.id]:
            del self._streams_by_request[request.id]
        if tries := self._streams_by_call.get(stream.parsed.call_key):
            tries.remove(stream)
            if not tries:
                del self._streams_by_call[stream.parsed.call_key]
        self.limits.close(stream)
        request.client = None
        self._tracer.note(stream, event, reason)
        totals, resume_token = stream.parsed.account.totals, stream.parsed.resume_token
        if not stream.accepted:
            totals.refused += not resume_token
            return
        if reason in _LEFT_BY_CLIENT:
            self._charge_if_resumed(stream.parsed)
        self._count_cache_hit(stream)
        self.records.write(record := stream.record(event, reason))
        if not (resume_token and event == "completed" and self._inquire(self._count_once(stream, record))):
            self._count_ending(stream, record)
        if stream.cached_tokens is None and not request.resume:
            metrics.transports[stream.plans[0][1].transport] += 1
        if event == "completed" and not request.resume and stream.sse_encoder.position > 1:
            metrics.token_s.observe(
                (time.monotonic() - stream.first_token_s) / (stream.sse_encoder.position - 1)
            )

    def note_ending_sent(self, stream: ResponseStream) -> None:
        if not (request := stream.parsed.request).resume:
            self._metrics.whole_s.observe(time.monotonic() - request.arrived_s)

    async def _count_once(self, stream: ResponseStream, completion: Record) -> None:
        """A client may resume a reply that was written whole, and counted, on an earlier connection."""
        had_ended = stream.parsed.resume_token and stream.parsed.resume_token.end
        if had_ended or completion.id in self._being_counted:
            self._charge_if_resumed(stream.parsed)
            return
        self._being_counted.add(completion.id)
        try:
            if await self._completion_of(stream.parsed, before=completion):
                self._charge_if_resumed(stream.parsed)
            else:
                self._count_ending(stream, completion)
        finally:
            self._being_counted.remove(completion.id)

    def _charge_if_resumed(self, parsed: ParsedRequest) -> None:
        if parsed.resume_token:
            self.charge_for_resume(parsed.account.quota.cpu, parsed.resume_token.position)

    def _count_ending(self, stream: ResponseStream, ending: Record) -> None:
        totals, resume_token = stream.parsed.account.totals, stream.parsed.resume_token
        tokens = ending.completion_tokens - (resume_token.position if resume_token else 0)
        totals.completed += ending.event == "completed"
        totals.output_tokens += tokens
        self._metrics.generation_tokens += tokens if resume_token else 0
        self._metrics.count_ending(ending.event == "completed", ending.reason)

    def progress(self, request_id: str, *, takes_over: bool = False) -> list[Record]:
        return self.records.unwritten(request_id, takes_over=takes_over) + [
            stream.record("progress", "" if stream.parsed.is_resumable else SOLE)
            for stream in self._streams_by_request.get(request_id, ())
            if stream.accepted and not stream.connection.is_unheard
        ]

    def sweep(self, now_s: float) -> None:
        """A stream past its deadline has no tokens coming, so it is soon among the quiet ones."""
        self._check_paths(now_s)
        quiet_since_s = now_s - QUIET_S
        # Reading every SSE encoder is most of a sweep's cost, so only every second sweep does it.
        if now_s >= self._scan_at_s:
            self._scan_at_s, soon_s = now_s + _SCAN_S, quiet_since_s + _SCAN_S
            self._nearly_quiet = [sse_encoder for sse_encoder in self.open if sse_encoder.written_s < soon_s]
        quiet = [
            sse_encoder
            for sse_encoder in self._nearly_quiet
            if sse_encoder.written_s < quiet_since_s and sse_encoder in self.open
        ]
        quiet += [
            sse_encoder
            for sse_encoder in self._fast_heartbeats
            if quiet_since_s <= sse_encoder.written_s < now_s - FAST_QUIET_S
        ]
        for stream in [self.open[sse_encoder] for sse_encoder in quiet]:
            if stream.closed:
                continue
            # A reply that only waits for a slow reader has left the core, so its deadline is enforced here.
            if stream.sse_encoder.deadline_s < now_s:
                stream.fail(errors.DEADLINE if stream.accepted else errors.BUSY)
            elif not (stream.accepted or stream.connection.chunked or stream.parsed.resume_token):
                if now_s - stream.parsed.request.arrived_s > MAX_PROXIED_WAIT_S:
                    stream.fail(errors.KEPT_WAITING)
            elif stream.accepted and stream.parsed.has_events and not stream.connection.congested:
                stream.sse_encoder.written_s = now_s
                stream.send_keep_alive()
            elif stream.connection.is_unheard and stream.connection.check_path():
                stream.on_flow()
            elif _keeps_proxy_waiting(stream, now_s):
                stream.sse_encoder.written_s = now_s
                stream.pad()

    def _check_paths(self, now_s: float) -> None:
        """Stops writing, and so billing, to connections that have died in silence. Each takes a system call."""
        if not self._unchecked and now_s > self._check_at_s:
            self._unchecked, self._check_at_s = list(self.open), now_s + _CHECK_PATHS_S
        for sse_encoder in self._unchecked[-_PATHS_AT_ONCE:]:
            if (stream := self.open.get(sse_encoder)) and stream.accepted and stream.connection.check_path():
                stream.on_flow()
        del self._unchecked[-_PATHS_AT_ONCE:]

    def end_all_for_drain(self) -> None:
        """Ends every stream with an error that asks its client to resume elsewhere."""
        while self.open:
            next(iter(self.open.values())).fail(errors.DRAINING, "cancelled")
        self.records.flush()

    # What the core calls.

    def refused(self, request: Request, why: Refusal) -> None:
        if stream := request.client:
            stream.fail(replace(_REFUSAL_ERRORS[why], move_to=stream.move_to))

    def hint(self, request: Request, move_to: str) -> None:
        """Suggests another scheduler. In a stream the hint is an SSE comment, which other clients skip."""
        stream: ResponseStream = request.client
        if not stream.accepted:
            stream.move_to = move_to
        elif stream.parsed.is_resumable and not stream.connection.congested:
            stream.connection.send(b": move-to %b\n" % move_to.encode())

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

    def accepted(self, request: Request, slot: int) -> None:
        stream: ResponseStream = request.client
        stream.slot, self._slots[slot], self._sse_encoders[slot] = slot, stream, stream.sse_encoder
        if request.resume:
            self._resumed_slots.add(slot)
        if not stream.accepted:  # A resume has had its `200`.
            stream.accept()
        request.tokens = PackedPrompt(bytes(request.tokens))
        if not request.resume:
            metrics = self._metrics
            metrics.queue_s.observe(stream.accepted_s - request.arrived_s)
            metrics.prompt_tokens += stream.prompt_tokens
            stream.parsed.account.totals.prompt_tokens += stream.prompt_tokens

    def placed(self, request: Request, placement: Placement) -> None:
        if stream := request.client:
            stream.place(placement)

    def deliver(self, rows: Rows) -> None:
        now_s = time.monotonic()
        try:
            count, unwritten = write_rows(self._sse_encoders, rows, self._texts, now_s)
        except Exception:  # Which of the rows were written is not known.
            for affected in filter(None, map(self._slots.get, rows[:, SLOT].tolist())):
                affected.fail_for_a_bug()
            return
        if resumed := self._resumed_slots:
            count -= sum([tokens for slot, tokens in rows[:, [SLOT, COUNT]].tolist() if slot in resumed])
        self._metrics.deliveries += len(rows)
        self._metrics.generation_tokens += count
        # Rows cost alike, so charging them all to the tenant of one, taken at random, is right on average.
        if len(rows) and (stream := self._slots.get(rows.item(int(random() * len(rows)), SLOT))):
            stream.parsed.account.quota.cpu.charge_delivery(now_s)
        for index in unwritten:
            slot, _, _, count, end, *tokens = rows[index].tolist()
            if stream := self._slots.get(slot):
                if not stream.first_token_s:
                    self._first_token(stream, now_s)
                started_s = time.monotonic()
                try:
                    stream.take(tokens[:count], end)
                except Exception:  # The other streams must still get their rows.
                    stream.fail_for_a_bug()
                stream.parsed.account.quota.cpu.charge_delivery(started_s)

    def ended(self, request: Request, ending: Ending) -> None:
        if not (stream := request.client):
            return  # Its last row has already finished it.
        self._free_slot(stream)
        if ending is Ending.STOP or ending is Ending.LENGTH:
            stream.take([], STOPPED if ending is Ending.STOP else AT_LENGTH)
        else:
            stream.fail(errors.DEADLINE if ending is Ending.DEADLINE else errors.MISMATCH)

    def started(self, request: Request) -> None:
        if (stream := request.client) and not stream.first_token_s:
            self._first_token(stream, time.monotonic())

    def measured(self, request: Request, cached_tokens: int) -> None:
        if stream := request.client:
            stream.note_cache_hit(cached_tokens)
            if stream.first_token_s:
                self._count_cache_hit(stream)

    def recomputed(self, request: Request) -> None:
        if stream := request.client:
            stream.note_recomputed()

    def pass_through(self, request: Request, deltas: list[Delta], *, from_start: bool) -> None:
        if stream := request.client:
            stream.take_deltas(deltas, from_start=from_start)

    def has_sent_tokens(self, request: Request) -> bool:
        was_answered = request.resume is not None and request.resume.sent is not None
        return request.client is None or request.client.parsed.streamed or was_answered

    def attempt_stopped(self, request: Request) -> None:
        return

    def start_afresh(self, request: Request) -> None:
        request.client.start_afresh()

    def failed(self, request: Request, failure: EngineFailure) -> None:
        if stream := request.client:
            param = "messages" if failure.param == "prompt" and stream.parsed.chat else failure.param
            stream.fail(errors.ApiError(failure.status, failure.code, failure.message, param))

    def _count_cache_hit(self, stream: ResponseStream) -> None:
        """Counters cannot fall, so this waits for the prefill. An unknown hit adds to neither hits nor queries."""
        if (cached_tokens := stream.cached_tokens) is None or stream.is_hit_counted:
            return
        stream.is_hit_counted = True
        metrics, placement = self._metrics, stream.plans[-1][1]
        metrics.cache_queries += stream.prompt_tokens
        metrics.cache_hits += cached_tokens
        if placement.host_tokens is not None:
            metrics.host_queries += stream.prompt_tokens
            metrics.host_hits += min(placement.host_tokens, cached_tokens)
        metrics.transports[placement.transport] += 1

    def _first_token(self, stream: ResponseStream, now_s: float) -> None:
        stream.note_first_token(now_s)
        self._count_cache_hit(stream)
        if not stream.parsed.resume_token:
            ttft_s, totals = now_s - stream.parsed.request.arrived_s, stream.parsed.account.totals
            self._metrics.first_token_s.observe(ttft_s)
            totals.first_tokens += 1
            totals.ttft_s += ttft_s
        elif not (
            stream.parsed.resume_token.position or stream.parsed.request.sampling or stream.is_hit_final
        ):
            # A twin of this resume may have prefilled elsewhere. On real engines each ends the other.
            signed_id, cpu = stream.parsed.signed_id, stream.parsed.account.quota.cpu
            self._ask_for_final_hit(
                stream, lambda: self.find_first_prefill(signed_id, stream.note_hit_of, cpu)
            )

    def _free_slot(self, stream: ResponseStream) -> None:
        if stream.slot is not None and self._slots.get(stream.slot) is stream:
            del self._slots[stream.slot], self._sse_encoders[stream.slot]
            self._resumed_slots.discard(stream.slot)
        stream.slot = None
