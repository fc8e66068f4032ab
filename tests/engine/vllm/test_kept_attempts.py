"""The only copy of a reply is kept for its client for a minute, and its tenant gains nothing by leaving it."""

import asyncio

import pytest
from msgspec.structs import replace

from lanternfall.protocol.tenants import EVERYONE
from lanternfall_lab.fuzz.api.world import TENANTS, World, fleet_of_engines
from tests.engine.vllm.test_continuing import CALLS, NONE, PROMPT, SEEDED, Reader, run
from tests.known_issues import failing

LONG, SLOW_S = SEEDED | {"max_tokens": 3000}, 0.3
RESUMABLE = {"X-Resumable": 1}


def limited(**limits):
    return {"tenants": tuple(replace(each, **limits) for each in TENANTS)}


def running(world):
    return sum(len(world.nodes[name].streams.by_attempt) for name in world.pods)


def note_spending(world):
    spent = []
    for server in world.servers.values():
        server.streams.limits.tokens._spend = lambda _, tokens: spent.append(tokens)
    return spent


async def hang_up(world, body=LONG, scheduler=0, **headers):
    reader = Reader(world, body, scheduler, **RESUMABLE | headers)
    await asyncio.sleep(1)
    reader.call.close()
    await asyncio.sleep(0.1)
    return reader


def resume(world, reader, body=LONG, scheduler=0):
    return Reader(world, body, scheduler, **{"Last-Event-ID": reader.event_ids[-1], "X-Is-Latest": 1})


async def ask(world, scheduler=0):
    call = world.call(world.schedulers[scheduler], "POST /v1/completions", {}, PROMPT | {"max_tokens": 1})
    await call.json()
    return call


async def stop(world, event_id, scheduler=0, key="ada"):
    call = world.call(world.schedulers[scheduler], "DELETE /v1/stream", {"Last-Event-ID": event_id}, key=key)
    await call.json()
    await asyncio.sleep(0.1)
    return call.status


@pytest.mark.parametrize("restarts", [False, True])
def test_a_client_that_is_back_within_a_minute_has_its_reply_whatever_its_tenant_sends(restarts):
    async def story(world):
        readers = await asyncio.gather(*[hang_up(world) for _ in range(10)])
        if restarts:
            world.kill(world.schedulers[0])
            await world.restart(world.schedulers[0])
        await asyncio.sleep(2)
        assert {(await ask(world)).status for _ in range(5)} == {200}
        await asyncio.sleep(54)
        resumes = [resume(world, each, scheduler=1) for each in readers]
        await asyncio.sleep(10)
        assert {(each.error, len(each.reply["token_ids"]) > 200) for each in resumes} == {(None, True)}

    run(story, NONE, token_s=SLOW_S)


def test_an_attempt_stops_after_that_minute_and_frees_its_place():
    async def story(world):
        await hang_up(world)
        await asyncio.sleep(59)
        assert (running(world), (await ask(world)).status) == (1, 429)
        await asyncio.sleep(2)
        assert (running(world), (await ask(world)).status) == (0, 200)

    run(story, NONE, fleet=limited(max_streams=1), token_s=SLOW_S)


def test_a_resume_keeps_its_attempt_from_its_headers_on():
    async def story(world):
        reader = await hang_up(world)
        await asyncio.sleep(58)
        for name in world.servers:
            world.servers[name]._keyring.account_named("ada").quota.cpu.is_free = lambda _: False
            world.servers[name]._keyring.account_named("ada").quota.cpu.wait = lambda *_: None
        resume(world, reader, scheduler=1)
        await asyncio.sleep(4.5)
        assert running(world) == 1
        await asyncio.sleep(6)  # It has been refused.
        assert running(world) == 0

    run(story, NONE, token_s=SLOW_S)


@pytest.mark.parametrize("end", ["finishes", "is claimed", "loses its pod"])
def test_its_place_is_free_once_it_no_longer_runs_for_this_scheduler(end):
    async def story(world):
        reader = await hang_up(world, SEEDED if end == "finishes" else LONG)
        assert (await ask(world)).status == 429
        if end == "is claimed":
            resume(world, reader, scheduler=1)
        elif end == "loses its pod":
            world.kill(next(name for name in world.pods if world.nodes[name].streams.by_attempt))
        await asyncio.sleep({"finishes": 12, "is claimed": 0.1, "loses its pod": 6}[end])
        assert (await ask(world)).status == 200

    run(story, NONE, fleet=limited(max_streams=1))


@pytest.mark.parametrize("swaps", [False, True])
def test_no_resume_waits_for_the_places_that_its_tenants_attempts_keep(swaps):
    async def story(world):
        places = [0, 0, 1, 1]
        readers = await asyncio.gather(*[hang_up(world, scheduler=each) for each in places])
        resumes = [
            resume(world, each, scheduler=at ^ swaps) for each, at in zip(readers, places, strict=True)
        ]
        await asyncio.sleep(1)
        assert all(len(each.reply["token_ids"]) > 20 for each in resumes)

    run(story, NONE, fleet=limited(max_streams=2))


def test_attempts_cannot_be_piled_up_at_another_scheduler():
    async def story(world):
        for _ in range(8):
            if (reader := await hang_up(world)).event_ids:
                await hang_up(world, scheduler=1, **{"Last-Event-ID": reader.event_ids[-1], "X-Is-Latest": 1})
        assert running(world) == 3

    run(story, NONE, fleet=limited(max_streams=1))


def test_they_count_towards_their_tenants_share_of_the_fleet():
    async def story(world):
        readers, shares = [Reader(world, LONG, **RESUMABLE) for _ in range(10)], []
        for _ in range(2):
            await asyncio.sleep(3)
            granted = world.nodes[world.schedulers[1]].pool.fair_share._granted
            shares.append((granted["ada"].decode, granted[EVERYONE].decode))
            for reader in readers:
                reader.call.close()
        assert shares[1] >= shares[0] > (0, 0)

    run(story, NONE)


@pytest.mark.parametrize("scheduler", [None, 0, 1])
@pytest.mark.parametrize("body", [SEEDED, SEEDED | {"stream": False}, CALLS | {"stream": False}], ids=str)
def test_each_token_counts_once_against_the_tenants_tokens_however_it_was_resumed(body, scheduler):
    async def story(world):
        spent = note_spending(world)
        reader = await hang_up(world, body, **{"X-Resumable-Whole": 1})
        await asyncio.sleep(4)
        if scheduler is not None:
            await resume_whole(world, reader, body, scheduler)
        await asyncio.sleep(15)
        made = sum(len(reply) for engine in world.engines for reply in engine.replies)
        error_tokens = 8 * ("tools" in body)  # Its engine says nothing until the end, so it is estimated.
        assert sum(spent[1:]) == pytest.approx(made, abs=error_tokens)

    async def resume_whole(world, reader, body, scheduler):
        headers = {"Last-Event-ID": reader.event_ids[-1], "X-Resumable-Whole": 1}
        await Reader(world, body, scheduler, **headers).task

    run(story, NONE, fleet=limited(max_tokens_per_min=10_000))


@pytest.mark.parametrize("scheduler", [0, 1])
def test_so_does_that_of_an_unstreamed_call_on_simulated_engines(scheduler):
    async def story(world):
        body = {"prompt": [1500], "max_tokens": 200, "ignore_eos": True, "stream": False}
        spent, headers = note_spending(world), {"X-Resumable-Whole": 1}
        reader = await hang_up(world, body, **headers)
        await (
            reader := Reader(world, body, scheduler, **headers, **{"Last-Event-ID": reader.event_ids[-1]})
        ).task
        assert sum(spent) == reader.events[-1]["usage"]["total_tokens"] == 201

    fleet = fleet_of_engines()
    World(
        0, replace(fleet, regions=(replace(fleet.regions[0], engines=()),), **limited(max_tokens_per_min=600))
    ).run(story)


@pytest.mark.parametrize("is_open", [False, True])
@pytest.mark.parametrize("scheduler", [0, 1])
def test_a_client_that_has_left_for_good_stops_it_at_once_at_any_scheduler(scheduler, is_open):
    async def story(world):
        reader = Reader(world, LONG, **RESUMABLE | {"X-Deadline-Ms": 20_000})
        await asyncio.sleep(1)
        if not is_open:
            reader.call.close()
        event_id = reader.event_ids[-1]
        assert await stop(world, event_id, scheduler, key="bob") == 400
        assert await stop(world, event_id[:-40], scheduler) == 400
        assert running(world) == 1
        assert await stop(world, event_id, scheduler) == 200
        assert (running(world), (await ask(world)).status) == (0, 200)
        await asyncio.sleep(30)
        answer = await reader.look_up()
        assert (answer["status"], answer.get("waived")) == ("cancelled", None)
        assert answer["usage"]["completion_tokens"] == len(reader.reply["token_ids"])

    run(story, NONE, fleet=limited(max_streams=1))


@pytest.mark.parametrize("says_so", [True, failing(False)], ids=["our client", "that of 0.4.0"])
def test_a_client_that_has_left_for_good_has_its_place_back_as_soon_as_in_0_4_0(says_so):
    async def story(world):
        reader = await hang_up(world)
        if says_so:
            await stop(world, reader.event_ids[-1])
        await asyncio.sleep(12)
        assert (await ask(world)).status == 200

    run(story, NONE, fleet=limited(max_streams=1), token_s=SLOW_S)
