"""Notices an engine that passes every check, and yet fails one kind of call after another.

This only tells the operator. The pod goes on taking work, since other calls may succeed, and since a tenant whose
own requests fail must not be able to close it.
"""

import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Literal, NamedTuple

from lanternfall.engine.remote.errors import EngineAborted, EngineError, EngineFull, EngineUnreached

Kind = Literal["passed-through chats", "renderings of chats", "calls to tokenise", "replies"]

_IN_A_ROW = 3
_SHOWN_S = 300.0  # After the last failure, unless such a call succeeds sooner.


class _Run(NamedTuple):
    failures: int
    last: str
    at_s: float


class FailureWatch:
    def __init__(self) -> None:
        self._runs: dict[Kind, _Run] = {}
        self._has_served_chat = False

    def forget(self) -> None:
        """The engine has been away, which explains its failures."""
        self._runs.clear()
        self._has_served_chat = False

    @contextmanager
    def noting(self, kind: Kind) -> Iterator[None]:
        """Counts how a call ends. One that its own request spoils, or that the engine never ran, does not count."""
        try:
            yield
        except (EngineAborted, EngineFull, EngineUnreached):
            raise
        except EngineError as error:
            if error.is_engines_fault:
                before = self._runs[kind].failures if kind in self._runs else 0
                self._runs[kind] = _Run(before + 1, str(error), time.monotonic())
            raise
        self._runs.pop(kind, None)
        self._has_served_chat |= kind == "passed-through chats"

    def fault(self, examined: str) -> str:
        """Says what is failing, if anything. `examined` is how the examination's chat failed, if it did."""
        for kind, run in self._runs.items():
            if run.failures >= _IN_A_ROW and time.monotonic() - run.at_s < _SHOWN_S:
                return f"its engine passes its checks, but fails {kind}: {run.last}"
        stands = examined and not self._has_served_chat
        return f"its engine passes its checks, but failed a trial chat: {examined}" if stands else ""
