"""The small HTTP server of every process that is not a scheduler.

`/health`, `/live` and `/metrics` are open. Everything under `/admin/` takes and returns JSON, by POST, and
needs the operator's key. Connections here take memory, time and descriptors that the node needs for its work. So
until one has shown a key it may hold only a little, all such together get a small share of the CPU, and the oldest
of them makes way for a new one.
"""

import asyncio
import hmac
import inspect
import resource
import socket
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, closing
from functools import partial
from typing import Any, Protocol, cast

import aiohttp
import msgspec
from aiohttp import web
from aiohttp.abc import AbstractResolver, ResolveResult
from aiohttp.http import HttpProcessingError
from aiohttp.typedefs import Handler
from prometheus_client import CONTENT_TYPE_LATEST, REGISTRY, CollectorRegistry, generate_latest

from lanternfall.api.http.connection import MAX_HEAD_BYTES
from lanternfall.api.http.orphans import Orphans
from lanternfall.api.http.sockets import drop, limit_buffers
from lanternfall.api.tenants.cpu import CpuBudget
from lanternfall.api.tenants.quotas import PROBES_CPU_SHARE, UNAUTHENTICATED_CPU_SHARE
from lanternfall.cluster.local.layout import Setup
from lanternfall.config.errors import InputError
from lanternfall.runtime.inlet import read_at_s
from lanternfall.runtime.tls import Tls, key_for, listen

_IDLE_S = 30.0
_CALL_S = 2.0
MAX_IDLE_CONNECTIONS = 1024
_READ_BYTES, _MAX_PIPELINED = 4096, 8
_PROMPT_READS = 8  # For the first request's headers, which may be a probe's or show a key. They do not wait.
# What they cost outside the code that is timed, roughly. The dashboard's picture is a long answer.
_READ_S, _REQUEST_S, _ANSWER_S_PER_BYTE = 20e-6, 200e-6, 50e-9


class _Connection(web.RequestHandler):
    def __init__(self, server: web.Server, strangers: "_Strangers") -> None:
        options: dict[str, Any] = {"access_log": None, "keepalive_timeout": _IDLE_S, "auto_decompress": False}
        super().__init__(server, loop=asyncio.get_running_loop(), read_bufsize=_READ_BYTES, **options)
        self._strangers, self._is_keyed = strangers, False
        self._held_bytes = 0  # Of heads that have not been answered.
        self._prompt_reads = _PROMPT_READS

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._transport = cast(asyncio.Transport, transport)  # aiohttp forgets it at a close.
        limit_buffers(self._transport)
        self._strangers.add(self)

    def connection_lost(self, exc: BaseException | None) -> None:
        self._strangers.remove(self)
        self._strangers.orphans.adopt(self._transport)
        super().connection_lost(exc)

    def data_received(self, data: bytes) -> None:
        if self._is_keyed:
            self._parse(data)
        else:
            self._hear_stranger(data)

    def _parse(self, data: bytes) -> list[Any]:
        """Returns the requests whose headers are now in."""
        queued = len(self._messages)
        super().data_received(data)
        requests = [request for request, _ in self._messages][queued:]
        # aiohttp queues a parser's error with its traceback, which is a reference cycle that holds the data.
        if requests and (error := getattr(requests[-1], "exc", None)):
            error.__traceback__ = None
        return requests

    def _hear_stranger(self, data: bytes) -> None:
        transport, cpu = self._transport, self._strangers.cpu
        started_s, requests = read_at_s(transport), self._parse(data)
        if any(map(self._strangers.shows_key, requests)):
            self._is_keyed = True
            self._strangers.remove(self)
            return
        cpu.charge(started_s, _READ_S + len(requests) * _REQUEST_S)
        self._prompt_reads = 0 if requests else self._prompt_reads - 1
        # A body is read only as fast as it is used or thrown away, so its sender can be left to hear the answer.
        self._held_bytes += len(data) - sum(map(_body_bytes, requests))
        if self._held_bytes > MAX_HEAD_BYTES or len(self._messages) > _MAX_PIPELINED:
            transport.abort()
        elif self._prompt_reads <= 0 and not (cpu.is_free(started_s) or transport.is_closing()):
            transport.pause_reading()
            cpu.wait(self.read_on)

    def drop(self) -> None:
        drop(self._transport)

    def read_on(self) -> None:
        if not (self._reading_paused or self._buffer_paused or self._transport.is_closing()):
            self._transport.resume_reading()
            self._strangers.cpu.charge(time.monotonic(), _READ_S)

    async def finish_response(
        self, request: web.BaseRequest, resp: web.StreamResponse, start_time: float | None
    ) -> tuple[web.StreamResponse, bool]:
        if not self._messages:
            self._held_bytes = min(self._held_bytes, 0)
        if not self._is_keyed and isinstance(resp, web.Response) and isinstance(resp.body, bytes):
            self._strangers.cpu.charge(time.monotonic(), len(resp.body) * _ANSWER_S_PER_BYTE)
        return await super().finish_response(request, resp, start_time)

    def handle_error(
        self,
        request: web.BaseRequest,
        status: int = 500,
        exc: BaseException | None = None,
        message: str | None = None,
    ) -> web.StreamResponse:
        """aiohttp would log and echo all of a malformed request."""
        if not isinstance(exc, HttpProcessingError):
            return super().handle_error(request, status, exc, message)
        response = json_response({"error": "this is not a well-formed HTTP/1.1 request"}, status)
        response.force_close()
        return response


def _body_bytes(request: Any) -> int:
    """What follows an offer to change protocol is not read as a body, whatever its length is said to be."""
    is_plain = hasattr(request, "headers") and not request.upgrade and request.method != "CONNECT"
    return int(request.headers.get("Content-Length", "").lstrip("0") or 0) if is_plain else 0


class _Strangers:
    """The connections of one port that have not shown a key."""

    def __init__(self, limit: int, key_checks: list[Callable[[bytes], object]]) -> None:
        self.cpu, self.orphans = CpuBudget(UNAUTHENTICATED_CPU_SHARE), Orphans()
        self._limit, self._key_checks = limit, key_checks
        self._connections: dict[_Connection, None] = {}  # Oldest first.

    def shows_key(self, request: Any) -> bool:
        offered = getattr(request, "headers", {}).get("Authorization", "").encode(errors="replace")
        return any(is_good(offered) for is_good in self._key_checks)

    def add(self, connection: _Connection) -> None:
        if len(self._connections) >= self._limit:
            self.remove(oldest := next(iter(self._connections)))
            oldest.drop()
        self._connections[connection] = None

    def remove(self, connection: _Connection) -> None:
        self._connections.pop(connection, None)
        self.cpu.waiting.pop(connection.read_on, None)


class AdminServer:
    def __init__(
        self, setup: Setup, health: Callable[[], Any] = dict, registry: CollectorRegistry = REGISTRY
    ) -> None:
        self._setup, self._health, self._registry = setup, health, registry
        self._scrapes, self._rendered_metrics = CpuBudget(PROBES_CPU_SHARE), b""
        # Each is given an `Authorization` header. Whoever adds routes with other keys adds a check for those.
        self.key_checks: list[Callable[[bytes], object]] = [
            partial(hmac.compare_digest, f"Bearer {key}".encode())
            for key in (setup.operator_key, key_for("dashboard", setup.secret))
        ]
        self.app = web.Application(middlewares=[_return_http_errors])
        self.app.add_routes([web.get("/health", self._get_health), web.get("/metrics", self._get_metrics)])
        self.app.router.add_get("/live", _get_live)

    def offer(self, name: str, act: Callable[..., Any], body_type: Any = None) -> None:
        """`act` is given the decoded body, if it has a type. It may be async, and may raise `InputError`."""
        expected = f"Bearer {self._setup.operator_key}".encode()

        async def handle(request: web.Request) -> web.Response:
            offered = request.headers.get("Authorization", "").encode(errors="replace")
            if not hmac.compare_digest(offered, expected):
                return json_response({"error": "this needs the operator's key"}, 401)
            try:
                body = [msgspec.json.decode(await request.read(), type=body_type)] if body_type else []
                return json_response(await _result_of(act, *body))
            except (msgspec.DecodeError, UnicodeDecodeError, InputError) as error:
                return json_response({"error": str(error)}, 400)

        self.app.router.add_post(f"/admin/{name}", handle)

    @asynccontextmanager
    async def open(self, port: int) -> AsyncIterator[None]:
        setup = self._setup
        runner = web.AppRunner(self.app, shutdown_timeout=0.1)
        await runner.setup()
        try:
            tls = setup.tls.for_http if setup.tls else None
            files, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
            limit = min(MAX_IDLE_CONNECTIONS, files // 4) if files > 0 else MAX_IDLE_CONNECTIONS
            assert runner.server
            accept = partial(_Connection, runner.server, _Strangers(limit, self.key_checks))
            server, _ = await listen(accept, setup.bind_host, port, tls, limit, _READ_BYTES)
            with closing(server):
                yield
        finally:
            await runner.cleanup()

    async def _get_health(self, request: web.Request) -> web.Response:
        facts = {"status": "ok"} | await _result_of(self._health)
        return json_response(facts, 200 if facts["status"] == "ok" else 503)

    async def _get_metrics(self, request: web.Request) -> web.Response:
        """A pod's lanes run on this loop too, so a flood of scrapes gets the last response again."""
        started_s = time.monotonic()
        if self._scrapes.is_free(started_s):
            self._rendered_metrics = generate_latest(self._registry)
            self._scrapes.charge(started_s)
        return web.Response(body=self._rendered_metrics, headers={"Content-Type": CONTENT_TYPE_LATEST})


class Unreachable(Exception):
    """The process is down, frozen or cut off."""

    def __init__(self, may_have_acted: bool) -> None:
        self.may_have_acted = may_have_acted


class _Resolver(AbstractResolver):
    """Resolves names without a thread, which a process that forks must not have."""

    async def resolve(self, host: str, port: int = 0, family: int = socket.AF_INET) -> list[ResolveResult]:
        address = socket.gethostbyname(host)
        return [
            ResolveResult(hostname=host, host=address, port=port, family=socket.AF_INET, proto=0, flags=0)
        ]

    async def close(self) -> None:
        """It holds nothing."""


class Operator(Protocol):
    """The credentials that an admin call needs."""

    @property
    def operator_key(self) -> str: ...

    @property
    def tls(self) -> Tls | None: ...


class AdminClient:
    def __init__(self, setup: Operator, *, may_use_threads: bool = True) -> None:
        resolver = None if may_use_threads else _Resolver()
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(
                ssl=setup.tls.dialling if setup.tls else True, resolver=resolver, ttl_dns_cache=600, limit=0
            ),
            headers={"Authorization": f"Bearer {setup.operator_key}"},
            raise_for_status=True,
        )

    async def call(
        self, url: str, name: str, body: Any = None, reply_type: Any = Any, *, takes_s: float = 0.0
    ) -> Any:
        """`takes_s` is how long the operation itself may last."""
        data, timeout = msgspec.json.encode(body), aiohttp.ClientTimeout(total=_CALL_S + takes_s)
        try:
            async with self._session.post(f"{url}/admin/{name}", data=data, timeout=timeout) as response:
                return msgspec.json.decode(await response.read(), type=reply_type)
        except (aiohttp.ClientError, OSError) as error:
            raise Unreachable(may_have_acted=isinstance(error, TimeoutError)) from None

    async def is_healthy(self, url: str) -> bool:
        try:
            timeout = aiohttp.ClientTimeout(total=_IDLE_S)
            async with self._session.get(f"{url}/health", timeout=timeout) as response:
                return response.ok
        except (aiohttp.ClientError, OSError):
            return False

    async def aclose(self) -> None:
        await self._session.close()


@web.middleware
async def _return_http_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    """If one is raised, such as the router's 404, it stays in a reference cycle with the request's body."""
    try:
        return await handler(request)
    except web.HTTPException as error:
        error.__traceback__ = None
        return web.Response(status=error.status, headers=error.headers, body=error.body)


async def _get_live(request: web.Request) -> web.Response:
    """Unlike `/health`, it depends on no engine or store, since restarting this process would fix neither."""
    return web.Response()


async def _result_of(act: Callable[..., Any], *args: Any) -> Any:
    result = act(*args)
    return await result if inspect.isawaitable(result) else result


def json_response(value: Any, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), status=status, content_type="application/json")
