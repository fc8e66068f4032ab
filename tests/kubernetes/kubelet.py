"""Stands in for every node's kubelet: runs the pods that a real control plane schedules, as plain processes.

Commands, arguments, environments, volumes, probes, sidecars, restarts and grace periods are the pod's own. Each pod
has a loopback address, which is also its 127.0.0.1. Mounts become folders, and a StatefulSet's DNS names become
addresses, by replacing them in the text. Images, limits, security settings and network policies are ignored.
"""

import asyncio
import json
import os
import re
import signal
from base64 import b64decode
from collections import defaultdict
from contextlib import suppress
from datetime import UTC, datetime
from itertools import count
from pathlib import Path
from random import randrange

import aiohttp
import httpx2
import psutil
from lightkube import ApiError, AsyncClient, KubeConfig
from lightkube.resources.core_v1 import ConfigMap, Pod, Secret
from lightkube.types import PatchType

from lanternfall_lab.studies.peers.engines import PLUGIN
from tests.deploy.manifests import SCRIPTS
from tests.kubernetes.control_plane import ControlPlane

_STORE_NAME = r"store-\d\.store\.[\w-]+\.svc"
_NETWORK, _hosts = randrange(1, 255), count()
# By a store's name or a pod's uid. All clusters share it, as they would a routable network.
ADDRESSES: dict[str, str] = defaultdict(lambda: f"127.{_NETWORK}.{next(_hosts)}.1")


class Kubelet:
    def __init__(self, plane: ControlPlane, folder: Path) -> None:
        self.plane, self.folder = plane, folder
        self.api = AsyncClient(KubeConfig.from_file(plane.folder / "kubeconfig"), trust_env=False)
        self.pods: dict[str, RunningPod] = {}
        self.killed: list[str] = []  # For failing a probe, or outlasting a grace period.
        self.awake = asyncio.Event()
        self.awake.set()

    def ready(self, role: str) -> list["RunningPod"]:
        return [
            pod for pod in self.pods.values() if pod.is_ready and pod.metadata["labels"].get("role") == role
        ]

    def freeze(self, is_frozen: bool) -> None:
        """The whole cluster then answers nothing, and closes no connection."""
        self.awake.clear() if is_frozen else self.awake.set()
        running = [
            p.pid for pod in self.pods.values() for p in pod.processes.values() if p.returncode is None
        ]
        for pid in (*running, self.plane.server_pid):
            with suppress(psutil.NoSuchProcess):
                for each in (parent := psutil.Process(pid), *parent.children(recursive=True)):
                    each.suspend() if is_frozen else each.resume()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            while True:
                with suppress(ApiError, httpx2.TransportError):
                    await self._follow_pods(group)
                await asyncio.sleep(1)

    async def _follow_pods(self, group: asyncio.TaskGroup) -> None:
        """From any version: asked for the latest, the API server waits for a sign that this etcd never gives."""
        async for _, event in self.api.watch(Pod, namespace="*", resource_version="0"):
            if event.spec.nodeName:
                if not (pod := self.pods.get(event.metadata.uid)):
                    pod = self.pods[event.metadata.uid] = RunningPod(self, event.to_dict())
                    group.create_task(pod.run())
                if event.metadata.deletionTimestamp:
                    pod.deleted.set()


class RunningPod:
    def __init__(self, kubelet: Kubelet, pod: dict) -> None:
        self.kubelet, self.metadata, self.spec = kubelet, pod["metadata"], pod["spec"]
        self.name, self.namespace = self.metadata["name"], self.metadata["namespace"]
        is_store = self.name.startswith("store")
        self.address = ADDRESSES[
            f"{self.name}.store.{self.namespace}.svc" if is_store else self.metadata["uid"]
        ]
        self.folder = kubelet.folder / f"{len(kubelet.pods)}-{self.name[:12]}"
        self.deleted = asyncio.Event()
        self.processes: dict[str, asyncio.subprocess.Process] = {}
        self._passes_probe = False
        self._volumes: dict[str, Path] = {}

    @property
    def is_ready(self) -> bool:
        return self._passes_probe and not self.deleted.is_set()

    async def run(self) -> None:
        self.folder.mkdir()
        self._volumes = {volume["name"]: await self._make(volume) for volume in self.spec["volumes"]}
        await self._report(phase="Pending", podIP=self.address)
        started: list[tuple[dict, asyncio.Task]] = []

        async def start_in_order() -> None:
            for container in [*self.spec.get("initContainers", ()), *self.spec["containers"]]:
                has_started = asyncio.Event()
                started.append((container, group.create_task(self._keep_running(container, has_started))))
                await has_started.wait()

        async with asyncio.TaskGroup() as group:
            starting = group.create_task(start_in_order())
            await self.deleted.wait()
            starting.cancel()
            try:
                async with asyncio.timeout(self.spec["terminationGracePeriodSeconds"]):
                    for container, task in reversed(started):
                        if hooks := container.get("lifecycle"):
                            await asyncio.sleep(hooks["preStop"]["sleep"]["seconds"])
                        with suppress(ProcessLookupError):
                            self.processes[container["name"]].terminate()
                        await asyncio.wait([task])
            except TimeoutError:
                self.kubelet.killed.append(f"{self.name}: grace period")
                for _, task in started:
                    task.cancel()
        with suppress(ApiError):
            await self.kubelet.api.delete(Pod, self.name, namespace=self.namespace, grace_period=0)

    async def exec(self, *command: str) -> str:
        """As `kubectl exec` would."""
        process = await self._spawn(self.spec["containers"][0], list(command), asyncio.subprocess.PIPE)
        output = (await process.communicate())[0].decode()
        assert process.returncode == 0, output
        return output

    async def _keep_running(self, container: dict, has_started: asyncio.Event) -> None:
        command = [*container.get("command", ["lanternfall"]), *container.get("args", ())]
        while True:
            with (self.folder / f"{container['name']}.out").open("ab") as output:
                process = self.processes[container["name"]] = await self._spawn(container, command, output)
            try:
                async with asyncio.TaskGroup() as group:
                    probing = group.create_task(self._keep_probing(container, has_started))
                    status = await process.wait()
                    probing.cancel()
            finally:
                with suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)
                await process.wait()
            if not (status or container in self.spec["containers"] or "restartPolicy" in container):
                has_started.set()  # An init container that is no sidecar runs until it succeeds.
                return
            await self._set_ready(False)
            if self.spec["restartPolicy"] == "Never":
                ended = {"name": container["name"], "state": {"terminated": {"exitCode": status}}}
                await self._report(phase="Failed" if status else "Succeeded", containerStatuses=[ended])
                return
            with suppress(TimeoutError):
                await asyncio.wait_for(self.deleted.wait(), 5)
                return

    async def _keep_probing(self, container: dict, has_started: asyncio.Event) -> None:
        async def follow(kind: str) -> None:
            failures = 0
            while probe := container.get(kind):
                failures = 0 if await self._passes(container, probe) else failures + 1
                if kind == "startupProbe" and not failures:
                    return
                if kind == "readinessProbe" and failures in (0, probe["failureThreshold"]):
                    await self._set_ready(not failures)
                elif failures == probe["failureThreshold"]:
                    self.kubelet.killed.append(f"{self.name}: {kind}")
                    self.processes[container["name"]].kill()
                await asyncio.sleep(probe["periodSeconds"])

        if container not in self.spec["containers"] and "restartPolicy" not in container:
            return
        await follow("startupProbe")
        has_started.set()
        if container in self.spec["containers"]:
            await self._report(phase="Running")
            await self._set_ready("readinessProbe" not in container)
        await asyncio.gather(follow("readinessProbe"), follow("livenessProbe"))

    async def _passes(self, container: dict, probe: dict) -> bool:
        await self.kubelet.awake.wait()
        ports = {port["name"]: port["containerPort"] for port in container.get("ports", ())}
        with suppress(OSError, aiohttp.ClientError):
            async with asyncio.timeout(probe["timeoutSeconds"]):
                match probe:
                    case {"httpGet": {"port": port, "path": path, "scheme": scheme}}:
                        async with aiohttp.request(
                            "GET", f"{scheme.lower()}://{self.address}:{ports[port]}{path}", ssl=False
                        ) as answer:
                            return answer.ok
                    case {"tcpSocket": {"port": port}}:
                        (await asyncio.open_connection(self.address, ports[port]))[1].close()
                        return True
                    case {"exec": {"command": command}}:
                        return not await (
                            await self._spawn(container, command, asyncio.subprocess.DEVNULL)
                        ).wait()
        return False

    async def _spawn(self, container: dict, command: list[str], output) -> asyncio.subprocess.Process:
        places = {
            mount["mountPath"]: str(self._volumes[mount["name"]]) for mount in container["volumeMounts"]
        }
        places |= {"127.0.0.1": self.address, "/opt/lanternfall-vllm": str(PLUGIN.absolute())}
        env = {"PATH": f"{SCRIPTS}:{os.defpath}"}

        def local(text: str) -> str:
            text = re.sub("|".join(map(re.escape, places)), lambda found: places[found[0]], text)
            text = re.sub(_STORE_NAME, lambda found: ADDRESSES[found[0]], text)
            return re.sub(r"\$\((\w+)\)", lambda found: env[found[1]], text)

        for each in container.get("env", ()):
            if key := each.get("valueFrom", {}).get("secretKeyRef"):
                secret = await self.kubelet.api.get(Secret, key["name"], namespace=self.namespace)
                env[each["name"]] = b64decode(secret.data[key["key"]]).decode()
            else:
                env[each["name"]] = (
                    self._field(each["valueFrom"]) if "valueFrom" in each else local(each["value"])
                )
        return await asyncio.create_subprocess_exec(
            *map(local, command),
            env=env,
            cwd=self.folder,
            stdout=output,
            stderr=output,
            start_new_session=True,
        )

    def _field(self, source: dict) -> str:
        path = source["fieldRef"]["fieldPath"]
        if found := re.fullmatch(r"metadata\.(\w+)\['(.+)'\]", path):
            return self.metadata[found[1]][found[2]]
        return {"metadata.name": self.name, "status.podIP": self.address}[path]

    async def _make(self, volume: dict) -> Path:
        folder, files, api = self.folder / volume["name"], {}, self.kubelet.api
        match volume:
            case {"persistentVolumeClaim": {"claimName": name}}:
                folder = (self.kubelet.folder / name).resolve()
            case {"secret": {"secretName": name}}:
                data = (await api.get(Secret, name, namespace=self.namespace)).data
                items = volume["secret"].get("items") or [{"key": key, "path": key} for key in data]
                files = {each["path"]: b64decode(data[each["key"]]).decode() for each in items}
            case {"configMap": {"name": name}}:
                files = (await api.get(ConfigMap, name, namespace=self.namespace)).data
                if name == "places":
                    files = {key: await self._with_account(value) for key, value in files.items()}
            case {"downwardAPI": {"items": items}}:
                models = f"{(self.kubelet.folder / 'models').resolve()}/"
                files = {item["path"]: self._field(item).replace("/models/", models) for item in items}
        folder.mkdir(exist_ok=True)
        for name, content in files.items():
            (folder / name).write_text(content)
        return folder

    async def _with_account(self, places: str) -> str:
        """Names the API server and the pod's own service account, which a container would find by default."""
        plane, token = self.kubelet.plane, self.folder / "token"
        token.write_text(
            await asyncio.to_thread(plane.kubectl, "create", "token", self.spec["serviceAccountName"])
        )
        account = {"server": plane.server, "token_file": str(token), "ca_file": str(plane.folder / "ca.crt")}
        places = places.replace("/etc/lanternfall/access", str(self.folder / "access"))
        return json.dumps({region: account | place for region, place in json.loads(places).items()})

    async def _set_ready(self, is_ready: bool) -> None:
        if is_ready != self._passes_probe:
            self._passes_probe = is_ready
            now = datetime.now(UTC).isoformat(timespec="seconds")
            await self._report(
                conditions=[{"type": "Ready", "status": str(is_ready), "lastTransitionTime": now}]
            )

    async def _report(self, **status: object) -> None:
        await self.kubelet.api.patch(
            Pod.Status,
            self.name,
            {"status": status},
            namespace=self.namespace,
            patch_type=PatchType.STRATEGIC,
        )
