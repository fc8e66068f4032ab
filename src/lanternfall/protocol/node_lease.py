"""One owner at a time, decided by compare-and-set and by nobody's clock but one's own.

The owner rewrites the key often, and counts its term from when it *sent* each write. A rival takes over only
after it has watched one revision stand for longer than a term, counted from when it *saw* that revision,
which is later. So the terms cannot overlap, however stale a read or long a pause.
"""

from collections.abc import Callable

from lanternfall.protocol.node import NodeIO, StoreEntry

CLOCK_RATE_MARGIN = 1.05  # Clocks may differ this much on the length of a second.
_POLLS_PER_TERM = 6


class Lease:
    def __init__(
        self,
        io: NodeIO,
        key: str,
        term_s: float,
        handover_s: float = 0.0,
        wanted: Callable[[], bool] = lambda: True,
    ) -> None:
        """A new owner waits `handover_s` beyond the old term, for whatever the old owner granted to lapse.

        While it is not `wanted`, the lease is watched, but neither taken nor renewed.
        """
        self._io, self._key, self._term_s, self._wanted = io, key, term_s, wanted
        self._takeover_s = term_s * CLOCK_RATE_MARGIN + handover_s
        self._claim = f"{io.me.name} {io.me.incarnation}".encode()
        self._seen: StoreEntry | None = None
        self._seen_at_s = 0.0
        self._held_until_s = float("-inf")
        self.term = 0  # A fencing number: higher for each later owner.

    @property
    def held(self) -> bool:
        """Ask again before each act: the answer goes stale."""
        return self._io.now_s() < self._held_until_s

    def start(self) -> None:
        self._io.store.read(self._key, self._on_read)

    def _on_read(self, entry: StoreEntry | None) -> None:
        now_s = self._io.now_s()
        # Revisions go back if the store loses every disk. That is a change like any other: wait it out.
        if entry is not None and entry != self._seen:
            never_owned = self._seen is None and entry.revision == 0
            self._seen, self._seen_at_s = entry, float("-inf") if never_owned else now_s
        seen = self._seen
        if seen is not None and (seen.value == self._claim or now_s - self._seen_at_s > self._takeover_s):
            self._write(seen.revision)
        else:
            self._io.call_at(now_s + self._term_s / _POLLS_PER_TERM, self.start)

    def _write(self, revision: int) -> None:
        sent_at_s = self._io.now_s()
        if not self._wanted():
            self._io.call_at(sent_at_s + self._term_s / _POLLS_PER_TERM, self.start)
            return

        def on_written(new_revision: int | None) -> None:
            next_s = sent_at_s + self._term_s / _POLLS_PER_TERM
            if not new_revision:
                self._io.call_at(next_s, self.start)
                return
            if not self.held:
                self.term = new_revision
            self._seen, self._seen_at_s = StoreEntry(self._claim, new_revision), self._io.now_s()
            self._held_until_s = sent_at_s + self._term_s
            self._io.call_at(next_s, self._write, new_revision)

        self._io.store.swap(self._key, self._claim, revision, on_written)
