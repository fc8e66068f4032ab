"""What the Kubernetes provider does in a region whose pods keep changing, or cannot be replaced."""

from contextlib import asynccontextmanager

import kmock
import pytest
from msgspec.structs import replace

from lanternfall.controller.observation import SOLD_OUT_SLOTS
from lanternfall.providers.kubernetes import BUDGET
from tests.cluster.live import small_fleet
from tests.deploy.api_server import NAMESPACE, TEMPLATES, ApiServer, api_server
from tests.providers.test_kubernetes import Leader, order

FLEET = small_fleet(1)
FLEET = replace(FLEET, regions=(replace(FLEET.regions[0], max_pods=8),))


@pytest.mark.parametrize("is_reclaimed", [False, True])
async def test_a_changed_template_is_rolled_out_between_reclaims(tmp_path, is_reclaimed):
    async with api_server("us-east", tmp_path) as (server, place):
        leader, spot = Leader({"us-east": place}, 1, FLEET), 1
        await leader.settle()
        await leader.settle(order(0, spot=False), order(spot))
        for name in server.pods():
            server.set_ready(name)
        await leader.settle()
        server.objects[TEMPLATES, NAMESPACE, "pod"].patch(template={"metadata": {"labels": {"v": "2"}}})
        for _ in range(10):
            leader.now_s += FLEET.sizing.slot_s + 1
            await leader.settle()
            if is_reclaimed:
                server.remove(order(spot).name)
                await leader.settle(order(spot := spot + 1))
                server.set_ready(order(spot).name)
                await leader.settle()
        assert leader.listing.endings.get(order(0).name) == "ended"


async def test_a_template_whose_pods_fail_once_ready_ends_no_old_pod(tmp_path):
    async with api_server("us-east", tmp_path) as (server, place):
        leader = Leader({"us-east": place}, 1, FLEET)
        await leader.settle()
        await leader.settle(order(0))
        server.set_ready(order(0).name)
        server.objects[TEMPLATES, NAMESPACE, "pod"].patch(template={"metadata": {"labels": {"v": "2"}}})
        await leader.wait_a_while()
        for number in range(1, 5):
            await leader.settle(order(number))
            server.set_ready(order(number).name)
            await leader.settle()
            server.set_status(order(number).name, conditions=[{"type": "Ready", "status": "False"}])
            await leader.wait_a_while()
        assert leader.states[order(0).name] == "noticed"


@asynccontextmanager
async def region_with_a_budget(tmp_path, monkeypatch, pods):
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
        await leader.settle(*map(order, range(pods)))
        for name in server.pods():
            server.set_ready(name)
        await leader.settle()
        yield server, leader, lambda: server.objects[key]["spec"]["minAvailable"]


async def test_the_budget_keeps_the_last_engine_while_no_successor_can_be_had(tmp_path, monkeypatch):
    async with region_with_a_budget(tmp_path, monkeypatch, 2) as (server, leader, min_available):
        server.evict(order(0).name)
        await leader.settle()
        server.remove(order(0).name)
        for successor in map(order, (2, 3, 4)):
            await leader.settle(successor)
            await leader.settle(end=successor.name)  # It found no GPU, and was given up.
            server.remove(successor.name)
            await leader.settle()
            leader.now_s += (SOLD_OUT_SLOTS + 1) * FLEET.sizing.slot_s
            await leader.settle()
            assert min_available() == 1


async def test_the_budget_follows_a_region_that_has_shrunk_between_reclaims(tmp_path, monkeypatch):
    async with region_with_a_budget(tmp_path, monkeypatch, 4) as (server, leader, min_available):
        await leader.settle(end=order(0).name)
        server.remove(order(0).name)
        for spot in range(3, 12):
            leader.now_s += FLEET.sizing.slot_s
            server.remove(order(spot).name)
            await leader.settle(order(spot + 1))
            server.set_ready(order(spot + 1).name)
        assert min_available() == 2
