"""A completion outlasts its scheduler's power and disk, and no disk or peer stops a stream."""

import asyncio
import errno
import os
import shutil
import threading
import time
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from lanternfall.api.request_log import copies, wal, writer
from lanternfall.api.request_log.records import Record, pack, salvage, unpack
from lanternfall.protocol.peers import AskForCopies, KeepRecords
from lanternfall.runtime.store import StoreConnection
from tests.api import test_request_log
from tests.api.rig import FLEET, PLACEMENT, completion, eventually
from tests.api.test_request_log import (
    UNKNOWN,
    begun,
    hang_up,
    left_memory,
    let_deadlines_pass,
    no_room,
    outcome,
    registered,
    shipped,
    vouched,
)

pytestmark = pytest.mark.live
store = test_request_log.store
COMPLETED = ("completed", True, 20)


@pytest.fixture
def patient(monkeypatch):
    """Endings wait as long as it takes, so that a busy machine cannot pass for a stalled disk."""
    for module, name in ((writer, "HOLD_S"), (wal, "HOLD_S"), (copies, "_ANSWER_S")):
        monkeypatch.setattr(module, name, 60)


@pytest.fixture
def disk(monkeypatch):
    """`disk.stall(call)` makes that system call wait for `disk.thaw`."""
    calls, stalled, thawed = SimpleNamespace(**vars(os)), threading.Event(), threading.Event()
    monkeypatch.setattr(wal, "os", calls)

    def stall(name):
        setattr(calls, name, lambda *args: stalled.set() or (thawed.wait() and getattr(os, name)(*args)))

    yield SimpleNamespace(calls=calls, stall=stall, has_stalled=stalled.is_set, thaw=thawed.set)
    thawed.set()


def log_of(site):
    return site.api_server.streams.request_log


def has_logged(disk_path, heard) -> bool:
    """Sizes would not show it: schedulers that start with no store send each other their records again."""
    records = [each for path in disk_path.glob("ledger/*.records") for each in unpack(path.read_bytes())]
    return {record.event for record in records if record.id == heard.id} >= {"accepted", "completed"}


async def is_held(site, request):
    running = asyncio.ensure_future(request)
    await eventually(lambda: log_of(site).held_endings)
    await asyncio.sleep(0.1)
    assert not running.done()
    return running


@pytest.mark.parametrize("stream", [True, False])
async def test_no_reply_is_seen_complete_before_its_record_is_synced(rig, store, patient, disk, stream):
    await store.kill()
    site = await rig.start()
    disk.stall("fsync")
    running = await is_held(site, site.run(completion(stream=stream), x_resumable="0"))
    disk.thaw()
    assert (await running).response.is_success
    assert log_of(site).wal.current.synced_bytes == log_of(site).wal.size_bytes > 0


async def test_no_reply_is_seen_complete_before_a_peer_has_its_record(rig, store, patient):
    await store.kill()
    site, peer = await rig.start("a"), await rig.start("b")
    keep, delayed = peer.core.handlers[KeepRecords], []
    peer.core.handlers[KeepRecords] = lambda *message: delayed.append(message)
    running = await is_held(site, site.run(completion(), x_resumable="0"))
    peer.core.handlers[KeepRecords] = keep
    keep(*delayed[0])
    assert (await running).ending == "length"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="either the record or the ending must be first")
async def test_a_reply_whose_scheduler_dies_before_it_sends_the_ending_is_not_completed(rig, patient):
    site, peer = await rig.start("a"), await rig.start("b")
    peer.core.handlers[KeepRecords] = lambda *_: None
    heard = await site.open(completion(), x_resumable="0")
    await eventually(lambda: log_of(site).held_endings)
    await shipped(site)
    rig.kill(site)
    assert await outcome(peer, heard) != COMPLETED


@pytest.mark.parametrize("nearest_is_away", [False, True])
async def test_a_completion_outlasts_its_schedulers_disk_while_the_store_is_away(
    rig,
    store,
    tmp_path,
    monkeypatch,
    nearest_is_away,
):
    monkeypatch.setattr(copies, "ADOPT_S", 0.1)
    await store.kill()
    lost, nearest, other = [await rig.start(name) for name in "abc"]
    if nearest_is_away:
        rig.kill(nearest)
    heard = await lost.run(completion())
    await eventually(lambda: not log_of(lost)._copies._unsent)
    rig.kill(lost)
    shutil.rmtree(tmp_path / "a", ignore_errors=True)
    holders = [other] if nearest_is_away else [nearest, other]
    await eventually(lambda: not any(log_of(holder)._others_copies._held for holder in holders))
    await store.start()
    await asyncio.gather(*map(shipped, holders))
    assert await outcome(other, heard) == COMPLETED
    assert (await other.look_up(heard.id)).json()["plan"]


async def test_a_completion_outlasts_its_region_while_the_store_is_away(rig, store, tmp_path, monkeypatch):
    monkeypatch.setattr(copies, "ADOPT_S", 0.1)
    await store.kill()
    site, neighbour, far = await rig.start_in_two_regions()
    heard = await site.run(completion())
    await eventually(lambda: has_logged(tmp_path / "c", heard))
    rig.kill(site)
    rig.kill(neighbour)
    await store.start()
    await shipped(far)
    assert await outcome(far, heard) == COMPLETED


@pytest.mark.parametrize("order", ["abc", "cba", "cabca"])
async def test_it_outlasts_every_disk_if_they_are_lost_in_turn(rig, store, tmp_path, monkeypatch, order):
    monkeypatch.setattr(copies, "ADOPT_S", 0.1)
    monkeypatch.setattr(copies, "_ANSWER_S", 60)
    await store.kill()
    sites = await rig.start_in_two_regions()
    heard = await sites[0].run(completion())
    for name in order:
        await eventually(lambda: all(has_logged(tmp_path / each, heard) for each in "abc"))
        region = rig._sites[name].core.me.region
        rig.kill(rig._sites[name])
        shutil.rmtree(tmp_path / name, ignore_errors=True)
        await rig.start(name, region=region)
    await store.start()
    await asyncio.gather(*map(shipped, rig._sites.values()))
    assert await outcome(rig._sites["a"], heard) == COMPLETED


async def test_a_restart_that_keeps_its_disk_logs_no_more_copies(rig, store, monkeypatch):
    monkeypatch.setattr(copies, "ADOPT_S", 0.1)
    monkeypatch.setattr(copies, "_ANSWER_S", 60)
    await store.kill()
    site, peer = await rig.start("a"), await rig.start("b")
    await site.run(completion())
    await eventually(lambda: log_of(peer).wal.size_bytes and log_of(site).wal.synced.through_s)
    await left_memory(site)
    rig.kill(site)
    site, offered = await rig.start("a"), []
    size_bytes, holder = log_of(site).wal.size_bytes, log_of(site)._others_copies
    adopt, holder._adopt = holder._adopt, lambda record: offered.append(record) or adopt(record)
    await eventually(lambda: len(offered) >= 2 and not holder._held)
    assert log_of(site).wal.size_bytes == size_bytes


async def test_nor_do_copies_that_its_predecessor_asked_for(rig, store, monkeypatch):
    """They can come before it has read its log."""
    monkeypatch.setattr(copies, "ADOPT_S", 0)
    await store.kill()
    site, peer, sent = await rig.start("a"), await rig.start("b"), []
    await site.run(completion())
    await eventually(lambda: log_of(peer).wal.size_bytes)
    await left_memory(site)
    site.core.handlers[KeepRecords] = lambda sender, keep: sent.append(keep)
    log_of(peer)._refills._on_ask("a", AskForCopies(1))
    await eventually(lambda: any(keep.records for keep in sent))
    rig.kill(site)
    site = await rig.start("a")
    size_bytes = log_of(site).wal.size_bytes
    for keep in sent:
        site.core.handlers[KeepRecords]("b", keep)
    assert log_of(site).wal.size_bytes == size_bytes


async def test_a_completion_outlasts_its_schedulers_disk_and_a_crash_of_its_holder(rig, patient, monkeypatch):
    lost, holder = await registered(rig, "a", "b")
    lost.core.stepping = False
    monkeypatch.setattr(copies, "ADOPT_S", 60)
    log_of(lost)._archive.connection = StoreConnection([], b"", 1)  # It has yet to ship.
    heard = await lost.run(completion(), x_resumable="0")
    await eventually(lambda: b"completed" in log_of(holder).recall_copies(heard.id))
    rig.kill(lost)
    rig.kill(holder)
    holder = await rig.start("b")
    await shipped(holder)
    assert await outcome(holder, heard) == COMPLETED


def stall_syncs_in(folder, monkeypatch):
    """Returns what thaws them."""
    thawed, sync = threading.Event(), wal._sync

    def stalling(paths):
        if any(folder in path.parents for path in paths):
            thawed.wait(30)
        sync(paths)

    monkeypatch.setattr(wal, "_sync", stalling)
    return thawed.set


@pytest.mark.parametrize("has_store", [True, False])
async def test_no_reply_is_seen_complete_before_its_holder_has_synced_it(
    rig, store, patient, tmp_path, monkeypatch, has_store
):
    monkeypatch.setattr(wal, "HOLD_S", 600)
    site, holder = await rig.start("a"), await rig.start("b")
    await vouched(time.time(), site, holder)
    if not has_store:
        await store.kill()
        log_of(holder).write(Record("another", 1, "failed", 0))  # It notices only when it has some to ship.
        await eventually(lambda: not log_of(holder)._is_shipping)
    thaw = stall_syncs_in(tmp_path / "b", monkeypatch)
    running = await is_held(site, site.run(completion()))
    await eventually(lambda: log_of(site).wal.synced.through_s >= log_of(site)._written_s)
    assert log_of(site).held_endings
    thaw()
    assert (await running).ending == "length"


@pytest.mark.parametrize("fault", ["stalls", "is full"])
async def test_a_holder_whose_disk_fails_still_answers(rig, patient, tmp_path, monkeypatch, fault):
    monkeypatch.setattr(wal, "HOLD_S", 0.25)
    site, _ = await registered(rig, "a", "b")
    site.core.stepping = False
    thaw, write = stall_syncs_in(tmp_path / "b", monkeypatch), wal._write
    if fault == "is full":
        monkeypatch.setattr(
            wal,
            "_write",
            lambda path, *rest: (no_room if tmp_path / "b" in path.parents else write)(path, *rest),
        )
    async with asyncio.timeout(20):
        for _ in range(3):
            assert (await site.run(completion())).ending == "length"
    assert not log_of(site)._copies._silent
    thaw()


async def test_a_holder_keeps_no_file_of_copies_that_the_store_has(rig, patient, tmp_path):
    site, holder = await registered(rig, "a", "b")
    site.core.stepping = False
    await site.run(completion())
    await eventually(lambda: not log_of(holder).spare.size_bytes)
    await eventually(lambda: not list((tmp_path / "b").rglob(f"*{wal.SPARE}")))


async def test_but_it_keeps_those_that_it_has_adopted_and_cannot_log(rig, store, patient, monkeypatch):
    monkeypatch.setattr(copies, "ADOPT_S", 60)
    monkeypatch.setattr(writer, "SHIP_S", 0.05)
    lost, holder = await registered(rig, "a", "b")
    lost.core.stepping, log_of(lost)._archive.connection = False, StoreConnection([], b"", 1)
    heard = await lost.run(completion())
    rig.kill(lost)
    await store.kill()
    monkeypatch.setattr(wal, "_write", no_room)
    monkeypatch.setattr(copies, "ADOPT_S", 0)
    await eventually(lambda: not log_of(holder)._others_copies._held)
    await asyncio.sleep(0.5)
    rig.kill(holder)
    await store.start()
    holder = await rig.start("b")
    await shipped(holder)
    assert await outcome(holder, heard) == COMPLETED


async def test_a_holder_that_cannot_ship_logs_its_copies_at_once_and_once(rig, store, patient, monkeypatch):
    await store.kill()
    site, peer = await rig.start("a"), await rig.start("b")
    await eventually(lambda: not log_of(peer)._is_shipping)
    await site.run(completion())
    assert log_of(peer).wal.size_bytes == log_of(site).wal.size_bytes
    monkeypatch.setattr(copies, "ADOPT_S", 0)
    log_of(peer)._others_copies.adopt_overdue()
    assert log_of(peer).wal.size_bytes == log_of(site).wal.size_bytes


@pytest.mark.parametrize("holder_has_store", [False, True])
async def test_a_holder_that_restarts_with_part_of_its_log_is_sent_the_rest(
    rig, store, patient, tmp_path, monkeypatch, holder_has_store
):
    """As after a crash, which takes what was only in memory, or a disk that is rolled back."""
    monkeypatch.setattr(copies, "ADOPT_S", 0.1)
    await store.kill()
    site, holder = await rig.start("a"), await rig.start("b")
    await site.run(completion())
    await eventually(lambda: log_of(holder).wal.size_bytes and not log_of(holder)._others_copies._held)
    await eventually(lambda: log_of(site)._refills._senders and log_of(holder)._refills._senders)
    await left_memory(holder)
    holder.api_server._writer._others_copies._adopt = lambda record: None
    heard = await site.run(completion())
    rig.kill(holder)
    if holder_has_store:
        log_of(site)._archive.connection = StoreConnection([], b"", 1)
        await store.start()
    holder, adopted = await rig.start("b"), []
    append, log_of(holder).wal.append = log_of(holder).wal.append, lambda r: adopted.append(r) or append(r)
    await eventually(lambda: sum(heard.id.encode() in record for record in adopted) >= 2)
    rig.kill(site)
    shutil.rmtree(tmp_path / "a", ignore_errors=True)
    if not holder_has_store:
        await store.start()
    await shipped(holder)
    assert await outcome(holder, heard) == COMPLETED


async def test_no_reply_is_seen_complete_before_another_region_has_its_record(rig, store, patient):
    await store.kill()
    site, _, far = await rig.start_in_two_regions()
    keep, delayed = far.core.handlers[KeepRecords], []
    far.core.handlers[KeepRecords] = lambda *message: delayed.append(message)
    running = await is_held(site, site.run(completion()))
    await eventually(lambda: len(log_of(site).held_endings._lagging(log_of(site)._written_s)) == 1)
    assert log_of(site).held_endings and not running.done()
    far.core.handlers[KeepRecords] = keep
    keep(*delayed[0])
    assert (await running).ending == "length"


@pytest.fixture
async def slow_region(rig, store, patient):
    """A scheduler whose far peer has yet to answer for a resumable reply. Also what that peer has been sent."""
    await store.kill()
    site, _, far = await rig.start_in_two_regions()
    keep, sent = far.core.handlers[KeepRecords], []
    far.core.handlers[KeepRecords] = lambda *message: sent.append(message)
    running = await is_held(site, site.run(completion()))
    yield site, far, lambda: [keep(*message) for message in sent]
    running.cancel()


@pytest.mark.parametrize("stream", [True, False])
async def test_an_ending_that_could_not_be_fetched_again_does_not_wait_for_another_region(
    slow_region, stream
):
    """A kill or a hang-up in that time would leave it completed, and its client with an error."""
    async with asyncio.timeout(20):
        assert (await slow_region[0].run(completion(stream=stream), x_resumable="0")).response.is_success


@pytest.mark.parametrize("neighbour", ["is silent", "does not exist"])
async def test_nor_does_it_for_want_of_a_neighbour(rig, store, patient, monkeypatch, neighbour):
    await store.kill()
    site, far = await rig.start("a"), await rig.start("c", region=FLEET.regions[1].name)
    if neighbour == "is silent":
        del (await rig.start("b")).core.handlers[KeepRecords]
        log_of(site)._copies._silent.add("b")
    sent = []
    far.core.handlers[KeepRecords] = lambda _, keep: sent.extend(unpack(keep.records))
    running = await is_held(site, site.run(completion()))
    async with asyncio.timeout(20):
        heard = await site.run(completion(), x_resumable="0")
    assert heard.ending == "length" and not running.done()
    assert (heard.id, "completed") in [(record.id, record.event) for record in sent]
    running.cancel()


@pytest.mark.parametrize(
    "arrives",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, reason="no answer is waited for"))],
)
async def test_but_its_record_sets_out_first_and_so_outlasts_its_region(
    rig, store, slow_region, monkeypatch, arrives
):
    site, far, deliver = slow_region
    heard = await site.run(completion(), x_resumable="0")
    for name in "ab":
        rig.kill(rig._sites[name])
    monkeypatch.setattr(copies, "ADOPT_S", 0)
    if arrives:
        deliver()
    await store.start()
    await shipped(far)
    assert await outcome(far, heard) == COMPLETED


@pytest.mark.parametrize("resumable", ["0", "1"])
async def test_a_stream_gets_keep_alives_while_its_ending_is_held(rig, store, patient, disk, resumable):
    await store.kill()  # Or it might take the record first, and leave nothing to sync.
    site = await rig.start()
    disk.stall("fsync")
    heard = await site.open(completion(), x_resumable=resumable)
    await heard.until(lambda heard: heard.raw.rpartition(b"data: ")[2].count(b": keep-alive") == 3)
    assert log_of(site).held_endings
    disk.thaw()
    assert (await heard.until()).ending == "length"
    assert resumable == "1" or b"keep-alive\ndata" not in heard.raw


async def test_the_latency_that_is_reported_includes_the_wait_of_an_ending(rig, store, patient, disk):
    await store.kill()
    site = await rig.start()
    disk.stall("fsync")
    heard, latencies = await site.open(completion()), site.api_server._metrics.whole_s
    await eventually(lambda: log_of(site).held_endings)
    assert not latencies.total_s
    disk.thaw()
    await heard.until()
    assert latencies.buckets()["+Inf"] == 1


async def test_only_the_first_ending_waits_for_a_region_that_is_away(rig, monkeypatch):
    site, _, far = await rig.start_in_two_regions()
    del far.core.handlers[KeepRecords]
    assert (await site.run(completion())).ending == "length"
    await eventually(lambda: log_of(site)._senders[1].copied.is_away)
    monkeypatch.setattr(writer, "HOLD_S", 60)
    assert (await site.run(completion())).ending == "length"


def test_a_peer_is_not_taken_to_be_away_for_its_distance():
    safeguard = wal.Safeguard(lambda: None, travel_s=60)
    safeguard.reach(time.monotonic() - 30)
    assert not safeguard.is_away


async def test_a_peer_lets_go_of_its_copies_once_the_store_has_them(rig):
    site, peer = await rig.start("a"), await rig.start("b")
    await site.run(completion())
    await shipped(site)
    await eventually(lambda: not any(keep.records for _, keep in log_of(peer)._others_copies._held.values()))
    assert not log_of(peer)._archive.last_confirmed


@pytest.mark.parametrize("call", ["open", "pwrite", "fsync"])
async def test_a_stalled_disk_and_a_silent_peer_stop_neither_streams_nor_shipping(
    rig, disk, monkeypatch, call
):
    site, peer = await rig.start("a"), await rig.start("b")
    del peer.core.handlers[KeepRecords]
    disk.stall(call)
    site.api_server._background_tasks[
        1
    ].cancel()  # Or the store might take the first before the disk is asked.
    streams = [await site.run(completion(), x_resumable="0")]
    await eventually(disk.has_stalled)
    site.api_server._background_tasks[1] = asyncio.create_task(log_of(site).keep_shipping())
    monkeypatch.setattr(writer, "HOLD_S", 60)  # Only the first ending waits for them.
    streams += [await site.run(completion(), x_resumable="0") for _ in range(5)]
    await shipped(site)
    rig.kill(site)
    assert [await outcome(peer, heard) for heard in streams] == [COMPLETED] * 6


async def test_an_ending_is_not_held_past_its_deadline(rig, patient, disk):
    site = await rig.start(stepping=True)
    disk.stall("fsync")
    heard = await site.open(completion(7), x_resumable="0")
    site.core.last.deadline_s = time.monotonic() + 0.25
    site.core.emit(7)
    assert not log_of(site).held_endings
    await heard.until()


async def test_a_drain_sends_the_endings_that_are_held(rig, disk):
    site = await rig.start(stepping=True)
    disk.stall("fsync")
    heard = await site.open(completion(7), x_resumable="0")
    site.core.emit(7)
    await site.api_server.drain(0)
    assert (await heard.until()).ending == "length"


def test_one_bad_byte_anywhere_in_a_file_costs_at_most_its_own_record():
    records = [Record(f"request {n}", 7, "accepted", n) for n in range(3)]
    packed = b"".join(map(pack, records))
    for at in range(len(packed)):
        damaged = packed[:at] + bytes([packed[at] ^ 1]) + packed[at + 1 :]
        others = [record for n, record in enumerate(records) if n != 3 * at // len(packed)]
        assert salvage(damaged) in (packed, b"".join(map(pack, others)))


@pytest.mark.parametrize("damage", ["a bad byte", "a bad sector", "it cannot be opened"])
async def test_a_damaged_file_leaves_unknown_only_what_was_lost(rig, disk, monkeypatch, damage):
    near, far = await registered(rig, "a", "b")
    resumed = await begun(near, 5)
    await hang_up(near, resumed)
    far.api_server._background_tasks[1].cancel()  # As if the store were away.
    far.core.stepping = False
    await far.run(completion(), last_event_id=resumed.marks[-1][0])
    lost_bytes = log_of(far).wal.size_bytes
    later = [await far.run(completion()) for _ in range(20)][-1]
    await left_memory(far)
    log_of(far)._recent.clear()
    segment = log_of(far).wal.closed[0]
    content = segment.path.read_bytes()
    assert len(unpack(content)) == 42

    def pread(descriptor, size, at):
        if not at:
            raise OSError(errno.EIO, "Input/output error")
        return os.pread(descriptor, size, at)

    if damage == "a bad byte":
        segment.path.write_bytes(bytes(b ^ (n in (40, lost_bytes - 9)) for n, b in enumerate(content)))
    elif damage == "a bad sector":
        disk.calls.pread = pread
    else:
        segment.path.unlink()
        segment.path.mkdir()
    far.api_server._background_tasks[1] = asyncio.create_task(log_of(far).keep_shipping())
    await shipped(far)
    await vouched(time.time(), far)
    await let_deadlines_pass(monkeypatch, near, far)
    assert await outcome(near, resumed) == UNKNOWN
    assert await outcome(near, later) == (UNKNOWN if damage == "it cannot be opened" else COMPLETED)
    assert damage == "a bad byte" or segment.path.exists()
    rig.kill(far)
    far = await rig.start("b")
    heard = await far.run(completion())
    await shipped(far)
    assert await outcome(near, heard) == COMPLETED


async def test_a_file_that_cannot_be_removed_holds_up_nothing(rig, monkeypatch):
    def unlink(path, missing_ok=False):
        raise OSError(errno.EROFS, "Read-only file system")

    site, other = await rig.start("a"), await rig.start("b")
    monkeypatch.setattr(wal.Path, "unlink", unlink)
    for _ in range(3):
        heard = await site.run(completion())
        await shipped(site)
    await let_deadlines_pass(monkeypatch, site)
    rig.kill(site)
    assert await outcome(other, heard) == COMPLETED


async def test_a_completion_that_is_sent_ahead_does_not_overtake_its_move(rig):
    site, _, far = await rig.start_in_two_regions()
    site.core.stepping = True
    heard = await site.open(completion(5), x_resumable="0")
    sent, send = [], site.core.send
    site.core.send = lambda to, message: sent.append((to, message)) or send(to, message)
    site.api_server.streams.placed(site.core.last, PLACEMENT)
    site.core.emit(7)
    (ahead,) = [each for to, each in sent if to == far.core.me.name and isinstance(each, KeepRecords)]
    assert [record.event for record in unpack(ahead.records)][-2:] == ["moved", "completed"]
    await heard.until()


def bare_holder(is_shipping):
    """Returns it, and the list of the records that it logs."""
    logged, unused = list[bytes](), Mock(handlers={})
    return copies.CopyHolder(
        unused, unused, unused, logged.append, unused, unused, unused, is_shipping, lambda _: False
    ), logged


def test_a_holder_that_loses_the_store_logs_its_copies_in_the_order_that_they_came():
    holder, logged = bare_holder(iter([True, False, False]).__next__)
    sent = [pack(Record("req-a", 1, event, 1)) for event in ("moved", "measured", "completed")]
    for at_s, record in enumerate(sent):
        holder._on_keep("a", KeepRecords(1, at_s, at_s, record))
    holder.close()
    assert logged == sent


@pytest.mark.parametrize("is_shipping", [False, True])
def test_a_holder_logs_all_of_a_batch_that_begins_with_a_completion_that_was_sent_ahead(is_shipping):
    holder, logged = bare_holder(lambda: is_shipping)
    accepted, completed = (pack(Record("req-a", 1, event, 1)) for event in ("accepted", "completed"))
    other = pack(Record("req-b", 1, "completed", 1))
    holder._on_keep("a", KeepRecords(1, 5.0, 0.0, accepted + completed))
    holder._on_keep("a", KeepRecords(1, 5.0, 5.1, completed + other))
    holder.close()
    assert set(logged) == {accepted, completed, other}


@pytest.mark.parametrize(("ending", "resumable"), [("completed", "1"), ("cancelled", "0")])
async def test_a_peer_that_was_not_sent_a_move_gets_it_with_the_ending(rig, ending, resumable):
    site, _ = await rig.start("a"), await rig.start("b")
    site.core.stepping = True
    heard = await site.open(completion(5), x_resumable=resumable)
    site.api_server.streams.placed(site.core.last, PLACEMENT)
    moved_s = time.monotonic()
    await eventually(lambda: not log_of(site)._copies._unsent)
    sent, send = [], site.core.send
    site.core.send = lambda to, message: sent.append(message) or send(to, message)
    if ending == "completed":
        site.core.emit(7)
        await heard.until()
    else:
        await hang_up(site, heard)
        await eventually(lambda: not log_of(site)._copies._unsent)
    keeps = [each for each in sent if isinstance(each, KeepRecords) and each.from_s > moved_s]
    assert [record.event for keep in keeps for record in unpack(keep.records)][-2:] == ["moved", ending]
