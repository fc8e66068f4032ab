"""Stop strings.

A token is held back, whole, for as long as any of its text could be the start of a stop string. So nothing
delivered is ever taken back, and a resumed stream needs no memory of what the matcher had seen. The result
is the same however the tokens are batched.
"""

from bisect import bisect_left, bisect_right
from itertools import accumulate

from lanternfall.api.tokenizer_characters import IncrementalDetokenizer


class StopMatcher:
    def __init__(self, stops: list[str], detokenizer: IncrementalDetokenizer) -> None:
        self._stops, self._detokenizer = stops, detokenizer
        self._held: list[int] = []
        self.matched: str | None = None
        self.cut_characters = 0  # Once a stop has matched: how much of the released text is not to be shown.

    def release(self, tokens: list[int], last: bool) -> list[int]:
        """The tokens that can now be sent. After a match, they run to the one that completed it."""
        held = self._held + tokens
        pieces = self._detokenizer.pieces(held)
        text, ends = "".join(pieces), list(accumulate(map(len, pieces)))
        if found := {stop: at + len(stop) for stop in self._stops if (at := text.find(stop)) >= 0}:
            # As in vLLM, the one that is completed first wins, and then the one that was listed first.
            self.matched = stop = min(found, key=found.__getitem__)
            final = bisect_left(ends, found[stop])
            self.cut_characters = ends[final] - found[stop] + len(stop)
            return held[: final + 1]
        clear = bisect_right(ends, min(_opening(text, stop) for stop in self._stops))
        clear = len(held) if last else self._detokenizer.whole(held[:clear])
        self._held = held[clear:]
        return held[:clear]


def _opening(text: str, stop: str) -> int:
    """Where the longest end of `text` that begins `stop` starts."""
    at = text.find(stop[0], max(0, len(text) - len(stop)))
    while at >= 0 and not stop.startswith(text[at:]):
        at = text.find(stop[0], at + 1)
    return len(text) if at < 0 else at
