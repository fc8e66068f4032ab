"""Keeps a pod registered with a scheduler, through which it learns of other members and reaches the store."""

from collections.abc import Callable
from math import inf
from typing import Any

from lanternfall.protocol.cells import nearest_schedulers
from lanternfall.protocol.members import (
    AskAddress,
    AskMembers,
    AskRegistrar,
    AskStore,
    Deregister,
    TellAddress,
    TellMembers,
    TellRegistrar,
    TellStore,
)
from lanternfall.protocol.node import Member, StoreEntry
from lanternfall.runtime.member_list import STORE, SUSPECT_S
from lanternfall.runtime.registry.roster import RECENT_S, RosterCopy
from lanternfall.runtime.registry.scope import Distance
from lanternfall.runtime.registry.watcher import MemberIO

_RENEW_S, _RENEW_IN_A_LARGE_FLEET_S = 1.0, 2.0
# These three are counted in renewals, so that a pod which was frozen blames nobody as it wakes.
_UNANSWERED = 2  # Then the pod asks the rest of its cell.
_CELL_UNANSWERED = 4  # Then it asks beyond its cell too.
_STORELESS = 8  # In a large fleet, a registrar that has lost the store is kept for so many.
_REREAD_S = 60.0  # On average, after a pod of a large fleet has moved.
_MAX_ASKED = 4
_STORE_CALL_S = 5.0  # Longer than a scheduler waits for the store.
_REGISTRAR = "the registrar"  # The member list's one source, whichever scheduler that is.


class Registration:
    """A pod prefers the nearest scheduler that answers, and among those one that the store answers.

    Pods move when schedulers are overloaded, which a long list for each would make worse. So a pod of a large
    fleet keeps its list, and goes on from its new registrar's recent changes. It reads all of that one's list
    only once it has stayed for a while.
    """

    def __init__(self, io: MemberIO, in_step: Callable[[float], float] = float) -> None:
        self._io, self._in_step = io, in_step
        self._copy = RosterCopy(io.member_list, _REGISTRAR, delay_s=SUSPECT_S)
        self._registrar: Member | None = None
        self._has_store = False
        self._unanswered = self._storeless = 0
        self._renew_s = _RENEW_IN_A_LARGE_FLEET_S if io.scope.is_large else _RENEW_S
        self._reread_at_s, self._told_s = inf, -inf
        self._schedulers: dict[Distance, list[str]] = {}
        self._seen_schedulers: dict[str, Member] = {}
        self._namesake: Member | None = None  # A pod of another cell that is listed under this one's name.
        self._store_calls: dict[int, Callable[[StoreEntry | None], None]] = {}
        self.handlers: dict[type, Callable[[str, Any], None]] = {
            TellRegistrar: self._on_offer,
            TellMembers: self._on_members,
            TellAddress: self._on_address,
            TellStore: lambda _, answer: self._end_store_call(answer.question, answer.entry),
        }

    @property
    def registrar(self) -> str:
        """The scheduler that this pod is registered with. It is empty while none answers."""
        return self._registrar.name if self._registrar and self._unanswered <= _UNANSWERED else ""

    @property
    def in_touch(self) -> bool:
        """Whether a scheduler answers this pod, and the store answers that scheduler."""
        return bool(self.registrar) and self._has_store

    def start(self) -> None:
        io = self._io
        io.call_at(io.now_s() + self._in_step(self._renew_s * io.rng.uniform(0.9, 1.1)), self.start)
        self._unanswered += 1
        self._storeless = 0 if self._has_store else self._storeless + 1
        if io.now_s() > self._reread_at_s:
            self._copy.move_to(AskMembers(0, 0))
            self._reread_at_s = inf
        if self._registrar and self._registrar.name in io.member_list.members:
            io.send(self._registrar.name, self._copy.cursor)
        self.seek()
        if self.in_touch:
            # What a visit read there is no longer kept up to date.
            io.member_list.listed((), io.now_s(), STORE)
            io.member_list.settle(io.now_s())
        else:
            io.member_list.back_in_touch(io.now_s())
        io.notify_members()

    def seek(self) -> None:
        """Asks a few schedulers that would be better than the registrar, if there may be any."""
        rng = self._io.rng
        by_distance = self._schedulers_by_distance()
        if self._registrar and self.registrar:
            limit = self._io.scope.distance_to(self._registrar)
            asked = [rng.choice(names) for distance, names in by_distance.items() if distance < limit]
            lacks_store = not self._has_store and self._storeless >= _STORELESS * self._io.scope.is_large
            if lacks_store and Distance.CELL in by_distance:
                asked.append(rng.choice(by_distance[Distance.CELL]))
        else:
            nearest = by_distance[min(by_distance)] if by_distance else []
            asked = rng.sample(nearest, min(len(nearest), _MAX_ASKED))
            if self._unanswered > _CELL_UNANSWERED:
                asked += [rng.choice(names) for names in by_distance.values()]
        if self._namesake:  # A scheduler that both have dialled tells the older one to stop.
            cells = nearest_schedulers(self._io.member_list.members.values(), self._namesake)
            asked += cells[0] if cells else []
        self._io.broadcast([name for name in dict.fromkeys(asked) if name != self.registrar], AskRegistrar())

    def leave(self) -> None:
        told = {self.registrar, *self._schedulers_by_distance().get(Distance.CELL, ())} - {""}
        self._io.broadcast(sorted(told), Deregister(self._io.me))

    def look_up(self, name: str) -> None:
        if self.registrar:
            self._io.send(self.registrar, AskAddress(name))

    def read(self, key: str, then: Callable[[StoreEntry | None], None]) -> None:
        self._call_store(key, None, 0, then)

    def swap(self, key: str, value: bytes, revision: int, then: Callable[[int | None], None]) -> None:
        self._call_store(key, value, revision, lambda entry: then(entry.revision if entry else None))

    def _call_store(
        self, key: str, value: bytes | None, revision: int, then: Callable[[StoreEntry | None], None]
    ) -> None:
        io = self._io
        question = io.rng.getrandbits(63)
        self._store_calls[question] = then
        if self.registrar:
            io.send(self.registrar, AskStore(question, key, value, revision))
        wait_s = _STORE_CALL_S if self.registrar else _RENEW_S / 5
        io.call_at(io.now_s() + wait_s, self._end_store_call, question, None)

    def _end_store_call(self, question: int, entry: StoreEntry | None) -> None:
        if then := self._store_calls.pop(question, None):
            then(entry)

    def _schedulers_by_distance(self) -> dict[Distance, list[str]]:
        member_list = self._io.member_list
        if self._seen_schedulers != member_list.schedulers:
            self._seen_schedulers = dict(member_list.schedulers)
            self._schedulers = {}
            for member in member_list.schedulers.values():
                self._schedulers.setdefault(self._io.scope.distance_to(member), []).append(member.name)
        return self._schedulers

    def _on_offer(self, sender: str, offer: TellRegistrar) -> None:
        distance_to = self._io.scope.distance_to
        if (scheduler := self._io.caller_named(sender)) is None:
            return
        if self._registrar and self.registrar:
            present = distance_to(self._registrar), not self._has_store
            if (distance_to(scheduler), not offer.has_store) >= present:
                return
        is_recent = self._copy.has_read_all and self._io.now_s() < self._told_s + RECENT_S
        if scheduler != self._registrar and self._io.scope.is_large and is_recent and offer.epoch:
            self._copy.move_to(AskMembers(offer.epoch, offer.sequence))
            self._reread_at_s = self._io.now_s() + _REREAD_S * self._io.rng.uniform(0.5, 1.5)
        self._registrar = scheduler
        self._has_store = offer.has_store
        self._unanswered = 0
        self._io.send(sender, self._copy.cursor)

    def _on_members(self, sender: str, page: TellMembers) -> None:
        io = self._io
        if not self._registrar or sender != self._registrar.name:
            return
        self._has_store = page.has_store
        self._unanswered, self._told_s = 0, io.now_s()
        if not self._copy.take(page, io.now_s()):
            return
        if not page.is_followed:
            io.send(sender, self._copy.cursor)
        for change in page.changes:
            if change.member.name == io.me.name:
                is_elsewhere = change.state == "joined" and not io.scope.is_in_cell(change.member)
                self._namesake = change.member if is_elsewhere else None
        if not page.has_more:
            io.notify_members()

    def _on_address(self, _: str, answer: TellAddress) -> None:
        self._io.member_list.met(answer.member)
        self._io.notify_members()
