"""The API server of one scheduler: its routes, and its life from listening to drained.

Each request is authenticated and charged to a quota from its headers, before its body is kept. The `Preprocessor`
then parses it, and the `OutputProcessor` submits it to the scheduler core and streams the reply. This module
only wires those parts together, and answers the routes that need no engine.
"""

import asyncio
import hmac
import logging
import time
from collections.abc import Callable, Collection, Coroutine
from dataclasses import replace
from enum import Enum, auto
from functools import partial
from math import inf
from socket import socket
from ssl import SSLContext
from typing import TYPE_CHECKING, Any, NamedTuple
from urllib.parse import unquote

import msgspec
from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4

from lanternfall.api import errors, outcomes
from lanternfall.api.dialects.base import Dialect
from lanternfall.api.dialects.chat import CHAT
from lanternfall.api.dialects.completions import COMPLETIONS
from lanternfall.api.dialects.messages import MESSAGES
from lanternfall.api.dialects.responses import RESPONSES
from lanternfall.api.errors import ApiError
from lanternfall.api.http.connection import HttpConnection
from lanternfall.api.http.headers import (
    answer_preflight,
    headers_to_return,
    inflate_body,
    is_preflight,
    plain_path,
    problem_with_headers,
)
from lanternfall.api.http.listener import Listener
from lanternfall.api.http.request import PLAIN_STYLE, HttpRequest, LastCall, ResponseStyle, Routed
from lanternfall.api.intake import ParsedRequest, Preprocessor
from lanternfall.api.liveness import EarlyHeartbeats, asks_for_heartbeats
from lanternfall.api.models import ModelDirectory, load_offering
from lanternfall.api.observe.metrics import Metrics
from lanternfall.api.observe.stats import StatsQuery, stats
from lanternfall.api.observe.tracing import Tracer, collector_from
from lanternfall.api.prompt.workers import EngineRendering, TaskPool, weigh_body
from lanternfall.api.reply.batch import Batch, may_be_batch, split_batch
from lanternfall.api.reply.delivery import OutputProcessor
from lanternfall.api.reply.services import ReplyServices
from lanternfall.api.reply.sweep import SWEEP_S
from lanternfall.api.resume.claimants import STOP_PATH, Claimants
from lanternfall.api.resume.ids import IdSigner
from lanternfall.api.resume.kept import CompletedReplies
from lanternfall.api.resume.unread import UnreadResumes, last_event
from lanternfall.api.tenants.accounts import BAD_KEY, NOT_ITS_TENANT, Account, Keyring
from lanternfall.api.tenants.geos import Geographies
from lanternfall.api.tenants.public_names import PublicNames
from lanternfall.api.tenants.quotas import Quotas
from lanternfall.api.tenants.token_limits import TokenLimits
from lanternfall.api.usage import read_query, usage_body
from lanternfall.config.catalog import catalog_of
from lanternfall.config.fleet import Fleet
from lanternfall.protocol.identity import ServedModel
from lanternfall.protocol.interfaces import ANY_OTHER
from lanternfall.records.service import Records
from lanternfall.runtime.process import allow_many_files
from lanternfall.runtime.telemetry import pseudonym_of
from lanternfall.runtime.tls import key_for, listen

if TYPE_CHECKING:
    from lanternfall.scheduler.scheduler import Scheduler


log = logging.getLogger(__name__)

# For pods, peers, the recorder's files, and the 1,024 unauthenticated callers that the peer port allows.
_SPARE_DESCRIPTORS = 1536
_CONNECT_S = 1.5
_DIALECTS = (CHAT, COMPLETIONS, MESSAGES, RESPONSES)
_LATE_SWEEP_S = 2 * SWEEP_S  # Since the one before.
_REUSE_METRICS_S = 1.0
REUSE_S = 6.0  # The stock SDKs reuse a connection that has been idle for up to 5 s.
_MODEL_PATH = b"/v1/models/"
_NOT_FOUND = ApiError(404, "unknown_url", "Nothing is served at this path.")
_RESET = ApiError(
    503, "geos_changed", "`models`, `regions` or `cache_domain` changed while the request waited. Try again."
)
_NOT_STORED = replace(
    _NOT_FOUND, message="Responses are not stored. `/v1/requests/{id}` has each one's outcome."
)


class Access(Enum):
    # Open to anyone, on a quota of its own, so that other unauthenticated callers cannot make a scheduler look
    # dead.
    PROBE = auto()
    ANYONE = auto()
    TENANT = auto()
    TENANT_OR_OPERATOR = auto()
    OPERATOR = auto()


class Route(NamedTuple):
    method: bytes
    access: Access
    serve: Callable[[Account | None, HttpConnection, HttpRequest], None]
    style: ResponseStyle = PLAIN_STYLE
    makes_reply: bool = False


class ApiServer:
    """Serves each dialect, the probes and the operator's routes for one `Scheduler`."""

    def __init__(self, scheduler: "Scheduler", records: Records) -> None:
        """Takes a second or two, to load each tokenizer."""
        config, fleet = scheduler.config, scheduler.config.fleet
        self._models = ModelDirectory(
            fleet,
            scheduler.engine_window_tokens,
            partial(_served_model, scheduler),
            PublicNames(scheduler.tenants).has,
        )
        self._id_signer = IdSigner(config.secret, config.model_digest)
        quotas = self.quotas = Quotas(_connection_limit())
        self._keyring = Keyring(scheduler.tenants, quotas)
        self.port_usage = self._keyring.port_usage
        self._metrics = Metrics(list(fleet.model_named))
        self._operator = f"Bearer {key_for('operator', config.secret)}".encode()
        self._scheduler, self._has_pods = scheduler, scheduler.has_pods
        self._records = records
        self._cors_origins = frozenset(fleet.cors_origins)
        self._clock = records.clock
        self._geographies = Geographies(scheduler, scheduler.tenants)
        self._preprocessor = Preprocessor(
            config, self._models, self._id_signer, self._clock.now_s, scheduler.io.me.name, self._geographies
        )
        self._tracer = Tracer(scheduler.io.me, self._metrics, collector_from())
        self.kept = CompletedReplies(scheduler)
        services = ReplyServices(scheduler, self._id_signer, records, self.kept, self._metrics)
        self._unread_resumes = UnreadResumes(services)
        self.streams = scheduler.api_server = OutputProcessor(
            scheduler,
            services,
            self._tracer,
            TokenLimits(scheduler.token_buckets),
            self.port_usage,
        )
        self._claimants = Claimants(services, self.streams.stop)
        scheduler.tenants.watchers.append(self._on_tenants_changed)
        self.listener = Listener(self._route, self._metrics.count_response, quotas)
        self._metrics.unlogged_records = lambda: records.writer.overdue_facts
        self._metrics.wal_bytes = lambda: records.recorder.unshipped_bytes if records.recorder else 0
        self._metrics.store_writable = lambda: records.is_store_writable
        self._metrics.connections = lambda: len(self.listener.connections)
        self._heartbeats = EarlyHeartbeats(time.monotonic())
        self._extra_sweep_at_s = time.monotonic() + _LATE_SWEEP_S
        self._region_header = b"X-Lanternfall-Region: %b\r\n" % scheduler.io.me.region.encode()
        self.listener.on_queued = self._heartbeats.watch
        self.lost_to_drain = asyncio.Future[int]()  # How many streams a drain cut that cannot be resumed.
        self._serves_until_s = self._drain_until_s = inf
        self._is_port_closed = False
        self._background_tasks: list[asyncio.Task[None]] = []
        self._task_pool = TaskPool()
        outcome_route = outcomes.OutcomeRoute(services, self._task_pool, self.streams.running)
        self._rendering = (
            EngineRendering(scheduler, self._preprocessor, self._task_pool, self._geographies)
            if any(model.abilities.renders_chats for model in fleet.model_named.values())
            else None
        )
        self._rendered_metrics: dict[bool, tuple[bytes, float]] = {}  # By whether it names private models.
        self._routes = {
            b"/v1/models": Route(b"GET", Access.TENANT, self._list_models),
            _MODEL_PATH: Route(b"GET", Access.TENANT, self._show_model),
            outcomes.PATH: Route(b"GET", Access.TENANT_OR_OPERATOR, outcome_route.serve),
            STOP_PATH: Route(b"DELETE", Access.TENANT, self._claimants.stop),
            b"/v1/usage": Route(b"GET", Access.TENANT_OR_OPERATOR, self._show_usage),
            b"/tokenize": Route(b"POST", Access.ANYONE, partial(self._tokenize, None)),
            b"/health": Route(b"GET", Access.PROBE, self._health),
            b"/live": Route(b"GET", Access.PROBE, self._live),
            b"/metrics": Route(b"GET", Access.PROBE, self._show_metrics),
        }
        for dialect in _DIALECTS:
            style = ResponseStyle(dialect.errors)
            complete, count = partial(self._complete, dialect), partial(self._tokenize, dialect)
            self._routes[dialect.path] = Route(b"POST", Access.TENANT, complete, style, makes_reply=True)
            if dialect.counting_path:
                self._routes[dialect.counting_path] = Route(b"POST", Access.TENANT, count, style)
        self.offer(
            "glance", partial(stats, scheduler, self._metrics, self.streams.recent, self._keyring), StatsQuery
        )

    def offer(self, name: str, act: Callable[..., object], body_type: Any = None) -> None:
        """Serves `/admin/NAME` to the operator, in JSON.

        `act` is given the decoded body, if it has a type. If it returns a future, the answer waits for that.
        """

        def answer(connection: HttpConnection, result: object) -> None:
            connection.respond(200, msgspec.json.encode(result))

        def serve(account: Account | None, connection: HttpConnection, http: HttpRequest) -> None:
            try:
                body = [msgspec.json.decode(http.body, type=body_type)] if body_type else []
            except (msgspec.DecodeError, UnicodeDecodeError) as error:
                raise ApiError(400, "invalid_json", str(error)) from None
            if isinstance(result := act(*body), asyncio.Future):
                result.add_done_callback(
                    lambda done: None if done.cancelled() else answer(connection, done.result())
                )
            else:
                answer(connection, result)

        self._routes[f"/admin/{name}".encode()] = Route(b"POST", Access.OPERATOR, serve)

    async def offer_models_of(self, fleet: Fleet) -> None:
        """The caller must give the core the same fleet before it yields, since requests can now name new models."""
        if catalog_of(fleet) != catalog_of(self._scheduler.config.fleet):
            self._scheduler.tenants.set_fleet(fleet)  # A revoked key must not wait for a tokenizer.
            self._models.offer(await asyncio.to_thread(load_offering, fleet, self._models.loaded))
            self._metrics.add_models(fleet.model_named)
            self._keyring.changes += 1  # So requests that are still being read get another look too.
            self._on_tenants_changed(())

    def _on_tenants_changed(self, names: Collection[str]) -> None:
        """Keys are checked for each request, so only those that wait at admission need another look."""
        for stream in [stream for stream in self.streams.open.values() if not stream.accepted]:
            if (
                self._keyring.find_caller(stream.parsed.authorization, stream.parsed.x_tenant)
                is not stream.parsed.account
            ):
                stream.refuse(replace(BAD_KEY))
            elif error := self._change_since(stream.parsed):
                stream.refuse(error)
        self.streams.limits.review()

    def _change_since(self, parsed: ParsedRequest) -> ApiError | None:
        """Returns the refusal of a request that was read under settings which allowed it more."""
        tenant, residency = parsed.account.tenant, parsed.request.residency
        error = self._geographies.change_since(tenant, residency)
        if error or parsed.resume_token:
            return error
        is_stale = parsed.request.arrived_s < parsed.account.changed_domain_s
        if is_stale or not self._models.still_allows(parsed.model, tenant.models, residency):
            return replace(_RESET)
        return None

    async def wait_until_connected(self) -> None:
        """Waits briefly for the fleet's time, so that even the first requests' deadlines are written in it."""
        give_up_s = time.monotonic() + _CONNECT_S
        while not self._clock.has_heard_most and time.monotonic() < give_up_s:
            self._clock.ask()
            await asyncio.sleep(0.05)

    def start_jobs(self) -> None:
        """Starts the background tasks. `start` does that too, and a caller with no socket does only this."""
        jobs = [
            self._keep_sweeping,
            self._tracer.keep_logging,
            self._tracer.keep_exporting,
            self.kept.keep_refilling,
        ]
        self._background_tasks = [asyncio.create_task(_for_ever(job)) for job in jobs]

    async def start(
        self, host: str, port: int, ssl: SSLContext | None = None, listening: socket | None = None
    ) -> str:
        """Returns the URL that it serves at. `listening` is the port's socket, if it has been handed over."""
        accept = partial(HttpConnection, self.listener)
        if ssl:
            self.quotas.max_unauthenticated_connections //= 2  # The other half is for handshakes.
        self.acceptor, port = await listen(
            accept, host, port, ssl, self.quotas.max_unauthenticated_connections, listening=listening
        )
        self.start_jobs()
        return f"{'https' if ssl else 'http'}://{host}:{port}"

    def shorten_drain(self, within_s: float) -> None:
        self._drain_until_s = min(self._drain_until_s, time.monotonic() + within_s)

    async def drain(self, within_s: float, *, has_successor: bool = False) -> None:
        """Takes no more connections, lets streams finish for that long, then tells the rest to resume elsewhere.

        A client may be about to reuse an idle connection, and could not tell its closing from a crash. So for a
        little while each open connection may bring one more request.
        """
        listener = self.listener
        listener.draining = True
        self._is_port_closed = not has_successor
        self._serves_until_s = time.monotonic() + min(REUSE_S, within_s / 10)
        self.shorten_drain(within_s)
        self.acceptor.stop_accepting()
        keeping = self._records.keep_recorders_running(lambda: bool(self.streams.open or self.streams.ending))
        self._background_tasks.append(asyncio.create_task(keeping))
        await _until(lambda: self._is_drained() or time.monotonic() >= self._drain_until_s, within_s)
        self._serves_until_s = 0.0
        self.acceptor.close()
        self.lost_to_drain.set_result(self.streams.end_all_for_drain())
        await asyncio.sleep(0)  # An operator who waits for that count is answered before connections close.
        sweeping, *others = self._background_tasks
        for task in {*others, *self._task_pool.tasks}:
            task.cancel()
        await _until(lambda: not self.streams.ending, 1.0)
        sweeping.cancel()  # Held endings needed its keep-alives.
        self.streams.stop_holding_for_drain()
        await asyncio.sleep(0)  # A call with several prompts fails in the next turn.
        for connection in list(listener.connections):
            connection.transport.close()  # After what has been written.
        await asyncio.gather(
            self._tracer.close(1.0), self.kept.hand_over(), _until(lambda: not listener.connections, 1.0)
        )
        self.streams.counter.close()
        self._unread_resumes.close()
        for connection in list(listener.connections):
            connection.transport.abort()

    def _is_drained(self) -> bool:
        quotas = self.quotas
        may_get_more = time.monotonic() < self._serves_until_s and (
            self.acceptor.is_opening
            or any(
                not (each.closing or each.quota is quotas.operator or each.quota is quotas.probes)
                for each in self.listener.connections
            )
        )
        return not may_get_more and self._owes_nothing()

    def _owes_nothing(self) -> bool:
        is_busy = self.streams.open or self._task_pool.tasks or self.streams.ending
        return not (
            is_busy
            or self.listener.gate.queued
            or any(each.is_owed or each.is_uploading for each in self.listener.connections)
        )

    async def _keep_sweeping(self) -> None:
        while True:
            for _ in range(round(1 / SWEEP_S)):
                await asyncio.sleep(SWEEP_S)
                self._send_heartbeats(time.monotonic())
                self.port_usage.mark()
                if self.port_usage.other_tables():
                    self.streams.limits.end_superseded()
            self.listener.sweep(time.monotonic())
            self._keyring.close_idle(time.monotonic())
            self._models.review_windows()
            self.streams.limits.tokens.charge_replies()
            self.streams.limits.review()
            self.streams.running.review()

    def _send_heartbeats(self, now_s: float) -> None:
        self._heartbeats.sweep(now_s)
        self.streams.sweep(now_s)
        # On a starved scheduler a sweep can outlast its interval, and must not then be repeated for each request.
        self._extra_sweep_at_s = now_s + max(_LATE_SWEEP_S, 2 * (time.monotonic() - now_s))

    def _is_wanted(self, connection: HttpConnection, http: HttpRequest) -> bool:
        """Keeps a request's client informed until its status line, unless the client has already gone."""
        now_s = time.monotonic()
        # A frozen neighbour's clients all arrive in one turn of the loop, which must not delay our own heartbeats.
        if now_s > self._extra_sweep_at_s:
            self._send_heartbeats(now_s)
        if self._heartbeats.is_abandoned(connection, now_s):
            connection.transport.abort()
            return False
        self._heartbeats.watch(connection, http)
        return True

    def _route(self, http: HttpRequest) -> Routed:
        """Decides all that the headers can, so that no body is kept for a request that must be refused."""
        path, _, http.query = http.target.partition(b"?")
        if path not in self._routes or path.endswith(b"/"):
            path = plain_path(path)
        http.target = path
        if not (route := self._routes.get(path)):
            prefixes = [prefix for prefix in (outcomes.PATH, _MODEL_PATH) if path.startswith(prefix)]
            route = self._routes[prefixes[0]] if prefixes else None
        authorization = http.headers.get(b"authorization", b"")
        http.keyring_changes = self._keyring.changes
        account = self._keyring.find(authorization)
        headers = self._geographies.own_header
        if not account and (key := http.headers.get(b"x-api-key")):  # As Anthropic's clients send it.
            headers += b"X-Passed-Over: Authorization\r\n" * bool(authorization)
            authorization = http.headers[b"authorization"] = b"Bearer " + key
            account = self._keyring.find(authorization)
        impostor, named = None, account
        if b"x-tenant" in http.headers:
            named = self._keyring.find_caller(authorization, http.headers[b"x-tenant"])
            if route and route.access is not Access.PROBE:
                impostor = None if named else NOT_ITS_TENANT if account else BAD_KEY
                account = named or account
        is_operator = not account and hmac.compare_digest(authorization, self._operator)
        quota = (
            account.quota if account else self.quotas.operator if is_operator else self.quotas.unauthenticated
        )
        http.window_tokens = self._models.largest_window_tokens if account else 0
        http.takes_images = self._models.takes_images and account is not None and path != COMPLETIONS.path
        origins = () if route and route.access is Access.OPERATOR else self._cors_origins
        # A gateway's own binding would be taken for that of the tenant which it may not name.
        binding = partial(self._geographies.headers_for, named.name) if named else bytes
        spelling = (route.style if route else PLAIN_STYLE).errors
        http.style = ResponseStyle(spelling, headers + headers_to_return(http, origins), None, binding)
        if route is None:
            return Routed(quota, _NOT_STORED if path.startswith(RESPONSES.path) else _NOT_FOUND)
        if origins and is_preflight(http):
            return Routed(quota, partial(answer_preflight, route.method))
        if problem := impostor or problem_with_headers(http):
            return Routed(quota, problem)
        if http.method != route.method and (http.method, route.method) != (b"HEAD", b"GET"):
            return Routed(quota, partial(_refuse_method, route.method))
        match route.access:
            case Access.TENANT | Access.TENANT_OR_OPERATOR if not account:
                if not (is_operator and route.access is Access.TENANT_OR_OPERATOR):
                    return Routed(quota, BAD_KEY)
            case Access.OPERATOR if not is_operator:
                return Routed(quota, ApiError(401, "invalid_api_key", "This needs the operator's key."))
            case Access.PROBE if quota is self.quotas.unauthenticated:
                quota = self.quotas.probes
        has_body = route.method == b"POST"
        is_bound = has_body and account and account.tenant.geos
        if account and is_bound and (misdirection := self._geographies.misdirection(account.tenant)):
            account.totals.offered += 1
            account.totals.refused += 1
            return Routed(quota, misdirection)
        if account and has_body and (event_id := http.headers.get(b"last-event-id")):
            try:
                self._id_signer.check_owner(account.name, event_id)
            except ApiError as error:
                return Routed(quota, replace(error))
        routed = Routed(quota, partial(self._serve, route, account), has_body, path in (b"/health", b"/live"))
        if account and has_body:
            if route.makes_reply and http.headers.get(b"last-event-id"):
                ending = partial(last_event, self._models, http.style.errors, http.headers)
                http.style = http.style._replace(last_event=ending)
                routed.last_call = self._last_call_for(account, http)
                routed.on_refused = partial(self._unread_resumes.on_refused, account)
                routed.on_headers = partial(self._claimants.keep_running, http.headers[b"last-event-id"])
                routed.is_upload_timed = b"x-proxy-takes-heartbeats" in http.headers
            else:
                self._admit(account, route, routed)
        return routed

    def _admit(self, account: Account, route: Route, routed: Routed) -> None:
        """Refuses new work at its headers if this scheduler, or its recorders, cannot keep up."""
        if route.makes_reply:
            routed.on_refused = partial(self._on_refused, account)
        if not self.listener.gate.admits(account.quota.cpu):
            routed.refuse_at_once(self.listener.gate.refusal)
        elif route.makes_reply and not self._records.takes_requests:
            routed.refuse_at_once(errors.UNRECORDED)
        else:
            routed.is_new_work = True

    def _last_call_for(self, account: Account, http: HttpRequest) -> LastCall | None:
        if not (resumed := self._preprocessor.resumed_id(http, account)):
            return None
        left_s = resumed.deadline_ms / 1000 - self._clock.now_s()
        ending = replace(errors.DEADLINE.for_a_resume(), ends_stream_of=resumed.id)
        return LastCall(time.monotonic() + left_s, ending)

    def _on_refused(self, account: Account, error: ApiError, was_served: bool) -> ApiError:
        """Counts a refusal that the core never hears of, and adds a hint if other schedulers have room."""
        if error.status not in (429, 503) or error.code == "rate_limit_exceeded":
            return error
        account.totals.offered += not was_served or error is errors.DRAINING
        account.totals.refused += 1
        self._scheduler.count_refusal()
        region = error.is_local and self._scheduler.region_with_room()
        if region and self._geographies.suits_any_request(account.tenant, region):
            return replace(error, move_to=region)
        return error

    def _serve(
        self, route: Route, account: Account | None, connection: HttpConnection, http: HttpRequest
    ) -> None:
        if self.listener.draining and self._is_too_late_for(http):
            connection.refuse(errors.DRAINING)
        else:
            self._check_key_again(account, http)
            inflate_body(http)
            route.serve(account, connection, http)

    def _is_too_late_for(self, http: HttpRequest) -> bool:
        if http.target in (b"/health", b"/live"):  # Their caller asks about the port, whoever serves it.
            return self._is_port_closed
        return http.target != b"/metrics" and http.arrived_s > self._serves_until_s

    def _check_key_again(self, account: Account | None, http: HttpRequest, *parsed: ParsedRequest) -> None:
        """A client decides how long its request waits after its headers. Its tenant may change meanwhile."""
        if not account or http.keyring_changes == self._keyring.changes:
            return
        if (
            self._keyring.find_caller(http.headers[b"authorization"], http.headers.get(b"x-tenant"))
            is not account
        ):
            raise replace(BAD_KEY)
        error = self._geographies.misdirection(account.tenant) if http.method == b"POST" else None
        for each in parsed:
            error = error or self._change_since(each)
        if error:
            raise error

    def _begin(self, connection: HttpConnection, http: HttpRequest, parsed: ParsedRequest) -> None:
        # It may have waited for a thread, or for an engine.
        self._check_key_again(parsed.account, http, parsed)
        if parsed.resume_token:  # Its model may have been removed before this process started.
            self._metrics.add_models([parsed.request.model])
        self.streams.begin(connection, parsed)

    def _complete(
        self, dialect: Dialect, account: Account | None, connection: HttpConnection, http: HttpRequest
    ) -> None:
        assert account
        if not self._is_wanted(connection, http):
            return
        if not (is_resume := bool(http.headers.get(b"last-event-id"))):
            account.admit(time.monotonic())  # Before tokenising, so that a refusal costs little.
        begin = partial(self._begin, connection, http)
        if dialect is COMPLETIONS and may_be_batch(http):
            parse_all = partial(self._parse_batch, account, connection, http)
            self._task_pool.finish(
                connection, len(http.body), parse_all, partial(self._begin_batch, connection, http)
            )
        elif self._rendering:
            parsed = partial(self._rendering.parse, connection, http, account, dialect)
            self._task_pool.finish(connection, len(http.body), parsed, begin)
        else:
            size_bytes = len(http.body)
            if is_resume:
                size_bytes = weigh_body(http, self._preprocessor.most_renderings(http, account))
            self._task_pool.read(
                connection, size_bytes, partial(self._preprocessor.parse, http, account, dialect), begin
            )

    async def _parse_batch(
        self, account: Account, connection: HttpConnection, http: HttpRequest
    ) -> list[ParsedRequest]:
        work, requests = partial(self._task_pool.work, connection), list[ParsedRequest]()
        parts = await work(len(http.body), partial(split_batch, http, account.tenant.max_streams))
        if b"last-event-id" not in http.headers:
            account.count_more_requests(len(parts) - 1)
        size_bytes = sum([len(part.body) for part in parts])
        for part in parts:
            model = requests[0].model if requests else None  # An alias means one model for the whole call.
            if self._rendering:
                requests.append(await self._rendering.parse(connection, part, account, COMPLETIONS, model))
                await asyncio.sleep(0)
            else:
                parse = partial(self._preprocessor.parse, part, account, COMPLETIONS, model=model)
                requests.append(await work(size_bytes, parse))
        return requests

    def _begin_batch(
        self, connection: HttpConnection, http: HttpRequest, requests: list[ParsedRequest]
    ) -> None:
        if len(requests) == 1:
            self._begin(connection, http, requests[0])
        else:
            self._check_key_again(requests[0].account, http, *requests)
            if not requests[0].resume_token:
                self.streams.limits.check_tokens(connection, *requests)
            Batch(connection, requests).start(self.streams.begin)

    def _list_models(self, account: Account | None, connection: HttpConnection, http: HttpRequest) -> None:
        cards = self._models.cards(account.tenant.models if account else None)
        page = {"has_more": False, "first_id": cards[0]["id"], "last_id": cards[-1]["id"]} if cards else {}
        connection.respond(200, msgspec.json.encode({"object": "list", "data": cards, **page}))

    def _show_model(self, account: Account | None, connection: HttpConnection, http: HttpRequest) -> None:
        name = unquote(http.target.removeprefix(_MODEL_PATH))  # SDKs escape the slash in a model's name.
        connection.respond(
            200, msgspec.json.encode(self._models.card(name, account.tenant.models if account else None))
        )

    def _tokenize(
        self, dialect: Dialect | None, account: Account | None, connection: HttpConnection, http: HttpRequest
    ) -> None:
        http.headers.pop(b"last-event-id", None)  # It would name a model, and no count checks its signature.
        respond = partial(connection.respond, 200)
        if self._rendering:
            ask = partial(self._rendering.preview, connection, http, account, dialect)
            self._task_pool.finish(connection, len(http.body), ask, respond)
        else:
            preview = partial(self._preprocessor.preview, http, account, dialect)
            self._task_pool.read(connection, len(http.body), preview, respond)

    def _health(self, account: Account | None, connection: HttpConnection, http: HttpRequest) -> None:
        """Whether it can serve. A degraded scheduler can, and only asks to be avoided.

        One that has no pod, or can save nothing, cannot. It still takes resumes, which are owed an ending, and its
        hint tells a client so.
        """
        headers = self._region_header + b"X-Early-Heartbeats: 1\r\n" * asks_for_heartbeats(http)
        self._scheduler.probe_other_regions()
        if (has_pods := self._has_pods()) and self._records.takes_requests:
            headers += (hint := self.streams.health_headers) and hint + b"X-Envoy-Degraded: 1\r\n"
            connection.respond(200, b"", headers=headers, content_type=b"text/plain")
        else:
            error = replace(errors.UNRECORDED if has_pods else errors.NO_PODS, move_to=ANY_OTHER)
            connection.respond(error.status, error.body, headers=headers + error.headers)

    def _live(self, account: Account | None, connection: HttpConnection, http: HttpRequest) -> None:
        """Whether it is running, for whoever would restart it if it were not."""
        connection.respond(200, b"", content_type=b"text/plain")

    def _show_metrics(self, account: Account | None, connection: HttpConnection, http: HttpRequest) -> None:
        """Scrapes that have to queue share one rendering, so that a flood of them does not starve Prometheus."""

        def shown_as(name: str) -> str:
            return name if has_key or self._models.is_public(name) else pseudonym_of(name, secret)

        secret, offered = self._scheduler.config.secret, http.headers.get(b"authorization", b"")
        keys = self._operator, f"Bearer {key_for('dashboard', secret)}".encode()
        has_key, now_s = any(hmac.compare_digest(offered, key) for key in keys), time.monotonic()
        page, rendered_s = self._rendered_metrics.get(has_key, (b"", -inf))
        if not connection.quota.cpu.waiting or now_s - rendered_s > _REUSE_METRICS_S:
            page, _ = self._rendered_metrics[has_key] = self._metrics.render(shown_as), now_s
        connection.respond(200, page, content_type=CONTENT_TYPE_PLAIN_0_0_4.encode())

    def _show_usage(self, account: Account | None, connection: HttpConnection, http: HttpRequest) -> None:
        export = partial(
            usage_body, self._records.usage_table, read_query(http.query, account.name if account else None)
        )

        async def respond() -> None:
            connection.respond(200, await self._task_pool.in_turn(connection, export))

        self._task_pool.start(connection, connection.quota.lookups, 1, respond)


def _refuse_method(allowed: bytes, connection: HttpConnection, http: HttpRequest) -> None:
    error = ApiError(405, "wrong_method", f"This path takes {allowed.decode()}.")
    connection.respond(error.status, http.style.errors.body(error), headers=b"Allow: %b\r\n" % allowed)


async def _for_ever(job: Callable[[], Coroutine[None, None, None]]) -> None:
    """A bug in one round must not silently end keep-alives for good."""
    while True:
        try:
            await job()
        except Exception:
            log.exception("a background task of the API server failed, and is restarted")
            await asyncio.sleep(SWEEP_S)


async def _until(condition: Callable[[], bool], within_s: float) -> None:
    give_up_s = time.monotonic() + within_s
    while not condition() and time.monotonic() < give_up_s:
        await asyncio.sleep(0.02)


def _connection_limit() -> int:
    files = allow_many_files()
    return max(files - _SPARE_DESCRIPTORS, files // 2)


def _served_model(scheduler: "Scheduler", name: str) -> ServedModel | None:
    pool = scheduler.pools.get(name)
    return pool.cluster_state.models.named.get(name) if pool else None
