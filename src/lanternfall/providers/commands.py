"""Rents real engines by running an operator's own start and stop commands.

A shell command can be neither fenced nor undone. So the desired engines are kept in the store with the leader's
term, and a command runs only after the write that asks for it has succeeded.
"""

import asyncio
import logging
import math
import os
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Collection, Coroutine, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from enum import Enum
from pathlib import Path

import aiohttp
import msgspec
from msgspec import Struct
from msgspec import field as struct_field

from lanternfall.config.cost_model import Positive
from lanternfall.config.files import read_settings_file
from lanternfall.config.fleet import Fleet
from lanternfall.controller.controller import Controller
from lanternfall.controller.inventory import GIVEN_UP_S
from lanternfall.controller.provider import list_prices
from lanternfall.controller.telemetry import Silence
from lanternfall.protocol.needs import may_run
from lanternfall.protocol.node import POD_ROLES, Member, Store, StoreEntry
from lanternfall.protocol.sizing import Ending, Instance, LaunchOrder, Listing, PodRole
from lanternfall.providers.prices import PriceFeed
from lanternfall.providers.shell import Command, run_command
from lanternfall.runtime.tls import Tls

log = logging.getLogger(__name__)


DESIRED_KEY = "controller.engines"
SOLD_OUT_STATUS = os.EX_TEMPFAIL
RETRY_STOP_S = 10.0
_PROBE = aiohttp.ClientTimeout(total=1.0)

_KEPT_ENDINGS = 200
# How long a pod may be both out of the membership, and gone as far as all its schedulers can tell.
_ABSENT_S = 10.0
_MEMBERSHIP_LAPSES_S = 60.0  # A pod that was killed is listed for less than this.
_ASK_REGIONS_S = 10.0
_JOIN_BOOTS, _MIN_JOIN_S = 2, 60.0  # A machine whose pod has not joined by then has probably been taken back.
_MIN_BACKOFF_S, _MAX_BACKOFF_S = 5.0, 300.0
_STARTS_IN_A_ROUND = 100  # Spawning each holds up the controller's loop for a few milliseconds.


class RentalStage(Enum):
    ORDERED = "ordered"
    STARTING = "starting"
    BOOTING = "booting"
    RUNNING = "running"
    STOPPING = "stopping"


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
            source = _source(rental.order)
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
                    rental.stage, rental.staged_at = RentalStage.RUNNING, now
                    self.failures.pop(_source(rental.order), None)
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

    def learn_from(self, other: "DesiredEngines") -> None:
        """Takes over the starts and the endings that only the other knows of."""
        for name in other.endings.keys() - self.endings.keys():
            self.rentals.pop(name, None)
        for name, rental in other.rentals.items():
            is_news = name not in self.rentals or self.rentals[name].stage is RentalStage.ORDERED
            if is_news and name not in self.endings and rental.stage is not RentalStage.ORDERED:
                self.rentals[name] = rental
        self.endings, self.stopped_at = other.endings | self.endings, other.stopped_at | self.stopped_at

    def begin_starts(self, fleet: Fleet, starter: int, timeouts: Timeouts, now: float) -> None:
        """An engine that is still being stopped has its machine, and so its part of each quota.

        An order that would wait out a long backoff is refused, so that the controller rents elsewhere.
        """
        begun = [r.order for r in self.rentals.values() if r.stage is not RentalStage.ORDERED]
        in_region, in_pool = Counter([order.region for order in begun]), Counter(map(_source, begun))
        allowance = _STARTS_IN_A_ROUND
        for rental in [r for r in self.rentals.values() if r.stage is RentalStage.ORDERED]:
            order, source = rental.order, _source(rental.order)
            if (region := fleet.region_named.get(order.region)) is None:
                continue
            pool = region.pool_named_in(order.name)
            has_room = in_region[region.name] < region.quota_pods
            has_room &= not pool or in_pool[source] < region.quota_of(pool)
            failures, failed_at = self.failures.get(source, (0, now))
            backoff_s = min(_MIN_BACKOFF_S * 2 ** min(failures - 1, 10), _MAX_BACKOFF_S) if failures else 0.0
            if not may_run(fleet, order.model, region.name):
                self.end(order.name, "ended", now)
            elif failed_at + backoff_s > now + max(fleet.sizing.slot_s, _MIN_BACKOFF_S):
                self.end(order.name, "stock-out", now)
            elif has_room and now >= failed_at + backoff_s and allowance:
                rental.stage, rental.staged_at, rental.starter = RentalStage.STARTING, now, starter
                rental.start_ends_by = now + timeouts.command_s
                in_region[region.name] += 1
                in_pool[source] += 1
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
        wait_s, due_by = max(_JOIN_BOOTS * boot_s, _MIN_JOIN_S), dict[str, float]()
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


def _decode(entry: StoreEntry) -> DesiredEngines:
    return msgspec.json.decode(entry.value or b"{}", type=DesiredEngines)


def _source(order: LaunchOrder) -> str:
    """The region, and the pool if the name has one. One pool's failures must not hold up another's starts."""
    return order.name.rpartition("-")[0].removesuffix("-pod")


class Commands(Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    start: Command
    stop: Command
    timeout_s: Positive = 300.0  # For either command to exit.
    boot_timeout_s: Positive = 900.0  # From the exit of `start`, for the pod to be healthy.
    env: dict[str, str] = {}
    price_command: Command | None = None
    price_every_s: Positive = 60.0

    def price_feeds(self, directory: Path) -> dict[str, PriceFeed]:
        command = self.price_command
        return {"": PriceFeed(command, self.price_every_s, directory, self.env)} if command else {}


def read_commands(path: Path) -> Commands:
    return read_settings_file(path, Commands, f"--commands {path}")


class CommandProvider:
    """The controller's `Provider` for real engines. It runs the commands that `DesiredEngines` asks for.

    Each round reads the desired state, adds what has happened since, writes it, and only then runs commands. A
    deposed leader's write fails, so it begins no new one. Commands run beside the rounds, so a slow one holds up
    nothing else.
    """

    def __init__(
        self,
        commands: Commands,
        directory: Path,
        env: Mapping[str, str],
        tls: Tls | None,
        published_regions: Callable[[Store], Awaitable[Collection[str] | None]],
        node: Controller,
    ) -> None:
        """Commands run in `directory`, with `env` to tell them how to join this cluster."""
        self._commands, self._directory, self._tls, self._node = commands, directory, tls, node
        self._env = {**os.environ, **env, **commands.env}
        self._timeouts = Timeouts(commands.timeout_s, commands.boot_timeout_s)
        self._published_regions, self._asked_regions_s = published_regions, -math.inf
        self._term = self._number = 0
        self._epoch: float | None = None  # The desired state's time, when our own clock read 0.
        self._round: asyncio.Task[None] | None = None
        # Orders are kept only until the next round. The controller repeats any that is lost.
        self._launches: dict[str, LaunchOrder] = {}
        self._terminations: set[str] = set()
        self._running: dict[str, asyncio.Task[None]] = {}  # At most one command for each pod.
        # These two are kept until the desired state has them, so that no outcome is lost with a write.
        self._starts: dict[str, Ending | None] = {}
        self._stopped: set[str] = set()
        self._troubles: dict[tuple[str, str], str] = {}  # By command and region, until it succeeds there.
        self._booting: list[str] = []
        self._confirmed = StoreEntry(b"", 0)  # The last desired state that this process has acted on.

    def ask_listing(self, term: int, then: Callable[[Listing], None]) -> None:
        if term != self._term:
            self._term, self._launches, self._terminations, self._epoch = term, {}, set(), None
        if self._round is None or self._round.done():
            if self._round:
                finished, self._round = self._round, None
                finished.result()  # So that a bug in it is logged and counted.
            self._round = asyncio.create_task(self._run_round(term, then))

    def launch(self, term: int, order: LaunchOrder) -> None:
        if term == self._term:
            self._launches[order.name] = order

    def terminate(self, term: int, name: str) -> None:
        if term == self._term:
            self._terminations.add(name)

    async def _run_round(self, term: int, then: Callable[[Listing], None]) -> None:
        launches, terminations = self._launches.values(), self._terminations
        self._launches, self._terminations = {}, set()
        node, store, me = self._node, self._node.io.store, self._node.io.me.incarnation
        healthy = await self._healthy([node.members[name] for name in self._booting if name in node.members])
        read = asyncio.Future[StoreEntry | None]()
        store.read(DESIRED_KEY, read.set_result)
        if (entry := await asyncio.shield(read)) is None:
            return
        desired, revision = self._latest(entry), entry.revision
        removed, now, unix_time = await self._removed_regions(desired), self._time_of(desired), time.time()
        if term >= desired.term:
            desired.term = term
            found = EngineFindings(
                node.members, node.silence_of, removed, healthy, dict(self._starts), set(self._stopped)
            )
            desired.observe(found, self._timeouts, now)
            desired.adopt(node.config.fleet, node.members, now, unix_time)
            for name in terminations:
                desired.end(name, "ended", now)
            for order in launches:
                desired.launch(order, unix_time)
            desired.begin_starts(node.config.fleet, me, self._timeouts, now)
            if (content := msgspec.json.encode(desired)) != entry.value:
                written = asyncio.Future[int | None]()
                store.swap(DESIRED_KEY, content, entry.revision, written.set_result)
                if not (new_revision := await asyncio.shield(written)):
                    return
                revision = new_revision
            self._confirmed = StoreEntry(content, revision)
            self._starts = {name: how for name, how in self._starts.items() if name not in found.starts}
            self._stopped -= set(found.stopped)
            self._booting = desired.booting()
            for order in desired.due_to_start(me):
                self._begin(order, self._start)
            for order in desired.due_to_stop(now):
                self._begin(order, self._stop)
        self._number += 1
        instances = desired.instances(self._is_absent, node.config.fleet.boot_s, now)
        quotes, troubles = list_prices(node.config.fleet), tuple(self._troubles.values())
        listing = Listing(self._number, desired.term, instances, desired.endings, quotes, troubles=troubles)
        then(msgspec.structs.replace(listing, stopping=desired.stopping()))

    def _is_absent(self, pod: str) -> bool:
        return pod not in self._node.members and self._node.silence_of(pod) not in (None, Silence.MAY_SERVE)

    def _latest(self, entry: StoreEntry) -> DesiredEngines:
        """A store that is restored from a backup has forgotten starts, and would ask for them again."""
        stored = _decode(entry)
        if (
            entry.revision < self._confirmed.revision
            and stored.term <= (own := _decode(self._confirmed)).term
        ):
            own.learn_from(stored)  # Terms go back too, so another leader may have written it since.
            return own
        return stored

    def _time_of(self, desired: DesiredEngines) -> float:
        own_s, latest = self._node.io.now_s(), desired.latest_time()
        if self._epoch is None or (latest or 0.0) > self._epoch + own_s:
            self._epoch = (latest or time.time()) - own_s
        return self._epoch + own_s

    async def _removed_regions(self, desired: DesiredEngines) -> set[str]:
        """A region that our fleet lacks may instead have been added since this process started."""
        rented = {r.order.region for r in desired.rentals.values() if r.stage is not RentalStage.STOPPING}
        unknown, now_s = rented - self._node.config.fleet.region_named.keys(), self._node.io.now_s()
        if not unknown or now_s < self._asked_regions_s + _ASK_REGIONS_S:
            return set()
        self._asked_regions_s = now_s
        published = await self._published_regions(self._node.io.store)
        return set() if published is None else unknown.difference(published)

    async def _healthy(self, members: list[Member]) -> set[str]:
        """A pod may join long before its engine has loaded the model."""

        async def is_healthy(member: Member) -> bool:
            ssl = self._tls.dialling if self._tls else True
            with suppress(aiohttp.ClientError, OSError):
                async with session.get(f"{member.url}/health", ssl=ssl, timeout=_PROBE) as response:
                    return response.ok
            return False

        if not members:
            return set()
        async with aiohttp.ClientSession() as session:
            answers = await asyncio.gather(*map(is_healthy, members))
        return {member.name for member, is_well in zip(members, answers, strict=True) if is_well}

    def _begin(self, order: LaunchOrder, act: Callable[[LaunchOrder], Coroutine[None, None, None]]) -> None:
        name = order.name
        if name not in self._running and name not in self._starts and name not in self._stopped:
            self._running[name] = asyncio.create_task(act(order))
            self._running[name].add_done_callback(lambda _: self._running.pop(name))

    async def _start(self, order: LaunchOrder) -> None:
        status = await self._run("start", self._commands.start, order)
        is_sold_out = status == SOLD_OUT_STATUS and (order.spot or _source(order) != order.region)
        self._starts[order.name] = None if status == 0 else "stock-out" if is_sold_out else "boot-failure"

    async def _stop(self, order: LaunchOrder) -> None:
        if await self._run("stop", self._commands.stop, order) == 0:
            self._stopped.add(order.name)
        else:
            await asyncio.sleep(RETRY_STOP_S)

    async def _run(self, what: str, command: str, order: LaunchOrder) -> int | None:
        """Its exit status, or `None` if it took too long or could not be run."""
        market = "spot" if order.spot else "on-demand"
        region = self._node.config.fleet.region_named.get(order.region)
        pool = region and region.pool_named_in(order.name)
        env = self._env | {
            "LANTERNFALL_POD": order.name,
            "LANTERNFALL_REGION": order.region,
            "LANTERNFALL_ROLE": order.role,
            "LANTERNFALL_MODEL": order.model or self._node.config.fleet.default_model.name,
            "LANTERNFALL_POOL": _source(order).partition("-pod-")[2] or market,  # Even once it is removed.
            "LANTERNFALL_MARKET": pool.market if pool else market,
        }
        log.info("running the %s command", what, extra={"pod": order.name})
        result = await run_command(command, self._directory, env, self._timeouts.command_s)
        self._troubles.pop((what, order.region), None)
        if result.status != 0:
            self._troubles[what, order.region] = f"The {what} command for {order.name} {result.failure}"
            facts = {"pod": order.name, "status": result.status, "output": result.output + result.errors}
            log.error("the %s command failed", what, extra=facts)
        return result.status
