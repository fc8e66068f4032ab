"""The stages of one reply on one connection, and every move between them.

A client is told nothing that is not on record, so each stage that writes follows one that saves.

| On entering | The record gets | The client gets |
|---|---|---|
| `SAVING_OPEN` | The open | Nothing |
| `OPEN` | Its position, from time to time | The `200`, and then tokens |
| `SAVING_END` | An unsent completion, or a resumable reply's failure | The last tokens, and then keep-alives |
| `ENDED` | The end, or a completion's receipt or withdrawal | The ending, or an error |

A resume skips `SAVING_OPEN`, since its request is on record. Its tokens wait for its own open. A reply with no
events does not wait there, since its `200` is part of its ending.
"""

import time
from enum import IntEnum, auto

from lanternfall.protocol.request import Request

# An ending must arrive by the deadline: across the world, and if there is time, from a busy scheduler too.
TRAVEL_S, LATE_MARGIN_S = 0.3, 0.6
_AMPLE_S = 0.5  # For the record. With less, the wait may run into the time that is kept for a resume.
_LATE_TRAVEL_SHARE = 0.75  # Of the time that is left, if that is less. The rest is for the record.


class Stage(IntEnum):
    WAITING = auto()  # For a pod's grant.
    SAVING_OPEN = auto()
    OPEN = auto()
    SAVING_END = auto()
    ENDED = auto()


class Cause(IntEnum):
    GRANTED = auto()
    RESUMED = auto()
    SAVED = auto()  # The fact that the stage waited for.
    FINISHED = auto()  # It has completed, or has failed in a way that a resume must find on record.
    DROPPED = auto()  # Its client has gone, or is told of an error at once.


TRANSITIONS = {
    (Stage.WAITING, Cause.GRANTED): Stage.SAVING_OPEN,
    (Stage.WAITING, Cause.RESUMED): Stage.OPEN,
    (Stage.WAITING, Cause.DROPPED): Stage.ENDED,
    (Stage.SAVING_OPEN, Cause.SAVED): Stage.OPEN,
    (Stage.SAVING_OPEN, Cause.DROPPED): Stage.ENDED,
    (Stage.OPEN, Cause.FINISHED): Stage.SAVING_END,
    (Stage.OPEN, Cause.DROPPED): Stage.ENDED,
    (Stage.SAVING_END, Cause.SAVED): Stage.ENDED,
    (Stage.SAVING_END, Cause.DROPPED): Stage.ENDED,
}


def last_moment_s(request: Request) -> float:
    """Returns when a wait for the record that begins now must end, for the client to hear by its deadline."""
    margin_s = min(max(request.deadline_s - request.give_up_s, TRAVEL_S), LATE_MARGIN_S)
    if request.give_up_s > (now_s := time.monotonic()) + _AMPLE_S:
        return min(request.give_up_s, request.deadline_s - margin_s)
    return request.deadline_s - min(margin_s, (request.deadline_s - now_s) * _LATE_TRAVEL_SHARE)
