from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

from lanternfall.protocol.messages import Piece


@dataclass(slots=True, eq=False)
class FarTransfer:
    attempt: int
    receiver: str
    size_bytes: int
    on_granted: Callable[[float], None]  # With the time until it has all arrived.
    on_arrived: Callable[[], None]
    on_refused: Callable[[], None]  # Or revoked.
    gate: str = ""
    granted: bool = False
    pieces: deque[tuple[int, Piece]] = field(default_factory=deque)  # Each with the byte count that ends it.
    ready_bytes: int = 0
    sent_bytes: int = 0
    number: int = 0
    asked_s: float | None = None  # While a slice is awaited.
