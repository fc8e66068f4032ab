"""The five calls that we make of a Kubernetes API server, and the file that says where each region's is."""

import asyncio
import logging
import os
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path
from typing import Any

import httpx2
import msgspec
from lightkube import ApiError, AsyncClient, ConfigError, KubeConfig
from lightkube.config.models import Cluster, User
from lightkube.generic_resource import create_namespaced_resource
from lightkube.operators import exists
from lightkube.types import PatchType
from msgspec import Struct, field

from lanternfall.config.fleet import Fleet
from lanternfall.config.fleet_errors import InputError

Object = dict[str, Any]

_ACCOUNT = "/var/run/secrets/kubernetes.io/serviceaccount"
_CALL_S = 5.0
_KINDS = {
    f"{kind.lower()}s": create_namespaced_resource("", "v1", kind, f"{kind.lower()}s")
    for kind in ("ConfigMap", "Pod", "PodTemplate")
}


class Place(Struct, frozen=True, forbid_unknown_fields=True):
    """By default, the cluster that this process runs in."""

    server: str = "https://kubernetes.default.svc"
    namespace: str = "lanternfall"
    token_file: str = f"{_ACCOUNT}/token"
    ca_file: str = f"{_ACCOUNT}/ca.crt"
    spot_nodes: dict[str, str] = field(default_factory=dict)  # Node selectors.
    on_demand_nodes: dict[str, str] = field(default_factory=dict)


def read_places(path: Path) -> dict[str, Place]:
    try:
        return msgspec.toml.decode(path.read_bytes(), type=dict[str, Place])
    except (OSError, ValueError) as error:
        raise InputError(f"--kubernetes {path}: {getattr(error, 'strerror', error)}") from None


def require_every_region(places: dict[str, Place], fleet: Fleet) -> None:
    if missing := fleet.region_named.keys() - places.keys():
        raise InputError(
            f"--kubernetes needs a table for every region, and lacks {', '.join(sorted(missing))}"
        )


class ApiFailure(Exception):
    def __init__(self, status: int, message: str) -> None:
        """With status 0 no answer came, so the call may or may not have acted."""
        super().__init__(f"{status or 'no answer'}: {message}")
        self.status, self.message = status, message


class Api:
    """Objects stay plain dictionaries, so that a pod's template keeps fields that lightkube's models lack."""

    def __init__(self, place: Place) -> None:
        self._place = place
        self._client: AsyncClient | None = None

    async def get(self, kind: str, name: str) -> Object:
        async with self._calling() as client:
            return await client.get(_KINDS[kind], name)

    async def find(self, kind: str, label: str) -> list[Object]:
        """With no `resourceVersion`, the answer reflects every write that finished before the call."""
        async with self._calling() as client:
            return [each async for each in client.list(_KINDS[kind], labels={label: exists()})]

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
    async def _calling(self) -> AsyncIterator[AsyncClient]:
        """The client is made on first use, so that one region's missing file fails only that region's calls."""
        try:
            self._client = self._client or self._connect()
            async with asyncio.timeout(_CALL_S):
                yield self._client
        except ApiError as error:
            raise ApiFailure(error.response.status_code, error.status.message or "") from None
        except (httpx2.HTTPError, ConfigError, OSError, ValueError) as error:
            raise ApiFailure(0, repr(error)) from None

    def _connect(self) -> AsyncClient:
        place = self._place
        ca_file = os.path.abspath(place.ca_file) if place.server.startswith("https:") else None
        cluster, user = Cluster(place.server, certificate_auth=ca_file), User(token_file=place.token_file)
        config = KubeConfig.from_one(cluster=cluster, user=user, namespace=place.namespace)
        logging.getLogger("httpx2").setLevel(logging.WARNING)  # Or it would log every call.
        return AsyncClient(config, trust_env=False)
