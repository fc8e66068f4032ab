"""Finds the try of a call that completed first, though a later one may reach the log before it.

Recorders ship at different times, so a call's first claim in the log can be *contested* until every trio has
shipped all that it had taken by then. A try that completed earlier meanwhile takes its place. A trio that has been
silent for a while is not waited for, since that would hold up every call. If it had an earlier try, see `carriers`.

All of this follows from the log's entries alone, so settlers that overlap choose the same try.
"""

from collections import OrderedDict
from heapq import heappop, heappush
from typing import NamedTuple

from msgspec import Struct

from lanternfall.records.marks import FOREVER_MS, NO_TRIO, Mark, quorum_of

SILENT_AFTER_MS = 15_000
_MISSED_AFTER_MS = 2500
# While the store is away every trio is silent, and each needs time to ship its backlog afterwards.
_LONGEST_STEP_MS = SILENT_AFTER_MS // 3
_MARKS_TRAIL_MS = 15_000  # No try completed so long after the newest mark's time.
_MAX_CLAIMS = 10_000  # A checkpoint holds them all. This is about two seconds of 22,000 requests/s.


class CallClaim(NamedTuple):
    """A try of a call that is billed as completed."""

    request_id: str
    tenant: str
    call: bytes
    tokens: int
    at_ms: int  # 0 if it has no receipt. Its settler has waited long for one, so it takes no other's place.


class _Word(NamedTuple):
    """A recorder's last mark."""

    shipped_ms: int
    heard_ms: int  # In marked time. A word that lags counts as that much older.


class ContestsState(Struct, frozen=True, array_like=True):
    claims: list[CallClaim] = []
    words: dict[str, dict[str, _Word]] = {}  # By trio and recorder.
    marked_ms: int = 0  # A time that passes only while marks reach the log.
    unheard_until_ms: int = 0  # A try that arrived by then may have won without all its rivals being heard.
    closed_until_ms: int = 0  # And one that arrived by then, though an earlier rival has been heard.


class Contests:
    def __init__(self, state: ContestsState) -> None:
        # Those that could still lose to an earlier one, in the log's order.
        self._claims = OrderedDict((claim.call, claim) for claim in state.claims)
        self._by_time = self._in_order_of_time()  # A heap. It may have calls that are no longer contested.
        self._words = {trio: words.copy() for trio, words in state.words.items()}
        self._marked_ms = state.marked_ms
        self.unheard_until_ms, self.closed_until_ms = state.unheard_until_ms, state.closed_until_ms
        self.shipped_ms = min(map(self._shipped_by_trio_ms, self._words.values()), default=FOREVER_MS)

    def state(self) -> ContestsState:
        words = {trio: words.copy() for trio, words in self._words.items()}
        times_ms = self._marked_ms, self.unheard_until_ms, self.closed_until_ms
        return ContestsState(list(self._claims.values()), words, *times_ms)

    def begin(self, claim: CallClaim) -> None:
        """Takes a call's first claim."""
        if claim.at_ms > self.shipped_ms:
            self._claims[claim.call] = claim
            heappush(self._by_time, (claim.at_ms, claim.call))
            if len(self._by_time) > 4 * _MAX_CLAIMS:
                self._by_time = self._in_order_of_time()
            if len(self._claims) > _MAX_CLAIMS:
                _, closed = self._claims.popitem(last=False)
                self.closed_until_ms = max(self.closed_until_ms, closed.at_ms)

    def loser(self, claim: CallClaim) -> CallClaim:
        """Takes a further claim on a call, and returns the one that is now known to be a repeat."""
        leader = self._claims.get(claim.call)
        if not leader and claim.at_ms <= self.shipped_ms < FOREVER_MS:  # Its receipt was held up.
            self.closed_until_ms = max(self.closed_until_ms, self.shipped_ms)
        if not leader or not 0 < claim.at_ms < leader.at_ms:
            return claim
        del self._claims[claim.call]
        self.begin(claim)
        return leader

    def close(self, request_id: str, call: bytes) -> None:
        if (claim := self._claims.get(call)) and claim.request_id == request_id:
            del self._claims[call]

    def note_mark(self, mark: Mark, newest_ms: int, open_trios: list[str]) -> None:
        """`newest_ms` is how far the earlier marks had got."""
        self._marked_ms += min(max(mark.through_ms - newest_ms, 0), _LONGEST_STEP_MS)
        if mark.trio != NO_TRIO:
            words = self._words.setdefault(mark.trio, {})
            last = words.pop(mark.recorder, None)
            shipped_ms = mark.shipped_ms or mark.through_ms
            heard_ms = self._marked_ms - max(newest_ms - shipped_ms, 0)
            if not mark.is_closing:
                words[mark.recorder] = _Word(shipped_ms, max(heard_ms, last.heard_ms) if last else heard_ms)
        since_ms = self._marked_ms - SILENT_AFTER_MS
        for trio, words in list(self._words.items()):
            for name in [name for name, word in words.items() if word.heard_ms <= since_ms]:
                del words[name]
            if not words:
                del self._words[trio]
        by_trio_ms = {trio: self._shipped_by_trio_ms(words) for trio, words in self._words.items()}
        if any(by_trio_ms.get(trio, FOREVER_MS) == FOREVER_MS for trio in open_trios if quorum_of(trio) > 1):
            self.unheard_until_ms = max(
                self.unheard_until_ms, max(newest_ms, mark.through_ms) + _MARKS_TRAIL_MS
            )
        self.shipped_ms = min(by_trio_ms.values(), default=FOREVER_MS)
        while self._by_time and self._by_time[0][0] <= self.shipped_ms:
            at_ms, call = heappop(self._by_time)
            if (claim := self._claims.get(call)) and claim.at_ms == at_ms:
                del self._claims[call]

    def _in_order_of_time(self) -> list[tuple[int, bytes]]:
        return sorted((claim.at_ms, claim.call) for claim in self._claims.values())

    def _shipped_by_trio_ms(self, words: dict[str, _Word]) -> int:
        """A recorder that hears no peer says `FOREVER_MS`, which counts only once the others have missed a mark."""
        since_ms = self._marked_ms - _MISSED_AFTER_MS
        fresh = [each for each in words.values() if each.shipped_ms < FOREVER_MS and each.heard_ms > since_ms]
        return max(fresh or words.values()).shipped_ms
