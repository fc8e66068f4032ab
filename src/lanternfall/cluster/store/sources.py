"""Finds and reads what `store restore` can start from: archives, backups, and the disks of stopped store nodes."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Protocol

import msgspec

from lanternfall.cluster.store import disk
from lanternfall.cluster.store.archive import parquet, shelf
from lanternfall.cluster.store.archive.places import Place, directory_in, open_place
from lanternfall.cluster.store.archive.shelf import Kind, Span
from lanternfall.config.errors import InputError
from lanternfall.runtime.archive import Message
from lanternfall.runtime.store import FOUNDING_TABLE, store_id_in

Config = dict[str, Any]


class Source(Protocol):
    """One copy of one store."""

    label: str
    store_id: str

    def streams(self) -> set[str]: ...

    def config(self, stream: str) -> Config | None:
        """Returns `None` if no copy of it is readable."""

    def unchecked_config(self, stream: str) -> Config | None:
        """Returns one that may fail its checksum. NATS writes the two apart, so a crash can come between them."""

    def runs(self, stream: str) -> list[Iterator[Message]]:
        """Returns the stream's messages, as iterators that each give rising numbers. They may overlap."""

    def snapshot(self, table: str) -> tuple[int, set[str]]:
        """Returns a revision, and every key that was still at that revision or an earlier one."""

    def unapplied(self, stream: str, after_ns: int) -> list[Message]:
        """Returns the later writes that are only in a Raft log. Their numbers are not yet settled."""


@dataclass
class ArchiveSource:
    label: str
    store_id: str
    place: Place
    warn: Callable[[str], None]
    files: dict[str, dict[Span, str]] = field(default_factory=dict)  # By stream and span: the name.

    def streams(self) -> set[str]:
        return set(self.files)

    def config(self, stream: str) -> Config | None:
        for span in sorted(self.files.get(stream, ()), key=lambda span: span.last, reverse=True):
            try:
                return parquet.read_summary(self.place.get(self.files[stream][span])).config
            except parquet.Unreadable:
                continue  # Reading its messages will report it.
        return None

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
        return [(message for span in lane for message in self._read(stream, span) or ()) for lane in lanes]

    def snapshot(self, table: str) -> tuple[int, set[str]]:
        for span in sorted((span for span in self.files.get(table, ()) if span.first == 1), reverse=True):
            if (messages := self._read(table, span)) is not None:
                return span.last, {message.subject for message in messages}
        return 0, set()

    def unapplied(self, stream: str, after_ns: int) -> list[Message]:
        return []

    def _read(self, stream: str, span: Span) -> list[Message] | None:
        try:
            return parquet.read_messages(self.place.get(self.files[stream][span]))
        except parquet.Unreadable as error:
            self.warn(f"{self.label}/{stream}/{span.name} cannot be read, and is left out: {error}")
            return None


class DiskSource:
    """NATS's own files. Only the records that pass their checksums are read."""

    def __init__(self, data: Path) -> None:
        self.label, self._data = str(data), data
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

    def snapshot(self, table: str) -> tuple[int, set[str]]:
        return 0, set()  # A key that is missing here may have been in a damaged file.

    def unapplied(self, stream: str, after_ns: int) -> list[Message]:
        groups = [g for g, of in disk.groups_in(self._data.parent, self._data.name).items() if of == stream]
        writes = (write for group in groups for write in disk.logged_writes(group))
        return [_message(write) for write in writes if write.at_ns > after_ns]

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
        for data in (
            [folder] if disk.streams_in(folder.parent, folder.name) else sorted(folder.rglob("jetstream"))
        ):
            if disk.streams_in(data.parent, data.name):
                sources.append(DiskSource(data))
        for root in (folder, *folder.glob("disks/*")):
            for name in disk.leftovers(root):
                warn(f"{root / name} was set aside, and is read only if it is named as a source")
    place, archives = open_place(url), dict[str, ArchiveSource]()
    for name in place.names():
        *prefix, file = name.split("/")
        if prefix and (span := Span.named(file)) and span.kind is Kind.MESSAGES:
            label = "/".join([str(folder or url).rstrip("/"), *prefix[:-1]])
            if (store_id := label.rpartition("/")[2]) != shelf.RESTORING:
                archive = archives.setdefault(label, ArchiveSource(label, store_id, place, warn))
                archive.files.setdefault(prefix[-1], {})[span] = name
    if not (sources := [*sources, *archives.values()]):
        raise InputError(f"--from {url} holds no archive, backup or store disk")
    return sources
