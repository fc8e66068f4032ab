"""Knows the tries of each call that wait for their verdicts with no receipt, and which should carry the bill.

If none completes, that is the one that was written most tokens, or of two such the later. A try may also wait for
longer than `Calls` remembers the one that completed, so that is noted here too.
"""

from itertools import islice

Rank = tuple[int, int]  # Its tokens and its arrival.
TriesState = dict[bytes, dict[str, Rank]]  # By call and request.

NO_BILL: Rank = -1, 0
DECIDED: Rank = 2**62, 0  # Its verdict bills it, but has not been read back.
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

    def note(self, request_id: str, call: bytes, rank: Rank) -> bool:
        """Returns whether it is news of that try."""
        is_new = request_id not in self._calls
        if is_new and len(self._calls) >= _MAX_TRIES and call not in self._by_call:
            return False
        self._calls[request_id] = call
        ranks = self._by_call.setdefault(call, {})
        ranks[request_id] = DECIDED if ranks.get(request_id) == DECIDED else rank
        return is_new

    def note_completed(self, call: bytes) -> None:
        if call in self._by_call:
            self._by_call[call][_COMPLETED] = NO_BILL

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
        own = ranks.get(request_id, NO_BILL)
        carries_no_bill = own == NO_BILL or self.has_completed(call) or self.is_outranked(request_id, call)
        others = (rank for name, rank in ranks.items() if name != request_id and rank != NO_BILL)
        return not carries_no_bill and any(arrived_ms <= own[1] for _, arrived_ms in others)

    def is_outranked(self, request_id: str, call: bytes) -> bool:
        ranks = self._by_call.get(call, {})
        return request_id in ranks and request_id != max(ranks, key=lambda name: (ranks[name], name))
