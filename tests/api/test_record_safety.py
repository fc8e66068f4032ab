"""A client sees a `200` or a completion only once its record is safe, and no disk or region stops a stream.

What the recorders then do with the record is tested in `tests/records`.
"""

import asyncio
import time
from dataclasses import replace
from unittest.mock import patch

import pytest

from lanternfall.api.errors import DEADLINE
from lanternfall.api.reply.stages import last_moment_s
from lanternfall.protocol.reply import Ending
from lanternfall.records import writer
from tests.api.rig import FAR, HOME, completion, eventually
from tests.api.test_true_outcomes import final

pytestmark = pytest.mark.virtual_time


@pytest.fixture
def patient(monkeypatch):
    """Endings wait as long as it takes, so that a busy machine cannot pass for a stalled disk."""
    monkeypatch.setattr(writer, "HOLD_S", 60)
    monkeypatch.setattr("lanternfall.api.reply.stream.OPEN_WAIT_S", 60)


def stall(rig, *regions):
    """Nothing is saved in those regions until the returned function is called."""

    def set_stalled(is_stalled):
        rig.is_store_away = is_stalled
        for region in regions:
            rig.platters[region].is_stalled = is_stalled

    set_stalled(True)
    return lambda: set_stalled(False)


def held(site):
    return site.api_server.streams.ending


async def accepted(site, body, resumable="0"):
    """Starts a call, and returns it with its requests once all are accepted."""
    running = asyncio.create_task(site.run(body, x_resumable=resumable))
    await eventually(lambda: site.core.jobs and all(each.client.accepted for each in site.core.jobs))
    return running, list(site.core.jobs)


def brief(answer):
    flags = [name for name in ("usage_in_doubt", "waived") if answer.get(name)]
    return answer["status"], answer["usage"]["completion_tokens"], *flags


ONE, SEVERAL = [1, 2, 3], [[1, 2, 3], [4, 5]]
every_call = pytest.mark.parametrize(
    ("stream", "resumable", "prompt"),
    [(True, "1", ONE), (True, "0", ONE), (False, "0", ONE), (True, "0", SEVERAL), (False, "0", SEVERAL)],
)


@every_call
async def test_no_200_is_sent_before_the_request_is_on_record(rig, patient, stream, resumable, prompt):
    site = await rig.start(stepping=True)
    thaw = stall(rig, HOME, FAR)
    body = completion(7, stream=stream, prompt=prompt)
    opening = asyncio.create_task(site.open(body, x_resumable=resumable))
    await eventually(lambda: site.records.writer.unsaved_facts)
    site.core.emit(7)
    await asyncio.sleep(0.1)
    assert not opening.done()
    thaw()
    heard = await (await opening).until()
    assert heard.response.is_success and (not stream or heard.events[-1] == "[DONE]")


@pytest.mark.parametrize(("resumable", "prompt"), [("1", ONE), ("0", ONE), ("0", SEVERAL)])
async def test_a_stream_whose_open_cannot_be_saved_is_refused_and_not_billed(
    rig, monkeypatch, resumable, prompt
):
    monkeypatch.setattr("lanternfall.api.reply.stream.OPEN_WAIT_S", 0.05)
    site = await rig.start(stepping=True)
    rig.cut_off = {"a"}
    response = (await site.open(completion(prompt=prompt), x_resumable=resumable)).response
    assert (response.status_code, response.json()["error"]["code"]) == (503, "ledger_unavailable")
    assert not (site.core.jobs or site.api_server._metrics.of_all_models().prompt_tokens)
    assert [leg.is_refused for leg in await rig.legs(site, site.core.last.id)] == [True]


async def test_a_scheduler_that_can_save_nothing_says_so_until_it_can(rig):
    site = await rig.start()
    rig.cut_off = {"a"}
    waiting = asyncio.create_task(site.open(completion()))
    await eventually(lambda: not site.records.takes_requests)
    assert (await site.open(completion())).response.status_code == 503
    assert (await rig.http.get(site.url + "/health")).status_code == 503
    rig.cut_off = set()
    await eventually(lambda: site.records.takes_requests)
    assert (await site.run(completion())).ending == "length"
    await waiting


async def test_a_failure_that_comes_before_the_open_is_saved_ends_an_accepted_stream(rig, patient):
    site = await rig.start(stepping=True)
    thaw = stall(rig, HOME, FAR)
    running = asyncio.create_task(site.run(completion(), x_resumable="0"))
    await eventually(lambda: site.core.jobs)
    site.core.emit(5)
    site.core.end(site.core.last, Ending.MISMATCH)
    thaw()
    heard = await running
    assert (len(heard.tokens), heard.ending) == (5, "resume_mismatch")
    assert await final(rig, site, heard) == ("failed", 5)


@pytest.mark.parametrize("regions", [(HOME, FAR), (FAR,)])
@every_call
async def test_no_reply_is_seen_complete_before_both_regions_have_synced_its_record(
    rig, patient, stream, resumable, prompt, regions
):
    site = await rig.start(stepping=True)
    running, _ = await accepted(site, completion(7, stream=stream, prompt=prompt), resumable)
    thaw = stall(rig, *regions)
    site.core.emit(7)
    await asyncio.sleep(0.1)
    assert held(site) and not running.done()
    thaw()
    assert (await running).response.is_success


async def holding_endings(rig, stream=True, resumable="0", prompt=ONE):
    """Returns a scheduler with saved completions whose endings wait for another region, and their call."""
    site = await rig.start("a", stepping=True)
    running, requests = await accepted(site, completion(7, stream=stream, prompt=prompt), resumable)
    rig.cut_off = {FAR}
    site.core.emit(7)
    await eventually(lambda: held(site) and not site.records.writer.unsaved_facts)
    return site, running, requests


async def crash(rig, site, running):
    with patch("lanternfall.api.reply.stream.ResponseStream.on_disconnect"):  # A dead process hears nothing.
        rig.kill(site)
        await asyncio.gather(running, return_exceptions=True)


async def answers_after_a_restart(rig, requests):
    rig.cut_off, restarted_ms = set(), rig.clock.now_ms()
    site = await rig.start("a")
    await eventually(lambda: not (rig.slots["a"].left_over or site.records.writer.unsaved_facts))
    while (await site.records.marks.coverage(0)).starts_ms.get("a", 0) < restarted_ms:
        await asyncio.sleep(0.1)
    await rig.pass_time(700)
    assert not rig.slots["a"].full
    return {brief(await rig.final(site, request.id)) for request in requests}


@every_call
async def test_a_reply_whose_scheduler_dies_before_it_sends_the_ending_is_not_completed(
    rig, patient, stream, resumable, prompt
):
    site, running, requests = await holding_endings(rig, stream, resumable, prompt)
    await crash(rig, site, running)
    expected = ("unknown", 7, "usage_in_doubt") if stream else ("unknown", 0, "usage_in_doubt", "waived")
    assert await answers_after_a_restart(rig, requests) == {expected}


async def test_nor_if_its_next_run_is_cut_off_and_dies_too(rig, patient):
    site, running, requests = await holding_endings(rig)
    await crash(rig, site, running)
    rig.cut_off = {"a"}
    second = await rig.start("a")
    await eventually(lambda: second.records.writer.unsaved_facts)
    rig.kill(second)
    assert await answers_after_a_restart(rig, requests) == {("unknown", 7, "usage_in_doubt")}


async def test_nor_if_it_dies_with_the_withdrawal_of_a_hang_up_unsaved(rig, patient):
    site, running, requests = await holding_endings(rig)
    rig.cut_off = {"a"}
    running.cancel()
    await eventually(lambda: not held(site))
    await crash(rig, site, running)
    assert await answers_after_a_restart(rig, requests) == {("cancelled", 7)}


async def test_it_stays_completed_and_in_doubt_if_the_machine_is_lost_too(rig, patient):
    site, running, requests = await holding_endings(rig)
    await crash(rig, site, running)
    del rig.slots["a"]
    assert await answers_after_a_restart(rig, requests) == {("completed", 7, "usage_in_doubt")}


@pytest.mark.parametrize("loses_power", [False, True])
@pytest.mark.parametrize("stream", [True, False])
async def test_a_reply_that_arrived_is_billed_though_nothing_more_left_its_scheduler(
    rig, patient, stream, loses_power
):
    site, running, requests = await holding_endings(rig, stream)
    rig.cut_off = {"a"}
    (ending,) = held(site)
    ending.stop_holding(DEADLINE)
    assert (await running).response.is_success
    await crash(rig, site, running)
    if loses_power:
        del rig.slots["a"]
    assert await answers_after_a_restart(rig, requests) == {("completed", 7, "usage_in_doubt")}


@every_call
async def test_a_completion_is_withdrawn_if_its_client_leaves_before_the_ending(
    rig, patient, stream, resumable, prompt
):
    site = await rig.start(stepping=True)
    running, requests = await accepted(site, completion(7, stream=stream, prompt=prompt), resumable)
    rig.cut_off = {FAR}
    site.core.emit(7)
    await eventually(lambda: not site.records.writer.unsaved_facts)
    running.cancel()
    await eventually(lambda: not (held(site) or site.records.writer.unsaved_facts))
    rig.cut_off = set()
    await rig.pass_time(700)
    for request in requests:
        answer = brief(await rig.final(site, request.id))
        assert answer == (("cancelled", 7) if stream else ("cancelled", 0, "waived"))


@pytest.mark.parametrize("resumable", ["0", "1"])
@pytest.mark.parametrize(
    "is_in_reach",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="no other region was in reach"
            ),
        ),
    ],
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
    site = await rig.start(stepping=True)
    heard = await site.open(completion(7), x_resumable=resumable)
    thaw = stall(rig, HOME, FAR)
    site.core.emit(7)
    await heard.until(lambda heard: heard.tokens)
    await heard.until(lambda heard: heard.raw.rpartition(b"data: ")[2].count(b": keep-alive") == 3)
    assert held(site)
    thaw()
    assert (await heard.until()).ending == "length"
    assert resumable == "1" or b"keep-alive\ndata" not in heard.raw


async def test_it_gets_them_during_a_long_turn_of_the_loop_too(rig, patient, monkeypatch):
    site = await rig.start(stepping=True)
    heard = await site.open(completion(7))
    thaw = stall(rig, HOME, FAR)
    site.core.emit(7)
    await eventually(lambda: held(site))
    (stream,), sent = site.api_server.streams.ending, []
    with monkeypatch.context() as patch:
        patch.setattr(type(stream.connection), "send", lambda _, data: sent.append(data))
        site.api_server.streams.sweep(stream.sse_encoder.written_s + 0.3)
    assert sent == [b": keep-alive\n"]
    thaw()
    assert (await heard.until()).ending == "length"


async def test_the_latency_that_is_reported_includes_the_wait_of_an_ending(rig, patient):
    site = await rig.start()
    thaw = stall(rig, FAR)
    heard, latencies = await site.open(completion()), site.api_server._metrics.of_model["lanternfall"].whole_s
    await eventually(lambda: held(site))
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


@every_call
async def test_a_completion_that_is_unsaved_at_its_deadline_becomes_an_error(rig, stream, resumable, prompt):
    site = await rig.start(stepping=True)
    running, requests = await accepted(site, completion(7, stream=stream, prompt=prompt), resumable)
    rig.cut_off = {"a"}
    with time_running_out():
        site.core.emit(7)
    heard = await running
    assert (heard.events[-1] if stream else heard.response.json())["error"]["code"] == "deadline_exceeded"
    assert b'"length"' not in heard.raw
    rig.cut_off = set()
    await eventually(lambda: not site.records.writer.unsaved_facts)
    await rig.pass_time(700)
    answers = sorted([brief(await rig.final(site, each.id)) for each in requests])
    assert answers[-1][0] == "failed" and answers[0][0] in ("failed", "cancelled")
    assert {answer[1:] for answer in answers} == {(7,) if stream else (0, "waived")}


def time_running_out():
    """An ending that is held from now on has 0.25 s until its deadline."""
    return patch(
        "lanternfall.api.reply.stream.last_moment_s",
        lambda request: last_moment_s(replace(request, deadline_s=time.monotonic() + 0.25)),
    )


async def test_a_saved_ending_is_not_held_past_its_deadline_for_another_region(rig, patient):
    site = await rig.start(stepping=True)
    stall(rig, FAR)
    heard = await site.open(completion(7), x_resumable="0")
    site.core.emit(7)
    await eventually(lambda: not site.records.writer.unsaved_facts)
    (stream,) = held(site)
    stream.stop_holding(DEADLINE)
    assert (await heard.until()).ending == "length"


@pytest.mark.parametrize(("regions", "ending"), [((FAR,), "length"), ((HOME, FAR), "scheduler_draining")])
async def test_a_drain_sends_the_held_endings_that_are_saved(rig, patient, regions, ending):
    site = await rig.start(stepping=True)
    heard = await site.open(completion(7), x_resumable="0")
    stall(rig, *regions)
    site.core.emit(7)
    await eventually(lambda: HOME in regions or not site.records.writer.unsaved_facts)
    await site.api_server.drain(0)
    assert (await heard.until()).ending == ending


async def test_the_metrics_tell_of_outcomes_that_cannot_be_saved(rig):
    def has_metrics(writable, unlogged):
        text = site.api_server._metrics.render().decode()
        return all(
            f'lanternfall_{name}{{model_name="lanternfall"}} {value:.1f}' in text
            for name, value in [("store_writable", writable), ("request_log_unlogged_records", unlogged)]
        )

    site = await rig.start(stepping=True)
    await eventually(lambda: has_metrics(1, 0))
    await site.open(completion(7))
    rig.cut_off = {"a"}
    site.core.emit(7)
    await eventually(lambda: has_metrics(0, 1))
    rig.cut_off = set()
    await eventually(lambda: has_metrics(1, 0))
