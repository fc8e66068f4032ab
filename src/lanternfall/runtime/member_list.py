"""One node's list of members: what the store and schedulers say, checked against what the node hears itself.

Serving must go on while those sources are away or wrong. So a node does not forget a peer that still talks to it.
"""

from collections import Counter
from collections.abc import Callable, Collection, Iterable
from typing import NamedTuple

from lanternfall.config.settings import models_agree
from lanternfall.protocol.node import POD_ROLES, Member

SUSPECT_S = 5.0
STORE = ""  # As a source. Any other source is named after a scheduler.
_HEARD_S = 2.0
_CLOSE_STARTS_S = 5.0  # No handshake takes longer.


class Start(NamedTuple):
    """One run of a node."""

    member: Member
    at_s: float | None  # On some one clock, to which each node's own uptime was applied. `None` if unknown.

    def replaces(self, other: "Start") -> bool:
        """Whether this is the later of two runs under one name.

        Incarnations come from each node's own clock, which may be wrong. So they decide only between starts that
        are too close for the delay of a message to be ruled out.
        """
        if self.member == other.member:
            return False
        if self.at_s is not None and other.at_s is not None and abs(self.at_s - other.at_s) > _CLOSE_STARTS_S:
            return self.at_s > other.at_s
        return self.member.incarnation > other.member.incarnation


class MemberList:
    """Merges what several sources list.

    A join counts at once. A member that no source lists any more is only a suspect for a while, since it may be
    about to rejoin, and is kept for as long as it still talks to us. So when a partition heals, a region that was
    cut off does not forget its own pods because other regions could not hear them.

    An *outsider* is a pod that no source is expected to list, because its cell is not one that this node watches.
    It is known from a handshake or a look-up, and only for as long as there is a connection with it.
    """

    def __init__(
        self,
        me: Member,
        known: Iterable[Member],
        heard_at_s: Callable[[Member], float],
        regions: Collection[str] | None = None,
        is_watched: Callable[[Member], bool] = lambda member: True,
    ) -> None:
        """Members of other `regions`, or with another model, are passed over: those are of another fleet file."""
        self._me = me
        self._heard_at_s = heard_at_s
        self._regions = regions
        self._is_watched = is_watched
        self.members: dict[str, Member] = {}
        # These four follow `members`. Every pod hears of each change, and must not walk the whole region for it.
        self.schedulers: dict[str, Member] = {}
        self.sender_counts = Counter[tuple[int, ...]]()  # How many of this region's members state each.
        self.pods_here = 0  # In this region.
        self._unlisted: set[str] = set()  # By no source.
        self.changes = 0
        self.superseded: set[str] = set()  # Names that have gone, or started again. Its reader clears it.
        self._checked_changes = -1
        self._outsiders: tuple[int, frozenset[str]] = (-1, frozenset())  # As of that many changes.
        self.my_successor = ""  # The address of a newer node that has taken this one's name.
        self._lists: dict[str, dict[str, Member]] = {}  # By source, and then by name.
        self._sources: dict[str, tuple[str, ...]] = {}  # By name.
        # By name: what a source lists instead, and since when.
        self._suspects: dict[str, tuple[Member | None, float]] = {}
        self._in_touch_since_s = 0.0
        self._grace_until_s = 0.0
        for member in (*filter(self._belongs, known), me):
            self._set(member.name, member)
        self.changes = 0

    @property
    def has_suspects(self) -> bool:
        return bool(self._suspects)

    def hears(self, member: Member, now_s: float) -> bool:
        return now_s - self._heard_at_s(member) < _HEARD_S

    def may_be_gone(self, member: Member, now_s: float) -> bool:
        """Such a member must not be passed on, or two nodes would keep giving it back to each other."""
        return member.name in self._suspects and not self.hears(member, now_s)

    def sources_of(self, name: str) -> tuple[str, ...]:
        return self._sources.get(name, ())

    def is_outsider(self, name: str) -> bool:
        member = self.members.get(name)
        return member is not None and name not in self._sources and not self._is_watched(member)

    def outsiders(self) -> frozenset[str]:
        if self._outsiders[0] != self.changes:
            self._outsiders = self.changes, frozenset(filter(self.is_outsider, self._unlisted))
        return self._outsiders[1]

    def forget(self, name: str) -> None:
        self._set(name, None)

    def met(self, member: Member, *, is_replacement: bool = False) -> None:
        """Notes a handshake, or the answer to a look-up. A replacement is known to be the latest of its name."""
        known = self.members.get(member.name)
        is_newer = known is None or is_replacement or member.incarnation > known.incarnation
        if member.name != self._me.name and is_newer and self._belongs(member):
            self._set(member.name, member)

    def joined(self, member: Member, now_s: float, source: str = STORE) -> None:
        if member.name == self._me.name:
            return
        if not self._belongs(member):
            self.expired(member.name, now_s, source)  # An earlier start of it may be listed here.
            return
        self.changes += self.is_outsider(member.name)
        self._lists.setdefault(source, {})[member.name] = member
        if source not in self.sources_of(member.name):
            self._sources[member.name] = (*self.sources_of(member.name), source)
            self._unlisted.discard(member.name)
        self.met(member)
        self._review(member.name, now_s)

    def left(self, member: Member) -> None:
        """Notes that the member shut down in good order."""
        for source in self.sources_of(member.name):
            if self._lists[source][member.name] == member:
                self._unlist(member.name, source)
        if self.members.get(member.name) == member != self._me:
            self._set(member.name, None)

    def expired(self, name: str, since_s: float, source: str = STORE) -> None:
        if name == self._me.name:
            # This node was cut off, and those cut off with it may take longer to find the store again.
            self._grace_until_s = since_s + 2 * SUSPECT_S
        else:
            self._unlist(name, source)
            self._review(name, since_s)

    def listed(self, names: Collection[str], now_s: float, source: str = STORE) -> None:
        """Notes that a source lists only these. The rest get longer than usual, since it may have lost its list."""
        for name in self._lists.get(source, {}).keys() - names:
            self.expired(name, now_s + 2 * SUSPECT_S, source)
        if source == STORE:
            self._suspect_the_unlisted(now_s)

    def back_in_touch(self, now_s: float) -> None:
        """Restarts every suspect's time, since until now it could not have rejoined either."""
        self._in_touch_since_s = now_s

    def settle(self, now_s: float) -> None:
        """Drops the suspects whose time is up. Call it only while the store answers."""
        self._suspect_the_unlisted(now_s)
        from_s = max(self._in_touch_since_s, self._grace_until_s)
        for name, (instead, since_s) in list(self._suspects.items()):
            if self.is_outsider(name):  # It may just have gone back to its own cell.
                del self._suspects[name]
                self.changes += 1
            elif now_s - max(since_s, from_s, self._heard_at_s(self.members[name])) > SUSPECT_S:
                self._set(name, instead)

    def _suspect_the_unlisted(self, now_s: float) -> None:
        """Those are known only from this node's disk, or from a handshake."""
        if self._checked_changes == self.changes:
            return
        self._checked_changes = self.changes
        for name in self._unlisted - self._suspects.keys() - {self._me.name}:
            if self._is_watched(self.members[name]):
                self._suspects[name] = None, now_s + 2 * SUSPECT_S

    def _review(self, name: str, since_s: float) -> None:
        listed = [self._lists[source][name] for source in self.sources_of(name)]
        if name not in self.members or self.members[name] in listed:
            self._suspects.pop(name, None)
        else:  # What is listed, if anything, is a stale record, or a new start with its clock set back.
            self._suspects[name] = max(listed, key=lambda each: each.incarnation, default=None), since_s

    def _unlist(self, name: str, source: str) -> None:
        if source not in self.sources_of(name):
            return
        if others := tuple(each for each in self._sources.pop(name) if each != source):
            self._sources[name] = others
        elif name in self.members:
            self._unlisted.add(name)
        del self._lists[source][name]
        if not self._lists[source]:
            del self._lists[source]

    def _belongs(self, member: Member) -> bool:
        is_in_region = self._regions is None or member.region in self._regions
        return is_in_region and models_agree(member.model_digest, self._me.model_digest)

    def _set(self, name: str, member: Member | None) -> None:
        self._suspects.pop(name, None)
        self.changes += 1
        if name in self.members:
            self.superseded.add(name)
        for each, change in ((self.members.get(name), -1), (member, 1)):
            if each and each.region == self._me.region:
                self.sender_counts[each.sender_counts] += change
                self.pods_here += change * (each.role in POD_ROLES)
        if member and member.role == "scheduler":
            self.schedulers[name] = member
        else:
            self.schedulers.pop(name, None)
        if member is None:
            del self.members[name]
            self._unlisted.discard(name)
        else:
            self.members[name] = member
            if name not in self._sources:
                self._unlisted.add(name)
