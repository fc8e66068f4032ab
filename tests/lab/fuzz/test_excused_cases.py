"""Cases that the campaign through the API excuses, or still fails on. If one comes to pass, its excuse must go."""

import asyncio
from contextlib import suppress

import pytest
from msgspec.structs import replace

from lanternfall.protocol.serving import PassthroughDeltas, Replay, TokenFrame
from lanternfall.records.roster import retirement
from lanternfall.records.shipping import Shipper
from lanternfall_lab.emulation.fake_vllm import EOS
from lanternfall_lab.emulation.memory_log import MemoryLog
from lanternfall_lab.fuzz.api import exports
from lanternfall_lab.fuzz.api.run import run_api_seed
from lanternfall_lab.fuzz.api.world import STORE, World, engine_url, run_in_virtual_time
from tests.api.test_across_regions import world_of
from tests.api.test_resumes_after_restarts import long_client
from tests.engine.vllm.test_rival_replies import TOKEN_S, forget_replies, last_answer, read_from
from tests.known_issues import failing


@pytest.mark.parametrize(("counts", "ending"), [(True, "completed"), (False, "resume_mismatch")])
def test_only_a_client_that_counts_its_tries_may_go_back_behind_its_latest_event(counts, ending):
    """The API forbids that, since such a resume cannot be told from an earlier try that has arrived late.

    The campaign excuses it only after a fault, and so fails on it with seeds 713100223, 714000199 and 714002454.
    """

    async def story(world):
        client, (one, *others) = long_client(world), world.schedulers
        await read_from(client, one, None, 6 * TOKEN_S)
        for tries, other in enumerate(others, 1):
            await read_from(client, other, -1, 8 * TOKEN_S, tries * counts)
        await read_from(client, one, 1, 120, 3 * counts, is_latest=False)
        return client.ending, client.wrongs

    assert run_in_virtual_time(0, story) == (ending, [])


def test_a_checked_resume_is_soon_refused_after_two_recorders_lost_their_disks():
    """They may have had another resume, with other tokens."""

    async def story(world):
        client, (one, *others) = long_client(world), world.schedulers
        await read_from(client, one, None, 6 * TOKEN_S)
        for name in others:
            world.kill(name)
            world.wipe(name)
        await asyncio.gather(*map(world.restart, others))
        await read_from(client, one, -1, 15, is_latest=False)
        return client.ending

    assert run_in_virtual_time(0, story) == "resume_mismatch"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="After 28 s it becomes a checked resume.")
def test_a_latest_resume_that_could_not_be_saved_for_long_completes_even_then():
    """The campaign has no excuse for this, and fails on it with seed 263000079."""

    async def story(world):
        client, (one, *others) = long_client(world), world.schedulers
        await read_from(client, one, None, 6 * TOKEN_S)
        for name in others:
            world.kill(name)
            world.wipe(name)
        world.far_side = {STORE}
        reading = asyncio.create_task(read_from(client, one, -1, 120))
        await asyncio.sleep(32)
        world.far_side = set()
        await asyncio.gather(*map(world.restart, others))
        await reading
        return client.ending

    assert run_in_virtual_time(0, story) == "completed"


def test_a_latest_resume_of_a_completed_reply_whose_copies_are_gone_leaves_no_doubt():
    async def story(world):
        client, (one, other, _) = long_client(world), world.schedulers
        client.body |= {"max_tokens": 12}
        headers = client.headers(None, is_latest=True, tries=0)
        call = world.call(one, "POST /v1/completions", headers, client.body)
        with suppress(TimeoutError):
            await asyncio.wait_for(client.read(call, 0), 6 * TOKEN_S)
        await asyncio.sleep(5)
        for name in world.schedulers:
            world.kill(name)
            await world.restart(name)
        await asyncio.sleep(23)
        forget_replies(world)
        await read_from(client, other, -1, 60)
        await last_answer(client)
        last = client.answers[-1]
        return (
            last["status"],
            last["error"],
            last["usage"]["completion_tokens"],
            last.keys() & {"usage_in_doubt", "waived"},
        )

    assert run_in_virtual_time(0, story) == ("failed", "resume_mismatch", 12, set())


@pytest.mark.parametrize("is_latest", [True, False])
def test_a_client_that_left_while_its_first_token_was_on_its_way_can_resume_with_logprobs(is_latest):
    """In seed 280600211 it was sent the stopped attempt's token, which no engine could repeat."""

    async def story(world):
        def carry_slowly(sender, to, message):
            delay_s = 0.1 * isinstance(message, TokenFrame | PassthroughDeltas | Replay)
            world.clock.call_at(world.clock.now_s + delay_s, carry, sender, to, message)

        client, (one, other, _) = long_client(world), world.schedulers
        client.body |= {"logprobs": 1}
        carry, world._carry = world._carry, carry_slowly
        await read_from(client, one, None, TOKEN_S + 0.05)
        if [position for _, position, *_ in client.events] != [0]:
            pytest.fail("It must leave with an event id and no token.")
        await read_from(client, other, -1, 120, is_latest=is_latest)
        return client.ending

    assert run_in_virtual_time(0, story) == "completed"


@pytest.mark.parametrize("adds_corrections", [True, failing(False)])
def test_a_longer_reply_that_a_retired_trio_saved_is_the_one_that_is_billed(adds_corrections):
    """The verdict does not wait for that trio, so a correction adds the rest."""

    async def story(world):
        client, (east, west) = long_client(world), world.schedulers
        whole = world.engines[0].reply_to
        for engine in world.engines[:2]:
            engine.reply_to = lambda body, *_: [*whole(body)[:11], EOS]
        world.far_side = {name for name in world.nodes if name.startswith("west")}
        call = world.call(
            east, "POST /v1/completions", client.headers(None, is_latest=True, tries=0), client.body
        )
        with suppress(TimeoutError):
            await asyncio.wait_for(client.read(call, 0), 6 * TOKEN_S)
        trio = world.records[west].recorder.trio
        await Shipper(MemoryLog(world.store)).mark(retirement(trio, int(1000 * world.outside.wall_s())))
        await read_from(client, west, -1, 40)
        await asyncio.sleep(30)
        world.far_side = set()
        status, _, billed = await last_answer(client)
        if (client.ending, status, client.answers[-1].get("usage_in_doubt")) != (
            "completed",
            "completed",
            True,
        ):
            pytest.fail("The bill must at least be marked as in doubt.")
        await asyncio.sleep(20)
        (correction,) = (await exports.read(world))["corrections"]
        assert billed + adds_corrections * correction["completion_tokens"] == len(client.tokens)

    fleet = world_of(east=1, west=1).fleet
    regions = [
        replace(each, engines=(engine_url(2 * n), engine_url(2 * n + 1)))
        for n, each in enumerate(fleet.regions)
    ]
    World(0, replace(fleet, regions=tuple(regions))).run(story)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Its records are dated hours ahead.")
def test_a_request_that_a_lone_scheduler_dated_by_a_fast_clock_is_final_in_time():
    """The campaign has no excuse for this, and fails on it with seed 712002044."""

    async def story(world):
        client, (one, *others) = long_client(world), world.schedulers
        for name in world.schedulers:
            world.kill(name)
        await world.restart(one)
        world.set_wall_clock(one, 30_000)
        await read_from(client, one, None, 60)
        world.set_wall_clock(one, 0)
        await asyncio.gather(*map(world.restart, others))
        status, is_final, _ = await last_answer(client)
        if status != "completed":
            pytest.fail("The reply must be on record.")
        assert is_final

    run_in_virtual_time(0, story)


@pytest.mark.parametrize("seed", [714_001_534, 714_200_463])
def test_a_latest_resume_goes_on_though_its_scheduler_has_not_heard_that_its_pod_restarted(seed):
    assert run_api_seed(seed).breaches == []


@pytest.mark.parametrize(
    "seed",
    [300_100_150, 300_100_250],
    ids=["a recorder stops before it vouches", "a client leaves a completed branch"],
)
def test_neither_verdicts_nor_exports_lose_sight_of_a_request(seed):
    assert run_api_seed(seed).breaches == []


def test_a_regrouping_while_the_store_is_away_leaves_no_doubt():
    assert run_api_seed(714_002_562).breaches == []
