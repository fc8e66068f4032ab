"""Look-ups, endings and late resumes whose facts and replies are still on their way, in virtual time."""

import asyncio
from contextlib import suppress
from itertools import permutations
from random import Random

import pytest

from lanternfall.api.resume.ids import read_unverified
from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import DEFAULT_PROFILE, Fleet, Link, Region
from lanternfall.protocol.records import FactsShipped
from lanternfall.records.facts import body_of, pack
from lanternfall.records.log import Kind
from lanternfall_lab.emulation.memory_log import MemoryLog
from lanternfall_lab.fuzz.api.clients import Client, Habit
from lanternfall_lab.fuzz.api.world import STORE, TENANTS, World


def world_of(rtt_ms=80, **schedulers):
    regions = tuple(
        Region(name=name, cloud="any", prefill_pods=0, decode_pods=2, schedulers=count)
        for name, count in schedulers.items()
    )
    links = tuple(
        Link(source=a, target=b, reserved_gbps=1, rtt_ms=rtt_ms) for a, b in permutations(schedulers, 2)
    )
    rest = {"profiles": {DEFAULT_PROFILE: Profile()}, "stores": 1, "controllers": 0, "tenants": TENANTS}
    return World(0, Fleet(name="world", regions=regions, links=links, **rest))


def client_of(world, tokens=100, allowed_s=50.0):
    body = {"prompt": [int(world.alphabet[tokens])], "max_tokens": tokens, "ignore_eos": True}
    body |= {"stream": True, "return_token_ids": True}
    return Client(world, Random(0), Habit.SILENT, body, allowed_s=allowed_s)


async def read(client, scheduler, event=None, for_s=None):
    """It leaves the connection open, as a proxy may."""
    headers = client.headers(event, is_latest=False, tries=0)
    call = client.world.call(scheduler, "POST /v1/completions", headers, client.body)
    with suppress(TimeoutError):
        await asyncio.wait_for(client.read(call, event[1] if event else 0), for_s)


async def look_up(client, scheduler):
    return await client.world.call(scheduler, f"GET /v1/requests/{client.id}", {}).json()


async def final(client, scheduler):
    async with asyncio.timeout(100):
        while not (answer := await look_up(client, scheduler)).get("final"):
            await asyncio.sleep(0.5)
    return answer


def test_a_completion_that_was_cut_off_is_not_reported_in_place_of_one_that_has_a_verdict():
    async def story(world):
        west = {name for name in world.nodes if name.startswith("west")}
        world.far_side = west
        await read(client := client_of(world), "west-scheduler-0", for_s=0.5)
        view = await world.records["west-scheduler-0"].views.view(read_unverified(client.id))
        first_open = min(view.facts, key=lambda fact: fact.step)  # Only that was shipped before the cut.
        await MemoryLog(world.store).append(Kind.FACTS, first_open.request.page, body_of([pack(first_open)]))
        await read(client, "east-scheduler-0", client.events[-1])
        assert (await final(client, "east-scheduler-0"))["decode_pod"].startswith("east")
        # The partition heals, and connections to the store are the last to come back.
        world.can_reach = lambda one, other: not (one in west and other == STORE)
        await asyncio.sleep(1)
        return await look_up(client, "west-scheduler-0")

    answer = world_of(east=2, west=2).run(story)
    assert "status" not in answer and answer["error"]["code"] == "ledger_unavailable"


def test_nor_are_its_pods_if_no_recorder_ever_heard_of_the_other():
    async def story(world):
        near, far = world.schedulers[0], world.schedulers[3]  # The second hosts no recorder.
        world.far_side = {far, STORE, world.pods[1]}
        await asyncio.sleep(3)
        await read(client := client_of(world), near, for_s=0.5)
        await read(client, far, client.events[-1])
        await asyncio.sleep(3)
        return await look_up(client, near), await look_up(client, far), world.pods[1]

    without, with_store, pod = world_of(here=4).run(story)
    assert (with_store["status"], with_store["decode_pod"]) == ("completed", pod)
    assert without.pop("error")["code"] == "ledger_unavailable"
    usage = with_store["usage"] | {"prompt_tokens_details": {"cached_tokens": None}}
    assert without == {"last_known": {"status": "completed", "error": None, "usage": usage}}


@pytest.mark.parametrize("rtt_ms", [20, 60, 150, 250])
@pytest.mark.parametrize(("home", "other"), permutations(["east", "west"]))
def test_a_client_that_outruns_the_copy_of_a_reply_completed_just_in_time_gets_its_end(rtt_ms, home, other):
    async def lose_the_end(world, tokens):
        first, second = (client_of(world, tokens, allowed_s=3.0) for _ in range(2))
        reading = asyncio.create_task(read(first, f"{home}-scheduler-0"))
        while len(first.tokens) < tokens and not reading.done():
            await asyncio.sleep(0.001)
        event = next(each for each in reversed(first.events) if each[1] < tokens)
        second.tokens = first.tokens[: event[1]]
        await read(second, f"{other}-scheduler-2", event)
        await reading
        assert second.tokens == first.tokens
        return first.ending, second.ending

    async def story(world):
        endings = set()
        for tokens in range(60, 130, 3):
            async with asyncio.timeout(3):
                endings.add(await lose_the_end(world, tokens))
        return endings

    endings = world_of(rtt_ms, east=3, west=3).run(story)
    assert endings == {("completed", "completed"), ("deadline_exceeded", "resume_timed_out")}


@pytest.mark.parametrize("habit", [Habit.SILENT, Habit.STOCK])
def test_an_error_that_its_client_heard_outlasts_a_scheduler_that_dies_just_after(habit):
    async def story(world):
        client = client_of(world, 200, allowed_s=3.0)
        client.habit = habit
        await read(client, "west-scheduler-2")
        await asyncio.sleep(0.001)
        world.kill("west-scheduler-2")
        await world.restart("west-scheduler-2")
        return client, await final(client, "east-scheduler-0")

    client, answer = world_of(east=2, west=3).run(story)
    assert (answer["status"], answer["error"]) == ("failed", client.ending)
    assert answer["usage"]["completion_tokens"] == len(client.tokens) > 0


def test_a_hang_up_is_final_soon_after_its_deadline_though_another_region_lost_two_disks():
    async def story(world):
        client = client_of(world, 500, allowed_s=20.0)
        headers = client.headers(None, is_latest=False, tries=0)
        call = world.call("east-scheduler-0", "POST /v1/completions", headers, client.body)
        with suppress(TimeoutError):
            await asyncio.wait_for(client.read(call, 0), 1)
        call.close()
        lost = "west-scheduler-0", "west-scheduler-1"
        for name in lost:
            world.kill(name)
            world.wipe(name)
        await asyncio.gather(*map(world.restart, lost))
        await asyncio.sleep(35)
        return client, await look_up(client, "east-scheduler-0")

    client, answer = world_of(east=2, west=2).run(story)
    assert (answer["status"], answer["final"], answer["usage_in_doubt"]) == ("unknown", True, True)
    assert answer["usage"]["completion_tokens"] >= len(client.tokens) > 0


@pytest.mark.parametrize(("first", "later"), [(300, 350), (350, 300), (300, 128_000), (128_000, 300)])
def test_a_resume_cuts_its_prompt_as_at_first_whatever_window_its_scheduler_knows(first, later):
    async def story(world):
        for name, tokens in ("east-scheduler-0", first), ("west-scheduler-0", later):
            [pool] = world.nodes[name].pools.values()
            pool.cluster_state.window_tokens = lambda tokens=tokens: tokens
        client = client_of(world)
        client.body |= {"prompt": list(map(int, world.alphabet[:400])), "truncate_prompt_tokens": -1}
        client.body["stream_options"] = {"include_usage": True}
        await read(client, "east-scheduler-0", for_s=0.5)
        await read(client, "west-scheduler-0", client.events[-1], for_s=0.5)
        await read(client, "west-scheduler-0", client.events[-1])
        return client

    client = world_of(east=2, west=2).run(story)
    assert (client.ending, client.wrongs, len(client.tokens)) == ("completed", [], 100)
    assert client.usage["prompt_tokens"] == min(first - 1, 400)


def test_a_final_answer_is_not_reopened_by_recorders_that_never_heard_that_the_log_has_its_facts():
    async def story(world):
        west = {name for name in world.nodes if name.startswith("west")}
        world.can_reach = lambda one, other: not (one in west and other == STORE)
        await asyncio.sleep(150)  # The other region's settlers stand in.
        for name in west:
            world.host(name).node.handlers[FactsShipped] = lambda *_: None
        client = client_of(world, tokens=5)
        reply = world.call("west-scheduler-0", "POST /v1/completions", {}, client.body | {"stream": False})
        client.id = (await reply.json())["id"]
        await final(client, "east-scheduler-0")
        world.can_reach = lambda one, other: (one in west) == (other in west)
        return await look_up(client, "west-scheduler-1")

    answer = world_of(east=2, west=2).run(story)
    assert "final" not in answer
    assert (answer["error"]["code"], answer["last_known"]["status"]) == ("ledger_unavailable", "completed")
