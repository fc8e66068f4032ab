"""Follows one scheduler of another cell or region."""

from collections.abc import Sequence
from math import ceil, inf

from lanternfall.protocol.control import Follow, PodTable
from lanternfall.protocol.node import NodeIO
from lanternfall.scheduler.cells.tables import RUN_SHIFT, TableReader

FOLLOW_INTERVAL_S = 0.5
SILENT_S = 2.0  # Beyond the round trip. No new work is then planned on the pods that it spoke for.
_TRY_ANOTHER_S = 0.9
_RENEW_S = 0.75  # So at every other chance, while all is well.
_WAIT_FOR_WATCHER_S = 4.0  # Then a follower asks once for itself, in case only the watcher is cut off.
_MAX_WAIT_FOR_WATCHER_S = 30.0
_MAX_BACKOFF_S, _MAX_ROUND_TRIP_S = 2.0, 8.0
_NEARLY_ALL = 0.9  # Publishers never quite agree on how many pods are up.
# Among so many pods one is always coming or going, and each change of publisher costs a whole table.
_PODS_PER_TURN_SKIPPED = 48

Extent = tuple[int, int]  # How much a scheduler sees: the pods that decode, which count first, and all pods.


class Subscription:
    """Follows one of a group of schedulers, and another when that one goes quiet.

    One that is cut off from its own pods does not go quiet, so while pods are missing others are asked for more.
    """

    def __init__(self, io: NodeIO, rtt_s: float) -> None:
        self.followed = ""
        self.extent: Extent = (0, 0)
        self.heard_s = -inf
        self.table = TableReader()
        self.keys_for: tuple[str, ...] | None = None  # As in `Follow`.
        self._io = io
        self._rtt_s = rtt_s
        self._taken_s = io.now_s()  # Like `heard_s`, which its owner may set back.
        self._chosen_s = self._renewed_s = -inf
        self._last_sender = ""
        self._last_number = 0
        self._last_age_s = 0.0  # How long the last message had been on its way, at most.
        self._has_gap = False
        self._watchers_choice = ""
        self._passed_on_s = -inf  # When the cell's watcher last passed on a message of that one.

    @property
    def has_answered(self) -> bool:
        return self.heard_s >= self._chosen_s

    def relies_on_watcher(self) -> bool:
        """A late summary is late for the whole cell, and asking for more of them only lengthens the queue."""
        now_s = self._io.now_s()
        if now_s - self.heard_s > SILENT_S and now_s - self._passed_on_s > FOLLOW_INTERVAL_S:
            wait_s = max((now_s - self._taken_s) / 2, _WAIT_FOR_WATCHER_S * max(self._last_age_s, 1.0))
            return now_s - max(self._passed_on_s, self._renewed_s) < min(wait_s, _MAX_WAIT_FOR_WATCHER_S)
        is_passed_on = now_s - self._passed_on_s < _WAIT_FOR_WATCHER_S
        return is_passed_on and self._watchers_choice == self.followed and not self._has_gap

    def _late_s(self) -> float:
        return max(self._last_age_s - self._rtt_s, 0.0)

    def holds_back(self) -> bool:
        """Flow control, for a link that is too slow: a queue of late summaries must run out before it asks again.

        It then asks twice in each round trip, as it last measured that, and less often the longer nothing comes.
        """
        now_s = self._io.now_s()
        silent_s, unasked_s = now_s - self._taken_s, now_s - self._renewed_s
        if self._late_s() > SILENT_S:
            return silent_s < _TRY_ANOTHER_S or unasked_s < min(self._last_age_s, _MAX_ROUND_TRIP_S) / 2
        return silent_s > SILENT_S and unasked_s < min(silent_s / 2, _MAX_BACKOFF_S) - FOLLOW_INTERVAL_S / 2

    def renew(self, group: Sequence[str], preferred: Sequence[str], *, is_broken: bool = False) -> None:
        """Asks for more news. The first choice is one of `preferred`, which spreads followers evenly."""
        now_s = self._io.now_s()
        is_well = now_s - self.heard_s < FOLLOW_INTERVAL_S and not (is_broken or self._has_gap)
        if is_well and now_s - self._renewed_s < _RENEW_S:
            return
        # If it has not been asked since it was last heard, it may be this scheduler that stood still.
        is_quiet = now_s - max(self._chosen_s, self.heard_s) > _TRY_ANOTHER_S + self._rtt_s
        if is_broken or (is_quiet and self._renewed_s >= self.heard_s):
            if not group:
                return
            others = [name for name in group if name != self.followed] if self.followed else preferred
            self.followed = self._io.rng.choice(others or group)
            self._chosen_s = now_s
        self._renewed_s = now_s
        self._ask(self.followed)
        if now_s - self._passed_on_s < FOLLOW_INTERVAL_S and self._watchers_choice != self.followed:
            self._ask(self._watchers_choice, self._too_little())

    def _too_little(self) -> Extent:
        """The watcher's choice is followed if it sees more than this."""
        return ceil(self.extent[0] * _NEARLY_ALL), ceil(self.extent[1] * _NEARLY_ALL) - 1

    def _ask(self, name: str, if_over: Extent | None = None) -> None:
        now_s, incarnation = self._io.now_s(), self._io.me.incarnation
        missed_s = 0.0 if if_over else min(now_s - self.heard_s + self._late_s(), 1e6)
        wants_whole = self._has_gap or name != self._last_sender
        self._io.send(name, Follow(if_over, missed_s, incarnation, True, wants_whole, self.keys_for, now_s))

    def seek_more(self, group: Sequence[str], turn: int) -> None:
        turn, skipped = divmod(turn, 1 + self.extent[1] // _PODS_PER_TURN_SKIPPED)
        is_settled = self._io.now_s() > self._chosen_s + SILENT_S  # One that has just started sees few pods.
        if is_settled and not skipped and (others := [name for name in group if name != self.followed]):
            self._ask(others[turn % len(others)], self.extent)

    def note_passed_on(self, sender: str) -> None:
        """If it follows the same scheduler as its cell's watcher, it need not ask for messages of its own."""
        self._watchers_choice, self._passed_on_s = sender, self._io.now_s()

    def accepts(self, sender: str, number: int, extent: Extent, table: PodTable, age_s: float = 0.0) -> bool:
        """Takes a message's table if it is news. It turns to another sender only if that is a better one.

        While its choice has not answered, any that was asked before will do: on a slow link, every answer is late.
        """
        now_s = self._io.now_s()
        is_shared = sender == self._watchers_choice and now_s - self._passed_on_s < FOLLOW_INTERVAL_S
        is_quicker = age_s < self._last_age_s - SILENT_S
        will_do = (is_shared or is_quicker or not self.has_answered) and extent > self._too_little()
        if sender != self.followed and not (self.followed and (will_do or extent > self.extent)):
            return False
        if self._is_stale(sender, number, now_s - age_s):
            return False
        if not self.table.take(
            table, follows_on=(sender, number) == (self._last_sender, self._last_number + 1)
        ):
            self._has_gap |= sender == self.followed
            return False
        if sender != self.followed:
            self.followed, self._chosen_s = sender, now_s
        self._last_sender, self._last_number, self._has_gap = sender, number, False
        self.extent = extent
        self.heard_s, self._taken_s, self._last_age_s = now_s, now_s, age_s
        return True

    def _is_stale(self, sender: str, number: int, sent_s: float) -> bool:
        """Numbers put one run's messages in order. Between senders, one that is nearly as new will do."""
        if (sender, number >> RUN_SHIFT) == (self._last_sender, self._last_number >> RUN_SHIFT):
            return number <= self._last_number
        return bool(self._last_sender) and sent_s < self._taken_s - self._last_age_s - FOLLOW_INTERVAL_S
