"""Probes of `/health` in virtual time, for `failover.Search` to run on as it does on sockets."""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import cast

from lanternfall.client.endpoints import (
    ANY_OTHER,
    PROBE_TIMEOUT_S,
    ClientTimeouts,
    Endpoint,
    Endpoints,
    Hint,
    Search,
)
from lanternfall.scheduler.scheduler import Scheduler
from lanternfall_lab.native.clock import Clock
from lanternfall_lab.sim.api_server import VirtualApiServer


@dataclass(slots=True, eq=False)
class VirtualProbe:
    answered: bool | None = None
    waiters: list[Callable[[], None]] = field(default_factory=list)

    def done(self) -> bool:
        return self.answered is not None

    def result(self) -> bool:
        return bool(self.answered)


class HealthProber:
    """The schedulers as the clients of one region know them. An endpoint's URL is its scheduler's name."""

    def __init__(
        self,
        endpoints: Endpoints,
        timeouts: ClientTimeouts,
        clock: Clock,
        api_servers: dict[str, VirtualApiServer],
        rtt_s: Callable[[str], float],
    ) -> None:
        """`rtt_s` gives the clients' round trip to a region."""
        self.endpoints = endpoints
        self._timeouts, self._clock, self._api_servers, self._rtt_s = timeouts, clock, api_servers, rtt_s
        self._probes: dict[Endpoint, VirtualProbe] = {}

    def probe_the_ejected(self) -> None:
        for endpoint in self.endpoints.due_for_probe(self._clock.now_s):
            self._probe(endpoint)

    def search(
        self,
        deadline_s: float,
        then: Callable[[Endpoint | None], None],
        hint: Hint | None = None,
        *,
        spreads: bool = False,
    ) -> None:
        """Calls `then` once, perhaps before this returns."""
        search = Search(self.endpoints, self._timeouts, self._probe, deadline_s, hint, spreads=spreads)
        awaited: set[VirtualProbe] = set()
        is_over = False

        def advance() -> None:
            nonlocal is_over
            if is_over:
                return
            if (wait_s := search.advance(self._clock.now_s)) is None:
                is_over = True
                then(search.found)
                return
            self._clock.call_at(self._clock.now_s + wait_s + 1e-6, advance)
            for probe in [probe for probe in search.pending if probe not in awaited]:
                awaited.add(probe)
                probe.waiters.append(advance)

        advance()

    def _probe(self, endpoint: Endpoint) -> VirtualProbe:
        if endpoint in self._probes:
            return self._probes[endpoint]
        clock, one_way_s = self._clock, self._rtt_s(endpoint.region) / 2
        probe = self._probes[endpoint] = VirtualProbe()

        def arrive() -> None:
            api_server = self._api_servers[endpoint.url]
            if api_server.is_listening:
                api_server.host.run(answer, (api_server,))
            else:
                clock.call_at(clock.now_s + one_way_s, settle, False)

        def answer(api_server: VirtualApiServer) -> None:
            can_serve = cast(Scheduler, api_server.host.node).has_pods()
            hint = ANY_OTHER if api_server.is_degraded or not can_serve else None
            clock.call_at(clock.now_s + one_way_s, settle, True, hint, can_serve)

        def settle(answered: bool, hint: str | None = None, can_serve: bool = True) -> None:
            if not probe.done():
                del self._probes[endpoint]
                probe.answered = endpoint.note_probe(
                    clock.now_s, answered=answered, hint=hint, can_serve=can_serve
                )
                for waiter in probe.waiters:
                    waiter()

        clock.call_at(clock.now_s + one_way_s, arrive)
        clock.call_at(clock.now_s + PROBE_TIMEOUT_S, settle, False)
        return probe
