"""Copies the rosters of the schedulers whose pods a scheduler, a gate or a controller must know."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Protocol

from lanternfall.protocol.members import AskAddress, TellAddress, TellMembers
from lanternfall.protocol.node import Member, NodeIO
from lanternfall.runtime.member_list import MemberList
from lanternfall.runtime.registry.roster import RosterCopy
from lanternfall.runtime.registry.scope import Scope

TICK_S = 0.25
_ASK_EVERY_S = 4.0  # Only to make up for losses and restarts, since a scheduler sends changes as they happen.
_FIRST_ASK_EVERY_S = 1.0
_ASKS_PER_S = 4  # Of all the schedulers that a node of a large fleet watches.
_ASKED_FOR_AN_ADDRESS = 2


class MemberIO(NodeIO, Protocol):
    """A `NodeIO` that also gives access to the node's member list."""

    member_list: MemberList
    scope: Scope

    def notify_members(self) -> None:
        """Tells the core, if the member list has changed."""

    def caller_named(self, name: str) -> Member | None:
        """Returns the run of that node which spoke last, even if the member list has another."""


@dataclass
class _Watch:
    scheduler: Member
    copy: RosterCopy
    answered_s: float
    ask_at_s: float = 0.0


class Watcher:
    """A roster's pods stay listed for as long as its scheduler does. By then they have registered with another."""

    def __init__(self, io: MemberIO) -> None:
        self._io = io
        self._watches: dict[str, _Watch] = {}
        self._seen_changes = -1
        self.handlers: dict[type, Callable[[str, Any], None]] = {
            TellMembers: self._on_members,
            TellAddress: self._on_address,
        }

    def start(self) -> None:
        self._io.call_at(self._io.now_s() + TICK_S, self.start)
        self._tick()

    def look_up(self, name: str, for_pod: str = "") -> None:
        io, now_s = self._io, self._io.now_s()
        for cell in io.scope.who_may_know(name, [watch.scheduler for watch in self._watches.values()]):
            cell.sort(key=lambda each: (not io.member_list.hears(each, now_s), io.rng.random()))
            io.broadcast([each.name for each in cell[:_ASKED_FOR_AN_ADDRESS]], AskAddress(name, for_pod))

    @property
    def _ask_every_s(self) -> float:
        return max(_ASK_EVERY_S, self._io.scope.asks_seldom * len(self._watches) / _ASKS_PER_S)

    def _tick(self) -> None:
        io = self._io
        if self._seen_changes != io.member_list.changes:
            self._seen_changes = io.member_list.changes
            self._on_list_changed()
        now_s = io.now_s()
        for name, watch in self._watches.items():
            if now_s >= watch.ask_at_s:
                self._ask(name, watch)

    def _on_list_changed(self) -> None:
        io = self._io
        io.notify_members()
        wanted = {
            member.name: member
            for member in io.member_list.schedulers.values()
            if member != io.me and io.scope.watches_cell_of(member)
        }
        for name in self._watches.keys() - wanted.keys():
            # In a large fleet it may have run for long after its last answer.
            ran_until_s = self._watches.pop(name).answered_s + io.scope.asks_seldom * self._ask_every_s
            io.member_list.listed((), min(ran_until_s, io.now_s()), name)
        for name, member in wanted.items():
            if name not in self._watches or self._watches[name].scheduler != member:
                self._watches[name] = _Watch(member, RosterCopy(io.member_list, name), io.now_s())

    def _ask(self, name: str, watch: _Watch) -> None:
        interval_s = self._ask_every_s if watch.copy.cursor.epoch else _FIRST_ASK_EVERY_S
        watch.ask_at_s = self._io.now_s() + interval_s * self._io.rng.uniform(0.5, 1)
        self._io.send(name, watch.copy.cursor)

    def _on_members(self, sender: str, page: TellMembers) -> None:
        if watch := self._watches.get(sender):
            watch.answered_s = self._io.now_s()
            if watch.copy.take(page, watch.answered_s) and not page.is_followed:
                self._ask(sender, watch)
            elif page.changes and (
                page.epoch != watch.copy.cursor.epoch or page.sequence > watch.copy.cursor.sequence
            ):
                watch.ask_at_s = min(watch.ask_at_s, watch.answered_s + TICK_S)  # An earlier page was lost.

    def _on_address(self, _: str, answer: TellAddress) -> None:
        if answer.for_pod:
            self._io.send(answer.for_pod, TellAddress(answer.member))
        else:
            self._io.member_list.met(answer.member)
            self._io.notify_members()
