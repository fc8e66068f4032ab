"""A settler whose live log is full, against a real NATS server. No archiver makes room, as on full disks."""

import asyncio
import os
from contextlib import suppress
from itertools import count

import msgspec
import pytest

from lanternfall.records.checkpoint import read_checkpoint
from lanternfall.records.facts import body_of, pack
from lanternfall.records.jetstream import StoreLog, UsageTable, stream_name
from lanternfall.records.log import Kind
from lanternfall.records.marks import Mark, encode_mark
from lanternfall.records.room import FactLog
from lanternfall.records.settling import Pace, PartitionRunner, Progress
from lanternfall.records.usage import Query, export_usage, read_settled
from lanternfall.runtime.archive import LiveLog, released_before
from lanternfall.runtime.node import CONTROL_TABLE
from lanternfall.runtime.store import StoreAway, open_stream, table_config
from tests.records.rig import NOON_MS, ended, request
from tests.records.test_jetstream import config_of, connection  # noqa: F401

pytestmark = pytest.mark.live

MARKED_MS = NOON_MS + 60_000


class FullLog:
    def __init__(self, store):
        self.store, self.log, self.table = store, StoreLog(store), UsageTable(store)
        self.runner = PartitionRunner(self.log, self.table, 0, Progress(), Pace(usage_s=0, idle_s=0))
        self.completed = self.last = 0

    async def fill(self, writer):
        await open_stream(self.store, table_config(CONTROL_TABLE))
        await self.log.append(Kind.MARKS, 0, encode_mark(Mark("a", "a", 0, 0, 0, MARKED_MS)))
        await self.resize(32 * 1024)
        with suppress(StoreAway):
            for number in count():
                self.last = await writer.append(Kind.FACTS, 0, body_of([pack(ended(request(number)))]))
                self.completed += 1

    async def resize(self, size_bytes):
        config = msgspec.json.encode(await config_of(self.store) | {"max_bytes": size_bytes})
        await self.store.ask(f"$JS.API.STREAM.UPDATE.{stream_name(0)}", config)

    async def settle(self):
        for _ in range(5):
            with suppress(StoreAway):
                await self.runner.run_round()

    async def billed(self):
        return sum(row.requests for row in (await export_usage(self.table, Query())).data)


@pytest.fixture
async def full(connection):  # noqa: F811
    await (full := FullLog(connection)).fill(StoreLog(connection))
    assert full.completed > 50
    return full


async def test_a_settler_reads_a_full_log_to_its_end_and_counts_it_exactly_once_there_is_room(full):
    await full.settle()
    assert (await read_checkpoint(full.table, 0))[0].through == full.last
    assert (await read_settled(full.table, 0)).marks_ms <= NOON_MS
    await full.resize(2**20)
    await full.settle()
    assert (await read_settled(full.table, 0)).marks_ms == MARKED_MS
    assert await full.billed() == full.completed
    assert await released_before(full.store, stream_name(0)) > full.last


async def test_a_settler_releases_a_log_that_completed_requests_have_filled(connection):  # noqa: F811
    await (full := FullLog(connection)).fill(FactLog(connection, share=1 / 2))
    await full.settle()
    assert await full.billed() == full.completed > 50
    assert await released_before(full.store, stream_name(0)) > full.last


async def test_many_recorders_leave_room_for_marks_and_go_on_once_the_log_is_trimmed(connection):  # noqa: F811
    async def fill(log):
        with suppress(StoreAway):
            while True:
                await asyncio.gather(*(log.append(Kind.FACTS, 0, os.urandom(2000)) for _ in range(8)))

    await FullLog(connection).resize(size_bytes := 4 * 2**20)
    logs = [FactLog(connection, size_bytes, share=1 / 2 / 9) for _ in range(9)]
    await asyncio.gather(*map(fill, logs))
    state = await LiveLog(connection, stream_name(0)).state()
    assert 7 / 8 * size_bytes <= state.size_bytes < 15 / 16 * size_bytes
    assert await logs[0].append(Kind.MARKS, 0, b"")
    await connection.ask(f"$JS.API.STREAM.PURGE.{stream_name(0)}", b'{"keep": 1000}')
    assert all([await log.append(Kind.FACTS, 0, b"") for log in logs])
