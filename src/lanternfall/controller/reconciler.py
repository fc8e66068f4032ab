"""Turns a sizer's pod counts into steps, and defines the provider that carries them out.

The reconciler compares what is wanted with what is rented, and names the pods to order, retire or give another
role. Every step is harmless to repeat, so a lost order or a change of leader needs no special handling.
"""

import math
from collections import Counter
from collections.abc import Callable
from typing import Protocol

from msgspec.structs import replace

from lanternfall.config.fleet import Fleet, Region
from lanternfall.controller.observation import Rented, size_of
from lanternfall.controller.policy import Intents, RegionObservation, Size, Traffic
from lanternfall.protocol.node import Node
from lanternfall.protocol.sizing import (
    CLOUD_NODE,
    AskListing,
    Launch,
    LaunchOrder,
    Listing,
    PodRole,
    Quote,
    Terminate,
)


class Provider(Protocol):
    """Where pods come from.

    Orders may be lost or repeated, and none is answered: the controller repeats them until a listing shows the
    outcome. That is all it asks of a provider, with two guarantees. A name is launched at most once, and after a
    listing has been given for some term, orders from older terms have no effect.

    No call may block.
    """

    def ask_listing(self, term: int, then: Callable[[Listing], None]) -> None:
        """Answers later or never, and never with a listing older than one that it has given."""

    def launch(self, term: int, order: LaunchOrder) -> None: ...

    def terminate(self, term: int, name: str) -> None: ...


def list_prices(fleet: Fleet) -> dict[str, Quote]:
    """The fleet file's prices, for a provider that publishes none."""
    quotes = {}
    for region in fleet.regions:
        profile = fleet.profile_of(region.name, "decode")
        spot_usd_per_hour = profile.spot_usd_per_hour * region.spot_price_factor
        quotes[region.name] = Quote(spot_usd_per_hour, profile.on_demand_usd_per_hour)
    return quotes


class EmulatedProvider:
    """Rents from the emulated cloud, by messages to its node."""

    def __init__(self, node: Node) -> None:
        self._io = node.io
        # Random, so as not to repeat an earlier incarnation's.
        self._asked = self._answered = node.io.rng.getrandbits(60)
        self._term = 0
        self._then: Callable[[Listing], None] | None = None

    def ask_listing(self, term: int, then: Callable[[Listing], None]) -> None:
        if term != self._term:  # An answer to an earlier term's ask predates the fence.
            self._term, self._answered = term, self._asked
        self._asked += 1
        self._then = then
        self._io.send(CLOUD_NODE, AskListing(term, self._asked))

    def launch(self, term: int, order: LaunchOrder) -> None:
        self._io.send(CLOUD_NODE, Launch(term, order))

    def terminate(self, term: int, name: str) -> None:
        self._io.send(CLOUD_NODE, Terminate(term, name))

    def on_listing(self, sender: str, listing: Listing) -> None:
        if self._then and self._answered < listing.number <= self._asked:
            self._answered = listing.number
            self._then(listing)


# The least and the usual number of decode pods, as multiples of those that decode would fill.
_MIN_DECODE, _USUAL_DECODE = 1.5, 3.0
_FULL = 0.9  # Roles are planned for a region at least this busy, since others may forward to it at any time.
_BUSY = 0.5  # Below this load, roles change only if decode is short of pods.
_TELLING = 0.1  # Below this the measured mix means little.
# The share of a region's pods that may change role at once, or half of its idle ones if that is more. They serve
# nothing meanwhile.
_TURNING_FRACTION = 0.05
_MAX_DECODE_FILL = 0.8  # Retiring a pod may leave the rest this full of running streams, which still grow.


class Reconciler:
    """Adds one slot's steps to the intents: which pods to order, which to retire, and which are to change role.

    Roles are chosen here, the same way for every sizer. A decode pod prefills on the lanes that decode leaves
    free, so too many decode pods cost nothing and too few cost a lot. The ratio therefore leans to decode, follows
    the load through the roles of pods that come and go anyway, and changes a serving pod's role only when decode
    is short.
    """

    def __init__(self, intents: Intents, change_roles: bool) -> None:
        self.intents = intents
        self.actions: list[str] = []
        self._change_roles = change_roles

    def resize(self, region: Region, pods: list[Rented], wanted: Size, seen: RegionObservation) -> None:
        """Whatever is wanted, this keeps the quota, each role's minimum, and the pods that running streams fill."""
        pods, rented, traffic = list(pods), size_of(pods), seen.traffic
        usual = self._decode_pods(region, wanted.pods, traffic, _USUAL_DECODE)
        minimums, serial = _minimums(region), self.intents.next_serial
        filled = math.ceil(traffic.decode_load_pods / _MAX_DECODE_FILL)

        def retire(spot: bool | None, decode_pods: int) -> None:
            floors = minimums.copy()
            floors["decode"] = max(minimums["decode"], len(pods) > 1, decode_pods)
            self._retire(pods, spot, "decode" if _count(pods, "decode") > usual else "prefill", floors)

        changes = (True, wanted.spot - rented.spot), (False, wanted.on_demand - rented.on_demand)
        for spot, change in changes:
            for _ in range(-change):
                retire(spot, filled)
        for _ in range(len(pods) - region.quota_pods):  # It has been lowered.
            retire(None, 0)
        for spot, change in changes:
            for _ in range(change):
                # Pods that are kept only until these can take their place do not count.
                others = [pod for pod in pods if pod.order.spot != spot]
                staying = min(_count(others, "decode"), wanted.on_demand if spot else wanted.spot)
                decode_pods = _count(pods, "decode") - _count(others, "decode") + staying
                self._launch(region, pods, spot, "decode" if decode_pods < usual else "prefill")
        if region.prefill_profile == region.decode_profile:  # Otherwise the roles are different machines.
            self._turn(region, pods, traffic)
        self._keep_minimums(
            region, pods, seen.spot_in_stock, seen.room_pods + serial - self.intents.next_serial
        )

    def _keep_minimums(self, region: Region, pods: list[Rented], spot: bool, room_pods: int) -> None:
        """A sizer counts pods of either role alike. It will retire whichever this leaves over."""
        minimums = _minimums(region)
        for role, minimum in minimums.items():
            roles = [self.intents.turn.get(pod.order.name, pod.role) for pod in pods if not pod.is_doubted]
            short = minimum - roles.count(role)
            for _ in range(min(short, room_pods)):
                self._launch(region, pods, spot, role)
                room_pods -= 1
            if minimum > _count(pods, role) and short > 0 and len(pods) >= region.quota_pods:
                self._retire(pods, None, role, minimums)  # Only the other role has one to spare.

    def _decode_pods(self, region: Region, pods: int, traffic: Traffic, margin: float) -> int:
        decode_pods = math.ceil(pods * region.decode_pods / max(region.pods, 1) - 1e-9)
        if self._change_roles and traffic.load_pods > _TELLING * pods:
            share = traffic.decode_load_pods / traffic.load_pods
            decode_pods = math.ceil(margin * share * _FULL * pods)
        least = _minimums(region)["decode"]
        return min(max(min(decode_pods, pods - region.min_prefill_pods), least), pods)

    def _launch(self, region: Region, pods: list[Rented], spot: bool, role: PodRole) -> None:
        serial = self.intents.next_serial
        order = LaunchOrder(f"{region.name}-pod-{serial}", region.name, role, spot)
        pods.append(Rented(order, "booting", role))
        self.intents = replace(self.intents, launch=(*self.intents.launch, order), next_serial=serial + 1)
        self.actions.append(f"launch {order.name} ({role}, {'spot' if spot else 'on demand'})")

    def _retire(
        self, pods: list[Rented], spot: bool | None, role: PodRole, floors: dict[PodRole, int]
    ) -> None:
        """Retires the pod that is least missed: one that does not serve, or else the one with least KV cache."""
        # No pod gives way to one that is less sure to serve. An order for spot may yet be refused.
        counts = Counter((pod.role, _sureness(pod)) for pod in pods)
        candidates = [
            pod
            for pod in pods
            if spot in (None, pod.order.spot)
            and pod.order not in self.intents.launch  # It may be in flight: wait until it is listed.
            and sum(counts[pod.role, each] for each in range(_sureness(pod), _SUREST + 1)) > floors[pod.role]
        ]
        if candidates:
            pod = min(candidates, key=lambda p: (_takes_work(p), p.role != role, _memory_used(p)))
            pods.remove(pod)
            self.intents = replace(self.intents, retire=(*self.intents.retire, pod.order.name))
            self.actions.append(f"retire {pod.order.name}")

    def _turn(self, region: Region, pods: list[Rented], traffic: Traffic) -> None:
        serving = [pod for pod in pods if pod.phase == "serving"]
        decode_pods = _count(serving, "decode")
        busy = self._change_roles and traffic.load_pods >= _BUSY * len(serving)
        # When decode is what runs short, the region as a whole may look idle.
        tight = self._change_roles and _MIN_DECODE * traffic.decode_load_pods > decode_pods
        fewest = self._decode_pods(region, len(serving), traffic, _MIN_DECODE)
        if (busy or tight) and decode_pods < fewest:
            count = fewest - decode_pods
        elif self._change_roles and region.decode_pods and not decode_pods:  # It could serve nothing alone.
            count = 1
        else:
            return
        turning = sum(pod.order.name in self.intents.turn for pod in pods)
        at_once = max(math.ceil(_TURNING_FRACTION * len(pods)), int(len(serving) - traffic.load_pods) // 2)
        count = min(count, at_once - turning)
        others = [
            p for p in serving if p.role == "prefill" and p.usage and p.order.name not in self.intents.turn
        ]
        for pod in sorted(others, key=_memory_used)[: max(count, 0)]:
            self.intents = replace(self.intents, turn={**self.intents.turn, pod.order.name: "decode"})
            self.actions.append(f"turn {pod.order.name} to decode")


def _minimums(region: Region) -> dict[PodRole, int]:
    decode_pods = max(region.min_decode_pods, min(region.decode_pods, 1))  # A region may be for prefill only.
    return {"decode": decode_pods, "prefill": region.min_pods - decode_pods}


_SUREST = 3


def _sureness(pod: Rented) -> int:
    if pod.phase == "booting":
        return 1 if pod.order.spot else 2
    return 0 if pod.is_unhealthy else _SUREST


def _count(pods: list[Rented], role: PodRole) -> int:
    return sum(pod.role == role for pod in pods)


def _takes_work(pod: Rented) -> bool:
    return pod.usage is not None and not pod.is_unhealthy


def _memory_used(pod: Rented) -> float:
    return pod.usage.held_fraction + pod.usage.cached_fraction if pod.usage else 0.0
