"""The front's own server, from its first connection to its drain.

It holds no secret and no state, so it cannot check a key. Keys that have had a reply accepted get a quota each, and
all other callers share one.
"""

import asyncio
import signal
from collections import OrderedDict
from collections.abc import Callable, Sequence
from contextlib import nullcontext
from functools import partial
from hashlib import sha256
from itertools import count
from socket import socket
from ssl import SSLContext, create_default_context
from time import monotonic

from lanternfall.api.dialects.chat import CHAT
from lanternfall.api.dialects.completions import COMPLETIONS
from lanternfall.api.dialects.messages import MESSAGES
from lanternfall.api.dialects.responses import RESPONSES
from lanternfall.api.errors import OVER_QUOTA, ApiError
from lanternfall.api.http.connection import HttpConnection
from lanternfall.api.http.headers import plain_path
from lanternfall.api.http.listener import Listener
from lanternfall.api.http.request import PLAIN_STYLE, HttpRequest, ResponseStyle, Routed
from lanternfall.api.server import REUSE_S
from lanternfall.api.tenants.quotas import Quota, Quotas
from lanternfall.client.endpoints import PAUSE_TICK_S, ClientTimeouts
from lanternfall.client.requests import Ask
from lanternfall.cluster.handover import PortHandover
from lanternfall.cluster.stopping import Stopping
from lanternfall.config.cost_model import MAX_CONTEXT_TOKENS
from lanternfall.config.errors import InputError
from lanternfall.config.tenants import Tenant
from lanternfall.front.relay import KEEP_ALIVE_S, Relay, ask_of
from lanternfall.front.upstream import Schedulers
from lanternfall.runtime.process import allow_many_files, map_large_blocks, tune_garbage_collector
from lanternfall.runtime.tls import Tls, listen

_REPLY_STYLES = {each.path: ResponseStyle(each.errors) for each in (CHAT, COMPLETIONS, MESSAGES, RESPONSES)}
_NOT_RELAYED = ApiError(
    404, "unknown_url", "This path is about one scheduler, so the front does not serve it."
)
_MAX_KNOWN_KEYS = 20_000
_TICKS_PER_SWEEP = 20
_TICKS_PER_KEEP_ALIVE = round(KEEP_ALIVE_S / (2 * PAUSE_TICK_S))


class Front:
    def __init__(self, schedulers: Schedulers) -> None:
        self._schedulers = schedulers
        self._quotas = Quotas(allow_many_files() * 2 // 5)  # Each request has a second connection.
        self._quotas.set_shared(True)
        self._newcomers = self._quotas.of(Tenant(name="newcomers"))
        self._known: OrderedDict[str, Quota] = OrderedDict()  # By the key's digest, the least recent first.
        self._listener = Listener(self._route, lambda status: None, self._quotas)
        self._relays: set[Relay] = set()

    async def start(
        self, host: str, port: int, ssl: SSLContext | None = None, listening: socket | None = None
    ) -> str:
        """Returns the URL that it serves at."""
        accept, limit = partial(HttpConnection, self._listener), self._quotas.max_unauthenticated_connections
        self.acceptor, port = await listen(accept, host, port, ssl, limit, listening=listening)
        self._sweeping = asyncio.create_task(self._keep_sweeping())
        return f"{'https' if ssl else 'http'}://{host}:{port}"

    async def drain(self, within_s: Callable[[], float]) -> None:
        """Takes no more connections, and breaks any whose reply outlasts that time, which may shrink."""
        listener, started_s = self._listener, monotonic()
        listener.draining = True
        self.acceptor.stop_accepting()
        while (taken_s := monotonic() - started_s) < within_s() and (
            self.acceptor.is_opening
            or any(
                not each.is_idle or (taken_s < REUSE_S and not each.closing) for each in listener.connections
            )
        ):
            await asyncio.sleep(PAUSE_TICK_S)
        self.acceptor.close()
        self._sweeping.cancel()
        for relay in list(self._relays):  # Now, so that each scheduler is told before the front exits.
            relay.on_disconnect()
        for connection in list(listener.connections):
            connection.transport.abort()
        await self._schedulers.aclose()

    def _route(self, http: HttpRequest) -> Routed:
        path = plain_path(http.target.partition(b"?")[0])
        credentials = http.headers.get(b"authorization", b""), http.headers.get(b"x-api-key", b"")
        caller = sha256(b"\n".join(credentials)).hexdigest()
        quota = self._known.get(caller, self._newcomers) if any(credentials) else self._quotas.unauthenticated
        if path.startswith((b"/admin", b"/metrics")):
            return Routed(quota, _NOT_RELAYED)
        if path == b"/live":
            return Routed(
                self._quotas.probes, lambda connection, _: connection.respond(200, b""), is_urgent=True
            )
        if any(credentials):  # Only schedulers know the fleet's limits.
            http.window_tokens, http.takes_images = MAX_CONTEXT_TOKENS, True
        http.style = _REPLY_STYLES.get(path, PLAIN_STYLE)
        relay = partial(self._relay, caller, path in _REPLY_STYLES)
        return Routed(self._quotas.probes if path == b"/health" else quota, relay, keeps_body=True)

    def _relay(self, caller: str, makes_reply: bool, connection: HttpConnection, http: HttpRequest) -> None:
        """A resume sends the body again, so it is charged until the reply ends."""
        quota, size_bytes = connection.quota, len(http.body) + http.head_held_bytes
        held = quota.prompt_bytes if quota.connections else quota.buffered_bytes
        if not held.has_room(size_bytes):
            connection.refuse(OVER_QUOTA)
            return

        def forget(_: object) -> None:
            held.add(-size_bytes)
            self._relays.remove(relay)

        if http.method == b"HEAD":  # The client's connection leaves the body out.
            http.method = b"GET"
        ask = ask_of(http) if makes_reply else Ask(http.headers, bytes(http.body))
        relay = Relay(self._schedulers, connection, http, ask, partial(self._note_accepted, caller))
        held.add(size_bytes)
        self._relays.add(relay)
        relay.task.add_done_callback(forget)

    def _note_accepted(self, caller: str) -> None:
        if caller not in self._known:
            self._known[caller] = self._quotas.of(Tenant(name=caller))
        self._known.move_to_end(caller)
        if len(self._known) > _MAX_KNOWN_KEYS:
            self._known.popitem(last=False)

    async def _keep_sweeping(self) -> None:
        pauses = self._schedulers.pauses
        for tick in count():
            await asyncio.sleep(2 * PAUSE_TICK_S)
            pauses.tick(now_s := monotonic())
            if self._schedulers.is_link_full(now_s):
                self._schedulers.client.note_slow_progress()
            if is_due := tick % _TICKS_PER_SWEEP == 0:
                self._schedulers.sweep(now_s)
                self._listener.sweep(now_s)
            if tick % _TICKS_PER_KEEP_ALIVE == 0:
                for relay in self._relays:
                    relay.keep_client_alive(now_s)
            # After a pause, the silence may be the front's own.
            if (is_due or self._schedulers.is_any_quiet(now_s)) and not pauses.was_paused(now_s):
                for relay in self._relays:
                    relay.check_silence(now_s)


async def serve(
    tiers: Sequence[Sequence[str]],
    host: str,
    port: int,
    *,
    tls: Tls | None,
    drain_s: float,
    replaces: bool,
    on_serving: Callable[[str], None],
) -> None:
    """Runs until it is told to stop, or another front takes its port."""
    stopping, loop = Stopping(), asyncio.get_running_loop()
    loop.add_signal_handler(signal.SIGTERM, stopping.order, drain_s)
    loop.add_signal_handler(signal.SIGINT, stopping.hurry)
    front = Front(Schedulers(tiers, tls.dialling if tls else create_default_context(), ClientTimeouts()))
    handover = PortHandover("front", host, port)
    try:
        async with handover.taking() if replaces else nullcontext() as listening:
            url = await front.start(host, port, tls.for_http if tls else None, listening)
    except (OSError, UnicodeError) as error:
        raise InputError(f"cannot listen on {host}:{port}: {getattr(error, 'strerror', error)}") from None
    on_serving(url)
    tune_garbage_collector()
    map_large_blocks()
    offering = asyncio.create_task(handover.offer(front.acceptor.listening))
    offering.add_done_callback(lambda _: stopping.order(drain_s))
    await stopping
    offering.cancel()
    await front.drain(lambda: stopping.within_s)
