"""Finds and reads what `store restore` can start from: archives, backups, and the disks of stopped store nodes."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from itertools import pairwise, takewhile
from operator import attrgetter
from pathlib import Path
from typing import Any, Protocol

import msgspec

from lanternfall.cluster.store import disk
from lanternfall.cluster.store.archive import holdings, parquet, shelf
from lanternfall.cluster.store.archive.copies import history_in
from lanternfall.cluster.store.archive.holdings import MANIFEST, Holding, Manifest
from lanternfall.cluster.store.archive.places import Place, directory_in, open_place, walk
from lanternfall.cluster.store.archive.ranges import Ranges, merged, without
from lanternfall.cluster.store.archive.shelf import Kind, Span
from lanternfall.config.errors import InputError
from lanternfall.runtime.archive import Message
from lanternfall.runtime.store import FOUNDING_TABLE, store_id_in

Config = dict[str, Any]


@dataclass
class TableCopy:
    """What one source has of a table."""

    messages: list[Message] = field(default_factory=list)  # In order. Some may have been replaced.
    held: Ranges = field(default_factory=list)  # It has every key whose latest revision is among these.
    # A revision, and every key that was still at that revision or an earlier one.
    snapshot: tuple[int, frozenset[str]] = (0, frozenset())
    key_count: int = 0  # The table is known to have had so many at some time.


class Source(Protocol):
    """One copy of one store."""

    url: str  # As the operator named it. One place may hold several sources.
    label: str
    store_id: str

    def streams(self) -> set[str]: ...

    def config(self, stream: str) -> Config | None:
        """Returns `None` if no copy of it is readable."""

    def unchecked_config(self, stream: str) -> Config | None:
        """Returns one that may fail its checksum. NATS writes the two apart, so a crash can come between them."""

    def runs(self, stream: str) -> list[Iterator[Message]]:
        """Returns a log's messages, as iterators that each give rising numbers. They may overlap."""

    def table(self, name: str) -> TableCopy: ...

    def end(self, stream: str) -> int:
        """Returns a number that the stream is known to have reached, whether or not that message is readable."""

    def skipped(self, stream: str) -> Ranges:
        """Returns the numbers that earlier restores passed over."""

    def unapplied(self, stream: str, after_ns: int) -> list[Message]:
        """Returns the later writes that are only in a Raft log. Their numbers are not yet settled."""


@dataclass
class ArchiveSource:
    url: str
    label: str
    store_id: str
    place: Place
    warn: Callable[[str], None]
    files: dict[str, dict[Span, str]] = field(default_factory=dict)  # By stream and span: the name.
    manifest: Manifest = field(default_factory=dict)
    earlier: "ArchiveSource | None" = None  # The same store's folder from before it was rolled back.

    def streams(self) -> set[str]:
        return {*self.files, *self.manifest}

    def config(self, stream: str) -> Config | None:
        for span in sorted(self.files.get(stream, ()), key=lambda span: span.last, reverse=True):
            try:
                return parquet.read_summary(self.place.get(self.files[stream][span])).config
            except parquet.Unreadable:
                continue  # Reading its messages will report it.
        return self.manifest[stream].config if stream in self.manifest else None

    def unchecked_config(self, stream: str) -> Config | None:
        return None

    def runs(self, stream: str) -> list[Iterator[Message]]:
        lanes: list[list[Span]] = []
        spans = sorted(self.files.get(stream, ()))
        for span in spans:
            if lane := next((lane for lane in lanes if lane[-1].last < span.first), None):
                lane.append(span)
            else:
                lanes.append([span])

        def messages_in(lane: list[Span]) -> Iterator[Message]:
            for span in lane:
                if holding := self._read(stream, span):
                    yield from holding.messages

        runs = list(map(messages_in, lanes))
        # Two histories that have one message in common also have all before it.
        if self.earlier and spans:
            first = self._message_at(stream, seq := spans[0].first)
            if first and first == self.earlier._message_at(stream, seq):
                runs += [takewhile(lambda each: each.seq < seq, run) for run in self.earlier.runs(stream)]
        return runs

    def table(self, name: str) -> TableCopy:
        """Reads from the newest file back, until every revision is accounted for."""
        copy, keys = TableCopy(), dict[str, Message]()
        unexplained: Ranges = []
        for span in sorted(self.files.get(name, ()), key=lambda span: (-span.last, span.first)):
            if without([(1, span.last)], copy.held) and (holding := self._read(name, span)):
                if not copy.held and not holding.explains_holes:
                    unexplained = [(1, span.last)]
                elif not copy.held and not self.manifest:
                    self.warn(
                        f"{self.label} has no readable manifest, so its newest files may be missing unseen"
                    )
                copy.held = merged(copy.held + holding.ranges)
                keys |= {m.subject: m for m in holding.messages if m.seq >= keys.get(m.subject, m).seq}
                if span.first == 1:
                    copy.snapshot = span.last, frozenset(message.subject for message in holding.messages)
        copy.messages, copy.held = sorted(keys.values(), key=attrgetter("seq")), unexplained or copy.held
        return copy

    def end(self, stream: str) -> int:
        expected = self.manifest[stream].last if stream in self.manifest else 0
        return max([expected, *(span.last for span in self.files.get(stream, ()))])

    def skipped(self, stream: str) -> Ranges:
        return self.manifest[stream].skipped if stream in self.manifest else []

    def unapplied(self, stream: str, after_ns: int) -> list[Message]:
        return []

    def _message_at(self, stream: str, seq: int) -> Message | None:
        for span in self.files.get(stream, ()):
            if span.first <= seq <= span.last and (holding := self._read(stream, span)):
                return holding.messages[seq - span.first]
        return None

    def _read(self, stream: str, span: Span) -> Holding | None:
        try:
            return holdings.read_file(span, self.place.get(self.files[stream][span]))
        except parquet.Unreadable as error:
            self.warn(f"{self.label}/{stream}/{span.name} cannot be read, and is left out: {error}")
            return None


class DiskSource:
    """NATS's own files. Only the records that pass their checksums are read."""

    def __init__(self, url: str, data: Path) -> None:
        self.url, self.label, self._data = url, str(data), data
        self._folders = {folder.name: folder for folder in disk.streams_in(data.parent, data.name)}
        self.store_id = store_id_in(founding) if (founding := self.config(FOUNDING_TABLE)) else ""

    def streams(self) -> set[str]:
        return set(self._folders)

    def config(self, stream: str) -> Config | None:
        is_sound = stream in self._folders and disk.read_config(self._folders[stream])
        return self.unchecked_config(stream) if is_sound else None

    def unchecked_config(self, stream: str) -> Config | None:
        try:
            config = msgspec.json.decode((self._folders[stream] / "meta.inf").read_bytes(), type=Config)
        except (KeyError, OSError, ValueError):
            return None
        return {key: value for key, value in config.items() if key != "Created"}

    def runs(self, stream: str) -> list[Iterator[Message]]:
        return [self._messages(self._folders[stream])] if stream in self._folders else []

    def table(self, name: str) -> TableCopy:
        """It gives no snapshot, since a key that is missing here may have been in a damaged file."""
        last, damaged = self._survey(name)
        messages = [message for run in self.runs(name) for message in run]
        count = max(map(disk.snapshot_count, self._groups(name)), default=0)
        return TableCopy(messages, without([(1, last)], damaged), key_count=count)

    def end(self, stream: str) -> int:
        return max([self._survey(stream)[0], *map(disk.snapshot_seq, self._groups(stream))])

    def skipped(self, stream: str) -> Ranges:
        return []

    def unapplied(self, stream: str, after_ns: int) -> list[Message]:
        writes = (write for group in self._groups(stream) for write in disk.logged_writes(group))
        return [_message(write) for write in writes if write.at_ns > after_ns]

    def _groups(self, stream: str) -> list[Path]:
        return [g for g, of in disk.groups_in(self._data.parent, self._data.name).items() if of == stream]

    def _survey(self, stream: str) -> tuple[int, Ranges]:
        """Returns the last number in the stream's files, and those that may have been in their damaged parts."""
        last, damaged, is_after_damage = 0, [], False
        for path in disk.blocks_in(self._folders[stream]) if stream in self._folders else ():
            content, end = memoryview(path.read_bytes()), 0
            for at, record in disk.intact_in(path, content, past_damage=True):
                is_after_damage, end = is_after_damage or at > end, at + record.size_bytes
                if record.seq > last:
                    if is_after_damage:
                        damaged.append((last + 1, record.seq - 1))
                    last, is_after_damage = record.seq, False
            is_after_damage |= end < len(content)
        if is_after_damage:
            last = max(last + 1, (self.unchecked_config(stream) or {}).get("first_seq", 1))
            damaged.append((last, last))
        return last, merged(damaged)

    def _messages(self, folder: Path) -> Iterator[Message]:
        last = 0
        for record in disk.records_of(folder, past_damage=True):
            if record.is_message and record.seq > last:
                last = record.seq
                yield _message(record)


def _message(record: disk.Record) -> Message:
    return Message(record.seq, record.at_ns, record.subject.decode(), record.headers, bytes(record.body))


def find_sources(url: str, warn: Callable[[str], None]) -> list[Source]:
    """Returns every store's data at that place: a backup, a node's disk, or the whole state directory of `up`."""
    folder, sources = directory_in(url), list[Source]()
    if folder and not folder.is_dir():
        raise InputError(f"--from {url}: no such directory")
    if folder:
        nested = sorted(each for each, _ in walk(folder, warn) if each.name == "jetstream")
        for data in [folder] if disk.streams_in(folder.parent, folder.name) else nested:
            if disk.streams_in(data.parent, data.name):
                sources.append(DiskSource(url, data))
        for root in (folder, *folder.glob("disks/*")):
            for name in disk.leftovers(root):
                warn(f"{root / name} was set aside, and is read only if it is named as a source")
    if not (sources := [*sources, *find_archives(url, str(folder or url).rstrip("/"), warn)]):
        raise InputError(f"--from {url} holds no archive, backup or store disk")
    return sources


def find_archives(url: str, root: str, warn: Callable[[str], None]) -> list[ArchiveSource]:
    place, archives = open_place(url), dict[str, ArchiveSource]()

    def archive_in(folders: list[str]) -> ArchiveSource:
        if (label := "/".join([root, *folders])) not in archives:
            archives[label] = ArchiveSource(url, label, history_in(label.rpartition("/")[2])[0], place, warn)
        return archives[label]

    for name in place.names():
        *prefix, file = name.split("/")
        if prefix and (span := Span.named(file)) and span.kind is Kind.MESSAGES:
            archive_in(prefix[:-1]).files.setdefault(prefix[-1], {})[span] = name
        elif file == MANIFEST and (manifest := holdings.unpack(place.get(name), Manifest)) is not None:
            archive_in(prefix).manifest = manifest
    for earlier, later in pairwise(sorted(archives, key=history_in)):
        if history_in(earlier)[0] == history_in(later)[0]:
            warn(
                f"{earlier} has writes that a rollback undid, which are restored only if it is named instead"
            )
            archives[later].earlier = archives.pop(earlier)
    return [
        archive for archive in archives.values() if archive.store_id not in (shelf.MERGING, shelf.RESTORING)
    ]
