"""The small HTTP server of every process that is not a scheduler.

`/health`, `/live` and `/metrics` are open. Everything under `/admin/` takes and returns JSON, by POST, and
needs the operator's key. Connections here take descriptors that the node needs for its peers, so only so many may
be open without a keyed request in progress, and the oldest of those makes way for a new one.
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
from typing import Any, Protocol

import aiohttp
import msgspec
from aiohttp import web
from aiohttp.abc import AbstractResolver, ResolveResult
from aiohttp.http import HttpProcessingError
from aiohttp.typedefs import Handler
from prometheus_client import CONTENT_TYPE_LATEST, REGISTRY, CollectorRegistry, generate_latest

from lanternfall.api.tenants import PROBES_CPU_SHARE, CpuBudget
from lanternfall.cluster.layout import Setup
from lanternfall.config.fleet import InputError
from lanternfall.runtime.tls import Tls, listen

_IDLE_S = 30.0
_CALL_S = 2.0
MAX_IDLE_CONNECTIONS = 1024


class _Connection(web.RequestHandler):
    def __init__(self, server: web.Server, make_way: Callable[[], None]) -> None:
        options: dict[str, Any] = {"access_log": None, "keepalive_timeout": _IDLE_S, "auto_decompress": False}
        super().__init__(server, loop=asyncio.get_running_loop(), **options)
        self._make_way = make_way

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        """Many are accepted in one turn, and only now has the server counted those that came before this one."""
        self._make_way()
        super().connection_made(transport)

    def data_received(self, data: bytes) -> None:
        """aiohttp queues a parser's error with its traceback, which is a reference cycle that holds the data."""
        super().data_received(data)
        if self._messages and (error := getattr(self._messages[-1][0], "exc", None)):
            error.__traceback__ = None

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


class AdminServer:
    def __init__(
        self, setup: Setup, health: Callable[[], Any] = dict, registry: CollectorRegistry = REGISTRY
    ) -> None:
        self._setup, self._health, self._registry = setup, health, registry
        self._scrapes, self._rendered_metrics = CpuBudget(PROBES_CPU_SHARE), b""
        self._keyed: set[web.RequestHandler] = set()
        self.app = web.Application(middlewares=[_return_http_errors, self._note_keyed])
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
            accept = partial(_Connection, runner.server, partial(self._make_way, runner.server, limit))
            server, _ = await listen(accept, setup.bind_host, port, tls, max_unauthenticated=limit)
            with closing(server):
                yield
        finally:
            await runner.cleanup()

    def _make_way(self, server: web.Server, limit: int) -> None:
        connections = server.connections  # Oldest first.
        if len(connections) - len(self._keyed) >= limit:
            idle = (each.transport for each in connections if each.transport and each not in self._keyed)
            if oldest := next((transport for transport in idle if not transport.is_closing()), None):
                oldest.abort()

    @web.middleware
    async def _note_keyed(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        """The key need not be checked here: a handler that is given a wrong one is soon done."""
        if "Authorization" not in request.headers:
            return await handler(request)
        self._keyed.add(request.protocol)
        try:
            return await handler(request)
        finally:
            self._keyed.discard(request.protocol)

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
            timeout=aiohttp.ClientTimeout(total=_CALL_S),
            raise_for_status=True,
        )

    async def call(self, url: str, name: str, body: Any = None, reply_type: Any = Any) -> Any:
        try:
            async with self._session.post(f"{url}/admin/{name}", data=msgspec.json.encode(body)) as response:
                return msgspec.json.decode(await response.read(), type=reply_type)
        except (aiohttp.ClientError, OSError) as error:
            raise Unreachable(may_have_acted=isinstance(error, TimeoutError)) from None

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
