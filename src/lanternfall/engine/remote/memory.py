"""A pod's account of its engine's memory.

The engine cannot be asked for each request. The account errs on the safe side, because an engine that runs out of
memory preempts streams that were accepted.
"""

from collections import Counter
from dataclasses import dataclass, field

from lanternfall.config.cost_model import Profile
from lanternfall.engine.remote.client import Stats
from lanternfall.protocol.tokens import BLOCK_TOKENS


@dataclass(slots=True, eq=False)
class Reservation:
    shared: list[int] = field(default_factory=list)  # Hashes of leading blocks, which the engine holds once.
    private_blocks: int = 0

    @property
    def blocks(self) -> int:
        return len(self.shared) + self.private_blocks


class MemoryAccount:
    """Keeps the contexts that run in a real engine within the memory that the fleet file declares.

    An engine admits whatever fits now, and preempts when replies outgrow that. It may also have been given more
    memory than was declared. So the pod keeps its own account: each context has a `Reservation`, which must grow
    ahead of its reply. If the engine reports less memory than was declared, the smaller figure counts. So does
    memory that it reports in use and that no reservation explains, such as another client's requests or an export
    that nobody fetched.
    """

    def __init__(self, profile: Profile) -> None:
        self._declared_blocks = max(profile.memory_bytes // profile.kv_bytes_per_token // BLOCK_TOKENS, 1)
        self.capacity_blocks = self.engine_blocks = self._declared_blocks
        self.engine_keeps_limit = False  # It is known to have no more memory than was declared.
        self.share_percent = 100  # The rest is another agent's to promise. See `MemoryShare`.
        self._holders = Counter[int]()
        self._private_blocks = self._unexplained_blocks = self._last_excess_blocks = self._peak_blocks = 0

    @property
    def reserved_blocks(self) -> int:
        return len(self._holders) + self._private_blocks

    @property
    def held_fraction(self) -> float:
        return (self.reserved_blocks + self._others_blocks) / self.capacity_blocks

    @property
    def _others_blocks(self) -> float:
        """What another agent uses of its share is also in the engine's gauge."""
        return max(self._unexplained_blocks, self.capacity_blocks * (100 - self.share_percent) / 100)

    def reserve(
        self, shared_hashes: bytes, end_block: int, max_fraction: float, *, is_leaving: bool = False
    ) -> Reservation | None:
        """The export of a reply that `is_leaving` needs no share, since it is of blocks that the reply holds."""
        shared = memoryview(shared_hashes).cast("Q").tolist()[:end_block]
        private_blocks = end_block - len(shared)
        more_blocks = sum([key not in self._holders for key in shared]) + private_blocks
        others_blocks = self._unexplained_blocks if is_leaving else self._others_blocks
        if not self._fits(more_blocks + others_blocks, max_fraction):
            return None
        self._holders.update(shared)
        self._private_blocks += private_blocks
        return Reservation(shared, private_blocks)

    def grow(self, reservation: Reservation, end_block: int) -> bool:
        if (more_blocks := end_block - reservation.blocks) <= 0:
            return True
        if not self._fits(more_blocks + self._unexplained_blocks, 1.0):
            return False
        reservation.private_blocks += more_blocks
        self._private_blocks += more_blocks
        return True

    def release(self, reservation: Reservation) -> None:
        self._peak_blocks = max(self._peak_blocks, self.reserved_blocks)
        for key in reservation.shared:
            self._holders[key] -= 1
            if not self._holders[key]:
                del self._holders[key]
        self._private_blocks -= reservation.private_blocks
        reservation.shared, reservation.private_blocks = [], 0

    def note_stats(self, stats: Stats) -> None:
        """The engine's gauge lags, so an excess counts only if it is above the recent peak twice in a row."""
        if stats.capacity_tokens:
            self.engine_blocks = max(stats.capacity_tokens // BLOCK_TOKENS, 1)
            self.capacity_blocks = min(self._declared_blocks, self.engine_blocks)
            self.engine_keeps_limit = self.engine_blocks <= self._declared_blocks
        used_blocks = round((stats.used or 0.0) * self.engine_blocks) if stats.capacity_tokens else 0
        excess_blocks = max(used_blocks - max(self._peak_blocks, self.reserved_blocks), 0)
        self._unexplained_blocks = min(excess_blocks, self._last_excess_blocks)
        self._last_excess_blocks, self._peak_blocks = excess_blocks, 0

    def _fits(self, more_blocks: float, max_fraction: float) -> bool:
        return self.reserved_blocks + more_blocks <= max_fraction * self.capacity_blocks
