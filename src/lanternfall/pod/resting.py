"""Decides when an idle pod *rests*: it then reports once a second, and not five times.

A pod rests only by leave of every scheduler that it reports to, since one of an earlier release would take it for
dead. Any message about work wakes it. So does a late timer, since schedulers find a pod that is short of CPU by the
lateness of its statuses. A scheduler that offers work to a resting pod asks whether it is there (`PodHealth`).
"""

from lanternfall.protocol.control import Load
from lanternfall.protocol.node import Member, Node
from lanternfall.protocol.serving import Listening, TokenFrame

_IDLE_STATUSES = 24  # In a row, before it rests: five seconds, which seldom pass between two requests.
_NEGLIGIBLE = 0.001  # Of a smoothed figure, which would fade more slowly at rest.


class RestPolicy:
    def __init__(self, pod: Node) -> None:
        self._pod = pod
        self._idle_statuses = 0
        # By scheduler: the incarnation that answered, and whether it gave leave.
        self._answers: dict[str, tuple[Member | None, bool]] = {}

    def note_activity(self) -> None:
        self._idle_statuses = 0

    def note_status(self, load: Load, *, has_work: bool) -> None:
        is_idle = load.open and not has_work and max(load.turned_away, load.fabric_fill) < _NEGLIGIBLE
        self._idle_statuses = self._idle_statuses + 1 if is_idle else 0

    def may_rest(self, listeners: list[str]) -> bool:
        """Another region's scheduler passes a pod's load on only while that is under a second old."""
        if self._idle_statuses < _IDLE_STATUSES or not listeners:
            return False
        members, here = self._pod.members, self._pod.io.me.region
        for name in listeners:
            member, gave_leave = self._answers.get(name, (None, False))
            if not (gave_leave and member and member == members.get(name) and member.region == here):
                return False
        return True

    def ask_for_leave(self, listeners: list[str]) -> None:
        """Called each second."""
        if self._idle_statuses >= _IDLE_STATUSES // 2:
            members = self._pod.members
            self._answers = {
                name: each for name, each in self._answers.items() if each[0] == members.get(name)
            }
            if unasked := [name for name in listeners if name not in self._answers]:
                self._pod.io.broadcast(unasked, TokenFrame(b"", wants_answer=True))

    def on_listening(self, scheduler: str, listening: Listening) -> None:
        self._answers[scheduler] = self._pod.members.get(scheduler), listening.allows_rest

    def on_peer_down(self, name: str) -> None:
        self._answers.pop(name, None)
