"""Pools and an earlier release's values, on a real control plane. The engines are stand-ins."""

import io
import subprocess
import sys
import tarfile
from copy import deepcopy

import pytest

from tests.deploy.manifests import DEPLOY
from tests.kubernetes import stand_in_engine
from tests.kubernetes.rig import add_machine, new_site, until
from tests.kubernetes.test_chart import VALUES

pytestmark = pytest.mark.timeout(1200)

SPOT = {"karpenter.sh/capacity-type": "spot"}
EARLIER_RELEASE = "130ed6e0"


def with_stand_ins() -> dict:
    values = deepcopy(VALUES) | {"store": {"replicas": 1}}
    values["engine"] |= {"command": [sys.executable, stand_in_engine.__file__], "args": ["--enforce-eager"]}
    return values


async def test_each_pools_pods_get_its_machines_and_a_full_reserved_pool_is_upgraded(tmp_path_factory):
    values = with_stand_ins() | {"controller": {}}
    own = {
        "nodeSelector": {"gpu": "own"},
        "resources": {"limits": {"nvidia.com/gpu": 2}},
        "args": ["-tp=2"],
    }
    pools = [
        {"name": "own", "market": "reserved", "pods": 2, "engine": own},
        {"name": "rented", "market": "spot"},
    ]
    values["pods"] = {"min": 3, "max": 4, "spotNodes": SPOT, "pools": pools}
    async with new_site(tmp_path_factory.mktemp("k")) as site:

        def placed(image: str) -> list[tuple[str, str]]:
            pods = [pod for pod in site.ready("pod") if pod.spec["containers"][0]["image"] == image]
            return sorted((pod.metadata["labels"]["lanternfall/pool"], pod.spec["nodeName"]) for pod in pods)

        add_machine(site.plane, "owned", 4, {"gpu": "own"})
        add_machine(site.plane, "spot", 4, SPOT)
        assert not await site.helm(values)
        wanted = [("own", "owned"), ("own", "owned"), ("rented", "spot")]
        await until(lambda: placed(values["image"]) == wanted, 180)
        engine = next(pod for pod in site.ready("pod") if "own" in pod.name).spec["initContainers"][-1]
        assert engine["args"][-2:] == ["--enforce-eager", "-tp=2"]
        assert not await site.helm(values | {"image": "lanternfall:second"})
        await until(lambda: placed("lanternfall:second") == wanted, 400)


async def test_an_earlier_charts_release_on_spot_machines_is_upgraded_with_its_own_values(tmp_path_factory):
    earlier, values = tmp_path_factory.mktemp("chart"), with_stand_ins()
    archive = subprocess.check_output(["git", "archive", f"{EARLIER_RELEASE}:deploy/helm"], cwd=DEPLOY.parent)
    with tarfile.open(fileobj=io.BytesIO(archive)) as files:
        files.extractall(earlier, filter="data")
    async with new_site(tmp_path_factory.mktemp("k")) as site:
        await site.kubectl("label", "nodes", "--all", "karpenter.sh/capacity-type=spot")
        assert not await site.helm(values, chart=earlier)
        await until(lambda: len(site.ready("pod")) == 2, 180)
        await site.learn_key()
        assert not await site.helm({}, "--reuse-values")
        assert not await site.helm(values)
        assert "preferred" in str(
            site.plane.get("statefulset", "store")["spec"]["template"]["spec"]["affinity"]
        )
        assert site.key in await site.lanternfall("keys")
        await until(
            lambda: [pod.spec["initContainers"][0]["name"] for pod in site.ready("pod")] == ["plugin"] * 2
        )
