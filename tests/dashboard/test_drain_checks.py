"""`drain` takes a node only if it sees another that serves."""

from contextlib import aclosing

import pytest
from msgspec.structs import replace

from lanternfall.cluster.admin import Unreachable
from lanternfall.cluster.manifest import ClusterManifest, NodeEntry
from lanternfall.config.fleet import InputError
from lanternfall.config.loader import SettingsStatus
from lanternfall.dashboard.poller import Poller, check_drain
from lanternfall.protocol.node import starting_nodes
from tests.cluster.live import small_fleet
from tests.dashboard.rig import answers_of

FIRST, SECOND = "us-east-scheduler-0", "us-east-scheduler-1"

CASES = {  # How many decode pods there are, which schedulers are silent, and whether the first pod may go.
    "the last pod, with a scheduler silent": (1, {FIRST}, False),
    "one of two, with a scheduler silent": (2, {FIRST}, True),
    "one of two, with nobody to say so": (2, {FIRST, SECOND}, False),
}


@pytest.mark.parametrize(("pods", "silent", "may_go"), CASES.values(), ids=CASES)
async def test_a_pod_is_drained_only_if_another_is_seen_to_serve(pods, silent, may_go, tmp_path):
    async def read_manifest():
        return manifest

    async def call(url, name, body, reply_type):
        if url in silent:
            raise Unreachable(may_have_acted=False)
        if name == "settings":
            return SettingsStatus(0)
        return replace(stats, regions={region: stats.regions[region] for region in body.regions})

    fleet = small_fleet(regions=1)
    fleet = replace(
        fleet, regions=(replace(fleet.regions[0], decode_pods=pods, schedulers=2),), controllers=0
    )
    stats = next(each for each in answers_of(fleet, 1).snapshots.values() if each.regions)
    nodes = [NodeEntry(name, role, region, 0, name) for name, role, region in starting_nodes(fleet)]
    manifest = ClusterManifest("", "", nodes, "", "", [], [], None, fleet)
    async with aclosing(Poller(tmp_path, manifest, read_manifest)) as poller:
        poller.admin.call = call
        if may_go:
            assert await check_drain(poller, "us-east-pod-0", force=False)
        else:
            with pytest.raises(InputError, match="last of its kind"):
                await check_drain(poller, "us-east-pod-0", force=False)
