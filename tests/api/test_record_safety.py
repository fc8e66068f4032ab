"""A client sees a completion only once its record is safe, and no disk or region stops a stream.

What the recorders then do with the record is tested in `tests/records`.
"""

import asyncio
import time

import pytest

from lanternfall.records import writer
from tests.api.rig import FAR, HOME, completion, eventually
from tests.api.test_true_outcomes import final


@pytest.fixture
def patient(monkeypatch):
    """Endings wait as long as it takes, so that a busy machine cannot pass for a stalled disk."""
    monkeypatch.setattr(writer, "HOLD_S", 60)


def stall(rig, *regions):
    """Nothing is saved in those regions until the returned function is called."""

    def set_stalled(is_stalled):
        rig.is_store_away = is_stalled
        for region in regions:
            rig.platters[region].is_stalled = is_stalled

    set_stalled(True)
    return lambda: set_stalled(False)


async def is_held(site, request):
    running = asyncio.ensure_future(request)
    await eventually(lambda: site.records.writer.held_endings)
    await asyncio.sleep(0.1)
    assert not running.done()
    return running


@pytest.mark.parametrize("regions", [(HOME, FAR), (FAR,)])
@pytest.mark.parametrize(("stream", "resumable"), [(True, "1"), (True, "0"), (False, "0")])
async def test_no_reply_is_seen_complete_before_both_regions_have_synced_its_record(
    rig, patient, stream, resumable, regions
):
    site = await rig.start()
    thaw = stall(rig, *regions)
    running = await is_held(site, site.run(completion(stream=stream), x_resumable=resumable))
    thaw()
    assert (await running).response.is_success


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="either the record or the ending must be first")
async def test_a_reply_whose_scheduler_dies_before_it_sends_the_ending_is_not_completed(rig, patient):
    site, peer = await rig.start("a"), await rig.start("b")
    rig.cut_off = {FAR}
    heard = await site.open(completion(), x_resumable="0")
    await eventually(lambda: site.records.writer.held_endings and not site.records.writer.unsaved_facts)
    rig.kill(site)
    assert (await rig.final(peer, heard.id))["status"] != "completed"


@pytest.mark.parametrize("resumable", ["0", "1"])
@pytest.mark.parametrize(
    "is_in_reach",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, reason="no other region was in reach"))],
)
async def test_a_completion_outlasts_its_region_while_the_store_is_away(rig, resumable, is_in_reach):
    site, far = await rig.start("a"), await rig.start("c", region=FAR)
    rig.is_store_away = True
    rig.cut_off = set() if is_in_reach else {HOME}
    heard = await site.run(completion(), x_resumable=resumable)
    rig.cut_off = {HOME}  # For good.
    rig.is_store_away = False
    assert (await far.look_up(heard.id)).json()["status"] == "completed"
    assert await final(rig, far, heard) == ("completed", 20)


@pytest.mark.parametrize("resumable", ["0", "1"])
async def test_a_stream_gets_keep_alives_while_its_ending_is_held(rig, patient, resumable):
    site = await rig.start()
    thaw = stall(rig, HOME, FAR)
    heard = await site.open(completion(), x_resumable=resumable)
    await heard.until(lambda heard: heard.raw.rpartition(b"data: ")[2].count(b": keep-alive") == 3)
    assert site.records.writer.held_endings
    thaw()
    assert (await heard.until()).ending == "length"
    assert resumable == "1" or b"keep-alive\ndata" not in heard.raw


async def test_the_latency_that_is_reported_includes_the_wait_of_an_ending(rig, patient):
    site = await rig.start()
    thaw = stall(rig, HOME, FAR)
    heard, latencies = await site.open(completion()), site.api_server._metrics.of_model["lanternfall"].whole_s
    await eventually(lambda: site.records.writer.held_endings)
    assert not latencies.total_s
    thaw()
    await heard.until()
    assert latencies.buckets()["+Inf"] == 1


async def test_only_the_first_ending_waits_for_a_region_that_is_away(rig, monkeypatch):
    site = await rig.start()
    rig.cut_off = {FAR}
    assert (await site.run(completion())).ending == "length"
    monkeypatch.setattr(writer, "HOLD_S", 60)
    async with asyncio.timeout(20):
        assert (await site.run(completion())).ending == "length"


@pytest.mark.parametrize("trouble", ["is_stalled", "is_full"])
async def test_disks_that_take_nothing_stop_neither_streams_nor_their_records(rig, trouble):
    site, peer = await rig.start("a"), await rig.start("b")
    for platter in rig.platters.values():
        setattr(platter, trouble, True)
    streams = [await site.run(completion(), x_resumable="0") for _ in range(6)]
    rig.kill(site)
    assert [await final(rig, peer, heard) for heard in streams] == [("completed", 20)] * 6


async def test_an_ending_is_not_held_past_its_deadline(rig, patient):
    site = await rig.start(stepping=True)
    stall(rig, HOME, FAR)
    heard = await site.open(completion(7), x_resumable="0")
    site.core.last.deadline_s = time.monotonic() + 0.25
    site.core.emit(7)
    async with asyncio.timeout(20):
        assert (await heard.until()).ending == "length"


async def test_a_drain_sends_the_endings_that_are_held(rig):
    site = await rig.start(stepping=True)
    stall(rig, HOME, FAR)
    heard = await site.open(completion(7), x_resumable="0")
    site.core.emit(7)
    await site.api_server.drain(0)
    assert (await heard.until()).ending == "length"


async def test_the_metrics_tell_of_outcomes_that_cannot_be_saved(rig):
    def has_metrics(writable, unlogged):
        text = site.api_server._metrics.render().decode()
        return all(
            f'lanternfall_{name}{{model_name="lanternfall"}} {value:.1f}' in text
            for name, value in [("store_writable", writable), ("request_log_unlogged_records", unlogged)]
        )

    site = await rig.start()
    await eventually(lambda: has_metrics(1, 0))
    rig.cut_off = {"a"}
    await site.run(completion())
    await eventually(lambda: has_metrics(0, 2))
    rig.cut_off = set()
    await eventually(lambda: has_metrics(1, 0))
