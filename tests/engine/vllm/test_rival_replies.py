"""Orders of connections, resumes and faults on engines that never make one reply twice.

Some are drawn from seeds, and some once went wrong. Each is judged by what its client really received.
"""

import asyncio
import time
from collections import Counter
from contextlib import suppress
from random import Random

import pytest

from lanternfall.api.resume.kept import CompletedReplies
from lanternfall.pod.replay import StoppedReply
from lanternfall.protocol.serving import Attach, Reply
from lanternfall.records.shipping import Shipper
from lanternfall.records.writer import Wait
from lanternfall.runtime.store import StoreAway
from lanternfall_lab.fuzz.api import checks
from lanternfall_lab.fuzz.api.clients import Client, Habit
from lanternfall_lab.fuzz.api.world import STORE, run_in_virtual_time

CLIENTS, DEADLINE_S, FAULTS_S, TOKEN_S = 24, 50, 20, 0.2
BODY = {"max_tokens": 80, "stream": True, "return_token_ids": True}
HABITS = [Habit.OURS, Habit.OURS, Habit.LATEST, Habit.SILENT, Habit.REWINDS, Habit.CARELESS]


async def cause_faults(world, clients, kinds, story):
    rng, until_s = world.rng, time.monotonic() + FAULTS_S
    while kinds and time.monotonic() < until_s:
        await asyncio.sleep(rng.uniform(0.5, 4))
        kind, name = rng.choice(kinds), rng.choice(world.schedulers)
        if kind == "partition":
            pods = rng.sample(world.pods, rng.choice([1, 2]))
            world.far_side = {name, *pods, *[STORE] * (rng.random() < 0.4)}
            story.append(f"{world.clock.now_s:7.3f} s  cuts off {sorted(world.far_side)}")
            world.far_side |= {client.name for client in clients if rng.random() < 0.5}
            for client in clients:
                client.lose_path(only_if_cut_off=rng.random() < 0.9)
            await asyncio.sleep(rng.uniform(0.2, 2))
            if rng.random() < 0.6:
                world.break_cut_links()
            await asyncio.sleep(rng.uniform(2, 10))
            if len(kinds) > 1 and rng.random() < 0.3 and (kind := kinds[-1]) in ("kill", "wipe"):
                await restart(world, name, kind, story)
            world.far_side = set()
            story.append(f"{world.clock.now_s:7.3f} s  heals")
            for client in rng.sample(clients, len(clients) // 2):
                client.lose_path(only_if_cut_off=False)
        elif kind == "engine":
            rng.choice(world.engines).breaks_after = rng.randrange(1, 30)
        else:
            await restart(world, name, kind, story)


async def restart(world, name, kind, story):
    story.append(f"{world.clock.now_s:7.3f} s  {kind}s {name}")
    world.kill(name)
    if kind == "wipe":
        world.wipe(name)
    await asyncio.sleep(world.rng.uniform(0.5, 3))
    await world.restart(name)


FAULTS = {
    "none": [],
    "partitions": ["partition", "partition", "engine"],
    "kills": ["partition", "partition", "engine", "kill"],
    "wipes": ["partition", "partition", "engine", "wipe"],
}


def judged(seed, faults):
    async def story(world):
        rng, told = world.rng, []
        world.token_s = 1.5 * TOKEN_S
        for engine in world.engines:
            engine.token_s = TOKEN_S * rng.uniform(0.5, 1.5)
        clients = [
            Client(
                world,
                Random(rng.random()),
                rng.choice(HABITS + [Habit.LIES] * 2 * (faults == "none")),
                BODY
                | {"prompt": [int(world.alphabet[number])]}
                | rng.choice([{}] * 5 + [{"seed": 7}, {"logprobs": 1}]),
                allowed_s=DEADLINE_S,
            )
            for number in range(CLIENTS)
        ]
        for client in clients:
            if rng.random() < 0.7:
                asyncio.get_running_loop().create_task(client.keep_looking_up())
        over = asyncio.ensure_future(asyncio.sleep(FAULTS_S / 2 + DEADLINE_S + 10))
        running = asyncio.gather(*(client.run(rng.uniform(0, FAULTS_S / 2)) for client in clients))
        await cause_faults(world, clients, FAULTS[faults], told)
        await asyncio.gather(running, over)
        # A client whose first tries were lost has a later deadline.
        await asyncio.sleep(max(client.deadline_s for client in clients if client.id) + 10 - time.monotonic())
        await asyncio.gather(*map(Client.look_up, clients))
        for client in clients:
            breaches = checks.judge(client)
            assert not breaches, "\n".join([*breaches, *sorted(told), checks.account_of(client)])
        return clients

    return [client for client in run_in_virtual_time(seed, story) if client.id]


@pytest.mark.parametrize("seed", range(4))
def test_with_no_fault_every_resume_succeeds_and_no_lie_gains_a_token(seed):
    clients = judged(seed, "none")
    assert all(client.answers[-1]["final"] for client in clients)
    assert {client.ending for client in clients if client.habit != Habit.LIES} <= {"completed", "left"}


@pytest.mark.parametrize("seed", range(12))
def test_after_partitions_our_clients_records_are_all_final_and_true(seed):
    ours = [client for client in judged(seed, "partitions") if client.habit == Habit.OURS]
    assert all(client.answers[-1]["final"] for client in ours)
    # Only plain sampling can go on without its pod, and not if tokens were lost on their way.
    endings = Counter(client.ending for client in ours if client.body.keys() == {*BODY, "prompt"})
    assert endings.total() - endings["completed"] - endings["left"] <= 1


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("faults", ["kills", "wipes"])
def test_what_a_scheduler_forgets_makes_no_record_wrong_unless_that_says_so(faults, seed):
    clients = judged(seed, faults)
    assert 2 * sum(client.answers[-1]["final"] for client in clients) > len(clients)


async def read_from(client, scheduler, mark, for_s, tries=0, is_latest=True):
    """One connection, from the event of that mark, which is closed after so long."""
    event = None if mark is None else client.events[mark]
    headers, position = client.headers(event, is_latest=is_latest, tries=tries), event[1] if event else 0
    call = client.world.call(scheduler, "POST /v1/completions", headers, client.body)
    with suppress(TimeoutError):
        await asyncio.wait_for(client.read(call, position), for_s)
    call.close()
    await asyncio.sleep(0.1)


def slow_client(world, habit=Habit.LIES):
    for engine in world.engines:
        engine.token_s = TOKEN_S
    return Client(world, Random(0), habit, BODY | {"prompt": [int(world.alphabet[0])]}, allowed_s=120)


def delay_messages(world, sender, delay_s):
    """Slows all that it sends to other schedulers."""
    host = world.host(sender)
    carry = host._carry

    def carry_slowly(_, to, message):
        world.clock.call_at(world.clock.now_s + delay_s * (to in world.schedulers), carry, host, to, message)

    host._carry = carry_slowly


def forget_replies(world):
    for name in world.pods:
        world.nodes[name].streams.replay_buffer.expire(float("inf"))


async def last_answer(client):
    await asyncio.sleep(140)
    await client.look_up()
    answer = client.answers[-1]
    return answer["status"], answer["final"], (answer["usage"] or {}).get("completion_tokens")


def test_a_client_that_goes_back_cannot_undo_its_bill():
    async def story(world):
        client, (one, other, _) = slow_client(world), world.schedulers
        await read_from(client, one, None, 1.5 * TOKEN_S)
        await read_from(client, one, 0, 2.5 * TOKEN_S)
        early_mark = len(client.events) - 1
        await read_from(client, one, 0, 30)
        assert client.ending == "completed"
        await asyncio.sleep(40)
        await read_from(client, other, early_mark, 1.5 * TOKEN_S)
        assert await last_answer(client) == ("completed", True, len(client.tokens))
        assert not client.wrongs

    run_in_virtual_time(0, story)


def test_going_back_among_many_connections_changes_no_token():
    async def story(world):
        client, (one, *_) = slow_client(world), world.schedulers
        await read_from(client, one, None, 1.5 * TOKEN_S)
        await read_from(client, one, -1, 3.5 * TOKEN_S)
        await read_from(client, one, 0, 0.001)  # It is gone before it has heard of the others.
        await asyncio.sleep(50)
        await read_from(client, one, 0, 30, is_latest=False)
        assert client.ending and not client.wrongs

    run_in_virtual_time(0, story)


def test_a_resume_that_waits_to_hear_of_a_rival_is_not_sent_a_kept_reply_at_the_last():
    judged(3038, "kills")


def test_a_stream_goes_on_though_its_pod_answers_with_another_connections_reply():
    async def story(world):
        for engine in world.engines:
            engine.token_s = TOKEN_S
        client = Client(
            world, Random(0), Habit.OURS, BODY | {"prompt": [int(world.alphabet[0])], "max_tokens": 5}
        )
        call = world.call(world.schedulers[0], "POST /v1/completions", {"X-Resumable": 1}, client.body)
        with suppress(TimeoutError):
            await asyncio.wait_for(client.read(call, 0), 3.5 * TOKEN_S)
        world.kill(world.schedulers[0])
        await asyncio.sleep(10)
        for name in world.pods:
            rival = Reply(client.id, b"", 5, False, 0, 60.0, "", attempt_number=0)
            world.nodes[name].streams.replay_buffer.keep(
                rival, StoppedReply(bytes(16)), world.host(name).now_s()
            )
        assert client.tokens
        client.deadline_s = time.monotonic() + 60
        while not client.ending:
            await client.try_once(may_break=False)
        return client

    client = run_in_virtual_time(0, story)
    assert (client.ending, checks.judge(client)) == ("completed", [])


@pytest.mark.parametrize("tries_before", [0, 1])
def test_a_try_that_arrives_after_the_one_that_its_client_reads_begins_no_rival(tries_before):
    async def story(world):
        for engine in world.engines:
            engine.token_s = TOKEN_S
        client = Client(world, Random(0), Habit.OURS, BODY | {"prompt": [int(world.alphabet[0])]})
        near, far, _ = world.schedulers

        def send(scheduler, tries):
            headers = {"X-Resumable": 1, "X-Call-Key": "key", "X-Sent-Before": tries, "X-Deadline-Ms": 60_000}
            return world.call(scheduler, "POST /v1/completions", headers, client.body)

        reading = asyncio.create_task(client.read(send(near, 2), 0))
        await asyncio.sleep(3 * TOKEN_S)
        idle = [name for name in world.pods if not world.nodes[name].jobs_now]
        world.far_side = {far, *idle}
        send(far, tries_before)
        await reading
        await asyncio.sleep(30)
        world.far_side = set()
        await asyncio.sleep(40)
        await client.look_up()
        return client

    client = run_in_virtual_time(0, story)
    assert (client.ending, client.answers[-1]["final"], checks.judge(client)) == (
        "completed",
        True,
        [],
    )


@pytest.mark.parametrize("late_tries", [1, 2, 3])
@pytest.mark.parametrize("can_be_served", [False, True])
def test_late_tries_that_know_only_of_each_other_are_no_part_of_the_reply(late_tries, can_be_served):
    """They can be served only from a recent event, and only where they can be recorded."""

    async def story(world):
        def outlasting_the_partition(body, *quirks, draw=world.engines[0].reply_to):
            while len(reply := draw(body, *quirks)) < body["max_tokens"]:
                pass
            return reply

        for engine in world.engines:
            engine.reply_to = outlasting_the_partition
        client, (near, far, _) = slow_client(world, Habit.OURS), world.schedulers
        await read_from(client, far, None, 1.5 * TOKEN_S)
        proxy = Client(
            world, Random(0), Habit.OURS, client.body, tokens=list(client.tokens), events=list(client.events)
        )
        await asyncio.sleep(0 if can_be_served else 40)
        world.far_side = {far, world.pods[0], *[STORE] * can_be_served}
        world.break_cut_links()
        await asyncio.sleep(5)
        await read_from(client, near, -1, 5, tries=late_tries)
        mark = len(proxy.events) - 1
        for tries in range(late_tries):
            await read_from(proxy, far, mark, 30 if tries == late_tries - 1 else 2, tries=tries)
        assert (client.ending, proxy.ending) == ("", "completed" if can_be_served else "")
        assert (client.tokens[: len(proxy.tokens)] != proxy.tokens) == can_be_served
        world.far_side = set()
        await asyncio.sleep(5)
        await read_from(client, near, -1, 30)
        assert (client.ending, client.wrongs) == ("completed", [])
        assert await last_answer(client) == ("completed", True, len(client.tokens))

    run_in_virtual_time(0, story)


@pytest.mark.parametrize("left_s", [1.5, 1.6, 2.1])
def test_a_resume_with_little_time_to_hear_of_a_completion_cannot_undo_it(left_s, monkeypatch):
    async def story(world):
        client, (near, far, _) = slow_client(world, Habit.OURS), world.schedulers
        deadline_s = time.monotonic() + 120
        await read_from(client, far, None, 1.5 * TOKEN_S)
        mark = len(client.events) - 1
        await read_from(client, near, mark, 30)
        whole = list(client.tokens)
        assert client.ending == "completed"
        await asyncio.sleep(deadline_s - left_s - time.monotonic())
        for engine in world.engines:
            engine.token_s = 0.01
        for name in world.schedulers:  # They are 250 ms apart from now on, as is the store.
            delay_messages(world, name, 0.125)
        world.store_delay_s = 0.125
        await read_from(client, far, mark, 3, tries=9)
        assert await last_answer(client) == ("completed", True, len(whole))
        assert not client.wrongs

    monkeypatch.setattr(CompletedReplies, "keep", lambda *_: "")
    run_in_virtual_time(0, story)


@pytest.mark.parametrize("left_s", [1.6, 1.75, 2.1])
def test_nor_can_one_from_an_earlier_event_while_the_completion_is_on_its_way(left_s, monkeypatch):
    async def story(world):
        client, (near, far, _) = slow_client(world), world.schedulers
        deadline_s, can_reach, io = time.monotonic() + 120, world.can_reach, world.nodes[far].io
        await read_from(client, near, None, 0.1)
        await asyncio.sleep(30)
        reading = asyncio.create_task(read_from(client, far, 0, 30, is_latest=False))
        await asyncio.sleep(4 * TOKEN_S)
        # From now on only its messages tell of the completion. They take 250 ms, and its ending does not wait.
        world.can_reach = lambda *ends: {*ends} != {far, STORE} and can_reach(*ends)
        delay_messages(world, far, 0.25)
        writer = world.records[far].writer

        def end_at_once(fact, then, **_):
            writer.record(fact)
            io.call_at(0, then)
            return Wait(None)

        writer.end = end_at_once
        await reading
        whole = list(client.tokens)
        assert client.ending == "completed"
        await asyncio.sleep(deadline_s - left_s - time.monotonic())
        for engine in world.engines:
            engine.token_s = 0.01
        await read_from(client, near, 0, 3, is_latest=False)
        world.can_reach = can_reach
        assert await last_answer(client) == ("completed", True, len(whole))
        assert not client.wrongs

    monkeypatch.setattr(CompletedReplies, "keep", lambda *_: "")
    run_in_virtual_time(0, story)


def test_a_restarted_scheduler_does_not_overlook_a_resume_that_it_crashed_with(monkeypatch):
    async def refuse(*_):
        raise StoreAway

    async def story(world):
        client, name = slow_client(world, Habit.REWINDS), world.schedulers[0]
        monkeypatch.setattr(Shipper, "ship", refuse)  # So its facts are only on the recorders' disks.
        await read_from(client, name, None, 0.1)
        await asyncio.sleep(30)
        reading = asyncio.create_task(read_from(client, name, 0, 30, is_latest=False))
        await asyncio.sleep(4 * TOKEN_S)
        world.kill(name)
        await reading
        assert client.tokens and not client.ending
        await asyncio.sleep(30)
        forget_replies(world)
        monkeypatch.undo()
        await world.restart(name)
        await asyncio.sleep(8)
        await read_from(client, name, 0, 30, is_latest=False)
        assert not client.wrongs

    run_in_virtual_time(0, story)


def test_nor_one_that_its_old_disk_lacks():
    async def story(world):
        client, name, can_reach = slow_client(world, Habit.REWINDS), world.schedulers[0], world.can_reach
        world.can_reach = lambda *ends: STORE not in ends and can_reach(*ends)
        await read_from(client, name, None, 0.1)
        await asyncio.sleep(1)
        backup = dict(world.disks[name].files)
        world.can_reach = can_reach
        await asyncio.sleep(30)
        await read_from(client, name, 0, 4 * TOKEN_S, is_latest=False)
        await asyncio.sleep(30)
        forget_replies(world)
        world.kill(name)
        world.disks[name].files = backup
        await world.restart(name)
        await asyncio.sleep(8)
        await read_from(client, name, 0, 30, is_latest=False)
        assert not client.wrongs

    run_in_virtual_time(0, story)


def test_a_resume_is_not_sent_an_older_attempt_while_the_one_on_record_is_prefilled():
    async def story(world):
        client, (one, other, _), engine = slow_client(world, Habit.SILENT), world.schedulers, world.engines[0]
        for spare in world.engines[1:]:
            spare.is_dead = True
        await asyncio.sleep(3)
        headers = client.headers(None, is_latest=False, tries=0)
        reading = asyncio.create_task(
            client.read(world.call(one, "POST /v1/completions", headers, client.body), 0)
        )
        await asyncio.sleep(4 * TOKEN_S)
        world.far_side = {
            world.pods[0]
        }  # Its attempt runs on meanwhile, and makes tokens that nobody is sent.
        world.break_cut_links()
        await asyncio.sleep(0.6)
        world.far_side = set()
        engine.prefill_s = 1.0
        async with asyncio.timeout(20):
            while len(engine.calls[-1]["prompt"]) == 1:
                await asyncio.sleep(0.01)
        await asyncio.sleep(0.3)  # Its pod has granted it by then, which puts it on record.
        reading.cancel()
        had = list(client.tokens)
        await read_from(client, other, -1, 0.5, is_latest=False)
        assert client.tokens == had  # The attempt that it goes on with has made no token yet.

    run_in_virtual_time(0, story)


def test_a_completion_is_in_doubt_if_a_later_resume_was_told_of_an_error():
    async def story(world):
        client, (one, other, third) = slow_client(world, Habit.SILENT), world.schedulers
        for engine in world.engines:
            engine.prefill_s = 5.0
        headers = client.headers(None, is_latest=False, tries=0)
        with suppress(TimeoutError):
            await asyncio.wait_for(
                client.read(world.call(one, "POST /v1/completions", headers, client.body), 0), 0.3
            )
        world.kill(one)
        await asyncio.sleep(1)
        headers = client.headers(client.events[0], is_latest=False, tries=0)
        world.call(other, "POST /v1/completions", headers, client.body)  # Nobody reads this one.
        await asyncio.sleep(1)
        await read_from(client, third, 0, 30, is_latest=False)
        await world.restart(one)
        await last_answer(client)
        assert not checks.judge(client)

    run_in_virtual_time(0, story)


def test_a_finished_reply_outlives_its_scheduler_though_the_copy_went_into_a_partition():
    async def story(world):
        client, (one, keeper, third) = slow_client(world, Habit.SILENT), world.schedulers
        world.far_side = {keeper}
        await read_from(client, one, None, 30)
        whole, mark = list(client.tokens), len(client.events) // 2
        assert client.ending == "completed" and not world.kept[keeper].recall(client.id)
        world.kill(one)
        world.break_cut_links()
        world.far_side = set()
        await asyncio.sleep(45)
        assert not world.kept[keeper].recall(client.id)
        client.ending = ""
        await read_from(client, third, mark, 30, is_latest=False)
        assert (client.ending, client.tokens, client.wrongs) == ("completed", whole, [])

    run_in_virtual_time(0, story)


def test_an_attempt_that_is_claimed_during_its_prefill_makes_no_rival():
    async def story(world):
        client, (one, other, _) = slow_client(world, Habit.OURS), world.schedulers
        for engine in world.engines:
            engine.prefill_s = 3.0
        unread = world.call(
            one, "POST /v1/completions", client.headers(None, is_latest=False, tries=0), client.body
        )
        with suppress(TimeoutError):
            await asyncio.wait_for(client.read(unread, 0), 0.5)
        await read_from(client, other, 0, 40, tries=1)
        assert await last_answer(client) == ("completed", True, len(client.tokens))
        answer = client.answers[-1]
        assert [step["scheduler"] for step in answer["timeline"] if step["event"] == "completed"] == [other]
        assert "usage_in_doubt" not in answer

    run_in_virtual_time(0, story)


@pytest.mark.parametrize("is_stopped", [False, True], ids=["still running", "stopped meanwhile"])
def test_a_resume_from_the_first_event_whose_claim_is_lost_begins_no_other_reply(is_stopped):
    async def story(world):
        client, (one, other, _) = slow_client(world, Habit.REWINDS), world.schedulers
        unread = world.call(
            one, "POST /v1/completions", client.headers(None, is_latest=False, tries=0), client.body
        )
        with suppress(TimeoutError):
            await asyncio.wait_for(client.read(unread, 0), 4 * TOKEN_S)
        (pod,) = [name for name in world.pods if world.nodes[name].streams.by_attempt]
        streams, had = world.nodes[pod].streams, list(client.tokens)
        handlers = world.nodes[pod].handlers
        on_attach, handlers[Attach] = handlers[Attach], lambda *_: None
        resuming = asyncio.create_task(read_from(client, other, 0, 30, is_latest=False))
        await asyncio.sleep(1)
        if is_stopped:
            world.kill(one)
            streams.cancel(*streams.by_attempt)
        handlers[Attach] = on_attach
        await resuming
        assert had and (client.ending, client.wrongs) == ("completed", [])

    run_in_virtual_time(0, story)


def test_a_wrong_clock_that_no_peer_has_confirmed_ends_no_resume():
    async def story(world):
        client, name = slow_client(world, Habit.OURS), world.schedulers[0]
        await read_from(client, name, None, 4 * TOKEN_S)
        for each in world.schedulers:
            world.kill(each)
        await world.restart(name)
        world.set_wall_clock(name, 30_000)
        await read_from(client, name, -1, 2)
        assert not client.ending
        world.set_wall_clock(name, 0)
        await read_from(client, name, -1, 40, tries=2)
        assert (client.ending, client.wrongs) == ("completed", [])

    run_in_virtual_time(0, story)
