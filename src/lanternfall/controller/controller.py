"""A controller replica. All of them listen; the one that holds the lease sizes the fleet.

Three fences stop a deposed leader, none of which trusts it to notice. Its writes fail, because a new leader's
first act is to rewrite the state with a higher term. The provider ignores its orders, because the new leader
decides nothing before it has a listing for its own term. And pods ignore its drains once they have heard the
new term; one that slips through earlier was written as an intent, which the new leader would have carried out
anyway.
"""

import logging
from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from lanternfall.controller.controller_leader import Leader
from lanternfall.controller.observation import Telemetry
from lanternfall.controller.policy import Sizer
from lanternfall.controller.policy_state import LEASE_KEY, STATE_KEY, Snapshot, State
from lanternfall.controller.reconciler_provider import EmulatedProvider, Provider
from lanternfall.protocol.control_messages_cloud import Listing
from lanternfall.protocol.control_messages_control import Demand, Usage
from lanternfall.protocol.node import POD_ROLES, ClusterConfig, Node, NodeIO, StoreEntry
from lanternfall.protocol.node_lease import Lease

_log = logging.getLogger(__name__)

LEASE_S = 6.0
_TICK_S = 1.0
_TICKS_PER_PRICES = 3


class Controller(Node):
    def __init__(
        self,
        io: NodeIO,
        config: ClusterConfig,
        sizer: Sizer,
        provider: Callable[[Node], Provider] = EmulatedProvider,
        change_roles: bool = True,
    ) -> None:
        """Without `change_roles`, each region keeps the fleet file's ratio of prefill to decode pods.

        Real engines always keep it, since a prefill pod is of no use unless its engine can hand KV cache on.
        So do servers, since schedulers part those between the two jobs by the second.
        """
        super().__init__(io, config)
        is_racks = config.fleet.default_profile.engine == "rack" and not config.fleet.has_real_engines
        change_roles = change_roles and is_racks
        self.handlers = {Usage: self._on_usage, Demand: self._on_demand}
        self._telemetry = Telemetry(config.fleet)
        self._sizer, self._provider, self._change_roles = sizer, provider(self), change_roles
        self._lease = Lease(io, LEASE_KEY, LEASE_S)
        self._leader: Leader | None = None
        self._taking_over = False
        self._ticks = 0

    def start(self) -> None:
        self._lease.start()
        self.every(_TICK_S, self._tick)

    def snapshot(self) -> Snapshot | None:
        """None unless this replica leads. The store has the same, in the `State` under `STATE_KEY`."""
        return self._leader.state.snapshot if self._leader and self._leader.leading else None

    def listing(self) -> Listing | None:
        """The provider's latest, while this replica leads."""
        return self._leader.listing if self._leader and self._leader.leading else None

    def _on_usage(self, sender: str, usage: Usage) -> None:
        if member := self.members.get(sender):
            self._telemetry.on_usage(self.io.now_s(), member, usage)

    def _on_demand(self, sender: str, demand: Demand) -> None:
        if member := self.members.get(sender):
            self._telemetry.on_demand(self.io.now_s(), member, demand)

    def _tick(self) -> None:
        self._telemetry.tick(self.io.now_s())
        self._ticks += 1
        if self._leader and self._leader.leading:
            state = self._leader.state
            self._provider.ask_listing(state.term, self._leader.on_listing)
            if self._ticks % _TICKS_PER_PRICES == 0:
                self._publish(state, ("scheduler",))
        elif self._lease.held and not self._taking_over:
            self._taking_over = True
            self.io.store.read(STATE_KEY, self._take_over)

    def _take_over(self, entry: StoreEntry | None) -> None:
        if entry is None or not self._lease.held:
            self._taking_over = False
            return
        state = _decode(entry)
        # The provider's term outlives even a store that has lost everything.
        fence = self._leader.fence if self._leader else 0
        state = replace(state, term=max(state.term, fence) + 1)
        lease_term = self._lease.term

        def held() -> bool:
            return self._lease.held and self._lease.term == lease_term

        def on_written(revision: int | None) -> None:
            self._taking_over = False
            if revision and held():
                _log.info("leading, in term %d", state.term)
                parts = self._telemetry, self._sizer, self._provider
                self._leader = Leader(self, *parts, state, revision, held, self._change_roles)
                self._publish(state, ("scheduler", *POD_ROLES))

        self.io.store.swap(STATE_KEY, msgspec.json.encode(state), entry.revision, on_written)

    def _publish(self, state: State, roles: tuple[str, ...]) -> None:
        names = [member.name for member in self.members.values() if member.role in roles]
        self.io.broadcast(names, replace(state.prices, term=state.term))


def _decode(entry: StoreEntry) -> State:
    if not entry.revision:
        return State()
    try:
        return msgspec.json.decode(entry.value, type=State)
    except msgspec.DecodeError as error:
        _log.warning(
            "starting afresh from the provider's listing: the stored state is unreadable (%s)", error
        )
        return State()
