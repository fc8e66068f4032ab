"""One reply on one connection, from its submission to its last byte.

Data moves one way: the `Source` turns what the core delivers into `ReplyEvent`s, the dialect's `Encoder` spells
them, and the `EventWriter` signs and sends them. The `Outcome` beside them keeps the usage and the records. This
module decides when each may act, by the table in `stages`.
"""

import asyncio
import logging
import time
from array import array
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from dataclasses import replace
from functools import partial
from math import inf
from typing import Protocol

from lanternfall.api.dialects.base import Frame
from lanternfall.api.errors import BUG, DEADLINE, HUNG_UP, MISMATCH, UNREAD, UNRECORDED, ApiError
from lanternfall.api.http.connection import HttpConnection
from lanternfall.api.http.response import Responder
from lanternfall.api.intake import ParsedRequest
from lanternfall.api.reply.outcome import Outcome
from lanternfall.api.reply.services import ReplyServices
from lanternfall.api.reply.source import source_for
from lanternfall.api.reply.stages import TRANSITIONS, TRAVEL_S, Cause, Stage, last_moment_s
from lanternfall.api.reply.stall import MAX_QUIET_S, StallWatch
from lanternfall.api.reply.transcript import Diverged
from lanternfall.api.reply.writer import EventWriter
from lanternfall.api.resume.ids import Dating, Outline
from lanternfall.protocol.interfaces import ANY_OTHER
from lanternfall.protocol.peers import KeepReply
from lanternfall.protocol.placement import Placement
from lanternfall.protocol.reply import Finish, ReplyEvent, Text, WholeReply
from lanternfall.protocol.request import Request
from lanternfall.protocol.tokens import GOES_ON, TOKEN_BYTES
from lanternfall.records.facts import Ending, Resumes
from lanternfall.records.writer import Wait

log = logging.getLogger(__name__)

_RETRANSMITTED_BY_S, _ACKNOWLEDGED_POLL_S = 0.5, 0.01
OPEN_WAIT_S = 5.0  # For the open to be saved. The request is then refused.
_SAVED_BY_S = 0.5  # A deadline that passes sooner than this after the open was too short for any record.
_NOT_SAVED = replace(UNRECORDED, move_to=ANY_OTHER)
_ERROR_WAIT_S = 1.0  # For a failure to be saved. Its client is then told anyway.
_SUGGEST_MOVING_S = 1.5  # If this scheduler can save nothing for so long, another may do better.
_TIMER_WITHIN_S = 1.0  # Nearly every wait for the record is over long before its limit, and needs no timer.
_FROZEN = "scheduler_frozen"
_NO_TEXT = Text(array("I"), "")
_WHOLE_DONE = b"data: [DONE]\n\n"  # `X-Resumable-Whole` is framed alike for every dialect.


class StreamOwner(Protocol):
    """What a stream needs of the `OutputProcessor` that holds it."""

    health_headers: bytes
    patience_header: bytes

    def was_just_frozen(self) -> bool: ...
    def reply_so_far(self, stream: "ResponseStream") -> bytes: ...
    def withdraw(self, stream: "ResponseStream") -> None: ...
    def note_accepted(self, stream: "ResponseStream") -> None: ...
    def note_closed(self, stream: "ResponseStream") -> None: ...
    def note_ended(self, stream: "ResponseStream") -> None: ...


class ResponseStream:
    """Drives one reply through its stages.

    Most tokens never pass through here: while `sse_encoder.transport` is set, `OutputProcessor.deliver` writes them
    natively. Everything else (the first token, an ending, stop strings, part of a character, a reply that is not
    streamed, a slow reader) goes by way of the source.
    """

    _is_unconfirmed = False
    _granted: Resumes | None = None  # Meanwhile.

    def __init__(
        self,
        owner: StreamOwner,
        services: ReplyServices,
        connection: HttpConnection,
        parsed: ParsedRequest,
        writer: EventWriter | None = None,
    ) -> None:
        self.stage = Stage.WAITING
        self.accepted = False  # Whether it has ever been `OPEN`.
        self.closed = False  # It has left the core and its tenant's limits. Its ending may still be held.
        self.accepted_s = 0.0
        self.parsed = parsed
        self.connection = connection
        self.cpu = parsed.account.quota.cpu
        self.metrics = services.metrics.of_model[parsed.request.model]
        self.slot: int | None = None
        self.is_hit_counted = parsed.resume_token is not None  # In the metrics of any scheduler.
        self.move_to = ""  # A hint that waits for its status line.
        self.source = source_for(parsed)
        self.writer = writer or EventWriter(connection, parsed, services.id_signer)
        self.sse_encoder = self.writer.sse_encoder
        self.stall_watch = StallWatch(parsed)
        self.outcome = Outcome(services.node, services.records, parsed, self.sse_encoder)
        self._encoder = parsed.dialect.encoder(parsed.reply_options, self.source.said)
        # Every other event had a token at least, so a resume's numbers are above all that its client has.
        self.sse_encoder.number = self.sse_encoder.position + self._encoder.tokenless_events
        self._owner = owner
        self._kept = services.kept
        self._holds = 0  # Nothing of the reply is written while there are any.
        self._awaits_usage = False  # Nor is its ending, while this is set.
        self._vet: Callable[[], Awaitable[None]] | None = None
        self._vets_next = False
        self._tasks: tuple[asyncio.Task[None], ...] = ()
        self._reply = b""  # All of it, from its last token until it is on record, if it can be resumed.
        self._early_failure: ApiError | None = None  # It came while the open was being saved.
        self._open_record: Wait | None = None  # Of a reply with no events.
        # A stage may wait for one fact, until some time. Neither outlasts the stage.
        self._wait: Wait | None = None
        self._wait_until_s = inf
        self._timer: asyncio.TimerHandle | None = None
        self._send_ending: Callable[[], None] | None = None  # While that is held.
        self._suggest_moving_s = inf

    @property
    def awaits_others(self) -> bool:
        """Whether it has its whole reply, and waits for other prompts of its call. No time limit then applies."""
        return False

    @property
    def responder(self) -> Responder:
        return self

    @property
    def deadline_header(self) -> bytes:
        signed_id = self.parsed.signed_id
        return b"X-Deadline-Ms: %d\r\n" % (signed_id.deadline_ms - signed_id.arrived_ms)

    @property
    def is_held(self) -> bool:
        return self._holds > 0

    @property
    def is_over(self) -> bool:
        """Whether it wants no more tokens."""
        return bool(self.closed or self.source.end or self._early_failure)

    def _move(self, cause: Cause) -> None:
        """Makes every change of stage."""
        stage = self.stage = TRANSITIONS[self.stage, cause]
        if self._wait:
            self._stop_waiting()
        if stage > Stage.OPEN and not self.closed:
            self.closed = True
            self.sse_encoder.transport = None
            for task in self._tasks:
                task.cancel()
            self._tasks = ()  # A cancelled task refers back to this stream, and the collector seldom runs.
            self._vet = None
            self.source.close()
            self._owner.note_closed(self)
        if stage is Stage.ENDED:
            self._send_ending = None
            self._owner.note_ended(self)

    # What the core and the resolver tell it.

    def grant(self, resumes: Resumes) -> None:
        """Accepts a new request, once its open is saved."""
        if self._is_unconfirmed:
            self._granted = resumes
        else:
            self._together(Stage.SAVING_OPEN, partial(self._save_open, resumes))

    def accept_after(self, confirm: Callable[[], Awaitable[ApiError | None]]) -> None:
        """Its grant will wait for that job, which may return a refusal."""

        async def wait() -> None:
            if refusal := await confirm():
                self.refuse(refusal)
                return
            self._is_unconfirmed = False
            if self._granted is not None:
                self.grant(self._granted)

        self._is_unconfirmed = True
        self.start(wait())

    def accept_resume(self, resumes: Resumes, *, is_latest: bool) -> None:
        self.outcome.open(resumes, is_latest=is_latest)
        self._open(Cause.RESUMED)

    def _together(self, stage: Stage, enter: Callable[[], None]) -> None:
        """Enters that stage once every prompt of the call is ready to."""
        enter()

    def _save_open(self, resumes: Resumes) -> None:
        self._move(Cause.GRANTED)
        self.move_to = ""
        self.outcome.open(resumes)
        if not self.parsed.has_events:  # Its `200` comes with the reply, and so waits for the completion.
            self._open_record = self.outcome.save_open(lambda: None)
            self._together(Stage.OPEN, self._accept)
            return
        self._wait = self.outcome.save_open(partial(self._together, Stage.OPEN, self._accept))
        self._limit_wait(OPEN_WAIT_S)

    def _accept(self) -> None:
        try:
            self._open(Cause.SAVED)
        except Exception:
            self.fail_for_a_bug()
        if self._early_failure and not self.closed:
            self.fail(self._early_failure)
        elif self.move_to and not self.closed:
            self.suggest_moving(self.move_to)

    def _open(self, cause: Cause) -> None:
        parsed, sent = self.parsed, self.sse_encoder
        self._move(cause)
        self.accepted, self.accepted_s = True, time.monotonic()
        self.connection.owed_until_s = parsed.request.deadline_s
        self._owner.note_accepted(self)
        if parsed.has_events:
            is_first = not parsed.resume_token or parsed.resume_token.is_unopened
            frame = self._encoder.opening(self.outcome.usage(sent.position), is_first=is_first)
            opening = self._empty_event(frame) if frame or parsed.is_resumable else b""
            headers = self._reply_headers() + self._owner.health_headers
            headers += self._owner.patience_header if parsed.is_resumable else b""
            self.writer.begin(headers, opening, self._encoder, is_first=is_first)
        else:
            sent.quiet_s, sent.check_s = inf, 0.0
        if self.outcome.first_token_s or self.source.end:  # It came while the open was being saved.
            self.on_flow()

    def place(self, placement: Placement, attempt_number: int | None) -> None:
        self.outcome.place(placement, attempt_number)
        if self.stage is Stage.WAITING:
            return
        self.renew_id()
        if self.outcome.leg.resumes is Resumes.ANY_REPLY:
            self._save_move()
        elif not self.is_held:
            self.outcome.record()

    def adopt(self, attempt: int, branch: int, outline: Outline) -> None:
        """Goes on with another connection's attempt."""
        before = self.outcome.leg.attempt
        self.outcome.adopt(attempt, branch, outline)
        self.renew_id()
        if self.outcome.leg.attempt != before:
            self._save_move()

    def take(self, tokens: list[int], end: int) -> None:
        source, now_s = self.source, time.monotonic()
        if self.closed or source.end or self._early_failure:
            return
        if end and now_s > self.parsed.request.deadline_s:
            # This process was frozen. Its client may have been told elsewhere that the request failed.
            self.fail(DEADLINE)
            return
        source.take(tokens, end)
        if self._vet and (self._vets_next or source.end):
            self._vets_next = False
            self.hold()
            self.start(self._release_after(self._vet))
        self.stall_watch.token_s = now_s
        if not self.parsed.streamed:
            self.outcome.note_made(len(tokens), now_s, is_last=bool(source.end))
        self.outcome.keeps_branch &= not tokens
        if source.end and (self.parsed.is_resumable or self.parsed.repeats_reply):
            reply = self._owner.reply_so_far(self)
            self._reply = reply if self.parsed.is_resumable else b""
            if reply and self.parsed.repeats_reply:
                source.recall(reply)
        if source.has_matched_stop:
            self._withdraw_for_good()
        self.on_flow()

    def renew_id(self) -> None:
        """Sends a changed id. A reply that is not streamed has no tokens to carry it, so an empty event does."""
        if not (self.parsed.is_resumable and self.accepted) or self.closed:
            return
        if self._sign() and not (self.parsed.streamed or self.connection.congested):
            self.connection.send(self._empty_event())

    def can_finish_from(self, reply: KeepReply) -> bool:
        resume = self.parsed.request.resume
        return self.writer.has_sent_start_of(reply.tokens) and (not resume or resume.is_met_by(reply.tokens))

    def finish_from(self, reply: KeepReply) -> None:
        """Sends the rest of a reply that another connection completed, whatever a pod may be doing for this one."""
        if self.is_over or not self.can_finish_from(reply):
            return
        if self.source.load_deltas(reply.deltas, reply.tokens):
            self._withdraw_for_good()
            self.source.start_afresh()
            self.source.recall(reply.tokens)
            self.parsed.request.inherited_tokens = len(reply.tokens) // TOKEN_BYTES
            self.adopt(reply.attempt, reply.branch, Outline(*reply.plan))
            self.outcome.dating = Dating.COMPLETED
            self.take(array("I", reply.tokens)[self.sse_encoder.position :].tolist(), reply.end)

    def hold(self) -> None:
        self._holds += 1
        self.sse_encoder.transport = None

    def release(self) -> None:
        self._holds -= 1
        self.on_flow()

    def vet_with(self, vet: Callable[[], Awaitable[None]]) -> None:
        """Its next tokens will wait for that job, and so will its last."""
        self._vet, self._vets_next = vet, True
        self.sse_encoder.transport = None

    async def _release_after(self, job: Callable[[], Awaitable[None]]) -> None:
        await job()
        self.release()

    def end_after(self, learn_usage: Callable[[], Awaitable[None]]) -> None:
        async def wait() -> None:
            await learn_usage()
            self._awaits_usage = False
            self.on_flow()

        self._awaits_usage = True
        self.start(wait())

    def _save_move(self) -> None:
        """The old attempt may be running on with other tokens, and only this record keeps a resume from those."""

        async def save() -> None:
            is_saved = False
            with suppress(TimeoutError):
                async with asyncio.timeout(
                    max(self.parsed.request.give_up_s - time.monotonic(), TRAVEL_S / 2)
                ):
                    is_saved = await self.outcome.save(self.parsed.signed_id.deadline_ms)
            if is_saved:
                self.release()
            else:
                self.fail(DEADLINE)

        self.hold()
        self.start(save())

    def start(self, job: Coroutine[None, None, None]) -> None:
        """Runs a task for as long as the stream is open."""
        task = asyncio.create_task(job)
        task.add_done_callback(self._on_task_done)
        self._tasks = (*[each for each in self._tasks if not each.done()], task)

    def _on_task_done(self, task: asyncio.Task[None]) -> None:
        if not task.cancelled():
            try:
                task.result()
            except Exception:
                self.fail_for_a_bug()

    def suggest_moving(self, move_to: str) -> None:
        """Suggests another scheduler. In a stream the hint is an SSE comment, which other clients skip."""
        if not self.accepted:
            self.move_to = move_to
        elif self.parsed.is_resumable and not (self.stage is Stage.ENDED or self.connection.congested):
            self.connection.send(b": move-to %b\n" % move_to.encode())

    @property
    def suggests_moving_in_s(self) -> float:
        """How long a save may take. It doubles with each resume, since no scheduler may be able to save."""
        left_s = self.parsed.request.give_up_s - time.monotonic()
        return max(
            min(_SUGGEST_MOVING_S * 2.0 ** min(self.outcome.leg.rank, 10), left_s / 4), _SUGGEST_MOVING_S
        )

    @property
    def may_be_padded(self) -> bool:
        return self._open_record is not None and self._open_record.is_saved

    def _has_been_unsaved_for(self, seconds: float) -> bool:
        """Whether a reply with no events, which runs ahead of its open, has waited that long for it."""
        is_unsaved = self._open_record is not None and not self._open_record.is_saved
        return is_unsaved and time.monotonic() > self.accepted_s + seconds

    def fail_if_unsaved(self) -> bool:
        if is_overdue := self._has_been_unsaved_for(OPEN_WAIT_S):
            self.fail(replace(_NOT_SAVED))
        return is_overdue

    def pad(self) -> None:
        self.connection.pad(self.parsed.request.id, self._reply_headers())

    # Its endings, other than a completion.

    def refuse(self, error: ApiError) -> None:
        """Ends a request that has not been accepted."""
        self._abandon("failed", error.code)
        self._send_error(error)

    def fail(self, error: ApiError, ending: Ending = "failed") -> None:
        if error.code == DEADLINE.code and self._has_been_unsaved_for(_SAVED_BY_S):
            error = replace(_NOT_SAVED)
        # A resume must know that the reply has ended. None is served once it has timed out, so that need not wait.
        is_resumable = self.stage is Stage.OPEN and self.parsed.is_resumable and self.outcome.is_recorded
        if self.stage is Stage.SAVING_OPEN and ending == "failed":
            self._early_failure = (
                self._early_failure or error
            )  # The answer must not depend on a disk's speed.
            self._owner.withdraw(self)
        elif is_resumable and ending == "failed" and error.code != DEADLINE.code:
            self._owner.withdraw(self)
            self.outcome.end(ending, error.code, is_after_fault=True)
            wait = self.outcome.save_end(self._on_end_saved)
            self._hold_ending(wait, partial(self._send_error, error), _ERROR_WAIT_S)
        else:
            self._abandon(ending, error.code)
            self._send_error(error)

    def _send_error(self, error: ApiError) -> None:
        if not self.accepted:
            self.connection.refuse(error)
        elif not self.parsed.has_events:
            self.connection.refuse(error, self.parsed.request.id)
        else:
            self.writer.end_with_error(error)

    def fail_for_a_bug(self) -> None:
        """Ends the reply after an exception. The core never delivers a token twice, so there would be a hole."""
        log.exception("a reply could not be written", extra={"request": self.parsed.request.id})
        if not self.closed:
            self.fail(BUG)
        elif self.connection.responder is self.responder:
            self.connection.transport.abort()

    def break_off(self, reason: str) -> None:
        """Ends the connection, and not the request."""
        self._abandon("cancelled", reason)
        self.connection.responder = None
        self.connection.transport.abort()

    def on_disconnect(self) -> None:
        if self.stage is not Stage.ENDED:
            self._abandon("cancelled", HUNG_UP.code)

    def _abandon(self, ending: Ending, reason: str) -> None:
        if not self.closed:
            request = self.parsed.request
            # A client that gives up on a frozen scheduler, with no token, owes nothing.
            if reason == HUNG_UP.code and self.accepted and not self.sse_encoder.position:
                if request.arrived_s < request.give_up_s < time.monotonic():
                    ending, reason = "failed", DEADLINE.code
                elif self._owner.was_just_frozen():
                    reason = _FROZEN
            request.may_resume &= self.accepted
            self._owner.withdraw(self)
            self.outcome.end(ending, reason, is_after_fault=ending == "failed" and reason != DEADLINE.code)
            self.outcome.record_end(is_refused=not self.accepted)
        elif self.outcome.ending == "completed":
            self.writer.forget_unwritten()
            self.outcome.withdraw(ending, reason)
        self._move(Cause.DROPPED)

    def _withdraw_for_good(self) -> None:
        self.parsed.request.may_resume = False
        self._owner.withdraw(self)

    # Writing.

    def check_path(self) -> bool:
        """Returns whether the path to the client has died or come back. All prompts of its call then hear of it."""
        if has_changed := self.connection.check_path():
            self.responder.on_flow()
        return has_changed

    def on_flow(self) -> None:
        if self.stage is not Stage.OPEN or self._holds or (self._awaits_usage and self.source.end):
            return
        has_ended, connection = self.source.end, self.connection
        if has_ended and self.parsed.may_be_hedged and self._may_have_lost_status_line():
            asyncio.get_running_loop().call_later(_ACKNOWLEDGED_POLL_S, self.on_flow)
            return
        try:
            if has_ended and self.check_path():  # A reply is not completed into a connection that has died.
                return
            if connection.transport.is_closing() or (has_ended and connection.has_hung_up()):
                # Its client may have been told elsewhere that the request failed, and a completion is final.
                self.fail(HUNG_UP, "cancelled")
            elif self.parsed.streamed:
                self._write_events()
            elif has_ended and not connection.is_unheard:
                self._write_whole()
        except Diverged:
            self.fail(MISMATCH)
        except ApiError as error:  # The dialect has no way to spell what the engine said.
            self.fail(error)
        except Exception:
            self.fail_for_a_bug()

    def _may_have_lost_status_line(self) -> bool:
        """A short reply would complete here and at its hedge. Later on, `check_path` shows such a loss."""
        is_young = time.monotonic() < self.accepted_s + _RETRANSMITTED_BY_S
        return is_young and not self.connection.is_all_acknowledged

    def _write_events(self) -> None:
        source, connection, sent = self.source, self.connection, self.sse_encoder
        # A write that fills the buffer calls `on_flow` again, which may end the stream.
        while not (connection.congested or self.closed) and (event := source.next_event(sent.position)):
            connection.send(self._event(event, GOES_ON))
        if self.closed:
            return
        has_streamed = sent.position > self.outcome.leg.start_position
        if connection.congested:
            sent.transport = None
            if not source.may_wait(connection.reserve_unread):
                self.fail(UNREAD, "cancelled")
        elif source.end:
            self._finish_events()
        elif has_streamed and source.may_be_bypassed and not self._vets_next:
            self._sign()
            self.writer.allow_native(self._encoder.text_pattern)
        else:
            sent.transport = None
        if has_streamed and not (self.outcome.has_recorded_tokens or self.closed or self._holds):
            self.outcome.record_progress()

    def _finish_events(self) -> None:
        if not (ending := self.source.ending(self.sse_encoder.position)):
            return
        event, finish = ending
        if is_held_back := finish.is_told and not self.parsed.dialect.has_blocks:
            self.writer.hold_back()
        last = self._event(event, self.source.end) if event else b""
        usage = self.outcome.usage(self.sse_encoder.position, self.source.reasoning_tokens)
        rest = self._encoder.ending(finish, usage)
        if is_held_back:
            last, rest = b"", last + rest
        self._complete(finish.reason, partial(self.writer.end, rest), last, may_linger=not finish.is_told)

    def _write_whole(self) -> None:
        reply, connection = self.source.whole(), self.connection
        if self.parsed.reply_options.only_prefills:
            reply = WholeReply(_NO_TEXT.tokens, _NO_TEXT, Finish("length"))
        body = self._encoder.whole(reply, self.outcome.usage(len(reply.tokens), self.source.reasoning_tokens))
        if not connection.reserve_unread(len(body)):  # Before it is on record as completed.
            self.fail(UNREAD, "cancelled")
            return
        self.writer.count_whole(reply.tokens)
        if self.parsed.is_resumable:
            send = partial(connection.end_events, b"status: 200\ndata: %b\n\n%b" % (body, _WHOLE_DONE))
        else:
            headers = self._reply_headers() + self._owner.health_headers
            send = partial(connection.respond, 200, body, self.parsed.request.id, headers)
        self._complete(reply.finish.reason, send)

    def _complete(
        self,
        reason: str,
        send_ending: Callable[[], None],
        last_tokens: bytes = b"",
        *,
        may_linger: bool = False,
    ) -> None:
        """No client sees an ending that is not safely on record. Its tokens need not wait for that."""
        keeper, written = self._keep_reply(), self.writer.written
        wait = self.outcome.complete(reason, keeper, written, self._on_end_saved, may_linger=may_linger)
        self._hold_ending(wait, send_ending, MAX_QUIET_S if self.parsed.request.has_default_deadline else inf)
        if last_tokens:
            self.connection.send(last_tokens)

    @property
    def _last_due(self) -> Request:
        """The request of its call whose deadline is last."""
        return self.parsed.request

    def _keep_reply(self) -> str:
        """Keeps a resumable reply, and returns the other scheduler that is sent a copy, if any."""
        reply, leg = self._reply, self.outcome.leg
        if (
            not (reply and self.writer.has_sent_start_of(reply))
            or (deltas := self.source.packed_deltas()) is None
        ):
            return ""
        tokens = reply[: self.sse_encoder.position * TOKEN_BYTES]
        plan, end = self.outcome.outline, self.source.end_to_keep
        residency = self.parsed.request.residency
        kept = KeepReply(
            leg.request.id, tokens, end, plan, leg.attempt or 0, leg.branch or 0, deltas, residency
        )
        return self._kept.keep(kept, self.parsed.request.give_up_s)

    # While it waits for the record.

    def _limit_wait(self, longest_s: float) -> None:
        now_s = time.monotonic()
        self._wait_until_s = min(now_s + longest_s, last_moment_s(self._last_due))
        self.time_wait(now_s)

    def time_wait(self, now_s: float) -> None:
        """Sets a timer once the wait's limit is near. Sweeps call this until then."""
        if self._wait_until_s < now_s + _TIMER_WITHIN_S and self._wait and not self._timer:
            left_s = max(self._wait_until_s - time.monotonic(), 0.001)
            self._timer = asyncio.get_running_loop().call_later(left_s, self._on_wait_too_long)

    def _on_wait_too_long(self) -> None:
        if self.closed:
            self.stop_holding(DEADLINE)
        else:
            self.refuse(replace(_NOT_SAVED))

    def _stop_waiting(self) -> None:
        if self._wait:
            self._wait.cancel()
        if self._timer:
            self._timer.cancel()
        self._wait = self._timer = None

    def _hold_ending(self, wait: Wait, send_ending: Callable[[], None], longest_s: float) -> None:
        self._move(Cause.FINISHED)
        self._wait, self._send_ending = wait, send_ending
        self._suggest_moving_s = time.monotonic() + self.suggests_moving_in_s
        self.sse_encoder.check_s = self.sse_encoder.written_s + self.parsed.request.heartbeat_s / 2
        self._limit_wait(longest_s)

    def check_held_ending(self, now_s: float) -> None:
        """Silence would send its client elsewhere."""
        if not self._wait or (not self._wait.is_saved and self.fail_if_unsaved()):
            return
        self.sse_encoder.check_s = now_s + self.parsed.request.heartbeat_s / 2
        self.time_wait(now_s)
        if now_s > self._suggest_moving_s and not self._wait.is_saved:
            self._suggest_moving_s = now_s + self.suggests_moving_in_s
            self.suggest_moving(ANY_OTHER)
        if self.parsed.has_events and not self.connection.congested:
            self.writer.send_keep_alive(now_s)

    def stop_holding(self, error: ApiError, ending: Ending = "failed") -> None:
        """Time is up. A saved completion does without its far copy, and an unsaved one becomes that error."""
        if not self._wait:
            return
        if self._wait.is_saved or self.outcome.ending != "completed":
            self._on_end_saved()
        else:
            self.fail(error, ending)

    def _on_end_saved(self) -> None:
        self._stop_waiting()
        if self.outcome.ending == "completed" and self.connection.has_hung_up():
            self.fail(HUNG_UP, "cancelled")
        elif self.parsed.streamed:
            self._write_ending()
        else:
            self._together(Stage.ENDED, self._write_ending)

    def _write_ending(self) -> None:
        send_ending = self._send_ending
        assert send_ending
        self._move(Cause.SAVED)
        self.outcome.send_ending(send_ending)

    # Its events.

    def _event(self, event: ReplyEvent, end: int) -> bytes:
        frame = self._encoder.event(event, self.outcome.usage(self.sse_encoder.position + len(event.tokens)))
        if event.tokens and self.outcome.dating is Dating.WAITING:
            self.outcome.dating = Dating.STREAMING
        self._sign()
        return self.writer.event(frame, event.tokens, end)

    def _empty_event(self, frame: Frame | None = None) -> bytes:
        frame = frame or self._encoder.event(_NO_TEXT, self.outcome.usage(self.sse_encoder.position))
        self._sign()
        # Only a resume from the last event can say that the reply has ended: other tokens may be waiting.
        token = self.parsed.resume_token
        return self.writer.event(frame, _NO_TEXT.tokens, token.end if token else GOES_ON)

    def _sign(self) -> bool:
        """Brings the next event's id up to date, and returns whether that changed it."""
        return self.parsed.is_resumable and self.writer.sign(
            self.outcome.stem(), self.source.mark, self._encoder.mark
        )

    def _reply_headers(self) -> bytes:
        deadline = self.deadline_header
        if not self.outcome.plans:
            return deadline
        plan = self.outcome.plans[-1][1]
        fields = plan.transport.encode(), b"true" if plan.is_disaggregated else b"false"
        return deadline + b"X-Lanternfall-Transport: %b\r\nX-Lanternfall-Disaggregated: %b\r\n" % fields
