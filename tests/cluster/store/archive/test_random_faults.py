"""Disks, archives, a backup and a bucket are damaged, deleted, rolled back and replaced at random.

Each restore is then compared with every message and total that was written. It may lack only what had no copy left,
and must print what it lacks. A final answer is a message of a log, and a usage total is a key of a table.
"""

import io
import os
import re
import shutil
from contextlib import redirect_stderr, redirect_stdout, suppress
from functools import partial
from random import Random
from unittest import mock

import msgspec
import pyarrow.parquet as pq
import pytest

from lanternfall.cli.stored import restore
from lanternfall.cluster.store.archive.mirror import Mirror
from lanternfall.cluster.store.archive.parquet import Unreadable
from lanternfall.cluster.store.archive.places import open_place
from lanternfall.cluster.store.backup import back_up
from lanternfall.cluster.store.seed import Seed
from lanternfall.config.errors import NotDone
from lanternfall.runtime.archive import release
from lanternfall.runtime.store import StoreAway, Table, table_config
from tests.cluster.store.archive.conftest import make_room

pytestmark = pytest.mark.live

SEEDS = range(int(os.environ.get("STORE_FAULT_SEEDS", "6")))
STEPS = 40
RANKS = range(3)


def messages_under(*folders):
    """Reads the log's files with pyarrow alone."""
    found = {}
    for path in (path for folder in folders for path in folder.glob("*/log/*.parquet")):
        with suppress(Exception):
            rows = pq.ParquetFile(path, page_checksum_verification=True).read(use_threads=False).to_pylist()
            if min(row["seq"] for row in rows) == int(path.name[:20]):
                found |= {row["seq"]: (row["subject"], row["body"]) for row in rows}
    return found


class Trial:
    def __init__(self, rig, seed):
        self.rig, self.rng = rig, Random(seed)
        self.backup, self.bucket, self.snapshot = (
            rig.folder / each for each in ("backup", "bucket", "snapshot")
        )
        self.keys = {}  # By subject: the revision and the value.
        self.at_snapshot = None
        self.most_released = 0

    async def start(self, rank, **options):
        await self.rig.start(rank, mirror=partial(Mirror, url=str(self.bucket)), **options)

    async def work(self, rank):
        """What a node does by itself in a minute."""
        archiver = self.rig.archivers[rank]
        for job in (archiver.flush, partial(make_room, archiver)):
            with suppress(StoreAway, OSError, Unreadable):
                await job()

    async def write(self):
        await self.rig.append(self.rng.randint(1, 24), size_bytes=12_000)
        for table in ["control", "totals", *["totals"] * self.rng.randrange(3)]:
            key, value = str(self.rng.randrange(8)), self.rng.randbytes(8)
            self.keys[f"{table}.{key}"] = await Table(self.rig.connection, table).put(key, value), value
        for rank in self.rng.sample(RANKS, self.rng.randint(1, 3)):
            await self.work(rank)

    def spoil(self, folder):
        if not (files := sorted(folder.glob("*/*/*.parquet"))):
            return
        path, other = self.rng.choices(files, k=2)
        content = bytearray(path.read_bytes())
        print(" ", how := self.rng.choice(["flip", "cut", "delete", "swap", "delete its folder"]), path)
        match how:
            case "flip" if content.endswith(b"PAR1") and pq.read_metadata(path).num_rows:
                bodies = pq.read_metadata(path).row_group(0).column(4)
                content[bodies.data_page_offset + bodies.total_compressed_size - 1] ^= 1
                path.write_bytes(content)
            case "swap" if other.parent == path.parent and other.name[:20] > path.name[21:41]:
                path.write_bytes(other.read_bytes())
            case "delete":
                path.unlink()
            case "delete its folder":
                shutil.rmtree(path.parent)
            case _:
                path.write_bytes(content[: len(content) // 2])

    async def spoil_an_archive(self):
        self.spoil(self.rig.disk_of(self.rng.choice(RANKS)) / "archive")

    async def spoil_a_place(self):
        self.spoil(self.rng.choice([self.backup, self.bucket]))

    async def replace_or_roll_back_a_disk(self):
        await self.rig.stop(rank := self.rng.choice(RANKS))
        shutil.rmtree(disk := self.rig.disk_of(rank))
        if self.at_snapshot and self.rng.random() < 0.5:
            shutil.copytree(self.snapshot / disk.name, disk)
        await self.start(rank)

    async def run_short_of_room(self):
        await release(self.rig.connection, "log", before := self.rng.choice(list(self.rig.written)))
        self.most_released = max(self.most_released, before)
        rank = self.rng.choice(RANKS)
        for options in ({"max_bytes": 1}, {}):
            await self.rig.stop(rank)
            await self.start(rank, **options)
            await self.work(rank)

    async def snapshot_or_roll_back_every_disk(self):
        rig = self.rig
        for rank in RANKS:
            await rig.stop(rank)
        rig.server.terminate()
        rig.server.communicate()
        for disk in (rig.disk, *map(rig.disk_of, RANKS)):
            if self.at_snapshot:
                shutil.rmtree(disk)
                (self.snapshot / disk.name).rename(disk)
            else:
                shutil.copytree(disk, self.snapshot / disk.name)
        if self.at_snapshot:
            (rig.written, self.keys), self.at_snapshot = self.at_snapshot, None
        else:
            self.at_snapshot = dict(rig.written), dict(self.keys)
        await rig.start_server()
        for rank in RANKS:
            await self.start(rank)

    async def surviving(self):
        """The numbers of which the store still has a copy."""
        archived = messages_under(*(self.rig.disk_of(rank) / "archive" for rank in RANKS))
        live_from = (await self.rig.live.state()).first
        return {n for n, message in self.rig.written.items() if n >= live_from or archived.get(n) == message}

    async def back_up(self):
        surviving = await self.surviving()
        await back_up(self.rig.connection, open_place(str(self.backup)))
        self.check(self.backup, surviving)

    async def check_the_bucket(self):
        surviving = await self.surviving()
        for _ in range(3):  # Damage is found in one round, mended in the next, and then uploaded.
            for rank in RANKS:
                await self.rig.archivers[rank].audit_mirror()
                await self.work(rank)
        self.check(self.bucket, surviving)

    def check(self, place, surviving):
        lost = self.lost_by_a_restore_from(place)
        assert not [(stream, n) for stream, n in lost if stream != "log" or n in surviving]
        shutil.copytree(place, spoiled := self.rig.folder / "spoiled")
        for _ in range(3):
            self.spoil(spoiled)
        self.lost_by_a_restore_from(spoiled)
        self.check_a_small_disk(spoiled)
        shutil.rmtree(spoiled)

    def check_a_small_disk(self, place):
        """It lacks only released messages, and has none that is older than one which it was denied."""
        lost, size_bytes = self.lost_by_a_restore_from(place), 100_000 * (len(self.rig.written) % 20)
        usage = shutil.disk_usage(place)._replace(total=size_bytes, free=size_bytes)
        with mock.patch.object(shutil, "disk_usage", lambda _: usage):
            left = set(self.lost_by_a_restore_from(place)) - set(lost)
        oldest = min(messages_under(self.rig.folder / "restored/archive"), default=0)
        assert all(stream == "log" and n < min(oldest, self.most_released) for stream, n in left)

    def lost_by_a_restore_from(self, place):
        """Checks that nothing is made up, and that the output names each loss."""
        shutil.rmtree(disk := self.rig.folder / "restored", ignore_errors=True)
        with redirect_stdout(io.StringIO()) as output, redirect_stderr(io.StringIO()):
            try:
                restore([str(place)], disk)
                has_failed = False
            except NotDone:
                has_failed = True
        messages = messages_under(disk / "archive")
        keys = {
            key.subject: key for key in msgspec.msgpack.decode((disk / "seed").read_bytes(), type=Seed).keys
        }
        assert messages.items() <= self.rig.written.items()
        lost = [("log", n) for n in self.rig.written.keys() - messages.keys()]
        for subject, (revision, value) in self.keys.items():
            if subject not in keys or keys[subject].body != value:
                lost.append((subject.partition(".")[0], revision))
        sections = dict(re.findall(r"^(\w+): (.*(?:\n  .*)*)", output.getvalue(), re.MULTILINE))
        assert has_failed == ("No source has numbers" in sections["control"])  # That has the tenants' keys.
        for stream, n in lost:
            named = re.findall(r"numbers (\d+) to (\d+)", sections.get(stream, ""))
            assert any(int(first) <= n <= int(last) for first, last in named), (stream, n, output.getvalue())
        assert lost or "No source" not in output.getvalue() or place.name == "spoiled", output.getvalue()
        return lost


@pytest.mark.parametrize("seed", SEEDS)
async def test_a_restore_lacks_only_what_had_no_copy_left_and_names_it(start_rig, seed):
    trial = Trial(rig := await start_rig("store"), seed)
    await rig.found()
    await rig.create(table_config("totals") | {"allow_msg_ttl": False})
    for rank in RANKS:
        await trial.start(rank)
    weights = {
        trial.write: 12,
        trial.spoil_an_archive: 6,
        trial.spoil_a_place: 4,
        trial.replace_or_roll_back_a_disk: 2,
        trial.run_short_of_room: 1,
        trial.snapshot_or_roll_back_every_disk: 2,
        trial.back_up: 3,
    }
    steps = trial.rng.choices(list(weights), list(weights.values()), k=STEPS)
    for step in (trial.write, *steps, trial.back_up, trial.check_the_bucket):
        print(step.__name__)
        await step()
