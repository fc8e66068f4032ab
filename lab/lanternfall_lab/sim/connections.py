"""The TCP connections across links, for a simulation that is to see their dials and their packets.

The plain simulator has neither. Here a connection is one way, as it is live. It takes a round trip to dial, and
closes after a minute unused. A link's machine may also have a limit on small writes a second, and then drops what
would wait for over about 50 ms. That model is a guess from one overloaded run, so trust an order more than a
figure.
"""

from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from math import inf
from random import Random
from typing import Any

from lanternfall.config.fleet import Fleet
from lanternfall.protocol.node import POD_ROLES, Member
from lanternfall.runtime.connection import HANDSHAKE_S
from lanternfall.runtime.rpc import IdleLimits
from lanternfall_lab.native.clock import Clock

_QUEUE_S = 0.05
_BYTES_OF_A_WRITE = 3600  # So many cost as much as one more small write.
_DROPPED_WRITES, _WRITES_FOR_A_STEP, _DIAL_STEPS = 0.3, 2, 3
_RETRANSMIT_S, _FIRST_SYN_S, _REDIAL_S = 0.2, 1.0, 0.25
_UNUSED_S = IdleLimits().unused_s


@dataclass(slots=True)
class _Connection:
    link: tuple[str, str]
    has_pod: bool
    unsent: list[tuple[int, Callable[..., None], tuple[Any, ...]]] = field(default_factory=list)
    used_s: float = -inf
    is_open: bool = False
    is_busy: bool = False  # It is dialling, or waiting to retransmit.
    dial_at_s: float = -inf
    left_s: float = -inf


class Connections:
    def __init__(self, fleet: Fleet, clock: Clock, writes_per_s: float = inf) -> None:
        self.writes_per_s = writes_per_s
        self.is_duplex = False  # Whether a pod answers on its scheduler's connection, which it does not live.
        self.counts = Counter[str]()  # Of `messages`, `dials`, `packets` and `dropped` ones.
        self._fleet, self._clock, self._rng = fleet, clock, Random(0)
        self._connections: dict[tuple[str, str], _Connection] = {}
        self._free_s: dict[tuple[str, str], float] = defaultdict(float)

    def open(self, *, of_pods: bool = False) -> int:
        """How many there are on all links, or only of those with a pod at an end."""
        since_s = self._clock.now_s - _UNUSED_S
        found = [each for each in self._connections.values() if each.is_open and each.used_s > since_s]
        return sum(each.has_pod for each in found) if of_pods else len(found)

    def write(
        self, sender: Member, receiver: Member, size_bytes: int, then: Callable[..., None], *args: Any
    ) -> None:
        """Calls `then(*args)` as the message enters the link, or never if its dial fails."""
        now_s, names = self._clock.now_s, (sender.name, receiver.name)
        if self.is_duplex and sender.role in POD_ROLES:
            names = receiver.name, sender.name
        if (each := self._connections.get(names)) is None:
            link = min(sender.region, receiver.region), max(sender.region, receiver.region)
            has_pod = sender.role in POD_ROLES or receiver.role in POD_ROLES
            each = self._connections[names] = _Connection(link, has_pod)
        self.counts["messages"] += 1
        each.is_open = (each.is_open and now_s - each.used_s < _UNUSED_S) or self._is_kept(sender, receiver)
        each.used_s = now_s
        each.unsent.append((size_bytes, then, args))
        if each.is_busy:
            return
        if each.is_open:
            self._flush(each)
        else:
            self.counts["dials"] += 1
            each.is_busy, at_s = True, max(now_s, each.dial_at_s)
            self._clock.call_at(at_s, self._dial, each, 0, at_s + HANDSHAKE_S, _FIRST_SYN_S)

    def _is_kept(self, one: Member, other: Member) -> bool:
        """Live, the schedulers of paired cells keep asking each other for their rosters."""
        is_paired = other.cell == one.cell % self._fleet.cells_in(other.region)
        return is_paired and one.role == other.role == "scheduler"

    def _wait_s(self, link: tuple[str, str], writes: float) -> float | None:
        """Returns None if the packet is dropped."""
        now_s = self._clock.now_s
        wait_s = max(self._free_s[link] - now_s, 0.0)
        is_dropped = wait_s > _QUEUE_S * (0.5 + self._rng.random())
        busy_s = (_DROPPED_WRITES if is_dropped else writes) / self.writes_per_s
        self._free_s[link] = now_s + min(wait_s + busy_s, 2 * _QUEUE_S)
        self.counts["packets"] += 1
        self.counts["dropped"] += is_dropped
        return None if is_dropped else wait_s

    def _flush(self, each: _Connection) -> None:
        clock, size_bytes = self._clock, sum([size_bytes for size_bytes, _, _ in each.unsent])
        if (wait_s := self._wait_s(each.link, 1 + size_bytes / _BYTES_OF_A_WRITE)) is None:
            each.is_busy = True
            clock.call_at(clock.now_s + _RETRANSMIT_S, self._flush, each)
            return
        unsent, each.unsent, each.is_busy = each.unsent, [], False
        each.left_s = max(each.left_s, clock.now_s + wait_s)
        for _, then, args in unsent:
            clock.call_at(each.left_s, then, *args)

    def _dial(self, each: _Connection, step: int, until_s: float, syn_s: float) -> None:
        clock = self._clock
        if clock.now_s >= until_s:
            each.unsent, each.is_busy, each.dial_at_s = [], False, clock.now_s + _REDIAL_S
        elif step == _DIAL_STEPS:
            each.is_open = True
            self._flush(each)
        elif (wait_s := self._wait_s(each.link, _WRITES_FOR_A_STEP)) is None:
            at_s = min(clock.now_s + (_RETRANSMIT_S if step else syn_s), until_s)
            clock.call_at(at_s, self._dial, each, step, until_s, 2 * syn_s)
        else:
            way_s = self._fleet.rtt_s(*each.link) / 2 * bool(step)
            clock.call_at(clock.now_s + wait_s + way_s, self._dial, each, step + 1, until_s, syn_s)
