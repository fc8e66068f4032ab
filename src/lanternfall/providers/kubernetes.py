"""Rents pods from Kubernetes, with one cluster or namespace for each region.

Kubernetes cannot fence out a deposed leader's orders. So each region's desired pods are kept in one ConfigMap with
the leader's term, written by compare-and-set, and a reconcile loop makes the real pods match it.
"""

import asyncio
import logging
import math
import time
import zlib
from base64 import b64decode, b64encode
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping
from datetime import datetime
from functools import partial
from hashlib import blake2s
from pathlib import Path
from typing import TypeVar

import msgspec
from lightkube.operators import exists
from msgspec import Struct, field

from lanternfall.config.errors import InputError
from lanternfall.config.fleet import Fleet, Region
from lanternfall.controller.provider import list_prices
from lanternfall.protocol.node import Node
from lanternfall.protocol.sizing import Ending, Instance, LaunchOrder, Listing
from lanternfall.providers.kubernetes_api import (
    KARPENTER_TAINT,
    Api,
    ApiFailure,
    Mirror,
    Object,
    Place,
    conditions_of,
    is_ready,
    is_terminating,
    outline_of,
)
from lanternfall.providers.kubernetes_pace import RecentPeak, RollProgress
from lanternfall.providers.prices import PriceFeed

log = logging.getLogger(__name__)

T = TypeVar("T")

_KARPENTER_MARKET = "karpenter.sh/capacity-type"
_UNREACHABLE_TAINT = "node.kubernetes.io/unreachable"
_TAINT_LAG_S = 2.0  # What we allow from the cloud's notice to its taint.
AWAIT_FENCE_S = 15.0


def price_feeds(places: dict[str, Place], directory: Path) -> dict[str, PriceFeed]:
    return {
        region: PriceFeed(place.price_command, place.price_every_s, directory, {})
        for region, place in places.items()
        if place.price_command
    }


def _if_going(notice_taints: Collection[str], node: Object) -> Object | None:
    """Keeps a Node that is under notice, with the Unix time at which its taints were written, or is unreachable.

    Karpenter has one taint for every disruption, and sets it for a plan that it may give up. A reclaim is of a spot
    Node, and deletes it too. Anything else is its own choice, which a budget may delay.
    """
    keys, metadata = {taint["key"] for taint in node.get("spec", {}).get("taints", ())}, node["metadata"]
    if not (is_terminating(node) and metadata.get("labels", {}).get(_KARPENTER_MARKET, "spot") == "spot"):
        keys.discard(KARPENTER_TAINT)
    if keys.isdisjoint(notice_taints):
        return {"is_unreachable": True} if _UNREACHABLE_TAINT in keys else None
    written_at = [
        datetime.fromisoformat(each["time"]).timestamp()
        for each in metadata.get("managedFields", ())
        if "time" in each and "f:taints" in each.get("fieldsV1", {}).get("f:spec", ())
    ]
    if written_at and KARPENTER_TAINT in keys:  # A plan may have tainted it long before.
        written_at.append(datetime.fromisoformat(metadata["deletionTimestamp"]).timestamp())
    return {"tainted_at": max(written_at, default=math.inf)}


_KEPT_ENDINGS = 200
# From the order, in boot times: how long a node autoscaler has to schedule a pod, and the pod to be ready.
_SCHEDULE_BOOTS, _READY_BOOTS = 2, 5
_MIN_BOOT_S = 60.0


class PodRental(Struct):
    order: LaunchOrder
    ordered_at: float  # Unix time. It is only shown: a wall clock may be set, and leaders' clocks may differ.
    made: bool = False  # Its pod has been seen. If that goes, it is not made again.
    booted: bool = False
    is_outdated: bool = False  # Its template has changed, and its turn to be replaced has come.


class DesiredPods(Struct):
    """One region's desired state: which pods should exist, which have ended, and the newest term that it has seen.

    Kubernetes cannot make creating a pod conditional on anything else, so orders are not acted on directly. They
    go into this desired state, which is one ConfigMap and is written by compare-and-set. The term and the orders
    therefore change together or not at all, and pods are then made to match. Nothing here does I/O.
    """

    term: int = 0
    rentals: dict[str, PodRental] = field(default_factory=dict)
    endings: dict[str, Ending] = field(default_factory=dict)

    def launch(self, order: LaunchOrder, quota_pods: int, now: float) -> None:
        if order.name not in self.rentals and order.name not in self.endings:
            self.rentals[order.name] = PodRental(order, now)
            if len(self.rentals) > quota_pods:
                self.end(order.name, "quota")

    def end(self, name: str, ending: Ending) -> None:
        if self.rentals.pop(name, None):
            self.endings[name] = ending
            self.endings = dict(list(self.endings.items())[-_KEPT_ENDINGS:])

    def observe(
        self, pods: Mapping[str, Object], made: Iterable[str], waited: Mapping[str, float], has_pools: bool
    ) -> None:
        """`made` names the pods known to have been made before `pods` was listed. `waited` is in boot times."""
        for name in set(made) - pods.keys():
            self.end(name, "preempted")
        for name, pod in pods.items():
            if not (rental := self.rentals.get(name)):
                continue
            rental.made, rental.booted = True, rental.booted or is_ready(pod)
            boots = 0.0 if rental.booted else waited.get(name, 0.0)
            if pod.get("status", {}).get("phase") in ("Failed", "Succeeded"):
                self.end(name, "preempted" if rental.booted else "boot-failure")
            elif boots > _SCHEDULE_BOOTS and conditions_of(pod).get("PodScheduled") == "False":
                self.end(name, "stock-out" if rental.order.spot or has_pools else "boot-failure")
            elif boots > _READY_BOOTS:
                self.end(name, "boot-failure")

    def roll(self, outdated: list[str], region: Region) -> None:
        """Takes one step in replacing those pods. Call it only once the last step has been made good.

        The pod whose turn has come is listed as under notice, so the controller orders its successor, and it
        serves until the next step. It stays longer if its going could leave a gap that no new pod fills.
        """
        for name in outdated:
            if self.rentals[name].is_outdated and self._is_replaceable(name, outdated, region):
                self.end(name, "ended")
        for name, rental in self.rentals.items():
            rental.is_outdated = name in outdated[:1]

    def _is_replaceable(self, name: str, outdated: list[str], region: Region) -> bool:
        """After a failed start, a pod of its model must have started since, or from its pool's new template."""
        pool, model = region.pool_named_in(name), self.rentals[name].order.model
        in_pool = {each for each in self.rentals if region.pool_named_in(each) is pool}
        if pool and pool.is_reserved and len(in_pool) < pool.pods:
            return False  # Rented stand-ins would hide the failures of its own pods.
        last, ending = next(reversed(self.endings.items()), (name, None))
        serial = {each: int(each.rpartition("-")[2]) for each in (last, *self.rentals)}
        proofs = in_pool.difference(outdated) | {each for each in self.rentals if serial[each] > serial[last]}
        is_failing = ending in ("boot-failure", "stock-out")
        return not is_failing or any(self.rentals[each].order.model == model for each in proofs)

    def instances(self, noticed: Collection[str]) -> list[Instance]:
        return [
            Instance(rental.order, "noticed")
            if rental.is_outdated or name in noticed
            else Instance(rental.order, "running" if rental.booted else "booting")
            for name, rental in self.rentals.items()
        ]


def _digest(template: Object) -> str:
    return blake2s(msgspec.json.encode(template["template"], order="sorted"), digest_size=8).hexdigest()


CONFIG_MAP, BUDGET = "pod-book", "pod"
TEMPLATE_LABEL = "lanternfall/template-digest"
RENTED_LABEL, ROLE_LABEL = "lanternfall/rented", "lanternfall/first-role"
_MAX_CALLS = 200  # In one round, so that a large order does not hold up the listing.
_CALLS_AT_ONCE = 20
_IDLE_S = 5.0  # With no order and no news from a watch, the book is read and timeouts are checked this often.
_MAX_PLAIN_BYTES = 1_000_000  # A ConfigMap holds 1 MiB, which is about 5,800 pods until they are compressed.


async def _call_each(call: Callable[[T], Awaitable[None]], arguments: list[T]) -> None:
    for first in range(0, min(len(arguments), _MAX_CALLS), _CALLS_AT_ONCE):
        calls = map(call, arguments[first : first + _CALLS_AT_ONCE])
        for error in filter(None, await asyncio.gather(*calls, return_exceptions=True)):
            if not (isinstance(error, ApiFailure) and error.status in (404, 409)):  # Already gone, or made.
                raise error


class RegionPool:
    """Makes one region's pods match its desired state.

    A round takes the pods from its watch, *then* reads the desired state, writes it if anything changed, and
    only then makes and deletes pods. That order is what makes a deposed leader's unfinished round harmless:

    - A pod is made only once it is in the desired state. So one that was listed, and is not in the desired state
      that was read afterwards, has been ended, and deleting it is right whoever leads by then.
    - A pod that is made late, after a new leader has ended it, is just such a stray, and goes in the next round.

    They are not a Deployment's pods, because the controller chooses which one goes, and drains it first. They
    need an owner, so that `kubectl drain` evicts them, and so that they go with the release. That is the budget, if
    this keeps one, since a template goes as soon as its model is removed. Otherwise it is their template.

    A budget cannot save a machine that the cloud is taking back, and would only keep the news from its pods. So the
    pods of a Node with a notice's taint are deleted, which no budget can refuse, and are told when it will go.
    """

    def __init__(
        self, api: Api, place: Place, fleet: Fleet, region: Region, now_s: Callable[[], float]
    ) -> None:
        self.term = 0  # These three are as of the last round that reached the desired state.
        self.instances: list[Instance] = []
        self.endings: dict[str, Ending] = {}
        self.stopping: list[LaunchOrder] = []  # Ended, but still draining.
        self._api, self._place, self._region = api, place, region
        self._now_s, self._boot_s = now_s, max(fleet.boot_s, _MIN_BOOT_S)
        self.reclaimed_nodes = Mirror(api, "nodes", {}, partial(_if_going, place.notice_taints))
        self.pods = Mirror(api, "pods", {RENTED_LABEL: exists()}, outline_of)
        self._watched: set[str] = set()  # The pods that the watch had shown by the last round.
        self._ordered: set[str] = set()  # Those that the last round may have made.
        self.reclaimed_at_s: dict[str, float] = {}  # By pod: when its machine will be gone.
        self._calm_s = now_s()  # The last round of this term that could see the Nodes' taints.
        self._first_seen_s: dict[str, float] = {}  # A new process starts every boot's time again.
        self._gone_by_s: dict[str, float] = {}  # And every grace period.
        self._made: list[str] = []
        self._refused: dict[str, Ending] = {}
        # By then the controller has replaced any pod that it lost.
        self._settling_s = 2 * fleet.sizing.slot_s
        self._changed_s = self._idle_until_s = now_s()
        self._progress, self._peak = RollProgress(self._settling_s), RecentPeak(fleet.sizing.slot_s)
        self._last_seen: object = None  # What the last round saw, if it left nothing to do.
        self._min_available: int | None = None  # The budget's, once it has been read in this term.

    async def round(
        self, term: int, launches: Collection[LaunchOrder], terminations: Collection[str]
    ) -> None:
        """Raises `ApiFailure`, after which the orders may or may not have been taken."""
        if self._place.notice_taints:
            self.reclaimed_nodes.keep_following()
        seen = term, dict(self.pods.objects), dict(self.reclaimed_nodes.objects)
        is_idle = self.pods.is_following and seen == self._last_seen and self._now_s() < self._idle_until_s
        if is_idle and not (launches or terminations):
            self._note_notices(term, (), {})
            return
        self._last_seen, self._idle_until_s = None, self._now_s() + min(_IDLE_S, self._settling_s)
        await self._reconcile(term, launches, terminations)
        rented = {each.order.name for each in self.instances}
        if self.term == term and rented == seen[1].keys() == self._watched and not self.reclaimed_at_s:
            self._last_seen = seen

    async def _reconcile(
        self, term: int, launches: Collection[LaunchOrder], terminations: Collection[str]
    ) -> None:
        pods = await self._pods()
        book, version = await self._read()
        desired, nodes = msgspec.json.decode(book, type=DesiredPods), self.reclaimed_nodes.objects
        going_nodes = {
            n: nodes[on] for n, pod in pods.items() if nodes and (on := pod["spec"].get("nodeName")) in nodes
        }
        reclaimed = self._note_notices(term, pods, going_nodes)
        noticed = reclaimed.keys() | self._gone_by_s.keys()
        if leading := term >= desired.term:
            desired.term = term
            waited = {
                name: (self._now_s() - at_s) / self._boot_s for name, at_s in self._first_seen_s.items()
            }
            desired.observe(pods, self._made, waited, bool(self._region.pools))
            for name, node in going_nodes.items():  # One that has booted may still serve until it is evicted.
                if "is_unreachable" in node and name in desired.rentals and not desired.rentals[name].booted:
                    desired.end(name, "preempted")
            for name, ending in self._refused.items():
                desired.end(name, ending)
            for name in terminations:
                desired.end(name, "ended")
            # One that is still draining uses its link quota, and so counts against the region's.
            draining = pods.keys() - desired.rentals.keys()
            for order in launches:
                desired.launch(order, self._region.quota_pods - len(draining), time.time())
            # Its successor may be waiting for its quota.
            is_draining = bool(pods.keys() - desired.rentals.keys())
            if is_draining or (term, desired.instances(noticed)) != (self.term, self.instances):
                self._changed_s = self._now_s()
            if term != self.term:
                self._progress.note_step()
            fit = self._fit_successors(desired, pods, noticed)
            is_made_good = self._progress.is_made_good(self._now_s(), desired.rentals, pods, fit)
            if is_made_good or self._now_s() > self._changed_s + self._settling_s:
                self._changed_s = self._now_s()
                await self._roll(desired, pods, is_made_good)
            if (after := msgspec.json.encode(desired)) != book:
                await self._write(after, version)
        booting = [name for name, rental in desired.rentals.items() if not rental.booted]
        self._first_seen_s = {name: self._first_seen_s.get(name, self._now_s()) for name in booting}
        self._made, self._refused = [name for name, rental in desired.rentals.items() if rental.made], {}
        if desired.term != self.term:  # Another leader may have written it.
            self._min_available = None
        self.term, self.endings = desired.term, desired.endings
        self.instances = desired.instances(noticed)
        self.stopping = [
            LaunchOrder(name, self._region.name, "decode", pod["metadata"]["labels"][RENTED_LABEL] == "spot")
            for name, pod in pods.items()
            if name not in desired.rentals
        ]
        if leading:
            going = (pods.keys() - desired.rentals.keys() | reclaimed.keys()) - self._gone_by_s.keys()
            await _call_each(partial(self._api.delete, "pods"), sorted(going))
            await self._make([rental.order for rental in desired.rentals.values() if not rental.made])
            await self._update_budget(len(pods.keys() - booting))

    def close(self) -> None:
        self.reclaimed_nodes.close()
        self.pods.close()

    def _note_notices(
        self, term: int, pods: Collection[str], nodes: Mapping[str, Object]
    ) -> dict[str, float]:
        """Times each notice from the writing of its taint, or from the last look at the Nodes if that is earlier.

        While the API server is away, a taint can no more be written than read. `nodes` is by pod.
        """
        now_s, known = self._now_s(), self.reclaimed_at_s
        calm_s = self._calm_s if term == self.term else now_s
        self._calm_s = calm_s if self.reclaimed_nodes.failure else now_s
        self.reclaimed_at_s = {name: at_s for name, at_s in known.items() if name in pods}
        for name, node in nodes.items():
            if "tainted_at" in node and name not in known:
                tainted_s = min(calm_s, now_s - time.time() + node["tainted_at"])
                self.reclaimed_at_s[name] = tainted_s + self._region.preemption_notice_s - _TAINT_LAG_S
        return self.reclaimed_at_s

    async def _pods(self) -> dict[str, Object]:
        """Leaves out those whose grace period is over. On a dead machine, one stays listed until its Node goes."""
        # Another leader may have seen a pod that our watch has yet to, and it must not be taken for lost.
        # Nor may one that we have just made go unseen, or it would be made again if it were lost.
        listed = await self.pods.read(
            self._ordered.union(self._made).difference(self._watched, self._refused)
        )
        self._watched, self._ordered, now_s = set(listed), set(), self._now_s()
        self._gone_by_s = {
            name: self._gone_by_s.get(name, now_s + pod["metadata"]["deletionGracePeriodSeconds"])
            for name, pod in listed.items()
            if is_terminating(pod)
        }
        for name, gone_by_s in self._gone_by_s.items():
            if now_s > gone_by_s:
                del listed[name]
        return listed

    def _fit_successors(
        self, desired: DesiredPods, pods: Mapping[str, Object], noticed: Collection[str]
    ) -> list[str]:
        """The serving pods that could take the place of the one whose turn it is. None can while any pod fails."""
        staying = {name: each for name, each in desired.rentals.items() if name not in noticed}
        serving = {name for name in staying if name in pods and is_ready(pods[name])}
        if any(each.booted and name not in serving for name, each in staying.items()):
            return []
        turn = next((each.order for each in staying.values() if each.is_outdated), None)
        if turn is None:
            return list(serving)
        of_model = [name for name, each in staying.items() if each.order.model == turn.model]
        alike = [n for n in of_model if self._template_of(staying[n].order) == self._template_of(turn)]
        return [name for name in (of_model if serving.issuperset(alike) else alike) if name in serving]

    async def _roll(self, desired: DesiredPods, pods: Mapping[str, Object], is_made_good: bool) -> None:
        names = {pod: self._template_of(each.order) for pod, each in desired.rentals.items() if pod in pods}
        digests = {name: _digest(each) for name, each in (await self._templates(names.values())).items()}
        made_from = {name: pod["metadata"]["labels"].get(TEMPLATE_LABEL, "") for name, pod in pods.items()}
        differing = [pod for pod, template in names.items() if digests.get(template) != made_from[pod]]
        if not (differing or any(rental.is_outdated for rental in desired.rentals.values())):
            self._progress.note_step()
            return
        serving = {name for name, pod in pods.items() if is_ready(pod) and not is_terminating(pod)}
        if is_made_good or serving == pods.keys() == desired.rentals.keys():
            desired.roll([pod for pod in differing if names[pod] in digests and pod in serving], self._region)
            self._progress.note_step(names.keys() - desired.rentals.keys())
            return
        for pod in differing:  # A template's fault may be why, and that has been mended or removed.
            if not desired.rentals[pod].booted:
                desired.end(pod, "boot-failure")

    async def _update_budget(self, booted: int) -> None:
        """Kubernetes takes `maxUnavailable` only for owners that it can scale, so this keeps `minAvailable`.

        That follows the region's recent peak down, or else each eviction would allow the next. `booted` counts
        the pods that are draining too, since their successors may be waiting for their quota.
        """
        if self._place.max_unavailable is None:
            return
        staying = sum(instance.state != "noticed" for instance in self.instances)
        spare, written = self._place.max_unavailable, self._min_available
        if written is None:
            written = (await self._api.get("poddisruptionbudgets", BUDGET))["spec"].get("minAvailable", -1)
            self._peak.note(self._now_s(), written + spare)
        peak = self._peak.note(self._now_s(), max(staying, booted))
        if (wanted := max(staying - spare, min(written, peak - spare), 0)) != written:
            await self._api.patch("poddisruptionbudgets", BUDGET, {"spec": {"minAvailable": wanted}})
            written = wanted
        self._min_available = written

    def _template_of(self, order: LaunchOrder) -> str:
        """Each listed pool has templates of its own, since GPUs differ in their resources, taints and flags."""
        name, pool = self._place.templates.get(order.model, "pod"), self._region.pool_named_in(order.name)
        return f"{name}.{pool.name}" if pool else name

    async def _templates(self, names: Iterable[str]) -> dict[str, Object]:
        """Returns those PodTemplates that exist, by name."""
        templates = {}
        for name in set(names):
            try:
                templates[name] = await self._api.get("podtemplates", name)
            except ApiFailure as failure:
                if failure.status != 404:
                    raise
        return templates

    async def _read(self) -> tuple[bytes, str | None]:
        try:
            stored = await self._api.get("configmaps", CONFIG_MAP)
        except ApiFailure as failure:
            if failure.status != 404:
                raise
            return b"{}", None
        packed = stored.get("binaryData", {}).get("packed")
        book = zlib.decompress(b64decode(packed)) if packed else stored["data"]["book"].encode()
        return book, stored["metadata"]["resourceVersion"]

    async def _write(self, desired: bytes, version: str | None) -> None:
        is_plain = len(desired) <= _MAX_PLAIN_BYTES
        content: Object = {
            "apiVersion": "v1",
            "kind": "ConfigMap",
            "data": {"book": desired.decode() if is_plain else ""},
            "binaryData": {"packed": "" if is_plain else b64encode(zlib.compress(desired)).decode()},
        }
        if version is None:
            await self._api.create("configmaps", content | {"metadata": {"name": CONFIG_MAP}})
        else:
            content["metadata"] = {"resourceVersion": version}
            await self._api.patch("configmaps", CONFIG_MAP, content)

    async def _make(self, orders: list[LaunchOrder]) -> None:
        templates = await self._templates(map(self._template_of, orders[:_MAX_CALLS]))
        has_budget = templates and self._place.max_unavailable is not None
        budget = await self._api.get("poddisruptionbudgets", BUDGET) if has_budget else None
        await _call_each(lambda order: self._make_one(order, templates, budget), orders)

    async def _make_one(
        self, order: LaunchOrder, templates: Mapping[str, Object], budget: Object | None
    ) -> None:
        if not (template := templates.get(name := self._template_of(order))):
            log.warning("there is no PodTemplate %s", name, extra={"pod": order.name})
            self._refused[order.name] = "boot-failure"
            return
        self._ordered.add(order.name)
        try:
            await self._api.create("pods", self._pod_for(order, template, budget or template))
        except ApiFailure as failure:
            if failure.status not in (400, 403, 422):
                raise
            log.warning("Kubernetes refused a pod: %s", failure, extra={"pod": order.name})
            self._refused[order.name] = "quota" if "quota" in failure.message else "boot-failure"

    def _pod_for(self, order: LaunchOrder, template: Object, parent: Object) -> Object:
        metadata, spec = template["template"].get("metadata", {}), template["template"]["spec"]
        market = self._region.pool_of(order.name, spot=order.spot).market
        labels = metadata.get("labels", {}) | {RENTED_LABEL: market}
        labels |= {ROLE_LABEL: order.role, TEMPLATE_LABEL: _digest(template)}
        owner = {"apiVersion": parent["apiVersion"], "kind": parent["kind"], "controller": True}
        owner |= {key: parent["metadata"][key] for key in ("name", "uid")}
        nodes = {"spot": self._place.spot_nodes, "on-demand": self._place.on_demand_nodes}.get(market, {})
        # Kubernetes expands `$(NAME)` in a value, and reads `$$` as one dollar sign.
        model = {"name": "LANTERNFALL_MODEL", "value": order.model.replace("$", "$$")}
        containers = [each | {"env": [model, *each.get("env", ())]} for each in spec["containers"]]
        return {
            "apiVersion": "v1",
            "kind": "Pod",
            "metadata": metadata | {"name": order.name, "labels": labels, "ownerReferences": [owner]},
            "spec": spec | {"containers": containers, "nodeSelector": spec.get("nodeSelector", {}) | nodes},
        }


class KubernetesProvider:
    """The controller's `Provider`, over every region's `RegionPool`.

    Each region has at most one round in flight, and never waits for another region's. A listing is put together
    from each one's latest round. In a new term it waits until every region's desired state carries that term,
    which is the fence.

    The exception is a region whose API server stays away. Waiting for it would leave the rest unable to grow just
    when they must carry its traffic. So after a while listings go on without it, and say that it is unseen.
    Nothing is ordered or retired there until it is back, so a last write by an older leader does no harm.
    """

    def __init__(self, places: dict[str, Place], node: Node) -> None:
        fleet = node.config.fleet
        if missing := ", ".join(sorted(fleet.region_named.keys() - places.keys())):
            raise InputError(f"--kubernetes needs a table for every region, and lacks {missing}")
        self._now_s = node.io.now_s
        self._apis = {name: Api(places[name]) for name in fleet.region_named}
        self._pools = {
            region.name: RegionPool(self._apis[region.name], places[region.name], fleet, region, self._now_s)
            for region in fleet.regions
        }
        self._quotes = list_prices(fleet)
        self._rounds: dict[str, asyncio.Task[None]] = {}
        self._failing: dict[str, str] = {}  # By region, why its last round failed.
        self._term, self._term_since_s, self._number = 0, 0.0, 0
        self._fenced: set[str] = set()
        # Orders are kept only until the next listing. The controller repeats any that is lost.
        self._launches: dict[str, LaunchOrder] = {}
        self._terminations: set[str] = set()
        self._closing = asyncio.create_task(self._close_with_the_loop())

    def ask_listing(self, term: int, then: Callable[[Listing], None]) -> None:
        if term != self._term:
            self._term, self._term_since_s, self._fenced = term, self._now_s(), set()
            self._launches, self._terminations = {}, set()
        for region in self._pools.keys() - self._rounds.keys():
            # Orders for a region that we have not seen were made without knowing what it has.
            launches = [o for o in self._launches.values() if o.region == region and region in self._fenced]
            self._rounds[region] = asyncio.create_task(
                self._round(region, term, launches, self._terminations)
            )
        self._launches, self._terminations = {}, set()
        if len(self._fenced) == len(self._pools) or self._now_s() > self._term_since_s + AWAIT_FENCE_S:
            asyncio.get_running_loop().call_soon(then, self._listing())

    def launch(self, term: int, order: LaunchOrder) -> None:
        if term == self._term:
            self._launches[order.name] = order

    def terminate(self, term: int, name: str) -> None:
        if term == self._term:
            self._terminations.add(name)

    async def _close_with_the_loop(self) -> None:
        """A core is never told to stop, so it cannot tell us."""
        try:
            await asyncio.Future()
        finally:
            for pool in self._pools.values():
                pool.close()
            for api in self._apis.values():
                await api.aclose()

    async def _round(
        self, region: str, term: int, launches: list[LaunchOrder], terminations: set[str]
    ) -> None:
        try:
            await self._pools[region].round(term, launches, terminations)
            self._failing.pop(region, None)
            if term == self._term:
                self._fenced.add(region)
        except (ApiFailure, KeyError, ValueError, zlib.error) as error:
            why = str(error) if type(error) is ApiFailure else f"{CONFIG_MAP} may have been edited: {error!r}"
            if region not in self._failing:
                log.warning("cannot manage pods: %s", why, extra={"region": region})
            self._failing[region] = why
        finally:
            del self._rounds[region]

    def _listing(self) -> Listing:
        self._number += 1
        pools, now_s = self._pools.values(), self._now_s()
        troubles = [f"No pod can be rented or ended in {name} ({why})" for name, why in self._failing.items()]
        troubles += [
            f"Spot notices in {region} go unseen, since its Nodes cannot be watched ({failure})"
            for region, pool in self._pools.items()
            if (failure := pool.reclaimed_nodes.failure)
        ]
        return Listing(
            self._number,
            max(pool.term for pool in pools),
            [instance for pool in pools for instance in pool.instances],
            {name: ending for pool in pools for name, ending in pool.endings.items()},
            {region: quote for region, quote in self._quotes.items() if region not in self._failing},
            unseen=tuple(sorted(self._pools.keys() - (self._fenced - self._failing.keys()))),
            troubles=tuple(troubles),
            stopping=tuple([order for pool in pools for order in pool.stopping]),
            notices={
                name: max(at_s - now_s, 0.0) for pool in pools for name, at_s in pool.reclaimed_at_s.items()
            },
        )
