"""Makes one node at a time the owner of something, through the store."""

from collections.abc import Callable

from lanternfall.protocol.node import (
    NodeIO,
    StoreEntry,
)

CLOCK_RATE_MARGIN = 1.05  # Clocks may differ this much on the length of a second.
_POLLS_PER_TERM = 6
_FOUNDING_S = 10.0


class Lease:
    """One owner at a time, decided by compare-and-set and by nobody's clock but one's own.

    A node writes its claim, and rewrites it often. Each write is good for a term, counted from when it was *sent*.
    The first stops every earlier owner from renewing, so the node is the owner once it has kept up its claim for
    longer than a term, counted from when that write was *confirmed*. If it misses a term, it starts again.

    Nothing that is read shortens that wait, since a store that was wiped or rolled back may hide an owner. Reads
    only keep a node from disturbing a rival that is still writing.
    """

    def __init__(
        self,
        io: NodeIO,
        key: str,
        term_s: float,
        handover_s: float = 0.0,
        wanted: Callable[[], bool] = lambda: True,
        is_founding: bool = False,
        patience: int = 2,
    ) -> None:
        """A new owner waits `handover_s` beyond the old term, for whatever the old owner granted to lapse.

        While it is not `wanted`, the lease is watched, but neither claimed nor renewed.
        While a cluster `is_founding`, a missing key has never had an owner.
        A rival's claim is overwritten once `patience` of its renewals in a row have not come.
        """
        self._io, self._key, self._term_s, self._wanted, self._patience = io, key, term_s, wanted, patience
        self._poll_s, self._takeover_s = term_s / _POLLS_PER_TERM, term_s * CLOCK_RATE_MARGIN + handover_s
        self._claim = f"{io.me.name} {io.me.incarnation}".encode()
        self._seen: StoreEntry | None = None
        self._unchanged_polls = 0  # Not a time, since nobody can renew while the store is away.
        self._founding_until_s = io.now_s() + _FOUNDING_S if is_founding else float("-inf")
        self._claimed_until_s = self._held_until_s = self._owner_from_s = float("-inf")
        self.term = 0  # A fencing number: higher for each later owner.

    @property
    def held(self) -> bool:
        """Whether this node is the owner now. Ask again before each action, since the answer goes stale."""
        return self._io.now_s() < self._held_until_s

    @property
    def claimed(self) -> bool:
        """Whether this node is the owner, or is waiting to be, as far as it knows."""
        return self._io.now_s() < self._claimed_until_s

    def start(self) -> None:
        self._io.store.read(self._key, self._on_read)

    def _on_read(self, entry: StoreEntry | None) -> None:
        if entry is not None:
            self._unchanged_polls = self._unchanged_polls + 1 if entry == self._seen else 0
            self._seen = entry
            if entry.value != self._claim:
                self._claimed_until_s = float("-inf")
            if entry.revision:
                self._founding_until_s = float("-inf")
            is_a_rivals = entry.revision and not entry.value.startswith(f"{self._io.me.name} ".encode())
            if not is_a_rivals or self._unchanged_polls >= self._patience:
                self._write(entry.revision)
                return
        self._io.call_at(self._io.now_s() + self._poll_s, self.start)

    def _write(self, revision: int) -> None:
        sent_at_s = self._io.now_s()
        next_s = sent_at_s + self._poll_s
        if not self._wanted():
            self._io.call_at(next_s, self.start)
            return

        def on_written(new_revision: int | None) -> None:
            if not new_revision:
                self._io.call_at(next_s, self.start)
                return
            if not self.claimed and sent_at_s >= self._founding_until_s:
                self._owner_from_s = self._io.now_s() + self._takeover_s
            self._founding_until_s, self._claimed_until_s = float("-inf"), sent_at_s + self._term_s
            is_owner = sent_at_s >= self._owner_from_s
            if is_owner:
                self.term = self.term if self.held else new_revision
                self._held_until_s = self._claimed_until_s
                self._io.call_at(next_s, lambda: self._write(new_revision) if self.claimed else self.start())
            else:  # It reads first: a store that was rolled back may have given its revision to the owner's write.
                self._io.call_at(min(next_s, self._owner_from_s + 1e-6), self.start)

        self._io.store.swap(self._key, self._claim, revision, on_written)
