"""Turns a sizer's pod counts into steps.

The reconciler compares what is wanted with what is rented, and names the pods to order, retire, or give another
role or model. Every step is harmless to repeat, so a lost order or a change of leader needs no special handling.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import replace
from typing import NamedTuple

from lanternfall.config.fleet import Fleet, Region
from lanternfall.config.pools import Pool
from lanternfall.controller.inventory import Rented
from lanternfall.controller.needs import Cover
from lanternfall.controller.policy import Intents, RegionObservation, Traffic
from lanternfall.protocol.needs import may_run
from lanternfall.protocol.sizing import LaunchOrder, PodRole

# The least and the usual number of decode pods, as multiples of those that decode would fill.
_MIN_DECODE, _USUAL_DECODE = 1.5, 3.0
_FULL = 0.9  # Roles are planned for a region at least this busy, since others may forward to it at any time.
_BUSY = 0.5  # Below this load, roles change only if decode is short of pods.
_TELLING = 0.1  # Below this the measured mix means little.
# The share of a region's pods that may change role at once, or half of its idle ones if that is more. They serve
# nothing meanwhile.
_TURNING_FRACTION = 0.05
_MAX_DECODE_FILL = 0.8  # Retiring a pod may leave the rest this full of running streams, which still grow.
_MAKING_WAY_FRACTION = 0.1
_SUREST = 3


class _Kind(NamedTuple):
    """All that decides whether a pod may be retired."""

    pool: Pool
    role: PodRole
    model: str
    sureness: int  # How sure it is to serve, up to `_SUREST`.
    takes_work: bool
    may_end: bool  # Not if it is owned, or is an order that may be in flight.


class _Stock:
    """One region's pods by kind, so that no step has to look at them all."""

    def __init__(
        self, pods: list[Rented], ordered: Mapping[str, LaunchOrder], ranks: Mapping[str, int]
    ) -> None:
        self.kinds: dict[_Kind, list[Rented]] = defaultdict(list)  # The last of each would be missed least.
        self._ordered = ordered
        for pod in sorted(pods, key=lambda pod: ranks.get(pod.order.name, math.inf))[::-1]:
            self.add(pod)

    def __iter__(self) -> Iterator[Rented]:
        return (pod for pods in self.kinds.values() for pod in reversed(pods))

    def __len__(self) -> int:
        return sum(map(len, self.kinds.values()))

    def add(self, pod: Rented) -> None:
        may_end = pod.order.name not in self._ordered and not pod.is_owned
        self.kinds[_Kind(pod.pool, pod.role, pod.model, _sureness(pod), pod.takes_work, may_end)].append(pod)

    def count(self, role: PodRole, *, pool: Pool | None = None, sureness: int = 0) -> int:
        kinds = [kind for kind in self.kinds if kind.role == role and kind.sureness >= sureness]
        return sum([len(self.kinds[kind]) for kind in kinds if pool in (None, kind.pool)])

    def of_pool(self, pool: Pool) -> int:
        return sum([len(pods) for kind, pods in self.kinds.items() if kind.pool == pool])

    def excess(self, role: PodRole, shares: Mapping[str, int]) -> dict[str, float]:
        """Returns how many pods of that role each model has beyond its share, which is stated in decode pods."""
        pods: Counter[str] = Counter()
        for kind, each in self.kinds.items():
            pods[kind.model] += len(each) * (kind.role == role)
        scale = 1.0 if role == "decode" else (pods.total() + 0.5) / max(sum(shares.values()), 1)
        return {model: pods[model] - scale * share for model, share in shares.items()}


class Reconciler:
    """Adds one slot's steps to the intents: which pods to order, which to retire, and which are to change role.

    Roles are chosen here, the same way for every sizer. A decode pod prefills on the lanes that decode leaves
    free, so too many decode pods cost nothing and too few cost a lot. The ratio therefore leans to decode, follows
    the load through the roles of pods that come and go anyway, and changes a serving pod's role only when decode
    is short.
    """

    def __init__(
        self, fleet: Fleet, intents: Intents, change_roles: bool, ranks: Mapping[str, int], cover: Cover
    ) -> None:
        """`ranks` names the pods that would be missed least, which have the lowest.

        No step puts a model outside its regions. Only a quota takes a pod that a need relies on.
        """
        self._fleet, self._cover = fleet, cover
        self._launched: list[Rented] = []
        self._taken: set[str] = set()  # The pods that these steps retire, or give another model.
        self.actions: list[str] = []
        self._launches = {order.name: order for order in intents.launch}
        self._retirements = list(intents.retire)
        self._turns = dict(intents.turn)
        self._changes = dict(intents.change)
        self._serial = intents.next_serial
        self._change_roles = change_roles
        self.ranks = ranks

    @property
    def intents(self) -> Intents:
        launch = tuple(self._launches.values())
        return Intents(launch, tuple(self._retirements), self._turns, self._serial, self._changes)

    def change_model(self, pod: Rented, model: str) -> None:
        if self._cover.relying_on(pod) or not may_run(self._fleet, model, pod.order.region):
            return
        self._cover.remove(pod)
        self._cover.add(replace(pod, model=model, is_changing_model=True))
        self._taken.add(pod.order.name)
        self._changes[pod.order.name] = model
        self.actions.append(f"change {pod.order.name} from {pod.model} to {model}")

    def launch(self, region: Region, pool: Pool, role: PodRole, model: str) -> Rented:
        assert may_run(self._fleet, model, region.name)
        name = region.pod_name(pool.name, self._serial)
        order = self._launches[name] = LaunchOrder(name, region.name, role, pool.market == "spot", model)
        self._serial += 1
        self.actions.append(f"launch {name} ({role}, {pool.market.replace('-', ' ')}) for {model}")
        self._launched.append(pod := Rented(order, pool, "booting", role, model))
        self._cover.add(pod)
        return pod

    def retire(self, pod: Rented) -> None:
        self._cover.remove(pod)
        self._taken.add(pod.order.name)
        self._retirements.append(pod.order.name)
        self.actions.append(f"retire {pod.order.name}")

    def replace(self, region: Region, pod: Rented, model: str, machines: list[str]) -> bool:
        """Retires a pod in favour of one with another model. Returns whether that must wait for its place.

        `machines` has the pool of each in the region, with those that are stopping, and gains the new one.
        """
        machines.append(pod.pool.name)
        if self._cover.relying_on(pod) or pod.is_owned or not may_run(self._fleet, model, region.name):
            return False
        self.retire(pod)
        if len(machines) > region.quota_pods or machines.count(pod.pool.name) > region.quota_of(pod.pool):
            return True
        self.launch(region, pod.pool, pod.role, model)
        return False

    def resize(
        self,
        region: Region,
        staying: list[Rented],
        wanted: Mapping[str, int],
        seen: RegionObservation,
        shares: Mapping[str, int],
        are_shares_binding: bool,
    ) -> None:
        """Whatever is wanted, this keeps the quota, each role's minimum, and the pods that running streams fill.

        `shares` are the decode pods that each model should have, which decides the models of those that come and
        go. If they are binding, further pods are replaced to reach them.
        """
        shares = {model: n for model, n in shares.items() if may_run(self._fleet, model, region.name)}
        # What was done for needs earlier in this decision counts towards the sizer's plan.
        early = [pod for pod in self._launched if pod.order.region == region.name]
        ordered = Counter([pod.pool for pod in early])
        gone = Counter([pod.pool for pod in staying if pod.order.name in self._taken - self._changes.keys()])
        staying = [
            replace(pod, model=self._changes[name], is_changing_model=True) if name in self._taken else pod
            for pod in staying
            if (name := pod.order.name) not in self._taken or name in self._changes
        ]
        pods, traffic = _Stock(staying + early, self._launches, self.ranks), seen.traffic
        rooms = {name: seen.supplies[name].room - ordered[pool] for name, pool in region.pool_named.items()}
        room = seen.room_pods - sum([not pod.pool.is_reserved for pod in early])
        usual = self._decode_pods(region, sum(wanted.values()), traffic, _USUAL_DECODE)
        minimums = _minimums(region)
        filled = math.ceil(traffic.decode_load_pods / _MAX_DECODE_FILL)

        def retire(pool: Pool | None, decode_pods: int, *, must: bool = False) -> None:
            floors = minimums.copy()
            floors["decode"] = max(minimums["decode"], len(pods) > 1, decode_pods)
            role: PodRole = "decode" if pods.count("decode") > usual else "prefill"
            is_over = pool is not None and pods.of_pool(pool) > region.quota_of(pool)
            self._retire(pods, pool, role, floors, shares, must=must, is_over_quota=is_over)

        def launch(pool: Pool | None, role: PodRole) -> None:
            nonlocal room
            choices = (region.pool_named[name] for name in seen.choices if rooms[name] > 0)
            if shares and (pool := pool or next(choices, None)) and (room > 0 or pool.is_reserved):
                excess = pods.excess(role, shares)
                pods.add(self.launch(region, pool, role, min(excess, key=excess.__getitem__)))
                rooms[pool.name] -= 1
                room -= not pool.is_reserved

        changes = {pool: wanted[n] - seen.supplies[n].rented for n, pool in region.pool_named.items()}
        for pool, change in changes.items():
            for _ in range(-change - gone[pool]):
                retire(pool, filled)
        # The region's quota may have been lowered, or be filled by pods that are to be replaced.
        for _ in range(len(pods) + _making_way(region, seen) - region.quota_pods):
            retire(None, 0, must=True)
        for pool, change in changes.items():
            for _ in range(change - ordered[pool]):
                # Pods that are kept only until these can take their place do not count.
                kept = [min(pods.count("decode", pool=each), wanted[each.name]) for each in changes]
                launch(pool, "decode" if sum(kept) < usual else "prefill")
        for _ in range(room if are_shares_binding else 0):
            if _is_uneven(pods.excess("decode", shares)):
                retire(None, 0)
                launch(None, "decode")
        if region.prefill_profile == region.decode_profile:  # Otherwise the roles are different machines.
            self._turn(region, list(pods), traffic)

        # A sizer counts pods of either role alike. It will retire whichever the minimums leave over.
        roles = Counter([self._turns.get(pod.order.name, pod.role) for pod in pods if not pod.is_doubted])
        for role, minimum in minimums.items():
            short = minimum - roles[role]
            for _ in range(min(short, room)):
                launch(None, role)
            if minimum > pods.count(role) and short > 0 and len(pods) >= region.quota_pods:
                self._retire(pods, None, role, minimums, shares)  # Only the other role has one to spare.

    def _decode_pods(self, region: Region, pods: int, traffic: Traffic, margin: float) -> int:
        decode_pods = math.ceil(pods * (region.decode_pods / region.pods if region.pods else 1) - 1e-9)
        if self._change_roles and traffic.load_pods > _TELLING * pods:
            share = traffic.decode_load_pods / traffic.load_pods
            decode_pods = math.ceil(margin * share * _FULL * pods)
        least = _minimums(region)["decode"]
        return min(max(min(decode_pods, pods - region.min_prefill_pods), least), pods)

    def _retire(
        self,
        pods: _Stock,
        pool: Pool | None,
        role: PodRole,
        floors: dict[PodRole, int],
        shares: Mapping[str, int],
        *,
        must: bool = False,
        is_over_quota: bool = False,
    ) -> None:
        """Retires a pod that does not serve, or else the emptiest of the richest model.

        With no `pool`, it is one of any rented pool. A pool over its quota keeps a pod for a need only if
        another pool could take its place.
        """
        # No pod gives way to one that is less sure to serve. An order for spot may yet be refused.
        spare = {(r, n) for r in floors for n in range(_SUREST + 1) if pods.count(r, sureness=n) > floors[r]}
        excess = {each: pods.excess(each, shares) for each in floors}

        def reluctance(kind: _Kind) -> tuple[float, ...]:
            rank = self.ranks.get(pods.kinds[kind][-1].order.name, math.inf)
            richness = excess[kind.role].get(kind.model, math.inf)
            in_pool = pods.of_pool(kind.pool) if must else 0
            fits = in_pool <= kind.pool.quota_pods(len(pods))
            return fits, kind.takes_work, kind.role != role, -richness, rank

        kinds = [kind for kind, each in pods.kinds.items() if each and kind.may_end]
        kinds = [kind for kind in kinds if (kind.pool == pool if pool else not kind.pool.is_reserved)]
        kinds = [kind for kind in kinds if (kind.role, kind.sureness) in spare]
        free = [kind for kind in kinds if not self._cover.relying_on(pods.kinds[kind][-1])]
        if is_over_quota and not free:
            free = [kind for kind in kinds if not self._cover.can_be_succeeded(pods.kinds[kind][-1])]
        if kinds := free or kinds * must:
            self.retire(pods.kinds[min(kinds, key=reluctance)].pop())

    def _turn(self, region: Region, pods: list[Rented], traffic: Traffic) -> None:
        serving = [pod for pod in pods if pod.phase == "serving"]
        decode_pods = sum([pod.role == "decode" for pod in serving])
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
        turning = sum(pod.order.name in self._turns for pod in pods)
        at_once = max(math.ceil(_TURNING_FRACTION * len(pods)), int(len(serving) - traffic.load_pods) // 2)
        count = min(count, at_once - turning)
        others = [p for p in serving if p.role == "prefill" and p.takes_work and not p.is_changing_model]
        for pod in [p for p in others if p.order.name not in self._turns][: max(count, 0)]:
            self._turns[pod.order.name] = "decode"
            self.actions.append(f"turn {pod.order.name} to decode")


def _minimums(region: Region) -> dict[PodRole, int]:
    decode_pods = max(region.min_decode_pods, min(region.decode_pods, 1))  # A region may be for prefill only.
    return {"decode": decode_pods, "prefill": region.min_pods - decode_pods}


def _making_way(region: Region, seen: RegionObservation) -> int:
    """The room to make, a little at a time, for missing reserved pods and for successors of those over a quota."""
    pools = [(region.pool_named[name], each) for name, each in seen.supplies.items()]
    missing = sum(pool.pods - each.rented for pool, each in pools if pool.is_reserved and each.in_stock)
    owed = max(missing, -sum(min(each.room, 0) for _, each in pools))
    return 0 if seen.booting.pods else min(owed, math.ceil(_MAKING_WAY_FRACTION * seen.rented.pods))


def _sureness(pod: Rented) -> int:
    if pod.phase == "booting":
        return 1 if pod.order.spot else 2
    return 0 if pod.is_unhealthy else _SUREST


def _is_uneven(excess: Mapping[str, float]) -> bool:
    return min(excess.values()) <= -1 and max(excess.values()) >= 1
