"""One region's Kubernetes API: kmock's emulator, plus the behaviour of a real server that it lacks.

Those additions are ours, and so prove nothing about Kubernetes: versions with conflicts, label selectors, grace
periods, quota, the manifests' own Role, and strict schema checks.
"""

import asyncio
import copy
import json
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from datetime import UTC, datetime
from itertools import count
from pathlib import Path

import attrs
import kmock
import kubernetes_validate
from aiohttp import web

from lanternfall.providers.kubernetes_api import Place
from tests.deploy.manifests import OLDEST_KUBERNETES, manifest

PODS, TEMPLATES = (kmock.resource("", "v1", kind) for kind in ("pods", "podtemplates"))
NAMESPACE = "lanternfall"
_VERBS = {
    "list": "list",
    "watch": "watch",
    "fetch": "get",
    "create": "create",
    "update": "patch",
    "delete": "delete",
}
_versions = count(1)
SERVERS: dict[str, "ApiServer"] = {}  # By URL.


@attrs.define(kw_only=True)
class ApiServer(kmock.KubernetesEmulator):
    region: str
    quota_pods: int = 100
    down: bool = False
    # The next such call waits for the event.
    held: dict[tuple[str, str], asyncio.Event] = attrs.Factory(dict)
    forbidden: list[str] = attrs.Factory(list)
    nodes: dict[str, dict] = attrs.Factory(dict)
    node_lists: int = 0
    hides_nodes: bool = False
    pod_lists: int = 0
    watch_lags: bool = False
    allows_watch: bool = True
    shown: dict[str, dict[str, dict]] = attrs.Factory(
        dict
    )  # The pods at each version that can be watched from.

    def pods(self) -> dict[str, dict]:
        return {key[2]: pod.raw for key, pod in self.objects.items() if key[0] == PODS and not pod.deleted}

    def set_status(self, name: str, **status) -> None:
        self.objects[PODS, NAMESPACE, name].patch(status=status)

    def set_ready(self, name: str) -> None:
        self.set_status(name, phase="Running", conditions=[{"type": "Ready", "status": "True"}])

    def evict(self, name: str) -> None:
        deletion = {"deletionTimestamp": "2027-01-01T00:00:00Z", "deletionGracePeriodSeconds": 310}
        self.objects[PODS, NAMESPACE, name].patch(metadata=deletion)

    def place(
        self,
        name: str,
        node: str,
        *taints: str,
        labels: dict | None = None,
        age_s: float = 0,
        is_deleted: bool = True,
    ) -> None:
        """Karpenter deletes a Node that is being reclaimed, as well as tainting it."""
        self.objects[PODS, NAMESPACE, name].patch(spec={"nodeName": node})
        spec = {"taints": [{"key": key, "effect": "NoSchedule"} for key in taints]}
        at = datetime.fromtimestamp(time.time() - age_s, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
        fields = [{"time": at, "fieldsV1": {"f:spec": {"f:taints": {}}}}] if age_s else []
        self.nodes[node] = {
            "metadata": {"name": node, "labels": labels or {}, "managedFields": fields},
            "spec": spec,
        }
        if is_deleted and "karpenter.sh/disrupted" in taints:
            self.nodes[node]["metadata"]["deletionTimestamp"] = at

    def remove(self, name: str) -> None:
        self.objects[PODS, NAMESPACE, name].delete()

    async def _handle(self, request: kmock.Request) -> web.StreamResponse:
        verb, kind = _VERBS[request.action.value.lower()], request.resource.plural
        if release := self.held.pop((verb, kind), None):
            await release.wait()
        if self.down:
            return _failure(503, "the server is currently unable to handle the request")
        if request.headers.get("Authorization") != f"Bearer {self.region}" or not self._may(
            verb, kind, request.name
        ):
            self.forbidden.append(f"{verb} {kind} {request.name}")
            return _failure(403, "forbidden")
        key = request.resource, request.namespace, request.name
        match verb, kind:
            case "list", "pods":
                self.pod_lists += 1
                version = self._show(request)
                return _list(list(self.shown[version].values()), version)
            case "watch", "pods":
                return await self._changes(request) if self.allows_watch else _failure(403, "forbidden")
            case "list", "nodes":
                self.node_lists += 1
                return _failure(403, "forbidden") if self.hides_nodes else _list(list(self.nodes.values()))
            case "watch", "nodes":  # Every watch is too old, so each change comes by a new list.
                return _failure(410, "too old resource version")
            case "delete", "pods" if request.name in self.pods():
                self.evict(request.name)
                return web.json_response(self.pods()[request.name])
            case "create", "pods" if len(self.pods()) >= self.quota_pods:
                return _failure(403, "exceeded quota: pods")
            case "create", _:
                kubernetes_validate.validate(request.data, OLDEST_KUBERNETES, strict=True)
            case "patch", _:
                stored = self.objects[key]["metadata"]["resourceVersion"]
                if request.data.setdefault("metadata", {}).get("resourceVersion", stored) != stored:
                    return _failure(409, "the object has been modified")
        if verb in ("create", "patch"):
            request.data["metadata"]["resourceVersion"] = str(next(_versions))
        return await super()._handle(request)

    def _show(self, request: kmock.Request) -> str:
        label, version = request.params["labelSelector"], str(next(_versions))
        self.shown[version] = {
            name: copy.deepcopy(pod)
            for name, pod in self.pods().items()
            if label in pod["metadata"]["labels"]
        }
        return version

    async def _changes(self, request: kmock.Request) -> web.Response:
        """A watch that ends after a moment, upon which its client asks again."""
        await asyncio.sleep(0.02)
        if (before := self.shown.get(request.params["resourceVersion"])) is None:
            return _failure(410, "too old resource version")
        now = before if self.watch_lags else self.shown[version := self._show(request)]
        events = [("MODIFIED", pod) for name, pod in now.items() if pod != before.get(name)]
        events += [("DELETED", pod) for name, pod in before.items() if name not in now]
        stamped = [
            (kind, pod | {"metadata": pod["metadata"] | {"resourceVersion": version}}) for kind, pod in events
        ]
        return web.Response(
            text="".join(json.dumps({"type": kind, "object": pod}) + "\n" for kind, pod in stamped)
        )

    def _may(self, verb: str, kind: str, name: str | None) -> bool:
        rules = manifest(self.region, "Role", "controller")["rules"]
        rules = [*rules, *manifest(self.region, "ClusterRole", "lanternfall-nodes")["rules"]]
        return any(
            verb in rule["verbs"] and kind in rule["resources"] and name in rule.get("resourceNames", [name])
            for rule in rules
        )


def _list(items: list[dict], version: str = "1") -> web.Response:
    return web.json_response({"metadata": {"resourceVersion": version}, "items": items})


def _failure(status: int, message: str) -> web.Response:
    return web.json_response({"kind": "Status", "code": status, "message": message}, status=status)


@asynccontextmanager
async def api_server(region: str, folder: Path) -> AsyncIterator[tuple[ApiServer, Place]]:
    async with ApiServer(region=region) as server, kmock.Server(server):
        server.objects[TEMPLATES, NAMESPACE, "pod"] = manifest(region, "PodTemplate", "pod")
        server.objects[TEMPLATES, NAMESPACE, "pod"].patch(metadata={"uid": "the-template"})
        (token := folder / f"{region}.token").write_text(f"{region}\n")
        SERVERS[url := str(server.url).rstrip("/")] = server
        yield server, Place(url, NAMESPACE, str(token), spot_nodes={"market": "spot"})
        assert not server.forbidden
