"""The simulator's clients.

They wait, eject, probe and take turns by the shipped client's own rules, from `lanternfall.client`. Those of one
region share what they learn, as the requests of one process do. Clients reach schedulers over the internet, so a
partition of our own links does not cut them off. Connections cost no round trips to set up.
"""

from bisect import bisect
from collections.abc import Callable, Iterator
from functools import lru_cache, partial
from random import Random
from typing import cast

from lanternfall.client.endpoints import (
    ANY_OTHER,
    MAX_REDIRECTS,
    ClientTimeouts,
    Endpoint,
    Endpoints,
    Hint,
    is_worth_moving,
    with_patience_s,
)
from lanternfall.client.turns import turn_wait_s
from lanternfall.config.cost_model import Profile
from lanternfall.native.events import digest_of
from lanternfall.protocol.interfaces import SchedulerInterface
from lanternfall.protocol.node import ClusterConfig, Node, NodeIO
from lanternfall.protocol.reply import Refusal
from lanternfall.protocol.request import FAST_HEARTBEAT_S, FAST_QUIET_S, QUIET_S, Request, Resume
from lanternfall.protocol.tokens import PrefixHasher
from lanternfall_lab.limits import ttft_limit_s
from lanternfall_lab.options import CACHE_DOMAIN
from lanternfall_lab.schedulers import REACH_S, tiers_from
from lanternfall_lab.score import ScoreCounters, add_counts
from lanternfall_lab.sim.api_server import VirtualApiServer, VirtualClient
from lanternfall_lab.sim.cluster import Build, VirtualCluster
from lanternfall_lab.sim.host import Host
from lanternfall_lab.sim.prober import HealthProber
from lanternfall_lab.sim.stream_table import NO_STREAM, StreamProgress, StreamTable
from lanternfall_lab.warm_turns import TurnLogger, prefixes_of
from lanternfall_lab.workloads.compose import CONTEXTS_KEPT, STAND_IN, Call, Composer, Recipe
from lanternfall_lab.workloads.scenario import Scenario, Shard, Text

_DIGEST_KEY = 0x0123456789ABCDEF  # These clients forge nothing, so it need not be secret.
_WATCH_S = 0.025
_RETRY_S = 0.1
_SECONDS_BETWEEN_SWEEPS = 10  # For missed deadlines. A late ending is lost too, so these can be rare.


class VirtualClients:
    def __init__(
        self, cluster: VirtualCluster, scenario: Scenario, counters: ScoreCounters, rng: Random
    ) -> None:
        self.counters, self.clock = counters, cluster.clock
        self.open = 0  # Requests sent and not yet judged.
        self.sent_all = False
        # For a scenario that follows single requests.
        self.on_judged: Callable[[VirtualClient], None] | None = None
        self._fleet, self._rng = cluster.config.fleet, rng
        self._composer = Composer(STAND_IN, self._fleet, exact=scenario.exact)
        self._calls: Iterator[Call] = filter(None, self._composer.calls(scenario.arrivals(Shard())))
        self._hasher = PrefixHasher(cluster.config.secret)
        self._roots = {
            name: self._hasher.root(CACHE_DOMAIN, model_salt=model.salt)
            for name, model in self._fleet.model_named.items()
        }
        self._opening_hashes = lru_cache(CONTEXTS_KEPT)(self._hash_opening)
        self.timeouts = ClientTimeouts()  # It may be replaced before the run starts.
        self._api_servers: list[VirtualApiServer] = []
        self._api_server_of: dict[str, VirtualApiServer] = {}  # Each scheduler's latest.
        self._probers: dict[str, HealthProber] = {}  # By the clients' region.
        self._none_ran_s: list[float] = []  # The moments at which no scheduler was running anywhere.
        self._ended: list[VirtualClient] = []
        self._streams = StreamTable(counters.gap_ms)
        self._turns = TurnLogger(counters.turn_log, counters.measure_from_s)
        self._sent = 0
        self._start_s = 0.0

    def at_the_api_server_of(self, build: Build) -> Build:
        def build_with_api_server(io: NodeIO, config: ClusterConfig) -> Node:
            scheduler = build(io, config)
            host, scheduler_interface = cast(Host, io), cast(SchedulerInterface, scheduler)
            self._api_servers.append(
                VirtualApiServer(
                    host,
                    scheduler_interface,
                    self.clock,
                    self._streams,
                    self.counters,
                    self._on_end,
                    self._on_hint,
                    self._leave,
                )
            )
            self._api_server_of[host.me.name] = scheduler.api_server = self._api_servers[-1]  # type: ignore[attr-defined]
            return scheduler

        return build_with_api_server

    def start(self) -> None:
        self._start_s = self.clock.now_s
        for home in self._fleet.region_named:
            known = [
                Endpoint(name, api_server.host.me.region) for name, api_server in self._api_server_of.items()
            ]
            endpoints, rtt_s = (
                Endpoints(tiers_from(home, known, self._fleet), self._rng),
                partial(self._fleet.rtt_s, home),
            )
            self._probers[home] = HealthProber(
                endpoints, self.timeouts, self.clock, self._api_server_of, rtt_s
            )
        self._watch()
        self._await_next()

    def settle(self) -> None:
        """Call each second. Checks the tokens that have come, and judges the requests that are over."""
        for api_server in self._api_servers if round(self.clock.now_s) % _SECONDS_BETWEEN_SWEEPS == 0 else ():
            # The watch has the others.
            now_s = api_server.host.now_s() if api_server.host.running else float("-inf")
            self._ended += [
                api_server.abandon(r) for r in [r for r in api_server.requests if r.deadline_s < now_s]
            ]
        self._streams.check()
        for client in self._ended:
            self._catch_up(client)
            call, seen = client.call, client.progress
            if moments := bisect(self._none_ran_s, client.deadline_s):
                client.no_scheduler_ran = self._none_ran_s[moments - 1] > client.deadline_s - REACH_S
            ttft_s = seen.first_s - client.sent_s if seen.tokens else None
            self.counters.count(
                client.verdict(),
                call.arrival.at_s,
                call.arrival.region,
                call.prompt_tokens,
                ttft_s,
                call.arrival.flex,
            )
            self.counters.count_turn(client.verdict(), call.arrival)
            self.counters.count_sender(
                client.verdict(), call.arrival, self._model_of(call), call.prompt_tokens
            )
            good_after_s = seen.last_s - client.sent_s if client.verdict() == "good" else None
            self._turns.note(
                self._profile_of(call),
                client.prefixes,
                call.prompt_tokens,
                call.arrival.at_s,
                ttft_s,
                good_after_s,
            )
            if call.arrival.watched:
                self.counters.count_watched(client.verdict(), seen.longest_gap_s)
            if client.was_resumed:
                self.counters.count_moved(client.verdict(), seen.longest_gap_s)
            if self.on_judged:
                self.on_judged(client)
        self.open -= len(self._ended)
        self._ended.clear()
        add_counts(self.counters.verdicts, [("wrong", self._streams.strays)])
        self._streams.strays = 0

    def _catch_up(self, client: VirtualClient) -> None:
        if client.stream != NO_STREAM:
            self._streams.close(client.stream, client.progress)
            client.stream = NO_STREAM

    def _await_next(self) -> None:
        if call := next(self._calls, None):
            self.clock.call_at(self._start_s + call.arrival.at_s, self._send, call)
        else:
            self.sent_all = True

    def _send(self, call: Call) -> None:
        pieces = self._composer.pieces(call)
        tokens, thread, now_s = b"".join(pieces), call.arrival.thread, self.clock.now_s
        root = self._roots[self._model_of(call)]
        known = (thread and thread.hashes) or self._opening_hashes(root, call.arrival.context)
        hashes = self._hasher.extend(root, known, tokens)
        if thread:
            thread.hashes = hashes
        call.history.clear()  # These are views, which would keep a whole batch's replies in memory.
        call.reply = call.reply.copy()
        due_s = now_s + ttft_limit_s(self._profile_of(call), call.prompt_tokens)
        self._sent += 1
        self.open += 1
        recipe = Recipe(self._composer, call)
        client = VirtualClient(f"sim-{self._sent}", call, recipe, hashes, now_s, due_s, StreamProgress(due_s))
        client.prefixes = prefixes_of(pieces, self._model_of(call))
        if endpoint := self._probers[call.arrival.region].endpoints.choose():
            self._connect(client, endpoint, tokens)
        else:
            self._search(client)
        self._await_next()

    def _model_of(self, call: Call) -> str:
        return call.arrival.model or self._fleet.default_model.name

    def _profile_of(self, call: Call) -> Profile:
        return self._fleet.model_named[self._model_of(call)].profile

    def _hash_opening(self, root: bytes, context: Text) -> bytes:
        return self._hasher.chain(root, self._composer.opening(context))

    @property
    def _can_move(self) -> bool:
        return self.timeouts.follows_hints and len(self._api_server_of) > 1

    def _on_end(self, client: VirtualClient) -> None:
        if client.move_to and self._can_move and not client.accepted and client.redirects < MAX_REDIRECTS:
            self.clock.call_at(client.ended_s, self._redirect, client)
        elif client.ending is Refusal.NO_PODS and client.unavailable + 1 < len(self._api_server_of):
            self.clock.call_at(client.ended_s, self._ask_another, client)
        else:
            self._ended.append(client)

    def _ask_another(self, client: VirtualClient) -> None:
        """A `503` stands only once as many schedulers have given it as there are."""
        assert client.endpoint
        client.unavailable += 1
        client.endpoint.eject(self.clock.now_s)

        def on_found(endpoint: Endpoint | None) -> None:
            if endpoint and self.clock.now_s < client.last_try_s:
                client.ending = None
                self._connect(client, endpoint)
            else:
                self._ended.append(client)

        self._probers[client.call.arrival.region].search(client.last_try_s, on_found)

    def _redirect(self, client: VirtualClient) -> None:
        """If no scheduler suits the hint, the same one is asked again, and told that the client will stay."""
        assert client.endpoint
        hint = Hint(client.move_to, client.endpoint, self.clock.now_s, is_refusal=True)
        client.move_to, client.redirects = "", client.redirects + 1

        def on_found(endpoint: Endpoint | None) -> None:
            if self.clock.now_s >= client.last_try_s:
                self._ended.append(client)
            else:
                client.ending = None
                self._connect(client, endpoint or hint.giver)

        self._probers[client.call.arrival.region].search(client.last_try_s, on_found, hint)

    def _on_hint(self, api_server: VirtualApiServer, request: Request, move_to: str) -> None:
        client: VirtualClient = request.client
        is_free = self._can_move and request in api_server.requests and not client.move_to
        if not (is_free and client.endpoint and is_worth_moving(client.deadline_s - self.clock.now_s)):
            return
        endpoints = self._probers[client.call.arrival.region].endpoints
        if move_to == ANY_OTHER and not endpoints.is_worth_leaving(client.endpoint):
            return
        client.move_to, hint = move_to, Hint(move_to, client.endpoint, self.clock.now_s)

        def on_found(endpoint: Endpoint | None) -> None:
            client.move_to = ""
            if endpoint and request in api_server.requests:
                hint.note_followed(self.clock.now_s)
                self._leave(api_server.abandon(request), endpoint)

        self._probers[client.call.arrival.region].search(client.last_try_s, on_found, hint)

    def _search(self, client: VirtualClient) -> None:
        until_s = client.last_try_s

        def on_found(endpoint: Endpoint | None) -> None:
            if self.clock.now_s >= until_s:
                self._ended.append(client)
            elif endpoint:
                self._connect_in_turn(client, endpoint)
            else:
                self.clock.call_at(min(self.clock.now_s + _RETRY_S, until_s), self._search, client)

        self._probers[client.call.arrival.region].search(until_s, on_found, spreads=client.accepted)

    def _connect_in_turn(self, client: VirtualClient, endpoint: Endpoint) -> None:
        """As in the live load generator, a resume whose turn has not come in time is sent without one."""
        if not client.accepted:
            self._connect(client, endpoint)
            return
        clock, queued_s, is_waiting = self.clock, self.clock.now_s, True

        def go_on() -> None:
            nonlocal is_waiting
            if not is_waiting:
                return
            is_waiting, has_failed = False, endpoint.failed_s > queued_s
            if has_failed or not turn.is_given:
                endpoint.turns.leave(turn, clock.now_s)
            else:
                client.turn = turn
            if has_failed:
                self._search(client)
            else:
                self._connect(client, endpoint)

        turn = endpoint.turns.ask(client.deadline_s, queued_s, lambda: clock.call_at(clock.now_s, go_on))
        if not turn.is_given:
            clock.call_at(queued_s + turn_wait_s(client.deadline_s - queued_s), go_on)

    def _connect(self, client: VirtualClient, endpoint: Endpoint, tokens: bytes = b"") -> None:
        home, api_server, now_s = (
            client.call.arrival.region,
            self._api_server_of[endpoint.url],
            self.clock.now_s,
        )
        if not api_server.is_listening:
            endpoint.eject(now_s)
            client.end_turn(self.clock)
            self.clock.call_at(now_s + self._fleet.rtt_s(home, endpoint.region) + 0.001, self._search, client)
            return
        client.endpoint, client.asked_s = endpoint, now_s
        client.backoff_s = self._probers[home].endpoints.backoff_s(now_s)
        there = api_server.host.me.region
        client.delay_s = self._fleet.delay_s(there, home)
        request = self._request(client, tokens or bytes(client.recipe), api_server.host.skew_s)
        api_server.requests[request] = None
        if there == home:
            api_server.host.run(api_server.submit, (request,))
        else:
            at_s = self.clock.now_s + self._fleet.delay_s(home, there)
            self.clock.call_at(at_s, api_server.host.run, api_server.submit, (request,))

    def _request(self, client: VirtualClient, tokens: bytes, skew_s: float) -> Request:
        arrived_s = self.clock.now_s
        call, arrival, have = client.call, client.call.arrival, client.progress.tokens
        resume = None
        if client.accepted:
            delivered = call.reply[:have].tobytes()
            digest, spent_s = digest_of(delivered, _DIGEST_KEY), arrived_s - client.sent_s
            resume = Resume(have, digest, _DIGEST_KEY, client.decode_pod, spent_s, delivered)
        return Request(
            id=client.id,
            tenant=arrival.tenant,
            tokens=tokens,
            root=self._roots[self._model_of(call)],
            hashes=client.hashes,
            max_tokens=call.max_tokens,
            arrived_s=arrived_s + skew_s,
            deadline_s=client.deadline_s - client.delay_s + skew_s,
            sim_output_tokens=len(call.reply),
            flex=arrival.flex,
            model=self._model_of(call),
            resume=resume,
            client=client,
            follows_hints=self._can_move and not client.redirects,
        )

    def _watch(self) -> None:
        """Clients leave schedulers that have died or fallen silent."""
        now_s = self.clock.now_s
        self.clock.call_at(now_s + _WATCH_S, self._watch)
        stopped = [api_server for api_server in self._api_servers if not api_server.host.running]
        for api_server in self._api_servers:
            if api_server.host.running:
                api_server.heard_s = now_s
        if not any(
            api_server.host.running and api_server.host.node.members for api_server in self._api_servers
        ):
            self._none_ran_s.append(now_s)
        if stopped:
            self._streams.check()
            self._api_servers = [api_server for api_server in self._api_servers if api_server.host.alive]
        for api_server in stopped:
            for request in list(api_server.requests):
                if not api_server.host.alive:
                    self._leave(api_server.abandon(request))
                elif self._leaves_s(api_server, request) <= now_s:
                    client = api_server.abandon(request)
                    assert client.endpoint
                    self._probers[client.call.arrival.region].endpoints.note_timeout(client.endpoint, now_s)
                    self._leave(client)
        for prober in self._probers.values():
            prober.probe_the_ejected()

    def _leaves_s(self, api_server: VirtualApiServer, request: Request) -> float:
        """When the client of a frozen scheduler will have waited long enough since it last heard anything."""
        client: VirtualClient = request.client
        if client.stream == NO_STREAM:
            quiet_s, written_s = QUIET_S, client.asked_s - client.delay_s
            left_s = client.deadline_s - client.asked_s
            wait_s = self.timeouts.first_byte_s(client.timeouts, left_s, client.backoff_s)
        else:
            quiet_s = FAST_QUIET_S if request.heartbeat_s == FAST_HEARTBEAT_S else QUIET_S
            written_s = max(self._streams.last_delivery_s(client.stream) - client.delay_s, client.asked_s)
            left_s = client.deadline_s - api_server.heard_s
            patience_s = self.timeouts.patience_s(client.asked_patience_s, client.backoff_s)
            wait_s = with_patience_s(self.timeouts.between_bytes_s(request.heartbeat_s), patience_s, left_s)
        keep_alives = max(api_server.heard_s - written_s, 0.0) // quiet_s
        return min(written_s + keep_alives * quiet_s + client.delay_s + wait_s, client.deadline_s)

    def _leave(self, client: VirtualClient, hinted: Endpoint | None = None) -> None:
        self.counters.resumes += client.accepted
        client.was_resumed |= client.accepted
        client.timeouts += client.stream == NO_STREAM
        self._catch_up(client)
        if client.endpoint and not hinted:
            client.endpoint.eject(self.clock.now_s)
        if client.progress.wrong:
            self._ended.append(client)
        elif hinted:
            self._connect_in_turn(client, hinted)
        else:
            self._search(client)
