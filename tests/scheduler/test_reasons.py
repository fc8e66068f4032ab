"""A plan's reason names the difference that made it win."""

from random import Random

import pytest
from msgspec.structs import replace

from lanternfall.config.loader import load_fleet
from lanternfall.protocol.control import Load
from lanternfall.protocol.request import Request
from lanternfall.protocol.serving import Hop, Urgency
from lanternfall.scheduler.routing.grants import with_prefill_on
from lanternfall.scheduler.routing.plan import Plan, RoutingRequest
from lanternfall.scheduler.routing.planner import JointPlanner
from lanternfall.scheduler.routing.recovery_planner import RecoveryPlanner
from lanternfall.scheduler.state.pods import ClusterState

FLEET = load_fleet("lanternfall")
TOKENS = 8192
HASHES = Random(0).randbytes(8 * 63)
IDLE = Load("", 1, True, True, 18, 0, 0.0, 0.0, 0.0, 0.0, 1.0, 0, 0, 0, 0)


def plan_between(*, other, cached_blocks=0, urgency=Urgency.NEW):
    """Plans on an idle pod that has that much cached, and another with that load."""
    state = ClusterState(FLEET, "us-east")
    loads = replace(IDLE, pod="idle"), replace(IDLE, pod="other", **other)
    pods = [state.report(state.local, load, 0.0) for load in loads]
    state.rank(state.local, pods)
    state.prefix_index.note(pods[0].number, HASHES[: 8 * cached_blocks], b"")
    state.prefix_index.apply()
    planner = (RecoveryPlanner if urgency is Urgency.RECOVERY else JointPlanner)(state, Random(0))
    planner._decoder = lambda routing, region: None  # Each pod then decodes what it has prefilled.
    request = Request("id", "default", bytes(4 * TOKENS), b"", HASHES, 300, 0.0, 600.0)
    return planner.plan_on(RoutingRequest(request, TOKENS, HASHES, 30.0, urgency, set(), 300), pods)


CASES = {
    "two idle pods": ({"other": {}}, "about equal to the next best"),
    "busy lanes": ({"other": {"busy_lanes": 17}}, "its prefill pod is less busy"),
    "a slow pod": ({"other": {"slowdown": 1.4}}, "its prefill pod is running faster"),
    "full memory": ({"other": {"memory_fill": 0.9}}, "its decode pod is less busy"),
    "a wait for a lane": ({"other": {"next_lane_s": 2.0}}, "its first token should come sooner"),
    "a prefix that would be fetched": (
        {"other": {}, "cached_blocks": 60},
        "it spends less on moving and duplicating KV cache",
    ),
    "a prefix that could not be fetched": (
        {"other": {"transfers": False}, "cached_blocks": 60},
        "it finds more of the prompt cached",
    ),
}


@pytest.mark.parametrize(("situation", "edge"), CASES.values(), ids=CASES)
def test_the_reason_is_the_real_difference(situation, edge):
    plan = plan_between(**situation)
    assert (plan.route[0].pod, plan.reason) == ("idle", f"cheapest of 2 plans: {edge}")


def test_a_recovery_is_not_called_the_cheapest_since_price_does_not_rank_it():
    plan = plan_between(other={"next_lane_s": 2.0}, urgency=Urgency.RECOVERY)
    assert (plan.route[0].pod, plan.reason) == (
        "idle",
        "best of 2 plans to recover: it should run again sooner",
    )


def test_a_decode_pod_that_takes_a_prefill_over_is_not_said_to_have_a_hit():
    plan = Plan((Hop("decode", computes=False), Hop("prefill", computes=True)), 0, "prefill", 0.1, 0, "")
    taken = with_prefill_on(plan, "decode")
    assert taken.route == (Hop("decode", computes=True),)
    assert taken.reason == "the decode pod had little to prefill, and spare time in its steps for that"
