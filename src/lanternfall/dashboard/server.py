"""The dashboard's process: the page's API, and a chat box.

It is no member of the cluster, so nothing that serves can be waiting for it. Its chats go through the resuming
client, as any user's would.

The page holds no key. Its link carries one after the `#`, which browsers never send, and its script puts that in
a header. There are no cookies, so another site cannot borrow the operator's authority. Without a key one sees
totals, as at `/metrics`, and only under the cluster's own host names, which a rebound DNS name is not.
"""

import asyncio
import hmac
import logging
import math
import signal
import time
from collections.abc import AsyncGenerator, Awaitable, Callable
from contextlib import aclosing, suppress
from pathlib import Path
from typing import Annotated, Any, Literal, cast

import aiohttp
import msgspec
import numpy as np
import uvloop
from aiohttp import web
from msgspec import Meta, Struct, to_builtins
from msgspec.structs import replace

from lanternfall.cluster.admin import AdminServer, json_response
from lanternfall.cluster.local.layout import DASHBOARD_NODE, LOOPBACK, FreePorts, Setup
from lanternfall.cluster.local.supervisor import SupervisorPipe
from lanternfall.cluster.manifest import MANIFEST_FILE, StoreAccess, fetch
from lanternfall.cluster.roles import find_emulation
from lanternfall.config.cost_model import DEFAULT_CONTEXT_TOKENS
from lanternfall.config.errors import InputError, NotDone
from lanternfall.dashboard.poller import Poller, Where, open_poller
from lanternfall.dashboard.view import ClusterView, PageQuery
from lanternfall.protocol import reference
from lanternfall.runtime.cores import Cores
from lanternfall.runtime.process import log_to, tune_garbage_collector
from lanternfall.runtime.tls import key_for

PAGE = Path(__file__).parent / "page"
_WATCHED_POLL_S, _UNWATCHED_POLL_S = 1.0, 5.0
_WATCHED_FOR_S = 30.0
_MAX_POLLING_CORES = 0.25  # So a very large fleet is polled less often.
_HEADERS = {
    "Content-Security-Policy": "default-src 'self'; style-src 'self' 'unsafe-inline'; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-store",
}

Handler = Callable[[web.Request], Awaitable[web.StreamResponse]]


class ChatTurn(Struct, frozen=True):
    role: Literal["user", "assistant"]
    content: str


class ChatRequest(Struct, frozen=True):
    messages: list[ChatTurn]
    region: str | None = None  # Where the user is.
    max_tokens: Annotated[int, Meta(ge=1, le=DEFAULT_CONTEXT_TOKENS)] = 256
    ignore_eos: bool = False
    model: str | None = None  # By default, the fleet's first.


class Began(Struct, frozen=True, tag="began"):
    id: str


class Text(Struct, frozen=True, tag="text"):
    text: str


class Ended(Struct, frozen=True, tag="ended"):
    tokens: int
    first_token_s: float
    longest_gap_s: float
    exact: bool | None  # Equal to what one simulated machine with no faults would say, if that was checked.


class Failed(Struct, frozen=True, tag="failed"):
    error: str


async def converse(
    poller: Poller, ask: ChatRequest, alphabet: reference.Tokens | None = None
) -> AsyncGenerator[Began | Text | Ended | Failed, None]:
    """With an `alphabet`, the reply is checked against the reference."""
    # These are imported late because the SDK takes a second to load, which `up` need not wait for.
    import httpx2
    import openai

    from lanternfall.client import AsyncResumingTransport

    manifest = poller.manifest
    if ask.region not in (None, *manifest.fleet.region_named):
        raise InputError(f"the region must be one of {', '.join(manifest.fleet.region_named)}")
    urls = [node.url for node in poller.schedulers(ask.region)]
    if not urls:
        yield Failed("no scheduler is running")
        return
    inner = httpx2.AsyncHTTPTransport(verify=manifest.tls.dialling if manifest.tls else False)
    http = httpx2.AsyncClient(transport=AsyncResumingTransport(urls, inner=inner), trust_env=False)
    tokens: list[int] = []
    model = None
    waits_s, last_s = [], time.monotonic()
    try:
        async with openai.AsyncOpenAI(
            base_url=f"{urls[0]}/v1", api_key=manifest.api_key, http_client=http
        ) as api:
            stream: openai.AsyncStream[Any] = await api.chat.completions.create(
                model=cast(str, ask.model),
                messages=to_builtins(ask.messages),
                max_tokens=ask.max_tokens,
                stream=True,
                extra_body={"return_token_ids": True, "ignore_eos": ask.ignore_eos},
            )
            yield Began(stream.response.headers["X-Request-Id"])
            async for chunk in stream:
                if chunk.choices and (ids := getattr(chunk.choices[0], "token_ids", None)):
                    tokens += ids
                    model = manifest.fleet.model_named.get(chunk.model)
                    waits_s.append(time.monotonic() - last_s)
                    last_s += waits_s[-1]
                    yield Text(chunk.choices[0].delta.content or "")
    except (openai.OpenAIError, httpx2.TransportError) as error:
        body = getattr(error, "body", None)
        yield Failed(body.get("message", str(error)) if isinstance(body, dict) else str(error) or repr(error))
        return
    exact = None
    is_known = model is not None and model.tokenizer == manifest.fleet.tokenizer
    if model and is_known and alphabet is not None and (prompt := await _prompt_of(poller, ask)):
        expected, _ = reference.reply(
            prompt, alphabet, ask.max_tokens, ignore_eos=ask.ignore_eos, salt=model.salt
        )
        exact = tokens == expected
    yield Ended(len(tokens), sum(waits_s[:1]), max(waits_s[1:], default=0.0), exact)


async def _prompt_of(poller: Poller, ask: ChatRequest) -> list[int] | None:
    url = f"{poller.schedulers()[0].url}/tokenize"
    body = {"model": ask.model, "messages": to_builtins(ask.messages)}
    # With the key, an alias means the same model as it did for the chat.
    headers = {"Authorization": f"Bearer {poller.manifest.api_key}"}
    try:
        async with poller.session.post(url, json=body, headers=headers, raise_for_status=True) as response:
            return list((await response.json())["tokens"])
    except (aiohttp.ClientError, OSError):
        return None


def run_dashboard(setup: Setup, pipe: SupervisorPipe) -> None:
    """Under `up`."""
    _run(setup, setup.state / MANIFEST_FILE, setup.layout.dashboard.http_port, pipe)


def run_alone(
    access: StoreAccess, host: str, port: int, state: Path, on_starting: Callable[[str], None]
) -> None:
    """For a cluster that is found through its store. `on_starting` is given the page's link."""
    bootstrap = fetch(access, state / f"{DASHBOARD_NODE}.invitation")
    if bootstrap.layout.nodes:
        raise access.complaint("that store belongs to `lanternfall up`, which serves a dashboard of its own")
    alphabet = np.frombuffer(bootstrap.alphabet, np.uint32)
    setup = Setup(
        replace(bootstrap.layout, hosts=(host,)), access.secret, alphabet, Cores(), state, 0, access.tls
    )
    port = port or FreePorts(setup.bind_host).take()
    on_starting(f"{setup.url(0, port)}/#key={key_for('dashboard', access.secret)}")
    try:
        _run(setup, access, port, SupervisorPipe())
    except OSError as error:
        raise InputError(f"the dashboard could not run: {error}") from None


def _run(setup: Setup, where: Where, port: int, pipe: SupervisorPipe) -> None:
    async def run() -> None:
        pipe.exit_when_closed()
        admin = AdminServer(setup)
        kind = emulation.dashboard_kind() if (emulation := find_emulation()) else Dashboard
        polling = asyncio.create_task(kind(setup, where, admin.app).run())
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, polling.cancel)
        async with admin.open(port):
            tune_garbage_collector()
            with suppress(asyncio.CancelledError):
                await polling

    log_to(setup.directory("logs") / f"{DASHBOARD_NODE}.log", DASHBOARD_NODE)
    logging.getLogger("httpx2").setLevel(logging.WARNING)
    uvloop.run(run())


class Dashboard:
    _poller: Poller  # It exists once there is a snapshot.

    def __init__(self, setup: Setup, where: Where, app: web.Application) -> None:
        self._setup, self._where = setup, where
        self._keys = [key.encode() for key in (key_for("dashboard", setup.secret), setup.operator_key)]
        self._hosts = {host.lower() for host in (*setup.layout.hosts, LOOPBACK, "localhost")}
        self._view = ClusterView()
        self._watched_s = self._unlocked_s = -math.inf  # When a page last asked, and one with the key.
        app.on_response_prepare.append(_add_headers)
        app.add_routes(
            [
                web.get("/", _show_page),
                web.static("/page", PAGE),
                web.get("/api/picture", self._guarded(self._show_snapshot, needs_key=False)),
                web.get("/api/requests/{id}", self._guarded(self._show_request)),
                web.post("/api/chat", self._guarded(self._chat)),
            ]
        )

    async def run(self) -> None:
        while isinstance(self._where, Path) and not self._where.exists():
            await asyncio.sleep(0.1)
        async with open_poller(self._where) as self._poller, asyncio.TaskGroup() as group:
            self._start_jobs(group)
            while True:
                started_s = time.monotonic()
                cpu_s = time.thread_time()
                with suppress(InputError):  # The cluster manifest goes just before this process does.
                    self._view.note(await self._poller.snapshot(), self._poller.manifest.nodes)
                least_s = (time.thread_time() - cpu_s) / _MAX_POLLING_CORES
                while time.monotonic() < started_s + max(self._poll_s(), least_s):
                    await asyncio.sleep(0.1)

    def _start_jobs(self, group: asyncio.TaskGroup) -> None:
        group.create_task(self._view.usage.keep_fresh(self._poller.usage_pages, self._is_usage_wanted))

    def _poll_s(self) -> float:
        return _WATCHED_POLL_S if time.monotonic() < self._watched_s + _WATCHED_FOR_S else _UNWATCHED_POLL_S

    def _is_usage_wanted(self) -> bool:
        return time.monotonic() < self._unlocked_s + _WATCHED_FOR_S

    def _has_key(self, request: web.Request) -> bool:
        offered = request.headers.get("Authorization", "").removeprefix("Bearer ").encode(errors="replace")
        return any(hmac.compare_digest(offered, key) for key in self._keys)

    def _guarded(self, handle: Handler, needs_key: bool = True) -> Handler:
        async def guard(request: web.Request) -> web.StreamResponse:
            host = request.host.lower().partition(":")[0]
            if not self._has_key(request) and (needs_key or host not in self._hosts):
                return json_response({"error": "this needs the key in the dashboard's link"}, 401)
            if not self._view.picture:
                return json_response({"error": "the cluster is starting"}, 503)
            try:
                return await handle(request)
            except (InputError, msgspec.DecodeError, UnicodeDecodeError) as error:
                return json_response({"error": str(error)}, 400)
            except NotDone as error:
                return json_response({"error": str(error)}, 503)

        return guard

    async def _show_snapshot(self, request: web.Request) -> web.Response:
        query = msgspec.convert(dict(request.query), PageQuery, strict=False)
        self._watched_s, unlocked = time.monotonic(), self._has_key(request)
        shown = self._view.for_page(query, time.time(), unlocked)
        if unlocked:
            self._unlocked_s = self._watched_s
            shown["requests"] = self._poller.recent_requests(query.requests)
        return json_response(shown)

    async def _show_request(self, request: web.Request) -> web.Response:
        return json_response(await self._poller.pick_request(request.match_info["id"]))

    async def _chat(self, request: web.Request) -> web.StreamResponse:
        ask = msgspec.json.decode(await request.read(), type=ChatRequest)
        response = web.StreamResponse(headers={"Content-Type": "application/x-ndjson"})
        alphabet = None if self._poller.manifest.fleet.has_real_engines else self._setup.alphabet
        async with aclosing(converse(self._poller, ask, alphabet)) as reply:
            with suppress(ConnectionError):  # The page has stopped it.
                async for part in reply:
                    await response.prepare(request)
                    await response.write(msgspec.json.encode(part) + b"\n")
        return response


async def _show_page(request: web.Request) -> web.FileResponse:
    return web.FileResponse(PAGE / "index.html")


async def _add_headers(request: web.Request, response: web.StreamResponse) -> None:
    response.headers.update(_HEADERS)
