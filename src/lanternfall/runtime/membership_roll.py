"""One node's view of who is in the cluster: the store's word, weighed against what it hears for itself.

Good news counts at once. Word that a member has expired waits a little, since it may be about to rejoin, and
is not believed while that member is still talking to us. So when a partition heals, a region that was cut off
does not forget its own pods on the say of those who could not hear them.
"""

from collections.abc import Callable, Collection, Iterable

from lanternfall.protocol.node import Member

DOUBT_S = 5.0


class MemberList:
    def __init__(
        self,
        me: Member,
        known: Iterable[Member],
        heard_at_s: Callable[[Member], float],
        regions: Collection[str] | None = None,
    ) -> None:
        """Members of other `regions` are passed over: those were added to the fleet after this node started."""
        self._regions = regions
        self.members = {member.name: member for member in known} | {me.name: me}
        self.changes = 0
        self._me, self._heard_at_s = me, heard_at_s
        self._doubts: dict[str, tuple[Member | None, float]] = {}  # What the store says instead, since when.
        self._in_touch_since_s = self._patient_until_s = 0.0

    @property
    def has_doubts(self) -> bool:
        return bool(self._doubts)

    def met(self, member: Member) -> None:
        """It proved itself in a handshake."""
        known = self.members.get(member.name)
        if member.name != self._me.name and (known is None or member.incarnation > known.incarnation):
            self._set(member.name, member)

    def joined(self, member: Member, now_s: float) -> None:
        if self._regions is not None and member.region not in self._regions:
            return
        self.met(member)
        if self.members[member.name] == member:
            self._doubts.pop(member.name, None)
        elif member.name != self._me.name:  # Old news, or else a new start with its clock set back.
            self._doubts[member.name] = member, now_s

    def left(self, member: Member) -> None:
        """It said goodbye."""
        if self.members.get(member.name) == member != self._me:
            self._set(member.name, None)

    def expired(self, name: str, now_s: float) -> None:
        if name == self._me.name:
            # This node was cut off, and those cut off with it may take longer to find the store again.
            self._patient_until_s = now_s + 2 * DOUBT_S
        elif name in self.members:
            self._doubts[name] = None, now_s

    def listed(self, names: Collection[str], now_s: float) -> None:
        """The store holds only these. The rest get longer than usual: the store may have lost its disks."""
        for name in self.members.keys() - names - self._doubts.keys() - {self._me.name}:
            self.expired(name, now_s + 2 * DOUBT_S)

    def back_in_touch(self, now_s: float) -> None:
        """Doubts start afresh: until now those whom they concern could not have rejoined either."""
        self._in_touch_since_s = now_s

    def settle(self, now_s: float) -> None:
        """Call only while in touch with the store."""
        from_s = max(self._in_touch_since_s, self._patient_until_s)
        for name, (instead, since_s) in list(self._doubts.items()):
            if now_s - max(since_s, from_s, self._heard_at_s(self.members[name])) > DOUBT_S:
                self._set(name, instead)

    def _set(self, name: str, member: Member | None) -> None:
        self._doubts.pop(name, None)
        self.changes += 1
        if member is None:
            del self.members[name]
        else:
            self.members[name] = member
