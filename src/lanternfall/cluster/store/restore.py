"""The body of `lanternfall store restore`: merges copies of a store onto an empty disk, to found a new store on.

Messages of a log keep their numbers, and go into the disk's archive. The new store's streams begin far above
them, so no number is used twice even if the copies lack the old store's last writes. The numbers between are
marked as lost, which tells readers that something may be missing there. Tables' keys go into the `seed`, and get
new revisions.
"""

import heapq
import re
import shutil
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from datetime import UTC, datetime
from itertools import groupby
from operator import itemgetter
from pathlib import Path

from msgspec.structs import replace

from lanternfall.cluster.local.layout import lock
from lanternfall.cluster.settings.order import SETTINGS_KEY, marked_as_restored
from lanternfall.cluster.store import disk, seed
from lanternfall.cluster.store.archive import parquet, shelf
from lanternfall.cluster.store.archive.archiver import MAX_FILE_BYTES, is_intact
from lanternfall.cluster.store.archive.ranges import Ranges, merged, without
from lanternfall.cluster.store.archive.shelf import Kind, Shelf, Span
from lanternfall.cluster.store.replicas import keep_s_of
from lanternfall.cluster.store.sources import Config, Source
from lanternfall.config.errors import InputError
from lanternfall.records.jetstream import USAGE_TABLE, stream_name
from lanternfall.records.log import PARTITIONS
from lanternfall.records.settling import checkpoint_in, checkpoint_key
from lanternfall.records.usage import missing_days
from lanternfall.runtime.archive import LEAP, ORIGIN, Message, is_table, origin_of, release_subject
from lanternfall.runtime.node import CONTROL_TABLE, MEMBERS_TABLE

_EXPECTED_REVISION = re.compile(rb"\r\nNats-Expected-Last-Subject-Sequence: (\d+)\r")


@dataclass
class Restored:
    """What one stream came to."""

    stream: str
    is_table: bool
    count: int = 0
    last: int = 0
    newest_at_ns: int = 0
    gaps: Ranges = field(default_factory=list)  # Numbers up to `last` that no source has.
    dropped: Ranges = field(default_factory=list)  # The same, of a log's start, which had been released.

    def note(self, message: Message) -> None:
        self.count += 1
        self.last = max(self.last, message.seq)
        self.newest_at_ns = max(self.newest_at_ns, message.at_ns)


class Disagreement(Exception):
    def __init__(self, earlier: Source, later: Source, what: str) -> None:
        super().__init__(f"{earlier.label} and {later.label} {what}")
        self.earlier, self.later = earlier, later


def restore(
    sources: Sequence[Source], target: Path, *, first_wins: bool, warn: Callable[[str], None]
) -> list[Restored]:
    """With `first_wins`, a source that disagrees with an earlier one is left out whole."""
    _require_empty(target)
    lock(target / "lock", f"a store node is running on {target}")
    folder = target / shelf.FOLDER / shelf.MERGING
    while True:
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir(parents=True)
        try:
            return Merge(sources, folder, warn).write_to(target)
        except InputError:
            shutil.rmtree(folder, ignore_errors=True)
            raise
        except Disagreement as disagreement:
            shutil.rmtree(folder, ignore_errors=True)
            earlier, later = disagreement.earlier, disagreement.later
            if earlier is later:
                raise InputError(
                    f"{disagreement}, so it mixes two histories; remove the files of one"
                ) from None
            if earlier.url == later.url and type(earlier) is type(later):  # Nobody has put one of them first.
                choices = "".join(f"\n  {_described(each)}" for each in sources if each.url == later.url)
                raise InputError(
                    f"{disagreement}; name with --from only what you want of these:{choices}"
                ) from None
            if not first_wins:
                raise InputError(
                    f"{disagreement}; name only what you want, or put it first and add --first-wins"
                ) from None
            warn(f"{disagreement}, so the second is left out")
            sources = [source for source in sources if source is not disagreement.later]


def _described(source: Source) -> str:
    tables = [name for name in source.streams() if is_table(source.config(name) or {})]
    at_ns = max((each.at_ns for name in tables for each in source.table(name).messages), default=0)
    return f"{source.label}, last written {time_of(at_ns)}" if at_ns else source.label


def time_of(at_ns: int) -> str:
    return f"{datetime.fromtimestamp(at_ns // 10**9, UTC):%Y-%m-%d %H:%M:%S} UTC"


def _require_empty(target: Path) -> None:
    if (target / "disks").is_dir():
        raise InputError(f"--state must be one store node's disk; under `up`, that is {target}/disks/store-0")
    for each in {target, *(target.parent.glob("store-*") if target.parent.name == "disks" else ())}:
        if disk.has_data(each):
            raise InputError(
                f"{each} has a store's data; move it away, and name it with --from if you want it"
            )


class Merge:
    def __init__(self, sources: Sequence[Source], folder: Path, warn: Callable[[str], None]) -> None:
        self._sources = sources
        self._folder = folder
        self._warn = warn
        self._keys: dict[str, Message] = {}  # By subject.
        self._torn_tables: set[str] = set()  # They lack a key that is older than one which they have.

    def write_to(self, target: Path) -> list[Restored]:
        named = [source for source in self._sources if source.store_id]
        if other := next((each for each in named if each.store_id != named[0].store_id), None):
            raise Disagreement(named[0], other, "are of different stores")
        streams = sorted(set().union(*(source.streams() for source in self._sources)))
        configs = {stream: self._config(stream) for stream in streams}
        if CONTROL_TABLE not in configs:
            raise InputError(f"no source has the table `{CONTROL_TABLE}`, which holds the fleet and its keys")
        results = [self._merge_table(name, configs[name]) for name in streams if is_table(configs[name])]
        results += [self._merge_log(name, configs[name]) for name in streams if not is_table(configs[name])]
        for result in results:
            config = configs[result.stream]
            metadata = {k: v for k, v in config.get("metadata", {}).items() if not k.startswith("_nats")}
            last = max(result.last, origin_of(config) - 1)
            first_seq = max(time.time_ns() // 1000, last + LEAP)
            if not result.is_table:
                Shelf(self._folder / result.stream).add(Span(last + 1, first_seq - 1, Kind.LOST))
                metadata[ORIGIN] = str(origin_of(config))
            configs[result.stream] = config | {"first_seq": first_seq, "metadata": metadata}
        if USAGE_TABLE in self._torn_tables:  # Each total knows which verdicts it has, so none counts twice.
            self._warn("usage will be counted again from the records that the sources have")
            for partition in range(PARTITIONS):
                self._keys.pop(f"{USAGE_TABLE}.{checkpoint_key(partition)}", None)
        prefix = f"{USAGE_TABLE}."
        for key in missing_days(
            [each.removeprefix(prefix) for each in self._keys if each.startswith(prefix)]
        ):
            self._keys[prefix + key] = Message(0, 0, prefix + key, b"", b"1")
        if settings := self._keys.get(subject := f"{CONTROL_TABLE}.{SETTINGS_KEY}"):
            self._keys[subject] = replace(settings, body=marked_as_restored(settings.body))
        seed.write(target, list(configs.values()), list(self._keys.values()))
        return results

    def has_key(self, table: str, key: str) -> bool:
        return f"{table}.{key}" in self._keys

    def _config(self, stream: str) -> Config:
        found = [(source, config) for source in self._sources if (config := source.config(stream))]
        if not found:
            for source in self._sources:
                if config := source.unchecked_config(stream):
                    self._warn(f"the only configuration of `{stream}`, in {source.label}, fails its checksum")
                    return config
            raise InputError(f"no source has a readable copy of the configuration of `{stream}`")
        first, config = found[0]
        for source, other in found:
            if origin_of(other) != origin_of(config):
                raise Disagreement(first, source, f"have different streams named `{stream}`")
        return max((each for _, each in found), key=itemgetter("max_bytes"))

    def _messages(self, stream: str, by_source: Sequence[Sequence[Iterable[Message]]]) -> Iterator[Message]:
        """Merges each source's runs, and yields each number's message once, in order."""

        def ranked(rank: int, run: Iterable[Message]) -> Iterator[tuple[int, int, Message]]:
            return ((message.seq, rank, message) for message in run)

        runs = [ranked(n, run) for n, its_runs in enumerate(by_source) for run in its_runs]
        for seq, copies in groupby(heapq.merge(*runs, key=itemgetter(0, 1)), itemgetter(0)):
            first_rank, first = 0, None
            for _, rank, copy in copies:
                if first and (copy.at_ns, copy.subject, copy.body) == (
                    first.at_ns,
                    first.subject,
                    first.body,
                ):
                    continue
                if not is_intact(copy):
                    continue
                if first:
                    what = f"have different messages as number {seq} of `{stream}`"
                    raise Disagreement(self._sources[first_rank], self._sources[rank], what)
                first_rank, first = rank, copy
            if first:
                yield first

    def _unapplied(self, result: Restored) -> list[Message]:
        """A write is confirmed once most Raft logs have it, so the last few may be in no surviving stream."""
        tails = [source.unapplied(result.stream, result.newest_at_ns) for source in self._sources]
        return max(tails, key=lambda tail: tail[-1].at_ns if tail else 0)

    def _merge_table(self, table: str, config: Config) -> Restored:
        result, keys = Restored(table, is_table=True), dict[str, Message]()
        copies = [source.table(table) for source in self._sources]
        for message in self._messages(table, [[copy.messages] for copy in copies]):
            keys[message.subject] = message
            result.note(message)
        snapshot_last, in_snapshot = max((copy.snapshot for copy in copies), key=itemgetter(0))
        keys = {name: each for name, each in keys.items() if each.seq > snapshot_last or name in in_snapshot}
        result.last = max(result.last, snapshot_last)
        applied = result.last
        for write in self._unapplied(result):
            expected, current = _EXPECTED_REVISION.search(write.headers), keys.get(write.subject)
            if not expected or int(expected[1]) == (current.seq if current else 0):
                keys[write.subject] = replace(write, seq=result.last + 1)
                result.note(keys[write.subject])
        held = merged([(applied + 1, result.last), *(each for copy in copies for each in copy.held)])
        result.last = max(result.last, self._end(table))
        if table != MEMBERS_TABLE:
            result.gaps = without([(origin_of(config), result.last)], held)
        if not config.get("allow_msg_ttl") and (count := max(copy.key_count for copy in copies)) > len(keys):
            self._warn(f"`{table}` had at least {count:,} keys, and the sources have only {len(keys):,}")
            self._torn_tables.add(table)
        if result.gaps and any(key.seq > result.gaps[0][0] for key in keys.values()):
            self._torn_tables.add(table)
        # Nodes list themselves again, and one that has left must not come back.
        kept = (
            [] if table == MEMBERS_TABLE else [k for k in keys.values() if _lives_at(k, result.newest_at_ns)]
        )
        self._keys |= {key.subject: key for key in kept}
        result.count = len(kept)
        return result

    def _merge_log(self, stream: str, config: Config) -> Restored:
        result, files = Restored(stream, is_table=False), FileWriter(Shelf(self._folder / stream), config)
        for message in self._messages(stream, [source.runs(stream) for source in self._sources]):
            files.append(message)
            result.note(message)
        for write in filter(is_intact, self._unapplied(result)):
            files.append(message := replace(write, seq=max(result.last + 1, origin_of(config))))
            result.note(message)
        files.close()
        result.last = max(result.last, self._settled_through(stream), self._end(stream))
        release = self._keys.get(release_subject(stream))
        released_before = int(release.body) if release else 0
        missing = without([(origin_of(config), result.last)], files.shelf.accounted_for)
        gaps = without(missing, merged(each for source in self._sources for each in source.skipped(stream)))
        held_from = files.shelf.spans[0].first if files.shelf.spans else result.last + 1
        if origin_of(config) < held_from <= released_before:
            files.shelf.add(Span(1, held_from - 1, Kind.DROPPED))
        result.gaps = without(gaps, files.shelf.accounted_for)
        result.dropped = without(gaps, result.gaps)
        # What earlier restores skipped is marked apart from the gaps, since it is known by its width.
        for ranges in (result.gaps, missing):
            for first, last in without(ranges, files.shelf.accounted_for):
                files.shelf.add(Span(first, last, Kind.LOST))
        return result

    def _end(self, stream: str) -> int:
        return max(source.end(stream) for source in self._sources)

    def _settled_through(self, stream: str) -> int:
        """One disk's usage table may be ahead of its log, and then shows that the log's end is missing."""
        subjects = {stream_name(n): f"{USAGE_TABLE}.{checkpoint_key(n)}" for n in range(PARTITIONS)}
        key = self._keys.get(subjects.get(stream, ""))
        return checkpoint_in(key.body).through if key else 0


class FileWriter:
    """Writes a log's messages to a shelf, and begins another file at each gap."""

    def __init__(self, shelf: Shelf, config: Config) -> None:
        self.shelf, self._config = shelf, config
        self._messages: list[Message] = []
        self._size_bytes = 0

    def append(self, message: Message) -> None:
        if self._messages and (
            message.seq != self._messages[-1].seq + 1 or self._size_bytes >= MAX_FILE_BYTES
        ):
            self.close()
        self._messages.append(message)
        self._size_bytes += parquet.live_bytes_of(message)

    def close(self) -> None:
        if messages := self._messages:
            self.shelf.add(Span(messages[0].seq, messages[-1].seq), parquet.encode(messages, self._config))
        self._messages = []
        self._size_bytes = 0


def _lives_at(key: Message, at_ns: int) -> bool:
    keep_s = keep_s_of(key.headers)
    return not keep_s or key.at_ns + keep_s * 10**9 > at_ns
