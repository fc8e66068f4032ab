"""Draws one seed's faults, and sets them loose in clumps, so that each strikes during the last one's recovery."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Sequence
from random import Random

from msgspec.structs import replace

from lanternfall.cluster.handover import interim_name
from lanternfall.protocol.cells import schedulers_by_cell
from lanternfall.protocol.node import scheduler_names
from lanternfall.records.marks import removal_mark
from lanternfall.records.roster import retirement
from lanternfall.records.shipping import Shipper
from lanternfall.records.trios import planned_trios
from lanternfall_lab.emulation.events import Kill, Partition, Pause
from lanternfall_lab.emulation.fake_vllm import UNBOUNDED
from lanternfall_lab.emulation.memory_log import MemoryLog
from lanternfall_lab.fuzz.api.clients import Client
from lanternfall_lab.fuzz.api.world import STORE, World
from lanternfall_lab.sim.network import Mischief

_MAX_LATE_S = 3.0
_WATCH_S = 0.01
_DRAIN_S = 3.0  # Beyond the time that streams are given.
_HEALS_S = 8.0  # For recorders to ship what they hold.
_RESTART_S = 3.0  # From the end of a fault to its node serving again.

Fault = Callable[[float], Awaitable[None]]  # Given how long it lasts.


class Faults:
    def __init__(self, world: World, clients: Sequence[Client], rng: Random) -> None:
        self.log: list[str] = []
        self.calm_from_s = 0.0  # No fault lasts beyond this.
        self._world = world
        self._clients = clients
        self._rng = rng
        self._first_trios = planned_trios(world.fleet)
        self._recorders = [name for trio in self._first_trios for name in trio.recorders]
        self._has_wrong_clock = False
        self._bad_disk = ""
        self._killed: set[str] = set()  # Each may have a restart still to come.
        self._doubtful_disks: set[str] = set()  # Each has missed a write, or lost some.
        self._restarted_on_doubtful_disks: set[str] = set()

    def kinds(self) -> list[Fault]:
        kinds: list[Fault] = [self._split, self._split, self._crash, self._crash, self._pause, self._cut]
        kinds += [self._garble, self._stop_store, self._set_clock, self._lose_pod, self._lose_disk]
        kinds += [self._stall_disk, self._drain]
        kinds += [self._lose_cell] * 2 * (self._world.fleet.cells_in("r0") > 1)
        kinds += [self._move_aliases] * 4 * bool(self._world.fleet.aliases)
        kinds += [self._drain_pod] * 12 * self._world.fleet.regions[0].engines_hand_off
        return kinds + [self._partition] * 2 * bool(self._world.fleet.links)

    async def run(self, seconds: float) -> None:
        """Returns when every fault has ended."""
        rng = self._rng
        kinds = self.kinds()
        kinds = rng.sample(kinds, rng.randint(1, len(kinds)))  # With fewer kinds, each gets to run deep.
        self.calm_from_s = time.monotonic() + seconds + _RESTART_S
        async with asyncio.TaskGroup() as group:
            for _ in range(rng.choice((2, 4, 8))):
                at_s = rng.uniform(0, seconds - 1)
                for _ in range(rng.choice((1, 2, 3))):
                    for_s = min(rng.choice((0.05, 0.5, 1.5, 4.0, 8.0, seconds - 1)), seconds - at_s)
                    if for_s > 0:
                        group.create_task(self._later(at_s, rng.choice(kinds), for_s))
                    at_s += rng.choice((0.001, 0.05, 0.3, 1.1)) * rng.uniform(0.5, 1.5)

    async def _later(self, after_s: float, fault: Fault, for_s: float) -> None:
        await asyncio.sleep(after_s)
        await fault(for_s)

    def _note(self, what: str, for_s: float) -> None:
        self.log.append(f"{self._world.clock.now_s:7.3f} s  {what}, for {for_s:.2f} s")

    def _pick(self, *roles: str) -> list[str]:
        alive = [name for name in self._world.named(*roles) if self._world.host(name).alive]
        return self._rng.sample(alive, min(self._rng.choice((1, 1, 1, 2, 3)), len(alive)))

    async def _split(self, for_s: float) -> None:
        """Cuts a few nodes off from the rest, with some of the clients and perhaps the store."""
        world, rng = self._world, self._rng
        if world.far_side:
            return
        nodes = {*self._pick("scheduler", "link"), *rng.sample(world.pods, rng.choice((0, 1, 2)))}
        nodes |= {STORE} if rng.random() < 0.4 else set()
        self._note(f"cuts off {sorted(nodes)}", for_s)
        world.far_side = nodes | {client.name for client in self._clients if rng.random() < 0.5}
        for client in self._clients:
            client.lose_path(only_if_cut_off=rng.random() < 0.9)
        await asyncio.sleep(noticed_s := min(rng.uniform(0.2, 2), for_s))
        if rng.random() < 0.6:
            world.break_cut_links()
        await asyncio.sleep(for_s - noticed_s)
        world.far_side = set()
        for client in rng.sample(self._clients, len(self._clients) // 2):
            client.lose_path(only_if_cut_off=False)

    async def _move_aliases(self, for_s: float) -> None:
        """Each scheduler hears of it in its own time. One that restarts goes back to the first aliases."""
        world, rng = self._world, self._rng
        aliases = {alias: {rng.choice(list(world.fleet.model_named)): 1.0} for alias in world.fleet.aliases}
        self._note(f"publishes {aliases}", for_s)
        for name in rng.sample(world.schedulers, len(world.schedulers)):
            world.publish(name, replace(world.fleet, aliases=aliases))
            await asyncio.sleep(rng.uniform(0, for_s / len(world.schedulers)))

    async def _partition(self, for_s: float) -> None:
        region = self._rng.choice(self._world.fleet.regions).name
        event = Partition(regions=(region,), for_s=for_s, one_way=self._rng.random() < 0.4)
        self._note(f"partitions {region}, one_way={event.one_way}", for_s)
        self._world.faults.apply(event)
        hosts = self._world.cluster.hosts

        def parts(*names: str) -> bool:
            return len({hosts[name].me.region if name in hosts else STORE for name in names}) > 1

        self._world.witness.strike(parts, for_s)

    async def _cut(self, for_s: float) -> None:
        one, other = self._rng.sample(self._world.named("scheduler", "link", "controller", "decode"), 2)
        self._note(f"loses all from {one} to {other}", for_s)
        self._world.faults.cut(one, other, for_s)
        self._world.witness.strike(lambda *names: set(names) == {one, other}, for_s)

    async def _garble(self, for_s: float) -> None:
        rng, network = self._rng, self._world.cluster.network
        lost, late, repeated = (rng.choice((0, 0.02, 0.2)) for _ in range(3))
        max_late_s = min(rng.choice((0.01, 0.3, _MAX_LATE_S)), for_s)
        self._note(f"messages are {lost=} {late=} {repeated=} {max_late_s=}", for_s)
        network.mischief = Mischief(Random(rng.random()), lost, late, repeated, max_late_s)
        if lost or late:
            self._world.witness.strike(lambda one, other: other not in (one, STORE), for_s + max_late_s)
        await asyncio.sleep(for_s)
        network.mischief = None

    async def _crash(self, for_s: float) -> None:
        for name in self._pick("scheduler", "link", "controller"):
            self._kill(name, for_s)

    async def crash_at_endings(self, seconds: float, rng: Random) -> None:
        """Kills schedulers just before or just after they write an ending, some of them cut off or unplugged."""
        world, until_s = self._world, time.monotonic() + seconds
        while time.monotonic() < until_s:
            await asyncio.sleep(_WATCH_S)
            if not (holders := [name for name, server in world.servers.items() if server.streams.ending]):
                continue
            name, is_cut_off = rng.choice(holders), rng.random() < 0.4 and not world.far_side
            if is_cut_off:
                self._note(f"cuts off {name}, with every client", 1)
                world.far_side = {name, *(client.name for client in self._clients)}
            await asyncio.sleep(rng.uniform(0, 1 if is_cut_off else rng.choice((0.005, 0.05, 0.3))))
            if world.host(name).alive:
                self._kill(name, rng.choice((0.05, 0.5, 1.5)))
                if rng.random() < 0.2:
                    self._note("cuts its power", 0)
                    world.cut_power(name)
            if is_cut_off:
                world.far_side = set()
            await asyncio.sleep(rng.uniform(1, 6))

    async def misjudge_a_trio(self, seconds: float, rng: Random) -> None:
        """An operator gives a trio notice and then keeps it, or retires one that is only cut off."""
        world = self._world
        await asyncio.sleep(after_s := rng.uniform(0, seconds / 4))
        trio, now_ms = rng.choice(self._first_trios), int(1000 * world.outside.wall_s())
        shipper = Shipper(MemoryLog(world.store))
        if len(self._first_trios) == 1 or world.far_side or rng.random() < 0.3:
            self._note(f"gives {trio.name} notice", 0)
            await shipper.mark(removal_mark(trio.name, now_ms))
            return
        self._note(f"cuts off {trio.region}, and retires {trio.name}", for_s := seconds - after_s)
        nodes = {name for name, host in world.cluster.hosts.items() if host.me.region == trio.region}
        world.far_side = nodes | {client.name for client in self._clients if rng.random() < 0.3}
        for client in self._clients:
            client.lose_path(only_if_cut_off=True)
        await asyncio.sleep(_MAX_LATE_S)
        await shipper.mark(retirement(trio.name, int(1000 * world.outside.wall_s())))
        world.witness.gaps_s.append(self.calm_from_s)
        await asyncio.sleep(for_s - _MAX_LATE_S)
        world.far_side = set()

    async def keep_log_away(self, for_s: float, *, fills_disks: bool) -> None:
        """With full disks too, recorders soon refuse all facts."""
        world, names = self._world, self._recorders * fills_disks
        self._note(f"takes the log away, and fills the disks of {names}", for_s)
        self._doubtful_disks.update(names)
        world.witness.stop([STORE, *names], for_s)
        for is_on in True, False:
            world.is_log_away = is_on
            for name in names:
                world.disks[name].is_full = is_on
            await asyncio.sleep(for_s * is_on)

    async def _lose_cell(self, for_s: float) -> None:
        """Kills or pauses all of a cell's schedulers."""
        world, rng = self._world, self._rng
        alive = [world.host(name).me for name in world.schedulers if world.host(name).alive]
        names = rng.choice(
            [*schedulers_by_cell(alive, rng.choice(world.fleet.regions).name).values()] or [[]]
        )
        if rng.random() < 0.5:
            self._freeze(names, for_s)
            return
        for name in names:
            self._kill(name, for_s)

    def _kill(self, name: str, for_s: float) -> None:
        self._note(f"kills {name}", for_s)
        self._killed.add(name)
        self._note_restart(name, for_s)
        self._world.faults.strike(name, Kill(for_s=for_s))

    def _note_restart(self, name: str, after_s: float = 0.0) -> None:
        if name in self._doubtful_disks:
            self._restarted_on_doubtful_disks.add(name)
            trios = (*self._first_trios, *planned_trios(self._world.fleet))
            doubted = self._restarted_on_doubtful_disks
            if any(
                name in each.recorders and len(doubted & {*each.recorders}) >= each.quorum for each in trios
            ):
                self._world.witness.gaps_s.append(time.monotonic() + after_s + _RESTART_S)

    async def _lose_disk(self, for_s: float) -> None:
        """Only one recorder's disk goes bad in a run, and never a lone recorder's: that is all that is promised."""
        world, rng = self._world, self._rng
        name = self._bad_disk = self._bad_disk or rng.choice(self._recorders)
        is_old = rng.random() < 0.5
        files = dict(world.disks[name].files) if is_old else {}
        await asyncio.sleep(age_s := is_old * rng.uniform(0, for_s))
        if len(self._recorders) > 1 and world.host(name).alive:
            self._doubtful_disks.add(name)
            self._kill(name, for_s - age_s)
            self._note(f"gives it a disk from {age_s:.2f} s ago" if is_old else "gives it an empty disk", 0)
            world.disks[name].files = files

    async def _stall_disk(self, for_s: float) -> None:
        name, state = self._rng.choice(self._recorders), self._rng.choice(("is_full", "is_stalled"))
        self._note(f"the disk of {name} {state}", for_s)
        self._doubtful_disks.add(name)
        self._world.witness.strike(
            lambda one, other: other not in (one, STORE) and name in (one, other), for_s
        )
        setattr(self._world.disks[name], state, True)
        await asyncio.sleep(for_s)
        setattr(self._world.disks[name], state, False)

    async def _drain(self, for_s: float) -> None:
        world = self._world
        if for_s > _DRAIN_S and (
            names := [name for name in self._pick("scheduler") if name in world.servers]
        ):
            await self._stop_in_order(names[0], for_s)

    async def hand_over(self, after_s: float, for_s: float) -> None:
        """An interim serves while a scheduler drains and restarts, and is then drained for good."""
        await asyncio.sleep(after_s)
        world = self._world
        name = self._rng.choice(
            scheduler_names(world.fleet, region := self._rng.choice(world.fleet.regions).name)
        )
        interim = interim_name(name, 1)
        self._note(f"starts {interim}", for_s)
        world.relieved_by[interim] = name
        world.emulation.boot(interim, "scheduler", region)
        for leaving in name, interim:
            while not {name, interim} <= world.servers.keys():
                await asyncio.sleep(0.05)
            await self._stop_in_order(leaving, for_s, restarts=leaving == name)

    async def regroup(self, after_s: float, for_s: float) -> None:
        """A region gains or loses a scheduler, and the nodes restart in turn, so its recorders form other trios."""
        await asyncio.sleep(after_s)
        world, old = self._world, self._world.fleet
        region = self._rng.choice(old.regions)
        count = {1: 2, 3: 2}.get(region.schedulers) or self._rng.choice((1, 3))
        regions = [replace(each, schedulers=count) if each is region else each for each in old.regions]
        self._note(f"gives {region.name} {count} schedulers", 0)
        world.replan(new := replace(old, regions=tuple(regions)))
        before, after = (set(scheduler_names(fleet, region.name)) for fleet in (old, new))
        recorders = {name for fleet in (old, new) for trio in planned_trios(fleet) for name in trio.recorders}
        for name in sorted(after - before):
            world.emulation.boot(name, "scheduler", region.name)
        for name in [*sorted({*recorders, *world.schedulers} - (before ^ after)), *sorted(before - after)]:
            while name in before - after and time.monotonic() < self.calm_from_s + _HEALS_S:
                await asyncio.sleep(0.05)  # Its disk goes with it, so an operator waits for a healthy fleet.
            while not (name in world.servers if name in world.schedulers else world.host(name).alive):
                await asyncio.sleep(0.05)
            self._killed.discard(name)
            await self._stop_in_order(name, for_s, restarts=name not in before - after)

    async def _stop_in_order(self, name: str, for_s: float, *, restarts: bool = True) -> None:
        world = self._world
        self._note(f"drains {name}", for_s)
        host = world.host(name)
        await world.drain(name, self._rng.uniform(0, for_s - _DRAIN_S))
        self._note_restart(name)
        if not restarts and name not in self._killed:
            world.retire(name)
        elif world.host(name) is host:
            await world.restart(name)

    async def _drain_pod(self, for_s: float) -> None:
        """Now and then an engine cannot fetch, or has not kept its replies' blocks."""
        world, engine = self._world, self._rng.choice(self._world.engines)
        for name in self._pick("decode")[:1]:
            engine.can_fetch, engine.caches_replies = (self._rng.random() < 0.8 for _ in range(2))
            self._note(f"drains {name}; {engine.can_fetch=}, {engine.caches_replies=}", for_s)
            world.witness.stop([name], for_s)
            if await world.stop_pod(name, for_s):
                await world.restart(name)
            engine.can_fetch = engine.caches_replies = True

    async def _pause(self, for_s: float) -> None:
        self._freeze(self._pick("scheduler", "link", "controller", "decode"), for_s)

    def _freeze(self, names: list[str], for_s: float) -> None:
        self._note(f"pauses {names}", for_s)
        self._world.faults.pause(names, for_s)
        self._world.witness.stop(names, for_s)

    async def _stop_store(self, for_s: float) -> None:
        self._note("stops the store", for_s)
        self._world.witness.stop([STORE], for_s)
        for name in self._world.cluster.store.regions:
            self._world.faults.strike(name, Pause(for_s=for_s))

    async def _set_clock(self, for_s: float) -> None:
        """Only one clock is wrong at a time. Where there are fewer than three, no majority can outvote it."""
        if self._has_wrong_clock or len(self._world.schedulers) < 3:
            return
        name = self._rng.choice(self._world.named("scheduler", "link", "controller"))
        error_s = self._rng.choice((0.5, 5, 100, 30_000)) * self._rng.choice((-1, 1))
        self._note(f"sets the clock of {name} wrong by {error_s} s", for_s)
        self._has_wrong_clock = True
        self._world.set_wall_clock(name, error_s)
        await asyncio.sleep(for_s)
        self._world.set_wall_clock(name, 0.0)
        self._has_wrong_clock = False

    async def swap_engine(self, after_s: float, for_s: float, rng: Random) -> None:
        """A proxy sends new calls to an engine with other weights, and then to a new one with the right ones."""
        await asyncio.sleep(after_s)
        engine = rng.choice(self._world.engines)
        self._note(f"the engine of {engine.pod} is swapped for another model", for_s)
        self._world.witness.stop([engine.pod], for_s + _RESTART_S)
        engine.started_s, engine.weights = engine.started_s + 60, 99
        await asyncio.sleep(for_s)
        engine.started_s, engine.weights = engine.started_s + 60, 0

    async def _lose_pod(self, for_s: float) -> None:
        world, rng = self._world, self._rng
        draw = rng.random() if world.engines else 1.0
        if draw < 0.2:
            engine = rng.choice(world.engines)
            engine.max_queued, engine.is_draining = rng.choice([(0, False), (2, False), (UNBOUNDED, True)])
            self._note(f"an engine turns requests away: {engine.max_queued=}, {engine.is_draining=}", for_s)
            world.witness.stop([engine.pod], for_s)
            await asyncio.sleep(for_s)
            engine.max_queued, engine.is_draining = UNBOUNDED, False
        elif draw < 0.6:
            self._note("an engine will hang up on a stream", 0)
            engine = rng.choice(world.engines)
            engine.breaks_after = rng.randrange(1, 30)
            await asyncio.sleep(for_s)
            engine.breaks_after = None
        else:
            for name in self._pick("decode")[:1]:
                self._kill(name, for_s)
