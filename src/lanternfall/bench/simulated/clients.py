"""The simulator's clients.

They act as a real client would. Each picks a scheduler of its region at random. When that one dies, or is
silent for too long, the client goes to another, in another region if it must, and resumes. Clients reach
schedulers over the internet, so a partition of our own links does not cut them off.
"""

import zlib
from collections.abc import Callable, Iterator
from functools import lru_cache
from random import Random
from typing import cast

from lanternfall.bench.options import CACHE_DOMAIN
from lanternfall.bench.score import SILENCE_S, Tally, add_counts
from lanternfall.bench.simulated.door import Client, VirtualDoor
from lanternfall.bench.simulated.stream_table import NO_STREAM, Progress, StreamTable
from lanternfall.bench.workloads.compose import CONTEXTS_KEPT, STAND_IN, Call, Composer, Recipe
from lanternfall.bench.workloads.scenario import Scenario, Shard, Text
from lanternfall.model.blocks import PrefixHasher
from lanternfall.model.node import Charter, Node, Port
from lanternfall.model.request import Desk, Request, Resume
from lanternfall.sim.cluster import Build, VirtualCluster
from lanternfall.sim.host import Host

_WATCH_S = 0.1
_SECONDS_BETWEEN_SWEEPS = 10  # For missed deadlines. A late ending is lost too, so these can be rare.


class VirtualClients:
    def __init__(self, cluster: VirtualCluster, scenario: Scenario, tally: Tally, rng: Random) -> None:
        self.tally, self.clock = tally, cluster.clock
        self.open = 0  # Requests sent and not yet judged.
        self.sent_all = False
        self.on_judged: Callable[[Client], None] | None = None  # For a scenario that follows single requests.
        self._fleet, self._rng = cluster.charter.fleet, rng
        self._composer = Composer(STAND_IN, exact=scenario.exact)
        self._calls: Iterator[Call] = filter(None, self._composer.calls(scenario.arrivals(Shard())))
        self._hasher = PrefixHasher(cluster.charter.secret)
        self._root = self._hasher.root(CACHE_DOMAIN)
        self._opening_hashes = lru_cache(CONTEXTS_KEPT)(self._hash_opening)
        self._doors: list[VirtualDoor] = []
        # Those that seem to answer, nearest to each region.
        self._doors_in: dict[str, list[VirtualDoor]] = {}
        self._stranded: list[Client] = []  # With no scheduler to go to.
        self._ended: list[Client] = []
        self._streams = StreamTable(tally.gap_ms)
        self._sent = 0
        self._start_s = 0.0

    def at_the_door_of(self, build: Build) -> Build:
        def build_with_door(port: Port, charter: Charter) -> Node:
            scheduler = build(port, charter)
            host, desk = cast(Host, port), cast(Desk, scheduler)
            self._doors.append(
                VirtualDoor(host, desk, self.clock, self._streams, self.tally, self._ended.append)
            )
            scheduler.door = self._doors[-1]  # type: ignore[attr-defined]
            return scheduler

        return build_with_door

    def start(self) -> None:
        self._start_s = self.clock.now_s
        self._watch()
        self._await_next()

    def settle(self) -> None:
        """Call each second. Checks the tokens that have come, and judges the requests that are over."""
        for door in self._doors if round(self.clock.now_s) % _SECONDS_BETWEEN_SWEEPS == 0 else ():
            now_s = door.host.now_s()
            self._ended += [door.abandon(r) for r in [r for r in door.requests if r.deadline_s < now_s]]
        self._streams.check()
        for client in self._ended:
            self._catch_up(client)
            call, seen = client.call, client.progress
            ttft_s = seen.first_s - client.sent_s if seen.tokens else None
            self.tally.count(
                client.verdict(), call.arrival.at_s, call.arrival.region, call.prompt_tokens, ttft_s
            )
            if call.arrival.watched:
                self.tally.count_watched(client.verdict(), seen.longest_gap_s)
            if self.on_judged:
                self.on_judged(client)
        self.open -= len(self._ended)
        self._ended.clear()
        add_counts(self.tally.verdicts, [("wrong", self._streams.strays)])
        self._streams.strays = 0

    def _catch_up(self, client: Client) -> None:
        if client.stream != NO_STREAM:
            self._streams.close(client.stream, client.progress)
            client.stream = NO_STREAM

    def _await_next(self) -> None:
        if call := next(self._calls, None):
            self.clock.call_at(self._start_s + call.arrival.at_s, self._send, call)
        else:
            self.sent_all = True

    def _send(self, call: Call) -> None:
        tokens, thread, now_s = self._composer.prompt(call), call.arrival.thread, self.clock.now_s
        known = (thread and thread.hashes) or self._opening_hashes(call.arrival.context)
        hashes = self._hasher.extend(self._root, known, tokens)
        if thread:
            thread.hashes = hashes
        call.history.clear()  # These are views, which would keep a whole batch's replies in memory.
        call.reply = call.reply.copy()
        due_s = now_s + self._fleet.default_profile.first_token_limit_s(call.prompt_tokens)
        self._sent += 1
        self.open += 1
        recipe = Recipe(self._composer, call)
        self._connect(
            Client(f"sim-{self._sent}", call, recipe, hashes, now_s, due_s, Progress(due_s)), tokens
        )
        self._await_next()

    def _hash_opening(self, context: Text) -> bytes:
        return self._hasher.chain(self._root, self._composer.opening(context))

    def _connect(self, client: Client, tokens: bytes = b"") -> None:
        home = client.call.arrival.region
        if not (doors := self._doors_in[home]):
            self._stranded.append(client)
            return
        door = doors[int(self._rng.random() * len(doors))]
        if not door.host.alive:
            self._survey()
            self._connect(client, tokens)
            return
        there = door.host.me.region
        client.delay_s = self._fleet.delay_s(there, home)
        request = self._request(client, tokens or bytes(client.recipe), door.host.skew_s)
        door.requests[request] = None
        if there == home:
            door.host.run(door.submit, (request,))
        else:
            at_s = self.clock.now_s + self._fleet.delay_s(home, there)
            self.clock.call_at(at_s, door.host.run, door.submit, (request,))

    def _request(self, client: Client, tokens: bytes, skew_s: float) -> Request:
        call, arrival, have = client.call, client.call.arrival, client.progress.tokens
        return Request(
            id=client.id,
            tenant=arrival.tenant,
            tokens=tokens,
            root=self._root,
            hashes=client.hashes,
            max_tokens=call.max_tokens,
            arrived_s=(self.clock.now_s if client.accepted else client.sent_s) + skew_s,
            deadline_s=client.deadline_s - client.delay_s + skew_s,
            sim_output_tokens=len(call.reply),
            flex=arrival.flex,
            resume=Resume(have, zlib.crc32(call.reply[:have].data), client.decode_pod)
            if client.accepted
            else None,
            client=client,
        )

    def _watch(self) -> None:
        """Clients leave schedulers that have died or fallen silent."""
        now_s = self.clock.now_s
        self.clock.call_at(now_s + _WATCH_S, self._watch)
        leaving, self._stranded = self._stranded, []
        for door in self._doors:
            if door.host.running:
                door.heard_s = now_s
            elif not door.host.alive or now_s - door.heard_s > SILENCE_S:
                left = [door.abandon(request) for request in list(door.requests)]
                self.tally.resumes += sum(client.accepted for client in left)
                leaving += left
        self._doors = [door for door in self._doors if door.host.alive]
        self._survey()
        for client in leaving:
            self._catch_up(client)
            if client.progress.wrong or now_s > client.deadline_s:
                self._ended.append(client)
            else:
                self._connect(client)

    def _survey(self) -> None:
        answering: dict[str, list[VirtualDoor]] = {}
        for door in self._doors:
            host = door.host
            if host.alive and host.node.members and self.clock.now_s - door.heard_s <= SILENCE_S:
                answering.setdefault(host.me.region, []).append(door)
        for home in self._fleet.region_named:
            nearest = min(answering, key=lambda there: self._fleet.rtt_s(home, there), default="")
            self._doors_in[home] = answering.get(home) or answering.get(nearest, [])
