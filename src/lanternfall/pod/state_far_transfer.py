from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

from lanternfall.protocol.messages import KvChunk


@dataclass(slots=True, eq=False)
class RemoteTransfer:
    attempt: int
    receiver: str
    size_bytes: int
    on_granted: Callable[[float], None]  # With the time until it has all arrived.
    on_arrived: Callable[[], None]
    on_refused: Callable[[], None]  # Or revoked.
    gate: str = ""
    granted: bool = False
    # Each with the byte count that ends it.
    kv_chunks: deque[tuple[int, KvChunk]] = field(default_factory=deque)
    ready_bytes: int = 0
    sent_bytes: int = 0
    number: int = 0
    asked_s: float | None = None  # While a send credit is awaited.
