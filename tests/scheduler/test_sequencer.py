from types import SimpleNamespace

import numpy as np
import pytest

from lanternfall.native.events import digest_of
from lanternfall.protocol.reply import Ending
from lanternfall.protocol.request import Request, Resume
from lanternfall.protocol.tokens import COUNT, GOES_ON, STOPPED, TOKENS, pack_row, unpack_rows
from lanternfall.scheduler.state.models import ServedModels
from lanternfall.scheduler.streams.recovery import RecoveryRules
from lanternfall.scheduler.streams.sequencer import TokenSequencer
from lanternfall.scheduler.streams.stream import Running, Stream

ATTEMPT = 7 << 32
POOL = SimpleNamespace(late=0, rules=RecoveryRules("lanternfall", ServedModels()))


def packed(tokens):
    return np.array(tokens, np.uint32).tobytes()


class Listener:
    def __init__(self, resume=None):
        self.heard = []
        self.sequencer = TokenSequencer(lambda stream, ending: self.heard.append(ending))
        self.sequencer.api_server = self
        request = Request("id", "tenant", packed([1]), b"", b"", 100, 0.0, 60.0, resume=resume)
        self.stream = Stream(
            request, POOL, 1.0, Running(), silent_until=resume.position if resume else 0, live=ATTEMPT
        )
        self.sequencer.add(self.stream, 60.0)
        self.sequencer.listen_to(self.stream, ATTEMPT, 1.0)

    def deliver(self, rows):
        for row in rows:
            self.heard += row[TOKENS : TOKENS + row[COUNT]].tolist()


RUNS = {
    "a replayed run is delivered once": ([(0, [1, 2]), (0, [1, 2])], [1, 2]),
    "an overlap gives only what is new": ([(0, [1, 2]), (1, [2, 3])], [1, 2, 3]),
    "nothing passes a gap": ([(0, [1]), (2, [3])], [1]),
    "what was delivered stands against a later attempt": ([(0, [1, 2]), (0, [8, 9, 3])], [1, 2, 3]),
    "a long run is cut into rows": ([(0, list(range(30)))], list(range(30))),
}


@pytest.mark.parametrize(("runs", "expected"), RUNS.values(), ids=RUNS)
def test_tokens_are_released_by_position(runs, expected):
    api_server = Listener()
    for position, tokens in runs:
        api_server.sequencer.take(api_server.stream, position, packed(tokens), GOES_ON, 0.0)
    assert api_server.heard == expected


def test_only_a_row_that_continues_the_live_attempt_takes_the_quick_way():
    api_server = Listener()
    twice = pack_row(ATTEMPT, 0, packed([1, 2]), GOES_ON)
    early = pack_row(ATTEMPT, 5, packed([6]), GOES_ON)
    stale = pack_row(6 << 32, 0, packed([9]), GOES_ON)
    stranger = pack_row(ATTEMPT | 5000, 0, packed([9]), GOES_ON)
    assert api_server.sequencer.release(unpack_rows(twice + twice + early + stale + stranger), 0.0) == [
        0,
        2,
        3,
        4,
    ]
    assert api_server.heard == [1, 2]


RESUMES = {
    "continues after what the client has": ([1, 2], [1, 2, 3], [3, Ending.STOP]),
    "adds nothing to a reply that had ended": ([1, 2], [1, 2], [Ending.STOP]),
    "is an error if the tokens differ": ([1, 9], [1, 2, 3], [Ending.MISMATCH]),
    "is an error if the reply ends too soon": ([1, 2], [1], [Ending.MISMATCH]),
}


@pytest.mark.parametrize(("has", "reply", "expected"), RESUMES.values(), ids=RESUMES)
def test_a_resume(has, reply, expected):
    api_server = Listener(Resume(len(has), digest_of(packed(has), 12345), 12345, ""))
    api_server.sequencer.take(api_server.stream, 0, packed(reply), STOPPED, 0.0)
    assert api_server.heard == expected


def test_an_attempt_with_no_serial_names_no_stream():
    """It would equal the `live` of every stream that has no attempt."""
    assert Listener().sequencer.find(0) is None
