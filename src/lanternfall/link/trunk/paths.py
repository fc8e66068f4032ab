"""Chooses the path by which a scheduler reaches one other region's pods.

There are three: a trunk, a standby with two other relays, and the direct one. A scheduler leaves a silent path only
for one that has answered a later probe. So a link that is cut or full, where no path does better, keeps its
trunks, and a relay that has frozen costs about 0.4 s and two round trips. A death is sure news, which no
full link gives, so a scheduler never stays on a trunk with a relay that it knows to be down.
"""

from collections.abc import Callable, Collection
from math import inf

from lanternfall.config.fleet import Fleet
from lanternfall.link.trunk.relay import DIRECT, SPACING_S, Path
from lanternfall.protocol.cells import schedulers_by_cell
from lanternfall.protocol.node import Member

# A path counts as in use for this long after a message. A pod with a stream makes its scheduler speak more often.
IN_USE_S = 6.0
_QUIET_S = 0.25  # A pod's frames come every 0.2 s.
_PROBE_EVERY_S = 0.5
_HEAD_START_S, _TRUNKS_HEAD_START_S = 0.15, 0.4  # Of the present path's probe, and of both trunks'.
_FLOWING_S = 0.7  # Until a path has been quiet for this long, streams may be waiting.
_KEEP_OPEN_S, _SEEK_S = 15.0, 1.0  # Between probes of all trunks: while all is well, and otherwise.
_STAY_S = 10.0  # Before it goes back to a path that has failed.
_SLACK_S = 0.3


def trunks_to(fleet: Fleet, me: Member, region: str, schedulers: Collection[Member]) -> list[Path]:
    """Returns the first trunk and its standby, or none if no two schedulers there could be relays.

    The two cells pick the same relays, so a trunk serves the streams of both.
    """
    able = [each for each in schedulers if not each.ignores_trunks]
    near = schedulers_by_cell(able, me.region).get(me.cell, [me.name])
    cells = schedulers_by_cell(able, region)
    far = cells.get(me.cell % fleet.cells_in(region), [])
    if len(far) < 2:
        far = [name for names in cells.values() for name in names]
    if len(far) < 2:
        return []
    regions = list(fleet.region_named)
    here, there = regions.index(me.region), regions.index(region)
    return [(near[(there + n) % len(near)], far[(here + n) % len(far)]) for n in (0, 1)]


class PathChooser:
    def __init__(
        self, rtt_s: float, probe: Callable[[Path], None], on_change: Callable[[float], None]
    ) -> None:
        """`on_change` is told for how long the old path may have been losing messages."""
        self._down_s: dict[str, float] = {}  # By relay, until it answers a later probe.
        self.path = DIRECT
        self.answer_s = rtt_s + 3 * SPACING_S  # A sound trunk brings an answer within this.
        self.heard_any_s = -inf  # By any path.
        self._trunks: list[Path] = []
        self._rtt_s, self._probe, self._on_change = rtt_s, probe, on_change
        self._used_s = self._message_s = self._heard_s = self._claimed_s = -inf
        self._probed_s = self._tried_others_s = self._probed_all_s = self._failed_s = self._dialled_s = -inf
        self._unanswered_s = inf  # When the first probe since it last heard anything was sent.

    def set_trunks(self, trunks: list[Path], now_s: float) -> None:
        if trunks != self._trunks:
            self._trunks, self._probed_all_s = trunks, -inf
            self._down_s = {name: at_s for name, at_s in self._down_s.items() if self.is_relay(name)}
            if self.path and not trunks:
                self._change(DIRECT, now_s, has_failed=False)

    def replace_near_relay(self, name: str, now_s: float) -> None:
        if self.path and self.path[0] != name:
            self._change((name, self.path[1]), now_s, has_failed=False)

    def other_trunks(self) -> list[Path]:
        """Returns those with no relay that is known to be down."""
        return [path for path in self._trunks if path != self.path and self._down_s.keys().isdisjoint(path)]

    def allow_direct_claim(self, since_s: float, now_s: float) -> bool:
        """Allows one now and then, if no path has answered since that time. A full link is as silent."""
        if self.heard_any_s >= since_s or now_s - max(self._dialled_s, self._claimed_s) < _STAY_S:
            return False
        self._claimed_s = now_s
        return True

    def note_sent(self, now_s: float) -> None:
        if now_s - self._used_s > IN_USE_S:
            self.note_message(now_s)
        self._used_s = now_s

    def note_message(self, now_s: float) -> None:
        """For one that has come by the present path."""
        self._used_s = self._message_s = self._heard_s = now_s
        self._unanswered_s = inf

    def on_echo(self, path: Path, asked_s: float, now_s: float) -> None:
        if any(asked_s <= self._down_s.get(relay, -inf) for relay in path):
            return
        for relay in path:
            self._down_s.pop(relay, None)
        is_timely = now_s - asked_s < self._rtt_s + _SLACK_S
        if path == self.path:
            self._heard_s, self._unanswered_s = now_s, inf
            if is_timely:
                self._dialled_s = -inf  # The link is well, so the next silence is a new one.
        elif asked_s >= self._unanswered_s + _HEAD_START_S:
            self._change(path, now_s, has_failed=True)
        elif is_timely and self._rank(path) < self._rank(self.path) and now_s > self._failed_s + _STAY_S:
            self._change(path, now_s, has_failed=False)

    def on_unreached(self, relay: str, now_s: float) -> None:
        if self.is_relay(relay):
            self._down_s[relay] = now_s
        if relay in self.path:
            self._change(next(iter(self.other_trunks()), DIRECT), now_s, has_failed=True)

    def tick(self, now_s: float) -> None:
        is_settled = self._rank(self.path) == 0 or now_s < self._failed_s + _STAY_S
        is_in_doubt = self._down_s or (self.path and now_s - self._dialled_s < _STAY_S)
        if now_s - self._probed_all_s > (_KEEP_OPEN_S if is_settled and not is_in_doubt else _SEEK_S):
            self._probed_all_s = now_s
            for path in self._trunks:
                self._probe(path)
        if not self.path or now_s - self._used_s > IN_USE_S:
            self._unanswered_s = inf
        elif now_s - self._message_s > _QUIET_S:
            self._look_into_silence(now_s)

    def _look_into_silence(self, now_s: float) -> None:
        if now_s - self._probed_s > _PROBE_EVERY_S or self._probed_s < self._message_s:
            self._probed_s, self._unanswered_s = now_s, min(self._unanswered_s, now_s)
            self._probe(self.path)
        waited_s = now_s - self._unanswered_s
        is_overdue = waited_s > _HEAD_START_S + self._rtt_s * (now_s - self._message_s > _FLOWING_S)
        is_due = now_s - self._tried_others_s > _PROBE_EVERY_S or self._tried_others_s < self._unanswered_s
        if is_overdue and is_due:
            self._tried_others_s = now_s
            for path in self._trunks:
                if path != self.path:
                    self._probe(path)
        if waited_s > self._rtt_s + _TRUNKS_HEAD_START_S and now_s - self._dialled_s > _STAY_S:
            self._dialled_s = now_s
            self._probe(DIRECT)

    def is_relay(self, name: str) -> bool:
        return any(name in path for path in (self.path, *self._trunks))

    def _rank(self, path: Path) -> int:
        return self._trunks.index(path) if path in self._trunks else len(self._trunks)

    def _change(self, path: Path, now_s: float, *, has_failed: bool) -> None:
        missed_s = min(now_s - self._heard_s, IN_USE_S) + self._rtt_s + _SLACK_S if has_failed else 0.0
        self.path, self._unanswered_s = path, inf
        self._message_s = now_s
        if has_failed:
            self._failed_s = now_s
        else:
            self._heard_s = now_s
        self._on_change(missed_s)
