"""Clients that read every token as it comes and compare it with the reference, the slow and obvious way.

They stand where the HTTP server would, and so also hold a scheduler to the `StrictApiServer` protocol. A client
whose scheduler dies or freezes resumes at another, after the shipped client's wait. It is owed an ending by its
deadline if any scheduler is running. A scheduler's clock may drift, and its deadlines are counted on that clock.
"""

from collections import Counter
from dataclasses import dataclass, field
from random import Random
from typing import cast

import numpy as np

from lanternfall.client.endpoints import MIN_DEADLINE_S, ClientTimeouts, last_try_s, with_patience_s
from lanternfall.native.events import digest_of
from lanternfall.pod.agent import Pod
from lanternfall.protocol.interfaces import ANY_OTHER, ApiServerInterface
from lanternfall.protocol.node import ClusterConfig, Node, NodeIO
from lanternfall.protocol.placement import Placement
from lanternfall.protocol.reply import Ending, EngineFailure, Refusal
from lanternfall.protocol.request import Request, Resume
from lanternfall.protocol.residency import Residency, residency_of
from lanternfall.protocol.tokens import GOES_ON, TOKENS, PrefixHasher, Rows
from lanternfall.scheduler.scheduler import Scheduler
from lanternfall_lab.fuzz.borders import Binding, Borders
from lanternfall_lab.fuzz.hits import TrueHits
from lanternfall_lab.fuzz.traffic import GENEROUS_DEADLINE_S, Ask
from lanternfall_lab.sim.cluster import Build, VirtualCluster
from lanternfall_lab.sim.host import Host

_DIGEST_KEY = 0x0123456789ABCDEF  # These clients forge nothing, so it need not be secret.
_WATCH_S = 0.05
_TIMEOUTS = ClientTimeouts()
_JUST_FROZEN_S = 2.5
_RECOVERY_S = 25.0  # The longest that a scheduler waits for a lost attempt, and some more.
_ROUNDING_S = 1e-6


@dataclass(eq=False)
class StrictClient:
    id: str
    ask: Ask
    sent_s: float
    accepted: bool = False
    tokens: list[int] = field(default_factory=list)
    deliveries_s: list[float] = field(default_factory=list)
    placements: list[Placement] = field(default_factory=list)
    cached_tokens: int | None = None  # As its usage would give it. See `ResponseStream.place`.
    is_first_prefill: bool = True
    is_hit_planned: bool = False  # And not measured.
    outcome: str = ""  # An `Ending`'s or a `Refusal`'s value, `cancelled`, or `unheard`.
    ended_s: float = 0.0
    connection: "tuple[StrictApiServer, Request] | None" = None
    connected_s: float = 0.0
    move_to: str = ""  # The last hint of its connection. It follows that only once it has to move.
    residency: Residency | None = None
    none_inside_ran_s: float = float("-inf")  # When there was last no scheduler running that it may call.

    def may_call(self, api_server: "StrictApiServer") -> bool:
        """Any other would answer 421."""
        return not self.residency or self.residency.allows(api_server.host.me.region, is_caller=True)

    @property
    def deadline_s(self) -> float:
        return self.sent_s + self.ask.deadline_s


class StrictClients:
    def __init__(self, cluster: VirtualCluster, rng: Random) -> None:
        self.open: dict[StrictClient, None] = {}  # A set that keeps its order, so that runs repeat.
        self.breaches: list[str] = []  # Each starts with the name of the check that it failed.
        self.seen: Counter[str] = Counter()
        self.clock, self.true_hits = cluster.clock, TrueHits()
        self.calm_from_s = float("inf")  # No fault begins or ends after this.
        self.tpot_s = cluster.config.fleet.objectives.tpot_s  # The slowest that has been in force.
        self._rng, self._hasher = rng, PrefixHasher(cluster.config.secret)
        self._fleet = cluster.config.fleet
        self.borders = Borders(self._fleet, cluster.hosts, lambda: self.clock.now_s)
        self._api_servers: list[StrictApiServer] = []
        self._none_ran_s = float("-inf")  # When there was last no scheduler running anywhere.
        self._watch()

    def at_the_api_server_of(self, build: Build) -> Build:
        def build_with_api_server(io: NodeIO, config: ClusterConfig) -> Node:
            scheduler = cast(Scheduler, build(io, config))
            scheduler.api_server = api_server = StrictApiServer(self, cast(Host, io), scheduler)
            self._api_servers.append(api_server)
            return scheduler

        return build_with_api_server

    def watching_the_engine_of(self, build: Build) -> Build:
        def build_and_watch(io: NodeIO, config: ClusterConfig) -> Node:
            pod = cast(Pod, build(io, config))
            self.true_hits.watch(pod.hardware)
            return pod

        return build_and_watch

    def send(self, ask: Ask) -> StrictClient:
        self.seen["requests"] += 1
        client = StrictClient(f"request-{self.seen['requests']}", ask, self.clock.now_s)
        if ask.geos or ask.inference_geo:
            self.seen["bound requests"] += 1
            self.borders.by_request[client.id] = Binding(client.id, ask.geos, ask.inference_geo)
            client.residency = residency_of(self._fleet, ask.geos, ask.inference_geo)
        self.open[client] = None
        self.clock.call_at(client.deadline_s, self._on_deadline, client)
        if ask.cancels_after_s is not None:
            self.clock.call_at(client.sent_s + ask.cancels_after_s, self.finish, client, "cancelled")
        for after_s in ask.reconnects_after_s:
            self.clock.call_at(client.sent_s + after_s, self.reconnect, client)
        self._connect(client)
        return client

    def reconnect(self, client: StrictClient) -> None:
        if not client.outcome:
            self._hang_up(client)
            del client.tokens[max(len(client.tokens) - self._rng.choice((0, 0, 3, 30)), 0) :]
            self._connect(client)

    def finish(self, client: StrictClient, outcome: str) -> None:
        if not client.outcome:
            client.outcome, client.ended_s = outcome, self.clock.now_s
            self.seen[outcome] += 1
            if client.ask.inference_geo and outcome == client.ask.finish_reason:
                self.seen["served in a named geo"] += 1
            del self.open[client]
            self._hang_up(client)

    def breach(self, check: str, client: StrictClient, what: str) -> None:
        self.breaches.append(f"{check}: at {self.clock.now_s:.3f} s, {client.id} {what}")

    def is_hopeless(self, client: StrictClient, left_s: float) -> bool:
        """Whether it is new, and says that its reply needs over twice its time on the fastest kind of pod."""
        ask, fleet = client.ask, self._fleet
        kinds = {pool.profile for region in fleet.regions for pool in region.pool_named.values()}
        profiles = [(fleet.for_model(ask.model) if ask.model else fleet).profiles[kind] for kind in kinds]
        needed_s = len(ask.reply) * min(profile.step_s(1, len(ask.prompt)) for profile in profiles)
        return ask.ignore_eos and not client.accepted and needed_s > 2 * left_s

    def had_time(self, client: StrictClient) -> bool:
        """Whether it could have recovered from the last fault, and then had its whole reply at the TPOT SLO."""
        calm_s = client.deadline_s - max(self.calm_from_s, client.sent_s)
        needed_s = _RECOVERY_S + len(client.ask.reply) * self.tpot_s
        return client.ask.deadline_s >= GENEROUS_DEADLINE_S or calm_s > needed_s

    def _connect(self, client: StrictClient) -> None:
        """A new request may land on a frozen scheduler. A client that has had to move probes first."""
        is_new = self.clock.now_s == client.sent_s
        api_servers = [
            api_server
            for api_server in self._api_servers
            if client.may_call(api_server) and (api_server.answers or (is_new and api_server.has_just_frozen))
        ]
        if client.accepted:
            api_servers = [api_server for api_server in api_servers if api_server.has_pods] or api_servers
        elif client.ask.scheduler:
            api_servers = [each for each in api_servers if each.host.me.name == client.ask.scheduler]
        for region in (client.move_to, client.ask.region):
            api_servers = [each for each in api_servers if each.host.me.region == region] or api_servers
        client.move_to = ""
        if not api_servers or self.clock.now_s > last_try_s(
            client.deadline_s, client.ask.deadline_s, accepted=client.accepted
        ):
            return
        api_server, ask = self._rng.choice(api_servers), client.ask
        root = self._hasher.root("campaign", model_salt=ask.salt, residency=client.residency)
        prompt, resume = ask.prompt.tobytes(), None
        self.borders.callers.add((client.id, api_server.host.me.name))
        if client.accepted:
            self.seen["resumes"] += 1
            have, spent_s = np.array(client.tokens, np.uint32).tobytes(), self.clock.now_s - client.sent_s
            spent_s += ask.unread_s
            sent_back = have if len(client.tokens) % 2 else b""  # Not every client sends its text back.
            pod = client.placements[-1].decode_pod
            resume = Resume(
                len(client.tokens), digest_of(have, _DIGEST_KEY), _DIGEST_KEY, pod, spent_s, sent_back
            )
        request = Request(
            id=client.id,
            tenant=ask.tenant,
            tokens=prompt,
            root=root,
            hashes=self._hasher.chain(root, prompt),
            max_tokens=ask.max_tokens,
            arrived_s=api_server.host.now_s() - is_new * ask.unread_s,
            deadline_s=api_server.host.reading_at(client.deadline_s),
            ignore_eos=ask.ignore_eos,
            sim_output_tokens=ask.sim_output_tokens,
            flex=ask.flex,
            model=ask.model.name if ask.model else "",
            resume=resume,
            client=client,
            residency=client.residency,
        )
        client.connection, client.connected_s = (api_server, request), self.clock.now_s
        client.is_first_prefill = True
        if client.is_hit_planned and not client.tokens:  # See `ResponseStream.note_first_token`.
            client.cached_tokens = None
        api_server.host.run(api_server.submit, (request,))

    def _hang_up(self, client: StrictClient) -> None:
        if client.connection:
            (api_server, request), client.connection = client.connection, None
            api_server.host.run(api_server.cancel, (request,))

    def _on_deadline(self, client: StrictClient) -> None:
        if client.outcome:
            return
        none_ran_s = max(self._none_ran_s, client.none_inside_ran_s)
        could_move = client.ask.deadline_s >= MIN_DEADLINE_S and none_ran_s < self.clock.now_s - 2 * _WATCH_S
        if (client.accepted and could_move) or (client.connection and _could_end(*client.connection)):
            self.breach("lost", client, "has heard no ending by its deadline")
        self.finish(client, "unheard")

    def _watch(self) -> None:
        self.clock.call_at(self.clock.now_s + _WATCH_S, self._watch)
        self._api_servers = [api_server for api_server in self._api_servers if api_server.host.alive]
        for api_server in self._api_servers:
            if api_server.host.running:
                api_server.heard_s = self.clock.now_s
        if not any(api_server.answers for api_server in self._api_servers):
            self._none_ran_s = self.clock.now_s
        for client in self.open:
            if client.ask.geos and not any(
                each.answers and client.may_call(each) for each in self._api_servers
            ):
                client.none_inside_ran_s = self.clock.now_s
        for client in [client for client in self.open if self._must_move(client)]:
            self.reconnect(client)

    def _must_move(self, client: StrictClient) -> bool:
        if not client.connection:
            return True
        api_server, request = client.connection
        if api_server.host.running or not api_server.host.alive:
            return not api_server.host.alive
        if client.accepted:
            left_s = client.deadline_s - max(api_server.heard_s, client.connected_s)
            wait_s = with_patience_s(
                _TIMEOUTS.between_bytes_s(request.heartbeat_s), api_server.patience_s, left_s
            )
        else:
            wait_s = _TIMEOUTS.first_byte_s(0, client.deadline_s - client.connected_s)
        return self.clock.now_s - max(api_server.heard_s, client.connected_s) >= wait_s


class StrictApiServer(ApiServerInterface):
    """The connections to one incarnation of one scheduler."""

    def __init__(self, clients: StrictClients, host: Host, scheduler: Scheduler) -> None:
        self.host, self.heard_s = host, clients.clock.now_s
        self._clients, self._scheduler = clients, scheduler
        self._slots: dict[Request, int | None] = {}  # Every request that the scheduler holds.
        self._by_slot: dict[int, Request] = {}
        self.patience_s = 0.0

    def set_patience(self, patience_s: float) -> None:
        self.patience_s = patience_s

    @property
    def answers(self) -> bool:
        return self.host.running and bool(self._scheduler.members)

    @property
    def has_pods(self) -> bool:
        return self._scheduler.has_pods()

    @property
    def has_just_frozen(self) -> bool:
        """Whether it is so recent that a client with nothing open there could not know."""
        is_recent = self._clients.clock.now_s - self.heard_s < _JUST_FROZEN_S
        return self.host.alive and bool(self._scheduler.members) and is_recent

    def submit(self, request: Request) -> None:
        self._slots[request] = None
        self._scheduler.submit(request)

    def cancel(self, request: Request) -> None:
        if request in self._slots:
            self._forget(request)
        self._scheduler.cancel(request)

    def refused(self, request: Request, why: Refusal) -> None:
        if client := self._listener(request):
            self._note_deferral(request)
            if client.accepted:
                self._clients.breach("failed", client, "was refused after it had been accepted")
            self._clients.finish(client, why.value)
        else:
            self._forget(request)

    def accepted(self, request: Request, slot: int) -> None:
        assert slot not in self._by_slot and self._slots[request] is None, "a slot or a request was reused"
        self._slots[request], self._by_slot[slot] = slot, request
        if client := self._listener(request):
            self._note_deferral(request)
            client.accepted = True

    def placed(self, request: Request, placement: Placement, attempt_number: int | None = None) -> None:
        if client := self._listener(request):
            self._clients.seen["placed again" if client.placements else placement.transport] += 1
            client.placements.append(placement)
            client.is_first_prefill = not client.tokens and placement.cached_tokens < len(client.ask.prompt)
            if client.is_first_prefill:
                client.cached_tokens = placement.cached_tokens if placement.is_hit_known else None
                client.is_hit_planned = placement.is_hit_known

    def measured(self, request: Request, cached_tokens: int | None) -> None:
        if (client := self._listener(request)) and (client.is_first_prefill or client.cached_tokens is None):
            self._clients.seen["hits corrected"] += cached_tokens != client.cached_tokens
            client.cached_tokens, client.is_hit_planned = cached_tokens, False

    def hint(self, request: Request, move_to: str) -> None:
        if (client := self._listener(request)) and request.resume:
            client.move_to = move_to
        if client and client.residency and move_to != ANY_OTHER and not client.residency.allows(move_to):
            self._clients.breach("escaped", client, f"was told to move to {move_to}")

    def let_go(self, request: Request, why: str = "") -> None:
        if client := self._listener(request):
            client.connection = None  # The watch connects it again.
        self.cancel(request)

    def deliver(self, rows: Rows) -> None:
        for row in rows.tolist():
            slot, _, _, count, end = row[:TOKENS]
            if not (client := self._listener(self._by_slot[slot])):
                continue
            start, reply = len(client.tokens), client.ask.reply
            client.tokens += row[TOKENS : TOKENS + count]
            client.deliveries_s.append(self._clients.clock.now_s)
            is_whole = len(client.tokens) == len(reply)
            if client.tokens[start:] != reply[start : start + count] or is_whole != (end != GOES_ON):
                self._clients.breach(
                    "wrong", client, f"got tokens from {start} on that are not the reference's"
                )
                self._clients.finish(client, "wrong")

    def ended(self, request: Request, ending: Ending) -> None:
        if not (client := self._listener(request)):
            self._forget(request)
            return
        ask, breach = client.ask, self._clients.breach
        if ending is Ending.DEADLINE:
            if self._clients.had_time(client) or self.host.now_s() < request.give_up_s - _ROUNDING_S:
                breach("failed", client, f"ran out of time after {len(client.tokens)} tokens")
        elif (client.tokens, ending.value) != (ask.reply, ask.finish_reason):
            breach("wrong", client, f"ended with {ending.value} after {len(client.tokens)} tokens")
        elif client.cached_tokens not in (None, *(hits := self._clients.true_hits.by_request[client.id])):
            breach("untrue", client, f"was told that {client.cached_tokens} tokens were cached, not {hits}")
        self._clients.finish(client, ending.value)

    def failed(self, request: Request, failure: EngineFailure) -> None:
        """A campaign sends no request that no pod has memory for, so only a hopeless deadline may end so."""
        if client := self._listener(request):
            if failure.code != "deadline_too_short" or not self._clients.is_hopeless(
                client, request.allowed_s
            ):
                self._clients.breach("failed", client, f"got {failure.status} for `{failure.param}`")
            self._clients.finish(client, failure.code)
        else:
            self._forget(request)

    def _note_deferral(self, request: Request) -> None:
        if request.is_deferrable and not request.resume:
            is_over = self.host.now_s() - request.arrived_s > request.allowed_s / 2
            self._clients.seen["deferred to the end" if is_over else "deferred"] += 1

    def _listener(self, request: Request) -> StrictClient | None:
        """Nobody, if the client has left and the scheduler, being paused, has not yet been told."""
        assert request in self._slots, "the door heard of a request that had ended"
        client: StrictClient = request.client
        return client if client.connection == (self, request) else None

    def _forget(self, request: Request) -> None:
        if (slot := self._slots.pop(request)) is not None:
            del self._by_slot[slot]


def _could_end(api_server: StrictApiServer, request: Request) -> bool:
    """A request that comes with milliseconds left has a margin that one late timer uses up."""
    return api_server.host.running and request.deadline_s - request.give_up_s > api_server.host.turn_s
