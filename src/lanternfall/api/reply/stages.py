"""The stages of one reply on one connection. A client is told nothing that is not on record.

| On entering | The record gets | The client gets |
|---|---|---|
| `SAVING_OPEN` | The open | Nothing |
| `OPEN` | Its position, from time to time | The `200`, and then tokens |
| `SAVING_END` | An unsent completion, or a resumable reply's failure | The last tokens, and then keep-alives |
| `ENDED` | The end, or a completion's receipt or withdrawal | The ending, or an error |

A resume skips `SAVING_OPEN`, since its request is on record. Its tokens wait for its own open. A reply with no
events does not wait there, since its `200` is part of its ending.
"""

import asyncio
import time
from collections.abc import Callable
from enum import IntEnum, auto
from typing import NamedTuple

from lanternfall.protocol.request import Request
from lanternfall.records.writer import Wait

# An ending must arrive by the deadline: across the world, and if there is time, from a busy scheduler too.
TRAVEL_S, LATE_MARGIN_S = 0.3, 0.6
_LATE_TRAVEL_SHARE = 0.75  # Of the time that is left, if that is less. The rest is for the record.


class Stage(IntEnum):
    WAITING = auto()  # For a pod's grant.
    SAVING_OPEN = auto()
    OPEN = auto()
    SAVING_END = auto()
    ENDED = auto()


_NEXT = {
    Stage.WAITING: (Stage.SAVING_OPEN, Stage.OPEN, Stage.ENDED),
    Stage.SAVING_OPEN: (Stage.OPEN, Stage.ENDED),
    Stage.OPEN: (Stage.SAVING_END, Stage.ENDED),
    Stage.SAVING_END: (Stage.ENDED,),
    Stage.ENDED: (),
}


def last_moment_s(request: Request) -> float:
    """Returns when a wait for the record that begins now must end, for the client to hear by its deadline."""
    margin_s = min(max(request.deadline_s - request.give_up_s, TRAVEL_S), LATE_MARGIN_S)
    return request.deadline_s - min(margin_s, (request.deadline_s - time.monotonic()) * _LATE_TRAVEL_SHARE)


class HeldEnding(NamedTuple):
    write: Callable[[], None]
    since_s: float
    until_s: float


class Staged:
    """A stage may wait for one fact and have one timer. Neither outlasts it."""

    def __init__(self) -> None:
        self.stage = Stage.WAITING
        self._wait: Wait | None = None
        self._timer: asyncio.TimerHandle | None = None

    def _enter(self, stage: Stage) -> None:
        assert stage in _NEXT[self.stage], f"{stage.name} cannot follow {self.stage.name}"
        self.stage = stage
        self._stop_waiting()

    def _stop_waiting(self) -> None:
        if self._wait:
            self._wait.cancel()
        if self._timer:
            self._timer.cancel()
        self._wait = self._timer = None

    def _wake_at(self, at_s: float, act: Callable[[], None]) -> None:
        self._timer = asyncio.get_running_loop().call_later(max(at_s - time.monotonic(), 0.001), act)
