"""The body of `lanternfall store restore`: merges copies of a store onto an empty disk, to found a new store on.

Messages of a log keep their numbers, and go into the disk's archive. The new store's streams begin far above
them, so no number is used twice even if the copies lack the old store's last writes. The numbers between are
marked as lost, which tells readers that something may be missing there. Tables' keys go into the `seed`, and get
new revisions. The tables and the unsettled records come first, and settled records fill the room that is left.
"""

import errno
import re
import shutil
import time
from collections.abc import Callable, Sequence
from datetime import UTC, datetime
from functools import partial
from operator import attrgetter, itemgetter
from pathlib import Path

from msgspec.structs import replace

from lanternfall.cluster.local.layout import lock
from lanternfall.cluster.settings.order import SETTINGS_KEY, marked_as_restored
from lanternfall.cluster.store import disk, seed
from lanternfall.cluster.store.archive import parquet, shelf
from lanternfall.cluster.store.archive.archiver import is_intact
from lanternfall.cluster.store.archive.options import ArchiveOptions
from lanternfall.cluster.store.archive.ranges import merged, without
from lanternfall.cluster.store.archive.shelf import Kind, Shelf, Span
from lanternfall.cluster.store.recount import LogCopy
from lanternfall.cluster.store.replicas import keep_s_of
from lanternfall.cluster.store.restored_log import Copies, Disagreement, LogRestore, Restored
from lanternfall.cluster.store.restored_usage import ALL_TIME, UsageRestore
from lanternfall.cluster.store.sources import Config, DiskSource, Source, TableCopy, part_of
from lanternfall.cluster.tenants.table import TENANTS_TABLE
from lanternfall.config.directory import RESTORES
from lanternfall.config.errors import InputError
from lanternfall.config.tenant_records import TenantRecord, decode_record
from lanternfall.records.checkpoint import Checkpoint, checkpoint_in, checkpoint_key
from lanternfall.records.jetstream import USAGE_TABLE, disk_bytes, stream_configs, stream_name
from lanternfall.records.log import PARTITIONS
from lanternfall.records.marks import FOREVER_MS, Gap
from lanternfall.runtime.archive import LEAP, ORIGIN, Message, is_table, origin_of, release_subject
from lanternfall.runtime.node import CONTROL_TABLE, MEMBERS_TABLE
from lanternfall.runtime.store import UNOPENED, table_config

_EXPECTED_REVISION = re.compile(rb"\r\nNats-Expected-Last-Subject-Sequence: (\d+)\r")
_COPIES_OF_A_KEY = 3  # In the seed, in its table, and in the archive.
_NODES_UNDER_UP = 3  # They share one disk, and each fetches all that is restored.


def restore(
    sources: Sequence[Source],
    target: Path,
    *,
    first_wins: bool,
    warn: Callable[[str], None],
    max_bytes: int = 0,
) -> list[Restored]:
    """With `first_wins`, a source that disagrees with an earlier one is left out whole.

    `max_bytes` is the limit that the new node's archive will have, or 0 for the default.
    """
    _require_empty(target)
    lock(target / "lock", f"a store node is running on {target}")
    folder = target / shelf.FOLDER / shelf.MERGING
    while True:
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir(parents=True)
        try:
            return Merge(sources, folder, warn).write_to(target, max_bytes)
        except OSError as error:
            for each in folder.iterdir():  # The empty folder keeps a node from founding a blank store here.
                shutil.rmtree(each, ignore_errors=True)
            if error.errno == errno.ENOSPC:
                raise OSError(
                    f"{error.strerror}: {target} must hold the tables and unsettled records"
                ) from None
            raise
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
        # By each table that lacks a key which is older than one that it has: when the lost keys were written.
        self._lost_keys: dict[str, Gap] = {}

    def write_to(self, target: Path, max_bytes: int) -> list[Restored]:
        named = [source for source in self._sources if source.store_id]
        if other := next((each for each in named if each.store_id != named[0].store_id), None):
            raise Disagreement(named[0], other, "are of different stores")
        streams = sorted(set().union(*(source.streams() for source in self._sources)))
        configs = {stream: self._config(stream) for stream in streams}
        if CONTROL_TABLE not in configs:
            lack = f"no source has the table `{CONTROL_TABLE}`, which holds the fleet and its keys"
            if not any(isinstance(each, DiskSource) and each.is_half_made for each in self._sources):
                raise InputError(lack)
            self._warn(f"{lack}, so it begins empty")  # A node copies its streams in no particular order.
            configs[CONTROL_TABLE] = table_config(CONTROL_TABLE)
            streams.append(CONTROL_TABLE)
        if TENANTS_TABLE not in configs and self._end(TENANTS_TABLE):  # A disk has lost its whole folder.
            configs[TENANTS_TABLE] = table_config(TENANTS_TABLE) | {
                "first_seq": origin_of(configs[CONTROL_TABLE])
            }
            streams.append(TENANTS_TABLE)
        founded = configs[CONTROL_TABLE]  # A stream's numbers begin at the microsecond of its making.
        results = [self._merge_table(name, configs[name]) for name in streams if is_table(configs[name])]
        logs = {name: config for name, config in configs.items() if not is_table(config)}
        room_bytes = min(
            ArchiveOptions(max_bytes=max_bytes).max_bytes_on(target), self._room_on(target, logs)
        )
        results += self._merge_logs(logs, room_bytes)
        for result in results:
            needed = without(result.gaps, [(0, result.needed_from - 1)])
            failures = (each for source in self._sources for each in source.unfetched(result.stream))
            result.unfetched = [
                error for numbers, error in failures if without([numbers], needed) != [numbers]
            ]
            config = configs[result.stream]
            metadata = {k: v for k, v in config.get("metadata", {}).items() if not k.startswith("_nats")}
            last = max(result.last, origin_of(config) - 1)
            first_seq = max(time.time_ns() // 1000, last + LEAP)
            if not result.is_table:
                Shelf(self._folder / result.stream).add(Span(last + 1, first_seq - 1, Kind.LOST))
                metadata[ORIGIN] = str(origin_of(config))
            configs[result.stream] = config | {"first_seq": first_seq, "metadata": metadata}
            if config.get("subjects") == [f"{UNOPENED}.{result.stream}"]:  # A half-made copy may have that.
                configs[result.stream]["subjects"] = [f"{result.stream}.>"]
        if usage := self._mend_usage(results, origin_of(founded) // 1000):
            self._keys |= usage
            # A backup leaves out a stream that is empty.
            configs.setdefault(
                USAGE_TABLE, next(each for each in stream_configs() if each["name"] == USAGE_TABLE)
            )
        if settings := self._keys.get(subject := f"{CONTROL_TABLE}.{SETTINGS_KEY}"):
            self._keys[subject] = replace(settings, body=marked_as_restored(settings.body))
        configs.setdefault(TENANTS_TABLE, table_config(TENANTS_TABLE))
        self._note_restore()
        seed.write(target, list(configs.values()), list(self._keys.values()))
        return results

    def _note_restore(self) -> None:
        """Clients go by the latest edit of a tenant's `geos` that they have heard of, and that may be lost."""
        subject = f"{TENANTS_TABLE}.{RESTORES}"
        last_ms = decode_record(key.body).settings_at_ms if (key := self._keys.get(subject)) else 0
        at_ms = max(time.time_ns() // 10**6, last_ms + 1)
        record = TenantRecord(version=1, name=RESTORES, settings_at_ms=at_ms)
        self._keys[subject] = Message(0, 0, subject, b"", record.encode())

    def _mend_usage(self, results: list[Restored], founded_ms: int) -> dict[str, Message]:
        """Returns the keys to write. Before an earlier release's logs end, the record log had no request."""
        ours = set(map(stream_name, range(PARTITIONS)))
        earlier = (
            each.newest_at_ns // 10**6 for each in results if not (each.is_table or each.stream in ours)
        )
        usage, logs = (
            UsageRestore(self._keys, max([founded_ms, *earlier]), self._warn),
            {each.stream: each for each in results},
        )
        for partition in range(PARTITIONS):
            log = logs.get(stream := stream_name(partition)) or Restored(stream, is_table=False)
            usage.mend(partition, log, partial(self._copy_of, log), self._lost_keys.get(USAGE_TABLE))
        return usage.new_keys()

    def _copy_of(self, log: Restored) -> LogCopy:
        """The new disk's last file may have writes that the sources have only in their Raft logs."""
        stream = log.stream
        parts = [part for source in self._sources for part in source.parts(stream)]
        files, end = Shelf(self._folder / stream), max((part.last for part in parts), default=0)
        parts += (part_of(span, files.path(span)) for span in files.files if span.last > end)
        return LogCopy(
            [part for part in parts if part.last > log.cold_through],
            origin_of(self._config(stream)),
            max((source.config(stream) or {}).get("first_seq", 0) for source in self._sources),
            merged(each for source in self._sources for each in source.skipped(stream)),
        )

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

    def _unapplied(self, result: Restored) -> tuple[int, list[Message]]:
        """A write is confirmed once most Raft logs have it, so the last few may be in no surviving stream.

        Returns the number that those writes follow, and the writes. A half-made copy's Raft log begins at its
        snapshot, which its files may not reach. The numbers between must stay empty, or the loss would not show.
        """
        tails = [source.unapplied(result.stream, result.newest_at_ns - 1) for source in self._sources]
        tail = max(tails, key=lambda tail: tail[-1].at_ns if tail else 0)
        writes = [each for each in tail if each.at_ns > result.newest_at_ns]
        if not writes or len(writes) < len(tail):  # That log has the newest stored write too.
            return result.last, writes
        # A logged number also counts the writes that were refused, so it is only an upper bound.
        return max(result.last, min(writes[0].seq - 1, self._end(result.stream))), writes

    def _open_ended(self, copies: list[TableCopy]) -> list[str]:
        """Returns the sources that may lack a table's last writes. A node's files are later than its archive."""
        named = list(zip(self._sources, copies, strict=True))
        disks = [(source, copy) for source, copy in named if isinstance(source, DiskSource)]
        labels = []
        for source, copy in named:
            own = [each for each, _ in disks if Path(source.label).is_relative_to(each.root)]
            if copy.may_lack_its_end and not own:
                sound = (each for each, its_copy in named if not its_copy.may_lack_its_end)
                if not any(_is_later(each, source) for each in sound):
                    labels.append(source.label)
            elif copy.messages and not any(on_disk.messages for _, on_disk in disks):
                # A disk that is older than this copy may be from before the table's first write.
                emptied = (each for each, _ in disks if each in own or not _is_later(source, each))
                labels += [each.label for each in emptied if not each.is_half_made]
        return labels

    def _merge_table(self, table: str, config: Config) -> Restored:
        result, keys = Restored(table, is_table=True), dict[str, Message]()
        copies = [source.table(table) for source in self._sources]
        result.open_ended = self._open_ended(copies)
        found = Copies(self._sources, table)
        for rank, copy in enumerate(copies):
            for message in copy.messages:
                found.add(rank, message)
        for message in reversed(found.take_after(0)):
            keys[message.subject] = message
            result.note(message)
        snapshot_last, in_snapshot = max((copy.snapshot for copy in copies), key=itemgetter(0))
        keys = {name: each for name, each in keys.items() if each.seq > snapshot_last or name in in_snapshot}
        result.last = max(result.last, snapshot_last)
        applied = result.last
        follows, writes = self._unapplied(result)
        result.last = follows
        # A half-made copy may lack the revision that a write replaced, so only a stale one has lost its race.
        least_revisions = {subject: key.seq for subject, key in keys.items()}
        for write in writes:
            expected = int(stated[1]) if (stated := _EXPECTED_REVISION.search(write.headers)) else None
            if expected is None or least_revisions.get(write.subject, 0) <= expected < write.seq:
                keys[write.subject] = replace(write, seq=result.last + 1)
                result.note(keys[write.subject])
                least_revisions[write.subject] = expected + 1 if expected else applied + result.last - follows
        held = merged([(follows + 1, result.last), *(each for copy in copies for each in copy.held)])
        result.last = max(result.last, self._end(table))
        if table != MEMBERS_TABLE:
            result.gaps = without([(origin_of(config), result.last)], held)
        if not config.get("allow_msg_ttl") and (count := max(copy.key_count for copy in copies)) > len(keys):
            self._warn(f"`{table}` had at least {count:,} keys, and the sources have only {len(keys):,}")
            self._lost_keys[table] = ALL_TIME
        elif result.gaps and any(key.seq > result.gaps[0][0] for key in keys.values()):
            before = (key.at_ns // 10**6 for key in keys.values() if key.seq < result.gaps[0][0])
            after = (key.at_ns // 10**6 for key in keys.values() if key.seq > result.gaps[-1][1])
            self._lost_keys[table] = max(before, default=0), min(after, default=FOREVER_MS)
        # Nodes list themselves again, and one that has left must not come back.
        kept = (
            [] if table == MEMBERS_TABLE else [k for k in keys.values() if _lives_at(k, result.newest_at_ns)]
        )
        self._keys |= {key.subject: key for key in kept}
        result.count = len(kept)
        return result

    def _room_on(self, target: Path, logs: dict[str, Config]) -> int:
        """Returns what the archive may fill of the free space, since the tables and the live logs need some too."""
        free_bytes = shutil.disk_usage(target).free // (
            _NODES_UNDER_UP if target.parent.name == "disks" else 1
        )
        free_bytes -= _COPIES_OF_A_KEY * sum(map(parquet.live_bytes_of, self._keys.values()))
        live_bytes = disk_bytes(sum(max(config["max_bytes"], 0) for config in logs.values()))
        # Live logs fill slowly, and an archive drops settled records whenever its disk runs short.
        return max(free_bytes - live_bytes, free_bytes // 2)

    def _merge_logs(self, configs: dict[str, Config], room_bytes: int) -> list[Restored]:
        logs = [
            LogRestore(self._sources, Shelf(self._folder / name), config, self._needed_from(name), self._warn)
            for name, config in configs.items()
        ]
        for log in logs:
            log.copy_needed()
        # Each gets an equal share of the room. The smallest go first, so that the others get what those leave.
        for done, log in enumerate(sorted(logs, key=attrgetter("source_bytes"))):
            used_bytes = sum(each.files.size_bytes for each in logs)
            log.copy_settled((room_bytes - used_bytes) // (len(logs) - done))
        for log, (name, config) in zip(logs, configs.items(), strict=True):
            follows, writes = self._unapplied(log.result)
            for seq, write in enumerate(filter(is_intact, writes), max(follows + 1, origin_of(config))):
                log.add(replace(write, seq=seq))
            # One disk's usage table may be ahead of its log, and then shows that the log's end is missing.
            settled_through = checkpoint.through if (checkpoint := self._checkpoint(name)) else 0
            log.mark_what_is_missing(max(settled_through, self._end(name)), self._released_before(name))
        return [log.result for log in logs]

    def _needed_from(self, stream: str) -> int:
        """Two tables say where a log's unsettled records begin, and the copy of either may be behind."""
        bounds = [self._released_before(stream)]
        if checkpoint := self._checkpoint(stream):
            bounds += [
                checkpoint.through + 1,
                *(each.first_sequence for each in checkpoint.open_pages.values()),
            ]
        return min(filter(None, bounds), default=0)

    def _released_before(self, stream: str) -> int:
        return int(key.body) if (key := self._keys.get(release_subject(stream))) else 0

    def _end(self, stream: str) -> int:
        return max(source.end(stream) for source in self._sources)

    def _checkpoint(self, stream: str) -> Checkpoint | None:
        subjects = {stream_name(n): f"{USAGE_TABLE}.{checkpoint_key(n)}" for n in range(PARTITIONS)}
        return checkpoint_in(key.body) if (key := self._keys.get(subjects.get(stream, ""))) else None


def _is_later(source: Source, other: Source) -> bool:
    """Leases are renewed in `control` all the time, so each backup to a place adds a file to that table."""
    if isinstance(source, DiskSource) and source.is_half_made:
        return False
    is_level = all(source.end(stream) >= other.end(stream) for stream in other.streams())
    return is_level and source.end(CONTROL_TABLE) > other.end(CONTROL_TABLE)


def _lives_at(key: Message, at_ns: int) -> bool:
    keep_s = keep_s_of(key.headers)
    return not keep_s or key.at_ns + keep_s * 10**9 > at_ns
