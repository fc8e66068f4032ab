"""A scheduler's service to its pods: it lists them, tells them of other members, and uses the store for them."""

from collections import deque
from collections.abc import Callable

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
from lanternfall.protocol.node import POD_ROLES, Member, StoreEntry
from lanternfall.runtime.registry.roster import RECENT_S, Roster
from lanternfall.runtime.registry.watcher import TICK_S, MemberIO, Watcher

# Silence is counted in ticks, so that a scheduler which was frozen expires nobody as it wakes.
_SILENT_TICKS = round(10 / TICK_S)
_MANY_MEMBERS = 200
_NEWS_PER_TICK = round(25 * TICK_S)  # Messages about one roster, on average, in a large fleet.
_LONG_PAGE, _REPEAT_TICKS = 50, round(5 / TICK_S)


class Registrar(Watcher):
    def __init__(self, io: MemberIO, has_store: Callable[[], bool]) -> None:
        super().__init__(io)
        self._has_store = has_store
        self._registered = Roster(io.rng)
        self._for_pods = Roster(io.rng)  # This scheduler's member list, less its outsiders.
        self._ticks = 0
        self._renewed_at: dict[str, int] = {}  # The tick of each pod's last question.
        # The cursors of those who are up to date, by name. They are sent changes without asking again.
        self._waiting: dict[Roster, dict[str, AskMembers]] = {self._registered: {}, self._for_pods: {}}
        self._quiet_until = dict.fromkeys(self._waiting, 0)  # A tick.
        self._long_pages: dict[str, tuple[AskMembers, int]] = {}  # By asker: its question, and the tick.
        self._recent_ends = deque([self._for_pods.end], round(RECENT_S / TICK_S))
        self._non_pods: list[Member] = []
        self._has_news_for_pods = False
        self.handlers |= {
            AskRegistrar: self._on_ask_registrar,
            AskMembers: self._on_ask_members,
            Deregister: self._on_deregister,
            AskAddress: self._on_ask_address,
            AskStore: self._on_ask_store,
        }

    def pods(self, only: str | None = None) -> list[Member]:
        """Returns this cell's pods and those registered with its schedulers, or else only the one named."""
        member_list = self._io.member_list
        if only is not None:
            return [member_list.members[only]] if only in member_list.members else []
        in_cell = {name for name, each in member_list.members.items() if self._io.scope.is_in_cell(each)}
        return [
            member
            for name, member in member_list.members.items()
            if member.role in POD_ROLES and not in_cell.isdisjoint((name, *member_list.sources_of(name)))
        ]

    def _tick(self) -> None:
        self._ticks += 1
        self._expire_the_silent()
        super()._tick()
        self._recent_ends.append(self._for_pods.end)
        self._long_pages = {
            name: each for name, each in self._long_pages.items() if self._ticks - each[1] < _REPEAT_TICKS
        }
        self._send_changes(self._registered)
        # Among many, news of other pods waits for each pod's next renewal, or it would wake them all together.
        if self._has_news_for_pods:
            self._has_news_for_pods = False
            self._send_changes(self._for_pods)

    def _send_changes(self, roster: Roster) -> None:
        if self._ticks < self._quiet_until[roster]:
            return
        waiting = self._waiting[roster]
        behind = [name for name, cursor in waiting.items() if cursor.sequence != roster.sequence]
        self._quiet_until[roster] = self._ticks + self._io.scope.is_large * len(behind) // _NEWS_PER_TICK
        for name in behind:
            cursor = waiting.pop(name)
            if name in self._io.member_list.members:
                self._send_page(name, roster, cursor)

    def _send_page(self, name: str, roster: Roster, cursor: AskMembers) -> None:
        self._io.send(name, page := roster.page_after(cursor, self._has_store()))
        if len(page.changes) >= _LONG_PAGE:
            self._long_pages[name] = cursor, self._ticks
        if page.is_followed:
            self._waiting[roster][name] = roster.end
        else:
            self._waiting[roster].pop(name, None)

    def _expire_the_silent(self) -> None:
        io = self._io
        for name in [name for name, at in self._renewed_at.items() if self._ticks - at > _SILENT_TICKS]:
            del self._renewed_at[name]
            self._waiting[self._for_pods].pop(name, None)
            if member := self._registered.members.get(name):
                self._registered.note(member, "expired")
                io.member_list.expired(name, io.now_s(), io.me.name)

    def _on_list_changed(self) -> None:
        super()._on_list_changed()
        members = dict(self._io.member_list.members)
        for name in self._io.member_list.outsiders():
            del members[name]
        self._for_pods.replace(members)
        non_pods = [member for member in members.values() if member.role not in POD_ROLES]
        self._has_news_for_pods |= non_pods != self._non_pods or len(members) < _MANY_MEMBERS
        self._non_pods = non_pods

    def _on_ask_registrar(self, sender: str, _: AskRegistrar) -> None:
        recent = self._recent_ends[0]
        self._io.send(sender, TellRegistrar(self._has_store(), recent.epoch, recent.sequence))

    def _on_ask_members(self, sender: str, cursor: AskMembers) -> None:
        if (member := self._io.caller_named(sender)) is None:
            return
        roster = self._registered
        if member.role in POD_ROLES:
            self._register(member)
            roster = self._for_pods
        if self._io.scope.is_large and self._long_pages.get(sender, (None,))[0] == cursor:
            # That page is probably still on its way, and whatever delays it would only get worse.
            self._io.send(sender, TellMembers(cursor.epoch, 0, 0, [], False, self._has_store()))
        else:
            self._send_page(sender, roster, cursor)

    def _register(self, pod: Member) -> None:
        io = self._io
        self._renewed_at[pod.name] = self._ticks
        if self._registered.members.get(pod.name) != pod:
            if not self._for_pods.has_had(pod):  # It is new. News of one that has only moved can wait.
                self._quiet_until[self._registered] = 0
            self._registered.note(pod, "joined")
            io.member_list.joined(pod, io.now_s(), io.me.name)

    def _on_deregister(self, _: str, message: Deregister) -> None:
        self._registered.note(message.member, "joined")  # Its registrar may have stopped before it.
        self._registered.note(message.member, "left")
        self._io.member_list.expired(message.member.name, self._io.now_s(), self._io.me.name)
        self._io.member_list.left(message.member)

    def _on_ask_address(self, sender: str, question: AskAddress) -> None:
        member_list = self._io.member_list
        member = member_list.members.get(question.name)
        if member and not (
            member_list.is_outsider(member.name) or member_list.may_be_gone(member, self._io.now_s())
        ):
            self._io.send(sender, TellAddress(member, question.for_pod))
        elif sender in self._registered.members:
            self.look_up(question.name, for_pod=sender)

    def _on_ask_store(self, sender: str, ask: AskStore) -> None:
        def on_read(entry: StoreEntry | None) -> None:
            self._io.send(sender, TellStore(ask.question, entry))

        def on_written(revision: int | None) -> None:
            on_read(None if revision is None else StoreEntry(b"", revision))

        if ask.value is None:
            self._io.store.read(ask.key, on_read)
        else:
            self._io.store.swap(ask.key, ask.value, ask.revision, on_written)
