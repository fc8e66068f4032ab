"""Makes a restored usage table true: each total is whole, or its time has a hole.

Settlers find the holes that lost records leave from then on. They cannot see that a total is gone, or that a log
was restored with nothing in it, so those holes are written here, under a key that settlers leave alone.
"""

import time
from collections.abc import Callable

from lanternfall.cluster.store.recount import CLOCK_SLACK_MS, LogCopy, Recount, Unread
from lanternfall.cluster.store.restored_calls import chunks_of, made_up_chunks
from lanternfall.cluster.store.restored_log import Restored
from lanternfall.records.checkpoint import checkpoint_in, checkpoint_key
from lanternfall.records.facts import pack
from lanternfall.records.holes import RESTORED_HOLES, decode_holes
from lanternfall.records.jetstream import USAGE_TABLE
from lanternfall.records.marks import FOREVER_MS, Gap
from lanternfall.records.usage import missing_days
from lanternfall.runtime.archive import Message

ALL_TIME = 0, FOREVER_MS
_OPEN_MS = (
    9 * 24 * 3600_000
)  # A request is settled sooner than this after its arrival, unless its records are late.
_SLACK_MS = 3600_000
_MAX_NAMED = 10


class UsageRestore:
    def __init__(self, keys: dict[str, Message], since_ms: int, warn: Callable[[str], None]) -> None:
        """Takes all restored keys by their subjects, and the time before which the record log had no request."""
        prefix = f"{USAGE_TABLE}."
        self._usage = {
            name.removeprefix(prefix): key for name, key in keys.items() if name.startswith(prefix)
        }
        self._since_ms = since_ms
        self._warn = warn
        self._now_ms = time.time_ns() // 10**6
        self._changed: dict[str, bytes] = {}
        self.holes: list[Gap] = []

    def mend(self, partition: int, log: Restored, copy: Callable[[], LogCopy], lost: Gap | None) -> None:
        """`lost` is the time in which any keys that the table lacks were written."""
        saved = self._usage.get(checkpoint_key(partition))
        checkpoint, saved_ms = (checkpoint_in(saved.body), saved.at_ns // 10**6) if saved else (None, 0)
        open_ms = max(checkpoint.longest_wait_ms + _SLACK_MS, _OPEN_MS) if checkpoint else FOREVER_MS
        if not checkpoint and (log.left or log.dropped):
            lost = ALL_TIME  # The log was released by a settler of which the table knows nothing.
        if lost and log.last:
            self._warn("usage will be counted again from the records")
            changed = {name: Message(0, 0, name, b"", value) for name, value in self._changed.items()}
            recount = Recount(partition, copy(), self._usage | changed)
            last = checkpoint.through if checkpoint else log.last
            begun_ms = checkpoint.horizons[-1].begun_ms if checkpoint and checkpoint.horizons else FOREVER_MS
            self._changed |= recount.run(lost, last, begun_ms)
            self._note_unread(log.stream, recount.unread, open_ms)
        if checkpoint and (chunks := made_up_chunks(partition, checkpoint, self._usage, copy)):
            self._changed |= chunks
            self._warn(
                f"no source has {len(chunks):,} of the lists of calls that were billed in `{log.stream}`, so "
                "those are made up from its records; a call whose records are lost too may be billed again"
            )
        if checkpoint and chunks_of(f"carriers.{partition}", checkpoint.carrier_chunks, self._usage)[0]:
            self._warn(
                f"no source has all the lists of unfinished calls that were billed in `{log.stream}`, so a "
                "further try of one may be billed too"
            )
        if not log.count:
            self._add_hole(saved_ms - open_ms if saved or lost or log.last else self._since_ms, FOREVER_MS)
        elif checkpoint and any(last > checkpoint.through for _, last in log.dropped):
            self._add_hole(saved_ms - open_ms, log.oldest_at_ns // 10**6 + CLOCK_SLACK_MS)

    def new_keys(self) -> dict[str, Message]:
        """Returns those to add or replace, by their subjects."""
        values = self._changed | dict.fromkeys(missing_days({*self._usage, *self._changed}), b"1")
        if self.holes:
            earlier = decode_holes(key.body) if (key := self._usage.get(RESTORED_HOLES)) else []
            values[RESTORED_HOLES] = pack(sorted({*earlier, *self.holes}))
        keys = (Message(0, 0, f"{USAGE_TABLE}.{key}", b"", value) for key, value in values.items())
        return {each.subject: each for each in keys}

    def _note_unread(self, stream: str, unread: list[Unread], open_ms: int) -> None:
        for each in unread:
            self._add_hole(each.after_ms - open_ms, each.until_ms)
        if unread:
            named = ", ".join(f"{each.first} to {each.last}" for each in unread[:_MAX_NAMED])
            more = f", and {len(unread) - _MAX_NAMED:,} more ranges," if len(unread) > _MAX_NAMED else ""
            self._warn(
                f"lost totals may lack the requests that were settled in numbers {named}{more} of `{stream}`, "
                "or soon after, since no source has those in a readable file; exports will list a hole"
            )

    def _add_hole(self, after_ms: int, through_ms: int) -> None:
        self.holes.append((max(after_ms, 0), min(through_ms, self._now_ms)))
