"""A scheduler that crashes and is soon back leaves other requests' outcomes known, and hides no resume."""

import asyncio
import shutil
import time

import pytest

from lanternfall.api.request_log import copies, writer
from lanternfall.api.request_log.archive import Archive
from lanternfall.api.resume.ids import FleetClock
from lanternfall.protocol.peers import KeepRecords
from lanternfall.runtime.process import CrashNote
from lanternfall.runtime.store import StoreConnection
from tests.api import test_request_log
from tests.api.rig import completion, eventually
from tests.api.test_request_log import (
    UNKNOWN,
    begun,
    hang_up,
    let_deadlines_pass,
    outcome,
    registered,
    vouched,
)
from tests.api.test_true_outcomes import name_in_fleet, start_without_store, stop, watermark_of

pytestmark = pytest.mark.live
store = test_request_log.store
CANCELLED = ("cancelled", True, 5)


@pytest.fixture
async def heard(rig, monkeypatch):
    """A stream of `a` whose client has left. `b` sends its copies to `c`."""
    monkeypatch.setattr("lanternfall.api.server._FLUSH_LOG_S", 30)
    monkeypatch.setattr(writer, "ALONE_S", 60)  # However busy the machine, a restart is short.
    monkeypatch.setattr(copies, "_ANSWER_S", 60)
    name_in_fleet(monkeypatch, *"abc")
    rig.crash_notes = {name: CrashNote() for name in "abc"}
    sites = await registered(rig, *"abc")
    await asyncio.sleep(0.3)  # Past the gap that a first start leaves.
    await hang_up(sites[0], heard := await begun(sites[0], 5))
    await vouched(time.time(), *sites)
    return heard


@pytest.fixture
def wipe(rig, tmp_path):
    def wipe(name):
        rig.kill(rig._sites[name])
        shutil.rmtree(tmp_path / name, ignore_errors=True)

    return wipe


async def in_the_end(rig, monkeypatch, heard):
    await let_deadlines_pass(monkeypatch, *rig._sites.values())
    return await outcome(rig._sites["a"], heard)


def lose_store(site):
    request_log = site.api_server.streams.request_log
    request_log._archive.connection = request_log.watermark._table.connection = StoreConnection([], b"", 1)


async def resumed_at_b(rig, heard):
    """Its client gets the whole reply, but only the record that it began leaves `b`."""
    site = rig._sites["b"]
    lose_store(site)
    resumed = await site.open(completion(), last_event_id=heard.marks[-1][0])
    site.core.emit(5)
    await resumed.until(lambda heard: heard.tokens)
    await eventually(lambda: rig.crash_notes["b"].traced_process)
    site.api_server.streams.request_log.write = lambda record: None
    site.core.emit(10)
    assert (await resumed.until()).ending == "length"


@pytest.mark.parametrize("names", ["a", "b", "bb"])
async def test_a_short_crash_loses_no_outcome_even_with_the_disk(rig, heard, wipe, monkeypatch, names):
    for name in names:
        wipe(name)
        await registered(rig, name)
    assert await in_the_end(rig, monkeypatch, heard) == CANCELLED


async def test_a_restart_waits_for_a_store_that_is_only_far_away(rig, heard, wipe, monkeypatch):
    """A start that gave up on the store would need a witness for its first resume, and that leaves a gap."""
    monkeypatch.setattr(writer, "_REGISTER_S", 10 * writer._REGISTER_S)  # For a busy machine.
    wipe("b")
    del rig.crash_notes["b"]
    with monkeypatch.context() as far:
        far.setattr(Archive, "inherit", lambda *_: asyncio.sleep(1.2))
        far.setattr(writer.WatermarkReporter, "keep_reporting", lambda _: asyncio.Event().wait())
        site = await rig.start("b")
        await site.api_server.wait_until_connected()
    assert not watermark_of(site).needs_witness


async def restart_much_later(rig, monkeypatch):
    monkeypatch.setattr(FleetClock, "ahead_s", 100)
    await vouched(time.time() + 100, await rig.start("b"))


@pytest.mark.parametrize("how", ["crash", "crash without the store", "orderly stop"])
async def test_nor_does_a_long_one_under_one_supervisor(rig, heard, wipe, monkeypatch, how):
    if how == "crash without the store":
        lose_store(rig._sites["b"])
    await stop(rig, rig._sites["b"]) if how == "orderly stop" else wipe("b")
    await restart_much_later(rig, monkeypatch)
    assert await in_the_end(rig, monkeypatch, heard) == CANCELLED


async def test_a_long_crash_hides_no_resume(rig, heard, wipe, monkeypatch):
    await resumed_at_b(rig, heard)
    wipe("b")
    await restart_much_later(rig, monkeypatch)
    monkeypatch.setattr(copies, "ADOPT_S", 0)
    assert await in_the_end(rig, monkeypatch, heard) == UNKNOWN


async def test_nor_one_whose_trace_the_store_confirmed_and_then_lost(rig, heard, wipe, monkeypatch):
    site, archive = rig._sites["b"], rig._sites["b"].api_server._writer._archive
    watermark_of(site)._table.connection = StoreConnection([], b"", 1)
    resumed = await site.open(completion(), last_event_id=heard.marks[-1][0])
    site.api_server.streams.request_log.write = lambda record: None
    site.core.emit(8)
    site.core.emit(7)
    assert (await resumed.until()).ending == "length"
    holders = [each.api_server._writer._others_copies for each in rig._sites.values()]
    await eventually(lambda: archive.last_confirmed and not any(each._held for each in holders))
    await eventually(lambda: rig.crash_notes["b"].traced_process)
    wipe("b")
    for shard, confirmed in archive.last_confirmed.items():
        assert (await archive._api("MSG.DELETE", shard, {"seq": confirmed.sequence}))["success"]
    await restart_much_later(rig, monkeypatch)
    assert await in_the_end(rig, monkeypatch, heard) == UNKNOWN


async def test_nor_a_gap_that_the_store_confirmed_and_then_lost(rig, heard, wipe, monkeypatch):
    watermark = watermark_of(rig._sites["b"])
    old = await watermark._table.get("b")
    assert watermark.try_to_leave_gap(before_ms=2**62)
    await eventually(lambda: not watermark._losses_s)
    wipe("b")
    while not await watermark._table.put("b", old.value, revision=(await watermark._table.get("b")).revision):
        pass
    await restart_much_later(rig, monkeypatch)
    assert await in_the_end(rig, monkeypatch, heard) == UNKNOWN


async def test_a_resume_that_it_served_is_not_denied(rig, heard, wipe, monkeypatch):
    await hang_up(rig._sites["a"], other := await begun(rig._sites["a"], 5))
    await resumed_at_b(rig, heard)
    wipe("b")
    await registered(rig, "b")
    traced_ms = 1000 * time.time()
    await eventually(lambda: watermark_of(rig._sites["c"])._reported.reported_ms > traced_ms + 500)
    assert watermark_of(rig._sites["c"]).through_ms < traced_ms  # It still only holds the trace.
    monkeypatch.setattr(copies, "ADOPT_S", 0)
    await vouched(time.time(), rig._sites["c"])
    assert await in_the_end(rig, monkeypatch, heard) == UNKNOWN
    assert (await rig._sites["a"].look_up(heard.id)).json()["unaccounted_for"] == ["b"]
    assert await outcome(rig._sites["a"], other) == CANCELLED


@pytest.mark.parametrize("order", ["bc", "cb"])
async def test_nor_is_it_if_the_peer_with_its_trace_crashes_too(rig, heard, wipe, monkeypatch, order):
    await resumed_at_b(rig, heard)
    for name in order:
        wipe(name)
        await registered(rig, name)
    assert await in_the_end(rig, monkeypatch, heard) == UNKNOWN


async def test_nor_is_one_whose_witness_crashes_before_it_has_left_its_gap(
    rig, heard, wipe, tmp_path, monkeypatch
):
    await stop(rig, rig._sites["b"])
    shutil.copytree(tmp_path / "b", tmp_path / "backup")
    lose_store(rig._sites["c"])
    site = await start_without_store(rig, "b")
    site.core.on_members({name: rig._cores[name].me for name in "bc"})
    assert (await site.run(completion(), last_event_id=heard.marks[-1][0])).ending == "length"
    wipe("b")
    wipe("c")
    shutil.copytree(tmp_path / "backup", tmp_path / "b")
    del rig.crash_notes["b"]
    await registered(rig, "b", "c")
    assert await in_the_end(rig, monkeypatch, heard) == UNKNOWN


async def test_a_gap_that_a_witness_agreed_to_is_left_though_it_crashes_first(rig, heard, wipe, monkeypatch):
    """The scheduler that asked need show no restart: a reader may take it for gone."""
    lose_store(witness := rig._sites["c"])
    assert watermark_of(witness).try_to_leave_gap(before_ms=2**62)
    witness.api_server._writer._traces.review()
    wipe("c")
    await registered(rig, "c")
    assert await in_the_end(rig, monkeypatch, heard) == UNKNOWN


async def served_alone(rig, heard):
    """`b` reaches nobody, and completes a resume. Gives the copies that `c` did not get."""
    site, unheard = rig._sites["b"], []
    lose_store(site)
    del rig._cores["a"].handlers[KeepRecords]
    rig._cores["c"].handlers[KeepRecords] = lambda *message: unheard.append(message)
    resumed = await site.open(completion(), last_event_id=heard.marks[-1][0])
    await eventually(lambda: unheard)
    site.core.emit(8)
    site.core.emit(7)
    assert (await resumed.until()).ending == "length"
    return unheard


@pytest.mark.parametrize("disk", ["wiped", "rolled back"])
async def test_a_scheduler_that_reaches_nobody_serves_a_resume_at_once_and_it_is_not_denied(
    rig, heard, wipe, tmp_path, monkeypatch, disk
):
    (tmp_path / "b").mkdir(exist_ok=True)
    shutil.copytree(tmp_path / "b", tmp_path / "backup")
    await served_alone(rig, heard)
    wipe("b")
    if disk == "rolled back":
        shutil.copytree(tmp_path / "backup", tmp_path / "b")
    await registered(rig, "b")
    assert await in_the_end(rig, monkeypatch, heard) == UNKNOWN


async def test_the_store_can_take_the_trace_instead(rig, heard):
    await served_alone(rig, heard)
    assert not rig.crash_notes["b"].traced_process
    rig._sites["b"].api_server._writer._archive.connection = rig.store
    await eventually(lambda: rig.crash_notes["b"].traced_process)


async def test_a_trace_that_reaches_a_peer_only_after_the_deadline_is_waited_for(
    rig, heard, wipe, monkeypatch
):
    monkeypatch.setattr(writer, "ALONE_S", 2000)
    holder, keep = rig._sites["c"], rig._cores["c"].handlers[KeepRecords]
    unheard = await served_alone(rig, heard)
    await let_deadlines_pass(monkeypatch, rig._sites["a"], holder)
    keep(*unheard[0])
    await eventually(lambda: rig.crash_notes["b"].traced_process)
    wipe("b")
    await rig.start("b")
    await vouched(time.time() + 1000, rig._sites["a"], rig._sites["b"])
    assert await outcome(rig._sites["a"], heard) == UNKNOWN


async def test_a_peer_that_readers_do_not_know_of_holds_no_trace(rig, heard):
    lose_store(rig._sites["c"])
    await asyncio.sleep(0.1)
    watermark_of(rig._sites["c"]).has_registered = False
    lose_store(site := rig._sites["b"])
    await site.open(completion(), last_event_id=heard.marks[-1][0])
    await eventually(lambda: not site.api_server._writer._copies._unsent)
    assert not rig.crash_notes["b"].traced_process


async def test_a_crash_with_no_supervisor_leaves_it_unknown(rig, heard, wipe, monkeypatch):
    wipe("b")
    del rig.crash_notes["b"]
    await registered(rig, "b")
    assert await in_the_end(rig, monkeypatch, heard) == UNKNOWN


async def restarted_alone(rig):
    site = await start_without_store(rig, "b")
    site.core.on_members({"b": site.core.me})
    await site.api_server.wait_until_connected()
    return site


async def test_a_scheduler_that_crashed_and_reaches_nobody_serves_a_resume_at_once_too(
    rig, heard, wipe, monkeypatch
):
    wipe("b")
    site = await restarted_alone(rig)
    assert not watermark_of(site).needs_witness
    assert (await site.run(completion(), last_event_id=heard.marks[-1][0])).ending == "length"
    wipe("b")
    await registered(rig, "b")
    assert await in_the_end(rig, monkeypatch, heard) == UNKNOWN


@pytest.mark.xfail(strict=True, reason="it cannot tell a crash from an orderly stop on another disk")
async def test_so_does_one_that_has_no_supervisor(rig, heard, wipe):
    wipe("b")
    del rig.crash_notes["b"]
    site = await restarted_alone(rig)
    resuming = asyncio.ensure_future(site.run(completion(), last_event_id=heard.marks[-1][0]))
    await eventually(lambda: resuming.done() or site.api_server._guard._asked)
    assert not resuming.cancel()


async def test_one_that_stopped_in_good_order_does_not_though_its_disk_is_swapped(rig, heard, tmp_path):
    await stop(rig, rig._sites["b"])
    shutil.rmtree(tmp_path / "b")
    assert watermark_of(await restarted_alone(rig)).needs_witness
