"""The Helm chart on a real control plane, with real vLLM on CPU. `make test-kubernetes` installs those."""

import os
import signal
from copy import deepcopy
from hashlib import sha256
from pathlib import Path

import msgspec
import pytest

from lanternfall_lab.studies.peers.engines import SETTINGS, vllm_command
from tests.kubernetes.rig import Site, new_site, reply_of, until
from tests.real.servers import CPU_ENGINE

pytestmark = [pytest.mark.timeout(2400), pytest.mark.filterwarnings("ignore:deprecated")]

VLLM = vllm_command(Path(os.environ.get("PEERS", ".peers")).absolute(), Path("/models/tiny"))
ENV = SETTINGS | {"HF_HUB_OFFLINE": "1"}
ENGINE_KEY = "the-engines-key"
VALUES = {
    "image": "lanternfall:first",
    "models": [{"name": "tiny", "folder": "tiny"}],
    "fleet": {
        "boot_s": 120,
        "sizing": {"slot_s": 3},
        "objectives": {"tpot_ms": 500, "ttft_base_ms": 10_000},
        "profiles": {"default": msgspec.to_builtins(CPU_ENGINE) | {"engine": "server"}},
    },
    "tls": {"enabled": False},  # A test that puts {} here has the default.
    "pods": {"max": 3},
    "controller": {"sizer": "fixed"},
    "engine": {
        "command": VLLM[:3],
        "args": ["--enforce-eager", "--max-model-len=1024", "--dtype=float32"],
        "env": ENV,
        "device": "cpu",
    },
}


def images(site: Site) -> list[str]:
    return [pod.spec["containers"][0]["image"] for pod in site.ready("pod")]


def evict(site: Site, name: str) -> str:
    eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": name}}
    path = f"--raw=/api/v1/namespaces/serving/pods/{name}/eviction"
    return site.plane.run("kubectl", "create", path, "--filename=-", stdin=eviction).stderr


async def test_a_release_serves_through_a_drain_and_upgrades(tmp_path_factory):
    values = deepcopy(VALUES) | {"tls": {}}
    async with new_site(tmp_path_factory.mktemp("k")) as site:  # Short, since sockets go in it.
        assert not await site.helm(values)
        await until(lambda: len(site.ready("pod")) == 2)
        first, second = site.ready("pod")
        await site.learn_replies(f"{first.address}:8001")
        await site.until_status(lambda status: '"continues"' in status)
        assert site.tls and "tls.enabled=true" in await site.helm(values, "--set=tls.enabled=false")
        assert first.metadata["ownerReferences"][0]["kind"] == "PodDisruptionBudget"
        assert "pre-rollback" in site.plane.run("helm", "get", "hooks", "test").stdout

        async with site.under_load("drain"):
            await site.kubectl("drain", first.spec["nodeName"], "--delete-emptydir-data", "--timeout=300s")
            await until(lambda: len(site.ready("pod")) == 2)
            assert first not in site.ready("pod")
        await site.kubectl("uncordon", first.spec["nodeName"])

        async with site.under_load("new image"):
            values["image"] = "lanternfall:second"
            before = list(site.kubelet.pods.values())
            assert not await site.helm(values, "--timeout=10m")
            await until(lambda: images(site) == [values["image"]] * 2)
            assert all(pod.deleted.is_set() for pod in before)

        async with site.under_load("new tenant, and a fleet that is refused"):
            before = [pod for pod in site.kubelet.pods.values() if pod.is_ready]
            newcomer = {"name": "new", "key_sha256": [sha256(b"new key").hexdigest()]}
            values["fleet"]["tenants"] = [{"name": "default"}, newcomer]
            assert not await site.helm(values)
            assert await site.ask("tiny", key="new key")
            site.completed += 1
            assert "pre-upgrade" in await site.helm(values, "--set=store.replicas=5,image=lanternfall:third")
            assert not any(pod.deleted.is_set() for pod in before)
        await site.until_all_are_billed()

        first, second = site.ready("pod")
        assert not evict(site, first.name)
        await until(lambda: first.name not in site.plane.kubectl("get", "pods"))
        assert "disruption budget" in evict(site, second.name)

        assert site.plane.run("helm", "uninstall", "test").returncode == 0
        await until(lambda: not site.plane.get("pods", "--selector=role!=publish")["items"])
        assert not await site.helm(values)
        assert site.key in await site.lanternfall("keys")
        await site.until_all_are_billed()


async def test_engines_follow_a_surge_a_lull_and_a_new_model(tmp_path_factory):
    values = deepcopy(VALUES) | {"pods": {"min": 1, "max": 2}, "controller": {}, "store": {"replicas": 1}}
    values["fleet"] |= {"boot_s": 30, "sizing": {"slot_s": 2}}
    async with new_site(tmp_path_factory.mktemp("k")) as site:
        assert not await site.helm(values)
        await until(lambda: site.ready("pod"))
        await site.learn_replies(f"{site.ready('pod')[0].address}:8001")
        await site.surge(lambda: len(site.ready("pod")) == 2)
        async with site.under_load("lull"):
            await until(lambda: len(site.ready("pod")) == 1)

        parsing = values["engine"] | {"args": [*values["engine"]["args"], "--reasoning-parser=qwen3"]}
        assert "a new name" in await site.helm(values | {"engine": parsing})
        varied = values["engine"] | {"env": ENV | {"VLLM_ENFORCE_STRICT_TOOL_CALLING": "0"}}
        assert "changes a variable" in await site.helm(values | {"engine": varied})
        assert "other files" in await site.helm(
            values | {"models": [values["models"][0] | {"folder": "new"}]}
        )

        engine = {"resources": {"limits": {"nvidia.com/gpu": 2}}}
        values["models"].append({"name": "Org/Other", "folder": "tiny", "engine": engine})
        assert not await site.helm(values)
        reply = await site.ask("Org/Other", "Hello")
        pod = next(
            p for p in site.ready("pod") if p.metadata["annotations"]["lanternfall/model"] == "Org/Other"
        )
        assert pod.spec["initContainers"][-1]["resources"]["limits"] == {"nvidia.com/gpu": "2"}
        assert reply == await reply_of(f"{pod.address}:8001", "none", "Org/Other", "Hello")


def engines(name: str) -> dict:
    """A Deployment of plain vLLM, which knows nothing of us."""
    labels = {"role": "vllm", "name": name}
    own_env = {"HOME": "/home/vllm", "VLLM_API_KEY": ENGINE_KEY}
    container = {
        "name": "vllm",
        "image": "vllm",
        "command": [*VLLM, "--port=8000", "--max-model-len=1024", f"--served-model-name={name}"],
        "env": [{"name": key, "value": value} for key, value in (ENV | own_env).items()],
        "ports": [{"name": "http", "containerPort": 8000}],
        "readinessProbe": {"httpGet": {"path": "/health", "port": "http"}, "periodSeconds": 2},
        "lifecycle": {"preStop": {"sleep": {"seconds": 15}}},
        "volumeMounts": [
            {"name": "models", "mountPath": "/models"},
            {"name": "home", "mountPath": "/home/vllm"},
        ],
    }
    volumes = [{"name": "models", "persistentVolumeClaim": {"claimName": "models"}}, {"name": "home"}]
    pod = {"containers": [container], "volumes": volumes, "terminationGracePeriodSeconds": 60}
    spec = {"selector": {"matchLabels": labels}, "template": {"metadata": {"labels": labels}, "spec": pod}}
    return {
        "apiVersion": "apps/v1",
        "kind": "Deployment",
        "metadata": {"name": name},
        "spec": spec | {"minReadySeconds": 30},
    }


async def test_engines_with_a_label_are_served_as_they_come_and_go(tmp_path_factory):
    discovery = {"selector": {"role": "vllm"}, "namespace": "default", "url": "http://{host}:8000?device=cpu"}
    discovery["keySecret"] = {"name": "engines", "key": "key"}
    values = deepcopy(VALUES) | {"discovery": discovery, "tls": {}, "store": {"replicas": 1}}
    async with new_site(tmp_path_factory.mktemp("k")) as site:
        await site.kubectl("create", "secret", "generic", "engines", f"--from-literal=key={ENGINE_KEY}")
        for name in ("tiny", "other"):
            await site.kubectl("create", "--namespace=default", "--filename=-", stdin=engines(name))
        assert not await site.helm(values)
        await until(lambda: len(site.ready("vllm")) == 2)
        other, tiny = sorted(site.ready("vllm"), key=lambda pod: pod.name)
        await site.learn_replies(f"{tiny.address}:8000", ENGINE_KEY)
        await site.until_status(lambda status: "it serves other, and not tiny" in status)

        async with site.under_load("new model, and new agents"):
            values["models"].append({"name": "other", "folder": "tiny"})
            assert not await site.helm(values)
            before = site.ready("discovery")
            await site.kubectl("rollout", "restart", "deployment/discovery")
            await until(lambda: all(pod.processes["agents"].returncode == 0 for pod in before))
        assert await site.ask("other", "Hi") == await reply_of(
            f"{other.address}:8000", ENGINE_KEY, "other", "Hi"
        )

        async with site.under_load("new engines"):
            await site.kubectl("rollout", "restart", "deployment/tiny", "--namespace=default")
            await until(lambda: tiny.processes["vllm"].returncode is not None)


async def test_the_chart_refuses_what_it_could_not_carry_out(tmp_path_factory):
    values = deepcopy(VALUES) | {"discovery": {"selector": {"role": "vllm"}, "replicas": 1}}
    async with new_site(tmp_path_factory.mktemp("k")) as site:
        assert "--data-parallel-size" in await site.helm(VALUES | {"engine": {"args": ["-dp", "2"]}})
        tenants = [{"name": f"tenant-{n}", "key_sha256": [f"{n:064}"]} for n in range(3000)]
        assert "fleet.tenants" in await site.helm(VALUES | {"fleet": {"tenants": tenants}})
        assert not await site.helm(values | {"tls": None}, "--dry-run=server")  # As `--reuse-values` has it.
        assert not await site.helm(values)
        (frozen,) = [pod.processes["store"] for pod in site.ready("store") if pod.name == "store-0"]
        os.killpg(frozen.pid, signal.SIGSTOP)
        await site.kubectl("wait", "pod/store-0", "--for=condition=Ready=false", "--timeout=120s")
        assert "store-0 is not ready" in await site.helm(values | {"image": "lanternfall:second"})
        values["fleet"]["tenants"] = [{"name": "default"}, {"name": "new"}]
        assert not await site.helm(values, "--wait=hookOnly")
