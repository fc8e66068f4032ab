"""Answers `GET /v1/requests/{id}`: with the request's first verdict, or else the outcome of a view of its facts.

A completion needs only its own fact. Any other status of a resumable request needs a complete view, since a resume
that is missing from the view may have completed the reply.

Without the store a verdict may exist unseen, made from more facts than the view has or from fewer. No recorder can
say that the log lacks a fact, since an append that got no answer may have been stored, and so may another's copy.
So only a request that is still running is described then.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress

from lanternfall.records.answers import Answer, answer_of, blank_answer
from lanternfall.records.facts import Fact, RequestRef, Resumes
from lanternfall.records.horizons import is_whole
from lanternfall.records.interfaces import Clock
from lanternfall.records.log import Entry, Kind
from lanternfall.records.outcome import Bill, Outcome, outcome, standing
from lanternfall.records.reading import PageCache
from lanternfall.records.retirements import may_be_resumed_unseen
from lanternfall.records.verdicts import Verdict, decode_verdicts, due_of, verdict_of
from lanternfall.records.views import View
from lanternfall.runtime.store import StoreAway

_STORE_S = 6.0
_RECONNECTS_S = 5.0
_QUICK_VIEW_S = 0.4
_MAX_TRIES = 3  # While the store answers some reads, and others time out.
_RUNNING = {"status": "running", "error": None}
# A request that is older, and of which nothing is found, is from before the log began, unless a trio still has it.
_UNRECORDED_FOR_MS = 47 * 3600 * 1000


# Asks the schedulers of those open legs. It returns the present state of each that is still running, with no error.
AskRunning = Callable[[list[Fact]], Awaitable[list[Fact]]]


class Expired(Exception):
    """The request's records are no longer kept."""


class NotAccepted(Exception):
    """The request has records, but it was refused before its `200`."""


class PartlyKnown(StoreAway):
    """The request has ended, but only the store can say whether it is final, and which plan and cache hit count."""

    def __init__(self, answer: Answer) -> None:
        super().__init__()
        usage = answer["usage"] | {"prompt_tokens_details": {"cached_tokens": None}}
        self.last_known = _last_known(answer) | {"usage": usage}
        self.steps = len(answer["timeline"])


class Lookups:
    def __init__(
        self,
        pages: PageCache,
        view: Callable[[RequestRef], Awaitable[View]],
        clock: Clock,
        retry_s: float = 0.2,
        await_verdict_s: float = 6.5,
    ) -> None:
        """`await_verdict_s` counts from a reply's end. A verdict takes up to two thirds of it, in a busy fleet."""
        self._retry_s = retry_s
        self._await_verdict_s = await_verdict_s
        self._pages = pages
        self._view = view
        self._clock = clock
        self._patient_until_s = 0.0

    def note_woken(self) -> None:
        """A pause times calls out and breaks the connection, which says nothing of the store."""
        self._patient_until_s = asyncio.get_running_loop().time() + _RECONNECTS_S

    async def describe(self, request: RequestRef, ask_running: AskRunning) -> Answer:
        """Raises `Expired`, `NotAccepted`, or `StoreAway` if nothing can be said without the store."""
        tries = 0
        while True:
            tries, reads = tries + 1, self._pages.reads
            try:
                return await self._describe(request, ask_running)
            except StoreAway:
                is_only_slow = self._pages.reads > reads and tries < _MAX_TRIES
                if not is_only_slow and asyncio.get_running_loop().time() >= self._patient_until_s:
                    raise
            await asyncio.sleep(self._retry_s)

    async def _describe(self, request: RequestRef, ask_running: AskRunning) -> Answer:
        verdict, whole_since_ms = await self._read_verdict(request)
        if verdict:
            return _final(request, verdict)
        watching = asyncio.ensure_future(self._watch_beside_view(request))
        viewing = asyncio.ensure_future(self._view_with_running(request, ask_running))
        try:
            await asyncio.wait([viewing, watching], return_when=asyncio.FIRST_COMPLETED)
            if watching.done() and (verdict := watching.result()):
                return _final(request, verdict)
            view, running = await viewing
        finally:
            watching.cancel()
            viewing.cancel()
        if not view.has_store:
            return self._without_store(request, view, running)
        if whole_since_ms is None:  # The store is back, and the view may have facts from after a verdict.
            verdict, whole_since_ms = await self._read_verdict(request)
            if verdict:
                return _final(request, verdict)
            if whole_since_ms is None:
                raise StoreAway
        if not (is_whole(request, view.facts, whole_since_ms) or await self._awaits_verdict(view.facts)):
            self._pages.require_dropped_everywhere(request.page)
            raise Expired  # The facts that are left might add up to another answer than its verdict gave.
        if view.facts:
            found = _outcome_of(view, running)
            if found.bill is Bill.NO_REQUEST:
                raise NotAccepted
            if verdict := await self._await_verdict(request, found):
                return _final(request, verdict)
            with suppress(StoreAway):
                await self._pages.reopen_if_damaged(view.facts[-1])
            if answer := self._before_verdict(request, found, view, is_running=bool(running)):
                return answer
            return _unknown(request, found) | {"unaccounted_for": _missing(view, found, running)}
        if request.arrived_ms < 1000 * self._clock.now_s() - _UNRECORDED_FOR_MS and not view.has_silent_trio:
            raise Expired
        return blank_answer(request) | {"last_known": None, "unaccounted_for": sorted(view.lagging)}

    async def _awaits_verdict(self, facts: Sequence[Fact]) -> bool:
        """Facts from a time that has been dropped may have come late, or again from a recorder's old disk."""
        first = next((fact for fact in facts if not fact.leg), None)
        return first is not None and first.begun_ms >= await self._pages.settles_since_ms(first.request.page)

    def _without_store(self, request: RequestRef, view: View, running: list[Fact]) -> Answer:
        if not view.facts:
            raise StoreAway
        found = _outcome_of(view, running)
        answer = self._before_verdict(request, found, view, is_running=bool(running))
        if answer and view.facts[0].resumes is Resumes.NEVER:
            # It has one leg, and a verdict does without that leg's end only once marks have passed the deadline.
            if min(view.stored_ms, 1000 * self._clock.now_s()) < request.deadline_ms:
                if running:
                    return answer
                raise PartlyKnown(answer)
        elif answer and view.stored_ms < request.arrived_ms and _has_first_open(view.facts):
            # Even so, a scheduler that reaches only the store may have completed it too, on other pods.
            raise PartlyKnown(answer)
        raise StoreAway

    def _before_verdict(
        self, request: RequestRef, found: Outcome, view: View, *, is_running: bool
    ) -> Answer | None:
        """Returns `None` if the status is not known."""
        if is_running and found.status != "completed":
            is_sole_leg = view.is_complete or found.deciding.resumes is Resumes.NEVER
            return _unsettled(request, found) | _RUNNING if is_sole_leg else None
        is_overdue = 1000 * self._clock.now_s() > request.deadline_ms
        is_unseen = may_be_resumed_unseen(found.legs, due_of(found).covered_ms, view.retirements)
        has_every_leg = view.is_complete and not is_unseen
        found = outcome(found.legs, view.starts_ms, has_every_leg=has_every_leg, is_overdue=is_overdue)
        if found.status == "unknown" or found.may_have_failed:
            return None
        answer = answer_of(request, verdict_of(found), is_final=False)
        is_doubted = found.is_in_doubt and (found.status == "completed" or found.ends_sent_by_ms is None)
        return answer | ({"unaccounted_for": _missing(view, found)} if is_doubted else {})

    async def _read_verdict(self, request: RequestRef) -> tuple[Verdict | None, int | None]:
        """Also returns the time since which the log is whole, or `None` if the store did not answer."""
        if verdict := _first_verdict(self._pages.known(Kind.VERDICTS, request.page), request.id):
            return verdict, 0
        with suppress(StoreAway, TimeoutError):
            async with asyncio.timeout(_STORE_S):
                history = await self._pages.read(Kind.VERDICTS, request.page)
            return _first_verdict(history.entries, request.id), history.whole_since_ms
        return None, None

    async def _view_with_running(
        self, request: RequestRef, ask_running: AskRunning
    ) -> tuple[View, list[Fact]]:
        """Looks twice before it gives up, since a fact that nothing waits for may still be on its way."""
        for is_last in (False, True):
            view = await self._view(request)
            open_legs = _open_legs(view.facts)
            running = await ask_running(open_legs) if open_legs else []
            if is_last or running or (view.facts and not open_legs and not outcome(view.facts).lacks_receipt):
                break
            await asyncio.sleep(self._retry_s)
        return view, running

    async def _await_verdict(self, request: RequestRef, found: Outcome) -> Verdict | None:
        """Waits briefly for a verdict that is due at once, so that a look-up right after a reply is final."""
        age_s = self._clock.now_s() - found.deciding.at_ms / 1000
        awaits_receipt = found.lacks_receipt and found.deciding.resumes is not Resumes.ANY_REPLY
        is_due = awaits_receipt or due_of(found).covered_ms == 0
        return await self._watch(request, self._await_verdict_s - max(age_s, 0)) if is_due else None

    async def _watch_beside_view(self, request: RequestRef) -> Verdict | None:
        """With far store nodes a view takes seconds, in which the verdict may come."""
        await asyncio.sleep(_QUICK_VIEW_S)
        return await self._watch(request, self._await_verdict_s)

    async def _watch(self, request: RequestRef, for_s: float) -> Verdict | None:
        now_s = asyncio.get_running_loop().time
        until_s = now_s() + for_s
        with suppress(StoreAway, TimeoutError):
            while now_s() + self._retry_s < until_s:
                await asyncio.sleep(self._retry_s)
                # A peek costs the store's leader nothing, but only a sure read shows which verdict is the first.
                async with asyncio.timeout_at(until_s):
                    entries = await self._pages.peek(Kind.VERDICTS, request.page)
                if _first_verdict(entries, request.id):
                    return (await self._read_verdict(request))[0]
        return None


def _final(request: RequestRef, verdict: Verdict) -> Answer:
    if verdict.is_refused:
        raise NotAccepted
    return answer_of(request, verdict, is_final=True)


def _first_verdict(entries: list[Entry], request_id: str) -> Verdict | None:
    """Decodes only the entries that name the request, since a look-up runs on the serving loop."""
    name = request_id.encode()
    verdicts = (each for entry in entries if name in entry.body for each in decode_verdicts(entry.body))
    return next((each for each in verdicts if each.id == request_id), None)


def _outcome_of(view: View, running: list[Fact]) -> Outcome:
    return outcome([*running, *_others(view.facts, running)], view.starts_ms)


def _has_first_open(facts: Sequence[Fact]) -> bool:
    return any(fact.leg == 0 and fact.step == 0 for fact in facts)


def _open_legs(facts: Sequence[Fact]) -> list[Fact]:
    """Returns the legs that the client may still be reading. A completion leaves none."""
    if not facts or (found := outcome(facts)).status == "completed":
        return []
    return [leg for leg in standing(list(found.legs)) if not leg.ending]


def _others(facts: Sequence[Fact], running: Sequence[Fact]) -> list[Fact]:
    legs = {each.leg for each in running}
    return [fact for fact in facts if fact.leg not in legs]


def _missing(view: View, found: Outcome, running: Sequence[Fact] = ()) -> list[str]:
    """Names the schedulers whose legs have no end, and the recorders whose word the view lacks."""
    schedulers = {leg.scheduler for leg in _others(found.legs, running) if not leg.ending}
    if found.lacks_receipt:
        schedulers.add(found.deciding.scheduler)
    return sorted(schedulers | {*view.lagging})


def _unsettled(request: RequestRef, found: Outcome) -> Answer:
    answer = answer_of(request, verdict_of(found), is_final=False)
    caveats = ("usage_in_doubt", "waived", "last_known", "unaccounted_for")
    return {name: value for name, value in answer.items() if name not in caveats}


def _unknown(request: RequestRef, found: Outcome) -> Answer:
    """The facts that were found are only a lower bound, so they are shown apart."""
    answer = _unsettled(request, found) | (_RUNNING if found.status == "unknown" else {})
    return answer | {"status": "unknown", "error": None, "usage": None, "last_known": _last_known(answer)}


def _last_known(answer: Answer) -> Answer:
    return {name: answer[name] for name in ("status", "error", "usage", "usage_in_doubt") if name in answer}
