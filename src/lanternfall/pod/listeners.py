"""Chooses the schedulers that a pod reports to: its cell's, and others as well while those seem to be gone."""

from collections.abc import Mapping
from math import inf
from typing import NamedTuple

from lanternfall.protocol.cells import EXCUSED_S, counterparts, nearest_schedulers
from lanternfall.protocol.node import Member, Node, NodeIO
from lanternfall.protocol.serving import TokenFrame

_DOWN_S = 10.0  # Longer than the wait before a refused connection is tried again.
# In seconds that the pod has been running without an answer. One scheduler is asked first, and then all.
_ASK_AFTER_S = 5
_GONE_AFTER_S = 10
_HANDOVER_S = 3.0  # For the rest of the region to begin following a cell whose schedulers are back.


class _Excuse(NamedTuple):
    watcher: str
    member: Member | None
    until_s: float


class _Audience:
    """The schedulers of one cell. The dead stay listed for a while, or for as long as the store is away."""

    def __init__(self, io: NodeIO, names: list[str], unheard_s: int = 0) -> None:
        self.names = names
        self._io = io
        self._down_s: dict[str, float] = {}  # When the connection to each last broke or was refused.
        self._unheard_s = unheard_s  # Since any of them last showed that it listens.

    def rename(self, names: list[str]) -> None:
        self.names = names
        self._down_s = {name: at_s for name, at_s in self._down_s.items() if name in names}

    @property
    def is_gone(self) -> bool:
        if self._unheard_s >= _GONE_AFTER_S:
            return True
        since_s = self._io.now_s() - _DOWN_S
        return bool(self._down_s) and all(self._down_s.get(name, since_s) > since_s for name in self.names)

    def on_peer_down(self, name: str) -> None:
        if name in self.names:
            self._down_s[name] = self._io.now_s()

    def on_listening(self, name: str) -> None:
        if name in self.names:
            self._unheard_s = 0

    def check(self, turn: int) -> None:
        """A frozen scheduler breaks no connection, so only its silence can show it."""
        self._unheard_s += 1
        if self._unheard_s == _ASK_AFTER_S and self.names:
            self._io.send(self.names[turn % len(self.names)], TokenFrame(b"", wants_answer=True))
        elif self._unheard_s > _ASK_AFTER_S:
            self._io.broadcast(self.names, TokenFrame(b"", wants_answer=True))


class Listeners:
    """While its schedulers are gone, a pod tries each other cell in turn, and then other regions."""

    def __init__(self, pod: Node) -> None:
        self._pod = pod
        self._io = pod.io
        self._members: Mapping[str, Member] = {}
        self._schedulers: list[Member] | None = None
        self._own = _Audience(pod.io, [])
        self._others: list[list[str]] = []
        self._adopter: _Audience | None = None
        self._tried = 0
        self._former: list[str] = []
        self._former_until_s = -inf
        self._excused: dict[str, _Excuse] = {}  # By scheduler.

    def direct_names(self) -> list[str]:
        """Leaves out those that hear of this pod from a watcher, as long as it reports to that."""
        names = self.names()
        excused, direct = self._excused, set(names).difference(self._excused)
        return [name for name in names if name in direct or excused[name].watcher not in direct]

    def report_via(self, scheduler: str, watcher: str) -> None:
        self._excused.pop(scheduler, None)
        if watcher:
            member = self._pod.members.get(scheduler)
            self._excused[scheduler] = _Excuse(watcher, member, self._io.now_s() + EXCUSED_S)

    def _review_excuses(self, down: str = "") -> None:
        """A scheduler that has restarted has asked for no such relay."""
        now_s, members = self._io.now_s(), self._pod.members
        self._excused = {
            name: each
            for name, each in self._excused.items()
            if down not in (name, each.watcher) and each.watcher in members
            if now_s < each.until_s and each.member == members.get(name)
        }

    def names(self) -> list[str]:
        self._read_members()
        if not self._own.is_gone:
            self._adopter = None
            self._tried = 0
            if self._io.now_s() < self._former_until_s:
                return self._own.names + self._former
            return self._own.names
        if self._adopter is None or self._adopter.is_gone:
            self._adopter = _Audience(self._io, self._others[self._tried % len(self._others)], _ASK_AFTER_S)
            self._tried += 1
        return sorted({*self._own.names, *self._adopter.names})

    def on_peer_down(self, name: str) -> None:
        self._review_excuses(name)
        for audience in self._audiences():
            audience.on_peer_down(name)

    def on_listening(self, name: str) -> None:
        for audience in self._audiences():
            audience.on_listening(name)

    def check(self, turn: int) -> None:
        """Called each second."""
        self._review_excuses()
        for audience in self._audiences():
            audience.check(turn)

    def _audiences(self) -> list[_Audience]:
        """The only choice that is left is not worth watching."""
        return [self._own, self._adopter] if self._adopter and len(self._others) > 1 else [self._own]

    def _read_members(self) -> None:
        if self._members is self._pod.members:
            return
        self._members = members = self._pod.members
        schedulers = [each for each in members.values() if each.role == "scheduler"]
        if schedulers == self._schedulers:
            return
        self._review_excuses()
        me, self._schedulers = self._io.me, schedulers
        last_resort = counterparts(schedulers, me)
        own, *others = nearest_schedulers(schedulers, me) or [last_resort]
        self._former = [name for name in self._former if name not in own]
        if former := [name for name in self._own.names if name in members and name not in own]:
            self._former = former
            self._former_until_s = self._io.now_s() + _HANDOVER_S
        self._own.rename(own)
        self._others = [*others, last_resort]
        if self._adopter:
            self._adopter.rename(self._others[(self._tried - 1) % len(self._others)])
