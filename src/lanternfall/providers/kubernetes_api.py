"""Reads and changes the objects of a Kubernetes API server."""

import asyncio
import logging
import os
import time
from collections.abc import AsyncIterator, Callable, Set
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from typing import Any

import httpx2
from lightkube import ApiError, AsyncClient, ConfigError, KubeConfig
from lightkube.config.models import Cluster, User
from lightkube.generic_resource import create_global_resource, create_namespaced_resource
from lightkube.types import PatchType
from msgspec import Struct, field

from lanternfall.config.cost_model import Positive
from lanternfall.config.fields import Size
from lanternfall.config.files import read_settings_file
from lanternfall.providers.shell import Command

Object = dict[str, Any]

_ACCOUNT = "/var/run/secrets/kubernetes.io/serviceaccount"
_CALL_S = 5.0
_PAGE_SIZE = 250
_WATCH_S = 30.0  # A watch is renewed this often, since a dead connection looks like a quiet one.
_RELIST_S = 1.0  # It doubles with each watch that fails soon after its list, up to so many times:
_MAX_DOUBLINGS = 4
_KINDS: dict[str, Any] = {
    f"{kind.lower()}s": create_namespaced_resource(group, "v1", kind, f"{kind.lower()}s")
    for group, kind in (
        ("", "ConfigMap"),
        ("", "Pod"),
        ("", "PodTemplate"),
        ("policy", "PodDisruptionBudget"),
    )
} | {"nodes": create_global_resource("", "v1", "Node", "nodes")}

KARPENTER_TAINT = "karpenter.sh/disrupted"
_NOTICE_TAINTS = (
    KARPENTER_TAINT,
    "aws-node-termination-handler/spot-itn",
    "cloud.google.com/impending-node-termination",
)
_POD_FIELDS = {
    "metadata": ("name", "uid", "labels", "deletionTimestamp", "deletionGracePeriodSeconds"),
    "spec": ("nodeName",),
    "status": ("phase", "conditions", "podIP"),
}


class Place(Struct, frozen=True, forbid_unknown_fields=True):
    """Where one region's pods are rented. By default, the Kubernetes cluster that this process runs in."""

    server: str = "https://kubernetes.default.svc"
    namespace: str = "lanternfall"
    token_file: str = f"{_ACCOUNT}/token"
    ca_file: str = f"{_ACCOUNT}/ca.crt"
    spot_nodes: dict[str, str] = field(default_factory=dict)  # Node selectors.
    on_demand_nodes: dict[str, str] = field(default_factory=dict)
    templates: dict[str, str] = field(default_factory=dict)  # Each model's PodTemplate, if that is not `pod`.
    # Gain: the disruption budget `pod` follows the region's size. Why off: it needs the right to patch that
    # budget. Turn on: wherever the Role allows it, as the chart's does. See journal/a-helm-chart.md.
    max_unavailable: Size | None = None
    notice_taints: tuple[str, ...] = _NOTICE_TAINTS  # Of a Node that is going. With none, Nodes are not read.
    price_command: Command | None = None
    price_every_s: Positive = 60.0


def read_places(path: Path) -> dict[str, Place]:
    return read_settings_file(path, dict[str, Place], f"--kubernetes {path}")


class ApiFailure(Exception):
    def __init__(self, status: int, message: str) -> None:
        """With status 0 no answer came, so the call may or may not have acted."""
        super().__init__(f"{status or 'no answer'}: {message}")
        self.status, self.message = status, message


class Api:
    """The calls that we make of a Kubernetes API server.

    Objects stay plain dictionaries, so that a pod's template keeps fields that lightkube's models lack.
    """

    def __init__(self, place: Place) -> None:
        self._place = place
        self._client: AsyncClient | None = None

    async def get(self, kind: str, name: str) -> Object:
        async with self._calling() as client:
            found: Object = await client.get(_KINDS[kind], name)
            return found

    async def snapshot(self, kind: str, labels: dict[str, Any]) -> tuple[list[Object], str]:
        """Returns a list that reflects every write that finished before the call, and the version to watch from."""
        found: list[Object] = []
        async with self._calling() as client:
            listing = client.list(_KINDS[kind], labels=labels, chunk_size=_PAGE_SIZE)
        items = aiter(listing)
        while True:
            async with self._calling():  # Each page has a call's time.
                if (each := await anext(items, None)) is None:
                    return found, listing.resourceVersion
            found.append(each)

    async def watch(
        self, kind: str, labels: dict[str, Any], version: str, take: Callable[[str, Object], None]
    ) -> None:
        """Gives each change after that version, until it fails. 410 means that the version is too old."""
        while True:
            async with self._calling(is_watch=True) as client:
                with suppress(TimeoutError):
                    async with asyncio.timeout(_WATCH_S):
                        async for event, each in client.watch(
                            _KINDS[kind], labels=labels, resource_version=version
                        ):
                            version = each["metadata"]["resourceVersion"]
                            take(event, each)

    async def create(self, kind: str, body: Object) -> None:
        async with self._calling() as client:
            await client.create(_KINDS[kind](**body))

    async def patch(self, kind: str, name: str, body: Object) -> None:
        """Fails with 409 if `body` names a `resourceVersion` that is not the latest."""
        async with self._calling() as client:
            await client.patch(_KINDS[kind], name, body, patch_type=PatchType.MERGE)

    async def delete(self, kind: str, name: str) -> None:
        async with self._calling() as client:
            await client.delete(_KINDS[kind], name)

    async def aclose(self) -> None:
        if self._client:
            await self._client.close()

    @asynccontextmanager
    async def _calling(self, *, is_watch: bool = False) -> AsyncIterator[AsyncClient]:
        """The client is made on first use, so that one region's missing file fails only that region's calls."""
        try:
            self._client = self._client or self._connect()
            async with asyncio.timeout(None if is_watch else _CALL_S):
                yield self._client
        except ApiError as error:
            raise ApiFailure(error.status.code or 0, error.status.message or "") from None
        except httpx2.HTTPStatusError as error:
            raise ApiFailure(error.response.status_code, error.response.reason_phrase) from None
        except (httpx2.HTTPError, ConfigError, OSError, ValueError) as error:
            raise ApiFailure(0, repr(error)) from None

    def _connect(self) -> AsyncClient:
        place = self._place
        ca_file = os.path.abspath(place.ca_file) if place.server.startswith("https:") else None
        cluster, user = Cluster(place.server, certificate_auth=ca_file), User(token_file=place.token_file)
        config = KubeConfig.from_one(cluster=cluster, user=user, namespace=place.namespace)
        logging.getLogger("httpx2").setLevel(logging.WARNING)  # Or it would log every call.
        return AsyncClient(config, trust_env=False)


class Mirror:
    """A copy of one kind of object. It lists them once and then watches, and lists again after a failure.

    `keep` returns the part of an object that is worth its memory, or None.
    """

    def __init__(
        self, api: Api, kind: str, labels: dict[str, Any], keep: Callable[[Object], Object | None]
    ) -> None:
        # By name. Empty while `keep_following` fails, so that nothing acts on old news.
        self.objects: dict[str, Object] = {}
        self.failure: ApiFailure | None = None
        self._api, self._kind, self._labels, self._keep = api, kind, labels, keep
        self._following: asyncio.Task[None] | None = None
        self._listed_s, self._failures = 0.0, 0  # How many watches in a row have failed soon.

    @property
    def is_following(self) -> bool:
        return bool(self._following and not self._following.done())

    def keep_following(self) -> None:
        """For a caller that takes `objects` as they are, and never waits for a list."""
        if not self.is_following:
            self._following = asyncio.create_task(self._follow())

    async def read(self, expected: Set[str] = frozenset()) -> dict[str, Object]:
        """A watch may lag. So this lists again if an expected name is missing, as it does once a watch fails."""
        if not (self.is_following and expected <= self.objects.keys()):
            self.close()
            self._following = asyncio.create_task(self._watch(await self._list()))
        return dict(self.objects)

    def close(self) -> None:
        if self._following:
            self._following.cancel()

    async def _follow(self) -> None:
        while True:
            try:
                self._listed_s = time.monotonic()
                await self._api.watch(self._kind, self._labels, await self._list(), self._take)
            except ApiFailure as failure:
                if failure.status != 410:
                    self.objects, self.failure = {}, failure
            await asyncio.sleep(self._backoff_s())

    def _backoff_s(self) -> float:
        """For a watch that has just failed."""
        is_soon = time.monotonic() - self._listed_s < _RELIST_S * 2**_MAX_DOUBLINGS
        self._failures = self._failures + 1 if is_soon else 1
        return float(_RELIST_S * 2 ** min(self._failures - 1, _MAX_DOUBLINGS))

    async def _watch(self, version: str) -> None:
        """While watches keep failing, this passes for one that lags, so that `read` does not list in each round."""
        self._listed_s = time.monotonic()
        with suppress(ApiFailure):
            await self._api.watch(self._kind, self._labels, version, self._take)
        await asyncio.sleep(self._backoff_s() - _RELIST_S)

    async def _list(self) -> str:
        found, version = await self._api.snapshot(self._kind, self._labels)
        self.objects = {each["metadata"]["name"]: kept for each in found if (kept := self._keep(each))}
        self.failure = None
        return version

    def _take(self, event: str, changed: Object) -> None:
        if event != "DELETED" and (kept := self._keep(changed)):
            self.objects[changed["metadata"]["name"]] = kept
        else:
            self.objects.pop(changed["metadata"]["name"], None)


def outline_of(pod: Object) -> Object:
    """Returns the fields that we read, which are a tenth of a pod."""
    return {
        part: {key: pod[part][key] for key in keys if key in pod.get(part, ())}
        for part, keys in _POD_FIELDS.items()
    }


def is_terminating(pod: Object | None) -> bool:
    """It has been deleted or evicted, and is in its grace period."""
    return pod is not None and "deletionTimestamp" in pod["metadata"]


def is_ready(pod: Object) -> bool:
    return conditions_of(pod).get("Ready") == "True"


def conditions_of(pod: Object) -> dict[str, str]:
    return {each["type"]: each["status"] for each in pod.get("status", {}).get("conditions", ())}
