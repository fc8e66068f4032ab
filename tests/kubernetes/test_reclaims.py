"""A reclaimed machine, on a real API server, with the chart's template, budget and rights. No pod runs."""

import asyncio
import json
import time
from contextlib import asynccontextmanager

import msgspec
import pytest

from lanternfall.config.fleet import Fleet
from lanternfall.protocol.sizing import LaunchOrder
from lanternfall.providers import kubernetes_api
from lanternfall.providers.kubernetes import RegionPool
from lanternfall.providers.kubernetes_api import Api, Place
from tests.deploy.manifests import DEPLOY
from tests.kubernetes.control_plane import control_plane
from tests.kubernetes.rig import NAMESPACE, PROGRAMS, until

pytestmark = pytest.mark.timeout(600)

READY = json.dumps({"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": "True"}]}})


@asynccontextmanager
async def charted_pool(folder, pods):
    values = {"image": "lanternfall:1", "models": [{"name": "chat", "folder": "chat"}]}
    shown = [f"--show-only=templates/{name}.yaml" for name in ("pods", "places", "controller")]
    with control_plane(PROGRAMS, folder, NAMESPACE) as plane:
        plane.kubectl("create", "namespace", NAMESPACE)
        made = plane.run("helm", "template", "test", str(DEPLOY / "helm"), "--values=-", *shown, stdin=values)
        assert made.returncode == 0, made.stderr
        (folder / "made.yaml").write_text(made.stdout)
        plane.kubectl("apply", "-f", str(folder / "made.yaml"))
        await until(lambda: not plane.run("kubectl", "get", "serviceaccount", "default").returncode)
        (folder / "token").write_text(plane.kubectl("create", "token", "controller"))
        (place,) = json.loads(plane.get("configmap", "places")["data"]["places.json"]).values()
        access = {"server": plane.server, "token_file": f"{folder}/token", "ca_file": f"{folder}/ca.crt"}
        place = msgspec.convert(place | access, Place)
        region = {"name": "main", "cloud": "aws", "prefill_pods": 0, "decode_pods": 2, "max_pods": pods}
        fleet = msgspec.convert({"name": "test", "boot_s": 300, "regions": [region]}, Fleet)
        pool = RegionPool(api := Api(place), place, fleet, fleet.regions[0], time.monotonic)
        try:
            yield plane, pool
        finally:
            pool.close()
            await api.aclose()


async def test_all_pods_of_a_reclaimed_machine_are_told_in_one_round_despite_the_budget(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(kubernetes_api, "_WATCH_S", 0.5)  # So that the taint comes by a renewed watch.
    orders = [LaunchOrder(f"main-pod-{number}", "main", "decode", True, "chat") for number in range(16)]
    names = [order.name for order in orders]
    async with charted_pool(tmp_path, 32) as (plane, pool):

        def create(kind, name, **fields):
            body = {"apiVersion": "v1", "kind": kind, "metadata": {"name": name}}
            plane.kubectl("create", "-f", "-", stdin=body | fields)

        await pool.round(1, orders, ())
        for node, own in ("going", names[:8]), ("staying", names[8:]):
            create("Node", node)
            for name in own:
                create("Binding", name, target={"kind": "Node", "name": node})
                plane.kubectl("patch", "pod", name, "--subresource=status", "--type=merge", "-p", READY)
        while [each.state for each in pool.instances] != ["running"] * 16:
            await asyncio.sleep(1)
            await pool.round(1, (), ())
        assert plane.get("pdb", "pod")["spec"]["minAvailable"] == 15

        plane.kubectl("taint", "node", "going", "karpenter.sh/disrupted:NoSchedule")
        tainted_s = time.monotonic()
        await until(lambda: pool.reclaimed_nodes.objects, 30)
        await pool.round(1, (), ())
        print(f"Seeing the taint and deleting the pods took {time.monotonic() - tainted_s:.2f} s.")
        noticed = {each.order.name for each in pool.instances if each.state == "noticed"}
        listed = [pod["metadata"] for pod in plane.get("pods")["items"]]
        deleted = {each["name"] for each in listed if "deletionTimestamp" in each}
        assert noticed == deleted == pool.reclaimed_at_s.keys() == set(names[:8])
        assert not pool.reclaimed_nodes.failure
