"""A reclaimed machine, on a real API server, with the chart's template, budget and rights."""

import asyncio
import json
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager

import msgspec
import pytest

from lanternfall.config.fleet import Fleet
from lanternfall.protocol.sizing import LaunchOrder
from lanternfall.providers import kubernetes_api
from lanternfall.providers.kubernetes import RegionPool
from lanternfall.providers.kubernetes_api import Api, Place
from lanternfall_lab.emulation.fake_vllm import reply_to
from tests.deploy.manifests import DEPLOY
from tests.engine.vllm.rig import ask
from tests.kubernetes.control_plane import control_plane
from tests.kubernetes.rig import NAMESPACE, PROGRAMS, add_machine, new_site, until
from tests.kubernetes.test_pools import SPOT, with_stand_ins

pytestmark = pytest.mark.timeout(600)

STEADY = ("store", "scheduler", "controller")
RECLAIM = (  # As Karpenter does it.
    (
        "patch",
        "node",
        "going",
        "--type=merge",
        "-p",
        '{"metadata":{"finalizers":["karpenter.sh/termination"]}}',
    ),
    ("delete", "node", "going", "--wait=false"),
    ("taint", "node", "going", "karpenter.sh/disrupted:NoSchedule"),
)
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
            create("Node", node, spec={"providerID": node})  # An empty object never gets `managedFields`.
            for name in own:
                create("Binding", name, target={"kind": "Node", "name": node})
                plane.kubectl("patch", "pod", name, "--subresource=status", "--type=merge", "-p", READY)
        while [each.state for each in pool.instances] != ["running"] * 16:
            await asyncio.sleep(1)
            await pool.round(1, (), ())
        assert plane.get("pdb", "pod")["spec"]["minAvailable"] == 15

        for words in RECLAIM:
            plane.kubectl(*words)
        tainted_s = time.monotonic()
        await until(lambda: pool.reclaimed_nodes.objects, 30)
        await pool.round(1, (), ())
        print(f"Seeing the taint and deleting the pods took {time.monotonic() - tainted_s:.2f} s.")
        noticed = {each.order.name for each in pool.instances if each.state == "noticed"}
        listed = [pod["metadata"] for pod in plane.get("pods")["items"]]
        deleted = {each["name"] for each in listed if "deletionTimestamp" in each}
        assert noticed == deleted == pool.reclaimed_at_s.keys() == set(names[:8])
        assert not pool.reclaimed_nodes.failure
        assert abs(pool.reclaimed_nodes.objects["going"]["tainted_at"] - time.time()) < 60


async def test_a_reclaimed_machines_streams_move_and_its_pods_successors_are_ordered(tmp_path_factory):
    """Eighteen pods run, so their engines are stand-ins."""
    values = with_stand_ins() | {"pods": {"min": 10, "max": 18}}
    values["engine"]["nodeSelector"] = SPOT
    values["fleet"]["sizing"] = {"slot_s": 15}
    async with new_site(tmp_path_factory.mktemp("k")) as site:
        for name, gpus in ("going", 8), ("staying", 2):
            add_machine(site.plane, name, gpus, SPOT)
        assert not await site.helm(values)
        await until(lambda: len(site.ready("pod")) == 10)
        others = [pod for pod in site.kubelet.pods.values() if pod.metadata["labels"]["role"] in STEADY]
        assert {pod.spec["nodeName"] for pod in others} <= set("abc")
        add_machine(site.plane, "new", 8, SPOT)
        await site.learn_key()
        going = [pod for pod in site.ready("pod") if pod.spec["nodeName"] == "going"]
        url, prompts = (
            f"http://{site.ready('scheduler')[0].address}:8000",
            [[2000 + n] * 50 for n in range(16)],
        )

        with ThreadPoolExecutor(len(prompts)) as threads:  # Each reply takes 60 s, and the notice is 30.
            loop = asyncio.get_running_loop()
            replies = [loop.run_in_executor(threads, ask, url, site.key, each, 1200) for each in prompts]
            await asyncio.sleep(5)
            pods = json.loads(await site.lanternfall("status", "--json"))["regions"][0]["pods"]
            moving = sum(pod["streams"] for pod in pods if pod["name"] in [each.name for each in going])
            for words in RECLAIM:
                await site.kubectl(*words)
            tainted_s = time.monotonic()
            for step, is_done in {
                "were under notice": lambda: all(pod.deleted.is_set() for pod in going),
                "had successors": lambda: (
                    sum(p.spec["nodeName"] == "new" for p in site.kubelet.pods.values()) == 8
                ),
                "had drained": lambda: all(pod.processes["node"].returncode == 0 for pod in going),
            }.items():
                await until(is_done, 30, every_s=0.05)
                print(
                    f"All 8 pods, with {moving} streams, {step} after {time.monotonic() - tainted_s:.1f} s."
                )
            assert moving and not any(reply.done() for reply in replies)
            for prompt, reply in zip(prompts, await asyncio.gather(*replies), strict=True):
                assert reply.tokens == reply_to({"prompt": prompt, "temperature": 0, "max_tokens": 1200})
