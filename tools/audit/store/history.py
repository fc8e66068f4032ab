"""What was sent and what was confirmed, and which disks hold it.

Each write carries a mark that NATS stores as it is. So the audit need not guess who held a write when a disk
was destroyed: it looks.
"""

import re
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import Literal

from msgspec import Struct

WriteKind = Literal["put", "swap", "append", "bill"]

_MARK = re.compile(rb"a0d17([0-9a-f]{8})")


class Write(Struct):
    number: int
    kind: WriteKind
    sent_s: float
    replaces: int | None = None  # For a swap, the write that it had read.
    confirmed_s: float | None = None
    sequence: int = 0

    @property
    def mark(self) -> str:
        return f"a0d17{self.number:08x}"


class Read(Struct):
    """Of a write that had been confirmed when the read was sent."""

    number: int
    node: int
    sent_s: float
    answered_s: float
    saw: int | None  # That write, or whichever its key had.


class History(Struct):
    writes: list[Write] = []
    reads: list[Read] = []
    newest: dict[str, int] = {}  # Of each kind, the write that was confirmed last.
    destroyed: set[int] = set()  # Writes whose last copy was on a disk that the audit destroyed.
    faults: list[tuple[float, str, int, float]] = []

    def send(self, kind: WriteKind, replaces: int | None = None) -> Write:
        self.writes.append(Write(len(self.writes), kind, time.time(), replaces))
        return self.writes[-1]

    def owed(self) -> set[int]:
        return {write.number for write in self.writes if write.confirmed_s} - self.destroyed

    def implied_by(self, numbers: Iterable[int]) -> set[int]:
        """A swap vouches for those that it replaced, which are no longer stored."""
        found: set[int] = set()
        for start in numbers:
            number: int | None = start
            while number is not None and number not in found:
                found.add(number)
                number = self.writes[number].replaces
        return found

    def held_in(self, *folders: Path) -> set[int]:
        found: set[int] = set()
        for folder in folders:
            for part in ("$SYS", "$G"):  # Raft's logs first, since writes move from there to the streams.
                with suppress(OSError):
                    for path in (folder / part).rglob("*.blk"):
                        with suppress(OSError):
                            found |= marks_in(path.read_bytes())
        return self.implied_by(found)


def marks_in(content: bytes) -> set[int]:
    return {int(digits, 16) for digits in _MARK.findall(content)}
