"""An outcome shows the plan that its reply ended under, whenever that is on record."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from lanternfall.api.request_log import reader
from lanternfall.api.request_log.records import FIRST_CONNECTION, Outline, Record
from tests.api.rig import PLACEMENT

SIGNED_ID = SimpleNamespace(id="req-a", page=1, arrived_ms=0, deadline_ms=9, has_deadline=True)
FIRST = PLACEMENT
NEAR, FAR = (replace(FIRST, decode_pod=pod) for pod in ("near", "far"))
AGAIN = replace(FIRST, predicted_s=FIRST.predicted_s + 1)  # Made anew, with the same pods and reason.


def history(*steps, connection=FIRST_CONNECTION, hit_tokens=FIRST.cached_tokens):
    """Each step is a scheduler, an event and a plan. Scheduler `a` has the first connection."""
    for at_ms, (scheduler, event, plan) in enumerate([("a", "accepted", FIRST), *steps]):
        record = Record("req-a", 1, event, at_ms, scheduler, int(scheduler != "a"), 3, hit_tokens)
        if event in ("accepted", "moved"):
            yield replace(record, placement=plan, connection=connection)
        else:
            outline = Outline(plan.prefill_pod, plan.decode_pod, plan.transport, plan.reason)
            yield replace(record, inherited=outline, completion_tokens=9, connection=connection)


TWINS = [("b", "moved", NEAR), ("c", "moved", FAR), ("b", "completed", NEAR)]
REPLAYED = [("a", "completed", FIRST), ("b", "moved", FAR), ("b", "completed", FIRST)]
CASES = {
    "a twin resume made a later plan": (history(*TWINS), NEAR, [FIRST, FAR]),
    "its own plan is like the first": (
        history(("b", "moved", AGAIN), ("c", "moved", FAR), ("b", "completed", AGAIN)),
        AGAIN,
        [FIRST, FAR],
    ),
    "a resume found the first pod": (history(("b", "moved", FAR), ("c", "completed", FIRST)), FIRST, [FAR]),
    "a resume found the pod that the first connection had left": (
        history(("a", "moved", FAR), ("b", "completed", FIRST)),
        FIRST,
        [FAR],
    ),
    "a resume was given the completed reply": (history(*REPLAYED), FIRST, [FAR]),
    "the first plan had guessed another hit": (
        history(*REPLAYED, hit_tokens=FIRST.cached_tokens + 1),
        None,
        [FIRST, FAR],
    ),
    "a move back is lost": (history(("a", "moved", FAR), ("a", "completed", AGAIN)), None, [FIRST, FAR]),
    "a resume's move back is lost": (
        history(("b", "moved", FAR), ("b", "completed", AGAIN)),
        None,
        [FIRST, FAR],
    ),
    "it was final under the last release": (history(*TWINS, connection=1), None, [FIRST, NEAR, FAR]),
}


@pytest.mark.parametrize(
    ("records", "plan", "others"), [(list(each), *rest) for each, *rest in CASES.values()], ids=CASES
)
def test_the_plan(records, plan, others):
    answer = reader._response(SIGNED_ID, records)
    assert (answer["plan"], answer["earlier_plans"]) == (plan, others)
    assert answer["decode_pod"] == records[-1].inherited.decode_pod
