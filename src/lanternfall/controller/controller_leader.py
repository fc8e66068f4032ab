"""One term of leadership: list, decide, write, and only then act.

Each listing starts the same round. What is rented comes from the listing, and what is on its way from the
intents in the store, so nothing is ordered twice and no rented pod is overlooked. Acts are taken only from
intents that the store has confirmed, and are repeated until a listing or a pod's report shows them done.
"""

import logging
from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from lanternfall.controller.observation import Telemetry
from lanternfall.controller.observation_inventory import Inventory
from lanternfall.controller.observation_survey import Observer
from lanternfall.controller.policy import Sizer
from lanternfall.controller.policy_state import KEPT_DECISIONS, STATE_KEY, Decision, Snapshot, State
from lanternfall.controller.reconciler import Reconciler
from lanternfall.controller.reconciler_provider import Provider
from lanternfall.protocol.control_messages_cloud import Listing
from lanternfall.protocol.control_messages_control import Drain
from lanternfall.protocol.node import Node

_log = logging.getLogger(__name__)

DRAIN_S = 45.0  # Most streams finish by themselves in this time, and the pod moves the rest.
_DRAIN_GRACE_S = 30.0  # After this much more a pod is ended anyway, and its streams fail over.


class Leader:
    def __init__(
        self,
        node: Node,
        telemetry: Telemetry,
        sizer: Sizer,
        provider: Provider,
        state: State,
        revision: int,
        held: Callable[[], bool],
        change_roles: bool,
    ) -> None:
        self.state = state  # As the store has it.
        self.fence = 0  # The highest term that the provider has seen.
        self.listing: Listing | None = None  # The latest, for operators.
        self._over = False
        self._io, self._fleet = node.io, node.config.fleet
        self._telemetry, self._sizer, self._provider = telemetry, sizer, provider
        self._revision, self._held, self._change_roles = revision, held, change_roles
        self._inventory = Inventory(self._telemetry)
        self._observer = Observer(self._fleet, self._telemetry, self._inventory, state.snapshot.regions)
        self._writing = False
        self._decided_s = self._io.now_s() - self._fleet.sizing.slot_s
        self._draining_since_s: dict[str, float] = {}
        self._doubts: list[str] = []

    @property
    def leading(self) -> bool:
        """Once false, for ever false: another may have led meanwhile."""
        self._over = self._over or not self._held()
        return not self._over

    def on_listing(self, listing: Listing) -> None:
        self.fence, self.listing = listing.term, listing
        self._over = self._over or listing.term > self.state.term
        if not self.leading or self._writing:
            return
        now_s = self._io.now_s()
        state = self.state
        if state.account != listing.account:  # As after a second `up`: an old store, but new pods.
            state = State(state.term, account=listing.account)
            self._observer = Observer(self._fleet, self._telemetry, self._inventory, {})
        self._observer.note_refusals(now_s, listing)
        intents, lost = self._inventory.update(now_s, listing, state.intents)
        state = replace(state, intents=intents)
        # A lost pod is replaced at once: a slot's wait would add to the time that the fleet runs short.
        due = lost or now_s - self._decided_s >= self._fleet.sizing.slot_s - 0.25
        if due and self._telemetry.ready:
            state = self._decide(now_s, listing, state)
        if state == self.state:
            self._act()
        else:
            self._write(state, listing)

    def _decide(self, now_s: float, listing: Listing, state: State) -> State:
        observation = self._observer.observation(
            now_s, min(now_s - self._decided_s, 2 * self._fleet.sizing.slot_s), listing
        )
        self._decided_s = now_s
        plan, memory = self._sizer.decide(observation, state.sizer_memory)
        # Even with the store wiped, no name that the provider lists is used again.
        taken = [name.rpartition("-")[2] for name in [*self._inventory.pods, *listing.endings]]
        serial = max([state.intents.next_serial, *(int(n) + 1 for n in taken if n.isdecimal())])
        steps = Reconciler(replace(state.intents, next_serial=serial), self._change_roles)
        for region in self._fleet.regions:
            wanted = self._observer.bound(region, plan.sizes[region.name])
            steps.resize(
                region, self._inventory.staying(region.name), wanted, observation.regions[region.name].traffic
            )

        decisions, doubts = state.snapshot.decisions, self._observer.doubts
        if steps.actions or doubts != self._doubts:
            decisions = (*decisions, Decision(state.slot, steps.actions, doubts))[-KEPT_DECISIONS:]
        if doubts and doubts != self._doubts:
            _log.warning("slot %d: using the last believable values for %s", state.slot, "; ".join(doubts))
        if steps.actions:
            _log.info("slot %d: %s", state.slot, "; ".join(steps.actions))
        self._doubts = doubts
        return replace(
            state,
            slot=state.slot + 1,
            intents=steps.intents,
            sizer_memory=memory,
            prices=plan.prices,
            snapshot=Snapshot(self._io.me.name, observation.regions, plan.gauges, decisions),
        )

    def _write(self, state: State, listing: Listing) -> None:
        def on_written(revision: int | None) -> None:
            self._writing = False
            if not revision:  # Deposed, or unsure of what the store holds. Either way, start again from it.
                self._over = True
                return
            self.state, self._revision = state, revision
            self._inventory.update(self._io.now_s(), listing, state.intents)
            self._act()

        self._writing = True
        self._io.store.swap(STATE_KEY, msgspec.json.encode(state), self._revision, on_written)

    def _act(self) -> None:
        if not self.leading:
            return
        term, intents, now_s = self.state.term, self.state.intents, self._io.now_s()
        for order in intents.launch:
            self._provider.launch(term, order)
        since_s = {name: self._draining_since_s.get(name, now_s) for name in [*intents.retire, *intents.turn]}
        self._draining_since_s = since_s
        for name, started_s in since_s.items():
            role = None if name in intents.retire else intents.turn[name]
            self._io.send(name, Drain(term, max(started_s + DRAIN_S - now_s, 0.0), role))
        for name, pod in self._inventory.pods.items():
            empty = pod.usage is not None and pod.usage.draining and pod.usage.jobs == 0
            overdue = now_s - since_s.get(name, now_s) > DRAIN_S + _DRAIN_GRACE_S
            if pod.phase == "leaving" and (empty or overdue or not pod.booted):
                self._provider.terminate(term, name)
