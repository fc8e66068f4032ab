"""One reply that a pod is decoding."""

from dataclasses import dataclass

from lanternfall.engine.interface import Sequence
from lanternfall.protocol.messages import Reply


@dataclass(slots=True, eq=False)
class DecodeStream:
    sequence: Sequence
    scheduler: str
    reply: Reply
    subscribers: int
    context_tokens: int  # As offered.
    deadline_s: float
    slo_s: float  # Token `i` meets the SLO if it leaves by this time, plus `i` times the TPOT SLO.
    corrected_hit_tokens: int | None = None  # A client may resume from an event id that was made before it.
    rank_s: float = 0.0  # Its place among `EarlyFrames`.
    polled_early_s: float = float("-inf")
    asked_to_migrate_s: float = float("-inf")
    replica_holder: str = ""
    replica: int = 0  # What its replica holder calls it.

    @property
    def attempt(self) -> int:
        return self.sequence.attempt

    @property
    def can_migrate(self) -> bool:
        """A sampled reply would have to start again, so it stays for as long as it can."""
        return self.reply.sampling is None or self.reply.sampling.can_continue
