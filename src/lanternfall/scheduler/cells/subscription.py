"""Follows one scheduler of another cell or region."""

from collections.abc import Sequence
from math import inf

from lanternfall.protocol.control import Follow
from lanternfall.protocol.node import NodeIO

FOLLOW_INTERVAL_S = 0.5
SILENT_S = 2.0  # Beyond the round trip. No new work is then planned on the pods that it spoke for.
_TRY_ANOTHER_S = 0.9
_MAX_REORDERED = 5

Extent = tuple[int, int]  # How much a scheduler sees: the pods that decode, which count first, and all pods.


class Subscription:
    """Follows one of a group of schedulers, and another when that one goes quiet.

    One that is cut off from its own pods does not go quiet, so while pods are missing others are asked for more.
    """

    def __init__(self, io: NodeIO, rtt_s: float) -> None:
        self.followed = ""
        self.extent: Extent = (0, 0)
        self.heard_s = -inf
        self._io = io
        self._rtt_s = rtt_s
        self._chosen_s = -inf
        self._last_sender = ""
        self._last_number = 0

    @property
    def has_answered(self) -> bool:
        return self.heard_s >= self._chosen_s

    def renew(self, group: Sequence[str], preferred: Sequence[str], *, is_broken: bool = False) -> None:
        """Asks for more news. The first choice is one of `preferred`, which spreads followers evenly."""
        now_s = self._io.now_s()
        if is_broken or now_s - max(self._chosen_s, self.heard_s) > _TRY_ANOTHER_S + self._rtt_s:
            if not group:
                return
            others = [name for name in group if name != self.followed] if self.followed else preferred
            self.followed = self._io.rng.choice(others or group)
            self._chosen_s = now_s
        self._io.send(
            self.followed,
            Follow(missed_s=min(now_s - self.heard_s, 1e6), incarnation=self._io.me.incarnation),
        )

    def seek_more(self, group: Sequence[str], turn: int) -> None:
        if others := [name for name in group if name != self.followed]:
            self._io.send(others[turn % len(others)], Follow(if_over=self.extent))

    def accepts(self, sender: str, number: int, extent: Extent) -> bool:
        """Says whether a message is news. It turns to another sender only if that sees more."""
        now_s = self._io.now_s()
        if sender != self.followed:
            if not self.followed or extent <= self.extent:
                return False
            self.followed = sender
            self._chosen_s = now_s
        # A far lower number means that the sender restarted.
        if sender == self._last_sender and 0 <= self._last_number - number < _MAX_REORDERED:
            return False
        self._last_sender = sender
        self._last_number = number
        self.extent = extent
        self.heard_s = now_s
        return True
