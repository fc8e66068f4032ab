"""The controller's replicas, and the control loop that their leader runs.

Renting a pod twice wastes money, and ending the wrong one interrupts streams. So only the holder of a lease acts,
it stores each intent before acting on it, and every order carries its term, which fences out a deposed leader.
"""

import logging
import math
from collections import defaultdict
from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from lanternfall.config.fleet import Fleet
from lanternfall.controller.dealer import Dealer
from lanternfall.controller.inventory import Inventory, Rented
from lanternfall.controller.needs import Cover
from lanternfall.controller.observation import Observer, stopping_in
from lanternfall.controller.policy import (
    KEPT_DECISIONS,
    LEASE_KEY,
    STATE_KEY,
    Decision,
    Intents,
    Sizer,
    Snapshot,
    State,
)
from lanternfall.controller.provider import EmulatedProvider, Provider, owned_pods
from lanternfall.controller.provision import History, Provisioner
from lanternfall.controller.reconciler import Reconciler
from lanternfall.controller.sharing import Weights
from lanternfall.controller.telemetry import Silence, Telemetry
from lanternfall.protocol.lease import Lease
from lanternfall.protocol.needs import Need, chooses_models, least_blocks, may_run
from lanternfall.protocol.node import ClusterConfig, Member, Node, NodeIO, StoreEntry
from lanternfall.protocol.sizing import (
    Demand,
    Drain,
    DrainPods,
    FlexLoad,
    LaunchOrder,
    Listing,
    ListingPage,
    Roster,
)

_log = logging.getLogger(__name__)

DRAIN_S = 45.0  # Most streams finish by themselves in this time, and the pod migrates the rest.
_DRAIN_GRACE_S = 30.0  # After this much more, a pod that seems to have gone is ended.
_LONGEST_DRAIN_S = 3600.0  # Streams that could not move have this long to finish. No pod is rented for ever.
# Losing this share of the fleet brings a decision forward. Smaller losses wait for the slot.
_URGENT_LOSS = 0.004
_DEALS_PER_SLOT = 5
_KEPT_ACTIONS = 60  # Of one decision, so that the stored state does not grow with the fleet.


class Leader:
    """One term of leadership: list, decide, write, and only then act.

    Each listing starts the same round. What is rented comes from the listing, and what is on its way from the
    intents in the store, so nothing is ordered twice and no rented pod is overlooked. The leader acts only on
    intents that the store has confirmed, and repeats each action until a listing or a pod's report shows it done.
    """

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
        self.listed_s: float | None = None  # When a listing was last dealt with.
        self._over = False
        self._node = node
        self._io = node.io
        self._telemetry, self._sizer, self._provider = telemetry, sizer, provider
        self._revision, self._held, self._change_roles = revision, held, change_roles
        self._inventory = Inventory(self._fleet, self._telemetry)
        self._observer = Observer(self._fleet, self._telemetry, self._inventory, state.snapshot.regions)
        self._writing = False
        self._decided_s = self._io.now_s() - self._fleet.sizing.slot_s
        self._draining_since_s: dict[str, float] = {}
        self._doubts: list[str] = []
        self._lost_pods = 0  # Since the last decision.
        self._stopping: set[LaunchOrder] = set()
        self._dealt_s = -math.inf
        self._may_deal = False  # Until the sizer has shown that it leaves models to the dealer.
        self._may_rent = False  # Likewise, that pods may be rented beyond its plan.
        self._history = History(self._io.now_s)

    @property
    def _fleet(self) -> Fleet:
        return self._node.config.fleet

    @property
    def leading(self) -> bool:
        """Once false it stays false, since another replica may have led meanwhile."""
        self._over = self._over or not self._held()
        return not self._over

    def give_way_to(self, term: int) -> None:
        self._over = self._over or term > self.state.term

    def silence_of(self, name: str) -> Silence | None:
        pod = self._inventory.pods.get(name)
        return pod.silence if pod else Silence.MAY_SERVE

    def unheard(self) -> dict[str, tuple[str, ...]]:
        """What to ask each region's schedulers about. Pods with none of their own report to all."""
        by_region = {region: self._inventory.unheard(region) for region in self._fleet.region_named}
        others = [
            name for each in self._fleet.regions if not each.schedulers for name in by_region[each.name]
        ]
        return {region: (*names, *others) for region, names in by_region.items()}

    def changing_in(self) -> tuple[str, ...]:
        """The regions in which a model can be given a pod.

        Each is named before any change begins, since its only pod may be gone before the next `Prices` go out.
        """
        regions = {name for name, pods in self._inventory.by_region.items() if pods}
        for source in self._observer.sources(self.listing) if self.listing else ():
            if source.in_stock and (self._may_rent or source.region.pods):
                regions.add(source.region.name)
        return tuple(sorted(regions))

    def on_listing(self, listing: Listing) -> None:
        if owned := owned_pods(self._fleet, self._node.members):
            listing = replace(listing, instances=[*listing.instances, *owned])
        self.fence, self.listing = listing.term, listing
        self.give_way_to(listing.term)
        if not self.leading or self._writing:
            return
        now_s = self._io.now_s()
        state = self.state
        if state.account != listing.account:  # As after a second `up`: an old store, but new pods.
            state = State(state.term, account=listing.account)
            self._observer = Observer(self._fleet, self._telemetry, self._inventory, {})
        self._observer.note_refusals(now_s, listing)
        intents, lost_pods = self._inventory.update(now_s, listing, self._allowed(state.intents))
        state = replace(state, intents=intents)
        self._lost_pods += lost_pods + len(self._stopping.difference(listing.stopping))  # Those leave room.
        self._stopping = set(listing.stopping)
        slot_s = self._fleet.sizing.slot_s
        is_urgent = self._lost_pods > _URGENT_LOSS * len(self._inventory.pods)
        if self._telemetry.ready and (is_urgent or now_s - self._decided_s >= slot_s - 0.25):
            state = self._decide(now_s, listing, state)
        # The inventory does not show new intents until they are stored, so a deal waits for the next listing.
        is_deal_due = now_s - self._dealt_s >= slot_s / _DEALS_PER_SLOT - 0.25 and state.intents == intents
        if self._telemetry.ready and self._may_deal and is_deal_due:
            state = self._deal(now_s, listing, state)
        if state == self.state:
            self._act()
        else:
            self._write(state, listing)
        self.listed_s = now_s

    def _allowed(self, intents: Intents) -> Intents:
        """Intents outlive the settings that they were made under, and may be another release's.

        A pod that is draining for a model that it may no longer have goes to the first that it may.
        """
        fleet, change = self._fleet, {}
        is_open = self._telemetry.running_requests(self._io.now_s()) if intents.change else {}
        for name, to in intents.change.items():
            region = next((each.name for each in fleet.regions if each.is_rented_name(name)), "")
            choices = [
                *[to] * (to in fleet.model_named or bool(is_open[to] and fleet.spec_of(to))),
                *fleet.model_named,
            ]
            change[name] = next((each for each in choices if may_run(fleet, each, region)), choices[0])
        launch = tuple([each for each in intents.launch if may_run(fleet, each.model, each.region)])
        return replace(intents, launch=launch, change=change)

    def _decide(self, now_s: float, listing: Listing, state: State) -> State:
        fleet = self._fleet
        elapsed_s = min(now_s - self._decided_s, 2 * fleet.sizing.slot_s)
        observation = self._observer.observation(now_s, elapsed_s, listing, fleet.model_named)
        self._decided_s = now_s
        self._lost_pods = 0
        dealer = self._dealer(now_s)
        cover = self._cover(now_s, listing, dealer)
        observation = replace(
            observation,
            fewest_decode_pods=dealer.fewest_pods(),
            bound=dealer.bound_work(),
            needed=cover.pools_needed(),
        )
        plan, memory = self._sizer.decide(observation, state.sizer_memory)
        self._may_deal = plan.pools is None and chooses_models(fleet)
        self._may_rent = self._may_deal and not plan.is_fixed
        regions = [region for region in fleet.regions if region.name not in listing.unseen]
        sizes = {region.name: self._observer.bound(region, plan.sizes[region.name]) for region in regions}
        growth = {n: sum(size.values()) - observation.regions[n].rented.pods for n, size in sizes.items()}
        pools = plan.pools or dealer.shares(growth)
        reconciler = self._reconciler(state, cover)
        if self._may_deal:
            parts = cover, reconciler, self._inventory, observation.regions, sizes, self._history
            in_place = isinstance(self._provider, EmulatedProvider)
            Provisioner(*parts, may_rent=self._may_rent, changes_in_place=in_place).provide()
        for region in regions:
            name = region.name
            shares = {model: pods[name] for model, pods in pools.items()}
            staying, seen = self._inventory.staying(name), observation.regions[name]
            reconciler.resize(region, staying, sizes[name], seen, shares, plan.pools is not None)

        doubts = self._observer.doubts
        if doubts and doubts != self._doubts:
            _log.warning("slot %d: using the last believable values for %s", state.slot, "; ".join(doubts))
        state = self._record(state, reconciler, doubts)
        snapshot = Snapshot(self._io.me.name, observation.regions, plan.gauges, state.snapshot.decisions)
        return replace(state, slot=state.slot + 1, sizer_memory=memory, prices=plan.prices, snapshot=snapshot)

    def _deal(self, now_s: float, listing: Listing, state: State) -> State:
        self._dealt_s = now_s
        if len({*self._fleet.model_named, *[group.model for group in self._inventory.settled]}) == 1:
            return state
        dealer = self._dealer(now_s)
        cover = self._cover(now_s, listing, dealer)
        reconciler = self._reconciler(state, cover)
        if isinstance(self._provider, EmulatedProvider):
            for pod, model in dealer.changes(cover.relying_on):
                reconciler.change_model(pod, model)
        else:
            machines = {
                name: [pod.pool.name for pod in pods.values()]
                + stopping_in(self._fleet.region_named[name], listing)
                for name, pods in self._inventory.by_region.items()
            }
            for pod, model in dealer.replacements(cover.relying_on):
                region = self._fleet.region_named[pod.order.region]
                if region.name in listing.unseen:
                    continue
                if reconciler.replace(region, pod, model, machines[region.name]) and pod.role == "decode":
                    self._history.promise(Need(model), (region.name, pod.pool.name))
        return self._record(state, reconciler, self._doubts)

    def _dealer(self, now_s: float) -> Dealer:
        sizes = self._observer.pod_sizes
        return Dealer(self._fleet, self._telemetry, self._inventory, now_s, Weights(), sizes)

    def _cover(self, now_s: float, listing: Listing, dealer: Dealer) -> Cover:
        sources = self._observer.sources(listing)
        table, moving = dealer.table_of_needs(), self._history.moving
        return Cover(self._fleet, self._inventory, table, sources, self._may_rent, now_s, moving)

    def _reconciler(self, state: State, cover: Cover) -> Reconciler:
        # Even with the store wiped, no name that the provider lists is used again.
        intents = replace(
            state.intents, next_serial=max(state.intents.next_serial, self._inventory.next_serial)
        )
        return Reconciler(
            self._fleet, intents, self._change_roles, self._telemetry.ranks_by_emptiness(), cover
        )

    def _record(self, state: State, reconciler: Reconciler, doubts: list[str]) -> State:
        actions, decisions = reconciler.actions, state.snapshot.decisions
        if actions:
            _log.info("slot %d: %s", state.slot, "; ".join(actions))
        if len(actions) > _KEPT_ACTIONS:
            actions = [*actions[:_KEPT_ACTIONS], f"and {len(actions) - _KEPT_ACTIONS} more"]
        if actions or doubts != self._doubts:
            decisions = (*decisions, Decision(state.slot, actions, doubts))[-KEPT_DECISIONS:]
        self._doubts = doubts
        return replace(
            state, intents=reconciler.intents, snapshot=replace(state.snapshot, decisions=decisions)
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
        draining = [*intents.retire, *intents.turn, *intents.change]
        since_s = self._draining_since_s = {
            name: self._draining_since_s.get(name, now_s) for name in draining
        }
        drains: dict[str, dict[str, Drain]] = defaultdict(dict)  # By the scheduler that is to pass them on.
        notices = self.listing.notices if self.listing else {}
        for name, pod in self._inventory.unsettled.items():
            drained_s = now_s - since_s.get(name, now_s)
            model = pod.model if pod.is_changing_model else ""
            role = None if pod.phase == "leaving" else intents.turn.get(name)
            has_order = pod.phase == "leaving" or role or model  # A drain with neither retires its pod.
            if name in since_s and has_order and (scheduler := self._scheduler_of(now_s, name)):
                drains[scheduler][name] = Drain(term, max(DRAIN_S - drained_s, 0.0), role, model)
            if name in notices and (scheduler := self._scheduler_of(now_s, name)):
                drains[scheduler][name] = Drain(0, notices[name])
            # A recorder that is stopping by itself must have time to close, or verdicts would wait for it.
            if not _may_be_ended(pod, drained_s) or (name not in since_s and _may_record(self._fleet, pod)):
                continue
            if pod.phase == "leaving":
                self._provider.terminate(term, name)
            elif model not in ("", pod.order.model) and isinstance(self._provider, EmulatedProvider):
                self._provider.change_model(term, pod.order, model)
        for scheduler, orders in drains.items():
            self._io.send(scheduler, DrainPods(orders))

    def _scheduler_of(self, now_s: float, pod: str) -> str | None:
        """Chooses one that hears the pod, at random, since we may be unable to reach one that we hear."""
        key = self._inventory.cell_of.get(pod)
        cell = self._telemetry.cells.get(key) if key else None
        return self._io.rng.choice(cell.witnesses(now_s)) if cell else self._telemetry.witness_of(now_s, pod)


def _may_record(fleet: Fleet, pod: Rented) -> bool:
    """A region with one scheduler may have too few other nodes for a trio of recorders."""
    region = fleet.region_named[pod.order.region]
    return region.schedulers == 1 and pod.order.name == next(iter(region.starting_pods), "")


def _may_be_ended(pod: Rented, drained_s: float) -> bool:
    """A pod moves its streams if they have somewhere to go, so one that still has some is waited for."""
    if drained_s > _LONGEST_DRAIN_S:
        return True
    if pod.standing:
        return pod.standing.is_drained
    is_overdue = drained_s > DRAIN_S + _DRAIN_GRACE_S
    return (is_overdue or not pod.booted) and pod.silence is not Silence.MAY_SERVE


LEASE_S = 6.0
# A leader that has dealt with no listing for this long lets its lease lapse, in case another replica can do better.
_STUCK_S, _STAND_BACK_S = 30.0, 3 * LEASE_S
_MAX_TERM = 2**62  # A corrupt report must leave room to count on.
_TICK_S = 1.0
_TICKS_PER_PRICES = 3


class Controller(Node):
    """A controller replica. All of them listen; the one that holds the lease sizes the fleet.

    Three fences stop a deposed leader, none of which trusts it to notice. Its writes fail, because a new leader's
    first act is to rewrite the state with a higher term. The provider ignores its orders, because the new leader
    decides nothing before it has a listing for its own term. And schedulers pass on none of its drains once they
    have heard the new term; one that slips through earlier was written as an intent, which the new leader would
    have carried out anyway.
    """

    def __init__(
        self,
        io: NodeIO,
        config: ClusterConfig,
        sizer: Sizer,
        provider: Callable[["Controller"], Provider] = EmulatedProvider,
        change_roles: bool = True,
    ) -> None:
        """Without `change_roles`, each region keeps the fleet file's ratio of prefill to decode pods.

        Real engines always keep it, since a prefill pod is of no use unless its engine can hand KV cache on.
        So do servers, since schedulers divide those between prefill and decode from second to second.
        """
        super().__init__(io, config)
        is_racks = config.fleet.default_profile.engine == "rack" and not config.fleet.has_real_engines
        change_roles = change_roles and is_racks
        self._telemetry = Telemetry(config.fleet)
        self._sizer, self._provider, self._change_roles = sizer, provider(self), change_roles
        self._led_from_s = self._stuck_at_s = -math.inf
        self._lease = Lease(
            io,
            LEASE_KEY,
            LEASE_S,
            wanted=lambda: io.now_s() > self._stuck_at_s + _STAND_BACK_S,
            is_founding=config.is_founding,
            patience=4,  # It renews every second, and a busy machine may hold it up for two.
        )
        self._leader: Leader | None = None
        self._taking_over = False
        self._ticks = 0
        self._obeyed_term = 0  # The highest that any pod or scheduler has reported.
        self.handlers = {Roster: self._on_roster, Demand: self._on_demand, FlexLoad: self._on_flex_load}
        if isinstance(self._provider, EmulatedProvider):  # Real providers answer through their own APIs.
            self.handlers[ListingPage] = self._provider.on_page

    def start(self) -> None:
        self._lease.start()
        self.every(_TICK_S, self._tick)

    def snapshot(self) -> Snapshot | None:
        """None unless this replica leads. The store has the same, in the `State` under `STATE_KEY`."""
        return self._leader.state.snapshot if self._leader and self._leader.leading else None

    def listing(self) -> Listing | None:
        """The provider's latest, while this replica leads."""
        return self._leader.listing if self._leader and self._leader.leading else None

    @property
    def fault(self) -> str:
        """Why this replica could not do its job when it last led, until it has had time to try again."""
        retry_s, leader = self._stuck_at_s + _STAND_BACK_S, self._leader
        has_recovered = leader and (leader.listed_s or -math.inf) > retry_s
        is_faulty = not has_recovered and self.io.now_s() < retry_s + 2 * _STUCK_S
        return "it cannot get, or cannot use, a listing of its pods" if is_faulty else ""

    def silence_of(self, pod: str) -> Silence | None:
        """For a provider that must judge whether a pod exists. None if the pod reports."""
        return self._leader.silence_of(pod) if self._leader else Silence.MAY_SERVE

    def _member(self, name: str) -> Member | None:
        member = self.members.get(name)
        return member if member and member.region in self.config.fleet.region_named else None

    def _note_term(self, term: int) -> None:
        """A store that loses its data starts terms again, below the one that nodes still obey."""
        self._obeyed_term = max(self._obeyed_term, min(term, _MAX_TERM))

    def _on_roster(self, sender: str, roster: Roster) -> None:
        self._telemetry.on_roster(self.io.now_s(), roster)

    def _on_demand(self, sender: str, demand: Demand) -> None:
        self._note_term(demand.term)
        if member := self._member(sender):
            for question in self._telemetry.on_demand(self.io.now_s(), member, demand):
                self.io.send(sender, question)

    def _on_flex_load(self, sender: str, load: FlexLoad) -> None:
        if member := self._member(sender):
            self._telemetry.on_flex_load(self.io.now_s(), member, load)

    def _tick(self) -> None:
        self._telemetry.tick(self.io.now_s())
        self._ticks += 1
        if self._leader:
            self._leader.give_way_to(self._obeyed_term)
        if self._leader and self._leader.leading:
            now_s = self.io.now_s()
            if now_s > max(self._leader.listed_s or self._led_from_s, self._stuck_at_s) + _STUCK_S:
                self._stuck_at_s = now_s
                _log.error("standing back for another replica: %s", self.fault)
            self._provider.ask_listing(self._leader.state.term, self._leader.on_listing)
            if self._ticks % _TICKS_PER_PRICES == 0:
                self._publish(self._leader)
        elif self._lease.held and not self._taking_over:
            self._taking_over = True
            self.io.store.read(STATE_KEY, self._take_over)

    def _take_over(self, entry: StoreEntry | None) -> None:
        if entry is None or not self._lease.held:
            self._taking_over = False
            return
        state = _decode(entry)
        # The provider's term, or the nodes', outlives even a store that has lost everything.
        fence = self._leader.fence if self._leader else 0
        state = replace(state, term=max(state.term, fence, self._obeyed_term) + 1)
        lease_term = self._lease.term

        def held() -> bool:
            return self._lease.held and self._lease.term == lease_term

        def on_written(revision: int | None) -> None:
            self._taking_over = False
            if revision and held():
                _log.info("leading, in term %d", state.term)
                parts = self._telemetry, self._sizer, self._provider
                self._leader = Leader(self, *parts, state, revision, held, self._change_roles)
                self._led_from_s = self.io.now_s()
                self._publish(self._leader)

        self.io.store.swap(STATE_KEY, msgspec.json.encode(state), entry.revision, on_written)

    def _publish(self, leader: Leader) -> None:
        # With one model, no pod means that the whole fleet is down, and clients should hear that at once.
        deals = chooses_models(self.config.fleet) and len(self.config.fleet.model_named) > 1
        prices = replace(
            leader.state.prices, term=leader.state.term, deals=deals, changing_in=leader.changing_in()
        )
        prices = replace(prices, least_blocks=least_blocks(self.config.fleet))
        for region, unheard in leader.unheard().items():
            self.io.broadcast(self.names_of("scheduler", region), replace(prices, unheard=unheard))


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
