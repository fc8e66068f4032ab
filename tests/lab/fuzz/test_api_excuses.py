"""A fault excuses only what it touched. Most tests spoil the notes of one run, in which a scheduler crashed."""

import asyncio
from copy import deepcopy
from dataclasses import replace
from random import Random

import pytest

from lanternfall.api.resume import rules
from lanternfall.records.writer import Writer
from lanternfall_lab.fuzz.api import bills, checks
from lanternfall_lab.fuzz.api.clients import Client, Habit
from lanternfall_lab.fuzz.api.world import run_in_virtual_time

TOKENS = 20


class Prefers(Random):
    def __init__(self, scheduler):
        super().__init__(0)
        self.scheduler = scheduler

    def choice(self, options):
        return self.scheduler if self.scheduler in options else options[0]


def client_at(world, number, habit):
    body = {"prompt": [int(world.alphabet[number])] * (number + 1), "max_tokens": TOKENS, "seed": 7}
    body |= {"stream": True, "return_token_ids": True}
    return Client(world, Prefers(world.schedulers[number]), habit, body, allowed_s=20)


@pytest.fixture(scope="module")
def clients():
    """One reply completes. The other's scheduler then crashes in the middle of it."""

    async def story(world):
        world.set_token_s(0.25)
        spared, struck = client_at(world, 0, Habit.OURS), client_at(world, 1, Habit.STOCK)
        await spared.try_once(may_break=False)
        spared.ended_s = world.witness.now_s()
        reading = asyncio.create_task(struck.try_once(may_break=False))
        while len(struck.tokens) < 3:
            await asyncio.sleep(0.01)
        world.kill(world.schedulers[1])
        await reading
        struck.ending = "left"
        await world.restart(world.schedulers[1])
        await asyncio.sleep(40)
        await asyncio.gather(spared.look_up(), struck.look_up())
        return spared, struck

    return run_in_virtual_time(0, story)


def told(client, tokens=None, **fields):
    """Returns the client with another final answer."""
    answer = deepcopy(client.answers[-1]) | fields
    if tokens is not None:
        answer["usage"]["completion_tokens"] = tokens
    return replace(client, look_ups=[client.look_ups[-1]._replace(answer=answer)])


def named(client):
    breaches = checks.judge(client) + bills.judge(checks.purchase_of(client), client.answers[-1:], ())
    return {breach.partition(":")[0] for breach in breaches}


def test_the_true_notes_pass_and_only_the_struck_request_is_in_doubt(clients):
    assert [named(client) for client in clients] == [set(), set()]
    assert [client.answers[-1].get("usage_in_doubt") for client in clients] == [None, True]


@pytest.mark.parametrize("ending", ["engine_error", "resume_mismatch", "deadline_exceeded"])
def test_a_crash_elsewhere_excuses_no_error(clients, ending):
    assert named(replace(told(clients[0], status="failed"), ending=ending)) == {"failed"}


def test_nor_a_missing_ending_or_a_silence(clients):
    spared = clients[0]
    assert named(replace(spared, ending="lost")) == {"lost"}
    assert named(replace(spared, silences=[(spared.connections[0].scheduler, spared.ended_s)])) == {"lost"}


def test_nor_a_doubt(clients):
    assert named(told(clients[0], usage_in_doubt=True)) == {"doubt"}


def test_no_crash_excuses_a_late_verdict_once_the_scheduler_is_back(clients):
    assert all(checks.judge(client, is_late=True) for client in clients)


@pytest.mark.parametrize("status", [429, 503])
def test_a_scheduler_that_nothing_hinders_answers_a_look_up(clients, status):
    (final,) = clients[0].look_ups
    refused = final._replace(status=status, answer={"error": {"code": "any"}})
    assert named(replace(clients[0], look_ups=[refused, final])) == {"untrue"}


def test_a_bill_in_doubt_has_no_more_tokens_than_were_written(clients):
    assert named(told(clients[1], tokens=len(clients[1].tokens) + 1)) == {"billed"}


def test_a_doubt_does_not_hide_that_a_whole_reply_is_billed_for_nothing(clients):
    assert "untrue" in named(told(clients[0], tokens=0, usage_in_doubt=True))


def test_a_request_that_died_with_its_scheduler_still_has_a_record(clients):
    assert bills.judge(checks.purchase_of(clients[1]), [], {clients[1].id})


def test_a_try_that_got_nothing_is_not_billed_unless_its_client_hung_up(clients):
    unheard = told(clients[0], tokens=0, id="another", status="cancelled").answers
    assert bills.judge(checks.purchase_of(clients[0]), clients[0].answers + unheard, ())


@pytest.mark.parametrize(("lied_at", "is_wrong"), [(None, True), (2, True), (1, False)])
def test_a_liars_tokens_may_change_only_from_where_it_lied(clients, lied_at, is_wrong):
    liar = replace(clients[0], habit=Habit.LIES, tokens=[5, 6, 7], wrongs=[], lied_at=lied_at)
    liar._take({"id": liar.id, "model": liar.model, "choices": [{"token_ids": [8]}]}, 1)
    assert bool(liar.wrongs) == is_wrong


async def read_for(client, seconds):
    reading = asyncio.create_task(client.try_once(may_break=False))
    await asyncio.sleep(seconds)
    client.connections[-1].call.hang_up()
    await reading


async def go_back_without_its_pod(world):
    client = client_at(world, 0, Habit.REWINDS)
    await read_for(client, 1.2)
    world.kill(client.runs[0].pod)
    await client.try_once(may_break=False)
    return client


async def resume_where_nothing_is_saved(world):
    client, other = client_at(world, 0, Habit.OURS), world.schedulers[1]
    await read_for(client, 0.6)
    world.far_side, client.rng = {other, client.name, *world.pods}, Prefers(other)
    await read_for(client, 0.6)
    world.kill(other)
    world.wipe(other)
    world.far_side, client.ending = set(), "left"
    await world.restart(other)
    return client


async def pretend_to_save(*_, **__):
    return True


@pytest.mark.parametrize(
    ("check", "play", "owner", "name", "bug"),
    [
        ("wrong", go_back_without_its_pod, rules, "standing", lambda legs: legs[-1:]),
        ("untrue", resume_where_nothing_is_saved, Writer, "save", pretend_to_save),
    ],
    ids=["a resume overlooks other connections", "a resume is served unsaved"],
)
def test_a_planted_bug_that_needs_one_order_of_faults_is_caught(monkeypatch, check, play, owner, name, bug):
    async def story(world):
        world.set_token_s(0.25)
        client = await play(world)
        await asyncio.sleep(40)
        await client.look_up()
        return named(client)

    assert not run_in_virtual_time(0, story)
    monkeypatch.setattr(owner, name, bug)
    assert check in run_in_virtual_time(0, story)
