"""Decides how each resume goes on. A resume has its `200` and keep-alives at once, and only its tokens wait.

No token is sent before the resume is on record, so a request's final outcome knows of every connection that was
served. Beyond that, there are three kinds:

- Where engines repeat themselves, any attempt will do.
- A *latest* resume is from a recent event, and its client says that it has no later one. It claims that event's
  attempt and asks nobody else. If the pod has failed, it fails over as any stream does, on a new branch.
- Any other is *checked* against all of the request's records, by `rules.decide`. So is a latest one whose pod is
  well but has stopped the attempt. A tenant can arrange that, and a new branch would drop what it was sent before
  from its bill.
"""

import asyncio
import time
from collections import OrderedDict
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from enum import Enum, auto

from lanternfall.api import errors
from lanternfall.api.errors import ApiError
from lanternfall.api.reply.stream import LATE_MARGIN_S, ReplyServices, ResponseStream
from lanternfall.api.resume import rules
from lanternfall.api.resume.ids import Dating, ResumeToken
from lanternfall.protocol.peers import KeepReply
from lanternfall.protocol.reply import UNKNOWN_EXTENT
from lanternfall.protocol.request import Resume
from lanternfall.protocol.tokens import TOKEN_BYTES
from lanternfall.records.facts import LATEST_WITHIN_MS, RESUMABLE_FOR_MS, Fact, Resumes

_CLOCKS_AGREE_S = 0.2  # Two schedulers can compare their clocks only to within half a round trip.
_CLOCK_SLACK_MS = 2000  # An event's time is read on other clocks than the one that settles its request.
_WORLD_TRIP_S = 0.3  # There and back.
_LAST_WAIT_SHARE = 0.2  # Of the time that is left, for a resume that comes too late for any margin.
_FIRST_TOKEN_S = 0.15  # A latest resume with no token by then looks for a kept reply too.
_VIEW_TRIPS, _MIN_VIEW_S = 4, 0.75  # A view that takes longer than these is held up by a fault.
_ASK_AGAIN_S, _AWAIT_ENDS_S = 0.25, 3.0  # An open leg whose client has left ends within moments, if it can.
_UNPACED_RESUMES, _PACE_S, _MAX_COUNTED_REQUESTS = 200, 0.5, 20_000
_UNKNOWN_EXTENT = ApiError(UNKNOWN_EXTENT.status, UNKNOWN_EXTENT.code, UNKNOWN_EXTENT.message)


class Pace:
    """Slows a request that is resumed again and again. No rate limit applies to resumes, and each is recorded."""

    def __init__(self) -> None:
        self._by_request: OrderedDict[str, tuple[int, float]] = OrderedDict()  # A count, and its next turn.

    async def wait_for_turn(self, request_id: str) -> None:
        while (wait_s := self._by_request.get(request_id, (0, 0.0))[1] - time.monotonic()) > 0:
            await asyncio.sleep(max(wait_s, 0.001))
        count = self._by_request.pop(request_id, (0, 0.0))[0] + 1
        self._by_request[request_id] = count, time.monotonic() + _PACE_S if count >= _UNPACED_RESUMES else 0.0
        if len(self._by_request) > _MAX_COUNTED_REQUESTS:
            self._by_request.popitem(last=False)


class _OnStop(Enum):
    """What follows if the pod that was claimed says that it no longer runs the attempt."""

    CHECK = auto()
    MAKE_AGAIN = auto()  # On the same branch, since the reply is held to all that was sent.
    FAIL_OVER = auto()


class Resolver:
    """Sees one resume through to its end. It is dropped with its stream."""

    def __init__(
        self,
        stream: ResponseStream,
        services: ReplyServices,
        pace: Pace,
        submit: Callable[[ResponseStream], None],
        withdraw: Callable[[ResponseStream], bytes],
    ) -> None:
        """`withdraw` takes the stream back from the core, and returns the tokens that the core had for it."""
        assert stream.parsed.resume_token and stream.parsed.request.resume
        self._stream = stream
        self._request = stream.parsed.request
        self._token: ResumeToken = stream.parsed.resume_token
        self._resume: Resume = stream.parsed.request.resume  # Where the client stands, with no conclusions.
        self._services = services
        self._pace = pace
        self._submit = submit
        self._withdraw = withdraw
        self._on_stop = _OnStop.FAIL_OVER
        # What has taken the stream out of the core: an error, or None for an attempt that has stopped.
        self._setbacks: asyncio.Queue[ApiError | None] = asyncio.Queue()
        self._timeout: asyncio.Timeout | None = None

    def begin(self, engines_repeat_themselves: bool) -> None:
        stream, token = self._stream, self._token
        repeats = engines_repeat_themselves or token.stem.attempt is None
        is_late = not token.end and self._request.give_up_s <= time.monotonic() + _CLOCKS_AGREE_S
        is_recent = token.stem.dating is not Dating.COMPLETED and self._now_ms() < self._recent_until_ms
        is_latest = stream.parsed.says_latest and is_recent and not (repeats or is_late)
        stream.hold()
        stream.accept(Resumes.SAME_REPLY if repeats else Resumes.ANY_REPLY, is_latest=is_latest)
        stream.start(self._run(is_late))

    def on_attempt_stopped(self) -> None:
        outcome, attempt = self._stream.outcome, self._token.stem.attempt
        if self._on_stop is _OnStop.MAKE_AGAIN:
            outcome.keeps_branch = True
        elif self._on_stop is _OnStop.CHECK and attempt:
            pod_runs = {attempt.pod_run, outcome.pod_run(self._token.stem.plan.decode_pod)}
            if 0 in pod_runs or len(pod_runs) == 1:  # Otherwise the pod has restarted, which is a fault.
                self._set_back(None)

    def on_failure(self, error: ApiError) -> None:
        """The core has given up. A reply that was completed on another connection may still be had."""
        self._set_back(error)

    async def _run(self, is_late: bool) -> None:
        stream, request = self._stream, self._request
        left_s = request.give_up_s - time.monotonic()
        if is_late or self._token.end:
            # Its client has no time for yet another scheduler, so a narrower margin will do.
            to_deadline_s = request.deadline_s - time.monotonic()
            left_s = max(to_deadline_s - LATE_MARGIN_S, to_deadline_s * _LAST_WAIT_SHARE)
        try:
            async with asyncio.timeout(None if self._token.end else min(left_s, _WORLD_TRIP_S) if is_late else left_s) as self._timeout:
                await self._pace.wait_for_turn(request.id)
                if self._token.end:
                    self._release_ending()
                elif is_late:
                    await self._serve_if_completed()
                else:
                    stream.start(self._make_last_try())
                    await self._serve()
                await asyncio.Event().wait()  # The stream cancels this task when it closes.
        except TimeoutError:
            if stream.is_held or not stream.is_over:
                stream.fail(errors.DEADLINE)
        finally:
            self._timeout = None

    def _release_ending(self) -> None:
        """A resume from the last event is sent no token, so it waits only as any ending does."""
        if attempt := self._token.stem.attempt:
            self._stream.outcome.adopt(attempt.number, attempt.branch, self._token.stem.plan)
        self._stream.release()

    async def _serve(self) -> None:
        stream, outcome = self._stream, self._stream.outcome
        if outcome.leg.resumes is Resumes.SAME_REPLY:
            await self._serve_once_saved(self._resume, self._usable_until_ms)
            error = await self._setbacks.get()
        elif outcome.leg.is_latest:
            error = await self._serve_latest()
        else:
            error = await self._serve_checked()
        await self._finish_if_kept()
        if stream.is_over:
            stream.release()
        else:
            stream.fail(error or errors.MISMATCH)

    async def _serve_latest(self) -> ApiError | None:
        """Returns the error that would end the resume. The stream is then held."""
        stream, resume = self._stream, replace(self._resume, is_sure=True)
        self._on_stop = _OnStop.CHECK
        self._attach(resume)
        if not await stream.outcome.save(min(self._recent_until_ms, self._usable_until_ms)):
            self._take_back()
            stream.outcome.give_up_being_latest()
            return await self._serve_checked()
        stream.release()
        stream.start(self._finish_if_slow())
        if error := await self._setbacks.get():
            return error
        with suppress(TimeoutError):
            async with asyncio.timeout(self._longest_view_s()):
                facts = await self._view()
            return await self._serve_checked(facts)
        self._on_stop = _OnStop.FAIL_OVER  # Only a fault keeps the records from it.
        self._attach(replace(self._resume, is_sure=True))
        stream.release()
        return await self._setbacks.get()

    async def _serve_checked(self, facts: list[Fact] | None = None) -> ApiError | None:
        """Returns the error that would end the resume. The stream is then held."""
        stream, outcome = self._stream, self._stream.outcome
        if facts is None:
            await self._save()
            facts = await self._view()
        patient_until_s = time.monotonic() + _AWAIT_ENDS_S
        while True:
            decision = rules.decide(facts, outcome.so_far(), self._token, says_latest=stream.parsed.says_latest)
            if decision is rules.Refusal.OVERTAKEN:
                return errors.MISMATCH
            if isinstance(decision, rules.Attach):
                await self._follow(decision)
                if (error := await self._setbacks.get()) != _UNKNOWN_EXTENT:
                    return error
            if time.monotonic() > min(patient_until_s, self._request.give_up_s - 2 * _ASK_AGAIN_S):
                return _UNKNOWN_EXTENT
            await asyncio.sleep(_ASK_AGAIN_S)
            facts = await self._view()

    async def _follow(self, attach: rules.Attach) -> None:
        stream, outcome = self._stream, self._stream.outcome
        furthest = max(attach.sent, default=None)
        resume = replace(
            self._resume,
            decode_pod=attach.outline.decode_pod,
            sent=furthest if furthest and furthest[0] > self._resume.position else None,
            each_sent=attach.sent,
            is_sure=attach.is_sure,
            has_ended=attach.has_ended,
            is_checked=True,
        )
        if not stream.is_over:
            outcome.adopt(attach.attempt, attach.branch, attach.outline)
            outcome.keeps_branch = attach.is_sure
            self._on_stop = _OnStop.MAKE_AGAIN
            self._request.resume = resume
        if attach.completion:  # Its pod may have forgotten it, and could not make it again.
            outcome.note_completed_elsewhere()
            await self._finish_from(attach.completion)
        await self._serve_once_saved(resume, self._usable_until_ms)

    async def _serve_once_saved(self, resume: Resume, not_after_ms: int) -> None:
        self._attach(resume)
        await self._save()
        self._stream.release()

    async def _serve_if_completed(self) -> None:
        """Serves a resume so late that an earlier connection may have been told that the request timed out.

        Nothing may be added to a reply that has ended, even if its pod went on to finish it. But one that is on
        record as completed is owed its end until the deadline.
        """
        stream, request = self._stream, self._request
        if time.monotonic() > request.deadline_s:
            raise TimeoutError
        stream.hold_until_saved()
        completion = await self._finish_if_kept(extends=True)
        if not (stream.is_over or (completion and request.give_up_s > time.monotonic())):
            raise TimeoutError
        if completion and not stream.is_over:
            sent = completion.position, completion.digest
            self._attach(replace(self._resume, sent=sent, is_sure=True, has_ended=True))
        stream.release()
