"""The five calls that we make of a Kubernetes API server, and the file that says where each region's is."""

import ssl
from pathlib import Path
from typing import Any

import aiohttp
import msgspec
from msgspec import Struct, field

from lanternfall.model.errors import InputError
from lanternfall.model.fleet import Fleet

Object = dict[str, Any]

_ACCOUNT = "/var/run/secrets/kubernetes.io/serviceaccount"
_CALL_S = 5.0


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
    def __init__(self, session: aiohttp.ClientSession, place: Place) -> None:
        self._session, self._place = session, place
        self._tls: ssl.SSLContext | None = None

    async def get(self, kind: str, name: str) -> Object:
        return await self._call("GET", f"{kind}/{name}")

    async def find(self, kind: str, label: str) -> list[Object]:
        """With no `resourceVersion`, the answer reflects every write that finished before the call."""
        return (await self._call("GET", f"{kind}?labelSelector={label}")).get("items") or []

    async def create(self, kind: str, body: Object) -> Object:
        return await self._call("POST", kind, body)

    async def patch(self, kind: str, name: str, body: Object) -> Object:
        """Fails with 409 if `body` names a `resourceVersion` that is not the latest."""
        return await self._call("PATCH", f"{kind}/{name}", body)

    async def delete(self, kind: str, name: str) -> None:
        await self._call("DELETE", f"{kind}/{name}")

    async def _call(self, method: str, path: str, body: Object | None = None) -> Object:
        place = self._place
        try:
            if self._tls is None and place.server.startswith("https:"):
                self._tls = ssl.create_default_context(cafile=place.ca_file)
            token = Path(place.token_file).read_text().strip()  # Each time, since the kubelet renews it.
            content_type = "application/merge-patch+json" if method == "PATCH" else "application/json"
            async with self._session.request(
                method,
                f"{place.server}/api/v1/namespaces/{place.namespace}/{path}",
                data=None if body is None else msgspec.json.encode(body),
                headers={"Authorization": f"Bearer {token}", "Content-Type": content_type},
                ssl=self._tls or True,
                timeout=aiohttp.ClientTimeout(total=_CALL_S),
            ) as response:
                answer = msgspec.json.decode(await response.read(), type=Object)
        except (aiohttp.ClientError, OSError, ValueError) as error:
            raise ApiFailure(0, repr(error)) from None
        if response.status >= 300:
            raise ApiFailure(response.status, str(answer.get("message", "")))
        return answer
