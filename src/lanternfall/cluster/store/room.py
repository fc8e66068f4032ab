"""Makes room for a new copy of the request log, on a disk that cannot hold it beside the one that was set aside.

The peers may be lost before the copy ends, so it is not enough that they have a record. An old record goes only
once the new copy on this same disk has it, or the store has rightly dropped it to make room for later ones.
"""

import asyncio
import os
import shutil
import signal
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

from lanternfall.cluster.store import disk, keeper
from lanternfall.cluster.store.peers import DiskStatus, ask_status
from lanternfall.cluster.store.replicas import Replica, read_limits
from lanternfall.cluster.store.server import RestrictedServer, StoreSite
from lanternfall.records.jetstream import SLACK_BYTES_PER_STREAM
from lanternfall.runtime.process import rest, sync_directory, write_atomically
from lanternfall.runtime.store import MIN_FREE_BYTES

_POLL_S, _ASKING_S = 0.02, 2.0
_WORTH_REWRITING = 1 / 8  # Of a file.

Dropped = dict[str, range]  # By stream: sequence numbers.


def is_short(root: Path) -> bool:
    """Whether a copy as large as what was set aside would leave the disk little to spare."""
    olds = [stream for data in disk.leftovers(root) for stream in disk.streams_in(root, data)]
    old_bytes = sum(path.stat().st_size for old in olds for path in disk.blocks_in(old))
    slack_bytes = SLACK_BYTES_PER_STREAM * len(olds) + MIN_FREE_BYTES
    return bool(olds) and shutil.disk_usage(root).free < old_bytes + slack_bytes


async def ask_dropped(site: StoreSite) -> Dropped:
    """What a majority of the store has seen go rightly from the start of each log.

    If blank disks leave no majority to say so, each of the others must also hold a full log of later records.
    No loss can look like that, and `salvage` would not give back what came before such a log.
    """

    async def ask_if_closed(address: str) -> tuple[bool, keeper.Report | None]:
        """Also whether its disk is blank."""
        if not (peer := await ask_status(address)) or peer.server_name:
            return False, None
        report = await keeper.ask_closed(site, address, {}) if peer.runs else None
        return peer.disk_status == DiskStatus.BLANK, report

    reports, closed = await asyncio.gather(
        keeper.reports_with_logs(site), asyncio.gather(*map(ask_if_closed, site.peers))
    )
    opened = {report.name for report in reports}  # One that has opened meanwhile counts once.
    reports = [*reports, *(report for _, report in closed if report and report.name not in opened)]
    blanks, dropped = sum(is_blank for is_blank, _ in closed), {}
    for name in {name for report in reports for name in report.replicas}:
        copies = [report.replicas[name] for report in reports if name in report.replicas]
        are_all = len(copies) + blanks == len(site.peers)
        if 2 * len(copies) > len(site.client_addresses) or (are_all and all(map(_is_full, copies))):
            end_seq = min(min(each.floor_seq, each.first_seq) for each in copies)
            dropped[name] = range(max(each.limits.first_seq for each in copies), end_seq)
    return dropped


def _is_full(replica: Replica) -> bool:
    """With no record missing from the middle."""
    return replica.may_be_full(replica) and all(gap.stop <= replica.first_seq for gap in replica.gaps)


async def make_before_copying(site: StoreSite) -> None:
    """A copy that filled the disk first would leave the node waiting for room, and asking nobody."""
    if is_short(site.disk):
        await asyncio.to_thread(make, site.disk, await ask_dropped(site))


async def make_while_copying(server: RestrictedServer) -> NoReturn:
    site, dropped = server.site, Dropped()

    async def keep_asking() -> None:
        while True:
            await rest(_ASKING_S)
            dropped.update(await ask_dropped(site))

    while not is_short(site.disk):
        await rest(10 * _POLL_S)
    async with asyncio.TaskGroup() as group:
        group.create_task(keep_asking())
        while True:
            making = asyncio.create_task(asyncio.to_thread(make, site.disk, dropped))
            try:
                while not making.done():  # The server can copy faster than this reads.
                    is_full = shutil.disk_usage(site.disk).free < MIN_FREE_BYTES
                    server.process.send_signal(signal.SIGSTOP if is_full else signal.SIGCONT)
                    await asyncio.wait([making], timeout=_POLL_S)
            finally:
                server.process.send_signal(signal.SIGCONT)
                await making  # Or a thread could still be at the files while they are given back.
            await rest(2 * _POLL_S)


def make_if_full(root: Path) -> None:
    """For a node that was killed before it had made room. Files that go whole leave room to rewrite the rest."""
    for _ in range(2):
        if disk.why_unwritable(root):
            with suppress(OSError):
                make(root, {})


def make(root: Path, dropped: Mapping[str, range]) -> None:
    """A table is small, and is kept whole."""
    if not disk.leftovers(root):
        return
    news = {folder.name: folder for folder in disk.streams_in(root)}
    # After a crash NATS cuts each stream back to its snapshot.
    settled_seqs = {stream: disk.snapshot_seq(group) for group, stream in disk.groups_in(root).items()}
    for old in (stream for data in disk.leftovers(root) for stream in disk.streams_in(root, data)):
        for draft in old.glob("msgs/.*.draft"):
            draft.unlink()
        new, gone = news.get(old.name), dropped.get(old.name, range(0))
        copies = disk.blocks_in(new) if new and not read_limits(new).is_table else []
        for path in disk.blocks_in(old):
            try:
                if not _trim(path, copies, settled_seqs.get(old.name, 0), gone):
                    break
            except OSError:  # There is no room to rewrite it, or NATS has just removed a file.
                path.with_name(f".{path.name}.draft").unlink(missing_ok=True)


def _trim(path: Path, copies: Sequence[Path], settled_seq: int, gone: range) -> bool:
    """False if the copy has yet to pass this file."""
    content = memoryview(path.read_bytes())
    messages = {at: each for at, each in disk.intact_in(path, content, past_damage=True) if each.is_message}
    if not (seqs := [each.seq for each in messages.values()]):
        return True
    copied = _dated(copies, min(seqs), min(max(seqs), settled_seq))
    kept = [
        content[at : at + each.size_bytes]
        for at, each in messages.items()
        if each.seq not in gone and each[:2] not in copied
    ]
    if not kept:
        path.unlink()
    elif len(kept) < len(messages) and sum(map(len, kept)) < len(content) * (1 - _WORTH_REWRITING):
        write_atomically(path, b"".join(kept), durably=True)
    return not kept or max(seqs) < max([gone.stop, *map(disk.first_seq_in, copies[-1:])])


def _dated(files: Sequence[Path], first_seq: int, last_seq: int) -> set[tuple[int, int]]:
    """The number and date of each such message that is safely on the disk. A restored store uses numbers again."""
    found = set[tuple[int, int]]()
    for path in reversed(files) if first_seq <= last_seq else ():
        if (start_seq := disk.first_seq_in(path)) > last_seq:
            continue
        with path.open("rb") as file:
            content = memoryview(file.read())
            os.fsync(file.fileno())
        records = (each for _, each in disk.intact_in(path, content))
        found.update(each[:2] for each in records if each.is_message and each.seq <= last_seq)
        sync_directory(path.parent)
        if 0 < start_seq <= first_seq:
            break
    return found
