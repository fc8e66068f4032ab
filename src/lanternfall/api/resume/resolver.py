"""Decides how each resume goes on. A resume has its `200` and keep-alives at once, and only its tokens wait.

No token is sent before the resume is on record, so a request's final outcome knows of every connection that was
served. Beyond that, there are three kinds:

- Where engines repeat themselves, any attempt will do.
- A *latest* resume is from a recent event, and its client says that it has no later one. It claims that event's
  attempt and waits for nobody else. If the pod has failed, it fails over as any stream does, on a new branch.
- Any other is *checked* against all of the request's records, by `rules.decide`. So is a latest one whose pod is
  well but has stopped the attempt. A tenant can arrange that, and a new branch would drop what it was sent before
  from its bill.

Two resumes that each begin an attempt would make two replies. So the earlier gives way once it finds the later in
the records or at a scheduler, where it looks before its first new token and again before its ending.
"""

import asyncio
import time
from collections import OrderedDict
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from dataclasses import replace
from enum import Enum, auto
from functools import partial
from typing import TypeVar

from lanternfall.api import errors
from lanternfall.api.errors import ApiError
from lanternfall.api.reply.services import ReplyServices
from lanternfall.api.reply.stages import LATE_MARGIN_S, last_moment_s
from lanternfall.api.reply.stream import ResponseStream
from lanternfall.api.resume import rules
from lanternfall.api.resume.ids import Dating, ResumeToken, pod_run_of
from lanternfall.api.running import RunningLegs
from lanternfall.protocol.interfaces import ANY_OTHER
from lanternfall.protocol.peers import KeepReply
from lanternfall.protocol.reply import TAKEN_OVER, UNKNOWN_EXTENT
from lanternfall.protocol.request import Resume
from lanternfall.protocol.tokens import TOKEN_BYTES
from lanternfall.records.facts import LATEST_WITHIN_MS, Fact, Resumes
from lanternfall.records.views import IsEnough, View

T = TypeVar("T")

_CLOCKS_AGREE_S = 0.2  # Two schedulers can compare their clocks only to within half a round trip.
_CLOCK_SLACK_MS = 2000  # An event's time is read on other clocks than the one that settles its request.
_WORLD_TRIP_S = 0.3  # There and back.
_LAST_WAIT_SHARE = 0.2  # Of the time that is left, for a resume that comes too late for any margin.
UNSETTLED_FOR_S = 30.0  # After its deadline. A later resume would only make a settler read its page again.
_FIRST_TOKEN_S = 0.15  # A latest resume with no token by then looks for a kept reply too.
_OUTPOST_ASKS, _ASK_OUTPOSTS_AGAIN_S = 7, 0.04
_VIEW_TRIPS, _MIN_VIEW_S = 4, 0.75  # A view that takes longer than these is held up by a fault.
_ASK_AGAIN_S, _AWAIT_ENDS_S = 0.25, 3.0  # An open leg whose client has left ends within moments, if it can.
_UNPACED_RESUMES, _PACE_S, _MAX_COUNTED_REQUESTS = 200, 0.5, 20_000
_FREE_FACTS, _FACT_CPU_S = 16, 20e-6
_UNKNOWN_EXTENT = ApiError(UNKNOWN_EXTENT.status, UNKNOWN_EXTENT.code, UNKNOWN_EXTENT.message)


def reading_cpu_s(facts: list[Fact]) -> float:
    """Returns what a tenant is charged for a view. It can make a history long, whereas a fault adds few facts."""
    return max(len(facts) - _FREE_FACTS, 0) * _FACT_CPU_S


async def _first_of(*jobs: Coroutine[None, None, T]) -> T:
    tasks = [asyncio.create_task(job) for job in jobs]
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        return next(task for task in tasks if task in done).result()
    finally:
        for task in tasks:
            task.cancel()


class Pace:
    """Slows a request that is resumed again and again. No rate limit applies to resumes, and each is recorded."""

    def __init__(self) -> None:
        self._by_request: OrderedDict[str, tuple[int, float]] = OrderedDict()  # A count, and its next turn.

    def until_turn_s(self, request_id: str) -> float:
        return self._by_request.get(request_id, (0, 0.0))[1] - time.monotonic()

    async def wait_for_turn(self, request_id: str) -> None:
        while (wait_s := self.until_turn_s(request_id)) > 0:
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
        running: RunningLegs,
        submit: Callable[[ResponseStream], None],
        withdraw: Callable[[ResponseStream], bytes],
    ) -> None:
        """`withdraw` takes the stream back from the core, and returns the tokens that the core had for it."""
        assert stream.parsed.resume_token and stream.parsed.request.resume
        self._stream = stream
        self._request = stream.parsed.request
        self._token: ResumeToken = stream.parsed.resume_token
        self._needs_tokens = not self._token.end or stream.parsed.repeats_reply
        attempt = self._token.stem.attempt
        # Where the client stands, with no conclusions.
        self._resume = replace(
            stream.parsed.request.resume, attempt_number=attempt.number if attempt else None
        )
        self._services = services
        self._pace = pace
        self._running = running
        self._submit = submit
        self._withdraw = withdraw
        self._on_stop = _OnStop.FAIL_OVER
        self._attached: Resume | None = None  # What the core was given, for as long as it has the stream.
        # What has taken the stream out of the core: an error, or None for an attempt that has stopped.
        self._setbacks: asyncio.Queue[ApiError | None] = asyncio.Queue()
        self._timeout: asyncio.Timeout | None = None
        self._facts_for_hit: list[Fact] | None = None

    def begin(self, engines_repeat_themselves: bool) -> None:
        stream, token = self._stream, self._token
        repeats = engines_repeat_themselves or token.stem.attempt is None
        is_late = self._needs_tokens and self._request.give_up_s <= time.monotonic() + _CLOCKS_AGREE_S
        is_latest = self._may_be_latest() and not (repeats or is_late)
        stream.outcome.must_record_failure = (
            self._needs_tokens
            and time.monotonic() < self._request.deadline_s + UNSETTLED_FOR_S
            and self._pace.until_turn_s(self._request.id) <= 0
        )
        stream.hold()
        stream.accept_resume(Resumes.SAME_REPLY if repeats else Resumes.ANY_REPLY, is_latest=is_latest)
        stream.start(self._run(is_late))

    def on_attempt_stopped(self, incarnation: int) -> None:
        outcome, attempt = self._stream.outcome, self._token.stem.attempt
        if self._on_stop is _OnStop.MAKE_AGAIN:
            outcome.keeps_branch = True
        elif self._on_stop is _OnStop.CHECK and attempt:
            now_run = pod_run_of(incarnation) or outcome.pod_run(self._token.stem.plan.decode_pod)
            pod_runs = {attempt.pod_run, now_run}
            if 0 in pod_runs or len(pod_runs) == 1:  # Otherwise the pod has restarted, which is a fault.
                self._take_back()
                self._setbacks.put_nowait(None)

    def on_placed(self) -> None:
        if self._stream.outcome.leg.resumes is Resumes.ANY_REPLY:
            self._stream.vet_with(self._give_way_to_later_resumes)
        if (resume := self._attached) and not (resume.sent or resume.has_ended):
            # Another resume may claim this attempt, and nothing would hold the next one to its tokens.
            self._stream.outcome.keeps_branch = False

    def on_first_token(self) -> None:
        if self._stream.outcome.cached_tokens is None and not self._token.position:
            self._stream.end_after(self._learn_cache_hit)

    def on_failure(self, error: ApiError) -> None:
        """Takes the core's word that it has given up. A reply that completed elsewhere may still be had."""
        if self._stream.outcome.leg.resumes is Resumes.SAME_REPLY or not self._timeout:
            self._stream.fail(error)
        elif not self._stream.is_over:
            self._take_back()
            self._setbacks.put_nowait(error)

    async def _run(self, is_late: bool) -> None:
        stream, request = self._stream, self._request
        within_s = request.give_up_s - time.monotonic()
        if is_late:  # Its client has no time for yet another scheduler, so a narrower margin will do.
            left_s = request.deadline_s - time.monotonic()
            within_s = min(_WORLD_TRIP_S, max(left_s - LATE_MARGIN_S, left_s * _LAST_WAIT_SHARE))
        elif not self._needs_tokens:
            in_time_s = last_moment_s(request) - time.monotonic()
            within_s = max(within_s, min(_PACE_S, in_time_s) if in_time_s > 0 else _PACE_S)
        try:
            async with asyncio.timeout(within_s) as self._timeout:
                await self._pace.wait_for_turn(request.id)
                if not self._needs_tokens:
                    await self._serve_ending()
                elif is_late:
                    await self._serve_if_completed()
                else:
                    await self._serve()
                await asyncio.Event().wait()  # Until the stream closes, and cancels this task.
        except TimeoutError:
            if stream.is_held or not stream.is_over:  # A slow reader of a whole reply has until the deadline.
                stream.fail(errors.DEADLINE)
        finally:
            self._timeout = None

    async def _serve_ending(self) -> None:
        """A resume from the last event is sent no token. But a verdict waits only for a leg whose open is saved."""
        if time.monotonic() > self._request.deadline_s:
            raise TimeoutError
        if attempt := self._token.stem.attempt:
            self._stream.outcome.adopt(attempt.number, attempt.branch, self._token.stem.plan)
        await self._open()

    async def _serve(self) -> None:
        stream, leg = self._stream, self._stream.outcome.leg
        stream.start(self._make_last_try())
        if leg.resumes is Resumes.SAME_REPLY:
            self._attach(self._resume)
            await self._open()
            return
        error = await (self._serve_latest() if leg.is_latest else self._serve_checked())
        with suppress(TimeoutError):
            async with asyncio.timeout(min(self._longest_view_s(), self._left_s / 2)):
                await self._finish_if_kept()
        if not stream.is_over:
            stream.fail(error)

    async def _serve_latest(self) -> ApiError:
        """Returns only if the resume has failed."""
        stream = self._stream
        self._on_stop = _OnStop.CHECK
        self._attach(replace(self._resume, is_sure=True))
        if not await self._save(min(self._recent_until_ms, self._usable_until_ms)):
            self._take_back()
            self._setbacks = asyncio.Queue()
            stream.outcome.give_up_being_latest()
            return await self._serve_checked()
        stream.release()
        stream.start(self._finish_if_slow())
        if not stream.parsed.tries_before:
            stream.start(self._fail_if_overtaken())
        if error := await self._setbacks.get():
            return error
        facts, is_complete = await self._view_within(self._longest_view_s())
        if is_complete or any(fact.position > self._resume.position for fact in facts):
            return await self._follow_records(facts)
        self._on_stop = _OnStop.FAIL_OVER  # Only a fault keeps records from it, so it may branch after all.
        self._attach(replace(self._resume, is_sure=True))
        return await self._setbacks.get() or errors.MISMATCH

    async def _serve_checked(self) -> ApiError:
        """Returns only if the resume has failed."""
        await self._open()
        if (facts := await _first_of(self._complete_view(), self._until_lost())) is None:
            return errors.MISMATCH if self._stream.parsed.says_latest else _UNKNOWN_EXTENT
        return await self._follow_records(facts)

    async def _until_lost(self) -> None:
        """Returns once neither the records nor a roll call can ever show all of the request's connections."""
        await self._services.records.views.until_lost(self._token.signed_id)
        await self._running.until_forgotten(self._first_arrived_s)

    async def _follow_records(self, facts: list[Fact]) -> ApiError:
        stream, patient_until_s = self._stream, time.monotonic() + _AWAIT_ENDS_S
        stream.outcome.is_checked = True
        while True:
            own = stream.outcome.so_far()
            decision = rules.decide(facts, own, self._token, says_latest=stream.parsed.says_latest)
            if decision is rules.Refusal.OVERTAKEN:
                return errors.MISMATCH
            if isinstance(decision, rules.Attach):
                if decision.completion:  # Its pod may have forgotten it, and could not make it again.
                    await self._finish_from(decision)
                self._follow(decision)
                if not decision.is_sure and not stream.is_over:
                    stream.start(self._give_up_once_sure(patient_until_s))
                if (error := await self._setbacks.get()) != _UNKNOWN_EXTENT:
                    return error or errors.MISMATCH
            if time.monotonic() > patient_until_s or self._left_s < 2 * _ASK_AGAIN_S:
                return _UNKNOWN_EXTENT
            await asyncio.sleep(_ASK_AGAIN_S)
            facts = await self._complete_view()

    async def _give_up_once_sure(self, until_s: float) -> None:
        """Decides again if the open legs end while its pod is silent, since the reply may then be made again."""
        stream, resume = self._stream, self._attached
        while resume and time.monotonic() < until_s:
            await asyncio.sleep(_ASK_AGAIN_S)
            if stream.outcome.first_token_s or self._attached is not resume:
                return
            facts = await self._complete_view()
            decision = rules.decide(facts, stream.outcome.so_far(), self._token, says_latest=False)
            is_waiting = not stream.outcome.first_token_s and self._attached is resume
            has_time = time.monotonic() < until_s and self._left_s > 2 * _ASK_AGAIN_S
            if is_waiting and has_time and isinstance(decision, rules.Attach) and decision.is_sure:
                self.on_failure(_UNKNOWN_EXTENT)
                return

    def _follow(self, attach: rules.Attach) -> None:
        stream, furthest = self._stream, max(attach.sent, default=None)
        if stream.is_over:
            return
        stream.adopt(attach.attempt, attach.branch, attach.outline)
        if attach.completion:
            stream.outcome.dating = Dating.COMPLETED
        stream.outcome.keeps_branch = attach.is_sure
        self._on_stop = _OnStop.MAKE_AGAIN
        resume = replace(
            self._resume,
            decode_pod=attach.outline.decode_pod,
            sent=furthest if furthest and furthest[0] > self._resume.position else None,
            each_sent=attach.sent,
            is_sure=attach.is_sure,
            has_ended=attach.has_ended,
            is_checked=True,
            attempt_number=attach.attempt if stream.outcome.attempt else None,
        )
        self._attach(resume)

    async def _serve_if_completed(self) -> None:
        """Serves a resume so late that an earlier connection may have been told that the request timed out.

        Nothing may be added to a reply that has ended, even if its pod went on to finish it. But one that is on
        record as completed is owed its end until the deadline.
        """
        stream = self._stream
        if time.monotonic() > self._request.deadline_s:
            raise TimeoutError
        stream.start(self._open())
        repeat = await self._finish_if_kept(extends_time=True)
        if repeat and self._left_s > 0:
            self._follow(repeat)

    async def _make_last_try(self) -> None:
        """Looks for a kept reply shortly before the resume is given up, perhaps waiting for a place or a pod."""
        request = self._request
        # The answers have as long to come as an error would have to arrive.
        await asyncio.sleep(self._left_s - (request.deadline_s - request.give_up_s))
        await self._finish_if_kept(extends_time=True)

    async def _fail_if_overtaken(self) -> None:
        """An uncounted try may be one that its client gave up, before it was told of an error."""
        is_overtaken = partial(rules.has_last_word, own=self._stream.outcome.leg)
        view = await self._services.records.views.view(self._token.signed_id, is_overtaken)
        self._stream.parsed.account.quota.cpu.charge(time.monotonic(), reading_cpu_s(view.facts))
        if is_overtaken(view.facts):
            self._stream.outcome.is_checked = True
            self._stream.fail(errors.MISMATCH)

    async def _give_way_to_later_resumes(self) -> None:
        """A later one may be a try that its client gave up. So this breaks the connection, and ends nothing."""
        stream = self._stream
        if stream.outcome.dating is Dating.COMPLETED:  # It only repeats a reply.
            return
        seconds = self._longest_view_s() if stream.source.end else _FIRST_TOKEN_S  # A fault can hold it up.
        is_superseded = partial(rules.is_superseded, own=stream.outcome.leg)
        ask_records = partial(self._services.records.views.view, self._token.signed_id, is_superseded)
        call_roll = partial(self._running.call_roll, self._request.id, self._first_arrived_s, is_superseded)

        async def look(ask: Callable[[], Awaitable[View]]) -> None:
            view = await ask()
            stream.parsed.account.quota.cpu.charge(time.monotonic(), reading_cpu_s(view.facts))
            if is_superseded(view.facts):
                stream.break_off(TAKEN_OVER)
            if not view.is_complete:
                await asyncio.Event().wait()

        for _ in range(2):  # If this process stood still, nobody was given the time to answer.
            until_s = time.monotonic() + (within_s := min(seconds, self._left_s / 2))
            with suppress(TimeoutError):
                async with asyncio.timeout(within_s):
                    await _first_of(look(ask_records), look(call_roll))
                    return
            if time.monotonic() < until_s + _FIRST_TOKEN_S:
                return

    async def _learn_cache_hit(self) -> None:
        """An event from before the first token has no hit. The records have it.

        Only a complete view will do, which takes longer than most in a region that is far from the store's leader.
        """
        with suppress(TimeoutError):
            async with asyncio.timeout(min(2 * self._longest_view_s(), self._left_s / 2)):
                view = await self._services.records.views.view(self._token.signed_id)
            self._stream.parsed.account.quota.cpu.charge(time.monotonic(), reading_cpu_s(view.facts))
            if view.is_complete:
                self._facts_for_hit = view.facts
                self.on_measured()

    def on_measured(self) -> None:
        """An engine gives the hit of a reply that is not streamed only at its end."""
        outcome = self._stream.outcome
        if outcome.cached_tokens is None and self._facts_for_hit is not None:
            outcome.cached_tokens = rules.settled_hit(self._facts_for_hit, outcome.so_far())

    async def _finish_if_slow(self) -> None:
        await asyncio.sleep(_FIRST_TOKEN_S)
        if not self._stream.outcome.first_token_s:
            await self._finish_if_kept()

    async def _finish_if_kept(self, *, extends_time: bool = False) -> rules.Attach | None:
        """Finishes a reply that has completed from a scheduler's copy. Returns how else to repeat it, if found."""
        stream, leg = self._stream, self._stream.outcome.leg
        is_same_reply = leg.resumes is Resumes.SAME_REPLY
        if is_same_reply or self._may_be_latest():  # Any completed reply that matches its event will do.
            if own := self._services.kept.recall(self._request.id):
                self._finish_with(own)
            if extends_time and not stream.is_over:
                stream.start(self._finish_from_outposts())
        if stream.is_over:
            return None
        views, request = self._services.records.views, self._token.signed_id
        repeat: rules.Attach | rules.Refusal | None = None
        if is_same_reply or stream.parsed.says_latest:
            find = partial(rules.repeat_of_completion, own=leg, token=self._token)
            repeat = find((await views.view(request, lambda facts: bool(find(facts)))).facts)
        elif (view := await views.view(request)).is_complete:
            repeat = rules.decide(view.facts, stream.outcome.so_far(), self._token, says_latest=False)
        if not (isinstance(repeat, rules.Attach) and repeat.completion):
            return None
        if extends_time:
            self._narrow_margin()
        await self._finish_from(repeat)
        return repeat

    async def _finish_from(self, attach: rules.Attach) -> None:
        completion, resume = attach.completion, replace(self._resume, each_sent=attach.sent)
        assert completion

        def fits(reply: KeepReply) -> bool:
            is_as_long = len(reply.tokens) == completion.position * TOKEN_BYTES
            return is_as_long and resume.is_met_by(reply.tokens) and self._stream.can_finish_from(reply)

        holders = completion.scheduler, completion.keeper
        if reply := await self._services.kept.fetch(self._request.id, holders, fits, completion.attempt or 0):
            self._finish_with(reply)

    async def _finish_from_outposts(self) -> None:
        """The client may have come by a quicker way than their copies, so they are asked for a while."""
        kept, request_id = self._services.kept, self._request.id
        outposts = kept.outposts(request_id, self._services.node.io.me.region)
        fetch = partial(kept.fetch, request_id, outposts, self._stream.can_finish_from)

        async def ask() -> None:
            if reply := await fetch():
                self._finish_with(reply)

        for _ in range(_OUTPOST_ASKS):
            if not self._stream.is_over:
                self._stream.start(ask())  # One of them may be frozen, so no question waits for the last.
                await asyncio.sleep(_ASK_OUTPOSTS_AGAIN_S)

    def _finish_with(self, reply: KeepReply) -> None:
        started_s = time.monotonic()
        self._stream.finish_from(reply)
        self._stream.parsed.account.quota.cpu.charge_delivery(started_s)
        if self._stream.is_over:  # It now waits only for its own record.
            self._allow(min((self._request.deadline_s - started_s) / 2, _WORLD_TRIP_S))

    def _narrow_margin(self) -> None:
        """Gives a reply that has completed more time, since no other scheduler could do better with it."""
        request = self._request
        request.give_up_s = max(request.give_up_s, request.deadline_s - LATE_MARGIN_S)
        self._allow(self._left_s)

    def _allow(self, seconds: float) -> None:
        """Puts the timeout off, unless it is at least that far away."""
        timeout = self._timeout
        if timeout and not timeout.expired() and (at_s := timeout.when()):
            timeout.reschedule(max(at_s, asyncio.get_running_loop().time() + seconds))

    async def _open(self) -> None:
        """Lets tokens flow once the resume is on record. If it fails the stream, that cancels the calling task."""
        if await self._save(self._usable_until_ms):
            self._stream.release()
        else:
            self._stream.fail(errors.DEADLINE)

    async def _save(self, not_after_ms: int) -> bool:
        """If this scheduler reaches no recorders, another may."""
        stream = self._stream
        hint = asyncio.get_running_loop().call_later(
            stream.suggests_moving_in_s, stream.suggest_moving, ANY_OTHER
        )
        try:
            return await stream.outcome.save(not_after_ms)
        finally:
            hint.cancel()

    def _attach(self, resume: Resume) -> None:
        if not self._stream.is_over:
            self._request.resume = self._attached = resume
            self._submit(self._stream)

    def _take_back(self) -> None:
        """Takes the stream out of the core. It will be submitted again from the last token that it has sent."""
        stream, sent = self._stream, self._stream.sse_encoder
        self._attached = None
        known = self._withdraw(stream)[: sent.position * TOKEN_BYTES]
        stream.source.start_afresh()
        if sent.position != self._resume.position:
            self._resume = replace(self._resume, position=sent.position, digest=sent.digest, tokens=b"")
        if self._resume.matches(known):
            self._resume = replace(self._resume, tokens=known)

    async def _view_within(self, seconds: float) -> tuple[list[Fact], bool]:
        """Returns the facts that were found in that time, and whether they are all."""
        found: set[Fact] = set()

        def note(facts: list[Fact]) -> bool:
            found.update(facts)
            return False

        with suppress(TimeoutError):
            async with asyncio.timeout(seconds):
                return await self._complete_view(note), True
        return list(found), False

    async def _complete_view(self, is_enough: IsEnough | None = None) -> list[Fact]:
        """Takes the records' word, or that of a roll call if a fault holds them up."""

        async def call_roll() -> list[Fact]:
            await asyncio.sleep(self._longest_view_s())
            return await self._running.complete_roll(self._request.id, self._first_arrived_s)

        facts = await _first_of(
            self._services.records.views.complete_view(self._token.signed_id, is_enough), call_roll()
        )
        self._stream.parsed.account.quota.cpu.charge(time.monotonic(), reading_cpu_s(facts))
        return facts

    def _longest_view_s(self) -> float:
        rtt_ms = max((link.rtt_ms for link in self._services.node.config.fleet.links), default=0)
        return max(_MIN_VIEW_S, _VIEW_TRIPS * rtt_ms / 1000)

    def _may_be_latest(self) -> bool:
        is_recent = self._services.records.clock.now_ms() < self._recent_until_ms
        return (
            self._stream.parsed.says_latest and is_recent and self._token.stem.dating is not Dating.COMPLETED
        )

    @property
    def _first_arrived_s(self) -> float:
        return self._request.deadline_s - self._request.allowed_s

    @property
    def _left_s(self) -> float:
        return self._request.give_up_s - time.monotonic()

    @property
    def _recent_until_ms(self) -> int:
        return self._token.token_at_ms + LATEST_WITHIN_MS - _CLOCK_SLACK_MS

    @property
    def _usable_until_ms(self) -> int:
        return min(self._token.signed_id.deadline_ms, self._token.expires_ms)
