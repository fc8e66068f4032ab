"""Answers `GET /v1/requests/{id}`: with the request's first verdict, or else the outcome of a view of its facts.

A completion needs only its own fact. Any other status of a resumable request needs a complete view, since a resume
that is missing from the view may have completed the reply.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from typing import Protocol

from lanternfall.records.answers import Answer, answer_of, blank_answer
from lanternfall.records.facts import Fact, RequestRef, Resumes
from lanternfall.records.interfaces import Clock
from lanternfall.records.log import Entry, Kind
from lanternfall.records.outcome import Outcome, outcome, standing
from lanternfall.records.reading import PageCache
from lanternfall.records.verdicts import Verdict, decode_verdicts, verdict_of
from lanternfall.runtime.store import StoreAway

_STORE_S = 5.0
# A request that is older, and of which nothing is found, is taken to be from before the log began.
_UNRECORDED_FOR_MS = 47 * 3600 * 1000


class View(Protocol):
    @property
    def facts(self) -> Sequence[Fact]: ...

    @property
    def is_complete(self) -> bool: ...

    @property
    def has_store(self) -> bool: ...

    @property
    def lagging(self) -> Sequence[str]: ...


# Asks the schedulers of those open legs. It returns the present state of each that is still running, with no error.
AskRunning = Callable[[list[Fact]], Awaitable[list[Fact]]]


class Expired(Exception):
    """The request's records are no longer kept."""


class Lookups:
    def __init__(self, pages: PageCache, view: Callable[[RequestRef], Awaitable[View]], clock: Clock) -> None:
        self._pages = pages
        self._view = view
        self._clock = clock

    async def describe(self, request: RequestRef, ask_running: AskRunning) -> Answer:
        """Raises `Expired`, or `StoreAway` if nothing can be said without the store."""
        if verdict := _first_verdict(self._pages.known(Kind.VERDICTS, request.page), request.id):
            return answer_of(request, verdict, is_final=True)
        has_store = False
        with suppress(StoreAway, TimeoutError):
            async with asyncio.timeout(_STORE_S):
                history = await self._pages.read(Kind.VERDICTS, request.page)
            if verdict := _first_verdict(history.entries, request.id):
                return answer_of(request, verdict, is_final=True)
            has_store = True
        view = await self._view(request)
        if has_store and request.arrived_ms < history.whole_since_ms and not _has_first_open(view.facts):
            raise Expired  # The facts that are left might add up to another answer than its verdict gave.
        if open_legs := _open_legs(view.facts):
            running = await ask_running(open_legs)
            if running and (view.is_complete or running[0].resumes is Resumes.NEVER):
                return _unsettled(request, outcome([*running, *_others(view.facts, running)])) | _RUNNING
            if not running:  # A leg may have ended since the view was taken.
                view = await self._view(request)
        found = outcome(view.facts) if view.facts else None
        if found and found.status == "completed":
            is_sure = found.deciding.resumes is not Resumes.ANY_REPLY or view.is_complete
            answer = answer_of(request, verdict_of(found, is_sure=is_sure), is_final=False)
            return answer | ({"unaccounted_for": _missing(view, found)} if "usage_in_doubt" in answer else {})
        if (
            found
            and found.status != "unknown"
            and (view.is_complete or found.deciding.resumes is Resumes.NEVER)
        ):
            return _unsettled(request, found)
        if not (has_store and view.has_store):
            raise StoreAway
        if not found and request.arrived_ms < 1000 * self._clock.now_s() - _UNRECORDED_FOR_MS:
            raise Expired
        return _unknown(request, found) | {"unaccounted_for": _missing(view, found)}


_RUNNING = {"status": "running", "error": None}


def _first_verdict(entries: list[Entry], request_id: str) -> Verdict | None:
    """Decodes only the entries that name the request, since a look-up runs on the serving loop."""
    name = request_id.encode()
    verdicts = (each for entry in entries if name in entry.body for each in decode_verdicts(entry.body))
    return next((each for each in verdicts if each.id == request_id), None)


def _has_first_open(facts: Sequence[Fact]) -> bool:
    return any(fact.leg == 0 and fact.step == 0 for fact in facts)


def _open_legs(facts: Sequence[Fact]) -> list[Fact]:
    """Returns the legs that the client may still be reading. A completion leaves none."""
    if not facts or (found := outcome(facts)).status == "completed":
        return []
    return [leg for leg in standing(list(found.legs)) if not leg.ending]


def _others(facts: Sequence[Fact], running: list[Fact]) -> list[Fact]:
    legs = {each.leg for each in running}
    return [fact for fact in facts if fact.leg not in legs]


def _missing(view: View, found: Outcome | None) -> list[str]:
    """Names the schedulers whose legs have no end, and the recorders whose word the view lacks."""
    schedulers = {leg.scheduler for leg in found.legs if not leg.ending} if found else set()
    return sorted(schedulers | {*view.lagging})


def _unsettled(request: RequestRef, found: Outcome) -> Answer:
    answer = answer_of(request, verdict_of(found, is_sure=True), is_final=False)
    caveats = ("usage_in_doubt", "last_known", "unaccounted_for")
    return {name: value for name, value in answer.items() if name not in caveats}


def _unknown(request: RequestRef, found: Outcome | None) -> Answer:
    """The facts that were found are only a lower bound, so they are shown apart."""
    if not found:
        return blank_answer(request) | {"last_known": None}
    answer = _unsettled(request, found) | (_RUNNING if found.status == "unknown" else {})
    last_known = {name: answer[name] for name in ("status", "error", "usage")}
    return answer | {"status": "unknown", "error": None, "usage": None, "last_known": last_known}
