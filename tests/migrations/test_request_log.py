"""The migration gives each old request one verdict and one bill, wherever it is interrupted."""

import asyncio
import json
import math
import shutil
import subprocess
import sys
import zlib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager, nullcontext
from unittest.mock import Mock

import msgspec
import pytest

from lanternfall.cluster.store.streams import open_all
from lanternfall.config.errors import InputError
from lanternfall.migrations.entry import is_pending, run, run_for_up
from lanternfall.migrations.request_log import watermarks
from lanternfall.migrations.request_log.ids import RequestId
from lanternfall.migrations.request_log.migrate import Report, migrate
from lanternfall.migrations.request_log.pages import patiently
from lanternfall.records.jetstream import StoreLog, UsageTable
from lanternfall.records.log import PARTITIONS, Kind
from lanternfall.records.settling import Pace, PartitionRunner, Progress
from lanternfall.records.usage import Query, export_usage
from lanternfall.records.verdicts import decode_verdicts
from lanternfall.runtime.archive import LiveLog, LogReader
from lanternfall.runtime.store import StoreConnection, Table
from tests.cluster.bare import free_port_pair, freeze_keeper
from tests.migrations.frozen_state import FrozenState

pytestmark = pytest.mark.live
RELEASES = pytest.mark.parametrize("release", ["09c286b", "5f4403d7"])


class OldStore:
    """The store of a frozen cluster that was killed, with no other node running."""

    def __init__(self, frozen, address):
        self.frozen, self.disks = frozen, frozen.state / "disks"
        self.secret = (frozen.state / "secret").read_bytes()
        self.access = [f"--store={address}", f"--secret-file={frozen.state / 'secret'}"]
        self.connection = StoreConnection([address], self.secret, 1)
        self.log = StoreLog(self.connection)

    async def migrate(self, disks, **options):
        return await migrate(self.connection, self.log, self.secret, disks, **options)

    async def verdicts(self):
        """Returns each request's first, by its id."""
        firsts = {}
        for page in {RequestId.read(request["id"]).page for request in self.frozen.requests}:
            for entry in (await patiently(lambda page=page: self.log.read_page(Kind.VERDICTS, page))).entries:
                for verdict in decode_verdicts(entry.body):
                    firsts.setdefault(verdict.id, verdict)
        return firsts

    async def check_answers_and_bills(self):
        verdicts, bills = await self.verdicts(), Counter()
        for request in self.frozen.requests:
            verdict = verdicts[request["id"]]
            self.frozen.check_answer(request, answer := json.loads(verdict.answer))
            assert (verdict.tenant, verdict.model) == (request["tenant"], "lanternfall")
            bills += {
                (verdict.tenant, "requests"): 1,
                (verdict.tenant, "tokens"): answer["usage"]["total_tokens"],
            }
        table = UsageTable(self.connection)
        for partition in range(PARTITIONS):
            runner = PartitionRunner(self.log, table, partition, Progress(), Pace(usage_s=0, idle_s=0))
            for _ in range(5):
                await patiently(lambda runner=runner: runner.run_round())
        for row in (await export_usage(table, Query())).data:
            bills.subtract({(row.tenant, "requests"): row.requests})
            bills.subtract({(row.tenant, "tokens"): row.prompt_tokens + row.completion_tokens})
        assert not any(bills.values())


@asynccontextmanager
async def old_store(release, folder):
    frozen = FrozenState(f"{release}-bare-killed", folder)
    store = OldStore(frozen, f"127.0.0.1:{free_port_pair(2000)}")
    command = [sys.executable, "-m", "lanternfall", "store", "--name=store", f"--state={frozen.disks[0]}"]
    with subprocess.Popen(
        [*command, *store.access], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    ) as node:
        store.node = node
        try:
            async with store.connection.kept():
                await open_all(store.connection)
                yield store
        finally:
            node.terminate()


@pytest.fixture
def no_waiting(monkeypatch):
    monkeypatch.setattr(watermarks, "REPORT_S", 0.1)


@RELEASES
async def test_the_command_migrates_once(release, tmp_path):
    async with old_store(release, tmp_path) as store:
        words = "migrate", f"--state={store.frozen.state}", *store.access
        count = len(store.frozen.requests)
        assert f"Migrated {count} requests" in await asyncio.to_thread(store.frozen.run, *words)
        assert "No request was left" in await asyncio.to_thread(store.frozen.run, *words)
        await store.check_answers_and_bills()


@RELEASES
@pytest.mark.parametrize("growth", [1, 3])
async def test_it_may_be_killed_after_any_write(release, growth, tmp_path, monkeypatch, no_waiting):
    """Each run dies a little later than the last, and never hears that its last write was taken."""
    async with old_store(release, tmp_path) as store:
        ask, writes_left = store.connection.ask, math.inf

        async def ask_or_die(subject, *arguments):
            nonlocal writes_left
            if writes_left <= 0:
                raise asyncio.CancelledError
            reply = await ask(subject, *arguments)
            if not subject.startswith("$") and (writes_left := writes_left - 1) <= 0:
                raise asyncio.CancelledError
            return reply

        monkeypatch.setattr(store.connection, "ask", ask_or_die)
        for kills in range(1000):
            writes_left = 1 + growth * kills
            await asyncio.wait([run := asyncio.create_task(store.migrate(store.disks))])
            if writes_left > 0:
                break
        assert kills > 1 and not run.result().awaited
        writes_left = math.inf
        await store.check_answers_and_bills()


async def test_nothing_unfinished_is_settled_while_a_killed_schedulers_disk_is_unread(tmp_path, no_waiting):
    async with old_store("5f4403d7", tmp_path) as store:
        (other_machine := tmp_path / "elsewhere").mkdir()
        shutil.move(store.disks / "home-scheduler-1", other_machine)
        assert (await store.migrate(store.disks)).awaited == ["home-scheduler-1"]
        verdicts = await store.verdicts()
        assert {each["id"] for each in store.frozen.requests if each.get("before")} <= verdicts.keys()
        assert not {each["id"] for each in store.frozen.requests[-5:]} & verdicts.keys()
        assert not (await store.migrate(other_machine)).awaited
        await store.check_answers_and_bills()


async def test_a_disk_that_is_gone_leaves_doubt_and_no_false_outcome(tmp_path, no_waiting):
    async with old_store("5f4403d7", tmp_path) as store:
        with pytest.raises(InputError, match="no scheduler named typo"):
            await store.migrate(None, give_up_on=["typo"])
        assert not (await store.migrate(None, give_up_on=["home-scheduler-0", "home-scheduler-1"])).awaited
        verdicts = await store.verdicts()
        for request in store.frozen.requests[:-5]:  # The store had none of the last five.
            store.frozen.check_answer(request, json.loads(verdicts[request["id"]].answer))


async def test_a_request_whose_acceptance_was_dropped_gets_no_other_answer(tmp_path, no_waiting):
    async with old_store("5f4403d7", tmp_path) as store:
        live, first = LiveLog(store.connection, "outcomes-1"), store.frozen.requests[0]
        messages = (await live.read(0))[0]
        failed = next(each["id"].encode() for each in store.frozen.requests if each["story"] == "failed")
        accepted = next(each.seq for each in messages if failed in zlib.decompress(each.body))
        freeze_keeper(store.node)
        await store.connection.ask("$JS.API.STREAM.PURGE.outcomes-1", b'{"seq": %d}' % (accepted + 1))
        assert (await store.migrate(store.disks)).expired >= 1
        verdicts = await store.verdicts()
        assert not {first["id"], failed.decode()} & verdicts.keys()
        for request in (each for each in store.frozen.requests if each["id"] in verdicts):
            store.frozen.check_answer(request, json.loads(verdicts[request["id"]].answer))


async def test_it_refuses_while_an_old_scheduler_runs(tmp_path, no_waiting):
    async with old_store("5f4403d7", tmp_path) as store:

        async def keep_reporting():
            table = Table(store.connection, watermarks.TABLE)
            entry = msgspec.msgpack.decode((await table.get("home-scheduler-0")).value)
            while True:
                entry[0] += 1
                await table.put("home-scheduler-0", msgspec.msgpack.encode(entry))

        reporting = asyncio.create_task(keep_reporting())
        with pytest.raises(InputError, match="home-scheduler-0 still runs"):
            await store.migrate(store.disks)
        reporting.cancel()
        assert not await store.verdicts()


async def test_a_later_run_leaves_out_what_an_earlier_one_copied(tmp_path, no_waiting):
    """By then the log may have dropped the first verdicts, and second ones would be billed."""
    async with old_store("5f4403d7", tmp_path) as store:
        first = await store.migrate(None)
        second = await store.migrate(None, give_up_on=first.awaited)
        third = await store.migrate(store.disks)
        counts = [each.statuses.total() for each in (first, second, third)]
        assert (
            counts[0]
            and counts[2]
            and sum(counts) == len(store.frozen.requests) == len(await store.verdicts())
        )


async def test_what_the_old_release_served_after_a_migration_is_migrated_too(
    tmp_path, no_waiting, monkeypatch
):
    async def read_first_half(self, after, *rest, read=LogReader.read):
        batch = await read(self, after, *rest)
        batch.messages = [each for each in batch.messages if not each.subject.startswith("outcomes-1.")]
        return batch

    async with old_store("5f4403d7", tmp_path) as store:
        gone = ["home-scheduler-0", "home-scheduler-1"]
        with monkeypatch.context() as earlier:
            earlier.setattr(LogReader, "read", read_first_half)
            first = await store.migrate(None, give_up_on=gone)
        second = await store.migrate(None)
        assert second.statuses.total() == len(await store.verdicts()) - first.statuses.total() > 0


def test_up_migrates_a_store_that_was_restored_into_its_state_directory(tmp_path, monkeypatch):
    monkeypatch.setattr("lanternfall.migrations.entry.run", lambda *_: Report())
    old_log = tmp_path / "disks/store-0/jetstream/$G/streams/outcomes-0"
    for _ in range(2):
        old_log.mkdir(parents=True)
        assert is_pending(tmp_path)
        run_for_up(lambda: None, b"", tmp_path)
        assert not is_pending(tmp_path)
        shutil.rmtree(tmp_path / "disks/store-0")


async def test_a_scheduler_that_is_killed_after_a_migration_is_waited_for(tmp_path, no_waiting):
    async with old_store("5f4403d7", tmp_path) as store:
        await store.migrate(store.disks)
        table = Table(store.connection, watermarks.TABLE)
        entry = msgspec.msgpack.decode((await table.get("home-scheduler-0")).value)
        entry[0] += 60_000  # It has run again.
        await table.put("home-scheduler-0", msgspec.msgpack.encode(entry))
        assert (await store.migrate(None)).awaited == ["home-scheduler-0"]
        assert await store.migrate(store.disks) == await store.migrate(None) == Report()


def test_two_runs_on_one_machine_take_turns(tmp_path, monkeypatch):
    steps = []

    async def migrate(*_, **__):
        steps.append("begin")
        await asyncio.sleep(0.1)
        steps.append("end")

    monkeypatch.setattr("lanternfall.migrations.entry.migrate", migrate)
    with ThreadPoolExecutor() as threads:
        list(threads.map(lambda _: run(Mock(kept=nullcontext), b"", tmp_path), range(2)))
    assert steps == ["begin", "end"] * 2
