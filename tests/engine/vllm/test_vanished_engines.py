"""A machine that loses power closes no connections. Its requests must not wait on them once it is back."""

import asyncio
import socket
import time

import pytest

from lanternfall.engine.remote import client
from lanternfall_lab.emulation.fake_vllm import FakeVllm, reply_to
from lanternfall_lab.fuzz.api.world import engine_url, run_in_virtual_time
from tests.api.rig import completion, eventually
from tests.engine.vllm.test_deployments import WHOLE, ask, world_of
from tests.engine.vllm.test_real_engine_paths import SAMPLED, SERVER
from tests.engine.vllm.test_real_engine_paths import rig as rig
from tests.engine.vllm.test_slow_engines import outcome

BODY = completion(100, **SAMPLED)


async def go_away_for_a_moment(rig) -> None:
    """A check must fail. One that is only slow, on a busy machine, is a fault too, but no absence."""
    rig.engines[0].hangs_up = True
    await eventually(lambda: "not serving" in rig.pods[0].engine.fault)
    rig.engines[0].hangs_up = False


@pytest.mark.parametrize("when", ["in prefill", "streamed", "whole"])
async def test_a_request_on_a_connection_that_its_engine_has_forgotten_is_made_again(rig, when):
    del rig.engines[1]
    site, (engine,) = await rig.start(profile=SERVER), rig.engines
    engine.token_s, engine.prefill_s = 0.01, 0.5 * (when == "in prefill")
    body = BODY | ({"stream": False, "logprobs": 1} if when == "whole" else {})
    running = asyncio.create_task((site.run if body["stream"] else site.open)(body, x_deadline_ms="12000"))
    await eventually(lambda: engine.calls if when == "in prefill" else engine.replies)
    engine.boots, engine.prefill_s = 1, 0.0
    await go_away_for_a_moment(rig)
    assert outcome(await running) == reply_to(BODY)


async def test_so_is_one_whose_engine_went_away_while_its_pod_was_reading_its_start_time(rig):
    async def confirm_at_a_power_cut(adapter):
        engine.cut_at = "" if engine.boots else "/metrics/"
        await confirm(adapter)

    del rig.engines[1]
    site, (engine,), (pod,) = await rig.start(profile=SERVER), rig.engines, rig.pods
    confirm, pod.engine._client.on_answer = pod.engine._client.on_answer, confirm_at_a_power_cut
    engine.token_s = 0.05
    running = asyncio.create_task(site.run(BODY, x_deadline_ms="25000"))
    await eventually(lambda: engine.boots)
    engine.token_s = 0.0
    assert outcome(await running) == reply_to(BODY)


@pytest.mark.parametrize("sign", ["a health check is lost", "its start time is new"])
async def test_a_request_is_made_again_even_if_no_health_check_is_refused(rig, sign):
    del rig.engines[1]
    site, (engine,) = await rig.start(profile=SERVER), rig.engines
    engine.token_s = 0.05
    heard = await (await site.open(BODY, x_deadline_ms="25000")).until(lambda heard: heard.tokens)
    if sign == "a health check is lost":
        engine.cut_at = "/health"
    else:
        engine.boots, engine.started_s = 1, 2e9
    await eventually(lambda: engine.boots)
    engine.token_s = 0.0
    assert outcome(await heard.until()) == reply_to(BODY)


async def test_it_is_made_again_within_12_s_though_the_power_cut_catches_a_health_check(rig):
    del rig.engines[1]
    site, (engine,) = await rig.start(profile=SERVER), rig.engines
    engine.token_s = 0.05
    heard = await (await site.open(BODY, x_deadline_ms="12000")).until(lambda heard: heard.tokens)
    engine.cut_at = "/health"
    await eventually(lambda: engine.boots)
    engine.token_s = 0.01
    assert outcome(await heard.until()) == reply_to(BODY)


async def test_the_wait_for_a_lost_stream_does_not_make_its_pod_look_slow(rig):
    """It would be offered nothing until it had forgotten that, 5 s later."""
    del rig.engines[1]
    site, (engine,), (pod,) = await rig.start(profile=SERVER), rig.engines, rig.pods
    engine.token_s = 0.05
    heard = await (await site.open(BODY, x_deadline_ms="25000")).until(lambda heard: heard.tokens)
    steps, lost_s = pod.engine.steps(), time.monotonic()
    engine.boots, engine.started_s = 1, 2e9
    (sequence,) = pod.engine._sequences
    await eventually(lambda: sequence.has_given_up)
    assert (pod.engine.steps() - steps) * pod.engine._steps.step_s > (time.monotonic() - lost_s) / 4
    engine.token_s = 0.0
    assert outcome(await heard.until()) == reply_to(BODY)


@pytest.mark.parametrize(("silent_s", "away_s"), [(0, 1.5), (3.2, 4.0), (7, 7.0)])
def test_an_engine_counts_as_away_only_while_new_calls_are_not_answered_either(tmp_path, silent_s, away_s):
    async def story(world):
        engine, absences_s = world.engines[0], []
        world.nodes[world.pods[0]].engine.on_return = absences_s.append
        engine.cut_at = "/health"
        while not engine.boots:
            await asyncio.sleep(0.01)
        engine.is_paused = True
        await asyncio.sleep(silent_s)
        engine.is_paused = False
        await asyncio.sleep(10)
        return absences_s

    (absence_s,) = run_in_virtual_time(0, story)
    assert silent_s <= absence_s <= away_s + 1


async def test_tokens_that_waited_while_its_engine_was_in_doubt_do_not_show_that_a_request_is_alive(rig):
    async def confirm_late(adapter):
        await is_back.wait()
        await confirm(adapter)

    del rig.engines[1]
    site, (engine,), (pod,) = await rig.start(profile=SERVER), rig.engines, rig.pods
    confirm, is_back = pod.engine._client.on_answer, asyncio.Event()
    engine.token_s, pod.engine._client.on_answer = 0.05, confirm_late
    running = asyncio.create_task(site.run(BODY, x_deadline_ms="25000"))
    await eventually(lambda: engine.running_blocks)
    engine.boots, engine.token_s = 1, 0.0
    await go_away_for_a_moment(rig)
    await eventually(lambda: not pod.engine.fault)
    is_back.set()
    assert outcome(await running) == reply_to(BODY)


async def test_a_stream_whose_connection_outlives_a_failed_health_check_is_left_alone(rig):
    del rig.engines[1]
    site = await rig.start()
    rig.set_all(token_s=0.03, repeats_itself=False)
    heard = await (await site.open(BODY)).until(lambda heard: heard.tokens)
    await go_away_for_a_moment(rig)
    assert [outcome(await heard.until())] == rig.engines[0].replies


@pytest.mark.parametrize(("since", "made"), [("works on", 1), ("has fallen idle", 2), ("has restarted", 2)])
async def test_a_whole_reply_is_left_alone_while_the_same_engine_may_be_making_it(rig, since, made):
    del rig.engines[1]
    site, (engine,) = await rig.start(profile=SERVER), rig.engines
    engine.token_s, engine.used = 0.06, 0.01
    running = asyncio.create_task(site.open(BODY | {"stream": False, "logprobs": 1}, x_deadline_ms="28000"))
    await eventually(lambda: engine.replies)
    if since != "works on":
        engine.boots, engine.token_s = 1, 0.0
        engine.started_s += since == "has restarted"
    await go_away_for_a_moment(rig)
    if since == "has fallen idle":
        await asyncio.sleep(3)
        engine.used = 0.0
    assert (outcome(await running), len(engine.replies)) == (reply_to(BODY), made)


async def test_so_is_one_whose_engine_then_takes_a_slow_step(rig):
    def return_into_a_slow_step(away_s):
        engine.steps_again_s = time.monotonic() + 3
        on_return(away_s)

    del rig.engines[1]
    site, (engine,), (pod,) = await rig.start(profile=SERVER), rig.engines, rig.pods
    on_return, pod.engine.on_return = pod.engine.on_return, return_into_a_slow_step
    rig.set_all(token_s=0.03, repeats_itself=False)
    heard = await (await site.open(BODY, x_deadline_ms="25000")).until(lambda heard: heard.tokens)
    await go_away_for_a_moment(rig)
    assert outcome(await heard.until()) == engine.replies[0]


@pytest.mark.parametrize(("running", "made"), [(1, 1), (0, 2)], ids=["counted", "not counted"])
async def test_a_whole_reply_that_a_busy_engine_does_not_count_is_made_again(rig, monkeypatch, running, made):
    monkeypatch.setattr("lanternfall.engine.remote.health.SCRAPE_INTERVAL_S", 0.0)
    del rig.engines[1]
    site, (engine,) = await rig.start(profile=SERVER), rig.engines
    engine.token_s, engine.used, engine.running = 0.06, 0.01, running
    asking = asyncio.create_task(site.open(BODY | {"stream": False, "logprobs": 1}, x_deadline_ms="28000"))
    await eventually(lambda: engine.replies)
    if not running:
        engine.boots, engine.token_s = 1, 0.0
    await go_away_for_a_moment(rig)
    assert (outcome(await asking), len(engine.replies)) == (reply_to(BODY), made)


@pytest.mark.parametrize("is_lost", [True, False], ids=["lost", "only not counted"])
async def test_a_stream_that_its_engine_does_not_count_is_made_again_if_it_is_silent(
    rig, monkeypatch, is_lost
):
    """No health check sees its connection go."""
    monkeypatch.setattr("lanternfall.engine.remote.health.SCRAPE_INTERVAL_S", 0.0)
    del rig.engines[1]
    site, (engine,) = await rig.start(profile=SERVER), rig.engines
    engine.token_s, engine.running = 0.08, 1
    heard = await (await site.open(BODY, x_deadline_ms="25000")).until(lambda heard: heard.tokens)
    engine.running = 0
    if is_lost:
        engine.boots, engine.token_s = 1, 0.0
    assert (outcome(await heard.until()), len(engine.replies)) == (reply_to(BODY), 1 + is_lost)


async def lose_the_first_call(engine, sign: str) -> None:
    while not getattr(engine, sign):
        await asyncio.sleep(0.01)
    engine.boots, engine.token_s, engine.prefill_s, engine.running = 1, 0.0, 0.0, 0


def test_so_is_a_whole_reply_whose_connection_no_health_check_sees_go():
    async def story(world):
        asking = asyncio.create_task(ask(world, [1, 2], 100, **WHOLE))
        await lose_the_first_call(world.engines[0], "replies")
        return await asking

    heard = world_of(engine_url(0), token_s=0.05, running=1).run(story)
    assert heard.is_exact and heard.took_s < 10


@pytest.mark.parametrize("own_calls", [1, 0])
def test_so_is_a_stream_that_is_lost_while_its_engine_has_a_queue(own_calls):
    async def story(world):
        world.nodes[world.pods[0]].engine._client.open_calls |= set(range(own_calls))  # In that queue.
        asking = asyncio.create_task(ask(world, [1, 2], 100))
        await lose_the_first_call(world.engines[0], "made_tokens")
        await asyncio.wait([asking], timeout=40)
        return asking.done() and asking.result().is_exact

    assert world_of(engine_url(0), token_s=0.05, running=1, waiting=1, preemptions=0).run(story)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A preempted stream is silent too.")
def test_so_is_one_whose_engine_then_preempts_another_request():
    async def story(world):
        asking = asyncio.create_task(ask(world, [1, 2], 100))
        await lose_the_first_call(world.engines[0], "made_tokens")
        world.engines[0].preemptions = 1
        await asyncio.wait([asking], timeout=60)
        return asking.done() and asking.result().is_exact

    assert world_of(engine_url(0), token_s=0.05, running=1, waiting=1, preemptions=0).run(story)


def test_a_stream_that_its_engine_counts_may_be_silent_for_long():
    async def story(world):
        asking, engine = asyncio.create_task(ask(world, [1, 2], 100)), world.engines[0]
        await asyncio.sleep(2)
        engine.token_s = 20.0  # As while it is preempted, and short prompts pass it.
        await asyncio.sleep(1)
        engine.token_s = 0.05
        return (await asking).is_exact, len(engine.replies)

    assert world_of(engine_url(0), token_s=0.05, running=1).run(story) == (True, 1)


def test_so_may_one_that_it_has_preempted_for_any_time():
    async def story(world):
        asking, engine = asyncio.create_task(ask(world, [1, 2], 100)), world.engines[0]
        await asyncio.sleep(2)
        engine.token_s, engine.preemptions = 90.0, 1
        await asyncio.sleep(1)
        engine.token_s = 0.05
        return (await asking).is_exact, len(engine.replies)

    assert world_of(engine_url(0), token_s=0.05, running=1, preemptions=0).run(story) == (True, 1)


def test_a_long_prefill_that_probes_pass_is_made_once():
    async def story(world):
        engine = world.engines[0]
        engine.prefill_s, asking = 40.0, asyncio.create_task(ask(world, [1, 2], 100))
        await asyncio.sleep(0.5)
        engine.prefill_s = 0.0
        return (await asking).is_exact, [call.get("max_tokens") for call in engine.calls].count(100)

    assert world_of(engine_url(0), running=1, preemptions=0).run(story) == (True, 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A long prefill is silent too.")
def test_a_call_that_a_busy_engine_loses_before_its_first_token_is_made_again():
    async def story(world):
        asking = asyncio.create_task(ask(world, [1, 2], 100))
        await lose_the_first_call(world.engines[0], "calls")
        world.engines[0].running = 1
        await asyncio.wait([asking], timeout=40)
        return asking.done() and asking.result().is_exact

    assert world_of(engine_url(0), prefill_s=0.5, running=0).run(story)


@pytest.mark.parametrize(("counted", "sent"), [(1, 2), (2, 1)], ids=["lost", "counted"])
def test_so_is_a_whole_reply_if_the_engine_counts_only_the_streams_that_flow(counted, sent):
    async def story(world):
        engine, streaming = world.engines[0], asyncio.create_task(ask(world, [3, 4], 1200))
        await asyncio.sleep(1)
        asking = asyncio.create_task(ask(world, [1, 2], 260, **WHOLE))
        await asyncio.sleep(12)
        assert not streaming.done()
        engine.running = 2
        assert (await asking).is_exact and (await streaming).is_exact
        return [call.get("max_tokens") for call in engine.calls].count(260)

    assert world_of(engine_url(0), token_s=0.05, running=counted).run(story) == sent


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="One that is running is silent too.")
def test_so_is_a_whole_reply_that_is_lost_beside_another_clients():
    async def story(world):
        asking = asyncio.create_task(ask(world, [1, 2], 100, **WHOLE))
        await lose_the_first_call(world.engines[0], "replies")
        world.engines[0].running = 1
        await asyncio.wait([asking], timeout=60)
        return asking.done()

    assert world_of(engine_url(0), token_s=0.05, running=1, preemptions=0).run(story)


def test_a_call_that_is_lost_before_its_first_token_keeps_no_other_off_its_pod():
    async def story(world):
        lost = asyncio.create_task(ask(world, [1, 2], 100))
        await lose_the_first_call(world.engines[0], "calls")
        return await ask(world, [3, 4], 5), await lost

    for heard in world_of(engine_url(0), prefill_s=0.5, running=0).run(story):
        assert heard.is_exact and heard.took_s < 9


def test_a_call_that_is_only_slow_on_its_way_is_waited_for_the_next_time(monkeypatch):
    async def after_a_delay(engine, http):
        await asyncio.sleep(15 * ((await http.json()).get("prompt") == [1, 2]))
        return await complete(engine, http)

    async def story(world):
        return [await ask(world, [1, 2], 5) for _ in range(2)]

    complete = FakeVllm._complete
    monkeypatch.setattr(FakeVllm, "_complete", after_a_delay)
    first, second = world_of(engine_url(0), running=0).run(story)
    assert first.is_exact and first.took_s < 30 and second.is_exact and second.took_s < 16


def test_connections_to_an_engine_are_probed():
    with client._probing_socket(socket.getaddrinfo("127.0.0.1", 80, type=socket.SOCK_STREAM)[0]) as opened:
        assert opened.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)
