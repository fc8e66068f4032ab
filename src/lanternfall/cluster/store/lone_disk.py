"""Checks the disk of a store of one node, which has no peer to be compared with, before its server starts.

NATS would deny whatever the disk has lost, and use the lost numbers again. Readers that had gone further in a log
would skip its new messages, so that log is archived, and goes on from a later number, as after a restore. A table
that has lost keys would give wrong totals, or take revoked keys, so the node does not run until it is restored.
Nor does it if a stream has lost its configuration.

The loss of a log's last seconds leaves no sign on the disk. So the running nodes are asked how far they got.
"""

import asyncio
import logging
from concurrent.futures import ProcessPoolExecutor
from contextlib import aclosing, suppress
from pathlib import Path

import msgspec

from lanternfall.cluster.admin import AdminClient, Unreachable
from lanternfall.cluster.manifest import StoreAccess
from lanternfall.cluster.store import disk
from lanternfall.cluster.store.archive.holdings import MANIFEST, Expected, Manifest, unpack
from lanternfall.cluster.store.archive.ranges import without
from lanternfall.cluster.store.archive.shelf import FOLDER, Kind, Shelf, Span
from lanternfall.cluster.store.replicas import key_digest, noted, read_limits
from lanternfall.cluster.store.restored_log import FileWriter
from lanternfall.cluster.store.server import RestrictedServer, StoreSite, private_server
from lanternfall.cluster.store.sources import DiskSource
from lanternfall.cluster.store.streams import stream_configs
from lanternfall.cluster.store.survey import first_of
from lanternfall.cluster.store.witness import lost_writes
from lanternfall.config.errors import InputError
from lanternfall.protocol.node import StoreEntry
from lanternfall.records.checkpoint import checkpoint_in, checkpoint_key
from lanternfall.records.jetstream import USAGE_TABLE, stream_name
from lanternfall.records.log import PARTITIONS
from lanternfall.runtime.archive import LEAP, is_table, origin_of
from lanternfall.runtime.members import record_in
from lanternfall.runtime.node import MEMBERS_TABLE
from lanternfall.runtime.process import read_if_present
from lanternfall.runtime.store_connection import until_answered

log = logging.getLogger(__name__)


def require_whole_streams(root: Path) -> None:
    content = read_if_present(root / FOLDER / disk.store_id(root) / MANIFEST)
    manifest = unpack(content or b"", Manifest) or {}
    folders = {folder.name: folder for folder in disk.streams_in(root)}
    for config in stream_configs():
        folder = folders.get(name := config["name"])
        lost = lost_writes(folders, name)
        if folder and (stored := disk.read_config(folder)):
            is_whole = not (is_table(config) and _has_lost_keys(folder, manifest.get(name, Expected({}, 0))))
            # A restore numbers its tables anew, and has reported what it lacked.
            is_whole &= max(lost, default=0) < origin_of(msgspec.json.decode(stored))
        else:  # NATS would leave it out, and its first writer would make it anew.
            is_whole = not (name in manifest or lost or (folder and any(disk.records_of(folder))))
        if not is_whole and name != MEMBERS_TABLE:  # Nodes list themselves again.
            raise InputError(
                f"{root} has lost part of `{name}`, as its other files show; "
                "move it away, and give it to `lanternfall store restore`"
            )


def _has_lost_keys(table: Path, archived: Expected) -> bool:
    keys = set[str]()
    for path in disk.blocks_in(table):
        end, content = 0, memoryview(path.read_bytes())
        if held := noted(path, content):
            keys.update(held.keys)
            continue
        for at, record in disk.intact_in(path, content, past_damage=True):
            if at > end:  # NATS reads no file past its first bad record.
                return True
            end += record.size_bytes
            keys.update([key_digest(record.subject)] * record.is_message)
    return _last_in(table) < archived.last or len(keys) < archived.key_count


def skip_lost_ends(site: StoreSite) -> None:
    """If this is interrupted, the next start does it again."""
    folders = {folder.name: folder for folder in disk.streams_in(site.disk)}
    settled = _settled(folders[USAGE_TABLE]) if USAGE_TABLE in folders else {}
    witnessed = asyncio.run(_ask_members(site, folders[MEMBERS_TABLE])) if MEMBERS_TABLE in folders else []
    next_seqs = {}
    for name in folders.keys() & map(stream_name, range(PARTITIONS)):
        archived = site.disk / FOLDER / disk.store_id(site.disk) / name
        spans = filter(None, (Span.named(path.name) for path in archived.glob("*")))
        reached = max([each.get(name, 0) for each in (settled, *witnessed)] + [span.last for span in spans])
        end = _last_in(folders[name], past_damage=True)
        # If its end is intact, only the messages that are damaged can be lost.
        reached, next_seq = (reached, reached + LEAP) if end < reached else (end, end + 1)
        if (last := _last_in(folders[name])) < reached:
            facts = {"stream": name, "first": last + 1, "last": reached}
            log.error("the disk has lost this log's end, so it goes on from a later number", extra=facts)
            with ProcessPoolExecutor(1) as apart:  # This process will fork, so it must not load pyarrow.
                apart.submit(_archive_the_rest, folders[name], archived, reached, next_seq).result()
            next_seqs[name] = next_seq
    if next_seqs:
        asyncio.run(_go_on_from(site, next_seqs))


async def _ask_members(site: StoreSite, members: Path) -> list[dict[str, int]]:
    """Returns, for each node that answers, the last number of each stream that it has written or read."""

    async def ask(url: str) -> dict[str, int]:
        with suppress(Unreachable, msgspec.DecodeError):
            return dict(await client.call(url, "reached", None, dict[str, int]))
        return {}

    values = {each.subject: each.body for each in disk.records_of(members, past_damage=True)}
    records = filter(None, (record_in(StoreEntry(bytes(value), 0)) for value in values.values()))
    urls = {record.member.url for record in records if record.state != "left"} - {""}
    async with aclosing(AdminClient(StoreAccess((), site.secret, site.tls))) as client:
        return await asyncio.gather(*map(ask, urls))


def _last_in(stream: Path, *, past_damage: bool = False) -> int:
    """A file may have only the marks that a purge leaves, which bear the numbers of older messages."""
    last = read_limits(stream).first_seq - 1
    for path in reversed(disk.blocks_in(stream)):
        content = memoryview(path.read_bytes())
        records = [record for _, record in disk.intact_in(path, content, past_damage=past_damage)]
        last = max([last, *(record.seq for record in records)])
        if any(record.is_message for record in records):
            break
    return max(last, 0)


def _settled(usage: Path) -> dict[str, int]:
    """Returns how far each log had been read, by the settlers' latest checkpoints."""
    logs = {f"{USAGE_TABLE}.{checkpoint_key(n)}".encode(): stream_name(n) for n in range(PARTITIONS)}
    latest: dict[str, memoryview] = {}
    for path in reversed(disk.blocks_in(usage)):
        records = disk.intact_in(path, memoryview(path.read_bytes()))
        latest = {logs[each.subject]: each.body for _, each in records if each.subject in logs} | latest
        if len(latest) == PARTITIONS:
            break
    return {name: checkpoint_in(bytes(body)).through for name, body in latest.items()}


def _archive_the_rest(stream: Path, archived: Path, reached: int, next_seq: int) -> None:
    source, shelf = DiskSource("", stream.parents[2]), Shelf(archived)
    config, had = source.unchecked_config(stream.name) or {}, shelf.accounted_for
    files = FileWriter(shelf, config)
    for message in source.messages(stream.name):
        if without([(message.seq, message.seq)], had):
            files.append(message)
    files.close()
    for end in (reached, next_seq - 1):
        for first, last in without([(origin_of(config), end)], shelf.accounted_for):
            shelf.add(Span(first, last, Kind.LOST))


async def _go_on_from(site: StoreSite, next_seqs: dict[str, int]) -> None:
    async with private_server(site) as server:
        await first_of(_purge(server, next_seqs), server.raise_on_exit())


async def _purge(server: RestrictedServer, next_seqs: dict[str, int]) -> None:
    """A purge up to a number beyond a stream's end makes that the next one."""
    connection = server.connection()
    async with connection.kept():
        for name, seq in next_seqs.items():
            await until_answered(
                connection.ask, f"$JS.API.STREAM.PURGE.{name}", msgspec.json.encode({"seq": seq})
            )
