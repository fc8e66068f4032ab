"""Which engines should exist, what each still needs done, and the newest term that has ordered any.

A shell command cannot be fenced, and says nothing afterwards about what it started. So the desired state is kept
in the store, is written by compare-and-set with the term in it, and no command runs before the desired state
asks for it:

    ORDERED ─▶ STARTING ─▶ BOOTING ─▶ RUNNING ─▶ STOPPING ─▶ gone
               (start runs) (until its pod       (stop runs until it succeeds;
                             is healthy)          every state can lead here)

`start` is run at most once for a name, and `stop` at least once. A leader that dies during a `start` leaves its
successor unsure, so that waits for the pod, and stops it if it does not come. Whether a pod exists is judged by the
cluster's own membership, which also finds those that the desired state has lost or never stopped. Nothing here
does I/O.
"""

import re
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field
from enum import Enum

from msgspec import Struct
from msgspec import field as struct_field

from lanternfall.config.fleet import Fleet
from lanternfall.protocol.control_messages_cloud import Ending, Instance, LaunchOrder, PodRole
from lanternfall.protocol.node import POD_ROLES, Member

_KEPT_ENDINGS = 200
# After its membership has lapsed. By then the rest of its region would have lapsed too, had a link been at fault.
_ABSENT_S = 10.0
_MEMBERSHIP_LAPSES_S = 60.0  # A pod that was killed is listed for less than this.
_MIN_BACKOFF_S, _MAX_BACKOFF_S = 5.0, 300.0


class RentalStage(Enum):
    ORDERED = "ordered"
    STARTING = "starting"
    BOOTING = "booting"
    RUNNING = "running"
    STOPPING = "stopping"


class EngineRental(Struct):
    order: LaunchOrder
    ordered_at: float  # Unix time, as are the next two.
    stage: RentalStage = RentalStage.ORDERED
    staged_at: float = 0.0
    start_ends_by: float = 0.0  # Until then its `start` may be running somewhere, and a `stop` could pass it.
    starter: int = 0  # The incarnation of the controller that is to run `start`.
    absent_since: float | None = None


@dataclass(frozen=True)
class Timeouts:
    command_s: float
    boot_s: float


@dataclass
class EngineFindings:
    """What one controller has seen since the desired state was last written."""

    members: Mapping[str, Member]
    healthy: Collection[str] = ()
    starts: Mapping[str, Ending | None] = field(default_factory=dict)  # Each that ended, and how it failed.
    stopped: Collection[str] = ()


class DesiredEngines(Struct):
    term: int = 0
    rentals: dict[str, EngineRental] = struct_field(default_factory=dict)
    endings: dict[str, Ending] = struct_field(default_factory=dict)
    stopped_at: dict[str, float] = struct_field(default_factory=dict)  # Of those same pods.
    # By region: how many starts have failed in a row, and when the last did.
    failures: dict[str, tuple[int, float]] = struct_field(default_factory=dict)

    def launch(self, order: LaunchOrder, now: float) -> None:
        if order.name not in self.rentals and order.name not in self.endings:
            self.rentals[order.name] = EngineRental(order, now)

    def end(self, name: str, ending: Ending, now: float) -> None:
        if (rental := self.rentals.get(name)) is None or rental.stage is RentalStage.STOPPING:
            return
        if ending == "boot-failure":
            self.failures[rental.order.region] = self.failures.get(rental.order.region, (0, now))[0] + 1, now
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
        regions_heard = {member.region for member in found.members.values()}
        for name, rental in list(self.rentals.items()):
            if rental.stage is RentalStage.RUNNING:
                # A region that is cut off from the store goes on serving its own clients, and keeps its engines.
                is_absent = name not in found.members and rental.order.region in regions_heard
                rental.absent_since = (rental.absent_since or now) if is_absent else None
                if rental.absent_since and now - rental.absent_since > _ABSENT_S:
                    self.end(name, "preempted", now)
            elif rental.stage in (RentalStage.STARTING, RentalStage.BOOTING):
                if name in found.healthy:
                    rental.stage, rental.staged_at = RentalStage.RUNNING, now
                    self.failures.pop(rental.order.region, None)
                elif now > max(rental.staged_at, rental.start_ends_by) + timeouts.boot_s:
                    self.end(name, "boot-failure", now)

    def adopt(self, members: Mapping[str, Member], now: float) -> None:
        """Takes in pods that the store has forgotten, and has those stopped again that should have gone."""
        for name, member in members.items():
            if name in self.rentals or not (member.role in POD_ROLES and is_rented_name(name, member.region)):
                continue
            role: PodRole = "prefill" if member.role == "prefill" else "decode"
            order = LaunchOrder(name, member.region, role, spot=True)
            if name not in self.endings:
                self.rentals[name] = EngineRental(order, now, RentalStage.RUNNING, now)
            elif now > self.stopped_at.get(name, 0.0) + _MEMBERSHIP_LAPSES_S:
                self.rentals[name] = EngineRental(order, now, RentalStage.STOPPING, now)

    def begin_starts(self, fleet: Fleet, starter: int, timeouts: Timeouts, now: float) -> None:
        """An engine that is still being stopped has its machine, and so its part of the quota."""
        for rental in self.rentals.values():
            region = fleet.region_named.get(rental.order.region)
            if rental.stage is not RentalStage.ORDERED or region is None:
                continue
            begun = [r for r in self.rentals.values() if r.stage is not RentalStage.ORDERED]
            has_room = sum(r.order.region == region.name for r in begun) < region.quota_pods
            failures, failed_at = self.failures.get(region.name, (0, now))
            backoff_s = min(_MIN_BACKOFF_S * 2 ** min(failures - 1, 10), _MAX_BACKOFF_S) if failures else 0.0
            if has_room and now >= failed_at + backoff_s:
                rental.stage, rental.staged_at, rental.starter = RentalStage.STARTING, now, starter
                rental.start_ends_by = now + timeouts.command_s

    def due_to_start(self, starter: int) -> list[LaunchOrder]:
        return [
            r.order for r in self.rentals.values() if r.stage is RentalStage.STARTING and r.starter == starter
        ]

    def due_to_stop(self, now: float) -> list[LaunchOrder]:
        return [
            r.order
            for r in self.rentals.values()
            if r.stage is RentalStage.STOPPING and now > r.start_ends_by
        ]

    def booting(self) -> list[str]:
        return [
            name for name, r in self.rentals.items() if r.stage in (RentalStage.STARTING, RentalStage.BOOTING)
        ]

    def instances(self, now: float) -> list[Instance]:
        return [
            Instance(
                r.order,
                "running" if r.stage is RentalStage.RUNNING else "booting",
                max(now - r.ordered_at, 0.0),
            )
            for r in self.rentals.values()
            if r.stage is not RentalStage.STOPPING
        ]


def is_rented_name(name: str, region: str) -> bool:
    """Whether it is a name that the controller gives its pods."""
    return bool(re.fullmatch(rf"{region}-pod-\d+", name))
