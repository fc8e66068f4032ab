"""One process of the study's load: open-loop arrivals of `peak`, at a rate that changes in steps."""

import asyncio
import gc
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from enum import StrEnum
from itertools import accumulate, chain
from math import inf
from random import Random
from threading import Barrier
from time import monotonic

import uvloop

from lanternfall.client.endpoints import ClientTimeouts, Endpoint
from lanternfall.config.fleet import Fleet
from lanternfall.runtime.process import allow_many_files
from lanternfall_lab.loadgen.clients import Client, Clients
from lanternfall_lab.loadgen.connection import SseConnection
from lanternfall_lab.loadgen.judge import Judge
from lanternfall_lab.loadgen.speech import Speech, template_frames
from lanternfall_lab.options import Options, prepare
from lanternfall_lab.workloads.compose import Call
from lanternfall_lab.workloads.scenario import Shard

_LONG_TOKENS = 8000
_MAX_REPLY_TOKENS = 1200  # Longer replies are left out, since a run waits for its last.
_PATIENT = ClientTimeouts(silence_s=inf, admission_s=inf, follows_hints=False)


class ClientKind(StrEnum):
    SHIPPED = "shipped"  # Follows the shipped client's rules: heartbeats, hints, probes and resumes.
    PLAIN = "plain"  # Sends each request once, on a pool of connections, and waits.
    # The same, on a new connection each time. It can use up every port, so give it a network namespace.
    UNPOOLED = "unpooled"


class PlainClients(Clients):
    options = b""


class UnpooledClients(PlainClients):
    def _put_back(self, endpoint: Endpoint, connection: SseConnection) -> None:
        if connection.open:
            connection.abort()


_CLIENTS = {ClientKind.SHIPPED: Clients, ClientKind.PLAIN: PlainClients, ClientKind.UNPOOLED: UnpooledClients}


@dataclass(frozen=True)
class Load:
    fleet: Fleet
    schedulers: list[tuple[str, str]]  # URL and region.
    keys: dict[str, str]  # By tenant. The nth sends 1/n as much as the first.
    steps: list[tuple[float, float]]  # Seconds, and requests a second from all processes together.
    client: ClientKind
    seed: int
    floods: bool  # Whether the first tenant sends all that is above the first step's rate.


@dataclass
class Tally:
    verdicts: Counter[tuple[int, str]] = field(default_factory=Counter)  # By the second in which it was due.
    others: Counter[tuple[int, str]] = field(default_factory=Counter)  # The same, without the first tenant.
    long: Counter[tuple[int, str]] = field(default_factory=Counter)  # The same, for long prompts.
    tries: int = 0
    resumes: int = 0
    failed: int = 0  # Streams that were accepted, and did not complete exactly.
    worst_lag_s: float = 0.0  # The generator's own.

    def add(self, other: "Tally") -> None:
        self.verdicts += other.verdicts
        self.others += other.others
        self.long += other.long
        self.tries += other.tries
        self.resumes += other.resumes
        self.failed += other.failed
        self.worst_lag_s = max(self.worst_lag_s, other.worst_lag_s)


class _Sender:
    def __init__(self, load: Load, shard: Shard) -> None:
        self._load = load
        self._shard = shard
        self._rng = Random(repr((load.seed, shard)))
        self._tally = Tally()
        self._tenants = list(load.keys)
        self._speech = Speech(load.fleet, template_frames(load.fleet), exact=False)
        self._judge = Judge(self._speech, 0.0, None)
        scenario = prepare(Options(load=0.5, seconds=3600, seed=load.seed), load.fleet)
        composed = self._speech.composer.calls(scenario.arrivals(shard))
        calls = (call for call in composed if call and len(call.reply) <= _MAX_REPLY_TOKENS)
        self._calls = chain([next(calls)], calls)  # The first takes long to compose.

    def _arrivals(self) -> Iterator[Call]:
        rng, at_s, end_s = self._rng, 0.0, 0.0
        weights = list(accumulate(1 / rank for rank in range(1, len(self._tenants) + 1)))
        usual_rate = self._load.steps[0][1]
        for seconds, rate in self._load.steps:
            end_s += seconds
            while (at_s := at_s + rng.expovariate(rate / self._shard.of)) < end_s:
                call = next(self._calls)
                (tenant,) = rng.choices(self._tenants, cum_weights=weights)
                if self._load.floods and rng.random() > usual_rate / rate:
                    tenant = self._tenants[0]
                yield replace(call, arrival=replace(call.arrival, at_s=at_s, tenant=tenant))

    async def run(self) -> Tally:
        load, tally = self._load, self._tally
        timeouts = None if load.client is ClientKind.SHIPPED else _PATIENT
        kind = _CLIENTS[load.client]
        clients = kind(load.fleet, load.schedulers, [], load.keys, None, self._rng, self._count, timeouts)
        start_s = monotonic()
        for call in self._arrivals():
            due_s = start_s + call.arrival.at_s
            if due_s > monotonic():
                await asyncio.sleep(max(due_s - monotonic(), 0.001))
            clients.send(call, self._speech.body(call), due_s)
            tally.worst_lag_s = max(tally.worst_lag_s, monotonic() - due_s)
        while clients.open:
            await asyncio.sleep(0.1)
        tally.resumes = self._judge.counters.resumes
        return tally

    def _count(self, client: Client) -> None:
        tally, attempts, arrival = self._tally, client.transcript.attempts, client.call.arrival
        if attempts and attempts[-1].status in (429, 503) and not client.accepted:
            verdict = "refused"
        else:
            verdict = self._judge.judge(client)
        tally.verdicts[int(arrival.at_s), verdict] += 1
        tally.others[int(arrival.at_s), verdict] += arrival.tenant != self._tenants[0]
        tally.long[int(arrival.at_s), verdict] += client.call.prompt_tokens > _LONG_TOKENS
        tally.tries += len(attempts)
        tally.failed += client.accepted and verdict in ("error", "wrong", "lost")


def send(load: Load, shard: Shard, all_ready: Barrier) -> Tally:
    """Sends one shard of the load, and returns once all of its requests have ended."""
    allow_many_files()
    sender = _Sender(load, shard)
    gc.disable()  # Its pauses would be blamed on the cluster.
    all_ready.wait()
    return uvloop.run(sender.run())
