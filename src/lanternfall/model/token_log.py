"""The reply so far, for each of many streams, appended to with one call for all of them."""

import numpy as np
from numpy.typing import NDArray

from lanternfall.model.token_rows import Rows
from lanternfall.native.pages import append_rows

_PAGE_TOKENS = 512  # Most replies fit in one page; longer ones spill to a list.


class TokenLog:
    def __init__(self) -> None:
        self._pages = np.zeros((0, _PAGE_TOKENS), np.uint32)
        self._filled = np.zeros(0, np.int64)
        self._spilled: dict[int, list[bytes]] = {}

    def grow(self, slots: int) -> None:
        self._pages, self._filled = grown(self._pages, slots), grown(self._filled, slots)

    def append_rows(self, rows: Rows) -> None:
        """At most one row for each slot."""
        for slot in append_rows(self._pages, self._filled, rows):
            self.append(slot, b"")

    def append(self, slot: int, tokens: bytes) -> None:
        self._spilled.setdefault(slot, []).append(self._page(slot) + tokens)
        self._filled[slot] = 0

    def read(self, slot: int) -> bytes:
        return b"".join(self._spilled.get(slot, ())) + self._page(slot)

    def clear(self, slot: int) -> None:
        self._filled[slot] = 0
        self._spilled.pop(slot, None)

    def _page(self, slot: int) -> bytes:
        return self._pages[slot, : self._filled[slot]].tobytes()


def grown(array: NDArray[np.generic], length: int) -> NDArray:  # type: ignore[type-arg]
    """A copy with zeros added at the end."""
    longer = np.zeros((length, *array.shape[1:]), array.dtype)
    longer[: len(array)] = array
    return longer
