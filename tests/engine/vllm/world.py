"""Real schedulers, API servers, request logs and pods, in virtual time, with no socket and no thread.

Only the engines, the store and the wires are stand-ins. So a seed decides all that happens.
"""

import asyncio
import json
import os
import random
import selectors
import shutil
import time
from base64 import b64decode, b64encode
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Iterable
from contextlib import asynccontextmanager
from functools import cache
from itertools import count
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import aiohttp
import pytest
from aiohttp import web
from msgspec.structs import replace

from lanternfall.api import server
from lanternfall.api.http import connection as http
from lanternfall.api.http.orphans import Orphans
from lanternfall.api.intake import Preprocessor
from lanternfall.api.prompt import tokenizer
from lanternfall.api.reply import delivery as output
from lanternfall.api.request_log import wal, writer
from lanternfall.api.server import ApiServer
from lanternfall.cluster.roles import vllm_pod
from lanternfall.config.cost_model import Profile
from lanternfall.engine.vllm.lease_meter import LeaseMeter
from lanternfall.protocol.node import ClusterConfig, Member, engine_urls, starting_nodes
from lanternfall.runtime.process import CrashNote, DiskThread
from lanternfall.runtime.store import NO_MESSAGE, StoreAway
from lanternfall.scheduler.scheduler import Scheduler
from tests.api.rig import TENANTS, TOKENIZER, ignore_saturation
from tests.engine.vllm import fake_vllm
from tests.engine.vllm.fake_vllm import FakeVllm
from tests.engine.vllm.rig import wrapping
from tests.engine.vllm.test_real_engine_paths import see_the_whole_lease

STORE = "store"
TRIP_S = 0.002
_EPOCH_S = 1.8e9
_escape_vocabulary = cache(output.escape_vocabulary)


def _one_encoder(each: tokenizer.Tokenizer, fleet: Any) -> dict[str, Any]:
    return dict.fromkeys(tokenizer.cache_domains(fleet), each.encoder)


class VirtualLoop(asyncio.SelectorEventLoop):
    """Where another loop would wait, this one moves its clock."""

    def __init__(self) -> None:
        self._now_s, selector = 1000.0, selectors.SelectSelector()
        selector.select = self._skip
        super().__init__(selector)

    def _skip(self, timeout_s: float) -> list:
        self._now_s += timeout_s
        return []

    def time(self) -> float:
        self._now_s += 1e-7  # As with a real clock, no two readings are the same.
        return self._now_s


class Pipe(asyncio.Transport):
    """One end of a connection."""

    other: "Pipe"

    def __init__(self, protocol: Any) -> None:
        super().__init__()
        self._protocol, self._is_closing, self._loop = protocol, False, asyncio.get_running_loop()

    @staticmethod
    def join(one: Any, other: Any) -> "Pipe":
        near, far = Pipe(one), Pipe(other)
        near.other, far.other = far, near
        one.connection_made(near)
        other.connection_made(far)
        return near

    def write(self, data: bytes) -> None:
        if not self._is_closing:
            self._loop.call_soon(self.other._receive, bytes(data))

    def _receive(self, data: bytes) -> None:
        if not self._is_closing:
            self._protocol.data_received(data)

    def close(self) -> None:
        if not self._is_closing:
            self._is_closing = True
            self._loop.call_soon(self._protocol.connection_lost, None)
            self._loop.call_soon(self.other.close)

    abort = close

    def is_closing(self) -> bool:
        return self._is_closing

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        is_ours = name == "socket" and isinstance(self._protocol, http.HttpConnection)
        established = SimpleNamespace(setsockopt=lambda *_: None, getsockopt=lambda *_: b"\1\0\0\0")
        return established if is_ours else default

    def get_write_buffer_size(self) -> int:
        return 0

    def can_write_eof(self) -> bool:
        return False

    def set_write_buffer_limits(self, *_: Any) -> None: ...
    def pause_reading(self) -> None: ...
    def resume_reading(self) -> None: ...


class StoreStandIn:
    """One process's connection to as much of JetStream as the request log uses."""

    count = 1

    def __init__(self, world: "World", io: "Port") -> None:
        self._world, self._io, self._messages = world, io, world.stored

    @property
    def is_up(self) -> bool:
        return self._io.is_alive and self._world.can_reach(self._io.me.name, STORE)

    async def confirm_leader(self, _: str = "") -> None:
        await asyncio.sleep(self._world.store_trip_s)
        if not self.is_up:
            raise StoreAway

    async def ask_copies(self) -> int:
        return 1

    async def ask(self, subject: str, body: bytes, headers: dict[str, str] | None = None) -> dict[str, Any]:
        await self.confirm_leader()
        reply = self._answer(subject, body, headers or {})
        await self.confirm_leader()
        return reply

    def _answer(self, subject: str, body: bytes, headers: dict[str, str]) -> dict[str, Any]:
        if ".INFO." in subject:
            subjects = [each for each in self._messages if each.startswith(subject.rpartition(".")[2])]
            config = {"num_replicas": 1, "max_age": 0, "max_bytes": 2**60}
            return {"config": config, "state": {"first_seq": 1, "subjects": subjects}}
        if ".MSG.GET." in subject:
            wanted = json.loads(body)["seq"]
            return _shown([each for kept in self._messages.values() for each in kept if each[0] == wanted])
        kept = self._messages[subject]
        expected = headers.get("Nats-Expected-Last-Subject-Sequence")
        if expected and int(expected) != (kept[-1][0] if kept else 0):
            return {"error": {"err_code": 10071, "description": ""}}
        kept.append((next(self._world.sequence), body))
        return {"seq": kept[-1][0]}

    async def ask_for_last(self, _: str, subject: str) -> dict[str, Any]:
        await self.confirm_leader()
        return _shown(self._messages.get(subject, []))

    @asynccontextmanager
    async def ask_for_batch(self, _: str, query: dict[str, Any], within_s: float) -> AsyncIterator[Callable]:
        await self.confirm_leader()
        replies = [
            SimpleNamespace(headers={"Nats-Sequence": sequence}, data=body)
            for sequence, body in self._messages.get(query["next_by_subj"], [])
            if sequence >= query["seq"]
        ]

        async def next_reply() -> SimpleNamespace:
            return replies.pop(0) if replies else SimpleNamespace(headers={"Status": "204"})

        yield next_reply


def _shown(messages: list[tuple[int, bytes]]) -> dict[str, Any]:
    if not messages:
        return {"error": {"err_code": NO_MESSAGE}}
    return {"message": {"seq": messages[-1][0], "data": b64encode(messages[-1][1]).decode()}}


class Port:
    def __init__(self, world: "World", me: Member) -> None:
        self.me, self.rng, self.is_alive = me, random.Random(world.rng.random()), True
        self._world, self._loop = world, asyncio.get_running_loop()

    def now_s(self) -> float:
        return self._loop.time()

    def send(self, to: str, message: Any) -> None:
        if self.is_alive and self._world.can_reach(self.me.name, to):
            self._loop.call_later(TRIP_S, self._arrive, to, message)

    def _arrive(self, to: str, message: Any) -> None:
        if node := self._world.nodes.get(to):
            node.on_message(self.me.name, message)
        elif self.is_alive:
            self._world.nodes[self.me.name].on_peer_down(to)

    def broadcast(self, to: Iterable[str], message: Any) -> None:
        for name in to:
            self.send(name, message)

    def call_at(self, at_s: float, callback: Callable, *args: Any) -> None:
        self._loop.call_at(at_s, lambda: self.is_alive and callback(*args))


class World:
    """Three schedulers and three pods, whose engines never make the same reply twice."""

    def __init__(self, seed: int, folder: Path, patch: pytest.MonkeyPatch) -> None:
        self.rng, self._folder, self._patch = random.Random(seed), folder, patch
        self.stored: dict[str, list[tuple[int, bytes]]] = defaultdict(list)
        self.sequence, self.far_side = count(1), set[str]()
        # By a prompt's one token: each attempt's whole reply, with any tokens that it went on from.
        self.replies: dict[int, list[list[int]]] = defaultdict(list)
        self.store_trip_s = TRIP_S
        self.nodes: dict[str, Any] = {}
        self.servers: dict[str, ApiServer] = {}
        self.engines = [FakeVllm() for _ in range(3)]
        fleet = wrapping([f"http://engine:{number + 1}" for number in range(3)], Profile())
        fleet = replace(fleet, regions=(replace(fleet.regions[0], schedulers=3),), tenants=TENANTS[:1])
        self._config = ClusterConfig(fleet, b"secret", TOKENIZER.alphabet)
        self._members = {name: Member(name, role, region, 1) for name, role, region in starting_nodes(fleet)}
        self.pods = list(engine_urls(fleet))
        self.schedulers = [name for name in self._members if name not in self.pods]
        self._crash_notes = defaultdict[str, CrashNote](CrashNote)
        self._pipes = defaultdict[str, list[Pipe]](list)
        self.tasks: list[asyncio.Task] = []
        self._stand_in_for_the_machine(seed)

    def _stand_in_for_the_machine(self, seed: int) -> None:
        loop, engines, set_ = asyncio.get_running_loop(), self.engines, self._patch.setattr

        class Connector(aiohttp.BaseConnector):
            async def _create_connection(self, request: Any, *_: Any) -> Any:
                Pipe.join(protocol := self._factory(), engines[request.url.port - 1].runner.server())
                return protocol

        async def on_disk(disk: DiskThread, function: Callable, *args: Any) -> Any:
            await asyncio.sleep(TRIP_S)
            return function(*args)

        async def nothing(*_: Any) -> tuple[None, int]:
            return None, 0

        random.seed(seed)
        set_(os, "urandom", random.randbytes)
        set_(time, "monotonic", loop.time)
        set_(time, "clock_gettime", lambda _: loop.time())
        set_(time, "time", lambda: _EPOCH_S + loop.time())
        set_(time, "time_ns", lambda: int(1e9 * time.time()))
        set_(time, "thread_time", lambda: 0.0)
        set_(http, "read_at_s", lambda _: loop.time())
        set_(http, "unacked_bytes", lambda _: 0)
        set_(http, "_unsent_bytes", lambda _: 0)
        set_(Orphans, "adopt", lambda *_: None)
        set_(server, "listen", nothing)
        set_(DiskThread, "__init__", lambda _: None)
        set_(DiskThread, "run", on_disk)
        set_(wal, "_sync", lambda _: None)
        set_(writer, "_write_time", lambda *_: None)
        set_(aiohttp, "TCPConnector", lambda **_: Connector(limit=0, force_close=True))
        set_(web.TCPSite, "start", nothing)
        set_(web.AppRunner, "addresses", [("engine", 0)])
        set_(fake_vllm, "reply_to", self._another_reply)
        set_(LeaseMeter, "_time_an_export", see_the_whole_lease)
        set_(output, "escape_vocabulary", _escape_vocabulary)
        set_(tokenizer.Tokenizer, "encoders_for", _one_encoder)
        set_(Preprocessor, "_delivered", lambda _, header, *__: b64decode(header))  # As packed tokens.

    def _another_reply(self, body: dict[str, Any], _: int) -> list[int]:
        """It has other tokens each time, and mostly another length."""
        tokens = [random.randrange(1000, 6000) for _ in range(random.randrange(5, 90))]
        reply = [*tokens, fake_vllm.EOS][: body["max_tokens"]]
        self.replies[body["prompt"][0]].append(body["prompt"][1:] + reply)
        return reply

    async def start(self) -> None:
        for engine in self.engines:
            engine.repeats_itself = False
            await engine.start()
        for name in self.pods:
            pod = vllm_pod(
                Port(self, self._members[name]), self._config, engine_urls(self._config.fleet)[name]
            )
            self._join(pod)
            self.tasks.append(asyncio.create_task(pod.engine.watch(pod.reporter.send_status)))
        await asyncio.gather(*map(self.start_scheduler, self.schedulers))
        await asyncio.sleep(4)

    def _join(self, node: Any) -> None:
        self.nodes[node.io.me.name] = node
        node.on_members(self._members)
        node.start()

    async def start_scheduler(self, name: str) -> None:
        me = replace(self._members[name], incarnation=self._members[name].incarnation + 1)
        self._members = self._members | {name: me}
        for node in self.nodes.values():
            node.on_members(self._members)
        node = Scheduler(io := Port(self, me), self._config)
        api_server = ApiServer(node, StoreStandIn(self, io), self._folder / name, self._crash_notes[name])
        ignore_saturation(api_server)
        self._join(node)
        await api_server.wait_until_connected()
        await api_server.start("", 0)
        self.servers[name] = api_server

    def kill(self, name: str, *, wipes: bool = False) -> None:
        self.nodes.pop(name).io.is_alive = False
        api_server = self.servers.pop(name)
        for task in api_server._background_tasks:
            task.cancel()
        api_server.streams.request_log.write = lambda _: None
        for pipe in self._pipes.pop(name, []):
            pipe.other.abort()
        if wipes:
            shutil.rmtree(self._folder / name, ignore_errors=True)

    def break_cut_links(self) -> None:
        """As when their connections time out, and cannot be made again."""
        for name in self.servers:
            for pod in [pod for pod in self.pods if not self.can_reach(name, pod)] * 2:
                self.nodes[name].on_peer_down(pod)

    def can_reach(self, one: str, other: str) -> bool:
        return (one in self.far_side) == (other in self.far_side)

    def connect(self, name: str, client: asyncio.Protocol) -> Pipe | None:
        if name not in self.servers:
            return None
        self._pipes[name].append(Pipe.join(client, http.HttpConnection(self.servers[name].listener)))
        return self._pipes[name][-1]

    async def close(self) -> None:
        for node in self.nodes.values():
            node.io.is_alive = False
        while tasks := asyncio.all_tasks() - {asyncio.current_task()}:
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks, timeout=1)
        for name in self.pods:
            await self.nodes[name].engine._client.aclose()


def run_in_virtual_time(seed: int, folder: Path, story: Callable[[World], Any]) -> Any:
    """An exception in any task or callback fails it."""

    async def tell(patch: pytest.MonkeyPatch) -> Any:
        asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context))
        world = World(seed, folder, patch)
        try:
            await world.start()
            return await story(world)
        finally:
            await world.close()

    errors: list[dict[str, Any]] = []
    with pytest.MonkeyPatch.context() as patch, asyncio.Runner(loop_factory=VirtualLoop) as runner:
        result = runner.run(tell(patch))
    assert not [each for each in errors if "exception" in each]
    return result
