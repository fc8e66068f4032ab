"""What a request's facts add up to."""

from itertools import permutations

import pytest

from lanternfall.records.facts import Fact, RequestRef, Resumes
from lanternfall.records.outcome import outcome


def leg(rank, position, ending=None, branch=0, resumes=Resumes.ANY_REPLY, **fields):
    return Fact(
        request=RequestRef("req-1", 0, 1, 2),
        tenant="t",
        model="m",
        resumes=resumes,
        scheduler="s",
        at_ms=1,
        **{"leg": rank, "step": int(bool(ending)), **fields},
        rank=rank,
        position=position,
        branch=branch,
        ending=ending,
    )


CASES = {
    "an end replaces its open": ([leg(0, 0), leg(0, 9, "completed")], ("completed", 9, False)),
    "an open alone is unknown": ([leg(0, 0)], ("unknown", 0, True)),
    "a resume completes what a dead scheduler began": (
        [leg(0, 0), leg(1, 9, "completed")],
        ("completed", 9, False),
    ),
    "the last ending counts, with the furthest position": (
        [leg(0, 7, "cancelled"), leg(1, 5, "failed")],
        ("failed", 7, False),
    ),
    "a client that went back to an earlier event, and got an error there, has not cancelled": (
        [leg(0, 3, "cancelled"), leg(2, 7, "cancelled", opened_ms=5), leg(1, 5, "failed", opened_ms=6)],
        ("failed", 7, False),
    ),
    "a first leg with no facts may have completed": ([leg(1, 5, "cancelled")], ("unknown", 5, True)),
    "a latest resume shows that the first leg was left": (
        [leg(1, 5, "cancelled", is_latest=True)],
        ("cancelled", 5, False),
    ),
    "a branch that the client left is dropped": (
        [leg(0, 20, "completed"), leg(1, 9, "completed", branch=1, is_latest=True)],
        ("completed", 9, False),
    ),
    "a rival branch is a doubt": (
        [leg(1, 9, "completed", leg=7), leg(1, 5, "cancelled", branch=1)],
        ("completed", 9, True),
    ),
    "of two completions the later try's counts, in doubt": (
        [leg(0, 7, "completed"), leg(1, 9, "completed")],
        ("completed", 9, True),
    ),
    "a later try that was told of an error is a doubt": (
        [leg(1, 9, "completed"), leg(2, 0, "failed", branch=None)],
        ("completed", 9, True),
    ),
    "an open resume is a doubt": ([leg(0, 9, "completed"), leg(1, 3)], ("completed", 9, True)),
    "unless engines repeat themselves": (
        [leg(0, 9, "completed", resumes=Resumes.SAME_REPLY), leg(1, 3, resumes=Resumes.SAME_REPLY)],
        ("completed", 9, False),
    ),
}


@pytest.mark.parametrize(("facts", "expected"), CASES.values(), ids=CASES)
def test_the_outcome_is_the_same_in_any_order_and_with_repeats(facts, expected):
    for order in permutations([*facts, facts[0]]):
        found = outcome(order)
        assert (found.status, found.completion_tokens, found.is_in_doubt) == expected
