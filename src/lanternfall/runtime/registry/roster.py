"""A list of members that other nodes copy, a page of changes at a time."""

from collections.abc import Mapping
from itertools import takewhile
from random import Random

from lanternfall.protocol.members import AskMembers, MemberChange, MemberState, TellMembers
from lanternfall.protocol.node import Member
from lanternfall.runtime.member_list import MemberList

_PAGE = 200  # About 30 KB, which any scheduler may send over any link.
_MAX_DEPARTURES = 1000
# A pod that moves is told the changes of so long. It may have spent 20 s with a registrar that had lost the store.
RECENT_S = 25.0


class Roster:
    """Keeps the last change of each name, in the order of those changes."""

    def __init__(self, rng: Random) -> None:
        self._rng = rng
        self._epoch = rng.getrandbits(62) + 1
        self._changes: dict[str, tuple[int, MemberChange]] = {}
        self.sequence = 1  # So that even an empty roster's cursor differs from one that has read nothing.
        self.members: dict[str, Member] = {}

    def note(self, member: Member, state: MemberState) -> None:
        if (self.members.get(member.name) == member) == (state == "joined"):
            return
        if state == "joined":
            self.members[member.name] = member
        else:
            del self.members[member.name]
        self.sequence += 1
        self._changes.pop(member.name, None)
        self._changes[member.name] = self.sequence, MemberChange(member, state)
        if len(self._changes) - len(self.members) > _MAX_DEPARTURES:
            self._changes = {name: each for name, each in self._changes.items() if name in self.members}
            self._epoch = self._rng.getrandbits(62) + 1  # A copy that missed a departure must begin again.

    def has_had(self, member: Member) -> bool:
        return member.name in self._changes and self._changes[member.name][1].member == member

    def replace(self, members: Mapping[str, Member]) -> None:
        for name in self.members.keys() - members.keys():
            self.note(self.members[name], "expired")
        for name, member in members.items():
            if self.members.get(name) is not member:
                self.note(member, "joined")

    @property
    def end(self) -> AskMembers:
        return AskMembers(self._epoch, self.sequence)

    def page_after(self, cursor: AskMembers, has_store: bool) -> TellMembers:
        after = cursor.sequence if cursor.epoch == self._epoch else 0
        newer = list(takewhile(lambda each: each[0] > after, reversed(self._changes.values())))
        page = newer[: -_PAGE - 1 : -1]
        has_more = len(newer) > len(page)
        sequence = page[-1][0] if has_more else self.sequence
        changes = [each for _, each in page]
        return TellMembers(self._epoch, after, sequence, changes, has_more, has_store, not has_more)


class RosterCopy:
    """Feeds a member list from a roster's pages, which may be lost, repeated or out of order."""

    def __init__(self, member_list: MemberList, source: str, delay_s: float = 0.0) -> None:
        """`delay_s` is how long the source has suspected a member by the time that it reports an expiry."""
        self._member_list = member_list
        self._source = source
        self._delay_s = delay_s
        self._read_so_far: set[str] | None = None  # Only during a read of the whole roster.
        self.cursor = AskMembers(0, 0)
        self.has_read_all = False  # Of any roster, at any time.

    def move_to(self, cursor: AskMembers) -> None:
        """What was listed stays so, until a read from the start has ended without it."""
        self.cursor, self._read_so_far = cursor, None

    def take(self, page: TellMembers, now_s: float) -> bool:
        """Returns whether the page moved the cursor on."""
        after = self.cursor.sequence if page.epoch == self.cursor.epoch else 0
        if not page.after <= after < page.sequence:  # It may overlap, since it has only last changes.
            return False
        self.cursor = AskMembers(page.epoch, page.sequence)
        if not after:
            self._read_so_far = set()
        for change in page.changes:
            if change.state == "joined":
                self._member_list.joined(change.member, now_s, self._source)
                continue
            self._member_list.expired(change.member.name, now_s - self._delay_s, self._source)
            if change.state == "left":
                self._member_list.left(change.member)
        if self._read_so_far is not None:
            self._read_so_far.update(change.member.name for change in page.changes)
            if not page.has_more:
                self._member_list.listed(self._read_so_far, now_s, self._source)
                self._read_so_far, self.has_read_all = None, True
        return True
