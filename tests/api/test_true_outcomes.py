"""No answer about a request contradicts its client, or an answer that was final. Against a real NATS server."""

import asyncio
import json
import shutil
import socket
import sys
import time
from base64 import b64decode
from functools import partial
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from lanternfall.api.request_log import archive as pages
from lanternfall.api.request_log import reader, writer
from lanternfall.api.request_log.archive import RETENTION_S
from lanternfall.api.request_log.records import Record, pack, timeline
from lanternfall.api.resume.ids import FleetClock
from lanternfall.protocol.node import ClusterConfig
from lanternfall.runtime.process import CrashNote
from lanternfall.runtime.store import StoreConnection, Table
from tests.api import rig as rig_module
from tests.api import test_request_log
from tests.api.rig import FLEET, PLACEMENT, completion, eventually
from tests.api.test_request_log import (
    UNKNOWN,
    begun,
    cut_off,
    hang_up,
    let_deadlines_pass,
    outcome,
    registered,
    shipped,
    vouched,
)

pytestmark = pytest.mark.live
store = test_request_log.store


def watermark_of(site):
    return site.api_server.streams.request_log.watermark


def name_in_fleet(monkeypatch, *names):
    """For the schedulers that start from now on."""
    monkeypatch.setattr(writer, "fleet_schedulers", lambda node: set(names))


async def stop(rig, site):
    await site.api_server.drain(0)
    rig.kill(site)


async def start_without_store(rig, name):
    connection, rig.store = rig.store, StoreConnection([], b"", 1)
    site, rig.store = await rig.start(name), connection
    return site


@pytest.fixture
async def hung_up(rig, monkeypatch):
    """Two schedulers of the fleet file, and a stream of the first whose client has left."""
    monkeypatch.setattr("lanternfall.api.server._FLUSH_LOG_S", 30)
    monkeypatch.setattr(writer, "ALONE_S", 60)  # However busy the machine, a restart is short.
    name_in_fleet(monkeypatch, "a", "b")
    await registered(rig, "a", "b")
    await asyncio.sleep(0.3)  # Past the gap that a first start leaves.
    first, second = rig._sites.values()
    heard = await begun(first, 5)
    await hang_up(first, heard)
    return first, second, heard


@pytest.mark.parametrize("names", ["a", "b", "ab", "bb"])
async def test_an_orderly_restart_loses_no_outcome(rig, hung_up, monkeypatch, names):
    for name in names:
        await stop(rig, rig._sites[name])
        await registered(rig, name)
    await let_deadlines_pass(monkeypatch, *rig._sites.values())
    assert await outcome(rig._sites["a"], hung_up[2]) == ("cancelled", True, 5)


@pytest.mark.parametrize("meanwhile", ["registers", "finds a witness", "is alone"])
async def test_a_disk_rolled_back_to_an_orderly_stop_hides_no_resume(
    rig, hung_up, tmp_path, monkeypatch, meanwhile
):
    first, second, heard = hung_up
    await stop(rig, second)
    shutil.copytree(tmp_path / "b", tmp_path / "backup")
    if meanwhile == "registers":
        (second,) = await registered(rig, "b")
        second.api_server._background_tasks[1].cancel()
        second.core.stepping = False
    else:
        second = await start_without_store(rig, "b")
    if meanwhile == "is alone":
        second.core.on_members({"b": second.core.me})
    resumed = await second.run(completion(), last_event_id=heard.marks[-1][0])
    rig.kill(second)
    await vouched(time.time(), first)
    shutil.rmtree(tmp_path / "b")
    shutil.copytree(tmp_path / "backup", tmp_path / "b")
    await let_deadlines_pass(monkeypatch, first, *await registered(rig, "b"))
    if meanwhile == "is alone":
        assert (resumed.response.status_code, await outcome(first, heard)) == (503, ("cancelled", True, 5))
    else:
        assert (resumed.ending, await outcome(first, heard)) == ("length", UNKNOWN)


async def test_a_resume_that_was_served_alone_from_another_disk_is_not_denied(
    rig, hung_up, tmp_path, monkeypatch
):
    first, second, heard = hung_up
    monkeypatch.setattr(writer, "ALONE_S", 3)
    await stop(rig, second)
    (tmp_path / "b").rename(tmp_path / "unmounted")
    second = await start_without_store(rig, "b")
    second.core.on_members({"b": second.core.me})
    await second.api_server.wait_until_connected()  # As a node does before it opens its port.
    resumed = await second.run(completion(), last_event_id=heard.marks[-1][0])
    rig.kill(second)
    shutil.rmtree(tmp_path / "b", ignore_errors=True)
    shutil.copytree(tmp_path / "unmounted", tmp_path / "b", dirs_exist_ok=True)
    await let_deadlines_pass(monkeypatch, first, *await registered(rig, "b"))
    assert (resumed.ending, await outcome(first, heard)) == ("length", UNKNOWN)


async def test_a_scheduler_that_has_left_no_trace_yet_is_no_witness(rig, hung_up, tmp_path):
    for site in hung_up[:2]:
        await stop(rig, site)
    shutil.rmtree(tmp_path / "b")
    first, _ = [await start_without_store(rig, name) for name in "ab"]
    assert (await first.run(completion(), last_event_id=hung_up[2].marks[-1][0])).response.status_code == 503


@pytest.mark.parametrize("reaches", ["the store", "a peer", "nobody"])
async def test_after_a_crash_only_a_resume_waits_and_only_if_nobody_is_in_reach(rig, hung_up, reaches):
    _, second, heard = hung_up
    rig.kill(second)
    second = await (rig.start("b") if reaches == "the store" else start_without_store(rig, "b"))
    if reaches != "a peer":
        second.core.on_members({"b": second.core.me})
    await second.api_server.wait_until_connected()
    async with asyncio.timeout(writer.ALONE_S / 2):
        resume = {} if reaches == "nobody" else {"last_event_id": heard.marks[-1][0]}
        assert (await second.run(completion(), **resume)).ending == "length"


async def test_a_whole_cluster_that_is_restored_to_an_orderly_stop_hides_no_resume(
    rig, store, hung_up, tmp_path, tmp_path_factory, monkeypatch
):
    heard, backup = hung_up[2], tmp_path_factory.mktemp("backup")
    for site in hung_up[:2]:
        await stop(rig, site)
    await store.kill()
    shutil.copytree(tmp_path, backup, dirs_exist_ok=True)
    await store.start()
    sites = await registered(rig, "a", "b")
    sites[1].core.stepping = False
    assert (await sites[1].run(completion(), last_event_id=heard.marks[-1][0])).ending == "length"
    for site in sites:
        await stop(rig, site)
    await store.kill()
    shutil.rmtree(tmp_path)
    shutil.copytree(backup, tmp_path)
    await store.start()
    monkeypatch.setattr(FleetClock, "ahead_s", 100)
    sites = [await rig.start(name) for name in "ab"]
    await vouched(time.time() + 100, *sites)
    await let_deadlines_pass(monkeypatch, *sites)
    assert await outcome(sites[0], heard) == UNKNOWN


@pytest.mark.xfail(strict=True, reason="in that time another process could have served a resume unseen")
async def test_a_long_orderly_stop_loses_no_outcome(rig, hung_up, monkeypatch):
    first, second, heard = hung_up
    await stop(rig, second)
    monkeypatch.setattr(FleetClock, "ahead_s", 100)
    second = await rig.start("b")
    await vouched(time.time() + 100, second)
    await let_deadlines_pass(monkeypatch, first, second)
    assert await outcome(first, heard) == ("cancelled", True, 5)


async def test_two_schedulers_that_are_listed_as_stopped_are_no_witness_for_each_other(rig, hung_up):
    for site in hung_up[:2]:
        await stop(rig, site)
    first, _ = [await start_without_store(rig, name) for name in "ab"]
    assert (await first.run(completion(), last_event_id=hung_up[2].marks[-1][0])).response.status_code == 503
    assert (await first.run(completion())).ending == "length"


async def test_a_stopped_scheduler_of_a_newer_fleet_file_is_still_waited_for(rig, monkeypatch, tmp_path):
    (old,) = await registered(rig, "a")
    name_in_fleet(monkeypatch, "a", "b")
    await stop(rig, *await registered(rig, "b"))
    await asyncio.sleep(0.3)  # Past the gap that its first start left.
    shutil.rmtree(tmp_path / "b", ignore_errors=True)
    new, heard = await start_without_store(rig, "b"), await begun(old, 5)
    await hang_up(old, heard)
    await new.run(completion(), last_event_id=heard.marks[-1][0])
    rig.kill(new)
    old.core.on_members({"a": old.core.me})
    await let_deadlines_pass(monkeypatch, old)
    assert await outcome(old, heard) == UNKNOWN
    await shipped(await rig.start("b"))
    assert await outcome(old, heard) == ("completed", True, 20)


async def test_a_reader_that_starts_later_on_an_older_fleet_file_waits_too(rig, monkeypatch, tmp_path):
    name_in_fleet(monkeypatch, "a", "b")
    with monkeypatch.context() as newer:
        newer.setattr(rig_module, "ClusterConfig", partial(ClusterConfig, fleet_serial=2))
        await stop(rig, *await registered(rig, "b"))
    name_in_fleet(monkeypatch, "a")
    (old,) = await registered(rig, "a")
    await asyncio.sleep(0.3)  # Past the gap that a first start leaves.
    name_in_fleet(monkeypatch, "a", "b")
    shutil.rmtree(tmp_path / "b")
    new, heard = await start_without_store(rig, "b"), await begun(old, 5)
    await hang_up(old, heard)
    assert (await new.run(completion(), last_event_id=heard.marks[-1][0])).ending == "length"
    rig.kill(new)
    old.core.on_members({"a": old.core.me})
    await let_deadlines_pass(monkeypatch, old)
    assert await outcome(old, heard) == UNKNOWN


async def test_a_stopped_scheduler_that_a_newer_fleet_file_leaves_out_is_not_waited_for(
    rig, hung_up, monkeypatch
):
    first, second, heard = hung_up
    await stop(rig, first)
    name_in_fleet(monkeypatch, "a")
    (first,) = await registered(rig, "a")
    await stop(rig, second)
    first.core.on_members({"a": first.core.me})
    await let_deadlines_pass(monkeypatch, first)
    assert await outcome(first, heard) == ("cancelled", True, 5)


async def test_a_lost_scheduler_is_forgotten_by_the_fleets_clock_and_not_by_the_stores(rig, monkeypatch):
    staying, lost = await registered(rig, "a", "b")
    rig.kill(lost)
    staying.core.on_members({"a": staying.core.me})
    query = json.dumps({"last_by_subj": "coverage.b"}).encode()
    message = (await rig.store.ask("$JS.API.STREAM.MSG.GET.coverage", query))["message"]
    assert b"TTL" not in b64decode(message.get("hdrs", ""))
    monkeypatch.setattr(FleetClock, "ahead_s", RETENTION_S + 60)
    await vouched(time.time() + RETENTION_S, staying)
    await staying.api_server._reader._watermarks.unaccounted_for(0, 0)
    assert not (await Table(rig.store, "coverage").get("b")).value


@pytest.mark.parametrize("restarts", [False, True])
async def test_a_clock_that_goes_back_reopens_no_final_request(rig, hung_up, monkeypatch, restarts):
    first, second, heard = hung_up
    await let_deadlines_pass(monkeypatch, first, second)
    assert await outcome(first, heard) == ("cancelled", True, 5)
    monkeypatch.setattr("lanternfall.api.request_log.guard._ASK_S", 30)
    monkeypatch.setattr(FleetClock, "ahead_s", 0)
    await eventually(lambda: watermark_of(second)._reported.through_ms < 1000 * time.time())
    if restarts:
        rig.kill(second)
        (second,) = await registered(rig, "b")
        await asyncio.sleep(0.3)  # Past the gap that a kill leaves.
    second.core.stepping = False
    assert (await second.run(completion(), last_event_id=heard.marks[-1][0])).ending == "resume_timed_out"
    later = await begun(first, 5)
    assert (await second.run(completion(), last_event_id=later.marks[-1][0])).ending == "length"
    await hang_up(first, abandoned := await begun(first, 5))
    assert await outcome(first, abandoned) == ("cancelled", False, 5)


@pytest.mark.parametrize(
    "keeps_disk",
    [
        True,
        pytest.param(
            False, marks=pytest.mark.xfail(strict=True, reason="Nothing is left that knows the time.")
        ),
    ],
)
async def test_nor_does_a_restart_with_a_slow_clock_and_no_store(
    rig, store, hung_up, monkeypatch, tmp_path, keeps_disk
):
    first, second, heard = hung_up
    await let_deadlines_pass(monkeypatch, first, second)
    assert await outcome(first, heard) == ("cancelled", True, 5)
    await asyncio.wait([watermark_of(second)._saving])
    await store.kill()
    rig.kill(first)
    rig.kill(second)
    if not keeps_disk:
        shutil.rmtree(tmp_path / "b")
    monkeypatch.setattr(FleetClock, "ahead_s", 0)
    monkeypatch.setattr("lanternfall.api.request_log.writer.ALONE_S", 0)
    second = await rig.start("b")
    assert (await second.run(completion(), last_event_id=heard.marks[-1][0])).response.status_code == 503


async def test_an_open_connection_is_not_called_running_while_another_scheduler_is_silent(rig):
    first, second = await registered(rig, "a", "b")
    heard, sole = await begun(first, 5), await first.open(completion(), x_resumable="0")
    assert await outcome(first, heard) == ("running", False, 5)
    second.api_server._background_tasks[1].cancel()
    second.core.stepping = False
    await second.run(completion(), last_event_id=heard.marks[-1][0])
    rig.kill(second)
    assert await outcome(first, heard) == UNKNOWN
    assert await outcome(first, sole) == ("running", False, 0)


async def test_a_scheduler_that_is_cut_off_does_not_contradict_a_final_answer(rig, hung_up):
    near, far, _ = hung_up
    heard, sole = await begun(near, 5), await near.open(completion(), x_resumable="0")
    heal = cut_off(rig, near)
    near.core.on_members({"a": near.core.me})
    far.core.stepping = False
    await far.run(completion(), last_event_id=heard.marks[-1][0])
    assert await outcome(far, heard) == ("completed", True, 20)
    statuses = [(await near.look_up(heard.id)).status_code]
    assert await outcome(near, sole) == ("running", False, 0)
    near.core.emit(11)
    near.core.emit(11)
    statuses.append((await near.look_up(heard.id)).status_code)
    assert await outcome(near, sole) == ("completed", False, 20)
    heal()
    assert statuses == [503, 503]


@pytest.mark.parametrize("has_supervisor", [False, True])
async def test_nor_does_one_whose_old_disk_has_only_the_acceptance(rig, store, tmp_path, has_supervisor):
    rig.crash_notes = {"a": CrashNote()} if has_supervisor else {}
    first, second = await registered(rig, "a", "b")
    await store.kill()
    heard = await begun(first, 5)
    await test_request_log.left_memory(first)
    shutil.copytree(tmp_path / "a" / "ledger", tmp_path / "backup")
    await store.start()
    first.core.emit(11)
    first.core.emit(11)
    await heard.until()
    await shipped(first)
    assert await outcome(first, heard) == ("completed", True, 20)
    await store.kill()
    rig.kill(first)
    shutil.rmtree(tmp_path / "a" / "ledger")
    shutil.copytree(tmp_path / "backup", tmp_path / "a" / "ledger")
    await rig.start("a")
    resumed = await second.open(completion(), last_event_id=heard.marks[0][0])
    assert (resumed.response.status_code, (await second.look_up(heard.id)).status_code) == (200, 503)


async def test_nor_one_with_the_acceptance_and_its_last_ending_but_not_those_between(rig, store, tmp_path):
    """As when a backup is copied over its disk, or it has adopted an acceptance after it shipped the completion."""
    rig.crash_notes = {"a": CrashNote()}
    first, second = await registered(rig, "a", "b")
    await store.kill()
    heard = await begun(first, 5)
    await test_request_log.left_memory(first)
    shutil.copytree(tmp_path / "a" / "ledger", tmp_path / "backup")
    await store.start()
    first.core.emit(11)
    first.core.emit(11)
    await heard.until()
    await shipped(first)
    await store.kill()
    await hang_up(first, await begun(first, 5))
    await test_request_log.left_memory(first)
    rig.kill(first)
    shutil.copytree(tmp_path / "backup", tmp_path / "a" / "ledger", dirs_exist_ok=True)
    await rig.start("a")
    resumed = await second.open(completion(), last_event_id=heard.marks[0][0])
    assert (resumed.response.status_code, (await second.look_up(heard.id)).status_code) == (200, 503)


async def test_but_one_whose_supervisor_shows_that_its_disk_lacks_no_ending_is_believed(rig, store):
    rig.crash_notes = {"a": CrashNote()}
    first, second = await registered(rig, "a", "b")
    await store.kill()
    await hang_up(first, await begun(first, 5))
    heard = await begun(first, 5)
    await test_request_log.left_memory(first)
    rig.kill(first)
    await rig.start("a")
    second.core.stepping = False
    await second.run(completion(), last_event_id=heard.marks[-1][0])
    assert await outcome(second, heard) == ("completed", False, 20)


async def test_a_scheduler_that_only_reads_does_not_skip_what_a_restored_store_is_given(rig, store, tmp_path):
    writing, reading = (pages.Archive(rig.store, FLEET) for _ in range(2))
    first, lost, later = (Record("id", 0, "resumed", at_ms) for at_ms in range(3))
    await writing.prepare()
    await writing.append(0, pack(first))
    await store.kill()
    shutil.copytree(tmp_path / "store", tmp_path / "backup")
    await store.start()
    await writing.append(0, pack(lost))
    assert await reading.read(0, "id") == [first, lost]
    await store.kill()
    shutil.rmtree(tmp_path / "store")
    (tmp_path / "backup").rename(tmp_path / "store")
    await store.start()
    await writing.append(0, pack(later))
    assert await reading.read(0, "id") == [first, later]


async def test_without_the_store_no_answer_rests_on_a_move_that_a_final_one_may_lack(rig, store):
    first, second = await registered(rig, "a", "b")
    heard = await begun(first, 2)
    await shipped(first)
    first.api_server._background_tasks[1].cancel()
    first.api_server.streams.placed(first.core.last, replace(PLACEMENT, transport="reuse"))
    first.core.emit(3)
    await hang_up(first, await heard.until(lambda heard: len(heard.tokens) == 5))
    second.core.stepping = False
    await second.run(completion(), last_event_id=heard.marks[-1][0])
    await shipped(second)
    final = (await second.look_up(heard.id)).json()
    await store.kill()
    later = await first.look_up(heard.id)
    assert final["final"] and (later.status_code == 503 or later.json()["transport"] == final["transport"])


def test_nor_on_one_that_changes_only_its_reason_and_timeline():
    def record(event, at_ms, scheduler, **more):
        return Record("req-a", 1, event, at_ms, scheduler, int(scheduler == "b"), 3, 0, **more)

    signed_id = SimpleNamespace(id="req-a", page=1, arrived_ms=0, deadline_ms=9, has_deadline=True)
    accepted = record("accepted", 1, "a", placement=PLACEMENT)
    moved = record("moved", 2, "a", placement=replace(PLACEMENT, reason="another"))
    completed = record("completed", 3, "b", reason="length", completion_tokens=20)
    final = reader._response(signed_id, [accepted, completed])
    told = [accepted, moved, completed]
    assert (
        not reader._agree(signed_id, told) or reader._response(signed_id, told)["reason"] == final["reason"]
    )


async def completed_ahead_of_its_first_connection(rig, has_moved):
    """The store has a resume's completion, and nothing of the first connection but its acceptance."""
    first, second = await registered(rig, "a", "b")
    heard = await begun(first, 2)
    await shipped(first)
    first.api_server._background_tasks[1].cancel()
    if has_moved:
        first.api_server.streams.placed(first.core.last, replace(PLACEMENT, reason="another"))
    await hang_up(first, heard)
    second.core.stepping = False
    await second.run(completion(), last_event_id=heard.marks[-1][0])
    await shipped(second)
    return first, second, heard


@pytest.mark.parametrize(
    ("has_moved", "since"),
    [(True, "nothing"), (False, "nothing"), (False, "other look-ups"), (False, "a restart")],
)
async def test_no_field_of_a_final_answer_is_another_without_the_store(
    rig, store, monkeypatch, has_moved, since
):
    monkeypatch.setattr(reader, "_MAX_FINALS", 1, raising=False)
    first, second, heard = await completed_ahead_of_its_first_connection(rig, has_moved)
    final = (await second.look_up(heard.id)).json()
    if since == "other look-ups":
        assert (await outcome(second, await second.run(completion())))[1]
    await store.kill()
    if since == "a restart":  # As if its disk had shown that it lacks no record.
        second.api_server._reader._finals = reader.FinalAnswers(second.api_server._clock)
    later = await first.look_up(heard.id)
    assert final["final"] and (later.status_code == 503 or later.json() | {"final": True} == final)


async def test_nor_if_the_scheduler_that_gave_it_has_left(rig, store):
    first, _, heard = await completed_ahead_of_its_first_connection(rig, has_moved=True)
    (third,) = await registered(rig, "c")
    final = (await third.look_up(heard.id)).json()
    await third.api_server.streams.request_log.close(5)
    rig.kill(third)
    for core in rig._cores.values():
        core.on_members({peer.me.name: peer.me for peer in rig._cores.values()})
    await first.api_server._reader._watermarks.unaccounted_for(0, 0)
    await store.kill()
    later = await first.look_up(heard.id)
    assert final["final"] and (later.status_code == 503 or later.json() | {"final": True} == final)


async def test_but_a_request_that_nobody_was_told_is_final_is_still_answered(rig, store):
    first, _, heard = await completed_ahead_of_its_first_connection(rig, has_moved=True)
    await store.kill()
    assert await outcome(first, heard) == ("completed", False, 20)


def test_a_crash_puts_in_doubt_only_requests_that_arrived_before_the_last_final_answer(monkeypatch):
    clock, note = SimpleNamespace(now_s=lambda: at_s, monotonic=lambda: at_s), CrashNote()
    monkeypatch.setattr(reader, "time", clock)
    at_s = 10.0
    finals = reader.FinalAnswers(clock, note)
    at_s = 20.0
    finals.note("req-a")
    at_s = 30.0
    finals = reader.FinalAnswers(clock, note)
    assert finals.may_include("req-a", 15_000) and not finals.may_include("req-b", 25_000)
    assert reader.FinalAnswers(clock).may_include("req-b", 25_000)


async def test_and_so_is_a_final_one_that_had_one_connection(rig, store):
    first, second = await registered(rig, "a", "b")
    first.core.stepping = False
    heard = await first.run(completion())
    final = (await first.look_up(heard.id)).json()
    await store.kill()
    assert final["final"] and (await second.look_up(heard.id)).json() | {"final": True} == final


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only the store still has its plan.")
async def test_an_ending_whose_acceptance_is_forgotten_does_not_contradict_a_final_answer(rig, store):
    first, second = await registered(rig, "a", "b")
    heard = await first.open(completion(5), x_resumable="0")
    await shipped(first)
    first.api_server.streams.request_log._recent.clear()  # As after 90 s.
    first.core.emit(7)
    await heard.until()
    final = (await first.look_up(heard.id)).json()
    await store.kill()
    later = await second.look_up(heard.id)
    assert final["final"] and (later.status_code == 503 or later.json() | {"final": True} == final)


async def test_without_the_store_a_scheduler_that_has_forgotten_a_resume_does_not_rule_it_out(
    rig, store, monkeypatch
):
    first, second = await rig.start("a", stepping=True), await rig.start("b")
    heard = await begun(first, 5)
    await second.run(completion(), last_event_id=heard.marks[-1][0])
    monkeypatch.setattr(writer, "RECENT_S", 0)
    monkeypatch.setattr(writer, "KEPT_REQUESTS", 0)
    await eventually(lambda: not second.api_server.streams.request_log.recall(heard.id))
    await store.kill()
    later = await begun(first)
    assert (await first.look_up(heard.id)).status_code == 503
    assert await outcome(second, later) == ("running", False, 0)


@pytest.mark.parametrize(("is_rewound", "pod"), [(False, PLACEMENT.decode_pod), (True, "other")])
async def test_an_outcome_names_the_first_pods_again_only_if_the_stream_went_back_to_them(
    rig, monkeypatch, is_rewound, pod
):
    first, second = await registered(rig, "a", "b")
    heard, request = await begun(first, 2), first.core.last
    first.core.emit(3)
    first.api_server.streams.placed(request, replace(PLACEMENT, decode_pod="other"))
    await shipped(first)
    if is_rewound:
        await hang_up(first, heard)
        await hang_up(second, await second.open(completion(), last_event_id=heard.marks[1][0]))
    else:
        first.api_server._background_tasks[1].cancel()
        first.api_server.streams.placed(request, PLACEMENT)
        first.core.emit(2)
        await heard.until(lambda heard: len(heard.tokens) == 7)
        rig.kill(first)
        second.core.stepping = False
        await second.run(completion(), last_event_id=heard.marks[-1][0])
    assert (await second.look_up(heard.id)).json()["decode_pod"] == pod


async def test_an_outcome_names_the_last_pods_though_the_record_of_the_move_is_lost(rig, monkeypatch):
    (site,) = await registered(rig, "a")
    heard = await begun(site, 9)
    with monkeypatch.context() as damage:
        damage.setattr(writer.Writer, "write", lambda self, record: None)
        site.api_server.streams.placed(site.core.last, replace(PLACEMENT, decode_pod="other"))
    site.core.emit(11)
    assert (await site.look_up((await heard.until()).id)).json()["decode_pod"] == "other"


@pytest.mark.parametrize(("tokens", "mark"), [(5, -1), (5, 0), (0, 0)])
async def test_a_resume_does_not_date_the_first_token(rig, tokens, mark):
    """The last two cases leave the same records, and the same event id."""
    first, second = await rig.start("a", stepping=True), await rig.start("b")
    heard = await begun(first, tokens)
    first.api_server.streams.request_log.write = lambda record: None  # A kill leaves no time for an ending.
    rig.kill(first)
    await second.run(completion(), last_event_id=heard.marks[mark][0])
    steps = (await second.look_up(heard.id)).json()["timeline"]
    assert [step["scheduler"] for step in steps if step["event"] == "first_token"] == []


async def test_nor_does_it_if_the_first_connection_sent_none_since_another_resume_may_have(rig):
    first, lost, last = *await registered(rig, "a", "b"), await rig.start("c")
    await hang_up(first, heard := await begun(first))
    lost.api_server.streams.request_log.write = lambda record: None
    unrecorded = await lost.open(completion(), last_event_id=heard.marks[0][0])
    await eventually(lambda: lost.core.jobs)
    lost.core.emit(5)
    await unrecorded.until(lambda heard: heard.tokens)
    rig.kill(lost)
    await last.run(completion(), last_event_id=heard.marks[0][0])
    assert "first_token" not in [step["event"] for step in (await last.look_up(heard.id)).json()["timeline"]]


@pytest.mark.parametrize(("written_ms", "first_tokens"), [(900, [0.9]), (6900, [])])
def test_a_first_token_that_was_written_after_its_client_had_left_is_not_the_requests(
    written_ms, first_tokens
):
    records = [
        Record("id", 0, "accepted", 10, "frozen"),
        Record("id", 0, "cancelled", 7000, "frozen", first_token_ms=written_ms),
        Record("id", 0, "resumed", 1000, "other", 1),
        Record("id", 0, "completed", 9000, "other", 1, first_token_ms=1100),
    ]
    assert [step["at"] for step in timeline(records) if step["event"] == "first_token"] == first_tokens


_IP_MINTTL = 21


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux tells whether data is acknowledged")
@pytest.mark.parametrize("comes_back", [False, True])
async def test_a_reply_is_neither_billed_nor_completed_into_a_connection_that_has_died(rig, comes_back):
    (site,) = await registered(rig, "a")
    body = json.dumps(completion(20)).encode()
    head = b"POST /v1/completions HTTP/1.1\r\nAuthorization: Bearer ada\r\nContent-Length: %d\r\n\r\n"
    with socket.create_connection(("127.0.0.1", int(site.url.rpartition(":")[2]))) as client:
        client.sendall(head % len(body) + body)
        await eventually(lambda: site.core.jobs)
        client.setsockopt(socket.IPPROTO_IP, _IP_MINTTL, 255)  # It drops every packet, and needs no root.
        site.core.emit(5)
        (stream,) = site.api_server.streams.open.values()
        ours = stream.connection.transport.get_extra_info("socket")
        await eventually(lambda: ours.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 3)[2] > 1)
        site.api_server.streams.sweep(time.monotonic() + 1)
        site.core.emit(8)
        site.core.emit(7)
        assert await outcome(site, site.core.last) == UNKNOWN
        if comes_back:
            client.setsockopt(socket.IPPROTO_IP, _IP_MINTTL, 0)
        else:
            stream.sse_encoder.deadline_s = 0.0
        await eventually(lambda: stream.closed)
        expected = ("completed", True, 20) if comes_back else ("failed", True, 5)
        assert await outcome(site, site.core.last) == expected
