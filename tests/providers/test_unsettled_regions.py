"""What the Kubernetes provider does in a region whose pods keep changing, or cannot be replaced."""

import kmock
import pytest
from msgspec.structs import replace

from lanternfall.providers.kubernetes import BUDGET
from tests.cluster.live import small_fleet
from tests.deploy.api_server import NAMESPACE, TEMPLATES, ApiServer, api_server
from tests.known_issues import failing
from tests.providers.test_kubernetes import Leader, order

FLEET = small_fleet(1)
FLEET = replace(FLEET, regions=(replace(FLEET.regions[0], max_pods=8),))


@pytest.mark.parametrize("is_reclaimed", [False, failing(True)])
async def test_a_changed_template_is_rolled_out_between_reclaims(tmp_path, is_reclaimed):
    async with api_server("us-east", tmp_path) as (server, place):
        leader, spot = Leader({"us-east": place}, 1, FLEET), 1
        await leader.settle()
        await leader.settle(order(0, spot=False), order(spot))
        for name in server.pods():
            server.set_ready(name)
        await leader.settle()
        server.objects[TEMPLATES, NAMESPACE, "pod"].patch(template={"metadata": {"labels": {"v": "2"}}})
        for _ in range(4):
            leader.now_s += FLEET.sizing.slot_s + 1
            await leader.settle()
            if is_reclaimed:
                server.remove(order(spot).name)
                await leader.settle(order(spot := spot + 1))
                server.set_ready(order(spot).name)
                await leader.settle()
        assert leader.states.get(order(0).name) != "running"


@pytest.mark.parametrize("idle_slots", [1, failing(3)])
async def test_the_budget_keeps_the_last_engine_while_no_successor_can_be_had(
    tmp_path, monkeypatch, idle_slots
):
    monkeypatch.setattr(ApiServer, "_may", lambda *_: True)  # Only the chart's Role covers the budget.
    async with api_server("us-east", tmp_path) as (server, place):
        key = kmock.resource("policy", "v1", "poddisruptionbudgets"), NAMESPACE, BUDGET
        server.objects[key] = {
            "apiVersion": "policy/v1",
            "kind": "PodDisruptionBudget",
            "metadata": {"name": BUDGET, "uid": "a", "resourceVersion": "0"},
            "spec": {"minAvailable": 0},
        }
        leader = Leader({"us-east": replace(place, max_unavailable=1)}, 1, FLEET)
        await leader.settle()
        await leader.settle(order(0), order(1))
        for name in server.pods():
            server.set_ready(name)
        await leader.settle()
        server.evict(order(0).name)
        await leader.settle(order(2))
        server.remove(order(0).name)
        await leader.settle(end=order(2).name)  # It found no GPU, and was given up.
        server.remove(order(2).name)
        await leader.settle()
        leader.now_s += idle_slots * FLEET.sizing.slot_s
        await leader.settle()
        assert server.objects[key]["spec"]["minAvailable"] == 1
