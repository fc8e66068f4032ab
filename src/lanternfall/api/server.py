"""The front door of one scheduler: its routes, and its life from listening to drained."""

import asyncio
import hmac
import logging
import time
from collections.abc import Callable, Coroutine
from dataclasses import replace
from functools import partial
from itertools import chain
from pathlib import Path
from ssl import SSLContext
from typing import TYPE_CHECKING

import msgspec
from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4

from lanternfall.api import errors
from lanternfall.api.clock import FleetClock
from lanternfall.api.errands import Errands
from lanternfall.api.errors import ApiError
from lanternfall.api.glance import GlanceAsk, glance
from lanternfall.api.http import Connection, HttpRequest, Listener
from lanternfall.api.ids import Notary
from lanternfall.api.intake import Intake
from lanternfall.api.keys import Account, Keyring
from lanternfall.api.ledger.archive import Archive
from lanternfall.api.ledger.reader import NOT_FOUND, Reader
from lanternfall.api.ledger.writer import Writer
from lanternfall.api.metrics import Metrics
from lanternfall.api.shapes import to_json
from lanternfall.api.streams import SWEEP_S, Streams
from lanternfall.api.tokenizer import load_tokenizer
from lanternfall.api.witness.collector import collector_from
from lanternfall.api.witness.core import Witness
from lanternfall.model.cost import MAX_CONTEXT_TOKENS
from lanternfall.runtime import store
from lanternfall.runtime.keys import key_for
from lanternfall.runtime.open_files import allow_many_files

if TYPE_CHECKING:
    from lanternfall.scheduler.core import Scheduler

log = logging.getLogger(__name__)

MAX_CONNECTIONS = 50_000
MAX_LOOKUPS, MAX_LARGE_BODIES = 1024, 32
_SPARE_DESCRIPTORS = 512  # For pods, peers and the spool: clients must not be able to take them all.
_GREETING_S, _FAREWELL_S = 1.5, 2.0

Route = Callable[[Connection, HttpRequest], None]


class FrontDoor:
    def __init__(self, scheduler: "Scheduler", connection: store.Connection, disk: Path) -> None:
        """Takes a second or two, to load the tokenizer."""
        charter, fleet = scheduler.charter, scheduler.charter.fleet
        tokenizer, self._notary = load_tokenizer(fleet.tokenizer), Notary(charter.secret)
        self._keyring, self._metrics = Keyring(fleet), Metrics(fleet.model)
        self._operator = f"Bearer {key_for('operator', charter.secret)}".encode()
        self._tenants = [tenant.name for tenant in fleet.tenants]
        self._store, self._clock = connection, FleetClock(scheduler)
        self._window_tokens = (
            scheduler.view.window_tokens if fleet.has_real_engines else lambda: MAX_CONTEXT_TOKENS
        )
        self._intake = Intake(charter, tokenizer, self._notary, self._clock.now_s, self._window_tokens)
        archive = Archive(connection, fleet)
        self._writer = Writer(archive, disk / "ledger", self._metrics)
        name, parts = scheduler.port.me.name, (tokenizer, self._notary, self._writer, self._metrics)
        self._witness = Witness(scheduler.port.me, fleet.model, self._metrics, collector_from())
        self.streams = scheduler.door = Streams(scheduler, name, fleet.model, *parts, self._witness)
        self._glance = partial(glance, scheduler, self._metrics, self._writer)
        self._reader = Reader(scheduler, archive, self.streams, self._clock)
        self.listener = Listener(self._handle, self._metrics.count_response, _connection_limit())
        self._metrics.connections = lambda: len(self.listener.connections)
        self._duties: list[asyncio.Task[None]] = []
        self._lookups = Errands(MAX_LOOKUPS, errors.CROWDED)
        # `/tokenize` needs no key, so it must not be able to keep real work waiting.
        self._prompts, self._previews = (Errands(MAX_LARGE_BODIES, errors.CROWDED) for _ in range(2))
        self._model = {
            "id": fleet.model,
            "object": "model",
            "created": int(time.time()),
            "owned_by": "lanternfall",
        }
        self._routes: dict[bytes, tuple[bytes, Route]] = {
            b"/v1/chat/completions": (b"POST", partial(self._complete, chat=True)),
            b"/v1/completions": (b"POST", partial(self._complete, chat=False)),
            b"/v1/models": (b"GET", self._list_models),
            b"/v1/models/" + fleet.model.encode(): (b"GET", self._show_model),
            b"/v1/requests/": (b"GET", self._show_request),
            b"/tokenize": (b"POST", self._tokenize),
            b"/health": (b"GET", self._health),
            b"/metrics": (b"GET", self._show_metrics),
            b"/admin/glance": (b"POST", self._show_glance),
        }

    async def get_in_touch(self) -> None:
        """Waits briefly for the store and the other schedulers, so that even the first answers are informed."""
        give_up_s = time.monotonic() + _GREETING_S
        while not (self._store.is_up and self._clock.has_heard_most) and time.monotonic() < give_up_s:
            self._clock.ask()
            await asyncio.sleep(0.05)

    async def start(self, host: str, port: int, ssl: SSLContext | None = None) -> str:
        """Returns the URL that it serves at."""
        loop = asyncio.get_running_loop()
        accept = partial(Connection, self.listener)
        self._server = await loop.create_server(accept, host, port, ssl=ssl, backlog=4096, reuse_address=True)
        duties = [self._keep_sweeping, self._writer.keep_shipping, self._writer.keep_safe]
        duties += [self._witness.keep_logging, self._witness.keep_exporting, self._clock.keep_asking]
        self._duties = [loop.create_task(_for_ever(duty)) for duty in duties]
        return f"{'https' if ssl else 'http'}://{host}:{self._server.sockets[0].getsockname()[1]}"

    async def drain(self, within_s: float) -> None:
        """Takes no more work, lets streams finish for that long, then tells the rest to resume elsewhere."""
        listener = self.listener
        listener.draining = True
        self._server.close()
        errands = (self._lookups.tasks, self._prompts.tasks, self._previews.tasks)
        await _until(lambda: not self.streams.open and not any(errands), within_s)
        self.streams.send_away()
        for task in chain(self._duties, *errands):
            task.cancel()
        for connection in list(listener.connections):
            connection.transport.close()  # After what has been written.
        farewells = self._writer.close(_FAREWELL_S), self._witness.close(1.0)
        await asyncio.gather(*farewells, _until(lambda: not listener.connections, 1.0))
        for connection in list(listener.connections):
            connection.transport.abort()

    async def _keep_sweeping(self) -> None:
        while True:
            for _ in range(5):
                await asyncio.sleep(SWEEP_S)
                self.streams.sweep(time.monotonic())
            self.listener.sweep(time.monotonic())

    def _handle(self, connection: Connection, http: HttpRequest) -> None:
        path = http.target = http.target.partition(b"?")[0]
        route = self._routes.get(b"/v1/requests/" if path.startswith(b"/v1/requests/") else path)
        if route is None:
            raise ApiError(404, "unknown_url", "Nothing is served at this path.")
        method, serve = route
        if http.method != method and (http.method, method) != (b"HEAD", b"GET"):
            error = ApiError(405, "wrong_method", f"This path takes {method.decode()}.")
            connection.respond(error.status, error.body, headers=b"Allow: %b\r\n" % method)
        elif self.listener.draining and serve != self._show_metrics:
            connection.refuse(errors.DRAINING)
        else:
            serve(connection, http)

    def _account(self, http: HttpRequest) -> Account:
        return self._keyring.account_for(http.headers.get(b"authorization", b""))

    def _is_operator(self, http: HttpRequest) -> bool:
        return hmac.compare_digest(http.headers.get(b"authorization", b""), self._operator)

    def _complete(self, connection: Connection, http: HttpRequest, chat: bool) -> None:
        account = self._account(http)
        if not http.headers.get(b"last-event-id"):
            account.admit(time.monotonic())  # Before tokenising, so that a refusal costs little.
        order = partial(self._intake.order, http, account, chat)
        self._prompts.read(connection, len(http.body), order, partial(self.streams.begin, connection))

    def _list_models(self, connection: Connection, http: HttpRequest) -> None:
        self._account(http)
        connection.respond(200, to_json({"object": "list", "data": [self._model_card()]}))

    def _show_model(self, connection: Connection, http: HttpRequest) -> None:
        self._account(http)
        connection.respond(200, to_json(self._model_card()))

    def _model_card(self) -> dict[str, object]:
        return self._model | {"max_model_len": self._window_tokens()}

    def _tokenize(self, connection: Connection, http: HttpRequest) -> None:
        cache_domain = self._keyring.cache_domain_of(http.headers.get(b"authorization", b""))
        preview = partial(self._intake.preview, http, cache_domain)
        self._previews.read(connection, len(http.body), preview, partial(connection.respond, 200))

    def _health(self, connection: Connection, http: HttpRequest) -> None:
        connection.respond(200, b"", content_type=b"text/plain")

    def _show_metrics(self, connection: Connection, http: HttpRequest) -> None:
        connection.respond(200, self._metrics.render(), content_type=CONTENT_TYPE_PLAIN_0_0_4.encode())

    def _show_glance(self, connection: Connection, http: HttpRequest) -> None:
        if not self._is_operator(http):
            raise ApiError(401, "invalid_api_key", "This needs the operator's key.")
        try:
            ask = msgspec.json.decode(http.body, type=GlanceAsk)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise ApiError(400, "invalid_json", str(error)) from None
        connection.respond(200, msgspec.json.encode(self._glance(ask)))

    def _show_request(self, connection: Connection, http: HttpRequest) -> None:
        request_id = http.target.removeprefix(b"/v1/requests/").decode(errors="replace")
        tenants = self._tenants if self._is_operator(http) else [self._account(http).name]
        ticket = next(filter(None, (self._notary.read_ticket(name, request_id) for name in tenants)), None)
        if ticket is None:
            raise replace(NOT_FOUND)

        async def look_up() -> None:
            connection.respond(200, to_json(await self._reader.describe(ticket)))

        self._lookups.start(connection, look_up)


async def _for_ever(duty: Callable[[], Coroutine[None, None, None]]) -> None:
    """A bug in one round must not silently end keep-alives or the ledger for good."""
    while True:
        try:
            await duty()
        except Exception:
            log.exception("a duty of the front door failed, and starts again")
            await asyncio.sleep(SWEEP_S)


async def _until(condition: Callable[[], bool], within_s: float) -> None:
    give_up_s = time.monotonic() + within_s
    while not condition() and time.monotonic() < give_up_s:
        await asyncio.sleep(0.02)


def _connection_limit() -> int:
    files = allow_many_files()
    return min(MAX_CONNECTIONS, max(files - _SPARE_DESCRIPTORS, files // 2))
