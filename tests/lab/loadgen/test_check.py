"""Each kind of violation is planted in a sound history, to prove that its checker can fail."""

import numpy as np
import pytest

from lanternfall.config.errors import InputError
from lanternfall.protocol.reference import STAND_IN_ALPHABET, state_of
from lanternfall_lab.loadgen.check import check
from lanternfall_lab.loadgen.history import Alphabet, Attempt, Exchange, Limits, line_of

REPLY = [1074, 2312, 3022, 2468, 4246, 2870]  # To the prompt 1, 2, 3.
CUT_OFF = {"status": 200, "request_id": "r", "tokens": REPLY[:2]}
ENDED = {"finish_reason": "length", "done": True, "closed_cleanly": True, "ended_s": 5}
WHOLE = CUT_OFF | ENDED | {"tokens": REPLY}
RESUMED = WHOLE | {"resumed_after": 2, "tokens": REPLY[2:]}
FAILED = CUT_OFF | {"error": "deadline_exceeded", "closed_cleanly": True, "ended_s": 9.9}
REFUSED = {"status": 429, "retry_after": "1", "error": "busy", "closed_cleanly": True, "ended_s": 1}

CASES = {
    "a whole stream": ([WHOLE], set()),
    "a resumed stream": ([CUT_OFF, {}, RESUMED], set()),
    "an explicit error": ([FAILED], set()),
    "a refusal": ([REFUSED], set()),
    "a changed token": ([WHOLE | {"tokens": [*REPLY[:5], 1000]}], {1}),
    "a skipped token": ([CUT_OFF, RESUMED | {"tokens": REPLY[3:]}], {1}),
    "a repeated token": ([CUT_OFF, RESUMED | {"tokens": REPLY[1:]}], {1}),
    "a short reply": ([WHOLE | {"tokens": REPLY[:5]}], {1}),
    "the wrong finish reason": ([WHOLE | {"finish_reason": "stop"}], {1}),
    "a token that is taken back": ([CUT_OFF | {"tokens": [1074, 1000]}, WHOLE], {2}),
    "a wrong token before an error": ([FAILED | {"tokens": [1000]}], {2}),
    "no ending": ([CUT_OFF, {}], {3}),
    "a late ending": ([WHOLE | {"ended_s": 10.1}], {3}),
    "a clean close with no ending": ([CUT_OFF | {"closed_cleanly": True}, RESUMED], {3}),
    "a resume under another id": ([CUT_OFF, RESUMED | {"request_id": "s"}], {3}),
    "a refused resume": ([CUT_OFF, REFUSED | {"resumed_after": 2}, RESUMED], {4}),
    "an error that is a second too early": ([FAILED | {"ended_s": 7.75}], {4}),
    "an error with most of its time left": ([FAILED | {"ended_s": 2}], {4}),
    "a refusal with no advice": ([REFUSED | {"retry_after": None}], {4}),
    "a crash at admission": ([REFUSED | {"status": 500}], {4}),
}


def broken(path, attempts, violations=0, text_agrees=True):
    exchange = Exchange(
        prompt_tokens=3,
        prompt_state=state_of(np.array([1, 2, 3], np.uint32)),
        max_tokens=6,
        deadline_s=10,
        text_agrees=text_agrees,
        attempts=[Attempt("http://scheduler", 0, **fields) for fields in attempts],
    )
    path.write_bytes(
        b"".join(map(line_of, [Alphabet(STAND_IN_ALPHABET.tolist()), exchange, Limits(violations)]))
    )
    return {promise for promise, breaches in check(path).breaches.items() if breaches}


@pytest.mark.parametrize(("attempts", "promises"), CASES.values(), ids=CASES)
def test_history(tmp_path, attempts, promises):
    assert broken(tmp_path / "history", attempts) == promises


def test_text_that_is_not_its_tokens(tmp_path):
    assert broken(tmp_path / "history", [WHOLE], text_agrees=False) == {1}


def test_a_limit_that_was_passed(tmp_path):
    assert broken(tmp_path / "history", [WHOLE], violations=1) == {5}


@pytest.mark.parametrize(("content", "complaint"), [("", "no requests"), ('\n{"kind": "request"}', "line 2")])
def test_a_history_that_proves_nothing_does_not_pass(tmp_path, content, complaint):
    (tmp_path / "history").write_text(content)
    with pytest.raises(InputError, match=complaint):
        check(tmp_path / "history")
