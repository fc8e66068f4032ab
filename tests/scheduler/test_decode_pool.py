"""Whether a region's servers are parted into a decode pool and the rest."""

import pytest

from lanternfall.config.cost_model import Profile
from lanternfall.protocol.control import Load
from lanternfall.scheduler.state.decode_pool import CurrentRole
from lanternfall.scheduler.state.pods import ClusterState
from lanternfall_lab.studies.peers.stands import REGION, one_region

CASES = {
    "a step's fixed cost is half of a server": (
        23.0,
        4,
        {CurrentRole.DECODE, CurrentRole.STANDBY, CurrentRole.PREFILL},
    ),
    "it is a tenth, and there are few servers": (4.5, 4, {CurrentRole.BOTH}),
    "it is a tenth, of many servers": (
        4.5,
        40,
        {CurrentRole.DECODE, CurrentRole.STANDBY, CurrentRole.PREFILL},
    ),
}


@pytest.mark.parametrize(("fixed_ms", "servers", "duties"), CASES.values(), ids=CASES)
def test_servers_are_parted_only_where_that_could_free_one(fixed_ms, servers, duties):
    cluster_state = ClusterState(
        one_region(0, servers, Profile(engine="server", lanes=1, decode_d_ms=fixed_ms)), REGION
    )
    idle = (1, True, True, 1, 0, 0.0, 0.0, 0.0, 0.0, 1.0, 0, 0, 0, 0)
    pods = [
        cluster_state.report(cluster_state.local, Load(f"pod-{number}", *idle), 0.0)
        for number in range(servers)
    ]
    cluster_state.rank(cluster_state.local, pods)
    assert {pod.current_role for pod in pods} == duties
