"""A node's order to stop, and how long its streams then have."""

import asyncio
import logging
from collections.abc import Callable
from math import inf

log = logging.getLogger(__name__)

DRAIN_S = 300.0  # By default. That is a reply of 6,000 tokens at the slowest pace that is on time.
HURRIED_S = 2.0


class Stopping(asyncio.Future[float]):
    """Is done once the node must stop. Its result is how long its streams have, by the first order."""

    failure = ""  # Why it may not run on, if nobody asked it to stop.
    within_s = inf  # The least that any order has allowed.
    is_by_operator = False  # An order came from `lanternfall drain`, which never stops a whole fleet.

    def __init__(self) -> None:
        super().__init__()
        self.on_order: Callable[[float], None] = lambda within_s: None
        self.has_no_successor = asyncio.Event()  # No process will take over its port.

    def order(self, within_s: float) -> None:
        """A later order can shorten the time, and never lengthen it."""
        self.within_s = min(self.within_s, within_s)
        self.on_order(within_s)
        if not self.done():
            self.set_result(within_s)

    def hurry(self, within_s: float = HURRIED_S) -> None:
        self.has_no_successor.set()
        self.order(within_s)

    def give_up(self, why: str) -> None:
        """Stops at once, but in good order, so that every stream gets an ending and every end is recorded."""
        if not self.done():
            log.error("stopping, since %s", why)
            self.failure = why
        self.hurry(0.0)
