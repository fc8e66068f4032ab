"""The engines that an operator's commands should have started, and the stage that each has reached."""

import math
from collections import Counter
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass, field
from enum import Enum

from msgspec import Struct
from msgspec import field as struct_field

from lanternfall.config.fleet import Fleet, Region
from lanternfall.controller.inventory import GIVEN_UP_S
from lanternfall.controller.telemetry import Silence
from lanternfall.protocol.needs import may_run
from lanternfall.protocol.node import POD_ROLES, Member
from lanternfall.protocol.sizing import Ending, Instance, LaunchOrder, PodRole

_KEPT_ENDINGS = 200
# How long a pod may be both out of the membership, and gone as far as all its schedulers can tell.
_ABSENT_S = 10.0
_MEMBERSHIP_LAPSES_S = 60.0  # A pod that was killed is listed for less than this.
_JOIN_BOOTS, _MIN_JOIN_S = 2, 60.0  # A machine whose pod has not joined by then has probably been taken back.
_MIN_BACKOFF_S, _MAX_BACKOFF_S = 5.0, 300.0
_STARTS_IN_A_ROUND = 100  # Spawning each holds up the controller's loop for a few milliseconds.


class RentalStage(Enum):
    ORDERED = "ordered"
    STARTING = "starting"
    BOOTING = "booting"
    RUNNING = "running"
    STOPPING = "stopping"


_UNSTARTED = RentalStage.ORDERED, RentalStage.STARTING


class EngineRental(Struct):
    order: LaunchOrder
    ordered_at: float  # Unix time, which is only shown. The other times are on the clock of `DesiredEngines`.
    stage: RentalStage = RentalStage.ORDERED
    staged_at: float = 0.0
    # Until then its `start` may be running somewhere, and a `stop` could overtake it.
    start_ends_by: float = 0.0
    starter: int = 0  # The incarnation of the controller that is to run `start`.
    absent_since: float | None = None
    doubted_since: float | None = None  # The same, but some scheduler that may be using it has not answered.
    is_overtaken: bool = False  # A later pod of its region has joined, so not every boot there is that slow.


@dataclass(frozen=True)
class Timeouts:
    command_s: float
    boot_s: float


@dataclass
class EngineFindings:
    """What one controller has seen since the desired state was last written."""

    members: Mapping[str, Member]
    silence_of: Callable[[str], Silence | None]
    removed_regions: Collection[str] = ()
    healthy: Collection[str] = ()
    # Each `start` that has exited, with its failure if it had one.
    starts: Mapping[str, Ending | None] = field(default_factory=dict)
    stopped: Collection[str] = ()


class DesiredEngines(Struct):
    """The desired state: which engines should exist, each one's stage, and the newest term that has written it.

    A shell command cannot be fenced, and says nothing afterwards about what it started. So this is kept in the
    store and written by compare-and-set, and no command runs before it asks for one:

        ORDERED ─▶ STARTING ─▶ BOOTING ─▶ RUNNING ─▶ STOPPING ─▶ gone
                   (start runs) (until its pod       (stop runs until it succeeds;
                                 is healthy)          every state can lead here)

    `start` is run at most once for a name, and `stop` at least once. A leader that dies during a `start` leaves
    its successor unsure, so the successor waits for the pod, and stops it if it does not come. Whether a pod
    exists is judged by the cluster's own membership, which also finds those that the desired state has lost or
    never stopped. But a pod that is cut off from the store may go on serving, so its schedulers must agree that it
    has gone. Nothing here does I/O.

    A wall clock may be set, and leaders' clocks may differ. So each leader counts on from the latest time that it
    finds here, by its monotonic clock. A change of leader can only make a wait longer.
    """

    term: int = 0
    rentals: dict[str, EngineRental] = struct_field(default_factory=dict)
    endings: dict[str, Ending] = struct_field(default_factory=dict)
    stopped_at: dict[str, float] = struct_field(default_factory=dict)  # By pod.
    # By region and listed pool: how many starts have failed in a row, and when the last did.
    failures: dict[str, tuple[int, float]] = struct_field(default_factory=dict)
    longest_boots_s: dict[str, float] = struct_field(
        default_factory=dict
    )  # By region, listed pool and model.

    def latest_time(self) -> float | None:
        times = [
            max(r.staged_at, r.absent_since or 0.0, r.doubted_since or 0.0) for r in self.rentals.values()
        ]
        times += [*self.stopped_at.values(), *(at for _, at in self.failures.values())]
        return max(filter(None, times), default=None)

    def launch(self, order: LaunchOrder, unix_time: float) -> None:
        if order.name not in self.rentals and order.name not in self.endings:
            self.rentals[order.name] = EngineRental(order, unix_time)

    def end(self, name: str, ending: Ending, now: float) -> None:
        if (rental := self.rentals.get(name)) is None or rental.stage is RentalStage.STOPPING:
            return
        if ending == "boot-failure":
            source = source_of(rental.order)
            self.failures[source] = self.failures.get(source, (0, now))[0] + 1, now
        if rental.stage is RentalStage.ORDERED:
            del self.rentals[name]
        rental.stage, rental.staged_at = RentalStage.STOPPING, now
        self.endings = dict([*self.endings.items(), (name, ending)][-_KEPT_ENDINGS:])

    def observe(self, found: EngineFindings, timeouts: Timeouts, now: float) -> None:
        for name, failure in found.starts.items():
            if rental := self.rentals.get(name):
                rental.start_ends_by = 0.0
                if failure:
                    self.end(name, failure, now)
                elif rental.stage is RentalStage.STARTING:
                    rental.stage, rental.staged_at = RentalStage.BOOTING, now
        for name in found.stopped:
            if self.rentals.pop(name, None):
                self.stopped_at = dict([*self.stopped_at.items(), (name, now)][-_KEPT_ENDINGS:])
        joined: dict[str, float] = {}  # By region: the latest start among the pods that have just joined.
        for name, rental in list(self.rentals.items()):
            if rental.order.region in found.removed_regions:
                self.end(name, "ended", now)
            elif rental.stage is RentalStage.RUNNING:
                silence = None if name in found.members else found.silence_of(name)
                rental.absent_since = (rental.absent_since or now) if silence is Silence.GONE else None
                is_doubted = silence in (Silence.GONE, Silence.LIKELY_GONE)
                rental.doubted_since = (rental.doubted_since or now) if is_doubted else None
                is_given_up = now - (rental.doubted_since or now) > GIVEN_UP_S
                if is_given_up or now - (rental.absent_since or now) > _ABSENT_S:
                    self.end(name, "preempted", now)
            elif rental.stage in (RentalStage.STARTING, RentalStage.BOOTING):
                if name in found.healthy:
                    region = rental.order.region
                    joined[region] = max(joined.get(region, -math.inf), rental.staged_at)
                    kind = _kind(rental.order)
                    self.longest_boots_s[kind] = max(
                        self.longest_boots_s.get(kind, 0.0), now - rental.staged_at
                    )
                    rental.stage, rental.staged_at = RentalStage.RUNNING, now
                    self.failures.pop(source_of(rental.order), None)
                elif (
                    now > max(rental.staged_at, rental.start_ends_by) + timeouts.boot_s
                    and found.silence_of(name) is not Silence.MAY_SERVE
                ):
                    self.end(name, "boot-failure", now)
        for rental in map(self.rentals.__getitem__, self.booting()):
            rental.is_overtaken |= rental.staged_at < joined.get(rental.order.region, -math.inf)

    def adopt(self, fleet: Fleet, members: Mapping[str, Member], now: float, unix_time: float) -> None:
        """Adopts running pods that the store has lost, and stops again those that should have gone."""
        for name, member in members.items():
            if (rental := self.rentals.get(name)) and rental.stage is RentalStage.ORDERED:
                rental.stage, rental.staged_at = RentalStage.BOOTING, now  # The store has lost its `start`.
            region = fleet.region_named.get(member.region)
            if rental or not (member.role in POD_ROLES and region and region.is_rented_name(name)):
                continue
            role: PodRole = "prefill" if member.role == "prefill" else "decode"
            order = LaunchOrder(name, member.region, role, spot=region.pool_of(name).market == "spot")
            if name not in self.endings:
                self.rentals[name] = EngineRental(order, unix_time, RentalStage.RUNNING, now)
            elif now > self.stopped_at.get(name, 0.0) + _MEMBERSHIP_LAPSES_S:
                self.rentals[name] = EngineRental(order, unix_time, RentalStage.STOPPING, now)

    def recall(self, known: "DesiredEngines") -> None:
        """Takes up the starts and the endings that a restored store has forgotten, and would ask for again."""
        begun = [name for name, rental in self.rentals.items() if rental.stage is not RentalStage.ORDERED]
        newest = max(map(_serial, [*begun, *self.endings]), default=-1)  # Older endings are dropped in time.
        for name in known.rentals | known.endings:
            ours, theirs = self.rentals.get(name), known.rentals.get(name)
            is_early = ours.stage in _UNSTARTED if ours else _serial(name) > newest
            if is_early and not (theirs and theirs.stage is RentalStage.ORDERED):
                self.rentals.pop(name, None)
                self.rentals |= {name: theirs} if theirs else {}
                self.endings |= {name: known.endings[name]} if name in known.endings else {}

    def give_up_lost_boots(self, fleet: Fleet, is_absent: Callable[[str], bool], now: float) -> None:
        """Ends an overdue machine that leaves no room for its stand-in, if its like have booted in half the time.

        Until one of its like has booted, any other will do. Its own may just be slower, so the next has all of its
        timeout.
        """
        longest_s = max(self.longest_boots_s.values(), default=0.0)
        for rental in [self.rentals[name] for name in self.booting() if is_absent(name)]:
            order, region = rental.order, fleet.region_named.get(rental.order.region)
            usual_s = self.longest_boots_s.get(_kind(order), longest_s) or math.inf
            wait_s = max(_join_s(fleet.boot_s), _JOIN_BOOTS * usual_s)
            is_lost = now > max(rental.staged_at, rental.start_ends_by) + wait_s
            if is_lost and region and not _has_room(region, order, self._places_taken()):
                self.longest_boots_s[_kind(order)] = 0.0
                self.end(order.name, "preempted", now)

    def _places_taken(self) -> Counter[tuple[str, str]]:
        return Counter(
            [
                place
                for r in self.rentals.values()
                if r.stage is not RentalStage.ORDERED
                for place in _places(r.order)
            ]
        )

    def begin_starts(self, fleet: Fleet, starter: int, timeouts: Timeouts, now: float) -> None:
        """An engine that is still being stopped has its machine, and so its part of each quota.

        An order that would wait out a long backoff is refused, so that the controller rents elsewhere.
        """
        taken, allowance = self._places_taken(), _STARTS_IN_A_ROUND
        for rental in [r for r in self.rentals.values() if r.stage is RentalStage.ORDERED]:
            order, source = rental.order, source_of(rental.order)
            if (region := fleet.region_named.get(order.region)) is None:
                continue
            failures, failed_at = self.failures.get(source, (0, now))
            backoff_s = min(_MIN_BACKOFF_S * 2 ** min(failures - 1, 10), _MAX_BACKOFF_S) if failures else 0.0
            if not may_run(fleet, order.model, region.name):
                self.end(order.name, "ended", now)
            elif failed_at + backoff_s > now + max(fleet.sizing.slot_s, _MIN_BACKOFF_S):
                self.end(order.name, "stock-out", now)
            elif _has_room(region, order, taken) and now >= failed_at + backoff_s and allowance:
                rental.stage, rental.staged_at, rental.starter = RentalStage.STARTING, now, starter
                rental.start_ends_by = now + timeouts.command_s
                taken.update(_places(order))
                allowance -= 1

    def due_to_start(self, starter: int) -> list[LaunchOrder]:
        return [
            r.order for r in self.rentals.values() if r.stage is RentalStage.STARTING and r.starter == starter
        ]

    def due_to_stop(self, now: float) -> list[LaunchOrder]:
        stopping = [r for r in self.rentals.values() if r.stage is RentalStage.STOPPING]
        return [r.order for r in stopping if now > r.start_ends_by]

    def stopping(self) -> tuple[LaunchOrder, ...]:
        return tuple([r.order for r in self.rentals.values() if r.stage is RentalStage.STOPPING])

    def booting(self) -> list[str]:
        return [
            name for name, r in self.rentals.items() if r.stage in (RentalStage.STARTING, RentalStage.BOOTING)
        ]

    def instances(self, is_absent: Callable[[str], bool], boot_s: float, now: float) -> list[Instance]:
        """A pod that is overdue, or probably gone, is not ended. It is listed as under notice, for a stand-in."""
        wait_s, due_by = _join_s(boot_s), dict[str, float]()
        overdue = {
            n for n, r in self.rentals.items() if r.doubted_since and now - r.doubted_since > _ABSENT_S
        }
        absent = [self.rentals[name] for name in self.booting() if is_absent(name)]
        for at, name in sorted((max(r.staged_at, r.start_ends_by), r.order.name) for r in absent):
            rental = self.rentals[name]
            # The stand-ins of a region's first such pod get none, while all of its boots may be that slow.
            limit = math.inf if rental.is_overtaken else due_by.setdefault(rental.order.region, at + wait_s)
            if at < min(now - wait_s, limit):
                overdue.add(name)
        return [
            Instance(r.order, "noticed")
            if name in overdue
            else Instance(r.order, "running" if r.stage is RentalStage.RUNNING else "booting")
            for name, r in self.rentals.items()
            if r.stage is not RentalStage.STOPPING
        ]


def source_of(order: LaunchOrder) -> str:
    """The region, and the pool if the name has one. One pool's failures must not hold up another's starts."""
    return order.name.rpartition("-")[0].removesuffix("-pod")


def _kind(order: LaunchOrder) -> str:
    return f"{source_of(order)} {order.model}"


def _serial(name: str) -> int:
    return int(digits) if (digits := name.rpartition("-")[2]).isdecimal() else -1


def _places(order: LaunchOrder) -> tuple[tuple[str, str], tuple[str, str]]:
    """Its region's quota, and its pool's."""
    return (order.region, ""), (order.region, source_of(order))


def _has_room(region: Region, order: LaunchOrder, taken: Counter[tuple[str, str]]) -> bool:
    (in_region, in_pool), pool = map(taken.__getitem__, _places(order)), region.pool_named_in(order.name)
    return in_region < region.quota_pods and (not pool or in_pool < region.quota_of(pool))


def _join_s(boot_s: float) -> float:
    return max(_JOIN_BOOTS * boot_s, _MIN_JOIN_S)
