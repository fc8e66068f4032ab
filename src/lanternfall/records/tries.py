"""Knows the tries of each call that wait for their verdicts with no receipt, and which should carry the bill.

If none completes, that is the one that was written most tokens, or of two such the later. So it waits while another
may yet be written more. A try may also wait for longer than `Calls` remembers the one that completed, so that is
noted here too.
"""

from itertools import islice
from typing import NamedTuple

from lanternfall.records.marks import FOREVER_MS


class Rank(NamedTuple):
    tokens: int
    arrived_ms: int = 0  # `FOREVER_MS` once its verdict bills it, until that has been read back.
    grows_until_ms: int = 0  # While it runs or may be resumed: when it will next be judged, at the latest.


TriesState = dict[bytes, dict[str, Rank]]  # By call and request.

NO_BILL, _UNJUDGED = -1, -2  # In place of a try's tokens.
_COMPLETED = ""  # In place of the id of a try that has claimed the call.
_MAX_TRIES = 200_000
_MAX_SAVED_CALLS = 2000


class Tries:
    def __init__(self, state: TriesState) -> None:
        self._by_call = {call: ranks.copy() for call, ranks in state.items()}
        self._calls = {name: call for call, ranks in state.items() for name in ranks if name != _COMPLETED}

    def state(self) -> TriesState:
        """A call's only try is noted again when its page is loaded."""
        repeated = ((call, ranks.copy()) for call, ranks in self._by_call.items() if len(ranks) > 1)
        return dict(islice(repeated, _MAX_SAVED_CALLS))

    def begin(self, request_id: str, call: bytes, deadline_ms: int) -> None:
        """Nearly all of these will complete, so they leave room for those that have not."""
        if request_id not in self._calls and (len(self._calls) < _MAX_TRIES // 2 or call in self._by_call):
            self._calls[request_id] = call
            self._by_call.setdefault(call, {})[request_id] = Rank(_UNJUDGED, 0, deadline_ms)

    def note(self, request_id: str, call: bytes, rank: Rank) -> bool:
        """Returns whether that try has not been judged before."""
        if len(self._calls) >= _MAX_TRIES and call not in self._by_call:
            return False
        self._calls[request_id] = call
        ranks = self._by_call.setdefault(call, {})
        known = ranks.get(request_id)
        if not known or known.arrived_ms < FOREVER_MS:
            ranks[request_id] = rank
        return not known or known.tokens == _UNJUDGED

    def note_completed(self, call: bytes) -> None:
        if call in self._by_call:
            self._by_call[call][_COMPLETED] = Rank(NO_BILL)

    def forget(self, request_id: str) -> None:
        if call := self._calls.pop(request_id, None):
            del (ranks := self._by_call[call])[request_id]
            if ranks.keys() <= {_COMPLETED}:
                del self._by_call[call]

    def has_completed(self, call: bytes) -> bool:
        return _COMPLETED in self._by_call.get(call, ())

    def outranks_an_earlier(self, request_id: str, call: bytes) -> bool:
        """Another settler that has yet to read of this try may have billed that one, so its verdict goes first."""
        ranks = self._by_call.get(call, {})
        own = ranks.get(request_id, Rank(NO_BILL))
        if own.tokens <= NO_BILL or self.has_completed(call) or self.is_outranked(request_id, call):
            return False
        others = (rank for name, rank in ranks.items() if name != request_id and rank.tokens > NO_BILL)
        return any(rank.arrived_ms <= own.arrived_ms for rank in others)

    def __contains__(self, call: bytes) -> bool:
        return call in self._by_call

    def is_outranked(self, request_id: str, call: bytes) -> bool:
        ranks = self._by_call.get(call, {})
        return request_id in ranks and request_id != max(ranks, key=lambda name: (ranks[name][:2], name))

    def others_grow_until_ms(self, request_id: str, call: bytes) -> int:
        """Returns 0 if no other try of that call can be written more."""
        ranks = self._by_call.get(call, {})
        return max((rank.grows_until_ms for name, rank in ranks.items() if name != request_id), default=0)
