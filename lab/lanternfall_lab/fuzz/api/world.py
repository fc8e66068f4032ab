"""A virtual cluster with real API servers, records and engine adapters, and no socket or thread.

Only the engines, the store, the disks and the wires are stand-ins, so a seed decides all that happens. A *story* is
a coroutine that runs outside the cluster, beside the engines, and plays its clients and its faults.
"""

import asyncio
import gc
import logging
import random
from collections import defaultdict
from collections.abc import Awaitable, Callable, Mapping
from contextlib import ExitStack
from dataclasses import replace
from functools import partial
from hashlib import sha256
from itertools import cycle, takewhile
from typing import Any, TypeVar, cast
from urllib.parse import urlsplit

from msgspec import structs

from lanternfall.api.http.connection import HttpConnection
from lanternfall.api.prompt.tokenizer import load_tokenizer
from lanternfall.api.resume.kept import CompletedReplies
from lanternfall.api.server import ApiServer
from lanternfall.cluster.pods import VllmPod, drain_pod
from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import DEFAULT_PROFILE, Fleet, Region
from lanternfall.config.tenants import Tenant
from lanternfall.pod.agent import Pod
from lanternfall.protocol.message import Message
from lanternfall.protocol.node import POD_ROLES, ClusterConfig, Member, Node, NodeIO, Role, engine_urls
from lanternfall.records.service import Records
from lanternfall.records.settling import Progress, settle_own_share
from lanternfall.records.spool import SpoolLimits
from lanternfall.records.stand_ins import SETTLING_ROLES
from lanternfall.runtime.cores import Cores
from lanternfall.runtime.store import StoreAway
from lanternfall.scheduler.scheduler import Scheduler
from lanternfall_lab.emulation import fake_vllm
from lanternfall_lab.emulation.memory_disk import MemoryDisk, Platter
from lanternfall_lab.emulation.memory_log import MemoryLog, MemorySlots, MemoryStore, MemoryTable
from lanternfall_lab.fuzz.api.loop import LoopHost, current_host
from lanternfall_lab.fuzz.api.machine import virtual_machine
from lanternfall_lab.fuzz.api.pipes import Exchange, Pipe
from lanternfall_lab.fuzz.api.witness import Loss, Strike, WatchedVllm, Witness
from lanternfall_lab.fuzz.borders import Borders
from lanternfall_lab.fuzz.pools import PoolsWitness
from lanternfall_lab.fuzz.stage import off_the_wire
from lanternfall_lab.sim.cluster import Build, VirtualCluster
from lanternfall_lab.sim.emulation import VirtualEmulation
from lanternfall_lab.sim.faults import VirtualFaults
from lanternfall_lab.sim.host import Host

T = TypeVar("T")

STORE = "store"  # Its name in a partition.
TENANTS = tuple(Tenant(name=name, key_sha256=(sha256(name.encode()).hexdigest(),)) for name in ("ada", "bob"))
_READY_S = 5.0
_TIMES_LEASE_S = 5.0
_AUDIT_S = 5.0
_STORE_TIMEOUT_S = 1.0
_DRAIN_RECORDS_S = 2.0
RESTORED = -1  # In `starts_of_text`, for an engine that took some of the reply as its own output.


def fleet_of_engines(profile: Profile | None = None, *, hands_off: bool = False) -> Fleet:
    """Returns one region of three schedulers, and three pods that wrap fake vLLMs."""
    engines = tuple(engine_url(number) for number in range(3))
    region = Region(name="here", cloud="any", prefill_pods=0, decode_pods=3, schedulers=3, engines=engines)
    region = structs.replace(region, engines_hand_off=hands_off)
    profiles = {DEFAULT_PROFILE: profile or Profile()}
    return Fleet(name="world", regions=(region,), profiles=profiles, stores=1, controllers=0, tenants=TENANTS)


def engine_url(number: int) -> str:
    return f"http://engine:{number + 1}"


class _Emulation(VirtualEmulation):
    def pods(self) -> list[tuple[Host, Pod]]:
        """Only a simulated engine has memory to audit."""
        return [] if self.cluster.config.fleet.has_real_engines else super().pods()


class World:
    def __init__(self, seed: int, fleet: Fleet, *, repeats: bool = False) -> None:
        """`repeats` says whether fake vLLMs give one request the same reply twice. Simulated engines always do."""
        self.fleet = fleet
        self.repeats = repeats
        self.token_s = 0.0
        self.rng = random.Random(seed)
        self.alphabet = load_tokenizer(None).alphabet
        self.cluster = VirtualCluster(ClusterConfig(fleet, b"secret", self.alphabet), seed, LoopHost)
        self.clock = self.cluster.clock
        self.outside = LoopHost(Member("outside", "world", "", 0), self.clock, self._send, random.Random(0))
        self.witness = Witness(lambda: self.clock.now_s + self.outside.skew_s)
        self._far_side: set[str] = set()
        self._split = self.witness.stop((), 0)
        self._deaths: dict[str, Strike] = {}
        self.wall_errors_s: dict[str, float] = {}  # By node. They outlast a restart.
        self.is_log_away = False  # The rest of the store may still work.
        self.store_delay_s = 0.0  # Each way, on top of the links'.
        self.servers: dict[str, ApiServer] = {}
        self.engines = [WatchedVllm(pod, self.witness) for pod in engine_urls(fleet)]
        # Each prompt with the whole reply that an engine set out to make, by its first token.
        self.texts: dict[int, list[list[int]]] = defaultdict(list)
        self.images: dict[int, list[int]] = {}  # By a prompt's first token: the checksums of its images.
        self.model_of_text: dict[tuple[int, ...], str] = {}
        # For each text, the lengths of the prompts from which it was made. A move with its KV cache counts as 0.
        self.starts_of_text: dict[tuple[int, ...], set[int]] = defaultdict(set)
        self.repeated_share = 0.9  # The chance that an engine with a reply's KV cache repeats its next token.
        self.retired: set[str] = set()  # Interim schedulers that have exited for good.
        self.relieved_by: dict[str, str] = {}  # The scheduler that each interim stands in for.
        self.errors: list[str] = []  # Exceptions that a node survived.
        self.borders: Borders | None = None  # Only while some request is bound.
        self.pools: PoolsWitness | None = None
        self.tamper: Callable[[Message], Message] = lambda message: message  # As it enters the network.
        self.store = MemoryStore()
        self.records: dict[str, Records] = {}
        self.settlers: dict[str, Progress] = {}
        self.kept: dict[str, CompletedReplies] = {}
        self.disks = defaultdict[str, Platter](Platter)
        self.slots: dict[str, MemorySlots] = {}
        self.spool_limits = SpoolLimits()
        self.seed = seed
        self._skipped_s = 0.0
        self._calls: list[Exchange] = []
        self._calls_at = defaultdict[str, list[Exchange]](list)  # Since that scheduler last stopped.
        self._hosts = [self.outside]  # Dead ones too.
        self._pipes = defaultdict[str, list[Pipe]](list)
        self._carry = self.cluster.network.send
        self.cluster.network.send = self._send  # type: ignore[method-assign]
        self._kill = self.cluster.kill
        self.cluster.kill = self.kill  # type: ignore[method-assign]
        for engine, model in zip(self.engines, cycle(fleet.model_named)):
            engine.served_name = model
            engine.repeats_itself = repeats
            engine.reply_to = self._reply
            engine.has_connector = fleet.regions[0].engines_hand_off

    @property
    def far_side(self) -> set[str]:
        """The nodes, and perhaps the store, that are cut off from the rest."""
        return self._far_side

    @far_side.setter
    def far_side(self, names: set[str]) -> None:
        self._far_side = names
        self._split.until_s = self.witness.now_s()
        self._split = self.witness.strike(lambda one, other: (one in names) != (other in names))

    @property
    def everyone(self) -> list[str]:
        return [*self.cluster.hosts, STORE]

    @property
    def nodes(self) -> dict[str, Any]:
        return {name: host.node for name, host in self.cluster.hosts.items() if host.alive}

    @property
    def schedulers(self) -> list[str]:
        return self.named("scheduler")

    @property
    def pods(self) -> list[str]:
        return self.named(*POD_ROLES)

    def named(self, *roles: str) -> list[str]:
        hosts = self.cluster.hosts
        return [name for name, host in hosts.items() if host.me.role in roles and name not in self.retired]

    def host(self, name: str) -> LoopHost:
        return cast(LoopHost, self.cluster.hosts[name])

    def run(self, story: Callable[["World"], Awaitable[T]]) -> T:
        """Starts the cluster, and runs the story to its end. It raises if any node had an exception."""

        async def tell() -> T:
            for engine in self.engines:
                await engine.start()
            await asyncio.sleep(_READY_S + _TIMES_LEASE_S * self.fleet.regions[0].engines_hand_off)
            return await story(self)

        gc.collect()  # A task of an earlier run logs its exception when it is collected.
        with ExitStack() as stack:
            stack.enter_context(virtual_machine(self.seed, self.outside, self._dial_engine))
            logging.root.addHandler(handler := _ExceptionLog(self.errors))
            stack.callback(self._close, handler)
            self.emulation = _Emulation(self.cluster, lambda role: partial(self._build, role), _AUDIT_S)
            self.faults = VirtualFaults(self.emulation, self.rng)
            task: asyncio.Task[T] = self.outside.loop.create_task(tell())
            while not (task.done() or self.errors):
                self.clock.run_until(self.clock.now_s + 0.25)
            if self.errors:
                raise RuntimeError(self.errors[0])
            return task.result()

    def _close(self, handler: logging.Handler) -> None:
        logging.root.removeHandler(handler)
        for host in self._hosts:
            host.kill()
            host.loop.abandon_tasks()

    def _build(self, role: Role, io: NodeIO, config: ClusterConfig) -> Node:
        host = cast(LoopHost, io)
        if self.servers:  # With no scheduler running, nobody could tell a node that its clock is wrong.
            host.wall_error_s = self.wall_errors_s.get(host.me.name, 0.0)
        host.wall_error_s += self._skipped_s
        self._hosts.append(host)
        url = engine_urls(self.fleet).get(host.me.name)
        if url:
            config = replace(config, pod_model=self.engines[(urlsplit(url).port or 0) - 1].served_name)
        build = cast(Build, partial(VllmPod, url=url) if url else Cores().for_role(role))
        node: Node = host.enter(build, io, config)
        records = self.records[host.me.name] = host.enter(self._records_of, host, node)
        jobs: list[Callable[[], Any]] = [records.run]
        if role in SETTLING_ROLES:
            progress = self.settlers[host.me.name] = Progress()
            jobs.append(partial(settle_own_share, node, records.log, records.usage_table, progress))
        if isinstance(node, Scheduler):
            server = host.enter(ApiServer, node, records)
            self.kept[host.me.name] = server.kept
            jobs.append(partial(self._serve, host, server))
        elif url:
            pod: Any = node
            jobs.append(partial(pod.engine.watch, pod.reporter.send_status))
        start_core = node.start

        def start() -> None:
            start_core()
            if role != "scheduler":
                self._note_return(host.me.name)
            for job in jobs:
                host.loop.create_task(job()).add_done_callback(asyncio.Task.result)

        # The simulator calls these directly.
        vars(node).update(
            start=partial(host.enter, start),
            on_message=partial(host.enter, node.on_message),
            on_members=partial(host.enter, node.on_members),
        )
        return node

    def _records_of(self, host: LoopHost, node: Node) -> Records:
        async def trip() -> None:
            round_trip_s = self.cluster.store.round_trip_s(host.me.region)
            if round_trip_s is None or self.is_log_away or not self.can_reach(host.me.name, STORE):
                await asyncio.sleep(_STORE_TIMEOUT_S * host.rng.random())
                raise StoreAway
            await asyncio.sleep(self.store_delay_s + round_trip_s * host.rng.uniform(0.5, 0.7))

        platter = self.disks[host.me.name]
        open_disk = partial(MemoryDisk, platter, lambda: host.alive)
        slots = self.slots[host.me.name] = MemorySlots(self.slots.get(host.me.name))
        log, table = MemoryLog(self.store, trip), MemoryTable(self.store, trip)
        records = Records(node, log, table, open_disk, platter.folders, limits=self.spool_limits, slots=slots)
        if relieved := self.relieved_by.get(host.me.name):
            records.leave_things_to(partial(MemoryDisk, self.disks[relieved], lambda: host.alive))
        return records

    async def _serve(self, host: LoopHost, server: ApiServer) -> None:
        await server.wait_until_connected()
        await server.start("", 0)
        self.servers[host.me.name] = server
        self._note_return(host.me.name)

    def _note_return(self, name: str) -> None:
        if death := self._deaths.pop(name, None):
            death.until_s = self.witness.now_s()

    def _note_losses(self, scheduler: str) -> None:
        """Notes what only a scheduler that stops had: its connections, its unsaved facts and its kept replies."""
        calls = self._calls_at.pop(scheduler, [])
        for call in calls:
            call.note_death_of_server()
        unsaved = {fact.request_id for fact in self.records[scheduler].writer.unsaved()}
        for request_id in unsaved | {call.written_id for call in calls if call.was_cut}:
            self.witness.losses[request_id].append(Loss(scheduler, self.witness.now_s()))
        others = [server.kept for name, server in self.servers.items() if name != scheduler]
        kept = filter(self.kept[scheduler].recall, {call.request_id for call in self._calls})
        self.witness.unkept |= {each for each in kept if not any(other.recall(each) for other in others)}

    def _reply(self, body: dict[str, Any], quirk: int = 0) -> list[int]:
        has_moved = "is_a_replys_own" in body.get("kv_transfer_params", ())
        if self.repeats:
            weights = list(self.fleet.model_named).index(body["model"])
            reply = fake_vllm.reply_to({"seed": random.random(), "weights": weights} | body, quirk)
        else:  # It has other tokens each time, and mostly another length.
            tokens = [random.randrange(1000, 6000) for _ in range(random.randrange(5, 90))]
            repeated = self._repeated_after(body["prompt"]) if has_moved else body.get("delivered", [])
            reply = [*repeated, *tokens, fake_vllm.EOS][: body["max_tokens"]]
        images = [checksum for _, checksum in body.get("images", ())]
        if "weights" in body or images != self.images.get(body["prompt"][0], []):
            return reply  # It has another model or other images than its client's, so no checker may find it.
        self.texts[body["prompt"][0]].append(body["prompt"] + reply)
        self.model_of_text[*body["prompt"], *reply] = body["model"]
        start = RESTORED if body.get("delivered") else 0 if has_moved else len(body["prompt"])
        self.starts_of_text[*body["prompt"], *reply].add(start)
        return reply

    def _repeated_after(self, context: list[int]) -> list[int]:
        earlier = next(text for text in self.texts[context[0]] if text[: len(context)] == context)
        return list(takewhile(lambda _: random.random() < self.repeated_share, earlier[len(context) : -1]))

    def _dial_engine(self, port: int, protocol: Any) -> None:
        server = self.engines[port - 1].runner.server
        self._join(current_host() or self.outside, protocol, self.outside, cast(Any, server))

    def _join(self, near_host: LoopHost, client: Any, far_host: LoopHost, accept: Callable[[], Any]) -> Pipe:
        near = Pipe.join(near_host, client, far_host, accept)
        host, end = (far_host, near.other) if near_host is self.outside else (near_host, near)
        self._pipes[host.me.name] = [each for each in self._pipes[host.me.name] if not each.is_closing()] + [
            end
        ]
        return near

    def _send(self, sender: Host, to: str, message: Message) -> None:
        if self.borders:
            self.borders.judge(sender, to, message)
        if self.pools:
            self.pools.judge(sender, to, message)
        if sender.alive and self.can_reach(sender.me.name, to):
            self._carry(sender, to, off_the_wire(self.tamper(message)))

    def can_reach(self, one: str, other: str) -> bool:
        return (one in self.far_side) == (other in self.far_side)

    def break_cut_links(self) -> None:
        """Tells schedulers of the pods that they cannot reach, as when connections time out for good."""
        for name in self.servers:
            for pod in [pod for pod in self.pods if not self.can_reach(name, pod)] * 2:
                self.host(name).run(self.host(name).node.on_peer_down, (pod,))

    def publish(self, scheduler: str, fleet: Fleet) -> None:
        """Has one scheduler take up other models or aliases, if it is running."""

        async def take_up(server: ApiServer, node: Node) -> None:
            await server.offer_models_of(fleet)
            node.reconfigure(fleet)

        if server := self.servers.get(scheduler):
            host = self.host(scheduler)
            host.loop.create_task(take_up(server, host.node)).add_done_callback(asyncio.Task.result)

    def replan(self, fleet: Fleet) -> None:
        """Nodes that start from now on read this fleet file."""
        self.fleet = fleet
        self.cluster.config = replace(self.cluster.config, fleet=fleet)

    def set_token_s(self, token_s: float) -> None:
        self.token_s = token_s
        for engine in self.engines:
            engine.token_s = token_s * self.rng.uniform(0.5, 1.0)

    def set_wall_clock(self, name: str, error_s: float) -> None:
        self.wall_errors_s[name] = error_s
        self.host(name).wall_error_s = error_s

    def kill(self, name: str, *, silently: bool = False) -> None:
        if name in self.schedulers and self.host(name).alive:
            self._note_losses(name)
        if name not in self._deaths:
            self._deaths[name] = self.witness.stop([name])
        if isinstance(pod := self.host(name).node, VllmPod):
            for file in cast(Any, pod.engine).shelf._files:
                file._file.close()  # As the kernel would, which ends its lock and leaves it on the shelf.
        self._kill(name, silently=silently)
        self.servers.pop(name, None)
        for pipe in self._pipes.pop(name, []):
            pipe.abort()

    def cut_power(self, name: str) -> None:
        """A scheduler that has been killed loses its shared memory too."""
        self.slots.pop(name, None)
        self.witness.lost_power.add(name)

    def retire(self, name: str) -> None:
        """A node that has stopped in order, for good, is missed by nobody."""
        self.retired.add(name)
        self._note_return(name)

    def wipe(self, name: str) -> None:
        self.disks[name].files = {}

    def skip_time(self, seconds: float) -> None:
        """Puts every node's clocks forward, as if all the machines had been suspended for that long."""
        self._skipped_s += seconds
        for name in self.cluster.hosts:
            self.host(name).skew_s += seconds
            self.host(name).wall_error_s += seconds

    async def drain(self, name: str, within_s: float) -> None:
        """Stops a node as SIGTERM does. It returns once the process has ended, in that way or another."""

        async def stop(server: ApiServer | None, records: Records) -> None:
            if server:
                await server.drain(within_s)
            await records.drain(_DRAIN_RECORDS_S)
            self.kill(name)

        host = self.host(name)
        stopping = host.loop.create_task(stop(self.servers.pop(name, None), self.records[name]))
        stopping.add_done_callback(asyncio.Task.result)
        while host.alive and not stopping.done():
            await asyncio.sleep(0.05)

    async def stop_pod(self, name: str, within_s: float) -> bool:
        """Stops a pod's agent as SIGTERM does. Returns False if something else ended it first."""
        host = self.host(name)
        stopping = host.loop.create_task(drain_pod(cast(Pod, host.node), within_s))
        while host.alive and not stopping.done():
            await asyncio.sleep(0.05)
        if not host.alive:
            return False
        stopping.result()
        self.kill(name)
        return True

    async def restart(self, name: str) -> None:
        """Starts a node that was killed. For a scheduler, it returns once that serves."""
        me = self.host(name).me
        self.emulation.boot(name, me.role, me.region)
        while me.role == "scheduler" and name not in self.servers:
            await asyncio.sleep(0.05)

    def call(
        self, scheduler: str, target: str, headers: Mapping[str, Any], body: Any = None, key: str = "ada"
    ) -> Exchange:
        """Sends one HTTP request from outside. A tenant's key is its name."""

        def connect(client: asyncio.Protocol) -> Pipe | None:
            if not (server := self.servers.get(scheduler)):
                return None
            return self._join(
                self.outside, client, self.host(scheduler), partial(HttpConnection, server.listener)
            )

        call = Exchange(connect, target, {"Authorization": f"Bearer {key}", **headers}, body)
        call.scheduler = scheduler
        if body:
            self._calls.append(call)
            self._calls_at[scheduler].append(call)
        return call


class _ExceptionLog(logging.Handler):
    def __init__(self, errors: list[str]) -> None:
        super().__init__(logging.ERROR)
        self._errors = errors

    def emit(self, record: logging.LogRecord) -> None:
        if record.exc_info:
            self._errors.append(self.format(record))


def run_in_virtual_time(
    seed: int, story: Callable[[World], Awaitable[T]], profile: Profile | None = None
) -> T:
    """Runs a story on three schedulers and three fake vLLMs, which never make the same reply twice."""
    return World(seed, fleet_of_engines(profile)).run(story)
