"""Against a real NATS server, which the tests stop and start."""

import asyncio
import gc
import json
import os
import shutil
import socket
import subprocess
import sysconfig
import time
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace
from nats.aio.subscription import Subscription

from lanternfall.api.request_log import archive, copies, reader, wal, writer
from lanternfall.api.request_log import archive as pages
from lanternfall.api.request_log.records import (
    FIRST_CONNECTION,
    Outline,
    Record,
    all_have_ended,
    final_prefix,
    pack,
    summarize,
    timeline,
    unpack,
)
from lanternfall.api.resume.ids import FleetClock
from lanternfall.cluster.local.layout import FreePorts
from lanternfall.protocol.reply import Ending
from lanternfall.runtime.store import StoreAway, StoreConnection
from lanternfall.runtime.tls import key_for
from tests.api.rig import FLEET, PLACEMENT, completion, eventually, tenant

pytestmark = pytest.mark.live


class Store:
    def __init__(self, folder: Path) -> None:
        self._ports = FreePorts("127.0.0.1")  # Which keeps others off the port while the server is down.
        port = str(self._ports.take())
        program = Path(sysconfig.get_path("scripts"), "nats-server")
        self._command = [program, "-a", "127.0.0.1", "-p", port, "-js", "-sd", folder]
        self.connection = StoreConnection([f"127.0.0.1:{port}"], b"", 1)

    async def start(self) -> None:
        self._process = subprocess.Popen(self._command, stderr=subprocess.DEVNULL)
        await eventually(lambda: self.connection.is_up)

    async def kill(self) -> None:
        self._process.kill()
        self._process.wait()
        await eventually(lambda: not self.connection.is_up)


@pytest.fixture(autouse=True)
async def store(rig, tmp_path, monkeypatch, request):
    monkeypatch.setattr(writer, "REPORT_S", 0.05)
    monkeypatch.setattr(writer, "CACHED_S", 0)
    monkeypatch.setattr(FleetClock, "has_heard_most", True)
    monkeypatch.setattr(FleetClock, "ahead_s", 0, raising=False)
    monkeypatch.setattr(FleetClock, "now_s", lambda self: time.time() + self.ahead_s)
    monkeypatch.setattr(writer, "SHIP_S", 0.05)
    monkeypatch.setattr(copies, "ADOPT_S", 3600)  # The worst case: what a scheduler loses, no peer supplies.
    # As with one tenant. The rig has several, only for their keys.
    if not {"reserve", "shard"} & set(request.fixturenames):
        monkeypatch.setattr(pages.Pages, "needs_reserve", False)
    store = Store(tmp_path / "store")
    rig.store, keeping = store.connection, asyncio.create_task(store.connection.keep())
    await store.start()
    yield store
    await store.kill()
    keeping.cancel()


async def shipped(site):
    await eventually(lambda: not site.api_server.streams.request_log.wal.size_bytes)


async def left_memory(site):
    """As its records do after a megabyte of others, while the store is away."""
    log = site.api_server.streams.request_log.wal
    log.roll()
    log.ask_for_sync()
    await eventually(lambda: not any(segment.records for segment in log.closed))


def no_room(*_):
    raise OSError(28, "No space left on device")


async def outcome(site, heard):
    answer = (await site.look_up(heard.id)).json()
    return answer["status"], answer["final"], answer["usage"] and answer["usage"]["completion_tokens"]


async def begun(site, tokens=0):
    heard = await site.open(completion())
    if tokens:
        site.core.emit(tokens)
    return await heard.until(lambda heard: heard.marks and len(heard.tokens) == tokens)


async def let_deadlines_pass(monkeypatch, *reporting):
    """Returns once those sites have vouched for the time since."""
    later_s = time.time() + 1000
    monkeypatch.setattr(FleetClock, "ahead_s", 1000)
    await vouched(later_s, *reporting)


async def vouched(through_s, *sites):
    def has_vouched(site):
        reported = site.api_server.streams.request_log.watermark._reported
        return reported and reported.through_ms > 1000 * through_s

    await eventually(lambda: all(map(has_vouched, sites)))


async def registered(rig, *names):
    """Sites whose cores step, and which the store knows of."""
    sites = [await rig.start(name, stepping=True) for name in names]
    await vouched(time.time(), *sites)
    return sites


async def hang_up(site, heard):
    await heard.response.aclose()
    await eventually(lambda: not site.api_server.streams.progress(heard.id))


def cut_off(rig, site):
    """From the store, and from the others, who drop it. Returns what heals that."""
    request_log, name = site.api_server.streams.request_log, site.core.me.name
    away = StoreConnection([], b"", 1)
    request_log._archive.connection = request_log.watermark._table.connection = away
    del rig._cores[name]

    def list_members():
        for core in rig._cores.values():
            core.on_members({peer.me.name: peer.me for peer in rig._cores.values()})

    def heal():
        request_log._archive.connection = request_log.watermark._table.connection = rig.store
        rig._cores[name] = site.core
        list_members()

    list_members()
    return heal


UNKNOWN = ("unknown", False, None)


async def test_any_scheduler_knows_at_once_and_only_the_tenant_may_ask(rig):
    owner, other = await rig.start("a", stepping=True), await rig.start("b")
    heard = await begun(owner, 5)
    await shipped(owner)
    assert await outcome(other, heard) == ("running", False, 5)
    owner.api_server._background_tasks[1].cancel()  # From here on, only asking the owner can tell.
    owner.api_server.streams.placed(owner.core.last, replace(PLACEMENT, decode_pod="pod-2", cached_tokens=0))
    owner.core.emit(11)
    owner.core.emit(11)
    assert "/pod-2/" in (await heard.until()).marks[-1][0]
    answer = (await other.look_up(heard.id)).json()
    assert (answer["status"], answer["final"], answer["finish_reason"]) == ("completed", True, "length")
    assert (answer["decode_pod"], answer["transport"], answer["reason"]) == ("pod-2", "ship", "cheapest")
    assert answer["plan"]["alternatives"][0]["transport"] == "recompute"
    assert answer["usage"]["prompt_tokens_details"]["cached_tokens"] == 2
    steps = [step["event"] for step in answer["timeline"]]
    assert steps == ["arrived", "accepted", "first_token", "moved", "completed"]
    rig.kill(owner)
    assert (await (await rig.start("c")).look_up(heard.id)).json() == answer
    unauthenticated = [await other.look_up(heard.id, "bob"), await other.look_up("req-" + "A" * 48)]
    assert {(response.status_code, response.text) for response in unauthenticated} == {
        (404, unauthenticated[0].text)
    }


async def test_a_resume_supersedes_cancelled_and_is_counted_once(rig, monkeypatch):
    first, second = await rig.start("a", stepping=True), await rig.start("b")
    await vouched(time.time(), first, second)
    resumed, abandoned = await begun(first, 5), await begun(first)
    for heard in (resumed, abandoned):
        await heard.response.aclose()
    await eventually(lambda: not first.core.jobs)
    await shipped(first)
    assert await outcome(second, resumed) == ("cancelled", False, 5)
    for _ in range(2):
        await second.run(completion(), last_event_id=resumed.marks[-1][0])
    assert await outcome(first, resumed) == ("completed", True, 20)
    await let_deadlines_pass(monkeypatch, first, second)
    assert await outcome(second, abandoned) == ("cancelled", True, 0)


async def test_without_the_store_a_final_outcome_still_gets_its_plan_from_the_first_scheduler(rig, store):
    first, second = await rig.start("a", stepping=True), await rig.start("b")
    await shipped(first)
    first.api_server._background_tasks[1].cancel()  # Its records stay on its disk.
    heard = await begun(first, 5)
    second.api_server.streams.placed = lambda *_: None  # A resume that finds its pod makes no plan.
    await second.run(completion(), last_event_id=heard.marks[-1][0])
    await shipped(second)
    assert await outcome(second, heard) == ("completed", True, 20)
    await store.kill()
    assert (await second.look_up(heard.id)).json()["decode_pod"] == PLACEMENT.decode_pod


async def test_an_outcome_has_its_plan_though_every_earlier_scheduler_is_lost_with_its_records(rig):
    first, second, third = [await rig.start(name, stepping=name != "c") for name in "abc"]
    for lost in (first, second):
        lost.api_server._background_tasks[1].cancel()
    plan = replace(PLACEMENT, reason="cheapest of 3 plans: it stays in the client's region, 100%/1.0")
    heard = await begun(first)
    first.api_server.streams.placed(first.core.last, plan)
    first.core.emit(5)
    await heard.until(lambda heard: heard.tokens)
    resumed = await second.open(completion(), last_event_id=heard.marks[-1][0])
    await resumed.until(lambda resumed: resumed.marks)
    rig.kill(first)
    rig.kill(second)
    await third.run(completion(), last_event_id=resumed.marks[-1][0])
    await shipped(third)
    answer = (await third.look_up(heard.id)).json()
    assert (answer["status"], answer["final"], answer["plan"]) == ("completed", True, None)
    for name in ("prefill_pod", "decode_pod", "transport", "reason"):
        assert answer[name] == getattr(plan, name)


async def test_an_outcome_has_its_latest_plan_though_a_resumes_completion_is_stored_before_the_move(rig):
    first, second = await rig.start("a", stepping=True), await rig.start("b")
    heard = await begun(first)
    await shipped(first)
    first.api_server._background_tasks[1].cancel()
    first.api_server.streams.placed(first.core.last, replace(PLACEMENT, decode_pod="successor"))
    first.core.emit(5)
    await heard.until(lambda heard: heard.tokens)
    second.api_server.streams.placed = lambda *_: None  # A resume that finds its pod makes no plan.
    await second.run(completion(), last_event_id=heard.marks[-1][0])
    await shipped(second)
    answer = (await second.look_up(heard.id)).json()
    assert answer["final"] and (answer["plan"] or {}).get("decode_pod") == "successor"
    assert (await first.look_up(heard.id)).json() == answer


async def test_so_it_has_if_that_move_was_back_to_pods_that_it_had_before(rig):
    first, second = await rig.start("a", stepping=True), await rig.start("b")
    heard = await begun(first)
    first.api_server.streams.placed(first.core.last, replace(PLACEMENT, decode_pod="between"))
    await shipped(first)
    first.api_server._background_tasks[1].cancel()
    first.api_server.streams.placed(first.core.last, PLACEMENT)
    first.core.emit(5)
    await heard.until(lambda heard: heard.tokens)
    await second.run(completion(), last_event_id=heard.marks[-1][0])
    await shipped(second)
    answer = (await second.look_up(heard.id)).json()
    assert answer["final"] and (answer["plan"] or {}).get("decode_pod") == PLACEMENT.decode_pod
    assert len(answer["earlier_plans"]) == 2


def test_an_answer_that_was_final_under_the_last_release_keeps_its_records_and_its_first_token():
    moved_to = Outline("pod-2", "pod-2", "recompute", "")
    stored = [
        Record("id", 0, "accepted", 1000, "a", placement=PLACEMENT, connection=1),
        Record("id", 0, "completed", 3000, "b", 1, first_token_ms=2000, inherited=moved_to, connection=1),
        Record("id", 0, "moved", 1500, "a", placement=replace(PLACEMENT, decode_pod="pod-2"), connection=1),
    ]
    assert final_prefix(stored) == stored[:2]
    assert [step["event"] for step in timeline(stored[:2])] == ["accepted", "first_token", "completed"]


def test_the_last_releases_records_of_a_move_back_name_the_pod_that_finished():
    first = Outline(PLACEMENT.prefill_pod, PLACEMENT.decode_pod, "recompute", "")
    stored = [
        Record("id", 0, "accepted", 1000, "a", placement=PLACEMENT, connection=1),
        Record("id", 0, "moved", 1500, "a", placement=replace(PLACEMENT, decode_pod="between"), connection=1),
        Record("id", 0, "completed", 3000, "b", 1, completion_tokens=9, inherited=first, connection=1),
    ]
    assert reader._unrecorded_plan(stored, reader._plans(stored)) == first


@pytest.mark.parametrize("is_read_twice", [False, True])
@pytest.mark.parametrize("was_placed", [False, True])
def test_a_resume_that_hung_up_does_not_hide_the_plan_of_one_that_went_back_and_completed(
    was_placed, is_read_twice
):
    left, last = (replace(PLACEMENT, decode_pod=pod) for pod in ("left", "last"))
    first_id, left_id, last_id = (Outline(*reader._OUTLINE(plan)) for plan in (PLACEMENT, left, last))
    stored = [
        Record("id", 0, "accepted", 1000, "a", placement=PLACEMENT),
        Record("id", 0, "moved", 1100, "b", 1, placement=left),
        Record("id", 0, "resumed", 1200, "c", 2, completion_tokens=6, inherited=left_id),
        *[Record("id", 0, "moved", 1250, "c", 2, completion_tokens=6, placement=left)] * was_placed,
        Record("id", 0, "cancelled", 1300, "c", 2, completion_tokens=27, inherited=left_id),
        Record("id", 0, "resumed", 1400, "d", 1, completion_tokens=1, inherited=first_id),
        Record("id", 0, "moved", 1500, "d", 1, completion_tokens=4, placement=last),
        Record("id", 0, "completed", 9000, "d", 1, completion_tokens=250, inherited=last_id),
    ]
    if is_read_twice:
        stored.append(Record("id", 0, "completed", 9500, "e", 1, completion_tokens=250, inherited=last_id))
    stored = [replace(record, connection=FIRST_CONNECTION) for record in stored]
    answer = reader._response(SimpleNamespace(id="id", page=0, arrived_ms=0, has_deadline=False), stored)
    assert (answer["decode_pod"], answer["plan"]) == ("last", last)
    assert answer["earlier_plans"] == [PLACEMENT, left, *[left] * was_placed]
    assert [step["at"] for step in answer["timeline"][1:]] == [record.at_ms / 1000 for record in stored]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has the higher number, and began later")
def test_nor_does_one_that_was_placed_while_the_other_ran():
    left, last = (replace(PLACEMENT, decode_pod=pod) for pod in ("left", "last"))
    last_id = Outline(*reader._OUTLINE(last))
    stored = [
        Record("id", 0, "accepted", 1000, "a", placement=PLACEMENT),
        Record("id", 0, "moved", 1500, "d", 1, placement=last),
        Record("id", 0, "moved", 2000, "c", 2, placement=left),
        Record("id", 0, "cancelled", 2100, "c", 2),
        Record("id", 0, "completed", 9000, "d", 1, completion_tokens=250, inherited=last_id),
    ]
    stored = [replace(record, connection=FIRST_CONNECTION) for record in stored]
    answer = reader._response(SimpleNamespace(id="id", page=0, arrived_ms=0, has_deadline=False), stored)
    assert answer["decode_pod"] == "last"


async def test_an_outcome_names_the_latest_pods_though_the_store_has_only_an_earlier_plan(rig):
    first, second = await rig.start("a", stepping=True), await rig.start("b")
    heard = await begun(first)
    await shipped(first)
    first.api_server._background_tasks[1].cancel()
    first.api_server.streams.placed(first.core.last, replace(PLACEMENT, decode_pod="successor"))
    first.core.emit(5)
    await heard.until(lambda heard: heard.tokens)
    rig.kill(first)
    second.api_server.streams.placed = lambda *_: None  # A resume that finds its pod makes no plan.
    await second.run(completion(), last_event_id=heard.marks[-1][0])
    await shipped(second)
    answer = (await second.look_up(heard.id)).json()
    assert (answer["final"], answer["decode_pod"], answer["plan"]) == (True, "successor", None)
    assert [plan["decode_pod"] for plan in answer["earlier_plans"]] == [PLACEMENT.decode_pod]


@pytest.mark.parametrize(("hit_tokens", "transport"), [(0, "recompute"), (None, "unknown")])
async def test_a_resume_supplies_the_transport_whose_record_was_cut_off_but_never_a_guess(
    rig, hit_tokens, transport
):
    first, second = await rig.start("a", stepping=True), await rig.start("b")
    heard = await begun(first)
    split = {"cached_tokens": 2, "reused_tokens": 2, "moved_tokens": 0, "recomputed_tokens": 1}
    pods = {"prefill_pod": "successor", "decode_pod": "successor"}
    follower = replace(PLACEMENT, transport="reuse", awaits_prefix=True, **pods, **split)
    first.api_server.streams.placed(first.core.last, follower)
    await shipped(first)
    first.api_server._background_tasks[1].cancel()
    if hit_tokens is not None:
        first.api_server.streams.measured(first.core.last, hit_tokens)
    first.core.emit(5)
    await heard.until(lambda heard: heard.tokens)
    rig.kill(first)
    second.api_server.streams.placed = lambda *_: None
    await second.run(completion(), last_event_id=heard.marks[-1][0])
    await shipped(second)
    answer = (await second.look_up(heard.id)).json()
    assert (answer["final"], answer["decode_pod"], answer["transport"]) == (True, "successor", transport)


SAME_OUTLINE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing in its ids has changed")


@pytest.mark.parametrize("transport", [None, "recompute", pytest.param("ship", marks=SAME_OUTLINE)])
async def test_a_resume_shows_a_move_to_the_same_pod_whose_record_was_cut_off(rig, transport):
    first, second = await rig.start("a", stepping=True), await rig.start("b")
    heard = await begun(first, 5)
    await shipped(first)
    first.api_server._background_tasks[1].cancel()
    if transport:
        first.api_server.streams.placed(first.core.last, replace(PLACEMENT, transport=transport))
    first.core.emit(5)
    await heard.until(lambda heard: len(heard.tokens) == 10)
    rig.kill(first)
    second.api_server.streams.placed = lambda *_: None
    await second.run(completion(), last_event_id=heard.marks[-1][0])
    await shipped(second)
    answer = (await second.look_up(heard.id)).json()
    assert (answer["final"], answer["transport"]) == (True, transport or PLACEMENT.transport)
    assert (answer["plan"] is None) == bool(answer["earlier_plans"]) == bool(transport)


async def test_what_the_store_has_is_soon_forgotten_but_nothing_else(rig, store, monkeypatch):
    monkeypatch.setattr(writer, "RECENT_S", 0)
    monkeypatch.setattr(writer, "KEPT_REQUESTS", 0)
    monkeypatch.setattr(pages, "PAGE_REQUESTS", 1)
    monkeypatch.setattr(archive, "CACHED_S", 0)
    site = await rig.start()
    streams = [await site.run(completion()) for _ in range(5)]
    await eventually(
        lambda: not any(site.api_server.streams.request_log.recall(heard.id) for heard in streams)
    )
    assert [await outcome(site, heard) for heard in streams] == [("completed", True, 20)] * 5
    assert len(site.api_server._reader._archive._pages) == 1
    await store.kill()
    unshipped = await site.run(completion())
    await asyncio.sleep(10 * writer.SHIP_S)
    assert await outcome(site, unshipped) == ("completed", False, 20)


async def test_a_page_that_is_forgotten_is_freed_though_a_cancelled_read_still_refers_to_it(rig):
    pages = archive.Archive(rig.store, FLEET)
    await pages.prepare()
    await pages.append(1, pack(record := Record("id", 1, "accepted", 0)))
    await pages.read(1, "id")
    page, reading = pages._pages[1], asyncio.ensure_future(pages.read(1, "id"))
    await asyncio.sleep(0)
    pages._forget_pages(unread_since_s=time.monotonic() + 1)
    assert not page.packed
    assert await reading == [record]  # One that was under way starts again.


async def test_reading_the_store_leaves_nothing_for_the_collector_which_seldom_runs(rig):
    def subscriptions():
        return sum(type(each) is Subscription for each in gc.get_objects())

    pages = archive.Archive(rig.store, FLEET)
    await pages.prepare()
    gc.disable()
    try:
        before = subscriptions()
        for page in range(20):
            await pages.append(page, pack(Record("one", page, "accepted", 0)))
            assert await pages.read(page, "one")
        await asyncio.sleep(0.05)
        assert subscriptions() == before
    finally:
        gc.enable()


async def test_a_frozen_schedulers_late_failure_does_not_undo_a_completion(rig, monkeypatch):
    frozen, second = await rig.start("a", stepping=True), await rig.start("b")
    await vouched(time.time(), frozen, second)
    heard = await begun(frozen, 5)
    frozen.core.end(frozen.core.last, Ending.DEADLINE)
    await shipped(frozen)
    await second.run(completion(), last_event_id=heard.marks[-1][0])
    assert await outcome(frozen, heard) == ("completed", True, 20)
    doomed = await begun(frozen, 5)
    frozen.core.end(frozen.core.last, Ending.DEADLINE)
    assert await outcome(second, doomed) == ("failed", False, 5)
    await let_deadlines_pass(monkeypatch, frozen, second)
    assert await outcome(second, doomed) == ("failed", True, 5)


@pytest.mark.parametrize("fails", ["the first leg", "a replay"])
async def test_a_failure_does_not_undo_a_completion_in_a_region_that_is_cut_off(rig, fails):
    near, far = await rig.start("a", stepping=True), await rig.start("b")
    await vouched(time.time(), near, far)
    far.api_server._background_tasks[1].cancel()
    if fails == "a replay":
        heard = await far.run(completion())
        await near.open(completion(), last_event_id=heard.marks[1][0])
        rig.kill(far)
        near.core.on_members({"a": near.core.me})  # For so long that it has been dropped.
    else:
        heard = await begun(near, 5)
        await far.run(completion(), last_event_id=heard.marks[-1][0])
        rig.kill(far)
    near.core.end(near.core.last, Ending.DEADLINE)
    assert await outcome(near, heard) == UNKNOWN
    await shipped(await rig.start("b"))
    assert await outcome(near, heard) == ("completed", True, 20)


async def test_a_lost_schedulers_requests_are_unknown_until_it_returns_with_the_truth(rig, monkeypatch):
    lost, other = await rig.start("a"), await rig.start("b")
    await vouched(time.time(), lost, other)
    lost.api_server._background_tasks[1].cancel()
    heard = await lost.run(completion())
    rig.kill(lost)
    assert await outcome(other, heard) == UNKNOWN
    await let_deadlines_pass(monkeypatch, other)
    assert await outcome(other, heard) == UNKNOWN
    assert (await other.look_up(heard.id)).json()["unaccounted_for"] == ["a"]
    await shipped(await rig.start("a"))
    assert await outcome(other, heard) == ("completed", True, 20)


async def test_a_hang_up_is_not_final_while_a_scheduler_that_may_have_resumed_it_is_cut_off(rig, monkeypatch):
    near, far = await registered(rig, "a", "b")
    heal = cut_off(rig, far)
    resumed, abandoned = await begun(near, 5), await begun(near)
    for heard in (resumed, abandoned):
        await hang_up(near, heard)
    far.core.stepping = False
    await far.run(completion(), last_event_id=resumed.marks[-1][0])
    await let_deadlines_pass(monkeypatch, near)
    assert [await outcome(near, heard) for heard in (resumed, abandoned)] == [UNKNOWN] * 2
    last_known = (await near.look_up(resumed.id)).json()["last_known"]
    assert (last_known["status"], last_known["usage"]["completion_tokens"]) == ("cancelled", 5)
    heal()
    await let_deadlines_pass(monkeypatch, near, far)
    assert await outcome(near, resumed) == ("completed", True, 20)
    assert await outcome(near, abandoned) == ("cancelled", True, 0)


@pytest.mark.parametrize("loss", ["wiped", "rolled back", "deleted under it", "overflowed"])
async def test_a_completion_that_is_lost_with_a_disk_leaves_the_outcome_unknown(
    rig, tmp_path, monkeypatch, loss
):
    near, far = await registered(rig, "a", "b")
    heard = await begun(near, 5)
    await hang_up(near, heard)
    heal, disk = cut_off(rig, far), tmp_path / "b"
    disk.mkdir(exist_ok=True)
    shutil.copytree(disk, tmp_path / "backup")
    far.core.stepping = False
    with monkeypatch.context() as full_disk:
        if loss == "overflowed":
            full_disk.setattr(wal, "MAX_IN_MEMORY", 0)
        await far.run(completion(), last_event_id=heard.marks[-1][0])
    far.api_server.streams.request_log._recent.clear()
    if loss != "overflowed":
        await left_memory(far)
        shutil.rmtree(disk)
    heal()
    if loss in ("wiped", "rolled back"):
        rig.kill(far)
        if loss == "rolled back":
            shutil.copytree(tmp_path / "backup", disk)
        far = await rig.start("b")
    await vouched(time.time(), far)
    assert await outcome(near, heard) == UNKNOWN
    await let_deadlines_pass(monkeypatch, near, far)
    assert await outcome(near, heard) == UNKNOWN
    later = await begun(near, 5)  # The gap casts no doubt on what comes after it.
    await hang_up(near, later)
    assert await outcome(far, later) == ("cancelled", False, 5)


async def test_a_store_that_lost_its_disks_does_not_pass_for_complete(rig, store, tmp_path, monkeypatch):
    first, second = await registered(rig, "a", "b")
    heard = await begun(first, 5)
    second.core.stepping = False
    await second.run(completion(), last_event_id=heard.marks[-1][0])
    await shipped(second)
    second.api_server.streams.request_log._recent.clear()
    await store.kill()
    shutil.rmtree(tmp_path / "store")
    await hang_up(first, heard)
    await store.start()
    await vouched(time.time(), first, second)
    await let_deadlines_pass(monkeypatch, first, second)
    assert await outcome(first, heard) == UNKNOWN


@pytest.fixture(params=[0, 1], ids=["common room", "reserve"])
def shard(request, monkeypatch):
    """The one that takes the test's records."""
    monkeypatch.setattr(pages.Pages, "needs_reserve", bool(request.param))
    return request.param


async def writing_to(shard, rig):
    sites = await registered(rig, "a", "b")
    await eventually(
        lambda: all(site.api_server.streams.request_log._archive.has_reserve == shard for site in sites)
    )
    return sites


async def test_records_that_the_store_confirmed_and_then_lost_are_missed(
    rig, store, tmp_path, monkeypatch, shard
):
    first, second = await writing_to(shard, rig)
    heard = await begun(first, 5)
    await hang_up(first, heard)
    await shipped(first)
    stream = tmp_path / f"store/jetstream/$G/streams/outcomes-{shard}"
    await store.kill()
    shutil.copytree(stream, tmp_path / "backup")
    await store.start()
    second.core.stepping = False
    await second.run(completion(), last_event_id=heard.marks[-1][0])
    await shipped(second)
    second.api_server.streams.request_log._recent.clear()
    await store.kill()
    shutil.rmtree(stream)
    shutil.copytree(tmp_path / "backup", stream)  # The watermark, in another stream, is as it was.
    await store.start()
    await vouched(time.time(), first, second)
    await let_deadlines_pass(monkeypatch, first, second)
    assert await outcome(first, heard) == UNKNOWN


@pytest.mark.parametrize("then", ["nothing", "it writes again", "it restarts"])
async def test_watermark_that_outlives_its_records_is_not_believed(rig, monkeypatch, then, shard):
    monkeypatch.setattr(archive, "_UNWATCHED_S", 0)
    first, second = await writing_to(shard, rig)
    heard = await begun(first, 5)
    await hang_up(first, heard)
    await shipped(first)
    pages = first.api_server.streams.request_log._archive
    kept = pages.last_confirmed[shard].sequence
    second.core.stepping = False
    await second.run(completion(), last_event_id=heard.marks[-1][0])
    await let_deadlines_pass(monkeypatch, first, second)
    second.api_server.streams.request_log._recent.clear()
    # No connection breaks, as for a scheduler that is talking to the one node that survives.
    for sequence in range(
        kept, second.api_server.streams.request_log._archive.last_confirmed[shard].sequence
    ):
        assert (await pages._api("MSG.DELETE", shard, {"seq": sequence + 1}))["success"]
    if then == "it restarts":
        rig.kill(second)
        second = await rig.start("b")
    if then != "nothing":
        await second.run(completion())
        await vouched(time.time() + FleetClock.ahead_s, second)
    assert await outcome(first, heard) == UNKNOWN
    assert (await first.look_up(heard.id)).json()["unaccounted_for"] == ["b"]


@pytest.mark.parametrize("stream", ["coverage", "outcomes-0"])
async def test_the_store_is_not_called_writable_once_a_write_has_failed(rig, monkeypatch, stream):
    site, ask, refusals = await rig.start(), rig.store.ask, []
    await eventually(lambda: site.api_server.streams.request_log.store_is_writable)

    async def refusing(subject, *rest):
        if subject.startswith(stream):
            refusals.append(site.api_server.streams.request_log.store_is_writable)
            raise StoreAway
        return await ask(subject, *rest)

    with monkeypatch.context() as outage:
        outage.setattr(rig.store, "ask", refusing)
        await site.run(completion())
        await eventually(lambda: len(refusals) > 1)
    assert refusals[1] is False
    await eventually(lambda: site.api_server.streams.request_log.store_is_writable)


async def test_usage_is_that_of_the_furthest_connection_and_waits_for_any_still_open(rig, monkeypatch):
    first, second = await registered(rig, "a", "b")
    heard = await begun(first, 11)
    await hang_up(first, heard)
    rewound = [await second.open(completion(), last_event_id=heard.marks[0][0]) for _ in range(2)]
    await rewound[1].response.aclose()
    await eventually(lambda: len(second.core.jobs) == 1)
    assert await outcome(first, heard) == ("running", False, 11)
    await let_deadlines_pass(monkeypatch, first, second)
    heal = cut_off(
        rig, second
    )  # It has vouched for the whole time, but one of its connections has no ending.
    assert await outcome(first, heard) == UNKNOWN
    heal()
    await hang_up(second, rewound[0])
    await shipped(second)
    assert await outcome(first, heard) == ("cancelled", True, 11)


async def test_a_final_answer_is_the_same_in_every_field_after_later_records_arrive(rig):
    first, second = await rig.start("a"), await rig.start("b")
    heard = await first.run(completion())
    answer = (await first.look_up(heard.id)).json()
    await second.run(completion(), last_event_id=heard.marks[1][0])
    await shipped(second)
    assert answer["final"] and (await second.look_up(heard.id)).json() == answer


async def test_a_scheduler_that_was_added_and_has_stopped_in_good_order_is_not_waited_for(rig, monkeypatch):
    staying, leaving = await registered(rig, "a", "b")
    heard = await begun(staying, 5)
    await hang_up(staying, heard)
    await leaving.api_server.drain(0)
    rig.kill(leaving)
    staying.core.on_members({"a": staying.core.me})
    await let_deadlines_pass(monkeypatch, staying)
    assert await outcome(staying, heard) == ("cancelled", True, 5)
    monkeypatch.setattr(staying.api_server._reader._watermarks, "_in_fleet", {"never started"})
    later = await begun(staying, 5)
    await hang_up(staying, later)
    assert await outcome(staying, later) == UNKNOWN


async def test_a_reply_that_cannot_be_resumed_is_final_as_soon_as_it_fails(rig):
    owner, other = await registered(rig, "a", "b")
    rig.kill(other)
    asking = asyncio.create_task(owner.open(completion(stream=False)))
    await eventually(lambda: owner.core.jobs)
    owner.core.end(owner.core.last, Ending.DEADLINE)
    assert await outcome(owner, await asking) == ("failed", True, 0)


async def test_a_scheduler_that_wakes_after_the_deadline_does_not_complete_the_reply(rig):
    (frozen,) = await registered(rig, "a")
    heard = await begun(frozen, 11)
    (sse_encoder,) = frozen.api_server.streams.open
    frozen.api_server.streams.open[sse_encoder].parsed.request.deadline_s = 0.0
    frozen.core.emit(9)
    assert (await heard.until()).ending == "deadline_exceeded"
    assert await outcome(frozen, heard) == ("failed", False, 11)


async def test_a_scheduler_that_wakes_does_not_complete_a_reply_whose_client_has_left(rig):
    (frozen,) = await registered(rig, "a")
    body = json.dumps(completion(7)).encode()
    head = b"POST /v1/completions HTTP/1.1\r\nAuthorization: Bearer ada\r\nX-Resumable: 1\r\n"
    head += b"Content-Length: %d\r\n\r\n"
    with socket.create_connection(("127.0.0.1", int(frozen.url.rpartition(":")[2]))) as client:
        client.sendall(head % len(body) + body)
        await eventually(lambda: frozen.core.jobs)
    frozen.core.emit(7)  # The loop has not turned, so it reads the pod's tokens before the hang-up.
    assert await outcome(frozen, frozen.core.last) == ("cancelled", False, 0)


@pytest.mark.parametrize(
    ("ending", "code"),
    [(None, "resume_timed_out"), (Ending.DEADLINE, "resume_timed_out"), (Ending.MISMATCH, "resume_mismatch")],
    ids=["it comes too late", "it runs out of time", "it cannot continue"],
)
async def test_a_resume_that_fails_does_not_deny_a_completion_whose_end_was_lost(
    rig, monkeypatch, ending, code
):
    monkeypatch.setattr("lanternfall.api.resume.kept._MAX_KEPT_BYTES", 0)  # Or it would not fail.
    first, second = await rig.start("a"), await rig.start("b", stepping=True)
    heard = await (await first.open(completion())).until(lambda heard: heard.tokens)
    await heard.response.aclose()
    answer = (await second.look_up(heard.id)).json()
    if not ending:
        monkeypatch.setattr(FleetClock, "ahead_s", 599)
    resumed = await second.open(completion(), last_event_id=heard.marks[-1][0])
    if ending:
        second.core.end(second.core.last, ending)
    error = (await resumed.until()).events[-1]["error"]
    assert (error["code"], error["request_status"]) == (code, "unknown")
    await shipped(second)
    assert (answer["status"], answer["final"]) == ("completed", True)
    assert (await first.look_up(heard.id)).json() == answer


async def test_long_histories_are_looked_up_one_at_a_time_and_hold_up_no_other(rig):
    (site,) = await registered(rig, "a")
    await hang_up(site, long := await begun(site, 5))
    await hang_up(site, short := await begun(site, 5))
    for _ in range(reader.USUAL_RECORDS // 2):
        await hang_up(site, await site.open(completion(), last_event_id=long.marks[-1][0]))
    await shipped(site)
    async with site.api_server._task_pool._turns[site.api_server.quotas.of_tenant["ada"]]:
        asking = asyncio.create_task(outcome(site, long))
        for _ in range(3):
            assert await outcome(site, short) == ("cancelled", False, 5)
        assert not asking.done()
    assert await asking == ("cancelled", False, 5)
    site.core.stepping = False
    await site.run(completion(), last_event_id=long.marks[-1][0])
    assert await outcome(site, long) == ("completed", True, 20)


async def test_records_that_a_full_disk_refused_reach_it_once_it_has_room(rig, store, monkeypatch):
    await store.kill()
    with monkeypatch.context() as full_disk:
        full_disk.setattr(wal, "os", SimpleNamespace(**vars(os) | {"open": no_room}))
        owner = await rig.start("a")
        heard = await owner.run(completion())
        metrics = (await rig.http.get(f"{owner.url}/metrics")).text
    assert 'lanternfall_request_log_unlogged_records{model_name="lanternfall"} 2.0' in metrics
    assert 'lanternfall_store_writable{model_name="lanternfall"} 0.0' in metrics
    log = owner.api_server.streams.request_log.wal
    await eventually(lambda: log.current.written_bytes == log.size_bytes)
    rig.kill(owner)
    await store.start()
    owner = await rig.start("a")
    assert await outcome(owner, heard) == ("completed", True, 20)
    await eventually(lambda: owner.api_server.streams.request_log.store_is_writable)


async def test_records_wait_on_disk_through_an_outage_and_a_crash(rig, store, tmp_path):
    await store.kill()
    owner, other = await rig.start("a"), await rig.start("b")
    streams = [await owner.run(completion(n)) for n in range(1, 30)]
    assert await outcome(other, streams[-1]) == ("completed", False, 29)
    segment = owner.api_server.streams.request_log.wal.current
    await eventually(lambda: segment.synced_bytes == segment.size_bytes > 0)
    rig.kill(owner)
    with segment.path.open("ab") as file:
        file.write(pack(Record("torn", 1, "accepted", 0))[:-3])
    assert (await other.look_up(streams[0].id)).status_code == 503
    owner = await rig.start("a")
    assert await outcome(other, streams[0]) == ("completed", False, 1)
    await store.start()
    await shipped(owner)
    await eventually(lambda: not any((tmp_path / "a" / "ledger").iterdir()))
    rig.kill(owner)
    assert [await outcome(other, heard) for heard in streams] == [
        ("completed", True, n) for n in range(1, 30)
    ]


async def test_with_the_store_away_a_slow_disk_costs_no_answer(rig, store, monkeypatch):
    await store.kill()
    owner, other = await rig.start("a"), await rig.start("b")
    monkeypatch.setattr(wal, "_sync", lambda paths: time.sleep(2 * reader.ASK_S))
    assert await outcome(other, await owner.run(completion())) == ("completed", False, 20)


async def test_a_full_disk_loses_nothing_while_the_store_is_there(rig, monkeypatch):
    owner, other = await rig.start("a"), await rig.start("b")
    monkeypatch.setattr(wal, "os", SimpleNamespace(**vars(os) | {"pwrite": lambda *_: 0}))
    heard = await owner.run(completion())
    assert owner.api_server.streams.request_log.wal.written.is_away
    await shipped(owner)
    rig.kill(owner)
    assert await outcome(other, heard) == ("completed", True, 20)


async def test_an_outcome_dropped_to_make_room_is_unknown_rather_than_failed(rig, monkeypatch):
    monkeypatch.setattr(archive, "RETAINED_BYTES_PER_POD", 5000)
    owner, other = await rig.start("a"), await rig.start("b")
    heard = await owner.run(completion())
    await shipped(owner)
    rig.kill(owner)
    for _ in range(100):
        await archive.Archive(rig.store, FLEET).append(0, os.urandom(1000))
    await let_deadlines_pass(monkeypatch, other)
    assert (await other.look_up(heard.id)).status_code == 404


async def test_a_final_answer_is_forgotten_whole_when_the_store_drops_its_first_records(rig, monkeypatch):
    monkeypatch.setattr(archive, "RETAINED_BYTES_PER_POD", 5000)
    (owner,) = await registered(rig, "a")
    heard, pages = await begun(owner, 5), archive.Archive(rig.store, FLEET)
    await shipped(owner)
    accepted = owner.api_server.streams.request_log._archive.last_confirmed[0]
    for _ in range(10):
        await pages.append(0, os.urandom(1000))
    owner.core.emit(11)
    owner.core.emit(11)
    await shipped(owner)
    assert (await owner.look_up(heard.id)).json()["plan"]
    rig.kill(owner)
    while "message" in await pages._api("MSG.GET", 0, {"seq": accepted.sequence}):
        await pages.append(0, os.urandom(1000))
    other = await rig.start("b")
    assert [(await other.look_up(heard.id)).status_code for _ in range(2)] == [404, 404]


async def test_a_look_up_need_not_wait_for_a_writer_to_make_the_stream(rig, monkeypatch):
    monkeypatch.setattr(archive.Archive, "prepare", lambda self: asyncio.Event().wait())
    site = await rig.start()
    assert await outcome(site, await site.run(completion())) == ("completed", True, 20)


async def test_the_operator_finds_a_removed_tenants_record_at_a_scheduler_that_never_knew_it(rig):
    first, later = await rig.start("a"), await rig.start("b")
    await first.api_server.reconfigure(replace(FLEET, tenants=(*FLEET.tenants, tenant("leaver"))))
    heard, operator = await first.run(completion(), "leaver"), key_for("operator", b"secret")
    answer = (await later.look_up(heard.id, operator)).json()
    assert (answer["status"], answer["usage"]["completion_tokens"]) == ("completed", 20)
    assert (await later.look_up(heard.id, "ada")).status_code == 404
    never_issued = heard.id[:-1] + ("A" if heard.id[-1] != "A" else "B")
    assert (await later.look_up(never_issued, operator)).status_code == 404


AWAITED_HITS = {
    "the other request finishes its prefill": (2, "reuse"),
    "the other request is cancelled": (0, "recompute"),
    "the pod never says": (None, "unknown"),
}


@pytest.mark.parametrize(("hit_tokens", "transport"), AWAITED_HITS.values(), ids=AWAITED_HITS)
async def test_a_hit_on_a_prefix_that_is_still_being_computed_counts_only_once_it_is_real(
    rig, monkeypatch, hit_tokens, transport
):
    split = {"reused_tokens": 2, "moved_tokens": 0, "recomputed_tokens": 1}
    plan = replace(PLACEMENT, prefill_pod="pod-1", transport="reuse", awaits_prefix=True, **split)
    monkeypatch.setattr("tests.api.rig.PLACEMENT", plan)
    site = await rig.start(stepping=True)
    heard = await site.open(completion(5, stream_options={"include_usage": True}))
    if hit_tokens is not None:
        site.core.api_server.measured(site.core.last, hit_tokens)
    site.core.emit(7)
    told, kept = (await heard.until()).events[-2], (await site.look_up(heard.id)).json()
    assert told["usage"] == kept["usage"] and kept["transport"] == transport
    assert told["usage"]["prompt_tokens_details"]["cached_tokens"] == hit_tokens


@pytest.mark.parametrize(("hit_tokens", "transport"), AWAITED_HITS.values(), ids=AWAITED_HITS)
async def test_a_failover_that_waits_for_anothers_prefill_is_recorded_as_it_turned_out(
    rig, hit_tokens, transport
):
    site = await rig.start(stepping=True)
    heard, request = await begun(site, 9), site.core.last
    split = {"reused_tokens": 2, "moved_tokens": 0, "recomputed_tokens": 1}
    site.core.api_server.placed(request, replace(PLACEMENT, prefill_pod="pod-1", awaits_prefix=True, **split))
    if hit_tokens is not None:
        site.core.api_server.measured(request, hit_tokens)
    site.core.emit(11)
    kept = (await site.look_up((await heard.until()).id)).json()
    assert (kept["final"], kept["transport"], len(kept["earlier_plans"])) == (True, transport, 1)
    assert kept["usage"]["prompt_tokens_details"]["cached_tokens"] == PLACEMENT.cached_tokens
    assert [step["event"] for step in kept["timeline"]].count("moved") == 1


@pytest.fixture
def reserve(monkeypatch):
    """Each tenant has room for a burst of three requests at a scheduler, and the common room is tiny."""
    monkeypatch.setattr(archive, "RETAINED_BYTES_PER_POD", 1000)
    monkeypatch.setattr(archive, "RESERVED_BYTES_PER_POD", 500_000)


async def test_a_busy_tenant_erases_its_own_records_and_not_a_quiet_ones(rig, reserve):
    owner = await rig.start("a")
    await eventually(lambda: owner.api_server.streams.request_log._archive.has_reserve)
    before = await owner.run(completion(), "ada")
    flood = [await owner.run(completion(), "bob") for _ in range(20)]
    during = await owner.run(completion(), "ada")
    for _ in range(600):
        await owner.run(completion(), "bob")
    await shipped(owner)
    rig.kill(owner)
    other = await rig.start("b")
    assert (await other.look_up(flood[-1].id, "bob")).json().get("status") in (None, "unknown")  # It is gone.
    assert await outcome(other, before) == await outcome(other, during) == ("completed", True, 20)


async def test_resuming_without_end_cannot_fill_the_reserve(rig, reserve):
    site = await rig.start()
    await eventually(lambda: site.api_server.streams.request_log._archive.has_reserve)

    async def resumes(heard, key):
        return (await site.run(completion(), key, last_event_id=heard.marks[1][0])).response.is_success

    quiet, restless = (
        await site.run(completion(), "ada"),
        [await site.run(completion(), "bob") for _ in "123"],
    )
    served = [await resumes(heard, "bob") for heard in 70 * restless]
    recall = site.api_server.streams.request_log.recall
    recorded = [
        record for heard in restless for record in unpack(recall(heard.id)) if record.event == "resumed"
    ]
    assert all(served) and 50 < len(recorded) < 200 and await resumes(quiet, "ada")


async def test_a_stream_that_breaks_without_end_is_served_and_its_outcome_is_true(rig, monkeypatch):
    monkeypatch.setattr("lanternfall.api.request_log.resumes.MAX_RECORDED_BYTES", 0)
    (site,) = await registered(rig, "a")
    first, resume = await site.open(completion(200)), {}
    for count in range(20):
        heard = await site.open(completion(200), **resume) if count else first
        site.core.emit(3)
        resume = {"last_event_id": (await heard.until(lambda heard: heard.tokens)).marks[-1][0]}
        await heard.response.aclose()
        await eventually(lambda: not site.core.jobs)
    await shipped(site)
    answer = (await site.look_up(first.id)).json()
    assert (answer["status"], answer["final"], answer["usage"]["completion_tokens"]) == (
        "cancelled",
        False,
        60,
    )
    site.api_server.streams.records.flush()  # As the deadline does.
    records = unpack(site.api_server.streams.request_log.recall(first.id))
    assert len(records) == 4 and all_have_ended(records) and summarize(records).completion_tokens == 60


async def test_without_the_store_a_failure_names_its_pods_though_its_acceptance_is_forgotten(rig, store):
    first, other = await rig.start("a", stepping=True), await rig.start("b")
    heard = await first.open(completion(), x_resumable="0")
    first.core.end(first.core.last, Ending.DEADLINE)
    await heard.until()
    await shipped(first)
    final = (await first.look_up(heard.response.headers["x-request-id"])).json()
    assert (final["status"], final["final"]) == ("failed", True)
    await store.kill()
    log = first.api_server.streams.request_log
    ending = pack(unpack(log.recall(final["id"]))[-1])
    log.recall = lambda _: ending  # As after a restart, when only that was left to ship.
    answer = (await other.look_up(final["id"])).json()
    facts = ("status", "error", "usage", "prefill_pod", "decode_pod", "transport", "reason")
    assert [answer[name] for name in facts] == [final[name] for name in facts]
