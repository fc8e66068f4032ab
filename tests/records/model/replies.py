"""One request's legs, its client and its verdict, decided by the product's own `outcome`.

This model assumes what `trio.py` shows: a fact is saved only ahead of the marks, and a complete view has every
saved fact. A tick is the half minute for which an event id is recent, and the marks are one tick behind. A token
is the number of the attempt that made it, so two attempts differ wherever they may.
"""

from functools import cache
from typing import NamedTuple

from lanternfall.records.facts import Fact, RequestRef, Resumes
from lanternfall.records.outcome import latest_rank, outcome, standing, with_first_leg
from tests.records.model.search import replaced, require

DEADLINE = 1
LAST_TICK = 2


class Event(NamedTuple):
    rank: int
    attempt: int
    tokens: tuple
    tick: int  # -1 in an id that never counts as recent.


class Record(NamedTuple):
    rank: int
    is_latest: bool
    attempt: int | None
    branch: int | None
    tokens: tuple
    ending: str | None = None
    tick: int = 0  # Of its ending.


class Leg(NamedTuple):
    phase: str  # asked, checking, serving, ended or dead.
    now: Record
    saved: Record | None = None
    source_tick: int = 0
    knows_of_completion: bool = False
    held: int = 0  # A failover must keep this many tokens, since other legs may have sent them.


class State(NamedTuple):
    tick: int = 0
    attempts: tuple = ()  # Each is its whole reply and its branch.
    legs: tuple = ()
    read: tuple = ()  # The events that the client read from connections that it has left.
    unread: tuple = ()  # Those written to its present connection. It reads some of them before it leaves.
    saw_completion: bool = False
    faults: int = 0
    verdict: tuple | None = None
    knew_last_end: bool = False  # The verdict was made from the last leg's end.


def _digest(tokens):
    return hash(tokens)


@cache
def _facts(records, resumes):
    request = RequestRef("id", 0, 0, DEADLINE)
    return [
        Fact(
            request=request,
            tenant="tenant",
            model="model",
            resumes=resumes,
            scheduler="scheduler",
            leg=number,
            rank=record.rank,
            is_latest=record.is_latest,
            at_ms=record.tick,
            attempt=record.attempt,
            branch=record.branch,
            position=len(record.tokens),
            digest=_digest(record.tokens),
            ending=record.ending,
        )
        for number, record in enumerate(records)
        if record
    ]


@cache
def _decide(records, resumes, bug):
    facts = _facts(records, resumes)
    if not facts:
        return "unknown", 0, True, 0
    if bug == "a first leg with no record is ignored" and not records[0]:
        facts = _facts((Record(0, False, 0, 0, (), "cancelled"), *records[1:]), resumes)
    if bug == "a missing end is ignored":
        facts = _facts(tuple(r and r._replace(ending=r.ending or "cancelled") for r in records), resumes)
    if bug == "no branch is ever left":
        facts = _facts(tuple(r and r._replace(is_latest=False, branch=0, rank=0) for r in records), resumes)
    found = outcome(facts)
    is_disputed = found.may_have_failed and bug != "an error disputes no completion"
    return (
        "unknown" if is_disputed else found.status,
        found.completion_tokens,
        found.is_in_doubt,
        found.deciding.digest,
    )


class Replies:
    """A `shipped` client resumes from its last event, and says so. A `plain` one says nothing, and may go back.

    A `mixed` one does either, and counts its tries as the shipped one does.
    """

    def __init__(self, client, bug=None, *, repeats=False, legs=2, budget=1, longest=2):
        self.start = State()
        self._client = client
        self._bug = bug
        self._resumes = Resumes.SAME_REPLY if repeats else Resumes.ANY_REPLY
        self._repeats = repeats
        self._legs = legs
        self._budget = budget
        self._longest = longest

    def check(self, s):
        if not s.legs:
            return
        had = max((event.tokens for event in s.read), key=len, default=())
        newest = s.legs[-1].now
        require(newest.tokens[: len(had)] == had[: len(newest.tokens)], "no delivered token changes")
        has = max(had, newest.tokens, key=len)
        require(newest.ending != "completed" or has == newest.tokens, "no delivered token is taken back")
        require(not s.saw_completion or has == had, "nothing is added to a reply that had ended")
        if not s.verdict:
            return
        status, tokens, is_in_doubt, digest = s.verdict
        require(tokens <= max(len(leg.now.tokens) for leg in s.legs), "only tokens that were sent are billed")
        if newest.ending == "failed" and s.knew_last_end and not self._repeats and self._client == "plain":
            is_highest = newest.rank >= max(leg.now.rank for leg in s.legs)
            require(
                status != "completed" or not is_highest, "a verdict has the client's error, or is unknown"
            )
        if is_in_doubt:
            return
        require(tokens >= len(has), "every delivered token is billed")
        if s.saw_completion or newest.ending == "completed":
            require((status, digest) == ("completed", _digest(has)), "a verdict has the client's completion")
        if newest.ending == "failed" and newest.is_latest:
            require(status != "completed", "a verdict has the client's failure")

    def check_at_rest(self, s):
        require(s.verdict, "the request is settled")
        require(all(leg.phase in ("ended", "dead") for leg in s.legs), "every connection ends")
        is_in_time = all(leg.now.ending in ("completed", "cancelled") for leg in s.legs)
        is_untroubled = is_in_time and not s.faults and len(s.attempts) == 1
        require(
            not (is_untroubled and s.verdict[2]), "a doubt needs a fault, a second attempt or the deadline"
        )

    def _replies_after(self, kept, attempt):
        if self._repeats:
            return [(0,) * self._longest]
        return [kept + (attempt,) * more for more in range(1, self._longest - len(kept) + 1)]

    def moves(self, s):
        if not s.legs:
            for reply in self._replies_after((), 0):
                first = Leg("serving", Record(0, False, 0, 0, ()))
                yield f"accepts {reply}", State(0, ((reply, 0),), (first,), (Event(0, 0, (), 0),))
            return
        is_busy = False
        for index, leg in enumerate(s.legs):
            for name, after in self._leg_moves(s, index, leg):
                is_busy = True
                yield f"leg {index} {name}", after
        if s.tick < LAST_TICK:
            yield "half a minute passes", s._replace(tick=s.tick + 1)
        if not s.verdict:
            verdict = _decide(tuple(leg.saved for leg in s.legs), self._resumes, self._bug)
            if self._is_due(s, verdict, is_busy):
                last = s.legs[-1]
                knew = last.phase == "ended" and last.saved == last.now and s.tick > DEADLINE
                yield f"settles as {verdict[:3]}", s._replace(verdict=verdict, knew_last_end=knew)

    def _is_due(self, s, verdict, is_busy):
        status, _, is_in_doubt, _ = verdict
        if is_in_doubt:
            return s.tick > DEADLINE and not is_busy  # Hours later.
        if status != "completed":
            return s.tick > DEADLINE or self._bug == "a hang-up is final at once"
        last_end = max(leg.saved.tick for leg in s.legs if leg.saved)
        return (
            self._repeats or s.tick > min(last_end, DEADLINE) or self._bug == "a completion is final at once"
        )

    def _leg_moves(self, s, index, leg):
        if leg.phase == "dead":
            return
        if leg.saved != leg.now and (leg.phase == "ended" or index == 0):
            yield "saves its record", self._with(s, index, leg._replace(saved=leg.now))
        if leg.phase == "ended":
            return
        if s.tick > DEADLINE and self._bug != "a resume is stamped past the deadline":
            # A resume that was never saved needs no record.
            failed = self._ended(s, leg, "failed" if leg.saved or not index else "timed out")
            yield "runs out of time", self._with(s, index, failed)
        elif leg.phase == "asked":
            yield "saves its open", self._with(s, index, self._opened(s, leg))
        elif leg.phase == "checking":
            yield from self._check_resume(s, index, leg)
        else:
            yield self._serve(s, index, leg)

    def _with(self, s, index, leg, **fields):
        return s._replace(legs=replaced(s.legs, index, leg), **fields)

    def _ended(self, s, leg, ending):
        record = leg.now._replace(ending=ending, tick=s.tick)
        return Leg("dead" if ending == "timed out" else "ended", record, leg.saved)

    def _opened(self, s, leg):
        is_recent = leg.source_tick == s.tick or self._bug == "a new stamp is not judged again"
        is_latest = leg.now.is_latest and is_recent and not self._repeats
        if is_latest or self._repeats or self._bug == "any resume attaches unchecked":
            record = leg.now._replace(is_latest=is_latest)
            return Leg("serving", record, None if self._bug == "a resume is served unsaved" else record)
        record = leg.now._replace(is_latest=False, attempt=None, branch=None)
        return Leg("checking", record, record)

    def _serve(self, s, index, leg):
        reply = s.attempts[leg.now.attempt][0]
        if leg.now.tokens == reply:
            return "completes", self._with(s, index, self._ended(s, leg, "completed"))
        record = leg.now._replace(tokens=reply[: len(leg.now.tokens) + 1])
        unread = s.unread
        if index == len(s.legs) - 1 and len(s.legs) < self._legs:
            tick = -1 if leg.knows_of_completion else s.tick
            unread += (Event(record.rank, record.attempt, record.tokens, tick),)
        return "sends a token", self._with(s, index, leg._replace(now=record), unread=unread)

    def _check_resume(self, s, index, leg):
        view = with_first_leg(_facts(tuple(each.saved for each in s.legs), self._resumes))
        others = [fact for fact in standing(view) if fact.leg != index]
        endings = {fact.ending for fact in others}
        if leg.now.rank < latest_rank(view) and (None in endings or "completed" not in endings):
            yield "gives way", self._with(s, index, self._ended(s, leg, "cancelled"))
            return
        sent = [leg.now.tokens, *(s.legs[fact.leg].saved.tokens for fact in others if fact.scheduler)]
        if self._bug == "digests are not compared":
            sent = sent[:1]
        completed = [s.legs[fact.leg].saved.tokens for fact in others if fact.ending == "completed"]
        is_open = [fact for fact in others if not fact.ending]
        open_on = {fact.attempt if fact.scheduler else 0 for fact in is_open} - {None}

        def go_on(state, attempt, held):
            record = leg.now._replace(attempt=attempt, branch=state.attempts[attempt][1])
            return self._with(state, index, Leg("serving", record, record, 0, bool(completed), held))

        def fits(reply):
            return all(reply[: len(each)] == each for each in sent) and all(
                reply == each for each in completed
            )

        for attempt, (reply, _) in enumerate(s.attempts):
            if open_on <= {attempt} and fits(reply):
                made = [len(each.now.tokens) for each in s.legs if each.now.attempt == attempt]
                yield f"attaches to attempt {attempt}", go_on(s, attempt, max(*made, *map(len, sent), 0))
        if not is_open:
            kept = max(sent, key=len)
            branch = max((fact.rank, fact.branch) for fact in others if fact.branch is not None)[1]
            for reply in filter(fits, [kept] if completed else self._replies_after(kept, len(s.attempts))):
                again = s._replace(attempts=(*s.attempts, (reply, branch)))
                yield f"makes the reply again, as {reply}", go_on(again, len(s.attempts), len(kept))

    def faults(self, s):
        for index, leg in enumerate(s.legs):
            if leg.phase in ("serving", "checking"):
                yield f"leg {index} is hung up on", self._with(s, index, self._ended(s, leg, "cancelled"))
            if s.faults < self._budget:
                for name, after in self._leg_faults(s._replace(faults=s.faults + 1), index, leg):
                    yield f"leg {index} {name}", after
        if 0 < len(s.legs) < self._legs and s.tick <= DEADLINE:
            yield from self._client_resumes(s)

    def _leg_faults(self, s, index, leg):
        if leg.phase != "dead" and (leg.phase != "ended" or leg.saved != leg.now):
            yield "loses its scheduler", self._with(s, index, Leg("dead", leg.now, leg.saved))
        if leg.phase != "serving" or self._repeats or s.tick > DEADLINE:
            return
        reply = s.attempts[leg.now.attempt][0]
        kept = reply[: max(leg.held, len(leg.now.tokens))]
        if kept == reply:
            return
        number = len(s.attempts)
        record = leg.now._replace(attempt=number, branch=number)
        moved = leg._replace(
            now=record, saved=leg.saved if self._bug == "a move is not saved first" else record
        )
        for new in self._replies_after(kept, number):
            after = self._with(s, index, moved, attempts=(*s.attempts, (new, number)))
            yield f"loses its pod, and goes on as {new}", after
        yield "loses its pod, and fails", self._with(after, index, self._ended(s, moved, "failed"))

    def _client_resumes(self, s):
        choices = [(count, s.saw_completion) for count in range(len(s.unread) + 1)]
        if self._client != "shipped" and s.legs[-1].now.ending == "completed":
            choices.append((len(s.unread), True))
        for count, saw_completion in choices:
            read = (*s.read, *s.unread[:count])
            furthest = max(reversed(read), key=lambda event: len(event.tokens))
            for source in [furthest] if self._client == "shipped" else dict.fromkeys(read):
                may_say = source == furthest == read[-1] and not saw_completion
                claims = {"shipped": {True}, "plain": {False}, "mixed": {False, may_say}}[self._client]
                rank = source.rank + 1 if self._client == "plain" else len(s.legs)
                for is_latest in claims:
                    record = Record(
                        rank, is_latest, source.attempt, s.attempts[source.attempt][1], source.tokens
                    )
                    keeps_ids = self._client != "shipped" and len(s.legs) + 1 < self._legs
                    after = s._replace(
                        legs=(*s.legs, Leg("asked", record, None, source.tick)),
                        read=read if keeps_ids else (furthest,),
                        unread=(),
                        saw_completion=saw_completion,
                    )
                    yield f"the client has {furthest.tokens}, and resumes from {source}, {is_latest=}", after
