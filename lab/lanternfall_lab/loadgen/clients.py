"""Clients that see a request through to its end, at whichever scheduler will have it.

They wait, eject and probe by the shipped client's own rules, from `lanternfall.client.endpoints`.
"""

import asyncio
import ssl
from collections.abc import Callable, Coroutine
from contextlib import nullcontext, suppress
from dataclasses import dataclass, field
from random import Random, getrandbits
from time import monotonic
from urllib.parse import urlsplit

from lanternfall.client.endpoints import (
    ANY_OTHER,
    HINT_LASTS_S,
    MAX_MOVES_IN_FLIGHT,
    MAX_REDIRECTS,
    PAUSE_TICK_S,
    PROBE_TIMEOUT_S,
    ClientTimeouts,
    Endpoint,
    Endpoints,
    Hint,
    PauseDetector,
    Search,
    delivered_text_header,
    finish_search,
    is_running,
    is_worth_moving,
    last_try_s,
    with_field,
)
from lanternfall.client.turns import Turn, end_turn, take_turn, turn_wait_s
from lanternfall.config.fleet import Fleet
from lanternfall_lab.loadgen.connection import ReplyTranscript, SseConnection
from lanternfall_lab.loadgen.history import Attempt
from lanternfall_lab.schedulers import tiers_from
from lanternfall_lab.workloads.compose import Call

_DRAINING = "scheduler_draining"  # The one error that asks for a resume.
_DEFERRABLE_DEADLINE_S = 900.0  # Flex work with this long says so, since a later try has less left.
_SCAN_S = 0.2  # No client waits for less than this.
_FREE_ATTEMPTS = 3  # After these, a client pauses between tries.
_MAX_IDLE = 1024  # Connections to each scheduler. Any more are closed.
_PROBE = b"GET /health HTTP/1.1\r\nHost: lanternfall\r\n\r\n"


@dataclass(slots=True, eq=False)
class Client:
    call: Call
    body: bytes
    due_s: float  # When it was meant to be sent, which is what latency is counted from.
    deadline_s: float
    transcript: ReplyTranscript = field(default_factory=ReplyTranscript)
    key: int = field(default_factory=lambda: getrandbits(128))
    unanswered: int = 0  # Its tries that a scheduler may have served, other than the first that was accepted.
    is_text_refused: bool = False  # A resume with the delivered text in its body was turned away.
    has_text_in_body: bool = False
    timeouts: int = 0  # How often it has waited in vain for a status line.
    redirects: int = 0
    is_weighing_hint: bool = False
    hinted_s: float = 0.0
    has_moved: asyncio.Event | None = None  # Set at the status line that follows a hinted move.
    fell_silent: bool = False
    turn: Turn | None = None  # Held while it resumes.
    moving_to: Endpoint | None = None  # Set while its connection is closed in order to follow a hint.
    failures: int = 0  # Since it last had a token.
    searched_until_s: float = 0.0  # The last moment at which it knew of no scheduler that answers.

    def on_status(self) -> None:
        """Called also when no status line will come."""
        turn, self.turn = self.turn, None
        end_turn(turn)
        if self.has_moved:
            self.has_moved.set()

    @property
    def accepted(self) -> bool:
        return any(attempt.status == 200 for attempt in self.transcript.attempts)

    @property
    def last_try_s(self) -> float:
        return last_try_s(self.deadline_s, self.call.arrival.deadline_s, accepted=self.accepted)


class Clients:
    options = b"Connection: keep-alive, heartbeat\r\nX-Resumable: 1\r\n"  # What a plain client leaves out.

    def __init__(
        self,
        fleet: Fleet,
        schedulers: list[tuple[str, str]],
        nearby: list[str],
        keys: dict[str, str],
        tls: ssl.SSLContext | None,
        rng: Random,
        on_end: Callable[[Client], None],
        timeouts: ClientTimeouts | None = None,
    ) -> None:
        """`schedulers` are URLs with their regions, and `keys` are by tenant.

        A new request goes to one of `nearby`, unless that one is ejected. They are no tier of their own, since
        clients do not leave a tier that is mostly slow, and all on one slow machine are slow together.
        """
        self.open: set[Client] = set()
        self._tls, self._rng, self._on_end, self._timeouts = tls, rng, on_end, timeouts or ClientTimeouts()
        self._loop = asyncio.get_running_loop()
        known = [Endpoint(url, region) for url, region in schedulers]
        self._can_move = self._timeouts.follows_hints and len(known) > 1
        self._nearby = [endpoint for endpoint in known if endpoint.url in nearby]
        self._endpoints_of = {
            home: Endpoints(tiers_from(home, known, fleet), rng) for home in fleet.region_named
        }
        self._heads = {
            tenant: b"POST /v1/chat/completions HTTP/1.1\r\nHost: lanternfall\r\n"
            b"%bContent-Type: application/json\r\nAuthorization: Bearer %b\r\n" % (self.options, key.encode())
            for tenant, key in keys.items()
        }
        self._idle: dict[Endpoint, list[SseConnection]] = {endpoint: [] for endpoint in known}
        self._asking: dict[SseConnection, tuple[Client, Endpoint]] = {}
        self._probes: dict[Endpoint, asyncio.Task[bool]] = {}
        self._tasks: set[asyncio.Task[None]] = set()
        self._moves = asyncio.Semaphore(MAX_MOVES_IN_FLIGHT)
        self._pauses = PauseDetector()
        self._scan_at_s, self._nearly_silent = 0.0, list[SseConnection]()
        self._watch()

    def send(self, call: Call, body: bytes, due_s: float) -> None:
        client = Client(call, body, due_s, monotonic() + call.arrival.deadline_s)
        self.open.add(client)
        if self._nearby and not (near := self._rng.choice(self._nearby)).ejected:
            self._try(client, near)
        elif endpoint := self._endpoints_of[call.arrival.region].choose():
            self._try(client, endpoint)
        else:
            self._start(self._search(client))

    def _start(self, work: Coroutine[None, None, None]) -> None:
        task = self._loop.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _try_in_turn(self, client: Client, endpoint: Endpoint) -> None:
        turn, queued_s, deadline_s = None, monotonic(), client.deadline_s
        if client.accepted:
            turn = await take_turn(endpoint.turns, deadline_s, turn_wait_s(deadline_s - queued_s))
        if endpoint.failed_s <= queued_s:
            client.turn = turn
            self._try(client, endpoint)
            return
        end_turn(turn)
        self._start(self._search(client))

    def _try(self, client: Client, endpoint: Endpoint) -> None:
        transcript, idle = client.transcript, self._idle[endpoint]
        have = sum(len(attempt.tokens) for attempt in transcript.attempts)
        transcript.attempts.append(
            Attempt(endpoint.url, monotonic(), have if transcript.last_event_id else None)
        )
        while idle:
            if (connection := idle.pop()).open:
                self._ask(client, endpoint, connection)
                return
        self._start(self._dial_and_ask(client, endpoint))

    async def _dial(self, endpoint: Endpoint) -> SseConnection:
        address = urlsplit(endpoint.url)
        tls = (self._tls or True) if address.scheme == "https" else None
        _, connection = await self._loop.create_connection(
            SseConnection, address.hostname or "", address.port or (443 if tls else 80), ssl=tls
        )
        if not connection.open:
            raise ConnectionResetError
        return connection

    async def _dial_and_ask(self, client: Client, endpoint: Endpoint) -> None:
        left_s, backoff_s = client.deadline_s - monotonic(), self._backoff_s(client)
        try:
            async with asyncio.timeout(self._timeouts.first_byte_s(client.timeouts, left_s, backoff_s)):
                connection = await self._dial(endpoint)
        except OSError as error:
            client.fell_silent = isinstance(error, TimeoutError)
            client.timeouts += client.fell_silent
            client.on_status()
            self._leave(client, endpoint)
        else:
            self._ask(client, endpoint, connection)

    def _backoff_s(self, client: Client) -> float:
        return self._endpoints_of[client.call.arrival.region].backoff_s(monotonic())

    def _ask(self, client: Client, endpoint: Endpoint, connection: SseConnection) -> None:
        left_s = max(client.deadline_s - monotonic(), 0.001)
        head, body = self._heads[client.call.arrival.tenant], client.body
        if self._can_move and not client.redirects:
            head += b"X-Follows-Hints: 1\r\n"

        head += b"X-Call-Key: %x\r\n" % client.key
        if client.unanswered:
            head += b"X-Sent-Before: %d\r\n" % client.unanswered
        if client.call.arrival.flex and client.call.arrival.deadline_s >= _DEFERRABLE_DEADLINE_S:
            head += b"X-May-Defer: 1\r\n"
        client.has_text_in_body = False
        if event_id := client.transcript.last_event_id:
            client.unanswered += 1  # So that the records can tell which resume came last.
            head += b"Last-Event-ID: %s\r\nX-Is-Resume: 1\r\nX-Is-Latest: 1\r\n" % event_id.strip()
            if delivered := delivered_text_header(text := "".join(client.transcript.texts)):
                head += b"X-Delivered-Text: %s\r\n" % delivered.encode()
            elif text and not client.is_text_refused:
                client.has_text_in_body = True
                body = with_field(body, b"delivered_text", text)
        head += b"X-Deadline-Ms: %d\r\nContent-Length: %d\r\n\r\n" % (left_s * 1000, len(body))
        self._asking[connection] = client, endpoint
        connection.backoff_s = self._backoff_s(client)
        connection.wait_s = self._timeouts.first_byte_s(client.timeouts, left_s, connection.backoff_s)
        connection.on_status = client.on_status
        connection.on_hint = self._on_hint if self._can_move else None
        connection.timeouts, connection.deadline_s = self._timeouts, client.deadline_s
        connection.ask(head, body, client.transcript, lambda: self._on_answer(connection))

    def _on_answer(self, connection: SseConnection) -> None:
        client, endpoint = self._asking.pop(connection)
        attempt = client.transcript.attempts[-1]
        self._put_back(endpoint, connection)
        moving_to, client.moving_to = client.moving_to, None
        client.unanswered += attempt.status is None
        if attempt.tokens:
            client.failures = 0
        if attempt.move_to and self._can_move and not client.accepted and client.redirects < MAX_REDIRECTS:
            client.redirects += 1
            self._start(self._redirect(client, Hint(attempt.move_to, endpoint, monotonic(), is_refusal=True)))
        elif client.has_text_in_body and attempt.status in (400, 413):  # The text only saves time.
            client.is_text_refused = True
            self._leave(client, endpoint)
        elif _is_final(client, attempt, len(self._idle)):
            self._end(client)
        elif moving_to:
            self._start(self._try_in_turn(client, moving_to))
        else:
            self._leave(client, endpoint)

    async def _redirect(self, client: Client, hint: Hint) -> None:
        """If no scheduler suits the hint, the same one is asked again, and told that the client will stay."""
        if found := await self._find(client, hint):
            hint.note_followed(monotonic())
        if monotonic() < client.last_try_s:
            self._try(client, found or hint.giver)
        else:
            self._end(client)

    def _on_hint(self, connection: SseConnection, move_to: str) -> None:
        client, endpoint = self._asking[connection]
        client.hinted_s = monotonic()
        if not client.is_weighing_hint:
            client.is_weighing_hint = True
            self._start(self._weigh_hint(client, connection, endpoint, move_to))

    async def _weigh_hint(
        self, client: Client, connection: SseConnection, giver: Endpoint, move_to: str
    ) -> None:
        endpoints = self._endpoints_of[client.call.arrival.region]
        async with self._moves if move_to == ANY_OTHER else nullcontext():
            now_s = monotonic()
            is_wanted = now_s - client.hinted_s < HINT_LASTS_S and is_worth_moving(client.deadline_s - now_s)
            if is_wanted and (move_to != ANY_OTHER or endpoints.is_worth_leaving(giver)):
                await self._move(client, connection, Hint(move_to, giver, now_s))
        client.is_weighing_hint = False

    async def _move(self, client: Client, connection: SseConnection, hint: Hint) -> None:
        """Returns once the stream has its next status line, or has ended or stayed."""
        found = self._asking.get(connection) == (client, hint.giver) and await self._find(client, hint)
        if found and self._asking.get(connection) == (client, hint.giver):
            hint.note_followed(monotonic())
            client.moving_to, client.has_moved = found, asyncio.Event()
            connection.abort()
            await client.has_moved.wait()

    async def _find(self, client: Client, hint: Hint | None = None) -> Endpoint | None:
        endpoints = self._endpoints_of[client.call.arrival.region]
        search = Search(
            endpoints, self._timeouts, self._probe, client.last_try_s, hint, spreads=client.accepted
        )
        return await finish_search(search)

    def _put_back(self, endpoint: Endpoint, connection: SseConnection) -> None:
        if connection.open and len(self._idle[endpoint]) < _MAX_IDLE:
            self._idle[endpoint].append(connection)
        elif connection.open:
            connection.abort()

    def _leave(self, client: Client, endpoint: Endpoint) -> None:
        if monotonic() >= client.deadline_s:
            self._end(client)
            return
        if not client.fell_silent:
            endpoint.eject(monotonic())
        elif not self._pauses.was_paused(monotonic()):
            self._endpoints_of[client.call.arrival.region].note_timeout(endpoint, monotonic())
        client.failures, client.fell_silent = client.failures + 1, False
        self._start(self._search(client))

    async def _search(self, client: Client) -> None:
        while (left_s := client.last_try_s - monotonic()) > 0:
            if client.failures > _FREE_ATTEMPTS:
                await asyncio.sleep(min(self._rng.uniform(0.1, 0.5), left_s / 8))
            found = await self._find(client)
            client.searched_until_s = monotonic()
            if found:
                await self._try_in_turn(client, found)
                return
            client.failures = _FREE_ATTEMPTS + 1
        self._end(client)

    def _probe(self, endpoint: Endpoint) -> asyncio.Task[bool]:
        if endpoint not in self._probes or self._probes[endpoint].done():
            self._probes[endpoint] = self._loop.create_task(self._ask_health(endpoint))
        return self._probes[endpoint]

    async def _ask_health(self, endpoint: Endpoint) -> bool:
        attempt, answered = Attempt(endpoint.url, monotonic()), asyncio.Event()
        with suppress(OSError):
            async with asyncio.timeout(PROBE_TIMEOUT_S):
                connection = await self._dial(endpoint)
                connection.ask(_PROBE, b"", ReplyTranscript([attempt]), answered.set)
                try:
                    await answered.wait()
                finally:
                    if answered.is_set():
                        self._put_back(endpoint, connection)
                    else:
                        connection.abort()
        if attempt.status is None and self._pauses.was_paused(monotonic()):
            return False
        answered_well = is_running(attempt.status, attempt.move_to)
        return endpoint.note_probe(
            monotonic(), answered=answered_well, hint=attempt.move_to, can_serve=attempt.status == 200
        )

    def _end(self, client: Client) -> None:
        self.open.remove(client)
        client.on_status()
        self._on_end(client)

    def _watch(self) -> None:
        """Silence is judged as of when this was due. If we are late, what came meanwhile is still unread."""
        now_s, due_s = monotonic(), self._pauses.due_s
        self._pauses.tick(now_s)
        self._loop.call_later(PAUSE_TICK_S, self._watch)
        if now_s >= self._scan_at_s:  # Looking at every connection at every tick took a fifth of the process.
            self._scan_at_s = now_s + _SCAN_S
            self._nearly_silent = [c for c in self._asking if c.is_silent_by(now_s + _SCAN_S + PAUSE_TICK_S)]
        silent = [c for c in self._nearly_silent if c in self._asking and c.is_silent_by(due_s)]
        for connection, (_, endpoint) in self._asking.items() if silent else ():
            endpoint.heard_s = max(endpoint.heard_s, connection.received_s)
        for connection in silent:
            client, endpoint = self._asking[connection]
            if connection.is_given_up_by(due_s, endpoint.heard_s):
                client.fell_silent = True
                client.timeouts += client.transcript.attempts[-1].status is None
                connection.abort()
        for endpoint in next(iter(self._endpoints_of.values())).due_for_probe(now_s):
            self._probe(endpoint)


def _is_final(client: Client, attempt: Attempt, schedulers: int) -> bool:
    """Whether the shipped client would take this for the answer, and ask no other scheduler."""
    if attempt.completed or client.transcript.garbled:
        return True
    if attempt.error == _DRAINING:
        return False
    if attempt.status == 200:
        return attempt.closed_cleanly or attempt.error is not None
    if attempt.status is None:
        return False
    if client.accepted:
        return attempt.resumed_after is not None and attempt.status < 500 and attempt.status not in (408, 429)
    return attempt.status != 503 or len(client.transcript.attempts) - client.redirects >= schedulers
