"""The emulated cloud: rents pods, takes them back, and keeps a bill.

The bill is its own and not the controller's, so a sizer cannot flatter its cost.
"""

from collections import Counter
from collections.abc import Callable, Iterable
from operator import attrgetter
from random import Random
from typing import Literal, Protocol

import msgspec
from msgspec import Struct, field
from msgspec.structs import replace

from lanternfall.config.fleet import Fleet
from lanternfall.config.pools import Pool
from lanternfall.protocol.node import ClusterConfig, Node, NodeIO, starting_model, starting_nodes
from lanternfall.protocol.sizing import (
    AskListing,
    ChangeModel,
    Ending,
    Instance,
    Launch,
    LaunchOrder,
    Listing,
    ListingPage,
    PodRole,
    Quote,
    Terminate,
)
from lanternfall_lab.emulation.events import MarketEvent, Reclaim, SetBootFailures, SetPrice

_REMEMBERED_ENDINGS = 4096  # An order that is repeated after this many others have ended is taken for new.
_LISTED_ENDINGS_S = 30.0
# How long a drained pod takes to change model: if another pod of its region runs that model, and if none does.
WARM_CHANGE_S, COLD_CHANGE_S = 5.0, 120.0
_PAGE = 250  # Changes. A page must fit the burst that its sender is allowed on a link.
_MAX_CHANGES = 500_000  # Then a new epoch begins, and readers start again.


class Machines(Protocol):
    """What runs the pods: the simulator, or the supervisor. Every call must be harmless to repeat."""

    def start(self, name: str, role: PodRole, region: str, model: str) -> None:
        """The pod has booted."""

    def warn(self, name: str, within_s: float) -> None:
        """Hands the pod its preemption notice."""

    def end(self, name: str) -> None:
        """Ends it at once. Only a change of model starts it again."""


class _Rental(Struct):
    order: LaunchOrder
    ordered_at_s: float
    boots_at_s: float | None  # None once it runs.
    reclaimed_at_s: float | None = None
    has_changed_model: bool = False

    @property
    def state(self) -> Literal["booting", "running", "noticed"]:
        if self.boots_at_s is not None:
            return "booting"
        return "running" if self.reclaimed_at_s is None else "noticed"


class _Books(Struct):
    billed_until_s: float
    usd: dict[str, float]  # By region.
    rentals: dict[str, _Rental] = field(default_factory=dict)
    endings: dict[str, tuple[Ending, float]] = field(default_factory=dict)  # Oldest first, with their times.
    price_factors: dict[str, float] = field(default_factory=dict)  # By region, or by "region/pool".
    sold_out_until_s: dict[str, float] = field(default_factory=dict)
    boot_failure_fraction: float = 0.0
    term: int = 0
    account: int = 0  # When these books were opened, in microseconds.


class Cloud:
    """The emulated cloud: rents pods, takes them back, and keeps a bill of its own.

    Nothing here moves unless an event says so; `market.py` draws a market's events from a seed. So every sizer
    meets the same market, and a trace meets none.

    All that the cloud knows is in its `_Books`, which are saved before any machine is touched. A cloud that
    restarts from them repeats its last actions, which are harmless to repeat, and so neither loses a pod nor starts
    one twice.
    """

    def __init__(
        self,
        fleet: Fleet,
        machines: Machines,
        now_s: Callable[[], float],
        rng: Random,
        saved: bytes | None = None,
        save: Callable[[bytes], None] | None = None,
    ) -> None:
        """A new cloud takes the fleet's starting pods to be running.

        To outlive its process it needs `save`, the bytes last `saved`, and a clock that runs on across
        restarts.
        """
        self._fleet, self._machines, self._now_s, self._rng, self._save = fleet, machines, now_s, rng, save
        self._changing: list[str] = []  # Pods that are to stop at the next tick, to change model.
        self._told: dict[
            tuple[str, str], float
        ] = {}  # By region and pool: prices that the operator has given.
        self._troubles: tuple[str, ...] = ()  # With those prices.
        if saved is None:
            self._books = _Books(now_s(), dict.fromkeys(fleet.region_named, 0.0), account=int(now_s() * 1e6))
            for name, role, region in starting_nodes(fleet):
                if role == "prefill" or role == "decode":
                    is_spot = fleet.region_named[region].starting_pods[name].market == "spot"
                    order = LaunchOrder(name, region, role, is_spot, starting_model(fleet, name).name)
                    self._books.rentals[name] = _Rental(order, now_s(), None)
            self._begin_epoch()
            self._commit()
            return
        self._books = msgspec.json.decode(saved, type=_Books)
        self._begin_epoch()
        for name in self._books.endings:
            machines.end(name)
        for name, rental in self._books.rentals.items():
            if rental.boots_at_s is None:
                machines.start(name, rental.order.role, rental.order.region, rental.order.model)

    def tick(self) -> None:
        """Call a few times a second. Hundreds of pods may stop or boot at once, so the books are saved once."""
        now_s, booted = self._now_s(), []
        rentals = self._books.rentals
        due = [n for n, r in rentals.items() if r.reclaimed_at_s is not None and r.reclaimed_at_s <= now_s]
        self._end(due, "preempted")
        for name, rental in list(rentals.items()):
            if rental.boots_at_s is not None and rental.boots_at_s <= now_s:
                if not rental.has_changed_model and self._rng.random() < self._books.boot_failure_fraction:
                    self._end([name], "boot-failure")
                else:
                    rental.boots_at_s = None
                    booted.append(rental.order)
        if booted or self._changing:
            self._commit(*self._changing, *[order.name for order in booted])
        while self._changing:
            self._machines.end(self._changing.pop())
        for order in booted:
            self._machines.start(order.name, order.role, order.region, order.model)

    def bill_usd(self) -> dict[str, float]:
        """By region, since the start. A pod is billed from its order to its end, whatever it does."""
        books, now_s = self._books, self._now_s()
        hours = max(now_s - books.billed_until_s, 0.0) / 3600
        books.billed_until_s = max(now_s, books.billed_until_s)
        kinds = Counter(
            [(r.order.region, r.order.role, self._pool_of(r.order)) for r in books.rentals.values()]
        )
        for (region, role, pool), pods in kinds.items():
            books.usd[region] += pods * self._prices(region, role)[pool.name] * hours * (not pool.is_reserved)
        for each in self._fleet.regions:
            for pool in filter(attrgetter("is_reserved"), each.pool_named.values()):  # Used or not.
                books.usd[each.name] += pool.pods * self._prices(each.name)[pool.name] * hours
        return dict(books.usd)

    def listing(self, number: int = 0) -> Listing:
        books, now_s = self._books, self._now_s()
        instances = [Instance(rental.order, rental.state) for rental in books.rentals.values()]
        endings = {
            name: why for name, (why, at_s) in books.endings.items() if now_s - at_s < _LISTED_ENDINGS_S
        }
        return Listing(number, books.term, instances, endings, self.quotes(), books.account, self._troubles)

    def page(self, ask: AskListing) -> ListingPage:
        """Returns the present state of the next names that changed after the revision that the reader has."""
        books = self._books
        start = ask.revision if ask.epoch == self._epoch else 0
        names = self._changed[start : start + _PAGE]
        instances = [Instance(r.order, r.state) for name in names if (r := books.rentals.get(name))]
        forgotten: tuple[Ending, float] = "ended", 0.0
        endings = {name: books.endings.get(name, forgotten)[0] for name in names if name not in books.rentals}
        changes = Listing(ask.number, books.term, instances, endings, self.quotes(), books.account)
        return ListingPage(changes, self._epoch, start + len(names), start + _PAGE >= len(self._changed))

    def model_of(self, name: str) -> str:
        rental = self._books.rentals.get(name)
        return rental.order.model if rental else ""

    def quotes(self) -> dict[str, Quote]:
        return {each.name: Quote.of(each, self._prices(each.name)) for each in self._fleet.regions}

    def take_prices(self, listing: Listing) -> None:
        """An operator's price, where it is not the fleet file's, replaces the market's."""
        self.bill_usd()
        self._told = {key: usd for key, usd in self._told.items() if key[0] not in listing.quotes}
        for region, quote in listing.quotes.items():
            listed = self._fleet.listed_prices(region)
            self._told |= {(region, pool): usd for pool, usd in quote.by_pool.items() if usd != listed[pool]}
        self._troubles = listing.troubles

    def admit(self, term: int) -> bool:
        """The fence: once a term has been seen, no older one is obeyed."""
        if term > self._books.term:
            self._books.term = term
            self._commit()
        return term == self._books.term

    def launch(self, order: LaunchOrder) -> None:
        books, now_s = self._books, self._now_s()
        if order.name in books.rentals or order.name in books.endings:
            return
        region = self._fleet.region_named.get(order.region)
        pools = [
            self._pool_of(each.order) for each in books.rentals.values() if each.order.region == order.region
        ]
        if (
            region is None
            or len(pools) >= region.quota_pods
            or pools.count(pool := self._pool_of(order)) >= region.quota_of(pool)
        ):
            self._record([order.name], "quota")
        elif order.spot and now_s < books.sold_out_until_s.get(order.region, now_s):
            self._record([order.name], "stock-out")
        else:
            self.bill_usd()
            books.rentals[order.name] = _Rental(order, now_s, now_s + self._fleet.boot_s)
            self._commit(order.name)

    def change_model(self, name: str, old: str, new: str) -> None:
        """Restarts a running pod, which is quick only if it can copy the weights from a pod of its region."""
        rental = self._books.rentals.get(name)
        if rental is None or rental.state != "running" or rental.order.model != old:
            return
        is_warm = any(
            other.order.model == new
            and other.order.region == rental.order.region
            and other.boots_at_s is None
            for other in self._books.rentals.values()
        )
        rental.order = replace(rental.order, model=new)
        rental.boots_at_s = self._now_s() + (WARM_CHANGE_S if is_warm else COLD_CHANGE_S)
        rental.has_changed_model = True
        self._changing.append(name)

    def terminate(self, name: str) -> None:
        if name in self._books.rentals:
            self._end([name], "ended")

    def preempt(self, names: Iterable[str], notice_s: float) -> None:
        """The books are saved once for those that go now, and once for those that are warned."""
        at_s, ended, warned = self._now_s() + notice_s, [], []
        for name in dict.fromkeys(names):
            rental = self._books.rentals.get(name)
            if rental is None:
                continue
            if notice_s == 0 or rental.boots_at_s is not None:
                ended.append(name)
            elif rental.reclaimed_at_s is None or at_s < rental.reclaimed_at_s:
                rental.reclaimed_at_s = at_s
                warned.append(name)
        self._end(ended, "preempted")
        if warned:
            self._commit(*warned)
        for name in warned:
            self._machines.warn(name, notice_s)

    def apply(self, event: MarketEvent) -> None:
        books = self._books
        self.bill_usd()  # At the old prices.
        match event:
            case SetPrice():
                regions = [event.region] if event.region else self._fleet.region_named
                keys = [f"{region}/{event.pool}" if event.pool else region for region in regions]
                kept = {k: v for k, v in books.price_factors.items() if k.partition("/")[0] not in keys}
                books.price_factors = kept | dict.fromkeys(keys, event.factor)
            case SetBootFailures():
                books.boot_failure_fraction = event.fraction
            case Reclaim():
                until_s = self._now_s() + event.for_s
                books.sold_out_until_s[event.region] = max(
                    until_s, books.sold_out_until_s.get(event.region, 0)
                )
                spot = [
                    n for n, r in books.rentals.items() if r.order.spot and r.order.region == event.region
                ]
                count = int(event.fraction * len(spot) + self._rng.random())  # Rounded up or down, fairly.
                self.preempt(self._rng.sample(spot, count), event.notice_s)
        self._commit()

    def _pool_of(self, order: LaunchOrder) -> Pool:
        return self._fleet.region_named[order.region].pool_of(order.name, spot=order.spot)

    def _prices(self, region: str, role: PodRole = "decode") -> dict[str, float]:
        factors, prices = self._books.price_factors, self._fleet.listed_prices(region, role)
        for name, pool in self._fleet.region_named[region].pool_named.items():
            prices[name] *= factors.get(
                f"{region}/{name}", factors.get(region, 1) if pool.market == "spot" else 1
            )
        return {name: self._told.get((region, name), usd) for name, usd in prices.items()}

    def _end(self, names: list[str], why: Ending) -> None:
        if not names:
            return
        self.bill_usd()
        for name in names:
            del self._books.rentals[name]
        self._record(names, why)
        for name in names:
            self._machines.end(name)

    def _record(self, names: list[str], why: Ending) -> None:
        endings = self._books.endings
        endings |= dict.fromkeys(names, (why, self._now_s()))
        while len(endings) > _REMEMBERED_ENDINGS:
            del endings[next(iter(endings))]
        self._commit(*names)

    def _begin_epoch(self) -> None:
        self._epoch = int(self._now_s() * 1e6)
        # The name that each revision changed.
        self._changed = [*self._books.rentals, *self.listing().endings]

    def _commit(self, *changed: str) -> None:
        self._changed += changed
        if len(self._changed) > _MAX_CHANGES:
            self._begin_epoch()
        if self._save:
            self._save(msgspec.json.encode(self._books))


class CloudApi(Node):
    """The emulated cloud's API: the node that controllers send their orders to.

    Must be named `CLOUD_NODE`.
    """

    def __init__(self, io: NodeIO, config: ClusterConfig, cloud: Cloud) -> None:
        super().__init__(io, config)
        self._cloud = cloud
        self.handlers = {
            AskListing: self._on_ask,
            Launch: self._on_launch,
            Terminate: self._on_terminate,
            ChangeModel: self._on_change_model,
        }

    def _on_ask(self, sender: str, ask: AskListing) -> None:
        self._cloud.admit(ask.term)
        self.io.send(sender, self._cloud.page(ask))

    def _on_launch(self, sender: str, launch: Launch) -> None:
        if self._cloud.admit(launch.term):
            self._cloud.launch(launch.order)

    def _on_terminate(self, sender: str, terminate: Terminate) -> None:
        if self._cloud.admit(terminate.term):
            self._cloud.terminate(terminate.name)

    def _on_change_model(self, sender: str, change: ChangeModel) -> None:
        if self._cloud.admit(change.term):
            self._cloud.change_model(change.name, change.old, change.new)
