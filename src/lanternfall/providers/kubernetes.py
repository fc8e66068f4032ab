"""Makes one region's pods match its desired state.

A round lists the pods, *then* reads the desired state, writes it if anything changed, and only then makes and
deletes pods. That order is what makes a deposed leader's unfinished round harmless:

- A pod is made only once it is in the desired state. So one that was listed, and is not in the desired state
  that was read afterwards, has been ended, and deleting it is right whoever leads by then.
- A pod that is made late, after a new leader has ended it, is just such a stray, and goes in the next round.

They are bare pods rather than a Deployment's, because the controller chooses which one goes, and drains it first.
"""

import logging
import time
from collections.abc import Collection

import msgspec

from lanternfall.config.fleet import Fleet, Region
from lanternfall.protocol.control_messages_cloud import Ending, Instance, LaunchOrder
from lanternfall.providers.kubernetes_api import Api, ApiFailure, Object, Place
from lanternfall.providers.kubernetes_book import DesiredPods, is_going

log = logging.getLogger(__name__)

DESIRED, TEMPLATE = "pod-book", "pod"
RENTED_LABEL, ROLE_LABEL = "lanternfall/rented", "lanternfall/first-role"
_MAX_CALLS = 20  # In one round, so that a large order does not hold up the listing.


class RegionPool:
    def __init__(self, api: Api, place: Place, fleet: Fleet, region: Region) -> None:
        self.term = 0  # These three are as of the last round that reached the desired state.
        self.instances: list[Instance] = []
        self.endings: dict[str, Ending] = {}
        self._api, self._place, self._region, self._boot_s = api, place, region, fleet.boot_s
        self._made: list[str] = []
        self._refused: dict[str, Ending] = {}

    async def round(
        self, term: int, launches: Collection[LaunchOrder], terminations: Collection[str]
    ) -> None:
        """Raises `ApiFailure`, after which the orders may or may not have been taken."""
        pods = {pod["metadata"]["name"]: pod for pod in await self._api.find("pods", RENTED_LABEL)}
        desired, version = await self._read()
        now, before = time.time(), msgspec.json.encode(desired)
        if leading := term >= desired.term:
            desired.term = term
            desired.observe(pods, self._made, self._boot_s, now)
            for name, ending in self._refused.items():
                desired.end(name, ending)
            for name in terminations:
                desired.end(name, "ended")
            # One that is still draining uses its part of the links' shares, and so of the quota.
            room = self._region.quota_pods - len(pods.keys() - desired.rentals.keys())
            for order in launches:
                desired.launch(order, room, now)
            if (after := msgspec.json.encode(desired)) != before:
                await self._write(after, version)
        self._made, self._refused = [name for name, rental in desired.rentals.items() if rental.made], {}
        self.term, self.instances, self.endings = desired.term, desired.instances(pods, now), desired.endings
        if leading:
            await self._delete(
                [n for n, pod in pods.items() if n not in desired.rentals and not is_going(pod)]
            )
            await self._make([rental.order for rental in desired.rentals.values() if not rental.made])

    async def _read(self) -> tuple[DesiredPods, str | None]:
        try:
            stored = await self._api.get("configmaps", DESIRED)
        except ApiFailure as failure:
            if failure.status != 404:
                raise
            return DesiredPods(), None
        return msgspec.json.decode(stored["data"]["book"], type=DesiredPods), stored["metadata"][
            "resourceVersion"
        ]

    async def _write(self, desired: bytes, version: str | None) -> None:
        content = {"apiVersion": "v1", "kind": "ConfigMap", "data": {"book": desired.decode()}}
        if version is None:
            await self._api.create("configmaps", content | {"metadata": {"name": DESIRED}})
        else:
            await self._api.patch("configmaps", DESIRED, content | {"metadata": {"resourceVersion": version}})

    async def _delete(self, names: list[str]) -> None:
        for name in names[:_MAX_CALLS]:
            try:
                await self._api.delete("pods", name)
            except ApiFailure as failure:
                if failure.status != 404:
                    raise

    async def _make(self, orders: list[LaunchOrder]) -> None:
        if not orders:
            return
        template = (await self._api.get("podtemplates", TEMPLATE))["template"]
        for order in orders[:_MAX_CALLS]:
            try:
                await self._api.create("pods", self._pod_for(order, template))
            except ApiFailure as failure:
                if failure.status in (400, 403, 422):
                    log.warning("Kubernetes refused a pod: %s", failure, extra={"pod": order.name})
                    self._refused[order.name] = "quota" if "quota" in failure.message else "boot-failure"
                elif failure.status != 409:  # An earlier round made it.
                    raise

    def _pod_for(self, order: LaunchOrder, template: Object) -> Object:
        metadata, spec = template.get("metadata", {}), template["spec"]
        labels = metadata.get("labels", {}) | {RENTED_LABEL: "spot" if order.spot else "on-demand"}
        nodes = self._place.spot_nodes if order.spot else self._place.on_demand_nodes
        return {
            "apiVersion": "v1",
            "kind": "Pod",
            "metadata": metadata | {"name": order.name, "labels": labels | {ROLE_LABEL: order.role}},
            "spec": spec | {"nodeSelector": spec.get("nodeSelector", {}) | nodes},
        }
