"""One incarnation of one node: the simulator's `NodeIO`."""

from collections.abc import Callable, Iterable
from random import Random
from typing import Any

from lanternfall.link.pacer import Pacer
from lanternfall.link.trunk.ends import TrunkEnd
from lanternfall.protocol.message import Message
from lanternfall.protocol.node import Member, Node, Store
from lanternfall_lab.native.clock import Clock

Carry = Callable[["Host", str, Message], None]


class Host:
    node: Node
    store: Store
    turn_s = 0.0  # A timer is late by less than this.

    def __init__(self, me: Member, clock: Clock, carry: Carry, rng: Random) -> None:
        self.me = me
        self.rng = rng
        self.alive = True
        self.running = True  # Alive and not paused.
        # No two clocks agree, so that code which compares them fails here first.
        self.skew_s = float(rng.randrange(1000))
        self.pacers: dict[str, Pacer] = {}  # By remote region.
        self.trunk_end: TrunkEnd | None = None
        self._clock = clock
        self._carry = carry
        self._missed: list[tuple[Callable[..., None], tuple[Any, ...]]] = []

    def now_s(self) -> float:
        return self._clock.now_s + self.skew_s

    def reading_at(self, true_s: float) -> float:
        """What its clock will show at that moment of the simulation."""
        return true_s + self.skew_s

    def send(self, to: str, message: Message) -> None:
        self._carry(self, to, message)

    def broadcast(self, to: Iterable[str], message: Message) -> None:
        for name in to:
            self._carry(self, name, message)

    def ready_for_bulk(self, to: str) -> bool:
        return True

    def call_at(self, at_s: float, callback: Callable[..., None], *args: Any) -> None:
        self._clock.call_at(at_s - self.skew_s, self.run, callback, args)

    def call_near(self, at_s: float, slack_s: float, callback: Callable[..., None], *args: Any) -> None:
        self.call_at(at_s, callback, *args)

    def run(self, callback: Callable[..., None], args: tuple[Any, ...] = ()) -> None:
        """Runs the callback as this node: now, when a pause ends, or never if it has died."""
        if self.running:
            callback(*args)
        elif self.alive:
            self._missed.append((callback, args))

    def run_now_and_send_later(self, callback: Callable[..., None], *args: Any) -> None:
        """Runs the callback even during a pause. What it sends leaves when the node is running."""
        carry = self._carry
        self._carry = lambda *sent: self.run(carry, sent)
        try:
            callback(*args)
        finally:
            self._carry = carry

    def deliver(self, sender: str, message: Message) -> None:
        self.node.on_message(sender, message)

    def on_peer_down(self, name: str) -> None:
        if self.trunk_end:
            self.trunk_end.on_peer_down(name)
        self.node.on_peer_down(name)

    def pause(self) -> None:
        self.running = False

    def wake(self) -> None:
        self.running = self.alive
        missed, self._missed = self._missed, []
        for callback, args in missed:
            self.run(callback, args)

    def kill(self) -> None:
        self.alive = self.running = False
        self._missed.clear()
