"""Every pod that is rented or ordered: the provider's listing, our intents and the cells' rosters, merged.

Nearly every pod is *settled*: it serves, reports, and is subject to no intent. Such a pod is looked at again only
when a listing, a roster or an intent names a change to it.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import Literal, NamedTuple, TypeVar

from msgspec.structs import replace

from lanternfall.config.fleet import Fleet
from lanternfall.config.pools import Pool
from lanternfall.controller.policy import Intents
from lanternfall.controller.telemetry import CellKey, Silence, Telemetry
from lanternfall.protocol.node import engine_urls
from lanternfall.protocol.sizing import Instance, LaunchOrder, Listing, PodRole, Standing

# An order that a listing still does not show is dropped. If it lands later, it is listed.
_ORDER_TIMEOUT_S = 15.0
_START_S = 30.0  # From the cloud's "running" to the pod's first report.
_DEAD_S = 180.0  # A pod that is ejected for this long, or silent in a region that we can hear, is replaced.
# A pod that is only likely to be gone stops counting towards its region's minimum after the first of these. If
# that brings it no neighbours, which could take its streams, it is ended after the second.
_DOUBTED_S, GIVEN_UP_S = 30.0, 900.0
_MAX_UNHEARD = 500  # Schedulers are asked about this many of a region's pods at once.

Phase = Literal["booting", "serving", "leaving"]
_Value = TypeVar("_Value")


@dataclass(frozen=True, slots=True)
class Rented:
    order: LaunchOrder
    pool: Pool
    phase: Phase
    role: PodRole  # The one that it has, or is changing to.
    model: str  # Likewise.
    standing: Standing | None = None  # None if it is silent.
    booted: bool = False
    is_unhealthy: bool = False  # It should be serving, but is ejected or silent, or its engine has failed.
    silence: Silence | None = None  # None if it reports.
    is_doubted: bool = False
    is_changing_model: bool = False
    is_owned: bool = False  # The fleet file lists its engine, so nothing may end it.

    @property
    def is_turning(self) -> bool:
        """For a pod that was told to change role: whether it has yet to say that it serves in the new one."""
        standing = self.standing
        return self.phase != "leaving" and (not standing or standing.draining or standing.role != self.role)

    @property
    def takes_work(self) -> bool:
        return self.standing is not None and not (self.standing.draining or self.is_unhealthy)


class Group(NamedTuple):
    region: str
    model: str
    role: PodRole


class Inventory:
    """It lives for one term. Its timers start again under a new leader, which then only waits longer."""

    def __init__(self, fleet: Fleet, telemetry: Telemetry) -> None:
        self.pods: dict[str, Rented] = {}
        self.by_region: dict[str, dict[str, Rented]] = {region: {} for region in fleet.region_named}
        self.settled: dict[Group, dict[str, Rented]] = defaultdict(dict)
        self.unsettled: dict[str, Rented] = {}
        self.unsettled_since_s: dict[str, float] = {}
        self.mistaken: dict[str, str] = {}  # By pod: the model that it was started for, if it runs another.
        self.cell_of: dict[str, CellKey] = {}  # For the pods that report.
        self.preempted: Counter[str] = Counter()  # By region. The reader clears it.
        self.next_serial = 0  # Above that of every name that the provider has listed.
        self._telemetry = telemetry
        self._regions = fleet.region_named
        self._owned = engine_urls(fleet) if fleet.has_pools else {}
        self._default_model = fleet.default_model.name
        self._instances: list[Instance] = []
        self._listed: dict[str, Instance] = {}
        self._running: Counter[str] = Counter()  # By region.
        self._rosters: dict[CellKey, Mapping[str, Standing]] = {}
        self._ordered_s: dict[str, float] = {}
        self._unwell_s: dict[str, float] = {}  # Since when a pod has been silent, ejected or draining.
        self._running_s: dict[str, float] = {}
        self._last_standing: dict[str, Standing] = {}  # Of every pod that has reported since it last booted.
        self._silences: dict[str, Silence] = {}
        self._noticed: set[str] = set()  # By their own word, which holds for as long as they are then silent.
        self._well_heard: set[str] = set()  # The regions in which at least half of the running pods report.

    def unheard(self, region: str) -> tuple[str, ...]:
        names = [name for name, pod in self.unsettled.items() if pod.silence and pod.order.region == region]
        return tuple(names[:_MAX_UNHEARD])

    def staying(self, region: str) -> list[Rented]:
        return [pod for pod in self.by_region[region].values() if pod.phase != "leaving"]

    def open_but_leaving(self, region: str) -> int:
        leaving = [p for p in self.unsettled.values() if p.order.region == region and p.phase == "leaving"]
        return sum(pod.takes_work for pod in leaving)

    def update(self, now_s: float, listing: Listing, intents: Intents) -> tuple[Intents, int]:
        """Returns the intents still to be carried out, and how many pods that we counted on were lost."""
        news = [*self._read_listing(listing), *self._read_rosters(now_s), *self._telemetry.suspects]
        stirred = dict.fromkeys([*self.unsettled, *news, *intents.retire, *intents.turn, *intents.change])
        listed = {name: self._listed[name] for name in stirred if name in self._listed}
        self._ordered_s = {o.name: self._ordered_s.get(o.name, now_s) for o in intents.launch}
        launch = tuple(
            order
            for order in intents.launch
            if order.name not in self._listed
            and order.name not in listing.endings
            and order.region in self.by_region
            and now_s - self._ordered_s[order.name] < _ORDER_TIMEOUT_S
        )
        self._note_health(now_s, listed, intents)
        noticed = [*self._telemetry.noticed, *self._noticed.intersection(self._silences)]
        self._noticed = (listed.keys() & noticed).difference(self._owned)
        doubted = {
            name
            for name, since_s in self._unwell_s.items()
            if self._silences.get(name) is Silence.LIKELY_GONE
            and listed[name].order.region not in self._well_heard
            and _DOUBTED_S < now_s - since_s < GIVEN_UP_S
        }
        dead = [n for n, since_s in self._unwell_s.items() if now_s - since_s > _DEAD_S and n not in doubted]
        retire = dict.fromkeys(n for n in [*intents.retire, *dead] if n in listed and n not in self._owned)

        pods = {
            o.name: Rented(o, self._pool_of(o), "booting", o.role, o.model or self._default_model)
            for o in launch
        }
        for name, instance in listed.items():
            phase = "leaving" if name in retire else self._phase(now_s, instance)
            pods[name] = self._describe(instance, phase, intents, name in doubted)
        turn = {name: role for name, role in intents.turn.items() if name in listed and pods[name].is_turning}
        change = {name: pod.model for name, pod in pods.items() if pod.is_changing_model}

        lost = self._lost(stirred.keys() - intents.retire, pods)
        for order in lost:
            is_taken = order.name in listed or listing.endings.get(order.name) == "preempted"
            if is_taken and not self._pool_of(order).is_reserved:
                self.preempted[order.region] += 1
        for name in stirred | pods:
            self._file(name, pods.get(name), name in turn)
        self.unsettled_since_s = {name: self.unsettled_since_s.get(name, now_s) for name in self.unsettled}
        return replace(intents, launch=launch, retire=tuple(retire), turn=turn, change=change), len(lost)

    def _read_listing(self, listing: Listing) -> list[str]:
        """Returns the names whose instances have changed."""
        changed = []
        if listing.instances is not self._instances:
            self._instances = listing.instances
            # Other regions have been removed, or are newer than this process. Their pods are the provider's affair.
            listed = {
                each.order.name: each for each in listing.instances if each.order.region in self.by_region
            }
            changed = _differing(self._listed, listed)
            for name in changed:
                for step, instance in ((-1, self._listed.get(name)), (1, listed.get(name))):
                    if instance and instance.state == "running":
                        self._running[instance.order.region] += step
                if name not in listed or listed[name].order != self._listed.get(name, listed[name]).order:
                    self._last_standing.pop(name, None)
                    self._running_s.pop(name, None)
            self._listed = listed
        serials = [name.rpartition("-")[2] for name in [*changed, *listing.endings]]
        self.next_serial = max([self.next_serial, *(int(each) + 1 for each in serials if each.isdecimal())])
        return changed

    def _read_rosters(self, now_s: float) -> list[str]:
        """Returns the names whose standing has changed."""
        before = self._rosters
        self._rosters = rosters = self._telemetry.rosters(now_s)
        changed = []
        for key in before | rosters:
            if before.get(key) is rosters.get(key):
                continue
            roster = rosters.get(key, {})
            for name in _differing(before.get(key, {}), roster):
                changed.append(name)
                self.cell_of.pop(name, None)
                # A pod that moves is in the rosters of two cells for a while.
                if cell := key if name in roster else next((k for k in rosters if name in rosters[k]), None):
                    self.cell_of[name] = cell
        return changed

    def _pool_of(self, order: LaunchOrder) -> Pool:
        return self._regions[order.region].pool_of(order.name, spot=order.spot)

    def _standing(self, name: str) -> Standing | None:
        cell = self.cell_of.get(name)
        return self._rosters[cell][name] if cell else None

    def _phase(self, now_s: float, instance: Instance) -> Phase:
        name = instance.order.name
        if instance.state == "noticed" or name in self._noticed:
            return "leaving"
        if instance.state == "booting":
            return "booting"
        is_starting = name not in self._last_standing and now_s - self._running_s[name] < _START_S
        return "booting" if is_starting else "serving"

    def _describe(self, instance: Instance, phase: Phase, intents: Intents, is_doubted: bool) -> Rented:
        order, name = instance.order, instance.order.name
        standing, last = self._standing(name), self._last_standing.get(name, order)
        model = last.model or self._default_model
        has_changed = (
            standing is not None and standing.model == intents.change.get(name) and not standing.draining
        )
        is_changing = name in intents.change and phase != "leaving" and not has_changed
        return Rented(
            order,
            self._pool_of(order),
            phase,
            role=intents.turn.get(name) or last.role,
            model=intents.change[name] if is_changing else model,
            standing=standing,
            booted=instance.state != "booting",
            is_unhealthy=phase == "serving" and name in self._unwell_s and name not in intents.turn,
            silence=self._silences.get(name),
            is_doubted=is_doubted,
            is_changing_model=is_changing,
            is_owned=name in self._owned,
        )

    def _file(self, name: str, pod: Rented | None, is_turning: bool) -> None:
        """Puts the pod where it now belongs, or forgets it if it is `None`."""
        if old := self.pods.get(name):
            group = Group(old.order.region, old.model, old.role)
            if not self.unsettled.pop(name, None):
                del self.settled[group][name]
                if not self.settled[group]:
                    del self.settled[group]
            if pod is None:
                del self.pods[name], self.by_region[old.order.region][name]
        self.mistaken.pop(name, None)
        if pod and pod.takes_work and not pod.is_changing_model and pod.order.model not in ("", pod.model):
            self.mistaken[name] = pod.order.model
        if pod:
            self.pods[name] = self.by_region[pod.order.region][name] = pod
            if pod.phase == "serving" and pod.takes_work and not (is_turning or pod.is_changing_model):
                self.settled[Group(pod.order.region, pod.model, pod.role)][name] = pod
            else:
                self.unsettled[name] = pod

    def _lost(self, names: Iterable[str], pods: dict[str, Rented]) -> list[LaunchOrder]:
        """Returns those of the pods that we counted on until now, and that are gone or going."""
        counted = [pod for name in names if (pod := self.pods.get(name)) and pod.phase != "leaving"]
        return [p.order for p in counted if p.order.name not in pods or pods[p.order.name].phase == "leaving"]

    def _note_health(self, now_s: float, listed: dict[str, Instance], intents: Intents) -> None:
        running = [name for name, instance in listed.items() if instance.state == "running"]
        reports = {name: standing for name in running if (standing := self._standing(name))}
        # The last report of a pod that has been restarted with another model may still be on a roster.
        self._last_standing |= {n: s for n, s in reports.items() if s.model == intents.change.get(n, s.model)}
        self._running_s = {name: self._running_s.get(name, now_s) for name in running}

        silent = Counter(listed[name].order.region for name in running if name not in reports)
        self._well_heard = {
            region
            for region, count in self._running.items()
            if count and silent[region] <= min(count - silent[region], _MAX_UNHEARD)
        }
        self._silences = {
            name: self._telemetry.meaning_of_silence(
                now_s, each.order.region, name, each.order.region in self._well_heard
            )
            for name, each in listed.items()
            if name not in self.cell_of
        }

        def unwell(name: str) -> bool:
            if name not in reports:
                return self._silences[name] is not Silence.MAY_SERVE
            if (model := intents.change.get(name)) and model != reports[name].model:
                return listed[name].order.model == model  # If so, it has come back with the wrong model.
            return reports[name].draining or self._telemetry.is_ejected(
                now_s, listed[name].order.region, name
            )

        # A provider may list a pod as under notice just because it is silent. It is given up as any other is.
        lost = [n for n in self._silences if listed[n].state == "noticed" and n in self._last_standing]
        self._unwell_s = {name: self._unwell_s.get(name, now_s) for name in running + lost if unwell(name)}


def _differing(old: Mapping[str, _Value], new: Mapping[str, _Value]) -> list[str]:
    changed = [name for name, value in new.items() if (was := old.get(name)) is not value and was != value]
    return changed + sorted(old.keys() - new.keys())
