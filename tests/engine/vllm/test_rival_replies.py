"""Seeded orders of connections, resumes and faults, judged by what each client really received.

A client may leave a connection without its scheduler noticing, as behind a proxy. That connection then goes on,
perhaps with another reply, while the client resumes on the other side of a partition.
"""

import asyncio
import json
import shutil
import time
from array import array
from base64 import b64encode
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from random import Random
from typing import Any

import pytest

from lanternfall.api.request_log import resumes
from lanternfall.api.resume.kept import CompletedReplies
from lanternfall.protocol.peers import AskOutcome, TellOutcome
from lanternfall.protocol.tokens import GOES_ON
from lanternfall_lab.fuzz.api.pipes import Exchange
from lanternfall_lab.fuzz.api.world import STORE, World, run_in_virtual_time
from tests.api.rig import TOKENIZER

CLIENTS, DEADLINE_S, FAULTS_S, TOKEN_S = 24, 50, 20, 0.2
BODY = {"max_tokens": 80, "stream": True, "return_token_ids": True}
# What a client does when it resumes.
OURS = "ours: it has a call key, counts its tries, and says that its event is its latest"
LATEST = "says that its event is its latest"
SILENT = "does not say so"
REWINDS = "resumes from any event"
MIXES = "mixes those, truthfully"
LIES = "lies: it calls any event its latest, in the hope of tokens that are not billed"


@dataclass
class Client:
    world: World
    rng: Random
    habit: str
    body: dict[str, Any]
    id: str = ""
    tokens: list[int] = field(default_factory=list)  # All that it has ever received, by position.
    marks: list[tuple[str, int]] = field(default_factory=list)
    ending: str = ""  # `completed`, an error's code, or `left`.
    answers: list[dict[str, Any]] = field(default_factory=list)
    wrongs: list[str] = field(default_factory=list)
    story: list[str] = field(default_factory=list)
    resumes: int = 0
    _reading: tuple[str, asyncio.Timeout] | None = None

    @property
    def name(self) -> str:
        return str(self.body["prompt"][0])

    def lose_path(self, only_if_cut_off: bool) -> None:
        if self._reading and not self._reading[1].expired():
            scheduler, timeout = self._reading
            if not (only_if_cut_off and self.world.can_reach(self.name, scheduler)):
                timeout.reschedule(time.monotonic() + self.rng.uniform(0, 1.5))

    async def run(self) -> None:
        await asyncio.sleep(self.rng.uniform(0, FAULTS_S / 2))
        until_s, breaks = time.monotonic() + DEADLINE_S, self.rng.randrange(5)
        while not self.ending:
            await self._try(may_break=breaks > 0)
            breaks -= 1
            gives_up = not self.id or time.monotonic() > until_s or self.rng.random() < 0.05
            self.ending = self.ending or "left" * gives_up
            await asyncio.sleep(self.rng.choice([0.01, 0.3, 0.3, 2, 5] + [11] * 3 * (self.habit == LIES)))

    async def _try(self, may_break: bool) -> None:
        rng, position = self.rng, 0
        headers: dict[str, Any] = {"X-Resumable": 1, "X-Deadline-Ms": 1000 * DEADLINE_S}
        if self.habit == OURS:
            headers["X-Call-Key"] = self.body["prompt"][0]
        if self.marks:
            rewinds = self.habit in (REWINDS, LIES) or (self.habit == MIXES and rng.random() < 0.4)
            event_id, position = rng.choice(self.marks) if rewinds else self.marks[-1]
            text = b64encode(array("I", self.tokens[:position]).tobytes()).decode()
            headers |= {"Last-Event-ID": event_id, "X-Delivered-Text": text}
            is_latest = self.habit != SILENT and not rewinds and position == len(self.tokens)
            headers["X-Is-Latest"] = int(is_latest or self.habit == LIES)
            headers["X-Sent-Before"], self.resumes = self.resumes * (self.habit == OURS), self.resumes + 1
        scheduler = rng.choice(
            [each for each in self.world.schedulers if self.world.can_reach(self.name, each)]
        )
        connect = partial(self.world.call, scheduler, "POST /v1/completions", headers, self.body)
        self._note(f"asks {scheduler} from {position}, latest: {headers.get('X-Is-Latest')}")
        if may_break and self.marks and rng.random() < 0.08:
            asyncio.get_running_loop().call_later(delay_s := rng.uniform(1, 6), connect)
            self._note(f"gives that up, and it takes {delay_s:.2f} s to arrive")
            return
        call = connect()
        how = rng.choice(["soon"] * 4 + ["at the end", "unheard"]) if may_break else "never"
        if how == "unheard" and self.marks:
            await asyncio.sleep(0.6)
        else:
            with suppress(TimeoutError):
                async with asyncio.timeout(rng.uniform(0.2, 5) if how == "soon" else DEADLINE_S) as timeout:
                    self._reading = scheduler, timeout
                    await self._read(call, position, loses_the_end=how == "at the end")
            self._reading = None
        is_noticed = rng.random() < 0.6 and self.world.can_reach(self.name, scheduler)
        self._note(f"has {len(self.tokens)}, {self.ending or how}, {'closes' if is_noticed else 'goes'}")
        if is_noticed:
            call.close()

    async def _read(self, call: Exchange, position: int, loses_the_end: bool) -> None:
        event_id = ""
        while (line := await call.lines.get()) is not None:
            name, _, value = line.decode().partition(": ")
            if name == "id":
                event_id = value
                if loses_the_end and value.split(".")[-2] != "0" and self.rng.random() < 0.7:
                    return
            elif value == "[DONE]":
                self.ending = "" if loses_the_end else "completed"
                if position != len(self.tokens):
                    self.wrongs.append("a reply ended before tokens that were received")
            elif name == "data" and "error" in (event := json.loads(value)):
                self.ending = event["error"]["code"]
            elif name == "data":
                self.id, tokens = event["id"], event["choices"][0].get("token_ids", [])
                if self.tokens[position : position + len(tokens)] != tokens[: len(self.tokens) - position]:
                    self.wrongs.append("a token was changed")
                self.tokens += tokens[len(self.tokens) - position :]
                position += len(tokens)
                self.marks += [(event_id, position)] * bool(event_id)
                event_id = ""

    def _note(self, what: str) -> None:
        self.story.append(f"{time.monotonic():.2f} {what}")

    async def look_up(self) -> None:
        if self.id:
            call = self.world.call(self.rng.choice(self.world.schedulers), f"GET /v1/requests/{self.id}", {})
            if (line := await call.lines.get()) and "status" in (answer := json.loads(line)):
                self.answers.append(answer)

    async def keep_looking_up(self) -> None:
        while True:
            await asyncio.sleep(self.rng.uniform(0, 4))
            await self.look_up()

    def judge(self, was_wiped: bool) -> list[str]:
        finals, wrongs = [answer for answer in self.answers if answer["final"]], list(self.wrongs)
        if finals and any(final != finals[0] for final in finals):
            wrongs.append("a final answer changed")
        replies = [
            r[1:]
            for r in self.world.texts[self.body["prompt"][0]]
            if r[1 : len(self.tokens) + 1] == self.tokens
        ]
        if self.tokens and not (self.tokens in replies if self.ending == "completed" else replies):
            wrongs.append("the tokens are no one attempt's")
        if not finals or (was_wiped and finals[0].get("usage_in_doubt")):
            return wrongs
        status, billed = finals[0]["status"], finals[0]["usage"]["completion_tokens"]
        if self.ending == "completed" and (status, billed) != ("completed", len(self.tokens)):
            wrongs.append("a reply that was received whole has another record")
        if self.ending == "resume_mismatch" and status == "completed":
            wrongs.append("an error is on record as completed")
        if status == "completed" and billed not in map(len, replies):
            wrongs.append("the reply on record is not the one that was being received")
        if billed < len(self.tokens):
            wrongs.append("the usage is less than was received")
        return wrongs


async def cause_faults(world: World, clients: list[Client], kinds: list[str], story: list[str]) -> None:
    rng, until_s = world.rng, time.monotonic() + FAULTS_S
    while kinds and time.monotonic() < until_s:
        await asyncio.sleep(rng.uniform(0.5, 4))
        kind, name = rng.choice(kinds), rng.choice(world.schedulers)
        if kind == "partition":
            pods = rng.sample(world.pods, rng.choice([1, 2]))
            world.far_side = {name, *pods, *[STORE] * (rng.random() < 0.4)}
            story.append(f"{time.monotonic():.2f} cuts off {sorted(world.far_side)}")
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
            story.append(f"{time.monotonic():.2f} heals")
            for client in rng.sample(clients, len(clients) // 2):
                client.lose_path(only_if_cut_off=False)
        elif kind == "engine":
            rng.choice(world.engines).breaks_after = rng.randrange(1, 30)
        else:
            await restart(world, name, kind, story)


async def restart(world: World, name: str, kind: str, story: list[str]) -> None:
    story.append(f"{time.monotonic():.2f} {kind}s {name}")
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


def explore(seed: int, faults: str) -> list[Client]:
    async def story(world: World) -> list[Client]:
        rng, told = world.rng, list[str]()
        for engine in world.engines:
            engine.token_s = TOKEN_S * rng.uniform(0.5, 1.5)
        clients = [
            Client(
                world,
                Random(rng.random()),
                rng.choice([OURS, OURS, LATEST, SILENT, REWINDS, MIXES] + [LIES] * 2 * (faults == "none")),
                BODY
                | {"prompt": [int(TOKENIZER.alphabet[number])]}
                | rng.choice([{}] * 5 + [{"seed": 7}, {"logprobs": 1}]),
            )
            for number in range(CLIENTS)
        ]
        for client in clients:
            if rng.random() < 0.7:
                asyncio.get_running_loop().create_task(client.keep_looking_up())
        over = asyncio.sleep(FAULTS_S / 2 + DEADLINE_S + 10)
        await asyncio.gather(
            cause_faults(world, clients, FAULTS[faults], told), over, *map(Client.run, clients)
        )
        await asyncio.gather(*map(Client.look_up, clients))
        for client in clients:
            client.story = sorted(client.story + told)
        return clients

    return [client for client in run_in_virtual_time(seed, story) if client.id]


def judged(seed: int, faults: str) -> list[Client]:
    clients = explore(seed, faults)
    for client in clients:
        assert not client.judge(was_wiped=faults == "wipes"), (
            client.habit,
            client.story,
            client.answers[-1:],
        )
    return clients


@pytest.mark.parametrize("seed", range(4))
def test_with_no_fault_every_resume_succeeds_and_no_lie_gains_a_token(seed):
    clients = judged(seed, "none")
    assert all(client.answers[-1]["final"] for client in clients)
    assert {client.ending for client in clients if client.habit != LIES} <= {"completed", "left"}


@pytest.mark.parametrize("seed", range(12))
def test_after_partitions_our_clients_records_are_all_final_and_true(seed):
    ours = [client for client in judged(seed, "partitions") if client.habit == OURS]
    assert all(client.answers[-1]["final"] for client in ours)
    # Only plain sampling can go on without its pod, and not if tokens were lost on their way.
    endings = Counter(client.ending for client in ours if client.body.keys() == {*BODY, "prompt"})
    assert endings.total() - endings["completed"] - endings["left"] <= 1


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("faults", ["kills", "wipes"])
def test_what_a_scheduler_forgets_makes_no_record_wrong_unless_that_says_so(faults, seed):
    clients = judged(seed, faults)
    assert 2 * sum(client.answers[-1]["final"] for client in clients) > len(clients)


@pytest.mark.parametrize("faults", ["none", "partitions"])
@pytest.mark.parametrize("seed", range(3))
def test_merged_connections_keep_to_the_same_rule(seed, faults, monkeypatch):
    monkeypatch.setattr(resumes, "MAX_RECORDED_BYTES", -1)
    judged(seed, faults)


async def read_from(
    client: Client, scheduler: str, mark: int | None, for_s: float, tries: int = 0, is_latest: bool = True
) -> None:
    """One connection, from the event of that mark, which is closed after so long."""
    headers, position = {"X-Resumable": 1, "X-Deadline-Ms": 120_000, "X-Sent-Before": tries}, 0
    if client.habit == OURS:
        headers["X-Call-Key"] = "key"
    if mark is not None:
        event_id, position = client.marks[mark]
        text = b64encode(array("I", client.tokens[:position]).tobytes()).decode()
        headers |= {"Last-Event-ID": event_id, "X-Delivered-Text": text, "X-Is-Latest": int(is_latest)}
    call = client.world.call(scheduler, "POST /v1/completions", headers, client.body)
    with suppress(TimeoutError):
        await asyncio.wait_for(client._read(call, position, loses_the_end=False), for_s)
    call.close()
    await asyncio.sleep(0.1)


def slow_client(world: World, habit: str = LIES) -> Client:
    for engine in world.engines:
        engine.token_s = TOKEN_S
    return Client(world, Random(0), habit, BODY | {"prompt": [int(TOKENIZER.alphabet[0])]})


async def last_answer(client: Client) -> tuple[str, bool, int]:
    await asyncio.sleep(140)
    await client.look_up()
    answer = client.answers[-1]
    return answer["status"], answer["final"], (answer["usage"] or {}).get("completion_tokens")


def test_a_client_whose_connections_are_merged_cannot_undo_its_bill(monkeypatch):
    async def story(world: World) -> None:
        client, (one, other, _) = slow_client(world), world.schedulers
        await read_from(client, one, None, 1.5 * TOKEN_S)
        await read_from(client, one, 0, 2.5 * TOKEN_S)
        early_mark = len(client.marks) - 1
        await read_from(client, one, 0, 30)
        assert client.ending == "completed"
        await asyncio.sleep(40)
        await read_from(client, other, early_mark, 1.5 * TOKEN_S)
        assert await last_answer(client) == ("completed", True, len(client.tokens))
        assert not client.wrongs

    monkeypatch.setattr(resumes, "MAX_RECORDED_BYTES", -1)
    run_in_virtual_time(0, story)


def test_going_back_among_merged_connections_changes_no_token(monkeypatch):
    async def story(world: World) -> None:
        client, (one, *_) = slow_client(world), world.schedulers
        await read_from(client, one, None, 1.5 * TOKEN_S)
        await read_from(client, one, -1, 3.5 * TOKEN_S)
        await read_from(client, one, 0, 0.001)  # It is gone before it has heard of the others.
        await asyncio.sleep(50)
        await read_from(client, one, 0, 30, is_latest=False)
        assert client.ending and not client.wrongs

    monkeypatch.setattr(resumes, "MAX_RECORDED_BYTES", -1)
    run_in_virtual_time(0, story)


def test_a_resume_that_waits_to_hear_of_a_rival_is_not_sent_a_kept_reply_at_the_last():
    judged(3038, "kills")


def test_a_stream_goes_on_though_its_pod_answers_with_another_connections_reply():
    async def story(world: World) -> Client:
        for engine in world.engines:
            engine.token_s = TOKEN_S
        client = Client(
            world, Random(0), OURS, BODY | {"prompt": [int(TOKENIZER.alphabet[0])], "max_tokens": 5}
        )
        call = world.call(world.schedulers[0], "POST /v1/completions", {"X-Resumable": 1}, client.body)
        with suppress(TimeoutError):
            await asyncio.wait_for(client._read(call, 0, loses_the_end=False), 3.5 * TOKEN_S)
        world.kill(world.schedulers[0])
        await asyncio.sleep(10)
        for name in world.pods:
            world.nodes[name].streams.replay_buffer.keep(
                client.id, bytes(16), GOES_ON, world.host(name).now_s()
            )
        assert client.tokens
        while not client.ending:
            await client._try(may_break=False)
        return client

    client = run_in_virtual_time(0, story)
    assert (client.ending, client.judge(was_wiped=False)) == ("completed", [])


@pytest.mark.parametrize("tries_before", [0, 1])
def test_a_try_that_arrives_after_the_one_that_its_client_reads_begins_no_rival(tries_before):
    async def story(world: World) -> Client:
        for engine in world.engines:
            engine.token_s = TOKEN_S
        client = Client(world, Random(0), OURS, BODY | {"prompt": [int(TOKENIZER.alphabet[0])]})
        near, far, _ = world.schedulers

        def send(scheduler: str, tries: int) -> Exchange:
            headers = {"X-Resumable": 1, "X-Call-Key": "key", "X-Sent-Before": tries, "X-Deadline-Ms": 60_000}
            return world.call(scheduler, "POST /v1/completions", headers, client.body)

        reading = asyncio.create_task(client._read(send(near, 2), 0, loses_the_end=False))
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
    assert (client.ending, client.answers[-1]["final"], client.judge(was_wiped=False)) == (
        "completed",
        True,
        [],
    )


@pytest.mark.parametrize("late_tries", [1, 2, 3])
def test_late_tries_that_know_only_of_each_other_are_no_part_of_the_reply(late_tries):
    async def story(world: World) -> None:
        client, (near, far, _) = slow_client(world, OURS), world.schedulers
        await read_from(client, far, None, 1.5 * TOKEN_S)
        proxy = Client(
            world, Random(0), OURS, client.body, tokens=list(client.tokens), marks=list(client.marks)
        )
        await asyncio.sleep(40)
        world.far_side = {far, world.pods[0]}
        world.break_cut_links()
        await asyncio.sleep(5)
        await read_from(client, near, -1, 5, tries=late_tries)
        mark = len(proxy.marks) - 1
        for tries in range(late_tries):
            await read_from(proxy, far, mark, 30 if tries == late_tries - 1 else 2, tries=tries)
        assert (client.ending, proxy.ending) == ("", "completed")
        assert client.tokens != proxy.tokens[: len(client.tokens)]
        world.far_side = set()
        await asyncio.sleep(5)
        await read_from(client, near, -1, 30)
        assert (client.ending, client.wrongs) == ("completed", [])
        assert await last_answer(client) == ("completed", True, len(client.tokens))

    run_in_virtual_time(0, story)


@pytest.mark.parametrize("left_s", [1.5, 1.6, 2.1])
def test_a_resume_with_little_time_to_hear_of_a_completion_cannot_undo_it(left_s, monkeypatch):
    async def story(world: World) -> None:
        client, (near, far, _) = slow_client(world, OURS), world.schedulers
        deadline_s = time.monotonic() + 120
        await read_from(client, far, None, 1.5 * TOKEN_S)
        mark = len(client.marks) - 1
        await read_from(client, near, mark, 30)
        whole = list(client.tokens)
        assert client.ending == "completed"
        await asyncio.sleep(deadline_s - left_s - time.monotonic())
        for engine in world.engines:
            engine.token_s = 0.01
        for name in world.schedulers:  # They are 250 ms apart from now on, as is the store.
            io = world.nodes[name].io
            io.send = partial(send_slowly, io.send, world.schedulers)
        world.store_trip_s = 0.125
        await read_from(client, far, mark, 3, tries=9)
        assert await last_answer(client) == ("completed", True, len(whole))
        assert not client.wrongs

    def send_slowly(send: Any, far_names: list[str], to: str, message: Any) -> None:
        asyncio.get_running_loop().call_later(0.125 * (to in far_names), send, to, message)

    monkeypatch.setattr(CompletedReplies, "keep", lambda *_: None)
    run_in_virtual_time(0, story)


@pytest.mark.parametrize("left_s", [1.6, 1.75, 2.1])
def test_nor_can_one_from_an_earlier_event_while_the_completion_is_on_its_way(left_s, monkeypatch):
    async def story(world: World) -> None:
        client, (near, far, _) = slow_client(world), world.schedulers
        deadline_s, can_reach, io = time.monotonic() + 120, world.can_reach, world.nodes[far].io
        await read_from(client, near, None, 0.1)
        await asyncio.sleep(30)
        reading = asyncio.create_task(read_from(client, far, 0, 30, is_latest=False))
        await asyncio.sleep(4 * TOKEN_S)
        # From now on only its answers tell of the completion, and they take 250 ms.
        world.can_reach = lambda *ends: {*ends} != {far, STORE} and can_reach(*ends)
        io.send = partial(answer_slowly, io.send, world.schedulers)
        world.servers[far].streams.request_log.when_safe = lambda go_on, *_, **__: go_on()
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

    def answer_slowly(send: Any, schedulers: list[str], to: str, message: Any) -> None:
        if to not in schedulers or isinstance(message, AskOutcome):
            send(to, message)
        elif isinstance(message, TellOutcome):
            asyncio.get_running_loop().call_later(0.25, send, to, message)

    monkeypatch.setattr(CompletedReplies, "keep", lambda *_: None)
    run_in_virtual_time(0, story)


def test_a_restarted_scheduler_does_not_overlook_a_resume_that_it_crashed_with():
    async def story(world: World) -> None:
        client, name, can_reach = slow_client(world, REWINDS), world.schedulers[0], world.can_reach
        world.can_reach = lambda *ends: STORE not in ends and can_reach(*ends)
        await read_from(client, name, None, 0.1)
        await asyncio.sleep(30)
        reading = asyncio.create_task(read_from(client, name, 0, 30, is_latest=False))
        await asyncio.sleep(4 * TOKEN_S)
        world.kill(name)
        await reading
        assert client.tokens and not client.ending
        await asyncio.sleep(30)  # Its pod forgets the reply.
        world.can_reach = can_reach
        await world.restart(name)
        await asyncio.sleep(8)
        await read_from(client, name, 0, 30, is_latest=False)
        assert not client.wrongs

    run_in_virtual_time(0, story)


def test_nor_one_that_its_old_disk_lacks(tmp_path):
    async def story(world: World) -> None:
        client, name, can_reach = slow_client(world, REWINDS), world.schedulers[0], world.can_reach
        world.can_reach = lambda *ends: STORE not in ends and can_reach(*ends)
        await read_from(client, name, None, 0.1)
        await asyncio.sleep(1)
        shutil.copytree(world._folder / name, tmp_path / "backup")
        world.can_reach = can_reach
        await asyncio.sleep(30)
        await read_from(client, name, 0, 4 * TOKEN_S, is_latest=False)
        await asyncio.sleep(30)  # Its pod forgets the reply.
        world.kill(name)
        world.wipe(name)
        shutil.copytree(tmp_path / "backup", world._folder / name)
        await world.restart(name)
        await asyncio.sleep(8)
        await read_from(client, name, 0, 30, is_latest=False)
        assert not client.wrongs

    run_in_virtual_time(0, story)
