"""Where pods come from.

Orders may be lost or repeated, and none is answered: the controller repeats them until a listing shows the
outcome. That is all it asks of a provider, with two guarantees. A name is launched at most once, and after a
listing has been given for some term, orders from older terms have no effect.
"""

from collections.abc import Callable
from typing import Protocol

from lanternfall.config.fleet import Fleet
from lanternfall.protocol.control_messages_cloud import (
    CLOUD_NODE,
    AskListing,
    Launch,
    LaunchOrder,
    Listing,
    Quote,
    Terminate,
)
from lanternfall.protocol.node import Node


class Provider(Protocol):
    """No call may block."""

    def ask_listing(self, term: int, then: Callable[[Listing], None]) -> None:
        """Answers later or never, and never with a listing older than one that it has given."""

    def launch(self, term: int, order: LaunchOrder) -> None: ...

    def terminate(self, term: int, name: str) -> None: ...


def list_prices(fleet: Fleet) -> dict[str, Quote]:
    """For a provider that publishes no prices: the fleet file's stand."""
    quotes = {}
    for region in fleet.regions:
        profile = fleet.profile_of(region.name, "decode")
        spot_usd_per_hour = profile.spot_usd_per_hour * region.spot_price_factor
        quotes[region.name] = Quote(spot_usd_per_hour, profile.on_demand_usd_per_hour)
    return quotes


class EmulatedProvider:
    """Rents from the emulated cloud, by messages to its node."""

    def __init__(self, node: Node) -> None:
        self._io = node.io
        self._asked = self._answered = node.io.rng.getrandbits(60)  # Not an earlier incarnation's numbers.
        self._term = 0
        self._then: Callable[[Listing], None] | None = None
        node.handlers[Listing] = self._on_listing

    def ask_listing(self, term: int, then: Callable[[Listing], None]) -> None:
        if term != self._term:  # An answer to an earlier term's ask predates the fence.
            self._term, self._answered = term, self._asked
        self._asked += 1
        self._then = then
        self._io.send(CLOUD_NODE, AskListing(term, self._asked))

    def launch(self, term: int, order: LaunchOrder) -> None:
        self._io.send(CLOUD_NODE, Launch(term, order))

    def terminate(self, term: int, name: str) -> None:
        self._io.send(CLOUD_NODE, Terminate(term, name))

    def _on_listing(self, sender: str, listing: Listing) -> None:
        if self._then and self._answered < listing.number <= self._asked:
            self._answered = listing.number
            self._then(listing)
