"""What the chart lets an upgrade change of a model that has a ready pod. No node or engine runs."""

import shutil

import pytest

from tests.kubernetes.kubelet import RunningPod
from tests.kubernetes.rig import new_site
from tests.kubernetes.test_chart import VALUES

pytestmark = pytest.mark.timeout(600)


async def add_ready_pod(site):
    """A service mesh has put its sidecar first, and has added a volume."""
    (made,) = site.plane.get("podtemplates")["items"]
    pod = made["template"] | {"apiVersion": "v1", "kind": "Pod"}
    pod["metadata"]["name"], spec = "served", pod["spec"]
    engine = spec["initContainers"][-1]
    sidecar = {"name": "mesh", "image": "mesh", "securityContext": engine["securityContext"]}
    spec |= {"initContainers": [sidecar, engine], "volumes": [{"name": "mesh"}, *spec["volumes"]]}
    spec["schedulerName"] = "none"
    await site.kubectl("create", "--filename=-", stdin=pod)
    ready = '{"status": {"conditions": [{"type": "Ready", "status": "True"}]}}'
    await site.kubectl("patch", "pod/served", "--subresource=status", f"--patch={ready}")


def on_claim(name):
    return VALUES | {"modelVolume": {"persistentVolumeClaim": {"claimName": name, "readOnly": False}}}


async def test_only_an_upgrade_that_keeps_the_models_files_passes(tmp_path_factory, monkeypatch):
    async def spawn(pod, container, command, output):
        if container["name"] != "compare":
            command = ["true"] if container["name"] == "publish" else ["sleep", "600"]
        return await really_spawn(pod, container, command, output)

    really_spawn = RunningPod._spawn
    monkeypatch.setattr(RunningPod, "_spawn", spawn)
    async with new_site(folder := tmp_path_factory.mktemp("k")) as site:

        async def upgrade(values):
            return await site.helm(values, "--wait=hookOnly")

        def comparisons():
            return [each.read_text() for each in folder.glob("*/compare.out")]

        for name in ("copy", "others"):
            shutil.copytree(folder / "models", folder / name)
            spec = {"accessModes": ["ReadOnlyMany"], "resources": {"requests": {"storage": "1Gi"}}}
            claim = {"apiVersion": "v1", "kind": "PersistentVolumeClaim", "metadata": {"name": name}}
            await site.kubectl("create", "--filename=-", stdin=claim | {"spec": spec})
        (folder / "others/tiny/model.safetensors").write_text("other weights")
        assert not await upgrade(on_claim("models"))
        await add_ready_pod(site)

        assert not await upgrade(on_claim("models") | {"image": "lanternfall:second"}) and not comparisons()
        assert "other files" in await upgrade(VALUES | {"models": [{"name": "tiny", "folder": "new"}]})

        assert "same-models" in await upgrade(on_claim("others"))
        assert "other weights" in comparisons()[0]
        assert "others" not in str(site.plane.get("podtemplates"))
        assert not await upgrade(on_claim("copy"))
        assert "'claimName': 'copy'" in str(site.plane.get("podtemplates"))
