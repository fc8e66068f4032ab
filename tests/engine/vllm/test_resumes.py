"""While its engine and pod are well, a reply that no engine would repeat survives whatever its connections do."""

import asyncio
import time
from operator import eq
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from lanternfall.api.resume.ids import read_unverified
from lanternfall.records.outcome import legs_of
from lanternfall_lab.emulation.fake_vllm import reply_to
from tests.api.rig import Heard, Site, completion, eventually
from tests.engine.vllm.test_real_engine_paths import RECORDER, SAMPLED, LoopIO, Rig
from tests.engine.vllm.test_real_engine_paths import rig as rig
from tests.engine.vllm.test_slow_engines import outcome

BODY = completion(100, **SAMPLED)


async def begin(rig: Rig) -> tuple[Site, Heard, int]:
    """Gives the number of the engine that makes the reply too."""
    rig.set_all(repeats_itself=False, token_s=0.02)
    site = await rig.start()
    heard = await (await site.open(BODY)).until(lambda heard: len(heard.tokens) > 5)
    return site, heard, int(bool(rig.engines[1].calls))


@pytest.mark.parametrize("cause", ["a broken connection", "a drain"])
async def test_a_resume_takes_over_the_attempt_that_its_client_left(rig, cause):
    site, heard, number = await begin(rig)
    if cause == "a drain":
        site.api_server.streams.end_all_for_drain()
    await heard.response.aclose()
    await eventually(lambda: not site.core.open_streams)
    event_id, count = heard.marks[-1]
    resumed = await rig.sites[1].run(BODY, last_event_id=event_id)
    assert [heard.tokens[:count] + resumed.tokens] == rig.engines[number].replies


@pytest.mark.parametrize("more", [{}, {"logprobs": 1}], ids=["plain", "passed through"])
async def test_a_reply_that_is_not_streamed_is_resumed_too(rig, more):
    site, body = await rig.start(), BODY | {"stream": False} | more
    rig.set_all(repeats_itself=False, token_s=0.01)
    heard = await (await site.open(body, x_resumable_whole="1")).until(lambda heard: heard.marks)
    await eventually(lambda: rig.calls)
    await heard.response.aclose()
    await eventually(lambda: not site.core.open_streams)
    resumed = await rig.sites[1].run(body, x_resumable_whole="1", last_event_id=heard.marks[-1][0])
    assert (resumed.id, len(resumed.tokens)) == (heard.id, 100)
    assert resumed.tokens in [reply for engine in rig.engines for reply in engine.replies]


async def test_a_scheduler_that_has_just_restarted_leaves_its_predecessors_attempts_for_a_resume(
    rig, monkeypatch
):
    monkeypatch.setattr("lanternfall.scheduler.streams.recovery.RegenerateRules.awaits_resume_s", 600)
    site, heard, number = await begin(rig)
    (stream,) = site.core.sequencer.by_request.values()
    site.core.sequencer.remove(stream)  # It remembers nothing, and the pod's frames go on coming.
    await asyncio.sleep(0.3)
    event_id, count = heard.marks[-1]
    resumed = await rig.sites[1].run(BODY, last_event_id=event_id)
    assert [heard.tokens[:count] + resumed.tokens] == rig.engines[
        number
    ].replies and resumed.ending == "length"


async def test_one_reset_of_the_connection_to_a_pod_ends_nothing(rig):
    site, heard, number = await begin(rig)
    site.core.on_peer_down(rig.pods[number].io.me.name)
    assert outcome(await heard.until()) == rig.engines[number].replies[0]


async def test_a_resume_waits_for_a_pod_that_is_silent(rig, monkeypatch):
    _, heard, number = await begin(rig)
    name, other, send, held = rig.pods[number].io.me.name, rig.sites[1], LoopIO.send, []
    monkeypatch.setattr(
        LoopIO, "send", lambda *sent: held.append(sent) if name in (sent[0].me.name, sent[1]) else send(*sent)
    )
    await heard.response.aclose()
    await eventually(lambda: not other.core.pool.cluster_state.pods[name].up)
    event_id, count = heard.marks[-1]
    resumed = asyncio.create_task(other.run(BODY, last_event_id=event_id))
    await eventually(lambda: rig.engines[1 - number].calls and not rig.pods[1 - number].jobs_now)
    monkeypatch.setattr(LoopIO, "send", send)
    for sent in held:
        send(*sent)
    assert heard.tokens[:count] + (await resumed).tokens == rig.engines[number].replies[0]


async def test_an_attempt_that_nobody_comes_back_for_is_cancelled(rig, monkeypatch):
    monkeypatch.setattr("lanternfall.scheduler.streams.recovery.RegenerateRules.awaits_resume_s", 0.1)
    _, heard, number = await begin(rig)
    rig.engines[number].is_paused = True
    await heard.response.aclose()
    await eventually(lambda: not any(pod.jobs_now for pod in rig.pods))


async def test_a_scheduler_that_has_stalled_leaves_no_attempt_running_that_nobody_can_resume(
    rig, monkeypatch
):
    monkeypatch.setattr("lanternfall.scheduler.streams.recovery.RecoveryRules.awaits_resume_s", 600)
    site, _, number = await begin(rig)
    rig.engines[number].is_paused = True
    monkeypatch.setattr(type(site.core.health), "may_be_losing_clients", lambda _: True)
    (stream,) = site.api_server.streams.open.values()
    stream._withdraw_for_good()
    assert not site.core.resumes.left.by_attempt


def lose_scheduler(rig: Rig, site: Site) -> None:
    del rig.nodes[site.core.io.me.name]


def lose_store(rig: Rig) -> None:
    rig.without_store |= rig.nodes.keys()


def lose_pod(rig: Rig, number: int) -> None:
    del rig.nodes[name := rig.pods[number].io.me.name]
    for site in rig.sites:
        site.core.on_peer_down(name)
        site.core.on_peer_down(name)


def crowd_out_kept_replies(site: Site) -> None:
    site.api_server.kept.fetch = AsyncMock(return_value=None)
    site.api_server.kept.recall = lambda _: None


async def resume_without_its_pod(
    rig: Rig, number: int, event_id: str, body: dict = BODY, **headers: str
) -> Heard:
    lose_pod(rig, number)
    resumed = asyncio.create_task(rig.sites[1].run(body, last_event_id=event_id, **headers))
    may_not_race = rig.sites[0].core.io.me.name not in rig.nodes  # Nobody knows what was sent.
    await eventually(lambda: rig.engines[1 - number].calls or (may_not_race and is_hedged(rig.sites[1])))
    while not resumed.done():  # Each message to a dead pod fails, and the resume may not have sent one yet.
        rig.sites[1].core.on_peer_down(rig.pods[number].io.me.name)
        await asyncio.wait([resumed], timeout=1)
    return await resumed


def is_hedged(site: Site) -> bool:
    return any(stream.hedge for stream in site.core.sequencer.by_request.values())


@pytest.mark.parametrize("first", ["was closed", "is still open", "completed", "died with its scheduler"])
async def test_a_resume_from_an_earlier_event_sends_no_other_tokens_than_were_sent_before(rig, first):
    site, heard, number = await begin(rig)
    if first == "was closed":
        await heard.response.aclose()
    elif first == "completed":
        await heard.until()
        crowd_out_kept_replies(rig.sites[1])
    elif first == "died with its scheduler":
        lose_scheduler(rig, site)
    again = await resume_without_its_pod(rig, number, heard.marks[0][0])
    assert (again.tokens, again.ending) == ([], "resume_mismatch")


async def test_nor_does_it_if_the_store_is_lost_too_and_it_ends_by_its_deadline(rig):
    rig.set_all(repeats_itself=False, token_s=0.02)
    site = await rig.start()
    heard = await (await site.open(BODY, x_deadline_ms="10000")).until(lambda heard: len(heard.tokens) > 5)
    (stream,) = site.api_server.streams.open.values()
    lose_scheduler(rig, site)
    lose_store(rig)
    lose_pod(rig, int(bool(rig.engines[1].calls)))
    again = await rig.sites[1].run(BODY, last_event_id=heard.marks[0][0])
    assert (again.tokens, again.ending) == ([], "resume_timed_out")
    assert time.monotonic() < stream.parsed.request.deadline_s


@pytest.mark.parametrize("is_latest", [False, True])
async def test_with_its_scheduler_and_pod_lost_a_reply_is_made_again_only_from_the_latest_event(
    rig, is_latest
):
    """The engines say that they may not repeat themselves, and then do."""
    rig.set_all(repeats_itself=False, token_s=0.02)
    site = await rig.start()
    rig.set_all(repeats_itself=True)
    heard = await (await site.open(BODY)).until(lambda heard: len(heard.tokens) > 5)
    (event_id, count), number = heard.marks[-1], int(bool(rig.engines[1].calls))
    lose_scheduler(rig, site)
    again = await resume_without_its_pod(rig, number, event_id, **({"x_is_latest": "1"} if is_latest else {}))
    wanted = (reply_to(BODY)[count:], "length") if is_latest else ([], "resume_mismatch")
    assert (again.tokens, again.ending) == wanted


@pytest.mark.parametrize("headers", [{}, {"x_call_key": "key"}], ids=str)
async def test_with_the_store_lost_too_it_is_still_made_again_from_the_latest_event(rig, headers):
    rig.set_all(repeats_itself=False, token_s=0.02)
    site = await rig.start()
    rig.set_all(repeats_itself=True)
    heard = await site.open(BODY, x_deadline_ms="60000", **headers)
    await heard.until(lambda heard: len(heard.tokens) > 5)
    (event_id, count), number = heard.marks[-1], int(bool(rig.engines[1].calls))
    lose_scheduler(rig, site)
    lose_store(rig)
    again = await resume_without_its_pod(rig, number, event_id, x_is_latest="1")
    assert (again.tokens, again.ending) == (reply_to(BODY)[count:], "length")


@pytest.mark.parametrize("at", [0, 1], ids=["the same scheduler", "another"])
async def test_with_every_connection_accounted_for_a_reply_is_made_again_from_any_event(rig, at):
    rig.set_all(repeats_itself=False, token_s=0.02)
    await rig.start()
    rig.set_all(repeats_itself=True)
    heard = await (await rig.sites[1 - at].open(BODY)).until(lambda heard: len(heard.tokens) > 5)
    again = await resume_without_its_pod(rig, int(bool(rig.engines[1].calls)), heard.marks[0][0])
    assert (again.tokens, again.ending) == (reply_to(BODY), "length")


async def test_a_resume_from_the_first_event_sends_no_other_tokens_after_its_pod_has_restarted(rig):
    site, heard, number = await begin(rig)
    lose_scheduler(rig, site)
    pod = rig.pods[number]
    for attempt in list(pod.streams.by_attempt):
        pod.streams.cancel(attempt)
    pod.streams.replay_buffer = type(pod.streams)(pod, lambda: None).replay_buffer
    again = await rig.sites[1].run(BODY, last_event_id=heard.marks[0][0])
    assert again.tokens[: len(heard.tokens)] in ([], heard.tokens)


async def test_a_reply_whose_scheduler_was_lost_before_its_first_token_is_resumed(rig):
    rig.set_all(repeats_itself=False)
    site = await rig.start()
    rig.set_all(prefill_s=1000)
    heard = await (await site.open(BODY)).until(lambda heard: heard.marks)
    await eventually(lambda: rig.calls)
    lose_scheduler(rig, site)
    rig.set_all(prefill_s=0.0)
    for pod in rig.pods:
        pod.on_peer_down(site.core.io.me.name)
    assert (await rig.sites[1].run(BODY, last_event_id=heard.marks[0][0])).ending == "length"


@pytest.mark.parametrize("more", [{}, {"stop": "§"}, {"logprobs": 1}], ids=str)
async def test_a_resume_from_an_earlier_event_goes_on_where_the_engine_repeats_itself(rig, more):
    site, body = await rig.start(), BODY | more
    rig.set_all(token_s=0.02)
    heard = await (await site.open(body)).until(lambda heard: len(heard.marks) > 5)
    await heard.response.aclose()
    (event_id, count), number = heard.marks[2], int(bool(rig.engines[1].calls))
    rig.set_all(token_s=0.0)
    again = await resume_without_its_pod(rig, number, event_id, body)
    assert (heard.tokens[:count] + again.tokens, again.ending) == (reply_to(BODY), "length")


@pytest.mark.parametrize("more", [{}, {"logprobs": 1}], ids=str)
@pytest.mark.parametrize("repeats_itself", [False, True])
async def test_an_unstreamed_reply_that_completed_is_never_answered_with_another(rig, more, repeats_itself):
    rig.set_all(repeats_itself=repeats_itself)
    site, body = await rig.start(), completion(20, stream=False, **SAMPLED, **more)
    first = await site.run(body, x_resumable_whole="1")
    event_id, number = first.response.headers["x-resume-from"], int(bool(rig.engines[1].calls))
    crowd_out_kept_replies(rig.sites[1])
    again = await resume_without_its_pod(rig, number, event_id, body, x_resumable_whole="1")
    if repeats_itself:
        assert again.events[-2]["choices"] == first.events[-2]["choices"]
    else:
        assert again.ending == "resume_mismatch"


async def test_a_resume_follows_plain_sampling_to_the_pod_that_continued_it(rig):
    """The first pod still has its own attempt, with tokens that were never delivered."""
    rig.set_all(repeats_itself=False)
    site, body = await rig.start(), completion(100)
    rig.set_all(token_s=0.02, breaks_after=8)
    heard = await (await site.open(body)).until(lambda heard: heard.tokens)
    first, other = sorted(rig.engines, key=lambda engine: not engine.calls)
    first.fails_with, other.breaks_after = 500, None
    await heard.until(lambda heard: len(heard.tokens) > 12)
    await heard.response.aclose()
    again = await rig.sites[1].run(body, last_event_id=heard.marks[0][0])
    assert (again.tokens[: len(heard.tokens)], again.ending) == (heard.tokens, "length")


def cut(site: Site, *names: str) -> None:
    send, take = site.core.io.send, site.core.on_message
    site.core.io.send = lambda to, message: to in names or send(to, message)
    site.core.on_message = lambda sender, message: sender in names or take(sender, message)


@pytest.mark.parametrize("first_pod", ["lost its engine", "was cut off"])
async def test_a_pod_that_a_stream_has_left_does_not_vouch_for_what_was_sent(rig, first_pod):
    """The stream is continued elsewhere with a new seed. A later attempt happens to repeat the first."""
    rig.set_all(repeats_itself=False, token_s=0.02)
    site, body = await rig.start(), completion(200)
    rig.set_all(repeats_itself=True)
    heard = await (await site.open(body)).until(lambda heard: heard.tokens)
    number, (event_id, count) = int(bool(rig.engines[1].calls)), heard.marks[-1]
    first, name = rig.engines[number], rig.pods[number].io.me.name
    rig.engines[1 - number].quirk = 1
    if first_pod == "lost its engine":
        first.fails_with, first.breaks_after = 500, 60
    else:
        cut(site, name)
        site.core.on_peer_down(name)
        site.core.on_peer_down(name)
    await heard.until(lambda heard: len(heard.tokens) > 70)
    lose_scheduler(rig, site)
    rig.set_all(quirk=0, fails_with=0, token_s=0.0)
    again = await rig.sites[1].run(body, last_event_id=event_id)
    assert all(map(eq, again.tokens, heard.tokens[count:]))


async def move_in_isolation(rig: Rig, body: dict, **headers: str) -> tuple[Site, Heard, tuple[str, int]]:
    """The scheduler can reach only the pod that its stream is not on. Gives the last event before that too."""
    rig.set_all(repeats_itself=False, token_s=0.02)
    site = await rig.start()
    rig.set_all(repeats_itself=True)
    heard = await (await site.open(body, **headers)).until(lambda heard: heard.tokens)
    number, (stream,) = int(bool(rig.engines[1].calls)), site.api_server.streams.open.values()
    rig.engines[1 - number].quirk, name = 1, rig.pods[number].io.me.name
    cut(site, name, rig.sites[1].core.io.me.name, RECORDER)
    rig.without_store.add(site.core.io.me.name)
    site.core.on_peer_down(name)
    site.core.on_peer_down(name)
    await eventually(lambda: rig.engines[1 - number].made_tokens > 70)
    mark = heard.marks[-1]
    await heard.until(
        lambda heard: len(heard.tokens) >= stream.sse_encoder.position or len(heard.tokens) > 70
    )
    return site, heard, mark


@pytest.mark.parametrize("headers", [{}, {"x_call_key": "key"}], ids=str)
async def test_a_move_that_nobody_else_knows_of_gives_no_resume_other_tokens(rig, headers):
    body = completion(200)
    site, heard, (event_id, count) = await move_in_isolation(rig, body, x_deadline_ms="15000", **headers)
    assert len(heard.tokens) <= 70
    lose_scheduler(rig, site)
    rig.set_all(quirk=0, token_s=0.0)
    again = await rig.sites[1].run(body, last_event_id=event_id)
    assert all(map(eq, again.tokens, heard.tokens[count:]))
    assert again.ending == "length"


@pytest.mark.parametrize("witness", ["a recorder", "the store"])
async def test_a_stream_that_moved_in_isolation_goes_on_once_another_knows(rig, witness):
    site, heard, _ = await move_in_isolation(rig, completion(100))
    if witness == "a recorder":
        del site.core.io.send, site.core.on_message
    else:
        rig.without_store.clear()
    assert (await heard.until()).ending == "length"


async def test_a_stream_whose_move_stays_unknown_ends_by_its_deadline(rig):
    site, heard, _ = await move_in_isolation(rig, completion(100), x_deadline_ms="10000")
    (stream,) = site.api_server.streams.open.values()
    assert (await heard.until()).ending == "deadline_exceeded"
    assert time.monotonic() < stream.parsed.request.deadline_s


@pytest.mark.parametrize("excuse", ["none", "it is from the latest event", "the engines repeat themselves"])
async def test_without_its_scheduler_and_the_store_only_a_checked_resume_waits(rig, excuse):
    rig.set_all(repeats_itself="repeat" in excuse, token_s=0.02)
    site, other = await rig.start(), rig.sites[1]
    heard = await (await site.open(BODY)).until(lambda heard: len(heard.tokens) > 5)
    lose_scheduler(rig, site)
    lose_store(rig)
    (event_id, count), engine = heard.marks[-1], rig.engines[bool(rig.engines[1].calls)]
    again = await other.open(BODY, last_event_id=event_id, x_is_latest=str(int("latest" in excuse)))
    if excuse == "none":
        await asyncio.sleep(1.5)
        assert not other.core.open_streams
        rig.without_store.clear()
    assert [heard.tokens[:count] + (await again.until()).tokens] == engine.replies


async def test_a_resume_from_before_two_connections_parted_is_sent_the_tokens_of_neither(rig):
    """As after a partition, in which the first ran on unheard, and the client had the second."""
    site, heard, _ = await begin(rig)
    await heard.response.aclose()
    await eventually(lambda: not site.api_server.streams.open)
    (first,) = legs_of((await site.records.views.view(read_unverified(heard.id))).facts)
    parted = replace(first, leg=1, rank=1, attempt=7, branch=7, position=len(heard.tokens) - 1, digest=7)
    site.records.writer.record(parted)
    await site.records.writer.flush(5)
    again = await rig.sites[1].run(BODY, last_event_id=heard.marks[0][0], x_deadline_ms="10000")
    assert (again.tokens, again.ending) == ([], "resume_mismatch")


async def test_a_resume_is_served_by_the_pod_that_a_lost_scheduler_had_moved_it_to(rig):
    rig.set_all(repeats_itself=False, token_s=0.02)
    site, body = await rig.start(), completion(200)
    heard = await (await site.open(body)).until(lambda heard: heard.tokens)
    lose_pod(rig, int(bool(rig.engines[1].calls)))
    await heard.until(lambda heard: len(heard.tokens) > 40)
    lose_scheduler(rig, site)
    again = await rig.sites[1].run(body, last_event_id=heard.marks[0][0])
    assert (again.tokens[: len(heard.tokens)], again.ending) == (heard.tokens, "length")


@pytest.mark.parametrize("more", [{}, {"logprobs": 1}], ids=str)
async def test_no_token_follows_a_move_until_that_is_safely_on_record(rig, monkeypatch, more):
    async def save_late(*args):
        await is_let_through.wait()
        return await save(*args)

    rig.set_all(repeats_itself=False, token_s=0.02)
    site, body, is_let_through = await rig.start(), BODY | more, asyncio.Event()
    rig.set_all(repeats_itself=True)
    save = site.records.writer.save
    heard = await (await site.open(body)).until(lambda heard: len(heard.tokens) > 5)
    (stream,) = site.api_server.streams.open.values()
    with monkeypatch.context() as patch:
        patch.setattr(site.records.writer, "save", save_late)
        lose_pod(rig, int(bool(rig.engines[1].calls)))
        sent_tokens = stream.sse_encoder.position
        rig.set_all(token_s=0.0)
        await eventually(lambda: not site.core.open_streams)
    assert stream.sse_encoder.position == sent_tokens
    is_let_through.set()
    assert outcome(await heard.until()) == reply_to(BODY)


async def test_a_resume_that_hangs_up_leaves_no_attempt_that_is_still_catching_up(rig):
    _, heard, number = await begin(rig)
    await heard.response.aclose()
    lose_pod(rig, number)
    rig.set_all(repeats_itself=True, token_s=1000)
    other = rig.pods[1 - number]
    resumed = await rig.sites[1].open(BODY, last_event_id=heard.marks[-1][0])
    await eventually(
        lambda: any(each.live and each.offers for each in rig.sites[1].core.sequencer.by_request.values())
    )
    rig.sites[1].core.on_peer_down(rig.pods[number].io.me.name)
    await resumed.response.aclose()
    await eventually(lambda: not rig.sites[1].core.open_streams)
    await asyncio.sleep(0.05)
    assert not other.jobs_now


async def test_a_resume_with_a_call_key_and_no_other_header_outlives_its_scheduler(rig):
    rig.set_all(repeats_itself=False, token_s=0.02)
    site = await rig.start()
    heard = await site.open(BODY, x_deadline_ms="10000", x_call_key="key")
    await heard.until(lambda heard: len(heard.tokens) > 5)
    lose_scheduler(rig, site)
    assert (await rig.sites[1].run(BODY, last_event_id=heard.marks[-1][0])).ending == "length"
