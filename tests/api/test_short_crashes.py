"""A scheduler that crashes and is soon back leaves other requests' outcomes known, and hides no resume."""

import asyncio
import shutil
import time

import pytest

from lanternfall.api.ids import FleetClock
from lanternfall.api.request_log import copies, writer
from lanternfall.api.request_log.archive import Archive
from lanternfall.protocol.messages import KeepRecords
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
    with monkeypatch.context() as far:
        far.setattr(Archive, "inherit", lambda *_: asyncio.sleep(1.2))
        far.setattr(writer.WatermarkReporter, "keep_reporting", lambda _: asyncio.Event().wait())
        site = await rig.start("b")
        await site.api_server.wait_until_connected()
    assert not watermark_of(site).needs_witness


async def test_a_long_crash_leaves_it_unknown(rig, heard, wipe, monkeypatch):
    wipe("b")
    monkeypatch.setattr(FleetClock, "ahead_s", 100)
    await vouched(time.time() + 100, await rig.start("b"))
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
    await registered(rig, "b", "c")
    assert await in_the_end(rig, monkeypatch, heard) == UNKNOWN


async def alone(rig, heard):
    """A resume at `b`, which reaches nobody. Its pod has made the whole reply."""
    site = rig._sites["b"]
    lose_store(site)
    for name in "ac":
        del rig._cores[name].handlers[KeepRecords]
    resumed = await site.open(completion(), last_event_id=heard.marks[-1][0])
    (stream,) = site.api_server.streams.open.values()
    site.core.emit(8)
    site.core.emit(7)
    await resumed.until(lambda heard: heard.raw.count(b": keep-alive") == 2)
    assert not resumed.tokens and not stream.closed
    return site, resumed


async def test_a_scheduler_that_reaches_nobody_holds_a_resume_until_its_promise_lapses(rig, heard):
    site, resumed = await alone(rig, heard)
    site.core.stepping = False
    assert (await site.run(completion())).ending == "length"
    site.api_server._writer._traces._promised_until_s = time.monotonic()
    assert (await resumed.until()).ending == "length"
    assert not site.api_server._writer._traces.try_to_promise(site.api_server._writer._vouched_s, 0)


async def test_the_store_can_take_the_trace_instead(rig, heard):
    site, resumed = await alone(rig, heard)
    site.api_server._writer._archive.connection = rig.store
    assert (await resumed.until()).ending == "length"


async def test_a_resume_that_is_held_still_ends_before_its_deadline(rig, heard, monkeypatch):
    monkeypatch.setattr("lanternfall.protocol.request.deadline_margin_s", lambda allowed_s: allowed_s - 8)
    _, resumed = await alone(rig, heard)
    assert ((await resumed.until()).ending, resumed.tokens) == ("resume_timed_out", [])


async def test_it_gets_no_token_if_its_scheduler_was_frozen_until_after_that(rig, heard):
    site, resumed = await alone(rig, heard)
    site.core.last.deadline_s = time.monotonic()
    site.api_server._writer._traces.note_no_promise()
    assert ((await resumed.until()).ending, resumed.tokens) == ("resume_timed_out", [])


async def test_a_peer_that_readers_do_not_know_of_holds_no_trace(rig, heard):
    lose_store(rig._sites["c"])
    await asyncio.sleep(0.1)
    watermark_of(rig._sites["c"]).has_registered = False
    lose_store(site := rig._sites["b"])
    resumed = await site.open(completion(), last_event_id=heard.marks[-1][0])
    site.core.emit(5)
    await eventually(lambda: not site.api_server._writer._copies._unsent)
    await resumed.until(lambda heard: heard.tokens or b": keep-alive" in heard.raw)
    assert not resumed.tokens


async def test_a_scheduler_with_one_peer_promises_nothing(rig):
    assert not any(watermark_of(site)._reported.traces_resumes for site in await registered(rig, "a", "b"))
