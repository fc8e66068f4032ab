"""Knows which open pages a settler must load before it decides an unfinished try, since they may have a rival.

A successor loads a page only once it is due, and thousands may wait for hours. So the checkpoint names the calls of
each page's tries, and a page is wanted early only if one of those comes up.
"""

from collections import defaultdict
from collections.abc import Mapping

from lanternfall.records.checkpoint import OpenPage
from lanternfall.records.pending import CALL_BYTES, call_end


class UnreadPages:
    def __init__(self, stored: Mapping[int, OpenPage]) -> None:
        self._numbers = set(stored)
        self.wanted = {number for number, page in stored.items() if page.calls is None or not page.covered_ms}
        self._by_call = defaultdict[bytes, list[int]](list)
        for number, calls in ((number, page.calls or b"") for number, page in stored.items()):
            for at in range(0, len(calls), CALL_BYTES):
                self._by_call[calls[at : at + CALL_BYTES]].append(number)

    def discard(self, number: int) -> None:
        """Call as a page is loaded."""
        self._numbers.discard(number)
        self.wanted.discard(number)

    def may_have(self, call: bytes) -> bool:
        """Whether any may have a try of that call. Those that do are wanted from now on."""
        self.wanted |= self._numbers.intersection(self._by_call.pop(call_end(call), ()))
        return bool(self.wanted)
