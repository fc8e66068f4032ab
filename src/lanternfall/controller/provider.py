"""The interface through which pods are rented, and the client of the emulated cloud."""

from collections.abc import Callable, Mapping
from typing import Protocol, cast

from msgspec.structs import replace

from lanternfall.config.fleet import Fleet
from lanternfall.protocol.node import Member, Node
from lanternfall.protocol.sizing import (
    CLOUD_NODE,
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

_KEPT_ENDINGS_S = 30.0


class Provider(Protocol):
    """Where pods come from.

    Orders may be lost or repeated, and none is answered: the controller repeats them until a listing shows the
    outcome. That is all it asks of a provider, with two guarantees. A name is launched at most once, and after a
    listing has been given for some term, orders from older terms have no effect.

    No call may block.
    """

    def ask_listing(self, term: int, then: Callable[[Listing], None]) -> None:
        """Answers later or never, and never with a listing older than one that it has given."""

    def launch(self, term: int, order: LaunchOrder) -> None: ...

    def terminate(self, term: int, name: str) -> None: ...


def list_prices(fleet: Fleet) -> dict[str, Quote]:
    """The fleet file's prices, for a provider that publishes none."""
    return {each.name: Quote.of(each, fleet.listed_prices(each.name)) for each in fleet.regions}


def owned_pods(fleet: Fleet, members: Mapping[str, Member]) -> list[Instance]:
    """No provider lists the pods of a reserved pool's own engines. They count while they are members."""
    names = [name for region in fleet.regions if region.pools for name in region.engine_urls]
    pods = [members[name] for name in names if name in members]
    return [Instance(LaunchOrder(p.name, p.region, cast(PodRole, p.role), False), "running") for p in pods]


class EmulatedProvider:
    """Rents from the emulated cloud, by messages to its node.

    It keeps a copy of the cloud's list of instances, and asks only for what has changed, a page at a time.
    """

    def __init__(self, node: Node) -> None:
        self._io = node.io
        # Random, so as not to repeat an earlier incarnation's.
        self._asked = self._answered = node.io.rng.getrandbits(60)
        self._term = self._epoch = self._revision = 0
        self._then: Callable[[Listing], None] | None = None
        self._named: dict[str, Instance] = {}
        self._instances: list[Instance] | None = None  # The same list is given out until something changes.
        self._endings: dict[str, tuple[Ending, float]] = {}  # Each with the time at which we heard of it.

    def ask_listing(self, term: int, then: Callable[[Listing], None]) -> None:
        if term != self._term:  # An answer to an earlier term's ask predates the fence.
            self._term = term
            self._answered = self._asked
        self._asked += 1
        self._then = then
        self._io.send(CLOUD_NODE, AskListing(term, self._asked, self._epoch, self._revision))

    def launch(self, term: int, order: LaunchOrder) -> None:
        self._io.send(CLOUD_NODE, Launch(term, order))

    def terminate(self, term: int, name: str) -> None:
        self._io.send(CLOUD_NODE, Terminate(term, name))

    def change_model(self, term: int, order: LaunchOrder, model: str) -> None:
        self._io.send(CLOUD_NODE, ChangeModel(term, order.name, order.model, model))

    def on_page(self, sender: str, page: ListingPage) -> None:
        changes, now_s = page.changes, self._io.now_s()
        is_stale = page.epoch == self._epoch and page.revision < self._revision + (not page.is_last)
        if not (self._then and self._answered < changes.number <= self._asked) or is_stale:
            return
        self._answered = changes.number
        if page.epoch != self._epoch or changes.instances or changes.endings:
            self._instances = None
        if page.epoch != self._epoch:
            self._named.clear()
            self._endings.clear()
        self._epoch = page.epoch
        self._revision = page.revision
        self._named |= {instance.order.name: instance for instance in changes.instances}
        for name, ending in changes.endings.items():
            self._named.pop(name, None)
            self._endings[name] = ending, now_s
        if not page.is_last:
            self.ask_listing(self._term, self._then)
            return
        if self._instances is None:
            self._instances = list(self._named.values())
        self._endings = {
            name: each for name, each in self._endings.items() if now_s - each[1] < _KEPT_ENDINGS_S
        }
        endings = {name: ending for name, (ending, _) in self._endings.items()}
        self._then(replace(changes, instances=self._instances, endings=endings))
