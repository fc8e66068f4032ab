"""Copies one log from a restore's sources to the new disk's archive, from its newest message back.

A bucket keeps what the nodes have dropped, so it may hold far more than a disk. Whatever a settler still needs is
copied first. Older messages are settled, and are copied while there is room. The rest is marked as dropped, just as
a full archive would have marked it, so readers know that those requests have expired and settlers bill none again.
"""

from collections.abc import Callable, Generator, Sequence
from contextlib import closing
from dataclasses import dataclass, field
from operator import attrgetter

from lanternfall.cluster.store.archive import parquet
from lanternfall.cluster.store.archive.archiver import MAX_FILE_BYTES, is_intact
from lanternfall.cluster.store.archive.ranges import Range, Ranges, merged, without
from lanternfall.cluster.store.archive.shelf import Kind, Shelf, Span
from lanternfall.cluster.store.read_ahead import read_ahead
from lanternfall.cluster.store.sources import Config, Part, Source
from lanternfall.runtime.archive import NO_LIMIT, Message, origin_of

# After so many unusable files in a row, older ones are not tried. They are likely to be in cold storage too.
MAX_UNUSABLE = 100
_MAX_NAMED = 10  # Of a log's unusable files that hold only settled records.


@dataclass
class Restored:
    """What one stream came to."""

    stream: str
    is_table: bool
    count: int = 0
    last: int = 0
    oldest_at_ns: int = 0
    newest_at_ns: int = 0
    needed_from: int = 0  # A log's earlier messages are settled, and in the usage totals.
    gaps: Ranges = field(default_factory=list)  # Numbers up to `last` that no source has.
    dropped: Ranges = field(default_factory=list)  # The same, of a log's start, which had been released.
    left: Range | None = None  # Settled messages that stay in the sources.
    cold_through: int = 0  # Files that end no later were given up, after `MAX_UNUSABLE` in a row.
    unfetched: list[OSError] = field(default_factory=list)  # Of the files that may have needed `gaps`.
    open_ended: list[str] = field(
        default_factory=list
    )  # The sources that may have lost a table's end unseen.

    def note(self, message: Message) -> None:
        self.oldest_at_ns = min(self.oldest_at_ns, message.at_ns) if self.count else message.at_ns
        self.count += 1
        self.last = max(self.last, message.seq)
        self.newest_at_ns = max(self.newest_at_ns, message.at_ns)


class Disagreement(Exception):
    def __init__(self, earlier: Source, later: Source, what: str) -> None:
        super().__init__(f"{earlier.label} and {later.label} {what}")
        self.earlier, self.later = earlier, later


class Copies:
    """The one message under each number of a stream, from whichever source has it intact."""

    def __init__(self, sources: Sequence[Source], stream: str) -> None:
        self._sources, self._stream = sources, stream
        self._found: dict[int, tuple[int, Message]] = {}  # By number, with the rank of its source.

    def add(self, rank: int, copy: Message) -> None:
        if not (known := self._found.get(copy.seq)):
            if is_intact(copy):
                self._found[copy.seq] = rank, copy
        elif _content_of(copy) != _content_of(known[1]) and is_intact(copy):
            earlier, later = (self._sources[each] for each in sorted((known[0], rank)))
            what = f"have different messages as number {copy.seq} of `{self._stream}`"
            raise Disagreement(earlier, later, what)

    def take_after(self, seq: int) -> list[Message]:
        """Removes the later messages, and returns them with the newest first."""
        numbers = sorted((each for each in self._found if each > seq), reverse=True)
        return [self._found.pop(each)[1] for each in numbers]


_content_of = attrgetter("at_ns", "subject", "body")


class _TooManyUnusable(Exception):
    pass


class LogRestore:
    def __init__(
        self,
        sources: Sequence[Source],
        shelf: Shelf,
        config: Config,
        needed_from: int,
        warn: Callable[[str], None],
    ) -> None:
        self._sources, self._origin, self._warn = sources, origin_of(config), warn
        self._stream = shelf.folder.name
        self.files = FileWriter(shelf, config)
        self.result = Restored(self._stream, is_table=False, needed_from=max(needed_from, self._origin))
        parts = [(rank, part) for rank, source in enumerate(sources) for part in source.parts(self._stream)]
        self._parts = sorted(parts, key=lambda each: -each[1].last)
        self.source_bytes = sum(part.size_bytes for _, part in parts)
        self._unusable = 0  # Files of settled records.
        self._has_left_some = False

    def copy_needed(self) -> None:
        with closing(self._newest_first(self.result.needed_from, NO_LIMIT)) as messages:
            for message in messages:
                self.add(message)
        self.files.close()

    def copy_settled(self, room_bytes: int) -> None:
        """Keeps one message even with no room, since readers date a drop by the message that follows it."""
        limit_bytes = self.files.size_bytes + room_bytes
        self._has_left_some = True
        with closing(self._newest_first(self._origin, self.result.needed_from - 1)) as messages:
            try:
                for message in messages:
                    if (
                        self.result.count
                        and self.files.size_bytes + parquet.live_bytes_of(message) > limit_bytes
                    ):
                        break
                    self.add(message)
                else:
                    self._has_left_some = False
            except _TooManyUnusable:
                self._warn(
                    f"{MAX_UNUSABLE} files of `{self._stream}` in a row cannot be read, so no older one is tried"
                )
            except Disagreement as disagreement:
                if disagreement.earlier is not disagreement.later:
                    raise
                self._warn(f"{disagreement}, so nothing older is restored")
        self.files.close()
        if self._unusable > _MAX_NAMED:
            self._warn(f"{self._unusable:,} files of `{self._stream}` with settled records cannot be read")

    def add(self, message: Message) -> None:
        self.files.append(message)
        self.result.note(message)

    def mark_what_is_missing(self, last: int, released_before: int) -> None:
        """Accounts for every number up to `last`, which the log is known to have reached."""
        self.files.close()
        result, shelf = self.result, self.files.shelf
        result.last = max(result.last, last)
        missing = without([(self._origin, result.last)], shelf.accounted_for)
        gaps = without(missing, merged(r for source in self._sources for r in source.skipped(self._stream)))
        held_from = shelf.spans[0].first if shelf.spans else result.last + 1
        if self._origin < (kept_from := min(held_from, max(released_before, result.needed_from))):
            shelf.add(Span(1, kept_from - 1, Kind.DROPPED))
            oldest = min((part.first for _, part in self._parts), default=kept_from)
            if self._has_left_some and oldest < kept_from:
                result.left = max(oldest, self._origin), kept_from - 1
        result.gaps = without(gaps, shelf.accounted_for)
        result.dropped = without(gaps, merged([*result.gaps, *filter(None, [result.left])]))
        # What earlier restores skipped is marked apart from the gaps, since it is known by its width.
        for ranges in (result.gaps, missing):
            for first, end in without(ranges, shelf.accounted_for):
                shelf.add(Span(first, end, Kind.LOST))

    def _newest_first(self, first: int, last: int) -> Generator[Message, None, None]:
        """Files overlap, so a message is held until no file that is still to be read can have its number."""
        parts = [each for each in self._parts if max(each[1].first, first) <= min(each[1].last, last)]
        copies, in_a_row = Copies(self._sources, self._stream), 0
        with closing(
            read_ahead(parts, lambda each: each[1].size_bytes, lambda each: each[1].fetch())
        ) as reads:
            for (rank, part), content in reads:
                yield from copies.take_after(part.last)
                try:
                    messages, in_a_row = part.parse(content), 0
                except parquet.Unreadable as error:
                    self._report(part, error)
                    if last < NO_LIMIT and (in_a_row := in_a_row + 1) == MAX_UNUSABLE:
                        self.result.cold_through = part.last
                        yield from copies.take_after(0)
                        raise _TooManyUnusable from None
                    continue
                for message in messages:
                    if first <= message.seq <= min(part.last, last):
                        copies.add(rank, message)
        yield from copies.take_after(0)

    def _report(self, part: Part, error: parquet.Unreadable) -> None:
        is_settled = part.last < self.result.needed_from
        self._unusable += is_settled
        if not is_settled or self._unusable <= _MAX_NAMED:
            self._warn(f"{part.label} cannot be read, and is left out: {error}")


class FileWriter:
    """Writes a log's messages to a shelf, in rising or in falling order, and begins another file at each gap."""

    def __init__(self, shelf: Shelf, config: Config) -> None:
        self.shelf, self._config = shelf, config
        self._messages: list[Message] = []
        self._unwritten_bytes = 0

    @property
    def size_bytes(self) -> int:
        """Counts the messages that are not yet in a file as if they could not be compressed."""
        return self.shelf.size_bytes + self._unwritten_bytes

    def append(self, message: Message) -> None:
        if self._messages and (
            abs(message.seq - self._messages[-1].seq) != 1 or self._unwritten_bytes >= MAX_FILE_BYTES
        ):
            self.close()
        self._messages.append(message)
        self._unwritten_bytes += parquet.live_bytes_of(message)

    def close(self) -> None:
        if messages := sorted(self._messages, key=attrgetter("seq")):
            self.shelf.add(Span(messages[0].seq, messages[-1].seq), parquet.encode(messages, self._config))
        self._messages = []
        self._unwritten_bytes = 0
