"""A trio joins and leaves, while a request is resumed on it and settled.

`trio.py` shows that a trio's marks can be trusted, so here each trio is one node with one mark. The log has
two partitions, and the request is in the first. The new trio's clock may be behind the old trio's.
"""

from typing import NamedTuple

from tests.records.model.search import replaced, require

LIFE = (1, 2)
LAST_TICK = 3


class State(NamedTuple):
    now: int = 1
    old_mark: int = 0  # Of the trio that was always there, as the request's partition has it.
    listed_from: int | None = None  # What the operator's entry says.
    is_listed: tuple = (False, False)
    refuses_through: int | None = None  # None until the new trio serves.
    holds_fact: bool = False
    is_closing: bool = False
    is_dead: bool = False
    new_mark: int = 0
    is_retired: bool = False  # By the operator's command.
    ids_name_it: bool = False  # The request's scheduler knew of the retirement, or that it was silent.
    is_saved: bool = False
    is_stored: bool = False
    verdict: str | None = None


class Roster:
    def __init__(self, bug=None):
        self.start = State()
        self._bug = bug

    def check(self, s):
        require(not (s.is_saved and s.verdict == "no resume"), "a verdict misses no resume that was served")

    def check_at_rest(self, s):
        require(s.verdict, "the request is settled")

    def moves(self, s):
        if s.now < LAST_TICK:
            yield "a tick passes", s._replace(now=s.now + 1)
        yield "the old trio ships its mark", s._replace(old_mark=s.now - 1)
        if s.listed_from is not None:
            for partition in range(2):
                listed = replaced(s.is_listed, partition, True)
                yield f"partition {partition} lists the new trio", s._replace(is_listed=listed)
        if s.is_dead:
            yield "the operator retires the new trio", s._replace(is_retired=s.is_listed[0])
        else:
            yield from self._new_trio(s)
        is_needed = s.is_listed[0] and s.listed_from < LIFE[-1] and s.new_mark < LIFE[-1]
        is_needed &= not (
            (s.ids_name_it and not s.is_retired) or self._bug == "no request waits for a stopped trio"
        )
        if s.old_mark >= LIFE[-1] and not s.verdict and (s.is_retired or not is_needed):
            verdict = "resumed" if s.is_stored else "no resume"
            is_unseen = s.is_retired and not s.ids_name_it and self._bug != "a retired trio is taken for dead"
            is_flagged = (is_needed or is_unseen) and self._bug != "retiring a trio flags nothing"
            yield "the request is settled", s._replace(verdict="flagged" if is_flagged else verdict)

    def _new_trio(self, s):
        is_listed = (any if self._bug == "one partition's listing is enough" else all)(s.is_listed)
        if s.refuses_through is None:
            if is_listed or (self._bug == "a trio serves before it is listed" and s.listed_from is not None):
                floor = 0 if self._bug == "a new trio ignores earlier marks" else s.old_mark
                if self._bug == "one partition's listing is enough":
                    floor = s.old_mark
                yield "the new trio starts", s._replace(refuses_through=max(floor, s.listed_from))
            return
        mark = LAST_TICK if s.is_closing else max(s.now - 1, s.refuses_through)
        shipped = s._replace(new_mark=mark, is_stored=s.is_stored or s.holds_fact, holds_fact=False)
        if not (s.is_closing and self._bug == "a closed trio still takes facts"):
            shipped = shipped._replace(refuses_through=mark)
        if not (s.is_closing and self._bug == "a trio leaves with no closing mark"):
            yield "the new trio ships its mark", shipped

    def faults(self, s):
        if s.listed_from is None:
            for tick in range(s.now + 1):
                yield f"the operator adds a trio from tick {tick}", s._replace(listed_from=tick)
        if s.refuses_through is not None and not s.is_dead:
            is_shunned = s.ids_name_it and self._bug != "a resume ignores its id's retired trios"
            if any(s.refuses_through < stamp <= s.now for stamp in LIFE) and not (s.is_saved or is_shunned):
                yield "the new trio saves a resume", s._replace(holds_fact=True, is_saved=True)
            yield "the new trio is told to close", s._replace(is_closing=True)
            yield "the new trio is destroyed", s._replace(is_dead=True, holds_fact=False)
            if s.is_listed[0] and not (s.is_retired or s.verdict):
                retired = s._replace(is_retired=True, new_mark=LAST_TICK)
                yield "the operator retires the new trio, which is only cut off", retired
                if not s.is_saved:
                    yield "the new trio is silent as the request arrives", s._replace(ids_name_it=True)
                    yield "it is retired before the request arrives", retired._replace(ids_name_it=True)
