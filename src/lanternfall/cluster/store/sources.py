"""Finds and reads what `store restore` can start from: archives, backups, and the disks of stopped store nodes."""

from collections.abc import Callable, Generator, Iterable, Iterator
from concurrent.futures import Future
from contextlib import closing, suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import pairwise
from operator import attrgetter
from pathlib import Path
from typing import Any, NamedTuple, Protocol

import msgspec

from lanternfall.cluster.store import disk
from lanternfall.cluster.store.archive import holdings, parquet, shelf
from lanternfall.cluster.store.archive.archiver import MAX_FILE_BYTES
from lanternfall.cluster.store.archive.copies import history_in
from lanternfall.cluster.store.archive.holdings import MANIFEST, Holding, Manifest
from lanternfall.cluster.store.archive.places import Place, directory_in, open_place, walk
from lanternfall.cluster.store.archive.ranges import Range, Ranges, merged, without
from lanternfall.cluster.store.archive.shelf import Kind, Span
from lanternfall.cluster.store.read_ahead import read_ahead
from lanternfall.cluster.store.witness import lost_writes
from lanternfall.config.errors import InputError
from lanternfall.runtime.archive import NO_LIMIT, Message, origin_of
from lanternfall.runtime.node import CONTROL_TABLE
from lanternfall.runtime.store import FOUNDING_TABLE, store_id_in

Config = dict[str, Any]

_LARGEST_FILE_BYTES = 8 * MAX_FILE_BYTES  # A larger object is somebody else's, and is not read into memory.
_LARGEST_SEQ = NO_LIMIT // 2  # A restored stream must be able to go on from it.


class Part(NamedTuple):
    """One file of a log, which has no message outside those numbers."""

    label: str
    first: int
    last: int
    size_bytes: int
    fetch: Callable[[], bytes]  # Any thread may call it.
    parse: Callable[[Future[bytes]], list[Message]]  # It raises `parquet.Unreadable` if the file is unusable.


def part_of(span: Span, path: Path) -> Part:
    """Takes a file of an archive on this machine."""

    def parse(content: Future[bytes]) -> list[Message]:
        return holdings.read_file(span, content.result()).messages

    return Part(str(path), *span.range, path.stat().st_size, path.read_bytes, parse)


@dataclass
class TableCopy:
    """What one source has of a table."""

    messages: list[Message] = field(default_factory=list)  # In order. Some may have been replaced.
    held: Ranges = field(default_factory=list)  # It has every key whose latest revision is among these.
    # A revision, and every key that was still at that revision or an earlier one.
    snapshot: tuple[int, frozenset[str]] = (0, frozenset())
    key_count: int = 0  # The table is known to have had so many at some time.
    may_lack_its_end: bool = False  # Nothing says how far it should go.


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

    def parts(self, stream: str) -> list[Part]:
        """Returns a log's files, which may overlap."""

    def table(self, name: str) -> TableCopy: ...

    def end(self, stream: str) -> int:
        """Returns a number that the stream is known to have reached, whether or not that message is readable."""

    def skipped(self, stream: str) -> Ranges:
        """Returns the numbers that earlier restores passed over."""

    def unapplied(self, stream: str, after_ns: int) -> list[Message]:
        """Returns the later writes that are only in a Raft log. Their numbers are not yet settled."""

    def unfetched(self, stream: str) -> list[tuple[Range, OSError]]:
        """Returns the numbers of each file that is there but could not be fetched, with the reason."""


@dataclass
class ArchiveSource:
    url: str
    label: str
    store_id: str
    place: Place
    warn: Callable[[str], None]
    folder: str  # At the place. It is empty, or ends with a slash.
    files: dict[str, dict[Span, int]] = field(default_factory=dict)  # By stream and span: the size.
    manifest: Manifest = field(default_factory=dict)
    earlier: "ArchiveSource | None" = None  # The same store's folder from before it was rolled back.
    _configs: dict[str, Config | None] = field(default_factory=dict)
    _unfetched: dict[tuple[str, Span], OSError] = field(default_factory=dict)
    _foreign: set[tuple[str, Span]] = field(default_factory=set)  # Sound files, but of some other stream.

    def streams(self) -> set[str]:
        """A folder that the manifest does not list may hold only stray copies of another stream's files."""

        def is_a_stream(name: str) -> bool:
            return self.config(name) is not None or (not self.manifest and bool(self._newest_first(name)))

        return {*self.manifest, *filter(is_a_stream, self.files)}

    def config(self, stream: str) -> Config | None:
        if stream in self.manifest:
            return self.manifest[stream].config
        if stream not in self._configs:
            self._configs[stream] = self._config_in_files(stream)
        return self._configs[stream]

    def unchecked_config(self, stream: str) -> Config | None:
        return None

    def parts(self, stream: str) -> list[Part]:
        parts = [self._part(stream, span) for span in self.files.get(stream, ())]
        # Two histories that have one message in common also have all before it.
        if self.earlier and parts:
            first = self._message_at(stream, seq := min(part.first for part in parts))
            if first and first == self.earlier._message_at(stream, seq):
                shared = (part for part in self.earlier.parts(stream) if part.first < seq)
                parts += [part._replace(last=min(part.last, seq - 1)) for part in shared]
        return parts

    def table(self, name: str) -> TableCopy:
        """Reads from the newest file back, until every revision is accounted for."""

        def is_wanted(span: Span) -> bool:
            return bool(without([(1, span.last)], copy.held))

        copy, keys = TableCopy(), dict[str, Message]()
        unexplained: Ranges = []
        for span, content in self._read_ahead(name, filter(is_wanted, self._newest_first(name))):
            if is_wanted(span) and (holding := self._parse_or_warn(name, span, content)):
                if not copy.held and not holding.explains_holes:
                    unexplained = [(1, span.last)]
                elif not copy.held and not self.manifest:
                    copy.may_lack_its_end = True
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
        return max([expected, *(span.last for span in self._newest_first(stream))])

    def skipped(self, stream: str) -> Ranges:
        return self.manifest[stream].skipped if stream in self.manifest else []

    def unapplied(self, stream: str, after_ns: int) -> list[Message]:
        return []

    def unfetched(self, stream: str) -> list[tuple[Range, OSError]]:
        return [(span.range, error) for (of, span), error in self._unfetched.items() if of == stream]

    def _newest_first(self, stream: str) -> list[Span]:
        spans = (span for span in self.files.get(stream, ()) if (stream, span) not in self._foreign)
        return sorted(spans, key=lambda span: (-span.last, span.first))

    def _config_in_files(self, stream: str) -> Config | None:
        with closing(self._read_ahead(stream, self._newest_first(stream))) as reads:
            for span, content in reads:
                with suppress(parquet.Unreadable, OSError):  # Reading its messages will report it.
                    config = parquet.read_summary(content.result()).config
                    if config.get("name", stream) == stream:
                        return config
                    self._foreign.add((stream, span))
        return None

    def _part(self, stream: str, span: Span) -> Part:
        return Part(
            f"{self.label}/{stream}/{span.name}",
            *span.range,
            self.files[stream][span],
            partial(self._fetch, stream, span),
            lambda content: self._parse(stream, span, content).messages,
        )

    def _message_at(self, stream: str, seq: int) -> Message | None:
        spans = [span for span in self.files.get(stream, ()) if span.first <= seq <= span.last]
        for span, content in self._read_ahead(stream, spans):
            if holding := self._parse_or_warn(stream, span, content):
                return holding.messages[seq - span.first]
        return None

    def _read_ahead(
        self, stream: str, spans: Iterable[Span]
    ) -> Generator[tuple[Span, Future[bytes]], None, None]:
        return read_ahead(spans, lambda span: self.files[stream][span], partial(self._fetch, stream))

    def _fetch(self, stream: str, span: Span) -> bytes:
        return self.place.get(f"{self.folder}{stream}/{span.name}")

    def _parse(self, stream: str, span: Span, content: Future[bytes]) -> Holding:
        """Raises `parquet.Unreadable` whatever is wrong with the file."""
        try:
            holding = holdings.read_file(span, content.result())
        except FileNotFoundError:
            raise parquet.Unreadable("it has gone since it was listed") from None
        except OSError as error:
            self._unfetched[stream, span] = error.with_traceback(None)
            raise parquet.Unreadable(str(error)) from None
        is_of_this_store = origin_of(holding.config) == origin_of(self.config(stream) or holding.config)
        if holding.config.get("name", stream) != stream or not is_of_this_store:
            self._foreign.add((stream, span))
            raise parquet.Unreadable("it is of another stream, or of another store")
        return holding

    def _parse_or_warn(self, stream: str, span: Span, content: Future[bytes]) -> Holding | None:
        try:
            return self._parse(stream, span, content)
        except parquet.Unreadable as error:
            self.warn(f"{self.label}/{stream}/{span.name} cannot be read, and is left out: {error}")
            return None


class DiskSource:
    """NATS's own files. Only the records that pass their checksums are read."""

    def __init__(self, url: str, data: Path) -> None:
        self.url, self.label, self._data = url, str(data), data
        self.root = data.parent
        self._folders = {folder.name: folder for folder in disk.streams_in(data.parent, data.name)}
        self.is_half_made = disk.is_half_learned(data.parent) or data.name.startswith("half-learned-")
        self.store_id = store_id_in(founding) if (founding := self.config(FOUNDING_TABLE)) else ""

    def streams(self) -> set[str]:
        """A half-made copy may have a folder with neither a configuration nor a message, which is left out."""
        if not self.is_half_made:
            return set(self._folders)
        return {
            name
            for name in self._folders
            if self.unchecked_config(name) or next(self.messages(name), None) or self.unapplied(name, 0)
        }

    def config(self, stream: str) -> Config | None:
        is_sound = stream in self._folders and disk.read_config(self._folders[stream])
        return self.unchecked_config(stream) if is_sound else None

    def unchecked_config(self, stream: str) -> Config | None:
        try:
            config = msgspec.json.decode((self._folders[stream] / "meta.inf").read_bytes(), type=Config)
        except (KeyError, OSError, ValueError):
            return None
        return {key: value for key, value in config.items() if key != "Created"}

    def parts(self, stream: str) -> list[Part]:
        def parse(path: Path, after: int, content: Future[bytes]) -> list[Message]:
            return list(_messages_in(path, content.result(), after))

        parts: list[Part] = []
        for path in self._blocks(stream):
            after, content = parts[-1].last if parts else 0, path.read_bytes()
            if seqs := [message.seq for message in _messages_in(path, content, after)]:
                parts.append(
                    Part(
                        str(path),
                        seqs[0],
                        seqs[-1],
                        len(content),
                        path.read_bytes,
                        partial(parse, path, after),
                    )
                )
        return parts

    def messages(self, stream: str) -> Iterator[Message]:
        """Gives them in order."""
        last = 0
        for path in self._blocks(stream):
            for message in _messages_in(path, path.read_bytes(), last):
                last = message.seq
                yield message

    def table(self, name: str) -> TableCopy:
        """It gives no snapshot, since a key that is missing here may have been in a damaged file."""
        last, damaged = self._survey(name)
        messages = list(self.messages(name))
        count = max(map(disk.snapshot_count, self._groups(name)), default=0)
        return TableCopy(messages, without([(1, last)], damaged), key_count=count)

    def end(self, stream: str) -> int:
        return max([self._survey(stream)[0], *map(disk.snapshot_seq, self._groups(stream))])

    def skipped(self, stream: str) -> Ranges:
        return []

    def unapplied(self, stream: str, after_ns: int) -> list[Message]:
        writes = (write for group in self._groups(stream) for write in disk.logged_writes(group))
        return [_message(write) for write in writes if write.at_ns > after_ns]

    def unfetched(self, stream: str) -> list[tuple[Range, OSError]]:
        return []

    def _blocks(self, stream: str) -> list[Path]:
        return disk.blocks_in(self._folders[stream]) if stream in self._folders else []

    def _groups(self, stream: str) -> list[Path]:
        return [g for g, of in disk.groups_in(self._data.parent, self._data.name).items() if of == stream]

    def _survey(self, stream: str) -> tuple[int, Ranges]:
        """Returns the last number that the stream's files had, and those that they may have lost."""
        last, damaged, is_after_damage = 0, [], False
        for path in self._blocks(stream):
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
        if lost := lost_writes(self._folders, stream):
            damaged += [(seq, seq) for seq in lost] + [(last + 1, lost[-1])] * (last < lost[-1])
        return max([last, *lost]), merged(damaged)


def _messages_in(block: Path, content: bytes, after: int) -> Iterator[Message]:
    for _, record in disk.intact_in(block, memoryview(content), past_damage=True):
        if record.is_message and record.seq > after:
            after = record.seq
            yield _message(record)


def _message(record: disk.Record) -> Message:
    return Message(record.seq, record.at_ns, record.subject.decode(), record.headers, bytes(record.body))


def find_sources(url: str, warn: Callable[[str], None]) -> list[Source]:
    """Returns every store's data at that place: a backup, a node's disk, or the whole state directory of `up`."""
    folder, sources = directory_in(url), list[Source]()
    if folder and not folder.is_dir():
        raise InputError(f"--from {url}: no such directory")
    if folder:
        nested = sorted(each for each, _ in walk(folder) if each.name == "jetstream")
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
            store_id, folder = (
                history_in(label.rpartition("/")[2])[0],
                "".join(f"{each}/" for each in folders),
            )
            archives[label] = ArchiveSource(url, label, store_id, place, warn, folder)
        return archives[label]

    for name, size_bytes in place.sizes(warn):
        *prefix, file = name.split("/")
        span = Span.named(file) if prefix else None
        if file != MANIFEST and not (span and span.kind is Kind.MESSAGES):
            continue
        if size_bytes > _LARGEST_FILE_BYTES or (span and not span.first <= span.last <= _LARGEST_SEQ):
            warn(f"{root}/{name} is no file of an archive, and is left out")
        elif span:
            archive_in(prefix[:-1]).files.setdefault(prefix[-1], {})[span] = size_bytes
        else:
            try:
                if (manifest := holdings.unpack(place.get(name), Manifest)) is not None:
                    archive_in(prefix).manifest = manifest
            except OSError as error:
                warn(f"{root}/{name} cannot be read, and is left out: {error}")
    # Stray copies of some files would otherwise pass for a second store.
    stores = {each.store_id for each in archives.values() if each.manifest or CONTROL_TABLE in each.files}
    for label in [label for label, each in archives.items() if stores and each.store_id not in stores]:
        warn(f"{label} has some files of an archive but no store's tables, and is left out")
        del archives[label]
    for earlier, later in pairwise(sorted(archives, key=history_in)):
        if history_in(earlier)[0] == history_in(later)[0]:
            warn(
                f"{earlier} has writes that a rollback undid, which are restored only if it is named instead"
            )
            archives[later].earlier = archives.pop(earlier)
    return [
        archive for archive in archives.values() if archive.store_id not in (shelf.MERGING, shelf.RESTORING)
    ]
