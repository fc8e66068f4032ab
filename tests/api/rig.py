"""Real API servers, on real sockets or in virtual time, in front of a core that does just what a test tells it."""

import asyncio
import json
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from hashlib import sha256
from itertools import count
from random import Random
from ssl import SSLContext
from typing import Any
from unittest.mock import patch

import httpx2
import numpy as np
from msgspec.structs import replace

from lanternfall.api.overload import CpuGate
from lanternfall.api.prompt.tokenizer import load_tokenizer
from lanternfall.api.resume.ids import read_unverified
from lanternfall.api.server import ApiServer
from lanternfall.config.cost_model import MAX_CONTEXT_TOKENS
from lanternfall.config.directory import TenantDirectory
from lanternfall.config.loader import load_fleet
from lanternfall.config.tenants import Tenant
from lanternfall.protocol import reference
from lanternfall.protocol.node import ClusterConfig, Member, Node
from lanternfall.protocol.placement import Alternative, Placement
from lanternfall.protocol.reply import Ending, Refusal
from lanternfall.protocol.request import Request
from lanternfall.protocol.tokens import AT_LENGTH, COUNT, END, ROW_WORDS, SLOT, STOPPED, TOKENS
from lanternfall.records.facts import Fact
from lanternfall.records.log import PARTITIONS
from lanternfall.records.marks import NO_TRIO, start_mark
from lanternfall.records.outcome import legs_of
from lanternfall.records.service import Records
from lanternfall.records.settling import Pace, Progress, keep_settling
from lanternfall.records.trios import Trio
from lanternfall.runtime.store import StoreAway
from lanternfall.scheduler.admission.token_buckets import TokenBuckets
from lanternfall_lab.emulation.memory_disk import MemoryDisk, Platter
from lanternfall_lab.emulation.memory_log import MemoryLog, MemorySlots, MemoryStore, MemoryTable

TOKENIZER = load_tokenizer(None)  # As an API server asks for it, or the cache would hold two.
PLACEMENT = Placement(
    None, "pod-0", "pod-1", "ship", 2, 0, 3, 0, 0.1, 0.001, "cheapest", 1,
    (Alternative("pod-1", "pod-1", "recompute", 0.2, 0.002),),
)  # fmt: skip


def tenant(name: str, **settings: Any) -> Tenant:
    """Its key is its name."""
    return Tenant(name=name, key_sha256=(sha256(name.encode()).hexdigest(),), **settings)


TENANTS = (
    tenant("ada"),
    tenant("bob"),
    tenant("twin-1", cache_domain="ada"),
    tenant("twin-2", cache_domain="ada"),
    tenant("narrow", max_streams=1),
    tenant("slow", max_requests_per_s=0.01),
)
FLEET = replace(load_fleet("laptop"), tenants=TENANTS, stores=1)
HOME, FAR = (region.name for region in FLEET.regions[:2])
# One recorder stands in for each region's three, which have tests of their own.
TRIOS = [Trio(region, (f"{region}-recorder",), ()) for region in (HOME, FAR)]


def expected(prompt: Iterable[int], max_tokens: int) -> list[int]:
    return reference.reply(list(prompt), TOKENIZER.alphabet, max_tokens, ignore_eos=True)[0]


def completion(max_tokens: int = 20, **fields: Any) -> dict[str, Any]:
    body = {"prompt": [1, 2, 3], "max_tokens": max_tokens, "ignore_eos": True}
    return body | {"stream": True, "return_token_ids": True} | fields


@dataclass
class Job:
    slot: int
    left: list[int]
    ending: Ending
    reply: list[int]


class Clock:
    """The fleet clock, which a test can move on."""

    is_settled = has_heard_most = True

    def __init__(self) -> None:
        self.ahead_s = 0.0

    def now_s(self) -> float:
        return time.time() + self.ahead_s

    def now_ms(self) -> int:
        return int(1000 * self.now_s())

    def keep_after(self, floor_s: float) -> None:
        pass

    async def keep_asking(self) -> None:
        pass


class RigNode(Node):
    """A node that is its own `NodeIO`."""

    def __init__(self, me: Member, config: ClusterConfig, rig: "Rig") -> None:
        super().__init__(self, config)
        self.me, self.rng, self._rig = me, Random(), rig

    def now_s(self) -> float:
        return time.monotonic()

    def call_at(self, at_s: float, callback: Callable[..., None], *args: Any) -> None:
        asyncio.get_running_loop().call_later(at_s - time.monotonic(), self._if_alive, callback, *args)

    def send(self, to: str, message: Any) -> None:
        if (peer := self._rig.nodes.get(to)) and self._rig.connects(self, peer):
            asyncio.get_running_loop().call_soon(peer._if_alive, peer.on_message, self.me.name, message)

    def broadcast(self, to: Iterable[str], message: Any) -> None:
        for name in to:
            self.send(name, message)

    def _if_alive(self, callback: Callable[..., None], *args: Any) -> None:
        if self._rig.nodes.get(self.me.name) is self:
            callback(*args)


class ScriptedCore(RigNode):
    """Replies with reference tokens: all at once, or as `emit` is called if `stepping`."""

    def __init__(self, me: Member, config: ClusterConfig, rig: "Rig") -> None:
        super().__init__(me, config, rig)
        self.jobs: dict[Request, Job] = {}
        self.last: Request | None = None
        self.stepping, self.refusals = False, 0
        self.refusal: Refusal | None = None
        self.probes = 0
        self.tenants, self.token_buckets = TenantDirectory(config.fleet), TokenBuckets(self.now_s)

    def reconfigure(self, fleet) -> None:
        super().reconfigure(fleet)
        self.tenants.set_fleet(fleet)

    def has_pods(self) -> bool:
        return self.refusal is not Refusal.NO_PODS

    def engine_window_tokens(self, model: str) -> int:
        return MAX_CONTEXT_TOKENS

    def probe_other_regions(self) -> None:
        self.probes += 1

    def count_refusal(self) -> None:
        self.refusals += 1

    def region_with_room(self) -> str:
        return ""

    def submit(self, request: Request) -> None:
        self.last = request
        if self.refusal and not request.resume:
            self.api_server.refused(request, self.refusal)
            return
        prompt = np.frombuffer(bytes(request.tokens), np.uint32)
        stops = {"ignore_eos": request.ignore_eos, "sim_output_tokens": request.sim_output_tokens or None}
        model = request.client.parsed.model
        reply, reason = reference.reply(
            prompt, model.tokenizer.alphabet, request.max_tokens, salt=model.spec.salt, **stops
        )
        position, taken = (
            request.resume.position if request.resume else 0,
            {j.slot for j in self.jobs.values()},
        )
        job = self.jobs[request] = Job(
            next(n for n in count() if n not in taken), reply[position:], Ending(reason), reply
        )
        if not request.resume:
            self.api_server.placed(request, PLACEMENT)
        self.api_server.accepted(request, job.slot)
        if request.resume and not request.resume.matches(np.array(reply[:position], np.uint32).tobytes()):
            self.end(request, Ending.MISMATCH)
        if not self.stepping:
            self._reply_once_accepted(request)

    def _reply_once_accepted(self, request: Request) -> None:
        """A prefill outlasts the saving of its open."""
        if request in self.jobs and not request.client.accepted:
            self.call_at(self.now_s() + 0.001, self._reply_once_accepted, request)
            return
        while request in self.jobs:
            self.emit(7, [request])

    def reply_so_far(self, request: Request) -> bytes:
        job = self.jobs.get(request)
        return np.array(job.reply[: len(job.reply) - len(job.left)], np.uint32).tobytes() if job else b""

    def cancel(self, request: Request) -> None:
        self.jobs.pop(request, None)

    def emit(self, tokens: int, requests: Iterable[Request] = ()) -> None:
        jobs = {request: self.jobs[request] for request in requests or self.jobs}
        rows = np.zeros((len(jobs), ROW_WORDS), np.uint32)
        for row, job in zip(rows, jobs.values(), strict=True):
            batch = job.left[:tokens]
            del job.left[:tokens]
            row[SLOT], row[COUNT], row[TOKENS : TOKENS + len(batch)] = job.slot, len(batch), batch
            row[END] = 0 if job.left else STOPPED if job.ending is Ending.STOP else AT_LENGTH
        self.api_server.deliver(rows)
        for request, job in jobs.items():
            if request in self.jobs and not job.left:
                self.end(request, job.ending)

    def end(self, request: Request, ending: Ending) -> None:
        del self.jobs[request]
        self.api_server.ended(request, ending)


@dataclass
class Heard:
    """What one connection has received."""

    response: httpx2.Response
    raw: bytes = b""
    events: list[Any] = field(default_factory=list)
    # Each event id, and how many tokens it covers.
    marks: list[tuple[str, int]] = field(default_factory=list)
    tokens: list[int] = field(default_factory=list)
    text: str = ""

    def __post_init__(self) -> None:
        self.id = self.response.headers["x-request-id"]
        self._lines = self.response.aiter_lines()

    async def until(self, enough: Callable[["Heard"], Any] = lambda _: False) -> "Heard":
        event_id = ""
        while not enough(self) and (line := await anext(self._lines, None)) is not None:
            self.raw += line.encode() + b"\n"
            name, _, value = line.partition(": ")
            if name == "id":
                event_id = value
            elif name == "data":
                self.events.append(event := value if value == "[DONE]" else json.loads(value))
                for choice in event.get("choices", ()) if value != "[DONE]" else ():
                    self.tokens += choice.get("token_ids", [])
                    self.text += choice.get("text", "")
                if event_id:
                    self.marks.append((event_id, len(self.tokens)))
                event_id = ""
        return self

    @property
    def ending(self) -> str:
        """The `finish_reason`, or the error's code."""
        if self.events[-1] != "[DONE]":
            return self.events[-1]["error"]["code"]
        (reason,) = (c["finish_reason"] for e in self.events[:-1] for c in e["choices"] if c["finish_reason"])
        return reason


@dataclass
class Site:
    core: ScriptedCore
    api_server: ApiServer
    url: str
    http: httpx2.AsyncClient
    records: Records | None = None  # Not for a scheduler in another process.

    async def open(self, body: dict[str, Any], key: str = "ada", path: str = "", **headers: str) -> Heard:
        headers = {name.replace("_", "-"): value for name, value in ({"x_resumable": "1"} | headers).items()}
        url = self.url + (path or ("/v1/chat/completions" if "messages" in body else "/v1/completions"))
        request = self.http.build_request("POST", url, json=body, headers=headers | _bearer(key))
        response = await self.http.send(request, stream=True)
        if "event-stream" not in response.headers["content-type"]:
            await response.aread()
        return Heard(response)

    async def run(self, body: dict[str, Any], key: str = "ada", **headers: str) -> Heard:
        return await (await self.open(body, key, **headers)).until()

    async def publish(self, **keys: Any) -> None:
        """Changes those keys of the fleet, as a publication would."""
        fleet = replace(self.core.config.fleet, **keys)
        await self.api_server.offer_models_of(fleet)
        self.core.reconfigure(fleet)

    async def counted(self) -> None:
        """Waits until the resumes that have completed here are in the metrics, or are known to be repeats."""
        await eventually(lambda: not self.api_server.streams.counter._uncounted)

    async def look_up(self, request_id: str, key: str = "ada") -> httpx2.Response:
        return await self.http.get(f"{self.url}/v1/requests/{request_id}", headers=_bearer(key))


def ignore_saturation(api_server: ApiServer) -> None:
    """A test's own clients share the server's event loop, and their CPU time would be taken for its overload."""
    api_server.listener.gate = CpuGate(turn_s=float("inf"))


class Rig:
    """Schedulers, a recorder in each of two regions, and a store with its settlers in the first."""

    def __init__(self, transport: httpx2.AsyncBaseTransport | None = None) -> None:
        self.http = httpx2.AsyncClient(timeout=30, trust_env=False, transport=transport)
        self.store, self.clock = MemoryStore(), Clock()
        self.is_store_away = False
        self.cut_off: set[str] = (
            set()
        )  # The names of nodes, or of regions, that reach nothing outside themselves.
        self.nodes: dict[str, RigNode] = {}
        self.slots = {}
        self.platters = {trio.region: Platter(sync_s=0) for trio in TRIOS}
        self._sites: dict[str, Site] = {}
        self._members: dict[str, Member] = {}
        self._tasks: dict[str, asyncio.Task[None]] = {}
        self._incarnations = count(1)

    async def start(
        self,
        name: str = "a",
        stepping: bool = False,
        ssl: SSLContext | None = None,
        model: str = "",
        region: str = HOME,
    ) -> Site:
        if not self._tasks:
            await self._start_records()
        me = Member(name, "scheduler", region, next(self._incarnations))
        core = ScriptedCore(me, ClusterConfig(FLEET, b"secret", TOKENIZER.alphabet, model), self)
        core.stepping = stepping
        records = self._add(core)
        api_server = ApiServer(core, records)
        ignore_saturation(api_server)
        url = await api_server.start("127.0.0.1", 0, ssl)
        site = self._sites[name] = Site(core, api_server, url, self.http, records)
        return site

    async def start_in_two_regions(self) -> list[Site]:
        """Two neighbours, and one that is far away."""
        return [await self.start("a"), await self.start("b"), await self.start("c", region=FAR)]

    @property
    def sites(self) -> list[Site]:
        return list(self._sites.values())

    def connects(self, sender: RigNode, receiver: RigNode) -> bool:
        sides = [self.cut_off & {node.me.name, node.me.region} for node in (sender, receiver)]
        return self.nodes.get(sender.me.name) is sender and sides[0] == sides[1]

    async def legs(self, site: Site, request_id: str) -> list[Fact]:
        """The last fact of each of the request's connections, as that scheduler finds them."""
        return legs_of((await site.records.views.view(read_unverified(request_id))).facts)

    async def final(self, site: Site, request_id: str, key: str = "ada") -> dict[str, Any]:
        async with asyncio.timeout(30):
            while not (answer := (await site.look_up(request_id, key)).json()).get("final"):
                await asyncio.sleep(0.05)
        return answer

    async def pass_time(self, seconds: float) -> None:
        """A settler takes a jump of hours for an outage, and gives the recorders ten more minutes."""
        self.clock.ahead_s += seconds
        if seconds > 3600:
            jumped_to_ms = self.clock.now_ms()
            await eventually(lambda: self._marked_through_ms() >= jumped_to_ms)
            self.clock.ahead_s += 700

    def _marked_through_ms(self) -> int:
        """As every settler has read, of all recorders, or of any while one is cut off."""
        settlers = self._settling.settlers.values()
        times_ms = [each.now_ms if self.cut_off else each.covered_ms for each in settlers]
        return min(times_ms) if len(times_ms) == PARTITIONS else 0

    def kill(self, site: Site) -> None:
        """Nothing more is said or written. It stays in the member list."""
        name = site.core.me.name
        del self.nodes[name], self._sites[name]
        site.api_server.acceptor.close()
        site.api_server.streams.counter.close()
        for task in (self._tasks.pop(name), *site.api_server._background_tasks):
            task.cancel()
        for connection in list(site.api_server.listener.connections):
            connection.transport.abort()

    async def close(self) -> None:
        await self.http.aclose()
        for site in list(self._sites.values()):
            self.kill(site)
        self.nodes.clear()
        for task in self._tasks.values():
            task.cancel()
        _, stuck = await asyncio.wait(self._tasks.values(), timeout=5) if self._tasks else ((), ())
        assert not stuck, stuck

    async def _start_records(self) -> None:
        """The recorders start in the past, since one speaks only for the time from a second after its start."""
        config = ClusterConfig(FLEET, b"secret", TOKENIZER.alphabet)
        self.clock.ahead_s -= 5
        hosts = [
            self._add(RigNode(Member(each.recorders[0], "link", each.region, 1), config, self))
            for each in TRIOS
        ]
        await eventually(lambda: all(records.recorder.is_caught_up for records in hosts))
        self.clock.ahead_s += 5
        log, table = self._reach_store(None)
        self._settling = Progress()
        settling = keep_settling(log, table, lambda: set(range(PARTITIONS)), self._settling, Pace(0.05, 0.1))
        self._tasks["settler"] = asyncio.create_task(settling)

    def _add(self, node: RigNode) -> Records:
        name = node.me.name
        self.nodes[name], self._members[name] = node, node.me
        for each in self.nodes.values():
            each.on_members(dict(self._members))
        disk = MemoryDisk(self.platters[node.me.region], lambda: self.nodes.get(name) is node)
        slots = self.slots[name] = MemorySlots(self.slots.get(name))
        with patch("lanternfall.records.service.planned_trios", return_value=TRIOS):
            records = Records(
                node, *self._reach_store(node), lambda trio: disk, clock=self.clock, slots=slots
            )
        # A scheduler dates its start by counting back from the clock, which a test may have moved on by then.
        start, send = start_mark(name, self.clock.now_ms()), records._shipper.mark
        records._shipper.mark = lambda mark: send(start if mark.trio == NO_TRIO and mark.started_ms else mark)
        self._tasks[name] = asyncio.create_task(records.run())
        return records

    def _reach_store(self, node: RigNode | None) -> tuple[MemoryLog, MemoryTable]:
        async def trip() -> None:
            await asyncio.sleep(0)
            is_gone = node and self.nodes.get(node.me.name) is not node
            if self.is_store_away or is_gone or (node and self.cut_off & {node.me.name, node.me.region}):
                raise StoreAway

        return MemoryLog(self.store, trip), MemoryTable(self.store, trip)


async def eventually(condition: Callable[[], Any]) -> None:
    async with asyncio.timeout(30):
        while not condition():
            await asyncio.sleep(0.01)


def _bearer(key: str) -> dict[str, str]:
    return {"Authorization": f"Bearer {key}"}


def set_clients_clock(monkeypatch, now_s):
    for module in [
        "call",
        "driver",
        "endpoints",
        "geos",
        "probes",
        "sdk_call",
        "silence",
        "state",
        "transports",
        "turns",
    ]:
        monkeypatch.setattr(f"lanternfall.client.{module}.monotonic", now_s)
