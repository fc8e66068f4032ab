"""Recorders, writers and views in virtual time, with disks and the store in memory."""

import asyncio
from collections import defaultdict
from contextlib import contextmanager
from functools import partial
from itertools import count
from random import Random

import msgspec
from msgspec.structs import replace

from lanternfall.config.loader import load_fleet
from lanternfall.protocol.node import POD_ROLES, ClusterConfig, Member, Node, starting_nodes
from lanternfall.protocol.versions import message_decoder
from lanternfall.records.clock import FleetClock
from lanternfall.records.facts import Fact, RequestRef, Resumes, decode_facts
from lanternfall.records.log import Kind
from lanternfall.records.marks import Coverage, decode_mark
from lanternfall.records.service import Records
from lanternfall.records.spool import SpoolLimits
from lanternfall.records.trios import planned_trios
from lanternfall.runtime.store import StoreAway
from lanternfall_lab.emulation.memory_disk import MemoryDisk, Platter
from lanternfall_lab.emulation.memory_log import MemoryLog, MemorySlots, MemoryStore, MemoryTable
from lanternfall_lab.fuzz.api.loop import LoopHost
from lanternfall_lab.native.clock import Clock

STORE, OLD_TWIN = "store", "old twin"
LAPTOP = load_fleet("laptop")
HOME = LAPTOP.regions[0].name
FIRST, SECOND, GATE = planned_trios(LAPTOP)[0].recorders
_decode = message_decoder().decode


def one_region(schedulers, controllers):
    region = replace(LAPTOP.regions[0], schedulers=schedulers)
    return replace(LAPTOP, regions=(region,), links=(), controllers=controllers)


class Fleet:
    def __init__(self, fleet=LAPTOP, seed=0, limits=None):
        self.fleet = fleet
        self.rng = Random(seed)
        self.clock = Clock()
        self.store = MemoryStore()
        self.limits = limits or SpoolLimits()
        self.platters = defaultdict(lambda: defaultdict(Platter))  # By node, and then by trio.
        self.slots = {}  # Of each node's last run.
        self.wall_errors_s = defaultdict(float)
        self.hosts = {}
        self.records = {}
        self.cut_off = set()  # These nodes reach only each other. The store may be one of them.
        self.loss = 0.0
        self.old_twins = {}  # Replaced nodes that still run. The nodes that are cut off reach those in their place.
        self._every_host = []
        self._numbers = count(1)

    @property
    def nodes(self):
        nodes = starting_nodes(self.fleet)
        hosts = {name for trio in planned_trios(self.fleet) for name in trio.recorders}
        return {name: (role, region) for name, role, region in nodes if role == "scheduler" or name in hosts}

    @property
    def schedulers(self):
        return [name for name, (role, _) in self.nodes.items() if role == "scheduler"]

    def platter(self, name):
        return self.platters[name][self.records[name].recorder.trio]

    def start(self, name, *, is_founding=False, relieves=""):
        role, region = self.nodes.get(name, ("scheduler", HOME))
        me = Member(name, "decode" if role in POD_ROLES else role, region, next(self._numbers))
        host = self.hosts[name] = LoopHost(me, self.clock, self._carry, Random(self.rng.random()))
        host.wall_error_s = self.wall_errors_s[name]
        self._every_host.append(host)
        host.node = Node(host, ClusterConfig(self.fleet, b"", b"", is_founding=is_founding))
        members = {node[0]: Member(*node, 1) for node in starting_nodes(self.fleet)}
        host.node.on_members(members | {name: me})
        trip = partial(self._trip, host)
        platters = self.platters[name]
        self.slots[name] = MemorySlots(None if name in self.old_twins else self.slots.get(name))
        self.records[name] = host.enter(
            partial(Records, slots=self.slots[name]),
            host.node,
            MemoryLog(self.store, trip),
            MemoryTable(self.store, trip),
            lambda trio: MemoryDisk(platters[trio], lambda: host.alive),
            [trio for trio, platter in platters.items() if platter.files],
            FleetClock(host.node, host.wall_s, host.now_s),
            self.limits,
        )
        if relieves:
            theirs = self.platters[relieves]
            self.records[name].leave_things_to(lambda folder: MemoryDisk(theirs[folder], lambda: host.alive))
        self.spawn(name, self.records[name].run())

    def start_all(self, **options):
        for name in self.nodes:
            self.start(name, **options)

    def kill(self, *names):
        for name in names or list(self.hosts):
            self.hosts[name].kill()

    def spawn(self, name, coroutine):
        host = self.hosts[name]
        task = host.enter(host.loop.create_task, coroutine)
        task.add_done_callback(lambda done: done.cancelled() or done.result())
        return task

    def wait(self, seconds):
        self.clock.run_until(self.clock.now_s + seconds)

    def finish(self, name, coroutine, within_s=5.0):
        task, until_s = self.spawn(name, coroutine), self.clock.now_s + within_s
        while not task.done() and self.clock.now_s < until_s:
            self.wait(0.001)
        assert task.done(), f"it took longer than {within_s} s"
        return task.result()

    def now_ms(self, name=FIRST):
        return self.records[name].clock.now_ms()

    def request(self, name=FIRST, allowed_ms=60_000):
        number, now_ms = next(self._numbers), self.now_ms(name)
        return RequestRef(f"req-{number:08}", number % 8, now_ms, now_ms + allowed_ms)

    def fact(self, request, **fields):
        return Fact(
            request=request,
            tenant="t",
            model="m",
            resumes=Resumes.ANY_REPLY,
            scheduler="s",
            at_ms=request.arrived_ms,
            **fields,
        )

    def end(self, name, fact, within_s=5.0):
        """Returns how long the ending was held, or infinity if it is still held after that time."""
        began_s, released_s = self.clock.now_s, []
        self.hosts[name].enter(
            self.records[name].writer.end, fact, lambda: released_s.append(self.clock.now_s)
        )
        while not released_s and self.clock.now_s < began_s + within_s:
            self.wait(0.001)
        return released_s[0] - began_s if released_s else float("inf")

    def save(self, name, fact, within_s=5.0):
        return self.finish(name, self.records[name].writer.save(fact, fact.request.deadline_ms), within_s)

    def view(self, name, request):
        return self.finish(name, self.records[name].views.view(request))

    def stored(self):
        entries = [
            each for partition in self.store.partitions for each in partition if each.kind is Kind.FACTS
        ]
        return [fact for entry in entries for fact in decode_facts(entry.body)]

    def coverage(self):
        return Coverage(
            decode_mark(each.body) for each in self.store.partitions[0] if each.kind is Kind.MARKS
        )

    def close(self):
        for host in self._every_host:
            host.kill()
        for host in self._every_host:
            host.loop.abandon_tasks()

    def _name_of(self, host):
        return OLD_TWIN if self.old_twins.get(host.me.name) is host else host.me.name

    def _can_reach(self, one, other):
        return (one in self.cut_off) == (other in self.cut_off)

    def _carry(self, sender, to, message):
        name = self._name_of(sender)
        is_to_twin = name in self.cut_off and to in self.old_twins
        if (
            (host := self.old_twins[to] if is_to_twin else self.hosts.get(to))
            and self._can_reach(name, self._name_of(host))
            and self.rng.random() >= self.loss
        ):
            delay_s = self.fleet.rtt_s(sender.me.region, host.me.region) / 2 + self.rng.uniform(0, 0.001)
            arguments = sender.me.name, _decode(msgspec.msgpack.encode(message))
            self.clock.call_at(self.clock.now_s + delay_s, host.run, host.node.on_message, arguments)

    async def _trip(self, host):
        await asyncio.sleep(self.rng.uniform(0.02, 0.05))
        if not self._can_reach(self._name_of(host), STORE) or self.rng.random() < self.loss / 4:
            await asyncio.sleep(1.0)
            raise StoreAway


@contextmanager
def running(fleet=LAPTOP, **options):
    rig = Fleet(fleet, **options)
    try:
        rig.start_all()
        rig.wait(5.0)
        yield rig
    finally:
        rig.close()
