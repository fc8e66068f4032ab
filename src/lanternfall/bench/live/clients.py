"""Clients that see a request through to its end, at whichever scheduler will have it."""

import asyncio
import ssl
from collections.abc import Callable
from dataclasses import dataclass, field
from random import Random
from time import monotonic
from urllib.parse import urlsplit

from lanternfall.bench.live.connection import Connection, Transcript
from lanternfall.bench.live.history import Attempt
from lanternfall.bench.score import SILENCE_S
from lanternfall.bench.workloads.compose import Call
from lanternfall.model.fleet import Fleet

_DRAINING = "scheduler_draining"  # The one error that asks for a resume.
_AVOID_S = 5.0  # How long a scheduler that failed us is passed over.
_WATCH_S = 0.25
_FREE_ATTEMPTS = 3  # After these, a client pauses between tries.
_PAUSE_S = 0.5
_MOST_IDLE = 1024  # Connections to each scheduler. Any more are closed.


@dataclass(slots=True, eq=False)
class Client:
    call: Call
    body: bytes
    due_s: float  # When it was meant to be sent, which is what latency is counted from.
    deadline_s: float
    transcript: Transcript = field(default_factory=Transcript)
    patience_s: float = SILENCE_S  # For a status line. There are no keep-alives before one.

    @property
    def accepted(self) -> bool:
        return any(attempt.status == 200 for attempt in self.transcript.attempts)


@dataclass(slots=True, eq=False)
class _Scheduler:
    url: str
    region: str
    idle: list[Connection] = field(default_factory=list)
    avoid_until_s: float = 0.0


class Clients:
    def __init__(
        self,
        fleet: Fleet,
        schedulers: list[tuple[str, str]],
        nearby: list[str],
        keys: dict[str, str],
        tls: ssl.SSLContext | None,
        rng: Random,
        on_end: Callable[[Client], None],
        silence_s: float = SILENCE_S,
    ) -> None:
        """`schedulers` are URLs with their regions, `nearby` are those to prefer, and `keys` are by tenant."""
        self.open = 0
        self._tls, self._rng, self._on_end, self._silence_s = tls, rng, on_end, silence_s
        self._loop = asyncio.get_running_loop()
        known = [_Scheduler(url, region) for url, region in schedulers]
        self._nearby = [scheduler for scheduler in known if scheduler.url in nearby]
        self._nearest_first = {
            home: sorted(known, key=lambda scheduler: fleet.rtt_s(home, scheduler.region))
            for home in fleet.region_named
        }
        self._heads = {
            tenant: b"POST /v1/chat/completions HTTP/1.1\r\nHost: lanternfall\r\n"
            b"Content-Type: application/json\r\nAuthorization: Bearer %s\r\n" % key.encode()
            for tenant, key in keys.items()
        }
        self._asking: dict[Connection, tuple[Client, _Scheduler]] = {}
        self._dialling: set[asyncio.Task[None]] = set()
        self._watch(monotonic())

    def send(self, call: Call, body: bytes, due_s: float) -> None:
        self.open += 1
        self._try(Client(call, body, due_s, monotonic() + call.arrival.deadline_s))

    def _try(self, client: Client) -> None:
        now_s, transcript = monotonic(), client.transcript
        scheduler = self._choose(client.call.arrival.region, now_s)
        have = sum(len(attempt.tokens) for attempt in transcript.attempts)
        transcript.attempts.append(Attempt(scheduler.url, now_s, have if transcript.last_event_id else None))
        while scheduler.idle:
            if (connection := scheduler.idle.pop()).open:
                self._ask(client, scheduler, connection)
                return
        task = self._loop.create_task(self._dial(client, scheduler))
        self._dialling.add(task)
        task.add_done_callback(self._dialling.discard)

    def _choose(self, home: str, now_s: float) -> _Scheduler:
        if nearby := [scheduler for scheduler in self._nearby if scheduler.avoid_until_s <= now_s]:
            return self._rng.choice(nearby)
        known = self._nearest_first[home]
        trusted = [scheduler for scheduler in known if scheduler.avoid_until_s <= now_s]
        return self._rng.choice([s for s in trusted if s.region == trusted[0].region] or known)

    async def _dial(self, client: Client, scheduler: _Scheduler) -> None:
        address = urlsplit(scheduler.url)
        tls = (self._tls or True) if address.scheme == "https" else None
        try:
            async with asyncio.timeout(SILENCE_S):
                _, connection = await self._loop.create_connection(
                    Connection, address.hostname or "", address.port or (443 if tls else 80), ssl=tls
                )
            if not connection.open:
                raise ConnectionResetError
        except OSError:
            scheduler.avoid_until_s = monotonic() + _AVOID_S
            self._go_on(client)
        else:
            self._ask(client, scheduler, connection)

    def _ask(self, client: Client, scheduler: _Scheduler, connection: Connection) -> None:
        left_ms = max((client.deadline_s - monotonic()) * 1000, 1)
        head = self._heads[client.call.arrival.tenant]
        if event_id := client.transcript.last_event_id:
            head += b"Last-Event-ID: %s\r\n" % event_id.strip()
        head += b"X-Deadline-Ms: %d\r\nContent-Length: %d\r\n\r\n" % (left_ms, len(client.body))
        self._asking[connection] = client, scheduler
        connection.ask(head, client.body, client.transcript, lambda: self._on_answer(connection))

    def _on_answer(self, connection: Connection) -> None:
        client, scheduler = self._asking.pop(connection)
        attempt = client.transcript.attempts[-1]
        if connection.open and len(scheduler.idle) < _MOST_IDLE:
            scheduler.idle.append(connection)
        elif connection.open:
            connection.abort()
        if attempt.error == _DRAINING or (attempt.status == 200 and not attempt.closed_cleanly):
            scheduler.avoid_until_s = monotonic() + _AVOID_S
        if _is_final(client, attempt):
            self._end(client)
        else:
            self._go_on(client)

    def _go_on(self, client: Client) -> None:
        pause_s = _PAUSE_S * self._rng.random() * 2 if len(client.transcript.attempts) > _FREE_ATTEMPTS else 0
        if monotonic() + pause_s >= client.deadline_s:
            self._end(client)
        else:
            self._loop.call_later(pause_s, self._try, client)

    def _end(self, client: Client) -> None:
        self.open -= 1
        self._on_end(client)

    def _watch(self, due_s: float) -> None:
        now_s = monotonic()
        self._loop.call_later(_WATCH_S, self._watch, now_s + _WATCH_S)
        if now_s - due_s > _WATCH_S:  # It is we who were deaf. Read what has come before blaming anyone.
            return
        quiet_since_s = now_s - self._silence_s
        for connection, (client, scheduler) in [
            item
            for item in self._asking.items()
            if item[0].heard_s < quiet_since_s or item[1][0].deadline_s < now_s
        ]:
            if client.deadline_s >= now_s:
                if client.transcript.attempts[-1].status is None:
                    if now_s - connection.heard_s < client.patience_s:
                        continue
                    client.patience_s *= 2  # It may only have been waiting for admission.
                scheduler.avoid_until_s = now_s + _AVOID_S
            connection.abort()


def _is_final(client: Client, attempt: Attempt) -> bool:
    if attempt.completed or client.transcript.garbled:
        return True
    if attempt.error == _DRAINING:
        return False
    if attempt.status == 200:
        return attempt.closed_cleanly or attempt.error is not None
    if attempt.status is None:
        return False
    # Once accepted it keeps trying, unless it is a resume that was turned away for good.
    return not client.accepted or (attempt.resumed_after is not None and attempt.status != 503)
