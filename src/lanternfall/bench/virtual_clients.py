"""The simulator's clients. They stand where the HTTP door would, on every scheduler.

They act as a real client would. Each picks a scheduler of its region at random. When that one dies, or is
silent for too long, the client goes to another, in another region if it must, and resumes. Clients reach
schedulers over the internet, so a partition of our own links does not cut them off.
"""

import zlib
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import lru_cache
from random import Random
from typing import cast

from lanternfall.bench.compose import CONTEXTS_KEPT, STAND_IN, Call, Composer
from lanternfall.bench.options import CACHE_DOMAIN
from lanternfall.bench.score import SILENCE_S, Tally, Verdict, judge_timing
from lanternfall.bench.stream_table import Progress, StreamTable
from lanternfall.bench.workloads.scenario import Scenario, Shard, Text
from lanternfall.model.blocks import PrefixHasher
from lanternfall.model.node import Charter, Node, Port
from lanternfall.model.request import Desk, Ending, Placement, Refusal, Request, Resume
from lanternfall.model.token_rows import Rows
from lanternfall.sim.cluster import Build, VirtualCluster
from lanternfall.sim.host import Host

_WATCH_S = 0.1


@dataclass(slots=True, eq=False)
class _Client:
    id: str
    call: Call
    tokens: bytes
    hashes: bytes
    sent_s: float
    first_due_s: float
    progress: Progress
    accepted: bool = False
    decode_pod: str = ""
    slot: int = -1  # At its present scheduler, if that has accepted it.
    delay_s: float = 0.0  # From its present scheduler.


class VirtualClients:
    def __init__(self, cluster: VirtualCluster, scenario: Scenario, tally: Tally, rng: Random) -> None:
        self.tally, self.clock = tally, cluster.clock
        self.open = 0  # Requests sent and not yet judged.
        self.sent_all = False
        # For a scenario that follows single requests, by id: each plan; and arrival, verdict and first token.
        self.on_placed: Callable[[str, Placement], None] | None = None
        self.on_judged: Callable[[str, float, Verdict, float | None], None] | None = None
        self._fleet, self._rng = cluster.charter.fleet, rng
        self._composer = Composer(STAND_IN, exact=scenario.exact)
        self._calls: Iterator[Call] = filter(None, self._composer.calls(scenario.arrivals(Shard())))
        self._hasher = PrefixHasher(cluster.charter.secret)
        self._root = self._hasher.root(CACHE_DOMAIN)
        self._opening_hashes = lru_cache(CONTEXTS_KEPT)(self._hash_opening)
        self._doors: list[_Door] = []
        self._doors_in: dict[str, list[_Door]] = {}  # Those that seem to answer, nearest to each region.
        self._stranded: list[_Client] = []  # With no scheduler to go to.
        self._sent = 0
        self._start_s = 0.0

    def at_the_door_of(self, build: Build) -> Build:
        def build_with_door(port: Port, charter: Charter) -> Node:
            scheduler = build(port, charter)
            self._doors.append(_Door(self, cast(Host, port), cast(Desk, scheduler)))
            scheduler.door = self._doors[-1]  # type: ignore[attr-defined]
            return scheduler

        return build_with_door

    def start(self) -> None:
        self._start_s = self.clock.now_s
        self._watch()
        self._await_next()

    def close(self) -> None:
        for door in self._doors:
            door.close()

    def judge(self, client: _Client, ending: Ending | Refusal | None) -> None:
        """`None` is a request that heard no ending by its deadline."""
        call, seen = client.call, client.progress
        verdict: Verdict
        if seen.wrong:
            verdict = "wrong"
        elif ending is None or self.clock.now_s + client.delay_s > client.sent_s + call.arrival.deadline_s:
            verdict = "lost" if client.accepted else "refused" if isinstance(ending, Refusal) else "error"
        elif isinstance(ending, Refusal):
            verdict = "lost" if client.accepted else "refused"  # A resume must never be refused.
        elif ending not in (Ending.STOP, Ending.LENGTH):
            verdict = "error"
        elif seen.tokens != len(call.reply) or ending.value != call.finish_reason:
            verdict = "wrong"
        else:
            verdict = judge_timing(
                flex=call.arrival.flex,
                first_late_s=seen.first_s - client.first_due_s,
                worst_late_s=seen.worst_late_s,
                longest_gap_s=seen.longest_gap_s,
            )
        self.open -= 1
        ttft_s = seen.first_s - client.sent_s if seen.tokens else None
        self.tally.count(verdict, call.arrival.at_s, call.arrival.region, call.prompt_tokens, ttft_s)
        if self.on_judged:
            self.on_judged(client.id, call.arrival.at_s, verdict, ttft_s)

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
        call.history.clear()  # It would keep a whole batch's earlier replies in memory.
        due_s = now_s + self._fleet.default_profile.first_token_limit_s(call.prompt_tokens)
        self._sent += 1
        self.open += 1
        self._connect(_Client(f"sim-{self._sent}", call, tokens, hashes, now_s, due_s, Progress(due_s)))
        self._await_next()

    def _hash_opening(self, context: Text) -> bytes:
        return self._hasher.chain(self._root, self._composer.opening(context))

    def _connect(self, client: _Client) -> None:
        home = client.call.arrival.region
        if not (doors := self._doors_in[home]):
            self._stranded.append(client)
            return
        door = doors[int(self._rng.random() * len(doors))]
        if not door.host.alive:
            self._survey()
            self._connect(client)
            return
        there = door.host.me.region
        client.delay_s = self._fleet.delay_s(there, home)
        request = self._request(client, door.host.skew_s)
        door.requests[request] = None
        if there == home:
            door.host.run(door.submit, (request,))
        else:
            at_s = self.clock.now_s + self._fleet.delay_s(home, there)
            self.clock.call_at(at_s, door.host.run, door.submit, (request,))

    def _request(self, client: _Client, skew_s: float) -> Request:
        call, arrival, have = client.call, client.call.arrival, client.progress.tokens
        return Request(
            id=client.id,
            tenant=arrival.tenant,
            tokens=client.tokens,
            root=self._root,
            hashes=client.hashes,
            max_tokens=call.max_tokens,
            arrived_s=(self.clock.now_s if client.accepted else client.sent_s) + skew_s,
            deadline_s=client.sent_s + arrival.deadline_s - client.delay_s + skew_s,
            sim_output_tokens=len(call.reply),
            flex=arrival.flex,
            resume=Resume(have, zlib.crc32(call.reply[:have].data), client.decode_pod)
            if client.accepted
            else None,
            client=client,
        )

    def _watch(self) -> None:
        """Clients leave schedulers that have died or fallen silent, and give up at their deadlines."""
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
            if not door.host.alive:
                door.close()
        self._doors = [door for door in self._doors if door.host.alive]
        self._survey()
        for client in leaving:
            if client.progress.wrong or now_s > client.sent_s + client.call.arrival.deadline_s:
                self.judge(client, None)
            else:
                self._connect(client)

    def give_up(self) -> None:
        """On requests past their deadlines. One that ends late is judged then, so this can be rare."""
        for door in self._doors:
            for request in [r for r in door.requests if r.deadline_s < door.host.now_s()]:
                self.judge(door.abandon(request), None)

    def _survey(self) -> None:
        answering: dict[str, list[_Door]] = {}
        for door in self._doors:
            host = door.host
            if host.alive and host.node.members and self.clock.now_s - door.heard_s <= SILENCE_S:
                answering.setdefault(host.me.region, []).append(door)
        for home in self._fleet.region_named:
            nearest = min(answering, key=lambda there: self._fleet.rtt_s(home, there), default="")
            self._doors_in[home] = answering.get(home) or answering.get(nearest, [])


class _Door:
    """The clients' connections to one incarnation of one scheduler."""

    def __init__(self, clients: VirtualClients, host: Host, desk: Desk) -> None:
        self.host = host
        self.heard_s = clients.clock.now_s
        self.requests: dict[Request, None] = {}  # A set that keeps its order, so that runs repeat.
        self._clients, self._desk, self._clock, self._tally = clients, desk, clients.clock, clients.tally
        self._streams = StreamTable(clients.tally.gap_ms)

    def submit(self, request: Request) -> None:
        if request in self.requests:
            self._desk.submit(request)

    def abandon(self, request: Request) -> _Client:
        # Before the scheduler's own backlog runs, so that it never writes to a slot whose client has gone.
        if self.host.alive:
            self._desk.cancel(request)
        return self._hang_up(request)

    def close(self) -> None:
        self._streams.count_gaps()
        self._tally.verdicts["wrong"] = self._tally.verdicts.get("wrong", 0) + self._streams.strays

    def refused(self, request: Request, why: Refusal) -> None:
        self._clients.judge(self._hang_up(request), why)

    def accepted(self, request: Request, slot: int) -> None:
        client: _Client = request.client
        client.accepted, client.slot = True, slot
        measured = client.call.arrival.at_s >= self._tally.measure_from_s
        self._streams.open(slot, client.call.reply, client.progress, client.delay_s, measured)

    def placed(self, request: Request, placement: Placement) -> None:
        client: _Client = request.client
        client.decode_pod = placement.decode_pod
        if self._clients.on_placed:
            self._clients.on_placed(client.id, placement)
        if not client.accepted:
            call = client.call
            self._tally.count_plan(
                call.arrival.at_s, placement.transport, call.prompt_tokens, placement.cached_tokens
            )

    def deliver(self, rows: Rows) -> None:
        self._streams.deliver(rows, self._clock.now_s)

    def ended(self, request: Request, ending: Ending) -> None:
        self._clients.judge(self._hang_up(request), ending)

    def _hang_up(self, request: Request) -> _Client:
        del self.requests[request]
        client: _Client = request.client
        if client.slot >= 0:
            self._streams.close(client.slot, client.progress)
            client.slot = -1
        return client
