"""Two settlers, two archives and one partition of the log, which holds two completed tries of one call.

Recorders ship a fact more than once, settlers race and crash, and the live log is trimmed. A fact in the log is
("end", try) and a verdict is ("verdict", try, is_billed).
"""

from typing import NamedTuple

from tests.records.model.search import replaced, require

TRIES = (0, 1)


class Books(NamedTuple):
    """What a settler has made of the log up to its cursor. It commits all of this in one transaction."""

    cursor: int = 0
    pending: frozenset = frozenset()
    settled: frozenset = frozenset()
    counted: int = 0  # The requests in the tenant's usage.
    billed: int = 0


class State(NamedTuple):
    log: tuple = ()  # All that was ever appended.
    trimmed: int = 0  # The live log begins here.
    archived: tuple = (0, 0)  # Each archive has the log up to here.
    books: tuple = (Books(), Books())
    faults: int = 0
    first_read: int | None = None  # A look-up has read the archive, which then reached this far.


class Settling:
    def __init__(self, budget, bug=None):
        self.start = State()
        self._budget = budget
        self._bug = bug

    def check(self, s):
        require(s.trimmed <= max(s.archived), "the log outlives one archive")
        require(s.first_read is None or s.trimmed <= s.first_read, "a look-up sees the whole log")
        for books in s.books:
            require(books.billed <= 1, "a call is billed once")
            verdicts = {entry[1] for entry in s.log[: books.cursor] if entry[0] == "verdict"}
            require(books.counted == len(verdicts), "usage counts each final request once")

    def check_at_rest(self, s):
        require(all(books.counted == len(TRIES) for books in s.books), "every request is settled and counted")
        require(all(books.billed == 1 for books in s.books), "a call is billed")

    def moves(self, s):
        for number in TRIES:
            if ("end", number) not in s.log:
                yield f"try {number}'s end is shipped", s._replace(log=(*s.log, ("end", number)))
        for index, books in enumerate(s.books):
            for name, after in self._settle(s, index, books):
                yield f"settler {index} {name}", after
        for index in range(2):
            yield f"archive {index} copies", s._replace(archived=replaced(s.archived, index, len(s.log)))
        safe = (max if self._bug == "one archive is enough" else min)(s.archived)
        yield "the live log is trimmed", s._replace(trimmed=max(safe, s.trimmed))

    def _settle(self, s, index, books):
        if books.cursor < len(s.log):
            if books.cursor >= s.trimmed or self._bug != "a settler reads only the live log":
                yield "reads on", s._replace(books=replaced(s.books, index, self._read(books, s.log)))
            # An append names the last sequence that its writer has read, so this settler's would be refused.
            if self._bug != "a verdict is appended whatever came since":
                return
        for number in books.pending:
            verdict = ("verdict", number, not books.settled)
            if verdict not in s.log[books.cursor :]:
                yield f"appends {verdict}", s._replace(log=(*s.log, verdict))

    def _read(self, books, log):
        for kind, number, *is_billed in log[books.cursor :]:
            is_settled = number in books.settled
            if kind == "end" and (not is_settled or self._bug == "a settled request is forgotten"):
                books = books._replace(pending=books.pending | {number}, settled=books.settled - {number})
            elif kind == "verdict" and not is_settled:
                books = books._replace(
                    pending=books.pending - {number},
                    settled=books.settled | {number},
                    counted=books.counted + 1,
                    billed=books.billed + is_billed[0],
                )
        return books._replace(cursor=len(log))

    def faults(self, s):
        if self._bug == "a look-up reads the archive first" and s.first_read is None:
            yield "a look-up reads the archive", s._replace(first_read=max(s.archived))
        if s.faults == self._budget:
            return
        s = s._replace(faults=s.faults + 1)
        for number in TRIES:
            if ("end", number) in s.log:
                yield f"try {number}'s end is shipped again", s._replace(log=(*s.log, ("end", number)))
        if min(s.archived) >= s.trimmed or self._bug == "one archive is enough":
            yield "archive 0 is lost", s._replace(archived=(0, s.archived[1]))
        books = s.books[0]
        yield "settler 0 loses its disk", s._replace(books=(Books(), s.books[1]))
        if self._bug == "pending requests are kept in memory":
            forgetful = tuple(each._replace(pending=frozenset()) for each in s.books)
            yield "both settlers restart", s._replace(books=forgetful)
        if self._bug == "the cursor is committed after the totals":
            rewound = Books(counted=books.counted, billed=books.billed)
            yield "settler 0 crashes between its commits", s._replace(books=(rewound, s.books[1]))
