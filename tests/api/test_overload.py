"""A scheduler that has more work than CPU time serves what it can on time, and refuses the rest at the headers."""

import asyncio
import time
from collections import Counter
from itertools import pairwise
from random import Random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from lanternfall.api import server
from lanternfall.api.http.request import HttpRequest
from lanternfall.api.overload import GATHER_S, MAX_QUEUED, CpuGate
from lanternfall.api.tenants.cpu import CpuBudget
from lanternfall.config.fleet import Fleet, Region
from lanternfall.config.tenants import Tenant, key_digest
from lanternfall_lab.fuzz.api.clients import Client, Habit
from lanternfall_lab.fuzz.api.floods import READ_S, REQUEST_S, short_of_cpu
from lanternfall_lab.fuzz.api.world import TENANTS, World
from tests.api.rig import completion, expected

CAPACITY = 1 / REQUEST_S
ON_TIME_S = 0.5
CROWD = tuple(Tenant(name=f"t{n}", key_sha256=(key_digest(b"t%d" % n),)) for n in range(10_000))


def run(story, tenants=TENANTS, schedulers=1):
    """The first scheduler is short of CPU."""

    async def tell(world):
        with short_of_cpu(world.host(world.schedulers[0])):
            await story(world)

    region = Region(name="here", cloud="any", prefill_pods=0, decode_pods=2, schedulers=schedulers)
    World(0, Fleet(name="small", regions=(region,), stores=1, controllers=0, tenants=tenants)).run(tell)


async def ask(world, tenant, scheduler=0):
    sent_s = time.monotonic()
    body = {"prompt": [1, 2, 3], "max_tokens": 1}
    call = world.call(world.schedulers[scheduler], "POST /v1/completions", {}, body, tenant)
    await call.json()
    is_good = call.status == 200 and time.monotonic() - sent_s < ON_TIME_S
    return SimpleNamespace(sent_s=sent_s, is_good=is_good, status=call.status, headers=call.headers)


async def ask_as_sdks_do(world, tenant, scheduler=0):
    """Its answer is good only if the first try's was."""
    answer = await ask(world, tenant, scheduler)
    for _ in range(2):
        if answer.status == 429 and answer.headers.get("x-should-retry") != "false":
            await asyncio.sleep(int(answer.headers["retry-after-ms"]) / 1000)
            again = await ask(world, tenant, scheduler)
            answer.status, answer.headers = again.status, again.headers
    return answer


async def offer(world, times, seconds, tenants=("ada",), scheduler=0, ask=ask):
    """Returns the future answers as soon as the last request has been sent."""
    rng, until_s, calls = Random(repr((times, scheduler))), time.monotonic() + seconds, []
    while time.monotonic() < until_s:
        calls.append(asyncio.create_task(ask(world, rng.choice(tenants), scheduler)))
        await asyncio.sleep(rng.expovariate(times * CAPACITY))
    return asyncio.gather(*calls)


async def offer_together(world, *loads):
    return [await each for each in await asyncio.gather(*(offer(world, *load) for load in loads))]


@pytest.mark.parametrize(("times", "tenants"), [(2, 1), (4, 1), (10, 1), (10, 2), (10, 10_000)])
def test_an_overloaded_scheduler_serves_nearly_all_that_it_can_and_recovers_at_once(times, tenants):
    async def story(world):
        names, start_s = [each.name for each in CROWD[:tenants]], time.monotonic()
        during = await offer(world, times, 8, names)
        after = await offer(world, 0.5, 3, names)
        good = sum(each.is_good and each.sent_s > start_s + 2 for each in await during)
        assert good >= 0.8 * CAPACITY * 6
        assert {each.status for each in await during} == {200, 429}
        assert all(each.is_good for each in await after if each.sent_s > start_s + 9)
        assert world.servers[world.schedulers[0]].quotas.buffered_bytes.used == 0

    run(story, CROWD[:tenants])


@pytest.mark.parametrize(("times", "tenants"), [(2, 10_000), (5, 1), (5, 10_000), (10, 10_000)])
def test_the_retries_of_sdks_do_not_defeat_it(times, tenants):
    async def story(world):
        names, start_s = [each.name for each in CROWD[:tenants]], time.monotonic()
        answers = await (await offer(world, times, 14, names, ask=ask_as_sdks_do))
        settled = [each for each in answers if each.sent_s > start_s + 8]
        assert sum(each.is_good for each in settled) >= 0.8 * CAPACITY * 6
        assert all("retry-after" in each.headers for each in settled if each.status == 429)

    run(story, CROWD[:tenants])


@pytest.mark.parametrize(
    ("gathers", "apart_s", "turns"), [(True, 0.007, 25), (True, 0.04, 100), (False, 0.007, 100)]
)
def test_a_loaded_scheduler_serves_close_requests_together_and_keeps_none_waiting_long(
    gathers, apart_s, turns
):
    async def story(world):
        gate, cpu, times = CpuGate(), CpuBudget(1.0), []
        gate.gathers = gathers
        for _ in range(100):
            gate.submit(
                cpu, now_s := time.monotonic(), lambda _, at_s=now_s: times.append((at_s, time.monotonic()))
            )
            await asyncio.sleep(apart_s)
        await asyncio.sleep(GATHER_S)
        assert len(times) == 100 and max(served_s - at_s for at_s, served_s in times) <= GATHER_S
        assert len({round(served_s, 4) for _, served_s in times}) == pytest.approx(turns, abs=2)

    run(story)


def test_a_brief_shortage_is_retried_even_after_a_lasting_one():
    async def story(world):
        await (await offer(world, 5, 5))
        await asyncio.sleep(2)
        refusals = [each for each in await (await offer(world, 5, 2)) if each.status == 429]
        assert refusals and not any("x-should-retry" in each.headers for each in refusals)

    run(story)


def test_an_overload_of_a_minute_ends_no_worse_than_it_began():
    async def story(world):
        names, start_s = ["t0", "t1"], time.monotonic()
        during = await offer(world, 5, 60, names)
        after = await offer(world, 0.5, 3, names)
        assert (
            sum(each.is_good and each.sent_s > start_s + 40 for each in await during) >= 0.8 * CAPACITY * 20
        )
        assert all(each.is_good for each in await after if each.sent_s > start_s + 61)

    run(story, CROWD[:2])


@pytest.mark.parametrize(("burst", "refused"), [(200, False), (MAX_QUEUED + 200, True)])
def test_a_burst_is_served_whole_if_the_queue_can_hold_it(burst, refused):
    async def story(world):
        world.host(world.schedulers[0]).read_s = 0.0
        answers = await asyncio.gather(*(ask(world, "ada") for _ in range(burst)))
        statuses = Counter(each.status for each in answers)
        assert statuses.keys() == ({200, 429} if refused else {200})

    run(story, TENANTS[:1])


@pytest.mark.parametrize("light", [0.05, 0.25])
def test_a_light_tenant_is_served_on_time_beside_a_flood(light):
    async def story(world):
        _, answers = await offer_together(world, (10, 10, ["t0"]), (light, 10, ["t1"]))
        assert all(each.is_good for each in answers)

    run(story, CROWD[:2])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a connection is read before it can show a key")
def test_a_light_tenant_is_served_on_time_beside_more_connections_than_can_be_read():
    async def story(world):
        _, answers = await offer_together(world, (2 * REQUEST_S / READ_S, 1, ["no key"]), (0.25, 1, ["t1"]))
        assert all(each.is_good for each in answers)

    run(story, CROWD[:2])


def test_floods_share_the_scheduler_by_weight_and_not_by_size():
    async def story(world):
        loads = [(times, 10, [f"t{n}"]) for n, times in enumerate((1, 1.1, 2, 5))]
        heavy, *others = [sum(each.is_good for each in some) for some in await offer_together(world, *loads)]
        assert others == pytest.approx([heavy / 2] * 3, rel=0.25)

    run(story, (replace(CROWD[0], weight=2), *CROWD[1:4]))


def test_accepted_streams_keep_their_pace_and_can_resume_during_their_own_tenants_flood():
    async def story(world):
        body = {
            "prompt": [1, 2],
            "max_tokens": 400,
            "ignore_eos": True,
            "stream": True,
            "return_token_ids": True,
        }
        moving = Client(world, Random(0), Habit.OURS, body)
        first = world.call(world.schedulers[0], "POST /v1/completions", {"X-Resumable": 1}, body)
        steady, lines_s = world.call(world.schedulers[0], "POST /v1/completions", {}, body), []
        await asyncio.sleep(0.2)

        async def move():
            asyncio.get_running_loop().call_later(3, first.close)
            await moving.read(first, 0)
            moving.deadline_s = time.monotonic() + 30
            await moving.try_once(may_break=False)

        others = asyncio.gather(move(), offer(world, 10, 6))
        while (line := await steady.lines.get()) is not None:
            lines_s += [time.monotonic()] * line.startswith(b"data")
        await others
        assert max(later - earlier for earlier, later in pairwise(lines_s)) < 0.4 < lines_s[-1] - lines_s[0]
        assert (moving.ending, len(moving.tokens), moving.wrongs) == ("completed", 400, [])

    run(story)


@pytest.mark.parametrize(("neighbours_load", "hint"), [(0.2, "here"), (4, None)])
def test_a_refusal_sends_its_client_elsewhere_only_if_there_is_room_there(neighbours_load, hint):
    async def story(world):
        start_s = time.monotonic()
        with short_of_cpu(world.host(world.schedulers[1])):
            answers, _ = await offer_together(world, (4, 5), (neighbours_load, 5, ["ada"], 1))
        refusals = [each for each in answers if each.status == 429 and each.sent_s > start_s + 2]
        assert {each.headers.get("x-move-to") for each in refusals} == {hint}
        assert all("retry-after" in each.headers for each in refusals)

    run(story, schedulers=2)


async def test_a_resume_goes_first_in_its_tenants_queue():
    budget, order, done = CpuBudget(1.0), [], asyncio.Event()
    for name in ("new", "resume", "later resume"):
        budget.wait(lambda name=name: order.append(name), None if name == "new" else 600.0)
    budget.wait(done.set)
    await done.wait()
    assert order == ["resume", "later resume", "new"]


async def test_a_refusal_keeps_no_body_and_leaves_its_connection_usable(site, monkeypatch):
    listener, kept = site.api_server.listener, []
    with monkeypatch.context() as overloaded:
        overloaded.setattr(listener.gate, "admits", lambda cpu: False)
        overloaded.setattr("lanternfall.api.tenants.quotas.PoolUsage.add", lambda _, size: kept.append(size))
        assert (await site.open(completion(user="x" * 200_000))).response.status_code == 429
    assert max(kept) == 1  # The connection.
    assert (await site.run(completion())).tokens == expected([1, 2, 3], 20)
    assert [connection.responses for connection in listener.connections] == [2]


async def test_a_slow_round_of_keep_alives_is_not_repeated_for_each_request_that_waited(rig, monkeypatch):
    def sweep_slowly(now_s):
        sweeps.append(now_s)
        clock.skipped_s += 10

    api_server, sweeps = (await rig.start()).api_server, []
    clock = SimpleNamespace(skipped_s=1.0, monotonic=lambda: time.monotonic() + clock.skipped_s)
    with monkeypatch.context() as starved:
        starved.setattr(server, "time", clock)
        starved.setattr(api_server.streams, "sweep", sweep_slowly)
        for _ in range(100):
            assert api_server._is_wanted(SimpleNamespace(has_hung_up=lambda: False), HttpRequest(0.0))
    assert len(sweeps) == 1
